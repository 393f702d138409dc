//! What all look-ups have in common: the budget of the answers that take no slot, and which workers have been late.
//!
//! A small answer travels with its worker's report, and on with the leader's, so it crosses the switch twice. Its
//! size is not known until it is sent. So each order sets some *room* aside, and the report gives back what was not
//! used. In any span of time, no more crosses than the budget's rate allows for that span and one second.

use super::Cluster;
use crate::tuning::{ANSWER_SHARE, MAX_ANSWER_RATE, SHUN_LATE_WORKER};
use rustc_hash::FxHashMap;
use sluice_protocol::{Export, Time};
use sluice_slots::NodeId;

const CROSSINGS: u64 = 2;
/// A look-up leaves as much of the budget to others as so many of its steps may take.
const STEPS_AT_ONCE: usize = 64;

#[derive(Default)]
pub(super) struct Answers {
    budget: Budget,
    /// The worker and the room of each order that has some, by its number.
    rooms: FxHashMap<u64, (NodeId, u32)>,
    answer_bytes: u64,
    late_at: FxHashMap<NodeId, Time>,
}

/// A leaky bucket, in bytes that cross the switch.
#[derive(Default)]
struct Budget {
    set_aside: u64,
    /// What has crossed, and had not been paid for by `paid_at`.
    owed: f64,
    paid_at: Time,
}

impl Budget {
    fn pay(&mut self, now: Time, rate: u64) {
        let paid = (now - std::mem::replace(&mut self.paid_at, now)).as_secs_f64() * rate as f64;
        self.owed = (self.owed - paid).max(0.0);
    }

    /// The room that one of so many answers would get.
    fn room(&mut self, now: Time, rate: u64, answers: usize) -> u64 {
        self.pay(now, rate);
        let free = rate.saturating_sub(self.set_aside + self.owed.ceil() as u64);
        let share = free / 2 / CROSSINGS / answers.clamp(1, STEPS_AT_ONCE) as u64;
        share.min(Export::MAX_ANSWER_BYTES.into())
    }

    fn set_aside(&mut self, now: Time, rate: u64, answers: usize) -> u32 {
        let room = self.room(now, rate, answers);
        self.set_aside += CROSSINGS * room;
        room as u32
    }

    fn settle(&mut self, now: Time, rate: u64, room: u32, used_bytes: u64) {
        self.pay(now, rate);
        self.set_aside -= CROSSINGS * u64::from(room);
        self.owed += (CROSSINGS * used_bytes) as f64;
    }
}

impl Cluster {
    fn answer_rate(&self) -> u64 {
        let core_rate = self.topology().full_rate().saturating_mul(self.topology().slots().into());
        MAX_ANSWER_RATE.min(core_rate / ANSWER_SHARE)
    }

    /// The room for the answer to an order, which is one of so many that its look-up has yet to get.
    pub fn make_answer_room(&mut self, worker: NodeId, number: u64, answers: usize) -> u32 {
        let rate = self.answer_rate();
        let room = self.answers.budget.set_aside(self.now, rate, answers);
        self.answers.rooms.extend((room > 0).then_some((number, (worker, room))));
        room
    }

    /// The room that such an order would get now.
    pub fn answer_room(&mut self, answers: usize) -> u64 {
        let rate = self.answer_rate();
        self.answers.budget.room(self.now, rate, answers)
    }

    /// Takes a report, also of an order that was stopped. Returns whether an answer of this length had room.
    pub fn settle_answer(&mut self, worker: NodeId, number: u64, bytes: u64) -> bool {
        let rate = self.answer_rate();
        let Answers { budget, rooms, answer_bytes, .. } = &mut self.answers;
        let is_its_own = rooms.get(&number).is_some_and(|(ordered, _)| *ordered == worker);
        let room = is_its_own.then(|| rooms.remove(&number)).flatten().map_or(0, |(_, room)| room);
        budget.settle(self.now, rate, room, bytes);
        *answer_bytes += bytes;
        bytes <= room.into()
    }

    /// A worker's answers end with its session, but may be on their way.
    pub(super) fn forget_answers_of(&mut self, worker: NodeId) {
        let rate = self.answer_rate();
        let Answers { budget, rooms, .. } = &mut self.answers;
        for (_, (_, room)) in rooms.extract_if(|_, (ordered, _)| *ordered == worker) {
            budget.settle(self.now, rate, room, room.into());
        }
    }

    /// The bytes of all answers that have taken no slot in this term.
    pub fn answer_bytes(&self) -> u64 {
        self.answers.answer_bytes
    }

    /// Another holder has overtaken this worker, or its answer could not reach a client.
    pub fn note_late(&mut self, worker: NodeId) {
        self.answers.late_at.insert(worker, self.now);
    }

    /// Whether look-ups should prefer other holders. It is no more than a preference, so a client that reaches nobody
    /// harms no other.
    pub fn was_late(&self, worker: NodeId) -> bool {
        self.answers.late_at.get(&worker).is_some_and(|late| self.now - *late < SHUN_LATE_WORKER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use std::time::Duration;

    #[test]
    fn no_span_has_more_than_its_budget_however_late_the_answers_come() {
        const RATE: u64 = 100_000;
        let (mut budget, mut rng) = (Budget::default(), StdRng::seed_from_u64(1));
        let (mut now, mut rooms, mut crossed) = (Time::default(), Vec::new(), Vec::new());
        for step in 0..3000 {
            now = now + Duration::from_millis(rng.random_range(0..20));
            rooms.push(budget.set_aside(now, RATE, rng.random_range(1..4)));
            // Now and then the workers are paused, and afterwards all answer at once.
            while step % 500 < 300
                && rng.random_bool(0.9)
                && let Some(room) = rooms.pop()
            {
                let used = rng.random_range(room / 2..=room).into();
                budget.settle(now, RATE, room, used);
                crossed.push((now, CROSSINGS * used));
            }
        }
        for (first, (began, _)) in crossed.iter().enumerate() {
            let mut sum = 0;
            for (ended, bytes) in &crossed[first..] {
                sum += bytes;
                assert!(sum as f64 <= RATE as f64 * ((*ended - *began).as_secs_f64() + 1.0));
            }
        }
        let all: u64 = crossed.iter().map(|(_, bytes)| bytes).sum();
        assert!(all > 10 * RATE, "the budget of 30 s was hardly used: {all}");
    }
}
