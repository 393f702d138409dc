//! So many workers come or go at once that the leader deals with them in batches.

mod rig;

use sluice_coordinator::{Command, Event, Leader, SessionId, Settings};
use sluice_protocol::{FromLeader, Inventory, Role, SESSION_TIMEOUT, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const WORKERS: usize = 300;

/// A leader that the workers have joined, one each millisecond, and its commands so far.
fn joined() -> (Leader, Vec<Command>) {
    let (mut leader, mut commands) = (rig::leader(Settings::default()), Vec::new());
    for number in 0..WORKERS as u64 {
        let name = format!("w{number}");
        let hello = rig::hello(&name, &name, Some(Inventory::default()));
        let opened = Event::Opened(SessionId(number), hello, Role::Worker);
        commands.extend(rig::happen(&mut leader, Time(1000 * number), opened));
    }
    (leader, commands)
}

#[test]
fn every_worker_hears_of_every_other_in_a_few_messages() {
    let (mut leader, mut commands) = joined();
    commands.extend(rig::happen(&mut leader, Time(0) + Duration::from_secs(1), Event::Tick));
    let (mut held, mut messages) = (BTreeMap::<_, BTreeSet<_>>::new(), 0);
    for command in commands {
        if let Command::Send(worker, FromLeader::Memos(memos)) = command {
            held.entry(worker).or_default().extend(memos.iter().map(|memo| memo.id));
            messages += 1;
        }
    }
    assert_eq!(Vec::from_iter(held.values().map(BTreeSet::len)), [WORKERS; WORKERS]);
    assert!(messages < 15 * WORKERS, "{messages}");
}

#[test]
fn workers_that_fall_silent_together_are_given_up_over_several_ticks() {
    let (mut leader, _) = joined();
    let closed = [(); 4].map(|()| {
        let commands = rig::happen(&mut leader, Time(0) + 2 * SESSION_TIMEOUT, Event::Tick);
        commands.iter().filter(|command| matches!(command, Command::Close(_))).count()
    });
    assert_eq!(closed, [128, 128, 44, 0]);
}
