//! A question gets the same answer, or the same refusal, from an ordinary output and from a version of a store.

use crate::sandbox::{Sandbox, VARIANTS};
use std::fmt::Write;

/// It has a run of `T` from position 5 to 8, and one of `AC` from 11 to 16.
const REFERENCE: &str = "GACGTTTTGGACACACTGCATCGA";

/// Counts three reads with this CIGAR and these bases for each sample: job 1 as files, and job 2 on a store.
fn counted_twice(samples: &[(&str, &str, &str)], options: &str) -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("cohort/reference.fa", format!(">c\n{REFERENCE}{}\n", "G".repeat(9976)));
    sandbox.write("sites.vcf", "c\t2\t.\tA\tT\n");
    for (number, (name, cigar, bases)) in samples.iter().enumerate() {
        let mut sam = format!("@SQ\tSN:c\tLN:10000\n@RG\tID:g\tSM:{name}\n");
        for read in 0..3 {
            writeln!(sam, "r{number}.{read}\t0\tc\t1\t60\t{cigar}\t*\t0\t0\t{bases}\t*\tRG:Z:g")
                .unwrap();
        }
        sandbox.write(&format!("cohort/{number}.sam"), sam);
    }
    sandbox.ok(&format!("run {VARIANTS} {options} cohort/*.sam"));
    sandbox.ok("data put reads cohort/*.sam");
    sandbox.ok(&format!("run {VARIANTS} {options} --deliver changes data:reads"));
    sandbox
}

/// Each carrier's position and name.
fn carriers(sandbox: &Sandbox, words: &str) -> String {
    sandbox.shell(&format!("sluice fetch {words} --carriers | tail -n +2 | cut -f2,5"))
}

#[test]
fn a_wrong_ref_is_refused_though_a_row_has_the_same_change() {
    let sandbox = counted_twice(&[("ann", "18M2D4M", "GTCGTTTTGGACACACTGTCGA")], "");
    for job in [1, 2] {
        let right = format!("{job} --alleles c:2:AC:TC,c:18:GCA:G");
        assert_eq!(carriers(&sandbox, &right), "2\tann\n18\tann\n");
        for wrong in ["c:2:G:T", "c:2:AG:TG", "c:18:GCT:G", "c:2:A:T,c:2:C:T"] {
            sandbox.fails(&format!("fetch {job} --alleles {wrong} -o none"), "REF is wrong");
        }
    }
}

#[test]
fn an_indel_that_reads_show_at_another_position_gets_no_zeros() {
    let samples = [
        ("left", "4M1D5M", "GACGTTTGG"),
        ("right", "7M1D3M", "GACGTTTGGA"),
        ("inserts", "13M2I5M", "GACGTTTTGGACACACACTG"),
    ];
    for (options, jobs) in [("", &[1, 2][..]), ("--min-alt-reads 9", &[2])] {
        let sandbox = counted_twice(&samples, options);
        for job in jobs {
            sandbox.fails(&format!("fetch {job} --alleles c:4:GT:G -o none"), "for c:7:TT:T too");
            let mut fetch = format!("fetch {job} --alleles c:4:GT:G,c:7:TT:T");
            if *job == 1 {
                // The rows are the same if the third sample's reads have it between those two.
                sandbox.fails(&format!("{fetch} -o none"), "c:4:GT:G: enough reads");
                fetch += " --allow-partial";
            }
            let both = sandbox.shell(&format!("sluice {fetch}"));
            assert_eq!(both.matches(":0,3:0,3:0,0").count(), 2, "{both}");
            sandbox.ok(&format!("fetch {job} --alleles c:4:GT:G --allow-partial -o part-{job}"));
        }
        sandbox.fails("fetch 2 --alleles c:10:G:GAC -o none", "for c:13:A:ACA too");
        assert_eq!(carriers(&sandbox, "2 --alleles c:10:GAC:G,c:4:G:GT,c:4:GTT:G"), "");
    }
}

