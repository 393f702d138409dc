//! Compares two files of one sample by their [sketches](super::sketch).
//!
//! It has one rule, whatever was done to a copy: two files have the same reads if they share more marks than chance
//! explains, and those are not just the reads that cross from one file's regions into the other's. What chance explains
//! is measured on the files themselves, by how often different reads have one mark.

use super::sketch::{MarkedRead, Marks, Priority, ReadSketch};

/// Trimming may take a read's probe, but then its next one is seldom further away.
const NEAR_POSITIONS: u64 = 256;
/// A trimmed copy keeps at least one in so many marks, and pieces by region share fewer.
const COPY_SHARE: usize = 3;
/// Reads in so many places are not all on borders.
const MIN_PLACES: usize = 3;
/// So many plain records must agree, unless they are a whole file's.
const MIN_PLAIN: usize = 16;

/// Whether two files that have a sample in common share reads.
pub fn share_reads(files: [&ReadSketch; 2]) -> bool {
    let [ours, theirs] = &files.map(|file| Side::new(&file.marks));
    let comparison = Comparison::new([ours, theirs]);
    comparison.is_whole_lane() || comparison.is_copy() || comparison.is_scattered()
}

/// The marks of one file.
struct Side {
    by_probe: Vec<MarkedRead>,
    by_mark: Vec<MarkedRead>,
    limit: Priority,
    is_complete: bool,
}

impl Side {
    fn new(marks: &Marks) -> Side {
        let by_probe = marks.unpack();
        let mut by_mark = by_probe.clone();
        by_mark.sort_unstable_by_key(|read| (read.mark, read.probe));
        Side { by_probe, by_mark, limit: marks.limit, is_complete: marks.is_complete() }
    }

    fn has(&self, read: &MarkedRead) -> bool {
        let first = (read.mark, read.probe.saturating_sub(NEAR_POSITIONS));
        let index = self.by_mark.partition_point(|own| (own.mark, own.probe) < first);
        self.by_mark.get(index).is_some_and(|own| are_alike(own, read))
    }

    /// Its reads that come before a limit, by mark.
    fn before(&self, limit: Priority) -> impl Iterator<Item = &MarkedRead> {
        self.by_mark.iter().filter(move |read| read.priority() < limit)
    }

    fn has_anywhere(&self, mark: u32) -> bool {
        self.by_mark.binary_search_by_key(&mark, |own| own.mark).is_ok()
    }

    /// Its reads whose probes are at most so far from this one.
    fn around(&self, probe: u64, distance: u64) -> &[MarkedRead] {
        let start = self.by_probe.partition_point(|own| own.probe < probe.saturating_sub(distance));
        let end = self.by_probe.partition_point(|own| own.probe <= probe.saturating_add(distance));
        &self.by_probe[start..end]
    }
}

fn are_alike(one: &MarkedRead, other: &MarkedRead) -> bool {
    one.mark == other.mark && one.probe.abs_diff(other.probe) <= NEAR_POSITIONS
}

fn pairs_among(reads: usize) -> f64 {
    (reads * reads.saturating_sub(1) / 2) as f64
}

/// The probability that two reads of one file have one mark. It errs on the high side.
fn repeat_rate(sides: [&Side; 2]) -> f64 {
    let mut repeats = 1.0;
    let mut pairs = 0.0;
    for side in sides {
        let alike = side.by_mark.chunk_by(|one, other| one.mark == other.mark);
        repeats += alike.map(|all| pairs_among(all.len())).sum::<f64>();
        pairs += pairs_among(side.by_mark.len());
    }
    repeats / f64::max(pairs, 1.0)
}

fn near_pairs([ours, theirs]: [&Side; 2]) -> usize {
    ours.by_probe.iter().map(|read| theirs.around(read.probe, NEAR_POSITIONS).len()).sum()
}

/// The probability that two files' reads have one mark though they lie apart. A simulator may give each file the
/// same series of qualities, so that neither repeats any.
fn stray_rate(sides @ [ours, theirs]: [&Side; 2]) -> f64 {
    let is_astray = |read: &&MarkedRead| theirs.has_anywhere(read.mark) && !theirs.has(read);
    let far_pairs = ours.by_probe.len() * theirs.by_probe.len() - near_pairs(sides);
    ours.by_probe.iter().filter(is_astray).count() as f64 / far_pairs.max(1) as f64
}

/// How many of the first file's marks the second has only on the other strand. That is chance, and shows it even in one amplicon.
fn flipped_reads([ours, theirs]: [&Side; 2]) -> usize {
    let is_flipped = |read: &&MarkedRead| {
        let flipped = read.on_other_strand();
        theirs.has(&flipped) && !theirs.has(read) && !ours.has(&flipped)
    };
    ours.by_probe.iter().filter(is_flipped).count()
}

