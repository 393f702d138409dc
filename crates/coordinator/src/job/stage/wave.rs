//! One wave's way through one stage.
//!
//! ```text
//! broadcast known ─► every source mapped ─► complete ─► its partitions are reduced
//! ```
//!
//! A fault or a late record can send a wave back to any earlier step. The planned wave of a plan
//! of one stage has no sources and no broadcast, and is complete when the job's maps are.
//!
//! A *source* is one of the job's map outputs that has segments in the wave. It is in exactly one
//! task, or else *pending* or, while it is being recomputed, *missing*. So a wave whose sources are
//! all in finished tasks has every record once.

use super::broadcast::{DIRECT_DIGEST, WaveBroadcast};
use super::digest_of;
use super::partitions::hash;
use super::preview::Preview;
use crate::job::rechecked::Rechecked;
use sluice_catalog::checkpoint::FinishedWave;
use sluice_protocol::{MapOutputId, RecordTotals, Segment, Time};
use sluice_slots::NodeId;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Default)]
pub(super) struct WaveState {
    /// What the stage before made of the wave, while that stage has a result.
    pub broadcast: Option<WaveBroadcast>,
    /// The bytes that have been broadcast for the wave, in any stage.
    pub broadcast_bytes: u64,
    /// Whether the wave has left the stages, which is for good. All but the last then leave it alone.
    pub is_direct: bool,
    pub preview: Preview,
    sources: Rechecked<BTreeMap<MapOutputId, Source>>,
    /// The wrapping sum of their sizes.
    source_bytes: u64,
    /// Names the records in the sources, and so stays the same when one is replaced. Until then it is
    /// the wrapping sum of the sources' hashes, under any leader.
    pub version: u64,
    /// What an earlier leader has logged of the wave's parts, and whether that holds.
    pub logged: Option<Arc<FinishedWave>>,
    pub is_inherited: bool,
    /// How often outputs of its stage maps were lost, and had to be made again.
    pub setbacks: u32,
    /// No entry is empty.
    pending: Rechecked<BTreeMap<NodeId, Pending>>,
    missing: Rechecked<BTreeSet<MapOutputId>>,
    tasks: Rechecked<BTreeMap<MapOutputId, StageMapTask>>,
    running: usize,
    /// The broadcast's digest, `source_bytes` and `running` at the last check.
    checked_with: Cell<(Option<u64>, u64, usize)>,
    /// Set while the wave's partitions are believed to have all of their segments.
    pub is_complete: bool,
    /// The reducers that the broadcast had reached, and a digest of what the wave's results depend
    /// on besides their segments. Both are as of when it was last complete.
    pub informed: Vec<NodeId>,
    pub digest: u64,
}

struct Source {
    worker: NodeId,
    bytes: u64,
    totals: RecordTotals,
    task: Option<MapOutputId>,
    is_lost: bool,
}

/// One worker's pending sources.
#[derive(Default)]
pub(super) struct Pending {
    pub sources: BTreeSet<MapOutputId>,
    /// Sizes are a worker's word, so this sum wraps.
    pub bytes: u64,
}

/// A stage map that is running, or whose output is in use. It goes by the name of that output.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct StageMapTask {
    pub worker: NodeId,
    /// What it has read, or the replacements of that.
    pub sources: Vec<MapOutputId>,
    /// The digest of the broadcast that it was given.
    pub digest: u64,
    pub running_since: Option<Time>,
}

impl WaveState {
    pub fn broadcast_digest(&self) -> Option<u64> {
        self.broadcast.as_ref().map(|broadcast| broadcast.digest)
    }

    /// Whether the wave's present tasks and reduces are those of the direct path.
    pub fn forwards(&self) -> bool {
        self.broadcast_digest() == Some(DIRECT_DIGEST)
    }

    pub fn has_broadcast_on(&self, worker: NodeId) -> bool {
        self.broadcast.as_ref().is_some_and(|it| it.spread.has_all(worker))
    }

    /// Whether most of the stage maps that have been started have ended.
    pub fn is_mostly_mapped(&self) -> bool {
        4 * self.running <= self.tasks.len()
    }

    /// Whether every source is mapped, with the present broadcast.
    pub fn is_mapped(&self) -> bool {
        self.broadcast.is_some()
            && self.pending.is_empty()
            && self.missing.is_empty()
            && self.running == 0
    }

