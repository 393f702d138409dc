//! Finds two files whose [samples](super) show that they have reads in common.
//!
//! Equal content proves nothing by itself: deep lanes, and different people, have much of it. Reads are
//! taken for the same if their qualities agree too, if only in their course, or their names within one owner, or if nearly all of one
//! file's contents are the other's. journal/same-reads-twice.md says why each rule is as it is.

use super::keys::pairs_to_compare;
use super::suspects::share_reads;
use super::{ABSENT, Anchors, Owned, ReadPlace, ReadSample, SampledRead, trimmed};
use crate::FileReads;
use crate::fingerprint::share_out;
use std::collections::HashSet;
use std::ops::Range;

/// So many contents must agree in their names alone, or in their qualities alone.
const MIN_AGREEING: usize = 3;
/// So many must agree if nothing else does.
const MIN_BY_CONTENT: usize = 16;
/// So many must agree, and none differ, if their names and their qualities are unrelated.
const MIN_FLAWLESS: usize = 64;
/// Files pass that share no more than one in so many of each one's reads, as the pieces do of a file that
/// was divided by many small regions.
const NEGLIGIBLE_SHARE: usize = 32;
/// So many reads on each side of some shared ones tell whether one file ends there and the other begins.
const NEIGHBOURS: usize = 4;
/// Reads that begin at one position are an amplicon if they are so many, and one in so many of a file's sample.
const AMPLICON_READS: u64 = 16;
/// Or if they have so many contents, and the same share of its contents. One frequent content elsewhere may outweigh their reads.
const AMPLICON_CONTENTS: u64 = 8;
/// Reads that begin within so many positions of each other, but not at the same, are seldom of amplicons.
const NEAR_POSITIONS: u32 = 16;
/// So many more steps of the qualities must be able to agree than do by chance.
const MIN_TELLING_STEPS: u32 = 64;
/// An assembly's sampled contigs are so long on average. Its depth is 1, but seems greater, since long ones rank first.
const MIN_CONTIG_BASES: u64 = 1000;
const ASSEMBLY_DEPTHS: Range<f64> = 0.75..4.0;

/// The numbers of two files that have the same reads.
pub fn find_overlap(files: &[&FileReads], threads: usize) -> Option<[usize; 2]> {
    let first_of = |pairs: &[[usize; 2]]| {
        pairs.iter().copied().find(|pair| overlap(pair.map(|file| files[file])))
    };
    share_out(&pairs_to_compare(files, threads), threads, first_of).into_iter().flatten().next()
}

/// The verdict on two files, which depends on nothing else.
pub fn overlap(files @ [ours, theirs]: [&FileReads; 2]) -> bool {
    let is_theirs = |(owner, _): &(u64, _)| {
        theirs.sample.by_owner.binary_search_by_key(owner, |(other, _)| *other).is_ok()
    };
    let have_one_sample = ours.sample.by_owner.iter().any(is_theirs);
    let pair = Pair::new(files.map(Side::new));
    let is_moved_or_trimmed = |[copy, original]: [usize; 2]| {
        let (ours, theirs) = (&files[copy].anchors, &files[original].anchors);
        let side = &pair.sides[original];
        let is_copy = ours.have_marks_of(theirs)
            || ours.have_bases_of(theirs) && !side.is_tiled() && !side.is_assembly(theirs);
        is_copy && !pair.is_settled_by_contents(copy)
    };
    pair.overlaps()
        || have_one_sample && share_reads([&ours.sketch, &theirs.sketch])
        || [[0, 1], [1, 0]].into_iter().any(is_moved_or_trimmed)
}

/// One of two files that are compared.
struct Side<'a> {
    sample: &'a ReadSample,
    anchors: &'a Anchors,
    /// By rank. A name or qualities that many reads of the file have are taken for absent.
    reads: Vec<Owned>,
    /// The owner that has nothing but the file's name, and so may be anybody.
    unnamed: Option<u64>,
}

