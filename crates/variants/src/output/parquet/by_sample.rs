//! The table that has a row for each allele and sample.
//!
//! Blocks are turned into [`Slab`]s side by side. Neighbouring slabs make a row group, and its columns
//! are then encoded side by side. Every row group spells out all samples' names, so it grows with them.

use super::pages::{EncodedColumn, Numbers, Pages};
use super::{Alleles, COUNTS, Column, File, Shape, Text, integer, numbers_of, optional, text};
use crate::output::genotype::Genotype;
use crate::output::record::{self, Record, RecordVisitor};
use crate::output::render::{MAX_BLOCKS_AT_ONCE, can_be_held};
use crate::output::schema::{Schema, not_the_jobs};
use crate::output::select::Places;
use crate::output::table::{Block, Table};
use rayon::prelude::*;
use sluice_mapreduce::Threshold;
use std::io;

/// These follow `genotype`, and are null where the VCF has `.`.
const CONFIDENCE: [&str; 4] = ["genotype_quality", "pl_hom_ref", "pl_het", "pl_hom_alt"];

/// A row group ends once it has so many alleles, within these limits on its rows. It is held in memory, at
/// 10 bytes a row, or 20 with genotypes.
const GROUP_ALLELES: usize = 32;
const MIN_GROUP_ROWS: Threshold<usize> = Threshold::new(192 << 10, 16);
const MAX_GROUP_ROWS: Threshold<usize> = Threshold::new(4 << 20, 64);

pub struct BySample;

impl Shape for BySample {
    fn columns(&self, schema: &Schema) -> Vec<Column> {
        let mut columns = vec![text("sample")];
        columns.extend(COUNTS.map(integer));
        if schema.number_of("GT").is_some() {
            columns.push(text("genotype"));
            columns.extend(CONFIDENCE.map(integer).map(optional));
        }
        columns
    }

    fn append(&self, table: &dyn Table, schema: &Schema, file: &mut File<'_>) -> io::Result<()> {
        let of_text = || schema.samples.iter().map(String::as_str).collect();
        let samples = &table.columns()?.map_or_else(of_text, |(samples, _)| samples)[..];
        if samples.is_empty() {
            return Ok(());
        }
        let group_rows =
            (GROUP_ALLELES * samples.len()).clamp(MIN_GROUP_ROWS.get(), MAX_GROUP_ROWS.get());
        let sizes = Sizes { samples: samples.len(), group_rows };
        let mut groups = RowGroups { sizes, samples, file, full: Vec::new(), open: Vec::new() };
        if table.is_all_text() {
            sizes.cut(
                |visit| record::for_each_in_text(table.text(), visit),
                |slab| groups.add([slab]),
            )?;
        }
        let at_once = rayon::current_num_threads()
            .min(MAX_BLOCKS_AT_ONCE)
            .min(MAX_GROUP_ROWS.get() / group_rows);
        table.for_blocks(&Places::ALL, &mut |blocks| {
            blocks.chunks(at_once).try_for_each(|blocks| groups.add_blocks(blocks))
        })?;
        groups.full.extend(Some(std::mem::take(&mut groups.open)).filter(|last| !last.is_empty()));
        groups.write_full()
    }
}

/// The columns of some neighbouring alleles.
#[derive(Default)]
struct Slab {
    alleles: Alleles,
    /// Those after `sample`. A genotype is its place among the [`Genotype::NAMES`].
    cells: [Numbers; COUNTS.len() + 1 + CONFIDENCE.len()],
}

impl Slab {
    fn push(&mut self, record: &Record<'_>) -> io::Result<()> {
        let (counts, [name, quality, likelihoods @ ..]) = self.cells.split_at_mut(COUNTS.len())
        else {
            unreachable!("the columns of a genotype follow those of the counts")
        };
        for (at, column) in counts.iter_mut().enumerate() {
            column.extend(record.counts.iter().map(|cell| numbers_of(cell)[at]));
        }
        let calls = || record.genotypes.iter();
        name.extend_small(calls().map(|call| Some(call.number())));
        quality.extend_small(calls().map(|call| call.quality));
        for (at, column) in likelihoods.iter_mut().enumerate() {
            column.extend_small(calls().map(|call| call.likelihoods[at]));
        }
        self.alleles.push(record)
    }
}

#[derive(Clone, Copy)]
struct Sizes {
    samples: usize,
    group_rows: usize,
}

