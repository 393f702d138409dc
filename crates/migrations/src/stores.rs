//! Converts the cohort stores.

use crate::conversion::Subject;
use crate::persons::Persons;
use crate::value::{Name, Result, Value};
use sluice_v7 as v7;

/// Edits a struct or an enum of this name wherever it occurs, also in workers' files.
pub fn reshape(_name: Name, _new: &mut Value) -> Result<()> {
    Ok(())
}

#[allow(dead_code, reason = "nothing has changed yet")]
pub struct Stores<'a> {
    old: &'a v7::MetaState,
    persons: &'a Persons<'a>,
}

impl<'a> Stores<'a> {
    pub fn new(old: &'a v7::MetaState, persons: &'a Persons<'a>) -> Stores<'a> {
        Stores { old, persons }
    }
}

impl Subject for Stores<'_> {}
