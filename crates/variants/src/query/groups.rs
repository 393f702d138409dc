//! Allele frequencies, in all samples and in the groups of a table.
//!
//! A group's fields end in its name, as `bcftools +fill-tags` has them: `AC_EUR`. If the groups come from
//! several columns, the column's title comes before that: `AC_population_EUR`. As there, a cell may name
//! several groups, with commas.

use crate::output::{AlleleCount, Row};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, Result};
use sluice_pileups::selection::{
    PassedOver, TableRow, TableShape, UsersTable, at_line, is_in_order, marks_a_missing_value,
    read_table, title_letters,
};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::Write;
use std::path::Path;

/// Each adds three fields to every row.
const MAX_GROUPS: usize = 1000;
const SAMPLE: &[&str] = &["sample", "sampleid", "samplename", "iid", "name", "id"];
const GROUP: &[&str] = &["group", "population", "pop"];

/// The groups of a table.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Groups {
    /// What follows `AC` in the name of each one's field.
    suffixes: Vec<String>,
    /// Each sample that is listed, and its groups.
    samples: Vec<(String, Vec<u32>)>,
    /// The comments that are rows if a sample has this name, each with the number of its line.
    doubtful: BTreeMap<String, u64>,
}

impl Groups {
    /// Whether a table has named any groups or samples.
    pub fn are_given(&self) -> bool {
        !(self.suffixes.is_empty() && self.samples.is_empty() && self.doubtful.is_empty())
    }

    /// The file and the columns that a value of `--groups` names.
    pub fn split(argument: &str) -> (&Path, Vec<&str>) {
        match argument.rsplit_once(':').filter(|_| !Path::new(argument).exists()) {
            Some((path, columns)) => (path.as_ref(), columns.split(',').collect()),
            None => (argument.as_ref(), Vec::new()),
        }
    }

    /// If it `skips_missing`, a mark such as `NA` stands for no group.
    pub fn read(argument: &str, skips_missing: bool, warnings: &mut Vec<String>) -> Result<Groups> {
        let (path, titles) = Groups::split(argument);
        let refuse = |why: String| Failure::Input(format!("--groups {argument}: {why}"));
        let (mut cells_of, mut table) = (BTreeMap::new(), read_rows(path, &titles)?);
        let mut missing = PassedOver::default();
        let cells = table.rows.iter_mut().flat_map(|(_, (_, cells))| cells);
        for cell in cells.filter(|cell| skips_missing && marks_a_missing_value(cell)) {
            missing.add(&std::mem::take(cell));
        }
        warnings.extend(missing.warning("--groups", "marks of a missing value"));
        let named = |cells: &'_ Vec<String>| {
            let columns = cells.iter().enumerate();
            let all = columns.flat_map(|(column, cell)| {
                labels(cell).map(move |label| (column, label.to_owned()))
            });
            BTreeSet::from_iter(all).into_iter()
        };
        let groups = table.rows.iter().flat_map(|(_, (_, cells))| named(cells));
        let groups = Vec::from_iter(BTreeSet::from_iter(groups));
        for (line, (sample, cells)) in table.rows {
            if let Some(cell) = cells.iter().find(|cell| may_be_a_decimal(cell)) {
                let why = format!(
                    "{cell} may be one number or two groups; write a decimal point, or give the \
                     groups names that begin with a letter"
                );
                return Err(at_line(path, line, &why));
            }
            for (column, label) in named(&cells) {
                let is_group = |name: &str| groups.binary_search(&(column, name.into())).is_ok();
                check_label(&label, is_group).map_err(|why| at_line(path, line, &why))?;
            }
            if cells_of.get(&sample).is_some_and(|earlier| *earlier != cells) {
                return Err(at_line(path, line, &format!("{sample} was in another group before")));
            }
            cells_of.insert(sample, cells);
        }
        if titles.len() > 1 {
            titles.iter().try_for_each(|title| check_alphabet(title)).map_err(refuse)?;
        }
        let suffix = |(column, name): &(usize, String)| {
            let title = if titles.len() > 1 { format!("_{}", titles[*column]) } else { "".into() };
            let is_unfit = |sign: char| !sign.is_ascii_alphanumeric() && sign != '.';
            format!("{title}_{name}").replace(is_unfit, "_")
        };
        let (suffixes, mut seen) = (Vec::from_iter(groups.iter().map(suffix)), BTreeSet::new());
        if !(1..=MAX_GROUPS).contains(&groups.len()) {
            return Err(refuse(format!("it has {} groups; give 1 to {MAX_GROUPS}", groups.len())));
        }
        if let Some(suffix) = suffixes.iter().find(|suffix| !seen.insert(suffix.to_lowercase())) {
            return Err(refuse(format!("two groups would have the field AC{suffix}; rename one")));
        }
        let numbers = |cells| named(cells).flat_map(|group| groups.binary_search(&group));
        let samples = cells_of.iter().map(|(sample, cells)| {
            (sample.clone(), numbers(cells).map(|group| group as u32).collect())
        });
        let doubtful = table.doubtful.into_iter().map(|(line, (sample, _))| (sample, line));
        Ok(Groups { suffixes, samples: samples.collect(), doubtful: doubtful.collect() })
    }

    /// Sorts these samples into the groups, and warns of those that the table lacks. A line that names none of
    /// `all` the output's samples and resembles one of those may be misspelt.
    pub fn of<'a>(
        &self,
        names: &[&str],
        all: impl FnOnce() -> Result<Vec<&'a str>>,
        warnings: &mut Vec<String>,
    ) -> Result<Grouping> {
        if let Some((name, line)) = names.iter().find_map(|name| self.doubtful.get_key_value(*name))
        {
            return Err(Failure::Input(format!(
                "--groups: line {line} may be a comment, or the sample {name}; remove it, or put \
                 another column before the samples'"
            )));
        }
        let listed = self.samples.iter().map(|(sample, groups)| (sample.as_str(), &groups[..]));
        let listed = HashMap::<_, _>::from_iter(listed);
        let unlisted = Vec::from_iter(names.iter().filter(|name| !listed.contains_key(**name)));
        if let Some(first) = unlisted.first().filter(|_| !listed.is_empty()) {
            if unlisted.len() == names.len() {
                let why = format!("--groups lists none of the samples; spell them like {first}");
                return Err(Failure::Input(why));
            }
            let known = BTreeSet::from_iter(all()?);
            let lines = self.samples.iter().map(|(sample, _)| sample.as_str());
            let strangers = lines.filter(|sample| !known.contains(sample));
            let strangers = HashMap::<_, _>::from_iter(
                strangers.flat_map(|name| likenesses(name).map(|like| (like, name))),
            );
            let resembled =
                |name: &str| likenesses(name).iter().find_map(|like| strangers.get(like));
            if let Some((first, other)) =
                unlisted.iter().find_map(|name| Some((name, resembled(name)?)))
            {
                return Err(Failure::Input(format!(
                    "--groups lacks the sample {first}, and has {other}, which is none; correct \
                     that, or give each sample a line, with an empty cell for no group"
                )));
            }
            let count = unlisted.len();
            warnings.push(format!("--groups lacks {count} of the samples, such as {first}"));
        }
        let (mut classes, mut numbers) = (Vec::new(), HashMap::new());
        let class_of = |name: &&str| {
            let groups = listed.get(name).copied().unwrap_or_default();
            *numbers.entry(groups).or_insert_with(|| {
                classes.push(groups.to_vec());
                classes.len() as u32 - 1
            })
        };
        let class_of_sample = names.iter().map(class_of).collect();
        let suffixes = [String::new()].into_iter().chain(self.suffixes.clone()).collect();
        Ok(Grouping { suffixes, classes, class_of_sample })
    }
}

