//! `bench questions`: the rare carriers in genes, beside the tools that analysts have for that.
//!
//! One cohort has very many samples of one gene. Another has a hundredth as many exomes, of which 200 genes are asked
//! about. Each is sequenced and stored a batch at a time. Then its questions arrive at random, as in `look-ups`, and
//! afterwards each is timed alone and put to the [`rivals`](super::rivals).
//!
//! The cluster that is meant has large machines and ports of 25 Gbit/s, where the lab's switch carries 500 Mbit/s in all.
//! So this one is on loopback, and has few workers of many threads. `look-ups` has the switch and its meter.

use super::questions::{Question, printed_by};
use super::rivals::{Asked, Rivals};
use super::{ANALYSTS, RATE, at_random, joined};
use crate::bench::loopback::Loopback;
use crate::bench::{Figures, Options, is_right, percentile};
use crate::program;
use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use rand::{SeedableRng, rngs::StdRng};
use serde_json::{Map, Value, json};
use sluice_cohort::Enrolment;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::scope;
use std::time::{Duration, Instant};

const WORKERS: u32 = 4;
const MACHINES: &str = "--schedulers 3 --threads 8 --memory 8GiB --port-rate 25Gbit";
const DATA_SET: &str = "cohort";
const SOURCE: &str = "data:cohort";

const EXONS_PER_GENE: usize = 8;
/// The exomes' reference has so many bases for each gene that is asked about, which gives a few more genes than that.
const BASES_PER_GENE: usize = 66_000;
/// A night stores about so many bases of its samples' references together, which are 8 GB of genomes' reads.
const BASES_PER_BATCH: usize = 410_000_000;
const MIN_EXOMES: usize = 20;
const ALLELES: usize = 4;
/// So many samples' relatives are sought.
const NEWCOMERS: usize = 100;
const COLD_AFTER: Duration = Duration::from_secs(11);

pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let samples = options.samples.unwrap_or(100_000);
    let bases = options.genome_size.unwrap_or(40_000) as usize;
    let exomes = options.exomes.unwrap_or((samples / 100).max(MIN_EXOMES));
    let kept = std::path::absolute(options.cohorts.as_deref().unwrap_or(scratch))?;
    let shapes =
        [((bases, samples), None), ((options.genes * BASES_PER_GENE, exomes), Some(options.genes))];
    let shapes = shapes.into_iter().filter(|((_, samples), _)| *samples > 0);
    let cohorts = shapes.map(|(size, genes)| Cohort::begin(options, &kept, size, genes));
    let cohorts = cohorts.collect::<Result<Vec<_>>>()?;
    ensure!(!cohorts.is_empty(), "both cohorts are left out; give --samples or --exomes above 0");

    let began = Instant::now();
    // The rivals' files take long, and few of the cores.
    scope(|threads| {
        let mut rivals = Vec::new();
        for cohort in &cohorts {
            cohort.store()?;
            rivals.extend((!options.no_rivals).then(|| threads.spawn(|| cohort.prepare_rivals())));
        }
        rivals.into_iter().try_for_each(joined)
    })?;
    let set_up_s = began.elapsed().as_secs_f64();

    let (mut all, mut correct) = (Figures::default(), true);
    for cohort in &cohorts {
        let name = if cohort.genes.is_some() { "the exomes" } else { "the cohort of one gene" };
        let figures = cohort.measure().with_context(|| format!("in {name}"))?;
        correct &= figures.0["correct"] == true;
        all = all.with(figures.0.into());
    }
    Ok(all.with(json!({
        "correct": correct, "samples": samples, "exomes": exomes, "genes": options.genes,
        "look_ups": options.look_ups, "tls": true, "rivals": !options.no_rivals, "set_up_s": set_up_s,
    })))
}

/// One of the two. Its folder has its cluster and the rivals' files, and serves later runs too.
struct Cohort<'a> {
    options: &'a Options,
    folder: PathBuf,
    people: Enrolment,
    bases: usize,
    samples: usize,
    /// How many are asked about, if it is one of exomes.
    genes: Option<usize>,
}

