//! Which workers a new leader holds slots for, as scenarios told to whole leaders in turn.

#[allow(dead_code, reason = "these scenarios keep the log themselves")]
mod rig;

use sluice_coordinator::{
    Change, Command, Event, Leader, LeaderInit, MetaState, SessionId, Settings,
};
use sluice_protocol::*;
use std::collections::VecDeque;
use std::time::Duration;

const WORKER: SessionId = SessionId(1);
const BORROWER: SessionId = SessionId(2);

/// A cluster with two slots and one worker.
struct Scenario {
    leader: Leader,
    meta: MetaState,
    term: Term,
    now: Time,
    /// While the log is stuck, what is proposed waits here.
    is_stuck: bool,
    proposed: VecDeque<Change>,
    /// The sessions that have been welcomed, and send heartbeats.
    alive: Vec<SessionId>,
    granted: Vec<SessionId>,
}

fn leader(term: Term, meta: &MetaState, now: Time) -> Leader {
    let settings = Settings { slots: 2, port_rate: 1_000_000, ..Settings::default() };
    let (meta, policies) = (meta.clone(), Default::default());
    Leader::new(LeaderInit { term, meta, settings, policies, seed: [0; 32], now, unix_ms: 0 })
}

impl Scenario {
    fn new() -> Scenario {
        let (mut meta, now, is_stuck, proposed, alive, granted): (MetaState, _, _, _, _, _) =
            Default::default();
        meta.apply(&Change::Found(1));
        let (leader, term) = (leader(1, &meta, now), 1);
        let mut scenario = Scenario { leader, meta, term, now, is_stuck, proposed, alive, granted };
        scenario.worker_calls();
        scenario.pass_s(3);
        scenario
    }

    fn happen(&mut self, event: Event) {
        self.leader.handle(self.now, event);
        while let Some(command) = self.leader.poll() {
            match command {
                Command::Propose(change) => self.proposed.push_back(change),
                Command::Send(to, FromLeader::Welcome { .. }) => self.alive.push(to),
                Command::Send(to, FromLeader::Loan(_, Loan::Prepared(id))) => {
                    self.happen(Event::Received(to, ToLeader::Transfer(id, TransferEvent::Ready)))
                }
                Command::Send(to, FromLeader::Transfer(TransferOrder::Grant(..))) => {
                    self.granted.push(to)
                }
                _ => {}
            }
        }
        if !self.is_stuck {
            self.commit_one();
        }
    }

    fn commit_one(&mut self) {
        if let Some(change) = self.proposed.pop_front() {
            self.meta.apply(&change);
            self.happen(Event::Applied(change));
        }
    }

    fn worker_calls(&mut self) {
        let hello = rig::hello("w", "w", Some(Inventory::default()));
        self.happen(Event::Opened(WORKER, hello, Role::Worker));
    }

    fn worker_dies(&mut self) {
        self.alive.clear();
        self.happen(Event::Closed(WORKER));
    }

    fn pass_s(&mut self, seconds: u64) {
        for _ in 0..20 * seconds {
            self.now = self.now + Duration::from_millis(50);
            for session in self.alive.clone() {
                let heartbeat = ToLeader::Heartbeat { clock: self.now, free_bytes: 0 };
                self.happen(Event::Received(session, heartbeat));
            }
            self.happen(Event::Quorum(self.now));
            self.happen(Event::Tick);
        }
    }

    /// Elects a leader that the worker does not join, and counts the seconds until it lends a slot.
    fn idle_s_after_an_election(&mut self) -> usize {
        self.term += 1;
        self.leader = leader(self.term, &self.meta, self.now);
        (self.is_stuck, self.proposed, self.alive, self.granted) = Default::default();
        self.happen(Event::Opened(BORROWER, rig::hello("ann", "m", None), Role::Client));
        let borrow = Borrow { number: 0, from: "far".into(), bytes: 1 };
        self.happen(Event::Received(BORROWER, ToLeader::Borrow(borrow)));
        let is_lent = |_: &usize| {
            self.pass_s(1);
            self.granted.contains(&BORROWER)
        };
        (1..60).find(is_lent).expect("no slot was ever lent")
    }
}

#[test]
fn a_worker_that_left_before_an_election_costs_the_new_leader_no_slots() {
    let mut scenario = Scenario::new();
    scenario.worker_dies();
    scenario.pass_s(2);
    assert_eq!([(); 2].map(|()| scenario.idle_s_after_an_election()), [3, 3]);
}

#[test]
fn a_worker_that_is_lost_with_its_leader_costs_slots_only_once() {
    let mut scenario = Scenario::new();
    assert_eq!(scenario.idle_s_after_an_election(), 18);
    scenario.pass_s(1);
    assert_eq!(scenario.idle_s_after_an_election(), 3);
}

