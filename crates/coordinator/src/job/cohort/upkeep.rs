//! The work on cohort stores that nobody waits for.
//!
//! Each store takes one such step at a time, the first of these that is due:
//!
//! 1. The members of files that a withdrawal has marked are [carved](Store::to_carve).
//! 2. Its head is moved on, if only that keeps a withdrawn member. A head that cannot be moved is dropped.
//! 3. A batch is rewritten without the members that nothing needs, or to [conceal](Store::telling) names. That goes for each of its ranges that is not lost. If all are,
//!    the members are only struck from it.
//! 4. It is *filled* with the files that an ordinary job has counted, and then gets its head.
//! 5. Small batches are [merged](super::merging).
//! 6. Its [index](super::indexing) is brought up to date.
//!
//! A step begins when no job has run and no output has been delivered for a moment. A cluster may never be
//! that idle, so the first does not wait, the next two wait for only a few seconds, and only a fill waits for ever. That also lets the
//! outputs' third copies go first, and stands still whenever a user's job runs.
//!
//! A new leader takes up the [fills](sluice_catalog::MetaState::fills) that the catalog has.

use super::indexing::{self, IndexChore};
use super::old_versions::OldVersions;
use super::steps::{self, Order};
use super::{Running, append_to, choice, steps_where};
use crate::cluster::Cluster;
use crate::job::context::Phase;
use crate::job::goal::{NewIndex, Sponsor, Step, Work};
use crate::job::policy::sites;
use crate::job::{RunningJob, report};
use crate::tuning::{
    FIRST_PAUSE, IDLE_BEFORE_UPKEEP, MAX_BATCH_MEMBERS, MAX_ERASURE_DELAY, MAX_SMALL_BATCHES,
    MAX_TRIES, MAX_UPKEEP_DELAY,
};
use sluice_catalog::Change;
use sluice_catalog::access::Caller;
use sluice_catalog::cohort::{
    Batch, BatchId, Coverage, MemberKey, Reference, Store, StoreChange, StoreId, fill_target,
};
use sluice_plan::merging;
use sluice_protocol::{
    BasePart, ErasureWait, JobId, JobReport, JobSpec, LEDGER, MemberId, Members, Partition,
    Program, Refusal, Reuse, Review, Time,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Default)]
pub(in crate::job) struct Upkeep {
    /// When a user's job last ran, a data set was last edited, or an output was last being delivered.
    last_busy: Time,
    /// When to go over the stores next.
    look_at: Time,
    fills: Vec<Fill>,
    has_inherited_fills: bool,
    stores: BTreeMap<StoreId, Tended>,
    pub(super) old_versions: OldVersions,
}

/// A committed job whose store is to be filled.
struct Fill {
    job: JobId,
    spec: Arc<JobSpec>,
    /// Whether the store has been told to take its spec, and so to keep the attachments.
    is_opened: bool,
    /// The members that its reviews could not take as they are. Their files are counted again.
    misfits: Members,
}

#[derive(Default)]
struct Tended {
    /// Since when a step has been due.
    due_since: Option<Time>,
    /// How many steps have failed in a row, and until when it is therefore left alone.
    failures: u32,
    rests_until: Time,
    /// How often the present head could not be moved.
    failed_moves: u32,
    indexing: Indexing,
}

/// The same for the index, whose failures must not delay any other step.
#[derive(Default)]
struct Indexing {
    due_since: Option<Time>,
    failures: u32,
    rests_until: Time,
    /// Some members, and all members of their labels, as the last step has found them.
    reach: (Members, Members),
}

/// What a store needs, if it is not a fill.
enum Chore {
    Carve(BTreeMap<MemberId, MemberKey>),
    MoveHead,
    Merge(Vec<BatchId>, Members),
    /// Rewrite a batch with these members, but for these blobs, which are lost.
    RewriteRest(BatchId, Members, BTreeMap<Partition, BasePart>),
    Strike(Members),
    /// Give up forfeited members that were to be carved, and of which some ranges are lost.
    Abandon(Members),
}

