//! Bad input fails the job with a message that names the file, the place and what to do.

use crate::awkward::Awkward;
use crate::bench::{
    SMALL_HEADER, SMALL_REFERENCE, assert_mentions, bench, blocks, sam_lines, small_sam,
};
use sluice_mapreduce::{Failure, LocalOptions, Workspace, run_locally};

const READ: &str = "0 one 1 4M ACGT IIII XZ:Z:text";

#[test]
fn files_that_are_missing_empty_foreign_or_doubled_are_refused() {
    let bench = bench!();
    bench.bam("good.bam", SMALL_HEADER);
    bench.shell(
        ": > empty.bam; printf '@r\\nACGT\\n+\\nIIII\\n' > fastq.bam; gzip < fastq.bam > gzip.bam",
    );
    bench.shell(
        "bgzip < ref.fa > bgzip.bam; bgzip < empty.bam > marker.bam; ln -s good.bam link.bam",
    );
    bench.refuses("", &["good.bam", "missing.bam"], &["missing.bam"]);
    bench.refuses("", &["good.bam", "empty.bam"], &["empty.bam", "is empty"]);
    bench.refuses("", &["good.bam", "link.bam"], &["link.bam", "twice"]);
    for foreign in ["fastq.bam", "gzip.bam", "bgzip.bam", "marker.bam", "ref.fa"] {
        bench.refuses("", &[foreign], &[foreign, "not a BAM"]);
    }
}

#[test]
fn a_bad_header_or_end_in_the_last_file_is_found_before_any_split_is_mapped() {
    let bench = bench!();
    bench.write("good.sam", small_sam(&[READ]));
    bench.shell(
        "for format in sam bam cram; do samtools view -h -T ref.fa -O $format good.sam | \
         head -c -1 > cut.$format; done; \
         printf '@RG\\tSM:one\\n' > header.sam; cp ref.fa foreign.bam",
    );
    let (job, workspace) = (bench.job("").unwrap(), Workspace::new(bench.path("work"), 64 << 20));
    let options = LocalOptions { threads: 1, workspace, split_bytes: None };
    for bad in ["cut.sam", "cut.bam", "cut.cram", "header.sam", "foreign.bam"] {
        let files = ["good.sam", bad].map(|name| bench.path(name));
        let outcome = run_locally(&*job, &files, &options, &|_| panic!("{bad} was found late"));
        assert_mentions(&outcome.unwrap_err().to_string(), &[bad]);
    }
}

#[test]
fn a_file_cut_anywhere_is_truncated() {
    let mut bench = bench!();
    bench.bam("whole.bam", &small_sam(&[READ; 3]));
    let whole = bench.read("whole.bam");
    for length in 4..whole.len() {
        bench.write("cut.bam", &whole[..length]);
        bench.split_bytes = [None, Some(50)][length % 2];
        bench.refuses("", &["cut.bam"], &["cut.bam", "byte ", "truncated", "restore"]);
    }
}

#[test]
fn a_flipped_bit_is_found_whichever_split_it_is_in() {
    let mut bench = bench!();
    let mut awkward = Awkward::new(&bench, 21);
    bench.bam("s.bam", &awkward.sam(3000));
    let whole = bench.read("s.bam");
    bench.split_bytes = Some(20_000);
    for at in (1000..whole.len() - 100).step_by(whole.len() / 40) {
        let mut damaged = whole.clone();
        damaged[at] ^= 0x10;
        bench.write("s.bam", damaged);
        let failure = bench.run("", &["s.bam"]).err().unwrap();
        assert!(matches!(failure, Failure::Input(_)), "{failure:?}");
        assert_mentions(&failure.to_string(), &["s.bam", "byte ", "corrupt", "restore"]);
    }
}

#[test]
fn records_that_contradict_themselves_are_refused_even_if_a_filter_would_drop_them() {
    let bench = bench!();
    bench.bam("bare.bam", SMALL_HEADER);
    bench.bam("s.bam", &small_sam(&[READ]));
    let (record, good) = (bench.inflate("bare.bam").len(), bench.inflate("s.bam"));
    let damages: [(usize, &[u8], &str); 11] = [
        (0, &[10], "longer than the record"),
        (0, &[200], "past the end"),
        (3, &[0x7f], "claims"),
        (4, &[2], "contig"),
        (8, &[0xfe, 0xff, 0xff, 0xff], "negative"),
        (12, &[0], "no name"),
        (20, &[0xff; 4], "longer than the record"),
        (38, &[5 << 4], "covers 5 bases, but it has 4"),
        (38, &[4 << 4 | 9], "unknown operation"),
        (50, b"?", "tags"),
        (55, b"!", "tags"),
    ];
    for (offset, bytes, complaint) in damages {
        let mut data = good.clone();
        data[record + offset..][..bytes.len()].copy_from_slice(bytes);
        bench.write("s.bam", blocks(&data, 1, || 60_000));
        for options in ["", "--min-mapq 99"] {
            bench.refuses(options, &["s.bam"], &["s.bam", "block at byte 0", complaint]);
        }
    }
}

