//! Two machines that were given one worker name. Only one is let in, but both have files.

use super::{CLIENT, Scenario, WORKER, hello, inventory};
use sluice_coordinator::{Event, SessionId, Settings};
use sluice_protocol::*;
use std::time::Duration;

#[test]
fn an_adoption_misses_a_worker_that_is_refused_for_its_name() {
    let mut scenario = Scenario::with(Settings { expect_workers: 1, ..Settings::default() });
    let adopt = |scenario: &mut Scenario| {
        let (name, token, folder) = ("reads".into(), String::new(), "/reads".into());
        let options = AdoptOptions::default();
        scenario.ask(CLIENT, Request::Adopt { name, token, folder, options, edit: None })
    };
    let call_as = |scenario: &mut Scenario, name| {
        let hello = hello(name, "twin", Some(inventory("twin:1")));
        scenario.happen(Event::Opened(SessionId(2), hello, Role::Worker));
    };
    scenario.now = scenario.now + Duration::from_secs(60);
    scenario.join(WORKER, "w:1", Vec::new());
    call_as(&mut scenario, "w");
    let refusal = adopt(&mut scenario).expect("it went ahead").unwrap_err();
    assert!(refusal.reason.contains("(another w on twin)"), "{refusal:?}");
    call_as(&mut scenario, "renamed");
    assert_eq!(adopt(&mut scenario), None);
}