impl Upkeep {
    pub fn note_busy(&mut self, now: Time) {
        self.last_busy = now;
    }

    /// Whether a store is still to be filled after this job.
    pub fn will_fill(&self, job: JobId) -> bool {
        self.fills.iter().any(|fill| fill.job == job)
    }

    /// An ordinary job has committed. Its store is filled, if a later night is likely to gain by that.
    /// Says whether it will be.
    pub fn wish_fill(&mut self, cluster: &Cluster, job: JobId, spec: &JobSpec) -> bool {
        if !cluster.meta().is_worth_filling(spec) {
            return false;
        }
        let spec = Arc::new(JobSpec { reuse: Reuse::All, ..spec.clone() });
        let may_fill = choice::dataset(cluster, &spec).is_ok();
        if may_fill {
            self.fills.retain(|fill| fill_target(&fill.spec) != fill_target(&spec));
            self.fills.push(Fill { job, spec, is_opened: false, misfits: Members::default() });
        }
        may_fill
    }

    /// Stops the steps that may no longer read their folders, and the appends of fills whose files may have left
    /// their data sets. Unlike a user's job, a fill has no claim on them.
    pub(super) fn follow(&mut self, cluster: &mut Cluster, running: &mut Running, change: &Change) {
        // A night is likely to follow.
        if let Change::Edit(_) = change {
            self.note_busy(cluster.now());
        }
        for (id, tended) in self.stores.iter_mut().filter(|(_, tended)| tended.failed_moves > 0) {
            // The head that could not be moved is gone, and what comes next is not to pay for it.
            if cluster.meta().stores.get(id).is_some_and(|store| !store.head_is_stale()) {
                *tended = Tended { due_since: tended.due_since, ..Tended::default() };
            }
        }
        let is_upset = |step: &Step, job: &RunningJob| match change {
            Change::Unshare(_) | Change::Recall(_) => {
                job.core.goal.night().is_none() && job.core.program.folders.is_some()
            }
            _ if !matches!((&step.sponsor, &step.work), (Sponsor::Fill(_), Work::Append(_))) => {
                false
            }
            Change::Edit(edit) => {
                cluster
                    .meta()
                    .stores
                    .get(&step.store)
                    .is_none_or(|store| store.dataset == edit.added.name)
                    && (edit.edit.replace || !edit.edit.remove.is_empty())
            }

            Change::Reread(_) => true,
            _ => false,
        };
        for id in steps_where(running, is_upset) {
            running.remove(&id).into_iter().for_each(|job| job.close(cluster));
        }
    }

    /// The current members of a store that are readable, and that its own job or one that is to fill it may not be able to use.
    pub fn unserved(&self, cluster: &Cluster, store: &Store) -> Members {
        let fills = self.fills.iter().map(|fill| &fill.spec).filter(|spec| store.is_made_by(spec));
        let unserved = fills.chain([&store.spec]).map(|spec| store.unserved(spec));
        let undivided = cluster.meta().undivided_members(store);
        let unserved = unserved.fold(undivided, |all, some| all.union(&some));
        unserved.difference(&cluster.lost_members(store))
    }

    /// A version has come to nothing, since some members will not do.
    pub(super) fn note_misfits(&mut self, cluster: &mut Cluster, step: &Step, review: &Review) {
        if let Review::Relabelled { unfit, renamed } = review {
            let is_its =
                |fill: &&mut Fill| matches!(step.sponsor, Sponsor::Fill(job) if job == fill.job);
            // A head is moved by the store's sheet, which may be older than a relabel. Only a fill's verdict holds.
            if let Some(fill) = self.fills.iter_mut().find(is_its) {
                fill.misfits = fill.misfits.union(unfit).union(renamed);
                cluster.propose(StoreChange::Unfit(unfit.clone()).of(step.store), None);
            }
        }
        self.note_failure(cluster, step);
    }

