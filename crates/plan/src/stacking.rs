//! Which summaries of an earlier version stay under those of a new one.
//!
//! A new summary has the windows that have changed, and those of every earlier one that does not stay. A summary
//! stays only while it is [`STACK_RATIO`] times as large as all above it. So a stack is shallow, it is not much larger
//! than one whole summary, and a night copies about as much as it changes. Whole genomes change every window, so
//! their nights leave nothing under them.

/// See the module.
pub const STACK_RATIO: u64 = 2;

/// How many of the lowest layers of a stack are worth keeping, by their sizes, the uppermost first, and that of what is new.
pub fn worth_keeping(sizes: &[u64], new_bytes: u64) -> usize {
    let is_worth = |place: &usize| {
        let above = sizes[..*place].iter().copied().fold(new_bytes, u64::saturating_add);
        // Even a night that changes nothing writes a little, so a summary that has no more than that never stays.
        let is_slight = *place == 0 && sizes.len() > 1 && sizes[0] <= sizes[sizes.len() - 1] / 64;
        sizes[*place] / STACK_RATIO > above && !is_slight
    };
    (0..sizes.len()).rev().take_while(is_worth).count()
}

#[cfg(test)]
#[test]
fn a_year_of_nights_has_shallow_stacks_and_copies_little() {
    const WHOLE: u64 = 1 << 30;
    for nightly in [0, 1 << 10, 1 << 20, 1 << 25, 1 << 28, WHOLE] {
        let (mut sizes, mut written) = (vec![WHOLE], 0);
        for _ in 0..365 {
            let copied = sizes.len() - worth_keeping(&sizes, nightly);
            let top = (sizes.drain(..copied).sum::<u64>() + nightly + 100).min(WHOLE);
            sizes.insert(0, top);
            written += top;
            assert!(sizes.len() <= 6, "{nightly}: {sizes:?}");
            assert!(sizes.iter().sum::<u64>() <= WHOLE + WHOLE / 2 + 100, "{nightly}: {sizes:?}");
        }
        assert!(written / 365 <= 6 * nightly + WHOLE / 64, "{nightly}: {written}");
    }
}
