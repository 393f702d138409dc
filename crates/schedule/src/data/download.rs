//! Downloads. Each blob is asked of some holder that is up, and asked for again until the client has it.

use super::errand::{Finish, Reach, Success};
use crate::cluster::{Asker, Cluster};
use crate::slots::Outcome;
use sluice_protocol::*;

pub(crate) struct Download {
    wanted: Vec<BlobId>,
    under_way: usize,
    pub(super) reach: Reach,
    progressed: Time,
}

impl Download {
    pub fn new(now: Time, mut wanted: Vec<BlobId>) -> Download {
        wanted.sort_unstable();
        wanted.dedup();
        Download { wanted, under_way: 0, reach: Reach::default(), progressed: now }
    }

    pub(super) fn moved(&mut self, blob: BlobId, outcome: &Outcome) {
        self.under_way -= 1;
        if *outcome != Outcome::Stored {
            self.wanted.push(blob);
        }
    }

    pub(super) fn advance(&mut self, cluster: &mut Cluster, asker: Asker) -> Option<Finish> {
        for blob in std::mem::take(&mut self.wanted) {
            let Some(bytes) = cluster.copies.listed_bytes(blob) else {
                return Some(Err(Refusal::new("the data set was removed while it was being fetched")));
            };
            let holders = cluster.copies.holders(blob).to_vec();
            match cluster.choose_sender(&holders, asker.0) {
                Some(from) => {
                    cluster.want(asker.flow(), Purpose::Download, from, asker.0, Item::Blob { blob, bytes });
                    self.under_way += 1;
                }
                None => self.wanted.push(blob),
            }
        }
        if self.under_way > 0 {
            self.progressed = cluster.now;
            return None;
        }
        let Some(blob) = self.wanted.first() else { return Some(Ok(Success::Reply(Reply::Done))) };
        let patience = cluster.settings.input_patience;
        if cluster.now - self.progressed <= patience {
            return None;
        }
        let holders = cluster.copies.holder_names(*blob, &cluster.roster);
        let reason = format!("no worker that is up holds blob {blob}; start one of {holders:?}");
        Some(Err(Refusal { reason, retry_after: Some(patience) }))
    }
}
