//! What holds a job up, and for how long it has.
//!
//! Each need has a clock of its own, which stops when the need is met or the job gets further than it
//! ever was. A job gives up only when one of them has run for the whole of `--input-timeout`.
//!
//! A task may take longer than that. So one that has long been running without a failure gives the job a
//! *respite*, after which the clocks begin again.

use crate::tuning::*;
use sluice_protocol::{Lack, Partition, Time};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Those that come first are the likeliest to be the cause of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    /// A worker that can run the job and read its input.
    Worker,
    /// A file that the job's code needs.
    Attachment,
    /// A worker that has a range of a cohort store.
    Range,
    /// Room for a further copy of a part, or of a block that has to be relayed.
    Room,
    // Steps that keep failing through no fault of the job. Each need is met when its step succeeds.
    Map,
    Flush,
    Partition(Partition),
    Copy,
    /// A living copy of some input.
    Input,
}

impl Need {
    /// What the account of a job's time calls a wait for it.
    fn lack(self) -> Lack {
        match self {
            Need::Worker => Lack::Worker,
            Need::Attachment => Lack::Attachments,
            Need::Range | Need::Input => Lack::Holder,
            Need::Room => Lack::Room,
            Need::Map | Need::Flush | Need::Partition(_) | Need::Copy => Lack::Success,
        }
    }

    /// Whether it is known only from the failures of tasks and transfers.
    fn is_of_tasks(self) -> bool {
        matches!(self, Need::Attachment | Need::Map | Need::Flush | Need::Partition(_) | Need::Copy)
    }
}

struct Wait {
    reason: String,
    since: Time,
    /// When the need was last found to be unmet, and how often it has been.
    reported: Time,
    reports: u32,
    /// The workers on which the step has failed.
    failed_on: BTreeSet<NodeId>,
    /// Whether it has a respite, and how many have ended.
    has_respite: bool,
    relapses: u32,
    /// Tasks that overlap never let a respite end. So this counts the tasks that have failed during
    /// one, each of which began after the one before had failed, and says when the last did.
    failed_in_turn: (u32, Time),
}

impl Wait {
    /// Whether the job goes on elsewhere, given the workers that are running its tasks.
    fn is_worked_around(&self, need: Need, busy: &BTreeSet<NodeId>) -> bool {
        self.has_respite || need.is_of_tasks() && !busy.is_subset(&self.failed_on)
    }
}

#[derive(Default)]
pub(super) struct Waits {
    all: BTreeMap<Need, Wait>,
    /// Since when each worker has been running tasks of which none has ended.
    working: BTreeMap<NodeId, Time>,
    /// The last of those to end a task since the last review. It may yet be reported to have failed.
    just_ended: Option<(NodeId, Time)>,
}

impl Waits {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn report(&mut self, need: Need, reason: String, failed_on: Option<NodeId>, now: Time) {
        if self.is_empty() {
            self.working.clear();
        }
        let ended = self.just_ended.take().filter(|(worker, _)| Some(*worker) == failed_on);
        let began = ended.map(|(_, began)| began);
        failed_on.into_iter().for_each(|worker| _ = self.working.remove(&worker));
        let wait = self.all.entry(need).or_insert_with(|| {
            let (reason, failed_on, reports, has_respite, relapses) = Default::default();
            let (since, reported, failed_in_turn) = (now, now, (0, now));
            Wait {
                reason,
                since,
                reported,
                reports,
                failed_on,
                has_respite,
                relapses,
                failed_in_turn,
            }
        });
        let (count, last) = wait.failed_in_turn;
        if wait.has_respite && began.is_some_and(|began| began >= last && now - began > MIN_RESPITE)
        {
            wait.failed_in_turn = (count + 1, now);
        }
        (wait.reason, wait.reported, wait.reports) = (reason, now, wait.reports.saturating_add(1));
        wait.failed_on.extend(failed_on);
    }

