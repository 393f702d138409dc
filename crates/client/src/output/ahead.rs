//! Writes a job's first parts to their destination while the job still runs.
//!
//! They go into the hidden staging folder, or on S3 into uploads that cannot be read. They are published only after the
//! commit, and only if the committed output begins with the very same parts. A place is never given to another part,
//! so a write that comes late does no harm. Whatever goes wrong costs only time: a round that fails is repeated with the
//! next, and what cannot be published is discarded and fetched as usual.

use crate::error::Result;
use crate::output::delivery::Delivery;
use crate::{Client, Deliver, Destination};
use sluice_mapreduce::Registry;
use sluice_protocol::{DataFile, Export, JobStatus};

/// The delivery of a running job's output. [`Client::wait`] advances it, and dropping it discards it.
pub struct EarlyDelivery<'a> {
    destination: Option<Destination>,
    registry: &'a Registry,
    delivery: Option<Delivery>,
    failed_rounds: u32,
    written_parts: usize,
}

/// The count of the parts follows only with the job's next report.
pub(super) fn note_end_of_round() {
    tracing::info!("a round has ended, and its parts are written ahead");
}

impl<'a> EarlyDelivery<'a> {
    /// It does nothing unless the workers are to write the whole output. Where a shard ends depends on the parts
    /// that follow it, so shards wait for the commit.
    pub fn new(destination: Option<&Destination>, registry: &'a Registry) -> EarlyDelivery<'a> {
        let destination = destination.filter(|place| {
            !place.through_client && place.deliver == Deliver::All && place.shard_bytes().is_none()
        });
        let destination = destination.cloned();
        EarlyDelivery { destination, registry, delivery: None, failed_rounds: 0, written_parts: 0 }
    }

    /// Begins to write the parts that have been finished since the last round, if they are enough. Returns whether it has.
    pub(crate) async fn advance(&mut self, client: &mut Client, status: &JobStatus) -> bool {
        if self.failed_rounds >= Export::MAX_FAILED_ROUNDS {
            return false;
        }
        let has_begun = self.try_to_advance(client, status).await;
        let written = self.delivery.as_ref().map_or(0, Delivery::written_parts);
        if std::mem::replace(&mut self.written_parts, written) < written {
            tracing::info!("{written} parts are written ahead");
        }
        has_begun.unwrap_or_else(|error| {
            tracing::info!("some parts will be written later: {error}");
            self.failed_rounds += 1;
            false
        })
    }

    async fn try_to_advance(&mut self, client: &mut Client, status: &JobStatus) -> Result<bool> {
        if let Some(delivery) = &mut self.delivery {
            delivery.collect()?;
            if !delivery.has_room() {
                return Ok(false);
            }
        }
        let has_begun = self.try_a_round(client, status).await?;
        if let Some(delivery) = &mut self.delivery {
            delivery.catch_up(client);
        }
        Ok(has_begun)
    }

    /// Discards what has been written, once nothing more is.
    pub(crate) async fn discard(&mut self) {
        if let Some(mut delivery) = self.delivery.take() {
            delivery.settle().await;
        }
    }

    async fn try_a_round(&mut self, client: &mut Client, status: &JobStatus) -> Result<bool> {
        let (report, job) = (&status.report, status.job);
        let known =
            self.delivery.as_ref().map_or(0, |begun| begun.output.dataset.files.len() as u32);
        let enough = Export::parts_of_a_round(report.partitions);
        let Some(destination) =
            self.destination.as_ref().filter(|_| report.reduced >= known + enough)
        else {
            return Ok(false);
        };
        let (finished, program) = client.finished_parts(job, known).await?;
        let new = finished.files.len() as u32;
        let delivery = match (&mut self.delivery, program) {
            _ if new < enough => return Ok(false),
            (Some(delivery), _) => {
                delivery.output.dataset.files.extend(finished.files);
                delivery
            }
            (none, Some(program)) => none.insert(
                Delivery::begin(client, (finished, program), false, destination, self.registry)
                    .await?,
            ),
            (None, None) => return Ok(false),
        };
        delivery.write(client, report.partitions.saturating_sub(known + new).max(1)).await?;
        Ok(true)
    }

    /// Writes the rest of the committed output that has this name, and publishes it. Returns whether
    /// that was done. If not, the output is yet to be [fetched](Client::fetch).
    pub async fn finish(mut self, client: &mut Client, name: &str) -> bool {
        let is_published = self.try_to_finish(client, name).await;
        self.discard().await;
        is_published
    }

    async fn try_to_finish(&mut self, client: &mut Client, name: &str) -> bool {
        let Some(delivery) = &self.delivery else { return false };
        let Ok((committed, _)) = client.dataset(name).await else { return false };
        let Ok(status) = client.status_of_output(name).await else { return false };
        let hashes = |files: &[DataFile]| Vec::from_iter(files.iter().map(|file| file.hash));
        let all_but_last = committed.files.split_last().map_or(&[][..], |(_, others)| others);
        if !hashes(all_but_last).starts_with(&hashes(&delivery.output.dataset.files)) {
            tracing::info!("the output will be written afresh, since some parts were made again");
            return false;
        }
        let Some(mut delivery) = self.delivery.take() else { return false };
        // The last round repeats whatever has failed.
        _ = delivery.collect();
        let early = delivery.written_parts();
        (delivery.output.dataset, delivery.output.is_committed) = (committed, true);
        let finished = delivery.finish(client, &status.report.bad_files).await;
        match &finished {
            Ok(()) => {
                tracing::info!("{early} parts were written before the commit");
                client.record_delivery(&status).await;
            }
            Err(error) => tracing::info!("the output will be written afresh: {error}"),
        }
        finished.is_ok()
    }
}
