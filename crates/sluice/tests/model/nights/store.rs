//! Nights on a cohort store. Each delivers its changes, its whole table or nothing. Every version that is
//! kept must go on giving what it gave, while the batches under it are merged and others are erased.

use super::look_ups::Kept;
use super::{Place, Study, paths};
use crate::cohort::{SAMPLES, pick};
use crate::rules::{self, Options};
use crate::sam::SamFile;
use crate::sandbox::{Sandbox, until};
use crate::{Expected, Tally, assert_same_rows, explore, options, output};
use rand::Rng;
use rand::seq::{IndexedMutRandom, IteratorRandom};
use sluice::local_cluster::Signal;
use sluice_protocol::{ContentHash, JobReport, StoreReport, StoreStatus};
use std::collections::{BTreeMap, BTreeSet};

const NIGHTS: usize = 10;
const CHANGE_FILES: [&str; 3] = ["changes.tsv", "sites.vcf.gz", "new-samples.vcf.gz"];

#[test]
fn every_version_of_a_store_gives_the_models_table_and_its_changes() {
    let tally = explore(12, 3, check_versions);
    if tally.of("cases") >= 12 {
        assert!(tally.of("nights on a store") > tally.of("nights") * 2 / 3, "too few used a store");
        for what in [
            "whole tables from a store",
            "nights that read only some files",
            "added",
            "changed",
            "withdrawn",
            "nights without a change",
            "named baselines",
            "fetches after an erasure",
            "carriers",
            "alleles without rows",
            "new rows that were looked up",
        ] {
            assert!(tally.of(what) > tally.of("cases") / 4, "too few {what}");
        }
    }
}

#[test]
fn every_version_gives_the_models_table_with_low_thresholds() {
    crate::explore_on(crate::cluster_with_low_thresholds, 3, 3, check_versions);
}

fn check_versions(sandbox: &Sandbox, seed: u64, tally: &Tally) {
    let places: [&[Place]; 3] =
        [&[Place::Uploaded], &[Place::Adopted], &[Place::Uploaded, Place::Adopted]];
    let (mut study, mut nights) = (Study::begin_in(&places, sandbox, seed, tally), Vec::new());
    // With three files, no edit removes the data set on its way.
    study.add_a_file();
    for night in 1..=NIGHTS {
        let tonight = study.count_on_the_store(&nights);
        let is_worth_filling = study.options.regions.is_none() && !study.options.only_sites;
        if study.rng.random() && !tonight.is_version && is_worth_filling {
            let is_full = |store: &StoreStatus| store.lacking_files == 0;
            until(&format!("a store fills, after {}", study.story), || {
                study.stores().iter().any(is_full)
            });
        }
        nights.push(tonight);
        for _ in 0..pick(&mut study.rng, &[0, 1, 1, 1, 2, 3]) {
            study.edit();
        }
        if night % (NIGHTS / 2) == 0 {
            let has_erased = study.remove_some_outputs(&mut nights);
            for kept in nights.iter_mut().filter(|night| night.is_kept) {
                study.fetch_again(kept);
                tally.add("fetches after an erasure", has_erased && kept.is_version);
            }
        }
    }
    sandbox.ok(&format!("data rm {}", study.dataset));
}

/// A file, as far as its samples can tell. If any of this changes, all of them have.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Source {
    name: String,
    content: ContentHash,
    /// The sample of each read group.
    declared: Vec<String>,
    /// That of its other reads, if any of those count.
    ungrouped: Option<String>,
}

impl Source {
    fn of(file: &SamFile, reference: &[rules::Contig], options: &Options) -> Source {
        let has_ungrouped = file.reads.iter().any(|read| {
            file.groups.iter().all(|group| Some(&group.id) != read.group.as_ref())
                && rules::counts_on(read, reference, options).is_some()
        });
        Source {
            name: file.name.clone(),
            content: ContentHash::of(&file.bytes),
            declared: rules::declared_samples(file, options),
            ungrouped: has_ungrouped.then(|| rules::sample_of(file, None, options)),
        }
    }
}

