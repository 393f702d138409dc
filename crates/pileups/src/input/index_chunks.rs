//! Uses a BAM file's index to find the chunks that can hold reads of the job's regions.
//!
//! A mapper sees only its one file, so the client consults the indexes and sends the answer along.
//! This only saves reading. Nothing ties an index to its file, so it is believed only once every
//! read of the file has borne it out. That proof is remembered while both stay as they are. A file whose
//! index is missing, damaged, older or unproved is read whole. If a file's first split finds another
//! file at the path than the one which was proved, it reads all of that to check the chunks.

use super::bam::read_header;
use super::bam_record::{self, FIXED_BYTES, FixedFields};
use super::bgzf_reader::BgzfReader;
use super::header::HeaderContig;
use super::index::{Chunk, Index, Place};
use super::split_guesser::first_record;
use super::split_reader::SplitReader;
use crate::bgzf::{Unzipped, virtual_offset};
use crate::count::{Read as AlignedRead, UNMAPPED};
use crate::reference::Reference;
use crate::selection::{Compressed, Region, Regions, checksum};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{
    Cache, ContentHash, Failure, InputSplit, ReadAt, Result, Workspace, inode_and_ctime,
};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, Metadata};
use std::io::{BufRead, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

/// These limit the client's work for each index, and the size of the job's options.
const MAX_QUERIES: usize = 4096;
const MAX_CHUNKS: usize = 200_000;
const MAX_INDEX_BYTES: u64 = 256 << 20;
const MAX_RECORD_BYTES: usize = 32 << 20;
/// Enough to inflate blocks in batches.
const PROOF_MEMORY_BYTES: usize = 8 << 20;
/// The most that a client reads to prove one job's indexes. The workers read the rest faster than it would.
const MAX_PROVED_BYTES: u64 = 32 << 30;
/// The proof for a smaller file takes less time than it does to remember one.
const MIN_REMEMBERED_BYTES: u64 = 4 << 20;
/// How many reads, spread over the file, are compared with what the index says of them.
const SPOT_CHECKS: usize = 16;
/// How many reads in a row are looked at where those without a place begin.
const UNPLACED_CHECKS: u64 = 1024;

/// The places of the reads that have none, which come last, and of the file's end.
const UNPLACED: Place = (u32::MAX, 0);
const END: Place = (u32::MAX, 1);

/// For each file name, the file's length and its chunks: sorted, disjoint ranges of virtual
/// offsets.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IndexChunks(BTreeMap<String, (u64, Vec<Range<u64>>)>);

/// The very files that bore their indexes out, by a hash of each one's name and [stamp](ReadAt::stamp).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProvedFiles(BTreeSet<u64>);

impl ProvedFiles {
    /// Whether a job's options can leave them out.
    pub fn are_none(files: &Compressed<ProvedFiles>) -> bool {
        files.0.0.is_empty()
    }

    /// Whether a split is of a copy, or of a file that has taken the proved one's place.
    pub fn lacks(&self, split: &InputSplit<'_>) -> bool {
        split.file.stamp().is_some_and(|stamp| !self.0.contains(&checksum(&(split.name, stamp))))
    }
}

impl IndexChunks {
    /// Finds the regions in the index of each file that has one.
    pub fn plan(
        files: &[PathBuf],
        regions: &Regions,
        reference: &Reference,
    ) -> (IndexChunks, ProvedFiles) {
        let mut regions = regions.clone();
        for gap in (14..u32::BITS).map(|shift| 1 << shift) {
            if regions.count() > MAX_QUERIES {
                regions = regions.merge_within(gap);
            }
        }
        let max_chunks = (MAX_CHUNKS / files.len().max(1)).max(1);
        // Proofs that are remembered count too, and no clock is asked. The chunks are among the job's
        // options, which must be the same when a command is repeated with its token.
        let (cache, mut bytes_left) = (Cache::of_user(), MAX_PROVED_BYTES);
        let fits = |path: &&PathBuf| {
            let file = path.metadata().ok().filter(|file| find_index(path, file).is_some());
            let left = file.and_then(|file| bytes_left.checked_sub(file.len()));
            left.inspect(|left| bytes_left = *left).is_some()
        };
        let planned =
            Vec::from_iter(files.iter().filter(fits)).into_par_iter().filter_map(|path| {
                let name = path.to_str()?;
                let (file, chunks) =
                    query_index(path, &regions, reference, max_chunks, cache.as_ref())?;
                let proved = checksum(&(name, inode_and_ctime(&file)));
                Some(((name.to_owned(), (file.len(), chunks)), proved))
            });
        let (chunks, proved) = planned.unzip();
        (IndexChunks(chunks), ProvedFiles(proved))
    }

    /// A hash of what is skipped of a file of this name, if anything is.
    pub fn checksum(&self, name: &str) -> Option<u64> {
        self.0.get(name).map(checksum)
    }

    pub(crate) fn of(&self, split: &InputSplit<'_>) -> FileChunks<'_> {
        let planned = self.0.get(split.name).filter(|(bytes, _)| *bytes == split.file_bytes);
        FileChunks {
            chunks: planned.map(|(_, chunks)| &chunks[..]),
            ..FileChunks::whole(split.file_bytes)
        }
    }
}

/// The chunks to read of one file. A file without a usable index has none listed and is read whole.
#[derive(Clone, Copy)]
pub struct FileChunks<'a> {
    chunks: Option<&'a [Range<u64>]>,
    end: u64,
}

impl FileChunks<'_> {
    /// All of a file of this length.
    pub fn whole(file_bytes: u64) -> FileChunks<'static> {
        FileChunks { chunks: None, end: virtual_offset(file_bytes, 0) }
    }

    /// All of the same file.
    pub fn everything(&self) -> FileChunks<'static> {
        FileChunks { chunks: None, end: self.end }
    }

    pub fn is_everything(&self) -> bool {
        self.chunks.is_none()
    }

    /// How far everything is read from the start of a block on: to the end of its chunk, if it has one.
    pub fn end_after(&self, position: u64) -> u64 {
        let Some(chunks) = self.chunks else { return self.end };
        let next = chunks.get(chunks.partition_point(|chunk| chunk.end <= position));
        next.filter(|chunk| chunk.start >> 16 <= position >> 16).map_or(position, |chunk| chunk.end)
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

/// The file as it was before the proof, and its chunks, if it has an index that can be believed.
fn query_index(
    path: &Path,
    regions: &Regions,
    reference: &Reference,
    max_chunks: usize,
    cache: Option<&Cache>,
) -> Option<(Metadata, Vec<Range<u64>>)> {
    let file = LocalFile(File::open(path).ok()?);
    let metadata = file.0.metadata().ok()?;
    let index = read_index(&find_index(path, &metadata)?)?;
    let workspace = &Workspace::new(PathBuf::new(), PROOF_MEMORY_BYTES);
    let split =
        InputSplit { range: 0..0, ..InputSplit::whole("", &file, metadata.len(), workspace) };
    let mut reader = BgzfReader::new(SplitReader::new(&split));
    let (_, contigs) = read_header(&mut reader).ok()?;
    let (hash, bytes, first) = (ContentHash::of(&index), metadata.len(), reader.position());
    let claim = format!(
        "the index {hash} finds every read, on its contig, from offset {first} to byte {bytes}"
    );
    let index = Index::parse(&index, contigs.len())?;

    let mut wanted = Vec::new();
    for (number, listed) in (0..).zip(&contigs) {
        // Reads on a contig that the reference lacks must be found, and refused.
        let whole = [Region { contig: 0, start: 0, end: u32::MAX }];
        let regions = reference.contig_id(&listed.name).map(|contig| regions.on_contig(contig));
        let places = |it: &Region| (number, it.start.into())..(number, it.end.into());
        wanted.extend(regions.unwrap_or(&whole).iter().map(places));
    }
    let chunks = merged(wanted.iter().flat_map(|it| index.query(it)).collect(), max_chunks);
    let mut reads = Reads { first, reader, contigs: contigs.len() };
    reads.spot_check(&index)?;
    let chunks = reads.check_gaps(&index, &wanted, chunks)?;

    let whole = InputSplit::whole("", &file, metadata.len(), workspace);
    let mut reads = Reads { reader: BgzfReader::new(SplitReader::new(&whole)), ..reads };
    reads.reader.read_through(FileChunks::whole(metadata.len()));
    let mut prove = || reads.prove(&index, &contigs).is_some();
    let is_proved = match cache.filter(|_| metadata.len() >= MIN_REMEMBERED_BYTES) {
        Some(cache) => cache.prove_once(&claim, &file.0, prove),
        None => prove(),
    };
    is_proved.then_some((metadata, chunks))
}

/// The index that lies beside a file and is not older. A file that was moved or copied into place can keep an old
/// time of writing, so the times of the last change count too.
fn find_index(path: &Path, file: &Metadata) -> Option<PathBuf> {
    let written = |it: &Metadata| (it.mtime(), it.mtime_nsec());
    let changed = |it: &Metadata| (it.ctime(), it.ctime_nsec());
    let is_fresh = |index: Metadata| {
        index.is_file() && written(&index) >= written(file) && changed(&index) >= changed(file)
    };
    let names = ["bai", "csi"].map(|it| [path.with_added_extension(it), path.with_extension(it)]);
    names.into_iter().flatten().find(|name| name.metadata().is_ok_and(is_fresh))
}

/// The inflated bytes of an index.
fn read_index(name: &Path) -> Option<Vec<u8>> {
    let (mut index, mut bytes) = (BufReader::new(File::open(name).ok()?), Vec::new());
    let read = match index.fill_buf().ok()? {
        [0x1f, 0x8b, ..] => Unzipped::new(index).take(MAX_INDEX_BYTES).read_to_end(&mut bytes),
        _ => index.take(MAX_INDEX_BYTES).read_to_end(&mut bytes),
    };
    (read.ok()? < MAX_INDEX_BYTES as usize).then_some(bytes)
}

/// A BAM file's reads, against which its index is checked. Each check returns `None` if it fails.
/// Only [`Reads::prove`] is sure. The others turn most wrong indexes away at little cost.
struct Reads<'a> {
    reader: BgzfReader<'a>,
    /// Where the first one begins.
    first: u64,
    contigs: usize,
}

