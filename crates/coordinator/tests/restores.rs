//! Whom a restored leader serves before the workers have told it which rights were withdrawn.

#[allow(dead_code, reason = "its leader is not a restored one")]
mod rig;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rig::{happen, hello};
use sluice_catalog::RosterChange;
use sluice_coordinator::{
    Change, Command, Event, Leader, LeaderInit, MetaState, SeenWorker, SessionId, Settings,
};
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The schedulers may have been restarted since, so many times.
fn restored(restarts: Term) -> Leader {
    restored_with(&["w"], restarts)
}

fn restored_with(workers: &[&str], restarts: Term) -> Leader {
    let (mut backup, mut meta) = (MetaState::default(), MetaState::default());
    backup.apply(&Change::Found(1));
    workers.iter().for_each(|&name| backup.apply(&Change::RegisterWorker(name.into())));
    let term = 1 + restarts;
    for term in 1..=term {
        while let Some(change) =
            meta.next_step_to_serve(term, term, Some(&backup), &mut rand::rng())
        {
            meta.apply(&change);
        }
    }
    let (settings, policies, seed) = Default::default();
    Leader::new(LeaderInit { term, meta, settings, policies, seed, now: Time(0), unix_ms: 0 })
}

fn is_served(leader: &mut Leader, now: Time, role: Role, request: Request) -> bool {
    let session = SessionId(1);
    happen(leader, now, Event::Tick);
    happen(leader, now, Event::Opened(session, hello("eve", "desk", None), role));
    let commands = happen(leader, now, Event::Received(session, ToLeader::Request(1, request)));
    happen(leader, now, Event::Closed(session));
    commands.iter().any(|it| matches!(it, Command::Send(_, FromLeader::Reply(1, Ok(_)))))
}

#[test]
fn until_there_is_a_worker_an_operator_may_only_look_at_the_nodes() {
    for restarts in [0, 1] {
        let (leader, later) = (&mut restored(restarts), Time(0) + Duration::from_secs(60));
        assert!(is_served(leader, Time(0), Role::Operator, Request::Cluster));
        assert!(!is_served(leader, Time(0), Role::Operator, Request::Datasets));
        assert!(!is_served(leader, later, Role::Operator, Request::Datasets));
        assert!(!is_served(leader, later, Role::Client, Request::Datasets));

        let worker = hello("w", "w", Some(Inventory::default()));
        happen(leader, later, Event::Opened(SessionId(0), worker, Role::Worker));
        assert!(is_served(leader, later, Role::Client, Request::Datasets));
        assert!(is_served(leader, later, Role::Operator, Request::Datasets));
    }
}

#[test]
fn a_new_worker_and_a_drain_end_the_wait_if_all_the_old_ones_are_lost() {
    let leader = &mut restored(0);
    let worker = hello("new", "new", Some(Inventory::default()));
    happen(leader, Time(0), Event::Opened(SessionId(0), worker, Role::Worker));
    let mut times = (1..=10).map(|seconds| Time(0) + Duration::from_secs(seconds));
    assert!(times.any(|now| {
        let heartbeat = ToLeader::Heartbeat { clock: now, free_bytes: 0 };
        happen(leader, now, Event::Received(SessionId(0), heartbeat));
        is_served(leader, now, Role::Operator, Request::Configure(Setting::Drain("w".into(), true)))
            && is_served(leader, now, Role::Operator, Request::Datasets)
    }));
}

/// Lets the first of these workers join alone. Returns the leader and the time a while later.
fn with_one_of(workers: &[&str]) -> (Leader, Time) {
    let (mut leader, mut now) = (restored_with(workers, 0), Time(0));
    let worker = hello(workers[0], workers[0], Some(Inventory::default()));
    happen(&mut leader, now, Event::Opened(SessionId(0), worker, Role::Worker));
    for _ in 0..30 {
        now = now + Duration::from_secs(1);
        let heartbeat = ToLeader::Heartbeat { clock: now, free_bytes: 0 };
        happen(&mut leader, now, Event::Received(SessionId(0), heartbeat));
        happen(&mut leader, now, Event::Tick);
    }
    (leader, now)
}

