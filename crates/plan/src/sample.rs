//! Estimates how the bytes of the shuffle are distributed over the keys, from the first runs.
//!
//! A run of sorted input spans only a range of the keys. A key's *coverage* is the number of
//! sampled runs that span it. By chance some keys have a high coverage and some have none, which
//! biases the sampled bytes. So if the job has bound hints, a key's bytes are scaled from the
//! coverage that it has to the coverage that it should expect, and the hints stand in where there
//! is no sample. A key's bytes *per run that spans it* are not corrected, because that is where a
//! hot key shows.

/// The ratio of the coverage's variance to its mean that chance can explain. Runs placed at random
/// would give 1, but files tend to begin at similar keys. Any more is taken to be real: all of the
/// input may be of one contig.
const CHANCE_DISPERSION: f64 = 3.0;
const SHORT_GROUP_BYTES: usize = 128;
/// Each time that the sample has grown by so many keys, it takes half as many of each further run.
/// Choosing the bounds sorts them all, in one step of the leader.
const KEYS_PER_HALVING: usize = 1 << 15;

/// The keys sampled from the first runs.
#[derive(Debug, Default)]
pub struct Sample {
    points: Vec<Point>,
    size: usize,
    runs: usize,
}

#[derive(Debug, Default)]
struct Point {
    group: Vec<u8>,
    bytes: f64,
    /// The runs that begin here, less those that end.
    opens: f64,
    bound_hints: f64,
}

impl Sample {
    /// Takes in the groups that lie at equal steps through a run of so many bytes, and its first
    /// and last.
    pub fn add(&mut self, groups: Vec<Vec<u8>>, ends: Option<[Vec<u8>; 2]>, run_bytes: u64) {
        let halvings = (self.points.len() / KEYS_PER_HALVING) as u32;
        let step = 2usize.saturating_pow(halvings).min(groups.len().max(1));
        let groups = Vec::from_iter(groups.into_iter().skip(self.runs % step).step_by(step));
        self.runs += 1;
        let bytes = run_bytes as f64 / groups.len() as f64;
        let all = groups.iter().chain(ends.iter().flatten());
        self.size +=
            all.map(|group| 1 + group.len().saturating_sub(SHORT_GROUP_BYTES) / 16).sum::<usize>();
        self.points.extend(groups.into_iter().map(|group| Point {
            group,
            bytes,
            ..Point::default()
        }));
        let ends = ends.into_iter().flatten().zip([1.0, -1.0]);
        self.points.extend(ends.map(|(group, opens)| Point { group, opens, ..Point::default() }));
    }

    /// How many runs it has taken in.
    pub fn runs(&self) -> usize {
        self.runs
    }

    /// How many groups it has taken in. A long one counts as several, since it takes room in the plan.
    pub fn size(&self) -> usize {
        self.size
    }

