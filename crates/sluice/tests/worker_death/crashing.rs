//! A job whose code crashes its executor in the kind of task that it is told to.

use serde::{Deserialize, Serialize};
use sluice::mapreduce::*;
use std::io::Write;

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Crashing {
    #[arg(long)]
    crash_in: String,
}

impl Crashing {
    fn pass(&self, task: &str) -> Result<()> {
        if self.crash_in == task { std::process::abort() } else { Ok(()) }
    }
}

impl JobFactory for Crashing {
    const NAME: &'static str = "crashing";
    const ABOUT: &'static str = "Crashes";

    fn open(self, _: &Host) -> Result<Box<dyn Job>> {
        Ok(Box::new(self))
    }
}

impl Job for Crashing {
    /// With one record for each split, the first task that combines is a flush.
    fn map(&self, split: &InputSplit<'_>, out: &mut dyn Emit) -> Result<RecordBoundaries> {
        out.emit(b"key", b"").map(|()| split.exact_boundaries())
    }

    fn combines(&self) -> bool {
        true
    }

    fn combine(&self, _: &[u8], _: &mut Vec<u8>, _: &[u8]) -> Result<()> {
        self.pass("flush")
    }

    fn reduce(&self, _: &PartitionContext, _: &mut dyn Records, _: &mut dyn Write) -> Result<()> {
        self.pass("reduce")
    }

    fn staged(&self) -> Option<&dyn Staged> {
        Some(self)
    }
}

impl Staged for Crashing {
    fn staging(&self) -> Staging {
        Staging::new(2, true)
    }

    fn map(
        &self,
        _: u32,
        _: &PartitionContext,
        _: &mut dyn Records,
        _: &mut dyn Records,
        _: &mut dyn Append,
    ) -> Result<()> {
        self.pass("stage-map")
    }

    fn reduce(
        &self,
        _: u32,
        _: &PartitionContext,
        _: &mut dyn Records,
        _: &mut dyn Records,
        _: &mut dyn Append,
    ) -> Result<()> {
        self.pass("stage-reduce")
    }

    fn finish(
        &self,
        _: &PartitionContext,
        _: &mut dyn Records,
        _: &mut dyn Records,
        _: &mut dyn Write,
    ) -> Result<()> {
        self.pass("finish")
    }
}