#[test]
fn carriers_are_refused_where_the_job_has_not_counted() {
    let sandbox = counted_twice(&[("ann", "4M", "GTCA")], "--sites sites.vcf --only-sites");
    for job in [1, 2] {
        assert_eq!(carriers(&sandbox, &format!("{job} --regions c:2-2")), "2\tann\n");
        for words in ["--carriers --regions c:1-9", "--regions c:4-4"] {
            sandbox.fails(&format!("fetch {job} {words} -o none"), "has not counted all of c:");
        }
        let said = sandbox.shell(&format!("sluice fetch {job} --regions c:1-9 2>&1 > /dev/null"));
        assert!(said.contains("warning: job"), "{said}");
    }

    // So many sites are not made the job's regions.
    let sites = (1..=1_100_000).map(|number| format!("c\t{}\t.\tG\tT\n", 2 * number));
    sandbox.write("many.vcf", String::from_iter(sites));
    sandbox.write("long.fa", format!(">c\n{}\n", "G".repeat(2_200_000)));
    sandbox.write("long.sam", "@SQ\tSN:c\tLN:2200000\nr\t0\tc\t2\t60\t2M\t*\t0\t0\tTT\t*\n");
    sandbox.ok(
        "run variants --reference long.fa --min-alt-reads 1 --sites many.vcf --only-sites long.sam",
    );
    assert_eq!(carriers(&sandbox, "3 --regions c:2-2"), "2\tlong\n");
    sandbox.fails("fetch 3 --carriers --regions c:3-3 -o none", "has not counted all of c:3-3");
}

#[test]
fn names_stay_text_and_no_figure_is_dropped() {
    let samples = [("\"Al", "2M", "GT"), ("'=1", "3M", "GTC"), ("=1+1", "4M", "GTCG")];
    let sandbox = counted_twice(&samples, "--genotypes");
    for job in ["1", "2"] {
        assert_eq!(carriers(&sandbox, job), "2\t\"\"\"Al\"\n2\t''=1\n2\t'=1+1\n");
        sandbox.fails(&format!("fetch {job} --frequencies --format parquet -o no"), "--no-samples");
    }
    let shares = sandbox.shell("sluice fetch 2 --coverage --thresholds 0,1 | tail -1 | cut -f4-");
    assert_eq!(shares, "1\t0.0004\n");
    assert_eq!(sandbox.ok("fetch 2 --format bcf -o whole")["delivered"], false);
}

#[test]
fn more_regions_than_one_request_holds_are_answered() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    let regions =
        (0..200_000u64).map(|step| (100 * step + step * step % 47, 100 * step + 50 + step % 43));
    let bed = regions.clone().map(|(start, end)| format!("c\t{start}\t{end}\n"));
    sandbox.write("exome.bed", String::from_iter(bed));
    sandbox.write("cohort/reference.fa", format!(">c\n{}\n", "G".repeat(20_000_000)));
    let reads = [49, 19_999_949].map(|at| format!("r{at}\t0\tc\t{at}\t60\t1M\t*\t0\t0\tT\t*\n"));
    sandbox.write("ann.sam", "@SQ\tSN:c\tLN:20000000\n".to_owned() + &reads.concat());
    sandbox.ok("data put reads ann.sam");
    for least in [2, 1] {
        let options = format!("--regions exome.bed --min-alt-reads {least} --deliver changes");
        sandbox.ok(&format!("run {VARIANTS} {options} data:reads"));
    }
    let bases: u64 = regions.map(|(start, end)| end - start).sum();
    assert_eq!(
        sandbox.shell("sluice fetch 1 --coverage | tail -1 | cut -f2"),
        format!("{bases}\n")
    );
    let covered = "sluice fetch 1 --coverage --by-region | awk 'NR > 1 && $6 > 0 { print NR - 1 }'";
    assert_eq!(sandbox.shell(covered), "1\n200000\n");
    assert_eq!(
        carriers(&sandbox, "2 --regions exome.bed --new-since 1"),
        "49\tann\n19999949\tann\n"
    );
}

