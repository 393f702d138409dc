//! Takes the runs that workers have kept from earlier jobs, in place of mapping their input again.
//!
//! Each worker that has runs of the job's files is asked to offer them, and those files are not
//! mapped until it has answered. Of its offer, whatever is still unclaimed becomes attempts that
//! are already mapped, with neighbouring runs joined into one. From there on they are like any
//! others, so the same rules see to it that each record counts once. If they are given up, the
//! worker is asked again, since it has by then dropped any run that was damaged.
//!
//! A worker that is down is not waited for, unless it is being restarted or the workers are still starting, and it should
//! come sooner than its input could be mapped. Those that have spare copies of its runs are asked
//! in its place.
//!
//! The job's own runs are kept too. When it loses a map output with its worker, it asks for them in the
//! same way, and they stand for the maps that they were.

use super::*;
use crate::cluster::kept::Keeping;
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_catalog::FilesReread;

#[derive(Default)]
pub(in crate::job) struct KeptInput {
    /// For each file, how its runs are kept, if they are.
    keeping: Vec<Option<Keeping>>,
    files_by_key: FxHashMap<FileKey, Vec<u32>>,
    questions: BTreeMap<NodeId, Question>,
    /// How often each worker has been asked.
    asked: FxHashMap<NodeId, u32>,
    /// For each file that is held back, how many questions it waits for.
    awaited: FxHashMap<u32, u32>,
    /// The claimed splits that were not mapped, by their files and starts, and who has each.
    reused: FxHashMap<(u32, u64), NodeId>,
    /// Their bytes, in each file and in all.
    bytes_by_file: FxHashMap<u32, u64>,
    bytes: u64,
    whole_files: u32,
    /// The input that the questions which have been answered were expected to save.
    promised_bytes: u64,
    /// The files that are mapped afresh, since their kept runs did not join up or could not be compared.
    distrusted: BTreeSet<u32>,
    /// The workers that have taken runs up, and have not been told to flush them.
    unflushed: BTreeSet<NodeId>,
    /// The files of which map outputs were lost with their workers.
    lost_files: BTreeSet<u32>,
    /// The attempts that were taken up from kept runs, and have yet to be in a map output.
    taken_up: FxHashSet<AttemptId>,
}

/// What a worker is to be asked, or has yet to answer.
#[derive(Default)]
struct Question {
    files: BTreeSet<u32>,
    /// Set when the leader first goes over it.
    stakes: Option<Stakes>,
    /// Whether the files have been left out of which it has only spare runs that are not needed.
    is_sifted: bool,
    is_sent: bool,
}

#[derive(Clone, Copy)]
struct Stakes {
    since: Time,
    /// About how much input the worker has runs of, and how long it would take to map that.
    bytes: u64,
    map_s: f64,
}

impl KeptInput {
    pub fn keeping(&self) -> &[Option<Keeping>] {
        &self.keeping
    }

    pub fn reused_bytes(&self) -> u64 {
        self.bytes
    }

    pub fn reused_in(&self, file: u32) -> u64 {
        self.bytes_by_file.get(&file).copied().unwrap_or(0)
    }

    pub fn reused_files(&self) -> u32 {
        self.whole_files
    }

