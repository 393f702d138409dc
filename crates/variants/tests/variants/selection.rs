//! Sample sheets, regions and given sites.

use crate::awkward::{Awkward, write_cram};
use crate::bench::{Bench, SMALL_HEADER, assert_same_lines, bench, sam_lines, small_sam};
use crate::splitting::Metered;
use sluice_cohort::{Cohort, Shape};
use std::collections::HashSet;

#[test]
fn a_sample_sheet_names_files_and_read_groups() {
    let bench = bench!();
    let reads = [
        "0 one 1 1M C I RG:Z:x",
        "0 one 1 1M C I RG:Z:y",
        "0 one 1 1M C I RG:Z:y",
        "0 one 1 1M G I",
    ];
    let sam = format!("{SMALL_HEADER}@RG\tID:x\tSM:old\n@RG\tID:y\tSM:old\n{}", sam_lines(&reads));
    bench.shell("mkdir run1 run2");
    let files = ["run1/a.bam", "run2/a.bam", "b.bam"];
    files.iter().for_each(|file| bench.bam(file, &sam));
    let depths = |sheet: &str| {
        bench.write("sheet", sheet);
        bench.run("--min-alt-reads 1 --sample-sheet @sheet --allow-duplicates", &files).unwrap();
        bench.shell("bcftools query -i 'ALT=\"C\"' -f '[%SAMPLE=%DP ]' out/variants.vcf.gz")
    };
    assert_eq!(depths("file\tsample\nb.bam\tB\na.bam\tA\nrun2/a.bam\tB\n"), "A=4 B=8 ");
    // Nothing says whose the reads without a group are, and two of the files have one name.
    bench.write("sheet", "sample,notes,read_group\n\"Y, too\",,y\n");
    bench.refuses("--sample-sheet @sheet --allow-duplicates", &files, &files[..2]);
    // Without the line for the group, its reads would be two samples.
    bench.write("sheet", "sample,read_group,file\nY,y,\nA,,run2/a.bam\n");
    bench.refuses("--sample-sheet @sheet --allow-duplicates", &files, &["which is old in", "A in"]);
    let sheet =
        "sample,notes,read_group,file\n\"Y, too\",,y,\nA,,,run2/a.bam\n\"Y, too\",,y,run2/a.bam\n";
    assert_eq!(depths(sheet), "A=2 Y, too=6 a=1 b=1 old=2 ");
    assert_eq!(
        depths("sample,file,read_group\nA,a.bam,\nA,run2/a.bam,\nB,./b.bam,\nX,b.bam,x\n"),
        "A=8 B=3 X=1 "
    );

    let refusals = [
        ("file,sample\na.bam,A\nb.bma,B\n", "b.bam"),
        ("file,name\na.bam,A\n", "sample"),
        ("file,sample\na.bam,A\na.bam,B\n", "line 3"),
    ];
    for (sheet, complaint) in refusals {
        bench.write("sheet", sheet);
        bench.refuses("--sample-sheet @sheet --allow-duplicates", &files, &["sheet", complaint]);
    }
}

/// The rows of the last output whose `POS` bcftools finds in `r.bed`.
fn rows_in_regions(bench: &Bench) -> String {
    let rows = bench.shell("bcftools view -H -T r.bed out/variants.vcf.gz");
    assert!(rows.lines().count() > 10);
    rows
}

#[test]
fn regions_keep_the_rows_that_bcftools_keeps_in_every_format() {
    let mut bench = bench!();
    bench.write("s.sam", Awkward::new(&bench, 80).sam(4000));
    bench.shell("grep -v unused s.sam | samtools sort -o s.bam; samtools index s.bam");
    write_cram(&bench, "sort", "seqs_per_slice=50");
    bench.write(
        "r.bed",
        "# targets\ntiny\t30\t90\nlong\t3000\t3072\tname\nlong\t3050\t3200\nlong\t17000\t17001\n",
    );
    bench.split_bytes = Some(7000);
    for file in ["s.sam", "s.bam", "s.cram"] {
        bench.run("--min-alt-reads 1", &[file]).unwrap();
        let expected = rows_in_regions(&bench);
        bench.run("--min-alt-reads 1 --regions @r.bed", &[file]).unwrap();
        assert_same_lines(
            bench.shell("bcftools view -H out/variants.vcf.gz").lines(),
            expected.lines(),
        );
    }
    for (bed, complaint) in
        [("chrlong\t1\t2\n", "no contig chrlong"), ("long\t2\t1\n", "not a region")]
    {
        bench.write("r.bed", bed);
        bench.refuses("--regions @r.bed", &["s.bam"], &["r.bed", "line 1", complaint]);
    }
}