#[test]
fn a_restored_leader_names_the_workers_that_it_waits_for() {
    let (mut leader, now) = with_one_of(&["back", "b", "c"]);
    let session = SessionId(1);
    happen(&mut leader, now, Event::Opened(session, hello("root", "desk", None), Role::Operator));
    let request = Event::Received(session, ToLeader::Request(1, Request::Datasets));
    let said = format!("{:?}", happen(&mut leader, now, request));
    assert!(said.contains("such as b, c"), "{said}");
}

#[test]
fn a_few_workers_that_may_have_missed_a_revocation_do_not_end_the_wait() {
    let (mut leader, now) = with_one_of(&["stale", "b", "c"]);
    assert!(!is_served(&mut with_one_of(&["stale", "b"]).0, now, Role::Client, Request::Datasets));
    assert!(!is_served(&mut leader, now, Role::Client, Request::Datasets));
    assert!(!is_served(&mut leader, now, Role::Operator, Request::Datasets));
    for lost in ["b", "c"] {
        let drain = || Request::Configure(Setting::Drain(lost.into(), true));
        assert!(!is_served(&mut leader, now, Role::Client, Request::Datasets));
        assert!(!is_served(&mut leader, now, Role::Client, drain()));
        assert!(is_served(&mut leader, now, Role::Operator, drain()));
    }
    assert!(is_served(&mut leader, now, Role::Client, Request::Datasets));
}

/// A cluster has drained a worker, and is then restored or only restarted. Returns whether an adoption
/// waits for that worker, after a further restart and these changes.
fn misses_a_drained_worker(is_restored: bool, later: &[Change]) -> bool {
    let mut backup = MetaState::default();
    backup.apply(&Change::Found(1));
    ["w", "old"].iter().for_each(|&name| backup.apply(&Change::RegisterWorker(name.into())));
    backup.apply(&Change::Configure(Setting::Drain("old".into(), true)));
    let mut meta = if is_restored { MetaState::default() } else { backup.clone() };
    for term in 1..=2 {
        while let Some(step) = meta.next_step_to_serve(term, term, Some(&backup), &mut rand::rng())
        {
            meta.apply(&step);
        }
    }
    later.iter().for_each(|change| meta.apply(change));
    misses_old(meta, Vec::new(), 1)
}

/// Whether an adoption waits for the worker `old`, when the only other has joined with these memos.
fn misses_old(meta: MetaState, memos: Vec<Memo>, expect_workers: u32) -> bool {
    let (policies, seed, mut now) = Default::default();
    let settings = Settings { expect_workers, ..Settings::default() };
    let init = LeaderInit { term: 2, meta, settings, policies, seed, now, unix_ms: 0 };
    let (leader, worker, operator) = (&mut Leader::new(init), SessionId(0), SessionId(1));
    let inventory = Some(Inventory { memos, ..Inventory::default() });
    let join = || Event::Opened(worker, hello("w", "w", inventory.clone()), Role::Worker);
    if happen(leader, now, join()).contains(&Command::Close(worker)) {
        happen(leader, now, join());
    }
    for _ in 0..30 {
        now = now + Duration::from_secs(1);
        let heartbeat = ToLeader::Heartbeat { clock: now, free_bytes: 0 };
        happen(leader, now, Event::Received(worker, heartbeat));
        happen(leader, now, Event::Tick);
    }
    happen(leader, now, Event::Opened(operator, hello("root", "desk", None), Role::Operator));
    let (name, folder, (token, options, edit)) = ("a".into(), "/a".into(), Default::default());
    let adopt = ToLeader::Request(1, Request::Adopt { name, token, folder, options, edit });
    let mut commands = happen(leader, now, Event::Received(operator, adopt));
    commands.extend(happen(leader, now, Event::Tick));
    let verdict = commands.iter().find_map(|command| match command {
        Command::Send(_, FromLeader::List(..)) => Some(false),
        Command::Send(_, FromLeader::Reply(1, Err(it)))
            if it.reason.contains("(old)") || it.reason.contains("(1 of") =>
        {
            Some(true)
        }
        _ => None,
    });
    verdict.expect("the adoption neither began nor named the worker")
}

