//! Divides a job's time among the things that it waited for.
//!
//! A [`Ledger`] is a sampling profiler of the critical path. It is told from time to time how the
//! job stands, and charges the time until the next observation accordingly. Every second is charged
//! exactly once, so the parts add up.
//!
//! - While input is being mapped, a second is shared out as the workers' speed is. If a quarter of
//!   that is on workers that have not started, then a quarter of the second is charged to them. What
//!   is charged to mapping itself is so the time that all workers together would have needed.
//! - After the maps, a second goes to the step that is furthest behind, or to the switch if its slots
//!   are full.
//! - If the switch was still far behind when the maps ended, faster maps would have gained nothing
//!   since it fell behind. So that stretch of the maps is charged to the switch too.
//! - A step that the job has been past before is lost work, unless a large partition was divided.

use sluice_protocol::{Cause, Lack, Partition, Step, Wave};
use std::collections::BTreeMap;

/// The switch is full if this part of its slots is busy.
const FULL: f64 = 0.8;
/// It is falling behind over any stretch in which it is full for this part of the time.
const BEHIND: f64 = 0.7;
/// It was far behind if it then needed this part of the job's time to catch up.
const FAR_BEHIND: f64 = 0.1;
/// The configured rate of a port counts for as much as this long a measurement.
const PRIOR_S: f64 = 0.5;

/// A cause, with the numbers of whatever it concerns.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs, reason = "they are those of a `TimePart`")]
pub struct Blame {
    pub cause: Cause,
    pub worker: Option<u32>,
    pub file: Option<u32>,
    pub partition: Option<Partition>,
    pub lack: Option<Lack>,
}

impl From<Cause> for Blame {
    fn from(cause: Cause) -> Blame {
        Blame { cause, worker: None, file: None, partition: None, lack: None }
    }
}

impl From<Lack> for Blame {
    fn from(lack: Lack) -> Blame {
        Blame { lack: Some(lack), ..Cause::Stall.into() }
    }
}

/// How the switch is used at a moment when the job has something to send.
#[derive(Clone, Copy, Debug, Default)]
pub struct Slots {
    /// The part of the slots that is busy.
    pub busy: f64,
    /// The job's own part of those.
    pub own: f64,
}

/// Seconds that have one cause.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Charge {
    /// How many.
    pub seconds: f64,
    /// Whom most of them were spent on or, if there is no majority, one of the last.
    pub blame: Blame,
    /// The lead of that, as in Boyer and Moore's majority vote.
    lead_s: f64,
}

impl Charge {
    fn new(blame: Blame, seconds: f64) -> Charge {
        Charge { seconds, blame, lead_s: seconds }
    }

    fn absorb(&mut self, later: Charge) {
        self.seconds += later.seconds;
        if later.blame == later.blame.cause.into() {
            return;
        }
        // Of the workers that have not started, the last one matters.
        let is_absent = later.blame.cause == Cause::LateWorkers && later.blame.file.is_none();
        if is_absent || self.blame == self.blame.cause.into() {
            (self.blame, self.lead_s) = (later.blame, self.seconds);
        } else if later.blame == self.blame {
            self.lead_s += later.lead_s;
        } else if later.lead_s > self.lead_s {
            (self.blame, self.lead_s) = (later.blame, later.lead_s - self.lead_s);
        } else {
            self.lead_s -= later.lead_s;
        }
    }
}

#[derive(Clone, Debug, Default)]
struct Charges(BTreeMap<(Step, Cause, Option<Lack>), Charge>);

impl Charges {
    fn add(&mut self, step: Step, charge: Charge) {
        if charge.seconds > 0.0 {
            let entry = self.0.entry((step, charge.blame.cause, charge.blame.lack));
            entry.and_modify(|sum| sum.absorb(charge)).or_insert(charge);
        }
    }

    fn add_all(&mut self, later: Charges) {
        later.0.into_iter().for_each(|((step, ..), charge)| self.add(step, charge));
    }

