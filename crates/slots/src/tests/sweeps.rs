//! When segments go in sweeps, and when a sweep's slot is free again.

use super::*;
use crate::tuning::{MAX_TURNS, SILENT_SENDER_HOLD};
use sluice_protocol::{MapOutputId, TurnEnd};

const RECEIVER: u32 = 5000;
const STORED: TurnEnd = TurnEnd::Stored(100);
const TICK: Duration = Duration::from_millis(50);

struct Eager;

impl Admission for Eager {
    fn limits(&self, slots: u32) -> Limits {
        Limits { sweeping: Sweeping::Always, ..Slotted.limits(slots) }
    }

    fn ceiling(&self, slots: u32, _counts: TransferCounts) -> usize {
        slots as usize
    }
}

impl Scenario {
    /// One slot, which a sweep of so many senders has just been given.
    fn sweeping(senders: u32) -> Scenario {
        let mut scenario = Scenario::just_elected(1);
        scenario.table = SlotTable::new(Box::new(Eager), Topology::new(1, RATE), 0, Time(0));
        scenario.table.open(Flow::Job(JobId(1)), "ann", 0);
        scenario.table.open(Flow::Job(JobId(2)), "bo", 0);
        scenario.pass(Duration::from_secs(3));
        // A receiver's first transfer shows that it is sound.
        scenario.want_segment(0, 100);
        scenario.settle();
        scenario.receiver_says(0, TransferEvent::Drained);
        scenario.receiver_says(0, TransferEvent::Stored);
        scenario.granted.clear();
        scenario.outcomes.clear();
        (0..senders).for_each(|sender| scenario.want_segment(sender, 100));
        scenario.settle();
        assert_eq!((scenario.sweeps.len(), scenario.granted.len()), (1, 0));
        scenario
    }

    fn want_segment(&mut self, sender: u32, bytes: u64) {
        let [from, to] =
            [sender, RECEIVER].map(|node| Endpoint { node: NodeId(node), port: Port(node) });
        let route = Route { flow: Flow::Job(JobId(1)), purpose: Purpose::Shuffle, from, to };
        let map_output = MapOutputId(sender.into());
        self.table.want(route, Item::Segment { job: JobId(1), map_output, partition: 0, bytes });
    }

    /// The receiver of the latest sweep says how each sender's turn has ended.
    fn report(&mut self, end_of: impl Fn(u32) -> TurnEnd) {
        let (id, route, senders) = self.sweeps.last().unwrap().clone();
        let ends = senders.iter().map(|sender| end_of(sender.0)).collect();
        self.table.handle_event(self.now, route.to.node, id, TransferEvent::Swept(ends));
        self.settle();
    }

    /// How long another user's transfer waits for the slot, while these nodes have been silent from the start.
    fn wait_for_the_slot(&mut self, silent: &[u32]) -> Duration {
        let began = self.now;
        self.want(2, 800, 801);
        while self.granted.is_empty() {
            let now = self.now + TICK;
            let last_heard =
                |node: NodeId| Some(if silent.contains(&node.0) { began } else { now });
            self.table.note_silence(now, last_heard);
            self.pass(TICK);
            assert!(self.now - began < Duration::from_secs(60), "the slot is held for ever");
        }
        self.now - began
    }
}

#[test]
fn a_shuffle_is_swept_only_if_it_is_large_and_the_leader_would_be_its_limit() {
    for (senders, bytes, is_swept) in [(2000, 100, true), (500, 100, false), (2000, 5000, false)] {
        let mut scenario = Scenario::with_slots(10);
        (0..senders).for_each(|sender| scenario.want_segment(sender, bytes));
        scenario.settle();
        scenario.pass(TICK);
        for nth in 0..20 {
            if nth < scenario.granted.len() {
                scenario.receiver_says(nth, TransferEvent::Drained);
            }
        }
        assert_eq!(!scenario.sweeps.is_empty(), is_swept, "{senders} senders of {bytes} bytes");
    }
}

#[test]
fn hundreds_of_segments_take_a_few_orders_and_one_slot() {
    let mut scenario = Scenario::sweeping(600);
    for sweeps in 1..=600_usize.div_ceil(MAX_TURNS) {
        assert_eq!((scenario.sweeps.len(), scenario.table.counts().busy), (sweeps, 1));
        scenario.report(|_| STORED);
    }
    assert_eq!((scenario.table.counts().busy, scenario.granted.len()), (0, 0));
    assert_eq!(scenario.outcomes, vec![Outcome::Stored; 600]);
}

