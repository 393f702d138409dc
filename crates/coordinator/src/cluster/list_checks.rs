//! Brings a worker's [list of copies](sluice_protocol::ListedCopy) up to date, and has it look at their files.

use super::Cluster;
use super::examinations::Examined;
use crate::tuning::MAX_LOOK_BYTES;
use sluice_catalog::ListName;
use sluice_protocol::{
    Finding, ListDigest, ListUpdate, ListedCopy, LookFor, Question, StampCheck, StampsChecked,
    Verdict, encoded_size,
};
use sluice_slots::NodeId;
use std::collections::VecDeque;

/// A list may be edited, or sent for another check, while it is brought up to date. That is tried so often.
const MAX_UPDATES: u32 = 8;

/// One worker's check of one list.
pub(crate) struct ListCheck {
    pub worker: NodeId,
    dataset: String,
    name: ListName,
    look_for: LookFor,
    /// See [`sluice_protocol::Examination::folders`].
    folders: Option<Vec<String>>,
    examination: u64,
    /// The digest that the worker's list is to get, and the entries that have yet to be sent for that.
    digest: ListDigest,
    unsent: VecDeque<ListedCopy>,
    updates: u32,
}

/// How such a check has ended.
pub(crate) enum ListChecked {
    /// As in [`StampsChecked::Looked`].
    Looked { suspects: Vec<(String, Verdict)>, has_blind_spots: bool, shows_objects: bool },
    /// The worker has left, and may come back.
    Interrupted,
    /// It has long said nothing, and may answer yet.
    Stuck,
    /// Its list could not be brought up to date.
    OutOfDate,
    /// It has answered with something else.
    Failed,
}

impl ListCheck {
    /// Asks a worker that is up.
    pub fn begin(
        cluster: &mut Cluster,
        (dataset, name): (&str, &ListName),
        worker: NodeId,
        look_for: LookFor,
        folders: Option<Vec<String>>,
    ) -> ListCheck {
        let mut check = ListCheck {
            worker,
            dataset: dataset.into(),
            name: name.clone(),
            look_for,
            folders,
            examination: 0,
            digest: ListDigest::default(),
            unsent: VecDeque::new(),
            updates: 0,
        };
        check.ask(cluster, None);
        check
    }

    /// Takes the worker's answer in, and sends what its list lacks. Says how the check has ended, if it has.
    pub fn advance(&mut self, cluster: &mut Cluster) -> Option<ListChecked> {
        let finding = match cluster.take_examined(self.examination)? {
            Examined::Done(mut findings) => findings.pop(),
            Examined::Interrupted => return Some(ListChecked::Interrupted),
            Examined::Stuck => return Some(ListChecked::Stuck),
        };
        let Some(Finding::StampCheck(checked)) = finding else { return Some(ListChecked::Failed) };
        match checked {
            StampsChecked::Looked { suspects, has_blind_spots, shows_objects } => {
                return Some(ListChecked::Looked { suspects, has_blind_spots, shows_objects });
            }
            StampsChecked::OtherList(_) if !self.unsent.is_empty() => {
                self.send(cluster, ListUpdate::default());
            }
            StampsChecked::OtherList(_) if self.updates == MAX_UPDATES => {
                return Some(ListChecked::OutOfDate);
            }
            StampsChecked::OtherList(held) => {
                self.updates += 1;
                self.ask(cluster, Some(held));
            }
        }
        None
    }

    /// Asks about the list as it is now. The worker may have said that it `held` another version.
    fn ask(&mut self, cluster: &mut Cluster, held: Option<ListDigest>) {
        let entry = cluster.meta().datasets.get(&self.dataset);
        self.digest = entry.map(|entry| entry.list_digest(&self.name)).unwrap_or_default();
        let mut update = match (entry, held) {
            (Some(entry), Some(held)) => entry.list_update(&self.name, held),
            (None, _) => ListUpdate { clears: true, ..ListUpdate::default() },
            (_, None) => ListUpdate::default(),
        };
        self.unsent = std::mem::take(&mut update.added).into();
        self.send(cluster, update);
    }

    /// Sends an update with as many of the unsent entries as fit a message.
    fn send(&mut self, cluster: &mut Cluster, mut update: ListUpdate) {
        let mut size = 0;
        while size < MAX_LOOK_BYTES
            && let Some(entry) = self.unsent.pop_front()
        {
            size += encoded_size(&entry) as usize;
            update.added.push(entry);
        }
        let list = self.name.number(&self.dataset);
        let check = StampCheck { list, update, digest: self.digest, look_for: self.look_for };
        self.examination =
            cluster.examine(self.worker, self.folders.clone(), vec![Question::StampCheck(check)]);
    }
}
