//! What the leader's own work costs.
//!
//! Ordinarily its decisions take no time, and each message takes a fixed one. In a *charged* run the
//! processor time of each step of the real state machine passes in the simulation too. Events then
//! wait for the leader's one thread in the order that the server gives them, and each message also
//! occupies that thread or, while it is busy, one of the sessions'. Such a run depends on the host as well as on its seed.

use crate::world::{Step, World};
use sluice_coordinator::{Event, Lobby, SpareTime};
use sluice_protocol::Time;
use sluice_wire::thread_time;
use std::collections::VecDeque;
use std::time::Duration;

/// The server has so many threads for its sessions, and lets so many messages wait for the leader.
const SESSION_THREADS: usize = 2;
const MAX_WAITING_MESSAGES: usize = 4096;
/// From so many on, it tells the leader that they are queueing.
const MESSAGES_PER_ROUND: usize = 128;
/// What one message takes of a session's thread: its encoding, compression, cipher and system call.
const SESSION_MESSAGE: Duration = Duration::from_micros(20);
/// What it takes the leader's thread to get a message from there, or to hand one over.
const HAND_OVER: Duration = Duration::from_micros(3);

/// What a charged run cost the leader.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct LeaderCost {
    /// The processor time of the state machine, as measured on this host.
    pub deciding_s: f64,
    /// The same, with what its messages are taken to cost on all threads.
    pub leader_cpu_s: f64,
    /// The most that the state machine took over one event.
    pub longest_step_s: f64,
    /// The messages in both directions.
    pub messages: u64,
}

#[derive(Default)]
pub(crate) struct LeaderTime {
    /// Present if the run is charged.
    pub cost: Option<LeaderCost>,
    /// When the leader's thread, and each of the sessions', will be done with what it has begun.
    free: Time,
    sessions_free: [Time; SESSION_THREADS],
    /// How long the leader's thread has been at work.
    used: Duration,
    spare_time: SpareTime,
    /// What waits for the leader's thread.
    waiting: VecDeque<Step>,
    lobby: Lobby<(usize, Event)>,
    is_serving: bool,
}

/// Where an event joins those that wait for the leader.
#[derive(Clone, Copy)]
pub(crate) enum Turn {
    /// News from consensus comes before all else.
    Consensus,
    /// A tick follows the messages that have been read.
    Tick,
    Message,
}

impl LeaderTime {
    pub fn has_queue(&self) -> bool {
        self.waiting.len() >= MESSAGES_PER_ROUND
    }

    /// Whether so many messages wait that the server would have stopped reading, or hellos have waited long.
    pub fn is_behind(&self, now: Time) -> bool {
        self.waiting.len() >= MAX_WAITING_MESSAGES || self.lobby.is_behind(now)
    }

    /// Lets the state machine take a step that begins at `now`.
    pub fn charge_step(&mut self, now: Time, step: impl FnOnce()) {
        let Some(cost) = &mut self.cost else { return step() };
        let began = thread_time();
        step();
        let took = thread_time() - began;
        if took.as_secs_f64() > cost.longest_step_s.min(0.05) {
            // By the host's clock, the step can be found in a profile.
            let ended_us = sluice_wire::now().0;
            tracing::info!(ended_us, "at {} a step of the leader took {took:?}", now.0);
        }
        cost.longest_step_s = cost.longest_step_s.max(took.as_secs_f64());
        cost.deciding_s += took.as_secs_f64();
        cost.leader_cpu_s += took.as_secs_f64();
        self.occupy(now, took);
    }

    /// A worker has freed a job's tables, in the heap that it shares with the leader here. glibc sorts freed
    /// memory only when more is asked for, and the leader must not be charged for that.
    pub fn settle_heap(&self) {
        for kib in (65..69).filter(|_| self.cost.is_some()) {
            drop(std::hint::black_box(Vec::<u8>::with_capacity(kib << 10)));
        }
    }

    /// Returns when the leader's thread will have done so much more.
    fn occupy(&mut self, now: Time, work: Duration) -> Time {
        (self.free, self.used) = (self.free.max(now) + work, self.used + work);
        self.free
    }

    pub fn note_tick(&mut self, now: Time) {
        self.spare_time.tick(self.free.max(now), self.used);
    }

    /// Charges for one message of a session, and returns when it is through.
    pub fn charge_message(&mut self, now: Time, session: usize, fixed: Duration) -> Time {
        let Some(cost) = &mut self.cost else {
            self.free = self.free.max(now) + fixed;
            return self.free;
        };
        cost.messages += 1;
        if now < self.spare_time.until() {
            cost.leader_cpu_s += SESSION_MESSAGE.as_secs_f64();
            return self.occupy(now, SESSION_MESSAGE);
        }
        cost.leader_cpu_s += (HAND_OVER + SESSION_MESSAGE).as_secs_f64();
        self.occupy(now, HAND_OVER);
        let thread_free = &mut self.sessions_free[session % SESSION_THREADS];
        *thread_free = self.free.max(*thread_free) + SESSION_MESSAGE;
        *thread_free
    }
}

impl World {
    /// Takes a step on the leader's thread, once that has come to it.
    pub fn in_turn(&mut self, turn: Turn, step: impl FnOnce(&mut World) + 'static) {
        let LeaderTime { cost: Some(_), free, waiting, is_serving, .. } = &mut self.leader_time
        else {
            return step(self);
        };
        let ahead = match turn {
            Turn::Consensus => 0,
            Turn::Tick => waiting.len().min(MAX_WAITING_MESSAGES),
            Turn::Message => waiting.len(),
        };
        waiting.insert(ahead, Box::new(step));
        if !std::mem::replace(is_serving, true) {
            let free = *free;
            self.at(free, World::serve_next);
        }
    }

    /// Gives the leader a session's event, once it has come to that.
    pub fn tell_in_turn(&mut self, session: usize, event: Event) {
        let is_join = matches!(&event, Event::Opened(_, hello, _) if hello.worker.is_some());
        if is_join && self.leader_time.cost.is_some() {
            self.leader_time.lobby.push(self.now, (session, event));
            // This wakes the thread.
            return self.in_turn(Turn::Message, |_| {});
        }
        self.in_turn(Turn::Message, move |world| {
            world.occupy_leader(session);
            world.tell_leader(session, event);
        });
    }

    /// Lets a waiting worker in, if it is time to. Returns whether one has left the lobby.
    fn admit_worker(&mut self) -> bool {
        while let Some((session, _)) = self.leader_time.lobby.pop_overdue(self.now) {
            self.send_from_leader(session, None);
        }
        let Some((session, hello)) = self.leader_time.lobby.pop(self.now) else { return false };
        if self.nodes[self.sessions[session].node].session == Some(session) {
            self.occupy_leader(session);
            self.tell_leader(session, hello);
            let LeaderTime { lobby, free, .. } = &mut self.leader_time;
            lobby.note_join(*free, *free - self.now);
        }
        true
    }

    fn serve_next(&mut self) {
        if self.admit_worker() {
            return self.at(self.leader_time.free, World::serve_next);
        }
        match self.leader_time.waiting.pop_front() {
            Some(step) => {
                step(self);
                self.at(self.leader_time.free, World::serve_next);
            }
            None => self.leader_time.is_serving = false,
        }
    }
}
