//! What a benchmark can be asked. Each has its own shape, of which a flag replaces one number.

use super::forecast::Pair;
use super::plans::Case;
use crate::Shape;
use crate::cli::cohort::Variation;
use crate::rivals::Policy;
use anyhow::{Result, ensure};
use clap::ValueEnum;
use serde::Serialize;
use sluice_cohort::Cohort;
use sluice_protocol::units::{parse_bytes, parse_duration, parse_rate, show_bytes};
use sluice_sim::Benchmark;
use std::net::Ipv4Addr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// How much deeper than the default the deep buffers are.
const DEEP: u64 = 32;
/// The racks of a benchmark that has uplinks, and how many of those carry as much as the core.
const RACKS: usize = 5;
const UPLINKS_PER_CORE: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Name {
    /// `variants` on 10 GB: 400 mixed workers that start 0.1 s apart, 48 slots of 3.3 Mbit/s.
    Nightly,
    /// The same, with ports slowed until this build's bytes need 85% of the map time.
    NightlyTight,
    /// The same as `nightly`, but a fast reducer is lost halfway through the shuffle.
    NightlyLoss,
    /// `variants` on 10 GB of whole-genome files, some in lanes and some unsorted: 100 workers that
    /// can map it in 25 s, 12 slots of 5 Mbit/s.
    Congested,
    /// The same with 400 workers, 1,200 samples, 50 s of mapping and 48 slots of 0.6 Mbit/s.
    #[value(name = "congested-400")]
    #[serde(rename = "congested-400")]
    Congested400,
    /// The same as `congested`, but a fast reducer is lost when 80% is mapped.
    CongestedLoss,
    /// The same, when 98% is mapped.
    CongestedLossLate,
    /// The same as `congested`, but one fast reducer gets a slow link and another slow syncs.
    CongestedSick,
    /// The same as `congested`, in 5 racks whose uplinks have 3 slots each.
    Racks,
    /// The same, but the rack of a fast reducer is destroyed when 95% is mapped.
    RackLoss,
    /// The same as `congested`, with one copy of each file and equal bytes on each worker.
    OneCopy,
    /// The same as `congested`, but the client reads shared storage no faster than its port carries.
    SlowClient,
    /// The same as `congested`, but the cluster has never seen the files, and nothing is untimed.
    FirstNight,
    /// `congested`'s data on ports of 20 Mbit/s with all workers up, and then again with 2% of the
    /// samples replaced by new ones on shared storage.
    SecondNight,
    /// The same night of 100 new samples, a top-up lane and a withdrawal, on cohorts of 1,000 and of
    /// 30,000 samples of 40 kb: 16 workers in 4 racks, 4 slots of 100 Mbit/s.
    GrowingCohort,
    /// 50 analysts' look-ups in the large one of those cohorts, while nights run, and against bcftools.
    LookUps,
    /// The rare carriers in a gene of 100,000 samples, and in 200 genes of 1,000 exomes, beside bcftools, plink2
    /// and DuckDB: 4 workers of 8 threads, on loopback.
    Questions,
    /// What each of many failures costs a night, and eight questions a second beside it: 12 workers in 3 racks.
    Failures,
    /// The nights of `growing-cohort` and a gene's rare carriers, on a cohort in a folder and on S3 with 40 ms a
    /// request. Also 400 MB of BAM, from a disk and from S3, beside a plain run.
    Folder,
    /// 365 nights of 10 new samples on a cohort of 1,000, with a top-up lane and a withdrawal in every fifth:
    /// the cluster of `growing-cohort`.
    AgeingCohort,
    /// `variants` on 4 GB of shared storage: 100 like workers of 64 threads that can read it in 20 s.
    /// --workers, --threads, --size, --split-size and --map-time set the load on the leader.
    BigMachines,
    /// `variants` on 25 GB: 1,000 workers 0.04 s apart, 120 slots of 2 Mbit/s.
    Thousand,
    /// `sort`: 400 × 400 transfers of 15 kB through 48 slots of 5 Mbit/s.
    Exchange,
    /// The same, but the leader dies with 20,000 transfers waiting.
    Failover,
    /// The same with 1,000 workers, 4,000 partitions and 1 GB, through 120 slots of 2 Mbit/s.
    WideFailover,
    /// `sort` of 60 MB on 24 workers with 3 slots of 20 Mbit/s: first with equal ports, and then with
    /// half of them at a tenth of that rate.
    MixedPorts,
    /// A job with uneven keys (see --keys): 32 workers that can map it in 4 s, and 4 slots.
    Skew,
    /// `variants` on many shapes of data and network, each in one stage, in two, and as the planner
    /// chooses.
    Plans,
    /// What `sluice plan` predicts for a job after another of its kind, against its time.
    Forecast,
    /// `variants` on this machine alone, against `bgzip -t` and `samtools mpileup`.
    Kernel,
    /// `variants` on CRAM 3.0 and 3.1 of many kinds, on one core, against `samtools
    /// view`.
    Cram,
    /// `variants` on this machine alone, with a reference of human size: a gene panel, an exome and
    /// a low-pass genome, against `bgzip -t`.
    Human,
    /// People at 30× on whole chromosomes and exomes, in CRAM and BAM, with a reference of 3.2 Gb: on one core against
    /// samtools and mosdepth, and a night on 3 workers. It needs 25 GB of disk and 16 GB of memory.
    Genomes,
    /// `nightly`, while 20 analysts submit 99 small jobs.
    Night,
    /// `variants` on 5 GB against warm Spark: 32 workers of half a core, 4 slots of 50 Mbit/s.
    Spark,
    /// Three Spark queries with and without our slots, on a switch that Spark overruns and on one
    /// that it cannot.
    SparkPlugin,
    /// What two workers carry on loopback, with ports that are said to have 25 Gbit/s: from memory one
    /// way and both ways at once, and then 2 GB from disk to disk.
    FastPort,
    /// The slot table alone, on one core: grants a second among 1,000 workers, with 120 slots.
    Slots,
}