    pub(super) fn note_failure(&mut self, cluster: &Cluster, step: &Step) {
        let tended = self.stores.entry(step.store).or_default();
        if let Work::Index(index) = &step.work {
            let indexing = &mut tended.indexing;
            if let Some(labels) = index.order.labels.as_ref().filter(|_| index.is_too_narrow()) {
                indexing.reach = (index.order.covers.clone(), labels.members.clone());
                self.look_at = Time(0);
            } else {
                indexing.rests_until =
                    cluster.now() + FIRST_PAUSE * (1 << indexing.failures.min(10));
                indexing.failures += 1;
            }
            return;
        }
        let pause = FIRST_PAUSE * (1 << tended.failures.min(10));
        (tended.failures, tended.rests_until) =
            (tended.failures + 1, cluster.now() + pause.min(MAX_UPKEEP_DELAY));
        if let (Sponsor::Upkeep, Work::Version(_)) = (&step.sponsor, &step.work) {
            tended.failed_moves += 1;
            // The head is dropped next, which needs no pause.
            if tended.failed_moves >= MAX_TRIES {
                tended.rests_until = cluster.now();
            }
        }
        if let Sponsor::Fill(job) = step.sponsor
            && tended.failures >= MAX_TRIES
        {
            self.fills.retain(|fill| fill.job != job);
            tended.failures = 0;
        }
    }

    pub(super) fn note_success(&mut self, step: &Step, report: &JobReport) {
        let tended = self.stores.entry(step.store).or_default();
        match step.work {
            Work::Index(_) => tended.indexing.failures = 0,
            _ => tended.failures = 0,
        }
        self.look_at = Time(0);
        let what = match (&step.work, &step.sponsor) {
            (Work::Append(_) | Work::Carve(_), _) => "a cohort store has taken in a batch",
            (Work::MapAhead { .. }, _) => return,
            (Work::Merge { .. }, _) => "a cohort store has rewritten some batches",
            (_, Sponsor::Export(job)) => {
                self.old_versions.note_success(*job);
                "a cohort store has made the sums of an old version again"
            }
            (Work::Index(_), _) => "a cohort store has added to its index",
            (Work::Version(_), Sponsor::Fill(job)) => {
                self.fills.retain(|fill| fill.job != *job);
                "a cohort store is full"
            }
            (Work::Version(_), _) => "a cohort store has moved its head",
        };
        let (store, took_s, sent_bytes) =
            (step.store.0, report.elapsed_s, report.bytes.values().sum::<u64>());
        tracing::info!(store, took_s, sent_bytes, written_bytes = report.output_bytes, "{what}");
    }

    /// Has fills stand still or go on, and begins the steps that are due.
    pub(super) fn advance(
        &mut self,
        cluster: &mut Cluster,
        running: &mut Running,
        has_nights: bool,
    ) {
        let now = cluster.now();
        if !std::mem::replace(&mut self.has_inherited_fills, true) {
            cluster.meta().fills().for_each(|(job, spec)| _ = self.wish_fill(cluster, *job, spec));
        }
        if has_nights || running.values().any(RunningJob::is_awaited) {
            self.last_busy = now;
        }
        let is_idle = now - self.last_busy >= IDLE_BEFORE_UPKEEP;
        for RunningJob { core, .. } in running.values_mut() {
            match core.phase {
                Phase::Running
                    if !is_idle && core.goal.is_background() && core.goal.has_input() =>
                {
                    core.phase = Phase::Yielding
                }
                Phase::Yielding if is_idle => {
                    (core.phase, core.waits) = (Phase::Running, Default::default());
                    core.reconcile_by(now);
                }
                _ => {}
            }
        }
        self.old_versions.advance(cluster, running);
        if now < self.look_at || !cluster.is_settled() {
            return;
        }
        let is_changing = |change: &Change| matches!(change, Change::Store(..));
        if cluster.proposed().any(is_changing)
            || cluster.workers().schedulable(now).next().is_none()
        {
            return;
        }
        self.look_at = now + IDLE_BEFORE_UPKEEP / 4;
        self.stores.retain(|store, _| cluster.meta().stores.contains_key(store));
        for store in Vec::from_iter(cluster.meta().stores.keys().copied()) {
            if let Some(change) =
                self.old_versions.next_drop(cluster, &cluster.meta().stores[&store])
            {
                cluster.propose(change.of(store), None);
                self.look_at = Time(0);
            } else if self.is_free(running, store, now) {
                let step = self
                    .tend(cluster, store, is_idle)
                    .or_else(|| self.index(cluster, store, is_idle));
                running.extend(step.map(|step| (step.core.id, steps::launch(cluster, step))));
            }
        }
        if is_idle && !cluster.is_copying_blobs() {
            let mut fills = std::mem::take(&mut self.fills);
            let mut stores = BTreeSet::new();
            fills.retain_mut(|fill| {
                // Two fills of one store would each undo the other's members.
                if cluster.meta().store_for(&fill.spec).is_some_and(|store| !stores.insert(store.id)) {
                    return true;
                }
                let outcome = self.fill(cluster, running, fill);
                outcome.inspect_err(|why| tracing::info!(job = fill.job.0, %why, "its cohort store is not filled")).is_ok()
            });
            self.fills = fills;
        }
    }

