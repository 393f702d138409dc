//! No answer depends on the plan: `sluice run variants` is compared with a plain model of the
//! counting [rules], on random cohorts and with random options.
//!
//! Each case runs on one machine in both formats, and on a real cluster in one stage and in two.
//! Its rows, counts, counters and [calls] must be the model's, and its text must be the same under
//! every plan. A second test does the same for [nights] that follow one
//! another on a cluster, which reuses what it can. A third has larger cases, for workers of [many_threads].
//!
//! ```sh
//! cargo test --release --workspace --test model              # 300 cases; FIRST_SEED=M SEEDS=N for others
//! MINUTES=60 cargo test --release --workspace --test model   # new cases, for an hour
//! SEED=17 cargo test --release --workspace --test model      # one case, whose files are kept
//! ```
//!
//! A seed fixes the input, the options and the cluster's shape, but not the timing on the cluster.

mod calls;
mod cohort;
mod many_threads;
mod nights;
mod options;
mod output;
mod refusals;
mod rules;
mod sam;
#[path = "../sandbox/mod.rs"]
mod sandbox;

use cohort::{Genome, SAMPLES, pick};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rules::Table;
use sam::SamFile;
use sandbox::Sandbox;
use sluice_protocol::JobReport;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::time::{Duration, Instant};

const MAX_CLUSTERS_AT_ONCE: usize = 4;

/// How much the cases have shown: how often each thing happened.
#[derive(Debug, Default)]
struct Tally(Mutex<BTreeMap<&'static str, u64>>);

impl Tally {
    fn add(&self, what: &'static str, times: impl Into<u64>) {
        *self.0.lock().unwrap().entry(what).or_default() += times.into();
    }

    fn of(&self, what: &str) -> u64 {
        self.0.lock().unwrap().get(what).copied().unwrap_or(0)
    }
}

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|value| value.parse().expect(name))
}

#[test]
fn every_plan_gives_the_models_table() {
    let tally = explore(300, 25, check_plans);
    if tally.of("cases") >= 100 {
        assert!(tally.of("rows") > 10 * tally.of("cases"), "the cases show too little");
        assert!(tally.of("early waves") > tally.of("cases") / 20, "too few waves ended early");
        assert!(tally.of("mixed waves") > tally.of("cases") / 20, "too few plans changed");
        assert!(tally.of("divided partitions") > tally.of("cases") / 4, "too few were divided");
    }
}

#[test]
fn every_plan_gives_the_models_table_with_low_thresholds() {
    explore_on(cluster_with_low_thresholds, 25, 25, check_plans);
}

/// Few random sites lie in a repeat whose reads show them at several positions.
#[test]
fn every_plan_calls_a_listed_indel_from_all_of_its_spellings() {
    let tally = explore(75, 25, |sandbox, seed, tally| {
        check_plans_on(Genome::with_repeats, sandbox, seed, tally)
    });
    if tally.of("cases") >= 75 {
        for what in ["calls with strays", "of long indels", "withheld calls", "divided partitions"]
        {
            assert!(tally.of(what) > 20, "too few {what}");
        }
    }
}

/// Checks so many cases, unless the environment asks for others. Neighbouring seeds share a
/// cluster, and each begins with the folder `case` empty.
fn explore(cases: u64, per_cluster: u64, check: fn(&Sandbox, u64, &Tally)) -> Tally {
    explore_on(small_cluster, cases, per_cluster, check)
}

fn small_cluster(shape: u64) -> Sandbox {
    let (workers, threads) = (2 + shape % 3, 1 + shape % 2);
    Sandbox::with_cluster(&format!(
        "--schedulers 1 --workers {workers} --threads {threads} --memory 64MiB"
    ))
}

/// Its few reads take the paths of a large cohort.
fn cluster_with_low_thresholds(_: u64) -> Sandbox {
    let mut sandbox = Sandbox::new();
    sandbox.set(sluice::mapreduce::Threshold::VARIABLE, "1");
    sandbox.up("--schedulers 1 --workers 2 --threads 2 --memory 128MiB");
    sandbox
}

