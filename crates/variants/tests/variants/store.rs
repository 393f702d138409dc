//! A version of a cohort store gives what a job over its files does, whatever nights have led to it.

use crate::awkward::Awkward;
use crate::bench::{Bench, SMALL_HEADER, assert_same_lines, bench, sam_lines};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use sluice_mapreduce::cohort::{CohortSpec, LocalStore, LocalVersion, Members, Version};
use sluice_mapreduce::{
    Job, JobFactory, KeyRange, LocalHolders, LocalOptions, PartBytes, Reach, ReadAt, Records,
    Workspace, run_locally,
};
use sluice_protocol::{Baseline, JobId};
use sluice_variants::Variants;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub type Parts = Vec<Vec<u8>>;

pub fn whole(file: &Vec<u8>) -> PartBytes<'_> {
    PartBytes { file, bytes: file.len() as u64 }
}

fn spec(job: &dyn Job) -> Result<CohortSpec, String> {
    job.summarizes().unwrap().spec()
}

/// The text of the file that a format makes of some parts. Printing them must give the same.
pub fn text(format: &str, parts: &Parts) -> String {
    let (is_plain, format) = (format == "changes", Variants::output_format(format));
    let (mut file, mut printed, mut text) = (Vec::new(), Vec::new(), String::new());
    for part in parts {
        format.write_part(whole(part), &[], &mut file).unwrap();
        format.print(whole(part), &mut printed).unwrap();
    }
    match is_plain {
        true => text = String::from_utf8(file).unwrap(),
        false => {
            _ = flate2::read::MultiGzDecoder::new(&file[..]).read_to_string(&mut text).unwrap()
        }
    }
    assert!(printed == text.as_bytes());
    text
}

fn select(format: &str, parts: &Parts) -> Parts {
    let format = Variants::output_format(format);
    let select = |part| {
        let mut selected = Vec::new();
        format.select(whole(part), &[], Reach::Rows, &mut selected).map(|()| selected).unwrap()
    };
    parts.iter().map(select).collect()
}

/// The parts of the answer that `sluice fetch` gets with these options.
fn look_up(parts: &[PartBytes<'_>], options: &str) -> Parts {
    let scratch = tempfile::tempdir().unwrap();
    let holders = &mut LocalHolders {
        parts,
        scratch: scratch.path(),
        format: Variants::output_format("vcf"),
    };
    let fetch = Variants::look_up_options(clap::Command::new("").no_binary_name(true));
    let look_up = Variants::look_up(&fetch.get_matches_from(options.split_whitespace()));
    let answer = look_up.unwrap().unwrap().answer(holders, true).unwrap();
    answer.parts.iter().map(|path| std::fs::read(path).unwrap()).collect()
}

pub fn all_of(parts: &Parts) -> Vec<PartBytes<'_>> {
    parts.iter().map(whole).collect()
}

/// The ordinary parts of a job over some files.
pub fn count_plainly(bench: &Bench, line: &str, files: &BTreeMap<String, String>) -> Parts {
    files.iter().for_each(|(name, sam)| bench.write(name, sam));
    let paths = Vec::from_iter(files.keys().map(|name| bench.path(name)));
    let scratch = tempfile::tempdir_in(bench.path("")).unwrap();
    let workspace = Workspace::new(scratch.path().into(), 64 << 20);
    let options = LocalOptions { threads: 1, workspace, split_bytes: None };
    let output = run_locally(&*bench.job(line).unwrap(), &paths, &options, &|_| ()).unwrap();
    output.parts.iter().map(|part| std::fs::read(part).unwrap()).collect()
}

/// A data set, and its store.
pub struct Cohort {
    pub store: LocalStore,
    pub files: BTreeMap<String, String>,
    pub members: BTreeMap<String, Members>,
}

