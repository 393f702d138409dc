//! A cohort store keeps each person's pileups apart. So it can pool them, rename them and take anybody out, and
//! never needs a file again.

use crate::awkward::Awkward;
use crate::bench::{Bench, assert_same_lines, bench};
use crate::store::{Cohort, count_plainly, lane, text};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use sluice_mapreduce::cohort::{LocalVersion, Members};
use sluice_mapreduce::{FilePart, FileRule, Job, LabelRules, Whose, name_hash};
use sluice_protocol::{Baseline, JobId, PersonId, Review};
use std::collections::{BTreeMap, BTreeSet};

const PERSONS: [&str; 5] = ["ann", "anna", "bea", "cleo", "dora"];

/// The person of each read group of a file, by its header.
fn persons_in(sam: &str) -> BTreeMap<&str, &str> {
    let groups = sam.lines().filter_map(|line| line.strip_prefix("@RG\tID:"));
    groups.map(|group| (&group[..1], group.split_once("SM:").unwrap().1)).collect()
}

/// A file of up to three persons, with reads that have no group.
fn shared_file(awkward: &mut Awkward, rng: &mut StdRng) -> String {
    let [first, second, third] = [(); 3].map(|()| format!("SM:{}", PERSONS.choose(rng).unwrap()));
    let sam = awkward.sam(rng.random_range(100..400));
    let sam = sam.replace("SM:Zoë", &first).replace("SM:ann b", &second);
    sam.replace("ID:d\n", &format!("ID:d\t{third}\n"))
}

/// The same file as if these persons had never been in it.
fn without(sam: &str, withdrawn: &BTreeSet<&str>) -> String {
    let persons = persons_in(sam);
    let stays = |line: &&str| {
        let group = match line.strip_prefix("@RG\tID:") {
            Some(group) => &group[..1],
            None => line.trim_end().rsplit_once("\tRG:Z:").unwrap_or_default().1,
        };
        persons.get(group).is_none_or(|person| !withdrawn.contains(person))
    };
    sam.split_inclusive('\n').filter(stays).collect()
}

fn rules(files: &BTreeMap<String, String>, withdrawn: &BTreeSet<&str>) -> LabelRules {
    let lane = |(group, person): (&str, &str)| {
        let whose = match withdrawn.contains(person) {
            true => Whose::Withheld,
            false => Whose::Person(PersonId(name_hash(person))),
        };
        (FilePart::group(group.as_bytes()), whose)
    };
    let rule = |(name, sam): (&String, &String)| {
        (name_hash(name), FileRule(persons_in(sam).into_iter().map(lane).collect()))
    };
    let withdrawn = withdrawn.iter().map(|person| name_hash(person)).collect();
    LabelRules { files: files.iter().map(rule).collect(), withdrawn, ..LabelRules::default() }
}

/// Writes a sheet that gives each person who is left one of a few columns, and returns its option.
fn random_sheet(bench: &Bench, files: &BTreeMap<String, String>, rng: &mut StdRng) -> &'static str {
    let mut column = || *["x", "xx", "y", "zed"].choose(rng).unwrap();
    let columns = BTreeMap::from(PERSONS.map(|person| (person, column())));
    let mut sheet = String::from("sample,file,read_group\n");
    for (name, sam) in files {
        sheet += &format!("{},{name},\n", column());
        for (group, person) in persons_in(sam) {
            sheet += &format!("{},{name},{group}\n", columns[person]);
        }
    }
    bench.write("sheet.csv", sheet);
    "--sample-sheet @sheet.csv"
}

impl Cohort {
    fn copy(&mut self, job: &dyn Job, name: &str) {
        let file = (name, self.files[name].as_bytes());
        let copy = self.store.copy(job, &self.members[name], file).unwrap();
        self.members.insert(name.into(), copy);
    }

    /// A night that may copy members, but reads no file.
    fn night_without_files(&mut self, job: &dyn Job, last: Option<&LocalVersion>) -> LocalVersion {
        if let Err(review) = self.store.version(job, self.present(), None, None).unwrap() {
            let Review::Relabelled { unfit, renamed } = review else { panic!("{review:?}") };
            assert_eq!(unfit, Members::default());
            for (name, member) in self.members.clone() {
                if renamed.intersects(&member) {
                    self.copy(job, &name);
                }
            }
        }
        self.night(job, [last; 2])
    }

    /// The lines of the changes that there would be since a version if all files were read again.
    fn changes_after_a_recount(&mut self, job: &dyn Job, version: &LocalVersion) -> Vec<String> {
        let files = self.files.iter().map(|(name, sam)| (&name[..], sam.clone().into_bytes()));
        let files = Vec::from_iter(files);
        let files = Vec::from_iter(files.iter().map(|(name, sam)| (*name, sam)));
        let members = self.store.append(job, &files).unwrap();
        let since = Baseline::Version(JobId(7), version.members.clone(), None);
        let recount = self.store.version(job, members, None, Some(since)).unwrap().unwrap();
        text("changes", &self.store.parts(&recount)).lines().skip(2).map(String::from).collect()
    }
}

