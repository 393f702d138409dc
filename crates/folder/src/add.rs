//! Finds which of the given files the cohort lacks, and has them counted in [rounds](Round).

use crate::Cohort;
use crate::input::{Arrival, Incoming, Source, check_names_differ};
use crate::place::LOG;
use crate::register::{Entry, Register, Scope, lines_for};
use crate::round::{Culprits, Fate, Round};
use serde::Serialize;
use sluice_catalog::persons::{NameHash, Names};
use sluice_mapreduce::{BadFiles, Failure, Result, Sheet, Threshold, disk, tails};
use sluice_plan::merging::MAX_BATCH_MEMBERS;
use sluice_protocol::{Header, check_one_file_each, name_hash};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::PathBuf;

/// A round ends with the file that takes it past this size. That bounds its temporary files, and what a kill costs.
const FULL_ROUND_BYTES: Threshold<u64> = Threshold::new(64 << 30, 1);

/// What `sluice cohort add` is given.
#[derive(Default)]
pub struct Addition {
    /// The files.
    pub sources: Vec<Source>,
    /// The files that it leaves to the other tasks of an array. Its sheet is matched with these too.
    pub other_shares: Vec<Source>,
    /// Whether one may take the place of other content under its name.
    pub replaces: bool,
    /// Its lines for other files than these are not recorded, and must not contradict what is.
    pub sheet: Option<Sheet>,
    /// A table of remarks, such as sexes. It may name samples that come later.
    pub remarks: Option<PathBuf>,
    /// Whether its sheet may leave files out, and its job may pass over what it does not know.
    pub skips_unknown: bool,
    /// Whether it does without the new files that are bad.
    pub sets_aside_bad_files: bool,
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
    /// Those that it has set aside.
    pub bad_files: BadFiles,
}

/// The path of each file that is given to any task, by its name. The cohort keeps only the names.
pub type GivenPaths<'a> = BTreeMap<&'a str, &'a str>;

/// Refuses a sheet that has one line for two of these files. Each round compares it with the cohort's files too, but by then
/// the wrong one may have taken the line.
fn check_lines_differ(sheet: &Sheet, paths: &GivenPaths<'_>) -> Result<()> {
    let matches = paths.values().filter_map(|path| Some((sheet.lines_for(path).path?, *path)));
    check_one_file_each(matches, &HashSet::new()).map_err(Failure::Input)
}

impl Addition {
    fn given_paths(&self) -> GivenPaths<'_> {
        let all = self.sources.iter().chain(&self.other_shares);
        all.map(|source| (source.name.as_str(), source.path.as_str())).collect()
    }

    /// What its sheet says of a file, if it says anything.
    pub(crate) fn lines_for(&self, source: &Source, header: &Header) -> Option<Names> {
        let lines = lines_for(self.sheet.as_ref()?, &source.path, header);
        (!lines.is_empty()).then_some(lines)
    }

    /// The names that its sheet or the header give a file's reads, if any do.
    fn samples_of(&self, source: &Source, header: &Header) -> Option<BTreeSet<NameHash>> {
        let given = self.lines_for(source, header);
        let given = given.iter().flat_map(|lines| lines.values()).map(String::as_str);
        let declared = header.parts(&source.name).into_iter().filter_map(|part| part.sample);
        let samples = BTreeSet::from_iter(given.chain(declared).map(name_hash));
        (!samples.is_empty()).then_some(samples)
    }
}

impl Register {
    /// The fate of a source that need not be read. The cohort may have an `entry` of its name.
    fn fate_unread(
        &self,
        source: &Source,
        entry: Option<&Entry>,
        addition: &Addition,
    ) -> Option<Fate> {
        if self.barred.contains(&source.key()) {
            return Some(Fate::Withdrawn);
        }
        let entry = entry?;
        let said = addition.lines_for(source, &entry.labels.header);
        let is_recorded = said.is_none_or(|said| self.has_recorded(&source.name, &said));
        (entry.stamp == source.key() && !entry.is_wanted && is_recorded).then_some(Fate::Known)
    }
}

