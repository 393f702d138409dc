//! Keeps a slot empty beyond the margin, for as long as a sender may still be using it.
//!
//! The margin is enough for a link that has its nominal rate. On one that crawls, the sender's
//! machine goes on sending after the lease: what its port has queued, and, if neither end runs to
//! reset the connection, all that its socket holds. So a slot is *held*
//!
//! - while the sender says that its port has packets queued, or for as long as the last that it
//!   spoke of could need;
//! - while the sender is silent, and so could not say that;
//! - by a new leader, for each worker that it has not yet heard from, unless the log says that it
//!   is gone;
//! - by a new leader, for each upload that a worker says was interrupted, until its client is heard.
//!
//! Each of these has a limit, since a machine that is dead is silent for ever. A hold keeps no
//! ports. It has the weight and the trunks of its transfer or, where that is not known, of any that
//! it could be.

use super::*;
use crate::claim::{Loads, all_trunks};
use rustc_hash::FxHashSet;
use sluice_protocol::Ticket;

#[derive(Default)]
pub(super) struct Holds {
    held: Vec<Hold>,
    /// By when the queue of each port that is known to crawl will be empty.
    empty_by: FxHashMap<NodeId, Time>,
    /// The workers that may be in an earlier leader's transfers.
    awaited: FxHashMap<String, Awaited>,
    /// The transfers that those who have joined say were cut short, while any worker is awaited.
    unfinished: FxHashMap<TransferId, Unfinished>,
    /// An earlier leader's uploads of which only the receiver has spoken.
    interrupted: FxHashMap<Ticket, Upload>,
    /// The clients that have spoken of such uploads. Nobody but the two ends knows a ticket.
    returned: FxHashMap<Ticket, NodeId>,
}

/// A worker that a new leader has yet to hear from, as the log knew it.
struct Awaited {
    until: Time,
    port_rate: u64,
    uplink: Option<Rack>,
}

#[derive(Default)]
struct Unfinished {
    /// Its receiver's port, once that has spoken of it.
    to: Option<Port>,
    /// By when its sender will have spoken of its queue, once that has joined.
    until: Option<Time>,
}

/// An upload that ended early. Its receiver tells each new leader of it, until it may forget it.
#[derive(Clone, Copy, PartialEq)]
struct Upload {
    id: TransferId,
    receiver: NodeId,
}

impl Upload {
    fn forget(self) -> Action {
        Action::Forget(self.id, self.receiver)
    }
}

impl GracePeriod {
    fn upload(&self) -> Option<Upload> {
        let is_upload = self.route.from.node.is_client() && !self.route.is_loan();
        is_upload.then_some(Upload { id: self.transfer, receiver: self.route.to.node })
    }
}

/// One slot.
pub(super) struct Hold {
    /// The sender, or the borrower that answers for it.
    sender: NodeId,
    /// If it was a sweep's, the others that may have been the sender.
    others: Vec<NodeId>,
    /// The sender's port, unless the transfer was an earlier leader's.
    port: Option<Port>,
    loads: Loads,
    /// The ports at the ends of its transfers, by which they may claim more once something else is stated.
    routes: Vec<[Port; 2]>,
    /// Who pays for it, if a client is the sender.
    payer: Option<UserId>,
    /// The latest of the uploads that it is for.
    upload: Option<Upload>,
    /// When the slot would have been free.
    since: Time,
    /// It lasts at least until then, so that a sender that wakes has time to look at its port.
    until: Time,
    /// From then on it does not matter what the sender says of its port.
    believed_until: Time,
}

impl Hold {
    /// For a sweep whose lease and margin are over. It lasts at least until `until`.
    pub(super) fn of_sweep(sweep: &sweeps::Leased, until: Time) -> Hold {
        let (first, others) = sweep.senders.split_first().expect("one of them may be sending");
        Hold {
            sender: first.node,
            others: others.iter().map(|sender| sender.node).collect(),
            port: Some(first.port),
            loads: Loads::of(sweep.place.claim),
            routes: sweep.routes().collect(),
            payer: None,
            upload: None,
            since: sweep.free_at,
            until,
            believed_until: sweep.free_at + WORKER_QUEUE_HOLD,
        }
    }

    fn senders(&self) -> impl Iterator<Item = NodeId> {
        std::iter::once(self.sender).chain(self.others.iter().copied())
    }

    /// For a transfer of an earlier leader, whose route is not known.
    fn inherited(topology: &Topology, sender: NodeId, now: Time, believed_until: Time) -> Hold {
        let (loads, since, until) = (Loads::of_unknown_route(topology), now, now);
        Hold {
            sender,
            others: Vec::new(),
            port: None,
            loads,
            routes: Vec::new(),
            payer: None,
            upload: None,
            since,
            until,
            believed_until,
        }
    }
}

