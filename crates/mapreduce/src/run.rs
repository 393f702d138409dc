//! Runs: temporary files of sorted records, with one segment for each partition that has any.

use crate::segment::{self, SegmentWriter};
use crate::{Excerpt, PartitionBounds, RecordTotals, Records, Result, disk};
use serde::{Deserialize, Serialize};
use sluice_protocol::Segment;
use std::fs::File;
use std::hash::{Hash, Hasher};
use std::io::{self, BufWriter, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};
use tempfile::TempPath;

/// The byte range of a file that holds one segment. Its bytes are self-contained and checksummed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The file.
    pub path: PathBuf,
    /// Where in it the segment begins.
    pub offset: u64,
    /// The segment's size.
    pub bytes: u64,
    /// Which of its records to read, if not all.
    pub excerpt: Option<Box<Excerpt>>,
}

impl Extent {
    /// All of the segment that has so many bytes at this offset.
    pub fn new(path: PathBuf, offset: u64, bytes: u64) -> Extent {
        Extent { path, offset, bytes, excerpt: None }
    }
}

/// A file of segments, deleted on drop.
#[derive(Debug)]
pub struct Run {
    path: TempPath,
    segments: Vec<Segment>,
    offsets: Vec<u64>,
    pub(crate) bounds_digest: u64,
}

/// A run that no process owns, so that it can be handed to another. Dropping it leaves its file.
#[derive(Debug, Serialize, Deserialize)]
pub struct DetachedRun {
    path: PathBuf,
    segments: Vec<Segment>,
    offsets: Vec<u64>,
    bounds_digest: u64,
}

impl DetachedRun {
    /// Where its file is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Moves the file into a folder, under the same name, and takes it over.
    pub fn attach_in(self, folder: &Path) -> Result<Run> {
        let DetachedRun { path: from, segments, offsets, bounds_digest } = self;
        let to = folder.join(from.file_name().unwrap_or_default());
        let run = std::fs::rename(&from, &to)
            .and_then(|()| Run::new(to.clone(), segments, offsets, bounds_digest));
        run.map_err(disk(&to))
    }
}

impl Run {
    /// Takes over a file that has these segments at these offsets.
    pub(crate) fn new(
        path: PathBuf,
        segments: Vec<Segment>,
        offsets: Vec<u64>,
        bounds_digest: u64,
    ) -> io::Result<Run> {
        Ok(Run { path: TempPath::try_from_path(path)?, segments, offsets, bounds_digest })
    }

    /// Gives the file up, without deleting it.
    pub fn detach(self) -> DetachedRun {
        let Run { mut path, segments, offsets, bounds_digest } = self;
        path.disable_cleanup(true);
        DetachedRun { path: path.to_path_buf(), segments, offsets, bounds_digest }
    }

    /// The file, which holds the segments back to back. Only a [kept](crate::kept) one has more.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Where its last segment ends.
    pub fn bytes(&self) -> u64 {
        self.offsets
            .last()
            .zip(self.segments.last())
            .map_or(0, |(offset, last)| offset + last.bytes)
    }

    /// Its segments, by ascending partition.
    pub fn segments(&self) -> &[Segment] {
        &self.segments
    }

    /// Where a partition's segment lies, if it has one.
    pub fn extent(&self, partition: u32) -> Option<Extent> {
        self.find(partition).map(|(_, extent)| extent)
    }

    pub(crate) fn find(&self, partition: u32) -> Option<(Segment, Extent)> {
        let index =
            self.segments.binary_search_by_key(&partition, |segment| segment.partition).ok()?;
        let segment = self.segments[index];
        Some((segment, Extent::new(self.path.to_path_buf(), self.offsets[index], segment.bytes)))
    }