impl Name {
    /// Whether its workers are in racks with uplinks.
    fn has_uplinks(self) -> bool {
        matches!(self, Name::Racks | Name::RackLoss)
    }

    /// The cluster and the input of a benchmark that runs the nightly job.
    pub fn nightly(self) -> Benchmark {
        match self {
            Name::Congested
            | Name::CongestedLoss
            | Name::CongestedLossLate
            | Name::CongestedSick
            | Name::Racks
            | Name::RackLoss
            | Name::SlowClient
            | Name::FirstNight => Benchmark::CONGESTED,
            Name::Congested400 => Benchmark::CONGESTED_400,
            Name::OneCopy => Benchmark::ONE_COPY,
            Name::SecondNight => Benchmark::SECOND_NIGHT,
            Name::BigMachines => Benchmark::BIG_MACHINES,
            Name::Thousand => Benchmark::THOUSAND,
            _ => Benchmark::NIGHTLY,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Buffers {
    /// 96 kB in the core and 32 kB at a port.
    Shallow,
    /// 32 times as much.
    Deep,
}

/// The job and the input of `skew`.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Keys {
    /// `wordcount` on a dictionary, with a hot key and a long shared prefix.
    Words,
    /// `wordcount` on lists in alphabetical order.
    Lists,
    /// `kmers -k 12` on reads of an uneven genome, in its order.
    Kmers,
    /// `variants` where one site has tens of thousands of alleles.
    Site,
}

/// Times a job on fresh data, and checks its answer. Scratch files go under `TMPDIR`.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Which benchmark.
    pub(super) name: Name,
    /// Decides the data, the machines' speeds and the order of their starts.
    #[arg(long, default_value_t = 1)]
    pub(super) seed: u64,
    /// Who may send when.
    // The rivals show what planning gains. On `nightly` the shipped policy took 53.5 to 54.9 s, and
    // `pull` 84.7 to 87.8 s with equal shares but 53.9 to 54.7 s with the planner's (three seeds,
    // at an early commit). They are off since they do not ship. Choose one for such a comparison.
    // See journal/policies.md.
    #[arg(long, default_value = "planned")]
    pub(super) policy: Policy,
    /// How the input is shared out [default: as the policy would, but equal for exchange].
    // Off by default: see --policy above, and journal/policies.md.
    #[arg(long, value_parser = crate::rivals::strategy())]
    pub(super) strategy: Option<&'static str>,
    /// The depth of the switch's queues.
    // Deep buffers help the rivals: on `exchange`, `pull` took 196 to 249 s with them, while
    // `planned` took about as long with either (three seeds, at an early commit). No reason for the
    // shallow default is recorded. Choose `deep` to model such a switch. See journal/policies.md.
    #[arg(long, default_value = "shallow")]
    pub(super) buffers: Buffers,
    /// Have the workers take slots for what they read from shared storage and write to it.
    // Shows what taking those slots costs: one run of `congested` took 26.9 s, against 26.2 s
    // without (docs/reference/performance.md). It is off as it is on a worker. Turn it on to model such a
    // site, though the lab does not slow those bytes. See journal/delivery.md.
    #[arg(long)]
    pub(super) storage_behind_switch: bool,
    /// Have the messages to and from the schedulers share the switch with the data.
    // Shows what sharing the switch costs: one run of `congested` took 27.0 s, against 26.2 s
    // without (docs/reference/performance.md). It is off since these messages do not scale down with the
    // lab's slow ports. Turn it on to test sessions under congestion. See
    // journal/control-traffic.md and journal/lab-switch.md.
    #[arg(long)]
    pub(super) control_through_switch: bool,
    /// Tell the engine nothing of the uplinks and of the ports' rates.
    // Shows what stating them gains, and lets an older build run. It is off since an operator is told to
    // state them. Give it for such a comparison, or to try `sluice probe`. See journal/links.md.
    #[arg(long)]
    pub(super) unstated: bool,
    /// Encrypt control and data [default].
    #[arg(long, conflicts_with = "plaintext")]
    pub(super) tls: bool,
    /// Do not encrypt.
    // `nightly` took 53.4 to 54.7 s with this, and 54.7 to 56.4 s with TLS (three runs each, before
    // the data port left TLS for Noise). It is off so that benchmarks measure what ships. Turn it
    // on to measure the cost of encryption. See journal/cost-of-tls.md.
    #[arg(long)]
    pub(super) plaintext: bool,
    /// Print the figures as one JSON object.
    #[arg(long)]
    pub(super) json: bool,
    /// Measure this `sluice` program, such as an older build, and not the one beside the lab.
    #[arg(long, value_name = "PROGRAM", conflicts_with = "policy")]
    pub(super) sluice: Option<PathBuf>,
    /// Lift the switch's limits at the commit, which saves the wait for the output to pass one
    /// port. There is then no `delivered_s`.
    // Shortens a run; by how much was not measured. It is off since our figures run until the
    // delivery. Turn it on to compare commits alone, as journal/one-stage-or-two.md does.
    #[arg(long)]
    pub(super) skip_delivery: bool,
    /// Keep the nodes' logs, the meter's transfers and the job's report and trace in this folder.
    // Keeps what explains a run; there is no measured gain. It is off so that a run leaves no
    // files. Give it to look into a slow or failed one. No journal entry treats it.
    #[arg(long, value_name = "DIR")]
    pub(super) logs: Option<PathBuf>,
    /// Keep cohorts in this folder, and use them again. It must be on the file system of `TMPDIR`.
    // Saves generating the data again, which took 34 s on 32 busy cores for 10 GB. It is off since
    // the data then stays on the disk. Give it for repeated runs of one seed. That figure is from
    // journal/synthetic-cohort.md; no entry treats the flag.
    #[arg(long, value_name = "DIR", env = "SLUICE_LAB_COHORTS")]
    pub(super) cohorts: Option<PathBuf>,
    /// Go on though this host cannot carry the switch's rate: for checking answers and peaks, not
    /// times. `spark` then also does without CPU shares.
    // Lets a slow or busy host run the benchmark; there is no measured gain. It is off since the
    // times would be the host's and not the switch's. Turn it on to check answers and peaks alone.
    // journal/lab-switch.md explains the check that it skips.
    #[arg(long)]
    pub(super) untimed: bool,
    /// Give up on a job after this long.
    #[arg(long, default_value = "30m", value_parser = parse_duration)]
    pub(super) timeout: Duration,
    /// The lab's folder, on the file system of `TMPDIR` [default: a new one].
    #[arg(long)]
    pub(super) dir: Option<PathBuf>,
    /// This box and then others for the workers, each running `sluice-lab join` with the same
    /// --dir.
    // Gains the cores of other hosts: five of 8 cores ran 1,000 workers. The gain over one host was
    // not measured. It is off since it needs root, and a network that is yours alone. Give it if
    // one host cannot carry the workers. See journal/separate-machines.md.
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', value_parser = crate::cli::resolve)]
    #[arg(requires = "dir")]
    pub(super) boxes: Vec<Ipv4Addr>,
    /// The UDP and TCP port between boxes.
    #[arg(long, value_name = "PORT", default_value_t = crate::shape::TRUNK_PORT)]
    pub(super) trunk_port: u16,

    /// How many workers. The data, and unless they are given the slots, shrink in step.
    #[arg(long, help_heading = "Shape", value_parser = clap::value_parser!(u32).range(2..))]
    pub(super) workers: Option<u32>,
    /// How many threads each worker of `big-machines` has.
    #[arg(long, help_heading = "Shape", default_value_t = 64)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub(super) threads: u32,
    /// How many transfers the core carries.
    #[arg(long, help_heading = "Shape")]
    pub(super) slots: Option<u32>,
    /// How many racks the workers are in.
    #[arg(long, help_heading = "Shape")]
    pub(super) racks: Option<NonZeroUsize>,
    /// How many transfers each rack's uplink carries.
    #[arg(long, help_heading = "Shape")]
    pub(super) uplink_slots: Option<NonZeroU32>,
    /// What a port carries.
    #[arg(long, help_heading = "Shape", value_parser = parse_rate)]
    pub(super) port_rate: Option<u64>,
    /// The size of the input.
    #[arg(long, help_heading = "Shape", value_parser = parse_bytes)]
    pub(super) size: Option<u64>,
    /// The length of the reference of `human`, `genomes` or `growing-cohort`, such as 100MB for a hundred million bases.
    #[arg(long, help_heading = "Shape", value_parser = parse_bytes, value_name = "SIZE")]
    pub(super) genome_size: Option<u64>,
    /// How many people the cohort has. In `growing-cohort` that is the large one, and the small one has 1,000 at most.
    #[arg(long, visible_alias = "large", help_heading = "Shape")]
    pub(super) samples: Option<usize>,
    /// How many look-ups the first round of `look-ups` has, or each cohort of `questions`.
    #[arg(long, help_heading = "Shape", default_value_t = 400)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub(super) look_ups: u32,
    /// How many genes `questions` asks about at once.
    #[arg(long, help_heading = "Shape", default_value_t = 200)]
    pub(super) genes: usize,
    /// How many exomes `questions` has, if not a hundredth of its samples. A cohort of 0 samples or exomes is left out.
    #[arg(long, help_heading = "Shape")]
    pub(super) exomes: Option<usize>,
    /// Have `questions` do without bcftools, plink2 and DuckDB. Its answers are then compared only with each other.
    #[arg(long)]
    pub(super) no_rivals: bool,
    /// Have `questions` also export its cohorts, and ask each for the rare carriers from that folder.
    #[arg(long)]
    pub(super) exported: bool,
    /// How many people a night of `growing-cohort` or `ageing-cohort` brings.
    #[arg(long, help_heading = "Shape")]
    pub(super) new_samples: Option<usize>,
    /// How many nights `ageing-cohort` has.
    #[arg(long, help_heading = "Shape", default_value_t = 365)]
    pub(super) nights: usize,
    /// What `second-night` waits for after the first.
    #[arg(long, help_heading = "Shape", value_enum, default_value_t)]
    pub(super) after: super::second_night::After,
    /// Read speeds are set so that mapping can end no sooner than this.
    #[arg(long, help_heading = "Shape", value_parser = parse_duration)]
    pub(super) map_time: Option<Duration>,
    /// The time between two workers' starts [default: all start within 80% of the map time].
    #[arg(long, help_heading = "Shape", value_parser = parse_duration)]
    pub(super) stagger: Option<Duration>,
    /// How many stages, if not the planner's choice.
    // This, --waves, --reuse and --reducers are off so that the defaults that ship are measured.
    // Give them to compare plans. Their gains and costs are at the same flags in
    // crates/sluice/src/job_args.rs. See journal/changing-the-plan.md.
    #[arg(long)]
    pub(super) stages: Option<u32>,
    /// How many waves, if not the planner's choice.
    // Off by default: see --stages above, and journal/layout.md.
    #[arg(long)]
    pub(super) waves: Option<u32>,
    /// What a second night may take from the first, as for `sluice run`.
    // Off by default: see --stages above, and journal/building-on-last-night.md.
    #[arg(long, value_parser = ["all", "pileups", "none"])]
    pub(super) reuse: Option<String>,
    /// How many reducers, if not the planner's choice.
    // Off by default: see --stages above, and journal/dividing-partitions.md.
    #[arg(long, help_heading = "Shape")]
    pub(super) reducers: Option<u32>,
    /// Which uneven keys `skew` has.
    #[arg(long, help_heading = "Shape", default_value = "words")]
    pub(super) keys: Keys,
    /// Which shapes `plans` runs [default: all].
    #[arg(long = "shape", help_heading = "Shape", value_name = "NAME,...", value_delimiter = ',')]
    pub(super) cases: Vec<Case>,
    /// Which pairs of jobs `forecast` runs [default: all].
    #[arg(long = "pair", help_heading = "Shape", value_name = "NAME,...", value_delimiter = ',')]
    pub(super) pairs: Vec<Pair>,
    /// Which reads `genomes` counts [default: all].
    #[arg(long, help_heading = "Shape", value_name = "NAME,...", value_delimiter = ',')]
    pub(super) reads: Vec<super::genomes::Reads>,
    /// Which scenes `failures` plays, besides the calm one [default: all].
    #[arg(long = "scene", help_heading = "Shape", value_name = "NAME,...", value_delimiter = ',')]
    pub(super) scenes: Vec<super::failures::Scene>,
    /// How long each of those failures lasts.
    #[arg(long, help_heading = "Shape", default_value = "25s", value_parser = parse_duration)]
    pub(super) hold: Duration,
    /// Have the workers of `plans` stall and slow down at random, as on a busy host.
    // Tests the planner's choice under stalls, and once showed regrets of 1.53 and 1.32, whose
    // cause was mended. It is off since it makes the times vary. Turn it on after a change to how
    // plans are chosen. See journal/changing-the-plan.md.
    #[arg(long, help_heading = "Shape")]
    pub(super) noisy: bool,
    /// How many small jobs `night` has.
    #[arg(long, help_heading = "Shape", default_value_t = 99)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub(super) small_jobs: u32,
    /// What the job sends, from an earlier run: spares `nightly-tight` and `nightly-loss` their
    /// rehearsal.
    // This and --undisturbed save one whole run; the time was not measured. They are off since the
    // figure must be that of this build and shape. Give them when you repeat a run.
    // journal/benchmark-method.md explains the rehearsal.
    #[arg(long, help_heading = "Shape", value_parser = parse_bytes, value_name = "SIZE")]
    pub(super) sends: Option<u64>,
    /// The undisturbed job's `delivered_s`, from an earlier run: spares the variations of `congested` their
    /// rehearsal. For `mixed-ports` it is the `wall_s` with equal ports.
    // Off by default: see --sends above, and journal/benchmark-method.md.
    #[arg(long, help_heading = "Shape", value_parser = parse_duration, value_name = "TIME")]
    pub(super) undisturbed: Option<Duration>,
    /// The largest split [default: the planner's choice, but for `--policy dynamic` a block].
    #[arg(long, help_heading = "Shape", value_parser = parse_bytes, value_name = "SIZE")]
    pub(super) split_size: Option<u64>,
    #[command(flatten)]
    pub(super) variation: Variation,

    /// How often Spark runs each job. The best run counts, so the first ones are its warm-up.
    #[arg(long, help_heading = "Spark", value_parser = clap::value_parser!(u32).range(1..))]
    pub(super) spark_runs: Option<u32>,
    /// A setting for Spark, in place of the benchmark's.
    #[arg(long, help_heading = "Spark", value_name = "KEY=VALUE")]
    pub(super) spark_conf: Vec<String>,
}

impl Options {
    /// A lab of like workers. Unless told otherwise it has this many, these ports, and 12 slots for
    /// every 100.
    pub(super) fn shape(&self, workers: u32, port_rate: u64) -> Result<Shape> {
        let workers = self.workers.unwrap_or(workers);
        let slots = self.slots.unwrap_or(Benchmark::slots_for(workers));
        let mut shape = Shape::new(workers as usize, slots, self.port_rate.unwrap_or(port_rate));
        (shape.tls, shape.shapes_control) = (!self.plaintext, self.control_through_switch);
        (shape.racks, shape.uplink_slots) = (self.racks, self.uplink_slots);
        shape.states_links = !self.unstated;
        if self.name.has_uplinks() {
            shape.racks = self.racks.or(NonZeroUsize::new(RACKS.min(workers as usize)));
            shape.uplink_slots =
                self.uplink_slots.or(NonZeroU32::new(slots.div_ceil(UPLINKS_PER_CORE)));
        }
        if self.storage_behind_switch {
            shape.worker_flags.push("--storage-behind-switch".into());
        }
        shape.sluice = self.sluice.as_ref().map(std::path::absolute).transpose()?;
        (shape.boxes, shape.trunk_port) = (self.boxes.clone(), self.trunk_port);
        if self.buffers == Buffers::Deep {
            shape.core_buffer_bytes *= DEEP;
            shape.port_buffer_bytes *= DEEP;
        }
        if self.policy != Policy::Planned || self.strategy() != "installments" {
            shape.scheduler_program = Some(self.policy.scheduler()?);
        }
        Ok(shape)
    }

