//! `sluice-lab cohort` and `sluice-lab example`: made-up reads to try things on.

use anyhow::{Result, ensure};
use sluice_cohort::{Assay, Cohort, Human, Platform, Population, Shape, write_example};
use sluice_protocol::units::{parse_bytes, show_bytes};
use std::path::{Path, PathBuf};

/// Writes a reference, BAM files of people sequenced near 30×, and the counts that `variants` must
/// give.
#[derive(Debug, clap::Args)]
pub struct Generate {
    /// A new or empty folder.
    #[arg(short, long, value_name = "DIR")]
    output: PathBuf,
    /// Roughly the size of all BAM files together.
    #[arg(long, default_value = "20MB", value_parser = parse_bytes)]
    size: u64,
    /// How many people.
    #[arg(long, default_value_t = 8)]
    samples: usize,
    /// Write only these of them, numbered from 1, so that each machine can make its own input.
    #[arg(long, value_name = "N,...", value_delimiter = ',', conflicts_with = "human")]
    only: Vec<usize>,
    #[command(flatten)]
    variation: Variation,
    /// Sequence on a reference of human size, which decides the size of the files.
    // Shows the cost of a large reference, which small genomes hid: a panel took 9.95 s of CPU
    // before that was mended, and now 0.20 s once the reference is packed (single runs, busy
    // machine). It is off since the reference has 3.1 Gb. Turn it on after a change to how
    // references are read. See journal/human-reference.md.
    #[arg(long, value_name = "ASSAY")]
    #[arg(conflicts_with_all = ["size", "file_size", "laned", "unsorted", "mislabeled", "replaced"])]
    #[arg(conflicts_with_all = ["population", "exome", "min_alt_reads"])]
    human: Option<Assay>,
    /// The length of that reference, such as 100MB for a hundred million bases [default: 3.1GB].
    #[arg(long, value_name = "SIZE", value_parser = parse_bytes, requires = "human")]
    genome_size: Option<u64>,
    /// The same seed gives the same files.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// Flags that each replace one property of a cohort.
#[derive(Clone, Debug, clap::Args)]
pub struct Variation {
    /// Cut each sample by region into files of about this size.
    // Gives many small files, as `nightly` has. It gains a test case, and nothing measured. It is
    // off unless the benchmark has it, since files that are cut by region flatter the engine. Give
    // it to model such input. See journal/congested-benchmarks.md.
    #[arg(long, help_heading = "Cohort", value_parser = parse_bytes, value_name = "SIZE")]
    file_size: Option<u64>,
    /// The share of the samples that come in 2 to 4 lanes, each in its own file.
    // This and --unsorted give input as a sequencer delivers it. They gain test cases, and nothing
    // measured. They are off unless the benchmark has them, as `congested` does. Give them to try
    // the slower paths. See journal/unsorted-reads.md; no entry treats lanes by themselves.
    #[arg(long, help_heading = "Cohort", value_parser = parse_share, value_name = "SHARE")]
    laned: Option<f64>,
    /// The share of the files that are unsorted, and say so.
    // Off by default: see --laned above, and journal/unsorted-reads.md.
    #[arg(long, help_heading = "Cohort", value_parser = parse_share, value_name = "SHARE")]
    unsorted: Option<f64>,
    /// How many files are unsorted under a header that says they are sorted.
    // Tests that a false claim of order changes no answer; there is no measured gain. It is off
    // since such files are faulty. Give it after a change to waves. No journal entry treats the
    // flag; journal/plain-model.md has a like check.
    #[arg(long, help_heading = "Cohort", value_name = "N")]
    mislabeled: Option<usize>,
    /// How many samples are replaced by new ones a night later. The new files and that night's
    /// answer go into the folder `next-night`.
    // Gives the input and the answer for a test of reuse; there is no measured gain. It is off
    // since only a second night needs them. Give it for one. See journal/second-night.md.
    #[arg(long, help_heading = "Cohort", value_name = "N")]
    replaced: Option<usize>,
    /// How the samples differ from the reference.
    // Off by default: see --exome below, and journal/one-stage-or-two.md.
    #[arg(long, help_heading = "Cohort")]
    population: Option<Population>,
    /// Sequence short targets at 100×, and the rest of a longer genome thinly.
    // This, --population and --platform give other shapes of data, on which the planner may choose
    // otherwise. They gain test cases, and nothing measured. They are off so that each benchmark
    // keeps its own cohort. Give them after a change to the planner. See
    // journal/one-stage-or-two.md and journal/changing-the-plan.md.
    #[arg(long, help_heading = "Cohort")]
    exome: bool,
    /// What kind of reads there are.
    // Off by default: see --exome above, and journal/looking-up-pileups.md.
    #[arg(long, help_heading = "Cohort")]
    platform: Option<Platform>,
    /// The job's option of this name, which the expected answer must follow [default: 3].
    #[arg(long, help_heading = "Cohort", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    pub min_alt_reads: Option<u16>,
}

impl Variation {
    /// The shape with the given flags applied.
    pub fn of(&self, shape: Shape) -> Shape {
        Shape {
            file_bytes: self.file_size.or(shape.file_bytes),
            laned_share: self.laned.unwrap_or(shape.laned_share),
            unsorted_share: self.unsorted.unwrap_or(shape.unsorted_share),
            mislabeled_files: self.mislabeled.unwrap_or(shape.mislabeled_files),
            replaced: self.replaced.unwrap_or(shape.replaced),
            population: self.population.unwrap_or(shape.population),
            exome: self.exome || shape.exome,
            platform: self.platform.unwrap_or(shape.platform),
            min_alt_reads: self.min_alt_reads.unwrap_or(shape.min_alt_reads),
            ..shape
        }
    }
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("give a number from 0 to 1")
}

impl Generate {
    pub fn run(self) -> Result<()> {
        let Self { output, size, samples, only, variation, human, genome_size, seed } = self;
        ensure_empty(&output)?;
        ensure!(
            only.iter().all(|number| (1..=samples).contains(number)),
            "--only takes numbers from 1 to {samples}"
        );
        let is_wanted = |number| only.is_empty() || only.contains(&number);
        let bases = genome_size.unwrap_or(Human::BASES);
        let cohort = match human {
            Some(assay) => {
                let human = Human::new(bases, samples, assay, seed);
                let platform = variation.platform.unwrap_or(human.platform);
                Human { platform, ..human }.generate(&output)?
            }
            None => {
                let shape = variation.of(Shape::new(size, samples, seed));
                Cohort::generate_some(&output, shape, is_wanted)?
            }
        };
        let bytes =
            cohort.files.iter().map(|file| Ok(file.metadata()?.len())).sum::<Result<u64>>()?;
        println!(
            "{} samples in {} BAM files, {}, on {}; expected.vcf has their {} alleles",
            (1..=samples).filter(|number| is_wanted(*number)).count(),
            cohort.files.len(),
            show_bytes(bytes),
            cohort.reference.display(),
            cohort.truth.rows()
        );
        Ok(())
    }
}

/// Writes the small study that the manual uses: a reference, BAM files, genes, a pedigree and
/// traits. planted.tsv lists what there is to find in it.
#[derive(Debug, clap::Args)]
pub struct Example {
    /// A new or empty folder.
    #[arg(short, long, value_name = "DIR")]
    output: PathBuf,
}

impl Example {
    pub fn run(self) -> Result<()> {
        ensure_empty(&self.output)?;
        let samples = write_example(&self.output)?;
        eprintln!("wrote a study of {samples} samples in {}", self.output.display());
        Ok(())
    }
}

fn ensure_empty(folder: &Path) -> Result<()> {
    let occupied = folder.read_dir().is_ok_and(|mut entries| entries.next().is_some());
    ensure!(!occupied, "{} is not empty: remove it, or name another folder", folder.display());
    Ok(())
}
