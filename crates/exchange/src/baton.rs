//! How a receiver passes a slot from one transfer to its follower, without the leader.
//!
//! The leader counts one slot for a transfer and all that follow it. That is right because a follower is cued
//! only after the one ahead of it has *drained*. If that one ends in any other way its bytes may still be
//! crossing, so the baton is not passed, and the follower is in the end skipped.

use sluice_protocol::TransferId;
use tokio::sync::watch;

/// The last transfer that drained here in this session.
#[derive(Clone, Default)]
pub(crate) struct Baton(watch::Sender<Option<TransferId>>);

impl Baton {
    /// Says that this transfer's last byte has come, and returns whether a follower waits.
    pub fn pass(&self, drained: TransferId) -> bool {
        self.0.send_replace(Some(drained));
        self.0.receiver_count() > 0
    }

    /// Waits until `ahead` has drained, which it may have already.
    pub fn after(&self, ahead: TransferId) -> impl Future<Output = ()> {
        let mut drained = self.0.subscribe();
        async move { drop(drained.wait_for(|drained| *drained == Some(ahead)).await.expect("`self` is a sender")) }
    }
}
