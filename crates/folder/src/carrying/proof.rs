//! Judges the withdrawals that one side has and the other lacks.
//!
//! A withdrawal takes the reads that it lists, by their contents and read groups. If the receiver counts some of those
//! under the withdrawn name, it has the same person, and the rest of that person's column goes too. Whoever only has the
//! name loses nothing, and nor does anybody whom the receiver has readmitted since, or whose reads are in doubt.

use super::events::{Kind, Precedence, Side};
use super::rolls::{self, Contents, counterparts, is_withheld};
use sluice_protocol::{
    AttributedLane, Attribution, CarriedFile, FilePart, Grounds, Roll, Withdraw, name_hash,
};
use std::collections::{BTreeMap, BTreeSet};

/// Why a withdrawal may not pass.
pub struct Objection {
    pub receiver: Kind,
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
    /// One of the two does not know whose some reads are.
    InDoubt,
    /// Only the name ties some reads to the withdrawn person.
    Namesake,
    /// No sheet has named some reads whose header has a name that the withdrawn person's reads have had.
    Unnamed,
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

fn is_in_doubt(lane: &AttributedLane) -> bool {
    matches!(lane.grounds, Grounds::Disputed(_) | Grounds::Suspect(_))
}

/// The other names that the reads of these withdrawn persons have had, each with its person. A name is left out if the
/// receiver both counts somebody under it, and has it in the header of reads that are settled as anybody else's.
fn former_names(news: &Roll, names: &BTreeSet<u64>, receiver: &Roll) -> BTreeMap<u64, u64> {
    let mut former = BTreeMap::new();
    for lane in news.others.iter().flat_map(|told| &told.lanes) {
        let is_taken = lane.grounds == Grounds::Withdrawn && lane.has_reads == Some(true);
        if let Some(person) = lane.holder.filter(|holder| is_taken && names.contains(holder)) {
            let had = lane.declared.iter().chain(&lane.other_names);
            former.extend(had.filter(|name| **name != person).map(|name| (*name, person)));
        }
    }
    let lanes = receiver.attributions().flat_map(|own| rolls::counted(&own.lanes, receiver));
    let others = lanes.filter(|lane| {
        lane.grounds == Grounds::Settled
            && lane.holder.is_some_and(|holder| !names.contains(&holder))
    });
    let (holders, declared): (BTreeSet<_>, BTreeSet<_>) =
        others.map(|lane| (lane.holder, lane.declared)).unzip();
    former.retain(|name, _| !holders.contains(&Some(*name)) || !declared.contains(&Some(*name)));
    former
}

/// What the receiver's lanes have shown so far.
struct Hearing<'a> {
    receiver: Side<'a>,
    precedence: Precedence,
    readmitted: BTreeSet<u64>,
    /// The withdrawn names that the receiver lacks altogether.
    new_names: BTreeSet<u64>,
    /// See [`former_names`].
    former_names: BTreeMap<u64, u64>,
    found: BTreeSet<u64>,
    objections: BTreeMap<u64, Objection>,
    /// The names whose present columns have listed reads.
    identified: BTreeSet<u64>,
    /// What stands against each name unless it is among those.
    unlisted: BTreeMap<u64, Objection>,
}

