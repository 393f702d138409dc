//! Asks a question a *page* at a time, if it has files of alleles or very many regions.
//!
//! A plan has to fit in a request to the workers, and such a file may have millions of lines. A page is a stretch of
//! the genome, with those of the files' alleles that lie both there and in the question's regions. The holders
//! apply it before they count any cell. The pages' answers, one after another, are the answer to the whole.

use super::allele_file::{AlleleFiles, Entry, Listed, code_of, letter_of};
use super::assembly::Place;
use super::client::header_of;
use super::filters::Filters;
use super::listed_indels::OtherSpellings;
use super::partial::IfPartial;
use super::plan::regions_of;
use super::{MAX_PLANNED_REGIONS, Query, mistake};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Holders, Result, Threshold};
use sluice_pileups::pileup::Change;
use sluice_pileups::selection::{Region, Regions};
use sluice_pileups::window::WIDTH;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

/// A page's alleles take about so many bytes at most, before they are compressed.
const LIST_BYTES: Threshold<usize> = Threshold::new(512 << 10, 32);
/// What a region takes in a plan.
const REGION_BYTES: usize = 10;

const END: Place = (u32::MAX, u32::MAX);

#[derive(Clone, Serialize, Deserialize)]
pub struct Page {
    span: Range<Place>,
    pub list: Option<List>,
    /// Whether it is any but the first.
    pub is_continued: bool,
}

/// Some alleles, to keep or else to leave out.
#[derive(Clone, Serialize, Deserialize)]
pub struct List {
    keeps: bool,
    contigs: BTreeMap<String, OnContig>,
}

/// Ascending positions from 0, each with an allele's [code](code_of).
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Steps", into = "Steps")]
struct OnContig(Vec<(u32, u64)>);

/// The same as they are sent: the distances between the positions, and the codes.
#[derive(Serialize, Deserialize)]
struct Steps(Vec<u32>, Vec<u64>);

impl From<OnContig> for Steps {
    fn from(OnContig(alleles): OnContig) -> Steps {
        let mut last = 0;
        let step = |(position, code): (u32, u64)| {
            (position.wrapping_sub(std::mem::replace(&mut last, position)), code)
        };
        let (steps, codes) = alleles.into_iter().map(step).unzip();
        Steps(steps, codes)
    }
}

impl From<Steps> for OnContig {
    fn from(Steps(steps, codes): Steps) -> OnContig {
        let positions = steps.into_iter().scan(0u32, |position, step| {
            *position = position.wrapping_add(step);
            Some(*position)
        });
        OnContig(positions.zip(codes).collect())
    }
}

impl List {
    fn of(entries: &[Entry], keeps: bool, contigs: &[(&str, u64)]) -> List {
        let on_contig = |same: &[Entry]| {
            let alleles = same.iter().map(|entry| (entry.position, entry.code)).collect();
            (contigs[same[0].contig as usize].0.to_owned(), OnContig(alleles))
        };
        let contigs = entries.chunk_by(|one, next| one.contig == next.contig).map(on_contig);
        List { keeps, contigs: contigs.collect() }
    }

    /// Whether a row passes. Fails if the list has another `REF` at its position, since it is then hardly
    /// of this assembly, and would keep or drop the wrong alleles.
    pub fn passes(
        &self,
        (contig, position): (&str, u64),
        letters: &[u8],
        change: &Change,
    ) -> io::Result<bool> {
        let all = self.contigs.get(contig).map_or(&[][..], |alleles| &alleles.0);
        let from = &all[all.partition_point(|(own, _)| u64::from(*own) + 1 < position)..];
        let here = from.iter().take_while(|(own, _)| u64::from(*own) + 1 == position);
        let letter = letters.first().copied().unwrap_or(b'N');
        let mut is_listed = false;
        for (_, code) in here {
            let listed = letter_of(*code);
            if listed != letter && listed != b'N' && letter != b'N' {
                return Err(mistake(format!(
                    "the file of alleles has the REF {} at {contig}:{position}, where the reference has \
                     {}; check its assembly, and that POS counts from 1",
                    listed as char, letter as char
                )));
            }
            is_listed |= *code == code_of(listed, change);
        }
        Ok(is_listed == self.keeps)
    }
}

impl Page {
    /// One that has only the header.
    pub fn empty() -> Page {
        Page { span: END..END, list: None, is_continued: false }
    }

