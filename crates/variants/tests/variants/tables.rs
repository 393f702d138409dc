//! Sample sheets, sexes, ploidy and regions are read alike, however they were saved.

use crate::bench::{Bench, SMALL_HEADER, bench, sam_lines};

/// Writes `lane.sam`, in which two samples each have reads of a variant on both contigs.
fn write_lane(bench: &Bench) {
    let groups = "@RG\tID:a\tSM:man\n@RG\tID:b\tSM:woman\n";
    let reads = ["one", "two"].map(|contig| {
        let of = |group| sam_lines(&[&*format!("0 {contig} 1 1M T I RG:Z:{group}"); 9]);
        of("a") + &of("b")
    });
    bench.write("lane.sam", [SMALL_HEADER, groups, &reads.concat()].concat());
}

/// The same table as people save it. It is given with `|` between its cells.
fn forms(titles: &str, rows: &str) -> Vec<String> {
    let quoted = rows.lines().map(|row| format!("\"{}\"\n", row.replace('|', "\"|\"")));
    let forms = [
        format!("{titles}\n{rows}"),
        format!("{}\n{rows}", titles.to_uppercase()),
        format!("\u{feff}{titles}\n{rows}").replace('\n', "\r\n"),
        format!("Run 7 of 3 March||\n\n{titles}\n{rows}"),
        format!("\n{titles}\n||\n  \n{rows}|||\n"),
        format!("{titles}|\n{}", rows.replace('\n', "|\n")),
        format!(
            "note|{titles}\n{}",
            String::from_iter(rows.lines().map(|row| format!("x|{row}\n")))
        ),
        format!("{titles}\n{rows}{titles}\n{rows}"),
        format!("{titles}\n{}", String::from_iter(quoted)),
    ];
    let separated = |form: &String| [",", ";", "\t", " ", ", "].map(|by| form.replace('|', by));
    // A quotation mark after a space is part of its cell, as in any CSV.
    forms.iter().flat_map(separated).filter(|form| !form.contains(", \"")).collect()
}

#[test]
fn every_table_is_read_alike_in_every_form() {
    let bench = bench!();
    write_lane(&bench);
    bench.write("sexes", "man M\n");
    bench.write("ploidy", "one 1 5 M 1\n");
    for (option, titles, rows) in [
        ("--sample-sheet", "sample|file|read_group", "he|lane.sam|a\nshe|lane.sam|b\n"),
        ("--regions", "chrom|start|end", "two|0|1\ntwo|7|9\n"),
        ("--genotypes --ploidy-file @ploidy --sexes", "sample|sex", "man|M\nwoman|F\n"),
        ("--genotypes --sexes @sexes --ploidy-file", "chrom|from|to|sex|ploidy", "two|1|5|M|1\n"),
    ] {
        let read = |table: &str| {
            bench.write("table", table);
            let output = bench.run(&format!("{option} @table"), &["lane.sam"]);
            let output = output.unwrap_or_else(|failure| panic!("{table:?}: {failure}"));
            (output.rows(), output.samples().join(" "))
        };
        let expected = read(&format!("{titles}\n{rows}").replace('|', "\t"));
        let unasked = bench
            .run(if option.contains("geno") { "--genotypes" } else { "" }, &["lane.sam"])
            .unwrap();
        assert_ne!(
            expected,
            (unasked.rows(), unasked.samples().join(" ")),
            "{option} does nothing"
        );
        let untitled = [",", ";", "\t", " \t"].map(|separator| rows.replace('|', separator));
        let untitled = untitled.into_iter().filter(|_| option != "--sample-sheet");
        for form in forms(titles, rows).into_iter().chain(untitled) {
            assert_eq!(read(&form), expected, "{form:?}");
        }
    }
}

