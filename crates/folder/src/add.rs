//! Counts new files into batches.
//!
//! Each *round* of files is hashed and mapped on this machine, with no ticket. Only then does it reserve its members'
//! numbers, write its batch and commit. Both before the map and at the commit, the same function takes the files into the
//! register, so whatever another writer has done in between is judged by the same rules.

use crate::input::{Arrival, Source, check_names_differ};
use crate::manifest::Batch;
use crate::place::LOG;
use crate::register::{Entry, Lines, Register};
use crate::settings::Settings;
use crate::{Cohort, Snapshot};
use serde::Serialize;
use sluice_catalog::cohort::MemberKey;
use sluice_mapreduce::{
    Description, Failure, Job, LocalOptions, MappedFiles, Naming, Result, Sheet, Workspace, disk,
    tails,
};
use sluice_plan::merging::MAX_BATCH_MEMBERS;
use sluice_protocol::{DataFile, Header, MemberId, Members, equal_inputs};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;

/// A round ends with the file that takes it past this size. That bounds its temporary files, and what a kill costs.
const FULL_ROUND_BYTES: u64 = 64 << 30;

/// What `sluice cohort add` is given.
#[derive(Default)]
pub struct Addition {
    /// The files.
    pub sources: Vec<Source>,
    /// Whether one may take the place of other content under its name.
    pub replaces: bool,
    /// Its lines for other files than these are passed over.
    pub sheet: Option<Sheet>,
    /// A table of remarks, such as sexes. It may name samples that come later.
    pub remarks: Option<PathBuf>,
}

/// What has become of the files.
#[derive(Debug, Default, Serialize)]
pub struct Added {
    /// How many were counted.
    pub new_files: usize,
    /// How many the cohort had already.
    pub known_files: usize,
    /// Those that stay out, since all of their samples are withdrawn.
    pub withdrawn_files: Vec<String>,
    /// The new ones that no sheet has named, in a cohort that has one.
    pub unnamed_files: Vec<String>,
    /// The size of those that were read.
    pub read_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    New,
    Known,
    Withdrawn,
}

/// What a sheet says of a file that has this path and this header.
pub fn lines_for(sheet: &Sheet, path: &str, header: &Header) -> Lines {
    let lines = sheet.lines_for(path);
    let parts = header.parts(path);
    let listed = parts.iter().filter_map(|part| part.id).chain([&b""[..]]);
    let listed = listed.filter_map(|id| Some((id, lines.of_group(id)?)));
    lines.groups().chain(listed).map(|(id, sample)| (id.into(), sample.into())).collect()
}

impl Addition {
    /// What its sheet says of a file, if it says anything.
    fn lines_for(&self, source: &Source, header: &Header) -> Option<Lines> {
        let lines = lines_for(self.sheet.as_ref()?, &source.path, header);
        (!lines.is_empty()).then_some(lines)
    }
}

impl Register {
    /// The fate of a source that need not be read.
    fn fate_unread(&self, source: &Source, addition: &Addition) -> Option<Fate> {
        if self.barred.contains(&source.key()) {
            return Some(Fate::Withdrawn);
        }
        let entry = self.files.get(&source.name)?;
        let mut lines = addition.lines_for(source, &entry.labels.header);
        lines.iter_mut().for_each(|lines| lines.retain(|_, sample| !self.is_withdrawn(sample)));
        let has_same_lines = lines.is_none_or(|lines| lines == entry.lines);
        (entry.stamp == source.key() && !entry.is_wanted && has_same_lines).then_some(Fate::Known)
    }

    /// The name that each of a file's read groups gets by some lines.
    fn columns_by<'a>(&self, file: &'a DataFile, lines: &'a Lines) -> Vec<Option<&'a str>> {
        let parts =
            file.labels.header.parts(&file.name).into_iter().filter(|part| !part.is_presumed);
        let line = |id: Option<&[u8]>| id.and_then(|id| lines.get(id)).or(lines.get(&b""[..]));
        parts.map(|part| line(part.id).map(String::as_str).or(part.sample)).collect()
    }
}

/// Some files that are counted together.
struct Round<'a> {
    cohort: &'a Cohort,
    addition: &'a Addition,
    remarks: &'a BTreeMap<String, String>,
    arrivals: Vec<Arrival<'a>>,
}

