//! Data sets: named files whose bytes lie on the workers' disks. A job's committed output is one
//! too.

use crate::{BlobId, ContentHash, FileVersion, JobId, Stamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// A named set of files. No file ever changes, but the set can be [edited](crate::Edit).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dataset {
    /// Its name in the catalog. The output of job 7 is `job-7`.
    pub name: String,
    /// Its files. An output has one for each partition, in key order.
    pub files: Vec<DataFile>,
    /// How many machines must hold each of its blocks.
    pub copies: Copies,
}

/// How many machines hold each blob.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Copies {
    /// Two before it is confirmed, and a third afterwards if the cluster has a third machine.
    #[default]
    Default,
    /// So many, before it is confirmed and from then on.
    Exactly(u8),
}

impl Copies {
    /// The fewest that can be asked for. They survive the loss of one machine.
    pub const MIN: u8 = 2;
    /// The most that can be asked for. They survive the loss of two machines at once.
    pub const MAX: u8 = 3;

    /// How many must be synced before an upload or a commit is confirmed.
    pub fn confirmed_at(self) -> u8 {
        match self {
            Copies::Default => Copies::MIN,
            Copies::Exactly(count) => count,
        }
    }

    /// How many are kept in a cluster of so many machines.
    pub fn kept_on(self, machines: u32) -> u8 {
        match self {
            Copies::Default if machines >= Copies::MAX.into() => Copies::MAX,
            _ => self.confirmed_at(),
        }
    }
}

/// How many copies an adopted file should have. While it has fewer, it gets a stand-in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeclaredCopies {
    /// As many as the workers have listed.
    #[default]
    Listed,
    /// One, however many they have listed.
    One,
    /// Two, or as many as they have listed if that is more.
    Two,
}

impl DeclaredCopies {
    /// That number, for a file of which so many copies are `listed`.
    pub fn count(self, listed: usize) -> usize {
        match self {
            DeclaredCopies::Listed => listed,
            DeclaredCopies::One => 1,
            DeclaredCopies::Two => listed.max(2),
        }
    }
}

/// One file of input or output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DataFile {
    /// What jobs and error messages call it.
    pub name: String,
    /// Its length.
    pub bytes: u64,
    /// The hash of its content, however it is stored. An adopted file lacks it only while all of its
    /// copies are [unproved](Unproved). A file on shared storage has one only if its client has hashed it.
    pub hash: Option<ContentHash>,
    /// Where its bytes lie.
    pub location: Location,
    /// Its further copies, if it was adopted lazily and they are not known to be equal.
    #[serde(default)]
    pub unproved: Unproved,
    /// Which file each adopted copy is, by its worker. That of a shared file, or of the one that
    /// an upload was read from, is under [`FileId::CLIENT`].
    #[serde(default)]
    pub ids: BTreeMap<String, FileId>,
    /// Whether an operator has adopted it. If not, analysts read its adopted copies only while their
    /// folders are shared with the data set's owner.
    #[serde(default)]
    pub by_operator: bool,
    /// Whose records it has.
    #[serde(default)]
    pub labels: crate::FileLabels,
    /// How many copies it should have, if it is adopted.
    #[serde(default)]
    pub declared_copies: DeclaredCopies,
    /// Whether its adoption has hashed only the first of its copies, and has taken the others on trust.
    #[serde(default)]
    pub trusts_copies: bool,
    /// Whether it is adopted, and lies on storage that several machines mount. Any worker may then read it, and its
    /// [proved copies](DataFile::proved_copies) are one file, under the names of the workers that have hashed it.
    #[serde(default)]
    pub on_shared_storage: bool,
    /// The workers that a job turns to next for such a file. They are sent the hashes of its chunks.
    #[serde(default)]
    pub next_readers: Vec<String>,
    /// Present if some worker has found it through a mount. These workers have that very file on their own disks.
    #[serde(default)]
    pub served_by: Option<Vec<String>>,
}

/// What tells one file of a machine from another, whatever they are called.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileId {
    /// Its [machine](FileId::machine), if a worker has found it.
    pub machine: Option<u64>,
    /// The number of its file system, which may change when that is mounted again.
    pub device: u64,
    /// Its number there.
    pub inode: u64,
    /// When the inode was made, if the file system says.
    pub born_ns: Option<i64>,
    /// Its path without links, if it is listed under another. An adopted copy is listed under that one, and
    /// has here the path that its user knows, if that goes through a link.
    pub real_path: Option<String>,
}

impl FileId {
    /// Stands in for a worker's name, for a file that a client has listed.
    pub const CLIENT: &str = "";

    /// What stands for the machine of this name.
    pub fn machine(name: &str) -> u64 {
        ContentHash::of(name.as_bytes()).id().0
    }

