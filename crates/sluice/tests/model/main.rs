//! No answer depends on the plan: `sluice run variants` is compared with a plain model of the
//! counting [rules], on random cohorts and with random options.
//!
//! Each case runs on one machine in both formats, and on a real cluster in one stage and in two.
//! Its rows, counts and counters must be the model's. Genotypes, which the model does not know,
//! must be the same under every plan.
//!
//! ```sh
//! cargo test --release --workspace --test model              # 300 cases; SEEDS=N for another number
//! MINUTES=60 cargo test --release --workspace --test model   # new cases, for an hour
//! SEED=17 cargo test --release --workspace --test model      # one case, whose files are kept
//! ```
//!
//! A seed fixes the input, the options and the cluster's shape, but not the timing on the cluster.

mod cohort;
mod options;
mod output;
mod rules;
mod sam;
#[path = "../sandbox/mod.rs"]
mod sandbox;

use cohort::{Genome, pick};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rules::Table;
use sandbox::Sandbox;
use sluice_protocol::JobReport;
use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// So many neighbouring seeds share a cluster.
const CASES_PER_CLUSTER: u64 = 25;
const MAX_CLUSTERS_AT_ONCE: usize = 4;

/// How much the cases have shown.
#[derive(Debug, Default)]
struct Tally {
    cases: u64,
    rows: usize,
    /// The cases in which a part was made while input was still being mapped.
    with_early_waves: u64,
    /// The cases in which some waves left the stages, and others went through them.
    with_both_kinds_of_wave: u64,
    failed_seeds: Vec<u64>,
}

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|value| value.parse().expect(name))
}

#[test]
fn every_plan_gives_the_models_table() {
    if !sandbox::has_tool("samtools --version") {
        return;
    }
    let deadline = setting("MINUTES").map(|it| Instant::now() + Duration::from_secs(60 * it));
    let seeds = match setting("SEED") {
        Some(seed) => seed..seed + 1,
        None if deadline.is_some() => rand::random::<u32>().into()..u64::MAX,
        None => 0..setting("SEEDS").unwrap_or(300),
    };
    let (seeds, tally) = (Mutex::new(seeds), Mutex::new(Tally::default()));
    let goes_on = || {
        tally.lock().unwrap().failed_seeds.is_empty()
            && deadline.is_none_or(|deadline| Instant::now() < deadline)
    };
    let next_seeds = || {
        let mut seeds = seeds.lock().unwrap();
        let end = (seeds.start + 1).next_multiple_of(CASES_PER_CLUSTER).min(seeds.end);
        Some(std::mem::replace(&mut seeds.start, end)..end).filter(|taken| !taken.is_empty())
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        for _ in 0..cores.min(MAX_CLUSTERS_AT_ONCE) {
            scope.spawn(|| {
                while let Some(seeds) = next_seeds().filter(|_| goes_on()) {
                    check_on_one_cluster(seeds, &tally);
                }
            });
        }
    });

    let tally = tally.into_inner().unwrap();
    println!("{tally:?}");
    assert!(tally.failed_seeds.is_empty(), "replay one of {:?} with SEED=", tally.failed_seeds);
    if tally.cases >= 100 {
        assert!(tally.rows as u64 > 10 * tally.cases, "the cases show too little");
        assert!(tally.with_early_waves > tally.cases / 20, "too few waves ended early");
        assert!(tally.with_both_kinds_of_wave > tally.cases / 20, "too few plans changed");
    }
}

fn check_on_one_cluster(seeds: Range<u64>, tally: &Mutex<Tally>) {
    let (sandbox, shape) = (Sandbox::new(), seeds.start / CASES_PER_CLUSTER);
    let (workers, threads) = (2 + shape % 3, 1 + shape % 2);
    sandbox.up(&format!("--schedulers 1 --workers {workers} --threads {threads} --memory 64MiB"));
    for seed in seeds {
        let outcome = catch_unwind(AssertUnwindSafe(|| check(&sandbox, seed)));
        if setting("SEED").is_some() {
            let kept = concat!(env!("CARGO_TARGET_TMPDIR"), "/model");
            sandbox.shell(&format!("rm -rf {kept}; mkdir {kept}; cp -a case {kept}"));
            eprintln!("the files are in {kept}");
        }
        let mut tally = tally.lock().unwrap();
        let Ok((rows, had_early_waves, had_both_kinds)) = outcome else {
            return tally.failed_seeds.push(seed);
        };
        tally.cases += 1;
        tally.rows += rows;
        tally.with_early_waves += u64::from(had_early_waves);
        tally.with_both_kinds_of_wave += u64::from(had_both_kinds);
    }
}

