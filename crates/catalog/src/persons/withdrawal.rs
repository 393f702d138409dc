//! Withdraws persons, and readmits them.
//!
//! A withdrawal takes the lanes that the table gives to a name. It is refused while the table may be wrong about that
//! name, since it drops files for good. Its user can then settle the table, or confirm that it is right.

use super::editor::{Editor, Numbering};
use super::record::{Basis, FileRecord, Lane, NameHash, Presence};
use super::{Persons, Place};
use serde::{Deserialize, Serialize};
use sluice_protocol::{DataFile, FilePart, LaneId, Lanes, Preview, Refusal, Withdraw, name_hash};
use std::collections::{BTreeMap, BTreeSet};

/// Their hashes go to every worker with each job.
const MAX_WITHDRAWN: usize = 50_000;

/// What a withdrawal does to the table in which it was planned.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ruling {
    names: BTreeSet<NameHash>,
    /// The lanes of each file that it concerns, as they are afterwards.
    lanes: BTreeMap<Place, Vec<Lane>>,
}

impl Ruling {
    /// The names that it withdraws, perhaps again.
    pub fn names(&self) -> &BTreeSet<NameHash> {
        &self.names
    }
}

/// What a withdrawal does to the parts of one file that have counted so far.
#[derive(Debug, Default)]
pub struct Parting {
    pub leaving: Vec<FilePart>,
    /// Only those that are certain to have a column.
    pub staying: Vec<FilePart>,
}

/// The withdrawn reads of one file that have no mark yet.
pub(crate) struct Marking {
    pub persons: BTreeSet<NameHash>,
    /// Their lanes, also by the numbers that they had together with others before a split.
    pub leaving: Lanes,
    /// The lanes that are not withdrawn.
    pub staying: Lanes,
}

/// A withdrawal that is being planned.
struct Leaving<'a> {
    table: &'a Persons,
    request: &'a Withdraw,
    names: BTreeMap<NameHash, &'a str>,
    /// Those of them that nobody is known to have, but that a sheet has replaced in some header.
    replaced: BTreeSet<NameHash>,
    /// The names in headers that a sheet has found on somebody else's reads. Those of withdrawn reads are [reserved](super::reserved) instead.
    overruled: BTreeSet<NameHash>,
    files: BTreeMap<Place, &'a DataFile>,
}

impl Persons {
    /// Works out a withdrawal from these files, which are all that the data set has. It can be made once the
    /// preview has no [unread](Preview::unread) files.
    pub fn plan_withdrawal(
        &self,
        files: &[DataFile],
        request: &Withdraw,
    ) -> Result<(Ruling, Preview), Refusal> {
        let names = request.labels.iter().map(|label| (name_hash(label), label.as_str()));
        let names = BTreeMap::from_iter(names);
        let new = names.keys().filter(|name| !self.is_withdrawn(**name));
        self.check_room_to_withdraw(new.count())?;
        let replaced = self.replaced_names(|name| names.contains_key(&name));
        let placed = files.iter().filter_map(|file| Some((self.place_of(file)?, file)));
        let overruled = self.overruled_names();
        let leaving =
            Leaving { table: self, request, names, replaced, overruled, files: placed.collect() };
        if !request.is_confirmed {
            leaving.check_files_are_known()?;
            leaving.check_names_are_plain()?;
        }
        Ok(leaving.plan())
    }

    pub(super) fn check_room_to_withdraw(&self, names: usize) -> Result<(), Refusal> {
        if self.withdrawn.len() + names > MAX_WITHDRAWN {
            return Err(Refusal::too_large(format!(
                "{MAX_WITHDRAWN} samples at most can be withdrawn from a data set; make a new one"
            )));
        }
        Ok(())
    }

