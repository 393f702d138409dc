//! Judges the withdrawals that one side has and the other lacks.
//!
//! A withdrawal takes the reads that it lists, by their contents and read groups. If the receiver counts some of those
//! under the withdrawn name, it has the same person, and the rest of that person's column goes too. Whoever only has the
//! name loses nothing, and nor does anybody whom the receiver has readmitted since.

use super::events::Side;
use super::rolls::{self, Contents, counterparts, is_withheld};
use sluice_protocol::{AttributedLane, CarriedFile, FilePart, Grounds, Roll, Withdraw, name_hash};
use std::collections::{BTreeMap, BTreeSet};

/// Why a withdrawal may not pass.
pub struct Objection {
    pub reason: Reason,
    /// The receiver's name for the person, if it has one.
    pub sample: Option<String>,
    /// The receiver's file, unless that has left.
    pub file: Option<String>,
}

#[derive(Clone, Copy)]
pub enum Reason {
    /// The sender has not heard of the receiver's readmission.
    Readmitted,
    /// The two give some reads to different persons.
    Disputed,
    /// Only the name ties some reads to the withdrawn person.
    Namesake,
}

/// What is to be said of each of a sender's new withdrawals.
pub struct Verdicts {
    news: Roll,
    /// The names of which the receiver has listed reads.
    found: BTreeSet<u64>,
    objections: BTreeMap<u64, Objection>,
}

/// Withdrawals that may be made. Only [`Verdicts`] gives them out.
pub struct Cleared(Roll);

fn spelling(file: &CarriedFile, name: u64) -> Option<String> {
    file.persons.iter().find(|person| name_hash(person) == name).cloned()
}

impl Verdicts {
    pub fn on(receiver: Side<'_>, sender: Side<'_>) -> Verdicts {
        let news = rolls::withdrawals_for(receiver.roll, sender.roll);
        let mut found = BTreeSet::new();
        let mut objections = BTreeMap::new();
        if news.withdrawn.is_empty() {
            return Verdicts { news, found, objections };
        }
        let new_names = &news.withdrawn - &receiver.roll.withdrawn;
        let readmitted = receiver.readmitted_since(sender);
        let precedence = receiver.precedence_over(sender);
        let known = Contents::of(sender.roll);
        // The names whose present columns have listed reads, and the first reads of each name that are not listed.
        let mut identified = BTreeSet::new();
        let mut unlisted = BTreeMap::new();
        let present = receiver.roll.files.iter().map(|file| (Some(file), &file.attribution));
        for (file, own) in present.chain(receiver.roll.others.iter().map(|own| (None, own))) {
            let told = known.like(own);
            let is_counted = |lane: &&AttributedLane| {
                lane.has_reads == Some(true) && !is_withheld(lane, &receiver.roll.withdrawn)
            };
            for lane in own.lanes.iter().filter(is_counted) {
                let objection = |reason| Objection {
                    reason,
                    sample: file.zip(lane.holder).and_then(|(file, name)| spelling(file, name)),
                    file: file.map(|file| file.name.clone()),
                };
                let theirs = told.into_iter().flat_map(|told| counterparts(own, lane, told));
                let taken = theirs.clone().filter(|other| other.grounds == Grounds::Withdrawn);
                let mut takers = BTreeSet::from_iter(taken.filter_map(|other| other.holder));
                takers.extend(
                    lane.holder
                        .filter(|name| told.is_some_and(|told| told.unplaced.contains(name))),
                );
                for &name in &takers {
                    found.insert(name);
                    if lane.holder.is_some_and(|holder| readmitted.contains(&holder)) {
                        objections.entry(name).or_insert_with(|| objection(Reason::Readmitted));
                    } else if lane.holder == Some(name) {
                        identified.extend(file.map(|_| name));
                    } else if !precedence.gives_up(lane) {
                        objections.entry(name).or_insert_with(|| objection(Reason::Disputed));
                    }
                }
                let Some(name) = lane.holder.filter(|name| new_names.contains(name)) else {
                    continue;
                };
                let mut holders = theirs.filter_map(|other| other.holder);
                if readmitted.contains(&name) {
                    objections.entry(name).or_insert_with(|| objection(Reason::Readmitted));
                } else if takers.contains(&name) {
                    continue;
                } else if holders.any(|holder| holder != name) {
                    objections.entry(name).or_insert_with(|| objection(Reason::Disputed));
                } else {
                    unlisted.entry(name).or_insert_with(|| objection(Reason::Namesake));
                }
            }
        }
        for (name, objection) in unlisted.into_iter().filter(|(name, _)| !identified.contains(name))
        {
            objections.entry(name).or_insert(objection);
        }
        for &name in new_names.intersection(&readmitted) {
            objections.entry(name).or_insert(Objection {
                reason: Reason::Readmitted,
                sample: None,
                file: None,
            });
        }
        Verdicts { news, found, objections }
    }

    /// All of them, unless there is an objection to any.
    pub fn all(mut self) -> Result<Cleared, Objection> {
        match self.objections.pop_first() {
            None => Ok(Cleared(self.news)),
            Some((_, objection)) => Err(objection),
        }
    }

    /// Those that take some listed reads, and to which there is no objection.
    pub fn proven(self) -> Cleared {
        let Verdicts { mut news, found, objections } = self;
        let is_proven = |name: &u64| found.contains(name) && !objections.contains_key(name);
        let waiting = BTreeSet::from_iter(news.withdrawn.extract_if(.., |name| !is_proven(name)));
        news.others
            .retain(|told| told.withdrawn_names().any(|name| news.withdrawn.contains(&name)));
        for told in &mut news.others {
            told.unplaced.retain(|name| !waiting.contains(name));
            for lane in told.lanes.iter_mut().filter(|lane| is_withheld(lane, &waiting)) {
                lane.grounds = Grounds::Settled;
            }
        }
        Cleared(news)
    }
}

impl Cleared {
    pub fn roll(&self) -> &Roll {
        &self.0
    }

    /// The ordinary withdrawal of those of these persons who have a column in the data set. It needs none of the files
    /// that the cohort has judged.
    pub fn as_request(&self, data_set: &Roll) -> Withdraw {
        let judged = Contents::of(&self.0);
        let mut request = Withdraw { is_confirmed: true, ..Withdraw::default() };
        for CarriedFile { name, attribution, persons, .. } in &data_set.files {
            let has_column = |person: &&String| {
                let holder = name_hash(person);
                let is_theirs = |lane: &AttributedLane| {
                    lane.holder == Some(holder) && lane.has_reads == Some(true)
                };
                self.0.withdrawn.contains(&holder) && attribution.lanes.iter().any(is_theirs)
            };
            request.labels.extend(persons.iter().filter(has_column).cloned());
            let rest = judged.like(attribution).and_then(|told| told.lane(FilePart::Rest));
            request.ungrouped.extend(rest.and_then(|rest| Some((name.clone(), rest.has_reads?))));
        }
        request
    }
}
