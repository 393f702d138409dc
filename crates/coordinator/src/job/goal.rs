//! What a running job is for: a user's ordinary output, or one step on a [cohort store](super::cohort).
//!
//! A step is a plain job of one stage, whose partitions are the store's ranges. So the same rules count
//! its records once, and only a [`VerifiedOutput`] commits it. All that differs is answered here: what a
//! reduce reads besides its segments, what it is told, and what becomes of the parts.

use super::commit::VerifiedOutput;
use super::input::MapStage;
use sluice_catalog::cohort::{
    BatchId, Index, Layer, MemberKey, Reference, StoreChange, StoreId, Units, Version,
};
use sluice_catalog::{MetaState, hash_of};
use sluice_protocol::{
    BasePart, Baseline, BatchLabel, BlobId, CohortSpec, CohortStep, CohortTask, CopyOrder,
    Findings, IndexOrder, JobId, JobReport, LEDGER, Labelling, Member, MemberId, Members,
    Partition, RecallOrder, Reuse, Review, ReviewOrder, StoreReport, Subset, SummaryOrder,
};
use std::collections::BTreeMap;
use std::sync::Arc;

pub(super) enum Goal {
    /// The parts are the job's output. If its kind has cohort stores, this says why it uses none.
    Output(Option<String>),
    Store(Box<Step>),
}

pub(super) struct Step {
    pub store: StoreId,
    pub sponsor: Sponsor,
    pub work: Work,
    /// Whether it has input, of which each worker of a large cluster maps little.
    pub is_thin: bool,
}

/// Who wants a step.
pub(super) enum Sponsor {
    /// A user's job, with its report from before the step. An optional one can do without the store.
    Night { job: JobId, is_optional: bool, so_far: Box<JobReport> },
    /// Nobody waits for it. It fills the store with the files that this job has counted.
    Fill(JobId),
    /// Nobody waits for it. It merges or erases.
    Upkeep,
    /// An export waits for it. It makes the sums of this job's version again.
    Export(JobId),
    /// Nobody waits for it. It adds to the index.
    Index,
    /// An adoption waits for it.
    Adoption,
}

pub(super) enum Work {
    Append(Append),
    Version(Box<NewSummaries>),
    Merge {
        replaced: Vec<BatchId>,
        members: Members,
        label: BatchLabel,
        /// The blobs that the new batch takes over from the one that it replaces, since they are lost. The tasks of
        /// those ranges have no members, and what they write is not used.
        lost: BTreeMap<Partition, BasePart>,
    },
    /// Some members are copied.
    Carve(Copying),
    Index(Box<NewIndex>),
    /// Some files are mapped for the sake of their kept runs, and perhaps shuffled, for a night to take the step over.
    MapAhead {
        shuffles: bool,
    },
}

pub(super) struct NewIndex {
    pub order: IndexOrder,
    pub replaced: Vec<BlobId>,
    /// The members whose lanes its blobs are labelled with.
    pub reach: Members,
}

impl NewIndex {
    /// Whether its labels have turned out to have further members, so that it must begin again.
    pub fn is_too_narrow(&self) -> bool {
        self.order
            .labels
            .as_ref()
            .is_some_and(|labels| !labels.members.difference(&self.reach).is_empty())
    }