/// A sample's file with so many reads of each CIGAR, which all lack a `T` of [`REFERENCE`]. That has so many bases before it.
fn deleting(name: &str, before: usize, cigars: &[(usize, &str)]) -> String {
    let mut sam = format!("@SQ\tSN:c\tLN:{}\n@RG\tID:g\tSM:{name}\n", before + REFERENCE.len());
    for (number, cigar) in cigars.iter().flat_map(|(reads, cigar)| vec![cigar; *reads]).enumerate()
    {
        let place = format!("0\tc\t{}\t60\t{cigar}", before + 1);
        writeln!(sam, "{name}{number}\t{place}\t*\t0\t0\tGACGTTTGGA\t*\tRG:Z:g").unwrap();
    }
    sam
}

const LEFT: &str = "4M1D6M";
const RIGHT: &str = "7M1D3M";

/// Job 1 has no store. `spread` is heterozygous by all of her reads, and `deep` has one stray read.
fn with_reads_under_the_thresholds() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("cohort/reference.fa", format!(">c\n{REFERENCE}\n"));
    let spread = [(6, "10M"), (2, "5M1D5M"), (2, "6M1D4M"), (2, RIGHT)];
    sandbox.write("spread.sam", deleting("spread", 0, &spread));
    sandbox.write("left.sam", deleting("left", 0, &[(20, LEFT)]));
    sandbox.write("deep.sam", deleting("deep", 0, &[(100, "10M"), (1, RIGHT)]));
    sandbox.ok(&format!("run {VARIANTS} --genotypes left.sam spread.sam deep.sam"));
    sandbox
}

#[test]
fn without_a_store_an_indel_is_refused_just_if_unseen_reads_could_change_a_genotype() {
    let sandbox = with_reads_under_the_thresholds();
    for question in ["", "--carriers", "--no-samples --frequencies"] {
        let fetch = format!("fetch 1 --alleles c:4:GT:G {question}");
        sandbox.fails(&format!("{fetch} -o none"), "change a sample's genotype");
        sandbox.shell(&format!(
            "sluice {fetch} --samples left,deep && sluice {fetch} --allow-partial"
        ));
    }
    sandbox.shell("sluice fetch 1 --alleles c:4:GT:G --no-samples");
    // Under these thresholds no read is unseen.
    sandbox.write("thin.sam", deleting("thin", 0, &[(2, "10M")]));
    for option in ["--min-alt-reads 1", "--min-cohort-alt-reads 1"] {
        let job = &sandbox.ok(&format!("run {VARIANTS} {option} left.sam thin.sam"))["job"];
        sandbox.shell(&format!("sluice fetch {job} --alleles c:4:GT:G"));
    }
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "--samples deep -o none"]
fn without_a_store_a_zero_hides_not_even_a_read_that_changes_no_genotype() {
    let fetch = "fetch 1 --alleles c:4:GT:G --samples deep -o none";
    with_reads_under_the_thresholds().fails(fetch, "another position");
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "--sites sites.vcf spread.sam"]
fn a_listed_indel_is_not_denied_where_reads_are_spread_over_its_repeat() {
    let sandbox = with_reads_under_the_thresholds();
    sandbox.write("sites.vcf", "c\t4\t.\tGT\tG\n");
    sandbox.fails(
        &format!("run {VARIANTS} --genotypes --sites sites.vcf spread.sam"),
        "further right",
    );
}

#[test]
fn an_indel_gets_no_zeros_though_its_other_position_has_no_row() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("cohort/reference.fa", format!(">c\n{REFERENCE}\n"));
    for (name, reads, cigar) in [("left", 3, "4M1D6M"), ("right", 2, "7M1D3M")] {
        let read =
            |number| format!("{name}{number}\t0\tc\t1\t60\t{cigar}\t*\t0\t0\tGACGTTTGGA\t*\n");
        let reads = String::from_iter((0..reads).map(read));
        sandbox.write(&format!("cohort/{name}.sam"), format!("@SQ\tSN:c\tLN:24\n{reads}"));
    }
    let job = &sandbox.ok(&format!("run {VARIANTS} cohort/*.sam"))["job"];
    sandbox.fails(&format!("fetch {job} --alleles c:4:GT:G -o none"), "that has no row");
    // A carrier would have earned a row.
    assert_eq!(carriers(&sandbox, &format!("{job} --alleles c:4:GT:G")), "4\tleft\n");
}

