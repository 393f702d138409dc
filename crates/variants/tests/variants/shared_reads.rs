//! Files that have only some reads in common, or the same ones in disguise, and files that only seem to.

use crate::bench::{Bench, bench};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::fmt::Write;

const CRAM: &str = "samtools view -T ref.fa -O cram,seqs_per_slice=200";
const RENAME: &str = r#"awk -v OFS='\t' '!/^@/ { $1 = "RUN1." NR } 1'"#;
const BIN: &str =
    r#"awk -v OFS='\t' '!/^@/ { gsub(/[5-9:;<=>]/, ":", $11); gsub(/[?@A-I]/, "F", $11) } 1'"#;
const FLATTEN: &str = r#"awk -v OFS='\t' '!/^@/ { gsub(/./, "I", $11) } 1'"#;
/// Gives one read in ten an error.
const MISREAD: &str = r#"awk -v OFS='\t' '!/^@/ && NR % 10 == 0 { sub(/A/, "C", $10) } 1'"#;
const UNGROUP: &str = "grep -v ^@RG | cut -f1-11";

/// Writes `ref.fa`, and `NAME.sam` with 2,010 reads of 100 bases that are numbered from 0 and have no errors.
/// They begin at so many positions of the contig `large`, but for ten on `small`.
fn simulate(
    bench: &Bench,
    name: &str,
    samples: &[impl AsRef<str>],
    starts: usize,
    seeds: [u64; 2],
) {
    let [mut of_genome, mut of_places, mut of_qualities] =
        [0, 100 + seeds[0], 200 + seeds[1]].map(SmallRng::seed_from_u64);
    let base = |_| char::from(b"ACGT"[of_genome.random_range(0..4)]);
    let genome = String::from_iter((0..20_000).map(base));
    bench.write("ref.fa", format!(">large\n{genome}\n>small\n{genome}\n"));
    let mut sam = "@SQ\tSN:large\tLN:20000\n@SQ\tSN:small\tLN:20000\n".to_owned();
    for (group, sample) in samples.iter().enumerate() {
        writeln!(sam, "@RG\tID:{group}\tSM:{}", sample.as_ref()).unwrap();
    }
    for number in 0..2010 {
        let contig = if number < 10 { "small" } else { "large" };
        let (start, group) = (of_places.random_range(0..starts), number % samples.len());
        let qualities = String::from_iter((0..100).map(|_| of_qualities.random_range('5'..='I')));
        let (flags, position, bases) = (number % 2 * 16, start + 1, &genome[start..][..100]);
        let place = format!("{flags}\t{contig}\t{position}\t{}", 10 + number % 50);
        writeln!(sam, "r{number}\t{place}\t100M\t*\t0\t0\t{bases}\t{qualities}\tRG:Z:{group}")
            .unwrap();
    }
    bench.write("draft.sam", sam);
    bench.shell(&format!("samtools sort -o {name}.sam draft.sam"));
}

#[track_caller]
fn assert_verdict(bench: &mut Bench, files: &[&str], is_sound: bool, what: &str) {
    for split_bytes in [None, Some(30_000)] {
        bench.split_bytes = split_bytes;
        match bench.run("", files).err().map(|failure| failure.to_string()) {
            None => assert!(is_sound, "it was counted twice: {what}"),
            Some(why) => assert!(!is_sound && why.contains("the same reads"), "{what}: {why}"),
        }
    }
}

#[test]
fn a_part_of_a_file_and_a_disguised_copy_are_refused() {
    let mut bench = bench!();
    simulate(&bench, "varied", &["s"], 19_900, [0, 0]);
    bench.shell(&format!("{FLATTEN} varied.sam > flat.sam"));
    let drop_names = r#"awk -v OFS='\t' '!/^@/ { $1 = "*" } 1'"#;
    for recipe in [
        "samtools view -b -q 20",
        "samtools view -b -s 1.1",
        "samtools view -b -e 'rname == \"small\"'",
        "samtools view -b -e 'pos > 5000 && pos < 8000'",
        "samtools calmd -e -b - ref.fa",
        "sed -n 1,30p",
        RENAME,
        UNGROUP,
        &format!("{CRAM} -q 20"),
        &format!("{BIN} | samtools view -b -q 30"),
        &format!("{BIN} | {drop_names}"),
        &format!("{BIN} | {RENAME} | {CRAM} -q 20"),
        &format!("{UNGROUP} | samtools view -b -q 20"),
    ] {
        for original in ["varied.sam", "flat.sam"] {
            bench.shell(&format!("cat {original} | {recipe} > copy"));
            assert_verdict(&mut bench, &[original, "copy"], false, &format!("{original} {recipe}"));
        }
    }
    bench.shell("sed s/SM:s/SM:other/ varied.sam > copy");
    assert_verdict(&mut bench, &["varied.sam", "copy"], false, "another sample's name");
}

