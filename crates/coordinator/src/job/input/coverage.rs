//! Which bytes of a job's input are claimed by a split, and whether the splits' records join up.
//!
//! No byte is ever claimed twice. A mapper that starts in the middle of a file may have to guess
//! where its first record begins, so a file is *verified* only when it is covered by mapped splits
//! and each begins where its neighbour ended.

use crate::tuning::MAX_SPLIT_BYTES;
use sluice_plan::Tiling;
use sluice_protocol::{MapOutputId, RecordBoundaries, Split};
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Default)]
pub(in crate::job) struct InputCoverage {
    files: Vec<File>,
    bytes: u64,
    unfound_bytes: Option<u64>,
    mapped_bytes: u64,
    /// Bytes that were mapped, and then had to be given up.
    remapped_bytes: u64,
    unverified_files: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::job) enum Claim {
    /// An attempt is at work on it, or it is held back because it kills workers.
    Open,
    /// With these boundaries, and so many [cuts](sluice_protocol::MapTask::cuts).
    Mapped(RecordBoundaries, u16),
    /// Its mapper failed, perhaps only because it guessed its start wrong.
    Uncertain,
}

/// A split of a map output that is being recomputed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::job) struct LostSplit {
    pub of: MapOutputId,
    pub boundaries: RecordBoundaries,
    pub cuts: u16,
}

struct File {
    bytes: u64,
    claims: Tiling<Claim>,
    open_claims: u32,
    is_verified: bool,
    /// Whether it is [bad](super::bad_files). It then passes for verified, and nothing of it is free.
    is_set_aside: bool,
    is_indivisible: bool,
    /// Where the first record at or after an offset begins. Kept only once a guess has been wrong.
    known_starts: BTreeMap<u64, u64>,
    /// The same, where it rests on the word of a split that has yet to be verified.
    likely_starts: BTreeMap<u64, u64>,
    /// The splits that are to be mapped again exactly as they were, with their ends, by their starts.
    lost: BTreeMap<u64, (u64, LostSplit)>,
    /// How often the split that starts at an offset has not joined up with its neighbour.
    failures: BTreeMap<u64, u32>,
    /// How often it was begun again.
    restarts: u32,
}

impl File {
    fn new(bytes: u64) -> File {
        File {
            bytes,
            claims: Tiling::new(bytes.max(1)),
            open_claims: 0,
            is_verified: false,
            is_set_aside: false,
            is_indivisible: false,
            known_starts: BTreeMap::new(),
            likely_starts: BTreeMap::new(),
            lost: BTreeMap::new(),
            failures: BTreeMap::new(),
            restarts: 0,
        }
    }
}

/// The start of a split that has ended.
struct Seam {
    range: Range<u64>,
    /// Where the split before it says that its first record begins.
    told: Option<u64>,
    /// Whether it began elsewhere, or failed.
    is_broken: bool,
}

impl Seam {
    fn start(&self) -> Option<(u64, u64)> {
        Some((self.range.start, self.told?))
    }
}

impl File {
    /// Whether to map a split again from where its neighbour ended, though that is not verified.
    ///
    /// A wrong guess may spoil both ends of a split, so the last of several broken seams is taken to
    /// be the fault of the split before it. And a likely start is given only once and never passed
    /// on, or a wrong one could run ahead of the mending to the end of the file.
    fn is_worth_mending(&self, seams: &[Seam], at: usize) -> bool {
        let (before, seam) = (&seams[at - 1], &seams[at]);
        let was_told = |it: &Seam| self.likely_starts.contains_key(&it.range.start);
        let is_last = before.is_broken && seams.get(at + 1).is_none_or(|it| !it.is_broken);
        seam.is_broken && seam.told.is_some() && !is_last && !was_told(before) && !was_told(seam)
    }
}

/// An empty file has one split too, so that its job can object. It counts as if it had one byte.
pub(super) fn non_empty(range: &Range<u64>) -> Range<u64> {
    range.start..range.end.max(1)
}

