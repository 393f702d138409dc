//! What another engine can count on when it borrows slots, as scenarios told to a whole leader.

mod rig;

use sluice_coordinator::{Command, Event, Leader, SessionId, Settings};
use sluice_protocol::*;
use sluice_slots::LeaseTerms;
use std::time::Duration;

const RATE: u64 = 1_000_000;

/// Borrowers that connect at once. Borrower `n` is on the machine `m{n}`.
struct Scenario {
    leader: Leader,
    now: Time,
    alive: Vec<u64>,
    /// Each transfer that was granted, and to which borrower.
    granted: Vec<(u64, TransferId)>,
    denied: Vec<u64>,
}

impl Scenario {
    fn new(slots: u32, users: &[&str]) -> Scenario {
        let leader = rig::leader(Settings { slots, port_rate: RATE, ..Settings::default() });
        let (now, alive, granted, denied) = Default::default();
        let mut scenario = Scenario { leader, now, alive, granted, denied };
        for (borrower, user) in (0..).zip(users) {
            let hello = rig::hello(user, &format!("m{borrower}"), None);
            scenario.happen(Event::Opened(SessionId(borrower), hello, Role::Client));
            scenario.alive.push(borrower);
        }
        scenario.pass(Duration::from_secs(3));
        scenario
    }

    fn happen(&mut self, event: Event) {
        for command in rig::happen(&mut self.leader, self.now, event) {
            let Command::Send(SessionId(borrower), down) = command else { continue };
            match down {
                FromLeader::Loan(_, Loan::Prepared(id)) => {
                    self.say(borrower, ToLeader::Transfer(id, TransferEvent::Ready))
                }
                FromLeader::Loan(number, Loan::Denied(_)) => self.denied.push(number),
                FromLeader::Transfer(TransferOrder::Grant(id, _))
                    if !self.granted.contains(&(borrower, id)) =>
                {
                    self.granted.push((borrower, id))
                }
                _ => {}
            }
        }
    }

    fn say(&mut self, borrower: u64, up: ToLeader) {
        self.happen(Event::Received(SessionId(borrower), up));
    }

    fn borrow(&mut self, borrower: u64, number: u64, from: &str) {
        self.say(borrower, ToLeader::Borrow(Borrow { number, from: from.into(), bytes: 1000 }));
    }

    fn finish(&mut self, nth: usize) {
        let (borrower, id) = self.granted[nth];
        self.say(borrower, ToLeader::Transfer(id, TransferEvent::Drained));
        self.say(borrower, ToLeader::Transfer(id, TransferEvent::Stored));
    }

    fn pass(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now = self.now + Duration::from_millis(50);
            for borrower in self.alive.clone() {
                self.say(borrower, ToLeader::Heartbeat { clock: self.now, free_bytes: 0 });
            }
            self.happen(Event::Quorum(self.now));
            self.happen(Event::Tick);
        }
    }

    /// Lets a second pass, in which these borrowers claim full speed on all their loans.
    fn pretend(&mut self, liar: impl Fn(u64) -> bool) {
        for (borrower, id) in self.granted.clone().into_iter().filter(|(it, _)| liar(*it)) {
            self.say(borrower, ToLeader::Transfer(id, TransferEvent::Progress(self.now.0)));
        }
        self.pass(Duration::from_secs(1));
    }

    fn holders(&self) -> Vec<u64> {
        self.granted.iter().map(|(borrower, _)| *borrower).collect()
    }
}

#[test]
fn loans_keep_to_the_slots_and_a_returned_one_is_lent_again_at_once() {
    let mut scenario = Scenario::new(2, &["ann"; 3]);
    (0..3).for_each(|borrower| scenario.borrow(borrower, 0, &format!("far{borrower}")));
    assert_eq!(scenario.holders(), [0, 1]);
    scenario.finish(0);
    assert_eq!(scenario.holders(), [0, 1, 2]);
}

#[test]
fn a_machine_has_one_loan_out_and_one_in() {
    let mut scenario = Scenario::new(9, &["ann"; 3]);
    [(0, "m1"), (2, "m1"), (0, "m2"), (1, "m0")]
        .into_iter()
        .for_each(|(to, from)| scenario.borrow(to, 0, from));
    assert_eq!(scenario.holders(), [0, 1]);
}

#[test]
fn a_dead_borrowers_slot_comes_back_after_the_lease_and_the_margin() {
    let (mut scenario, lease) = (Scenario::new(1, &["ann"; 2]), LeaseTerms::new(RATE));
    [(0, "a"), (0, "b"), (1, "c")].into_iter().for_each(|(to, from)| scenario.borrow(to, 0, from));
    scenario.alive = vec![1];
    scenario.happen(Event::Closed(SessionId(0)));
    scenario.pass(lease.length + lease.margin - Duration::from_millis(100));
    assert_eq!(scenario.holders(), [0]);
    scenario.pass(Duration::from_millis(150));
    assert_eq!(scenario.holders(), [0, 1]);
}