    fn add_full_slots(&mut self, step: Step, slots: Slots, seconds: f64) {
        self.add(step, Charge::new(Cause::Switch.into(), seconds * slots.own));
        self.add(step, Charge::new(Cause::OtherJobs.into(), seconds * (1.0 - slots.own)));
    }
}

/// The last stretch of the maps in which the switch has been falling behind. Its moments with full
/// slots are charged twice, and only one of the two is used.
#[derive(Clone, Debug, Default)]
struct Stretch {
    as_mapping: Charges,
    as_switch: Charges,
    /// The time with full slots, less [`BEHIND`] of all the time. The stretch ends when this is
    /// negative.
    excess_s: f64,
}

/// The account of one job's time. It takes the same room however long the job runs.
#[derive(Clone, Debug, Default)]
pub struct Ledger {
    charges: Charges,
    stretch: Stretch,
    /// For how long after the maps the slots were full of what the maps had made.
    catching_up_s: f64,
    /// The time for which the job has held slots, as if it had held all of them.
    switch_s: f64,
    /// The last observation, and its time.
    step: Step,
    slots: Slots,
    shares: Vec<(Blame, f64)>,
    since_s: f64,
    furthest: Step,
    late_waves: BTreeMap<Wave, Charge>,
}

impl Ledger {
    /// The ledger of a job that from its submission until the first observation waits for this.
    pub fn new(waiting_for: Cause) -> Ledger {
        Ledger { shares: vec![(waiting_for.into(), 1.0)], ..Ledger::default() }
    }

    /// Notes how the job stands from now on. `shares` has what it waits for, with weights of which
    /// some must be positive. `lost` is the worker that left last, if any has.
    pub fn observe(
        &mut self,
        now_s: f64,
        step: Step,
        slots: Slots,
        shares: Vec<(Blame, f64)>,
        lost: Option<u32>,
    ) {
        self.charge_until(now_s);
        self.furthest = self.furthest.max(step);
        (self.step, self.slots, self.shares) = match step < self.furthest {
            true => {
                let last = self.shares.first().map(|(blame, _)| *blame);
                let divided = last.filter(|it| it.cause == Cause::LargePartition && lost.is_none());
                let blame = divided.unwrap_or(Blame { worker: lost, ..Cause::LostWork.into() });
                (step, Slots::default(), vec![(blame, 1.0)])
            }
            false => (step, slots, shares),
        };
    }

    /// Notes that the job goes through its steps once more, over other files, and has lost no work.
    pub fn begin_another_round(&mut self) {
        self.furthest = Step::Start;
        let all = [&mut self.charges, &mut self.stretch.as_mapping, &mut self.stretch.as_switch];
        let charges = all
            .into_iter()
            .flat_map(|charges| charges.0.values_mut())
            .chain(self.late_waves.values_mut());
        let shares = self.shares.iter_mut().map(|(blame, _)| blame);
        charges.map(|charge| &mut charge.blame).chain(shares).for_each(|blame| blame.file = None);
    }

    /// Notes that a wave has stayed open for so much longer, although its share of the input is
    /// mapped.
    pub fn delay_wave(&mut self, wave: Wave, seconds: f64, blame: Blame) {
        let charge = Charge::new(blame, seconds);
        self.late_waves.entry(wave).and_modify(|sum| sum.absorb(charge)).or_insert(charge);
    }

    /// The wave that was delayed longest.
    pub fn latest_wave(&self) -> Option<(Wave, Charge)> {
        let waves = self.late_waves.iter().map(|(wave, charge)| (*wave, *charge));
        waves.max_by(|a, b| a.1.seconds.total_cmp(&b.1.seconds))
    }

    /// What a slot has carried while the job held it, as a part of the rate of a port, if the job's
    /// bytes need the switch for `crossing_s` at that rate. A short job tells little, so its
    /// figure is near 1.
    pub fn slot_efficiency(&self, crossing_s: f64) -> f64 {
        (crossing_s + PRIOR_S) / (self.switch_s + PRIOR_S)
    }