/// How each sample differs from one night to another, if it does.
fn changes([before, now]: [&BTreeSet<Source>; 2]) -> Vec<(&str, &'static str)> {
    let mut samples = BTreeMap::<&str, [BTreeSet<&Source>; 2]>::new();
    for (night, sources) in [before, now].into_iter().enumerate() {
        for source in sources {
            for sample in source.declared.iter().chain(&source.ungrouped) {
                samples.entry(sample).or_default()[night].insert(source);
            }
        }
    }
    samples.retain(|_, [before, now]| before != now);
    let word = |[before, now]: [BTreeSet<_>; 2]| match (before.len(), now.len()) {
        (0, _) => "added",
        (_, 0) => "withdrawn",
        _ => "changed",
    };
    samples.into_iter().map(|(sample, sources)| (sample, word(sources))).collect()
}

/// A job that has committed.
pub(super) struct Night {
    job: u64,
    /// What one machine has written.
    vcf: String,
    /// The job's own format, and what one machine has written in that.
    table: (&'static str, String),
    /// The text of each of the [`CHANGE_FILES`], if it has delivered those.
    changes: Option<[String; 3]>,
    /// The job that `--since` has named.
    named: Option<u64>,
    sources: BTreeSet<Source>,
    /// Jobs that have the same share a store.
    filters: String,
    has_sheet: bool,
    is_version: bool,
    is_delivered: bool,
    is_kept: bool,
}

impl Night {
    fn kept(&self) -> Kept<'_> {
        Kept { job: self.job, vcf: &self.vcf, is_version: self.is_version }
    }

    /// The later changes with its options. They take its place, unless they were told to count from an older job.
    fn successors<'n>(&self, nights: &'n [Night]) -> impl Iterator<Item = &'n Night> {
        let later = nights.iter().filter(|other| other.job > self.job && other.changes.is_some());
        later.filter(|other| other.has_the_options_of(self))
    }

    /// The header records all options that decide the rows and their text.
    fn has_the_options_of(&self, other: &Night) -> bool {
        self.vcf.split("\n#CHROM").next() == other.vcf.split("\n#CHROM").next()
    }
}

fn files_of(night: Option<&Night>) -> BTreeSet<(&String, ContentHash)> {
    night.iter().flat_map(|night| &night.sources).map(|file| (&file.name, file.content)).collect()
}

/// Whether the changes from one job to a night leave a file wrong for whoever has another job.
fn undoes(since: Option<&Night>, other: &Night, night: &Night) -> bool {
    let [before, between, now] = [since, Some(other), Some(night)].map(files_of);
    !(&before ^ &between).is_disjoint(&(&between ^ &now))
}

/// The jobs that a night may count from unasked. There are several where the cluster may be unable to show that
/// one of them hides nothing.
fn starts<'n>(night: &Night, earlier: &'n [Night]) -> Vec<Option<&'n Night>> {
    let last_changes = |only_own: bool| {
        let mut lasts: Vec<Option<&Night>> = vec![None];
        let changes = || earlier.iter().filter(|other| other.changes.is_some());
        for next in changes().filter(|other| !only_own || other.has_the_options_of(night)) {
            let named = earlier.iter().find(|other| Some(other.job) == next.named);
            let is_skipped = |last: &Night| named.is_some_and(|named| named.job < last.job);
            let hides = |last: &Night| {
                is_skipped(last) && last.has_the_options_of(night) && undoes(named, last, next)
            };
            // A job that switches options goes back behind changes with any.
            let switches = named.is_some_and(|named| !named.has_the_options_of(next));
            let behind =
                changes().rfind(|last| switches && is_skipped(last) && last.job < next.job);
            let hides_others = |last: &Night| last.named.is_none() && undoes(named, last, next);
            let is_aside = lasts.iter().all(|last| last.is_some_and(hides))
                || only_own && behind.is_some_and(hides_others);
            let may_stay = |last: &Night| {
                is_skipped(last) || named.is_some() && !last.has_the_options_of(night)
            };
            lasts.retain(|last| behind.is_some() || last.is_some_and(may_stay));
            lasts.extend((!is_aside).then_some(Some(next)));
        }
        lasts
    };
    let own = last_changes(true);
    let mut wholes = earlier.iter().filter(|other| other.is_delivered && other.changes.is_none());
    let whole = wholes.rfind(|other| other.has_the_options_of(night));
    let Some(whole) = whole.filter(|_| own.iter().any(Option::is_none)) else { return own };
    let mut starts = last_changes(false);
    let is_before = |other: &Option<&Night>| other.is_some_and(|other| other.job < whole.job);
    let hides = |last: &Option<&Night>| is_before(last) && files_of(*last) != files_of(Some(whole));
    let may_count = !starts.last().is_some_and(hides);
    starts.retain(is_before);
    starts.extend(may_count.then_some(Some(whole)));
    starts.extend(own.into_iter().filter(Option::is_some));
    starts
}

