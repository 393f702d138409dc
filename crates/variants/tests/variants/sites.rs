//! Lists of known variants, as they are published.

use crate::bench::{Bench, Output, assert_mentions, bench, small_sam};

/// Writes `sites.vcf` from rows of `CHROM POS ID REF ALT`, and the same as BCF, compressed and plain.
fn publish(bench: &Bench, rows: &[&str]) {
    let header = "##fileformat=VCFv4.2\n##contig=<ID=two,about=\"x,ID=y\",IDX=7>\n\
        ##contig=<ID=decoy,IDX=0>\n##contig=<ID=one,IDX=2>\n\
        ##FORMAT=<ID=GT,Number=1,Type=String,Description=\"\">\n\
        #CHROM POS ID REF ALT QUAL FILTER INFO FORMAT s\n";
    let rows = String::from_iter(rows.iter().map(|row| format!("{row} . . . GT 0|0\n")));
    bench.write("sites.vcf", (header.to_owned() + &rows).replace(' ', "\t"));
    bench.shell("bcftools view -Ob -o sites.bcf sites.vcf; gzip -dc <sites.bcf >plain.bcf");
    bench.write("s.sam", small_sam(&["0 one 1 4M ACTT IIII"; 3]));
}

fn first_columns(output: &Output) -> Vec<String> {
    output.body().skip(1).map(|row| Vec::from_iter(row.split('\t').take(5)).join(" ")).collect()
}

#[test]
fn ids_are_kept_only_by_option_and_bcf_gives_what_vcf_does() {
    let bench = bench!();
    let long = format!("two 6 {} C C{}", "x".repeat(15), "A".repeat(300));
    publish(
        &bench,
        &[&long, "one 1 rs2;b ACG A,TCG", "one 1 rs1;b A T", "one 2 . C G", "one 4 x T ."],
    );
    let run = |options: &str| bench.run(options, &["s.sam"]).unwrap();
    let kept = run("--sites @sites.vcf --keep-ids");
    let rows = ["one 1 rs1;b;rs2 A T", "one 1 rs2;b ACG A", "one 2 . C G", "one 3 . G T", &long];
    assert_eq!(first_columns(&kept), rows);
    for file in ["sites.bcf", "plain.bcf"] {
        assert_eq!(run(&format!("--sites @{file} --keep-ids")).vcf, kept.vcf);
    }
    let plain = run("--sites @sites.bcf");
    assert!(first_columns(&plain).iter().all(|row| row.contains(" . ")));
    assert_eq!(plain.rows(), kept.rows());
    // A cohort's stored rows are those of one list, with its IDs.
    let key = |row: &str, options: &str| {
        bench.write("other.vcf", row.replace(' ', "\t"));
        let job = bench.job(&format!("--sites @other.vcf {options}")).unwrap();
        job.summarizes().unwrap().spec().unwrap().summary_key
    };
    assert_eq!(key("one 1 a A T", ""), key("one 1 b A T", ""));
    assert_ne!(key("one 1 a A T", ""), key("one 1 a A G", ""));
    assert_ne!(key("one 1 a A T", "--keep-ids"), key("one 1 b A T", "--keep-ids"));
    // Earlier releases, which held the list whole, wrote this line.
    assert_mentions(&plain.vcf, &["##sluice_sites=4, checksum:0851370e8b45a4fc"]);
}

#[test]
fn unusable_sites_are_refused_or_else_counted_by_reason() {
    let bench = bench!();
    let unusable = ["decoy 5 . A C,G", "one 2 . G T", "one 1 . AC TT,A", "two 3 . G GG"];
    for row in unusable {
        publish(&bench, &[row]);
        bench.refuses(
            "--genotypes --sites @sites.bcf",
            &[],
            &["record 1", "--skip-unusable-sites"],
        );
    }
    publish(&bench, &[&unusable[..], &["one 5 . A <DEL>,*,C"]].concat());
    let options = "--sites @sites.vcf --only-sites --skip-unusable-sites";
    assert_eq!(
        first_columns(&bench.run(options, &["s.sam"]).unwrap()),
        ["one 1 . AC A", "one 5 . A C"]
    );
    let warning = "--sites: skipped 7 of 9 alleles: 2 on a contig that the reference lacks (first in line 7), \
        1 with a wrong REF (first in line 8), 1 neither an SNV nor an anchored indel (first in line 9), \
        1 not shifted left (first in line 10), 2 symbolic or * (first in line 11)";
    assert_eq!(bench.job(options).unwrap().cautions().warnings, [warning]);

    publish(&bench, &unusable[..1]);
    bench.refuses(options, &[], &["none of its sites", "2 on a contig"]);
    let of_other_assembly = (0..160).map(|at| format!("one\t{}\t.\tA\tC\n", 1 + at % 40));
    bench.write("sites.vcf", String::from_iter(of_other_assembly));
    bench.refuses(options, &[], &["by chance", "120 with a wrong REF"]);
}

#[test]
fn every_line_that_gets_no_row_is_counted_in_a_warning() {
    let bench = bench!();
    publish(&bench, &["one 1 . A C", "one 4 . T .", "one 5 . A <DEL>"]);
    for options in ["@sites.vcf", "@sites.bcf", "@sites.vcf --skip-unusable-sites"] {
        let warnings = bench.job(&format!("--sites {options}")).unwrap().cautions().warnings;
        assert_mentions(&warnings.concat(), &["2 of 3", "1 without an ALT", "1 symbolic"]);
    }
}

#[test]
fn a_bcf_that_is_cut_short_is_refused_and_damage_causes_no_panic() {
    let bench = bench!();
    publish(&bench, &["one 1 rs1 A C"]);
    for file in ["sites.bcf", "plain.bcf"] {
        let whole = bench.read(file);
        for at in whole.len() - 44..whole.len() {
            bench.write("bad.bcf", &whole[..at]);
            bench.refuses("--sites @bad.bcf --skip-unusable-sites", &[], &["bad.bcf"]);
            bench.write("bad.bcf", [&whole[..at], &[0xf7], &whole[at + 1..]].concat());
            if let Err(failure) = bench.job("--sites @bad.bcf") {
                assert_mentions(&failure.to_string(), &["bad.bcf"]);
            }
        }
    }
}
