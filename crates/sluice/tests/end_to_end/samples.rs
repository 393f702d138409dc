//! A data set by its samples: subsets, withdrawals, and the files that it does not take.

use crate::kept::write_reads;
use crate::sandbox::{Sandbox, VARIANTS, until};
use serde_json::{Value, json};
use sluice::local_cluster::Signal;

/// Writes a file in which each of these samples has a read group, and an allele of her own.
pub fn write_file(sandbox: &Sandbox, stem: &str, samples: &[&str]) {
    let groups = String::from_iter(
        (0..).zip(samples).map(|(id, sample)| format!("@RG\tID:{id}\tSM:{sample}\n")),
    );
    let tags = Vec::from_iter((0..samples.len()).map(|id| format!("\tRG:Z:{id}")));
    let place = |sample: &str| stem.bytes().chain(sample.bytes()).map(u32::from).sum();
    let reads = samples.iter().zip(&tags).map(|(sample, tag)| (place(sample), "G", &tag[..]));
    write_reads(sandbox, &format!("cohort/{stem}.sam"), &groups, &Vec::from_iter(reads));
}

pub fn three_files() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_file(&sandbox, "one", &["S1"]);
    write_file(&sandbox, "two", &["S2"]);
    write_file(&sandbox, "mixed", &["S2", "S3"]);
    sandbox
}

pub fn columns(sandbox: &Sandbox, job: &Value) -> String {
    sandbox
        .shell(&format!("sluice fetch {} | grep CHROM | cut -f 10- | xargs", job["job"]))
        .trim()
        .into()
}

fn holders(answer: &Value) -> Vec<(u64, bool)> {
    let holder = |output: &Value| (output["job"].as_u64().unwrap(), output["doubt"].is_null());
    answer["outputs"].as_array().unwrap().iter().map(holder).collect()
}

#[test]
fn a_withdrawal_erases_her_pileups_also_from_a_shared_file_and_a_worker_that_was_down() {
    let sandbox = three_files();
    sandbox.ok("data put cohort cohort/*.sam");
    // Only pileups have the name that the sheet gives her.
    sandbox.write("sheet", "sample,file,read_group\nAda,one.sam,\nWilhelmina,two.sam,\nWilhelmina,mixed.sam,0\nCleo,mixed.sam,1\n");
    let run = format!("run {VARIANTS} --sample-sheet sheet data:cohort");
    sandbox.ok(&format!("{run} --stages 1"));
    sandbox.ok(&format!("{run} --deliver changes"));
    let others = sandbox.ok(&format!("{run} --samples Ada"));
    let traces = || sandbox.shell("grep -rlsa Wilhelmina cluster/worker-*/ || true");
    assert!(traces().contains("blobs"), "{}", traces());
    let kept_runs = || sandbox.shell("find cluster -path '*/kept/*' -type f").lines().count();
    assert!(kept_runs() >= 3);

    sandbox.fails("data withdraw cohort S2", "a sample sheet calls it Wilhelmina");
    sandbox.signal("worker-3", Signal::KILL);
    let answer = sandbox.ok("data withdraw cohort Wilhelmina --outputs");
    assert_eq!(
        (&answer["dropped_files"], &answer["kept_files"]),
        (&json!(["two.sam"]), &json!(["mixed.sam"]))
    );
    assert_eq!(holders(&answer), [(1, true), (2, true)]);
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.restart();
    until("she is erased", || traces().is_empty() && kept_runs() == 1);
    assert_eq!(columns(&sandbox, &others), "Ada");
    assert!(sandbox.ok("audit").to_string().contains("withdrawal of Wilhelmina"));

    assert!(sandbox.shell("sluice data add cohort cohort/*.sam 2>&1").contains("stay out"));
    assert_eq!(columns(&sandbox, &sandbox.ok(&run)), "Ada Cleo");
    assert_eq!(columns(&sandbox, &sandbox.ok(&format!("run {VARIANTS} data:cohort"))), "S1 S3");
    sandbox.ok("data readmit cohort Wilhelmina");
    sandbox.ok("data add cohort cohort/two.sam");
    sandbox.ok(&format!("run {VARIANTS} -o back data:cohort"));
    sandbox.ok(&format!("run {VARIANTS} --cluster= -o here cohort/*.sam"));
    assert!(sandbox.vcf("back") == sandbox.vcf("here"));
}

