//! The names of former members, which the changes need and a withdrawal must not leave behind.
//!
//! A name goes with the reads that it stood for, whatever those were called when they were withdrawn.

use super::Register;
use sluice_catalog::persons::NameHash;
use sluice_protocol::name_hash;
use std::collections::{BTreeMap, BTreeSet};

impl Register {
    /// The [former names](Register::former_names) that are withdrawn, or that stand only for withdrawn reads.
    pub fn names_to_forget(&self) -> BTreeSet<NameHash> {
        let mut gone = self.withdrawn_labels();
        gone.retain(|name| self.former_names.contains_key(name));
        gone
    }

    /// The same, whether or not it still has them.
    pub fn withdrawn_labels(&self) -> BTreeSet<NameHash> {
        let withdrawn = self.persons.withdrawn_names();
        if withdrawn.is_empty() {
            return BTreeSet::new();
        }
        let mut gone = BTreeSet::new();
        let mut needed = BTreeSet::new();
        for (id, member) in &self.former {
            for (label, lanes) in member.labels.iter().zip(&member.lanes_of_labels) {
                if lanes.intersects(self.persons.withdrawn_lanes()) {
                    gone.insert(*label);
                } else if !lanes.is_empty() || !self.erased.contains(*id) {
                    needed.insert(*label);
                }
            }
        }
        &(&gone - &needed) | withdrawn
    }

    /// The names that its files have, by their hashes. Somebody else may have one that it has forgotten.
    pub fn present_names(&self) -> BTreeMap<NameHash, String> {
        assert!(self.is_whole(), "the command has asked for all rows");
        let mut names = BTreeMap::new();
        for (file, entry) in &self.files {
            let declared =
                entry.labels.header.parts(file).into_iter().filter_map(|part| part.sample);
            let recorded = self.names_in(file).into_iter().flatten().map(|(_, name)| name);
            names.extend(recorded.map(|name| (name_hash(&name), name)));
            let given = entry.columns.iter().map(String::as_str);
            names.extend(declared.chain(given).map(|name| (name_hash(name), name.into())));
        }
        names
    }
}