/// The jobs after its start that a night's user may have taken in.
fn passed_over<'n>(since: Option<&Night>, night: &Night, earlier: &'n [Night]) -> Vec<&'n Night> {
    let is_first = since.is_none_or(|since| since.changes.is_none());
    let is_last = |whole: &Night| {
        let mut later = earlier.iter().filter(|other| other.job > whole.job && other.is_delivered);
        !later.any(|other| other.changes.is_none() && other.has_the_options_of(whole))
    };
    let may_have = |other: &&Night| {
        other.changes.is_some() || other.has_the_options_of(night) || is_first && is_last(other)
    };
    let later = earlier.iter().filter(|other| since.is_none_or(|since| since.job < other.job));
    let is_replaced =
        |other: &Night| other.successors(earlier).any(|successor| successor.named.is_none());
    later.filter(|other| other.is_delivered && !is_replaced(other)).filter(may_have).collect()
}

impl Study<'_> {
    fn edit(&mut self) {
        let name = self.members.keys().choose(&mut self.rng).unwrap().clone();
        match self.rng.random_range(0..40) {
            0..6 if self.members.len() > 3 => {
                let member = self.leave(&name);
                self.former.insert(name, member);
            }
            0..16 => self.add_a_file(),
            16..18 => {
                if let Some((name, member)) = self.former.pop_first() {
                    self.join(name, member);
                }
            }
            18..23 => {
                let (member, _) = self.miscall(&name);
                self.join(name, member);
            }
            23 | 24 => self.rename_or_copy(&name),
            25 => self.swap_names(&name),
            26..29 if !self.options.pooled => self.rename_a_sample(),
            26..34 => {
                let files = self.files();
                options::vary(&mut self.options, &self.genome, &files, &mut self.rng);
                self.tell(&format!("changed to {:?}", self.options));
            }
            34 | 35 => {
                self.genotypes = pick(&mut self.rng, &["", "--genotypes"]);
                self.format = pick(&mut self.rng, &["vcf", "parquet"]);
            }
            36 => self.damage_what_is_kept(),
            37 => self.change_the_reference(),
            38 => self.restart_the_workers(),
            _ => {
                self.tell("the scheduler was killed");
                self.sandbox.signal("scheduler", Signal::KILL);
                self.sandbox.restart();
            }
        }
    }

    /// Changes one line of the sample sheet. A new sheet at first leaves every read group as it is.
    fn rename_a_sample(&mut self) {
        if self.options.sample_sheet.is_empty() {
            let line = |file: &SamFile| rules::SheetLine {
                sample: rules::declared_samples(file, &self.options).remove(0),
                file: Some(file.name.clone()),
                read_group: file.groups.first().map(|group| group.id.clone()),
            };
            self.options.sample_sheet = self.files().iter().map(line).collect();
        }
        let line = self.options.sample_sheet.choose_mut(&mut self.rng).unwrap();
        line.sample = pick(&mut self.rng, &SAMPLES).into();
        let told = format!("the sheet has {line:?}");
        self.tell(&told);
    }

    /// Runs tonight's job on one machine, and on the cluster.
    pub(super) fn count_on_the_store(&mut self, earlier: &[Night]) -> Night {
        let files = self.files();
        options::update_sheet(&mut self.options.sample_sheet, &files, &mut self.rng);
        let (mut options, contigs) = (self.options.with(self.genotypes), &self.genome.contigs);
        rules::remove_refused(contigs, &files, &mut options);
        let (setting, story) = ((self.sandbox, &self.genome), self.story.clone());
        let mut expected = Expected::new(setting, &files, &options, self.genotypes, story);
        let delivery =
            pick(&mut self.rng, &[["changes"; 5].as_slice(), &["all"; 3], &[""]].concat());
        let format = if delivery == "changes" { "vcf" } else { self.format };
        for format in BTreeSet::from(["vcf", format]) {
            expected.run(format, &format!("--cluster= --threads 2 {}", paths(self.members.keys())));
        }

        let filters = self.filters(&options);
        let comparable = earlier.iter().filter(|night| night.is_kept && night.filters == filters);
        let names_one = delivery == "changes" && self.rng.random_bool(0.3);
        let since = comparable.choose(&mut self.rng).filter(|_| names_one);
        let mut command = format!("{} --format {format} {}", expected.command, self.input());
        match delivery {
            "" => command = command.replace("--overwrite -o case/out", ""),
            _ => command += &format!(" --deliver {delivery}"),
        }
        command.extend(since.map(|night| format!(" --since {}", night.job)));
        command += pick(&mut self.rng, &["", " --split-size 3kB"]);
        let (job, report) = expected.commit(&command);
        expected.tally_spellings(self.tally);
        let (job, question) = (job.unwrap(), expected.question.take());
        if delivery == "all" {
            expected.check_output(format, &command);
        }
        // Only changes give a job with only some sites a store of its own. Until then it may read the whole genome's.
        let is_version = matches!(report.store, Some(StoreReport::Used { .. }));
        let has_own_store = options.regions.is_some()
            || !options.only_sites
            || delivery == "changes"
            || earlier.iter().any(|night| night.changes.is_some() && night.filters == filters);
        let filters = if is_version && !has_own_store {
            format!("those of job {job} alone")
        } else {
            filters
        };
        let night = Night {
            job,
            vcf: expected.texts["vcf"].clone(),
            table: (format, expected.texts[format].clone()),
            changes: (delivery == "changes").then(|| self.read_changes("case/out")),
            named: since.map(|night| night.job),
            sources: files.iter().map(|file| Source::of(file, contigs, &options)).collect(),
            filters,
            has_sheet: !options.sample_sheet.is_empty(),
            is_version,
            is_delivered: !delivery.is_empty(),
            is_kept: true,
        };
        self.tell(&format!("job {job} was `{command}`, with {:?}", report.store));
        self.check_the_use_of_the_store(&night, earlier, &report);
        let kept = earlier.iter().filter(|night| night.is_kept).map(Night::kept);
        self.look_up(&night.kept(), &options, &Vec::from_iter(kept));
        if let Some(texts) = &night.changes {
            self.tally.add("named baselines", since.is_some());
            let (since, others) = match since {
                Some(since) => (Some(since), Vec::new()),
                None => self.default_start(&night, earlier, question),
            };
            self.check_changes(texts, &night, (since, &others), earlier, &options);
        }
        night
    }

    /// The reference, and the options that the pileups depend on.
    fn filters(&self, options: &Options) -> String {
        let Options { pooled, exclude_flags, min_mapq, min_baseq, exclude_spliced, .. } = options;
        let repeats = options.repeats(&self.genome.contigs);
        let places = (&options.regions, options.only_sites.then_some(&options.sites), repeats);
        let reads =
            (pooled, exclude_flags, min_mapq, min_baseq, exclude_spliced, options.count_mates_once);
        format!("{} {places:?} {reads:?}", self.genome.fasta())
    }

    /// A night reads no file that the last one has stored, and uses a store that has most of its input.
    fn check_the_use_of_the_store(&self, night: &Night, earlier: &[Night], report: &JobReport) {
        self.tally.add("nights", true);
        self.tally.add("nights on a store", night.is_version);
        let is_whole = night.is_delivered && night.changes.is_none();
        self.tally.add("whole tables from a store", night.is_version && is_whole);
        assert!(night.is_version || night.changes.is_none(), "{}", self.story);
        // A sheet may change how a file is judged, and leave its samples as they were.
        let is_alike = |last: &&Night| {
            last.is_version && last.is_kept && last.filters == night.filters && !last.has_sheet
        };
        let Some(last) = earlier.last().filter(is_alike).filter(|_| !night.has_sheet) else {
            return;
        };
        let (old, new): (Vec<_>, Vec<_>) =
            night.sources.iter().partition(|source| last.sources.contains(source));
        let bytes = |sources: &[&Source]| -> usize {
            sources.iter().map(|source| self.members[&source.name].reads.bytes.len()).sum()
        };
        match report.store {
            Some(StoreReport::Used { new_files, .. }) => {
                assert!(new_files as usize <= new.len(), "{}", self.story);
                let read_bytes = report.input_bytes - report.reused_bytes;
                assert!(read_bytes <= bytes(&new) as u64, "{}: {report:?}", self.story);
                self.tally
                    .add("nights that read only some files", new_files > 0 && !old.is_empty());
            }
            _ => assert!(bytes(&new) > bytes(&old), "{}", self.story),
        }
    }

    /// The job since which a night that names none tells its changes, and the later ones that its user may have. It may
    /// ask only if its options are new to that user.
    fn default_start<'n>(
        &self,
        night: &Night,
        earlier: &'n [Night],
        question: Option<String>,
    ) -> (Option<&'n Night>, Vec<&'n Night>) {
        self.tally.add("nights that had to ask", question.is_some());
        let (mut starts, story) = (starts(night, earlier).into_iter(), &self.story);
        let has_had_changes = earlier.iter().any(|other| other.changes.is_some());
        if let Some(question) = question {
            let are_options_new = has_had_changes && starts.any(|since| since.is_none());
            assert!(are_options_new, "{story}: {question}");
            return Default::default();
        }
        let list = &night.changes.as_ref().unwrap()[0];
        // The start that was last chosen for these options holds until their changes are known to hide nothing.
        let mut own = earlier.iter().filter(|other| other.has_the_options_of(night));
        let chosen = own.rfind(|other| other.named.is_some()).and_then(|other| other.named);
        let chosen = earlier.iter().find(|other| Some(other.job) == chosen);
        let mut starts = starts.map(|since| since.or(chosen));
        let since = starts.find(|since| list.starts_with(&first_line(*since)));
        let since = since.unwrap_or_else(|| panic!("{story}: the wrong start in {list}"));
        assert!(since.is_some() || !has_had_changes, "{story}: it has started from nothing");
        (since, passed_over(since, night, earlier))
    }

    fn read_changes(&self, folder: &str) -> [String; 3] {
        CHANGE_FILES.map(|name| self.sandbox.shell(&format!("gzip -dcf {folder}/{name}")))
    }

    fn check_changes(
        &self,
        [list, sites, new_samples]: &[String; 3],
        night: &Night,
        (since, others): (Option<&Night>, &[&Night]),
        earlier: &[Night],
        options: &Options,
    ) {
        let (story, contigs) = (&self.story, &self.genome.contigs);
        let before = since.map(|since| since.sources.clone()).unwrap_or_default();
        let mut changes = BTreeMap::from_iter(self::changes([&before, &night.sources]));
        for other in others {
            // Until a user has had changes with some options, only her last whole output with those counts.
            let follows_own = since.is_some_and(|since| since.has_the_options_of(night));
            let is_later_whole = |later: &Night| {
                later.job > other.job
                    && later.is_delivered
                    && later.changes.is_none()
                    && later.has_the_options_of(other)
            };
            let may_be_replaced = other.successors(earlier).next().is_some()
                && !other.has_the_options_of(night)
                || other.changes.is_none() && !follows_own && earlier.iter().any(is_later_whole);
            for (sample, change) in self::changes([&other.sources, &night.sources]) {
                // Either word is right for a sample that its user may lack, or have otherwise.
                if !changes.contains_key(sample) && !may_be_replaced
                    || list.contains(&format!("\n{sample}\t{change}\n"))
                {
                    changes.insert(sample, change);
                }
            }
        }
        let lines = changes.iter().map(|(sample, change)| format!("{sample}\t{change}\n"));
        let expected = first_line(since) + "sample\tchange\n" + &String::from_iter(lines);
        assert_eq!(*list, expected, "{story}");
        changes.iter().for_each(|(_, change)| self.tally.add(change, since.is_some()));
        self.tally.add("nights without a change", changes.is_empty());
        assert!(*sites == cut(&night.vcf, |_| true, &Vec::from_iter(0..8)), "{story}: sites");

        let fresh = changes.iter().filter(|(_, change)| **change != "withdrawn");
        let fresh = Vec::from_iter(fresh.map(|(sample, _)| *sample));
        let expected = rules::count_only(&fresh, contigs, &self.files(), options);
        let found = output::parse_vcf(new_samples.clone(), contigs).table;
        assert_eq!(found.samples, expected.samples, "{story}");
        assert_same_rows(&found, &expected, story);
    }

    fn stores(&self) -> Vec<StoreStatus> {
        let mut listed = self.sandbox.ok(&format!("data ls {}", self.dataset));
        serde_json::from_value(listed["stores"].take()).unwrap()
    }

    /// Then waits until the files that only those had are erased, and says whether there were any.
    fn remove_some_outputs(&mut self, nights: &mut [Night]) -> bool {
        let oldest = self.rng.random_range(0..nights.len());
        for (age, night) in nights.iter_mut().enumerate().filter(|(_, night)| night.is_kept) {
            if age < oldest || self.rng.random_bool(0.2) {
                self.sandbox.ok(&format!("data rm job-{}", night.job));
                self.tell(&format!("the output of job {} was removed", night.job));
                night.is_kept = false;
            }
        }
        let mut waits = Vec::new();
        until(&format!("all is erased, after {}", self.story), || {
            let stores = self.stores();
            let now = Vec::from_iter(stores.iter().filter_map(|store| store.erasure_waits_for));
            if std::mem::replace(&mut waits, now) != waits {
                eprintln!("the erasures of {} wait for {waits:?}", self.dataset);
            }
            stores.iter().all(|store| store.files_to_erase == 0 && !store.summary_to_erase)
        });
        let sources = |is_kept| {
            let versions =
                nights.iter().filter(|night| night.is_version && night.is_kept == is_kept);
            BTreeSet::from_iter(versions.flat_map(|night| &night.sources))
        };
        !sources(false).is_subset(&sources(true))
    }

    /// Fetches all of an earlier output, a piece of it, or its changes.
    fn fetch_again(&mut self, night: &mut Night) {
        let (format, whole) = &night.table;
        let fetch = |words: &str| {
            let command = format!("fetch {} --overwrite -o case/again {words}", night.job);
            let answer = self.sandbox.start(&command).ends();
            assert!(answer["error"].is_null(), "{}: sluice {command}: {answer}", self.story);
            format!("{}: sluice {command}", self.story)
        };
        match (self.rng.random_range(0..3), &night.changes) {
            (0, Some(changes)) => {
                let what = fetch("--deliver changes");
                assert!(self.read_changes("case/again") == *changes, "{what}");
            }
            (1, _) if *format == "vcf" => {
                let titles = whole.lines().find(|line| line.starts_with("#CHROM")).unwrap();
                let samples = titles.split('\t').enumerate().skip(9);
                let samples = samples.filter(|(_, name)| !name.contains(' '));
                let samples = samples.choose_multiple(&mut self.rng, 2);
                let region = options::regions(&self.genome, &mut self.rng).remove(0);
                let (contig, positions) =
                    (&self.genome.contigs[region.contig].name, region.positions);
                let mut words = format!(
                    "--allow-partial --regions {contig}:{}-{}",
                    positions.start(),
                    positions.end()
                );
                words.extend(samples.iter().map(|(_, name)| format!(" --samples {name}")));
                let fixed = if samples.is_empty() { titles.split('\t').count() } else { 9 };
                let columns = (0..fixed).chain(samples.iter().map(|(column, _)| *column));
                let is_wanted =
                    |row: &[&str]| row[0] == contig && positions.contains(&row[1].parse().unwrap());
                let what = fetch(&words);
                let expected = cut(whole, is_wanted, &Vec::from_iter(columns));
                assert!(self.sandbox.vcf("case/again") == expected.as_bytes(), "{what}");
            }
            _ => {
                let what = fetch("");
                let found = output::read(format, self.sandbox, "case/again", &self.genome.contigs);
                assert!(found.text == *whole, "{what}");
                night.is_delivered = true;
            }
        }
    }
}

/// How `changes.tsv` begins.
fn first_line(since: Option<&Night>) -> String {
    since.map_or("#since\tnone\n".into(), |night| format!("#since\tjob-{}\n", night.job))
}

/// Some rows and columns of a VCF, with its header.
fn cut(vcf: &str, is_wanted: impl Fn(&[&str]) -> bool, columns: &[usize]) -> String {
    let narrow = |line: &str| {
        let fields = Vec::from_iter(line.split('\t'));
        let kept = Vec::from_iter(columns.iter().filter_map(|column| fields.get(*column).copied()));
        (line.starts_with('#') || is_wanted(&fields)).then(|| kept.join("\t") + "\n")
    };
    vcf.lines().filter_map(narrow).collect()
}
