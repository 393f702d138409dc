//! The generators repeat themselves, samtools accepts their files, and each checker can fail.

use flate2::{Compression, write::GzEncoder};
use sluice_cohort::{Cohort, NextNight, Population, Records, Shape, Text};
use std::collections::BTreeMap;
use std::{fs, io::Write, path::PathBuf, process::Command, slice::from_ref};
use tempfile::tempdir;

const SHAPE: Shape = Shape { file_bytes: Some(200_000), ..Shape::new(2_000_000, 3, 7) };

fn vcf_of(cohort: &Cohort) -> String {
    let mut text = Vec::new();
    cohort.truth.write_vcf(&mut text).unwrap();
    String::from_utf8(text).unwrap()
}

#[test]
fn the_seed_decides_the_reads_however_they_are_cut() {
    let generate = |shape| vcf_of(&Cohort::generate(tempdir().unwrap().path(), shape).unwrap());
    assert_eq!(generate(SHAPE), generate(Shape { file_bytes: None, ..SHAPE }));
    assert_ne!(generate(SHAPE), generate(Shape { seed: 8, ..SHAPE }));
}

#[test]
fn a_sample_made_alone_has_the_same_files_as_in_the_whole_cohort() {
    let shape = Shape { laned_share: 0.7, unsorted_share: 0.3, ..SHAPE };
    let (all, some) = (tempdir().unwrap(), tempdir().unwrap());
    let mut expected = Cohort::generate(all.path(), shape).unwrap().files;
    expected.retain(|file| file.file_prefix().unwrap() == "S002");
    let made = Cohort::generate_some(some.path(), shape, |number| number == 2).unwrap().files;
    let contents = |files: &[PathBuf]| Vec::from_iter(files.iter().map(|it| fs::read(it).unwrap()));
    assert!(!made.is_empty() && contents(&made) == contents(&expected));
}

#[test]
fn a_next_night_replaces_samples_and_leaves_the_first_as_it_was() {
    let (changing, steady) = (tempdir().unwrap(), tempdir().unwrap());
    let shape = Shape { file_bytes: None, ..SHAPE };
    let cohort = Cohort::generate(changing.path(), Shape { replaced: 1, ..shape }).unwrap();
    assert!(vcf_of(&cohort) == vcf_of(&Cohort::generate(steady.path(), shape).unwrap()));

    let NextNight { dropped, added, truth } = cohort.next_night().unwrap();
    assert_eq!((dropped.len(), added.len()), (1, 1));
    let files = cohort.files.iter().filter(|file| **file != dropped[0]).chain(&added);
    let samples = Vec::from_iter(files.map(|file| file.file_prefix().unwrap().to_str().unwrap()));
    let heading = format!("FORMAT\t{}\n", samples.join("\t"));
    assert!(vcf_of(&Cohort { truth, ..cohort }).contains(&heading), "{heading}");
}