impl InputCoverage {
    pub fn new(file_bytes: impl Iterator<Item = u64>) -> InputCoverage {
        let mut input = InputCoverage::default();
        file_bytes.for_each(|bytes| input.add_file(bytes));
        input
    }

    pub fn add_file(&mut self, bytes: u64) {
        self.files.push(File::new(bytes));
        self.bytes = self.bytes.saturating_add(bytes);
        self.unverified_files += 1;
    }

    /// Notes about how many bytes are in files that have yet to be found, or that there are none.
    pub fn expect(&mut self, unfound_bytes: Option<u64>) {
        self.unfound_bytes = unfound_bytes;
    }

    /// Whether the list of files is whole.
    pub fn is_sealed(&self) -> bool {
        self.unfound_bytes.is_none()
    }

    /// The size of the input, which is a guess until it is sealed.
    pub fn bytes(&self) -> u64 {
        self.bytes.saturating_add(self.unfound_bytes.unwrap_or(0))
    }

    pub fn file_count(&self) -> usize {
        self.files.len()
    }

    /// How many files there will be, if the unfound ones are like the others.
    pub fn expected_file_count(&self) -> usize {
        let more = self.unfound_bytes.unwrap_or(0) as f64 / self.bytes.max(1) as f64;
        (self.files.len() as f64 * (1.0 + more)) as usize
    }

    pub fn mapped_bytes(&self) -> u64 {
        self.mapped_bytes
    }

    pub fn remapped_bytes(&self) -> u64 {
        self.remapped_bytes
    }

    /// Whether every file is found and mapped, by splits whose records join up.
    pub fn is_verified(&self) -> bool {
        self.is_sealed() && self.unverified_files == 0
    }

    /// Whether a split can be claimed. A part of a file that has to be mapped whole cannot.
    pub fn is_free(&self, split: &Split) -> bool {
        self.files.get(split.file as usize).is_some_and(|file| {
            !file.is_set_aside
                && file.claims.is_free(&non_empty(&split.range))
                && (!file.is_indivisible || split.range == (0..file.bytes))
        })
    }

    /// Whether every byte of a file is claimed.
    pub fn is_claimed(&self, file: u32) -> bool {
        self.is_set_aside(file) || self.files[file as usize].claims.is_complete()
    }

    /// Waits no longer for a file.
    pub fn set_aside(&mut self, file: u32) {
        let file = &mut self.files[file as usize];
        file.is_set_aside = true;
        self.unverified_files -= usize::from(!std::mem::replace(&mut file.is_verified, true));
        self.bytes = self.bytes.saturating_sub(file.claims.uncovered().min(file.bytes));
    }

    /// Waits again for a file that was set aside, and of which nothing is claimed.
    pub fn take_back(&mut self, file: u32) {
        let file = &mut self.files[file as usize];
        file.is_set_aside = false;
        self.unverified_files += usize::from(std::mem::take(&mut file.is_verified));
        self.bytes = self.bytes.saturating_add(file.bytes);
    }

    pub fn is_set_aside(&self, file: u32) -> bool {
        self.files[file as usize].is_set_aside
    }

    pub fn has_set_all_aside(&self) -> bool {
        self.files.iter().all(|file| file.is_set_aside)
    }

    pub fn unclaimed_bytes(&self, file: u32) -> u64 {
        if self.is_set_aside(file) { 0 } else { self.files[file as usize].claims.uncovered() }
    }

    /// Whether no byte of a file is claimed, or is to be mapped again exactly as it was.
    pub fn is_untouched(&self, file: u32) -> bool {
        let file = &self.files[file as usize];
        file.claims.tiles().next().is_none() && file.lost.is_empty()
    }

    /// Counts a restart of a file, and returns the splits that stand in the way.
    pub fn begin_again(&mut self, index: u32) -> Vec<Split> {
        let file = &mut self.files[index as usize];
        file.restarts += 1;
        let lost = file.lost.iter().map(|(start, (end, _))| *start..*end);
        let claimed = file.claims.tiles().map(|(range, _)| range.start..range.end.min(file.bytes));
        lost.chain(claimed).map(|range| Split { file: index, range }).collect()
    }

