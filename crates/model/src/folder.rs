//! Plays the same histories on a cohort in a folder, which has no jobs, backups or leader.
//!
//! The truth about files, sheets and withdrawals is the same as for a cluster. Each step that runs a job makes a
//! version instead, and each that lets time pass sweeps. A *reader* applies all changes that are delivered.

use crate::checks::{Broken, Promise};
use crate::cohort::{Cohort, Verdict};
use crate::history::{Kind, Step};
use crate::home::Refused;
use crate::reads::{Content, Dataset, File, FileName, Lane, Life, Person, Reads, Sheet};
use crate::referee::{Marks, granted, pick};
use std::collections::{BTreeMap, BTreeSet};

/// The life of all lanes in a folder.
pub const FOLDER_LIFE: Life = Life(0);

/// The reads of each sample.
pub type Columns = BTreeMap<Person, Reads>;

/// What an update delivers.
#[derive(Debug, Default)]
pub struct Delivery {
    /// The samples that are new or have changed.
    pub fresh: Columns,
    /// Those that have left.
    pub gone: BTreeSet<Person>,
}

/// A cohort in a folder.
pub trait Folder {
    /// Adds files with `--replace`.
    fn add(
        &mut self,
        files: &BTreeMap<FileName, File>,
        sheet: Option<&Sheet>,
    ) -> Result<(), Refused>;
    /// Takes a file out.
    fn drop_file(&mut self, name: FileName) -> Result<(), Refused>;
    /// Records a sheet for these files, whatever was recorded before.
    fn relabel(&mut self, files: &BTreeMap<FileName, File>, sheet: &Sheet) -> Result<(), Refused>;
    /// Withdraws a person, and confirms the recorded names.
    fn withdraw(&mut self, person: Person) -> Result<(), Refused>;
    /// Gives a name to the command that withdraws, only so that the changes have it.
    fn give_earlier_name(&mut self, name: Person) -> Result<(), Refused>;
    /// Undoes a withdrawal.
    fn readmit(&mut self, person: Person) -> Result<(), Refused>;
    /// Makes a version without any read file, and returns its number.
    fn update(&mut self) -> Result<u64, Refused>;
    /// The same with its changes. Unless it `is_confirmed`, the cohort never hears that they were delivered.
    fn deliver(&mut self, is_confirmed: bool) -> Result<(u64, Delivery), Refused>;
    /// Sweeps, and perhaps keeps only the last version.
    fn sweep(&mut self, keeps_all: bool) -> Result<(), Refused>;
    /// The names of its files.
    fn files(&self) -> BTreeSet<FileName>;
    /// Fetches a version.
    fn read(&self, version: u64) -> Result<Columns, Refused>;
    /// Whether any of its bytes have this name.
    fn has_name(&self, person: Person) -> bool;
    /// Whether any have the ID of this read group.
    fn has_group(&self, lane: Lane) -> bool;
    /// Checks all of it.
    fn verify(&self) -> Result<(), Refused>;
}

struct Version {
    columns: Columns,
    /// Whether nothing has allowed the cohort to give it up.
    is_owed: bool,
    /// Whether it has reads or a name that were withdrawn.
    is_barred: bool,
}

struct Referee<F> {
    folder: F,
    cohort: Cohort,
    versions: BTreeMap<u64, Version>,
    reader: Columns,
    /// The reads that have ever had each name, in a header or by a sheet.
    names: Columns,
    marks: Marks,
    step: usize,
}

/// Plays a history, and then checks that its changes add up and that its erasures end.
pub fn play_on_folder(history: &[Step], folder: impl Folder) -> Result<Marks, Broken> {
    let mut referee = Referee {
        folder,
        cohort: Cohort::new(Dataset::Cohort, FOLDER_LIFE),
        versions: BTreeMap::new(),
        reader: Columns::new(),
        names: Columns::new(),
        marks: Marks::new(),
        step: 0,
    };
    referee.add(FileName::FIRST, Content::Zoe)?;
    for step in history.iter().chain([&Step::Settle]) {
        referee.step += 1;
        let outcome = referee.carry_out(*step).and_then(|()| referee.check());
        let how = |broken: &Broken| format!("at step {}, {step:?}, {}", referee.step, broken.how);
        outcome.map_err(|broken| Broken { how: how(&broken), ..broken })?;
    }
    Ok(referee.marks)
}

impl<F: Folder> Referee<F> {
    fn carry_out(&mut self, step: Step) -> Result<(), Broken> {
        match step {
            Step::Adopt(_, name, content) | Step::Upload(_, name, content) => {
                self.add(name, content)
            }
            Step::Drop(_, place) => self.drop_file(place),
            Step::Run(_) => self.deliver(true, true),
            Step::Submit(_) => self.deliver(false, true),
            Step::Cancel(_) => self.deliver(false, false),
            Step::Finish(_) => {
                granted(self.folder.update()).map(|version| self.note_version(version))
            }
            Step::RunWithSheet(_, _, lane, person) => self.add_with_sheet(lane, person),
            Step::Relabel(_, lane, person) => self.relabel(lane, person),
            Step::Withdraw(_, person) | Step::WithdrawWithOutputs(_, person) => {
                self.withdraw(person)
            }
            Step::Readmit(_, place) => self.readmit(place),
            Step::Tend => granted(self.folder.sweep(true)),
            Step::Week | Step::Purge => {
                self.versions
                    .values_mut()
                    .rev()
                    .skip(1)
                    .for_each(|version| version.is_owed = false);
                granted(self.folder.sweep(false))
            }
            Step::Settle => self.settle(),
            _ => Ok(()),
        }
    }

