//! Adopting files while they are counted costs little more than counting them.

use sluice_plan::Load;
use sluice_protocol::Cause;
use sluice_sim::{LeaderWork, NightlyJob};
use std::time::Duration;

/// The machines' speeds change from second to second, so only sharing the files keeps them even.
#[test]
fn no_sound_work_is_undone_and_each_copy_is_read_once_beside_the_maps() {
    let night = |name| NightlyJob::named(name).unwrap().scaled_to(24).run(1);
    let (adopted, lazy) = rayon::join(|| night("machines-240"), || night("machines-240-lazy"));
    let report = &lazy.report;
    assert_eq!(report.remapped_bytes, 0);
    // Of two copies, the maps read one copy's worth.
    let hashed = lazy.hashed_bytes as f64 / report.input_bytes as f64;
    assert!((0.99..1.02).contains(&hashed), "{hashed} of the input was read only for its hash");
    let causes = report.account.as_ref().unwrap().by_cause();
    let comparing = causes.iter().find(|(cause, _)| *cause == Cause::Stall);
    assert!(comparing.is_none_or(|(_, seconds)| *seconds < 1.0), "{causes:?}");
    let (lazy_s, adopted_s) = (lazy.delivered_s, adopted.delivered_s);
    assert!(lazy_s < 1.2 * adopted_s, "it took {lazy_s} s, against {adopted_s} s");
}

/// So many files on three machines.
fn small_night(files: u64, file_bytes: u64) -> NightlyJob {
    let night = NightlyJob::named("machines-240-lazy").unwrap().scaled_to(3);
    let part = (files * file_bytes) as f64 / night.load.input_bytes;
    let load = Load {
        input_bytes: night.load.input_bytes * part,
        shuffle_bytes: night.load.shuffle_bytes * part,
        output_bytes: night.load.output_bytes * part,
    };
    NightlyJob { load, file_bytes, racks: 0, ..night }
}

#[test]
fn many_files_cost_the_leader_little_more_than_if_they_were_adopted() {
    let steps = |is_first_night| {
        let result = NightlyJob { is_first_night, ..small_night(2000, 100_000) }.run(1);
        assert_eq!(result.report.remapped_bytes, 0);
        let LeaderWork { tick_steps, event_steps, .. } = result.leader_work;
        tick_steps + event_steps
    };
    let (adopted, lazy) = rayon::join(|| steps(false), || steps(true));
    assert!(lazy <= 2 * adopted, "{lazy} steps, against {adopted}");
}

/// The last worker starts when the others have mapped everything, and has all of its copies to hash.
#[test]
fn a_wait_for_the_hashes_of_a_late_worker_names_that_worker() {
    let night = NightlyJob { stagger: Duration::from_secs(40), ..small_night(24, 224_000_000) };
    let parts = night.run(1).report.account.unwrap().parts;
    let stalls = parts.iter().filter(|part| part.cause == Cause::Stall);
    let awaited = Vec::from_iter(stalls.map(|part| (part.worker.as_deref(), part.file.as_deref())));
    assert_eq!(awaited, [(Some("w2"), None)], "{parts:?}");
}
