//! The sums that versions share, and the index of calls, which a store makes and drops by itself.

use crate::backup::{copies, wipe_and_restore};
use crate::sandbox::{Sandbox, until};
use crate::store_homes::{files_with, store, until_at_rest};
use rand::{Rng, SeedableRng, rngs::StdRng};
use sluice::local_cluster::Signal;
use std::fs;
use std::io::Read;

const JOB: &str = "variants --reference wide.fa --genotypes --min-alt-reads 2";
const LENGTH: usize = 1_500_000;

/// A reference whose sums take about a megabyte, and the samples that have been given reads of it.
struct Study {
    sandbox: Sandbox,
    genome: Vec<u8>,
    rng: StdRng,
    samples: usize,
}

impl Study {
    fn new(schedulers: u32) -> Study {
        Study::of(Sandbox::with_cluster(&format!(
            "--workers 3 --threads 1 --schedulers {schedulers}"
        )))
    }

    fn of(sandbox: Sandbox) -> Study {
        let mut rng = StdRng::seed_from_u64(1);
        let genome = Vec::from_iter((0..LENGTH).map(|_| b"ACGT"[rng.random_range(0..4)]));
        fs::write(sandbox.path("wide.fa"), [b">wide\n", &genome[..], b"\n"].concat()).unwrap();
        fs::create_dir_all(sandbox.path("cohort")).unwrap();
        Study { sandbox, genome, rng, samples: 0 }
    }

    /// Writes a sample with reads up to a position. Each place has two reads, with one SNV.
    fn write(&mut self, name: &str, end: usize) {
        let mut sam = format!("@SQ\tSN:wide\tLN:{LENGTH}\n@RG\tID:a\tSM:{name}\n");
        for place in (0..end - 300).step_by(200) {
            let start = place + self.rng.random_range(0..100);
            let mut bases = self.genome[start..start + 150].to_vec();
            bases[self.rng.random_range(0..150)] = b'A';
            let bases = String::from_utf8(bases).unwrap();
            for flag in [0, 16] {
                sam += &format!(
                    "{name}{place}.{flag}\t{flag}\twide\t{}\t60\t150M\t*\t0\t0\t{bases}\t*\tRG:Z:a\n",
                    start + 1
                );
            }
        }
        fs::write(self.sandbox.path(&format!("cohort/{name}.sam")), sam).unwrap();
    }

    fn add(&mut self, name: &str, end: usize) {
        self.write(name, end);
        let verb = if self.samples == 0 { "put" } else { "add" };
        self.sandbox.ok(&format!("data {verb} cohort cohort/{name}.sam"));
        self.samples += 1;
    }

    /// Returns the job, and the VCF that one machine makes of its files.
    fn night(&self) -> (u64, Vec<u8>) {
        let report = self
            .sandbox
            .ok(&format!("run {JOB} --overwrite --deliver changes -o changes data:cohort"));
        self.sandbox.ok(&format!("run {JOB} --overwrite --cluster= -o here cohort/*.sam"));
        (report["job"].as_u64().unwrap(), self.sandbox.vcf("here"))
    }

    /// How often the leaders have logged this.
    fn logged(&self, text: &str) -> usize {
        self.sandbox
            .shell(&format!("cat cluster/scheduler-*.log | grep -c '{text}' || true"))
            .trim()
            .parse()
            .unwrap()
    }

    fn bytes_of_output(&self, job: u64) -> u64 {
        let files = self.sandbox.ok(&format!("data ls job-{job}"))["files"].take();
        files.as_array().unwrap().iter().map(|file| file["bytes"].as_u64().unwrap()).sum()
    }

    /// Those in its trash are among them.
    fn bytes_of_sums_on_worker(&self, worker: u32) -> u64 {
        let command = format!(
            "grep -rlZ VarSums1 cluster/worker-{worker} 2>/dev/null | xargs -0r cat 2>/dev/null | wc -c || true"
        );
        self.sandbox.shell(&command).trim().parse().unwrap()
    }

