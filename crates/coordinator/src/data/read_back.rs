//! Chooses the workers that read back what an export has written.
//!
//! A range is read on any machine but its writer's, by the worker that should have done so first. The delivery
//! waits for the last reader, so a slow machine gets only what it can read meanwhile. One that cannot open the
//! file is not asked again in that export. A reader may see the storage wrongly itself, so a write counts
//! as lost only once two machines have missed it. If nobody is left to ask, the client reads the range.

use crate::cluster::Cluster;
use crate::tuning::{MIN_SLOW_EXPORT, SLOW_EXPORT_FACTOR};
use rustc_hash::FxHashSet;
use sluice_protocol::{ExportStep, Exported, ReadBack, Rendering, Target, Written};
use sluice_slots::NodeId;
use std::time::Duration;

/// A range that is yet to be found intact.
pub(super) struct Check {
    /// The step that reads it.
    pub step: ExportStep,
    /// `None` if the client asks about what an earlier export has written.
    pub write: Option<Write>,
    /// The readers that have found something else there.
    pub missed_by: Vec<NodeId>,
}

/// A worker's report of a write, of which the client has not been told yet.
pub(super) struct Write {
    pub writer: NodeId,
    pub written: Written,
    pub took: Duration,
}

impl Check {
    /// The check that a client asks for with this step, if it is one.
    pub fn requested(step: &ExportStep) -> Option<Check> {
        let is_check = step.bytes_read_back().is_some();
        is_check.then(|| Check { step: step.clone(), write: None, missed_by: Vec::new() })
    }

    /// The step that reads back what `step` writes of a `part`, if that is to a file. S3 checks its chunks
    /// itself.
    pub fn step_after(step: &ExportStep, part: Rendering) -> Option<ExportStep> {
        let ExportStep::Write { target: Target::File(file), offset, expected, .. } = step else {
            return None;
        };
        let expected = expected.unwrap_or(part);
        (expected.bytes > 0).then(|| ExportStep::Check {
            file: file.clone(),
            offset: *offset,
            expected,
        })
    }

    /// How long a reader has before a second is asked, if the write says what to expect.
    pub fn patience(&self) -> Option<Duration> {
        self.write.as_ref().map(|write| MIN_SLOW_EXPORT.max(write.took * SLOW_EXPORT_FACTOR))
    }

    /// What the client is told, given what a reader has found.
    pub fn conclude(self, read_back: Option<ReadBack>) -> Exported {
        match self.write {
            Some(Write { written, .. }) => Exported::Written(Written { read_back, ..written }),
            None => Exported::Checked(read_back),
        }
    }
}

/// Who reads how much, in one export.
#[derive(Default)]
pub(super) struct Readers {
    /// Each worker's speed at the output's kind of job, and the bytes that it has been given.
    speeds: Vec<f64>,
    given_bytes: Vec<u64>,
    unable: FxHashSet<NodeId>,
}

impl Readers {
    /// This worker has failed to read the destination.
    pub fn exclude(&mut self, worker: NodeId) {
        self.unable.insert(worker);
    }

    /// The best worker on a machine that has neither written this range nor read it, and is not `reading` it.
    pub fn choose(
        &mut self,
        cluster: &Cluster,
        kind: &str,
        check: &Check,
        reading: impl Iterator<Item = NodeId>,
    ) -> Option<NodeId> {
        let (workers, writer) = (cluster.workers(), check.write.as_ref().map(|write| write.writer));
        let involved = cluster.spread(reading.chain(writer).chain(check.missed_by.iter().copied()));
        let bytes = check.step.bytes_read_back()?;
        if self.speeds.len() < workers.len() {
            self.speeds = workers.speeds(kind);
            self.given_bytes.resize(workers.len(), 0);
        }
        let able = workers.ids().filter(|id| {
            workers[*id].up && !involved.contains(workers[*id].port) && !self.unable.contains(id)
        });
        let chosen = able.min_by_key(|id| {
            let (worker, at) = (&workers[*id], id.0 as usize);
            let busy_s =
                self.given_bytes[at].saturating_add(bytes) as f64 / self.speeds[at].max(1.0);
            let is_unfit = !worker.can_work(cluster.now()) || worker.is_sick();
            (is_unfit, worker.has_straggled(cluster.now()), (busy_s * 1e9) as u64)
        })?;
        let given_bytes = &mut self.given_bytes[chosen.0 as usize];
        *given_bytes = given_bytes.saturating_add(bytes);
        Some(chosen)
    }
}