    /// Adds a source. If it replaces one that a task has read, that task has its records already.
    pub fn add_source(
        &mut self,
        id: MapOutputId,
        worker: NodeId,
        segments: &[Segment],
        replaces: Option<MapOutputId>,
    ) {
        let bytes = segments.iter().map(|segment| segment.bytes).fold(0, u64::saturating_add);
        let totals = segments.iter().map(|segment| segment.totals).sum();
        self.sources.insert(id, Source { worker, bytes, totals, task: None, is_lost: false });
        self.source_bytes = self.source_bytes.wrapping_add(bytes);
        if replaces.is_none_or(|lost| !self.sources.contains_key(&lost)) {
            self.version = self.version.wrapping_add(hash(id));
        }
        let task = replaces.and_then(|lost| self.task_of(lost));
        task.and_then(|task| self.tasks.get_mut(&task))
            .into_iter()
            .for_each(|it| it.sources.push(id));
        self.set_task(id, task);
    }

    /// Notes that a source can no longer be read, or can again.
    pub fn set_lost(&mut self, id: MapOutputId, is_lost: bool) {
        self.sources.entry(id).and_modify(|source| source.is_lost = is_lost);
        self.set_task(id, self.task_of(id));
    }

    pub fn is_lost(&self, id: MapOutputId) -> bool {
        self.sources.get(&id).is_some_and(|source| source.is_lost)
    }

    /// Takes a source's records out of the version. Some of a lost one's may stay behind in replacements,
    /// so the version must then be one that the wave has never had.
    pub fn disown(&mut self, id: MapOutputId) {
        self.version = match self.is_lost(id) {
            true => digest_of([self.version, id.0]),
            false => self.version.wrapping_sub(hash(id)),
        };
    }

    pub fn sources(&self) -> impl Iterator<Item = MapOutputId> {
        self.sources.keys().copied()
    }

    /// Forgets a source. A task that has read it is left with its replacements.
    pub fn remove_source(&mut self, id: MapOutputId) {
        if let Some(task) = self.task_of(id).and_then(|task| self.tasks.get_mut(&task)) {
            assert!(self.sources[&id].is_lost, "a task would outlive its source {id}");
            task.sources.retain(|source| *source != id);
        }
        self.take_pending(id);
        let bytes = self.sources.remove(&id).map_or(0, |source| source.bytes);
        self.source_bytes = self.source_bytes.wrapping_sub(bytes);
    }

    /// The size of the sources that do not wait for a task.
    pub fn mapped_bytes(&self) -> u64 {
        self.pending.values().fold(self.source_bytes, |rest, it| rest.wrapping_sub(it.bytes))
    }

    pub fn source_bytes(&self) -> u64 {
        self.source_bytes
    }

    pub fn pending(&self) -> &BTreeMap<NodeId, Pending> {
        &self.pending
    }

    /// The records that these sources have in the wave.
    pub fn totals(&self, sources: &[MapOutputId]) -> RecordTotals {
        sources.iter().map(|id| self.sources[id].totals).sum()
    }

    /// Enters a task, unless one of its sources is not pending on its worker.
    pub fn add_task(&mut self, id: MapOutputId, task: StageMapTask) -> bool {
        let has_all = |it: &Pending| task.sources.iter().all(|source| it.sources.contains(source));
        let fits = self.pending.get(&task.worker).is_some_and(has_all)
            && task.sources.is_sorted_by(|a, b| a < b)
            && !task.sources.is_empty();
        if fits {
            task.sources.iter().for_each(|source| self.set_task(*source, Some(id)));
            self.running += usize::from(task.running_since.is_some());
            assert_eq!(self.tasks.insert(id, task), None, "task {id} was entered twice");
        }
        fits
    }

    /// Forgets a task. Its sources are pending again.
    pub fn remove_task(&mut self, id: MapOutputId) -> Option<StageMapTask> {
        let task = self.tasks.remove(&id)?;
        self.running -= usize::from(task.running_since.is_some());
        task.sources.iter().for_each(|source| self.set_task(*source, None));
        Some(task)
    }

    pub fn tasks(&self) -> &BTreeMap<MapOutputId, StageMapTask> {
        &self.tasks
    }

    /// The tasks that are running, their workers, and when they began.
    pub fn running_tasks(&self) -> impl Iterator<Item = (MapOutputId, NodeId, Time)> {
        let tasks = self.tasks.iter();
        tasks
            .filter_map(|(id, task)| Some((*id, task.worker, task.running_since?)))
            .take(self.running)
    }

    /// The task that has read a source.
    pub fn task_of(&self, source: MapOutputId) -> Option<MapOutputId> {
        self.sources.get(&source)?.task
    }

