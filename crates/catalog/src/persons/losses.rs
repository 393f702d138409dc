//! Who has fewer lanes in a job than in earlier ones.

use super::Persons;
use super::record::{Detail, FileRecord, Lane, NameHash};
use sluice_protocol::{DataFile, Lanes, Sheet, name_hash};
use std::collections::BTreeSet;

/// What a job lacks of the lanes that have been counted. A withdrawal is no loss.
#[derive(Default)]
pub struct Losses {
    counted: Lanes,
    /// The names of the samples that lack a lane, and those of the files that had it.
    samples: BTreeSet<NameHash>,
    files: BTreeSet<NameHash>,
    /// Whether one of those files has no successor of its name.
    lacks_a_successor: bool,
    /// Whether the job has a sheet, so that the names in the headers mean nothing.
    has_sheet: bool,
}

impl Losses {
    /// Those of a job in which each of these samples may lack a file, since their lanes were another table's.
    pub(crate) fn of_samples(samples: BTreeSet<NameHash>, has_sheet: bool) -> Losses {
        Losses { samples, lacks_a_successor: true, has_sheet, ..Losses::default() }
    }

    /// Whether a new file of this name may be meant to make up for one. Its samples may be unknown.
    pub fn concern(&self, file: NameHash, samples: Option<&BTreeSet<NameHash>>) -> bool {
        self.files.contains(&file)
            || samples.map_or(self.lacks_a_successor, |own| !own.is_disjoint(&self.samples))
    }

    fn names_of(&self, lane: &Lane) -> impl Iterator<Item = NameHash> + use<> {
        lane.holder.into_iter().chain(lane.declared.filter(|_| !self.has_sheet))
    }
}

impl FileRecord {
    fn lanes_ever(&self) -> Lanes {
        self.lanes.iter().flat_map(Lane::ids).collect()
    }
}

impl Persons {
    /// The losses of a job that has these files, and is known to have these of their lanes.
    pub fn losses(
        &self,
        counted: Lanes,
        kept: &Lanes,
        files: &[&DataFile],
        has_sheet: bool,
    ) -> Losses {
        let lacking = counted.difference(kept);
        let mut losses = Losses { counted, has_sheet, ..Losses::default() };
        if lacking.is_empty() {
            return losses;
        }
        let staying = BTreeSet::from_iter(files.iter().filter_map(|file| self.place_of(file)));
        for (_, record) in self.places().filter(|(place, _)| !staying.contains(place)) {
            let is_lost =
                |lane: &&Lane| !self.is_withheld(lane) && lane.ids().any(|id| lacking.contains(id));
            for lane in record.filled().filter(is_lost) {
                let names = losses.names_of(lane);
                losses.samples.extend(names);
                losses.files.insert(record.name);
            }
        }
        let names = BTreeSet::from_iter(files.iter().map(|file| name_hash(&file.name)));
        losses.lacks_a_successor = !losses.files.is_subset(&names);
        losses
    }

    /// Whether a file has been counted, or may be meant to make up for a loss. The job's `sheet` is not on record yet.
    pub fn has_part_in(&self, losses: &Losses, file: &DataFile, sheet: Option<&Sheet>) -> bool {
        let Some(record) = self.place_of(file).map(|place| self.record(place)) else {
            return false;
        };
        let recorded = record.filled().flat_map(|lane| losses.names_of(lane));
        let lines = sheet.map(|sheet| sheet.lines_for(&file.name));
        let parts = file.labels.header.parts(&file.name);
        let given = parts.iter().filter_map(|part| {
            part.id.and_then(|id| lines?.of_group(id)).or_else(|| lines?.of_rest())
        });
        let samples = BTreeSet::from_iter(recorded.chain(given.map(name_hash)));
        let is_known = record.detail != Detail::Nothing || !samples.is_empty();
        record.lanes_ever().intersects(&losses.counted)
            || losses.concern(name_hash(&file.name), is_known.then_some(&samples))
    }

    /// Every name that a lane has, by its header or on record.
    pub(crate) fn names_of_lanes(&self) -> BTreeSet<NameHash> {
        let lanes = self.records.iter().flat_map(|record| record.filled());
        lanes.flat_map(|lane| lane.holder.into_iter().chain(lane.declared)).collect()
    }

    /// The lanes of a file, also by the numbers that they had before they were split.
    pub fn lanes_ever_of(&self, file: &DataFile) -> Lanes {
        self.lanes_in(file).flat_map(Lane::ids).collect()
    }

    /// The name and those lanes of each file that has any of some lanes, and had one of these names last.
    pub(crate) fn files_called(
        &self,
        names: &BTreeSet<NameHash>,
        among: &Lanes,
    ) -> Vec<(NameHash, Lanes)> {
        let called = self.records.iter().filter(|record| names.contains(&record.name));
        let files = called.map(|record| (record.name, record.lanes_ever()));
        files.filter(|(_, lanes)| lanes.intersects(among)).collect()
    }
}
