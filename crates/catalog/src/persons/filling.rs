//! Fills the table in from headers, as files come and go.

use super::editor::{Editor, Numbering};
use super::record::{Basis, Detail, FileRecord, Lane, NameHash, Presence};
use super::{Persons, Place};
use sluice_protocol::{DataFile, DeclaredPart, FilePart, Refusal, name_hash};
use std::collections::{BTreeMap, BTreeSet};

/// No file is ever forgotten, since an output may have its reads.
const MAX_RECORDS: usize = 1 << 22;

/// What the table knows of a file that is added.
enum Known {
    /// It has this record, or takes it back.
    Own(Place),
    /// Another file, which stays, has its content and this record.
    CopyOf(Place),
    Not,
}

/// The shared files whose headers were wrong about a withdrawn person, or may have been. A file that is made from one of
/// them has other bytes, and the same fault.
#[derive(Default)]
struct Misnamed {
    /// By the parts in their headers, each with its sample.
    by_header: BTreeMap<Vec<(FilePart, Option<NameHash>)>, Place>,
    by_name: BTreeMap<NameHash, Place>,
    /// The persons of whom it is not known which reads they had there.
    unplaced: BTreeSet<NameHash>,
}

impl Persons {
    /// Refuses more files than can be recorded.
    pub fn check_room_for(&self, files: usize) -> Result<(), Refusal> {
        if files == 0 || self.records.len() + files <= MAX_RECORDS {
            return Ok(());
        }
        Err(Refusal::too_large(format!(
            "a data set can have had {MAX_RECORDS} files at most, also counting those that have \
             left it; make a new one"
        )))
    }

    /// Follows an edit, which takes the files of some names out and then adds others. A file that the table has may
    /// be added again, to bring its hash or its header. Returns the withdrawn names that this bears on.
    pub fn edit<'a>(
        &mut self,
        removed: impl IntoIterator<Item = &'a str>,
        added: &[&DataFile],
        numbering: &mut Numbering,
    ) -> BTreeSet<NameHash> {
        let misnamed = self.misnamed_shared_files();
        let mut editor = Editor::new(self, numbering);
        removed.into_iter().for_each(|name| editor.take_out(name_hash(name)));
        // A file that comes back under its own name has the first claim to its record.
        let is_back = |file: &&DataFile| editor.table.own_place(file).is_some();
        let (back, new): (Vec<_>, Vec<_>) = added.iter().copied().partition(is_back);
        back.into_iter().chain(new).for_each(|file| editor.enter(file, &misnamed));
        editor.finish()
    }

    /// Prepares for files that may come back under new names. A sheet that has named only a file's read groups has left
    /// its other reads to go by the file's name, and so they do again, unless somebody is known by the old one.
    pub fn release_ungrouped_reads(&mut self, files: &[&DataFile], numbering: &mut Numbering) {
        let goes_by_old_name = |file: &&DataFile| {
            let Known::Own(place) = self.known(file) else { return None };
            let record = self.record(place);
            let rest = record.lane(FilePart::Rest).filter(|rest| !self.is_withheld(rest))?;
            let is_by_name = rest.holder == rest.declared
                && rest.reads == Presence::Presumed
                && rest.holder.is_some_and(|name| !self.has_column(name));
            (is_by_name && rest.is_settled() && record.name != name_hash(&file.name))
                .then_some(place)
        };
        let places = Vec::from_iter(files.iter().filter_map(goes_by_old_name));
        if places.is_empty() {
            return;
        }
        let mut editor = Editor::new(self, numbering);
        for place in places {
            editor.change(place, |record, _| {
                record.lanes.last_mut().expect("a file has a rest").basis = Basis::Header;
            });
        }
        editor.finish();
    }

    /// Brings the table in step with a whole list of files, such as that of an adoption under way.
    pub fn follow(&mut self, files: &[DataFile], numbering: &mut Numbering) -> BTreeSet<NameHash> {
        let is_recorded = |file: &&DataFile| {
            let record = self.present.get(&name_hash(&file.name)).map(|place| self.record(*place));
            record.is_some_and(|record| {
                record.content == file.hash && record.detail >= Detail::of(&file.labels.header)
            })
        };
        let news = Vec::from_iter(files.iter().filter(|file| !is_recorded(file)));
        let mut changed = self.edit([], &news, numbering);
        if self.present.len() > files.len() {
            let listed = BTreeSet::from_iter(files.iter().map(|file| name_hash(&file.name)));
            let gone = self.present.keys().copied().filter(|name| !listed.contains(name));
            let gone = Vec::from_iter(gone);
            let mut editor = Editor::new(self, numbering);
            gone.into_iter().for_each(|name| editor.take_out(name));
            changed.extend(editor.finish());
        }
        changed
    }

    /// The marks that a file gets if it is added, unless all of its reads are withdrawn and it stays out.
    pub fn admit(&self, file: &DataFile) -> Option<Box<[u64]>> {
        if self.with_withdrawn.is_empty() {
            return Some(Box::default());
        }
        match self.known(file) {
            Known::Own(place) if self.record(place).is_present => Some(self.record(place).marks()),
            // The original stays only until a withdrawal has read it for reads without a group.
            Known::CopyOf(place) if self.is_all_given_to_the_withdrawn(self.record(place)) => None,
            Known::Own(place) | Known::CopyOf(place) => {
                let record = self.record(place);
                (!record.is_barred()).then(|| record.marks())
            }
            Known::Not => {
                let mut earlier = self.places_of_identities(file);
                (!earlier.any(|place| self.record(place).is_barred())).then(Box::default)
            }
        }
    }

    /// Whether a sheet has given a lane to a withdrawn person whose name its header lacks.
    fn is_given_to_the_withdrawn(&self, lane: &Lane) -> bool {
        lane.is_settled() && lane.holder != lane.declared && self.is_withheld(lane)
    }

    fn is_all_given_to_the_withdrawn(&self, record: &FileRecord) -> bool {
        let is_given = |lane: &Lane| !lane.is_withdrawn && self.is_given_to_the_withdrawn(lane);
        record.certain().any(is_given) && record.certain().all(|lane| self.is_withheld(lane))
    }

    /// The records of a file's content, and those of a withdrawal that knew it only by an untouched copy.
    fn places_of_identities(&self, file: &DataFile) -> impl Iterator<Item = Place> {
        file.identities().flat_map(|identity| self.places_of_content(identity))
    }

    /// The record with a file's name and its content.
    fn own_place(&self, file: &DataFile) -> Option<Place> {
        let name = name_hash(&file.name);
        let present = self.present.get(&name).copied();
        let present = present.filter(|place| {
            self.record(*place).content.is_none_or(|content| Some(content) == file.hash)
        });
        present.or_else(|| {
            self.places_of_content(file.hash?).find(|place| self.record(*place).name == name)
        })
    }

    fn known(&self, file: &DataFile) -> Known {
        if let Some(place) = self.own_place(file) {
            return Known::Own(place);
        }
        // Of several, the one counts that withholds the most.
        let rank = |place: &Place| {
            let record = self.record(*place);
            (record.is_barred(), record.has_withdrawn(), !record.is_present)
        };
        match file.hash.and_then(|content| self.places_of_content(content).max_by_key(rank)) {
            Some(place) if self.record(place).is_present => Known::CopyOf(place),
            Some(place) => Known::Own(place),
            None => Known::Not,
        }
    }

    fn misnamed_shared_files(&self) -> Misnamed {
        let is_misnamed = |lane: &Lane| lane.is_certain() && lane.declared != lane.holder;
        let mut misnamed = Misnamed::default();
        for &place in &self.with_withdrawn {
            let record = self.record(place);
            misnamed.unplaced.extend(&record.unplaced);
            if record.is_shared() && record.withdrawn().any(is_misnamed) {
                misnamed.by_header.insert(record.groups(), place);
                misnamed.by_name.insert(record.name, place);
            }
        }
        misnamed
    }
}

