//! A cohort in a folder, with no cluster.

mod copies;
mod exports;
mod faults;
mod growth;
mod kept_by_exports;
mod refused_exports;

use crate::sandbox::{Sandbox, VARIANTS};
use serde_json::{Value, json};
use sluice_testing::pack_has_name;
use std::collections::BTreeSet;
use std::fs;

/// Makes the empty cohort `study`, and `ann.sam` and so on. Ann's reads lie at position 100, Bea's at 200, and so on.
pub fn five_people(sandbox: &Sandbox, url: &str, options: &str) {
    sandbox.write("reference.fa", format!(">c\n{}\n", "A".repeat(10_000)));
    for (place, name) in ["Ann", "Bea", "Cleo", "Dora", "Edna"].into_iter().enumerate() {
        write_sam(sandbox, &format!("{}.sam", name.to_lowercase()), &[(name, 100 * (place + 1))]);
    }
    sandbox.ok(&format!("cohort init {url} --reference reference.fa {options}"));
}

/// Each read group has a sample, and reads at one position. Ann's first group is called Ann.0.
fn write_sam(sandbox: &Sandbox, name: &str, groups: &[(&str, usize)]) {
    let mut header = String::from("@SQ\tSN:c\tLN:10000\n");
    let mut reads = String::new();
    for (id, (sample, at)) in groups.iter().enumerate() {
        header += &format!("@RG\tID:{sample}.{id}\tSM:{sample}\n");
        reads +=
            &format!("r{at}\t0\tc\t{at}\t60\t1M\t*\t0\t0\tC\tI\tRG:Z:{sample}.{id}\n").repeat(5);
    }
    sandbox.write(name, header + &reads);
}

/// Each carrier's sample, position and depth.
pub fn carriers(sandbox: &Sandbox, source: &str) -> String {
    let cut = r#"awk 'NR > 1 { print $5 "@" $2 ($6 == 5 ? "" : "x" $6) }'"#;
    sandbox.shell(&format!("sluice fetch {source} --carriers | {cut} | xargs")).trim().into()
}

/// Makes a version, and returns its changes.
pub fn changes(sandbox: &Sandbox, arguments: &str) -> String {
    sandbox.ok(&format!("cohort update {arguments} -o night --overwrite"));
    sandbox.shell("grep -v ^sample night/changes.tsv | xargs").trim().into()
}

/// The files of `study` that have a name. It must be too long to occur by chance.
pub fn files_with(sandbox: &Sandbox, name: &str) -> Vec<String> {
    let files = sandbox.shell("find study -type f");
    let has_it = |file: &&str| pack_has_name(&fs::read(sandbox.path(file)).unwrap(), name);
    files.lines().filter(has_it).map(String::from).collect()
}

/// After a sweep `study` has only its settings, its register, its batches, and the head's layers of sums and of the index.
#[track_caller]
fn check_no_garbage(sandbox: &Sandbox) {
    assert_eq!(sandbox.ok("cohort sweep study --keep 1")["versions"].as_array().unwrap().len(), 1);
    assert_eq!(sandbox.ok("cohort verify study")["objects"], sandbox.names("study/data").len());
    let latest = sandbox.shell("logs=(study/log/*); head -1 ${logs[0]}");
    let manifest: Value = serde_json::from_str(&latest).unwrap();
    assert_eq!(manifest["tickets"], json!({}));
    let versions = manifest["versions"].as_object().unwrap();
    let (_, head) = versions.iter().max_by_key(|(id, _)| id.parse::<u64>().unwrap()).unwrap();
    // Two of the same members would be one too many. That is not so of sums, since each version has its own.
    let distinct = |layers: &Value, field: &str| {
        let layers = layers.as_array().unwrap().iter();
        BTreeSet::from_iter(layers.map(|layer| layer[field].to_string())).len()
    };
    let needed = 1
        + manifest["register"].as_array().unwrap().len()
        + distinct(&manifest["batches"], "members")
        + head["sums"].as_array().unwrap().len()
        + distinct(&manifest["index"], "covers");
    assert_eq!(sandbox.names("study/data").len(), needed, "{latest}");
}

