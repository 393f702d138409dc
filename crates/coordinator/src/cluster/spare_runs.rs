//! Spare copies of kept runs, made in slots that nothing urgent wants.
//!
//! Only the other holders of an adopted file can map it again, so a worker's loss would fall on very few.
//! A spare run lies in another rack, and those of one file are spread over several workers. Each job
//! says which of its runs should have one while it runs, and leaves the rest here when it ends.
//!
//! Nothing depends on a spare run. So none of this is replicated, and one that fails or is lost is not
//! made again.

use super::Cluster;
use crate::tuning::{
    EARLY_SPARE_BACKLOG_S, EARLY_SPARE_SHARE, IDLE_BEFORE_SPARE_RUNS, MAX_SPARE_HOLDERS,
    SPARE_BATCH_S, SPARE_REFUSAL_LASTS, SPARE_SHARE,
};
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;
use sluice_protocol::{FileKey, Item, KeptRun, Purpose, Time};
use sluice_slots::{Flow, NodeId, Outcome, Route};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// So many of a worker's runs wait at most, which is as many as it offers to one job.
const MAX_BACKLOG: usize = 1 << 14;

#[derive(Default)]
pub(super) struct SpareRuns {
    /// For each worker that is sending, to whom, and how many runs have yet to arrive.
    under_way: FxHashMap<NodeId, (NodeId, usize)>,
    /// What ended jobs have left for each worker to send. The last goes first.
    backlog: BTreeMap<NodeId, Vec<KeptRun>>,
    /// The workers that have refused a run, and until when they are left alone.
    refusing: FxHashMap<NodeId, Time>,
    last_busy: Time,
}

/// How much of the network spare runs may take.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Pace {
    /// They begin only while nothing waits, and much of the switch is idle.
    WhenIdle,
    /// They also go beside this flow's transfers, which are in no hurry, as long as those keep up.
    Beside(Flow),
}

impl Pace {
    /// Their part of the slots, and of each link.
    fn share(self) -> f64 {
        if self == Pace::WhenIdle { SPARE_SHARE } else { EARLY_SPARE_SHARE }
    }
}

impl Cluster {
    pub fn has_slot_for_spare_runs(&self, pace: Pace) -> bool {
        let (table, topology) = (&self.table, self.topology());
        let most = (f64::from(topology.slots()) * pace.share()).ceil() as usize;
        let backlog = (topology.switch().capacity() * EARLY_SPARE_BACKLOG_S) as u64;
        let keeps_up = |flow| {
            table.waiting_bytes(flow) <= if pace == Pace::Beside(flow) { backlog } else { 0 }
        };
        self.spare_runs.under_way.len() < most
            && (pace != Pace::WhenIdle || table.counts().busy < most)
            && table.flows().all(|flow| flow == Flow::SpareRuns || keeps_up(flow))
    }

    /// Has a worker send the last few of these runs, if it can now, and takes those off the list.
    pub fn send_spare_runs(&mut self, from: NodeId, runs: &mut Vec<KeptRun>, pace: Pace) {
        if self.spare_runs.under_way.contains_key(&from) || !self.is_fit_for_spare_runs(from) {
            return;
        }
        while runs.pop_if(|run| !self.kept.is_held_by(&run.file, from)).is_some() {}
        let Some(file) = runs.last().map(|run| run.file) else { return };
        let Some(to) = self.choose_spare_holder(from, file, pace) else { return };
        let rate = self.topology().rate(self.workers[from].port, self.workers[to].port);
        let (mut left_bytes, mut count) = (SPARE_BATCH_S * rate as f64, 0);
        while let Some(run) = runs.pop_if(|run| run.file == file && left_bytes >= 0.0) {
            (left_bytes, count) = (left_bytes - run.bytes as f64, count + 1);
            self.want(Flow::SpareRuns, Purpose::SpareRun, from, to, Item::KeptRun(run));
        }
        self.spare_runs.under_way.insert(from, (to, count));
    }

