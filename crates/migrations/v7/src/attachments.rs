//! Attachments in the catalog. Each is a hidden data set of one file, so it is on two machines and
//! is repaired like any other, and only its name enters the log.

use super::{MetaState, Origin, output_name};
use crate::protocol::*;
use std::collections::BTreeMap;

impl MetaState {
    pub fn attachment_block(&self, attachment: &Attachment) -> Result<&Block, Refusal> {
        let Attachment { name, dataset, .. } = attachment;
        if !Attachment::is_dataset(dataset) || !self.datasets.contains_key(dataset) {
            let reason = format!("the attachment `{name}` is not stored; submit again");
            return Err(Refusal::not_found(reason));
        }
        match self.attached(dataset) {
            Some((..=Attachment::MAX_BYTES, [block])) => Ok(block),
            _ => Err(Refusal::invalid(format!(
                "the attachment `{name}` must be one file in one block, of {} at most",
                units::show_bytes(Attachment::MAX_BYTES)
            ))),
        }
    }

    pub fn attached(&self, dataset: &str) -> Option<(u64, &[Block])> {
        match &self.datasets.get(dataset)?.dataset.files[..] {
            [DataFile { bytes, location: Location::Blocks(blocks), .. }] => Some((*bytes, blocks)),
            _ => None,
        }
    }

    pub fn remove_with_attachments(&mut self, name: &str) {
        let attachments = match self.datasets.get(name).map(|entry| &entry.origin) {
            Some(Origin::Job { program, .. }) => program.attachments.clone(),
            _ => Vec::new(),
        };
        self.remove(name);
        for Attachment { dataset: name, .. } in attachments {
            if !name.starts_with(OnDemand::DATASET_PREFIX)
                && !self.attachments_of_jobs().contains_key(name.as_str())
                && let Some(dataset) = self.datasets.get(&name).map(|it| it.dataset.clone())
            {
                self.note_removed(&dataset.files);
            }
        }
    }

    pub fn attachments_in_use(&self) -> BTreeMap<&str, String> {
        let mut used = BTreeMap::new();
        for store in self.stores.values() {
            let names = store.spec.program.attached_datasets();
            used.extend(names.map(|name| (name, format!("a cohort store of {}", store.dataset))));
        }
        used.extend(self.attachments_of_jobs());
        used
    }

    fn attachments_of_jobs(&self) -> BTreeMap<&str, String> {
        let mut used = BTreeMap::new();
        for (&job, record) in &self.jobs {
            let mut names = record.spec.program.attached_datasets().peekable();
            if names.peek().is_some()
                && (record.end.is_none() || self.datasets.contains_key(&output_name(job)))
            {
                used.extend(names.map(|name| (name, format!("job {job} or its output"))));
            }
        }
        used
    }
}
