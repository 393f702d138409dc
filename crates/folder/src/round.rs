//! Counts some files into one batch.
//!
//! They are mapped on this machine, with no ticket. Only then does the round reserve its members' numbers, write its batch
//! and commit. If another writer has changed the register meanwhile, the same function enters the files again, so that
//! change is judged by the same rules.
//!
//! Objects on S3 are mapped while they are downloaded, as if their contents were new. That map is used only if it was
//! given just the [order](MapOrder) that follows from their true hashes.

use crate::add::{Addition, GivenPaths};
use crate::input::{Arrival, Source};
use crate::manifest::Batch;
use crate::register::{Entry, Register, Scope, Tenure};
use crate::settings::Settings;
use crate::{Cohort, Snapshot};
use sluice_catalog::cohort::MemberKey;
use sluice_catalog::persons::Names;
use sluice_mapreduce::{
    Arriving, Description, Failure, Job, LocalOptions, MappedFiles, Naming, Result, Sheet,
    Workspace, tails,
};
use sluice_protocol::{BadFiles, DataFile, LabelRules, MemberId, Members, equal_inputs};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;

/// What becomes of a file that is given.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    New,
    Known,
    Withdrawn,
    /// It is bad, or the `add` is going to fail for one that is.
    LeftOut,
}

/// The bad files of one `add`.
#[derive(Default)]
pub struct Culprits {
    pub files: BadFiles,
    /// Those of the files that it has read so far whose names the cohort has counted.
    pub counted: std::collections::BTreeSet<String>,
}

impl Culprits {
    /// Why the `add` fails, once it has looked at all of its files.
    pub fn refusal(&self, addition: &Addition) -> Option<String> {
        let files = &self.files;
        match files.0.keys().find(|file| self.counted.contains(*file)) {
            _ if files.is_empty() => None,
            _ if !addition.sets_aside_bad_files || files.are_too_many() => Some(files.refusal()),
            counted => counted.map(|file| files.refusal_since(&BadFiles::is_not_new(file))),
        }
    }
}

/// All that decides what a round's map gives, besides the cohort's settings and the files' contents.
#[derive(PartialEq)]
struct MapOrder {
    rules: LabelRules,
    sheet: Option<Sheet>,
    /// The names and the paths of the new files.
    files: Vec<(String, PathBuf)>,
}

/// A map that was made before its files had been hashed.
pub struct EarlyMap {
    order: MapOrder,
    mapped: MappedFiles,
}

/// Some files that are counted together.
pub struct Round<'a> {
    pub cohort: &'a Cohort,
    pub addition: &'a Addition,
    pub paths: &'a GivenPaths<'a>,
    pub remarks: &'a BTreeMap<String, String>,
    pub arrivals: Vec<Arrival<'a>>,
}