    /// The members that the task of a range reads.
    fn read_in(&self, range: Partition) -> &Members {
        if range == LEDGER { &self.order.members } else { &self.reach }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum CopyPurpose {
    Erase,
    Rename,
}

pub(super) struct Copying {
    pub purpose: CopyPurpose,
    pub order: Box<CopyOrder>,
    /// The originals that the ledger's task has refused to copy.
    pub indivisible: Members,
}

pub(super) struct Append {
    first: MemberId,
    files: Vec<MemberKey>,
    label: BatchLabel,
    /// Those of each file, unless they are its header's.
    units: Vec<Option<Units>>,
    reference: Reference,
    /// What the files were to become when the input was last complete, and a hash of that.
    members: Arc<Vec<Member>>,
    digest: u64,
    pub was_mapped_ahead: bool,
}

pub(super) struct NewSummaries {
    pub order: ReviewOrder,
    pub cohort: Arc<CohortSpec>,
    /// The version whose summaries are brought up to date.
    pub earlier: Option<Arc<Version>>,
    /// Those summaries, and the ones under them.
    pub stack: Vec<Layer>,
    /// How many of the lowest of those stay under the new ones.
    pub kept: usize,
    /// The [`SummaryOrder::threads`].
    pub threads: u32,
    /// The ledger's summary, if the version exists and only its other summaries are made again.
    pub ledger: Option<BasePart>,
    /// What the ledger's task has found. It follows from the order, so the first answer is final.
    pub review: Option<Review>,
}

impl Goal {
    pub fn step(&self) -> Option<&Step> {
        if let Goal::Store(step) = self { Some(step) } else { None }
    }

    /// The user's job that a step is taken for.
    pub fn sponsor(&self) -> Option<JobId> {
        match self.step()?.sponsor {
            Sponsor::Night { job, .. } | Sponsor::Fill(job) => Some(job),
            Sponsor::Upkeep | Sponsor::Index | Sponsor::Export(_) | Sponsor::Adoption => None,
        }
    }

    /// The same, if that job waits for it.
    pub fn night(&self) -> Option<JobId> {
        self.sponsor().filter(|_| !self.is_background())
    }

    /// Whether nobody waits for it.
    pub fn is_background(&self) -> bool {
        self.step()
            .is_some_and(|step| !matches!(step.sponsor, Sponsor::Night { .. } | Sponsor::Adoption))
    }

    /// Whether it maps an adoption's files, which the catalog may not have yet.
    pub fn is_ahead(&self) -> bool {
        self.step().is_some_and(|step| matches!(step.work, Work::MapAhead { .. }))
    }

    /// See [`Step::is_thin`].
    pub fn is_thin(&self) -> bool {
        self.step().is_some_and(|step| step.is_thin)
    }

    /// Whether its runs stay where they were mapped.
    pub fn only_maps(&self) -> bool {
        self.step().is_some_and(|step| matches!(step.work, Work::MapAhead { shuffles: false }))
    }

    /// Whether it appends files that were read before its night began.
    pub fn was_mapped_ahead(&self) -> bool {
        matches!(self.step(), Some(Step { work: Work::Append(append), .. }) if append.was_mapped_ahead)
    }

    /// Whether it should rather fail than wait for the store.
    pub fn is_dispensable(&self) -> bool {
        self.step()
            .is_some_and(|step| !matches!(step.sponsor, Sponsor::Night { is_optional: false, .. }))
    }

    pub fn has_input(&self) -> bool {
        self.step().is_none_or(|step| matches!(step.work, Work::Append(_) | Work::MapAhead { .. }))
    }

    /// The files of which it makes a batch.
    pub fn new_files(&self) -> &[MemberKey] {
        match self.step() {
            Some(Step { work: Work::Append(append), .. }) => &append.files,
            _ => &[],
        }
    }

    /// Another step of its night has ended.
    pub fn set_report_so_far(&mut self, report: &JobReport) {
        if let Goal::Store(step) = self
            && let Sponsor::Night { so_far, .. } = &mut step.sponsor
        {
            JobReport::clone_from(so_far, report);
        }
    }

    pub fn version(&self) -> Option<&NewSummaries> {
        if let Work::Version(version) = &self.step()?.work { Some(version) } else { None }
    }

    /// The files whose members its carve has refused to copy.
    pub fn indivisible_files(&self) -> Vec<MemberKey> {
        let Some(Step { work: Work::Carve(Copying { order, indivisible, .. }), .. }) = self.step()
        else {
            return Vec::new();
        };
        let files = order.members.iter().zip(&order.files);
        let refused = files.filter(|(member, _)| indivisible.contains(*member));
        refused.map(|(_, key)| MemberKey(*key)).collect()
    }

    pub fn index(&self) -> Option<&NewIndex> {
        if let Work::Index(index) = &self.step()?.work { Some(index) } else { None }
    }

    /// The store's blobs that a partition's reducer must have. A merge may change them at any time.
    pub fn blobs_to_read(&self, meta: &MetaState, range: Partition) -> Vec<BasePart> {
        let Some(step) = self.step() else { return Vec::new() };
        match &step.work {
            Work::Append(_) | Work::MapAhead { .. } => Vec::new(),
            Work::Merge { lost, .. } if lost.contains_key(&range) => Vec::new(),
            Work::Merge { members, .. } => step.blobs_of(meta, members, range),
            Work::Carve(Copying { order, .. }) => step.blobs_of(meta, &order.members, range),
            Work::Index(index) => step.blobs_of(meta, index.read_in(range), range),
            Work::Version(version) if range == LEDGER => {
                let batches = step.blobs_of(meta, &version.all_members(), range);
                [batches, version.order.baseline_blobs(), Vec::from_iter(version.ledger)].concat()
            }
            Work::Version(version) => {
                let mut blobs = step.blobs_of(meta, &version.summed_members(), range);
                blobs.extend(version.earlier_summaries(range));
                blobs
            }
        }
    }

    /// Whether all is known that a partition's reduce must be told, once the input is complete.
    pub fn is_ready(&self, range: Partition) -> bool {
        !self.is_ahead() && (range == LEDGER || self.accepts_parts())
    }

    /// Whether a part may count. If the review was lost on its way, the ledger's part is made again.
    pub fn accepts_parts(&self) -> bool {
        self.version().is_none_or(|version| version.findings().is_some())
            && self
                .index()
                .is_none_or(|index| index.order.labels.is_some() && !index.is_too_narrow())
            && !matches!(self.step(), Some(Step { work: Work::Carve(Copying { order, .. }), .. }) if order.kept.is_none())
    }

    pub fn take_review(&mut self, review: Review) {
        let Goal::Store(step) = self else { return };
        match (&mut step.work, review) {
            (Work::Version(version), review) => _ = version.review.get_or_insert(review),
            (Work::Carve(Copying { order, .. }), Review::Carved(kept)) => {
                _ = order.kept.get_or_insert(kept)
            }
            (Work::Carve(copying), Review::Indivisible(members)) => copying.indivisible = members,
            (Work::Index(index), Review::Indexed(labels)) => {
                _ = index.order.labels.get_or_insert(labels)
            }
            _ => {}
        }
    }

    /// Has the next review of the store compare these members again.
    pub fn leave_unjudged(&mut self, members: &Members) {
        if let Goal::Store(step) = self
            && let Work::Version(version) = &mut step.work
            && let Some(Review::Sound(findings)) = &mut version.review
        {
            findings.judged.distinct = findings.judged.distinct.difference(members);
        }
    }

    /// Takes in what the files have given, now that all of them are in map outputs.
    pub fn take_input(&mut self, input: &MapStage) {
        if let Goal::Store(step) = self
            && let Work::Append(append) = &mut step.work
        {
            let member = |((id, key), labelling): ((MemberId, &MemberKey), Labelling)| Member {
                id,
                identity: labelling.identity(&key.0),
                labels: labelling.labels,
            };
            let files = (append.first..).zip(&append.files).zip(input.labellings());
            append.members = Arc::new(files.map(member).collect());
            append.digest = hash_of(&append.members).id().0;
        }
    }

    /// Names whatever its reduces are told that can change their results while the job runs.
    pub fn digest(&self) -> Option<u64> {
        match self.step() {
            Some(Step { work: Work::Append(append), .. }) => Some(append.digest),
            _ => None,
        }
    }

    /// What the reduce of a partition that [is ready](Goal::is_ready) does, if not the usual.
    pub fn task(&self, meta: &MetaState, range: Partition) -> Option<Box<CohortTask>> {
        let (step, read) = match &self.step()?.work {
            Work::MapAhead { .. } => return None,
            Work::Append(append) => (
                CohortStep::Append(append.members.clone(), append.label.for_range(range)),
                Members::default(),
            ),
            Work::Merge { lost, .. } if lost.contains_key(&range) => {
                (CohortStep::Merge(Members::default(), BatchLabel::default()), Members::default())
            }
            Work::Merge { members, label, .. } => {
                (CohortStep::Merge(members.clone(), label.for_range(range)), members.clone())
            }
            Work::Carve(Copying { order, .. }) => {
                let kept = order.kept.clone().filter(|_| range != LEDGER);
                (CohortStep::Carve(CopyOrder { kept, ..*order.clone() }), order.members.clone())
            }
            Work::Index(index) => {
                let labels = index.order.labels.clone().filter(|_| range != LEDGER);
                (
                    CohortStep::Index(IndexOrder { labels, ..index.order.clone() }),
                    index.read_in(range).clone(),
                )
            }
            Work::Version(version)
                if range == LEDGER
                    && let Some(summary) = version.ledger =>
            {
                let order = RecallOrder { summary, earlier: version.order.earlier.clone() };
                (CohortStep::Recall(order), version.all_members())
            }
            Work::Version(version) if range == LEDGER => {
                (CohortStep::Review(version.order.clone()), version.all_members())
            }
            Work::Version(version) => {
                let Findings { touched, fresh, .. } = version.findings()?;
                let Subset { members, except } = version.labels();
                let touched = &Subset {
                    members: touched.members.intersection(&version.summed_members()),
                    except: touched.except.clone(),
                };
                let order = SummaryOrder {
                    members,
                    except,
                    earlier: version.earlier_summaries(range),
                    kept: version.kept as u32,
                    threads: version.threads,
                    touched: touched.clone(),
                    fresh: fresh.clone(),
                };
                let read = touched.members.union(&fresh.as_ref().unwrap_or(touched).members);
                (CohortStep::Summarize(order), read)
            }
        };
        Some(Box::new(CohortTask { step, batches: self.step()?.blobs_of(meta, &read, range) }))
    }
}

impl Step {
    /// Whether it gives members to files for a job's sake. Only one job has such steps on a store at a time.
    pub fn appends(&self) -> bool {
        match &self.work {
            Work::Append(_) => true,
            Work::Carve(copying) => copying.purpose == CopyPurpose::Rename,
            Work::Version(_) | Work::Merge { .. } | Work::Index(_) | Work::MapAhead { .. } => false,
        }
    }

    /// Whether it is the version of a night that has had files to add to the store.
    pub fn follows_own_batch(&self) -> bool {
        matches!((&self.work, &self.sponsor), (Work::Version(_), Sponsor::Night { so_far, .. })
            if matches!(so_far.store, Some(StoreReport::Used { new_files: 1.., .. })))
    }

    fn blobs_of(&self, meta: &MetaState, members: &Members, range: Partition) -> Vec<BasePart> {
        meta.stores.get(&self.store).map_or(Vec::new(), |store| store.blobs_of(members, range))
    }

    /// What its parts do to the store. A user's version enters the catalog with her job's end instead.
    pub fn commit(&self, output: VerifiedOutput, input: &MapStage, reuse: Reuse) -> StoreChange {
        let blobs = output.into_blobs();
        match &self.work {
            Work::MapAhead { .. } => unreachable!("it has no parts"),
            Work::Append(Append { first, files, units, reference, .. }) => {
                let units = (*first..).zip(units);
                let units =
                    units.filter_map(|(member, units)| Some((member, units.clone()?))).collect();
                let blank = (0..files.len() as u32).filter(|file| !input.has_records(*file));
                let blank = blank.map(|file| first + file).collect();
                StoreChange::Append {
                    first: *first,
                    files: files.clone(),
                    blank,
                    blobs,
                    units,
                    reference: Some(*reference),
                    night: match self.sponsor {
                        Sponsor::Night { job, .. } if reuse == Reuse::None => Some(job),
                        _ => None,
                    },
                }
            }
            Work::Carve(Copying { order, purpose, .. }) => {
                let first = order.first;
                let files = order.files.iter().copied().map(MemberKey).collect();
                match purpose {
                    CopyPurpose::Erase => StoreChange::Carve { first, files, blobs },
                    CopyPurpose::Rename => StoreChange::Rename {
                        first,
                        files,
                        originals: order.members.clone(),
                        blobs,
                    },
                }
            }
            Work::Merge { replaced, members, lost, .. } => {
                let blobs = (0..).zip(blobs).map(|(range, new)| *lost.get(&range).unwrap_or(&new));
                let blobs = blobs.collect();
                StoreChange::Merge { replaced: replaced.clone(), members: members.clone(), blobs }
            }
            Work::Index(index) => {
                let IndexOrder { covers, floor, .. } = index.order.clone();
                let added = Index { covers, members: index.reach.clone(), floor, blobs };
                StoreChange::Index { dropped: index.replaced.clone(), added: Some(added.into()) }
            }
            Work::Version(version) if let Sponsor::Export(job) = self.sponsor => {
                let under = version.under().iter().map(Layer::id).collect();
                StoreChange::Sums { job, blobs: blobs[1..].to_vec(), under }
            }
            Work::Version(version) => {
                let members = &version.labels().members;
                let fresh = version.findings().and_then(|findings| findings.fresh.as_ref());
                StoreChange::Head(Arc::new(Version {
                    job: if let Sponsor::Night { job, .. } = self.sponsor {
                        Some(job)
                    } else {
                        None
                    },
                    twin: if let Sponsor::Fill(job) = self.sponsor { Some(job) } else { None },
                    members: members.clone(),
                    summary_key: version.cohort.summary_key,
                    remarks: hash_of(&version.cohort.remarks),
                    summaries: blobs,
                    under: version.under().iter().map(Layer::id).collect(),
                    fresh: fresh
                        .map(|fresh| fresh.members.intersection(members))
                        .unwrap_or_default(),
                    names_withdrawn: version.names_withdrawn(),
                    judged: version
                        .findings()
                        .map(|findings| findings.judged.clone())
                        .unwrap_or_default(),
                }))
            }
        }
    }
}

impl Append {
    pub fn new(
        first: MemberId,
        files: Vec<MemberKey>,
        label: BatchLabel,
        units: Vec<Option<Units>>,
        reference: Reference,
    ) -> Append {
        Append {
            first,
            files,
            label,
            units,
            reference,
            members: Arc::default(),
            digest: 0,
            was_mapped_ahead: false,
        }
    }
}

impl NewSummaries {
    pub fn findings(&self) -> Option<&Findings> {
        if let Some(Review::Sound(findings)) = &self.review { Some(findings) } else { None }
    }

    /// Whether its changes may name a label that has been withdrawn since their baseline.
    pub fn names_withdrawn(&self) -> bool {
        self.order.baselines.iter().any(|baseline| match baseline {
            Baseline::Version(_, had, _) => !had.difference(&self.order.members).is_empty(),
            Baseline::Empty => false,
            _ => true,
        })
    }

    /// All that the version has, once it is reviewed.
    pub fn labels(&self) -> Subset {
        let chosen = self.findings().and_then(|findings| findings.chosen.clone());
        chosen.unwrap_or_else(|| self.order.members.clone().into())
    }

    /// The members whose records may enter its sums or leave them. Of the baseline's it needs only the ledger.
    fn summed_members(&self) -> Members {
        self.order.members.union(&self.order.earlier)
    }

    /// Every member that any of its tasks may read.
    pub fn all_members(&self) -> Members {
        self.order.members_read()
    }

    /// The layers that will lie under its summaries.
    pub fn under(&self) -> &[Layer] {
        &self.stack[self.stack.len() - self.kept..]
    }

    fn earlier_summaries(&self, range: Partition) -> Vec<BasePart> {
        self.stack.iter().filter_map(|layer| layer.blob(range)).collect()
    }
}
