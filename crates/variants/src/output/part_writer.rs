//! Writes a partition's rows as its part. The first partition's begins with the VCF's header.

use super::compact;
use super::vcf::{self};
use crate::Variants;
use crate::repeats::Shifter;
use sluice_mapreduce::{PartitionContext, Result, unwritable};
use sluice_pileups::bgzf;
use sluice_pileups::pileup::{Allele, Counts};
use sluice_pileups::reference::Reference;
use sluice_pileups::window::{Window, WindowLetters, undecodable};
use std::io::Write;

pub struct PartWriter<'a> {
    options: &'a Variants,
    reference: &'a Reference,
    out: compact::Writer<&'a mut dyn Write>,
    shifter: Shifter<'a>,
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
            vcf::preamble(options, reference, &mut text).map_err(unwritable)?;
            vcf::titles(&samples, &mut text.text);
        }
        let text_bytes = text.finish().map_err(unwritable)?;
        let samples = partition.labels.iter().collect();
        let out = compact::Writer::new(out, text_bytes, samples, options.style.0.clone());
        Ok(PartWriter { options, reference, out, shifter: Shifter::new(reference) })
    }

    /// A sample's index among the columns.
    pub fn column_of(&self, sample: &[u8]) -> Result<usize> {
        self.out.samples().find(sample).ok_or_else(undecodable)
    }

    /// Whether an allele passes the thresholds, or is a given site.
    pub fn earns_row(&self, window: Window, allele: &Allele, counts: &[Counts]) -> Result<bool> {
        Ok(self.options.thresholds.are_met_by(counts) || self.options.lists(window, allele)?)
    }

    /// Writes the row of an allele that has enough reads or is a given site, unless the reads are
    /// too small a part of the depth. `counts` are those of each column.
    pub fn write_row(
        &mut self,
        letters @ WindowLetters { window, .. }: &WindowLetters,
        allele: &Allele,
        counts: &mut [Counts],
    ) -> Result<()> {
        if self.options.thresholds.depend_on_depth() && !self.earns_row(*window, allele, counts)? {
            return Ok(());
        }
        self.options.calling_of(&mut self.shifter, *window, allele)?.mark(counts);
        let contig = &self.reference.contigs()[window.contig as usize].name;
        let position = window.start() + u64::from(allele.offset) + 1;
        let annex = |letters: &[u8]| self.out.write_annex(letters).map_err(unwritable);
        let inside = letters.spell(allele, self.reference, annex)?;
        if self.options.keeps_ids()
            && let Some(sites) = self.options.sites_near(*window)?
        {
            self.out.set_id(sites.find(*window, allele).unwrap_or_default().as_bytes());
        }
        self.out.write_row((contig, position), inside, &allele.change, counts).map_err(unwritable)
    }

    pub fn finish(mut self) -> Result<()> {
        self.out.number_contigs(|name| self.reference.contig_id(name.as_bytes()));
        self.out.finish().map_err(unwritable)
    }
}