#[test]
fn nights_read_only_new_files_and_give_what_one_run_gives_even_once_moved_and_without_any_input() {
    let mut sandbox = Sandbox::new();
    let expected = sandbox.cohort(3_000_000);
    sandbox.ok(&format!("run {VARIANTS} --genotypes -o called cohort/*.bam"));
    for (url, options) in [("plain", ""), ("study", "--genotypes")] {
        sandbox.ok(&format!("cohort init {url} --reference cohort/reference.fa {options}"));
    }
    sandbox.shell(
        "sluice cohort add plain cohort; sluice cohort update plain; sluice fetch plain -o all",
    );
    assert_eq!(sandbox.vcf("all"), expected);

    sandbox.ok("cohort add study cohort/S001.bam cohort/S002.bam cohort/S003.bam");
    assert_eq!(changes(&sandbox, "study"), "#since none S001 added S002 added S003 added");
    let first = sandbox.shell("sluice fetch study");
    sandbox.shell("mv study moved; mkdir kept; mv cohort/*.bam kept; rm -r cohort");
    let cache = sandbox.path("another-cache");
    sandbox.set("SLUICE_CACHE", cache.to_string_lossy());
    let added = sandbox.ok("cohort add moved kept");
    assert_eq!((&added["new_files"], &added["known_files"]), (&2.into(), &3.into()));
    assert_eq!(sandbox.ok("cohort add moved kept")["read_bytes"], 0);
    sandbox.shell("rm -r kept another-cache");
    assert_eq!(changes(&sandbox, "moved"), "#since job-1 S004 added S005 added");
    assert_eq!(sandbox.shell("bcftools query -l night/new-samples.vcf.gz | xargs"), "S004 S005\n");
    sandbox.shell("cmp <(bcftools view -H night/sites.vcf.gz | cut -f1-5) <(bcftools view -H called/*.gz | cut -f1-5)");
    sandbox.shell("rm -r another-cache; sluice fetch moved -o whole");
    assert_eq!(sandbox.vcf("whole"), sandbox.vcf("called"));
    assert_eq!(sandbox.shell("sluice fetch moved --version 1"), first);
    let rows =
        |question: &str| sandbox.shell(&format!("sluice fetch moved {question} | grep -vc '^#'"));
    let count = |question: &str| rows(question).trim().parse::<usize>().unwrap();
    assert_eq!(count("--new-since 1"), count("") - count("--version 1"));
    assert_eq!(count("--coverage --regions chr1:1-500"), 6);
    assert_eq!(count("--sample-stats"), 6);
    let base = sandbox.shell("sluice fetch moved --regions chr1 | awk '!/^#/ && length($4 $5) == 2 && !n++ { print $2, $4, $5 }'");
    let [at, base, known] = Vec::from_iter(base.split_whitespace())[..] else { panic!("{base}") };
    let other = ["A", "C", "G"].into_iter().find(|letter| ![base, known].contains(letter)).unwrap();
    assert_eq!(count(&format!("--alleles chr1:{at}:{base}:{other}")), 1);
}

#[test]
fn a_night_that_touches_few_windows_keeps_few_sums_and_an_erasure_takes_those_under_it_too() {
    let sandbox = Sandbox::new();
    sandbox.write("reference.fa", format!(">c\n{}\n", "A".repeat(10_000)));
    sandbox.ok("cohort init study --reference reference.fa");
    let everywhere = Vec::from_iter((1..=4000).map(|at| ("Wilhelmina", 2 * at)));
    write_sam(&sandbox, "wide.sam", &everywhere);
    write_sam(&sandbox, "ann.sam", &[("Ann", 9500)]);
    let sums_after = |file: &str| {
        sandbox.ok(&format!("cohort add study {file}"));
        let before = sandbox.ok("cohort ls study")["bytes"].as_u64().unwrap();
        sandbox.ok("cohort update study");
        sandbox.ok("cohort ls study")["bytes"].as_u64().unwrap() - before
    };
    let (whole, delta) = (sums_after("wide.sam"), sums_after("ann.sam"));
    assert!(2 * delta < whole, "{delta} of {whole}");
    sandbox.ok("cohort sweep study --keep 1");
    sandbox.shell("sluice run variants --reference reference.fa -o all *.sam; sluice fetch study | cmp - <(zcat all/*.gz)");
    sandbox.shell("sluice cohort withdraw study Wilhelmina; sluice cohort update study; sluice cohort sweep study");
    assert_eq!(files_with(&sandbox, "Wilhelmina"), [""; 0]);
    assert_eq!(carriers(&sandbox, "study"), "Ann@9500");
}

