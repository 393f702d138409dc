//! Samples are withdrawn and readmitted, their files are added again, and jobs count subsets, with and
//! without a store. Each table is that of the reads which are left, and each withdrawal finds its outputs.

use super::{Place, Study, paths};
use crate::cohort::{SAMPLES, pick};
use crate::rules::{self, Options, SheetLine};
use crate::sandbox::Sandbox;
use crate::{Tally, assert_same_rows, explore, options, output};
use rand::Rng;
use rand::seq::IteratorRandom;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

#[test]
fn withdrawals_and_subsets_give_the_table_of_the_reads_that_are_left() {
    let tally = explore(8, 2, check_samples);
    if tally.of("cases") >= 8 {
        for what in [
            "dropped files",
            "marked files",
            "holders",
            "subsets on a store",
            "other subsets",
            "nights without somebody",
        ] {
            assert!(tally.of(what) > tally.of("cases") / 4, "too few {what}");
        }
    }
}

#[derive(Default)]
struct Consents {
    withdrawn: BTreeSet<String>,
    /// Whose reads each kept output has.
    outputs: BTreeMap<u64, BTreeSet<String>>,
}

fn check_samples(sandbox: &Sandbox, seed: u64, tally: &Tally) {
    let places: [&[Place]; 2] = [&[Place::Uploaded], &[Place::Adopted]];
    let (mut study, consents) =
        (Study::begin_in(&places, sandbox, seed, tally), &mut Consents::default());
    let has_sheet = study.rng.random_bool(0.3) || !study.options.sample_sheet.is_empty();
    for _ in 0..10 {
        study.count_some(consents, has_sheet);
        match study.rng.random_range(0..8) {
            0..3 => study.withdraw_somebody(consents),
            3 | 4 => study.add_a_file(),
            5 | 6 => study.add_all_again(),
            _ => {
                if let Some(sample) = consents.withdrawn.pop_first() {
                    study.command(&format!("data readmit {} '{sample}'", study.dataset));
                    study.add_all_again();
                }
            }
        }
    }
    consents.outputs.keys().for_each(|job| drop(sandbox.ok(&format!("data rm job-{job}"))));
    sandbox.ok(&format!("data rm {}", study.dataset));
}