impl Cohort {
    pub fn new(bench: &Bench, job: &dyn Job) -> Cohort {
        let store = LocalStore::new(job, Workspace::new(bench.path(""), 1 << 20)).unwrap();
        Cohort { store, files: BTreeMap::new(), members: BTreeMap::new() }
    }

    /// Adds a file, or replaces it.
    pub fn put(&mut self, job: &dyn Job, name: &str, sam: String) {
        let members = self.store.append(job, &[(name, &sam.clone().into_bytes())]).unwrap();
        self.members.insert(name.into(), members);
        self.files.insert(name.into(), sam);
    }

    pub fn present(&self) -> Members {
        self.files.keys().flat_map(|name| self.members[name].iter()).collect()
    }

    /// A version that is brought up to date from `earlier`, and tells its changes `since` another.
    pub fn night(
        &self,
        job: &dyn Job,
        [earlier, since]: [Option<&LocalVersion>; 2],
    ) -> LocalVersion {
        let of_version =
            |since: &LocalVersion| Baseline::Version(JobId(7), since.members.clone(), None);
        let baseline = since.map_or(Baseline::Empty, of_version);
        self.store.version(job, self.present(), earlier, Some(baseline)).unwrap().unwrap()
    }
}

/// The sample of each read group of an awkward file.
fn samples_of(sam: &str) -> BTreeMap<&str, &str> {
    let groups = sam.lines().filter_map(|line| line.strip_prefix("@RG\tID:"));
    groups.map(|group| (&group[..1], group.split_once("SM:").unwrap().1)).collect()
}

/// An awkward file in which each read belongs to one of three samples.
pub fn awkward_file(awkward: &mut Awkward, rng: &mut StdRng) -> String {
    let [first, second, third] = [(); 3].map(|()| format!("SM:s{}", rng.random_range(0..12)));
    let sam = awkward.sam(rng.random_range(0..900));
    let sam = sam.replace("SM:Zoë", &first).replace("SM:ann b", &second);
    let sam = sam.replace("ID:d\n", &format!("ID:d\t{third}\n"));
    only_of(&sam, |_| true).unwrap()
}

/// A file without the reads and the groups of other samples, unless it has none of these.
fn only_of(sam: &str, is_kept: impl Fn(&str) -> bool) -> Option<String> {
    let mut groups = samples_of(sam);
    groups.retain(|_, sample| is_kept(sample));
    let stays = |line: &&str| match line.strip_prefix("@RG\tID:") {
        Some(group) => groups.contains_key(&group[..1]),
        None => {
            let group = line.trim_end().rsplit_once("\tRG:Z:").unwrap_or_default().1;
            line.starts_with('@') || groups.contains_key(group)
        }
    };
    (!groups.is_empty()).then(|| sam.split_inclusive('\n').filter(stays).collect())
}

/// The lines that `changes.tsv` should have after its titles.
fn changes(before: &BTreeMap<String, String>, now: &BTreeMap<String, String>) -> Vec<String> {
    let by_sample = |files| {
        let mut found = BTreeMap::<_, BTreeSet<(&String, &String)>>::new();
        for file @ (_, sam) in BTreeMap::iter(files) {
            let sam: &String = sam;
            for sample in samples_of(sam).into_values() {
                found.entry(sample).or_default().insert(file);
            }
        }
        found
    };
    let (before, now) = (by_sample(before), by_sample(now));
    let line = |sample: &&str| match (before.get(sample), now.get(sample)) {
        (None, _) => Some(format!("{sample}\tadded")),
        (_, None) => Some(format!("{sample}\twithdrawn")),
        (before, now) => (before != now).then(|| format!("{sample}\tchanged")),
    };
    BTreeSet::from_iter(before.keys().chain(now.keys())).into_iter().filter_map(line).collect()
}

fn first_eight_columns(vcf: &str) -> Vec<String> {
    vcf.lines().map(|line| Vec::from_iter(line.split('\t').take(8)).join("\t")).collect()
}

