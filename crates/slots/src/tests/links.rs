//! Admission by weight: slow ports, and racks with uplinks.

use super::{RATE, Scenario};
use crate::{Link, NodeId, Port, Statement};
use sluice_protocol::{End, TransferEvent, TransferId, Uplinks};
use std::time::Duration;

const RACKS: [&str; 3] = ["a", "b", "c"];
const SLOW: u64 = RATE / 10;

impl Scenario {
    /// Sixty machines, of which those from `first_slow` on have slow ports. Each twenty are a rack.
    fn state(&mut self, first_slow: u32, uplink_slots: Option<u32>) {
        let ports = Vec::from_iter((0..60).map(|number| self.table.connect(&number.to_string())));
        let statements = ports.into_iter().map(|port| Statement {
            port,
            rack: Some(RACKS[port.0 as usize / 20]),
            rate: (port.0 >= first_slow).then_some(SLOW),
            is_in_service: true,
            is_logged: port != Port(19),
        });
        self.table.reshape(self.now, |topology| {
            topology
                .set_slots(topology.slots(), Uplinks { usual: uplink_slots, ..Uplinks::default() });
            topology.set_machines(statements);
        });
        self.settle();
    }

    fn stated(slots: u32, first_slow: u32, uplink_slots: Option<u32>) -> Scenario {
        let mut scenario = Scenario::with_slots(slots);
        scenario.state(first_slow, uplink_slots);
        scenario
    }

    fn want_all(&mut self, pairs: impl IntoIterator<Item = (u32, u32)>) {
        pairs.into_iter().for_each(|(from, to)| self.want(1, from, to));
    }

    fn pairs(&self) -> Vec<(u32, u32)> {
        self.granted.iter().map(|(_, route)| (route.from.port.0, route.to.port.0)).collect()
    }
}

#[test]
fn ten_slow_transfers_fill_a_slot_or_a_fast_port() {
    let into_many = Vec::from_iter((0..12).map(|pair| (20 + pair, pair)));
    let into_one = Vec::from_iter((20..32).map(|from| (from, 0)));
    let out_of_one = Vec::from_iter((20..32).map(|to| (0, to)));
    for (slots, pairs) in [(1, into_many), (9, into_one), (9, out_of_one)] {
        let mut scenario = Scenario::stated(slots, 20, None);
        scenario.want_all(pairs);
        assert_eq!(scenario.granted.len(), 10);
        scenario.receiver_says(0, TransferEvent::Drained);
        assert_eq!(scenario.granted.len(), 11);
    }
}

#[test]
fn a_heavy_transfer_is_passed_for_a_second_and_then_keeps_its_place() {
    let mut scenario = Scenario::stated(1, 20, None);
    scenario.want_all([(20, 0), (2, 3), (21, 1)]);
    scenario.pass(Duration::from_millis(1100));
    scenario.want(1, 22, 4);
    scenario.receiver_says(0, TransferEvent::Drained);
    assert_eq!(scenario.granted.len(), 2);
    scenario.receiver_says(1, TransferEvent::Drained);
    assert_eq!(scenario.pairs()[2..], [(2, 3)]);
}

#[test]
fn light_transfers_that_overlap_for_ever_do_not_starve_a_heavy_one_of_its_port() {
    let mut scenario = Scenario::stated(9, 20, None);
    scenario.want_all([(20, 0), (21, 0)]);
    scenario.want(2, 1, 0);
    for turn in 0..10 {
        scenario.want(1, 22 + turn, 0);
        scenario.pass(Duration::from_millis(400));
        scenario.receiver_says(turn as usize, TransferEvent::Drained);
    }
    assert!(scenario.pairs().contains(&(1, 0)), "{:?}", scenario.pairs());
}

#[test]
fn an_uplink_limits_each_direction_and_a_local_transfer_takes_no_trunk() {
    let mut scenario = Scenario::stated(3, 60, Some(1));
    scenario.want_all([(0, 20), (1, 40), (41, 21), (22, 2), (3, 4), (5, 6), (23, 24)]);
    assert_eq!(scenario.pairs(), [(0, 20), (22, 2), (3, 4), (5, 6), (23, 24)]);
    scenario.receiver_says(0, TransferEvent::Drained);
    assert_eq!(scenario.pairs()[5..], [(1, 40), (41, 21)]);
}

#[test]
fn reads_of_shared_storage_count_against_the_uplink_at_their_ports_rates() {
    let mut scenario = Scenario::stated(9, 20, Some(1));
    for worker in [0, 1, 20, 21] {
        let storage = scenario.table.connect_storage(Port(worker));
        scenario.want_for(sluice_protocol::Purpose::Storage, 1, storage.0, worker);
    }
    assert!(scenario.pairs().iter().map(|(_, to)| *to).eq([0, 20, 21]));
}

#[test]
fn racks_without_uplinks_share_the_core() {
    let mut scenario = Scenario::stated(1, 60, None);
    scenario.want_all([(0, 1), (2, 3)]);
    assert_eq!(scenario.pairs(), [(0, 1)]);
}

