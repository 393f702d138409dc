//! `kmers` against Jellyfish, on FASTA and FASTQ files that are split at any byte.

use crate::fixture::{Fixture, WHOLE};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use sluice_mapreduce::Failure;

/// Reads from a small genome, so that k-mers repeat, with some lower case and some unknown bases.
struct Reads {
    rng: SmallRng,
    genome: Vec<u8>,
}

impl Reads {
    fn new() -> Self {
        let mut rng = SmallRng::seed_from_u64(3);
        let genome = (0..3000).map(|_| b"ACGTacgt"[rng.random_range(0..8)]).collect();
        Reads { rng, genome }
    }

    fn bases(&mut self, count: usize) -> Vec<u8> {
        let genome = self.genome.iter().cycle().skip(self.rng.random_range(0..3000)).take(count);
        genome.map(|&base| if self.rng.random_ratio(1, 200) { b'N' } else { base }).collect()
    }

    fn fasta(&mut self, lengths: &[usize], width: usize) -> Vec<u8> {
        let record =
            |&length| [b">ACGTACGT GATTACA\n".to_vec(), wrap(&self.bases(length), width)].concat();
        lengths.iter().flat_map(record).collect()
    }

    /// The qualities look as much like names, separators and bases as they can.
    fn fastq(&mut self, lengths: &[usize], width: usize) -> Vec<u8> {
        let record = |&length| {
            let qualities: Vec<_> =
                (0..length).map(|_| b"@+AC"[self.rng.random_range(0..4)]).collect();
            [
                b"@ACGT\n".to_vec(),
                wrap(&self.bases(length), width),
                b"+\n".to_vec(),
                wrap(&qualities, width),
            ]
            .concat()
        };
        lengths.iter().flat_map(record).collect()
    }

    fn lengths(&mut self, count: usize, most: usize) -> Vec<usize> {
        (0..count).map(|_| self.rng.random_range(1..most)).collect()
    }
}

const UNWRAPPED: usize = usize::MAX;

fn wrap(text: &[u8], width: usize) -> Vec<u8> {
    text.chunks(width).flat_map(|line| [line, b"\n"].concat()).collect()
}

fn jellyfish(fixture: &Fixture, k: u32, files: &str) -> Vec<u8> {
    fixture.shell(&format!(
        "jellyfish count -C -m {k} -s 1M -o jf {files} && jellyfish dump -ct jf | sort"
    ))
}

#[track_caller]
fn compare(text: &[u8], k: u32, split_sizes: &[u64]) {
    let fixture = Fixture::new();
    fixture.write("reads", text);
    fixture.expect(
        &["kmers", "-k", &k.to_string()],
        &["reads"],
        split_sizes,
        &jellyfish(&fixture, k, "reads"),
    );
}

#[test]
fn equals_jellyfish_for_every_kind_of_k() {
    let mut reads = Reads::new();
    let lengths = reads.lengths(200, 300);
    let (fasta, fastq) = (reads.fasta(&lengths, 60), reads.fastq(&lengths, UNWRAPPED));
    for k in [1, 2, 4, 15, 21, 31, 32, 33, 64, 65, 101] {
        compare(&fasta, k, &[500, WHOLE]);
        compare(&fastq, k, &[500, WHOLE]);
    }
}

#[test]
fn a_split_may_end_at_any_byte() {
    let mut reads = Reads::new();
    let lengths = reads.lengths(40, 30);
    for width in [1, 3, UNWRAPPED] {
        compare(&reads.fasta(&lengths, width), 5, &[1, 2, 7, 40]);
        compare(&reads.fastq(&lengths, width), 5, &[1, 2, 7, 40]);
    }
}

#[test]
fn records_lines_and_names_may_be_far_longer_than_a_split() {
    let mut reads = Reads::new();
    let lengths = [300_000, 50, 100_000];
    for width in [70, UNWRAPPED] {
        let long_name = [b">", &reads.bases(20_000)[..], b"\n", &reads.bases(50)].concat();
        compare(&[reads.fasta(&lengths, width), long_name].concat(), 21, &[3000, 4096, 70_000]);
        compare(&reads.fastq(&lengths, width), 21, &[9000, 70_000]);
    }
}

#[test]
fn line_endings_blank_lines_and_empty_records_change_nothing() {
    let fixture = Fixture::new();
    fixture.write("plain", ">a\nACGTTGCAAT\n>b\nGGGTACCA\n");
    fixture.write("fa", ">a\r\nACGTT\r\n\r\nGCAAT\r\n>none\r\n>b\r\nGGGTACCA");
    fixture.write(
        "fq",
        "@a\r\nACGTTGCAAT\r\n+a\r\n@@@@@@@@@@\r\n\n@none\n\n+\n\n@b\nGGGTACCA\n+\nIIIIIIII",
    );
    fixture.write("empty", "");
    for file in ["fa", "fq"] {
        fixture.expect(
            &["kmers", "-k4"],
            &[file, "empty"],
            &[1, 5, WHOLE],
            &jellyfish(&fixture, 4, "plain"),
        );
    }
}

