//! Renders a part as a stretch of a BCF 2.2 file, which has the same values as the VCF.
//!
//! Each field of a row has the narrowest of BCF's three integers that holds all of its values. A number
//! that none holds is refused, and never left out.

use super::genotype::Genotype;
use super::index::Chunks;
use super::lines::Header;
use super::record::{self, Record, RecordVisitor};
use super::render::write_blocks;
use super::schema::{Schema, key_in, not_the_jobs};
use super::table::Table;
use super::vcf::{self};
use sluice_mapreduce::Failure;
use sluice_pileups::bgzf;
use sluice_pileups::pileup::Counts;
use std::io::{self, Write};

const MAGIC: &[u8] = b"BCF\x02\x02";
const PASS: &str = "##FILTER=<ID=PASS,Description=\"All filters passed\">\n";

/// No value, and the end of a sample's values. Narrower integers have their lowest two in their place.
const MISSING: i32 = i32::MIN;
const END: i32 = i32::MIN + 1;
const MISSING_FLOAT: u32 = 0x7f80_0001;

#[derive(Clone, Copy)]
enum Type {
    Nothing = 0,
    Int8 = 1,
    Int16 = 2,
    Int32 = 3,
    Float = 5,
    Text = 7,
}

/// Writes BGZF blocks, and returns their piece of the index.
pub fn write(table: &dyn Table, schema: &Schema, out: &mut dyn Write) -> io::Result<Chunks> {
    let mut chunks = match Header::find(table.text())? {
        Some(header) => write_header(&header, out)?,
        None => Chunks::default(),
    };
    let encoder = Encoder::new(schema, table.columns()?.is_some_and(|(_, style)| style.terse));
    if table.is_all_text() {
        chunks.append(encoder.write(|visit| record::for_each_in_text(table.text(), visit), out)?);
    }
    write_blocks(table, &mut chunks, out, &|block, out| {
        encoder.write(|visit| record::for_each_in_block(block, visit), out)
    })?;
    Ok(chunks)
}

fn write_header(header: &Header, out: &mut dyn Write) -> io::Result<Chunks> {
    let (version, rest) = header.preamble.split_once('\n').unwrap_or_default();
    let mut text = with_numbers(&format!("{version}\n{PASS}{rest}")).into_bytes();
    vcf::titles(&Vec::from_iter(header.samples.iter().map(String::as_str)), &mut text);
    text.push(0);
    let mut out = bgzf::Writer::new(out);
    out.text = [MAGIC, &fit(text.len() as u64)?.to_le_bytes(), &text].concat();
    Ok(Chunks::of_bcf_header(header.contigs().count()).ending_at(out.finish()?))
}

/// Gives each line that defines a contig or a field its `IDX`, as htslib does. The format makes that optional, but
/// without it plink2 numbers a name twice that is both `INFO` and `FORMAT`, and then finds no genotypes.
fn with_numbers(lines: &str) -> String {
    let schema = Schema::with_keys_of(lines);
    let mut contigs = 0..;
    let mut text = String::new();
    for line in lines.lines() {
        let number = match line.starts_with("##contig=<") {
            true => contigs.next(),
            false => key_in(line).and_then(|key| schema.number_of(key)),
        };
        match line.strip_suffix('>').zip(number) {
            Some((definition, number)) => text += &format!("{definition},IDX={number}>"),
            None => text += line,
        }
        text.push('\n');
    }
    text
}

/// It has the number of each field, if the output has that field.
struct Encoder<'a> {
    schema: &'a Schema,
    is_terse: bool,
    /// `DP`, `AD`, `ADF` and `ADR`.
    counts: [Option<u64>; 4],
    /// `NS` and `QS`.
    sums: [Option<u64>; 2],
    /// `GT`, `GQ` and `PL`.
    calls: [Option<u64>; 3],
    /// Each group's `AC`, `AN` and `AF`.
    groups: Vec<[Option<u64>; 3]>,
}

