//! No answer depends on what an earlier job left behind. A cohort is counted night after night on
//! one cluster. In between, its files, its reference and the options change, and what the workers
//! have kept is damaged.

mod columns;
mod confusions;
mod look_ups;
mod repeats;
mod samples;
mod spellings;
mod store;

use crate::cohort::{self, Draft, Genome, pick};
use crate::rules::Options;
use crate::sam::SamFile;
use crate::sandbox::Sandbox;
use crate::{Expected, Refused, Tally, explore, options};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;
use std::fs::{self, File};

const NIGHTS: usize = 8;

#[test]
fn every_night_gives_the_models_table() {
    let tally = explore(48, 6, check_nights);
    if tally.of("cases") >= 40 {
        assert!(tally.of("rows") > 10 * tally.of("nights"), "the cases show too little");
        assert!(tally.of("forged files") > tally.of("cases") / 5, "too few files were forged");
        assert!(tally.of("damages") > tally.of("cases") / 2, "too little was damaged");
        for (what, least_percent) in [
            ("nights that reused pileups", 50),
            ("and mapped too", 20),
            ("nights on a base", 15),
            ("with new samples", 5),
        ] {
            assert!(100 * tally.of(what) > least_percent * tally.of("nights"), "too few {what}");
        }
    }
}

fn check_nights(sandbox: &Sandbox, seed: u64, tally: &Tally) {
    let mut study = Study::begin(sandbox, seed, tally);
    for _ in 0..NIGHTS {
        study.count();
        for _ in 0..pick(&mut study.rng, &[0, 1, 1, 1, 2, 3]) {
            study.change();
        }
    }
}

/// How the cluster gets at a file.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Place {
    Shared,
    Uploaded,
    Adopted,
    /// Adopted with the hash of only one copy.
    Trusted,
}

#[derive(Clone)]
struct Member {
    draft: Draft,
    reads: SamFile,
    place: Place,
}

/// A cohort, and how it is counted.
struct Study<'a> {
    sandbox: &'a Sandbox,
    tally: &'a Tally,
    rng: StdRng,
    genome: Genome,
    /// By name. Each has a file in `case/reads`, wherever else it is.
    members: BTreeMap<String, Member>,
    /// Those that have left, whose files are still there.
    former: BTreeMap<String, Member>,
    /// The names that the data set has dropped.
    dropped: Vec<String>,
    /// Where its files may be.
    places: &'static [Place],
    /// The data set, which exists while it has a member.
    dataset: String,
    options: Options,
    genotypes: &'static str,
    format: &'static str,
    /// All that has happened.
    story: String,
}