#[test]
fn gzipped_files_are_read_beside_plain_ones() {
    let mut fixture = Fixture::new();
    let mut reads = Reads::new();
    fixture.write("fa", reads.fasta(&[50_000, 40], 60));
    fixture.write("fq", reads.fastq(&[150; 2000], UNWRAPPED));
    fixture.shell("gzip -c fa fa > twice.fa.gz; bgzip -c fq > fq.gz");
    let expected = jellyfish(&fixture, 25, "fa fa fq fq");
    fixture.expect(
        &["kmers", "-k25", "--allow-duplicates"],
        &["twice.fa.gz", "fq.gz", "fq"],
        &[2000, WHOLE],
        &expected,
    );
    fixture.memory_bytes = 128 << 10;
    fixture.expect(
        &["kmers", "-k25", "--allow-duplicates"],
        &["twice.fa.gz", "fq.gz", "fq"],
        &[WHOLE],
        &expected,
    );
}

#[test]
fn the_same_reads_are_refused_in_any_form_and_other_reads_are_not() {
    let fixture = Fixture::new();
    let mut reads = Reads::new();
    for name in ["one", "other"] {
        fixture.write("draft", reads.fastq(&[100; 1000], UNWRAPPED));
        fixture.shell(&format!("awk 'NR % 4 == 1 {{ $0 = \"@r\" NR }} 1' draft > {name}"));
    }
    fixture.write("genome", reads.fasta(&[5000, 300], 60));
    fixture.shell("sed '4~4s/./I/g' one > flat; sed 1~4s/r/SRR1234567./ flat > archived");
    for (original, recipe, is_sound) in [
        ("one", "gzip", false),
        ("one", "split -b 9000 --filter=bgzip", false),
        ("one", "tail -n 400", false),
        ("one", "cat other -", false),
        ("one", "sed '1~4s/r/RUN1./' | tail -n 2000", false),
        ("one", "sed -n '1~4s/@/>/p; 2~4p'", false),
        ("one", "sed -E '2~2s/^.{5}(.*).{9}$/\\1/'", false),
        ("archived", "sed -E '2~2s/^.{5}(.*).{9}$/\\1/'", false),
        ("archived", "sed -E '1~4s/r/SRR1234567./; 2~2s/.{9}$//' other", true),
        ("one", "sed -E '1~4s/r/RUN1./; 2~2s/^.{7}//; 4~4s/./I/g'", false),
        ("one", "sed -E '1~4s/r/RUN1./; 2~2s/^.{7}//; 4~4s/./I/g' other", true),
        ("flat", "sed '1~4s/r/RUN1./' | tail -n 3000", false),
        ("flat", "tail -n 800", false),
        ("flat", "sed '1~4s/r/RUN1./'", false),
        ("genome", "gzip", false),
        ("genome", "fold -w 30", false),
        ("one", "cat other", true),
        ("flat", "sed '4~4s/./I/g' other", true),
        ("genome", "sed 's/>/>twin/'", true),
        ("genome", "sed 50d", true),
    ] {
        fixture.write("second", fixture.shell(&format!("({recipe}) < {original}")));
        for split_bytes in [3000, WHOLE] {
            let failure = fixture.run(&["kmers", "-k21"], &[original, "second"], split_bytes).err();
            let is_refusal = failure.as_ref().map(|why| why.to_string().contains("the same reads"));
            assert_eq!(
                is_refusal,
                (!is_sound).then_some(true),
                "{original}, {recipe}: {failure:?}"
            );
        }
    }
}

#[test]
fn a_copy_is_refused_that_is_both_trimmed_and_renamed() {
    let fixture = Fixture::new();
    fixture.write("draft", Reads::new().fastq(&[100; 1000], UNWRAPPED));
    fixture.shell("awk 'NR % 4 == 1 { $0 = \"@r\" NR } 1' draft > one");
    fixture.shell("sed -E '1~4s/r/RUN1./; 2~2s/.{9}$//' one > copy");
    let outcome = fixture.run(&["kmers", "-k21"], &["one", "copy"], WHOLE);
    assert!(outcome.is_err(), "it was counted twice");
}

#[test]
fn two_samples_of_one_genome_pass_though_their_reads_have_many_lengths() {
    let fixture = Fixture::new();
    let mut reads = Reads::new();
    reads.genome = (0..30_000).map(|_| b"ACGT"[reads.rng.random_range(0..4)]).collect();
    for name in ["one", "other"] {
        let lengths = reads.lengths(1000, 150);
        fixture.write("draft", reads.fastq(&lengths, UNWRAPPED));
        let rename = format!("NR % 4 == 1 {{ $0 = \"@M1:7:{name}:1:\" NR }} 1");
        fixture.shell(&format!("awk '{rename}' draft > {name}"));
    }
    fixture.run(&["kmers", "-k21"], &["one", "other"], WHOLE).unwrap();
}

