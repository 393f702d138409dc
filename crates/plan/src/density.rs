//! Partition bounds for a job that can divide a group among reducers, and can estimate where its
//! output will be dense.
//!
//! A reducer's port carries its input during the maps and its output after them, and the job ends
//! when the busiest port is done. So the keys are first divided into one *range* for each reducer,
//! of equal input even if that takes a bound inside a group. A range that would make too much
//! output is then shared among further reducers. Last, each range is divided into partitions:
//! between groups if it can be, since dividing a group costs time and bytes.

use crate::Layout;
use crate::partition_bounds::{Weighted, even_bounds, sum_by_key};
use std::collections::BTreeMap;

/// Enough to find the dense ranges among hundreds.
const MAX_ROWS: usize = 1 << 18;

/// The distinct rows of output that the mappers expect.
///
/// Each row has a hash, the same at every mapper, and a mapper reports all its rows whose hashes
/// are at most its sampling threshold. The probability that a row is sampled is thus given by the
/// highest threshold among the mappers that expect it. The row is weighted by the inverse of that
/// probability, however often it is reported.
#[derive(Debug, Default)]
pub struct Density {
    /// For each row, by its place among the keys and its hash: its highest threshold, and whether
    /// several mappers reported it.
    thresholds: BTreeMap<(Vec<u8>, u32), (u32, bool)>,
}

impl Density {
    /// Takes in one mapper's rows.
    pub fn add(&mut self, rows: Vec<(Vec<u8>, u32)>, threshold: u32) {
        if self.thresholds.len() < MAX_ROWS {
            for row in rows {
                let again = |it: &mut (u32, bool)| *it = (threshold.max(it.0), true);
                self.thresholds.entry(row).and_modify(again).or_insert((threshold, false));
            }
        }
    }

    /// The partition bounds for `layout` with up to `spare` more reducers, and the number of
    /// reducers that they are for. Each reducer is to take an equal number of neighbouring
    /// partitions. `groups` ascend, each with its bytes of input.
    pub fn choose_bounds(
        &self,
        groups: &[(Vec<u8>, f64)],
        layout: Layout,
        spare: u32,
    ) -> (Vec<Vec<u8>>, u32) {
        let groups = Vec::from_iter(groups.iter().map(|(group, bytes)| (&group[..], *bytes)));
        let owned = |bounds: Vec<&[u8]>| Vec::from_iter(bounds.into_iter().map(Vec::from));
        if self.thresholds.is_empty() {
            return (owned(even_bounds(&groups, layout.partitions as usize)), layout.reducers);
        }
        let rows = self.rows();
        let ranges = even_bounds(&spread_over_places(&groups, &rows), layout.reducers as usize);
        let ranges = split_dense_ranges(ranges, &rows, spare as usize);

        let each = groups.len().min(layout.partitions as usize) as f64 / f64::from(layout.reducers);
        let each = (each.round() as usize).max(1);
        let mut bounds = ranges.clone();
        for (index, (groups, rows)) in
            divide(&groups, &ranges).zip(divide(&rows, &ranges)).enumerate()
        {
            // The end of a group that began in an earlier range can be a partition too.
            let start = index.checked_sub(1).map(|before| ranges[before]);
            let remnant =
                start.filter(|start| groups.first().is_some_and(|first| first.0 != *start));
            let groups = remnant
                .map(|start| (start, groups[0].1 / 2.0))
                .into_iter()
                .chain(groups.iter().copied());
            let (between, inside) =
                (even_bounds(&Vec::from_iter(groups), each), even_bounds(rows, each));
            bounds.extend(if between.len() >= inside.len() { between } else { inside });
        }
        bounds.sort_unstable();
        (owned(bounds), ranges.len() as u32 + 1)
    }

