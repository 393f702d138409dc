//! Finds out which workers cannot call each other, and when they can again.
//!
//! When a transfer breaks, its sender is told to make an empty call to its receiver. If that fails,
//! the link is *cut* until another call succeeds. A link seldom changes alone, so each change has both
//! of its ends *surveyed*: they call all other workers, and are called by them. Every worker makes
//! several calls at once, so the time that this takes grows only with the number of workers.
//!
//! A worker that reaches nobody is left to the [reachability checks](super::reachability).

use super::Cluster;
use crate::tuning::*;
use rustc_hash::FxHashMap;
use sluice_protocol::{Time, TransferId};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Links {
    calls: BTreeMap<TransferId, Call>,
    /// The workers of the present survey, and whom each worker has yet to call for it.
    surveyed: BTreeSet<NodeId>,
    wanted: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// When each worker last tried one of its cut links, and which.
    retried: BTreeMap<NodeId, (Time, NodeId)>,
    /// Counts the changes.
    version: u64,
}

struct Call {
    ends: [NodeId; 2],
    began: Time,
    is_of_survey: bool,
    is_connected: bool,
}

impl Links {
    /// A worker says that a transfer has its connection.
    pub fn connected(&mut self, node: NodeId, id: TransferId) {
        if let Some(call) = self.calls.get_mut(&id).filter(|call| call.ends[1] == node) {
            call.is_connected = true;
        }
    }
}

impl Cluster {
    /// Whether more cuts may be about to be found.
    pub fn is_surveying(&self) -> bool {
        !self.links.surveyed.is_empty()
    }

    /// A number that changes whenever a link is found cut or mended.
    pub fn links_version(&self) -> u64 {
        self.links.version
    }

    /// Has a link tried, over which a transfer has broken.
    pub(super) fn suspect_link(&mut self, ends: [NodeId; 2]) {
        if self.can_try(ends) && self.links.calls.values().all(|call| call.ends != ends) {
            self.try_link(ends, false);
        }
    }

    /// A worker is back, and may have missed a change.
    pub(super) fn survey_if_any_is_cut(&mut self, worker: NodeId) {
        if self.workers.iter().any(|(_, it)| it.up && !it.health.cannot_call.is_empty()) {
            self.survey(worker);
        }
    }

    /// Ends and begins calls. Returns whether any link has changed.
    pub fn check_links(&mut self) -> bool {
        let (now, version) = (self.now, self.links.version);
        let is_over = |_: &_, it: &mut Call| it.is_connected || now - it.began > REACH_TIMEOUT;
        for (id, call) in Vec::from_iter(self.links.calls.extract_if(.., is_over)) {
            self.end_call(id, call.ends);
            if call.is_connected && self.workers.machines(call.ends.into_iter()) > 1 {
                self.reachability.note_reached(call.ends);
            }
            let is_telling = call.is_connected
                || self.can_try(call.ends)
                    && call.ends.iter().all(|end| self.has_listened(*end, call.began));
            if is_telling && self.workers.set_cut(call.ends, !call.is_connected) {
                self.links.version += 1;
                call.ends.into_iter().for_each(|end| self.survey(end));
            }
        }
        self.advance_survey();
        self.retry_cut_links();
        let (has_changed, workers) = (self.links.version != version, &self.workers);
        if has_changed {
            self.table.cut(now, |route| workers.cannot_call(route.from.node, route.to.node));
        }
        has_changed
    }

    fn can_try(&self, ends: [NodeId; 2]) -> bool {
        ends[0] != ends[1] && ends.iter().all(|end| self.workers[*end].is_in_touch())
    }

    fn try_link(&mut self, ends: [NodeId; 2], is_of_survey: bool) {
        let (id, began) = (self.begin_call(ends), self.now);
        self.links.calls.insert(id, Call { ends, began, is_of_survey, is_connected: false });
    }

    fn survey(&mut self, worker: NodeId) {
        let Links { surveyed, wanted, .. } = &mut self.links;
        if surveyed.insert(worker) {
            for other in self.workers.ids().filter(|other| !surveyed.contains(other)) {
                wanted.entry(worker).or_default().insert(other);
                wanted.entry(other).or_default().insert(worker);
            }
        }
    }

    fn advance_survey(&mut self) {
        if !self.is_surveying() {
            return;
        }
        let mut loads = FxHashMap::<NodeId, usize>::default();
        let calls = self.links.calls.values().filter(|call| call.is_of_survey);
        calls.flat_map(|call| call.ends).for_each(|end| *loads.entry(end).or_default() += 1);
        let mut wanted = std::mem::take(&mut self.links.wanted);
        wanted.retain(|&from, others| {
            let has_room = |loads: &FxHashMap<_, _>, end| {
                loads.get(&end).is_none_or(|load| *load < SURVEY_CALLS_PER_WORKER)
            };
            if has_room(&loads, from) {
                others.retain(|&to| {
                    let must_wait = !has_room(&loads, from) || !has_room(&loads, to);
                    if !must_wait && self.can_try([from, to]) {
                        [from, to].into_iter().for_each(|end| *loads.entry(end).or_default() += 1);
                        self.try_link([from, to], true);
                    }
                    must_wait
                });
            }
            !others.is_empty()
        });
        self.links.wanted = wanted;
        if loads.is_empty() {
            self.links.surveyed.clear();
        }
    }

    /// Has each worker try its cut links in turn.
    fn retry_cut_links(&mut self) {
        for from in self.workers.ids() {
            let cut = &self.workers[from].health.cannot_call;
            let (tried, last) = self.links.retried.get(&from).copied().unwrap_or((Time(0), from));
            if cut.is_empty() || self.now - tried < RETRY_CUT_EVERY {
                continue;
            }
            let mut turns = cut.range(NodeId(last.0 + 1)..).chain(cut).copied();
            let next = turns.find(|to| self.can_try([from, *to]));
            self.links.retried.insert(from, (self.now, next.unwrap_or(last)));
            next.into_iter().for_each(|to| self.try_link([from, to], false));
        }
    }
}
