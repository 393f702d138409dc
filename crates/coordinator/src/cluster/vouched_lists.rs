//! Spares the leader and the workers a [question about each adopted copy](super::adopted), while all of them are sound.
//!
//! A worker with many copies of a data set is asked about its [list](super::list_checks) of them, whenever each would be due. If
//! it finds them all sound, it *vouches* for the list. Otherwise, or if it is slow to answer, it is asked about each by name.
//! Vouching only leaves copies counting. No drain and no stand-in ever rests on it. See journal/what-grew-with-the-cohort.md.

use super::Cluster;
use super::list_checks::{ListCheck, ListChecked};
use crate::tuning::{LOOK_AGAIN_AFTER, LOOK_EVERY, MIN_VOUCHED_COPIES, VOUCH_WITHIN};
use sluice_protocol::{LookFor, Time};
use sluice_slots::NodeId;
use std::collections::BTreeMap;

/// By data set and worker.
#[derive(Default)]
pub(super) struct VouchedLists {
    lists: BTreeMap<String, BTreeMap<NodeId, List>>,
    /// Whether any may have a check under way.
    is_waiting: bool,
}

struct List {
    check: Option<ListCheck>,
    asked: Time,
    /// The latest answer. The first is given the benefit of the doubt until it is late.
    is_vouched: bool,
    /// Whether its worker's copies have been in doubt since it was asked, or it has gained some that nobody has looked at.
    is_doubted: bool,
}

impl VouchedLists {
    pub fn has(&self, dataset: &str, worker: NodeId) -> bool {
        let list = self.lists.get(dataset).and_then(|lists| lists.get(&worker));
        list.is_some_and(|list| list.is_vouched)
    }

    pub fn doubt(&mut self, worker: NodeId) {
        let lists = self.lists.values_mut().filter_map(|lists| lists.get_mut(&worker));
        lists.for_each(|list| list.is_doubted = true);
    }

    /// A data set has gained files that nobody has been asked about.
    pub fn doubt_dataset(&mut self, dataset: &str) {
        let lists = self.lists.get_mut(dataset).into_iter().flat_map(BTreeMap::values_mut);
        lists.for_each(|list| list.is_doubted = true);
    }

    pub fn forget(&mut self, worker: NodeId) {
        self.lists.values_mut().for_each(|lists| _ = lists.remove(&worker));
    }

    /// Asks about the lists whose turn it is. Says whether one that is in doubt must still wait for that.
    pub fn ask(&mut self, cluster: &mut Cluster) -> bool {
        let mut long = Vec::new();
        let is_large = |files| files >= MIN_VOUCHED_COPIES as u64;
        for (dataset, entry) in &cluster.meta.datasets {
            // Each step of a lazy adoption would have the lists made anew.
            let own = entry.totals().holders().filter(|group| !group.is_shared);
            if entry.is_growing() || !is_large(own.map(|group| group.files).sum()) {
                continue;
            }
            for name in entry.list_names().filter(|name| !name.is_shared) {
                let worker = cluster.workers.find(&name.worker);
                if let Some(worker) = worker.filter(|worker| cluster.workers[*worker].up)
                    && is_large(entry.list_len(name) as u64)
                {
                    long.push((dataset.clone(), name.clone(), worker));
                }
            }
        }
        let mut earlier = std::mem::take(&mut self.lists);
        let mut must_wait = false;
        for (dataset, name, worker) in long {
            let is_due = |list: &List| {
                let interval = if list.is_doubted { LOOK_AGAIN_AFTER } else { LOOK_EVERY };
                list.check.is_none() && cluster.now - list.asked >= interval
            };
            let list = match earlier.get_mut(&dataset).and_then(|lists| lists.remove(&worker)) {
                Some(list) if !is_due(&list) => list,
                list => List {
                    check: Some(ListCheck::begin(
                        cluster,
                        (&dataset, &name),
                        worker,
                        LookFor::Doubt,
                        None,
                    )),
                    asked: cluster.now,
                    is_vouched: list.is_none_or(|list| list.is_vouched),
                    is_doubted: false,
                },
            };
            must_wait |= list.is_doubted && list.is_vouched;
            self.is_waiting |= list.check.is_some();
            self.lists.entry(dataset).or_default().insert(worker, list);
        }
        must_wait
    }

    /// Takes the answers in, and returns the workers that have ceased to vouch for a list.
    pub fn take_answers(&mut self, cluster: &mut Cluster) -> Vec<NodeId> {
        let mut ceased = Vec::new();
        if !std::mem::take(&mut self.is_waiting) {
            return ceased;
        }
        for (worker, list) in self.lists.values_mut().flatten() {
            let Some(check) = &mut list.check else { continue };
            let is_vouched = match check.advance(cluster) {
                // One whose disk hangs is not asked again, since each question takes a thread.
                None | Some(ListChecked::Stuck) => {
                    self.is_waiting = true;
                    list.is_vouched && cluster.now - list.asked < VOUCH_WITHIN
                }
                Some(checked) => {
                    list.check = None;
                    matches!(checked, ListChecked::Looked { suspects, has_blind_spots, .. }
                        if suspects.is_empty() && !has_blind_spots)
                }
            };
            ceased.extend((list.is_vouched && !is_vouched).then_some(*worker));
            list.is_vouched = is_vouched;
        }
        ceased
    }
}
