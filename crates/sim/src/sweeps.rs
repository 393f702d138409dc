//! Sweeps, as their receivers and senders carry them out, and the rule by which a turn has its sender's port alone.

use crate::consensus::LeaderFault;
use crate::transfers::Cargo;
use crate::world::{World, ms};
use rand::Rng;
use rustc_hash::FxHashMap;
use sluice_protocol::*;
use sluice_slots::LeaseTerms;
use std::collections::VecDeque;
use std::time::Duration;

/// A turn has one packet more than a chained transfer.
const EXTRA_PACKET_BYTES: u64 = 85;

#[derive(Default)]
pub(crate) struct Sweeps {
    /// Whether leaders use [`EagerSweeps`](crate::rivals::EagerSweeps).
    pub is_eager: bool,
    /// How many more faults are to hit a sweep just as a sender is cleared.
    pub faults_left: u32,
    open: FxHashMap<TransferId, Receiver>,
    /// By node.
    ports: FxHashMap<usize, SenderPort>,
    /// From when a receiver's connection to a sender may be used again.
    kept: FxHashMap<(usize, usize), Time>,
}

/// A sweep, and the place of a turn in it.
type TurnId = (TransferId, usize);

struct Receiver {
    node: usize,
    order: Sweep,
    /// In true time.
    lease: Time,
    last_call: Time,
    ends: Vec<TurnEnd>,
    /// How many senders have been asked, and how many of those have yet to be cleared or to fail.
    asked: usize,
    outstanding: usize,
    ready: VecDeque<usize>,
    /// The turn that has the slot, and since when.
    cleared: Option<(usize, Time)>,
    /// Counts the turns that have had the slot.
    turns: u32,
    keeping: usize,
    /// Whether it waits only for its disk.
    is_closing: bool,
}

#[derive(Default)]
struct SenderPort {
    /// The key of the present session.
    key: Option<Ticket>,
    /// The turn that has the port to itself.
    turn: Option<Holder>,
    /// The node's own transfers that are sending, with when the last bytes that they have written will have left.
    sending: Vec<(TransferId, Time)>,
    waiting: VecDeque<Waiter>,
    is_watched: bool,
}

struct Holder {
    id: TurnId,
    ask: Ask,
    /// What it has read, until it is cleared.
    cargo: Option<Cargo>,
    /// When it gives the port up at the latest.
    until: Time,
}

enum Waiter {
    Turn(TurnId, Ask, Cargo),
    Own(TransferId),
}

impl Sweeps {
    /// A node's session has ended. Bytes that it has written keep its port until they have left.
    pub fn drop_ends_of(&mut self, node: usize) {
        self.open.retain(|_, receiver| receiver.node != node);
        self.kept.retain(|(one, other), _| ![*one, *other].contains(&node));
        if let Some(port) = self.ports.get_mut(&node) {
            port.key = None;
            port.is_watched = false;
            port.waiting.clear();
            port.turn.take_if(|holder| holder.cargo.is_some());
        }
    }

    pub fn set_key(&mut self, node: usize, key: Ticket) {
        self.ports.entry(node).or_default().key = Some(key);
    }

    /// A transfer of a node's own has bytes in its port until then.
    pub fn note_sending(&mut self, now: Time, node: usize, id: TransferId, until: Time) {
        let sending = &mut self.ports.entry(node).or_default().sending;
        sending.retain(|(other, until)| *other != id && now < *until + ms(2000));
        sending.push((id, until));
    }
}

impl World {
    fn socket_limits(&self) -> SocketLimits {
        LeaseTerms::new(self.settings.port_rate).socket_limits
    }

    pub fn begin_sweep(&mut self, node: usize, order: Sweep) {
        let (id, lease) = (order.id, self.when(node, order.until));
        let last_call =
            self.when(node, order.last_call(&self.socket_limits(), self.clock_of(node)));
        if order.turns.len() > 1 {
            self.marks.note("a sweep had several turns");
        }
        let receiver = Receiver {
            node,
            lease,
            last_call,
            ends: vec![TurnEnd::Postponed; order.turns.len()],
            order,
            asked: 0,
            outstanding: 0,
            ready: VecDeque::new(),
            cleared: None,
            turns: 0,
            keeping: 0,
            is_closing: false,
        };
        self.sweeps.open.insert(id, receiver);
        self.on(node, lease - self.now, move |world| world.close_sweep(id));
        self.advance_sweep(id);
        self.watch_idle_slot(id);
    }

