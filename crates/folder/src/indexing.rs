//! Keeps the [index](IndexOrder) up with the head, by the same rule as a cluster does.

use crate::manifest::{IndexLayers, Manifest};
use crate::settings::{Settings, spec_of};
use crate::{Cohort, Snapshot, log};
use sluice_catalog::cohort::{Index, IndexChore, chore_among};
use sluice_mapreduce::cohort::index;
use sluice_mapreduce::{Description, Job, LabelRules, Result, unwritable};
use sluice_protocol::{BasePart, BlobId, IndexOrder, LEDGER, Partition, Review};
use std::io::Write;
use std::sync::Arc;

impl IndexLayers {
    fn id(&self) -> BlobId {
        BlobId(self.layers.0[0].nonce)
    }

    /// As a cluster's catalog would list it.
    fn listed(&self) -> Arc<Index> {
        let blobs = vec![BasePart { blob: self.id(), bytes: 0, hash: Default::default() }];
        Arc::new(Index {
            members: self.members.clone(),
            covers: self.covers.clone(),
            floor: self.floor,
            blobs,
        })
    }
}

impl Cohort {
    /// Makes or gives up one layer. Says whether there was any.
    pub(crate) fn tend_index(&self, snapshot: &Snapshot<'_>) -> Result<Option<bool>> {
        let manifest = &snapshot.manifest;
        let settings = snapshot.settings()?;
        let job =
            self.open_job(snapshot, &settings, LabelRules::default(), Description::default())?;
        let head = manifest.head().filter(|(_, head)| !manifest.is_barred(head));
        let Some(((_, head), floor)) = head.zip(spec_of(&*job)?.index_floor) else {
            return Ok(Some(false));
        };
        let layers = Vec::from_iter(manifest.index.iter().map(IndexLayers::listed));
        match chore_among(&layers, &head.members, floor) {
            None => Ok(Some(false)),
            Some(IndexChore::Drop(dropped)) => {
                log::commit(&self.place, |next| {
                    next.index.retain(|index| !dropped.contains(&index.id()));
                    Ok(true)
                })?;
                Ok(Some(true))
            }
            Some(IndexChore::Make(order, replaced)) => {
                Ok(self.make_index(snapshot, &settings, &*job, order, &replaced)?.then_some(true))
            }
        }
    }

    fn make_index(
        &self,
        snapshot: &Snapshot<'_>,
        settings: &Settings,
        job: &dyn Job,
        mut order: IndexOrder,
        replaced: &[BlobId],
    ) -> Result<bool> {
        let Snapshot { manifest, reader } = snapshot;
        let index_range = |order: &IndexOrder, range: Partition, out: &mut dyn Write| {
            let read = order.labels.as_ref().map_or(&order.members, |labels| &labels.members);
            index(
                job,
                reader.join(range, manifest.layers_of(read))?.part(),
                order,
                &self.work.share(),
                out,
            )
        };
        let mut ledger = Vec::new();
        let Some(Review::Indexed(labels)) = index_range(&order, LEDGER, &mut ledger)? else {
            unreachable!("the ledger's task reports the labels")
        };
        let members = labels.members.union(&order.covers);
        order.labels = Some(labels);
        // Another update may be making the same layer.
        let applies =
            |next: &mut Manifest| next.index == manifest.index && !members.intersects(&next.erased);
        let Some(ticket) = self.ticket(snapshot, applies)? else { return Ok(false) };
        let layers =
            ticket.write(settings.ranges(), (self.work.threads, &self.work), |range, out| {
                match range {
                    LEDGER => out.write_all(&ledger).map_err(unwritable),
                    _ => index_range(&order, range, out).map(drop),
                }
            })?;
        let made = IndexLayers {
            members: members.clone(),
            covers: order.covers,
            floor: order.floor,
            layers,
        };
        ticket.commit(|_, next| {
            let applies = applies(next);
            next.index.retain(|index| !replaced.contains(&index.id()));
            next.index.push(made.clone());
            Ok(applies)
        })
    }
}