#[test]
fn pooled_renamed_and_joined_columns_outlast_withdrawals_without_their_files() {
    let bench = bench!();
    for seed in 0..12 {
        let mut awkward = Awkward::new(&bench, seed);
        let rng = &mut StdRng::seed_from_u64(seed);
        let is_pooled = seed % 3 == 0;
        let pooling = if is_pooled { "--pooled" } else { "" };
        let common = format!("--min-alt-reads 2 --genotypes --allow-duplicates {pooling}");
        let files = (0..3).map(|file| (format!("file{file}.sam"), shared_file(&mut awkward, rng)));
        let files = BTreeMap::from_iter(files);
        let mut left = files.clone();
        let mut withdrawn = BTreeSet::new();
        let mut cohort = Cohort::new(&bench, &*bench.job(&common).unwrap());
        let mut last = None;
        for night in 0..4 {
            println!("night {night} of seed {seed}");
            let has_sheet = !is_pooled && rng.random_bool(0.7);
            let sheet = if has_sheet { random_sheet(&bench, &left, rng) } else { "" };
            let options = format!("{common} {sheet}");
            let job = &*bench.job_on_store(&options, &rules(&files, &withdrawn));
            if night == 0 {
                files.iter().for_each(|(name, sam)| cohort.put(job, name, sam.clone()));
            }
            let version = cohort.night_without_files(job, last.as_ref());
            assert_same_lines(
                text("vcf", &cohort.store.parts(&version)).lines(),
                text("vcf", &count_plainly(&bench, &options, &left)).lines(),
            );
            assert_eq!(cohort.changes_after_a_recount(job, &version), Vec::<String>::new());
            last = Some(version);

            withdrawn.insert(*PERSONS.choose(rng).unwrap());
            let job = &*bench.job_on_store(&options, &rules(&files, &withdrawn));
            for (name, sam) in &files {
                if left.insert(name.clone(), without(sam, &withdrawn)).as_ref() != left.get(name) {
                    cohort.copy(job, name);
                }
            }
        }
    }
}

#[test]
fn a_sheet_that_divides_a_unit_needs_its_file() {
    let bench = bench!();
    let sam = lane("ann", &["0 one 1 4M AGGT *"]).replace("@RG", "@RG\tID:b\tSM:ann\n@RG");
    let job = &*bench.job_on_store("", &LabelRules::default());
    let mut cohort = Cohort::new(&bench, job);
    cohort.put(job, "both.sam", sam);
    bench.write("sheet.csv", "sample,read_group\nann,a\nbea,b\n");
    let job = &*bench.job_on_store("--sample-sheet @sheet.csv", &LabelRules::default());
    let review = cohort.store.version(job, cohort.present(), None, None).unwrap().err();
    let expected = Review::Relabelled { unfit: cohort.present(), renamed: Members::default() };
    assert_eq!(review, Some(expected));

    // A job that keeps the two together still wants them apart, once they are different persons'.
    let persons = [(b"a", 1), (b"b", 2)]
        .map(|(group, person)| (FilePart::group(group), Whose::Person(PersonId(person))));
    let files = [(name_hash("both.sam"), FileRule(persons.into()))].into();
    let job = &*bench.job_on_store("", &LabelRules { files, ..LabelRules::default() });
    let review = cohort.store.version(job, cohort.present(), None, None).unwrap().err();
    assert_eq!(review, Some(Review::Doubtful(cohort.present())));
    cohort.put(job, "both.sam", cohort.files["both.sam"].clone());
    cohort.night(job, [None; 2]);
}

#[test]
fn a_renamed_member_is_doubted_only_beside_a_file_that_may_have_its_reads() {
    let bench = bench!();
    let reads = ["0 one 1 4M AGGT *", "0 one 5 4M ACGT *"];
    let by_header = &*bench.job_on_store("", &LabelRules::default());
    bench.write("sheet.csv", "sample,file\nbea,old.sam\nbea,new.sam\n");
    let by_sheet = &*bench.job_on_store("--sample-sheet @sheet.csv", &LabelRules::default());
    let copy = lane("bea", &reads);
    for (new, is_doubted) in [(copy.replace("\nr\t", "\nq\t"), false), (copy, true)] {
        let mut cohort = Cohort::new(&bench, by_header);
        cohort.put(by_header, "old.sam", lane("ann", &reads));
        cohort.copy(by_sheet, "old.sam");
        cohort.put(by_sheet, "new.sam", new);
        let review = cohort.store.version(by_sheet, cohort.present(), None, None).unwrap().err();
        assert_eq!(review, is_doubted.then(|| Review::Doubtful(cohort.members["old.sam"].clone())));
    }
}
