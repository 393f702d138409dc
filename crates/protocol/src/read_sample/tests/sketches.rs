//! What the sketches add to the samples, and what they must let pass.

use super::*;

/// What a file has besides its reads' places.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Style {
    SequencersNames,
    Numbered,
    /// Numbered reads with two levels of quality, and only a few hundred courses of them.
    Pooled,
}

const STYLES: [Style; 3] = [Style::SequencersNames, Style::Numbered, Style::Pooled];

fn sketch_of(reads: &[Read], style: Style, mut sketcher: ReadSketcher) -> ReadSketch {
    for &Read { owner, place, name, qualities, span } in reads {
        if !sketcher.wants(place, span) {
            continue;
        }
        let hash = random(u64::from(place.contig) << 32 | u64::from(place.position), span as u8);
        let content = ReadContent { owner, place, is_reverse: false, hash, bases: 100 };
        let (name, course, levels) = match style {
            Style::SequencersNames => (qualities, qualities, 40),
            Style::Numbered => (name, qualities, 40),
            Style::Pooled => (name, random(qualities, 7) % 300, 2),
        };
        let quality = |index| (random(course, 10 + index as u8) % levels) as u8;
        let name = ReadName { hash: random(name, 6), is_unique: style == Style::SequencersNames };
        sketcher.add(&content, span, Some(name), &Vec::from_iter((0..span).map(quality)));
    }
    sketcher.finish()
}

/// The sketcher of a BAM file of so many reads.
fn sketcher_for(reads: usize) -> ReadSketcher {
    ReadSketcher::new(reads as u64 * 75, 12, None)
}

fn sketched(reads: &[Read], style: Style) -> ReadSketch {
    sketch_of(reads, style, sketcher_for(reads.len()))
}

fn sketched_some(reads: &[Read], style: Style, is_kept: impl Fn(&Read) -> bool) -> ReadSketch {
    sketched(&Vec::from_iter(reads.iter().copied().filter(is_kept)), style)
}

fn are_refused(one: &ReadSketch, other: &ReadSketch) -> bool {
    suspects::share_reads([one, other])
}

#[test]
fn a_sketch_depends_neither_on_the_splits_nor_on_the_order() {
    for (style, genome) in STYLES.into_iter().zip([(40, 300), (2, 1 << 20), (1, 5)]) {
        let mut reads = lane(0, 1, 10_000, genome);
        for (file_bytes, costly_positions) in
            [(0, None), (1 << 20, None), (1 << 40, None), (SMALL_FILE_BYTES, Some(1 << 21))]
        {
            let sketcher = || ReadSketcher::new(file_bytes, 12, costly_positions);
            let whole = sketch_of(&reads, style, sketcher());
            assert!(postcard::to_stdvec(&whole).unwrap().len() < 10_000);
            for split_reads in [97, 1000, 9999] {
                let mut joined = ReadSketch::default();
                for split in reads.chunks(split_reads).rev() {
                    joined.absorb(&sketch_of(split, style, sketcher()));
                }
                assert_eq!(joined, whole);
                reads.sort_by_key(|read| read.place);
            }
        }
    }
}

#[test]
fn a_deep_file_takes_little_more_than_three_bytes_for_each_mark() {
    let sketch = sketched(&lane(0, 1, 60_000, (1, 200_000)), Style::SequencersNames);
    let reads = sketch.marks.unpack().len();
    assert!(reads > 1000, "{reads}");
    assert!(10 * postcard::to_stdvec(&sketch.marks).unwrap().len() < 32 * reads);
}

#[test]
fn a_hundredth_that_two_large_files_share_is_nearly_always_found() {
    // Each file has a depth of 10.
    let is_found = |seed: &u64| {
        let reads = lane(*seed, 1, 199_000, (4, 250_000));
        let style = STYLES[*seed as usize % 2];
        let [one, other] = [0..100, 99..199]
            .map(|own| sketched_some(&reads, style, |read| own.contains(&(read.name % 199))));
        are_refused(&one, &other)
    };
    let found = (0..100).filter(is_found).count();
    assert!(found >= 97, "{found}");
}

#[test]
fn a_twentieth_of_a_large_file_is_found_though_it_is_trimmed_and_renamed() {
    let is_found = |seed: &u64| {
        let reads = lane(*seed, 1, 100_000, (1, 1_000_000));
        let stretch = 50_000 * (*seed as u32 % 20)..50_000 * (*seed as u32 % 20 + 1);
        let part = reads.iter().filter(|read| stretch.contains(&read.place.position));
        let copy = Vec::from_iter(part.map(|read| Read { name: !read.name, span: 75, ..*read }));
        are_refused(&sketched(&reads, Style::Numbered), &sketched(&copy, Style::Numbered))
    };
    assert_eq!((0..100).filter(is_found).count(), 100);
}

#[test]
fn lanes_pass_at_any_depth_and_size() {
    for style in STYLES {
        for length in [1, 10, 300, 10_000, 1_000_000] {
            let sketch = |seed: u64| {
                let reads = [3, 40, 500, 6000][seed as usize % 4];
                sketched(&lane(seed, 1, reads, (1, length)), style)
            };
            let lanes = Vec::from_iter((0..24).map(sketch));
            for (number, one) in lanes.iter().enumerate() {
                for (other_number, other) in lanes[..number].iter().enumerate() {
                    assert!(!are_refused(one, other), "{style:?} {length} {number} {other_number}");
                }
            }
        }
    }
}

#[test]
fn pieces_of_any_size_pass_though_they_share_the_reads_on_their_borders() {
    let reads = lane(0, 1, 60_000, (1, 200_000));
    for seed in 0..150 {
        // The second file has every so manyth region.
        let region = 2000 + random(seed, 0) as u32 % 20_000;
        let period = region * [2, 5, 200][seed as usize % 3];
        let is_seconds = |position: u32| (position + period - 7 * seed as u32) % period < region;
        let [first, second] = [false, true].map(|wanted| {
            sketched_some(&reads, STYLES[seed as usize % 2], |read| {
                [0, 99].iter().any(|step| is_seconds(read.place.position + step) == wanted)
            })
        });
        assert!(!are_refused(&first, &second), "{seed}");
    }
}

#[test]
fn lanes_that_are_numbered_in_the_order_of_their_places_pass_with_a_deep_spot() {
    let numbered_lane = |seed| {
        let mut reads = lane(seed, 1, 350, (1, 9000));
        for read in &mut reads[..50] {
            read.place.position = 2000 + read.place.position % 20;
        }
        reads.sort_by_key(|read| read.place);
        let reads = Vec::from_iter((0..).zip(reads).map(|(name, read)| Read { name, ..read }));
        let (name, file) = file(&reads);
        (name, FileReads { sketch: sketched(&reads, Style::Numbered), ..file })
    };
    for cohort in 0..20 {
        let files = Vec::from_iter((0..50).map(|number| numbered_lane(50 * cohort + number)));
        assert_eq!(compare_reads(&files, true), Ok(()), "{cohort}");
    }
}