    /// What holds up the erasures of a store, unless there are none or one is going on.
    pub fn erasure_waits_for(
        &self,
        cluster: &Cluster,
        running: &Running,
        store: &Store,
    ) -> Option<ErasureWait> {
        let lost = cluster.lost_members(store).difference(store.forfeited());
        if !store.indivisible().is_empty()
            || store.to_carve().any(|(_, member)| lost.contains(member))
        {
            return Some(ErasureWait::Confirmation);
        }
        let returned = cluster.returned_members(store);
        if !store.has_to_erase() && returned.is_empty() {
            return store.keeps_members_for_jobs().then_some(ErasureWait::EarlierJobs);
        }
        let is_its =
            |step: &Step| step.store == store.id && matches!(step.sponsor, Sponsor::Upkeep);
        let step = running.values().find(|job| job.core.goal.step().is_some_and(is_its));
        let (tended, now) = (self.stores.get(&store.id), cluster.now());
        let is_held = |part: &BasePart| {
            !cluster.holders_of_all([part.blob]).is_empty() || cluster.is_surely_lost(part.blob)
        };
        let read = if store.head_is_stale() { store.held() } else { &store.unneeded() };
        let mut batches = store.batches().iter().filter(|batch| {
            batch.members.intersects(read)
                || store.erased_members_in(&batch.blobs).intersects(&returned)
        });
        if !batches.all(|batch| batch.blobs.iter().all(is_held)) {
            Some(ErasureWait::Workers)
        } else if let Some(step) = step {
            report::waiting_for(step, cluster).map(|_| ErasureWait::Workers)
        } else if tended.is_some_and(|tended| now < tended.rests_until) {
            Some(ErasureWait::AnotherTry)
        } else {
            Some(ErasureWait::ItsTurn)
        }
    }

    fn is_free(&self, running: &Running, store: StoreId, now: Time) -> bool {
        // A fill may stand still, or wait for its files, and must not hold up an erasure.
        let goals = running.values().map(|job| &job.core.goal);
        let mut goals = goals.filter(|goal| goal.is_background() && !goal.has_input());
        let is_chore =
            |step: &Step| step.store == store && !matches!(step.sponsor, Sponsor::Export(_));
        !goals.any(|goal| goal.step().is_some_and(is_chore))
            && self.stores.get(&store).is_none_or(|tended| now >= tended.rests_until)
    }