/// A withdrawal leaves the study's members as they are, since the model goes by reads.
impl Study<'_> {
    pub(super) fn command(&mut self, command: &str) -> Value {
        let answer = self.sandbox.start(command).ends();
        self.tell(&format!("sluice {command}"));
        assert!(answer["error"].is_null(), "{}: {answer}", self.story);
        answer
    }

    fn add_all_again(&mut self) {
        self.members.clone().into_iter().for_each(|(name, member)| self.join(name, member));
    }

    fn people(&self, consents: &Consents) -> BTreeSet<String> {
        let options = Options { pooled: false, ..self.options.clone() };
        let all = rules::count(&self.genome.contigs, &self.files(), &options).0.samples;
        all.into_iter().filter(|sample| !consents.withdrawn.contains(sample)).collect()
    }

    /// Gives each new file a line, and perhaps one of its groups another.
    fn extend_the_sheet(&mut self) {
        for file in self.files() {
            let (sheet, name) = (&mut self.options.sample_sheet, Some(file.name));
            if sheet.iter().all(|line| line.file != name) {
                let group =
                    file.groups.iter().choose(&mut self.rng).filter(|_| file.groups.len() > 1);
                for read_group in BTreeSet::from([None, group.map(|group| group.id.clone())]) {
                    sheet.push(SheetLine {
                        sample: pick(&mut self.rng, &SAMPLES).into(),
                        file: name.clone(),
                        read_group,
                    });
                }
            }
        }
    }

    /// A line for a group in any file may be refused once some file has joined. Each file that lists the group
    /// then gets that line for itself, so that nobody's reads change hands.
    fn settle_the_sheet(&mut self) {
        let (files, mut accepted) = (self.files(), self.options.clone());
        if !rules::remove_refused(&self.genome.contigs, &files, &mut accepted) {
            return;
        }
        let sheet = &mut accepted.sample_sheet;
        for line in self.options.sample_sheet.iter().filter(|line| line.file.is_none()) {
            for file in &files {
                let own = SheetLine { file: Some(file.name.clone()), ..line.clone() };
                let is_listed =
                    file.groups.iter().any(|group| Some(&group.id) == own.read_group.as_ref());
                let overrules = |other: &SheetLine| {
                    other.file == own.file && other.read_group == own.read_group
                };
                if is_listed && !sheet.iter().any(overrules) {
                    sheet.push(own);
                }
            }
        }
        self.options = accepted;
    }

    fn count_some(&mut self, consents: &mut Consents, has_sheet: bool) {
        if has_sheet {
            self.extend_the_sheet();
            self.settle_the_sheet();
        }
        let (mut people, is_subset) = (self.people(consents), self.rng.random_bool(0.4));
        self.options.pooled = !has_sheet && !is_subset && self.rng.random_bool(0.2);
        let mut command = options::command_line(&self.options, &self.genome, self.sandbox);
        let mut plans = vec!["", "", "--stages 1 --split-size 3kB", "--stages 2"];
        if is_subset {
            let count = self.rng.random_range(1..=3);
            people = people.into_iter().choose_multiple(&mut self.rng, count).into_iter().collect();
            command.extend(people.iter().map(|sample| format!(" --samples '{sample}'")));
        } else {
            plans.extend(["--deliver changes --since none"; 4]);
        }
        let command = format!("run variants {command} --allow-duplicates");
        let plan = pick(&mut self.rng, &plans);
        let answer = self.command(&format!("{command} {plan} {}", self.input()));
        let job = answer["job"].as_u64().unwrap();
        let expected = rules::count_without(
            |sample| !people.contains(sample) && sample != "pooled",
            &self.genome.contigs,
            &self.files(),
            &self.options,
        );
        let on_one_machine =
            format!("{command} --cluster= --threads 2 {}", paths(self.members.keys()));
        for command in
            [format!("fetch {job}")].into_iter().chain(is_subset.then_some(on_one_machine))
        {
            self.command(&format!("{command} --overwrite -o case/out"));
            let found = output::read("vcf", self.sandbox, "case/out", &self.genome.contigs).table;
            assert_eq!(found.samples, expected.samples, "{}", self.story);
            assert_same_rows(&found, &expected, &self.story);
        }
        self.tally.add(
            if answer["is_version"] == true { "subsets on a store" } else { "other subsets" },
            is_subset,
        );
        self.tally.add("nights without somebody", !is_subset && !consents.withdrawn.is_empty());
        consents.outputs.insert(job, people);
    }

    fn withdraw_somebody(&mut self, consents: &mut Consents) {
        let (people, dataset) = (self.people(consents), self.dataset.clone());
        let census = self.command(&format!("data ls {dataset} --samples"));
        let listed = census["samples"].as_array().unwrap().iter();
        let listed =
            Vec::from_iter(listed.filter(|row| people.contains(row["sample"].as_str().unwrap())));
        if listed.iter().filter(|row| !row["files"][0].is_null()).count() < 2 {
            return;
        }
        let row = pick(&mut self.rng, &listed);
        let her = row["sample"].as_str().unwrap();
        let holding = consents.outputs.iter().filter(|(_, people)| people.contains(her));
        let holders = BTreeSet::from_iter(holding.map(|(job, _)| *job));
        assert_eq!(row["outputs"], serde_json::json!(holders), "{}: {her}", self.story);
        let flag = pick(&mut self.rng, &["", "--outputs"]);
        let command = format!("data withdraw {dataset} '{her}' {flag}");
        let mut answer = self.sandbox.start(&command).ends();
        self.tell(&format!("sluice {command}"));
        // The sheets join files at random.
        if answer["error"].as_str().is_some_and(|error| error.contains("has joined as")) {
            assert!(!self.options.sample_sheet.is_empty(), "{}: {answer}", self.story);
            answer = self.command(&format!("{command} --confirm"));
        }
        if let Some(error) = answer["error"].as_str() {
            let has_cause = !self.options.sample_sheet.is_empty();
            let is_due = has_cause && !census["unknown_files"][0].is_null();
            assert!(is_due && error.contains("whose reads are in"), "{}: {error}", self.story);
            return;
        }
        let found = answer["outputs"].as_array().unwrap().iter();
        let found =
            BTreeMap::from_iter(found.map(|output| (output["job"].as_u64().unwrap(), output)));
        let certain =
            BTreeSet::from_iter(found.keys().copied().filter(|job| found[job]["doubt"].is_null()));
        let is_right = certain == holders
            && found.iter().all(|(job, output)| {
                output["removed"] == (!flag.is_empty() && certain.contains(job))
            });
        assert!(is_right, "{}: {answer}, but she is in {holders:?}", self.story);
        self.tally.add("holders", certain.len() as u64);
        self.tally.add("dropped files", !answer["dropped_files"][0].is_null());
        self.tally.add("marked files", !answer["kept_files"][0].is_null());
        consents.outputs.retain(|job, _| flag.is_empty() || !certain.contains(job));
        consents.withdrawn.insert(her.into());
    }
}
