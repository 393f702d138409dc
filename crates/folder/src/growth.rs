//! A reference that gains contigs strands no sample.
//!
//! The files with reads on those contigs are *outgrown*, and no version can be made until they are counted again. If one is
//! gone, the cohort can go back to its earlier reference. So that it always can, it counts no new file meanwhile, and its head
//! keeps the earlier members of the files that it has counted again. An export also goes back with its data set, if that
//! can replace each member and keeps the counts for the longer reference.

use crate::input::Source;
use crate::manifest::Manifest;
use crate::register::{Entry, Member, Register, Scope};
use crate::settings::{Settings, spec_of};
use crate::{Cohort, Snapshot};
use sluice_mapreduce::cohort::{CohortSpec, of_other_reference};
use sluice_mapreduce::{Description, Failure, Host, Job, LabelRules, Result};
use sluice_protocol::{LEDGER, MemberId, Members, name_hash};
use std::collections::BTreeMap;

/// The summary key of the versions that an export made before it went back. No job has it, so their sums are neither
/// built on nor given up.
pub(crate) const OF_A_LONGER_REFERENCE: u64 = 0;

impl Snapshot<'_> {
    fn unsuited_to(&self, job: &dyn Job, members: &Members) -> Result<Members> {
        if members.is_empty() {
            return Ok(Members::default());
        }
        let ledger = self.reader.join(LEDGER, self.manifest.layers_of(members))?;
        of_other_reference(job, ledger.part(), members)
    }
}

impl Cohort {
    pub(crate) fn open_plain_job(&self, snapshot: &Snapshot<'_>) -> Result<Box<dyn Job>> {
        self.open_job(
            snapshot,
            &snapshot.settings()?,
            LabelRules::default(),
            Description::default(),
        )
    }

    /// Has the next `add` count the outgrown files again.
    pub(crate) fn note_outgrown_members(&self) -> Result<()> {
        let outgrown = self.retrying(|snapshot| {
            snapshot
                .unsuited_to(&*self.open_plain_job(snapshot)?, &snapshot.manifest.current)
                .map(Some)
        })?;
        if outgrown.is_empty() {
            return Ok(());
        }
        self.want(&outgrown)?;
        let noted = crate::log::commit(&self.place, |next| {
            next.outgrown = outgrown.clone();
            Ok(true)
        });
        noted.map(drop)
    }

    /// Refuses to count new files, unless all outgrown ones are among the `sources`, which have these `entries`, or are
    /// in the `other_shares` of an array.
    pub(crate) fn check_growth_can_end(
        &self,
        snapshot: &Snapshot<'_>,
        (sources, other_shares): (&[&Source], &[Source]),
        entries: &BTreeMap<String, Entry>,
    ) -> Result<()> {
        let outgrown = snapshot.manifest.outgrown.intersection(&snapshot.manifest.current);
        if outgrown.is_empty() || sources.iter().all(|source| entries.contains_key(&source.name)) {
            return Ok(());
        }
        let others = snapshot.entries(other_shares.iter().map(|source| name_hash(&source.name)))?;
        let at_hand = entries.values().chain(others.values()).map(Entry::member_id).collect();
        match outgrown.difference(&at_hand).len() {
            0 => Ok(()),
            count => Err(Failure::Input(format!(
                "no new file was counted, since {count} of the cohort's have yet to be counted on its new contigs; \
                 `sluice cohort update {url}` names them: add those too, drop them, or repeat `sluice cohort init` \
                 with the earlier reference",
                url = self.url
            ))),
        }
    }

