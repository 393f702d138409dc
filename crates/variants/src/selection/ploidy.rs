//! How many copies of each place a sample has, from files in the formats of `bcftools call`.

use super::{for_each_line, unknown_contig};
use crate::reference::Reference;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::Path;

/// Stands for any contig or any sex.
const ANY: &str = "*";
const EVERYWHERE: RangeInclusive<u64> = 0..=u64::MAX;

/// The tables that `bcftools call --ploidy` knows by these names.
#[derive(Clone, Copy, Debug, clap::ValueEnum, Serialize, Deserialize)]
#[value(rename_all = "verbatim")]
pub enum PloidyPreset {
    /// The human X, Y and mitochondrion in GRCh37 or hg19, with or without "chr"
    GRCh37,
    /// The same in GRCh38
    GRCh38,
    /// Males are haploid everywhere, and females diploid
    X,
    /// Males are haploid everywhere, and females have no copy
    Y,
    /// All samples are haploid
    #[value(name = "1")]
    Haploid,
    /// All samples are diploid
    #[value(name = "2")]
    Diploid,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ploidy {
    /// The rules of each contig, by its name. A later rule overrides an earlier one.
    rules: BTreeMap<String, Vec<Rule>>,
    /// Each listed sample's sex, or its ploidy as a digit.
    sexes: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Rule {
    /// Counted from 1.
    positions: RangeInclusive<u64>,
    sex: String,
    ploidy: u8,
}

impl Ploidy {
    pub fn of_preset(preset: PloidyPreset) -> Ploidy {
        let mut table = Ploidy::default();
        // Males are diploid in X's two pseudoautosomal regions, which lie outside these ranges.
        let mut human = |haploid_x: [RangeInclusive<u64>; 2]| {
            for [x, y, mitochondrion] in [["X", "Y", "MT"], ["chrX", "chrY", "chrM"]] {
                haploid_x.iter().for_each(|positions| table.add(x, positions.clone(), "M", 1));
                table.add(y, EVERYWHERE, "M", 1);
                table.add(y, EVERYWHERE, "F", 0);
                table.add(mitochondrion, EVERYWHERE, ANY, 1);
            }
        };
        match preset {
            PloidyPreset::GRCh37 => human([1..=60_000, 2_699_521..=154_931_043]),
            PloidyPreset::GRCh38 => human([1..=9_999, 2_781_480..=155_701_381]),
            PloidyPreset::X => table.add(ANY, EVERYWHERE, "M", 1),
            PloidyPreset::Y => {
                table.add(ANY, EVERYWHERE, "M", 1);
                table.add(ANY, EVERYWHERE, "F", 0);
            }
            PloidyPreset::Haploid => table.add(ANY, EVERYWHERE, ANY, 1),
            PloidyPreset::Diploid => {}
        }
        table
    }

    /// Reads lines of `CHROM FROM TO SEX PLOIDY`.
    pub fn read(path: &Path, reference: &Reference) -> Result<Ploidy> {
        let mut table = Ploidy::default();
        for_each_line(path, |line| {
            let malformed = "expected a contig, a first and a last position, a sex and a ploidy";
            let [contig, from, to, sex, ploidy] = Vec::from_iter(line.split_whitespace())[..]
            else {
                return Err(malformed.into());
            };
            let positions = match contig {
                ANY => EVERYWHERE,
                _ => from.parse().or(Err(malformed))?..=to.parse().or(Err(malformed))?,
            };
            table.add(contig, positions, sex, digit(ploidy).ok_or("a ploidy is 0, 1 or 2")?);
            Ok(())
        })?;
        // One table often serves for both spellings of the contigs, but some must be known.
        let mut contigs = table.rules.keys().filter(|name| *name != ANY);
        let is_known = |name: &String| reference.contig_id(name.as_bytes()).is_some();
        match contigs.clone().next() {
            Some(name) if !contigs.any(is_known) => {
                let problem = format!("{}: {}", path.display(), unknown_contig(name));
                Err(Failure::Input(problem))
            }
            _ => Ok(table),
        }
    }

    /// Reads lines of a sample and its sex or ploidy, or a pedigree.
    pub fn read_sexes(&mut self, path: &Path) -> Result<()> {
        let named = self.rules.values().flatten().map(|rule| rule.sex.as_str());
        let known = BTreeSet::from_iter(named.chain(["M", "F", "0", "1", "2"]));
        for_each_line(path, |line| {
            let (sample, sex) = match Vec::from_iter(line.split_whitespace())[..] {
                [sample, sex] if known.contains(sex) => (sample, sex),
                [_, sample, _, _, "1", ..] => (sample, "M"),
                [_, sample, _, _, "0" | "2", ..] => (sample, "F"),
                _ => {
                    let known = Vec::from_iter(known.iter().copied()).join(" ");
                    return Err(format!("expected a sample and one of {known}, or a PED line"));
                }
            };
            match self.sexes.insert(sample.into(), sex.into()) {
                Some(earlier) if earlier != sex => Err(format!("{sample} was {earlier} before")),
                _ => Ok(()),
            }
        })
    }

    fn add(&mut self, contig: &str, positions: RangeInclusive<u64>, sex: &str, ploidy: u8) {
        let rule = Rule { positions, sex: sex.into(), ploidy };
        self.rules.entry(contig.into()).or_default().push(rule);
    }

    /// A sample that is not listed is female, as in bcftools.
    pub fn sex_of(&self, sample: &str) -> &str {
        self.sexes.get(sample).map_or("F", String::as_str)
    }

    /// `position` counts from 1.
    pub fn at(&self, contig: &str, position: u64, sex: &str) -> u8 {
        let applies = |rule: &&Rule| {
            rule.positions.contains(&position) && (rule.sex == sex || rule.sex == ANY)
        };
        let by_rules = |contig| Some(self.rules.get(contig)?.iter().rfind(applies)?.ploidy);
        digit(sex).or_else(|| by_rules(contig)).or_else(|| by_rules(ANY)).unwrap_or(2)
    }
}

fn digit(ploidy: &str) -> Option<u8> {
    ploidy.parse().ok().filter(|ploidy| *ploidy <= 2)
}
