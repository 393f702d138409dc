//! Old versions do without their sums, and a reader makes those of the ranges that it needs.
//!
//! Such a *thin* version keeps its members and its summary of the ledger, which has the header and the sexes. The settings have
//! the options and the reference, so nothing else is needed.

use crate::manifest::{Manifest, Sums, Version, VersionId};
use crate::settings::{Settings, spec_of};
use crate::{Cohort, Snapshot};
use sluice_mapreduce::cohort::{recall, summarize_again};
use sluice_mapreduce::{
    Description, Failure, Job, LabelRules, PartBytes, PartitionContext, Result, unwritable,
};
use sluice_plan::stacking::KeptSums;
use sluice_protocol::{BasePart, Findings, LEDGER, Members, Partition, Review, SummaryOrder};
use std::collections::BTreeSet;

impl Manifest {
    /// The versions that have all of their sums, the newest first.
    fn summed_versions(&self) -> impl Iterator<Item = (&VersionId, &Version)> {
        let is_summed = |version: &Version| version.has_sums() && !version.is_thin;
        self.versions.iter().rev().filter(move |(_, it)| is_summed(it) && !self.is_barred(it))
    }

    fn next_to_thin(&self) -> Option<(VersionId, &Version)> {
        let sizes = |version: &Version| {
            let size = |sums: &Sums| (sums.layers.0[0].nonce, sums.layers.stored_bytes());
            Vec::from_iter(version.sums.iter().map(size))
        };
        let (_, head) = self.head()?;
        let mut kept = KeptSums::of(&sizes(head));
        // Another release may have summed otherwise.
        let mut alike = self.summed_versions().filter(|(_, it)| it.summary_key == head.summary_key);
        alike.find(|(_, version)| !kept.admit(&sizes(version))).map(|(id, version)| (*id, version))
    }
}

impl Cohort {
    /// Has one more old version do without its sums. Says whether there was any.
    pub(crate) fn thin_old_version(&self, snapshot: &Snapshot<'_>) -> Result<Option<bool>> {
        let Some((id, version)) = snapshot.manifest.next_to_thin() else { return Ok(Some(false)) };
        let is_unchanged = |next: &Manifest| {
            next.versions
                .get(&id)
                .is_some_and(|now| now.sums == version.sums && !next.is_barred(now))
        };
        let Some(ticket) = self.ticket(snapshot, |next| is_unchanged(next))? else {
            return Ok(None);
        };
        // It lies in one pack with other ranges.
        let ledger = snapshot.reader.read_layer(&version.sums[0].layers, LEDGER)?;
        let layers = ticket.write(LEDGER + 1, (1, &self.work), |_, out| {
            out.write_all(&ledger).map_err(unwritable)
        })?;
        let is_committed = ticket.commit(|_, next| {
            let applies = is_unchanged(next);
            next.versions.entry(id).and_modify(|version| {
                version.sums =
                    vec![Sums { members: version.members.clone(), layers: layers.clone() }];
                version.is_thin = true;
            });
            Ok(applies)
        })?;
        Ok(is_committed.then_some(true))
    }
}

/// What the summaries of a thin version are made from.
pub struct Remaker<'a> {
    cohort: &'a Cohort,
    snapshot: &'a Snapshot<'a>,
    settings: &'a Settings,
    job: Box<dyn Job>,
    version: &'a Version,
    ledger: Vec<u8>,
    /// The version with sums that differs least from it, unless summing all of its samples costs less.
    nearest: Option<&'a Version>,
    findings: Box<Findings>,
}

impl<'a> Remaker<'a> {
    /// There is none for a version that has its sums.
    pub fn of(
        cohort: &'a Cohort,
        snapshot: &'a Snapshot<'a>,
        settings: &'a Settings,
        version: &'a Version,
    ) -> Result<Option<Remaker<'a>>> {
        if !version.is_thin {
            return Ok(None);
        }
        let Snapshot { manifest, reader } = snapshot;
        let job =
            cohort.open_job(snapshot, settings, LabelRules::default(), Description::default())?;
        if version.summary_key == crate::growth::OF_A_LONGER_REFERENCE {
            return Err(Failure::Input(
                "that version has a longer reference than the cohort has now, and has not kept its sums; \
                 import the cohort, and run a job with that reference"
                    .into(),
            ));
        } else if spec_of(&*job)?.summary_key.id().0 != version.summary_key {
            return Err(Failure::Fatal(
                "this release sums otherwise than the one that made that version; use that one"
                    .into(),
            ));
        }
        let distance = |other: &&Version| {
            other.members.difference(&version.members).len()
                + version.members.difference(&other.members).len()
        };
        let summed = manifest.summed_versions().map(|(_, other)| other);
        let nearest = summed
            .filter(|other| other.summary_key == version.summary_key)
            .min_by_key(distance)
            .filter(|other| distance(other) < version.members.len());
        let earlier = nearest.map_or(Members::default(), |other| other.members.clone());
        let batches = manifest.layers_of(&version.members.union(&earlier));
        let with_batches = reader.join(LEDGER, version.stack(LEDGER).chain(batches))?;
        let Review::Sound(findings) = recall(with_batches.part(), &earlier, &mut std::io::sink())?
        else {
            unreachable!("a recall judges nothing")
        };
        let ledger = reader.read_layer(&version.sums[0].layers, LEDGER)?;
        Ok(Some(Remaker { cohort, snapshot, settings, job, version, ledger, nearest, findings }))
    }

    /// The summary of a range. That of the ledger is stored, so this adds nothing to it.
    pub fn summary(&self, range: Partition) -> Result<Vec<u8>> {
        let mut summary = Vec::new();
        if range == LEDGER {
            return Ok(summary);
        }
        let Snapshot { manifest, reader } = self.snapshot;
        let stack = Vec::from_iter(self.nearest.into_iter().flat_map(|other| other.stack(range)));
        let batches = manifest.layers_of(&self.findings.touched.members);
        let blobs = reader.join(range, stack.iter().copied().chain(batches))?;
        let earlier = blobs.listed().take(stack.len());
        let earlier =
            earlier.map(|it| BasePart { blob: Default::default(), bytes: it.bytes, hash: it.hash });
        let order = SummaryOrder {
            members: self.version.members.clone(),
            except: BTreeSet::new(),
            earlier: earlier.collect(),
            kept: 0,
            threads: self.cohort.work.threads as u32,
            touched: self.findings.touched.clone(),
            fresh: None,
        };
        let labels = BTreeSet::new();
        let workspace = self.cohort.work.share();
        let keys = &self.settings.bounds.keys_of(range);
        let partition =
            PartitionContext { index: range, keys, ..PartitionContext::sole(&labels, &workspace) };
        let ledger = PartBytes { file: &self.ledger, bytes: self.ledger.len() as u64 };
        summarize_again(&*self.job, &partition, blobs.part(), (&order, ledger), &mut summary)?;
        Ok(summary)
    }
}
