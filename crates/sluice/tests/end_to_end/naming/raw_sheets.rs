//! Random histories with sheets as people write them. A cluster and a folder give equal columns, or both refuse.
//!
//! A line has a part of a path or none, a file may have lines for only some of its read groups, and some reads have no group.

use super::{CLUSTER, NIGHT, write_lanes, write_sheet};
use crate::folders::carriers;
use crate::sandbox::Sandbox;
use rand::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

const HISTORIES: u64 = 12;
const STEPS: usize = 10;
const SAMPLES: [&str; 6] = ["Ann", "Bob", "Cat", "Dan", "LAB1", "S1"];

type Lanes = &'static [(&'static str, &'static str, usize)];

const FILES: [(&str, Lanes); 8] = [
    ("run1/S1.sam", &[("1", "LAB1", 100)]),
    ("run2/S1.sam", &[("1", "LAB2", 200)]),
    ("run1/pair.sam", &[("2", "LAB1", 300), ("3", "Bob", 400)]),
    ("run2/Dan.sam", &[("4", "Cat", 500), ("5", "Dan", 600), ("", "", 700)]),
    ("run1/bare.sam", &[("", "", 800)]),
    ("run2/Ann.sam", &[("", "", 900)]),
    ("run3/top-up.sam", &[("6", "LAB1", 1000), ("", "", 1100)]),
    ("run3/twice.sam", &[("7", "LAB2", 1200), ("8", "LAB2", 1300)]),
];

/// Some lines for one file.
fn lines_for(random: &mut StdRng, name: &str, lanes: Lanes) -> String {
    let short = name.rsplit('/').next().unwrap();
    let path = *[name, short].choose(random).unwrap();
    let mut lines = Vec::new();
    for (id, ..) in lanes.iter().filter(|(id, ..)| !id.is_empty()) {
        let sample = SAMPLES.choose(random).unwrap();
        match random.random_range(0..5) {
            0 | 1 => lines.push(format!("{sample},{path},{id}")),
            2 => lines.push(format!("{sample},,{id}")),
            _ => {}
        }
    }
    if lines.is_empty() || random.random_bool(0.3) {
        lines.push(format!("{},{path},", SAMPLES.choose(random).unwrap()));
    }
    lines.join(" ")
}

struct History<'a> {
    sandbox: &'a Sandbox,
    /// That of its data set, and of the folder with its files. Its cohort has it too, with a suffix.
    name: String,
    lines: BTreeMap<&'static str, String>,
    withdrawn: BTreeSet<&'static str>,
    told: Vec<String>,
}

