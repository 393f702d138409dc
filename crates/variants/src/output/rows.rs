//! The reducer: finds each window's rows, then fills in every sample's counts.

use super::shelf::{Label, Shelf};
use super::vcf::{self, Counts};
use crate::options::Prepared;
use crate::pileup::{Allele, Change, Pileup};
use crate::reference::{Reference, plain};
use crate::window::{Key, WIDTH, Window, garbled};
use crate::{Variants, bgzf};
use sluice_mapreduce::{Partition, Records, Result, unwritable};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

/// Writes a partition's rows as BGZF blocks of VCF text. The first partition's begin with the header.
pub fn reduce(
    options: &Variants,
    reference: &Reference,
    partition: &Partition<'_>,
    records: &mut dyn Records,
    out: &mut dyn Write,
) -> Result<()> {
    let mut reducer = Reducer {
        options,
        reference,
        samples: partition.labels.iter().map(String::as_str).collect(),
        most_counts: partition.workspace.memory_bytes / 4 / size_of::<Counts>(),
        shelf: Shelf::new(partition.workspace),
        alleles: BTreeSet::new(),
        pileup: Pileup::default(),
        whole: Pileup::default(),
        out: bgzf::Writer::new(out),
    };
    if partition.index == 0 {
        vcf::header(reference.contigs(), &reducer.samples, &mut reducer.out.text);
    }
    // Given sites get their rows even in windows that no read has touched.
    let ours = |window: &Window| partition.cuts.partition_of(&window.key()) == partition.index;
    let mut with_sites = options.prepared.0.sites.windows().filter(ours).peekable();
    let mut current = None;
    while let Some((key, value)) = records.next()? {
        let key @ Key { window, .. } = Key::parse(key)?;
        if current != Some(window) {
            let untouched = std::iter::from_fn(|| with_sites.next_if(|next| *next < window));
            current
                .replace(window)
                .into_iter()
                .chain(untouched)
                .try_for_each(|done| reducer.write_rows(done))?;
            with_sites.next_if_eq(&window);
        }
        reducer.add(&key, value)?;
    }
    current.into_iter().chain(with_sites).try_for_each(|done| reducer.write_rows(done))?;
    reducer.out.finish().map_err(unwritable)
}

struct Reducer<'a> {
    options: &'a Variants,
    reference: &'a Reference,
    samples: Vec<&'a str>,
    /// How many counts may be held at once. A window with more is filled in several passes.
    most_counts: usize,
    shelf: Shelf<'a>,
    /// The alleles of the current window that have earned a row.
    alleles: BTreeSet<Allele>,
    pileup: Pileup,
    /// The last sample's whole pileup, if depths are needed to find rows.
    whole: Pileup,
    out: bgzf::Writer<&'a mut dyn Write>,
}

impl Reducer<'_> {
    /// Takes in a record of the current window.
    fn add(&mut self, key: &Key<'_>, value: &[u8]) -> Result<()> {
        let sample =
            self.samples.binary_search_by(|name| name.as_bytes().cmp(key.sample)).map_err(|_| garbled())?;
        self.shelf.push(Label { sample, is_long_indel: key.is_long_indel }, value)?;
        if self.options.only_sites {
            return Ok(());
        }
        self.pileup.decode_alleles(value).ok_or_else(garbled)?;
        let candidates = self.pileup.alleles(self.options.min_alt_reads);
        let mut new: Vec<_> = candidates.filter(|(allele, _)| !self.alleles.contains(allele)).collect();
        let fraction = self.options.min_alt_fraction;
        if fraction > 0.0 {
            if !key.is_long_indel {
                self.whole.decode(value).ok_or_else(garbled)?;
            }
            new.sort_unstable();
            let mut site = self.whole.sites();
            new.retain(|(allele, reads)| *reads as f64 >= fraction * site(allele.offset).depth as f64);
        }
        self.alleles.extend(new.into_iter().map(|(allele, _)| allele));
        Ok(())
    }

    /// Writes the rows of the current window, and forgets it.
    fn write_rows(&mut self, window: Window) -> Result<()> {
        let Prepared { regions, sites, .. } = &self.options.prepared.0;
        self.alleles.extend(sites.in_window(window).cloned());
        let mut alleles = Vec::from_iter(std::mem::take(&mut self.alleles));
        if let Some(regions) = regions {
            alleles
                .retain(|allele| regions.contain(window.contig, window.start() + u64::from(allele.offset)));
        }
        if !alleles.is_empty() {
            let contig = &self.reference.contigs().get(window.contig as usize).ok_or_else(garbled)?.name;
            let letters = self.letters(window, &alleles)?;
            alleles.sort_by(|a, b| {
                a.offset.cmp(&b.offset).then_with(|| spell(a, &letters).cmp(&spell(b, &letters)))
            });
            for batch in alleles.chunks((self.most_counts / self.samples.len()).max(1)) {
                let counts = self.count(batch)?;
                for (allele, counts) in batch.iter().zip(counts.chunks(self.samples.len())) {
                    let position = window.start() + u64::from(allele.offset) + 1;
                    let (before, after) = spell(allele, &letters);
                    vcf::row(contig, position, before, &after, counts, &mut self.out.text);
                    self.out.drain().map_err(unwritable)?;
                }
            }
        }
        self.shelf.clear();
        Ok(())
    }

    /// The reference from the window's start to the end of its longest deletion, in `ACGTN`.
    fn letters(&self, window: Window, alleles: &[Allele]) -> Result<Vec<u8>> {
        let reach = |allele: &Allele| match allele.change {
            Change::Deletion(length) => u64::from(allele.offset) + 1 + u64::from(length),
            _ => 0,
        };
        let end = window.start() + alleles.iter().map(reach).fold(WIDTH.into(), u64::max);
        let mut letters = Vec::new();
        self.reference.read(window.contig, window.start()..end, &mut letters)?;
        letters.iter_mut().for_each(|letter| *letter = plain(*letter));
        Ok(letters)
    }

    /// Every sample's counts for each of `alleles` in turn.
    fn count(&mut self, alleles: &[Allele]) -> Result<Vec<Counts>> {
        let samples = self.samples.len();
        let mut counts = vec![Counts::default(); alleles.len() * samples];
        let rows: BTreeMap<_, _> = alleles.iter().zip(0usize..).collect();
        self.shelf.for_each(|Label { sample, is_long_indel }, value| {
            self.pileup.decode(value).ok_or_else(garbled)?;
            if is_long_indel {
                let (allele, reads) = self.pileup.indels.first().ok_or_else(garbled)?;
                if let Some(row) = rows.get(allele) {
                    counts[row * samples + sample].allele = *reads;
                }
                return Ok(());
            }
            let mut site = self.pileup.sites();
            for (allele, row) in alleles.iter().zip(counts.chunks_mut(samples)) {
                row[sample] = Counts { site: site(allele.offset), allele: self.pileup.support(allele) };
            }
            Ok(())
        })?;
        Ok(counts)
    }
}

/// An allele's `REF` and `ALT`, given the letters of its window.
fn spell<'l>(allele: &Allele, letters: &'l [u8]) -> (&'l [u8], Vec<u8>) {
    let from = &letters[allele.offset.into()..];
    match &allele.change {
        Change::Snv(base) => (&from[..1], vec![b"ACGT"[usize::from(*base)]]),
        Change::Insertion(inserted) => (&from[..1], [&from[..1], inserted].concat()),
        Change::Deletion(length) => (&from[..=*length as usize], vec![from[0]]),
    }
}