/// How many of the first file's reads the second would have, if it had them as often as it repeats its own. A
/// top-up is too thin to repeat any itself.
fn expected_by_their_repeats([ours, theirs]: [&Side; 2]) -> f64 {
    let our_reads = ours.before(theirs.limit).count();
    let their_reads = Vec::from_iter(theirs.before(ours.limit).copied());
    let repeated = their_reads.chunk_by(are_alike).map(<[_]>::len).filter(|reads| *reads > 1);
    (repeated.sum::<usize>() * our_reads) as f64 / their_reads.len().max(1) as f64
}

/// How many of the first file's reads would be shared by chance, at the most that any estimate gives.
fn expected_by_chance(sides @ [ours, theirs]: [&Side; 2]) -> f64 {
    // Qualities may depend on the place, so that reads nearby repeat them more often than others.
    let near_repeats = |side: &Side| {
        side.by_mark.windows(2).filter(|pair| are_alike(&pair[0], &pair[1])).count() as f64
    };
    let by_rates = near_pairs(sides) as f64 * repeat_rate(sides).max(stray_rate(sides));
    let by_repeats = 2.0 * near_repeats(ours).min(near_repeats(theirs));
    by_rates.max(by_repeats).max(expected_by_their_repeats(sides)).max(flipped_reads(sides) as f64)
}

struct Comparison<'a> {
    sides: [&'a Side; 2],
    /// The first file's reads that the second has too, by probe, but for the plain ones.
    shared: Vec<MarkedRead>,
    /// How many those would be by chance.
    expected: f64,
}

impl<'a> Comparison<'a> {
    fn new(mut sides: [&'a Side; 2]) -> Comparison<'a> {
        // The thinner file comes first, since one of its reads may be like many of the other's.
        let limit = sides[0].limit.min(sides[1].limit);
        sides.sort_by_key(|side| (side.before(limit).count(), &side.by_probe));
        let [ours, theirs] = sides;
        let is_shared = |read: &&MarkedRead| !read.is_plain() && theirs.has(read);
        let shared = Vec::from_iter(ours.by_probe.iter().filter(is_shared).copied());
        Comparison { sides, shared, expected: expected_by_chance(sides) }
    }

    /// Whether so many are more than twice what is expected, and eight standard deviations more.
    fn exceeds_chance(&self, shared: usize) -> bool {
        shared as f64 > 2.0 + 8.0 * self.expected.sqrt() + 2.0 * self.expected
    }

    /// The reads of one file that the other's sketch would have if the other file had them.
    fn comparable(&self, reads: &'a [MarkedRead]) -> impl Iterator<Item = &'a MarkedRead> {
        let limit = self.sides[0].limit.min(self.sides[1].limit);
        reads.iter().filter(move |read| read.priority() < limit)
    }

    /// Whether much of one file is in the other.
    fn is_copy(&self) -> bool {
        let [all, comparable] = [
            self.sides.map(|side| side.by_probe.len()),
            self.sides.map(|side| self.comparable(&side.by_probe).count()),
        ]
        .map(|[ours, theirs]| ours.min(theirs));
        // A small piece may have only one probe that its large neighbour takes too, and that on their border.
        let places = self.shared.chunk_by(|one, next| next.probe - one.probe <= NEAR_POSITIONS);
        let reads = if places.count() >= MIN_PLACES { comparable } else { all };
        self.exceeds_chance(self.shared.len()) && COPY_SHARE * self.shared.len() >= reads
    }

    /// Whether they share reads at probes where each also has its own. Of pieces by region, the one that has a probe has all of its reads.
    fn is_scattered(&self) -> bool {
        let [ours, theirs] = self.sides;
        let has_own = |side: &'a Side, other: &Side, probe: u64| {
            self.comparable(side.around(probe, 0)).any(|read| !other.has(read))
        };
        let is_mixed = |stack: &&[MarkedRead]| {
            has_own(ours, theirs, stack[0].probe) && has_own(theirs, ours, stack[0].probe)
        };
        let stacks = self.shared.chunk_by(|one, other| one.probe == other.probe);
        self.exceeds_chance(stacks.filter(is_mixed).map(<[_]>::len).sum())
    }

    /// Whether all of one file is in the other. That tells even of a few reads, and of plain ones.
    fn is_whole_lane(&self) -> bool {
        let [ours, theirs] = self.sides;
        let is_within = |lane: &'a Side, merge: &Side| {
            let reads = Vec::from_iter(self.comparable(&lane.by_probe));
            let is_whole = lane.is_complete && reads.len() == lane.by_probe.len();
            let are_enough = match reads.iter().all(|read| read.is_plain()) {
                true => reads.len() >= MIN_PLAIN || is_whole && !reads.is_empty(),
                false => is_whole && reads.len() as f64 > 2.0 * self.expected,
            };
            are_enough && reads.iter().all(|read| merge.has(read))
        };
        is_within(ours, theirs) || is_within(theirs, ours)
    }
}