impl<'a> Editor<'a> {
    fn take_out(&mut self, name: NameHash) {
        if let Some(&place) = self.table.present.get(&name) {
            self.change(place, |record, _| record.is_present = false);
        }
    }

    fn enter(&mut self, file: &'a DataFile, misnamed: &Misnamed) {
        let name = name_hash(&file.name);
        let known = self.table.known(file);
        let was_listed = matches!(known, Known::Own(_));
        let is_new = matches!(known, Known::Not) && file.labels.withdrawn.is_empty();
        self.take_out(name);
        let place = match known {
            Known::Own(place) => place,
            Known::CopyOf(original) => self.copy_record(original),
            Known::Not => self.new_record(),
        };
        let was_unhashed = self.table.record(place).content.is_none();
        let parts = file.labels.header.parts(&file.name);
        parts.iter().filter_map(|part| part.sample).for_each(|sample| _ = self.spell(sample));
        self.change(place, |record, numbering| {
            record.name = name;
            record.content = file.hash;
            record.is_present = true;
            record.take_header(Detail::of(&file.labels.header), &parts, numbering);
            // The editor keeps this only for those who are withdrawn.
            for lane in record.lanes.iter_mut().filter(|_| is_new) {
                lane.came_withheld = lane.holder;
            }
        });
        if was_unhashed && let Some(content) = file.hash {
            let others = match was_listed {
                true => Vec::from_iter(self.table.places_of_identities(file)),
                false => Vec::from_iter(self.table.places_of_content(content)),
            };
            for other in others.into_iter().filter(|other| *other != place) {
                self.withdraw_as_in(place, other);
            }
            self.suspect(place, misnamed);
        }
    }

    /// Makes the record of a second file with some content. Its reads are withdrawn if the first one's are.
    fn copy_record(&mut self, original: Place) -> Place {
        let mut copy = FileRecord { is_present: false, ..self.table.record(original).clone() };
        for lane in copy.lanes.iter_mut().filter(|lane| !lane.is_withdrawn && lane.is_settled()) {
            if !self.table.is_given_to_the_withdrawn(lane) {
                lane.basis = Basis::Header;
                lane.holder = lane.declared;
            }
        }
        let place = self.new_record();
        self.change(place, |record, numbering| {
            for lane in &mut copy.lanes {
                lane.id = numbering.lane();
                lane.within.clear();
            }
            *record = copy;
        });
        place
    }