#[test]
fn a_drained_worker_is_waited_for_until_it_is_forgotten() {
    let forget = [
        Change::WorkersGone(vec!["old".into()]),
        Change::Roster(RosterChange::Forget("old".into())),
    ];
    for is_restored in [false, true] {
        assert!(misses_a_drained_worker(is_restored, &[]));
        assert!(!misses_a_drained_worker(is_restored, &forget));
    }
}

#[test]
fn a_worker_that_is_down_is_drained_only_when_the_other_copy_of_its_adopted_file_has_been_read() {
    let copies = ["old", "w", "third"].map(|name| (name.into(), PlainFile::default()));
    let hash = Some(ContentHash::default());
    let files = vec![DataFile::new("a".into(), 9, hash, Location::Adopted(copies.into()))];
    let dataset = Dataset { name: "reads".into(), files, copies: Copies::Exactly(2) }.into();
    let (mut meta, (owner, token, absences)) = (MetaState::default(), Default::default());
    meta.apply(&Change::Found(1));
    meta.apply(&Change::Add { dataset, owner, token, absences });
    meta.apply(&Change::Configure(Setting::Drain("old".into(), true)));
    let seen = SeenWorker { machine: "old".into(), has_nothing_aside: true };
    meta.apply(&Change::SeenDraining(vec![("old".into(), seen)]));
    let (settings, policies, seed, mut now) = Default::default();
    let init = LeaderInit { term: 2, meta, settings, policies, seed, now, unix_ms: 0 };
    let (leader, workers, operator) = (&mut Leader::new(init), [0, 2].map(SessionId), SessionId(1));
    for (worker, name) in workers.into_iter().zip(["w", "third"]) {
        let inventory = Some(Inventory::default());
        happen(leader, now, Event::Opened(worker, hello(name, name, inventory), Role::Worker));
    }
    happen(leader, now, Event::Opened(operator, hello("root", "desk", None), Role::Operator));
    // Whether it is drained after ten seconds, in which the other workers answer a drain's order so.
    let mut is_drained_after = |answer| {
        for _ in 0..10 {
            now = now + Duration::from_secs(1);
            let heartbeat = || ToLeader::Heartbeat { clock: now, free_bytes: 0 };
            let mut commands = happen(leader, now, Event::Received(operator, heartbeat()));
            for worker in workers {
                commands.extend(happen(leader, now, Event::Received(worker, heartbeat())));
            }
            commands.extend(happen(leader, now, Event::Tick));
            for command in commands {
                if let Command::Send(worker, FromLeader::Examine(asked)) = command
                    && let [Question::Soundness(copy)] = &asked.questions[..]
                {
                    let state = copy.drain.map_or(CopyState::Unchanged, |_| answer);
                    let looked = ToLeader::Examined(asked.number, vec![Finding::Soundness(state)]);
                    happen(leader, now, Event::Received(worker, looked));
                }
            }
        }
        let ask = Event::Received(operator, ToLeader::Request(1, Request::Cluster));
        happen(leader, now, ask).into_iter().find_map(|command| match command {
            Command::Send(_, FromLeader::Reply(1, Ok(Reply::Cluster(status)))) => {
                Some(status.workers.iter().any(|it| it.drained))
            }
            _ => None,
        })
    };
    assert_eq!(is_drained_after(CopyState::Unchanged), Some(false));
    assert_eq!(is_drained_after(CopyState::Read), Some(true));
}

/// Takes the schedulers' disks back to `earlier` after these events, which the worker `w` has heard of.
/// Returns whether an adoption waits for the worker `old`.
fn misses_old_after_a_rollback(earlier: &[Change], lost: Vec<Event>, expect_workers: u32) -> bool {
    let mut meta = MetaState::default();
    let founding = [Change::Found(1), Change::RegisterWorker("w".into())];
    founding.iter().chain(earlier).for_each(|change| meta.apply(change));
    let (settings, policies, seed, now) = Default::default();
    let init =
        LeaderInit { term: 1, meta: meta.clone(), settings, policies, seed, now, unix_ms: 0 };
    let (mut leader, mut held) = (Leader::new(init), Vec::new());
    for event in [joining(0, "w")].into_iter().chain(lost) {
        for command in happen(&mut leader, now, event) {
            if let Command::Send(SessionId(0), FromLeader::Memos(more)) = command {
                held.extend_from_slice(&more);
            }
        }
    }
    meta.apply(&meta.next_step_to_serve(2, 2, None, &mut rand::rng()).unwrap());
    misses_old(meta, held, expect_workers)
}

