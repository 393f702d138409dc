//! Lets the fuzzer turn this thread's fast paths off, so that the general path can judge them.

use crate::Simd;
use std::cell::Cell;

thread_local! {
    /// Whether every read is counted by itself, and none in a run of plain reads.
    pub static FORBIDS_PLAIN: Cell<bool> = const { Cell::new(false) };
    /// Takes the place of [`Simd::chosen`].
    pub static SIMD: Cell<Option<Simd>> = const { Cell::new(None) };
}
