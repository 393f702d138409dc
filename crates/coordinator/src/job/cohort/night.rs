//! A *night*: a user's job that runs on a cohort store.
//!
//! ```text
//! open the store ─► append a round of the files that lack a member ─► make the version ─► commit
//!                     ▲   while any are left │                             │
//!                     └──────────────────────┴──── some need other labels ─┘
//! ```
//!
//! Each step is chosen from the catalog as it then is, so it does not matter which job or which leader has
//! done the ones before. A round may begin [beside](Night::next_round) earlier ones. The user sees one job, whose report adds the steps up.

use super::rewritten::RewriteCheck;
use super::set_aside::SetAside;
use super::staying::FileSearch;
use super::steps::{self, Order};
use super::{Running, ahead, append_to, choice, steps_of};
use crate::cluster::Cluster;
use crate::data::{Grace, StampChecks};
use crate::job::goal::{Sponsor, Step, Work};
use crate::job::report::trace::Trace;
use crate::job::{RunningJob, report};
use crate::tuning::{
    MAX_BATCH_MEMBERS, MAX_ROUNDS_AT_ONCE, MAX_TRIES, MAX_UPKEEP_DELAY, ROOM_FOR_ROUNDS,
};
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_catalog::FileKeys;
use sluice_catalog::cohort::{
    Coverage, MemberKey, NewVersion, Store, StoreChange, StoreId, Version,
};
use sluice_catalog::duplicates::describe;
use sluice_catalog::limits::needs_store;
use sluice_catalog::{Change, Ending, JobRecord};
use sluice_plan::Ledger;
use sluice_protocol::{
    BaseReport, Cause, DataFile, JobId, JobReport, JobSpec, JobTrace, Lack, MAX_HEADER_BYTES,
    MemberId, Members, Refusal, Reread, Reuse, Review, StoreReport, TaskWarnings, Time,
    equal_inputs,
};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub(super) struct Night {
    job: JobId,
    spec: Arc<JobSpec>,
    /// When this leader took it up, and how long after its submission that was.
    started: Time,
    queued_for: Duration,
    state: State,
    is_optional: bool,
    /// The members that it replaces. Each serves other jobs until then, since its file may be gone.
    stale: Members,
    /// Those of them that need only other labels, and so are copied.
    renamed: Members,
    /// Those of them that a review has found of no use.
    unfit: Members,
    /// The [doubtful](Review::Doubtful) members whose files it has sought.
    doubted: Members,
    /// The members that its present append makes again only because they cannot be read.
    remade: Members,
    /// Whether that has failed, so that it waits for their holders after all.
    awaits_holders: bool,
    /// Whether some files were left for later when its last round began.
    has_more_rounds: bool,
    /// Begun with its first step, and awaited before its version.
    stamps: Option<StampChecks>,
    rewritten: RewriteCheck,
    set_aside: SetAside,
    /// Whether some file is only in the store, which it then uses however little else that has.
    has_archived_files: bool,
    /// Its search for the files for whose sake it [stays](super::staying), and how often it has stayed.
    stay: Option<Box<FileSearch>>,
    stays: u32,
    /// When it first waited for a disk that a worker does without.
    missed_disks_at: Option<Time>,
    /// How many of its steps were in vain.
    setbacks: u32,
    /// Why the last step that has failed did so.
    failure: Option<String>,
    /// What its steps have reported, and how much they have read.
    so_far: JobReport,
    read_files: u32,
    read_bytes: u64,
    warnings: TaskWarnings,
    /// Its history, which each step takes along.
    trace: Trace,
    /// The same as its last step has left it, for the time in which it has none.
    charts: Option<Arc<JobTrace>>,
}

/// What it does between two steps.
enum State {
    /// It is inherited, and the workers have yet to say what they hold.
    Recovering,
    Ready,
    /// It waits for this append, which is another job's.
    Behind(JobId),
    /// It needs a batch that only a failed disk can have.
    AwaitingDisks,
    /// It is to leave the store for this reason, unless some file is only there.
    Searching(String, Box<FileSearch>),
    /// It is to do without the store for this reason, unless a file that has a stand-in has been rewritten.
    Leaving(String),
    /// Its end is proposed.
    Ending,
}

pub(super) enum Next {
    Wait,
    Run(Box<RunningJob>),
    /// [Take over](Night::take_over) this step, which has mapped and shuffled these files.
    TakeOver(JobId, Vec<DataFile>),
    /// Stop this append, for which nobody waits.
    Displace(JobId),
    /// Go on as an ordinary job, for this reason.
    DoWithout(String),
}