    /// That of a file on this machine.
    pub fn of(machine: Option<u64>, file: &std::fs::Metadata) -> FileId {
        use std::os::unix::fs::MetadataExt;
        let born = file.created().ok().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
        let born_ns = born.and_then(|it| i64::try_from(it.as_nanos()).ok()).filter(|it| *it > 0);
        FileId { machine, device: file.dev(), inode: file.ino(), born_ns, real_path: None }
    }
}

/// The copies of an adopted file that are not proved to have its [hash](DataFile::hash).
///
/// The first copy to be hashed gives the file its hash. It and each copy that turns out equal move
/// to the file's [`Location`]. A job may read a copy before that, but commits only once it has moved.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unproved {
    /// The copies that have yet to be hashed, with their workers.
    pub copies: Vec<(String, PlainFile)>,
    /// The workers whose copies have turned out to differ, while nothing said which content is meant. No
    /// job may read such a file.
    pub differing: Vec<String>,
    /// The latest jobs that have counted the file meanwhile, and whose copy each of them read.
    pub readers: Vec<(JobId, String)>,
    /// The copies that were written after they were listed, each with its new hash. They wait for a
    /// copy that was not, since only that can tell what the file's content is.
    #[serde(default)]
    pub rewritten: Vec<(String, PlainFile, ContentHash)>,
    /// What came late under the file's name, and has other content. These are no copies, but each may be what
    /// the file's owner means, and so [stops jobs](DataFile::has_rival).
    #[serde(default)]
    pub left_out: Vec<(String, PlainFile)>,
    /// The workers of those of them that are known to be shorter, and on their way to a disk that was listed without them.
    #[serde(default, with = "crate::encoding::since::Field::<9>")]
    pub unfinished: Vec<String>,
}

impl Unproved {
    /// Forgets what was left out on this worker.
    pub fn forget_left_out(&mut self, worker: &str) {
        self.left_out.retain(|(other, _)| other != worker);
        self.unfinished.retain(|other| other != worker);
    }
}

impl DataFile {
    /// Whether it is an object, named by a job or adopted.
    pub fn is_on_s3(&self) -> bool {
        let shared = if let Location::Shared(file) = &self.location { Some(file) } else { None };
        let first = shared.or_else(|| self.proved_copies().first().map(|(_, copy)| copy));
        first.is_some_and(|file| file.path.starts_with("s3://"))
    }

    /// A file that has no unproved copies.
    pub fn new(name: String, bytes: u64, hash: Option<ContentHash>, location: Location) -> Self {
        DataFile {
            name,
            bytes,
            hash,
            location,
            unproved: Unproved::default(),
            ids: BTreeMap::new(),
            by_operator: false,
            labels: Default::default(),
            declared_copies: DeclaredCopies::default(),
            trusts_copies: false,
            on_shared_storage: false,
            next_readers: Vec::new(),
            served_by: None,
        }
    }

    /// The adopted copies that have its hash, with their workers. Every read of one is checked against that.
    pub fn proved_copies(&self) -> &[(String, PlainFile)] {
        if let Location::Adopted(copies) = &self.location { copies } else { &[] }
    }

    /// Those and the copies that have yet to be hashed.
    pub fn adopted_copies(&self) -> impl Iterator<Item = &(String, PlainFile)> + Clone {
        self.proved_copies().iter().chain(&self.unproved.copies)
    }

    /// The same, with a file on shared storage only once.
    pub fn distinct_copies(&self) -> impl Iterator<Item = &(String, PlainFile)> + Clone {
        self.adopted_copies().take(if self.on_shared_storage { 1 } else { usize::MAX })
    }

    /// Notes a worker's copy before it is added. Says whether it is one of the known copies, seen through a mount.
    pub fn note_mount(&mut self, worker: &str, found: &FoundFile) -> bool {
        let twins = self.adopted_copies().filter(|(_, copy)| *copy == found.file);
        let twins = Vec::from_iter(twins.map(|(holder, _)| holder.clone()));
        let has_twin = !twins.is_empty();
        match (&mut self.served_by, found.local_disk) {
            (None, Some(_)) => return false,
            (None, None) => self.served_by = Some(twins),
            (Some(servers), Some(_)) if has_twin => servers.push(worker.into()),
            (Some(_), _) => {}
        }
        has_twin
    }

    /// How many copies of its own it should have on workers.
    pub fn wanted_copies(&self) -> usize {
        match self.on_shared_storage {
            true => 0,
            false => self.declared_copies.count(self.adopted_copies().count()),
        }
    }

    /// The proved copies that its adoption has not hashed, but for those that are the very file which it has.
    pub fn trusted_copies(&self) -> impl Iterator<Item = &(String, PlainFile)> {
        let copies = if self.trusts_copies { self.proved_copies() } else { &[] };
        copies.iter().filter(|(_, copy)| *copy != copies[0].1)
    }