    /// Distinct, ascending groups, and weights in proportion to the bytes that each stands for. The
    /// `bound_hints` are what the job expects to divide its records evenly.
    pub fn weigh(self, bound_hints: &[Vec<u8>]) -> Vec<(Vec<u8>, f64)> {
        let mut points = self.points;
        if bound_hints.is_empty() {
            points.retain(|point| point.bytes > 0.0);
        }
        points.extend(bound_hints.iter().map(|it| Point {
            group: it.clone(),
            bound_hints: 1.0,
            ..Point::default()
        }));
        points.sort_unstable_by(|a, b| a.group.cmp(&b.group));
        points.dedup_by(|again, first| {
            let same = again.group == first.group;
            if same {
                first.bytes += again.bytes;
                first.opens += again.opens;
                first.bound_hints += again.bound_hints;
            }
            same
        });
        let sampled: f64 = points.iter().map(|point| point.bytes).sum();
        if sampled == 0.0 {
            return points.into_iter().map(|point| (point.group, point.bound_hints)).collect();
        }

        // A run covers its two ends by half, so that the runs of one file add up to one.
        let coverages = Vec::from_iter(points.iter().scan(0.0, |open: &mut f64, point| {
            *open += point.opens;
            Some((*open - point.opens / 2.0).max(0.0))
        }));
        let sum = |of: &dyn Fn(f64) -> f64| -> f64 {
            points
                .iter()
                .zip(&coverages)
                .map(|(point, coverage)| point.bound_hints * of(*coverage))
                .sum()
        };
        let all_coverage = sum(&|coverage| coverage);
        if all_coverage == 0.0 {
            return points.into_iter().map(|point| (point.group, point.bytes)).collect();
        }
        let mean = all_coverage / bound_hints.len() as f64;
        let by_chance = (CHANCE_DISPERSION * all_coverage
            / sum(&|coverage| (coverage - mean).powi(2)))
        .min(1.0);
        // The bound hints count as one more run, of the usual bytes.
        let weigh = |(point, coverage): (&Point, &f64)| {
            let expected = coverage + by_chance * (mean - coverage);
            let missing =
                point.bound_hints * sampled / all_coverage * (expected - coverage).max(0.0);
            [point.bytes * (expected + 1.0), missing].map(|bytes| bytes / (coverage + 1.0))
        };
        let weights = Vec::from_iter(points.iter().zip(&coverages).map(weigh));
        // They may be wrong altogether, so they never outweigh what was seen.
        let [seen, missing] =
            [0, 1].map(|kind| weights.iter().map(|weight| weight[kind]).sum::<f64>());
        let trust = (seen / missing).min(1.0);
        points
            .into_iter()
            .zip(weights)
            .map(|(point, [seen, missing])| (point.group, seen + trust * missing))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;

    /// The share of the weight in each tenth of 200 groups, after runs that have 100 bytes for each
    /// group in them, and 1,000 for a `hot` one.
    fn tenths(runs: impl IntoIterator<Item = Range<u8>>, hot: Option<u8>) -> Vec<f64> {
        let mut sample = Sample::default();
        for run in runs {
            let copies = |group| vec![vec![group]; if Some(group) == hot { 10 } else { 1 }];
            let groups = Vec::from_iter(run.clone().flat_map(copies));
            let bytes = 100 * groups.len() as u64;
            sample.add(groups, Some([vec![run.start], vec![run.end - 1]]), bytes);
        }
        let groups = sample.weigh(&Vec::from_iter((0..200).map(|group| vec![group])));
        let all: f64 = groups.iter().map(|group| group.1).sum();
        groups
            .chunks(20)
            .map(|tenth| tenth.iter().map(|group| group.1).sum::<f64>() / all)
            .collect()
    }

    /// So many runs for each tenth.
    fn covering(counts: [usize; 10]) -> impl Iterator<Item = Range<u8>> {
        (0..).zip(counts).flat_map(|(tenth, count)| vec![20 * tenth..20 * tenth + 20; count])
    }

    #[test]
    fn coverage_that_is_uneven_by_chance_is_evened_out_but_a_hot_group_is_not() {
        let shares = tenths(covering([20, 26, 14, 22, 17, 20, 24, 16, 21, 20]), Some(110));
        assert!((0.135..0.142).contains(&shares[5]), "{shares:?}");
        assert!(
            shares.iter().all(|share| *share == shares[5] || (0.092..0.099).contains(share)),
            "{shares:?}"
        );
    }

    #[test]
    fn bound_hints_divide_what_one_sorted_file_has_not_come_to() {
        let shares = tenths(covering([0, 0, 0, 1, 0, 0, 0, 0, 0, 0]), None);
        assert!(shares.iter().all(|share| *share > 0.05) && shares[3] < 0.6, "{shares:?}");
    }

    #[test]
    fn input_that_all_lies_in_one_key_range_is_believed() {
        assert!(tenths(covering([0, 0, 0, 30, 0, 0, 0, 0, 0, 0]), None)[3] > 0.85);
        assert!(tenths(covering([0, 0, 0, 3, 0, 0, 0, 0, 0, 0]), None)[3] > 0.49);
        assert_eq!(tenths(vec![70..71; 30], None)[3], 1.0);
    }

    #[test]
    fn without_a_sample_the_bound_hints_decide() {
        assert_eq!(tenths([], None), [0.1; 10]);
    }
}
