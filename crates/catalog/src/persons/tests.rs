use super::{Numbering, Persons};
use sluice_protocol::{
    ContentHash, DataFile, DeclaredGroup, Header, Location, Naming, Sheet, Withdraw, name_hash,
};
use std::collections::BTreeSet;

#[derive(Default)]
struct Cohort {
    table: Persons,
    files: Vec<DataFile>,
    numbering: Numbering,
}

/// Its read groups are numbered from 0.
fn file(name: &str, content: &str, samples: &[&str]) -> DataFile {
    let hash = ContentHash::of(content.as_bytes());
    let mut file = DataFile::new(name.into(), 1, Some(hash), Location::Adopted(Vec::new()));
    let group = |(id, sample): (u32, &&str)| DeclaredGroup {
        id: id.to_string().into(),
        sample: sample.to_string(),
    };
    file.labels.header = Header::of(&Vec::from_iter((0..).zip(samples).map(group)));
    file
}

/// Each line has a file, a read group and a sample.
fn sheet<'a>(lines: impl IntoIterator<Item = [&'a str; 3]>) -> Sheet {
    let mut sheet = Sheet::default();
    for [file, group, sample] in lines {
        sheet.0.entry(file.into()).or_default().insert(group.into(), sample.into());
    }
    sheet
}

impl Cohort {
    fn set(&mut self, files: Vec<DataFile>) {
        self.files = files;
        self.table.follow(&self.files, &mut self.numbering);
        self.table.check_invariants(&self.files).unwrap();
    }

    fn record(&mut self, sheet: &Sheet) {
        self.table.record_sheet(sheet, &Vec::from_iter(&self.files), false, &mut self.numbering);
        self.table.check_invariants(&self.files).unwrap();
    }

    fn withdraw(&mut self, name: &str) {
        let ungrouped = self.files.iter().map(|file| (file.name.clone(), false)).collect();
        let request = Withdraw { labels: [name.into()].into(), ungrouped, ..Withdraw::default() };
        let (ruling, _) = self.table.plan_withdrawal(&self.files, &request).unwrap();
        self.table.withdraw(&ruling, &mut self.numbering);
        self.table.check_invariants(&self.files).unwrap();
    }
}

#[test]
fn content_that_comes_back_gets_its_old_lanes_under_any_name_and_a_copy_gets_new_ones() {
    let mut cohort = Cohort::default();
    cohort.set(vec![file("a", "first", &["Ann"])]);
    let lanes = cohort.table.present_lanes().clone();
    cohort.set(vec![file("a", "second", &["Ann"])]);
    assert!(!cohort.table.present_lanes().intersects(&lanes));
    cohort.set(vec![file("b", "first", &["Ann"])]);
    assert_eq!(*cohort.table.present_lanes(), lanes);
    cohort.set(vec![file("b", "first", &["Ann"]), file("c", "first", &["Ann"])]);
    assert!(!cohort.table.lanes_of_file(&cohort.files[1]).intersects(&lanes));
}

#[test]
fn a_copy_of_a_late_file_has_no_reads_that_a_sheet_gave_to_a_withdrawn_person() {
    let mut cohort = Cohort::default();
    let bea = file("bea", "second", &["Bea"]);
    cohort.set(vec![file("ann", "first", &["Ann"]), bea.clone()]);
    cohort.withdraw("Ann");
    let (late, pair) = (file("late", "third", &["X"]), file("pair", "fourth", &["Y", "Cy"]));
    cohort.set(vec![bea.clone(), late.clone(), pair.clone()]);
    let lines = [["late", "0", "Ann"], ["pair", "0", "Ann"], ["pair", "1", "Cy"]];
    cohort.record(&sheet(lines.into_iter().chain([["bea", "0", "Bea"]])));
    assert_eq!(cohort.table.admit(&file("again", "third", &["X"])), None);
    assert!(cohort.table.admit(&late).is_some());

    let copy = file("copy", "fourth", &["Y", "Cy"]);
    assert!(cohort.table.admit(&copy).is_some());
    cohort.set(vec![bea, late, pair, copy.clone()]);
    let holders = BTreeSet::from_iter(cohort.table.holders_in(&copy).flat_map(|(_, name)| name));
    assert_eq!(holders, BTreeSet::from(["Ann", "Cy"].map(name_hash)));
}

