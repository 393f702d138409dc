//! The runs that a worker keeps for later jobs: which there are, whom each serves, and which go
//! first when room is needed.
//!
//! A run is kept as soon as it is mapped, and replaces those that it overlaps. The table holds only
//! names. Whether a run suits a job, and whether it is sound, is for the task that
//! [offers](super::Work::Offer) it to find out.
//!
//! A spare copy of another worker's run only takes room that is left over. It replaces none of this
//! worker's own, and goes before any of those.

use super::{Disk, Effect, Garbage, MappedRun, Work, WorkerState};
use sluice_protocol::*;
use std::collections::BTreeMap;

/// When runs have to go, this part of the limit is freed besides, so that it is not done each time.
const SLACK_PART: u64 = 32;
/// However small they are, no more runs are kept. The keys of their files are in the inventory, which
/// this bounds to 3.4 MB.
pub(super) const MAX_RUNS: u64 = 100_000;
/// Of more runs, only the largest are offered to a job. Each costs the leader an attempt.
pub(super) const MAX_OFFERED: usize = 1 << 14;

/// What came of looking at kept runs for a job.
pub struct FoundRuns<D: Disk> {
    /// Those that suit the job. Of two that overlap, the first is preferred.
    pub runs: Vec<MappedRun<D>>,
    /// See [`Offer::samples`].
    pub samples: Vec<Mapped>,
}

#[derive(Default)]
pub(super) struct KeptRuns {
    /// The runs of each file, and when each was last used, by `clock`.
    files: BTreeMap<FileKey, BTreeMap<KeptRun, u64>>,
    count: u64,
    bytes: u64,
    limit_bytes: u64,
    clock: u64,
}

impl KeptRuns {
    /// The keys of the files, and the same for each audience that they have.
    pub fn files(&self) -> Vec<FileKey> {
        let served = self.files.values().flat_map(BTreeMap::keys).map(KeptRun::listed_key);
        let mut keys = Vec::from_iter(self.files.keys().copied().chain(served));
        keys.dedup();
        keys
    }

    fn of(&self, file: &FileKey) -> impl Iterator<Item = &KeptRun> + use<'_> {
        self.files.get(file).into_iter().flat_map(BTreeMap::keys)
    }

    fn touch(&mut self, run: &KeptRun) {
        self.clock += 1;
        if let Some(used) = self.files.get_mut(&run.file).and_then(|runs| runs.get_mut(run)) {
            *used = self.clock;
        }
    }

    /// The spare runs and then those that were used longest ago, as many as must go for the rest to fit.
    fn surplus(&self) -> Vec<KeptRun> {
        if self.bytes <= self.limit_bytes && self.count <= MAX_RUNS {
            return Vec::new();
        }
        let mut runs = Vec::from_iter(self.files.values().flatten());
        runs.sort_unstable_by_key(|(run, used)| (!run.is_spare, **used));
        let (mut left, target) = (self.bytes, self.limit_bytes - self.limit_bytes / SLACK_PART);
        let mut count = self.count;
        let must_go = |run: &KeptRun| {
            (left, count) = (left - run.bytes, count - 1);
            left + run.bytes > target || count >= MAX_RUNS - MAX_RUNS / SLACK_PART
        };
        runs.into_iter().map(|(run, _)| *run).take_while(must_go).collect()
    }
}

impl<D: Disk> WorkerState<D> {
    /// The room that kept runs take.
    pub fn kept_bytes(&self) -> u64 {
        self.kept.bytes
    }

    /// All kept runs, in ascending order.
    pub fn kept_runs(&self) -> impl Iterator<Item = &KeptRun> {
        self.kept.files.values().flat_map(BTreeMap::keys)
    }

    /// See [`Inventory::lately_kept`].
    pub(super) fn lately_kept(&self) -> Vec<(FileKey, u64)> {
        let mut covered = BTreeMap::<_, u64>::new();
        let runs = self.kept_runs().filter(|run| run.file.is_in_catalog && !run.is_spare);
        for run in runs.filter(|run| self.jobs.contains_key(&run.job)) {
            *covered.entry((run.file, run.job)).or_default() += run.end - run.start;
        }
        covered.into_iter().map(|((file, _), bytes)| (file, bytes)).collect()
    }

    /// Whether maps should keep their runs. They do not until the driver has set a limit.
    pub fn keeps_runs(&self) -> bool {
        self.kept.limit_bytes > 0
    }

    /// Deletes the runs that were used longest ago, now and from now on, until the rest fit.
    pub fn limit_kept(&mut self, bytes: u64) {
        self.kept.limit_bytes = bytes;
        self.drop_kept(&self.kept.surplus());
    }