fn joining(session: u64, name: &str) -> Event {
    Event::Opened(SessionId(session), hello(name, name, Some(Inventory::default())), Role::Worker)
}

#[test]
fn a_rollback_does_not_retire_a_worker_that_was_undrained() {
    let drain = |is_draining| Setting::Drain("old".into(), is_draining);
    let retired = [Change::RegisterWorker("old".into()), Change::Configure(drain(true))];
    let undraining = vec![
        Event::Opened(SessionId(1), hello("root", "desk", None), Role::Operator),
        Event::Received(SessionId(1), ToLeader::Request(1, Request::Configure(drain(false)))),
    ];
    assert!(misses_old_after_a_rollback(&retired, undraining, 1), "its files are left out");
}

#[test]
fn a_rollback_does_not_forget_a_worker_that_was_forgotten_and_is_back() {
    let forgotten = [
        Change::RegisterWorker("old".into()),
        Change::WorkersGone(vec!["old".into()]),
        Change::Roster(RosterChange::Forget("old".into())),
    ];
    assert!(!misses_old_after_a_rollback(&forgotten, vec![], 1));
    let is_missed = misses_old_after_a_rollback(&forgotten, vec![joining(1, "old")], 1);
    assert!(is_missed, "its files are left out");
}

#[test]
fn a_rollback_does_not_forget_a_worker_that_has_joined_since() {
    assert!(!misses_old_after_a_rollback(&[], vec![], 1));
    assert!(misses_old_after_a_rollback(&[], vec![joining(1, "old")], 1), "its files are left out");
}

/// Only the schedulers' settings still know of it.
#[test]
fn a_rollback_does_not_forget_a_worker_that_joined_while_the_others_were_down() {
    let lost = vec![Event::Closed(SessionId(0)), joining(1, "old")];
    assert!(misses_old_after_a_rollback(&[], lost, 2), "its files are left out");
}

fn leading(term: Term, meta: MetaState) -> Leader {
    let (settings, policies, seed, now) = Default::default();
    Leader::new(LeaderInit { term, meta, settings, policies, seed, now, unix_ms: 0 })
}

fn roster(workers: &[&str]) -> MetaState {
    let mut meta = MetaState::default();
    meta.apply(&Change::Found(1));
    workers.iter().for_each(|&name| meta.apply(&Change::RegisterWorker(name.into())));
    meta
}

fn restarted(mut meta: MetaState, term: Term) -> MetaState {
    meta.apply(&meta.next_step_to_serve(term, term, None, &mut rand::rng()).unwrap());
    meta
}

fn drained(mut meta: MetaState, workers: &[&str]) -> MetaState {
    for &name in workers {
        meta.apply(&Change::Configure(Setting::Drain(name.into(), true)));
    }
    meta
}

/// Whether an analyst is served when only one worker joins, which remembers this epoch.
fn is_served_with_only(worker: &str, epoch: u64, meta: &MetaState) -> bool {
    let leader = &mut leading(3, meta.clone());
    let inventory = Inventory { epochs: vec![epoch], ..Inventory::default() };
    let worker = hello(worker, worker, Some(inventory));
    happen(leader, Time(0), Event::Opened(SessionId(0), worker, Role::Worker));
    (1..=10).any(|seconds| {
        let now = Time(0) + Duration::from_secs(seconds);
        let heartbeat = ToLeader::Heartbeat { clock: now, free_bytes: 0 };
        happen(leader, now, Event::Received(SessionId(0), heartbeat));
        is_served(leader, now, Role::Client, Request::Datasets)
    })
}

#[test]
fn an_empty_worker_tells_nothing_after_a_second_restart_or_rollback_either() {
    let old = roster(&["a", "b"]);
    let first = restarted(old.clone(), 2);
    for second in [&first, &old].map(|meta| restarted(meta.clone(), 3)) {
        assert!(!is_served_with_only("a", first.id_offset, &second));
        assert!(is_served_with_only("a", old.id_offset, &second));
    }
}

