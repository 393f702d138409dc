//! Rewrites batches: without the members that are erased, and to merge small ones.

use crate::manifest::{Batch, Manifest};
use crate::{Cohort, Snapshot};
use sluice_mapreduce::cohort::merge_batches;
use sluice_mapreduce::{Description, LabelRules, Result};
use sluice_plan::merging::next_merge;
use sluice_protocol::{BatchLabel, Members};

impl Manifest {
    /// Gives up the versions that are barred, the index of their erased members, and the batches of which nothing is needed.
    pub(crate) fn prune(&mut self) {
        let erased = self.erased.clone();
        self.keep_versions(|_, version| !version.members.intersects(&erased));
        self.index.retain(|index| !index.members.intersects(&erased));
        let needed = self.needed();
        self.batches.retain(|batch| batch.members.intersects(&needed));
    }

    fn next_merge(&self) -> Option<Vec<Batch>> {
        let needed = self.needed();
        let kept = |batch: &Batch| batch.members.intersection(&needed).len();
        if let Some(sparse) =
            self.batches.iter().find(|batch| 2 * kept(batch) < batch.members.len())
        {
            return Some(vec![sparse.clone()]);
        }
        let chosen = next_merge(&Vec::from_iter(self.batches.iter().map(kept)))?;
        Some(chosen.into_iter().map(|place| self.batches[place].clone()).collect())
    }
}

impl Cohort {
    /// Takes one step of an erasure, or else of merging. Says whether there was any.
    pub(crate) fn tidy(&self, snapshot: &Snapshot<'_>, erases: bool) -> Result<Option<bool>> {
        let mut pruned = snapshot.manifest.clone();
        pruned.prune();
        let is_erasable = pruned.is_erasing && !pruned.needed().intersects(&pruned.erased);
        let replaced =
            match pruned.batches.iter().find(|batch| batch.members.intersects(&pruned.erased)) {
                _ if !erases => pruned.next_merge(),
                Some(batch) if is_erasable => Some(vec![batch.clone()]),
                None if is_erasable => return self.end_erasure(snapshot).map(|()| Some(true)),
                // A later withdrawal is for the next update.
                _ => None,
            };
        match replaced {
            Some(replaced) => {
                Ok(self.merge(snapshot, &replaced, &pruned.needed())?.then_some(true))
            }
            None => Ok(Some(false)),
        }
    }

    /// Closes all tickets, since a writer that began during the erasure may be copying what it has taken out.
    fn end_erasure(&self, snapshot: &Snapshot<'_>) -> Result<()> {
        let ended = crate::log::commit(&self.place, |next| {
            next.prune();
            next.tickets.clear();
            let applies = next.is_erasing && !next.stored().intersects(&next.erased);
            next.is_erasing = false;
            Ok(applies && next.consents == snapshot.manifest.consents)
        });
        ended.map(drop)
    }

    fn merge(&self, snapshot: &Snapshot<'_>, replaced: &[Batch], needed: &Members) -> Result<bool> {
        let settings = snapshot.settings()?;
        let job =
            self.open_job(snapshot, &settings, LabelRules::default(), Description::default())?;
        let all = replaced.iter().fold(Members::default(), |all, batch| all.union(&batch.members));
        let members = all.intersection(needed);
        let applies = |next: &mut Manifest| {
            next.prune();
            replaced.iter().all(|batch| next.batches.contains(batch))
                && !all.difference(&members).intersects(&next.needed())
        };
        let Some(ticket) = self.ticket(snapshot, applies)? else { return Ok(false) };
        let old = || replaced.iter().map(|batch| &batch.layers);
        snapshot.reader.read_indexes(old().flat_map(|layers| &layers.0))?;
        let layers =
            ticket.write(settings.ranges(), (self.work.threads, &self.work), |range, out| {
                let blobs = snapshot.reader.join(range, old())?;
                merge_batches(&*job, blobs.part(), &members, (range, &BatchLabel::default()), out)
            })?;
        let merged = Batch { members: members.clone(), layers };
        ticket.commit(|_, next| {
            let applies = applies(next);
            next.batches.retain(|batch| !replaced.contains(batch));
            next.batches.push(merged.clone());
            Ok(applies)
        })
    }
}
