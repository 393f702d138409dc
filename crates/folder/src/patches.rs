//! A long manifest is stored as its difference from an earlier one. This is a stored format.
//!
//! A manifest lists every batch and every version, and none is ever deleted. If each were stored whole, the log would grow
//! with the square of the commits. The *base* of a manifest has the same number, but for a zero in place of its last
//! hexadecimal digit that is not zero:
//!
//! ```text
//! 0x1000, whole ◄─ 0x1700 ◄─ 0x1770 ◄─ 0x1773
//! ```
//!
//! So a change is repeated about eight times for each digit, and reading a manifest takes one request for each digit.

use crate::manifest::{DRAFT, FORMAT};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{ContentHash, Result, Threshold};
use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::sync::{Arc, Mutex, PoisonError};

/// A manifest of this length takes one block of a disk anyway.
const MAX_WHOLE_BYTES: Threshold<usize> = Threshold::new(4000, 0);
const DIGIT_BITS: u32 = 4;
/// A command reads the log many times, and meets the same few bases.
const MAX_KNOWN_BASES: usize = 8;

/// The JSON of the bases that were last used, by its hash.
static KNOWN_BASES: Mutex<VecDeque<(String, Arc<str>)>> = Mutex::new(VecDeque::new());

/// What turns the JSON of one manifest into another's.
#[derive(Serialize, Deserialize)]
pub struct Patch {
    /// The number of the first, and the hash of its JSON.
    pub base: u64,
    base_hash: String,
    /// The second, compressed with the first as its dictionary, in base 64.
    zstd: String,
}

/// The number of the base of a manifest that has this JSON, unless it is stored whole.
pub fn base_of(number: u64, json: &str) -> Option<u64> {
    Some(without_last_digit(number)).filter(|base| *base > 0 && json.len() > MAX_WHOLE_BYTES.get())
}

fn without_last_digit(number: u64) -> u64 {
    let cleared_bits = (number.trailing_zeros() / DIGIT_BITS + 1) * DIGIT_BITS;
    number.unbounded_shr(cleared_bits).unbounded_shl(cleared_bits)
}

fn hash_of(json: &str) -> String {
    ContentHash::of(json.as_bytes()).to_string()
}

impl Patch {
    /// The JSON that is stored for the manifest with this number and this JSON.
    pub fn between(base: &str, json: &str, number: u64) -> Option<String> {
        #[derive(Serialize)]
        struct Patched {
            format: u32,
            draft: u32,
            number: u64,
            patch: Patch,
        }
        let compress = || {
            let mut encoder = zstd::Encoder::with_ref_prefix(Vec::new(), 3, base.as_bytes())?;
            // A match lies as far back as the base is long.
            encoder.long_distance_matching(true)?;
            encoder.window_log(((base.len() + json.len()).ilog2() + 1).clamp(10, 27))?;
            encoder.set_pledged_src_size(Some(json.len() as u64))?;
            encoder.include_checksum(true)?;
            encoder.write_all(json.as_bytes())?;
            encoder.finish()
        };
        let patch = Patch {
            base: without_last_digit(number),
            base_hash: hash_of(base),
            zstd: BASE64.encode(compress().ok()?),
        };
        serde_json::to_string(&Patched { format: FORMAT, draft: DRAFT, number, patch }).ok()
    }

    /// Its base, unless the manifest of that number, which is `read` if need be, is of another history.
    pub fn find_base(&self, read: impl FnOnce() -> Result<Arc<str>>) -> Result<Option<Arc<str>>> {
        let known = || KNOWN_BASES.lock().unwrap_or_else(PoisonError::into_inner);
        let found = known().iter().find(|(hash, _)| *hash == self.base_hash).cloned();
        let base = match found {
            Some((_, base)) => base,
            None => match read()? {
                base if hash_of(&base) == self.base_hash => base,
                _ => return Ok(None),
            },
        };
        let mut known = known();
        known.retain(|(hash, _)| *hash != self.base_hash);
        known.push_front((self.base_hash.clone(), base.clone()));
        known.truncate(MAX_KNOWN_BASES);
        Ok(Some(base))
    }

    pub fn apply(&self, base: &str) -> Option<String> {
        let (compressed, mut json) = (BASE64.decode(&self.zstd).ok()?, String::new());
        let decoder: io::Result<_> =
            zstd::Decoder::with_ref_prefix(&compressed[..], base.as_bytes());
        decoder.ok()?.read_to_string(&mut json).ok().map(|_| json)
    }
}

#[cfg(test)]
#[test]
fn a_patch_to_megabytes_has_little_more_than_the_change() {
    let batch =
        |number: u64| format!(r#"{{"ticket":{number},"nonce":{}}},"#, rand::random::<u64>());
    let mut batches = Vec::from_iter((0..200_000).map(batch));
    let base = batches.concat();
    batches.remove(77_777);
    batches.insert(0, batch(0));
    batches.push(batch(0));
    let stored = Patch::between(&base, &batches.concat(), 0x1770).unwrap();
    assert!(stored.len() < 3000, "{} bytes for {}", stored.len(), base.len());
    let Ok((_, Some(patch))) = crate::manifest::unseal(&crate::manifest::seal(&stored)) else {
        panic!("it is no patch")
    };
    assert!(patch.base == 0x1700 && patch.apply(&base) == Some(batches.concat()));
}
