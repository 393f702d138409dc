//! The sets of homes stay few, however old a store is.

use super::rig::Rig;
use crate::tuning::REGROUP_AFTER;

/// Replaces 24 workers, eight at a time with a quiet spell after them. Returns the number of sets at first and at last.
fn age(workers: usize, racks: usize, ranges: u16) -> (usize, usize) {
    let mut rig = Rig::new(workers, racks, ranges);
    rig.append("first");
    rig.wait(100);
    let (first, first_racks) = rig.sets_and_racks();
    let (mut worn, mut regrouped) = (0, 0);
    for round in 0..3 {
        for lost in 8 * round..8 * (round + 1) {
            rig.stop(lost);
            rig.wait(20);
            rig.add_worker(rig.workers[lost].rack);
            rig.wait(70);
        }
        worn = worn.max(rig.sets_and_racks().0);
        let sent = rig.sent;
        for _ in 0..REGROUP_AFTER.as_secs() + 200 {
            rig.wait(1);
            assert_eq!(rig.status().copies, 3);
        }
        regrouped += rig.sent - sent;
    }
    let (last, last_racks) = rig.sets_and_racks();
    println!(
        "{workers} workers, {racks} racks: {first} sets, {worn} at worst, {last} at last; {regrouped} copies"
    );
    assert!(last_racks >= first_racks, "{last} sets, in only {last_racks} racks");
    let sent = rig.sent;
    rig.elect(rig.cluster.meta.clone(), false);
    rig.wait(REGROUP_AFTER.as_secs() + 100);
    assert_eq!(rig.sent, sent, "it does not rest");
    (first, last)
}

#[test]
fn sets_of_homes_do_not_wear_out_as_workers_are_replaced() {
    for (workers, racks, ranges) in [(24, 3, 96), (64, 8, 256), (25, 2, 96), (26, 26, 128)] {
        let (first, last) = age(workers, racks, ranges);
        assert!(2 * last <= 3 * first, "{last} sets, after {first}");
    }
}
