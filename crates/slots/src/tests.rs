//! The slot table's guarantees, as short scenarios.

mod copies;
mod links;
mod repair_time;
mod sweeps;

use super::*;
use sluice_protocol::{BlobId, MAX_BLOBS_PER_TRANSFER, Ticket, TransferEvent};
use std::time::Duration;

const RATE: u64 = 1_000_000;
const CLIENT: u32 = NodeId::FIRST_CLIENT.0;

struct Scenario {
    table: SlotTable,
    now: Time,
    granted: Vec<(TransferId, Route)>,
    /// Of those, the chained transfers, and the transfer that each is behind.
    chained: Vec<(TransferId, TransferId)>,
    /// Whether a transfer has been chained behind nothing.
    at_once: bool,
    /// The sweeps that have been ordered, with the senders of each.
    sweeps: Vec<(TransferId, Route, Vec<NodeId>)>,
    outcomes: Vec<Outcome>,
    /// What a receiver says that it has when a transfer is resumed, and what senders were told.
    received_bytes: u64,
    resumed_at: Vec<u64>,
    aborted: Vec<TransferId>,
    suspended: Vec<TransferId>,
    /// The uploads that their receivers were told to forget.
    forgotten: Vec<TransferId>,
    /// The size of what is wanted from now on.
    item_bytes: u64,
}

impl Scenario {
    /// A leader that has outwaited its predecessors, with flows 1 and 2 of two users.
    fn with_slots(slots: u32) -> Scenario {
        let mut scenario = Scenario::just_elected(slots);
        scenario.pass(Duration::from_secs(3));
        scenario
    }

    fn just_elected(slots: u32) -> Scenario {
        let mut table = SlotTable::new(Box::new(Slotted), Topology::new(slots, RATE), 0, Time(0));
        table.open(Flow::Job(JobId(1)), "ann", 0);
        table.open(Flow::Job(JobId(2)), "bo", 0);
        Scenario {
            table,
            now: Time(0),
            granted: Vec::new(),
            chained: Vec::new(),
            at_once: false,
            sweeps: Vec::new(),
            outcomes: Vec::new(),
            received_bytes: 0,
            resumed_at: Vec::new(),
            aborted: Vec::new(),
            suspended: Vec::new(),
            forgotten: Vec::new(),
            item_bytes: RATE,
        }
    }

    /// One slot, and a backlog of transfers of 10 ms into port 100, which are granted only now.
    fn with_a_chain(senders: u32) -> Scenario {
        let mut scenario = Scenario { item_bytes: RATE / 100, ..Scenario::just_elected(1) };
        (0..senders).for_each(|sender| scenario.want(1, sender, 100));
        while scenario.granted.is_empty() {
            scenario.pass(Duration::from_millis(50));
        }
        scenario
    }

    /// Drains the granted transfers in order, from the `nth`, until one is for this receiver.
    /// Returns its place.
    fn drain_until(&mut self, nth: usize, receiver: u32) -> usize {
        if self.granted[nth].1.to.node == NodeId(receiver) {
            return nth;
        }
        self.receiver_says(nth, TransferEvent::Drained);
        self.drain_until(nth + 1, receiver)
    }

    fn want(&mut self, job: u64, from: u32, to: u32) {
        self.want_for(Purpose::Shuffle, job, from, to);
    }

    fn want_for(&mut self, purpose: Purpose, job: u64, from: u32, to: u32) {
        let end = |node| Endpoint { node: NodeId(node), port: Port(node % (CLIENT - 1000)) };
        let route = Route { flow: Flow::Job(JobId(job)), purpose, from: end(from), to: end(to) };
        self.table.want(
            route,
            Item::Blob { blob: BlobId(0), bytes: self.item_bytes, hash: Default::default() },
        );
        self.settle();
    }

    /// Plays nodes that connect at once.
    fn settle(&mut self) {
        loop {
            self.table.fill(self.now);
            match self.table.poll() {
                Some(Action::Prepare { id, behind: Some(Behind { ahead, .. }), .. }) => {
                    self.at_once |= ahead.is_none();
                    self.chained.extend(ahead.map(|ahead| (id, ahead)))
                }
                Some(Action::Prepare { id, route, resumes, .. }) => {
                    if resumes.is_some() {
                        let has = TransferEvent::Progress(self.received_bytes);
                        self.table.handle_event(self.now, route.to.node, id, has);
                    }
                    self.table.handle_event(self.now, route.to.node, id, TransferEvent::Ready)
                }
                Some(Action::Grant(id, route, _)) if !self.granted.contains(&(id, route)) => {
                    self.granted.push((id, route))
                }
                Some(Action::Sweep { id, route, turns, .. }) => {
                    self.sweeps.push((id, route, turns.iter().map(|turn| turn.from.node).collect()))
                }
                Some(Action::Report(_, _, outcome)) => self.outcomes.push(outcome),
                Some(Action::ResumeAt(_, _, offset)) => self.resumed_at.push(offset),
                Some(Action::Abort(id, _)) => self.aborted.push(id),
                Some(Action::Suspend(id, _)) => self.suspended.push(id),
                Some(Action::Forget(id, _)) => self.forgotten.push(id),
                Some(_) => {}
                None => return,
            }
        }
    }

    fn pass(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now = self.now + Duration::from_millis(50);
            self.table.confirm(self.now);
            self.table.tick(self.now);
            self.settle();
        }
    }

    /// Lets time pass until there has been a grant after the `nth`, and nothing is handed back.
    fn await_grant_after(&mut self, nth: usize) {
        let began = self.now;
        while self.granted.len() == nth + 1 {
            assert_eq!(self.outcomes, []);
            assert!(self.now - began < Duration::from_secs(10), "there was no further grant");
            self.pass(Duration::from_millis(50));
        }
    }

    /// The whole seconds, rounded up, until the second grant. `meanwhile` is told before each tick
    /// how many have passed.
    fn seconds_until_refilled(&mut self, mut meanwhile: impl FnMut(&mut Scenario, u64)) -> u64 {
        let began = self.now;
        while self.granted.len() == 1 {
            let seconds = (self.now - began).as_secs();
            assert!(seconds < 600, "the slot is held for ever");
            meanwhile(self, seconds);
            self.pass(Duration::from_millis(50));
        }
        (self.now - began).as_secs() + 1
    }

    fn sender_says(&mut self, nth: usize, event: TransferEvent) {
        let (id, route) = self.granted[nth];
        self.table.handle_event(self.now, route.from.node, id, event);
        self.settle();
    }

    fn receiver_says(&mut self, nth: usize, event: TransferEvent) {
        let (id, route) = self.granted[nth];
        self.table.handle_event(self.now, route.to.node, id, event);
        self.settle();
    }
}

