//! The cohort store, by which a job over a growing data set costs only what its new files cost.
//!
//! The store keeps the records that a job's map has made of each file. A file, under the labels that
//! it was mapped with, is a *member*. The keys are divided once and for all into *ranges*, and a
//! *batch* has the records of some members, in one blob for each range. A *version* is a set of
//! members, and for each range a *summary* of their records. It stands for the job's whole output,
//! whose cells are made from the records when somebody asks.
//!
//! ```text
//! new files ─map─► ══ shuffle ══► Append ─► batch ─┐
//!                                  earlier batches ─┼─► Review, then Summarize ─► version
//!                                  earlier summary ─┘
//! ```
//!
//! All blobs of a range lie on the same workers, so only the first of these steps crosses the switch.
//! The range [`LEDGER`] has no keys of the job's. It has one record about each member instead.

use crate::{
    BasePart, ContentHash, JobId, MemberId, Members, Partition, PartitionBounds, name_hash,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The first range of every store.
pub const LEDGER: Partition = 0;

/// Whether a job's options let it use a cohort store.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum CohortUse {
    /// No job of its kind does.
    #[default]
    Never,
    /// These options do not, for this reason.
    Unfit(String),
    /// They do.
    Fit(Arc<CohortSpec>),
}

/// What the leader must know of a job in order to run it on a store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CohortSpec {
    /// Stands for all that a file's records depend on, besides its content and its labels. Jobs of
    /// one kind share a data set's store if they have the same key, whatever their revisions.
    pub key: ContentHash,
    /// The key of a store whose records include all of this job's. The job takes it for its own, unless an earlier release
    /// has made a store for its narrow one.
    pub wider_key: Option<ContentHash>,
    /// Stands for whatever else a summary depends on. One can be brought up to date only by a job
    /// that has the same.
    pub summary_key: ContentHash,
    /// The ascending groups at which a new store is divided.
    pub grid: Vec<Vec<u8>>,
    /// Whether later jobs are likely to have this key, so that a store is worth filling unasked.
    pub is_worth_filling: bool,
    /// What neither key stands for, and yet can change a label's results.
    pub remarks: Arc<Remarks>,
    /// The [`IndexOrder::floor`] that its look-ups need, if its kind keeps an index.
    pub index_floor: Option<u64>,
    /// Which other jobs' stores it can go on with.
    pub descent: Descent,
    /// The options for which its key stands, as a listing shows them. It is empty if they are not recorded.
    #[serde(with = "crate::encoding::since::Field::<9>")]
    pub options: String,
}

/// How a job can take over the store of one with another key, as after its reference has gained contigs. It then
/// [judges](Review::Relabelled) each member by itself, and makes sums of its own.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Descent {
    /// Stands for its key, in a form that such a job can work out.
    pub own: Option<u64>,
    /// The same of the keys whose records it can use, the nearest first. Only the leader is told.
    pub forerunners: Vec<u64>,
    /// What stands for its [wider key](CohortSpec::wider_key) in that form. Only the leader is told.
    #[serde(with = "crate::encoding::since::Field::<9>")]
    pub wider: Option<u64>,
    /// The key that it has given up for the wider one.
    #[serde(with = "crate::encoding::since::Field::<9>")]
    pub narrow_key: Option<ContentHash>,
}

/// What a job's options say of single labels, such as a sample's sex. A label has [changed](Changes)
/// if that has. Each remark is kept with the hashes of its labels.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Remarks(BTreeMap<String, BTreeSet<u64>>);

impl Remarks {
    /// Records the one remark on a label.
    pub fn add(&mut self, label: &str, remark: &str) {
        self.0.entry(remark.into()).or_default().insert(name_hash(label));
    }

    /// The same for the labels that have these [hashes](name_hash).
    pub fn add_hashed(&mut self, labels: &[u64], remark: &str) {
        self.0.entry(remark.into()).or_default().extend(labels);
    }

    /// Tells of each label whether the two say different things of her.
    pub fn differences(&self, other: &Remarks) -> impl Fn(&str) -> bool + use<> {
        let (none, mut labels) = (BTreeSet::new(), BTreeSet::<u64>::new());
        for remark in BTreeSet::from_iter(self.0.keys().chain(other.0.keys())) {
            let [ours, theirs] = [self, other].map(|all| all.0.get(remark).unwrap_or(&none));
            labels.extend(ours.symmetric_difference(theirs));
        }
        move |label| !labels.is_empty() && labels.contains(&name_hash(label))
    }
}