    /// Adds samples until a night's version has done without its sums. Returns that night, before which `then` was called.
    fn night_that_drops_its_sums(&mut self, then: impl Fn(&Sandbox)) -> (u64, Vec<u8>) {
        for name in ["Ada", "Bea"] {
            self.add(name, LENGTH);
            self.night();
        }
        self.add("Zebedee", LENGTH);
        let night = self.night();
        then(&self.sandbox);
        for number in 0..3 {
            self.add(&format!("s{number}"), LENGTH);
            self.night();
        }
        let dropped = format!("does without its sums job={}$", night.0);
        until("its sums are dropped", || self.logged(&dropped) > 0);
        night
    }

    #[track_caller]
    fn reads_back(&self, (job, vcf): &(u64, Vec<u8>)) {
        self.sandbox.ok(&format!("fetch {job} -o fetched --overwrite"));
        assert!(self.sandbox.vcf("fetched") == *vcf, "job {job} differs");
    }
}

#[test]
fn old_versions_are_read_without_the_reference_or_any_read_file() {
    let mut study = Study::new(1);
    let mut nights = Vec::new();
    for number in 0..8 {
        study.add(&format!("s{number}"), LENGTH);
        nights.push(study.night());
    }
    let sandbox = &study.sandbox;
    let new_since = format!(
        "fetch {} --new-since {} --regions wide:1-90000 --carriers",
        nights[3].0, nights[2].0
    );
    until("the index is made", || study.logged("has added to its index") > 0);
    let latest = study.bytes_of_output(nights[7].0);
    until("the sums of all nights take three times the latest", || {
        study.bytes_of_sums_on_worker(1) <= 3 * latest
    });
    until_at_rest(sandbox, 3);
    sandbox.shell("rm -r wide.fa* cohort");
    sandbox.signal("worker-2", Signal::KILL);
    let carriers = sandbox.shell(&format!("sluice {new_since} | tail -n +2 | cut -f5 | sort -u"));
    assert_eq!(carriers.trim(), "s3");
    nights.iter().for_each(|night| study.reads_back(night));
    assert!(study.logged("has made the sums of an old version again") >= 3);
}

#[test]
fn a_small_night_shares_the_sums_and_an_erasure_leaves_no_layer_with_its_sample() {
    let mut study = Study::new(1);
    study.add("Ada", LENGTH);
    let first = study.night();
    study.add("Zebedee", 5000);
    let second = study.night();
    study.add("Cleo", 9000);
    let third = study.night();
    let sandbox = &study.sandbox;
    assert!(study.bytes_of_output(third.0) < study.bytes_of_output(first.0) / 10);
    sandbox.ok(&format!("data rm job-{}", first.0));
    [&second, &third].into_iter().for_each(|night| study.reads_back(night));

    let carriers = |of: &str| {
        sandbox.shell(&format!("sluice fetch {of} --carriers --frequencies --regions wide:1-20000"))
    };
    let plainly = || {
        let job = sandbox
            .ok(&format!("run {JOB} --overwrite --reuse pileups -o plain data:cohort"))["job"]
            .take();
        let answer = carriers(&job.to_string());
        sandbox.ok(&format!("data rm job-{job}"));
        answer
    };
    until("the index is made", || study.logged("has added to its index") > 0);
    assert_eq!(carriers(&third.0.to_string()), plainly());

    fs::remove_file(sandbox.path("cohort/Zebedee.sam")).unwrap();
    sandbox.ok("data drop cohort Zebedee.sam");
    let fourth = study.night();
    [second.0, third.0].iter().for_each(|job| _ = sandbox.ok(&format!("data rm job-{job}")));
    assert_eq!(carriers(&fourth.0.to_string()), plainly());
    study.reads_back(&fourth);
    // The changes of that night name the sample.
    let fifth = study.night();
    sandbox.ok(&format!("data rm job-{}", fourth.0));
    until_at_rest(sandbox, 3);
    until("no worker has the sample", || files_with(sandbox, "*", "Zebedee").is_empty());
    assert_eq!(store(sandbox).files, 2);
    study.reads_back(&fifth);
}

#[test]
fn a_backup_brings_back_its_head_after_later_nights() {
    let mut study = Study::new(3);
    study.add("Ada", LENGTH);
    let first = study.night();
    study.sandbox.ok("admin backup early");
    for number in 0..5 {
        study.add(&format!("s{number}"), LENGTH);
        study.night();
    }
    study.sandbox.shell("rm -r wide.fa* cohort");
    wipe_and_restore(&study.sandbox, "early");
    study.reads_back(&first);
}

