mod anchors;
mod sketches;

use super::*;
use crate::{FileReads, compare_reads};

/// A read of 100 bases, all of whose fields follow from these numbers.
#[derive(Clone, Copy)]
struct Read {
    owner: u64,
    place: ReadPlace,
    name: u64,
    qualities: u64,
    span: u32,
}

/// Stands for qualities that do not vary.
const FLAT: u64 = u64::MAX;

fn random(seed: u64, purpose: u8) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&seed.to_le_bytes(), purpose.into())
}

/// Reads without errors that are numbered from 0, on so many contigs of this length.
fn lane(seed: u64, owners: u64, reads: u64, (contigs, length): (u64, u64)) -> Vec<Read> {
    let read = |name| {
        let own = seed << 32 | name;
        let [contig, position] = [random(own, 0) % contigs, random(own, 1) % length];
        let place = ReadPlace { contig: contig as u32, position: position as u32 };
        Read { owner: name % owners, place, name, qualities: own, span: 100 }
    };
    (0..reads).map(read).collect()
}

fn sample_of(reads: &[Read], file_bytes: u64) -> ReadSample {
    let mut sampler = ReadSampler::new(file_bytes, 8);
    for &Read { owner, place, name, qualities, span } in reads {
        let hash =
            random(u64::from(place.contig) << 32 | u64::from(place.position), 102 - span as u8);
        let content = ReadContent { owner, place, is_reverse: false, hash, bases: 100 };
        sampler.count(&content);
        if sampler.wants(&content) {
            let draw = |purpose| if qualities == FLAT { 0 } else { random(qualities, purpose) };
            let qualities = [3, 4, 5].map(|purpose| draw(purpose).to_le_bytes());
            sampler.add(
                &content,
                span,
                Some(ReadName { hash: random(name, 6), is_unique: false }),
                qualities.as_flattened(),
                None,
            );
        }
    }
    sampler.finish()
}

fn file(reads: &[Read]) -> (&'static str, FileReads) {
    ("any", FileReads { sample: sample_of(reads, 0), ..FileReads::default() })
}

fn some(reads: &[Read], is_kept: impl Fn(&Read) -> bool) -> (&'static str, FileReads) {
    file(&Vec::from_iter(reads.iter().copied().filter(is_kept)))
}

#[test]
fn a_sample_depends_neither_on_the_splits_nor_on_the_order() {
    for (owners, genome) in [(1, (1, 5)), (3, (40, 300)), (2100, (2, 1 << 20))] {
        let mut reads = lane(0, owners, 10_000, genome);
        for file_bytes in [0, SMALL_FILE_BYTES] {
            let whole = sample_of(&reads, file_bytes);
            assert!(whole.reads().count() <= BY_RANK + FIRST * (MAX_CONTIGS + owners as usize));
            for split_reads in [97, 1000, 9999] {
                let mut joined = ReadSample::default();
                let splits = reads.chunks(split_reads).rev();
                splits.for_each(|split| joined.absorb(&sample_of(split, file_bytes)));
                assert_eq!(joined, whole);
                reads.sort_by_key(|read| read.place);
            }
        }
    }
}

#[test]
fn a_twentieth_of_a_file_is_nearly_always_found() {
    let is_found = |seed: &u64| {
        let reads = lane(*seed, 1, 20_000, (1, 1 << 24));
        compare_reads(&[file(&reads), some(&reads, |read| read.name % 20 == 0)], true).is_err()
    };
    let found = (0..500).filter(is_found).count();
    assert!(found >= 495, "{found}");
}

#[test]
fn a_tenth_that_two_files_share_is_nearly_always_found() {
    let is_found = |seed: &u64| {
        let reads = lane(*seed, 1, 19_000, (1, 1 << 24));
        let files = [0..10, 9..19].map(|own| some(&reads, |read| own.contains(&(read.name % 19))));
        compare_reads(&files, true).is_err()
    };
    let found = (0..500).filter(is_found).count();
    assert!(found >= 495, "{found}");
}

