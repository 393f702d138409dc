//! The formats in which the analyst can get an output. Each takes an ordinary part, a part of a version
//! of a cohort store, and whatever its own `select` has made of either.

mod one_file;

pub use one_file::AsOneFile;

use super::changes::ChangeList;
use super::compact::{self, Part};
use super::index::Chunks;
use super::parquet::{self, ByAllele, BySample, Shape};
use super::schema::Schema;
use super::sites::SitesOf;
use super::stored::{Scope, View};
use super::table::Table;
use super::{bcf, render};
use crate::options::Format;
use crate::query;
use sluice_mapreduce::cohort::{BatchesRead, Version};
use sluice_mapreduce::{Layout, OutputFormat, PartBytes, Reach, Selection, SelectionPlan};
use sluice_pileups::bgzf::END_MARKER;
use std::io::{self, BufWriter, Write};

/// A format that has rows.
#[derive(Clone, Copy, PartialEq)]
pub enum Rendering {
    Vcf,
    Bcf,
    Parquet,
    /// The first eight columns of the VCF.
    Sites(Format),
    /// The VCF that a job over only the new and changed samples would give.
    NewSamples,
}

const NAMES: [(Rendering, &str); 7] = [
    (Rendering::Vcf, "vcf"),
    (Rendering::Bcf, "bcf"),
    (Rendering::Parquet, "parquet"),
    (Rendering::Sites(Format::Vcf), "sites"),
    (Rendering::Sites(Format::Bcf), "sites-bcf"),
    (Rendering::Sites(Format::Parquet), "sites-parquet"),
    (Rendering::NewSamples, "new-samples"),
];

/// The format that has this [name](OutputFormat::name).
pub fn format_named(name: &str) -> Box<dyn OutputFormat> {
    if name == super::SampleList::NAME {
        return Box::new(super::SampleList);
    }
    if name == ChangeList::NAME {
        return Box::new(ChangeList);
    }
    Box::new(NAMES.iter().find(|named| named.1 == name).map_or(Rendering::Vcf, |named| named.0))
}

impl From<Format> for Rendering {
    fn from(format: Format) -> Rendering {
        match format {
            Format::Vcf => Rendering::Vcf,
            Format::Bcf => Rendering::Bcf,
            Format::Parquet => Rendering::Parquet,
        }
    }
}

impl Rendering {
    fn format(self) -> Format {
        match self {
            Rendering::Vcf | Rendering::NewSamples => Format::Vcf,
            Rendering::Bcf => Format::Bcf,
            Rendering::Parquet => Format::Parquet,
            Rendering::Sites(format) => format,
        }
    }

    /// The table that it is, as Parquet.
    fn shape(self) -> &'static dyn Shape {
        if let Rendering::Sites(_) = self { &ByAllele } else { &BySample }
    }

    fn scope(self) -> Scope<'static> {
        match self {
            Rendering::Vcf | Rendering::Bcf | Rendering::Parquet => Scope::Cohort,
            Rendering::Sites(_) => Scope::Samples(&[]),
            Rendering::NewSamples => Scope::Fresh,
        }
    }

    /// Lets `read` have what this format shows of a part.
    fn with_table<T>(
        self,
        part: PartBytes<'_>,
        read: impl FnOnce(&dyn Table) -> io::Result<T>,
    ) -> io::Result<T> {
        match Version::open(part).map_err(io::Error::other)? {
            Some(version) => read(&View::open(&version, self.scope())?),
            None if matches!(self, Rendering::Sites(_)) => read(&SitesOf::new(Part::open(part)?)?),
            None => read(&Part::open(part)?),
        }
    }
}

impl OutputFormat for Rendering {
    fn name(&self) -> String {
        NAMES.iter().filter(|named| named.0 == *self).map(|named| named.1).collect()
    }

