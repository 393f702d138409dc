//! The model test of the catalog: [`sluice_model`] plays its histories on a [`MetaState`](sluice_catalog::MetaState).
//!
//! The driver stands for the leader and the workers. It asks the catalog for every decision that the catalog makes,
//! and its blobs hold, in the place of pileups, the lanes that they were made of.

mod cluster;
mod disks;
mod files;
mod jobs;
mod large_withdrawal;
mod scenes;
mod upkeep;

use cluster::Cluster;
use sluice_model::Search;

/// What some history must reach, or the test has lost its strength.
const MARKS: &[&str] = &[
    "a batch is rewritten",
    "a batch of a lost history is taken in",
    "a blob is unlinked from the trash",
    "a blob leaves the trash",
    "a forgotten output must come back",
    "a lane is relabelled",
    "a member is carved",
    "a member is renamed",
    "a night must do without a file",
    "a rollback leads into a job",
    "a reserved name is refused",
    "a sheet is refused",
    "a sheet overrules a header",
    "a step is overtaken",
    "a version does without its sums",
    "a version has its sums again",
    "a version lies over two others",
    "a withdrawal is confirmed",
    "a withdrawal is recalled",
    "a withdrawal is refused for a file in doubt",
    "a withdrawal lists a running job",
    "a withdrawal lists an expired output",
    "a withdrawal is recalled before a file has its hash",
    "a withdrawn person's file is left out",
    "an erasure is checked",
    "an erasure is checked after a restore",
    "an expired output must come back",
    "batches are merged",
    "members are struck from a lost batch",
    "some members are indexed",
    "the rest of a batch is rewritten",
];

#[test]
fn random_histories_break_no_promise() {
    let survey = Search::from_environment(10_000).run(Cluster::new);
    println!("{survey}");
    assert!(survey.failures.is_empty(), "a promise is broken");
    for mark in MARKS {
        assert!(survey.marks.contains_key(mark), "no history has reached this: {mark}");
    }
}
