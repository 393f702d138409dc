//! The leader's steps of an export or an import. The client takes them in turn, and each can be repeated.

use super::Leader;
use super::requests::new_dataset;
use crate::cluster::RequestId;
use crate::cluster::quota::cost_of_items;
use crate::data::{Download, Import, Operation};
use sluice_catalog::cohort::{Store, StoreChange, StoreId};
use sluice_catalog::limits::{check_job, size_of};
use sluice_catalog::{Change, Surveyed};
use sluice_protocol::{Attachment, BlobId, Carry, Input, Refusal, Reply, Resource};
use std::collections::BTreeSet;
use std::time::Duration;

impl Leader {
    pub(super) fn carry(
        &mut self,
        request_id: RequestId,
        user: &str,
        name: String,
        step: Carry,
    ) -> Result<Option<Reply>, Refusal> {
        let meta = self.cluster.meta();
        if Attachment::is_dataset(&name) {
            return Err(Refusal::invalid(format!("{name} belongs to a job")));
        }
        let operation = match step {
            Carry::Create { token } => {
                let dataset = new_dataset(name, user, token)?;
                dataset.check_token(&self.cluster, request_id)?;
                self.cluster.check_footprint(request_id.0, 0, false)?;
                return self.change(request_id, dataset.change(Vec::new()));
            }
            Carry::Transcript { store, from } => {
                let entry = meta.editable(&name)?;
                let store = meta.chosen_store(&name, &store)?;
                if store.is_some() && !self.cluster.is_settled() {
                    let why = "the workers have yet to say what they hold";
                    return Err(Refusal::unavailable(why, Duration::from_millis(250)));
                }
                let surveyed = store.map(|store| Surveyed {
                    store,
                    lost: self.cluster.lost_members(store),
                    unreadable: self.cluster.unreadable_members(store),
                    next_member: self.cluster.next_member(store.id),
                });
                let mut page = entry.transcript(surveyed.as_ref(), from);
                let input = [Input::Dataset(name)];
                page.is_filling = meta
                    .fills()
                    .any(|(job, spec)| spec.inputs == input && self.jobs.will_fill(*job));
                self.cluster
                    .charge(request_id.0, cost_of_items(page.roll.attributions().count() as u64));
                return Ok(Some(Reply::Transcript(page.into())));
            }
            Carry::Link { url, step } => {
                let id = meta.editable(&name)?.id();
                self.cluster.check_footprint(request_id.0, size_of(&step), false)?;
                return self.change(request_id, Change::Link { dataset: name, id, url, step });
            }
            Carry::Open(mut spec) => {
                if spec.inputs != [Input::Dataset(name)] {
                    return Err(Refusal::invalid("a cohort store is of one data set"));
                } else if meta.store_for(&spec).is_some_and(|store| store.is_made_by(&spec)) {
                    return Ok(Some(Reply::Done));
                }
                spec.changes = Some(sluice_protocol::Since::Start);
                check_job(meta, &spec)?;
                self.cluster.store_room(0)?;
                for attachment in &mut spec.program.attachments {
                    attachment.block = Some(meta.attachment_block(attachment)?.clone());
                }
                self.cluster.check_footprint(request_id.0, size_of(&spec), false)?;
                let opening =
                    StoreChange::Open((*spec).into()).of(StoreId(self.cluster.fresh_id()));
                return self.change(request_id, opening);
            }
            Carry::MayFetch => return Ok(Some(Reply::Done)),
            Carry::Fetch { store, blobs } => {
                check_are_of_batches(self.store_of(&name, store)?, &blobs)?;
                let source = Resource::Dataset(name);
                Operation::Download(Download::of(&self.cluster, vec![source], blobs))
            }
            Carry::Put(batch) => {
                self.store_of(&name, batch.store)?;
                self.cluster.check_footprint(request_id.0, size_of(&batch), false)?;
                Operation::Import(Import::new(&mut self.cluster, request_id, batch)?)
            }
        };
        self.start_operation(request_id, user, operation)
    }

    fn store_of<'a>(&'a self, name: &'a str, id: u64) -> Result<&'a Store, Refusal> {
        let store = self.cluster.meta().stores_of(name).find(|store| store.id.0 == id);
        store.ok_or_else(|| Refusal::not_found("the cohort store has been removed"))
    }
}

fn check_are_of_batches(store: &Store, blobs: &[BlobId]) -> Result<(), Refusal> {
    let has_first = |batch: &&std::sync::Arc<sluice_catalog::cohort::Batch>| {
        batch.blobs.iter().any(|part| Some(&part.blob) == blobs.first())
    };
    let own = store.batches().iter().find(has_first).into_iter().flat_map(|batch| &batch.blobs);
    let own = BTreeSet::from_iter(own.map(|part| part.blob));
    match blobs.iter().all(|blob| own.contains(blob)) {
        true => Ok(()),
        false => Err(Refusal::not_found("the batch was rewritten while it was being fetched")),
    }
}