    /// Those of some names that a sheet has replaced in a header, and that nobody is known to have. A file that has
    /// left in doubt shows nothing, since the sheet might have replaced the name there too.
    fn replaced_names(&self, is_meant: impl Fn(NameHash) -> bool) -> BTreeSet<NameHash> {
        let lanes = self.records.iter().flat_map(FileRecord::certain);
        let declared =
            lanes.filter(|lane| lane.holder != lane.declared).flat_map(|lane| lane.declared);
        let mut replaced = BTreeSet::from_iter(
            declared.filter(|name| is_meant(*name) && !self.is_withdrawn(*name)),
        );
        let known = self.records.iter().filter(|record| !self.has_left_in_doubt(record));
        for holder in known.flat_map(FileRecord::certain).filter_map(|lane| lane.holder) {
            replaced.remove(&holder);
        }
        replaced
    }

    fn overruled_names(&self) -> BTreeSet<NameHash> {
        let lanes = self.records.iter().flat_map(FileRecord::certain);
        let counted = lanes.filter(|lane| !self.is_withheld(lane));
        let overruled = counted.filter(|lane| lane.is_settled() && lane.holder != lane.declared);
        overruled.filter_map(|lane| lane.declared).collect()
    }

    /// Whose each part of a file is that is certain to have a column.
    pub fn holders_in(
        &self,
        file: &DataFile,
    ) -> impl Iterator<Item = (FilePart, Option<NameHash>)> {
        self.lanes_in(file).filter(|lane| lane.is_certain()).map(|lane| (lane.part, lane.holder))
    }

    /// Whether the reads that have one name in some present file's header may be different persons'.
    pub fn has_split_files(&self) -> bool {
        self.special.iter().any(|place| self.record(*place).is_split())
    }

    /// Whose each such part is, if the file has several persons' reads and all of them are settled.
    pub fn settled_sharers(
        &self,
        file: &DataFile,
    ) -> Option<impl Iterator<Item = (FilePart, Option<NameHash>)>> {
        let record = self.record(self.place_of(file)?);
        (record.is_shared() && record.certain().all(Lane::is_settled))
            .then(|| record.certain().map(|lane| (lane.part, lane.holder)))
    }

    /// How a withdrawal that has been planned divides one of the data set's files.
    pub fn parting(&self, ruling: &Ruling, file: &DataFile) -> Parting {
        let mut parting = Parting::default();
        let after = self.place_of(file).and_then(|place| ruling.lanes.get(&place));
        let lanes = || after.into_iter().flatten();
        // Reads without a group are stored with those of a sample that is called as the file is.
        let has_namesake = |rest: &Lane| {
            let mut parted =
                lanes().filter(|lane| lane.is_certain() && lane.is_withdrawn != rest.is_withdrawn);
            (rest.is_withdrawn || rest.is_settled())
                && parted.any(|lane| lane.declared == rest.declared)
        };
        for (before, after) in self.lanes_in(file).zip(lanes()) {
            if before.is_withdrawn || !after.is_certain() && !has_namesake(after) {
                continue;
            }
            match after.is_withdrawn {
                true => parting.leaving.push(after.part),
                false => parting.staying.push(after.part),
            }
        }
        parting
    }

    /// Makes a withdrawal. Returns the withdrawn names that this bears on.
    pub fn withdraw(&mut self, ruling: &Ruling, numbering: &mut Numbering) -> BTreeSet<NameHash> {
        let mut editor = Editor::new(self, numbering);
        ruling.names.iter().for_each(|name| editor.set_withdrawn(*name, true));
        for (place, lanes) in &ruling.lanes {
            editor.change(*place, |record, _| {
                record.lanes.clone_from(lanes);
                record.is_spared = false;
                record.place_the_unplaced();
            });
        }
        editor.finish()
    }

    /// Counts withdrawn persons again. Returns the withdrawn names that this bears on, and theirs.
    pub fn readmit(
        &mut self,
        names: &BTreeSet<String>,
        numbering: &mut Numbering,
    ) -> BTreeSet<NameHash> {
        let mut editor = Editor::new(self, numbering);
        let names = BTreeSet::from_iter(names.iter().map(|name| editor.spell(name)));
        Persons::take_back(editor, &names)
    }

