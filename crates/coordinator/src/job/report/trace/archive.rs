//! The traces of the jobs that ended last, in a bounded part of the leader's memory.

use super::{MAX_FAULT_CHARS, MAX_PROGRESS_SAMPLES};
use sluice_protocol::{JobId, JobTrace, ProgressSample, WorkerTimeline};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

const ARCHIVE_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(in crate::job) struct Archive {
    traces: BTreeMap<JobId, Arc<JobTrace>>,
    /// Oldest first, with about how much room each takes.
    order: VecDeque<(JobId, usize)>,
    bytes: usize,
}

impl Archive {
    pub fn keep(&mut self, job: JobId, trace: JobTrace) {
        let lanes = trace
            .workers
            .iter()
            .map(|lane| size_of::<WorkerTimeline>() + 3 * lane.name.len() + 4 * lane.map.len());
        let bytes = lanes.sum::<usize>()
            + trace.matrix.mappers.len() * trace.matrix.reducers.len() * size_of::<u64>()
            + trace.faults.len() * MAX_FAULT_CHARS
            + MAX_PROGRESS_SAMPLES * size_of::<ProgressSample>();
        self.traces.insert(job, Arc::new(trace));
        self.order.push_back((job, bytes));
        self.bytes += bytes;
        while self.bytes > ARCHIVE_BYTES {
            let Some((oldest, bytes)) = self.order.pop_front() else { break };
            self.traces.remove(&oldest);
            self.bytes -= bytes;
        }
    }

    pub fn get(&self, job: JobId) -> Option<Arc<JobTrace>> {
        self.traces.get(&job).cloned()
    }
}
