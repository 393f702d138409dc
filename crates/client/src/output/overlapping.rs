//! The writes of one format that are under way or done, and have yet to be taken in their order.
//!
//! A round of writing ahead takes as long as its slowest holder, and the next round has other holders. So each runs in a
//! session of its own, while the client goes on watching the job. One that fails only leaves its steps undone.

use crate::Client;
use crate::error::{Error, Result};
use crate::output::export::Output;
use crate::output::takeover::{DeliveryLog, Entry, key_of};
use sluice_protocol::{ContentHash, Export, ExportStep, ExportTask, Exported, Written};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::task::{Id, JoinError, JoinSet};

/// Some steps, each with its part.
pub(super) type Steps = Vec<(u32, ExportStep)>;

/// A round and its results, unless it has panicked.
type Ended = std::result::Result<(Id, Result<Vec<Written>>), JoinError>;

/// Steps go by their [keys](key_of). Dropping it ends its rounds' sessions.
pub(crate) struct Writes {
    format: String,
    rounds: JoinSet<Result<Vec<Written>>>,
    /// The steps of each of those.
    under_way: Vec<(Id, Vec<ContentHash>)>,
    done: BTreeMap<ContentHash, Written>,
}

impl Writes {
    pub fn new(format: String) -> Writes {
        Writes { format, rounds: JoinSet::new(), under_way: Vec::new(), done: BTreeMap::new() }
    }

    fn keys(&self, steps: &Steps) -> Vec<ContentHash> {
        steps.iter().map(|(part, step)| key_of(&self.format, *part, step)).collect()
    }

    pub fn has_room(&self) -> bool {
        self.under_way.len() < Export::MAX_ROUNDS_AT_ONCE
    }

    /// Those of these steps that are neither done nor under way.
    pub fn due(&self, mut steps: Steps) -> Steps {
        let begun = self.under_way.iter().flat_map(|(_, keys)| keys).chain(self.done.keys());
        let begun = BTreeSet::from_iter(begun);
        steps.retain(|(part, step)| !begun.contains(&key_of(&self.format, *part, step)));
        steps
    }

    pub fn add_results(&mut self, steps: &Steps, results: Vec<Written>) {
        self.done.extend(self.keys(steps).into_iter().zip(results));
    }

    pub fn take_result(&mut self, part: u32, step: &ExportStep) -> Option<Written> {
        self.done.remove(&key_of(&self.format, part, step))
    }

    /// Begins a round, which logs each result as it comes.
    pub fn begin(
        &mut self,
        mut client: Client,
        (output, header): (Output, Vec<u8>),
        steps: Steps,
        log: &Arc<DeliveryLog>,
    ) {
        // The log must be closed with its delivery, however late this ends.
        let (keys, format, log) = (self.keys(&steps), self.format.clone(), Arc::downgrade(log));
        let round = self.rounds.spawn(async move {
            let note = |task: &ExportTask, result: &Exported| {
                if let Some(log) = log.upgrade() {
                    log.note(&Entry::Did(key_of(&format, task.part, &task.step), result.clone()));
                }
                Ok(())
            };
            let results = client.export_watched(&output, header, steps, &note).await?;
            super::ahead::note_end_of_round();
            results.into_iter().map(as_written).collect()
        });
        self.under_way.push((round.id(), keys));
    }

    /// Takes the results of the rounds that have ended, and fails if any of those has.
    pub fn collect(&mut self) -> Result<()> {
        let mut outcome = Ok(());
        while let Some(ended) = self.rounds.try_join_next_with_id() {
            outcome = outcome.and(self.take_in(ended));
        }
        outcome
    }

    /// Waits until no round is under way.
    pub async fn settle(&mut self) {
        while let Some(ended) = self.rounds.join_next_with_id().await {
            if let Err(error) = self.take_in(ended) {
                tracing::info!("a round of writing ahead has failed: {error}");
            }
        }
    }

    fn take_in(&mut self, ended: Ended) -> Result<()> {
        let (id, results) =
            ended.unwrap_or_else(|panic| (panic.id(), Err(Error::Local(panic.to_string()))));
        let keys = self.under_way.extract_if(.., |(round, _)| *round == id).next();
        self.done.extend(keys.into_iter().flat_map(|(_, keys)| keys).zip(results?));
        Ok(())
    }
}

pub(super) fn as_written(result: Exported) -> Result<Written> {
    match result {
        Exported::Written(written) => Ok(written),
        _ => Err(Error::InvalidReply("expected a part to have been written".into())),
    }
}
