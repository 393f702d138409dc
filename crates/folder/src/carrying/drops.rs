//! Which of a cohort's files an export takes out.
//!
//! Each time that a file leaves the data set is followed once. If the file is then added to the cohort again, it stays
//! there until the data set has had it again too. A restore of the data set does not make it leave once more.

use super::{Errand, rolls};
use crate::register::{Entry, Register, Scope, Tenure};
use sluice_protocol::{ContentHash, Roll, Transcript};
use std::collections::{BTreeSet, HashMap, HashSet};

pub fn present_contents(data_set: &Roll) -> HashSet<ContentHash> {
    data_set.files.iter().map(|file| file.attribution.content).collect()
}

/// How often each content that a data set knows has come back to it.
pub struct Returns(HashMap<ContentHash, u32>);

impl Returns {
    pub fn of(data_set: &Roll) -> Returns {
        let mut all = HashMap::<_, u32>::new();
        for told in data_set.attributions() {
            let most = all.entry(told.content).or_default();
            *most = told.returns.max(*most);
        }
        Returns(all)
    }

    /// Whether a file that the data set lacks should leave the cohort too.
    pub fn let_go(&self, own: &Entry) -> bool {
        let told = self.0.get(&own.hash);
        matches!(own.tenure, Tenure::Plain { returns } if told.is_some_and(|told| *told >= returns))
    }
}

impl Register {
    /// The files that a data set has had, and that nothing has taken the place of there. One that it has renamed waits
    /// until the new name can be exported.
    pub(super) fn files_dropped_by(&self, data_set: &Transcript) -> BTreeSet<String> {
        let present = rolls::by_name(&data_set.roll);
        let files = data_set.roll.files.iter().zip(&data_set.stored);
        let exportable = files.filter(|(file, stored)| {
            let own = self.files.get(&file.name);
            stored.member.is_some() || own.is_some_and(|own| own.hash == file.attribution.content)
        });
        let exportable =
            HashSet::<_>::from_iter(exportable.map(|(file, _)| file.attribution.content));
        // It also knows of files that only a cohort has had, or that a restore has made it lose.
        let left = data_set.roll.others.iter().filter(|told| told.has_left);
        let left = HashSet::from_iter(left.map(|told| told.content));
        let gone = &left - &present_contents(&data_set.roll);
        let returns = Returns::of(&data_set.roll);
        let dropped = self.files.iter().filter(|(name, entry)| {
            let has_gone = gone.contains(&entry.hash) && returns.let_go(entry);
            !present.contains_key(name) && (has_gone || exportable.contains(&entry.hash))
        });
        dropped.map(|(name, _)| name.clone()).collect()
    }

    /// Lets the files that have returned to a data set too follow it again. Returns whether there were any.
    pub(super) fn end_returns(&mut self, data_set: &Roll) -> bool {
        let present = present_contents(data_set);
        let (Returns(returns), mut has_ended) = (Returns::of(data_set), false);
        for entry in self.files.values_mut().filter(|entry| present.contains(&entry.hash)) {
            let tenure = Tenure::Plain { returns: returns[&entry.hash] };
            has_ended |= std::mem::replace(&mut entry.tenure, tenure) != tenure;
        }
        has_ended
    }
}

impl Errand<'_> {
    /// An import needs no right to write. If this fails, the next export does it.
    pub(super) fn end_returns(&self, data_set: &Roll) {
        _ = self
            .cohort
            .edit(&Scope::whole(), |register, _| Ok(register.end_returns(data_set).then_some(())));
    }
}
