//! How far through the keys the mapping has come, in a job whose input is ordered.
//!
//! A mapper may report a *watermark*: a key below which, it claims, the rest of its file has no
//! records. A file's *front* is the partition of the watermark at the end of its flushed prefix,
//! and the job's front is the lowest of these. The partitions before it are believed to have all of
//! their records.
//!
//! That is only a belief. A record that arrives behind the front changes its partition's digest,
//! which makes whatever was built on the partition stale. So a file that lies about its order costs
//! time, and nothing else.

use sluice_protocol::{JobPlan, KeyRange, Partition, PartitionBounds, Split};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The position of input that has to be mapped before any wave can close.
pub(in crate::job) const BEFORE_ALL_KEYS: f64 = f64::NEG_INFINITY;

pub(in crate::job) struct InputOrder {
    files: Vec<File>,
    /// Set once the plan is known, if it has waves.
    plan: Option<Arc<JobPlan>>,
    /// How many files have their front at each partition. The last entry counts the finished files.
    fronts: Vec<u32>,
}

#[derive(Default)]
struct File {
    bytes: u64,
    /// The mapped splits, by their starts.
    splits: BTreeMap<u64, MappedSplit>,
    /// The starts of those that have a watermark. In a job of narrow regions, few have.
    marked: BTreeSet<u64>,
    /// Some split of it gave no watermark, or a lower one than a split before it.
    is_unordered: bool,
    /// It holds nothing up, since it is [bad](super::bad_files).
    is_set_aside: bool,
    /// The end of its flushed prefix, if it has one.
    flushed_to: Option<u64>,
    front: Partition,
}

struct MappedSplit {
    end: u64,
    /// Empty if the split had nothing to say.
    watermark: Vec<u8>,
    /// The partition of that, once the bounds are known.
    partition: Partition,
    is_flushed: bool,
}

impl File {
    /// The last split before an offset that has a watermark.
    fn marked_before(&self, offset: u64) -> Option<&MappedSplit> {
        self.marked.range(..offset).next_back().map(|start| &self.splits[start])
    }

    /// The end of the flushed prefix, which is known to reach this far.
    fn find_flushed_to(&self, mut flushed_to: Option<u64>) -> Option<u64> {
        for (start, split) in self.splits.range(flushed_to.unwrap_or(0)..) {
            if *start != flushed_to.unwrap_or(0) || !split.is_flushed {
                break;
            }
            flushed_to = Some(split.end);
        }
        flushed_to
    }

    fn find_front(&self, bounds: &PartitionBounds) -> Partition {
        match self.flushed_to {
            _ if self.is_set_aside => bounds.partitions(),
            Some(end) if end == self.bytes => bounds.partitions(),
            Some(end) if !self.is_unordered => {
                self.marked_before(end).map_or(0, |split| split.partition)
            }
            _ => 0,
        }
    }
}

impl InputOrder {
    pub fn new(file_bytes: impl Iterator<Item = u64>) -> InputOrder {
        let files = file_bytes.map(|bytes| File { bytes, ..File::default() }).collect();
        InputOrder { files, plan: None, fronts: Vec::new() }
    }

    pub fn add_file(&mut self, bytes: u64) {
        self.files.push(File { bytes, ..File::default() });
        self.fronts.iter_mut().take(1).for_each(|files| *files += 1);
    }

    /// Begins to follow the front.
    pub fn track(&mut self, plan: Arc<JobPlan>) {
        self.fronts = vec![0; plan.bounds.partitions() as usize + 1];
        for file in &mut self.files {
            file.splits
                .values_mut()
                .for_each(|it| it.partition = plan.bounds.partition_of(&it.watermark));
            file.front = file.find_front(&plan.bounds);
            self.fronts[file.front as usize] += 1;
        }
        self.plan = Some(plan);
    }

    pub fn mapped(&mut self, split: &Split, watermark: Option<Vec<u8>>, is_flushed: bool) {
        let file = &mut self.files[split.file as usize];
        let earlier = file.marked_before(split.range.start);
        let goes_back =
            |key: &Vec<u8>| !key.is_empty() && earlier.is_some_and(|it| *key < it.watermark);
        file.is_unordered |= watermark.as_ref().is_none_or(goes_back);
        let watermark = watermark.unwrap_or_default();
        let partition = self.plan.as_ref().map_or(0, |it| it.bounds.partition_of(&watermark));
        match watermark.is_empty() {
            true => file.marked.remove(&split.range.start),
            false => file.marked.insert(split.range.start),
        };
        let mapped = MappedSplit { end: split.range.end, watermark, partition, is_flushed };
        file.splits.insert(split.range.start, mapped);
        self.update_front(split);
    }

    pub fn release(&mut self, split: &Split) {
        let file = &mut self.files[split.file as usize];
        file.splits.remove(&split.range.start);
        file.marked.remove(&split.range.start);
        self.update_front(split);
    }

    pub fn set_aside(&mut self, file: u32, is_set_aside: bool) {
        self.files[file as usize].is_set_aside = is_set_aside;
        self.update_front(&Split { file, range: 0..0 });
    }

