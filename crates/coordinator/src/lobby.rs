//! Workers that have said hello, and wait for the leader to take in what they hold.
//!
//! In the middle of a large job, a crowd's joins take longer than a worker waits for its welcome, and longer than
//! the others wait for a heartbeat. Taken as they came, each would be wasted, and all would call again for ever. So the
//! leader pauses between them for its other work, and turns away a worker that might be gone before its welcome arrived.

use crate::tuning::MIN_LAPSE;
use sluice_protocol::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// After joins have taken this long, the leader's other work has the thread to itself for a pause.
const TURN: Duration = Duration::from_millis(150);
const PAUSE: Duration = Duration::from_millis(50);
/// This is half of the time for which a node waits for its welcome.
const MAX_WAIT: Duration = Duration::from_secs(3);

/// The hellos that wait, the oldest first.
pub struct Lobby<T> {
    waiting: VecDeque<(Time, T)>,
    /// What joins have taken since the last pause, and when that ends.
    used: Duration,
    pause_ends: Time,
}

impl<T> Default for Lobby<T> {
    fn default() -> Self {
        Lobby { waiting: VecDeque::new(), used: Duration::ZERO, pause_ends: Time(0) }
    }
}

impl<T> Lobby<T> {
    /// Adds a hello that has just come.
    pub fn push(&mut self, now: Time, hello: T) {
        self.waiting.push_back((now, hello));
    }

    /// Takes out a hello that has waited too long. Hang up on its worker, which will call again.
    pub fn pop_overdue(&mut self, now: Time) -> Option<T> {
        self.waiting.pop_front_if(|(came, _)| now - *came > MAX_WAIT).map(|(_, hello)| hello)
    }

    /// The next hello to handle, unless joins have to pause.
    pub fn pop(&mut self, now: Time) -> Option<T> {
        self.waiting.pop_front_if(|_| now >= self.pause_ends).map(|(_, hello)| hello)
    }

    /// A join that took this long has just ended.
    pub fn note_join(&mut self, now: Time, took: Duration) {
        self.used += took;
        if self.used >= TURN {
            (self.used, self.pause_ends) = (Duration::ZERO, now + PAUSE);
        }
    }

    /// Whether workers are away only because the leader is behind with their hellos.
    pub fn is_behind(&self, now: Time) -> bool {
        self.waiting.front().is_some_and(|(came, _)| now - *came >= MIN_LAPSE)
    }
}