#[test]
fn a_reader_needs_no_right_to_write() {
    let sandbox = Sandbox::unprivileged();
    five_people(&sandbox, "study", "");
    sandbox.shell("sluice cohort add study *.sam; sluice cohort update study; chmod -R a-w study");
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@200 Cleo@300 Dora@400 Edna@500");
    sandbox.shell("sluice cohort ls study; sluice cohort verify study");
    sandbox.fails("cohort withdraw study Ann", "Permission denied");
    sandbox.shell("chmod -R u+w study");
}

#[test]
fn changes_count_from_the_last_delivery_and_old_versions_stay_until_a_sweep_is_told_otherwise() {
    let sandbox = Sandbox::new();
    five_people(&sandbox, "study", "--genotypes --ploidy X");
    sandbox.write("sexes", "Ann F\nBea F\n");
    sandbox.ok("cohort add study ann.sam bea.sam --sexes sexes");
    assert_eq!(changes(&sandbox, "study"), "#since none Ann added Bea added");
    sandbox.ok("cohort add study cleo.sam");
    sandbox.fails("cohort update study", "gives no sex for these samples");
    sandbox.write("sexes", "Bea M\nCleo F\nDora F\n");
    sandbox.ok("cohort add study --sexes sexes");
    assert_eq!(sandbox.ok("cohort update study")["version"], 2);
    assert_eq!(sandbox.ok("cohort update study")["version"], 2);
    write_sam(&sandbox, "ann.sam", &[("Ann", 150)]);
    sandbox.fails("cohort add study ann.sam", "give --replace");
    sandbox.ok("cohort add study ann.sam dora.sam --replace");
    sandbox.fails("cohort update study -o night", "exists and is not empty");
    sandbox.fails("cohort update study -o study/night", "one in the other");
    assert_eq!(
        changes(&sandbox, "study"),
        "#since job-1 Ann changed Bea changed Cleo added Dora added"
    );
    assert_eq!(sandbox.shell("sluice fetch study --carriers | grep Bea | cut -f11"), "1\n");
    assert_eq!(changes(&sandbox, "study"), "#since job-3");
    assert_eq!(changes(&sandbox, "study --since 2"), "#since job-2 Ann changed Dora added");
    sandbox.shell(
        "sluice cohort drop study dora.sam; sluice cohort update study; sluice cohort sweep study",
    );
    assert_eq!(carriers(&sandbox, "study --version 1"), "Ann@100 Bea@200");
    assert_eq!(sandbox.ok("cohort sweep study --keep 1")["versions"], json!([6]));
    sandbox.fails("fetch study --version 5 -o old", "has no version 5");
    assert_eq!(changes(&sandbox, "study"), "#since job-5 Dora withdrawn");
    assert_eq!(carriers(&sandbox, "study"), "Ann@150 Bea@200 Cleo@300");
}

