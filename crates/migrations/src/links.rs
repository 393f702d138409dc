//! Works out by which links the files of a data set were adopted, which only version 7 recorded.
//!
//! If the audit log shows that all came from one folder, their links follow from their names. Otherwise they are
//! unknown, and jobs are refused until the owner has settled that.

use crate::conversion::Subject;
use crate::value::{Result, Value};
use sluice_v7 as v7;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path, PathBuf};
use v7::protocol::{DataFile, JobId, NamedBy};

/// A cold start skips at least so many job numbers.
const FIRST_JOB_AFTER_A_COLD_START: JobId = JobId(10_000);

/// The data sets that an earlier release may have made, each with its one folder if that is known.
pub struct Links<'a>(BTreeMap<&'a str, Option<PathBuf>>);

impl<'a> Links<'a> {
    pub fn new(old: &'a v7::MetaState) -> Links<'a> {
        // An upgrade is a cold start, so version 7 founded the cluster if it ran a job before any.
        let mut first_jobs = old.jobs.range(..FIRST_JOB_AFTER_A_COLD_START);
        let is_founded_by_7 =
            first_jobs.any(|(_, job)| job.spec.program.labels.names != NamedBy::Unrecorded);
        let older = old.datasets.iter().filter(|(_, entry)| {
            !is_founded_by_7 && !is_made_by_7(entry) && entry.dataset.files.iter().any(is_adopted)
        });
        Links(older.map(|(name, entry)| (name.as_str(), only_folder(old, entry))).collect())
    }

    /// The link that has led to a copy, if it is not recorded yet and one did.
    fn missing_link(folder: &Path, file: &DataFile, worker: &str) -> Option<String> {
        let link = folder.join(&file.name);
        let mut copies = file.adopted_copies().filter(|(holder, _)| holder == worker);
        let is_linked = copies.any(|(_, copy)| Path::new(&copy.path) != link);
        (is_linked && file.link_to(worker).is_none()).then(|| link.to_string_lossy().into())
    }

    fn is_unknown(folder: Option<&Path>, file: &DataFile) -> bool {
        file.adopted_copies().any(|(worker, _)| match folder {
            // A link is recorded in the id of its copy, and the oldest releases have no ids.
            Some(folder) => {
                Links::missing_link(folder, file, worker).is_some()
                    && !file.ids.contains_key(worker)
            }
            None => file.link_to(worker).is_none(),
        })
    }
}

fn is_adopted(file: &DataFile) -> bool {
    file.adopted_copies().next().is_some()
}

/// Version 7 set this field in each data set that it made, and otherwise only by a withdrawal.
fn is_made_by_7(entry: &v7::Entry) -> bool {
    let withdrawals = &entry.withdrawals;
    withdrawals.no_sheet_until.is_some()
        && withdrawals.current.is_empty()
        && withdrawals.ended.is_empty()
}

fn only_folder(old: &v7::MetaState, entry: &v7::Entry) -> Option<PathBuf> {
    let lazy = entry.adoption.iter().map(|adoption| adoption.folder.as_str());
    let folders = lazy.chain(old.audit.adopted_folders(&entry.dataset.name)).map(|folder| {
        PathBuf::from_iter(Path::new(folder).components().filter(|step| *step != Component::CurDir))
    });
    let mut folders = BTreeSet::from_iter(folders);
    folders.pop_first().filter(|_| folders.is_empty() && old.audit.dropped == 0)
}

impl Subject for Links<'_> {
    fn file(&self, entry: &v7::Entry, old: &DataFile, new: &mut Value) -> Result<()> {
        let Some(Some(folder)) = self.0.get(entry.dataset.name.as_str()) else { return Ok(()) };
        let Value::Map(ids) = new.at("ids")? else { return Ok(()) };
        for (worker, id) in ids {
            if let Some(link) = Links::missing_link(folder, old, &worker.read::<String>()?) {
                id.set("real_path", &Some(link))?;
            }
        }
        Ok(())
    }

    fn entry(&self, old: &v7::Entry, new: &mut Value) -> Result<()> {
        let unknown = self.0.get(old.dataset.name.as_str()).into_iter().flat_map(|folder| {
            old.dataset.files.iter().filter(|file| Links::is_unknown(folder.as_deref(), file))
        });
        new.set("unknown_links", &Vec::from_iter(unknown.map(|file| &file.name)))
    }
}