#[test]
fn a_plate_is_refused_beside_any_one_of_its_samples() {
    let mut bench = bench!();
    let samples = Vec::from_iter((0..384).map(|number| format!("s{number}")));
    simulate(&bench, "plate", &samples, 19_900, [0, 0]);
    for group in ["0", "100", "383"] {
        bench.shell(&format!("samtools view -b -r {group} -o one.bam plate.sam"));
        assert_verdict(&mut bench, &["plate.sam", "one.bam"], false, group);
    }
}

#[test]
fn a_copy_of_deep_amplicons_is_refused() {
    let mut bench = bench!();
    simulate(&bench, "all", &["s"], 4, [0, 0]);
    for recipe in ["samtools view -b -q 20", RENAME, UNGROUP] {
        bench.shell(&format!("cat all.sam | {recipe} > copy"));
        assert_verdict(&mut bench, &["all.sam", "copy"], false, recipe);
    }
}

#[test]
fn a_merge_into_one_group_is_refused_beside_all_its_lanes_however_plain_their_reads() {
    let mut bench = bench!();
    let lanes = Vec::from_iter((0..16).map(|lane| format!("lane{lane}.sam")));
    for (seed, lane) in (0..).zip(&lanes) {
        simulate(&bench, "varied", &["s"], 1, [seed, seed]);
        bench.shell(&format!("{FLATTEN} varied.sam | sed s/^r/{seed}:/ > {lane}"));
    }
    bench.shell("samtools merge -c -o merged.bam lane*.sam");
    let mut files = Vec::from_iter(lanes.iter().map(String::as_str));
    assert_verdict(&mut bench, &files, true, "the lanes");
    files.push("merged.bam");
    assert_verdict(&mut bench, &files, false, "their merge");
}

#[test]
fn lanes_and_twins_pass_at_any_depth() {
    let mut bench = bench!();
    for starts in [4, 1000, 19_900] {
        simulate(&bench, "one", &["s"], starts, [0, 0]);
        simulate(&bench, "numbered-alike", &["s"], starts, [1, 1]);
        simulate(&bench, "read-again", &["s"], starts, [0, 2]);
        simulate(&bench, "twin", &["t"], starts, [0, 3]);
        bench.shell(&format!(
            "{RENAME} read-again.sam | {MISREAD} > same-molecules.sam
            for name in one twin; do
                {FLATTEN} $name.sam > flat-$name.sam; cat $name.sam | {UNGROUP} > bare-$name.sam
            done"
        ));
        for files in [
            &["one.sam", "numbered-alike.sam", "same-molecules.sam", "twin.sam"][..],
            &["flat-one.sam", "flat-twin.sam"],
            &["bare-one.sam", "bare-twin.sam"],
        ] {
            assert_verdict(&mut bench, files, true, &format!("{starts} starts"));
        }
    }
}

#[test]
fn deep_lanes_pass_although_each_has_one_read_left_at_every_place() {
    let mut bench = bench!();
    simulate(&bench, "one", &["s"], 100, [0, 0]);
    simulate(&bench, "two", &["s"], 100, [1, 1]);
    let drop_duplicates = "awk '/^@/ || !seen[$2, $3, $4]++'";
    for qualities in ["cat", FLATTEN] {
        bench.shell(&format!(
            "{drop_duplicates} one.sam | {qualities} > a.sam
            {RENAME} two.sam | {drop_duplicates} | {qualities} > b.sam"
        ));
        assert_verdict(&mut bench, &["a.sam", "b.sam"], true, qualities);
    }
}

#[test]
fn a_file_may_be_divided_by_contigs_and_by_where_its_reads_begin() {
    let mut bench = bench!();
    simulate(&bench, "all", &["s"], 19_900, [0, 0]);
    bench.shell(&format!(
        r#"{MISREAD} all.sam | samtools view --write-index -b -o all.bam
        samtools view -b -o small all.bam small
        for n in {{0..9}}; do
            samtools view -b -o $n -e "pos > $n * 2000 && pos <= $n * 2000 + 2000" all.bam large
        done"#
    ));
    let pieces = ["0", "1", "2", "3", "4", "5", "6", "7", "8", "9", "small"];
    assert_verdict(&mut bench, &pieces, true, "by starts");
    let rows = |files| bench.run("--min-alt-reads 1", files).unwrap().rows();
    assert_eq!(rows(&pieces), rows(&["all.bam"]));
}