#[test]
fn a_withdrawal_holds_at_once_and_leaves_no_name_in_any_file_sheet_list_or_version() {
    const NAME: &str = "Wilhelmina";
    let sandbox = Sandbox::new();
    five_people(&sandbox, "study", "--genotypes");
    write_sam(&sandbox, "wilhelmina.sam", &[(NAME, 600)]);
    write_sam(&sandbox, "shared.sam", &[("Bea", 700), (NAME, 800)]);
    write_sam(&sandbox, "swapped.sam", &[(NAME, 900)]);
    sandbox.shell(&format!("sed -i s/{NAME}.0/lane/ swapped.sam"));
    write_sam(&sandbox, "barcode.sam", &[("unknown", 1000)]);
    let lines = format!(
        "ann.sam,,Ann\nwilhelmina.sam,,{NAME}\nshared.sam,Bea.0,Bea\nshared.sam,{NAME}.1,{NAME}\n"
    );
    sandbox.write(
        "sheet.csv",
        format!("file,read_group,sample\n{lines}swapped.sam,,Cleo\nbarcode.sam,,{NAME}\n"),
    );
    sandbox.write("sexes", format!("Ann F\n{NAME} M\n"));
    let add = "cohort add study --sample-sheet sheet.csv --sexes sexes";
    sandbox.ok(&format!("{add} ann.sam"));
    assert_eq!(changes(&sandbox, "study"), "#since none Ann added");
    let all = format!("{add} ann.sam wilhelmina.sam shared.sam swapped.sam barcode.sam");
    sandbox.ok(&all);
    assert_eq!(
        changes(&sandbox, "study"),
        format!("#since job-1 Bea added Cleo added {NAME} added")
    );
    assert!(
        files_with(&sandbox, NAME).len() >= 3,
        "the search finds the register, the batch and the sums"
    );

    sandbox.fails("cohort withdraw study Wilma", "has no sample Wilma");
    sandbox.fails(&format!("cohort withdraw study {NAME}"), "--confirm");
    sandbox.ok(&format!("cohort withdraw study {NAME} --confirm"));
    sandbox.fails("fetch study -o refused", "has a withdrawn sample");
    sandbox.fails("cohort sweep study", "not erased yet");
    sandbox.shell("mkdir away; mv shared.sam swapped.sam away");
    assert!(changes(&sandbox, "study").ends_with(&format!("{NAME} withdrawn")));
    assert_eq!(sandbox.ok("cohort sweep study")["versions"], json!([1, 3]));
    assert_eq!(files_with(&sandbox, NAME), [""; 0]);
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@700 Cleo@900");

    // The same files again, one under another name and without its sheet, and two new ones.
    sandbox.shell("mv away/* .; cp barcode.sam renamed.sam");
    write_sam(&sandbox, "wilhelmina-2.sam", &[(NAME, 1100)]);
    write_sam(&sandbox, "late.sam", &[(NAME, 1200), ("Dora", 1300)]);
    assert_eq!(sandbox.ok(&all)["new_files"], 0);
    let added = sandbox.ok("cohort add study renamed.sam wilhelmina-2.sam late.sam");
    assert_eq!(added["withdrawn_files"].as_array().unwrap().len(), 2);
    assert_eq!(changes(&sandbox, "study"), "#since job-3 Dora added");
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@700 Cleo@900 Dora@1300");
    assert_eq!(files_with(&sandbox, NAME), [""; 0]);
    sandbox.ok("cohort verify study");
}

#[test]
fn changes_that_would_have_to_name_an_erased_person_are_refused_until_the_name_is_given_again() {
    let sandbox = Sandbox::new();
    five_people(&sandbox, "study", "");
    write_sam(&sandbox, "x.sam", &[("Wilhelmina", 600)]);
    sandbox.ok("cohort add study ann.sam x.sam");
    changes(&sandbox, "study");
    sandbox.shell("sluice cohort withdraw study Wilhelmina; sluice cohort update study");
    assert_eq!(sandbox.ok("cohort sweep study")["has_untold_withdrawals"], true);
    assert_eq!(files_with(&sandbox, "Wilhelmina"), [""; 0]);
    sandbox.fails("cohort update study -o refused", "repeat `sluice cohort withdraw study`");
    sandbox.ok("cohort withdraw study Wilhelmina");
    assert_eq!(changes(&sandbox, "study"), "#since job-1 Wilhelmina withdrawn");
    assert_eq!(sandbox.ok("cohort sweep study")["has_untold_withdrawals"], false);
    assert_eq!(files_with(&sandbox, "Wilhelmina"), [""; 0]);

    sandbox.shell("sluice cohort withdraw study Ann; sluice cohort readmit study Wilhelmina");
    assert_eq!(changes(&sandbox, "study"), "#since job-3 Ann withdrawn");
    assert_eq!(carriers(&sandbox, "study"), "");
    sandbox.ok("cohort add study ann.sam x.sam");
    assert_eq!(changes(&sandbox, "study"), "#since job-4 Wilhelmina added");
}

