//! What the options ask for is applied, or the job is refused.

use crate::bench::{Bench, SMALL_HEADER, SMALL_REFERENCE, bench, sam_lines, small_sam};

const MARK: &str = "\u{feff}";

#[test]
fn an_options_file_that_lacks_its_end_marker_is_cut_short() {
    let bench = bench!();
    bench.write("s.sam", SMALL_HEADER);
    for (option, line) in [
        ("--sites", r"one\t1\t.\tA\tC"),
        ("--regions", "one 0 5"),
        ("--genotypes --sexes", "s M"),
        ("--genotypes --allow-unknown-sexes --ploidy-file", "one 1 5 M 1"),
    ] {
        bench.shell(&format!(
            r"printf '{line}\n' > text; bgzip < text > whole.gz; head -c -28 whole.gz > cut.gz
              gzip < text | cat - cut.gz > mixed.gz; gzip < text > plain.gz; : > empty.gz"
        ));
        for file in ["whole.gz", "plain.gz"] {
            bench.run(&format!("{option} @{file}"), &["s.sam"]).unwrap();
        }
        for file in ["cut.gz", "mixed.gz", "empty.gz"] {
            bench.refuses(&format!("{option} @{file}"), &["s.sam"], &[file, "end marker"]);
        }
    }
}

#[test]
fn a_contig_that_a_vcf_cannot_name_is_refused() {
    let bench = bench!();
    bench.write("s.sam", SMALL_HEADER);
    for name in ["#1", "a,b", "a>b", "a<b", "[a"] {
        bench.write("ref.fa", format!("{SMALL_REFERENCE}>{name}\nACGT\n"));
        bench.refuses("", &["s.sam"], &["ref.fa", name, "rename"]);
    }
}

#[test]
fn a_region_that_can_be_read_in_two_ways_is_refused() {
    let bench = bench!();
    bench.write("ref.fa", format!("{SMALL_REFERENCE}>100\n{}\n", "ACGT".repeat(600)));
    bench.write("s.sam", SMALL_HEADER);
    bench.refuses("--regions one:1-5,100", &["s.sam"], &["ambiguous", "{100}"]);
    for plain in ["one:1-5,{100}", "one:1-5,100,000", "100:1,000-2,100"] {
        bench.run(&format!("--regions {plain}"), &["s.sam"]).unwrap();
    }
}

/// Writes `lane1.sam`, with a read of each of two groups, and a header that lists these.
fn write_lane(bench: &Bench, listed: &[&str]) {
    let groups = String::from_iter(listed.iter().map(|id| format!("@RG\tID:{id}\n")));
    let reads = sam_lines(&["0 one 1 1M A I RG:Z:bc-11", "0 one 1 1M C I RG:Z:bc-12"]);
    bench.write("lane1.sam", [SMALL_HEADER, &groups, &reads].concat());
}

#[test]
fn a_line_of_a_sheet_that_is_meant_for_a_file_is_applied_or_refused() {
    let bench = bench!();
    let (options, files) = ("--sample-sheet @sheet", ["lane1.sam"]);
    let write = |titles: &str, child: &str| {
        bench.write("sheet", format!("{titles}\nmother,lane1.sam,\nchild,{child}\n"));
    };
    let titles = "sample,file,read_group";
    write_lane(&bench, &["bc-11", "bc-12"]);
    for (child, complaint) in [("lane1.sam,bc-13", "bc-13"), (",BC_12", "BC_12")] {
        write(titles, child);
        bench.refuses(options, &files, &["lane1.sam", complaint]);
    }
    bench.shell("ln -s . latest");
    write(titles, &format!("{},bc-12", bench.path("latest/lane1.sam").display()));
    bench.refuses(options, &files, &["latest/lane1.sam"]);
    for titles in ["Sample,FILE,Read Group", &format!("{MARK}{titles}")] {
        write(titles, ".//lane1.sam,bc-12");
        assert_eq!(bench.run(options, &files).unwrap().samples(), ["child", "mother"]);
    }
    for title in ["read_grup", "RG"] {
        bench.write("sheet", format!("sample,file,{title}\nchild,lane1.sam,bc-12\n"));
        bench.refuses(options, &files, &["sheet", title]);
    }
    write_lane(&bench, &[]);
    for child in ["lane1.sam,bc-12", ",bc-12"] {
        write(titles, child);
        bench.refuses(options, &files, &["lane1.sam", "bc-12", "header"]);
    }
}

