//! Look-ups beside holders that are stuck, slow or behind with their work.

use super::privacy::{OPERATOR, PART, export, scenario};
use super::{CLIENT as ADA, Scenario, WORKER, hello, inventory};
use sluice_coordinator::{Command, Event, SessionId};
use sluice_protocol::*;
use std::sync::Arc;
use std::time::Duration;

const OTHER: SessionId = SessionId(2);

/// Two workers hold the one part of Ada's output.
fn two_holders() -> Scenario {
    let mut scenario = scenario();
    let inventory = Inventory { blobs: vec![PART], ..inventory("o:1") };
    scenario.happen(Event::Opened(OTHER, hello("o", "n", Some(inventory)), Role::Worker));
    scenario
}

fn request(step: ExportStep, look_up: Option<Reach>) -> Request {
    let mut export = export(None, vec![step]);
    Arc::make_mut(&mut export.setup).look_up = look_up;
    Request::Export(export)
}

fn orders(commands: Vec<Command>) -> Vec<(SessionId, ExportOrder)> {
    let order = |command| match command {
        Command::Send(to, FromLeader::Export(order)) => Some((to, *order)),
        _ => None,
    };
    commands.into_iter().filter_map(order).collect()
}

impl Scenario {
    /// The holder that is asked to select, and its order.
    fn select(&mut self, client: SessionId, look_up: Option<Reach>) -> (SessionId, ExportOrder) {
        self.asked += 1;
        let request = ToLeader::Request(self.asked, request(ExportStep::Select, look_up));
        let [order] = orders(self.happen(Event::Received(client, request))).try_into().unwrap();
        order
    }

    /// Lets a tenth of a second pass, in which everybody is heard from. Returns the new orders.
    fn pass_a_moment(&mut self) -> Vec<(SessionId, ExportOrder)> {
        self.now = self.now + Duration::from_millis(100);
        for session in [ADA, OPERATOR, WORKER, OTHER] {
            let heartbeat = ToLeader::Heartbeat { clock: self.now, free_bytes: 1 << 40 };
            self.happen(Event::Received(session, heartbeat));
        }
        orders(self.happen(Event::Tick))
    }

    /// What the client is told of an answer of so many bytes.
    fn answer(
        &mut self,
        (worker, order): &(SessionId, ExportOrder),
        bytes: u32,
    ) -> Option<Exported> {
        let answer = Ok(Exported::Answer(vec![7; bytes as usize]));
        let commands =
            self.happen(Event::Received(*worker, ToLeader::Exported(order.number, answer)));
        commands.into_iter().find_map(|command| match command {
            Command::Send(_, FromLeader::Exported(_, result)) => result.ok(),
            _ => None,
        })
    }
}

#[test]
fn only_the_answer_to_a_look_up_may_go_without_a_slot_and_only_if_it_fits_its_room() {
    let mut scenario = two_holders();
    assert_eq!(scenario.select(ADA, None).1.answer_room, 0);
    let asked = scenario.select(ADA, Some(Reach::Rows));
    assert_eq!(asked.1.answer_room, Export::MAX_ANSWER_BYTES);
    assert_eq!(scenario.answer(&asked, 3), Some(Exported::Answer(vec![7; 3])));
    let asked = scenario.select(ADA, Some(Reach::Rows));
    assert_eq!(scenario.answer(&asked, asked.1.answer_room + 1), None);
}

#[test]
fn a_step_is_repeated_once_it_stops_advancing_and_then_everybody_goes_round_its_holder() {
    let mut scenario = two_holders();
    let (first, order) = scenario.select(ADA, Some(Reach::Rows));
    for _ in 0..600 {
        assert_eq!(scenario.pass_a_moment(), []);
        scenario.happen(Event::Received(first, ToLeader::StepAdvanced(order.number)));
    }
    let later = Vec::from_iter((0..3).flat_map(|_| scenario.pass_a_moment()));
    let [hedge] = &later[..] else { panic!("{later:?}") };
    assert!(hedge.0 != first && scenario.answer(hedge, 1).is_some());

    for number in 100..120 {
        let client = SessionId(number);
        let hello = hello("root", &format!("desk-{number}"), None);
        scenario.happen(Event::Opened(client, hello, Role::Operator));
        assert_eq!(scenario.select(client, Some(Reach::Rows)).0, hedge.0);
    }
}

/// Otherwise two holders whose disks stall at the same point of a step would stop each other for ever.
#[test]
fn a_step_that_has_advanced_is_not_stopped_by_one_that_began_later() {
    let mut scenario = two_holders();
    let first = scenario.select(ADA, Some(Reach::Rows));
    scenario.pass_a_moment();
    scenario.happen(Event::Received(first.0, ToLeader::StepAdvanced(first.1.number)));
    let later = Vec::from_iter((0..4).flat_map(|_| scenario.pass_a_moment()));
    let [(other, hedge)] = &later[..] else { panic!("{later:?}") };
    scenario.happen(Event::Received(*other, ToLeader::StepAdvanced(hedge.number)));
    assert_eq!(scenario.answer(&first, 3), Some(Exported::Answer(vec![7; 3])));
}

#[test]
fn a_small_answer_that_gets_no_slot_is_asked_for_once_more_with_room() {
    let mut scenario = two_holders();
    let mut asked = vec![scenario.select(ADA, Some(Reach::Rows))];
    let mut holders = Vec::new();
    for _ in 0..25 {
        for (worker, order) in asked {
            assert!(order.answer_room >= 100);
            holders.push(worker);
            let selection = (BlobId(order.number), 100, ContentHash::default());
            let report = ToLeader::Exported(order.number, Ok(Exported::Selected(Some(selection))));
            scenario.happen(Event::Received(worker, report));
        }
        asked = scenario.pass_a_moment();
    }
    holders.sort();
    assert_eq!(holders, [WORKER, WORKER, OTHER, OTHER]);
}

#[test]
fn an_overload_refuses_at_once_only_those_whose_earlier_questions_are_waiting() {
    let mut scenario = two_holders();
    let question = || request(ExportStep::PlanSelection(Selection::default()), Some(Reach::Rows));
    for _ in 0..40 {
        assert_eq!(scenario.ask(OPERATOR, question()), None);
    }
    (0..15).for_each(|_| drop(scenario.pass_a_moment()));
    let refusal = scenario.ask(OPERATOR, question()).unwrap().unwrap_err();
    assert_eq!((refusal.code, refusal.retry_after), (RefusalCode::Overloaded, None));
    assert_eq!(scenario.ask(ADA, question()), None);
}
