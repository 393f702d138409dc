//! Converts what tells whose the reads are: labels, sample sheets and withdrawals.

use crate::conversion::{Subject, carry};
use crate::value::{Name, Result, Value};
use sluice_v7 as v7;

/// Edits a struct or an enum of this name wherever it occurs, also in workers' files.
pub fn reshape(_name: Name, _new: &mut Value) -> Result<()> {
    Ok(())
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

impl Subject for Persons<'_> {}

/// A worker's list of memos, which is converted without the catalog.
pub fn memos(old: &[v7::protocol::Memo]) -> Result<Value> {
    carry(&old)
}
