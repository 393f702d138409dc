//! Jobs that run on a [cohort store](sluice_protocol::CohortSpec), and the work that keeps stores in order.
//!
//! Both are made of [steps](super::goal::Step): appends, versions and merges. A step runs like any job,
//! under a number of its own that no user sees. It never changes what it was begun with. If that no longer
//! fits the store, it is stopped, and another is begun.
//!
//! | module | decides |
//! |---|---|
//! | [`choice`] | whether a user's job runs on a store |
//! | [`night`] | the next step of such a job |
//! | [`set_aside`] | what becomes of the new files that are bad |
//! | [`deletions`] | which files have been deleted from shared storage |
//! | [`rewritten`] | whether the files that it does not read are still those that the store has |
//! | [`other_copies`] | the same of the copies that a job without a store does not read |
//! | [`beginnings`] | which of those are merely unfinished |
//! | [`inquiry`] | who is asked about each of those, and when |
//! | [`verdicts`] | what their answers mean |
//! | [`staying`] | whether it can leave a store that has failed it |
//! | [`ahead`] | how long an adoption's files are mapped before their night, and whether that takes them over |
//! | [`upkeep`] | the next step that nobody waits for: filling, moving the head, merging and erasing |
//! | [`merging`] | which batches are merged |
//! | [`indexing`] | which layer of the index is made |
//! | [`old_versions`] | which versions do without their sums, and when those are made again |
//! | [`stacking`] | which earlier summaries stay under a new version's |
//! | [`steps`] | what each step is begun with |
//! | [`thin`] | whether a round has so little for each worker that its transfers must be made longer |
//!
//! Only a step's commit is replicated, and the catalog checks that when it is applied. A new leader has the
//! workers drop the steps of the old one, and goes on from the store as it is. That costs a few rounds of
//! files at most, whose runs the workers have usually kept.
//!
//! Only one job appends to a store at a time, so that no file is shuffled twice.

mod ahead;
mod beginnings;
pub(super) mod choice;
mod deletions;
mod indexing;
mod inquiry;
mod night;
mod old_versions;
mod other_copies;
mod rewritten;
mod set_aside;
mod stacking;
mod staying;
mod steps;
mod thin;
mod upkeep;
mod verdicts;

pub(super) use deletions::Deletions;
pub(super) use night::complete_report;
pub(crate) use old_versions::files_to_keep;
pub(super) use other_copies::OtherCopies;
pub(super) use rewritten::has_files_to_check;
pub(super) use steps::suppose;
pub(super) use upkeep::is_merge_due;

use super::context::{Conclusion, Phase};
use super::goal::{Goal, NewIndex, Sponsor, Step};
use super::{RunningJob, report};
use crate::cluster::Cluster;
use night::{Next, Night};
use sluice_catalog::cohort::{StoreChange, StoreId};
use sluice_catalog::{Change, JobRecord};
use sluice_plan::Ledger;
use sluice_protocol::{JobId, JobReport, JobTrace, Refusal, Review, Time};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use upkeep::Upkeep;

/// All that run, steps and ordinary jobs alike.
type Running = BTreeMap<JobId, RunningJob>;

#[derive(Default)]
pub(super) struct Cohorts {
    nights: BTreeMap<JobId, Night>,
    pub upkeep: Upkeep,
    ahead: ahead::StepsAhead,
    /// The steps whose changes to a store are on their way into the log. Each keeps its blobs until then.
    committing: Vec<(JobId, Arc<StoreChange>)>,
    /// The night whose append was committed last, or has just been reviewed. No night with other labels may undo that before it goes on.
    goes_first: Option<JobId>,
    /// Whether something has happened that may let a step begin.
    pub is_due: bool,
    /// When to look next for steps that no longer fit their stores.
    review_at: Time,
    /// The jobs that are to go on without a store, each with why and with the account of its time.
    pub turned_away: Vec<(JobId, String, Ledger)>,
}

impl Cohorts {
    /// The users' jobs that run on stores.
    pub fn nights(&self) -> impl Iterator<Item = JobId> + Clone {
        self.nights.keys().copied()
    }

    /// Takes a user's job up, unless it is [turned away](Cohorts::turned_away) at once.
    pub fn begin(
        &mut self,
        cluster: &mut Cluster,
        running: &mut Running,
        job: JobId,
        record: &JobRecord,
        is_inherited: bool,
    ) {
        self.nights.insert(job, Night::new(cluster, job, record, is_inherited));
        self.advance_night(cluster, running, job);
    }

    /// What a night waits for, and its report.
    pub fn progress(
        &self,
        cluster: &Cluster,
        running: &Running,
        job: JobId,
    ) -> Option<(Option<String>, JobReport)> {
        Some(self.nights.get(&job)?.progress(cluster, step_of(running, job)))
    }