#[test]
fn one_borrower_cannot_return_anothers_slot() {
    let mut scenario = Scenario::new(1, &["ann", "bo"]);
    [(0, "a"), (1, "b")].into_iter().for_each(|(to, from)| scenario.borrow(to, 0, from));
    scenario.say(1, ToLeader::Transfer(scenario.granted[0].1, TransferEvent::Drained));
    assert_eq!(scenario.holders(), [0]);
}

#[test]
fn a_user_with_many_executors_gets_no_more_than_one_with_few() {
    let users: Vec<_> = (0..24).map(|borrower| if borrower < 20 { "ann" } else { "bo" }).collect();
    let mut scenario = Scenario::new(1, &users);
    for borrower in 0..24 {
        (0..50).for_each(|number| scenario.borrow(borrower, number, &format!("far{borrower}")));
    }
    (0..99).for_each(|nth| scenario.finish(nth));
    let bos = scenario.holders().iter().filter(|borrower| **borrower >= 20).count();
    assert!((45..=55).contains(&bos), "bo had {bos} turns of 100");
}

#[test]
fn endless_loans_keep_an_idle_switch_and_are_preempted_for_another_user() {
    let mut scenario = Scenario::new(2, &["mallory", "mallory", "bo"]);
    (0..2).for_each(|borrower| scenario.borrow(borrower, 0, &format!("far{borrower}")));
    (0..20).for_each(|_| scenario.pretend(|borrower| borrower < 2));
    assert_eq!(scenario.holders(), [0, 1]);
    scenario.borrow(2, 0, "elsewhere");
    (0..3).for_each(|_| scenario.pretend(|borrower| borrower < 2));
    assert!(scenario.holders().contains(&2), "{:?}", scenario.holders());
}

#[test]
fn endless_loans_are_preempted_though_one_slot_of_the_full_switch_is_only_held() {
    let mut scenario = Scenario::new(3, &["mallory", "mallory", "silent", "bo"]);
    (0..3).for_each(|borrower| scenario.borrow(borrower, 0, &format!("far{borrower}")));
    scenario.alive.retain(|borrower| *borrower != 2);
    (0..6).for_each(|_| scenario.pretend(|borrower| borrower < 2));
    scenario.borrow(3, 0, "elsewhere");
    (0..3).for_each(|_| scenario.pretend(|borrower| borrower < 2));
    assert!(scenario.holders().contains(&3), "{:?}", scenario.holders());
}

#[test]
fn a_borrower_cannot_keep_a_slot_by_saying_that_its_port_crawls() {
    let mut scenario = Scenario::new(1, &["mallory", "bo"]);
    [(0, "a"), (1, "b")].into_iter().for_each(|(to, from)| scenario.borrow(to, 0, from));
    for event in [TransferEvent::Queued(u64::MAX), TransferEvent::Broken("timed out".into())] {
        scenario.say(0, ToLeader::Transfer(scenario.granted[0].1, event));
    }
    scenario.pass(Duration::from_secs(3));
    assert_eq!(scenario.holders(), [0, 1]);
}

#[test]
fn loans_that_take_two_ports_in_turn_do_not_starve_a_user_who_needs_both() {
    let mut scenario = Scenario::new(9, &["mallory", "mallory", "bo"]);
    // Bo's port is also that of one of Mallory's sessions.
    let (name, machine, clock) = ("mallory".into(), "m2".into(), scenario.now);
    let hello = Hello { name, machine, cluster: None, clock, worker: None };
    scenario.happen(Event::Opened(SessionId(3), hello, Role::Client));
    scenario.alive.push(3);
    for number in 0..100 {
        scenario.borrow(0, number, "wanted");
        scenario.borrow(3, number, "elsewhere");
    }
    scenario.borrow(2, 0, "wanted");
    for nth in 0..10 {
        scenario.pass(Duration::from_millis(500));
        if scenario.holders().contains(&2) {
            return;
        }
        scenario.finish(nth);
    }
    panic!("{:?}", scenario.holders());
}

#[test]
fn a_user_pays_for_the_time_that_a_loan_holds_its_slot() {
    let mut scenario = Scenario::new(1, &["mallory", "bo"]);
    (0..99).for_each(|number| (0..2).for_each(|it| scenario.borrow(it, number, "far")));
    scenario.pass(Duration::from_secs(1));
    (0..50).for_each(|nth| scenario.finish(nth));
    assert_eq!(scenario.holders()[1..], [1; 50]);
}

#[test]
fn a_loan_that_keeps_stalling_is_denied() {
    let mut scenario = Scenario::new(1, &["ann"]);
    scenario.borrow(0, 7, "far");
    scenario.pass(Duration::from_secs(20));
    assert_eq!((scenario.holders(), scenario.denied), (vec![0; 3], vec![7]));
}

#[test]
fn a_borrower_may_have_only_so_many_loans_open() {
    let (mut scenario, most) = (Scenario::new(1, &["ann"]), MAX_OPEN_LOANS as u64);
    (0..=most).for_each(|number| scenario.borrow(0, number, "far"));
    scenario.finish(0);
    scenario.borrow(0, most + 1, "far");
    assert_eq!(scenario.denied, [most]);
}

