//! Converts the files of data sets: their hashes and their copies.

use crate::conversion::Subject;
use crate::value::{Name, Result, Value};
use sluice_protocol::DeclaredCopies;
use sluice_v7 as v7;

/// Edits a struct or an enum of this name wherever it occurs, also in workers' files.
pub fn reshape(name: Name, new: &mut Value) -> Result<()> {
    match name {
        "DataFile" => new.set("declared_copies", &DeclaredCopies::Listed),
        "Unproved" => new.put("left_out", Value::List(Vec::new())),
        "Entry" => new.set("has_been_counted", &false),
        "JobRecord" | "JobReport" => new.put("unchecked_files", Value::List(Vec::new())),
        "AdoptOptions" => new.set("copies", &None::<DeclaredCopies>),
        "History" => new.remove("depleted").map(drop),
        _ => Ok(()),
    }
}

#[allow(dead_code, reason = "nothing has changed yet")]
pub struct Files<'a> {
    old: &'a v7::MetaState,
}

impl<'a> Files<'a> {
    pub fn new(old: &'a v7::MetaState) -> Files<'a> {
        Files { old }
    }
}

impl Subject for Files<'_> {
    fn entry(&self, old: &v7::Entry, new: &mut Value) -> Result<()> {
        // Before version 6, two copies were the default.
        new.at("history")?.remove("predates_third_copies")?;
        new.at("dataset")?.set("copies", &old.copies())
    }
}