    fn tend(&mut self, cluster: &mut Cluster, id: StoreId, is_idle: bool) -> Option<RunningJob> {
        let (store, tended) = (&cluster.meta().stores[&id], self.stores.entry(id).or_default());
        let program = runnable(cluster, &store.spec);
        let since = tended.due_since.take().unwrap_or(cluster.now());
        // A batch that is lost must not hold up the others.
        let is_there = |blob| sites::is_available(cluster, &program, blob);
        let mut batches = Vec::from_iter(store.batches().iter().map(|batch| &**batch));
        let lost = cluster.lost_members(store);
        batches.retain(|batch| !batch.members.intersects(&lost));
        batches.retain(|batch| tended.failures == 0 || batch.blobs.iter().all(is_there));
        let chore = next_chore(store, &batches).or_else(|| chore_of_lost(cluster, store, &lost))?;
        tended.due_since = Some(since);
        let small = store.batches().iter().filter(|batch| merging::is_small(batch.members.len()));
        let has_to_erase = store.has_to_erase() || !cluster.returned_members(store).is_empty();
        let patience = if has_to_erase { MAX_ERASURE_DELAY } else { MAX_UPKEEP_DELAY };
        let chore = match chore {
            // A night may be waiting for it.
            chore @ Chore::Carve(_) => chore,
            chore if is_idle || cluster.now() - since > patience => chore,
            _ if small.count() > MAX_SMALL_BATCHES => merge_of(store, &tier_to_merge(&batches)?),
            _ => return None,
        };
        // Another revision may summarize otherwise under these options.
        let can_move = program.revision == store.spec.program.revision
            && tended.failed_moves < MAX_TRIES
            && !lost.intersects(store.current());
        let spec = &JobSpec { program, reuse: Reuse::All, ..JobSpec::clone(&store.spec) };
        let order = Order { store: id, spec, sponsor: Sponsor::Upkeep };
        let change = match chore {
            Chore::Carve(files) => return Some(order.carve(cluster, files)),
            Chore::MoveHead if store.current().is_empty() || !can_move => StoreChange::DropHead,
            Chore::MoveHead => {
                let members = store.current().clone();
                return Some(order.version(
                    cluster,
                    members.clone(),
                    Vec::new(),
                    members,
                    &Default::default(),
                ));
            }
            Chore::Strike(members) => StoreChange::Strike(members),
            Chore::Merge(replaced, members) if members.is_empty() => {
                StoreChange::Merge { replaced, members, blobs: Vec::new() }
            }
            Chore::Merge(replaced, members) => {
                return Some(order.merge(cluster, replaced, members, BTreeMap::new()));
            }
            Chore::RewriteRest(batch, members, lost) => {
                return Some(order.merge(cluster, vec![batch], members, lost));
            }
            Chore::Abandon(members) => StoreChange::Abandon(members),
        };
        cluster.propose(change.of(id), None);
        self.look_at = Time(0);
        None
    }

    /// Takes the next step for a store's index, unless anything else is due.
    fn index(&mut self, cluster: &mut Cluster, id: StoreId, is_idle: bool) -> Option<RunningJob> {
        let (store, now) = (&cluster.meta().stores[&id], cluster.now());
        let Tended { due_since: other_chore, indexing, .. } = self.stores.entry(id).or_default();
        let since = indexing.due_since.take().unwrap_or(now);
        let chore = indexing::next_chore(cluster, store)?;
        indexing.due_since = Some(since);
        let (order, replaced) = match chore {
            IndexChore::Make(order, replaced) => (order, replaced),
            IndexChore::Drop(dropped) => {
                cluster.propose(StoreChange::Index { dropped, added: None }.of(id), None);
                return None;
            }
        };
        let is_filling = self
            .fills
            .iter()
            .any(|fill| cluster.meta().store_for(&fill.spec).is_some_and(|its| its.id == id));
        let gives_way = other_chore.is_some()
            || is_filling
            || store.has_to_erase()
            || now < indexing.rests_until;
        if gives_way || !is_idle && now - since <= MAX_UPKEEP_DELAY {
            return None;
        }
        let mut reach = order.covers.clone();
        if indexing.reach.0 == reach {
            reach = reach.union(&indexing.reach.1.intersection(&order.members));
        }
        let spec =
            &JobSpec { program: runnable(cluster, &store.spec), ..JobSpec::clone(&store.spec) };
        Some(
            Order { store: id, spec, sponsor: Sponsor::Index }
                .index(cluster, NewIndex { order, replaced, reach }),
        )
    }

