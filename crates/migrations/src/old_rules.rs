//! Tests that an old log is replayed by the rules of its own version.

use crate::OldCatalog;
use sluice_v7::protocol::*;
use sluice_v7::{Change, DatasetEdit, Ending, MetaState, StandIn, output_name};
use std::collections::BTreeSet;
use std::sync::Arc;

fn upload(content: &str, blob: u64) -> Dataset {
    let hash = ContentHash::of(content.as_bytes());
    let block = Block { blob: BlobId(blob), hash, range: 0..9, holders: Vec::new() };
    let file = DataFile::new("a".into(), 9, Some(hash), Location::Blocks(vec![block]));
    Dataset { name: "reads".into(), files: vec![file], copies: Copies::Exactly(2) }
}

fn add(dataset: Dataset) -> Change {
    let (owner, token, absences) = Default::default();
    Change::Add { dataset: dataset.into(), owner, token, absences }
}

/// Submits a job and ends it, in a log of version 4.
fn run(meta: &mut MetaState, token: &str, ending: Ending) -> JobId {
    let inputs = vec![Input::Dataset("reads".into())];
    let spec = Arc::new(JobSpec::new(token, Program::new("sort", ""), inputs));
    meta.replay(4, &[Change::Submit { spec: spec.clone(), unix_ms: 0 }]);
    let job = meta.job_of(&spec).unwrap();
    let report = Box::default();
    meta.replay(
        4,
        &[Change::End { job, ending, report, unix_ms: 0, provenance: None, profile: None }],
    );
    job
}

#[test]
fn a_log_of_version_4_keeps_the_output_of_a_job_that_took_a_forgotten_token() {
    let mut meta = MetaState::default();
    meta.replay(4, &[add(upload("old", 1))]);
    let kept = run(&mut meta, "kept", Ending::Committed(Vec::new()));
    for _ in 1..10_000 {
        meta.last_job += 1;
        let job = JobId(meta.last_job);
        meta.jobs.insert(job, meta.jobs[&kept].clone());
        meta.datasets.insert(output_name(job), meta.datasets[&output_name(kept)].clone());
    }
    let first = run(&mut meta, "night", Ending::Cancelled);
    run(&mut meta, "other", Ending::Cancelled);
    let again = run(&mut meta, "night", Ending::Committed(Vec::new()));
    assert!(again.0 == first.0 + 2 && meta.datasets.contains_key(&output_name(again)));
}

#[test]
fn a_log_of_version_4_still_removes_the_blobs_that_an_equal_upload_replaced() {
    for (version, is_removed) in [(4, true), (5, false)] {
        let (owner, token, request, absences) = Default::default();
        let edit = Edit { remove: Vec::new(), replace: true };
        let edit = DatasetEdit {
            added: upload("old", 2),
            owner,
            edit,
            token,
            request,
            absences,
            consent: None,
        };
        let mut meta = MetaState::default();
        meta.replay(version, &[add(upload("old", 1)), Change::Edit(edit.into())]);
        assert_eq!(meta.was_removed(BlobId(1)), is_removed);
    }
}

#[test]
fn two_copies_from_before_version_6_mean_the_default() {
    use sluice_protocol::Copies;
    for (version, wanted) in [(5, Copies::Default), (6, Copies::Exactly(2))] {
        let mut meta = MetaState::default();
        meta.replay(version, &[add(upload("old", 1))]);
        assert_eq!(
            OldCatalog::Frozen(meta.into()).convert().unwrap().datasets["reads"].copies(),
            wanted
        );
    }
}

#[test]
fn a_log_of_version_6_tells_which_stand_ins_were_dropped() {
    let blob = BlobId(3 << 62);
    let hash = ContentHash::of(b"ACGT");
    let added = vec![StandIn { blob, bytes: 4, hash, origin: hash }];
    let changes = [(added, BTreeSet::new()), (Vec::new(), [blob].into())];
    let mut meta = MetaState::default();
    meta.replay(6, &changes.map(|(added, dropped)| Change::StandIns { added, dropped }));

    let blobs = OldCatalog::Frozen(meta.into()).convert().unwrap().stand_in_blobs;
    let id = sluice_catalog::StandIn::id_of(sluice_protocol::ContentHash(hash.0));
    assert_eq!(blobs.id_by_content(sluice_protocol::BlobId(blob.0)), Some(id));
    assert_eq!(blobs.given_up_in(id), Some(0));
}

#[test]
fn an_old_log_gives_its_withdrawals_the_numbers_under_which_the_workers_hold_them() {
    use sluice_v7::earlier::changes::Change;
    use sluice_v7::earlier::rights::{Right, Withdrawal};
    use sluice_v7::protocol::encoding::encode;

    let resource = Resource::Folder("/reads".into());
    let bob = Principal::User("bob".into());
    let sharing = Sharing { resource: resource.clone(), with: vec![bob.clone()] };
    let log = vec![
        Change::Secret(7),
        Change::Withdrawn(vec![Right::Absence("worker".into())]),
        Change::TakenBack(("removed".into(), "id".into())),
        Change::Share(sharing.clone()),
        Change::Unshare(sharing.clone()),
        Change::Share(sharing),
    ];
    let mut old = OldCatalog::empty(7);
    old.replay(5, &encode(5, &log).unwrap()).unwrap();
    let memos = old.convert().unwrap().memos;

    let (owner, seal) = Default::default();
    let held = vec![Withdrawal { id: (0, 3), owner, right: Right::Share(resource, bob), seal }];
    let held = crate::memos(5, &encode(5, &held).unwrap()).unwrap();
    assert_eq!(memos.forgotten(&held), [], "a share that was given back would go again");
    assert_eq!(memos.missing_from(&[]).last(), held.last());
}

#[test]
fn a_worker_was_listed_again_for_each_thing_that_was_known_of_it() {
    use sluice_v7::earlier::{Migrate, state::KnownWorkers};
    let workers = KnownWorkers("abcdbccdcd".chars().map(String::from).collect()).migrate();
    let names = |set: &BTreeSet<String>| String::from_iter(set.iter().cloned());
    assert_eq!([&workers.all, &workers.gone].map(names), ["abcd", "bc"]);
}
