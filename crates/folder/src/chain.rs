//! Finds the latest manifest, and proves that the log up to it is one whole history.
//!
//! Each manifest names the hash of the one before it. Once a manifest is durable, its writer leaves a *receipt*, an
//! empty object whose name has that manifest's number and hash, and then deletes the older receipts. Every command
//! follows the chain from the oldest receipt until a number is absent, and must meet each receipt's manifest on its way.
//!
//! - A listing that lags or has no order only makes the way longer.
//! - If the newest manifest is lost, its receipt is left over.
//! - A cohort that is copied over a changed copy of itself brings its own receipt, so both histories are followed.

use crate::log::{key_of, number_in};
use crate::manifest::{Manifest, OLDEST_FORMAT, Unreadable, seal, unseal};
use crate::patches::{self, Patch};
use crate::place::{CONFIRMED, LOG, Place};
use sluice_mapreduce::{ContentHash, Failure, Result};
use sluice_storage::side_by_side;
use std::sync::Arc;

/// So many manifests are read at once, if they are known to exist.
const READS_AT_ONCE: u64 = 16;

/// A manifest as it is stored.
pub struct Stored {
    pub manifest: Manifest,
    pub bytes: Vec<u8>,
}

/// Says that the manifest with this number and this hash has been confirmed.
#[derive(PartialEq)]
struct Receipt {
    number: u64,
    hash: String,
}

/// The end of the log.
pub struct Tip {
    pub stored: Stored,
    /// Those that were met on the way to it.
    receipts: Vec<Receipt>,
}

impl Receipt {
    fn named(name: &str) -> Option<Receipt> {
        let (number, hash) = name.split_once('-')?;
        let is_hash = hash.len() == 64 && hash.bytes().all(|digit| digit.is_ascii_hexdigit());
        is_hash.then_some(Receipt { number: number.parse().ok()?, hash: hash.into() })
    }

    fn key(&self) -> String {
        format!("{CONFIRMED}/{}-{}", self.number, self.hash)
    }
}

impl Stored {
    pub fn read(place: &Place, number: u64) -> Result<Option<Stored>> {
        place.read(&key_of(number))?.map(|bytes| Stored::decode(place, number, bytes)).transpose()
    }

    fn decode(place: &Place, number: u64, bytes: Vec<u8>) -> Result<Stored> {
        let json = Stored::json_in(place, number, &bytes)?;
        match serde_json::from_str::<Manifest>(&json) {
            Ok(manifest) if manifest.number == number => Ok(Stored { manifest, bytes }),
            _ => Err(place.damaged(&key_of(number))),
        }
    }

    /// Stores a new manifest as a patch, if it is long and its base can be read.
    pub fn encode(place: &Place, manifest: Manifest) -> Stored {
        let json = manifest.to_json();
        let patch = patches::base_of(manifest.number, &json).and_then(|base| {
            let bytes = place.read(&key_of(base)).ok()??;
            Patch::between(&Stored::json_in(place, base, &bytes).ok()?, &json, manifest.number)
        });
        Stored { manifest, bytes: seal(patch.as_ref().unwrap_or(&json)) }
    }

    /// The whole JSON of the manifest with this number, which is stored as these bytes.
    fn json_in(place: &Place, number: u64, bytes: &[u8]) -> Result<Arc<str>> {
        let key = key_of(number);
        match unseal(bytes) {
            Ok((json, None)) => Ok(json.into()),
            Ok((_, Some(patch))) if patch.base < number => {
                let read_base = || {
                    let stored = place.read(&key_of(patch.base))?;
                    let stored = stored.ok_or_else(|| missing(place, patch.base))?;
                    Stored::json_in(place, patch.base, &stored)
                };
                let base =
                    patch.find_base(read_base)?.ok_or_else(|| foreign_from(place, number))?;
                patch.apply(&base).map(Arc::from).ok_or_else(|| place.damaged(&key))
            }
            Ok(_) | Err(Unreadable::Damaged) => Err(place.damaged(&key)),
            Err(Unreadable::Format(format)) => Err(Failure::Fatal(format!(
                "{} has format {format}, which this release cannot read; upgrade Sluice",
                place.show(&key)
            ))),
            Err(Unreadable::Draft) => Err(Failure::Fatal(format!(
                "{} was written by an unreleased build of Sluice, whose cohorts this one cannot read; use that \
                 build, or count the files into a new cohort",
                place.show(&key)
            ))),
        }
    }