#[test]
fn a_contig_must_match_the_reference_only_if_reads_are_on_it() {
    let bench = bench!();
    let md5 = bench.shell("samtools dict ref.fa | grep -o 'M5:[0-9a-f]*' | head -1");
    let cases = [
        ("SN:three\tLN:40".into(), "three", "lacks"),
        ("SN:one\tLN:41".into(), "one", "length is 41 here but 40"),
        (format!("SN:one\tLN:40\tM5:{}", "0".repeat(32)), "one", "M5"),
    ];
    for (line, contig, complaint) in cases {
        let header = format!("@SQ\tSN:two\tLN:40\n@SQ\t{line}\n");
        bench.bam("s.bam", &(header.clone() + &sam_lines(&["0 two 1 1M A I"])));
        bench.run("", &["s.bam"]).unwrap();
        bench.bam("s.bam", &(header + &sam_lines(&[&format!("0 {contig} 1 1M A I")])));
        bench.refuses("", &["s.bam"], &["s.bam", "read r", contig, complaint, "--reference"]);
    }
    bench.write("ref.fa", SMALL_REFERENCE.to_lowercase());
    bench
        .bam("s.bam", &format!("@SQ\tSN:one\tLN:40\t{}{}", md5.to_uppercase(), sam_lines(&[READ])));
    bench.run("", &["s.bam"]).unwrap();
}

#[test]
fn a_compressed_reference_that_is_damaged_is_refused() {
    let bench = bench!();
    let whole = blocks(SMALL_REFERENCE.as_bytes(), 0, || 50);
    let mut flipped = whole.clone();
    flipped[40] ^= 2;
    for damaged in [&whole[..whole.len() - 28], &whole[..100], &flipped] {
        bench.write("ref.fa", damaged);
        assert_mentions(
            &bench.job("").err().unwrap().to_string(),
            &["ref.fa", "truncated or corrupt"],
        );
    }
}

#[test]
fn a_bad_reference_is_refused_at_the_client() {
    let bench = bench!();
    let cases: [(&[u8], _); 5] = [
        (b"", "no sequence"),
        (b"ACGT\n", "line 1"),
        (b"\x1f\x8b\x08", "compressed"),
        (b">a\nACGT\nAC\nACGT\n", "line 4"),
        (b">a\nACGT\n>a\nACGT\n", "second sequence"),
    ];
    for (fasta, complaint) in cases {
        bench.write("ref.fa", fasta);
        assert_mentions(&bench.job("").err().unwrap().to_string(), &["ref.fa", complaint]);
    }
}

#[test]
fn a_worker_whose_reference_differs_by_one_base_refuses_to_count() {
    let bench = bench!();
    bench.bam("s.bam", &small_sam(&[READ]));
    let job = bench
        .job_after("", &[], || bench.write("ref.fa", SMALL_REFERENCE.replacen('A', "C", 1)))
        .unwrap();
    assert_mentions(
        &bench.run_job(&*job, &["s.bam"]).err().unwrap().to_string(),
        &["ref.fa", "differs"],
    );
}

#[test]
fn a_reference_outside_the_roots_is_refused() {
    let (bench, elsewhere) = (bench!(), bench!());
    bench.bam("s.bam", &small_sam(&[READ]));
    bench.shell(&format!("ln -sf {} ref.fa", elsewhere.path("ref.fa").display()));
    bench.refuses("", &["s.bam"], &["ref.fa", "roots"]);
}

#[test]
fn zeros_anywhere_in_a_sam_file_are_refused_however_it_is_split() {
    let mut bench = bench!();
    let whole = format!("{SMALL_HEADER}@CO\tcomment\n{}", sam_lines(&[READ; 3])).into_bytes();
    // So many join a line to the same place in the next.
    let line_bytes = sam_lines(&[READ]).len();
    for (at, bytes) in (4..whole.len() - 1).flat_map(|at| [(at, 1), (at, line_bytes)]) {
        let mut damaged = whole.clone();
        damaged[at..(at + bytes).min(whole.len() - 1)].fill(0);
        bench.write("s.sam", damaged);
        bench.split_bytes = [None, Some(20)][at % 2];
        bench.refuses("", &["s.sam"], &["s.sam"]);
    }
}

#[test]
fn zeros_in_the_file_of_an_option_are_refused_even_where_nothing_else_is_read() {
    let bench = bench!();
    for (options, name, text) in [
        ("--sites @f", "f", "one\t1\t.\tA\tC\t.\t.\tAF=?\n"),
        ("--sites @f", "f", "##source=?\none\t1\t.\tA\tC\n"),
        ("--regions @f", "f", "one\t0\t5\tgene?"),
        ("--genotypes --sexes @f", "f", "# ?\ns M\n"),
        ("--genotypes --allow-unknown-sexes --ploidy-file @f", "f", "# ?\none 1 5 M 1\n"),
        ("--sample-sheet @f", "f", "sample,read_group,note\ns,x,?\n"),
        ("", "ref.fa", ">one\nAC?T\n"),
        ("", "ref.fa", ">one ?\nACGT\n"),
    ] {
        bench.write(name, text.replace('?', "N"));
        bench.job(options).unwrap();
        bench.write(name, text.replace('?', "\0"));
        let failure = bench.job(options).err().expect(text);
        assert_mentions(&failure.to_string(), &[&format!("/{name}: "), "zero byte"]);
    }
}
