//! Which files have been read afresh by a job with `Reuse::None`(crate::protocol::Reuse::None).
//!
//! Such a job is run when a file may have changed unnoticed. So all that other jobs had made of its
//! files by its end is retired: kept runs, even on workers that were down, and the files' places in
//! every base. A user retires only what she could have kept: an operator's reread counts for all, an
//! owner's for all who read her files, and any other for her own jobs.
//!
//! A restore or a rollback forgets the latest rereads, and a rollback cannot be told from a restart. So
//! every cold start counts as a reread of every file that is known only by its stamp. One with a hash cannot
//! have changed unnoticed, since every read of it was checked, and so loses nothing. What was read of it
//! before it had that hash is checked by the worker that has kept it, and
//! [a base with such counts](crate::Provenance::is_unchecked) is retired.

use super::MetaState;
use crate::protocol::{DataFile, FileKey, JobId, Reread};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Beyond so many files of one user, her latest reread counts for every file.
const MAX_FILES: usize = 50_000;
/// What all operators' rereads are filed under. No user has this name.
const OPERATORS: &str = "";

/// The rereads of each user.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rereads(pub BTreeMap<String, OfUser>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OfUser {
    pub files: BTreeMap<FileKey, Reread>,
    /// The one that counts for the files that are not listed.
    pub others: Reread,
}

/// A job has read some files afresh.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FilesReread {
    pub job: JobId,
    /// Its user, unless that is an operator.
    pub analyst: Option<String>,
    /// The files' keys, unless they are too many.
    pub files: Option<Vec<FileKey>>,
}

impl FilesReread {
    pub fn new(job: JobId, analyst: Option<String>, files: Vec<FileKey>) -> FilesReread {
        FilesReread { job, analyst, files: Some(files).filter(|it| it.len() <= MAX_FILES) }
    }
}

impl Rereads {
    /// The latest that counts for a job of this user, over a file with these keys.
    pub fn latest(&self, user: &str, owner: Option<&str>, keys: &[FileKey]) -> Reread {
        let users = [OPERATORS, user].into_iter().chain(owner).filter_map(|it| self.0.get(it));
        let of_user = |OfUser { files, others }: &OfUser| {
            keys.iter().filter_map(|key| files.get(key)).fold(*others, |a, b| a.max(*b))
        };
        users.map(of_user).max().unwrap_or_default()
    }
}

impl MetaState {
    /// What the latest cold start counts as for a file. Its number is far from those of a history that was lost.
    pub fn reread_by_cold_start(&self, file: &DataFile) -> Reread {
        let job = if file.is_hashed() { JobId::default() } else { self.skipped_to };
        Reread { newest: job, by: job }
    }

    pub fn note_reread(&mut self, FilesReread { job, analyst, files }: &FilesReread) {
        let reread = Reread { newest: JobId(self.last_job), by: *job };
        let user =
            self.rereads.0.entry(analyst.as_deref().unwrap_or(OPERATORS).into()).or_default();
        user.files.extend(files.iter().flatten().map(|key| (*key, reread)));
        if files.is_none() || user.files.len() > MAX_FILES {
            *user = OfUser { files: BTreeMap::new(), others: reread };
        }
    }
}
