//! Which files have been read afresh by a job with [`Reuse::None`](sluice_protocol::Reuse::None).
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

use crate::MetaState;
use serde::{Deserialize, Serialize};
use sluice_protocol::{DataFile, FileKey, JobId, Reread};
use std::collections::BTreeMap;

/// Beyond so many files of one user, her latest reread counts for every file.
const MAX_FILES: usize = 50_000;
/// What all operators' rereads are filed under. No user has this name.
const OPERATORS: &str = "";

/// The rereads of each user.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rereads(BTreeMap<String, OfUser>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct OfUser {
    files: BTreeMap<FileKey, Reread>,
    /// The one that counts for the files that are not listed.
    others: Reread,
}

/// A job has read some files afresh.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FilesReread {
    pub job: JobId,
    /// Its user, unless that is an operator.
    pub analyst: Option<String>,
    /// The files' keys, unless they are too many.
    files: Option<Vec<FileKey>>,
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

    pub(crate) fn note_reread(&mut self, FilesReread { job, analyst, files }: &FilesReread) {
        let reread = Reread { newest: JobId(self.last_job), by: *job };
        let user =
            self.rereads.0.entry(analyst.as_deref().unwrap_or(OPERATORS).into()).or_default();
        user.files.extend(files.iter().flatten().map(|key| (*key, reread)));
        if files.is_none() || user.files.len() > MAX_FILES {
            *user = OfUser { files: BTreeMap::new(), others: reread };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sluice_protocol::{ContentHash, Location};

    #[test]
    fn a_reread_retires_other_jobs_work_only_for_those_whom_its_user_could_have_served() {
        let key = |at: usize| FileKey::in_catalog("ada", ContentHash::of(&at.to_le_bytes()));
        let mut meta = MetaState { last_job: 6, ..MetaState::default() };
        for (file, analyst) in [None, Some("ada"), Some("bob")].into_iter().enumerate() {
            meta.note_reread(&FilesReread::new(JobId(5), analyst.map(From::from), vec![key(file)]));
        }
        let allows = |meta: &MetaState, user, file, job| {
            meta.rereads.latest(user, Some("ada"), &[key(file)]).allows(JobId(job))
        };
        assert_eq!(
            [4, 5, 6, 7].map(|job| allows(&meta, "eve", 0, job)),
            [false, true, false, true]
        );
        assert_eq!([0, 1, 2].map(|file| allows(&meta, "eve", file, 4)), [false, false, true]);
        assert_eq!([2, 3].map(|file| allows(&meta, "bob", file, 4)), [false, true]);

        let many = Vec::from_iter((10..10 + MAX_FILES).map(key));
        meta.note_reread(&FilesReread::new(JobId(6), Some("bob".into()), many));
        assert!(meta.rereads.0["bob"].files.is_empty());
        assert!(!allows(&meta, "bob", 2, 4) && allows(&meta, "eve", 2, 4));
    }

    /// Job 6 reads a file afresh. The schedulers then go back to job 4, from a backup or on their disks.
    fn lose_a_reread(is_restored: bool) {
        let key = FileKey::in_catalog("ada", ContentHash::default());
        let earlier = MetaState { cluster: Some(1), last_job: 4, ..MetaState::default() };
        let mut meta = MetaState { last_job: 6, ..earlier.clone() };
        meta.note_reread(&FilesReread::new(JobId(6), None, vec![key]));
        meta = if is_restored { MetaState::default() } else { earlier.clone() };
        while let Some(step) = meta.next_step_to_serve(1, 1, Some(&earlier), &mut rand::rng()) {
            meta.apply(&step);
        }
        let file = |hash| DataFile::new("reads".into(), 1, hash, Location::Adopted(Vec::new()));
        assert!(meta.reread_by_cold_start(&file(Some(ContentHash::default()))).allows(JobId(4)));
        let (reread, next) = (meta.reread_by_cold_start(&file(None)), JobId(meta.last_job + 1));
        assert!(!reread.allows(JobId(4)), "the reread is forgotten");
        // The lost history may have made a cold start of its own.
        assert!([5, 1 << 50].iter().all(|job| !reread.allows_run(JobId(*job), next)));
        assert!(reread.allows_run(next, JobId(next.0 + 1)));
    }

    #[test]
    fn a_reread_outlasts_a_restore_from_before_it() {
        lose_a_reread(true);
    }

    #[test]
    fn a_reread_outlasts_a_rollback_to_before_it() {
        lose_a_reread(false);
    }
}