    pub fn hash(&self) -> String {
        ContentHash::of(&self.bytes).to_string()
    }

    /// Fails unless it was made from the manifest before it.
    pub fn check_follows(&self, before: &Stored, place: &Place) -> Result<()> {
        let (own, earlier) = (&self.manifest, &before.manifest);
        let follows = match &own.previous {
            Some(previous) => *previous == before.hash(),
            // Format 8 names no hash, but in one history these never go back.
            None => {
                earlier.format == OLDEST_FORMAT
                    && own.cohort == earlier.cohort
                    && own.consents >= earlier.consents
                    && own.next_member >= earlier.next_member
            }
        };
        if follows { Ok(()) } else { Err(foreign_from(place, own.number)) }
    }
}

/// The error for a manifest that was not made from those before it.
fn foreign_from(place: &Place, number: u64) -> Failure {
    let foreign =
        format!("the files in its three folders that have the number {number} or a higher one");
    spliced(place, number, &foreign)
}

/// The `foreign` files are the copy's own, if the original's have overwritten those of the same names.
fn spliced(place: &Place, number: u64, foreign: &str) -> Failure {
    Failure::Fatal(format!(
        "the cohort mixes two histories at {}, as when it is copied over a copy that was changed meanwhile; copy it \
         anew, into an empty folder. If the original is gone, and has overwritten the copy's files, move away \
         {foreign}, and verify the cohort",
        place.show(&key_of(number))
    ))
}

pub fn missing(place: &Place, number: u64) -> Failure {
    Failure::Fatal(format!("{} is missing; put it back from a copy", place.show(&key_of(number))))
}

fn lost(place: &Place, number: u64, receipt: &Receipt) -> Failure {
    if number < receipt.number {
        return missing(place, number);
    }
    Failure::Fatal(format!(
        "{}. To do without the change that it confirmed, which may be a withdrawal, delete {} and repeat the last \
         commands",
        missing(place, number),
        place.show(&receipt.key())
    ))
}

impl Tip {
    /// There is none if the log is empty.
    pub fn find(place: &Place) -> Result<Option<Tip>> {
        let names = place.list(CONFIRMED, usize::MAX)?;
        let mut receipts = Vec::from_iter(names.iter().filter_map(|name| Receipt::named(name)));
        receipts.sort_by_key(|receipt| receipt.number);
        let first = match receipts.first() {
            Some(oldest) => Some(oldest.number),
            // Format 8 has no receipts.
            None => place.list(LOG, usize::MAX)?.iter().filter_map(|name| number_in(name)).max(),
        };
        let Some(first) = first else { return Ok(None) };
        let last_known = receipts.last().map_or(first, |newest| newest.number);
        place.refresh(LOG);
        let mut latest: Option<Stored> = None;
        let mut number = first;
        loop {
            let end = (last_known + 2).clamp(number + 1, number + READS_AT_ONCE);
            let threads = if place.is_remote() { READS_AT_ONCE as usize } else { 1 };
            for bytes in side_by_side(threads, number..end, |number| place.read(&key_of(number)))? {
                let Some(bytes) = bytes else {
                    return match (receipts.iter().find(|receipt| receipt.number >= number), latest)
                    {
                        (Some(receipt), _) => Err(lost(place, number, receipt)),
                        (None, None) => Err(missing(place, number)),
                        (None, Some(stored)) => Ok(Some(Tip { stored, receipts })),
                    };
                };
                let stored = Stored::decode(place, number, bytes)?;
                if let Some(before) = &latest {
                    stored.check_follows(before, place)?;
                }
                let mut own = receipts.iter().filter(|receipt| receipt.number == number);
                if let Some(other) = own.find(|receipt| receipt.hash != stored.hash()) {
                    return Err(spliced(place, number, &place.show(&other.key())));
                }
                latest = Some(stored);
                number += 1;
            }
        }
    }

    /// Leaves the receipt of the manifest that has been created after it, in place of the older ones.
    pub fn pass_to(self, place: &Place, next: &Stored) -> Result<()> {
        confirm(place, next)?;
        // One that stays only makes the way longer, until the next commit.
        _ = place.discard(&Vec::from_iter(self.receipts.iter().map(Receipt::key)));
        Ok(())
    }
}

/// Leaves the receipt of a manifest that is durable.
pub fn confirm(place: &Place, stored: &Stored) -> Result<()> {
    place.mark(&Receipt { number: stored.manifest.number, hash: stored.hash() }.key())
}
