//! `changes.tsv`, which names the samples in which a version differs from an earlier job's output.
//!
//! It has one line with that job, one of titles, and then one for each sample, in the order of their names.

use super::compact::Part;
use super::stored::tells_no_changes;
use super::table::Table;
use sluice_mapreduce::cohort::{BatchesRead, Changes, Version};
use sluice_mapreduce::{Layout, OutputFormat, PartBytes, Reach};
use std::io::{self, BufWriter, Write};

pub struct ChangeList;

impl ChangeList {
    pub const NAME: &str = Changes::FORMAT;
}

impl OutputFormat for ChangeList {
    fn name(&self) -> String {
        ChangeList::NAME.into()
    }

    fn layout(&self) -> Layout {
        Layout::Joined { name: "changes.tsv", trailer: &[], index: "" }
    }

    fn has_only_first_part(&self) -> bool {
        true
    }

    fn batches_read(&self) -> BatchesRead {
        BatchesRead::None
    }

    fn write_part(
        &self,
        part: PartBytes<'_>,
        _header: &[u8],
        out: &mut (dyn Write + Send),
    ) -> io::Result<Vec<u8>> {
        self.print(part, out).map(|()| Vec::new())
    }

    fn select(
        &self,
        part: PartBytes<'_>,
        _plan: &[u8],
        _: Reach,
        out: &mut dyn Write,
    ) -> io::Result<()> {
        self.print(part, out)
    }

    fn print(&self, part: PartBytes<'_>, out: &mut dyn Write) -> io::Result<()> {
        match Version::open(part).map_err(io::Error::other)? {
            Some(version) if version.fresh().is_some() => {
                let changes = version.changes().map_err(io::Error::other)?;
                changes.iter().try_for_each(|changes| write(changes, out))
            }
            // This is what `select` has written.
            None if Part::open(part)?.columns()?.is_none() => {
                io::copy(&mut part.reader(0), out).map(drop)
            }
            _ => Err(io::Error::other(tells_no_changes())),
        }
    }
}

fn write(changes: &Changes, out: &mut dyn Write) -> io::Result<()> {
    let Changes { since, added, changed, withdrawn } = changes;
    let mut lines = Vec::new();
    for (samples, change) in [(added, "added"), (changed, "changed"), (withdrawn, "withdrawn")] {
        lines.extend(samples.iter().map(|sample| (sample, change)));
    }
    lines.sort();
    let mut out = BufWriter::new(out);
    let since = since.map_or("none".into(), |job| format!("job-{job}"));
    writeln!(out, "#since\t{since}\nsample\tchange")?;
    lines
        .iter()
        .try_for_each(|(sample, change)| writeln!(out, "{}\t{change}", super::tsv_cell(sample)))?;
    out.flush()
}

#[cfg(test)]
#[test]
fn a_name_is_no_formula() {
    let mut text = Vec::new();
    write(&Changes { added: vec!["=1+1".into()], ..Changes::default() }, &mut text).unwrap();
    assert!(text.ends_with(b"\n'=1+1\tadded\n"));
}
