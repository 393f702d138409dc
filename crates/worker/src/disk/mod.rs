//! The real worker's handles to what lies on its disk.

pub(crate) mod attachments;
pub(crate) mod compressed_part;
pub(crate) mod context;
pub(crate) mod inbox;
pub(crate) mod kept;
pub(crate) mod own_files;
pub(crate) mod read_watch;
pub(crate) mod remembered;
pub(crate) mod remote_ranges;
pub(crate) mod selections;

use crate::disk::context::JobContext;
use crate::state::Disk;
use sluice_mapreduce::kept::ReusedRun;
use sluice_mapreduce::{Extent, Run};
use sluice_protocol::{BlobId, JobId, Partition, Program};
use sluice_store::Store;
use std::collections::BTreeSet;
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
        Extent::new(path.to_path_buf(), *offset, *bytes)
    }
}

/// What one attempt has made of its file.
pub struct RunFiles {
    pub records: RunRecords,
    pub file_name: String,
    /// The [notes](sluice_mapreduce::Emit::note) of the maps that made the records.
    pub notes: BTreeSet<Vec<u8>>,
}

pub enum RunRecords {
    Mapped(Vec<Run>),
    Reused(Vec<ReusedRun>),
}

impl Disk for Store {
    type Context = Arc<JobContext>;
    type Run = RunFiles;
    /// A task that was divided among threads makes a run on each, of different partitions. Kept
    /// runs that stage maps read in place are here too.
    type Output = Vec<Run>;
    type Segment = SegmentLocation;

    fn new_context(&self, job: JobId, program: Arc<Program>) -> Arc<JobContext> {
        // An earlier folder of this job, of this process or the last, may not be gone yet.
        let name = format!("job-{job}.{:016x}", rand::random::<u64>());
        Arc::new(JobContext::new(program, self.clone(), name))
    }

    fn segment(output: &Vec<Run>, partition: Partition) -> Option<SegmentLocation> {
        Self::segments(output, partition).pop()
    }

    fn segments(output: &Vec<Run>, partition: Partition) -> Vec<SegmentLocation> {
        let locate = |Extent { path, offset, bytes, .. }| SegmentLocation {
            path: path.into(),
            offset,
            bytes,
        };
        output.iter().filter_map(|run| run.extent(partition)).map(locate).collect()
    }

    fn join(mut first: RunFiles, next: RunFiles) -> RunFiles {
        match (&mut first.records, next.records) {
            (RunRecords::Mapped(runs), RunRecords::Mapped(more)) => runs.extend(more),
            (RunRecords::Reused(runs), RunRecords::Reused(more)) => runs.extend(more),
            _ => unreachable!("an attempt is either mapped or reused"),
        }
        first.notes.extend(next.notes);
        first
    }

    fn blobs(&self) -> Vec<BlobId> {
        Store::blobs(self)
    }

    fn has_blob(&self, blob: BlobId) -> bool {
        self.contains(blob)
    }
}
