//! Which summaries of an earlier version stay under those of a new one, and which old versions [keep theirs](KeptSums).
//!
//! A new summary has the windows that have changed, and those of every earlier one that does not stay. A summary
//! stays only while it is [`STACK_RATIO`] times as large as all above it. So a stack is shallow, it is not much larger
//! than one whole summary, and a night copies about as much as it changes. Whole genomes change every window, so
//! their nights leave nothing under them.

use std::collections::BTreeSet;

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

/// The sums of a series of versions may take this many times the latest's. With the next night's, that is three times.
const KEPT_RATIO: u64 = 2;
/// They may always take this much more than the latest's. Less is not worth a reader's wait.
pub const MIN_DROPPED_SUMS_BYTES: u64 = 1 << 20;

/// The layers of the versions of one series that keep their sums. A stack gives each of its layers with its size.
pub struct KeptSums<Id> {
    layers: BTreeSet<Id>,
    bytes: u64,
    most_bytes: u64,
}

impl<Id: Ord + Copy> KeptSums<Id> {
    /// Begins with the stack of the latest version.
    pub fn of(latest: &[(Id, u64)]) -> KeptSums<Id> {
        let mut kept = KeptSums { layers: BTreeSet::new(), bytes: 0, most_bytes: 0 };
        kept.add(latest);
        // The others may be hidden by it, so only the largest layer is sure to be no more than the whole sums.
        let whole = latest.iter().map(|(_, bytes)| *bytes).max().unwrap_or(0);
        let slightly_more = kept.bytes.saturating_add(MIN_DROPPED_SUMS_BYTES);
        KeptSums { most_bytes: whole.saturating_mul(KEPT_RATIO).max(slightly_more), ..kept }
    }

    /// The size of its layers, each counted once.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Takes in a version that cannot do without its sums.
    pub fn add(&mut self, stack: &[(Id, u64)]) {
        self.bytes = self.bytes_with(stack);
        self.layers.extend(stack.iter().map(|(id, _)| id));
    }

    /// Takes in the next older version, if there is room for what it does not share. After one that has none, there is no more.
    pub fn admit(&mut self, stack: &[(Id, u64)]) -> bool {
        let has_room = self.bytes_with(stack) <= self.most_bytes.max(self.bytes);
        match has_room {
            true => self.add(stack),
            false => self.most_bytes = 0,
        }
        has_room
    }

    fn bytes_with(&self, stack: &[(Id, u64)]) -> u64 {
        let own = stack.iter().filter(|(id, _)| !self.layers.contains(id));
        own.map(|(_, bytes)| *bytes).fold(self.bytes, u64::saturating_add)
    }
}

#[cfg(test)]
#[test]
fn a_year_of_genomes_keeps_three_times_the_latest_sums() {
    // The first version cannot do without its own.
    let first = (0, 7u64 << 30);
    let mut others = Vec::new();
    for night in 1..365u64 {
        let latest = (night, first.1 + (night << 25));
        let all = first.1 + latest.1 + others.iter().map(|(_, bytes)| bytes).sum::<u64>();
        assert!(all <= 3 * latest.1, "night {night}: {others:?}");
        let mut kept = KeptSums::of(&[latest]);
        kept.add(&[first]);
        others.retain(|older| kept.admit(&[*older]));
        others.insert(0, latest);
    }
}

#[cfg(test)]
#[test]
fn a_hidden_layer_under_the_latest_makes_no_room_for_older_versions() {
    let [oldest, older, latest] = [0, 1, 2].map(|id| (id, 1u64 << 30));
    let mut kept = KeptSums::of(&[latest, older]);
    assert!(kept.admit(&[older]) && !kept.admit(&[oldest]));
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
