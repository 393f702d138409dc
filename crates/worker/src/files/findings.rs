//! What reads have lately shown of the copies of adopted files.

use crate::files::doubts;
use crate::files::file_hashes::FileState;
use crate::lock;
use sluice_protocol::{ContentHash, Term};
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Instant;

/// So many are remembered, besides one for each copy that the latest drain has had read. It needs all of
/// those at once, and the catalog bounds their number.
const MAX_FINDINGS: usize = 100_000;

static FINDINGS: Mutex<Findings> = Mutex::new(Findings::NONE);

struct Findings {
    by_path: BTreeMap<String, Finding>,
    latest_drain: Option<(Term, u64)>,
    read_for_drain: usize,
}

impl Findings {
    const NONE: Findings =
        Findings { by_path: BTreeMap::new(), latest_drain: None, read_for_drain: 0 };

    fn note(&mut self, path: &str, finding: Finding) {
        if let Finding::Hashed(_, _, Some(drain)) = finding {
            let is_same = self.latest_drain.replace(drain) == Some(drain);
            self.read_for_drain = if is_same { self.read_for_drain + 1 } else { 1 };
        }
        self.by_path.remove(path);
        while self.by_path.len() >= MAX_FINDINGS + self.read_for_drain {
            self.by_path.pop_first();
        }
        self.by_path.insert(path.into(), finding);
    }
}

#[derive(Clone, Copy)]
pub enum Finding {
    /// A read has failed, and the next should come no sooner than this.
    Suspect(Instant),
    /// The last field names the drain for which it was read, if any.
    Hashed(FileState, ContentHash, Option<(Term, u64)>),
}

/// Notes that a read of this file has failed, or has returned the wrong bytes.
pub fn suspect(path: &str) {
    doubts::raise(path);
    note(path, Finding::Suspect(Instant::now()));
}

pub fn note(path: &str, finding: Finding) {
    lock(&FINDINGS).note(path, finding);
}

pub fn recall(path: &str) -> Option<Finding> {
    lock(&FINDINGS).by_path.get(path).copied()
}

#[test]
fn every_copy_that_was_read_for_a_drain_is_remembered_until_the_next() {
    let state = FileState::of(&std::fs::metadata("/").unwrap());
    let read_for = |drain| Finding::Hashed(state, ContentHash::default(), Some((1, drain)));
    let mut findings = Findings::NONE;
    (0..MAX_FINDINGS + 10).for_each(|copy| findings.note(&copy.to_string(), read_for(1)));
    assert_eq!(findings.by_path.len(), MAX_FINDINGS + 10);
    findings.note("0", read_for(2));
    assert_eq!(findings.by_path.len(), MAX_FINDINGS + 1);
}
