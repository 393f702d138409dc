//! The job as the engine sees it.

use crate::input::{self, Headers};
use crate::options::Format;
use crate::reference::Reference;
use crate::selection::Regions;
use crate::window::{KEY_BYTES, garbled};
use crate::{Variants, output, pileup};
use sluice_mapreduce::{Emit, Host, Job, Partition, Records, Result, Seam, Split, Yields};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

const MOST_LANDMARKS: usize = 4096;

/// An open `variants` job.
pub struct Counting {
    pub options: Variants,
    pub headers: Headers,
    host: Host,
    reference: OnceLock<Result<Reference>>,
}

impl Counting {
    pub fn new(options: Variants, host: Host) -> Counting {
        Counting { options, host, headers: Headers::default(), reference: OnceLock::new() }
    }

    /// Opened on first use, so that a client can fetch the output without having the reference.
    pub fn reference(&self) -> Result<&Reference> {
        let Variants { reference, prepared, .. } = &self.options;
        let open = || Reference::open(&self.host.admit(reference)?, prepared.0.fingerprint.clone());
        self.reference.get_or_init(open).as_ref().map_err(Clone::clone)
    }
}

impl Job for Counting {
    fn yields(&self) -> Yields {
        Yields { shuffle: 0.035, output: 0.002 }
    }

    fn map(&self, split: &Split<'_>, out: &mut dyn Emit) -> Result<Seam> {
        input::map(self, split, out)
    }

    fn combines(&self) -> bool {
        true
    }

    fn combine(&self, _key: &[u8], value: &mut Vec<u8>, other: &[u8]) -> Result<()> {
        pileup::combine(value, other).ok_or_else(garbled)
    }

    fn group<'k>(&self, key: &'k [u8]) -> &'k [u8] {
        key.get(..KEY_BYTES).unwrap_or(key)
    }

    fn landmarks(&self) -> Vec<Vec<u8>> {
        let Ok(reference) = self.reference() else { return Vec::new() };
        let whole = || Regions::whole(reference);
        let regions = self.options.prepared.0.regions.clone().unwrap_or_else(whole);
        let step = regions.windows().count().div_ceil(MOST_LANDMARKS).max(1);
        regions.windows().step_by(step).map(|window| window.key().to_vec()).collect()
    }

    fn reduce(
        &self,
        partition: &Partition<'_>,
        records: &mut dyn Records,
        out: &mut dyn Write,
    ) -> Result<()> {
        output::reduce(&self.options, self.reference()?, partition, records, out)
    }

    fn assemble(&self, parts: &[PathBuf], folder: &Path) -> Result<()> {
        match self.options.format {
            Format::Vcf => output::assemble_vcf(parts, folder),
            Format::Parquet => output::assemble_parquet(parts, folder),
        }
    }
}