    /// The bounds for waves that have these shares of the work, and equally many partitions of equal
    /// work. `row_share` of all work goes with the rows of output, and the rest with the bytes of the
    /// `groups`. Also returns the part of those bytes that lies before each partition.
    pub fn bounds_by_work(
        &self,
        groups: &[(Vec<u8>, f64)],
        partitions: u32,
        row_share: f64,
        wave_shares: &[f64],
    ) -> (Vec<Vec<u8>>, Vec<f32>) {
        let groups = Vec::from_iter(groups.iter().map(|(group, bytes)| (&group[..], *bytes)));
        let rows = self.rows();
        let bytes = spread_over_places(&groups, &rows);
        let total = |keys: &[Weighted<'_>]| keys.iter().map(|key| key.1).sum::<f64>();
        let mut work = Vec::new();
        for (keys, share) in [(&bytes, 1.0 - row_share), (&rows, row_share)] {
            let scale = share / total(keys).max(f64::MIN_POSITIVE);
            work.extend(keys.iter().map(|(key, weight)| (*key, weight * scale)));
        }
        work.sort_by_key(|(key, _)| *key);
        let work = equalize_waves(sum_by_key(work), wave_shares);
        let bounds = even_bounds(&work, partitions as usize);

        let (all, mut before) = (total(&bytes).max(f64::MIN_POSITIVE), 0.0);
        let start = |keys| {
            let start = before / all;
            before += total(keys);
            start as f32
        };
        let starts = divide(&bytes, &bounds).map(start).collect();
        (bounds.into_iter().map(Vec::from).collect(), starts)
    }

    /// How many distinct rows to expect from `growth` times the input that was sampled.
    ///
    /// By the Good-Turing estimate, the chance that a further row is new is the share of rows that
    /// were seen once. If that share stayed the same, the count would grow as a power of the input.
    /// If the number of such rows stayed the same, it would grow with the logarithm. Real rows lie
    /// between the two, and this takes their geometric mean.
    pub fn extrapolate(&self, growth: f64) -> f64 {
        let (mut all, mut seen_once) = (0.0, 0.0);
        for &(threshold, is_repeated) in self.thresholds.values() {
            all += weigh(threshold);
            seen_once += if is_repeated { 0.0 } else { weigh(threshold) };
        }
        let share = seen_once / all.max(1.0);
        all * (growth.powf(share) * (1.0 + share * growth.ln())).sqrt()
    }

    /// The places, and how many rows each stands for.
    fn rows(&self) -> Vec<Weighted<'_>> {
        sum_by_key(
            self.thresholds
                .iter()
                .map(|((place, _), (threshold, _))| (&place[..], weigh(*threshold)))
                .collect(),
        )
    }
}

/// Scales the weights of the ascending keys so that waves with these shares of them weigh the same.
fn equalize_waves<'k>(mut keys: Vec<Weighted<'k>>, wave_shares: &[f64]) -> Vec<Weighted<'k>> {
    let all: f64 = keys.iter().map(|key| key.1).sum();
    let (mut wave, mut left) = (0, wave_shares[0] * all);
    for (_, weight) in &mut keys {
        left -= *weight;
        *weight /= wave_shares[wave];
        while left < 0.0 && wave + 1 < wave_shares.len() {
            wave += 1;
            left += wave_shares[wave] * all;
        }
    }
    keys
}

/// Shares each group's weight between its start and the places inside it.
fn spread_over_places<'k>(groups: &[Weighted<'k>], rows: &[Weighted<'k>]) -> Vec<Weighted<'k>> {
    let starts = Vec::from_iter(groups.iter().map(|group| group.0));
    let mut spread = Vec::new();
    for (&(group, bytes), rows) in groups.iter().zip(divide(rows, &starts).skip(1)) {
        let inside = rows
            .iter()
            .map(|row| row.0)
            .filter(|place| place.starts_with(group) && *place != group);
        let share = bytes / (1 + inside.clone().count()) as f64;
        spread.extend(std::iter::once(group).chain(inside).map(|key| (key, share)));
    }
    spread
}

/// `bounds`, and up to `spare` more inside the ranges that have far more rows than the mean. The
/// mean leaves out ranges without any, which the mappers may not have come to yet. Each piece costs
/// a transfer from every mapper that has its keys, so they aim at the mean and no lower.
fn split_dense_ranges<'k>(
    mut bounds: Vec<&'k [u8]>,
    rows: &[Weighted<'k>],
    spare: usize,
) -> Vec<&'k [u8]> {
    let total = |rows: &[Weighted<'_>]| rows.iter().map(|row| row.1).sum::<f64>();
    let ranges = Vec::from_iter(
        divide(rows, &bounds).filter(|rows| !rows.is_empty()).map(|rows| (rows, total(rows))),
    );
    let pieces = |total: f64, piece: f64| ((total / piece).round() as usize).max(1);
    let mut piece = total(rows) / ranges.len() as f64;
    while ranges.iter().map(|(_, total)| pieces(*total, piece) - 1).sum::<usize>() > spare {
        piece *= 1.1;
    }
    bounds.extend(
        ranges.into_iter().flat_map(|(rows, total)| even_bounds(rows, pieces(total, piece))),
    );
    bounds.sort_unstable();
    bounds
}

/// The keys before each bound, and those after the last.
fn divide<'a, 'k>(
    mut keys: &'a [Weighted<'k>],
    bounds: &[&[u8]],
) -> impl Iterator<Item = &'a [Weighted<'k>]> {
    bounds.iter().map(Some).chain([None]).map(move |bound| {
        let before;
        (before, keys) =
            keys.split_at(keys.partition_point(|key| bound.is_none_or(|bound| key.0 < *bound)));
        before
    })
}

