//! The cohorts in folders that have some of a data set's records, so that a withdrawal can name them, and the
//! [events](CohortEvent) that no export or import may undo.

use crate::persons::NameHash;
use crate::{Entry, MetaState, Rules, hash_of};
use sluice_protocol::{CohortEvent, Fact, JoinedCohort, LinkStep, Refusal};
use std::collections::{BTreeMap, BTreeSet};

/// Each may list every withdrawn name.
const MAX_LINKS: usize = 32;
/// A data set takes in no more events than this, since each transcript lists them all.
const MAX_EVENTS: usize = 200_000;

impl Entry {
    /// Their URLs.
    pub fn links(&self) -> impl Iterator<Item = &String> {
        self.links.keys()
    }

    /// The URLs of those in which any of these names is not known to be erased.
    pub fn links_lacking(&self, names: &BTreeSet<NameHash>) -> Vec<String> {
        let lacking = self.links.iter().filter(|(_, link)| !names.is_subset(&link.erased));
        lacking.map(|(url, _)| url.clone()).collect()
    }

    /// No other state of this data set has it, not even in a history that a restore has lost.
    fn new_event_id(&self, id_offset: u64) -> u64 {
        hash_of(&(self.id(), self.persons.revision(), id_offset)).id().0
    }
}

impl MetaState {
    /// The data set is given by its name and its [id](Entry::id).
    pub(crate) fn check_link(
        &self,
        (name, id): (&str, &str),
        url: &str,
        step: &LinkStep,
    ) -> Result<(), Refusal> {
        let entry = self.editable(name)?;
        if entry.id() != id {
            return Err(Refusal::conflict(format!("{name} was removed and made anew meanwhile")));
        }
        match step {
            LinkStep::Join(joined) if entry.events.len() + joined.events.len() > MAX_EVENTS => {
                Err(Refusal::too_large(format!(
                    "{name} and {url} have had over {MAX_EVENTS} readmissions and relabels; make a new data set"
                )))
            }
            _ if entry.links.contains_key(url) => Ok(()),
            LinkStep::Forget => Err(Refusal::not_found(format!(
                "{name} has no export to {url}; `sluice data ls {name}` lists them"
            ))),
            _ if entry.links.len() >= MAX_LINKS => Err(Refusal::too_large(format!(
                "{name} has {MAX_LINKS} exports, and may have no more; delete one, and run `sluice data \
                 export {name} URL --forget` for it"
            ))),
            _ => Ok(()),
        }
    }

    pub(crate) fn change_link(&mut self, name: &str, url: &str, step: &LinkStep) {
        let Some(Entry { links, persons, events, .. }) = self.datasets.get_mut(name) else {
            return;
        };
        let withdrawn = persons.withdrawn_names();
        match step {
            LinkStep::Begin => _ = links.entry(url.into()).or_default(),
            LinkStep::Join(JoinedCohort { cohort, events: theirs }) => {
                let link = links.entry(url.into()).or_default();
                if link.cohort.replace(*cohort).is_some_and(|earlier| earlier != *cohort) {
                    link.erased.clear();
                }
                events.extend(theirs);
                events.insert(CohortEvent::Joining(*cohort));
            }
            LinkStep::Erased(names) => {
                // A name may have been readmitted while the export ran.
                let link = links.entry(url.into()).or_default();
                link.erased = names & withdrawn;
                link.readmitted = &(&link.readmitted & names) - withdrawn;
            }
            LinkStep::Forget => _ = links.remove(url),
        }
    }

    pub(crate) fn note_readmission(&mut self, dataset: &str, names: &BTreeSet<NameHash>) {
        let rules = self.rules();
        let Some(entry) = self.datasets.get_mut(dataset) else { return };
        entry.links.values_mut().for_each(|link| link.erased = &link.erased - names);
        match rules {
            Rules::Version8 => {
                entry.links.values_mut().for_each(|link| link.readmitted.extend(names))
            }
            Rules::Present => {
                let id = entry.new_event_id(self.numbering.offset);
                entry
                    .events
                    .extend(names.iter().map(|&name| CohortEvent::Readmission { name, id }));
            }
        }
    }

