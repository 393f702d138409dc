//! Checks the alleles of a published list against the reference.
//!
//! One that cannot be counted fails the job, unless it is no sequence at all or the user has asked to skip
//! those. All that get no row are counted by reason. A list that cannot be meant for this reference is refused.

use super::published::{Row, RowNumber};
use crate::repeats::Shifter;
use sluice_mapreduce::{ContentHash, Failure, Result};
use sluice_pileups::pileup::{Allele, Change};
use sluice_pileups::reference::{LastBlock, Reference, normalize_base};
use sluice_pileups::selection::{Regions, hash, unknown_contig};
use sluice_pileups::window::{WIDTH, Window};
use std::collections::BTreeMap;
use std::path::Path;

/// On another assembly, a quarter of all `REF` are right by chance. So a list is refused if most are
/// wrong, and those are at least so many.
const MIN_WRONG_OF_OTHER_ASSEMBLY: u64 = 100;
const SHIFT_ADVICE: &str = "use bcftools norm -f with the reference";

/// All but the file itself that decides what is made of a list.
#[derive(Clone, Copy)]
pub struct SiteRules<'a> {
    pub reference: &'a Reference,
    /// Sites elsewhere are checked, and then left out.
    pub regions: Option<&'a Regions>,
    pub keep_ids: bool,
    pub skip_unusable: bool,
    /// Whether it skips at least those on contigs that the reference lacks.
    pub skip_unknown: bool,
    pub genotypes: bool,
    pub only_sites: bool,
}

impl SiteRules<'_> {
    pub(super) fn hash(self) -> ContentHash {
        let SiteRules {
            reference,
            regions,
            keep_ids,
            skip_unusable,
            skip_unknown,
            genotypes,
            only_sites,
        } = self;
        hash(&(
            reference.hash(),
            regions,
            keep_ids,
            skip_unusable,
            skip_unknown,
            genotypes,
            genotypes && only_sites,
        ))
    }
}

/// Why an allele cannot be counted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    UnknownContig,
    WrongReference,
    Complex,
    /// Aligners put an indel as far left as it goes, so no read is likely to show this one.
    Unshifted,
    /// It is no sequence that a read could support.
    Symbolic,
    /// The line names only a position, with `.` as its `ALT`.
    Absent,
    /// It is nothing that a VCF may have, such as `G/T` or `-`.
    Malformed,
}

impl Reason {
    fn describe(self) -> &'static str {
        match self {
            Reason::UnknownContig => "on a contig that the reference lacks",
            Reason::WrongReference => "with a wrong REF",
            Reason::Complex => "neither an SNV nor an anchored indel",
            Reason::Unshifted => "not shifted left",
            Reason::Symbolic => "symbolic or *",
            Reason::Absent => "without an ALT",
            Reason::Malformed => "with a malformed ALT",
        }
    }
}

pub struct Vetting<'a> {
    path: &'a Path,
    rules: SiteRules<'a>,
    /// The alleles that could be counted, also outside the regions.
    usable: u64,
    /// For each reason, the number of alleles and the place of the first.
    skipped: BTreeMap<Reason, (u64, RowNumber)>,
    /// The same for the indels that get a row, but may get no genotypes.
    uncalled: Option<(u64, RowNumber)>,
    shifter: Shifter<'a>,
    warnings: Vec<String>,
    /// The last row's contig, and its number in the reference.
    contig: (String, Option<u32>),
    last_block: LastBlock,
    /// Buffers for the reference's letters under a row, and for an allele.
    letters: Vec<u8>,
    allele: Vec<u8>,
}

