//! The table of sites. It has a row for each allele, with what the VCF's `INFO` says of all samples.

use super::{Alleles, COUNTS, Column, File, Shape, Text, integer, numbers_of, write_column};
use crate::output::frequencies::AlleleCount;
use crate::output::record::{self, Record};
use crate::output::schema::{Schema, not_the_jobs};
use crate::output::select::Places;
use crate::output::table::Table;
use crate::output::vcf::Info;
use parquet::basic::{Repetition, Type as Physical};
use parquet::data_type::{ByteArray, ByteArrayType, DoubleType, Int64Type};
use parquet::file::writer::SerializedRowGroupWriter;
use sluice_mapreduce::Threshold;
use std::io::{self, Write};

/// A row group has at most so many rows, and so many groups' frequencies in all of them.
const MAX_ROWS: Threshold<usize> = Threshold::new(128 << 10, 7);
const MAX_FREQUENCIES: usize = 4 << 20;

pub struct ByAllele;

impl Shape for ByAllele {
    fn columns(&self, schema: &Schema) -> Vec<Column> {
        let mut columns = Vec::from_iter(["samples"].into_iter().chain(COUNTS).map(integer));
        for suffix in schema.suffixes() {
            columns.extend(["AC", "AN"].map(|key| integer(&format!("{key}{suffix}"))));
            columns.push((format!("AF{suffix}"), Physical::DOUBLE, Repetition::OPTIONAL));
        }
        columns
    }

    fn append(&self, table: &dyn Table, schema: &Schema, file: &mut File<'_>) -> io::Result<()> {
        let (mut rows, groups) = (RowGroup::default(), schema.suffixes().count());
        let add = &mut |record: &Record<'_>| {
            if record.frequencies.counts.len() != groups {
                return Err(not_the_jobs("groups"));
            }
            rows.alleles.push(record)?;
            rows.infos.push(record.info);
            rows.frequencies.extend_from_slice(record.frequencies.counts);
            let is_full = rows.infos.len() >= MAX_ROWS.get()
                || rows.frequencies.len() >= MAX_FREQUENCIES
                || rows.alleles.text.len() >= Alleles::MAX_TEXT_BYTES;
            if is_full { std::mem::take(&mut rows).write(schema, file) } else { Ok(()) }
        };
        if table.is_all_text() {
            record::for_each_in_text(table.text(), add)?;
        }
        table.for_blocks(&Places::ALL, &mut |blocks| {
            blocks.iter().try_for_each(|block| record::for_each_in_block(*block, add))
        })?;
        if rows.infos.is_empty() { Ok(()) } else { rows.write(schema, file) }
    }
}

#[derive(Default)]
struct RowGroup {
    alleles: Alleles,
    infos: Vec<Info>,
    /// Row by row.
    frequencies: Vec<AlleleCount>,
}

impl RowGroup {
    fn write(self, schema: &Schema, file: &mut File<'_>) -> io::Result<()> {
        let (RowGroup { alleles, infos, frequencies }, mut out) = (self, file.next_row_group()?);
        let texts = |which| alleles.texts(which).map(|text| text.map(ByteArray::from));
        write_column::<ByteArrayType>(&mut out, texts(Text::Contig))?;
        integers(&mut out, alleles.positions.iter().copied())?;
        for which in
            [Text::Reference, Text::Allele].into_iter().chain(schema.has_ids.then_some(Text::Id))
        {
            write_column::<ByteArrayType>(&mut out, texts(which))?;
        }
        integers(&mut out, infos.iter().map(|info| info.samples))?;
        for count in 0..COUNTS.len() {
            integers(&mut out, infos.iter().map(|info| numbers_of(&info.sums)[count]))?;
        }
        let groups = frequencies.len() / infos.len();
        for group in 0..groups {
            let counts = || frequencies[group..].iter().step_by(groups);
            integers(&mut out, counts().map(|count| count.copies.into()))?;
            integers(&mut out, counts().map(|count| count.called.into()))?;
            write_column::<DoubleType>(&mut out, counts().map(|count| count.frequency()))?;
        }
        Ok(out.close().map(drop)?)
    }
}

fn integers(
    group: &mut SerializedRowGroupWriter<'_, impl Write + Send>,
    values: impl Iterator<Item = u64>,
) -> io::Result<()> {
    write_column::<Int64Type>(group, values.map(|value| Some(value as i64)))
}
