//! The words in which `sluice data ls` describes cohort stores and their versions.

use crate::show::count;
use sluice_protocol::units::show_bytes;
use sluice_protocol::{DatasetSummary, StoreStatus, VersionStatus};

/// So many versions or workers are named.
const NAMED: usize = 8;

/// One line for the list of all data sets.
pub fn note(store: &StoreStatus) -> String {
    let pending = pending(store).map(|what| format!("; {what}"));
    let (files, size) = (count(store.files, "file"), show_bytes(store.bytes));
    format!("a cohort store ({}) has {files} in {size}{}", store.id, String::from_iter(pending))
}

/// What follows the files of one data set.
pub fn details(dataset: &DatasetSummary) -> String {
    let version = dataset.version.iter().map(|VersionStatus { store, shared_bytes }| {
        format!(
            "\nThis is a version of the cohort store {store}, and these files are only its summaries.\n\
             Its cells are made from {} that it shares with the store's other versions.\n",
            show_bytes(*shared_bytes)
        )
    });
    version.chain(dataset.stores.iter().map(describe)).collect()
}

fn describe(store: &StoreStatus) -> String {
    let StoreStatus { id, kind, files, lacking_files, former_files, batches, ranges, .. } = store;
    let versions = Vec::from_iter(store.versions.iter().rev().map(|job| format!("job-{job}")));
    let pending = Vec::from_iter(pending(store));
    let expired = match store.expired_files {
        0 => String::new(),
        files => format!(", {files} for expired ones"),
    };
    let options = store.options.as_deref().unwrap_or("those of its latest run");
    let lines = [
        ("options", options.escape_debug().to_string()),
        (
            "files",
            format!(
                "{files} held, {lacking_files} lacking, {former_files} kept for earlier versions{expired}"
            ),
        ),
        ("batches", format!("{batches}, in {}", count(*ranges, "range"))),
        ("size", format!("{} a copy", show_bytes(store.bytes))),
        ("copies", format!("{} of {}", store.copies, store.wanted_copies)),
        ("versions", if versions.is_empty() { "none".into() } else { some_of(&versions) }),
        ("pending", if pending.is_empty() { "nothing".into() } else { pending.join("; ") }),
    ];
    let lines = lines.map(|(title, text)| format!("  {title:9} {text}\n"));
    format!("\ncohort store {id}, for `{}`\n{}", kind.escape_debug(), lines.concat())
}

fn pending(store: &StoreStatus) -> impl Iterator<Item = String> {
    let some =
        |number: u64, noun, what| (number > 0).then(|| format!("{} {what}", count(number, noun)));
    let down = &store.workers_to_catch_up;
    let all = [
        (store.copies == 0).then(|| "some of it is on no worker that is up".into()),
        (store.copies == 1).then(|| "some of it has only one copy".into()),
        some(store.lacking_files, "file", "to take in"),
        some(store.files_to_erase, "file", "to erase"),
        store.summary_to_erase.then(|| "a summary to erase".into()),
        store.erasure_waits_for.map(|what| format!("an erasure waits for {what}")),
        some(store.set_aside_blobs, "blob", "set aside, which only `sluice admin purge` erases"),
        (!down.is_empty()).then(|| {
            format!("erasures cannot reach {} while down or without a disk", some_of(down))
        }),
        store.is_merge_due.then(|| "batches to merge".into()),
        some(store.moving_ranges.into(), "range", "to copy or move"),
        store.no_room.clone(),
    ];
    all.into_iter().flatten()
}

fn some_of(names: &[String]) -> String {
    match names.split_at(names.len().min(NAMED)) {
        (all, []) => all.join(", "),
        (first, others) => format!("{} and {} more", first.join(", "), others.len()),
    }
}
