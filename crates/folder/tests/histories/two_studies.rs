//! Two studies that number their samples alike, and may share a control. Their data sets are exported to any folder and
//! imported from any, so many URLs are wrong. Folders are moved and copied.
//!
//! The judge knows nothing of links or of proofs. It compares the listings before and after a command with what users have
//! asked for, and when.

use crate::catalog::{Catalog, Linked};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use sluice_folder::{Addition, Cohort, DataSet, Source, Workplace};
use sluice_mapreduce::Registry;
use sluice_model::Search;
use sluice_protocol::{Consent, Relabel, Sheet, Stamp, WhichStore, Withdraw};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

const STEPS: usize = 30;
const FILES_OF_A_STUDY: usize = 4;
const CONTROL: Reads = 2 * FILES_OF_A_STUDY;

/// One file, which is all of one person's reads. Its length tells which it is.
type Reads = usize;
const LEAST_BYTES: usize = 1000;

/// The sample of each file that is listed.
type Listing = BTreeMap<Reads, String>;

fn sample_of(reads: Reads) -> String {
    if reads == CONTROL { "control".into() } else { format!("S{}", reads % FILES_OF_A_STUDY) }
}

/// The steps in which the last of each request was made of one side, or has been seen to reach it.
#[derive(Clone, Default)]
struct Requests {
    withdrawn: BTreeMap<Reads, usize>,
    readmitted: BTreeMap<Reads, usize>,
    relabelled: BTreeMap<Reads, usize>,
    dropped: BTreeSet<Reads>,
    /// The files that each withdrawn name had.
    taken: BTreeMap<String, BTreeSet<Reads>>,
}

struct Folder {
    url: String,
    study: usize,
    requests: Requests,
}

#[derive(Clone, Copy, Debug)]
enum Side {
    DataSet(usize),
    Folder(usize),
}

struct World {
    home: tempfile::TempDir,
    dice: StdRng,
    has_equal_file_names: bool,
    data_sets: [(Catalog, Requests); 2],
    folders: Vec<Folder>,
    /// Whether nobody has been readmitted or relabelled, and the studies have not been joined.
    is_plain: bool,
    now: usize,
    story: Vec<String>,
    marks: BTreeSet<&'static str>,
}

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name())),
            false => _ = fs::copy(entry.path(), to.join(entry.file_name())).unwrap(),
        }
    }
}

fn registry() -> Registry {
    Registry::default().with::<sluice_variants::Variants>()
}

impl World {
    fn new(seed: u64) -> World {
        let home = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let reference = home.path().join("reference.fa");
        fs::write(&reference, format!(">c\n{}\n", "A".repeat(200))).unwrap();
        let arguments = ["variants", "--reference", reference.to_str().unwrap()];
        let options = registry().commands().remove(0).get_matches_from(arguments);
        let (program, _) = registry().prepare_to_grow("variants", &options).unwrap();
        let mut dice = StdRng::seed_from_u64(seed);
        let has_control: bool = dice.random();
        let mut world = World {
            home,
            has_equal_file_names: dice.random(),
            dice,
            data_sets: Default::default(),
            folders: Vec::new(),
            is_plain: true,
            now: 0,
            story: Vec::new(),
            marks: BTreeSet::new(),
        };
        for study in 0..2 {
            let url = format!("study-{study}");
            world.folders.push(Folder { url, study, requests: Requests::default() });
            world.cohort(study).init(&program, BTreeMap::new()).unwrap();
            let own = (0..FILES_OF_A_STUDY - 1).map(|number| study * FILES_OF_A_STUDY + number);
            own.chain(has_control.then_some(CONTROL)).for_each(|reads| world.add(study, reads));
            world.carry(study, study, false).unwrap();
        }
        world
    }

    fn cohort(&self, folder: usize) -> Cohort {
        let scratch = self.home.path().into();
        let work = Workplace { threads: 1, memory_bytes: 16 << 20, scratch };
        Cohort::new(&self.home.path().join(&self.folders[folder].url), registry(), work).unwrap()
    }

    fn name_of(&self, reads: Reads) -> String {
        match self.has_equal_file_names || reads == CONTROL {
            true => format!("file-of-{}.sam", sample_of(reads)),
            false => format!("file-{reads}.sam"),
        }
    }

