//! Converts the files of data sets: their hashes and their copies.
//!
//! Version 7 never hashed a file that was adopted with `--trust-copies`. Its copies become unproved ones, as if a lazy
//! adoption had just listed them, so their holders hash and compare them. Nor did it record how many copies a file should have.
//! A file on shared storage had further holders, which had not hashed it. It now has none.

use crate::conversion::{Subject, carry};
use crate::value::{Name, Result, Value};
use sluice_protocol::DeclaredCopies;
use sluice_v7 as v7;
use std::collections::BTreeSet;
use v7::protocol::{DataFile, Location};

/// Edits a struct or an enum of this name wherever it occurs, also in workers' files.
pub fn reshape(name: Name, new: &mut Value) -> Result<()> {
    match name {
        "DataFile" => {
            new.set("declared_copies", &DeclaredCopies::Listed)?;
            new.set("trusts_copies", &false)?;
            new.set("on_shared_storage", &false)?;
            new.set("served_by", &None::<Vec<String>>)?;
            new.put("next_readers", Value::List(Vec::new()))
        }
        "KnownWorkers" => {
            new.set("compute_only", &BTreeSet::<String>::new())?;
            new.set("maintenance", &std::collections::BTreeMap::<(), ()>::new())
        }
        "Unproved" => new.put("left_out", Value::List(Vec::new())),
        "Entry" => new.set("has_been_counted", &false),
        "JobRecord" => new.put("unchecked_files", Value::List(Vec::new())),
        "JobReport" => {
            new.set("cancelled_by", &None::<String>)?;
            new.set("bad_files", &sluice_protocol::BadFiles::default())?;
            new.put("unchecked_files", Value::List(Vec::new()))
        }
        "JobSpec" => new.set("sets_aside_bad_files", &false),
        "Cautions" => new.set("skips", &None::<sluice_protocol::Skips>),
        "Roster" => new.set("needs_any", &false),
        "Names" => new.put("options", Value::List(Vec::new())),
        "FoundFile" => new.set("local_disk", &None::<u64>),
        "AdoptOptions" => new.set("copies", &None::<DeclaredCopies>),
        "History" => {
            new.remove("depleted")?;
            new.put("replaced", Value::List(Vec::new()))
        }
        _ => Ok(()),
    }
}

pub struct Files<'a> {
    old: &'a v7::MetaState,
    /// The names of the data sets whose adopted files are all meant to have two copies.
    in_pairs: BTreeSet<&'a String>,
}

impl<'a> Files<'a> {
    pub fn new(old: &'a v7::MetaState) -> Files<'a> {
        let in_pairs = old.datasets.iter().filter(|(_, entry)| is_in_pairs(entry));
        Files { old, in_pairs: in_pairs.map(|(name, _)| name).collect() }
    }

    /// Whether one worker has hashed a file for others, and those are known to be on other machines.
    fn is_on_shared_storage(&self, file: &DataFile) -> bool {
        let copies = file.proved_copies();
        let places = copies.iter().filter_map(|(worker, _)| self.old.places.get(worker));
        file.hash.is_some()
            && file.unproved == Default::default()
            && !file.ids.is_empty()
            && copies.iter().any(|(worker, _)| !file.ids.contains_key(worker))
            && copies.iter().all(|(_, copy)| *copy == copies[0].1)
            && BTreeSet::from_iter(places.map(|place| &place.machine)).len() > 1
    }
}

/// Whether a quarter of its adopted files have two copies, which are not one file on shared storage.
fn is_in_pairs(entry: &v7::Entry) -> bool {
    let adopted =
        || entry.dataset.files.iter().filter(|file| matches!(file.location, Location::Adopted(_)));
    let is_paired = |file: &&DataFile| {
        let mut copies = file.adopted_copies().map(|(_, copy)| copy);
        copies.next().is_some_and(|first| copies.any(|copy| copy != first))
    };
    !entry.is_growing() && 4 * adopted().filter(is_paired).count() >= adopted().count().max(1)
}

impl Subject for Files<'_> {
    fn file(&self, entry: &v7::Entry, old: &DataFile, new: &mut Value) -> Result<()> {
        let Location::Adopted(proved) = &old.location else { return Ok(()) };
        let lacks_a_copy = entry.wanted_copies(old) > old.adopted_copies().count()
            || self.old.stand_ins.of(old).is_some();
        if lacks_a_copy || self.in_pairs.contains(&entry.dataset.name) {
            new.set("declared_copies", &DeclaredCopies::Two)?;
        }
        if self.is_on_shared_storage(old) {
            let has_hashed = |(at, (worker, _)): &(usize, &(String, _))| {
                *at == 0 || old.ids.contains_key(worker)
            };
            let hashers =
                proved.iter().enumerate().filter(has_hashed).map(|(_, copy)| copy.clone());
            new.put("location", carry(&Location::Adopted(hashers.collect()))?)?;
            new.set("on_shared_storage", &true)?;
        }
        if old.hash.is_none() && !proved.is_empty() {
            new.put("location", carry(&Location::Adopted(Vec::new()))?)?;
            new.at("unproved")?.put("copies", carry(&Vec::from_iter(old.adopted_copies()))?)?;
        }
        Ok(())
    }

