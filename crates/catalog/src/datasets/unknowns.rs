//! Facts that an upgrade has left unknown, because the earlier release did not record them.
//!
//! Whatever depends on such a fact is refused, and the refusal names the command by which its owner supplies it.

use crate::cohort::{Store, StoreId};
use crate::{DatasetEdit, Entry, MetaState, Origin, output_name};
use sluice_protocol::{
    Attachment, DataFile, DeclaredGroup, FileOfDataset, Header, JobId, MemberId, Members, Refusal,
    Settlement, SharedOptions,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// What has become of a data set's objects that S3 [hides](sluice_protocol::Verdict::Hidden). Only its owner can tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum HiddenObjects {
    #[default]
    Unknown,
    /// They are archived, as long as S3 shows some other.
    Archived,
    /// They are archived, even if S3 shows none.
    AllArchived,
}

impl Entry {
    /// Whether its owner has said that the objects which S3 hides are archived.
    pub fn has_archived_objects(&self) -> bool {
        self.hidden_objects != HiddenObjects::Unknown
    }

    /// Whether that was said while S3 hid all of them.
    pub fn may_have_all_objects_archived(&self) -> bool {
        self.hidden_objects == HiddenObjects::AllArchived
    }

    /// Refuses a job, which could not notice that such a link was pointed at other content.
    pub(crate) fn check_links_known(&self) -> Result<(), Refusal> {
        let Some(file) = self.unknown_links.first() else { return Ok(()) };
        let name = &self.dataset.name;
        let others = match self.unknown_links.len() - 1 {
            0 => String::new(),
            count => format!(" and {count} more"),
        };
        Err(Refusal::conflict(format!(
            "an earlier release adopted {file}{others} into {name} and recorded no links, so a link that was \
             moved would go unnoticed; run `sluice data add {name} --replace --adopt FOLDER` for each of its \
             folders, and `sluice data confirm-links {name}` for files that are archived or have no links"
        )))
    }

    /// Follows an edit that takes these files out. A withdrawal puts some back without listing them.
    pub(crate) fn forget_unknown_links(
        &mut self,
        removed: &[(usize, DataFile)],
        edit: &DatasetEdit,
    ) {
        let put_back = edit.added.files.iter().filter(|_| edit.consent.is_some());
        let put_back = BTreeSet::from_iter(put_back.map(|file| &file.name));
        for (_, file) in removed.iter().filter(|(_, file)| !put_back.contains(&file.name)) {
            self.unknown_links.remove(&file.name);
        }
    }
}

impl MetaState {
    /// The members whose files' read groups must be known to record this job's sheet, and are not.
    pub fn members_lacking_groups(&self, store: &Store, job: JobId) -> Members {
        let sheet = self.unrecorded_sheet(job);
        let needs_groups = sheet.is_some_and(|sheet| sheet.lines_for("").has_groups_of_any_file());
        let entry = self.datasets.get(&store.dataset).filter(|_| needs_groups);
        let files = entry.iter().flat_map(|entry| &entry.dataset.files);
        let vague = files.filter(|file| !matches!(file.labels.header, Header::Groups(_)));
        vague.filter_map(|file| store.member_of(file)).collect()
    }

    pub(crate) fn describe_members(
        &mut self,
        id: StoreId,
        groups: &[(MemberId, Vec<DeclaredGroup>)],
    ) {
        let Some(store) = self.stores.get(&id).filter(|store| store.is_attached()) else { return };
        let Some(entry) = self.datasets.get(&store.dataset) else { return };
        let groups = BTreeMap::from_iter(groups.iter().map(|(member, groups)| (*member, groups)));
        let header = |file: &DataFile| {
            let own = groups.get(&store.member_of(file)?)?;
            Some((file.name.clone(), Vec::clone(own)))
        };
        let headers = entry.dataset.files.iter().filter_map(header).collect();
        self.describe_files(&store.dataset.clone(), &headers);
    }

    pub(crate) fn has_unknown_shared_options(&self, job: JobId) -> bool {
        self.jobs
            .get(&job)
            .is_some_and(|record| record.spec.program.shared_options == SharedOptions::Unknown)
    }

    pub(crate) fn check_settlement(&self, settlement: &Settlement) -> Result<(), Refusal> {
        match settlement {
            Settlement::NoLinks(name)
            | Settlement::Archived(name)
            | Settlement::AllArchived(name) => self.entry(name).map(drop),
            Settlement::CountedContent(FileOfDataset { dataset, file }) => {
                match self.entry(dataset)?.files_named([file]).values().next() {
                    None => Err(Refusal::invalid(format!("data:{dataset} has no file {file}"))),
                    Some(found) if found.is_disputed() => Err(Refusal::conflict(format!(
                        "no one content of {file} has been counted; delete the wrong copy, and run \
                         `sluice data add {dataset} --replace --adopt FOLDER {file}`"
                    ))),
                    Some(_) => Ok(()),
                }
            }
            Settlement::SharedOptions { job, attached, .. } => {
                let owner = &self.entry(&output_name(*job))?.owner;
                let Some(dataset) = attached else { return Ok(()) };
                self.attachment_block(&Attachment::new(Attachment::SHARED_OPTIONS, dataset))?;
                // Its readers may read only what its owner has attached.
                match self.entry(dataset)?.owner == *owner {
                    true => Ok(()),
                    false => Err(Refusal::forbidden(format!(
                        "only {owner} can share job {job}, which is theirs"
                    ))),
                }
            }
        }
    }

    /// Makes a settlement that has passed its check. It never replaces what is known.
    pub(crate) fn settle(&mut self, settlement: &Settlement) {
        match settlement {
            Settlement::NoLinks(name) => {
                self.datasets.entry(name.clone()).and_modify(|entry| entry.unknown_links.clear());
            }
            Settlement::Archived(name) => {
                if let Some(entry) = self.datasets.get_mut(name) {
                    entry.hidden_objects = HiddenObjects::Archived;
                }
            }
            Settlement::AllArchived(name) => {
                if let Some(entry) = self.datasets.get_mut(name) {
                    entry.hidden_objects = HiddenObjects::AllArchived;
                }
            }
            Settlement::CountedContent(FileOfDataset { dataset, file }) => {
                if let Some(entry) = self.datasets.get_mut(dataset) {
                    entry.forget_rivals(file);
                }
            }
            Settlement::SharedOptions { job, options, attached } => {
                self.settle_shared_options(*job, options, attached.as_deref())
            }
        }
    }

    fn settle_shared_options(
        &mut self,
        job: JobId,
        options: &SharedOptions,
        attached: Option<&str>,
    ) {
        if !self.has_unknown_shared_options(job) {
            return;
        }
        let attachment = attached.map(|dataset| {
            let attachment = Attachment::new(Attachment::SHARED_OPTIONS, dataset);
            Attachment { block: self.attachment_block(&attachment).ok().cloned(), ..attachment }
        });
        if let Some(Entry { origin: Origin::Job { program, .. }, .. }) =
            self.datasets.get_mut(&output_name(job))
        {
            program.shared_options = options.clone();
            program.attachments.extend(attachment.clone());
        }
        if let Some(record) = self.jobs.get_mut(&job) {
            let program = &mut Arc::make_mut(&mut record.spec).program;
            program.shared_options = options.clone();
            // The record of a job that has ended keeps no options.
            program.shared_options.take();
            program.attachments.extend(attachment);
        }
    }
}