#[test]
fn a_user_who_makes_up_machines_does_not_keep_others_from_naming_theirs() {
    let mut scenario =
        Scenario::new(1, &["mallory", "mallory", "mallory", "mallory", "mallory", "bo"]);
    (0..20_000).for_each(|number| scenario.borrow(number % 5, number, &format!("fake{number}")));
    scenario.denied.clear();
    scenario.borrow(5, 0, "real");
    assert!(scenario.denied.is_empty());
}

/// Programs in other languages depend on these bytes: see `protocol/src/loan.rs`.
#[test]
fn the_messages_are_encoded_as_documented() {
    let (id, time, why) = (TransferId(9), Time(300), || "x".to_string());
    let hello =
        Hello { name: "u".into(), machine: "m".into(), cluster: None, clock: time, worker: None };
    assert_eq!(encoding::encode(6, &hello).unwrap(), [1, b'u', 1, b'm', 0, 172, 2, 0]);
    let ups: [(ToLeader, &[u8]); 7] = [
        (ToLeader::Heartbeat { clock: time, free_bytes: 0 }, &[0, 172, 2, 0]),
        (ToLeader::Transfer(id, TransferEvent::Ready), &[1, 9, 0]),
        (ToLeader::Transfer(id, TransferEvent::Progress(5)), &[1, 9, 1, 5]),
        (ToLeader::Transfer(id, TransferEvent::Drained), &[1, 9, 2]),
        (ToLeader::Transfer(id, TransferEvent::Stored), &[1, 9, 3]),
        (ToLeader::Transfer(id, TransferEvent::Broken(why())), &[1, 9, 4, 1, b'x']),
        (ToLeader::Borrow(Borrow { number: 7, from: why(), bytes: 5 }), &[2, 7, 1, b'x', 5]),
    ];
    ups.iter()
        .for_each(|(up, bytes)| assert_eq!(postcard::to_stdvec(up).unwrap(), *bytes, "{up:?}"));
    let [user_timeout, progress_every, reuse_delay] =
        [4, 6, 8].map(|n| Duration::new(n.into(), n + 1));
    let socket_limits =
        SocketLimits { send_buffer_bytes: 3, user_timeout, progress_every, reuse_delay };
    let downs: [(FromLeader, &[u8]); 8] = [
        (
            FromLeader::Welcome { cluster: 1, term: 2, socket_limits, epoch: 10 },
            &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10],
        ),
        (FromLeader::Redirect(why()), &[1, 1, b'x']),
        (FromLeader::Goodbye(why()), &[2, 1, b'x']),
        (FromLeader::Heartbeat, &[3]),
        (FromLeader::Transfer(TransferOrder::Grant(id, time)), &[4, 1, 9, 172, 2]),
        (FromLeader::Transfer(TransferOrder::Abort(id)), &[4, 2, 9]),
        (FromLeader::Loan(7, Loan::Prepared(id)), &[5, 7, 0, 9]),
        (FromLeader::Loan(7, Loan::Denied(why())), &[5, 7, 1, 1, b'x']),
    ];
    downs.iter().for_each(|(down, bytes)| {
        assert_eq!(postcard::to_stdvec(down).unwrap(), *bytes, "{down:?}")
    });
}

/// This took a pass over all pairs of sessions for each heartbeat, and so many minutes.
#[test]
fn thousands_of_waiting_borrowers_cost_the_leader_little() {
    let mut scenario = Scenario::new(4, &["eve"; 2000]);
    let began = processor_time();
    (0..2000).for_each(|borrower| scenario.borrow(borrower, 0, "busy"));
    for _ in 0..10 {
        scenario.pretend(|_| true);
        assert!(processor_time() - began < Duration::from_secs(10), "the leader falls behind");
    }
}

/// What this thread has used, which does not depend on what else the machine does.
fn processor_time() -> Duration {
    let figures = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    let user_ticks = figures.rsplit_once(')').unwrap().1.split(' ').nth(12).unwrap();
    Duration::from_millis(10 * user_ticks.parse::<u64>().unwrap())
}

#[test]
fn a_loan_that_keeps_being_preempted_gets_long_enough_in_the_end() {
    let mut scenario = Scenario::new(1, &["ann", "bo"]);
    scenario.borrow(0, 0, "far");
    let (mut latest, mut held_s, mut turns_of_bo) = (0, 0, 0);
    for second in 0..600 {
        scenario.borrow(1, second, "elsewhere");
        scenario.pretend(|borrower| borrower == 0);
        while scenario.holders().last() == Some(&1) {
            scenario.finish(scenario.granted.len() - 1);
            turns_of_bo += 1;
        }
        let is_same = std::mem::replace(&mut latest, scenario.granted.len()) == latest;
        held_s = if is_same { held_s + 1 } else { 0 };
        assert!(scenario.denied.is_empty(), "denied after {second} s");
        if held_s == 60 {
            return assert!(turns_of_bo >= 4, "bo had {turns_of_bo} turns in between");
        }
    }
    panic!("it never had a minute");
}
