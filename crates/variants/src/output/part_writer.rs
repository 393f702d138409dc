//! Writes a partition's rows as BGZF blocks of VCF text. The first partition's begin with the
//! header.

use super::cells::Cells;
use super::vcf::{self, Counts};
use crate::pileup::{Allele, Change};
use crate::reference::Reference;
use crate::window::{WIDTH, WindowLetters, read_normalized, undecodable};
use crate::{Variants, bgzf};
use sluice_mapreduce::{PartitionContext, Result, unwritable};
use std::io::Write;

pub struct PartWriter<'a> {
    options: &'a Variants,
    reference: &'a Reference,
    samples: Vec<&'a str>,
    cells: Cells<'a>,
    out: bgzf::Writer<&'a mut dyn Write>,
}

impl<'a> PartWriter<'a> {
    pub fn new(
        options: &'a Variants,
        reference: &'a Reference,
        partition: &PartitionContext<'a>,
        out: &'a mut dyn Write,
    ) -> Result<PartWriter<'a>> {
        let samples = Vec::from_iter(partition.labels.iter().map(String::as_str));
        let mut out = bgzf::Writer::new(out);
        if partition.index == 0 {
            vcf::header(options, reference, &samples, &mut out).map_err(unwritable)?;
        }
        let cells = Cells::new(&options.prepared.0.style, &samples);
        Ok(PartWriter { options, reference, samples, cells, out })
    }

    /// A sample's index among the columns.
    pub fn column_of(&self, sample: &[u8]) -> Result<usize> {
        self.samples.binary_search_by(|name| name.as_bytes().cmp(sample)).map_err(|_| undecodable())
    }

    /// Writes the row of an allele that has enough reads or is a given site, unless the reads are
    /// too small a part of the depth. `counts` are those of each column.
    pub fn write_row(
        &mut self,
        WindowLetters { window, letters }: &WindowLetters,
        allele: &Allele,
        counts: &[Counts],
    ) -> Result<()> {
        let Variants { thresholds, prepared, genotypes, .. } = self.options;
        if thresholds.depend_on_depth()
            && !thresholds.are_met_by(counts)
            && !prepared.0.sites.contains(*window, allele)
        {
            return Ok(());
        }
        let contig = &self.reference.contigs()[window.contig as usize].name;
        let (inside, beyond, after) = spell(allele, letters);
        let position = window.start() + u64::from(allele.offset) + 1;
        vcf::begin_row(contig, position, &mut self.out.text);
        self.out.text.extend(inside);
        // One deletion can make a `REF` of gigabytes.
        let (next, mut more) = (window.start() + u64::from(WIDTH), Vec::new());
        for start in (next..next + beyond).step_by(bgzf::BLOCK_BYTES) {
            let end = (next + beyond).min(start + bgzf::BLOCK_BYTES as u64);
            read_normalized(self.reference, window.contig, start..end, &mut more)?;
            self.out.text.extend(&more);
            self.out.drain().map_err(unwritable)?;
        }
        vcf::continue_row(&after, counts, *genotypes, &mut self.out.text);
        self.cells.write((contig, position), &allele.change, counts, &mut self.out.text);
        self.out.drain().map_err(unwritable)
    }

    pub fn finish(self) -> Result<()> {
        self.out.finish().map_err(unwritable)
    }
}

/// Given the letters of an allele's window: those of its `REF`, how many more lie beyond the
/// window, and its `ALT`.
fn spell<'l>(allele: &Allele, letters: &'l [u8]) -> (&'l [u8], u64, Vec<u8>) {
    let from = &letters[allele.offset.into()..];
    match &allele.change {
        Change::Snv(base) => (&from[..1], 0, vec![b"ACGT"[usize::from(*base)]]),
        Change::Insertion(inserted) => (&from[..1], 0, [&from[..1], inserted].concat()),
        Change::Deletion(length) => {
            let whole = u64::from(*length) + 1;
            let inside = whole.min(from.len() as u64);
            (&from[..inside as usize], whole - inside, vec![from[0]])
        }
    }
}