impl Night {
    pub fn new(cluster: &Cluster, job: JobId, record: &JobRecord, is_inherited: bool) -> Night {
        let has_store =
            cluster.meta().store_for(&record.spec).is_some() || record.spec.changes.is_some();
        Night {
            job,
            spec: record.spec.clone(),
            started: cluster.now(),
            queued_for: Duration::from_millis(
                cluster.unix_ms().saturating_sub(record.submitted_unix_ms),
            ),
            state: if is_inherited && has_store { State::Recovering } else { State::Ready },
            is_optional: !needs_store(cluster.meta(), &record.spec),
            stale: Members::default(),
            renamed: Members::default(),
            unfit: Members::default(),
            doubted: Members::default(),
            remade: Members::default(),
            awaits_holders: false,
            has_more_rounds: false,
            stamps: None,
            rewritten: RewriteCheck::default(),
            set_aside: SetAside::default(),
            has_archived_files: false,
            stay: None,
            stays: 0,
            missed_disks_at: None,
            setbacks: 0,
            failure: None,
            so_far: JobReport::default(),
            read_files: 0,
            read_bytes: 0,
            warnings: TaskWarnings::default(),
            trace: Trace::new(is_inherited),
            charts: None,
        }
    }

    /// Whether it can do without the store.
    pub fn is_optional(&self) -> bool {
        self.is_optional
    }

    /// Whether it would rather do so than wait for the store.
    fn would_leave(&self) -> bool {
        self.is_optional && self.stay.is_none()
    }

    /// The members from which it can take nothing.
    fn useless(&self) -> Members {
        self.stale.difference(&self.renamed)
    }

    /// Ends its stay, if all of its files have been found.
    pub fn review_stay(&mut self, cluster: &mut Cluster) {
        let useless = self.useless();
        self.stay.take_if(|search| {
            search.must_stay(cluster, self.job, &self.spec, &useless) == Some(false)
        });
    }

    /// Has the old files looked at beside its steps. Says whether no answer is awaited.
    pub fn check_stamps(&mut self, cluster: &mut Cluster) -> bool {
        self.stamps.as_mut().is_none_or(|stamps| stamps.advance(cluster))
    }

    /// Whether the files of these members have been looked at. Fails if one has been rewritten.
    pub fn check_files(
        &mut self,
        cluster: &mut Cluster,
        store: StoreId,
        members: &Members,
    ) -> Result<bool, Refusal> {
        if !self.check_stamps(cluster) {
            return Ok(false);
        }
        cluster.meta().check_copies_agree(Some(self.job), &self.spec)?;
        let stamps = self.stamps.as_ref().expect("they begin before any step");
        let stored = &cluster.meta().stores[&store];
        if let Some((worker, file)) = stamps.rewritten(cluster, stored, members)? {
            return Err(super::rewritten::refusal(cluster, self.job, worker, file));
        }
        stamps.refuse_all_hidden(cluster)?;
        // It must then know whether every file is there.
        let may_read_all = self.is_optional && !stored.to_renew.is_empty();
        let is_narrow = stamps.is_conclusive() && !may_read_all;
        self.rewritten.narrow_to(is_narrow.then(|| stamps.suspects()));
        let is_done = self.rewritten.advance(cluster, self.job, Some((store, members)))?;
        if is_done {
            self.rewritten.report_unchecked(cluster, self.job, Some(stamps));
        }
        Ok(is_done)
    }

    /// What to do, now that it has no step.
    pub fn advance(&mut self, cluster: &mut Cluster, running: &Running) -> Next {
        let useless = self.useless();
        if let State::Searching(why, search) = &mut self.state {
            match search.must_stay(cluster, self.job, &self.spec, &useless) {
                None => return Next::Wait,
                Some(false) => self.state = State::Leaving(std::mem::take(why)),
                Some(true) => {
                    self.stay =
                        Some(std::mem::replace(search, FileSearch::new(cluster.now()).into()));
                    (self.state, self.has_archived_files) = (State::Ready, true);
                    (self.stays, self.setbacks) = (self.stays + 1, 0);
                }
            }
        }
        if let State::Leaving(why) = &self.state {
            match self.rewritten.advance(cluster, self.job, None) {
                Ok(true) => {
                    self.rewritten.report_unchecked(cluster, self.job, None);
                    return Next::DoWithout(why.clone());
                }
                Ok(false) => {}
                Err(refusal) => self.fail(cluster, None, refusal.reason),
            }
            return Next::Wait;
        }
        match self.next_step(cluster, running) {
            Ok(next) => next,
            // Without the store it could only wait for files that are gone.
            Err(refusal) if self.stay.is_some() && self.setbacks >= MAX_TRIES => {
                let reason = self.failure.take().unwrap_or(refusal.reason);
                self.fail(cluster, None, reason);
                Next::Wait
            }
            Err(refusal) if self.is_optional() => {
                self.state = match self.may_gain_by_waiting(cluster) {
                    true => State::Searching(refusal.reason, FileSearch::new(cluster.now()).into()),
                    false => State::Leaving(refusal.reason),
                };
                (self.stay, self.rewritten) = Default::default();
                self.advance(cluster, running)
            }
            Err(refusal) => {
                self.fail(cluster, None, choice::explain(&self.spec, refusal).reason);
                Next::Wait
            }
        }
    }

