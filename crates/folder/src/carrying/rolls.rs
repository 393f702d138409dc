//! Compares what a data set and a cohort know of their files and their persons.

use crate::register::Register;
use sluice_protocol::{
    AttributedLane, Attribution, CarriedFile, ContentHash, FilePart, Grounds, Roll, StoredFile,
    Transcript, Withdraw, name_hash,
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

/// The ordinary withdrawal of those of these persons who have a column in the data set. It needs none of the files
/// that the cohort has judged.
pub fn by_names(data_set: &Roll, news: &Roll) -> Withdraw {
    let judged = Contents::of(news);
    let mut request = Withdraw { is_confirmed: true, ..Withdraw::default() };
    for CarriedFile { name, attribution, persons, .. } in &data_set.files {
        let has_column = |person: &&String| {
            let holder = name_hash(person);
            let is_theirs =
                |lane: &AttributedLane| lane.holder == Some(holder) && lane.has_reads == Some(true);
            news.withdrawn.contains(&holder) && attribution.lanes.iter().any(is_theirs)
        };
        request.labels.extend(persons.iter().filter(has_column).cloned());
        let rest = judged.like(attribution).and_then(|told| told.lane(FilePart::Rest));
        request.ungrouped.extend(rest.and_then(|rest| Some((name.clone(), rest.has_reads?))));
    }
    request
}

/// A file in which the two give some reads to different persons, if that could make a withdrawal take the wrong ones.
/// An export gives the cohort the data set's names, so there only the cohort's own withdrawals matter.
pub fn first_dispute<'a>(data_set: &'a Roll, cohort: &Roll, is_export: bool) -> Option<&'a String> {
    let theirs = Contents::of(cohort);
    let only_there = &cohort.withdrawn - &data_set.withdrawn;
    let only_here = &data_set.withdrawn - &cohort.withdrawn;
    let is_disputed = |here: &AttributedLane, there: &AttributedLane| {
        let is_settled = here.grounds == Grounds::Settled;
        let by_cohort =
            is_withheld(here, &only_there) || is_settled && there.grounds == Grounds::Withdrawn;
        let by_data_set =
            is_withheld(there, &only_here) || is_settled && there.grounds == Grounds::Settled;
        here.holder != there.holder
            && here.has_reads == Some(true)
            && !is_withheld(here, &data_set.withdrawn)
            && (by_cohort || by_data_set && !is_export)
    };
    let has_dispute = |file: &&CarriedFile| {
        let Some(told) = theirs.like(&file.attribution) else { return false };
        let mut lanes = file.attribution.lanes.iter();
        lanes.any(|here| told.lane(here.part).is_some_and(|there| is_disputed(here, there)))
    };
    data_set.files.iter().find(has_dispute).map(|file| &file.name)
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
