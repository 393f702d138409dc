//! How a file that was listed without being read gets its hash, and what becomes of its other copies.
//!
//! The first untouched copy to be hashed gives the file its hash and its header. Each further one is compared with that:
//!
//! | the copy | becomes |
//! |---|---|
//! | has that hash | a proved copy |
//! | differs, and a job has committed on the file's content | left out. It is no copy, and stops jobs until it is mended or the file is adopted again. |
//! | differs before that, or a job has counted it | disputed. Nothing says which content is meant, so no job may read the file. |

use crate::bounds::limits::{MAX_NOTED_DIFFERENCES, MAX_REMEMBERED_READERS};
use crate::bounds::require;
use crate::{Entry, MetaState};
use sluice_protocol::{
    ContentHash, DataFile, FileId, FileLabels, HashedCopy, JobId, Location, PlainFile, Refusal,
    Unproved,
};
use std::collections::BTreeMap;
use std::time::Duration;

/// A full list of readers may have lost the only job that read this copy.
fn may_have_been_counted(file: &DataFile, worker: &String) -> bool {
    let readers = &file.unproved.readers;
    readers.len() >= MAX_REMEMBERED_READERS || readers.iter().any(|(_, read)| read == worker)
}

/// Notes that a worker has other content under a file's name. It `is_late` if jobs already rely on the file's own.
pub(crate) fn reject_copy(file: &mut DataFile, worker: String, copy: PlainFile, is_late: bool) {
    let is_counted = file.unproved.readers.iter().any(|(_, read)| *read == worker);
    if is_late && !is_counted {
        file.ids.remove(&worker);
        file.unproved.forget_left_out(&worker);
        file.unproved.left_out.push((worker, copy));
    } else {
        file.unproved.differing.push(worker);
    }
}

/// Compares a copy with the others, now that it is hashed.
fn prove(
    file: &mut DataFile,
    worker: String,
    copy: &HashedCopy,
    has_others: bool,
    is_counted: bool,
) {
    let HashedCopy { listed, found, bytes, hash, id, .. } = copy;
    let real_path = file.ids.get(&worker).and_then(|id| id.real_path.clone());
    file.ids.extend(id.clone().map(|id| (worker.clone(), FileId { real_path, ..id })));
    // Nothing tells a `chmod` from a write, and what a copy held before a write is lost. That is harmless if no job has
    // counted it, and another copy can vouch for what it holds now.
    let is_touched = found != listed;
    let found = PlainFile { path: listed.path.clone(), ..*found };
    if *bytes != file.bytes {
        reject_copy(file, worker, found, is_counted && file.hash.is_some());
    } else if is_touched && (may_have_been_counted(file, &worker) || !has_others) {
        file.unproved.differing.push(worker);
    } else if is_touched {
        file.unproved.rewritten.push((worker, found, *hash));
    } else {
        compare(file, (worker, found, *hash), is_counted);
    }
}

/// The first copy to come here gives the file its hash.
fn compare(
    file: &mut DataFile,
    (worker, copy, hash): (String, PlainFile, ContentHash),
    is_counted: bool,
) {
    match &mut file.location {
        Location::Adopted(proved) if *file.hash.get_or_insert(hash) == hash => {
            proved.push((worker, copy))
        }
        _ => reject_copy(file, worker, copy, is_counted),
    }
}

/// Judges the copies that were written, once the file has a hash or no copy is left to give it one.
fn judge_rewritten(file: &mut DataFile, is_counted: bool) {
    let Unproved { copies, differing, rewritten, .. } = &mut file.unproved;
    if file.hash.is_some() {
        std::mem::take(rewritten).into_iter().for_each(|copy| compare(file, copy, is_counted));
    } else if copies.is_empty() {
        differing.extend(rewritten.drain(..).map(|(worker, ..)| worker));
    }
}

impl Entry {
    /// Refuses, for now, what needs the hash and the header of each of its files.
    pub fn check_hashed(&self) -> Result<(), Refusal> {
        self.check_whole()?;
        let Some(file) = self.unsettled_present_files().find(|file| file.awaits_hash()) else {
            return Ok(());
        };
        let holders =
            Vec::from_iter(file.adopted_copies().map(|(worker, _)| worker.as_str())).join(" or ");
        let (name, dataset) = (&file.name, &self.dataset.name);
        Err(Refusal::unavailable(
            format!(
                "{name} of {dataset} has yet to be hashed on {holders}; if it is gone for good, run \
                 `sluice data drop {dataset} {name}`"
            ),
            Duration::from_secs(1),
        ))
    }
}

impl MetaState {
    /// These workers have hashed these copies, of whichever data sets.
    pub(crate) fn take_hashes(&mut self, copies: &[(String, HashedCopy)]) {
        let rules = self.rules;
        let hashed =
            BTreeMap::from_iter(copies.iter().map(|(worker, copy)| ((worker, &copy.listed), copy)));
        let find = |(worker, listed): &(String, PlainFile)| hashed.get(&(worker, listed)).copied();
        let has_any =
            |file: &DataFile| file.unproved.copies.iter().any(|copy| find(copy).is_some());
        let mut changed = Vec::new();
        for (name, entry) in
            self.datasets.iter_mut().filter(|(_, entry)| entry.unsettled_files().any(has_any))
        {
            let is_counted = entry.has_been_counted;
            let mut has_new_hashes = false;
            for file in entry.kept_files_mut().filter(|file| has_any(file)) {
                let has_others = file.adopted_copies().nth(1).is_some();
                for copy in std::mem::take(&mut file.unproved.copies) {
                    let Some(hashed) = find(&copy) else {
                        file.unproved.copies.push(copy);
                        continue;
                    };
                    let had_hash = file.hash.is_some();
                    prove(file, copy.0, hashed, has_others, is_counted);
                    if file.hash.is_some() && !had_hash {
                        file.labels.header =
                            rules.keep_of(FileLabels::from(&hashed.inspection).header);
                        has_new_hashes = true;
                    }
                }
                judge_rewritten(file, is_counted);
            }
            changed.push((name.clone(), has_new_hashes));
        }
        for (name, has_new_hashes) in &changed {
            self.review_readers(name);
            self.survey_stores(name);
            if *has_new_hashes {
                self.judge_hashed_files(name);
            }
        }
    }

    /// Does for files that have just got their hashes what an adoption that reads its files does at once.
    fn judge_hashed_files(&mut self, dataset: &str) {
        self.record_files(dataset);
        self.follow_withdrawals(dataset);
    }

    /// A job has committed on a data set, which settles what its files hold. It is told of the copies that were left out.
    pub(crate) fn note_counted(&mut self, job: JobId, name: &str) {
        let Some(entry) = self.datasets.get_mut(name) else { return };
        entry.has_been_counted = true;
        let Some((.., report)) = self.jobs.get_mut(&job).and_then(|record| record.end.as_mut())
        else {
            return;
        };
        let differences =
            entry.unsettled_files().filter_map(|file| Some((file, file.difference()?)));
        for (file, difference) in
            differences.take(MAX_NOTED_DIFFERENCES.saturating_sub(report.differing_files.len()))
        {
            let what = format!("{difference}, and this job has left that copy out");
            report.differing_files.insert(file.name.clone(), what);
        }
    }

    pub(crate) fn check_hash_invariants(&self) -> Result<(), String> {
        let files = self.datasets.values().flat_map(Entry::kept_files);
        let mut adopted = files.filter(|file| matches!(file.location, Location::Adopted(_)));
        require(
            adopted.all(|file| file.hash.is_some() != file.proved_copies().is_empty()),
            "an adopted file has a hash just if it has a proved copy",
        )
    }
}
