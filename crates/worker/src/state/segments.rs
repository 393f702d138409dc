//! The segments that a worker has for one job: those of its own map outputs, and those it was sent.
//!
//! Whenever enough segments of a partition have arrived, they are merged into a *pre-merged run*.
//! The reduce, which the job's end waits for, then has fewer streams to read, already combined. A
//! pre-merged run is only a shortcut. The leader knows nothing of it, its segments are kept, and
//! it stands in for them only in a merge that names them all.

use super::{Disk, Held};
use sluice_protocol::{Failure, MapOutput, MapOutputId, Partition, RecordTotals, StageOutput};
use std::collections::{BTreeMap, BTreeSet};

/// About as many as the smallest workspace merges in one pass.
pub(super) const SEGMENTS_PER_PREMERGE: usize = 64;

/// A segment's name.
pub type SegmentId = (MapOutputId, Partition);

/// Some segments of one partition, merged and combined.
pub struct PremergedRun<D: Disk> {
    /// The segments' partition.
    pub partition: Partition,
    /// The segments' map outputs, in ascending order.
    pub map_outputs: Vec<MapOutputId>,
    /// The result, as the file's segment for partition 0. It has none if no records remained.
    pub file: D::Output,
    /// The records that were read from the segments.
    pub read: RecordTotals,
    /// The records that were written to the file.
    pub written: RecordTotals,
}

/// What a merge of one partition reads.
pub struct MergeInputs<D: Disk> {
    /// The streams. A pre-merged run goes by the name of its first map output. If it proves
    /// damaged, the leader invalidates that map output, and so the run is never used again.
    pub segments: Vec<(MapOutputId, D::Segment)>,
    /// Adding this to the totals of what is read gives the totals of the original segments. A
    /// record that was lost in either merge leaves the sum wrong, for the leader to notice.
    pub correction: RecordTotals,
}

/// What the leader was told of a file of segments that was made here.
pub(super) enum Description {
    Flushed(Box<MapOutput>),
    Staged(StageOutput),
}

pub(super) struct SegmentTable<D: Disk> {
    outputs: BTreeMap<MapOutputId, (Description, D::Output)>,
    received: BTreeMap<SegmentId, D::Segment>,
    /// The received segments that no pre-merge has been started for.
    unmerged: BTreeMap<Partition, BTreeSet<MapOutputId>>,
    premerged: BTreeMap<Partition, Vec<PremergedRun<D>>>,
}

impl<D: Disk> Default for SegmentTable<D> {
    fn default() -> Self {
        SegmentTable {
            outputs: BTreeMap::new(),
            received: BTreeMap::new(),
            unmerged: BTreeMap::new(),
            premerged: BTreeMap::new(),
        }
    }
}

impl<D: Disk> SegmentTable<D> {
    pub fn map_outputs(&self) -> impl Iterator<Item = &MapOutput> {
        self.outputs.values().filter_map(|(output, _)| match output {
            Description::Flushed(output) => Some(&**output),
            Description::Staged(_) => None,
        })
    }

    pub fn stage_outputs(&self) -> impl Iterator<Item = &StageOutput> {
        self.outputs.values().filter_map(|(output, _)| match output {
            Description::Staged(output) => Some(output),
            Description::Flushed(_) => None,
        })
    }

    pub fn received(&self) -> impl Iterator<Item = SegmentId> {
        self.received.keys().copied()
    }

    pub fn has_output(&self, id: MapOutputId) -> bool {
        self.outputs.contains_key(&id)
    }

    pub fn own(&self, id: MapOutputId) -> Option<&D::Output> {
        self.outputs.get(&id).map(|(_, file)| file)
    }

    pub fn add_output(&mut self, id: MapOutputId, output: Description, file: D::Output) {
        self.outputs.insert(id, (output, file));
    }

    pub fn remove_output(&mut self, id: MapOutputId) -> Option<D::Output> {
        self.outputs.remove(&id).map(|(_, file)| file)
    }

    /// Returns the files that it no longer has.
    pub fn forget_lost(&mut self, is_lost: impl Fn(Held<'_, D>) -> bool) -> Vec<D::Output> {
        for ((map_output, partition), _) in
            self.received.extract_if(.., |_, segment| is_lost(Held::Segment(segment)))
        {
            self.unmerged.entry(partition).or_default().remove(&map_output);
        }
        let outputs = self.outputs.extract_if(.., |_, (_, file)| is_lost(Held::Output(file)));
        let mut lost = Vec::from_iter(outputs.map(|(_, (_, file))| file));
        for runs in self.premerged.values_mut() {
            lost.extend(
                runs.extract_if(.., |run| is_lost(Held::Output(&run.file))).map(|run| run.file),
            );
        }
        lost
    }

    pub fn add_premerged(&mut self, run: PremergedRun<D>) {
        self.premerged.entry(run.partition).or_default().push(run);
    }

    /// Enters a segment, and returns the map outputs whose segments are now worth merging.
    pub fn receive(&mut self, id: SegmentId, segment: D::Segment) -> Option<Vec<MapOutputId>> {
        self.received.insert(id, segment);
        let (map_output, partition) = id;
        let unmerged = self.unmerged.entry(partition).or_default();
        unmerged.insert(map_output);
        (unmerged.len() >= SEGMENTS_PER_PREMERGE).then(|| Vec::from_iter(std::mem::take(unmerged)))
    }

    pub fn forget_received(&mut self, id: SegmentId, copy: &D::Segment) {
        if self.received.get(&id) == Some(copy) {
            self.received.remove(&id);
        }
    }

    pub fn find(&self, id: SegmentId) -> Result<D::Segment, Failure> {
        let (map_output, partition) = id;
        let own = self.own(map_output).and_then(|file| D::segment(file, partition));
        own.or_else(|| self.received.get(&id).cloned()).ok_or(Failure::LostSegment(map_output))
    }

    pub fn merge_inputs(
        &self,
        map_outputs: &[MapOutputId],
        partition: Partition,
    ) -> Result<MergeInputs<D>, Failure> {
        let found = map_outputs.iter().map(|id| Ok((*id, self.find((*id, partition))?)));
        let mut unmerged = found.collect::<Result<BTreeMap<_, _>, Failure>>()?;
        let (mut segments, mut correction) = (Vec::new(), RecordTotals::default());
        for run in self.premerged.get(&partition).into_iter().flatten() {
            if run.map_outputs.iter().all(|id| unmerged.contains_key(id)) {
                run.map_outputs.iter().for_each(|id| _ = unmerged.remove(id));
                segments.extend(run.map_outputs.first().copied().zip(D::segment(&run.file, 0)));
                correction += RecordTotals {
                    records: run.read.records.wrapping_sub(run.written.records),
                    checksum: run.read.checksum.wrapping_sub(run.written.checksum),
                };
            }
        }
        segments.extend(unmerged);
        Ok(MergeInputs { segments, correction })
    }
}
