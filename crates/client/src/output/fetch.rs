//! Puts a data set, a job's output or a piece of that output where the user wants it.

use crate::blocking;
use crate::error::{Error, Result, at};
use crate::output::delivery::Delivery;
use crate::output::destination::LOST_WRITE;
use crate::output::export::Output;
use crate::transfer::download::below;
use crate::{Client, Destination, Notice, StagingFolder};
use sluice_mapreduce::{Host, PartFile, Registry, assemble_in_shards};
use sluice_protocol::{Dataset, ExportStep, JobId, JobStatus, Program, Request, Selection};
use sluice_storage::{Renderings, rendered_differently};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// Once its output is published, a command waits so long for the cluster to record that.
const RECORD_TIMEOUT: Duration = Duration::from_secs(10);

impl Client {
    /// Fetches a data set. If it is a job's output, `registry` must know that job.
    pub async fn fetch(
        &mut self,
        name: &str,
        destination: &Destination,
        registry: &Registry,
    ) -> Result<()> {
        let (dataset, program) = self.dataset(name).await?;
        self.spare_inputs(job_of(name), destination).await?;
        let Some(program) = program else {
            destination.check_files(&dataset)?;
            let staging = destination.stage()?;
            dataset.files.iter().try_for_each(|file| staging.check_name(&file.name))?;
            let paths = dataset.files.iter().map(|file| below(&staging.folder(), &file.name));
            self.download(&dataset, &paths.collect::<Result<Vec<_>>>()?).await?;
            return self.publish(name, staging, |_| Ok(())).await;
        };
        let status = self.status_of_output(name).await?;
        destination.check_job(&status)?;
        let (mut destination, mut is_first_try) = (destination.clone(), true);
        loop {
            let output = (dataset.clone(), program.clone());
            let mut delivery = Delivery::begin(self, output, true, &destination, registry).await?;
            delivery.output.is_version = status.is_version;
            let is_taken_over = std::mem::take(&mut is_first_try) && delivery.is_taken_over();
            let why = match delivery.finish(self).await {
                Ok(()) => break,
                // What was taken over has gone with that try.
                Err(Error::Local(why)) if is_taken_over => {
                    (self.observer)(Notice::Detour(format!("the delivery begins afresh: {why}")));
                    continue;
                }
                failed if destination.through_client => return failed,
                // A part's place was chosen by one machine's rendering, and no other can repeat it.
                Err(Error::Local(why)) if why == rendered_differently().to_string() => {
                    match status.is_version {
                        true => "the workers cannot write all of the output",
                        false => "the workers render the output differently",
                    }
                }
                Err(Error::Local(why)) if why == LOST_WRITE => {
                    "some of what the workers wrote has not reached the output's folder"
                }
                failed => return failed,
            };
            (self.observer)(Notice::Detour(format!("{why}, so this machine does it all")));
            destination.through_client = true;
        }
        self.record_delivery(&status).await;
        Ok(())
    }

    pub(crate) async fn status_of_output(&mut self, name: &str) -> Result<JobStatus> {
        self.status(job_of(name).ok_or_else(|| not_an_output(name))?).await
    }

    /// Tells the cluster that an output is published, if a later job may count its changes from this one.
    pub(crate) async fn record_delivery(&mut self, &JobStatus { job, delivered, .. }: &JobStatus) {
        if delivered != Some(false) {
            return;
        }
        let recorded = self.change(Request::Delivered { job, user: self.user.clone() });
        if !matches!(tokio::time::timeout(RECORD_TIMEOUT, recorded).await, Ok(Ok(()))) {
            crate::warn(&format!(
                "the cluster has not confirmed that job {job} is delivered, so the next --deliver \
                 changes may repeat its samples, unless it has --since {job}"
            ));
        }
    }

    /// Refuses a destination whose replacement would move an adopted file, the input of this job,
    /// or that of a job which has yet to end. An earlier output can be any of those.
    pub async fn spare_inputs(
        &mut self,
        job: Option<JobId>,
        destination: &Destination,
    ) -> Result<()> {
        if !destination.may_replace() {
            return Ok(());
        }
        destination.check_holds_none_of(
            &self.input_paths(job, destination.path(), destination.doomed_files()?).await?,
        )?;
        destination.spare_adopted(self.cluster)
    }

    /// Publishes the data set of this name.
    pub(crate) async fn publish(
        &mut self,
        name: &str,
        staging: StagingFolder,
        fill: impl FnOnce(&std::path::Path) -> sluice_mapreduce::Result<()> + Send + 'static,
    ) -> Result<()> {
        staging.publish_if(fill, Some((self, job_of(name)))).await
    }