#[test]
fn a_withdrawal_names_what_it_may_not_remove_and_spares_a_namesake() {
    let sandbox = three_files();
    let [ada, eve] = ["ada", "eve"].map(|user| {
        sandbox.ok(&format!("credentials issue cluster/credentials --user {user}"));
        format!("--credential cluster/credentials/client-{user}.pem")
    });
    sandbox.ok(&format!("{ada} data put cohort cohort/*.sam"));
    write_file(&sandbox, "namesake", &["S2"]);
    sandbox.ok(&format!("{ada} data put other cohort/namesake.sam"));
    sandbox.ok(&format!("{ada} share data:cohort eve"));
    sandbox.ok(&format!("{ada} run {VARIANTS} --pooled data:cohort"));
    sandbox.ok(&format!("{ada} run {VARIANTS} data:other"));
    sandbox.ok(&format!("{ada} run wordcount data:cohort"));
    sandbox.ok(&format!("{eve} run {VARIANTS} data:cohort"));
    sandbox.ok(&format!("{ada} run {VARIANTS} --samples S3 data:cohort"));

    sandbox.fails(&format!("{eve} data withdraw cohort S2"), "only ada");
    sandbox.fails(&format!("{ada} data withdraw cohort S1 S22"), "nobody was withdrawn");
    let answer = sandbox.ok(&format!("{ada} data withdraw cohort S2"));
    assert_eq!(holders(&answer), [(1, true), (2, false), (3, true), (4, true)]);
    sandbox.ok(&format!("{eve} run {VARIANTS} --pooled data:cohort"));
    sandbox.fails(&format!("{ada} data withdraw cohort S2 --outputs"), "job-4 (only eve");
    assert_eq!(holders(&sandbox.ok("data withdraw cohort S2 --outputs")), [(2, false), (4, true)]);
    // Another kind of job reads all of a shared file, also after the withdrawal.
    sandbox.ok(&format!("{ada} run wordcount data:cohort"));
    let said = sandbox.shell("sluice data withdraw cohort S2");
    assert!(said.contains("job-7 of ada holds S2") && !said.contains("no output"), "{said}");
}

#[test]
fn nobody_is_withdrawn_while_a_file_may_be_anybodys() {
    let sandbox = three_files();
    let run = format!("run {VARIANTS} --deliver changes data:cohort");
    // Its header is too long to be read when the file is added, and its groups go by the file's name.
    let groups = (1..4000).map(|id| format!("@RG\tID:an-empty-read-group-{id}\n"));
    let header = format!("@RG\tID:0\tSM:S2\n{}", String::from_iter(groups));
    write_reads(&sandbox, "cohort/S2.reads", &header, &[(100, "G", "\tRG:Z:0")]);
    sandbox.shell("rm cohort/two.sam");
    for name in ["cohort", "plain"] {
        sandbox.ok(&format!("data put {name} cohort/*.sam cohort/S2.reads"));
        sandbox.fails(&format!("data withdraw {name} S2"), "whose reads are in S2.reads;");
    }
    sandbox.ok("data relabel plain --headers");
    assert_eq!(sandbox.ok("data withdraw plain S2")["dropped_files"], json!(["S2.reads"]));

    // Her new file has a name in its header that the sheet overrules.
    let sheet = "sample,file\nAda,one.sam\nBea,S2.reads\nCleo,mixed.sam\nBea,late.sam\n";
    sandbox.write("sheet", sheet);
    sandbox.ok(&format!("{run} --sample-sheet sheet --allow-unused-lines"));
    write_file(&sandbox, "late", &["S2"]);
    sandbox.ok("data add cohort cohort/late.sam");
    sandbox.fails("data withdraw cohort Bea", "whose reads are in late.sam;");
    sandbox.ok(&format!("{run} --sample-sheet sheet"));
    let answer = sandbox.ok("data withdraw cohort Bea --outputs");
    assert_eq!(answer["dropped_files"], json!(["S2.reads", "late.sam"]));
}