    /// Asks further senders, and clears the next that is ready if the slot is free.
    fn advance_sweep(&mut self, id: TransferId) {
        let Some(receiver) = self.sweeps.open.get_mut(&id).filter(|sweep| !sweep.is_closing) else {
            return;
        };
        if receiver.cleared.is_none() {
            let is_done = receiver.outstanding == 0 && receiver.asked == receiver.ends.len();
            if is_done || self.now >= receiver.last_call {
                return self.close_sweep(id);
            }
            if let Some(place) = receiver.ready.pop_front() {
                receiver.outstanding -= 1;
                receiver.turns += 1;
                receiver.cleared = Some((place, self.now));
                receiver.ends[place] = TurnEnd::Broken;
                self.clear_turn((id, place));
            }
        }
        while let Some(receiver) = self.sweeps.open.get_mut(&id)
            && receiver.outstanding < Sweep::ASKED_AHEAD
            && receiver.asked < receiver.ends.len()
        {
            let place = receiver.asked;
            receiver.asked += 1;
            receiver.outstanding += 1;
            receiver.ends[place] = TurnEnd::Unanswered;
            self.ask_sender((id, place));
        }
    }

    /// Gives the slot back if no sender becomes ready for a while.
    fn watch_idle_slot(&mut self, id: TransferId) {
        let Some(receiver) = self.sweeps.open.get(&id).filter(|sweep| sweep.cleared.is_none())
        else {
            return;
        };
        let turns = receiver.turns;
        let patience = receiver.order.patience(&self.socket_limits(), turns > 0);
        self.on(receiver.node, patience.min(receiver.last_call - self.now), move |world| {
            if world.sweeps.open.get(&id).is_some_and(|sweep| sweep.turns == turns) {
                world.close_sweep(id);
            }
        });
    }

    /// The sender and the receiver of a turn, while its sweep is open.
    fn ends_of_turn(&self, (id, place): TurnId) -> Option<[usize; 2]> {
        let receiver = self.sweeps.open.get(&id)?;
        let sender =
            receiver.order.turns[place].dial.parse().expect("an address is a node's place");
        Some([sender, receiver.node])
    }

    fn ask_sender(&mut self, turn @ (id, place): TurnId) {
        let Some([sender, receiver]) = self.ends_of_turn(turn) else { return };
        if !self.can_reach(sender, receiver) {
            return;
        }
        let is_kept = self.sweeps.kept.remove(&(sender, receiver)).is_some_and(|at| at <= self.now);
        let connecting = match is_kept {
            true => self.hop_to(sender),
            false => {
                2 * self.hop_to(sender) + self.hop_to(receiver) + self.transfers.overheads.handshake
            }
        };
        let Turn { ask, signature, .. } = self.sweeps.open[&id].order.turns[place].clone();
        self.on(sender, connecting, move |world| world.hear_ask(sender, turn, ask, signature));
    }

    fn hear_ask(&mut self, sender: usize, turn: TurnId, ask: Ask, signature: Ticket) {
        let Some(key) = self.sweeps.ports.get(&sender).and_then(|port| port.key) else {
            // It waits for its key, which may be on the way.
            if self.ends_of_turn(turn).is_some() {
                self.on(sender, ms(1), move |world| world.hear_ask(sender, turn, ask, signature));
            }
            return;
        };
        let items = ask.items();
        // A disk that crawls has not read the segments before the receiver gives up.
        if self.read_rate(sender, &items).is_some() {
            return;
        }
        match self.load(sender, items).ok().filter(|_| ask.is_signed(&key, &signature)) {
            Some(cargo) => {
                let port = self.sweeps.ports.entry(sender).or_default();
                port.waiting.push_back(Waiter::Turn(turn, ask, cargo));
                self.review_port(sender);
            }
            None => self.tell_receiver(turn, |receiver, place| {
                receiver.outstanding -= 1;
                receiver.ends[place] = TurnEnd::Failed;
            }),
        }
    }

    /// A signal of a turn's sender reaches its receiver, unless they are cut off.
    fn tell_receiver(&mut self, turn @ (id, place): TurnId, hear: fn(&mut Receiver, usize)) {
        let Some([sender, node]) = self.ends_of_turn(turn) else { return };
        if self.can_reach(sender, node) {
            self.on(node, self.hop_to(node), move |world| {
                if let Some(receiver) = world.sweeps.open.get_mut(&id).filter(|it| !it.is_closing) {
                    hear(receiver, place);
                    world.advance_sweep(id);
                }
            });
        }
    }

