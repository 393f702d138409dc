//! How a node hands a slot from one transfer of a chain to the next, without the leader.
//!
//! The leader counts one slot for a whole chain. That is correct because a transfer starts only
//! after the one ahead of it has *drained*: a receiver has its last byte, or a sender has its
//! receipt. If that one ends in any other way, its bytes may still be in the switch. The slot is
//! then not handed off, and the next transfer is skipped after a timeout. Those behind a skipped
//! transfer are skipped at once, since their turn cannot come and the slot would be idle while they
//! waited.

use sluice_protocol::TransferId;
use tokio::sync::watch;

/// What became of this session's latest transfers in one direction.
#[derive(Clone, Default)]
pub(crate) struct HandOff {
    drained: watch::Sender<Option<TransferId>>,
    skipped: watch::Sender<Option<TransferId>>,
}

impl HandOff {
    /// Says that this transfer's last byte has come, and returns whether a chained transfer waits.
    pub fn pass(&self, drained: TransferId) -> bool {
        self.drained.send_replace(Some(drained));
        self.waiting() > 0
    }

    /// How many chained transfers wait for their turn.
    pub fn waiting(&self) -> usize {
        self.drained.receiver_count()
    }

    /// Says that this transfer will never start.
    pub fn skip(&self, skipped: TransferId) {
        // Several may time out together, in any order. Only the last in the chain can still have a
        // transfer waiting on it.
        self.skipped.send_modify(|latest| *latest = Some(skipped).max(*latest));
    }

    /// Waits until `ahead` has drained, which it may have already.
    pub fn after(&self, ahead: TransferId) -> impl Future<Output = ()> {
        wait_for(self.drained.subscribe(), ahead)
    }

    /// Waits until `ahead` has been skipped, which it may have been already.
    pub async fn stranded_by(&self, ahead: Option<TransferId>) {
        match ahead {
            Some(ahead) => wait_for(self.skipped.subscribe(), ahead).await,
            None => std::future::pending().await,
        }
    }
}

async fn wait_for(mut latest: watch::Receiver<Option<TransferId>>, id: TransferId) {
    drop(
        latest
            .wait_for(|latest| *latest == Some(id))
            .await
            .expect("the hand-off outlives its transfers"),
    );
}
