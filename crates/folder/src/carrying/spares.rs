//! A cohort answers for one reference, but a store may have a file's last counts for several. An export therefore also
//! carries the store's [spares](crate::register::Spare), and an import brings them back as spares.

use super::Errand;
use super::export::{Passage, Source};
use crate::register::{Register, Scope};
use crate::settings::{Settings, spec_of};
use crate::{Cohort, Snapshot};
use sluice_catalog::cohort::reference_of;
use sluice_mapreduce::cohort::indivisible;
use sluice_mapreduce::{Description, LabelRules, Opened, PartBytes, Program, Result};
use sluice_protocol::{
    CarriedFile, LEDGER, MemberId, Members, StoreOrigin, StoreOutline, StoredFile, Transcript,
};
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// All that a store has of one file.
pub(super) struct Holding<'a> {
    pub file: &'a CarriedFile,
    /// What it has for its own job.
    pub own: &'a StoredFile,
    spares: Vec<&'a StoredFile>,
}

impl<'a> Holding<'a> {
    /// One for each of a data set's files.
    pub fn all(transcript: &'a Transcript) -> impl Iterator<Item = Holding<'a>> {
        let mut spares = HashMap::<_, Vec<_>>::new();
        transcript.spares.iter().for_each(|spare| spares.entry(spare.key).or_default().push(spare));
        let files = transcript.roll.files.iter().zip(&transcript.stored);
        files.map(move |(file, own)| Holding {
            file,
            own,
            spares: spares.remove(&own.key).unwrap_or_default(),
        })
    }

    fn members(&self) -> impl Iterator<Item = (MemberId, &'a StoredFile)> {
        let all = self.spares.iter().copied().chain([self.own]);
        all.filter_map(|stored| Some((stored.member?, stored)))
    }

    /// Whether it can read the records with this mark, or others that serve all of these references.
    pub fn serves(&self, mark: u64, references: &BTreeSet<u64>, unreadable: &Members) -> bool {
        self.members().filter(|(member, _)| !unreadable.contains(*member)).any(|(_, stored)| {
            stored.mark == mark
                || !references.is_empty() && references.is_subset(&stored.references)
        })
    }
}

/// A cluster's member that the cohort lacks.
struct Missing<'a> {
    file: &'a CarriedFile,
    stored: &'a StoredFile,
    /// The marks of all members that the cluster has of that file.
    listed: BTreeSet<u64>,
}

impl Missing<'_> {
    fn has_its_file_in(&self, register: &Register) -> bool {
        let entry = register.files.get(&self.file.name);
        entry.is_some_and(|entry| entry.hash == self.file.attribution.content)
    }
}

/// The store's own members are among these if the cohort's reference is `ahead` of theirs.
fn missing_spares<'a>(
    transcript: &'a Transcript,
    register: &Register,
    is_ahead: bool,
) -> BTreeMap<MemberId, Missing<'a>> {
    let mut all = BTreeMap::new();
    for holding in Holding::all(transcript) {
        let members = holding.members();
        for (member, stored) in
            members.filter(|(member, _)| is_ahead || holding.own.member != Some(*member))
        {
            let listed = holding.members().map(|(_, stored)| stored.mark).collect();
            let missing = Missing { file: holding.file, stored, listed };
            if missing.has_its_file_in(register)
                && !register.has_mark(&holding.file.name, stored.mark)
            {
                all.insert(member, missing);
            }
        }
    }
    all
}

