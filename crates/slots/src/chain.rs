//! Transfer chains: short transfers that use one slot in turn, without a message from the leader
//! between them.
//!
//! Every busy slot belongs to a chain, which begins with the transfer that was granted the slot.
//! Further transfers to the same receiver may be *chained* behind it. They are prepared and granted
//! at once, while the port is still busy. The receiver sends each a clear-to-send when it has the
//! last byte of the one before. So a hand-off costs one small packet, and the slot stays busy even
//! if the leader is late.
//!
//! When senders are scarce and slots stand idle, a chain may share its *sender* instead. That
//! starts each transfer when it has the receipt for the one before. It does not start as soon as
//! its kernel has sent the last byte, since a packet that was lost would then overlap the next
//! transfer.
//!
//! While slots are plentiful, a short transfer begins its chain as soon as it is prepared. It waits
//! for a clear-to-send like the rest, so its slot is not lost if its sender never connects.
//!
//! All members have the same weight and cross the same trunks. They fill the port that they share, since
//! a node hands on only one slot in each direction.
//!
//! The leader cannot know which member is sending. It holds the slot and the shared port until each
//! member has drained, has been *skipped*, or has come to the end of its grace period. The shared
//! end skips a chained transfer whose turn does not come in time, so that one stalled transfer does
//! not keep the ports of several other nodes idle.

use super::{NodeId, Route};
use crate::claim::Claim;
use crate::tuning::*;
use sluice_protocol::{Behind, End, Time, TransferId};
use std::collections::VecDeque;

/// A chain is identified by its first transfer.
pub(super) type ChainId = TransferId;

pub(super) struct TransferChain {
    /// The first transfer's route. All members have the same flow.
    pub route: Route,
    /// Its claim, which stands for them all.
    pub claim: Claim,
    /// The end that all members share. The second member decides it.
    pub shared: Option<End>,
    /// Whether the first transfer was granted before it had connected, so that it too waits for a
    /// clear-to-send.
    pub began_at_once: bool,
    /// The members that have not ended, in order, with their sizes.
    members: VecDeque<(TransferId, u64)>,
    last: TransferId,
    joined_bytes: u64,
    /// The earliest member that ended without draining. Those behind it never get their turn.
    broken: Option<TransferId>,
    grace_periods: u32,
    /// When a member last drained, and so handed the slot on.
    pub handed_on: Time,
}

impl TransferChain {
    pub fn new(route: Route, claim: Claim, first: TransferId, bytes: u64) -> TransferChain {
        let members = [(first, bytes)].into();
        TransferChain {
            route,
            claim,
            shared: None,
            began_at_once: false,
            members,
            last: first,
            joined_bytes: bytes,
            broken: None,
            grace_periods: 0,
            handed_on: Time(0),
        }
    }

    /// Whether another transfer that shares this end should be chained now.
    pub fn has_room(&self, at: End, max_chained: usize) -> bool {
        let max_chained = match at {
            End::Sender => max_chained.min(MAX_CHAINED_AT_SENDER),
            End::Receiver => max_chained,
        };
        let queued_bytes = self.members.iter().map(|(_, bytes)| bytes).sum();
        self.broken.is_none()
            && self.shared.is_none_or(|shared| shared == at)
            && self.members.len() <= max_chained
            && lasts_ms(queued_bytes, self.claim.weight) < CHAIN_QUEUED_MS
    }

    pub fn has_had_its_turn(&self) -> bool {
        lasts_ms(self.joined_bytes, self.claim.weight) >= CHAIN_TURN_MS
    }

    /// Adds a chained transfer, and returns its place.
    pub fn join(&mut self, id: TransferId, at: End, bytes: u64) -> Behind {
        self.shared = Some(at);
        self.members.push_back((id, bytes));
        self.joined_bytes += bytes;
        Behind { ahead: Some(std::mem::replace(&mut self.last, id)), at }
    }

    /// Whether this member waits for a turn that will never come.
    pub fn strands(&self, id: TransferId) -> bool {
        self.broken.is_some_and(|broken| broken < id)
    }

    /// Removes a member that has ended.
    pub fn leave(&mut self, id: TransferId) {
        self.members.retain(|(member, _)| *member != id);
    }

    /// Whether this node starts the member, and so can vouch that it has not.
    pub fn may_skip(&self, node: NodeId, is_first: bool) -> bool {
        let at = if is_first { self.began_at_once.then_some(End::Receiver) } else { self.shared };
        at.is_some_and(|at| self.route.end(at).node == node)
    }

    /// Removes a member that was skipped. Returns whether its turn had come.
    pub fn skipped(&mut self, id: TransferId) -> bool {
        let had_its_turn =
            !self.strands(id) && self.members.front().is_some_and(|(front, _)| *front == id);
        self.break_at(id);
        had_its_turn
    }

    /// Removes a member that broke. Its bytes may be in the switch until its grace period ends.
    pub fn broke(&mut self, id: TransferId) {
        self.break_at(id);
        self.grace_periods += 1;
    }

    fn break_at(&mut self, id: TransferId) {
        self.leave(id);
        self.broken = Some(self.broken.map_or(id, |earlier| earlier.min(id)));
    }

    pub fn grace_period_ended(&mut self) {
        self.grace_periods -= 1;
    }

    /// Whether none of its bytes can be crossing the switch.
    pub fn is_over(&self) -> bool {
        self.members.is_empty() && self.grace_periods == 0
    }
}

pub(super) fn lasts_ms(bytes: u64, port_rate: u64) -> u64 {
    bytes.saturating_mul(1000) / port_rate
}