/// The first of these sources, as many as make one batch.
fn next_round<'a, 'b>(sources: &'b [&'a Source]) -> &'b [&'a Source] {
    // Rounds of one size leave no small last batch to be merged.
    let most = sources.len().div_ceil(sources.len().div_ceil(MAX_BATCH_MEMBERS).max(1));
    let mut bytes = 0;
    let fits = |source: &&&Source| {
        bytes += source.bytes;
        bytes - source.bytes < FULL_ROUND_BYTES.get()
    };
    &sources[..sources.iter().take(most).take_while(fits).count()]
}

impl Added {
    fn note(&mut self, source: &Source, fate: Fate) {
        match fate {
            Fate::New => self.new_files += 1,
            Fate::Known => self.known_files += 1,
            Fate::LeftOut => {}
            Fate::Withdrawn => self.withdrawn_files.push(source.path.clone()),
        }
    }
}

impl Cohort {
    /// Refuses a sheet that corrects a file which the cohort has, and which is not given. Applying the rest could be half of a swap.
    fn check_other_lines(&self, sheet: &Sheet, given: &GivenPaths<'_>) -> Result<()> {
        let used = given.values().filter_map(|path| sheet.lines_for(path).path);
        let used = HashSet::<_>::from_iter(used);
        let others = sheet.0.keys().filter(|path| !used.contains(path.as_str()));
        let others = Vec::from_iter(others);
        if others.is_empty() {
            return Ok(());
        }
        // The folders above a file's name are not kept, so any longer path may be its own.
        let mut longer = HashMap::<_, Vec<&str>>::new();
        for path in others {
            tails(path).skip(1).for_each(|tail| longer.entry(tail).or_default().push(path));
        }
        let register = self.retrying(|snapshot| snapshot.register(&Scope::whole()).map(Some))?;
        for (name, entry) in
            register.files.iter().filter(|(name, _)| !given.contains_key(name.as_str()))
        {
            let own = sheet.lines_for(name).path;
            let mut paths =
                Vec::from_iter(longer.get(name.as_str()).into_iter().flatten().copied());
            // A round finds out whether a given file's line may be this one's too.
            if own.is_some_and(|own| used.contains(own)) {
                continue;
            } else if own.is_some() || paths.is_empty() {
                paths.push(name);
            }
            let is_contradicted = |path: &&str| {
                let said = lines_for(sheet, path, &entry.labels.header);
                register.persons.is_contradicted(&entry.as_file(name), &said)
            };
            if paths.iter().all(is_contradicted) {
                return Err(Failure::Input(format!(
                    "the sample sheet gives reads of {name} to another sample than {url} has recorded; if \
                     it is right, first run `sluice cohort relabel {url} --sample-sheet FILE` with it",
                    url = self.url
                )));
            }
        }
        Ok(())
    }

    /// Records which of these files are set aside, so that each update names them.
    fn record_set_aside(
        &self,
        sources: &[Source],
        bad: &BadFiles,
        samples: &BTreeMap<NameHash, BTreeSet<NameHash>>,
    ) -> Result<()> {
        let recorded = self.edit(&Scope::default(), |register, _| {
            let before = register.set_aside.clone();
            let samples_before = register.samples_set_aside.clone();
            sources.iter().for_each(|source| register.forget_set_aside(&source.name));
            register.set_aside.absorb(bad);
            register.samples_set_aside.extend(samples.clone());
            let is_same =
                register.set_aside == before && register.samples_set_aside == samples_before;
            Ok((!is_same).then_some(()))
        });
        recorded.map(drop)
    }