    /// The same for names of which only the hashes are known. The headers of these files may spell them.
    pub(crate) fn readmit_as_told(
        &mut self,
        names: &BTreeSet<NameHash>,
        files: &[DataFile],
        numbering: &mut Numbering,
    ) {
        let mut editor = Editor::new(self, numbering);
        for part in files.iter().flat_map(|file| file.labels.header.parts(&file.name)) {
            if let Some(sample) = part.sample.filter(|name| names.contains(&name_hash(name))) {
                editor.spell(sample);
            }
        }
        Persons::take_back(editor, names);
    }

    fn take_back(mut editor: Editor<'_>, names: &BTreeSet<NameHash>) -> BTreeSet<NameHash> {
        let has_sheet = editor.table.has_sheet;
        names.iter().for_each(|name| editor.set_withdrawn(*name, false));
        for place in &editor.table.with_withdrawn | &editor.table.special {
            editor.change(place, |record, _| {
                for lane in &mut record.lanes {
                    if matches!(lane.basis, Basis::Suspect(name) if names.contains(&name))
                        || lane.is_contested()
                            && lane.holder.is_some_and(|name| names.contains(&name))
                    {
                        lane.basis = Basis::Disputed(None);
                    }
                }
                record.unplaced.retain(|name| !names.contains(name));
                let is_back =
                    |lane: &&mut Lane| lane.holder.is_some_and(|name| names.contains(&name));
                for lane in record.lanes.iter_mut().filter(is_back).filter(|lane| lane.is_withdrawn)
                {
                    lane.readmit(has_sheet);
                }
            });
        }
        editor.finish()
    }

    /// The lanes that have been withheld ever since they came, each after its file.
    fn late_lanes(&self) -> impl Iterator<Item = (Place, &Lane)> {
        let places = self.special.union(&self.with_withdrawn).copied();
        let lanes =
            places.flat_map(|place| self.record(place).lanes.iter().map(move |lane| (place, lane)));
        lanes.filter(|(_, lane)| lane.came_withheld.is_some())
    }

    pub fn has_late_lanes(&self) -> bool {
        self.late_lanes().next().is_some()
    }

    pub fn has_late_lanes_among(&self, lanes: &Lanes) -> bool {
        self.late_lanes().any(|(_, lane)| lanes.contains(lane.id))
    }

    /// Notes that some of those lanes may have been counted after all. Each is given to the test with its person.
    /// Withdrawing one must then mark its file.
    pub fn note_counted(
        &mut self,
        is_counted: impl Fn(LaneId, NameHash) -> bool,
        numbering: &mut Numbering,
    ) -> BTreeSet<NameHash> {
        let places = BTreeSet::from_iter(self.late_lanes().map(|(place, _)| place));
        let mut editor = Editor::new(self, numbering);
        for place in places {
            editor.change(place, |record, _| {
                for lane in &mut record.lanes {
                    lane.came_withheld.take_if(|name| is_counted(lane.id, *name));
                }
            });
        }
        editor.finish()
    }

    /// What a file that others share is about to be marked for, unless it loses a mark too.
    pub(crate) fn marking(&self, file: &DataFile) -> Option<Marking> {
        let record = self.record(self.place_of(file)?);
        let (marks, had) = (record.marks(), &file.labels.withdrawn);
        let new =
            || record.withdrawn().filter(|lane| !lane.needs_no_mark() && !had.contains(&lane.mark));
        let only_gains = record.unplaced.is_empty() && had.iter().all(|mark| marks.contains(mark));
        (only_gains && !record.is_barred()).then(|| Marking {
            persons: new().filter_map(|lane| lane.holder).collect(),
            leaving: new().flat_map(Lane::ids).collect(),
            staying: record.lanes.iter().filter(|it| !it.is_withdrawn).map(|it| it.id).collect(),
        })
    }

