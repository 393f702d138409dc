//! Workers that cannot read the input just now: a mount is late, a key has expired, or S3 is down.
//!
//! That is no fault of the job, so the worker pauses and tries again, and others go on meanwhile. The
//! one exception is a wrong path or key, which shows as a file on shared storage that no worker has
//! ever read, and that every worker is refused. To find that out, all are asked to check such a file.
//! Most workers will do for a file that is missing, but each has roots of its own, and speaks only for those.
//!
//! Nor is an adopted file waited for if all of its holders are up, and say that it has been deleted.
//!
//! Under a partition the job's [crew](crate::job::crew) has to include a worker that can read each
//! file. So while none of the crew is known to, the others are asked to check it too. Likewise a draining
//! worker is asked about the files that no other is known to read, and maps those that it can.

use super::*;
use crate::job::blame::Backoff;

#[derive(Default)]
pub(super) struct Readers {
    /// The files that some worker has read.
    read: BTreeSet<u32>,
    /// The workers that were refused each of the others.
    refused: BTreeMap<u32, Refusals>,
    /// For each file on shared storage that some worker could not read, whether each worker could when
    /// it last tried. The number grows whenever one of these changes.
    verdicts: BTreeMap<u32, BTreeMap<NodeId, bool>>,
    version: u64,
    /// When each worker was last asked to check one of those.
    asked: BTreeMap<NodeId, Time>,
    /// The workers that have left during the job, and so may be back before their mounts.
    restarted: BTreeSet<NodeId>,
    /// The folders in which each worker has found a file to be outside its roots.
    outside: BTreeMap<NodeId, BTreeSet<String>>,
    /// The copies of adopted files that could not be read.
    pauses: BTreeMap<(u32, NodeId), Backoff>,
    /// Those of them that were last found deleted, each with the beginning of the session that said so.
    deleted: BTreeMap<(u32, NodeId), Option<Time>>,
    /// What a worker last said of a file whose content it found bad.
    pub complaint: Option<String>,
    /// The same for each file of which another copy is tried.
    pub complaints_by_file: BTreeMap<u32, String>,
    /// What workers have said of files on shared storage, and no other has confirmed. The latest is last.
    pub unconfirmed: Vec<(u32, NodeId, String)>,
}

#[derive(Default)]
struct Refusals {
    by: BTreeSet<NodeId>,
    /// Those of them whose roots lack the file. That is certain, but says nothing of the others.
    barred: BTreeSet<NodeId>,
    reason: String,
}

impl Readers {
    pub fn has_read(&mut self, file: u32, worker: NodeId) {
        self.read.insert(file);
        self.refused.remove(&file);
        self.deleted.remove(&(file, worker));
        self.note_verdict(file, worker, true);
    }

    pub fn note_verdict(&mut self, file: u32, worker: NodeId, can_read: bool) {
        if let Some(verdicts) = self.verdicts.get_mut(&file) {
            self.version += u64::from(verdicts.insert(worker, can_read) != Some(can_read));
        }
    }

    /// Whether a worker could not open some file on shared storage, and so may have no mount to confirm a complaint with.
    pub fn lacks_a_file(&self, worker: NodeId) -> bool {
        self.verdicts.values().any(|verdicts| verdicts.get(&worker) == Some(&false))
    }

    pub fn worker_left(&mut self, worker: NodeId) {
        self.restarted.insert(worker);
    }
}

/// The folder of a file on shared storage.
fn folder_of(file: &DataFile) -> Option<&str> {
    let Location::Shared(listed) = &file.location else { return None };
    Some(listed.path.rsplit_once('/')?.0)
}

/// Whether so many workers that miss a file outweigh those that are away, which may be the very ones
/// that can read it.
fn are_most(cx: &Context, refusals: usize) -> bool {
    let (now, timeout) = (cx.now(), cx.cluster.settings().input_timeout);
    let away = Vec::from_iter(cx.cluster.workers().iter().map(|(_, it)| it).filter(|it| {
        !it.can_work(now)
            && it.stores()
            && (it.up || it.since.is_some_and(|since| now - since < timeout))
    }));
    refusals > 1
        && away.len() + cx.cluster.unseen_within(timeout) < refusals
        && away.iter().all(|it| now >= it.mounts_due)
}

