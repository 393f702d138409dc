//! Adopting files while they are counted costs little more than counting them.

use sluice_plan::Load;
use sluice_protocol::Cause;
use sluice_sim::{LeaderWork, NightlyJob};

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
    let comparing = causes.iter().find(|(cause, _)| *cause == Cause::Comparison);
    assert!(comparing.is_none_or(|(_, seconds)| *seconds < 1.0), "{causes:?}");
    let (lazy_s, adopted_s) = (lazy.delivered_s, adopted.delivered_s);
    assert!(lazy_s < 1.2 * adopted_s, "it took {lazy_s} s, against {adopted_s} s");
}

#[test]
fn the_leaders_work_for_each_file_does_not_grow_with_their_number() {
    let steps_for_each = |files: u64| {
        let night = NightlyJob::named("machines-240-lazy").unwrap().scaled_to(3);
        let file_bytes = 100_000;
        let part = (files * file_bytes) as f64 / night.load.input_bytes;
        let load = Load {
            input_bytes: night.load.input_bytes * part,
            shuffle_bytes: night.load.shuffle_bytes * part,
            output_bytes: night.load.output_bytes * part,
        };
        let result = NightlyJob { load, file_bytes, racks: 0, ..night }.run(1);
        assert_eq!(result.report.remapped_bytes, 0);
        let LeaderWork { tick_steps, event_steps, .. } = result.leader_work;
        (tick_steps + event_steps) / files
    };
    let (few, many) = rayon::join(|| steps_for_each(500), || steps_for_each(4000));
    assert!(many <= 2 * few, "{many} steps for each file, against {few}");
}

/// A worker hashes all of its copies, however little it maps of them.
#[test]
fn a_wait_for_the_hashes_of_a_slow_disk_is_called_that() {
    let night = NightlyJob::named("lab-first-night").unwrap().scaled_to(10);
    let causes = night.run(1).report.account.unwrap().by_cause();
    let has = |wanted| causes.iter().any(|(cause, _)| *cause == wanted);
    assert!(has(Cause::Comparison) && !has(Cause::Stall), "{causes:?}");
}
