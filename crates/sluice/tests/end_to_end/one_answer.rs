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
fn an_indel_that_reads_show_at_another_position_has_its_carriers_and_a_warning() {
    let samples = [
        ("left", "4M1D5M", "GACGTTTGG"),
        ("right", "7M1D3M", "GACGTTTGGA"),
        ("inserts", "13M2I5M", "GACGTTTTGGACACACACTG"),
    ];
    for (options, jobs) in [("", &[1, 2][..]), ("--min-alt-reads 9", &[2])] {
        let sandbox = counted_twice(&samples, options);
        let warnings =
            |words: &str| sandbox.shell(&format!("sluice fetch {words} 2>&1 >/dev/null"));
        for job in jobs {
            assert!(warnings(&format!("{job} --alleles c:4:GT:G")).contains("counted at c:7:TT:T"));
            let both = format!("{job} --alleles c:4:GT:G,c:7:TT:T");
            assert_eq!(warnings(&both), "");
            let both = sandbox.shell(&format!("sluice fetch {both}"));
            assert_eq!(both.matches(":0,3:0,3:0,0").count(), 2, "{both}");
        }
        assert!(warnings("2 --alleles c:10:G:GAC").contains("counted at c:13:A:ACA"));
        assert_eq!(carriers(&sandbox, "2 --alleles c:10:GAC:G,c:4:G:GT,c:4:GTT:G"), "");
        if options.is_empty() {
            let found = carriers(&sandbox, "2 --alleles c:4:GT:G,c:10:G:GAC");
            assert_eq!(found, "4\tleft\n4\tright\n10\tinserts\n");
        }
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

/// Each row's position, and each sample's `GT` and `AD`.
fn calls(sandbox: &Sandbox, words: &str) -> String {
    sandbox.shell(&format!("sluice fetch {words} | bcftools query -f '%POS[ %GT:%AD]\\n'"))
}

/// `spread` is heterozygous by all of its reads, `right` homozygous, and `deep` has one stray read.
fn with_reads_all_over_a_repeat() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("cohort/reference.fa", format!(">c\n{REFERENCE}\n"));
    sandbox.write("sites.vcf", "c\t4\t.\tGT\tG\n");
    let spread = [(6, "10M"), (2, "5M1D5M"), (2, "6M1D4M"), (2, RIGHT)];
    sandbox.write("spread.sam", deleting("spread", 0, &spread));
    sandbox.write("left.sam", deleting("left", 0, &[(20, LEFT)]));
    sandbox.write("right.sam", deleting("right", 0, &[(30, RIGHT)]));
    sandbox.write("deep.sam", deleting("deep", 0, &[(100, "10M"), (1, RIGHT)]));
    sandbox
}

#[test]
fn without_a_store_a_genotype_is_missing_just_if_unseen_reads_could_change_it() {
    let sandbox = with_reads_all_over_a_repeat();
    sandbox.ok(&format!("run {VARIANTS} --genotypes left.sam spread.sam deep.sam"));
    assert_eq!(calls(&sandbox, "1 --alleles c:4:GT:G"), "4 0/0:101,0 1/1:0,20 ./.:12,0\n");
    let sums = sandbox.shell("sluice fetch 1 --alleles c:4:GT:G --no-samples --frequencies");
    assert!(sums.contains(";AC=2;AN=4;"), "{sums}");
    // A list of carriers has no way to say that one is unknown.
    sandbox.fails("fetch 1 --alleles c:4:GT:G --carriers -o none", "which have no row");
    for words in ["--samples left,deep", "--allow-partial"] {
        assert_eq!(carriers(&sandbox, &format!("1 --alleles c:4:GT:G {words}")), "4\tleft\n");
    }
    // Here the last spelling has a row, and the two before it may still hide reads.
    sandbox.ok(&format!("run {VARIANTS} --genotypes left.sam right.sam"));
    let both = calls(&sandbox, "2 --alleles c:4:GT:G,c:7:TT:T --samples right,left");
    assert_eq!(both, "4 1/1:30,0 1/1:0,20\n7 ./.:0,30 ./.:20,0\n");
    assert_eq!(calls(&sandbox, "2 --alleles c:7:TT:T"), "7 1/1:20,0 1/1:0,30\n");
    // Under these thresholds no read is unseen.
    for option in ["--min-alt-reads 1", "--min-cohort-alt-reads 1"] {
        let job =
            &sandbox.ok(&format!("run {VARIANTS} --genotypes {option} left.sam spread.sam"))["job"];
        assert_eq!(calls(&sandbox, &format!("{job} --alleles c:4:GT:G")), "4 1/1:0,20 0/1:12,0\n");
    }
}

#[test]
fn without_a_store_no_carrier_or_frequency_lacks_an_uncalled_sample_in_silence() {
    let sandbox = with_reads_all_over_a_repeat();
    // `few` is a carrier by the reads that are seen, and unseen ones could make it homozygous.
    sandbox.write("few.sam", deleting("few", 0, &[(5, "10M"), (5, LEFT)]));
    sandbox.ok(&format!("run {VARIANTS} --genotypes left.sam few.sam"));
    let said = sandbox.shell("sluice fetch 1 --alleles c:4:GT:G --carriers 2>&1");
    assert!(said.contains("./.\t0\t2\t2\t1\n") && said.contains("genotypes are missing"), "{said}");
    sandbox.fails("fetch 1 --alleles c:4:GT:G --carriers --min-gq 5 -o none", "which have no row");
    assert_eq!(carriers(&sandbox, "1 --alleles c:4:GT:G --min-gq 5 --samples left"), "4\tleft\n");
    assert_eq!(carriers(&sandbox, "1 --alleles c:4:GT:G --min-depth 15"), "4\tleft\n");
}

#[test]
fn without_a_store_no_heterozygous_sample_is_left_out_of_the_carriers() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    // The deletion has two spellings. `thin` is heterozygous with and without its reads for the second.
    let reference = REFERENCE.replacen("TTTT", "TTCA", 1);
    sandbox.write("cohort/reference.fa", format!(">c\n{reference}\n"));
    sandbox.write("thin.sam", deleting("thin", 0, &[(6, "10M"), (2, LEFT), (2, "5M1D5M")]));
    sandbox.write("left.sam", deleting("left", 0, &[(20, LEFT)]));
    sandbox.ok(&format!("run {VARIANTS} --genotypes left.sam thin.sam"));
    assert_eq!(calls(&sandbox, "1 --alleles c:4:GT:G"), "4 1/1:0,20 0/1:8,2\n");
    sandbox.fails("fetch 1 --alleles c:4:GT:G --carriers -o none", "which have no row");
    sandbox.ok("data put reads left.sam thin.sam");
    sandbox.ok(&format!("run {VARIANTS} --genotypes --deliver changes data:reads"));
    assert_eq!(carriers(&sandbox, "2 --alleles c:4:GT:G"), "4\tleft\n4\tthin\n");
}