    fn listing(&self, side: Side) -> Listing {
        let reads = |bytes: u64| bytes as usize - LEAST_BYTES;
        match side {
            Side::Folder(folder) => {
                let files = self.cohort(folder).list().into_iter().flat_map(|list| list.files);
                files
                    .filter_map(|mut file| Some((reads(file.bytes), file.samples.pop_first()?)))
                    .collect()
            }
            Side::DataSet(study) => {
                let data_set = Linked(&self.data_sets[study].0, "");
                let transcript = data_set.transcript(&WhichStore::Only).unwrap();
                let files = transcript.into_iter().flat_map(|transcript| transcript.roll.files);
                let sample = |persons: Vec<String>| {
                    persons.into_iter().find(|person| !person.starts_with("file-"))
                };
                files.filter_map(|file| Some((reads(file.bytes), sample(file.persons)?))).collect()
            }
        }
    }

    /// Some of a side's files. Its first always stays, since a data set may not become empty.
    fn choose(&mut self, side: Side, count: usize) -> Vec<Reads> {
        let files = self.listing(side).into_keys().filter(|reads| sample_of(*reads) != "S0");
        files.choose_multiple(&mut self.dice, count)
    }

    fn requests(&mut self, side: Side) -> &mut Requests {
        match side {
            Side::DataSet(study) => &mut self.data_sets[study].1,
            Side::Folder(folder) => &mut self.folders[folder].requests,
        }
    }

    fn add(&mut self, folder: usize, reads: Reads) {
        let sample = sample_of(reads);
        let listing = self.listing(Side::Folder(folder));
        if listing.contains_key(&reads) || listing.values().any(|other| *other == sample) {
            return;
        }
        let at = 10 + reads;
        let header = format!("@SQ\tSN:c\tLN:200\n@RG\tID:g{at}\tSM:{sample}\n");
        let lines = format!("r{at}\t0\tc\t{at}\t60\t1M\t*\t0\t0\tC\tI\tRG:Z:g{at}\n").repeat(5);
        let padding =
            "x".repeat(LEAST_BYTES + reads - header.len() - lines.len() - "@CO\t\n".len());
        let name = self.name_of(reads);
        let path = self.home.path().join(&name);
        fs::write(&path, format!("{header}@CO\t{padding}\n{lines}")).unwrap();
        let found = path.metadata().unwrap();
        let path = path.display().to_string();
        let addition = Addition {
            other_shares: Vec::new(),
            skips_unknown: false,
            sets_aside_bad_files: false,
            sources: vec![Source { name, path, bytes: found.len(), stamp: Stamp::of(&found) }],
            replaces: false,
            sheet: None,
            remarks: None,
        };
        let outcome = self.cohort(folder).add(&addition, &|_, _| ()).map(drop);
        self.story.push(format!("add {reads} to folder {folder}: {outcome:?}"));
    }

    fn withdraw(&mut self, side: Side) {
        let Some(reads) = self.choose(side, 1).pop() else { return };
        let name = self.listing(side)[&reads].clone();
        let labels = BTreeSet::from([name.clone()]);
        let outcome = match side {
            Side::Folder(folder) => {
                self.cohort(folder).withdraw(&labels, true).map(|done| done.preview)
            }
            Side::DataSet(study) => {
                let request = Withdraw { labels, is_confirmed: true, ..Withdraw::default() };
                self.data_sets[study].0.consent(Consent::Withdraw(request))
            }
        };
        outcome.unwrap();
        self.story.push(format!("withdraw {name}, who has {reads}, from {side:?}"));
        let now = self.now;
        self.requests(side).withdrawn.insert(reads, now);
        self.requests(side).taken.entry(name).or_default().insert(reads);
    }

