//! The same reads give the same rows in every format, or the file is refused.

use crate::bench::{Bench, SMALL_HEADER, bench, block, sam_lines, small_sam};
use crate::splitting::Metered;

const ALL: &str = "--min-alt-reads 1";

fn convert(bench: &Bench, cram_options: &str) {
    bench.shell(&format!(
        "samtools view --no-PG -b -o s.bam s.sam
         samtools view --no-PG -T ref.fa -O cram,{cram_options} -o s.cram s.sam"
    ));
}

/// Changes bytes of a CRAM file's block that is stored as it is and holds exactly `old`.
fn patch_block(bench: &Bench, old: &[u8], new: &[u8]) {
    let mut cram = bench.read("s.cram");
    let holds = |at: &usize| cram[*at..].starts_with(old) && cram[at - 1] == old.len() as u8;
    let at = (5..cram.len()).find(holds).expect("samtools stored it in another way");
    let end = at + old.len();
    cram[at..end].copy_from_slice(new);
    let sum = libdeflater::crc32(&cram[at - 5..end]);
    cram[end..end + 4].copy_from_slice(&sum.to_le_bytes());
    bench.write("s.cram", cram);
}

#[test]
fn a_cigar_in_the_cg_tag_counts_in_every_format() {
    let bench = bench!();
    bench.write("s.sam", small_sam(&["0 one 1 4M1D4M ATGTCGTA IIIIIIII"]));
    let expected = bench.run(ALL, &["s.sam"]).unwrap().rows();
    let sam = small_sam(&["0 one 1 8S9N ATGTCGTA IIIIIIII CG:B:I,64,18,64"]);
    // samtools would move the tag into place, so it is written under another name.
    bench.write("s.sam", sam.replace("CG:B", "XG:B"));
    convert(&bench, "level=0");
    let mut cram = bench.read("s.cram");
    let places = Vec::from_iter((0..cram.len()).filter(|at| cram[*at..].starts_with(b"XGB")));
    let sum_of = |cram: &[u8], start, end| libdeflater::crc32(&cram[start..end]).to_le_bytes();
    for at in places {
        let mut blocks = (at.saturating_sub(600)..at)
            .flat_map(|start| (at..cram.len().min(at + 600) - 4).map(move |end| (start, end)));
        let block =
            blocks.find(|(start, end)| cram[*end..].starts_with(&sum_of(&cram, *start, *end)));
        let (start, end) = block.unwrap();
        cram[at] = b'C';
        let sum = sum_of(&cram, start, end);
        cram[end..end + 4].copy_from_slice(&sum);
    }
    bench.write("s.cram", cram);
    bench.write("s.sam", &sam);
    for file in ["s.cram", "s.sam"] {
        assert_eq!(bench.run(ALL, &[file]).unwrap().rows(), expected, "{file}");
    }
    bench.write("s.sam", sam.replace(",18,", ",x,"));
    bench.refuses("", &["s.sam"], &["s.sam", "CG"]);
}

#[test]
fn regions_find_reads_in_later_slices_and_past_a_contigs_end() {
    let bench = bench!();
    let reads = ["30 1M N", "31 1M A", "2 1M A", "3 1M A", "39 4M GTCC"];
    let reads = reads.map(|read| format!("0 one {read} *"));
    bench.write("s.sam", small_sam(&reads.each_ref().map(String::as_str)));
    convert(&bench, "seqs_per_slice=2,slices_per_container=2,multi_seq_per_slice=0");
    for (region, last) in [("one:1-5", "one 3 "), ("one:40-50", "one 42 ")] {
        let rows = |file| bench.run(&format!("{ALL} --regions {region}"), &[file]).unwrap().rows();
        assert!(rows("s.sam").last().unwrap().starts_with(last));
        assert_eq!(rows("s.cram"), rows("s.sam"), "{region}");
    }
}

#[test]
fn a_repeated_read_group_never_gives_reads_to_another_sample() {
    let bench = bench!();
    let write = |groups: &[&str]| {
        let groups = groups.iter().map(|it| format!("@RG\tID:{}\n", it.replace(' ', "\tSM:")));
        let reads = sam_lines(&["0 one 1 1M C I RG:Z:x", "0 one 2 1M A I RG:Z:y"]);
        bench.write("s.sam", SMALL_HEADER.to_owned() + &String::from_iter(groups) + &reads);
        convert(&bench, "version=3.0");
    };
    write(&["x mother", "x mother", "y father"]);
    bench.run(ALL, &["s.bam"]).unwrap();
    bench.refuses(ALL, &["s.cram"], &["s.cram", "read group x", "twice"]);
    for harmless in [["x mother", "y father", "x mother"], ["x one", "x one", "y one"]] {
        write(&harmless);
        let rows = |file| bench.run(ALL, &[file]).unwrap().rows();
        assert_eq!(rows("s.cram"), rows("s.sam"));
    }
    write(&["x aunt", "y father", "x mother"]);
    for file in ["s.sam", "s.bam", "s.cram"] {
        bench.refuses(ALL, &[file], &[file, "read group x", "aunt", "mother"]);
    }
}

#[test]
fn a_sparse_slice_is_checked_whatever_the_header_says() {
    let bench = bench!();
    let header = bench.shell("samtools dict ref.fa | grep ^@SQ | cut -f1-4");
    bench.write("s.sam", header + &sam_lines(&["0 one 1 1M C I", "0 one 40 1M T I"]));
    bench.shell("sed 2s/^A/C/ ref.fa > other.fa; samtools view -T other.fa -C -o s.cram s.sam");
    bench.refuses(ALL, &["s.cram"], &["s.cram", "other bases"]);
}

