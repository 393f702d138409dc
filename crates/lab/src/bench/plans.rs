//! Whether the planner chooses well between one stage and two.
//!
//! Each shape of data and network is run in one stage, in two, and as the planner chooses. Its
//! *regret* is the time of the last over that of the better of the others. Every run has a new lab,
//! with empty disks and a leader that has seen no job, so none profits from another.

use super::nightly::Nightly;
use super::trial::{Trial, Watch};
use super::{Figures, Options};
use crate::Fault;
use anyhow::{Context, Result};
use clap::ValueEnum;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use serde::Serialize;
use serde_json::{Value, json};
use sluice_cohort::{Barcodes, Cohort, Platform, Population, Shape};
use std::path::Path;
use std::time::Duration;

const WORKERS: u32 = 16;
/// How long a noisy worker stalls at a time.
const STALL: Duration = Duration::from_millis(100);
/// The share of the workers that stall at once is drawn anew after so many stalls, up to this.
const STALLS_IN_A_SPELL: usize = 15;
const MAX_STALLED_SHARE: f64 = 0.3;
/// A noisy worker reads at between this part of its rate and all of it.
const SLOWEST_READING: f64 = 0.6;

/// A shape of data and network. Ports are slow and the workers start one after another, unless it
/// says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Case {
    /// Whole genomes as a sequencing centre delivers them.
    Genomes,
    /// The same on fast ports, with all workers up.
    GenomesFast,
    /// Exomes.
    Exomes,
    /// Long, noisy reads.
    LongReads,
    /// Three samples of a long genome, with all workers up.
    FewSamples,
    /// 600 samples of a short genome.
    ManySamples,
    /// Genomes of which no file is sorted.
    Unsorted,
    /// Genomes with `--min-alt-reads 1`, so that every error gets a row.
    EveryError,
    /// Genomes with `--sites` and `--only-sites`.
    Sites,
    /// Bacterial strains.
    Strains,
    /// The same on fast ports, with all workers up.
    StrainsFast,
    /// Reads that each have an allele of their own, with `--pooled --min-alt-reads 1`, and all
    /// workers up.
    Pooled,
    /// Tens of thousands of alleles at one site, with all workers up.
    Amplicons,
    /// A few megabytes, with all workers up.
    Tiny,
}

/// The numbers of a [`Case`].
struct Size {
    megabytes: u64,
    samples: usize,
    port_kbit_s: u64,
    map_s: u64,
    is_staggered: bool,
}

impl Case {
    fn size(self) -> Size {
        let (megabytes, samples, port_kbit_s, map_s, is_staggered) = match self {
            Case::Genomes => (400, 48, 5_000, 8, true),
            Case::GenomesFast => (400, 48, 50_000, 6, false),
            Case::Exomes => (300, 48, 5_000, 8, true),
            Case::LongReads => (100, 24, 10_000, 6, true),
            Case::FewSamples => (300, 3, 5_000, 6, false),
            Case::ManySamples => (300, 600, 5_000, 8, true),
            Case::Unsorted => (300, 48, 5_000, 8, true),
            Case::EveryError => (100, 32, 5_000, 5, true),
            Case::Sites => (300, 48, 5_000, 8, true),
            Case::Strains => (250, 48, 5_000, 6, true),
            Case::StrainsFast => (400, 48, 50_000, 5, false),
            Case::Pooled => (40, 32, 10_000, 4, false),
            Case::Amplicons => (100, 64, 1_000, 4, false),
            Case::Tiny => (10, 16, 5_000, 2, false),
        };
        Size { megabytes, samples, port_kbit_s, map_s, is_staggered }
    }

    /// The user's options, with this case's numbers where they give none.
    fn options(self, given: &Options) -> Options {
        let size = self.size();
        Options {
            workers: given.workers.or(Some(WORKERS)),
            size: given.size.or(Some(size.megabytes * 1_000_000)),
            samples: given.samples.or(Some(size.samples)),
            port_rate: given.port_rate.or(Some(size.port_kbit_s * 1000 / 8)),
            map_time: given.map_time.or(Some(Duration::from_secs(size.map_s))),
            stagger: given.stagger.or((!size.is_staggered).then_some(Duration::ZERO)),
            // Both plans deliver the same output.
            skip_delivery: true,
            ..given.clone()
        }
    }

    /// Its input, and the options of `variants` that the input's answer is for.
    fn cohort(self, options: &Options, scratch: &Path) -> Result<(Cohort, Vec<String>)> {
        let (bytes, samples) = options.size.zip(options.samples).context("the case has no size")?;
        let genomes = Shape::as_delivered(bytes, samples, options.seed);
        let reads = |shape| options.cohort(scratch, shape);
        let barcodes = |generate: fn(&Path, usize, u64, u64) -> Result<Barcodes>| {
            let Barcodes { files, reference, truth } =
                generate(&scratch.join("input"), samples, bytes / samples as u64, options.seed)?;
            anyhow::Ok(Cohort { files, reference, truth })
        };
        let cohort = match self {
            Case::Exomes => reads(Shape { exome: true, ..genomes }),
            Case::LongReads => reads(Shape { platform: Platform::Nanopore, ..genomes }),
            Case::Unsorted => reads(Shape { unsorted_share: 1.0, ..genomes }),
            Case::EveryError => reads(Shape { min_alt_reads: 1, ..genomes }),
            Case::Strains | Case::StrainsFast => {
                reads(Shape { population: Population::Strains, ..genomes })
            }
            Case::Pooled => barcodes(Barcodes::scattered),
            Case::Amplicons => barcodes(Barcodes::generate),
            _ => reads(genomes),
        }?;
        let flags = match self {
            Case::EveryError => vec!["--min-alt-reads=1".into()],
            Case::Pooled => vec!["--pooled".into(), "--min-alt-reads=1".into()],
            Case::Sites => {
                let sites = scratch.join("sites.vcf");
                std::fs::write(&sites, cohort.truth.sites())?;
                vec![format!("--sites={}", sites.display()), "--only-sites".into()]
            }
            _ => Vec::new(),
        };
        Ok((cohort, flags))
    }

