//! Keeps a withdrawn person out under the other names that her reads have had.
//!
//! Those are the names in their headers, of their persons before a relabel, and of their columns in a job. Such a name is
//! *reserved*. It proves nothing about a later lane, since a swap or `SM:unknown` puts it on others' reads too. So it never
//! withholds one, and only refuses to count it on a guess:
//!
//! | a lane that is not settled | is counted |
//! |---|---|
//! | came with a reserved name in its header | once a line says whose it is, or if that name is another sample's and heads others' settled lanes, or if its file follows one that was that sample's alone |
//! | has a line with a reserved name | if somebody else's reads have that name too |
//! | comes back, and its sample has gone on under a name that is withdrawn | once a line gives it another than its old name |
//!
//! A relabel settles any lane, and so lets in an innocent sample that needs the name.

use super::editor::{Editor, Numbering};
use super::record::{Basis, FileRecord, Lane, NameHash};
use super::sheets::Lines;
use super::{Persons, Place};
use sluice_protocol::{DataFile, FilePart, FileRule, Lanes, Refusal, Sheet, Whose, name_hash};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// A lane keeps so many, in case each night has new pseudonyms. The oldest is forgotten first.
const MAX_OTHER_NAMES: usize = 64;

impl Lane {
    /// Notes a name that its reads have had.
    pub(super) fn note_name(&mut self, name: NameHash) {
        if self.declared == Some(name) || self.other_names.contains(&name) {
            return;
        }
        if self.other_names.len() >= MAX_OTHER_NAMES {
            self.other_names.remove(0);
        }
        self.other_names.push(name);
    }
}

impl Persons {
    /// The names that withdrawn reads have had, and that are not withdrawn themselves.
    pub fn reserved_names(&self) -> BTreeSet<NameHash> {
        let records = self.special.union(&self.with_withdrawn).map(|place| self.record(*place));
        let lanes = records.flat_map(FileRecord::certain);
        let hers = lanes.filter(|lane| lane.is_settled() && self.is_withheld(lane));
        let names = hers.flat_map(|lane| lane.declared.iter().chain(&lane.other_names));
        names.copied().filter(|name| !self.is_withdrawn(*name)).collect()
    }

    /// Notes which of the lanes that have just come may be a withdrawn person's.
    pub fn screen(&mut self, come: &Lanes, numbering: &mut Numbering) {
        if come.is_empty() || self.withdrawn.is_empty() {
            return;
        }
        let reserved = self.reserved_names();
        let withdrawn = self.withdrawn.clone();
        let name_of = |lane: &Lane| {
            let is_counted = lane.holder.is_some_and(|holder| !withdrawn.contains(&holder));
            let later = lane.later_name.filter(|name| is_counted && withdrawn.contains(name));
            let declared =
                lane.declared.filter(|name| !lane.is_settled() && reserved.contains(name));
            later.or(declared).filter(|_| lane.is_certain() && come.contains(lane.id))
        };
        let is_due = |lane: &Lane| name_of(lane).is_some();
        let due = self.places().filter(|(_, record)| record.lanes.iter().any(is_due));
        let due = Vec::from_iter(due.map(|(place, _)| place));
        let mut editor = Editor::new(self, numbering);
        for place in due {
            editor.change(place, |record, _| {
                for lane in record.lanes.iter_mut().filter(|lane| is_due(lane)) {
                    lane.came_reserved = name_of(lane);
                    if lane.is_settled() {
                        lane.basis = Basis::Disputed(None);
                    }
                }
            });
        }
        editor.finish();
    }

    /// Notes the names that a job's sheet has given to the columns of some files.
    pub(crate) fn note_columns(
        &mut self,
        sheet: &Sheet,
        files: &[&DataFile],
        numbering: &mut Numbering,
    ) {
        let named = self.named_by(sheet, files.iter().copied());
        let mut editor = Editor::new(self, numbering);
        for named in &named {
            let table = &*editor.table;
            let record = table.record(named.place);
            let new_name = |lane: &Lane| {
                let given = name_hash(table.line_for(record, lane, &named.lines)?);
                let is_new = lane.holder != Some(given) && lane.later_name != Some(given);
                (is_new && lane.is_certain() && !table.is_withheld(lane)).then_some(given)
            };
            let new_names = Vec::from_iter(record.lanes.iter().map(new_name));
            if new_names.iter().all(Option::is_none) {
                continue;
            }
            editor.change(named.place, |record, _| {
                for (lane, name) in record.lanes.iter_mut().zip(new_names) {
                    let Some(name) = name else { continue };
                    lane.note_name(name);
                    lane.later_name = Some(name);
                }
            });
        }
        editor.finish();
    }