    pub fn end(&mut self, need: Need) {
        self.all.remove(&need);
    }

    pub fn task_ended(&mut self, worker: NodeId) {
        self.just_ended = self.working.remove_entry(&worker);
    }

    /// Returns why the job should give up, if it should.
    pub fn review(
        &mut self,
        now: Time,
        timeout: Duration,
        busy: &BTreeSet<NodeId>,
    ) -> Option<String> {
        // These are reported again and again for as long as they hold.
        let lapses = |need: &Need| matches!(need, Need::Worker | Need::Range | Need::Room);
        self.all.retain(|need, wait| !lapses(need) || now - wait.reported < WAIT_LAPSES);
        self.just_ended = None;
        self.working.retain(|worker, _| busy.contains(worker));
        busy.iter().for_each(|worker| _ = self.working.entry(*worker).or_insert(now));
        let long = (timeout / 2).clamp(MIN_RESPITE, MAX_RESPITE);
        let is_going_on = self.working.values().any(|since| now - *since > long);
        for (need, wait) in &mut self.all {
            let is_believed = wait.relapses.max(wait.failed_in_turn.0) < MAX_RELAPSES;
            let has_respite = is_going_on && need.is_of_tasks() && is_believed;
            wait.relapses += u32::from(wait.has_respite && !has_respite);
            wait.has_respite = has_respite;
            if has_respite {
                wait.since = now;
            }
            if wait.is_worked_around(*need, busy) {
                // Only a later report can show that the work elsewhere has not helped.
                wait.reports = wait.reports.min(MIN_SETBACKS - 1);
            } else if wait.reported > wait.since + timeout && wait.reports >= MIN_SETBACKS {
                return Some(format!("gave up after {timeout:?} of {}", wait.reason));
            }
        }
        None
    }

    /// What the job waits for now.
    pub fn reason(&self, now: Time, busy: &BTreeSet<NodeId>) -> Option<(Lack, &String)> {
        let holds = |(need, wait): &(&Need, &Wait)| {
            let is_stale = **need == Need::Attachment && now - wait.reported >= WAIT_LAPSES;
            !is_stale && !wait.is_worked_around(**need, busy)
        };
        self.all.iter().find(holds).map(|(need, wait)| (need.lack(), &wait.reason))
    }
}

/// The workers that have left the job.
#[derive(Default)]
pub(super) struct Absentees {
    /// Those whose work it does not yet give to others, and until when.
    awaited: BTreeMap<NodeId, Time>,
    /// How often each has left.
    departures: BTreeMap<NodeId, u32>,
}

impl Absentees {
    /// A worker has left, and doing without it would cost so many seconds of a job that takes `span_s`.
    pub fn add(&mut self, worker: NodeId, cost_s: f64, span_s: f64, now: Time) {
        *self.departures.entry(worker).or_default() += 1;
        let patience_s = (cost_s * PATIENCE_PART).min(span_s * MAX_PATIENCE_PART_OF_JOB);
        let patience = Duration::try_from_secs_f64(patience_s).unwrap_or_default();
        if patience > RECONNECT_GRACE {
            tracing::debug!(node = worker.0, ?patience, "waiting for a worker that has left");
            self.awaited.insert(worker, now + patience.min(MAX_PATIENCE));
        }
    }

    pub fn departures(&self, worker: NodeId) -> u32 {
        self.departures.get(&worker).copied().unwrap_or(0)
    }

    pub fn contains(&self, worker: NodeId) -> bool {
        self.awaited.contains_key(&worker)
    }

    /// Says whether it was waited for.
    pub fn remove(&mut self, worker: NodeId) -> bool {
        self.awaited.remove(&worker).is_some()
    }

    /// Gives up on those whose time is over, and says whether there were any.
    pub fn expire(&mut self, now: Time) -> bool {
        self.awaited.extract_if(.., |_, until| *until <= now).count() > 0
    }
}
