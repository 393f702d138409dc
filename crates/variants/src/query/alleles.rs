//! Alleles that are asked for by name.
//!
//! One that has no row is counted from the pileups of a cohort store. Zeros then mean that no read shows it. So
//! an allele is refused if they would mean anything else: if its `REF` is wrong, if it is an indel that aligners
//! would put further left, or if it lies where the job has not counted.
//!
//! A summary has the reference's letters wherever any read lies, and each holder checks those that it has. It
//! ends its answer with [`Findings`], from which the client learns what is left for it to check.

use super::mistake;
use super::spellings::Amendment;
use crate::Variants;
use crate::output::{Places, Row};
use crate::repeats::shifted_right;
use crate::sites::{can_shift_left, change};
use crate::summary::{RowsOf, Summary, SummedRow};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, PartFile, Result, disk};
use sluice_pileups::pileup::{Allele, Change};
use sluice_pileups::reference::Reference;
use sluice_pileups::selection::{Region, unknown_contig};
use sluice_pileups::window::{WIDTH, Window, read_normalized};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};
use std::io::{self, Write};
use std::path::PathBuf;

/// An allele's contig, position and change, which are all that tell its row from others.
pub type AlleleKey = (String, u64, Change);

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NamedAllele {
    pub contig: String,
    /// Counts from 1.
    pub position: u64,
    /// Its `REF`, which may go on beyond what is changed.
    pub reference: Vec<u8>,
    pub change: Change,
}

/// The `CHROM`, `POS`, `REF` and `ALT` of an allele that is one word. Only the first may have the signs that divide them.
pub fn fields_of(word: &str) -> Option<[&str; 4]> {
    let mut fields = word.rsplitn(4, [':', '-', '_']);
    let [new, old, position, contig] = std::array::from_fn(|_| fields.next());
    Some([contig?, position?, old?, new?])
}

impl NamedAllele {
    /// Parses `CHROM:POS:REF:ALT`, or the same with dashes or underscores.
    pub fn parse(text: &str) -> Result<NamedAllele> {
        let refuse = |why: &str| Failure::Input(format!("--alleles {text}: {why}"));
        // With colons, a dash is some programs' empty allele.
        let with_colons = <[&str; 4]>::try_from(Vec::from_iter(text.rsplitn(4, ':'))).ok();
        let with_colons =
            with_colons.map(|[new, old, position, contig]| [contig, position, old, new]);
        let Some([contig, position, reference, allele]) = with_colons.or(fields_of(text)) else {
            return Err(refuse(
                "write an allele as CHROM:POS:REF:ALT, with one ALT, or give a file as --alleles-file",
            ));
        };
        let position = position.parse::<u32>().ok().filter(|position| *position > 0);
        let position = position.ok_or_else(|| refuse("POS is not a position, counted from 1"))?;
        let [reference, allele] =
            [reference, allele].map(|bases| bases.to_uppercase().into_bytes());
        if !reference.iter().chain(&allele).all(|base| b"ACGTN".contains(base)) {
            return Err(refuse("REF and ALT may have only the letters A, C, G, T and N"));
        }
        let change = change(&reference, &allele).ok_or_else(|| {
            refuse("this is not one SNV or anchored indel; use bcftools norm --atomize")
        })?;
        Ok(NamedAllele { contig: contig.into(), position: position.into(), reference, change })
    }

    /// It has only the start of a long `REF`.
    pub fn of(row: &Row<'_>) -> NamedAllele {
        let (contig, reference) = (row.contig.into(), row.letters[..1].into());
        NamedAllele { contig, position: row.position, reference, change: row.change.clone() }
    }

    pub fn key(&self) -> AlleleKey {
        (self.contig.clone(), self.position, self.change.clone())
    }

    /// Its spellings at its own position and at so many following ones, which its repeat must reach.
    pub fn spellings(&self, reference: &Reference, steps: u16) -> Result<Vec<NamedAllele>> {
        let deleted = if let Change::Deletion(length) = self.change { length as usize } else { 0 };
        let span = self.position - 1..self.position + u64::from(steps) + deleted as u64;
        let mut letters = Vec::new();
        read_normalized(reference, self.contig_in(reference)?, span, &mut letters)?;
        let spell = |step: u16| NamedAllele {
            contig: self.contig.clone(),
            position: self.position + u64::from(step),
            reference: letters[step.into()..][..=deleted].into(),
            change: shifted_right(&self.change, step),
        };
        Ok((0..=steps).map(spell).collect())
    }

    /// The last position of its `REF`.
    fn end(&self) -> u64 {
        self.position - 1 + self.reference.len() as u64
    }

    pub fn contig_in(&self, reference: &Reference) -> Result<u32> {
        let contig = reference.contig_id(self.contig.as_bytes());
        contig.ok_or_else(|| self.refusal(unknown_contig(&self.contig)))
    }

    /// Whether its `REF` is longer than that of its row.
    fn is_padded(&self) -> bool {
        let deleted = if let Change::Deletion(length) = self.change { length } else { 0 };
        self.reference.len() > 1 + deleted as usize
    }