    /// Gives the cohort these settings if it has had them before, and says whether it has. Returns nothing if it must
    /// try again. The `replaceable` members may stay for now, though they need the longer reference.
    pub(crate) fn go_back(
        &self,
        snapshot: &Snapshot<'_>,
        wanted: &Settings,
        spec: &CohortSpec,
        host: &Host,
        replaceable: Option<&Members>,
    ) -> Result<Option<bool>> {
        let manifest = &snapshot.manifest;
        let present = snapshot.settings()?;
        let Some(place) = present.former_keys.iter().position(|key| *key == wanted.key) else {
            return Ok(Some(false));
        };
        let present_job = self.open_plain_job(snapshot)?;
        let present_spec = spec_of(&*present_job)?;
        let is_forerunner =
            spec.descent.own.is_some_and(|own| present_spec.descent.forerunners.contains(&own));
        if !is_forerunner || present_spec.summary_key != spec.summary_key {
            return Ok(Some(false));
        }
        let of_head =
            manifest.head().map_or_else(Members::default, |(_, head)| head.members.clone());
        let earlier_job = self.registry.open(&wanted.program(), host)?;
        let longer = snapshot.unsuited_to(&*earlier_job, &manifest.current.union(&of_head))?;
        let register = snapshot.register(&Scope::whole())?;
        let mut exchanges =
            register.earlier_members(&longer, &of_head.difference(&manifest.erased));
        // Counts on the new contigs are given up only while no version could have them.
        let is_stranded = !snapshot.unsuited_to(&*present_job, &manifest.current)?.is_empty();
        if let Some(replaceable) = replaceable {
            exchanges.clear();
            if !longer.intersection(&manifest.current).difference(replaceable).is_empty() {
                return Ok(Some(false));
            }
        } else if longer.intersects(&of_head)
            || exchanges.len() < longer.len()
            || !longer.is_empty() && !is_stranded
        {
            return Err(Failure::Input(format!(
                "{} has counted {} files with its longer reference, and so cannot go back; name a new folder, or if \
                 no version has them yet, first drop the files that have come since",
                self.url,
                longer.len()
            )));
        }

        let mut first_longer = None;
        for (id, version) in manifest.versions.iter().filter(|(_, it)| !manifest.is_barred(it)) {
            if replaceable.is_some()
                && !snapshot.unsuited_to(&*earlier_job, &version.members)?.is_empty()
            {
                first_longer = Some(*id);
                break;
            }
        }
        let Some(ticket) = self.ticket(snapshot, |_| true)? else { return Ok(None) };
        let former_keys = present.former_keys[place + 1..].to_vec();
        let earlier = Settings { bounds: present.bounds, former_keys, ..wanted.clone() };
        let layers = self.write_settings(&ticket, &earlier, host)?;
        let edit = |register: &mut Register| {
            let is_unchanged = register.current() == manifest.current;
            if is_unchanged {
                register.go_back(&exchanges);
            }
            Ok(is_unchanged)
        };
        let replace = |next: &mut Manifest| {
            next.outgrown = Members::default();
            let is_unchanged = next.head() == manifest.head();
            let longer = first_longer.map(|first| next.versions.range_mut(first..));
            longer.into_iter().flatten().for_each(|(_, it)| it.summary_key = OF_A_LONGER_REFERENCE);
            std::mem::replace(&mut next.settings, layers.clone()) == manifest.settings
                && is_unchanged
        };
        Ok(self.commit_edit(ticket, &Scope::whole(), None, edit, replace)?.then_some(true))
    }
}

impl Register {
    /// For the files of some current members, those of the `candidates` that have the same reads under the same names.
    fn earlier_members(
        &self,
        members: &Members,
        candidates: &Members,
    ) -> BTreeMap<String, MemberId> {
        let former = self.former.iter().filter(|(id, _)| candidates.contains(**id));
        let former = BTreeMap::from_iter(former.map(|(id, member)| (member.file, (*id, member))));
        let is_alike =
            |one: &Member, other: &Member| one.lanes == other.lanes && one.labels == other.labels;
        let earlier = |(name, entry): (&String, &Entry)| {
            let (_, member) = entry.member.as_ref().filter(|(id, _)| members.contains(*id))?;
            let (id, _) =
                former.get(&member.file).filter(|(_, earlier)| is_alike(member, earlier))?;
            Some((name.clone(), *id))
        };
        self.files.iter().filter_map(earlier).collect()
    }

    fn go_back(&mut self, exchanges: &BTreeMap<String, MemberId>) {
        for (name, id) in exchanges {
            let earlier = self.former.remove(id).expect("the head has it");
            let entry = self.files.get_mut(name).expect("the files are unchanged");
            self.former.extend(entry.member.replace((*id, earlier)));
        }
        // The next update finds those that are wanted for other reasons.
        self.files.values_mut().for_each(|entry| entry.is_wanted = false);
        self.references += 1;
        // Whoever is at work has the other reference.
        self.consents += 1;
    }
}
