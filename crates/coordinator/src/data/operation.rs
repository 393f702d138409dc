//! Long-running requests: uploads, downloads, exports, adoptions and probes. Each ends with its
//! client's session.

use super::Archival;
use super::{
    Adoption, Download, Import, Repeat, RunningExport, Sightings, UndeclaredSearch, Upload,
};
use crate::cluster::{Cluster, RequestId};
use crate::transfers::switch_probe::Probe;
use crate::tuning::*;
use sluice_catalog::{Absences, Change, DatasetEdit, Entry};
use sluice_protocol::*;
use sluice_slots::{Outcome, Route};
use std::sync::Arc;

pub(crate) enum Operation {
    Upload(Upload),
    Import(Import),
    Repeat(Repeat),
    Download(Download),
    Export(RunningExport),
    Adoption(Box<Adoption>),
    Probe(Probe),
    Sightings(Sightings),
    Undeclared(UndeclaredSearch),
    Archival(Archival),
}

/// How an operation ends, unless it is refused.
pub(crate) enum Success {
    Change(Change),
    Reply(Reply),
}

pub(crate) type OperationResult = Result<Success, Refusal>;

impl Operation {
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        request_id: RequestId,
    ) -> Option<OperationResult> {
        match self {
            Operation::Upload(upload) => upload.advance(cluster, request_id),
            Operation::Import(import) => import.advance(cluster, request_id),
            Operation::Repeat(repeat) => repeat.advance(cluster, request_id),
            Operation::Download(download) => download.advance(cluster, request_id),
            Operation::Export(export) => export.advance(cluster, request_id),
            Operation::Adoption(adoption) => adoption.advance(cluster, request_id),
            Operation::Sightings(sightings) => sightings.advance(cluster),
            Operation::Undeclared(search) => search.advance(cluster),
            Operation::Archival(archival) => archival.advance(cluster),
            Operation::Probe(probe) => Some(
                probe
                    .advance(cluster, request_id)
                    .transpose()?
                    .map(Reply::Probe)
                    .map(Success::Reply),
            ),
        }
    }

    /// The job whose output it delivers or downloads.
    pub fn delivered_job(&self) -> Option<JobId> {
        let source = match self {
            Operation::Export(export) if export.setup.look_up.is_none() => {
                &Resource::in_catalog(&export.dataset)
            }
            Operation::Download(download) => download.sources.first()?,
            _ => return None,
        };
        if let Resource::Job(job) = source { Some(*job) } else { None }
    }

    /// How many blocks the leader tracks for it.
    pub fn blocks(&self) -> u64 {
        match self {
            Operation::Upload(upload) => upload.blocks(),
            Operation::Import(import) => import.blocks(),
            _ => 0,
        }
    }

    /// Handles the outcome of a transfer. Most failures are retried. The operation fails only if it
    /// is a probe, if the client's own files or disk are at fault, or if the client stays unable to
    /// reach the workers.
    pub fn moved(
        &mut self,
        cluster: &mut Cluster,
        request_id: RequestId,
        route: Route,
        items: &[Item],
        outcome: &Outcome,
    ) -> Result<(), Refusal> {
        if let Operation::Upload(Upload { reachability, .. })
        | Operation::Import(Import { reachability, .. })
        | Operation::Download(Download { reachability, .. })
        | Operation::Export(RunningExport { reachability, .. }) = self
            && route.touches(request_id.0)
        {
            reachability.note(cluster, route, outcome)?;
        }
        if let Outcome::Failed(node, failure) = outcome
            && (*node == request_id.0 || is_refused_content(items, failure))
        {
            return Err(Refusal::failed(failure.to_string()));
        }
        for item in items {
            match (&mut *self, item) {
                (Operation::Upload(upload), Item::Upload { blob, .. }) => upload.moved(*blob),
                (Operation::Import(import), Item::Upload { blob, .. }) => import.moved(*blob),
                (Operation::Download(download), Item::Blob { blob, .. }) => {
                    download.moved(*blob, outcome)
                }
                (Operation::Export(export), Item::Blob { blob, .. }) => {
                    export.moved(cluster, *blob, outcome)
                }
                (Operation::Probe(probe), Item::Filler { .. }) => {
                    probe.moved(route.from.node, outcome)?
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// Whether a worker found that a block from the client does not match the hash that the client gave
/// for it. Sending it again would end the same way.
fn is_refused_content(items: &[Item], failure: &Failure) -> bool {
    matches!((items, failure), ([Item::Upload { .. }, ..], Failure::Retryable(_)))
}

/// Since when every transfer between a client and the workers has failed.
#[derive(Default)]
pub(super) struct ClientReachability(Option<Time>);

impl ClientReachability {
    fn note(&mut self, cluster: &Cluster, route: Route, outcome: &Outcome) -> Result<(), Refusal> {
        match outcome {
            Outcome::Stored => self.0 = None,
            Outcome::Unreachable
                if cluster.now() - *self.0.get_or_insert(cluster.now()) > UNREACHABLE_TIMEOUT =>
            {
                let end =
                    if cluster.workers().is_worker(route.to.node) { route.to } else { route.from };
                let worker = &cluster.workers()[end.node];
                let reason = format!(
                    "this client cannot reach the workers, such as {} at {}; check firewalls and \
                     --advertise",
                    worker.name, worker.address
                );
                return Err(Refusal::unavailable(reason, UNREACHABLE_TIMEOUT));
            }
            _ => {}
        }
        Ok(())
    }
}

/// The data set that a request brings files to.
pub(crate) struct Target {
    pub name: String,
    pub owner: String,
    pub token: String,
    pub copies: Copies,
    /// If the data set is not a new one: what else happens to it, and the hash of the request.
    pub edit: Option<(Edit, ContentHash)>,
}

impl Target {
    /// The change that puts these files into it.
    pub fn change(&self, files: Vec<DataFile>) -> Change {
        self.change_without(files, Absences::new())
    }

    /// The same for an adoption that may have done without some workers.
    pub fn change_without(&self, files: Vec<DataFile>, absences: Absences) -> Change {
        let (owner, token) = (self.owner.clone(), self.token.clone());
        let added = Dataset { name: self.name.clone(), files, copies: self.copies };
        match self.edit.clone() {
            None => Change::Add { dataset: Arc::new(added), owner, token, absences },
            Some((edit, request)) => Change::Edit(Arc::new(DatasetEdit {
                added,
                owner,
                edit,
                token,
                request,
                absences,
                consent: None,
            })),
        }
    }

    /// Refuses the token of a data set that has been removed, before anything is sent or hashed in vain.
    pub fn check_token(&self, cluster: &Cluster, id: RequestId) -> Result<(), Refusal> {
        let (meta, is_own) = (cluster.meta(), cluster.is_own_token(id, &self.token));
        if meta.datasets.contains_key(&self.name) || Attachment::is_dataset(&self.name) {
            return Ok(());
        }
        meta.receipts.check_new_dataset((&self.name, &self.owner), &self.token, is_own)
    }

    /// The data set, if this is an edit that has been made already.
    pub fn edited_before<'a>(
        &self,
        cluster: &'a Cluster,
        id: RequestId,
    ) -> Result<Option<&'a Entry>, Refusal> {
        let Some((_, request)) = self.edit else { return Ok(None) };
        let (meta, is_own) = (cluster.meta(), cluster.is_own_token(id, &self.token));
        let entry = meta.editable(&self.name)?;
        if meta.has_had(&self.name, &self.token, request)? {
            return Ok(Some(entry));
        }
        meta.receipts.check_new_edit(entry, &self.token, is_own).map(|()| None)
    }
}