    fn update_front(&mut self, changed: &Split) {
        let file = &mut self.files[changed.file as usize];
        let unchanged = file.flushed_to.filter(|end| (1..=changed.range.start).contains(end));
        file.flushed_to = file.find_flushed_to(unchanged);
        let Some(plan) = &self.plan else { return };
        self.fronts[file.front as usize] -= 1;
        file.front = file.find_front(&plan.bounds);
        self.fronts[file.front as usize] += 1;
    }

    /// That of a mapped split, unless its file is not ordered.
    pub fn watermark(&self, split: &Split) -> Option<Vec<u8>> {
        let file = Some(&self.files[split.file as usize]).filter(|file| !file.is_unordered)?;
        Some(file.splits.get(&split.range.start)?.watermark.clone())
    }

    pub fn may_be_ordered(&self, file: u32) -> bool {
        !self.files[file as usize].is_unordered
    }

    /// The watermarks at the two ends of some mapped input, unless one is unknown. A file's own ends need none.
    pub fn stretch(&self, Split { file, range }: &Split) -> Option<KeyRange> {
        let file = &self.files[*file as usize];
        let watermark_at = |offset| {
            if offset == 0 || offset == file.bytes {
                return Some(None);
            }
            let (_, before) = file.splits.range(..offset).next_back()?;
            let is_known =
                !file.is_unordered && before.end == offset && !before.watermark.is_empty();
            is_known.then(|| Some(before.watermark.clone()))
        };
        Some(KeyRange { start: watermark_at(range.start)?, end: watermark_at(range.end)? })
    }

    /// Each file, and the first partition that it may still add to.
    pub fn fronts(&self) -> impl Iterator<Item = (u32, Partition)> {
        (0..).zip(self.files.iter().map(|file| file.front))
    }

    /// The first partition that some file may still add to.
    pub fn front(&self) -> Partition {
        self.fronts.iter().position(|files| *files > 0).unwrap_or(0) as Partition
    }

    /// Where an unmapped piece of input is expected to begin, as the part of all input that has
    /// lower keys.
    ///
    /// That is known if the piece follows a mapped split. Otherwise the file is taken to span all
    /// keys evenly. An unordered file holds every partition up, so all of it is at
    /// [`BEFORE_ALL_KEYS`].
    pub fn position(&self, piece: &Split) -> f64 {
        let file = &self.files[piece.file as usize];
        let Some(plan) = &self.plan else { return 0.0 };
        if file.is_unordered {
            return BEFORE_ALL_KEYS;
        }
        let guess = piece.range.start as f64 / file.bytes.max(1) as f64;
        let Some(earlier) = file.marked_before(piece.range.start) else { return guess };
        // The middle of the partition is safe from rounding.
        let known = plan.start_of(earlier.partition).midpoint(plan.start_of(earlier.partition + 1));
        if earlier.end == piece.range.start { known } else { known.max(guess) }
    }

    /// Panics unless the fronts follow from the splits. Returns the number of those.
    pub fn check(&self) -> usize {
        if let Some(plan) = &self.plan {
            assert!(self.files.iter().all(|file| file.flushed_to == file.find_flushed_to(None)));
            let lowest = self.files.iter().map(|file| file.find_front(&plan.bounds)).min();
            assert_eq!(self.front(), lowest.unwrap_or(0));
        }
        self.files.iter().map(|file| file.splits.len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;

    /// Two files of 100 bytes, and four partitions that meet at the keys 1, 2 and 3.
    fn order() -> InputOrder {
        let mut order = InputOrder::new([100, 100].into_iter());
        let plan = JobPlan::simple(PartitionBounds(vec![vec![1], vec![2], vec![3]]), 1);
        order.track(Arc::new(JobPlan { starts: vec![0.0, 0.25, 0.5, 0.75], ..plan }));
        order
    }

    fn split(file: u32, range: Range<u64>) -> Split {
        Split { file, range }
    }

    #[test]
    fn the_front_is_that_of_the_file_whose_flushed_prefix_is_furthest_behind() {
        let mut order = order();
        order.mapped(&split(0, 0..100), Some(vec![3]), true);
        order.mapped(&split(1, 40..80), Some(vec![3]), true);
        order.mapped(&split(1, 0..40), Some(vec![1]), false);
        assert_eq!(order.front(), 0);
        order.mapped(&split(1, 0..40), Some(vec![1]), true);
        assert_eq!(order.front(), 3);
        order.release(&split(1, 40..80));
        assert_eq!((order.front(), order.check()), (1, 2));
    }

    #[test]
    fn a_file_that_goes_back_holds_the_front_until_all_of_it_is_flushed() {
        let mut order = order();
        order.mapped(&split(0, 0..100), None, true);
        order.mapped(&split(1, 0..40), Some(vec![2]), true);
        assert_eq!((order.front(), order.position(&split(1, 40..100))), (2, 0.625));
        order.mapped(&split(1, 40..80), Some(vec![1]), true);
        assert_eq!((order.front(), order.position(&split(1, 80..100))), (0, BEFORE_ALL_KEYS));
        order.mapped(&split(1, 80..100), Some(vec![3]), true);
        assert_eq!(order.front(), 4);
    }
}