#[test]
fn a_drained_slot_is_refilled_at_once() {
    let mut scenario = Scenario::with_slots(2);
    (0..4).for_each(|pair| scenario.want(1, pair, 10 + pair));
    assert_eq!(scenario.granted.len(), 2);
    scenario.receiver_says(0, TransferEvent::Drained);
    assert_eq!(scenario.granted.len(), 3);
}

#[test]
fn a_port_has_one_transfer_out_and_one_in() {
    let mut scenario = Scenario::with_slots(9);
    [(0, 1), (0, 2), (3, 1), (1, 0)].into_iter().for_each(|(from, to)| scenario.want(1, from, to));
    let pairs: Vec<_> =
        scenario.granted.iter().map(|(_, route)| (route.from.port.0, route.to.port.0)).collect();
    assert_eq!(pairs, [(0, 1), (1, 0)]);
}

#[test]
fn a_copy_of_output_keeps_off_the_ports_that_a_segment_waits_for() {
    let mut scenario = Scenario::with_slots(9);
    [(0, 9), (1, 9)].into_iter().for_each(|(from, to)| scenario.want(1, from, to));
    [(1, 5), (2, 6)]
        .into_iter()
        .for_each(|(from, to)| scenario.want_for(Purpose::OutputCopy, 1, from, to));
    scenario.receiver_says(0, TransferEvent::Drained);
    scenario.receiver_says(2, TransferEvent::Drained);
    let pairs: Vec<_> =
        scenario.granted.iter().map(|(_, route)| (route.from.port.0, route.to.port.0)).collect();
    assert_eq!(pairs, [(0, 9), (2, 6), (1, 9), (1, 5)]);
}

#[test]
fn a_copy_of_output_may_hold_up_one_of_many_senders() {
    let mut scenario = Scenario::with_slots(9);
    (0..6).for_each(|sender| scenario.want(1, sender, 9));
    scenario.want_for(Purpose::OutputCopy, 1, 5, 7);
    assert_eq!(scenario.granted.last().unwrap().1.purpose, Purpose::OutputCopy);
}

#[test]
fn copies_of_output_leave_a_slot_for_an_idle_reducer_that_waits() {
    let mut scenario = Scenario::with_slots(3);
    [(0, 8), (0, 9)].into_iter().for_each(|(from, to)| scenario.want(1, from, to));
    [(2, 5), (3, 6)]
        .into_iter()
        .for_each(|(from, to)| scenario.want_for(Purpose::OutputCopy, 1, from, to));
    let receivers: Vec<_> = scenario.granted.iter().map(|(_, route)| route.to.port.0).collect();
    assert_eq!(receivers, [8, 5]);
}

#[test]
fn a_jobs_last_copy_is_not_starved_by_copies_that_take_its_two_ports_in_turn() {
    let mut scenario = Scenario::with_slots(9);
    for _ in 0..5 {
        scenario.want_for(Purpose::OutputCopy, 1, 0, 8);
        scenario.want_for(Purpose::OutputCopy, 1, 7, 1);
    }
    scenario.want_for(Purpose::OutputCopy, 2, 0, 1);
    (0..2).for_each(|nth| scenario.receiver_says(nth, TransferEvent::Drained));
    assert_eq!(scenario.granted[2].1.flow, Flow::Job(JobId(2)));
}

#[test]
fn a_sender_cannot_free_a_slot() {
    let mut scenario = Scenario::with_slots(1);
    (0..2).for_each(|pair| scenario.want(1, pair, 10 + pair));
    scenario.table.handle_event(
        scenario.now,
        NodeId(0),
        scenario.granted[0].0,
        TransferEvent::Drained,
    );
    scenario.settle();
    assert_eq!(scenario.granted.len(), 1);
}

#[test]
fn a_transfer_that_nobody_waits_for_gives_way_to_a_job_once_its_sender_has_stopped() {
    for has_job_ended in [true, false] {
        let mut scenario = Scenario::with_slots(1);
        let [idle, job] = [1, 2].map(|job| Flow::Job(JobId(job)));
        [idle, job].into_iter().for_each(|flow| scenario.table.close(scenario.now, flow));
        scenario.table.open(idle, "", IDLE_PRIORITY);
        scenario.want(1, 0, 1);
        scenario.receiver_says(0, TransferEvent::Progress(500));
        scenario.table.open(job, "bo", 0);
        scenario.want(2, 0, 1);
        scenario.receiver_says(0, TransferEvent::Stopped);
        scenario.pass(Duration::from_millis(500));
        scenario.sender_says(0, TransferEvent::Stopped);
        assert_eq!(scenario.granted.len(), 1, "its bytes may still be in the switch");
        scenario.pass(Duration::from_millis(200));
        assert_eq!(scenario.granted[1].1.flow, job);

        scenario.receiver_says(1, TransferEvent::Drained);
        scenario.pass(Duration::from_secs(1));
        assert_eq!(scenario.granted.len(), 2, "the job may be between two stages");
        scenario.received_bytes = 500;
        if has_job_ended {
            scenario.table.close(scenario.now, job);
            scenario.pass(Duration::from_millis(100));
        } else {
            scenario.await_grant_after(1);
        }
        assert_eq!((scenario.granted[2].1.flow, &scenario.resumed_at[..]), (idle, &[500][..]));
    }
}

/// One slot, which a long transfer that nobody waits for has had for a second.
fn with_an_unhurried_transfer() -> Scenario {
    let mut scenario = Scenario { item_bytes: 100 * RATE, ..Scenario::with_slots(1) };
    [1, 2].into_iter().for_each(|job| scenario.table.close(scenario.now, Flow::Job(JobId(job))));
    scenario.table.open(Flow::Job(JobId(1)), "", IDLE_PRIORITY);
    scenario.want(1, 0, 1);
    scenario.pass(Duration::from_secs(1));
    scenario
}

