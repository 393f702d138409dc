//! What is wrong with each worker, and what it may therefore be used for.
//!
//! | finding | made by | consequence |
//! |---|---|---|
//! | It cannot call others, or be called. | a [reachability](super::reachability) check | It gets no work until a check succeeds. |
//! | It is *cut off* from another worker. | [calls](super::links) or transfers that keep failing | The two are kept apart. |
//! | It is *quarantined*. | a failing disk, a task that hangs, transfers that fail with several, or leaving again and again | It gets no work for a while. |
//! | It is *sick*: its port or its disk is far slower than the rest. | the times of its transfers, splits and syncs | Others are preferred. |
//! | It has *straggled*. | a map or a reduce that was far later than its like | A range's other homes are preferred for a moment. |
//!
//! All but the last two of these outlive the worker's session, since a restart seldom mends their cause.
//!
//! A sick worker still serves what it holds, and still takes whatever no other can, so a wrong
//! verdict of that kind costs some time and nothing else.

use super::Cluster;
use super::workers::{WorkerInfo, WorkerRegistry};
use crate::tuning::*;
use sluice_protocol::{Failure, FromLeader, Symptom, Time};
use sluice_slots::{NodeId, Outcome, Reads, Route};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::time::Duration;

/// All findings about one worker.
#[derive(Default)]
pub(super) struct WorkerHealth {
    /// What the last reachability check found, unless that was full reach.
    limited_reach: Option<Reach>,
    /// The workers that its last call did not reach, and those whose last call did not reach it.
    pub cannot_call: BTreeSet<NodeId>,
    not_called_by: BTreeSet<NodeId>,
    /// The others with which its transfers have kept failing, and until when that counts.
    cut_off: BTreeMap<NodeId, Time>,
    /// The others to which its transfers have been given up since the last that got through.
    given_up: BTreeMap<NodeId, GivenUp>,
    /// How often it has left with work, when it last did, and whether that is yet to be judged.
    departures: u32,
    last_departure: Time,
    has_dropped_work: bool,
    quarantined_until: Time,
    written_off_until: Time,
    /// How many quarantines have followed each other closely.
    quarantines: u32,
    /// How long it last said that its syncs take, and when it said so.
    slow_sync: Option<(Duration, Time)>,
    /// Whether that was longer than the time before, as it is while one sync does not return.
    is_sync_stuck: bool,
    /// The reads that have yet to be judged.
    reads: Reads,
    /// The bytes a second of those that were judged last, and when that was.
    read_rate: Option<(f64, Time)>,
    symptom: Option<Symptom>,
    straggler_until: Time,
}

#[derive(Default)]
struct GivenUp {
    transfers: u32,
    /// How often the two have been kept apart for that.
    partings: u32,
}

/// What a worker's last reachability check found. Between workers it is the sender who calls.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Reach {
    pub calls: bool,
    pub is_called: bool,
}

impl Reach {
    pub const FULL: Reach = Reach { calls: true, is_called: true };
}

impl WorkerHealth {
    fn recent_departures(&self, now: Time) -> u32 {
        if now - self.last_departure < DEPARTURES_LAST { self.departures } else { 0 }
    }

    /// The worker has left.
    pub fn forget_symptom(&mut self) {
        // Its disk may be replaced before it returns.
        if std::mem::take(&mut self.written_off_until) == self.quarantined_until {
            self.quarantined_until = Time(0);
        }
        (self.slow_sync, self.reads, self.read_rate, self.symptom) = Default::default();
        self.straggler_until = Time(0);
    }
}

impl WorkerInfo {
    /// Whether it can be given work at all.
    pub fn can_work(&self, now: Time) -> bool {
        self.is_in_touch() && now >= self.health.quarantined_until
    }

    /// Whether it should be given work that another could do.
    pub fn is_schedulable(&self, now: Time) -> bool {
        self.may_map(now) && !self.is_compute_only
    }

