//! `bench questions`: the rare carriers in genes, beside the tools that analysts have for that.
//!
//! One cohort has very many samples of one gene. Another has a hundredth as many exomes, of which 200 genes are asked
//! about. Each is sequenced and stored a batch at a time. Then its questions arrive at random, as in `look-ups`, and
//! afterwards each is timed alone and put to the [`rivals`](super::rivals).

use super::questions::Question;
use super::rivals::{Asked, Rivals};
use super::{ANALYSTS, Morning, RATE};
use crate::Lab;
use crate::bench::client::Client;
use crate::bench::cost::Cost;
use crate::bench::growing_cohort::{lay_out, start};
use crate::bench::trial::INPUT;
use crate::bench::{Figures, Options, is_right, percentile};
use anyhow::{Context, Result};
use rand::seq::IndexedRandom;
use rand::{SeedableRng, rngs::StdRng};
use serde_json::{Map, Value, json};
use sluice_cohort::Enrolment;
use sluice_protocol::JobId;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

const EXONS_PER_GENE: usize = 8;
/// The exomes' reference has so many bases for each gene that is asked about, which gives a few more genes than that.
const BASES_PER_GENE: usize = 66_000;
/// A night stores about so many bases of its samples' references together, which are 3 GB of genomes' reads.
const BASES_PER_BATCH: usize = 200_000_000;
const MIN_EXOMES: usize = 20;
const ALLELES: usize = 4;

pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let samples = options.samples.unwrap_or(100_000);
    let bases = options.genome_size.unwrap_or(40_000) as usize;
    let exomes = (samples / 100).max(MIN_EXOMES);
    let wide =
        measure(options, scratch, bases, samples, None).context("in the cohort of one gene")?;
    let narrow =
        measure(options, scratch, options.genes * BASES_PER_GENE, exomes, Some(options.genes))
            .context("in the exomes")?;
    let worse = |name| anyhow::Ok(wide.number(name)?.max(narrow.number(name)?) as u64);
    let both = json!({
        "correct": wide.0["correct"] == true && narrow.0["correct"] == true,
        "samples": samples, "exomes": exomes, "genes": options.genes,
        "peak_transfers": worse("peak_transfers")?, "crashes": worse("crashes")?,
    });
    Ok(wide.with(narrow.0.into()).with(both))
}

/// The figures of a cohort on a reference of so many bases. With `genes`, it is one of exomes.
fn measure(
    options: &Options,
    scratch: &Path,
    bases: usize,
    samples: usize,
    genes: Option<usize>,
) -> Result<Figures> {
    let folder = tempfile::tempdir_in(scratch)?;
    let scratch = folder.path();
    let cohort =
        Enrolment::begin(&scratch.join("reads"), bases, samples, genes.is_some(), options.seed)?;
    let sequenced = if genes.is_some() { bases / 5 } else { bases };
    let batches = (samples * sequenced).div_ceil(BASES_PER_BATCH).max(2).min(samples);
    let (lab, job) = store(options, scratch, &cohort, samples, batches)?;
    let client = Client { lab: &lab, timeout: options.timeout, loud: false };
    client.await_copies(job)?;
    let morning = Morning { client, scratch };
    [format!("data:{INPUT}"), format!("job-{job}")]
        .iter()
        .try_for_each(|what| morning.share(what))?;
    (0..ANALYSTS).try_for_each(|analyst| morning.admit(analyst))?;

    let rivals = Rivals::prepare(client, job, scratch)?;
    let rng = &mut StdRng::seed_from_u64(options.seed);
    let asked = draw(&cohort, genes, &rivals, scratch, rng)?;
    let questions = Vec::from_iter(asked.iter().map(Asked::question));
    let mut under_load = BTreeMap::<_, Vec<_>>::new();
    for (number, seconds) in
        morning.round_by_question(&questions, (options.look_ups as usize, RATE), rng)?
    {
        under_load.entry(questions[number].kind).or_default().push(seconds);
    }
    let mut figures = Map::new();
    for (kind, times) in under_load {
        figures.insert(format!("{kind}_p50_s"), percentile(50, times.clone()).into());
        figures.insert(format!("{kind}_p95_s"), percentile(95, times).into());
    }
    let compared = compare(&morning, &rivals, &asked, &questions);
    figures.extend(compared.iter().flatten().map(|(name, value)| (name.clone(), value.clone())));
    if let Some(logs) = options.logs.as_ref().map(|logs| logs.join(samples.to_string())) {
        fs::create_dir_all(&logs)?;
        lab.save_logs(&logs);
    }
    Ok(Figures::default().with(figures.into()).with(json!({
        "correct": is_right(compared.map(drop)), "look_ups": options.look_ups,
        "peak_transfers": lab.meter()?.peak_transfers, "slots": lab.shape().slots,
        "tls": lab.shape().tls, "crashes": lab.exits()?.len(),
    })))
}

