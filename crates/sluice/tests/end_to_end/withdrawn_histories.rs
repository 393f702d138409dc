//! After a random history, nothing of a withdrawn person is left in any worker's folder. `SEEDS` says how many to try.

use crate::backup::wipe_and_restore;
use crate::kept::write_reads;
use crate::samples::columns;
use crate::sandbox::{Sandbox, VARIANTS, until};
use crate::store_homes::files_with;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use sluice_client::{Client, Contact};
use sluice_protocol::Location;
use std::collections::{BTreeMap, BTreeSet};

struct History {
    sandbox: Sandbox,
    rng: StdRng,
    /// The people in each file of the data set, besides one who always stays.
    files: BTreeMap<String, Vec<String>>,
    withdrawn: BTreeSet<String>,
    spared: BTreeSet<String>,
    last_place: u32,
}

impl History {
    fn new(seed: u64) -> History {
        let sandbox = crate::stand_ins::cluster(&["x"; 3]);
        sandbox.ok("data adopt reads reads a.sam");
        let (rng, (files, withdrawn, spared, last_place)) =
            (StdRng::seed_from_u64(seed), Default::default());
        History { sandbox, rng, files, withdrawn, spared, last_place }
    }

    /// Each read has its person's name in a tag, so a search for that finds her reads too.
    fn put(&mut self, file: String, people: Vec<String>) {
        let groups = people.iter().zip(0..).map(|(name, id)| format!("@RG\tID:{id}\tSM:{name}\n"));
        let tags = people.iter().zip(0..).map(|(name, id)| format!("\tRG:Z:{id}\tCO:Z:{name}"));
        let tags = Vec::from_iter(tags);
        self.last_place += 10;
        let reads = (self.last_place..).zip(&tags).map(|(place, tags)| (place, "G", &tags[..]));
        write_reads(&self.sandbox, &file, &String::from_iter(groups), &Vec::from_iter(reads));
        self.sandbox.shell(&match self.rng.random() {
            true => format!("sluice data add reads --replace {file}"),
            false => format!(
                "cp {file} root-1/reads && cp {file} root-2/reads && \
                 sluice data add reads --replace --adopt reads {file}"
            ),
        });
        self.files.insert(file, people);
    }

    fn present(&self) -> BTreeSet<String> {
        self.files
            .values()
            .flatten()
            .filter(|name| !self.withdrawn.contains(*name))
            .cloned()
            .collect()
    }

    /// An upload that she shares stays whole.
    fn traces_of(&self, name: &str) -> String {
        let content = |path: &str| {
            String::from_utf8_lossy(&std::fs::read(self.sandbox.path(path)).unwrap_or_default())
                .into_owned()
        };
        let is_shared = |path| self.files.keys().any(|file| content(path).contains(&content(file)));
        let found = files_with(&self.sandbox, "?", name);
        Vec::from_iter(found.lines().filter(|path| !is_shared(path))).join(" ")
    }

    fn night(&self, options: &str) {
        let night = self.sandbox.ok(&format!("run {VARIANTS} {options} data:reads"));
        let expected = Vec::from_iter(self.present().into_iter().chain(["a".into()]));
        assert_eq!(columns(&self.sandbox, &night), expected.join(" "));
    }

    fn withdraw(&mut self, name: String) {
        self.sandbox.ok(&format!("data withdraw reads {name} --outputs"));
        self.withdrawn.insert(name);
        self.files.retain(|_, people| people.iter().any(|name| !self.withdrawn.contains(name)));
    }

