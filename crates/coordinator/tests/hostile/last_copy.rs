//! A blob whose last copy came by a transfer that the leader had given up.

use super::privacy::{GENOME, scenario};
use super::{Scenario, WORKER, hello, inventory};
use sluice_coordinator::{Command, Event, SessionId};
use sluice_protocol::*;
use std::time::Duration;

const KEEPER: SessionId = SessionId(2);

#[test]
fn an_unconfirmed_copy_is_used_once_no_other_is_left_unless_it_is_known_to_be_gone() {
    assert!(is_copied_after(|_| {}));
    assert!(!is_copied_after(
        |it| _ = it.happen(Event::Received(KEEPER, ToLeader::LostBlob(GENOME)))
    ));
    assert!(!is_copied_after(|scenario| {
        scenario.now = scenario.now + Duration::from_millis(1);
        scenario.happen(Event::Closed(KEEPER));
        joins_empty(scenario);
    }));
}

fn joins_empty(scenario: &mut Scenario) {
    scenario.happen(Event::Opened(KEEPER, hello("k", "k", Some(inventory("k:1"))), Role::Worker));
}

/// Whether the worker that kept a copy is asked for it when the only holder has lost its own.
fn is_copied_after(meanwhile: impl FnOnce(&mut Scenario)) -> bool {
    let mut scenario = scenario();
    joins_empty(&mut scenario);
    scenario.happen(Event::Received(KEEPER, ToLeader::Kept(GENOME)));
    meanwhile(&mut scenario);
    scenario.happen(Event::Received(WORKER, ToLeader::LostBlob(GENOME)));

    let is_asked_to_send = |command: &Command| {
        matches!(command, Command::Send(KEEPER, FromLeader::Transfer(TransferOrder::Prepare(it)))
            if it.end == End::Sender && matches!(it.items[..], [Item::Blob { blob: GENOME, .. }]))
    };
    (0..60).any(|_| {
        scenario.now = scenario.now + Duration::from_millis(500);
        let heartbeat = ToLeader::Heartbeat { clock: scenario.now, free_bytes: 1 << 40 };
        let events = [WORKER, KEEPER].map(|it| Event::Received(it, heartbeat.clone()));
        let events = events.into_iter().chain([Event::Quorum(scenario.now), Event::Tick]);
        events.flat_map(|event| scenario.happen(event)).any(|it| is_asked_to_send(&it))
    })
}
