//! The slot table's promises, as short stories.

use super::*;
use sluice_protocol::{BlobId, TransferNews};
use std::time::Duration;

const RATE: u64 = 1_000_000;

struct Story {
    table: SlotTable,
    now: Time,
    granted: Vec<(TransferId, Route)>,
    outcomes: Vec<Outcome>,
}

impl Story {
    /// A leader that has outwaited its predecessors, with flows 1 and 2 of two users.
    fn with_slots(slots: u32) -> Story {
        let mut story = Story::just_elected(slots);
        story.pass(Duration::from_secs(3));
        story
    }

    fn just_elected(slots: u32) -> Story {
        let mut table = SlotTable::new(Box::new(Slotted), slots, RATE, 0, Time(0));
        table.open(Flow::Job(JobId(1)), "ann", 0);
        table.open(Flow::Job(JobId(2)), "bo", 0);
        Story { table, now: Time(0), granted: Vec::new(), outcomes: Vec::new() }
    }

    fn want(&mut self, job: u64, from: u32, to: u32) {
        self.want_for(Purpose::Shuffle, job, from, to);
    }

    fn want_for(&mut self, purpose: Purpose, job: u64, from: u32, to: u32) {
        let end = |node| Endpoint { node: NodeId(node), port: Port(node) };
        let route = Route { flow: Flow::Job(JobId(job)), purpose, from: end(from), to: end(to) };
        self.table.want(route, Item::Blob { blob: BlobId(0), bytes: RATE });
        self.settle();
    }

