//! The benchmark `growing-cohort`, in small. It mostly waits, so it runs beside the other benchmarks.

use serde_json::Value;
use sluice_testing::printed_by;
use std::process::Command;

#[test]
fn a_cohort_of_more_files_than_one_batch_holds_is_counted_right_after_a_night() {
    let flags =
        "--workers 4 --samples 1200 --new-samples 5 --genome-size 3kB --untimed --timeout 5m";
    let mut lab = Command::new(env!("CARGO_BIN_EXE_sluice-lab"));
    lab.args(["bench", "growing-cohort", "--json"]).args(flags.split(' '));
    let figures: Value = serde_json::from_str(&printed_by(&mut lab)).unwrap();
    assert_eq!(figures["correct"], true, "{figures}");
    assert_eq!(figures["large_delivers_changes"], true, "{figures}");
    for name in ["small_s", "large_s", "small_cpu_s", "large_cpu_s", "export_cpu_s"] {
        assert!(figures[name].is_number(), "there is no `{name}` in {figures}");
    }
}