    /// Whether a transfer of a node's own has to wait for a turn. It is begun again afterwards.
    pub fn waits_for_a_turn(&mut self, sender: usize, id: TransferId) -> bool {
        let Some(port) = self.sweeps.ports.get_mut(&sender) else { return false };
        let must_wait = port.turn.is_some() || !port.waiting.is_empty();
        if must_wait {
            port.waiting.push_back(Waiter::Own(id));
            self.marks.note("a transfer waited for a turn to end");
            self.review_port(sender);
        }
        must_wait
    }

    /// Gives a sender's port to those that wait for it, in the order in which they came.
    fn review_port(&mut self, sender: usize) {
        let (now, limits) = (self.now, self.socket_limits());
        loop {
            let port = self.sweeps.ports.get_mut(&sender).expect("something has waited for it");
            port.turn.take_if(|holder| holder.until <= now);
            let is_sending = |(id, until): &&(TransferId, Time)| {
                now < *until || self.transfers.has_more_to_send(*id)
            };
            let own_until = port.sending.iter().filter(is_sending).map(|(_, until)| *until).max();
            let is_given_up =
                |(id, _): TurnId| self.sweeps.open.get(&id).is_none_or(|sweep| sweep.is_closing);
            let is_busy = match port.waiting.front() {
                None => return,
                Some(Waiter::Turn(turn, ..)) if is_given_up(*turn) => {
                    port.waiting.pop_front();
                    continue;
                }
                Some(Waiter::Turn(..)) => port.turn.is_some() || own_until.is_some(),
                Some(Waiter::Own(_)) => port.turn.is_some(),
            };
            if is_busy {
                let wait = own_until.map_or(ms(5), |until| (until - now).clamp(ms(1) / 10, ms(5)));
                if !std::mem::replace(&mut port.is_watched, true) {
                    self.on(sender, wait, move |world| {
                        world.sweeps.ports.entry(sender).or_default().is_watched = false;
                        world.review_port(sender);
                    });
                }
                return;
            }
            match port.waiting.pop_front().expect("one waits") {
                Waiter::Own(id) => self.begin_sending(id, sender),
                Waiter::Turn(id, ask, cargo) => {
                    let until = now + limits.skip_after();
                    port.turn = Some(Holder { id, ask, cargo: Some(cargo), until });
                    self.tell_receiver(id, |receiver, place| {
                        receiver.ends[place] = TurnEnd::Postponed;
                        receiver.ready.push_back(place);
                    });
                }
            }
        }
    }

    /// A sender hears that its turn needs its port no more: by a receipt, or by a reset before it was cleared.
    fn release_port(&mut self, turn: TurnId, [sender, receiver]: [usize; 2]) {
        if self.can_reach(sender, receiver) {
            self.on(sender, self.hop_to(sender), move |world| {
                let port = world.sweeps.ports.entry(sender).or_default();
                port.turn.take_if(|holder| holder.id == turn);
                world.review_port(sender);
            });
        }
    }

    fn clear_turn(&mut self, turn: TurnId) {
        let Some(ends @ [sender, receiver]) = self.ends_of_turn(turn) else { return };
        if self.can_reach(sender, receiver) {
            self.on(sender, self.hop_to(sender), move |world| world.send_turn(turn, ends));
        }
        if self.sweeps.faults_left > 0 && self.minor_fault(0.15) {
            self.sweeps.faults_left -= 1;
            let delay = self.one_way().mul_f64(self.rng.random_range(0.0..3.0));
            self.after(delay, move |world| world.harass(ends));
        }
    }

    /// Turns are too short to be hit by faults that come at random times.
    fn harass(&mut self, ends: [usize; 2]) {
        let span = self.between(20, 4000);
        let until = self.now + span;
        let victims = [&ends[..1], &ends[1..], &ends[..]][self.rng.random_range(0..3)];
        let fault = self.rng.random_range(0..3);
        for &victim in victims {
            let node = &mut self.nodes[victim];
            match fault {
                0 => node.paused_until = node.paused_until.max(until),
                1 => node.cut_until = node.cut_until.max(until),
                _ => self.restart(victim, span),
            }
        }
        if self.rng.random_bool(0.3) {
            let election_delay = self.between(0, 500);
            self.depose(LeaderFault::Killed, election_delay);
        }
    }