#[test]
fn a_sheet_cannot_bring_her_back_from_a_shared_file_that_is_called_after_her() {
    let sandbox = three_files();
    sandbox.shell("mv cohort/mixed.sam cohort/S2.sam");
    sandbox.ok("data put cohort cohort/S2.sam");
    sandbox.ok("data withdraw cohort S2");
    sandbox.write("sheet", "sample,file,read_group\nBea,S2.sam,0\nCleo,S2.sam,1\n");
    let job = sandbox.ok(&format!("run {VARIANTS} --sample-sheet sheet data:cohort"));
    assert_eq!(columns(&sandbox, &job), "Cleo");
}

#[test]
fn an_output_from_her_earlier_absence_is_not_removed() {
    let sandbox = three_files();
    sandbox.ok("data put cohort cohort/one.sam cohort/two.sam");
    sandbox.ok("data withdraw cohort S2");
    sandbox.ok("data add cohort cohort/mixed.sam");
    let job = sandbox.ok(&format!("run {VARIANTS} data:cohort"));
    sandbox.ok("data readmit cohort S2");
    sandbox.ok("data add cohort cohort/two.sam");
    sandbox.ok("data drop cohort one.sam");
    sandbox.ok(&format!("run {VARIANTS} data:cohort"));
    assert_eq!(holders(&sandbox.ok("data withdraw cohort S2 --outputs")), [(2, true)]);
    assert_eq!(columns(&sandbox, &job), "S1 S3");
}

#[test]
fn her_file_stays_if_an_output_has_its_reads_without_a_group() {
    let sandbox = three_files();
    let reads = [(100, "G", "\tRG:Z:0"), (200, "G", "")];
    write_reads(&sandbox, "cohort/loose.sam", "@RG\tID:0\tSM:S1\n", &reads);
    sandbox.ok("data put cohort cohort/*.sam");
    let run = format!("run {VARIANTS} data:cohort");
    sandbox.ok(&format!("{run} --samples S1,loose"));
    let answer = sandbox.ok("data withdraw cohort S1");
    assert_eq!(answer["dropped_files"], json!(["one.sam"]));
    assert_eq!(columns(&sandbox, &sandbox.ok(&run)), "S2 S3 loose");
}

#[test]
fn an_uncounted_file_is_dropped_only_if_all_of_its_reads_are_hers() {
    let sandbox = three_files();
    for (stem, tag) in [("own", "\tRG:Z:0"), ("loose", ""), ("unlisted", "\tRG:Z:9")] {
        let reads = [(100, "G", "\tRG:Z:0"), (200, "G", tag)];
        write_reads(&sandbox, &format!("new/{stem}-s.sam"), "@RG\tID:0\tSM:S1\n", &reads);
        sandbox.shell(&format!(
            "cd new; samtools view -o {stem}-b.bam {stem}-s.sam
            samtools view -T ../cohort/reference.fa -o {stem}-c.cram {stem}-s.sam"
        ));
    }
    let adopt = format!("adopt adopted {}", sandbox.path("new").display());
    for (name, command) in [("uploaded", "put uploaded new/*"), ("adopted", &adopt)] {
        sandbox.ok(&format!("data {command}"));
        let answer = sandbox.ok(&format!("data withdraw {name} S1"));
        assert_eq!(answer["dropped_files"], json!(["own-b.bam", "own-c.cram", "own-s.sam"]));
        assert_eq!(answer["ungrouped_files"], answer["kept_files"]);
        let answer = sandbox.ok(&format!("data withdraw {name} loose-s"));
        assert_eq!(answer["dropped_files"], json!(["loose-s.sam"]));
        let job = sandbox.ok(&format!("run {VARIANTS} data:{name}"));
        assert_eq!(columns(&sandbox, &job), "loose-b loose-c unlisted-b unlisted-c unlisted-s");
    }
}

