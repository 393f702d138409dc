//! What the anchors find, and what they must let pass. These reads have real bases, with variants and errors.

use super::super::overlap::overlap;
use super::*;

/// How the qualities of a run are made.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Qualities {
    Varied,
    /// Nine in ten are the highest of two.
    Binned,
    /// They follow from the place.
    Recalibrated,
    /// All reads have one course.
    OneCourse,
    Flat,
}

const QUALITIES: [Qualities; 5] = {
    use Qualities::*;
    [Varied, Binned, Recalibrated, OneCourse, Flat]
};

#[derive(Clone)]
struct Sequenced {
    position: u32,
    is_reverse: bool,
    codes: Vec<u8>,
    qualities: Vec<u8>,
    name: ReadName,
}

/// A run of one person, who has a variant at every 300th position, and half of them on both chromosomes.
#[derive(Clone, Copy, Debug)]
struct Run {
    seed: u64,
    reads: u64,
    /// They begin at so many places, which are so far apart.
    starts: u64,
    step: u64,
    /// One base in so many is misread.
    error_every: u64,
    qualities: Qualities,
}

const NEVER: u64 = u64::MAX;
const SHOTGUN: Run = Run {
    seed: 0,
    reads: 3000,
    starts: 20_000,
    step: 1,
    error_every: 500,
    qualities: Qualities::Varied,
};

impl Run {
    fn read(&self, number: u64) -> Sequenced {
        self.read_at(random(self.seed << 32 | number, 0) % self.starts * self.step, number)
    }

    fn read_at(&self, start: u64, number: u64) -> Sequenced {
        let own = self.seed << 32 | number;
        let of_base = |index: u64, purpose| random(random(own, 1) ^ index, purpose);
        let code = |index: u64| {
            let site = random(start + index, 2);
            let is_variant =
                site.is_multiple_of(600) || site % 600 == 1 && random(own, 3).is_multiple_of(2);
            let error = of_base(index, 4) % self.error_every == 0;
            let shift = u64::from(is_variant) + u64::from(error) * (1 + of_base(index, 5) % 3);
            1 << ((random(start + index, 6) % 4 + shift) % 4)
        };
        let quality = |index: u64| match self.qualities {
            Qualities::Varied => of_base(index, 7) % 40,
            Qualities::Binned => u64::from(of_base(index, 7) % 10 > 0),
            Qualities::Recalibrated => random(start + index, 8) % 40,
            Qualities::OneCourse => random(index, 9) % 40,
            Qualities::Flat => 0,
        } as u8;
        Sequenced {
            position: start as u32,
            is_reverse: random(own, 10).is_multiple_of(2),
            codes: (0..100).map(code).collect(),
            qualities: (0..100).map(quality).collect(),
            name: ReadName { hash: random(own, 11), is_unique: true },
        }
    }

    fn all(&self) -> Vec<Sequenced> {
        (0..self.reads).map(|number| self.read(number)).collect()
    }
}

type Disguise = fn(Sequenced) -> Sequenced;

/// Cuts five bases off one end, and up to 24 off the other.
fn trim(mut read: Sequenced) -> Sequenced {
    let kept = 5..100 - (random(read.name.hash, 0) % 25) as usize;
    read.codes = read.codes[kept.clone()].into();
    read.qualities = read.qualities[kept].into();
    Sequenced { position: read.position + 5, ..read }
}

/// Aligns it to the other strand of a distant repeat.
fn realign(mut read: Sequenced) -> Sequenced {
    read.codes = read.codes.iter().rev().map(|code| code.reverse_bits() >> 4).collect();
    read.qualities.reverse();
    Sequenced { position: 100_000_000 - read.position, is_reverse: !read.is_reverse, ..read }
}

fn rename(read: Sequenced) -> Sequenced {
    Sequenced { name: ReadName { hash: !read.name.hash, is_unique: false }, ..read }
}

fn flatten(read: Sequenced) -> Sequenced {
    Sequenced { qualities: vec![0; read.codes.len()], ..read }
}

