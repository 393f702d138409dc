//! Sizes at which work is divided, or done in another way. No answer may depend on one.
//!
//! Most lie beyond any input that a test can afford. So tests set [`Threshold::VARIABLE`] for all of a cluster's
//! processes, and a few reads then take the paths of a large cohort.

use std::sync::LazyLock;

/// One such size.
#[derive(Clone, Copy)]
pub struct Threshold<T> {
    usual: T,
    lowered: T,
}

impl Threshold<()> {
    /// If this is in a process's environment, all thresholds are lowered.
    // It gains nothing, and makes everything slow. Only tests set it. See journal/low-thresholds.md.
    pub const VARIABLE: &str = "SLUICE_TEST_LOW_THRESHOLDS";
}

static ARE_LOWERED: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os(Threshold::VARIABLE).is_some());

impl<T: Copy> Threshold<T> {
    /// Its usual value, and that for tests.
    pub const fn new(usual: T, lowered: T) -> Threshold<T> {
        Threshold { usual, lowered }
    }

    /// Its value in this process.
    #[inline]
    pub fn get(self) -> T {
        if *ARE_LOWERED { self.lowered } else { self.usual }
    }
}
