//! What is promised of a cohort store.
//!
//! - P1: a batch has each byte of its files once, and a version stands for exactly the files that its job
//!   was accepted with. That holds for as long as it is kept, whatever becomes of its batches.
//! - P3: every blob is confirmed on two machines, and keeps its copies.
//! - Only a user's removal unlinks a blob.
//! - In the end no disk has anything of a file that neither the data set nor a version has. Nor has a trash,
//!   unless such a version has expired.

use super::shared_folder::SharedFolder;
use super::tasks::{Held, MadeSummary, MappedFile, Records, sum_of, totals};
use super::{DATASET, READER, STORE};
use crate::bases::labels_in;
use crate::world::{World, ms};
use rustc_hash::FxHashMap;
use sluice_coordinator::cohort::{Store, StoreChange, Version};
use sluice_coordinator::{Change, Ending};
use sluice_protocol::{
    BasePart, Baseline, BlobId, CohortStep, CohortUse, FromLeader, JobId, Member, MemberId,
    Members, Partition, ReviewOrder, Source,
};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

#[derive(Default)]
pub(crate) struct Stores {
    /// The options of every job that a worker was told of, and the files that one was told to read.
    pub(super) options: BTreeMap<JobId, String>,
    files: BTreeMap<(JobId, u32), MappedFile>,
    /// The job that made each blob, its range and its content.
    pub(super) blobs: FxHashMap<BlobId, (JobId, Partition, Held)>,
    /// What each member was last made of, whether or not that was committed.
    members: FxHashMap<MemberId, Rc<(Member, MappedFile)>>,
    /// The files that each user's job over the cohort must count.
    pub(super) expected: BTreeMap<JobId, BTreeSet<MappedFile>>,
    /// The jobs whose versions are committed, and not removed.
    kept: BTreeSet<JobId>,
    /// Those whose versions have expired.
    expired: BTreeSet<JobId>,
    /// Those that a client was sent to read when they had dropped their sums.
    read_again: BTreeSet<JobId>,
    /// The members of every version that was committed.
    versions: BTreeMap<JobId, Members>,
    /// Every blob that the store has ever had.
    committed: BTreeSet<BlobId>,
    /// How many ranges the nights ask for.
    pub(super) ranges: u32,
    /// The owner's jobs that she has had delivered.
    delivered: BTreeSet<JobId>,
    /// The files on shared storage, and the bytes a second at which each worker of a biobank can read them.
    pub folder: SharedFolder,
    pub is_on_shared_storage: bool,
    pub(super) storage_speed: Option<f64>,
    /// How many times as large as its segments a batch is, if they differ.
    pub batch_growth: Option<f64>,
    /// The steps that have mapped a file as it was hashed, and the one whose batch was committed last.
    pub began_ahead: BTreeSet<JobId>,
    last_appender: Option<JobId>,
    last_batch: Rc<Records>,
    pub(super) last_summary: Option<MadeSummary>,
}

impl Stores {
    pub(super) fn kept(&self) -> impl Iterator<Item = JobId> {
        self.kept.iter().copied()
    }

    /// Whether a job labels a file of the cohort otherwise than most do. Its content never changes.
    pub fn is_renamed(&self, job: JobId, file: u32) -> Option<bool> {
        self.files.get(&(job, file)).map(|file| file.is_renamed)
    }

    /// The records of an append's files.
    pub(super) fn records_of(&mut self, job: JobId, members: &[Member]) -> Rc<Records> {
        let record = |(file, member): (u32, &Member)| {
            let file = &self.files[&(job, file)];
            let known =
                self.members.get(&member.id).filter(|known| (&known.0, &known.1) == (member, file));
            let record = known.cloned().unwrap_or_else(|| Rc::new((member.clone(), file.clone())));
            self.members.insert(member.id, record.clone());
            (member.id, record)
        };
        let records = Records::from_iter((0..).zip(members).map(record));
        // All ranges of a batch share them.
        if records.values().map(Rc::as_ptr).ne(self.last_batch.values().map(Rc::as_ptr)) {
            self.last_batch = records.into();
        }
        self.last_batch.clone()
    }

