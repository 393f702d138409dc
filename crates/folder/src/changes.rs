//! What a version's changes are counted from: every version that their user [may have](crate::deliveries).

use crate::deliveries::Deliveries;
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
    /// The last whose changes were delivered to this user.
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
        let own = manifest.deliveries_of(self.user);
        let is_new = own.delivered.is_none() && !manifest.deliveries.contains_key(&self.user);
        if since == Since::LastDelivered && is_new {
            self.check_nobody_has_left(snapshot, register, &own)?;
        }
        let had = match since {
            Since::Start => return Ok(vec![Baseline::Empty]),
            Since::Version(id) => vec![id],
            Since::LastDelivered => own.versions().collect(),
        };
        let told = had.iter().filter_map(|id| manifest.versions.get(id));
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
        let is_first = since == Since::LastDelivered && own.delivered.is_none();
        let start = is_first.then_some(Ok(Baseline::Empty));
        start.into_iter().chain(had.iter().map(recall)).collect()
    }

    /// A user without deliveries may be new, or may be an earlier one under another name. Her first changes would list every
    /// sample in either case, which is enough unless one has left that the earlier user has.
    fn check_nobody_has_left(
        &self,
        snapshot: &Snapshot<'_>,
        register: &Register,
        own: &Deliveries,
    ) -> Result<()> {
        let manifest = &snapshot.manifest;
        let others = &BTreeSet::from_iter(manifest.handed_out()) - &own.versions().collect();
        let gone_from =
            |id: &VersionId| manifest.versions[id].members.difference(&manifest.current);
        if others.iter().all(|id| gone_from(id).is_empty()) {
            return Ok(());
        }
        let whole = snapshot.register(&Scope::whole())?;
        let columns = whole.files.values().flat_map(|entry| &entry.columns);
        let present = BTreeSet::from_iter(columns.map(|column| name_hash(column)));
        let has_lost_some = |id: &&VersionId| {
            let gone = gone_from(id);
            let mut labels = gone.iter().flat_map(|member| &register.former[&member].labels);
            labels.any(|label| !present.contains(label))
        };
        let Some(id) = others.iter().rfind(has_lost_some) else { return Ok(()) };
        Err(Failure::Input(format!(
            "no changes are recorded for your user name, and samples have left since version {id}, which another \
             user has had; if you carry on from that user, give that --user, or --since {id}; if you have \
             nothing yet, give --since none"
        )))
    }

    /// The warning for a user's first changes, if she may have meant to carry on from somebody else's.
    pub(crate) fn passed_over(&self, manifest: &Manifest, since: Option<Since>) -> Option<String> {
        let is_first = manifest.deliveries_of(self.user).delivered.is_none();
        let others = manifest.deliveries.values().chain([&manifest.unclaimed]);
        let last = others.filter_map(|other| other.delivered).max()?;
        (is_first && since == Some(Since::LastDelivered)).then(|| {
            format!(
                "every sample is new, since no changes are recorded for your user name; if you have the \
                 samples of some version, such as {last}, give its number with --since"
            )
        })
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
        let Some(since) = version.since else { return Ok(()) };
        let noted = log::commit(&self.place, |next| {
            next.versions
                .entry(id)
                .or_insert_with(|| Version { sums: Vec::new(), ..version.record.clone() });
            next.note_delivery(self.user, id, since);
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
    Some(Baseline::Remembered {
        job: JobId(id),
        members,
        recorded: BTreeMap::new(),
        former,
        remarks: None,
        is_vague: false,
    })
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

/// The labels of withdrawn reads that the changes since some versions must name.
pub fn untold_labels(
    manifest: &Manifest,
    register: &Register,
    since: impl Iterator<Item = VersionId>,
) -> BTreeSet<NameHash> {
    let had = since.map(|id| &manifest.versions[&id]);
    let told = had.fold(Members::default(), |all, version| all.union(&version.members));
    let told = told.intersection(&manifest.erased);
    let labels = told.iter().filter_map(|id| register.former.get(&id));
    &labels.flat_map(|member| member.labels.iter().copied()).collect()
        & &register.withdrawn_labels()
}
