//! Brings a data set the files of a cohort that it lacks, and then their records.
//!
//! The files come first, and have no copies on the cluster. So a night after an import that was killed fails for want
//! of their records, and never counts a part of the cohort.

use super::rolls;
use super::spares::Holding;
use super::{Carried, DataSet, Errand, Standing};
use crate::pack::Hashing;
use crate::register::{Register, Scope};
use crate::settings::Settings;
use crate::{Cohort, Snapshot};
use sluice_mapreduce::cohort::renumber;
use sluice_mapreduce::{
    Description, Host, Job, LabelRules, Program, Result, Sheet, Threshold, disk,
};
use sluice_protocol::{
    Attribution, CarriedFile, ContentHash, Grounds, ImportedBatch, LEDGER, MemberId, Members,
    Partition, Roll, StoreOrigin, StoreOutline, StoredFile, Transcript, WhichStore,
};
use sluice_storage::side_by_side;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::File;
use std::io::BufWriter;
use std::path::Path;

/// So many files go into one entry of the cluster's log.
const MAX_FILES_AT_ONCE: Threshold<usize> = Threshold::new(5000, 2);
/// A batch lies in temporary files until the cluster has it. A larger one goes in pieces, which the cluster merges.
const MAX_BATCH_BYTES: Threshold<u64> = Threshold::new(64 << 30, 1);

/// The job by which a cluster makes the cohort's table out of what was imported.
pub struct Night {
    /// It has the cohort's options, sheet and sexes.
    pub program: Program,
    /// Where its files are.
    pub host: Host,
}

impl Cohort {
    /// Gives a data set, which is created if need be, all of this cohort's files and records. The data set calls it
    /// `link`. It loses no file, unless that is withdrawn. If it then has no others, and no output of them, this also
    /// returns the job that makes one.
    pub fn import_into(
        &self,
        data_set: &dyn DataSet,
        link: &str,
    ) -> Result<(Carried, Option<Night>)> {
        let settings = self.retrying(|snapshot| snapshot.settings().map(Some))?;
        let mut store = super::store_like(data_set, &settings)?;
        let origin = self.retrying(|snapshot| self.origin(snapshot, &settings).map(Some))?;
        let found = data_set.transcript(&store)?.map(|transcript| transcript.store);
        if let Some(origin) = origin.filter(|_| found.as_ref().is_none_or(Option::is_none)) {
            store = WhichStore::Key(origin.key);
        }
        if found.is_none() {
            if self.snapshot()?.manifest.current.is_empty() {
                return Err(sluice_mapreduce::Failure::Input(format!("{} has no files", self.url)));
            }
            data_set.create()?;
        }
        let mut errand = Errand {
            cohort: self,
            data_set,
            link,
            store,
            is_export: false,
            standing: Standing::Strangers,
            carried: Carried::default(),
        };
        errand.join()?;
        errand.finish(false)?;
        errand.retrying(|errand, transcript| errand.import_files(transcript, &settings, origin))?;
        errand.exchange_withdrawals()?;
        errand.finish(false)?;
        let transcript = errand.transcript()?;
        errand.end_returns(&transcript.roll);
        let night = self.retrying(|snapshot| {
            let register = snapshot.register(&Scope::whole())?;
            let is_own = |file: &CarriedFile| register.files.contains_key(&file.name);
            let is_due = transcript.store.as_ref().is_some_and(|store| !store.is_summed)
                && transcript.unhashed_files == 0
                && transcript.roll.files.iter().all(is_own);
            is_due
                .then(|| self.night(snapshot, &settings, &register, &transcript))
                .transpose()
                .map(Some)
        })?;
        Ok((errand.carried, night))
    }

    /// A cluster's sheet must name every file, if it names any.
    fn night(
        &self,
        snapshot: &Snapshot<'_>,
        settings: &Settings,
        register: &Register,
        transcript: &Transcript,
    ) -> Result<Night> {
        let mut description = register.description()?;
        if let Some(Sheet(lines)) = &mut description.sheet {
            let present = rolls::by_name(&transcript.roll);
            lines.retain(|name, names| present.contains_key(name) && !names.is_empty());
            for (name, entry) in &register.files {
                if present.contains_key(name) && !lines.contains_key(name) {
                    let by_header = register.persons.all_names(&entry.as_file(name)).ok();
                    lines.extend(by_header.map(|by_header| (name.clone(), by_header)));
                }
            }
        }
        let (host, _) = self.restore_files(snapshot, settings)?;
        Ok(Night { program: self.registry.describe(&settings.program(), description)?, host })
    }
}