    fn charge_until(&mut self, now_s: f64) {
        let seconds = (now_s - self.since_s).max(0.0);
        self.since_s += seconds;
        self.switch_s += seconds * self.slots.busy * self.slots.own;
        let (step, is_full) = (self.step, self.slots.busy >= FULL);
        if is_full && (Step::Flush..=Step::Shuffle).contains(&step) {
            self.catching_up_s += seconds;
        }
        if is_full && step > Step::Map {
            // Reducing needs no slot, so they are full of the copies of other parts.
            let step = if step == Step::Reduce { Step::Copy } else { step };
            return self.charges.add_full_slots(step, self.slots, seconds);
        }
        let charges = if is_full { &mut self.stretch.as_mapping } else { &mut self.charges };
        let all: f64 = self.shares.iter().map(|(_, weight)| weight).sum();
        for &(blame, weight) in &self.shares {
            charges.add(step, Charge::new(blame, seconds * weight / all));
        }
        if is_full {
            self.stretch.as_switch.add_full_slots(step, self.slots, seconds);
        }
        if step == Step::Map && self.furthest == Step::Map {
            self.stretch.excess_s += seconds * (f64::from(is_full) - BEHIND);
            if self.stretch.excess_s < 0.0 {
                self.charges.add_all(std::mem::take(&mut self.stretch).as_mapping);
            }
        }
    }

