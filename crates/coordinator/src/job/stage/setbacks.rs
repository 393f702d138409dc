//! How a wave gets on while workers keep leaving, as in a rolling restart.
//!
//! A partition that has lost its reducer needs the outputs of all workers that have left since they sent
//! them. Making one again takes it out of every partition of the wave, so none can be reduced meanwhile. If
//! reducers leave faster than that is done, the wave never ends. So a wave that has been set back several
//! times moves to the workers that have left once and are back, whose turn is over.

use super::Stage;
use crate::job::context::Context;
use crate::tuning::MAX_WAVE_SETBACKS;
use sluice_protocol::{MapOutputId, Wave};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};

impl Stage {
    /// Has these outputs made again, which are still needed and out of reach.
    pub(super) fn set_back(&mut self, cx: &mut Context, lost: &[MapOutputId], closed_waves: u32) {
        let first_partitions = lost.iter().filter_map(|id| self.outputs.places(*id).first());
        let waves =
            BTreeSet::from_iter(first_partitions.map(|partition| self.plan.wave_of(*partition)));
        lost.iter().for_each(|id| self.lose(cx, *id));
        // One stage would have to send all again, and a reduce on a base has to run where that lies.
        let can_move = self.plan.is_staged() && cx.job.base.is_none();
        for wave in waves {
            let setbacks = &mut self.waves[wave as usize].setbacks;
            *setbacks = setbacks.saturating_add(1);
            if can_move
                && *setbacks >= MAX_WAVE_SETBACKS
                && self.plan.planned_wave(wave) < closed_waves
            {
                self.move_to_shelters(cx, wave);
            }
        }
    }

    /// Deals a wave's other partitions to the shelters, in proportion to their speeds.
    fn move_to_shelters(&mut self, cx: &mut Context, wave: Wave) {
        let mut counts = BTreeMap::from_iter(shelters(cx).into_iter().map(|id| (id, 0.0)));
        let (speeds, mut exposed) = (cx.cluster.workers().speeds(cx.job.kind()), Vec::new());
        for partition in
            self.plan.partitions_of(wave).filter(|id| self.wants_reduce(cx.cluster, *id))
        {
            match self.partitions[partition].reducer.and_then(|id| counts.get_mut(&id)) {
                Some(count) => *count += 1.0,
                None => exposed.push(partition),
            }
        }
        for partition in exposed {
            let load = |(id, count): &(&NodeId, &mut f64)| (**count + 1.0) / speeds[id.0 as usize];
            let best = counts.iter_mut().min_by(|one, other| load(one).total_cmp(&load(other)));
            let Some((&shelter, count)) = best else { return };
            *count += 1.0;
            tracing::debug!(partition, "a partition moves to a worker that has come back");
            self.place(cx, partition, Some(shelter));
        }
    }
}

/// The sound workers that have left once and are back, unless they are too few to take a wave.
fn shelters(cx: &Context) -> Vec<NodeId> {
    let (job, workers) = (&*cx.job, cx.cluster.workers());
    let back = workers.schedulable_for(cx.now(), &job.program).filter(|(id, worker)| {
        job.absentees.departures(*id) == 1
            && job.crew.can_reduce(*id)
            && !worker.is_sick()
            && !job.seems_hung(*id)
    });
    let back = Vec::from_iter(back.map(|(id, _)| id));
    let fewest = (cx.cluster.topology().slots() as usize / 2).min(workers.len() / 4).max(3);
    if back.len() >= fewest { back } else { Vec::new() }
}
