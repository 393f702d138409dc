//! Runs a job's mapper only to learn which reads a file has, for a [comparison](sluice_protocol::ReadComparison).

use crate::{Emit, Failure, FileReads, InputSplit, Job, ReadLister, Result, catching_panics};
use sluice_protocol::{ReadList, ReadQuery};

/// The reads of a split that the job would count, and that the query asks for.
pub fn list_reads(job: &dyn Job, split: &InputSplit<'_>, query: ReadQuery) -> Result<ReadList> {
    let mut out = Listing(ReadLister::new(query));
    match catching_panics(|| job.map(split, &mut out)) {
        // A block of an upload may lack the end of its last record. The others are still of use.
        Ok(_) | Err(Failure::NotLocal(_)) => Ok(out.0.finish()),
        Err(failure) => Err(failure),
    }
}

/// Drops all else that a mapper gives.
struct Listing(ReadLister);

impl Emit for Listing {
    fn lister(&mut self) -> Option<&mut ReadLister> {
        Some(&mut self.0)
    }

    fn emit(&mut self, _: &[u8], _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn count(&mut self, _: &str, _: u64) {}
    fn label(&mut self, _: &str) {}
    fn premise(&mut self, _: u64) {}
    fn mark(&mut self, _: u64) {}
    fn reads(&mut self, _: FileReads) {}
    fn advance(&mut self, _: &[u8]) {}
    fn note(&mut self, _: Vec<u8>) {}
}