#[test]
fn pieces_that_both_have_the_reads_across_their_border_are_refused() {
    let mut bench = bench!();
    simulate(&bench, "all", &["s"], 19_900, [0, 0]);
    for recipe in ["cat", FLATTEN, "sed s/^r/SRR1234567./"] {
        bench.shell(&format!(
            "{recipe} all.sam | samtools view --write-index -b -o all.bam
            samtools view -b -o left all.bam large:1-10000
            {CRAM} -o right all.bam large:10001-20000
            samtools view -b -o overlapping all.bam large:9000-12000"
        ));
        assert_verdict(&mut bench, &["left", "right"], false, recipe);
        assert_verdict(&mut bench, &["left", "overlapping"], false, recipe);
        assert!(bench.run("--regions large:1-9000", &["left", "right"]).is_ok());
    }
}

/// Writes `ref.fa` of so many bases, and `NAME.bam` with so many reads of 75 bases from one run of an archive. They have
/// flat qualities, and one in twelve has an error.
fn sequence(
    bench: &Bench,
    (name, run): (&str, u64),
    (bases, reads): (usize, usize),
    start: impl Fn(&mut SmallRng) -> usize,
) {
    let [mut of_genome, mut rng] = [0, run].map(SmallRng::seed_from_u64);
    let base = |rng: &mut SmallRng| ["A", "C", "G", "T"][rng.random_range(0..4)];
    let genome = String::from_iter((0..bases).map(|_| base(&mut of_genome)));
    bench.write("ref.fa", format!(">c\n{genome}\n"));
    let mut sam = format!("@SQ\tSN:c\tLN:{bases}\n@RG\tID:1\tSM:s\n");
    for number in 0..reads {
        let at = start(&mut rng);
        let mut read = genome[at..][..75].to_owned();
        if rng.random_bool(1.0 / 9.0) {
            let error = rng.random_range(0..75);
            read.replace_range(error..=error, base(&mut rng));
        }
        let (flags, mapq) = (16 * rng.random_range(0..2), 10 + number % 50);
        let place = format!("{flags}\tc\t{}\t{mapq}\t75M\t*\t0\t0", at + 1);
        writeln!(sam, "SRR{run}.{number}\t{place}\t{read}\t{}\tRG:Z:1", "?".repeat(75)).unwrap();
    }
    bench.write("draft.sam", sam);
    bench.shell(&format!("samtools sort --write-index -o {name}.bam draft.sam"));
}

#[test]
fn a_few_reads_of_a_large_file_are_found_beside_it_and_its_chunks_pass() {
    let mut bench = bench!();
    sequence(&bench, ("all", 1), (1_000_000, 80_000), |rng| rng.random_range(0..999_900));
    bench.shell(&format!(
        r"samtools view -b -o gene all.bam c:600000-600200
        {CRAM} -o genes all.bam c:20000-20100 c:980000-980100
        for n in 0 1; do
            samtools view -h all.bam | awk -v n=$n '/^@/ || NR % 2 == n' > chunk$n
        done
        (cat chunk1; grep -v ^@ chunk0 | awk 'NR % 4000 == 1000') > overlapping"
    ));
    let refuses =
        |files| bench.run("", files).is_err_and(|why| why.to_string().contains("same reads"));
    assert!(refuses(&["all.bam", "gene"]));
    // These span so much that the large file cannot list all of its reads there.
    assert!(refuses(&["all.bam", "genes"]));
    assert!(refuses(&["chunk0", "overlapping"]));
    bench.split_bytes = Some(1 << 20);
    assert!(bench.run("", &["chunk0", "chunk1"]).is_ok());
}

#[test]
fn a_filtered_copy_of_an_amplicon_is_refused_without_qualities_and_read_groups() {
    let mut bench = bench!();
    sequence(&bench, ("all", 1), (3000, 6000), |rng| 1000 + 80 * rng.random_range(0..2));
    bench.shell(&format!(
        "samtools view -h all.bam | {UNGROUP} | tee one.sam | samtools view -h -q 20 > other.sam"
    ));
    assert_verdict(&mut bench, &["one.sam", "other.sam"], false, "filtered");
}

#[test]
fn two_runs_of_a_deep_panel_pass_without_their_duplicates_and_a_renamed_copy_does_not() {
    let mut bench = bench!();
    for (targets, reads) in [(5, 12_000), (30, 24_000), (150, 24_000)] {
        let width = 1500 / targets * reads / 12_000;
        let start = |rng: &mut SmallRng| {
            600 * rng.random_range(0..targets) * (150 / targets) + rng.random_range(0..width)
        };
        for (name, run) in [("one", 1), ("two", 2)] {
            sequence(&bench, (name, run), (100_000, reads), start);
            bench.shell(&format!(
                "samtools view -h {name}.bam | awk '/^@/ || !seen[$2, $4]++' > {name}.sam"
            ));
        }
        bench.shell("sed s/^SRR/ERR/ one.sam | samtools view -h -q 12 > copy.sam");
        assert_verdict(&mut bench, &["one.sam", "two.sam"], true, &format!("{targets} targets"));
        assert_verdict(&mut bench, &["one.sam", "copy.sam"], false, &format!("{targets} targets"));
    }
}