#[test]
fn only_its_receiver_frees_a_sweeps_slot_and_only_with_a_whole_report() {
    let mut scenario = Scenario::sweeping(3);
    let id = scenario.sweeps[0].0;
    for (node, turns) in [(0, 3), (RECEIVER, 2), (RECEIVER, 0)] {
        let report = TransferEvent::Swept(vec![STORED; turns]);
        scenario.table.handle_event(scenario.now, NodeId(node), id, report);
    }
    assert_eq!(scenario.table.counts().busy, 1);
    scenario.report(|_| STORED);
    assert_eq!(scenario.wait_for_the_slot(&[]), Duration::ZERO);
}

#[test]
fn a_slot_is_kept_while_the_sender_of_a_broken_turn_or_any_of_an_unreported_sweep_may_send() {
    let LeaseTerms { length, margin, .. } = LeaseTerms::new(RATE);
    let (grace, hold) = (length + margin, length + margin + SILENT_SENDER_HOLD);
    for (is_reported, silent, expected) in [
        (true, &[][..], grace),
        (true, &[2, RECEIVER], grace),
        (true, &[1], hold),
        (false, &[RECEIVER], grace),
        (false, &[2], hold),
    ] {
        let mut scenario = Scenario::sweeping(3);
        if is_reported {
            scenario.report(|sender| if sender == 1 { TurnEnd::Broken } else { STORED });
        }
        let waited = scenario.wait_for_the_slot(silent);
        assert!((expected..expected + 4 * TICK).contains(&waited), "{silent:?}: {waited:?}");
    }
}

#[test]
fn a_sender_that_is_late_twice_or_fails_once_gets_a_transfer_of_its_own() {
    for (end, sweeps) in [(TurnEnd::Unanswered, 2), (TurnEnd::Failed, 1)] {
        let mut scenario = Scenario::sweeping(3);
        for _ in 0..sweeps {
            assert_eq!(scenario.granted, []);
            scenario.report(|sender| if sender == 1 { end } else { STORED });
            scenario.pass(TICK);
        }
        assert_eq!(scenario.sweeps.len(), sweeps);
        assert_eq!(Vec::from_iter(scenario.granted.iter().map(|it| it.1.from.node.0)), [1]);
    }
}

#[test]
fn a_receiver_that_always_gets_its_order_too_late_gets_transfers_of_their_own() {
    let mut scenario = Scenario::sweeping(3);
    for _ in 0..2 {
        scenario.report(|_| TurnEnd::Postponed);
        scenario.pass(TICK);
    }
    assert_eq!(scenario.sweeps.len(), 2);
    assert!(!scenario.granted.is_empty());
}

#[test]
fn the_turns_of_a_node_that_leaves_have_one_outcome_each() {
    let mut scenario = Scenario::sweeping(3);
    scenario.table.node_left(scenario.now, NodeId(1));
    scenario.report(|_| STORED);
    assert_eq!(scenario.outcomes, [Outcome::Gone, Outcome::Stored, Outcome::Stored]);

    let mut scenario = Scenario::sweeping(3);
    scenario.table.node_left(scenario.now, NodeId(RECEIVER));
    scenario.report(|_| STORED);
    assert!(scenario.wait_for_the_slot(&[]) > LeaseTerms::new(RATE).length);
    assert_eq!(scenario.outcomes, vec![Outcome::Gone; 3]);
}

#[test]
fn another_process_on_a_senders_machine_waits_until_the_sweep_is_over() {
    let mut scenario = Scenario::sweeping(3);
    scenario.table.reshape(scenario.now, |topology| *topology = Topology::new(3, RATE));
    // This node is on the machine of worker 1.
    scenario.want(2, CLIENT - 1000 + 1, 801);
    scenario.want(2, 2, 802);
    scenario.pass(4 * TICK);
    assert_eq!(Vec::from_iter(scenario.granted.iter().map(|it| it.1.from.node.0)), [2]);
    scenario.report(|_| STORED);
    scenario.pass(TICK);
    assert_eq!(scenario.granted[1].1.from.port, Port(1));
}

#[test]
fn long_sweeps_tell_what_a_transfer_costs_its_slot() {
    let mut scenario = Scenario::sweeping(2 * MAX_TURNS as u32);
    for _ in 0..2 {
        assert_eq!(scenario.table.transfer_overhead(), None);
        scenario.pass(Duration::from_millis(500));
        scenario.report(|_| STORED);
    }
    let expected_s = 0.5 / MAX_TURNS as f64 - 100.0 / RATE as f64;
    let overhead_s = scenario.table.transfer_overhead().unwrap().as_secs_f64();
    assert!((overhead_s - expected_s).abs() < 1e-5, "{overhead_s} s");
}
