//! Which workers a job uses while some cannot reach each other.
//!
//! Every mapper has to reach every reducer. So the job's *crew* is one worker, the *anchor*, and all
//! that reach it. Those of them that reach the whole crew are its reducers. The anchor is chosen so
//! that the crew can get all of the input, has the machines for the output's copies, and is large.
//!
//! The other workers are *shunned*. They still serve input, but get no tasks, and whatever of theirs
//! is still needed is made again. If no crew will do, nobody is shunned and the job waits.
//!
//! A worker whose disk seems dead is shunned too, for a while, whatever the state of the network.

use super::context::{Context, JobCore};
use super::input::MapStage;
use crate::cluster::Cluster;
use crate::tuning::*;
use sluice_protocol::Time;
use sluice_slots::NodeId;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Default)]
pub(super) struct Crew {
    choice: Choice,
    /// When it was chosen, and what it was chosen from.
    chosen: Time,
    basis: ([u64; 2], Vec<(bool, bool, usize)>),
    /// The workers whose disks seem dead, and when they are shunned.
    avoided: BTreeMap<NodeId, Range<Time>>,
}

#[derive(Default, PartialEq)]
struct Choice {
    anchor: Option<NodeId>,
    shunned: BTreeSet<NodeId>,
    /// The workers that some of the crew cannot reach.
    remote: BTreeSet<NodeId>,
    /// Two workers that cannot reach each other, if no crew will do.
    obstacle: Option<[NodeId; 2]>,
}

impl Crew {
    pub fn shuns(&self, worker: NodeId) -> bool {
        self.choice.shunned.contains(&worker) || self.avoided.contains_key(&worker)
    }

    pub fn shuns_any(&self) -> bool {
        !self.choice.shunned.is_empty() || !self.avoided.is_empty()
    }

    pub fn avoids(&self, worker: NodeId) -> bool {
        self.avoided.contains_key(&worker)
    }

    pub fn avoid(&mut self, worker: NodeId, span: Range<Time>) {
        self.avoided.insert(worker, span);
    }

    /// When the latest of those workers began to be avoided, if any is.
    pub fn avoids_since(&self) -> Option<Time> {
        self.avoided.values().map(|span| span.start).max()
    }

    /// Has the next review take them all back.
    pub fn stop_avoiding(&mut self) {
        self.avoided.values_mut().for_each(|span| span.end = span.start);
    }

    /// Whether all of the job's mappers can send to a worker.
    pub fn can_reduce(&self, worker: NodeId) -> bool {
        !self.choice.remote.contains(&worker) && !self.avoided.contains_key(&worker)
    }

    /// A worker that reaches all of the crew, if some do not.
    pub fn anchor(&self) -> Option<NodeId> {
        self.choice.anchor
    }

    pub fn obstacle(&self) -> Option<[NodeId; 2]> {
        self.choice.obstacle
    }
}

/// Chooses the crew again if the network or the workers have changed. Says whether it is another.
pub(super) fn review(cx: &mut Context, map: &MapStage) -> bool {
    let (now, workers) = (cx.cluster.now(), cx.cluster.workers());
    // The disk of one that has left may be replaced before it returns.
    let over = cx.job.crew.avoided.extract_if(.., |id, span| span.end <= now || !workers[*id].up);
    (over.count() > 0) | review_choice(cx, map)
}

fn review_choice(cx: &mut Context, map: &MapStage) -> bool {
    let (now, workers, crew) = (cx.now(), cx.cluster.workers(), &cx.job.crew);
    let has_cuts = workers.ids().any(|id| workers.cut_off_from(now, id).next().is_some());
    let is_due = now - crew.chosen > CUT_OFF_FOR;
    // A choice that is made from half of a survey would give up work for nothing.
    if has_cuts && cx.cluster.is_surveying() && now - crew.chosen.max(cx.job.started) < CUT_OFF_FOR
    {
        return false;
    }
    let state = |id: NodeId| {
        let is_usable = is_usable(cx.cluster, cx.job, id);
        (workers[id].is_in_touch(), is_usable, workers.failing_links(now, id))
    };
    let versions = [cx.cluster.links_version(), map.readers_version()];
    let basis = (versions, workers.ids().filter(|_| has_cuts).map(state).collect());
    if basis == crew.basis && !(has_cuts && is_due) {
        cx.job.crew.chosen = if has_cuts { crew.chosen } else { now };
        return false;
    }
    let choice = if has_cuts { choose(cx.cluster, cx.job, map) } else { Choice::default() };
    let has_changed = choice != crew.choice;
    let crew = &mut cx.job.crew;
    (crew.choice, crew.chosen, crew.basis) = (choice, now, basis);
    has_changed
}

fn is_usable(cluster: &Cluster, job: &JobCore, id: NodeId) -> bool {
    cluster.workers().takes_tasks(cluster.now(), id, &job.program)
        && !job.crew.avoided.contains_key(&id)
}