#[test]
fn a_store_adds_up_the_reads_that_are_spread_over_a_repeat() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("cohort/reference.fa", format!(">c\n{REFERENCE}\n"));
    sandbox.write("sites.vcf", "c\t4\t.\tGT\tG\n");
    sandbox.write("left.sam", deleting("left", 0, &[(20, LEFT)]));
    for own in [0, 3] {
        let spread = [(own, LEFT), (2, "5M1D5M"), (2, "6M1D4M"), (2, RIGHT)];
        sandbox.write("spread.sam", deleting("spread", 0, &spread));
        sandbox.ok(&format!("data put reads{own} left.sam spread.sam"));
        for options in ["", "--sites sites.vcf --only-sites"] {
            let night = format!("--genotypes {options} --deliver changes --since none");
            let job = &sandbox.ok(&format!("run {VARIANTS} {night} data:reads{own}"))["job"];
            for question in ["", "--carriers"] {
                let fetch = format!("fetch {job} --alleles c:4:GT:G {question} -o none");
                sandbox.fails(&fetch, "reads show this indel at another position");
            }
        }
    }
}

#[test]
fn reads_further_right_are_refused_if_a_corrected_sex_would_make_them_matter() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("cohort/reference.fa", format!(">c\n{REFERENCE}\n"));
    sandbox.write("sites.vcf", "c\t4\t.\tGT\tG\n");
    sandbox.write("mix.sam", deleting("mix", 0, &[(18, LEFT), (12, "10M"), (10, RIGHT)]));
    sandbox.ok("data put reads mix.sam");
    for sex in ["F", "M"] {
        sandbox.write("sexes", format!("mix {sex}\n"));
        let options = "--genotypes --sites sites.vcf --ploidy X --sexes sexes --deliver changes";
        sandbox.fails(&format!("run {VARIANTS} {options} data:reads"), "further right");
    }
}

#[test]
fn the_row_of_an_indel_in_a_repeat_is_given_with_and_without_a_store() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("cohort/reference.fa", format!(">c\n{REFERENCE}\n"));
    sandbox.write("ann.sam", deleting("ann", 0, &[(30, LEFT), (1, RIGHT)]));
    sandbox.write("sites.vcf", "c\t4\t.\tGT\tG\n");
    sandbox.ok("data put reads ann.sam");
    for input in ["ann.sam", "--deliver changes --since none data:reads"] {
        for options in ["", "--sites sites.vcf --only-sites --genotypes"] {
            let job = &sandbox.ok(&format!("run {VARIANTS} {options} {input}"))["job"];
            let fetch = |words: &str| sandbox.shell(&format!("sluice fetch {job} {words}"));
            assert_eq!(fetch("--alleles c:4:GT:G"), fetch("--regions c:4-4"));
        }
    }
    // This job has not looked at the rest of the repeat.
    let job = &sandbox.ok(&format!("run {VARIANTS} --sites sites.vcf --only-sites ann.sam"))["job"];
    sandbox.fails(&format!("fetch {job} --alleles c:4:GT:G -o none"), "all of its repeat");
}

#[test]
fn a_store_sees_the_reads_of_an_indel_in_a_window_beyond_its_regions() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("cohort/reference.fa", format!(">c\n{}{REFERENCE}\n", "C".repeat(3067)));
    sandbox.write("sites.vcf", "c\t3071\t.\tGT\tG\n");
    for (name, cigar) in [("left", LEFT), ("right", RIGHT)] {
        sandbox.write(&format!("{name}.sam"), deleting(name, 3067, &[(5, cigar)]));
        sandbox.ok(&format!("data put {name} {name}.sam"));
        for options in ["--sites sites.vcf --only-sites", "--regions c:3060-3072"] {
            let night =
                format!("run {VARIANTS} {options} --deliver changes --since none data:{name}");
            let question = format!("{} --alleles c:3071:GT:G", sandbox.ok(&night)["job"]);
            match cigar {
                LEFT => assert_eq!(carriers(&sandbox, &question), "3071\tleft\n"),
                _ => {
                    _ = sandbox.fails(&format!("fetch {question} -o none"), "count c:3074:TT:T too")
                }
            }
            // The next store is filled from the pileups that this job keeps.
            sandbox.ok(&format!("run {VARIANTS} data:{name}"));
        }
    }
}

