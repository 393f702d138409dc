//! What a job reads, and what its sample sheet may say.
//!
//! A sheet overrules the header of a lane that is not settled. It may give a settled person's column a new name, or
//! pool several such columns, which changes nothing in the table. It may not give settled reads to another person,
//! or divide a person's reads.

use super::editor::{Editor, Numbering};
use super::record::{Basis, Detail, FileRecord, Lane, NameHash, Presence};
use super::{Persons, Place};
use sluice_protocol::{
    DataFile, FilePart, FileRule, Header, Lanes, Naming, Refusal, Sheet, Whose, name_hash,
};
use std::cell::{LazyCell, OnceCell};
use std::collections::{BTreeMap, BTreeSet};

/// What a job reads of one data set.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Reading {
    pub lanes: Lanes,
    /// Whether it may leave out some reads of those lanes, which the table cannot tell from the others.
    pub is_partial: bool,
    /// Whether its sheet gives some recorded person's column another name.
    pub renames: bool,
    /// Whether its sheet names reads that no sheet on record has.
    pub names_new_reads: bool,
    /// See [`LabelRules::files`](sluice_protocol::LabelRules::files).
    pub rules: BTreeMap<NameHash, FileRule>,
}

/// What a sheet says of the lanes of one file.
#[derive(Default)]
pub(super) struct Lines<'a> {
    /// What it calls the file, if it names it.
    pub path: Option<&'a str>,
    pub groups: BTreeMap<FilePart, &'a str>,
    pub rest: Option<&'a str>,
    names: OnceCell<BTreeSet<NameHash>>,
    /// Whether the file may have further groups that the sheet names, since its own are not known.
    pub is_incomplete: bool,
    /// The groups that it names, and that have no lanes in such a file.
    pub unknown_groups: Vec<FilePart>,
}

impl<'a> Lines<'a> {
    pub fn new(sheet: &'a Sheet, file: &DataFile) -> Lines<'a> {
        let lines = sheet.lines_for(&file.name);
        let mut groups =
            BTreeMap::from_iter(lines.groups().map(|(id, to)| (FilePart::group(id), to)));
        if lines.has_groups_of_any_file() {
            let parts = file.labels.header.parts(&file.name).into_iter();
            groups.extend(parts.filter_map(|part| Some((part.part, lines.of_group(part.id?)?))));
        }
        let is_incomplete =
            lines.has_groups_of_any_file() && Detail::of(&file.labels.header) < Detail::Groups;
        let rest = lines.of_rest();
        let names = OnceCell::new();
        Lines { path: lines.path, groups, rest, names, is_incomplete, unknown_groups: Vec::new() }
    }

    /// Those that have been matched with their file already.
    pub fn of_names(names: &'a super::Names) -> Lines<'a> {
        let groups = names.iter().filter(|(id, _)| !id.is_empty());
        let groups = groups.map(|(id, name)| (FilePart::group(id), name.as_str())).collect();
        Lines { groups, rest: names.get(&b""[..]).map(String::as_str), ..Lines::default() }
    }

    pub fn name_the_file(&self) -> bool {
        self.rest.is_some() || !self.groups.is_empty()
    }

    /// The name that a job with these lines gives a lane, if that is known.
    fn column_of(&self, lane: &Lane) -> Option<NameHash> {
        let line = self.groups.get(&lane.part).or(self.rest.as_ref());
        line.map(|name| name_hash(name)).or(lane.declared)
    }

    fn gives_reads_to(&self, name: NameHash) -> bool {
        let names = self.groups.values().chain(&self.rest);
        self.names.get_or_init(|| names.map(|name| name_hash(name)).collect()).contains(&name)
    }

    /// Whether they may say something else of a lane's reads than they seem to.
    fn are_vague(&self) -> bool {
        self.is_incomplete || !self.unknown_groups.is_empty()
    }

    fn note_unknown_groups(&mut self, record: &FileRecord) {
        if record.detail == Detail::Groups || self.groups.is_empty() {
            return;
        }
        let known = BTreeSet::from_iter(record.lanes.iter().map(|lane| lane.part));
        self.unknown_groups =
            self.groups.keys().copied().filter(|part| !known.contains(part)).collect();
        if known.len() + self.unknown_groups.len() > Header::MAX_GROUPS {
            self.unknown_groups.clear();
            self.is_incomplete = true;
        }
    }
}

/// A present file, with its record and its lines.
pub(super) struct Named<'a> {
    pub file: &'a DataFile,
    pub place: Place,
    pub lines: Lines<'a>,
}

/// What recording a sheet has done.
pub(crate) struct Recorded {
    /// The withdrawn names that it bears on.
    pub news: BTreeSet<NameHash>,
    /// The lanes that have changed hands.
    pub moved: Lanes,
    /// Whether it gives some settled reads another name than their person's.
    pub has_other_names: bool,
    /// Whether it has contradicted a lane's person without settling the lane.
    pub has_disputed: bool,
}

fn contested_reads(file: &str) -> Refusal {
    Refusal::conflict(format!(
        "this job would leave out reads of {file} as a withdrawn sample's, but the withdrawal did not \
         take them, and a restore has undone a relabel; use the --sample-sheet of that relabel, \
         or if they are that sample's, have the owner run `sluice data relabel` to say so"
    ))
}

/// The new name of each person whose column a sheet renames.
type Renames<'a> = BTreeMap<NameHash, &'a str>;

impl Persons {
    /// What a job reads of these files, which are all that the data set has. A job without a `naming` reads whole
    /// files. It goes over the files only if it has a sheet or chooses samples.
    pub fn reading(&self, files: &[DataFile], naming: Option<&Naming>) -> Result<Reading, Refusal> {
        match naming {
            Some(Naming { sheet, chosen }) => {
                self.reading_by(files, sheet.as_ref(), chosen.as_ref())
            }
            None => Ok(Reading { lanes: self.present_lanes.clone(), ..Reading::default() }),
        }
    }

