//! Cases that are large enough for a worker to cut splits into slices, and partitions into strips.
//!
//! The reads carry long tags, so that the files are large and yet the model has little to count.

use crate::cohort::{self, Genome, SAMPLES, pick};
use crate::sandbox::Sandbox;
use crate::{Expected, Tally, explore_on, options};
use rand::{SeedableRng, rngs::StdRng};

/// For each of a case's five files, by turns. The small ones have slices only once a worker has proved fast. The
/// large ones always do: two workers' first splits are a 128th of the input, and their slices have at least 1 MiB.
const PADDING_BYTES: [usize; 4] = [10 << 20, 10 << 20, 10 << 20, 72 << 20];
/// What the workers log.
const SHARING: [&str; 2] = ["a split is cut into slices", "a partition is cut into strips"];

#[test]
fn slices_and_strips_give_the_models_table() {
    let cases = PADDING_BYTES.len() as u64;
    let tally = explore_on(cluster, cases, 1, check);
    if tally.of("cases") >= cases {
        SHARING.iter().for_each(|what| assert!(tally.of(what) > 0, "no case in which {what}"));
    }
}

fn cluster(shape: u64) -> Sandbox {
    let (mut sandbox, threads) = (Sandbox::new(), 8 << (shape % 3));
    sandbox.set("SLUICE_LOG", "info,sluice_worker=debug");
    sandbox.up(&format!("--schedulers 1 --workers 2 --threads {threads} --memory 512MiB"));
    sandbox
}

fn check(sandbox: &Sandbox, seed: u64, tally: &Tally) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let genome = Genome::wide(rng);
    sandbox.write("case/ref.fa", genome.fasta());
    let padding_bytes = PADDING_BYTES[seed as usize % PADDING_BYTES.len()];
    let write = |lane| {
        let make_up = if lane < 3 { cohort::noisy_draft } else { cohort::draft };
        let draft = make_up(&genome, &SAMPLES, rng).padded(padding_bytes, rng);
        draft.write(sandbox, "case/reads", &format!("lane{lane}.{}", draft.extension))
    };
    let files = Vec::from_iter((0..5).map(write));
    // A few regions or sites would leave too little for strips.
    let options = std::iter::repeat_with(|| options::random(&genome, &files, rng))
        .find(|options| options.regions.is_none() && !options.only_sites)
        .unwrap();
    let (genotypes, story) = (pick(rng, &["", "--genotypes"]), format!("seed {seed}"));
    let mut expected = Expected::new((sandbox, &genome), &files, &options, genotypes, story);
    tally.add("rows", expected.table.rows.len() as u64);

    let format = pick(rng, &["vcf", "parquet"]);
    for plan in [
        "--cluster= --threads 2",
        "--stages 1 --reducers 1",
        "--stages 2 --waves 1 --reducers 1 --reuse none",
        // This one takes the runs that the slices have left.
        "--waves 3",
    ] {
        let report = expected.run(format, &format!("{plan} case/reads"));
        tally.add("reused bytes", report.reused_bytes);
    }
    let log = sandbox.shell("cat cluster/worker-*.log");
    SHARING.iter().for_each(|what| tally.add(what, log.matches(what).count() as u64));
}