/// A misspelt name keeps one of these: its digits but for leading zeros, or if it has none, its first or last two letters.
fn likenesses(name: &str) -> [String; 2] {
    let with_zeros = name.replace('O', "0");
    let numbers = with_zeros.split(|sign: char| !sign.is_ascii_digit());
    let digits = String::from_iter(numbers.map(|number| number.trim_start_matches('0')));
    let letters = title_letters(name);
    match digits.is_empty() {
        true => [letters.chars().take(2).collect(), letters.chars().rev().take(2).collect()],
        false => [digits, letters],
    }
}

/// The groups that a cell names. A comma before a space is part of a name, as in "Han, Beijing".
fn labels(cell: &str) -> impl Iterator<Item = &str> {
    let is_list = !cell.contains(", ");
    let all = cell.split(move |sign| is_list && sign == ',').map(str::trim);
    all.filter(|label| !matches!(*label, "" | "."))
}

/// Whether a comma has a digit on either side, as in `1,5` or `dose 2,5 mg`.
fn may_be_a_decimal(cell: &str) -> bool {
    cell.as_bytes().windows(3).any(|signs| matches!(signs, [b'0'..=b'9', b',', b'0'..=b'9']))
}

fn check_label(label: &str, is_group: impl Fn(&str) -> bool) -> std::result::Result<(), String> {
    let mut parts = label.split([',', ';', '|']).map(str::trim).filter(|part| *part != label);
    if marks_a_missing_value(label) {
        Err(format!(
            "{label} may mark a missing value; give --skip-unknown if so, or rename the group"
        ))
    } else if let Some(part) = parts.find(|part| is_group(part)) {
        Err(format!(
            "{label:?} may be one group, or a list that has {part}; rename it, or write a list \
             with commas and no spaces"
        ))
    } else {
        check_alphabet(label)
    }
}

/// A VCF's fields are named in ASCII, and something of the name must be left. An accent that is a sign of its own
/// would make two groups of names that look alike.
fn check_alphabet(name: &str) -> std::result::Result<(), String> {
    let has_loose_accent = name.contains(|sign| ('\u{300}'..='\u{36f}').contains(&sign));
    match name.is_ascii()
        || !has_loose_accent && name.contains(|sign: char| sign.is_ascii_alphabetic())
    {
        true => Ok(()),
        false => Err(format!("{name} cannot be part of a field's name; spell it with A to Z")),
    }
}

