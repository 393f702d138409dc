//! `variants` in two stages and several waves, on awkward input and through faults.
//!
//! The cohort has samples in several lanes, unsorted files and hot sites. Reading it takes long
//! enough that the first waves are finished while the last are still being mapped.

use crate::scenario::{Scenario, until};
use sluice_cohort::{Barcodes, Cohort};
use sluice_lab::{Fault, Node, Shape};
use sluice_protocol::{JobReport, Purpose, WaveReport};
use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

const WORKERS: usize = 5;
const WAVES: usize = 4;
const INPUT_BYTES: u64 = 30_000_000;
const MAP_TIME_S: u64 = 15;
/// So slow that each of a wave's exchanges lasts long enough to be seen.
const PORT_RATE: u64 = 50_000;

fn begin() -> (Scenario, Cohort) {
    let mut shape = Shape::new(WORKERS, 2, PORT_RATE);
    let read_rate = INPUT_BYTES / WORKERS as u64 / MAP_TIME_S;
    shape.workers.iter_mut().for_each(|worker| worker.read_rate = Some(read_rate));
    let scenario = Scenario::of(shape);
    let shape = sluice_cohort::Shape::as_delivered(INPUT_BYTES, 12, 1);
    let shape = sluice_cohort::Shape { unsorted_share: 0.1, ..shape };
    let cohort = Cohort::generate(&scenario.path("cohort"), shape).unwrap();
    assert!(cohort.files.len() > shape.samples, "no sample has several lanes");
    (scenario, cohort)
}

/// Puts each file on two workers, as the data set `reads`.
fn adopt(scenario: &Scenario, files: &[PathBuf]) {
    lay_twice(scenario, files);
    scenario.ok("data adopt reads reads --copies 1");
}

/// Puts each file in the folder `reads` of two neighbouring workers.
pub fn lay_twice(scenario: &Scenario, files: &[PathBuf]) {
    for (index, file) in files.iter().enumerate() {
        for holder in [index, index + 1].map(|place| Node::Worker(place % WORKERS)) {
            let folder = scenario.lab.input_dir(holder).join("reads");
            fs::create_dir_all(&folder).unwrap();
            fs::copy(file, folder.join(file.file_name().unwrap())).unwrap();
        }
    }
}

/// Starts job 1 on the cohort.
fn submit(scenario: &Scenario, cohort: &Cohort, options: &str) {
    adopt(scenario, &cohort.files);
    let (reference, plan) = (cohort.reference.display(), format!("--stages 2 --waves {WAVES}"));
    scenario.ok(&format!("submit variants --reference {reference} {plan} {options} data:reads"));
}

/// Returns job 1's report as soon as this holds for its waves.
#[track_caller]
fn await_waves(
    scenario: &Scenario,
    what: &str,
    holds: impl Fn(&[WaveReport]) -> bool,
) -> JobReport {
    let mut report = JobReport::default();
    until(what, || {
        let status = scenario.status(1);
        assert!(!status.state.is_final(), "the job ended before {what}: {status:?}");
        report = status.report;
        report.waves.len() == WAVES && holds(&report.waves)
    });
    report
}

fn await_a_finished_wave(scenario: &Scenario) -> JobReport {
    await_waves(scenario, "the first wave is finished, and the last is being mapped", |waves| {
        waves[0].copied_s.is_some() && waves[WAVES - 1].mapped_s.is_none()
    })
}

/// Kills a worker when a wave's sites are known, and the counts at them have yet to arrive. Returns
/// whether that moment was met, and the worker's input was mapped again.
fn lose_a_mapper_between_the_exchanges(scenario: &Scenario) -> bool {
    let comes_about = |what, holds: fn(&JobReport) -> bool| {
        let mut has_held = false;
        until(what, || {
            let status = scenario.status(1);
            has_held = holds(&status.report);
            has_held || status.state.is_final()
        });
        has_held
    };
    let is_between = |report: &JobReport| {
        report.waves.len() == WAVES
            && report.waves.iter().any(|it| it.broadcast_s.is_some() && it.shuffled_s.is_none())
    };
    comes_about("a wave is between its exchanges", is_between) && {
        scenario.inflict([Fault::Kill(Node::Worker(1))]);
        comes_about("its input is mapped again", |report| report.remapped_bytes > 0)
    }
}