impl<'a> Vetting<'a> {
    pub fn new(path: &'a Path, rules: SiteRules<'a>) -> Vetting<'a> {
        let (usable, skipped, warnings, contig, last_block, letters, allele) = Default::default();
        let shifter = Shifter::new(rules.reference);
        Vetting {
            path,
            rules,
            usable,
            skipped,
            uncalled: None,
            shifter,
            warnings,
            contig,
            last_block,
            letters,
            allele,
        }
    }

    /// Calls `take` with the contig, the position from 0, the change and the ID of each site of a row.
    pub fn vet(
        &mut self,
        row: &Row<'_>,
        mut take: impl FnMut(u32, u32, &Change, &str) -> Result<()>,
    ) -> Result<()> {
        let SiteRules { regions, keep_ids, .. } = self.rules;
        let Some((contig, position)) = self.locate(row)? else { return Ok(()) };
        let id = if keep_ids && row.id != "." { row.id } else { "" };
        if id.bytes().any(|byte| byte.is_ascii_control()) {
            return Err(row.number.refuse(self.path, "its ID has a control character; correct it"));
        }
        for alternative in alternatives(row) {
            if !alternative.bytes().all(|byte| byte.is_ascii_alphabetic()) {
                if alternative == "." {
                    self.count(row, Reason::Absent, 1);
                } else if is_symbolic(alternative) {
                    self.count(row, Reason::Symbolic, 1);
                } else {
                    self.reject(row, Reason::Malformed, 1, || {
                        format!("ALT is {alternative:?}; write bases, with commas between alleles")
                    })?;
                }
                continue;
            }
            self.allele.clear();
            self.allele.extend(alternative.bytes().map(normalize_base));
            let Some(change) = change(&self.letters, &self.allele) else {
                self.reject(row, Reason::Complex, 1, || {
                    let (from, advice) = (row.reference, "use bcftools norm --atomize");
                    format!("{from} to {alternative} is not one SNV or anchored indel; {advice}")
                })?;
                continue;
            };
            let is_wanted = regions.is_none_or(|regions| regions.contains(contig, position.into()));
            let is_unshifted = is_wanted && position > 0 && can_shift_left(&change, &self.letters);
            if is_unshifted && !self.keeps_unshifted(row)? {
                continue;
            }
            self.usable += 1;
            if is_wanted {
                if self.rules.genotypes && self.is_cut_off(contig, position, &change)? {
                    self.uncalled.get_or_insert((0, row.number)).0 += 1;
                }
                take(contig, position, &change, id)?;
            }
        }
        Ok(())
    }

    /// A row's contig and its position from 0, if its `REF` is there. Leaves that in `letters`.
    fn locate(&mut self, row: &Row<'_>) -> Result<Option<(u32, u32)>> {
        let (reference, all) = (self.rules.reference, || alternatives(row).count() as u64);
        if self.contig.0 != row.contig {
            self.contig = (row.contig.into(), reference.contig_id(row.contig.as_bytes()));
        }
        let Some(contig) = self.contig.1 else {
            self.reject(row, Reason::UnknownContig, all(), || unknown_contig(row.contig))?;
            return Ok(None);
        };
        let Some(position) = row.position.checked_sub(1) else {
            let problem = || "POS is not a position; correct it".into();
            return self.reject(row, Reason::WrongReference, all(), problem).map(|()| None);
        };
        self.letters.resize(row.reference.len(), 0);
        let from = (contig, position.into());
        reference.read_as(&mut self.last_block, from, &mut self.letters, normalize_base)?;
        if row.reference.bytes().map(normalize_base).eq(self.letters.iter().copied()) {
            return Ok(Some((contig, position)));
        }
        let problem = format!(
            "REF is {}, but the reference has {}; use sites of this reference",
            row.reference,
            self.letters.escape_ascii()
        );
        self.reject(row, Reason::WrongReference, all(), || problem).map(|()| None)
    }

    /// Whether an indel's repeat goes on in the next window, or beyond the regions.
    fn is_cut_off(&mut self, contig: u32, position: u32, change: &Change) -> Result<bool> {
        let allele = Allele { offset: (position % WIDTH) as u16, change: change.clone() };
        let steps = self.shifter.steps_within(Window::of(contig, position), &allele)?;
        let is_in_regions = |steps: u16| {
            let positions = u64::from(position)..=u64::from(position) + u64::from(steps);
            self.rules
                .regions
                .filter(|_| !self.rules.only_sites)
                .is_none_or(|regions| regions.covers(contig, positions))
        };
        Ok(!steps.is_some_and(is_in_regions))
    }

    fn keeps_unshifted(&mut self, row: &Row<'_>) -> Result<bool> {
        let problem = |effect: &str| {
            let Row { contig, position, .. } = row;
            format!(
                "the indel at {contig}:{position} is not shifted left, so {effect}; {SHIFT_ADVICE}"
            )
        };
        if self.rules.genotypes || self.rules.skip_unusable {
            let problem = || problem("its carriers would be called 0/0");
            return self.reject(row, Reason::Unshifted, 1, problem).map(|()| false);
        }
        if self.warnings.is_empty() {
            let problem = problem("few reads will count for it or for any others like it");
            self.warnings.push(format!("--sites: {problem}"));
        }
        Ok(true)
    }

    /// Skips some of a row's alleles, or else fails.
    fn reject(
        &mut self,
        row: &Row<'_>,
        reason: Reason,
        alleles: u64,
        problem: impl FnOnce() -> String,
    ) -> Result<()> {
        if !(self.rules.skip_unusable || self.rules.skip_unknown && reason == Reason::UnknownContig)
        {
            let problem = format!("{}, or give --skip-unusable-sites", problem());
            return Err(row.number.refuse(self.path, &problem));
        }
        self.count(row, reason, alleles);
        Ok(())
    }

    fn count(&mut self, row: &Row<'_>, reason: Reason, alleles: u64) {
        self.skipped.entry(reason).or_insert((0, row.number)).0 += alleles;
    }

    /// Returns the warnings.
    pub fn finish(mut self) -> Result<Vec<String>> {
        if let Some((indels, first)) = self.uncalled {
            self.warnings.push(format!(
                "--sites: {indels} indels get counts but no genotypes (first in {first}), since their repeats \
                 cross a multiple of {WIDTH} or leave --regions"
            ));
        }
        let counts = self.skipped.iter().map(|(reason, (alleles, first))| {
            format!("{alleles} {} (first in {first})", reason.describe())
        });
        let counts = Vec::from_iter(counts).join(", ");
        let all: u64 = self.skipped.values().map(|(alleles, _)| alleles).sum();
        let skipped = |reason| self.skipped.get(&reason).map_or(0, |(alleles, _)| *alleles);
        let wrong = skipped(Reason::WrongReference);
        let right = self.usable + all - wrong - skipped(Reason::UnknownContig);
        let verdict = if wrong >= MIN_WRONG_OF_OTHER_ASSEMBLY && wrong > right {
            "REF is mostly wrong, so the rest may be right only by chance"
        } else if self.usable == 0
            && (self.rules.skip_unusable && all > 0 || skipped(Reason::UnknownContig) > 0)
        {
            "none of its sites can be used"
        } else {
            let warning =
                format!("--sites: skipped {all} of {} alleles: {counts}", all + self.usable);
            self.warnings.extend((all > 0).then_some(warning));
            return Ok(self.warnings);
        };
        Err(Failure::Input(format!(
            "{}: {verdict}; it has {counts}; use SNVs and indels of this reference",
            self.path.display()
        )))
    }
}

