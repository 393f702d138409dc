//! Files of regions. Each kind shows what it is, so none is read with another's way to count.
//!
//! | kind | is known by | counts from |
//! |---|---|---|
//! | VCF | its header | 1 |
//! | Picard's interval list | its header | 1, with the end |
//! | lines of `chr:from-to` | having one cell on each line | 1, with the end |
//! | a contig and a position | having two cells on each line | 1 |
//! | BED | being none of those | 0, without the end |

use super::region_strings::{bounds, position};
use super::table::{
    Column, Row, Shape, at, has_two_positions, is_for_a_browser, is_in_order, parse_table,
    read_text,
};
use super::{BYTE_ORDER_MARK, for_each_line, open_text, unreadable};
use sluice_mapreduce::{Failure, Result};
use std::cell::Cell;
use std::io::{BufRead, Read};
use std::path::Path;

/// The titles that a column of contigs may have.
pub const CONTIG: Column = &["chrom", "chr", "chromosome", "contig"];
/// "From" and "to" are the titles of bcftools' regions, which count from 1.
const FIRST: Column = &["start", "chromstart", "begin"];
const LAST: Column = &["end", "chromend", "stop"];
const POSITION: Column = &["pos", "position", "bp"];
const NAME: Column = &["name", "gene", "genename", "genesymbol", "hgncsymbol", "symbol"];
const BED: Shape<'static> = Shape {
    columns: &[CONTIG, FIRST, LAST],
    remarks: &[&[], &["bp", "0based", "inclusive"], &["bp", "exclusive"]],
    counts_from: Some(0),
    has_samples: false,
    explains_itself: has_two_positions,
    may_be_at: |title, place| {
        is_in_order(&[CONTIG, FIRST, LAST], title, place)
            && !matches!((title, place), ("from" | "pos" | "position", 1))
            && !(place == 1 && title.contains("1based"))
    },
};
/// bcftools has the title "beg" too, and goes by the file's name in the same way.
const NAMED_AS_BED: Shape<'static> =
    Shape { columns: &[CONTIG, &["start", "chromstart", "begin", "beg"], LAST], ..BED };
const POSITIONS: Shape<'static> = Shape {
    columns: &[CONTIG, POSITION],
    remarks: &[&[], &["bp", "1based"]],
    counts_from: None,
    has_samples: false,
    explains_itself: |_| false,
    may_be_at: |title, place| [CONTIG, POSITION].get(place).is_some_and(|own| own.contains(&title)),
};

/// A region of a file.
pub struct RegionLine {
    pub contig: String,
    /// As in BED. A region that goes on to the end of its contig ends at `u32::MAX`.
    pub start: u32,
    pub end: u32,
    /// It is empty if the line has none.
    pub name: String,
}

impl RegionLine {
    /// Takes positions that count from 1, and include the last.
    fn of(contig: &str, first: &str, last: &str, name: &str) -> Option<RegionLine> {
        let (start, end) = (position(first)?.checked_sub(1)?, position(last)?);
        let name = if name == "." { "" } else { name };
        (start <= end).then(|| RegionLine { contig: contig.into(), start, end, name: name.into() })
    }
}

/// Calls `visit` with each region of a file. Returns how many empty ones it has left out, if it `skips_empty`.
pub fn for_each_region(
    path: &Path,
    skips_empty: bool,
    mut visit: impl FnMut(RegionLine) -> std::result::Result<(), String>,
) -> Result<u64> {
    let mut empty = 0;
    let mut take = |number: u64, line: RegionLine| match line {
        RegionLine { start, end, .. } if start < end => {
            visit(line).map_err(|why| at(path, number, &why))
        }
        _ if skips_empty => {
            empty += 1;
            Ok(())
        }
        RegionLine { end, .. } => {
            let start = end.saturating_sub(1);
            let why = format!(
                "this region is empty; BED counts from 0 and leaves out the end, so position {end} is \
                 {start} to {end}; write that, or give --skip-unknown"
            );
            Err(at(path, number, &why))
        }
    };
    // The file may be a pipe.
    let (mut file, mut start) = (open_text(path)?, Vec::new());
    file.by_ref().take(32).read_to_end(&mut start).map_err(unreadable(path))?;
    let lead = start.strip_prefix(BYTE_ORDER_MARK.as_bytes()).unwrap_or(&start);
    let begins_with = |leads: &[&str]| leads.iter().any(|one| lead.starts_with(one.as_bytes()));
    let file = start.as_slice().chain(file);
    if begins_with(&["BCF\x02"]) {
        let advice = "give its text, as --regions <(bcftools view -G FILE)";
        return Err(Failure::Input(format!("{}: this is BCF; {advice}", path.display())));
    } else if begins_with(&["##fileformat=VCF", "#CHROM\tPOS\tID\tREF"]) {
        for_each_record(path, file, of_vcf, &mut take)?;
    } else if begins_with(&["@HD\t", "@SQ\t"]) {
        for_each_record(path, file, of_interval_list, &mut take)?;
    } else {
        let text = read_text(path, file)?;
        let lines = match has_one_cell_a_line(&text) {
            true => as_written(path, &text)?,
            false => match positions(path, &text) {
                Some(lines) => lines.or_else(|fault| bed(path, &text).or(Err(fault)))?,
                None => bed(path, &text)?,
            },
        };
        lines.into_iter().try_for_each(|(number, line)| take(number, line))?;
    }
    Ok(empty)
}

type Lines = Vec<(u64, RegionLine)>;
type Parsed = std::result::Result<Option<RegionLine>, &'static str>;

