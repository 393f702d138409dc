//! What waits for a slot, and whose turn it is.
//!
//! Users take turns by bytes. Within a user's share the higher priority goes first, and then the flow that has
//! had least. Within a flow, the free receiver with most waiting for it goes first, and takes from the free
//! sender with most to send: a port carries one transfer at a time, so the fullest one is what ends last.

use super::ports::{Backlogs, PortSet};
use super::{Batch, Flow, Port, Route};
use rustc_hash::FxHashMap;
use sluice_protocol::Item;
use std::cmp::Reverse;
use std::collections::VecDeque;

/// More items would make the order that stages them a large message.
const MOST_ITEMS: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct Queue {
    flows: Vec<FlowQueue>,
    users: Vec<User>,
    /// The account of the user served last. One who was away returns at this level, not with credit.
    level: u64,
}

#[derive(Debug)]
struct User {
    name: String,
    account: u64,
}

#[derive(Debug)]
struct FlowQueue {
    flow: Flow,
    user: usize,
    priority: i32,
    served_bytes: u64,
    waiting_bytes: u64,
    batches: FxHashMap<(Port, Port), VecDeque<Batch>>,
    receivers: PortSet,
    senders_to: FxHashMap<Port, PortSet>,
    out_of: Backlogs,
    into: Backlogs,
}

impl Queue {
    pub fn open(&mut self, flow: Flow, name: &str, priority: i32) {
        let user = self.users.iter().position(|user| user.name == name).unwrap_or_else(|| {
            self.users.push(User { name: name.to_owned(), account: 0 });
            self.users.len() - 1
        });
        self.flows.push(FlowQueue {
            flow,
            user,
            priority,
            served_bytes: 0,
            waiting_bytes: 0,
            batches: FxHashMap::default(),
            receivers: PortSet::default(),
            senders_to: FxHashMap::default(),
            out_of: Backlogs::default(),
            into: Backlogs::default(),
        });
    }

    pub fn close(&mut self, flow: Flow) {
        self.flows.retain(|queue| queue.flow != flow);
    }

    pub fn is_open(&self, flow: Flow) -> bool {
        self.flows.iter().any(|queue| queue.flow == flow)
    }

    /// Adds an item to the last batch for its route, unless that would take it past `most_bytes`.
    pub fn push(&mut self, route: Route, item: Item, most_bytes: u64) {
        let bytes = item.bytes();
        let Some(line) = self.line(route, bytes) else { return };
        match line.back_mut() {
            Some(last)
                if last.route == route
                    && last.bytes + bytes <= most_bytes
                    && last.items.len() < MOST_ITEMS =>
            {
                last.items.push(item);
                last.bytes += bytes;
            }
            _ => line.push_back(Batch { route, items: vec![item], bytes, failures: 0 }),
        }
    }

    pub fn put_back(&mut self, batch: Batch) {
        if let Some(line) = self.line(batch.route, batch.bytes) {
            line.push_front(batch);
        }
    }

    /// The line of batches between a route's ports, in which `bytes` are about to wait.
    fn line(&mut self, route: Route, bytes: u64) -> Option<&mut VecDeque<Batch>> {
        let queue = self.flows.iter_mut().find(|queue| queue.flow == route.flow)?;
        let (from, to) = (route.from.port, route.to.port);
        queue.reweigh((from, to), 0, bytes);
        queue.receivers.set(to, true);
        queue.senders_to.entry(to).or_default().set(from, true);
        Some(queue.batches.entry((from, to)).or_insert_with(|| VecDeque::with_capacity(1)))
    }

    /// The next batch whose ports are both free.
    pub fn take(&mut self, full_out: &PortSet, full_in: &PortSet) -> Option<Batch> {
        let account = |queue: &FlowQueue| self.users[queue.user].account.max(self.level);
        self.flows.sort_by_key(|queue| (account(queue), Reverse(queue.priority), queue.served_bytes));
        let (queue, batch) = self
            .flows
            .iter_mut()
            .find_map(|queue| queue.take(full_out, full_in).map(|batch| (queue, batch)))?;
        queue.served_bytes += batch.bytes;
        let account = &mut self.users[queue.user].account;
        self.level = self.level.max(*account);
        *account = self.level + batch.bytes;
        Some(batch)
    }

    /// Lets `edit` take items out of every waiting batch.
    pub fn edit(&mut self, mut edit: impl FnMut(Route, &mut Vec<Item>)) {
        for queue in &mut self.flows {
            let mut changed = Vec::new();
            for (ports, line) in &mut queue.batches {
                line.retain_mut(|batch| {
                    let (count, before) = (batch.items.len(), batch.bytes);
                    edit(batch.route, &mut batch.items);
                    if batch.items.len() != count {
                        batch.bytes = batch.items.iter().map(Item::bytes).sum();
                        changed.push((*ports, before, batch.bytes));
                    }
                    !batch.items.is_empty()
                });
            }
            for (ports, before, after) in changed {
                queue.reweigh(ports, before, after);
                if queue.batches.get(&ports).is_some_and(VecDeque::is_empty) {
                    queue.remove_line(ports);
                }
            }
        }
    }

    pub fn waiting_bytes(&self, flow: Flow) -> u64 {
        self.flows.iter().find(|queue| queue.flow == flow).map_or(0, |queue| queue.waiting_bytes)
    }

    pub fn waiting_pairs(&self) -> usize {
        self.flows.iter().map(|queue| queue.batches.len()).sum()
    }
}

impl FlowQueue {
    fn take(&mut self, full_out: &PortSet, full_in: &PortSet) -> Option<Batch> {
        let mut hopeless = full_in.clone();
        let ports = loop {
            let to = self.into.heaviest(&self.receivers, &hopeless)?;
            match self.out_of.heaviest(&self.senders_to[&to], full_out) {
                Some(from) => break (from, to),
                None => hopeless.set(to, true),
            }
        };
        let line = self.batches.get_mut(&ports)?;
        let batch = line.pop_front()?;
        if line.is_empty() {
            self.remove_line(ports);
        }
        self.reweigh(ports, batch.bytes, 0);
        Some(batch)
    }

    fn reweigh(&mut self, (from, to): (Port, Port), before: u64, after: u64) {
        for bytes in [&mut self.waiting_bytes, self.out_of.of(from), self.into.of(to)] {
            *bytes = *bytes + after - before;
        }
    }

    fn remove_line(&mut self, (from, to): (Port, Port)) {
        self.batches.remove(&(from, to));
        let senders = self.senders_to.entry(to).or_default();
        senders.set(from, false);
        self.receivers.set(to, !senders.is_empty());
    }
}