    fn set_task(&mut self, id: MapOutputId, task: Option<MapOutputId>) {
        self.take_pending(id);
        let source = self.sources.get_mut(&id).expect("a task has only sources of its wave");
        source.task = task;
        if task.is_none() && source.is_lost {
            self.missing.insert(id);
        } else if task.is_none() {
            let pending = self.pending.entry(source.worker).or_default();
            pending.sources.insert(id);
            pending.bytes = pending.bytes.wrapping_add(source.bytes);
        }
    }

    fn take_pending(&mut self, id: MapOutputId) {
        self.missing.remove(&id);
        if let Some(source) = self.sources.get(&id)
            && let Some(pending) = self.pending.get_mut(&source.worker)
            && pending.sources.remove(&id)
        {
            pending.bytes = pending.bytes.wrapping_sub(source.bytes);
            if pending.sources.is_empty() {
                self.pending.remove(&source.worker);
            }
        }
    }

    /// Panics unless every source is pending, missing or in one task, and no task has outlived
    /// its broadcast. Returns the numbers of sources and of finished tasks.
    pub fn check(&self) -> (usize, usize) {
        let mut counted = self.missing.len();
        for (&worker, Pending { sources, bytes }) in self.pending.iter() {
            let sources = sources.iter().map(|id| &self.sources[id]);
            assert!(sources.clone().all(|it| (it.worker, it.task) == (worker, None)));
            assert_eq!(*bytes, sources.clone().map(|it| it.bytes).fold(0, u64::wrapping_add));
            counted += sources.len();
        }
        for (&id, task) in self.tasks.iter() {
            assert!(task.sources.iter().all(|source| self.task_of(*source) == Some(id)));
            assert!(self.broadcast_digest().is_none_or(|it| it == task.digest), "{id} is stale");
            counted += task.sources.len();
        }
        assert_eq!(counted, self.sources.len(), "a source is counted twice, or not at all");
        let sizes = self.sources.values().map(|source| source.bytes);
        assert_eq!(self.source_bytes, sizes.fold(0, u64::wrapping_add));
        let running = self.tasks.values().filter(|task| task.running_since.is_some());
        assert_eq!(self.running, running.count());
        self.counts()
    }

    /// The same, unless all that it reads is as at the last check. Says whether it has changed.
    pub fn check_if_changed(&self) -> bool {
        let given = (self.broadcast_digest(), self.source_bytes, self.running);
        let has_changed = (self.checked_with.replace(given) != given)
            | self.sources.take_change()
            | self.pending.take_change()
            | self.missing.take_change()
            | self.tasks.take_change();
        if has_changed {
            self.check();
        }
        has_changed
    }

    /// The numbers of sources and of finished tasks.
    pub fn counts(&self) -> (usize, usize) {
        (self.sources.len(), self.tasks.len() - self.running)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_is_in_one_task_at_most() {
        let (mut wave, source, worker) = (WaveState::default(), MapOutputId(1), NodeId(0));
        let segment = Segment { partition: 0, bytes: 10, totals: RecordTotals::default() };
        wave.add_source(source, worker, &[segment], None);

        let task = StageMapTask { worker, sources: vec![source], digest: 0, running_since: None };
        assert!(!wave.add_task(MapOutputId(2), StageMapTask { worker: NodeId(1), ..task.clone() }));
        assert!(wave.add_task(MapOutputId(2), task.clone()));
        assert!(!wave.add_task(MapOutputId(3), task));
        assert_eq!((wave.task_of(source), wave.check()), (Some(MapOutputId(2)), (1, 1)));

        wave.remove_task(MapOutputId(2));
        assert_eq!(wave.pending()[&worker].bytes, 10);
        wave.remove_source(source);
        assert!(wave.pending().is_empty());
    }

    #[test]
    fn a_replacement_is_mapped_only_once_the_task_that_read_the_original_is_gone() {
        let [lost, replacement, task] = [1, 2, 3].map(MapOutputId);
        let (mut wave, worker, other) = (WaveState::default(), NodeId(0), NodeId(1));
        wave.add_source(lost, worker, &[], None);
        wave.add_task(
            task,
            StageMapTask { worker, sources: vec![lost], digest: 0, running_since: None },
        );
        wave.set_lost(lost, true);
        wave.add_source(replacement, other, &[], Some(lost));
        assert!(wave.pending().is_empty() && wave.missing.is_empty());

        wave.remove_task(task);
        assert!(wave.pending().keys().eq([&other]) && wave.missing.contains(&lost));
        wave.remove_source(lost);
        assert_eq!((wave.missing.len(), wave.check()), (0, (1, 0)));
    }
}