fn for_each_record(
    path: &Path,
    file: impl BufRead,
    parse: fn(&str) -> Parsed,
    take: &mut impl FnMut(u64, RegionLine) -> Result<()>,
) -> Result<()> {
    for_each_line(path, file, |line, number| {
        parse(line).map_err(|why| at(path, number, why))?.map_or(Ok(()), |line| take(number, line))
    })
}

/// A row stands for its `POS`, as regions go by that.
fn of_vcf(line: &str) -> Parsed {
    let [contig, position, _id, _rest] = Vec::from_iter(line.splitn(4, '\t'))[..] else {
        return Err("this is not a row of a VCF");
    };
    RegionLine::of(contig, position, position, "")
        .map(Some)
        .ok_or("POS is not a position, counted from 1")
}

fn of_interval_list(line: &str) -> Parsed {
    let expected =
        "an interval has a contig, a first and a last position, a strand and a name, with tabs";
    match Vec::from_iter(line.split('\t'))[..] {
        _ if line.starts_with('@') => Ok(None),
        [contig, first, last, "+" | "-", name] => {
            RegionLine::of(contig, first, last, name).map(Some).ok_or(expected)
        }
        _ => Err(expected),
    }
}

fn written_lines(text: &str) -> impl Iterator<Item = (u64, &str)> {
    let lines = (1..).zip(text.lines().map(str::trim));
    lines.filter(|(_, line)| !line.is_empty() && !line.starts_with(['#', '\0']))
}

/// Commas may group the digits of a range.
fn has_one_cell_a_line(text: &str) -> bool {
    let is_one_cell = |line: &str| {
        let before_range = line.rsplit_once(':').filter(|(_, range)| range.contains('-'));
        !line.contains(['\t', ' ', ';', '"'])
            && !before_range.map_or(line, |(contig, _)| contig).contains(',')
    };
    written_lines(text).all(|(_, line)| is_one_cell(line) && !is_for_a_browser(line))
}

/// Reads lines of `CONTIG` or `CONTIG:FIRST-LAST`.
fn as_written(path: &Path, text: &str) -> Result<Lines> {
    let parse = |line: &str| {
        let braced = line.strip_prefix('{').and_then(|rest| rest.split_once('}'));
        let braced =
            braced.map(|(contig, range)| (contig, range.strip_prefix(':').unwrap_or(range)));
        let (contig, range) = braced.or(line.rsplit_once(':')).unwrap_or((line, ""));
        let range = range.replace(',', "");
        match bounds(&range) {
            // GATK takes it for one base, and samtools for all from there on.
            Some(_) if !range.is_empty() && !range.contains('-') => Err(format!(
                "{line} can be meant in several ways; write {contig}:{range}-{range} for one position, \
                 {contig}:{range}- for all from there on, or {{{line}}} for a contig of that name"
            )),
            Some((start, end)) => {
                Ok(RegionLine { contig: contig.into(), start, end, name: String::new() })
            }
            None => Err(format!(
                "{line} is not a region; write CONTIG:FIRST-LAST, with positions counted from 1"
            )),
        }
    };
    let numbered =
        |(number, line)| Ok((number, parse(line).map_err(|why| at(path, number, &why))?));
    written_lines(text).map(numbered).collect()
}

fn has_extension(path: &Path, extensions: &[&str]) -> bool {
    let name = path.to_string_lossy().to_ascii_lowercase();
    let name = name.trim_end_matches(".gz").trim_end_matches(".bgz");
    name.rsplit_once('.').is_some_and(|(_, own)| extensions.contains(&own))
}

/// Reads a table that begins with a contig and a position, if it can be nothing else. Two cells may also be what is
/// left of BED, or the lengths of the contigs.
fn positions(path: &Path, text: &str) -> Option<Result<Lines>> {
    if has_extension(path, &["bed", "genome", "sizes"]) {
        return None;
    }
    let expected =
        "this is not a region; a list of positions has a contig and a position, in digits alone";
    let has_begun = Cell::new(false);
    let table =
        parse_table(path, text, &POSITIONS, None, |(Row::Plain(cells) | Row::Titled(cells))| {
            let &[contig, position] = cells else { return Err(expected.into()) };
            let line = RegionLine::of(contig, position, position, "").ok_or(expected)?;
            has_begun.set(true);
            Ok(Some(line))
        });
    match table {
        Ok(table) => (table.titles.len() <= 2).then_some(Ok(table.rows)),
        Err(fault) => has_begun.get().then_some(Err(fault)),
    }
}

fn bed(path: &Path, text: &str) -> Result<Lines> {
    let shape = if has_extension(path, &["bed"]) { &NAMED_AS_BED } else { &BED };
    let expected = "this is not a region; BED has a contig, a start and a later end, both in digits alone, and a \
                    comment begins with #";
    let parse = |(Row::Plain(cells) | Row::Titled(cells)): Row<'_>| {
        let number = |column: usize| cells.get(column)?.parse::<u32>().ok();
        match number(1).zip(number(2)) {
            None if is_for_a_browser(cells[0]) => Ok(None),
            Some((start, end)) if start <= end => {
                let name = cells.get(3).copied().filter(|name| *name != ".").unwrap_or_default();
                Ok(Some(RegionLine { contig: cells[0].into(), start, end, name: name.into() }))
            }
            _ => Err(expected.into()),
        }
    };
    let table = parse_table(path, text, shape, Some(NAME), parse);
    Ok(table?.rows)
}
