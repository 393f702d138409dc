//! An analyst whose messages are slow to decode, so that the silence of all others is excused.

use super::{Scenario, WORKER};
use sluice_coordinator::{Command, Event};
use std::time::Duration;

#[test]
fn a_dead_worker_is_missed_even_if_messages_are_decoded_without_a_break() {
    let (mut scenario, second) = (Scenario::new(), Duration::from_secs(1));
    scenario.join(WORKER, "w:1", Vec::new());
    let missed_s = (1..100).find(|_| {
        scenario.now = scenario.now + second;
        scenario.leader.excuse_silence(scenario.now, second);
        scenario.happen(Event::Tick).iter().any(|it| matches!(it, Command::Close(WORKER)))
    });
    assert_eq!(missed_s, Some(16));
}