    /// Takes a fill's next step, if it can be taken now. After a refusal it never can.
    fn fill(
        &mut self,
        cluster: &mut Cluster,
        running: &mut Running,
        fill: &mut Fill,
    ) -> Result<(), Refusal> {
        let (meta, spec) = (cluster.meta(), &*fill.spec);
        let store = meta.store_for(spec);
        let is_busy =
            |id| !self.is_free(running, id, cluster.now()) || append_to(running, id).is_some();
        if store.is_some_and(|store| is_busy(store.id)) {
            return Ok(());
        }
        let entry = choice::dataset(cluster, spec)?;
        let is_same =
            meta.jobs.get(&fill.job).is_some_and(|record| record.lineage == meta.lineage(spec));
        if !is_same || (fill.is_opened && store.is_none()) {
            return Err(Refusal::not_found("it has been removed"));
        }
        meta.withdrawn_input(JobId(u64::MAX), spec)
            .map_or(Ok(()), |why| Err(Refusal::forbidden(why)))?;
        // A lazy adoption hashes its files when the workers are idle.
        if entry.unsettled_files().any(|file| file.awaits_hash()) {
            return Ok(());
        }
        if let Some(change) =
            store.and_then(|store| steps::reinstatement(cluster, store, spec, &fill.misfits))
        {
            cluster.propose(change, None);
            return Ok(());
        }
        // A night with another reference may have run since.
        let is_opened = fill.is_opened
            && store.is_some_and(|store| Reference::of(&store.spec) == Reference::of(spec));
        let coverage = store.map_or_else(
            || choice::nothing_of(entry, None),
            |store| choice::without(cluster, store, None, &store.to_renew.union(&fill.misfits)),
        );
        if !coverage.lacking.is_empty() {
            choice::check_appending(cluster, spec, store, &coverage)?;
        }
        let (store, Coverage { members, lacking, .. }) = (store.map(|store| store.id), coverage);
        let files = steps::round(cluster, &lacking);
        let Some(store) = store.filter(|_| is_opened) else {
            let store = store.unwrap_or_else(|| StoreId(cluster.fresh_id()));
            cluster.propose(StoreChange::Open(fill.spec.clone()).of(store), None);
            cluster.begin_third_copies_of(fill.job);
            (fill.is_opened, self.look_at) = (true, Time(0));
            return Ok(());
        };
        let program = Program { folders: present_folders(cluster, spec), ..spec.program.clone() };
        let spec = &JobSpec { program, ..spec.clone() };
        let order = Order { store, spec, sponsor: Sponsor::Fill(fill.job) };
        let step = match files.is_empty() {
            true => {
                order.version(cluster, members.clone(), Vec::new(), members, &Default::default())
            }
            false => order.append(cluster, files),
        };
        running.insert(step.core.id, steps::launch(cluster, step));
        Ok(())
    }
}

/// A store's program, in a revision that the workers have. It may have been written before an upgrade.
pub(super) fn runnable(cluster: &Cluster, spec: &JobSpec) -> Program {
    let (program, folders) = (&spec.program, present_folders(cluster, spec));
    let workers = cluster.workers().schedulable(cluster.now());
    let revisions = workers.filter_map(|(_, worker)| worker.revision_of(&program.kind));
    let revision = revisions.max_by_key(|revision| (*revision == program.revision, *revision));
    Program { revision: revision.unwrap_or(program.revision), folders, ..program.clone() }
}

/// The folders that a job's user may read now. Some may have been unshared since it ran.
fn present_folders(cluster: &Cluster, spec: &JobSpec) -> Option<Vec<String>> {
    let is_operator = spec.program.folders.is_none();
    Caller { user: spec.user.clone(), is_operator }.folders(cluster.meta())
}

