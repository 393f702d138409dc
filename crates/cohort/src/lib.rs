//! Seeded synthetic inputs, each with the answer that a job must give on it.
//!
//! [`Cohort`] and [`Human`] are for `variants`, [`Records`] for `sort` and [`Text`] for
//! `wordcount`. The same seed gives the same bytes on any number of threads. This crate depends on
//! no other part of Sluice, so that a mistake in the engine cannot also be in the answer that it is
//! checked against.

mod ageing;
mod bam;
mod cohort;
mod deflater;
mod enrolment;
mod example;
mod genome;
mod genotypes;
mod growth;
mod human;
mod lanes;
mod library;
mod nanopore;
mod pileup;
mod records;
mod sequencer;
mod shape;
mod skewed;
mod text;
mod truth;

pub use ageing::{Ageing, AgeingShape};
pub use cohort::{Cohort, NextNight};
pub use deflater::Deflater;
pub use enrolment::Enrolment;
pub use example::write_example;
pub use growth::{Growth, GrowthShape};
pub use human::{Assay, Human};
pub use records::Records;
pub use shape::{Platform, Population, Shape};
pub use skewed::Barcodes;
pub use text::Text;
pub use truth::Truth;

use anyhow::{Context, Result};
use rand::{SeedableRng, rngs::SmallRng};
use std::path::{Path, PathBuf};

/// The random numbers of one sample or file, which no other draws from.
fn stream(seed: u64, purpose: &str) -> SmallRng {
    SmallRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64_with_seed(purpose.as_bytes(), seed))
}

/// The `part-*` files of a job's output, in order.
fn parts(folder: &Path) -> Result<Vec<PathBuf>> {
    list(folder, |name| name.starts_with(b"part-"))
}

/// The files in `folder` whose names are `wanted`, in order.
fn list(folder: &Path, wanted: impl Fn(&[u8]) -> bool) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in folder.read_dir().with_context(|| format!("listing {}", folder.display()))? {
        let entry = entry?;
        if wanted(entry.file_name().as_encoded_bytes()) {
            files.push(entry.path());
        }
    }
    files.sort();
    Ok(files)
}
