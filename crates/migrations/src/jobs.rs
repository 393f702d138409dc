//! Converts the records of jobs and of their outputs.

use crate::conversion::Subject;
use crate::value::{Name, Result, Value};
use sluice_v7 as v7;

/// Edits a struct or an enum of this name wherever it occurs, also in workers' files.
pub fn reshape(_name: Name, _new: &mut Value) -> Result<()> {
    Ok(())
}

#[allow(dead_code, reason = "nothing has changed yet")]
pub struct Jobs<'a> {
    old: &'a v7::MetaState,
}

impl<'a> Jobs<'a> {
    pub fn new(old: &'a v7::MetaState) -> Jobs<'a> {
        Jobs { old }
    }
}

impl Subject for Jobs<'_> {}