    /// The same for the parts of a [`Naming`].
    pub(crate) fn reading_by(
        &self,
        files: &[DataFile],
        sheet: Option<&Sheet>,
        chosen: Option<&BTreeSet<NameHash>>,
    ) -> Result<Reading, Refusal> {
        let mut reading = Reading { lanes: self.present_lanes.clone(), ..Reading::default() };
        let mut lines = BTreeMap::new();
        if let Some(sheet) = sheet {
            let named = match chosen {
                Some(_) => self.named_by(sheet, files),
                None => self.newly_named_by(sheet, files.iter()),
            };
            reading.renames = !self.renames_in(&named)?.is_empty();
            let mut records = named.iter().map(|named| self.record(named.place));
            reading.names_new_reads =
                records.any(|record| record.certain().any(|lane| !lane.is_settled()));
            lines.extend(named.into_iter().map(|named| (named.place, named.lines)));
        }
        let places = match chosen {
            Some(_) => BTreeSet::from_iter(self.present.values().copied()),
            None => self.special.iter().chain(lines.keys()).copied().collect(),
        };
        let mut unread = Vec::new();
        for place in places {
            let record = self.record(place);
            let lines = lines.remove(&place).unwrap_or_default();
            self.check_countable(record, &lines, files)?;
            let is_vague = lines.are_vague();
            for lane in &record.lanes {
                let column = lines.column_of(lane);
                let is_chosen = match (chosen, column.filter(|_| !is_vague)) {
                    (Some(chosen), Some(column)) => chosen.contains(&column),
                    _ => true,
                };
                reading.is_partial |= chosen.is_some() && (is_vague || column.is_none());
                if !is_chosen || self.whose(record, lane, &lines) == Whose::Withheld {
                    unread.push(lane.id);
                }
            }
            if self.special.contains(&place) {
                reading.rules.insert(record.name, self.rule(record, &lines));
            }
        }
        reading.lanes = reading.lanes.difference(&Lanes::from_iter(unread));
        Ok(reading)
    }

    /// Those of the lanes `among` which a job has read that it has chosen in these files, if the table can tell by now.
    pub fn chosen_lanes(
        &self,
        files: &[&DataFile],
        naming: &Naming,
        among: &Lanes,
    ) -> Option<Lanes> {
        let chosen = naming.chosen.as_ref()?;
        let mut lanes = Vec::new();
        for file in files {
            let named = naming.sheet.as_ref().and_then(|sheet| self.named(sheet, file));
            let lines = named.map(|named| named.lines).unwrap_or_default();
            for lane in &self.record(self.place_of(file)?).lanes {
                let column = lines.column_of(lane).filter(|_| !lines.are_vague())?;
                let is_read = chosen.contains(&column) && lane.ids().any(|id| among.contains(id));
                lanes.extend(is_read.then_some(lane.id));
            }
        }
        Some(lanes.into_iter().collect())
    }

