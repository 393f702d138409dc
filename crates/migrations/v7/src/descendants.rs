//! Which outputs have been made from a data set, and from which of its files.

use crate::protocol::Input;
use crate::{MetaState, Origin, dataset_names};
use std::collections::BTreeSet;

impl MetaState {
    pub fn sources_of(&self, inputs: &[Input]) -> Option<BTreeSet<String>> {
        let mut sources = BTreeSet::new();
        for entry in dataset_names(inputs).filter_map(|name| self.datasets.get(name)) {
            match entry.origin {
                Origin::Client { .. } => _ = sources.insert(entry.id()),
                Origin::Job { .. } => sources.extend(entry.sources.clone()?),
            }
        }
        Some(sources)
    }
}