/// Checks each format of a version against jobs that use no store.
fn check_formats(
    (bench, options): (&Bench, &str),
    parts: &Parts,
    [before, now]: [&BTreeMap<String, String>; 2],
    rng: &mut StdRng,
) {
    let plain = count_plainly(bench, options, now);
    let (vcf, changes) = (text("vcf", &plain), changes(before, now));
    let is_fresh =
        |sample: &str| changes.iter().any(|line| line.starts_with(&format!("{sample}\t")));
    let fresh = now.iter().filter_map(|(name, sam)| Some((name.clone(), only_of(sam, is_fresh)?)));
    let (fresh, sites) = (BTreeMap::from_iter(fresh), first_eight_columns(&vcf));
    let new_samples = match fresh.is_empty() {
        true => sites[..sites.partition_point(|line| line.starts_with('#'))].join("\n"),
        false => text("vcf", &count_plainly(bench, options, &fresh)),
    };
    let since = if before.is_empty() { "none" } else { "job-7" };
    let changes = format!("#since\t{since}\nsample\tchange\n{}", changes.join("\n"));
    let sites = sites.join("\n");
    assert_same_lines(text("sites", &plain).lines(), sites.lines());
    for (format, expected) in
        [("vcf", &vcf), ("sites", &sites), ("new-samples", &new_samples), ("changes", &changes)]
    {
        assert_same_lines(text(format, parts).lines(), expected.lines());
        let at_client = text(format, &select(format, parts));
        assert_same_lines(at_client.lines(), expected.lines());
    }

    let all = BTreeSet::from_iter(now.values().flat_map(|sam| samples_of(sam).into_values()));
    let (first, samples) = (rng.random_range(1..20_000), rng.random_range(0..3));
    let regions = format!("long:{first}-{},tiny:5-30", first + rng.random_range(0..5000));
    let regions = rng.random_bool(0.7).then(|| format!(" --regions {regions}"));
    let samples =
        all.into_iter().map(|name| format!(" --samples {name}")).choose_multiple(rng, samples);
    let piece = format!("--format vcf{}", String::from_iter(regions.into_iter().chain(samples)));
    let [found, expected] = [parts, &plain].map(|of| text("vcf", &look_up(&all_of(of), &piece)));
    assert_same_lines(found.lines(), expected.lines());
}

#[test]
fn random_nights_give_what_one_machine_does_and_leave_no_trace() {
    let bench = bench!();
    let options = [
        "",
        "--min-alt-reads 1 --genotypes",
        "--min-alt-reads 2 --genotypes --terse --ploidy X --sexes @sexes --allow-unknown-sexes",
        "--min-alt-reads 1 --min-alt-fraction 0.4",
        "--min-cohort-alt-reads 3",
        "--min-cohort-alt-reads 1 --min-cohort-alt-fraction 0.1 --min-alt-fraction 0.5",
        "--min-alt-reads 2 --regions long:2000-9000,tiny",
        "--min-alt-reads 2 --sites @sites.vcf.gz --min-alt-fraction 0.1",
        "--sites @sites.vcf.gz --only-sites",
    ];
    bench.write("sexes", "s1 M\ns2 M\ns3 M\ns4 0\ns5 F\ns6 F\ns7 M\ns8 F\ns9 M\ns10 F\ns11 F\n");
    for (seed, options) in (0..).zip(options) {
        let (mut awkward, rng) = (Awkward::new(&bench, seed), &mut StdRng::seed_from_u64(seed));
        if options.contains("--sites") {
            bench.write("sites.sam", awkward.sam(100));
            bench.run("--min-alt-reads 1", &["sites.sam"]).unwrap();
            bench.shell("cp out/variants.vcf.gz sites.vcf.gz");
        }
        let job = &*bench.job(options).unwrap();
        let (mut cohort, mut last) = (Cohort::new(&bench, job), None);
        for (night, edits) in [4, 1, 0, 3, 1, 2].into_iter().enumerate() {
            println!("night {night} of seed {seed}, with {options:?}");
            let before = cohort.files.clone();
            for _ in 0..edits {
                let name = format!("file{}.sam", rng.random_range(0..6));
                let goes = night > 0 && cohort.files.len() > 2 && rng.random_bool(0.6);
                if !(goes && cohort.files.remove(&name).is_some()) {
                    cohort.put(job, &name, awkward_file(&mut awkward, rng));
                }
            }
            cohort.store.most_kept = 0;
            let whole = cohort.night(job, [last.as_ref(); 2]);
            assert!(whole.summaries == cohort.night(job, [None, last.as_ref()]).summaries);
            cohort.store.most_kept = rng.random_range(0..4);
            let version = cohort.night(job, [last.as_ref(); 2]);
            if rng.random_bool(0.3) {
                cohort.store.merge(job, &version.members).unwrap();
            }
            let parts = cohort.store.parts(&version);
            check_formats((&bench, options), &parts, [&before, &cohort.files], rng);
            last = Some(version);
        }
    }
}

