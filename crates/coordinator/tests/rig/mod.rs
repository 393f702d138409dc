//! A whole leader whose proposals are committed at once.

use sluice_coordinator::{Change, Command, Event, Leader, LeaderInit, MetaState, Settings};
use sluice_protocol::{Hello, Inventory, Time};

pub fn leader(settings: Settings) -> Leader {
    let (mut meta, policies) = (MetaState::default(), Default::default());
    meta.apply(&Change::Found(1));
    let (seed, now) = ([0; 32], Time(0));
    Leader::new(LeaderInit { term: 1, meta, settings, policies, seed, now, unix_ms: 0 })
}

/// Gives the leader an event, commits what it proposes, and returns its other commands.
pub fn happen(leader: &mut Leader, now: Time, event: Event) -> Vec<Command> {
    leader.handle(now, event);
    let mut commands = Vec::new();
    while let Some(command) = leader.poll() {
        match command {
            Command::Propose(change) => leader.handle(now, Event::Applied(change)),
            other => commands.push(other),
        }
    }
    commands
}

pub fn hello(name: &str, machine: &str, worker: Option<Inventory>) -> Hello {
    Hello { name: name.into(), machine: machine.into(), cluster: None, clock: Time(0), worker }
}
