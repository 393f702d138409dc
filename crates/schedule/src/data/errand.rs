//! Requests that take a while: uploads, downloads, adoptions and probes. Each ends with its client's session.

use super::{Adoption, Download, Upload};
use crate::Change;
use crate::cluster::{Asker, Cluster};
use crate::probe::Probe;
use crate::slots::{Outcome, Route};
use sluice_protocol::*;
use std::sync::Arc;
use std::time::Duration;

/// How long a client's transfers may do nothing but break. This outlasts a restart of a switch or a firewall.
const REACH_PATIENCE: Duration = Duration::from_secs(120);

pub(crate) enum Errand {
    Upload(Upload),
    Download(Download),
    Adoption(Adoption),
    Probe(Probe),
}

/// How an errand ends, unless it is refused.
pub(crate) enum Success {
    Change(Change),
    Reply(Reply),
}

pub(crate) type Finish = Result<Success, Refusal>;

impl Errand {
    pub fn advance(&mut self, cluster: &mut Cluster, asker: Asker) -> Option<Finish> {
        match self {
            Errand::Upload(upload) => upload.advance(cluster, asker),
            Errand::Download(download) => download.advance(cluster, asker),
            Errand::Adoption(adoption) => adoption.advance(cluster),
            Errand::Probe(probe) => {
                Some(probe.advance(cluster, asker).transpose()?.map(Reply::Probe).map(Success::Reply))
            }
        }
    }

    /// The blocks that it keeps track of.
    pub fn blocks(&self) -> u64 {
        if let Errand::Upload(upload) = self { upload.blocks() } else { 0 }
    }

    /// Takes in what became of a transfer. Only a probe, a failure of the client's disk, or a client that
    /// stays out of the workers' reach gives up.
    pub fn moved(
        &mut self,
        cluster: &Cluster,
        asker: Asker,
        route: Route,
        items: &[Item],
        outcome: &Outcome,
    ) -> Result<(), Refusal> {
        if let Errand::Upload(Upload { reach, .. }) | Errand::Download(Download { reach, .. }) = self
            && route.touches(asker.0)
        {
            reach.note(cluster, route, outcome)?;
        }
        if let Outcome::Failed(node, failure) = outcome
            && *node == asker.0
        {
            return Err(Refusal::new(failure.to_string()));
        }
        for item in items {
            match (&mut *self, item) {
                (Errand::Upload(upload), Item::Upload { blob, .. }) => upload.moved(*blob),
                (Errand::Download(download), Item::Blob { blob, .. }) => download.moved(*blob, outcome),
                (Errand::Probe(probe), Item::Filler { .. }) => probe.moved(outcome)?,
                _ => {}
            }
        }
        Ok(())
    }
}

/// Since when every transfer between a client and the workers has broken.
#[derive(Default)]
pub(super) struct Reach(Option<Time>);

impl Reach {
    fn note(&mut self, cluster: &Cluster, route: Route, outcome: &Outcome) -> Result<(), Refusal> {
        match outcome {
            Outcome::Stored => self.0 = None,
            Outcome::Severed if cluster.now - *self.0.get_or_insert(cluster.now) > REACH_PATIENCE => {
                let end = if cluster.roster.is_worker(route.to.node) { route.to } else { route.from };
                let worker = &cluster.roster[end.node];
                let reason = format!(
                    "this client cannot reach the workers, such as {} at {}; check firewalls and --advertise",
                    worker.name, worker.address
                );
                return Err(Refusal { reason, retry_after: Some(REACH_PATIENCE) });
            }
            _ => {}
        }
        Ok(())
    }
}

/// The name that a new data set will get, and the request that asks for it.
pub(crate) struct Title {
    pub name: String,
    pub owner: String,
    pub token: String,
}

impl Title {
    pub(super) fn add(&self, files: Vec<DataFile>) -> Finish {
        let dataset = Arc::new(Dataset { name: self.name.clone(), files });
        Ok(Success::Change(Change::Add { dataset, owner: self.owner.clone(), token: self.token.clone() }))
    }
}