impl<'a> Study<'a> {
    fn begin(sandbox: &'a Sandbox, seed: u64, tally: &'a Tally) -> Study<'a> {
        use Place::*;
        let places: [&[Place]; 5] =
            [&[Shared], &[Uploaded], &[Adopted], &[Trusted], &[Shared, Uploaded, Adopted, Trusted]];
        // Or else a pause would decide whether a night runs on a base or on a store.
        sandbox.ok("admin store-room 0");
        Study::begin_in(&places, sandbox, seed, tally)
    }

    /// Its files lie in one of these choices of places.
    fn begin_in(
        places: &[&'static [Place]],
        sandbox: &'a Sandbox,
        seed: u64,
        tally: &'a Tally,
    ) -> Study<'a> {
        Study::begin_on(Genome::random, places, sandbox, seed, tally)
    }

    /// The same on another kind of genome.
    fn begin_on(
        genome: fn(&mut StdRng) -> Genome,
        places: &[&'static [Place]],
        sandbox: &'a Sandbox,
        seed: u64,
        tally: &'a Tally,
    ) -> Study<'a> {
        let mut rng = StdRng::seed_from_u64(seed);
        let genome = genome(&mut rng);
        sandbox.write("case/ref.fa", genome.fasta());
        let mut options = options::random(&genome, &[], &mut rng);
        if rng.random_bool(0.6) {
            // Most nights are those of a whole cohort, from which most can be reused.
            (options.regions, options.only_sites, options.pooled) = (None, false, false);
            (options.cohort_threshold, options.sample_sheet) = (None, Vec::new());
        }
        let mut study = Study {
            sandbox,
            tally,
            genome,
            members: BTreeMap::new(),
            former: BTreeMap::new(),
            dropped: Vec::new(),
            places: pick(&mut rng, places),
            dataset: format!("cohort-{seed}"),
            options,
            genotypes: pick(&mut rng, &["", "--genotypes"]),
            format: pick(&mut rng, &["vcf", "vcf", "parquet"]),
            story: format!("seed {seed}"),
            rng,
        };
        for _ in 0..study.rng.random_range(2..=7) {
            study.add_a_file();
        }
        study
    }

    /// Runs tonight's job on one machine and on the cluster.
    fn count(&mut self) {
        // Our sheets have bare names, and a dropped file's line is refused for one that comes by its path.
        let mut returned = self.dropped.iter().filter_map(|name| self.members.get(name));
        if !returned.any(|member| member.place == Place::Shared) {
            return self.count_as_it_is();
        }
        let sheet = std::mem::take(&mut self.options.sample_sheet);
        self.count_as_it_is();
        self.options.sample_sheet = sheet;
    }

    fn count_as_it_is(&mut self) {
        let (files, rng) = (self.files(), &mut self.rng);
        options::update_sheet(&mut self.options.sample_sheet, &files, rng);
        let (setting, story) = ((self.sandbox, &self.genome), self.story.clone());
        let mut expected = Expected::new(setting, &files, &self.options, self.genotypes, story);
        let all = paths(self.members.keys());
        let bytes = expected.run(self.format, &format!("--cluster= --threads 2 {all}")).input_bytes;

        let mut plan = match rng.random_range(0..16) {
            0 => "--stages 1".into(),
            1 | 2 => format!("--stages 2 --waves {}", rng.random_range(1..=4)),
            3 => format!("--reducers {}", rng.random_range(1..=4)),
            4 => format!("--reuse {}", pick(rng, &["pileups", "none"])),
            5 => format!("--waves {}", rng.random_range(2..=4)),
            _ => String::new(),
        };
        if rng.random() {
            plan += &format!(" --split-size {}", bytes / pick(rng, &[5, 30, 100]) + 1);
        }
        let report = expected.run(self.format, &format!("{plan} {}", self.input()));
        assert!(report.reused_bytes == 0 || !plan.contains("none"), "{}", self.story);
        assert!(report.base.is_none() || !plan.contains("--reuse"), "{}", self.story);
        let (settled, labels) = report.base.map_or((0, 0), |it| (it.settled_labels, it.labels));
        self.tally.add("nights on a base", settled > 0);
        self.tally.add("with new samples", (1..labels).contains(&settled));
        self.tally.add("nights", true);
        expected.tally_spellings(self.tally);
        if expected.repeats == Refused::InAnyPlan {
            self.tally.add("nights with repeated reads", true);
            self.tally.add("of which some were kept", expected.refused_reused_bytes > 0);
            self.tally.add("and in regions", self.options.regions.is_some());
        }
        self.tally.add("rows", expected.table.rows.len() as u64);
        self.tally.add("nights that reused pileups", report.reused_bytes > 0);
        self.tally.add("and mapped too", (1..bytes).contains(&report.reused_bytes));
        self.tell(&format!(
            "counted with `{plan}`, reusing {} of {bytes} bytes and {settled} samples",
            report.reused_bytes
        ));
    }

    fn files(&self) -> Vec<SamFile> {
        self.members.values().map(|member| member.reads.clone()).collect()
    }

    /// The job's input on the cluster.
    fn input(&self) -> String {
        let shared = self.members.iter().filter(|(_, member)| member.place == Place::Shared);
        let dataset =
            if self.in_dataset() > 0 { format!("data:{}", self.dataset) } else { "".into() };
        format!("{dataset} {}", paths(shared.map(|(name, _)| name)))
    }

    fn in_dataset(&self) -> usize {
        self.members.values().filter(|member| member.place != Place::Shared).count()
    }

    fn tell(&mut self, what: &str) {
        self.story += &format!("\n  {what}");
    }

    fn change(&mut self) {
        let name = self.members.keys().choose(&mut self.rng).unwrap().clone();
        match self.rng.random_range(0..32) {
            0..7 => self.add_a_file(),
            7..11 if self.members.len() > 1 => {
                let member = self.leave(&name);
                self.former.insert(name, member);
            }
            7..12 => {
                if let Some((name, member)) = self.former.pop_first() {
                    self.join(name, member);
                }
            }
            12..16 => self.forge(&name),
            16 | 17 => self.rename_or_copy(&name),
            18 => self.swap_names(&name),
            19 => {
                let (member, place) = (self.leave(&name), pick(&mut self.rng, self.places));
                self.join(name, Member { place, ..member });
            }
            20 => self.change_the_reference(),
            21..25 => {
                let files = self.files();
                options::vary(&mut self.options, &self.genome, &files, &mut self.rng);
                self.tell(&format!("changed to {:?}", self.options));
            }
            25 => {
                self.genotypes = pick(&mut self.rng, &["", "--genotypes"]);
                self.format = pick(&mut self.rng, &["vcf", "parquet"]);
            }
            26..30 => self.damage_what_is_kept(),
            30 => self.restart_the_workers(),
            _ => self.remove_an_output(),
        }
    }

    /// A name that sorts anywhere among the others, and that no file or sample has yet.
    fn new_stem(&mut self) -> String {
        format!("{}{}", pick(&mut self.rng, &["A", "m", "z"]), self.story.lines().count())
    }

    /// Most files are of a new sample. The rest are further lanes, of one sample or of several.
    fn add_a_file(&mut self) {
        let (stem, files) = (self.new_stem(), self.files());
        let mut samples = vec![&stem[..]];
        if self.rng.random_bool(0.3) {
            let groups = files.iter().flat_map(|file| &file.groups);
            let known = groups.filter_map(|group| group.sample.as_deref());
            samples.extend(known.choose_multiple(&mut self.rng, 2));
        }
        let draft = cohort::draft(&self.genome, &samples, &mut self.rng);
        let (name, place) =
            (format!("{stem}.{}", draft.extension), pick(&mut self.rng, self.places));
        let reads = draft.write(self.sandbox, "case/reads", &name);
        self.join(name, Member { draft, reads, place });
    }

    fn join(&mut self, name: String, mut member: Member) {
        self.tell(&format!("{name} joined as {:?}", member.place));
        let (dataset, folder) = (&self.dataset, self.sandbox.path("case/reads"));
        let (folder, block) = (folder.display(), pick(&mut self.rng, &["64KiB", "1GiB"]));
        let trust = if member.place == Place::Trusted { "--trust-copies" } else { "" };
        let command = match (member.place, self.in_dataset()) {
            (Place::Shared, _) => None,
            (Place::Uploaded, 0) => {
                Some(format!("put {dataset} {folder}/{name} --block-size {block}"))
            }
            (Place::Uploaded, _) => Some(format!("add {dataset} {folder}/{name} --replace")),
            (_, 0) => Some(format!("adopt {dataset} {folder} {name} {trust}")),
            _ => Some(format!("add {dataset} --adopt {folder} {name} {trust} --replace")),
        };
        command.iter().for_each(|command| drop(self.sandbox.ok(&format!("data {command}"))));
        member.reads.name = name.clone();
        self.members.insert(name, member);
    }

    fn leave(&mut self, name: &str) -> Member {
        self.tell(&format!("{name} left"));
        let (member, dataset) = (self.members.remove(name).unwrap(), &self.dataset);
        match (member.place, self.in_dataset()) {
            (Place::Shared, _) => {}
            (_, 0) => {
                self.sandbox.ok(&format!("data rm {dataset}"));
                self.dropped.clear();
            }
            _ => {
                self.sandbox.ok(&format!("data drop {dataset} {name}"));
                self.dropped.push(name.into());
            }
        }
        member
    }

    /// Runs `write`, and then sets the file's time back. Says whether its length is as it was too.
    fn in_secret(&self, path: &str, write: impl FnOnce()) -> bool {
        let path = self.sandbox.path(path);
        let before = path.metadata().unwrap();
        write();
        File::open(&path).unwrap().set_modified(before.modified().unwrap()).unwrap();
        path.metadata().unwrap().len() == before.len()
    }

    /// Changes a file's reads where it lies, and says whether its bytes have changed.
    fn miscall(&mut self, name: &str) -> (Member, bool) {
        let mut member = self.members[name].clone();
        member.draft.miscall(&mut self.rng);
        let path = format!("case/reads/{name}");
        let before = fs::read(self.sandbox.path(&path)).unwrap();
        let write = || member.reads = member.draft.write(self.sandbox, "case/reads", name);
        let is_as_long = self.in_secret(&path, write);
        let has_changed = fs::read(self.sandbox.path(&path)).unwrap() != before;
        self.tally.add("forged files", is_as_long && has_changed);
        self.tell(&format!("{name} was forged"));
        (member, has_changed)
    }

    fn forge(&mut self, name: &str) {
        let (member, has_changed) = self.miscall(name);
        match member.place {
            Place::Adopted | Place::Trusted if has_changed => self.expect_a_refusal(name),
            _ => {}
        }
        self.join(name.into(), member);
    }

    /// An adopted file has changed, and the catalog has not been told.
    fn expect_a_refusal(&mut self, name: &str) {
        let files = self.files();
        options::update_sheet(&mut self.options.sample_sheet, &files, &mut self.rng);
        let mut options = self.options.clone();
        crate::rules::remove_refused(&self.genome.contigs, &files, &mut options);
        let options = options::command_line(&options, &self.genome, self.sandbox);
        let command = format!(
            "run variants {options} --allow-duplicates --overwrite -o case/out {}",
            self.input()
        );
        let answer = crate::run_with_its_sheet(self.sandbox, &command);
        let is_refused = answer["error"].as_str().is_some_and(|error| error.contains(name));
        assert!(is_refused, "{}: sluice {command}: {answer}", self.story);
    }

    fn rename_or_copy(&mut self, name: &str) {
        let keeps_it = self.rng.random();
        let member = if keeps_it { self.members[name].clone() } else { self.leave(name) };
        let other = format!("{}.{}", self.new_stem(), member.draft.extension);
        let verb = if keeps_it { "cp -p" } else { "mv" };
        self.sandbox.shell(&format!("cd case/reads; {verb} {name} {other}"));
        self.join(other, member);
    }

    fn swap_names(&mut self, name: &str) {
        let extension = self.members[name].draft.extension;
        let alike = self.members.keys().filter(|it| it.ends_with(extension) && *it != name);
        let Some(other) = alike.choose(&mut self.rng).cloned() else { return };
        let [first, second] = [name, &other].map(|name| self.leave(name));
        self.sandbox.shell(&format!(
            "cd case/reads; rm -f {name}.bai {other}.bai
            mv {name} spare; mv {other} {name}; mv spare {other}"
        ));
        self.join(other, first);
        self.join(name.into(), second);
    }

    fn change_the_reference(&mut self) {
        if self.rng.random() {
            self.genome.mutate(&mut self.rng);
        } else {
            self.genome.reverse();
            (self.options.regions, self.options.only_sites) = (None, false);
        }
        self.options.sites.clear();
        self.tell("the reference changed");
        self.in_secret("case/ref.fa", || self.sandbox.write("case/ref.fa", self.genome.fasta()));
        let _ = fs::remove_file(self.sandbox.path("case/ref.fa.fai"));
        // CRAM can be read only with the reference that it was written with.
        self.former.clear();
        for (name, mut member) in self.members.clone() {
            if member.draft.extension == "cram" {
                member.reads = member.draft.write(self.sandbox, "case/reads", &name);
                self.join(name, member);
            }
        }
    }

    /// Harms one of the files that the workers have kept, or very many.
    fn damage_what_is_kept(&mut self) {
        let found = self.sandbox.shell("find cluster -path '*/kept/*' -type f || true");
        let files = Vec::from_iter(found.lines().map(|path| self.sandbox.path(path)));
        // How many files there are depends on the timing, and must not decide the rest of the case.
        let rng = &mut StdRng::from_rng(&mut self.rng);
        let how = pick(rng, &["flipped", "cut short", "overwritten by others", "deleted"]);
        let count = pick(rng, &[1, files.len().div_ceil(3), files.len()]);
        for file in files.choose_multiple(rng, count) {
            // A worker may be deleting them meanwhile.
            let (Ok(mut bytes), Ok(about)) = (fs::read(file), file.metadata()) else { continue };
            let at = rng.random_range(0..bytes.len().max(1));
            match how {
                "flipped" => bytes.iter_mut().skip(at).take(1).for_each(|it| *it ^= 1 << (at % 8)),
                "cut short" => bytes.truncate(at),
                "deleted" => drop(fs::remove_file(file)),
                _ => bytes = fs::read(files.choose(rng).unwrap()).unwrap_or_default(),
            }
            if let Ok(mut file) = File::options().write(true).truncate(true).open(file) {
                std::io::Write::write_all(&mut file, &bytes).unwrap();
                file.set_modified(about.modified().unwrap()).unwrap();
            }
        }
        self.tally.add("damages", !files.is_empty());
        self.tell(&format!("{count} of {} kept files were {how}", files.len()));
        if rng.random_bool(0.3) {
            self.restart_the_workers();
        }
    }

    fn restart_the_workers(&mut self) {
        self.tell("the workers were restarted");
        self.sandbox.reconfigure_workers("");
    }

    /// Removes the newest job's output from the cluster.
    fn remove_an_output(&mut self) {
        let catalog = self.sandbox.ok("data ls");
        let job =
            |set: &serde_json::Value| set["name"].as_str()?.strip_prefix("job-")?.parse().ok();
        let jobs = catalog["datasets"].as_array().unwrap().iter().filter_map(job);
        if let Some(job) = jobs.max_by_key(|job: &u64| *job) {
            self.sandbox.ok(&format!("data rm job-{job}"));
            self.tell(&format!("the output of job {job} was removed"));
        }
    }
}

fn paths<'a>(names: impl Iterator<Item = &'a String>) -> String {
    names.map(|name| format!("case/reads/{name} ")).collect()
}