    /// Gives up at least so much room if kept runs have it, and at least half of theirs. Returns the
    /// runs that go, for a driver that cannot wait for the effect.
    pub fn yield_room(&mut self, bytes: u64) -> Vec<KeptRun> {
        let Some(left) = self.kept.bytes.checked_sub(bytes) else { return Vec::new() };
        self.kept.limit_bytes = self.kept.limit_bytes.min(left).min(self.kept.bytes / 2);
        let surplus = self.kept.surplus();
        self.drop_kept(&surplus);
        surplus
    }

    /// Takes in the runs that an earlier process left on the disk.
    pub fn restore_kept(&mut self, mut runs: Vec<KeptRun>) {
        runs.sort_unstable_by_key(|run| run.serial);
        let surplus = Vec::from_iter(runs.drain(..runs.len().saturating_sub(MAX_RUNS as usize)));
        self.effects.extend((!surplus.is_empty()).then_some(Effect::DeleteKept(surplus)));
        runs.into_iter().for_each(|run| self.enter_kept(run));
    }

    /// Deletes kept runs. A job that has taken one up can still read it.
    pub fn drop_kept(&mut self, runs: &[KeptRun]) {
        let (mut dropped, mut lost) = (Vec::new(), Vec::new());
        for run in runs {
            let Some(others) = self.kept.files.get_mut(&run.file) else { continue };
            if others.remove(run).is_some() {
                self.kept.count -= 1;
                self.kept.bytes -= run.bytes;
                dropped.push(*run);
                let is_last = !others.keys().any(|other| other.is_listed_with(run));
                lost.extend(is_last.then(|| run.listed_key()));
            }
            if others.is_empty() {
                self.kept.files.remove(&run.file);
                lost.push(run.file);
            }
        }
        self.effects.extend((!dropped.is_empty()).then_some(Effect::DeleteKept(dropped)));
        if !lost.is_empty() {
            self.report(ToLeader::KeptFiles { gained: Vec::new(), lost });
        }
    }

    /// Deletes the runs of all files that were given by their paths.
    pub fn drop_kept_by_path(&mut self) {
        let by_path = self.kept_runs().filter(|run| !run.file.is_in_catalog);
        self.drop_kept(&Vec::from_iter(by_path.copied()));
    }

    /// The kept runs that a job has taken up since this was last asked. When one of its tasks meets
    /// damage, the driver checks these.
    pub fn take_suspects(&mut self, job: JobId) -> Vec<KeptRun> {
        self.jobs.get_mut(&job).map(|job| std::mem::take(&mut job.reused)).unwrap_or_default()
    }

    /// Refuses a spare run for which any other would have to go.
    pub fn check_room_for_spare(&self, run: &KeptRun) -> Result<(), Failure> {
        let KeptRuns { count, bytes, limit_bytes, .. } = self.kept;
        let room = (limit_bytes - limit_bytes / SLACK_PART).saturating_sub(bytes);
        match run.bytes < room && count < MAX_RUNS - MAX_RUNS / SLACK_PART {
            true => Ok(()),
            false => Err(Failure::Retryable("there is no room for a spare run".into())),
        }
    }

    /// A map has kept its run, or a spare one has arrived.
    pub fn add_kept(&mut self, run: KeptRun) {
        self.enter_kept(run);
        self.drop_kept(&self.kept.surplus());
    }

    fn enter_kept(&mut self, run: KeptRun) {
        let runs = self.kept.files.entry(run.file).or_default();
        let mut gained = Vec::from_iter(runs.is_empty().then_some(run.file));
        let is_first = !runs.keys().any(|other| other.is_listed_with(&run));
        gained.extend(is_first.then(|| run.listed_key()));
        // The runs of one recipe do not overlap, so those in the way come just before the end.
        let earlier = runs.range(..KeptRun { start: run.end, end: 0, ..run }).rev();
        let is_in_the_way = |it: &KeptRun| {
            (it.audience, it.recipe) == (run.audience, run.recipe) && it.end > run.start
        };
        let replaced = Vec::from_iter(earlier.map(|(it, _)| *it).take_while(is_in_the_way));
        if runs.contains_key(&run) {
            return;
        } else if run.is_spare && replaced.iter().any(|other| !other.is_spare) {
            return self.effects.push_back(Effect::DeleteKept(vec![run]));
        }
        runs.insert(run, 0);
        self.kept.touch(&run);
        self.kept.count += 1;
        self.kept.bytes += run.bytes;
        self.drop_kept(&replaced);
        if !gained.is_empty() {
            self.report(ToLeader::KeptFiles { gained, lost: Vec::new() });
        }
    }

    pub(super) fn drop_kept_files(&mut self, files: &[FileKey], user: Option<&str>) {
        let (audience, runs) =
            (user.map(Audience::of), files.iter().flat_map(|it| self.kept.of(it)));
        let runs = runs.filter(|run| audience.is_none_or(|it| it == run.audience));
        self.drop_kept(&Vec::from_iter(runs.copied()));
    }

