//! No index changes a row, however stale or damaged it is.

use crate::bench::{Bench, bench, blocks, sam_lines};
use crate::splitting::Metered;
use sluice_mapreduce::{InputSplit, Workspace};

const OPTIONS: &str = "--min-alt-reads 1 --regions a:50001-51000,b:17001-18000,b:99001-99100";

/// A sorted BAM that is stored uncompressed, so that its offsets depend only on how many reads it has.
fn write_bam(bench: &Bench, name: &str, contigs: &[&str], step: usize) {
    let contig = |name| format!(">{name}\n{}\n", "A".repeat(150_000));
    bench.write("ref.fa", ["a", "b"].map(contig).concat());
    let mut sam = "@SQ\tSN:a\tLN:150000\n@SQ\tSN:b\tLN:150000\n".to_owned();
    for contig in contigs {
        for number in 0..1000 {
            let skip = if number % 333 == 5 { 30_000 } else { 50 };
            let (position, bases) = (1 + number * step, "C".repeat(500));
            sam += &sam_lines(&[&format!("0 {contig} {position} 1M{skip}N1M498S {bases} *")]);
        }
    }
    bench.write("draft.sam", sam);
    bench.shell(&format!("samtools view --no-PG -u -o {name} draft.sam"));
}

#[test]
fn an_index_of_other_reads_is_ignored_even_if_it_is_newer_than_the_file() {
    let bench = bench!();
    write_bam(&bench, "s.bam", &["a", "b"], 110);
    let expected = bench.run(OPTIONS, &["s.bam"]).unwrap().rows();
    for (contigs, step) in [(&["a"][..], 110), (&["b"], 110), (&[], 1), (&["a", "b"], 30)] {
        write_bam(&bench, "other.bam", contigs, step);
        for kind in ["bai", "csi"] {
            bench.shell(&format!("samtools index -{} other.bam s.bam.{kind}", &kind[..1]));
            assert_eq!(bench.run(OPTIONS, &["s.bam"]).unwrap().rows(), expected, "{contigs:?}");
            bench.shell("rm s.bam.*");
        }
    }
}

/// The two files differ in the length of one intron, or in one read's place. The larger pair is of a size
/// whose proofs are remembered.
#[test]
fn an_index_that_is_wrong_about_a_single_read_is_ignored() {
    let bench = bench!();
    bench.write("ref.fa", format!(">c\n{}\n", "A".repeat(400_000)));
    let reads = || {
        let output = bench.run("--min-alt-reads 1 --regions c:350001-350001", &["s.bam"]).unwrap();
        output.accumulators.counters["reads_counted"]
    };
    for step in [20, 4] {
        let write = |odd: &str| {
            let line = |at| match at {
                50_001 => format!("r\t0\tc\t{odd}\t*\t0\t0\tAC\t*\n"),
                _ => format!("r\t0\tc\t{at}\t60\t1M0N0M1S\t*\t0\t0\tAC\t*\n"),
            };
            let lines = String::from_iter((1..400_000).step_by(step).map(line));
            bench.write("draft.sam", format!("@SQ\tSN:c\tLN:400000\n{lines}"));
            bench.shell("samtools view --no-PG -u draft.sam > s.bam");
        };
        for odd in ["50001\t60\t1M299999N1M", "350001\t60\t1M10N1M"] {
            for kind in ["bai", "csi"] {
                write("50001\t60\t1M10N1M");
                bench.shell(&format!("rm -f s.bam.*; samtools index -{} s.bam", &kind[..1]));
                assert_eq!(reads(), 1);
                write(odd);
                bench.shell(&format!("touch s.bam.{kind}"));
                assert_eq!(reads(), 2, "{odd} with a {kind}");
            }
        }
    }
}

#[test]
fn an_index_of_the_unplaced_reads_with_which_a_file_begins_is_ignored() {
    let bench = bench!();
    write_bam(&bench, "sorted.bam", &["a"], 1000);
    bench.shell(
        r"{ samtools view -H sorted.bam; printf 'u\t4\t*\t0\t0\t*\t*\t0\t0\tA\tI\n'; } > start.sam
        samtools view --no-PG -o start.bam start.sam
        samtools view sorted.bam | sed -n 51p | cat start.sam - | samtools view --no-PG -o s.bam
        samtools index start.bam s.bam.bai",
    );
    assert_eq!(bench.run(OPTIONS, &["s.bam"]).unwrap().accumulators.counters["reads_counted"], 1);
}

/// Neither a clock nor what is remembered may decide, or a command's repeat would have other options than
/// its first try. The large file is sparse.
#[test]
fn the_inputs_alone_decide_which_indexes_are_proved() {
    let bench = bench!();
    write_bam(&bench, "s.bam", &["a", "b"], 110);
    let premises = |files: &[&str]| {
        let job = bench.job_after(OPTIONS, files, || ()).unwrap();
        bench.run_job(&*job, &["s.bam"]).unwrap().accumulators.premises
    };
    let whole = premises(&["s.bam"]);
    bench.shell(
        "samtools index s.bam; truncate -s 32G large.bam bare.bam; truncate -s 33G huge.bam
         touch large.bam.bai huge.bam.bai",
    );
    let by_index = premises(&["s.bam", "large.bam"]);
    assert_ne!(by_index, whole);
    assert_eq!(premises(&["bare.bam", "huge.bam", "s.bam"]), by_index);
    assert_eq!(premises(&["large.bam", "s.bam"]), whole);
}

