//! Tells a data set's own cohort from another study's, and joins the two once nothing stands in the way.
//!
//! A URL does not tell, since a cohort can be moved, copied or replaced. Nor does an id alone, since two studies may have
//! begun with copies of one empty cohort. Nor does one common file, which may be a control.

use super::{Errand, Standing};
use crate::register::{Register, Scope};
use sluice_mapreduce::{Failure, Result};
use sluice_protocol::{CohortEvent, JoinedCohort, LinkStep, Roll, Transcript, name_hash};
use std::collections::{BTreeSet, HashSet};

/// What the files of a cohort have in common with those of a data set. The files that have left count too.
pub struct Overlap {
    common: usize,
    only_in_cohort: usize,
    only_in_data_set: usize,
    /// How many of the cohort's present files the data set does not know.
    foreign: usize,
    /// Whether some records were made once, and have been carried to both.
    has_carried_records: bool,
}

impl Overlap {
    pub fn of(data_set: &Transcript, register: &Register, roll: &Roll) -> Overlap {
        let contents =
            |roll: &Roll| HashSet::<_>::from_iter(roll.attributions().map(|told| told.content));
        let here = contents(&data_set.roll);
        let there = contents(roll);
        let common = here.intersection(&there).count();
        let stored = data_set.stored.iter().filter(|stored| stored.member.is_some());
        let marks = HashSet::<_>::from_iter(stored.map(|stored| stored.mark));
        let mut members = register.files.values().filter_map(|entry| entry.member.as_ref());
        Overlap {
            common,
            only_in_cohort: there.len() - common,
            only_in_data_set: here.len() - common,
            foreign: register.files.values().filter(|entry| !here.contains(&entry.hash)).count(),
            has_carried_records: members.any(|(_, member)| marks.contains(&member.mark)),
        }
    }

    /// Whether the cohort has no file that may be another study's.
    pub fn is_within_data_set(&self) -> bool {
        self.only_in_cohort == 0 || self.foreign == 0 && self.common > 1
    }

    /// Whether the data set has been exported to this cohort or imported from it, or from a copy.
    fn is_of_a_pair(&self, data_set: &Transcript, url: &str, cohort: u64) -> bool {
        let is_nested = self.common > 0 && (self.only_in_cohort == 0 || self.only_in_data_set == 0);
        let is_known = data_set.events.contains(&CohortEvent::Joining(cohort));
        let may_have_moved = data_set.links.values().any(|link| link.cohort.is_none());
        match data_set.links.get(url).map(|link| link.cohort) {
            Some(Some(linked)) if linked == cohort => true,
            // Version 8 has recorded only the URL.
            Some(None) if self.common > 0 => true,
            _ if is_known => is_nested || self.common > 1 || self.has_carried_records,
            _ => self.has_carried_records && (is_nested || may_have_moved && self.common > 1),
        }
    }
}

impl Errand<'_> {
    /// Returns once all checks have passed, and each side has all that the other has withdrawn.
    pub(super) fn join(&mut self) -> Result<()> {
        let transcript = self.transcript()?;
        let (id, is_pair, has_withdrawals) = self.cohort.retrying(|snapshot| {
            let register = snapshot.register(&Scope::whole())?;
            let roll = register.roll();
            let id = name_hash(&snapshot.manifest.cohort);
            let is_pair =
                Overlap::of(&transcript, &register, &roll).is_of_a_pair(&transcript, self.link, id);
            let has_withdrawals =
                !roll.withdrawn.is_empty() || !transcript.roll.withdrawn.is_empty();
            Ok(Some((id, is_pair, has_withdrawals)))
        })?;
        if is_pair {
            self.standing = Standing::Pair;
        }
        let erases_first = is_pair && has_withdrawals;
        let mut passed = Ok(());
        if erases_first {
            // From now on a withdrawal names it, until the erasure is complete.
            self.link_to(&transcript, JoinedCohort { cohort: id, events: BTreeSet::new() })?;
            passed = self.exchange_withdrawals();
        }
        let joined = passed.and_then(|()| self.retrying(Errand::check_and_link));
        if let Err(refusal) = joined {
            return Err(if erases_first { self.after_erasing(refusal) } else { refusal });
        }
        self.standing = Standing::Joined;
        self.exchange_withdrawals()
    }

    fn check_and_link(&mut self, transcript: &Transcript) -> Result<Option<()>> {
        let cohort = self.cohort;
        let (id, events) = cohort.retrying(|snapshot| {
            let mut register = snapshot.register(&Scope::whole())?;
            self.check(transcript, snapshot, &mut register)?;
            Ok(Some((name_hash(&snapshot.manifest.cohort), std::mem::take(&mut register.events))))
        })?;
        self.link_to(
            transcript,
            JoinedCohort { cohort: id, events: &events - &transcript.events },
        )?;
        let is_readmission =
            |event: &&CohortEvent| matches!(event, CohortEvent::Readmission { .. });
        let untold =
            BTreeSet::from_iter(transcript.events.difference(&events).filter(is_readmission));
        if !self.is_export && !untold.is_empty() {
            // An import needs no right to write. If this fails, those persons' next withdrawals must be made on both sides.
            _ = cohort.edit(&Scope::default(), |register, _| {
                let is_unchanged = register.events == events;
                register.events.extend(untold.iter().copied());
                Ok(is_unchanged.then_some(()))
            });
        }
        Ok(Some(()))
    }

    fn link_to(&self, transcript: &Transcript, joined: JoinedCohort) -> Result<()> {
        let linked = transcript.links.get(self.link).and_then(|link| link.cohort);
        if linked == Some(joined.cohort) && joined.events.is_empty() {
            return Ok(());
        }
        self.data_set.link(LinkStep::Join(joined))
    }

    /// Completes the proven withdrawals of a command that is refused, and adds them to what that says.
    fn after_erasing(&mut self, refusal: Failure) -> Failure {
        let url = &self.cohort.url;
        let erased = self.finish(false);
        let Failure::Input(mut text) = refusal else { return refusal };
        let names = &self.carried.withdrawn_from_data_set;
        if !names.is_empty() {
            let names = Vec::from_iter(names.iter().map(String::as_str)).join(", ");
            text += &format!(
                ". Withdrawn from data:{} all the same, as they are from {url}: {names}",
                self.data_set.name()
            );
        }
        match erased {
            Ok(()) if self.carried.has_erased => {
                text += &format!(". Withdrawn samples were erased from {url} all the same")
            }
            Ok(()) => {}
            Err(failure) => {
                text += &format!(". Withdrawn samples may not be erased from {url} yet: {failure}")
            }
        }
        Failure::Input(text)
    }
}