    /// Compares its `REF` with that of the row which has its key.
    pub fn check_row(&self, row: &Row<'_>) -> io::Result<()> {
        let letters = row.reference()?;
        let shared = &letters[..letters.len().min(self.reference.len())];
        self.check_letters(0, shared).map_err(io::Error::other)
    }

    /// Finds its contig, given their numbers, and their names and lengths.
    pub fn place(
        self,
        numbers: &FxHashMap<&str, u32>,
        contigs: &[(&str, u64)],
        amendment: Amendment,
    ) -> Result<PlacedAllele> {
        let contig = numbers.get(&*self.contig).copied();
        let contig = contig.ok_or_else(|| self.refusal(unknown_contig(&self.contig)))?;
        Ok(PlacedAllele {
            contig,
            contig_length: contigs[contig as usize].1,
            named: self,
            amendment,
        })
    }

    pub fn refusal(&self, why: impl Display) -> Failure {
        Failure::Input(format!("--alleles {self}: {why}"))
    }

    /// Compares its `REF`, from this letter on, with some of the reference's.
    fn check_letters(&self, first: usize, letters: &[u8]) -> Result<()> {
        if self.reference[first..].starts_with(letters) {
            return Ok(());
        }
        let (letters, position) = (letters.escape_ascii(), self.position + first as u64);
        Err(self.refusal(format_args!(
            "REF is wrong, since the reference has {letters} at {position}; check the assembly, \
             and that POS counts from 1"
        )))
    }

    pub fn is_shifted_left(&self) -> bool {
        self.position == 1 || !can_shift_left(&self.change, &self.reference)
    }

    pub fn check_shifted_left(&self) -> Result<()> {
        if !self.is_shifted_left() {
            return Err(self.refusal(
                "this indel is not shifted left, where reads show it; use bcftools norm -f with \
                 the reference",
            ));
        }
        Ok(())
    }
}

impl Display for NamedAllele {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let NamedAllele { contig, position, reference, change } = self;
        let (anchor, rest) = reference.split_at(reference.len().min(1));
        let allele = match change {
            Change::Snv(base) => [&[b"ACGT"[usize::from(*base % 4)]], rest].concat(),
            Change::Insertion(inserted) => [anchor, inserted, rest].concat(),
            Change::Deletion(length) => {
                [anchor, &rest[rest.len().min(*length as usize)..]].concat()
            }
        };
        write!(out, "{contig}:{position}:{}:{}", reference.escape_ascii(), allele.escape_ascii())
    }
}

/// An allele whose contig is known.
#[derive(Serialize, Deserialize)]
pub struct PlacedAllele {
    contig: u32,
    /// Only a read that hangs over the end can have earned a row beyond it.
    contig_length: u64,
    pub named: NamedAllele,
    pub amendment: Amendment,
}

impl PlacedAllele {
    /// The positions of its `REF`.
    pub fn region(&self) -> Region {
        let start = self.named.position as u32 - 1;
        Region {
            contig: self.contig,
            start,
            end: start.saturating_add(self.named.reference.len() as u32),
        }
    }

    fn in_window(&self) -> (Window, Allele) {
        let (start, change) = (self.region().start, self.named.change.clone());
        (Window::of(self.contig, start), Allele { offset: (start % WIDTH) as u16, change })
    }

    fn windows(&self) -> impl Iterator<Item = Window> {
        let Region { contig, start, end } = self.region();
        (start / WIDTH..end.div_ceil(WIDTH)).map(move |index| Window { contig, index })
    }
}

/// What some parts have found out about the alleles of a plan, by their places in it.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// Those for which the output has a row.
    pub with_rows: BTreeSet<usize>,
    /// How many letters of each one's `REF` are known to be right.
    checked_letters: BTreeMap<usize, usize>,
    /// Whether the job has counted only some regions.
    pub is_regional: bool,
}

impl Findings {
    /// Ends a part's answer.
    pub fn write(&self, out: &mut dyn Write) -> io::Result<()> {
        let bytes = postcard::to_stdvec(self).map_err(io::Error::other)?;
        out.write_all(&[&bytes[..], &(bytes.len() as u64).to_le_bytes()].concat())
    }

    /// Takes them off the ends of some answers, and drops the answers that have nothing else.
    pub fn take_from(answers: &mut Vec<PathBuf>) -> Result<Findings> {
        let mut all = Findings::default();
        for path in std::mem::take(answers) {
            let file = PartFile::open(&path)?;
            let mut take = || {
                let (answer, end) = (file.bytes(), file.bytes().bytes.saturating_sub(8));
                let length = answer.read(end..end + 8)?.try_into().map_or(0, u64::from_le_bytes);
                let start = end.saturating_sub(length);
                all.add(postcard::from_bytes(&answer.read(start..end)?).map_err(io::Error::other)?);
                std::fs::File::options().write(true).open(&path)?.set_len(start).map(|()| start)
            };
            if take().map_err(disk(&path))? > 0 {
                answers.push(path);
            }
        }
        Ok(all)
    }

