//! Attachments in the catalog. Each is a hidden data set of one file, so it is on two machines and
//! is repaired like any other, and only its name enters the log.

use crate::{MetaState, Origin, output_name};
use sluice_protocol::*;
use std::collections::BTreeMap;

impl MetaState {
    /// The block that holds an attachment, if it was uploaded as one.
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

    /// The length and the blocks of the file that was uploaded as this data set.
    pub fn attached(&self, dataset: &str) -> Option<(u64, &[Block])> {
        match &self.datasets.get(dataset)?.dataset.files[..] {
            [DataFile { bytes, location: Location::Blocks(blocks), .. }] => Some((*bytes, blocks)),
            _ => None,
        }
    }

    /// Removes a data set by a user's wish. If it is an output, that wish covers the attachments that
    /// were uploaded for its token, so their blobs are deleted when they expire, however old they are.
    /// A cohort store that has taken them over only puts that off.
    /// The wish does not cover on-demand files, which the jobs of a lost history may share.
    pub(crate) fn remove_with_attachments(&mut self, name: &str) {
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
                self.blobs.remove_files(&dataset.files);
            }
        }
    }

    pub fn unused_attachments(&self) -> Vec<String> {
        let mut names =
            Vec::from_iter(self.datasets.keys().filter(|it| Attachment::is_dataset(it)));
        if !names.is_empty() {
            let used = self.attachments_in_use();
            names.retain(|name| !used.contains_key(name.as_str()));
        }
        names.into_iter().cloned().collect()
    }

    /// The data sets of the attachments that an unfinished job or a kept output needs, or a cohort
    /// store, each with words for one of those.
    pub(crate) fn attachments_in_use(&self) -> BTreeMap<&str, String> {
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

/// An on-demand data set is named for its owner and its content. Nobody may store anything else
/// under such a name, which would keep its owner's jobs from getting their file.
pub fn check_name(name: &str, user: &str, files: &[UploadFile]) -> Result<(), Refusal> {
    match files {
        _ if !name.starts_with(OnDemand::DATASET_PREFIX) => Ok(()),
        [file] if OnDemand::dataset_of(user, file.hash) == name => Ok(()),
        _ => Err(Refusal::forbidden("this is not the file that a job of yours asked for")),
    }
}

#[cfg(test)]
#[test]
fn only_its_owner_can_fill_an_on_demand_data_set_and_only_with_its_file() {
    let file = |content: &[u8]| {
        let hash = ContentHash::of(content);
        [UploadFile {
            name: "file".into(),
            bytes: 1,
            hash,
            block_hashes: vec![hash],
            source: None,
            inspection: Default::default(),
        }]
    };
    let name = OnDemand::dataset_of("ada", ContentHash::of(b"genome"));
    assert!(check_name(&name, "ada", &file(b"genome")).is_ok());
    assert!(check_name(&name, "ada", &file(b"poison")).is_err());
    assert!(check_name(&name, "eve", &file(b"genome")).is_err());
}