#[test]
fn a_silent_worker_is_not_gone_while_its_slot_is_held() {
    for (silent_s, idle_s) in [(16, 18), (21, 3)] {
        let mut scenario = Scenario::new();
        let borrow =
            ToLeader::BorrowForStorage { number: 0, access: StorageAccess::Write, bytes: 1 };
        scenario.happen(Event::Received(WORKER, borrow));
        assert_eq!(scenario.granted, [WORKER]);
        scenario.alive.clear();
        scenario.pass_s(silent_s);
        assert_eq!(scenario.idle_s_after_an_election(), idle_s, "after {silent_s} s");
    }
}

#[test]
fn a_worker_that_was_gone_has_no_session_until_the_log_says_that_it_is_back() {
    // The log may be stuck before or after it has said that the worker is gone.
    for (is_stuck, commits) in [(false, 1), (true, 2)] {
        let mut scenario = Scenario { is_stuck, ..Scenario::new() };
        scenario.worker_dies();
        scenario.pass_s(2);
        scenario.is_stuck = true;
        scenario.worker_calls();
        // It gives up and calls again, which adds nothing to the log.
        scenario.happen(Event::Closed(WORKER));
        scenario.worker_calls();
        for _ in 0..commits {
            scenario.pass_s(2);
            assert_eq!(scenario.alive, []);
            scenario.commit_one();
        }
        scenario.pass_s(2);
        assert_eq!((&scenario.alive[..], scenario.proposed.len()), (&[WORKER][..], 0));
        assert_eq!(scenario.idle_s_after_an_election(), 18);
    }
}

#[test]
fn a_worker_that_comes_and_goes_spends_none_of_a_full_disks_reserve() {
    let mut scenario = Scenario { is_stuck: true, ..Scenario::new() };
    scenario.leader.note_full_disk(Some(1));
    scenario.worker_dies();
    scenario.pass_s(2);
    scenario.worker_calls();
    assert_eq!((&scenario.alive[..], scenario.proposed.len()), (&[WORKER][..], 0));
    // Once there is room, the log catches up.
    scenario.worker_dies();
    scenario.is_stuck = false;
    scenario.leader.note_full_disk(None);
    scenario.pass_s(2);
    assert_eq!(scenario.idle_s_after_an_election(), 3);
}

#[test]
fn a_thousand_workers_that_were_gone_are_all_welcomed_back_for_one_entry_each() {
    let mut scenario = Scenario::new();
    let all_call = |scenario: &mut Scenario, first: u64| {
        for number in 0..1000 {
            let name = format!("w{number}");
            let hello = rig::hello(&name, &name, Some(Inventory::default()));
            scenario.happen(Event::Opened(SessionId(first + number), hello, Role::Worker));
        }
    };
    all_call(&mut scenario, 1000);
    scenario.alive.clear();
    scenario.pass_s(6);
    scenario.is_stuck = true;
    // Each calls twice, and the leader does not learn that the first connection is dead.
    [2000, 3000].into_iter().for_each(|first| all_call(&mut scenario, first));
    assert_eq!((scenario.alive.len(), scenario.proposed.len()), (0, 1000));
    (0..1000).for_each(|_| scenario.commit_one());
    assert!((3000..4000).all(|session| scenario.alive.contains(&SessionId(session))));
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "the slot of an unknown worker was lent again"]
fn a_new_leader_holds_slots_for_a_worker_whose_first_registration_was_not_committed() {
    let mut scenario = Scenario::new();
    scenario.worker_dies();
    scenario.pass_s(2);
    scenario.is_stuck = true;
    let hello = rig::hello("new", "new", Some(Inventory::default()));
    scenario.happen(Event::Opened(WORKER, hello, Role::Worker));
    let borrow = ToLeader::BorrowForStorage { number: 0, access: StorageAccess::Write, bytes: 1 };
    scenario.happen(Event::Received(WORKER, borrow));
    let was_granted = scenario.granted.contains(&WORKER);
    let idle_s = scenario.idle_s_after_an_election();
    assert!(!was_granted || idle_s > 15, "the slot of an unknown worker was lent again");
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "the slot of a silent borrower was lent again"]
fn a_new_leader_holds_the_slot_of_a_silent_borrower_as_the_old_one_would() {
    let mut scenario = Scenario::new();
    scenario.worker_dies();
    scenario.pass_s(2);
    scenario.idle_s_after_an_election();
    scenario.happen(Event::Opened(SessionId(3), rig::hello("bo", "n", None), Role::Client));
    let borrow = Borrow { number: 0, from: "elsewhere".into(), bytes: 1 };
    scenario.happen(Event::Received(SessionId(3), ToLeader::Borrow(borrow)));
    assert!(scenario.granted.contains(&SessionId(3)));
    // Both slots are lent now, and the next leader hears from neither borrower.
    let idle_s = scenario.idle_s_after_an_election();
    assert!(idle_s > 15, "the slot of a silent borrower was lent again after {idle_s} s");
}