#[test]
fn a_backup_brings_back_a_version_whose_sums_were_dropped_after_it() {
    let mut study = Study::new(3);
    let night = study.night_that_drops_its_sums(|sandbox| _ = sandbox.ok("admin backup early"));
    study.sandbox.shell("rm -r wide.fa* cohort");
    wipe_and_restore(&study.sandbox, "early");
    study.reads_back(&night);
}

#[test]
fn a_version_without_its_sums_has_no_more_copies_than_its_reference() {
    let mut study = Study::new(1);
    let (job, _) = study.night_that_drops_its_sums(|_| ());
    let sandbox = &study.sandbox;
    sandbox.signal("worker", Signal::KILL);
    until("the workers have left", || sandbox.workers_up() == 0);
    let mut references = sandbox.blobs();
    let packed_bytes = LENGTH as u64 / 4;
    references.retain(|blob| {
        (packed_bytes..packed_bytes * 9 / 8).contains(&blob.metadata().unwrap().len())
    });
    assert_eq!(references.len(), 3, "the sums went before the reference had its third copy");
    references.iter().for_each(|blob| fs::remove_file(blob).unwrap());
    sandbox.restart();
    until("only the version without sums is short of copies", || {
        copies(sandbox, &format!("job-{job}")) == 0 && copies(sandbox, "job-1") == 3
    });
}

#[test]
fn a_fetch_of_a_version_without_its_sums_waits_for_the_holders_of_a_range() {
    let mut study = Study::new(1);
    let (job, vcf) = study.night_that_drops_its_sums(|_| ());
    let sandbox = &study.sandbox;
    sandbox.signal("worker", Signal::KILL);
    until("the workers have left", || sandbox.workers_up() == 0);
    let failures = || study.logged("a step on the cohort store has failed");
    let before = failures();
    let fetch = sandbox.start(&format!("fetch {job} -o fetched"));
    until("that has been tried many times", || {
        failures() >= before + 6 || fetch.said().contains("error")
    });
    sandbox.restart();
    fetch.ends_with(0);
    assert!(sandbox.vcf("fetched") == vcf);
}

#[test]
fn an_erasure_reaches_the_sums_that_were_made_again() {
    let mut study = Study::new(1);
    let night = study.night_that_drops_its_sums(|_| ());
    study.reads_back(&night);
    let sandbox = &study.sandbox;
    sandbox.ok("data withdraw cohort Zebedee --outputs");
    until("no worker has the sample", || files_with(sandbox, "?", "Zebedee").is_empty());
    let kept = study.bytes_of_output(1) + study.bytes_of_output(2);
    // The head, which has moved on without the sample, is the only other version.
    until("no sums of it are left", || study.bytes_of_sums_on_worker(1) < 2 * kept);
}

#[test]
fn the_sums_name_nobody_whom_the_sexes_list() {
    let mut study = Study::new(1);
    study.add("Ada", 9000);
    study.add("Bob", 9000);
    let sandbox = &study.sandbox;
    sandbox.write("sexes", "Ada F\nBob M\nZebedee M\n");
    let job = format!("{JOB} --ploidy X --sexes sexes");
    sandbox.ok(&format!("run {job} --deliver changes -o changes data:cohort"));
    sandbox.ok(&format!("run {job} --cluster= -o here cohort"));
    study.reads_back(&(1, sandbox.vcf("here")));
    let summaries = sandbox.shell("grep -rl VarSums1 cluster/worker-?/blobs");
    assert!(summaries.lines().count() > 40);
    for path in summaries.lines() {
        let blob = fs::read(sandbox.path(path)).unwrap();
        // Its manifest is compressed.
        let frames =
            (0..blob.len()).filter(|start| blob[*start..].starts_with(&[0x28, 0xb5, 0x2f, 0xfd]));
        let mut text = Vec::new();
        for start in frames {
            let frame = zstd::Decoder::new(&blob[start..]).unwrap();
            _ = frame.single_frame().read_to_end(&mut text);
        }
        let text = String::from_utf8_lossy(&text);
        assert!(text.contains("genotypes") && !text.contains("Zebedee"), "{path}: {text}");
    }
}