#[test]
fn draining_a_lost_worker_does_not_end_the_wait_for_another() {
    let first = drained(restarted(roster(&["stale", "off", "lost"]), 2), &["lost"]);
    for meta in [restarted(first.clone(), 3), first] {
        assert!(!is_served_with_only("stale", 0, &meta));
        assert!(is_served_with_only("stale", 0, &drained(meta, &["off"])));
    }
}

#[test]
fn workers_that_were_all_drained_are_waited_for_until_they_are_drained_again() {
    let meta = restarted(drained(roster(&["a", "b"]), &["a", "b"]), 2);
    assert!(!is_served_with_only("new", meta.id_offset, &meta));
    assert!(is_served_with_only("new", meta.id_offset, &drained(meta, &["a", "b"])));
}

#[test]
fn no_withdrawal_is_confirmed_while_all_workers_are_drained_and_down() {
    let meta = drained(roster(&["w"]), &["w"]);
    let (leader, operator) = (&mut leading(1, meta), SessionId(9));
    let confirmation = Command::Send(operator, FromLeader::Reply(1, Ok(Reply::Done)));
    let mut confirms = |events: [Event; 3]| {
        events.into_iter().any(|event| happen(leader, Time(0), event).contains(&confirmation))
    };
    assert!(!confirms([
        Event::Opened(operator, hello("root", "desk", None), Role::Operator),
        Event::Received(operator, ToLeader::Request(1, Request::StoreMemos)),
        Event::Tick,
    ]));
    let stored = Event::Received(SessionId(0), ToLeader::MemosStored(1));
    assert!(confirms([joining(0, "w"), stored, Event::Tick]));
}

/// A leader, and those of its workers that are up, each with the memos that it holds.
struct History {
    leader: Leader,
    up: BTreeSet<u64>,
    held: BTreeMap<u64, Vec<Memo>>,
    /// The changes that its events have led to.
    log: Vec<Change>,
}

impl History {
    const OPERATOR: SessionId = SessionId(99);

    /// Worker `n` has session `n`.
    fn new(meta: MetaState, term: Term, held: BTreeMap<u64, Vec<Memo>>, up: &[u64]) -> History {
        let mut history =
            History { leader: leading(term, meta), up: BTreeSet::new(), held, log: Vec::new() };
        history.happen(Event::Opened(Self::OPERATOR, hello("root", "desk", None), Role::Operator));
        up.iter().for_each(|worker| history.join(*worker));
        history
    }

    fn join(&mut self, worker: u64) {
        let (name, memos) = (worker.to_string(), self.held.entry(worker).or_default().clone());
        let inventory = Inventory { epochs: vec![0], memos, ..Inventory::default() };
        while self.up.insert(worker) {
            let hello = hello(&name, &name, Some(inventory.clone()));
            self.happen(Event::Opened(SessionId(worker), hello, Role::Worker));
        }
    }

    fn leave(&mut self, worker: u64) {
        self.up.remove(&worker);
        self.happen(Event::Closed(SessionId(worker)));
    }

    /// Returns whether a request has succeeded.
    fn happen(&mut self, event: Event) -> bool {
        let (mut events, mut is_done) = (vec![Event::Tick, Event::Tick, event], false);
        while let Some(event) = events.pop() {
            self.leader.handle(Time(0), event);
            while let Some(command) = self.leader.poll() {
                match command {
                    Command::Propose(change) => {
                        self.log.push(change.clone());
                        self.leader.handle(Time(0), Event::Applied(change))
                    }
                    Command::Send(SessionId(worker), FromLeader::Memos(more)) => {
                        self.held.entry(worker).or_default().extend_from_slice(&more)
                    }
                    Command::Send(worker, FromLeader::StoreMemos(round)) => {
                        events.push(Event::Received(worker, ToLeader::MemosStored(round)))
                    }
                    Command::Send(_, FromLeader::Reply(_, reply)) => is_done |= reply.is_ok(),
                    Command::Close(SessionId(worker)) => _ = self.up.remove(&worker),
                    _ => {}
                }
            }
        }
        is_done
    }