impl Round<'_> {
    fn scope(&self) -> Scope {
        let sheet = self.addition.sheet.as_ref();
        // A line without a file may be meant for any.
        if sheet.is_some_and(|sheet| sheet.0.contains_key("")) {
            return Scope::whole();
        }
        let mut scope = Scope::default().with_sheet(sheet.is_some()).with_remarks(self.remarks);
        for Arrival { source, file, .. } in &self.arrivals {
            let lines = self.addition.lines_for(source, &file.labels.header);
            scope.enter(file, &lines.unwrap_or_default(), []);
            if let Some(path) = sheet.and_then(|sheet| sheet.lines_for(&source.path).path) {
                scope.match_line(path);
            }
        }
        scope
    }

    /// Enters its files. The new ones are left without a member.
    pub(crate) fn enter(&self, register: &mut Register) -> Result<Vec<Fate>> {
        let refused = |refusal| self.cohort.refused(refusal);
        register.persons.check_room_for(self.arrivals.len()).map_err(refused)?;
        self.check_names_are_apart(register)?;
        self.check_sheet(register)?;
        let mut sheet = Sheet::default();
        let mut files = Vec::new();
        let mut counted_as = Vec::new();
        for arrival in &self.arrivals {
            let Some(marks) = register.persons.admit(&arrival.file) else { continue };
            let mut file = arrival.file.clone();
            file.labels.withdrawn = marks;
            counted_as.push(register.holders_of(&file.name));
            let lines = self.enter_one(register, arrival.source, &file)?;
            sheet.0.extend(lines.map(|lines| (file.name.clone(), lines)));
            files.push(file);
        }
        self.record_names(register, &files, &sheet)?;
        for (file, before) in files.iter().zip(counted_as) {
            if register.holders_of(&file.name) != before {
                register.retire_member(&file.name);
            }
        }
        let mut request = register.repeated_withdrawal(&files, &sheet);
        // A file that has not been counted has no columns that could tell.
        let unread = BTreeSet::from_iter(register.unread_by(&request));
        for arrival in self.arrivals.iter().filter(|arrival| unread.contains(&arrival.file.name)) {
            if register.files[&arrival.file.name].member.is_none() {
                request
                    .ungrouped
                    .insert(arrival.file.name.clone(), self.cohort.has_ungrouped(arrival)?);
            }
        }
        register.repeat_withdrawal(&files, request);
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
        Ok(self.arrivals.iter().map(fate).collect())
    }

    /// Refuses a sheet whose lines for these files can be meant in two ways.
    fn check_sheet(&self, register: &Register) -> Result<()> {
        let Some(sheet) = &self.addition.sheet else { return Ok(()) };
        let given = self.arrivals.iter().map(|arrival| (&arrival.file, &*arrival.source.path));
        let given = Vec::from_iter(given);
        let names = BTreeSet::from_iter(given.iter().map(|(file, _)| &file.name));
        let others = register.files.iter().filter(|(name, _)| !names.contains(name));
        let others = Vec::from_iter(others.map(|(name, entry)| entry.as_file(name)));
        let others = Vec::from_iter(others.iter().map(|file| {
            let name = file.name.as_str();
            (file, self.paths.get(name).copied().unwrap_or(name))
        }));
        let dropped = register.dropped.iter().copied().collect();
        let checked = register.persons.check_sheet(sheet, &given, &others, &dropped);
        checked.map_err(|refusal| self.cohort.refused(refusal))
    }

    /// Brings the files into the table of persons, with the lines that the user's sheet has for each.
    fn record_names(
        &self,
        register: &mut Register,
        files: &[DataFile],
        sheet: &Sheet,
    ) -> Result<()> {
        let refused = |refusal| self.cohort.refused(refusal);
        let url = &self.cohort.url;
        let Register { persons, numbering, .. } = register;
        let entered = Vec::from_iter(files);
        let present = persons.present_lanes().clone();
        persons.release_ungrouped_reads(&entered, numbering);
        persons.edit([], &entered, numbering);
        persons.screen(&persons.present_lanes().difference(&present), numbering);
        let naming = Naming { sheet: (!sheet.0.is_empty()).then(|| sheet.clone()), chosen: None };
        if persons.reading(files, Some(&naming)).map_err(refused)?.renames {
            return Err(Failure::Input(format!(
                "the sample sheet renames a sample that an earlier one has named; if it is right, first \
                 run `sluice cohort relabel {url} --sample-sheet FILE`"
            )));
        }
        let otherwise =
            format!("add them under another, and then run `sluice cohort relabel {url}`");
        persons.check_reserved_names(files, naming.sheet.as_ref(), &otherwise).map_err(refused)?;
        if naming.sheet.is_some() {
            persons.record_sheet(sheet, &entered, false, numbering);
        }
        register.recall_names();
        Ok(())
    }

    /// Returns the lines that the sheet has for the file.
    fn enter_one(
        &self,
        register: &mut Register,
        source: &Source,
        file: &DataFile,
    ) -> Result<Option<Names>> {
        let Source { name, path, .. } = source;
        let url = &self.cohort.url;
        let hash = file.hash.expect("it has been hashed");
        let given = self.addition.lines_for(source, &file.labels.header);
        // A sheet need not keep the lines of anybody who is withdrawn.
        let mut declared =
            file.labels.header.parts(name).into_iter().filter_map(|part| part.sample);
        let has_withdrawn_sample = declared.any(|sample| register.is_withdrawn(sample));
        let is_named = || !register.names_in(name).is_ok_and(|names| names.is_empty());
        match (register.files.get(name), &given) {
            (Some(old), _) if old.hash != hash && !self.addition.replaces => {
                return Err(Failure::Input(format!(
                    "{url} has other content than {path} under the name {name}; give --replace if \
                     this takes its place, and otherwise add it under another name"
                )));
            }
            (Some(old), None) if old.hash != hash && is_named() => {
                return Err(Failure::Input(format!(
                    "a sample sheet has named the {name} that {path} replaces; give --sample-sheet again"
                )));
            }
            (None, None)
                if self.addition.sheet.is_some()
                    && !has_withdrawn_sample
                    && !self.addition.skips_unknown =>
            {
                return Err(Failure::Input(format!(
                    "the sample sheet names neither {path} nor any of its read groups; add a line for it, or give --skip-unknown"
                )));
            }
            _ => {}
        }
        let is_counted =
            register.files.get(name).is_some_and(|old| old.hash == hash && !old.is_wanted);
        if !is_counted {
            register.retire_member(name);
        }
        let tenure = match register.files.get(name) {
            Some(old) if old.hash == hash => old.tenure,
            _ if register.persons.is_former(hash) => Tenure::Returned,
            _ => Tenure::default(),
        };
        let (member, columns, unlisted_lines) = match register.files.remove(name) {
            Some(old) => (old.member, old.columns, old.unlisted_lines),
            None => (None, Vec::new(), Names::new()),
        };
        let mut entry = Entry {
            bytes: source.bytes,
            hash,
            stamp: source.key(),
            labels: file.labels.clone(),
            unlisted_lines: Names::new(),
            member,
            columns,
            is_wanted: false,
            tenure,
        };
        entry.keep_if_unlisted(given.clone().unwrap_or(unlisted_lines));
        register.files.insert(name.clone(), entry);
        Ok(given)
    }

    /// Two such names most likely come of naming another folder than last time. Only an export can bring both.
    fn check_names_are_apart(&self, register: &Register) -> Result<()> {
        let admitted = self.arrivals.iter().map(|arrival| &arrival.file);
        let admitted = admitted.filter(|file| register.persons.admit(file).is_some());
        let new =
            admitted.map(|file| &*file.name).filter(|name| !register.files.contains_key(*name));
        let new = BTreeSet::from_iter(new);
        for name in register.files.keys().map(String::as_str).chain(new.iter().copied()) {
            let clashes = |tail: &&str| {
                new.contains(tail) || new.contains(name) && register.files.contains_key(*tail)
            };
            if let Some(tail) = tails(name).skip(1).find(clashes) {
                return Err(Failure::Input(format!(
                    "{} would have files called both {name} and {tail}; name the same folder each \
                     time, or add one of them under another name",
                    self.cohort.url
                )));
            }
        }
        Ok(())
    }

    /// Refuses a line that the table has not taken. Only a file's counts show whether it has reads without a group.
    fn check_lines_are_recorded(&self, register: &Register) -> Result<()> {
        for Arrival { source, file, .. } in &self.arrivals {
            let Some(said) = self.addition.lines_for(source, &file.labels.header) else { continue };
            if register.renames_ungrouped(&file.name, &said) {
                return Err(Failure::Input(format!(
                    "the sample sheet gives the reads without a group in {} to another sample than is \
                     recorded; if it is right, first run `sluice cohort relabel {} --sample-sheet FILE`",
                    file.name, self.cohort.url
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

    /// Enters its files, and says which are to be mapped, and how.
    fn plan(&self, register: &mut Register) -> Result<(Vec<Fate>, Vec<&Arrival<'_>>, MapOrder)> {
        let fates = self.enter(register)?;
        let new = self.arrivals.iter().zip(&fates).filter(|(_, fate)| **fate == Fate::New);
        let new = Vec::from_iter(new.map(|(arrival, _)| arrival));
        let files = new.iter().map(|new| (new.file.name.clone(), new.local.clone())).collect();
        let sheet = register.sheet_of(new.iter().map(|new| &new.file.name))?;
        Ok((fates, new, MapOrder { rules: register.rules(), sheet, files }))
    }

    fn open_job(
        &self,
        snapshot: &Snapshot<'_>,
        settings: &Settings,
        order: &MapOrder,
    ) -> Result<Box<dyn Job>> {
        let description = Description {
            sheet: order.sheet.clone(),
            refuses_unknown: !self.addition.skips_unknown,
            ..Default::default()
        };
        self.cohort.open_job(snapshot, settings, order.rules.clone(), description)
    }

    pub(crate) fn local_options(&self) -> LocalOptions {
        let work = &self.cohort.work;
        let workspace = Workspace::new(work.scratch.clone(), work.memory_bytes);
        LocalOptions { threads: work.threads, workspace, split_bytes: None }
    }

    /// Maps files that are only [foreseen](Cohort::foresee). It records nothing.
    pub fn map_early(
        &self,
        snapshot: &Snapshot<'_>,
        settings: &Settings,
        arriving: &HashMap<&str, Arriving>,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<EarlyMap> {
        let (_, _, order) = self.plan(&mut snapshot.register_to_edit(&self.scope())?)?;
        let job = &*self.open_job(snapshot, settings, &order)?;
        let options = &self.local_options();
        let mapped =
            MappedFiles::map(job, &order.files, arriving, &settings.bounds, options, progress)?;
        Ok(EarlyMap { order, mapped })
    }

    /// Returns nothing if it must begin again. It adds to the `bad` files, and commits only if it may do without them.
    pub fn run(
        &self,
        snapshot: &Snapshot<'_>,
        settings: &Settings,
        early: Option<EarlyMap>,
        bad: &mut Culprits,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Option<Vec<Fate>>> {
        let mut register = snapshot.register_to_edit(&self.scope())?;
        // It has only the persons that these files concern.
        let knows_some = register.persons.person_records().next().is_some();
        let (fates, new, order) = self.plan(&mut register)?;
        let job = &*self.open_job(snapshot, settings, &order)?;
        let key = |new: &&Arrival<'_>| {
            MemberKey::of(&register.files[&new.file.name].as_file(&new.file.name))
        };
        let mapped = match early.filter(|early| early.order == order) {
            Some(early) => Ok(early.mapped),
            None => {
                let (whole, options) = (&HashMap::new(), &self.local_options());
                MappedFiles::map(job, &order.files, whole, &settings.bounds, options, progress)
            }
        };
        new.iter().try_for_each(|new| new.source.check_unchanged())?;
        let mapped = mapped?;
        bad.files.absorb(&mapped.bad_files);
        if bad.refusal(self.addition).is_some() {
            return Ok(Some(vec![Fate::LeftOut; self.arrivals.len()]));
        }
        let is_sound = |arrival: &&Arrival<'_>| !mapped.bad_files.has(&arrival.file.name);
        let sound =
            Round { arrivals: self.arrivals.iter().filter(is_sound).cloned().collect(), ..*self };
        let new = Vec::from_iter(new.into_iter().filter(is_sound));
        if job.refuses_equal_inputs() {
            sound.refuse_shared_reads((snapshot, settings), job, (&new, &mapped), knows_some)?;
        }
        let keys = Vec::from_iter(new.iter().map(|new| key(new).expect("it has a hash").0));
        // The sound files are entered again if the register has others.
        let mut entered = mapped.bad_files.is_empty().then_some((register, fates));
        let counted = Counted { job, new, keys, mapped };
        // Whoever has closed its ticket may have left the rules as they were.
        for _ in 0..crate::MAX_TRIES {
            match sound.store(snapshot, settings, &counted, entered.take())? {
                Stored::Committed(fates) => {
                    let mut fates = fates.into_iter();
                    let fate = |arrival: &Arrival<'_>| match counted
                        .mapped
                        .bad_files
                        .has(&arrival.file.name)
                    {
                        true => Fate::LeftOut,
                        false => fates.next().expect("each sound file has one"),
                    };
                    return Ok(Some(self.arrivals.iter().map(fate).collect()));
                }
                Stored::Closed => continue,
                Stored::Outdated => break,
            }
        }
        Ok(None)
    }

    /// A first try has the snapshot's register, in which the files are `entered`.
    fn store(
        &self,
        snapshot: &Snapshot<'_>,
        settings: &Settings,
        counted: &Counted<'_>,
        entered: Option<(Register, Vec<Fate>)>,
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
        let mut fates = Vec::new();
        let mut made = None;
        if let Some((mut register, first_fates)) = entered {
            let is_whole = self.give_members(&mut register, counted, &members)?;
            assert!(is_whole, "just the new files were mapped");
            made = Some(register);
            fates = first_fates;
        }
        let mut applies = true;
        let edit = |register: &mut Register| {
            fates = self.enter(register)?;
            applies = self.give_members(register, counted, &members)?;
            Ok(applies)
        };
        let is_committed = self.cohort.commit_edit(ticket, &self.scope(), made, edit, |next| {
            let is_of_use = |batch: &Batch| batch.members.intersects(&next.current);
            let batch = batch.clone().filter(is_of_use);
            next.batches.extend(batch);
            true
        })?;
        Ok(match is_committed {
            true => Stored::Committed(fates),
            false if applies => Stored::Closed,
            false => Stored::Outdated,
        })
    }

    /// Says whether the files that were mapped are those that the register wants.
    fn give_members(
        &self,
        register: &mut Register,
        counted: &Counted<'_>,
        members: &[sluice_protocol::Member],
    ) -> Result<bool> {
        if counted.job.refuses_equal_inputs() {
            self.refuse_copies(register, &counted.new, &counted.mapped)?;
        }
        for (Arrival { file, .. }, member) in counted.new.iter().zip(members) {
            let columns = Vec::from_iter(member.labels.iter().cloned());
            match register.files.get(&file.name).map(|entry| entry.member.is_some()) {
                Some(false) => register.give_member(&file.name, member.id, rand::random(), columns),
                // Another writer was quicker.
                Some(true) => register.note_twin(&file.name, member.id, columns),
                None => return Ok(false),
            }
        }
        self.check_lines_are_recorded(register)?;
        Ok(register.files.values().all(|entry| entry.member.is_some()))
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
