//! The places that a look-up asks for, and how they are cut out of a part that is all text.
//!
//! Such rows are searched by bisection: a stretch is skipped if the rows at its two ends are on one contig and
//! no region lies between them.

use super::lines::{FIXED_COLUMNS, LineReader, Row, SITE_COLUMNS};
use libdeflater::Decompressor;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::PartBytes;
use sluice_pileups::bgzf::{self, BLOCK_BYTES, END_MARKER, virtual_offset};
use sluice_pileups::selection::Regions;
use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::ops::Range;

/// A stretch that is no longer than this is read through.
const SCAN_BYTES: u64 = 2 * BLOCK_BYTES as u64;

/// The ranges of `POS` on each contig, ascending and apart. If there are none, all rows are meant.
#[derive(Default, Serialize, Deserialize)]
pub struct Places(BTreeMap<Vec<u8>, Vec<Range<u64>>>);

impl Places {
    pub const ALL: Places = Places(BTreeMap::new());

    /// No row is at these.
    pub fn none() -> Places {
        Places([Default::default()].into())
    }

    pub fn of<'n>(regions: &Regions, name_of: impl Fn(u32) -> &'n str) -> Places {
        let mut places = Places::ALL;
        for region in regions.iter() {
            let ranges = places.0.entry(name_of(region.contig).into()).or_default();
            ranges.push(u64::from(region.start) + 1..u64::from(region.end) + 1);
        }
        places
    }

    pub fn are_all(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether any position from `first` to `last` of a contig is among them.
    pub fn has_any(&self, contig: &[u8], first: u64, last: u64) -> bool {
        let overlaps = |ranges: &Vec<Range<u64>>| {
            let next = ranges.get(ranges.partition_point(|range| range.end <= first));
            next.is_some_and(|range| range.start <= last)
        };
        self.are_all() || self.0.get(contig).is_some_and(overlaps)
    }
}

/// Appends a line, with only the samples that have these places.
fn append(line: &[u8], samples: Option<&[usize]>, text: &mut Vec<u8>) {
    match samples.filter(|_| !line.starts_with(b"##")) {
        None => text.extend_from_slice(line),
        Some(samples) => {
            let columns = Vec::from_iter(line.split(|byte| *byte == b'\t'));
            let fixed = if samples.is_empty() { SITE_COLUMNS } else { FIXED_COLUMNS };
            let kept = (0..fixed).chain(samples.iter().map(|place| place + FIXED_COLUMNS));
            let kept = Vec::from_iter(kept.flat_map(|place| columns.get(place).copied()));
            text.extend(kept.join(&b'\t'));
        }
    }
    text.push(b'\n');
}

/// The start of a line.
#[derive(Clone)]
struct Mark {
    /// Its virtual offset.
    offset: u64,
    /// Its contig and position, if it is known to be a row.
    place: Option<(Vec<u8>, u64)>,
}

/// Writes the header, if the part has it, and the rows at some places, as BGZF blocks.
pub fn select_text(
    part: PartBytes<'_>,
    places: &Places,
    samples: Option<&[usize]>,
    out: &mut dyn Write,
) -> io::Result<()> {
    let mut out = bgzf::Writer::new(out);
    let [start, end] =
        [0, virtual_offset(part.bytes, 0)].map(|offset| Mark { offset, place: None });
    // The stretches that are left, the earliest last.
    let mut stretches = vec![(start, end)];
    while let Some((start, end)) = stretches.pop() {
        let (first_block, last_block) = (start.offset >> 16, end.offset >> 16);
        if let (Some((contig, first)), Some((last_contig, last))) = (&start.place, &end.place)
            && contig == last_contig
            && !places.has_any(contig, *first, *last)
        {
            continue;
        }
        if !places.are_all()
            && last_block - first_block > SCAN_BYTES
            && let Some(middle) = line_after(part, first_block.midpoint(last_block))?
            && middle.offset < end.offset
        {
            stretches.extend([(middle.clone(), end), (start, middle)]);
            continue;
        }
        let mut lines = LineReader::at(part, start.offset)?;
        while let Some((_, line)) = lines.next()?.filter(|(offset, _)| *offset < end.offset) {
            let row = Row::parse(line)?;
            if row.is_none_or(|row| places.has_any(row.contig, row.position, row.position)) {
                append(line, samples, &mut out.text);
                out.drain()?;
            }
        }
    }
    out.finish().map(drop)
}

