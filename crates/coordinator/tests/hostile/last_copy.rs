//! A blob whose last copy came by a transfer that the leader had given up.

use super::privacy::{GENOME, scenario};
use super::{WORKER, hello, inventory};
use sluice_coordinator::{Command, Event, SessionId};
use sluice_protocol::*;
use std::time::Duration;

#[test]
fn an_unconfirmed_copy_is_used_once_no_other_is_left() {
    const KEEPER: SessionId = SessionId(2);
    let mut scenario = scenario();
    scenario.happen(Event::Opened(KEEPER, hello("k", "k", Some(inventory("k:1"))), Role::Worker));
    scenario.happen(Event::Received(KEEPER, ToLeader::Kept(GENOME)));
    scenario.happen(Event::Received(WORKER, ToLeader::LostBlob(GENOME)));

    let is_asked_to_send = |command: &Command| {
        matches!(command, Command::Send(KEEPER, FromLeader::Transfer(TransferOrder::Prepare(it)))
            if it.end == End::Sender && matches!(it.items[..], [Item::Blob { blob: GENOME, .. }]))
    };
    let is_copied = (0..60).any(|_| {
        scenario.now = scenario.now + Duration::from_millis(500);
        let heartbeat = ToLeader::Heartbeat { clock: scenario.now, free_bytes: 1 << 40 };
        let events = [WORKER, KEEPER].map(|it| Event::Received(it, heartbeat.clone()));
        let events = events.into_iter().chain([Event::Quorum(scenario.now), Event::Tick]);
        events.flat_map(|event| scenario.happen(event)).any(|it| is_asked_to_send(&it))
    });
    assert!(is_copied);
}
