//! Feeds the [`Leader`] its events and carries out its commands. Nothing here waits.
//!
//! A new session or a request is held back until a quorum has confirmed the term *after* it
//! arrived, so a deposed leader that does not know it yet welcomes nobody and answers nothing. One
//! confirmation releases all that came before it. Reports are not held back, because their effects
//! are bounded by the leader's lease.

use crate::Handle;
use crate::leader_thread::LeaderThread;
use crate::pacing::Pacing;
use crate::replicated::ReplicatedMeta;
use rustc_hash::FxHashMap;
use sluice_consensus::Proposer;
use sluice_coordinator::{Change, Command, Event, Leader, Lobby, SessionId};
use sluice_protocol::{FromLeader, HEARTBEAT_INTERVAL, Hello, Reply, Role, Time, ToLeader};
use sluice_wire::{now, thread_time};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

/// A session that is this many messages behind is dropped. Its node will reconnect and send its
/// inventory again.
const OUTBOX_MESSAGES: usize = 1 << 16;
/// A worker that joins may be sent an order for each partition of the largest job at once.
const WORKER_OUTBOX_MESSAGES: usize = 1 << 19;

/// How often a slow commit is explained, in the log and to the clients.
const EXPLANATION_INTERVAL: Duration = Duration::from_secs(5);

/// How often the leader looks whether a scheduler has moved.
const ADDRESSES_INTERVAL: Duration = Duration::from_millis(250);

/// What a session passes on.
#[allow(clippy::large_enum_variant, reason = "nearly all are messages")]
pub enum Arrival {
    Message(ToLeader),
    /// The request of this number, which was too large to decode.
    Refused(u64, sluice_protocol::Refusal),
    /// More of a long message.
    Progress,
    /// A long message is whole. Until the next arrival the session is not read, so it is not silent.
    Decoding,
    End,
}

pub struct Driver {
    leader: Leader,
    proposer: Proposer<ReplicatedMeta>,
    scheduler: Handle,
    thread: Arc<LeaderThread>,
    sessions: FxHashMap<SessionId, Session>,
    next_session: u64,
    /// What waits for a confirmation, and when it came. Each session limits its own share.
    held: VecDeque<(Time, SessionId, Event)>,
    /// The workers' hellos that have had theirs.
    lobby: Lobby<(SessionId, Event)>,
    /// The sessions that are [decoding](Arrival::Decoding), and when the leader last heard so.
    decoding: FxHashMap<SessionId, Time>,
    last_tick: Time,
    /// When commands were last carried out.
    last_commands: Time,
    longest_step: Duration,
    next_explanation: Time,
    /// The schedulers' addresses as the workers have been told them, and when they were looked up.
    addresses: (Vec<String>, Time),
    pub pacing: Arc<Pacing>,
}

struct Session {
    outbox: mpsc::Sender<FromLeader>,
    /// Whether the leader has been told of it.
    known: bool,
    is_client: bool,
    is_welcomed_worker: bool,
    /// Its user, if she is an analyst, who pays for the leader's time.
    analyst: Option<String>,
}

impl Driver {
    pub fn new(
        leader: Leader,
        proposer: Proposer<ReplicatedMeta>,
        scheduler: Handle,
        thread: Arc<LeaderThread>,
    ) -> Driver {
        let (sessions, next_session, held, next_explanation, pacing) = Default::default();
        Driver {
            leader,
            proposer,
            addresses: (scheduler.addresses(), now()),
            scheduler,
            thread,
            sessions,
            next_session,
            held,
            lobby: Lobby::default(),
            decoding: FxHashMap::default(),
            last_tick: now(),
            last_commands: now(),
            longest_step: Duration::ZERO,
            next_explanation,
            pacing,
        }
    }

    /// Opens a session, and returns what is to be sent on it. That ends when the leader closes the
    /// session.
    pub fn open(
        &mut self,
        hello: Hello,
        role: Role,
        is_shared: bool,
    ) -> (SessionId, mpsc::Receiver<FromLeader>) {
        self.next_session += 1;
        let room = if role == Role::Worker { WORKER_OUTBOX_MESSAGES } else { OUTBOX_MESSAGES };
        let (id, (outbox, outgoing)) = (SessionId(self.next_session), mpsc::channel(room));
        let (is_client, analyst) =
            (hello.worker.is_none(), (role == Role::Client).then(|| hello.name.clone()));
        self.sessions.insert(
            id,
            Session { outbox, known: false, is_client, is_welcomed_worker: false, analyst },
        );
        self.hold(id, Event::Opened(id, hello, role));
        if is_shared {
            self.hold(id, Event::SharesCredential(id));
        }
        (id, outgoing)
    }

