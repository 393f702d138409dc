//! The lists of copies that workers keep, as the catalog brings them up to date.

use rand::{Rng, SeedableRng};
use sluice_catalog::{Change, DatasetEdit, ListName, MetaState};
use sluice_protocol::{
    ContentHash, Copies, DataFile, Dataset, Edit, KeptList, Location, PlainFile,
};
use std::collections::{BTreeMap, BTreeSet};

#[test]
fn one_update_brings_any_earlier_list_up_to_date_and_a_recent_one_costs_only_the_edits() {
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    let file = |number: u32, holder: u32| {
        let name = number.to_string();
        let copy = PlainFile { path: format!("/{name}"), ..PlainFile::default() };
        let copies = [holder, holder + 1].map(|holder| (format!("w{holder}"), copy.clone()));
        let hash = Some(ContentHash::of(name.as_bytes()));
        let on_shared_storage = number.is_multiple_of(3);
        DataFile {
            on_shared_storage,
            ..DataFile::new(name, 1, hash, Location::Adopted(copies.into()))
        }
    };
    let dataset = |files| Dataset { name: "reads".into(), files, copies: Copies::Default };
    let mut meta = MetaState::default();
    let (owner, token, absences) = Default::default();
    let first = dataset((0..300).map(|number| file(number, number % 2)).collect());
    meta.apply(&Change::Add { dataset: first.into(), owner, token, absences });
    let mut kept = BTreeMap::<ListName, (KeptList, u32)>::new();
    for night in 1..200 {
        let files = &meta.datasets["reads"].dataset.files;
        let remove = vec![files[random.random_range(0..files.len())].name.clone()];
        let again = file(random.random_range(0..300), random.random_range(0..2));
        let added = dataset(vec![again, file(300 + night, night % 2)]);
        let (owner, request, absences) = Default::default();
        let (edit, token) = (Edit { remove, replace: true }, night.to_string());
        let edit = DatasetEdit { added, owner, edit, token, request, absences, consent: None };
        meta.apply(&Change::Edit(edit.into()));

        let entry = &meta.datasets["reads"];
        for name in entry.list_names().filter(|name| name.worker == "w0" || night % 60 == 0) {
            let (list, last_night) =
                kept.entry(name.clone()).or_insert((KeptList::default(), u32::MAX));
            let update = entry.list_update(name, list.digest());
            let is_short = !update.clears && update.added.len() + update.removed.len() <= 4;
            assert!(is_short || *last_night != night - 1);
            *last_night = night;
            list.apply(update);
            let is_listed = |file: &&DataFile| {
                file.on_shared_storage == name.is_shared
                    && file.distinct_copies().any(|(worker, _)| *worker == name.worker)
            };
            let expected = entry.dataset.files.iter().filter(is_listed).map(|file| &file.name);
            let listed = list.entries().iter().map(|entry| &entry.listed.name);
            assert_eq!(BTreeSet::from_iter(listed), BTreeSet::from_iter(expected));
            assert_eq!(entry.list_digest(name), list.digest());
        }
    }
}