    /// Plays nodes that connect at once.
    fn settle(&mut self) {
        loop {
            self.table.fill(self.now);
            match self.table.poll() {
                Some(Action::Stage(id, route, _)) => {
                    self.table.hear(self.now, route.to.node, id, TransferNews::Ready)
                }
                Some(Action::Grant(id, route, _)) if !self.granted.contains(&(id, route)) => {
                    self.granted.push((id, route))
                }
                Some(Action::Report(_, _, outcome)) => self.outcomes.push(outcome),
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

    fn receiver_says(&mut self, nth: usize, news: TransferNews) {
        let (id, route) = self.granted[nth];
        self.table.hear(self.now, route.to.node, id, news);
        self.settle();
    }
}

#[test]
fn a_drained_slot_is_refilled_at_once() {
    let mut story = Story::with_slots(2);
    (0..4).for_each(|pair| story.want(1, pair, 10 + pair));
    assert_eq!(story.granted.len(), 2);
    story.receiver_says(0, TransferNews::Drained);
    assert_eq!(story.granted.len(), 3);
}

#[test]
fn a_port_has_one_transfer_out_and_one_in() {
    let mut story = Story::with_slots(9);
    [(0, 1), (0, 2), (3, 1), (1, 0)].into_iter().for_each(|(from, to)| story.want(1, from, to));
    let pairs: Vec<_> = story.granted.iter().map(|(_, route)| (route.from.port.0, route.to.port.0)).collect();
    assert_eq!(pairs, [(0, 1), (1, 0)]);
}

#[test]
fn a_copy_of_output_keeps_off_the_ports_that_a_segment_waits_for() {
    let mut story = Story::with_slots(9);
    [(0, 9), (1, 9)].into_iter().for_each(|(from, to)| story.want(1, from, to));
    [(1, 5), (2, 6)].into_iter().for_each(|(from, to)| story.want_for(Purpose::OutputCopy, 1, from, to));
    story.receiver_says(0, TransferNews::Drained);
    story.receiver_says(2, TransferNews::Drained);
    let pairs: Vec<_> = story.granted.iter().map(|(_, route)| (route.from.port.0, route.to.port.0)).collect();
    assert_eq!(pairs, [(0, 9), (2, 6), (1, 9), (1, 5)]);
}

#[test]
fn copies_of_output_leave_a_slot_for_a_reducer_that_waits() {
    let mut story = Story::with_slots(2);
    [(0, 9), (1, 9)].into_iter().for_each(|(from, to)| story.want(1, from, to));
    [(2, 5), (3, 6)].into_iter().for_each(|(from, to)| story.want_for(Purpose::OutputCopy, 1, from, to));
    story.receiver_says(0, TransferNews::Drained);
    let senders: Vec<_> = story.granted.iter().map(|(_, route)| route.from.port.0).collect();
    assert_eq!(senders, [0, 1, 2]);
}

#[test]
fn a_sender_cannot_free_a_slot() {
    let mut story = Story::with_slots(1);
    (0..2).for_each(|pair| story.want(1, pair, 10 + pair));
    story.table.hear(story.now, NodeId(0), story.granted[0].0, TransferNews::Drained);
    story.settle();
    assert_eq!(story.granted.len(), 1);
}

#[test]
fn a_dead_nodes_slot_cools_for_the_lease_and_the_margin() {
    let (mut story, lease) = (Story::with_slots(1), Lease::new(RATE));
    (0..2).for_each(|pair| story.want(1, pair, 10 + pair));
    story.table.node_left(story.now, NodeId(0));
    story.pass(lease.length + lease.margin - Duration::from_millis(100));
    assert_eq!((story.granted.len(), &story.outcomes[..]), (1, &[Outcome::Gone][..]));
    story.pass(Duration::from_millis(150));
    assert_eq!(story.granted.len(), 2);
}

#[test]
fn a_new_leader_outwaits_the_grants_of_the_old() {
    let (mut story, lease) = (Story::just_elected(1), Lease::new(RATE));
    story.want(1, 0, 1);
    story.pass(lease.length + lease.margin - Duration::from_millis(100));
    assert!(story.granted.is_empty());
    story.pass(Duration::from_millis(150));
    assert_eq!(story.granted.len(), 1);
}

#[test]
fn a_leader_without_a_quorum_grants_nothing() {
    let mut story = Story::with_slots(1);
    story.now = story.now + Lease::new(RATE).length;
    story.want(1, 0, 1);
    assert!(story.granted.is_empty());
}

#[test]
fn a_crawling_transfer_yields_and_a_brisk_one_does_not() {
    for (bytes_a_second, grants) in [(RATE / 100, 2), (RATE / 2, 1)] {
        let mut story = Story::with_slots(1);
        (0..2).for_each(|pair| story.want(1, pair, 10 + pair));
        for second in 1..=6 {
            story.pass(Duration::from_secs(1));
            story.receiver_says(0, TransferNews::Progress(second * bytes_a_second));
        }
        assert_eq!(story.granted.len(), grants);
    }
}

#[test]
fn a_pair_that_keeps_stalling_is_handed_back() {
    let mut story = Story::with_slots(1);
    story.want(1, 0, 1);
    story.pass(Duration::from_secs(20));
    assert_eq!((story.granted.len(), story.outcomes), (3, vec![Outcome::Severed]));
}

#[test]
fn a_second_user_does_not_wait_behind_the_firsts_backlog() {
    let mut story = Story::with_slots(1);
    (0..100).for_each(|pair| story.want(1, pair, 100 + pair));
    story.want(2, 300, 301);
    (0..3).for_each(|nth| story.receiver_says(nth, TransferNews::Drained));
    assert!(story.granted.iter().any(|(_, route)| route.flow == Flow::Job(JobId(2))));
}

#[test]
fn a_user_makes_up_a_few_missed_turns_and_no_more() {
    let mut story = Story::with_slots(1);
    (0..100).for_each(|pair| story.want(1, pair, 100 + pair));
    (0..20).for_each(|nth| story.receiver_says(nth, TransferNews::Drained));
    (0..100).for_each(|pair| story.want(2, 300 + pair, 400 + pair));
    (20..40).for_each(|nth| story.receiver_says(nth, TransferNews::Drained));
    let user = |(_, route): &(_, Route)| if route.flow == Flow::Job(JobId(1)) { 'a' } else { 'b' };
    let turns: String = story.granted.iter().map(user).skip_while(|user| *user == 'a').take(10).collect();
    // Two seconds of credit, the turn that was due, and the tie.
    assert_eq!(turns, "bbbbababab");
}
