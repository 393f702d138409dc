//! Runs that outlast their job, so that a later one need not map the same input.
//!
//! ```text
//! kept run = the run's segments, undivided records, trailer, trailer's length, checksum
//! ```
//!
//! A run is kept as its map wrote it, under that job's partition bounds. A later job with the same
//! bounds can read its segments in place, and any other [rewrites](Rewrite) them. The shares of a
//! [divided](crate::SkewSplitter) record suit only the bounds that they were made for, so such
//! records are also kept whole.
//!
//! Nothing is synced. Every byte has a checksum, and a run that fails it is simply made again.

use crate::block::damaged;
use crate::merge::{Merge, Source, merge};
use crate::partitioner::{Undivided, write_partitioned};
use crate::run::{UNPARTITIONED, digest};
use crate::sample::Sampler;
use crate::segment::{self, SegmentReader, Width};
use crate::tasks::{catching_panics, half_of, map_into};
use crate::*;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use sluice_protocol::encoding::{Version, Versions, encode_versioned};
use sluice_protocol::{MapOutputId, Segment};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// What a job's map depends on, besides its file's content and the job's revision.
///
/// A job that leaves something out gets wrong answers. So it does well to destructure its options,
/// which makes the compiler ask about each new one.
pub trait Reusable: Sync {
    /// First a hash of the options that this job's maps depend on. Then those of any other options
    /// whose maps would do as well, such as ones that select more records.
    fn keys(&self) -> &[ContentHash];

    /// Whether a map that had one of those keys, and that left this [note](Emit::note), can stand
    /// in for one of a file of this name. It must not if that one would fail, or would give
    /// other record boundaries, since the run may lie next to a split that the job maps itself.
    fn accepts(&self, _file: &str, _note: &[u8]) -> bool {
        true
    }

    /// The [`FileReads::named_by_group`] that this job would give a file whose note it accepts. They can
    /// differ between two jobs that make the same records.
    fn named_by_group(&self, _file: &str, _note: &[u8]) -> BTreeMap<String, String> {
        BTreeMap::new()
    }

    /// The read groups in the header of the file whose map has left this note, if it has kept them.
    fn read_groups(&self, _note: &[u8]) -> Option<Vec<sluice_protocol::DeclaredGroup>> {
        None
    }

    /// Whether the job has any use for the groups from `first` up to and including `last`, or up to
    /// the end. Either may be any bytes. Other groups are left out of a run that is reused.
    fn needs(&self, _first: &[u8], _last: Option<&[u8]>) -> bool {
        true
    }
}

/// What a later job must know of a kept run's records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contents {
    note: Vec<u8>,
    bounds_digest: u64,
    segments: Vec<KeptSegment>,
    /// The groups whose records are in the segments as shares, ascending...
    divided: Vec<Vec<u8>>,
    /// ...and where those records lie whole.
    undivided: Option<KeptSegment>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct KeptSegment {
    segment: Segment,
    offset: u64,
    /// The bounds of its partition.
    first: Vec<u8>,
    last: Option<Vec<u8>>,
}

impl KeptSegment {
    fn extent(&self, path: &Path) -> Extent {
        Extent::new(path.into(), self.offset, self.segment.bytes)
    }
}

/// As [`map`], and also prepares the run's file to be kept. It then only needs its
/// [trailer](write_trailer).
pub fn map_to_keep(
    job: &dyn Job,
    split: &InputSplit<'_>,
    bounds: Option<&PartitionBounds>,
) -> Result<(MapResult, Contents)> {
    let (sampler, bounds) = (bounds.is_none().then(Sampler::new), bounds.unwrap_or(&UNPARTITIONED));
    let mut undivided = Undivided::default();
    let result = map_into(job, split, bounds, sampler, Some(&mut undivided))?;
    let note = result.note.clone();
    let (run, bound) = (&result.run, |index: u32| bounds.0.get(index as usize).cloned());
    let describe = |(segment, extent): (&Segment, Extent)| KeptSegment {
        segment: *segment,
        offset: extent.offset,
        first: segment.partition.checked_sub(1).and_then(bound).unwrap_or_default(),
        last: bound(segment.partition),
    };
    let segments = run.segments().iter().zip(run.extents()).map(describe).collect();
    let (divided, whole) = undivided.finish()?;
    let append = |whole: Run| {
        let mut file = File::options().append(true).open(run.path())?;
        io::copy(&mut File::open(whole.path())?, &mut file)?;
        let (segment, offset) = (whole.segments()[0], run.bytes());
        Ok(KeptSegment { segment, offset, first: Vec::new(), last: None })
    };
    let undivided = whole.map(append).transpose().map_err(disk(run.path()))?;
    Ok((result, Contents { note, bounds_digest: digest(bounds), segments, divided, undivided }))
}

