//! What all stages of a job share, and their one way to act on the cluster.

use super::base::Base;
use super::blame::Faults;
use super::commit::VerifiedOutput;
use super::crew::Crew;
use super::goal::Goal;
use super::policy::speculation;
use super::report::trace::Trace;
use super::waits::{Absentees, Need, Waits};
use crate::cluster::Cluster;
use sluice_plan::StagedLoad;
use sluice_protocol::*;
use sluice_slots::{Flow, NodeId};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// The state of a job that belongs to no one stage.
pub(super) struct JobCore {
    pub id: JobId,
    pub spec: Arc<JobSpec>,
    pub program: Arc<Program>,
    pub goal: Goal,
    pub phase: Phase,
    /// When this leader took the job up, and how long after its submission that was.
    pub started: Time,
    pub queued_for: Duration,
    /// Whether an earlier leader may have worked on it.
    pub is_inherited: bool,
    pub plan: Option<Arc<JobPlan>>,
    /// The output that its plan builds on, unless that has been given up.
    pub base: Option<Arc<Base>>,
    /// What its stages were expected to do, if this leader chose them.
    pub expected: Option<StagedLoad>,
    /// The workers that have been told of the job in their present sessions.
    pub workers: BTreeMap<NodeId, JobWorker>,
    pub rank: Rank,
    pub crew: Crew,
    /// When to go over every task, because something out of the ordinary has happened.
    pub reconcile_at: Option<Time>,
    /// How many sources have been given to stage maps during the present event.
    pub sources_started: usize,
    /// The segments whose transfers it has asked for in the present step.
    pub segments_queued: usize,
    pub waits: Waits,
    pub absentees: Absentees,
    pub faults: Faults,
    /// What this leader has heard from its tasks.
    pub warnings: sluice_protocol::TaskWarnings,
    pub trace: Trace,
    /// Whether this leader has told the audit log that the job reads its files.
    pub is_audited: bool,
}

pub(super) enum Phase {
    /// This leader is new or has had a long lapse, and has yet to hear what the workers have done.
    Recovering,
    Running,
    /// Nobody waits for it, so it stands still while others run.
    Yielding,
    /// Its end is decided, and will be proposed when the present event has been handled.
    Concluded(Conclusion),
    /// Its end is proposed.
    Ending,
}

pub(super) enum Conclusion {
    Commit(VerifiedOutput),
    Fail(String),
}

pub(super) struct JobWorker {
    /// When it was told of the job, and when it was last told to flush.
    pub joined: Time,
    pub last_flush: Option<Time>,
    /// The wave in which its latest split begins.
    pub wave: Wave,
    /// Whether one of its tasks timed out, and it has finished none since.
    pub seems_hung: bool,
    /// When it last said that its long tasks are making progress.
    pub last_progress: Time,
}

/// How a job compares with the others that run, as the fair-share policy last found.
#[derive(Clone, Copy, Default)]
pub(super) struct Rank {
    /// The speed of an average thread, and how long one would take over what is not yet mapped.
    pub thread_speed: f64,
    pub work_s: f64,
    /// Whether it is so small that it goes ahead of its turn.
    pub is_expedited: bool,
}

impl JobCore {
    pub fn flow(&self) -> Flow {
        Flow::Job(self.id)
    }

    /// The number by which its user knows it.
    pub fn users_job(&self) -> JobId {
        self.goal.sponsor().unwrap_or(self.id)
    }

    /// Under which its log lines go.
    pub fn span(&self) -> tracing::Span {
        match self.goal.is_background() || self.goal.is_ahead() {
            false => tracing::info_span!(parent: None, "job", job = self.users_job().0),
            true => tracing::info_span!(parent: None, "upkeep"),
        }
    }

    pub fn kind(&self) -> &str {
        &self.program.kind
    }

    pub fn is_staged(&self) -> bool {
        self.plan.as_ref().is_some_and(|plan| plan.is_staged())
    }

    /// Whether any wave has stage maps.
    pub fn has_stage_maps(&self) -> bool {
        self.plan.as_ref().is_some_and(|plan| plan.has_stage_maps(plan.all_waves() - 1))
    }

    /// The planned waves, and that of each division.
    pub fn all_waves(&self) -> Range<Wave> {
        0..self.plan.as_ref().map_or(1, |plan| plan.all_waves())
    }

    /// The number of planned waves, which is one until the plan is known.
    pub fn waves(&self) -> u32 {
        self.plan.as_ref().map_or(1, |plan| plan.waves)
    }

    /// The wave that is expected after this part of the input.
    pub fn wave_at(&self, position: f64) -> Wave {
        self.plan.as_ref().map_or(0, |plan| plan.wave_at(position))
    }

    pub fn seems_hung(&self, worker: NodeId) -> bool {
        self.workers.get(&worker).is_some_and(|it| it.seems_hung)
    }

    /// Whether to start new work.
    pub fn is_running(&self) -> bool {
        matches!(self.phase, Phase::Running)
    }

