//! Uses a BAM file's index to find the chunks that can hold reads of the job's regions.
//!
//! A mapper sees only its one file, so the client consults the indexes and sends the answer along.
//! This only saves reading: a file whose index is missing, unreadable or older than the file is
//! read whole.

use super::bam::read_header;
use super::bgzf_reader::BgzfReader;
use super::split_reader::SplitReader;
use crate::bgzf::virtual_offset;
use crate::reference::Reference;
use crate::selection::{Region, Regions};
use noodles_core::Position;
use noodles_csi::BinningIndex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, InputSplit, ReadAt, Result, Workspace};
use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// These limit the client's work for each index, and the size of the job's options.
const MAX_QUERIES: usize = 4096;
const MAX_CHUNKS: usize = 200_000;

/// For each file name, the file's length and its chunks: sorted, disjoint ranges of virtual
/// offsets.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IndexChunks(BTreeMap<String, (u64, Vec<Range<u64>>)>);

impl IndexChunks {
    pub fn plan(files: &[PathBuf], regions: &Regions, reference: &Reference) -> IndexChunks {
        let mut regions = regions.clone();
        for gap in (14..u32::BITS).map(|shift| 1 << shift) {
            if regions.count() > MAX_QUERIES {
                regions = regions.merge_within(gap);
            }
        }
        let max_chunks = (MAX_CHUNKS / files.len().max(1)).max(1);
        let planned = files.par_iter().filter_map(|path| {
            let (bytes, chunks) = query_index(path, &regions, reference)?;
            Some((path.to_str()?.to_owned(), (bytes, merged(chunks, max_chunks))))
        });
        IndexChunks(planned.collect())
    }

    /// A hash of what is skipped of a file of this name, if anything is.
    pub fn checksum(&self, name: &str) -> Option<u64> {
        self.0.get(name).map(crate::selection::checksum)
    }

    pub fn of(&self, split: &InputSplit<'_>) -> FileChunks<'_> {
        let planned = self.0.get(split.name).filter(|(bytes, _)| *bytes == split.file_bytes);
        FileChunks {
            chunks: planned.map(|(_, chunks)| &chunks[..]),
            end: virtual_offset(split.file_bytes, 0),
        }
    }
}

/// The chunks to read of one file. A file without a usable index has none listed and is read whole.
pub struct FileChunks<'a> {
    chunks: Option<&'a [Range<u64>]>,
    end: u64,
}

impl FileChunks<'_> {
    pub fn is_everything(&self) -> bool {
        self.chunks.is_none()
    }

    /// Returns `position` if it lies in a chunk, or else the start of the next chunk or the file's
    /// end.
    #[inline]
    pub fn skip(&self, position: u64) -> u64 {
        let Some(chunks) = self.chunks else { return position };
        let next = chunks.get(chunks.partition_point(|chunk| chunk.end <= position));
        next.map_or(self.end, |chunk| chunk.start.max(position))
    }
}

fn query_index(
    path: &Path,
    regions: &Regions,
    reference: &Reference,
) -> Option<(u64, Vec<Range<u64>>)> {
    let file = LocalFile(File::open(path).ok()?);
    let metadata = file.0.metadata().ok()?;
    let index = read_index(path, metadata.modified().ok()?)?;
    let workspace = &Workspace::new(PathBuf::new(), 0);
    let split =
        InputSplit { range: 0..0, ..InputSplit::whole("", &file, metadata.len(), workspace) };
    let (_, contigs) = read_header(&mut BgzfReader::new(SplitReader::new(&split))).ok()?;

    let mut chunks = Vec::new();
    for (number, listed) in contigs.iter().enumerate() {
        // Reads on a contig that the reference lacks must be found, and refused.
        let whole = [Region { contig: 0, start: 0, end: u32::MAX }];
        for region in
            reference.contig_id(&listed.name).map_or(&whole[..], |contig| regions.on_contig(contig))
        {
            // An index refuses positions far past a contig's end, where no read begins anyway.
            let position = |at: u32| Position::new(u64::from(at).min(listed.length) as usize);
            let found = index
                .query(number, (position(region.start + 1)?..=position(region.end)?).into())
                .ok()?;
            chunks.extend(found.iter().map(|chunk| chunk.start().into()..chunk.end().into()));
        }
    }
    Some((metadata.len(), chunks))
}

fn read_index(path: &Path, written: std::time::SystemTime) -> Option<Box<dyn BinningIndex>> {
    let fresh = |extension| {
        let is_fresh = |index: &PathBuf| {
            index.metadata().and_then(|metadata| metadata.modified()).is_ok_and(|at| at >= written)
        };
        [path.with_added_extension(extension), path.with_extension(extension)]
            .into_iter()
            .find(is_fresh)
    };
    match fresh("bai") {
        Some(bai) => Some(Box::new(noodles_bam::bai::fs::read(bai).ok()?)),
        None => Some(Box::new(noodles_csi::fs::read(fresh("csi")?).ok()?)),
    }
}

/// Merges chunks that overlap or share a block, and then the closest ones until at most
/// `max_chunks` are left.
fn merged(mut chunks: Vec<Range<u64>>, max_chunks: usize) -> Vec<Range<u64>> {
    chunks.sort_unstable_by_key(|chunk| chunk.start);
    let mut gap = virtual_offset(1, 0);
    loop {
        chunks.dedup_by(|next, kept| {
            let joins = next.start <= kept.end.saturating_add(gap);
            if joins {
                kept.end = kept.end.max(next.end);
            }
            joins
        });
        if chunks.len() <= max_chunks {
            return chunks;
        }
        gap = gap.saturating_mul(2);
    }
}

struct LocalFile(File);

impl ReadAt for LocalFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        self.0.read_at(buffer, offset).map_err(|error| Failure::Input(error.to_string()))
    }
}