/// The same on other clusters, each of which is made from its number.
fn explore_on(
    cluster: fn(u64) -> Sandbox,
    cases: u64,
    per_cluster: u64,
    check: fn(&Sandbox, u64, &Tally),
) -> Tally {
    let (tally, failed_seeds) = (Tally::default(), Mutex::new(Vec::new()));
    if !sandbox::has_tool("samtools --version") {
        return tally;
    }
    // MINUTES tries new seeds: one long run compared 3,344 cases in 11 minutes on 4 cores, and
    // found nothing. It is off so that the suite is short and always has the same cases. Set it
    // after any change to how reads are counted. See journal/plain-model.md.
    let deadline = setting("MINUTES").map(|it| Instant::now() + Duration::from_secs(60 * it));
    let seeds = Mutex::new(match setting("SEED") {
        Some(seed) => seed..seed + 1,
        None if deadline.is_some() => rand::random::<u32>().into()..u64::MAX,
        None => {
            let first = setting("FIRST_SEED").unwrap_or(0);
            first..first + setting("SEEDS").unwrap_or(cases)
        }
    });
    let goes_on = || {
        failed_seeds.lock().unwrap().is_empty()
            && deadline.is_none_or(|deadline| Instant::now() < deadline)
    };
    let next_seeds = || {
        let mut seeds = seeds.lock().unwrap();
        let end = (seeds.start + 1).next_multiple_of(per_cluster).min(seeds.end);
        Some(std::mem::replace(&mut seeds.start, end)..end).filter(|taken| !taken.is_empty())
    };
    let check_on_one_cluster = |seeds: Range<u64>| {
        let sandbox = cluster(seeds.start / per_cluster);
        for seed in seeds {
            let _ = fs::remove_dir_all(sandbox.path("case"));
            fs::create_dir_all(sandbox.path("case/reads")).unwrap();
            let outcome = catch_unwind(AssertUnwindSafe(|| check(&sandbox, seed, &tally)));
            if setting("SEED").is_some() {
                let kept = concat!(env!("CARGO_TARGET_TMPDIR"), "/model");
                sandbox.shell(&format!("rm -rf {kept}; mkdir {kept}; cp -a case {kept}"));
                eprintln!("the files are in {kept}");
            }
            if outcome.is_err() {
                return failed_seeds.lock().unwrap().push(seed);
            }
            tally.add("cases", true);
        }
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        for _ in 0..cores.min(MAX_CLUSTERS_AT_ONCE) {
            scope.spawn(|| {
                while let Some(seeds) = next_seeds().filter(|_| goes_on()) {
                    check_on_one_cluster(seeds);
                }
            });
        }
    });

    println!("{:?}", tally.0.lock().unwrap());
    let failed_seeds = failed_seeds.into_inner().unwrap();
    assert!(failed_seeds.is_empty(), "replay one of {failed_seeds:?} with SEED=");
    tally
}

/// Whether a job is refused for some cause.
#[derive(Clone, Copy, PartialEq)]
enum Refused {
    Never,
    InSomePlans,
    InAnyPlan,
}

/// What the model makes of some files, against which any number of runs can be checked.
struct Expected<'a> {
    sandbox: &'a Sandbox,
    genome: &'a Genome,
    table: Table,
    counters: BTreeMap<String, u64>,
    /// Whether the options leave some reads out of the counters.
    is_partial: bool,
    /// For files that give a sample the same reads. It depends on the plan if they agree only within the regions,
    /// or only in having no reads there, since pileups that were kept of whole files are compared as wholes. Or if
    /// they are equal, but may give no counts.
    repeats: Refused,
    /// The files that have only some reads in common. A job that samples those is refused, and must name such a pair.
    sharing: BTreeSet<[String; 2]>,
    /// What the genotypes of each row are called from, if the job calls any.
    evidence: Vec<Vec<calls::Evidence>>,
    /// How much the last job that was refused for repeated reads had taken from kept pileups.
    refused_reused_bytes: u64,
    /// Why a night was refused until it was given `--since none`.
    question: Option<String>,
    /// The command, less its format, its plan and its input.
    command: String,
    /// What the first run in each format wrote.
    texts: HashMap<&'static str, String>,
    /// How to get here again.
    story: String,
}