    pub fn arrived(&mut self, id: SessionId, arrival: Arrival) {
        self.run_commands_if_late();
        if self.decoding.remove(&id).is_some() {
            self.handle(Event::Receiving(id));
        }
        match arrival {
            Arrival::Decoding => _ = self.decoding.insert(id, Time(0)),
            Arrival::Message(message) => self.received(id, message),
            Arrival::Progress => self.handle(Event::Receiving(id)),
            Arrival::Refused(number, why) => {
                self.handle(Event::Receiving(id));
                self.send(id, FromLeader::Reply(number, Err(why)));
            }
            Arrival::End => self.forget(id),
        }
    }

    fn received(&mut self, id: SessionId, message: ToLeader) {
        let Some(session) = self.sessions.get(&id) else { return };
        if message.is_request() {
            self.hold(id, Event::Received(id, message));
        } else if session.known {
            self.handle(Event::Received(id, message));
        } else {
            // It sent a report before it was welcomed.
            self.forget(id);
        }
    }

    pub fn note_queue(&mut self) {
        self.leader.note_queue(now());
    }

    /// `is_behind` says that sessions have gone unread, because too many messages were waiting.
    pub fn tick(&mut self, is_behind: bool) {
        self.run_commands_if_late();
        if now() >= self.next_explanation
            && let Some(why) = self.proposer.slow_commit()
        {
            self.next_explanation = now() + EXPLANATION_INTERVAL;
            tracing::warn!("{why}");
            let clients = self.sessions.iter().filter(|(_, it)| it.known && it.is_client);
            for id in Vec::from_iter(clients.map(|(id, _)| *id)) {
                self.send(id, FromLeader::SlowCommit(why.clone()));
            }
        }
        self.tell_of_moved_schedulers();
        for (id, heard) in &mut self.decoding {
            if now() - *heard >= HEARTBEAT_INTERVAL {
                *heard = now();
                step(&mut self.leader, &mut self.longest_step, Event::Receiving(*id));
            }
        }
        let (last, now) = (self.last_tick, now());
        self.last_tick = now;
        if is_behind || self.lobby.is_behind(now) {
            self.leader.note_backlog(now, now - last);
        } else if self.pacing.has_held_up_a_thread() {
            self.leader.excuse_silence(now, now - last);
        }
        step(&mut self.leader, &mut self.longest_step, Event::Tick);
    }

    fn tell_of_moved_schedulers(&mut self) {
        if now() - self.addresses.1 < ADDRESSES_INTERVAL {
            return;
        }
        let (told, _) = std::mem::replace(&mut self.addresses, (self.scheduler.addresses(), now()));
        if told != self.addresses.0 {
            let workers = self.sessions.iter().filter(|(_, session)| session.is_welcomed_worker);
            for id in Vec::from_iter(workers.map(|(id, _)| *id)) {
                self.send(id, FromLeader::Schedulers(self.addresses.0.clone()));
            }
        }
    }

    pub fn applied(&mut self, change: Change) {
        self.handle(Event::Applied(change));
        if let Some(remains) = self.leader.take_remains() {
            // If no thread can be had, they are dropped here.
            _ = std::thread::Builder::new().name("remains".into()).spawn(|| drop(remains));
        }
    }

    /// Returns the events that may now be [released](Driver::release).
    pub fn confirmed(&mut self, asked: Time) -> Vec<(SessionId, Event)> {
        self.handle(Event::Quorum(asked));
        self.leader.note_full_disk(self.scheduler.member.short_of_room());
        let confirmed = self.held.partition_point(|(arrived, ..)| *arrived < asked);
        self.held.drain(..confirmed).map(|(_, id, event)| (id, event)).collect()
    }

    pub fn release(&mut self, id: SessionId, event: Event) {
        match &event {
            Event::Opened(_, hello, _) if hello.worker.is_some() => {
                self.lobby.push(now(), (id, event))
            }
            _ => self.handle_confirmed(id, event),
        }
    }

    /// Lets in as many of the waiting workers as the leader has time for.
    pub fn admit_workers(&mut self) {
        while let Some((id, _)) = self.lobby.pop_overdue(now()) {
            self.forget(id);
        }
        while let Some((id, hello)) = self.lobby.pop(now()) {
            let began = now();
            self.handle_confirmed(id, hello);
            self.lobby.note_join(now(), now() - began);
        }
    }

