//! Chooses among the forms in which the two phases are compiled.
//!
//! A processor's flags do not say whether its gathers are fast: microcode makes them several times
//! slower on some. So each process times a few rounds of each kernel, when it meets its first batch.

use super::lanes::{LANES, Lanes, ROUND_TOKENS};
use super::tokens::Room;
use crate::simd::Simd;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

/// The kernels take turns so often, and the best turn of each counts.
const TURNS: usize = 12;

/// Both phases, compiled for instructions that this processor has.
#[derive(Clone, Copy)]
pub struct Kernel {
    /// Runs a round in at least so many of the first lanes, from the input to the tokens.
    pub round: fn(&mut Lanes, usize, &[u8], &mut [u32]),
    pub expand: fn(&[u32], &mut Room) -> Option<usize>,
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

    pub fn fastest() -> Option<Kernel> {
        static FASTEST: LazyLock<Option<Kernel>> = LazyLock::new(|| {
            let kernels = Kernel::all(Simd::chosen()).into_iter();
            let mut timed = Vec::from_iter(kernels.map(|kernel| (Duration::MAX, kernel)));
            // Lanes that wait run the same instructions as lanes that work.
            let (mut lanes, mut tokens) = (Lanes::new(), [0; ROUND_TOKENS]);
            for _ in 0..TURNS {
                for (best, kernel) in &mut timed {
                    let began = Instant::now();
                    (kernel.round)(&mut lanes, LANES, &[0; 8], &mut tokens);
                    *best = began.elapsed().min(*best);
                }
            }
            timed.into_iter().min_by_key(|(best, _)| *best).map(|(_, kernel)| kernel)
        });
        *FASTEST
    }
}