    pub fn restarts(&self, file: u32) -> u32 {
        self.files[file as usize].restarts
    }

    /// Forgets where a file's records begin, since that may be the word of a copy which is no longer read.
    pub fn forget_starts(&mut self, file: u32) {
        let file = &mut self.files[file as usize];
        file.known_starts.clear();
        file.likely_starts.clear();
    }

    /// The claim on exactly this split.
    pub fn claim_on(&self, split: &Split) -> Option<Claim> {
        self.files.get(split.file as usize)?.claims.get(&non_empty(&split.range)).copied()
    }

    /// The claimed splits that overlap this one.
    pub fn claims_within(&self, split: &Split) -> Vec<Split> {
        let (file, Range { start, end }) = (split.file, non_empty(&split.range));
        if self.is_free(split) {
            return Vec::new();
        }
        let claimed = self.files[file as usize].claims.tiles().map(|(range, _)| range);
        let overlapping = claimed.filter(|range| range.start < end && start < range.end);
        overlapping.map(|range| Split { file, range }).collect()
    }

    /// Claims a free split.
    pub fn claim(&mut self, split: &Split, claim: Claim) {
        let file = &mut self.files[split.file as usize];
        file.claims.insert(non_empty(&split.range), claim);
        match claim {
            Claim::Open => file.open_claims += 1,
            Claim::Mapped(..) => self.mapped_bytes += split.bytes(),
            Claim::Uncertain => {}
        }
    }

    /// Claims a split as mapped, in place of any claim on it.
    pub fn set_mapped(&mut self, split: &Split, boundaries: RecordBoundaries, cuts: u16) {
        self.remove_claim(split);
        self.claim(split, Claim::Mapped(boundaries, cuts));
    }

    /// Frees a split, so that it is mapped again, and says whether it was claimed.
    pub fn release(&mut self, split: &Split) -> bool {
        let claim = self.remove_claim(split);
        if let Some(Claim::Mapped(..)) = claim {
            self.remapped_bytes += split.bytes();
        }
        claim.is_some()
    }

    /// Notes that a split which was given up did not have to be mapped again after all.
    pub fn note_recovered(&mut self, split: &Split) {
        self.remapped_bytes = self.remapped_bytes.saturating_sub(split.bytes());
    }

    fn remove_claim(&mut self, split: &Split) -> Option<Claim> {
        let file = &mut self.files[split.file as usize];
        if !file.is_set_aside {
            self.unverified_files += usize::from(std::mem::take(&mut file.is_verified));
        }
        let claim = file.claims.remove(split.range.start)?;
        match claim {
            Claim::Open => file.open_claims -= 1,
            Claim::Mapped(..) => self.mapped_bytes -= split.bytes(),
            Claim::Uncertain => {}
        }
        Some(claim)
    }

    /// Once every split of a file has ended, returns those that are to be mapped again because they do
    /// not begin where their neighbours ended. All splits before the first of them are right, so its
    /// true start is now known. The others have a likely one.
    pub fn verify(&mut self, index: u32) -> Vec<Split> {
        let file = &mut self.files[index as usize];
        if file.is_verified || file.open_claims > 0 || !file.claims.is_complete() {
            return Vec::new();
        }
        let mut next = None;
        let seam = |(range, claim): (Range<u64>, &Claim)| {
            let found = if let Claim::Mapped(found, _) = claim { Some(found) } else { None };
            let told = std::mem::replace(&mut next, found.map(|found| found.next));
            let is_broken = found.is_none_or(|found| told.is_some_and(|it| it != found.first));
            Seam { range, told, is_broken }
        };
        let seams = Vec::from_iter(file.claims.tiles().map(seam));
        let Some(first) = seams.iter().position(|seam| seam.is_broken) else {
            file.is_verified = true;
            self.unverified_files -= 1;
            return Vec::new();
        };
        file.known_starts.extend(seams[..=first].iter().filter_map(Seam::start));
        let others = Vec::from_iter(
            (first + 1..seams.len()).filter(|at| file.is_worth_mending(&seams, *at)),
        );
        file.likely_starts.extend(others.iter().filter_map(|at| seams[*at].start()));
        let split = |at: usize| Split { file: index, range: seams[at].range.clone() };
        std::iter::once(first).chain(others).map(split).collect()
    }