/// Starts a cluster, and counts the cohort on it. Returns the last night's job.
fn store(
    options: &Options,
    scratch: &Path,
    cohort: &Enrolment,
    samples: usize,
    batches: usize,
) -> Result<(Lab, JobId)> {
    let batch = |number: usize| {
        cohort.sequence(samples * number / batches..samples * (number + 1) / batches)
    };
    let mut files = batch(0)?;
    let (lab, mut job) = start(options, scratch, &cohort.reference(), &files)?;
    job.extend(["--genotypes", "--deliver=changes"].map(String::from));
    let client = Client { lab: &lab, timeout: options.timeout, loud: true };
    let mut last = client.run_for_changes(&job, None)?.job;
    for number in 1..batches {
        archive(&lab, &files)?;
        files = batch(number)?;
        lay_out(&lab, &files)?;
        client.edit(INPUT, INPUT, &files, &[])?;
        let earlier = std::mem::replace(&mut last, client.run_for_changes(&job, None)?.job);
        client.remove_output(earlier)?;
    }
    archive(&lab, &files)?;
    // The index of calls is made in idle time, and this returns once the cluster has come to rest.
    Cost::of(&lab, options, || client.await_store(INPUT))?;
    Ok((lab, last))
}

/// Deletes some files, with their names on the workers.
fn archive(lab: &Lab, files: &[PathBuf]) -> Result<()> {
    for file in files {
        let name = file.file_name().context("a file has no name")?;
        let links =
            lab.shape().worker_nodes().map(|worker| lab.input_dir(worker).join(INPUT).join(name));
        links.filter(|link| link.exists()).chain([file.clone()]).try_for_each(fs::remove_file)?;
    }
    Ok(())
}

/// The questions, the most frequent first.
fn draw(
    cohort: &Enrolment,
    genes: Option<usize>,
    rivals: &Rivals,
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
        let snvs = rivals.snvs()?;
        asked.insert(1, Asked::Frequencies);
        for (place, allele) in (2..).step_by(2).zip(snvs.choose_multiple(rng, ALLELES)) {
            asked.insert(place, Asked::Allele(allele.clone()));
        }
    }
    Ok(asked)
}

/// Checks all answers. Gives each kind's median time alone, and that of each rival.
fn compare(
    morning: &Morning<'_>,
    rivals: &Rivals,
    asked: &[Asked],
    questions: &[Question],
) -> Result<Map<String, Value>> {
    let mut times = BTreeMap::<_, Vec<_>>::new();
    for (analyst, (asked, question)) in asked.iter().zip(questions).enumerate() {
        let alone = (0..3).map(|_| morning.time(analyst, question, Instant::now()));
        let ours = percentile(50, alone.collect::<Result<Vec<_>>>()?);
        let kind = question.kind;
        times.entry(format!("{kind}_s")).or_default().push(ours);
        let checked = question.only_answer().and_then(|answer| rivals.check(asked, &answer));
        for (rival, theirs) in checked.with_context(|| question.options.join(" "))? {
            times.entry(format!("{kind}_{rival}_s")).or_default().push(theirs);
            times.entry(format!("{kind}_times_{rival}")).or_default().push(theirs / ours);
        }
    }
    Ok(times.into_iter().map(|(name, all)| (name, percentile(50, all).into())).collect())
}