    /// Whether it may have been refused its store only because it would not wait.
    fn may_gain_by_waiting(&self, cluster: &Cluster) -> bool {
        let Some(store) = cluster.meta().store_for(&self.spec) else { return false };
        let is_held_up = self.setbacks >= MAX_TRIES
            || matches!(self.state, State::Behind(_))
            || !cluster.lost_members(store).is_empty();
        is_held_up
            && self.would_leave()
            && self.stays < MAX_TRIES
            && choice::dataset(cluster, &self.spec).is_ok()
    }

    /// It needs a batch that is lost. Says whether it waits, since a disk may only be mounted late.
    fn await_disks(&mut self, cluster: &Cluster) -> bool {
        let (now, timeout) = (cluster.now(), cluster.settings().input_timeout);
        let waits =
            cluster.lacks_disks() && now - *self.missed_disks_at.get_or_insert(now) < timeout;
        if waits {
            self.state = State::AwaitingDisks;
        }
        waits
    }

    fn next_step(&mut self, cluster: &mut Cluster, running: &Running) -> Result<Next, Refusal> {
        let (job, spec) = (self.job, &self.spec.clone());
        if self.must_wait(cluster, running)? {
            return Ok(Next::Wait);
        }
        let (meta, entry) = (cluster.meta(), choice::dataset(cluster, spec)?);
        if let Some(store) = meta.store_for(spec)
            && spec.reuse == Reuse::None
        {
            self.stale = self.stale.union(&store.held().difference(&meta.jobs[&job].appended));
        }
        if let Some(store) = meta.store_for(spec).filter(|_| spec.reuse != Reuse::None)
            && let Some(change) = steps::reinstatement(cluster, store, spec, &self.unfit)
        {
            // The review that has called for them was not in vain.
            self.setbacks = self.setbacks.saturating_sub(1);
            cluster.propose(change, None);
            return Ok(Next::Wait);
        }
        let has_lost_some = |store: &Store| {
            cluster.lost_members(store).intersects(&meta.coverage(store, Some(job)).members)
        };
        if self.awaits_holders
            && !self.would_leave()
            && meta.store_for(spec).is_some_and(has_lost_some)
            && self.await_disks(cluster)
        {
            return Ok(Next::Wait);
        }
        let absent = meta.store_for(spec).map(|store| self.absent(cluster, store));
        let absent = absent.unwrap_or_default();
        let coverage = match choice::coverage(cluster, Some(job), spec, &self.stale.union(&absent))
        {
            Err(_) if !absent.is_empty() => {
                self.awaits_holders = true;
                return self.next_step(cluster, running);
            }
            coverage => coverage?,
        };
        self.set_aside.forget_stored(&coverage);
        let coverage = self.set_aside.leave_out(coverage);
        if let Some(refusal) = self.set_aside.refusal(cluster, job, spec, &coverage) {
            self.fail(cluster, None, refusal);
            return Ok(Next::Wait);
        }
        if let Some((why, store)) =
            choice::lacks_most(cluster, spec, &coverage, &self.renamed).zip(meta.store_for(spec))
            && !self.has_archived_files
        {
            // Lost members count too, since they may come back.
            let stored =
                (store.id, &meta.coverage(store, Some(job)).members.difference(&self.useless()));
            self.rewritten.narrow_to(None);
            match self.rewritten.advance(cluster, job, Some(stored)) {
                Ok(true) if self.rewritten.has_found_all() => return Ok(Next::DoWithout(why)),
                Ok(true) => {
                    (self.has_archived_files, self.rewritten) = (true, Default::default());
                    return self.next_step(cluster, running);
                }
                Ok(false) => {}
                Err(refusal) => self.fail(cluster, None, refusal.reason),
            }
            return Ok(Next::Wait);
        }
        self.count(&coverage);
        self.so_far.absent = entry.absent_for(Some(job));
        let Some(store) = meta.store_for(spec) else {
            let opening = StoreChange::Open(spec.clone()).of(StoreId(cluster.fresh_id()));
            cluster.meta().check(&opening)?;
            cluster.propose(opening, None);
            return Ok(Next::Wait);
        };

        let id = store.id;
        self.has_more_rounds = false;
        self.stamps.get_or_insert_with(|| {
            StampChecks::new(entry, super::rewritten::folders(meta, job), Grace::on_store(spec))
        });
        let mut step = if coverage.lacking.is_empty() {
            let is_edited = entry.retired_files().next().is_some();
            if spec.refuses_equal_inputs && (entry.may_have_duplicates() || is_edited) {
                refuse_equal_files(store, entry.files_for(Some(job)))?;
            }
            let (mut baselines, warning) =
                meta.baselines(job, spec, &coverage.members, || file_keys(cluster, job, spec))?;
            self.so_far.warnings = self.set_aside.files.warnings().chain(warning).collect();
            let members = coverage.members;
            let missed = cluster.missed_members(store);
            for baseline in &mut baselines {
                *baseline = meta.with_remade_members(baseline.clone(), job, &members, &missed);
                let lost = steps::lost_members_of(cluster, store, baseline);
                let Some(earlier) = baseline.job().filter(|_| !lost.is_empty()) else { continue };
                if meta.version_of(earlier).is_none() && store.head().is_some() {
                    cluster.propose(StoreChange::DropHead.of(id), None);
                    return Ok(Next::Wait);
                }
                if self.await_disks(cluster) {
                    return Ok(Next::Wait);
                }
                let unreadable = lost.union(&cluster.lost_members(store));
                *baseline = meta.remembered_baseline(earlier, job, &members, &unreadable)?;
            }
            match self.check_files(cluster, id, &members) {
                Ok(true) => {}
                Ok(false) => return Ok(Next::Wait),
                // Without the store it would count another copy of the old content.
                Err(refusal) => {
                    self.fail(cluster, None, refusal.reason);
                    return Ok(Next::Wait);
                }
            }
            // Only its file has the counters of a carved member.
            let stale = self.stale.union(&self.rewritten.take_carved_with_files());
            // A job that cannot renew a member reads the files instead, if they are all there.
            let may_do_without = self.is_optional
                && self.rewritten.has_found_all()
                && stale.intersects(&cluster.meta().stores[&id].to_renew);
            if stale != self.stale
                && (may_do_without || choice::coverage(cluster, Some(job), spec, &stale).is_ok())
            {
                self.stale = stale;
                return self.next_step(cluster, running);
            }
            let excused = self.doubted.union(&cluster.meta().stores[&id].to_renew);
            self.order(id).version(cluster, members, baselines, excused, &self.set_aside.files)
        } else if let Some(other) = append_to(running, id) {
            if other.core.goal.is_background() && !other.core.is_over() {
                return Ok(Next::Displace(other.core.id));
            }
            self.state = State::Behind(other.core.id);
            return Ok(Next::Wait);
        } else if !self.stale.is_empty() && is_another_nights_turn(cluster, running, id) {
            return Ok(Next::Wait);
        } else if let Some(files) = self.to_rename(cluster, store, &coverage) {
            self.order(id).rename(cluster, files)
        } else if let Some((step, files)) =
            ahead::step_for(cluster, running, &self.order(id), &coverage.lacking)
        {
            self.has_more_rounds = files.len() < coverage.lacking.len();
            self.check_stamps(cluster);
            return Ok(Next::TakeOver(step, files));
        } else {
            let files = steps::round(cluster, &coverage.lacking);
            let members = Members::from_iter(files.iter().filter_map(|file| store.member_of(file)));
            self.remade = members.difference(&self.stale);
            self.has_more_rounds = self.remade.is_empty() && files.len() < coverage.lacking.len();
            self.order(id).append(cluster, files)
        };
        self.check_stamps(cluster);
        step.core.queued_for = self.elapsed(cluster);
        step.core.trace = std::mem::take(&mut self.trace);
        Ok(Next::Run(Box::new(steps::launch(cluster, step))))
    }

