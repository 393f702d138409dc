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
        format!("#{titles}\n{rows}"),
        format!(
            "# Of March\n#note|{titles}\n{}",
            String::from_iter(rows.lines().map(|row| format!("x|{row}\n")))
        ),
        format!(
            "note|{titles}\n{}",
            String::from_iter(rows.lines().map(|row| {
                let struck = row.replace("two", "one").replace("|M", "|F").replace("he|", "it|");
                format!("x|{row}\n#x|{struck}\n")
            }))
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
    bench.write("sexes", "man M\nwoman F\n");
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
    bench.write("sexes", "man M\nwoman F\n");
    let sexes = "--genotypes --ploidy X --sexes";
    let ploidy = "--genotypes --sexes @sexes --ploidy-file";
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
        ("--regions", "one\t1 020\t1 030\n", ["line 1", "not a region"]),
        ("--regions", "one,1,020,1,030\n", ["line 1", "in groups"]),
        ("--regions", "one\t0\t5\ntwo,0,5\n", ["line 2", "between cells"]),
        ("--regions", "chrom,start,end,note\none,0,5,\"\ntwo,0,5\n", ["line 2", "quotation"]),
        ("--regions", "chrom,start,end,a,b\none,0,5,,\"\ntwo,0,5,\"\n", ["line 2", "quotation"]),
        ("--regions", "#bin\tchrom\ttxStart\ttxEnd\none\t1\t2\t3\n", ["line 1", "not expected"]),
        ("--regions", "one,0,5\n#chrom,id,start,end\ntwo,1,3,5\n", ["line 2", "one order"]),
        (sexes, "f man M 41 0\nf woman F 57 1\n", ["line 1", "no PED line"]),
        (ploidy, "one 1 5 M 1\nchrTwo 1 5 M 1\n", ["line 2", "no contig chrTwo"]),
        (ploidy, "one 1 5 M 1\nchrone 7 9 M 1\n", ["line 2", "no contig chrone"]),
        (ploidy, "one 1 5 M 1\ntow 1 5 M 1\n", ["line 2", "--allow-unused-lines"]),
        (ploidy, "one 41 50 M 1\n", ["line 1", "only 40 bases"]),
        (ploidy, "chrom from to sex ploidy\n", ["table", "no line"]),
        (ploidy, "* 1 5 M 1\n", ["line 1", "both positions"]),
        ("--sample-sheet", "read_group,sample\na,NA\nb,NA\n", ["line 2", "missing value"]),
        ("--sample-sheet", "read_group,sample\na,he\nb,#Н/Д\n", ["line 3", "missing value"]),
        ("--sample-sheet", "sample,read_group\nhe,a\n#she,b\n", ["line 3", "may be a comment"]),
        ("--sites", "one\t1\t.\tA\tG/T\n", ["line 1", "ALT is"]),
        ("--sites", "one\t1\t.\tA\t-\n", ["line 1", "ALT is"]),
        ("--regions", "gene,chrom,start,end\nA,one,0,5\n#N/A,two,0,5\n", ["line 3", "with #N/A"]),
        ("--regions", "one,0,5,A\n#REF!,#REF!,#REF!,B\n", ["line 2", "with #REF!"]),
        (
            "--sample-sheet",
            "tube,sample,file,read_group\n1,he,lane.sam,\n#2,she,lane.sam,b\n",
            ["line 3", "with #2"],
        ),
        (sexes, "f\twoman\t0\t0\t2\t1\nf\tman\t0 0\t1\t2\n", ["line 2", "mixes spaces"]),
        ("--regions", "#chrom\tstart\tlength\none\t1\t5\n", ["line 2", "not a region"]),
        // These positions count from 1.
        (
            "--regions",
            "@HD\tVN:1.6\nCONTIG\tSTART\tEND\none\t1\t5\n",
            ["line 2", "an interval has"],
        ),
        ("--regions", "#chr\tstart (1-based)\tend\none\t1\t5\n", ["line 2", "not a region"]),
        ("--regions", "#CHROM\tFROM\tTO\none\t1\t5\n", ["line 1", "not expected"]),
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

#[test]
fn what_other_programs_write_around_their_rows_changes_nothing() {
    let bench = bench!();
    write_lane(&bench);
    bench.write("sexes", "man M\nwoman F\n");
    let regions = [
        "two 0 1\n",
        "track name=\"a, b\"\n#chrom\tstart\tend\ntwo\t0\t1\ta gene\t0\t+\n",
        "# columns: chrom start end\ntwo 0 1 a;b 0 + 0 1 255,0,0\n",
    ];
    let sexes = [
        "# each sample and its sex\nman M\nwoman F\n",
        "#FID\tIID\tPAT\tMAT\tSEX\nf\tman\t0\t0\t1\nf\twoman\t0\t0\t2\n",
        "#IID\tSEX\nman\t1\nwoman\t2\nother\tNA\n",
    ];
    let sites = [
        "one\t1\t.\tA\tG,T\n",
        "one\t1\t.\tA\t\"G,T\"\n",
        "one\t1\t.\tA\tG,*,<DEL>,A[two:3[,.A,T \n",
    ];
    let ploidy = ["one 1 5 M 1\n", "one 1 5 M 1\nchrone 1 5 M 1\n", "* * * F 2\none 1 99 M 1\n"];
    for (option, tables) in [
        ("--regions", regions),
        ("--genotypes --ploidy X --sexes", sexes),
        ("--only-sites --sites", sites),
        ("--genotypes --sexes @sexes --ploidy-file", ploidy),
    ] {
        let rows = tables.map(|table| {
            bench.write("table", table);
            bench.run(&format!("{option} @table"), &["lane.sam"]).expect(table).rows()
        });
        assert!(!rows[0].is_empty() && rows[0] == rows[1] && rows[0] == rows[2], "{rows:?}");
    }
}

#[test]
fn an_unknown_sex_is_taken_for_female_only_on_purpose() {
    let bench = bench!();
    write_lane(&bench);
    bench.write("short", "woman F\n");
    bench.write("pedigree", "f man 0 0 0 -9\nf woman 0 0 2 -9\n");
    for (sexes, named) in [("--sexes @short", ": man"), ("--sexes @pedigree", ": man"), ("", "")] {
        let options = format!("--genotypes --ploidy X {sexes}");
        let why = bench.run(&options, &["lane.sam"]).err().expect(sexes).to_string();
        assert!(why.contains("--allow-unknown-sexes") && why.contains(named), "{why}");
        let output = bench.run(&format!("{options} --allow-unknown-sexes"), &["lane.sam"]);
        assert_eq!(output.unwrap().rows()[0].matches(" 1/1:").count(), 2);
    }
    bench.write("sexes", "man M\nwoman F\n");
    bench.write("table", "one 1 5 XY 1\n");
    bench.refuses("--genotypes --sexes @sexes --ploidy-file @table", &["lane.sam"], &["for XY"]);
}

#[test]
fn a_region_on_the_command_line_must_begin_within_its_contig() {
    let bench = bench!();
    write_lane(&bench);
    for region in ["one:41-50", "two,one:41"] {
        bench.refuses(&format!("--regions {region}"), &["lane.sam"], &["only 40 bases"]);
    }
    assert_eq!(bench.run("--regions one:1-99", &["lane.sam"]).unwrap().rows().len(), 1);
}

#[test]
fn a_comment_may_name_the_usual_columns_in_its_own_words() {
    let bench = bench!();
    write_lane(&bench);
    for (option, comment, lines) in [
        ("--regions", "#chr\tstart\tend_pos", "two\t0\t1\n"),
        ("--regions", "#chr\tstart (0-based)\tend", "two\t0\t1\n"),
        (
            "--genotypes --ploidy X --sexes",
            "#FAM_ID SAMPLE_ID PAT_ID MAT_ID SEX",
            "f man 0 0 1\nf woman 0 0 2\n",
        ),
    ] {
        let [plain, commented] = ["", comment].map(|comment| {
            bench.write("table", format!("{comment}\n{lines}"));
            bench.run(&format!("{option} @table"), &["lane.sam"]).expect(comment).rows()
        });
        assert!(!plain.is_empty() && plain == commented, "{comment}");
    }
}

#[test]
fn a_comment_that_speaks_of_the_columns_changes_nothing() {
    let bench = bench!();
    write_lane(&bench);
    let of_sexes = ["sample sex (M or F)", "sample and sex", "Sample name, sex", "sample sex note"];
    let of_regions =
        ["chrom start (0-based) end", "chr, start and end", "columns: chrom start end"];
    for (option, comments, rows) in [
        ("--genotypes --ploidy X --sexes", &of_sexes[..], "man M\nwoman F\n"),
        ("--genotypes --ploidy X --sexes", &of_sexes, "f man 0 0 1 -9\nf woman 0 0 2 -9\n"),
        ("--regions", &of_regions, "one 5 9 e1\ntwo 0 9 e2\n"),
        ("--regions", &of_regions[..2], "one 5 9 2\ntwo 0 9 30\n"),
    ] {
        let read = |table: &str| {
            bench.write("table", table);
            let output = bench.run(&format!("{option} @table"), &["lane.sam"]);
            output.unwrap_or_else(|failure| panic!("{table:?}: {failure}"));
            bench.shell("gzip -dc out/variants.vcf.gz")
        };
        let expected = read(rows);
        for comment in comments.iter().flat_map(|words| [format!("#{words}"), format!("# {words}")])
        {
            assert_eq!(read(&format!("{comment}\n{rows}")), expected, "{comment}");
        }
    }
    bench.write("table", "#chrom start (1-based) end\none 5 9\n");
    bench.refuses("--regions @table", &["lane.sam"], &["table: line"]);
}

#[test]
fn remarks_and_empty_notes_move_no_column() {
    let bench = bench!();
    write_lane(&bench);
    let sexes = "--genotypes --ploidy X --sexes";
    let pedigree = "#FID,IID,PAT,MAT,PHENO,SEX,NOTE\nf,man,0,0,2,1,\nf,woman,0,0,1,2,\n";
    for (option, table, plain) in [
        ("--regions", "chrom,start (hg19),end (hg19),start,end\none,0,1,5,9\n", "one 5 9\n"),
        ("--regions", "chrom,start (bp),end (exclusive)\none,5,9\n", "one 5 9\n"),
        ("--regions", "#chr,target_start,target_end,gene,start,end\none,5,9,G,0,1\n", "one 5 9\n"),
        ("--regions", "#chr,start,end_hg38,gene,end\none,0,1,G,0\n", "one 0 1\n"),
        (sexes, pedigree, "man M\nwoman F\n"),
    ] {
        let [found, expected] = [&table.replace(',', "\t"), plain].map(|table| {
            bench.write("table", table);
            let output = bench.run(&format!("{option} @table"), &["lane.sam"]);
            output.unwrap_or_else(|failure| panic!("{table:?}: {failure}"));
            bench.shell("gzip -dc out/variants.vcf.gz")
        });
        assert_eq!(found, expected, "{table}");
    }
    for start in ["start (1-indexed)", "start (one-based)", "start (from 1)", "start (kb)"] {
        bench.write("table", format!("chrom\t{start}\tend\none\t5\t9\n"));
        bench.refuses("--regions @table", &["lane.sam"], &["table: line"]);
    }
    bench.write("table", "chrom\tstart (bp)\tend\tstart\none\t5\t9\t1\n");
    bench.refuses("--regions @table", &["lane.sam"], &["two columns"]);
}

#[test]
fn titles_after_a_hash_are_refused_only_if_they_count_in_another_way() {
    let bench = bench!();
    write_lane(&bench);
    let forms = |titles: &str| {
        let pairs = [("\t", "\t"), (" ", "\t"), (" ", " "), (";", ";")];
        let form = |hash, (above, below)| {
            format!("{hash}{}\n{}\n", titles.replace('|', above), "two|0|1".replace('|', below))
        };
        ["#", "# "].map(|hash| pairs.map(|pair| form(hash, pair))).concat()
    };
    for titles in [
        "chrom|start (one-based)|end",
        "chrom|start (1-indexed)|end",
        "chrom|start (from 1)|end",
        "chrom|start (kb)|end (kb)",
        "seqname|start [Mb]|end [Mb]",
        "chrom|start_kb|end_kb",
        "chrom|start_one_based|end",
        "chrom|start|end (inclusive)",
        "chrom|start|end (1-based)",
    ] {
        for form in forms(titles) {
            bench.write("table", &form);
            let why = bench.run("--regions @table", &["lane.sam"]).err().expect(&form).to_string();
            assert!(why.contains("table: line"), "{why}");
        }
    }
    bench.write("table", "two 0 1\n");
    let plain = bench.run("--regions @table", &["lane.sam"]).unwrap().rows();
    for titles in [
        "chrom|start (hg19)|end (hg19)",
        "chrom|start (CanFam3.1)|end (CanFam3.1)",
        "chrom|start (zero-based)|end (not included)",
        "chrom|start (0-based)|end (1-based, inclusive)",
        "chrom|start|end (0-based, half-open)",
        "chrom1|start1|end1",
        "chrom_1|start_1|end_1",
        "chrom|txStart|txEnd",
        "Windows|of|1 kb (one each)",
    ] {
        for form in forms(titles) {
            bench.write("table", &form);
            assert_eq!(bench.run("--regions @table", &["lane.sam"]).expect(&form).rows(), plain);
        }
    }
    bench.write("sexes", "man M\nwoman F\n");
    for (remark, is_sound) in [("0-based", false), ("kb", false), ("1-based", true)] {
        bench
            .write("table", format!("#chrom\tfrom ({remark})\tto\tsex\tploidy\none\t1\t5\tM\t1\n"));
        let output = bench.run("--genotypes --sexes @sexes --ploidy-file @table", &["lane.sam"]);
        assert_eq!(output.is_ok(), is_sound, "{remark}");
    }
}
