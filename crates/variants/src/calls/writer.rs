//! Makes a layer of the index of calls, a window at a time.

use super::code::{CellWriter, Copies, Entry, compress, encode_directory, put_stretches};
use crate::output::Caller;
use rustc_hash::FxHashMap;
use sluice_mapreduce::{Records, Result, Threshold, Workspace, disk, unwritable};
use sluice_pileups::lookahead::Lookahead;
use sluice_pileups::pileup::{
    Allele, Change, Counts, Coverage, Lookup, Pileup, Sign, Site, Strands, decode_strands,
};
use sluice_pileups::window::{Key, Window, undecodable};
use std::io::{self, BufWriter, Seek, Write};
use std::ops::Range;

/// A window is held whole. One whose records take more room than this is not indexed, and is read from the pileups.
const MAX_WINDOW_BYTES: Threshold<usize> = Threshold::new(32 << 20, 4 << 10);
/// About the room that a long indel's record takes besides its key, or an allele's cells besides their bytes.
const ALLELE_BYTES: usize = 128;
/// Nor is one whose pileups have fewer bytes than this on average, as most of an exome's have. Such a pileup has a few
/// reads, each of whose errors is a call, so its index would be nearly as large.
const MIN_MEAN_PILEUP_BYTES: usize = 96;

/// Writes the layer of some samples, whose names ascend.
pub fn write(
    samples: &[&str],
    floor: u64,
    records: &mut dyn Records,
    workspace: &Workspace,
    out: &mut dyn Write,
) -> Result<()> {
    let mut spool = tempfile::spooled_tempfile_in(workspace.memory_bytes / 8, &workspace.folder);
    let (mut far, mut directory) = (BufWriter::new(&mut spool), Vec::new());
    let mut records = Lookahead::new(records);
    let mut finder = CellFinder { floor, coverage: Coverage::new(), pileup: Pileup::default() };
    while let Some(window) = records.peek()?.map(Window::parse).transpose()? {
        let held = WindowRecords::take(window, samples, &mut records)?;
        let blocks =
            held.map(|held| finder.blocks(held)).transpose()?.flatten().unwrap_or_default();
        let Blocks { heads, rare, common, stretches } = &blocks;
        [heads, rare].iter().try_for_each(|bytes| out.write_all(bytes)).map_err(unwritable)?;
        [common, stretches]
            .iter()
            .try_for_each(|bytes| far.write_all(bytes))
            .map_err(disk(&workspace.folder))?;
        directory.push(Entry {
            window,
            heads_bytes: heads.len() as u32,
            rare_bytes: rare.len() as u32,
            common_bytes: common.len() as u32,
            stretches_bytes: stretches.len() as u32,
        });
    }
    far.flush().map_err(disk(&workspace.folder))?;
    drop(far);
    spool.rewind().map_err(disk(&workspace.folder))?;
    io::copy(&mut spool, out).map_err(unwritable)?;
    let directory = encode_directory(directory);
    out.write_all(&[&directory[..], &(directory.len() as u64).to_le_bytes()].concat())
        .map_err(unwritable)
}

/// All records of one window.
#[derive(Default)]
struct WindowRecords {
    values: Vec<u8>,
    /// Each sample that has a pileup, and where that lies in `values`.
    pileups: Vec<(u32, Range<usize>)>,
    long_indels: FxHashMap<u32, Vec<(Allele, Strands)>>,
}

