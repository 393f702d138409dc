//! Reads on contigs that the reference lacks, and a reference that gains contigs.

use super::{
    REFERENCE, assert_warns, carriers_in, carriers_of_folder, carriers_of_job, sam, write_reference,
};
use crate::sandbox::{Sandbox, has_tool};

const WITHOUT: &str = "Ann@c:100 Bea@c:200 Cleo@c:300";
const WITH_VIRUS: &str = "Ann@c:100 Bea@c:200 Cleo@c:300 Bea@virus:7";
const PASSED_OVER: &str = "passed over the reads on contigs that the reference lacks";

/// Bea has reads on the virus, and Cleo on the decoy.
fn write_files(sandbox: &Sandbox) {
    write_reference(sandbox, "reference.fa", &["c"]);
    write_reference(sandbox, "grown.fa", &["c", "virus"]);
    sandbox.write("reads/ann.sam", sam("Ann", &[("c", 100)]));
    sandbox.write("reads/bea.sam", sam("Bea", &[("c", 200), ("virus", 7)]));
    sandbox.write("reads/cleo.sam", sam("Cleo", &[("c", 300), ("decoy", 9)]));
}

#[test]
fn they_fail_a_job_unless_they_are_skipped_or_lie_outside_its_regions() {
    let sandbox = Sandbox::new();
    write_files(&sandbox);
    let mut folders = vec!["reads"];
    if has_tool("samtools --version") {
        write_reference(&sandbox, "all.fa", &["c", "virus", "decoy"]);
        let convert = "samtools view -T all.fa -o $kind/$name.$kind reads/$name.sam";
        sandbox.shell(&format!("for kind in bam cram; do mkdir $kind; for name in ann bea cleo; do {convert}; done; done"));
        folders.extend(["bam", "cram"]);
    }
    let run = format!("run variants {REFERENCE} --overwrite -o out");
    for folder in folders {
        sandbox.fails(&format!("{run} {folder}"), "--skip-unknown");
        let job = sandbox.ok(&format!("{run} --skip-unknown {folder}"));
        assert_warns(&job["report"]["warnings"], &format!("{PASSED_OVER}: 10"));
        assert_eq!(carriers_of_folder(&sandbox, "out"), WITHOUT);
        sandbox.ok(&format!("{run} --regions c {folder}"));
        assert_eq!(carriers_of_folder(&sandbox, "out"), WITHOUT);
    }
}

#[test]
fn a_wrong_reference_still_fails() {
    let sandbox = Sandbox::new();
    write_files(&sandbox);
    let run = |reference: &str| format!("run variants --reference {reference} -o out reads");
    sandbox.write("short.fa", ">c\nAAAA\n");
    sandbox.fails(&format!("{} --skip-unknown", run("short.fa")), "whose length is 10000");
    write_reference(&sandbox, "renamed.fa", &["chrc"]);
    sandbox.fails(&format!("{} --skip-unknown", run("renamed.fa")), "nothing is left to count");
    sandbox.fails(&format!("{} --regions chrc", run("renamed.fa")), "lacks");
    // The header's `c` may be this `other`, which it lacks and which is as long.
    write_reference(&sandbox, "mixed.fa", &["other", "virus"]);
    sandbox.fails(&format!("{} --regions other", run("mixed.fa")), "it is on contig c");
}

#[test]
fn a_store_reads_again_only_the_files_that_have_reads_on_a_gained_contig() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox);
    sandbox.shell("sluice data adopt cohort $PWD/reads");
    let night = |options: &str| format!("run variants {options} --deliver changes data:cohort");
    let first = sandbox.ok(&night(&format!("{REFERENCE} --skip-unknown")));
    assert_warns(&first["report"]["warnings"], &format!("{PASSED_OVER}: 10"));
    assert_eq!(carriers_of_job(&sandbox, &first), WITHOUT);
    // Neither the store nor the kept runs hide those reads from a job that lacks the option.
    sandbox.fails(&night(REFERENCE), "bea.sam");
    sandbox.fails(&format!("run variants {REFERENCE} data:cohort"), "cleo.sam");

    sandbox.shell("rm reads/ann.sam reads/cleo.sam");
    let grown = sandbox.ok(&night("--reference grown.fa --skip-unknown"));
    assert_warns(&grown["report"]["warnings"], &format!("{PASSED_OVER}: 5"));
    assert_eq!(carriers_of_job(&sandbox, &grown), WITH_VIRUS);
    assert_eq!(carriers_of_job(&sandbox, &first), WITHOUT);

    // Another reference has another contig in that place.
    write_reference(&sandbox, "other.fa", &["c", "bacterium"]);
    for reference in ["other.fa", "reference.fa"] {
        let job = sandbox.ok(&night(&format!("--reference {reference} --skip-unknown")));
        assert_eq!(carriers_of_job(&sandbox, &job), WITHOUT);
    }
}