#[test]
fn a_listed_indel_is_called_from_reads_that_are_spread_over_its_repeat() {
    let sandbox = with_reads_all_over_a_repeat();
    sandbox.ok("data put reads left.sam spread.sam deep.sam right.sam");
    let listed = "4 0/0:101,0 1/1:0,20 1/1:30,0 0/1:12,0\n";
    let other = "7 ./.:100,1 ./.:20,0 ./.:0,30 ./.:8,2\n";
    for plan in [
        "--stages 1 data:reads",
        "--stages 2 data:reads",
        "--deliver changes --since none data:reads",
    ] {
        for (options, rest) in [("", other), ("--only-sites --allow-unshifted-reads", "")] {
            let run = format!("run {VARIANTS} --genotypes --sites sites.vcf {options} {plan}");
            let job = &sandbox.ok(&run)["job"];
            for format in ["vcf", "bcf"] {
                let all = calls(
                    &sandbox,
                    &format!("{job} --format {format} --regions c:4-4,c:7-7 --allow-partial"),
                );
                assert_eq!(all, listed.to_owned() + rest, "{run}");
            }
            // Without those reads in `QS`, bcftools would not consider the allele.
            let again = format!(
                "sluice fetch {job} --regions c:4-4 | tee row | bcftools call -m | tail -1"
            );
            assert!(sandbox.shell(&again).contains(";AC=5;AN=8"), "{run}");
            assert!(sandbox.shell("cat row").contains(";QS=1.4901,2.5099\t"), "{run}");
            for which in ["--alleles c:4:GT:G", "--regions c:4-4"] {
                assert_eq!(calls(&sandbox, &format!("{job} {which}")), listed, "{run}");
                let found = carriers(&sandbox, &format!("{job} {which}"));
                assert_eq!(found, "4\tleft\n4\tright\n4\tspread\n", "{run}");
                let sums = sandbox
                    .shell(&format!("sluice fetch {job} {which} --no-samples --frequencies"));
                assert!(sums.contains(";AC=5;AN=8;"), "{run}: {sums}");
            }
        }
    }
}

