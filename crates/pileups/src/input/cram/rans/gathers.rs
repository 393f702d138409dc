//! Times the processor's gathers, since its flags do not say whether microcode has made them slow.

use crate::input::cram::vector::{Instructions, Vector};
use std::hint::black_box;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

/// Gathers and loads take turns so often, and the best turn of each counts. That takes about 20 µs.
const TURNS: usize = 12;
const WORDS: usize = 1024;

/// Whether a gather takes at most twice as long as loading its lanes one by one. If not, htscodecs is
/// faster at every stream that needs a table.
pub fn are_fast<I: Instructions>(cpu: I) -> bool {
    static ARE_FAST: OnceLock<bool> = OnceLock::new();
    *ARE_FAST.get_or_init(|| {
        let table: [u32; WORDS] = std::array::from_fn(|index| (index * 389 % WORDS) as u32);
        let (mut gathers, mut loads) = (Duration::MAX, Duration::MAX);
        for _ in 0..TURNS {
            let (table, began) = (black_box(&table), Instant::now());
            cpu.run(
                #[inline(always)]
                || {
                    for indexes in table.chunks_exact(I::LANES) {
                        black_box(cpu.load(indexes).gather(table));
                    }
                },
            );
            let between = Instant::now();
            table.iter().for_each(|index| _ = black_box(table[*index as usize % WORDS]));
            (gathers, loads) = (gathers.min(between - began), loads.min(between.elapsed()));
        }
        gathers <= 2 * loads
    })
}
