//! Brings a cohort the records of a data set's files that it lacks, one of the cluster's batches at a time.

use super::{Carried, DataSet, Errand, Standing};
use super::{columns, rolls};
use crate::manifest::Batch;
use crate::reader::Chained;
use crate::register::{Entry, Register, Scope, Tenure, lines_for};
use crate::settings::Settings;
use crate::{Cohort, Snapshot, log};
use sluice_mapreduce::cohort::{carve, labels_of, renumber};
use sluice_mapreduce::{
    Description, Failure, Job, Opened, PartBytes, Result, Sheet, Threshold, disk, unwritable,
};
use sluice_protocol::{
    AttributedLane, BasePart, CarriedFile, CopyOrder, Grounds, LEDGER, MemberId, Members,
    Partition, Review, Roll, StoreOutline, StoredFile, Transcript, WhichStore,
};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Mutex;

/// Blobs are fetched together until they have this size. That bounds the temporary files.
const WINDOW_BYTES: Threshold<u64> = Threshold::new(1 << 30, 4 << 10);

/// Some files of the data set, by the members that they have there.
type Wanted<'a> = BTreeMap<MemberId, (&'a CarriedFile, &'a StoredFile)>;

/// What a night says of the data set's persons. That is empty for those of whom only the cohort says anything.
fn remarks_to_follow(
    data_set: &Roll,
    night: &Description,
    register: &Register,
) -> BTreeMap<String, String> {
    let mut remarks = columns::remarks_by_person(data_set, night);
    let persons = data_set.files.iter().flat_map(|file| &file.persons);
    for person in persons.filter(|person| register.remark_on(person).is_some()) {
        remarks.entry(person.clone()).or_default();
    }
    remarks
}

impl Cohort {
    /// Makes this a copy of a data set's store, which is created if need be. The data set calls it `link`. Files that
    /// were added only here stay.
    pub fn export_from(
        &self,
        data_set: &dyn DataSet,
        link: &str,
        store: WhichStore,
    ) -> Result<Carried> {
        let mut errand = Errand {
            cohort: self,
            data_set,
            link,
            store,
            is_export: true,
            standing: Standing::Strangers,
            carried: Carried::default(),
        };
        let exists = log::latest(&self.place)?.is_some();
        if exists && errand.store == WhichStore::Only {
            let settings = self.retrying(|snapshot| snapshot.settings().map(Some))?;
            errand.store = super::store_like(data_set, &settings)?;
        } else if !exists {
            let transcript = errand.transcript()?;
            let (outline, program, _) = errand.check_source(&transcript)?;
            self.init_like(outline, &program)?;
        }
        errand.join()?;
        // An erasure does not wait for what cannot be carried.
        let mut had = BTreeSet::new();
        let outcome =
            errand.retrying(|errand, transcript| errand.export_files(transcript, &mut had));
        let ending = errand.exchange_withdrawals().and_then(|()| errand.finish(outcome.is_ok()));
        outcome.and(ending)?;
        self.scrub().map(|()| errand.carried)
    }
}

impl Register {
    /// Enters some files of a data set, and leaves them without members. A withdrawal may keep any of them out.
    fn enter_exported(&mut self, wanted: &Wanted<'_>, sheet: Option<&Sheet>) -> Result<()> {
        let roll = Roll {
            files: wanted.values().map(|(file, _)| (*file).clone()).collect(),
            ..Default::default()
        };
        self.persons.check_roll(&roll).map_err(|refusal| Failure::Retryable(refusal.reason))?;
        self.persons.learn(&roll.files, true, &mut self.numbering);
        let mut files = Vec::new();
        for (carried, stored) in wanted.values() {
            let mut file = carried.as_file();
            let Some(marks) = self.persons.admit(&file) else { continue };
            file.labels.withdrawn = marks;
            self.retire_member(&file.name);
            let hash = carried.attribution.content;
            let stamp = self
                .files
                .get(&file.name)
                .filter(|old| old.hash == hash)
                .map_or(0, |old| old.stamp);
            let entry = Entry {
                bytes: file.bytes,
                hash,
                stamp,
                labels: file.labels.clone(),
                unlisted_lines: Default::default(),
                member: None,
                columns: Vec::new(),
                is_wanted: stored.is_wanted,
                tenure: Tenure::Plain { returns: carried.attribution.returns },
            };
            self.files.insert(file.name.clone(), entry);
            files.push(file);
        }
        self.persons.edit([], &Vec::from_iter(&files), &mut self.numbering);
        self.persons.learn(&roll.files, true, &mut self.numbering);
        self.name_exported(&files, sheet)
    }

    fn awaits_member(&self, name: &str) -> bool {
        self.files.get(name).is_some_and(|entry| entry.member.is_none())
    }