impl CohortUse {
    /// Has a new store divided into these [ranges](CohortSpec::ranges), whatever the job would choose.
    pub fn divide_like(&mut self, ranges: &PartitionBounds) {
        if let CohortUse::Fit(cohort) = self {
            Arc::make_mut(cohort).grid = ranges.0.iter().skip(1).cloned().collect();
        }
    }
}

impl CohortSpec {
    /// Whether it has taken its [wider key](CohortSpec::wider_key) for its own.
    pub fn is_widened(&self) -> bool {
        self.descent.narrow_key.is_some()
    }

    /// Whether its store lacks records that a wider one would have.
    pub fn is_narrow(&self) -> bool {
        self.wider_key.is_some() && !self.is_widened()
    }

    /// The ranges of a new store. Only the empty key lies in the [`LEDGER`].
    pub fn ranges(&self) -> PartitionBounds {
        PartitionBounds([vec![0]].into_iter().chain(self.grid.iter().cloned()).collect())
    }
}

/// The earlier job since which a job is to tell what has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Since {
    /// The last one over this data set, with the same options, whose changes the user has had delivered.
    /// Until there is one, the last whose whole output she has had will do.
    LastDelivered,
    /// This one.
    Job(JobId),
    /// None, so that every label is new.
    Start,
}

/// A file that joins a store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    /// Its number there.
    pub id: MemberId,
    /// Stands for its name, its content and its [`Labelling`](crate::Labelling). A label's *digest* is
    /// the wrapping sum of these over her files, and she has changed if that has.
    pub identity: u64,
    /// The labels that it has given.
    pub labels: BTreeSet<String>,
}

/// Some labels of a version. They are named by their members, which takes far less room.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Subset {
    /// Every member that has any of them.
    pub members: Members,
    /// The labels of those members that are not meant.
    pub except: BTreeSet<String>,
}

impl From<Members> for Subset {
    fn from(members: Members) -> Subset {
        Subset { members, except: BTreeSet::new() }
    }
}

/// How the labels of a version differ from those of an earlier job, and of any later one that the reader may have.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Changes {
    /// That job. Without one, every label is new.
    pub since: Option<JobId>,
    /// The labels that the reader may lack, in ascending order.
    pub added: Vec<String>,
    /// Those that the reader may have from other files, or with other [`Remarks`].
    pub changed: Vec<String>,
    /// Those that the reader may have, and the version has not.
    pub withdrawn: Vec<String>,
}

impl Changes {
    /// The name of the output format that lists them.
    pub const FORMAT: &str = "changes";
}

/// What the [`Changes`] of a version are counted from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Baseline {
    /// There is no earlier job.
    Empty,
    /// This job's version of the same store, which has these members. If it had other remarks, the
    /// summary of its ledger tells them.
    Version(JobId, Members, Option<BasePart>),
    /// This job's output, whose labels have these [digests](Member::identity) and remarks.
    Output(JobId, Arc<BTreeMap<String, u64>>, Arc<Remarks>),
    /// This job's version of another store of the data set. These are the ledger's blobs of its batches, and then its summary.
    Wider(JobId, Vec<BasePart>),
    /// A version whose output has been removed or lost.
    Remembered {
        /// Its job.
        job: JobId,
        /// Those of its members that the store can still read.
        members: Members,
        /// What the others add to the digest of each label, if they are recorded.
        recorded: BTreeMap<String, u64>,
        /// Otherwise, what is known of each.
        former: Vec<FormerMember>,
        /// Its remarks, if they were others.
        remarks: Option<Arc<Remarks>>,
        /// Whether too little is known of it to show that any label is unchanged.
        is_vague: bool,
    },
}

impl Baseline {
    /// Its job, if it has one.
    pub fn job(&self) -> Option<JobId> {
        match self {
            Baseline::Empty => None,
            Baseline::Version(job, ..)
            | Baseline::Output(job, ..)
            | Baseline::Wider(job, _)
            | Baseline::Remembered { job, .. } => Some(*job),
        }
    }

    /// The members that it has in the store of the new version.
    pub fn members(&self) -> Option<&Members> {
        match self {
            Baseline::Version(_, members, _) | Baseline::Remembered { members, .. } => {
                Some(members)
            }
            Baseline::Empty | Baseline::Output(..) | Baseline::Wider(..) => None,
        }
    }

    /// The blobs that a review reads for it, besides the store's batches.
    pub fn blobs(&self) -> &[BasePart] {
        match self {
            Baseline::Version(.., summary) => summary.as_slice(),
            Baseline::Wider(_, blobs) => blobs,
            Baseline::Empty | Baseline::Output(..) | Baseline::Remembered { .. } => &[],
        }
    }
}