    /// Whether some worker may be about to offer runs, of any file or of this one.
    pub fn awaits_any(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn awaits(&self, file: u32) -> bool {
        self.awaited.contains_key(&file)
    }

    /// Whether the plan should wait for more offers, and for their samples.
    pub(super) fn holds_plan_up(&self, input_bytes: u64) -> bool {
        self.awaits_any() && self.bytes < input_bytes / 2
    }

    pub(super) fn is_reused(&self, split: &Split) -> bool {
        self.reused.contains_key(&(split.file, split.range.start))
    }

    fn ask(&mut self, worker: NodeId, file: u32) {
        let question = self.questions.entry(worker).or_default();
        (question.is_sifted, question.is_sent) = (false, false);
        if question.files.insert(file) {
            *self.awaited.entry(file).or_default() += 1;
        }
    }

    /// Says whether there was a question.
    fn stop_waiting(&mut self, worker: NodeId) -> bool {
        let Some(question) = self.questions.remove(&worker) else { return false };
        question.files.into_iter().for_each(|file| self.count_answer(file));
        true
    }

    fn count_answer(&mut self, file: u32) {
        let count = self.awaited.get_mut(&file).expect("the question was counted");
        *count -= 1;
        if *count == 0 {
            self.awaited.remove(&file);
        }
    }

    /// Whether a worker's question may bring back runs that the job has lost. A new leader cannot tell
    /// whose runs a worker has, unless the job has hardly begun.
    fn may_recover(&self, job: &JobCore, worker: NodeId) -> bool {
        job.absentees.departures(worker) > 0
            || job.is_inherited && job.plan.is_some()
            || !self.questions[&worker].files.is_disjoint(&self.lost_files)
    }

    /// Counts a split as reused on a worker, or no longer. Returns where it was before.
    fn set_reused(&mut self, split: &Split, file_bytes: u64, on: Option<NodeId>) -> Option<NodeId> {
        let before = match on {
            Some(worker) => self.reused.insert((split.file, split.range.start), worker),
            None => Some(self.reused.remove(&(split.file, split.range.start))?),
        };
        let [added, removed] = [on, before].map(|it| it.map_or(0, |_| split.bytes()));
        let bytes = self.bytes_by_file.entry(split.file).or_default();
        self.whole_files -= u32::from(*bytes == file_bytes && *bytes > 0);
        (*bytes, self.bytes) = (*bytes + added - removed, self.bytes + added - removed);
        self.whole_files += u32::from(*bytes == file_bytes && *bytes > 0);
        before
    }
}

impl MapStage {
    pub fn kept(&self) -> &KeptInput {
        &self.kept
    }

    /// The keys by which a base knows the job's files.
    pub fn file_keys(&self, cluster: &Cluster, spec: &JobSpec) -> FileKeys {
        FileKeys::of((0..).zip(&self.kept.keeping).map(|(file, keeping)| {
            let data = self.locality.file(file);
            let read = data.identity();
            match keeping {
                Some(it) => (data, it.keys_of(data, read), cluster.reread_of(spec, data, it)),
                // This is a part of an output, whose hash a worker has computed.
                None => (data, vec![FileKey::in_catalog("", read)], Reread::default()),
            }
        }))
    }

    /// If the job was to read every file afresh, retires what other jobs have made of them.
    pub fn record_reread(&self, job: &JobCore, cluster: &mut Cluster) {
        if job.spec.reuse == Reuse::None {
            let files = (0..).zip(&self.kept.keeping);
            let keys =
                files.filter_map(|(file, it)| Some(it.as_ref()?.keys(self.locality.file(file))));
            let analyst = job.program.folders.is_some().then(|| job.spec.user.clone());
            let reread = FilesReread::new(job.users_job(), analyst, keys.flatten().collect());
            cluster.propose(Change::Reread(reread.into()), None);
        }
    }

    /// Notes how the runs of the job's next files are kept, and which workers have any.
    pub fn expect_kept(&mut self, cluster: &Cluster, keeping: Vec<Option<Keeping>>) {
        for keeping in keeping {
            self.kept.keeping.push(keeping);
            self.expect_kept_of(cluster, self.kept.keeping.len() as u32 - 1);
        }
    }

    /// The same for the keys that one file has gained.
    pub(super) fn expect_kept_of(&mut self, cluster: &Cluster, file: u32) {
        let keeping = self.kept.keeping[file as usize].as_ref();
        for key in keeping.map(|it| it.keys(self.locality.file(file))).unwrap_or_default() {
            let files = self.kept.files_by_key.entry(key).or_default();
            if !files.contains(&file) {
                files.push(file);
                cluster.kept().holders(&key).iter().for_each(|worker| self.kept.ask(*worker, file));
            }
        }
    }

    /// The same for a worker that has joined, or is about to again.
    pub(super) fn expect_kept_on(&mut self, cluster: &Cluster, worker: NodeId) {
        self.stop_waiting_for(worker);
        let files = cluster.kept().held_by(worker).filter_map(|it| self.kept.files_by_key.get(it));
        for file in Vec::from_iter(files.flatten().copied()) {
            self.kept.ask(worker, file);
            self.shares.invalidate();
        }
    }