    /// The history of a night that is between two steps.
    pub fn charts(&self, job: JobId) -> Option<Arc<JobTrace>> {
        self.nights.get(&job)?.charts()
    }

    /// Commits the steps that are done, and begins those that are due. Says whether it has begun any.
    pub fn advance(&mut self, cluster: &mut Cluster, running: &mut Running) -> bool {
        let has_begun = self.ahead.advance(cluster, running);
        let is_done = |job: &RunningJob| {
            matches!(job.core.phase, Phase::Concluded(_))
                || misfits(&job.core.goal).is_some()
                || !job.core.goal.indivisible_files().is_empty()
                || job.core.goal.index().is_some_and(NewIndex::is_too_narrow)
        };
        for id in steps_where(running, |_, job| is_done(job)) {
            self.conclude(cluster, running, id);
        }
        if !std::mem::take(&mut self.is_due) {
            return has_begun;
        }
        if cluster.now() >= self.review_at {
            self.review_at = cluster.now() + Duration::from_secs(1);
            let is_outdated = |step: &Step, job: &RunningJob| {
                let night = job.core.goal.night().and_then(|night| self.nights.get(&night));
                steps::is_outdated(cluster, step, job)
                    || night.is_some_and(|night| night.has_better_step(cluster, step))
            };
            for id in steps_where(running, is_outdated) {
                self.close(cluster, running, id);
            }
        }
        let newest = running.keys().next_back().copied();
        for job in Vec::from_iter(self.goes_first.take().into_iter().chain(self.nights())) {
            self.advance_night(cluster, running, job);
        }
        self.upkeep.advance(cluster, running, !self.nights.is_empty());
        has_begun || running.keys().next_back().copied() > newest
    }

    fn advance_night(&mut self, cluster: &mut Cluster, running: &mut Running, job: JobId) {
        let Some(night) = self.nights.get_mut(&job) else { return };
        night.review_stay(cluster);
        night.check_stamps(cluster);
        while step_of(running, job).is_none() {
            match night.advance(cluster, running) {
                Next::Wait => return night.note_wait(cluster),
                Next::Run(step) => _ = running.insert(step.core.id, *step),
                Next::TakeOver(id, files) => {
                    let step = running.get_mut(&id).expect("the night has just found it");
                    night.take_over(cluster, step, files);
                }
                Next::Displace(id) => {
                    running.remove(&id).into_iter().for_each(|fill| fill.close(cluster))
                }
                Next::DoWithout(why) => {
                    let ledger = self.nights.remove(&job).map(Night::into_ledger);
                    return self.turned_away.extend(ledger.map(|ledger| (job, why, ledger)));
                }
            }
        }
        if let Some(round) = night.next_round(cluster, running) {
            running.insert(round.core.id, round);
        }
        cluster.rank_flows(steps_of(running, job).map(|step| step.core.id));
    }

    fn conclude(&mut self, cluster: &mut Cluster, running: &mut Running, id: JobId) {
        let Some(job) = running.get_mut(&id) else { return };
        let _span = job.span.clone().entered();
        let phase = std::mem::replace(&mut job.core.phase, Phase::Ending);
        let Some(step) = job.core.goal.step() else { return };
        let mut night = job.core.goal.night().and_then(|night| self.nights.get_mut(&night));
        if matches!(phase, Phase::Concluded(Conclusion::Fail(_)))
            && night.as_mut().is_some_and(|night| night.goes_on_after(cluster, job))
        {
            return self.close(cluster, running, id);
        }
        match (phase, night) {
            (Phase::Concluded(Conclusion::Commit(output)), night) => {
                let reuse =
                    night.as_ref().map_or(sluice_protocol::Reuse::All, |night| night.reuse());
                return match (step.commit(output, &job.stages.map, reuse), night) {
                    (StoreChange::Head(version), Some(night)) => {
                        // A holder may have come since the step began. The night then takes its answer first.
                        match night.check_files(cluster, step.store, &version.members) {
                            Ok(true) => night.commit(cluster, job, step.store, version),
                            Ok(false) | Err(_) => self.close(cluster, running, id),
                        }
                    }
                    (change, _) => {
                        let change = Arc::new(change);
                        self.committing.push((id, change.clone()));
                        cluster.propose(Change::Store(step.store, change), None);
                    }
                };
            }
            (Phase::Concluded(Conclusion::Fail(reason)), Some(night)) if !night.is_optional() => {
                if !night.fall_back_on_holders(cluster) {
                    return night.fail(cluster, Some(job), reason);
                }
            }
            (Phase::Concluded(Conclusion::Fail(reason)), night) => {
                tracing::warn!(reason, "a step on the cohort store has failed");
                match night {
                    Some(night) => night.note_failure(cluster, reason),
                    None if let Sponsor::Export(job) = step.sponsor => {
                        self.upkeep.old_versions.note_failure(cluster, job, reason)
                    }
                    None => self.upkeep.note_failure(cluster, step),
                }
            }
            (_, Some(night)) => {
                night.note_misfits(cluster, misfits(&job.core.goal));
                self.goes_first =
                    self.goes_first.or(job.core.goal.night().filter(|_| step.follows_own_batch()));
            }
            (_, None) if let Some(review) = misfits(&job.core.goal) => {
                self.upkeep.note_misfits(cluster, step, review)
            }
            (_, None) => match job.core.goal.indivisible_files() {
                files if files.is_empty() => self.upkeep.note_failure(cluster, step),
                files => cluster.propose(StoreChange::Indivisible(files).of(step.store), None),
            },
        }
        self.close(cluster, running, id);
    }