/// Names the workers that have not refused a file, and may yet take part in the job.
fn who_may_have_the_root(cx: &Context, refused: &BTreeSet<NodeId>) -> Option<String> {
    let (workers, meta) = (cx.cluster.workers(), cx.cluster.meta());
    let describe = |name: &String| {
        let known = workers.find(name).map(|id| (id, &workers[id]));
        let state = match known {
            Some((id, it)) if refused.contains(&id) || it.refuses(&cx.job.program) => return None,
            Some((_, it)) if it.up => "not usable now",
            _ => "down",
        };
        Some(format!("{name} ({state})"))
    };
    let new = workers.iter().filter(|(_, it)| it.up && !meta.workers.contains(&it.name));
    let names = meta.workers.iter().chain(new.map(|(_, it)| &it.name));
    let mut awaited = Vec::from_iter(names.filter_map(describe));
    if awaited.is_empty() && cx.cluster.coming() > 0 {
        awaited.push("the rest of --expect-workers".into());
    }
    (!awaited.is_empty()).then(|| crate::data::list(awaited.iter()))
}

impl MapStage {
    /// Puts first a piece that is not thought to be outside a worker's roots, if the group has one.
    /// Otherwise workers with different roots would pause at each other's pieces all through the job.
    pub(super) fn put_readable_first(&mut self, group: usize, worker: NodeId) {
        if let Some(file) = self.locality.last_readers.get(&worker) {
            return self.shares.put_first(group, *file);
        }
        let Some(outside) = self.readers.outside.get(&worker) else { return };
        let may_read = |file: &u32| {
            folder_of(self.locality.file(*file)).is_none_or(|it| !outside.contains(it))
        };
        let mut files = self.shares.groups()[group].pieces.iter().rev().map(|it| it.split.file);
        if let Some(file) = files.find(may_read) {
            self.shares.put_first(group, file);
        }
    }

    /// The workers whose word counts on whether a path is wrong.
    fn witnesses(&self, cx: &Context) -> Vec<NodeId> {
        let workers = cx.cluster.workers().mappers_for(cx.now(), &cx.job.program);
        workers.map(|(id, _)| id).filter(|id| !self.locality.is_excluded(*id)).collect()
    }

    /// The draining workers that could stand in for those.
    fn reserves(&self, cx: &Context) -> Vec<NodeId> {
        let draining = cx.cluster.meta().draining.iter();
        let draining = draining.filter_map(|name| cx.cluster.workers().find(name));
        let is_fit = |id: &NodeId| {
            cx.cluster.can_work_on(*id, &cx.job.program) && !self.locality.is_excluded(*id)
        };
        draining.filter(is_fit).collect()
    }

    /// Finds the draining workers without which some file would not be mapped.
    fn find_last_readers(&mut self, cx: &mut Context) {
        self.locality.last_readers.clear();
        let reserves = self.reserves(cx);
        if reserves.is_empty() || self.readers.verdicts.is_empty() {
            return;
        }
        let witnesses = self.witnesses(cx);
        let is_stranded = |(file, verdicts): &(&u32, &BTreeMap<NodeId, bool>)| {
            !self.input.is_claimed(**file)
                && !witnesses.iter().any(|id| verdicts.get(id) == Some(&true))
        };
        let stranded = self.readers.verdicts.iter().filter(is_stranded).map(|(file, _)| *file);
        let stranded = Vec::from_iter(stranded.take(FILES_PER_CHECK));
        for worker in reserves {
            let reads = |file: &&u32| self.readers.verdicts[*file].get(&worker) == Some(&true);
            match stranded.iter().find(reads) {
                Some(file) => _ = self.locality.last_readers.insert(worker, *file),
                None => self.ask_to_check(cx, vec![worker], &stranded),
            }
        }
    }

    /// Fails the job if a file's path is wrong, and else asks those workers that have yet to say.
    fn look_into_refusals(&mut self, cx: &mut Context) {
        let most = self.readers.refused.iter().max_by_key(|(_, it)| it.by.len());
        let Some((&file, Refusals { by, barred, reason })) = most else { return };
        let reserves = self.reserves(cx);
        let others = self.witnesses(cx).into_iter().chain(reserves.iter().copied());
        let others = Vec::from_iter(others.filter(|id| !by.contains(id)));
        let are_enough = by.len() - barred.len() >= ENOUGH_REFUSALS
            && reserves.iter().all(|id| by.contains(id))
            && self.attempts.iter().all(|(_, it)| it.split.file != file);
        if are_enough || others.is_empty() && barred.is_empty() && are_most(cx, by.len()) {
            return cx.job.fail(reason.clone());
        }
        if others.is_empty() && !barred.is_empty() {
            let Some(who) = who_may_have_the_root(cx, by) else {
                return cx.job.fail(reason.clone());
            };
            let reason = format!("waiting for {who}, since the other workers say: {reason}");
            cx.wait_for(Need::Worker, reason);
        }
        self.ask_to_check(cx, others, &[file]);
    }

