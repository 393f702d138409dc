//! A biobank's night on a sixteenth of its machines. Times are simulated, and so the same on every host.

use sluice_sim::{NightlyJob, NightlyResult};

fn night(name: &str, stored_samples: usize) -> (NightlyResult, f64) {
    let night = NightlyJob { stored_samples, ..NightlyJob::named(name).unwrap().scaled_to(16) };
    (night.run(1), night.load.input_bytes)
}

#[test]
fn each_new_byte_is_read_once_and_nothing_is_sent_for_an_old_file() {
    let (small, new_bytes) = night("biobank-night", 600);
    let (large, _) = night("biobank-night", 6000);
    for result in [&small, &large] {
        // The top-up lanes are a further 4%.
        let reads = result.storage_read_bytes as f64 / new_bytes;
        assert!((1.0..1.05).contains(&reads), "the new files were read {reads} times");
        assert!(result.delivered_s < 2.0 * result.map_bound_s, "{} s", result.delivered_s);
    }
    let more_bytes = large.examination_bytes.saturating_sub(small.examination_bytes);
    assert!(
        small.examination_bytes > 0 && more_bytes < 540,
        "{more_bytes} bytes for 5,400 old files"
    );
    let [few, many] = [&small, &large].map(|result| result.leader_work.events as f64);
    assert!(many < 1.1 * few, "the leader had {few} and {many} events");
    assert!(large.delivered_s < 1.05 * small.delivered_s);
}

#[test]
fn workers_that_keep_no_runs_do_not_map_the_files_twice() {
    let (result, new_bytes) = night("biobank-night-uncached", 600);
    let reads = result.storage_read_bytes as f64 / new_bytes;
    assert!((2.0..2.1).contains(&reads), "the new files were read {reads} times");
}