/// What a mapper would draw from these reads, but for the sketch and the sums.
fn drawn(reads: &[Sequenced], owner: u64, file_bytes: u64) -> FileReads {
    let mut sampler = ReadSampler::new(file_bytes, 12);
    let mut anchors = AnchorSampler::new(file_bytes, 12, false);
    for read in reads {
        let pack = |pair: &[u8]| pair[0] << 4 | pair.get(1).unwrap_or(&15);
        let packed = Vec::from_iter(read.codes.chunks(2).map(pack));
        let seed = u64::from(read.position) << 1 | u64::from(read.is_reverse);
        let content = ReadContent {
            owner,
            place: ReadPlace { contig: 0, position: read.position },
            is_reverse: read.is_reverse,
            hash: xxhash_rust::xxh3::xxh3_64_with_seed(&read.codes, seed),
            bases: read.codes.len(),
        };
        sampler.count(&content);
        if sampler.wants(&content) {
            sampler.add(&content, content.bases as u32, Some(read.name), &read.qualities, None);
        }
        anchors.search(&packed, content.bases, read.is_reverse);
        anchors.count(&content);
        if anchors.wants_marks() {
            anchors.mark(&content, Some(read.name), &read.qualities);
        }
    }
    FileReads { sample: sampler.finish(), anchors: anchors.finish(), ..FileReads::default() }
}

fn disguised(reads: &[Sequenced], disguises: &[Disguise]) -> Vec<Sequenced> {
    let apply = |read: &Sequenced| disguises.iter().fold(read.clone(), |read, step| step(read));
    reads.iter().map(apply).collect()
}

fn are_refused(one: &FileReads, other: &FileReads) -> bool {
    compare_reads(&[("one", one.clone()), ("other", other.clone())], true).is_err()
}

#[test]
fn anchors_depend_neither_on_the_splits_nor_on_the_order_nor_on_the_places() {
    for (qualities, starts) in QUALITIES.into_iter().zip([1, 40, 5000, 1 << 24, 300]) {
        let reads = Run { qualities, starts, ..SHOTGUN }.all();
        for file_bytes in [0, SMALL_FILE_BYTES] {
            let whole = drawn(&reads, 0, file_bytes).anchors;
            assert!(postcard::to_stdvec(&whole).unwrap().len() < 4500);
            for split_reads in [97, 2999] {
                let mut joined = Anchors::default();
                for split in reads.chunks(split_reads).rev() {
                    joined.absorb(&drawn(split, 0, file_bytes).anchors);
                }
                assert_eq!(joined, whole);
            }
            let moved = drawn(&disguised(&reads, &[realign]), 0, file_bytes).anchors;
            assert!(moved.keys(usize::MAX).eq(whole.keys(usize::MAX)));
        }
    }
}

#[test]
fn splits_that_are_narrowed_by_earlier_ones_add_up_to_the_same_in_a_third_of_the_bytes() {
    let bytes = |reads: &FileReads| postcard::to_stdvec(reads).unwrap().len();
    for (qualities, starts) in QUALITIES.into_iter().zip([1 << 24, 40, 5000, 1, 300]) {
        let mut reads = Run { qualities, starts, reads: 20_000, ..SHOTGUN }.all();
        reads.sort_by_key(|read| read.position);
        let splits =
            Vec::from_iter(reads.chunks(1000).map(|split| sketched(split, drawn(split, 0, 0))));
        // Two workers have mapped all splits, in opposite orders. Each has every second one in use.
        let narrowed = |order: &mut dyn Iterator<Item = &FileReads>| {
            let mut so_far = FileReads::default();
            let narrow = |split: &FileReads| {
                let mut split = split.clone();
                so_far.absorb(&split);
                split.narrow_to(&so_far);
                split
            };
            Vec::from_iter(order.map(narrow))
        };
        let forward = narrowed(&mut splits.iter());
        let backward = narrowed(&mut splits.iter().rev());
        let mut joined = FileReads::default();
        forward
            .iter()
            .step_by(2)
            .chain(backward.iter().step_by(2))
            .for_each(|split| joined.absorb(split));
        assert_eq!(joined, sketched(&reads, drawn(&reads, 0, 0)), "{qualities:?}");
        let [before, after] = [&splits, &forward].map(|all| all.iter().map(bytes).sum::<usize>());
        assert!(starts < 1 << 24 || 3 * after < before, "{after} of {before} bytes");

        // Those that are narrowed only when all are mapped have each read once, and are added in one pass.
        let mut late = forward;
        late.iter_mut().for_each(|split| split.narrow_to(&joined));
        let mut at_once = FileReads::default();
        at_once.absorb_all(&late);
        assert_eq!(at_once, joined, "{qualities:?}");
        let told: usize = late.iter().map(bytes).sum();
        assert!(starts < 1 << 24 || told < 2 * bytes(&joined), "{told} bytes");
    }
}