impl History<'_> {
    /// Returns why the command has failed.
    fn run(&mut self, command: &str) -> Option<String> {
        let said = self.sandbox.shell(&format!("sluice {command} 2>&1 || echo refused"));
        let summary = said.lines().filter(|line| !line.starts_with(' '));
        self.told.push(format!("{command}: {}", Vec::from_iter(summary).join(" | ")));
        said.ends_with("refused\n").then_some(said)
    }

    fn write_sheet(&mut self) {
        let lines = Vec::from_iter(self.lines.values().map(String::as_str)).join(" ");
        write_sheet(self.sandbox, &lines);
        self.told.push(lines);
    }

    /// Says whether both have accepted it.
    fn on_both(&mut self, on_cluster: &str, in_folder: &str) -> bool {
        let refusals = [self.run(on_cluster), self.run(in_folder)];
        assert_eq!(refusals[0].is_some(), refusals[1].is_some(), "{}", self.told.join("\n"));
        refusals[0].is_none()
    }

    /// Counts the files that there are, and says whether that was accepted.
    fn night(&mut self) -> bool {
        let name = self.name.clone();
        self.write_sheet();
        let night = format!("{NIGHT} --sample-sheet sheet --allow-unused-lines data:{name}");
        let add = format!("cohort add {name}-study {name} --recursive --sample-sheet sheet");
        if !self.on_both(&night, &add) {
            return false;
        }
        // A folder takes at once what a sheet gives to a withdrawn sample, and a cluster when the withdrawal is repeated.
        for sample in &self.withdrawn {
            self.sandbox.ok(&format!("data withdraw {name} {sample} --confirm"));
        }
        // A relabel that divides one sum needs the file once more.
        if self.run(&format!("cohort update {name}-study")).is_some() {
            self.sandbox.ok(&add);
            self.sandbox.ok(&format!("cohort update {name}-study"));
        }
        let [cluster, folder] = [format!("data:{name}"), format!("{name}-study")]
            .map(|source| carriers(self.sandbox, &source));
        assert_eq!(cluster, folder, "{}", self.told.join("\n"));
        true
    }

    fn add(&mut self, random: &mut StdRng, file: &'static str, lanes: Lanes) -> bool {
        let name = self.name.clone();
        write_lanes(self.sandbox, &format!("{name}/{file}"), lanes);
        self.sandbox.shell(&format!("sluice data add {name} --adopt $PWD/{name} --shared"));
        for _ in 0..3 {
            self.lines.insert(file, lines_for(random, file, lanes));
            if self.night() {
                return true;
            }
        }
        false
    }

    fn relabel(&mut self, random: &mut StdRng, file: &'static str, lanes: Lanes) -> bool {
        let name = self.name.clone();
        let before = self.lines.insert(file, lines_for(random, file, lanes));
        self.write_sheet();
        let is_accepted = self.on_both(
            &format!("data relabel {name} --sample-sheet sheet"),
            &format!("cohort relabel {name}-study --sample-sheet sheet"),
        );
        self.lines.extend(before.filter(|_| !is_accepted).map(|before| (file, before)));
        is_accepted
    }

    fn withdraw(&mut self, sample: &'static str) -> bool {
        let name = self.name.clone();
        let is_accepted = self.on_both(
            &format!("data withdraw {name} {sample} --confirm"),
            &format!("cohort withdraw {name}-study {sample} --confirm"),
        );
        self.withdrawn.extend(is_accepted.then_some(sample));
        is_accepted
    }
}

/// Returns the kinds of step that were accepted, and those that were refused.
fn play(seed: u64) -> BTreeSet<(&'static str, bool)> {
    let sandbox = &Sandbox::with_cluster(CLUSTER);
    let random = &mut StdRng::seed_from_u64(seed);
    let name = format!("h{seed}");
    write_lanes(sandbox, &format!("{name}/zoe.sam"), &[("0", "Zoe", 50)]);
    sandbox.shell(&format!("sluice data adopt {name} $PWD/{name} --shared"));
    sandbox.ok(&format!("cohort init {name}-study --reference reference.fa"));
    let lines = [("zoe.sam", "Zoe,zoe.sam,".into())].into();
    let mut history = History {
        sandbox,
        name,
        lines,
        withdrawn: BTreeSet::new(),
        told: vec![format!("seed {seed}")],
    };
    assert!(history.night());
    let mut outcomes = BTreeSet::new();
    for _ in 0..STEPS {
        let &(file, lanes) = FILES.choose(random).unwrap();
        let (step, is_accepted) = match history.lines.contains_key(file) {
            false => ("add", history.add(random, file, lanes)),
            true if random.random_bool(0.5) => ("relabel", history.relabel(random, file, lanes)),
            true => ("withdraw", history.withdraw(SAMPLES.choose(random).unwrap())),
        };
        outcomes.insert((step, is_accepted));
        // The data set keeps a file that no night takes, and the folder does not.
        if step == "add" && !is_accepted || step != "add" && !history.night() {
            break;
        }
    }
    outcomes
}

#[test]
fn a_cluster_and_a_folder_give_equal_columns_or_both_refuse() {
    let number = |name| std::env::var(name).ok().map(|value| value.parse::<u64>().unwrap());
    let first = number("SLUICE_FIRST_SHEET_SEED").unwrap_or(0);
    let count = number("SLUICE_SHEET_HISTORIES").unwrap_or(HISTORIES);
    let outcomes = BTreeSet::from_iter((first..first + count).flat_map(play));
    for step in ["add", "relabel", "withdraw"] {
        assert!(count < HISTORIES || outcomes.contains(&(step, true)), "no {step} was accepted");
    }
}