    fn columns(&self) -> Columns {
        let mut columns = Columns::new();
        for lane in self.cohort.files.values().flat_map(|file| file.content.lanes(FOLDER_LIFE)) {
            if self.cohort.withdrawal_of(lane).is_none() {
                columns.entry(self.cohort.holders[&lane]).or_default().insert(lane);
            }
        }
        columns
    }

    /// The names that are withdrawn, and those that only withdrawn reads have had.
    fn names_to_erase(&self) -> BTreeSet<Person> {
        let is_withdrawn = |lane: &Lane| self.cohort.withdrawal_of(*lane).is_some();
        let earlier = self.names.iter().filter(|(_, reads)| reads.iter().all(is_withdrawn));
        earlier.map(|(name, _)| name).chain(self.cohort.withdrawals.keys()).copied().collect()
    }

    fn check(&mut self) -> Result<(), Broken> {
        for (lane, holder) in &self.cohort.holders {
            for name in [*holder, lane.declared()] {
                self.names.entry(name).or_default().insert(*lane);
            }
        }
        let (found, wanted) = (self.folder.files(), &self.cohort.files);
        Promise::RightFiles.require(found.iter().eq(wanted.keys()), || {
            format!("it has {found:?} for {wanted:?}")
        })?;
        for (number, Version { columns, is_owed, is_barred }) in self.versions.iter().rev().take(3)
        {
            match self.folder.read(*number) {
                Ok(found) => Promise::RightAnswer.require(found == *columns && !is_barred, || {
                    format!("version {number} has {found:?}, was {columns:?}, and is barred: {is_barred}")
                })?,
                Err(why) => Promise::NoLoss.require(!is_owed, || format!("version {number}: {why}"))?,
            }
        }
        Ok(())
    }

    fn add(&mut self, name: FileName, content: Content) -> Result<(), Broken> {
        let file = File { content, is_upload: false };
        // The model of a cluster has copies, which a folder refuses.
        if self.cohort.files.iter().any(|(other, old)| *other != name && *old == file) {
            return Ok(());
        }
        let before = self.cohort.clone();
        let is_added = self.cohort.add(name, file, true);
        let mut sheet = self.cohort.sheet_for(Kind::Night, None).filter(|_| is_added);
        sheet.iter_mut().for_each(|sheet| sheet.retain(|lane, _| lane.content == content));
        let lanes = content.lanes(FOLDER_LIFE).filter(|_| is_added).collect();
        let outcome = self.folder.add(&[(name, file)].into(), sheet.as_ref());
        if self.cohort.reservation(&lanes, sheet.as_ref()).excuses(&outcome)? {
            self.marks.insert("a reserved name is refused");
            self.cohort = before;
            return Ok(());
        }
        granted(outcome)?;
        sheet
            .iter()
            .for_each(|sheet| _ = self.cohort.follow_sheet(sheet, Kind::Night, Verdict::Sound));
        self.marks.extend((!is_added).then_some("a withdrawn person's file is left out"));
        self.uphold_withdrawals();
        Ok(())
    }

    fn drop_file(&mut self, place: usize) -> Result<(), Broken> {
        let names = self.cohort.files.keys().copied().filter(|name| *name != FileName::FIRST);
        let Some(name) = pick(&Vec::from_iter(names), place) else { return Ok(()) };
        self.cohort.take_out(name);
        granted(self.folder.drop_file(name))
    }

    fn add_with_sheet(&mut self, place: usize, person: Person) -> Result<(), Broken> {
        let Some(sheet) = self.cohort.sheet_for(Kind::Night, Some((place, person))) else {
            return Ok(());
        };
        let verdict = self.cohort.judge(&sheet);
        let outcome = self.folder.add(&self.cohort.files, Some(&sheet));
        if verdict != Verdict::Sound && outcome.is_err() {
            self.marks.insert("a sheet is refused");
            return Ok(());
        }
        if self.cohort.reservation_of(Kind::Night, Some(&sheet)).excuses(&outcome)? {
            return Ok(());
        }
        granted(outcome)?;
        Promise::NoSilentRelabel
            .require(verdict != Verdict::Relabels, || format!("{sheet:?} is accepted"))?;
        // Any other sheet that is accepted must change nothing.
        if verdict == Verdict::Sound && self.cohort.follow_sheet(&sheet, Kind::Night, verdict) {
            self.marks.insert("a sheet overrules a header");
        }
        self.uphold_withdrawals();
        Ok(())
    }

