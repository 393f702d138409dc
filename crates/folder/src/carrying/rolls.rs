//! Compares what a data set and a cohort know of their files and their persons.

use crate::register::Register;
use sluice_protocol::{
    AttributedLane, Attribution, CarriedFile, ContentHash, FilePart, Grounds, Roll, StoredFile,
    Transcript, name_hash,
};
use std::collections::{BTreeMap, BTreeSet, HashMap};

impl Register {
    /// All that it knows. A cluster would read a file to learn whether it has reads without a group, and cannot read these.
    pub(super) fn roll(&self) -> Roll {
        let carried = |(name, entry): (&String, &crate::register::Entry)| {
            let mut file =
                self.persons.carried(&entry.as_file(name)).expect("each file has a record");
            let (rest, groups) =
                file.attribution.lanes.split_last_mut().expect("a file has a rest");
            let columns = BTreeSet::from_iter(entry.columns.iter().map(|column| name_hash(column)));
            if let Some(holder) = rest.holder.filter(|_| rest.has_reads.is_none())
                && groups.iter().all(|group| group.holder != Some(holder))
                && groups
                    .iter()
                    .filter(|group| !self.is_withheld(group))
                    .all(|group| group.holder.is_some_and(|name| columns.contains(&name)))
                && !self.is_withheld(rest)
            {
                rest.has_reads = Some(columns.contains(&holder));
            }
            file
        };
        Roll {
            files: self.files.iter().map(carried).collect(),
            others: self.persons.former_files(0..self.persons.recorded_files()),
            withdrawn: self.persons.withdrawn_names().clone(),
            has_sheet: self.persons.has_sheet(),
        }
    }

    fn is_withheld(&self, lane: &AttributedLane) -> bool {
        is_withheld(lane, self.persons.withdrawn_names())
    }
}

pub fn is_withheld(lane: &AttributedLane, withdrawn: &BTreeSet<u64>) -> bool {
    lane.holder.is_some_and(|holder| withdrawn.contains(&holder))
}

/// The lanes that are known to have reads, and are not withheld.
pub fn counted<'a>(
    lanes: &'a [AttributedLane],
    roll: &'a Roll,
) -> impl Iterator<Item = &'a AttributedLane> {
    lanes.iter().filter(|lane| lane.has_reads == Some(true) && !is_withheld(lane, &roll.withdrawn))
}

/// A roll's files and former files, by their contents.
pub struct Contents<'a>(HashMap<ContentHash, Vec<&'a Attribution>>);

impl<'a> Contents<'a> {
    pub fn of(roll: &'a Roll) -> Contents<'a> {
        let mut all = HashMap::<_, Vec<_>>::new();
        roll.attributions().for_each(|told| all.entry(told.content).or_default().push(told));
        Contents(all)
    }

    /// The one that has a file's content, and if several do its name.
    pub fn like(&self, file: &Attribution) -> Option<&'a Attribution> {
        self.0.get(&file.content)?.iter().copied().max_by_key(|own| own.name == file.name)
    }
}

/// The withdrawals of `sender` that `receiver` lacks, wholly or in some file.
pub fn withdrawals_for(receiver: &Roll, sender: &Roll) -> Roll {
    let mut withdrawn = &sender.withdrawn - &receiver.withdrawn;
    if sender.withdrawn.is_empty() {
        return Roll::default();
    }
    let known = Contents::of(receiver);
    let concerned = Vec::from_iter(
        sender.attributions().filter(|told| told.withdrawn_names().next().is_some()),
    );
    let is_counted = |told: &Attribution, lane: &AttributedLane| {
        let Some(own) = known.like(told) else { return true };
        match own.lane(lane.part).filter(|_| own.detail == told.detail) {
            Some(own) => own.has_reads != Some(false) && !is_withheld(own, &receiver.withdrawn),
            None => own.withdrawn_names().all(|name| Some(name) != lane.holder),
        }
    };
    for told in &concerned {
        let out = told.lanes.iter().filter(|lane| lane.grounds == Grounds::Withdrawn);
        withdrawn.extend(out.filter(|lane| is_counted(told, lane)).filter_map(|lane| lane.holder));
    }
    let is_news =
        |told: &&Attribution| told.withdrawn_names().any(|name| withdrawn.contains(&name));
    let others = concerned.into_iter().filter(is_news).cloned().collect();
    Roll { others, withdrawn, ..Roll::default() }
}

/// The lanes of another record of a file that may have the reads of one of its lanes. Either record may know less of the header.
pub fn counterparts<'a>(
    own: &Attribution,
    lane: &'a AttributedLane,
    told: &'a Attribution,
) -> impl Iterator<Item = &'a AttributedLane> + Clone + use<'a> {
    let same =
        told.lane(lane.part).filter(|_| lane.part != FilePart::Rest || own.detail == told.detail);
    let is_vague = own.detail.min(told.detail) == 0;
    let is_alike = move |other: &&AttributedLane| match is_vague {
        true => other.has_reads == Some(true),
        false => other.declared == lane.declared,
    };
    let others = if same.is_some() { &[][..] } else { &told.lanes };
    same.into_iter().chain(others.iter().filter(is_alike))
}

/// A file of both whose reads a data set has settled or counted as somebody else's than a cohort has. The table that
/// follows an import would then contradict one of the two.
pub fn first_misnamed<'a>(data_set: &'a Transcript, cohort: &Roll) -> Option<&'a String> {
    let theirs = by_name(cohort);
    let differs = |(file, stored): &(&CarriedFile, &StoredFile)| {
        let own = &file.attribution;
        let told = theirs.get(&file.name).map(|told| &told.attribution);
        let Some(told) = told.filter(|told| told.content == own.content) else { return false };
        own.lanes.iter().any(|here| {
            here.has_reads == Some(true)
                && (stored.member.is_some() || here.grounds == Grounds::Settled)
                && !is_withheld(here, &data_set.roll.withdrawn)
                && told.lane(here.part).is_some_and(|there| there.holder != here.holder)
        })
    };
    data_set.roll.files.iter().zip(&data_set.stored).find(differs).map(|(file, _)| &file.name)
}

/// A roll's files by their names.
pub fn by_name(roll: &Roll) -> BTreeMap<&String, &CarriedFile> {
    roll.files.iter().map(|file| (&file.name, file)).collect()
}
