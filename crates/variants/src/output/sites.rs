//! The first eight columns of an ordinary part. A version has them in its summary, and needs none of this.

use super::Style;
use super::compact::Part;
use super::lines::{LineReader, SITE_COLUMNS};
use super::select::Places;
use super::table::{Block, BlocksVisitor, RowVisitor, Table, visit_blocks};
use sluice_mapreduce::PartBytes;
use sluice_pileups::bgzf;
use std::collections::BTreeMap;
use std::io::{self, Write};

pub struct SitesOf<'a> {
    part: Part<'a>,
    text: Vec<u8>,
}

impl<'a> SitesOf<'a> {
    pub fn new(part: Part<'a>) -> io::Result<SitesOf<'a>> {
        let mut text = Vec::new();
        let (mut lines, mut out) = (LineReader::at(part.text(), 0)?, bgzf::Writer::new(&mut text));
        while let Some((_, line)) = lines.next()? {
            let end = memchr::memchr_iter(b'\t', line).nth(SITE_COLUMNS - 1);
            out.write_all(&line[..end.unwrap_or(line.len())])?;
            out.write_all(b"\n")?;
        }
        out.finish()?;
        drop(lines);
        Ok(SitesOf { part, text })
    }
}

impl Table for SitesOf<'_> {
    fn text(&self) -> PartBytes<'_> {
        PartBytes { file: &self.text, bytes: self.text.len() as u64 }
    }

    fn is_all_text(&self) -> bool {
        self.part.is_all_text()
    }

    fn columns(&self) -> io::Result<Option<(Vec<&str>, &Style)>> {
        Ok(self.part.columns()?.map(|(_, style)| (Vec::new(), style)))
    }

    fn contig_numbers(&self) -> Option<BTreeMap<String, u32>> {
        self.part.contig_numbers()
    }

    fn for_blocks(&self, places: &Places, visit: &mut BlocksVisitor<'_>) -> io::Result<()> {
        self.part.for_blocks(places, &mut |blocks| {
            visit_blocks(&Vec::from_iter(blocks.iter().map(|block| WithoutSamples(*block))), visit)
        })
    }
}

struct WithoutSamples<'a>(&'a dyn Block);

impl Block for WithoutSamples<'_> {
    fn bytes(&self) -> u64 {
        self.0.bytes()
    }

    fn for_each_row(&self, visit: &mut RowVisitor<'_>) -> io::Result<()> {
        self.0.for_each_row(&mut |row| visit(row.without_samples()))
    }
}