    /// Notes that no store has any of these withdrawn lanes, which therefore need no marks.
    pub(crate) fn note_uncounted(&mut self, lanes: &Lanes, numbering: &mut Numbering) {
        let is_meant = |lane: &Lane| lanes.contains(lane.id);
        let places = self.with_withdrawn.iter().copied();
        let places =
            Vec::from_iter(places.filter(|place| self.record(*place).withdrawn().any(is_meant)));
        let mut editor = Editor::new(self, numbering);
        for place in places {
            editor.change(place, |record, _| {
                let meant = record.lanes.iter_mut().filter(|lane| is_meant(lane));
                meant.for_each(|lane| lane.came_withheld = lane.holder);
            });
        }
        editor.finish();
    }

    /// The lanes of each of these persons who has any.
    pub fn lanes_of(&self, names: &BTreeSet<NameHash>) -> BTreeMap<NameHash, Held> {
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for record in &self.records {
            for lane in record.filled() {
                if let Some(holder) = lane.holder.filter(|holder| names.contains(holder)) {
                    found.entry(holder).or_default().push((record, lane));
                }
            }
        }
        let mut by_header = BTreeMap::<_, Vec<_>>::new();
        let mut by_trial = BTreeMap::<_, Vec<_>>::new();
        for record in self.records.iter().filter(|record| self.has_left_in_doubt(record)) {
            for lane in record.certain().filter(|lane| !lane.is_settled()) {
                if let Some(declared) = lane.declared {
                    by_header.entry(declared).or_default().extend(lane.ids());
                }
                if let Basis::Disputed(Some(said)) = lane.basis {
                    by_trial.entry(said).or_default().extend(lane.ids());
                }
            }
        }
        let tied = self.tied_lanes(names);
        let held = |name: NameHash, mut lanes: Vec<(&FileRecord, &Lane)>| {
            // Who is withdrawn does not get a lane by a header alone, before a withdrawal has seen it.
            lanes.retain(|(_, lane)| {
                lane.is_withdrawn || !self.is_withheld(lane) || lane.is_settled()
            });
            let certain = || lanes.iter().map(|(_, lane)| lane).filter(|lane| lane.is_certain());
            let alike = lanes.iter().filter_map(|(_, lane)| by_header.get(&lane.declared?));
            Held {
                doubtful: alike
                    .chain(by_trial.get(&name))
                    .chain(tied.get(&name))
                    .flatten()
                    .copied()
                    .collect(),
                own: certain().map(|lane| lane.id).collect(),
                undivided: certain().flat_map(|lane| lane.within.iter().copied()).collect(),
                presumed: lanes
                    .iter()
                    .filter(|(_, lane)| !lane.is_certain())
                    .flat_map(|(_, lane)| lane.ids())
                    .collect(),
                contents: lanes.iter().filter_map(|(record, _)| record.content).collect(),
            }
        };
        found.into_iter().map(|(name, lanes)| (name, held(name, lanes))).collect()
    }

    /// All lanes of the files that have some of these lanes, and whose reads are all withdrawn.
    pub fn lanes_of_barred_files_with(&self, lanes: &Lanes) -> Lanes {
        let records = self.with_withdrawn.iter().map(|place| self.record(*place));
        records
            .filter(|record| record.is_barred())
            .filter(|record| record.withdrawn().any(|lane| lanes.contains(lane.id)))
            .flat_map(|record| record.lanes.iter().flat_map(Lane::ids))
            .collect()
    }

    /// Whether it has ever had a file with one of these contents, or may have.
    pub fn may_have_had(&self, contents: &BTreeSet<sluice_protocol::ContentHash>) -> bool {
        self.by_content.len() < self.records.len()
            || contents.iter().any(|content| self.places_of_content(*content).next().is_some())
    }