/// How many rows a sampled one stands for.
fn weigh(threshold: u32) -> f64 {
    f64::from(u32::MAX) / (f64::from(threshold) + 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    /// Groups of one byte and equal input.
    fn groups(count: u8) -> Vec<(Vec<u8>, f64)> {
        (0..count).map(|group| (vec![group], 1.0)).collect()
    }

    fn rows(group: u8, places: impl Iterator<Item = u8>) -> Vec<(Vec<u8>, u32)> {
        places.map(|place| (vec![group, place], 0)).collect()
    }

    #[test]
    fn a_smaller_wave_has_as_many_partitions_as_a_larger_one() {
        let (_, starts) = Density::default().bounds_by_work(&groups(80), 4, 0.0, &[0.75, 0.25]);
        let mut errors = starts.iter().zip([0.0, 0.375, 0.75, 0.875]).map(|(a, b)| (a - b).abs());
        assert!(starts.len() == 4 && errors.all(|error| error < 0.02), "{starts:?}");
    }

    #[test]
    fn a_group_with_most_of_the_rows_gets_most_of_the_partitions() {
        let mut density = ordinary(10);
        density.add(rows(3, 1..=210), u32::MAX);
        let (bounds, starts) = density.bounds_by_work(&groups(10), 20, 0.9, &[1.0]);
        assert!(bounds.iter().filter(|bound| bound[0] == 3).count() >= 13, "{bounds:?}");
        assert!(starts.len() == bounds.len() + 1 && starts.is_sorted() && starts[10] < 0.4);
    }

    /// Seven rows in each group, which divide it into eighths.
    fn ordinary(groups: u8) -> Density {
        let mut density = Density::default();
        (0..groups).for_each(|group| density.add(rows(group, (32..=224).step_by(32)), u32::MAX));
        density
    }

    fn layout(reducers: u32, each: u32) -> Layout {
        Layout { reducers, partitions: reducers * each }
    }

    #[test]
    fn only_the_bounds_between_reducers_fall_inside_groups() {
        let (bounds, reducers) = ordinary(9).choose_bounds(&groups(9), layout(2, 4), 10);
        assert_eq!((bounds.len(), reducers), (7, 2));
        assert!(
            bounds[3] == [4, 128] && bounds.iter().filter(|bound| bound.len() > 1).count() == 1,
            "{bounds:?}"
        );
    }

    #[test]
    fn nearly_two_groups_a_reducer_are_two_partitions() {
        let (bounds, reducers) = ordinary(19).choose_bounds(&groups(19), layout(10, 2), 10);
        assert_eq!((bounds.len(), reducers), (19, 10));
    }

    #[test]
    fn fewer_groups_than_reducers_still_employ_them_all() {
        let (bounds, reducers) = ordinary(2).choose_bounds(&groups(2), layout(4, 4), 10);
        assert_eq!((bounds, reducers), (vec![vec![0, 128], vec![1], vec![1, 128]], 4));
    }

    #[test]
    fn a_dense_group_is_shared_among_as_many_more_reducers_as_can_be_spared() {
        let mut density = ordinary(80);
        density.add(rows(42, 0..=255), u32::MAX);
        let (bounds, reducers) = density.choose_bounds(&groups(80), layout(20, 4), 10);
        assert!(reducers == 26 && bounds.len() == 4 * 26 - 1, "{reducers}: {bounds:?}");
        let mut made = [0; 26];
        for (place, _) in density.thresholds.keys() {
            made[bounds.partition_point(|bound| bound <= place) / 4] += 1;
        }
        assert!(made.iter().all(|rows| *rows < 45), "the mean was 40, and the most 277: {made:?}");
        assert_eq!(density.choose_bounds(&groups(80), layout(20, 4), 2).1, 22);
    }

    #[test]
    fn a_row_counts_once_and_for_those_that_were_not_sampled() {
        let mut density = ordinary(10);
        (0..50).for_each(|_| density.add(rows(3, (32..=224).step_by(32)), u32::MAX / 20));
        assert_eq!(density.choose_bounds(&groups(10), layout(10, 1), 10).1, 10);
        density.add(rows(3, 1..3), u32::MAX / 20);
        assert!(density.choose_bounds(&groups(10), layout(10, 1), 10).1 > 10);
    }

    #[test]
    fn what_was_mapped_first_does_not_look_dense() {
        assert_eq!(ordinary(2).choose_bounds(&groups(40), layout(20, 2), 10).1, 20);
    }

    proptest! {
        #[test]
        fn whatever_mappers_say_bounds_are_distinct_and_within_the_limits(
            mappers in vec((vec((vec(0..6u8, 0..4), 0..3u32), 0..40), any::<u32>()), 0..8),
            groups in btree_map(vec(0..6u8, 0..3), 0.0..9.0, 0..20),
            (reducers, each, spare) in (1..12u32, 1..5u32, 0..5u32),
        ) {
            let mut density = Density::default();
            mappers
                .into_iter()
                .for_each(|(rows, threshold)| density.add(rows, threshold >> (threshold % 32)));
            let (bounds, all) =
                density.choose_bounds(&Vec::from_iter(groups), layout(reducers, each), spare);
            prop_assert!(bounds.is_sorted_by(|a, b| a < b));
            prop_assert!(all <= reducers + spare && bounds.len() < (all * each) as usize);
        }
    }
}
