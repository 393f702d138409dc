//! Which state of a file is meant, and how the leader asks a worker what it has.
//!
//! Sluice reads files that it does not own, and anyone may change those. So a file is always read in
//! one [`FileVersion`]: either every read is checked against the hash of its content, or the file is
//! valid only while its [`Stamp`] stands.
//!
//! A `chmod` or a new hard link moves a stamp too. A file with a hash is then hashed again and used. Without one,
//! nothing tells that from a write, so the file is refused. Uploaded and adopted files have hashes, except during a
//! lazy adoption. Files that are given by their paths get one only where the client finds that their stamps will not do.

use crate::{ContentHash, FileId, JobId, PlainFile, Source, Term};
use serde::{Deserialize, Serialize};
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;

/// Files whose first so many bytes differ need not be read any further to be told apart.
pub const HEAD_BYTES: u64 = 64 << 10;
/// A larger file has reads. A smaller one may be all header.
pub const MAX_HEADER_BYTES: u64 = 16 << 20;

/// What stands for a file's content, and so the key of all that is made from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FileVersion {
    /// The hash of its content, which workers have verified and check every read against. It holds
    /// under any name and for ever.
    Hashed(ContentHash),
    /// A hash of its paths, length and [stamps](Stamp). It holds only while those stand.
    Stamped(ContentHash),
}

impl FileVersion {
    /// A value that differs whenever the content does.
    pub fn key(self) -> ContentHash {
        let (FileVersion::Hashed(key) | FileVersion::Stamped(key)) = self;
        key
    }
}

/// What the storage says of a file, and says otherwise after any write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Stamp {
    /// That of an ordinary file. It is the same on every machine that mounts the file.
    File {
        /// When its content or its attributes last changed (`ctime`), in nanoseconds since 1970.
        /// No program can set this back.
        changed_ns: i64,
        /// When it was last written.
        modified_ns: i64,
        /// The number of its inode, if that was recorded.
        inode: Option<u64>,
    },
    /// That of an object on S3.
    Object {
        /// A hash of its ETag.
        etag: i64,
    },
}

impl Default for Stamp {
    fn default() -> Stamp {
        Stamp::File { changed_ns: 0, modified_ns: 0, inode: None }
    }
}

impl Stamp {
    /// That of a file on this machine.
    pub fn of(file: &Metadata) -> Stamp {
        let ns = |seconds: i64, ns| seconds.saturating_mul(1_000_000_000).saturating_add(ns);
        Stamp::File {
            changed_ns: ns(file.ctime(), file.ctime_nsec()),
            modified_ns: ns(file.mtime(), file.mtime_nsec()),
            inode: Some(file.ino()),
        }
    }

    /// Whether a file that was listed with this stamp, and has that one `now`, is untouched.
    pub fn stands(self, now: Stamp) -> bool {
        self.numbers() == now.numbers()
            && self.inode().zip(now.inode()).is_none_or(|(then, now)| then == now)
    }

    /// The two numbers by which it enters stored keys, which must be the same in every release.
    pub fn numbers(self) -> (i64, i64) {
        match self {
            Stamp::File { modified_ns, changed_ns, .. } => (modified_ns, changed_ns),
            Stamp::Object { etag } => (0, etag),
        }
    }

    /// An ordinary file's time of writing.
    pub fn modified_ns(self) -> Option<i64> {
        if let Stamp::File { modified_ns, .. } = self { Some(modified_ns) } else { None }
    }

    /// An ordinary file's `ctime`.
    pub fn changed_ns(self) -> Option<i64> {
        if let Stamp::File { changed_ns, .. } = self { Some(changed_ns) } else { None }
    }

    /// An ordinary file's inode, if that is known.
    pub fn inode(self) -> Option<u64> {
        if let Stamp::File { inode, .. } = self { inode } else { None }
    }
}

/// Some questions about files, which a worker answers in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Examination {
    /// The answers repeat it.
    pub number: u64,
    /// Where a [`Question::Stamp`] may look, as in [`Program::folders`](crate::Program::folders).
    pub folders: Option<Vec<String>>,
    /// What is asked.
    pub questions: Vec<Question>,
}

/// What the leader wants to know of a file. Each has the [`Finding`] of its name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    /// Which file lies at this path now. Nothing is read.
    Stamp(String),
    /// The hash of an input file or of its start, read as the job's maps would read it.
    Hash {
        /// A job that is open on the worker.
        job: JobId,
        /// Where to read.
        source: Source,
        /// The whole file's length.
        file_bytes: u64,
        /// How much of it to hash.
        bytes: u64,
    },
    /// The hash of this unproved copy, for which a job waits. It is sent as a
    /// [`HashedCopy`](crate::HashedCopy), as when maps have found it.
    Proof(crate::CopyToHash),
    /// Whether this copy is still what was adopted. A copy that is in doubt is read after the answer.
    Soundness(AdoptedCopy),
    /// Whether this copy of the file with this name has records that its header gives to no label. All of it
    /// is read.
    Undeclared(String, Readable, crate::Sought),
    /// Whether other content lies where this copy was. It is read only if it has its old length and has been
    /// touched, and then only once.
    Rewritten(AdoptedCopy),
    /// Whether the link by which this copy was adopted now leads to another file, with other content. If its
    /// path is relative, it lies below a root.
    Relinked(AdoptedCopy, String),
    /// Which batch of a cohort store this blob belongs to, of which the catalog knows nothing.
    Batch(crate::BlobId),
    /// The length and the hash of this blob, of which the catalog knows nothing.
    Content(crate::BlobId),
    /// Which files of a list [are rewritten](Question::Rewritten), cut short or [relinked](Question::Relinked).
    StampCheck(crate::StampCheck),
    /// Some reads of an input file, as the job's maps would count them.
    Reads(Box<ReadsQuestion>),
}