#[test]
fn a_sex_may_be_spelt_in_either_case() {
    let bench = bench!();
    write_lane(&bench);
    for (in_table, in_sexes) in [("M", "m"), ("m", "M"), ("M", "Male"), ("xxy", "XXY")] {
        bench.write("table", format!("one 1 5 {in_table} 1\n"));
        bench.write("sexes", format!("man {in_sexes}\nwoman female\n"));
        let options = "--genotypes --ploidy-file @table --sexes @sexes";
        let rows = bench.run(options, &["lane.sam"]).unwrap().rows();
        assert!(rows[0].contains(" T 1:") && rows[0].contains(" 1/1:"), "{rows:?}");
    }
}

#[test]
fn a_line_that_is_not_applied_is_refused_by_its_number() {
    let bench = bench!();
    write_lane(&bench);
    let sexes = "--genotypes --ploidy X --sexes";
    for (option, table, words) in [
        // A first line that is wrong is no title.
        ("--regions", "one,1O,20\ntwo,0,5\n", ["line 1", "not a region"]),
        (
            "--regions",
            "chrom;start;end\n\n\none;0;5\ntwo;1.000;2.000\n",
            ["line 5", "not a region"],
        ),
        ("--regions", "one 0 5\none 7 7\n", ["line 2", "6 to 7"]),
        ("--regions", "one 0 5\none 40 50\n", ["line 2", "only 40 bases"]),
        ("--regions", "one\t0\t5\t\"first\ntwo\t0\t5\n", ["line 1", "quotation mark"]),
        (sexes, "man,X\nwoman,F\n", ["line 1", "expected a sample"]),
        (sexes, "sample,sex\nman,1\n", ["line 2", "M or F"]),
        (sexes, "sample,sex\nman,M\nwoman,\n", ["line 3", "expected a sample"]),
        ("--sample-sheet", "sample,file\nSmith, J,lane.sam\n", ["line 2", "more cells"]),
        ("--sample-sheet", "sample,file,Sample\na,lane.sam,b\n", ["line 1", "two columns"]),
        ("--sample-sheet", "sample,file\n#N/A,lane.sam\n", ["line 2", "formula"]),
        ("--sample-sheet", "first,lane.sam\n", ["line 1", "titles"]),
        // `sort` has moved the titles down.
        ("--sample-sheet", "he,a\nsample,read_group\nshe,b\n", ["line 1", "may be a row"]),
        (sexes, "man,M,old\nsample,sex,note\nwoman,F,new\n", ["line 1", "may be a row"]),
        // These positions count from 1.
        ("--regions", "CHROM\tFROM\tTO\none\t1\t5\n", ["line 1", "not a region"]),
    ] {
        bench.write("table", table);
        bench.refuses(&format!("{option} @table"), &["lane.sam"], &words);
    }
}

#[test]
fn a_sheet_may_name_more_than_the_job_has_only_on_purpose() {
    let bench = bench!();
    write_lane(&bench);
    for (line, named) in [("other,gone.sam,", "gone.sam"), ("other,,gone", "gone")] {
        bench.write("sheet", format!("sample,file,read_group\nall,lane.sam,\n{line}\n"));
        bench.refuses("--sample-sheet @sheet", &["lane.sam"], &[named, "--allow-unused-lines"]);
        let output = bench.run("--sample-sheet @sheet --allow-unused-lines", &["lane.sam"]);
        assert_eq!(output.unwrap().samples(), ["all"]);
    }
}

#[test]
fn a_table_in_another_encoding_is_told_how_to_be_saved() {
    let bench = bench!();
    write_lane(&bench);
    let utf16 = "\u{feff}sample\tfile\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (table, line) in [(utf16, "line 1"), (b"sample,file\nZo\xeb,lane.sam\n".to_vec(), "line 2")]
    {
        bench.write("table", table);
        let why = bench.run("--sample-sheet @table", &["lane.sam"]).err().unwrap().to_string();
        assert!(why.contains(line) && why.contains("CSV UTF-8"), "{why}");
    }
}