    fn send_turn(&mut self, turn @ (id, _): TurnId, ends @ [sender, receiver]: [usize; 2]) {
        let now = self.now;
        let port = self.sweeps.ports.entry(sender).or_default();
        let holder = port.turn.take_if(|holder| holder.id == turn && now < holder.until);
        let in_time = holder.filter(|holder| now < self.when(sender, holder.ask.until));
        let Some(Holder { ask, cargo: Some(cargo), .. }) = in_time else {
            self.marks.note("a sender was cleared too late");
            return self.on(receiver, self.hop_to(receiver), move |world| world.close_sweep(id));
        };
        let overhead = self.transfers.overheads.transfer_bytes;
        let bytes = cargo.bytes() + overhead + if overhead > 0 { EXTRA_PACKET_BYTES } else { 0 };
        let needed = Duration::from_secs_f64(bytes as f64 / self.rate_between(ends));
        let left = self.when(sender, ask.until) - now;
        let flows = self.can_reach(sender, receiver) && self.nodes[receiver].paused_until <= now;
        let crosses = flows && needed <= left && !self.breaks_on_a_bad_link(ends, bytes);
        // Otherwise its kernel goes on for as long as the socket limits let it.
        let stuck_until = now + left + self.socket_limits().user_timeout;
        let until = if crosses { now + needed } else { stuck_until };
        self.check_crossing(ask.transfer, sender, receiver, until);
        let holder = Holder { id: turn, ask, cargo: None, until: stuck_until };
        self.sweeps.ports.entry(sender).or_default().turn = Some(holder);
        if crosses {
            self.charge_transfer(ends, needed, true);
            self.on(receiver, needed + self.hop_to(receiver), move |world| {
                world.drain_turn(turn, cargo)
            });
        }
    }

    fn drain_turn(&mut self, turn @ (id, place): TurnId, cargo: Cargo) {
        let Some(ends @ [sender, node]) = self.ends_of_turn(turn) else { return };
        let (now, rest) = (self.now, self.socket_limits().reuse_delay);
        let is_running = |sweep: &&mut Receiver| !sweep.is_closing && now < sweep.lease;
        let Some(receiver) = self.sweeps.open.get_mut(&id).filter(is_running) else { return };
        let took = now - receiver.cleared.take().map_or(now, |(_, since)| since);
        receiver.ends[place] = TurnEnd::Failed;
        receiver.keeping += 1;
        self.sweeps.kept.insert((sender, node), now + rest);
        self.release_port(turn, ends);
        let delay = if self.minor_fault(0.05) { self.between(0, 1000) } else { ms(1) };
        self.on(node, delay, move |world| {
            if !world.sweeps.open.contains_key(&id) {
                return;
            }
            let is_kept = world.keep(cargo, node).is_none();
            let Some(receiver) = world.sweeps.open.get_mut(&id) else { return };
            receiver.keeping -= 1;
            if is_kept {
                receiver.ends[place] = TurnEnd::Stored(took.as_micros() as u32);
            }
            if receiver.is_closing && receiver.keeping == 0 {
                world.report_sweep(id);
            }
        });
        self.advance_sweep(id);
        self.watch_idle_slot(id);
    }

    /// Clears no further sender, and reports once the disk is done or has had its time.
    fn close_sweep(&mut self, id: TransferId) {
        let Some(receiver) = self.sweeps.open.get_mut(&id).filter(|sweep| !sweep.is_closing) else {
            return;
        };
        receiver.is_closing = true;
        let (node, is_keeping) = (receiver.node, receiver.keeping > 0);
        let is_reset = |place: &usize| {
            matches!(receiver.ends[*place], TurnEnd::Postponed | TurnEnd::Unanswered)
        };
        for place in Vec::from_iter((0..receiver.asked).filter(is_reset)) {
            let ends = self.ends_of_turn((id, place)).expect("the sweep is open");
            self.release_port((id, place), ends);
        }
        let wait = if is_keeping { self.socket_limits().progress_every } else { Duration::ZERO };
        self.on(node, wait, move |world| world.report_sweep(id));
    }

    fn report_sweep(&mut self, id: TransferId) {
        let Some(Receiver { node, ends, .. }) = self.sweeps.open.remove(&id) else { return };
        for (end, mark) in [
            (TurnEnd::Broken, "a turn broke"),
            (TurnEnd::Unanswered, "a turn was not answered"),
            (TurnEnd::Failed, "a turn failed"),
            (TurnEnd::Postponed, "a turn was postponed"),
        ] {
            if ends.contains(&end) {
                self.marks.note(mark);
            }
        }
        self.report(node, ToLeader::Transfer(id, TransferEvent::Swept(ends)));
    }
}
