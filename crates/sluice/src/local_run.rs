//! `sluice run` without a cluster: the same job code, on the cores of this machine.

use crate::job_args::Submission;
use crate::outcome::Outcome;
use crate::progress::Progress;
use crate::show;
use anyhow::{Context, Result, bail};
use serde_json::json;
use sluice_client::{Deliver, LocalFile, check_as_listed, copy_objects};
use sluice_mapreduce::{
    Failure, LocalOptions, Registry, Workspace, assemble_in_shards, run_locally_as, write_set_aside,
};
use sluice_protocol::units::show_bytes;
use sluice_protocol::{Input, JobReport, JobState};
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

pub async fn run(mut submission: Submission, registry: &Registry) -> Result<Outcome> {
    let started = Instant::now();
    let _copies = std::mem::take(&mut submission.piped);
    if submission.args.deliver == Deliver::Changes {
        bail!(
            "--deliver changes needs a data set on a cluster: give --cluster or set SLUICE_CLUSTER"
        );
    }
    let (args, destination) = submission.run_args().await?;
    let destination = destination.context("say where the output goes, with -o DIR")?;
    let is_dataset = |input: &Input| matches!(input, Input::Dataset(_));
    if submission.adoption()?.is_some() || submission.inputs.iter().any(is_dataset) {
        bail!("data sets lie on a cluster: give --cluster or set SLUICE_CLUSTER");
    }
    destination.spare_adopted(None)?;
    let mut staging = destination.stage()?;
    if let Some(token) = &submission.args.token {
        staging.identify(&(token, &submission.program, &submission.args.inputs));
    }
    let subfolders = submission.args.subfolders_or(sluice_protocol::Subfolders::Read);
    let (objects, paths) = copy_objects(
        &submission.args.inputs,
        &submission.file_kind,
        subfolders,
        &staging.scratch(),
    )?;
    let files = LocalFile::list(&paths)?;
    let sizes =
        files.iter().map(|file| file.bytes).chain(objects.iter().map(|object| object.bytes));
    let input_bytes = sizes.sum();

    let job = registry.open(&submission.program, &staging.host())?;
    let (format, shard_bytes) = (job.output_format(), destination.shard_bytes());
    destination.check_shards([&*format])?;
    let threads =
        args.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let workspace = Workspace::new(staging.scratch(), usize::try_from(args.memory)?);
    let options = LocalOptions { threads, workspace, split_bytes: submission.args.split_size };
    let progress = Progress::new();
    let (sender, made) = tokio::sync::oneshot::channel();
    let shown = progress.clone();
    check_as_listed(&submission.inputs, |_| true)?;
    let published = staging.publish(move |folder| {
        // A job knows each file by the name that it would have on a cluster.
        let named = files.into_iter().map(|file| (file.path.display().to_string(), file.path));
        let copies = objects.iter().map(|object| (object.url.clone(), object.path.clone()));
        let named = Vec::from_iter(named.chain(copies));
        let arriving = objects.iter().map(|object| (&*object.url, object.reader.clone())).collect();
        let mapped = AtomicU64::new(0);
        let sets_aside = submission.args.set_aside_bad_files;
        let output = run_locally_as(&*job, &named, &arriving, &options, sets_aside, &|more| {
            shown.bytes("mapped", mapped.fetch_add(more, Relaxed) + more, input_bytes);
        })?;
        // The run vouches only for the time since it opened the files, and their folder may have
        // been replaced just before that, and even be back by now.
        check_as_listed(&submission.inputs, |inode| output.inodes.contains(&inode))
            .map_err(|error| Failure::Fatal(error.to_string()))?;
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build();
        let pool =
            pool.map_err(|error| Failure::Fatal(format!("cannot start threads: {error}")))?;
        let mut manifest =
            pool.install(|| assemble_in_shards(&*format, &output.parts, shard_bytes, folder))?;
        manifest.extend(write_set_aside(&output.bad_files, folder)?);
        let _ = sender.send(output);
        Ok(manifest)
    });
    let _clear = Clear(progress);
    published.await?;

    let made = made.await?;
    let report = JobReport {
        elapsed_s: started.elapsed().as_secs_f64(),
        input_bytes,
        mapped_bytes: input_bytes,
        flushed_bytes: made.run_bytes,
        counters: made.accumulators.counters,
        warnings: made.warnings,
        bad_files: made.bad_files,
        ..JobReport::default()
    };
    let (kind, folder) = (submission.program.kind, destination.path().to_string_lossy());
    let text = format!(
        "{kind} read {} in {} on this machine{}\n{}output is in {folder}",
        show_bytes(input_bytes),
        show::seconds(report.elapsed_s),
        show::warnings(&report),
        show::counters(&report),
    );
    Ok(Outcome::new(
        json!({ "kind": kind, "state": JobState::Committed, "report": report, "folder": folder }),
        text,
    ))
}

/// Clears the progress bar, even if the threads that update it are still running.
pub struct Clear(pub Progress);

impl Drop for Clear {
    fn drop(&mut self) {
        self.0.clear();
    }
}