    /// The rules of a job that has no sheet, or whose sheet the table has recorded.
    pub fn rules(&self) -> BTreeMap<NameHash, FileRule> {
        let special = self.special.iter().map(|place| self.record(*place));
        special.map(|record| (record.name, self.rule(record, &Lines::default()))).collect()
    }

    fn rule(&self, record: &FileRecord, lines: &Lines<'_>) -> FileRule {
        let withheld = lines.unknown_groups.iter().copied();
        let withheld = withheld.filter(|part| self.is_withdrawn(name_hash(lines.groups[part])));
        let mut rule = Vec::from_iter(withheld.map(|part| (part, Whose::Withheld)));
        rule.extend(record.lanes.iter().map(|lane| (lane.part, self.whose(record, lane, lines))));
        FileRule(rule)
    }

    fn whose(&self, record: &FileRecord, lane: &Lane, lines: &Lines<'_>) -> Whose {
        let is_open = !lane.is_settled();
        // The lines may be for some of its reads.
        let is_divided = is_open && !lines.unknown_groups.is_empty() && lines.rest.is_none();
        match self.line_for(record, lane, lines).filter(|_| is_open).map(name_hash) {
            _ if is_divided || is_open && lines.is_incomplete => Whose::Unrecorded,
            Some(given) if Some(given) != lane.holder => match self.is_withdrawn(given) {
                true if lines.unknown_groups.is_empty() => Whose::Withheld,
                _ => Whose::Unrecorded,
            },
            _ if self.is_withheld(lane) => Whose::Withheld,
            _ => self.counted_as(lane),
        }
    }