    fn is_fit_for_spare_runs(&self, id: NodeId) -> bool {
        let worker = &self.workers[id];
        worker.can_work(self.now) && !worker.is_sick() && !self.is_stalled(id)
    }

    /// A worker that is not lost together with the maker. A faster one is likelier, since it will have
    /// to read what it holds.
    fn choose_spare_holder(&mut self, maker: NodeId, file: FileKey, pace: Pace) -> Option<NodeId> {
        let (SpareRuns { under_way, refusing, .. }, workers) = (&self.spare_runs, &self.workers);
        let spread = self.topology().spread(std::iter::once(workers[maker].port));
        let is_suited = |id: &NodeId| {
            self.is_fit_for_spare_runs(*id)
                && workers[*id].stores()
                && spread.would_gain_from(workers[*id].port)
                && !workers.are_cut_off(self.now, maker, *id)
                && refusing.get(id).is_none_or(|until| *until <= self.now)
        };
        let holders = self.kept.holders(&file.spare());
        let mut suited = Vec::from_iter(holders.iter().copied().filter(is_suited));
        if suited.len() < MAX_SPARE_HOLDERS {
            suited = workers.ids().filter(is_suited).collect();
        }
        // Spare runs begin on no link of which they have their share already.
        let (topology, mut loads) = (self.topology(), BTreeMap::<_, u64>::new());
        for (from, (to, _)) in under_way {
            let [from, to] = [from, to].map(|end| workers[*end].port);
            topology
                .route(from, to)
                .for_each(|link| *loads.entry(link).or_default() += topology.rate(from, to));
        }
        let has_room = |link| {
            loads
                .get(&link)
                .is_none_or(|load| (*load as f64) < topology.capacity(link) as f64 * pace.share())
        };
        suited.retain(|id| topology.route(workers[maker].port, workers[*id].port).all(has_room));
        suited.choose_weighted(&mut self.rng, |id| workers[*id].speed()).ok().copied()
    }

    /// Has these runs sent when the cluster is idle, the last one first.
    pub fn send_spare_runs_later(&mut self, from: NodeId, runs: Vec<KeptRun>) {
        let waiting = self.spare_runs.backlog.entry(from).or_default();
        waiting.extend(runs);
        waiting.drain(..waiting.len().saturating_sub(MAX_BACKLOG));
        self.spare_runs.last_busy = self.now;
    }

    pub fn advance_spare_runs(&mut self) {
        if self.spare_runs.backlog.is_empty() {
            return;
        }
        let is_work = |flow| matches!(flow, Flow::Job(_) | Flow::Request(..));
        if self.table.flows().any(is_work) || self.table.serves_other_than(Flow::SpareRuns) {
            self.spare_runs.last_busy = self.now;
        }
        let is_idle = self.now - self.spare_runs.last_busy >= IDLE_BEFORE_SPARE_RUNS;
        if !is_idle || !self.has_slot_for_spare_runs(Pace::WhenIdle) {
            return;
        }
        let mut backlog = std::mem::take(&mut self.spare_runs.backlog);
        let mut senders = Vec::from_iter(&mut backlog);
        senders.sort_by_key(|(_, runs)| Reverse(runs.len()));
        for (from, runs) in senders {
            if self.has_slot_for_spare_runs(Pace::WhenIdle) {
                self.send_spare_runs(*from, runs, Pace::WhenIdle);
            }
        }
        backlog.retain(|_, runs| !runs.is_empty());
        self.spare_runs.backlog = backlog;
    }

    pub fn spare_runs_moved(&mut self, route: Route, items: &[Item], outcome: &Outcome) {
        let SpareRuns { under_way, refusing, .. } = &mut self.spare_runs;
        if matches!(outcome, Outcome::Failed(end, _) if *end == route.to.node) {
            refusing.insert(route.to.node, self.now + SPARE_REFUSAL_LASTS);
        }
        if let Some((to, left)) = under_way.remove(&route.from.node)
            && left > items.len()
        {
            under_way.insert(route.from.node, (to, left - items.len()));
        }
    }
}
