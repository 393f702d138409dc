//! The cohorts in folders that have some of a data set's records, so that a withdrawal can name them.

use crate::persons::NameHash;
use crate::{Entry, MetaState};
use sluice_protocol::{Link, LinkStep, Refusal};
use std::collections::BTreeSet;

/// Each may list every withdrawn name.
const MAX_LINKS: usize = 32;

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

    pub(crate) fn readmit_in_links(&mut self, names: &BTreeSet<NameHash>) {
        for link in self.links.values_mut() {
            link.erased = &link.erased - names;
            link.readmitted.extend(names);
        }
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
        let Some(Entry { links, persons, .. }) = self.datasets.get_mut(name) else { return };
        let withdrawn = persons.withdrawn_names();
        match step {
            LinkStep::Begin => _ = links.entry(url.into()).or_default(),
            LinkStep::Erased(names) => {
                // A name may have been readmitted while the export ran.
                let earlier = links.remove(url).unwrap_or_default().readmitted;
                links.insert(
                    url.into(),
                    Link { erased: names & withdrawn, readmitted: &(&earlier & names) - withdrawn },
                );
            }
            LinkStep::Forget => _ = links.remove(url),
        }
    }
}
