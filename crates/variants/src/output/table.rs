//! One part's stretch of the table of rows and samples, however it is stored. Rendering and selecting
//! work on this, so they give the same text for a compact part and for a version of a cohort store.

use super::Style;
use super::cells::Cells;
use super::frequencies::{AlleleCount, Frequencies};
use super::genotype::{Caller, Genotype};
use super::select::Places;
use super::vcf::{self, Info};
use sluice_mapreduce::PartBytes;
use sluice_pileups::pileup::{Change, Counts};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

/// Takes some blocks that follow each other.
pub type BlocksVisitor<'v> = dyn FnMut(&[&dyn Block]) -> io::Result<()> + 'v;
pub type RowVisitor<'v> = dyn FnMut(Row<'_>) -> io::Result<()> + 'v;

pub trait Table {
    /// BGZF blocks of VCF that come before the rows of the blocks, such as the header.
    fn text(&self) -> PartBytes<'_>;

    /// Whether its rows are in that text, as the job's first revision committed them.
    fn is_all_text(&self) -> bool {
        false
    }

    /// Its samples and its style, unless it is all text.
    fn columns(&self) -> io::Result<Option<(Vec<&str>, &Style)>>;

    /// The places in the header of its rows' contigs, if it knows them.
    fn contig_numbers(&self) -> Option<BTreeMap<String, u32>>;

    /// Visits its blocks in order, some at a time. It leaves out those that have none of these places.
    fn for_blocks(&self, places: &Places, visit: &mut BlocksVisitor<'_>) -> io::Result<()>;

    /// Visits the rows that its blocks have at these places.
    fn for_each_row(&self, places: &Places, visit: &mut RowVisitor<'_>) -> io::Result<()> {
        let mut visit_wanted = |row: Row<'_>| {
            let is_wanted = places.has_any(row.contig.as_bytes(), row.position, row.position);
            if is_wanted { visit(row) } else { Ok(()) }
        };
        self.for_blocks(places, &mut |blocks| {
            blocks.iter().try_for_each(|block| block.for_each_row(&mut visit_wanted))
        })
    }
}

/// Some rows, which one thread renders.
pub trait Block: Sync {
    /// About how much room it takes in a compact form.
    fn bytes(&self) -> u64;

    fn for_each_row(&self, visit: &mut RowVisitor<'_>) -> io::Result<()>;
}

/// Visits blocks of one type.
pub fn visit_blocks(blocks: &[impl Block], visit: &mut BlocksVisitor<'_>) -> io::Result<()> {
    visit(&Vec::from_iter(blocks.iter().map(|block| block as &dyn Block)))
}

/// The end of a `REF`, which may be too long to hold.
pub struct Annex<'a> {
    pub file: PartBytes<'a>,
    pub range: Range<u64>,
}

impl Annex<'_> {
    pub fn for_each_piece(&self, mut visit: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        const PIECE_BYTES: u64 = 64 << 10;
        self.range.clone().step_by(PIECE_BYTES as usize).try_for_each(|start| {
            visit(&self.file.read(start..self.range.end.min(start + PIECE_BYTES))?)
        })
    }
}

pub struct Row<'a> {
    pub contig: &'a str,
    /// Counts from 1.
    pub position: u64,
    /// It is empty if the row has none.
    pub id: &'a [u8],
    pub change: &'a Change,
    /// The start of `REF`.
    pub letters: &'a [u8],
    pub annex: Annex<'a>,
    /// Its `INFO`, if that need not or cannot be added up from `counts`.
    pub info: Option<Info>,
    pub frequencies: Frequencies<'a>,
    /// The whole cohort's `AC` and `AN`, if a look-up has needed them.
    pub cohort: Option<AlleleCount>,
    pub counts: &'a [Counts],
    pub cells: &'a Cells<'a>,
}

impl Row<'_> {
    /// The positions of its `REF`, from 0.
    pub fn positions(&self) -> Range<u64> {
        let letters = self.letters.len() as u64 + self.annex.range.end - self.annex.range.start;
        self.position - 1..self.position - 1 + letters
    }

    pub fn info(&self) -> Info {
        self.info.unwrap_or_else(|| Info::of(self.counts, self.cells.has_genotypes()))
    }

    /// Its `REF`.
    pub fn reference(&self) -> io::Result<Vec<u8>> {
        Ok([self.letters, &self.annex.file.read(self.annex.range.clone())?].concat())
    }

    /// Its `ALT`.
    pub fn allele(&self) -> io::Result<Vec<u8>> {
        let allele = self.letters.get(..1).and_then(|anchor| match self.change {
            Change::Snv(base) => b"ACGT".get(usize::from(*base)).map(|letter| vec![*letter]),
            Change::Insertion(inserted) => Some([anchor, inserted].concat()),
            Change::Deletion(_) => Some(anchor.to_vec()),
        });
        allele.ok_or_else(|| io::Error::other("a row has no allele"))
    }

    /// What each sample's genotype adds to `AC` and `AN`. There are none unless genotypes are called.
    pub fn called(&self) -> impl Iterator<Item = AlleleCount> {
        self.cells.called((self.contig, self.position), self.change, self.counts)
    }

    /// One sample's genotype before any filter, if genotypes are called.
    pub fn genotype_of(&self, sample: usize) -> Option<Genotype> {
        let ploidy = self.cells.ploidy_of((self.contig, self.position), sample)?;
        Some(Caller::of(self.change).call(&self.counts[sample], ploidy))
    }

    /// Its first eight columns.
    pub fn without_samples(self) -> Self {
        Row { info: Some(self.info()), counts: &[], ..self }
    }

    /// Appends its line to the `text` that a writer holds. Calls `drain` now and then, and at the end.
    pub fn append<W>(
        &self,
        out: &mut W,
        text: impl Fn(&mut W) -> &mut Vec<u8>,
        mut drain: impl FnMut(&mut W) -> io::Result<()>,
    ) -> io::Result<()> {
        let Row { contig, position, change, letters, counts, cells, .. } = *self;
        vcf::begin_row(contig, position, self.id, text(out));
        text(out).extend_from_slice(letters);
        self.annex.for_each_piece(|letters| {
            text(out).extend_from_slice(letters);
            drain(out)
        })?;
        vcf::continue_row(&self.allele()?, &self.info(), cells.has_genotypes(), text(out));
        self.frequencies.append(text(out));
        cells.write((contig, position), change, counts, text(out));
        drain(out)
    }
}