/// The same, with the sketch of these reads.
fn sketched(reads: &[Sequenced], file: FileReads) -> FileReads {
    let mut sketcher = ReadSketcher::new(0, 12, None);
    for read in reads {
        let place = ReadPlace { contig: 0, position: read.position };
        let content =
            ReadContent { owner: 0, place, is_reverse: read.is_reverse, hash: 0, bases: 100 };
        if sketcher.wants(place, 100) {
            sketcher.add(&content, 100, Some(read.name), &read.qualities);
        }
    }
    FileReads { sketch: sketcher.finish(), ..file }
}

#[test]
fn the_quick_search_of_a_large_file_misses_no_anchor() {
    for length in (20..40).chain(75..220) {
        for start in 7..=length - 13 {
            let mut read = Run { error_every: NEVER, ..SHOTGUN }.read(0);
            read.codes = vec![1; length];
            read.codes[start..start + 6].copy_from_slice(&[2, 1, 4, 2, 8, 4]);
            read.qualities.clear();
            let anchors = drawn(&[read], 0, SMALL_FILE_BYTES).anchors;
            assert_eq!(anchors.keys(1).count(), 2, "at {start} of {length}");
        }
    }
}

#[test]
fn a_copy_is_found_in_every_mixture_of_disguises() {
    let layouts = [(1 << 24, 1), (300_000, 1), (20_000, 1), (2000, 1), (30, 211), (1, 1)];
    for (seed, (starts, step)) in (0..).zip(layouts) {
        for qualities in [Qualities::Varied, Qualities::Binned, Qualities::Flat] {
            let run = Run { seed, starts, step, qualities, ..SHOTGUN };
            let reads = run.all();
            let original = drawn(&reads, 0, 0);
            for mixture in 1..32 {
                let all: [Disguise; 4] = [trim, realign, rename, flatten];
                let chosen = (0..4).filter(|bit| mixture >> bit & 1 == 1).map(|bit| all[bit]);
                // The anchors are for copies in which no read has its content.
                if mixture % 4 > 0 {
                    let copy = disguised(&reads, &Vec::from_iter(chosen));
                    let copy = drawn(&copy, mixture >> 4, 0);
                    assert!(are_refused(&original, &copy), "{mixture:05b} of {run:?}");
                }
            }
        }
    }
}

#[test]
fn half_of_a_large_file_is_found_in_all_disguises_at_once() {
    for seed in 0..4 {
        // Its depth is 20.
        let reads = Run { seed, reads: 200_000, starts: 1_000_000, ..SHOTGUN }.all();
        let copy = disguised(&reads[..100_000], &[trim, realign, rename, flatten]);
        let files = [&reads, &copy].map(|reads| drawn(reads, 0, SMALL_FILE_BYTES));
        assert!(are_refused(&files[0], &files[1]), "{seed}");
    }
}

