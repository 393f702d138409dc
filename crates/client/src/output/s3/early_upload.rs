//! Uploads a job's first parts to S3 while the job still runs.
//!
//! Nothing of a multipart upload can be read before it is completed, and that happens only after the
//! commit, and only if the committed output begins with the very parts that were uploaded. Whatever
//! goes wrong costs only time: the upload is discarded, and the output is fetched as usual.

use crate::error::Result;
use crate::output::delivery::Delivery;
use crate::{Client, Deliver, Destination, is_s3};
use sluice_mapreduce::Registry;
use sluice_protocol::{DataFile, JobStatus};

/// A round waits for this share of the parts, since each makes entries in the audit log.
const MAX_ROUNDS: u32 = 32;

/// The upload of a running job's output. [`Client::wait`] advances it, and dropping it discards it.
pub struct EarlyUpload<'a> {
    /// `None` once it is given up.
    destination: Option<Destination>,
    registry: &'a Registry,
    delivery: Option<Delivery>,
}

impl<'a> EarlyUpload<'a> {
    /// It does nothing unless the workers are to write to S3. Where a shard ends depends on the parts
    /// that follow it, so shards wait for the commit.
    pub fn new(destination: Option<&Destination>, registry: &'a Registry) -> EarlyUpload<'a> {
        let destination = destination.filter(|it| is_s3(it.path()) && !it.through_client);
        let destination = destination
            .filter(|place| place.deliver == Deliver::All && place.shard_bytes().is_none());
        EarlyUpload { destination: destination.cloned(), registry, delivery: None }
    }

    /// Uploads the parts that have been finished since the last round, if they are enough.
    pub(crate) async fn advance(&mut self, client: &mut Client, status: &JobStatus) {
        if let Err(error) = self.try_to_advance(client, status).await {
            tracing::info!("the output will be uploaded after the commit: {error}");
            (self.destination, self.delivery) = (None, None);
        }
    }

    async fn try_to_advance(&mut self, client: &mut Client, status: &JobStatus) -> Result<()> {
        let (report, job) = (&status.report, status.job);
        let done = self.delivery.as_ref().map_or(0, |it| it.output.dataset.files.len() as u32);
        let enough = report.partitions.div_ceil(MAX_ROUNDS).max(1);
        let Some(destination) =
            self.destination.as_ref().filter(|_| report.reduced >= done + enough)
        else {
            return Ok(());
        };
        let (finished, program) = client.finished_parts(job, done).await?;
        let new = finished.files.len() as u32;
        let delivery = match (&mut self.delivery, program) {
            _ if new < enough => return Ok(()),
            (Some(delivery), _) => {
                delivery.output.dataset.files.extend(finished.files);
                delivery
            }
            (none, Some(program)) => none.insert(
                Delivery::begin(client, (finished, program), false, destination, self.registry)
                    .await?,
            ),
            (None, None) => return Ok(()),
        };
        delivery.write(client, report.partitions.saturating_sub(done + new).max(1)).await
    }

    /// Uploads the rest of the committed output that has this name, and publishes it. Returns whether
    /// that was done. If not, the output is yet to be [fetched](Client::fetch).
    pub async fn finish(self, client: &mut Client, name: &str) -> bool {
        let Some(mut delivery) = self.delivery else { return false };
        let Ok((committed, _)) = client.dataset(name).await else { return false };
        let Ok(status) = client.status_of_output(name).await else { return false };
        let hashes = |files: &[DataFile]| Vec::from_iter(files.iter().map(|file| file.hash));
        let all_but_last = committed.files.split_last().map_or(&[][..], |(_, others)| others);
        if !hashes(all_but_last).starts_with(&hashes(&delivery.output.dataset.files)) {
            return false;
        }
        let early = delivery.output.dataset.files.len();
        (delivery.output.dataset, delivery.output.is_committed) = (committed, true);
        let finished = delivery.finish(client).await;
        match &finished {
            Ok(()) => {
                tracing::info!("{early} parts were uploaded before the commit");
                client.record_delivery(&status).await;
            }
            Err(error) => tracing::info!("the output will be uploaded afresh: {error}"),
        }
        finished.is_ok()
    }
}
