//! What an export and an import carry between a data set and a cohort in a folder.
//!
//! The two number their lanes and their members independently. So a file is known by its name and its content, a
//! person by the hash of a name, and a file's records by their [mark](StoredFile::mark).

use crate::encoding::since;
use crate::{
    BasePart, BlobId, ContentHash, DataFile, FileLabels, FilePart, Header, JobSpec, Location,
    MemberId, Members, Program,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A step of an export or an import. Only a data set's owner and the operators may take one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Carry {
    /// Make the data set, without files. A repeat has the same token.
    Create { token: String },
    /// Answered by the page of the [`Transcript`] that begins here.
    Transcript { store: WhichStore, from: u64 },
    /// Record what is known of the cohort at this URL.
    Link { url: String, step: LinkStep },
    /// Make the store that this job would use.
    Open(Box<JobSpec>),
    /// Send these blobs of a store's batches, by transfers on this session.
    Fetch { store: u64, blobs: Vec<BlobId> },
    /// Take a batch in, by transfers on this session.
    Put(Box<ImportedBatch>),
    /// Only check the right to fetch, so that an export is refused for it before it has changed anything.
    MayFetch,
}

/// One of a data set's cohort stores.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WhichStore {
    /// It is refused if there are several.
    Only,
    /// By its [id](crate::StoreStatus::id).
    Id(String),
    /// By its [key](crate::CohortSpec::key).
    Key(ContentHash),
}

/// What a data set remembers of a cohort that has some of its records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Link {
    /// The withdrawn names that are known to be erased there.
    pub erased: BTreeSet<u64>,
    /// The names that version 8 had readmitted since the last export or import. The upgrade makes [events](CohortEvent) of them.
    pub readmitted: BTreeSet<u64>,
    /// The hash of the id of the cohort that lay there. Version 8 did not record it.
    #[serde(with = "since::Field::<9>")]
    pub cohort: Option<u64>,
}

/// Something that has happened to a data set or a cohort, and that an export or an import must not undo.
///
/// Each side keeps its own events, and takes in the other's once the two agree. So an event that only one side has is
/// later than all that the other side knows, wherever that was moved or copied. This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CohortEvent {
    /// A withdrawal was undone.
    Readmission {
        /// The hash of its name.
        name: u64,
        /// Tells it from that name's other readmissions.
        id: u64,
    },
    /// Some reads were given to other persons. The number tells it from other relabels.
    Relabel(u64),
    /// Version 8 has changed a cohort's persons, and has not recorded whether by a relabel.
    PossibleRelabel(u64),
    /// The cohort whose id has this hash was joined with the data set. Only that data set keeps this.
    Joining(u64),
}

impl CohortEvent {
    /// The id of whatever version 8 has done, which did not tell one such event from another.
    pub const OF_VERSION_8: u64 = 0;
}

/// A cohort that is a data set's own, or is about to become that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JoinedCohort {
    /// The hash of its id.
    pub cohort: u64,
    /// Those of its events that the data set lacks, once all checks have passed.
    pub events: BTreeSet<CohortEvent>,
}

/// A change to a [`Link`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LinkStep {
    /// What version 8 sent in place of [`LinkStep::Join`].
    Begin,
    /// The cohort has withdrawn just these names, and has erased them.
    Erased(BTreeSet<u64>),
    /// The cohort is gone.
    Forget,
    /// Records are about to be carried.
    #[serde(with = "since::Variant::<9>")]
    Join(JoinedCohort),
}

/// Whose the reads of one file are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attribution {
    /// The hash of the name that it has, or had last.
    pub name: u64,
    /// The hash of its content.
    pub content: ContentHash,
    /// How much of its header is known: nothing (0), its samples (1), or its read groups (2).
    pub detail: u8,
    /// The last is [`FilePart::Rest`].
    pub lanes: Vec<AttributedLane>,
    /// The withdrawn persons who have reads in it, of which nobody has recorded which they are.
    pub unplaced: Vec<u64>,
    /// Whether it has left the side that tells of it. That side may also have only been told of a file.
    pub has_left: bool,
    /// How often it has come back there. A restore takes that back, which tells an old departure from a new one.
    #[serde(with = "since::Field::<9>")]
    pub returns: u32,
}

