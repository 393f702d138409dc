//! A year of small nights on one cohort store, which must not become slower with age.
//!
//! A night's time runs from the edit of the data set until its changes are delivered. Its CPU time is that of
//! all nodes and of the client, and goes on until last night's output is removed and the store has nothing
//! left to merge, erase or copy. Afterwards look-ups and exports are timed in turn on this store, and on one
//! that was made of the same files at once.
//!
//! `late_over_early` compares nights 300 to 365 with nights 10 to 75. `look_up_over_fresh_look_up` and
//! `export_over_fresh_export` compare the two stores. Each has a twin in CPU time.

use super::client::Client;
use super::cost::Cost;
use super::growing_cohort::{check_list_of_changes, lay_out, start};
use super::nightly::check;
use super::trial::INPUT;
use super::{Figures, Options, is_right};
use crate::Lab;
use anyhow::{Context, Result, ensure};
use serde_json::json;
use sluice_cohort::{Ageing, AgeingShape};
use sluice_protocol::JobId;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// The nights that are compared, in a year. A shorter run compares the same shares of its own.
const EARLY: [usize; 2] = [10, 75];
const LATE: [usize; 2] = [300, 365];
const YEAR: usize = 365;
const LOOK_UPS: usize = 40;
const LOOK_UP_BASES: usize = 100;
const EXPORTS: usize = 5;
/// The data set whose store is made at once.
const AT_ONCE: &str = "at-once";

pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let shape = AgeingShape {
        bases: options.genome_size.unwrap_or(40_000) as usize,
        samples: options.samples.unwrap_or(1000),
        new_samples: options.new_samples.unwrap_or(10),
        nights: options.nights,
        seed: options.seed,
    };
    let kept = std::path::absolute(options.cohorts.as_deref().unwrap_or(scratch))?;
    let (ageing, folder) =
        (Ageing::open_or_generate(&kept, shape)?, tempfile::tempdir_in(scratch)?);
    let (lab, mut job, _) =
        start(options, folder.path(), &ageing.reference(), &ageing.first_files())?;
    let client = Client { lab: &lab, timeout: options.timeout, loud: false };
    let output = |name: &str| scratch.join(name);

    let mut last = client.run_for_changes(&job, Some(&output("first")))?.job;
    client.await_store(INPUT)?;
    let (leader, origin) = (lab.leader()?, Instant::now());
    let cost_of = |work: &mut dyn FnMut() -> Result<()>| {
        let before = Cost::so_far(&lab, leader, origin)?;
        let (began, done) = (Instant::now(), work());
        let wall_s = done.map(|()| began.elapsed().as_secs_f64())?;
        anyhow::Ok(Cost { wall_s, ..Cost::so_far(&lab, leader, origin)?.since(before) })
    };
    let nodes_cpu_s = || {
        anyhow::Ok(
            lab.usage(lab.shape().scheduler_nodes().chain(lab.shape().worker_nodes()))?.cpu_s,
        )
    };
    let (rest, before) = (Duration::from_secs(3), nodes_cpu_s()?);
    std::thread::sleep(rest);
    let resting_cores = (nodes_cpu_s()? - before) / rest.as_secs_f64();

    let mut nights = Vec::new();
    for night in 1..=shape.nights {
        let ([added, dropped], changes, earlier) = (ageing.edit(night), output("changes"), last);
        lay_out(&lab, &added)?;
        let cost = cost_of(&mut || {
            client.edit(INPUT, INPUT, &added, &dropped)?;
            client.run_for_changes(&job, Some(&changes)).map(|status| last = status.job)
        })?;
        let (began, before) = (Instant::now(), nodes_cpu_s()?);
        client.remove_output(earlier)?;
        client.await_store(INPUT)?;
        let upkeep_cpu_s = nodes_cpu_s()? - before - resting_cores * began.elapsed().as_secs_f64();
        nights.push(Cost { cpu_s: cost.cpu_s + upkeep_cpu_s, ..cost });
        check_list_of_changes(ageing.changes(night), &changes)
            .with_context(|| format!("in night {night}"))?;
        fs::remove_dir_all(changes)?;
        delete_from_workers(&lab, &dropped);
    }

    client.adopt(AT_ONCE, INPUT)?;
    *job.last_mut().context("the job has no input")? = format!("data:{AT_ONCE}");
    let jobs = [last, client.run_for_changes(&job, Some(&output(AT_ONCE)))?.job];
    let batches = [client.await_store(INPUT)?.batches, client.await_store(AT_ONCE)?.batches];
    // Returns the costs on the old store and on the new one, whose answers must be the same.
    let compare = |selections: Vec<Vec<String>>| {
        let mut costs = [Vec::new(), Vec::new()];
        for flags in selections {
            let folder = tempfile::tempdir_in(scratch)?;
            let piece = |job: JobId| folder.path().join(job.to_string());
            for (job, costs) in jobs.into_iter().zip(&mut costs) {
                costs.push(cost_of(&mut || client.fetch_piece(job, &flags, &piece(job)))?);
            }
            let [old, new] = jobs.map(|job| fs::read(piece(job).join("variants.vcf.gz")));
            ensure!(old? == new?, "the two stores answer {flags:?} differently");
        }
        anyhow::Ok(costs)
    };
    let look_ups = compare(look_ups(&ageing, shape)?)?;
    let exports = compare(vec![Vec::new(); EXPORTS])?;
    client.fetch(last, &output("whole"))?;

    let some = |[first, last]: [usize; 2]| {
        nights[(first - 1) * nights.len() / YEAR..(last * nights.len()).div_ceil(YEAR)].to_vec()
    };
    Ok(Figures::default()
        .with(ratios(["late", "early"], [some(LATE), some(EARLY)]))
        .with(ratios(["look_up", "fresh_look_up"], look_ups))
        .with(ratios(["export", "fresh_export"], exports))
        .with(json!({
            "correct": is_right(check(&ageing.truth()?, &output("whole"))),
            "nights": shape.nights, "batches": batches[0], "fresh_batches": batches[1],
            "peak_transfers": lab.meter()?.peak_transfers, "slots": lab.shape().slots,
            "tls": lab.shape().tls, "crashes": lab.exits()?.len(),
        })))
}