#[test]
fn reads_further_right_stop_no_night_unless_they_change_a_genotype() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("cohort/reference.fa", format!(">c\n{REFERENCE}\n"));
    sandbox.write("sites.vcf", "c\t4\t.\tGT\tG\n");
    for (name, left, edit) in [("ann", 40, "put"), ("bea", 50, "add"), ("cat", 3, "add")] {
        sandbox.write(&format!("{name}.sam"), deleting(name, 0, &[(left, LEFT), (3, RIGHT)]));
        sandbox.ok(&format!("data {edit} reads {name}.sam"));
        for plan in ["--stages 1", "--stages 2", "--deliver changes --since none"] {
            for only in ["", "--only-sites"] {
                let run = format!(
                    "run {VARIANTS} --genotypes --sites sites.vcf {only} {plan} data:reads"
                );
                if name == "cat" {
                    sandbox.fails(&run, "\"cat\" show c:4:GT:G further right");
                    continue;
                }
                let job = &sandbox.ok(&run)["job"];
                let last =
                    format!("sluice fetch {job} --regions c:4-4 --carriers | tail -1 | cut -f5,11");
                assert_eq!(sandbox.shell(&last), format!("{name}\t1/1\n"));
            }
        }
    }
}

#[test]
fn no_plan_genotypes_a_site_that_reads_show_further_right_even_in_the_next_window() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("cohort/reference.fa", format!(">c\n{}{REFERENCE}\n", "C".repeat(3067)));
    for (name, cigar, bases, site) in [
        ("deletes", "7M1D3M", "GACGTTTGGA", "GT\tG"),
        ("inserts", "8M1I3M", "GACGTTTTTGGA", "G\tGT"),
    ] {
        let read = |number| format!("r{number}\t0\tc\t3068\t60\t{cigar}\t*\t0\t0\t{bases}\t*\n");
        let plain = "plain\t0\tc\t3068\t60\t10M\t*\t0\t0\tGACGTTTTGG\t*\n";
        let reads = String::from_iter((0..3).map(read));
        sandbox.write(&format!("{name}.sam"), format!("@SQ\tSN:c\tLN:3091\n{reads}{plain}"));
        sandbox.write("sites.vcf", format!("c\t3071\t.\t{site}\n"));
        sandbox.ok(&format!("data put {name} {name}.sam"));
        let run = format!("run {VARIANTS} --genotypes --sites sites.vcf --only-sites data:{name}");
        for plan in ["--stages 1", "--stages 2", "--deliver changes"] {
            let too_few = "--min-alt-reads 4 --min-cohort-alt-reads 4";
            for flag in ["--min-alt-fraction 0.9", "--allow-unshifted-reads", too_few] {
                let job = &sandbox.ok(&format!("{run} {plan} {flag}"))["job"];
                assert_eq!(sandbox.shell(&format!("sluice fetch {job} | grep -cv '^#'")), "1\n");
            }
            for thresholds in ["", "--min-alt-reads 4 --min-cohort-alt-reads 3"] {
                sandbox.fails(&format!("{run} {plan} {thresholds}"), "further right");
            }
        }
    }
}

#[test]
fn a_table_of_groups_may_lack_a_new_sample_and_have_one_who_has_left() {
    let sandbox = counted_twice(&[("S001", "2M", "GT"), ("S003", "3M", "GTC")], "--genotypes");
    for job in [1, 2] {
        sandbox.write("groups", "S001,a\nS002,a\n");
        let said = sandbox.shell(&format!("sluice fetch {job} --no-samples --groups groups 2>&1"));
        assert!(said.contains("AN_a=2") && said.contains("lacks 1 of the samples"), "{said}");
        sandbox.write("groups", "S001,a\nS002,a\ns-3,a\n");
        sandbox.fails(&format!("fetch {job} --groups groups -o none"), "S003, and has s-3");
    }
}