    fn readmit(&mut self, side: Side) {
        let taken = self.requests(side).taken.clone();
        let Some((name, files)) = taken.into_iter().choose(&mut self.dice) else { return };
        let labels = BTreeSet::from([name.clone()]);
        let outcome = match side {
            Side::Folder(folder) => self.cohort(folder).readmit(&labels),
            Side::DataSet(study) => {
                self.data_sets[study].0.consent(Consent::Readmit(labels)).map(drop)
            }
        };
        self.story.push(format!("readmit {name} to {side:?}: {outcome:?}"));
        self.is_plain = false;
        self.requests(side).taken.remove(&name);
        for reads in files {
            let now = self.now;
            self.requests(side).withdrawn.remove(&reads);
            self.requests(side).readmitted.insert(reads, now);
            // A readmission brings no file back.
            self.requests(side).dropped.insert(reads);
            if let Side::Folder(folder) = side {
                self.add(folder, reads);
            }
        }
    }

    fn swap(&mut self, side: Side) {
        let mut listing = self.listing(side);
        let pair = self.choose(side, 2);
        let [one, other] = pair[..] else { return };
        listing.extend([(one, listing[&other].clone()), (other, listing[&one].clone())]);
        let line = |(reads, name)| (self.name_of(reads), [(Vec::new(), name)].into());
        let sheet = Sheet(listing.into_iter().map(line).collect());
        let outcome = match side {
            Side::Folder(folder) => self.cohort(folder).relabel(Some(&sheet)),
            Side::DataSet(study) => {
                let relabel = Relabel { sheet: Some(sheet), state: None };
                self.data_sets[study].0.consent(Consent::Relabel(relabel))
            }
        };
        self.story
            .push(format!("swap {one} and {other} in {side:?}: {:?}", outcome.as_ref().err()));
        self.is_plain = false;
        let now = self.now;
        self.requests(side)
            .relabelled
            .extend(outcome.iter().flat_map(|_| [(one, now), (other, now)]));
    }

    fn step(&mut self) -> Result<(), String> {
        self.now += 1;
        let study = self.dice.random_range(0..2);
        let folder = self.dice.random_range(0..self.folders.len());
        let side = if self.dice.random() { Side::DataSet(study) } else { Side::Folder(folder) };
        let new_url = format!("place-{}", self.now);
        let old_path = self.home.path().join(&self.folders[folder].url);
        match self.dice.random_range(0..20) {
            0..3 => self.withdraw(side),
            3..6 => self.readmit(side),
            6 => self.swap(side),
            7 => {
                let number = self.dice.random_range(0..FILES_OF_A_STUDY);
                self.add(folder, self.folders[folder].study * FILES_OF_A_STUDY + number)
            }
            8 => {
                if let Some(reads) = self.choose(Side::DataSet(study), 1).pop() {
                    self.story.push(format!("drop {reads} from data set {study}"));
                    self.data_sets[study].0.drop_file(&self.name_of(reads));
                    self.data_sets[study].1.dropped.insert(reads);
                }
            }
            9 if old_path.exists() => {
                self.story.push(format!("move folder {folder}"));
                fs::rename(old_path, self.home.path().join(&new_url)).unwrap();
                self.folders[folder].url = new_url;
            }
            10 if old_path.exists() => {
                self.story.push(format!("copy folder {folder} to {}", self.folders.len()));
                copy_folder(&old_path, &self.home.path().join(&new_url));
                let Folder { study, requests, .. } = &self.folders[folder];
                self.folders.push(Folder {
                    url: new_url,
                    study: *study,
                    requests: requests.clone(),
                });
            }
            11 => {
                self.folders.push(Folder { url: new_url, study, requests: Requests::default() });
                return self.carry(study, self.folders.len() - 1, true);
            }
            kind => return self.carry(study, folder, kind % 2 == 0),
        }
        Ok(())
    }

