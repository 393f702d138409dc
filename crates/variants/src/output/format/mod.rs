//! The formats in which the analyst can get an output. Each takes an ordinary part, a part of a version
//! of a cohort store, and whatever its own `select` has made of either.

use super::changes::ChangeList;
use super::compact::{self, Part};
use super::index::Chunks;
use super::lines::Header;
use super::sites::SitesOf;
use super::stored::{Scope, View};
use super::table::Table;
use super::{parquet, render};
use crate::bgzf::END_MARKER;
use crate::options::Format;
use crate::query;
use sluice_mapreduce::cohort::{BatchesRead, Version};
use sluice_mapreduce::{Layout, OutputFormat, PartBytes, Reach, Selection, SelectionPlan};
use std::io::{self, BufWriter, Write};

/// A format that has rows.
#[derive(Clone, Copy, PartialEq)]
pub enum Rendering {
    Vcf,
    Parquet,
    /// The first eight columns of the VCF.
    Sites,
    /// The VCF that a job over only the new and changed samples would give.
    NewSamples,
}

/// The format that has this [name](OutputFormat::name).
pub fn format_named(name: &str) -> Box<dyn OutputFormat> {
    if name == super::SampleList::NAME {
        return Box::new(super::SampleList);
    }
    if name == ChangeList::NAME {
        return Box::new(ChangeList);
    }
    let mut others = [Rendering::Parquet, Rendering::Sites, Rendering::NewSamples].into_iter();
    Box::new(others.find(|other| other.name() == name).unwrap_or(Rendering::Vcf))
}

impl From<Format> for Rendering {
    fn from(format: Format) -> Rendering {
        match format {
            Format::Vcf => Rendering::Vcf,
            Format::Parquet => Rendering::Parquet,
        }
    }
}

impl Rendering {
    fn scope(self) -> Scope<'static> {
        match self {
            Rendering::Vcf | Rendering::Parquet => Scope::Cohort,
            Rendering::Sites => Scope::Samples(&[]),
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
            None if self == Rendering::Sites => read(&SitesOf::new(Part::open(part)?)?),
            None => read(&Part::open(part)?),
        }
    }
}

impl OutputFormat for Rendering {
    fn name(&self) -> String {
        match self {
            Rendering::Vcf => "vcf".into(),
            Rendering::Parquet => "parquet".into(),
            Rendering::Sites => "sites".into(),
            Rendering::NewSamples => "new-samples".into(),
        }
    }

    fn layout(&self) -> Layout {
        let vcf = |name, index| Layout::Joined { name, trailer: END_MARKER, index };
        match self {
            Rendering::Vcf => vcf("variants.vcf.gz", "variants.vcf.gz.csi"),
            Rendering::Sites => vcf("sites.vcf.gz", "sites.vcf.gz.csi"),
            Rendering::NewSamples => vcf("new-samples.vcf.gz", "new-samples.vcf.gz.csi"),
            Rendering::Parquet => {
                Layout::Separate { folder: "variants.parquet/", extension: "parquet".into() }
            }
        }
    }

    fn batches_read(&self) -> BatchesRead {
        match self {
            Rendering::Vcf | Rendering::Parquet => BatchesRead::All,
            Rendering::Sites => BatchesRead::None,
            Rendering::NewSamples => BatchesRead::Fresh,
        }
    }

    fn needs_header(&self) -> bool {
        *self == Rendering::Parquet
    }

    /// Only parts that are all text need this. The others name their samples themselves.
    fn read_header(&self, first: PartBytes<'_>) -> io::Result<Vec<u8>> {
        self.with_table(first, |table| {
            if table.columns()?.is_some() {
                return Ok(Vec::new());
            }
            let Header { samples, has_genotypes, .. } = Header::read(table.text())?;
            postcard::to_stdvec(&(samples, has_genotypes)).map_err(io::Error::other)
        })
    }

    fn write_part(
        &self,
        part: PartBytes<'_>,
        header: &[u8],
        out: &mut (dyn Write + Send),
    ) -> io::Result<Vec<u8>> {
        self.with_table(part, |table| {
            if *self != Rendering::Parquet {
                let chunks = render::write_vcf(table, out)?;
                return postcard::to_stdvec(&chunks).map_err(io::Error::other);
            }
            let (samples, has_genotypes) = match table.columns()? {
                Some((names, style)) => (names, style.genotypes.is_some()),
                None => postcard::from_bytes(header).map_err(io::Error::other)?,
            };
            parquet::write(table, samples, has_genotypes, out).map(|()| Vec::new())
        })
    }

    fn write_index(&self, pieces: Vec<Vec<u8>>, out: &mut dyn Write) -> io::Result<()> {
        Chunks::join(&pieces)?.write_csi(out)
    }

    fn second_index(&self, pieces: &[Vec<u8>]) -> io::Result<Option<(&'static str, Vec<u8>)>> {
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
