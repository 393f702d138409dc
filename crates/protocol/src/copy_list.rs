//! The lists of adopted copies that workers keep, so that a night can have every old file looked at without naming any.
//!
//! A data set has one list for each worker that holds copies, and one for the files on shared storage that each
//! worker has hashed. The catalog knows each list's [`ListDigest`]. A worker looks at the files of a list only
//! if it has that very digest, so a wrong [`ListUpdate`] costs a round trip, and cannot hide a file.

use crate::{AdoptedCopy, DataFile, PlainFile, Stamp};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use xxhash_rust::xxh3::xxh3_128;

/// One entry of a list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListedCopy {
    /// The file's name in its data set.
    pub name: String,
    /// What the catalog says of the copy.
    pub copy: AdoptedCopy,
    /// The link by which it was adopted, if any.
    pub link: Option<String>,
}

impl ListedCopy {
    /// The entry for one of a file's [adopted copies](DataFile::adopted_copies).
    pub fn new(file: &DataFile, (worker, listed): &(String, PlainFile)) -> ListedCopy {
        let copy = AdoptedCopy::of(file, listed);
        ListedCopy { name: file.name.clone(), copy, link: file.link_to(worker) }
    }

    /// The digest of a list that has only this entry.
    pub fn key(&self) -> ListDigest {
        ListDigest(xxh3_128(&postcard::to_stdvec(self).expect("an entry can be encoded")))
    }
}

/// Stands for a list's entries, in whatever order they came. The default is that of an empty list.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ListDigest(u128);

impl ListDigest {
    /// Follows the addition or the removal of the entry with this key.
    pub fn toggle(&mut self, key: ListDigest) {
        self.0 ^= key.0;
    }
}

/// An order to bring a list up to date, and then to look at its files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StampCheck {
    /// Names the list.
    pub list: u64,
    /// What to change first.
    pub update: ListUpdate,
    /// The digest that it must then have.
    pub digest: ListDigest,
    /// What to look for.
    pub look_for: LookFor,
}

/// What a [`StampCheck`] looks for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LookFor {
    /// The files that have other content, for a night.
    Rewriting,
    /// Those that have been deleted. None is read.
    Deletion,
    /// Any copy that would not be called [sound](crate::Question::Soundness). That is a blind spot, and none is named or read.
    Doubt,
}

/// A change to a list. A long one comes in several.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ListUpdate {
    /// Whether all entries go.
    pub clears: bool,
    /// The keys of others that go.
    pub removed: Vec<ListDigest>,
    /// The entries that come after that.
    pub added: Vec<ListedCopy>,
}

/// What has come of a [`StampCheck`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StampsChecked {
    /// The worker's list has this other digest, so nothing was looked at.
    OtherList(ListDigest),
    /// All files were looked at, unless [`MAX_SUSPECTS`] of them [end the check](Verdict::ends_checks).
    Looked {
        /// The names of those that are neither unchanged nor gone, with their verdicts. Of each other kind there are at most as many.
        suspects: Vec<(String, Verdict)>,
        /// Whether some [showed no folder](Verdict::shows_no_folder), so that another worker may see more.
        has_blind_spots: bool,
        /// Whether S3 has shown any object, so that the worker's key is not denied everything.
        shows_objects: bool,
    },
}

/// What a worker has found of an adopted copy, or of its link. The later one weighs more.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    /// It has the adopted content.
    Unchanged,
    /// It is gone from a folder that is still in use.
    Gone,
    /// Its folder is gone too, and the worker knows of no disk that it lacks.
    FolderGone,
    /// Its disk is not mounted, or it lies in an archive from which it cannot be read.
    Away,
    /// S3 accepts the worker's key, and will not say whether the object is there.
    Hidden(String),
    /// Its disk or its file server has given this error.
    Faulty(String),
    /// The worker could not look for this other reason.
    Refused(String),
    /// A shorter file lies there in its place, which is empty or lacks its end, and so could not be adopted.
    CutShort,
    /// Other content lies at its path, or behind its link.
    Rewritten,
}

impl Verdict {
    /// The error that has kept the worker from looking, if one has.
    pub fn error(&self) -> Option<&str> {
        match self {
            Verdict::Hidden(why) | Verdict::Faulty(why) | Verdict::Refused(why) => Some(why),
            _ => None,
        }
    }

    /// Whether a worker that lacks a mount would say the same.
    pub fn shows_no_folder(&self) -> bool {
        matches!(self, Verdict::FolderGone | Verdict::Away)
    }

    /// Whether it counts towards [`MAX_SUSPECTS`]. The others may be said of a whole cohort, night after night.
    pub fn ends_checks(&self) -> bool {
        !matches!(self, Verdict::Away | Verdict::Hidden(_))
    }
}

/// A check ends once it has so many suspects.
pub const MAX_SUSPECTS: usize = 1000;

/// A list as its worker keeps it.
#[derive(Default)]
pub struct KeptList {
    digest: ListDigest,
    /// In the order in which they came, which is mostly that of their folders.
    entries: Vec<Arc<KeptCopy>>,
    keys: HashSet<ListDigest>,
}

/// An entry of such a list.
pub struct KeptCopy {
    key: ListDigest,
    /// What the leader has sent.
    pub listed: ListedCopy,
    /// A later stamp under which the copy was found to have its content.
    pub later_stamp: Mutex<Option<Stamp>>,
}

impl KeptList {
    /// What stands for its entries.
    pub fn digest(&self) -> ListDigest {
        self.digest
    }

    /// Its entries.
    pub fn entries(&self) -> &[Arc<KeptCopy>] {
        &self.entries
    }

    /// Makes a change. To repeat one does nothing.
    pub fn apply(&mut self, ListUpdate { clears, removed, added }: ListUpdate) {
        if clears {
            *self = KeptList::default();
        }
        let mut gone = removed;
        gone.retain(|key| self.keys.remove(key));
        gone.iter().for_each(|key| self.digest.toggle(*key));
        if !gone.is_empty() {
            gone.sort_unstable();
            self.entries.retain(|entry| gone.binary_search(&entry.key).is_err());
        }
        for listed in added {
            let key = listed.key();
            if self.keys.insert(key) {
                self.digest.toggle(key);
                self.entries.push(Arc::new(KeptCopy {
                    key,
                    listed,
                    later_stamp: Mutex::default(),
                }));
            }
        }
    }
}