    fn entry(&self, old: &v7::Entry, new: &mut Value) -> Result<()> {
        // Before version 6, two copies were the default.
        new.at("history")?.remove("predates_third_copies")?;
        new.put("links", Value::Map(Vec::new()))?;
        new.at("dataset")?.set("copies", &old.copies())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use v7::protocol::{ContentHash, Dataset, PlainFile};

    fn file(name: &str, is_hashed: bool, copies: &[(&str, &str)]) -> DataFile {
        let copy = |(worker, path): &(&str, &str)| {
            (worker.to_string(), PlainFile { path: path.to_string(), ..PlainFile::default() })
        };
        let hash = is_hashed.then(|| ContentHash::of(name.as_bytes()));
        DataFile::new(name.into(), 9, hash, Location::Adopted(copies.iter().map(copy).collect()))
    }

    fn converted(files: Vec<DataFile>) -> Vec<sluice_protocol::DataFile> {
        let mut old = v7::MetaState::default();
        for (worker, machine) in [("w1", "m1"), ("w2", "m2"), ("beside-w1", "m1")] {
            let place = v7::Place { machine: machine.into(), rack: None, port_rate: Some(1 << 20) };
            old.places.insert(worker.into(), place);
        }
        let dataset = Dataset { name: "reads".into(), files, copies: Default::default() }.into();
        old.apply(&v7::Change::Add {
            dataset,
            owner: "ada".into(),
            token: "once".into(),
            absences: Default::default(),
        });
        let new = crate::converting(|| crate::conversion::catalog(&old)).unwrap();
        new.check_invariants().unwrap();
        new.datasets["reads"].dataset.files.clone()
    }

    #[test]
    fn the_copies_of_a_trusted_file_are_left_to_be_hashed() {
        let files = converted(vec![file("a", false, &[("w1", "/1/a"), ("w2", "/2/a")])]);
        assert!(files[0].awaits_hash());
        assert_eq!(files[0].unproved.copies.len(), 2);
    }

    #[test]
    fn a_file_that_was_hashed_for_another_machine_is_on_shared_storage() {
        for (other, is_shared) in [("w2", true), ("beside-w1", false), ("unknown", false)] {
            let mut seen = file("a", true, &[("w1", "/a"), (other, "/a")]);
            let id = v7::protocol::FileId {
                machine: None,
                device: 0,
                inode: 1,
                born_ns: None,
                real_path: None,
            };
            seen.ids.insert("w1".into(), id);
            let new = &converted(vec![seen])[0];
            assert_eq!(
                (new.on_shared_storage, new.proved_copies().len()),
                (is_shared, 2 - usize::from(is_shared))
            );
        }
    }

    #[test]
    fn a_single_file_wants_two_copies_beside_pairs_but_not_beside_shared_storage() {
        for (second_path, wanted) in [("/2/a", 2), ("/1/a", 1)] {
            let seen_twice = file("a", true, &[("w1", "/1/a"), ("w2", second_path)]);
            let files = converted(vec![seen_twice, file("b", true, &[("w1", "/1/b")])]);
            assert_eq!(files[1].wanted_copies(), wanted);
        }
    }
}
