//! One part as a Parquet file, with a row for each allele and sample, in the order of the VCF.
//!
//! A part covers one range of the genome, and every row group records its least and greatest
//! `chrom` and `pos`. A query by region can therefore skip most files after reading their footers.

use super::lines::Row;
use super::render::for_each_line;
use super::table::Table;
use parquet::basic::{Compression, ZstdLevel};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;
use sluice_mapreduce::Failure;
use std::io::{self, Write};

const ALLELE_COLUMNS: &str = "
    required binary chrom (STRING);
    required int64 pos;
    required binary ref (STRING);
    required binary alt (STRING);
    required binary sample (STRING);";

/// A column of numbers: its name, its `FORMAT` key, and its place among that key's values.
type Number = (&'static str, &'static [u8], usize);

const COUNTS: [Number; 5] = [
    ("depth", b"DP", 0),
    ("ref_forward", b"ADF", 0),
    ("ref_reverse", b"ADR", 0),
    ("alt_forward", b"ADF", 1),
    ("alt_reverse", b"ADR", 1),
];
/// These follow `genotype`, and are null where the VCF has `.`.
const LIKELIHOODS: [Number; 4] = [
    ("genotype_quality", b"GQ", 0),
    ("pl_hom_ref", b"PL", 0),
    ("pl_het", b"PL", 1),
    ("pl_hom_alt", b"PL", 2),
];

/// A row group is held in memory, at about 100 bytes a row.
const GROUP_ROWS: usize = 128 << 10;
/// Each row repeats its allele and its sample's name, and those can be long.
const GROUP_TEXT_BYTES: usize = 32 << 20;

pub fn write(
    part: &dyn Table,
    samples: Vec<&str>,
    has_genotypes: bool,
    out: &mut (dyn Write + Send),
) -> io::Result<()> {
    let mut schema = ALLELE_COLUMNS.to_owned();
    schema.extend(COUNTS.map(|(name, ..)| format!("required int64 {name};")));
    let mut numbers = COUNTS.to_vec();
    if has_genotypes {
        schema += "required binary genotype (STRING);";
        schema.extend(LIKELIHOODS.map(|(name, ..)| format!("optional int64 {name};")));
        numbers.extend(LIKELIHOODS);
    }
    let schema = parse_message_type(&format!("message variants {{ {schema} }}"))?;
    let properties =
        WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default()));
    let mut file = SerializedFileWriter::new(out, schema.into(), properties.build().into())?;
    let mut group = RowGroup {
        samples: samples.into_iter().map(ByteArray::from).collect(),
        alleles: Vec::new(),
        numbers: numbers.into_iter().map(|number| (number, Vec::new())).collect(),
        genotypes: has_genotypes.then(Vec::new),
    };
    let (names_bytes, mut text_bytes) =
        (group.samples.iter().map(ByteArray::len).sum::<usize>(), 0);
    for_each_line(part, |line| {
        let Some(row) = Row::parse(line)? else { return Ok(()) };
        // The names come by way of the client.
        if row.columns() != group.samples.len() {
            return Err(io::Error::other(Failure::Input("these are not the job's samples".into())));
        }
        group.add(&row);
        let allele_bytes = row.contig.len() + row.reference.len() + row.allele.len();
        text_bytes += names_bytes + allele_bytes * group.samples.len().max(1);
        if group.alleles.len() * group.samples.len() >= GROUP_ROWS || text_bytes >= GROUP_TEXT_BYTES
        {
            group.write(file.next_row_group()?)?;
            text_bytes = 0;
        }
        Ok(())
    })?;
    if !group.alleles.is_empty() {
        group.write(file.next_row_group()?)?;
    }
    Ok(file.close().map(drop)?)
}

/// The rows that are yet to be written.
struct RowGroup {
    samples: Vec<ByteArray>,
    /// The contig, `REF` and `ALT`, and the position, of each allele.
    alleles: Vec<([ByteArray; 3], i64)>,
    numbers: Vec<(Number, Vec<Option<i64>>)>,
    genotypes: Option<Vec<ByteArray>>,
}