    /// Starts to look at those runs of some files that the job's user may use.
    pub(super) fn find_kept(&mut self, job: JobId, queries: Vec<KeptQuery>) {
        let Some(user) = self.jobs.get(&job).map(|job| job.user) else { return };
        let candidates = |KeptQuery { file, keys, reread, is_hashed }| {
            let runs = keys.iter().flat_map(|key| self.kept.of(key));
            let allowed = runs.filter(|run| [user, Audience::ALL].contains(&run.audience));
            let allowed = allowed.filter(|run| match is_hashed {
                true => reread.allows(run.job),
                false => reread.allows_run(run.job, job),
            });
            Some((file, Vec::from_iter(allowed.copied()))).filter(|(_, runs)| !runs.is_empty())
        };
        let files = Vec::from_iter(queries.into_iter().filter_map(candidates));
        match files.is_empty() {
            true => self.offer(job, FoundRuns { runs: Vec::new(), samples: Vec::new() }),
            false => self.start(job, Work::Offer(files)),
        }
    }

    /// Holds the runs that were found until the leader has chosen, and offers them.
    pub(super) fn offer(&mut self, id: JobId, FoundRuns { runs, samples }: FoundRuns<D>) {
        let (mut offered, mut unused) = (BTreeMap::<_, MappedRun<D>>::new(), Vec::new());
        for run in runs {
            let Split { file, range } = run.mapped.split.clone();
            let mut before_end = offered.range((file, 0)..(file, range.end));
            match before_end.next_back().is_some_and(|it| it.1.mapped.split.range.end > range.start)
            {
                true => unused.push(run),
                false => _ = offered.insert((file, range.start), run),
            }
        }
        if offered.len() > MAX_OFFERED {
            let mut sizes =
                Vec::from_iter(offered.iter().map(|it| (it.1.mapped.split.bytes(), *it.0)));
            sizes.sort_unstable();
            let smallest = &sizes[..sizes.len() - MAX_OFFERED];
            unused.extend(smallest.iter().filter_map(|(_, key)| offered.remove(key)));
        }
        let mut offer = Offer { samples, ..Offer::default() };
        for MappedRun { mapped, kept, .. } in offered.values() {
            let is_own = kept.iter().any(|name| name.job == id);
            if is_own { &mut offer.own } else { &mut offer.runs }.push(mapped.clone());
        }
        self.jobs.entry(id).and_modify(|job| job.offers.push_back(offered));
        self.effects.extend(dropping(unused));
        self.report(ToLeader::Offered(id, offer));
    }

    /// Takes the leader's answer to the oldest offer. If the runs do not make up one of the splits,
    /// its attempt gets none, and the flush that names it fails.
    pub(super) fn reuse(&mut self, job: JobId, splits: Vec<(AttemptId, Split)>) {
        let Some(job) = self.jobs.get_mut(&job) else { return };
        let (mut offered, mut unused) = (job.offers.pop_front().unwrap_or_default(), Vec::new());
        for (attempt, Split { file, range }) in splits {
            let within = (file, range.start)..(file, range.end.max(range.start));
            let runs = Vec::from_iter(offered.extract_if(within, |_, _| true).map(|it| it.1));
            let ends = runs.first().zip(runs.last());
            let is_whole = runs.is_sorted_by(|a, b| a.mapped.is_followed_by(&b.mapped))
                && ends.map(|(a, b)| a.mapped.split.range.start..b.mapped.split.range.end)
                    == Some(range);
            if !is_whole {
                unused.extend(runs);
                continue;
            }
            let mut run = runs.into_iter().reduce(MappedRun::join).expect("it has ends");
            run.kept.iter().for_each(|it| self.kept.touch(it));
            job.reused.extend(&run.kept);
            run.mapped.attempt = attempt;
            unused.extend(job.runs.insert(attempt, run));
        }
        unused.extend(offered.into_values());
        self.effects.extend(dropping(unused));
    }

    /// Lets go of the kept runs that jobs hold and have yet to flush. The next leader asks anew,
    /// and so also gets the samples that it may need.
    pub(super) fn withdraw_offers(&mut self) {
        for job in self.jobs.values_mut() {
            let mut runs = Vec::from_iter(job.offers.drain(..).flat_map(BTreeMap::into_values));
            runs.extend(job.runs.extract_if(.., |_, run| run.is_reused).map(|(_, run)| run));
            self.effects.extend(dropping(runs));
        }
    }
}

fn dropping<D: Disk>(runs: Vec<MappedRun<D>>) -> Option<Effect<D>> {
    (!runs.is_empty()).then(|| Effect::Drop(Garbage::Runs(runs)))
}

impl<D: Disk> MappedRun<D> {
    pub(super) fn join(mut self, next: MappedRun<D>) -> MappedRun<D> {
        self.mapped.join(&next.mapped);
        self.accumulators.absorb(&next.accumulators);
        self.accumulators.reads.absorb(&next.accumulators.reads);
        self.kept.extend(next.kept);
        MappedRun { run: D::join(self.run, next.run), ..self }
    }
}