    /// Ends a step, and leaves to its night what that must know of it.
    fn close(&mut self, cluster: &mut Cluster, running: &mut Running, id: JobId) {
        let Some(step) = running.remove(&id) else { return };
        self.is_due = true;
        match step.core.goal.night().and_then(|night| self.nights.get_mut(&night)) {
            Some(night) => night.end_step(cluster, step, running),
            None => step.close(cluster),
        }
    }

    /// Follows a change that the catalog has made or refused.
    pub fn applied(
        &mut self,
        cluster: &mut Cluster,
        running: &mut Running,
        change: &Change,
        verdict: &Result<(), Refusal>,
    ) {
        self.upkeep.follow(cluster, running, change);
        if let Change::Store(..) | Change::Remove(_) | Change::Expire(_) = change {
            (self.is_due, self.review_at) = (true, Time(0));
        }
        let Change::Store(_, change) = change else { return };
        let Some(at) = self.committing.iter().position(|(_, own)| own == change) else { return };
        let (id, _) = self.committing.remove(at);
        let Some((job, step)) = running.get(&id).and_then(|job| Some((job, job.core.goal.step()?)))
        else {
            return;
        };
        if let Err(refusal) = verdict {
            tracing::warn!(%refusal, "a step on the cohort store came too late");
        }
        match (verdict, job.core.goal.night()) {
            (Ok(()), Some(night)) => self.goes_first = Some(night),
            (Err(_), Some(night)) => {
                self.nights.get_mut(&night).into_iter().for_each(Night::note_setback)
            }
            (Ok(()), None) => self.upkeep.note_success(step, &report::report(job, cluster)),
            (Err(_), None) => self.upkeep.note_failure(cluster, step),
        }
        self.close(cluster, running, id);
    }

    /// A user's job has ended. If it was a night, returns the step that ends with it, and closes any others.
    pub fn end(
        &mut self,
        cluster: &mut Cluster,
        running: &mut Running,
        job: JobId,
    ) -> Option<RunningJob> {
        self.nights.remove(&job)?;
        let ends = |id: &JobId, step: &mut RunningJob| {
            step.core.goal.night() == Some(job)
                && self.committing.iter().all(|(other, _)| other != id)
        };
        let mut steps = running.extract_if(.., ends).map(|(_, step)| step);
        let first = steps.next();
        steps.for_each(|step| step.close(cluster));
        first
    }
}

/// The step that a night is at. It has the night's trace.
pub(super) fn step_of(running: &Running, night: JobId) -> Option<&RunningJob> {
    steps_of(running, night).next()
}

/// That one, and then the rounds that have begun beside it.
fn steps_of(running: &Running, night: JobId) -> impl Iterator<Item = &RunningJob> + Clone {
    running.values().filter(move |job| job.core.goal.night() == Some(night))
}

/// The chosen steps, among those whose end has yet to be proposed.
fn steps_where(running: &Running, is_chosen: impl Fn(&Step, &RunningJob) -> bool) -> Vec<JobId> {
    let open = running.values().filter(|job| !matches!(job.core.phase, Phase::Ending));
    let chosen = open.filter(|job| job.core.goal.step().is_some_and(|step| is_chosen(step, job)));
    chosen.map(|job| job.core.id).collect()
}

fn append_to(running: &Running, store: StoreId) -> Option<&RunningJob> {
    let appends = |step: &Step| step.store == store && step.appends();
    running.values().find(|job| job.core.goal.step().is_some_and(appends))
}

/// A review that has found members which the version cannot have as they are.
fn misfits(goal: &Goal) -> Option<&Review> {
    let review = goal.version()?.review.as_ref();
    review.filter(|review| matches!(review, Review::Relabelled { .. } | Review::Doubtful(_)))
}