impl RowGroup {
    fn add(&mut self, row: &Row<'_>) {
        let text = |bytes: &[u8]| ByteArray::from(bytes.to_vec());
        self.alleles.push(([row.contig, row.reference, row.allele].map(text), row.position as i64));
        let place = |key: &[u8]| row.keys.split(|byte| *byte == b':').position(|it| it == key);
        let places = Vec::from_iter(self.numbers.iter().map(|((_, key, _), _)| place(key)));
        let (genotype_place, mut fields) = (place(b"GT"), Vec::new());
        for sample in row.samples.split(|byte| *byte == b'\t').take(self.samples.len()) {
            fields.clear();
            fields.extend(sample.split(|byte| *byte == b':'));
            let field = |place: Option<usize>| fields.get(place?).copied();
            let is_haploid = field(genotype_place).is_some_and(|it| it.len() == 1);
            for (((_, key, index), column), place) in self.numbers.iter_mut().zip(&places) {
                // A haploid sample's `PL` has no value for the heterozygote.
                let index = if is_haploid && *key == b"PL" { [0, 2, 1][*index] } else { *index };
                let value = field(*place).and_then(|it| it.split(|byte| *byte == b',').nth(index));
                column.push(value.and_then(number));
            }
            if let Some(genotypes) = &mut self.genotypes {
                genotypes.push(text(field(genotype_place).unwrap_or(b"./.")));
            }
        }
    }

    fn write<W: Write + Send>(
        &mut self,
        mut group: SerializedRowGroupWriter<'_, W>,
    ) -> parquet::errors::Result<()> {
        let samples = || self.samples.iter();
        let rows = || self.alleles.iter().flat_map(|allele| samples().map(move |it| (allele, it)));
        let texts = |field: usize| rows().map(move |(allele, _)| Some(allele.0[field].clone()));
        column::<ByteArrayType, W>(&mut group, texts(0))?;
        column::<Int64Type, W>(&mut group, rows().map(|(allele, _)| Some(allele.1)))?;
        column::<ByteArrayType, W>(&mut group, texts(1))?;
        column::<ByteArrayType, W>(&mut group, texts(2))?;
        column::<ByteArrayType, W>(&mut group, rows().map(|(_, sample)| Some(sample.clone())))?;
        let (counts, likelihoods) = self.numbers.split_at_mut(COUNTS.len());
        for (_, values) in counts {
            column::<Int64Type, W>(&mut group, values.drain(..))?;
        }
        if let Some(genotypes) = &mut self.genotypes {
            column::<ByteArrayType, W>(&mut group, genotypes.drain(..).map(Some))?;
        }
        for (_, values) in likelihoods {
            column::<Int64Type, W>(&mut group, values.drain(..))?;
        }
        self.alleles.clear();
        group.close().map(drop)
    }
}

fn number(digits: &[u8]) -> Option<i64> {
    digits.iter().try_fold(0i64, |number, digit| {
        number.checked_mul(10)?.checked_add(char::from(*digit).to_digit(10)?.into())
    })
}

fn column<T: DataType, W: Write + Send>(
    group: &mut SerializedRowGroupWriter<'_, W>,
    values: impl Iterator<Item = Option<T::T>>,
) -> parquet::errors::Result<()> {
    let mut column =
        group.next_column()?.ok_or_else(|| ParquetError::General("too many columns".into()))?;
    let mut levels = Vec::new();
    let present = values.inspect(|value| levels.push(i16::from(value.is_some()))).flatten();
    let (present, writer) = (Vec::from_iter(present), column.typed::<T>());
    let is_optional = writer.get_descriptor().max_def_level() > 0;
    writer.write_batch(&present, is_optional.then_some(&levels), None)?;
    column.close()
}
