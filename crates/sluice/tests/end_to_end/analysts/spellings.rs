//! One deletion that reads show at either end of its repeat.

use super::any_base;
use crate::sandbox::Sandbox;
use rand::{SeedableRng, rngs::StdRng};
use std::fmt::Write;

/// The first and the last position at which it can be anchored.
const LEFT: usize = 1080;
const RIGHT: usize = 1098;
const NAMED: &str = "--alleles c:1080:GCA:G";

fn with_reference() -> (Sandbox, String) {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut some = |count| String::from_iter((0..count).map(|_| char::from(any_base(rng))));
    let genome = format!("{}G{}T{}", some(LEFT - 1), "CA".repeat(10), some(1000));
    let sandbox = Sandbox::new();
    sandbox.write("ref.fa", format!(">c\n{genome}\n"));
    sandbox.write(
        "sites.vcf",
        "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\nc\t1080\t.\tGCA\tG\n",
    );
    (sandbox, genome)
}

/// Writes 40 fragments of an amplicon of 180 bases. Those with the deletion have it at these anchors in their forward
/// and their reverse read.
fn amplify(
    sandbox: &Sandbox,
    genome: &str,
    sample: &str,
    first: usize,
    copies: usize,
    anchors: [usize; 2],
) {
    let mut text = format!("@SQ\tSN:c\tLN:{}\n", genome.len());
    for number in 0..40 {
        let mates = [(99, first, first + 30, 180), (147, first + 30, first, -180)];
        for ((flags, start, mate, length), anchor) in mates.into_iter().zip(anchors) {
            let mut read = genome[start - 1..start + 149].to_owned();
            let mut cigar = "150M".to_owned();
            if number % 2 < copies {
                read.drain(anchor + 1 - start..anchor + 3 - start);
                cigar = format!("{}M2D{}M", anchor + 1 - start, start + 147 - anchor);
            }
            let place = format!("c\t{start}\t60\t{cigar}\t=\t{mate}\t{length}");
            writeln!(text, "{sample}{number}\t{flags}\t{place}\t{read}\t*").unwrap();
        }
    }
    sandbox.write(&format!("{sample}.sam"), text);
}

fn count(sandbox: &Sandbox, study: &str, options: &str) {
    sandbox.shell(&format!(
        "sluice cohort init ./{study} --reference ref.fa --genotypes {options}
        sluice cohort add ./{study} *.sam
        sluice cohort update ./{study}"
    ));
}

#[test]
fn mates_that_are_cut_inside_a_repeat_get_no_wrong_genotype_and_others_keep_theirs() {
    let (sandbox, genome) = with_reference();
    amplify(&sandbox, &genome, "doubled", 1001, 1, [LEFT, RIGHT]);
    amplify(&sandbox, &genome, "lost", 1001, 2, [RIGHT, LEFT]);
    amplify(&sandbox, &genome, "sound", 1030, 1, [RIGHT, LEFT]);
    count(&sandbox, "listed", "--count-mates-once --sites sites.vcf");
    count(&sandbox, "plain", "--count-mates-once");
    let job =
        "variants --reference ref.fa --genotypes --count-mates-once --sites sites.vcf --only-sites";
    sandbox.shell(&format!("sluice run {job} *.sam -o out"));
    for rows in [
        "cat out/variants.vcf.gz".to_owned(),
        "sluice fetch ./listed --regions c:1080-1080".to_owned(),
        format!("sluice fetch ./listed {NAMED}"),
        format!("sluice fetch ./plain {NAMED}"),
    ] {
        let calls = sandbox.shell(&format!("{rows} | bcftools query -f '[%GT ]'"));
        assert_eq!(calls, "./. ./. 0/1 ", "{rows}");
    }
}

