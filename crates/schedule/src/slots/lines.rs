//! Batches that wait between pairs of ports. Senders and receivers are simply served in rotation.

use super::ports::PortSet;
use super::{Batch, Port, Route};
use rustc_hash::FxHashMap;
use sluice_protocol::Item;
use std::collections::VecDeque;

/// More items would make the order that stages them a large message.
const MOST_ITEMS: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct Lines {
    pub waiting_bytes: u64,
    batches: FxHashMap<(Port, Port), VecDeque<Batch>>,
    senders: PortSet,
    receivers_of: FxHashMap<Port, PortSet>,
    last: (Port, Port),
}

impl Lines {
    /// Adds an item to the last batch for its route, unless that would take it past `most_bytes`.
    pub fn push(&mut self, route: Route, item: Item, most_bytes: u64) {
        let bytes = item.bytes();
        let line = self.line(route, bytes);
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
        self.line(batch.route, batch.bytes).push_front(batch);
    }

    /// The next batch whose ports are both free.
    pub fn take(&mut self, full_out: &PortSet, full_in: &PortSet) -> Option<Batch> {
        let receiver =
            |from| self.receivers_of[&from].after(self.last.1, full_in).next().map(|to| (from, to));
        self.last = self.senders.after(self.last.0, full_out).find_map(receiver)?;
        let line = self.batches.get_mut(&self.last)?;
        let batch = line.pop_front()?;
        if line.is_empty() {
            self.remove_line(self.last);
        }
        self.waiting_bytes -= batch.bytes;
        Some(batch)
    }

    /// The same, but not through a port that a batch of `others` waits for, and only if that leaves an idle
    /// slot for each of their receivers.
    pub fn take_around(
        &mut self,
        others: &Lines,
        idle_slots: usize,
        full_out: &PortSet,
        full_in: &PortSet,
    ) -> Option<Batch> {
        if self.batches.is_empty() {
            return None;
        }
        let receivers = others.receivers_of.values().fold(PortSet::default(), PortSet::union);
        if receivers.len() >= idle_slots.max(1) {
            return None;
        }
        self.take(&full_out.clone().union(&others.senders), &receivers.union(full_in))
    }

    /// Lets `edit` take items out of every batch.
    pub fn edit(&mut self, edit: &mut impl FnMut(Route, &mut Vec<Item>)) {
        let mut emptied = Vec::new();
        for (ports, line) in &mut self.batches {
            line.retain_mut(|batch| {
                edit(batch.route, &mut batch.items);
                self.waiting_bytes -= batch.bytes;
                batch.bytes = batch.items.iter().map(Item::bytes).sum();
                self.waiting_bytes += batch.bytes;
                !batch.items.is_empty()
            });
            emptied.extend(line.is_empty().then_some(*ports));
        }
        emptied.into_iter().for_each(|ports| self.remove_line(ports));
    }

    pub fn pairs(&self) -> usize {
        self.batches.len()
    }

    /// The line between a route's ports, in which `bytes` are about to wait.
    fn line(&mut self, route: Route, bytes: u64) -> &mut VecDeque<Batch> {
        let (from, to) = (route.from.port, route.to.port);
        self.waiting_bytes += bytes;
        self.senders.set(from, true);
        self.receivers_of.entry(from).or_default().set(to, true);
        self.batches.entry((from, to)).or_insert_with(|| VecDeque::with_capacity(1))
    }

    fn remove_line(&mut self, (from, to): (Port, Port)) {
        self.batches.remove(&(from, to));
        let receivers = self.receivers_of.entry(from).or_default();
        receivers.set(to, false);
        self.senders.set(from, !receivers.is_empty());
    }
}