    /// Makes its own append of the step that has mapped these files for their adoption.
    pub fn take_over(
        &mut self,
        cluster: &mut Cluster,
        step: &mut RunningJob,
        files: Vec<DataFile>,
    ) {
        step.core.started = cluster.now();
        step.core.queued_for = self.elapsed(cluster);
        // Its clock has begun earlier, so only its counts are of use.
        let earlier = std::mem::replace(&mut step.core.trace, std::mem::take(&mut self.trace));
        step.core.trace.add_counts(earlier);
        let store = step.core.goal.step().expect("it was found among the steps").store;
        self.order(store).take_over(cluster, step, files);
    }

    /// A further round of files, once those of its running ones are mostly mapped. It takes only files that can be had in
    /// no other way. All else, and any obstacle, is left to [`Night::advance`].
    pub fn next_round(&mut self, cluster: &mut Cluster, running: &Running) -> Option<RunningJob> {
        let rounds = steps_of(running, self.job);
        let records = rounds.clone().map(|round| round.stages.shuffle_bytes());
        let free =
            || cluster.workers().schedulable(cluster.now()).map(|(_, worker)| worker.free_bytes);
        // The last of a round's maps are those of a few holders, beside which the others would be idle.
        let is_mostly_mapped = |round: &RunningJob| {
            let input = round.view(cluster).input;
            input.mapped_bytes() >= input.bytes() / 4 * 3
        };
        let is_due = self.has_more_rounds
            && !self.set_aside.files.are_too_many()
            && rounds.clone().count() < MAX_ROUNDS_AT_ONCE
            && rounds.clone().all(is_mostly_mapped)
            && records.fold(0, u64::saturating_add)
                <= free().fold(0, u64::saturating_add) / ROOM_FOR_ROUNDS
            && self.must_wait(cluster, running).is_ok_and(|waits| !waits);
        if !is_due {
            return None;
        }
        self.has_more_rounds = false;
        let store = cluster.meta().store_for(&self.spec)?;
        let mut lacking = self.coverage_between_rounds(cluster)?.lacking;
        let taken = FxHashSet::from_iter(rounds.flat_map(|round| round.core.goal.new_files()));
        let useless = self.useless();
        lacking.retain(|file| {
            MemberKey::of(file).is_some_and(|key| !taken.contains(&key))
                && store.member_of(file).is_none_or(|member| useless.contains(member))
        });
        let files = Some(steps::round(cluster, &lacking)).filter(|files| !files.is_empty())?;
        self.has_more_rounds = files.len() < lacking.len();
        let mut round = self.order(store.id).append(cluster, files);
        round.core.queued_for = self.elapsed(cluster);
        Some(steps::launch(cluster, round))
    }