#[test]
fn it_gives_way_to_a_request_too_whichever_end_says_that_it_is_over() {
    for has_drained in [true, false] {
        let mut scenario = with_an_unhurried_transfer();
        let flow = Flow::Request(NodeId(CLIENT), 0);
        let to = Endpoint { node: NodeId(CLIENT), port: Port(9) };
        let route = Route { flow, purpose: Purpose::Download, to, ..scenario.granted[0].1 };
        scenario.table.open(flow, "bo", 0);
        let answer = Item::Blob { blob: BlobId(1), bytes: 1, hash: Default::default() };
        scenario.table.want(route, answer);
        scenario.settle();
        scenario.sender_says(0, TransferEvent::Drained);
        assert_eq!(scenario.granted.len(), 1);
        match has_drained {
            true => scenario.receiver_says(0, TransferEvent::Drained),
            false => scenario.sender_says(0, TransferEvent::Stopped),
        }
        scenario.pass(Duration::from_millis(200));
        assert_eq!(scenario.granted[1].1, route);
    }
}

#[test]
fn it_has_its_turns_among_endless_requests_and_gives_way_again_after_each() {
    for has_pauses in [true, false] {
        let mut scenario = with_an_unhurried_transfer();
        let mut tenths_of_tries = std::collections::BTreeMap::<_, u32>::new();
        for tenth in 0..350 {
            let flow = Flow::Request(NodeId(CLIENT), tenth);
            scenario.table.open(flow, "bo", 0);
            scenario.pass(Duration::from_millis(100));
            let last = scenario.granted.len() - 1;
            if scenario.table.crossing().next().is_some() {
                *tenths_of_tries.entry(last).or_default() += 1;
                scenario.receiver_says(last, TransferEvent::Progress(tenth * RATE / 10));
            } else {
                scenario.sender_says(last, TransferEvent::Stopped);
            }
            scenario.table.close(scenario.now, flow);
            if has_pauses {
                scenario.settle();
            }
        }
        let turns = Vec::from_iter(tenths_of_tries.into_values());
        assert!(matches!(turns[..], [9..=11, 9..=11, 9..=11]), "{turns:?}");
    }
}

#[test]
fn an_idle_flow_that_is_closed_leaves_no_transfer_in_the_way() {
    let mut scenario = Scenario::with_slots(1);
    let [idle, job] = [1, 2].map(|job| Flow::Job(JobId(job)));
    [idle, job].into_iter().for_each(|flow| scenario.table.close(scenario.now, flow));
    scenario.table.open(idle, "", IDLE_PRIORITY);
    scenario.want(1, 0, 1);
    scenario.receiver_says(0, TransferEvent::Progress(500));
    scenario.table.close(scenario.now, idle);
    scenario.table.open(job, "bo", 0);
    scenario.want(2, 0, 1);
    scenario.sender_says(0, TransferEvent::Stopped);
    scenario.pass(Duration::from_millis(200));
    assert_eq!(scenario.granted[1].1.flow, job);
}

#[test]
fn a_client_cannot_free_the_slot_of_its_download() {
    for lie in [TransferEvent::Drained, TransferEvent::Skipped, TransferEvent::Sent] {
        let mut scenario = Scenario::with_slots(1);
        (0..2).for_each(|pair| scenario.want(1, pair, CLIENT + pair));
        scenario.receiver_says(0, lie.clone());
        scenario.receiver_says(0, TransferEvent::Stored);
        scenario.pass(Duration::from_millis(500));
        assert_eq!(scenario.granted.len(), 1, "{lie:?}");
        scenario.sender_says(0, TransferEvent::Sent);
        assert_eq!(scenario.granted.len(), 2, "{lie:?}");
    }
}

#[test]
fn a_download_ends_whichever_end_reports_first_and_even_if_the_worker_never_does() {
    let (mut scenario, lease) = (Scenario::with_slots(1), LeaseTerms::new(RATE));
    (0..3).for_each(|pair| scenario.want(1, pair, CLIENT + pair));
    scenario.sender_says(0, TransferEvent::Sent);
    for nth in [0, 1] {
        scenario.receiver_says(nth, TransferEvent::Drained);
        scenario.receiver_says(nth, TransferEvent::Stored);
    }
    assert_eq!((scenario.granted.len(), scenario.outcomes.len()), (2, 2));
    scenario.pass(lease.length + lease.margin + Duration::from_millis(50));
    assert_eq!(scenario.granted.len(), 3);
}

#[test]
fn downloads_are_not_chained_because_a_client_could_start_them_all_at_once() {
    let mut scenario = Scenario { item_bytes: RATE / 100, ..Scenario::just_elected(1) };
    (0..5).for_each(|sender| scenario.want(1, sender, CLIENT));
    scenario.pass(Duration::from_secs(3));
    assert_eq!(scenario.granted.len(), 1);
}

#[test]
fn short_downloads_connect_ahead_and_are_still_granted_one_at_a_time() {
    for (item_bytes, ahead) in [(RATE / 1000, 3), (RATE / 100, 0)] {
        let mut scenario = Scenario { item_bytes, ..Scenario::just_elected(8) };
        (0..6).for_each(|sender| scenario.want(1, sender, CLIENT));
        while scenario.granted.is_empty() {
            scenario.pass(Duration::from_millis(50));
        }
        for nth in 0..6 {
            scenario.receiver_says(nth, TransferEvent::Drained);
            assert_eq!(scenario.granted.len(), nth + 1);
            assert_eq!(scenario.table.counts().ready, ahead.min(5 - nth));
            scenario.sender_says(nth, TransferEvent::Sent);
        }
    }
}

#[test]
fn short_downloads_do_not_keep_a_port_from_another_users_long_one() {
    let mut scenario = Scenario { item_bytes: RATE / 1000, ..Scenario::with_slots(8) };
    (0..20).for_each(|sender| scenario.want(1, sender, CLIENT));
    scenario.sender_says(0, TransferEvent::Sent);
    scenario.item_bytes = RATE;
    scenario.want(2, 20, CLIENT);
    (1..5).for_each(|nth| scenario.sender_says(nth, TransferEvent::Sent));
    assert_eq!(scenario.granted[5].1.from.node, NodeId(20));
}

