//! Keeps a slot empty beyond the margin, for as long as a sender may still be using it.
//!
//! The margin is enough for a link that has its nominal rate. On one that crawls, the sender's
//! machine goes on sending after the lease: what its port has queued, and, if neither end runs to
//! reset the connection, all that its socket holds. So a slot is *held*
//!
//! - while the sender says that its port has packets queued, or for as long as the last that it
//!   spoke of could need;
//! - while the sender is silent, and so could not say that;
//! - by a new leader, for each worker that it has not yet heard from.
//!
//! Each of these has a limit, since a machine that is dead is silent for ever. A hold keeps no
//! ports.

use super::*;

#[derive(Default)]
pub(super) struct Holds {
    held: Vec<Hold>,
    /// By when the queue of each port that is known to crawl will be empty.
    empty_by: FxHashMap<NodeId, Time>,
    /// The workers that may be in an earlier leader's transfers, and until when.
    awaited: FxHashMap<String, Time>,
}

/// One slot.
struct Hold {
    /// The sender, or the borrower that answers for it.
    sender: NodeId,
    /// The sender's port, unless the transfer was an earlier leader's.
    port: Option<Port>,
    /// Who pays for it, if a client is the sender.
    payer: Option<UserId>,
    /// When the slot would have been free.
    since: Time,
    /// It lasts at least until then, so that a sender that wakes has time to look at its port.
    until: Time,
    /// From then on it does not matter what the sender says of its port.
    believed_until: Time,
}

impl Holds {
    /// The slots that are held. A worker can be in two transfers: one out and one in.
    pub fn slots(&self) -> usize {
        self.held.len() + 2 * self.awaited.len()
    }

    pub fn payers(&self) -> impl Iterator<Item = UserId> {
        self.held.iter().filter_map(|hold| hold.payer)
    }

    /// A port sends one packet at a time, so one slot is enough for all that it has queued.
    fn add(&mut self, hold: Hold) {
        self.held.retain(|it| (it.sender, it.port) != (hold.sender, hold.port));
        self.held.push(hold);
    }
}

/// For how long a sender is believed when it says that its port is still busy.
fn longest_hold(sender: NodeId) -> Duration {
    if sender.is_client() { QUEUE_HOLD } else { WORKER_QUEUE_HOLD }
}

impl SlotTable {
    /// Tells a new leader's table which workers its predecessors knew.
    pub fn await_workers(&mut self, names: impl IntoIterator<Item = String>) {
        let until = self.opens + SILENT_SENDER_HOLD;
        self.holds.awaited.extend(names.into_iter().map(|name| (name, until)));
    }

    /// A worker has opened a session. It has reset its earlier connections, and is about to say so
    /// if their packets are still queued.
    pub fn worker_joined(&mut self, now: Time, name: &str) {
        if let Some(until) = self.holds.awaited.get_mut(name) {
            *until = (*until).min(now + 2 * self.lease.socket_limits.progress_every);
        }
    }

    /// Call this before each tick. `last_heard` says when a node last spoke, or nothing if it has
    /// closed its session, and with that all its connections.
    pub fn note_silence(&mut self, now: Time, last_heard: impl Fn(NodeId) -> Option<Time>) {
        let margin = self.lease.margin;
        let is_silent = |sender, free| last_heard(sender).is_some_and(|it| it + margin < free);
        for grace in &mut self.grace_periods {
            grace.is_sender_silent = is_silent(grace.route.from.node, grace.until);
        }
        for hold in self.holds.held.iter_mut().filter(|it| is_silent(it.sender, it.since)) {
            hold.until = (now + margin).min(hold.since + SILENT_SENDER_HOLD);
        }
    }

    /// A node says how much of a transfer is queued at its port.
    pub(super) fn note_queue(&mut self, now: Time, sender: NodeId, id: TransferId, bytes: u64) {
        let needs = Duration::from_millis(lasts_ms(bytes, CRAWLING_PORT_RATE)).min(QUEUE_HOLD);
        self.holds.empty_by.insert(sender, now + needs + self.lease.margin);
        let (since, believed_until) = (self.opens, self.opens + longest_hold(sender));
        if id.0 < self.first_id && now < believed_until {
            self.holds.add(Hold {
                sender,
                port: None,
                payer: None,
                since,
                until: now,
                believed_until,
            });
        }
    }

    /// Holds the slots whose grace periods are over, and frees those that are known to be quiet.
    pub(super) fn review_holds(&mut self, now: Time) {
        for grace in self.grace_periods.iter().filter(|it| it.until <= now && it.chain.is_some()) {
            let Endpoint { node: sender, port } = grace.route.from;
            // A borrower does not watch the sender's port, so its word could only be a lie.
            let belief = if grace.route.is_loan() { Duration::ZERO } else { longest_hold(sender) };
            self.holds.add(Hold {
                sender,
                port: Some(port),
                payer: sender.is_client().then_some(grace.user),
                since: grace.until,
                until: if grace.is_sender_silent { now + self.lease.margin } else { now },
                believed_until: grace.until + belief,
            });
        }
        let Holds { held, empty_by, awaited } = &mut self.holds;
        empty_by.retain(|_, time| now < *time);
        awaited.retain(|_, until| now < *until);
        held.retain(|it| {
            now < it.until || (now < it.believed_until && empty_by.contains_key(&it.sender))
        });
    }
}