/// The files of a cohort that a data set lacks, or of which it has only a header's word where the cohort has a sheet's.
fn files_for<'a>(data_set: &Roll, cohort: &'a Roll) -> Vec<&'a CarriedFile> {
    let present = rolls::by_name(data_set);
    let own = rolls::by_name(cohort);
    let elsewhere = data_set.files.iter().filter(|file| !own.contains_key(&file.name));
    let renamed = HashSet::<_>::from_iter(elsewhere.map(|file| file.attribution.content));
    let is_news = |file: &&CarriedFile| {
        let told = &file.attribution;
        let Some(CarriedFile { attribution: known, .. }) = present.get(&file.name) else {
            // The cohort may keep a file of which only now its columns show that all is withdrawn.
            let mut filled = told.lanes.iter().filter(|lane| lane.has_reads != Some(false));
            let is_all_withdrawn = told.withdrawn_names().next().is_some()
                && filled.all(|lane| lane.grounds == Grounds::Withdrawn);
            return !renamed.contains(&told.content) && !is_all_withdrawn;
        };
        let is_open = |part| {
            let lane = known.lane(part).filter(|_| known.detail == told.detail);
            lane.is_some_and(|lane| !matches!(lane.grounds, Grounds::Settled | Grounds::Withdrawn))
        };
        known.content != told.content
            || told.lanes.iter().any(|lane| lane.grounds == Grounds::Settled && is_open(lane.part))
    };
    cohort.files.iter().filter(is_news).collect()
}

