//! What a note says of the reference, by which a map's pileups serve one that has gained contigs since.

use crate::reference::Reference;
use crate::selection::checksum;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A note lists no more. An assembly with decoys has thousands, and the store has a note for each file.
const MAX_LISTED: usize = 256;

/// The contigs on which a map has passed reads over, because the reference lacks them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Skipped {
    /// By short hashes of their names. A false match only has the file read again.
    Listed(BTreeSet<u32>),
    Many,
}

impl Default for Skipped {
    fn default() -> Skipped {
        Skipped::Listed(BTreeSet::new())
    }
}

fn short_hash(name: &[u8]) -> u32 {
    checksum(&name) as u32
}

impl Skipped {
    pub fn add(&mut self, contig: &[u8]) {
        self.absorb(&Skipped::Listed([short_hash(contig)].into()));
    }

    pub fn absorb(&mut self, other: &Skipped) {
        match (&mut *self, other) {
            (Skipped::Listed(own), Skipped::Listed(others))
                if own.union(others).count() <= MAX_LISTED =>
            {
                own.extend(others)
            }
            _ => *self = Skipped::Many,
        }
    }

    pub fn is_empty(&self) -> bool {
        *self == Skipped::default()
    }

    fn may_have(&self, contig: &str) -> bool {
        match self {
            Skipped::Listed(hashes) => hashes.contains(&short_hash(contig.as_bytes())),
            Skipped::Many => true,
        }
    }
}

/// The reference of a map.
#[derive(Clone, Serialize, Deserialize)]
pub struct Contigs {
    count: u32,
    /// The last of its [`Reference::prefix_hashes`].
    hash: u64,
    pub skipped: Skipped,
    /// Whether all of those are known to be [decoys](crate::input::Header::is_decoy). A note has this at its end.
    #[serde(skip)]
    pub are_decoys: bool,
}

impl Contigs {
    pub fn of(reference: &Reference, skipped: Skipped) -> Contigs {
        let hashes = reference.prefix_hashes();
        let hash = hashes.last().copied().unwrap_or(0);
        Contigs { count: hashes.len() as u32, hash, skipped, are_decoys: false }
    }

    /// Whether no list of sites can miss the reads that were skipped.
    pub fn has_all_sites(&self) -> bool {
        self.skipped.is_empty() || self.are_decoys
    }

    /// Whether a map against this reference would give the same pileups.
    pub fn serve(&self, reference: &Reference) -> bool {
        let count = self.count as usize;
        reference.prefix_hashes().get(count.wrapping_sub(1)) == Some(&self.hash)
            && !reference.contigs()[count..]
                .iter()
                .any(|gained| self.skipped.may_have(&gained.name))
    }

    /// A [premise](sluice_mapreduce::Emit::premise) by which the file's samples have changed once it is read again.
    pub fn premise(&self) -> Option<u64> {
        (!self.skipped.is_empty()).then(|| checksum(&("skipped", self.hash)))
    }
}