#[test]
fn a_store_gives_an_indel_that_is_asked_for_the_row_of_a_listed_one() {
    let sandbox = with_reads_all_over_a_repeat();
    sandbox.ok("data put reads left.sam spread.sam deep.sam");
    sandbox.ok(&format!(
        "run {VARIANTS} --genotypes --terse --sites sites.vcf left.sam spread.sam deep.sam"
    ));
    sandbox.ok(&format!("run {VARIANTS} --genotypes --terse --deliver changes data:reads"));
    for question in ["", "--carriers", "--no-samples", "--frequencies --samples spread,deep"] {
        let [listed, asked] = ["1 --regions c:4-4", "2 --alleles c:4:GT:G"].map(|words| {
            sandbox.shell(&format!("sluice fetch {words} {question} | grep -v '^##'"))
        });
        assert_eq!(asked, listed);
        assert!(asked.contains("\t0/1") || question == "--no-samples", "{asked}");
    }
}

#[test]
fn reads_further_right_count_for_a_carrier_whose_sex_is_corrected() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("cohort/reference.fa", format!(">c\n{REFERENCE}\n"));
    sandbox.write("sites.vcf", "c\t4\t.\tGT\tG\n");
    sandbox.write("mix.sam", deleting("mix", 0, &[(18, LEFT), (12, "10M"), (10, RIGHT)]));
    sandbox.ok("data put reads mix.sam");
    for (sex, call) in [("F", "0/1"), ("M", "1")] {
        sandbox.write("sexes", format!("mix {sex}\n"));
        let options =
            "--genotypes --sites sites.vcf --ploidy X --sexes sexes --deliver changes --since none";
        let job = &sandbox.ok(&format!("run {VARIANTS} {options} data:reads"))["job"];
        assert_eq!(calls(&sandbox, &format!("{job} --regions c:4-4")), format!("4 {call}:22,18\n"));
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
        for options in
            ["", "--sites sites.vcf --only-sites", "--sites sites.vcf --only-sites --genotypes"]
        {
            let job = &sandbox.ok(&format!("run {VARIANTS} {options} {input}"))["job"];
            let fetch = |words: &str| sandbox.shell(&format!("sluice fetch {job} {words}"));
            assert_eq!(fetch("--alleles c:4:GT:G"), fetch("--regions c:4-4"));
        }
    }
}

#[test]
fn no_carrier_is_passed_over_whose_reads_show_an_indel_beyond_the_regions() {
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
                    _ = sandbox
                        .fails(&format!("fetch {question} --carriers -o none"), "all of its repeat")
                }
            }
            // The next store is filled from the pileups that this job keeps.
            sandbox.ok(&format!("run {VARIANTS} data:{name}"));
        }
    }
}

#[test]
fn reads_further_right_stop_no_night() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("cohort/reference.fa", format!(">c\n{REFERENCE}\n"));
    sandbox.write("sites.vcf", "c\t4\t.\tGT\tG\n");
    let mut expected = String::from("4");
    for (name, left, edit) in [("ann", 40, "put"), ("bea", 0, "add"), ("cat", 3, "add")] {
        sandbox.write(&format!("{name}.sam"), deleting(name, 0, &[(left, LEFT), (3, RIGHT)]));
        sandbox.ok(&format!("data {edit} reads {name}.sam"));
        write!(expected, " 1/1:3,{left}").unwrap();
        for plan in ["--stages 1", "--stages 2", "--deliver changes --since none"] {
            for only in ["", "--only-sites"] {
                let options = format!("--genotypes --sites sites.vcf {only} {plan}");
                let job = &sandbox.ok(&format!("run {VARIANTS} {options} data:reads"))["job"];
                assert_eq!(calls(&sandbox, &format!("{job} --regions c:4-4")).trim(), expected);
            }
        }
    }
}