impl Hearing<'_> {
    /// Weighs one lane of the receiver's. Its `file` may have left, and the sender may have been `told` of that.
    fn weigh(
        &mut self,
        file: Option<&CarriedFile>,
        own: &Attribution,
        lane: &AttributedLane,
        told: Option<&Attribution>,
    ) {
        let objection = |reason| Objection {
            receiver: self.receiver.kind,
            reason,
            sample: file.zip(lane.holder).and_then(|(file, name)| spelling(file, name)),
            file: file.map(|file| file.name.clone()),
        };
        let mut object =
            |name, reason| _ = self.objections.entry(name).or_insert_with(|| objection(reason));
        let theirs =
            Vec::from_iter(told.into_iter().flat_map(|told| counterparts(own, lane, told)));
        let taken = theirs.iter().filter(|other| other.grounds == Grounds::Withdrawn);
        let mut takers = BTreeSet::from_iter(taken.filter_map(|other| other.holder));
        takers.extend(
            lane.holder.filter(|name| told.is_some_and(|told| told.unplaced.contains(name))),
        );
        // A cohort has its doubts from the data set, whose withdrawal has settled them.
        let has_own_doubt =
            self.receiver.kind == Kind::DataSet && file.is_some() && is_in_doubt(lane);
        for &name in &takers {
            self.found.insert(name);
            if lane.holder.is_some_and(|holder| self.readmitted.contains(&holder)) {
                object(name, Reason::Readmitted);
            } else if has_own_doubt && lane.grounds != Grounds::Disputed(Some(name)) {
                object(name, Reason::InDoubt);
            } else if lane.holder == Some(name) {
                self.identified.extend(file.map(|_| name));
            } else if !self.precedence.gives_up(lane) {
                object(name, Reason::Disputed);
            }
        }
        if let Grounds::Disputed(Some(name)) = lane.grounds
            && has_own_doubt
            && self.new_names.contains(&name)
            && !takers.contains(&name)
        {
            object(name, Reason::InDoubt);
        }
        if file.is_some()
            && told.is_none()
            && lane.grounds == Grounds::Header
            && let Some(&name) = lane.declared.and_then(|name| self.former_names.get(&name))
            && !lane.holder.is_some_and(|holder| self.new_names.contains(&holder))
        {
            object(name, Reason::Unnamed);
        }
        let is_unlisted = |name: &u64| self.new_names.contains(name) && !takers.contains(name);
        let Some(name) = lane.holder.filter(is_unlisted) else { return };
        let awaits_sheet = self.receiver.roll.has_sheet && lane.grounds == Grounds::Header;
        if self.readmitted.contains(&name) {
            object(name, Reason::Readmitted);
        } else if theirs.iter().filter_map(|other| other.holder).any(|holder| holder != name) {
            object(name, Reason::Disputed);
        } else if theirs.iter().any(|other| is_in_doubt(other))
            || file.is_some() && (awaits_sheet || is_in_doubt(lane))
        {
            object(name, Reason::InDoubt);
        } else {
            self.unlisted.entry(name).or_insert_with(|| objection(Reason::Namesake));
        }
    }
}

impl Verdicts {
    pub fn on(receiver: Side<'_>, sender: Side<'_>) -> Verdicts {
        let news = rolls::withdrawals_for(receiver.roll, sender.roll);
        if news.withdrawn.is_empty() {
            return Verdicts { news, found: BTreeSet::new(), objections: BTreeMap::new() };
        }
        let new_names = &news.withdrawn - &receiver.roll.withdrawn;
        let mut hearing = Hearing {
            receiver,
            precedence: receiver.precedence_over(sender),
            readmitted: receiver.readmitted_since(sender),
            former_names: former_names(&news, &new_names, receiver.roll),
            new_names,
            found: BTreeSet::new(),
            objections: BTreeMap::new(),
            identified: BTreeSet::new(),
            unlisted: BTreeMap::new(),
        };
        let known = Contents::of(sender.roll);
        let present = receiver.roll.files.iter().map(|file| (Some(file), &file.attribution));
        for (file, own) in present.chain(receiver.roll.others.iter().map(|own| (None, own))) {
            let told = known.like(own);
            // A lane in doubt may be withheld under a name that is not its owner's.
            let is_at_stake = |lane: &&AttributedLane| {
                let is_out = is_withheld(lane, &receiver.roll.withdrawn) && !is_in_doubt(lane);
                lane.has_reads == Some(true) && !is_out
            };
            own.lanes
                .iter()
                .filter(is_at_stake)
                .for_each(|lane| hearing.weigh(file, own, lane, told));
        }
        let Hearing { readmitted, new_names, found, mut objections, identified, unlisted, .. } =
            hearing;
        for (name, objection) in unlisted.into_iter().filter(|(name, _)| !identified.contains(name))
        {
            objections.entry(name).or_insert(objection);
        }
        for &name in new_names.intersection(&readmitted) {
            let reason = Reason::Readmitted;
            objections.entry(name).or_insert(Objection {
                receiver: receiver.kind,
                reason,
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
        let mut request = Withdraw { is_confirmed: true, is_carried: true, ..Withdraw::default() };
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