#[test]
fn so_does_a_cohort_in_a_folder() {
    let sandbox = Sandbox::new();
    write_files(&sandbox);
    sandbox.ok(&format!("cohort init study {REFERENCE}"));
    sandbox.fails("cohort add study reads", "--skip-unknown");
    sandbox.ok("cohort add study --skip-unknown reads");
    assert_warns(
        &sandbox.ok("cohort update study -o first")["warnings"],
        &format!("{PASSED_OVER}: 10"),
    );
    assert_eq!(carriers_in(&sandbox, "sluice fetch study"), WITHOUT);

    write_reference(&sandbox, "other.fa", &["virus", "c"]);
    sandbox.fails("cohort init study --reference other.fa", "other options");
    sandbox.fails("cohort init study --reference grown.fa --genotypes", "other options");
    sandbox.ok("cohort init study --reference grown.fa");
    sandbox.fails("cohort update study", "bea.sam");
    assert_eq!(sandbox.ok("cohort add study --skip-unknown reads")["new_files"], 1);
    assert_eq!(crate::folders::changes(&sandbox, "study"), "#since job-1 Bea changed");
    assert_eq!(carriers_in(&sandbox, "sluice fetch study"), WITH_VIRUS);
    assert_eq!(carriers_in(&sandbox, "sluice fetch study --version 1"), WITHOUT);
    sandbox.fails(&format!("cohort init study {REFERENCE}"), "cannot go back");
    sandbox.ok("run variants --reference grown.fa --skip-unknown -o plain reads");
    sandbox.ok("fetch study -o stored");
    assert!(sandbox.vcf("plain") == sandbox.vcf("stored"));
    sandbox.ok("cohort sweep study");
    sandbox.ok("cohort verify study");
}

#[test]
fn an_array_counts_new_files_beside_those_that_a_gained_contig_has_outgrown() {
    let sandbox = Sandbox::new();
    write_files(&sandbox);
    let write = |numbers: std::ops::Range<u32>| {
        for number in numbers {
            let reads = sam(&format!("S{number}"), &[("c", 400 + number), ("virus", 10 + number)]);
            sandbox.write(&format!("reads/s{number}.sam"), reads);
        }
    };
    for (reference, numbers) in [("reference.fa", 0..9), ("grown.fa", 9..18)] {
        write(numbers);
        sandbox.shell(&format!(
            "sluice cohort init study --reference {reference}
             for part in 1 2 3; do sluice cohort add study reads --skip-unknown --part $part/3; done
             sluice cohort update study"
        ));
    }
    assert_eq!(carriers_in(&sandbox, "sluice fetch study").matches("@virus").count(), 19);
}

#[test]
fn an_export_follows_a_reference_that_has_gained_a_contig() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox);
    sandbox.shell("sluice data put cohort reads/*");
    let night = |reference: &str, name: &str| {
        let options = format!("--reference {reference} --skip-unknown --deliver changes");
        carriers_of_job(&sandbox, &sandbox.ok(&format!("run variants {options} data:{name}")))
    };
    night("reference.fa", "cohort");
    sandbox.ok("data export cohort old");
    night("grown.fa", "cohort");
    for (folder, new_files) in [("old", 1), ("new", 3)] {
        assert_eq!(sandbox.ok(&format!("data export cohort {folder}"))["new_files"], new_files);
        assert_eq!(carriers_in(&sandbox, &format!("sluice fetch {folder}")), WITH_VIRUS);
        assert_eq!(sandbox.ok(&format!("data export cohort {folder}"))["new_files"], 0);
        sandbox.ok(&format!("data import from-{folder} {folder}"));
        assert_eq!(night("grown.fa", &format!("from-{folder}")), WITH_VIRUS);
    }
}

#[test]
fn an_export_keeps_what_only_the_cohort_has_counted_on_a_gained_contig() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox);
    sandbox.shell(&format!(
        "sluice data put cohort reads/*
         sluice run variants {REFERENCE} --skip-unknown --deliver changes data:cohort
         sluice data export cohort study; sluice cohort init study --reference grown.fa"
    ));
    sandbox.fails("cohort update study", "bea.sam");
    sandbox.ok("cohort add study --skip-unknown reads");
    assert_eq!(sandbox.ok("data export cohort study")["new_files"], 0);
    assert_eq!(carriers_in(&sandbox, "sluice fetch study"), WITH_VIRUS);
}

#[test]
fn a_job_on_listed_sites_still_needs_no_file_once_the_reference_has_grown() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox);
    sandbox.shell("sluice data adopt cohort $PWD/reads");
    let run = |reference: &str, options: &str| {
        let job =
            format!("run variants --reference {reference} --skip-unknown {options} data:cohort");
        carriers_of_job(&sandbox, &sandbox.ok(&job))
    };
    sandbox.write("sites", "c\t100\t.\tA\tC\nvirus\t7\t.\tA\tC\n");
    run("reference.fa", "--deliver changes");
    assert_eq!(run("reference.fa", "--sites sites --only-sites"), "Ann@c:100");
    run("grown.fa", "--deliver changes");
    sandbox.shell("rm reads/*");
    assert_eq!(run("grown.fa", "--sites sites --only-sites"), "Ann@c:100 Bea@virus:7");
}