fn alternatives<'a>(row: &Row<'a>) -> impl Iterator<Item = &'a str> + use<'a> {
    row.alternatives.split([','])
}

/// Whether it is `*`, a name such as `<DEL>`, or a breakend.
fn is_symbolic(allele: &str) -> bool {
    let rest = allele.trim_matches(|base: char| base.is_ascii_alphabetic()).as_bytes();
    allele == "*"
        || matches!(rest, [b'.'] | [b'<', .., b'>'] | [b'[', .., b'['] | [b']', .., b']'])
            && (rest != b"." || allele.starts_with('.') || allele.ends_with('.'))
}

/// Whether the same indel can be anchored one base earlier. `letters` begin at its anchor.
pub fn can_shift_left(change: &Change, letters: &[u8]) -> bool {
    let last = match change {
        Change::Snv(_) => None,
        Change::Insertion(inserted) => inserted.last(),
        Change::Deletion(length) => letters.get(*length as usize),
    };
    last.is_some_and(|last| *last != b'N' && Some(last) == letters.first())
}

/// Classifies an allele as an SNV, an insertion or a deletion. The alleles of a VCF row share one
/// `REF`, so a common suffix is trimmed first.
pub fn change(mut ref_allele: &[u8], mut alt_allele: &[u8]) -> Option<Change> {
    while ref_allele.len().min(alt_allele.len()) > 1 && ref_allele.last() == alt_allele.last() {
        (ref_allele, alt_allele) =
            (&ref_allele[..ref_allele.len() - 1], &alt_allele[..alt_allele.len() - 1]);
    }
    match (ref_allele, alt_allele) {
        ([old], [new]) if old != new => {
            Some(Change::Snv(b"ACGT".iter().position(|base| base == new)? as u8))
        }
        ([old], [new, inserted @ ..]) if old == new && !inserted.is_empty() => {
            Some(Change::Insertion(inserted.into()))
        }
        ([old, deleted @ ..], [new]) if old == new && !deleted.is_empty() => {
            Some(Change::Deletion(deleted.len() as u32))
        }
        _ => None,
    }
}