impl<'a> Side<'a> {
    fn new(FileReads { sample, anchors, named_after_file, .. }: &'a FileReads) -> Side<'a> {
        let mut reads = Vec::from_iter(sample.reads());
        // Mates have one name, and each owner's reads may be numbered from the start.
        reads.sort_unstable_by_key(|(owner, read)| (read.name, *owner));
        let namesakes = reads.chunk_by_mut(|a, b| (a.1.name, a.0) == (b.1.name, b.0));
        namesakes.filter(|all| all.len() > 2).flatten().for_each(|(_, read)| read.name = ABSENT);
        reads.sort_unstable_by_key(|(_, read)| read.qualities);
        let alike = reads.chunk_by_mut(|a, b| a.1.qualities == b.1.qualities);
        alike.filter(|all| all.len() > 1).flatten().for_each(|(_, read)| read.qualities = ABSENT);
        reads.sort_unstable_by_key(|(owner, read)| (read.rank, *owner));
        let unnamed = named_after_file.as_ref().map(|name| ReadSample::owner(name.as_bytes()));
        Side { sample, anchors, reads, unnamed }
    }

    /// Whether its reads are piled up at a few starts. No border can then be crossed by less than a whole pile.
    fn is_of_amplicons(&self) -> bool {
        let ranked = self.reads.iter().filter(|(_, read)| read.rank <= self.sample.ceiling);
        let mut starts =
            Vec::from_iter(ranked.map(|(_, read)| (read.place, u64::from(read.count))));
        starts.sort_unstable();
        let steps = starts.windows(2).filter(|pair| pair[0].0.contig == pair[1].0.contig);
        let steps = steps.map(|pair| pair[1].0.position - pair[0].0.position);
        let near = steps.clone().filter(|step| (1..=NEAR_POSITIONS).contains(step)).count();
        let piled = steps.filter(|step| *step == 0).count()
            + starts.iter().filter(|(_, count)| *count >= AMPLICON_READS).count();
        piled as u64 >= AMPLICON_CONTENTS && piled > 4 * near
    }

    /// Whether it has one read at each of some even steps, as only a simulator makes.
    fn is_tiled(&self) -> bool {
        let mut places = Vec::from_iter(self.reads.iter().map(|(_, read)| read.place));
        places.sort_unstable();
        common_step(&places) > 1 && self.reads.iter().all(|(_, read)| read.count == 1)
    }

    /// Whether its records are contigs: long, without qualities, and over most of the genome, but hardly anywhere twice.
    /// Two assemblies of one strain have the same k-mers once each, as reads at random places never do.
    fn is_assembly(&self, anchors: &Anchors) -> bool {
        let mut reads = Vec::from_iter(self.reads.iter().map(|(_, read)| read));
        reads.sort_unstable_by_key(|read| read.place);
        let spans: u64 = reads.iter().map(|read| u64::from(read.span)).sum();
        let mean_span = spans / reads.len().max(1) as u64;
        let extent =
            |all: &[&SampledRead]| end(all[all.len() - 1]).position - all[0].place.position;
        let contigs = reads.chunk_by(|one, next| one.place.contig == next.place.contig);
        let positions: u64 = contigs.map(|all| u64::from(extent(all))).sum();
        let depth = self.sample.totals.records as f64 * mean_span as f64 / positions as f64;
        mean_span >= MIN_CONTIG_BASES
            && ASSEMBLY_DEPTHS.contains(&depth)
            && reads.iter().all(|read| read.qualities == ABSENT)
            && anchors.are_seldom_repeated()
    }

    /// Its read of this content, and of this owner if it has one.
    fn find(&self, (owner, read): &Owned) -> Option<&Owned> {
        let at = |owner| {
            let before = |(other, theirs): &Owned| (theirs.rank, *other) < (read.rank, owner);
            self.reads.get(self.reads.partition_point(before))
        };
        [*owner, 0].into_iter().filter_map(at).find(|(_, theirs)| theirs.rank == read.rank)
    }
}

/// Whose two reads are.
#[derive(Clone, Copy, PartialEq)]
enum Owners {
    Same,
    /// One has only its file's name.
    Unknown,
    Different,
}

/// A content that both files have.
struct Match {
    owners: Owners,
    reads: [Owned; 2],
}

impl Match {
    /// Whether the two agree in a mark, if both have it.
    fn agrees(&self, mark: fn(&SampledRead) -> u32) -> Option<bool> {
        let [ours, theirs] = self.reads.map(|(_, read)| mark(&read));
        (ours != ABSENT && theirs != ABSENT).then_some(ours == theirs)
    }

