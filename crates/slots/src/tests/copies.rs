//! Repair's share of the slots.

use super::*;

impl Scenario {
    /// Has repair ask for a copy from worker 0 to worker 1, which takes so many seconds.
    fn want_copy(&mut self, purpose: Purpose, seconds: u64) {
        self.table.open(Flow::Repair, "", 0);
        let [from, to] = [0, 1].map(|node| Endpoint { node: NodeId(node), port: Port(node) });
        let item = Item::Blob { blob: BlobId(0), bytes: seconds * RATE, hash: Default::default() };
        self.table.want(Route { flow: Flow::Repair, purpose, from, to }, item);
        self.settle();
    }
}

#[test]
fn a_long_copy_takes_turns_with_a_job_and_goes_on_from_where_it_was() {
    for purpose in [Purpose::StandIn, Purpose::ThirdCopy] {
        let mut scenario = Scenario::with_slots(1);
        scenario.want_copy(purpose, 100);
        scenario.want(2, 2, 3);
        for tenth in 1..=21 {
            assert_eq!(scenario.granted.len(), 1);
            scenario.receiver_says(0, TransferEvent::Progress(tenth * RATE / 10));
            scenario.pass(Duration::from_millis(100));
        }
        scenario.sender_says(0, TransferEvent::Stopped);
        scenario.pass(Duration::from_millis(500));
        assert_eq!(scenario.granted[1].1.flow, Flow::Job(JobId(2)));

        scenario.receiver_says(1, TransferEvent::Drained);
        scenario.received_bytes = 2 * RATE;
        scenario.pass(Duration::from_millis(2500));
        assert_eq!(scenario.granted[2].1.purpose, purpose);
        assert_eq!(scenario.resumed_at, [2 * RATE]);
    }
}

#[test]
fn a_job_that_always_has_one_of_its_two_ports_does_not_starve_a_copy() {
    let mut scenario = Scenario::with_slots(4);
    for _ in 0..40 {
        scenario.want(1, 0, 2);
        scenario.want(1, 3, 1);
    }
    scenario.want_copy(Purpose::Repair, 1);
    for nth in 0..10 {
        scenario.pass(Duration::from_millis(400));
        scenario.receiver_says(nth, TransferEvent::Drained);
    }
    assert!(scenario.granted.iter().any(|(_, route)| route.flow == Flow::Repair));
}

#[test]
fn a_jobs_long_transfer_gives_way_to_a_copy_that_has_waited_for_its_slot_or_its_port() {
    for sender in [0, 2] {
        let mut scenario = Scenario { item_bytes: 600 * RATE, ..Scenario::with_slots(1) };
        scenario.want(1, sender, 3);
        scenario.want_copy(Purpose::Repair, 1);
        for tenth in 1..=52 {
            assert_eq!(scenario.granted.len(), 1);
            scenario.receiver_says(0, TransferEvent::Progress(tenth * RATE / 10));
            scenario.pass(Duration::from_millis(100));
        }
        scenario.sender_says(0, TransferEvent::Stopped);
        scenario.pass(Duration::from_millis(500));
        assert_eq!(scenario.granted[1].1.flow, Flow::Repair);
    }
}

#[test]
fn stand_ins_that_wait_for_each_other_do_not_keep_a_job_from_its_port_or_its_booking() {
    // One slot has three bookings. Stand-in 1 waits for the slot with the ports 2 and 3.
    for (stand_ins, sender) in [(3, 50), (2, 2)] {
        let mut scenario = Scenario::with_slots(1);
        scenario.table.open(Flow::Repair, "", 0);
        for nth in 0..stand_ins {
            let [from, to] = [2 * nth, 2 * nth + 1]
                .map(|node| Endpoint { node: NodeId(node), port: Port(node) });
            let item = Item::Blob { blob: BlobId(0), bytes: 600 * RATE, hash: Default::default() };
            let route = Route { flow: Flow::Repair, purpose: Purpose::StandIn, from, to };
            scenario.table.want(route, item);
            scenario.settle();
        }
        scenario.want(2, sender, 51);
        for tenth in 1..=200 {
            let latest = scenario.granted.len() - 1;
            scenario.receiver_says(latest, TransferEvent::Progress(tenth * RATE / 10));
            scenario.pass(Duration::from_millis(100));
        }
        let mut flows = scenario.granted.iter().map(|(_, route)| route.flow);
        assert!(flows.any(|flow| flow == Flow::Job(JobId(2))), "behind {stand_ins} stand-ins");
    }
}

#[test]
fn a_damaged_copy_frees_its_ports_as_soon_as_its_sender_has_stopped() {
    let mut scenario = Scenario::with_slots(1);
    scenario.want_copy(Purpose::ThirdCopy, 1);
    scenario.sender_says(0, TransferEvent::Failed(Failure::LostBlob(BlobId(0))));
    scenario.want_copy(Purpose::Repair, 1);
    scenario.pass(Duration::from_millis(500));
    assert_eq!(scenario.granted.len(), 1, "it may still be sending");
    scenario.sender_says(0, TransferEvent::Stopped);
    scenario.pass(Duration::from_millis(200));
    assert_eq!(scenario.granted.len(), 2);
}