    /// Whether it should be given input that another could map.
    pub fn may_map(&self, now: Time) -> bool {
        self.can_work(now) && !self.draining && !self.is_stopping
    }

    /// Whether it is up, and can call and be called by at least some other worker.
    pub fn is_in_touch(&self) -> bool {
        self.up && self.has_full_reach()
    }

    /// Whether it can send what it holds to other workers.
    pub fn can_send(&self) -> bool {
        self.up && self.health.limited_reach.is_none_or(|reach| reach.calls)
    }

    /// Whether others are preferred to it.
    pub fn is_sick(&self) -> bool {
        self.symptom().is_some()
    }

    /// Whether it has lately held some job up.
    pub fn has_straggled(&self, now: Time) -> bool {
        now < self.health.straggler_until
    }

    /// Whether a blob is better read from another holder.
    pub fn is_slow_holder(&self, now: Time) -> bool {
        self.sends_slowly() || self.has_straggled(now)
    }

    pub fn symptom(&self) -> Option<Symptom> {
        self.health.symptom
    }

    /// Whether its port or its disk would hold up a blob that it sends.
    pub fn sends_slowly(&self) -> bool {
        matches!(self.symptom(), Some(Symptom::SlowPort { .. } | Symptom::SlowReads { .. }))
    }

    /// The bytes a second that its port carries, if that is slow.
    pub fn slow_port_rate(&self) -> Option<u64> {
        if let Symptom::SlowPort { rate } = self.symptom()? { Some(rate) } else { None }
    }

    pub(super) fn has_full_reach(&self) -> bool {
        self.health.limited_reach.is_none()
    }

    /// Returns whether its reach has changed.
    pub(super) fn set_reach(&mut self, reach: Reach) -> bool {
        let limited = (reach != Reach::FULL).then_some(reach);
        let has_changed = std::mem::replace(&mut self.health.limited_reach, limited) != limited;
        if has_changed {
            tracing::warn!(worker = self.name, ?reach, "its reach of other workers has changed");
        }
        has_changed
    }
}

impl WorkerRegistry {
    /// It may name a worker more than once.
    pub fn cut_off_from(&self, now: Time, id: NodeId) -> impl Iterator<Item = NodeId> {
        let WorkerHealth { cut_off, cannot_call, not_called_by, .. } = &self[id].health;
        let failing = cut_off.iter().filter(move |(_, until)| **until > now).map(|it| it.0);
        failing.chain(cannot_call).chain(not_called_by).copied()
    }

    /// With how many workers its transfers keep failing, though no call has.
    pub fn failing_links(&self, now: Time, id: NodeId) -> usize {
        self[id].health.cut_off.values().filter(|until| **until > now).count()
    }

    /// Whether it is of no use even to try a transfer. Either node may be a client.
    pub fn cannot_call(&self, from: NodeId, to: NodeId) -> bool {
        self.is_worker(from) && self[from].health.cannot_call.contains(&to)
    }

    /// Notes that a link has been found cut, or mended.
    pub(super) fn set_cut(&mut self, [from, to]: [NodeId; 2], is_cut: bool) {
        if is_cut {
            if self[from].health.cannot_call.is_empty() {
                tracing::warn!(worker = self[from].name, other = self[to].name, "a link is cut");
            }
            self[from].health.cannot_call.insert(to);
            self[to].health.not_called_by.insert(from);
            // This explains their failures, and ends with the cut.
            self[from].health.cut_off.remove(&to);
            self[to].health.cut_off.remove(&from);
            self[from].health.given_up.remove(&to);
        } else {
            self[from].health.cannot_call.remove(&to);
            self[to].health.not_called_by.remove(&from);
        }
    }

    pub fn are_cut_off(&self, now: Time, a: NodeId, b: NodeId) -> bool {
        let WorkerHealth { cut_off, cannot_call, not_called_by, .. } = &self[a].health;
        cut_off.get(&b).is_some_and(|until| *until > now)
            || cannot_call.contains(&b)
            || not_called_by.contains(&b)
    }