#[test]
fn no_changed_byte_of_an_index_loses_a_read_or_fails_the_job() {
    let bench = bench!();
    write_bam(&bench, "s.bam", &["a", "b"], 110);
    let (bytes, name) = (bench.read("s.bam"), bench.path("s.bam").display().to_string());
    let (file, workspace) = (Metered::new(bytes), &Workspace::new(bench.path(""), 16 << 20));
    let counters = || {
        let job = bench.job_after(OPTIONS, &["s.bam"], || ()).unwrap();
        let split = InputSplit::whole(&name, &file, file.bytes(), workspace);
        sluice_mapreduce::map(&*job, &split, None).unwrap().accumulators.counters
    };
    let expected = counters();
    let whole_bytes = file.bytes_read();
    for kind in ["bai", "csi"] {
        let index = format!("s.bam.{kind}");
        bench.shell(&format!("rm -f s.bam.*; samtools index -{} s.bam", &kind[..1]));
        file.bytes_read();
        assert_eq!(counters(), expected);
        assert!(file.bytes_read() < whole_bytes, "the sound {kind} was not used");
        let sound = if kind == "bai" { bench.read(&index) } else { bench.inflate(&index) };
        for (at, mask) in (0..sound.len()).flat_map(|at| [(at, 1), (at, 0x7c)]) {
            let mut damaged = sound.clone();
            damaged[at] ^= mask;
            bench.write(&index, if kind == "bai" { damaged } else { blocks(&damaged, 1, || 9999) });
            assert_eq!(counters(), expected, "byte {at} of the {kind}, by {mask}");
        }
    }
}

/// A BAM file in which each block begins inside a read's tag, with bytes that look like a record.
fn misleading_bam(positions: impl Iterator<Item = i32>) -> Vec<u8> {
    let words = |words: &[i32]| Vec::from_iter(words.iter().flat_map(|it| it.to_le_bytes()));
    let head = |bytes: i32, at: i32| {
        let fixed = [bytes, 0, at, 2 | 60 << 8 | (4681 + (at >> 14)) << 16, 1, 1, -1, -1, 0];
        [&words(&fixed)[..], b"r\0\x10\0\0\0\x20\x28"].concat()
    };
    let (decoy, text) = ([head(1 << 27, 0), vec![0; 2000]].concat(), b"@SQ\tSN:c\tLN:400000\n");
    let (decoy_bytes, text_bytes) = (decoy.len() as i32, text.len() as i32);
    let mut data =
        [b"BAM\x01", &words(&[text_bytes])[..], text, &words(&[1, 2]), b"c\0", &words(&[400_000])]
            .concat();
    let mut file = Vec::new();
    for at in positions {
        data.extend([&head(48 + decoy_bytes, at)[..], b"XXBC", &words(&[decoy_bytes])].concat());
        file.extend(blocks(&std::mem::replace(&mut data, decoy.clone()), 0, || 9999));
        file.truncate(file.len() - 28); // The end marker.
    }
    [file, blocks(&data, 0, || 9999)].concat()
}

#[test]
fn a_file_that_takes_the_proved_ones_place_cannot_mislead_the_check_of_the_index() {
    let mut bench = bench!();
    bench.split_bytes = Some(50_000);
    bench.write("ref.fa", format!(">c\n{}\n", "A".repeat(400_000)));
    bench.write("proved.bam", misleading_bam((0..400).map(|n| n * 1000)));
    let moved = |n| if (150..300).contains(&n) { 150_000 + n } else { n * 1000 };
    bench.write("other.bam", misleading_bam((0..400).map(moved)));
    let run_with = |file: &str| {
        bench.shell("cp proved.bam s.bam; samtools index s.bam");
        let swap = || _ = bench.shell(&format!("cp {file} new; mv new s.bam"));
        let job = bench.job_after("--min-alt-reads 1 --regions c:150001-150900", &["s.bam"], swap);
        bench.run_job(&*job.unwrap(), &["s.bam"])
    };
    assert_eq!(run_with("proved.bam").unwrap().rows().len(), 1);
    let failure = run_with("other.bam").err().expect("reads were skipped").to_string();
    assert!(failure.contains("s.bam is not the file"), "{failure}");
}

#[test]
fn an_index_is_not_believed_of_a_file_that_has_taken_the_place_of_the_proved_one() {
    let mut bench = bench!();
    write_bam(&bench, "other.bam", &["a", "b"], 30);
    write_bam(&bench, "proved.bam", &["a", "b"], 110);
    let expected = bench.run(OPTIONS, &["proved.bam"]).unwrap().rows();
    for split_bytes in [None, Some(50_000)] {
        bench.split_bytes = split_bytes;
        let run_with = |file: &str| {
            bench.shell("cp proved.bam s.bam; samtools index s.bam");
            let swap = || _ = bench.shell(&format!("cp {file} new; mv new s.bam"));
            bench.run_job(&*bench.job_after(OPTIONS, &["s.bam"], swap).unwrap(), &["s.bam"])
        };
        assert_eq!(run_with("proved.bam").unwrap().rows(), expected);
        let failure = run_with("other.bam").err().expect("reads were skipped").to_string();
        assert!(failure.contains("s.bam is not the file"), "{failure}");
    }
}
