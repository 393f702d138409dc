//! Ranges that cover a file without overlap. This is what makes each record count exactly once.

use std::collections::BTreeMap;
use std::ops::Range;

/// Disjoint, non-empty ranges of `0..length`, each with a value.
#[derive(Clone, Debug)]
pub struct Tiling<T> {
    length: u64,
    covered: u64,
    tiles: BTreeMap<u64, (u64, T)>,
}

impl<T> Tiling<T> {
    /// A tiling of `0..length` with no tiles yet.
    pub fn new(length: u64) -> Self {
        Tiling { length, covered: 0, tiles: BTreeMap::new() }
    }

    /// Whether `range` could be inserted: it is not empty, lies inside and overlaps no tile.
    pub fn is_free(&self, range: &Range<u64>) -> bool {
        let clear = self
            .tiles
            .range(..range.end)
            .next_back()
            .is_none_or(|(_, (end, _))| *end <= range.start);
        !range.is_empty() && range.end <= self.length && clear
    }

    /// Inserts a tile.
    ///
    /// # Panics
    /// If the range is not free.
    pub fn insert(&mut self, range: Range<u64>, value: T) {
        assert!(self.is_free(&range), "{range:?} would be counted twice");
        self.covered += range.end - range.start;
        self.tiles.insert(range.start, (range.end, value));
    }

    /// Removes the tile that begins at `start`.
    pub fn remove(&mut self, start: u64) -> Option<T> {
        let (end, value) = self.tiles.remove(&start)?;
        self.covered -= end - start;
        Some(value)
    }

    /// The value of the tile that has exactly this range.
    pub fn get(&self, range: &Range<u64>) -> Option<&T> {
        self.tiles.get(&range.start).filter(|(end, _)| *end == range.end).map(|(_, value)| value)
    }

    /// Whether every byte is covered.
    pub fn is_complete(&self) -> bool {
        self.covered == self.length
    }

    /// How many bytes are not covered.
    pub fn uncovered(&self) -> u64 {
        self.length - self.covered
    }

    /// The tiles, in order.
    pub fn tiles(&self) -> impl Iterator<Item = (Range<u64>, &T)> {
        self.tiles.iter().map(|(start, (end, value))| (*start..*end, value))
    }

    /// What is uncovered in `within`, in order.
    pub fn gaps(&self, within: Range<u64>) -> Vec<Range<u64>> {
        let first =
            self.tiles.range(..=within.start).next_back().map_or(within.start, |(start, _)| *start);
        let (mut gaps, mut at) = (Vec::new(), within.start);
        for (&start, &(end, _)) in self.tiles.range(first..within.end) {
            if at < start {
                gaps.push(at..start);
            }
            at = at.max(end);
        }
        if at < within.end {
            gaps.push(at..within.end);
        }
        gaps
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn agrees_with_a_map_of_every_byte(
            steps in prop::collection::vec((0..45u64, 0..12u64, any::<bool>()), 0..60),
            from in 0..20u64, to in 20..=40u64,
        ) {
            let (mut tiling, mut owner) = (Tiling::new(40), [None; 40]);
            for (start, length, insert) in steps {
                let range = start..start + length;
                let free =
                    length > 0 && range.clone().all(|at| owner.get(at as usize) == Some(&None));
                prop_assert_eq!(tiling.is_free(&range), free);
                if !insert {
                    tiling.remove(start);
                    owner
                        .iter_mut()
                        .filter(|byte| **byte == Some(start))
                        .for_each(|byte| *byte = None);
                } else if free {
                    tiling.insert(range.clone(), ());
                    range.for_each(|at| owner[at as usize] = Some(start));
                }
            }
            let gaps: Vec<_> = tiling.gaps(from..to).into_iter().flatten().collect();
            prop_assert_eq!(
                gaps,
                (from..to).filter(|at| owner[*at as usize].is_none()).collect::<Vec<_>>()
            );
            prop_assert_eq!(tiling.is_complete(), owner.iter().all(Option::is_some));
        }
    }
}