    pub(crate) fn note_relabel(&mut self, dataset: &str) {
        if self.rules() == Rules::Present
            && let Some(entry) = self.datasets.get_mut(dataset)
        {
            entry.events.insert(CohortEvent::Relabel(entry.new_event_id(self.numbering.offset)));
        }
    }

    /// Finds the events of version 8 in its memos and its links. A cohort that has readmitted the same name gives that
    /// the same id, so the two agree unless a link shows that one side has gone further.
    pub(crate) fn recover_cohort_events(&mut self) {
        let id = CohortEvent::OF_VERSION_8;
        let mut readmitted = BTreeMap::<_, Vec<_>>::new();
        let mut relabelled = BTreeSet::new();
        for memo in &self.memos.latest {
            match &memo.fact {
                Fact::Consent { dataset, label, files: None, .. } => {
                    readmitted.entry(dataset).or_default().push(*label)
                }
                Fact::Relabel(dataset_id) => _ = relabelled.insert(dataset_id),
                _ => {}
            }
        }
        for (dataset, entry) in &mut self.datasets {
            if relabelled.contains(&entry.id()) {
                entry.events.insert(CohortEvent::Relabel(id));
            }
            for &name in readmitted.get(dataset).into_iter().flatten() {
                // She has withdrawn again, and a cohort that counts her may have readmitted her since.
                if !entry.persons.withdrawn_names().contains(&name) {
                    entry.events.insert(CohortEvent::Readmission { name, id });
                }
            }
            let untold =
                entry.links.values_mut().flat_map(|link| std::mem::take(&mut link.readmitted));
            entry.events.extend(untold.map(|name| CohortEvent::Readmission { name, id: id + 1 }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, DatasetEdit, Requested};
    use sluice_protocol::{Consent, Copies, DataFile, Dataset, Edit, Location, Roll, name_hash};
    use std::sync::Arc;

    fn consent(meta: &mut MetaState, token: &str, consent: Consent) {
        let entry = &meta.datasets["cohort"];
        let (change, _) = meta.plan_consent(entry, &consent).unwrap();
        let edit = DatasetEdit {
            added: Dataset {
                name: "cohort".into(),
                files: change.new_files(entry),
                copies: Copies::Default,
            },
            owner: entry.owner.clone(),
            edit: Edit { remove: Vec::new(), replace: true },
            token: token.into(),
            request: Default::default(),
            absences: Default::default(),
            consent: Some(change),
        };
        let changes = vec![Change::Edit(Arc::new(edit))];
        let change = Change::Requested(Requested { asker: None, changes }.into());
        meta.judge(&change).unwrap();
        meta.apply(&change);
    }

    fn withdraw_ann(meta: &mut MetaState, token: &str) {
        let withdrawn = BTreeSet::from([name_hash("Ann")]);
        let roll = Roll { withdrawn, ..Roll::default() };
        let state = meta.datasets["cohort"].transcript(None, 0).state;
        consent(meta, token, Consent::Carry { state, roll: roll.into() });
    }

    /// A cohort's second readmission of her would have the same id, and pass for known.
    #[test]
    fn the_upgrade_claims_no_readmission_of_somebody_who_has_withdrawn_again() {
        let mut meta = MetaState::of_version_8();
        let place = Location::Adopted(Vec::new());
        let files = vec![DataFile::new("bea.sam".into(), 1, Some(hash_of(&0)), place)];
        let dataset = Dataset { name: "cohort".into(), files, copies: Copies::Default }.into();
        let (owner, token, absences) = Default::default();
        meta.apply(&Change::Add { dataset, owner, token, absences });
        withdraw_ann(&mut meta, "first");
        consent(&mut meta, "second", Consent::Readmit(BTreeSet::from(["Ann".into()])));
        let readmissions = |mut meta: MetaState| {
            meta.upgrade();
            meta.datasets["cohort"].events.len()
        };
        assert_eq!(readmissions(meta.clone()), 1);
        withdraw_ann(&mut meta, "third");
        assert_eq!(readmissions(meta), 0);
    }
}