    /// Under a partition, finds out who can read the files that the crew cannot.
    fn look_beyond_crew(&mut self, cx: &mut Context) {
        let crew = &cx.job.crew;
        if !crew.shuns_any() && crew.obstacle().is_none() {
            return;
        }
        let witnesses = self.witnesses(cx);
        let is_in_doubt = |(file, verdicts): &(&u32, &BTreeMap<NodeId, bool>)| {
            let reads = |id: &NodeId| !crew.shuns(*id) && verdicts.get(id) == Some(&true);
            match crew.obstacle() {
                Some(_) => verdicts.values().any(|can_read| !can_read),
                None => !self.input.is_claimed(**file) && !witnesses.iter().any(reads),
            }
        };
        let files = self.readers.verdicts.iter().filter(is_in_doubt).map(|(file, _)| *file);
        let files = Vec::from_iter(files.take(FILES_PER_CHECK));
        self.ask_to_check(cx, witnesses, &files);
    }

    /// The worker of the oldest running map, if all of them read from S3 and are taking long. A request
    /// that hangs is reported only when it has timed out.
    pub fn awaited_reader_of_s3(&self, now: Time) -> Option<NodeId> {
        let mut oldest = None;
        for (_, attempt) in self.attempts.iter_running() {
            attempt.mapping_since().filter(|since| now - *since > LONG_MAP_FROM_S3)?;
            if !self.locality.file(attempt.split.file).is_on_s3() {
                return None;
            }
            oldest = oldest.or(Some(attempt.worker));
        }
        oldest
    }

    /// Grows whenever [`MapStage::reader_sets`] may have changed.
    pub fn readers_version(&self) -> u64 {
        self.readers.version
    }

    /// Lists of workers, each of which has all that may be able to read some of the shared input. A
    /// file that none is known to read has no list, since no choice of workers would help.
    pub fn reader_sets(&self, usable: &[NodeId]) -> BTreeSet<Vec<NodeId>> {
        let trusted = || usable.iter().copied().filter(|id| !self.locality.is_excluded(*id));
        let readers = |verdicts: &BTreeMap<NodeId, bool>| {
            let may_read = trusted().filter(|id| verdicts.get(id) != Some(&false));
            trusted().any(|id| verdicts.get(&id) == Some(&true)).then(|| may_read.collect())
        };
        let all = Some(Vec::from_iter(trusted())).filter(|all| !all.is_empty());
        self.readers.verdicts.values().filter_map(readers).chain(all).collect()
    }

    /// Has those of these workers check the files that have not just been asked.
    fn ask_to_check(&mut self, cx: &mut Context, workers: Vec<NodeId>, files: &[u32]) {
        let now = cx.now();
        for worker in workers {
            let is_due = self.readers.asked.get(&worker).is_none_or(|at| now - *at > FIRST_PAUSE)
                && cx.job.is_running()
                && cx.cluster.has_attachments(worker, &cx.job.program);
            if !is_due {
                continue;
            }
            let check =
                self.checks.start(worker, files.to_vec(), &self.locality, cx.cluster.replicas());
            if !check.is_empty() {
                self.readers.asked.insert(worker, now);
                cx.enlist(worker);
                cx.cluster.send(worker, FromLeader::Check(cx.job.id, check));
            }
        }
    }

    /// Does without a worker's copy of an adopted file, for as long as there is another.
    pub(super) fn pause_copy(&mut self, now: Time, file: u32, worker: NodeId) {
        self.readers.pauses.entry((file, worker)).or_default().fail(now);
        if self.locality.set_readable(file, worker, false) {
            self.checks.relist();
            self.shares.invalidate();
        }
    }