    /// The name that a sheet means for a lane. The line for a whole file is not meant for the reads of a withdrawn
    /// person who shares it and has no line, since a sheet need not keep that person's lines.
    pub(super) fn line_for<'a>(
        &self,
        record: &FileRecord,
        lane: &Lane,
        lines: &Lines<'a>,
    ) -> Option<&'a str> {
        let is_passed_over = self.is_withheld(lane)
            && record.is_shared()
            && !lane.holder.is_some_and(|holder| lines.gives_reads_to(holder));
        lines.groups.get(&lane.part).copied().or(lines.rest.filter(|_| !is_passed_over))
    }

    /// Refuses a job that might count a withdrawn person under another's name, or leave another out in that person's place.
    fn check_countable(
        &self,
        record: &FileRecord,
        lines: &Lines<'_>,
        files: &[DataFile],
    ) -> Result<(), Refusal> {
        let is_open = |lane: &Lane| {
            matches!(lane.basis, Basis::Suspect(name) if self.is_withdrawn(name) && !lines.gives_reads_to(name))
                && !lines.groups.contains_key(&lane.part)
        };
        let is_unnamed = |lane: &Lane| {
            matches!(lane.part, FilePart::Group(_))
                && lane.holder.is_none()
                && self.line_for(record, lane, lines).is_none()
        };
        // Leaving it out by its header could lose another person without a word.
        let may_be_swapped = |lane: &Lane| {
            matches!(lane.basis, Basis::Disputed(_))
                && self.is_withheld(lane)
                && self.line_for(record, lane, lines).is_none()
                && lane.holder.is_some_and(|name| self.was_misnamed(name))
        };
        let is_contested = |lane: &Lane| {
            let given = self.line_for(record, lane, lines).map(name_hash);
            lane.is_contested()
                && !lines.is_incomplete
                && given.or(lane.holder).is_some_and(|name| self.is_withdrawn(name))
        };
        if record.lanes.iter().any(is_contested) {
            let file = files.iter().find(|file| name_hash(&file.name) == record.name);
            return Err(contested_reads(file.map_or("a file", |file| &file.name)));
        }
        let why = if record.lanes.iter().any(is_open) {
            "has a read group that may have been a withdrawn sample's in an earlier file"
        } else if !record.unplaced.iter().all(|name| lines.gives_reads_to(*name)) {
            "has a sample that an earlier release has withdrawn without recording its read groups"
        } else if record.has_withdrawn() && record.certain().any(is_unnamed) {
            "has a sample that an earlier release has withdrawn by a sheet, whose other names it did not keep"
        } else if record.certain().any(may_be_swapped) {
            "has the name of a withdrawn sample that a sheet has found under another name"
        } else {
            return Ok(());
        };
        let file = files.iter().find(|file| name_hash(&file.name) == record.name);
        Err(Refusal::invalid(format!(
            "{} {why}, so this job cannot tell which reads are withdrawn; the owner settles that \
             with `sluice data relabel`, or with a night, by a --sample-sheet that has a line for \
             each of its read groups; if its header is right, `sluice data relabel --headers` will do",
            file.map_or("a file", |file| &file.name)
        )))
    }

    /// Refuses a sheet that gives any of these withdrawn persons reads that are not on record as theirs.
    pub(crate) fn check_contested_lines(
        &self,
        files: &[DataFile],
        sheet: Option<&Sheet>,
        names: &BTreeSet<NameHash>,
    ) -> Result<(), Refusal> {
        let Some(sheet) = sheet.filter(|_| !names.is_empty()) else { return Ok(()) };
        for Named { file, place, lines } in self.named_by(sheet, files) {
            let record = self.record(place);
            let is_contested = |lane: &Lane| {
                let given = self.line_for(record, lane, &lines).map(name_hash);
                !lane.is_settled()
                    && given.is_some_and(|name| names.contains(&name) && self.is_withdrawn(name))
            };
            if !lines.are_vague() && record.certain().any(is_contested) {
                return Err(contested_reads(&file.name));
            }
        }
        Ok(())
    }

    /// Whether a header has another name for some of the reads that are withdrawn as this person's.
    fn was_misnamed(&self, name: NameHash) -> bool {
        let records = self.with_withdrawn.iter().map(|place| self.record(*place));
        let mut lanes = records.flat_map(FileRecord::withdrawn).filter(|lane| lane.is_certain());
        lanes.any(|lane| lane.holder == Some(name) && lane.declared.is_some_and(|own| own != name))
    }

    /// Those of some files of which a sheet says anything, or may.
    pub(super) fn named_by<'a>(
        &self,
        sheet: &'a Sheet,
        files: impl IntoIterator<Item = &'a DataFile>,
    ) -> Vec<Named<'a>> {
        files.into_iter().filter_map(|file| self.named(sheet, file)).collect()
    }

    /// The same without those of which it only [repeats the record](Self::is_repeated), unless it renames a column. A night's
    /// sheet mostly does.
    pub(super) fn newly_named_by<'a>(
        &self,
        sheet: &'a Sheet,
        files: impl Iterator<Item = &'a DataFile> + Clone,
    ) -> Vec<Named<'a>> {
        let named = files.clone().filter_map(|file| self.named(sheet, file));
        let news = Vec::from_iter(named.filter(|named| !self.is_repeated(named)));
        match self.renames_in(&news) {
            Ok(renames) if renames.is_empty() => news,
            _ => self.named_by(sheet, files),
        }
    }

    /// Whether all of a present file's lanes are settled as those of the very persons whom its lines name, and no withdrawal bears
    /// on it. A job then reads all of it, and there is nothing to record.
    fn is_repeated(&self, Named { place, lines, .. }: &Named<'_>) -> bool {
        let record = self.record(*place);
        let mut last_name = None;
        let is_as_recorded = |lane: &Lane| {
            let Some(holder) = lane.holder.filter(|_| lane.is_settled()) else { return false };
            if last_name.is_none_or(|(last, _)| last != holder) {
                last_name = self.name_of(holder).map(|name| (holder, name));
            }
            let is_named_so = |(_, name)| match self.line_for(record, lane, lines) {
                Some(given) => given == name,
                None => !lane.is_certain(),
            };
            last_name.is_some_and(is_named_so)
                && !self.is_withheld(lane)
                && lane.came_withheld.is_none()
        };
        record.is_present
            && !lines.are_vague()
            && !self.special.contains(place)
            && record.lanes.iter().all(is_as_recorded)
    }

    fn named<'a>(&self, sheet: &'a Sheet, file: &'a DataFile) -> Option<Named<'a>> {
        let mut lines = Lines::new(sheet, file);
        if !lines.name_the_file() && !lines.is_incomplete {
            return None;
        }
        let place = self.place_of(file)?;
        lines.note_unknown_groups(self.record(place));
        Some(Named { file, place, lines })
    }

    /// Each lane with a column in the files that a sheet names, after its file and before the name that it gets.
    fn statements<'a: 'b, 'b>(
        &'b self,
        named: &'b [Named<'a>],
    ) -> impl Iterator<Item = (&'a DataFile, &'b Lane, &'a str)> {
        let clear = named.iter().filter(|named| !named.lines.are_vague());
        clear.flat_map(move |Named { file, place, lines }| {
            let columns = self.columns_by(file, self.record(*place), lines);
            columns.map(|(lane, given)| (*file, lane, given))
        })
    }

    /// The name that each lane of a file gets by these lines. A read group without a line goes by its header, which
    /// can divide a person as well as a line can. So can a line that is only for the reads without a group.
    fn columns_by<'a: 'b, 'b>(
        &'b self,
        file: &'a DataFile,
        record: &'b FileRecord,
        lines: &'b Lines<'a>,
    ) -> impl Iterator<Item = (&'b Lane, &'a str)> {
        let declared = LazyCell::new(|| {
            let parts = file.labels.header.parts(&file.name).into_iter();
            BTreeMap::from_iter(parts.filter_map(|part| Some((part.part, part.sample?))))
        });
        let grouped = record.certain().filter_map(move |lane| {
            let by_header =
                || declared.get(&lane.part).copied().filter(|_| !self.is_withheld(lane));
            Some((lane, self.line_for(record, lane, lines).or_else(by_header)?))
        });
        let is_named_alone = |lane: &&Lane| {
            lane.reads == Presence::Presumed
                && lane.is_settled()
                && !self.is_withheld(lane)
                && lane.holder.is_some_and(|holder| self.has_column(holder))
                && record.certain().all(|other| lines.groups.contains_key(&other.part))
        };
        grouped.chain(record.lane(FilePart::Rest).filter(is_named_alone).zip(lines.rest))
    }

    /// Refuses a sheet that leaves a file to its header, though an earlier sheet has overruled that.
    pub fn check_unnamed_files(&self, sheet: &Sheet, files: &[DataFile]) -> Result<(), Refusal> {
        let is_overruled = |lane: &&Lane| {
            lane.is_settled() && !self.is_withheld(lane) && lane.holder != lane.declared
        };
        // Most files have a line for all of their reads, which tells without their records.
        let doubtful = files.iter().filter(|file| sheet.lines_for(&file.name).of_rest().is_none());
        for file in doubtful.filter(|file| self.named(sheet, file).is_none()) {
            let lanes = self.place_of(file).into_iter().flat_map(|at| self.record(at).certain());
            if let Some(holder) = lanes.filter(is_overruled).find_map(|lane| lane.holder) {
                return Err(Refusal::conflict(format!(
                    "the sample sheet has no line for {}, whose reads are recorded as {}'s in spite \
                     of its header; keep that line, or have the owner run `sluice data relabel` first",
                    file.name,
                    self.name_of(holder).unwrap_or("another sample")
                )));
            }
        }
        Ok(())
    }

    /// Refuses a sheet that does more to settled reads than rename or pool their columns.
    fn renames_in<'a>(&self, named: &[Named<'a>]) -> Result<Renames<'a>, Refusal> {
        let mut renames = Renames::new();
        for (file, lane, given) in self.statements(named).filter(|(_, lane, _)| lane.is_settled()) {
            let name = name_hash(given);
            let Some(holder) = lane.holder.filter(|holder| *holder != name) else { continue };
            if self.is_withdrawn(name) || self.has_column(name) {
                return Err(self.reassignment(file, holder, given));
            } else if !self.is_withdrawn(holder) {
                renames.entry(holder).or_insert(given);
            }
        }
        for (file, lane, given) in self.statements(named).take_while(|_| !renames.is_empty()) {
            let person = lane.holder.filter(|_| lane.is_settled()).unwrap_or(name_hash(given));
            if let Some(column) = renames.get(&person).filter(|column| **column != given) {
                let other = if name_hash(given) == person { column } else { given };
                let is_moved = |(_, lane, to): &(_, &Lane, &str)| {
                    lane.is_settled() && lane.holder == Some(person) && *to == other
                };
                let moved = self.statements(named).find(is_moved).map_or(file, |(file, ..)| file);
                return Err(self.reassignment(moved, person, other));
            }
        }
        Ok(renames)
    }

    fn reassignment(&self, file: &DataFile, holder: NameHash, given: &str) -> Refusal {
        let file = &file.name;
        Refusal::conflict(match self.is_withdrawn(holder) {
            true => format!(
                "the sample sheet gives {given} reads of {file} that are a withdrawn sample's; take \
                 that line out, or have the owner readmit that sample and run `sluice data relabel`"
            ),
            false => format!(
                "the sample sheet gives {given} reads of {file} that are recorded as {}'s; if the \
                 sheet is right, have the owner run `sluice data relabel NAME --sample-sheet FILE` \
                 with it first; if either name is a pool, relabel with a sheet that names each \
                 person instead",
                self.name_of(holder).unwrap_or("another sample")
            ),
        })
    }

    pub(super) fn name_of(&self, person: NameHash) -> Option<&str> {
        self.persons.get(&person)?.name.as_deref()
    }

    /// Records the sheet with which the owner has counted these files. If that job was no more than a trial on a part
    /// of the data set, it only puts the headers that it contradicts in doubt. Returns the withdrawn names that this
    /// bears on.
    pub fn record_sheet(
        &mut self,
        sheet: &Sheet,
        files: &[&DataFile],
        is_trial: bool,
        numbering: &mut Numbering,
    ) -> BTreeSet<NameHash> {
        self.take_sheet(sheet, files, is_trial, numbering).news
    }

    /// The same, with what that means for the names of jobs.
    pub(crate) fn take_sheet(
        &mut self,
        sheet: &Sheet,
        files: &[&DataFile],
        is_trial: bool,
        numbering: &mut Numbering,
    ) -> Recorded {
        let named = self.newly_named_by(sheet, files.iter().copied());
        // Another sheet may have been recorded since the job was accepted.
        let renames = self.renames_in(&named);
        let is_trial = is_trial || renames.is_err();
        let has_other_names = !renames.as_ref().is_ok_and(Renames::is_empty);
        let mut moved = Vec::new();
        let mut has_disputed = false;
        let renames = renames.unwrap_or_default();
        let renamed = BTreeSet::from_iter(renames.values().copied());
        let is_first = !is_trial && self.awaits_first_sheet();
        self.has_sheet |= !is_trial;
        self.revision += 1;
        let mut editor = Editor::new(self, numbering);
        for Named { file, place, lines } in &named {
            editor.spell_all(file, lines);
            let is_vague = lines.is_incomplete || !editor.divide(*place, lines, is_trial);
            let record = editor.table.record(*place);
            let verdict = |lane: &Lane| {
                let given = editor.table.line_for(record, lane, lines);
                let name = given.map(name_hash).or(lane.holder);
                let is_old_column =
                    |given| renames.get(&lane.holder?).map(|column| *column == given);
                let disputed = |said| {
                    (
                        lane.holder,
                        if lane.is_suspect() || lane.is_contested() {
                            lane.basis
                        } else {
                            Basis::Disputed(said)
                        },
                    )
                };
                match given {
                    _ if lane.is_settled() => (lane.holder, lane.basis),
                    _ if is_vague || name.is_none() => disputed(None),
                    _ if is_trial && name == lane.holder => (lane.holder, lane.basis),
                    _ if is_trial => disputed(name),
                    Some(given) if is_old_column(given) == Some(true) => {
                        (lane.holder, Basis::Settled)
                    }
                    // A renamed column may be a pool, so it does not say whose the new reads are.
                    Some(given) if renamed.contains(given) => disputed(name),
                    _ => (name, Basis::Settled),
                }
            };
            let verdicts = Vec::from_iter(record.lanes.iter().map(verdict));
            editor.change(*place, |record, _| {
                for (lane, (holder, basis)) in record.lanes.iter_mut().zip(verdicts) {
                    if lane.holder != holder {
                        moved.extend(lane.ids());
                    }
                    has_disputed |=
                        basis != lane.basis && matches!(basis, Basis::Disputed(Some(_)));
                    lane.holder = holder;
                    lane.basis = basis;
                }
                record.place_the_unplaced();
            });
        }
        if is_first {
            editor.rename_former_files();
        }
        Recorded {
            news: editor.finish(),
            moved: Lanes::from_iter(moved),
            has_other_names,
            has_disputed,
        }
    }

    pub fn awaits_first_sheet(&self) -> bool {
        let mut lanes = self.records.iter().flat_map(FileRecord::certain);
        lanes.all(|lane| lane.is_withdrawn || !lane.is_settled())
    }

    /// Whether recording a sheet would give any of these persons a lane, or take one.
    pub fn would_change(
        &self,
        sheet: &Sheet,
        files: &[&DataFile],
        names: &BTreeSet<NameHash>,
    ) -> bool {
        self.named_by(sheet, files.iter().copied()).iter().any(|Named { place, lines, .. }| {
            let record = self.record(*place);
            let is_vague = lines.are_vague();
            record.filled().filter(|lane| !lane.is_settled()).any(|lane| {
                let given = self.line_for(record, lane, lines).map(name_hash).or(lane.holder);
                let is_concerned =
                    [given, lane.holder].iter().flatten().any(|name| names.contains(name));
                is_vague || given != lane.holder && is_concerned
            })
        })
    }
}