/// A line that begins soon after this byte of the part.
fn line_after(part: PartBytes<'_>, offset: u64) -> io::Result<Option<Mark>> {
    let (mut bytes, mut text) = (Vec::new(), vec![0; BLOCK_BYTES]);
    part.reader(offset).take(2 * BLOCK_BYTES as u64).read_to_end(&mut bytes)?;
    // All of our blocks begin alike. The checksum rules out compressed bytes that only look so.
    let block = memchr::memmem::find_iter(&bytes, &END_MARKER[..16]).find(|at| {
        let block = bgzf::block_bytes(&bytes[*at..]).and_then(|length| bytes.get(*at..at + length));
        block.and_then(|block| bgzf::inflate(&mut Decompressor::new(), block, &mut text)).is_some()
    });
    let Some(block) = block else { return Ok(None) };
    let mut lines = LineReader::at(part, virtual_offset(offset + block as u64, 0))?;
    // The block may begin in the middle of a line.
    lines.next()?;
    let Some((offset, line)) = lines.next()? else { return Ok(None) };
    let place = Row::parse(line)?.map(|row| (row.contig.to_vec(), row.position));
    Ok(Some(Mark { offset, place }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::output::format::tests::Counted;
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    #[test]
    fn bisection_finds_what_a_scan_would_and_reads_far_less() {
        let mut rng = StdRng::seed_from_u64(1);
        let contigs = [("b", 150_000), ("tiny", 3), ("a", 150_000)];
        let mut header = String::from_iter(
            contigs.map(|(name, length)| format!("##contig=<ID={name},length={length}>\n")),
        );
        header += "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tx\ty\n";
        let mut rows = Vec::new();
        for (contig, length) in contigs {
            for position in (1..=length).flat_map(|position| [position; 2]) {
                let [x, y]: [u128; 2] = rng.random();
                let line = format!("{contig}\t{position}\t.\tA\tC\t.\t.\t.\tDP\t{x}\t{y}\n");
                rows.push((contig, position, line));
            }
        }
        let mut file = Counted(Vec::new(), AtomicU64::new(0));
        let mut writer = bgzf::Writer::new(&mut file.0);
        writer.text.extend(header.bytes().chain(rows.iter().flat_map(|row| row.2.bytes())));
        writer.finish().unwrap();
        let part = PartBytes { file: &file, bytes: file.0.len() as u64 };

        for _ in 0..40 {
            let (contig, length) = contigs[rng.random_range(0..3)];
            let first = [1, length, rng.random_range(1..=length)][rng.random_range(0..3)];
            let last = first + rng.random_range(0..2000);
            let selection = (contig, first, last);
            let places = Places([(contig.into(), Vec::from_iter(Some(first..last + 1)))].into());
            let (mut selected, mut text) = (Vec::new(), Vec::new());
            file.1.store(0, Relaxed);
            select_text(part, &places, None, &mut selected).unwrap();
            bgzf::for_each_block(&selected[..], |_, block| text.write_all(block)).unwrap();

            let wanted = rows.iter().filter(|it| it.0 == contig && (first..=last).contains(&it.1));
            let expected = header.clone() + &String::from_iter(wanted.map(|row| row.2.as_str()));
            assert!(text == expected.as_bytes(), "{selection:?}");
            assert!(file.1.load(Relaxed) < part.bytes / 3, "{selection:?} read {:?}", file.1);
        }
    }
}