#[test]
fn a_job_that_read_a_file_before_its_groups_were_known_has_read_each_of_them() {
    let mut cohort = Cohort::default();
    let known = file("pair", "first", &["Ann", "Bea"]);
    cohort.set(vec![DataFile { hash: None, labels: Default::default(), ..known.clone() }]);
    let early = cohort.table.present_lanes().clone();
    cohort.set(vec![known]);
    let chosen = Naming { sheet: None, chosen: Some([name_hash("Bea")].into()) };
    let of_bea = cohort.table.reading(&cohort.files, Some(&chosen)).unwrap().lanes;
    cohort.withdraw("Ann");
    assert!(cohort.table.withdrawn_lanes().intersects(&early));
    assert!(!of_bea.is_empty() && !cohort.table.withdrawn_lanes().intersects(&of_bea));
}

#[test]
fn a_withdrawn_name_is_kept_only_as_a_hash_and_so_is_that_of_a_file_that_has_left() {
    let mut cohort = Cohort::default();
    let pair = file("pair", "first", &["Wilhelmina", "Bea"]);
    cohort.set(vec![pair.clone(), file("Clementine", "second", &["Dorothea"])]);
    cohort.withdraw("Wilhelmina");
    cohort.set(vec![pair]);
    let stored = String::from_utf8_lossy(&postcard::to_stdvec(&cohort.table).unwrap()).into_owned();
    let kept = ["Wilhelmina", "Bea", "Clementine", "Dorothea"].map(|name| stored.contains(name));
    assert_eq!(kept, [false, true, false, false]);
}

#[test]
fn a_recalled_withdrawal_takes_its_read_group_from_a_file_that_is_hashed_later() {
    let pair = file("pair", "first", &["X", "X"]);
    let mut lost = Cohort::default();
    lost.set(vec![pair.clone()]);
    lost.record(&sheet([["pair", "0", "Ann"], ["pair", "1", "Bea"]]));
    lost.withdraw("Ann");
    let memos = lost.table.withheld_files(&BTreeSet::from([name_hash("Ann")]));
    let memos = memos.into_iter().map(|(name, files)| (name, files.unwrap())).collect();

    let mut restored = Cohort::default();
    let renamed = DataFile { name: "other".into(), ..pair };
    restored.set(vec![DataFile { hash: None, labels: Default::default(), ..renamed.clone() }]);
    restored.table.recall(&memos, &mut restored.numbering);
    restored.set(vec![renamed]);
    let rule = &restored.table.rules()[&name_hash("other")];
    let is_withheld = |id: &[u8]| rule.whose(Some(id), b"X") == sluice_protocol::Whose::Withheld;
    assert_eq!([is_withheld(b"0"), is_withheld(b"1")], [true, false]);
}

/// The restored table has her file twice, and the withdrawal has seen it once.
fn recall_with_a_copy(is_of_version_8: bool) {
    let mut lost = Cohort::default();
    lost.set(vec![file("ann", "first", &["Ann"])]);
    lost.withdraw("Ann");
    let mut memos = lost.table.withheld_files(&BTreeSet::from([name_hash("Ann")]));
    memos.values_mut().flatten().flatten().for_each(|it| it.is_nobody_elses &= !is_of_version_8);
    let memos = memos.into_iter().map(|(name, files)| (name, files.unwrap())).collect();
    let mut restored = Cohort::default();
    restored.set(["ann", "copy"].map(|name| file(name, "first", &["Ann"])).into());
    restored.table.recall(&memos, &mut restored.numbering);
    assert!(restored.table.out_of_step(&restored.files).0.len() == 2, "her files stay");
}

#[test]
fn a_recall_drops_every_copy_of_a_content_that_was_nobody_elses() {
    recall_with_a_copy(false);
}

#[test]
#[should_panic(expected = "her files stay")]
fn so_does_that_of_a_memo_of_version_8() {
    recall_with_a_copy(true);
}

#[test]
fn a_recall_drops_no_copy_that_a_lost_sheet_may_have_given_to_another() {
    let files = Vec::from(["one", "two"].map(|name| file(name, "first", &["X"])));
    let mut lost = Cohort::default();
    lost.set(files.clone());
    lost.record(&sheet([["one", "0", "Ann"], ["two", "0", "Bea"]]));
    lost.withdraw("Ann");
    let memos = lost.table.withheld_files(&BTreeSet::from([name_hash("Ann")]));
    let memos = memos.into_iter().map(|(name, files)| (name, files.unwrap())).collect();
    let mut restored = Cohort::default();
    restored.set(files);
    restored.table.recall(&memos, &mut restored.numbering);
    assert!(restored.table.out_of_step(&restored.files).0.is_empty());
}