#[test]
fn a_file_that_is_left_with_its_reads_without_a_group_is_not_taken_for_renamed() {
    let sandbox = three_files();
    let reads = [(100, "G", "\tRG:Z:0"), (200, "G", "")];
    write_reads(&sandbox, "cohort/loose.sam", "@RG\tID:0\tSM:S1\n", &reads);
    sandbox.ok("data put cohort cohort/loose.sam");
    sandbox.ok("data withdraw cohort S1");
    sandbox.ok(&format!("run {VARIANTS} data:cohort"));
    sandbox.ok("data add cohort cohort/two.sam");
    assert_eq!(sandbox.ok("data withdraw cohort loose")["dropped_files"], json!(["loose.sam"]));
}

#[test]
fn reads_that_a_job_has_passed_over_are_not_dropped_with_her() {
    let sandbox = three_files();
    let reads = [(100, "G", "\tRG:Z:0"), (200, "G", "")];
    write_reads(&sandbox, "cohort/loose.sam", "@RG\tID:0\tSM:S1\n", &reads);
    sandbox.ok("data put uploaded cohort/*.sam");
    sandbox.ok(&format!("data adopt adopted {}", sandbox.path("cohort").display()));
    for (name, option) in [("uploaded", "--min-mapq 61"), ("adopted", "--regions c:1-150")] {
        sandbox.ok(&format!("run {VARIANTS} {option} data:{name}"));
    }
    sandbox.shell("rm cohort/one.sam");
    sandbox.fails("data withdraw adopted S1", "one.sam cannot be read");
    sandbox.ok("data drop adopted one.sam");
    for name in ["uploaded", "adopted"] {
        sandbox.ok(&format!("data withdraw {name} S1"));
        let job = sandbox.ok(&format!("run {VARIANTS} data:{name}"));
        assert_eq!(columns(&sandbox, &job), "S2 S3 loose");
    }
}

#[test]
fn anothers_file_with_the_same_bytes_as_hers_can_be_added_again() {
    let sandbox = three_files();
    sandbox.shell("cp cohort/mixed.sam cohort/mirror.sam");
    sandbox.write(
        "sheet",
        "sample,file,read_group\nAda,mirror.sam,\nBea,mixed.sam,0\nCleo,mixed.sam,1\n",
    );
    let run = format!("run {VARIANTS} --sample-sheet sheet --allow-duplicates data:cohort");
    sandbox.ok("data put cohort cohort/mirror.sam cohort/mixed.sam");
    sandbox.ok(&run);
    sandbox.ok("data withdraw cohort Bea");
    sandbox.ok("data add cohort cohort/mirror.sam cohort/mixed.sam");
    assert_eq!(columns(&sandbox, &sandbox.ok(&run)), "Ada Cleo");
}

#[test]
fn a_shared_file_keeps_its_sheets_names_between_a_withdrawal_and_the_next_night() {
    let sandbox = three_files();
    sandbox.write(
        "sheet",
        "sample,file,read_group\nAda,one.sam,\nBea,mixed.sam,0\nCleo,mixed.sam,1\n",
    );
    sandbox.ok("data put cohort cohort/one.sam cohort/mixed.sam");
    sandbox.ok(&format!("run {VARIANTS} --sample-sheet sheet --deliver changes data:cohort"));
    sandbox.ok("data withdraw cohort Bea");
    assert_eq!(sandbox.ok("data ls cohort --samples")["unknown_files"], json!([]));
    assert_eq!(sandbox.ok("data withdraw cohort Cleo")["dropped_files"], json!(["mixed.sam"]));
}