impl Round<'_> {
    /// Enters its files. The new ones are left without a member. Also returns the sheet by which they are to be mapped.
    fn enter(&self, register: &mut Register) -> Result<(Vec<Fate>, Sheet)> {
        let refused = |refusal| self.cohort.refused(refusal);
        register.persons.check_room_for(self.arrivals.len()).map_err(refused)?;
        let mut sheet = Sheet::default();
        let mut files = Vec::new();
        for arrival in &self.arrivals {
            let Some(marks) = register.persons.admit(&arrival.file) else { continue };
            let mut file = arrival.file.clone();
            file.labels.withdrawn = marks;
            let lines = self.enter_one(register, arrival.source, &file)?;
            sheet.0.extend((!lines.is_empty()).then(|| (file.name.clone(), lines)));
            files.push(file);
        }
        self.check_names_are_apart(register)?;
        let entered = Vec::from_iter(&files);
        register.persons.edit([], &entered, &mut register.numbering);
        let naming = Naming { sheet: (!sheet.0.is_empty()).then(|| sheet.clone()), chosen: None };
        if register.persons.reading(&files, Some(&naming)).map_err(refused)?.renames {
            return Err(Failure::Input(format!(
                "the sample sheet renames a sample that an earlier one has named; if it is right, first \
                 run `sluice cohort relabel {} --sample-sheet FILE`",
                self.cohort.url
            )));
        }
        if naming.sheet.is_some() {
            register.persons.record_sheet(&sheet, &entered, false, &mut register.numbering);
        }
        register.uphold_withdrawals(&files, &sheet);
        register.record_remarks(self.remarks);
        let fate = |Arrival { source, file, .. }: &Arrival<'_>| {
            let entry =
                register.files.get(&file.name).filter(|entry| Some(entry.hash) == file.hash);
            match entry.map(|entry| &entry.member) {
                Some(Some(_)) => Fate::Known,
                Some(None) => Fate::New,
                None => {
                    register.barred.insert(source.key());
                    Fate::Withdrawn
                }
            }
        };
        Ok((self.arrivals.iter().map(fate).collect(), sheet))
    }

    /// Returns the file's lines.
    fn enter_one(
        &self,
        register: &mut Register,
        source: &Source,
        file: &DataFile,
    ) -> Result<Lines> {
        let Source { name, path, .. } = source;
        let url = &self.cohort.url;
        let hash = file.hash.expect("it has been hashed");
        let given = self.addition.lines_for(source, &file.labels.header);
        let lines = match (register.files.get(name), given) {
            (Some(old), _) if old.hash != hash && !self.addition.replaces => {
                return Err(Failure::Input(format!(
                    "{url} has other content than {path} under the name {name}; give --replace if \
                     this takes its place, and otherwise add it under another name"
                )));
            }
            (Some(old), None) if old.hash != hash && !old.lines.is_empty() => {
                return Err(Failure::Input(format!(
                    "a sample sheet has named the {name} that {path} replaces; give --sample-sheet again"
                )));
            }
            (_, Some(given)) => given,
            (old, None) => old.map(|old| old.lines.clone()).unwrap_or_default(),
        };
        let is_counted = register.files.get(name).is_some_and(|old| {
            let stored = old.as_file(name);
            let has_same_columns =
                register.columns_by(&stored, &old.lines) == register.columns_by(&stored, &lines);
            old.hash == hash && !old.is_wanted && has_same_columns
        });
        if !is_counted {
            register.retire_member(name);
        }
        let (member, columns) =
            register.files.remove(name).map(|old| (old.member, old.columns)).unwrap_or_default();
        let entry = Entry {
            bytes: source.bytes,
            hash,
            stamp: source.key(),
            labels: file.labels.clone(),
            lines: lines.clone(),
            member,
            columns,
            is_wanted: false,
        };
        register.files.insert(name.clone(), entry);
        Ok(lines)
    }

    /// A line of a sheet also stands for the longer names that end with its own.
    fn check_names_are_apart(&self, register: &Register) -> Result<()> {
        for name in register.files.keys().filter(|name| name.contains('/')) {
            if let Some(tail) = tails(name).skip(1).find(|tail| register.files.contains_key(*tail))
            {
                return Err(Failure::Input(format!(
                    "{} would have files called both {name} and {tail}; name the same folder each \
                     time, or add one of them under another name",
                    self.cohort.url
                )));
            }
        }
        Ok(())
    }

    /// Refuses a new file that has another's content. Files without reads may well be equal.
    fn refuse_copies(
        &self,
        register: &Register,
        new: &[&Arrival<'_>],
        mapped: &MappedFiles,
    ) -> Result<()> {
        let counted = new.iter().enumerate().filter(|(place, _)| mapped.has_records(*place));
        let by_content =
            HashMap::<_, _>::from_iter(counted.map(|(_, new)| (new.file.hash, new.source)));
        for (name, entry) in &register.files {
            if let Some(twin) = by_content.get(&Some(entry.hash)).filter(|twin| twin.name != *name)
            {
                return Err(Failure::Input(equal_inputs(name, &twin.path)));
            }
        }
        Ok(())
    }

    /// Returns nothing if it must begin again.
    fn run(
        &self,
        snapshot: &Snapshot<'_>,
        mut register: Register,
        settings: &Settings,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Option<Vec<Fate>>> {
        let Cohort { work, .. } = self.cohort;
        let (fates, sheet) = self.enter(&mut register)?;
        let new = self.arrivals.iter().zip(&fates).filter(|(_, fate)| **fate == Fate::New);
        let new = Vec::from_iter(new.map(|(arrival, _)| arrival));
        let description = Description {
            sheet: Some(sheet).filter(|sheet| !sheet.0.is_empty()),
            ..Default::default()
        };
        let job = &*self.cohort.open_job(snapshot, settings, register.rules(), description)?;
        let key = |new: &&Arrival<'_>| {
            MemberKey::of(&register.files[&new.file.name].as_file(&new.file.name))
        };
        let keys = Vec::from_iter(new.iter().map(|new| key(new).expect("it has a hash").0));
        drop(register);

        let named =
            Vec::from_iter(new.iter().map(|new| (new.file.name.clone(), new.local.clone())));
        let workspace = Workspace::new(work.scratch.clone(), work.memory_bytes);
        let options = LocalOptions { threads: work.threads, workspace, split_bytes: None };
        let mapped = MappedFiles::map(job, &named, &settings.bounds, &options, progress);
        new.iter().try_for_each(|new| new.source.check_unchanged())?;
        let counted = Counted { job, new, keys, mapped: mapped? };
        // Whoever has closed its ticket may have left the rules as they were.
        for _ in 0..crate::MAX_TRIES {
            match self.store(snapshot, settings, &counted)? {
                Stored::Committed(fates) => return Ok(Some(fates)),
                Stored::Closed => continue,
                Stored::Outdated => break,
            }
        }
        Ok(None)
    }

    fn store(
        &self,
        snapshot: &Snapshot<'_>,
        settings: &Settings,
        counted: &Counted<'_>,
    ) -> Result<Stored> {
        let Counted { job, new, keys, mapped } = counted;
        let work = &self.cohort.work;
        let mut first = 0;
        let ticket = self.cohort.ticket(snapshot, |next| {
            first = next.next_member;
            next.next_member += new.len() as MemberId;
            true
        })?;
        let Some(ticket) = ticket else { return Ok(Stored::Outdated) };
        let members = mapped.members(first, keys);
        let mut batch = None;
        if !new.is_empty() {
            let layers = ticket.write(settings.ranges(), (work.threads, work), |range, out| {
                mapped.write_range(*job, &members, range, &work.share(), out)
            })?;
            batch = Some(Batch {
                members: Members::from_iter(members.iter().map(|member| member.id)),
                layers,
            });
        }
        let mut outcome = Stored::Closed;
        let mut fates = Vec::new();
        let edit = |register: &mut Register| {
            (fates, _) = self.enter(register)?;
            if job.refuses_equal_inputs() {
                self.refuse_copies(register, new, mapped)?;
            }
            for (new, member) in new.iter().zip(&members) {
                let name = &new.file.name;
                let columns = Vec::from_iter(member.labels.iter().cloned());
                match register.files.get(name).map(|entry| entry.member.is_some()) {
                    Some(false) => register.give_member(name, member.id, columns),
                    // Another writer was quicker.
                    Some(true) => register.note_twin(name, member.id, columns),
                    None => outcome = Stored::Outdated,
                }
            }
            if register.files.values().any(|entry| entry.member.is_none()) {
                outcome = Stored::Outdated;
            }
            Ok(matches!(outcome, Stored::Closed))
        };
        let is_committed = self.cohort.commit_edit(ticket, edit, |next| {
            let is_of_use = |batch: &Batch| batch.members.intersects(&next.current);
            let batch = batch.clone().filter(is_of_use);
            next.batches.extend(batch);
            true
        })?;
        Ok(if is_committed { Stored::Committed(fates) } else { outcome })
    }
}

