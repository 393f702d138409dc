//! Leases. A [`Grant`] value exists only after the leader has granted the transfer, or has
//! signed its turn in a sweep. A lease can be extended while it runs; once it has run out it stays so.
//!
//! It also ends the moment that its [`Grantor`] is dropped. So an aborted transfer begins no further
//! read or write, even if its task is running on another thread just then.

use crate::TransferError;
use sluice_protocol::Time;
use sluice_wire::{instant, now};
use tokio::sync::watch;
use tokio::time::sleep_until;

/// A lease that has not been granted yet. The [`Grantor`] receives the leader's grants, and the
/// transfer waits for the first on the [`PendingGrant`].
pub(crate) fn lease() -> (Grantor, PendingGrant) {
    let (grantor, lease) = watch::channel(None);
    (Grantor(grantor), PendingGrant(lease))
}

/// A lease that is granted already, and is not renewed.
pub(crate) fn lease_until(end: Time) -> (Grantor, Grant) {
    let (grantor, lease) = watch::channel(Some(end));
    (Grantor(grantor), Grant(lease))
}

pub(crate) struct Grantor(watch::Sender<Option<Time>>);

impl Grantor {
    /// Starts the lease, or extends one that is still running.
    pub fn grant(&self, until: Time) {
        self.0.send_if_modified(|end| {
            let first = end.is_none();
            if end.is_none_or(|end| now() < end && end < until) {
                *end = Some(until);
            }
            // An extension wakes nobody: it is seen when the old end comes.
            first
        });
    }
}

#[derive(Clone)]
pub(crate) struct PendingGrant(watch::Receiver<Option<Time>>);

impl PendingGrant {
    /// Whether the transfer has been aborted, or its session has ended.
    pub fn is_withdrawn(&self) -> bool {
        self.0.has_changed().is_err()
    }

    /// Whether the lease has begun and ended.
    pub fn has_run_out(&self) -> bool {
        self.0.borrow().is_some_and(|end| end <= now())
    }

    /// Waits for the leader's first grant, which may have run out already.
    pub async fn granted(&self) -> Result<Grant, TransferError> {
        let mut lease = self.0.clone();
        let granted = lease.wait_for(Option::is_some).await.is_ok();
        granted.then_some(Grant(lease)).ok_or_else(|| TransferError::Broken("aborted".into()))
    }
}

/// The leader's permission to move one transfer's bytes, until a certain time.
pub(crate) struct Grant(watch::Receiver<Option<Time>>);

impl Grant {
    /// When the lease ends, as things stand.
    pub fn end(&self) -> Time {
        self.0.borrow().filter(|_| self.0.has_changed().is_ok()).unwrap_or_default()
    }

    /// Runs `work` for as long as the lease lasts, whatever it is waiting for.
    pub async fn run_until_expiry<T>(
        &self,
        work: impl Future<Output = Result<T, TransferError>>,
    ) -> Result<T, TransferError> {
        let run_out = async {
            while now() < self.end() {
                sleep_until(instant(self.end())).await;
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = work => Some(outcome),
            () = run_out => None,
        };
        match outcome {
            Some(Err(TransferError::Broken(_))) if now() >= self.end() => None,
            outcome => outcome,
        }
        .unwrap_or_else(|| Err(TransferError::Broken("the lease ran out".into())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[tokio::test]
    async fn a_running_lease_grows_and_never_shrinks() {
        let hours = |count: u64| Time(0) + Duration::from_secs(count * 3600);
        let (grantor, lease) = lease();
        grantor.grant(hours(2));
        let grant = lease.granted().await.unwrap();
        grantor.grant(hours(1));
        assert_eq!(grant.end(), hours(2));
        grantor.grant(hours(3));
        assert_eq!(grant.end(), hours(3));
        drop(grantor);
        assert!(grant.end() <= now() && lease.is_withdrawn());
    }

    #[tokio::test]
    async fn a_lease_that_has_run_out_is_not_revived_even_if_nobody_noticed() {
        let (grantor, lease) = lease();
        let past = now();
        grantor.grant(past);
        grantor.grant(Time(u64::MAX));
        assert_eq!(lease.granted().await.unwrap().end(), past);
    }
}