#[test]
fn a_chain_takes_only_transfers_of_its_own_weight_and_trunks() {
    let mut scenario = Scenario { item_bytes: RATE / 1000, ..Scenario::just_elected(1) };
    scenario.state(60, Some(1));
    scenario.want_all([(20, 0), (21, 0), (40, 0)]);
    while scenario.granted.is_empty() {
        scenario.pass(Duration::from_millis(50));
    }
    assert_eq!(scenario.pairs(), [(20, 0), (21, 0)]);
}

#[test]
fn a_broken_transfer_keeps_its_weight_on_its_uplink() {
    let mut scenario = Scenario::stated(9, 20, Some(1));
    scenario.want_all([(0, 20), (1, 2)]);
    scenario.table.node_left(scenario.now, NodeId(20));
    let up = Link::Up(scenario.table.topology().uplink_of(Port(0)).unwrap());
    // At the full rate it would be free after 2.2 s.
    scenario.pass(Duration::from_millis(2900));
    assert_eq!(scenario.table.load(up), SLOW);
    scenario.pass(Duration::from_millis(300));
    assert_eq!(scenario.table.load(up), 0);
}

#[test]
fn a_transfer_under_way_counts_by_what_is_stated_later() {
    let mut scenario = Scenario::stated(9, 60, None);
    scenario.want(1, 0, 20);
    scenario.state(60, Some(1));
    scenario.want(1, 1, 40);
    assert_eq!(scenario.pairs(), [(0, 20)]);

    let mut scenario = Scenario::stated(1, 20, None);
    scenario.want(1, 0, 20);
    scenario.state(21, None);
    scenario.want(1, 1, 21);
    assert_eq!(scenario.pairs(), [(0, 20)]);
    scenario.receiver_says(0, TransferEvent::Drained);
    scenario.await_grant_after(0);
}

#[test]
fn a_machine_gets_no_transfer_until_the_log_has_its_place() {
    let mut scenario = Scenario::stated(9, 60, None);
    scenario.want_all([(19, 0), (1, 19), (2, 3)]);
    assert_eq!(scenario.pairs(), [(2, 3)]);
}

#[test]
fn a_rack_that_is_lost_with_the_leader_idles_only_what_its_transfers_could_have_used() {
    let mut scenario = Scenario::just_elected(4);
    scenario.state(60, Some(1));
    let lost = Vec::from_iter((0..20).map(|number| (number.to_string(), Some(Port(number)))));
    scenario.table.await_workers(&lost);
    // The sender of the first is in the lost rack, and that of the second is back.
    for (port, id, end) in [(40, 1, End::Receiver), (41, 2, End::Sender), (20, 2, End::Receiver)] {
        scenario.table.note_unfinished(scenario.now, Port(port), &[(TransferId(id), end)]);
        scenario.pass(Duration::from_secs(1));
    }
    scenario.want_all([(22, 42), (43, 23)]);
    assert_eq!((scenario.pairs(), scenario.table.counts().busy), (vec![(43, 23)], 3));
    scenario.receiver_says(0, TransferEvent::Drained);
    scenario.pass(Duration::from_secs(15));
    assert_eq!(scenario.pairs()[1], (22, 42));
}

#[test]
fn transfers_that_take_two_uplinks_by_turns_do_not_starve_one_that_needs_both() {
    let mut scenario = Scenario::stated(9, 60, Some(1));
    // One flow keeps the way out of the first rack booked up, and the way into the second.
    scenario.want_all((0..10).flat_map(|pair| [(pair, 40 + pair), (50 + pair, 20 + pair)]));
    scenario.want(2, 15, 35);
    for turn in 0..14 {
        scenario.pass(Duration::from_millis(400));
        scenario.receiver_says(turn, TransferEvent::Drained);
    }
    assert!(scenario.pairs().contains(&(15, 35)), "{:?}", scenario.pairs());
}

#[test]
fn a_slot_that_is_held_for_a_silent_sender_counts_by_what_is_stated_later() {
    let mut scenario = Scenario::stated(9, 60, None);
    scenario.want(1, 0, 20);
    let last_heard = scenario.now;
    scenario.table.node_left(last_heard, NodeId(0));
    for _ in 0..100 {
        scenario.table.note_silence(scenario.now, |_| Some(last_heard));
        scenario.pass(Duration::from_millis(50));
    }
    scenario.state(60, Some(1));
    assert_eq!(scenario.table.counts().busy, 1);
    scenario.want(1, 1, 40);
    assert_eq!(scenario.pairs(), [(0, 20)], "a held slot does not count against a new uplink");
}

/// A known issue.
#[test]
#[should_panic = "a fast transfer waits for its flow's slow ones"]
fn a_heavy_transfer_does_not_wait_for_all_light_ones_of_its_own_flow() {
    let mut scenario = Scenario::stated(9, 20, None);
    scenario.want_all([(0, 20), (0, 21), (0, 1)]);
    scenario.pass(Duration::from_secs(5));
    assert_eq!(scenario.pairs()[..2], [(0, 20), (0, 21)]);
    assert!(scenario.pairs().contains(&(0, 1)), "a fast transfer waits for its flow's slow ones");
}