fn choose(cluster: &Cluster, job: &JobCore, map: &MapStage) -> Choice {
    let (workers, earlier) = (cluster.workers(), &job.crew.choice);
    let mut net = Network::new(cluster, job);
    let all = Vec::from_iter(workers.ids().filter(|id| workers[*id].is_in_touch()));
    let Some(obstacle) =
        all.iter().find_map(|a| all.iter().find(|b| net.is_cut(*a, **b)).map(|b| [*a, *b]))
    else {
        return Choice::default();
    };
    let usable = Vec::from_iter(net.usable_of(&all));
    let remote = net.remote_from(&all);
    if usable.iter().filter(|id| !remote.contains(id)).count() * MAPPERS_PER_REDUCER >= usable.len()
    {
        let anchor = usable.into_iter().find(|id| !remote.contains(id));
        return Choice { anchor, remote, ..Choice::default() };
    }

    net.needs = map.holder_sets(cluster);
    net.needs
        .insert(workers.ids().filter(|id| cluster.has_attachments(*id, &job.program)).collect());
    net.needs.retain(|holders| holders.iter().any(|id| workers[*id].can_send()));
    net.readers = map.reader_sets(&usable);
    net.copies = cluster.spread(usable.iter().copied()).copies();
    net.copies = net.copies.min(job.spec.copies.confirmed_at().into());
    let mut anchors = usable.clone();
    anchors.sort_by_cached_key(|&anchor| {
        // Those that have been at work count double, so that the job does not go back and forth.
        let worth = |id| 1 + usize::from(!earlier.shunned.contains(&id));
        let worth: usize = net.usable_of(&net.near(anchor, &all)).map(worth).sum();
        (workers[anchor].is_sick(), Reverse(worth), earlier.anchor != Some(anchor))
    });
    let Some(anchor) = anchors.into_iter().find(|it| net.suffices(&net.near(*it, &all))) else {
        return Choice { obstacle: Some(obstacle), ..Choice::default() };
    };

    // While there are too few reducers, one is gained by doing without those that cannot reach it.
    let mut crew = net.near(anchor, &all);
    let (most, mut reducers) = (crew.len(), 0);
    let mut candidates = Vec::from_iter(net.usable_of(&crew));
    candidates.sort_by_cached_key(|id| {
        let near = net.near(*id, &crew).len();
        (near < most, earlier.remote.contains(id), Reverse(near))
    });
    for candidate in candidates {
        let near = net.near(candidate, &crew);
        let pays = || {
            reducers * MAPPERS_PER_REDUCER < crew.len()
                && near.len() * MAPPERS_PER_REDUCER > most
                && net.holds_as_much(&near, &crew)
                && net.suffices(&near)
        };
        if crew.contains(&candidate) && (near.len() == crew.len() || pays()) {
            (crew, reducers) = (near, reducers + 1);
        }
    }
    let shunned = BTreeSet::from_iter(all.into_iter().filter(|id| !crew.contains(id)));
    Choice { anchor: Some(anchor), remote: net.remote_from(&crew), shunned, obstacle: None }
}

/// The workers as one job sees them. Lists of workers are in the order of their ids.
struct Network<'a> {
    cluster: &'a Cluster,
    cuts: Vec<Vec<bool>>,
    usable: Vec<bool>,
    /// The job needs something from one worker of each of these lists, and so many machines.
    needs: BTreeSet<Vec<NodeId>>,
    copies: u32,
    /// One of each of these has to be in the crew itself, since shared input is not passed on.
    readers: BTreeSet<Vec<NodeId>>,
}

impl<'a> Network<'a> {
    fn new(cluster: &'a Cluster, job: &JobCore) -> Network<'a> {
        let workers = cluster.workers();
        let cuts = workers.ids().map(|id| mask(cluster, workers.cut_off_from(cluster.now(), id)));
        let usable = workers.ids().map(|id| is_usable(cluster, job, id)).collect();
        let (needs, copies, readers) = Default::default();
        Network { cluster, cuts: cuts.collect(), usable, needs, copies, readers }
    }

    fn is_cut(&self, a: NodeId, b: NodeId) -> bool {
        self.cuts[a.0 as usize][b.0 as usize]
    }

    fn usable_of(&self, crew: &[NodeId]) -> impl Iterator<Item = NodeId> {
        crew.iter().copied().filter(|id| self.usable[id.0 as usize])
    }

    fn near(&self, worker: NodeId, crew: &[NodeId]) -> Vec<NodeId> {
        crew.iter().copied().filter(|id| !self.is_cut(worker, *id)).collect()
    }

    fn remote_from(&self, crew: &[NodeId]) -> BTreeSet<NodeId> {
        let ids = self.cluster.workers().ids();
        ids.filter(|id| crew.iter().any(|other| self.is_cut(*id, *other))).collect()
    }

    /// Whether these workers could do all of the job.
    fn suffices(&self, crew: &[NodeId]) -> bool {
        let workers = self.cluster.workers();
        let serves = |holder: &NodeId| {
            workers[*holder].can_send() && self.usable_of(crew).any(|id| !self.is_cut(*holder, id))
        };
        let serving = mask(self.cluster, workers.ids().filter(serves));
        let members = mask(self.cluster, self.usable_of(crew));
        self.cluster.spread(self.usable_of(crew)).copies() >= self.copies
            && self.readers.iter().all(|readers| has_any(&members, readers))
            && self.needs.iter().all(|holders| has_any(&serving, holders))
    }

    /// Whether a part of a crew can map without a transfer all that the crew can.
    fn holds_as_much(&self, part: &[NodeId], crew: &[NodeId]) -> bool {
        let [part, crew] = [part, crew].map(|it| mask(self.cluster, self.usable_of(it)));
        self.needs.iter().all(|holders| has_any(&part, holders) || !has_any(&crew, holders))
    }
}

/// For each worker, whether it is among these.
fn mask(cluster: &Cluster, workers: impl Iterator<Item = NodeId>) -> Vec<bool> {
    let mut mask = vec![false; cluster.workers().len()];
    workers.for_each(|id| mask[id.0 as usize] = true);
    mask
}

fn has_any(mask: &[bool], workers: &[NodeId]) -> bool {
    workers.iter().any(|id| mask[id.0 as usize])
}
