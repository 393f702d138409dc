//! Runs that workers keep from one job to the next, so that a file is mapped only once.
//!
//! ```text
//! leader                                     worker
//!   │── Map, with a KeepAs ──────────────────►│  keeps the run
//!   │◄─ KeptFiles ────────────────────────────│  says which files it has runs of
//!   │                                         │
//!   │── FindKept, for a later job ───────────►│  checks that the runs and their files are sound
//!   │◄─ Offered ──────────────────────────────│
//!   │── Reuse ───────────────────────────────►│  the runs now wait to be flushed, like any other
//! ```

use crate::protocol::{ContentHash, DataFile, InputCheck, JobId, Location, Mapped};
use serde::{Deserialize, Serialize};

/// What a file's runs are kept under. Only the leader makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileKey {
    /// Stands for the file's content and its owner.
    pub hash: [u8; 16],
    /// Whether the file is in a data set, with which its runs are removed.
    pub is_in_catalog: bool,
}

impl FileKey {
    /// The key of some content in one of this user's data sets. A user may lie about the hash of an
    /// upload, so each has keys of their own.
    pub fn in_catalog(owner: &str, identity: ContentHash) -> FileKey {
        FileKey::of(&[&identity.0, owner.as_bytes()].concat(), true)
    }

    /// The key of a file on shared storage. Any hash that the client gave is ignored.
    pub fn of_shared(file: &DataFile) -> FileKey {
        debug_assert!(matches!(file.location, Location::Shared(_)));
        FileKey::of(&file.identity().0, false)
    }

    /// A key under which a worker also lists the file, if it has runs of it for this audience.
    pub fn serving(self, audience: Audience) -> FileKey {
        FileKey::of(&[&self.hash[..], &audience.0.to_le_bytes()].concat(), false)
    }

    /// The same, if it has spare copies of other workers' runs of it.
    pub fn spare(self) -> FileKey {
        FileKey::of(&[&self.hash[..], b"spare"].concat(), false)
    }

    fn of(bytes: &[u8], is_in_catalog: bool) -> FileKey {
        let hash = *ContentHash::of(bytes).0.first_chunk().expect("a hash has 32 bytes");
        FileKey { hash, is_in_catalog }
    }
}

/// Whose jobs may use a kept run: one user's, by a hash of the name, or everyone's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Audience(pub u128);

impl Audience {
    /// All who may read the file.
    pub const ALL: Audience = Audience(0);

    /// This user alone.
    pub fn of(user: &str) -> Audience {
        Audience(short_hash(user.as_bytes()))
    }
}

/// The first half of a content hash.
pub fn short_hash(bytes: &[u8]) -> u128 {
    u128::from_le_bytes(*ContentHash::of(bytes).0.first_chunk().expect("a hash has 32 bytes"))
}

/// A kept run's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeptRun {
    /// The file that was mapped.
    pub file: FileKey,
    /// Whose jobs may use it.
    pub audience: Audience,
    /// Stands for the job's kind and revision, and the options that its map depends on.
    pub recipe: u128,
    /// Where its split begins.
    pub start: u64,
    /// Where its split ends.
    pub end: u64,
    /// The room that it takes.
    pub bytes: u64,
    /// The job that mapped it.
    pub job: JobId,
    /// Tells it from any other run of that split. Later runs tend to have higher ones.
    pub serial: u64,
    /// Whether another worker mapped it, and this is a spare copy.
    pub is_spare: bool,
}

impl KeptRun {
    /// The key under which its worker lists it, besides that of its file.
    pub fn listed_key(&self) -> FileKey {
        if self.is_spare { self.file.spare() } else { self.file.serving(self.audience) }
    }

    /// Whether another run of its file has the same.
    pub fn is_listed_with(&self, other: &KeptRun) -> bool {
        self.is_spare == other.is_spare && (self.is_spare || self.audience == other.audience)
    }
}

/// How to keep the run of a split, if its job's runs can be reused.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeepAs {
    /// The split's file.
    pub file: FileKey,
    /// Whether it serves everyone who may read the file, and not only the job's user. That is so if
    /// the job is an operator's or the file's owner's, who could change the file itself.
    pub is_for_all: bool,
    /// The user's job that it is made for, by which a `Reread` retires it.
    pub job: JobId,
}

/// An input file of which a worker has runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptQuery {
    /// The file, and where the worker can see whether it has changed.
    pub file: InputCheck,
    /// All that its runs may be kept under.
    pub keys: Vec<FileKey>,
    /// Which jobs' runs may be offered.
    pub reread: Reread,
    /// Whether the file [is hashed](DataFile::is_hashed), so that the runs of a lost history are as good as any.
    pub is_hashed: bool,
}

/// The last time that a file was read afresh, which retired what other jobs had made of it. The
/// default retires nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reread {
    /// The newest job that had been submitted when the reading was done.
    pub newest: JobId,
    /// The job that did it.
    pub by: JobId,
}

impl Reread {
    /// Allows only what this job has made.
    pub fn only(job: JobId) -> Reread {
        Reread { newest: JobId(u64::MAX), by: job }
    }

    /// Whether what this job has made of the file may still be used.
    pub fn allows(&self, job: JobId) -> bool {
        job == self.by || job > self.newest
    }

    /// The same for a run that `job` has kept, and that `asker` would use.
    ///
    /// A worker may have it from a history that a restore or a rollback has lost, whose numbers can be
    /// higher than today's. But each cold start skips up to 10^12 numbers at random. So a job that is
    /// close to the reread or to the asker is of their history, and no other is believed to be later.
    pub fn allows_run(&self, job: JobId, asker: JobId) -> bool {
        const CLOSE: u64 = 100_000;
        let is_close = [self.by, self.newest, asker].iter().any(|it| it.0.abs_diff(job.0) < CLOSE);
        self.allows(job) && (is_close || *self == Reread::default())
    }
}

/// The kept runs that could stand in for a job's maps. Their attempts mean nothing yet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    /// Those of earlier jobs, by ascending file and start. No two overlap.
    pub runs: Vec<Mapped>,
    /// Likewise, those that this very job mapped before their worker left.
    pub own: Vec<Mapped>,
    /// Some of those again, with samples of their keys. Empty once the job has its plan.
    pub samples: Vec<Mapped>,
}

impl Mapped {
    /// Whether `next` is of the same file, and begins at the byte and the record where this ends.
    pub fn is_followed_by(&self, next: &Mapped) -> bool {
        (self.split.file, self.split.range.end, self.boundaries.next)
            == (next.split.file, next.split.range.start, next.boundaries.first)
    }

    /// Extends the split by one that [follows](Mapped::is_followed_by) it.
    pub fn join(&mut self, next: &Mapped) {
        self.split.range.end = next.split.range.end;
        self.boundaries.next = next.boundaries.next;
        self.run_bytes = self.run_bytes.saturating_add(next.run_bytes);
        self.cuts = self.cuts.saturating_add(next.cuts).saturating_add(1);
        self.took = self.took.saturating_add(next.took);
        self.reading = self.reading.saturating_add(next.reading);
        self.held = self.held.max(next.held);
        self.watermark = match (self.watermark.take(), &next.watermark) {
            (Some(earlier), Some(later)) if later.is_empty() => Some(earlier),
            (Some(earlier), Some(later)) if earlier <= *later => Some(later.clone()),
            _ => None,
        };
    }
}
