//! The files that have failed a read, and have not been read whole and found sound since.
//!
//! Rot moves none of a file's times, so nothing else would tell the next process of it. Only the
//! hashes of the paths are kept, since a path may name a person who is later erased.

use sluice_catalog::hash_of;
use sluice_protocol::ContentHash;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::LazyLock;
use tokio::sync::watch;

const MAX_DOUBTS: usize = 1_000_000;

static DOUBTS: LazyLock<watch::Sender<BTreeSet<ContentHash>>> = LazyLock::new(Default::default);

pub fn is_doubted(path: &str) -> bool {
    DOUBTS.borrow().contains(&hash_of(&path))
}

pub fn raise(path: &str) {
    DOUBTS.send_if_modified(|all| {
        if all.len() >= MAX_DOUBTS {
            all.pop_first();
        }
        all.insert(hash_of(&path))
    });
}

pub fn clear(path: &str) {
    DOUBTS.send_if_modified(|all| all.remove(&hash_of(&path)));
}

/// Takes over the doubts of earlier processes at once. The future calls `save` after each change.
pub fn carry_on(
    earlier: Vec<ContentHash>,
    save: impl Fn(Vec<ContentHash>),
) -> impl Future<Output = Infallible> {
    let mut changes = DOUBTS.subscribe();
    if !earlier.is_empty() {
        DOUBTS.send_modify(|all| all.extend(earlier));
    }
    async move {
        loop {
            changes.changed().await.expect("the sender is static");
            save(changes.borrow_and_update().iter().copied().collect());
        }
    }
}

/// Some disk may lack the list.
pub fn save_again() {
    DOUBTS.send_if_modified(|all| !all.is_empty());
}