    /// Where its segments lie.
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.segments.iter().filter_map(|segment| self.extent(segment.partition))
    }

    /// Keeps only the segments of some partitions, and numbers those from `first`.
    pub(crate) fn renumbered(mut self, kept: Range<u32>, first: u32) -> Run {
        let all = self.segments.iter().zip(&self.offsets);
        let renumber = |(segment, offset): (&Segment, &u64)| {
            (Segment { partition: segment.partition - kept.start + first, ..*segment }, *offset)
        };
        (self.segments, self.offsets) =
            all.filter(|(segment, _)| kept.contains(&segment.partition)).map(renumber).unzip();
        self
    }

    /// Whether it was made with these bounds.
    pub fn is_partitioned_by(&self, bounds: &PartitionBounds) -> bool {
        self.bounds_digest == digest(bounds)
    }
}

pub(crate) fn digest(bounds: &PartitionBounds) -> u64 {
    let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
    bounds.0.hash(&mut hasher);
    hasher.finish()
}

/// The bounds of a run before the real ones are chosen: it has a single partition.
pub(crate) static UNPARTITIONED: PartitionBounds = PartitionBounds(Vec::new());

/// Writes records as a run: partition by partition, and ascending within each.
pub(crate) struct RunWriter {
    run: Run,
    file: BufWriter<File>,
    segment: SegmentWriter,
    partition: u32,
    totals: RecordTotals,
}

impl RunWriter {
    /// For a run that may cross the network.
    pub fn new(bounds: &PartitionBounds, folder: &Path) -> Result<Self> {
        let (file, path) = tempfile::Builder::new()
            .prefix("run-")
            // The name must also be free in any folder that the run is moved to.
            .rand_bytes(20)
            .tempfile_in(folder)
            .map_err(disk(folder))?
            .into_parts();
        Ok(RunWriter {
            run: Run {
                path,
                segments: Vec::new(),
                offsets: Vec::new(),
                bounds_digest: digest(bounds),
            },
            file: BufWriter::with_capacity(128 << 10, file),
            segment: SegmentWriter::compressing(),
            partition: 0,
            totals: RecordTotals::default(),
        })
    }

    /// For a run that this task will read back at once, which is not worth compressing.
    pub fn spill(folder: &Path) -> Result<Self> {
        Ok(RunWriter { segment: SegmentWriter::default(), ..Self::new(&UNPARTITIONED, folder)? })
    }

    /// Adds a record, and returns its size before compression.
    #[inline]
    pub fn push(&mut self, partition: u32, key: &[u8], value: &[u8]) -> Result<usize> {
        if partition != self.partition {
            self.end_segment()?;
            self.partition = partition;
        }
        self.totals += segment::totals(key, value);
        self.segment.push(key, value, &mut self.file).map_err(disk(&self.run.path))
    }

    pub fn append(&mut self, partition: u32, records: &mut impl Records) -> Result<()> {
        while let Some((key, value)) = records.next()? {
            self.push(partition, key, value)?;
        }
        Ok(())
    }

    /// Appends a whole segment as it is. Its checksums go with it, so damage is still caught when
    /// it is read.
    pub fn copy(&mut self, segment: Segment, extent: &Extent) -> Result<()> {
        self.end_segment()?;
        let mut source = File::open(&extent.path).map_err(disk(&extent.path))?;
        source.seek(SeekFrom::Start(extent.offset)).map_err(disk(&extent.path))?;
        if io::copy(&mut source.take(extent.bytes), &mut self.file).map_err(disk(&self.run.path))?
            < extent.bytes
        {
            return Err(disk(&extent.path)(io::ErrorKind::UnexpectedEof.into()));
        }
        self.list(segment);
        Ok(())
    }

    pub fn finish(mut self) -> Result<Run> {
        self.end_segment()?;
        self.file.into_inner().map_err(|error| disk(&self.run.path)(error.into_error()))?;
        Ok(self.run)
    }

    fn end_segment(&mut self) -> Result<()> {
        if self.totals.records > 0 {
            let bytes = self.segment.finish(&mut self.file).map_err(disk(&self.run.path))?;
            let totals = std::mem::take(&mut self.totals);
            self.list(Segment { partition: self.partition, bytes, totals });
        }
        Ok(())
    }

    fn list(&mut self, segment: Segment) {
        let offset = self.run.bytes();
        self.run.offsets.push(offset);
        self.run.segments.push(segment);
    }
}
