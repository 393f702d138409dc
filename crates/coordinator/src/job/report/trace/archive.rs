//! The traces of the jobs that ended last, in a bounded part of the leader's memory.

use super::{MAX_FAULT_CHARS, MAX_PROGRESS_SAMPLES};
use sluice_protocol::{JobId, JobTrace, ProgressSample, Time, WorkerTimeline};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const ARCHIVE_BYTES: usize = 64 << 20;
/// An export or a download that begins later than this after the commit, or after the one before it,
/// is no part of the job's delivery.
const MAX_DELIVERY_PAUSE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(in crate::job) struct Archive {
    /// Each with the time of its last event.
    traces: BTreeMap<JobId, (Arc<JobTrace>, Time)>,
    /// Oldest first, with about how much room each takes.
    order: VecDeque<(JobId, usize)>,
    bytes: usize,
}

impl Archive {
    pub fn keep(&mut self, job: JobId, trace: JobTrace, now: Time) {
        let lanes = trace
            .workers
            .iter()
            .map(|lane| size_of::<WorkerTimeline>() + 3 * lane.name.len() + 4 * lane.map.len());
        let bytes = lanes.sum::<usize>()
            + trace.matrix.mappers.len() * trace.matrix.reducers.len() * size_of::<u64>()
            + trace.faults.len() * MAX_FAULT_CHARS
            + MAX_PROGRESS_SAMPLES * size_of::<ProgressSample>();
        self.traces.insert(job, (Arc::new(trace), now));
        self.order.push_back((job, bytes));
        self.bytes += bytes;
        while self.bytes > ARCHIVE_BYTES {
            let Some((oldest, bytes)) = self.order.pop_front() else { break };
            self.traces.remove(&oldest);
            self.bytes -= bytes;
        }
    }

    /// Notes that a job's output is being exported or downloaded.
    pub fn note_delivery(&mut self, job: JobId, now: Time) {
        if let Some((trace, last)) = self.traces.get_mut(&job)
            && now - *last <= MAX_DELIVERY_PAUSE
        {
            let (trace, more) = (Arc::make_mut(trace), now - std::mem::replace(last, now));
            trace.delivered_s =
                trace.delivered_s.or(trace.ended_s).map(|it| it + more.as_secs_f64());
        }
    }

    pub fn get(&self, job: JobId) -> Option<Arc<JobTrace>> {
        self.traces.get(&job).map(|(trace, _)| trace.clone())
    }
}