    /// The members of which a blob was made.
    fn members_of(&self, blob: BlobId) -> impl Iterator<Item = &(Member, MappedFile)> {
        let records: Vec<_> = match self.blobs.get(&blob) {
            Some((.., Held::Batch(records))) => records.values().collect(),
            Some((.., Held::Summary(summary))) => {
                summary.members.iter().map(|member| &self.members[&member]).collect()
            }
            Some((.., Held::Index(members))) => {
                members.iter().map(|member| &self.members[&member]).collect()
            }
            None => Vec::new(),
        };
        records.into_iter().map(|record| &**record)
    }

    /// The files that a reader of one range of a version would find.
    fn files_in(&self, store: &Store, version: &Version, range: Partition) -> Vec<&MappedFile> {
        let mut files = Vec::new();
        for BasePart { blob, .. } in store.blobs_of(&version.members, range) {
            let (_, its_range, Held::Batch(records)) = &self.blobs[&blob] else {
                panic!("P1: {blob} is no batch")
            };
            assert_eq!(*its_range, range, "P1: a batch has its ranges out of order");
            let own = records.iter().filter(|(member, _)| version.members.contains(**member));
            files.extend(own.map(|(_, record)| &record.1));
        }
        files.sort_unstable();
        files
    }
}

impl World {
    pub(crate) fn note_order_for_stores(&mut self, order: &FromLeader) {
        let stores = &mut self.checker.stores;
        let mut note_file = |job: JobId, file, name: &str, bytes| {
            if name.starts_with("night") {
                stores
                    .files
                    .insert((job, file), MappedFile::new(name, bytes, &stores.options[&job]));
            }
        };
        match order {
            FromLeader::Map(job, task) => {
                note_file(*job, task.split.file, &task.name, task.file_bytes);
                if matches!(task.source, Source::Unproved(_)) {
                    stores.began_ahead.insert(*job);
                }
            }
            FromLeader::FindKept(job, queries) => {
                let files = queries.iter().map(|query| &query.file);
                files.for_each(|file| note_file(*job, file.file, &file.name, file.file_bytes));
            }
            FromLeader::Open(job, program) => {
                _ = stores.options.insert(*job, program.options.clone())
            }
            FromLeader::Plan(job, plan) if plan.keeps_files_apart => {
                _ = self.checker.plans.insert(*job, plan.clone())
            }
            _ => {}
        }
    }

    /// Whether a job fails only because its user may not write to the store.
    pub(crate) fn is_turned_away(&self, job: JobId, reason: &str) -> bool {
        let jobs = &self.quorum.meta.jobs;
        // A night may ask where to count from, but only on account of a job that its user has had delivered. That
        // must have other files or another sheet, unless the night would start from nothing.
        let cohort =
            |job: &JobId| (&self.checker.stores.expected[job], jobs[job].spec.program.labels.names);
        let is_its_cause = |earlier: &JobId| {
            (cohort(earlier) != cohort(&job) || reason.contains("were for other options"))
                && jobs[earlier].spec.user == jobs[&job].spec.user
                && reason.contains(&format!(" of job {earlier}, "))
        };
        jobs[&job].spec.user == READER && reason.contains("only its owner")
            || self.checker.stores.folder.explains(reason)
            || reason.contains("give --since")
                && self.checker.stores.delivered.iter().any(is_its_cause)
    }

