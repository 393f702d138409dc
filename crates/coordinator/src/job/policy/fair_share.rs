//! Whose split a thread maps next.
//!
//! Analysts hold equal numbers of threads, but a job that is small beside the largest is
//! *expedited*: it goes ahead of its turn, the smallest first. Its work would be done during the
//! large job in any case, so doing it at once costs that job nothing. Nor does it wait for a
//! thread. On each worker one of its splits may *preempt* a split of a large job, which is paused
//! meanwhile.
//!
//! The time that an analyst gets in this way is a *debt*, which shrinks as the others have their
//! turns. It counts towards the size of the analyst's next job, so a stream of small jobs cannot
//! get more than a fair share for long.
//!
//! Sizes are estimates, and a split may never end. So where long splits have all of a worker's
//! threads, an analyst who is behind and has no split there gets one beside them.

use super::MapView;
use crate::cluster::Cluster;
use crate::cluster::workers::WorkerInfo;
use crate::job::context::{JobCore, Rank};
use crate::tuning::*;
use sluice_protocol::{JobId, Precedence, Split, Time};
use sluice_slots::NodeId;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// What each analyst has had ahead of their turn, in seconds of one thread.
#[derive(Default)]
pub(in crate::job) struct Debts {
    by_user: BTreeMap<String, f64>,
    updated: Time,
}

impl Debts {
    /// Adds to the debts of those who were expedited, and takes from every debt what each of the
    /// other analysts got meanwhile.
    pub fn update(&mut self, cluster: &Cluster, jobs: &[MapView]) {
        let span_s =
            (cluster.now() - std::mem::replace(&mut self.updated, cluster.now())).as_secs_f64();
        // A preempted split holds its thread, but gets nothing from it.
        let preempted = cluster.workers().iter().filter(|(_, it)| it.mapping > it.threads).count();
        let (mut others, mut others_s) = (BTreeSet::new(), -(preempted as f64) * span_s);
        for MapView { job, attempts, .. } in jobs.iter().filter(|it| it.attempts.running() > 0) {
            let used_s = f64::from(attempts.running()) * span_s;
            if job.rank.is_expedited {
                *self.by_user.entry(job.spec.user.clone()).or_default() += used_s;
            } else {
                others.insert(&job.spec.user);
                others_s += used_s;
            }
        }
        self.by_user.retain(|user, debt_s| {
            // An analyst who takes ordinary turns as well pays nothing back.
            if !others.contains(user) {
                *debt_s -= others_s.max(0.0) / others.len().max(1) as f64;
            }
            *debt_s > 0.0 && !jobs.is_empty()
        });
    }
}

/// The rank of each job from now on.
pub(in crate::job) fn rank(jobs: &[MapView], debts: &Debts) -> Vec<Rank> {
    let mut speeds = BTreeMap::new();
    let mut ranks = Vec::from_iter(jobs.iter().map(|view| {
        let _suspect = view.job.suspect();
        let (workers, kind) = (view.cluster.workers(), view.job.kind());
        let judge = || (workers.thread_speed(kind), workers.has_timed(kind));
        let (thread_speed, is_timed) = *speeds.entry(kind).or_insert_with(judge);
        let left_s =
            view.input.bytes().saturating_sub(view.input.mapped_bytes()) as f64 / thread_speed;
        // A kind that was never timed may be far slower than the calibration, and shows it only by
        // not ending.
        let spent_s =
            if is_timed { 0.0 } else { f64::from(view.attempts.running()) * view.running_s() };
        Rank { thread_speed, work_s: left_s.max(spent_s), is_expedited: false }
    }));
    // A job that stands still matters only while it has threads to be preempted.
    let at_work = ranks
        .iter()
        .zip(jobs)
        .filter(|(_, view)| !view.job.goal.is_background() || view.attempts.running() > 0);
    let largest_s = at_work.map(|(rank, _)| rank.work_s).fold(0.0, f64::max);
    for (rank, MapView { job, .. }) in ranks.iter_mut().zip(jobs) {
        let debt_s = debts.by_user.get(&job.spec.user).unwrap_or(&0.0);
        let outranks = |other: &MapView| {
            other.job.spec.user == job.spec.user
                && other.job.spec.priority > job.spec.priority
                && other.shares.has_input()
        };
        rank.is_expedited =
            (debt_s + rank.work_s) * SMALL_JOB_RATIO < largest_s && !jobs.iter().any(outranks);
    }
    ranks
}

