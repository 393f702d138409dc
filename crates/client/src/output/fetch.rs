//! Puts a data set or a job's output where the user wants it.

use crate::error::{Error, Result, at};
use crate::output::delivery::Delivery;
use crate::output::destination::LOST_WRITE;
use crate::output::export::Output;
use crate::output::files::verbatim;
use crate::transfer::download::below;
use crate::{Client, Deliver, Destination, Notice, StagingFolder};
use sluice_mapreduce::{Host, Manifest, Registry};
use sluice_protocol::{Dataset, JobId, JobStatus, Program, Request};
use sluice_storage::rendered_differently;
use std::time::Duration;

/// Once its output is published, a command waits so long for the cluster to record that.
const RECORD_TIMEOUT: Duration = Duration::from_secs(10);

impl Destination {
    /// Whether it gets what a job was submitted for, so that later changes may count from that job.
    pub fn delivers(&self, job: &JobStatus) -> bool {
        self.format.is_none() && (self.deliver == Deliver::Changes) == job.tells_changes
    }
}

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
            let mut staging = destination.stage()?;
            dataset.files.iter().try_for_each(|file| staging.check_name(&file.name))?;
            let paths = dataset.files.iter().map(|file| below(&staging.folder(), &file.name));
            self.download(&dataset, &paths.collect::<Result<Vec<_>>>()?).await?;
            let manifest =
                dataset.files.iter().map(|file| Ok((file.name.clone(), verbatim(file)?)));
            let manifest = manifest.collect::<Result<Manifest>>()?;
            staging.identify(&(self.cluster, name, &manifest));
            return self.publish(name, staging, |_| Ok(manifest)).await;
        };
        let status = self.status_of_output(name).await?;
        destination.check_job(&status)?;
        let (mut destination, mut is_first_try) = (destination.clone(), true);
        loop {
            let output = (dataset.clone(), program.clone());
            let mut delivery = Delivery::begin(self, output, true, &destination, registry).await?;
            delivery.output.is_version = status.is_version;
            if is_first_try && status.tells_changes && destination.delivers(&status) {
                self.report_delivery(&status, false).await?;
            }
            let is_taken_over = std::mem::take(&mut is_first_try) && delivery.is_taken_over();
            let why = match delivery.finish(self, &status.report.bad_files).await {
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
        if destination.delivers(&status) {
            self.confirm_delivery(&status).await;
        }
        Ok(())
    }

    pub(crate) async fn status_of_output(&mut self, name: &str) -> Result<JobStatus> {
        self.status(job_of(name).ok_or_else(|| not_an_output(name))?).await
    }

    async fn report_delivery(&mut self, status: &JobStatus, is_done: bool) -> Result<()> {
        if status.delivered != Some(false) {
            return Ok(());
        }
        self.change(Request::Delivered { job: status.job, user: self.user.clone(), is_done }).await
    }

    /// Follows the publication of a whole output, which is no delivery of a job that tells its changes.
    pub(crate) async fn record_delivery(&mut self, status: &JobStatus) {
        if !status.tells_changes {
            self.confirm_delivery(status).await;
        }
    }

    /// Tells the cluster that an output is published, if a later job may count its changes from this one.
    async fn confirm_delivery(&mut self, status: &JobStatus) {
        let (job, recorded) = (status.job, self.report_delivery(status, true));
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
        fill: impl FnOnce(&std::path::Path) -> sluice_mapreduce::Result<Manifest> + Send + 'static,
    ) -> Result<()> {
        staging.publish_if(fill, Some((self, job_of(name)))).await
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
        let revision = registry.revision(&program.kind)?;
        let output = Output::new(dataset, (program.kind, revision), format.into(), scratch);
        Ok(Output { through_client, ..output })
    }
}

/// The job whose output has this name.
fn job_of(name: &str) -> Option<JobId> {
    name.strip_prefix("job-")?.parse().ok().map(JobId)
}

fn not_an_output(name: &str) -> Error {
    Error::Local(format!("no job made data:{name}"))
}
