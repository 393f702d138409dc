//! The files that are set aside. Nobody knows whose they are, so a withdrawal leaves only a hash of each name.

use super::Register;
use sluice_catalog::persons::NameHash;
use sluice_protocol::{BadFiles, name_hash};

const MASK: &str = "file-with-hash-";
const MASKED_REASON: &str =
    "a withdrawal has erased its name; repeat its `sluice cohort add` to see that, or drop it";

const FORMER_REASON: &str = "it was bad when this version was made, and is no longer set aside";

/// That of the name that it had before any mask.
fn hash_of(name: &str) -> NameHash {
    let digits = name.strip_prefix(MASK);
    digits.and_then(|hex| u64::from_str_radix(hex, 16).ok()).unwrap_or_else(|| name_hash(name))
}

fn mask_of(hash: NameHash) -> String {
    format!("{MASK}{hash:016x}")
}

fn masked(name: &str) -> String {
    mask_of(hash_of(name))
}

impl Register {
    /// Erases their names and their faults. Each update still tells of them.
    pub(crate) fn mask_set_aside(&mut self) {
        for name in std::mem::take(&mut self.set_aside).0.keys() {
            self.set_aside.add(&masked(name), MASKED_REASON);
        }
    }

    pub(crate) fn is_set_aside(&self, name: &str) -> bool {
        self.set_aside.has(name) || self.set_aside.has(&masked(name))
    }

    /// The hash of each one's name, and what it is called now.
    pub(crate) fn hashes_of_set_aside(&self) -> impl Iterator<Item = (NameHash, &String)> {
        self.set_aside.0.keys().map(|name| (hash_of(name), name))
    }

    /// The files whose names have these hashes, as far as it still knows them.
    pub(crate) fn name_set_aside(&self, hashes: impl Iterator<Item = NameHash>) -> BadFiles {
        let names = std::collections::BTreeMap::from_iter(self.hashes_of_set_aside());
        let mut files = BadFiles::default();
        for hash in hashes {
            match names.get(&hash) {
                Some(name) => files.add(name, &self.set_aside.0[*name]),
                None => files.add(&mask_of(hash), FORMER_REASON),
            }
        }
        files
    }

    pub(crate) fn forget_set_aside(&mut self, name: &str) {
        self.samples_set_aside.remove(&hash_of(name));
        self.set_aside.0.remove(name);
        self.set_aside.0.remove(&masked(name));
    }
}