impl Holds {
    /// All that is held.
    fn loads(&self, topology: &Topology) -> Loads {
        let (mut sum, unknown) = (self.of_awaited(topology), Loads::of_unknown_route(topology));
        for link in all_trunks(topology) {
            *sum.on_mut(link) += self.held.iter().map(|hold| hold.loads.on(link)).sum::<u64>()
                + self.interrupted.len() as u64 * unknown.on(link);
        }
        sum
    }

    /// A worker may be filling its port both ways, but those of one rack were given no more than its
    /// uplink carries. What they send can enter another rack only if its receiver is awaited too, or
    /// has said that it was cut short.
    fn of_awaited(&self, topology: &Topology) -> Loads {
        let (mut loads, mut by_uplink) = (Loads::default(), FxHashMap::<_, u64>::default());
        for worker in self.awaited.values() {
            *by_uplink.entry(worker.uplink).or_default() += worker.port_rate;
        }
        for (uplink, mut weight) in by_uplink {
            if let Some(rack) = uplink {
                weight = weight.min(topology.capacity(Link::Up(rack)));
                *loads.on_mut(Link::Up(rack)) += weight;
                *loads.on_mut(Link::Down(rack)) += weight;
            }
            *loads.on_mut(Link::Core) += 2 * weight;
        }
        for port in
            FxHashSet::from_iter(self.unfinished.values().filter_map(|transfer| transfer.to))
        {
            if let Some(rack) = topology.uplink_of(port) {
                *loads.on_mut(Link::Down(rack)) += topology.port_rate(port);
            }
        }
        loads
    }

    /// Who pays for each hold, and for what weight.
    pub fn payers(&self) -> impl Iterator<Item = (UserId, u64)> {
        self.held.iter().filter_map(|hold| Some((hold.payer?, hold.loads.on(Link::Core))))
    }

    /// A port sends one packet at a time, so its rate is enough for all that it has queued.
    /// Returns an upload for which this hold's own now stands.
    fn add(&mut self, topology: &Topology, mut hold: Hold) -> Option<Upload> {
        let is_same = |other: &mut Hold| {
            other.port == hold.port && hold.others.is_empty() && other.senders().eq([hold.sender])
        };
        let same = self.held.extract_if(.., is_same).last();
        if let Some(Hold { loads, routes, .. }) = &same {
            hold.routes.retain(|route| !routes.contains(route));
            hold.routes.extend(routes);
            let port_rate = hold.port.map_or(0, |port| topology.port_rate(port));
            for link in all_trunks(topology) {
                let (old, new) = (loads.on(link), hold.loads.on_mut(link));
                *new = (old + *new).min(port_rate.max(old).max(*new));
            }
        }
        let earlier = same.and_then(|earlier| earlier.upload);
        hold.upload = hold.upload.or(earlier);
        let replaced = earlier.filter(|_| earlier != hold.upload);
        self.held.push(hold);
        replaced
    }

    /// Takes a sender's port to be busy until then at least, unless the sender says otherwise.
    fn suppose_busy(&mut self, sender: NodeId, until: Time) {
        let empty_by = self.empty_by.entry(sender).or_insert(until);
        *empty_by = until.max(*empty_by);
    }
}

/// For how long a sender is believed when it says that its port is still busy.
fn longest_hold(sender: NodeId) -> Duration {
    if sender.is_client() { QUEUE_HOLD } else { WORKER_QUEUE_HOLD }
}

impl SlotTable {
    /// Tells a new leader's table which workers its predecessors knew, with the port of each that has
    /// stated anything. The slowest decides how long their grants are outwaited.
    pub fn await_workers(&mut self, workers: &[(String, Option<Port>)]) {
        let margin = |rate| LeaseTerms::new(rate).margin;
        let (topology, full_rate) = (&self.topology, self.topology.full_rate());
        let rate_of = |port: Option<Port>| port.map_or(full_rate, |port| topology.port_rate(port));
        let slowest = workers.iter().map(|(_, port)| rate_of(*port)).fold(full_rate, u64::min);
        self.opens = self.opens + margin(slowest).saturating_sub(margin(full_rate));
        let until = self.opens + SILENT_SENDER_HOLD;
        for (name, port) in workers {
            let uplink = port.and_then(|port| topology.uplink_of(port));
            self.holds
                .awaited
                .insert(name.clone(), Awaited { until, port_rate: rate_of(*port), uplink });
        }
        self.count_holds();
    }

    pub(super) fn hold(&mut self, hold: Hold) {
        self.actions.extend(self.holds.add(&self.topology, hold).map(Upload::forget));
    }

