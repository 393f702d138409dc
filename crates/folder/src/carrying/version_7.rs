//! Keeps out of a cohort the name that a header has for a withdrawn read group, in a file that version 7 has listed.
//!
//! Such a listing has a header's samples without their groups, so any of those may be that name. Only the names of
//! columns are kept.

use crate::consent::FORMER_NAME;
use crate::register::{Entry, Register};
use sluice_protocol::{AttributedLane, CarriedFile, Grounds, Header, Roll, name_hash};

fn has_doubtful_header(file: &CarriedFile) -> bool {
    let is_unnamed =
        |lane: &AttributedLane| lane.grounds == Grounds::Withdrawn && lane.declared.is_none();
    matches!(file.header, Header::Samples(_)) && file.attribution.lanes.iter().any(is_unnamed)
}

/// Leaves out the persons whom only such a header names, so that no export spells them again.
pub fn withhold_doubtful_persons(data_set: &mut Roll) {
    for file in data_set.files.iter_mut().filter(|file| has_doubtful_header(file)) {
        let lanes = &file.attribution.lanes;
        file.persons.retain(|person| {
            let mut own = lanes.iter().filter(|lane| lane.holder == Some(name_hash(person)));
            own.any(|lane| lane.has_reads == Some(true) || lane.holder != lane.declared)
        });
    }
}

impl Register {
    /// Returns whether any name has gone.
    pub(super) fn mask_doubtful_headers(&mut self, roll: &Roll) -> bool {
        let mut masked = Vec::new();
        for file in roll.files.iter().filter(|file| has_doubtful_header(file)) {
            let Some(Entry { labels, columns, .. }) = self.files.get_mut(&file.name) else {
                continue;
            };
            let Header::Samples(samples) = &mut labels.header else { continue };
            for sample in samples
                .iter_mut()
                .filter(|sample| *sample != FORMER_NAME && !columns.contains(sample))
            {
                masked.push(name_hash(&std::mem::replace(sample, FORMER_NAME.into())));
            }
        }
        if masked.is_empty() {
            return false;
        }
        self.persons.forget_spellings(&masked);
        self.begin_erasure();
        true
    }
}