    fn relabel(&mut self, place: usize, person: Person) -> Result<(), Broken> {
        let Some(sheet) = self.cohort.sheet_for(Kind::Night, Some((place, person))) else {
            return Ok(());
        };
        match self.folder.relabel(&self.cohort.files, &sheet) {
            Err(_) if self.cohort.moves_withdrawn_reads(&sheet) => return Ok(()),
            outcome => granted(outcome)?,
        }
        if self.cohort.relabel(&sheet, self.step) {
            self.marks.insert("a lane is relabelled");
        }
        self.uphold_withdrawals();
        // Two groups that had one name in one file cannot be divided without it.
        let mut joined = self.cohort.files.clone();
        joined.retain(|_, file| file.content == Content::BobTwice);
        if !joined.is_empty()
            && self.folder.update().map(|version| self.note_version(version)).is_err()
        {
            self.marks.insert("a relabel needs a file");
            self.add_again(&joined)?;
        }
        Ok(())
    }

    fn add_again(&mut self, files: &BTreeMap<FileName, File>) -> Result<(), Broken> {
        files.iter().try_for_each(|(name, file)| self.add(*name, file.content))
    }

    fn withdraw(&mut self, person: Person) -> Result<(), Broken> {
        if self.cohort.lanes_of(person).is_empty() {
            return Ok(());
        }
        granted(self.folder.withdraw(person))?;
        self.cohort.withdraw(person, self.step);
        self.uphold_withdrawals();
        Ok(())
    }

    /// A folder takes what comes after a withdrawal at once, as if that were repeated.
    fn uphold_withdrawals(&mut self) {
        for person in Vec::from_iter(self.cohort.withdrawals.keys().copied()) {
            self.cohort.withdraw(person, self.step);
        }
        let cohort = &self.cohort;
        let is_withdrawn = |person: &Person| cohort.withdrawals.contains_key(person);
        for version in self.versions.values_mut() {
            let lanes = || version.columns.values().flatten();
            version.is_barred |= version.columns.keys().any(is_withdrawn)
                || lanes().any(|lane| cohort.withdrawal_of(*lane).is_some());
            let has_in_a_header =
                lanes().any(|lane| lane.content.header().iter().any(is_withdrawn));
            version.is_owed &= !version.is_barred && !has_in_a_header;
        }
    }

    fn readmit(&mut self, place: usize) -> Result<(), Broken> {
        let withdrawn = Vec::from_iter(self.cohort.withdrawals.keys().copied());
        let Some(person) = pick(&withdrawn, place) else { return Ok(()) };
        granted(self.folder.readmit(person))?;
        self.cohort.readmit(person);
        self.marks.insert("a person is readmitted");
        let mut theirs = self.cohort.files.clone();
        let lanes = self.cohort.lanes_of(person);
        theirs.retain(|_, file| lanes.iter().any(|lane| lane.content == file.content));
        self.add_again(&theirs)
    }

    fn note_version(&mut self, number: u64) {
        self.versions
            .insert(number, Version { columns: self.columns(), is_owed: true, is_barred: false });
    }

    fn deliver(&mut self, is_confirmed: bool, is_read: bool) -> Result<(), Broken> {
        let mut outcome = self.folder.deliver(is_confirmed);
        if outcome.as_ref().is_err_and(|why| why.contains("has erased the name")) {
            self.marks.insert("changes need a name that is erased");
            let withdrawn = Vec::from_iter(self.cohort.withdrawals.keys().copied());
            withdrawn.into_iter().try_for_each(|person| granted(self.folder.withdraw(person)))?;
            // The name that withdrawn reads had before a relabel is refused, unless the changes need it.
            for name in self.names.keys().filter(|name| self.cohort.lanes_of(**name).is_empty()) {
                if !self.folder.has_name(*name) {
                    _ = self.folder.give_earlier_name(*name);
                }
            }
            outcome = self.folder.deliver(is_confirmed);
        }
        let (number, delivery) = granted(outcome)?;
        self.note_version(number);
        if !is_read {
            return Ok(());
        }
        self.reader.retain(|person, _| !delivery.gone.contains(person));
        self.reader.extend(delivery.fresh.clone());
        let wanted = self.columns();
        Promise::RightAnswer.require(self.reader == wanted, || {
            format!(
                "after {delivery:?} the reader has {:?}, and should have {wanted:?}",
                self.reader
            )
        })
    }

    fn settle(&mut self) -> Result<(), Broken> {
        self.deliver(true, true)?;
        granted(self.folder.sweep(true))?;
        for person in &self.names_to_erase() {
            self.marks.insert(match self.cohort.withdrawals.contains_key(person) {
                true => "an erasure is checked",
                false => "the erasure of an earlier name is checked",
            });
            Promise::Erasure
                .require(!self.folder.has_name(*person), || format!("it still has {person:?}"))?;
        }
        for lane in
            self.cohort.holders.keys().filter(|lane| self.cohort.withdrawal_of(**lane).is_some())
        {
            Promise::Erasure.require(!self.folder.has_group(*lane), || {
                format!("it still has the ID of {lane:?}")
            })?;
        }
        Promise::Erasure
            .require(self.folder.has_name(Person::Zoe), || "the search finds nobody".into())?;
        self.folder.verify().map_err(|how| Promise::Invariants.broken(how))
    }
}
