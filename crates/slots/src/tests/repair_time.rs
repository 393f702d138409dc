//! How repair and short transfers share the slots' time.

use super::*;

const TICK: Duration = Duration::from_millis(50);
const TICKS_A_SECOND: u64 = 20;

/// Plays the ends of copies that never end, and of jobs' transfers that take one tick.
struct Switch {
    scenario: Scenario,
    slots: usize,
    /// The places among the grants of those that are crossing, each with its age in ticks.
    crossing: Vec<(usize, u64)>,
    grants_seen: usize,
    /// For how many ticks a copy has crossed, by its sender.
    copied: std::collections::BTreeMap<u32, u64>,
    delivered: u64,
}

impl Switch {
    fn with_slots(slots: u32) -> Switch {
        let mut scenario = Scenario { item_bytes: RATE / 100, ..Scenario::with_slots(slots) };
        scenario.table.open(Flow::Job(JobId(3)), "cy", 0);
        scenario.table.open(Flow::Repair, "", 0);
        let (crossing, copied) = Default::default();
        Switch { scenario, slots: slots as usize, crossing, grants_seen: 0, copied, delivered: 0 }
    }

    fn want_copy(&mut self, from: u32, to: u32, want: fn(&mut SlotTable, Route, Item)) {
        let [from, to] = [from, to].map(|node| Endpoint { node: NodeId(node), port: Port(node) });
        let route = Route { flow: Flow::Repair, purpose: Purpose::StandIn, from, to };
        let item = Item::Blob { blob: BlobId(0), bytes: 6000 * RATE, hash: Default::default() };
        want(&mut self.scenario.table, route, item);
        self.scenario.settle();
    }

    /// Each of so many workers is to send a copy to the next.
    fn want_copies_around(&mut self, workers: u32) {
        (0..workers).for_each(|from| self.want_copy(from, (from + 1) % workers, SlotTable::want));
    }

    fn tick(&mut self) {
        self.scenario.pass(TICK);
        for (nth, age) in std::mem::take(&mut self.crossing) {
            let (id, route) = self.scenario.granted[nth];
            if route.flow != Flow::Repair {
                self.scenario.receiver_says(nth, TransferEvent::Drained);
                self.scenario.receiver_says(nth, TransferEvent::Stored);
                self.delivered += 1;
            } else if self.scenario.suspended.contains(&id) {
                self.scenario.sender_says(nth, TransferEvent::Stopped);
            } else {
                if age % 4 == 3 {
                    let bytes = (age + 1) * RATE / TICKS_A_SECOND;
                    self.scenario.receiver_says(nth, TransferEvent::Progress(bytes));
                }
                *self.copied.entry(route.from.node.0).or_default() += 1;
                self.crossing.push((nth, age + 1));
            }
        }
        let granted = &self.scenario.granted;
        self.crossing.extend((self.grants_seen..granted.len()).map(|nth| (nth, 0)));
        self.grants_seen = granted.len();
        let is_chained =
            |nth: usize| self.scenario.chained.iter().any(|(id, _)| *id == granted[nth].0);
        assert!(self.crossing.iter().filter(|(nth, _)| !is_chained(*nth)).count() <= self.slots);
    }

    fn pass_seconds(&mut self, seconds: u64) {
        (0..seconds * TICKS_A_SECOND).for_each(|_| self.tick());
    }

    /// For how many seconds copies have crossed, over all slots.
    fn copied_s(&self) -> u64 {
        self.copied.values().sum::<u64>() / TICKS_A_SECOND
    }

    /// Runs a job in each step of which all of so many workers send, and returns its seconds.
    fn seconds_for_steps(&mut self, steps: u32, workers: u32) -> u64 {
        let began = self.scenario.now;
        for step in 0..steps {
            let due = self.delivered + u64::from(workers);
            let receiver = |from| (from + 1 + step % (workers - 1)) % workers;
            (0..workers).for_each(|from| self.scenario.want(1, from, receiver(from)));
            while self.delivered < due {
                assert!(self.scenario.now - began < Duration::from_secs(600), "the job is starved");
                self.tick();
            }
        }
        (self.scenario.now - began).as_secs()
    }
}

#[test]
fn a_jobs_short_steps_do_not_each_wait_for_a_turn_of_a_copy() {
    for (slots, copies) in [(2, 8), (8, 16), (8, 2)] {
        let workers = copies.max(8);
        let alone_s = Switch::with_slots(slots).seconds_for_steps(40, workers);
        let mut switch = Switch::with_slots(slots);
        switch.want_copies_around(copies);
        switch.pass_seconds(1);
        let took_s = switch.seconds_for_steps(40, workers);
        assert!(took_s <= 3 * alone_s + 2, "{took_s} s, for {alone_s} s, beside {copies} copies");
    }
}

#[test]
fn repair_keeps_half_of_the_slots_time_however_many_users_want_all_ports() {
    for slots in [1, 2, 3, 8] {
        let mut switch = Switch::with_slots(slots);
        switch.want_copies_around(16);
        let mut held_ticks = 0;
        for tick in 0..60 * TICKS_A_SECOND as u32 {
            for job in 1..=3 {
                if switch.scenario.table.waiting_bytes(Flow::Job(JobId(job))) < RATE / 4 {
                    let receiver = |from| (from + 1 + tick % 15) % 16;
                    (0..16).for_each(|from| switch.scenario.want(job, from, receiver(from)));
                }
            }
            switch.tick();
            held_ticks += switch.scenario.table.held_by_repair() / RATE;
        }
        let (held_s, all_s) = (held_ticks / TICKS_A_SECOND, 60 * u64::from(slots));
        assert!(held_s + u64::from(slots) >= all_s / 2, "it held {held_s} of {all_s} s");
        assert!(switch.copied_s() >= all_s * 2 / 5, "it copied {} of {all_s} s", switch.copied_s());
        assert!(switch.delivered >= all_s * TICKS_A_SECOND / 4, "the jobs are starved");
    }
}

#[test]
fn repair_takes_all_slots_while_no_short_transfer_comes() {
    let mut switch = Switch::with_slots(8);
    switch.want_copies_around(16);
    switch.seconds_for_steps(1, 16);
    switch.pass_seconds(3);
    let before_s = switch.copied_s();
    switch.pass_seconds(10);
    assert_eq!(switch.copied_s() - before_s, 80);
}

#[test]
fn repair_that_can_never_use_half_of_its_ports_starves_no_job() {
    let mut switch = Switch::with_slots(8);
    // Nine ports send and nine receive, but only two copies can run at once.
    for other in 2..10 {
        switch.want_copy(0, other, SlotTable::want);
        switch.want_copy(other, 1, SlotTable::want);
    }
    switch.pass_seconds(5);
    assert!(switch.seconds_for_steps(10, 10) < 20);
}

#[test]
fn last_copies_take_the_slots_of_lesser_ones_that_have_begun() {
    let mut switch = Switch::with_slots(2);
    switch.want_copies_around(16);
    switch.pass_seconds(1);
    // One of them needs the very ports of a copy that runs.
    switch.want_copy(0, 1, SlotTable::want_first);
    switch.want_copy(20, 21, SlotTable::want_first);
    switch.pass_seconds(10);
    switch.copied.clear();
    switch.pass_seconds(10);
    assert_eq!(Vec::from_iter(switch.copied), [(0, 200), (20, 200)]);
}