impl<'a> Editor<'a> {
    pub(super) fn spell_all(&mut self, file: &'a DataFile, lines: &Lines<'a>) {
        let declared =
            file.labels.header.parts(&file.name).into_iter().filter_map(|part| part.sample);
        for name in lines.groups.values().chain(&lines.rest).copied().chain(declared) {
            self.spell(name);
        }
    }

    /// Follows a first sheet, which cannot name the files that have left. If it has given all of a person's present
    /// reads one name that nobody had, that is the same person, and the former files stay that person's.
    pub(super) fn rename_former_files(&mut self) {
        let table = &*self.table;
        let present = table.records.iter().filter(|record| record.is_present);
        let mut given = BTreeMap::<_, BTreeSet<_>>::new();
        let mut in_use = BTreeSet::new();
        for lane in present.flat_map(FileRecord::certain) {
            given.entry(lane.declared).or_default().insert(lane.holder);
            in_use.insert(lane.holder);
        }
        let new_name = |lane: &Lane| {
            let is_open = lane.is_certain() && !lane.is_settled() && !table.is_withheld(lane);
            let old = lane.holder.filter(|_| is_open && lane.holder == lane.declared)?;
            let names = given.get(&Some(old)).filter(|names| names.len() == 1)?;
            let new = (*names.first()?)?;
            // Until the editor finishes, the persons are those of before the sheet.
            let is_fresh = !table.has_column(new) && !table.is_withdrawn(new);
            (is_fresh && !in_use.contains(&Some(old))).then_some(new)
        };
        let former = table.places().filter(|(_, record)| !record.is_present);
        let renamed = former
            .map(|(place, record)| (place, Vec::from_iter(record.lanes.iter().map(new_name))));
        for (place, names) in Vec::from_iter(renamed) {
            self.change(place, |record, _| {
                for (lane, name) in record.lanes.iter_mut().zip(names) {
                    if name.is_some() {
                        lane.holder = name;
                        lane.basis = Basis::Disputed(name);
                    }
                }
            });
        }
    }