    /// Whether the cluster's member of a file may have a withdrawn person's reads, or name.
    fn bears_on(&self, file: &CarriedFile) -> bool {
        let withdrawn = self.persons.withdrawn_names();
        let mut names =
            file.attribution.lanes.iter().flat_map(|lane| [lane.holder, lane.declared]).flatten();
        names.any(|name| withdrawn.contains(&name))
            || !self.files[&file.name].labels.withdrawn.is_empty()
    }
}

impl Errand<'_> {
    pub(super) fn no_store(&self) -> Failure {
        let name = self.data_set.name();
        Failure::Input(match self.store {
            WhichStore::Key(_) => format!(
                "data:{name} has no cohort store with the reference and the read filters of {}; name a new folder",
                self.cohort.url
            ),
            _ => format!(
                "data:{name} has no cohort store; `sluice run variants --deliver changes` makes one"
            ),
        })
    }

    /// Enters the files that are to be carried into a register that is not committed, to see whether it refuses any.
    pub(super) fn try_entering(
        &mut self,
        transcript: &Transcript,
        register: &mut Register,
        sheet: Option<&Sheet>,
    ) -> Result<()> {
        let wanted = self.wanted_files(transcript, register, &BTreeSet::new(), true);
        if wanted.is_empty() { Ok(()) } else { register.enter_exported(&wanted, sheet) }
    }

    /// `had` are the marks that this command has carried.
    fn export_files(
        &mut self,
        transcript: &Transcript,
        had: &mut BTreeSet<u64>,
    ) -> Result<Option<()>> {
        let cohort = self.cohort;
        let outline = transcript.store.as_ref().ok_or_else(|| self.no_store())?;
        let (settings, register) = cohort.retrying(|snapshot| {
            Ok(Some((snapshot.settings()?, snapshot.register(&Scope::whole())?)))
        })?;
        self.check_store_fits(outline, &settings)?;
        if !transcript.roll.withdrawn.is_subset(register.persons.withdrawn_names()) {
            return self.exchange_withdrawals().map(|()| None);
        }
        let (program, description) =
            cohort.registry.forget_files(&self.data_set.complete_program(&outline.program)?)?;
        if cohort.follow_reference(&settings, &program)? {
            return Ok(None);
        }
        self.check_file_names(transcript, &register)?;
        let is_ahead = cohort.has_outgrown(&settings, &program)?;
        if is_ahead && cohort.follow_back(transcript, &program)? {
            return Ok(None);
        }
        let wanted = self.wanted_files(transcript, &register, had, is_ahead);
        let remarks = remarks_to_follow(&transcript.roll, &description, &register);
        let is_unnamed = register.lacks_names();
        drop(register);
        let sheet = description.sheet.as_ref();
        self.check_is_recorded(transcript, sheet)?;
        cohort.record_remarks(&remarks)?;
        if is_unnamed {
            cohort.complete_names(&transcript.roll, sheet)?;
        }
        for (members, blobs) in &transcript.batches {
            let some = Wanted::from_iter(
                members.iter().filter_map(|member| Some((member, *wanted.get(&member)?))),
            );
            if some.is_empty() {
                continue;
            }
            let source = Source::new(self.data_set, outline, blobs, &cohort.work.scratch)?;
            let arrival = Arrival { cohort, settings: &settings, wanted: &some, sheet };
            let snapshot = cohort.snapshot()?;
            let stored = arrival.store(&snapshot, &source);
            self.carried.bytes += source.fetched_bytes();
            let Some(count) = stored? else { return Ok(None) };
            // The sweep at the end tries again, and reports a failure.
            _ = cohort.delete_merged_segments(&snapshot.manifest);
            self.carried.new_files += count;
            had.extend(some.values().map(|(_, stored)| stored.mark));
        }
        self.export_spares(transcript, outline, &settings, is_ahead)
    }

    /// The files whose records the cohort lacks, or has in another making that is no better. Its reference may be
    /// `ahead` of the cluster's.
    fn wanted_files<'t>(
        &mut self,
        transcript: &'t Transcript,
        register: &Register,
        had: &BTreeSet<u64>,
        is_ahead: bool,
    ) -> Wanted<'t> {
        let mut wanted = Wanted::new();
        self.carried.known_files = 0;
        self.carried.lacking_files.clear();
        for (file, stored) in transcript.roll.files.iter().zip(&transcript.stored) {
            let own = register.files.get(&file.name);
            let own = own.filter(|own| own.hash == file.attribution.content);
            let is_alike = |own: &Entry| {
                own.member.as_ref().is_some_and(|(_, member)| member.mark == stored.mark)
                    && (!own.is_wanted || stored.is_wanted)
            };
            let is_better = |own: &Entry| !own.is_wanted && (stored.is_wanted || is_ahead);
            // A sheet may have given somebody reads without a group that nobody has looked for.
            let may_have_reads =
                |lane: &&AttributedLane| lane.has_reads.unwrap_or(lane.grounds == Grounds::Settled);
            let mut lanes = file.attribution.lanes.iter().filter(may_have_reads);
            match stored.member {
                _ if had.contains(&stored.mark) => {}
                _ if lanes.all(|lane| rolls::is_withheld(lane, &transcript.roll.withdrawn)) => {}
                Some(member) if !own.is_some_and(|own| is_alike(own) || is_better(own)) => {
                    _ = wanted.insert(member, (file, stored))
                }
                None if own.is_none() => self.carried.lacking_files.push(file.name.clone()),
                _ => self.carried.known_files += 1,
            }
        }
        if transcript.unhashed_files > 0 {
            self.carried
                .lacking_files
                .push(format!("{} that are not hashed yet", transcript.unhashed_files));
        }
        wanted
    }
}