/// With few sites, that moment lasts a tenth of a second, and a busy machine can miss it. A run that
/// does so must be right too, but then another has to meet it.
fn until_a_mapper_is_lost(run: impl Fn() -> bool) {
    assert!((0..10).any(|_| run()), "no run lost a mapper between the exchanges");
}

/// Waits for job 1, fetches its output into `out`, and returns its report.
#[track_caller]
fn finish(scenario: &Scenario) -> JobReport {
    scenario.ok("wait 1 -o out");
    // These jobs send too little to be sure of filling the switch.
    assert!(
        (1..=scenario.lab.shape().slots).contains(&scenario.lab.meter().unwrap().peak_transfers)
    );
    assert_eq!(scenario.lab.exits().unwrap(), []);
    let report = scenario.status(1).report;
    assert_eq!((report.stages.len(), report.waves.len()), (2, WAVES), "{report:?}");
    report
}

#[test]
fn a_mapper_that_is_lost_between_the_exchanges_costs_only_time() {
    until_a_mapper_is_lost(|| {
        let (scenario, cohort) = begin();
        submit(&scenario, &cohort, "");
        let is_lost = lose_a_mapper_between_the_exchanges(&scenario);
        finish(&scenario);
        cohort.truth.check(&scenario.path("out/variants.vcf.gz")).unwrap();
        is_lost
    });
}

#[test]
fn a_lost_worker_does_not_undo_the_waves_that_are_finished() {
    assert!(keeps_finished_waves(|_| {}).remapped_bytes > 0);
}

#[test]
fn nor_does_a_leader_that_is_lost_after_it() {
    // That wave may end together with the job. Such a run must be right too, but then another has to lose its leader.
    let is_lost = std::cell::Cell::new(false);
    let run = |_| {
        keeps_finished_waves(|scenario| {
            until("a further wave is finished", || {
                let status = scenario.status(1);
                is_lost.set(!status.state.is_final());
                !is_lost.get()
                    || status.report.waves.get(1).is_some_and(|wave| wave.copied_s.is_some())
            });
            scenario.inflict([Fault::Kill(scenario.lab.leader().unwrap())]);
        });
        is_lost.get()
    };
    assert!((0..10).any(run), "no run lost its leader while the job ran");
}

/// Destroys a worker when the first wave is finished, and then lets more go wrong.
fn keeps_finished_waves(then: impl Fn(&Scenario)) -> JobReport {
    let (scenario, cohort) = begin();
    submit(&scenario, &cohort, "");
    await_a_finished_wave(&scenario);
    let (victim, survivors) = (Node::Worker(0), (1..WORKERS).map(Node::Worker));
    let parts = || {
        let files = survivors.clone().flat_map(|worker| scenario.files(worker, "blobs"));
        BTreeSet::from_iter(files.filter_map(|file| Some(file.file_name()?.to_owned())))
    };
    let earlier = parts();
    scenario.inflict([Fault::Destroy(victim)]);
    then(&scenario);

    let report = finish(&scenario);
    cohort.truth.check(&scenario.path("out/variants.vcf.gz")).unwrap();
    until("only the output is left", || parts().len() == report.partitions as usize);
    let kept = parts().intersection(&earlier).count();
    assert!(kept >= report.partitions as usize / WAVES, "{kept} parts were kept: {report:?}");
    report
}

#[test]
fn a_new_leader_redoes_nothing_of_the_waves_that_are_finished() {
    let (scenario, cohort) = begin();
    submit(&scenario, &cohort, "--copies 2");
    let (leader, term) = (scenario.lab.leader().unwrap(), scenario.nodes().term);
    await_a_finished_wave(&scenario);
    let files = |folder| {
        let workers = scenario.lab.shape().worker_nodes();
        Vec::from_iter(workers.flat_map(|worker| scenario.files(worker, folder)))
    };
    // A part that is still being written has an extension.
    let mut parts = files("blobs");
    parts.retain(|part| part.extension().is_none());
    scenario.inflict([Fault::Kill(leader)]);

    let report = finish(&scenario);
    cohort.truth.check(&scenario.path("out/variants.vcf.gz")).unwrap();
    assert!(scenario.nodes().term > term);
    assert_eq!(report.remapped_bytes, 0);
    // The new leader counts only the transfers that it has granted.
    assert!(report.bytes[&Purpose::Shuffle] < report.flushed_bytes * 3 / 4, "{report:?}");
    until("the job's own files are gone", || files("scratch").is_empty());
    until("each part is on two disks", || files("blobs").len() == 2 * report.partitions as usize);
    let gone = Vec::from_iter(parts.iter().filter(|part| !part.exists()));
    assert!(!parts.is_empty() && gone.is_empty(), "{gone:?} made again: {:?}", files("blobs"));
}