    /// Follows a change that the catalog has just made.
    pub(crate) fn check_stores(&mut self, change: &Change) {
        self.check_shared_folder(change);
        match change {
            Change::Submit { spec, .. } if spec.cohort != CohortUse::Never => {
                let job = self.quorum.meta.job_of(spec).expect("it was accepted");
                let files = self.checker.versions.files[DATASET].iter();
                let files = files
                    .map(|file| MappedFile::new(&file.name, file.bytes, &spec.program.options));
                self.checker.stores.expected.entry(job).or_insert_with(|| files.collect());
            }
            Change::End { job, ending: Ending::Version(new), .. }
                if !self.checker.ended.contains(job) =>
            {
                assert!(
                    self.quorum.meta.version_of(*job).is_some(),
                    "the version of job {job} was refused"
                );
                self.check_version(&new.version, Some(*job));
                self.check_copies_of_version(*job);
                self.checker.stores.kept.insert(*job);
                self.checker.stores.versions.insert(*job, new.version.members.clone());
            }
            Change::End { .. } => {}
            Change::Delivered(job) => _ = self.checker.stores.delivered.insert(*job),
            Change::Remove(name) | Change::Expire(name) => {
                let Stores { kept, expired, .. } = &mut self.checker.stores;
                for job in kept.extract_if(.., |job| *name == format!("job-{job}")) {
                    if let Change::Expire(_) = change {
                        expired.insert(job);
                        self.marks.note("a version expired");
                    }
                }
            }
            Change::Store(_, change) => match &**change {
                StoreChange::Append { blobs, .. } => self.check_append(blobs),
                StoreChange::Merge { replaced, blobs, .. } => {
                    self.check_confirmed(blobs.iter().map(|part| part.blob));
                    self.check_copies_of_merge(blobs);
                    self.marks.note(if replaced.len() > 1 {
                        "batches were merged"
                    } else {
                        "members were erased"
                    });
                }
                StoreChange::Sums { job, blobs, .. } if blobs.is_empty() => {
                    self.marks.note("old sums were dropped");
                    if self.checker.stores.read_again.insert(*job) {
                        self.read_later(*job);
                    }
                }
                StoreChange::Sums { job, blobs, .. } => {
                    self.check_confirmed(blobs.iter().map(|part| part.blob));
                    let stores = &self.checker.stores;
                    let sum = sum_of(&totals(stores.expected[job].iter()));
                    for part in blobs {
                        let is_right = matches!(&stores.blobs[&part.blob].2, Held::Summary(summary) if summary.sum == sum);
                        assert!(is_right, "P1: job {job} has got other sums than it had");
                    }
                    self.marks.note("old sums were made again");
                }
                StoreChange::Head(version) => self.check_version(version, None),
                _ => {}
            },
            _ => return,
        }
        self.check_kept_versions();
    }

    fn check_append(&mut self, blobs: &[BasePart]) {
        let (stores, blobs) =
            (&self.checker.stores, Vec::from_iter(blobs.iter().map(|part| part.blob)));
        let (job, _, ledger @ Held::Batch(records)) = &stores.blobs[&blobs[0]] else {
            panic!("P1: it is no batch")
        };
        assert!(
            blobs.iter().all(|blob| stores.blobs[blob].2 == *ledger),
            "P1: two ranges have other members"
        );
        for (member, file) in records.values().map(|record| &**record) {
            assert_eq!(
                member.labels,
                labels_in(&file.name).into_iter().collect(),
                "P1: a member has the wrong labels"
            );
        }
        let job = *job;
        self.checker
            .other_inputs
            .insert(job, records.values().map(|record| record.1.bytes).collect());
        self.check_output(job, &blobs);
        self.check_confirmed(blobs.into_iter());
        self.marks.note("a batch was appended");
        if self.checker.stores.began_ahead.contains(&job) {
            self.marks.note("a night took an adoption's shuffle over");
        }
        if self.checker.stores.last_appender.replace(job) > Some(job) {
            self.marks.note("a round was committed before an earlier one");
        }
    }

    /// A night that has chosen to count from these labels must tell of each that has left since its user's last changes.
    fn check_adding_up(&self, job: JobId, before: BTreeSet<&String>) {
        let (stores, jobs) = (&self.checker.stores, &self.quorum.meta.jobs);
        let spec = &jobs[&job].spec;
        let own = stores.delivered.range(..job).filter(|other| jobs[other].spec.user == spec.user);
        let last = own.max_by_key(|other| jobs[other].spec.changes.is_some());
        if let Some(last) =
            last.filter(|_| spec.changes == Some(sluice_protocol::Since::LastDelivered))
        {
            let [had, now] = [last, &job].map(|job| totals(stores.expected[job].iter()));
            let is_told = |label| now.contains_key(label) || before.contains(label);
            assert!(had.keys().all(is_told), "job {job} hides who has left since job {last}");
        }
    }