    /// Whether a present file is all withdrawn, and should have been dropped.
    pub(crate) fn has_barred_file(&self) -> bool {
        let mut present =
            self.special.intersection(&self.with_withdrawn).map(|it| self.record(*it));
        present.any(|record| record.is_barred() && !record.is_spared)
    }

    /// Those of these files that are all withdrawn, and those that have other marks than their lanes call for.
    pub fn out_of_step<'a>(&self, files: &'a [DataFile]) -> (Vec<&'a DataFile>, Vec<&'a DataFile>) {
        let mut barred = Vec::new();
        let mut mismarked = Vec::new();
        for file in files {
            let Some(record) = self.place_of(file).map(|place| self.record(place)) else {
                continue;
            };
            if record.is_barred() && !record.is_spared {
                barred.push(file);
            }
            if record.marks() != file.labels.withdrawn {
                mismarked.push(file);
            }
        }
        (barred, mismarked)
    }

    /// Whether a file may be somebody else's than the table says.
    pub(super) fn is_in_doubt(&self, record: &FileRecord) -> bool {
        let is_open = |lane: &Lane| match lane.basis {
            Basis::Header => self.has_sheet || lane.holder.is_none(),
            Basis::Disputed(_) | Basis::Suspect(_) | Basis::Contested(()) => true,
            Basis::Settled => false,
        };
        record.certain().any(is_open) || !record.unplaced.is_empty()
    }

    /// Whether no sheet or relabel can settle a file any more.
    fn has_left_in_doubt(&self, record: &FileRecord) -> bool {
        !record.is_present && self.is_in_doubt(record)
    }

    pub(super) fn has_column(&self, name: NameHash) -> bool {
        self.persons.get(&name).is_some_and(|person| person.certain_lanes > 0)
    }
}

/// One person's lanes.
#[derive(Debug, Default)]
pub struct Held {
    pub own: Lanes,
    /// The lanes that those were split from, which may have had others' reads too.
    pub undivided: Lanes,
    /// The lanes that are theirs if they have any reads.
    pub presumed: Lanes,
    /// The lanes of files that have left before a sheet settled them, and that may be theirs: a trial said so, or their
    /// own reads have the same name in a header. So are those that are tied to them. That is enough to report an output, and never to take a file.
    pub doubtful: Lanes,
    /// The contents of their files.
    pub contents: BTreeSet<sluice_protocol::ContentHash>,
}

