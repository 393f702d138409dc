//! Where a sample's read pairs fall, and what an aligner and a duplicate marker say of them.

use crate::genome::{Contig, WINDOW};
use rand::{Rng, rngs::SmallRng};
use rand_distr::{Normal, Poisson};

pub const READ_BASES: usize = 150;
const DUPLICATE_SHARE: f64 = 0.08;

/// The bits of a SAM flag.
pub mod flag {
    pub const PAIRED: u16 = 0x1;
    pub const PROPER: u16 = 0x2;
    pub const UNMAPPED: u16 = 0x4;
    pub const MATE_UNMAPPED: u16 = 0x8;
    pub const REVERSE: u16 = 0x10;
    pub const MATE_REVERSE: u16 = 0x20;
    pub const FIRST: u16 = 0x40;
    pub const SECOND: u16 = 0x80;
    pub const SECONDARY: u16 = 0x100;
    pub const FAILED: u16 = 0x200;
    pub const DUPLICATE: u16 = 0x400;
    pub const SUPPLEMENTARY: u16 = 0x800;
}

/// A read before it has bases.
#[derive(Clone, Copy, Default)]
pub struct Placement {
    pub position: u32,
    pub mate_position: u32,
    /// The fragment's length; negative in the rightmost read of a pair.
    pub fragment: i32,
    pub flags: u16,
    pub mapq: u8,
    /// Which of the sample's two chromosomes it came from.
    pub haplotype: u8,
    /// Random bits that mates share, from which their name and lane are made.
    pub cluster: u64,
}

/// The reads of one sample on one contig, ascending by position.
pub fn place(
    contig: &Contig,
    coverage: f64,
    read_bases: usize,
    rng: &mut SmallRng,
) -> Vec<Placement> {
    let lengths = Normal::<f64>::new(420.0, 90.0).expect("the deviation is finite");
    let pairs = coverage * (1.0 - DUPLICATE_SHARE) * WINDOW as f64 / (2 * read_bases) as f64;
    let mut reads = Vec::new();
    for (index, window) in contig.windows.iter().enumerate() {
        let count = rng.sample(Poisson::new(pairs * window.depth).expect("the mean is positive"));
        for _ in 0..count as usize {
            let start = index * WINDOW + rng.random_range(0..WINDOW);
            let length = (rng.sample(lengths) as usize).max(read_bases);
            if start + length > contig.bases.len() {
                continue;
            }
            let unsure = rng.random_bool(if window.repeat { 0.7 } else { 0.01 });
            let mapq = if unsure { rng.random_range(0..90u8).saturating_sub(35) } else { 60 };
            let mut pair = pair(start as u32, length as u32, read_bases, mapq, rng);
            loop {
                let cluster = rng.random();
                reads.extend(pair.map(|read| Placement { cluster, ..read }));
                if !rng.random_bool(DUPLICATE_SHARE) {
                    break;
                }
                pair.iter_mut().for_each(|read| read.flags |= flag::DUPLICATE);
            }
        }
    }
    reads.sort_by_key(|read| read.position);
    reads
}

fn pair(
    start: u32,
    length: u32,
    read_bases: usize,
    mapq: u8,
    rng: &mut SmallRng,
) -> [Placement; 2] {
    use flag::*;
    let (one, other) = if rng.random() { (FIRST, SECOND) } else { (SECOND, FIRST) };
    let both = Placement {
        position: start,
        mate_position: start,
        mapq,
        haplotype: rng.random_range(0..2),
        ..Placement::default()
    };
    let oddity = match rng.random_range(0..1000) {
        0..3 => {
            let mapped = Placement { flags: PAIRED | MATE_UNMAPPED | one, ..both };
            return [mapped, Placement { flags: PAIRED | UNMAPPED | other, mapq: 0, ..both }];
        }
        3..6 => SUPPLEMENTARY,
        6..8 => SECONDARY,
        8..10 => PROPER | FAILED,
        10..25 => 0,
        _ => PROPER,
    };
    let (flags, last, fragment) =
        (PAIRED | oddity, start + length - read_bases as u32, length as i32);
    [
        Placement { mate_position: last, fragment, flags: flags | MATE_REVERSE | one, ..both },
        Placement { position: last, fragment: -fragment, flags: flags | REVERSE | other, ..both },
    ]
}