    /// The parts of the time until `now_s`, in the order of their steps.
    ///
    /// `backlog_s` is how long the shuffle is yet expected to outlast the maps, and `remapped` is the
    /// part of the mapping so far that has been lost.
    pub fn parts(&self, now_s: f64, backlog_s: f64, remapped: f64) -> Vec<(Step, Charge)> {
        let mut ledger = self.clone();
        ledger.charge_until(now_s);
        let Ledger { mut charges, stretch, catching_up_s, .. } = ledger;
        let was_far_behind = catching_up_s + backlog_s >= FAR_BEHIND * now_s;
        charges.add_all(if was_far_behind { stretch.as_switch } else { stretch.as_mapping });
        if let Some(mapping) = charges.0.get_mut(&(Step::Map, Cause::Mapping, None)) {
            let lost_s = mapping.seconds * remapped;
            mapping.seconds -= lost_s;
            charges.add(Step::Map, Charge::new(Cause::LostWork.into(), lost_s));
        }
        charges.0.into_iter().map(|((step, ..), charge)| (step, charge)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use {Cause::*, Step::*};

    const IDLE: Slots = Slots { busy: 0.0, own: 0.0 };
    const OURS: Slots = Slots { busy: 1.0, own: 1.0 };

    fn on(cause: Cause, worker: u32) -> Blame {
        Blame { worker: Some(worker), ..cause.into() }
    }

    /// So many seconds in which a job stands in one way.
    type Spell<'a> = (u32, Step, Slots, &'a [(Blame, f64)]);

    fn parts(spells: &[Spell]) -> Vec<(Step, Blame, f64)> {
        let (mut ledger, mut now_s) = (Ledger::new(Queue), 0.0);
        for &(seconds, step, slots, shares) in spells {
            for _ in 0..seconds {
                ledger.observe(now_s, step, slots, shares.into(), Some(9));
                now_s += 1.0;
            }
        }
        let parts = ledger.parts(now_s, 0.0, 0.0).into_iter();
        parts.map(|(step, charge)| (step, charge.blame, charge.seconds)).collect()
    }

    fn only(cause: Cause) -> [(Blame, f64); 1] {
        [(cause.into(), 1.0)]
    }

    #[test]
    fn a_second_of_mapping_is_shared_out_as_the_workers_speed_is() {
        let parts = parts(&[
            (8, Map, IDLE, &[(Mapping.into(), 1.0), (on(LateWorkers, 1), 3.0)]),
            (2, Map, IDLE, &[(Mapping.into(), 2.0), (on(LateWorkers, 2), 2.0)]),
            (4, Map, IDLE, &[(Mapping.into(), 1.0), (on(Straggler, 3), 3.0)]),
            (1, Map, IDLE, &[(Mapping.into(), 2.0), (on(Straggler, 4), 2.0)]),
        ]);
        let expected = [(Mapping.into(), 4.5), (on(LateWorkers, 2), 7.0), (on(Straggler, 3), 3.5)];
        assert_eq!(parts, expected.map(|(blame, seconds)| (Map, blame, seconds)));
    }

    #[test]
    fn a_straggler_costs_nothing_while_the_switch_is_far_behind() {
        let straggling = [(on(Straggler, 3), 1.0)];
        let run = |shuffle_s, step| {
            parts(&[
                (3, Map, OURS, &only(Mapping)),
                (6, Map, IDLE, &only(Mapping)),
                (10, Map, OURS, &only(Mapping)),
                (1, Map, IDLE, &only(Mapping)),
                (20, Map, OURS, &straggling),
                (shuffle_s, step, OURS, &only(Finishing)),
            ])
        };
        let switch = Blame::from(Switch);
        let behind = [(Map, Mapping.into(), 10.0), (Map, switch, 30.0), (Shuffle, switch, 39.0)];
        assert_eq!(run(39, Shuffle), behind);
        // A switch that keeps up is not to blame, nor one that has only the output left to copy.
        let maps = [(Map, Mapping.into(), 20.0), (Map, on(Straggler, 3), 20.0)];
        assert_eq!(run(1, Shuffle)[..2], maps);
        assert_eq!(run(39, Copy)[..2], maps);
    }

    #[test]
    fn full_slots_are_charged_to_those_who_hold_them() {
        let shared = Slots { busy: 1.0, own: 0.25 };
        let expected = [(Shuffle, OtherJobs.into(), 6.0), (Shuffle, Switch.into(), 2.0)];
        assert_eq!(parts(&[(8, Shuffle, shared, &only(Finishing))]), expected);
    }

    #[test]
    fn a_step_that_is_taken_again_is_lost_work() {
        let parts = parts(&[
            (5, Map, IDLE, &only(Mapping)),
            (1, Reduce, IDLE, &only(Finishing)),
            (3, Map, OURS, &only(Mapping)),
            (1, Reduce, IDLE, &only(Finishing)),
        ]);
        assert_eq!(parts[1..], [(Map, on(LostWork, 9), 3.0), (Reduce, Finishing.into(), 2.0)]);
    }

    #[test]
    fn shuffling_the_pieces_of_a_large_partition_is_charged_to_it() {
        let mut ledger = Ledger::new(Queue);
        ledger.observe(0.0, Reduce, IDLE, only(LargePartition).into(), None);
        ledger.observe(1.0, Shuffle, IDLE, only(Finishing).into(), None);
        ledger.observe(2.0, Shuffle, IDLE, only(Finishing).into(), None);
        assert!(ledger.parts(3.0, 0.0, 0.0).iter().all(|it| it.1.blame.cause == LargePartition));
    }

    proptest! {
        #[test]
        fn the_parts_add_up_whatever_is_observed(
            moments in prop::collection::vec((0.0..9.0, 0..4usize, 0.5..1.0, 0.0..1.0), 0..99),
            backlog_s in 0.0..50.0,
            remapped in 0.0..1.0,
        ) {
            let (mut ledger, mut now_s) = (Ledger::new(Queue), 0.0);
            for (gap_s, step, busy, own) in moments {
                now_s += gap_s;
                let step = [Map, Map, Flush, Reduce][if now_s < 100.0 { 0 } else { step }];
                let shares = vec![(Mapping.into(), busy), (on(Holder, 1), own)];
                ledger.observe(now_s, step, Slots { busy, own }, shares, None);
            }
            let parts = ledger.parts(now_s + 1.0, backlog_s, remapped);
            let sum_s: f64 = parts.iter().map(|(_, charge)| charge.seconds).sum();
            prop_assert!((sum_s - now_s - 1.0).abs() < 1e-6);
        }
    }
}