/// Cuts so many bases off the left and the right of every read.
fn crop(left: usize, right: usize) -> String {
    let (first, length) = (left + 1, 100 - left - right);
    let cut = |field| format!("${field} = substr(${field}, {first}, {length})");
    format!(
        r#"awk -v OFS='\t' '!/^@/ {{ $4 += {left}; $6 = "{length}M"; {}; {} }} 1'"#,
        cut(10),
        cut(11)
    )
}

#[test]
fn a_trimmed_copy_is_refused() {
    let mut bench = bench!();
    let clip_primers = r#"awk -v OFS='\t' '!/^@/ { $4 += 22; $6 = "22S78M" } 1'"#;
    for starts in [4, 19_900] {
        simulate(&bench, "all", &["s"], starts, [0, 0]);
        let recipes = [
            crop(0, 5),
            crop(10, 20),
            clip_primers.into(),
            format!("{} | {CRAM} -q 20", crop(3, 0)),
            format!("{} | {FLATTEN}", crop(7, 25)),
            format!("{} | {UNGROUP}", crop(0, 50)),
            format!("{} | sed s/SM:s/SM:other/", crop(5, 5)),
        ];
        for recipe in recipes {
            bench.shell(&format!("cat all.sam | {recipe} > copy"));
            assert_verdict(
                &mut bench,
                &["all.sam", "copy"],
                false,
                &format!("{starts} starts, {recipe}"),
            );
        }
    }
}

#[test]
fn a_trimmed_copy_without_the_start_of_its_file_is_refused() {
    let mut bench = bench!();
    simulate(&bench, "all", &["s"], 19_900, [0, 0]);
    bench.shell(&format!("samtools view -h -e 'pos > 19800' all.sam | {} > copy", crop(10, 20)));
    assert_verdict(&mut bench, &["all.sam", "copy"], false, "its last few reads");
}

/// Asserts that the two files are refused which these commands make of one lane.
#[track_caller]
fn assert_both_refused(bench: &mut Bench, starts: usize, [one, other]: [&str; 2]) {
    simulate(bench, "all", &["s"], starts, [0, 0]);
    bench.shell(&format!("cat all.sam | {one} > one.sam; cat all.sam | {other} > other.sam"));
    assert_verdict(bench, &["one.sam", "other.sam"], false, other);
}

#[test]
fn files_that_share_a_hundredth_of_their_reads_are_refused() {
    let halves = ["awk '/^@/ || NR % 200 <= 100'", "awk '/^@/ || NR % 200 >= 100'"];
    assert_both_refused(&mut bench!(), 19_900, halves);
}

#[test]
fn a_trimmed_copy_with_other_names_is_refused() {
    let copy = format!("{} | {RENAME}", crop(0, 5));
    assert_both_refused(&mut bench!(), 19_900, ["cat", &copy]);
}

/// Puts an amplicon where a crop moves it over position 512.
const MOVE: &str = r"awk -v OFS='\t' '!/^@/ { $4 += 500 } $3 !~ /small/'";

#[test]
fn a_sequencers_names_show_a_copy_that_is_trimmed_into_the_next_stretch() {
    let original = format!("{MOVE} | sed s/^r/SRR1234567./");
    let mut bench = bench!();
    assert_both_refused(&mut bench, 4, [&original, &format!("{original} | {}", crop(22, 0))]);
}

#[test]
fn numbered_reads_that_are_trimmed_into_the_next_stretch_are_refused() {
    assert_both_refused(&mut bench!(), 4, [MOVE, &format!("{MOVE} | {}", crop(22, 0))]);
}

#[test]
fn a_plate_passes_though_runs_of_its_binned_qualities_agree() {
    let mut bench = bench!();
    let genome = "ACGGT".repeat(30);
    bench.write("ref.fa", format!(">c\n{genome}\n"));
    let mut rng = SmallRng::seed_from_u64(0);
    let files = Vec::from_iter((0..96).map(|sample| format!("s{sample}.sam")));
    for file in &files {
        let mut sam = format!("@SQ\tSN:c\tLN:150\n@RG\tID:g\tSM:{file}\n");
        for number in 0..200 {
            let length = rng.random_range(75..=150);
            let mut bases = genome[..length].to_owned();
            let error = rng.random_range(0..length);
            bases.replace_range(error..=error, "T");
            let quality = |_| if rng.random_bool(0.9) { 'F' } else { ':' };
            let qualities = String::from_iter((0..length).map(quality));
            let place = format!("0\tc\t1\t60\t{length}M\t*\t0\t0");
            writeln!(sam, "A1:7:F:{file}:{number}\t{place}\t{bases}\t{qualities}\tRG:Z:g").unwrap();
        }
        bench.write(file, sam);
    }
    assert_verdict(&mut bench, &Vec::from_iter(files.iter().map(String::as_str)), true, "a plate");
}