    /// Gives lanes to the groups that a sheet names. Returns whether each has one then. A group gets none if it
    /// may be among settled reads, which the lane would take from their person.
    fn divide(&mut self, place: Place, lines: &Lines<'_>, is_trial: bool) -> bool {
        let record = self.table.record(place);
        let parts = &lines.unknown_groups;
        let is_settled =
            |lane: &Lane| lane.is_settled() && !matches!(lane.part, FilePart::Group(_));
        if parts.is_empty() {
            return true;
        } else if is_trial || record.certain().any(is_settled) {
            return false;
        }
        self.change(place, |record, numbering| record.split_off(parts, || numbering.lane()));
        true
    }
}

impl FileRecord {
    /// Withdraws the lanes that have turned out to be those of an [unplaced](FileRecord::unplaced) person.
    pub(super) fn place_the_unplaced(&mut self) {
        for name in self.unplaced.clone() {
            let is_theirs = |lane: &Lane| lane.is_settled() && lane.holder == Some(name);
            let is_divided = self.certain().any(is_theirs);
            // Once their own groups are named, the header's name for them may be on another's reads.
            let is_stale = |lane: &Lane| {
                is_divided && lane.part == FilePart::Sample(name) && !lane.is_certain()
            };
            for lane in self.lanes.iter_mut().filter(|lane| is_theirs(lane) && !is_stale(lane)) {
                lane.withdraw_as(name);
                // The file has had this mark all along.
                lane.mark = name;
                self.unplaced.retain(|other| *other != name);
            }
        }
    }
}