    /// Refuses to count these files with this sheet, if that may count a withdrawn person under a reserved name.
    /// The refusal ends with what to do if the reads are another's.
    pub fn check_reserved_names(
        &self,
        files: &[DataFile],
        sheet: Option<&Sheet>,
        otherwise: &str,
    ) -> Result<(), Refusal> {
        if self.withdrawn.is_empty() {
            return Ok(());
        }
        let reserved = self.reserved_names();
        let is_back = |lane: &Lane| lane.came_reserved.is_some_and(|name| self.is_withdrawn(name));
        let came_reserved = |lane: &Lane| {
            let is_reserved = lane.came_reserved.is_some_and(|name| reserved.contains(&name));
            !lane.is_settled() && !self.is_withheld(lane) && (is_reserved || is_back(lane))
        };
        let has_lines = sheet.is_some() && !reserved.is_empty();
        let is_open = |lane: &Lane| came_reserved(lane) || has_lines && !lane.is_settled();
        let present = self.records.iter().filter(|record| record.is_present);
        let open = present.filter(|record| record.certain().any(is_open));
        let open = HashMap::<_, _>::from_iter(open.map(|record| (record.name, record)));
        let shared_names = LazyCell::new(|| {
            let lanes = self.records.iter().flat_map(FileRecord::certain);
            let others = lanes.filter(|lane| !self.is_withheld(lane) && !came_reserved(lane));
            let names = others.flat_map(|lane| lane.holder.iter().chain(&lane.other_names));
            BTreeSet::from_iter(names.filter(|name| reserved.contains(name)))
        });
        let in_others_headers = LazyCell::new(|| {
            let lanes = self.records.iter().flat_map(FileRecord::certain);
            let others = lanes.filter(|lane| lane.is_settled() && !self.is_withheld(lane));
            BTreeSet::from_iter(
                others.filter_map(|lane| lane.declared).filter(|name| reserved.contains(name)),
            )
        });
        let is_common = |lane: &Lane| {
            !is_back(lane) && lane.declared.is_some_and(|name| in_others_headers.contains(&name))
        };
        // A corrected header then says no more than was recorded for the file of that name.
        let recorded_for_files = LazyCell::new(|| {
            let mut holders = HashMap::<_, BTreeSet<_>>::new();
            let former = self.records.iter().filter(|record| !record.is_present);
            for record in former.filter(|record| open.contains_key(&record.name)) {
                for lane in record.certain() {
                    let is_withheld = self.is_withheld(lane);
                    if is_withheld || lane.is_settled() {
                        holders
                            .entry(record.name)
                            .or_default()
                            .insert(lane.holder.filter(|_| !is_withheld));
                    }
                }
            }
            holders
        });
        let is_as_recorded = |record: &FileRecord, lane: &Lane| {
            let is_only = |holders: &BTreeSet<_>| holders.iter().eq([&lane.declared]);
            !is_back(lane) && recorded_for_files.get(&record.name).is_some_and(is_only)
        };
        for file in files.iter().take_while(|_| !open.is_empty()) {
            let Some(record) = open.get(&name_hash(&file.name)) else { continue };
            let lines = sheet.map_or_else(Lines::default, |sheet| Lines::new(sheet, file));
            // The line for a whole file does not say that all samples in it are one person.
            let is_shared = record.is_shared();
            for lane in record.certain().filter(|lane| !lane.is_settled()) {
                let line = self.line_for(record, lane, &lines);
                let is_named = match line.map(name_hash) {
                    Some(given) if self.is_withdrawn(given) => continue,
                    Some(given) if reserved.contains(&given) && !shared_names.contains(&given) => {
                        return Err(reserved_name(&file.name, line, otherwise));
                    }
                    given if is_back(lane) && given == lane.holder => false,
                    Some(_) => {
                        !is_shared || lines.groups.contains_key(&lane.part) || is_common(lane)
                    }
                    None if is_as_recorded(record, lane) => true,
                    None => {
                        is_common(lane)
                            && lane.declared.is_some_and(|name| shared_names.contains(&name))
                    }
                };
                if !is_named && came_reserved(lane) {
                    let name = lane.declared.and_then(|name| self.spelling(name, file));
                    let name = line.filter(|_| is_back(lane)).or(name.as_deref());
                    return Err(reserved_name(&file.name, name, otherwise));
                }
            }
        }
        Ok(())
    }

    /// The first of these hashed files that has one of some read groups, and after it the name that it has for that group's
    /// reads. Each group is given with the hash of the only name under which it is sought.
    pub(crate) fn first_with_groups<'a>(
        &self,
        files: &'a [DataFile],
        sheet: Option<&'a Sheet>,
        sought: &BTreeSet<(FilePart, NameHash)>,
    ) -> Option<(&'a DataFile, String)> {
        files.iter().filter(|file| file.hash.is_some()).find_map(|file| {
            let record = self.record(self.place_of(file)?);
            let lines = sheet.map_or_else(Lines::default, |sheet| Lines::new(sheet, file));
            record.certain().find_map(|lane| {
                let line = self.line_for(record, lane, &lines).filter(|_| !lane.is_settled());
                let name = line.map(name_hash).or(lane.holder);
                let name = name.filter(|name| sought.contains(&(lane.part, *name)))?;
                let spelt = line.map(String::from).or_else(|| self.spelling(name, file));
                Some((file, spelt.unwrap_or_else(|| "SAMPLE".into())))
            })
        })
    }

    /// Tells the maps whose the reads without a group are, where their file is called after somebody who is withdrawn.
    /// They would otherwise go by that name, though a sheet has given them to another.
    pub(crate) fn complete_rules(&self, rules: &mut BTreeMap<NameHash, FileRule>) {
        for record in self.special.iter().map(|place: &Place| self.record(*place)) {
            let Some(rest) = record.lane(FilePart::Rest) else { continue };
            let is_misnamed = rest.declared.is_some_and(|name| self.is_withdrawn(name));
            let holder = rest.holder.filter(|_| rest.is_settled() && !self.is_withheld(rest));
            let Some(holder) = holder.filter(|_| is_misnamed) else { continue };
            for (part, whose) in
                rules.get_mut(&record.name).into_iter().flat_map(|rule| &mut rule.0)
            {
                if *part == FilePart::Rest {
                    *whose = Whose::Person(self.persons[&holder].id);
                }
            }
        }
    }
}

fn reserved_name(file: &str, name: Option<&str>, otherwise: &str) -> Refusal {
    Refusal::conflict(format!(
        "{file} has reads called {}, as the reads of a withdrawn sample were; if they are that \
         sample's, leave the file out, or give them its withdrawn name in the --sample-sheet; \
         otherwise give them a line of their own there, and if they are to have just that name, {otherwise}",
        name.unwrap_or("by a reserved name")
    ))
}