#[test]
fn a_lane_of_shorter_reads_passes_though_they_are_numbered_alike() {
    let mut bench = bench!();
    for (seed, starts) in (0..).zip([300, 1000, 3000, 19_900]) {
        simulate(&bench, "one", &["s"], starts, [seed, seed]);
        simulate(&bench, "two", &["s"], starts, [seed + 9, seed + 9]);
        for recipe in ["cat", RENAME, &format!("{RENAME} | {FLATTEN}")] {
            let short = crop(0, 25);
            bench.shell(&format!(
                "cat one.sam | {recipe} > a.sam; cat two.sam | {short} | {recipe} > b.sam"
            ));
            assert_verdict(
                &mut bench,
                &["a.sam", "b.sam"],
                true,
                &format!("{starts} starts, {recipe}"),
            );
        }
    }
}

#[test]
fn the_two_ends_of_pairs_pass_though_one_lies_within_the_other() {
    let mut bench = bench!();
    simulate(&bench, "one", &["s"], 19_900, [0, 0]);
    simulate(&bench, "two", &["s"], 19_900, [0, 1]);
    let (name, flip) = ("sed s/^r/SRR1234567./", r"awk -v OFS='\t' '!/^@/ { $2 = 16 - $2 } 1'");
    bench.shell(&format!(
        "{name} one.sam > a.sam; {name} two.sam | {flip} | {} > b.sam",
        crop(20, 0)
    ));
    assert_verdict(&mut bench, &["a.sam", "b.sam"], true, "mates");
}

#[test]
fn files_that_share_one_of_many_amplicons_are_refused() {
    let mut bench = bench!();
    simulate(&bench, "all", &["s"], 19_900, [0, 0]);
    for amplicons in [19, 39] {
        let (panel, middle) = (format!("$4 = 1 + NR % {amplicons} * 200"), 1 + amplicons / 2 * 200);
        bench.shell(&format!(
            r"awk -v OFS='\t' '!/^@/ {{ {panel} }} $3 !~ /small/' all.sam > panel.sam
            awk '/^@/ || $4 <= {middle}' panel.sam > left.sam
            awk '/^@/ || $4 >= {middle}' panel.sam > right.sam
            awk '/^@/ || $4 > {middle}' panel.sam > rest.sam"
        ));
        assert_verdict(&mut bench, &["left.sam", "right.sam"], false, &panel);
        assert_verdict(&mut bench, &["left.sam", "rest.sam"], true, &panel);
    }
}

#[test]
fn a_copy_with_other_names_and_unrelated_qualities_is_refused() {
    let mut bench = bench!();
    simulate(&bench, "all", &["s"], 19_900, [0, 0]);
    simulate(&bench, "other-qualities", &["s"], 19_900, [0, 2]);
    for filter in ["cat", "samtools view -b -q 20"] {
        bench.shell(&format!("{RENAME} other-qualities.sam | {filter} > copy"));
        assert_verdict(&mut bench, &["all.sam", "copy"], false, filter);
    }
}

#[test]
fn a_sequencers_names_show_a_copy_with_flat_qualities_under_another_samples_name() {
    let mut bench = bench!();
    simulate(&bench, "numbered", &["s"], 19_900, [0, 0]);
    for run in ["A00123:45:HXYZ2DSXX:1:1101:7:", "SRR1234567."] {
        bench.shell(&format!(
            "sed s/^r/{run}/ numbered.sam > all.sam; {FLATTEN} all.sam | sed s/SM:s/SM:other/ | {CRAM} > copy"
        ));
        assert_verdict(&mut bench, &["all.sam", "copy"], false, run);
    }
}

#[test]
fn a_copy_is_refused_without_its_pairing_trimmed_by_quality_or_binned_under_another_name() {
    let mut bench = bench!();
    simulate(&bench, "all", &["s"], 19_900, [0, 0]);
    let cut = r#"$6 = "90M"; $10 = substr($10, 1, 90); $11 = substr($11, 1, 90)"#;
    for recipe in [
        r"awk -v OFS='\t' '!/^@/ { $2 += NR % 2 ? 65 : 129 } 1'",
        &format!(r"awk -v OFS='\t' '!/^@/ && $11 !~ /[F-I]$/ {{ {cut} }} 1'"),
        &format!("{BIN} | sed s/SM:s/SM:other/"),
    ] {
        bench.shell(&format!("cat all.sam | {recipe} > copy"));
        assert_verdict(&mut bench, &["all.sam", "copy"], false, recipe);
    }
}