impl Reads<'_> {
    /// The place of the read that begins at this offset, if one does.
    fn place_at(&mut self, offset: u64) -> Option<Place> {
        let reader = &mut self.reader;
        (self.first..=virtual_offset(reader.file.split.file_bytes, 0))
            .contains(&offset)
            .then_some(())?;
        reader.seek(offset).ok()?;
        if !reader.fill(FIXED_BYTES).ok()? {
            return reader.buffered().is_empty().then_some(END);
        }
        let place = self.take()?.place;
        Some(place.map_or(UNPLACED, |(contig, position)| (contig, position.into())))
    }

    fn take(&mut self) -> Option<AlignedRead<'_>> {
        self.reader.fill(FIXED_BYTES).ok()?;
        let fixed = FixedFields(self.reader.buffered().first_chunk()?);
        fixed.check(self.contigs).ok()?;
        let bytes = Some(fixed.record_bytes()).filter(|bytes| *bytes <= MAX_RECORD_BYTES)?;
        bam_record::parse(self.reader.take(bytes).ok()?).ok()
    }

    /// Reads the whole file. Checks that the index finds each read, and leads only to where reads begin.
    /// A file with a read far past its contig's end fails too, so that the mappers see that read.
    fn prove(&mut self, index: &Index, contigs: &[HeaderContig]) -> Option<()> {
        let (mut starts, mut aliases) = (index.starts().into_iter().peekable(), Vec::new());
        self.reader.seek(self.first).ok()?;
        loop {
            // Empty blocks may lie between one read's end and the next one's start.
            let end = self.reader.position();
            let has_more = self.reader.fill(1).ok()?;
            let offset = self.reader.position();
            while let Some(start) = starts.next_if(|start| *start <= offset) {
                aliases.extend((start != end && start != offset).then_some((start, end)));
            }
            if !has_more {
                break;
            }
            let read = self.take()?;
            let span = read.span().ok()?;
            if let Some((contig, start)) = read.place.filter(|_| read.flags & UNMAPPED == 0) {
                let is_astray = contigs[contig as usize].is_far_past_the_end(start.into());
                (!is_astray && index.finds(offset, (contig, start.into()), span)).then_some(())?;
            }
        }
        // Some writers give a block's end where we give the next one's start.
        let is_alias =
            |(alias, offset)| self.reader.seek(alias).is_ok() && self.reader.position() == offset;
        (starts.next().is_none() && aliases.into_iter().all(is_alias)).then_some(())
    }

    /// Checks that some reads lie where the index says, and that none with a place lies beyond
    /// those that it knows.
    fn spot_check(&mut self, index: &Index) -> Option<()> {
        let step = index.chunks.len().div_ceil(SPOT_CHECKS).max(1);
        for Chunk { offsets, bin } in index.chunks.iter().step_by(step).chain(index.chunks.last()) {
            bin.contains(&self.place_at(offsets.start)?).then_some(())?;
        }
        let end = index.end.unwrap_or(self.first);
        match self.place_at(end)? {
            END => Some(()),
            UNPLACED if index.unplaced_reads != Some(0) => {
                self.check_unplaced(end, index.unplaced_reads)?;
                let rest = (end >> 16) + 1..self.reader.file.split.file_bytes;
                let step = rest.end.saturating_sub(rest.start) as usize / SPOT_CHECKS + 1;
                rest.step_by(step).try_for_each(|offset| {
                    let record = first_record(&mut self.reader, offset, self.contigs).ok()?;
                    (self.place_at(record)? >= UNPLACED).then_some(())
                })
            }
            _ => None,
        }
    }

    /// Checks the first reads from `offset` on, where the index knows only of so many without a place.
    fn check_unplaced(&mut self, mut offset: u64, known: Option<u64>) -> Option<()> {
        for seen in 0..UNPLACED_CHECKS {
            match self.place_at(offset)? {
                END => break,
                UNPLACED if known != Some(seen) => offset = self.reader.position(),
                _ => return None,
            }
        }
        Some(())
    }

    /// Checks, by the reads at both ends of each gap between the chunks, that no read in it begins
    /// in a wanted place. A chunk whose first read lies in one is widened, to prove it the first.
    fn check_gaps(
        &mut self,
        index: &Index,
        wanted: &[Range<Place>],
        mut chunks: Vec<Range<u64>>,
    ) -> Option<Vec<Range<u64>>> {
        let can_skip = |first: Place, last: Place| {
            let next = wanted.get(wanted.partition_point(|places| places.end <= first));
            first <= last && next.is_none_or(|places| last < places.start)
        };
        let mut gap = self.first;
        for chunk in &mut chunks {
            if gap < chunk.start {
                let first = self.place_at(gap)?;
                if !can_skip(first, self.place_at(chunk.start)?) {
                    chunk.start = index.chunk_before(chunk.start)?.max(gap);
                    let last = self.place_at(chunk.start)?;
                    (chunk.start == gap || can_skip(first, last)).then_some(())?;
                }
            }
            gap = gap.max(chunk.end);
        }
        chunks.retain(|chunk| !chunk.is_empty());
        can_skip(self.place_at(gap)?, END).then_some(chunks)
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