#[test]
fn a_client_cannot_keep_a_slot_by_reporting_more_progress_than_there_are_bytes() {
    let mut scenario = Scenario::with_slots(1);
    (0..2).for_each(|pair| scenario.want(1, pair, CLIENT + pair));
    for second in 1..=6 {
        scenario.receiver_says(0, TransferEvent::Progress(second * RATE));
        scenario.pass(Duration::from_secs(1));
    }
    assert_eq!(scenario.granted.len(), 2);
}

#[test]
fn a_dead_nodes_slot_is_held_for_the_lease_and_the_margin() {
    let (mut scenario, lease) = (Scenario::with_slots(1), LeaseTerms::new(RATE));
    (0..2).for_each(|pair| scenario.want(1, pair, 10 + pair));
    scenario.table.node_left(scenario.now, NodeId(0));
    scenario.pass(lease.length + lease.margin - Duration::from_millis(100));
    assert_eq!((scenario.granted.len(), &scenario.outcomes[..]), (1, &[Outcome::Gone][..]));
    scenario.pass(Duration::from_millis(150));
    assert_eq!(scenario.granted.len(), 2);
}

#[test]
fn a_slot_is_held_while_its_sender_is_silent_but_not_for_ever() {
    // For how many seconds the sender and the receiver are silent, and when the slot is free.
    for (silent_s, free_s) in [([0, 99], 3), ([99, 0], 18), ([10, 99], 11), ([99, 99], 18)] {
        let mut scenario = Scenario::with_slots(1);
        (0..2).for_each(|pair| scenario.want(1, pair, 10 + pair));
        let (began, tick) = (scenario.now, Duration::from_millis(50));
        while scenario.granted.len() == 1 {
            let now = scenario.now;
            scenario.table.note_silence(now, |node| {
                let speaks = (now - began).as_secs() >= silent_s[usize::from(node == NodeId(10))];
                Some(if speaks { now } else { began })
            });
            scenario.pass(tick);
            if scenario.now - began == tick {
                scenario.table.node_left(now, NodeId(0));
            }
        }
        assert_eq!((scenario.now - began).as_secs() + 1, free_s, "{silent_s:?}");
    }
}

#[test]
fn a_slot_is_held_while_its_senders_port_has_packets_queued_but_not_for_ever() {
    // The sender, for how many seconds it speaks of 2.5 kB, whether it then says that they have left,
    // and when the slot is free.
    for (sender, queued_s, says_so, free_s) in [
        (0, 0, true, 3),
        (0, 40, true, 41),
        (0, 10, false, 16),
        (0, 999, false, 123),
        (CLIENT, 999, false, 33),
    ] {
        let mut scenario = Scenario::with_slots(1);
        [(sender, 10), (1, 11)].into_iter().for_each(|(from, to)| scenario.want(1, from, to));
        scenario.sender_says(0, TransferEvent::Broken("timed out".into()));
        let mut has_more_to_say = says_so;
        let seconds = scenario.seconds_until_refilled(|scenario, seconds| {
            if seconds < queued_s {
                scenario.sender_says(0, TransferEvent::Queued(2500));
            } else if std::mem::take(&mut has_more_to_say) {
                scenario.sender_says(0, TransferEvent::Queued(0));
            }
        });
        assert_eq!(seconds, free_s, "{sender} for {queued_s} s");
    }
}

#[test]
fn nobody_but_its_sender_can_hold_a_slot_or_free_it() {
    for (senders_bytes, others_bytes, free_s) in [(0, 4500, 3), (4500, 0, 10)] {
        let mut scenario = Scenario::with_slots(1);
        [(0, CLIENT), (1, 11)].into_iter().for_each(|(from, to)| scenario.want(1, from, to));
        scenario.sender_says(0, TransferEvent::Queued(senders_bytes));
        scenario.table.node_left(scenario.now, NodeId(0));
        let lie = |it: &mut Scenario, _| it.receiver_says(0, TransferEvent::Queued(others_bytes));
        assert_eq!(scenario.seconds_until_refilled(lie), free_s);
    }
}

#[test]
fn a_new_leader_holds_two_slots_for_each_worker_until_it_has_joined_but_not_for_ever() {
    let mut scenario = Scenario::just_elected(5);
    scenario.table.await_workers(&["prompt", "late", "dead"].map(|name| (name.into(), None)));
    scenario.table.worker_joined(scenario.now, "prompt");
    let mut usable_after = |seconds, joins| {
        scenario.table.worker_joined(scenario.now, joins);
        scenario.pass(Duration::from_secs(seconds));
        5 - scenario.table.counts().busy
    };
    assert_eq!([(9, ""), (7, "late"), (2, "")].map(|(s, joins)| usable_after(s, joins)), [1, 3, 5]);
}

#[test]
fn a_new_leader_holds_a_slot_for_what_is_queued_of_an_earlier_leaders_transfer() {
    let mut scenario = Scenario::just_elected(1);
    scenario.table = SlotTable::new(Box::new(Slotted), Topology::new(1, RATE), 100, Time(0));
    scenario.table.open(Flow::Job(JobId(1)), "ann", 0);
    scenario.want(1, 1, 11);
    for (seconds, bytes, grants) in [(5, 9000, 0), (5, 9000, 0), (1, 0, 1)] {
        let queued = TransferEvent::Queued(bytes);
        scenario.table.handle_event(scenario.now, NodeId(0), TransferId(7), queued);
        scenario.pass(Duration::from_secs(seconds));
        assert_eq!(scenario.granted.len(), grants);
    }
}

#[test]
fn a_queue_is_believed_though_a_cold_start_has_lowered_the_numbers_of_transfers() {
    let mut scenario = Scenario::just_elected(1);
    scenario.want(1, 1, 11);
    scenario.table.handle_event(
        Time(0),
        NodeId(0),
        TransferId(1 << 60),
        TransferEvent::Queued(9000),
    );
    scenario.pass(Duration::from_secs(10));
    assert!(scenario.granted.is_empty());
}