    /// Withdraws from a file that has just got its hash what is withdrawn from another with that content.
    fn withdraw_as_in(&mut self, place: Place, other: Place) {
        let other = self.table.record(other).clone();
        let mut withheld = other.withheld_files();
        for (name, told) in &withheld {
            self.change(place, |record, numbering| record.withdraw_as_told(*name, told, numbering));
        }
        if let Some((name, told)) = withheld.pop_first().filter(|_| other.is_barred()) {
            self.change(place, |record, _| {
                record.withdraw_all_else(name, &told);
                record.is_spared = other.is_spared;
            });
        }
    }

    /// Puts those lanes of a new file in doubt that may repeat an earlier header's fault. That only refuses jobs, and
    /// never takes anything from anybody.
    fn suspect(&mut self, place: Place, misnamed: &Misnamed) {
        let record = self.table.record(place);
        let earlier =
            misnamed.by_header.get(&record.groups()).or(misnamed.by_name.get(&record.name));
        let earlier = earlier.map(|earlier| self.table.record(*earlier));
        let unplaced = record
            .certain()
            .filter_map(|lane| lane.declared)
            .find(|name| misnamed.unplaced.contains(name) && record.is_shared());
        let suspect = |lane: &Lane| {
            let old = earlier.and_then(|earlier| earlier.lane(lane.part));
            let old = old.filter(|old| old.is_withdrawn && lane.declared != old.holder);
            let is_open = lane.is_certain() && !lane.is_settled();
            old.and_then(|old| old.holder).or(unplaced).filter(|_| is_open)
        };
        let suspects = Vec::from_iter(record.lanes.iter().map(suspect));
        self.change(place, |record, _| {
            for (lane, name) in record.lanes.iter_mut().zip(suspects) {
                lane.basis = name.map_or(lane.basis, Basis::Suspect);
            }
        });
    }
}

impl FileRecord {
    fn groups(&self) -> Vec<(FilePart, Option<NameHash>)> {
        let groups = self.lanes.iter().filter(|lane| lane.part != FilePart::Rest);
        groups.map(|lane| (lane.part, lane.declared)).collect()
    }

    /// Follows what a header says. One that tells more than was known gives the file finer lanes.
    fn take_header(
        &mut self,
        detail: Detail,
        parts: &[DeclaredPart<'_>],
        numbering: &mut Numbering,
    ) {
        if self.lanes.is_empty() || detail > self.detail {
            let finer = parts.iter().map(|part| self.finer_lane(part, numbering));
            let mut finer = Vec::from_iter(finer);
            if detail < Detail::Groups {
                let groups =
                    self.lanes.iter().filter(|lane| matches!(lane.part, FilePart::Group(_)));
                finer.splice(..0, groups.cloned());
            }
            let before = self.withdrawn_names();
            self.lanes = finer;
            // A withdrawn lane may have stood for reads that the header does not show.
            self.unplaced.extend(&before - &self.withdrawn_names());
            self.detail = detail;
        }
        if detail < self.detail {
            return;
        }
        // Reads without a sample go by the file's name, which may be a new one.
        let declared = BTreeMap::from_iter(parts.iter().map(|part| (part.part, part.sample)));
        for lane in &mut self.lanes {
            let Some(sample) = declared.get(&lane.part) else { continue };
            lane.declared = sample.map(name_hash);
            if lane.basis == Basis::Header || lane.holder.is_none() {
                lane.holder = lane.declared;
            }
        }
    }

    /// The lane for a part of the header, which stays whose its reads were.
    fn finer_lane(&self, declared: &DeclaredPart<'_>, numbering: &mut Numbering) -> Lane {
        let DeclaredPart { part, sample, is_presumed, .. } = *declared;
        let reads = if is_presumed { Presence::Presumed } else { Presence::Certain };
        let of_sample = sample.map(|sample| FilePart::Sample(name_hash(sample)));
        let candidates = [Some(part), of_sample.filter(|_| !is_presumed), Some(FilePart::Rest)];
        let Some(old) = candidates.into_iter().flatten().find_map(|part| self.lane(part)) else {
            return Lane { reads, ..Lane::new(numbering.lane(), part) };
        };
        let is_empty = old.reads == Presence::Empty && (is_presumed || self.is_barred());
        let reads = if is_empty { Presence::Empty } else { reads };
        if old.part == part && part != FilePart::Rest {
            return Lane { reads, ..old.clone() };
        }
        let mut new = Lane::new(numbering.lane(), part);
        new.within = old.ids().collect();
        new.other_names.clone_from(&old.other_names);
        if old.is_withdrawn {
            new.mark = old.mark;
        }
        Lane { holder: old.holder, basis: old.basis, is_withdrawn: old.is_withdrawn, reads, ..new }
    }
}