/// Each line's number, its sample, and her cell in each of these columns, or else in the only other.
fn read_rows(path: &Path, titles: &[&str]) -> Result<UsersTable<SampleLine>> {
    let spelt = Vec::from_iter(titles.iter().map(|title| title_letters(title)));
    let spelt = Vec::from_iter(spelt.iter().map(|title| [title.as_str()]));
    let mut columns = vec![SAMPLE];
    columns.extend(spelt.iter().map(|title| &title[..]).chain(titles.is_empty().then_some(GROUP)));
    let is_title = |cell: &str| SAMPLE.contains(&&*title_letters(cell));
    let may_be_at = |title: &str, place| is_in_order(&[SAMPLE, GROUP], title, place);
    let shape = TableShape {
        columns: &columns,
        remarks: &[],
        counts_from: None,
        has_samples: true,
        may_be_at,
        explains_itself: |_| false,
    };
    let table = read_table(path, &shape, |row| match row {
        TableRow::Plain([first, _]) if titles.is_empty() && is_title(first) => Ok(None),
        TableRow::Plain(_) if !titles.is_empty() => {
            Err(format!("expected a line of titles, with sample and {}", titles.join(", ")))
        }
        TableRow::Titled([sample, cells @ ..]) if !sample.is_empty() => {
            Ok(Some((sample.to_string(), cells.iter().map(|cell| cell.to_string()).collect())))
        }
        TableRow::Plain([title, second])
            if title_letters(second).starts_with("sample") && is_title(second) =>
        {
            Err(format!("name the column of the groups, as FILE:{title}"))
        }
        TableRow::Plain(&[sample]) if !sample.contains([' ', ',', ';']) => {
            Ok(Some((sample.into(), vec![String::new()])))
        }
        TableRow::Plain(&[sample, group]) => Ok(Some((sample.into(), vec![group.into()]))),
        _ => Err("expected a sample and its group; name any further column as FILE:TITLE".into()),
    })?;
    let found = Vec::from_iter(table.titles.iter().map(|title| title_letters(title)));
    match titles.iter().find(|title| !found.contains(&title_letters(title))) {
        Some(title) => Err(Failure::Input(format!(
            "{} has no column {title:?}, only {}",
            path.display(),
            table.titles.join(", ")
        ))),
        None => Ok(table),
    }
}

type SampleLine = (String, Vec<String>);

/// The groups of a plan's samples. Those who are in the same groups are a *class*, and are counted together.
#[derive(Serialize, Deserialize)]
pub struct Grouping {
    /// The first is empty, and stands for all samples.
    pub suffixes: Vec<String>,
    /// The groups of each class, not counting that first.
    classes: Vec<Vec<u32>>,
    class_of_sample: Vec<u32>,
}

impl Grouping {
    /// Whether [`Groups::of`] could have made it.
    pub fn is_sound(&self) -> bool {
        self.suffixes.len() <= MAX_GROUPS + 1
            && self.classes.len() <= self.class_of_sample.len()
            && self.classes.iter().flatten().all(|group| *group as usize + 1 < self.suffixes.len())
            && self.class_of_sample.iter().all(|class| (*class as usize) < self.classes.len())
    }

    /// Whether it has any group but that of all samples.
    pub fn has_groups(&self) -> bool {
        self.suffixes.len() > 1
    }

    /// One count for each suffix.
    pub fn count(&self, row: &Row<'_>) -> Vec<AlleleCount> {
        let mut of_class = vec![AlleleCount::default(); self.classes.len()];
        for (called, class) in row.called().zip(&self.class_of_sample) {
            of_class[*class as usize].add(called);
        }
        let mut counts = vec![AlleleCount::default(); self.suffixes.len()];
        for (groups, count) in self.classes.iter().zip(of_class) {
            let fields = groups.iter().map(|group| *group as usize + 1).chain([0]);
            fields.for_each(|field| counts[field].add(count));
        }
        counts
    }

    /// The lines by which a VCF's header defines the fields.
    pub fn definitions(&self) -> String {
        let fields = [
            ("AC", "A,Type=Integer", "Copies of the allele in the called genotypes"),
            ("AN", "1,Type=Integer", "Copies of the site in the called genotypes"),
            ("AF", "A,Type=Float", "AC divided by AN"),
        ];
        let mut text = String::new();
        for suffix in &self.suffixes {
            let group = suffix.replacen('_', ", in the group ", 1);
            for (key, shape, what) in fields {
                let id = format_args!("ID={key}{suffix},Number={shape}");
                _ = writeln!(text, "##INFO=<{id},Description=\"{what}{group}\">");
            }
        }
        text
    }
}

#[test]
fn only_leading_zeros_leave_a_name_alike() {
    let is_alike = |name| likenesses(name).iter().any(|like| likenesses("S010").contains(like));
    assert_eq!(["S10", "S01O", "S001", "S100"].map(is_alike), [true, true, false, false]);
}