#[test]
fn a_new_leader_holds_a_slot_for_an_interrupted_upload_until_its_client_has_returned() {
    let (id, ticket) = (TransferId(1 << 60), Ticket([7; 32]));
    // In which second a client speaks of it, with which ticket, what it says is queued, and when the
    // slot is free. The receiver speaks in the second second.
    for (client_s, clients_ticket, queued_bytes, free_s) in [
        (0, ticket, 0, 3),
        (8, ticket, 0, 9),
        (8, ticket, 9000, 27),
        (8, Ticket([0; 32]), 0, 18),
        (99, ticket, 0, 18),
    ] {
        let (mut scenario, client) = (Scenario::just_elected(1), NodeId(CLIENT));
        scenario.want(1, 1, 11);
        let mut seconds = 0;
        while scenario.granted.is_empty() {
            let Scenario { table, now, forgotten, .. } = &mut scenario;
            if seconds == 1 {
                table.note_interrupted(*now, (NodeId(10), "worker"), id, ticket);
            }
            if seconds == client_s {
                table.note_interrupted(*now, (client, "ann"), id, clients_ticket);
                if queued_bytes > 0 {
                    table.handle_event(*now, client, id, TransferEvent::Queued(queued_bytes));
                }
            }
            assert_eq!(table.keeps_a_slot_for(NodeId(10)), seconds > 0 && forgotten.is_empty());
            assert!(seconds < 3 || forgotten.is_empty());
            scenario.pass(Duration::from_secs(1));
            seconds += 1;
        }
        assert_eq!((seconds, scenario.forgotten), (free_s, vec![id]), "{client_s} {queued_bytes}");
    }
}

#[test]
fn a_silent_clients_slot_is_free_once_it_has_returned_in_another_session() {
    // Who speaks of Ann's upload after 5 s, and when its slot is free.
    for (user, free_s) in [("ann", 6), ("bo", 18)] {
        let mut scenario = Scenario::with_slots(1);
        [(CLIENT, 10), (1, 11)].into_iter().for_each(|(from, to)| scenario.want(1, from, to));
        let (began, id) = (scenario.now, scenario.granted[0].0);
        scenario.table.node_left(began, NodeId(CLIENT));
        let seconds =
            scenario.seconds_until_refilled(|Scenario { table, now, forgotten, .. }, _| {
                assert!(forgotten.is_empty() && table.keeps_a_slot_for(NodeId(10)));
                if *now - began == Duration::from_secs(5) {
                    table.note_interrupted(*now, (NodeId(CLIENT + 1), user), id, Ticket([7; 32]));
                }
                let now = *now;
                table.note_silence(now, |node| {
                    Some(if node == NodeId(CLIENT) { began } else { now })
                });
            });
        assert_eq!((seconds, scenario.forgotten), (free_s, vec![id]), "{user}");
    }
}

#[test]
#[should_panic = "a liar has idled the slot"]
fn a_client_that_lies_about_its_port_idles_its_slot_for_about_two_seconds() {
    // This is expected to fail: see the known issues.
    let mut scenario = Scenario::with_slots(1);
    [(CLIENT, 10), (1, 11)].into_iter().for_each(|(from, to)| scenario.want(1, from, to));
    scenario.sender_says(0, TransferEvent::Queued(u64::MAX));
    scenario.table.node_left(scenario.now, NodeId(CLIENT));
    let seconds = scenario.seconds_until_refilled(|_, _| {});
    assert!(seconds <= 3, "a liar has idled the slot for {seconds} s");
}

#[test]
fn a_new_leader_outwaits_the_grants_of_the_old() {
    let (mut scenario, lease) = (Scenario::just_elected(1), LeaseTerms::new(RATE));
    scenario.want(1, 0, 1);
    scenario.pass(lease.length + lease.margin - Duration::from_millis(100));
    assert!(scenario.granted.is_empty());
    scenario.pass(Duration::from_millis(150));
    assert_eq!(scenario.granted.len(), 1);
}

#[test]
fn a_leader_without_a_quorum_grants_nothing() {
    let mut scenario = Scenario::with_slots(1);
    scenario.now = scenario.now + LeaseTerms::new(RATE).length;
    scenario.want(1, 0, 1);
    assert!(scenario.granted.is_empty());
}

#[test]
fn a_crawling_transfer_yields_and_a_brisk_one_does_not() {
    for (bytes_a_second, grants) in [(RATE / 100, 2), (RATE / 2, 1)] {
        let mut scenario = Scenario::with_slots(1);
        (0..2).for_each(|pair| scenario.want(1, pair, 10 + pair));
        for second in 1..=6 {
            scenario.pass(Duration::from_secs(1));
            scenario.receiver_says(0, TransferEvent::Progress(second * bytes_a_second));
        }
        assert_eq!(scenario.granted.len(), grants);
    }
}

#[test]
fn a_pair_that_keeps_stalling_is_handed_back() {
    let mut scenario = Scenario::with_slots(1);
    scenario.want(1, 0, 1);
    scenario.pass(Duration::from_secs(20));
    assert_eq!((scenario.granted.len(), scenario.outcomes), (3, vec![Outcome::Unreachable]));
}

#[test]
fn a_transfer_that_is_in_nobodys_way_waits_for_a_disk_until_that_is_taken_to_hang() {
    let mut scenario = Scenario::with_slots(1);
    scenario.want(1, 0, 10);
    let (id, Route { flow, from, .. }) = scenario.granted[0];
    for second in 0..=120 {
        assert_eq!((scenario.granted.len(), scenario.outcomes.len()), (1, 0), "after {second} s");
        scenario.table.handle_event(scenario.now, from.node, id, TransferEvent::WaitingForDisk);
        assert_eq!(scenario.table.slow_disk(scenario.now, flow), (second > 1).then_some(from.node));
        scenario.pass(Duration::from_secs(1));
    }
    assert!(matches!(scenario.outcomes[..], [Outcome::Failed(NodeId(0), Failure::Disk(_))]));
}

