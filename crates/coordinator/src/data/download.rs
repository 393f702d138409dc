//! Downloads. Each blob is sent by a holder that is up, and sent again until the client has it.

use super::operation::{ClientReachability, OperationResult, Success};
use crate::cluster::{Cluster, RequestId};
use sluice_protocol::*;
use sluice_slots::Outcome;

pub(crate) struct Download {
    /// What the blobs belong to.
    pub sources: Vec<Resource>,
    wanted: Vec<BlobId>,
    under_way: usize,
    pub(super) reachability: ClientReachability,
    last_progress: Time,
    /// The blob that the client knows to be awaited.
    told_of: Option<BlobId>,
}

impl Download {
    pub fn new(cluster: &Cluster, wanted: Vec<BlobId>) -> Result<Download, Refusal> {
        let datasets = cluster.replicas().datasets_of(&wanted)?;
        let sources = datasets.iter().map(|name| Resource::in_catalog(name)).collect();
        Ok(Download::of(cluster, sources, wanted))
    }

    /// The same for blobs that are known to belong to these.
    pub fn of(cluster: &Cluster, sources: Vec<Resource>, mut wanted: Vec<BlobId>) -> Download {
        wanted.sort_unstable();
        wanted.dedup();
        Download {
            sources,
            wanted,
            under_way: 0,
            reachability: ClientReachability::default(),
            last_progress: cluster.now(),
            told_of: None,
        }
    }

    pub(super) fn moved(&mut self, blob: BlobId, outcome: &Outcome) {
        self.under_way -= 1;
        if *outcome != Outcome::Stored {
            self.wanted.push(blob);
        }
    }

    pub(super) fn advance(
        &mut self,
        cluster: &mut Cluster,
        request_id: RequestId,
    ) -> Option<OperationResult> {
        for blob in std::mem::take(&mut self.wanted) {
            let Some(item) = cluster.replicas().catalog_item(blob) else {
                return Some(Err(Refusal::not_found(
                    "the data set was removed or edited while it was being fetched",
                )));
            };
            let mut holders = cluster.replicas().holders(blob).to_vec();
            holders.retain(|holder| cluster.workers()[*holder].up);
            let found_dead = |holder: &_| cluster.found_dead(request_id, *holder);
            let least = holders.iter().map(found_dead).min();
            holders.retain(|holder| Some(found_dead(holder)) == least);
            match cluster.choose_sender(&holders, request_id.0) {
                Some(from) => {
                    cluster.want(request_id.flow(), Purpose::Download, from, request_id.0, item);
                    self.under_way += 1;
                }
                None => self.wanted.push(blob),
            }
        }
        if self.under_way > 0 {
            self.last_progress = cluster.now();
            return None;
        }
        let Some(blob) = self.wanted.first() else { return Some(Ok(Success::Reply(Reply::Done))) };
        let (waited, timeout) =
            (cluster.now() - self.last_progress, cluster.settings().input_timeout);
        if waited > timeout {
            return Some(Err(Refusal::unavailable(why_stuck(cluster, *blob), timeout)));
        } else if waited > SESSION_TIMEOUT && self.told_of.replace(*blob) != Some(*blob) {
            cluster.send(request_id.0, FromLeader::Waiting(why_stuck(cluster, *blob)));
        }
        None
    }
}

fn why_stuck(cluster: &Cluster, blob: BlobId) -> String {
    let holders = cluster.replicas().holder_names(blob, cluster.workers());
    let advice = match holders.is_empty() {
        true => "if none is down, every copy is lost or damaged".into(),
        false => format!("start one of {holders:?}"),
    };
    let names = cluster.replicas().datasets_of(&[blob]).unwrap_or_default();
    let entries = names.iter().filter_map(|name| cluster.meta().datasets.get(&**name));
    let mut all = sluice_catalog::blocks(entries.flat_map(|entry| &entry.dataset.files));
    let file =
        all.find(|(_, block)| block.blob == blob).map(|(file, _)| format!(" of {}", file.name));
    format!("no worker that is up holds blob {blob}{}; {advice}", file.unwrap_or_default())
}