    fn serves(&mut self, request: Request) -> bool {
        self.happen(Event::Received(Self::OPERATOR, ToLeader::Request(1, request)))
    }

    fn serves_after_the_wait(&mut self) -> bool {
        let (leader, analyst, mut now) = (&mut self.leader, SessionId(98), Time(0));
        for _ in 0..6 {
            now = now + Duration::from_secs(1);
            for &worker in &self.up {
                let heartbeat = ToLeader::Heartbeat { clock: now, free_bytes: 0 };
                happen(leader, now, Event::Received(SessionId(worker), heartbeat));
            }
            happen(leader, now, Event::Tick);
        }
        happen(leader, now, Event::Opened(analyst, hello("eve", "desk", None), Role::Client));
        let asks = Event::Received(analyst, ToLeader::Request(1, Request::Datasets));
        let is_answer = |command| matches!(command, Command::Send(_, FromLeader::Reply(_, Ok(_))));
        happen(leader, now, asks).into_iter().any(is_answer)
    }

    fn confirms_a_revocation(&mut self) -> bool {
        let eve = Credential { serial: Serial(1), role: Role::Client, name: "eve".into() };
        assert!(self.serves(Request::Revoke(vec![eve], None)));
        self.serves(Request::StoreMemos)
    }

    fn knows_of_it(&self, worker: &u64) -> bool {
        self.held[worker].iter().any(|memo| matches!(memo.fact, Fact::Withdrawn(_)))
    }
}

fn settled_roster(workers: u64) -> MetaState {
    let names = Vec::from_iter((0..workers).map(|worker| worker.to_string()));
    let mut meta = roster(&Vec::from_iter(names.iter().map(String::as_str)));
    meta.apply(&Change::RosterStored(workers));
    meta
}

#[test]
fn a_revocation_outlasts_a_rollback_that_also_loses_changes_of_the_roster() {
    let (mut confirmed, mut served) = (0, 0);
    for seed in 0..1000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let founders = Vec::from_iter(0..rng.random_range(1..=4));
        let old = settled_roster(founders.len() as u64);
        let mut lost = History::new(old.clone(), 1, BTreeMap::new(), &founders);
        let mut steps = vec![("found", founders.len() as u64)];
        for _ in 0..rng.random_range(0..12) {
            let worker = rng.random_range(0..5);
            let step = ["leave", "leave", "drain", "drain", "undrain"][rng.random_range(0..5)];
            let step = if lost.up.contains(&worker) { step } else { "join" };
            match (step, Setting::Drain(worker.to_string(), step == "drain")) {
                ("join", _) => lost.join(worker),
                ("leave", _) => lost.leave(worker),
                (_, drain) => assert!(lost.serves(Request::Configure(drain))),
            }
            steps.push((step, worker));
        }
        if !lost.confirms_a_revocation() {
            continue;
        }
        confirmed += 1;
        for subset in 1..32 {
            let back = lost.held.keys().copied().filter(|worker| subset >> worker & 1 == 1);
            let back = Vec::from_iter(back);
            let mut new = History::new(restarted(old.clone(), 2), 2, lost.held.clone(), &back);
            if new.serves_after_the_wait() {
                served += 1;
                assert!(
                    back.iter().any(|worker| lost.knows_of_it(worker)),
                    "{back:?} are back after {steps:?}"
                );
            }
        }
    }
    assert!(confirmed > 100 && served > 1000, "{confirmed} {served}");
}

#[test]
fn a_revocation_does_not_wait_for_the_first_worker_once_that_has_heard_of_the_others() {
    for has_heard in [false, true] {
        let mut history = History::new(settled_roster(1), 1, BTreeMap::new(), &[0]);
        if !has_heard {
            history.leave(0);
        }
        [1, 2].into_iter().for_each(|worker| history.join(worker));
        history.leave(0);
        assert_eq!(history.confirms_a_revocation(), has_heard);
        history.serves(Request::Configure(Setting::Drain("0".into(), true)));
        assert!(history.confirms_a_revocation());
    }
}