    /// The nightly job's benchmark, with the workers and the map time that were asked for.
    pub(super) fn benchmark(&self) -> Result<Benchmark> {
        let (usual, map_time) = (self.name.nightly(), self.map_time());
        ensure!(!map_time.is_zero(), "mapping needs some time: raise --map-time");
        Ok(Benchmark { workers: self.workers.unwrap_or(usual.workers), map_time, ..usual })
    }

    /// The time that read speeds are set for.
    pub(super) fn map_time(&self) -> Duration {
        self.map_time.unwrap_or(match self.name {
            Name::Skew => Duration::from_secs(4),
            name => name.nightly().map_time,
        })
    }

    /// How the job's input is shared out.
    pub(super) fn strategy(&self) -> &str {
        self.strategy.unwrap_or(match self.policy {
            _ if matches!(self.name, Name::Exchange | Name::Failover | Name::WideFailover) => {
                "equal"
            }
            Policy::Planned | Policy::Sweeps => "installments",
            Policy::Dynamic => "dynamic",
            Policy::Rounds | Policy::Pull | Policy::Flood => "equal",
        })
    }

    /// The arguments that count a cohort's variants, less the input.
    pub(super) fn variants(&self, reference: &Path) -> Vec<String> {
        let mut job = vec!["variants".into(), format!("--reference={}", reference.display())];
        job.extend(self.variation.min_alt_reads.map(|reads| format!("--min-alt-reads={reads}")));
        job
    }

    /// Generates a cohort of this shape as the flags vary it, unless such a one was kept.
    pub(super) fn cohort(&self, scratch: &Path, shape: sluice_cohort::Shape) -> Result<Cohort> {
        let shape = self.variation.of(shape);
        let kept = std::path::absolute(self.cohorts.as_deref().unwrap_or(scratch))?;
        let folder = kept.join(shape.name());
        Cohort::open(&folder).or_else(|_| {
            eprintln!("generating {} of reads", show_bytes(shape.bytes));
            Cohort::generate(&folder, shape)
        })
    }
}