    /// A map output is about to be given up because its maker has left. Its runs may still be had from
    /// their spare copies, or from that worker if it is back.
    pub fn expect_kept_for(&mut self, cluster: &Cluster, id: MapOutputId, maker: NodeId) {
        let splits = self.outputs.get(&id).into_iter().flat_map(|lineage| &lineage.splits);
        for file in BTreeSet::from_iter(splits.map(|split| split.file)) {
            self.kept.lost_files.insert(file);
            let keeping = self.kept.keeping[file as usize].as_ref();
            let keys = keeping.map(|keeping| keeping.keys(self.locality.file(file)));
            for key in keys.into_iter().flatten() {
                let maker = cluster.kept().is_held_by(&key, maker).then_some(maker);
                let holders = cluster.kept().holders(&key.spare()).iter().copied().chain(maker);
                for holder in holders.filter(|holder| cluster.workers()[*holder].up) {
                    self.kept.ask(holder, file);
                }
            }
        }
    }

    /// The keys under which runs are kept of the content that a worker reads of a file.
    fn keys_of(&self, file: u32, worker: NodeId) -> Vec<FileKey> {
        let (data, content) = (self.locality.file(file), self.locality.content_for(file, worker));
        let keeping = self.kept.keeping.get(file as usize).and_then(Option::as_ref);
        keeping.map(|keeping| keeping.keys_of(data, content)).unwrap_or_default()
    }

    /// Whether a worker that may have made runs of a file is missing, or has lost all that it had kept.
    /// Otherwise their spare copies are left alone, since only the makers can see whether the file is still
    /// there and unchanged.
    fn needs_spares(&self, cx: &Context, file: u32) -> bool {
        let is_missing = |(id, _): (NodeId, bool)| {
            !cx.cluster.workers()[id].is_schedulable(cx.now())
                || cx.cluster.kept().held_by(id).next().is_none()
        };
        self.kept.lost_files.contains(&file)
            || self.locality.file(file).adopted_copies().count() < 2
            || self.locality.copies(file).any(is_missing)
    }

    fn sift(&mut self, cx: &Context, worker: NodeId) {
        let (kept, question) = (cx.cluster.kept(), &self.kept.questions[&worker]);
        let is_needless = |file: &u32| {
            let mut held = self.keys_of(*file, worker);
            held.retain(|key| kept.is_held_by(key, worker));
            !held.is_empty()
                && held.iter().all(|key| kept.has_only_spares(*key, worker, &cx.job.program.user))
                && !self.needs_spares(cx, *file)
        };
        let needless = Vec::from_iter(question.files.iter().copied().filter(is_needless));
        let question = self.kept.questions.get_mut(&worker).expect("callers have looked it up");
        question.is_sifted = true;
        needless.iter().for_each(|file| _ = question.files.remove(file));
        for file in needless {
            self.kept.count_answer(file);
            self.shares.invalidate();
        }
    }

    /// How a map that reads from this source is to keep its run. Only a worker with a copy of an
    /// adopted file can tell later whether that has changed.
    pub(super) fn keep_as(
        &self,
        job: &JobCore,
        file: u32,
        worker: NodeId,
        source: &Source,
    ) -> Option<KeepAs> {
        let (data, keeping) = (self.locality.file(file), self.kept.keeping.get(file as usize)?);
        let is_remote = matches!((&data.location, source), (Location::Adopted(_), Source::Blobs(held)) if held.is_empty());
        keeping.as_ref().filter(|_| !is_remote).map(|keeping| KeepAs {
            file: keeping.key(data, self.locality.content_for(file, worker)),
            is_for_all: keeping.is_for_all,
            job: job.users_job(),
        })
    }