#[test]
fn region_strings_mean_what_they_mean_to_samtools() {
    let bench = bench!();
    bench.write("s.sam", Awkward::new(&bench, 82).sam(3000));
    bench.shell("grep -v unused s.sam | samtools sort -o s.bam; samtools index s.bam");
    bench.shell("samtools faidx ref.fa; echo long 50 90 > r.bed");
    let all = bench.run("--min-alt-reads 1", &["s.bam"]).unwrap().rows();
    let lists: [&[&str]; 4] = [
        &["long:3,000-3,100"],
        &["long:-40", "long:19900", "tiny"],
        &["HLA-A*01:01"],
        &["HLA-A*01:01:3000-", "{long}:7-70"],
    ];
    for regions in lists {
        // samtools says which positions of the reference a region has.
        let positions = bench.shell(&format!(
            "for region in '{}'; do samtools depth -aa -r $region s.bam; done |
             awk 'NR == FNR {{ size[$1] = $2; next }} $2 <= size[$1] {{ print $1, $2 }}' \
             ref.fa.fai -",
            regions.join("' '")
        ));
        let positions = HashSet::<&str>::from_iter(positions.lines());
        let place = |row: &str| row.split(' ').take(2).collect::<Vec<_>>().join(" ");
        let expected = Vec::from_iter(all.iter().filter(|row| positions.contains(&*place(row))));
        assert!(expected.len() > 10);
        for separator in [",", " --regions "] {
            let options = format!("--min-alt-reads 1 --regions {}", regions.join(separator));
            assert_same_lines(&bench.run(&options, &["s.bam"]).unwrap().rows(), expected.clone());
        }
    }
    let rows = |regions| bench.run(&format!("--min-alt-reads 1 {regions}"), &["s.bam"]).unwrap();
    assert_eq!(rows("--regions @r.bed --regions tiny").vcf, rows("--regions tiny,long:51-90").vcf);
    bench.refuses("--regions r.bde", &["s.bam"], &["no such file", "no contig"]);
}

#[test]
fn regions_do_not_hide_reads_on_a_contig_that_the_reference_lacks() {
    let bench = bench!();
    bench.bam("s.bam", &format!("@SQ\tSN:1\tLN:40\n{}", sam_lines(&["0 1 5 1M A I"])));
    bench.shell(
        "samtools index s.bam; samtools view -O cram,no_ref=1 -o s.cram s.bam; \
         echo one 0 40 > r.bed",
    );
    for file in ["s.bam", "s.cram"] {
        bench.refuses("--regions @r.bed", &[file], &[file, "lacks"]);
    }
}