/// One [lane](crate::Lanes), without its number.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttributedLane {
    /// Which reads it has.
    pub part: FilePart,
    /// The name that it has without a sheet.
    pub declared: Option<u64>,
    /// Whose it is.
    pub holder: Option<u64>,
    /// Why it is taken for theirs.
    pub grounds: Grounds,
    /// Whether it has a column, unless only reading the file would show.
    pub has_reads: Option<bool>,
    /// The names that it has had before a relabel, or in a job.
    #[serde(with = "crate::encoding::since::Field::<9>")]
    pub other_names: Vec<u64>,
    /// The name under which its sample has gone on, if that is not its holder's.
    #[serde(with = "crate::encoding::since::Field::<9>")]
    pub later_name: Option<u64>,
}

/// Why a lane is taken for its holder's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Grounds {
    /// The header says so.
    Header,
    /// A sheet that is not on record may have said otherwise.
    Disputed(Option<u64>),
    /// It may be this withdrawn person's.
    Suspect(u64),
    /// A sheet has said so.
    Settled,
    /// It is withdrawn as theirs.
    Withdrawn,
}

impl Attribution {
    /// Its lane for this part.
    pub fn lane(&self, part: FilePart) -> Option<&AttributedLane> {
        self.lanes.iter().find(|lane| lane.part == part)
    }

    /// The persons who are withdrawn from it.
    pub fn withdrawn_names(&self) -> impl Iterator<Item = u64> {
        let withdrawn = self.lanes.iter().filter(|lane| lane.grounds == Grounds::Withdrawn);
        withdrawn.filter_map(|lane| lane.holder).chain(self.unplaced.iter().copied())
    }
}

/// A file, apart from where it lies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CarriedFile {
    /// Its name.
    pub name: String,
    /// Its length.
    pub bytes: u64,
    /// Its header, which may lack the withdrawn read groups.
    pub header: Header,
    /// Whose its reads are.
    pub attribution: Attribution,
    /// The names of those persons, unless they are withdrawn.
    pub persons: Vec<String>,
}

impl CarriedFile {
    /// The same as a data set has it, before any marks.
    pub fn as_file(&self) -> DataFile {
        let content = Some(self.attribution.content);
        DataFile {
            labels: FileLabels { header: self.header.clone(), withdrawn: Box::default() },
            ..DataFile::new(self.name.clone(), self.bytes, content, Location::Archived)
        }
    }
}

/// Some or all of what one side knows of its files and its persons.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roll {
    /// Its files.
    pub files: Vec<CarriedFile>,
    /// Other files, such as those that have left it.
    pub others: Vec<Attribution>,
    /// The hashes of the withdrawn names.
    pub withdrawn: BTreeSet<u64>,
    /// Whether it is counted with a sample sheet.
    pub has_sheet: bool,
}

impl Roll {
    /// Those of its files, and then the others.
    pub fn attributions(&self) -> impl Iterator<Item = &Attribution> {
        self.files.iter().map(|file| &file.attribution).chain(&self.others)
    }
}