#[test]
fn a_foreign_file_does_not_become_an_empty_sample() {
    let sandbox = Sandbox::new();
    write_reference(&sandbox, "reference.fa", &["chr1", "chr2", "phage"]);
    let aligned_to = |[one, two, three]: [&str; 3], sample: &str, at: u32| {
        let text = sam(sample, &[(one, at), (three, 9)]).replace("SN:c\t", &format!("SN:{one}\t"));
        text.replace("SN:virus", &format!("SN:{two}")).replace("SN:decoy", &format!("SN:{three}"))
    };
    sandbox.write("ann.sam", aligned_to(["chr1", "2", "decoy"], "Ann", 100));
    sandbox.write("spelt.sam", aligned_to(["1", "2", "decoy"], "Bea", 100));
    sandbox.write("mostly.sam", aligned_to(["1", "2", "phage"], "Bea", 100));
    let older = aligned_to(["chr1", "chr2", "phage"], "Bea", 7100);
    sandbox.write("older.sam", older.replacen("LN:10000", "LN:17000", 1));
    sandbox.shell("samtools view -o older.bam older.sam; samtools index older.bam");
    for (place, (options, file, reason)) in [
        ("--skip-unknown", "spelt.sam", "such as 1"),
        ("--skip-unknown", "mostly.sam", "such as 1"),
        ("--skip-unknown --regions chr1:50-150", "spelt.sam", "such as 1"),
        ("--regions chr1:50-150", "older.sam", "whose length is 17000"),
        ("--regions chr1:50-150", "older.bam", "whose length is 17000"),
    ]
    .into_iter()
    .enumerate()
    {
        let run = format!("run variants {REFERENCE} {options} --overwrite -o out ann.sam");
        sandbox.ok(&run);
        assert!(sandbox.fails(&format!("{run} {file}"), reason).to_string().contains(file));
        sandbox.ok(&format!("cohort init study-{place} {REFERENCE} {options}"));
        sandbox.ok(&format!("cohort add study-{place} ann.sam"));
        sandbox.fails(&format!("cohort add study-{place} {file}"), reason);
    }
}

#[test]
fn a_file_with_accessions_for_contigs_does_not_become_an_empty_sample() {
    let sandbox = Sandbox::new();
    let [long, short] = [9000, 500].map(|length| "A".repeat(length));
    sandbox.write("reference.fa", format!(">chr1\n{long}\n>MT\n{short}\n"));
    for (sample, contig) in [("Ann", "chr1"), ("Bea", "NC_000001.11")] {
        let header =
            format!("@SQ\tSN:{contig}\tLN:9000\n@SQ\tSN:MT\tLN:500\n@SQ\tSN:decoy\tLN:9000\n");
        let read = format!("{sample}\t0\t{contig}\t100\t60\t2M\t*\t0\t0\tCA\tII\n");
        sandbox.write(&format!("{sample}.sam"), header + &read);
    }
    let run = format!("run variants {REFERENCE} --skip-unknown --overwrite -o out Ann.sam");
    sandbox.ok(&run);
    sandbox.fails(&format!("{run} Bea.sam"), "such as NC_000001.11");
}

#[test]
fn a_file_of_another_assembly_that_shares_only_mt_does_not_become_an_empty_sample() {
    let sandbox = Sandbox::new();
    let [long, short] = [9000, 500].map(|length| "A".repeat(length));
    sandbox.write("reference.fa", format!(">chr1\n{long}\n>MT\n{short}\n"));
    sandbox.write("mt.fa", format!(">MT\n{short}\n"));
    let mut text = "@SQ\tSN:NC_000001.10\tLN:9100\n@SQ\tSN:MT\tLN:500\n".to_owned();
    for contig in ["NC_000001.10", "MT"] {
        text += &format!("on-{contig}\t0\t{contig}\t100\t60\t2M\t*\t0\t0\tCA\tII\n");
    }
    sandbox.write("Bea.sam", text);
    let run = "run variants --overwrite -o out Bea.sam";
    for options in ["--skip-unknown", "--regions chr1:50-150", "--skip-unknown --regions chr1,MT"] {
        sandbox.fails(&format!("{run} {REFERENCE} {options}"), "such as NC_000001.10");
    }
    sandbox.ok(&format!("cohort init study {REFERENCE} --skip-unknown"));
    sandbox.fails("cohort add study Bea.sam", "such as NC_000001.10");
    // Neither of these jobs lacks a count.
    sandbox.ok(&format!("{run} {REFERENCE} --skip-unknown --regions MT"));
    sandbox.ok(&format!("{run} --reference mt.fa --skip-unknown"));
}

#[test]
fn a_job_that_takes_a_share_of_kept_pileups_warns_too() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox);
    sandbox.shell("sluice data put cohort reads/*.sam");
    let run = format!("run variants {REFERENCE} --skip-unknown data:cohort");
    sandbox.ok(&run);
    for share in ["--regions c:50-350", "--samples Bea"] {
        let job = sandbox.ok(&format!("{run} {share}"));
        assert!(job["report"]["reused_files"].as_u64() > Some(0), "{job}");
        assert_warns(&job["report"]["warnings"], PASSED_OVER);
    }
}