/// A member of a [`Baseline::Remembered`] whose record in the ledger is erased or lost.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FormerMember {
    /// The labels that it had.
    pub labels: Vec<String>,
    /// Those that it may have had too. Only its reads would show.
    pub presumed: Vec<String>,
    /// The member that its file has now, if that is labelled by the same rules.
    pub again: Option<MemberId>,
}

/// What a reduce does in a job that works on a store. Each makes one blob of one range.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CohortTask {
    /// What to make.
    pub step: CohortStep,
    /// The range's blob of each batch that has a member which the step reads. They are in the worker's
    /// store. The result is the same to the byte however the members are divided among them.
    pub batches: Vec<BasePart>,
}

/// The kinds of [`CohortTask`]. Only the first has any segments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CohortStep {
    /// Make a batch of the job's files, which become these members, in order. Their ids ascend.
    Append(Arc<Vec<Member>>, BatchLabel),
    /// Make one batch of these members, and leave out all others.
    Merge(Members, BatchLabel),
    /// Make a batch with a copy of each of some members. The copies lack what is withheld from the job, and have its labels.
    Carve(CopyOrder),
    /// Judge a version as a whole, report a [`Review`], and make the summary of the [`LEDGER`].
    Review(ReviewOrder),
    /// Make the summary of any other range.
    Summarize(SummaryOrder),
    /// Report the [`Findings`] by which a version's other summaries are made again. Its blob is of no use.
    Recall(RecallOrder),
    /// Make a layer of the store's index.
    Index(IndexOrder),
}

/// What each blob of a cluster's batch says of itself, so that a catalog which has never had it can take it in.
/// This is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BatchLabel {
    /// The number of its store.
    pub store: u64,
    /// For each member, what tells her from one that another history has given the same number.
    pub marks: Vec<u64>,
    /// The members that were [carved](CohortStep::Carve), each with the key of her file.
    pub carved: Vec<(MemberId, [u8; 16])>,
    /// The members whose files are recorded, each with its key. Only the blob of the [`LEDGER`] has these.
    #[serde(with = "crate::encoding::since::Field::<9>")]
    pub files: Vec<(MemberId, [u8; 16])>,
}

impl BatchLabel {
    /// What the task of a range needs of it.
    pub fn for_range(&self, range: Partition) -> BatchLabel {
        let files = if range == LEDGER { self.files.clone() } else { Vec::new() };
        let marks = self.marks.clone();
        BatchLabel { store: self.store, marks, carved: self.carved.clone(), files }
    }
}

/// A blob that has a [`BatchLabel`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LabelledBlob {
    /// The blob.
    pub part: BasePart,
    /// Its range.
    pub range: Partition,
    /// The members of its batch.
    pub members: Members,
    /// A hash of those and of the label, which all blobs of the batch share.
    pub batch: ContentHash,
    /// The label. Its lists are told only for the [`LEDGER`].
    pub label: BatchLabel,
}

/// A [`CohortStep::Review`]. It reads all members that it names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReviewOrder {
    /// The members of the new version.
    pub members: Members,
    /// Those of the version whose summaries are to be brought up to date, if any are.
    pub earlier: Members,
    /// Every cohort that the reader of the job's changes may have, or none if the job tells no changes. They are said
    /// to count from the first.
    pub baselines: Vec<Baseline>,
    /// The paths that the data set has dropped, as [`Cautions::judge`](crate::Cautions::judge) takes them.
    pub dropped: Vec<u64>,
    /// The files of the job that have no member, since they are [set aside](crate::BadFiles).
    pub set_aside: Vec<String>,
    /// The members that are not to be called [doubtful](Review::Doubtful), since their files have been sought.
    pub excused: Members,
    /// The members that the catalog has no record of.
    pub to_describe: Members,
    /// The members whose [`Findings::read_groups`] are wanted.
    pub lacking_groups: Members,
    /// The [`Findings::judged`] of any earlier version of the store.
    pub judged: Judged,
}

/// What a review has settled about some members, so that a later one need only look at the others. It stays true, since
/// members never change. To forget it costs only time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Judged {
    /// Stands for the options that decide a file's labels.
    pub labelling_key: ContentHash,
    /// A job with those options reads these as they are, and no two of them are one sample only by their files' names.
    pub fit: Members,
    /// No two of these have the same reads.
    pub distinct: Members,
}

impl ReviewOrder {
    /// The baselines' blobs, which it reads before the batches. They are in the worker's store.
    pub fn baseline_blobs(&self) -> Vec<BasePart> {
        self.baselines.iter().flat_map(Baseline::blobs).copied().collect()
    }