    /// Where a split's first record probably begins, if that is not known for certain.
    pub fn likely_start(&self, split: &Split) -> Option<u64> {
        let likely = self.files[split.file as usize].likely_starts.get(&split.range.start);
        likely.copied().filter(|_| self.known_start(split).is_none())
    }

    /// Where a split's first record begins, if that is known for certain.
    pub fn known_start(&self, split: &Split) -> Option<u64> {
        self.files[split.file as usize].known_starts.get(&split.range.start).copied()
    }

    /// Whether a file has turned out to be one that cannot be split.
    pub fn is_indivisible(&self, file: u32) -> bool {
        self.files[file as usize].is_indivisible
    }

    /// Whether a split may be cut smaller. One with a given start is not, as that would need a new
    /// guess, and nor is one that is lost.
    pub fn is_divisible(&self, split: &Split) -> bool {
        !self.files[split.file as usize].is_indivisible
            && self.known_start(split).or(self.likely_start(split)).is_none()
            && self.lost(split).is_none()
    }

    /// Notes that a mapped split is to be mapped again as it is.
    pub fn mark_lost(&mut self, split: &Split, of: MapOutputId) {
        let Some(Claim::Mapped(boundaries, cuts)) = self.claim_on(split) else {
            panic!("{split:?} is in map output {of}, and is not mapped")
        };
        let lost = (split.range.end, LostSplit { of, boundaries, cuts });
        self.files[split.file as usize].lost.insert(split.range.start, lost);
    }

    pub fn unmark_lost(&mut self, split: &Split) {
        self.files[split.file as usize].lost.remove(&split.range.start);
    }

    /// What is known of exactly this split, if it is lost.
    pub fn lost(&self, split: &Split) -> Option<LostSplit> {
        let (end, lost) = self.files.get(split.file as usize)?.lost.get(&split.range.start)?;
        (*end == split.range.end).then_some(*lost)
    }

    /// The slices of the lost split that begins where this one does.
    pub fn lost_slices_from(&self, split: &Split) -> Option<impl Iterator<Item = Range<u64>>> {
        let (end, lost) = self.files.get(split.file as usize)?.lost.get(&split.range.start)?;
        Some(Split { file: split.file, range: split.range.start..*end }.slices(lost.cuts))
    }

    /// The map output of some lost split that overlaps this one, and is not the same.
    pub fn cuts_lost(&self, split: &Split) -> Option<MapOutputId> {
        let file = self.files.get(split.file as usize)?;
        let (_, (end, lost)) = file.lost.range(..split.range.end).next_back()?;
        (*end > split.range.start && self.lost(split).is_none()).then_some(lost.of)
    }

    /// Has the file mapped as one split from now on, and returns the splits that stand in the way.
    pub fn make_indivisible(&mut self, index: u32) -> Vec<Split> {
        let file = &mut self.files[index as usize];
        file.is_indivisible = true;
        file.claims.tiles().map(|(range, _)| Split { file: index, range }).collect()
    }

    /// Counts a failure of the split that starts here, and returns how many there have been.
    pub fn count_failure(&mut self, split: &Split) -> u32 {
        let file = &mut self.files[split.file as usize];
        let failures = file.failures.entry(split.range.start).or_default();
        *failures += 1;
        *failures
    }

