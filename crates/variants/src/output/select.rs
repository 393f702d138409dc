//! Cuts some regions and samples out of a part, and reads little else of it.
//!
//! The manifest says which blocks to read. Rows that are stored as text are searched by bisection: a
//! stretch is skipped if the rows at its two ends are on one contig and no region lies between them.

use super::lines::{FIXED_COLUMNS, Header, LineReader, Row};
use super::table::Table;
use crate::bgzf::{self, BLOCK_BYTES, END_MARKER, virtual_offset};
use crate::selection::parse_regions;
use libdeflater::Decompressor;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, PartBytes, Result, Selection};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{self, Read, Write};
use std::ops::Range;

/// A stretch that is no longer than this is read through.
const SCAN_BYTES: u64 = 2 * BLOCK_BYTES as u64;

/// The ranges of `POS` on each contig, ascending and apart. If there are none, all rows are meant.
#[derive(Serialize, Deserialize)]
pub struct Places(BTreeMap<Vec<u8>, Vec<Range<u64>>>);

impl Places {
    pub const ALL: Places = Places(BTreeMap::new());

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

/// A selection that has been checked against the header.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub regions: Places,
    /// The samples' places among the samples, in the order asked for. If it is empty, all are kept.
    pub samples: Vec<usize>,
}

impl Plan {
    pub fn new(header: &Header, selection: &Selection) -> Result<Plan> {
        let contigs: HashMap<_, _> = header.contigs.iter().map(String::as_str).zip(0..).collect();
        let mut given = Vec::new();
        for text in &selection.regions {
            let parsed = parse_regions(text, |name| contigs.get(name).copied());
            given.extend(parsed.map_err(|why| Failure::Input(format!("--regions {text}: {why}")))?);
        }
        given.sort_unstable();
        let mut regions = BTreeMap::<_, Vec<Range<u64>>>::new();
        for region in given {
            let contig = header.contigs[region.contig as usize].clone().into_bytes();
            let range = u64::from(region.start) + 1..u64::from(region.end) + 1;
            let ranges = regions.entry(contig).or_default();
            match ranges.last_mut() {
                Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
                _ => ranges.push(range),
            }
        }
        let mut places: HashMap<_, _> =
            header.samples.iter().map(String::as_str).zip(0..).collect();
        let mut names = Vec::new();
        for list in &selection.samples {
            let is_whole = list.contains(',') && places.contains_key(list.as_str());
            if is_whole && list.split(',').all(|name| places.contains_key(name)) {
                return Err(Failure::Input(format!(
                    "--samples: `{list}` is both a sample and a list of samples; \
                     repeat the option for each of the list"
                )));
            }
            names.extend(list.split(|letter| letter == ',' && !is_whole));
        }
        let samples = names.into_iter().map(|name| {
            places.remove(name).ok_or_else(|| {
                let is_known = header.samples.iter().any(|sample| sample == name);
                let why = if is_known { "is named twice" } else { "is not a sample of this job" };
                Failure::Input(format!("--samples: `{name}` {why}"))
            })
        });
        Ok(Plan { regions: Places(regions), samples: samples.collect::<Result<_>>()? })
    }

    /// A plan comes from the client. A column that it names many times would multiply each line.
    pub fn decode(bytes: &[u8]) -> io::Result<Plan> {
        let plan: Plan = postcard::from_bytes(bytes).map_err(io::Error::other)?;
        if HashSet::<_>::from_iter(&plan.samples).len() < plan.samples.len() {
            return Err(io::Error::other(Failure::Input("a sample is selected twice".into())));
        }
        Ok(plan)
    }

    /// Appends a line, less the samples that are not selected.
    fn append(&self, line: &[u8], text: &mut Vec<u8>) {
        if self.samples.is_empty() || line.starts_with(b"##") {
            text.extend_from_slice(line);
        } else {
            let columns = Vec::from_iter(line.split(|byte| *byte == b'\t'));
            let kept = (0..FIXED_COLUMNS)
                .chain(self.samples.iter().map(|it| it.saturating_add(FIXED_COLUMNS)));
            text.extend(Vec::from_iter(kept.flat_map(|it| columns.get(it).copied())).join(&b'\t'));
        }
        text.push(b'\n');
    }
}

/// The start of a line.
#[derive(Clone)]
struct Mark {
    /// Its virtual offset.
    offset: u64,
    /// Its contig and position, if it is known to be a row.
    place: Option<(Vec<u8>, u64)>,
}

/// Writes the header, if the part has it, and the selected rows, as BGZF blocks.
pub fn select(table: &dyn Table, plan: &Plan, out: &mut dyn Write) -> io::Result<()> {
    let mut out = bgzf::Writer::new(out);
    select_text(table.text(), plan, &mut out)?;
    table.for_each_row(&plan.regions, &mut |row| {
        plan.append(&row.line()?, &mut out.text);
        out.drain()
    })?;
    out.finish().map(drop)
}

fn select_text(
    part: PartBytes<'_>,
    plan: &Plan,
    out: &mut bgzf::Writer<impl Write>,
) -> io::Result<()> {
    let [start, end] =
        [0, virtual_offset(part.bytes, 0)].map(|offset| Mark { offset, place: None });
    // The stretches that are left, the earliest last.
    let mut stretches = vec![(start, end)];
    while let Some((start, end)) = stretches.pop() {
        let (first_block, last_block) = (start.offset >> 16, end.offset >> 16);
        if let (Some((contig, first)), Some((last_contig, last))) = (&start.place, &end.place)
            && contig == last_contig
            && !plan.regions.has_any(contig, *first, *last)
        {
            continue;
        }
        if !plan.regions.are_all()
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
            if row.is_none_or(|row| plan.regions.has_any(row.contig, row.position, row.position)) {
                plan.append(line, &mut out.text);
                out.drain()?;
            }
        }
    }
    Ok(())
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
    use crate::output::Part;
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
            let regions = vec![format!("{contig}:{first}-{last}")];
            let selection = Selection { regions, samples: Vec::new() };
            let plan = Plan::new(&Header::read(part).unwrap(), &selection).unwrap();
            let (mut selected, mut text) = (Vec::new(), Vec::new());
            file.1.store(0, Relaxed);
            select(&Part::open(part).unwrap(), &plan, &mut selected).unwrap();
            bgzf::for_each_block(&selected[..], |_, block| text.write_all(block)).unwrap();

            let wanted = rows.iter().filter(|it| it.0 == contig && (first..=last).contains(&it.1));
            let expected = header.clone() + &String::from_iter(wanted.map(|row| row.2.as_str()));
            assert!(text == expected.as_bytes(), "{selection:?}");
            assert!(file.1.load(Relaxed) < part.bytes / 3, "{selection:?} read {:?}", file.1);
        }
    }
}
