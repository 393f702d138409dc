//! Finds out which workers cannot call each other, and when they can again.
//!
//! When a transfer breaks, its sender is told to make an empty call to its receiver. If that connects, and yet transfers
//! keep breaking, a *probe* of a few full packets is sent in a slot. Only if that fails too does a *full* call follow, which
//! carries one such packet each way. It takes no slot, since a survey could otherwise last for hours. If [enough](super::flukes) calls in a
//! row fail, the link is *cut* until one of that kind succeeds. A link seldom changes alone, so each change has both
//! of its ends *surveyed*: they call all other workers, and are called by them. Every worker makes
//! several calls at once, so the time that this takes grows only with the number of workers.
//!
//! A worker that reaches nobody is left to the [reachability checks](super::reachability).

use super::Cluster;
use super::flukes::Flukes;
use crate::tuning::*;
use rustc_hash::FxHashMap;
use sluice_protocol::{Item, JobId, Purpose, Time, TransferId};
use sluice_slots::{Endpoint, Flow, NodeId, Outcome, Route};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The worker that calls, and the one that is called.
type Link = [NodeId; 2];

#[derive(Default)]
pub(super) struct Links {
    calls: BTreeMap<TransferId, Call>,
    pub flukes: Flukes,
    cuts: BTreeMap<Link, Cut>,
    /// Those of them that full calls have found.
    narrow: BTreeSet<Link>,
    /// The links that are due a probe or a full call, if an empty one connects.
    doubted: BTreeSet<Link>,
    probes: BTreeMap<Link, Probe>,
    /// Where and when each job's transfers last kept breaking, if that was lately.
    breaks: BTreeMap<JobId, (Link, Time)>,
    /// The workers of the present survey, and whom each worker has yet to call for it.
    surveyed: BTreeSet<NodeId>,
    wanted: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// When each worker last tried one of its cut links, and which.
    retried: BTreeMap<NodeId, (Time, NodeId)>,
    /// Counts the changes.
    version: u64,
}

#[derive(Clone, Copy)]
struct Call {
    ends: Link,
    is_of_survey: bool,
    is_full: bool,
    /// How many calls in a row have failed before it.
    failures: u32,
    began: Time,
    connected: Option<Time>,
}

#[derive(Clone, Copy, PartialEq)]
enum Probe {
    UnderWay,
    Passed(Time),
    Failed(Time),
}

/// When a link was found cut, and the level of flukes then.
struct Cut(Time, u32);

impl Call {
    fn timeout(&self) -> Duration {
        if self.is_full && self.failures > 0 { FULL_CALL_TIMEOUT } else { REACH_TIMEOUT }
    }
}