    /// Whether what this worker holds is out of reach: it cannot send, or is quarantined for being
    /// cut off or for a disk that crawls.
    pub fn is_out_of_reach(&self, now: Time, id: NodeId) -> bool {
        !self[id].can_send()
            || (now < self[id].health.quarantined_until && self.failing_links(now, id) >= 2)
            || now < self[id].health.written_off_until
    }
}

impl Cluster {
    /// Whether cuts keep what a worker holds from being copied until it has so many copies.
    pub fn is_marooned(&self, id: NodeId, copies: u8) -> bool {
        let (workers, now) = (&self.workers, self.now);
        let (mut reached, mut next, mut has_met_cut) = (SmallVec::from_buf([id]), 0, false);
        while let Some(&from) = reached.get(next) {
            if workers.cut_off_from(now, from).next().is_none() {
                return false;
            }
            for (to, _) in workers.schedulable(now) {
                if workers.are_cut_off(now, from, to) {
                    has_met_cut = true;
                } else if !reached.contains(&to) {
                    reached.push(to);
                    if self.spread(reached.iter().copied()).copies() >= copies.into() {
                        return false;
                    }
                }
            }
            next += 1;
        }
        has_met_cut
    }

    /// Gives a worker no new work for a while.
    pub fn quarantine(&mut self, worker: NodeId, why: &str) {
        let (now, WorkerInfo { name, health, .. }) = (self.now, &mut self.workers[worker]);
        if now < health.quarantined_until {
            return;
        }
        let earlier =
            if now - health.quarantined_until < CUT_OFF_FOR { health.quarantines } else { 0 };
        let span = FIRST_QUARANTINE * (1 << earlier.min(5));
        tracing::warn!(worker = name, why, ?span, "giving a worker no new work");
        (health.quarantined_until, health.quarantines) = (now + span, earlier + 1);
    }

    /// Another worker is to repeat a task of this one's. A night has several steps, and each would wait for it anew.
    pub fn note_straggler(&mut self, worker: NodeId) {
        let worker = &mut self.workers[worker];
        if worker.is_staying() && !worker.is_stopping {
            worker.health.straggler_until = self.now + SHUN_LATE_WORKER;
        }
    }

    /// A worker has left while a job counted on it.
    pub fn note_departure(&mut self, worker: NodeId) {
        let (now, health) = (self.now, &mut self.workers[worker].health);
        health.departures = health.recent_departures(now) + 1;
        (health.last_departure, health.has_dropped_work) = (now, true);
    }

    /// Takes up what was known of a worker that has joined. If it keeps leaving and others do not,
    /// they get the work that it has just dropped.
    pub(super) fn recall_health(&mut self, worker: NodeId) {
        if !self.workers[worker].has_full_reach() {
            self.reachability.suspect(worker);
        }
        self.survey_if_any_is_cut(worker);
        let (now, health) = (self.now, &mut self.workers[worker].health);
        let departures = health.recent_departures(now);
        let is_steadier = |(_, it): (_, &WorkerInfo)| {
            it.health.recent_departures(now) + UNSTEADY_DEPARTURES <= departures
        };
        if std::mem::take(&mut health.has_dropped_work)
            && self.workers.schedulable(now).any(is_steadier)
        {
            self.quarantine(worker, "it keeps leaving");
        }
    }

    /// For this long, jobs go on as if a worker whose disk crawls were out of reach.
    pub fn write_off(&mut self, worker: NodeId, span: Duration) {
        self.quarantine(worker, "its disk keeps holding transfers up");
        let health = &mut self.workers[worker].health;
        health.quarantined_until = health.quarantined_until.max(self.now + span);
        health.written_off_until = health.quarantined_until;
        self.table.node_left(self.now, worker);
    }

