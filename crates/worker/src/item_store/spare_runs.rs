//! The two ends of a transfer that gives a kept run a spare copy.
//!
//! The file is sent as it is, and nothing is synced: like any kept run, the copy is checked when it is
//! read. Nobody needs it yet, so no failure here is one that the leader holds against a worker.

use crate::worker::Worker;
use sluice_exchange::{Incoming, Outgoing};
use sluice_mapreduce::Result;
use sluice_protocol::{Failure, KeptRun};
use std::fs::File;
use std::io::{self, Read, Write};
use std::sync::Arc;
use tempfile::NamedTempFile;

pub struct KeptRunOut(File);

impl KeptRunOut {
    pub fn open(worker: &Worker, run: &KeptRun) -> Result<KeptRunOut> {
        worker.kept.read(run).map(KeptRunOut).map_err(cannot_copy)
    }
}

impl Outgoing for KeptRunOut {
    fn fill(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.0.read_exact(buffer).map_err(cannot_copy)
    }
}

pub struct SpareRunIn {
    worker: Arc<Worker>,
    run: KeptRun,
    draft: NamedTempFile,
}

impl SpareRunIn {
    pub fn create(worker: &Arc<Worker>, original: KeptRun) -> Result<SpareRunIn> {
        let run = KeptRun { is_spare: true, ..original };
        worker.update(|state| state.check_room_for_spare(&run))?;
        let draft = worker.kept.draft().map_err(cannot_copy)?;
        Ok(SpareRunIn { worker: worker.clone(), run, draft })
    }
}

impl Incoming for SpareRunIn {
    fn take(&mut self, bytes: &[u8]) -> Result<()> {
        self.draft.write_all(bytes).map_err(cannot_copy)
    }

    fn keep(self: Box<Self>) -> Result<()> {
        let SpareRunIn { worker, run, draft } = *self;
        worker.kept.add_spare(draft, &run).map_err(cannot_copy)?;
        worker.update(|state| state.add_kept(run));
        Ok(())
    }
}

fn cannot_copy(error: io::Error) -> Failure {
    Failure::Retryable(format!("cannot copy a kept run: {error}"))
}
