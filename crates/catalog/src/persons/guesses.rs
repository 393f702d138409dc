//! What the conversion from version 7 has guessed about withdrawn reads, and must count as unknown.
//!
//! Version 7 recorded only some of a sheet's lines with a withdrawal, and no header's read groups. What is unknown for
//! that reason refuses a job until a sheet or a relabel settles it. It never withholds or drops anything.

use super::Persons;
use super::editor::{Editor, Numbering};
use super::record::{Basis, Detail, FileRecord, Lane, NameHash, Presence};
use super::sheets::Lines;
use sluice_protocol::{DataFile, FilePart, Lanes, Refusal, Sheet, name_hash};
use std::collections::{BTreeMap, BTreeSet};

impl Lane {
    /// Whether the conversion has withdrawn it. It gave such a lane the mark that its file had.
    fn has_converted_mark(&self) -> bool {
        self.is_withdrawn && Some(self.mark) == self.holder
    }
}

impl FileRecord {
    /// The person who was given all of its reads that had no recorded line. A line for any file may have given some of
    /// them to another, and version 7 then went on counting those.
    fn guessed_holder(&self) -> Option<NameHash> {
        let rest = self.lane(FilePart::Rest).filter(|rest| rest.has_converted_mark())?;
        let holder = rest.holder?;
        let is_theirs = |lane: &&Lane| lane.has_converted_mark() && lane.holder == Some(holder);
        let mut theirs = self.filled().filter(is_theirs);
        let has_any = theirs.any(|lane| lane.is_certain() || lane.part != FilePart::Rest);
        // Without a sheet, the rest goes with the sample that is called as the file is.
        let mut others = self.filled().filter(|lane| !lane.is_withdrawn);
        let is_by_header = rest.declared == Some(holder)
            && others.any(|lane| matches!(lane.part, FilePart::Sample(_)));
        (self.is_present && has_any && !is_by_header).then_some(holder)
    }
}

impl Persons {
    /// Leaves open which reads such a person has in the file. Its marks stay as they are. Returns the lanes that are no
    /// longer withdrawn, by their former persons.
    pub(crate) fn reopen_guessed_withdrawals(
        &mut self,
        numbering: &mut Numbering,
    ) -> BTreeMap<NameHash, Lanes> {
        let guessed = self.with_withdrawn.iter().filter_map(|&place| {
            let record = self.record(place);
            let holder = record.guessed_holder()?;
            let is_plain = |lane: &Lane| !lane.is_withdrawn || lane.holder == lane.declared;
            let goes_by_header = !self.has_sheet && record.filled().all(is_plain);
            (!goes_by_header).then_some((place, holder))
        });
        let guessed = Vec::from_iter(guessed);
        let mut reopened = BTreeMap::<_, Vec<_>>::new();
        let mut editor = Editor::new(self, numbering);
        for (place, holder) in guessed {
            editor.change(place, |record, _| {
                let is_theirs =
                    |lane: &&mut Lane| lane.has_converted_mark() && lane.holder == Some(holder);
                for lane in record.lanes.iter_mut().filter(is_theirs) {
                    reopened.entry(holder).or_default().extend(lane.ids());
                    lane.readmit(true);
                    lane.holder = lane.declared;
                    lane.basis = Basis::Disputed(None);
                }
                record.unplaced.push(holder);
            });
        }
        editor.finish();
        reopened.into_iter().map(|(name, lanes)| (name, Lanes::from_iter(lanes))).collect()
    }

    /// The present lanes that no withdrawal has seen, and that a job without a sheet leaves out for the name in their header.
    pub(crate) fn withheld_by_header(&self) -> Lanes {
        let lanes = self.special.iter().flat_map(|place| self.record(*place).filled());
        let unseen = lanes.filter(|lane| !lane.is_withdrawn && lane.holder == lane.declared);
        unseen.filter(|lane| self.is_withheld(lane)).map(|lane| lane.id).collect()
    }