#[test]
fn two_files_may_not_share_an_amplicon_between_their_own() {
    let mut bench = bench!();
    simulate(&bench, "all", &["s"], 1, [0, 0]);
    bench.shell(
        r"awk -v OFS='\t' '!/^@/ { $4 = 1 + NR % 5 * 1000 } $3 !~ /small/' all.sam | samtools sort -o panel.sam
        take() { samtools view -h -e $1 -o $2 panel.sam; }
        take 'pos<3000' left.sam; take 'pos>2000' right.sam; take 'pos>3000' rest.sam",
    );
    assert_verdict(&mut bench, &["left.sam", "right.sam"], false, "one is in both");
    assert_verdict(&mut bench, &["left.sam", "rest.sam"], true, "none is in both");
}

#[test]
fn a_small_chromosome_is_refused_beside_its_file_however_many_scaffolds_come_before_it() {
    let mut bench = bench!();
    simulate(&bench, "lane", &["s"], 19_900, [0, 0]);
    bench.shell(
        r#"genome=$(sed -n 2p ref.fa)
        for name in $(seq -f scaffold_%g 0 59) small; do printf '>%s\n%s\n' $name $genome; done > ref.fa
        samtools faidx ref.fa
        awk -v OFS='\t' '$3 == "large" { $3 = "scaffold_" NR % 60 } !/^@SQ/ && ($3 != "small" || n++ < 3)' lane.sam |
            samtools view -h -t ref.fa.fai | samtools sort -o all.sam
        samtools view -h -e 'rname == "small"' -o small.sam all.sam"#,
    );
    assert_verdict(&mut bench, &["all.sam", "small.sam"], false, "the last contig");
}

#[test]
fn a_shared_amplicon_is_found_though_some_reads_have_errors() {
    let mut bench = bench!();
    for seed in 0..8 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let base = |rng: &mut SmallRng| ["A", "C", "G", "T"][rng.random_range(0..4)];
        let genome = Vec::from_iter((0..3000).map(|_| base(&mut rng)));
        bench.write("ref.fa", format!(">c\n{}\n", genome.concat()));
        let mut read = |number: usize| {
            let (amplicon, mate, pair) = (number / 2000, number / 1000 % 2, number % 1000);
            let (position, flags) = (101 + amplicon * 500 + mate * 50, [99, 147][mate]);
            let mut bases = genome[position - 1..][..100].to_vec();
            if rng.random_bool(0.2) {
                bases[rng.random_range(0..100)] = base(&mut rng);
            }
            let qualities = String::from_iter((0..100).map(|_| rng.random_range('A'..='I')));
            let place = format!("{flags}\tc\t{position}\t60\t100M\t=\t{position}\t0");
            format!("r{amplicon}.{pair}\t{place}\t{}\t{qualities}\tRG:Z:s\n", bases.concat())
        };
        let reads = Vec::from_iter((0..10_000).map(&mut read));
        for (name, own) in [("left", 0..6000), ("right", 4000..10_000), ("rest", 6000..10_000)] {
            let header = "@SQ\tSN:c\tLN:3000\n@RG\tID:s\tSM:s\n";
            bench.write(&format!("{name}.sam"), format!("{header}{}", reads[own].concat()));
        }
        assert_verdict(&mut bench, &["left.sam", "right.sam"], false, &format!("panel {seed}"));
        assert_verdict(&mut bench, &["left.sam", "rest.sam"], true, &format!("panel {seed}"));
    }
}

#[test]
fn a_trimmed_copy_with_other_names_is_refused_at_any_depth_in_any_format() {
    let mut bench = bench!();
    for starts in [1, 4, 1000, 19_900] {
        simulate(&bench, "numbered", &["s"], starts, [0, 0]);
        bench.shell("sed s/^r/SRR1234567./ numbered.sam > named.sam");
        for last_step in ["cat", CRAM, UNGROUP, "sed s/SM:s/SM:other/"] {
            bench.shell(&format!("{} numbered.sam | {RENAME} | {last_step} > copy", crop(8, 12)));
            for original in ["numbered.sam", "named.sam"] {
                let what = format!("{starts} starts, {original}, {last_step}");
                assert_verdict(&mut bench, &[original, "copy"], false, &what);
            }
        }
    }
}

#[test]
fn pieces_of_one_read_group_pass_whether_they_are_chunks_or_regions() {
    let mut bench = bench!();
    for starts in [4, 1000, 19_900] {
        simulate(&bench, "all", &["s"], starts, [0, 0]);
        for names in ["cat", "sed s/^r/SRR1234567./", FLATTEN] {
            for piece in ["NR % 4", "int(NR / 600)", "int($4 / 70) % 4"] {
                bench.shell(&format!(
                    "for number in 0 1 2 3; do
                        {names} all.sam | awk -v number=$number '/^@/ || {piece} == number' > $number.sam
                    done"
                ));
                let what = format!("{starts} starts, {names}, {piece}");
                assert_verdict(&mut bench, &["0.sam", "1.sam", "2.sam", "3.sam"], true, &what);
            }
        }
    }
}