#[test]
fn a_slice_that_needs_the_reference_and_has_no_checksum_of_it_is_refused() {
    let bench = bench!();
    bench.write("header.sam", SMALL_HEADER);
    bench.write("s.sam", small_sam(&["0 one 1 2M AA II", "0 two 1 2M GA II"]));
    let expected = bench.run(ALL, &["s.sam"]).unwrap().rows();
    for options in ["multi_seq_per_slice=0", "no_ref=1", "multi_seq_per_slice=1"] {
        convert(&bench, options);
        assert_eq!(bench.run(ALL, &["s.cram"]).unwrap().rows(), expected);
        bench.shell("samtools reheader header.sam s.cram > bare.cram");
        match options {
            "multi_seq_per_slice=1" => bench.refuses(ALL, &["bare.cram"], &["bare.cram", "M5"]),
            _ => assert_eq!(bench.run(ALL, &["bare.cram"]).unwrap().rows(), expected),
        }
    }
}

#[test]
fn flags_that_cram_leaves_to_the_mate_are_derived() {
    let bench = bench!();
    let mates = "r\t99\tone\t1\t60\t4M\t=\t2\t5\tAAGT\tIIII\n\
                 r\t147\tone\t2\t60\t4M\t=\t1\t-5\tAGTA\tIIII\n";
    bench.write("s.sam", SMALL_HEADER.to_owned() + mates);
    convert(&bench, "level=0");
    patch_block(&bench, &[99, 0x80, 147], &[99 - 0x20, 0x80, 147]);
    let rows = |file| bench.run("--min-alt-reads 1 --exclude-flags 0x20", &[file]).unwrap().rows();
    assert_eq!(rows("s.cram"), rows("s.sam"));
}

#[test]
fn a_mate_gives_up_only_the_positions_that_the_other_spans() {
    let bench = bench!();
    let sites =
        (1..=20).map(|at| format!("one\t{at}\t.\t{}\n", ["T\tA", "A\tC", "C\tA", "G\tA"][at % 4]));
    bench.write("sites.vcf", String::from_iter(sites));
    // The earlier mate's length, and the later one's position and length.
    for (earlier, position, later) in [(3, 6, 15), (7, 6, 15), (20, 4, 5), (20, 4, 14), (2, 1, 20)]
    {
        let (first, second) = ("=".repeat(earlier), "=".repeat(later));
        let mut lines = [
            format!(
                "r\t163\tone\t1\t60\t{earlier}M\t=\t{position}\t20\t{first}\t*\tMC:Z:{later}M\n"
            ),
            format!(
                "r\t83\tone\t{position}\t60\t{later}M\t=\t1\t-20\t{second}\t*\tMC:Z:2S{earlier}M\n"
            ),
        ];
        let depth = |at| usize::from(at <= earlier || (position..position + later).contains(&at));
        let expected = String::from_iter((1..=20).map(|at| depth(at).to_string()));
        for _ in ["sorted", "unsorted"] {
            bench.write("s.sam", SMALL_HEADER.to_owned() + &lines.concat());
            convert(&bench, "version=3.0");
            for file in ["s.sam", "s.bam", "s.cram"] {
                bench.run("--count-mates-once --sites @sites.vcf", &[file]).unwrap();
                let found = bench.shell("bcftools query -f '%DP' out/variants.vcf.gz");
                assert_eq!(found, expected, "{file}: {lines:?}");
            }
            lines.reverse();
        }
    }
}

#[test]
fn no_split_reads_a_run_of_empty_blocks_again_and_again() {
    let mut bench = bench!();
    bench.bam("s.bam", &small_sam(&["0 one 1 4M ATGT IIII"; 5]));
    let data = bench.inflate("s.bam");
    let (before, after) = data.split_at(data.len() - 100);
    let empty = block(b"", 1);
    let bytes = [block(before, 1), empty.repeat(5000), block(after, 1), empty].concat();
    let bytes = [&bytes[..], crate::bench::END_MARKER].concat();
    let (file, job) = (Metered::new(bytes.clone()), bench.job("").unwrap());
    for start in (0..file.bytes()).step_by(20_000) {
        // A wrong guess may fail.
        let _ = file.map(&bench, &*job, "s.bam", start..file.bytes().min(start + 20_000), None);
        assert!(file.bytes_read() < 3 * file.bytes());
    }
    bench.write("s.bam", bytes);
    for split_bytes in [1000, 50_000] {
        bench.split_bytes = Some(split_bytes);
        assert_eq!(bench.run("", &["s.bam"]).unwrap().rows(), ["one 2 C T 5:0,5:0,5:0,0"]);
    }
}

/// These skips pass over 3,500 million windows between them, so one step for each would not end.
#[test]
fn long_skips_are_counted_together() {
    let bench = bench!();
    let mut reads = vec!["0 one 1 1M268435455N1M CC II"; 40_000];
    reads.extend([
        "0 one 2 1M99999N1M CC II",
        "0 two 1 1M50000N1M GC II",
        "0 one 3 1M9999N1M GC II",
    ]);
    bench.bam("s.bam", &small_sam(&reads));
    let sites = [3072, 3073, 50_000, 100_001, 100_003, 268_435_456, 268_435_458];
    bench.write("sites.vcf", sites.map(|at| format!("one\t{at}\t.\tN\tA\n")).concat());
    bench.run("--sites @sites.vcf --min-alt-reads 99999", &["s.bam"]).unwrap();
    let depths = bench.shell("bcftools query -f '%DP ' out/variants.vcf.gz");
    assert_eq!(depths, "40002 40002 40001 40001 40000 40000 0 ");
}
