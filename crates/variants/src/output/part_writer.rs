//! Writes a partition's rows as its part. The first partition's begins with the VCF's header.

use super::compact;
use super::vcf::{self, Counts};
use crate::pileup::{Allele, Change};
use crate::reference::Reference;
use crate::window::{WIDTH, Window, WindowLetters, read_normalized, undecodable};
use crate::{Variants, bgzf};
use sluice_mapreduce::{PartitionContext, Result, unwritable};
use std::io::Write;

pub struct PartWriter<'a> {
    options: &'a Variants,
    reference: &'a Reference,
    out: compact::Writer<&'a mut dyn Write>,
}

impl<'a> PartWriter<'a> {
    pub fn new(
        options: &'a Variants,
        reference: &'a Reference,
        partition: &PartitionContext<'a>,
        out: &'a mut dyn Write,
    ) -> Result<PartWriter<'a>> {
        let samples = Vec::from_iter(partition.labels.iter().map(String::as_str));
        let mut text = bgzf::Writer::new(&mut *out);
        if partition.keys.start.is_none() {
            vcf::header(options, reference, &samples, &mut text).map_err(unwritable)?;
        }
        let text_bytes = text.finish().map_err(unwritable)?;
        let samples = partition.labels.iter().cloned().collect();
        let out = compact::Writer::new(out, text_bytes, samples, options.style.0.clone());
        Ok(PartWriter { options, reference, out })
    }

    /// A sample's index among the columns.
    pub fn column_of(&self, sample: &[u8]) -> Result<usize> {
        self.out
            .samples()
            .binary_search_by(|name| name.as_bytes().cmp(sample))
            .map_err(|_| undecodable())
    }

    /// Whether an allele passes the thresholds, or is a given site.
    pub fn earns_row(&self, window: Window, allele: &Allele, counts: &[Counts]) -> bool {
        let Variants { thresholds, prepared, .. } = self.options;
        thresholds.are_met_by(counts) || prepared.0.sites.contains(window, allele)
    }

    /// Writes the row of an allele that has enough reads or is a given site, unless the reads are
    /// too small a part of the depth. `counts` are those of each column.
    pub fn write_row(
        &mut self,
        WindowLetters { window, letters }: &WindowLetters,
        allele: &Allele,
        counts: &[Counts],
    ) -> Result<()> {
        if self.options.thresholds.depend_on_depth() && !self.earns_row(*window, allele, counts) {
            return Ok(());
        }
        let contig = &self.reference.contigs()[window.contig as usize].name;
        let position = window.start() + u64::from(allele.offset) + 1;
        let whole =
            if let Change::Deletion(length) = allele.change { u64::from(length) + 1 } else { 1 };
        let from = &letters[allele.offset.into()..];
        let inside = &from[..whole.min(from.len() as u64) as usize];
        // One deletion can make a `REF` of gigabytes.
        let (next, mut more) = (window.start() + u64::from(WIDTH), Vec::new());
        let beyond = next..next + whole - inside.len() as u64;
        for start in beyond.clone().step_by(bgzf::BLOCK_BYTES) {
            let end = beyond.end.min(start + bgzf::BLOCK_BYTES as u64);
            read_normalized(self.reference, window.contig, start..end, &mut more)?;
            self.out.write_annex(&more).map_err(unwritable)?;
        }
        self.out.write_row((contig, position), inside, &allele.change, counts).map_err(unwritable)
    }

    pub fn finish(self) -> Result<()> {
        self.out.finish().map_err(unwritable)
    }
}