    fn add(&mut self, Findings { with_rows, checked_letters, is_regional }: Findings) {
        self.with_rows.extend(with_rows);
        self.is_regional |= is_regional;
        for (allele, letters) in checked_letters {
            *self.checked_letters.entry(allele).or_default() += letters;
        }
    }

    pub fn without_rows<'a>(
        &self,
        alleles: &'a [NamedAllele],
    ) -> impl Iterator<Item = (usize, &'a NamedAllele)> {
        alleles.iter().enumerate().filter(|(place, _)| !self.with_rows.contains(place))
    }

    /// Makes the checks that no holder could. The job's `options`
    /// are fetched only if one is due.
    pub fn check_the_rest(
        &self,
        alleles: &[NamedAllele],
        options: impl FnOnce() -> Result<Variants>,
    ) -> Result<()> {
        let is_unchecked = |(place, allele): &(usize, &NamedAllele)| {
            self.checked_letters.get(place) != Some(&allele.reference.len())
        };
        let beyond_rows = |(place, allele): &(usize, &NamedAllele)| {
            !self.with_rows.contains(place) || allele.is_padded()
        };
        let unchecked = alleles.iter().enumerate().filter(beyond_rows).filter(is_unchecked);
        let in_regions = self.without_rows(alleles).filter(|_| self.is_regional);
        let doubtful = Vec::from_iter(unchecked.chain(in_regions));
        let Some((_, first)) = doubtful.first() else { return Ok(()) };
        let options = options()?;
        let prepared = &options.prepared.0;
        let reference =
            Reference::of_user(&options.reference, prepared.reference).map_err(|failure| {
                first.refusal(format_args!(
                    "this can be checked only with the job's reference ({failure})"
                ))
            })?;
        let mut letters = Vec::new();
        for (_, allele) in doubtful {
            let (contig, span) = (allele.contig_in(&reference)?, allele.position - 1..allele.end());
            if prepared.regions.as_ref().is_some_and(|all| !all.contains(contig, span.start)) {
                return Err(
                    allele.refusal("this lies outside the regions that the job has counted")
                );
            }
            read_normalized(&reference, contig, span, &mut letters)?;
            allele.check_letters(0, &letters)?;
        }
        Ok(())
    }
}

/// The rows that a summary has for some alleles, in order. `from_sums`, it makes rows for the others of
/// its range too.
pub fn rows_for(
    summary: &mut Summary<'_>,
    (alleles, places): (&[PlacedAllele], &Places),
    from_sums: bool,
    findings: &mut Findings,
) -> io::Result<Vec<SummedRow>> {
    let mut rows = BTreeMap::from_iter(alleles.iter().map(|allele| (allele.in_window(), None)));
    summary.for_each_row(RowsOf::Cohort, places, |row| {
        if let Some(asked) = rows.get_mut(&(row.window, row.allele.clone())) {
            *asked = Some(row);
        }
        Ok(())
    })?;
    let has_row = |place: &usize| rows[&alleles[*place].in_window()].is_some();
    findings.with_rows.extend((0..alleles.len()).filter(has_row));
    if from_sums {
        add_rows_from_sums(summary, alleles, &mut rows, findings).map_err(io::Error::other)?;
    }
    let mut rows = Vec::from_iter(rows.into_values().flatten());
    if rows.iter().any(|row| row.letters.is_empty()) {
        return Err(mistake("an allele has no REF"));
    }
    rows.sort_by_cached_key(|row| row.window.place_of_row(&row.allele, row.letters[0]));
    Ok(rows)
}

fn add_rows_from_sums(
    summary: &mut Summary<'_>,
    alleles: &[PlacedAllele],
    rows: &mut BTreeMap<(Window, Allele), Option<SummedRow>>,
    findings: &mut Findings,
) -> Result<()> {
    let mut touching = BTreeMap::<_, Vec<_>>::new();
    for (place, allele) in alleles.iter().enumerate() {
        let ours = allele.windows().filter(|window| summary.manifest.keys.contains(&window.key()));
        ours.for_each(|window| touching.entry(window).or_default().push(place));
    }
    let mut table = summary.window_sums()?;
    for (window, places) in touching {
        let sums = table.take(window)?;
        for place in places {
            let (PlacedAllele { contig, contig_length, named, .. }, (home, allele)) =
                (&alleles[place], alleles[place].in_window());
            let first = window.start().saturating_sub(named.position - 1) as usize;
            let offset = if home == window { allele.offset.into() } else { 0 };
            if let Some(letters) = sums.letters(offset, named.reference.len() - first) {
                named.check_letters(first, letters)?;
                *findings.checked_letters.entry(place).or_default() += letters.len();
            }
            if home == window {
                if named.end() > *contig_length && !findings.with_rows.contains(&place) {
                    return Err(named
                        .refusal(format_args!("{} has only {contig_length} bases", named.contig)));
                }
                // A part that has rows must end with findings.
                findings.checked_letters.entry(place).or_default();
                summary.manifest.contigs.entry(*contig).or_insert_with(|| named.contig.clone());
                let row = rows.entry((window, allele.clone())).or_default();
                row.get_or_insert_with(|| sums.row(allele, &named.reference));
            }
        }
    }
    Ok(())
}
