//! What reads have lately shown of the copies of adopted files.

use crate::files::file_hashes::FileState;
use crate::lock;
use sluice_protocol::{ContentHash, Term};
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Instant;

const MAX_FINDINGS: usize = 100_000;

/// By path.
static FINDINGS: Mutex<BTreeMap<String, Finding>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy)]
pub enum Finding {
    /// A read has failed, and the next should come no sooner than this.
    Suspect(Instant),
    /// The last field names the drain for which it was read, if any.
    Hashed(FileState, ContentHash, Option<(Term, u64)>),
}

/// Notes that a read of this file has failed, or has returned the wrong bytes.
pub fn suspect(path: &str) {
    note(path, Finding::Suspect(Instant::now()));
}

pub fn note(path: &str, finding: Finding) {
    let mut findings = lock(&FINDINGS);
    if findings.len() >= MAX_FINDINGS {
        findings.pop_first();
    }
    findings.insert(path.into(), finding);
}

pub fn recall(path: &str) -> Option<Finding> {
    lock(&FINDINGS).get(path).copied()
}