#[test]
fn after_a_recall_a_job_needs_the_sheet_that_corrected_a_swap() {
    let shared = vec![file("pair", "first", &["Bea", "Ann"])];
    let apart = vec![file("one", "first", &["Bea"]), file("two", "second", &["Ann"])];
    for (files, lines) in [
        (shared, [["pair", "0", "Ann"], ["pair", "1", "Bea"]]),
        (apart, [["one", "0", "Ann"], ["two", "0", "Bea"]]),
    ] {
        let mut lost = Cohort::default();
        lost.set(files.clone());
        lost.record(&sheet(lines));
        let request = Withdraw {
            labels: ["Ann".into()].into(),
            ungrouped: files.iter().map(|file| (file.name.clone(), false)).collect(),
            is_confirmed: true,
            ..Withdraw::default()
        };
        let (ruling, _) = lost.table.plan_withdrawal(&files, &request).unwrap();
        lost.table.withdraw(&ruling, &mut lost.numbering);
        let memos = lost.table.withheld_files(&BTreeSet::from([name_hash("Ann")]));
        let memos = memos.into_iter().map(|(name, files)| (name, files.unwrap())).collect();

        let mut restored = Cohort::default();
        restored.set(files.clone());
        restored.table.recall(&memos, &mut restored.numbering);
        let read_with =
            |sheet| restored.table.reading(&files, Some(&Naming { sheet, chosen: None }));
        let refusal = read_with(None).expect_err("Bea is left out without a word");
        assert!(refusal.reason.contains("found under another name"), "{refusal:?}");
        assert!(!read_with(Some(sheet(lines))).unwrap().lanes.is_empty());
    }
}

#[test]
fn of_a_nightly_sheet_only_the_lines_for_new_and_withdrawn_reads_are_gone_into() {
    for size in [10, 1000] {
        let mut cohort = Cohort::default();
        let names = Vec::from_iter((0..=size).map(|number| format!("s{number}")));
        let files = Vec::from_iter(names.iter().map(|name| file(name, name, &[name, name])));
        let lines = sheet(names.iter().map(|name| [name.as_str(), "", name.as_str()]));
        cohort.set(files[..size].into());
        cohort.record(&lines);
        cohort.set(files);
        let gone_into = |cohort: &Cohort, lines: &Sheet| {
            let named = cohort.table.newly_named_by(lines, cohort.files.iter());
            Vec::from_iter(named.iter().map(|named| named.file.name.clone()))
        };
        assert_eq!(gone_into(&cohort, &lines), [&*names[size]]);
        cohort.record(&lines);
        assert_eq!(gone_into(&cohort, &lines), [""; 0]);

        // Whether a new name divides a person takes all lines to tell.
        let mut renaming = lines.clone();
        renaming.0.extend(sheet([["s2", "", "other"]]).0);
        assert_eq!(gone_into(&cohort, &renaming), names);
        cohort.withdraw("s3");
        assert_eq!(gone_into(&cohort, &lines), ["s3"]);
    }
}

/// A job has called her column P1 before her withdrawal. Version 8 did not note that.
fn late_lane_under_a_columns_name(is_noted: bool) {
    let mut cohort = Cohort::default();
    let bea = file("bea", "second", &["Bea"]);
    cohort.set(vec![file("ann", "first", &["Ann"]), bea.clone()]);
    cohort.record(&sheet([["ann", "0", "Ann"], ["bea", "0", "Bea"]]));
    if is_noted {
        let renaming = sheet([["ann", "0", "P1"], ["bea", "0", "P2"]]);
        cohort.table.note_columns(&renaming, &Vec::from_iter(&cohort.files), &mut cohort.numbering);
    }
    cohort.withdraw("Ann");
    cohort.set(vec![bea, file("late", "third", &["P1"])]);
    let late = cohort.table.lanes_of_file(&cohort.files[1]);
    cohort.table.screen(&late, &mut cohort.numbering);
    let checked = cohort.table.check_reserved_names(&cohort.files, None, "");
    assert!(checked.is_err(), "a withdrawn person is counted");
}

#[test]
fn a_late_lane_under_the_name_of_a_withdrawn_persons_column_is_not_counted() {
    late_lane_under_a_columns_name(true);
}

#[test]
#[should_panic(expected = "a withdrawn person is counted")]
fn nor_is_it_if_version_8_has_made_that_column() {
    late_lane_under_a_columns_name(false);
}