#[test]
fn old_versions_in_a_folder_are_read_without_their_sums_and_with_the_sexes_that_they_had() {
    let mut study = Study::of(Sandbox::new());
    let options =
        "--reference wide.fa --genotypes --min-alt-reads 2 --ploidy X --allow-unknown-sexes";
    study.sandbox.ok(&format!("cohort init study {options}"));
    let new_since = |version: usize| {
        format!(
            "sluice fetch study --version {version} --new-since {} --regions wide:1-90000 --carriers",
            version - 1
        )
    };
    let mut nights = Vec::new();
    for number in 1..=9 {
        study.write(&format!("s{number}"), LENGTH);
        let sandbox = &study.sandbox;
        sandbox.write("sexes", if number < 5 { "s1 M\n" } else { "s1 F\ns2 M\n" });
        sandbox.ok(&format!("cohort add study cohort/s{number}.sam --sexes sexes"));
        sandbox.ok("cohort update study");
        sandbox.ok(&format!("run variants {options} --sexes sexes --overwrite -o here cohort"));
        nights.push((sandbox.vcf("here"), (number > 1).then(|| sandbox.shell(&new_since(number)))));
    }
    let sandbox = &study.sandbox;
    sandbox.shell("rm -r wide.fa* cohort");
    let bytes_of_sums = |sweep: &str| -> u64 {
        sandbox.ok(&format!("cohort sweep {sweep}"));
        let folder = sweep.split(' ').next().unwrap();
        sandbox
            .shell(&format!("grep -rlZ VarSums1 {folder} | xargs -0 cat | wc -c"))
            .trim()
            .parse()
            .unwrap()
    };
    sandbox.shell("cp -r study copy");
    let (all, latest) = (bytes_of_sums("study"), bytes_of_sums("copy --keep 1"));
    assert!(all <= 2 * latest, "{all} bytes for {latest}");
    for (version, (vcf, news)) in (1..).zip(nights) {
        sandbox.shell(&format!(
            "SLUICE_CACHE=$PWD/empty sluice fetch study --version {version} -o fetched --overwrite"
        ));
        assert!(sandbox.vcf("fetched") == vcf, "version {version} differs");
        assert!(
            news.is_none_or(|news| news == sandbox.shell(&new_since(version))),
            "version {version}"
        );
    }

    sandbox.ok("cohort withdraw study s4");
    sandbox.ok("cohort update study");
    assert_eq!(sandbox.ok("cohort sweep study")["versions"], serde_json::json!([1, 2, 3, 10]));
    sandbox.ok("fetch study --version 3 -o fetched --overwrite");
}

#[test]
fn the_sums_check_an_allele_anywhere_in_a_window_that_has_one_read() {
    let mut study = Study::new(1);
    study.add("Ada", 301);
    let (job, _) = study.night();
    let sandbox = &study.sandbox;
    sandbox.shell("rm -r wide.fa* cohort");
    let ask = |reference: char, alternative: char| {
        let allele = format!("wide:2500:{reference}:{alternative}");
        sandbox.shell(&format!(
            "SLUICE_CACHE=$PWD/empty sluice fetch {job} --alleles {allele} 2>&1 || echo refused"
        ))
    };
    let right = char::from(study.genome[2499]);
    let wrong = if right == 'A' { 'C' } else { 'A' };
    let answer = ask(right, wrong);
    assert!(answer.contains("\nwide\t2500\t") && !answer.contains("refused"), "{answer}");
    let refusal = ask(wrong, right);
    assert!(refusal.contains("refused") && !refusal.contains("only with the job's"), "{refusal}");
}

#[test]
fn an_erasure_reaches_an_index_that_a_lost_history_has_made() {
    let mut study = Study::new(3);
    study.add("Ada", 9000);
    study.add("Zebedee", 9000);
    study.night();
    let sandbox = &study.sandbox;
    until("the index is made", || study.logged("has added to its index") > 0);
    until_at_rest(sandbox, 3);
    sandbox.ok("admin backup early");

    // A lower threshold has the index made again.
    let layers = study.logged("has added to its index");
    let lower = JOB.replace("--min-alt-reads 2", "--min-alt-reads 1");
    sandbox.ok(&format!("run {lower} -o lower data:cohort"));
    until("it is made again", || study.logged("has added to its index") > layers);
    wipe_and_restore(sandbox, "early");
    until_at_rest(sandbox, 3);
    sandbox.ok("data withdraw cohort Zebedee --outputs");
    until("no worker has the sample", || files_with(sandbox, "?", "Zebedee").is_empty());
}
