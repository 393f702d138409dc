//! What a job can make of a file's pileups in a cohort store, without the file.
//!
//! A unit is taken whole or not at all. So its lanes can be given to another sample, or left out, only together.

use super::{Contigs, Note};
use crate::input::{LaneMap, LaneUse, Owners, group_of_lane, own_sample};
use crate::options::MapOptions;
use crate::reference::Reference;
use sluice_mapreduce::Whose;
use sluice_mapreduce::cohort::{FileCopy, Fit};
use sluice_mapreduce::pseudonyms::{is_pseudonym, pseudonym};
use std::collections::{BTreeMap, BTreeSet};

/// The notes of all splits of one file, as one.
struct Member {
    note: Note,
    /// Whether some split has met no read without a known group.
    has_split_without_rest: bool,
}

impl Member {
    fn read(
        options: &MapOptions<'_>,
        file: &str,
        notes: &[&[u8]],
        labels: &[&str],
    ) -> Option<Member> {
        let notes = notes.iter().map(|note| Note::read(options, file, note, labels));
        let notes = Option::<Vec<_>>::from_iter(notes)?;
        let mut note = notes.iter().max_by_key(|note| note.head.has_rest)?.clone();
        note.head.saw_unlisted = notes.iter().any(|note| note.head.saw_unlisted);
        note.head.has_regions = notes.iter().any(|note| note.head.has_regions);
        note.regions = notes.iter().find_map(|note| note.regions);
        if let Some(all) = &mut note.contigs {
            all.are_decoys =
                notes.iter().flat_map(|note| &note.contigs).all(|own| own.has_all_sites());
            notes
                .iter()
                .flat_map(|note| &note.contigs)
                .for_each(|own| all.skipped.absorb(&own.skipped));
        }
        let has_split_without_rest = notes.iter().any(|note| !note.head.has_rest);
        Some(Member { note, has_split_without_rest })
    }
}

impl Note {
    /// The lanes that its records have, by their numbers.
    fn counted(&self) -> impl Iterator<Item = (usize, &LaneUse)> {
        let lanes = self.lanes.numbers(self.head.has_rest);
        lanes.map(|number| (number, &self.lanes.lanes[number])).filter(|(_, lane)| lane.is_counted)
    }

    /// Whether a unit has read groups that have since been given to different persons.
    fn mixes_persons(&self, owners: Owners<'_>) -> bool {
        let mut persons = BTreeMap::new();
        let mut groups = self.head.read_groups.iter().zip(self.lanes.groups());
        groups.any(|(group, lane)| match owners.whose(Some(group)) {
            Whose::Person(person) => *persons.entry(lane.unit_name()).or_insert(person) != person,
            Whose::Withheld | Whose::Unrecorded => false,
        })
    }

    /// Whether a shared file's reads without a group are in one person's unit. They may well be another's.
    fn joins_rest_to_a_person(&self, owners: Owners<'_>) -> bool {
        let (groups, rest) = (&self.head.read_groups, self.lanes.rest());
        let is_joined = |(group, lane): (_, &LaneUse)| {
            let whose = owners.whose(Some(group));
            lane.is_counted
                && lane.unit_name() == rest.unit_name()
                && whose != owners.whose(None)
                && groups.iter().any(|other| owners.whose(Some(other)) != whose)
        };
        self.head.has_rest
            && rest.is_counted
            && groups.iter().zip(self.lanes.groups()).any(is_joined)
    }

    /// The lane map of a copy that has the `wanted` samples, unless that would take the file.
    fn renamed(&self, mut wanted: LaneMap) -> Option<LaneMap> {
        let mut samples = BTreeMap::new();
        let is_whole = |(number, lane): (usize, &LaneUse)| {
            let sample = &wanted.lanes[number].sample;
            *samples.entry(lane.unit_name()).or_insert(sample) == sample && !is_pseudonym(sample)
        };
        if !self.lanes.counts_same_lanes(&wanted, self.head.has_rest)
            || !self.counted().all(is_whole)
        {
            return None;
        }
        wanted.divide(|number| self.lanes.lanes[number].unit_name());
        Some(wanted)
    }