    fn layout(&self) -> Layout {
        let file = |name, index| Layout::Joined { name, trailer: END_MARKER, index };
        let table = |folder| Layout::Separate { folder, extension: "parquet".into() };
        match self {
            Rendering::Vcf => file("variants.vcf.gz", "variants.vcf.gz.csi"),
            Rendering::Bcf => file("variants.bcf", "variants.bcf.csi"),
            Rendering::Parquet => table("variants.parquet/"),
            Rendering::Sites(Format::Vcf) => file("sites.vcf.gz", "sites.vcf.gz.csi"),
            Rendering::Sites(Format::Bcf) => file("sites.bcf", "sites.bcf.csi"),
            Rendering::Sites(Format::Parquet) => table("sites.parquet/"),
            Rendering::NewSamples => file("new-samples.vcf.gz", "new-samples.vcf.gz.csi"),
        }
    }

    fn batches_read(&self) -> BatchesRead {
        match self {
            Rendering::Vcf | Rendering::Bcf | Rendering::Parquet => BatchesRead::All,
            Rendering::Sites(_) => BatchesRead::None,
            Rendering::NewSamples => BatchesRead::Fresh,
        }
    }

    fn needs_header(&self) -> bool {
        self.format() != Format::Vcf
    }

    fn read_header(&self, first: PartBytes<'_>) -> io::Result<Vec<u8>> {
        self.with_table(first, |table| Schema::read(table, self.format()))
    }

    fn write_part(
        &self,
        part: PartBytes<'_>,
        header: &[u8],
        out: &mut (dyn Write + Send),
    ) -> io::Result<Vec<u8>> {
        self.with_table(part, |table| {
            let chunks = match self.format() {
                Format::Vcf => render::write_vcf(table, out)?,
                Format::Bcf => bcf::write(table, &Schema::of(table, header)?, out)?,
                Format::Parquet => {
                    let (shape, schema) = (self.shape(), &Schema::of(table, header)?);
                    parquet::write(shape, schema, out, |file| shape.append(table, schema, file))?;
                    return Ok(Vec::new());
                }
            };
            postcard::to_stdvec(&chunks).map_err(io::Error::other)
        })
    }

    fn write_index(&self, pieces: Vec<Vec<u8>>, out: &mut dyn Write) -> io::Result<()> {
        let chunks = Chunks::join(&pieces)?;
        if self.format() == Format::Bcf {
            chunks.write_csi_of_bcf(out)
        } else {
            chunks.write_csi(out)
        }
    }

    fn second_index(&self, pieces: &[Vec<u8>]) -> io::Result<Option<(&'static str, Vec<u8>)>> {
        if self.format() != Format::Vcf {
            return Ok(None);
        }
        Ok(Chunks::join(pieces)?.tbi()?.map(|index| ("tbi", index)))
    }

    fn can_be_sharded(&self) -> bool {
        self.layout().trailer() == END_MARKER
    }

    fn prologue(&self, first: PartBytes<'_>) -> io::Result<Vec<u8>> {
        super::prologue::of(self, first)
    }

    fn plan_selection(
        &self,
        first: PartBytes<'_>,
        selection: &Selection,
    ) -> io::Result<SelectionPlan> {
        match selection.0.is_empty() {
            true => Ok(SelectionPlan { batches: self.batches_read(), ..SelectionPlan::default() }),
            false => query::plan(first, selection),
        }
    }

    fn select(
        &self,
        part: PartBytes<'_>,
        plan: &[u8],
        reach: Reach,
        out: &mut dyn Write,
    ) -> io::Result<()> {
        match plan {
            [] => self.with_table(part, |table| compact::write_table(table, out)),
            _ => query::answer(part, plan, reach, out),
        }
    }

    /// Standard output gets VCF text, whatever the format.
    fn print(&self, part: PartBytes<'_>, out: &mut dyn Write) -> io::Result<()> {
        let mut out = BufWriter::with_capacity(1 << 16, out);
        self.with_table(part, |table| render::write_text(table, &mut out))?;
        out.flush()
    }
}

#[cfg(test)]
pub(super) mod tests;