#[test]
fn recorded_reads_change_hands_only_by_a_relabel_which_needs_no_file() {
    let sandbox = Sandbox::new();
    five_people(&sandbox, "study", "");
    sandbox.ok("cohort add study ann.sam bea.sam cleo.sam");
    changes(&sandbox, "study");
    sandbox.write("first.csv", "file,sample\nann.sam,P1\nbea.sam,P2\ncleo.sam,Cleo\ndora.sam,P4\n");
    assert_eq!(
        sandbox.ok("cohort add study ann.sam bea.sam cleo.sam --sample-sheet first.csv")["new_files"],
        2
    );
    assert_eq!(
        changes(&sandbox, "study"),
        "#since job-1 Ann withdrawn Bea withdrawn P1 added P2 added"
    );
    sandbox.write("swapped.csv", "file,sample\nann.sam,P2\nbea.sam,P1\n");
    sandbox.fails(
        "cohort add study ann.sam bea.sam --sample-sheet swapped.csv",
        "`sluice cohort relabel study",
    );
    sandbox.shell("rm *.sam; sluice cohort relabel study --sample-sheet swapped.csv");
    assert_eq!(changes(&sandbox, "study"), "#since job-2 P1 changed P2 changed");
    assert_eq!(carriers(&sandbox, "study"), "P2@100 P1@200 Cleo@300");
    sandbox.shell("sluice cohort withdraw study P1; sluice cohort update study");
    assert_eq!(sandbox.ok("cohort sweep study")["versions"], json!([4]));
    assert_eq!(carriers(&sandbox, "study"), "P2@100 Cleo@300");

    write_sam(&sandbox, "edna.sam", &[("Edna", 500)]);
    sandbox.fails("cohort add study edna.sam --sample-sheet first.csv", "reads of ann.sam to");
    sandbox.fails("cohort add study edna.sam --sample-sheet swapped.csv", "add a line for it");
    assert_eq!(
        sandbox.ok("cohort add study edna.sam")["unnamed_files"].as_array().unwrap().len(),
        1
    );
    sandbox.ok("cohort update study");
    assert_eq!(carriers(&sandbox, "study"), "P2@100 Cleo@300 Edna@500");
}

#[test]
fn a_cohort_counts_mates_once_as_one_machine_does() {
    let sandbox = Sandbox::new();
    sandbox.cohort(3_000_000);
    let options = "--reference cohort/reference.fa --count-mates-once";
    sandbox.ok(&format!("cohort init study {options}"));
    sandbox.ok("cohort add study cohort");
    sandbox.ok("cohort update study");
    sandbox.ok("fetch study -o stored");
    sandbox.ok(&format!("run variants {options} -o once cohort"));
    sandbox.ok("run variants --reference cohort/reference.fa -o twice cohort");
    assert!(sandbox.vcf("stored") == sandbox.vcf("once"));
    let rows = |name| sandbox.shell(&format!("gzip -dc {name}/variants.vcf.gz | grep -v '^#'"));
    assert!(rows("once") != rows("twice"));
}

#[test]
fn input_that_is_bad_or_can_be_meant_in_two_ways_is_refused_and_changes_nothing() {
    let sandbox = Sandbox::new();
    sandbox.cohort(3_000_000);
    let init = "cohort init study --reference cohort/reference.fa";
    sandbox.fails("cohort init cohort --reference cohort/reference.fa", "is not empty");
    sandbox.fails(&format!("{init} --samples S001"), "choose some with `sluice fetch`");
    sandbox.fails("cohort add study cohort", "is no cohort");
    assert_eq!(sandbox.ok(init)["is_new"], true);
    assert_eq!(sandbox.ok(init)["is_new"], false);
    sandbox.fails(&format!("{init} --genotypes"), "other options");
    sandbox.fails("cohort update study", "has no files");
    sandbox.ok("cohort add study cohort/S001.bam");
    sandbox.fails("fetch study -o out", "has no version yet");
    let before = sandbox.ok("cohort ls study");
    sandbox.shell(
        "head -c 200000 cohort/S002.bam >cut.bam; cp cohort/S001.bam copy.bam; mkdir other
        cp cohort/S003.bam other/S002.bam; cp cohort/S002.bam holed.bam
        dd if=/dev/zero of=holed.bam bs=1k seek=200 count=4 conv=notrunc 2>&1",
    );
    for (files, reason) in [
        ("cut.bam", "cut.bam is truncated"),
        ("holed.bam", "holed.bam"),
        ("copy.bam", "have equal content"),
        ("cohort/S002.bam other/S002.bam", "would both be called S002.bam"),
    ] {
        sandbox.fails(&format!("cohort add study cohort/S004.bam {files}"), reason);
        assert_eq!(sandbox.ok("cohort ls study"), before);
    }
    sandbox.exits(2, "cohort add study cohort --part 0/2", "from 1");
    sandbox.shell("samtools view -h cohort/S001.bam >same.sam; sluice cohort add study same.sam");
    sandbox.fails("cohort update study", "`sluice cohort drop study FILE`");
    sandbox.shell("sluice cohort drop study same.sam; sluice cohort update study");
}