/// One of the cluster's batches, whose blobs are fetched as they are needed.
pub(super) struct Source<'a> {
    data_set: &'a dyn DataSet,
    store: u64,
    blobs: &'a [BasePart],
    folder: tempfile::TempDir,
    /// The first range that has not been fetched.
    next: Mutex<usize>,
}

impl<'a> Source<'a> {
    pub fn new(
        data_set: &'a dyn DataSet,
        store: &StoreOutline,
        blobs: &'a [BasePart],
        scratch: &Path,
    ) -> Result<Source<'a>> {
        let folder = tempfile::tempdir_in(scratch).map_err(disk(scratch))?;
        Ok(Source { data_set, store: store.id, blobs, folder, next: Mutex::new(0) })
    }

    pub fn fetched_bytes(&self) -> u64 {
        let next = *self.next.lock().expect("no holder of this lock panics");
        self.blobs[..next].iter().map(|blob| blob.bytes).sum()
    }

    /// A range's blob and its length. It can be taken once.
    pub fn take(&self, range: Partition) -> Result<(File, u64)> {
        let path = |range: usize| self.folder.path().join(range.to_string());
        let range = range as usize;
        let blob = self
            .blobs
            .get(range)
            .ok_or_else(|| Failure::Fatal(format!("a batch lacks range {range}")))?;
        let own = path(range);
        let mut next = self.next.lock().expect("no holder of this lock panics");
        while *next <= range {
            let mut bytes = 0;
            let fits = |blob: &&BasePart| {
                bytes += blob.bytes;
                bytes - blob.bytes < WINDOW_BYTES.get()
            };
            let window = *next..*next + self.blobs[*next..].iter().take_while(fits).count();
            let paths = Vec::from_iter(window.clone().map(path));
            // Another thread's try may have left some.
            paths.iter().for_each(|path| _ = std::fs::remove_file(path));
            self.data_set.fetch(self.store, &self.blobs[window.clone()], &paths)?;
            *next = window.end;
        }
        let file = File::open(&own).map_err(disk(&own))?;
        std::fs::remove_file(&own).map_err(disk(&own))?;
        Ok((file, blob.bytes))
    }
}

/// The files that come with one of the cluster's batches.
struct Arrival<'a> {
    cohort: &'a Cohort,
    settings: &'a Settings,
    wanted: &'a Wanted<'a>,
    /// That of the cluster's latest night.
    sheet: Option<&'a Sheet>,
}

/// How their members become the cohort's.
pub(super) struct Passage<'a> {
    job: &'a dyn Job,
    /// Those that pass as they are, and then the copies.
    members: Members,
    /// The others are first copied without what is withdrawn, so that no pack ever has that.
    copying: CopyOrder,
    first: MemberId,
    scratch: &'a Path,
}