#[test]
fn a_transfer_that_waits_for_a_disk_gives_way_after_seconds_and_the_disk_still_times_out() {
    // The others want its slot, its sender's port, and its receiver's.
    for (slots, from, to) in [(1, 1, 11), (2, 0, 11), (2, 1, 10)] {
        let mut scenario = Scenario::with_slots(slots);
        scenario.want(1, 0, 10);
        let (route, began) = (scenario.granted[0].1, scenario.now);
        (0..100).for_each(|_| scenario.want(2, from, to));
        let mut others = 0;
        while scenario.outcomes.is_empty() {
            let last = scenario.granted.len() - 1;
            if scenario.granted[last].1 == route {
                scenario.sender_says(last, TransferEvent::WaitingForDisk);
            } else {
                scenario.receiver_says(last, TransferEvent::Drained);
                scenario.receiver_says(last, TransferEvent::Stored);
                scenario.outcomes.retain(|it| *it != Outcome::Stored);
                others += 1;
            }
            scenario.pass(Duration::from_millis(200));
            assert!(others > 0 || scenario.now - began < Duration::from_secs(8));
            assert!(scenario.now - began < Duration::from_secs(240));
        }
        assert!(scenario.now - began > Duration::from_secs(120));
        assert!(matches!(scenario.outcomes[..], [Outcome::Failed(NodeId(0), Failure::Disk(_))]));
    }
}

#[test]
fn a_transfer_that_gets_further_with_each_try_is_resumed_and_never_handed_back() {
    let (mut scenario, lease) = (Scenario::with_slots(1), LeaseTerms::new(RATE));
    scenario.want(1, 0, 1);
    for nth in 0..9 {
        scenario.received_bytes += 1000;
        scenario.receiver_says(nth, TransferEvent::Progress(scenario.received_bytes));
        scenario.sender_says(nth, TransferEvent::Broken("timed out".into()));
        scenario.pass(lease.length + lease.margin - Duration::from_millis(150));
        assert_eq!(scenario.granted.len(), nth + 1, "its slot has the usual grace period");
        scenario.await_grant_after(nth);
    }
    assert!(scenario.resumed_at.iter().copied().eq((1..=9).map(|nth| nth * 1000)));
    assert_eq!(scenario.aborted, []);
    scenario.pass(Duration::from_secs(20));
    assert_eq!(scenario.outcomes, [Outcome::Unreachable], "tries that add nothing still count");
}

#[test]
fn a_transfer_that_breaks_before_each_report_is_resumed_for_as_long_as_it_gets_further() {
    let mut scenario = Scenario::with_slots(1);
    scenario.want(1, 0, 1);
    for nth in 0..9 {
        scenario.received_bytes += 1000;
        scenario.sender_says(nth, TransferEvent::Broken("reset".into()));
        scenario.await_grant_after(nth);
    }
    assert!(scenario.resumed_at.iter().copied().eq((2..=9).map(|nth| nth * 1000)));
    scenario.pass(Duration::from_secs(20));
    assert_eq!(scenario.outcomes, [Outcome::Unreachable], "tries that add nothing still count");
}

#[test]
fn a_transfer_starts_over_only_for_as_long_as_it_gets_further() {
    // How much further each start gets, and after how many the transfer is handed back.
    for (gain_bytes, handed_back_after) in [(0, Some(4)), (10, Some(4)), (RATE / 12, None)] {
        let mut scenario = Scenario::with_slots(1);
        scenario.want(1, 0, 1);
        let last_start = (1..=9).find(|start| {
            let nth = scenario.granted.len() - 1;
            scenario.received_bytes = RATE / 8 + start * gain_bytes;
            scenario.receiver_says(nth, TransferEvent::Progress(scenario.received_bytes));
            scenario.sender_says(nth, TransferEvent::Broken("reset".into()));
            scenario.await_grant_after(nth);
            scenario.sender_says(nth + 1, TransferEvent::CannotResume(()));
            if scenario.outcomes.is_empty() {
                scenario.await_grant_after(nth + 1);
            }
            scenario.outcomes == [Outcome::Unreachable]
        });
        assert_eq!(last_start, handed_back_after);
    }
}

#[test]
fn a_suspended_transfer_is_aborted_once_it_is_unwanted() {
    let endings: [fn(&mut Scenario); 3] = [
        |it| it.table.close(it.now, Flow::Job(JobId(1))),
        |it| it.table.withdraw(Flow::Job(JobId(1)), NodeId(0), |_, _| false),
        |it| it.table.node_left(it.now, NodeId(0)),
    ];
    for ending in endings {
        let mut scenario = Scenario::with_slots(1);
        scenario.want(1, 0, CLIENT);
        scenario.receiver_says(0, TransferEvent::Progress(1000));
        scenario.sender_says(0, TransferEvent::Broken("timed out".into()));
        assert!(scenario.aborted.is_empty());
        ending(&mut scenario);
        scenario.pass(Duration::from_millis(50));
        assert_eq!(scenario.aborted, [scenario.granted[0].0]);
    }
}

#[test]
fn a_clients_disk_keeps_no_slot_but_is_waited_for_and_blamed_in_the_end() {
    let mut scenario = Scenario::with_slots(1);
    scenario.want(1, CLIENT, 0);
    let began = scenario.now;
    while scenario.outcomes.is_empty() {
        scenario.sender_says(scenario.granted.len() - 1, TransferEvent::WaitingForDisk);
        scenario.pass(Duration::from_millis(200));
    }
    assert!(scenario.now - began > Duration::from_secs(120));
    assert!(scenario.now - began < Duration::from_secs(5) * scenario.granted.len() as u32);
    assert!(matches!(scenario.outcomes[..], [Outcome::Failed(NodeId(CLIENT), Failure::Disk(_))]));
}

#[test]
fn a_disk_excuses_a_stall_only_while_its_end_keeps_saying_so() {
    let mut scenario = Scenario::with_slots(1);
    scenario.want(1, 0, 1);
    scenario.receiver_says(0, TransferEvent::WaitingForDisk);
    scenario.pass(Duration::from_secs(20));
    assert_eq!(scenario.outcomes, [Outcome::Unreachable]);
}

#[test]
fn a_receiver_whose_disk_breaks_every_try_is_blamed_and_not_its_link() {
    let mut scenario = Scenario::with_slots(1);
    scenario.want(1, 0, 1);
    for nth in 0..3 {
        scenario.receiver_says(nth, TransferEvent::WaitingForDisk);
        scenario.receiver_says(nth, TransferEvent::Broken("reset".into()));
        scenario.pass(Duration::from_millis(2500));
    }
    assert!(matches!(scenario.outcomes[..], [Outcome::Failed(NodeId(1), Failure::Disk(_))]));
}