    fn carry(&mut self, study: usize, folder: usize, is_export: bool) -> Result<(), String> {
        let sides = [Side::DataSet(study), Side::Folder(folder)];
        let before = sides.map(|side| self.listing(side));
        let url = &self.folders[folder].url;
        let data_set = &Linked(&self.data_sets[study].0, url);
        let outcome = match is_export {
            true => self.cohort(folder).export_from(data_set, url, WhichStore::Only).map(drop),
            false => self.cohort(folder).import_into(data_set, url).map(drop),
        };
        let after = sides.map(|side| self.listing(side));
        let verb = if is_export { "export" } else { "import" };
        self.story.push(format!("{verb} {sides:?}: {outcome:?}\n    {before:?}\n    {after:?}"));
        let is_own = self.folders[folder].study == study;
        let requests = sides.map(|side| self.requests(side).clone());
        for (here, there) in [(0, 1), (1, 0)] {
            let (own, other) = (&requests[here], &requests[there]);
            let follows = is_export && here == 1 && outcome.is_ok();
            for (reads, name) in &before[here] {
                let withdrawal = other.withdrawn.get(reads);
                match (after[here].get(reads), withdrawal) {
                    (None, _) if follows && other.dropped.contains(reads) => {}
                    (None, None) => return Err(format!("{reads} is lost, and never withdrew")),
                    (None, Some(step)) if own.readmitted.get(reads) > Some(step) => {
                        return Err(format!("{reads} is lost, and was readmitted"));
                    }
                    (None, Some(_)) if !is_own && outcome.is_err() && self.is_plain => {
                        return Err(format!("another study has withdrawn {reads}"));
                    }
                    (None, Some(_)) => _ = self.marks.insert("a withdrawal passes"),
                    (Some(_), Some(_)) if outcome.is_ok() || is_own && self.is_plain => {
                        return Err(format!("the withdrawal of {reads} has not passed"));
                    }
                    (Some(now), _) if now == name => {}
                    _ if follows && own.relabelled.get(reads) <= other.relabelled.get(reads) => {
                        self.marks.insert("an export follows a relabel");
                    }
                    _ => return Err(format!("{reads} has another name")),
                }
            }
            if outcome.is_err() && after[here].keys().any(|reads| !before[here].contains_key(reads))
            {
                return Err("a refused command has added a file".into());
            }
            if BTreeSet::from_iter(after[here].values()).len() < after[here].len() {
                return Err("two persons have one column".into());
            }
            self.note_arrivals(sides[here], other, &before[here], &after[here], outcome.is_ok());
        }
        match (&outcome, is_own) {
            (Err(failure), true)
                if self.is_plain && !failure.to_string().contains("has no files") =>
            {
                return Err("a data set and its own cohort are refused".into());
            }
            (Err(_), true) => _ = self.marks.insert("a pair is refused"),
            (Err(_), false) => _ = self.marks.insert("a wrong URL is refused"),
            (Ok(()), false) => self.is_plain = false,
            (Ok(()), true) => {}
        }
        Ok(())
    }

    /// Notes those of the other side's requests that have reached this one.
    fn note_arrivals(
        &mut self,
        side: Side,
        other: &Requests,
        before: &Listing,
        after: &Listing,
        has_succeeded: bool,
    ) {
        let own = self.requests(side);
        for (name, files) in &other.taken {
            let has_gone =
                |reads: &&Reads| before.contains_key(reads) && !after.contains_key(reads);
            for reads in files.iter().filter(|reads| has_succeeded || has_gone(reads)) {
                let step = own.withdrawn.entry(*reads).or_default();
                *step = other.withdrawn.get(reads).copied().unwrap_or(0).max(*step);
                own.taken.entry(name.clone()).or_default().insert(*reads);
            }
        }
        if has_succeeded {
            for (reads, step) in &other.relabelled {
                let own = own.relabelled.entry(*reads).or_default();
                *own = (*own).max(*step);
            }
        }
    }
}

#[test]
fn nothing_but_a_proven_withdrawal_erases_whatever_url_is_given() {
    const HISTORIES: u64 = 150;
    let seeds = Search::from_environment(HISTORIES).seeds;
    let mut marks = BTreeSet::new();
    let mut failures = BTreeMap::<_, Vec<_>>::new();
    for seed in seeds.clone() {
        let mut world = World::new(seed);
        if let Err(why) = (0..STEPS).try_for_each(|_| world.step()) {
            let kind = why.replace(|letter: char| letter.is_ascii_digit(), "N");
            if !failures.contains_key(&kind) {
                println!("seed {seed}: {why}\n{}\n", world.story.join("\n"));
            }
            failures.entry(kind).or_default().push(seed);
        }
        marks.append(&mut world.marks);
    }
    assert!(failures.is_empty(), "{failures:?}");
    assert!(seeds != (0..HISTORIES) || marks.len() == 4, "only {marks:?} were reached");
}