#[test]
fn an_index_saves_reading_and_changes_nothing() {
    let mut bench = bench!();
    let shape = Shape::new(20 << 20, 1, 81);
    let cohort = Cohort::generate(&bench.path("cohort"), shape).unwrap();
    bench.shell(&format!("mv {} s.bam; cp cohort/reference.fa ref.fa", cohort.files[0].display()));
    bench.shell(
        r#"head -2 cohort/reference.fa.fai |
        awk '{ OFS = "\t"; print $1, 16000, 16385; print $1, 98304, 110000 }' > r.bed"#,
    );
    bench.run("--min-alt-reads 2", &["s.bam"]).unwrap();
    let (expected, file, mut reports) =
        (rows_in_regions(&bench), Metered::new(bench.read("s.bam")), Vec::new());

    let indexes = [
        ("true", false),
        ("samtools index s.bam", true),
        ("rm s.bam.bai; samtools index -c s.bam", true),
        ("touch -d yesterday s.bam.csi", false),
        ("echo nonsense > s.bai", false),
    ];
    let options = "--min-alt-reads 2 --regions @r.bed";
    for (make_index, saves) in indexes {
        bench.shell(make_index);
        for split_bytes in [None, Some(30_000)] {
            bench.split_bytes = split_bytes;
            // What an index skips is a premise, so only the premises may differ.
            let mut found = bench.run(options, &["s.bam"]).unwrap().accumulators;
            found.premises.clear();
            reports.push(found);
            assert_same_lines(
                bench.shell("bcftools view -H out/variants.vcf.gz").lines(),
                expected.lines(),
            );
        }
        let job = bench.job_after(options, &["s.bam"], || ()).unwrap();
        file.map(&bench, &*job, "s.bam", 0..file.bytes(), None).unwrap();
        assert_eq!(file.bytes_read() < file.bytes() / 5, saves, "{make_index}");
    }
    assert!(reports.iter().all(|report| *report == reports[0]));
}

#[test]
fn given_sites_get_rows_whatever_their_counts() {
    let bench = bench!();
    let reads =
        ["0 one 1 3M ACT *", "0 one 1 3M ACT *", "16 one 1 3M ACT *", "0 one 1 1M2D1M AT *"];
    bench.bam("s.bam", &small_sam(&reads));
    let sites = "##fileformat=VCFv4.2\ntwo\t6\t.\tC\tA\n\
                 one\t1\t.\tacg\tA,TCG,ACCG,*,<DEL>\t.\none\t1\t.\tA\tT\n";
    bench.write("sites.vcf", sites);
    bench.shell("bgzip sites.vcf");
    let mut rows = vec![
        "one 1 A AC 4:3,0:2,0:1,0",
        "one 1 A T 4:3,0:2,0:1,0",
        "one 1 ACG A 4:3,1:2,1:1,0",
        "one 3 G T 4:0,3:0,2:0,1",
        "two 6 C A 0:0,0:0,0:0,0",
    ];
    assert_eq!(bench.run("--sites @sites.vcf.gz", &["s.bam"]).unwrap().rows(), rows);
    rows.remove(3);
    assert_eq!(bench.run("--sites @sites.vcf.gz --only-sites", &["s.bam"]).unwrap().rows(), rows);
    bench.write("r.bed", "two\t0\t10\n");
    assert_eq!(
        bench.run("--sites @sites.vcf.gz --regions @r.bed", &["s.bam"]).unwrap().rows(),
        rows[3..]
    );

    for (site, complaint) in [
        ("one\t1\t.\tC\tT", "reference has A"),
        ("one\t1\t.\tAC\tTT", "--atomize"),
        ("one 1", "VCF"),
    ] {
        bench.write("sites.vcf", site);
        bench.refuses("--sites @sites.vcf", &["s.bam"], &["sites.vcf", "line 1", complaint]);
    }
}

#[test]
fn sites_come_once_each_with_the_counts_of_samtools_even_where_no_read_is() {
    let bench = bench!();
    bench.bam("s.bam", &Awkward::new(&bench, 82).sam(6000));
    let all = crate::mpileup::check(
        &bench,
        crate::mpileup::Rules { min_alt_reads: 1, ..crate::mpileup::DEFAULTS },
        &["s.bam"],
    );
    bench.shell("cp out/variants.vcf.gz sites.vcf.gz");
    let options = "--sites @sites.vcf.gz --min-alt-reads 1000";
    assert_same_lines(bench.run(options, &["s.bam"]).unwrap().body(), all.body());

    bench.shell(
        "samtools view -b -e 'rname == \"long\" && pos > 9500 && endpos < 15000' -o some.bam s.bam",
    );
    let allele = |row: &String| row.split(' ').take(4).collect::<Vec<_>>().join(" ");
    let some = bench.run(options, &["some.bam"]).unwrap();
    assert_same_lines(some.rows().iter().map(allele), all.rows().iter().map(allele));
}