    /// Checks the summaries of a user's version, or of a head that the store has made for itself.
    fn check_version(&mut self, version: &Version, job: Option<JobId>) {
        self.check_confirmed(version.summaries.iter().map(|part| part.blob));
        let (stores, ledger) =
            (&self.checker.stores, &self.checker.parts[&version.summaries[0].blob]);
        let Some(CohortStep::Review(ReviewOrder { baselines, earlier, .. })) =
            ledger.cohort.as_ref().map(|task| &task.step)
        else {
            panic!("P1: a version was not reviewed")
        };
        let store = self.quorum.meta.stores.values().next().expect("a version has a store");
        let now = match job {
            Some(job) => totals(stores.expected[&job].iter()),
            None => totals(stores.files_in(store, version, 0).into_iter()),
        };
        let asks = job.is_some_and(|job| self.quorum.meta.jobs[&job].spec.changes.is_some());
        let baseline = baselines.first();
        assert_eq!(baseline.is_some(), asks, "only a job that asks for its changes has them");
        let before = Vec::from_iter(baselines.iter().map(|baseline| match baseline.job() {
            None => BTreeMap::new(),
            Some(since) => {
                assert!(stores.delivered.contains(&since), "job {since} was never delivered");
                totals(stores.expected[&since].iter())
            }
        }));
        let fresh = baseline.map(|_| {
            let told = before.iter().flat_map(BTreeMap::keys);
            job.inspect(|job| self.check_adding_up(*job, told.collect()));
            let differs =
                |label: &&String| before.iter().any(|had| had.get(*label) != now.get(*label));
            BTreeSet::from_iter(now.keys().filter(differs).cloned())
        });
        let sum = sum_of(&now);
        for (range, BasePart { blob, .. }) in (0..).zip(&version.summaries) {
            let (_, its_range, Held::Summary(summary)) = &stores.blobs[blob] else {
                panic!("P1: {blob} is no summary")
            };
            assert_eq!(
                (*its_range, &summary.members),
                (range, &version.members),
                "P1: a summary is another's"
            );
            assert!(
                range == 0 || summary.sum == sum,
                "P1: range {range} of {job:?} has the wrong sums"
            );
            assert!(
                range == 0 || summary.fresh.as_deref() == fresh.as_ref(),
                "{job:?} calls {:?} fresh, not {fresh:?}",
                summary.fresh
            );
        }
        self.marks.note(match (job, baseline) {
            (None, _) => "a store made its own head",
            (_, None) => "a whole output came from a store",
            (_, Some(Baseline::Empty)) => "changes had no baseline",
            (
                _,
                Some(Baseline::Version(..) | Baseline::Wider(..) | Baseline::Remembered { .. }),
            ) => "changes were told since a version",
            (_, Some(Baseline::Output(..))) => "changes were told since an ordinary output",
        });
        self.marks.note(if earlier.is_empty() {
            "summaries were made afresh"
        } else {
            "summaries were brought up to date"
        });
    }

    fn check_kept_versions(&mut self) {
        let (meta, stores) = (&self.quorum.meta, &self.checker.stores);
        for job in &stores.kept {
            let (store, version) = meta.version_of(*job).expect("P2: a version was taken back");
            // At full size, one range stands for all.
            for range in 0..if self.checks_invariants { store.range_count() } else { 1 } {
                let found = stores.files_in(store, version, range);
                assert!(
                    found.iter().copied().eq(&stores.expected[job]),
                    "P1: job {job} has {found:?}"
                );
            }
        }
        let blobs = meta.stores.values().flat_map(Store::parts);
        if !stores.expected.is_empty() {
            let blobs = Vec::from_iter(blobs.map(|part| part.blob));
            self.checker.stores.committed.extend(&blobs);
            self.checker.promised.insert(STORE.into(), blobs);
        }
    }

    /// P3: a night commits only when its older batches have two copies as well.
    fn check_copies_of_version(&mut self, job: JobId) {
        if !self.are_losses_known() {
            return;
        }
        let (store, version) = self.quorum.meta.version_of(job).expect("it has been committed");
        for range in 0..store.range_count() {
            for BasePart { blob, .. } in store.blobs_of(&version.members, range) {
                let copies = self.machines_with(blob).len();
                assert!(copies >= 2, "P3: job {job} has committed on one copy of blob {blob}");
            }
        }
        self.marks.note("a night committed after a known loss");
    }