    /// What the store has of the files that it counts.
    fn coverage_between_rounds<'a>(&self, cluster: &'a Cluster) -> Option<Coverage<'a>> {
        let coverage = choice::coverage(cluster, Some(self.job), &self.spec, &self.stale).ok()?;
        Some(self.set_aside.leave_out(coverage))
    }

    /// The next batch of lacking files whose members it can copy, if there are any.
    fn to_rename(
        &self,
        cluster: &Cluster,
        store: &Store,
        coverage: &Coverage,
    ) -> Option<BTreeMap<MemberId, MemberKey>> {
        let unreadable = self.absent(cluster, store).union(&cluster.lost_members(store));
        let renamed = self.renamed.difference(&unreadable);
        let lacking = coverage.lacking.iter();
        let files = lacking.filter_map(|file| store.member_of(file).zip(MemberKey::of(file)));
        let files = files.filter(|(member, _)| renamed.contains(*member)).take(MAX_BATCH_MEMBERS);
        Some(BTreeMap::from_iter(files)).filter(|files| !files.is_empty())
    }

    fn must_wait(&mut self, cluster: &Cluster, running: &Running) -> Result<bool, Refusal> {
        match self.state {
            State::Ending => return Ok(true),
            State::Recovering if !cluster.is_settled() => {
                return choice::dataset(cluster, &self.spec).map(|_| true);
            }
            State::Behind(other) if let Some(other) = running.get(&other) => {
                return match self.would_leave() && report::waiting_for(other, cluster).is_some() {
                    true => Err(Refusal::conflict(
                        "another job that adds to the cohort store is held up",
                    )),
                    false => Ok(true),
                };
            }
            _ => self.state = State::Ready,
        }
        if self.setbacks >= MAX_TRIES {
            return Err(Refusal::failed(
                "the cohort store has failed it; the leader's log says how",
            ));
        }
        let store = cluster.meta().store_for(&self.spec);
        // Either gives the store members whose files may be gone.
        let is_carving = |store: &Store| {
            let originals = Members::from_iter(store.to_carve().map(|(_, member)| member));
            !originals.is_empty()
                && cluster.now() - self.started < MAX_UPKEEP_DELAY
                && !originals.difference(&cluster.missed_members(store)).is_empty()
        };
        if store.is_some_and(|store| is_carving(store) || cluster.may_find_members(store)) {
            return Ok(true);
        }
        let store = store.map(|store| store.id);
        Ok(cluster.proposed().any(|change| match change {
            Change::Store(id, change) => match **change {
                StoreChange::Open(_) => store.is_none() && !self.is_optional(),
                StoreChange::Retire(_)
                | StoreChange::Renew(_)
                | StoreChange::Reinstate(_)
                | StoreChange::DropHead => store == Some(*id),
                _ => false,
            },
            _ => false,
        }))
    }

    /// The members that it would rather make again than wait for, unless it would leave the store.
    fn absent(&self, cluster: &Cluster, store: &Store) -> Members {
        match self.would_leave() || self.awaits_holders {
            true => Members::default(),
            false => cluster.absent_members(store),
        }
    }

    /// Whether its step waits for members that it could make again, makes some that have come back, or is of a stay that has ended.
    pub fn has_better_step(&self, cluster: &Cluster, step: &Step) -> bool {
        let Some(store) = cluster.meta().stores.get(&step.store) else { return false };
        let is_patient = matches!(step.sponsor, Sponsor::Night { is_optional: false, .. });
        match &step.work {
            _ if is_patient && self.would_leave() => true,
            Work::Version(version) => {
                self.absent(cluster, store).intersects(&version.order.members)
            }
            Work::Carve(copying) => self.absent(cluster, store).intersects(&copying.order.members),
            _ if self.remade.is_empty() => false,
            _ => !self.remade.difference(&cluster.unreadable_members(store)).is_empty(),
        }
    }

    /// Its step has failed. Says whether it can still wait for holders of what that was to make again.
    pub fn fall_back_on_holders(&mut self, cluster: &Cluster) -> bool {
        let Some(store) = cluster.meta().store_for(&self.spec) else { return false };
        let may_return = !self.remade.difference(&cluster.lost_members(store)).is_empty()
            || !self.remade.is_empty() && cluster.lacks_disks();
        may_return && !std::mem::replace(&mut self.awaits_holders, true)
    }

    fn order(&self, store: StoreId) -> Order<'_> {
        let (job, is_optional, so_far) = (self.job, self.would_leave(), self.so_far.clone().into());
        Order { store, spec: &self.spec, sponsor: Sponsor::Night { job, is_optional, so_far } }
    }

    /// A version has come to nothing, perhaps because some members will not do.
    pub fn note_misfits(&mut self, cluster: &mut Cluster, review: Option<&Review>) {
        match review {
            Some(Review::Relabelled { unfit, renamed }) => {
                self.stale = self.stale.union(unfit).union(renamed);
                self.unfit = self.unfit.union(unfit);
                self.renamed = self.renamed.union(renamed).difference(unfit);
                self.note_setback();
            }
            Some(Review::Doubtful(members)) => {
                self.doubted = self.doubted.union(members);
                let store = cluster.meta().store_for(&self.spec);
                if let Some(store) = store.filter(|store| store.is_written_by(&self.spec)) {
                    cluster.propose(StoreChange::Renew(members.clone()).of(store.id), None);
                    self.rewritten = RewriteCheck::default();
                }
            }
            _ => self.note_setback(),
        }
    }

    pub fn reuse(&self) -> Reuse {
        self.spec.reuse
    }

    /// Whether a step has failed only for files that it can leave to the end.
    pub fn goes_on_after(&mut self, cluster: &Cluster, step: &RunningJob) -> bool {
        self.set_aside.take_in(cluster, &self.spec, step)
    }

    pub fn note_setback(&mut self) {
        self.setbacks += 1;
    }

    /// A step of an optional night has failed. The night reads its files instead if they are all there, and otherwise
    /// fails for this reason once it has tried again.
    pub fn note_failure(&mut self, cluster: &Cluster, reason: String) {
        self.failure = Some(reason);
        if self.would_leave() || !self.fall_back_on_holders(cluster) {
            self.setbacks = MAX_TRIES;
        }
    }

    pub fn commit(
        &mut self,
        cluster: &mut Cluster,
        step: &RunningJob,
        store: StoreId,
        version: Arc<Version>,
    ) {
        // The commit records the sheet, whose lines may need these.
        let findings = step.core.goal.version().and_then(|version| version.findings());
        if let Some(findings) = findings.filter(|findings| !findings.read_groups.is_empty()) {
            cluster.propose(Change::ReadGroups((store, findings.read_groups.clone())), None);
        }
        let moves_head = !self.spec.program.labels.is_subset
            && cluster.meta().stores.get(&store).is_some_and(|store| store.follows(&self.spec));
        let findings = step.core.goal.version().and_then(|version| version.findings());
        let described = findings.iter().flat_map(|found| &found.described).cloned().collect();
        let new = NewVersion { store, version, moves_head, described };
        self.end(cluster, Some(step), Ending::Version(new.into()));
    }

    pub fn fail(&mut self, cluster: &mut Cluster, step: Option<&RunningJob>, reason: String) {
        self.end(cluster, step, Ending::Failed(reason));
    }

    fn end(&mut self, cluster: &mut Cluster, step: Option<&RunningJob>, ending: Ending) {
        // Several rounds may fail at once.
        if matches!(self.state, State::Ending) {
            return;
        }
        let mut report =
            Box::new(JobReport { remaining_s: None, ..self.progress(cluster, step).1 });
        step.inspect(|step| self.take_leave_of(cluster, step));
        report.warnings.extend(self.warnings.lines());
        // The counters of a wider store are those of the whole files, and a carved member has none.
        let store = step.and_then(|step| cluster.meta().stores.get(&step.core.goal.step()?.store));
        let version = step.and_then(|step| step.core.goal.version());
        let has_carved = |store: &Store| {
            version.is_some_and(|version| store.carved().intersects(&version.labels().members))
        };
        if store.is_some_and(|store| store.is_read_in_part_by(&self.spec) || has_carved(store)) {
            report.counters.clear();
        }
        let (job, unix_ms) = (self.job, cluster.unix_ms());
        cluster.propose(
            Change::End { job, ending, report, unix_ms, provenance: None, profile: None },
            None,
        );
        self.state = State::Ending;
    }

    // What it says of itself.

    pub fn charts(&self) -> Option<Arc<JobTrace>> {
        self.charts.clone()
    }

    /// The account of its time, for the ordinary job that takes its place.
    pub fn into_ledger(self) -> Ledger {
        self.trace.ledger
    }

    /// Has the time from now on, in which it has no step, charged to what it waits for.
    pub fn note_wait(&mut self, cluster: &Cluster) {
        let is_asking = self.stamps.as_ref().is_some_and(|stamps| !stamps.has_all_answers());
        let blame = match self.state {
            State::Recovering => Cause::LeaderChange.into(),
            State::Behind(_) => Cause::OtherJobs.into(),
            State::AwaitingDisks => Lack::Holder.into(),
            State::Searching(..) | State::Leaving(_) => Lack::FileChecks.into(),
            State::Ready if is_asking || self.rewritten.is_waiting() => Lack::FileChecks.into(),
            State::Ready | State::Ending => return,
        };
        let (now_s, shares) = (self.elapsed(cluster).as_secs_f64(), vec![(blame, 1.0)]);
        self.trace.ledger.observe(
            now_s,
            sluice_protocol::Step::Start,
            Default::default(),
            shares,
            None,
        );
    }

    fn elapsed(&self, cluster: &Cluster) -> Duration {
        cluster.now() - self.started + self.queued_for
    }

    /// Counts all that the store has as mapped, and as reused unless this job has read it.
    fn count(&mut self, coverage: &Coverage) {
        let report = &mut self.so_far;
        let (files, lacking_files) = (coverage.files as u32, coverage.lacking.len() as u32);
        report.input_bytes = coverage.input_bytes;
        report.mapped_bytes =
            coverage.input_bytes.saturating_sub(choice::bytes_of(&coverage.lacking));
        report.reused_bytes = report.mapped_bytes.saturating_sub(self.read_bytes);
        report.reused_files = (files - lacking_files).saturating_sub(self.read_files);
        let new_files = match report.store {
            Some(StoreReport::Used { new_files, lacking_files: before }) => {
                new_files + lacking_files.saturating_sub(before)
            }
            _ => lacking_files,
        };
        report.store = Some(StoreReport::Used { new_files, lacking_files });
    }

    fn take_leave_of(&mut self, cluster: &mut Cluster, step: &RunningJob) {
        step.core.warnings.lines().for_each(|line| self.warnings.add(&line));
        if step.core.goal.has_input() {
            step.stages.map.record_reread(&step.core, cluster);
        }
    }

    /// Closes a step that is not its last.
    pub fn end_step(&mut self, cluster: &mut Cluster, step: RunningJob, running: &mut Running) {
        self.take_leave_of(cluster, &step);
        self.remade = Members::default();
        self.so_far = report::report(&step, cluster);
        let (input, (reused_files, reused_bytes)) =
            (step.view(cluster).input, step.reused(cluster));
        let sound_files = input.file_count() - step.stages.map.bad_files().0.len();
        self.read_files += (sound_files as u32).saturating_sub(reused_files);
        self.read_bytes += input.mapped_bytes().saturating_sub(reused_bytes);
        self.charts = Some(Arc::new(report::history(&step, cluster)));
        step.close(cluster);
        let mut trace = step.core.trace;
        let is_own = |other: &&mut RunningJob| other.core.goal.night() == Some(self.job);
        let mut others = Vec::from_iter(running.values_mut().filter(is_own));
        match others.first_mut() {
            Some(earlier) if earlier.core.id < step.core.id => earlier.core.trace.absorb(trace),
            next => {
                trace.waves.clear();
                trace.ledger.begin_another_round();
                match next {
                    Some(next) => {
                        trace.continue_with(std::mem::take(&mut next.core.trace));
                        next.core.trace = trace;
                    }
                    None => self.trace = trace,
                }
            }
        }
        if !others.is_empty()
            && let Some(coverage) = self.coverage_between_rounds(cluster)
        {
            self.count(&coverage);
        }
        others.into_iter().for_each(|round| round.core.goal.set_report_so_far(&self.so_far));
    }

    /// What it waits for, and its report.
    pub fn progress(
        &self,
        cluster: &Cluster,
        step: Option<&RunningJob>,
    ) -> (Option<String>, JobReport) {
        let (waiting_for, mut report) = match step {
            Some(step) => (report::waiting_for(step, cluster), report::report(step, cluster)),
            None => (
                None,
                JobReport { elapsed_s: self.elapsed(cluster).as_secs_f64(), ..self.so_far.clone() },
            ),
        };
        report.bad_files.absorb(&self.set_aside.files);
        // A step that takes up the runs of an earlier one has saved the night nothing.
        report.reused_bytes =
            report.reused_bytes.min(report.mapped_bytes.saturating_sub(self.read_bytes));
        let in_this_round = step.map(|step| step.view(cluster).input.file_count() as u32);
        let filling = match (&report.store, &self.state) {
            (_, State::AwaitingDisks) => {
                Some("waiting for a disk that a worker has lost, which may have a batch of the cohort store".into())
            }
            (_, State::Leaving(_)) => None,
            (_, State::Behind(_)) => {
                Some("waiting for another job to add its files to the cohort store".into())
            }
            (Some(StoreReport::Used { lacking_files, .. }), _)
                if in_this_round.is_some_and(|files| files < *lacking_files) =>
            {
                Some(format!("waiting for the cohort store to take in {lacking_files} more files"))
            }
            _ => None,
        };
        (waiting_for.or(filling).or_else(|| self.rewritten.waiting_for()), report)
    }
}