impl WindowRecords {
    /// Takes them, and returns them if they are to be indexed.
    fn take(window: Window, samples: &[&str], records: &mut Lookahead<'_>) -> Result<Option<Self>> {
        let number = |name: &[u8]| {
            let found = samples.binary_search_by_key(&name, |sample| sample.as_bytes());
            found.map(|number| number as u32).map_err(|_| undecodable())
        };
        let (mut held, mut bytes) = (WindowRecords::default(), 0);
        while let Some((sample, value)) = records.next_pileup(window)? {
            bytes += value.len();
            if bytes <= MAX_WINDOW_BYTES.get() {
                held.values.extend_from_slice(value);
                held.pileups.push((number(sample)?, bytes - value.len()..bytes));
            }
        }
        while let Some((key, value)) = records.next_under(&window.key())? {
            bytes += key.len() + ALLELE_BYTES;
            if bytes <= MAX_WINDOW_BYTES.get() {
                let reads = decode_strands(value).ok_or_else(undecodable)?;
                let of_sample = held.long_indels.entry(number(Key::long_indel_sample(key)?)?);
                of_sample.or_default().push((Key::long_indel_of(key)?, reads));
            }
        }
        held.pileups.sort_unstable_by_key(|(sample, _)| *sample);
        let fitting = MIN_MEAN_PILEUP_BYTES * held.pileups.len()..=MAX_WINDOW_BYTES.get();
        Ok(fitting.contains(&bytes).then_some(held))
    }
}

/// One window of a layer.
#[derive(Default)]
struct Blocks {
    heads: Vec<u8>,
    rare: Vec<u8>,
    common: Vec<u8>,
    stretches: Vec<u8>,
}

struct CellFinder {
    floor: u64,
    /// Buffers.
    coverage: Box<Coverage>,
    pileup: Pileup,
}

impl CellFinder {
    /// Those of a window, unless it has too many cells.
    fn blocks(&mut self, mut held: WindowRecords) -> Result<Option<Blocks>> {
        let (mut blocks, mut cells) =
            (Blocks::default(), FxHashMap::<Allele, CellWriter>::default());
        let (mut last_sample, mut count) = (0, 0);
        for (sample, place) in held.pileups {
            let value = &held.values[place];
            self.coverage.add(value, Sign::Plus).ok_or_else(undecodable)?;
            let (depths, covered) = (self.coverage.last_depths(), self.coverage.last_blocks());
            put_stretches(
                sample - std::mem::replace(&mut last_sample, sample),
                (depths, covered),
                &mut blocks.stretches,
            );

            self.pileup.decode_alleles(value).ok_or_else(undecodable)?;
            let (mut found, floor) = (Vec::new(), self.floor);
            let mut offer = |allele: Allele, reads: Strands| {
                let depth = depths.get(usize::from(allele.offset)).copied().unwrap_or(0);
                let counts = Counts::new(Site { depth, reference: [0; 2] }, reads);
                let copies = Copies::called(&Caller::of(&allele.change), &counts);
                if counts.allele_reads() >= floor || copies != Copies::default() {
                    found.push((allele, reads, copies));
                }
            };
            for (snv, reads) in self.pileup.snvs() {
                offer(Allele { offset: snv / 4, change: Change::Snv((snv % 4) as u8) }, reads);
            }
            let long_indels = held.long_indels.remove(&sample).unwrap_or_default();
            for (allele, reads) in self.pileup.indels.drain(..).chain(long_indels) {
                offer(allele, reads);
            }
            if found.is_empty() {
                continue;
            }

            found.sort_unstable_by_key(|(allele, ..)| allele.offset);
            let alleles = Vec::from_iter(found.iter().map(|(allele, ..)| allele.clone()));
            let mut lookup = Lookup::new(&alleles);
            let (counts, _) = lookup.count(value).ok_or_else(undecodable)?;
            count += found.len();
            for ((allele, reads, copies), counts) in found.into_iter().zip(counts) {
                cells.entry(allele).or_default().push(
                    sample,
                    copies,
                    &Counts::new(counts.site, reads),
                );
            }
            if ALLELE_BYTES * cells.len() + 8 * count > MAX_WINDOW_BYTES.get() {
                return Ok(None);
            }
        }
        // The base that an indel is anchored on is in its sample's pileup.
        if !held.long_indels.is_empty() {
            return Err(undecodable());
        }
        let mut cells = Vec::from_iter(cells);
        cells.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
        let finish = |(allele, cells): (Allele, CellWriter)| {
            cells.finish(allele, &mut blocks.rare, &mut blocks.common)
        };
        let heads = Vec::from_iter(cells.into_iter().map(finish));
        blocks.heads = postcard::to_stdvec(&heads).expect("a vector can grow");
        blocks.stretches = compress(&blocks.stretches);
        Ok(Some(blocks))
    }
}