#[test]
fn a_header_that_lies_about_its_order_has_a_finished_wave_made_again() {
    let (scenario, cohort) = begin();
    // The first reads of one sorted file go to its very end.
    let sorted =
        cohort.files.iter().map(|file| file.display()).find(|file| {
            scenario.shell(&format!("samtools view -H {file}")).contains("SO:coordinate")
        });
    let liar = sorted.unwrap();
    let moved = "/^@/ || ++reads > 200 { print; next } { first = first $0 \"\\n\" } \
                 END { printf \"%s\", first }";
    scenario.shell(&format!(
        "samtools view -h {liar} | awk '{moved}' | samtools view -b -o liar; mv liar {liar}"
    ));
    submit(&scenario, &cohort, "");
    await_a_finished_wave(&scenario);
    let report = finish(&scenario);
    cohort.truth.check(&scenario.path("out/variants.vcf.gz")).unwrap();
    assert!(report.bytes[&Purpose::OutputCopy] > report.output_bytes, "{report:?}");
    assert_eq!(report.remapped_bytes, 0);
}

/// The output must be that of one round on one machine, and must depend on the options.
fn options_hold_when_a_mapper_is_lost(options: &str) -> bool {
    let (scenario, cohort) = begin();
    let (sluice, reference) = (sluice_lab::program("sluice").unwrap(), cohort.reference.display());
    let rows = |folder| scenario.shell(&format!("zgrep -v '^##' {folder}/variants.vcf.gz"));
    let run_here = |options: &str, folder| {
        let job = format!("variants --reference {reference} {options} cohort/*.bam");
        scenario.shell(&format!("{} --cluster '' run {job} -o {folder}", sluice.display()));
        rows(folder)
    };
    // Most of these alleles are errors of single reads, which get no row unless they are listed.
    fs::write(scenario.path("all.vcf"), run_here("--min-alt-reads 1", "all")).unwrap();
    scenario
        .shell("(echo '##fileformat=VCFv4.2'; awk 'NR % 100 == 1' all.vcf | cut -f-8) >sites.vcf");
    let expected = run_here(options, "expected");
    assert!(expected != run_here("", "default"), "{options} changes nothing");

    submit(&scenario, &cohort, options);
    let is_lost = lose_a_mapper_between_the_exchanges(&scenario);
    finish(&scenario);
    assert!(rows("out") == expected, "the rows differ from one machine's");
    is_lost
}

#[test]
fn listed_sites_get_their_rows_when_a_mapper_is_lost() {
    until_a_mapper_is_lost(|| options_hold_when_a_mapper_is_lost("--sites sites.vcf"));
}

#[test]
fn pooled_samples_are_counted_once_when_a_mapper_is_lost() {
    until_a_mapper_is_lost(|| options_hold_when_a_mapper_is_lost("--pooled"));
}

#[test]
fn a_fraction_is_of_all_of_a_samples_reads_when_a_mapper_is_lost() {
    until_a_mapper_is_lost(|| options_hold_when_a_mapper_is_lost("--min-alt-fraction 0.45"));
}

#[test]
fn waves_that_have_left_the_stages_outlive_their_leader_and_a_worker() {
    let (scenario, _) = begin();
    let reads = Barcodes::scattered(&scenario.path("barcodes"), 10, INPUT_BYTES / 10, 1).unwrap();
    adopt(&scenario, &reads.files);
    let reference = reads.reference.display();
    let options = format!("--waves {WAVES} --pooled --min-alt-reads 1");
    scenario.ok(&format!("submit variants --reference {reference} {options} data:reads"));
    let leader = scenario.lab.leader().unwrap();
    let report = await_waves(&scenario, "a wave is being forwarded", |waves| {
        waves.iter().any(|wave| wave.broadcast_s.is_some() && wave.shuffled_s.is_none())
    });
    assert!(report.direct_waves > 0, "{report:?}");
    scenario.inflict([Fault::Kill(leader), Fault::Kill(Node::Worker(1))]);

    let report = finish(&scenario);
    reads.truth.check(&scenario.path("out/variants.vcf.gz")).unwrap();
    assert_eq!(report.direct_waves as usize, WAVES, "{report:?}");
}