    /// Whether it is adopted, and no worker has hashed it yet.
    pub fn awaits_hash(&self) -> bool {
        self.hash.is_none() && !self.unproved.copies.is_empty()
    }

    /// The path by which an adopted copy was found, if that goes through a link. One without an id has that of the others.
    pub fn link_to(&self, worker: &str) -> Option<String> {
        self.ids.get(worker).or_else(|| self.ids.values().next())?.real_path.clone()
    }

    /// What stands for the content of one adopted copy, for as long as nothing touches it.
    pub fn identity_of_copy(&self, (worker, file): &(String, PlainFile)) -> ContentHash {
        let (path, (modified_ns, changed_ns)) = (&file.path, file.stamp.numbers());
        let described =
            format!("{} copy {:?}", self.bytes, (worker, path, modified_ns, changed_ns));
        ContentHash::of(described.as_bytes())
    }

    /// Every value that stands for the file's content: its identity, and that of each copy which is
    /// proved equal. What was made from a copy before it was hashed can be found by these.
    pub fn identities(&self) -> impl Iterator<Item = ContentHash> {
        let proved = self.proved_copies().iter();
        std::iter::once(self.identity()).chain(proved.map(|copy| self.identity_of_copy(copy)))
    }

    /// The identities of the copies that have yet to be hashed.
    pub fn unproved_identities(&self) -> impl Iterator<Item = ContentHash> {
        self.unproved.copies.iter().map(|copy| self.identity_of_copy(copy))
    }

    /// Whether its copies differ, and nothing says which of them is meant.
    pub fn is_disputed(&self) -> bool {
        !self.unproved.differing.is_empty()
    }

    /// Whether some worker is known to have another version of it. No job may count it until its owner has chosen.
    pub fn has_rival(&self) -> bool {
        let Unproved { left_out, unfinished, .. } = &self.unproved;
        self.is_disputed() || left_out.iter().any(|(worker, _)| !unfinished.contains(worker))
    }

    /// Says which copies differ, if any do, be they disputed or left out.
    pub fn difference(&self) -> Option<String> {
        let DataFile { name, unproved: Unproved { differing, left_out, .. }, .. } = self;
        let workers = differing.iter().chain(left_out.iter().map(|(worker, _)| worker));
        let differing = Vec::from_iter(workers.cloned()).join(", ");
        if differing.is_empty() {
            return None;
        }
        Some(match self.adopted_copies().next() {
            Some((other, _)) => format!("{name} differs between {other} and {differing}"),
            None => format!("{name} has changed on {differing} since it was listed"),
        })
    }

    /// Whether every read of it is checked against a hash that workers have verified.
    pub fn is_hashed(&self) -> bool {
        let is_shared = matches!(self.location, Location::Shared(_));
        self.hash.is_some() && !is_shared && self.unproved.copies.is_empty()
    }

    /// The [key](FileVersion::key) of its version.
    pub fn identity(&self) -> ContentHash {
        self.version().key()
    }

    /// What stands for its content. A hash that only a client has given does not count.
    pub fn version(&self) -> FileVersion {
        let stamp = |file: &PlainFile| {
            let (modified_ns, changed_ns) = file.stamp.numbers();
            (file.path.clone(), modified_ns, changed_ns)
        };
        let described = match (&self.location, self.hash) {
            (Location::Shared(file), _) => format!("shared {:?}", stamp(file)),
            (_, Some(hash)) => return FileVersion::Hashed(hash),
            (Location::Adopted(_) | Location::Archived, None) => {
                let copies = self.adopted_copies().map(|(worker, file)| (worker, stamp(file)));
                format!("adopted {:?}", Vec::from_iter(copies))
            }
            (Location::Blocks(blocks), None) => {
                format!("blocks {:?}", Vec::from_iter(blocks.iter().map(|block| block.hash)))
            }
        };
        FileVersion::Stamped(ContentHash::of(format!("{} {described}", self.bytes).as_bytes()))
    }
}

/// Where a file's bytes lie.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Location {
    /// On storage that every worker mounts, or on S3.
    Shared(PlainFile),
    /// As a whole file, on the local disk of each worker that is named. Sluice neither changes nor
    /// deletes it.
    Adopted(Vec<(String, PlainFile)>),
    /// In blocks that tile the file, each of which Sluice keeps on [`Dataset::copies`] machines.
    Blocks(Vec<Block>),
    /// Nowhere that the cluster knows. An import has brought the file's records, and only a cohort store has those.
    Archived,
}

/// An ordinary file, as it was when it was listed. A task that finds it changed fails its job.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PlainFile {
    /// Its absolute path, or its `s3://` URL.
    pub path: String,
    /// Its state then.
    pub stamp: Stamp,
}

