//! A first guess at how fast this worker maps, good enough to size its first splits. It knows
//! nothing of the disk or the job; the leader replaces it as soon as a real split has been timed.

use std::hint::black_box;
use std::time::{Duration, Instant};

const ROUNDS: usize = 8;
const STEPS: u32 = 1 << 17;
/// A core that took 370 million steps a second counted variants in 90 to 130 MB of BAM a second.
const BYTES_PER_STEP: f64 = 0.3;

/// Input bytes a second. Takes a few milliseconds.
pub fn calibrate(cores: usize) -> f64 {
    let table: [u32; 1024] = std::array::from_fn(|at| (at as u32).wrapping_mul(0x9e37_79b1));
    let round = || {
        let began = Instant::now();
        // Each look-up needs the last, as in decoding a Huffman code.
        let table = black_box(&table);
        black_box(
            (0..STEPS).fold(1, |code: u32, step| table[code as usize % 1024] ^ (code >> 7) ^ step),
        );
        began.elapsed()
    };
    // The best round is the one that nothing interrupted.
    let best = (0..ROUNDS).map(|_| round()).min().unwrap_or_default().max(Duration::from_micros(1));
    f64::from(STEPS) * BYTES_PER_STEP / best.as_secs_f64() * cores as f64
}
