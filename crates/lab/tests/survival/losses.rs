//! A lost worker's pileups are not mapped again, if they have spare copies.

use crate::scenario::{PORT_RATE, Scenario, until};
use crate::stages::lay_twice;
use sluice_cohort::Cohort;
use sluice_lab::{Fault, Node, Shape};

const WORKERS: usize = 5;

/// The numbers of a worker's own kept runs, and of its spare ones.
fn kept(scenario: &Scenario, worker: usize) -> [usize; 2] {
    let mut runs = scenario.files(Node::Worker(worker), "kept");
    runs.retain(|path| path.is_file());
    let spare = runs.iter().filter(|path| path.to_string_lossy().ends_with("-1")).count();
    [runs.len() - spare, spare]
}

#[test]
fn spare_runs_stand_in_for_a_worker_that_is_lost_between_two_jobs_and_go_with_their_files() {
    let mut shape = Shape::new(WORKERS, 4, PORT_RATE);
    shape.workers.iter_mut().for_each(|worker| worker.read_rate = Some(400_000));
    let scenario = Scenario::of(shape);
    let shape = sluice_cohort::Shape::new(12_000_000, WORKERS, 1);
    let cohort = Cohort::generate(&scenario.path("cohort"), shape).unwrap();
    lay_twice(&scenario, &cohort.files);
    scenario.ok("data adopt reads reads");
    let count = |job: u64| {
        let reference = cohort.reference.display();
        scenario.ok(&format!(
            "run variants --reference {reference} --reuse pileups -o out{job} data:reads"
        ));
        cohort.truth.check(&scenario.path(&format!("out{job}/variants.vcf.gz"))).unwrap();
        scenario.status(job).report
    };
    let total =
        |kind: usize| (0..WORKERS).map(|worker| kept(&scenario, worker)[kind]).sum::<usize>();
    count(1);
    let mut calm_since = (0, std::time::Instant::now());
    until("the spare runs have been sent", || {
        if total(1) != calm_since.0 {
            calm_since = (total(1), std::time::Instant::now());
        }
        calm_since.0 > 0 && calm_since.1.elapsed().as_secs() >= 2
    });

    // Whatever is reused from now on must be a spare run.
    for worker in scenario.lab.shape().worker_nodes() {
        let runs = scenario.files(worker, "kept").into_iter().filter(|path| path.is_file());
        runs.filter(|path| !path.to_string_lossy().ends_with("-1"))
            .for_each(|path| std::fs::remove_file(path).unwrap());
        scenario.inflict([Fault::ReadRate(worker, None)]);
    }
    scenario.inflict([0, 2].map(|worker| Fault::Destroy(Node::Worker(worker))));
    until("they are missed", || {
        scenario.nodes().workers.iter().filter(|worker| worker.up).count() == 3
    });
    assert!(count(2).reused_bytes > 0);

    scenario.ok("data rm reads");
    until("no run is left", || [1, 3, 4].iter().all(|worker| kept(&scenario, *worker) == [0, 0]));
    assert!(scenario.lab.meter().unwrap().peak_transfers <= 4);
}
