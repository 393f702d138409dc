//! Partitions that are divided while the job runs, through faults.
//!
//! Nearly all that the cohort shuffles is the alleles of one site, so the cuts fall between those.

use crate::scenario::{Scenario, until};
use sluice_cohort::Barcodes;
use sluice_lab::{Fault, Node, Shape};
use sluice_protocol::JobReport;

const WORKERS: usize = 5;
/// So slow that the pieces are seen on their way.
const PORT_RATE: u64 = 10_000;

/// Runs the job, with a fault when some of the pieces' segments have arrived and others have not.
fn run(plan: &str, fault: impl FnOnce(&Scenario) -> Fault) -> JobReport {
    let scenario = Scenario::of(Shape::new(WORKERS, 2, PORT_RATE));
    let input = Barcodes::generate(&scenario.path("reads"), 10, 2_000_000, 1).unwrap();
    let files = Vec::from_iter(input.files.iter().map(|file| file.display().to_string()));
    let (reference, files) = (input.reference.display(), files.join(" "));
    scenario.ok(&format!(
        "submit variants --reference {reference} {plan} --reducers 1 --partition-size 25kB \
         --split-size 200kB {files}"
    ));
    until("pieces are on their way", || {
        let status = scenario.status(1);
        assert!(!status.state.is_final(), "the job ended before the fault: {status:?}");
        let JobReport { divisions, delivered_bytes, flushed_bytes, .. } = status.report;
        divisions > 0 && (flushed_bytes / 4..flushed_bytes).contains(&delivered_bytes)
    });
    scenario.inflict([fault(&scenario)]);

    scenario.ok("wait 1 -o out");
    input.truth.check(&scenario.path("out/variants.vcf.gz")).unwrap();
    assert!(scenario.lab.meter().unwrap().peak_transfers <= scenario.lab.shape().slots);
    assert_eq!(scenario.lab.exits().unwrap(), []);
    let report = scenario.status(1).report;
    assert!(report.divisions > 0 && report.partitions > 2, "{report:?}");
    report
}

#[test]
fn a_new_leader_goes_on_with_the_pieces_of_one_site() {
    let report = run("--stages 1", |scenario| Fault::Kill(scenario.lab.leader().unwrap()));
    assert_eq!(report.remapped_bytes, 0);
}

#[test]
fn the_pieces_of_one_site_survive_the_loss_of_a_worker_in_one_stage_and_in_two() {
    for plan in ["--stages 1", "--stages 2 --waves 1"] {
        assert!(run(plan, |_| Fault::Destroy(Node::Worker(1))).remapped_bytes > 0);
    }
}