    /// Takes in a worker's failure. Returns whether the worker, or a copy on it, can no longer be
    /// counted on.
    pub fn note_failure(&mut self, worker: NodeId, failure: &Failure) -> bool {
        match failure {
            Failure::Disk(why) => self.quarantine(worker, why),
            Failure::LostBlob(blob) => {
                tracing::warn!(worker = self.workers[worker].name, %blob, "a copy is lost");
                self.replicas.note_damaged(*blob, worker);
                self.send(worker, FromLeader::AskAbout(*blob));
                self.replace_damaged(*blob);
            }
            Failure::Input(_)
            | Failure::Fatal(_)
            | Failure::Unreadable(_)
            | Failure::Deleted(_)
            | Failure::Outage(_) => {
                self.doubt_copies(worker);
                return false;
            }
            _ => return false,
        }
        true
    }

    /// The same for the outcome of a transfer.
    pub(super) fn note_outcome(&mut self, route: Route, outcome: &Outcome) -> bool {
        let (from, to, workers) = (route.from.node, route.to.node, &self.workers);
        // Transfers time out on a slow port too. Its reachability check tells if it is dead.
        let is_witness = |end| workers.is_worker(end) && workers[end].slow_port_rate().is_none();
        match outcome {
            Outcome::Unreachable if workers.cannot_call(from, to) => true,
            Outcome::Unreachable if from != to && is_witness(from) && is_witness(to) => {
                !self.is_trying([from, to]) && self.note_given_up(from, to)
            }
            Outcome::Stored if workers.is_worker(from) => {
                self.workers[from].health.given_up.remove(&to);
                false
            }
            Outcome::Failed(end, why) if workers.is_worker(*end) => self.note_failure(*end, why),
            _ => false,
        }
    }

    /// Keeps two workers apart whose transfers fail though their calls do not, unless that may be a fluke. Says whether it does.
    fn note_given_up(&mut self, from: NodeId, to: NodeId) -> bool {
        let (now, are_apart) = (self.now, self.workers.are_cut_off(self.now, from, to));
        let given_up = self.workers[from].health.given_up.entry(to).or_default();
        given_up.transfers = given_up.transfers.saturating_add(1);
        if given_up.transfers <= self.links.flukes.level(now) {
            return false;
        }
        given_up.partings += u32::from(!are_apart);
        let until = now + CUT_OFF_FOR * (1 << given_up.partings.saturating_sub(1).min(3));
        self.note_cut_off(from, to, until);
        self.note_cut_off(to, from, until);
        true
    }

    /// A worker that is cut off from several others is the likely cause.
    fn note_cut_off(&mut self, worker: NodeId, other: NodeId, until: Time) {
        let others = self.workers.iter().filter(|(_, it)| it.up).count().saturating_sub(1);
        let cut_off = &mut self.workers[worker].health.cut_off;
        cut_off.retain(|_, until| *until > self.now);
        cut_off.insert(other, until);
        if cut_off.len() >= others.clamp(2, 3) {
            self.quarantine(worker, "other workers cannot reach it");
        }
    }

    pub(super) fn note_slow_sync(&mut self, worker: NodeId, took: Duration) {
        let health = &mut self.workers[worker].health;
        let before = health.slow_sync.replace((took, self.now));
        health.is_sync_stuck = before.is_some_and(|(before, _)| took > before);
    }

    /// Adds to what is known of a worker's reads, and judges them once they say enough.
    pub(super) fn note_reads(&mut self, worker: NodeId, more: Reads) {
        let fast_bytes = self.slow_read_rate(worker) * READ_WINDOW.as_secs_f64();
        let WorkerHealth { reads, read_rate, .. } = &mut self.workers[worker].health;
        reads.bytes = reads.bytes.saturating_add(more.bytes);
        reads.waited = reads.waited.saturating_add(more.waited);
        if reads.waited >= READ_WINDOW || reads.bytes as f64 >= fast_bytes {
            *read_rate = Some((rate_of(std::mem::take(reads)), self.now));
        }
    }