    /// Brings the sum of the holds up to date. It includes whatever a granted transfer would now claim
    /// beyond what it did, because something else has been stated since.
    pub(super) fn count_holds(&mut self) {
        for Hold { loads, routes, .. } in &mut self.holds.held {
            for claim in routes.iter().map(|ports| self.topology.claim(*ports)) {
                claim
                    .trunks()
                    .for_each(|link| *loads.on_mut(link) = loads.on(link).max(claim.weight));
            }
        }
        let mut held = self.holds.loads(&self.topology);
        let is_granted = |transfer: &&Transfer| matches!(transfer.phase, Phase::Granted { .. });
        let granted = self.transfers.values().filter(is_granted).map(|transfer| transfer.claim);
        let in_grace = self.grace_periods.iter().filter(|grace| grace.chain.is_some());
        for old in granted.chain(in_grace.map(|grace| grace.claim)) {
            let new = self.topology.claim([old.from, old.to]);
            for link in new.trunks().filter(|_| new != old) {
                *held.on_mut(link) += new.weight.saturating_sub(Loads::of(old).on(link));
            }
        }
        for sweep in self.sweeps.leased.values().filter(|sweep| sweep.is_reshaped) {
            let old = Loads::of(sweep.place.claim);
            let mut most = old.clone();
            for claim in sweep.routes().map(|ports| self.topology.claim(ports)) {
                claim
                    .trunks()
                    .for_each(|link| *most.on_mut(link) = most.on(link).max(claim.weight));
            }
            for link in all_trunks(&self.topology) {
                *held.on_mut(link) += most.on(link) - old.on(link);
            }
        }
        self.trunks.held = held;
    }

    /// A worker on this port has joined, and says which transfers it has lately left unfinished.
    pub fn note_unfinished(&mut self, now: Time, port: Port, transfers: &[(TransferId, End)]) {
        if transfers.is_empty() || self.holds.awaited.is_empty() || !self.topology.has_uplinks() {
            return;
        }
        for &(id, end) in transfers {
            let transfer = self.holds.unfinished.entry(id).or_default();
            match end {
                End::Sender => transfer.until = Some(now + self.lease.queue_report()),
                End::Receiver => transfer.to = Some(port),
            }
        }
        self.count_holds();
    }

    /// Whether this worker may still be in an earlier leader's transfers.
    pub fn awaits(&self, name: &str) -> bool {
        self.holds.awaited.contains_key(name)
    }

    /// Whether a slot is kept empty for bytes that this worker, which has left, sent or was sent.
    pub fn keeps_a_slot_for(&self, worker: NodeId) -> bool {
        self.grace_periods.iter().any(|grace| grace.route.touches(worker))
            || self.sweeps.leased.values().any(|sweep| {
                sweep.place.route.to.node == worker
                    || sweep.senders.iter().any(|sender| sender.node == worker)
            })
            || self.holds.held.iter().any(|hold| hold.senders().any(|sender| sender == worker))
            || self.unsettled_uploads().any(|upload| upload.receiver == worker)
    }

    fn unsettled_uploads(&self) -> impl Iterator<Item = Upload> {
        let held = self.holds.held.iter().filter_map(|hold| hold.upload);
        let in_grace = self.grace_periods.iter().filter_map(GracePeriod::upload);
        held.chain(in_grace).chain(self.holds.interrupted.values().copied())
    }

    /// After a cold start, an earlier leader's numbers may be higher as well as lower.
    fn is_inherited(&self, id: TransferId) -> bool {
        !(self.first_id..self.next_id).contains(&id.0)
    }

    /// A node with a new session, under this name, was an end of an upload that ended early.
    pub fn note_interrupted(
        &mut self,
        now: Time,
        (node, name): (NodeId, &str),
        id: TransferId,
        ticket: Ticket,
    ) {
        let upload = Upload { id, receiver: node };
        let is_awaited = self.is_inherited(id) && now < self.opens + SILENT_SENDER_HOLD;
        match (node.is_client(), is_awaited) {
            (true, true) if self.holds.returned.len() < MAX_RETURNED_UPLOADS => {
                self.holds.returned.insert(ticket, node);
            }
            (true, _) => self.sender_returned(now, node, name, id),
            (false, true) => {
                self.holds.interrupted.insert(ticket, upload);
                self.count_holds();
            }
            (false, false) if self.unsettled_uploads().any(|it| it == upload) => {}
            (false, false) => self.actions.push_back(upload.forget()),
        }
    }

    /// A client has another id in each session. The new one answers for this upload from now on.
    fn sender_returned(&mut self, now: Time, client: NodeId, name: &str, id: TransferId) {
        let Some(user) = self.queue.user_named(name) else { return };
        let is_this = |upload: Option<Upload>| upload.is_some_and(|it| it.id == id);
        let in_grace = self.grace_periods.iter_mut().filter(|it| it.user == user);
        let in_grace = in_grace.filter(|it| is_this(it.upload())).map(|it| &mut it.route.from.node);
        let held = self.holds.held.iter_mut().filter(|it| it.payer == Some(user));
        let held = held.filter(|it| is_this(it.upload)).map(|it| &mut it.sender);
        let Some(sender) = in_grace.chain(held).next() else { return };
        let empty_by = self.holds.empty_by.get(&std::mem::replace(sender, client)).copied();
        self.holds.suppose_busy(client, empty_by.unwrap_or(now).max(now + self.lease.margin));
    }