pub fn lane(sample: &str, reads: &[&str]) -> String {
    let reads = sam_lines(reads).replace('\n', "\tRG:Z:a\n");
    format!("{SMALL_HEADER}@RG\tID:a\tSM:{sample}\n{reads}")
}

#[test]
fn a_top_up_can_earn_a_row_and_can_take_one_away() {
    let bench = bench!();
    let [snv, insertion, plain] =
        ["0 one 1 4M AGGT *", "0 one 1 3M5I1M ACGTTTTTT *", "16 one 1 4M ACGT *"];
    for options in ["--min-alt-fraction 0.4", "--min-alt-fraction 0.4 --pooled"] {
        let job = &*bench.job(options).unwrap();
        let (mut cohort, mut last) = (Cohort::new(&bench, job), None);
        cohort.store.most_kept = 2;
        let nights: [(&[&str], _); 3] =
            [(&[snv, snv, insertion, insertion], 0), (&[snv, insertion], 2), (&[plain; 2], 0)];
        for (night, (reads, rows)) in nights.into_iter().enumerate() {
            let sam = lane("ann", reads).replace("\nr\t", &format!("\nr{night}\t"));
            cohort.put(job, &format!("lane{night}.sam"), sam);
            let version = cohort.night(job, [last.as_ref(), None]);
            let vcf = text("vcf", &cohort.store.parts(&version));
            assert_eq!(vcf, text("vcf", &count_plainly(&bench, options, &cohort.files)));
            assert_eq!(vcf.lines().filter(|line| !line.starts_with('#')).count(), rows);
            last = Some(version);
        }
    }
}

#[test]
fn a_night_writes_only_the_windows_that_it_changes() {
    let bench = bench!();
    let mut awkward = Awkward::new(&bench, 1);
    let job = &*bench.job("").unwrap();
    let mut cohort = Cohort::new(&bench, job);
    cohort.store.most_kept = 1;
    cohort.put(job, "wide.sam", awkward.sam(4000));
    let first = cohort.night(job, [None; 2]);
    let bytes = |version: &LocalVersion| version.summaries[1..].iter().map(Vec::len).sum::<usize>();
    let second = cohort.night(job, [Some(&first); 2]);
    let written = bytes(&second) - bytes(&first);
    assert!(written < 400 * first.summaries.len(), "{written} bytes over {}", bytes(&first));
    assert!(written < bytes(&first) / 4, "{written} bytes over {}", bytes(&first));
    assert!(text("vcf", &cohort.store.parts(&second)) == text("vcf", &cohort.store.parts(&first)));
}