    /// Counts the files that the cohort lacks. Each call of `progress` tells of so many more bytes mapped, and of how
    /// many are to be. If it fails, the rounds that it has committed stay.
    pub fn add(&self, addition: &Addition, progress: &(dyn Fn(u64, u64) + Sync)) -> Result<Added> {
        check_names_differ(&addition.sources)?;
        let paths = &addition.given_paths();
        if let Some(sheet) = &addition.sheet {
            check_lines_differ(sheet, paths)?;
            self.check_other_lines(sheet, paths)?;
        }
        let settings = self.retrying(|snapshot| snapshot.settings().map(Some))?;
        let remarks = addition.remarks.as_ref();
        let remarks = remarks.map(|path| self.registry.read_remarks(&settings.program(), path));
        let remarks = &remarks.transpose()?.unwrap_or_default();
        let mut added = Added::default();
        let mut left = Vec::from_iter(&addition.sources);
        let mut total_bytes = None;
        let mut has_committed = false;
        let mut bad = Culprits::default();
        let mut bad_samples = BTreeMap::new();
        let mut had_bad_files = false;
        while !left.is_empty() && !bad.files.are_too_many() {
            let folder =
                tempfile::tempdir_in(&self.work.scratch).map_err(disk(&self.work.scratch))?;
            self.retrying(|snapshot| {
                let named = left.iter().filter(|_| addition.sheet.is_some());
                let register =
                    snapshot.register(&Scope::to_read(named.map(|source| &source.name)))?;
                let unnamed = left.iter().filter(|_| addition.sheet.is_none());
                let unnamed = snapshot.entries(unnamed.map(|source| name_hash(&source.name)))?;
                let entries = if addition.sheet.is_some() { &register.files } else { &unnamed };
                let has_sheet = register.persons.has_sheet() || addition.sheet.is_some();
                had_bad_files |= !register.set_aside.is_empty();
                left.retain(|source| {
                    let fate = register.fate_unread(source, entries.get(&source.name), addition);
                    fate.map(|fate| added.note(source, fate)).is_none()
                });
                if left.is_empty() {
                    return Ok(Some(()));
                }
                self.check_growth_can_end(snapshot, (&left, &addition.other_shares), entries)?;
                let total_bytes =
                    *total_bytes.get_or_insert(left.iter().map(|source| source.bytes).sum());
                let sources = next_round(&left);
                let count = sources.len();
                let remarks = if has_committed { &BTreeMap::new() } else { remarks };
                let round_of =
                    |arrivals| Round { cohort: self, addition, paths, remarks, arrivals };
                let mapped = |bytes| progress(bytes, total_bytes);
                let incoming = Incoming::new(sources, folder.path())?;
                // An object whose name the cohort knows may well have the content that it knows.
                let are_new = sources.iter().all(|source| !entries.contains_key(&source.name));
                let counted = sources.iter().filter(|source| entries.contains_key(&source.name));
                bad.counted.extend(counted.map(|source| source.name.clone()));
                let early = incoming.download(|arriving| {
                    let foreseen = round_of(are_new.then(|| self.foresee(&incoming))?.ok()?);
                    // Whatever fails here is tried again, and reported then.
                    foreseen.map_early(snapshot, &settings, arriving, &mapped).ok()
                })?;
                let round = round_of(self.examine(&incoming, &mut bad.files)?);
                let Some(fates) = round.run(snapshot, &settings, early, &mut bad, &mapped)? else {
                    return Ok(None);
                };
                for (Arrival { source, file, .. }, fate) in round.arrivals.iter().zip(fates) {
                    added.note(source, fate);
                    added.read_bytes += source.bytes;
                    if bad.files.has(&source.name) {
                        let samples = addition.samples_of(source, &file.labels.header);
                        bad_samples.extend(samples.map(|names| (name_hash(&source.name), names)));
                    }
                    if fate == Fate::New
                        && has_sheet
                        && addition.lines_for(source, &file.labels.header).is_none()
                    {
                        added.unnamed_files.push(source.path.clone());
                    }
                }
                left.drain(..count);
                has_committed = true;
                Ok(Some(()))
            })?;
        }
        if let Some(refusal) = bad.refusal(addition) {
            return Err(Failure::Input(refusal));
        }
        if had_bad_files || !bad.files.is_empty() {
            self.record_set_aside(&addition.sources, &bad.files, &bad_samples)?;
        }
        added.bad_files = bad.files;
        if !has_committed {
            self.record_remarks(remarks)?;
        }
        // The writer whose files it has found may have been killed before it had synced its commit.
        self.place.sync(LOG)?;
        Ok(added)
    }
}