impl<'a> Encoder<'a> {
    fn new(schema: &'a Schema, is_terse: bool) -> Encoder<'a> {
        let number = |key| schema.number_of(key);
        let group =
            |suffix| ["AC", "AN", "AF"].map(|key| schema.number_of(&format!("{key}{suffix}")));
        Encoder {
            schema,
            is_terse,
            counts: ["DP", "AD", "ADF", "ADR"].map(number),
            sums: ["NS", "QS"].map(number),
            calls: ["GT", "GQ", "PL"].map(number),
            groups: schema.suffixes().map(group).collect(),
        }
    }

    fn write(
        &self,
        for_each_record: impl FnOnce(&mut RecordVisitor<'_>) -> io::Result<()>,
        out: &mut dyn Write,
    ) -> io::Result<Chunks> {
        let (mut out, mut chunks) = (bgzf::Writer::for_numbers(out), Chunks::default());
        let mut values = Vec::new();
        for_each_record(&mut |record| {
            let contig =
                *self.schema.contigs.get(record.contig).ok_or_else(|| not_the_jobs("contigs"))?;
            let start = record.position - 1;
            let positions = start..start + record.reference.len() as u64;
            chunks.add_row(&contig.to_le_bytes(), positions, out.virtual_offset());
            self.append(
                record,
                contig,
                Fields { out: &mut out.text, values: &mut values, count: 0 },
            )?;
            out.drain()
        })?;
        Ok(chunks.ending_at(out.finish()?))
    }

    fn append(&self, record: &Record<'_>, contig: u32, mut fields: Fields<'_>) -> io::Result<()> {
        // The first eight words are filled in last.
        let start = fields.out.len();
        fields.out.resize(start + 32, 0);
        for text in [record.id, record.reference, record.allele] {
            describe(Type::Text, text.len(), fields.out)?;
            fields.out.extend_from_slice(text);
        }
        describe(Type::Nothing, 0, fields.out)?;
        self.append_info(record, &mut fields)?;
        let (middle, info_fields) = (fields.out.len(), std::mem::take(&mut fields.count));
        if !record.counts.is_empty() {
            self.append_samples(record, &mut fields)?;
        }
        fit(record.position - 1 + record.reference.len() as u64)?;
        let words = [
            fit((middle - start - 8) as u64)? as u32,
            fit((fields.out.len() - middle) as u64)? as u32,
            contig,
            record.position as u32 - 1,
            record.reference.len() as u32,
            MISSING_FLOAT,
            2 << 16
                | u32::from(u16::try_from(info_fields).map_err(|_| too_large(info_fields.into()))?),
            fields.count << 24 | record.counts.len() as u32,
        ];
        fields.out[start..start + 32].copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
        Ok(())
    }

    fn append_info(&self, record: &Record<'_>, fields: &mut Fields<'_>) -> io::Result<()> {
        let (info, [samples, shares]) = (&record.info, self.sums);
        fields.integers(samples, &[info.samples])?;
        let sums = info.sums.numbers();
        for (key, range) in self.counts.into_iter().zip([0..1, 1..3, 3..5, 5..7]) {
            fields.integers(key, &sums[range])?;
        }
        if shares.is_some() {
            fields.floats(shares, &info.shares().map(Some))?;
        }
        for (&[copies, called, frequency], count) in
            self.groups.iter().zip(record.frequencies.counts)
        {
            fields.integers(copies, &[count.copies.into()])?;
            fields.integers(called, &[count.called.into()])?;
            fields.floats(frequency, &[count.frequency()])?;
        }
        Ok(())
    }

    /// No count is above its sum in `INFO`, so all are known to fit.
    fn append_samples(&self, record: &Record<'_>, fields: &mut Fields<'_>) -> io::Result<()> {
        let ([depth, both, forward, reverse], [name, quality, likelihoods]) =
            (self.counts, self.calls);
        let is_brief = |counts: &Counts| self.is_terse && counts.is_all_reference();
        let pair = |counts: &Counts, reads: [u64; 2]| match is_brief(counts) {
            true => [MISSING, END],
            false => reads.map(|reads| reads as i32),
        };
        let (cells, calls) =
            (|| record.counts.iter(), || record.counts.iter().zip(record.genotypes));

        fields.samples(name, record.genotypes.iter().map(alleles_of))?;
        fields.samples(depth, cells().map(|cell| [cell.site.depth as i32]))?;
        let reference_reads = |cell: &Counts| cell.site.reference[0] + cell.site.reference[1];
        fields.samples(
            both,
            cells().map(|cell| pair(cell, [reference_reads(cell), cell.allele_reads()])),
        )?;
        for (key, strand) in [(forward, 0), (reverse, 1)] {
            fields.samples(
                key,
                cells().map(|cell| pair(cell, [cell.site.reference[strand], cell.allele[strand]])),
            )?;
        }
        let quality_of = |(cell, genotype): (_, &Genotype)| {
            [genotype.quality.filter(|_| !is_brief(cell)).map_or(MISSING, i32::from)]
        };
        fields.samples(quality, calls().map(quality_of))?;
        let likelihoods_of = |(cell, genotype): (_, &Genotype)| match genotype.likelihoods {
            _ if is_brief(cell) => [MISSING, END, END],
            [Some(none), Some(one), Some(two)] => [none, one, two].map(i32::from),
            [Some(none), None, Some(two)] => [none.into(), two.into(), END],
            _ => [MISSING, END, END],
        };
        fields.samples(likelihoods, calls().map(likelihoods_of))
    }
}

fn alleles_of(genotype: &Genotype) -> [i32; 2] {
    [0, 2].map(|at| match genotype.name.as_bytes().get(at) {
        Some(b'0') => 2,
        Some(b'1') => 4,
        Some(_) => 0,
        None => END,
    })
}

/// Appends and counts the fields of a row, but for those that have no number.
struct Fields<'a> {
    out: &'a mut Vec<u8>,
    count: u32,
    /// A buffer.
    values: &'a mut Vec<i32>,
}

impl Fields<'_> {
    fn begin(&mut self, key: u64) -> io::Result<()> {
        self.count += 1;
        append_integers(&[fit(key)?], 1, self.out)
    }