#[test]
fn the_anchors_refuse_no_two_lanes_at_any_depth_with_any_qualities() {
    let layouts = [(1, 1), (10, 1), (8, 211), (60, 307), (400, 1), (3000, 1), (50_000, 1)];
    let mut seed = 0;
    let mut pairs = 0;
    for ((starts, step), qualities) in
        layouts.into_iter().flat_map(|layout| QUALITIES.map(|kind| (layout, kind)))
    {
        let mut lanes = Vec::new();
        for error_every in [NEVER, 1000, 100] {
            for reads in [3, 10, 25, 40, 70, 150, 400, 1500] {
                seed += 1;
                let run = Run { seed, reads, starts, step, error_every, qualities };
                // Trimmed lanes have no contents in common, so only the anchors judge them.
                let steps: &[Disguise] = if seed % 3 == 0 { &[trim, rename] } else { &[] };
                lanes.push((run, drawn(&disguised(&run.all(), steps), 0, 0)));
            }
        }
        for (number, (run, one)) in lanes.iter().enumerate() {
            for (other_run, other) in &lanes[..number] {
                let is_refused_anyway = || {
                    let [one, other] = [one, other]
                        .map(|file| FileReads { anchors: Anchors::default(), ..file.clone() });
                    overlap([&one, &other])
                };
                assert!(!overlap([one, other]) || is_refused_anyway(), "{run:?} {other_run:?}");
                pairs += 1;
            }
        }
    }
    assert_eq!(pairs, 9660);
}

#[test]
fn reads_that_tile_a_genome_pass_beside_a_thin_lane() {
    let thin = Run {
        reads: 200,
        starts: 50_000,
        error_every: NEVER,
        qualities: Qualities::Flat,
        ..SHOTGUN
    };
    for step in [40, 60, 75, 100] {
        let tile = |number| Run { seed: 1, ..thin }.read_at(number * step, number);
        let tiles = Vec::from_iter((0..50_000 / step + 1).map(tile));
        let forward = |read: Sequenced| Sequenced { is_reverse: false, ..read };
        let files = [tiles, thin.all()].map(|reads| drawn(&disguised(&reads, &[forward]), 0, 0));
        assert!(!are_refused(&files[0], &files[1]), "{step}");
    }
}

/// Contigs of about this length without qualities, as an assembler makes them. With a `depth`, they are reads at random places.
fn contigs(seed: u64, length: u64, depth: Option<f64>) -> Vec<Sequenced> {
    const GENOME: u64 = 600_000;
    let (mut all, mut covered) = (Vec::new(), 0);
    while (covered as f64) < GENOME as f64 * depth.unwrap_or(1.0) {
        let own = seed << 32 | covered;
        let start = if depth.is_some() { random(own, 0) % GENOME } else { covered };
        let end = GENOME.min(start + length / 2 + random(own, 1) % length);
        all.push(Sequenced {
            position: start as u32,
            is_reverse: false,
            codes: (start..end).map(|position| 1 << (random(position, 6) % 4)).collect(),
            qualities: Vec::new(),
            name: ReadName { hash: random(own, 11), is_unique: false },
        });
        covered += end - start;
    }
    all
}

#[test]
fn assemblies_of_one_strain_pass_but_a_copy_of_long_reads_without_qualities_does_not() {
    for length in [1500, 4000, 12_000] {
        for seed in 0..4 {
            let [one, other] =
                [1, 2].map(|owner| drawn(&contigs(2 * seed + owner, length, None), owner, 0));
            assert!(!overlap([&one, &other]), "{length} {seed}");
        }
    }
    for depth in [0.2, 0.5, 1.0, 2.0] {
        let reads = contigs(1, 2000, Some(depth));
        let trim = |read: &Sequenced| Sequenced {
            codes: read.codes[..read.codes.len() * 9 / 10].into(),
            ..rename(read.clone())
        };
        let copy = Vec::from_iter(reads.iter().map(trim));
        assert!(overlap([&drawn(&reads, 1, 0), &drawn(&copy, 2, 0)]), "{depth}");
    }
}
