//! The two formats in which the analyst can get the parts.

use super::compact::Part;
use super::csi::{self, Chunks};
use super::lines::Header;
use super::{parquet, render, select};
use crate::bgzf::END_MARKER;
use crate::options::Format;
use crate::selection::inline_bed_files;
use sluice_mapreduce::{Layout, OutputFormat, PartBytes, Selection};
use std::io::{self, BufWriter, Write};

impl OutputFormat for Format {
    fn name(&self) -> String {
        match self {
            Format::Vcf => "vcf".into(),
            Format::Parquet => "parquet".into(),
        }
    }

    fn layout(&self) -> Layout {
        match self {
            Format::Vcf => Layout::Joined {
                name: "variants.vcf.gz",
                trailer: END_MARKER,
                index: "variants.vcf.gz.csi",
            },
            Format::Parquet => {
                Layout::Separate { folder: "variants.parquet/", extension: "parquet".into() }
            }
        }
    }

    fn needs_header(&self) -> bool {
        matches!(self, Format::Parquet)
    }

    /// Only parts that are all text need this. The others name their samples themselves.
    fn read_header(&self, first: PartBytes<'_>) -> io::Result<Vec<u8>> {
        if Part::open(first)?.columns().is_some() {
            return Ok(Vec::new());
        }
        let Header { samples, has_genotypes, .. } = Header::read(first)?;
        postcard::to_stdvec(&(samples, has_genotypes)).map_err(io::Error::other)
    }

    fn write_part(
        &self,
        part: PartBytes<'_>,
        header: &[u8],
        out: &mut (dyn Write + Send),
    ) -> io::Result<Vec<u8>> {
        let part = Part::open(part)?;
        if let Format::Vcf = self {
            return postcard::to_stdvec(&render::write_vcf(&part, out)?).map_err(io::Error::other);
        }
        let (samples, has_genotypes) = match part.columns() {
            Some((names, style)) => {
                (names.iter().map(String::as_str).collect(), style.genotypes.is_some())
            }
            None => postcard::from_bytes(header).map_err(io::Error::other)?,
        };
        parquet::write(&part, samples, has_genotypes, out).map(|()| Vec::new())
    }

    fn write_index(&self, pieces: Vec<Vec<u8>>, out: &mut dyn Write) -> io::Result<()> {
        let mut chunks = Chunks::default();
        for piece in pieces {
            chunks.append(postcard::from_bytes(&piece).map_err(io::Error::other)?);
        }
        csi::write(&chunks, out)
    }

    fn can_be_sharded(&self) -> bool {
        self.layout().trailer() == END_MARKER
    }

    fn prologue(&self, first: PartBytes<'_>) -> io::Result<Vec<u8>> {
        super::prologue::of(self, first)
    }

    fn prepare_selection(&self, selection: &mut Selection) -> sluice_mapreduce::Result<()> {
        selection.regions = inline_bed_files(&selection.regions)?;
        Ok(())
    }

    fn plan_selection(&self, first: PartBytes<'_>, selection: &Selection) -> io::Result<Vec<u8>> {
        let plan = select::Plan::new(&Header::read(first)?, selection).map_err(io::Error::other)?;
        postcard::to_stdvec(&plan).map_err(io::Error::other)
    }

    fn select(&self, part: PartBytes<'_>, plan: &[u8], out: &mut dyn Write) -> io::Result<()> {
        select::select(
            &Part::open(part)?,
            &postcard::from_bytes(plan).map_err(io::Error::other)?,
            out,
        )
    }

    /// Standard output gets VCF text, whatever the format.
    fn print(&self, part: PartBytes<'_>, out: &mut dyn Write) -> io::Result<()> {
        let mut out = BufWriter::with_capacity(1 << 16, out);
        render::write_text(&Part::open(part)?, &mut out).and_then(|()| out.flush())
    }
}

#[cfg(test)]
pub(super) mod tests;
