//! How a wave gets on while workers keep leaving, as in a rolling restart.
//!
//! A partition that has lost its reducer needs the outputs of all workers that have left since they sent
//! them. Making one again takes it out of every partition of the wave, so none can be reduced meanwhile. If
//! workers leave faster than that is done, the wave never ends. So a wave that has been set back
//! several times first finishes the partitions that lack nothing, whose parts are then sealed.

use super::Stage;
use super::partitions::SegmentState;
use crate::job::context::Context;
use crate::tuning::{LOOK_AT_SETBACKS_EVERY, MAX_WAVE_SETBACKS};
use sluice_protocol::{MapOutputId, Partition, Wave};
use std::collections::BTreeMap;

impl Stage {
    /// Those of the lost outputs that should be made again now.
    pub(super) fn due_for_remaking(
        &mut self,
        cx: &mut Context,
        lost: Vec<MapOutputId>,
    ) -> Vec<MapOutputId> {
        if !self.is_last() || !self.plan.is_staged() {
            return lost;
        }
        let mut by_wave = BTreeMap::<_, Vec<_>>::new();
        for id in lost {
            by_wave.entry(self.plan.wave_of(self.outputs.places(id)[0])).or_default().push(id);
        }
        by_wave.retain(|&wave, lost| {
            let is_due = self.waves[wave as usize].setbacks < MAX_WAVE_SETBACKS
                || !self.can_mostly_do_without(cx, wave, lost);
            match is_due {
                true => self.waves[wave as usize].setbacks += 1,
                false => cx.reconcile_in(LOOK_AT_SETBACKS_EVERY),
            }
            is_due
        });
        by_wave.into_values().flatten().collect()
    }

    /// Whether most of a wave's unreduced partitions have all that they need of these outputs.
    fn can_mostly_do_without(&self, cx: &Context, wave: Wave, lost: &[MapOutputId]) -> bool {
        let has_all = |partition: &Partition| {
            let mut segments =
                lost.iter().filter_map(|id| self.partitions[*partition].segment(*id));
            segments.all(|segment| segment.state == SegmentState::AtReducer)
        };
        let unreduced =
            self.plan.partitions_of(wave).filter(|id| !self.is_reduced(cx.cluster, *id));
        let (ready, lacking): (Vec<_>, Vec<_>) = unreduced.partition(has_all);
        ready.len() > lacking.len()
    }
}
