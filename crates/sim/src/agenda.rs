//! The events that are still to come. Those of one moment come in the order in which they were added.

use sluice_protocol::Time;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub(crate) struct Agenda<Event> {
    /// Each event's time, its number, and its place in `events`.
    order: BinaryHeap<Reverse<(Time, u64, usize)>>,
    events: Vec<Option<Event>>,
    free_places: Vec<usize>,
    added: u64,
}

impl<Event> Agenda<Event> {
    pub fn new() -> Self {
        Agenda { order: BinaryHeap::new(), events: Vec::new(), free_places: Vec::new(), added: 0 }
    }

    pub fn add(&mut self, time: Time, event: Event) {
        let place = self.free_places.pop().unwrap_or(self.events.len());
        self.events.resize_with(self.events.len().max(place + 1), || None);
        self.events[place] = Some(event);
        self.added += 1;
        self.order.push(Reverse((time, self.added, place)));
    }

    /// Takes the earliest event, unless it comes after `limit`.
    pub fn take_until(&mut self, limit: Time) -> Option<(Time, Event)> {
        self.order.peek().filter(|Reverse((time, ..))| *time <= limit)?;
        let Reverse((time, _, place)) = self.order.pop()?;
        self.free_places.push(place);
        Some((time, self.events[place].take()?))
    }
}