    /// Every member that it reads.
    pub fn members_read(&self) -> Members {
        let of_baselines = self.baselines.iter().filter_map(Baseline::members);
        of_baselines.fold(self.members.union(&self.earlier), |all, members| all.union(members))
    }
}

/// A [`CohortStep::Recall`]. It judges nothing, since the version was found sound when it was made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecallOrder {
    /// The version's summary of the [`LEDGER`], which is in the worker's store.
    pub summary: BasePart,
    /// As [`ReviewOrder::earlier`].
    pub earlier: Members,
}

/// A [`CohortStep::Summarize`]. It reads the members of `touched` and of `fresh`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SummaryOrder {
    /// The members of the new version.
    pub members: Members,
    /// Those of their labels that it leaves out.
    pub except: BTreeSet<String>,
    /// The summary to bring up to date, if any, and then those under it. They are in the worker's store.
    pub earlier: Vec<BasePart>,
    /// So many of the last of those will lie under the new summary too. They have no other members than it has.
    pub kept: u32,
    /// How many threads may share the work. The summary does not depend on that.
    pub threads: u32,
    /// The [`Findings::touched`].
    pub touched: Subset,
    /// The [`Findings::fresh`].
    pub fresh: Option<Subset>,
}

/// What a [`CohortStep::Review`] has found. If the version must be refused, the task fails instead.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Review {
    /// This job would give some members' files other labels, so it needs new members for them. The
    /// task's blob is of no use.
    Relabelled {
        /// Those whose files it must map.
        unfit: Members,
        /// Those that it can [copy](CohortStep::Carve).
        renamed: Members,
    },
    /// These will do only if their files are gone. Each adds up reads that have since been given to different persons, or
    /// is a copy of which only its file can tell whether another has the same reads. The task's blob is of no use.
    Doubtful(Members),
    /// The version is sound.
    Sound(Box<Findings>),
    /// What a [`CohortStep::Carve`] has found.
    Carved(Vec<KeptUnits>),
    /// The [`IndexOrder::labels`].
    Indexed(Subset),
    /// A [`CohortStep::Carve`] would lose records of these members that are not withheld. The task's blob is of no use.
    Indivisible(Members),
}

/// A [`CohortStep::Index`]. An *index* is a cache from which some look-ups are answered without the records. Each
/// layer of it has some labels, and serves every version in which those have the same members.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexOrder {
    /// The members of a version.
    pub members: Members,
    /// Those of them whose labels the layer is to have.
    pub covers: Members,
    /// How much it may leave out. It serves the jobs whose own floor is no lower.
    pub floor: u64,
    /// Those labels. Only the [`LEDGER`] can tell, so its task has none, and reports them for the others.
    pub labels: Option<Subset>,
}

/// A [`CohortStep::Carve`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopyOrder {
    /// The originals.
    pub members: Members,
    /// The copies are numbered from this one on, in the same order.
    pub first: MemberId,
    /// The key of each copy's file.
    pub files: Vec<[u8; 16]>,
    /// The batch has one if its originals are erased.
    pub label: Option<BatchLabel>,
    /// What each copy keeps. Only the [`LEDGER`] can tell, so its task has none, and reports them for the others.
    pub kept: Option<Vec<KeptUnits>>,
    /// The originals whose owner has confirmed that their copies may lack records that are not withheld.
    pub forfeited: Members,
}

/// What a copy has of one member's records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeptUnits {
    /// The units that are copied, each with its name in the copy.
    pub units: BTreeMap<String, String>,
    /// The copy's labels.
    pub labels: BTreeSet<String>,
}

/// What is known of a sound version.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// All that the version has, if its job [chooses](crate::LabelRules::is_subset) some labels.
    pub chosen: Option<Subset>,
    /// The labels that have other members than in the earlier version, by their members in both.
    pub touched: Subset,
    /// The labels that were added or have changed since the baseline, if there is one.
    pub fresh: Option<Subset>,
    /// How many labels it has.
    pub labels: u64,
    /// How many of those are not touched.
    pub settled_labels: u64,
    /// The sums of its members' counters, for the job's report.
    pub counters: BTreeMap<String, u64>,
    /// The read groups of some of the files of the [`ReviewOrder::lacking_groups`].
    pub read_groups: Vec<(MemberId, Vec<crate::DeclaredGroup>)>,
    /// What the job's [cautions](crate::Cautions) have to say.
    pub warnings: Vec<String>,
    /// What the next review need not do again.
    pub judged: Judged,
    /// As many of [`ReviewOrder::to_describe`] as one message takes. The next review is asked for the rest.
    pub described: Vec<Member>,
    /// The members whose files must be compared read by read before it is committed, as far as those are at hand.
    pub suspects: Vec<crate::Suspects>,
}
