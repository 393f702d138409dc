//! The samples' columns of a row of the VCF.

use super::call_filter::CallFilter;
use super::frequencies::AlleleCount;
use super::genotype::{Caller, Genotype};
use super::vcf::{number, numbers};
use crate::ploidy::Ploidy;
use serde::{Deserialize, Serialize};
use sluice_pileups::pileup::{Change, Counts};

/// The options that decide how counts are written, and change no row and no count.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Style {
    /// The samples' ploidy, if genotypes are called.
    pub genotypes: Option<Ploidy>,
    /// Whether a cell in which every read supports the reference ends after its depth.
    pub terse: bool,
}

impl Style {
    /// The same, with nothing about other samples than these.
    pub fn of_samples(&self, samples: &[&str]) -> Style {
        let genotypes = self.genotypes.as_ref().map(|ploidy| ploidy.of_samples(samples));
        Style { genotypes, ..*self }
    }
}

/// Writes the cells of some samples in one style.
pub struct Cells<'a> {
    style: &'a Style,
    /// The sexes that occur, and each sample's index among them.
    sexes: Vec<&'a str>,
    sex_of_sample: Vec<usize>,
    filter: CallFilter,
}

impl<'a> Cells<'a> {
    pub fn new(style: &'a Style, samples: &[&str]) -> Cells<'a> {
        let each = style.genotypes.iter().flat_map(|it| samples.iter().map(|name| it.sex_of(name)));
        let mut sexes = Vec::new();
        let place_of = |sex| {
            sexes.iter().position(|known| *known == sex).unwrap_or_else(|| {
                sexes.push(sex);
                sexes.len() - 1
            })
        };
        let sex_of_sample = each.map(place_of).collect();
        Cells { style, sexes, sex_of_sample, filter: CallFilter::default() }
    }

    /// The same, with the calls missing that fail a filter.
    pub fn filtered(self, filter: CallFilter) -> Cells<'a> {
        Cells { filter, ..self }
    }

    pub fn has_genotypes(&self) -> bool {
        self.style.genotypes.is_some()
    }

    pub fn ploidy(&self) -> Option<&Ploidy> {
        self.style.genotypes.as_ref()
    }

    /// A sample's ploidy at a place, if genotypes are called.
    pub fn ploidy_of(&self, (contig, position): (&str, u64), sample: usize) -> Option<u8> {
        let ploidy = self.style.genotypes.as_ref()?;
        Some(ploidy.at(contig, position, self.sexes[self.sex_of_sample[sample]]))
    }

    /// See [`Row::called`](super::Row::called).
    pub fn called(
        &self,
        (contig, position): (&str, u64),
        change: &Change,
        samples: &[Counts],
    ) -> impl Iterator<Item = AlleleCount> {
        let caller = Caller::of(change);
        let filter = &self.filter;
        let goes_by_depth = CallFilter { min_depth: 0, ..*filter }.passes_all();
        let count = move |(counts, ploidy): (&Counts, u8)| match goes_by_depth {
            _ if counts.site.depth < filter.min_depth => AlleleCount::default(),
            true => caller.count(counts, ploidy),
            false => filter.apply(counts, caller.call(counts, ploidy)).count(),
        };
        samples.iter().zip(self.ploidies(contig, position)).map(count)
    }

    /// Each sample's genotype, if those are called.
    pub fn genotypes(
        &self,
        (contig, position): (&str, u64),
        change: &Change,
        samples: &[Counts],
    ) -> impl Iterator<Item = Genotype> {
        let call_all = |caller: Caller| {
            let cells = samples.iter().zip(self.ploidies(contig, position));
            cells
                .map(move |(counts, ploidy)| self.filter.apply(counts, caller.call(counts, ploidy)))
        };
        self.has_genotypes().then(|| call_all(Caller::of(change))).into_iter().flatten()
    }

    /// Each sample's ploidy at a place, if genotypes are called.
    fn ploidies(&self, contig: &str, position: u64) -> impl Iterator<Item = u8> {
        let at = |sex| self.style.genotypes.as_ref().map(|ploidy| ploidy.at(contig, position, sex));
        let of_sex = Vec::from_iter(self.sexes.iter().copied().flat_map(at));
        self.sex_of_sample.iter().map(move |sex| of_sex[*sex])
    }

    /// Appends all that follows `INFO`. `position` counts from 1.
    pub fn write(
        &self,
        (contig, position): (&str, u64),
        change: &Change,
        samples: &[Counts],
        text: &mut Vec<u8>,
    ) {
        if samples.is_empty() {
            return text.push(b'\n');
        }
        let is_brief = |counts: &Counts| self.style.terse && counts.is_all_reference();
        if !self.has_genotypes() {
            text.extend(b"\tDP:AD:ADF:ADR");
            for counts in samples {
                match is_brief(counts) {
                    true => number(b'\t', counts.site.depth, text),
                    false => numbers(b"\t:,:,:,", counts.numbers(), text),
                }
            }
            return text.push(b'\n');
        }
        text.extend(b"\tGT:DP:AD:ADF:ADR:GQ:PL");
        for (counts, genotype) in
            samples.iter().zip(self.genotypes((contig, position), change, samples))
        {
            text.push(b'\t');
            text.extend(genotype.name.as_bytes());
            if is_brief(counts) {
                number(b':', counts.site.depth, text);
            } else {
                numbers(b"::,:,:,", counts.numbers(), text);
                write_confidence(&genotype, text);
            }
        }
        text.push(b'\n');
    }
}

/// Appends `GQ` and `PL`.
fn write_confidence(genotype: &Genotype, text: &mut Vec<u8>) {
    let Some(quality) = genotype.quality else { return text.extend(b":.:.") };
    number(b':', quality.into(), text);
    for (lead, likelihood) in b":,,".iter().zip(genotype.likelihoods.iter().flatten()) {
        number(*lead, (*likelihood).into(), text);
    }
}
