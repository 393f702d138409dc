//! The benchmarks `growing-cohort`, `look-ups`, `failures` and `folder`, in small. They mostly wait, so they run beside the other benchmarks.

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

#[test]
fn look_ups_are_right_while_nights_run_and_a_worker_is_killed() {
    let flags =
        "--workers 4 --samples 90 --new-samples 3 --genome-size 3kB --look-ups 12 --untimed";
    let mut lab = Command::new(env!("CARGO_BIN_EXE_sluice-lab"));
    lab.args(["bench", "look-ups", "--json", "--timeout=5m"]).args(flags.split(' '));
    let figures: Value = serde_json::from_str(&printed_by(&mut lab)).unwrap();
    assert_eq!(figures["correct"], true, "{figures}");
    for name in ["p95_s", "p99_s", "p99_with_loss_s", "frequencies_times_bcftools"] {
        assert!(figures[name].is_number(), "there is no `{name}` in {figures}");
    }
}

#[test]
fn a_night_and_its_questions_are_right_beside_a_worker_that_no_client_reaches() {
    let flags = "--workers 6 --samples 12 --new-samples 3 --genome-size 3kB --untimed \
                 --scene worker-from-clients --map-time 1s --hold 2s";
    let mut lab = Command::new(env!("CARGO_BIN_EXE_sluice-lab"));
    lab.args(["bench", "failures", "--json", "--timeout=5m"]).args(flags.split(' '));
    let figures: Value = serde_json::from_str(&printed_by(&mut lab)).unwrap();
    let scene = &figures["scenes"]["worker-from-clients"];
    assert!(figures["correct"] == true && scene["failed"] == 0, "{figures}");
    assert!(figures["answer_bytes"].as_u64() > Some(0), "{figures}");
    for name in ["night_over_undisturbed", "p99_s", "slowest_s"] {
        assert!(scene[name].is_number(), "there is no `{name}` in {figures}");
    }
}

#[test]
fn rare_carriers_are_those_of_bcftools_in_cohorts_whose_reads_are_gone() {
    let flags = "--workers 4 --samples 2100 --genome-size 3kB --genes 2 --look-ups 40 --exported";
    let mut lab = Command::new(env!("CARGO_BIN_EXE_sluice-lab"));
    lab.args(["bench", "questions", "--json", "--timeout=5m"]).args(flags.split(' '));
    let figures: Value = serde_json::from_str(&printed_by(&mut lab)).unwrap();
    assert_eq!(figures["correct"], true, "{figures}");
    for name in [
        "gene_p95_s",
        "genes_p95_s",
        "allele_p95_s",
        "gene_folder_s",
        "gene_times_plink2",
        "genes_times_bcftools",
    ] {
        assert!(figures[name].is_number(), "there is no `{name}` in {figures}");
    }
}

#[test]
fn nights_and_questions_on_a_cohort_in_a_folder_and_on_s3_are_right() {
    let flags = "--samples 120 --new-samples 5 --genome-size 3kB --size 5MB";
    let mut lab = Command::new(env!("CARGO_BIN_EXE_sluice-lab"));
    lab.args(["bench", "folder", "--json"]).args(flags.split(' '));
    let figures: Value = serde_json::from_str(&printed_by(&mut lab)).unwrap();
    assert_eq!(figures["correct"], true, "{figures}");
    assert!(figures["s3_fetched_over_input"].as_f64().unwrap() < 1.05, "{figures}");
    assert!(figures["s3_gene_requests"].as_u64().unwrap() <= 20, "{figures}");
}