impl<'a> Cohort<'a> {
    fn begin(
        options: &'a Options,
        kept: &Path,
        (bases, samples): (usize, usize),
        genes: Option<usize>,
    ) -> Result<Cohort<'a>> {
        let folder = kept.join(format!("questions-{samples}-{bases}-{}", options.seed));
        if folder.exists() && !folder.join("stored").exists() {
            fs::remove_dir_all(&folder)?;
        }
        let people = Enrolment::begin(&folder, bases, samples, genes.is_some(), options.seed)?;
        Ok(Cohort { options, folder, people, bases, samples, genes })
    }

    fn cluster(&self) -> Result<Loopback> {
        let sluice = self
            .options
            .sluice
            .as_ref()
            .map_or_else(|| program("sluice"), |own| Ok(own.canonicalize()?));
        let machines = format!("{MACHINES} --workers {}", self.options.workers.unwrap_or(WORKERS));
        Loopback::up(sluice?, &self.folder.join("cluster"), &machines)
    }

    /// Counts it, while the next night's samples are sequenced, and lets the analysts in.
    fn store(&self) -> Result<()> {
        let Cohort { options, folder, samples, .. } = self;
        if folder.join("stored").exists() {
            return Ok(());
        }
        let sequenced = if self.genes.is_some() { self.bases / 5 } else { self.bases };
        let nights = (samples * sequenced).div_ceil(BASES_PER_BATCH).max(2).min(*samples);
        let reads = |night: usize| folder.join(format!("reads-{night}"));
        let sequence = |night: usize| {
            let [first, end] = [night, night + 1].map(|night| samples * night.min(nights) / nights);
            self.people.sequence(&reads(night), first..end)
        };
        let cluster = sequence(0).and_then(|_| self.cluster())?;
        let mut job = [vec!["run".into()], options.variants(&self.people.reference())].concat();
        job.extend(["--genotypes", "--deliver=changes", SOURCE].map(String::from));
        let (began, mut last) = (Instant::now(), None);
        for night in 0..nights {
            let adopt: &[_] =
                if night == 0 { &["adopt", DATA_SET] } else { &["add", DATA_SET, "--adopt"] };
            let counted = scope(|threads| {
                let next = threads.spawn(|| sequence(night + 1));
                printed_by(
                    cluster.sluice().arg("data").args(adopt).arg(reads(night)).arg("--shared"),
                )?;
                let counted = cluster.ask(&job)?;
                joined(next).map(|_| counted)
            })?;
            if let Some(earlier) = last.replace(format!("job-{}", counted["job"])) {
                cluster.ask(["data", "rm", &earlier])?;
            }
            fs::remove_dir_all(reads(night))?;
            eprintln!("night {} of {nights} is stored, after {:.0?}", night + 1, began.elapsed());
        }
        for what in last.as_deref().into_iter().chain([SOURCE]) {
            cluster.ask(["share", what, "group:everyone"])?;
        }
        for analyst in 0..ANALYSTS {
            let user = format!("--user=analyst-{analyst}");
            printed_by(
                cluster.sluice().args(["credentials", "issue", &user]).arg(cluster.credentials()),
            )?;
        }
        // The index of calls is made in idle time.
        cluster.await_rest(options.timeout)?;
        eprintln!("the cluster is at rest, after {:.0?}", began.elapsed());
        Ok(fs::write(folder.join("stored"), "")?)
    }

    fn prepare_rivals(&self) -> Result<()> {
        let fetch = |files: &[(&str, PathBuf)]| {
            let cluster = self.cluster()?;
            files.iter().try_for_each(|(options, folder)| {
                let mut fetch = cluster.sluice();
                fetch.args(["fetch", SOURCE, "-o"]).arg(folder).args(options.split(' '));
                printed_by(&mut fetch).map(drop)
            })
        };
        Rivals::in_folder(&self.folder)?.prepare(fetch)
    }

    fn measure(&self) -> Result<Figures> {
        let (options, rivals) = (self.options, Rivals::in_folder(&self.folder)?);
        let rng = &mut StdRng::seed_from_u64(options.seed);
        let cluster = &self.cluster()?;
        cluster.await_rest(options.timeout)?;
        let asked = draw(&self.people, self.genes, cluster, &self.folder, rng)?;
        let questions = Vec::from_iter(asked.iter().map(Asked::question));
        let time = |analyst, question: &Question, due| {
            question.time(due, || printed_by(fetch_as(cluster, analyst).args(&question.options)))
        };

        let mut under_load = BTreeMap::<_, Vec<_>>::new();
        for (number, seconds) in
            at_random(&questions, (options.look_ups as usize, RATE), rng, &time)?
        {
            under_load.entry(questions[number].kind).or_default().push(seconds);
        }
        let mut figures = Map::new();
        for (kind, times) in under_load {
            for percent in [50, 95, 99] {
                figures.insert(
                    format!("{kind}_p{percent}_s"),
                    percentile(percent, times.clone()).into(),
                );
            }
        }
        let (mut alone, mut of_kinds) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (number, question) in questions.iter().enumerate() {
            let before = cluster.cpu_s()?;
            let times =
                (0..5).map(|turn| time((5 * number + turn) % ANALYSTS, question, Instant::now()));
            alone.push(percentile(50, times.collect::<Result<Vec<_>>>()?));
            let mut note = |name, figure| {
                of_kinds.entry(format!("{}_{name}", question.kind)).or_default().push(figure)
            };
            note("s", alone[number]);
            note("cpu_s", (cluster.cpu_s()? - before) / 5.0);
        }
        if options.exported {
            let first = &questions[0];
            of_kinds
                .insert(format!("{}_folder_s", first.kind), self.time_in_folder(cluster, first)?);
        }
        // By then the workers have ended the executors that look-ups share.
        std::thread::sleep(COLD_AFTER);
        let cold = time(0, &questions[0], Instant::now())?;
        of_kinds.insert(format!("{}_cold_s", questions[0].kind), vec![cold]);
        let compared = match options.no_rivals {
            true => questions.iter().try_for_each(|question| question.only_answer().map(drop)),
            false => compare(&rivals, &asked, &questions, &alone, &mut of_kinds),
        };
        figures.extend(of_kinds.into_iter().map(|(name, all)| (name, percentile(50, all).into())));
        figures.extend(self.time_the_rest(cluster)?);
        Ok(Figures::default().with(figures.into()).with(json!({ "correct": is_right(compared) })))
    }

    /// Exports it, and returns the seconds that a question takes there each time.
    fn time_in_folder(&self, cluster: &Loopback, question: &Question) -> Result<Vec<f64>> {
        let exported = self.folder.join("exported");
        printed_by(cluster.sluice().args(["data", "export", DATA_SET]).arg(&exported))?;
        let ask =
            || printed_by(cluster.sluice().arg("fetch").arg(&exported).args(&question.options));
        (0..5).map(|_| question.time(Instant::now(), ask)).collect()
    }

    /// The questions that go over all of it, once each. The tests check their answers.
    fn time_the_rest(&self, cluster: &Loopback) -> Result<Map<String, Value>> {
        let pgen = self.folder.join("timed-pgen");
        let newcomers =
            (self.samples.saturating_sub(NEWCOMERS)..self.samples).map(Enrolment::name_of);
        let questions = match self.genes {
            None => vec![
                (
                    "pgen",
                    vec![
                        "--format=pgen".into(),
                        "--overwrite".into(),
                        format!("-o{}", pgen.display()),
                    ],
                ),
                ("coverage", vec!["--coverage".into()]),
            ],
            // Fewer genes have too few markers.
            Some(100..) => vec![(
                "relatives",
                vec![
                    "--kinship".into(),
                    format!("--samples={}", Vec::from_iter(newcomers).join(",")),
                ],
            )],
            Some(_) => Vec::new(),
        };
        let mut figures = Map::new();
        for (analyst, (kind, options)) in (0..ANALYSTS).rev().zip(questions) {
            let (before, began) = (cluster.cpu_s()?, Instant::now());
            printed_by(fetch_as(cluster, analyst).args(options))?;
            figures.insert(format!("{kind}_s"), began.elapsed().as_secs_f64().into());
            figures.insert(format!("{kind}_cpu_s"), (cluster.cpu_s()? - before).into());
        }
        Ok(figures)
    }
}