#[test]
fn a_transfer_has_no_more_blobs_than_its_receiver_can_sync_afterwards() {
    let mut scenario = Scenario { item_bytes: 1, ..Scenario::just_elected(1) };
    (0..=MAX_BLOBS_PER_TRANSFER).for_each(|_| scenario.want(1, 0, 1));
    while scenario.granted.is_empty() {
        scenario.pass(Duration::from_millis(50));
    }
    assert_eq!(scenario.table.waiting_bytes(Flow::Job(JobId(1))), 1);
}

#[test]
fn a_second_user_does_not_wait_behind_the_firsts_backlog() {
    let mut scenario = Scenario::with_slots(1);
    (0..100).for_each(|pair| scenario.want(1, pair, 100 + pair));
    scenario.want(2, 300, 301);
    (0..3).for_each(|nth| scenario.receiver_says(nth, TransferEvent::Drained));
    assert!(scenario.granted.iter().any(|(_, route)| route.flow == Flow::Job(JobId(2))));
}

#[test]
fn a_user_makes_up_a_few_missed_turns_and_no_more() {
    let mut scenario = Scenario::with_slots(1);
    (0..100).for_each(|pair| scenario.want(1, pair, 100 + pair));
    (0..20).for_each(|nth| scenario.receiver_says(nth, TransferEvent::Drained));
    (0..100).for_each(|pair| scenario.want(2, 300 + pair, 400 + pair));
    (20..40).for_each(|nth| scenario.receiver_says(nth, TransferEvent::Drained));
    let user = |(_, route): &(_, Route)| if route.flow == Flow::Job(JobId(1)) { 'a' } else { 'b' };
    let turns: String =
        scenario.granted.iter().map(user).skip_while(|user| *user == 'a').take(10).collect();
    // Two seconds of credit, the turn that was due, and the tie.
    assert_eq!(turns, "bbbbababab");
}

#[test]
fn short_transfers_follow_each_other_on_a_slot_that_is_free_only_after_the_last() {
    let mut scenario = Scenario::with_a_chain(3);
    let ids: Vec<_> = scenario.granted.iter().map(|(id, _)| *id).collect();
    assert_eq!(scenario.chained, [(ids[1], ids[0]), (ids[2], ids[1])]);
    scenario.want(1, 50, 200);
    // A slow disk can put the reports in any order.
    for nth in [2, 0, 1] {
        assert_eq!(scenario.granted.len(), 3);
        scenario.receiver_says(nth, TransferEvent::Drained);
    }
    assert_eq!(scenario.granted.len(), 4);
}

/// A backlog of transfers of 10 ms out of port 100.
fn one_sender_with_a_backlog(slots: u32) -> Scenario {
    let mut scenario = Scenario { item_bytes: RATE / 100, ..Scenario::just_elected(slots) };
    (0..5).for_each(|receiver| scenario.want(1, 100, receiver));
    while scenario.granted.is_empty() {
        scenario.pass(Duration::from_millis(50));
    }
    scenario
}

#[test]
fn while_slots_are_idle_a_sender_chains_its_transfers_and_each_holds_its_receivers_port() {
    assert_eq!(one_sender_with_a_backlog(1).chained, []);
    let mut scenario = one_sender_with_a_backlog(2);
    assert_eq!((scenario.chained.len(), scenario.table.counts().busy), (2, 1));
    let reserved = scenario.granted[1].1.to.node.0;
    scenario.want(1, 200, reserved);
    scenario.receiver_says(0, TransferEvent::Drained);
    assert_eq!((scenario.chained.len(), scenario.table.counts().busy), (3, 1));
    scenario.receiver_says(1, TransferEvent::Drained);
    assert_eq!(scenario.table.counts().busy, 2);
}

#[test]
fn only_the_sender_of_such_a_chain_can_say_that_a_transfer_has_not_started() {
    let mut scenario = one_sender_with_a_backlog(2);
    let reserved = scenario.granted[2].1.to.node.0;
    scenario.want(1, 200, reserved);
    scenario.receiver_says(2, TransferEvent::Skipped);
    assert_eq!(scenario.table.counts().busy, 1);
    scenario.sender_says(2, TransferEvent::Skipped);
    assert_eq!(scenario.table.counts().busy, 2);
}

#[test]
fn nothing_follows_a_long_transfer() {
    let mut scenario = Scenario::just_elected(1);
    (0..3).for_each(|sender| scenario.want(1, sender, 100));
    scenario.pass(Duration::from_secs(3));
    assert_eq!((scenario.granted.len(), scenario.chained.len()), (1, 0));
}

#[test]
fn a_broken_chained_transfer_may_have_been_cleared_to_send_and_so_its_slot_is_held() {
    let (mut scenario, lease) = (Scenario::with_a_chain(2), LeaseTerms::new(RATE));
    scenario.want(1, 50, 200);
    scenario.table.node_left(scenario.now, scenario.granted[1].1.from.node);
    scenario.receiver_says(0, TransferEvent::Drained);
    scenario.pass(lease.length + lease.margin - Duration::from_millis(100));
    assert_eq!(scenario.granted.len(), 2);
    scenario.pass(Duration::from_millis(150));
    assert_eq!(scenario.granted.len(), 3);
}

#[test]
fn a_stalled_sender_is_blamed_and_its_chained_transfers_are_not() {
    let mut scenario = Scenario::with_a_chain(3);
    let (stalled, mut drained, mut next) = (scenario.granted[0].1.from, Vec::new(), 0);
    while !scenario.outcomes.contains(&Outcome::Unreachable) {
        let Some(&(id, route)) = scenario.granted.get(next) else {
            scenario.pass(Duration::from_millis(50));
            continue;
        };
        let ahead =
            scenario.chained.iter().find(|(chained, _)| *chained == id).map(|(_, ahead)| *ahead);
        assert!(route.from != stalled || ahead.is_none(), "it must show that it can connect");
        if route.from != stalled && ahead.is_none_or(|ahead| drained.contains(&ahead)) {
            drained.push(id);
            scenario.receiver_says(next, TransferEvent::Drained);
            scenario.receiver_says(next, TransferEvent::Stored);
        }
        next += 1;
    }
    assert_eq!(scenario.outcomes, [Outcome::Stored, Outcome::Stored, Outcome::Unreachable]);
}