#[test]
fn the_tasks_of_an_array_add_each_file_once_and_their_small_batches_end_in_a_few_objects() {
    let sandbox = Sandbox::new();
    five_people(&sandbox, "study", "");
    let names = Vec::from_iter((100..160).map(|number| format!("P{number}")));
    for (name, at) in names.iter().zip(100..) {
        write_sam(&sandbox, &format!("reads/{name}.sam"), &[(name, at)]);
    }
    // Each part is run twice at once, beside updates and sweeps.
    sandbox.shell(
        "sluice cohort add study reads/P100.sam; tasks=
        for part in {1..8} {1..8}; do sluice cohort add study reads --part $part/8 --threads 1 & tasks+=\" $!\"; done
        for night in 1 2 3; do sluice cohort update study --threads 2; sluice cohort sweep study --keep 1; done
        for task in $tasks; do wait $task; done
        sluice cohort update study; sluice cohort sweep study --keep 1; sluice cohort verify study",
    );
    let expected = Vec::from_iter(names.iter().zip(100..).map(|(name, at)| format!("{name}@{at}")));
    assert_eq!(carriers(&sandbox, "study"), expected.join(" "));
    let batches = sandbox.ok("cohort ls study")["batches"].as_u64().unwrap() as usize;
    assert!(batches <= 9, "{batches}");
    check_no_garbage(&sandbox);
}

#[test]
fn a_change_writes_only_its_own_rows_of_the_register_and_a_withdrawal_leaves_none() {
    let sandbox = Sandbox::new();
    five_people(&sandbox, "study", "");
    for number in 0..1000 {
        write_sam(
            &sandbox,
            &format!("many/{number}.sam"),
            &[(&format!("Person-{number}-"), 1000 + number)],
        );
    }
    let segments = || {
        let latest = sandbox.shell("logs=(study/log/*); head -1 ${logs[0]}");
        let stack = serde_json::from_str::<Value>(&latest).unwrap()["register"].take();
        let bytes = |segment: &Value| segment[0]["bytes"].as_u64().unwrap();
        Vec::from_iter(stack.as_array().unwrap().iter().map(bytes))
    };
    sandbox.shell("sluice cohort add study many; sluice cohort update study -o night");
    let whole = segments()[0];

    write_sam(&sandbox, "many/8.sam", &[("Person-8-", 50)]);
    sandbox.shell("sluice cohort add study ann.sam; sluice cohort drop study 7.sam 9.sam");
    sandbox.shell("sluice cohort add study --replace many/8.sam many/9.sam");
    assert!(
        matches!(segments()[..], [own, old] if old == whole && 50 * own < old),
        "{:?}",
        segments()
    );
    assert_eq!(
        changes(&sandbox, "study"),
        "#since job-1 Ann added Person-7- withdrawn Person-8- changed"
    );
    sandbox.fails("cohort drop study 7.sam", "has no file 7.sam");
    sandbox.shell("cp many/10.sam twin.sam");
    sandbox.fails("cohort add study twin.sam", "10.sam");

    sandbox.shell("sluice cohort withdraw study Person-7- Person-11-; sluice cohort add study bea.sam many/7.sam");
    assert_eq!(changes(&sandbox, "study"), "#since job-2 Bea added Person-11- withdrawn");
    check_no_garbage(&sandbox);
    for name in ["Person-7-", "Person-11-"] {
        assert_eq!(files_with(&sandbox, name), [""; 0]);
    }
}

#[test]
fn a_withdrawal_erases_the_name_that_a_sample_had_before_a_relabel() {
    let sandbox = Sandbox::new();
    sandbox.write("ploidy", "c 1 10000 M 1\n");
    five_people(&sandbox, "study", "--genotypes --ploidy-file ploidy");
    write_sam(&sandbox, "lane.sam", &[("Wilhelmina", 600)]);
    sandbox.write("sheet.csv", "sample,file\nAnn,ann.sam\nPseudonym,lane.sam\n");
    sandbox.write("sexes", "Ann F\nWilhelmina F\nPseudonym F\n");
    sandbox.shell(
        "sluice cohort add study ann.sam lane.sam --sexes sexes; sluice cohort update study
         sluice cohort relabel study --sample-sheet sheet.csv; sluice cohort update study
         sluice cohort withdraw study Pseudonym; sluice cohort update study; sluice cohort sweep study",
    );
    assert_eq!(files_with(&sandbox, "Pseudonym"), [""; 0]);
    assert_eq!(files_with(&sandbox, "Wilhelmina"), [""; 0]);
}

