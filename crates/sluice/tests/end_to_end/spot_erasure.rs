//! No erasure is shown as complete while a compute-only worker may have the sample's pileups.

use crate::planned_stops::adopt_shared;
use crate::sandbox::{Sandbox, VARIANTS, until};
use crate::store_homes::{store, withdraw};
use sluice::local_cluster::Signal;

const SPOT: &str = "worker-4";

/// A cluster whose compute-only worker has kept the pileups of a night, and has been sent this signal before
/// a sample was withdrawn.
fn after_a_night(signal: Signal) -> Sandbox {
    let sandbox = Sandbox::with_cluster("--workers 4 --threads 1 --schedulers 1");
    sandbox.signal(SPOT, Signal::KILL);
    until("it is down", || sandbox.workers_up() == 3);
    sandbox.shell("sluice admin forget worker-4 && sluice admin roster-size 3");
    sandbox.shell("sed -i '1i compute-only = true' cluster/worker-4.toml");
    sandbox.restart();
    adopt_shared(&sandbox, &["Ada", "Bea", "Cleo", "Dora", "Edith", "Flora", "Greta", "Hanna"]);
    // Which worker maps which file is a matter of chance.
    until("it has mapped a file", || {
        let night = format!("run {VARIANTS} --reuse none --deliver changes --since none");
        let job = &sandbox.ok(&format!("{night} --overwrite -o changes data:cohort"))["job"];
        sandbox.ok(&format!("data rm job-{job}"));
        !pileups(&sandbox).is_empty()
    });
    sandbox.signal(SPOT, signal);
    until("it has left", || sandbox.workers_up() == 3);
    withdraw(&sandbox, "Ada");
    until("the others have erased her", || {
        let store = store(&sandbox);
        store.former_files + store.files_to_erase == 0 && !store.summary_to_erase
    });
    sandbox
}

fn pileups(sandbox: &Sandbox) -> String {
    sandbox.shell("find cluster/worker-4/kept cluster/worker-4/scratch -type f")
}

#[test]
fn a_compute_only_worker_that_stops_wipes_its_pileups_and_is_not_waited_for() {
    let sandbox = after_a_night(Signal::TERM);
    assert_eq!(pileups(&sandbox), "");
    assert!(store(&sandbox).workers_to_catch_up.is_empty());
}

#[test]
fn an_erasure_is_pending_on_a_compute_only_worker_that_has_crashed_until_it_is_forgotten() {
    let sandbox = after_a_night(Signal::KILL);
    assert_eq!(store(&sandbox).workers_to_catch_up, [SPOT]);
    sandbox.signal("scheduler-1", Signal::KILL);
    sandbox.restart();
    until("it has returned", || store(&sandbox).workers_to_catch_up.is_empty());
    sandbox.signal(SPOT, Signal::KILL);
    until("it is pending again", || store(&sandbox).workers_to_catch_up == [SPOT]);
    sandbox.ok("admin forget worker-4");
    assert!(store(&sandbox).workers_to_catch_up.is_empty());
}
