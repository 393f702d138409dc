//! Tests that a withdrawal of version 7 still holds for a file that was adopted on trust, and so had no hash.

use crate::conversion::{carry, catalog};
use sluice_catalog::{AdoptionStep, Change, MetaState};
use sluice_protocol::{ContentHash, DataFile, HashedCopy, Inspection, Location, Memo, name_hash};
use sluice_v7 as v7;

fn trusted(name: &str) -> v7::protocol::DataFile {
    let copy = |worker: &str| {
        let path = format!("/{worker}/{name}");
        (worker.to_string(), v7::protocol::PlainFile { path, ..Default::default() })
    };
    let location = v7::protocol::Location::Adopted(vec![copy("w1"), copy("w2")]);
    v7::protocol::DataFile::new(name.into(), 9, None, location)
}

fn old_catalog(names: &[&str]) -> v7::MetaState {
    let files = names.iter().copied().map(trusted).collect();
    let dataset = v7::protocol::Dataset { name: "reads".into(), files, copies: Default::default() };
    let (token, absences) = Default::default();
    let mut old = v7::MetaState::default();
    old.apply(&v7::Change::Add { dataset: dataset.into(), owner: "ada".into(), token, absences });
    old
}

/// What version 7 has noted of a file that a withdrawal dropped.
fn dropped(name: &str) -> v7::protocol::TracedFile {
    let file = trusted(name);
    let copies = file.adopted_copies().map(|copy| file.identity_of_copy(copy));
    v7::protocol::TracedFile {
        name: name_hash(name),
        contents: [file.identity()].into_iter().chain(copies).collect(),
        is_dropped: true,
        members: Vec::new(),
        aliases: Default::default(),
        sheet_lines: Default::default(),
    }
}

fn adopted_again(name: &str) -> DataFile {
    let location: Location = carry(&trusted(name).location).unwrap().read().unwrap();
    DataFile::new(name.into(), 9, Some(ContentHash::of(name.as_bytes())), location)
}

#[test]
fn a_dropped_file_stays_out_when_its_folder_is_adopted_again() {
    let mut old = old_catalog(&["kept"]);
    let withdrawal = v7::withdrawals::Withdrawal {
        last_job: v7::protocol::JobId(0),
        files: vec![dropped("gone")],
        traces_absent: true,
    };
    let withdrawals = &mut old.datasets.get_mut("reads").unwrap().withdrawals;
    std::sync::Arc::make_mut(withdrawals).current.insert(name_hash("Zoe"), withdrawal);

    let new = crate::converting(|| catalog(&old)).unwrap();
    new.check_invariants().unwrap();
    let persons = new.datasets["reads"].persons();
    assert_eq!(persons.admit(&adopted_again("gone")), None);
    assert!(persons.admit(&adopted_again("other")).is_some());
}

fn hash_all(meta: &mut MetaState) {
    let mut hashed = Vec::new();
    for file in &meta.datasets["reads"].dataset.files {
        for (worker, listed) in &file.unproved.copies {
            let copy = HashedCopy {
                listed: listed.clone(),
                found: listed.clone(),
                bytes: file.bytes,
                hash: ContentHash::of(file.name.as_bytes()),
                id: None,
                inspection: Inspection::Unknown,
            };
            hashed.push((worker.clone(), copy));
        }
    }
    meta.apply(&Change::Adoption(AdoptionStep::Hashed(hashed).into()));
}

fn recall_withdrawal(meta: &mut MetaState) {
    let fact = v7::protocol::Fact::Consent {
        owner: "ada".into(),
        dataset: "reads".into(),
        label: name_hash("Zoe"),
        files: Some(vec![dropped("gone")]),
        former: Vec::new(),
    };
    let held = super::memos(&[v7::protocol::Memo { id: (0, 1), fact }]).unwrap();
    meta.apply(&Change::Recall(held.read::<Vec<Memo>>().unwrap()));
}

#[test]
fn an_older_backup_loses_the_file_whether_it_is_hashed_before_the_recall_or_after() {
    for steps in [[hash_all, recall_withdrawal], [recall_withdrawal, hash_all]] {
        let mut meta = crate::converting(|| catalog(&old_catalog(&["gone", "kept"]))).unwrap();
        steps.iter().for_each(|step| step(&mut meta));
        meta.check_invariants().unwrap();
        let files = &meta.datasets["reads"].dataset.files;
        assert_eq!(Vec::from_iter(files.iter().map(|file| &file.name)), ["kept"]);
    }
}