    fn step(&mut self, number: u32) {
        let file = self.files.keys().choose(&mut self.rng).cloned();
        let person = self.present().into_iter().choose(&mut self.rng);
        let choice = (self.rng.random_range(0..14), file.zip(person));
        println!("step {number}: {choice:?}");
        match choice {
            (0..3, _) | (_, None) => {
                let people =
                    (0..self.rng.random_range(1..=3)).map(|nth| format!("Person{number}x{nth}"));
                self.put(format!("f{number}.sam"), people.collect())
            }
            (3..6, _) => self.night("--deliver changes --since none"),
            (6, _) => self.night("--min-mapq 5"),
            (7, _) => _ = self.sandbox.ok(&format!("run {VARIANTS} --pooled data:reads")),
            (8, Some((file, _))) => self.put(file.clone(), self.files[&file].clone()),
            (9, Some((file, _))) => {
                self.sandbox.shell(&format!("rm -f root-1/reads/{file}"));
                self.night("--reuse none")
            }
            (10, _) => {
                self.sandbox.ok("admin keep-outputs 1s");
                until("all expire", || self.sandbox.ok("data ls")["datasets"][1].is_null());
                self.sandbox.ok("admin keep-outputs 1h");
            }
            (11, Some((_, person))) => {
                let backup = format!("backup{number}");
                self.sandbox.ok(&format!("admin backup {backup}"));
                self.withdraw(person.clone());
                wipe_and_restore(&self.sandbox, &backup);
                self.spared = self.withdrawn.clone();
                self.withdraw(person)
            }
            (_, Some((_, person))) => self.withdraw(person),
        }
    }
}

#[test]
fn nothing_of_a_withdrawn_person_is_left_on_any_worker() {
    let number = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    for seed in (number("FIRST_SEED", 0)..).take(number("SEEDS", 2) as usize) {
        let mut history = History::new(seed);
        (0..20).for_each(|number| history.step(number));
        history.present().into_iter().step_by(2).for_each(|name| history.withdraw(name));
        // A restore spares what was yet to be erased, until the withdrawal is repeated.
        history.spared.clone().into_iter().for_each(|name| history.withdraw(name));
        for name in &history.withdrawn {
            let (mut last, began) = (String::new(), std::time::Instant::now());
            until(&format!("{name} is erased with seed {seed}"), || {
                let found = history.traces_of(name);
                if found != last {
                    println!("{name} is in {found}");
                }
                // What a lost history has made is set aside. A purge must not hide what the trash has.
                let is_aside = || {
                    history.sandbox.nodes().workers.iter().any(|worker| worker.set_aside_blobs > 0)
                };
                if !found.is_empty()
                    && !found.contains("trash")
                    && began.elapsed().as_secs() > 15
                    && is_aside()
                {
                    history.sandbox.ok("admin purge");
                }
                last = found;
                last.is_empty()
            });
        }
        history.night("");
    }
}

#[test]
fn a_withdrawal_erases_the_expired_outputs_that_have_her_and_no_others() {
    let mut history = History::new(0);
    history.put("pair.sam".into(), vec!["Wanda".into(), "Clementine".into()]);
    for options in ["", "--samples Wanda", "--samples Clementine"] {
        history
            .sandbox
            .ok(&format!("run {VARIANTS} --reuse none --reducers 1 {options} data:reads"));
    }
    let in_trash = |history: &History| {
        let parts = files_with(&history.sandbox, "?/trash", "SluiceV1");
        let blobs = parts.lines().filter_map(|path| path.rsplit('/').next()?.split('-').next());
        BTreeSet::from_iter(blobs.map(String::from))
    };
    history.sandbox.ok("admin keep-outputs 1s");
    until("all have expired", || in_trash(&history).len() == 3);
    let last = in_trash(&history).pop_last();
    history.withdraw("Wanda".into());
    until("two are erased", || in_trash(&history).len() < 2);
    until("she is erased", || history.traces_of("Wanda").is_empty());
    assert_eq!(in_trash(&history).pop_last(), last);
}

/// The parts of outputs in this folder of any worker.
fn parts_in(sandbox: &Sandbox, folder: &str) -> BTreeSet<String> {
    let parts = files_with(sandbox, &format!("?/{folder}"), "SluiceV1");
    let blobs = parts.lines().filter_map(|path| path.rsplit('/').next()?.split('-').next());
    blobs.map(String::from).collect()
}

