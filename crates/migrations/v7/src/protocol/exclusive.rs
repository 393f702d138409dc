//! Where one stage map is believed to have all of a label's records.
//!
//! A job may then leave out whatever could matter only together with another worker's records. The belief
//! rests on watermarks, and on the labels that each file has shown so far, so it can be wrong. The job must
//! therefore mark what it has thinned. If its reduce finds such a record beside another, it fails with
//! `Failure::NotExclusive`(crate::protocol::Failure::NotExclusive), and the maps are repeated without the belief.

use crate::protocol::KeyRange;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// For some labels that have one file each, the stretches of that file which a task reads.
///
/// A stretch runs from the watermark of the input before it to its own. So the input before it may still have
/// records a little way into it, and only the job knows how far. It is open where it reaches an end of the file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Exclusive(pub BTreeMap<String, Vec<KeyRange>>);

impl Exclusive {
    /// Nothing is believed.
    pub const NONE: &'static Exclusive = &Exclusive(BTreeMap::new());

    /// The stretches of the label with these bytes.
    pub fn stretches(&self, label: &[u8]) -> &[KeyRange] {
        str::from_utf8(label).ok().and_then(|label| self.0.get(label)).map_or(&[], Vec::as_slice)
    }
}
