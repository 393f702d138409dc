//! Whom a restored leader serves before the workers have told it which rights were withdrawn.

#[allow(dead_code, reason = "its leader is not a restored one")]
mod rig;

use rig::{happen, hello};
use sluice_coordinator::{Change, Command, Event, Leader, LeaderInit, MetaState, SessionId};
use sluice_protocol::*;
use std::time::Duration;

fn restored() -> Leader {
    let (mut backup, mut meta) = (MetaState::default(), MetaState::default());
    [Change::Found(1), Change::RegisterWorker("w".into())].iter().for_each(|it| backup.apply(it));
    while let Some(change) = meta.next_step_to_serve(1, 1, Some(&backup), &mut rand::rng()) {
        meta.apply(&change);
    }
    let (settings, policies, seed) = Default::default();
    Leader::new(LeaderInit { term: 1, meta, settings, policies, seed, now: Time(0), unix_ms: 0 })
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
fn an_operator_waits_only_for_workers_that_run_and_an_analyst_until_there_is_one() {
    let (leader, later) = (&mut restored(), Time(0) + Duration::from_secs(60));
    assert!(is_served(leader, Time(0), Role::Operator, Request::Cluster));
    assert!(!is_served(leader, Time(0), Role::Operator, Request::Datasets));
    assert!(is_served(leader, later, Role::Operator, Request::Datasets));
    assert!(!is_served(leader, later, Role::Client, Request::Datasets));

    let worker = hello("w", "w", Some(Inventory::default()));
    happen(leader, later, Event::Opened(SessionId(0), worker, Role::Worker));
    assert!(is_served(leader, later, Role::Client, Request::Datasets));
}