/// Ends a run's file with a description of it, which can be read only under the same `name`.
pub fn write_trailer(path: &Path, name: &str, trailer: &impl Serialize) -> io::Result<()> {
    let mut bytes = encode_versioned(Versions::SUPPORTED.newest, trailer)?;
    let footer = [bytes.len() as u64, checksum(name, &bytes)];
    bytes.extend(footer.map(u64::to_le_bytes).as_flattened());
    File::options().append(true).open(path)?.write_all(&bytes)
}

/// Reads what [`write_trailer`] wrote. `migrate` reads it if an old version did.
pub fn read_trailer<T: DeserializeOwned>(
    path: &Path,
    name: &str,
    migrate: fn(Version, &[u8]) -> io::Result<T>,
) -> io::Result<T> {
    let (file, mut footer) = (File::open(path)?, [[0; 8]; 2]);
    let too_short = || damaged("a kept run is cut short");
    let end = file.metadata()?.len().checked_sub(16).ok_or_else(too_short)?;
    file.read_exact_at(footer.as_flattened_mut(), end)?;
    let [length, expected] = footer.map(u64::from_le_bytes);
    let start = end.checked_sub(length).ok_or_else(too_short)?;
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, start)?;
    if checksum(name, &bytes) != expected {
        return Err(damaged("a kept run's trailer fails its checksum"));
    }
    let decoded = Versions::SUPPORTED.decode_stored(&bytes, migrate);
    decoded.map(|(_, trailer)| trailer).map_err(|_| damaged("a kept run is of another release"))
}

fn checksum(name: &str, trailer: &[u8]) -> u64 {
    xxh3_64_with_seed(trailer, xxh3_64(name.as_bytes()))
}

impl Contents {
    /// What a job needs of the run, if that can stand in for its own map of a file of this name.
    pub fn narrow(mut self, job: &dyn Job, file: &str) -> Option<Contents> {
        let job = job.reusable().filter(|job| job.accepts(file, &self.note))?;
        self.segments.retain(|it| job.needs(&it.first, it.last.as_deref()));
        self.undivided.take_if(|_| !self.divided.iter().any(|it| job.needs(it, Some(it))));
        Some(self)
    }

    /// What its mapper gave to [`Emit::note`].
    pub fn note(&self) -> &[u8] {
        &self.note
    }

    /// The size of its segments.
    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(|it| it.segment.bytes).sum()
    }

    /// Whether it has no records.
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty() && self.undivided.is_none()
    }

    /// Reads every record of the run in this file, and fails if any is missing or damaged.
    pub fn verify(&self, path: &Path) -> io::Result<()> {
        for kept in self.segments.iter().chain(&self.undivided) {
            let (extent, mut totals) = (kept.extent(path), RecordTotals::default());
            let mut reader = SegmentReader::new(&extent, Width::read(&extent)?);
            while reader.advance(&extent)? {
                let (key, value) = reader.record();
                totals += segment::totals(key, value);
            }
            if totals != kept.segment.totals {
                return Err(damaged("a kept run has other records than were written"));
            }
        }
        Ok(())
    }

    /// The run, in a file that is deleted with it.
    pub fn attach(self, path: PathBuf) -> io::Result<ReusedRun> {
        let (segments, offsets) = self.segments.iter().map(|it| (it.segment, it.offset)).unzip();
        let undivided = self.undivided.map(|it| (it.segment.totals, it.extent(&path)));
        let run = Run::new(path, segments, offsets, self.bounds_digest)?;
        Ok(ReusedRun { run, divided: self.divided, undivided })
    }
}

/// A kept run that a job has taken up.
pub struct ReusedRun {
    /// Its segments, under the bounds of the job that made it.
    pub run: Run,
    divided: Vec<Vec<u8>>,
    undivided: Option<(RecordTotals, Extent)>,
}

/// Some partitions of kept runs that have the same bounds, which are to get other bounds.
#[derive(Debug, Serialize, Deserialize)]
pub struct Rewrite {
    /// What damage is blamed on.
    output: MapOutputId,
    /// The segments of each partition, in ascending order.
    partitions: Vec<Vec<(MapOutputId, Extent)>>,
    divided: BTreeSet<Vec<u8>>,
    undivided: Vec<(MapOutputId, Extent)>,
    totals: RecordTotals,
}