#[test]
fn a_sheet_can_give_a_copy_of_her_shared_file_to_others() {
    let sandbox = three_files();
    sandbox.shell("cp cohort/mixed.sam cohort/mirror.sam; cp cohort/mixed.sam cohort/late.sam");
    let sheet = "sample,file,read_group\nBea,mixed.sam,0\nCleo,mixed.sam,1\nDora,mirror.sam,0\nEve,mirror.sam,1\n";
    sandbox.write("sheet", sheet);
    let run = format!("run {VARIANTS} --sample-sheet sheet --allow-duplicates data:cohort");
    sandbox.ok("data put cohort cohort/mirror.sam cohort/mixed.sam");
    sandbox.ok(&run);
    sandbox.ok("data withdraw cohort Bea Eve");
    assert_eq!(columns(&sandbox, &sandbox.ok(&run)), "Cleo Dora");
    sandbox.ok("data add cohort cohort/late.sam");
    sandbox.write("sheet", format!("{sheet}Ada,late.sam,\n"));
    assert_eq!(columns(&sandbox, &sandbox.ok(&run)), "Ada Cleo Dora");
    // No sheet brings withdrawn reads back, whatever it calls them.
    sandbox.write("sheet", format!("{sheet}Ada,late.sam,1\n"));
    assert_eq!(columns(&sandbox, &sandbox.ok(&run)), "Ada Cleo Dora");
    sandbox.write("sheet", format!("{sheet}Ada,late.sam,\n").replace("Bea", "Fay"));
    assert_eq!(columns(&sandbox, &sandbox.ok(&run)), "Ada Cleo Dora");
    sandbox.write("sheet", format!("{sheet}Ada,late.sam,\n").replace("Bea", "Dora"));
    sandbox.fails(&run, "that are a withdrawn sample's");
}

#[test]
fn nights_go_on_when_a_new_file_of_a_withdrawn_sample_comes_and_goes() {
    let sandbox = three_files();
    sandbox.ok("data put cohort cohort/*.sam");
    sandbox.ok("data withdraw cohort S1");
    let night = || {
        sandbox.ok(&format!("run {VARIANTS} --deliver changes --overwrite -o night data:cohort"))
    };
    let rows = || sandbox.shell(&format!("sluice fetch {}", night()["job"]));
    let without_her = rows();
    write_file(&sandbox, "late", &["S1"]);
    let add = "data add cohort cohort/late.sam";
    for edit in [add, "data drop cohort late.sam", add] {
        sandbox.ok(edit);
        assert_eq!(rows(), without_her, "{edit}");
    }
    sandbox.ok("data readmit cohort S1");
    assert_eq!(columns(&sandbox, &night()), "S1 S2 S3");
}

#[test]
fn a_subset_comes_from_the_store_without_its_files_and_leaves_the_nights_alone() {
    let sandbox = three_files();
    sandbox.ok(&format!("data adopt cohort {}", sandbox.path("cohort").display()));
    let run = format!("run {VARIANTS} --genotypes --overwrite");
    sandbox.ok(&format!("{run} --deliver changes -o night data:cohort"));
    sandbox.ok(&format!("{run} --cluster= -o here cohort/two.sam cohort/mixed.sam"));
    sandbox.shell("rm cohort/*.sam; printf 'S3\\r\\nS2\\r\\n' > pair; : > empty");
    sandbox.ok(&format!("{run} --samples-file pair -o pair.out data:cohort"));
    assert!(sandbox.vcf("pair.out") == sandbox.vcf("here"));
    sandbox.ok(&format!("{run} --deliver changes -o night data:cohort"));
    assert_eq!(sandbox.shell("cat night/changes.tsv"), "#since\tjob-1\nsample\tchange\n");
    sandbox.fails(
        &format!("{run} --deliver changes --since 2 -o no data:cohort"),
        "cannot be compared",
    );
    sandbox
        .fails(&format!("{run} --deliver changes --samples S1 -o no data:cohort"), "whole cohort");
    sandbox.fails(&format!("{run} --samples-file empty -o no data:cohort"), "names no sample");
}