/// Checks one case. Returns the number of its rows, whether a wave ended early, and whether a job
/// had both staged and direct waves.
fn check(sandbox: &Sandbox, seed: u64) -> (usize, bool, bool) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let _ = fs::remove_dir_all(sandbox.path("case"));
    fs::create_dir_all(sandbox.path("case/reads")).unwrap();
    let genome = Genome::random(rng);
    fs::write(sandbox.path("case/ref.fa"), genome.fasta()).unwrap();
    let stems = &["lane0", "lane1", "lane.2", "Lane3", "lane4"][..rng.random_range(1..=5)];
    let files =
        Vec::from_iter(stems.iter().map(|it| cohort::write_reads(sandbox, &genome, it, rng)));
    let options = options::random(&genome, &files, rng);
    let (expected, counters) = rules::count(&genome.contigs, &files, &options);

    let options = options::command_line(&options, &genome, sandbox);
    let genotypes = pick(rng, &["", "--genotypes"]);
    let mut texts = HashMap::new();
    let mut run = |format: &'static str, plan: String| {
        let command = format!(
            "run variants {options} {genotypes} --format {format} {plan} \
             --overwrite -o case/out case/reads"
        );
        let what = format!("seed {seed}: sluice {command}");
        let report = sandbox.ok(&command)["report"].take();
        let mut report: JobReport = serde_json::from_value(report).unwrap();
        let read = if format == "vcf" { output::read_vcf } else { output::read_parquet };
        let output = read(sandbox, "case/out", &genome.contigs);
        if format == "vcf" || !expected.rows.is_empty() {
            assert_eq!(output.table.samples, expected.samples, "{what}");
        }
        assert_same_rows(&output.table, &expected, &what);
        report.counters.retain(|_, reads| *reads > 0);
        assert_eq!(report.counters, counters, "{what}");
        let first = texts.entry(format).or_insert_with(|| output.text.clone());
        assert!(output.text == *first, "{what}: the output differs from one machine's");
        report
    };

    let mut input_bytes = 0;
    for format in ["vcf", "parquet"] {
        // With the least memory, whatever can go to disk does.
        let (memory, split) = (pick(rng, &["8kB", "100kB", "1GiB"]), pick(rng, &["3kB", "1GB"]));
        let plan = format!("--cluster= --threads 2 --memory {memory} --split-size {split}");
        input_bytes = run(format, plan).input_bytes;
    }
    let mut on_the_cluster = |plan: &str, splits: &[u64], rng: &mut StdRng| {
        let (split, reducers) = (input_bytes / pick(rng, splits) + 1, rng.random_range(1..=4));
        let plan = format!("{plan} --split-size {split} --reducers {reducers}");
        run(pick(rng, &["vcf", "parquet"]), plan)
    };
    assert_eq!(on_the_cluster("--stages 1", &[1, 30], rng).stages.len(), 1);
    // Many splits make the mapping last longer than a wave's stages do.
    let waves = rng.random_range(2..=5);
    let report = on_the_cluster(&format!("--stages 2 --waves {waves}"), &[30, 300, 300], rng);
    assert_eq!((report.stages.len(), report.direct_waves), (2, 0));
    let is_early = |reduced_s: Option<f64>| reduced_s.unwrap() < report.mapped_s.unwrap();
    let had_early_waves = report.waves.iter().any(|wave| is_early(wave.reduced_s));
    // Without `--stages`, each wave may change its plan.
    let changed = on_the_cluster(&format!("--waves {waves}"), &[1, 30, 300], rng);
    let had_both_kinds = (1..changed.waves.len() as u32).contains(&changed.direct_waves);
    (expected.rows.len(), had_early_waves, had_both_kinds)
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