impl<'a> Expected<'a> {
    fn new(
        (sandbox, genome): (&'a Sandbox, &'a Genome),
        files: &[SamFile],
        options: &rules::Options,
        genotypes: &str,
        story: String,
    ) -> Expected<'a> {
        // Options that must be refused are tried, and then corrected.
        let (given, options) = (options, &mut options.with(genotypes));
        if rules::remove_refused(&genome.contigs, files, options) {
            let given = options::command_line(given, genome, sandbox);
            let paths =
                String::from_iter(files.iter().map(|it| format!(" case/reads/{}", it.name)));
            let command = format!(
                "run variants --cluster= {given} {genotypes} --allow-duplicates -o case/no {paths}"
            );
            let error = sandbox.start(&command).ends()["error"].to_string();
            let causes =
                ["not shifted left", "the header lacks", "the sample sheet names read group"];
            let is_due = causes.iter().any(|cause| error.contains(cause));
            assert!(is_due, "{story}: sluice {command}: {error}");
        }
        let (table, counters) = rules::count(&genome.contigs, files, options);
        let is_partial = options.regions.is_some() || options.only_sites;
        let whole = rules::Options { regions: None, only_sites: false, ..options.clone() };
        let repeats = match [options, &whole]
            .map(|of| refusals::has_repeated_reads(&genome.contigs, files, of))
        {
            [false, false] if !refusals::has_equal_files(files) => Refused::Never,
            [true, true] => Refused::InAnyPlan,
            _ => Refused::InSomePlans,
        };
        let sharing = refusals::sharing_reads(&genome.contigs, files, &whole);
        let evidence = match genotypes.is_empty() {
            true => Vec::new(),
            false => calls::evidence(&genome.contigs, files, options, &table),
        };
        let options = options::command_line(options, genome, sandbox);
        let command = format!("run variants {options} {genotypes} --overwrite -o case/out");
        let texts = HashMap::new();
        Expected {
            sandbox,
            genome,
            table,
            counters,
            is_partial,
            repeats,
            sharing,
            evidence,
            refused_reused_bytes: 0,
            question: None,
            command,
            texts,
            story,
        }
    }

    /// Runs a command until its job commits. Checks its refusals and its counters. On a cluster, it has a number.
    fn commit(&mut self, command: &str) -> (Option<u64>, JobReport) {
        let what = format!("{}: sluice {command}", self.story);
        let mut allows_repeats = false;
        let may_ask = command.contains("--deliver changes") && !command.contains("--since");
        self.question = None;
        let mut answer = loop {
            let mut line = command.to_owned();
            line.extend(allows_repeats.then_some(" --allow-duplicates"));
            line.extend(self.question.as_ref().map(|_| " --since none"));
            let answer = run_with_its_sheet(self.sandbox, &line);
            let Some(error) = answer["error"].as_str() else { break answer };
            let are_named = |files: &[String; 2]| files.iter().all(|name| error.contains(name));
            if !allows_repeats && error.contains("--allow-duplicates") {
                let has_cause =
                    self.repeats != Refused::Never || self.sharing.iter().any(are_named);
                assert!(has_cause, "{what}: {error}");
                self.refused_reused_bytes = answer["report"]["reused_bytes"].as_u64().unwrap_or(0);
                allows_repeats = true;
            } else {
                // A night that cannot tell what its user has asks her. The caller judges whether it had cause to.
                let is_first = self.question.replace(error.into()).is_none();
                assert!(may_ask && is_first && error.contains("give --since"), "{what}: {answer}");
            }
        };
        assert!(allows_repeats || self.repeats != Refused::InAnyPlan, "{what}: it was not refused");
        let mut report: JobReport = serde_json::from_value(answer["report"].take()).unwrap();
        // Pileups of whole files cannot give the counters of regions.
        let stores_whole_files = !command.contains("--regions")
            && matches!(report.store, Some(sluice_protocol::StoreReport::Used { .. }));
        let has_whole_files = report.reused_bytes > 0 || stores_whole_files;
        if !(self.is_partial && has_whole_files && report.counters.is_empty()) {
            report.counters.retain(|_, reads| *reads > 0);
            assert_eq!(report.counters, self.counters, "{what}");
        }
        (answer["job"].as_u64(), report)
    }

    fn tally_spellings(&self, tally: &Tally) {
        for ((allele, cells), row) in self.table.rows.iter().zip(&self.evidence) {
            let is_long = allele.alternative.len() > 4 || allele.reference.len() > 33;
            for (cell, evidence) in cells.iter().zip(row) {
                let has_strays = evidence.with > cell.allele.iter().sum();
                tally.add("calls with strays", has_strays);
                tally.add("of long indels", has_strays && is_long);
                tally.add("withheld calls", evidence.depth < cell.depth);
            }
        }
    }

    /// Runs the job with these further words, and checks all that it gives.
    fn run(&mut self, format: &'static str, words: &str) -> JobReport {
        let command = format!("{} --format {format} {words}", self.command);
        let (_, report) = self.commit(&command);
        self.check_output(format, &command);
        report
    }

    /// Checks the whole table that a command has delivered.
    fn check_output(&mut self, format: &'static str, command: &str) {
        let what = format!("{}: sluice {command}", self.story);
        let output = output::read(format, self.sandbox, "case/out", &self.genome.contigs);
        if format == "vcf" || !self.table.rows.is_empty() {
            assert_eq!(output.table.samples, self.table.samples, "{what}");
        }
        assert_same_rows(&output.table, &self.table, &what);
        calls::assert_calls(&output.calls, &self.table, &self.evidence, &what);
        let first = self.texts.entry(format).or_insert_with(|| output.text.clone());
        assert!(output.text == *first, "{what}: the output differs from one machine's");
    }
}

