//! Sorts any number of records within a workspace: in memory while they fit, and through spills
//! when not.

use crate::buffer::SortBuffer;
use crate::merge::{Source, merge_with};
use crate::run::RunWriter;
use crate::{Job, Records, Result, Workspace};

/// Sorts any number of records within a workspace.
pub struct Sorter<'a> {
    combiner: Option<&'a dyn Job>,
    workspace: &'a Workspace,
    buffer: SortBuffer,
    spills: Vec<Source<'a>>,
}

impl<'a> Sorter<'a> {
    pub(crate) fn new(job: &'a dyn Job, workspace: &'a Workspace) -> Self {
        Sorter { combiner: job.combines().then_some(job), ..Sorter::plain(workspace) }
    }

    /// One that combines nothing, and sorts the records of a key by their values.
    pub fn plain(workspace: &'a Workspace) -> Self {
        Sorter {
            combiner: None,
            workspace,
            buffer: SortBuffer::new(workspace.memory_bytes),
            spills: Vec::new(),
        }
    }

    /// Adds a record.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.buffer.push(key, value)?;
        if self.buffer.is_full() { self.spill() } else { Ok(()) }
    }

    /// The records, ascending and combined.
    pub fn finish(mut self) -> Result<Box<dyn Records + 'a>> {
        if self.spills.is_empty() {
            return Ok(Box::new(self.buffer.drain(self.combiner)));
        }
        self.spill()?;
        Ok(Box::new(merge_with(self.combiner, self.spills, self.workspace)?))
    }

    fn spill(&mut self) -> Result<()> {
        let mut writer = RunWriter::spill(&self.workspace.folder)?;
        writer.append(0, &mut self.buffer.drain(self.combiner))?;
        self.spills.extend(Source::spill(writer.finish()?));
        Ok(())
    }
}