impl<'a> Passage<'a> {
    /// The `plain` members get the numbers from `first` on, and the `copied` ones, which have these keys, get the next.
    pub fn new(
        job: &'a dyn Job,
        plain: Members,
        copied: BTreeMap<MemberId, [u8; 16]>,
        first: MemberId,
        scratch: &'a Path,
    ) -> Passage<'a> {
        let copies = MemberId::MAX - copied.len() as MemberId..MemberId::MAX;
        let copying = CopyOrder {
            members: copied.keys().copied().collect(),
            first: copies.start,
            files: copied.into_values().collect(),
            label: None,
            kept: None,
            forfeited: Members::default(),
        };
        Passage { job, members: plain.iter().chain(copies).collect(), copying, first, scratch }
    }

    /// Writes the cohort's batch, given the blob of the ledger that was taken from the source. Also returns each
    /// member's columns.
    pub fn store(
        mut self,
        cohort: &Cohort,
        ticket: &log::Ticket<'_>,
        source: &Source<'_>,
        taken_ledger: (File, u64),
    ) -> Result<(Batch, Vec<Vec<String>>)> {
        let mut ledger = Vec::new();
        if let Some(Review::Carved(kept)) = self.write(LEDGER, taken_ledger, &mut ledger)? {
            self.copying.kept = Some(kept);
        }
        let members = Members::from(self.first..self.first + self.members.len() as MemberId);
        let columns = labels_of(PartBytes { file: &ledger, bytes: ledger.len() as u64 }, &members)?;
        let layers = ticket.write(
            source.blobs.len() as Partition,
            (cohort.work.threads, &cohort.work),
            |range, out| match range {
                LEDGER => out.write_all(&ledger).map_err(unwritable),
                _ => self.write(range, source.take(range)?, out).map(drop),
            },
        )?;
        Ok((Batch { members, layers }, columns))
    }

    /// The ledger's task reports what the copies keep.
    fn write(
        &self,
        range: Partition,
        (blob, bytes): (File, u64),
        out: &mut dyn Write,
    ) -> Result<Option<Review>> {
        let blob = PartBytes { file: &Opened(&blob), bytes };
        if self.copying.members.is_empty() {
            return renumber(self.job, blob, &self.members, self.first, out).map(|_| None);
        }
        let copies = tempfile::tempfile_in(self.scratch).map_err(disk(self.scratch))?;
        let mut writer = BufWriter::new(&copies);
        let review = carve(self.job, blob, range, &self.copying, &mut writer)?;
        if let Some(Review::Indivisible(_)) = review {
            return Err(Failure::Input(
                "the store has a withdrawn sample's pileups only as one sum with another's; run a night, \
                 which reads their file again, and then repeat the export".into(),
            ));
        }
        writer.flush().map_err(disk(self.scratch))?;
        let copied_bytes = copies.metadata().map_err(disk(self.scratch))?.len();
        let copies = PartBytes { file: &Opened(&copies), bytes: copied_bytes };
        let both = PartBytes { file: &Chained([blob, copies]), bytes: bytes + copied_bytes };
        renumber(self.job, both, &self.members, self.first, out).map(|_| review)
    }
}

impl Arrival<'_> {
    /// Returns how many files it has stored, unless a withdrawal has come between.
    fn store(&self, snapshot: &Snapshot<'_>, source: &Source<'_>) -> Result<Option<usize>> {
        let Arrival { cohort, settings, wanted, sheet } = *self;
        let mut scope = Scope::default().with_sheet(sheet.is_some());
        for (carried, _) in wanted.values() {
            let file = carried.as_file();
            let lines = sheet.map(|sheet| lines_for(sheet, &file.name, &file.labels.header));
            let names =
                carried.attribution.lanes.iter().flat_map(|lane| [lane.holder, lane.declared]);
            scope.enter(&file, &lines.unwrap_or_default(), names.flatten());
        }
        let mut register = snapshot.register_to_edit(&scope)?;
        register.enter_exported(wanted, sheet)?;
        let (copied, plain): (Wanted<'_>, Wanted<'_>) = wanted
            .iter()
            .filter(|(_, (file, _))| register.awaits_member(&file.name))
            .partition(|(_, (file, _))| {
                // No withdrawal could find a name that only the sheet has for somebody.
                register.bears_on(file)
                    || sheet.is_some_and(|sheet| columns::is_renamed(file, sheet))
            });
        let files = Vec::from_iter(plain.values().chain(copied.values()).copied());
        if files.is_empty() {
            return Ok(Some(0));
        }
        let names = register.sheet_of(copied.values().map(|(file, _)| &file.name))?;
        let description = Description { sheet: names, ..Description::default() };
        let job = &*cohort.open_job(snapshot, settings, register.rules(), description)?;
        let mut first = 0;
        let ticket = cohort.ticket(snapshot, |next| {
            first = next.next_member;
            next.next_member += files.len() as MemberId;
            true
        })?;
        let Some(ticket) = ticket else { return Ok(None) };

        let keys = copied.iter().map(|(member, (_, stored))| (*member, stored.key)).collect();
        let plain = plain.keys().copied().collect();
        let passage = Passage::new(job, plain, keys, first, &cohort.work.scratch);
        let (batch, columns) = passage.store(cohort, &ticket, source, source.take(LEDGER)?)?;

        let give_members = |register: &mut Register| {
            for (((file, stored), columns), id) in files.iter().zip(&columns).zip(first..) {
                if !register.awaits_member(&file.name) {
                    return false;
                }
                register.give_member(&file.name, id, stored.mark, columns.clone());
            }
            wanted.values().all(|(file, _)| !register.awaits_member(&file.name))
        };
        assert!(give_members(&mut register), "just these files were entered");
        let edit = |register: &mut Register| {
            register.enter_exported(wanted, sheet).map(|()| give_members(register))
        };
        let is_committed = cohort.commit_edit(ticket, &scope, Some(register), edit, |next| {
            next.batches.push(batch.clone());
            true
        })?;
        Ok(is_committed.then_some(files.len()))
    }
}