    fn names(&self) -> Option<bool> {
        self.agrees(|read| read.name)
    }

    fn qualities(&self) -> Option<bool> {
        self.agrees(|read| read.qualities)
    }

    /// Whether a sequencer has given the two different names, and nothing says that they are of one sample.
    fn is_named_apart(&self) -> bool {
        self.reads.iter().all(|(_, read)| read.has_unique_name)
            && self.names() == Some(false)
            && (self.owners == Owners::Different || !self.is_aligned())
    }

    /// Whether each file has it equally often. If not, even a copy may lack the read whose marks were kept.
    fn is_even(&self) -> bool {
        self.reads[0].1.count == self.reads[1].1.count
    }

    fn is_single(&self) -> bool {
        self.reads.iter().all(|(_, read)| read.count == 1)
    }

    fn slopes(&self, side: usize) -> u16 {
        u16::from_le_bytes(self.reads[side].1.slopes)
    }

    fn start(&self) -> ReadPlace {
        self.reads[0].1.place
    }

    fn is_aligned(&self) -> bool {
        self.start() != ReadPlace::NOWHERE
    }
}

fn end(SampledRead { place, span, .. }: &SampledRead) -> ReadPlace {
    ReadPlace { position: place.position.saturating_add(*span), ..*place }
}

struct Pair<'a> {
    sides: [Side<'a>; 2],
    /// In the order of their places.
    matches: Vec<Match>,
}

impl<'a> Pair<'a> {
    fn new(sides: [Side<'a>; 2]) -> Pair<'a> {
        let matched = |ours: &Owned| {
            let reads = [*ours, *sides[1].find(ours)?];
            let owners = if reads[0].0 == reads[1].0 {
                Owners::Same
            } else if sides.iter().zip(reads).any(|(side, read)| side.unnamed == Some(read.0)) {
                Owners::Unknown
            } else {
                Owners::Different
            };
            Some(Match { owners, reads })
        };
        let mut matches = Vec::from_iter(sides[0].reads.iter().filter_map(matched));
        matches.sort_by_key(Match::start);
        Pair { sides, matches }
    }

    fn overlaps(&self) -> bool {
        let rules = [
            Self::same_by_qualities,
            Self::same_by_slopes,
            Self::same_by_names,
            Self::same_by_contents,
        ];
        rules.into_iter().filter_map(|rule| rule(self)).any(|same| !self.lie_on_borders(&same))
            || self.has_trimmed_copy()
    }

    /// Whether the other file has most of this one's contents, so that their anchors can tell nothing new. Simulated twins
    /// have the same places, and the rules here tell them from copies. Reads that are not aligned are left to
    /// the anchors if all agree, since only those show whether they are scattered.
    fn is_settled_by_contents(&self, side: usize) -> bool {
        let reads = self.sides[side].reads.iter().filter(|(_, read)| self.is_comparable(read));
        let own = reads.count();
        let shared = self.matching(|found| self.is_comparable(&found.reads[0].1));
        let may_be_twins = shared.len() < own || shared.iter().any(|found| found.is_aligned());
        may_be_twins && 5 * shared.len() >= 4 * own
    }

    fn has_trimmed_copy(&self) -> bool {
        let [ours, theirs] = self.sides.each_ref().map(|side| {
            let mut all =
                Vec::from_iter(side.sample.by_name.iter().copied().chain(side.sample.reads()));
            all.sort_by_key(|(owner, read)| (*owner, read.rank, read.name));
            all.dedup_by_key(|(owner, read)| (*owner, read.rank, read.name));
            all
        });
        let may_be_one = |[(one, read), (other, _)]: [&Owned; 2]| {
            let is_unnamed = self
                .sides
                .iter()
                .flat_map(|side| side.unnamed)
                .any(|who| who == *one || who == *other);
            read.place != ReadPlace::NOWHERE && (one == other || is_unnamed || read.has_unique_name)
        };
        [[&ours[..], &theirs], [&theirs, &ours]]
            .into_iter()
            .any(|files| trimmed::same_by_cores(files) || trimmed::same_by_names(files, may_be_one))
    }

    fn matching(&self, wanted: impl Fn(&Match) -> bool) -> Vec<&Match> {
        self.matches.iter().filter(|found| wanted(found)).collect()
    }

    /// Whether a read would be in both samples if it were in both files.
    fn is_comparable(&self, read: &SampledRead) -> bool {
        self.sides.iter().all(|side| read.rank <= side.sample.ceiling)
    }

    /// How many comparable reads of some kind there are in the file that has fewer.
    fn fewest(&self, wanted: fn(&SampledRead) -> bool) -> usize {
        let counts = |(_, read): &&Owned| self.is_comparable(read) && wanted(read);
        self.sides.iter().map(|side| side.reads.iter().filter(counts).count()).min().unwrap_or(0)
    }

    /// Whether the other file has each of this one's comparable contents, at least as often.
    fn is_within(&self, side: usize) -> bool {
        let mut own = self.sides[side].reads.iter().filter(|(_, read)| self.is_comparable(read));
        own.all(|own| self.sides[1 - side].find(own).is_some_and(|it| it.1.count >= own.1.count))
    }

    /// Whether these are too many for chance, or else all that one of the files has.
    fn are_enough(&self, same: &[&Match]) -> bool {
        let is_covered = |side: &Side<'_>| side.reads.len() == same.len();
        same.len() >= MIN_AGREEING
            || self.sides.iter().any(is_covered) && same.iter().all(|found| found.is_single())
    }

    /// Whether the files have more such marks on different contents than on the same. A simulator may number each
    /// file's reads alike, or give them the same series of qualities, and then a few of those meet by chance.
    fn agree_by_chance(&self, same: &[&Match], mark: fn(&SampledRead) -> u32) -> bool {
        let [ours, theirs] = self
            .sides
            .each_ref()
            .map(|side| HashSet::<_>::from_iter(side.reads.iter().map(|(_, read)| mark(read))));
        let agreeing = self.matching(|found| found.agrees(mark) == Some(true));
        let met = HashSet::<_>::from_iter(agreeing.iter().map(|found| mark(&found.reads[0].1)));
        let is_astray = |mark: &&u32| **mark != ABSENT && !met.contains(mark);
        ours.intersection(&theirs).filter(is_astray).count() > same.len()
    }

    /// Distinctive qualities tell a read from all others, whoever it is said to be of.
    fn same_by_qualities(&self) -> Option<Vec<&Match>> {
        let same = self.matching(|found| found.qualities() == Some(true));
        let others = self.matching(|found| found.qualities() == Some(false) && found.is_even());
        // The least of many hashes is small, so two files of a large cohort may have the same by chance.
        let named = Vec::from_iter(same.iter().filter(|found| found.names() == Some(true)));
        let is_proved = named.len() > 1 || named.iter().any(|found| found.is_single());
        let may_be_chance =
            same.len() < MIN_AGREEING && same.iter().all(|found| found.is_named_apart());
        let is_likely = self.are_enough(&same) && same.len() > others.len() && !may_be_chance;
        let is_chance = || self.agree_by_chance(&same, |read| read.qualities);
        ((is_proved || is_likely) && !is_chance()).then_some(same)
    }

    /// Binned qualities still rise and fall where the original ones do. A simulated twin's do so no more than
    /// those of any other of its reads.
    fn same_by_slopes(&self) -> Option<Vec<&Match>> {
        let same = self.matching(|found| found.names() == Some(true) && found.is_single());
        let [agreeing, by_chance] = [0, 1].map(|shift| agreeing_steps(&same, shift));
        let telling = fewest_steps(&same) - by_chance;
        // A simulator may give one course to all reads of a strand.
        let courses =
            HashSet::<_>::from_iter(same.iter().map(|found| found.slopes(0) & found.slopes(1)));
        let are_many = courses.len() >= MIN_BY_CONTENT && telling >= MIN_TELLING_STEPS;
        (are_many && agreeing >= by_chance + telling - telling / 4).then_some(same)
    }

    /// Names may be mere numbers. So they tell only within one owner, and only if most contents agree in them. A sequencer's
    /// also tell of a file that is a part of another owner's, which a simulated twin is not.
    fn same_by_names(&self) -> Option<Vec<&Match>> {
        let records = self.sides.each_ref().map(|side| side.sample.totals.records);
        let has_part =
            [0, 1].into_iter().any(|it| records[it] < records[1 - it] && self.is_within(it));
        let tells = |found: &Match| {
            found.owners == Owners::Same || has_part && found.reads[0].1.has_unique_name
        };
        let verdict = |found: &Match| match found.names().filter(|_| tells(found))? {
            agree if found.is_even() => Some(agree),
            // Reads that are not aligned have no owner, and so may be different people's.
            true if found.is_aligned() => Some(found.qualities() != Some(false)),
            _ => None,
        };
        let [same, others] =
            [true, false].map(|agree| self.matching(|found| verdict(found) == Some(agree)));
        // A merge of numbered lanes has each name many times, but then far more of them agree.
        let is_chance = || {
            same.len() < MIN_BY_CONTENT
                && !same.iter().any(|found| found.reads[0].1.has_unique_name)
                && self.agree_by_chance(&same, |read| read.name)
        };
        (self.are_enough(&same) && same.len() > others.len() && !is_chance()).then_some(same)
    }

    /// Of the contents that one lane has once, another has at most about a third once too. A copy has nearly
    /// all of them, whatever became of its names and its qualities.
    fn same_by_contents(&self) -> Option<Vec<&Match>> {
        let same = self.matching(|found| {
            let may_be_one = match found.owners {
                Owners::Same => true,
                Owners::Unknown => found.names() != Some(false),
                Owners::Different => {
                    found.names() == Some(true) && found.reads[0].1.has_unique_name
                }
            };
            may_be_one && found.is_single() && self.is_comparable(&found.reads[0].1)
        });
        let singles = self.fewest(|read| read.count == 1);
        if same.len() < MIN_BY_CONTENT.max(singles - singles / 5) {
            return None;
        }
        let is_one_persons =
            same.iter().all(|found| found.owners == Owners::Same && found.is_aligned());
        let is_nameless =
            2 * same.iter().filter(|found| found.names().is_none()).count() > same.len();
        // Two readings of the same molecules have errors of their own.
        let is_flawless = same.len() >= singles.max(MIN_FLAWLESS);
        if were_read_apart(&same) && !(is_one_persons && (is_nameless || is_flawless)) {
            return None;
        }
        let [ours, theirs] = self.sides.each_ref().map(|side| side.sample.totals);
        // Simulated people may have the same places, and differ in a few bases.
        let is_copy = match is_one_persons || ours.records != theirs.records {
            true => are_scattered(&same) && !self.is_saturated(&same),
            false => ours == theirs,
        };
        is_copy.then_some(same)
    }

    /// Whether a file has each content once, and a read for nearly every position among these matches. Deep lanes
    /// without their duplicates are so, and cannot help agreeing in all but their errors.
    fn is_saturated(&self, same: &[&Match]) -> bool {
        let contigs = same.chunk_by(|one, other| one.start().contig == other.start().contig);
        let span = |all: &[&Match]| all[all.len() - 1].start().position - all[0].start().position;
        let positions: u64 = contigs.map(|all| u64::from(span(all))).sum();
        // A panel's targets lie too far apart for that, but its runs are told from copies by their errors.
        let [ours, theirs] = self.sides.each_ref().map(|side| side.anchors);
        let have_own_errors = ours.have_own_errors(theirs) && theirs.have_own_errors(ours);
        self.sides.iter().any(|side| {
            (side.sample.totals.records >= positions - positions / 5 || have_own_errors)
                && side.reads.iter().all(|(_, read)| read.count == 1)
        })
    }

    /// Whether these are only the reads that cross from one file's regions into the other's.
    fn lie_on_borders(&self, same: &[&Match]) -> bool {
        if self.sides.iter().all(Side::is_of_amplicons) {
            return false;
        }
        let is_negligible = same.len() * NEGLIGIBLE_SHARE <= self.fewest(|_| true);
        let mut rest = same;
        while let [first, ..] = rest {
            // The next few reads that all cover one position.
            let mut first_end = end(&first.reads[0].1);
            let overlaps = |found: &&&Match| {
                found.start() < first_end && {
                    first_end = first_end.min(end(&found.reads[0].1));
                    true
                }
            };
            let stack;
            (stack, rest) = rest.split_at(rest.iter().take_while(overlaps).count().max(1));
            let last_start = stack[stack.len() - 1].start();
            let before = self.sides_of(first, |read| {
                read.place.contig == last_start.contig && end(read) <= last_start
            });
            let after = self.sides_of(first, |read| read.place >= first_end);
            let before = &before[before.len().saturating_sub(NEIGHBOURS)..];
            let is_border = !after.is_empty()
                && after.iter().take(NEIGHBOURS).all(|side| !before.contains(side));
            if before.is_empty() || !(is_border || is_negligible) || self.has_amplicon(stack) {
                return false;
            }
        }
        true
    }

    /// Whether many of these begin at one position. To share those is to double all of an amplicon's depth.
    fn has_amplicon(&self, same: &[&Match]) -> bool {
        let count = |(_, read): &Owned| u64::from(read.count);
        let [ours, theirs] =
            self.sides.each_ref().map(|side| side.reads.iter().map(count).sum::<u64>());
        let contents = self.fewest(|_| true) as u64;
        same.chunk_by(|one, other| one.start() == other.start()).any(|all| {
            let shared: u64 =
                all.iter().map(|found| count(&found.reads[0]).min(count(&found.reads[1]))).sum();
            shared >= AMPLICON_READS.max(ours.min(theirs) / AMPLICON_READS)
                || all.len() as u64 >= AMPLICON_CONTENTS.max(contents / AMPLICON_READS)
        })
    }

    /// The side of each wanted read of a match's owners, in the order of their places.
    fn sides_of(&self, like: &Match, wanted: impl Fn(&SampledRead) -> bool) -> Vec<usize> {
        let mut found = Vec::new();
        for (number, side) in self.sides.iter().enumerate() {
            let is_due = |(owner, read): &&Owned| *owner == like.reads[number].0 && wanted(read);
            found.extend(side.reads.iter().filter(is_due).map(|(_, read)| (read.place, number)));
        }
        found.sort_unstable();
        found.into_iter().map(|(_, side)| side).collect()
    }
}

/// Whether their qualities rise and fall independently, as in two readings of the same molecules. Binned ones
/// change only where the original ones do.
fn were_read_apart(matches: &[&Match]) -> bool {
    3 * agreeing_steps(matches, 0) < 2 * fewest_steps(matches)
}

/// How often the qualities rise or fall, in the file where that is rarer.
fn fewest_steps(matches: &[&Match]) -> u32 {
    let steps = |side| matches.iter().map(|found| found.slopes(side).count_ones()).sum::<u32>();
    steps(0).min(steps(1))
}

/// How often they do so alike, if each read of one file is paired with the other's that lies so many further on.
fn agreeing_steps(matches: &[&Match], shift: usize) -> u32 {
    let pairs = matches.iter().zip(matches.iter().cycle().skip(shift));
    pairs.map(|(ours, theirs)| (ours.slopes(0) & theirs.slopes(1)).count_ones()).sum()
}

/// Whether their places look like chance. Simulated reads that tile a genome agree without being copies.
fn are_scattered(matches: &[&Match]) -> bool {
    common_step(&Vec::from_iter(matches.iter().map(|found| found.start()))) == 1
}

/// The greatest common divisor of the steps between places that are in order.
fn common_step(places: &[ReadPlace]) -> u32 {
    let mut step = 0;
    for pair in places.windows(2).filter(|pair| pair[0].contig == pair[1].contig) {
        let mut distance = pair[1].position - pair[0].position;
        while distance > 0 {
            (step, distance) = (distance, step % distance);
        }
    }
    step
}
