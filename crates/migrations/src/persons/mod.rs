//! Converts what tells whose the reads are: labels, sample sheets and withdrawals.

mod memos;
mod reads;
mod table;
#[cfg(test)]
mod tests;

use crate::conversion::{Subject, carry};
use crate::value::{Name, Result, Value};
use sluice_protocol::{Header, JobId, LabelRules};
use sluice_v7 as v7;

/// Edits a struct or an enum of this name wherever it occurs, also in workers' files.
pub fn reshape(name: Name, new: &mut Value) -> Result<()> {
    match name {
        "FileLabels" => {
            let declared: Box<[String]> = new.remove("declared")?.read()?;
            let is_known = !declared.is_empty();
            new.set("header", &if is_known { Header::Samples(declared) } else { Header::Unknown })
        }
        "LabelRules" => {
            new.remove("marked_files")?;
            new.remove("sheet_lines")?;
            new.set("files", &LabelRules::default().files)?;
            new.set("naming", &LabelRules::default().naming)
        }
        "Entry" => {
            new.remove("withdrawals")?;
            new.set("last_job_before_consent", &None::<JobId>)?;
            new.set("persons", &sluice_catalog::persons::Persons::default())
        }
        "JobRecord" => {
            new.remove("speaks_for")?;
            new.set("reads", &sluice_catalog::Reads::default())
        }
        "Fact" if matches!(new, Value::Variant(_, "Consent" | "Sheet", _)) => {
            if let Some(fact) = memos::convert(new.read()?) {
                *new = Value::of(&fact)?;
            }
            Ok(())
        }
        "MetaState" => new.set("numbering", &sluice_catalog::persons::Numbering::default()),
        _ => Ok(()),
    }
}

pub struct Persons<'a> {
    old: &'a v7::MetaState,
}

impl<'a> Persons<'a> {
    pub fn new(old: &'a v7::MetaState) -> Persons<'a> {
        Persons { old }
    }
}

impl Subject for Persons<'_> {
    fn entry(&self, old: &v7::Entry, new: &mut Value) -> Result<()> {
        let current = old.withdrawals.current.values().map(|withdrawal| withdrawal.last_job);
        let ended = old.withdrawals.ended.iter().map(|(_, jobs)| *jobs.end());
        new.set("last_job_before_consent", &current.chain(ended).max())
    }

    fn finish(&self, new: &mut sluice_catalog::MetaState) -> Result<()> {
        for entry in self.old.datasets.values() {
            table::convert(self.old, entry, new);
        }
        reads::convert(self.old, new);
        self.old_deliveries().for_each(|job| new.remember_version(JobId(job.0)));
        Ok(())
    }
}

impl Persons<'_> {
    /// The last deliveries of version 6, which remembered no version for the next changes. One that a withdrawal has
    /// followed may have lost members since.
    fn old_deliveries(&self) -> impl Iterator<Item = v7::protocol::JobId> {
        let is_last = |(job, record): &(&v7::protocol::JobId, &v7::JobRecord)| {
            let Some(entry) = self.old.dataset_counted_by(**job) else { return false };
            let mut withdrawals = entry.withdrawals.current.values();
            let latest = || {
                self.old.last_delivered(
                    &record.spec.user,
                    record.lineage,
                    v7::protocol::JobId(u64::MAX),
                )
            };
            record.is_delivered
                && record.spec.program.labels.names == v7::protocol::NamedBy::Unrecorded
                && self.old.version_of(**job).is_some()
                && withdrawals.all(|withdrawal| withdrawal.last_job < **job)
                && latest() <= Some(**job)
        };
        self.old.jobs.iter().filter(is_last).map(|(job, _)| *job)
    }
}

/// A worker's list of memos, which is converted without the catalog.
pub fn memos(old: &[v7::protocol::Memo]) -> Result<Value> {
    carry(&old)
}