impl Leaving<'_> {
    fn present(&self) -> impl Iterator<Item = (&DataFile, &FileRecord)> {
        self.files.iter().map(|(place, file)| (*file, self.table.record(*place)))
    }

    /// Whether a file may be somebody else's than the table says. A relabel of a few files leaves the others to their
    /// headers, but a name that was wrong in one header may be wrong in all.
    fn is_in_doubt(&self, record: &FileRecord) -> bool {
        let is_alike = |lane: &Lane| {
            !lane.is_settled() && lane.declared.is_some_and(|name| self.overruled.contains(&name))
        };
        self.table.is_in_doubt(record) || record.certain().any(is_alike)
    }

    fn is_new(&self, name: NameHash) -> bool {
        self.names.contains_key(&name) && !self.table.is_withdrawn(name)
    }

    /// A file of theirs that was overlooked would stay, and one that was taken for theirs would be lost. A header
    /// that names somebody else will do only for those who go by the names in their own headers.
    fn check_files_are_known(&self) -> Result<(), Refusal> {
        let table = self.table;
        let mut new = self.names.keys().copied().filter(|name| self.is_new(*name)).peekable();
        if new.peek().is_none() {
            return Ok(());
        }
        let is_renamed = |lane: &Lane| {
            lane.holder != lane.declared && lane.holder.is_some_and(|name| self.is_new(name))
        };
        let goes_by_a_sheet = new.any(|name| !table.persons.contains_key(&name))
            && self.replaced.is_empty()
            || table.records.iter().flat_map(FileRecord::certain).any(is_renamed);
        let may_be_theirs = |lane: &Lane| {
            let said = if let Basis::Disputed(said) = lane.basis { said } else { None };
            lane.holder.is_none()
                || [lane.holder, said].into_iter().flatten().any(|name| self.is_new(name))
        };
        let mut open = self.present().filter(|(_, record)| {
            self.is_in_doubt(record) && (goes_by_a_sheet || record.certain().any(may_be_theirs))
        });
        let Some((first, record)) = open.next() else { return Ok(()) };
        let more = match open.count() {
            0 => String::new(),
            count => format!(" and {count} more"),
        };
        let advice = match record.certain().any(|lane| lane.holder.is_none()) && !table.has_sheet {
            true => {
                "run `sluice data relabel NAME --headers`, which reads the headers, or give that command your --sample-sheet"
            }
            false => {
                "a sample sheet may overrule the header, so first count the whole data set with its sheet, or run `sluice data relabel NAME --sample-sheet FILE`"
            }
        };
        Err(Refusal::conflict(format!(
            "nobody was withdrawn, since it is not known whose reads are in {}{more}; {advice}; or give \
             --confirm to go by the names that `sluice data ls NAME --samples` shows",
            first.name
        )))
    }

    /// A name that a sheet has replaced, or that it has given to several, can be meant in two ways.
    fn check_names_are_plain(&self) -> Result<(), Refusal> {
        let mut declared = BTreeMap::new();
        for (place, record) in self.table.places() {
            let file = self.files.get(&place).map_or("a file that has left", |file| &file.name);
            for lane in record.certain() {
                let Some((own, holder)) = lane.declared.zip(lane.holder) else { continue };
                if self.replaced.contains(&own) && holder != own {
                    let taken = match self.table.has_column(own) {
                        true => "only the files that left with this one before a sheet named them",
                        false => "all reads that have this one in their headers",
                    };
                    return Err(Refusal::conflict(format!(
                        "nobody was withdrawn, since {file} has {} in its header, but a sample sheet \
                         calls it {}; give that name, or give --confirm to withdraw {taken}",
                        self.names[&own],
                        self.table.name_of(holder).unwrap_or("otherwise")
                    )));
                } else if self.is_new(holder)
                    && !self.table.has_left_in_doubt(record)
                    && let (first, first_file) = *declared.entry(holder).or_insert((own, file))
                    && first != own
                {
                    let files = if first_file == file {
                        file.into()
                    } else {
                        format!("{first_file} and {file}")
                    };
                    return Err(Refusal::conflict(format!(
                        "nobody was withdrawn, since a sample sheet has joined as {} reads that have \
                         different names in {files}; if they are all one person's, give --confirm, and \
                         otherwise run `sluice data relabel` first",
                        self.names[&holder]
                    )));
                }
            }
        }
        Ok(())
    }

    /// The name under which a lane is withdrawn, if it is one of theirs.
    fn taker(&self, record: &FileRecord, lane: &Lane) -> Option<NameHash> {
        let by_header = |lane: &Lane| {
            let is_nobodys = |name: &NameHash| !self.table.has_column(*name);
            let replaced = lane.declared.filter(|name| self.replaced.contains(name));
            replaced.filter(is_nobodys).filter(|_| lane.is_certain())
        };
        if lane.is_withdrawn || lane.reads == Presence::Empty {
            return lane.holder.filter(|name| self.names.contains_key(name) && lane.is_withdrawn);
        }
        let own = lane.holder.filter(|name| self.names.contains_key(name));
        if lane.is_certain() {
            return own.or(by_header(lane));
        } else if own.is_some() || self.replaced.is_empty() {
            return own;
        }
        // Reads without a group go with those to whose person a sheet gave them.
        let mut others =
            record.certain().filter(|other| other.holder == lane.holder).map(by_header);
        others.next().flatten().filter(|name| others.all(|other| other == Some(*name)))
    }

    fn plan(&self) -> (Ruling, Preview) {
        let table = self.table;
        let mut ruling =
            Ruling { names: self.names.keys().copied().collect(), ..Ruling::default() };
        let mut preview = Preview::default();
        let mut found = BTreeSet::new();
        for (place, record) in table.places() {
            let file = self.files.get(&place);
            let name = || file.map(|file| file.name.clone());
            let is_theirs = record.lanes.iter().any(|lane| self.taker(record, lane).is_some());
            if file.is_some()
                && self.is_in_doubt(record)
                && !(is_theirs && self.request.is_confirmed)
            {
                preview.unknown_files.extend(name());
            } else if is_theirs && let Some(after) = self.after(record, file.copied(), &mut preview)
            {
                let theirs = after.withdrawn().filter_map(|lane| lane.holder);
                let theirs = Vec::from_iter(theirs.filter(|name| self.names.contains_key(name)));
                match after.is_barred() {
                    true => preview.dropped_files.extend(name()),
                    false => preview.kept_files.extend(name().filter(|_| !theirs.is_empty())),
                }
                found.extend(theirs);
                ruling.lanes.insert(place, after.lanes);
            } else if record
                .certain()
                .any(|lane| lane.declared.is_some_and(|own| self.names.contains_key(&own)))
            {
                preview.renamed_files.extend(name());
            }
        }
        let strangers =
            self.names.iter().filter(|(name, _)| self.is_new(**name) && !found.contains(name));
        preview.strangers = strangers.map(|(_, label)| label.to_string()).collect();
        (ruling, preview)
    }

    /// A record after the withdrawal. Whether a file has reads without a group is asked only where it matters: if they
    /// would be all that is theirs in it, or all that is not.
    fn after(
        &self,
        record: &FileRecord,
        file: Option<&DataFile>,
        preview: &mut Preview,
    ) -> Option<FileRecord> {
        let mut after = record.clone();
        let takers = Vec::from_iter(record.lanes.iter().map(|lane| self.taker(record, lane)));
        let (rest, others) = after.lanes.split_last_mut().expect("a file has a lane for its rest");
        for (lane, taker) in others.iter_mut().zip(&takers) {
            // Those who left earlier may have lanes in a file that has come since.
            let earlier = lane.holder.filter(|_| self.table.is_withheld(lane));
            if let Some(name) = taker.or(earlier).filter(|_| lane.reads != Presence::Empty) {
                lane.withdraw_as(name);
            }
        }
        let taker = takers[others.len()];
        let leaver = taker.or(rest.holder.filter(|_| self.table.is_withheld(rest)));
        let is_all_out =
            others.iter().all(|lane| lane.is_withdrawn || lane.reads == Presence::Empty);
        let is_only_theirs = taker.is_some() && takers[..others.len()].iter().all(Option::is_none);
        let matters = rest.reads == Presence::Presumed
            && !rest.is_withdrawn
            && (is_only_theirs || is_all_out && leaver.is_none());
        match file.filter(|_| matters).map(|file| (file, self.request.ungrouped.get(&file.name))) {
            Some((file, None)) if self.request.unreadable.contains(&file.name) => {
                preview.ungrouped_files.extend(leaver.is_none().then(|| file.name.clone()));
            }
            Some((file, None)) => preview.unread.push(file.name.clone()),
            Some((_, Some(false))) => rest.reads = Presence::Empty,
            Some((file, Some(true))) => {
                rest.reads = Presence::Certain;
                preview.ungrouped_files.extend(leaver.is_none().then(|| file.name.clone()));
            }
            // It has left, and can no longer be read.
            None if matters && is_only_theirs => return None,
            None if matters => rest.reads = Presence::Empty,
            None => {}
        }
        if let Some(name) = leaver.filter(|_| rest.reads != Presence::Empty) {
            rest.withdraw_as(name);
        }
        Some(after)
    }
}