#[test]
fn a_chain_makes_way_for_another_user_at_once_and_for_its_own_job_after_a_turn() {
    let mut scenario = Scenario::with_a_chain(99);
    let queued = scenario.granted.len();
    scenario.want(2, 300, 301);
    assert_eq!(scenario.drain_until(0, 301), queued);

    let mut scenario = Scenario::with_a_chain(99);
    (200..299).for_each(|sender| scenario.want(1, sender, 101));
    assert_eq!(scenario.drain_until(0, 101), 50);
}

#[test]
fn a_receiver_keeps_its_slot_until_it_has_caught_up_with_the_others() {
    let mut scenario = Scenario::with_a_chain(99);
    (200..220).for_each(|sender| scenario.want(1, sender, 101));
    // One of the other receiver's is prepared already, and 19 wait.
    assert_eq!(scenario.drain_until(0, 101), 99 - 19);
}

#[test]
fn a_lagging_receiver_still_makes_way_for_a_user_who_finds_no_room_to_connect() {
    let mut scenario = Scenario::with_a_chain(99);
    (0..9).for_each(|pair| scenario.want(1, 200 + pair, 210 + pair));
    let (queued, connected) = (scenario.granted.len(), scenario.table.counts().ready);
    scenario.want(2, 300, 301);
    assert_eq!(scenario.drain_until(0, 301), queued + connected);
}

#[test]
fn skipped_chained_transfers_need_no_grace_period_and_the_one_that_missed_its_turn_follows_no_more()
{
    let mut scenario = Scenario::with_a_chain(3);
    scenario.receiver_says(0, TransferEvent::Drained);
    scenario.receiver_says(1, TransferEvent::Skipped);
    assert_eq!(scenario.granted.len(), 3);
    scenario.receiver_says(2, TransferEvent::Skipped);
    scenario.receiver_says(3, TransferEvent::Drained);
    assert_eq!(scenario.granted.len(), 5);
    let late =
        scenario.granted[3..].iter().find(|(_, route)| *route == scenario.granted[1].1).unwrap().0;
    assert!(scenario.chained.iter().all(|(chained, _)| *chained != late));
}

/// Whether a transfer is granted without having said that it is ready.
fn is_granted_at_once(scenario: &mut Scenario, from: u32, to: u32) -> bool {
    scenario.at_once = false;
    scenario.want(1, from, to);
    scenario.at_once
}

#[test]
fn a_short_transfer_between_ports_that_did_well_is_granted_at_once_unless_slots_are_scarce() {
    let mut scenario = Scenario { item_bytes: RATE / 100, ..Scenario::with_slots(3) };
    for pair in 0..3 {
        assert!(!is_granted_at_once(&mut scenario, pair, 10 + pair));
        scenario.receiver_says(pair as usize, TransferEvent::Drained);
    }
    let at_once = [0, 1, 2].map(|pair| is_granted_at_once(&mut scenario, 10 + pair, pair));
    assert_eq!(at_once, [true, true, false]);
    (3..6).for_each(|nth| scenario.receiver_says(nth, TransferEvent::Drained));
    scenario.item_bytes = RATE;
    assert!(!is_granted_at_once(&mut scenario, 0, 10));
}

#[test]
fn only_its_receiver_can_skip_a_transfer_that_was_granted_at_once() {
    let mut scenario = Scenario { item_bytes: RATE / 100, ..Scenario::with_slots(3) };
    scenario.want(1, 0, 1);
    scenario.receiver_says(0, TransferEvent::Skipped);
    assert_eq!(scenario.granted.len(), 1, "it waited for no clear-to-send, so it may have begun");
    scenario.receiver_says(0, TransferEvent::Drained);
    assert!(is_granted_at_once(&mut scenario, 0, 1));
    scenario.sender_says(1, TransferEvent::Skipped);
    assert_eq!(scenario.granted.len(), 2);
    scenario.at_once = false;
    scenario.receiver_says(1, TransferEvent::Skipped);
    assert_eq!((scenario.granted.len(), scenario.table.counts().busy), (3, 1));
    assert!(!scenario.at_once);
}

#[test]
fn a_transfer_that_is_skipped_for_its_senders_slow_disk_keeps_what_that_has_read() {
    let mut scenario = Scenario { item_bytes: RATE / 100, ..Scenario::with_slots(3) };
    scenario.want(1, 0, 1);
    scenario.receiver_says(0, TransferEvent::Drained);
    assert!(is_granted_at_once(&mut scenario, 0, 1));
    scenario.sender_says(1, TransferEvent::WaitingForDisk);
    scenario.receiver_says(1, TransferEvent::Skipped);
    assert_eq!((scenario.granted.len(), scenario.table.counts().busy), (3, 1));
    assert_eq!((scenario.aborted, scenario.resumed_at), (vec![], vec![0]));
}

#[test]
fn a_jobs_last_transfer_keeps_its_slot_from_the_jobs_copies_if_it_must_be_tried_again() {
    let mut scenario = Scenario::with_a_chain(2);
    scenario.want_for(Purpose::OutputCopy, 1, 50, 51);
    scenario.receiver_says(0, TransferEvent::Drained);
    scenario.receiver_says(1, TransferEvent::Skipped);
    scenario.receiver_says(2, TransferEvent::Drained);
    let purposes: Vec<_> = scenario.granted[2..].iter().map(|(_, route)| route.purpose).collect();
    assert_eq!(purposes, [Purpose::Shuffle, Purpose::OutputCopy]);
}

#[test]
fn a_broadcast_goes_ahead_of_its_jobs_shuffle() {
    let mut scenario = Scenario::with_slots(1);
    (0..20).for_each(|sender| scenario.want(1, sender, 100 + sender));
    scenario.want_for(Purpose::Broadcast, 1, 50, 200);
    let earlier = scenario.drain_until(0, 200);
    assert!(earlier <= 3, "it came after {earlier} transfers");
}