impl History {
    fn leave_until_gone(&mut self, worker: u64) {
        self.leave(worker);
        let gone = Change::WorkersGone(vec![worker.to_string()]);
        self.log.push(gone.clone());
        self.happen(Event::Applied(gone));
    }

    fn drain(&mut self, workers: &[u64], is_draining: bool) {
        for worker in workers {
            let drain = Setting::Drain(worker.to_string(), is_draining);
            assert!(self.serves(Request::Configure(drain)));
        }
    }
}

#[test]
fn workers_that_left_long_ago_hold_up_no_revocation_after_all_others_were_drained() {
    let mut meta = drained(settled_roster(4), &["0", "1"]);
    meta.apply(&Change::WorkersGone(vec!["0".into(), "1".into()]));
    meta.apply(&Change::RosterStored(2));
    let mut history = History::new(meta, 1, BTreeMap::new(), &[2, 3]);
    for is_draining in [true, false] {
        history.drain(&[2, 3], is_draining);
    }
    assert!(history.confirms_a_revocation());
    history.drain(&[2, 3], true);
    assert!(history.confirms_a_revocation());
}

/// The workers 0 and 1 have been drained and switched off. The others are drained, and some are undrained again.
#[test]
fn retired_workers_end_no_wait_after_a_rollback_to_or_beyond_a_time_when_all_were_drained() {
    let mut before = drained(settled_roster(5), &["0", "1"]);
    before.apply(&Change::WorkersGone(vec!["0".into(), "1".into()]));
    before.apply(&Change::RosterStored(2));
    let during = drained(before.clone(), &["2", "3", "4"]);
    let retired = BTreeMap::from([0, 1].map(|worker| (worker, before.memos.missing_from(&[]))));
    for old in [before, during] {
        for undrained in [&[][..], &[4], &[3, 4]] {
            let mut lost = History::new(old.clone(), 1, retired.clone(), &[2, 3, 4]);
            lost.drain(&[2, 3, 4], true);
            lost.leave(2);
            lost.drain(undrained, false);
            if undrained == [4] {
                lost.leave(3);
            }
            assert!(lost.confirms_a_revocation());
            for subset in 1..32 {
                let back = Vec::from_iter((0..5).filter(|worker| subset >> worker & 1 == 1));
                let mut new = History::new(restarted(old.clone(), 2), 2, lost.held.clone(), &back);
                let is_served = new.serves_after_the_wait();
                let is_known = back.iter().any(|worker| lost.knows_of_it(worker));
                assert!(is_known || !is_served, "{back:?} are back, {undrained:?} were undrained");
                assert!(is_served || !back.ends_with(&[2, 3, 4]), "{back:?}, {undrained:?}");
            }
        }
    }
}

#[test]
fn a_revocation_outlasts_a_rollback_to_any_of_the_rosters_before_it() {
    let (mut retiring, mut served) = (0, 0);
    for seed in 0..3000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let workers = Vec::from_iter(0..rng.random_range(2..=4));
        let mut state = settled_roster(workers.len() as u64);
        let mut lost = History::new(state.clone(), 1, BTreeMap::new(), &workers);
        let (mut steps, mut states) = (Vec::new(), vec![state.clone()]);
        for _ in 0..rng.random_range(4..16) {
            let worker = rng.random_range(0..workers.len() as u64);
            let step = ["leave", "drain", "drain", "drain", "undrain"][rng.random_range(0..5)];
            let step = match lost.up.contains(&worker) {
                true => step,
                false if rng.random() => "join",
                false => continue,
            };
            match step {
                "join" => lost.join(worker),
                "leave" => lost.leave_until_gone(worker),
                _ => lost.drain(&[worker], step == "drain"),
            }
            steps.push((step, worker));
            lost.log.drain(..).for_each(|change| state.apply(&change));
            states.push(state.clone());
        }
        if !lost.confirms_a_revocation() {
            continue;
        }
        let is_retired = |worker: &u64| state.memos.has(&Fact::Retired(worker.to_string()));
        retiring += u32::from(workers.iter().any(is_retired));
        let kept = rng.random_range(0..states.len());
        for subset in 1..1 << workers.len() {
            let back = workers.iter().copied().filter(|worker| subset >> worker & 1 == 1);
            let (back, old) = (Vec::from_iter(back), restarted(states[kept].clone(), 2));
            if History::new(old, 2, lost.held.clone(), &back).serves_after_the_wait() {
                served += 1;
                assert!(
                    back.iter().any(|worker| lost.knows_of_it(worker)),
                    "{back:?} of {workers:?} are back, and the log has {kept} of {steps:?}"
                );
            }
        }
    }
    assert!(retiring > 20 && served > 1000, "{retiring} {served}");
}