/// A data set with one of its stores, or a page of that.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Transcript {
    /// Differs after any change to the rest. Pages that differ in it do not belong together.
    pub revision: ContentHash,
    /// Where the next page begins, if there is one.
    pub next: Option<u64>,
    /// See [`Preview::state`](crate::Preview::state).
    pub state: ContentHash,
    /// Stands for all that is withdrawn.
    pub consents: ContentHash,
    /// It lacks the files that have yet to be hashed.
    pub roll: Roll,
    /// How many of those there are.
    pub unhashed_files: u64,
    /// By their URLs.
    pub links: BTreeMap<String, Link>,
    /// Its own, and those of the cohorts that it has been joined with.
    pub events: BTreeSet<CohortEvent>,
    /// The store's members that no worker which is up can supply now. An import sends them again.
    pub unreadable: Members,
    /// Whether a store is still to be filled with what a job has counted.
    pub is_filling: bool,
    /// The store, if there is such a one.
    pub store: Option<StoreOutline>,
    /// What that has of each of the roll's files.
    pub stored: Vec<StoredFile>,
    /// Its batches, each with its members and its blob of each range.
    pub batches: Vec<(Members, Vec<BasePart>)>,
    /// The further members that it keeps of those files, for jobs with other references.
    #[serde(with = "since::Field::<9>")]
    pub spares: Vec<StoredFile>,
}

impl Transcript {
    /// Adds the next page, and says whether that belongs to it.
    pub fn absorb(&mut self, page: Transcript) -> bool {
        self.next = page.next;
        self.unhashed_files += page.unhashed_files;
        self.roll.files.extend(page.roll.files);
        self.roll.others.extend(page.roll.others);
        self.stored.extend(page.stored);
        self.batches.extend(page.batches);
        self.spares.extend(page.spares);
        page.revision == self.revision
    }
}

/// A cohort store, without its contents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreOutline {
    /// Its number.
    pub id: u64,
    /// That of the latest job which has written to it.
    pub program: Program,
    /// See [`CohortSpec::key`](crate::CohortSpec::key).
    pub key: ContentHash,
    /// Its ranges.
    pub ranges: crate::PartitionBounds,
    /// The number that its next member gets.
    pub next_member: MemberId,
    /// Whether some output has just its present files.
    pub is_summed: bool,
    /// See [`Descent::own`](crate::Descent::own).
    #[serde(with = "since::Field::<9>")]
    pub descent: Option<u64>,
}

/// How jobs find a store that was made for a shorter reference than its latest job's. They use the store of their own
/// reference or of a shorter one, so a store that was made anew for the longer one would not serve them all.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreOrigin {
    /// See [`CohortSpec::key`](crate::CohortSpec::key).
    pub key: ContentHash,
    /// See [`Descent::own`](crate::Descent::own).
    pub descent: u64,
}

impl crate::CohortUse {
    /// Has a store that is made for this job serve the jobs that an earlier one did.
    pub fn descend_from(&mut self, origin: StoreOrigin) {
        if let crate::CohortUse::Fit(cohort) = self {
            let cohort = std::sync::Arc::make_mut(cohort);
            cohort.key = origin.key;
            cohort.descent.own = Some(origin.descent);
        }
    }
}

/// What a store has of one file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredFile {
    /// The key under which it has the file's records, or would.
    pub key: [u8; 16],
    /// The member that has them, unless there is none or it is lost. It may still have withdrawn reads too.
    pub member: Option<MemberId>,
    /// Tells those records from any others that were made of the file. It goes with them to the other side.
    pub mark: u64,
    /// Whether they should be made again, if the file comes back.
    pub is_wanted: bool,
    /// Stand for the reference genomes that they are known to serve.
    #[serde(with = "since::Field::<9>")]
    pub references: BTreeSet<u64>,
}

/// See [`Carry::Put`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ImportedBatch {
    /// The store's number.
    pub store: u64,
    /// The [`Transcript::consents`] under which it was made. It is refused under any others.
    pub consents: ContentHash,
    /// Its members are numbered from this one on, which must be the [next](StoreOutline::next_member).
    pub first: MemberId,
    /// Their files, in order.
    pub files: Vec<StoredFile>,
    /// The members that have no records.
    pub blank: Members,
    /// Those that lack some reads of their files.
    pub carved: Members,
    /// The length and the hash of its blob of each range.
    pub blobs: Vec<(u64, ContentHash)>,
    /// Whether its members are [spares](Transcript::spares), and so supersede none.
    #[serde(with = "since::Field::<9>")]
    pub has_spares: bool,
}