#[test]
fn filters_parents_and_the_background_take_every_spelling() {
    let (sandbox, genome) = with_reference();
    for (sample, copies, anchor) in [
        ("kid", 1, LEFT),
        ("dad", 1, RIGHT),
        ("mum", 0, LEFT),
        ("other", 2, RIGHT),
        ("stranger", 0, LEFT),
    ] {
        amplify(&sandbox, &genome, sample, 1001, copies, [anchor; 2]);
    }
    sandbox.write("true.ped", "f kid dad mum 1 2\n");
    sandbox.write("new.ped", "f kid stranger mum 1 2\n");
    sandbox.write("normals", "dad\nmum\n");
    count(&sandbox, "listed", "--sites sites.vcf");
    count(&sandbox, "plain", "");
    let carriers = |question: &str, columns: &str| {
        sandbox.shell(&format!(
            "sluice fetch {question} --carriers | tail -n +2 | awk '{{ print {columns} }}' | xargs"
        ))
    };
    for asked in ["./listed --regions c:1080-1080".to_owned(), format!("./plain {NAMED}")] {
        assert_eq!(carriers(&format!("{asked} --min-fraction 0.25"), "$5"), "dad kid other\n");
    }
    for asked in ["./listed".to_owned(), "./plain".to_owned(), format!("./plain {NAMED}")] {
        let background = format!("{asked} --samples kid --background normals");
        assert_eq!(carriers(&background, "$2, $(NF - 2), $NF"), "1080 40 0.5\n", "{asked}");
        assert_eq!(
            carriers(&format!("{asked} --de-novo --pedigree true.ped"), "$5"),
            "\n",
            "{asked}"
        );
        assert_eq!(
            carriers(&format!("{asked} --de-novo --pedigree new.ped"), "$5"),
            "kid\n",
            "{asked}"
        );
        assert_eq!(carriers(&format!("{asked} --max-ac 3"), "$5"), "\n", "{asked}");
        assert_eq!(
            carriers(&format!("{asked} --max-ac 4 --samples kid"), "$5"),
            "kid\n",
            "{asked}"
        );
    }
}

#[test]
fn a_background_or_a_bound_that_holds_drops_no_carrier_whose_own_call_passes() {
    let (sandbox, genome) = with_reference();
    amplify(&sandbox, &genome, "left", 1001, 1, [LEFT; 2]);
    amplify(&sandbox, &genome, "plain", 1001, 0, [LEFT; 2]);
    // Only one mate of each fragment reaches the first spelling.
    amplify(&sandbox, &genome, "right", 1060, 1, [RIGHT; 2]);
    sandbox.write("normals", "plain\n");
    count(&sandbox, "study", "");
    for more in ["", "--background normals", "--max-ac 6"] {
        let carriers = sandbox.shell(&format!(
            "sluice fetch ./study --carriers --min-depth 50 {more} | tail -n +2 | cut -f 2,5 | xargs"
        ));
        assert_eq!(carriers, "1080 left 1098 right\n", "{more}");
    }
}

/// Gives a sample two lanes, in each of which half of the fragments have the deletion at one of its ends.
fn split_between_spellings(sandbox: &Sandbox, genome: &str, sample: &str, firsts: [usize; 2]) {
    amplify(sandbox, genome, "one", firsts[0], 1, [LEFT; 2]);
    amplify(sandbox, genome, "two", firsts[1], 1, [RIGHT; 2]);
    sandbox.shell(&format!(
        "{{ cat one.sam; grep -v ^@ two.sam; }} >{sample}.sam; rm one.sam two.sam"
    ));
}

#[test]
fn a_cohort_adds_up_spellings_by_its_own_reference_on_a_machine_that_lacks_it() {
    let (sandbox, genome) = with_reference();
    split_between_spellings(&sandbox, &genome, "kid", [1001, 1002]);
    count(&sandbox, "study", "");
    sandbox.shell("rm *.fa");
    for (cache, options) in [("one", ""), ("other", "--allow-partial")] {
        let ask = format!(
            "SLUICE_CACHE=$PWD/{cache} sluice fetch ./study --carriers --min-fraction 0.4 {options}"
        );
        assert_eq!(sandbox.shell(&format!("{ask} 2>&1 | grep -c kid")), "1\n");
    }
}