/// Whether a night that has added to a store awaits its review. If a night with other labels replaced members meanwhile, the
/// two could undo each other's work in turn until one gave up.
fn is_another_nights_turn(cluster: &Cluster, running: &Running, store: StoreId) -> bool {
    running.values().any(|job| {
        job.core.goal.step().is_some_and(|step| step.store == store && step.follows_own_batch())
            && job.core.goal.version().is_some_and(|version| version.review.is_none())
            && job.core.is_running()
            && report::waiting_for(job, cluster).is_none()
    })
}

/// Turns the report of a night's step into that of the night.
pub(in crate::job) fn complete_report(job: &RunningJob, step: JobReport) -> JobReport {
    let Some(Sponsor::Night { so_far, .. }) = job.core.goal.step().map(|step| &step.sponsor) else {
        return step;
    };
    let (so_far, version) = (JobReport::clone(so_far), job.core.goal.version());
    let findings = version.and_then(|version| version.findings());
    let base = findings.zip(version.and_then(|version| version.earlier.as_ref()?.job));
    let findings = findings.filter(|_| job.core.is_over()).cloned().unwrap_or_default();
    // The later rounds are taken to go as fast as this one.
    let later_bytes =
        so_far.input_bytes.saturating_sub(so_far.mapped_bytes).saturating_sub(step.input_bytes);
    let later_rounds = later_bytes as f64 / step.input_bytes.max(1) as f64;
    let running_s = step.elapsed_s - job.core.queued_for.as_secs_f64();
    JobReport {
        remaining_s: step.remaining_s.map(|left_s| left_s + (running_s + left_s) * later_rounds),
        bound_s: None,
        mapped_s: step.mapped_s.filter(|_| later_bytes == 0),
        input_bytes: so_far.input_bytes,
        mapped_bytes: so_far.mapped_bytes.saturating_add(step.mapped_bytes),
        reused_bytes: so_far.reused_bytes.saturating_add(step.reused_bytes),
        reused_files: so_far.reused_files + step.reused_files,
        remapped_bytes: so_far.remapped_bytes.saturating_add(step.remapped_bytes),
        shuffle_bytes: so_far.shuffle_bytes.saturating_add(step.shuffle_bytes),
        flushed_bytes: so_far.flushed_bytes.saturating_add(step.flushed_bytes),
        delivered_bytes: so_far.delivered_bytes.saturating_add(step.delivered_bytes),
        map_outputs: so_far.map_outputs + step.map_outputs,
        mappers: so_far.mappers.max(step.mappers),
        base: base.map(|(findings, earlier)| BaseReport {
            job: earlier,
            settled_labels: findings.settled_labels as u32,
            labels: findings.labels as u32,
            computed_copies: job.stages.last().map_or(0, |stage| stage.copies_computed),
        }),
        counters: findings.counters,
        warnings: [findings.warnings, so_far.warnings].concat(),
        absent: so_far.absent,
        store: so_far.store,
        ..step
    }
}

/// Small files of equal content are accepted, since they may have no records. An append sees only its own.
fn refuse_equal_files(store: &Store, files: Vec<&DataFile>) -> Result<(), Refusal> {
    let has_records =
        |file| store.member_of(file).is_some_and(|member| !store.blank.contains(member));
    let mut seen = FxHashMap::default();
    for file in files.into_iter().filter(|file| file.bytes <= MAX_HEADER_BYTES) {
        if let Some(twin) =
            seen.insert(&file.hash, file).filter(|twin| has_records(twin) && has_records(file))
        {
            let [one, other] = [twin, file].map(|file| describe((Some(&store.dataset), file)));
            return Err(Refusal::invalid(equal_inputs(&one, &other)));
        }
    }
    Ok(())
}

/// The keys by which an ordinary output knows the job's files.
pub(super) fn file_keys(cluster: &Cluster, job: JobId, spec: &JobSpec) -> FileKeys {
    let files = cluster.meta().input_of(job, spec).unwrap_or_default();
    let keeping = cluster.keeping_of(job, spec).into_iter().flatten();
    FileKeys::of(
        files.into_iter().zip(keeping).map(|(file, keeping)| {
            (file, keeping.keys_of(file, file.identity()), Reread::default())
        }),
    )
}