    /// Sends the questions that can be sent, and gives up on those that take too long.
    pub fn ask_for_kept(&mut self, cx: &mut Context) {
        for worker in Vec::from_iter(self.kept.questions.keys().copied()) {
            let replaces =
                cx.job.spec.reuse == Reuse::None && !self.kept.may_recover(cx.job, worker);
            if !replaces && !self.kept.questions[&worker].is_sifted {
                self.sift(cx, worker);
            }
            let Stakes { since, map_s, .. } = self.stakes(cx, worker);
            let (now, info) = (cx.now(), &cx.cluster.workers()[worker]);
            let timeout_s = (map_s * OFFER_TIMEOUT_PART).max(MIN_OFFER_TIMEOUT_S);
            let can_help =
                info.may_map(now) && info.can_run(&cx.job.program) && !cx.job.crew.shuns(worker);
            let is_awaited = match () {
                _ if replaces => self.replace_kept(cx, worker),
                _ if info.may_be_restarting(now) && info.stores() => {
                    map_s > QUICKEST_RESTART.as_secs_f64()
                }
                // The runs may all be of other options, which the workers that came first will show.
                _ if !info.up => {
                    self.kept.bytes >= self.kept.promised_bytes / 2
                        && cx.cluster.expected_in_s(worker).is_some_and(|wait_s| wait_s < map_s)
                }
                _ if !can_help || (now - since).as_secs_f64() > timeout_s => false,
                _ if self.kept.questions[&worker].is_sent => true,
                _ => !cx.cluster.has_attachments(worker, &cx.job.program) || self.send(cx, worker),
            };
            if !is_awaited && self.kept.stop_waiting(worker) {
                self.shares.invalidate();
            }
        }
    }

    fn stakes(&mut self, cx: &Context, worker: NodeId) -> Stakes {
        let question = self.kept.questions.get_mut(&worker).expect("callers have looked it up");
        *question.stakes.get_or_insert_with(|| {
            let share = |&file: &u32| {
                let (data, keeping) = (self.locality.file(file), &self.kept.keeping[file as usize]);
                let keys = keeping.iter().flat_map(|it| it.keys(data));
                let count = |key| cx.cluster.kept().holders(&key).len();
                let holders: usize =
                    keys.map(|key| count(key).saturating_sub(count(key.spare()))).sum();
                data.bytes / holders.max(1) as u64
            };
            let bytes = question.files.iter().map(share).fold(0, u64::saturating_add);
            let speed = cx.cluster.workers().speeds(cx.job.kind())[worker.0 as usize];
            Stakes { since: cx.now(), bytes, map_s: bytes as f64 / speed.max(1.0) }
        })
    }

    /// The files of a worker's question, with the keys under which it has runs of each.
    fn files_asked(&self, cluster: &Cluster, worker: NodeId) -> Vec<(u32, Vec<FileKey>)> {
        let with_keys = |&file: &u32| {
            let mut keys = self.keys_of(file, worker);
            keys.retain(|key| cluster.kept().is_held_by(key, worker));
            (file, keys)
        };
        self.kept.questions[&worker].files.iter().map(with_keys).collect()
    }

    /// Sends a worker its question, and says whether there was anything to ask.
    fn send(&mut self, cx: &mut Context, worker: NodeId) -> bool {
        // A file that is mapped ahead is read by the worker that has its runs.
        for file in Vec::from_iter(self.kept.questions[&worker].files.iter().copied()) {
            let content = self.locality.content_on(file, worker);
            self.follow_reader(
                cx,
                file,
                content.filter(|_| self.locality.file(file).hash.is_none()),
            );
        }
        let query = |(file, keys): (u32, Vec<FileKey>)| {
            let source = self.locality.source(cx.cluster.replicas(), file, &[], worker);
            let is_due = !keys.is_empty() && !self.input.is_claimed(file);
            let can_check = self.keep_as(cx.job, file, worker, &source).is_some();
            let data @ DataFile { name, bytes, .. } = self.locality.file(file);
            let keeping = self.kept.keeping[file as usize].as_ref().filter(|_| is_due)?;
            let is_spare = |key: &FileKey| {
                cx.cluster.kept().has_only_spares(*key, worker, &cx.job.program.user)
            };
            if !can_check && !keys.iter().all(is_spare) {
                return None;
            }
            let reread = match cx.job.spec.reuse != Reuse::None && (can_check || data.is_hashed()) {
                true => cx.cluster.reread_of(&cx.job.spec, data, keeping),
                false => Reread::only(cx.job.users_job()),
            };
            let content = self.locality.content_for(file, worker).id();
            let name = name.clone();
            let file = InputCheck { content, file, name, file_bytes: *bytes, source };
            Some(KeptQuery { file, keys, reread, is_hashed: data.is_hashed() })
        };
        let files = self.files_asked(cx.cluster, worker);
        let queries = Vec::from_iter(files.into_iter().filter_map(query));
        if queries.is_empty() {
            return false;
        }
        *self.kept.asked.entry(worker).or_default() += 1;
        self.kept.questions.entry(worker).and_modify(|it| it.is_sent = true);
        cx.enlist(worker);
        cx.cluster.send(worker, FromLeader::FindKept(cx.job.id, queries));
        true
    }