/// The command by which an analyst asks, from a machine of their own.
fn fetch_as(cluster: &Loopback, analyst: usize) -> Command {
    let credential = cluster.credentials().join(format!("client-analyst-{analyst}.pem"));
    let mut fetch = cluster.sluice();
    fetch
        .args(["fetch", SOURCE, &format!("--machine=desk-{analyst}"), "--credential"])
        .arg(credential);
    fetch
}

/// The questions, the most frequent first.
fn draw(
    cohort: &Enrolment,
    genes: Option<usize>,
    cluster: &Loopback,
    scratch: &Path,
    rng: &mut StdRng,
) -> Result<Vec<Asked>> {
    let targets = cohort.targets();
    let all =
        Vec::from_iter(targets.chunks(genes.map_or(usize::MAX, |_| EXONS_PER_GENE)).enumerate());
    let mut carriers = |(number, (most, least_gq)): (usize, (f64, u8))| {
        let mut chosen = Vec::from_iter(all.choose_multiple(rng, genes.unwrap_or(1)));
        chosen.sort_by_key(|(gene, _)| *gene);
        let lines = chosen.into_iter().flat_map(|(gene, exons)| {
            exons.iter().map(move |(contig, span)| {
                format!("{contig}\t{}\t{}\tGENE{gene}\n", span.start, span.end)
            })
        });
        let bed = scratch.join(format!("genes-{number}.bed"));
        fs::write(&bed, String::from_iter(lines))?;
        anyhow::Ok(Asked::Carriers {
            kind: if genes.is_some() { "genes" } else { "gene" },
            bed,
            most,
            least_gq,
        })
    };
    let bounds = [(0.01, 0), (0.01, 20), (0.001, 20), (0.005, 30)];
    let mut asked =
        bounds.into_iter().enumerate().map(&mut carriers).collect::<Result<Vec<_>>>()?;
    if genes.is_none() {
        let snvs = snvs_of(cluster)?;
        asked.insert(1, Asked::Frequencies);
        for (place, allele) in (2..).step_by(2).zip(snvs.choose_multiple(rng, ALLELES)) {
            asked.insert(place, Asked::Allele(allele.clone()));
        }
    }
    Ok(asked)
}