    /// The files of which some bytes are free.
    pub fn unfinished_files(&self) -> impl Iterator<Item = u32> {
        (0..)
            .zip(&self.files)
            .filter(|(_, file)| !file.is_set_aside && !file.claims.is_complete())
            .map(|(index, _)| index)
    }

    /// What is free within a range of a file, in pieces of `max_bytes` at most. A file that cannot
    /// be divided is one piece, which belongs to the range that begins it.
    pub fn free_pieces(&self, index: u32, within: Range<u64>, max_bytes: u64) -> Vec<Split> {
        let file = &self.files[index as usize];
        if file.is_indivisible || file.bytes == 0 || file.is_set_aside {
            let whole = Split { file: index, range: 0..file.bytes };
            return Vec::from_iter((within.start == 0 && self.is_free(&whole)).then_some(whole));
        }
        let mut pieces = Vec::new();
        for Range { mut start, end } in file.claims.gaps(within) {
            while start < end {
                let cuts = [
                    file.known_starts.range(start + 1..).next().map(|(offset, _)| *offset),
                    file.likely_starts.range(start + 1..).next().map(|(offset, _)| *offset),
                    file.lost.range(start + 1..).next().map(|(offset, _)| *offset),
                    file.lost.get(&start).map(|(end, _)| *end),
                ];
                let bytes = cuts.into_iter().flatten().fold(end, u64::min) - start;
                // A piece whose start is given becomes one split, and a lost split stays as it was.
                let has_start = file.known_starts.contains_key(&start)
                    || file.likely_starts.contains_key(&start);
                let max_bytes = if has_start && !file.lost.contains_key(&start) {
                    max_bytes.min(MAX_SPLIT_BYTES)
                } else {
                    max_bytes
                };
                let length = bytes.div_ceil(bytes.div_ceil(max_bytes));
                pieces.push(Split { file: index, range: start..start + length });
                start += length;
            }
        }
        pieces
    }