fn samtools(arguments: &[&str], files: &[PathBuf]) -> String {
    let output = Command::new("samtools").args(arguments).args(files).output();
    let output = output.expect("samtools is needed: run scripts/setup.sh");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// The columns of each row of the expected answer.
fn rows_of(vcf: &str) -> Vec<Vec<&str>> {
    let rows = vcf.lines().filter(|line| !line.starts_with('#'));
    rows.map(|row| row.split('\t').collect()).collect()
}

#[test]
fn samtools_finds_the_same_depths_in_every_kind_of_cohort() {
    let plain = Shape { file_bytes: None, ..SHAPE };
    for shape in [
        plain,
        Shape { laned_share: 0.7, unsorted_share: 0.3, mislabeled_files: 1, ..plain },
        Shape { population: Population::Strains, ..plain },
        Shape { exome: true, ..plain },
        Shape { min_alt_reads: 1, ..plain },
    ] {
        let folder = tempdir().unwrap();
        let cohort = Cohort::generate(folder.path(), shape).unwrap();
        let mut depths = BTreeMap::<(String, String), [u32; 3]>::new();
        for file in &cohort.files {
            let sample: usize = file.file_prefix().unwrap().to_str().unwrap()[1..].parse().unwrap();
            let sorted = folder.path().join("sorted");
            samtools(&["sort", "-o", sorted.to_str().unwrap()], from_ref(file));
            for line in samtools(&["mpileup", "-B", "-A", "-x", "-d", "0"], &[sorted]).lines() {
                let columns: Vec<_> = line.split('\t').collect();
                let site = depths.entry((columns[0].into(), columns[1].into())).or_default();
                site[sample - 1] += columns[3].parse::<u32>().unwrap();
            }
        }
        assert!(cohort.truth.rows() > 20, "{shape:?}");
        for row in rows_of(&vcf_of(&cohort)) {
            let depth = |cell: &&str| cell.split(':').next().unwrap().parse().unwrap();
            let ours: Vec<u32> = row[9..].iter().map(depth).collect();
            assert_eq!(ours, depths[&(row[0].into(), row[1].into())], "{shape:?}");
        }
    }
}

#[test]
fn a_delivered_cohort_has_lanes_unsorted_files_and_mostly_rare_alleles() {
    let folder = tempdir().unwrap();
    let shape = Shape { mislabeled_files: 1, ..Shape::as_delivered(40_000_000, 120, 1) };
    let cohort = Cohort::generate(folder.path(), shape).unwrap();

    let (mut lanes, mut orders) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
    for file in &cohort.files {
        *lanes.entry(file.file_prefix()).or_default() += 1;
        let text = samtools(&["view", "-h"], from_ref(file));
        let reads = text.lines().filter(|line| !line.starts_with('@'));
        let places = reads.map(|line| line.split('\t').collect::<Vec<_>>());
        let on_chr1 = places.filter(|it| it[2] == "chr1").map(|it| it[3].parse::<u32>().unwrap());
        *orders.entry((text.contains("SO:coordinate"), on_chr1.is_sorted())).or_default() += 1;
    }
    assert_eq!(lanes.values().filter(|files| (2..=4).contains(*files)).count(), 40);
    assert_eq!(lanes.values().filter(|files| **files == 1).count(), 80);
    let (all, unsorted) = (cohort.files.len(), (cohort.files.len() + 10) / 20);
    let expected =
        [((false, false), unsorted), ((true, false), 1), ((true, true), all - unsorted - 1)];
    assert_eq!(orders, expected.into());

    let rows = |population| {
        let shape = Shape { population, ..shape };
        Cohort::generate(tempdir().unwrap().path(), shape).unwrap().truth.rows()
    };
    assert!(cohort.truth.rows() > rows(Population::Steady) * 11 / 10);
    assert!(rows(Population::Strains) > cohort.truth.rows() * 5);
}

#[test]
fn a_vcf_with_any_difference_is_refused() {
    let folder = tempdir().unwrap();
    let cohort = Cohort::generate(folder.path(), SHAPE).unwrap();
    let accepts = |text: &str| {
        let path = folder.path().join("variants.vcf.gz");
        let mut file = GzEncoder::new(fs::File::create(&path).unwrap(), Compression::fast());
        file.write_all(text.as_bytes()).unwrap();
        file.finish().unwrap();
        cohort.truth.check(&path).is_ok()
    };
    let right = vcf_of(&cohort);
    let (most, last) = right.trim_end().rsplit_once('\n').unwrap();
    assert!(accepts(&right));
    assert!(!accepts(most), "a row is missing");
    assert!(!accepts(&format!("{right}{last}\n")), "a row is doubled");
    assert!(!accepts(&format!("{most}\n{last}1\n")), "a count is wrong");
    assert!(!accepts(&right.replacen("NS=3", "NS=2", 1)), "a sum is wrong");
    assert!(!accepts(&right.replace("S002", "S004")), "a sample is misnamed");
}

#[test]
fn only_the_sorted_records_are_accepted() {
    let folder = tempdir().unwrap();
    let records = Records::generate(folder.path(), 3, 1000, 1).unwrap();
    let bytes: Vec<u8> = records.files.iter().flat_map(|file| fs::read(file).unwrap()).collect();
    let mut sorted: Vec<_> = bytes.chunks(100).collect();
    sorted.sort();
    let accepts = |first: &[&[u8]], second: &[&[u8]]| {
        fs::write(folder.path().join("part-0"), first.concat()).unwrap();
        fs::write(folder.path().join("part-1"), second.concat()).unwrap();
        records.check(folder.path()).is_ok()
    };
    assert!(accepts(&sorted[..10], &sorted[10..]));
    assert!(!accepts(&sorted[10..], &sorted[..10]), "the parts are swapped");
    assert!(!accepts(&sorted[..10], &sorted[9..29]), "one is doubled and one lost");
}

#[test]
fn only_the_true_word_counts_are_accepted() {
    let folder = tempdir().unwrap();
    let text = Text::generate(folder.path(), 2, 20_000, 1).unwrap();
    let all: String = text.files.iter().map(|file| fs::read_to_string(file).unwrap()).collect();
    let accepts = |skipped: usize| {
        let mut counts = BTreeMap::<_, u64>::new();
        all.split_whitespace().skip(skipped).for_each(|word| *counts.entry(word).or_default() += 1);
        let lines: String =
            counts.iter().map(|(word, count)| format!("{word}\t{count}\n")).collect();
        fs::write(folder.path().join("part-00000.tsv"), lines).unwrap();
        text.check(folder.path()).is_ok()
    };
    assert!(accepts(0));
    assert!(!accepts(1));
}