#[test]
fn deep_amplicons_pass_although_their_least_hashes_agree_by_chance() {
    let files = [0, 1].map(|owner| {
        let reads = lane(owner, 1, 2000, (1, 1)).into_iter().map(|read| Read { owner, ..read });
        let mut file = file(&Vec::from_iter(reads));
        file.1.sample.by_owner[0].1[0].qualities = 7;
        file
    });
    assert_eq!(compare_reads(&files, true), Ok(()));
}

#[test]
fn touching_regions_pass_and_overlapping_ones_do_not() {
    for seed in 0..300 {
        let (reads, border) = (lane(seed, 1, 5000, (1, 20_000)), 1000 + 50 * seed as u32);
        let judge = |overlap: u32| {
            let before = some(&reads, |read| read.place.position < border + overlap);
            compare_reads(&[before, some(&reads, |read| read.place.position + 100 > border)], true)
        };
        assert!(judge(0).is_ok() && judge(2000).is_err(), "{seed}");
    }
}

#[test]
fn one_copy_is_found_among_very_many_lanes_that_have_much_content_in_common() {
    let lane = |seed| lane(seed, 1, 300, (1, 400));
    // A simulator has named each lane's reads after the lane.
    let named = |seed| lane(seed).into_iter().map(|read| Read { name: read.qualities, ..read });
    let mut files = Vec::from_iter((0..20_000).map(|seed| file(&Vec::from_iter(named(seed)))));
    assert_eq!(compare_reads(&files, true), Ok(()));
    files.push(("copy", some(&lane(777), |read| read.name % 2 == 0).1));
    assert!(compare_reads(&files, true).unwrap_err().contains("any and copy"));
}

#[test]
fn lanes_whose_reads_are_numbered_alike_pass_at_any_depth() {
    for length in [1, 10, 100, 1000, 10_000, 100_000] {
        let files = Vec::from_iter((0..200).map(|seed| file(&lane(seed, 1, 2000, (1, length)))));
        assert_eq!(compare_reads(&files, true), Ok(()), "{length}");
    }
}

#[test]
fn a_cropped_copy_is_nearly_always_found_and_a_lane_of_shorter_reads_passes() {
    let crop = |reads: &[Read], left: u32| {
        let cut = |read: &Read| {
            let place = ReadPlace { position: read.place.position + left, ..read.place };
            Read { place, span: 70, qualities: FLAT, ..*read }
        };
        file(&Vec::from_iter(reads.iter().map(cut)))
    };
    let in_order = |mut reads: Vec<Read>| {
        reads.sort_by_key(|read| read.place);
        Vec::from_iter((0..).zip(reads).map(|(name, read)| Read { name, ..read }))
    };
    for length in [500, 5000, 1 << 20] {
        let (mut found, mut refused) = (0, 0);
        for seed in 0..200 {
            let [one, other] =
                [seed, seed + 200].map(|seed| in_order(lane(seed, 1, 2000, (1, length))));
            found += u32::from(compare_reads(&[file(&one), crop(&one, 20)], true).is_err());
            refused += u32::from(compare_reads(&[file(&one), crop(&other, 0)], true).is_err());
        }
        assert!(found >= 198 && refused == 0, "{length}: {found} {refused}");
    }
}

#[test]
#[ignore = "it only measures"]
fn time_of_100_000_files() {
    let file = |seed| {
        let reads = lane(seed, 1, 1000, (25, 1000)).into_iter();
        file(&Vec::from_iter(reads.map(|read| Read { owner: seed / 2, ..read })))
    };
    let files = Vec::from_iter((0..100_000).map(file));
    let start = std::time::Instant::now();
    assert_eq!(compare_reads(&files, true), Ok(()));
    let bytes = postcard::to_stdvec(&files[0].1).unwrap().len();
    println!("{:?} for files of {bytes} bytes each", start.elapsed());
}

#[test]
fn a_sample_is_the_same_after_it_has_been_packed() {
    for (owners, genome) in [(1, (1, 5)), (3, (40, 300)), (2100, (2, 1 << 31))] {
        for (reads, file_bytes) in [(0, 0), (1, 0), (10_000, 0), (10_000, u64::MAX >> 8)] {
            let sample = sample_of(&lane(reads, owners, reads, genome), file_bytes);
            assert_eq!(ReadSample::from(PackedSample::from(&sample)), sample);
        }
    }
}