impl Errand<'_> {
    fn import_files(
        &mut self,
        transcript: &Transcript,
        settings: &Settings,
        origin: Option<StoreOrigin>,
    ) -> Result<Option<()>> {
        let cohort = self.cohort;
        let snapshot = &cohort.snapshot()?;
        let register = snapshot.register(&Scope::whole())?;
        let roll = register.roll();
        let is_in_step =
            transcript.roll.files.is_empty() || transcript.roll.withdrawn == roll.withdrawn;
        if snapshot.manifest.is_erasing
            || !is_in_step
            || !transcript.roll.withdrawn.is_subset(&roll.withdrawn)
        {
            self.exchange_withdrawals()?;
            return self.finish(false).map(|()| None);
        }
        self.check_import(transcript, &register, &roll, settings)?;
        let files = files_for(&transcript.roll, &roll);
        let known = rolls::Contents::of(&transcript.roll);
        let is_unknown = |told: &&Attribution| {
            told.withdrawn_names().next().is_none() && known.like(told).is_none()
        };
        let former =
            Vec::from_iter(roll.others.iter().filter(is_unknown).take(MAX_FILES_AT_ONCE.get()));
        // An empty data set can be edited only by giving it files.
        if !files.is_empty() || !former.is_empty() && !transcript.roll.files.is_empty() {
            let mut news = Roll {
                files: files.into_iter().take(MAX_FILES_AT_ONCE.get()).cloned().collect(),
                has_sheet: roll.has_sheet,
                ..rolls::withdrawals_for(&transcript.roll, &roll)
            };
            news.others.extend(former.into_iter().cloned());
            return self.data_set.take_roll(transcript.state, news).map(|()| None);
        }
        let Some(store) = &transcript.store else {
            let Night { program, host } =
                cohort.night(snapshot, settings, &register, transcript)?;
            return self
                .data_set
                .open_store(program, &host, &settings.bounds, origin)
                .map(|()| None);
        };

        let has_other_reference =
            store.program.on_demand.iter().any(|file| !settings.files.contains(&file.hash));
        let mut lacking = Lacking::new();
        // A batch has each file once, so these are each file's first spare, each file's second, and so on.
        let mut spares = Vec::<Lacking>::new();
        let mut common = 0;
        for holding in Holding::all(transcript) {
            let Holding { file, own: theirs, .. } = holding;
            let Some(entry) = register.files.get(&file.name) else { continue };
            let (id, member) = entry.member.as_ref().expect("each file has a member");
            common += 1;
            let is_carved = file.attribution.withdrawn_names().next().is_some();
            let told = |mark, is_wanted, references| {
                (
                    StoredFile { key: theirs.key, member: None, mark, is_wanted, references },
                    is_carved,
                )
            };
            let whole = register.whole_spares_of(&file.name);
            let mut others = Vec::from_iter(whole.map(|spare| {
                (
                    spare.member,
                    told(register.former[&spare.member].mark, false, spare.references.clone()),
                )
            }));
            let own = told(member.mark, entry.is_wanted, BTreeSet::new());
            if theirs.member.is_none_or(|member| transcript.unreadable.contains(member))
                || theirs.is_wanted && !entry.is_wanted && theirs.mark != member.mark
            {
                lacking.insert(*id, own);
            } else if has_other_reference && !entry.is_wanted {
                others.push((*id, own));
            }
            others.retain(|(_, (stored, _))| {
                !holding.serves(stored.mark, &stored.references, &transcript.unreadable)
            });
            spares.resize_with(spares.len().max(others.len()), Lacking::new);
            spares.iter_mut().zip(others).for_each(|(some, spare)| some.extend([spare]));
        }
        let job =
            &*cohort.open_job(snapshot, settings, LabelRules::default(), Description::default())?;
        let mut shipment = Shipment {
            snapshot,
            job,
            store,
            consents: transcript.consents,
            first: store.next_member,
        };
        self.put_members(&mut shipment, &lacking, false)?;
        for some in &spares {
            self.put_members(&mut shipment, some, true)?;
        }
        self.carried.known_files = common - self.carried.new_files.min(common);
        Ok(Some(()))
    }

    fn put_members(
        &mut self,
        shipment: &mut Shipment<'_>,
        lacking: &Lacking,
        are_spares: bool,
    ) -> Result<()> {
        let cohort = self.cohort;
        let Shipment { snapshot, job, store, consents, .. } = *shipment;
        for batch in &snapshot.manifest.batches {
            let wanted =
                Vec::from_iter(batch.members.iter().filter(|member| lacking.contains_key(member)));
            let member_bytes = batch.layers.stored_bytes().div_ceil(batch.members.len() as u64);
            for some in wanted.chunks((MAX_BATCH_BYTES.get() / member_bytes).max(1) as usize) {
                let first = shipment.first;
                let departure =
                    Departure { snapshot, job, members: some.iter().copied().collect(), first };
                let folder = tempfile::tempdir_in(&cohort.work.scratch)
                    .map_err(disk(&cohort.work.scratch))?;
                let paths = Vec::from_iter(
                    (0..store.ranges.partitions())
                        .map(|range| folder.path().join(range.to_string())),
                );
                let threads = snapshot.reader.threads_or(cohort.work.threads);
                let made = side_by_side(threads, (0..).zip(&paths), |(range, path)| {
                    departure.write(range, path)
                })?;
                let numbered = || (first..).zip(some.iter().map(|member| &lacking[member]));
                let all = Members::from_iter(numbered().map(|(id, _)| id));
                let of_keys = made.iter().skip(LEDGER as usize + 1);
                let imported = ImportedBatch {
                    store: store.id,
                    consents,
                    has_spares: are_spares,
                    first,
                    files: numbered().map(|(_, (stored, _))| stored.clone()).collect(),
                    blank: of_keys
                        .fold(all, |blank, (_, with_records)| blank.difference(with_records)),
                    carved: numbered()
                        .filter(|(_, (_, is_carved))| *is_carved)
                        .map(|(id, _)| id)
                        .collect(),
                    blobs: made.iter().map(|(blob, _)| *blob).collect(),
                };
                self.data_set.put(imported, &paths)?;
                self.carried.bytes += made.iter().map(|((bytes, _), _)| bytes).sum::<u64>();
                self.carried.new_files += if are_spares { 0 } else { some.len() };
                shipment.first += some.len() as MemberId;
            }
        }
        Ok(())
    }
}

/// Some of the cohort's members, each with what the cluster is told of it, and whether it lacks some reads of its file.
type Lacking = BTreeMap<MemberId, (StoredFile, bool)>;

/// What the batches of one import have in common.
struct Shipment<'a> {
    snapshot: &'a Snapshot<'a>,
    job: &'a dyn Job,
    store: &'a StoreOutline,
    consents: ContentHash,
    /// The number that the next member gets there.
    first: MemberId,
}

/// Some members of one batch, on their way to the cluster.
struct Departure<'a> {
    snapshot: &'a Snapshot<'a>,
    job: &'a dyn Job,
    members: Members,
    first: MemberId,
}

impl Departure<'_> {
    /// Writes their blob of a range. Returns its length and its hash, and the members that have records in it.
    fn write(&self, range: Partition, path: &Path) -> Result<((u64, ContentHash), Members)> {
        let Snapshot { manifest, reader } = self.snapshot;
        let layer = reader.join(range, manifest.layers_of(&self.members))?;
        let file = File::create(path).map_err(disk(path))?;
        let mut out = BufWriter::new(Hashing::new(file));
        let with_records = renumber(self.job, layer.part(), &self.members, self.first, &mut out)?;
        let Hashing { hasher, .. } =
            out.into_inner().map_err(|error| disk(path)(error.into_error()))?;
        Ok(((hasher.bytes(), hasher.finish()), with_records))
    }
}