/// Runs a job without a store, and returns its one part.
fn part_of_a_job(sandbox: &Sandbox, options: &str) -> String {
    let plan = "--reuse none --reducers 1 --copies 3";
    let job = sandbox.ok(&format!("run {VARIANTS} {plan} {options} data:reads"))["job"].take();
    let contact = Contact::parse(sandbox.path("cluster").to_str().unwrap()).unwrap();
    let listing = async { Client::new(&contact).unwrap().dataset(&format!("job-{job}")).await };
    let (output, _) = tokio::runtime::Runtime::new().unwrap().block_on(listing).unwrap();
    let Location::Blocks(blocks) = &output.files[0].location else { panic!("{output:?}") };
    blocks[0].blob.0.to_string()
}

fn with_a_pair() -> Sandbox {
    let mut history = History::new(0);
    history.sandbox.ok("admin store-room 0");
    history.put("pair.sam".into(), vec!["Wanda".into(), "Clementine".into()]);
    history.sandbox
}

fn expire(sandbox: &Sandbox) {
    sandbox.ok("admin keep-outputs 1s");
    until("all have expired", || parts_in(sandbox, "blobs").is_empty());
}

#[test]
fn a_withdrawal_erases_the_expired_outputs_that_have_pooled_or_renamed_her() {
    let sandbox = with_a_pair();
    sandbox.ok("data drop reads a.sam");
    sandbox.write("sheet", "sample,read_group\nAnn,0\nClementine,1\n");
    let hers = ["--pooled", "--sample-sheet sheet"].map(|how| part_of_a_job(&sandbox, how));
    let subset = part_of_a_job(&sandbox, "--sample-sheet sheet --samples Clementine");
    part_of_a_job(&sandbox, "");
    sandbox.ok("data withdraw reads Wanda --names-of 4");
    let later = part_of_a_job(&sandbox, "--pooled");
    expire(&sandbox);
    assert!(hers.iter().all(|part| parts_in(&sandbox, "trash").contains(part)));
    sandbox.ok("data withdraw reads Wanda --outputs");
    until("hers are erased", || {
        !parts_in(&sandbox, "trash").iter().any(|part| hers.contains(part))
    });
    assert!(parts_in(&sandbox, "trash").is_superset(&BTreeSet::from([subset, later])));
}

#[test]
fn a_withdrawal_spares_an_expired_output_that_has_pooled_her_file_in_her_absence() {
    let mut history = History::new(0);
    history.sandbox.ok("admin store-room 0");
    history.put("own.sam".into(), vec!["Wanda".into()]);
    history.sandbox.ok("data withdraw reads Wanda");
    history.put("pair.sam".into(), vec!["Wanda".into(), "Clementine".into()]);
    let sandbox = history.sandbox;
    let without = part_of_a_job(&sandbox, "--pooled");
    sandbox.ok("data readmit reads Wanda");
    let with = part_of_a_job(&sandbox, "--pooled");
    expire(&sandbox);
    sandbox.ok("data withdraw reads Wanda --outputs");
    until("hers is erased", || !parts_in(&sandbox, "trash").contains(&with));
    assert!(parts_in(&sandbox, "trash").contains(&without));
}

#[test]
fn a_withdrawal_erases_an_expired_output_that_has_no_record_of_its_files() {
    let sandbox = with_a_pair();
    let [unrecorded, plain] = ["--count-mates-once", ""].map(|how| part_of_a_job(&sandbox, how));
    expire(&sandbox);
    let done = sandbox.ok("data withdraw reads Wanda --outputs");
    for job in [1, 2] {
        let listed = &done["outputs"][job - 1];
        assert!(listed["job"] == job && listed["expired"] == true && listed["removed"] == true);
    }
    until("both are erased", || {
        let trashed = parts_in(&sandbox, "trash");
        !trashed.contains(&plain) && !trashed.contains(&unrecorded)
    });
}
