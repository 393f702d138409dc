//! Compares the files of a round read by read with the [suspects](Suspects) among them, and among the cohort's.
//!
//! The cohort keeps no paths. So one of its files is at hand if the `add` is given it too, or if it still lies beside a new one.

use crate::Snapshot;
use crate::input::{Arrival, Incoming, Source};
use crate::register::{Entry, Register, Scope};
use crate::round::Round;
use crate::settings::Settings;
use sluice_mapreduce::cohort::reads_of;
use sluice_mapreduce::{Description, Job, MappedFiles, Result, compare_files, disk};
use sluice_protocol::{LEDGER, MemberId, Stamp, Suspects, compare_reads};
use sluice_storage::is_s3;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

impl Round<'_> {
    /// Fails if one of the `new` files, which `job` has `mapped`, has a read of another file. The cohort's are looked at only if it
    /// `may_know` their samples.
    pub(crate) fn refuse_shared_reads(
        &self,
        (snapshot, settings): (&Snapshot<'_>, &Settings),
        job: &dyn Job,
        (new, mapped): (&[&Arrival<'_>], &MappedFiles),
        may_know: bool,
    ) -> Result<()> {
        let mut register = None;
        let mut old = BTreeMap::new();
        if may_know && !new.is_empty() {
            let whole = register.insert(snapshot.register_to_edit(&Scope::whole())?);
            old = self.relatives(whole, mapped);
        }
        let mut stored = Vec::new();
        if !old.is_empty() {
            let members = old.keys().copied().collect();
            let ledger = snapshot.reader.join(LEDGER, snapshot.manifest.layers_of(&members))?;
            stored = reads_of(job, ledger.part(), &members)?;
        }
        let all = mapped.reads.iter().chain(stored.iter().map(|(_, reads)| reads));
        let all = Vec::from_iter((0..).zip(all));
        let is_new = |number: u32| (number as usize) < new.len();
        let mut suspects = Suspects::among(&all, is_new);
        // A copy that the samples show is left to the update, so that the old file can be dropped after the new one is added.
        for Suspects { files, .. } in &mut suspects {
            let fresh = Vec::from_iter(files.iter().copied().filter(|number| is_new(*number)));
            let passes = |old: &u32| {
                let reads = |number: &u32| ("", all[*number as usize].1.clone());
                compare_reads(&Vec::from_iter(fresh.iter().chain([old]).map(reads)), true).is_ok()
            };
            files.retain(|number| is_new(*number) || passes(number));
        }
        suspects.retain(|all| all.files.len() > 1);
        let numbers =
            BTreeSet::from_iter(suspects.iter().flat_map(|all| all.files.iter().copied()));
        if numbers.is_empty() {
            return Ok(());
        }

        let (fresh, earlier): (Vec<_>, Vec<_>) = numbers.into_iter().partition(|it| is_new(*it));
        let sources = earlier.iter().map(|number| &old[&stored[*number as usize - new.len()].0]);
        let sources = Vec::from_iter(sources);
        let scratch = &self.cohort.work.scratch;
        let folder = tempfile::tempdir_in(scratch).map_err(disk(scratch))?;
        let incoming = Incoming::new(&sources, folder.path())?;
        incoming.download(|_| Some(()))?;
        let mut at_hand = BTreeMap::from_iter(earlier.into_iter().zip(incoming.files()));
        let arrived = |new: &Arrival<'_>| (new.file.name.clone(), new.local.clone());
        at_hand.extend(fresh.into_iter().map(|number| (number, arrived(new[number as usize]))));
        let options = &self.local_options();
        match register.filter(|_| !sources.is_empty()) {
            None => compare_files(job, suspects, at_hand, options),
            Some(mut register) => {
                self.enter(&mut register)?;
                let sheet = register.sheet_of(at_hand.values().map(|(name, _)| name))?;
                let description = Description { sheet, ..Default::default() };
                let job =
                    self.cohort.open_job(snapshot, settings, register.rules(), description)?;
                compare_files(&*job, suspects, at_hand, options)
            }
        }
    }

    /// The cohort's files that give reads to a sample of the new ones and are at hand, by their members.
    fn relatives(&self, register: &Register, mapped: &MappedFiles) -> BTreeMap<MemberId, Source> {
        let labels = HashSet::<_>::from_iter(mapped.labels());
        let given = self.addition.sources.iter().chain(&self.addition.other_shares);
        let given = HashMap::<_, _>::from_iter(given.map(|source| (&source.name, source)));
        let arrivals = self.arrivals.iter().map(|arrival| (&arrival.file.name, arrival.file.hash));
        let hashes = HashMap::<_, _>::from_iter(arrivals);
        let sources = self.arrivals.iter().map(|arrival| arrival.source);
        let folders = sources.filter_map(|source| source.path.strip_suffix(&source.name));
        let folders = BTreeSet::from_iter(folders.filter(|folder| !is_s3(folder)));
        let mut found = BTreeMap::new();
        for (name, entry) in &register.files {
            // It is about to get another member.
            let is_replaced =
                hashes.get(name).is_some_and(|hash| entry.is_wanted || *hash != Some(entry.hash));
            if is_replaced || !entry.columns.iter().any(|column| labels.contains(column)) {
                continue;
            }
            let beside = folders.iter().filter_map(|folder| {
                let path = format!("{folder}{name}");
                let now = std::fs::metadata(&path).ok()?;
                Some(Source { name: name.clone(), path, bytes: now.len(), stamp: Stamp::of(&now) })
            });
            let mut sources = given.get(name).copied().cloned().into_iter().chain(beside);
            let is_proved = hashes.contains_key(name);
            let source = sources.find(|source| is_proved || self.has_content(source, entry));
            found.extend(source.map(|source| (entry.member_id(), source)));
        }
        found
    }

    fn has_content(&self, source: &Source, entry: &Entry) -> bool {
        source.key() == entry.stamp
            || source.bytes == entry.bytes
                && !is_s3(&source.path)
                && source.hash(self.cohort.work.threads).is_ok_and(|hash| hash == entry.hash)
    }
}
