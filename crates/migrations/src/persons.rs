//! Converts what tells whose the reads are: labels, sample sheets and withdrawals.

use crate::conversion::{Subject, carry};
use crate::value::{Name, Result, Value};
use sluice_protocol::{Header, LabelRules};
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
            new.set("files", &LabelRules::default().files)?;
            new.set("naming", &LabelRules::default().naming)
        }
        "Entry" => new.set("persons", &sluice_catalog::persons::Persons::default()),
        "JobRecord" => new.set("reads", &sluice_catalog::Reads::default()),
        "MetaState" => new.set("numbering", &sluice_catalog::persons::Numbering::default()),
        _ => Ok(()),
    }
}

#[allow(dead_code, reason = "nothing has changed yet")]
pub struct Persons<'a> {
    old: &'a v7::MetaState,
}

impl<'a> Persons<'a> {
    pub fn new(old: &'a v7::MetaState) -> Persons<'a> {
        Persons { old }
    }
}

impl Subject for Persons<'_> {
    fn finish(&self, new: &mut sluice_catalog::MetaState) -> Result<()> {
        self.old.datasets.keys().for_each(|name| new.record_files(name));
        Ok(())
    }
}

/// A worker's list of memos, which is converted without the catalog.
pub fn memos(old: &[v7::protocol::Memo]) -> Result<Value> {
    carry(&old)
}