#[test]
fn thin_amplicons_pass_though_each_file_has_the_same_series_of_qualities() {
    let mut bench = bench!();
    let spread = r"awk -v OFS='\t' '!/^@/ { $4 = 1 + ($4 - 1) * 200 } 1'";
    for (seed, amplicons) in (0..).zip([8, 20, 40, 60, 90].repeat(3)) {
        for other in ["s", "t"] {
            simulate(&bench, "one", &["s"], amplicons, [seed, seed]);
            simulate(&bench, "two", &[other], amplicons, [seed + 50, seed]);
            bench.shell(&format!("{spread} one.sam > a.sam; {spread} two.sam | {RENAME} > b.sam"));
            let what = format!("seed {seed}, {amplicons} amplicons of s and {other}");
            assert_verdict(&mut bench, &["a.sam", "b.sam"], true, &what);
        }
    }
}

#[test]
fn one_amplicon_passes_though_each_file_has_the_same_series_of_qualities() {
    let mut bench = bench!();
    for (seed, other) in (0..).zip(["s", "t"].repeat(3)) {
        simulate(&bench, "one", &["s"], 1, [seed, seed]);
        simulate(&bench, "two", &[other], 1, [seed, seed]);
        // Each file has its own strands and errors.
        for (own_seed, name) in (2 * seed + 1..).zip(["one", "two"]) {
            bench.shell(&format!(
                r#"awk -v OFS='\t' 'BEGIN {{ srand({own_seed}) }} !/^@/ {{
                    $1 = "{name}" NR; $2 = 16 * int(2 * rand()); at = int(100 * rand())
                    $10 = substr($10, 1, at) substr("ACGT", 1 + int(4 * rand()), 1) substr($10, at + 2)
                }} $3 !~ /small/' {name}.sam > {name}"#
            ));
        }
        assert_verdict(&mut bench, &["one", "two"], true, &format!("seed {seed} of {other}"));
    }
}

/// Spreads the reads into amplicons, and gives so many fifths of them qualities that follow from their place.
/// Recalibration does that to clean reads, since it goes by the neighbouring bases.
fn recalibrate(fifths: usize) -> String {
    let change = format!("if (FNR % 5 < {fifths}) $11 = substr(genome, $4, 100)");
    format!(
        r"awk -v OFS='\t' 'NR == FNR {{ genome = $0; next }} !/^@/ {{ $4 = 1 + ($4 - 1) * 300; {change} }} 1' ref.fa"
    )
}

#[test]
fn a_thin_top_up_passes_though_many_qualities_follow_from_the_place() {
    let mut bench = bench!();
    let recalibrate = recalibrate(2);
    for seed in 0..8 {
        simulate(&bench, "one", &["s"], 60, [seed, seed]);
        simulate(&bench, "two", &["s"], 60, [seed + 50, seed + 50]);
        bench.shell(&format!(
            "{recalibrate} one.sam | tee a.sam > c.sam
            {recalibrate} two.sam | awk '/^@/ || NR % 31 == 0' | {RENAME} > b.sam"
        ));
        for files in [["a.sam", "b.sam"], ["b.sam", "c.sam"]] {
            assert_verdict(&mut bench, &files, true, &format!("seed {seed}, {files:?}"));
        }
    }
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "the same reads"]
fn lanes_pass_though_most_qualities_follow_from_the_place() {
    let mut bench = bench!();
    let recalibrate = recalibrate(4);
    for seed in 0..12 {
        simulate(&bench, "one", &["s"], 60, [seed, seed]);
        simulate(&bench, "two", &["s"], 60, [seed + 50, seed + 50]);
        bench.shell(&format!(
            "{recalibrate} one.sam > a.sam
            {recalibrate} two.sam | awk '/^@/ || NR % 11 == 0' | {RENAME} > b.sam"
        ));
        assert_verdict(&mut bench, &["a.sam", "b.sam"], true, "lanes");
    }
}

#[test]
fn two_renamed_copies_are_refused_though_each_has_lost_other_reads() {
    let mut bench = bench!();
    for bases in [30_000, 1_000_000] {
        sequence(&bench, ("all", 1), (bases, 12_000), |rng| rng.random_range(0..bases - 75));
        bench.shell(
            "samtools view -h all.bam | awk '/^@/ || !seen[$2, $4]++' > single.sam
            awk '/^@/ || NR % 20 != 0' single.sam > one.sam
            awk '/^@/ || NR % 20 != 1' single.sam | sed s/^SRR/ERR/ > other.sam",
        );
        assert_verdict(&mut bench, &["one.sam", "other.sam"], false, &format!("{bases} bases"));
    }
}