    /// Leaves out each unit that has a withheld lane. A lane that shared such a unit is then wanting, so that no job
    /// takes the copy for the whole. Says whether there is such a lane.
    fn withhold(&mut self, options: &MapOptions<'_>, file: &str) -> bool {
        let owners = Owners::of(&options.choice.rules, file);
        let groups = &self.head.read_groups;
        let is_pooled = options.pileup.pooled;
        let wanted = LaneMap::of_job(options, file, groups).ok();
        let is_withheld = |number: usize, lane: &LaneUse| {
            let group = group_of_lane(groups, number);
            let name = if is_pooled { own_sample(file, group) } else { &lane.sample };
            // Neither the stored names nor the store's sheet need be as new as the last relabel.
            match (owners.whose(group), &wanted) {
                (Whose::Withheld, _) => true,
                (Whose::Person(_), _) => false,
                (Whose::Unrecorded, None) => owners.is_withdrawn(name),
                (Whose::Unrecorded, Some(wanted)) => !wanted.lanes[number].is_counted,
            }
        };
        let withheld = self.counted().filter(|(number, lane)| is_withheld(*number, lane));
        let units = BTreeSet::from_iter(withheld.map(|(_, lane)| lane.unit_name()));
        // A line for the whole file had given the rest to the withdrawn sample. A pool has no such lines.
        let rest = self.lanes.rest();
        let has_rest_of_another = matches!(owners.whose(None), Whose::Person(_))
            && groups.iter().any(|group| owners.whose(Some(group)) == owners.whose(None));
        if !is_pooled
            && rest.is_counted
            && units.contains(&rest.unit_name())
            && !is_withheld(0, rest)
            && !has_rest_of_another
        {
            self.head.has_rest = false;
        }
        let loses_others = self
            .counted()
            .any(|(number, lane)| units.contains(&lane.unit_name()) && !is_withheld(number, lane));
        for (number, lane) in self.lanes.lanes.iter_mut().enumerate() {
            if is_withheld(number, lane) || lane.is_counted && units.contains(&lane.unit_name()) {
                let own = own_sample(file, group_of_lane(groups, number));
                let sample = if is_pooled { lane.sample.clone() } else { pseudonym(own) };
                *lane = LaneUse { sample, unit: None, is_counted: false };
            } else if owners.is_withdrawn(&lane.sample) {
                // A header or an old sheet has put the name on another person's reads.
                lane.sample = pseudonym(&lane.sample);
            }
        }
        loses_others
    }
}

impl MapOptions<'_> {
    /// See [`sluice_mapreduce::cohort::Summarizes::fit`].
    pub fn fit(&self, reference: &Reference, file: &str, notes: &[&[u8]], labels: &[&str]) -> Fit {
        let Some(Member { note, .. }) = Member::read(self, file, notes, labels) else {
            return Fit::Unfit;
        };
        match note.lanes_of(self, file) {
            None => Fit::Unfit,
            _ if !note.contigs.iter().all(|contigs| contigs.serve(reference)) => Fit::Unfit,
            Some(wanted) if note.lanes.gives_same_samples(&wanted, note.head.has_rest) => {
                let owners = Owners::of(&self.choice.rules, file);
                let is_mixed = note.mixes_persons(owners)
                    || self.pileup.pooled && note.joins_rest_to_a_person(owners);
                if is_mixed { Fit::Mixed } else { Fit::AsItIs }
            }
            Some(wanted) => note.renamed(wanted).map_or(Fit::Unfit, |_| Fit::Renamed),
        }
    }

    /// See [`sluice_mapreduce::cohort::Summarizes::suits_reference`]. A note that cannot be read without its member is
    /// of a release that skipped no contigs.
    pub fn suits_reference(&self, reference: &Reference, file: &str, notes: &[&[u8]]) -> bool {
        let notes = notes.iter().filter_map(|note| Note::read(self, file, note, &[]));
        notes.filter_map(|note| note.contigs).all(|contigs| contigs.serve(reference))
    }

    /// See [`sluice_mapreduce::cohort::Summarizes::copy`].
    pub fn copy(&self, file: &str, notes: &[&[u8]], labels: &[&str]) -> Option<FileCopy> {
        let original = Member::read(self, file, notes, labels)?;
        let mut note = original.note.clone();
        let loses_others = note.withhold(self, file);
        if let Some(renamed) = note.lanes_of(self, file).and_then(|wanted| note.renamed(wanted)) {
            note.lanes = renamed;
        }
        let has_rest = note.head.has_rest;
        let mut copy = FileCopy {
            named_after_file: note.lanes.named_after_file(has_rest).cloned(),
            is_whole: note.counted().count() == original.note.counted().count(),
            loses_others,
            ..FileCopy::default()
        };
        for (number, lane) in note.counted() {
            let old = &original.note.lanes.lanes[number];
            copy.units.insert(old.unit_name(), lane.unit_name());
            copy.labels.entry(old.sample.clone()).or_default().insert(lane.sample.clone());
            copy.labelling.labels.insert(lane.sample.clone());
        }
        copy.whole_labels = copy.labels.keys().cloned().collect();
        for (number, lane) in original.note.counted() {
            if !note.lanes.lanes[number].is_counted {
                copy.whole_labels.remove(&lane.sample);
            }
        }
        copy.labelling.premises.extend(note.contigs.as_ref().and_then(Contigs::premise));
        for has_rest in [has_rest, has_rest && !original.has_split_without_rest] {
            let mut split = note.clone();
            split.head.has_rest = has_rest;
            copy.labelling.premises.extend(split.lanes.premises(has_rest, split.head.index_chunks));
            copy.notes.insert(split.encode(self, file));
        }
        Some(copy)
    }
}