    /// Has a worker drop the runs that the job's own are to replace. A user who cannot keep runs
    /// for others cannot drop theirs either. There is nothing to wait for.
    fn replace_kept(&mut self, cx: &mut Context, worker: NodeId) -> bool {
        let (mut of_all, mut own) = (Vec::new(), Vec::new());
        for (file, keys) in self.files_asked(cx.cluster, worker) {
            let keeping = self.kept.keeping[file as usize].as_ref();
            if keeping.is_some_and(|it| it.is_for_all) { &mut of_all } else { &mut own }
                .extend(keys);
        }
        for (keys, user) in [(of_all, None), (own, Some(cx.job.program.user.clone()))] {
            if !keys.is_empty() {
                cx.cluster.send(worker, FromLeader::DropKept(keys, user));
            }
        }
        false
    }

    pub(super) fn stop_waiting_for(&mut self, worker: NodeId) {
        if self.kept.stop_waiting(worker) {
            self.shares.invalidate();
        }
    }

    /// Claims what is free of a worker's offer.
    pub fn offered(&mut self, cx: &mut Context, worker: NodeId, offer: Offer) {
        let Offer { runs, own, samples } = offer;
        cx.cluster.count_steps((runs.len() + own.len()) as u64);
        let splits = [(own, true), (runs, false)].map(|(runs, are_own)| {
            self.splits_of(runs, are_own).into_iter().map(move |mapped| (mapped, are_own))
        });
        let (mut taken, mut replacements) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for mapped in samples {
            if let Some(sample) = self.sample.as_mut().filter(|_| self.input.is_free(&mapped.split))
            {
                self.measured.add(worker, &mapped, None);
                let file_bytes = self.locality.file(mapped.split.file).bytes;
                sample.add(mapped, file_bytes, &cx.job.spec.bound_hints);
            }
        }
        for (Mapped { split, boundaries, cuts, run_bytes, watermark, .. }, is_own) in
            splits.into_iter().flatten()
        {
            // Only a faulty worker offers a byte twice.
            if self.input.is_free(&split) {
                let (id, state) =
                    (AttemptId(cx.cluster.fresh_id()), AttemptState::Mapped(run_bytes));
                self.input.set_mapped(&split, boundaries, cuts);
                if is_own || self.input.lost(&split).is_some() {
                    self.input.note_recovered(&split);
                }
                if let Some(lost) = self.input.lost(&split) {
                    replacements.entry(lost.of).or_default().push(id);
                } else {
                    self.order.mapped(&split, watermark, false);
                    if !is_own {
                        self.note_reused(&split, worker);
                    }
                }
                self.insert(cx, id, Attempt { state, ..Attempt::new(worker, split.clone()) });
                self.kept.taken_up.insert(id);
                self.hash_orders.add(&self.locality, &split, None);
                taken.push((id, split));
            }
        }
        let files = BTreeSet::from_iter(taken.iter().map(|(_, split)| split.file));
        cx.cluster.send(worker, FromLeader::Reuse(cx.job.id, taken));
        // A replacement has nothing else in it.
        replacements.into_values().for_each(|attempts| self.flush_runs(cx, worker, attempts));
        if let Some(Question { stakes, is_sent: true, .. }) = self.kept.questions.get(&worker) {
            let bytes = stakes.map_or(0, |it| it.bytes);
            self.kept.promised_bytes = self.kept.promised_bytes.saturating_add(bytes);
            self.kept.stop_waiting(worker);
        }
        files.into_iter().for_each(|file| self.verify(cx, file));
        self.kept.unflushed.insert(worker);
        self.shares.invalidate();
        self.flush_reused(cx);
    }

