//! What a version's changes are counted from.
//!
//! The commit of a version that tells changes notes it as *offered*, and a later commit notes it as *delivered*. If the
//! command is killed between the two, its user may or may not have those changes. So the next ones are compared
//! with the last delivered version, and with every offered one.

use crate::manifest::{Manifest, Version, VersionId};
use crate::register::{Register, Scope};
use crate::{Cohort, Snapshot, log};
use sluice_catalog::persons::NameHash;
use sluice_mapreduce::{Failure, Result};
use sluice_protocol::{Baseline, FormerMember, JobId, MemberId, Members, name_hash};
use std::collections::{BTreeMap, BTreeSet, HashMap};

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
    /// Every cohort that the reader of the changes may have. They are said to count from the first.
    pub(crate) fn baselines(
        &self,
        snapshot: &Snapshot<'_>,
        register: &Register,
        since: Since,
    ) -> Result<Vec<Baseline>> {
        let manifest = &snapshot.manifest;
        let named =
            if let Since::Version(id) = &since { Some(id) } else { manifest.delivered.as_ref() };
        let told = manifest.offered.iter().chain(named).filter_map(|id| manifest.versions.get(id));
        let told = told.fold(Members::default(), |all, version| all.union(&version.members));
        let gone = told.difference(&manifest.current);
        let successors = snapshot.entries(gone.iter().map(|id| register.former[&id].file))?;
        let successors = successors.into_values().filter_map(|entry| entry.member);
        let by_digest = HashMap::from_iter(successors.map(|(id, member)| (member.digest, id)));
        let mut labels = gone.iter().flat_map(|id| &register.former[&id].labels);
        let present_names = match labels.all(|label| register.former_names.contains_key(label)) {
            true => BTreeMap::new(),
            false => snapshot.register(&Scope::whole())?.present_names(),
        };
        let recall = |id: &VersionId| {
            let version = manifest.versions.get(id).ok_or_else(|| self.no_version(*id))?;
            remembered(*id, version, manifest, register, &present_names, &by_digest)
                .ok_or_else(|| self.forgotten(*id))
        };
        let offered = manifest.offered.iter().map(recall);
        match (since, &manifest.delivered) {
            (Since::Start, _) => Ok(vec![Baseline::Empty]),
            (Since::Version(id), _) => Ok(vec![recall(&id)?]),
            (Since::LastDelivered, Some(id)) => [recall(id)].into_iter().chain(offered).collect(),
            // Such changes replace all that their reader has, so they can do without an erased name.
            (Since::LastDelivered, None) => {
                Ok([Baseline::Empty].into_iter().chain(offered.flatten()).collect())
            }
        }
    }

    /// That version may be older than the last delivered one, if its own delivery was late.
    fn forgotten(&self, id: VersionId) -> Failure {
        Failure::Input(format!(
            "a sweep has erased the name of a sample that was withdrawn since version {id}, and that the changes \
             must name; repeat `sluice cohort withdraw {}` for those samples, by the names that they had then, or give --since none, \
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

/// A version by the register alone, since its batches may be gone. There is none if a sweep has erased a name of it.
fn remembered(
    id: VersionId,
    version: &Version,
    manifest: &Manifest,
    register: &Register,
    present_names: &BTreeMap<NameHash, String>,
    by_digest: &HashMap<u64, MemberId>,
) -> Option<Baseline> {
    let gone = version.members.difference(&manifest.current);
    let mut former = Vec::new();
    for member in gone.iter().map(|id| &register.former[&id]) {
        let spell = |label| register.former_names.get(label).or(present_names.get(label)).cloned();
        let names = member.labels.iter().map(spell);
        let again = by_digest.get(&member.digest).copied();
        former.push(FormerMember {
            labels: Option::from_iter(names)?,
            again,
            presumed: Vec::new(),
        });
    }
    // A sample with another sex differs as if it had had one more file.
    let labels = Vec::from_iter(corrected(register, &version.members, version.as_of));
    former.push(FormerMember { labels, ..FormerMember::default() });
    let members = version.members.intersection(&manifest.current);
    Some(Baseline::Remembered { job: JobId(id), members, former, remarks: None, is_vague: false })
}

/// The present labels of some members whose remarks have changed after a revision.
fn corrected(register: &Register, members: &Members, revision: u64) -> BTreeSet<String> {
    let later = register.remarks.iter().filter(|(_, remark)| remark.revision > revision);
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

/// The labels of withdrawn reads that the next changes must name.
pub fn untold_labels(manifest: &Manifest, register: &Register) -> BTreeSet<NameHash> {
    let baselines = manifest.delivered.iter().flat_map(|id| manifest.offered.iter().chain([id]));
    let told =
        baselines.fold(Members::default(), |all, id| all.union(&manifest.versions[id].members));
    let told = told.intersection(&manifest.erased);
    let labels = told.iter().filter_map(|id| register.former.get(&id));
    &labels.flat_map(|member| member.labels.iter().copied()).collect()
        & &register.withdrawn_labels()
}
