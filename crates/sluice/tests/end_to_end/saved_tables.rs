//! A table that can be read in two ways is refused, and a reference may call its contigs by their accessions.

use crate::kept::write_reads;
use crate::sandbox::{Sandbox, VARIANTS};

fn with_two_people() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    for (name, place) in [("ann", 100), ("bea", 200)] {
        let groups = format!("@RG\tID:g\tSM:{name}\n");
        write_reads(&sandbox, &format!("cohort/{name}.sam"), &groups, &[(place, "C", "\tRG:Z:g")]);
    }
    sandbox
}

#[test]
fn a_sheet_that_would_merge_two_people_by_its_form_is_refused() {
    let sandbox = with_two_people();
    let run = format!("run {VARIANTS} --sample-sheet sheet --overwrite -o out cohort/*.sam");
    for (sheet, why) in [
        ("file  Sample ID  sample  batch\nann.sam  1  a  x\nbea.sam  2  b  x\n", "title"),
        (
            "file     sample  batch\nann.sam          x\nbea.sam          x\n",
            "line 2: it has fewer",
        ),
        ("file,sample\nann.sam,2.04512E+11\nbea.sam,2.04512E+11\n", "has rounded"),
        ("file;sample\nann.sam;2,04512E+11\nbea.sam;2,04512E+11\n", "has rounded"),
    ] {
        sandbox.write("sheet", sheet);
        sandbox.fails(&run, why);
    }
    sandbox.write("sheet", "file     sample  batch\nann.sam  1E5     x\nbea.sam  E+1     x\n");
    sandbox.ok(&run);
}

#[test]
fn a_decimal_comma_makes_no_list_of_groups_and_figures_of_uncounted_regions_are_refused() {
    let sandbox = with_two_people();
    sandbox.ok(&format!("run {VARIANTS} --genotypes --regions c:1-500 cohort/*.sam"));
    let fetch = "fetch 1 --no-samples --groups groups --overwrite -o out";
    sandbox.write("groups", "sample;group\nann;1\nbea;1,5\n");
    sandbox.fails(fetch, "line 3: 1,5 may be one number");
    sandbox.write("groups", "#sample group batch\nann           b1\nbea           b2\n");
    sandbox.fails(fetch, "line 2: it has fewer cells");
    sandbox.write("groups", "sample;group\nann;a1\nbea;a1,a5\n");
    sandbox.ok(fetch);
    sandbox.fails("fetch 1 --sample-stats --regions c:1-500,c:600-700 -o stats", "not counted");
}

#[test]
fn a_man_is_haploid_on_x_under_its_accession_and_an_x_under_another_name_is_refused() {
    let sandbox = with_two_people();
    sandbox.write("sexes", "ann M\n");
    let run = |x: &str| {
        sandbox.shell(&format!(
            "sed 's/^>c$/>{x}/' cohort/reference.fa > {x}.fa; printf '>MT\\nACGT\\n' >> {x}.fa
             sed 's/SN:c\t/SN:{x}\t/; s/\tc\t/\t{x}\t/' cohort/ann.sam > {x}.sam"
        ));
        let genotypes = "--genotypes --ploidy GRCh38 --sexes sexes";
        format!("run variants --cluster= --reference {x}.fa {genotypes} -o {x} {x}.sam")
    };
    sandbox.ok(&run("NC_000023.11"));
    assert_eq!(sandbox.shell("zgrep -v ^# NC_*/variants.vcf.gz | cut -f10 | cut -d: -f1"), "1\n");
    sandbox.fails(&run("23"), "seems to call X 23");
}

#[test]
fn a_comment_above_a_plain_table_changes_nothing() {
    let sandbox = with_two_people();
    let count = |option: &str, table: &str| {
        sandbox.write("table", table);
        let run = format!("run {VARIANTS} --cluster= --overwrite -o out cohort/*.sam");
        sandbox.ok(&format!("{run} {option} table"));
        sandbox.vcf("out")
    };
    let (sexes, pedigree) = ("--genotypes --ploidy X --sexes", "F ann 0 0 1 2\nF bea 0 0 2 1\n");
    for (option, comment, rows) in [
        ("--regions", "#chrom\tchromStart\tchromEnd\tname\tstart\tend", "c\t0\t900\tG\t150\t900\n"),
        ("--regions", "#chr start and end of each exon", "c 0 9000\n"),
        ("--regions", "#chr start and end of each exon", "c 0 9000 12\n"),
        (sexes, "#sex of each sample", "ann M\nbea F\n"),
        (sexes, "#FamilyID SampleID PID MID Sex Pheno", pedigree),
        (sexes, "#Family ID Individual ID Paternal ID Maternal ID Sex Phenotype", pedigree),
    ] {
        assert!(count(option, &format!("{comment}\n{rows}")) == count(option, rows), "{comment}");
    }
    sandbox.write("table", "#chr start then end of each exon\nc 0 9000 12\n");
    sandbox.fails(&format!("run {VARIANTS} --regions table cohort/*.sam"), "titles or a comment");
}
