//! An output on its way to a destination, in one format or in several, which appear together.
//!
//! The workers that hold its parts write them straight to the staging folder, side by side. The client
//! only makes the empty [files](super::files), and afterwards adds the indexes and publishes.

use crate::error::Result;
use crate::output::export::Output;
use crate::output::files::Files;
use crate::output::takeover::{DeliveryLog, Entry, Intent, hash_of};
use crate::{Client, Deliver, Destination, StagingFolder};
use sluice_mapreduce::{BadFiles, Registry, write_indexes, write_set_aside};
use sluice_protocol::{ContentHash, Dataset, Program, Resource};
use std::path::Path;
use std::sync::Arc;

/// Its parts are written in order, in one round or several.
pub(crate) struct Delivery {
    /// The output, in the format that all of it is to have.
    pub output: Output,
    /// What is made of it.
    formats: Vec<Files>,
    settings: ContentHash,
    /// It is closed first, since NFS removes no folder that has an open file.
    log: Arc<DeliveryLog>,
    staging: StagingFolder,
}

impl Delivery {
    /// Stages the output, and takes over what a killed client has left of it. Unless it `is_committed`,
    /// these are only its first parts.
    pub async fn begin(
        client: &mut Client,
        (dataset, program): (Dataset, Program),
        is_committed: bool,
        destination: &Destination,
        registry: &Registry,
    ) -> Result<Delivery> {
        let staging = destination.stage()?;
        let mut output = client.open_output(dataset, program, registry, staging.host()).await?;
        output.is_committed = is_committed;
        output.through_client |= destination.through_client;
        output.destination = Some(destination.path().to_string_lossy().into_owned());
        if let Some(name) = &destination.format {
            output.format = registry.output_format(&output.kind, name)?.into();
        }
        let formats = match destination.deliver {
            Deliver::All => vec![output.format.clone()],
            Deliver::Changes => {
                registry.change_formats(&output.kind)?.into_iter().map(Into::into).collect()
            }
        };
        destination.check_shards(formats.iter().map(|format| &**format))?;
        let names = Vec::from_iter(formats.iter().map(|format| format.name()));
        let shard_bytes = destination.shard_bytes();
        let settings =
            hash_of(&(&output.destination, &output.kind, output.revision, names, shard_bytes));
        let log = Arc::new(staging.open_log(&intent_of(&output, settings))?);
        let formats = formats.into_iter().map(|format| Files::new(format, shard_bytes)).collect();
        Ok(Delivery { output, formats, settings, log, staging })
    }

    /// Whether it goes on from another client's work.
    pub fn is_taken_over(&self) -> bool {
        !(self.log.results.is_empty() && self.log.uploads.is_empty())
    }

    /// How many parts have been written in every format.
    pub fn written_parts(&self) -> usize {
        self.formats.iter().map(|files| files.written.len()).min().unwrap_or(0)
    }

    /// Writes the output's parts that have not been written. About `more_parts` will follow them, and
    /// none if that is 0.
    pub async fn write(&mut self, client: &mut Client, more_parts: u32) -> Result<()> {
        self.log.note(&Entry::Intends(intent_of(&self.output, self.settings)));
        for files in &mut self.formats {
            files.write(client, &self.output, (&mut self.staging, &self.log), more_parts).await?;
        }
        Ok(())
    }

    /// Takes in what the rounds have written since, and fails if one of them has.
    pub fn collect(&mut self) -> Result<()> {
        self.formats.iter_mut().try_for_each(|files| files.collect(&mut self.staging))
    }

    /// Whether a further round may begin.
    pub fn has_room(&self) -> bool {
        self.formats.iter().all(|files| files.writes.has_room())
    }

    /// Begins what the last rounds have left for the next, since that is not due yet.
    pub fn catch_up(&mut self, client: &mut Client) {
        for files in &mut self.formats {
            files.gather(client, &self.output, (&mut self.staging, &self.log));
        }
    }

    /// Waits until no round is under way, so that none writes to what is then discarded.
    pub async fn settle(&mut self) {
        for files in &mut self.formats {
            files.writes.settle().await;
        }
    }

    /// Writes the parts that are left, adds the indexes and publishes.
    pub async fn finish(mut self, client: &mut Client, set_aside: &BadFiles) -> Result<()> {
        let name = self.output.dataset.name.clone();
        let job = match Resource::in_catalog(&name) {
            Resource::Job(job) => Some(job),
            _ => None,
        };
        self.staging.identify(&(client.cluster, name, intent_of(&self.output, self.settings)));
        loop {
            let written = self.write(client, 0).await;
            self.settle().await;
            written?;
            let formats = Vec::from_iter(self.formats.iter_mut().map(Files::take));
            let set_aside = set_aside.clone();
            let add_indexes = move |folder: &Path| {
                let write = |files: Files| write_indexes(&*files.format, files.written, folder);
                let indexes: sluice_mapreduce::Result<Vec<_>> =
                    formats.into_iter().map(write).collect();
                Ok([indexes?.concat(), write_set_aside(&set_aside, folder)?].concat())
            };
            let filled = self.staging.fill(add_indexes).await?;
            if self.staging.try_to_publish(filled, &mut Some((client, job))).await? {
                return Ok(());
            }
        }
    }
}

fn intent_of(output: &Output, settings: ContentHash) -> Intent {
    let parts = output.dataset.files.iter().map(|part| part.hash).collect();
    Intent { settings, parts, is_whole: output.is_committed }
}