/// Runs a job. If its sheet moves reads that its data set has on record, the owner relabels them, after which the
/// same sheet must be accepted.
fn run_with_its_sheet(sandbox: &Sandbox, command: &str) -> serde_json::Value {
    let answer = sandbox.start(command).ends();
    let is_refused =
        answer["error"].as_str().is_some_and(|error| error.contains("that are recorded as"));
    let dataset = command.split(' ').find_map(|word| word.strip_prefix("data:"));
    let Some(dataset) = dataset.filter(|_| is_refused) else { return answer };
    let relabel = sandbox.ok(&format!("data relabel {dataset} --sample-sheet case/sample-sheet"));
    assert!(relabel["moved"].as_u64() > Some(0), "sluice {command}: {answer}");
    sandbox.start(command).ends()
}

fn check_plans(sandbox: &Sandbox, seed: u64, tally: &Tally) {
    check_plans_on(Genome::random, sandbox, seed, tally)
}

fn check_plans_on(genome: fn(&mut StdRng) -> Genome, sandbox: &Sandbox, seed: u64, tally: &Tally) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let genome = genome(rng);
    sandbox.write("case/ref.fa", genome.fasta());
    let stems = &["lane0", "lane1", "lane.2", "Lane3", "lane4"][..rng.random_range(1..=5)];
    let write = |stem: &&str| {
        let draft = cohort::draft(&genome, &SAMPLES, rng);
        draft.write(sandbox, "case/reads", &format!("{stem}.{}", draft.extension))
    };
    let files = Vec::from_iter(stems.iter().map(write));
    let mut options = options::random(&genome, &files, rng);
    let (mut genotypes, story) = (pick(rng, &["", "--genotypes"]), format!("seed {seed}"));
    if !genome.repeats.is_empty() {
        options.sites.extend(genome.repeats.iter().cloned());
        options.only_sites = rng.random_bool(0.3);
        genotypes = "--genotypes";
    }
    let mut expected = Expected::new((sandbox, &genome), &files, &options, genotypes, story);
    tally.add("rows", expected.table.rows.len() as u64);
    expected.tally_spellings(tally);

    let mut input_bytes = 0;
    for format in ["vcf", "parquet"] {
        // With the least memory, whatever can go to disk does.
        let (memory, split) = (pick(rng, &["8kB", "100kB", "1GiB"]), pick(rng, &["3kB", "1GB"]));
        let plan = format!("--cluster= --threads 2 --memory {memory} --split-size {split}");
        input_bytes = expected.run(format, &format!("{plan} case/reads")).input_bytes;
    }
    let mut on_the_cluster = |plan: &str, splits: &[u64], rng: &mut StdRng| {
        let (split, reducers) = (input_bytes / pick(rng, splits) + 1, rng.random_range(1..=4));
        let plan = format!("{plan} --split-size {split} --reducers {reducers} --reuse none");
        expected.run(pick(rng, &["vcf", "parquet"]), &format!("{plan} case/reads"))
    };
    assert_eq!(on_the_cluster("--stages 1", &[1, 30], rng).stages.len(), 1);
    // Many splits make the mapping last longer than a wave's stages do.
    let waves = rng.random_range(2..=5);
    let report = on_the_cluster(&format!("--stages 2 --waves {waves}"), &[30, 300, 300], rng);
    assert_eq!((report.stages.len(), report.direct_waves), (2, 0));
    let is_early = |reduced_s: Option<f64>| reduced_s.unwrap() < report.mapped_s.unwrap();
    tally.add("early waves", report.waves.iter().any(|wave| is_early(wave.reduced_s)));
    // Without `--stages`, each wave may change its plan.
    let changed = on_the_cluster(&format!("--waves {waves}"), &[1, 30, 300], rng);
    tally.add("mixed waves", (1..changed.waves.len() as u32).contains(&changed.direct_waves));
    // Small partitions are divided, in any plan.
    let (plan, pieces) =
        (pick(rng, &["--stages 1", "--stages 2", "--waves 2"]), pick(rng, &[5, 20]));
    let size = changed.flushed_bytes / pieces + 1;
    let divided = on_the_cluster(&format!("{plan} --partition-size {size}"), &[1, 30], rng);
    tally.add("divided partitions", divided.divisions > 0);
}

/// As `assert_eq`, but shows only the first allele that differs.
fn assert_same_rows(found: &Table, expected: &Table, what: &str) {
    let by_allele = |table: &Table| BTreeMap::from_iter(table.rows.clone());
    let (engine, model) = (by_allele(found), by_allele(expected));
    for allele in model.keys().chain(engine.keys()) {
        let (engine, model) = (engine.get(allele), model.get(allele));
        assert!(engine == model, "{what}\n{allele:?}\nengine: {engine:?}\nmodel:  {model:?}");
    }
    assert!(found.rows == expected.rows, "{what}: the rows are repeated or out of order");
}