impl Links {
    /// A worker says that a transfer has its connection.
    pub fn connected(&mut self, now: Time, node: NodeId, id: TransferId) {
        if let Some(call) = self.calls.get_mut(&id).filter(|call| call.ends[1] == node) {
            call.connected = Some(now);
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
    pub(super) fn suspect_link(&mut self, ends: Link) {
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

    /// Whether calls may be about to explain why a link's transfers fail.
    pub(super) fn is_trying(&self, ends: Link) -> bool {
        let is_telling = |call: &Call| call.is_full || call.failures > 0;
        self.links.calls.values().any(|call| call.ends == ends && is_telling(call))
            || self.links.probes.get(&ends) == Some(&Probe::UnderWay)
            || self.is_surveying() && self.has_narrow_cuts()
    }

    /// Takes in what became of a transfer, if it is a link's probe. Says whether it is.
    pub(super) fn note_probe(&mut self, route: Route, outcome: &Outcome) -> bool {
        if (route.flow, route.purpose) != (Flow::Repair, Purpose::Probe) {
            return false;
        }
        let ends = [route.from.node, route.to.node];
        self.links.probes.remove(&ends);
        match outcome {
            Outcome::Stored => _ = self.links.probes.insert(ends, Probe::Passed(self.now)),
            Outcome::Unreachable if !self.links.cuts.contains_key(&ends) => {
                self.links.probes.insert(ends, Probe::Failed(self.now));
                self.doubt(ends);
            }
            _ => {}
        }
        true
    }

    /// Says that one worker cannot reach another, and why if that is known.
    pub fn explain_cut(&self, [a, b]: Link) -> String {
        let is_narrow = [[a, b], [b, a]].iter().any(|ends| self.links.narrow.contains(ends));
        let how = if is_narrow { " with packets of full size (check the MTU)" } else { "" };
        format!("{} cannot reach {}{how}", self.workers[a].name, self.workers[b].name)
    }

    /// Says so if a job's transfers keep breaking.
    pub fn explain_breaks(&self, job: JobId) -> Option<String> {
        let &(ends, _) = self.links.breaks.get(&job)?;
        if self.links.cuts.contains_key(&ends) {
            return Some(format!("its transfers keep breaking, since {}", self.explain_cut(ends)));
        }
        let [from, to] = ends.map(|end| &self.workers[end].name);
        Some(format!(
            "its transfers keep breaking, as from {from} to {to}; the network may be losing packets"
        ))
    }

    /// Ends and begins calls. Returns whether any link has changed, or has had its transfers given up.
    pub fn check_links(&mut self) -> bool {
        let (now, version) = (self.now, self.links.version);
        let is_over =
            |_: &_, it: &mut Call| it.connected.is_some() || now - it.began > it.timeout();
        for (id, call) in Vec::from_iter(self.links.calls.extract_if(.., is_over)) {
            self.end_call(id, call.ends);
            let is_telling = self.can_try(call.ends)
                && call.ends.iter().all(|end| self.has_listened(*end, call.began));
            match call.connected {
                Some(connected) => self.call_connected(call, connected, is_telling),
                None if is_telling => self.call_failed(call),
                None => {}
            }
        }
        let is_cut_in_use = self.doubt_breaking_links();
        self.advance_survey();
        self.retry_cut_links();
        let (has_changed, workers) =
            (self.links.version != version || is_cut_in_use, &self.workers);
        if has_changed {
            self.table.cut(now, |route| workers.cannot_call(route.from.node, route.to.node));
        }
        has_changed
    }

    fn call_connected(&mut self, call: Call, connected: Time, is_telling: bool) {
        let (now, ends) = (self.now, call.ends);
        if self.workers.machines(ends.into_iter()) > 1 {
            self.reachability.note_reached(ends);
        }
        let is_late = is_telling && connected - call.began >= LATE_CALL;
        match self.links.cuts.get(&ends) {
            None => self.links.flukes.note(now, call.failures.max(is_late.into())),
            Some(_) if !call.is_full && self.links.narrow.contains(&ends) => {}
            Some(&Cut(found, level)) => {
                self.links.flukes.note_overturned(now, found, level);
                self.links.cuts.remove(&ends);
                self.links.narrow.remove(&ends);
                self.note_change(ends, false);
            }
        }
        if self.links.doubted.remove(&ends) && !call.is_full && self.can_try(ends) {
            let probe = self.links.probes.get(&ends).copied();
            if self.has_narrow_cuts() || matches!(probe, Some(Probe::Failed(_))) {
                self.make_call(Call { is_full: true, failures: 0, ..call });
            } else if probe.is_none() {
                self.send_probe(ends);
            }
        }
    }

    fn send_probe(&mut self, ends: Link) {
        let [from, to] = ends.map(|node| Endpoint { node, port: self.workers[node].port });
        let route = Route { flow: Flow::Repair, purpose: Purpose::Probe, from, to };
        self.table.want_first(route, Item::Filler { bytes: LINK_PROBE_BYTES });
        self.links.probes.insert(ends, Probe::UnderWay);
    }

    fn doubt(&mut self, ends: Link) {
        self.links.doubted.insert(ends);
        self.suspect_link(ends);
    }

    fn call_failed(&mut self, call: Call) {
        let (now, ends, failures) = (self.now, call.ends, call.failures + 1);
        if self.links.cuts.contains_key(&ends) {
            return;
        }
        if failures < self.links.flukes.failures_for_a_cut(now) {
            return self.make_call(Call { failures, ..call });
        }
        if call.is_full {
            if !self.has_narrow_cuts() {
                tracing::warn!(
                    "packets of full size do not pass between two workers; check the MTU"
                );
                // The calls of a survey so far have been empty.
                self.links.surveyed.clear();
            }
            self.links.narrow.insert(ends);
        }
        self.links.cuts.insert(ends, Cut(now, self.links.flukes.level(now)));
        self.links.doubted.remove(&ends);
        self.note_change(ends, true);
    }

    fn note_change(&mut self, ends: Link, is_cut: bool) {
        self.workers.set_cut(ends, is_cut);
        self.links.version += 1;
        ends.into_iter().for_each(|end| self.survey(end));
    }

    /// Has the links tried whose transfers connect and then keep breaking. Says whether one is known to be cut. A transfer
    /// may go on there for hours, since each of its tries begins with small packets.
    fn doubt_breaking_links(&mut self) -> bool {
        let (now, mut is_any_cut) = (self.now, false);
        self.links.breaks.retain(|_, (_, broke)| now - *broke < BREAKS_ARE_TOLD_FOR);
        self.links.probes.retain(|_, probe| match *probe {
            Probe::UnderWay => true,
            Probe::Passed(ended) | Probe::Failed(ended) => now - ended < LINK_PROBE_LASTS,
        });
        for route in self.table.take_breaking_routes() {
            let ends = [route.from.node, route.to.node];
            if !ends.iter().all(|end| self.workers.is_worker(*end)) || !self.can_try(ends) {
                continue;
            }
            if let Flow::Job(job) = route.flow {
                self.links.breaks.insert(job, (ends, now));
            }
            if self.links.cuts.contains_key(&ends) {
                is_any_cut = true;
            } else {
                self.doubt(ends);
            }
        }
        is_any_cut
    }

    fn has_narrow_cuts(&self) -> bool {
        self.links.narrow.iter().any(|ends| ends.iter().all(|end| self.workers[*end].up))
    }

    fn can_try(&self, ends: Link) -> bool {
        ends[0] != ends[1] && ends.iter().all(|end| self.workers[*end].is_in_touch())
    }

    fn try_link(&mut self, ends: Link, is_of_survey: bool) {
        let is_full = self.links.narrow.contains(&ends) || is_of_survey && self.has_narrow_cuts();
        let (began, connected) = (self.now, None);
        self.make_call(Call { ends, is_of_survey, is_full, failures: 0, began, connected });
    }

    fn make_call(&mut self, call: Call) {
        let items = Vec::from_iter(call.is_full.then_some(Item::FULL_PACKETS));
        let id = self.begin_call(call.ends, items);
        self.links.calls.insert(id, Call { began: self.now, connected: None, ..call });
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
        // Repeats take no room, or a partition's survey would last twice as long.
        let calls =
            self.links.calls.values().filter(|call| call.is_of_survey && call.failures == 0);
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
        if self.links.calls.values().all(|call| !call.is_of_survey) {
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