/// A range of a file, stored as one blob.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Block {
    /// The blob, which is the concatenation of [`Block::extents`].
    pub blob: BlobId,
    /// The hash of the blob. Every read of the blob is checked against it.
    pub hash: ContentHash,
    /// The range of the file that this block is responsible for.
    pub range: Range<u64>,
    /// The workers that were last known to hold it.
    pub holders: Vec<String>,
}

impl Block {
    /// The ranges of the file that the blob holds, in order.
    pub fn extents(&self, file_bytes: u64) -> Vec<Range<u64>> {
        with_margins(&self.range, file_bytes)
    }
}

/// `range`, and what a mapper of it will most likely read too: the file's header and the rest of
/// its last record. The margins only save transfers; a mapper that needs more asks for it.
pub fn with_margins(range: &Range<u64>, file_bytes: u64) -> Vec<Range<u64>> {
    let margin = ((range.end - range.start) / 64).clamp(72 << 10, 1 << 20);
    let end = range.end.saturating_add(margin).min(file_bytes);
    if range.start <= margin {
        std::iter::once(0..end).collect()
    } else {
        vec![0..margin, range.start..end]
    }
}

/// What one worker reads a file from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    /// All of a file on shared storage, at a path under one of the worker's roots. With a hash
    /// any equal file will do, and without one only that which was listed.
    Plain(PlainFile, Option<ContentHash>),
    /// The worker's own copy of an adopted file, and the file's [`DataFile::hash`].
    Adopted(PlainFile, ContentHash),
    /// These blobs of its store, each with its hash and the ranges of the file that it holds. May
    /// be empty.
    Blobs(Vec<(BlobId, ContentHash, Vec<Range<u64>>)>),
    /// The worker's own copy of an adopted file, which has yet to be hashed. It is read only as it
    /// was listed, and whatever is read of it is hashed on the way.
    Unproved(PlainFile),
}

/// A file that a client wants to upload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UploadFile {
    /// Its name in the data set.
    pub name: String,
    /// Its length.
    pub bytes: u64,
    /// The hash of its content.
    pub hash: ContentHash,
    /// The [`Block::hash`] of each of its [`block_ranges`].
    pub block_hashes: Vec<ContentHash>,
    /// The file that it is read from.
    #[serde(default)]
    pub source: Option<FileId>,
    /// What its client has seen in it.
    #[serde(default)]
    pub inspection: crate::Inspection,
}

/// The most blocks that one upload may have. Their list has to fit in one message.
pub const MAX_UPLOAD_BLOCKS: u64 = 600_000;

/// How many blocks a file is cut into. An empty file has one.
pub fn block_count(file_bytes: u64, block_bytes: u64) -> u64 {
    file_bytes.div_ceil(block_bytes.max(1)).max(1)
}

/// The ranges that a file is cut into for an upload.
pub fn block_ranges(file_bytes: u64, block_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let edge = move |index: u64| index.saturating_mul(block_bytes.max(1)).min(file_bytes);
    (0..block_count(file_bytes, block_bytes)).map(move |index| edge(index)..edge(index + 1))
}

/// A file that a worker found in a folder that it was asked to list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FoundFile {
    /// Its path below the folder. Files of one name on different workers must be copies.
    pub name: String,
    /// Its length.
    pub bytes: u64,
    /// The hash of all of it or, in a listing that trusts copies, of its first and last bytes only. A
    /// lazy listing leaves it zero.
    pub hash: ContentHash,
    /// Where it is on this worker.
    pub file: PlainFile,
    /// Which file it is there.
    #[serde(default)]
    pub id: Option<FileId>,
    /// What the worker has seen in it. A lazy listing does not look.
    #[serde(default)]
    pub inspection: crate::Inspection,
    /// See [`Sighting::local_disk`](crate::Sighting::local_disk).
    #[serde(default)]
    pub local_disk: Option<u64>,
}

/// One of a worker's [unproved](Unproved) copies, which it is to hash and inspect.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyToHash {
    /// The copy as it was listed.
    pub listed: PlainFile,
    /// The file's name in its data set. That tells its format, which the target of a link may not.
    pub name: String,
}

/// What a worker found when it hashed one of its [unproved](Unproved) copies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HashedCopy {
    /// The copy as it was listed.
    pub listed: PlainFile,
    /// The copy as it was hashed, which differs if something has touched it since.
    pub found: PlainFile,
    /// Its length then.
    pub bytes: u64,
    /// The hash of its content.
    pub hash: ContentHash,
    /// Which file it was, unless maps have hashed it, for which it must be untouched.
    pub id: Option<FileId>,
    /// What the worker has seen in it, if it is untouched.
    pub inspection: crate::Inspection,
}
