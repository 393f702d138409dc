//! Finds the *strays* of a window: the reads that show one of its listed indels further right.

use super::{Calling, are_cut_between, shifted_right};
use crate::rows::SpillBuffer;
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_mapreduce::{Result, Workspace};
use sluice_pileups::lookahead::Lookahead;
use sluice_pileups::pileup::{
    Allele, Change, Counts, Elsewhere, Lookup, Pileup, Strands, decode_strands,
};
use sluice_pileups::window::{Key, Window, undecodable};

/// Those of some alleles of one window that take the reads of other spellings.
#[derive(Default)]
pub struct Repeats {
    /// Their offsets do not fall.
    repeats: Vec<Repeat>,
    /// How many alleles it has been given.
    alleles: usize,
    most_steps: u16,
    /// If mates are counted once: an allele at the first and at the last position of each repeat, in ascending order.
    ends: Vec<Allele>,
}

struct Repeat {
    /// Its place among all the alleles.
    number: usize,
    site: Allele,
    steps: u16,
}

impl Repeats {
    /// Takes the next allele. Their offsets must not fall.
    pub fn push(&mut self, allele: &Allele, calling: Calling) {
        if let Calling::WithSpellingsOfHalves(steps) = calling {
            for offset in [allele.offset, allele.offset + steps] {
                if let Err(place) = self.ends.binary_search_by_key(&offset, |end| end.offset) {
                    self.ends.insert(place, Allele { offset, change: Change::Snv(0) });
                }
            }
        }
        if let Calling::WithSpellings(steps @ 1..) | Calling::WithSpellingsOfHalves(steps) = calling
        {
            self.repeats.push(Repeat { number: self.alleles, site: allele.clone(), steps });
            self.most_steps = self.most_steps.max(steps);
        }
        self.alleles += 1;
    }

    pub fn is_empty(&self) -> bool {
        self.repeats.is_empty()
    }

    /// The number and the allele of the site that an indel is another spelling of.
    pub fn site_of(&self, shown: &Allele) -> Option<(usize, &Allele)> {
        let is_spelled = |Repeat { site, steps, .. }: &&Repeat| {
            let distance = shown.offset - site.offset;
            distance <= *steps && shifted_right(&site.change, distance) == shown.change
        };
        let found = self.close_before(shown.offset).find(is_spelled)?;
        Some((found.number, &found.site))
    }

    /// Where the positions end that the rows before `end` need.
    pub fn needed_end(&self, end: u16) -> u16 {
        let ends = self.close_before(end).map(|repeat| repeat.site.offset + repeat.steps + 1);
        ends.fold(end, u16::max)
    }

    /// Those that begin before an offset and may reach it.
    fn close_before(&self, offset: u16) -> impl Iterator<Item = &Repeat> {
        let before = self.repeats.partition_point(|repeat| repeat.site.offset < offset);
        let is_close = move |repeat: &&Repeat| offset - repeat.site.offset <= self.most_steps;
        self.repeats[..before].iter().rev().take_while(is_close)
    }

    /// Those inside which the mates of a pileup are cut.
    fn cut_in(&self, pileup: &[u8]) -> Result<Vec<&Repeat>> {
        if self.ends.is_empty() {
            return Ok(Vec::new());
        }
        let mut lookup = Lookup::new(&self.ends);
        let (counts, _) = lookup.count(pileup).ok_or_else(undecodable)?;
        let at = |offset: u16| counts[self.ends.partition_point(|end| end.offset < offset)].site;
        let is_cut = |Repeat { site, steps, .. }: &&Repeat| {
            are_cut_between(at(site.offset), at(site.offset + steps))
        };
        Ok(self.repeats.iter().filter(is_cut).collect())
    }

    /// Visits the strays of one record: the [site](Repeats::site_of), and some reads for it or that it has no call.
    pub fn for_each_stray(
        &self,
        key: &[u8],
        value: &[u8],
        mut visit: impl FnMut(usize, &Allele, Elsewhere),
    ) -> Result<()> {
        if self.repeats.is_empty() {
            return Ok(());
        }
        let mut offer = |shown: &Allele, [forward, reverse]: Strands| {
            if let Some((number, site)) = self.site_of(shown) {
                visit(
                    number,
                    site,
                    Elsewhere::Reads((forward + reverse).try_into().unwrap_or(u32::MAX)),
                );
            }
        };
        if Key::is_pileup(key) {
            let mut pileup = Pileup::default();
            pileup.decode_alleles(value).ok_or_else(undecodable)?;
            pileup.indels.iter().for_each(|(shown, reads)| offer(shown, *reads));
            for repeat in self.cut_in(value)? {
                visit(repeat.number, &repeat.site, Elsewhere::Uncalled(0));
            }
        } else {
            offer(&Key::long_indel_of(key)?, decode_strands(value).ok_or_else(undecodable)?);
        }
        Ok(())
    }
}

/// Each sample's strays in one window, as far as its records have gone by.
pub struct Strays {
    window: Window,
    repeats: Repeats,
    /// The reads, by the sample's name and the site.
    reads: FxHashMap<Vec<u8>, FxHashMap<Allele, Elsewhere>>,
}

impl Strays {
    pub fn new(window: Window, repeats: Repeats) -> Strays {
        Strays { window, repeats, reads: FxHashMap::default() }
    }

    pub fn add_pileup(&mut self, sample: &[u8], value: &[u8]) -> Result<()> {
        self.add(sample, &self.window.key(), value)
    }

    fn add(&mut self, sample: &[u8], key: &[u8], value: &[u8]) -> Result<()> {
        self.repeats.for_each_stray(key, value, |_, site, reads| {
            let of_sample = self.reads.entry(sample.into()).or_default();
            of_sample.entry(site.clone()).or_default().join(reads);
        })
    }

    /// Ends a window whose pileups have all been added, and lets `go_on` have the records of its long indels.
    /// A site's record comes before those of its other spellings, so they are all read ahead if that matters.
    pub fn finish(
        mut self,
        workspace: &Workspace,
        records: &mut Lookahead<'_>,
        go_on: impl FnOnce(&Strays, &mut Lookahead<'_>) -> Result<()>,
    ) -> Result<()> {
        if !self.repeats.repeats.iter().any(|repeat| repeat.site.change.is_long()) {
            return go_on(&self, records);
        }
        let mut long_indels = SpillBuffer::new(workspace);
        while let Some((key, value)) = records.next_under(&self.window.key())? {
            self.add(Key::long_indel_sample(key)?, key, value)?;
            long_indels.push(key, value)?;
        }
        go_on(&self, &mut Lookahead::new(&mut long_indels.records()))
    }

    /// The sites that have any, each once.
    pub fn sites(&self) -> impl Iterator<Item = &Allele> {
        FxHashSet::from_iter(self.reads.values().flat_map(FxHashMap::keys)).into_iter()
    }

    /// Adds a sample's strays to its counts at some alleles, whose offsets do not fall.
    pub fn add_to(&self, sample: &[u8], alleles: &[Allele], counts: &mut [Counts]) {
        for (site, reads) in self.reads.get(sample).into_iter().flatten() {
            let first = alleles.partition_point(|allele| allele.offset < site.offset);
            let mut here = alleles[first..].iter().take_while(|next| next.offset == site.offset);
            if let Some(place) = here.position(|allele| allele == site) {
                counts[first + place].elsewhere.join(*reads);
            }
        }
    }
}