#[test]
fn a_second_withdrawal_erases_a_name_that_a_header_has_on_anothers_reads() {
    let sandbox = Sandbox::new();
    five_people(&sandbox, "study", "");
    write_sam(&sandbox, "own.sam", &[("Wilhelmina", 600)]);
    write_sam(&sandbox, "lane.sam", &[("Wilhelmina", 700)]);
    sandbox.write("sheet.csv", "sample,file\nCleo,lane.sam\n");
    sandbox.shell(
        "sed -i s/Wilhelmina[.]0/lane/ lane.sam
         sluice cohort add study lane.sam; sluice cohort relabel study --sample-sheet sheet.csv
         sluice cohort add study own.sam; sluice cohort withdraw study Wilhelmina --confirm
         sluice cohort readmit study Wilhelmina; sluice cohort update study
         sluice cohort withdraw study Wilhelmina --confirm; sluice cohort update study; sluice cohort sweep study",
    );
    assert_eq!(files_with(&sandbox, "Wilhelmina"), [""; 0]);
    assert_eq!(carriers(&sandbox, "study"), "Cleo@700");
}

#[test]
fn changes_that_need_an_erased_earlier_name_are_given_it_and_nobody_is_withdrawn_by_that() {
    for has_namesake in [false, true] {
        let sandbox = Sandbox::new();
        five_people(&sandbox, "study", "");
        write_sam(&sandbox, "lane.sam", &[("Wilhelmina", 600)]);
        write_sam(&sandbox, "namesake.sam", &[("Wilhelmina", 700)]);
        sandbox.write("sheet.csv", "sample,file\nAnn,ann.sam\nPseudonym,lane.sam\n");
        sandbox.ok("cohort add study ann.sam lane.sam");
        changes(&sandbox, "study");
        sandbox.shell(
            "sluice cohort relabel study --sample-sheet sheet.csv
             sluice cohort withdraw study Pseudonym; sluice cohort update study",
        );
        assert_eq!(sandbox.ok("cohort sweep study")["has_untold_withdrawals"], true);
        assert_eq!(files_with(&sandbox, "Wilhelmina"), [""; 0]);
        if !has_namesake {
            sandbox.fails("cohort update study -o none", "by the names that they had then");
            let said = sandbox.shell("sluice cohort withdraw study Wilhelmina");
            assert!(said.starts_with("nobody was withdrawn as Wilhelmina"), "{said}");
            let both = sandbox.ok("cohort withdraw study Wilhelmina Pseudonym --confirm");
            assert_eq!(both["withdrawn"], json!(["Pseudonym"]));
            assert_eq!(both["earlier_names"], json!(["Wilhelmina"]));
            assert_eq!(changes(&sandbox, "study"), "#since job-1 Wilhelmina withdrawn");
            sandbox.ok("cohort sweep study");
            assert_eq!(files_with(&sandbox, "Wilhelmina"), [""; 0]);
        }
        sandbox.fails("cohort add study namesake.sam", "as the reads of a withdrawn sample were");
        sandbox.write("sheet.csv", "sample,file\nOther,namesake.sam\n");
        sandbox.ok("cohort add study namesake.sam --sample-sheet sheet.csv");
        sandbox.write("sheet.csv", "sample,file\nWilhelmina,namesake.sam\n");
        sandbox.ok("cohort relabel study --sample-sheet sheet.csv");
        let told = if has_namesake { "Wilhelmina changed" } else { "Wilhelmina added" };
        assert!(changes(&sandbox, "study").ends_with(told));
        assert_eq!(carriers(&sandbox, "study"), "Ann@100 Wilhelmina@700");
    }
}

#[test]
fn reads_without_a_group_go_by_the_name_under_which_their_file_has_come_back() {
    let sandbox = Sandbox::new();
    five_people(&sandbox, "study", "");
    sandbox.shell(
        r"printf 'stray%s\t0\tc\t900\t60\t1M\t*\t0\t0\tC\tI\n' 1 2 3 4 5 >> ann.sam
          printf 'sample,file,read_group\nP1,ann.sam,Ann.0\n' > sheet
          sluice cohort add study ann.sam --sample-sheet sheet; sluice cohort update study",
    );
    assert_eq!(carriers(&sandbox, "study"), "P1@100 ann@900");
    sandbox.shell(
        "sluice cohort drop study ann.sam; mv ann.sam back.sam; sed -i s/ann.sam/back.sam/ sheet
         sluice cohort add study back.sam --sample-sheet sheet; sluice cohort update study",
    );
    assert_eq!(carriers(&sandbox, "study"), "P1@100 back@900");
}
