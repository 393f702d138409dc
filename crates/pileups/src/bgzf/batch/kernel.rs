//! Chooses among the forms in which a round is compiled.
//!
//! A processor's flags do not say whether its gathers are fast: microcode makes them several times
//! slower on some. So each process times a few rounds of each kernel, when it meets its first batch.

use super::codes::ENDED;
use super::copies::Room;
use super::lanes::{LANES, Lanes, Work};
use crate::simd::Simd;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

/// The kernels take turns so often, and the best turn of each counts.
const TURNS: usize = 12;

/// A round, compiled for instructions that this processor has.
#[derive(Clone, Copy)]
pub struct Kernel {
    /// [Runs](Lanes::run) at least so many of the first lanes, from the input to the room.
    pub run: fn(&mut Lanes, usize, &[u8], &mut Room) -> Work,
    /// About what a step costs, for the first half of the lanes and for all.
    pub step_cycles: [usize; 2],
}

impl Kernel {
    /// Those that `simd` allows. There is none for the portable width.
    pub fn all(simd: Simd) -> Vec<Kernel> {
        match simd {
            #[cfg(target_arch = "x86_64")]
            simd if simd != Simd::PORTABLE => super::x86::kernels(simd),
            _ => Vec::new(),
        }
    }

    /// The fastest of those that this process may use. Nothing is written to `room`.
    pub fn fastest(room: &mut Room) -> Option<Kernel> {
        static FASTEST: OnceLock<Option<Kernel>> = OnceLock::new();
        *FASTEST.get_or_init(|| {
            let kernels = Kernel::all(Simd::chosen()).into_iter();
            let mut timed = Vec::from_iter(kernels.map(|kernel| (Duration::MAX, kernel)));
            // Lanes that wait run the same instructions as lanes that work, but for the copies.
            let mut lanes = Lanes::new();
            lanes.entries[0] = ENDED;
            for _ in 0..TURNS {
                for (best, kernel) in &mut timed {
                    let began = Instant::now();
                    (kernel.run)(&mut lanes, LANES, &[0; 8], room);
                    *best = began.elapsed().min(*best);
                }
            }
            timed.into_iter().min_by_key(|(best, _)| *best).map(|(_, kernel)| kernel)
        })
    }
}
