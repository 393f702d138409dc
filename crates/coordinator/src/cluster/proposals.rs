//! What the leader has proposed to the log, and who waits for it.
//!
//! Changes are applied in the order in which they were proposed, so each is matched to its request
//! by its place alone. A change that holds a NaN would not equal itself.

use super::RequestId;
use sluice_catalog::{Asker, Change};
use sluice_protocol::{AuditEntry, FromLeader};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub(super) struct Proposals {
    /// Changes proposed and not yet applied, in order, and who waits for each.
    pending: VecDeque<(Change, Option<RequestId>)>,
    /// How many changes have been applied in this term.
    applied: u64,
    /// The replies that tell of entries for the audit log, each with what `applied` must reach first.
    held_replies: VecDeque<(u64, NodeId, FromLeader)>,
    /// The commands that wait for their answers, by their latest tries.
    tries: BTreeMap<RequestId, Asker>,
    /// Those of them that follow an unanswered one.
    in_doubt: Vec<RequestId>,
    /// Entries for the audit log about the request that is being handled. They are proposed before
    /// anything that it causes, and dropped if it proves to be invalid.
    unaudited: Vec<AuditEntry>,
}

impl Proposals {
    pub fn push(&mut self, change: Change, request: Option<RequestId>) {
        self.pending.push_back((change, request));
    }

    pub fn pending(&self) -> impl Iterator<Item = &(Change, Option<RequestId>)> + Clone {
        self.pending.iter()
    }

    /// The oldest change is being applied. Returns the request that waits for it.
    pub fn pop(&mut self) -> Option<RequestId> {
        self.applied += 1;
        self.pending.pop_front().and_then(|(_, request)| request)
    }

    /// Keeps a reply until all that is pending now has been applied.
    pub fn hold(&mut self, node: NodeId, reply: FromLeader) {
        self.held_replies.push_back((self.applied + self.pending.len() as u64, node, reply));
    }

    /// A reply that need not be held any longer.
    pub fn release(&mut self) -> Option<(NodeId, FromLeader)> {
        let due = self.held_replies.pop_front_if(|(due, ..)| *due <= self.applied);
        due.map(|(_, node, reply)| (node, reply))
    }

    /// Notes that a request is a command's latest try, and forgets those whose nodes have left.
    /// Returns the try that it takes over from.
    pub fn open_try(
        &mut self,
        request: RequestId,
        asker: Asker,
        is_in_doubt: bool,
        is_connected: impl Fn(NodeId) -> bool,
    ) -> Option<RequestId> {
        let earlier = self.try_of(&asker);
        self.tries.retain(|other, _| Some(*other) != earlier && is_connected(other.0));
        self.in_doubt.retain(|other| *other != request && self.tries.contains_key(other));
        self.in_doubt.extend(is_in_doubt.then_some(request));
        self.tries.insert(request, asker);
        earlier
    }

    pub fn close_try(&mut self, request: RequestId) {
        self.tries.remove(&request);
    }

    /// The command whose latest try this is, if it waits for its answer.
    pub fn asker(&self, request: RequestId) -> Option<&Asker> {
        self.tries.get(&request)
    }

    pub fn is_in_doubt(&self, request: RequestId) -> bool {
        self.in_doubt.contains(&request)
    }

    pub fn try_of(&self, asker: &Asker) -> Option<RequestId> {
        self.tries.iter().find(|(_, other)| *other == asker).map(|(request, _)| *request)
    }

    pub fn audit(&mut self, entries: impl IntoIterator<Item = AuditEntry>) {
        self.unaudited.extend(entries);
    }

    /// The request has proved invalid, so the audit log gets only what it was denied.
    pub fn discard_allowed(&mut self) {
        self.unaudited.retain(|entry| !entry.allowed);
    }

    pub fn take_unaudited(&mut self) -> Vec<AuditEntry> {
        std::mem::take(&mut self.unaudited)
    }
}