    /// Panics unless the counts follow from the claims. Returns the numbers of open and of mapped
    /// claims.
    pub fn check(&self) -> (usize, usize) {
        let (mut open, mut mapped, mut mapped_bytes) = (0, 0, 0);
        for file in &self.files {
            let before = open;
            for (range, claim) in file.claims.tiles() {
                match claim {
                    Claim::Mapped(..) => {
                        mapped += 1;
                        mapped_bytes += range.end.min(file.bytes) - range.start;
                    }
                    _ if file.is_verified && !file.is_set_aside => {
                        panic!("a verified file has a split that is not mapped")
                    }
                    Claim::Open => open += 1,
                    Claim::Uncertain => {}
                }
            }
            assert_eq!(file.open_claims as usize, open - before);
            assert!(
                !file.is_verified || file.is_set_aside || file.claims.is_complete(),
                "a verified file has a gap"
            );
        }
        assert_eq!(self.mapped_bytes, mapped_bytes);
        assert_eq!(self.unverified_files, self.files.iter().filter(|it| !it.is_verified).count());
        (open, mapped)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split(range: Range<u64>) -> Split {
        Split { file: 0, range }
    }

    fn one_file(bytes: u64) -> InputCoverage {
        InputCoverage::new([bytes].into_iter())
    }

    #[test]
    fn a_file_is_verified_when_its_splits_join_up() {
        let mut input = one_file(100);
        input.set_mapped(&split(0..50), RecordBoundaries { first: 0, next: 53 }, 0);
        input.claim(&split(50..100), Claim::Open);
        assert_eq!((input.verify(0), input.is_verified()), (vec![], false));

        input.set_mapped(&split(50..100), RecordBoundaries { first: 53, next: 100 }, 0);
        assert_eq!((input.verify(0), input.is_verified()), (vec![], true));
        assert_eq!(input.check(), (0, 2));

        input.release(&split(0..50));
        assert!(!input.is_verified());
        assert_eq!((input.mapped_bytes(), input.remapped_bytes()), (50, 50));
        input.check();
    }

    #[test]
    fn a_wrong_guess_is_named_and_its_true_start_is_then_known() {
        let mut input = one_file(100);
        input.set_mapped(&split(0..50), RecordBoundaries { first: 0, next: 53 }, 0);
        input.set_mapped(&split(50..100), RecordBoundaries { first: 51, next: 100 }, 0);
        assert_eq!(input.verify(0), [split(50..100)]);
        assert_eq!(input.known_start(&split(50..100)), Some(53));
        assert!(!input.is_divisible(&split(50..100)));
    }

    /// Maps a file of ten splits until it is verified, and returns those that were mapped again in
    /// each round. A split that begins wrongly ends wrongly too if it `spoils`.
    fn mend(guesses_wrong: &[u64], spoils: bool) -> Vec<Vec<u64>> {
        let (mut input, mut rounds) = (one_file(100), Vec::new());
        let mut splits = Vec::from_iter((0..10).map(|index| split(10 * index..10 * index + 10)));
        while !splits.is_empty() {
            for split in &splits {
                let Range { start, end } = split.range;
                let guess = start + u64::from(guesses_wrong.contains(&(start / 10)));
                let first = input.known_start(split).or(input.likely_start(split)).unwrap_or(guess);
                let next = end + u64::from(spoils && first != start);
                input.set_mapped(split, RecordBoundaries { first, next }, 0);
            }
            splits = input.verify(0);
            splits.iter().for_each(|split| _ = input.release(split));
            let indexes = Vec::from_iter(splits.iter().map(|split| split.range.start / 10));
            rounds.extend((!indexes.is_empty()).then_some(indexes));
        }
        assert!(input.is_verified());
        rounds
    }

    #[test]
    fn wrong_guesses_are_mended_side_by_side() {
        assert_eq!(mend(&[1, 4, 6, 9], false), [[1, 4, 6, 9]]);
        assert_eq!(mend(&[1, 4, 7], true), [[1, 4, 7]]);
        assert_eq!(mend(&Vec::from_iter(1..10), false), [Vec::from_iter(1..9), vec![9]]);
    }

    #[test]
    fn only_a_wrong_guess_and_its_neighbour_are_mapped_again_and_twice_at_most() {
        for (wrong, spoils) in (0..512).flat_map(|bits| [(bits, false), (bits, true)]) {
            let wrong = Vec::from_iter((1..10).filter(|index| wrong >> (index - 1) & 1 == 1));
            let mended = mend(&wrong, spoils).concat();
            // A sound split between two spoiled ones looks like a wrong one, and may cost two maps.
            let between = if spoils { wrong.len().saturating_sub(1) } else { 0 };
            assert!(mended.len() <= wrong.len() + 2 * between, "{wrong:?}: {mended:?}");
            for index in 1..10 {
                let is_suspect = wrong.contains(&index) || wrong.contains(&(index - 1));
                let times = mended.iter().filter(|it| **it == index).count();
                assert!(times <= 2 * usize::from(is_suspect), "{wrong:?}: {mended:?}");
            }
        }
    }

    #[test]
    fn free_pieces_avoid_claims_and_an_indivisible_file_is_one_piece() {
        let mut input = one_file(100);
        input.claim(&split(20..40), Claim::Open);
        assert_eq!(input.free_pieces(0, 0..100, 40), [0..20, 40..70, 70..100].map(split));

        assert_eq!(input.make_indivisible(0), [split(20..40)]);
        assert_eq!(input.free_pieces(0, 0..50, 40), []);
        input.release(&split(20..40));
        assert_eq!(input.free_pieces(0, 0..50, 40), [split(0..100)]);
        assert!(!input.is_free(&split(20..40)), "a late report would block the whole file");
        assert_eq!(input.free_pieces(0, 50..100, 40), []);
    }

    #[test]
    #[should_panic = "counted twice"]
    fn no_byte_is_claimed_twice() {
        let mut input = one_file(100);
        input.claim(&split(0..50), Claim::Open);
        input.claim(&split(49..100), Claim::Open);
    }
}