/// The files of a round that have been mapped.
struct Counted<'a> {
    job: &'a dyn Job,
    new: Vec<&'a Arrival<'a>>,
    keys: Vec<[u8; 16]>,
    mapped: MappedFiles,
}

enum Stored {
    Committed(Vec<Fate>),
    /// Its ticket was closed.
    Closed,
    /// The files would not be mapped in the same way now.
    Outdated,
}

/// The first of these sources, as many as make one batch.
fn next_round<'a, 'b>(sources: &'b [&'a Source]) -> &'b [&'a Source] {
    // Rounds of one size leave no small last batch to be merged.
    let most = sources.len().div_ceil(sources.len().div_ceil(MAX_BATCH_MEMBERS).max(1));
    let mut bytes = 0;
    let fits = |source: &&&Source| {
        bytes += source.bytes;
        bytes - source.bytes < FULL_ROUND_BYTES
    };
    &sources[..sources.iter().take(most).take_while(fits).count()]
}

impl Added {
    fn note(&mut self, source: &Source, fate: Fate) {
        match fate {
            Fate::New => self.new_files += 1,
            Fate::Known => self.known_files += 1,
            Fate::Withdrawn => self.withdrawn_files.push(source.path.clone()),
        }
    }
}

impl Cohort {
    /// Counts the files that the cohort lacks. Each call of `progress` tells of so many more bytes mapped, and of how
    /// many are to be. If it fails, the rounds that it has committed stay.
    pub fn add(&self, addition: &Addition, progress: &(dyn Fn(u64, u64) + Sync)) -> Result<Added> {
        check_names_differ(&addition.sources)?;
        let settings = self.retrying(|snapshot| snapshot.settings().map(Some))?;
        let remarks = addition.remarks.as_ref();
        let remarks = remarks.map(|path| self.registry.read_remarks(&settings.program(), path));
        let remarks = &remarks.transpose()?.unwrap_or_default();
        let mut added = Added::default();
        let mut left = Vec::from_iter(&addition.sources);
        let mut total_bytes = None;
        let mut has_committed = false;
        while !left.is_empty() {
            let folder =
                tempfile::tempdir_in(&self.work.scratch).map_err(disk(&self.work.scratch))?;
            self.retrying(|snapshot| {
                let register = snapshot.register()?;
                let has_sheet = register.persons.has_sheet() || addition.sheet.is_some();
                left.retain(|source| {
                    let fate = register.fate_unread(source, addition);
                    fate.map(|fate| added.note(source, fate)).is_none()
                });
                if left.is_empty() {
                    return Ok(Some(()));
                }
                let total_bytes =
                    *total_bytes.get_or_insert(left.iter().map(|source| source.bytes).sum());
                let arrivals = self.examine(next_round(&left), folder.path())?;
                let round = Round { cohort: self, addition, remarks, arrivals };
                let mapped = |bytes| progress(bytes, total_bytes);
                let Some(fates) = round.run(snapshot, register, &settings, &mapped)? else {
                    return Ok(None);
                };
                for (Arrival { source, file, .. }, fate) in round.arrivals.iter().zip(fates) {
                    added.note(source, fate);
                    added.read_bytes += source.bytes;
                    if fate == Fate::New
                        && has_sheet
                        && addition.lines_for(source, &file.labels.header).is_none()
                    {
                        added.unnamed_files.push(source.path.clone());
                    }
                }
                left.drain(..round.arrivals.len());
                has_committed = true;
                Ok(Some(()))
            })?;
        }
        if !has_committed {
            self.record_remarks(remarks)?;
        }
        // The writer whose files it has found may have been killed before it had synced its commit.
        self.place.sync(LOG)?;
        Ok(added)
    }
}

impl Register {
    /// Records a second member of a file, which no version will have, so that a withdrawal finds it in its batch.
    fn note_twin(&mut self, name: &str, id: MemberId, columns: Vec<String>) {
        let (_, first) = self.files[name].member.as_ref().expect("it has one");
        let mut twin = first.clone();
        let labels =
            BTreeSet::from_iter(columns.iter().map(|column| sluice_protocol::name_hash(column)));
        twin.declared.extend(labels);
        self.former.insert(id, twin);
    }
}
