//! How many copies of each place a sample has, from files in the formats of `bcftools call`.

use serde::{Deserialize, Serialize};
use sluice_mapreduce::cohort::Remarks;
use sluice_mapreduce::{Failure, Result, name_hash};
use sluice_pileups::reference::{Contig, Reference};
use sluice_pileups::selection::{
    CONTIG, TableColumn, TableRow, TableShape, at_line, beyond_contig, checksum, is_in_order,
    plain_name, read_table, unknown_contig,
};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::Path;

/// Stands for any contig or any sex.
const ANY: &str = "*";
const EVERYWHERE: RangeInclusive<u64> = 0..=u64::MAX;

const RULE_COLUMNS: [TableColumn; 5] =
    [CONTIG, &["from", "start", "begin"], &["to", "end", "stop"], SEX, &["ploidy"]];
const RULES: TableShape<'static> = TableShape {
    columns: &RULE_COLUMNS,
    remarks: &[&[], &["bp"], &["bp"]],
    counts_from: Some(1),
    has_samples: false,
    explains_itself: |cells| matches!(cells, [_, _, _, "M" | "F" | ANY, "0" | "1" | "2"]),
    may_be_at: |title, place| is_in_order(&RULE_COLUMNS, title, place),
};
const SEXES: TableShape<'static> = TableShape {
    columns: &[&["sample", "sampleid", "samplename", "iid", "name", "id"], SEX, &["ploidy"], PLINK],
    remarks: &[],
    counts_from: None,
    has_samples: true,
    explains_itself: |cells| match cells {
        [_, "M" | "F"] => true,
        [_, sample, _, _, "0" | "1" | "2", "-9" | "0" | "1" | "2"] => sample.len() > 1,
        _ => false,
    },
    may_be_at: |title, place| !SEX.contains(&title) || place == 1 || place == 4,
};
const SEX: TableColumn = &["sex", "gender"];
/// These titles mark a pedigree, in which 1 is male and 2 is female.
const PLINK: TableColumn = &[
    "iid",
    "familyid",
    "pat",
    "father",
    "fatherid",
    "paternal",
    "paternalid",
    "dad",
    "dadid",
    "matid",
];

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
    /// Those that a summary has in place of these. To be written anywhere else, they must [get their names](Ploidy::of_samples).
    #[serde(skip)]
    pub unnamed_sexes: UnnamedSexes,
}

/// For each sex, the ascending hashes of the names that have it.
///
/// A list may name people who are not in a version, and a summary can outlast the job and its options under later ones. No
/// erasure would look for a name there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UnnamedSexes(BTreeMap<String, Vec<u64>>);