#[test]
fn sexes_are_applied_or_refused() {
    let bench = bench!();
    bench.write("ref.fa", format!("{MARK}>chrX\nAAAA\n"));
    let write_sample = |name: &str| {
        let header = format!("@SQ\tSN:chrX\tLN:4\n@RG\tID:g\tSM:{name}\n");
        bench.write("s.sam", header + &sam_lines(&["0 chrX 1 1M C I RG:Z:g"; 9]));
    };
    let options = "--genotypes --ploidy-file @ploidy --sexes @sexes";
    bench.write("ploidy", format!("{MARK}chrX 1 4 M 1\n"));
    for (name, sexes) in [
        ("man", format!("{MARK}man\tM\r\n")),
        ("man", "other F\rman M\r".into()),
        ("#1", "# sample sex\n#1 M\n".into()),
        ("a man", "family\ta man\t0\t0\t1\t0\n".into()),
    ] {
        write_sample(name);
        bench.write("sexes", &sexes);
        let rows = bench.run(options, &["s.sam"]).unwrap().rows();
        assert!(rows[0].starts_with("chrX 1 A C 1:"), "{sexes:?} gives {rows:?}");
    }
    write_sample("man");
    for (sexes, complaint) in [("Man M", "none of"), ("", "none of"), ("man 1", "PLINK")] {
        bench.write("sexes", sexes);
        bench.refuses(options, &["s.sam"], &["sexes", complaint]);
    }
}

#[test]
fn a_table_of_ploidy_must_fit_the_reference() {
    let bench = bench!();
    bench.write("s.sam", SMALL_HEADER);
    bench.refuses("--genotypes --ploidy GRCh38", &["s.sam"], &["GRCh38", "no contig"]);
    bench.write("table", "one 9 1 M 1");
    bench.refuses("--genotypes --ploidy-file @table", &["s.sam"], &["table", "line 1"]);
}

#[test]
fn a_site_that_is_not_shifted_left_gets_no_genotype() {
    let bench = bench!();
    bench.write("s.sam", small_sam(&["0 two 10 1M1D4M CAAAA *"; 9]));
    let options = "--genotypes --sites @sites.vcf";
    for site in ["14\t.\tAA\tA", "15\t.\tA\tAA", "15\t.\tA\tACA"] {
        bench.write("sites.vcf", format!("two\t{site}\n"));
        bench.refuses(options, &["s.sam"], &["sites.vcf", "line 1", "left", "norm -f"]);
    }
    bench.write("sites.vcf", "two\t10\t.\tCAA\tCA\ntwo\t1\t.\tGG\tG\n");
    assert!(bench.run(options, &["s.sam"]).unwrap().rows()[1].starts_with("two 10 CA C 1/1"));
}

#[test]
fn a_stray_quotation_mark_does_not_swallow_a_line_of_a_sheet() {
    let bench = bench!();
    write_lane(&bench, &["bc-11", "bc-12"]);
    let (options, files) = ("--sample-sheet @sheet", ["lane1.sam"]);
    for delimiter in [",", "\t"] {
        let write = |first: &str, second: &str| {
            let lines = format!("mother;lane1.sam;;{first}\nchild;lane1.sam;bc-12;{second}\n");
            bench.write(
                "sheet",
                format!("sample;file;read_group;note\n{lines}").replace(';', delimiter),
            );
        };
        for (first, second) in [("\"", "\""), ("\"urgent", "")] {
            write(first, second);
            bench.refuses(options, &files, &["sheet", "quotation mark in line 2"]);
        }
        write("\"two lines,\nof a note\"", "a 5\" tube");
        assert_eq!(bench.run(options, &files).unwrap().samples(), ["child", "mother"]);
        write("\"Ward 3, St James, Beckett Street,\nLeeds, UK\"", "");
        assert_eq!(bench.run(options, &files).unwrap().samples(), ["child", "mother"]);
    }
}

#[test]
fn flags_that_samtools_would_read_as_octal_are_refused() {
    let bench = bench!();
    bench.write("s.sam", SMALL_HEADER);
    let failure = bench.run("--exclude-flags 0400", &["s.sam"]).err().expect("0400 was taken");
    assert!(failure.to_string().contains("octal"), "{failure}");
    for flags in ["0", "0o400", "0x100,0"] {
        bench.run(&format!("--exclude-flags {flags}"), &["s.sam"]).unwrap();
    }
}