    /// A worker has opened a session. It has reset its earlier connections, and is about to say so
    /// if their packets are still queued.
    pub fn worker_joined(&mut self, now: Time, name: &str) {
        if let Some(Awaited { until, .. }) = self.holds.awaited.get_mut(name) {
            *until = (*until).min(now + self.lease.queue_report());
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
        for sweep in self.sweeps.leased.values_mut().filter(|sweep| sweep.free_at <= now) {
            sweep.is_a_sender_silent =
                sweep.senders.iter().any(|sender| is_silent(sender.node, sweep.free_at));
        }
        let has_silent_sender =
            |hold: &&mut Hold| hold.senders().any(|sender| is_silent(sender, hold.since));
        for hold in self.holds.held.iter_mut().filter(has_silent_sender) {
            hold.until = (now + margin).min(hold.since + SILENT_SENDER_HOLD);
        }
    }

    /// A node says how much of a transfer is queued at its port.
    pub(super) fn note_queue(&mut self, now: Time, sender: NodeId, id: TransferId, bytes: u64) {
        let needs = Duration::from_millis(lasts_ms(bytes, CRAWLING_PORT_RATE)).min(QUEUE_HOLD);
        self.holds.empty_by.insert(sender, now + needs + self.lease.margin);
        let (since, believed_until) = (self.opens, self.opens + longest_hold(sender));
        if self.is_inherited(id) && now < believed_until {
            self.holds.add(
                &self.topology,
                Hold { since, ..Hold::inherited(&self.topology, sender, now, believed_until) },
            );
            self.count_holds();
        }
    }

    /// Holds the slots whose grace periods are over, and frees those that are known to be quiet.
    pub(super) fn review_holds(&mut self, now: Time) {
        let mut settled = self.review_interrupted(now);
        for grace in self.grace_periods.iter().filter(|it| it.until <= now) {
            if grace.chain.is_none() {
                settled.extend(grace.upload());
                continue;
            }
            let Endpoint { node: sender, port } = grace.route.from;
            // A borrower does not watch the sender's port, so its word could only be a lie.
            let belief = if grace.route.is_loan() { Duration::ZERO } else { longest_hold(sender) };
            settled.extend(self.holds.add(
                &self.topology,
                Hold {
                    sender,
                    others: Vec::new(),
                    port: Some(port),
                    loads: Loads::of(grace.claim),
                    routes: vec![[grace.claim.from, grace.claim.to]],
                    upload: grace.upload(),
                    payer: sender.is_client().then_some(grace.user),
                    since: grace.until,
                    until: if grace.is_sender_silent { now + self.lease.margin } else { now },
                    believed_until: grace.until + belief,
                },
            ));
        }
        let Holds { held, empty_by, awaited, unfinished, .. } = &mut self.holds;
        empty_by.retain(|_, time| now < *time);
        awaited.retain(|_, worker| now < worker.until);
        unfinished.retain(|_, Unfinished { to, until }| {
            to.take_if(|_| until.is_some_and(|until| until <= now));
            !awaited.is_empty()
        });
        let lasts = |it: &Hold| {
            now < it.until
                || (now < it.believed_until
                    && it.senders().any(|sender| empty_by.contains_key(&sender)))
        };
        settled.extend(held.extract_if(.., |it| !lasts(it)).filter_map(|it| it.upload));
        self.actions.extend(settled.into_iter().map(Upload::forget));
    }

    /// Hands each interrupted upload over to its client, if that has returned. It is about to say so
    /// if its packets are still queued. Returns the uploads that are no longer waited for.
    fn review_interrupted(&mut self, now: Time) -> Vec<Upload> {
        let (holds, mut settled) = (&mut self.holds, Vec::new());
        let is_late = now >= self.opens + SILENT_SENDER_HOLD;
        for (ticket, upload) in std::mem::take(&mut holds.interrupted) {
            if let Some(&sender) = holds.returned.get(&ticket) {
                holds.suppose_busy(sender, now + self.lease.margin);
                let believed_until = self.opens + longest_hold(sender);
                let hold = Hold::inherited(&self.topology, sender, now, believed_until);
                settled.extend(holds.add(&self.topology, Hold { upload: Some(upload), ..hold }));
            } else if is_late {
                settled.push(upload);
            } else {
                holds.interrupted.insert(ticket, upload);
            }
        }
        if is_late {
            holds.returned = FxHashMap::default();
        }
        settled
    }
}
