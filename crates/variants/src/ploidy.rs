//! How many copies of each place a sample has, from files in the formats of `bcftools call`.

use serde::{Deserialize, Serialize};
use sluice_mapreduce::cohort::Remarks;
use sluice_mapreduce::{Failure, Result};
use sluice_pileups::reference::Reference;
use sluice_pileups::selection::{
    CONTIG, TableColumn, TableRow, at_line, checksum, read_table, unknown_contig,
};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::Path;

/// Stands for any contig or any sex.
const ANY: &str = "*";
const EVERYWHERE: RangeInclusive<u64> = 0..=u64::MAX;

const RULE_COLUMNS: [TableColumn; 5] =
    [CONTIG, &["from", "start", "begin"], &["to", "end", "stop"], SEX, &["ploidy"]];
const SAMPLE_COLUMNS: [TableColumn; 3] =
    [&["sample", "sampleid", "samplename", "name", "id"], SEX, &["ploidy"]];
const SEX: TableColumn = &["sex", "gender"];

/// The length of X in some human assemblies, whose pseudoautosomal regions differ.
const HUMAN_X: [(u64, &str); 4] = [
    (154_913_754, "NCBI36"),
    (155_270_560, "GRCh37"),
    (156_040_895, "GRCh38"),
    (154_259_566, "T2T-CHM13"),
];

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
    pub fn of_preset(preset: PloidyPreset, reference: &Reference) -> Result<Ploidy> {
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
        let name = format!("{preset:?}");
        let xs = table.rules.keys().filter(|contig| contig.ends_with('X'));
        for x in xs.filter_map(|x| reference.contig_id(x.as_bytes())) {
            let length = reference.contigs()[x as usize].length;
            if let Some((_, other)) = HUMAN_X.iter().find(|it| it.0 == length && it.1 != name) {
                return Err(Failure::Input(format!(
                    "--ploidy {name}: the reference's X is that of {other}; give the table for that"
                )));
            }
        }
        table.checked(&format!("--ploidy {name}"), reference)
    }

    /// Reads lines of `CHROM FROM TO SEX PLOIDY`.
    pub fn read(path: &Path, reference: &Reference) -> Result<Ploidy> {
        let rules = read_table(
            path,
            &RULE_COLUMNS,
            |(TableRow::Plain(cells) | TableRow::Titled(cells))| {
                let malformed =
                    "expected a contig, a first and a last position, a sex and a ploidy";
                if cells[0].starts_with('#') {
                    return Ok(None);
                }
                let &[contig, from, to, sex, ploidy] = cells else { return Err(malformed.into()) };
                let positions = match contig {
                    ANY => EVERYWHERE,
                    _ => from.parse().or(Err(malformed))?..=to.parse().or(Err(malformed))?,
                };
                if positions.is_empty() || contig.is_empty() || sex.is_empty() {
                    return Err(malformed.into());
                }
                let ploidy = digit(ploidy).ok_or("a ploidy is 0, 1 or 2")?;
                Ok(Some((contig.to_owned(), positions, spelt(sex), ploidy)))
            },
        )?;
        let mut table = Ploidy::default();
        for (_, (contig, positions, sex, ploidy)) in rules.rows {
            table.add(&contig, positions, &sex, ploidy);
        }
        table.checked(&path.display().to_string(), reference)
    }

    /// One table often serves for both spellings of the contigs, but some must be known.
    fn checked(self, source: &str, reference: &Reference) -> Result<Ploidy> {
        let mut contigs = self.rules.keys().filter(|name| *name != ANY);
        let is_known = |name: &String| reference.contig_id(name.as_bytes()).is_some();
        match contigs.clone().next() {
            Some(name) if !contigs.any(is_known) => {
                Err(Failure::Input(format!("{source}: {}", unknown_contig(name))))
            }
            _ => Ok(self),
        }
    }

    /// Reads lines of a sample and its sex or ploidy, or a pedigree.
    pub fn read_sexes(&mut self, path: &Path) -> Result<()> {
        let named = self.rules.values().flatten().map(|rule| rule.sex.as_str());
        let known = BTreeSet::from_iter(named.chain(["M", "F", "0", "1", "2"]));
        let entries = read_table(path, &SAMPLE_COLUMNS, |row| {
            let (TableRow::Plain(cells) | TableRow::Titled(cells)) = row;
            let entry = match row {
                // Under this title a digit is hardly a ploidy.
                TableRow::Titled([_, sex, _]) if digit(sex).is_some() => {
                    return Err(
                        "write M or F for a sex, or give the column the title \"ploidy\"".into()
                    );
                }
                TableRow::Plain(&[sample, sex])
                | TableRow::Titled(&([sample, sex, ""] | [sample, "", sex])) => {
                    Some((sample, spelt(sex)))
                }
                TableRow::Plain(&[_, sample, _, _, "1", ..]) => Some((sample, "M".into())),
                TableRow::Plain(&[_, sample, _, _, "0" | "2", ..]) => Some((sample, "F".into())),
                _ => None,
            };
            let entry = entry.filter(|(sample, sex)| !sample.is_empty() && known.contains(&**sex));
            let entry = entry.map(|(sample, sex)| (sample.to_owned(), sex));
            // A sample's name may begin as a comment does, and no other sample is affected.
            if cells[0].starts_with('#') {
                return Ok(entry.filter(|(sample, _)| sample.starts_with('#')));
            }
            let known = Vec::from_iter(known.iter().copied()).join(" ");
            entry.map(Some).ok_or(format!("expected a sample and one of {known}, or a PED line"))
        })?;
        let mut commented = BTreeMap::new();
        for (line, (sample, sex)) in entries.rows {
            if sample.starts_with('#') {
                commented.insert(sample, sex);
            } else if let Some(earlier) = self.sexes.insert(sample.clone(), sex.clone())
                && earlier != sex
            {
                return Err(at_line(path, line, &format!("{sample} was {earlier} before")));
            }
        }
        let has_only_digits = self.sexes.values().all(|sex| digit(sex).is_some());
        let has_ones = self.sexes.values().any(|sex| sex == "1");
        if has_only_digits && has_ones && self.goes_by_sex() {
            return Err(Failure::Input(format!(
                "{}: a digit is a sample's ploidy everywhere, so the table by sex would apply to \
                 none of these; if they are PLINK's codes, write M for 1 and F for 2",
                path.display()
            )));
        }
        self.sexes.append(&mut commented);
        Ok(())
    }

    /// The sexes in the table that no sample has, other than `M` and `F`.
    pub fn unused_sexes(&self) -> BTreeSet<&str> {
        let mut named = BTreeSet::from_iter(self.rules.values().flatten().map(|it| &*it.sex));
        for used in self.sexes.values().map(String::as_str).chain([ANY, "M", "F"]) {
            named.remove(used);
        }
        named
    }

    /// Whether any rule is for one sex only.
    pub fn goes_by_sex(&self) -> bool {
        self.rules.values().flatten().any(|rule| rule.sex != ANY)
    }

    /// Whether a sample is male, and no rule tells that from female.
    pub fn overlooks_males(&self) -> bool {
        self.sexes.values().any(|sex| sex == "M")
            && !self.rules.values().flatten().any(|rule| rule.sex == "M" || rule.sex == "F")
    }

    /// A hash of the table, without the samples' sexes.
    pub fn checksum_of_rules(&self) -> u64 {
        checksum(&self.rules)
    }

    /// The same table, with the sexes of only these samples.
    pub fn of_samples(&self, samples: &[&str]) -> Ploidy {
        let listed = samples.iter().filter_map(|sample| self.sexes.get_key_value(*sample));
        let sexes = listed.map(|(sample, sex)| (sample.clone(), sex.clone())).collect();
        Ploidy { rules: self.rules.clone(), sexes }
    }

    /// The samples whose sex or ploidy is given.
    pub fn samples(&self) -> impl Iterator<Item = &String> {
        self.sexes.keys()
    }

    /// The sex or ploidy of each sample that differs from an unlisted one.
    pub fn remarks(&self) -> Remarks {
        let mut remarks = Remarks::default();
        for (sample, sex) in self.sexes.iter().filter(|(_, sex)| *sex != "F") {
            remarks.add(sample, sex);
        }
        remarks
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

/// A sex in capitals, and as one letter if it is "male" or "female".
fn spelt(sex: &str) -> String {
    match sex.to_uppercase() {
        word if word == "MALE" || word == "FEMALE" => word[..1].into(),
        other => other,
    }
}

fn digit(ploidy: &str) -> Option<u8> {
    ploidy.parse().ok().filter(|ploidy| *ploidy <= 2)
}