    /// Fetches a piece of a job's output, in the same format as the whole. The workers cut it out,
    /// so that nothing else crosses the network.
    pub async fn fetch_piece(
        &mut self,
        name: &str,
        selection: &Selection,
        destination: &Destination,
        registry: &Registry,
    ) -> Result<()> {
        self.spare_inputs(job_of(name), destination).await?;
        let staging = destination.stage()?;
        let (output, parts) = self.select(name, selection, registry, staging.host()).await?;
        destination.check_shards([&*output.format])?;
        let shard_bytes = destination.shard_bytes();
        let assemble =
            move |folder: &_| assemble_in_shards(&*output.format, &parts, shard_bytes, folder);
        self.publish(name, staging, assemble).await
    }

    /// Writes a piece of a job's output to `out`, once all of it has arrived in a temporary folder.
    /// A reader that goes away early is no error.
    pub async fn print_piece(
        &mut self,
        name: &str,
        selection: &Selection,
        registry: &Registry,
        mut out: impl Write + Send + 'static,
    ) -> Result<()> {
        let scratch = crate::private_folder()?;
        let host = Host { folder: scratch.path().into(), ..Host::of_user() };
        let (output, parts) = self.select(name, selection, registry, host).await?;
        blocking(move || {
            let print = |part: &PathBuf| {
                output
                    .format
                    .print(PartFile::open(part).map_err(io::Error::other)?.bytes(), &mut out)
            };
            match parts.iter().try_for_each(print).and_then(|()| out.flush()) {
                Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
                    Err(Error::Local(format!("cannot print the output: {error}")))
                }
                _ => Ok(()),
            }
        })
        .await
    }

    /// Opens the job that made an output, to learn its format. Temporary files go in its folder.
    pub(crate) async fn open_output(
        &mut self,
        dataset: Dataset,
        mut program: Program,
        registry: &Registry,
        host: Host,
    ) -> Result<Output> {
        if dataset.files.is_empty() {
            return Err(Error::InvalidReply(format!("{} has no parts", dataset.name)));
        }
        let scratch = tempfile::tempdir_in(&host.folder).map_err(at(&host.folder))?.keep();
        self.restore_options(&mut program, &scratch).await?;
        let format = registry.open(&program, &host)?.output_format();
        // A worker has only the format's name. If that leads to another format, it cannot help.
        let by_name = registry.output_format(&program.kind, &format.name())?;
        let through_client =
            (by_name.layout(), by_name.is_verbatim()) != (format.layout(), format.is_verbatim());
        let (kind, format) = (program.kind, format.into());
        let (revision, renderings) =
            (registry.revision(&kind)?, Arc::new(Renderings::new(scratch.clone())));
        Ok(Output {
            dataset,
            is_committed: true,
            is_version: false,
            kind,
            revision,
            format,
            destination: None,
            scratch,
            renderings,
            through_client,
        })
    }

    /// Downloads what is selected of each part, and returns the files that hold any of it.
    async fn select(
        &mut self,
        name: &str,
        selection: &Selection,
        registry: &Registry,
        host: Host,
    ) -> Result<(Output, Vec<PathBuf>)> {
        let (dataset, program) = self.dataset(name).await?;
        let program = program.ok_or_else(|| not_an_output(name))?;
        let mut output = self.open_output(dataset, program, registry, host).await?;
        output.is_version = self.status_of_output(name).await?.is_version;
        let parts = 0..output.dataset.files.len() as u32;
        let mut paths = Vec::from_iter(parts.clone().map(|part| output.selected(part)));
        if *selection == Selection::default() && !output.is_version {
            self.download(&output.dataset, &paths).await?;
        } else {
            self.check_unambiguous(&output, &selection.regions).await?;
            let mut selection = selection.clone();
            output.format.prepare_selection(&mut selection)?;
            let plan = self.context(&output, ExportStep::PlanSelection(selection)).await?;
            self.export(&output, plan, parts.map(|it| (it, ExportStep::Select)).collect()).await?;
            paths.retain(|path| !matches!(path.try_exists(), Ok(false)));
        }
        Ok((output, paths))
    }

    /// Fails if a file of regions is named like a region of this output.
    async fn check_unambiguous(&mut self, output: &Output, regions: &[String]) -> Result<()> {
        for text in regions.iter().filter(|it| !it.contains('/') && PathBuf::from(it).is_file()) {
            let as_region = Selection { regions: vec![text.clone()], samples: Vec::new() };
            if self.context(output, ExportStep::PlanSelection(as_region)).await.is_ok() {
                return Err(Error::Local(format!(
                    "--regions {text}: this is both a file and a region; \
                     write ./{text} for the file, or the contig's name in braces"
                )));
            }
        }
        Ok(())
    }
}

/// The job whose output has this name.
fn job_of(name: &str) -> Option<JobId> {
    name.strip_prefix("job-")?.parse().ok().map(JobId)
}

fn not_an_output(name: &str) -> Error {
    Error::Local(format!("no job made data:{name}"))
}