impl UnnamedSexes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn of(&self, sample: &str) -> Option<&str> {
        let hash = (!self.is_empty()).then(|| name_hash(sample))?;
        self.0.iter().find(|(_, hashes)| hashes.binary_search(&hash).is_ok()).map(|(sex, _)| &**sex)
    }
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
        // Further spellings are added only for a reference that has them, since the rules are in stores' keys.
        for contig in reference.contigs() {
            if let Some(rules) = table.rules.get(&plain_name(&contig.name)).cloned() {
                table.rules.entry(contig.name.to_string()).or_insert(rules);
            }
        }
        let name = format!("{preset:?}");
        let has = |plain: &str| reference.contigs().iter().any(|it| plain_name(&it.name) == plain);
        let is_unknown_x = |contig: &&Contig| {
            contig.name.trim_start_matches("chr") == "23"
                || HUMAN_X.iter().any(|(length, _)| *length == contig.length)
        };
        if table.rules.contains_key("X")
            && !has("X")
            && let Some(contig) = reference.contigs().iter().find(is_unknown_x)
        {
            return Err(Failure::Input(format!(
                "--ploidy {name}: the reference seems to call X {}; give a table with --ploidy-file",
                contig.name
            )));
        }
        let xs = table.rules.keys().filter(|contig| plain_name(contig) == "X");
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

    /// Reads lines of `CHROM FROM TO SEX PLOIDY`. One for a place that the reference lacks is refused, unless it
    /// repeats another in a second spelling, or `allows_unused`.
    pub fn read(path: &Path, reference: &Reference, allows_unused: bool) -> Result<Ploidy> {
        let rules =
            read_table(path, &RULES, |(TableRow::Plain(cells) | TableRow::Titled(cells))| {
                let malformed =
                    "expected a contig, a first and a last position, a sex and a ploidy";
                let &[contig, from, to, sex, ploidy] = cells else { return Err(malformed.into()) };
                let positions = match contig {
                    ANY if (from, to) == (ANY, ANY) => EVERYWHERE,
                    ANY => return Err("a line for all contigs has * for both positions".into()),
                    _ => from.parse().or(Err(malformed))?..=to.parse().or(Err(malformed))?,
                };
                if positions.is_empty() || contig.is_empty() || sex.is_empty() {
                    return Err(malformed.into());
                }
                let ploidy = digit(ploidy).ok_or("a ploidy is 0, 1 or 2")?;
                Ok(Some((contig.to_owned(), positions, spelt(sex), ploidy)))
            })?;
        let mut table = Ploidy::default();
        if rules.rows.is_empty() {
            return Err(Failure::Input(format!("{}: it has no line of ploidy", path.display())));
        }
        let find = |name: &str| {
            reference.contig_id(name.as_bytes()).map(|id| &reference.contigs()[id as usize])
        };
        let applied = rules.rows.iter().filter(|(_, (contig, ..))| find(contig).is_some());
        let applied = BTreeSet::from_iter(applied.map(|(_, (contig, positions, sex, ploidy))| {
            (plain_name(contig), positions.start(), sex, ploidy)
        }));
        let spellings =
            BTreeSet::from_iter(reference.contigs().iter().map(|contig| plain_name(&contig.name)));
        for (line, (contig, positions, sex, ploidy)) in &rules.rows {
            let (name, first) = (plain_name(contig), positions.start());
            let unused = match find(contig) {
                Some(found) => beyond_contig((contig, found.length), first.saturating_sub(1)),
                None if contig == ANY => None,
                None if applied.contains(&(name.clone(), first, sex, ploidy)) => None,
                None if spellings.contains(&name) => {
                    return Err(at_line(path, *line, &unknown_contig(contig)));
                }
                None => Some(unknown_contig(contig)),
            };
            if let Some(why) = unused.filter(|_| !allows_unused) {
                return Err(at_line(path, *line, &format!("{why}, or give --allow-unused-lines")));
            }
            table.add(contig, positions.clone(), sex, *ploidy);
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

    /// Reads the sexes that samples are checked against, for which a ploidy will not do.
    pub fn read_sexes_to_check(path: &Path) -> Result<Ploidy> {
        let mut table = Ploidy::default();
        table.add(ANY, EVERYWHERE, "M", 1);
        table.read_sexes(path)?;
        if !table.sexes.values().any(|sex| sex == "M" || sex == "F") {
            let why = format!("{}: it gives no sample's sex; write M or F", path.display());
            return Err(Failure::Input(why));
        }
        Ok(table)
    }

    /// Reads lines of a sample and its sex or ploidy, or a pedigree. One whose sex is unknown there is not listed.
    pub fn read_sexes(&mut self, path: &Path) -> Result<()> {
        let named = self.rules.values().flatten().map(|rule| rule.sex.as_str());
        let known = BTreeSet::from_iter(named.chain(["M", "F", "0", "1", "2"]));
        let entries = read_table(path, &SEXES, |row| {
            let is_sex = |cell: &str| matches!(&*spelt(cell), "M" | "F");
            let entry = match row {
                TableRow::Titled(&[sample, code, "", mark]) if !mark.is_empty() => match code {
                    "0" | "NA" => return Ok(None),
                    _ => Some((sample, of_plink(code))),
                },
                // Under this title a digit is hardly a ploidy.
                TableRow::Titled([_, sex, ..]) if digit(sex).is_some() => {
                    return Err(
                        "write M or F for a sex, or give the column the title \"ploidy\"".into()
                    );
                }
                TableRow::Plain(&[sample, sex])
                | TableRow::Titled(&([sample, sex, "", _] | [sample, "", sex, _])) => {
                    Some((sample, spelt(sex)))
                }
                // This is some other table of many columns, unless the parents are called F and M.
                TableRow::Plain(&[_, _, father, mother, ..])
                    if is_sex(father) != is_sex(mother) =>
                {
                    return Err(
                        "this is no PED line; give the table the titles sample and sex".into()
                    );
                }
                // PLINK splits at spaces too, and so may find the sex before the fifth cell.
                TableRow::Plain(&[_, _, father, mother, ..])
                    if format!("{father} {mother}")
                        .split_whitespace()
                        .nth(2)
                        .and_then(digit)
                        .is_some() =>
                {
                    return Err("this PED line mixes spaces with another separator; use one".into());
                }
                TableRow::Plain(&[_, _, _, _, "0", ..]) => return Ok(None),
                TableRow::Plain(&[_, sample, _, _, code @ ("1" | "2"), ..]) => {
                    Some((sample, of_plink(code)))
                }
                _ => None,
            };
            let entry = entry.filter(|(sample, sex)| !sample.is_empty() && known.contains(&**sex));
            let entry = entry.map(|(sample, sex)| (sample.to_owned(), sex));
            let known = Vec::from_iter(known.iter().copied()).join(" ");
            entry.map(Some).ok_or(format!("expected a sample and one of {known}, or a PED line"))
        })?;
        for (line, (sample, sex)) in entries.rows {
            if let Some(earlier) = self.sexes.insert(sample.clone(), sex.clone())
                && earlier != sex
            {
                return Err(at_line(path, line, &format!("{sample} was {earlier} before")));
            }
        }
        let has_only_digits = self.sexes.values().all(|sex| digit(sex).is_some());
        let has_ones = self.sexes.values().any(|sex| sex == "1");
        if has_only_digits && has_ones && self.goes_by_sex() {
            return Err(Failure::Input(format!(
                "{}: a digit is a sample's ploidy everywhere, so none of these would have a \
                 sex; if they are PLINK's codes, write M for 1 and F for 2",
                path.display()
            )));
        }
        // A sample's name may begin as a comment does, and no other sample is affected.
        let commented = entries.doubtful.into_iter().map(|(_, entry)| entry);
        self.sexes.extend(commented.filter(|(sample, _)| sample.starts_with('#')));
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
        let listed = |sample: &&str| Some(((*sample).into(), self.listed_sex_of(sample)?.into()));
        let sexes = samples.iter().filter_map(listed).collect();
        Ploidy { rules: self.rules.clone(), sexes, ..Ploidy::default() }
    }

    /// The sexes for a summary that has only these contigs, which are those that can change a ploidy there. Without
    /// contigs they are all.
    pub fn unnamed_sexes_for(&self, contigs: Option<&[Contig]>) -> UnnamedSexes {
        let goes_by_sex = |contig: &str| {
            self.rules.get(contig).is_some_and(|rules| rules.iter().any(|rule| rule.sex != ANY))
        };
        let names = contigs.into_iter().flatten().map(|contig| contig.name.as_str());
        let sex_matters = names.chain([ANY]).any(goes_by_sex);
        let mut hashes = self.unnamed_sexes.0.clone();
        for (sample, sex) in &self.sexes {
            if contigs.is_none() || digit(sex).is_some() || sex_matters && sex != "F" {
                hashes.entry(sex.clone()).or_default().push(name_hash(sample));
            }
        }
        hashes.values_mut().for_each(|hashes| hashes.sort_unstable());
        UnnamedSexes(hashes)
    }

    /// Each listed sample's sex, or its ploidy as a digit.
    pub fn sexes_mut(&mut self) -> &mut BTreeMap<String, String> {
        &mut self.sexes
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
        for (sex, hashes) in self.unnamed_sexes.0.iter().filter(|(sex, _)| *sex != "F") {
            remarks.add_hashed(hashes, sex);
        }
        remarks
    }

    fn add(&mut self, contig: &str, positions: RangeInclusive<u64>, sex: &str, ploidy: u8) {
        let rule = Rule { positions, sex: sex.into(), ploidy };
        self.rules.entry(contig.into()).or_default().push(rule);
    }

    /// A sample that is not listed is female, as in bcftools. Where that matters, the job must allow it.
    pub fn sex_of(&self, sample: &str) -> &str {
        self.listed_sex_of(sample).unwrap_or("F")
    }

    pub fn listed_sex_of(&self, sample: &str) -> Option<&str> {
        self.sexes.get(sample).map(String::as_str).or_else(|| self.unnamed_sexes.of(sample))
    }

    /// Every sex that [`Ploidy::sex_of`] gives, in ascending order.
    pub fn sexes(&self) -> Vec<&str> {
        let mut sexes = BTreeSet::from(["F"]);
        sexes.extend(self.sexes.values().chain(self.unnamed_sexes.0.keys()).map(String::as_str));
        sexes.into_iter().collect()
    }

    /// `position` counts from 1.
    pub fn at(&self, contig: &str, position: u64, sex: &str) -> u8 {
        let applies = |rule: &&Rule| {
            rule.positions.contains(&position) && (rule.sex == sex || rule.sex == ANY)
        };
        let by_rules = |contig| Some(self.rules.get(contig)?.iter().rfind(applies)?.ploidy);
        digit(sex).or_else(|| by_rules(contig)).or_else(|| by_rules(ANY)).unwrap_or(2)
    }

    /// Where the longest of a contig's rules begins by which males are haploid. One for all contigs begins at 0.
    pub fn start_of_haploid_males(&self, contig: &str) -> Option<u64> {
        let rules = [contig, ANY].into_iter().filter_map(|name| self.rules.get(name)).flatten();
        let haploid = rules.filter(|rule| rule.ploidy == 1 && matches!(&*rule.sex, "M" | ANY));
        let longest = haploid.max_by_key(|rule| rule.positions.end() - rule.positions.start())?;
        Some(*longest.positions.start())
    }

    /// The ploidy of all these sexes, if they have one.
    pub fn shared_at(&self, contig: &str, position: u64, sexes: &[&str]) -> Option<u8> {
        let mut all = sexes.iter().map(|sex| self.at(contig, position, sex));
        all.next().filter(|first| all.all(|other| other == *first))
    }
}

/// A sex in capitals, and as one letter if it is "male" or "female".
fn spelt(sex: &str) -> String {
    match sex.to_uppercase() {
        word if word == "MALE" || word == "FEMALE" => word[..1].into(),
        other => other,
    }
}

/// The sex that a pedigree means by a cell.
fn of_plink(code: &str) -> String {
    spelt(match code {
        "1" => "M",
        "2" => "F",
        other => other,
    })
}

fn digit(ploidy: &str) -> Option<u8> {
    ploidy.parse().ok().filter(|ploidy| *ploidy <= 2)
}