/// The reads of the first range have enough long insertions for several pieces.
#[test]
fn threads_that_share_a_range_write_the_same_summary() {
    let (bench, rng) = (bench!(), &mut StdRng::seed_from_u64(1));
    let mut letters =
        |count| String::from_iter((0..count).map(|_| ['A', 'C', 'G', 'T'][rng.random_range(0..4)]));
    let length = 3072 * 48 * 4;
    bench.write("ref.fa", format!(">wide\n{}\n", letters(length)));
    let job = &*bench.job("--genotypes --min-alt-reads 1").unwrap();
    let store = LocalStore::new(job, Workspace::new(bench.path(""), 64 << 20)).unwrap();
    let (mut cohort, mut last) = (Cohort { store, ..Cohort::new(&bench, job) }, None);
    for night in 0..2 {
        let mut sam = format!("@SQ\tSN:wide\tLN:{length}\n@RG\tID:a\tSM:s{night}\n");
        for read in 0..4000 {
            let (position, bases) = (1 + 3 * read, letters(1040));
            sam += &format!(
                "r{read}\t0\twide\t{position}\t60\t20M1000I20M\t*\t0\t0\t{bases}\t*\tRG:Z:a\n"
            );
        }
        cohort.put(job, &format!("{night}.sam"), sam);
        let [alone, shared] = [1, 3].map(|threads| {
            cohort.store.threads = threads;
            cohort.night(job, [last.as_ref(); 2])
        });
        assert!(alone.summaries == shared.summaries);
        last = Some(shared);
    }
}

/// A plan comes from its client, who may have had it made for another output.
#[test]
fn no_plan_reads_a_sample_that_its_version_leaves_out_of_a_file() {
    let bench = bench!();
    let [of_all, of_ann] = ["", "--samples ann"].map(|options| bench.job(options).unwrap());
    let (mut cohort, snv) = (Cohort::new(&bench, &*of_all), "0 one 1 4M AGGT *");
    let reads = [("a", 3), ("b", 77)].map(|(group, count)| {
        sam_lines(&vec![snv; count]).replace('\n', &format!("\tRG:Z:{group}\n"))
    });
    let groups = "@RG\tID:a\tSM:ann\n@RG\tID:b\tSM:bea\n";
    cohort.put(&*of_all, "both.sam", format!("{SMALL_HEADER}{groups}{}", reads.concat()));
    let [all, ann] = [&of_all, &of_ann].map(|job| {
        let version = cohort.store.version(&**job, cohort.present(), None, None);
        cohort.store.parts(&version.unwrap().unwrap())
    });
    let schema = of_all.summarizes().unwrap().schema();
    let parts_with_bea = |parts: &Parts| {
        let has_her = |(part, of_all): &(&Vec<u8>, &Vec<u8>)| {
            let [part, of_all] =
                [part, of_all].map(|part| Version::open(whole(part)).unwrap().unwrap());
            let bea = of_all.subset(&["bea"]).unwrap();
            part.records(schema, &bea, &KeyRange::ALL).unwrap().next().unwrap().is_some()
        };
        parts.iter().zip(&all).skip(1).filter(has_her).count()
    };
    assert_eq!([&all, &ann].map(parts_with_bea), [1, 0]);
}

/// Its sums take several chunks, and its rows several bands.
#[test]
fn a_site_with_very_many_alleles_is_brought_up_to_date_piece_by_piece() {
    let (bench, options) = (bench!(), "--min-alt-reads 1 --genotypes");
    let barcodes = |sample, numbers: std::ops::Range<usize>| {
        let reads = Vec::from_iter(numbers.map(|number| {
            let letters = (0..8).map(|place| char::from(b"ACGT"[number >> (2 * place) & 3]));
            format!("0 one 1 1M8I1M A{}G *", String::from_iter(letters))
        }));
        lane(sample, &Vec::from_iter(reads.iter().map(String::as_str)))
    };
    let job = &*bench.job(options).unwrap();
    let mut cohort = Cohort::new(&bench, job);
    cohort.put(job, "ann-1.sam", barcodes("ann", 0..9000));
    cohort.put(job, "bea.sam", barcodes("bea", 5000..15_000));
    let first = cohort.night(job, [None; 2]);
    cohort.put(job, "ann-2.sam", barcodes("ann", 8000..10_000));
    cohort.put(job, "bea.sam", barcodes("bea", 0..5000));
    let second = cohort.night(job, [Some(&first), None]);
    assert!(second.summaries == cohort.night(job, [None; 2]).summaries);
    let plain = count_plainly(&bench, options, &cohort.files);
    assert_same_lines(
        text("vcf", &cohort.store.parts(&second)).lines(),
        text("vcf", &plain).lines(),
    );
}

