//! A row with all of its values at hand, from which BCF and Parquet are written.
//!
//! It comes straight from the counts. Only the job's first revision stored text, which is parsed.

use super::frequencies::Frequencies;
use super::genotype::Genotype;
use super::lines::{self, LineReader};
use super::table::Block;
use super::vcf::{Info, WHOLE_SHARE};
use sluice_mapreduce::PartBytes;
use sluice_pileups::pileup::{Counts, Site};
use std::io;

pub type RecordVisitor<'v> = dyn FnMut(&Record<'_>) -> io::Result<()> + 'v;

pub struct Record<'a> {
    pub contig: &'a str,
    /// Counts from 1.
    pub position: u64,
    /// It is empty if the row has none.
    pub id: &'a [u8],
    pub reference: &'a [u8],
    pub allele: &'a [u8],
    pub info: Info,
    pub frequencies: Frequencies<'a>,
    pub counts: &'a [Counts],
    /// There are none unless genotypes are called.
    pub genotypes: &'a [Genotype],
}

/// Visits the rows of a block.
pub fn for_each_in_block(block: &dyn Block, visit: &mut RecordVisitor<'_>) -> io::Result<()> {
    let mut genotypes = Vec::new();
    block.for_each_row(&mut |row| {
        genotypes.clear();
        let called = row.cells.genotypes((row.contig, row.position), row.change, row.counts);
        called.for_each(|genotype| genotypes.push(genotype));
        visit(&Record {
            contig: row.contig,
            position: row.position,
            id: row.id,
            reference: &row.reference()?,
            allele: &row.allele()?,
            info: row.info(),
            frequencies: row.frequencies,
            counts: row.counts,
            genotypes: &genotypes,
        })
    })
}

/// Visits any rows that a part has in its text.
pub fn for_each_in_text(text: PartBytes<'_>, visit: &mut RecordVisitor<'_>) -> io::Result<()> {
    let (mut lines, mut counts, mut genotypes) = (LineReader::at(text, 0)?, Vec::new(), Vec::new());
    while let Some((_, line)) = lines.next()? {
        if let Some(row) = lines::Row::parse(line)? {
            let record = parse(&row, &mut counts, &mut genotypes);
            visit(&record.ok_or_else(|| io::Error::other("a row lacks some of its counts"))?)?;
        }
    }
    Ok(())
}

fn parse<'a>(
    row: &lines::Row<'a>,
    counts: &'a mut Vec<Counts>,
    genotypes: &'a mut Vec<Genotype>,
) -> Option<Record<'a>> {
    let [contig, info, keys, samples] =
        [row.contig, row.info, row.keys, row.samples].map(|column| str::from_utf8(column).ok());
    counts.clear();
    genotypes.clear();
    for cell in samples?.split_terminator('\t') {
        let field = |key: &str| cell.split(':').nth(keys?.split(':').position(|next| next == key)?);
        counts.push(counts_in(field)?);
        if let Some(name) = field("GT") {
            genotypes.push(genotype_of(name, field("GQ")?, field("PL")?)?);
        }
    }
    let field =
        |key: &str| info?.split(';').find_map(|next| next.strip_prefix(key)?.strip_prefix('='));
    let share = field("QS").and_then(|shares| shares.split_once(',')?.1.parse::<f64>().ok());
    let info = Info {
        samples: field("NS")?.parse().ok()?,
        sums: counts_in(field)?,
        share: share.map_or(0, |share| (share * WHOLE_SHARE as f64).round() as u64),
    };
    let (&lines::Row { position, reference, allele, .. }, frequencies) =
        (row, Frequencies::default());
    Some(Record {
        contig: contig?,
        position,
        id: b"",
        reference,
        allele,
        info,
        frequencies,
        counts,
        genotypes,
    })
}

/// `field` gives the text that a cell, or `INFO`, has under a key.
fn counts_in<'a>(field: impl Fn(&str) -> Option<&'a str>) -> Option<Counts> {
    let number = |key, place| field(key)?.split(',').nth(place)?.parse().ok();
    let site = Site { depth: number("DP", 0)?, reference: [number("ADF", 0)?, number("ADR", 0)?] };
    Some(Counts::new(site, [number("ADF", 1)?, number("ADR", 1)?]))
}

fn genotype_of(name: &str, quality: &str, likelihoods: &str) -> Option<Genotype> {
    let name = Genotype::NAMES.into_iter().find(|known| *known == name)?;
    // A haploid sample's `PL` has no value for the heterozygote.
    let places = if name.len() == 1 { [0, 2, 1] } else { [0, 1, 2] };
    let likelihoods = places.map(|place| likelihoods.split(',').nth(place)?.parse().ok());
    Some(Genotype { name, quality: quality.parse().ok(), likelihoods })
}
