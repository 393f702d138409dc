//! What a version's changes are counted from.
//!
//! The commit of a version that tells changes notes it as *offered*, and a later commit notes it as *delivered*. If the
//! command is killed between the two, its user may or may not have those changes. So the next ones count from the last
//! delivered version, and also name every sample that any offered one has told of.

use crate::manifest::{Manifest, Version, VersionId};
use crate::register::Register;
use crate::{Cohort, log};
use sluice_mapreduce::{Failure, Result};
use sluice_protocol::{Baseline, FormerMember, JobId, Members, name_hash};
use std::collections::{BTreeSet, HashMap};

/// The version since which an update is to tell what has changed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Since {
    /// The last whose changes were delivered.
    LastDelivered,
    /// This one.
    Version(VersionId),
    /// None, so that every sample is new.
    Start,
}

impl Cohort {
    /// The baseline for a version of the register's present files.
    pub(crate) fn baseline(
        &self,
        manifest: &Manifest,
        register: &Register,
        since: Since,
    ) -> Result<Baseline> {
        let (id, offered) = match (since, manifest.delivered) {
            (Since::Version(id), _) => (id, &BTreeSet::new()),
            (Since::LastDelivered, Some(id)) => (id, &manifest.offered),
            // Such changes replace all that their reader has.
            (Since::Start, _) | (Since::LastDelivered, None) => return Ok(Baseline::Empty),
        };
        let earlier = manifest.versions.get(&id).ok_or_else(|| self.no_version(id))?;
        let offered = Vec::from_iter(offered.iter().map(|id| &manifest.versions[id]));
        let told = offered
            .iter()
            .fold(earlier.members.clone(), |all, version| all.union(&version.members));
        let present = register.files.values().filter_map(|entry| entry.member.as_ref());
        let mut by_digest = HashMap::new();
        let gone = told.difference(&manifest.current);
        if !gone.is_empty() {
            by_digest.extend(present.map(|(id, member)| (member.digest, *id)));
        }
        let is_in_all = |member| {
            offered.iter().chain([&earlier]).all(|version| version.members.contains(member))
        };
        let mut former = Vec::new();
        for id in gone.iter() {
            let member = &register.former[&id];
            let names = member.labels.iter().map(|label| register.former_names.get(label).cloned());
            let names = Option::from_iter(names).ok_or_else(|| self.forgotten(manifest))?;
            former.push((names, by_digest.get(&member.digest).copied().filter(|_| is_in_all(id))));
        }
        let oldest = offered.iter().map(|version| version.as_of).fold(earlier.as_of, u64::min);
        former
            .extend(corrected(register, &told, oldest).into_iter().map(|name| (vec![name], None)));
        let members = earlier.members.intersection(&manifest.current);
        let recall = |(labels, again)| FormerMember { labels, presumed: Vec::new(), again };
        let former = former.into_iter().map(recall).collect();
        Ok(Baseline::Remembered { job: JobId(id), members, former, remarks: None, is_vague: false })
    }

    fn forgotten(&self, manifest: &Manifest) -> Failure {
        let since = manifest.delivered.map_or(String::new(), |id| format!(" since version {id}"));
        Failure::Input(format!(
            "a sweep has erased the name of a sample that was withdrawn{since}, and that the changes \
             must name; repeat `sluice cohort withdraw {}` for those samples, or give --since none, \
             and replace what you have by that output",
            self.url
        ))
    }

    pub(crate) fn no_version(&self, id: VersionId) -> Failure {
        let url = &self.url;
        Failure::Input(format!("{url} has no version {id}; `sluice cohort ls {url}` lists them"))
    }

    /// Records that a version's changes have been published, so that the next ones count from it.
    pub fn note_delivery(&self, version: &crate::Updated) -> Result<()> {
        let id = version.version;
        let noted = log::commit(&self.place, |next| {
            next.versions
                .entry(id)
                .or_insert_with(|| Version { sums: Vec::new(), ..version.record.clone() });
            if next.delivered.is_some_and(|later| later > id) {
                // Its reader may apply these after the later ones.
                next.offered.insert(id);
            } else {
                next.delivered = Some(id);
                next.offered.retain(|other| *other > id);
            }
            Ok(true)
        });
        noted.map(drop)
    }
}

/// The present labels of some members whose remarks have changed after a revision.
fn corrected(register: &Register, members: &Members, revision: u64) -> BTreeSet<String> {
    let later = register.remarked.iter().filter(|(_, changed)| **changed > revision);
    let later = BTreeSet::from_iter(later.map(|(name, _)| *name));
    if later.is_empty() {
        return BTreeSet::new();
    }
    let told = register.files.values().filter(|entry| members.contains(entry.member_id()));
    let present = told.flat_map(|entry| &entry.columns);
    let former = register.former.iter().filter(|(id, _)| members.contains(**id));
    let former = former
        .flat_map(|(_, member)| &member.labels)
        .filter_map(|name| register.former_names.get(name));
    present.chain(former).filter(|name| later.contains(&name_hash(name))).cloned().collect()
}

/// Whether the next changes must name somebody who is withdrawn.
pub fn has_untold_withdrawals(manifest: &Manifest, register: &Register) -> bool {
    let baselines = manifest.delivered.iter().flat_map(|id| manifest.offered.iter().chain([id]));
    let mut told = baselines.flat_map(|id| {
        manifest.versions[id].members.intersection(&manifest.erased).iter().collect::<Vec<_>>()
    });
    let is_withdrawn = |name| register.persons.withdrawn_names().contains(name);
    told.any(|id| {
        register.former.get(&id).is_some_and(|member| member.labels.iter().any(is_withdrawn))
    })
}
