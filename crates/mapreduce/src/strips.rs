//! One partition, reduced by several threads.
//!
//! ```text
//! segments ─► landmarks ─► cuts ─┬─► reduce a strip ─┬─► join ─► part
//!                                └─► reduce a strip ─┘
//! ```
//!
//! A *strip* is a range of the partition's keys. Its reducer reads each segment from a block shortly before
//! that range, and passes on only the records inside it. The strips' record totals add up to the
//! partition's, so the leader's check of those covers the cuts too.

use crate::run::UNPARTITIONED;
use crate::segment::{SegmentReader, Width};
use crate::tasks::{catching_panics, write_part};
use crate::{
    Extent, Failure, Job, KeyRange, PartBytes, PartFile, RecordTotals, Result, Run, StageInput,
    Workspace, disk, unwritable,
};
use serde::{Deserialize, Serialize};
use sluice_protocol::MapOutputId;
use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

/// No partition is cut at a longer group.
const MAX_GROUP_BYTES: usize = 256;

/// A job whose reduces can be cut between any two groups, in any stage.
///
/// Each strip is reduced like a partition of its own, with its own [keys](crate::PartitionContext::keys). So
/// the keys of its stages' records and of its broadcasts must begin with the job's groups. And a key must be
/// less than any greater group, as it is if all groups have one length, or are whole keys.
pub trait SharesReduces {
    /// Writes one part for those of neighbouring strips. By default it is their bytes, one after another.
    fn join(&self, strips: &[PartBytes<'_>], out: &mut dyn Write) -> io::Result<()> {
        strips.iter().try_for_each(|strip| io::copy(&mut strip.reader(0), out).map(drop))
    }
}

/// The records of a segment that lie in a strip.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    /// Where a block begins, from the segment's start, before which there are none.
    pub(crate) skipped_bytes: u64,
    pub(crate) keys: KeyRange,
}

/// The group of some record of a segment, and where the record's block begins.
#[derive(Debug, Serialize, Deserialize)]
pub struct Landmark {
    group: Vec<u8>,
    block: u64,
}

/// For each segment, a landmark for every `step_bytes` of its records. A job that does not share its
/// reduces gets none.
pub fn landmarks(
    job: &dyn Job,
    segments: &[(MapOutputId, Extent)],
    step_bytes: u64,
) -> Result<Vec<Vec<Landmark>>> {
    let survey = |id: MapOutputId, extent: &Extent| -> io::Result<Vec<Landmark>> {
        let (mut reader, mut found) =
            (SegmentReader::new(extent, Width::read(extent)?), Vec::new());
        // Like segments must not all give the same places.
        let mut passed_bytes = xxh3_64(&id.0.to_le_bytes()) % step_bytes;
        while job.shares_reduces().is_some() && reader.advance(extent)? {
            let (key, value) = reader.record();
            passed_bytes += (key.len() + value.len()) as u64;
            if passed_bytes >= step_bytes && job.group(key).len() <= MAX_GROUP_BYTES {
                passed_bytes %= step_bytes;
                found.push(Landmark {
                    group: job.group(key).into(),
                    block: reader.block() - extent.offset,
                });
            }
        }
        Ok(found)
    };
    let each =
        segments.iter().map(|(id, extent)| survey(*id, extent).or(Err(Failure::LostSegment(*id))));
    catching_panics(|| each.collect())
}

impl StageInput {
    /// Cuts it into at most so many strips of about equal size, given the `landmarks` of its segments.
    pub fn strips(&self, landmarks: &[Vec<Landmark>], count: usize) -> Vec<StageInput> {
        assert_eq!(landmarks.len(), self.segments.len(), "a segment would be left out");
        let mut groups = Vec::from_iter(landmarks.iter().flatten().map(|landmark| &landmark.group));
        groups.sort_unstable();
        let cuts = (1..count).filter_map(|nth| groups.get(groups.len() * nth / count).copied());
        let mut cuts = Vec::from_iter(cuts.filter(|cut| self.keys.can_be_cut_at(cut)).cloned());
        cuts.dedup();
        let strip = |nth| {
            // The partition may begin inside a group, whose records then have lower keys.
            let keys = KeyRange::ALL.between(&cuts, nth);
            let excerpt = |(id, extent): &(MapOutputId, Extent), landmarks: &[Landmark]| {
                let before = landmarks
                    .partition_point(|landmark| Some(&landmark.group) < keys.start.as_ref());
                let skipped_bytes = landmarks[..before].last().map_or(0, |landmark| landmark.block);
                let excerpt = Some(Box::new(Excerpt { skipped_bytes, keys: keys.clone() }));
                (*id, Extent { excerpt, ..extent.clone() })
            };
            let segments = self.segments.iter().zip(landmarks);
            StageInput {
                partition: self.partition,
                keys: self.keys.clone().between(&cuts, nth),
                segments: segments
                    .map(|(segment, landmarks)| excerpt(segment, landmarks))
                    .collect(),
                broadcast: self.broadcast.as_ref().map(|segment| excerpt(segment, &[])),
            }
        };
        (0..=cuts.len()).map(strip).collect()
    }
}

/// What one strip has made of a part. To reach another process, its file is [detached](Run::detach).
#[derive(Debug, Serialize, Deserialize)]
pub struct PartStrip<R = Run> {
    /// It has no segments.
    pub file: R,
    /// Of the file's bytes.
    pub checksum: u64,
    /// The records that it was made from.
    pub read: RecordTotals,
}

/// Lets `reduce` write a strip of a part. That returns the totals of the records which it has read.
pub fn write_strip(
    workspace: &Workspace,
    reduce: impl FnOnce(&mut dyn Write) -> Result<RecordTotals>,
) -> Result<PartStrip> {
    let file = crate::run::RunWriter::new(&UNPARTITIONED, &workspace.folder)?.finish()?;
    let mut out = Checksummed::new(File::create(file.path()).map_err(disk(file.path()))?);
    let read = reduce(&mut out);
    // The job may have blamed anything for such an error, or ignored it.
    let read = out.error.map_or(read, |error| Err(disk(file.path())(error)))?;
    Ok(PartStrip { file, checksum: out.hasher.digest(), read })
}

/// Writes the part whose strips are in these files, which must have these checksums.
pub fn join_strips(job: &dyn Job, strips: &[(PathBuf, u64)], out: &mut dyn Write) -> Result<()> {
    catching_panics(|| {
        let files =
            strips.iter().map(|(path, _)| PartFile::open(path)).collect::<Result<Vec<_>>>()?;
        let (job, parts) = (
            job.shares_reduces().expect("it gave landmarks"),
            Vec::from_iter(files.iter().map(PartFile::bytes)),
        );
        let joined = write_part(out, |out| job.join(&parts, out).map_err(unwritable));
        for (part, (path, checksum)) in parts.iter().zip(strips) {
            let mut read = Checksummed::new(io::sink());
            io::copy(&mut part.reader(0), &mut read).map_err(disk(path))?;
            if read.hasher.digest() != *checksum {
                return Err(Failure::Disk(format!(
                    "{} did not read back as written",
                    path.display()
                )));
            }
        }
        joined
    })
}

struct Checksummed<W> {
    out: W,
    hasher: Xxh3Default,
    error: Option<io::Error>,
}

impl<W> Checksummed<W> {
    fn new(out: W) -> Self {
        Checksummed { out, hasher: Xxh3Default::new(), error: None }
    }
}

impl<W: Write> Write for Checksummed<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.hasher.update(bytes);
        let written = self.out.write_all(bytes).map(|()| bytes.len());
        written.map_err(|error| self.error.insert(error).kind().into())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}
