//! Recomputing a lost map output, so that the waves which are done with it need not be redone.
//!
//! A map output spans waves. If it were simply invalidated, every stage map that has read it would be
//! too, those would need their other sources again, and so on back to the first wave. But a
//! deterministic mapper makes the same records from the same split. So the lost output's splits are
//! mapped again, each exactly as before, into *replacements* that stand for it from then on. The
//! stage maps that have read it count as having read those, and the others wait for them.
//!
//! If a split turns out otherwise than before, the lost output is invalidated after all. A split
//! need not be mapped if its [kept run](super::reuse) can still be had. To a new leader a replacement is a
//! map output like any other, and the rest of the lost one comes [from the log](super::logged).

use super::*;

impl MapStage {
    /// Has the splits of a map output mapped again, without taking it out of the job.
    pub fn recompute(&mut self, id: MapOutputId) {
        // A split that was joined from kept runs may be far too large to map as one.
        let is_reused = |split: &Split| self.kept.is_reused(split);
        // The waves that have read it would go on with records of a copy that nothing awaits a proof of.
        let is_unproved = |lineage: &Lineage| lineage.open_proofs(&self.locality).next().is_some();
        let is_unfit =
            |lineage: &Lineage| is_unproved(lineage) || lineage.splits.iter().any(is_reused);
        if self.outputs.get(&id).is_some_and(is_unfit) {
            return self.invalidate(id);
        }
        let Some(lineage) = self.outputs.remove(&id) else { return };
        for split in &lineage.splits {
            self.input.mark_lost(split, id);
            self.release(split);
        }
        self.lost.insert(id, lineage);
        self.events.push(MapEvent::Lost(id));
    }

    /// The lost map output that these splits are of, if each is one of its splits and has the same
    /// first and last record as before.
    pub(super) fn replaced_by(&self, splits: &[FlushedSplit]) -> Option<MapOutputId> {
        let of = self.input.lost(&splits.first()?.split)?.of;
        let is_same = |FlushedSplit { split, boundaries, cuts, .. }: &FlushedSplit| {
            self.input.lost(split) == Some(LostSplit { of, boundaries: *boundaries, cuts: *cuts })
        };
        splits.iter().all(is_same).then_some(of)
    }

    /// Whether a map output is a replacement, or a lost one that has come back before any of it was
    /// replaced, or has nothing of a lost one.
    pub(super) fn agrees_with_lost(&self, id: MapOutputId, splits: &[FlushedSplit]) -> bool {
        let replaces = self.replaced_by(splits);
        match self.lost.get(&id) {
            Some(lost) => replaces == Some(id) && lost.splits.len() == splits.len(),
            None => {
                replaces.is_some()
                    || !splits.iter().any(|flushed| self.touches_lost(&flushed.split))
            }
        }
    }

    pub(super) fn touches_lost(&self, split: &Split) -> bool {
        self.input.lost(split).is_some() || self.input.cuts_lost(split).is_some()
    }

    /// Notes that some splits of a lost map output are in a replacement, and says whether all are.
    pub(super) fn replace(&mut self, of: MapOutputId, splits: &[Split]) -> bool {
        splits.iter().for_each(|split| self.input.unmark_lost(split));
        let lost = self.lost.get_mut(&of).expect("its splits were marked");
        lost.splits.retain(|split| !splits.contains(split));
        lost.is_remainder = true;
        lost.splits.is_empty() && self.forget_lost(of).is_some()
    }

    /// Invalidates a lost map output. Its replacements stay, as ordinary map outputs.
    pub(super) fn stop_recomputing(&mut self, cx: &mut Context, id: MapOutputId) {
        let Some(missing) = self.forget_lost(id) else { return };
        for split in missing {
            self.input.unmark_lost(&split);
            self.revoke(cx, &split);
        }
        self.events.push(MapEvent::Invalidated(id));
    }

    /// Returns the splits that are in no replacement.
    fn forget_lost(&mut self, id: MapOutputId) -> Option<Vec<Split>> {
        let Lineage { splits, accumulators, .. } = self.lost.remove(&id)?;
        accumulators.labels.iter().for_each(|label| self.labels.remove(label));
        Some(splits)
    }
}