/// A file in memory that counts the bytes that are read of it.
struct Counted<'a>(&'a Vec<u8>, &'a AtomicUsize);

impl ReadAt for Counted<'_> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> sluice_mapreduce::Result<usize> {
        self.0.read_at(offset, buffer).inspect(|bytes| _ = self.1.fetch_add(*bytes, Relaxed))
    }
}

#[test]
fn many_samples_render_alike_on_any_threads_and_a_look_up_reads_only_its_own() {
    let bench = bench!();
    let mut awkward = Awkward::new(&bench, 1);
    let job = &*bench.job("").unwrap();
    let mut cohort = Cohort::new(&bench, job);
    for file in 0..70 {
        let sam = awkward.sam(400).replace("SM:Zoë", &format!("SM:z{file}"));
        cohort.put(job, &format!("{file}.sam"), sam.replace("SM:ann b", &format!("SM:a{file}")));
    }
    let version = cohort.night(job, [None; 2]);
    let (parts, format) = (cohort.store.parts(&version), job.output_format());
    assert!(text("vcf", &parts) == text("vcf", &count_plainly(&bench, "", &cohort.files)));

    let read_for = |options| {
        let bytes = AtomicUsize::new(0);
        let files = Vec::from_iter(parts.iter().map(|part| Counted(part, &bytes)));
        let counted = files.iter().map(|file| PartBytes { file, ..whole(file.0) });
        look_up(&Vec::from_iter(counted), options);
        bytes.into_inner()
    };
    let all = read_for("--format vcf");
    for some in [read_for("--regions long:7000-9000"), read_for("--samples z7,a9")] {
        assert!(some < all / 4, "{some} of {all} bytes");
    }

    cohort.store.merge(job, &version.members).unwrap();
    let [alone, together] =
        [(1, parts), (3, cohort.store.parts(&version))].map(|(threads, parts)| {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
            let mut file = Vec::new();
            let render = |part| pool.install(|| format.write_part(whole(part), &[], &mut file));
            (Vec::from_iter(parts.iter().map(render).map(Result::unwrap)), file)
        });
    assert!(alone == together);
}

const SMALL_OPTIONS: &str = "--min-alt-reads 2 --genotypes --ploidy X --allow-unknown-sexes";

/// A night with a top-up, on which each kind of chunk, an annex and a deep cell occur.
fn small_night(bench: &Bench) -> (Cohort, LocalVersion) {
    let job = &*bench.job(SMALL_OPTIONS).unwrap();
    let reads = [
        "0 one 1 4M AGGT *",
        "16 one 1 3M5I1M ACGTTNTTT *",
        "0 one 9 2M1D2M ACTA III#",
        "16 two 3 2M3100D1M GGN *",
    ];
    let mut cohort = Cohort::new(bench, job);
    cohort.put(job, "ann-1.sam", lane("ann", &reads));
    cohort.put(job, "bea.sam", lane("bea", &["0 one 1 4M ACGT *"; 70]));
    cohort.put(job, "cat.sam", lane("cat", &["0 two 1 4M GGTG *"; 2]));
    let first = cohort.night(job, [None; 2]);
    cohort.store.merge(job, &first.members).unwrap();
    let top_up = [&reads[..], &["0 one 5 1M A *"]].concat();
    cohort.put(job, "ann-2.sam", lane("ann", &top_up).replace("\nr\t", "\nq\t"));
    cohort.files.remove("cat.sam");
    let second = cohort.night(job, [Some(&first); 2]);
    (cohort, second)
}