fn next_chore(store: &Store, readable: &[&Batch]) -> Option<Chore> {
    let is_readable = |member| readable.iter().any(|batch| batch.members.contains(member));
    let to_carve = store.to_carve().filter(|(_, member)| is_readable(*member));
    let to_carve =
        BTreeMap::from_iter(to_carve.map(|(key, member)| (member, key)).take(MAX_BATCH_MEMBERS));
    if !to_carve.is_empty() {
        return Some(Chore::Carve(to_carve));
    }
    if store.head_is_stale() {
        return Some(Chore::MoveHead);
    }
    let unneeded = store.unneeded();
    let is_void = |batch: &&Batch| batch.members.difference(&unneeded).is_empty();
    let void = store.batches_of(&unneeded).map(|batch| &**batch).find(is_void);
    let has_traces = |batch: &Batch| {
        store.has_erased_records(&batch.blobs) || batch.members.intersects(store.telling())
    };
    let has_too_many = |batch: &&Batch| batch.members.intersects(&unneeded) || has_traces(batch);
    let to_erase = void.or_else(|| readable.iter().copied().find(has_too_many));
    // An erasure unlinks the old batch. Whom a backup may need leaves in a second step, so that a trash gets her.
    if let Some(batch) = to_erase.filter(|batch| readable.iter().any(|it| it.id() == batch.id())) {
        let members = batch.members.difference(&unneeded.difference(&store.in_backups()));
        if members != batch.members || has_traces(batch) {
            return Some(Chore::Merge(vec![batch.id()], members));
        }
    }
    Some(merge_of(store, &to_erase.map(|batch| vec![batch]).or_else(|| tier_to_merge(readable))?))
}

/// What an erasure needs of the batches of these `lost` members, unless others may yet be found in their place.
fn chore_of_lost(cluster: &Cluster, store: &Store, lost: &Members) -> Option<Chore> {
    if lost.is_empty() || cluster.may_find_members(store) {
        return None;
    }
    let unneeded = store.unneeded();
    // Nothing tells an empty disk from one that is yet to be mounted, so only the owner can give these up.
    let to_carve = Members::from_iter(store.to_carve().map(|(_, member)| member));
    let to_carve = to_carve.intersection(store.forfeited());
    store.batches_of(lost).find_map(|batch| {
        let blobs = (0..).zip(batch.blobs.iter().copied());
        let (gone, left): (BTreeMap<Partition, _>, BTreeMap<_, _>) =
            blobs.partition(|(_, part)| cluster.is_surely_lost(part.blob));
        let leaving = batch.members.intersection(&unneeded);
        let has_erased = |part: &BasePart| store.has_erased_records(std::slice::from_ref(part));
        if gone.is_empty() {
            None
        } else if batch.members.intersects(&to_carve) && !cluster.lacks_disks() {
            // A copy would lack those ranges for good, and so could never serve the others in its file.
            Some(Chore::Abandon(batch.members.intersection(&to_carve)))
        } else if left.is_empty() {
            (!leaving.is_empty()).then_some(Chore::Strike(leaving))
        } else {
            // As in a whole batch, whom a backup may need leaves in a second step.
            let first = leaving.difference(&store.in_backups());
            let has_erased = left.values().any(has_erased)
                || left.contains_key(&LEDGER) && batch.members.intersects(store.telling());
            let leaving = if first.is_empty() && !has_erased { leaving } else { first };
            let is_due = has_erased || !leaving.is_empty();
            is_due.then(|| Chore::RewriteRest(batch.id(), batch.members.difference(&leaving), gone))
        }
    })
}

pub(in crate::job) fn is_merge_due(store: &Store) -> bool {
    tier_to_merge(&Vec::from_iter(store.batches().iter().map(|batch| &**batch))).is_some()
}

fn tier_to_merge<'a>(batches: &[&'a Batch]) -> Option<Vec<&'a Batch>> {
    let sizes = Vec::from_iter(batches.iter().map(|batch| batch.members.len()));
    Some(merging::next_merge(&sizes)?.into_iter().map(|place| batches[place]).collect())
}

fn merge_of(store: &Store, batches: &[&Batch]) -> Chore {
    let members = batches.iter().fold(Members::default(), |all, batch| all.union(&batch.members));
    Chore::Merge(
        batches.iter().map(|batch| batch.id()).collect(),
        members.difference(&store.unneeded()),
    )
}
