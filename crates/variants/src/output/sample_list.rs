//! Tells a client which samples an output has. It reads only the first part, of any release.

use super::compact::Part;
use super::lines::Header;
use super::table::Table;
use sluice_mapreduce::cohort::Version;
use sluice_mapreduce::{Layout, OutputFormat, OutputLabels, PartBytes, Reach};
use std::io::{self, Write};

pub struct SampleList;

impl SampleList {
    pub const NAME: &str = "sample-list";
}

impl OutputFormat for SampleList {
    fn name(&self) -> String {
        SampleList::NAME.into()
    }

    fn layout(&self) -> Layout {
        Layout::Joined { name: SampleList::NAME, trailer: &[], index: "" }
    }

    fn has_only_first_part(&self) -> bool {
        true
    }

    fn select(
        &self,
        first: PartBytes<'_>,
        _plan: &[u8],
        _: Reach,
        out: &mut dyn Write,
    ) -> io::Result<()> {
        let labels = match Version::open(first).map_err(io::Error::other)? {
            Some(version) => OutputLabels::of(&version).map_err(io::Error::other)?,
            None => OutputLabels::Listed(Header::read(Part::open(first)?.text())?.samples),
        };
        let is_pooled = labels.names().iter().all(|name| *name == "pooled");
        out.write_all(&if is_pooled { OutputLabels::Merged } else { labels }.encode())
    }
}