    /// A disk that is read faster than this does not hold a transfer up for long.
    fn slow_read_rate(&self, worker: NodeId) -> f64 {
        self.topology().port_rate(self.workers[worker].port) as f64 / SLOW_PORT_FACTOR
    }

    /// Whether its disk was far slower than its port when it was last judged, whatever the others' are.
    pub(super) fn reads_slowly(&self, worker: NodeId) -> bool {
        let read_rate = self.workers[worker].health.read_rate;
        read_rate.is_some_and(|(rate, _)| rate < self.slow_read_rate(worker))
    }

    /// What to tell users of a worker. A job goes round a disk on which a transfer has stalled, and can
    /// end before that disk has been judged in any other way.
    pub fn symptom_of(&self, worker: NodeId) -> Option<Symptom> {
        self.workers[worker].symptom().or(self.table.stalled().get(&worker).map(|it| it.symptom))
    }

    /// Brings every worker's symptom up to date. Returns those whose kind of symptom has changed.
    pub fn review_health(&mut self) -> Vec<NodeId> {
        // A send that waits while the worker maps may only be queued behind the map's reads.
        for (worker, reads) in self.table.take_reads() {
            if self.workers[worker].mapping == 0 {
                self.note_reads(worker, reads);
            }
        }
        let now = self.now;
        let sync_time = |it: &WorkerHealth| {
            let report = it.slow_sync.filter(|(_, said)| now - *said < SYNC_REPORT_LASTS);
            report.map_or(Duration::ZERO, |(took, _)| took)
        };
        let read_rate = |it: &WorkerHealth| {
            it.read_rate.map(|(rate, _)| rate).or((it.reads.bytes > 0).then(|| rate_of(it.reads)))
        };
        let up = || self.workers.iter().filter(|(_, it)| it.up).map(|(_, it)| &it.health);
        let usual_sync = lower_median(up().map(sync_time).collect()).unwrap_or_default();
        let usual_rate = lower_median(up().filter_map(read_rate).map(|it| it as u64).collect());
        let slow_sync = SLOW_SYNC.max(usual_sync.saturating_mul(SLOW_DISK_FACTOR));
        let slow_rate = usual_rate.unwrap_or(0) as f64 / f64::from(SLOW_DISK_FACTOR);

        let mut changed = Vec::new();
        for id in self.workers.ids() {
            let slow_rate = slow_rate.min(self.slow_read_rate(id));
            let WorkerInfo { up: true, name, port, health, .. } = &mut self.workers[id] else {
                continue;
            };
            let slow_port = self.table.slow_rate(now, *port).map(|rate| Symptom::SlowPort { rate });
            let slow_reads = (health.read_rate)
                .filter(|(rate, judged)| *rate < slow_rate && now - *judged < VERDICT_LASTS)
                .map(|(rate, _)| Symptom::SlowReads { rate: rate as u64 });
            let took = sync_time(health);
            // A disk whose sync is still stuck has not recovered just because the others stall too.
            let was_slow = matches!(health.symptom, Some(Symptom::SlowSync { .. }));
            let limit = if was_slow && health.is_sync_stuck { SLOW_SYNC } else { slow_sync };
            let slow_sync =
                (took >= limit).then_some(Symptom::SlowSync { seconds: took.as_secs() });
            let symptom = slow_port.or(slow_reads).or(slow_sync);
            if symptom.as_ref().map(discriminant) != health.symptom.as_ref().map(discriminant) {
                match symptom {
                    Some(symptom) => tracing::warn!(worker = name, %symptom, "it is sick"),
                    None => tracing::info!(worker = name, "it is no longer taken for sick"),
                }
                changed.push(id);
            }
            health.symptom = symptom;
        }
        changed
    }
}

fn rate_of(reads: Reads) -> f64 {
    reads.bytes as f64 / reads.waited.as_secs_f64().max(1e-6)
}

fn lower_median<T: Ord + Copy>(mut values: Vec<T>) -> Option<T> {
    values.sort_unstable();
    values.get(values.len().checked_sub(1)? / 2).copied()
}
