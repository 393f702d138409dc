//! The leader's work for an event does not grow with the size of the job. It is counted in steps, so
//! these tests do not depend on the speed of the machine.

use sluice_plan::{Load, Switch};
use sluice_protocol::Purpose;
use sluice_sim::{LeaderWork, NightlyJob};

/// A smaller `customer-fast`. The early workers run out of input, and steal blocks of files whose
/// first blocks are on workers that have yet to start.
fn night(waves: u32) -> NightlyJob {
    let full = NightlyJob::named("customer-fast").unwrap();
    NightlyJob {
        workers: 80,
        switch: Switch { slots: 24, ..full.switch },
        load: Load { input_bytes: 2.4e12, shuffle_bytes: 200e9, output_bytes: 9.2e9 },
        file_bytes: 10_000_000_000,
        laned_share: 0.0,
        block_bytes: 256 << 20,
        forced_plan: (Some(2), Some(waves)),
        ..full
    }
}

#[test]
fn a_job_without_faults_does_not_go_over_its_input_at_every_tick() {
    let night = night(4);
    let result = night.run(1);
    assert!(result.report.transfers[&Purpose::RemoteRead] > 100);
    let LeaderWork { ticks, tick_steps, listings, .. } = result.leader_work;
    let blocks = night.load.input_bytes as u64 / night.block_bytes;
    assert!(listings <= 3 && tick_steps / ticks < blocks / 4, "{:?}", result.leader_work);
}

/// A transfer of its own costs the leader two events at least.
#[test]
fn the_leader_has_hardly_more_events_than_a_night_of_short_transfers_has_transfers() {
    let night = NightlyJob::named("customer-16").unwrap().scaled_to(100);
    let result = NightlyJob { switch: Switch { slots: 24, ..night.switch }, ..night }.run(1);
    let transfers = result.report.transfers[&Purpose::Shuffle];
    assert!(transfers > 100_000, "its waves have few reducers: {transfers}");
    assert!(2 * result.leader_work.events < 3 * transfers, "{:?}", result.leader_work);
}

#[test]
fn a_report_does_not_revisit_the_waves_that_it_does_not_concern() {
    let night = NightlyJob { mean_speed: 163e6, threads: 2, ..night(32) };
    let result = night.run(1);
    let LeaderWork { events, event_steps, .. } = result.leader_work;
    let wave = u64::from(night.workers + result.report.partitions / 32);
    assert!(event_steps / events < wave / 3, "{:?} with waves of {wave}", result.leader_work);
}
