//! A value for each of some ranges of blob ids. Blobs that are made together have consecutive ids, so this stays small
//! however many there are.

use crate::BlobId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// Ranges of ids that do not overlap, each with a value. Neighbours with equal values are joined.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IdMap<T> {
    /// By the first id of each range: its end, and its value.
    ranges: BTreeMap<u64, (u64, T)>,
}

impl<T> Default for IdMap<T> {
    fn default() -> IdMap<T> {
        IdMap { ranges: BTreeMap::new() }
    }
}

/// These ids, as ascending ranges.
pub fn id_ranges(blobs: impl IntoIterator<Item = BlobId>) -> Vec<Range<u64>> {
    let mut ids = Vec::from_iter(blobs.into_iter().map(|blob| blob.0));
    ids.sort_unstable();
    let rows = ids.chunk_by(|id, next| next - id <= 1);
    rows.map(|row| row[0]..row[row.len() - 1].saturating_add(1)).collect()
}

impl<T: Clone + PartialEq> IdMap<T> {
    /// How many ranges it has.
    pub fn len(&self) -> usize {
        self.ranges.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// The range that has this id, and its value.
    pub fn find(&self, blob: BlobId) -> Option<(Range<u64>, &T)> {
        let (first, (end, value)) = self.ranges.range(..=blob.0).next_back()?;
        (blob.0 < *end).then_some((*first..*end, value))
    }

    /// The value for this id.
    pub fn get(&self, blob: BlobId) -> Option<&T> {
        self.find(blob).map(|(_, value)| value)
    }

    /// All ranges in ascending order, with their values.
    pub fn iter(&self) -> impl Iterator<Item = (Range<u64>, &T)> {
        self.ranges.iter().map(|(first, (end, value))| (*first..*end, value))
    }

    /// Gives all of these ids this value.
    pub fn set(&mut self, ids: Range<u64>, value: T) {
        self.update(ids, |_| Some(value.clone()));
    }

    /// Keeps only the ranges that pass a test.
    pub fn retain(&mut self, mut is_kept: impl FnMut(Range<u64>, &T) -> bool) {
        self.ranges.retain(|first, (end, value)| is_kept(*first..*end, value));
    }

    /// Replaces the value of each of these ids, or its lack of one, by what `change` makes of that.
    pub fn update(&mut self, ids: Range<u64>, mut change: impl FnMut(Option<T>) -> Option<T>) {
        if ids.is_empty() {
            return;
        }
        self.split_at(ids.start);
        self.split_at(ids.end);
        let old = Vec::from_iter(self.ranges.extract_if(ids.clone(), |_, _| true));
        let mut done = ids.start;
        for (first, (end, value)) in old {
            if done < first {
                self.put(done..first, change(None));
            }
            self.put(first..end, change(Some(value)));
            done = end;
        }
        if done < ids.end {
            self.put(done..ids.end, change(None));
        }
        self.join_at(ids.end);
    }

    fn put(&mut self, ids: Range<u64>, value: Option<T>) {
        if let Some(value) = value {
            self.ranges.insert(ids.start, (ids.end, value));
            self.join_at(ids.start);
        }
    }

    fn split_at(&mut self, id: u64) {
        if let Some((_, (end, value))) = self.ranges.range_mut(..id).next_back()
            && id < *end
        {
            let upper = (std::mem::replace(end, id), value.clone());
            self.ranges.insert(id, upper);
        }
    }

    fn join_at(&mut self, id: u64) {
        if let Some((end, value)) = self.ranges.get(&id)
            && let Some((first, (lower_end, lower))) = self.ranges.range(..id).next_back()
            && *lower_end == id
            && lower == value
        {
            let first = *first;
            let end = *end;
            self.ranges.remove(&id);
            self.ranges.entry(first).and_modify(|(lower_end, _)| *lower_end = end);
        }
    }
}

#[cfg(test)]
#[test]
fn any_three_updates_leave_what_an_array_would_have_in_the_fewest_ranges() {
    const IDS: u64 = 4;
    let ranges = (0..=IDS).flat_map(|start| (start..=IDS).map(move |end| start..end));
    let changes: [fn(Option<u8>) -> Option<u8>; 4] =
        [|_| None, |_| Some(0), |old| old.or(Some(1)), |old| old.map(|value| 1 - value)];
    let updates =
        Vec::from_iter(ranges.flat_map(|ids| changes.map(|change| (ids.clone(), change))));
    for choice in 0..updates.len().pow(3) {
        let mut map = IdMap::default();
        let mut array = [None; IDS as usize];
        for step in 0..3 {
            let (ids, change) = &updates[choice / updates.len().pow(step) % updates.len()];
            map.update(ids.clone(), change);
            ids.clone().for_each(|id| array[id as usize] = change(array[id as usize]));
        }
        assert!((0..IDS).all(|id| map.get(BlobId(id)).copied() == array[id as usize]));
        let rows = array.chunk_by(|value, next| value == next);
        assert_eq!(map.len(), rows.filter(|row| row[0].is_some()).count());
    }
}