    fn integers(&mut self, key: Option<u64>, values: &[u64]) -> io::Result<()> {
        let Some(key) = key else { return Ok(()) };
        self.begin(key)?;
        self.values.clear();
        values.iter().try_for_each(|value| fit(*value).map(|value| self.values.push(value)))?;
        append_integers(self.values, values.len(), self.out)
    }

    fn floats(&mut self, key: Option<u64>, values: &[Option<f64>]) -> io::Result<()> {
        let Some(key) = key else { return Ok(()) };
        self.begin(key)?;
        describe(Type::Float, values.len(), self.out)?;
        let bits = values
            .iter()
            .map(|value| value.map_or(MISSING_FLOAT, |value| (value as f32).to_bits()));
        self.out.extend(bits.flat_map(u32::to_le_bytes));
        Ok(())
    }

    fn samples<const N: usize>(
        &mut self,
        key: Option<u64>,
        cells: impl ExactSizeIterator<Item = [i32; N]>,
    ) -> io::Result<()> {
        let Some(key) = key else { return Ok(()) };
        self.begin(key)?;
        self.values.resize(N * cells.len(), 0);
        self.values.as_chunks_mut().0.iter_mut().zip(cells).for_each(|(room, cell)| *room = cell);
        append_integers(self.values, N, self.out)
    }
}

/// Appends a type, and some vectors that each have this length.
fn append_integers(values: &[i32], length: usize, out: &mut Vec<u8>) -> io::Result<()> {
    let most = values.iter().copied().fold(0, i32::max);
    if most <= i8::MAX.into() {
        describe(Type::Int8, length, out).map(|()| append_narrowed::<1>(values, out))
    } else if most <= i16::MAX.into() {
        describe(Type::Int16, length, out).map(|()| append_narrowed::<2>(values, out))
    } else {
        describe(Type::Int32, length, out).map(|()| append_narrowed::<4>(values, out))
    }
}

fn append_narrowed<const BYTES: usize>(values: &[i32], out: &mut Vec<u8>) {
    let start = out.len();
    out.resize(start + BYTES * values.len(), 0);
    for (room, &value) in out[start..].as_chunks_mut::<BYTES>().0.iter_mut().zip(values) {
        let sign = (value & i32::MIN) >> (32 - 8 * BYTES);
        room.copy_from_slice(&(value | sign).to_le_bytes()[..BYTES]);
    }
}

fn describe(kind: Type, length: usize, out: &mut Vec<u8>) -> io::Result<()> {
    out.push((length.min(15) as u8) << 4 | kind as u8);
    if length < 15 { Ok(()) } else { append_integers(&[fit(length as u64)?], 1, out) }
}

fn fit(number: u64) -> io::Result<i32> {
    number.try_into().map_err(|_| too_large(number))
}

#[cold]
fn too_large(number: u64) -> io::Error {
    io::Error::other(Failure::Input(format!(
        "the output has a number, {number}, that is too large for BCF; fetch it with --format vcf or parquet"
    )))
}