#[test]
fn a_carrier_whose_reads_are_split_between_spellings_passes_by_all_of_them() {
    let (sandbox, genome) = with_reference();
    split_between_spellings(&sandbox, &genome, "kid", [1001, 1002]);
    amplify(&sandbox, &genome, "left", 1001, 1, [LEFT; 2]);
    amplify(&sandbox, &genome, "right", 1001, 1, [RIGHT; 2]);
    sandbox.write("genes.bed", "c\t1000\t1200\tGENE\n");
    count(&sandbox, "study", "");
    let carriers = |options: &str, columns: &str| {
        sandbox.shell(&format!(
            "sluice fetch ./study --carriers {options} | tail -n +2 | cut -f {columns} | xargs"
        ))
    };
    let all = "1080 kid 0/1 3 1080 left 0/1 3 1098 right 0/1 3\n";
    for options in ["--min-fraction 0.4", "--min-ac 3", "--min-fraction 0.4 --max-ac 3"] {
        assert_eq!(carriers(options, "2,5,11,13"), all, "{options}");
    }
    for (options, due) in [
        ("--samples kid,nobody --skip-unknown", "1080 kid\n"),
        ("--regions c:1090-1100", "1098 kid 1098 right\n"),
        ("--min-ac 4", "\n"),
    ] {
        assert_eq!(carriers(&format!("--min-fraction 0.4 {options}"), "2,5"), due, "{options}");
    }
    let named = carriers("--min-fraction 0.4 --samples kid --regions genes.bed", "5,13-");
    assert_eq!(named, "kid GENE\n");
    assert_eq!(carriers("--min-fraction 0.6", "5"), "\n");
}

#[test]
fn a_new_indel_is_found_at_any_spelling_where_the_family_has_the_depth() {
    let (sandbox, genome) = with_reference();
    split_between_spellings(&sandbox, &genome, "kid", [1001, 1002]);
    // Only one mate of each of their fragments reaches the first spelling.
    amplify(&sandbox, &genome, "dad", 1060, 0, [LEFT; 2]);
    amplify(&sandbox, &genome, "mum", 1060, 0, [LEFT; 2]);
    sandbox.write("trio.ped", "f kid dad mum 1 2\n");
    count(&sandbox, "study", "");
    for (options, due) in [
        ("--min-depth 50", "1098 kid\n"),
        ("--min-depth 50 --min-fraction 0.4", "1098 kid\n"),
        ("--min-fraction 0.4", "1080 kid\n"),
        ("--min-depth 90", "\n"),
    ] {
        let found = sandbox.shell(&format!(
            "sluice fetch ./study --carriers --de-novo --pedigree trio.ped {options} | tail -n +2 | cut -f 2,5 | xargs"
        ));
        assert_eq!(found, due, "{options}");
    }
}

#[test]
fn a_listed_indel_stands_for_all_spellings_by_which_its_carriers_are_judged() {
    let (sandbox, genome) = with_reference();
    split_between_spellings(&sandbox, &genome, "kid", [1001, 1002]);
    amplify(&sandbox, &genome, "left", 1001, 1, [LEFT; 2]);
    amplify(&sandbox, &genome, "right", 1001, 1, [RIGHT; 2]);
    sandbox.write("between", "c:1081:CAC:C\n");
    sandbox.write("longer", "c:1080:GCACA:G\nc:1080:G:GCA\n");
    count(&sandbox, "study", "");
    let all = "1080 kid 1080 left 1098 right\n";
    for (options, due) in [
        ("--alleles-file sites.vcf", all),
        ("--alleles-file between", all),
        ("--alleles-file longer", "\n"),
        ("--alleles-file sites.vcf --regions c:1090-1100", "1098 kid 1098 right\n"),
        ("--alleles-file sites.vcf --exclude-alleles-file between", "\n"),
        ("--exclude-alleles-file sites.vcf", "\n"),
        ("--exclude-alleles-file sites.vcf --regions c:1090-1100", "\n"),
        ("--exclude-alleles-file longer", all),
    ] {
        let found = sandbox.shell(&format!(
            "sluice fetch ./study --carriers --min-fraction 0.4 {options} | tail -n +2 | cut -f 2,5 | xargs"
        ));
        assert_eq!(found, due, "{options}");
    }
}