#[test]
fn varied_qualities_show_an_overlap_under_other_names_and_another_sample() {
    let halves = [
        "awk '/^@/ || NR % 5 < 3'",
        &format!("awk '/^@/ || NR % 5 > 1' | {RENAME} | sed s/SM:s/SM:t/"),
    ];
    assert_both_refused(&mut bench!(), 19_900, halves);
}

#[test]
fn a_renamed_half_is_refused_though_a_sequencer_has_binned_its_qualities() {
    let mut bench = bench!();
    let mut rng = SmallRng::seed_from_u64(1);
    let mut letters = |from: &str, count| {
        String::from_iter(
            (0..count).map(|_| from.as_bytes()[rng.random_range(0..from.len())] as char),
        )
    };
    let genome = letters("ACGT", 300_000);
    bench.write("ref.fa", format!(">c\n{genome}\n"));
    let bins = "F".repeat(47) + "::,";
    let qualities = Vec::from_iter((0..15_000).map(|_| letters(&bins, 150)));
    let starts = Vec::from_iter((0..15_000).map(|_| rng.random_range(0..299_850)));
    for (file, prefix, numbers) in
        [("a.sam", "A00:1:HXX:1:1101:7:", 0..10_000), ("b.sam", "SRR77.", 5000..15_000)]
    {
        let mut numbers = Vec::from_iter(numbers);
        numbers.sort_by_key(|number| starts[*number]);
        let mut sam = String::from("@SQ\tSN:c\tLN:300000\n@RG\tID:1\tSM:s\n");
        for number in numbers {
            let (at, flags) = (starts[number], number % 2 * 16);
            let place = format!("{flags}\tc\t{}\t60\t150M\t*\t0\t0", at + 1);
            let (read, qualities) = (&genome[at..][..150], &qualities[number]);
            writeln!(sam, "{prefix}{number}\t{place}\t{read}\t{qualities}\tRG:Z:1").unwrap();
        }
        bench.write(file, sam);
    }
    assert_verdict(&mut bench, &["a.sam", "b.sam"], false, "a renamed half");
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "the same reads"]
fn a_sequencers_lanes_and_people_pass_though_all_qualities_follow_from_the_bases() {
    let mut bench = bench!();
    let recalibrate = r"awk -v OFS='\t' '!/^@/ { $11 = $10 } 1'";
    for (starts, other) in [(60, "s"), (60, "t"), (3000, "s"), (3000, "t")] {
        for (name, run) in [("one", 1), ("two", 2)] {
            sequence(&bench, (name, run), (20_000, 4000), |rng| {
                rng.random_range(0..starts) * (18_000 / starts - 1) + rng.random_range(0..2)
            });
        }
        bench.shell(&format!(
            "samtools view -h one.bam | {recalibrate} > a.sam
            samtools view -h two.bam | {recalibrate} | sed s/SM:s/SM:{other}/ > b.sam"
        ));
        assert_verdict(
            &mut bench,
            &["a.sam", "b.sam"],
            true,
            &format!("{starts} starts of {other}"),
        );
    }
}

#[test]
fn a_copy_is_refused_whose_reads_were_all_aligned_to_other_places() {
    let mut bench = bench!();
    let original = "sed s/^r/SRR1234567./";
    // The two contigs have the same letters.
    let swap = r#"awk -v OFS='\t' '!/^@/ { $3 = $3 == "large" ? "small" : "large" } 1'"#;
    assert_both_refused(&mut bench, 19_900, [original, &format!("{original} | {swap}")]);
}

#[test]
fn a_copy_is_refused_that_is_moved_trimmed_renamed_and_flattened_in_any_format() {
    let mut bench = bench!();
    let moved = r"awk -v OFS='\t' '!/^@/ { $4 = 19901 - $4 } 1'";
    let disguise = format!("{MISREAD} | {moved} | {} | {RENAME} | {FLATTEN}", crop(0, 9));
    for last_step in [CRAM, "samtools view -b", UNGROUP, "sed s/SM:s/SM:other/"] {
        assert_both_refused(&mut bench, 19_900, [MISREAD, &format!("{disguise} | {last_step}")]);
    }
}

#[test]
fn a_trimmed_copy_without_names_and_qualities_is_refused_if_its_errors_show_it() {
    let mut bench = bench!();
    let copy = format!("{MISREAD} | {} | {RENAME} | {FLATTEN}", crop(0, 5));
    assert_both_refused(&mut bench, 19_900, [MISREAD, &copy]);
}
