//! How a modelled worker's maps share its threads with each other, and with its other tasks.
//!
//! Slices wait for a thread in the order of their arrival, as in the real pool. A task that is shared gets
//! each further thread only when a slice ends. The costs of strips are assumed (`journal/gangs.md`).

use crate::stages::MAP_SPEED;
use crate::worker::{Lanes, Worker};
use crate::world::World;
use sluice_protocol::{HASH_CHUNK_BYTES, JobId, MapTask, Precedence, Source, Time};
use sluice_worker::state::TaskKey;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The work of reading a byte of a segment without reducing it, as the bytes that a core would map instead.
const SCANNING_WORK: f64 = MAP_SPEED / 500e6;
/// The same for joining a byte of a part's strips.
pub(crate) const JOINING_WORK: f64 = MAP_SPEED / 500e6;
/// What a strip reads of each segment beyond its own records.
const STRIP_OVERLAP_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(crate) struct MapThreads {
    pub running: BTreeMap<TaskKey, RunningMap>,
    /// Each with the time of its order.
    waiting: VecDeque<(TaskKey, MapTask, Time)>,
    /// For each hashed file of a job, where its last split here ended, and up to where that was read.
    read_last: BTreeMap<(JobId, u32), (u64, u64)>,
}

impl MapThreads {
    /// What a split reads of a file that is checked chunk by chunk, if it needs so many bytes after its end. The
    /// worker still holds the header and the last chunks of a file with a hash.
    pub fn bytes_in_chunks(&mut self, job: JobId, task: &MapTask, beyond_bytes: u64) -> f64 {
        let (chunk_bytes, range) = (HASH_CHUNK_BYTES as u64, &task.split.range);
        let until = (range.end + beyond_bytes).next_multiple_of(chunk_bytes).min(task.file_bytes);
        let last = match task.source {
            Source::Adopted(..) => {
                self.read_last.insert((job, task.split.file), (range.end, until))
            }
            _ => None,
        };
        let from = match last {
            Some((end, read)) if end == range.start => read,
            _ => range.start - range.start % chunk_bytes,
        };
        let header_bytes = if last.is_none() && from > 0 { chunk_bytes } else { 0 };
        (header_bytes + until.saturating_sub(from)) as f64
    }
}

pub(crate) struct RunningMap {
    /// When it would end if nothing took its core.
    pub due: Time,
    /// If it can be preempted, how long it has yet to pause for the maps that did.
    pub pause: Option<Duration>,
}

impl Worker {
    /// How many of its threads are mapping.
    pub fn maps(&self) -> u32 {
        self.map_threads.running.len() as u32
    }

    /// Into how many pieces it divides a task over so many partitions. Its maps keep one core.
    pub fn pieces(&self, partitions: usize) -> u32 {
        (partitions as u32).min(self.threads - self.maps().min(1)).max(1)
    }

    /// How long a task takes that is so much work for one thread, and has so many equal pieces.
    pub fn time_when_shared(&self, now: Time, work: Duration, pieces: u32) -> Duration {
        let running = self.map_threads.running.values();
        let mut free = Vec::from_iter(running.map(|map| map.due.max(now) - now));
        free.resize((free.len() + 1).max(self.threads as usize), Duration::ZERO);
        free.sort_unstable();
        free.truncate(self.threads as usize);
        let take_piece = |_| {
            let first = free.iter_mut().min().expect("it has a thread");
            *first += work / pieces;
            *first
        };
        (0..pieces).map(take_piece).max().unwrap_or_default()
    }
}

impl World {
    /// Into how many strips a worker cuts a partition of this size, and the work that this adds.
    pub fn strips(&mut self, node: usize, job: JobId, bytes: u64, segments: usize) -> (u32, f64) {
        let threads = self.worker(node).threads as usize;
        match self.job(node, job).strips(threads, bytes, segments) as u64 {
            1 => (1, 0.0),
            strips => {
                let overlap = bytes.min(segments as u64 * STRIP_OVERLAP_BYTES);
                (strips as u32, (bytes + strips * overlap) as f64 * SCANNING_WORK)
            }
        }
    }

    /// As [`World::queue_task`], for a task that has so many equal pieces.
    pub fn queue_shared(&mut self, node: usize, lanes: Lanes, bytes: f64, pieces: u32) -> Duration {
        let queued =
            (0..pieces).map(|_| self.queue_task(node, lanes, bytes / f64::from(pieces))).max();
        let (now, worker) = (self.now, self.worker(node));
        let work = Duration::from_secs_f64(bytes / worker.core_speed());
        queued.expect("a task has a piece").max(worker.time_when_shared(now, work, pieces))
    }

    pub fn order_map(&mut self, node: usize, key: TaskKey, task: MapTask) {
        let (now, waiting) = (self.now, &mut self.worker(node).map_threads.waiting);
        match task.precedence {
            Precedence::Preemptible if task.is_shared() || !waiting.is_empty() => {
                waiting.push_back((key, task, now))
            }
            _ if task.is_shared() => waiting.push_front((key, task, now)),
            _ => return self.start_map(node, key, task, now),
        }
        self.start_waiting_maps(node);
    }

    /// A task has ended or been stopped.
    pub fn free_thread(&mut self, node: usize, key: TaskKey) {
        if self.worker(node).map_threads.running.remove(&key).is_some() {
            self.start_waiting_maps(node);
        }
    }

    fn start_waiting_maps(&mut self, node: usize) {
        while self.worker(node).maps() < self.worker(node).threads
            && let Some((key, task, ordered)) = self.worker(node).map_threads.waiting.pop_front()
        {
            if self.is_running(node, key) {
                self.start_map(node, key, task, ordered);
            }
        }
    }
}
