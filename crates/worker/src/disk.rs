//! The real worker's handles to what lies on its disk.

use crate::context::JobContext;
use crate::state::Disk;
use sluice_mapreduce::{Extent, Run};
use sluice_protocol::{BlobId, JobId, Partition, Program};
use sluice_store::Store;
use std::path::Path;
use std::sync::Arc;

/// Where a segment lies. All that were received for a job share one path.
#[derive(Clone, PartialEq)]
pub struct SegmentLocation {
    pub path: Arc<Path>,
    pub offset: u64,
    pub bytes: u64,
}

impl From<&SegmentLocation> for Extent {
    fn from(SegmentLocation { path, offset, bytes }: &SegmentLocation) -> Extent {
        Extent { path: path.to_path_buf(), offset: *offset, bytes: *bytes }
    }
}

impl Disk for Store {
    type Context = Arc<JobContext>;
    type Run = Run;
    /// A task that was divided among threads makes a run on each, of different partitions.
    type Output = Vec<Run>;
    type Segment = SegmentLocation;

    fn new_context(&self, job: JobId, program: Arc<Program>) -> Arc<JobContext> {
        // An earlier folder of this job, of this process or the last, may not be gone yet.
        let name = format!("job-{job}.{:016x}", rand::random::<u64>());
        Arc::new(JobContext::new(program, self.scratch().join(name)))
    }

    fn segment(output: &Vec<Run>, partition: Partition) -> Option<SegmentLocation> {
        let Extent { path, offset, bytes } = output.iter().find_map(|run| run.extent(partition))?;
        Some(SegmentLocation { path: path.into(), offset, bytes })
    }

    fn blobs(&self) -> Vec<BlobId> {
        Store::blobs(self)
    }

    fn has_blob(&self, blob: BlobId) -> bool {
        self.contains(blob)
    }
}