#[test]
fn a_repeat_that_goes_on_in_the_next_window_is_called_only_when_it_is_asked_for() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("cohort/reference.fa", format!(">c\n{}{REFERENCE}\n", "C".repeat(3067)));
    for (name, cigar, bases, [before, after]) in [
        ("deletes", "7M1D3M", "GACGTTTGGA", ["GT", "G"]),
        ("inserts", "8M1I3M", "GACGTTTTTGGA", ["G", "GT"]),
    ] {
        let read = |number| format!("r{number}\t0\tc\t3068\t60\t{cigar}\t*\t0\t0\t{bases}\t*\n");
        let reads = String::from_iter((0..9).map(read));
        sandbox.write(&format!("{name}.sam"), format!("@SQ\tSN:c\tLN:3091\n{reads}"));
        sandbox.write("sites.vcf", format!("c\t3071\t.\t{before}\t{after}\n"));
        sandbox.ok(&format!("data put {name} {name}.sam"));
        for plan in ["--stages 1", "--stages 2", "--deliver changes --since none"] {
            for only in ["--only-sites", ""] {
                let options = format!("--genotypes --sites sites.vcf {only} {plan}");
                let answer = sandbox.ok(&format!("run {VARIANTS} {options} data:{name}"));
                assert!(
                    answer["report"]["warnings"].to_string().contains("no genotypes"),
                    "{answer}"
                );
                let job = &answer["job"];
                let all = calls(&sandbox, &job.to_string());
                assert!(all.starts_with("3071 ./.:9,0\n") && !all.contains("/1"), "{all}");
                if only.is_empty() {
                    let asked = format!("{job} --alleles c:3071:{before}:{after}");
                    assert_eq!(calls(&sandbox, &asked), "3071 1/1:9,0\n");
                }
            }
        }
    }
}

/// Counts a sample on the store of one list of sites, and then genotypes an indel at the same position.
/// Half of the reads for that indel begin inside its repeat.
fn assert_that_a_store_of_this_site_costs_no_read_inside_a_repeat(site: &str) {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("cohort/reference.fa", format!(">c\n{REFERENCE}\n"));
    let inside =
        |number| format!("inside{number}\t0\tc\t5\t60\t2M1D4M\t*\t0\t0\tTTTGGA\t*\tRG:Z:g\n");
    let reads =
        deleting("ann", 0, &[(20, "10M"), (2, LEFT)]) + &String::from_iter((0..2).map(inside));
    sandbox.write("ann.sam", reads);
    sandbox.ok("data put reads ann.sam");
    let run = format!("run {VARIANTS} --sites sites.vcf --only-sites data:reads");
    sandbox.write("sites.vcf", format!("c\t4\t.\t{site}\n"));
    sandbox.ok(&format!("{run} --deliver changes"));
    sandbox.write("sites.vcf", "c\t4\t.\tGT\tG\n");
    sandbox.ok(&format!("{run} --genotypes --deliver changes --since none"));
    sandbox.ok(&format!("{run} --genotypes --reuse none"));
    let [stored, read] = [2, 3].map(|job| sandbox.shell(&format!("sluice fetch {job} | tail -1")));
    assert_eq!(stored, read, "the store lacks some reads");
}

#[test]
fn a_store_that_was_filled_without_genotypes_costs_no_read_inside_a_repeat() {
    assert_that_a_store_of_this_site_costs_no_read_inside_a_repeat("GT\tG");
}

#[test]
fn a_store_of_another_allele_at_the_same_position_costs_no_read_inside_a_repeat() {
    assert_that_a_store_of_this_site_costs_no_read_inside_a_repeat("G\tA");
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