#[test]
fn bgzf_is_split_wherever_its_blocks_fall() {
    let fixture = Fixture::new();
    let mut reads = Reads::new();
    fixture.write("fa", reads.fasta(&[9000, 40, 0, 3000], 7));
    fixture.write("fq", reads.fastq(&[150, 0, 3000, 150, 31, 150].repeat(5), UNWRAPPED));
    for name in ["fa", "fq"] {
        let expected = jellyfish(&fixture, 25, name);
        // Each piece is a block, and an empty block follows it.
        for text_bytes in [97, 5000] {
            let zipped = fixture.shell(&format!("split -b {text_bytes} --filter=bgzip {name}"));
            fixture.write("gz", &zipped);
            fixture.expect(&["kmers", "-k25"], &["gz"], &[50, 777, WHOLE], &expected);
            assert!(fixture.is_divisible(&["kmers", "-k25"], zipped));
        }
        // Ordinary gzip may follow.
        fixture.shell(&format!("(head -c 4000 {name} | bgzip; tail -c +4001 {name} | gzip) > gz"));
        fixture.expect(&["kmers", "-k25"], &["gz"], &[500], &expected);
    }
}

#[test]
fn damage_is_rejected_by_name_wherever_the_splits_fall() {
    let fixture = Fixture::new();
    let mut reads = Reads::new();
    fixture.write("fa", reads.fasta(&[20_000], UNWRAPPED));
    fixture.write("fq", reads.fastq(&[100; 100], UNWRAPPED));
    for (name, factory, complaint) in [
        ("cut.fq", "head -c -50 fq", "100 bases and 51 qualities"),
        ("cut-early.fq", "head -n 202 fq", "no qualities"),
        ("line-lost.fq", "sed 201d fq", "should begin here"),
        ("hole.fa", "head -c 15000 fa; head -c 9 /dev/zero; tail -c 99 fa", "at byte 15000"),
        ("cut.fq.gz", "gzip < fq | head -c -9", "cut short"),
        ("wrong-crc.fq.gz", "gzip < fq | head -c -8; printf 12345678", "damaged"),
        ("cut.fq.bgz", "bgzip < fq | head -c -99", "cut short"),
        ("killed.fq.bgz", "bgzip < fq | head -c -28", "end marker"),
        ("killed.fa.bgz", "split -b 999 --filter=bgzip fa | head -c -28", "end marker"),
        ("killed-at-once.fq.gz", "true", "cut short"),
        ("mixed.fq.gz", "gzip < fq; bgzip < fq | head -c -28", "end marker"),
        ("line-lost.fq.bgz", "sed 201d fq | split -b 999 --filter=bgzip", "should begin here"),
        ("old-mac.fa", "tr '\\n' '\\r' < fa", "carriage return alone"),
        ("old-mac.fq.gz", "tr '\\n' '\\r' < fq | gzip", "carriage return alone"),
        ("appended.fa", "cat fa; tr '\\n' '\\r' < fa", "carriage return alone"),
        ("prose.txt", "echo ACGT", "neither FASTA nor FASTQ"),
    ] {
        fixture.write(name, fixture.shell(factory));
        for split_bytes in [100, 1001, WHOLE] {
            let failure = fixture.run(&["kmers", "-k9"], &[name], split_bytes).unwrap_err();
            let is_named = matches!(&failure, Failure::Input(why)
                if why.contains(name) && why.contains(complaint));
            assert!(is_named, "{name}, splits of {split_bytes}: {failure:?}");
        }
    }
}

#[test]
fn a_mutated_file_gives_one_outcome_however_it_is_split() {
    let fixture = Fixture::new();
    let mut reads = Reads::new();
    let (mut accepted, mut rejected) = (0, 0);
    for seed in 0..600 {
        let (lengths, width) = (reads.lengths(8, 30), [4, UNWRAPPED][seed / 2 % 2]);
        let mut text =
            if seed % 2 == 0 { reads.fasta(&lengths, width) } else { reads.fastq(&lengths, width) };
        for _ in 0..reads.rng.random_range(1..3) {
            let at = reads.rng.random_range(0..text.len());
            match reads.rng.random_range(0..3) {
                0 => _ = text.remove(at),
                1 => text.insert(at, b"\n\r@+>A"[reads.rng.random_range(0..6)]),
                _ => text[at] = reads.rng.random(),
            }
        }
        fixture.write("reads", &text);
        let outcome = |split_bytes| match fixture.run(&["kmers", "-k3"], &["reads"], split_bytes) {
            Ok(counts) => Some(counts),
            Err(Failure::Input(_)) => None,
            Err(failure) => panic!("{failure:?} on {}", text.escape_ascii()),
        };
        let whole = outcome(WHOLE);
        assert!(outcome(reads.rng.random_range(5..60)) == whole, "{}", text.escape_ascii());
        *if whole.is_some() { &mut accepted } else { &mut rejected } += 1;
    }
    assert!(accepted > 100 && rejected > 100, "{accepted} accepted, {rejected} rejected");
}