/// A [`Question::Reads`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadsQuestion {
    /// A job that is open on the worker.
    pub job: JobId,
    /// The file's name.
    pub name: String,
    /// Where to read.
    pub source: Source,
    /// The whole file's length.
    pub file_bytes: u64,
    /// The bytes in which the reads begin.
    pub range: std::ops::Range<u64>,
    /// Which of them to list.
    pub query: crate::ReadQuery,
}

/// The answer to a [`Question`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Finding {
    /// This file is there.
    Stamp(Sighting),
    /// Those bytes have this hash.
    Hash(ContentHash),
    /// The copy's hash has been sent.
    Proof,
    /// The copy is in this state.
    Soundness(CopyState),
    /// The copy has such records, or has none.
    Undeclared(crate::Shown),
    /// This is so with the copy, or with its link.
    Verdict(crate::Verdict),
    /// The blob is this one of a merged batch, or is something else.
    Batch(Option<Box<crate::LabelledBlob>>),
    /// The blob has this length and hash.
    Content(crate::BasePart),
    /// The worker cannot tell, for this reason.
    Failed(crate::Failure),
    /// This has come of looking at the list.
    StampCheck(crate::StampsChecked),
    /// The file has these.
    Reads(crate::ReadList),
}

/// What the catalog says of one worker's copy of an adopted file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AdoptedCopy {
    /// The copy as it was listed.
    pub listed: PlainFile,
    /// Its length.
    pub bytes: u64,
    /// The hash of its content, if that is known.
    pub hash: Option<ContentHash>,
    /// Names the drain that relies on it, if one does. All of it is read once for each.
    pub drain: Option<(Term, u64)>,
}

impl AdoptedCopy {
    /// A copy of this file, on which no drain relies.
    pub fn of(file: &crate::DataFile, listed: &PlainFile) -> AdoptedCopy {
        AdoptedCopy { listed: listed.clone(), bytes: file.bytes, hash: file.hash, drain: None }
    }
}

/// What a worker can read an adopted file from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Readable {
    /// A copy that was adopted.
    Own(AdoptedCopy),
    /// The blob that stands in for one.
    StandIn(crate::BasePart),
}

/// What a worker has found of an [`AdoptedCopy`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum CopyState {
    /// It cannot be opened, has changed or is in doubt.
    Unsound,
    /// Nothing speaks against it. But rot moves no time, and shows only when a file is read.
    Unchanged,
    /// All of it has been read for the drain that relies on it, and it is sound.
    Read,
    /// It is gone from a folder that is still in use, so it will not be back with a disk.
    Deleted,
    /// All of it has been read, and it has other content, though nothing has touched it.
    Differs,
}

impl CopyState {
    /// Whether nothing speaks against the copy.
    pub fn is_sound(self) -> bool {
        matches!(self, CopyState::Unchanged | CopyState::Read)
    }
}

/// The file that one machine has at a path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    /// Its length.
    pub bytes: u64,
    /// Its state.
    pub stamp: Stamp,
    /// Which file it is.
    pub id: FileId,
    /// Stands for its file system, if no other machine can mount that. Machines that were made from
    /// one image have equal stamps on different disks.
    pub local_disk: Option<u64>,
}

/// Refuses a file beside its own gzip, as `gzip -k` leaves it, by their names. Each file comes with its
/// data set, if any, and its length.
pub fn refuse_gzipped_copies<'a>(
    files: impl Iterator<Item = (Option<&'a str>, &'a str, u64)> + Clone,
) -> Result<(), String> {
    let unzipped = |(dataset, name, _): (_, &'a str, _)| Some((dataset, name.strip_suffix(".gz")?));
    let gzipped = std::collections::HashSet::<_>::from_iter(files.clone().filter_map(unzipped));
    let mut files = files.filter(|(_, _, bytes)| *bytes > 0);
    match files.find(|(dataset, name, _)| gzipped.contains(&(*dataset, *name))) {
        None => Ok(()),
        Some((_, name, _)) => Err(format!(
            "{name}.gz is named as a compressed copy of {name}, whose reads would count twice; leave \
             one of them out, or give --allow-duplicates"
        )),
    }
}

/// Says why a job is refused that has these two inputs.
pub fn equal_inputs(one: &str, other: &str) -> String {
    format!(
        "{one} and {other} have equal content, so their reads would count twice; leave one of them \
         out, or give --allow-duplicates"
    )
}