    pub fn is_over(&self) -> bool {
        matches!(self.phase, Phase::Concluded(_) | Phase::Ending)
    }

    /// Seconds since the submission.
    pub fn elapsed_s(&self, now: Time) -> f64 {
        (now - self.started + self.queued_for).as_secs_f64()
    }

    pub fn reconcile_by(&mut self, time: Time) {
        self.reconcile_at = Some(self.reconcile_at.map_or(time, |earlier| earlier.min(time)));
    }

    /// Decides the job's end, unless that is decided already.
    pub fn conclude(&mut self, conclusion: Conclusion) {
        if !self.is_over() {
            self.phase = Phase::Concluded(conclusion);
        }
    }

    pub fn fail(&mut self, reason: String) {
        self.conclude(Conclusion::Fail(reason));
    }
}

/// What a stage is given while it handles an event.
pub(super) struct Context<'a> {
    pub job: &'a mut JobCore,
    pub cluster: &'a mut Cluster,
}

impl Context<'_> {
    pub fn now(&self) -> Time {
        self.cluster.now()
    }

    pub fn elapsed_s(&self) -> f64 {
        self.job.elapsed_s(self.now())
    }

    pub fn reconcile_in(&mut self, delay: Duration) {
        self.job.reconcile_by(self.cluster.now() + delay);
    }

    /// Whether a reduce or a stage task that began at this time should be tried elsewhere.
    ///
    /// The usual timeout grows with the job's age. It does not for a worker that already seems hung
    /// while another does not, or each stage would wait five times as long as the one before.
    pub fn has_timed_out(&self, worker: NodeId, began: Time) -> bool {
        let (job, cluster) = (&*self.job, &*self.cluster);
        let mut others = cluster.workers().schedulable_for(cluster.now(), &job.program);
        speculation::has_timed_out(job, cluster, worker, began)
            || (speculation::is_silent(job, cluster, worker, began)
                && job.seems_hung(worker)
                && others.any(|(id, _)| !job.seems_hung(id)))
    }

    /// Whether the job has to do without what a worker has made.
    pub fn is_out_of_reach(&self, worker: NodeId) -> bool {
        self.cluster.workers().is_out_of_reach(self.now(), worker) || self.job.crew.shuns(worker)
    }

    /// A worker has not ended a task in far more than its time, so others get its work.
    pub fn note_hang(&mut self, worker: NodeId, why: &str) {
        self.cluster.quarantine(worker, why);
        self.set_seems_hung(worker, true);
    }

    pub fn set_seems_hung(&mut self, worker: NodeId, seems_hung: bool) {
        self.job.workers.entry(worker).and_modify(|it| it.seems_hung = seems_hung);
    }

    /// Tells a worker of the job and its plan, unless it has been told.
    pub fn enlist(&mut self, worker: NodeId) {
        let (job, cluster) = (&mut *self.job, &mut *self.cluster);
        job.workers.entry(worker).or_insert_with(|| {
            cluster.send(worker, FromLeader::Open(job.id, job.program.clone()));
            if let Some(plan) = &job.plan {
                cluster.send(worker, FromLeader::Plan(job.id, plan.clone()));
            }
            JobWorker {
                joined: cluster.now(),
                last_flush: None,
                wave: 0,
                seems_hung: false,
                last_progress: cluster.now(),
            }
        });
    }

    /// Asks for a transfer on the job's behalf.
    pub fn transfer(&mut self, purpose: Purpose, from: NodeId, to: NodeId, item: Item) {
        self.cluster.want(self.job.flow(), purpose, from, to, item);
    }

    /// Gives up what earlier jobs have stored, if the job can do without it.
    pub fn do_without_stored(&mut self, why: impl std::fmt::Display) {
        match self.job.goal.is_dispensable() {
            true => self.job.fail(why.to_string()),
            false => self.give_up_base(why),
        }
    }

    /// A store's blobs are far larger than the parts of an ordinary job, which may therefore still fit. A step that is ahead of
    /// its night writes none, and goes on while three quarters of the workers can map. If more disks fill, its files would
    /// gather on the last to do so, which would then have to hash them all.
    pub fn note_lack_of_room(&mut self, why: &str) {
        let up = || self.cluster.workers().iter().filter(|(_, worker)| worker.up);
        let are_few_unable = || {
            let unable = up().filter(|(_, worker)| !worker.can_work(self.now())).count();
            unable <= up().count().div_ceil(4)
        };
        if self.job.goal.is_dispensable() && !(self.job.goal.is_ahead() && are_few_unable()) {
            self.job.fail(why.into());
        }
    }

    /// Notes what holds the job up.
    pub fn wait_for(&mut self, need: Need, reason: String) {
        self.job.waits.report(need, reason, None, self.cluster.now());
    }

    /// Adds a fault to the job's history.
    pub fn trace_fault(&mut self, worker: NodeId, what: impl std::fmt::Display) {
        let at_s = self.elapsed_s();
        self.job.trace.fault(at_s, &self.cluster.workers()[worker].name, what);
    }
}