impl Sizes {
    fn fill_a_group(self, slabs: &[Slab]) -> bool {
        let sum = |size: fn(&Alleles) -> usize| {
            slabs.iter().map(|slab| size(&slab.alleles)).sum::<usize>()
        };
        sum(|alleles| alleles.positions.len()) * self.samples >= self.group_rows
            || sum(|alleles| alleles.text.len()) >= Alleles::MAX_TEXT_BYTES
    }

    /// Makes slabs of some rows.
    fn cut(
        self,
        for_each_record: impl FnOnce(&mut RecordVisitor<'_>) -> io::Result<()>,
        mut take: impl FnMut(Slab) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut slab = Slab::default();
        for_each_record(&mut |record| {
            if record.counts.len() != self.samples {
                return Err(not_the_jobs("samples"));
            }
            slab.push(record)?;
            match self.fill_a_group(std::slice::from_ref(&slab)) {
                true => take(std::mem::take(&mut slab)),
                false => Ok(()),
            }
        })?;
        if slab.alleles.positions.is_empty() { Ok(()) } else { take(slab) }
    }
}

/// The row groups that are yet to be written.
struct RowGroups<'a, 'f> {
    sizes: Sizes,
    samples: &'a [&'a str],
    file: &'a mut File<'f>,
    full: Vec<Vec<Slab>>,
    open: Vec<Slab>,
}

impl RowGroups<'_, '_> {
    fn add_blocks(&mut self, blocks: &[&dyn Block]) -> io::Result<()> {
        let sizes = self.sizes;
        if !can_be_held(blocks) {
            return blocks.iter().try_for_each(|block| {
                sizes.cut(|visit| record::for_each_in_block(*block, visit), |slab| self.add([slab]))
            });
        }
        let slabs_of = |block: &&dyn Block| {
            let mut slabs = Vec::new();
            let keep = |slab| {
                slabs.push(slab);
                Ok(())
            };
            sizes.cut(|visit| record::for_each_in_block(*block, visit), keep).map(|()| slabs)
        };
        let slabs = blocks.par_iter().map(slabs_of).collect::<io::Result<Vec<_>>>()?;
        self.add(slabs.into_iter().flatten())
    }

    fn add(&mut self, slabs: impl IntoIterator<Item = Slab>) -> io::Result<()> {
        for slab in slabs {
            self.open.push(slab);
            if self.sizes.fill_a_group(&self.open) {
                self.full.push(std::mem::take(&mut self.open));
            }
        }
        if self.full.is_empty() { Ok(()) } else { self.write_full() }
    }

    fn write_full(&mut self) -> io::Result<()> {
        let (columns, samples) = (self.file.schema_descr().columns(), self.samples);
        let of_samples = columns.iter().take_while(|column| column.name() != "sample").count();
        let encode_group = |slabs: Vec<Slab>| {
            let encode_column = |at: usize| {
                let pages = Pages::new(columns[at].clone())?;
                let texts = |which| slabs.iter().flat_map(move |slab| slab.alleles.texts(which));
                let positions = slabs.iter().flat_map(|slab| &slab.alleles.positions);
                let cells = || slabs.iter().map(|slab| &slab.cells[at - of_samples - 1]);
                match columns[at].name() {
                    "chrom" => pages.runs(texts(Text::Contig), samples.len()),
                    "pos" => pages.runs(positions.copied().map(Some), samples.len()),
                    "ref" => pages.runs(texts(Text::Reference), samples.len()),
                    "alt" => pages.runs(texts(Text::Allele), samples.len()),
                    "id" => pages.runs(texts(Text::Id), samples.len()),
                    "genotype" => {
                        pages.numbers(cells(), |at| Genotype::NAMES[at as usize].as_bytes())
                    }
                    _ => pages.numbers(cells(), |number| number),
                }
            };
            let others = (0..columns.len()).into_par_iter().filter(|at| *at != of_samples);
            let mut encoded = others.map(encode_column).collect::<io::Result<Vec<_>>>()?;
            let alleles = slabs.iter().map(|slab| slab.alleles.positions.len()).sum();
            drop(slabs);
            let other_bytes = encoded.iter().map(|(bytes, _)| bytes.len()).sum();
            let pages = Pages::new(columns[of_samples].clone())?;
            encoded.insert(of_samples, pages.cycles(samples, alleles, other_bytes)?);
            Ok(encoded)
        };
        let groups = std::mem::take(&mut self.full).into_par_iter().map(encode_group);
        for columns in groups.collect::<io::Result<Vec<Vec<EncodedColumn>>>>()? {
            let mut group = self.file.next_row_group()?;
            columns
                .into_iter()
                .try_for_each(|(bytes, about)| group.append_column(&bytes, about))?;
            group.close()?;
        }
        Ok(())
    }
}
