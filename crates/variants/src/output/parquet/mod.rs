//! Parquet files, of one part or of several in a row.
//!
//! A part covers one range of the genome, and every row group records its least and greatest
//! `chrom` and `pos`. A query by region can therefore skip most files after reading their footers.
//!
//! | module | has |
//! |---|---|
//! | `by_sample` | the table with a row for each allele and sample, in the order of the VCF |
//! | `pages` | the encoding of its columns |
//! | `by_allele` | the table of sites, with a row for each allele |

mod by_allele;
mod by_sample;
mod pages;

pub use by_allele::ByAllele;
pub use by_sample::BySample;

use super::record::Record;
use super::schema::Schema;
use super::table::Table;
use parquet::basic::{Compression, Encoding, LogicalType, Repetition, Type as Physical, ZstdLevel};
use parquet::data_type::DataType;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::types::Type;
use sluice_pileups::pileup::Counts;
use std::io::{self, Write};

pub type File<'a> = SerializedFileWriter<&'a mut (dyn Write + Send)>;
/// A column's name, its type, and whether it may have nulls.
type Column = (String, Physical, Repetition);

const COUNTS: [&str; 5] = ["depth", "ref_forward", "ref_reverse", "alt_forward", "alt_reverse"];

/// A kind of table.
pub trait Shape {
    /// Its columns, after those that name the allele.
    fn columns(&self, schema: &Schema) -> Vec<Column>;

    /// Adds a part's rows to a file. The bytes do not depend on the number of threads.
    fn append(&self, table: &dyn Table, schema: &Schema, file: &mut File<'_>) -> io::Result<()>;
}

/// Writes a file, to which `fill` adds the rows.
pub fn write(
    shape: &dyn Shape,
    schema: &Schema,
    out: &mut (dyn Write + Send),
    fill: impl FnOnce(&mut File<'_>) -> io::Result<()>,
) -> io::Result<()> {
    let mut columns = vec![text("chrom"), integer("pos"), text("ref"), text("alt")];
    columns.extend(schema.has_ids.then(|| optional(text("id"))));
    columns.extend(shape.columns(schema));
    let mut file = begin_file("variants", columns, out)?;
    fill(&mut file)?;
    Ok(file.close().map(drop)?)
}

/// Begins the file of a table that has this name.
pub fn begin_file<'a>(
    table: &str,
    columns: Vec<Column>,
    out: &'a mut (dyn Write + Send),
) -> io::Result<File<'a>> {
    let field = |(name, kind, repetition): Column| {
        let field = Type::primitive_type_builder(&name, kind).with_repetition(repetition);
        let meaning = (kind == Physical::BYTE_ARRAY).then_some(LogicalType::String);
        field.with_logical_type(meaning).build().map(Into::into)
    };
    let fields = columns.into_iter().map(field).collect::<Result<_, _>>()?;
    let message = Type::group_type_builder(table).with_fields(fields).build()?;
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_column_dictionary_enabled("pos".into(), false)
        .set_column_encoding("pos".into(), Encoding::DELTA_BINARY_PACKED);
    Ok(File::new(out, message.into(), properties.build().into())?)
}

/// Has the library encode the next column of a row group.
pub fn write_column<T: DataType>(
    group: &mut SerializedRowGroupWriter<'_, impl Write + Send>,
    values: impl Iterator<Item = Option<T::T>>,
) -> io::Result<()> {
    let mut column = group.next_column()?.ok_or_else(|| io::Error::other("too many columns"))?;
    let mut levels = Vec::new();
    let present = values.inspect(|value| levels.push(i16::from(value.is_some()))).flatten();
    let (present, writer) = (Vec::from_iter(present), column.typed::<T>());
    let is_optional = writer.get_descriptor().max_def_level() > 0;
    writer.write_batch(&present, is_optional.then_some(&levels), None)?;
    Ok(column.close()?)
}

fn text(name: &str) -> Column {
    (name.into(), Physical::BYTE_ARRAY, Repetition::REQUIRED)
}

fn integer(name: &str) -> Column {
    (name.into(), Physical::INT64, Repetition::REQUIRED)
}

fn optional((name, kind, _): Column) -> Column {
    (name, kind, Repetition::OPTIONAL)
}

/// The values of the columns [`COUNTS`].
#[inline]
fn numbers_of(Counts { site, allele, .. }: &Counts) -> [u64; COUNTS.len()] {
    [site.depth, site.reference[0], site.reference[1], allele[0], allele[1]]
}

/// The columns that name some alleles.
#[derive(Default)]
struct Alleles {
    positions: Vec<u64>,
    /// Each one's contig, `REF`, `ALT` and ID, one after another, and where each of those ends.
    text: Vec<u8>,
    ends: Vec<usize>,
}

#[derive(Clone, Copy)]
enum Text {
    Contig,
    Reference,
    Allele,
    Id,
}

impl Alleles {
    /// A `REF` can be very long, and a row group is held in memory.
    const MAX_TEXT_BYTES: usize = 32 << 20;

    fn push(&mut self, record: &Record<'_>) -> io::Result<()> {
        self.positions.push(record.position);
        for text in [record.contig.as_bytes(), record.reference, record.allele, record.id] {
            if text.len() > i32::MAX as usize / 2 {
                return Err(io::Error::other(
                    "an allele is too long for Parquet; give --format vcf",
                ));
            }
            self.text.extend_from_slice(text);
            self.ends.push(self.text.len());
        }
        Ok(())
    }

    /// One text of each. Only an ID can be missing.
    fn texts(&self, which: Text) -> impl Iterator<Item = Option<&[u8]>> {
        (which as usize..self.ends.len()).step_by(Text::Id as usize + 1).map(move |at| {
            let text =
                &self.text[at.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[at]];
            (!(matches!(which, Text::Id) && text.is_empty())).then_some(text)
        })
    }
}