/// The rows that are SNVs, each as `CHROM:POS:REF:ALT`.
fn snvs_of(cluster: &Loopback) -> Result<Vec<String>> {
    let sites = String::from_utf8(printed_by(fetch_as(cluster, 0).arg("--no-samples"))?)?;
    let rows = sites.lines().filter(|line| !line.starts_with('#'));
    let rows = rows.map(|line| Vec::from_iter(line.split('\t')));
    let snvs = rows.filter(|row| row[3].len() + row[4].len() == 2);
    Ok(snvs.map(|row| [row[0], row[1], row[3], row[4]].join(":")).collect())
}

/// Checks all answers, which took so long alone. Adds each rival's time to some figures.
fn compare(
    rivals: &Rivals,
    asked: &[Asked],
    questions: &[Question],
    alone: &[f64],
    figures: &mut BTreeMap<String, Vec<f64>>,
) -> Result<()> {
    rivals.ask_bcftools(asked)?;
    for ((asked, question), ours) in asked.iter().zip(questions).zip(alone) {
        let kind = question.kind;
        let checked = question.only_answer().and_then(|answer| rivals.check(asked, &answer));
        for (rival, theirs) in checked.with_context(|| question.options.join(" "))? {
            figures.entry(format!("{kind}_{rival}_s")).or_default().push(theirs);
            figures.entry(format!("{kind}_times_{rival}")).or_default().push(theirs / ours);
        }
    }
    Ok(())
}