impl Errand<'_> {
    /// Ends an export whose files have their members. Returns nothing if it must begin again.
    pub(super) fn export_spares(
        &mut self,
        transcript: &Transcript,
        outline: &StoreOutline,
        settings: &Settings,
        is_ahead: bool,
    ) -> Result<Option<()>> {
        let cohort = self.cohort;
        if let Some(descent) = outline.descent.filter(|_| outline.key != settings.key) {
            let origin = Some(StoreOrigin { key: outline.key, descent });
            cohort.edit(&Scope::default(), |register, _| {
                Ok((std::mem::replace(&mut register.origin, origin) != origin).then_some(()))
            })?;
        }
        if transcript.spares.is_empty() && !is_ahead {
            return Ok(Some(()));
        }
        let register = cohort.retrying(|snapshot| snapshot.register(&Scope::whole()).map(Some))?;
        let mut missing = missing_spares(transcript, &register, is_ahead);
        drop(register);
        for (members, blobs) in &transcript.batches {
            let some =
                BTreeMap::from_iter(missing.extract_if(.., |member, _| members.contains(*member)));
            if some.is_empty() {
                continue;
            }
            let source = Source::new(self.data_set, outline, blobs, &cohort.work.scratch)?;
            let stored = self.store_spares(&cohort.snapshot()?, some, &source, settings);
            self.carried.bytes += source.fetched_bytes();
            if !stored? {
                return Ok(None);
            }
        }
        Ok(Some(()))
    }

    /// Each is copied, since it may have withdrawn reads, or the names of an old sheet. Says whether nothing has come between.
    fn store_spares(
        &mut self,
        snapshot: &Snapshot<'_>,
        mut missing: BTreeMap<MemberId, Missing<'_>>,
        source: &Source<'_>,
        settings: &Settings,
    ) -> Result<bool> {
        let cohort = self.cohort;
        let register = snapshot.register(&Scope::whole())?;
        if !missing.values().all(|spare| spare.has_its_file_in(&register)) {
            return Ok(false);
        }
        let sheet = register.sheet_of(missing.values().map(|spare| &spare.file.name))?;
        let description = Description { sheet, ..Description::default() };
        let job = &*cohort.open_job(snapshot, settings, register.rules(), description)?;
        let ledger = source.take(LEDGER)?;
        let blob = PartBytes { file: &Opened(&ledger.0), bytes: ledger.1 };
        for member in indivisible(job, blob, &missing.keys().copied().collect())?.iter() {
            self.carried.warnings.extend(missing.remove(&member).map(|spare| {
                format!(
                    "the counts of {} for another reference are not exported, since they are one sum of \
                     several samples; a night with that reference reads the file again",
                    spare.file.name
                )
            }));
        }
        if missing.is_empty() {
            return Ok(true);
        }
        let mut first = 0;
        let ticket = cohort.ticket(snapshot, |next| {
            first = next.next_member;
            next.next_member += missing.len() as MemberId;
            true
        })?;
        let Some(ticket) = ticket else { return Ok(false) };
        let keys = missing.iter().map(|(member, spare)| (*member, spare.stored.key)).collect();
        let passage = Passage::new(job, Members::default(), keys, first, &cohort.work.scratch);
        let (batch, columns) = passage.store(cohort, &ticket, source, ledger)?;
        let edit = |register: &mut Register| {
            for ((spare, columns), id) in missing.values().zip(&columns).zip(first..) {
                if !spare.has_its_file_in(register) {
                    return Ok(false);
                }
                register.give_spare(&spare.file.name, id, spare.stored, columns, &spare.listed);
            }
            Ok(true)
        };
        cohort.commit_edit(ticket, &Scope::whole(), None, edit, |next| {
            next.batches.push(batch.clone());
            true
        })
    }
}

impl Cohort {
    /// Goes back to the shorter reference of a store's latest job, if the store has also had the cohort's and no counts
    /// are given up: it can replace each member, and has that as a spare. Says whether the cohort has changed.
    pub(super) fn follow_back(&self, transcript: &Transcript, program: &Program) -> Result<bool> {
        let (settings, spec, host) = self.settings_for(program)?;
        self.retrying(|snapshot| {
            let job = self.open_plain_job(snapshot)?;
            let longer = reference_of(&job.on_demand(), spec_of(&*job)?.descent.narrow_key);
            let has_longer = |holding: &Holding<'_>| {
                holding.members().any(|(_, stored)| stored.references.contains(&longer))
            };
            if !Holding::all(transcript).any(|holding| has_longer(&holding)) {
                return Ok(Some(false));
            }
            let register = snapshot.register(&Scope::whole())?;
            let replaceable = Holding::all(transcript).filter_map(|holding| {
                let own = register.files.get(&holding.file.name)?;
                let is_kept = own.hash != holding.file.attribution.content || has_longer(&holding);
                (is_kept && holding.own.member.is_some() && !holding.own.is_wanted)
                    .then(|| own.member_id())
            });
            self.go_back(snapshot, &settings, &spec, &host, Some(&replaceable.collect()))
        })
    }

    /// The origin for a store that an import makes, if it needs one to serve shorter references than the cohort's.
    pub(super) fn origin(
        &self,
        snapshot: &Snapshot<'_>,
        settings: &Settings,
    ) -> Result<Option<StoreOrigin>> {
        let recorded = snapshot.register(&Scope::default())?.origin;
        let Some(origin) = recorded.filter(|origin| settings.former_keys.contains(&origin.key))
        else {
            return Ok(None);
        };
        let job =
            self.open_job(snapshot, settings, LabelRules::default(), Description::default())?;
        let spec = spec_of(&*job)?;
        let has_grown =
            spec.wider_key.is_none() && spec.descent.forerunners.contains(&origin.descent);
        Ok(has_grown.then_some(origin))
    }
}