/// The job that a worker should be given a split of now, if any.
pub(in crate::job) fn next_job(cluster: &Cluster, jobs: &[MapView], id: NodeId) -> Option<JobId> {
    let worker = &cluster.workers()[id];
    let offers = |it: &&MapView| {
        let _suspect = it.job.suspect();
        it.job.is_running()
            && it.may_map(id)
            && it.strategy().next_group(*it, id).is_some()
            && cluster.has_attachments(id, &it.job.program)
    };
    let threads_of = |user: &str| -> u32 {
        jobs.iter().filter(|it| it.job.spec.user == user).map(|it| it.attempts.running()).sum()
    };
    let turn = |it: &&MapView| {
        (threads_of(&it.job.spec.user), Reverse(it.job.spec.priority), it.attempts.running())
    };
    let expedited = jobs.iter().filter(|it| it.job.rank.is_expedited).filter(offers);
    let smallest = expedited.min_by(|a, b| a.job.rank.work_s.total_cmp(&b.job.rank.work_s));
    let chosen = if worker.has_idle_thread() {
        smallest.or_else(|| jobs.iter().filter(offers).min_by_key(turn))
    } else {
        let preempting = smallest.filter(|small| {
            let may_preempt = |large: &MapView| {
                !large.job.rank.is_expedited
                    && small.job.rank.work_s * SMALL_JOB_RATIO < large.job.rank.work_s
                    && large.attempts.running_on(id) > 0
            };
            // Threads beyond the worker's own are those of a preempting split, or of its last gang.
            let is_here =
                |other: &MapView| other.job.rank.is_expedited && other.attempts.running_on(id) > 0;
            let is_preempted = worker.mapping > worker.threads && jobs.iter().any(is_here);
            !is_preempted
                && !worker.is_overbooked()
                && !is_slow_for(small.job, worker)
                && jobs.iter().any(may_preempt)
        });
        let is_shut_out = |waiting: &&MapView| {
            let (user, here) =
                (&waiting.job.spec.user, jobs.iter().filter(|it| it.attempts.running_on(id) > 0));
            here.clone().all(|it| it.job.spec.user != *user)
                && here.clone().any(|it| threads_of(&it.job.spec.user) > threads_of(user))
        };
        let has_only_long_splits = || {
            let attempts = jobs.iter().flat_map(|job| job.attempts.iter_running_on(id));
            let is_long = |began| cluster.now() - began > LONG_SPLIT;
            let long = attempts.filter(|attempt| attempt.mapping_since().is_some_and(is_long));
            long.map(|attempt| attempt.threads).sum::<u32>() >= worker.threads
        };
        let mut shut_out = jobs.iter().filter(is_shut_out).peekable();
        let is_due = shut_out.peek().is_some() && has_only_long_splits();
        shut_out.take_while(|_| is_due).filter(offers).min_by_key(turn).or(preempting)
    };
    chosen.map(|it| it.job.id)
}

/// How a split whose threads are already counted among a worker's stands to the worker's other splits.
pub(in crate::job) fn precedence(rank: Rank, worker: &WorkerInfo, threads: u32) -> Precedence {
    match rank.is_expedited {
        false => Precedence::Preemptible,
        true if worker.mapping >= worker.threads + threads => Precedence::Preempting,
        true => Precedence::NonPreemptible,
    }
}

/// Whether a worker is known to be much slower at a job than most.
pub(in crate::job) fn is_slow_for(job: &JobCore, worker: &WorkerInfo) -> bool {
    let least = SLOW_THREAD * job.rank.thread_speed * f64::from(worker.threads);
    worker.measured_speed(job.kind()).is_some_and(|speed| speed < least)
}

/// Whether a split's time should count towards its worker's speed. A preempting split may have
/// shared the disk with the last read of the one that it preempted, and if the speed rests on
/// longer splits, that would only mislead their job's plan.
pub(in crate::job) fn is_fair_measurement(view: &MapView, worker: NodeId, split: &Split) -> bool {
    let proven_bytes = view.cluster.workers()[worker].proven_bytes(view.job.kind());
    !view.job.rank.is_expedited || MAX_SPLIT_GROWTH * split.bytes() as f64 > proven_bytes
}