    pub(super) fn cannot_read(
        &mut self,
        cx: &mut Context,
        file: u32,
        worker: NodeId,
        why: &Failure,
    ) {
        let (now, readers) = (cx.now(), &mut self.readers);
        if !matches!(self.locality.file(file).location, Location::Shared(_)) {
            let holder = &cx.cluster.workers()[worker];
            match matches!(why, Failure::Deleted(_)) && now >= holder.mounts_due {
                true => readers.deleted.insert((file, worker), holder.since),
                false => readers.deleted.remove(&(file, worker)),
            };
            return self.pause_copy(now, file, worker);
        }
        readers.verdicts.entry(file).or_default();
        readers.note_verdict(file, worker, false);
        cx.job.faults.bench(worker, now);
        self.shares.replan_soon();
        // An earlier leader may have seen the file read.
        let is_missing = matches!(why, Failure::Unreadable(_))
            && !readers.restarted.contains(&worker)
            && now >= cx.cluster.workers()[worker].mounts_due
            && !cx.job.is_inherited;
        let is_barred = matches!(why, Failure::OutsideRoots(_));
        if is_barred && let Some(folder) = folder_of(self.locality.file(file)) {
            readers.outside.entry(worker).or_default().insert(folder.into());
        }
        if (is_missing || is_barred) && !readers.read.contains(&file) {
            let refused = readers.refused.entry(file).or_default();
            refused.by.insert(worker);
            refused.barred.extend(is_barred.then_some(worker));
            refused.reason = why.to_string();
        }
    }

    /// Whether an adopted file has been deleted, and no worker that could still bring a good copy is away.
    pub(super) fn is_gone(&self, cx: &Context, file: u32) -> bool {
        let (workers, meta) = (cx.cluster.workers(), cx.cluster.meta());
        let lacks_it = |id: NodeId| {
            workers[id].up && self.readers.deleted.get(&(file, id)) == Some(&workers[id].since)
        };
        let is_forgotten =
            |id: NodeId| !workers[id].up && !meta.workers.contains(&workers[id].name);
        let has_had_time = |name: &String| {
            workers
                .find(name)
                .is_some_and(|id| workers[id].up && cx.now() >= workers[id].mounts_due)
        };
        let may_have_unknown_copies = || {
            meta.stand_ins.of(self.locality.file(file)).is_some()
                || sluice_catalog::dataset_names(&cx.job.spec.inputs)
                    .flat_map(|name| meta.entry(name))
                    .any(|entry| entry.adoption.is_some() || !entry.searches.is_empty())
        };
        let witnesses = self.locality.possible_holders(file).filter(|id| lacks_it(*id)).count();
        let is_missed_by_all = match self.locality.file(file).on_shared_storage {
            true => witnesses >= MAX_SHARED_READERS.min(workers.schedulable(cx.now()).count()),
            false => {
                self.locality.possible_holders(file).all(|id| lacks_it(id) || is_forgotten(id))
            }
        };
        witnesses > 0
            && is_missed_by_all
            && meta.growing_input(&cx.job.spec).is_none()
            && (!may_have_unknown_copies() || meta.workers.iter().all(has_had_time))
    }

    /// Ends the pauses that are over, and notes if no worker is left that is trusted with the input.
    pub fn review_readers(&mut self, cx: &mut Context) {
        self.look_into_refusals(cx);
        self.look_beyond_crew(cx);
        self.find_last_readers(cx);
        self.uphold_if_nobody_is_left(cx);
        let (now, workers) = (cx.now(), cx.cluster.workers());
        if cx.job.faults.review_bench(now) {
            self.shares.replan_soon();
        }
        let is_fit = |id| {
            workers[id].may_map(now)
                && workers[id].can_run(&cx.job.program)
                && !cx.cluster.is_stalled(id)
                && !cx.job.seems_hung(id)
                && !cx.job.crew.shuns(id)
        };
        if self.locality.find_readers(cx.cluster, is_fit) {
            self.checks.relist();
            self.shares.invalidate();
        }
        for (&(file, worker), pause) in &self.readers.pauses {
            let has_other = || self.locality.copies(file).any(|(id, _)| workers[id].can_send());
            if !pause.is_pausing(now)
                && !has_other()
                && self.locality.set_readable(file, worker, true)
            {
                self.shares.invalidate();
            }
        }
        let Some(complaint) = self.readers.complaint.as_ref().filter(|_| !self.input.is_verified())
        else {
            return;
        };
        // The wait has the job take back those that it avoids.
        let all = workers.mappers_for(now, &cx.job.program);
        let mut all = all.filter(|(id, _)| !cx.job.crew.avoids(*id)).peekable();
        if all.peek().is_some() && all.all(|(id, _)| self.locality.is_excluded(id)) {
            drop(all);
            let reason =
                format!("waiting for a second worker, since the only one says: {complaint}");
            cx.wait_for(Need::Worker, reason);
        }
    }
}