    /// The lanes that have each of these names in their headers.
    pub(crate) fn lanes_declared_as(
        &self,
        names: &BTreeSet<NameHash>,
    ) -> BTreeMap<NameHash, Lanes> {
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for lane in self.records.iter().flat_map(FileRecord::filled) {
            if let Some(name) = lane.declared.filter(|name| names.contains(name)) {
                found.entry(name).or_default().extend(lane.ids());
            }
        }
        found.into_iter().map(|(name, lanes)| (name, Lanes::from_iter(lanes))).collect()
    }

    /// The lanes of the files in which each of these persons has withdrawn reads, of which nobody has recorded which they are.
    pub(crate) fn lanes_around_unplaced(
        &self,
        names: &BTreeSet<NameHash>,
    ) -> BTreeMap<NameHash, Lanes> {
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for record in self.with_withdrawn.iter().map(|place| self.record(*place)) {
            for name in record.unplaced.iter().filter(|name| names.contains(name)) {
                found.entry(*name).or_default().extend(record.filled().flat_map(Lane::ids));
            }
        }
        found.into_iter().map(|(name, lanes)| (name, Lanes::from_iter(lanes))).collect()
    }

    /// Whether a job leaves out some reads of a lane, since a withdrawn person's have no lanes of their own yet.
    pub(crate) fn has_undivided_withdrawn_reads(&self) -> bool {
        self.with_withdrawn.iter().map(|place| self.record(*place)).any(|record| {
            record.is_present && !record.unplaced.is_empty() && record.detail < Detail::Groups
        })
    }

    /// Refuses a job that would leave reads out for a withdrawn name in their header, if the header's name for that
    /// person's own reads is not known. The two may have been swapped.
    pub(crate) fn check_withheld_by_header(
        &self,
        files: &[DataFile],
        sheet: Option<&Sheet>,
    ) -> Result<(), Refusal> {
        let withdrawn =
            self.with_withdrawn.iter().flat_map(|place| self.record(*place).withdrawn());
        let converted = withdrawn.filter(|lane| self.has_sheet && lane.has_converted_mark());
        let nameless = converted.filter(|lane| lane.is_certain() && lane.declared.is_none());
        let uncertain = BTreeSet::from_iter(nameless.filter_map(|lane| lane.holder));
        let is_open = |lane: &Lane| {
            matches!(lane.basis, Basis::Disputed(_))
                && (lane.is_certain()
                    || lane.reads == Presence::Presumed && lane.part != FilePart::Rest)
                && lane.holder.is_some_and(|name| uncertain.contains(&name))
        };
        let special = self.special.iter().map(|place| self.record(*place));
        let open = special.filter(|record| record.lanes.iter().any(is_open));
        let open = BTreeMap::from_iter(open.map(|record| (record.name, record)));
        for file in files.iter().take_while(|_| !open.is_empty()) {
            let lines = sheet.map_or_else(Lines::default, |sheet| Lines::new(sheet, file));
            if open.contains_key(&name_hash(&file.name))
                && !lines.name_the_file()
                && !lines.is_incomplete
            {
                return Err(Refusal::invalid(format!(
                    "{} has the name of a sample that an earlier release has withdrawn by a sheet, which \
                     may have corrected a swap, so this job cannot tell which reads are withdrawn; give it \
                     that --sample-sheet, or have the owner run `sluice data relabel` with it",
                    file.name
                )));
            }
        }
        Ok(())
    }

    /// The names that some lanes have in their headers though they are others', and the names of those others.
    pub(crate) fn names_against_headers(&self) -> BTreeSet<NameHash> {
        let lanes = self.records.iter().flat_map(FileRecord::certain);
        let overruled = lanes.filter(|lane| lane.holder != lane.declared);
        overruled.flat_map(|lane| [lane.holder, lane.declared]).flatten().collect()
    }
}