/// This is expected to fail: see the assumptions about rights.
#[test]
#[should_panic = "the revocation is undone"]
fn a_revocation_outlasts_a_rollback_after_which_only_workers_return_that_were_given_up() {
    let old = settled_roster(2);
    let mut lost = History::new(old.clone(), 1, BTreeMap::new(), &[0, 1]);
    lost.leave(0);
    lost.drain(&[0], true);
    assert!(lost.confirms_a_revocation());
    let mut new = History::new(restarted(old, 2), 2, lost.held.clone(), &[0]);
    assert!(lost.knows_of_it(&0) || !new.serves_after_the_wait(), "the revocation is undone");
}

#[test]
fn a_worker_that_joins_again_is_asked_about_its_adopted_copies_at_once() {
    let copies = vec![("w".into(), PlainFile::default())];
    let hash = Some(ContentHash::default());
    let files = vec![DataFile::new("a".into(), 9, hash, Location::Adopted(copies))];
    let dataset = Dataset { name: "reads".into(), files, copies: Copies::Default }.into();
    let (mut meta, (owner, token, absences)) = (MetaState::default(), Default::default());
    meta.apply(&Change::Found(1));
    meta.apply(&Change::Add { dataset, owner, token, absences });
    let (settings, policies, seed, mut now) = Default::default();
    let init = LeaderInit { term: 2, meta, settings, policies, seed, now, unix_ms: 0 };
    let leader = &mut Leader::new(init);
    for worker in [0, 1].map(SessionId) {
        let joins =
            Event::Opened(worker, hello("w", "w", Some(Inventory::default())), Role::Worker);
        let mut commands = happen(leader, now, joins);
        for _ in 0..4 {
            now = now + Duration::from_millis(250);
            commands.extend(happen(leader, now, Event::Tick));
        }
        let asked = commands.into_iter().find_map(|command| match command {
            Command::Send(_, FromLeader::Examine(asked)) => Some(asked.number),
            _ => None,
        });
        let findings = vec![Finding::Soundness(CopyState::Unchanged)];
        let answer = ToLeader::Examined(asked.expect("an old answer counts on"), findings);
        happen(leader, now, Event::Received(worker, answer));
        happen(leader, now, Event::Closed(worker));
    }
}

#[test]
fn an_operator_whose_revocation_may_be_lost_cannot_end_the_wait() {
    let meta = restarted(roster(&["0", "1", "2"]), 2);
    let issued_now = format!("{RECOVERY_OPERATOR}{:x}", meta.id_offset);
    let (policies, seed, now, up, held) = Default::default();
    let settings = Settings { has_credentials: true, ..Settings::default() };
    let init = LeaderInit { term: 2, meta, settings, policies, seed, now, unix_ms: 0 };
    let mut history = History { leader: Leader::new(init), up, held, log: Vec::new() };
    history.join(0);
    assert!(!history.serves_after_the_wait());
    let (leader, now) = (&mut history.leader, now + Duration::from_secs(6));
    for (name, is_shared) in [("eve", false), (&issued_now, true), (&issued_now, false)] {
        assert!(!is_served(leader, now, Role::Operator, Request::Datasets));
        let session = History::OPERATOR;
        happen(leader, now, Event::Opened(session, hello(name, "desk", None), Role::Operator));
        if is_shared {
            happen(leader, now, Event::SharesCredential(session));
        }
        for absent in ["1", "2"] {
            let drain = Request::Configure(Setting::Drain(absent.into(), true));
            happen(leader, now, Event::Received(session, ToLeader::Request(1, drain)));
        }
        happen(leader, now, Event::Closed(session));
    }
    assert!(is_served(leader, now, Role::Operator, Request::Datasets));
}
