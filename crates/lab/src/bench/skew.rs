//! Jobs whose keys are uneven, behind a switch that limits them. Each ends near its bound only if
//! the partitions come out even.

use super::options::Keys;
use super::trial::Trial;
use super::{Figures, Options, is_right};
use anyhow::Result;
use serde_json::json;
use sluice_cohort::{Barcodes, Text};
use std::path::Path;

/// So few files are each many splits long.
const FILES_PER_WORKER: usize = 2;

pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let (bytes_per_worker, port_rate) = match options.keys {
        Keys::Words => (8_000_000, 250_000),
        Keys::Lists => (12_000_000, 1_250_000),
        Keys::Kmers => (4_000_000, 1_250_000),
        Keys::Site => (4_000_000, 62_500),
    };
    let mut shape = options.shape(32, port_rate)?;
    let workers = shape.workers.len();
    let bytes = options.size.unwrap_or(workers as u64 * bytes_per_worker);
    let read_rate = bytes as f64 / workers as f64 / options.map_time().as_secs_f64();
    shape.workers.iter_mut().for_each(|worker| worker.read_rate = Some(read_rate as u64));

    let (folder, files) = (scratch.join("input"), workers * FILES_PER_WORKER);
    let (file_bytes, seed) = (bytes / files as u64, options.seed);
    let time = |trial: &mut Trial, job: Vec<String>, check: &dyn Fn(&Path) -> Result<()>| {
        trial.times_delivery = false;
        // A sorted file's first split yields nothing like its last.
        trial.yields_alike = false;
        trial.await_grants();
        let (outcome, ()) = trial.time(job, &[], |_| Ok(()))?;
        let correct = is_right(check(&trial.output()));
        Ok(trial.figures(&outcome)?.with(json!({ "correct": correct, "keys": options.keys })))
    };
    let (text, job) = match options.keys {
        Keys::Words => {
            (Text::dictionary(&folder, files, file_bytes, seed)?, vec!["wordcount".into()])
        }
        Keys::Lists => {
            (Text::alphabetical(&folder, files, file_bytes, seed)?, vec!["wordcount".into()])
        }
        Keys::Kmers => {
            let job = vec!["kmers".into(), format!("-k{}", Text::KMER_BASES)];
            (Text::reads(&folder, files, file_bytes, seed)?, job)
        }
        Keys::Site => {
            let input = Barcodes::generate(&folder, files, file_bytes, seed)?;
            let mut trial = Trial::prepare(options, "timed", scratch, shape, &input.files)?;
            trial.lab.share(&input.reference.with_added_extension("fai"))?;
            let job = options.variants(&trial.lab.share(&input.reference)?);
            let check = |output: &Path| input.truth.check(&output.join("variants.vcf.gz"));
            return time(&mut trial, job, &check);
        }
    };
    let mut trial = Trial::prepare(options, "timed", scratch, shape, &text.files)?;
    time(&mut trial, job, &|output| text.check(output))
}