/// Otherwise the adoption of the whole folder would bring these files back.
fn delete_from_workers(lab: &Lab, files: &[PathBuf]) {
    for name in files.iter().filter_map(|file| file.file_name()) {
        for worker in lab.shape().worker_nodes() {
            _ = fs::remove_file(lab.input_dir(worker).join(INPUT).join(name));
        }
    }
}

/// The flags that ask for a short region or for one sample, in turn.
fn look_ups(ageing: &Ageing, shape: AgeingShape) -> Result<Vec<Vec<String>>> {
    let index = fs::read_to_string(ageing.reference().with_added_extension("fai"))?;
    let mut fields = index.split('\t');
    let (contig, bases) = fields.next().zip(fields.next()).context("the reference is empty")?;
    let last_start = bases.parse::<usize>()?.saturating_sub(LOOK_UP_BASES);
    let flag = |number: usize| match ageing.changes(1 + number * shape.nights / LOOK_UPS).next() {
        Some((sample, _)) if number % 2 == 1 => format!("--samples={sample}"),
        _ => {
            let start = number * last_start / LOOK_UPS;
            format!("--regions={contig}:{}-{}", start + 1, start + LOOK_UP_BASES)
        }
    };
    Ok((0..LOOK_UPS).map(|number| vec![flag(number)]).collect())
}

/// The mean time and CPU time of two kinds of work, and those of the first over those of the second.
fn ratios(names: [&str; 2], costs: [Vec<Cost>; 2]) -> serde_json::Value {
    let mean = |figure: fn(&Cost) -> f64| {
        costs.each_ref().map(|all| all.iter().map(figure).sum::<f64>() / all.len() as f64)
    };
    let ([one, other], wall_s, cpu_s) = (names, mean(|cost| cost.wall_s), mean(|cost| cost.cpu_s));
    json!({
        format!("{one}_s"): wall_s[0], format!("{one}_cpu_s"): cpu_s[0],
        format!("{other}_s"): wall_s[1], format!("{other}_cpu_s"): cpu_s[1],
        format!("{one}_over_{other}"): wall_s[0] / wall_s[1],
        format!("{one}_over_{other}_cpu"): cpu_s[0] / cpu_s[1],
    })
}
