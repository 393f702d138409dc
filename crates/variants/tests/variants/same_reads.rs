//! The same reads never count twice, two people never merge, and distinct lanes are never refused.

use crate::bench::{Bench, SMALL_HEADER, bench};

const CRAM: &str = "samtools view -T ref.fa -O cram,seqs_per_slice=7";

/// Pairs of a sample `s` in one read group, or in none. Lanes of equal size differ only in the names
/// and the qualities of their reads, as amplicons do.
fn lane(bench: &Bench, name: &str, pairs: usize, has_group: bool) {
    let (header, tag) = match has_group {
        true => (format!("@RG\tID:{name}\tSM:s\n"), format!("\tRG:Z:{name}")),
        false => Default::default(),
    };
    let pair = |number: usize| {
        let (contig, start) = (["one", "two"][number % 2], 1 + number / 4 % 30);
        let (end, qualities) = (start + 3, format!("IIII{}", &name[..1]));
        let rest = format!("ACGTT\t{qualities}{tag}\n");
        format!(
            "{name}:{number}\t99\t{contig}\t{start}\t60\t5M\t=\t{end}\t8\t{rest}\
             {name}:{number}\t147\t{contig}\t{end}\t60\t5M\t=\t{start}\t-8\t{rest}"
        )
    };
    let reads = String::from_iter((0..pairs).map(pair));
    bench.write("draft.sam", format!("{SMALL_HEADER}{header}{reads}"));
    bench.shell(&format!("samtools sort -o {name}.bam draft.sam; samtools index {name}.bam"));
}

#[track_caller]
fn assert_twice(bench: &Bench, options: &str, files: &[&str]) {
    bench.refuses(options, files, &[files, &["the same reads", "--allow-duplicates"]].concat());
}

#[test]
fn a_copy_is_refused_in_any_format_and_order_under_any_options() {
    let mut bench = bench!();
    lane(&bench, "A", 200, true);
    bench.shell(&format!(
        "samtools view -h -o copy.sam A.bam
        samtools view -u -o loose.bam A.bam
        samtools sort -n -o by-name.bam A.bam
        {CRAM} -o copy.cram A.bam
        {CRAM},version=3.1 -o by-name.cram by-name.bam
        {CRAM},lossy_names=1 -o lossy.cram A.bam
        samtools addreplacerg -r 'ID:other' -r 'SM:s' -o regrouped.bam A.bam
        sed 's/IIIIA/FFFFF/' copy.sam > recalibrated.sam
        awk -v OFS='\t' '/^A:1.\t/ {{ $2 += 1024 }} 1' copy.sam > marked.sam
        samtools view -F 1024 -o removed.bam marked.sam"
    ));
    let copies = "copy.sam loose.bam by-name.bam copy.cram by-name.cram lossy.cram regrouped.bam \
                  recalibrated.sam marked.sam";
    for options in ["", "--pooled", "--regions two:9-12", "--count-mates-once"] {
        for split_bytes in [None, Some(700)] {
            bench.split_bytes = split_bytes;
            copies.split(' ').for_each(|copy| assert_twice(&bench, options, &["A.bam", copy]));
            assert_twice(&bench, options, &["marked.sam", "removed.bam"]);
        }
    }
    let reads = |files: &[&str]| {
        bench.run("--allow-duplicates", files).unwrap().accumulators.counters["reads_counted"]
    };
    assert_eq!((reads(&["A.bam"]), reads(&["A.bam", "copy.cram"])), (400, 800));
}

#[test]
fn a_merged_file_is_refused_beside_its_lanes() {
    let bench = bench!();
    for (name, pairs) in [("A", 20), ("B", 20), ("C", 7), ("D", 13)] {
        lane(&bench, name, pairs, true);
    }
    bench.shell(&format!(
        "samtools merge -o merged.bam A.bam B.bam C.bam
        samtools addreplacerg -r 'ID:all' -r 'SM:s' merged.bam | {CRAM} -o one-group.cram"
    ));
    assert_twice(&bench, "", &["merged.bam", "one-group.cram"]);
    for lane in ["A.bam", "B.bam", "C.bam"] {
        assert_twice(&bench, "", &["merged.bam", lane]);
    }
    for lane in ["A.bam", "B.bam"] {
        assert_twice(&bench, "", &["one-group.cram", lane]);
    }
    let named = ["A.bam and ", "one-group.cram have the same reads"];
    bench.refuses("", &["A.bam", "B.bam", "C.bam", "D.bam", "one-group.cram"], &named);
    bench.run("", &["merged.bam", "D.bam"]).unwrap();
    bench.run("", &["one-group.cram", "D.bam"]).unwrap();

    lane(&bench, "E", 5, false);
    lane(&bench, "F", 9, false);
    bench.shell("samtools merge -o both.bam E.bam F.bam");
    for lane in ["E.bam", "F.bam"] {
        assert_twice(&bench, "--pooled", &["both.bam", lane]);
    }
    let named = ["E.bam and ", "both.bam have the same reads", "--allow-duplicates"];
    bench.refuses("--pooled", &["both.bam", "E.bam", "F.bam"], &named);
    assert_eq!(bench.run("", &["both.bam", "E.bam", "F.bam"]).unwrap().samples().len(), 3);
}