    fn name(self) -> String {
        self.to_possible_value().expect("no case is hidden").get_name().into()
    }
}

/// The three runs of one case.
struct Runs {
    case: Case,
    one_stage: Figures,
    two_stages: Figures,
    chosen: Figures,
}

impl Runs {
    fn of(case: Case, given: &Options, scratch: &Path) -> Result<Runs> {
        let (options, folder) = (case.options(given), tempfile::tempdir_in(scratch)?);
        let (cohort, flags) = case.cohort(&options, folder.path())?;
        // Few of these inputs yield alike in every part, so the bound does not count on it.
        let mut nightly = Nightly::of(&options, folder.path(), cohort, false)?;
        let mut run = |plan: &str, stages: Option<u32>| {
            nightly.job_flags = [&flags[..], &["--reuse=none".into()]].concat();
            nightly.job_flags.extend(stages.map(|stages| format!("--stages={stages}")));
            let name = format!("{}-{plan}", case.name());
            let trial = nightly.prepare(&name)?;
            let (outcome, ()) = nightly.time(&trial, |watch| match options.noisy {
                true => make_noise(&trial, watch),
                false => Ok(()),
            })?;
            let figures = nightly.judge(&trial, &outcome)?;
            figures.require(&options).with_context(|| format!("in {name}"))?;
            anyhow::Ok(figures)
        };
        let (one_stage, two_stages) = (run("one-stage", Some(1))?, run("two-stages", Some(2))?);
        Ok(Runs { case, one_stage, two_stages, chosen: run("chosen", None)? })
    }

    fn regret(&self) -> Result<f64> {
        let better_s = self.one_stage.number("wall_s")?.min(self.two_stages.number("wall_s")?);
        Ok(self.chosen.number("wall_s")? / better_s)
    }

    fn summary(&self) -> Result<Value> {
        let names = ["wall_s", "bound_s", "map_bound_s", "cpu_s", "stages", "waves", "bytes"];
        let brief = |run: &Figures| run.only(&names);
        let summary = Figures::default().with(json!({
            "shape": self.case, "regret": self.regret()?, "one_stage": brief(&self.one_stage),
            "two_stages": brief(&self.two_stages), "chosen": brief(&self.chosen),
        }));
        Ok(summary.0.into())
    }
}

/// Gives each shape's figures in `shapes`. The others are those of the planner's run with the worst
/// regret.
pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let cases = if options.cases.is_empty() { Case::value_variants() } else { &options.cases };
    let (mut all, mut shapes) = (Vec::new(), Vec::new());
    for &case in cases {
        let runs = Runs::of(case, options, scratch)?;
        let [one_s, two_s, chosen_s] =
            [&runs.one_stage, &runs.two_stages, &runs.chosen].map(|it| it.number("wall_s"));
        let (name, stages, regret) = (case.name(), &runs.chosen.0["stages"], runs.regret()?);
        eprintln!(
            "{name}: {:.2} s in one stage, {:.2} s in two, {:.2} s as planned, in {stages}: \
             regret {regret:.2}",
            one_s?, two_s?, chosen_s?
        );
        shapes.push(runs.summary()?);
        all.push((regret, runs));
    }
    let (regret, worst) =
        all.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).context("there is no shape")?;
    Ok(worst.chosen.with(json!({
        "regret": regret, "worst_shape": worst.case, "noisy": options.noisy, "shapes": shapes,
    })))
}

/// Until the job ends, stalls some workers at a time, and lets each go on at another speed. The seed
/// decides it all, so the three runs of a shape meet the same noise.
fn make_noise(trial: &Trial, watch: &Watch) -> Result<()> {
    let (rng, shape) = (&mut StdRng::seed_from_u64(trial.options.seed), trial.lab.shape());
    loop {
        let count = rng.random_range(0.0..MAX_STALLED_SHARE) * shape.workers.len() as f64;
        for _ in 0..STALLS_IN_A_SPELL {
            if watch.has_ended() {
                return Ok(());
            }
            let stalled = shape.worker_nodes().choose_multiple(rng, count.ceil() as usize);
            for &worker in &stalled {
                trial.lab.fault(Fault::Pause(worker))?;
            }
            std::thread::sleep(STALL);
            for worker in stalled {
                let part = rng.random_range(SLOWEST_READING..1.0);
                let rate = shape.machine(worker).read_rate.map(|it| (it as f64 * part) as u64);
                trial.lab.fault(Fault::ReadRate(worker, rate))?;
                trial.lab.fault(Fault::Resume(worker))?;
            }
        }
    }
}