    fn handle_confirmed(&mut self, id: SessionId, event: Event) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.known = true;
            let began = now();
            self.handle(event);
            // Nor was it silent while the leader worked on its request.
            if now() - began >= HEARTBEAT_INTERVAL {
                self.handle(Event::Receiving(id));
            }
        }
    }

    fn hold(&mut self, id: SessionId, event: Event) {
        self.held.push_back((now(), id, event));
        self.proposer.confirm_soon();
    }

    fn handle(&mut self, event: Event) {
        let Event::Received(id, ref message) = event else {
            return step(&mut self.leader, &mut self.longest_step, event);
        };
        let Some(user) = self.sessions.get(&id).and_then(|it| it.analyst.as_ref()) else {
            return step(&mut self.leader, &mut self.longest_step, event);
        };
        let (is_request, began) = (message.is_request(), thread_time());
        step(&mut self.leader, &mut self.longest_step, event);
        match thread_time() - began {
            took if is_request => self.leader.charge_measured(user, took),
            took => _ = self.pacing.charge(now(), user, took),
        }
    }

    /// Several long steps in one round would leave the nodes without a word until they hung up.
    fn run_commands_if_late(&mut self) {
        if now() - self.last_commands >= HEARTBEAT_INTERVAL {
            self.run_commands();
        }
    }

    /// Carries out all that the events so far have caused. Each session is handed its messages in a
    /// row, so that they leave in one packet.
    pub fn run_commands(&mut self) {
        let now = now();
        let silence = now - std::mem::replace(&mut self.last_commands, now);
        if silence >= HEARTBEAT_INTERVAL {
            // That sends the nodes a heartbeat before the next step, which may be as long.
            self.leader.note_backlog(now, silence);
        }
        while let Some(first) = self.leader.poll() {
            let mut commands = vec![first];
            commands.extend(std::iter::from_fn(|| self.leader.poll()));
            commands.sort_by_key(|command| match command {
                Command::Send(id, _) | Command::Close(id) => Some(*id),
                Command::Propose(_) => None,
            });
            commands.dedup_by(merge_abandons);
            for command in commands {
                match command {
                    Command::Send(id, message) => self.send(id, message),
                    Command::Close(id) => drop(self.sessions.remove(&id)),
                    Command::Propose(change) => self.proposer.propose(change),
                }
            }
        }
    }

    fn send(&mut self, id: SessionId, mut message: FromLeader) {
        if let FromLeader::Reply(_, Ok(Reply::Cluster(cluster))) = &mut message {
            cluster.schedulers = self.scheduler.status().members;
            cluster.slow_commit = self.proposer.slow_commit();
            cluster.longest_step_s = self.longest_step.as_secs_f64();
        }
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let is_welcome = matches!(message, FromLeader::Welcome { .. });
        if session.outbox.try_send(message).is_err() {
            tracing::warn!("session {} does not read what it is sent, and is dropped", id.0);
            self.forget(id);
        } else if is_welcome {
            self.thread.keep_alive(&session.outbox);
            if !session.is_client {
                session.is_welcomed_worker = true;
                self.send(id, FromLeader::Schedulers(self.addresses.0.clone()));
            }
        }
    }

    fn forget(&mut self, id: SessionId) {
        if self.sessions.remove(&id).is_some_and(|session| session.known) {
            self.handle(Event::Closed(id));
        }
    }
}

fn step(leader: &mut Leader, longest: &mut Duration, event: Event) {
    let began = now();
    leader.notice_lapse(began);
    leader.handle(began, event);
    *longest = (now() - began).max(*longest);
}

/// Adds a command to the one before it, if both abandon attempts of one worker. A job may give up
/// more attempts at once than an outbox holds messages.
fn merge_abandons(next: &mut Command, last: &mut Command) -> bool {
    let (&mut Command::Send(to, FromLeader::Abandon(job, attempt)), Command::Send(id, message)) =
        (next, last)
    else {
        return false;
    };
    match message {
        _ if *id != to => return false,
        FromLeader::AbandonAll(all) => all.push((job, attempt)),
        &mut FromLeader::Abandon(first_job, first) => {
            *message = FromLeader::AbandonAll(vec![(first_job, first), (job, attempt)])
        }
        _ => return false,
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;
    use sluice_protocol::{AttemptId, JobId};

    #[test]
    fn any_number_of_abandoned_attempts_take_one_place_in_each_outbox() {
        let abandon = |(to, id)| Command::Send(to, FromLeader::Abandon(JobId(1), AttemptId(id)));
        let of = |to| (0..2 * OUTBOX_MESSAGES as u64).map(move |id| (SessionId(to), id));
        let mut commands = Vec::from_iter(of(1).chain(of(2)).map(abandon));
        commands.dedup_by(merge_abandons);
        let is_whole = |it: &Command| matches!(it, Command::Send(_, FromLeader::AbandonAll(all)) if all.len() == 2 * OUTBOX_MESSAGES);
        assert!(commands.len() == 2 && commands.iter().all(is_whole));
    }
}