    /// The positions at which it can have rows, given the contigs' numbers.
    pub fn regions(&self, numbers: &FxHashMap<&str, u32>) -> Regions {
        if let Some(List { keeps: true, contigs }) = &self.list {
            let known =
                contigs.iter().filter_map(|(name, all)| Some((*numbers.get(&**name)?, all)));
            let regions = known.flat_map(|(contig, OnContig(alleles))| {
                let at = move |start: u32| Region { contig, start, end: start.saturating_add(1) };
                alleles.iter().map(move |(position, _)| at(*position))
            });
            return Regions::new(regions.collect()).merge_within(WIDTH);
        }
        let Range { start: first, end: last } = self.span;
        let part_of = |contig| Region {
            contig,
            start: if contig == first.0 { first.1 } else { 0 },
            end: if contig == last.0 { last.1 } else { u32::MAX },
        };
        let contigs = (first.0..=last.0).take_while(|contig| (*contig as usize) < numbers.len());
        Regions::new(contigs.map(part_of).collect())
    }
}

/// How a question is divided.
pub struct Pages {
    /// It is `None` for a question that is asked at once.
    pages: Vec<Option<Page>>,
    /// The alleles of `--alleles-file`, if the job may not have counted them, and the contigs' names.
    pub(super) in_doubt: Option<(Vec<Entry>, Vec<String>)>,
}

impl Pages {
    pub(super) fn of(
        holders: &mut dyn Holders,
        query: &Query,
        files: &AlleleFiles,
        if_partial: IfPartial,
    ) -> Result<Pages> {
        if !files.are_given() && query.regions.len() <= MAX_PLANNED_REGIONS.get() {
            return Ok(Pages { pages: vec![None], in_doubt: None });
        }
        let header = header_of(holders)?;
        let contigs = Vec::from_iter(header.contigs());
        let numbers = FxHashMap::from_iter(contigs.iter().map(|(name, _)| *name).zip(0..));
        let mut warnings = Vec::new();
        let regions = Regions::new(regions_of(query, &numbers, &mut warnings)?);
        warnings.iter().for_each(|warning| holders.warn(warning));
        let others = OtherSpellings { if_partial: files.are_to_keep().then_some(if_partial) };
        let listed = files.read(
            holders,
            (&contigs, &numbers),
            Some(&regions).filter(|all| all.count() > 0),
            query.skips_unknown,
            query.filters.rechecks_indels.then_some(&others),
        )?;
        let mut entries = listed.as_ref().map_or(&[][..], |listed| &listed.entries);
        let keeps = listed.as_ref().map(|listed| listed.keeps);

        let mut cuts = cuts_of(entries, keeps == Some(true));
        let starts = regions.iter().map(|region| (region.contig, region.start));
        cuts.extend(starts.step_by(MAX_PLANNED_REGIONS.get()).skip(1).chain([(0, 0), END]));
        cuts.sort_unstable();
        cuts.dedup();
        let page = |ends: &[Place]| {
            let own;
            (own, entries) = entries.split_at(entries.partition_point(|one| one.place() < ends[1]));
            let list = keeps.map(|keeps| List::of(own, keeps, &contigs));
            Some(Page { span: ends[0]..ends[1], list, is_continued: ends[0] > (0, 0) })
        };
        let pages = cuts.windows(2).map(page).collect();
        let names = || contigs.iter().map(|(name, _)| name.to_string()).collect();
        let in_doubt = listed.filter(|listed| listed.keeps && header.has_gaps());
        let written = |Listed { mut entries, unwritten, .. }| {
            entries.retain(|entry| unwritten.binary_search(entry).is_err());
            (entries, names())
        };
        Ok(Pages { pages, in_doubt: in_doubt.map(written) })
    }

    /// Lets `ask` put each page of a query, and returns all the answers.
    pub(super) fn ask<T>(
        &self,
        query: &Query,
        mut ask: impl FnMut(&Query) -> Result<Vec<T>>,
    ) -> Result<Vec<T>> {
        let mut answers = Vec::new();
        for page in &self.pages {
            let filters = Filters { page: page.clone(), ..query.filters };
            answers.extend(ask(&Query { filters, ..query.clone() })?);
        }
        Ok(answers)
    }
}

/// The places before which some alleles are divided. Those to keep also become regions of the plan.
fn cuts_of(entries: &[Entry], keeps: bool) -> Vec<Place> {
    let bytes_of = |number: u64| number.max(1).ilog2() as usize / 7 + 1;
    let (mut cuts, mut bytes, mut last) = (Vec::new(), 0, 0);
    for entry in entries {
        if bytes >= LIST_BYTES.get() {
            cuts.push(entry.place());
            bytes = 0;
        }
        let step = entry.position.wrapping_sub(std::mem::replace(&mut last, entry.position));
        bytes += bytes_of(step.into()) + bytes_of(entry.code);
        bytes += if keeps && step > WIDTH { REGION_BYTES } else { 0 };
    }
    cuts
}