#[test]
fn tiny_lanes_are_refused_beside_their_merge_though_its_other_reads_hide_them() {
    let bench = bench!();
    let write = |file: &str, reads: &[(char, usize, char)]| {
        let read = |(name, position, group): &(char, usize, char)| {
            format!(
                "{name}{position}\t0\tone\t{position}\t60\t4M\t*\t0\t0\tAGGT\tIIII\tRG:Z:{group}\n"
            )
        };
        let groups = "@RG\tID:g\tSM:s\n@RG\tID:h\tSM:s\n";
        let reads = String::from_iter(reads.iter().map(read));
        bench.write(file, format!("{SMALL_HEADER}{groups}{reads}"));
    };
    let lanes = [1, 5, 9, 13].map(|position| ('r', position, 'g'));
    write("lane1.sam", &lanes[..2]);
    write("lane2.sam", &lanes[2..]);
    for group in ['g', 'h'] {
        let others = [1, 5, 9, 13].map(|position| ('x', position, group));
        write("others.sam", &others);
        write("merged.sam", &[lanes, others].concat());
        bench.run("", &["lane1.sam", "lane2.sam", "others.sam"]).unwrap();
        bench.refuses("", &["lane1.sam", "lane2.sam", "merged.sam"], &["merged.sam", "same reads"]);
        assert_twice(&bench, "", &["lane2.sam", "merged.sam"]);
    }
}

#[test]
fn lanes_that_agree_in_all_positions_and_bases_are_counted() {
    let mut bench = bench!();
    bench.split_bytes = Some(500);
    for pairs in [1, 50] {
        lane(&bench, "A", pairs, true);
        lane(&bench, "B", pairs, true);
        bench.shell(&format!(
            "samtools view -h B.bam | sed 's/IIIIB/IIIIA/' > names-differ.sam
            samtools view -h A.bam | sed 's/ACGTT/ACGTA/' > bases-differ.sam
            {CRAM} -o names-differ.cram names-differ.sam
            for lane in A B; do
                {CRAM} -o $lane.cram $lane.bam
                {CRAM},lossy_names=1 -o lossy-$lane.cram $lane.bam
            done"
        ));
        for ours in ["A.bam", "A.cram"] {
            for theirs in ["names-differ.sam", "names-differ.cram", "bases-differ.sam"] {
                bench.run("", &[ours, theirs]).unwrap();
            }
        }
        for ours in ["A.bam", "lossy-A.cram"] {
            let counters = bench.run("", &[ours, "lossy-B.cram"]).unwrap().accumulators.counters;
            assert_eq!(counters["reads_counted"], 4 * pairs as u64);
        }
    }
    // These give no sample any read.
    bench.run("--min-mapq 61", &["A.bam", "A.cram"]).unwrap();
}

#[test]
fn a_copy_of_a_file_of_very_many_groups_or_samples_is_refused() {
    let bench = bench!();
    for samples in [3, 300] {
        let group = |number| format!("@RG\tID:{number}\tSM:s{}\n", number % samples);
        let read = |number| format!("r{number}\t0\tone\t1\t60\t1M\t*\t0\t0\tC\tI\tRG:Z:{number}\n");
        let lines = (0..300).map(group).chain((0..300).map(read));
        bench.write("plate.sam", SMALL_HEADER.to_owned() + &String::from_iter(lines));
        bench.shell("samtools sort -n -o plate.bam plate.sam; sed s/SM:s/SM:t/ plate.sam > t.sam");
        assert_twice(&bench, "", &["plate.sam", "plate.bam"]);
        assert_eq!(bench.run("", &["plate.bam", "t.sam"]).unwrap().samples().len(), 2 * samples);
    }
}

#[test]
fn files_of_one_name_need_a_sample_sheet() {
    let bench = bench!();
    lane(&bench, "A", 3, false);
    lane(&bench, "B", 4, false);
    bench.shell("mkdir ann bob; mv A.bam ann/Aligned.bam; mv B.bam bob/Aligned.bam");
    let files = ["ann/Aligned.bam", "bob/Aligned.bam"];
    for options in ["", "--allow-duplicates"] {
        bench.refuses(options, &files, &[files[0], files[1], "--sample-sheet"]);
    }
    assert_eq!(bench.run("--pooled", &files).unwrap().samples(), ["pooled"]);
    for samples in [&["ann", "bob"][..], &["Aligned"]] {
        let (ann, bob) = (samples[0], samples[samples.len() - 1]);
        bench.write("sheet", format!("sample,file\n{ann},{}\n{bob},{}\n", files[0], files[1]));
        assert_eq!(bench.run("--sample-sheet @sheet", &files).unwrap().samples(), samples);
    }

    // Their headers say that these are one sample.
    lane(&bench, "A", 3, true);
    lane(&bench, "B", 4, true);
    bench.shell("mv A.bam ann/s.bam; mv B.bam bob/s.bam");
    assert_eq!(bench.run("", &["ann/s.bam", "bob/s.bam"]).unwrap().samples(), ["s"]);
}