impl Rewrite {
    /// Divides the work on some runs into pieces that do not depend on each other. `divide` groups
    /// neighbouring partitions, and must give at least one group.
    pub fn plan<'a>(
        output: MapOutputId,
        runs: impl IntoIterator<Item = &'a ReusedRun>,
        divide: impl Fn(Vec<FlushInput>) -> Vec<Vec<FlushInput>>,
    ) -> Vec<Rewrite> {
        let (mut by_bounds, mut pieces) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        runs.into_iter().for_each(|it| by_bounds.entry(it.run.bounds_digest).or_default().push(it));
        for runs in by_bounds.into_values() {
            let divided = BTreeSet::from_iter(runs.iter().flat_map(|it| &it.divided).cloned());
            // The first piece takes all of these.
            let mut undivided = runs.iter().filter_map(|it| it.undivided.clone());
            for inputs in divide(FlushInput::of(runs.iter().map(|it| &it.run))) {
                let mut totals = RecordTotals::default();
                let mut source = |(more, extent)| {
                    totals += more;
                    (output, extent)
                };
                let undivided = undivided.by_ref().map(&mut source).collect();
                let sources = |FlushInput { segments, .. }| {
                    segments.into_iter().map(|(it, extent)| source((it.totals, extent))).collect()
                };
                let (partitions, divided) =
                    (inputs.into_iter().map(sources).collect(), divided.clone());
                pieces.push(Rewrite { output, partitions, divided, undivided, totals });
            }
        }
        pieces
    }

    /// Writes the records that the job needs as a run with these bounds. A kept run that is missing
    /// or damaged is [`Failure::LostSegment`].
    pub fn run(&self, job: &dyn Job, bounds: &PartitionBounds, space: &Workspace) -> Result<Run> {
        self.write(job, bounds, space, None)
    }

    /// Samples the records, as a map does before its job has a plan.
    pub fn sample(
        &self,
        job: &dyn Job,
        workspace: &Workspace,
    ) -> Result<(Run, Vec<Vec<u8>>, SkewSample)> {
        let mut sampler = Sampler::new();
        let run = self.write(job, &UNPARTITIONED, workspace, Some(&mut sampler))?;
        let (sample, skew_sample) = sampler.finish();
        Ok((run, sample, skew_sample))
    }

    fn write(
        &self,
        job: &dyn Job,
        bounds: &PartitionBounds,
        workspace: &Workspace,
        sampler: Option<&mut Sampler>,
    ) -> Result<Run> {
        catching_panics(|| {
            let (workspace, none) = (&half_of(workspace), BTreeSet::new());
            let cursor = |partitions, skipped| Cursor::new(job, partitions, skipped, workspace);
            let mut records = Interleaved {
                cursors: [
                    cursor(&self.partitions[..], &self.divided)?,
                    cursor(std::slice::from_ref(&self.undivided), &none)?,
                ],
                last_read: None,
            };
            let run = write_partitioned(job, &mut records, bounds, workspace, sampler, None)?;
            let read: RecordTotals = records.cursors.iter().map(|it| it.totals).sum();
            if read == self.totals { Ok(run) } else { Err(Failure::LostSegment(self.output)) }
        })
    }
}

/// Stands at a record of some partitions, which it merges one after another.
struct Cursor<'a> {
    job: &'a dyn Job,
    workspace: &'a Workspace,
    partitions: std::slice::Iter<'a, Vec<(MapOutputId, Extent)>>,
    skipped: &'a BTreeSet<Vec<u8>>,
    /// Absent at the end.
    merged: Option<Merge<'a>>,
    key: Vec<u8>,
    value: Vec<u8>,
    totals: RecordTotals,
}

impl<'a> Cursor<'a> {
    fn new(
        job: &'a dyn Job,
        partitions: &'a [Vec<(MapOutputId, Extent)>],
        skipped: &'a BTreeSet<Vec<u8>>,
        workspace: &'a Workspace,
    ) -> Result<Self> {
        let (partitions, (merged, key, value, totals)) = (partitions.iter(), Default::default());
        let mut cursor = Cursor { job, workspace, partitions, skipped, merged, key, value, totals };
        cursor.next_partition().and_then(|()| cursor.advance()).map(|()| cursor)
    }

    fn next_partition(&mut self) -> Result<()> {
        self.totals += self.merged.take().map(Merge::finish).transpose()?.unwrap_or_default();
        let sources = self.partitions.next().map(|it| it.iter().map(Source::Fetched));
        self.merged = sources.map(|it| merge(self.job, it, self.workspace)).transpose()?;
        Ok(())
    }

    fn advance(&mut self) -> Result<()> {
        while let Some(merged) = &mut self.merged {
            let Some((key, value)) = merged.next()? else {
                self.next_partition()?;
                continue;
            };
            let group = self.job.group(key);
            let is_needed = self.job.reusable().is_none_or(|job| job.needs(group, Some(group)));
            if is_needed && !self.skipped.contains(group) {
                key.clone_into(&mut self.key);
                value.clone_into(&mut self.value);
                break;
            }
        }
        Ok(())
    }
}

/// The records of two cursors that have no key in common.
struct Interleaved<'a> {
    cursors: [Cursor<'a>; 2],
    last_read: Option<usize>,
}

impl Records for Interleaved<'_> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        self.last_read.map(|at| self.cursors[at].advance()).transpose()?;
        let unfinished = (0..2).filter(|at| self.cursors[*at].merged.is_some());
        self.last_read = unfinished.min_by_key(|at| &self.cursors[*at].key);
        Ok(self.last_read.map(|at| &self.cursors[at]).map(|it| (&it.key[..], &it.value[..])))
    }
}