/// The parts of a version, which must give what a job over the cohort's files does.
fn checked_parts(bench: &Bench, cohort: &Cohort, version: &LocalVersion) -> Parts {
    let parts = cohort.store.parts(version);
    assert_eq!(
        text("vcf", &parts),
        text("vcf", &count_plainly(bench, SMALL_OPTIONS, &cohort.files))
    );
    parts
}

fn small_version(bench: &Bench) -> Parts {
    let (cohort, version) = small_night(bench);
    checked_parts(bench, &cohort, &version)
}

/// A store outlives releases. Never write this file again once it is released; add another for a new form.
#[test]
fn a_version_that_was_stored_in_the_first_form_is_still_read() {
    let bench = bench!();
    let fresh = small_version(&bench);
    let path =
        |form| format!("{}/tests/variants/{form}-store-form.bin", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("WRITE_STORE_FIXTURE").is_some() {
        std::fs::write(path("sixth"), postcard::to_stdvec(&fresh).unwrap()).unwrap();
    }
    // The second form's ledger has a sample of each file's reads, and its batches say what they were merged from.
    // The third's has the lane map and the sketch of each file. The fourth's blobs name their sections, and its notes their reference.
    // Neither of those was released. The fifth packs what is drawn of a file's reads, and the sixth has their footprint too.
    let [stored, second, third, fourth, fifth, latest]: [Parts; 6] =
        ["first", "second", "third", "fourth", "fifth", "sixth"]
            .map(|form| postcard::from_bytes(&std::fs::read(path(form)).unwrap()).unwrap());
    for format in ["vcf", "sites", "new-samples", "changes"] {
        assert_eq!(text(format, &stored), text(format, &fresh));
    }
    assert_eq!(text("vcf", &stored).lines().filter(|line| !line.starts_with('#')).count(), 4);
    assert!(text("changes", &stored).ends_with("ann\tchanged\ncat\twithdrawn\n"));
    // No export reads the ledger or the sums, but the next night does.
    assert!(latest == fresh, "a stored form has changed, and later nights must read the old one");

    [stored, second, fifth, latest].iter().for_each(|stored| count_on_from(&bench, stored));
    [third, fourth].iter().for_each(|unreleased| refuse_a_night_on(&bench, unreleased));
}

/// Its sketches cannot be read, so a copy of one of its files might pass.
fn refuse_a_night_on(bench: &Bench, stored: &Parts) {
    let (job, (mut cohort, mut version)) =
        (&*bench.job(SMALL_OPTIONS).unwrap(), small_night(bench));
    cohort.store.load(&mut version, stored).unwrap();
    cohort.put(job, "dan.sam", lane("dan", &["0 one 2 4M CGTT *"; 2]));
    let night = cohort.store.version(job, cohort.present(), Some(&version), None);
    let refusal = night.err().expect("a night is refused").to_string();
    assert!(refusal.contains("written by an unreleased build"), "{refusal}");
}

fn count_on_from(bench: &Bench, stored: &Parts) {
    let (job, (mut cohort, mut version)) =
        (&*bench.job(SMALL_OPTIONS).unwrap(), small_night(bench));
    cohort.store.load(&mut version, stored).unwrap();
    cohort.store.most_kept = 1;
    cohort.put(job, "dan.sam", lane("dan", &["0 one 2 4M CGTT *"; 2]));
    checked_parts(bench, &cohort, &cohort.night(job, [Some(&version); 2]));
    cohort.files.remove("dan.sam");
    cohort.put(job, "bea-2.sam", lane("bea", &["0 one 1 4M AGGT *"; 3]));
    cohort.files.remove("ann-2.sam");
    cohort
        .store
        .merge(job, &version.members.iter().chain(cohort.present().iter()).collect())
        .unwrap();
    let next = checked_parts(bench, &cohort, &cohort.night(job, [Some(&version); 2]));
    assert!(text("changes", &next).ends_with("change\nann\tchanged\nbea\tchanged\n"));
    cohort.put(job, "copy.sam", cohort.files["bea.sam"].clone());
    let refusal =
        cohort.store.version(job, cohort.present(), None, None).err().unwrap().to_string();
    assert!(refusal.contains("bea.sam and copy.sam have the same reads"), "{refusal}");
}

#[test]
fn parquet_has_the_same_table_as_from_ordinary_parts() {
    let bench = bench!();
    let (parts, format) = (small_version(&bench), Variants::output_format("parquet"));
    let files = |parts: &Parts| {
        let header = format.read_header(whole(&parts[0])).unwrap();
        Vec::from_iter(parts.iter().map(|part| {
            let mut file = Vec::new();
            format.write_part(whole(part), &header, &mut file).map(|_| file).unwrap()
        }))
    };
    for selected in [select("parquet", &parts), look_up(&all_of(&parts), "--regions one,two")] {
        assert!(files(&parts) == files(&selected));
    }
}

/// If this fails, every cohort would be read afresh after an upgrade. A new option that changes the pileups must
/// leave the key as it is while it has its default.
#[test]
fn the_key_of_a_store_is_the_same_in_every_release() {
    let bench = bench!();
    let filters =
        "--pooled --exclude-flags 4 --min-mapq 20 --min-baseq 7 --exclude-spliced --regions one";
    let key =
        |options| spec(&*bench.job(options).unwrap()).unwrap().key.to_string()[..16].to_owned();
    assert_eq!(["", filters].map(key), ["4fbe7dcb02c1a5d1", "06e9cff23dc54b60"]);
}

#[test]
fn the_keys_tell_which_jobs_share_a_store_and_its_sums() {
    let bench = bench!();
    bench.write("sheet.tsv", "sample\tfile\nx\ta.sam\n");
    bench.write("sexes", "x M\n");
    bench.write("sites.vcf", "one\t2\t.\tC\tG\n");
    let of = |options: &str| spec(&*bench.job(options).unwrap()).unwrap();
    assert_eq!(of("--sample-sheet @sheet.tsv --format parquet --allow-duplicates"), of(""));
    let (sexed, unsexed) = (
        of("--genotypes --ploidy X --sexes @sexes"),
        of("--genotypes --ploidy X --allow-unknown-sexes"),
    );
    assert_eq!(["x", "y"].map(sexed.remarks.differences(&unsexed.remarks)), [true, false]);
    assert_eq!(CohortSpec { remarks: unsexed.remarks.clone(), ..sexed }, unsexed);
    let other_sums = ["--min-alt-reads 2", "--min-cohort-alt-reads 9", "--sites @sites.vcf"];
    for options in other_sums.into_iter().chain(["--genotypes", "--terse"]) {
        let (other, usual) = (of(options), of(""));
        assert!(other.summary_key != usual.summary_key, "{options}");
        assert_eq!(
            CohortSpec { summary_key: usual.summary_key, index_floor: usual.index_floor, ..other },
            usual
        );
    }
    for options in ["--min-baseq 14", "--pooled", "--regions one", "--count-mates-once"] {
        assert!(of(options).key != of("").key && of(options).grid == of("").grid, "{options}");
        assert_eq!(of(options).is_worth_filling, !options.contains("regions"));
    }
    for (bases, ranges) in [(40_000, 14), (2_000_000, 47)] {
        bench.write("ref.fa", format!(">one\n{}\n", "A".repeat(bases)));
        assert_eq!(of("").grid.len() + 1, ranges);
    }
}