    /// The splits that some runs can stand for. A lost split needs exactly its slices. The job's own
    /// runs are not joined otherwise, so that each can be recomputed if it is lost again.
    fn splits_of(&self, runs: Vec<Mapped>, are_own: bool) -> Vec<Mapped> {
        let belong_together =
            |last: &Mapped, next: &Split| match self.input.lost_slices_from(&last.split) {
                Some(mut slices) => {
                    slices.nth(usize::from(last.cuts) + 1).as_ref() == Some(&next.range)
                }
                None => !are_own && !self.touches_lost(&last.split) && !self.touches_lost(next),
            };
        let mut joined = Vec::<Mapped>::new();
        for run in runs.into_iter().filter(|run| self.can_reuse(run)) {
            match joined.last_mut() {
                Some(last) if last.is_followed_by(&run) && belong_together(last, &run.split) => {
                    last.join(&run)
                }
                _ => joined.push(run),
            }
        }
        joined.retain(|mapped| match self.input.lost(&mapped.split) {
            Some(lost) => (lost.boundaries, lost.cuts) == (mapped.boundaries, mapped.cuts),
            None => self.input.cuts_lost(&mapped.split).is_none(),
        });
        joined
    }

    fn can_reuse(&self, Mapped { split, content, boundaries, .. }: &Mapped) -> bool {
        !split.range.is_empty()
            && !self.kept.distrusted.contains(&split.file)
            && self.input.is_free(split)
            && self.locality.reads(split.file, *content)
            && self.input.known_start(split).is_none_or(|first| first == boundaries.first)
    }

    /// A file's splits do not join up. If any is a kept run, the fault may lie with that, and nothing
    /// can be built on its word. So the file is mapped afresh, and this returns true.
    pub(super) fn distrust_kept(&mut self, cx: &mut Context, file: u32) -> bool {
        if self.kept.reused_in(file) == 0 || !self.kept.distrusted.insert(file) {
            return false;
        }
        let name = &self.locality.file(file).name;
        tracing::info!(name, "kept runs do not join up, so their file is mapped afresh");
        let holders = self.kept.reused.iter().filter(|it| it.0.0 == file).map(|it| *it.1);
        if let Some(keeping) = &self.kept.keeping[file as usize] {
            let user = (!keeping.is_for_all).then(|| cx.job.program.user.clone());
            let keys = keeping.keys(self.locality.file(file));
            for worker in BTreeSet::from_iter(holders) {
                cx.cluster.send(worker, FromLeader::DropKept(keys.clone(), user.clone()));
            }
        }
        self.undo(cx, file);
        true
    }

    /// Does without a file's kept runs in this job, and leaves them to others.
    pub(super) fn map_afresh(&mut self, cx: &mut Context, file: u32) {
        self.kept.distrusted.insert(file);
        self.undo(cx, file);
    }

    /// Has the runs that workers have taken up flushed, once the job has its plan.
    pub(super) fn flush_reused(&mut self, cx: &mut Context) {
        if cx.job.plan.is_some() {
            for worker in std::mem::take(&mut self.kept.unflushed) {
                if !self.attempts.unflushed_on(worker).is_empty() {
                    self.flush(cx, worker);
                }
            }
        }
    }

    /// A split enters a map output that reaches this wave.
    pub(super) fn note_flushed(
        &mut self,
        cx: &Context,
        worker: NodeId,
        flushed: &FlushedSplit,
        wave: Wave,
    ) {
        let FlushedSplit { attempt, split, is_reused, .. } = flushed;
        match (self.attempts.get(*attempt), self.kept.taken_up.remove(attempt)) {
            (Some(_), false) if !is_reused => self.expose(cx, worker, flushed, wave),
            _ if *is_reused && self.input.lost(split).is_none() => self.note_reused(split, worker),
            _ => {}
        }
    }

    fn note_reused(&mut self, split: &Split, worker: NodeId) {
        self.kept.set_reused(split, self.locality.file(split.file).bytes, Some(worker));
    }

    /// A split is being given up. If it was reused, its worker may still have most of its runs.
    pub(super) fn release_reused(&mut self, split: &Split) {
        let file_bytes = self.locality.file(split.file).bytes;
        let Some(worker) = self.kept.set_reused(split, file_bytes, None) else { return };
        if self.kept.asked.get(&worker).is_none_or(|times| *times < MAX_TRIES) {
            self.kept.ask(worker, split.file);
            self.shares.invalidate();
        }
    }
}
