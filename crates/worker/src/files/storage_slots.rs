//! Slots for shared storage that lies behind the switch.
//!
//! The kernel or the S3 client moves these bytes, so the worker borrows a slot as another engine
//! would (see `protocol/src/loan.rs`): one for each read or write of a few megabytes. No access begins
//! without a live grant. One whose lease runs out is cut off, and goes on under another.

use crate::lock;
use sluice_mapreduce::Result;
use sluice_protocol::{
    Failure, Loan, StorageAccess, Time, ToLeader, TransferEvent, TransferId, TransferOrder,
};
use sluice_storage::{Gate, Lease};
use sluice_wire::{Uplink, now};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long an access goes on asking while it is denied, or while there is no leader to ask.
const RETRY_FOR: Duration = Duration::from_secs(60);

pub struct StorageSlots {
    is_behind_switch: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    uplink: Option<Uplink>,
    last_number: u64,
    renewals: u64,
    loans: BTreeMap<u64, OpenLoan>,
}

struct OpenLoan {
    /// Wakes the thread that waits for the first grant. If it is dropped, that thread asks again.
    wake: mpsc::SyncSender<Lease>,
    /// When the lease ends. Once it has run out, no grant extends it.
    end: Option<Arc<Mutex<Time>>>,
    lease: Lease,
    transfer: Option<TransferId>,
    is_granted: bool,
}

impl StorageSlots {
    pub fn new(is_behind_switch: bool) -> StorageSlots {
        StorageSlots { is_behind_switch, state: Mutex::default() }
    }

    pub fn is_behind_switch(&self) -> bool {
        self.is_behind_switch
    }

    /// A session has begun or ended. Loans end with the session in which they were asked for.
    pub fn set_session(&self, uplink: Option<Uplink>) {
        let mut state = lock(&self.state);
        state.uplink = uplink;
        state.loans.clear();
    }

    pub fn answered(&self, number: u64, answer: Loan) {
        let mut state = lock(&self.state);
        match (answer, state.loans.get_mut(&number)) {
            (Loan::Prepared(transfer), Some(loan)) => {
                (loan.transfer, loan.is_granted) = (Some(transfer), false);
                state.tell(transfer, TransferEvent::Ready);
            }
            (Loan::Prepared(transfer), None) => state.tell(transfer, not_needed()),
            (Loan::Denied(_), _) => _ = state.loans.remove(&number),
        }
    }

    /// Takes an order if it is about one of these loans, and returns whether it was.
    pub fn obey(&self, order: &TransferOrder) -> bool {
        let (TransferOrder::Grant(transfer, _) | TransferOrder::Abort(transfer)) = order else {
            return false;
        };
        let mut state = lock(&self.state);
        let Some(loan) = state.loans.values_mut().find(|it| it.transfer == Some(*transfer)) else {
            return false;
        };
        match order {
            TransferOrder::Grant(_, until) if *until > now() => {
                loan.is_granted = true;
                loan.grant(*until);
            }
            TransferOrder::Abort(_) => (loan.transfer, loan.is_granted) = (None, false),
            _ => {}
        }
        true
    }

    /// Tells the leader which accesses are still under way, so that it renews their leases.
    pub fn renew(&self) {
        let mut state = lock(&self.state);
        state.renewals += 1;
        for loan in state.loans.values().filter(|it| it.is_granted) {
            let Some(transfer) = loan.transfer else { continue };
            state.tell(transfer, TransferEvent::WaitingForDisk);
            // The leader ends a loan that shows no progress, as it would for a dead disk. A chunk
            // for S3 would then be sent from its start for ever, and its bytes cannot be counted.
            if loan.lease.is_for_s3() && !loan.lease.is_over() {
                state.tell(transfer, TransferEvent::Progress(state.renewals));
            }
        }
    }

    /// Waits for a slot, and returns the loan's number and its lease.
    fn borrow(&self, access: StorageAccess, bytes: u64) -> Option<(u64, Lease)> {
        let (wake, granted) = mpsc::sync_channel(1);
        let mut state = lock(&self.state);
        state.last_number += 1;
        let number = state.last_number;
        state.uplink.as_ref()?.send(ToLeader::BorrowForStorage { number, access, bytes });
        state.loans.insert(number, OpenLoan::new(wake));
        drop(state);
        granted.recv().ok().map(|lease| (number, lease))
    }

    /// After an access that was cut off, the leader keeps the slot empty for its margin.
    fn give_back(&self, number: u64, was_cut_off: bool) {
        let mut state = lock(&self.state);
        match state.loans.remove(&number) {
            Some(OpenLoan { transfer: Some(transfer), is_granted: true, .. }) if !was_cut_off => {
                state.tell(transfer, TransferEvent::Drained);
                state.tell(transfer, TransferEvent::Stored);
            }
            Some(OpenLoan { transfer: Some(transfer), .. }) => state.tell(transfer, not_needed()),
            _ => {}
        }
    }
}

impl Gate for StorageSlots {
    fn pass(
        &self,
        direction: StorageAccess,
        bytes: u64,
        access: &mut dyn FnMut(&Lease) -> Result<()>,
    ) -> Result<()> {
        if !self.is_behind_switch {
            return access(&Lease::default());
        }
        let mut first_denied = None;
        loop {
            if let Some((number, lease)) = self.borrow(direction, bytes) {
                let result = access(&lease);
                let was_cut_off = result.is_err() && lease.is_over();
                self.give_back(number, was_cut_off);
                if !was_cut_off {
                    return result;
                }
                first_denied = None;
                continue;
            }
            if first_denied.get_or_insert_with(Instant::now).elapsed() > RETRY_FOR {
                return Err(Failure::Retryable("no slot for shared storage was granted".into()));
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }
}

impl OpenLoan {
    fn new(wake: mpsc::SyncSender<Lease>) -> OpenLoan {
        OpenLoan { wake, end: None, lease: Lease::default(), transfer: None, is_granted: false }
    }

    /// Starts the lease, or extends one that is still running.
    fn grant(&mut self, until: Time) {
        if let Some(end) = &self.end {
            let mut end = lock(end);
            if now() < *end {
                *end = until.max(*end);
            }
        } else {
            let end = self.end.insert(Arc::new(Mutex::new(until))).clone();
            self.lease = Lease::new(move || *lock(&end) - now());
            let _ = self.wake.try_send(self.lease.clone());
        }
    }
}

impl State {
    fn tell(&self, transfer: TransferId, event: TransferEvent) {
        if let Some(uplink) = &self.uplink {
            uplink.send(ToLeader::Transfer(transfer, event));
        }
    }
}

/// Ends a loan that the leader has prepared again after its access was over.
fn not_needed() -> TransferEvent {
    TransferEvent::Failed(Failure::Retryable("the slot is no longer needed".into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_is_extended_while_it_runs_and_never_revived() {
        let granted = |first: Time| {
            let (wake, granted) = mpsc::sync_channel(1);
            let mut loan = OpenLoan::new(wake);
            loan.grant(first);
            loan.grant(Time(u64::MAX));
            (granted.recv().unwrap(), *lock(&loan.end.unwrap()))
        };
        let (lease, end) = granted(now() + Duration::from_secs(3600));
        assert!(lease.next_piece_bytes().is_ok() && end == Time(u64::MAX));
        assert!(granted(now()).0.next_piece_bytes().is_err());
    }
}
