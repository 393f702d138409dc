//! The files that are set aside. Nobody knows whose they are, so a withdrawal leaves only a hash of each name.

use super::Register;
use sluice_protocol::name_hash;

const MASK: &str = "file-with-hash-";
const MASKED_REASON: &str =
    "a withdrawal has erased its name; repeat its `sluice cohort add` to see that, or drop it";

fn masked(name: &str) -> String {
    if name.starts_with(MASK) { name.into() } else { format!("{MASK}{:016x}", name_hash(name)) }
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

    pub(crate) fn forget_set_aside(&mut self, name: &str) {
        self.set_aside.0.remove(name);
        self.set_aside.0.remove(&masked(name));
    }
}
