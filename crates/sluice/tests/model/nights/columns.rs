//! A cohort's files are archived. Its nights go on to pool, rename and join its columns while people withdraw, and
//! each gives the table of the reads that are left.

use super::{Place, Study};
use crate::cohort::pick;
use crate::rules::{self, Options, SheetLine, Table};
use crate::sam::SamFile;
use crate::sandbox::Sandbox;
use crate::{Tally, assert_same_rows, explore, options, output};
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};

const PERSONS: [&str; 6] = ["P1", "P10", "P2", "P3", "P4", "P5"];

#[test]
fn pooled_renamed_and_joined_columns_need_no_file_after_withdrawals() {
    let tally = explore(8, 2, check_columns);
    if tally.of("cases") >= 8 {
        for what in ["pooled nights", "renamed nights", "nights by the headers", "marked files"] {
            assert!(tally.of(what) > tally.of("cases") / 2, "too few {what}");
        }
    }
}

/// Whose the reads are.
struct Persons {
    sheet: Vec<SheetLine>,
    withdrawn: BTreeSet<String>,
}

fn check_columns(sandbox: &Sandbox, seed: u64, tally: &Tally) {
    let mut study = Study::begin_in(&[&[Place::Adopted]], sandbox, seed, tally);
    study.options.regions = None;
    study.options.only_sites = false;
    let mut persons = Persons { sheet: study.first_sheet(), withdrawn: BTreeSet::new() };
    // A pooled store that is older than the sheet has to part what that divides.
    if study.rng.random() {
        study.count_columns(&persons, true, Vec::new());
    }
    study.count_columns(&persons, false, persons.sheet.clone());
    study.count_columns(&persons, true, Vec::new());
    sandbox.shell("mv case/reads case/archived");
    for _ in 0..8 {
        if study.rng.random_bool(0.4) {
            study.withdraw_a_person(&mut persons);
        }
        let (what, is_pooled, sheet) = match study.rng.random_range(0..4) {
            0 => ("pooled nights", true, Vec::new()),
            1 => ("nights by the headers", false, Vec::new()),
            _ => ("renamed nights", false, study.other_columns(&persons)),
        };
        let read_bytes = study.count_columns(&persons, is_pooled, sheet);
        assert_eq!(read_bytes, 0, "{}", study.story);
        tally.add(what, !persons.withdrawn.is_empty());
    }
}

impl Persons {
    fn of(&self, file: &SamFile, group: Option<&str>, options: &Options) -> String {
        let options =
            Options { pooled: false, sample_sheet: self.sheet.clone(), ..options.clone() };
        rules::sample_of(file, group, &options)
    }

    fn left(&self) -> BTreeSet<&String> {
        let all = self.sheet.iter().map(|line| &line.sample);
        all.filter(|person| !self.withdrawn.contains(*person)).collect()
    }
}

impl Study<'_> {
    /// Gives each read group to anybody, and the rest of each file to the person of its first.
    fn first_sheet(&mut self) -> Vec<SheetLine> {
        let mut sheet = Vec::new();
        for file in self.files() {
            let line = |sample: &str, read_group| SheetLine {
                sample: sample.into(),
                file: Some(file.name.clone()),
                read_group,
            };
            let mut person = pick(&mut self.rng, &PERSONS);
            sheet.push(line(person, None));
            for group in &file.groups {
                sheet.push(line(person, Some(group.id.clone())));
                person = pick(&mut self.rng, &PERSONS);
            }
        }
        sheet
    }

    /// A sheet without the lines of those who have withdrawn, in which some columns have new names and may be joined.
    fn other_columns(&mut self, persons: &Persons) -> Vec<SheetLine> {
        let column = |person: &String| {
            (person.clone(), pick(&mut self.rng, &[person, "A", "x", "xx"]).to_owned())
        };
        let columns = BTreeMap::from_iter(persons.left().into_iter().map(column));
        let renamed = |line: &SheetLine| {
            Some(SheetLine { sample: columns.get(&line.sample)?.clone(), ..line.clone() })
        };
        persons.sheet.iter().filter_map(renamed).collect()
    }

    fn withdraw_a_person(&mut self, persons: &mut Persons) {
        let left = persons.left();
        if left.len() < 2 {
            return;
        }
        let person = left.into_iter().choose(&mut self.rng).unwrap().clone();
        let flag = pick(&mut self.rng, &["", "--outputs"]);
        let answer =
            self.command(&format!("data withdraw {} {person} --confirm {flag}", self.dataset));
        self.tally.add("marked files", !answer["kept_files"][0].is_null());
        persons.withdrawn.insert(person);
    }

    /// Checks a night on a store, and returns how much of its input it has read.
    fn count_columns(&mut self, persons: &Persons, pooled: bool, sheet: Vec<SheetLine>) -> u64 {
        self.options.pooled = pooled;
        self.options.sample_sheet = sheet;
        self.tell(&format!("the sheet is {:?}", self.options.sample_sheet));
        let options = options::command_line(&self.options, &self.genome, self.sandbox);
        let plan = pick(&mut self.rng, &["", "--split-size 3kB"]);
        let answer = self.command(&format!(
            "run variants {options} --allow-duplicates --deliver changes --since none {plan} {}",
            self.input()
        ));
        self.command(&format!("fetch {} --overwrite -o case/out", answer["job"]));
        let found = output::read("vcf", self.sandbox, "case/out", &self.genome.contigs).table;
        let expected = self.table_of_those_left(persons);
        assert_eq!(found.samples, expected.samples, "{}", self.story);
        assert_same_rows(&found, &expected, &self.story);
        let bytes = |field: &str| answer["report"][field].as_u64().unwrap();
        bytes("input_bytes") - bytes("reused_bytes")
    }

    fn table_of_those_left(&self, persons: &Persons) -> Table {
        let (contigs, options) = (&self.genome.contigs, &self.options);
        let mut files = self.files();
        let mut columns = BTreeSet::new();
        for (stripped, file) in files.iter_mut().zip(self.files()) {
            let is_left = |group: Option<&str>| {
                !persons.withdrawn.contains(&persons.of(&file, group, options))
            };
            stripped.reads.retain(|read| is_left(read.group.as_deref()));
            let counted = stripped.reads.iter();
            let counted = counted.filter(|read| rules::counts_on(read, contigs, options).is_some());
            let mut groups = BTreeSet::from_iter(counted.map(|read| read.group.as_deref()));
            groups.extend(file.groups.iter().map(|group| Some(&group.id[..])));
            groups.extend(file.groups.is_empty().then_some(None));
            groups.retain(|group| is_left(*group));
            columns.extend(groups.into_iter().map(|group| rules::sample_of(&file, group, options)));
        }
        let columns = Vec::from_iter(columns.iter().map(String::as_str));
        rules::count_only(&columns, contigs, &files, options)
    }
}