#[test]
fn a_pooled_job_does_not_answer_for_its_data_set_and_a_regional_one_says_what_it_lacks() {
    let sandbox = three_files();
    sandbox.ok("data put cohort cohort/*.sam");
    for options in ["", "--pooled", "--regions c:100-900,c:9000"] {
        sandbox.ok(&format!("run {VARIANTS} {options} data:cohort"));
    }
    assert_eq!(sandbox.ok("fetch data:cohort --no-samples -o sites")["job"], 1);
    let said = |words: &str| sandbox.shell(&format!("sluice fetch {words} 2>&1 > /dev/null"));
    for question in ["", "--carriers", "--new-since 1"] {
        let words = format!("3 --regions c:200-300,c:2000-3000 {question}");
        sandbox.fails(&format!("fetch {words} -o none"), "has not counted all of c:2000-3000;");
        let outside = said(&format!("{words} --allow-partial"));
        assert!(outside.contains("job 3 has not counted all of c:2000-3000;"), "{outside}");
    }
    assert_eq!(said("3 --regions c:200-300,c:9500") + &said("1 --regions c:2000-3000"), "");
}

#[test]
fn a_pooled_output_is_listed_for_a_sample_that_only_its_files_name_gives() {
    let sandbox = three_files();
    let pooled = format!("run {VARIANTS} --pooled data:cohort");
    sandbox.ok("data put cohort cohort/one.sam");
    sandbox.ok(&pooled);
    // Its header does not show that it has reads without a group.
    let reads = [(700, "G", "\tRG:Z:0"), (800, "G", "")];
    write_reads(&sandbox, "cohort/loose.sam", "@RG\tID:0\tSM:S4\n", &reads);
    sandbox.ok("data add cohort cohort/loose.sam");
    sandbox.ok(&pooled);
    sandbox.ok(&format!("run {VARIANTS} data:cohort"));
    sandbox.ok(&format!("run {VARIANTS} --samples S4 data:cohort"));
    let census = sandbox.ok("data ls cohort --samples");
    let row = census["samples"].as_array().unwrap().iter().find(|row| row["sample"] == "loose");
    assert_eq!(row.unwrap()["outputs"], json!([2, 3]));
    assert_eq!(holders(&sandbox.ok("data withdraw cohort loose")), [(2, true), (3, true)]);
}

#[test]
fn truncated_files_and_unknown_samples_are_refused_and_all_are_named() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.cohort(3_000_000);
    sandbox.ok("data put cohort cohort/*.bam");
    sandbox.fails(&format!("run {VARIANTS} --samples Nemo,Nobody data:cohort"), "Nemo, Nobody");
    let before = sandbox.ok("data ls cohort --samples");
    sandbox.shell("mkdir new; set -- cohort/*.bam; head -c -28 $1 > new/a.bam; head -c 99 $2 > new/b.bam; : > new/c.bam; cp $3 new/whole.bam");
    let new = sandbox.path("new").display().to_string();
    for verb in ["add cohort", "put fresh"] {
        sandbox.fails(&format!("data {verb} new/*.bam"), "3 files are truncated");
    }
    for words in ["add cohort --adopt", "adopt fresh"] {
        sandbox.fails(&format!("data {words} {new}"), "truncated: a.bam, b.bam, c.bam;");
    }
    assert_eq!(sandbox.ok("data ls cohort --samples"), before);
    assert_eq!(before["samples"].as_array().unwrap().len(), 5);
}

#[test]
fn an_adoption_names_hundreds_of_truncated_files() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    let names =
        Vec::from_iter((100..500).map(|number| format!("{number}-of-a-copy-that-failed.bam")));
    names.iter().for_each(|name| sandbox.write(&format!("new/{name}"), ""));
    sandbox
        .fails(&format!("data adopt fresh {}", sandbox.path("new").display()), &names.join(", "));
}