    /// P3: a rewritten batch has all of its copies if one that it replaces has.
    fn check_copies_of_merge(&mut self, new: &[BasePart]) {
        // The copies on a worker that is down do not count.
        let mut down =
            self.nodes.iter().filter(|node| node.session.is_none()).flat_map(|node| &node.worker);
        if !self.are_losses_known() || down.any(|worker| !worker.disk.blobs.is_empty()) {
            return;
        }
        let batches = self.quorum.meta.stores.values().flat_map(|store| store.batches());
        let staying =
            BTreeSet::from_iter(batches.flat_map(|batch| &batch.blobs).map(|part| part.blob));
        for old in self.checker.promised[STORE].iter().filter(|old| !staying.contains(old)) {
            if let (_, range, Held::Batch(_)) = &self.checker.stores.blobs[old]
                && let Some(BasePart { blob, .. }) = new.get(*range as usize)
                // The leader may not have heard of a copy that has just arrived.
                && self.now - self.checker.stored_at[old] > ms(500)
                && self.misplaced_among(|blob| blob == *old).is_none()
            {
                let copies = self.machines_with(*blob).len();
                assert!(
                    copies >= 3,
                    "P3: blob {blob} has {copies} copies, and replaces one with three"
                );
                self.marks.note("a batch was rewritten after a known loss");
            }
        }
    }

    /// A batch, or an expired version, is unlinked only for a member whose file and versions users have all removed.
    pub(crate) fn check_unlinking_from_store(&self, blob: BlobId) {
        let stores = &self.checker.stores;
        if !stores.committed.contains(&blob) || !self.checks_invariants {
            return;
        }
        let listed = self.files_needed_by([].iter());
        let is_erased = stores.members_of(blob).any(|(member, file)| {
            !listed.contains(&(&file.name, file.bytes))
                && stores
                    .kept
                    .union(&stores.expired)
                    .all(|job| !stores.versions[job].contains(member.id))
        });
        let (job, _, held) = &stores.blobs[&blob];
        let is_guarded = matches!(held, Held::Batch(_)) || stores.expired.contains(job);
        assert!(
            is_erased || !is_guarded,
            "S11: blob {blob} of the store was unlinked without a removal"
        );
    }

    /// The names and lengths of the data set's files, and of these jobs'.
    fn files_needed_by<'a>(
        &'a self,
        jobs: impl Iterator<Item = &'a JobId>,
    ) -> BTreeSet<(&'a String, u64)> {
        let counted = jobs.flat_map(|job| &self.checker.stores.expected[job]);
        let files = self.checker.versions.files.get(DATASET).into_iter().flatten();
        let files = files.map(|file| (&file.name, file.bytes));
        files.chain(counted.map(|file| (&file.name, file.bytes))).collect()
    }

    /// Describes what a cluster at rest should have erased or merged.
    pub(crate) fn leftover_in_stores(&self) -> Option<String> {
        let stores = &self.checker.stores;
        // No run takes the seven days for which an expired version is only hidden.
        let needed = self.files_needed_by(stores.kept.union(&stores.expired));
        for (node, worker) in
            self.nodes.iter().filter_map(|node| Some((node, node.worker.as_ref()?)))
        {
            for blob in worker.disk.blobs.iter().chain(&worker.disk.trash) {
                let mut files = stores.members_of(*blob).map(|(_, file)| file);
                if let Some(file) = files.find(|file| !needed.contains(&(&file.name, file.bytes))) {
                    return Some(format!("{} still has {file:?} in blob {blob}", node.name));
                }
            }
        }
        if let Err(broken) = self.quorum.meta.check_invariants() {
            return Some(broken);
        }
        let most = self.quorum.meta.stores.values().map(|store| store.batches().len()).max()?;
        (most > 8).then(|| format!("a few dozen members are still in {most} batches"))
    }
}
