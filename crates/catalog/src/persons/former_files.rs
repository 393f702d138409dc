//! Ties the files that have left to the person who may have had them.
//!
//! No sheet can name such a file, so it stays with its old name when its person gets a new one. And a new name can mean
//! either that, or that the present files were somebody else's all along. So a tie is enough to report an output or to
//! refuse, and never to erase.

use super::Persons;
use super::editor::{Editor, Numbering};
use super::record::{FileRecord, Lane, NameHash};
use sluice_protocol::{Attribution, FilePart, Grounds, LaneId};
use std::collections::{BTreeMap, BTreeSet, HashMap};

impl Persons {
    /// The lanes of former files that are recorded as others', and may be those of each of these persons: their samples
    /// have gone on under that name, or a file of that person's has their file's name and their read group.
    pub(super) fn tied_lanes(&self, names: &BTreeSet<NameHash>) -> BTreeMap<NameHash, Vec<LaneId>> {
        let mut successors = HashMap::<_, Vec<_>>::new();
        for record in &self.records {
            for lane in record.certain().filter(|lane| matches!(lane.part, FilePart::Group(_))) {
                if let Some(holder) = lane.holder.filter(|holder| names.contains(holder)) {
                    successors.entry((record.name, lane.part)).or_default().push(holder);
                }
            }
        }
        let mut tied = BTreeMap::<_, Vec<_>>::new();
        for record in self.records.iter().filter(|record| record.has_left) {
            for lane in record.certain().filter(|lane| !self.is_withheld(lane)) {
                let by_file = successors.get(&(record.name, lane.part)).into_iter().flatten();
                let by_name = lane.later_name.iter().filter(|name| names.contains(name));
                for name in by_file.chain(by_name).filter(|name| lane.holder != Some(**name)) {
                    tied.entry(*name).or_default().extend(lane.ids());
                }
            }
        }
        tied
    }

    /// Whether any file has come back after it had left.
    pub(crate) fn has_returns(&self) -> bool {
        self.records.iter().any(|record| record.returns > 0)
    }

    pub(crate) fn forget_returns(&mut self) {
        self.records.iter_mut().for_each(|record| record.returns = 0);
    }

    /// Takes from a data set's former files what it has learnt of them since they left this table too.
    pub fn follow_former(&mut self, former: &[Attribution], numbering: &mut Numbering) {
        let mut editor = Editor::new(self, numbering);
        for told in former {
            let table = &*editor.table;
            let is_it = |record: &FileRecord| !record.is_present && record.name == told.name;
            let place = table.places_of_content(told.content).find(|at| is_it(table.record(*at)));
            let Some(place) = place else { continue };
            let followed = Vec::from_iter(table.record(place).lanes.iter().map(|lane| {
                let mut lane = lane.clone();
                let told = told.lane(lane.part).filter(|_| !table.is_withheld(&lane));
                let Some(told) = told else { return lane };
                lane.later_name = told.later_name.or(lane.later_name);
                // A first sheet has renamed its person.
                if told.grounds == Grounds::Disputed(told.holder)
                    && told.holder.is_some()
                    && !lane.is_settled()
                {
                    lane.holder = told.holder;
                    lane.basis = super::record::Basis::Disputed(told.holder);
                }
                lane
            }));
            if followed != table.record(place).lanes {
                editor.change(place, |record, _| record.lanes = followed);
            }
        }
        editor.finish();
    }
}

impl Editor<'_> {
    /// Follows a relabel, which has made these `moves` from one person to another. If one has lost all present reads to one
    /// name that nobody had, that may be the same person's.
    pub(super) fn tie_former_files(&mut self, moves: &BTreeSet<(NameHash, NameHash)>) {
        let table = &*self.table;
        let present = table.records.iter().filter(|record| record.is_present);
        let in_use = present.flat_map(FileRecord::certain).filter_map(|lane| lane.holder);
        let in_use = BTreeSet::from_iter(in_use);
        let later_name = |old: NameHash| {
            let mut given = moves.range((old, 0)..=(old, NameHash::MAX)).map(|(_, new)| *new);
            let new = given.next().filter(|_| given.next().is_none() && !in_use.contains(&old))?;
            // Until the editor finishes, the persons are those of before the relabel.
            (!table.has_column(new)).then_some(new)
        };
        let news = |lane: &Lane| {
            let names = lane.later_name.into_iter().chain(lane.holder);
            names.filter(|_| !table.is_withheld(lane)).find_map(later_name)
        };
        let former = table.places().filter(|(_, record)| !record.is_present);
        let tied = former.map(|(at, record)| (at, Vec::from_iter(record.lanes.iter().map(news))));
        let tied = Vec::from_iter(tied.filter(|(_, names)| names.iter().any(Option::is_some)));
        for (place, names) in tied {
            self.change(place, |record, _| {
                for (lane, name) in record.lanes.iter_mut().zip(names) {
                    lane.later_name = name.or(lane.later_name);
                }
            });
        }
    }
}
