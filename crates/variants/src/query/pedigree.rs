//! Who is whose child, from a PED file or a table with the titles sample, father and mother.

use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, Result};
use sluice_pileups::selection::{
    TableColumn, TableRow, TableShape, at_line, read_table, title_letters,
};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

const COLUMNS: [TableColumn; 3] = [
    &[
        "iid",
        "individualid",
        "individual",
        "sample",
        "sampleid",
        "child",
        "childid",
        "proband",
        "probandid",
        "name",
        "id",
    ],
    &["pat", "father", "fatherid", "paternal", "paternalid", "patid", "pid", "dad", "dadid"],
    &["mat", "mother", "motherid", "maternal", "maternalid", "matid", "mid", "mom", "momid"],
];
/// These titles are known not to stand for a parent.
const OTHER_TITLES: [&str; 8] =
    ["fid", "family", "familyid", "sex", "gender", "pheno", "phenotype", "affected"];
const SHAPE: TableShape<'static> = TableShape {
    columns: &COLUMNS,
    remarks: &[],
    counts_from: None,
    has_samples: true,
    explains_itself: |cells| matches!(cells, [_, _, _, _, "0" | "1" | "2", "-9" | "0" | "1" | "2"]),
    may_be_at: |title, place| {
        COLUMNS.iter().position(|column| column.contains(&title)).is_none_or(|own| own + 1 == place)
    },
};
/// What stands for an unknown parent. Taken for a name, it would make siblings of all who have it.
const NOBODY: [&str; 14] =
    ["", "0", "0.0", "-9", "-1", ".", "-", "?", "NA", "N/A", "#N/A", "None", "null", "unknown"];
/// A longer line of ancestors means that somebody is their own.
const MAX_GENERATIONS: usize = 64;
const ADVICE: &str = "use the titles sample, father and mother, or else a PED file's six columns";

fn is_nobody(name: &str) -> bool {
    NOBODY.iter().any(|word| word.eq_ignore_ascii_case(name))
}

/// Where a line could be one of titles.
#[derive(Clone, Copy, PartialEq)]
enum MayBeTitles {
    Nowhere,
    AtTheTop,
    Anywhere,
}

/// That goes by the titles of columns that a PED line has elsewhere. A single one may be a person's name, as `mother`
/// is, so it counts only among words.
fn may_be_titles(row: TableRow<'_>) -> MayBeTitles {
    let TableRow::Plain(cells) = row else { return MayBeTitles::Nowhere };
    let is_word = |cell: &&str| !is_nobody(cell) && cell.parse::<f64>().is_err();
    let is_misplaced =
        |(place, cell): &(usize, &&str)| !(SHAPE.may_be_at)(&title_letters(cell), *place);
    // A PED line's later cells may say what its sample is, such as `proband`.
    let misplaced = Vec::from_iter(cells.iter().enumerate().filter(is_misplaced));
    match misplaced[..] {
        [_, (..4, _), ..] => MayBeTitles::Anywhere,
        [_, ..] if cells.iter().all(is_word) => MayBeTitles::AtTheTop,
        _ => MayBeTitles::Nowhere,
    }
}

/// Why a column with an unknown title may be the parent's that a table lacks.
fn doubt_of_titles(titles: &[String]) -> Option<String> {
    let has = |column: &[&str], title: &String| column.contains(&title_letters(title).as_str());
    let parents = ["father", "mother"].into_iter().zip(&COLUMNS[1..]);
    let mut lacking = parents.filter(|(_, column)| !titles.iter().any(|title| has(column, title)));
    let is_known = |title: &&String| {
        COLUMNS.iter().any(|column| has(column, title)) || has(&OTHER_TITLES, title)
    };
    let (parent, _) = lacking.next()?;
    let unknown = titles.iter().find(|title| !is_known(title))?;
    Some(format!(
        "no column has the title {parent}; give that to {unknown:?} if it is meant, or else to an empty column"
    ))
}

/// Each person's father and mother, where they are known.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pedigree {
    parents: BTreeMap<String, [Option<String>; 2]>,
    doubts: Doubts,
}

/// A line without titles that lacks a PED file's sex and phenotype, so that nothing in it shows what its cells are.
struct ShortLine {
    family: String,
    /// Whether no cell says that somebody is unknown, or gives a sex.
    has_only_names: bool,
}

impl ShortLine {
    fn of(row: TableRow<'_>) -> Option<ShortLine> {
        let TableRow::Plain(cells @ [family, _, father, mother, rest @ ..]) = row else {
            return None;
        };
        let has_sex = matches!(rest, ["0" | "1" | "2" | "-9" | "M" | "F" | "male" | "female", ..]);
        let is_unknown = |parent: &str| !parent.is_empty() && is_nobody(parent);
        let has_only_names = !has_sex && !is_unknown(father) && !is_unknown(mother);
        let is_whole = has_sex && cells.len() >= 6;
        (!is_whole).then(|| ShortLine { family: (*family).into(), has_only_names })
    }
}

/// What only the cohort's names can tell of a table that was read as a PED file.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Doubts {
    path: PathBuf,
    /// The first line with its people, if no other line names any of them. It may have titles that we do not know.
    top: Option<(u64, Vec<String>)>,
    /// The families that are not named after one of the table's people, each with its first line.
    families: BTreeMap<String, u64>,
}

/// A sample, its parents, and what else its line shows.
type Entry = (String, [Option<String>; 2], Option<ShortLine>, MayBeTitles);

impl Doubts {
    fn of(path: &Path, rows: &[(u64, Entry)]) -> Doubts {
        fn people_in((_, (child, parents, ..)): &(u64, Entry)) -> impl Iterator<Item = &String> {
            parents.iter().flatten().chain([child])
        }
        let mut doubts =
            Doubts { path: path.to_string_lossy().as_ref().into(), ..Doubts::default() };
        let mut people = BTreeSet::from_iter(rows.iter().skip(1).flat_map(people_in));
        if let [first @ (line, (_, _, Some(short), _)), _, ..] = rows
            && short.has_only_names
            && !people_in(first).any(|name| people.contains(name))
        {
            doubts.top = Some((*line, people_in(first).cloned().collect()));
        }
        people.extend(rows.iter().take(1).flat_map(people_in));
        for (line, (_, _, short, _)) in rows {
            if let Some(short) = short.as_ref().filter(|short| !people.contains(&short.family)) {
                doubts.families.entry(short.family.clone()).or_insert(*line);
            }
        }
        doubts
    }
}

impl Pedigree {
    pub fn read(path: &Path) -> Result<Pedigree> {
        let table = read_table(path, &SHAPE, |row| {
            let (TableRow::Titled(&[child, father, mother])
            | TableRow::Plain(&[_, child, father, mother, ..])) = row
            else {
                return Err("expected a PED line: a family, a sample, a father and a mother".into());
            };
            let known = |name: &str| (!is_nobody(name)).then(|| name.to_owned());
            match (known(child), [father, mother].map(known)) {
                (None, _) => Err("this line names no sample".into()),
                (_, [Some(father), Some(mother)]) if father == mother => {
                    Err(format!("{father} is both the father and the mother"))
                }
                (Some(child), parents) => {
                    Ok(Some((child, parents, ShortLine::of(row), may_be_titles(row))))
                }
            }
        })?;
        let top = table.rows.first().filter(|(_, (.., titles))| *titles != MayBeTitles::Nowhere);
        let later = table.rows.iter().find(|(_, (.., titles))| *titles == MayBeTitles::Anywhere);
        if let Some((line, _)) = top.or(later) {
            return Err(at_line(path, *line, &format!("this may be a line of titles; {ADVICE}")));
        }
        if let Some(why) = doubt_of_titles(&table.titles) {
            return Err(Failure::Input(format!("{}: {why}", path.display())));
        }
        let doubts = Doubts::of(path, &table.rows);
        let mut people = BTreeMap::new();
        for (line, (child, parents, ..)) in table.rows {
            if people.get(&child).is_some_and(|earlier| *earlier != parents) {
                return Err(at_line(path, line, &format!("{child} had other parents before")));
            }
            people.insert(child, parents);
        }
        let pedigree = Pedigree { parents: people, doubts };
        let refuse = |why: String| Failure::Input(format!("{}: {why}", path.display()));
        if pedigree.parents.is_empty() {
            return Err(refuse("this file names no sample".into()));
        }
        pedigree.generations().map_err(|name| {
            refuse(format!("{name} is their own ancestor, or descends from somebody who is"))
        })?;
        Ok(pedigree)
    }

    /// Fails if the cohort's samples show that the table's columns may be others than those of a PED file.
    pub fn check_columns(&self, is_sample: impl Fn(&str) -> bool) -> Result<()> {
        let Doubts { path, top, families } = &self.doubts;
        if let Some((line, people)) = top
            && !people.iter().any(|name| is_sample(name))
        {
            let why = format!("this may be a line of titles, since it names no sample; {ADVICE}");
            return Err(at_line(path, *line, &why));
        }
        match families.iter().find(|(family, _)| is_sample(family)) {
            Some((family, line)) => {
                let why = format!("the sample {family} stands in the place of a family; {ADVICE}");
                Err(at_line(path, *line, &why))
            }
            None => Ok(()),
        }
    }

    /// Those who have a line.
    pub fn people(&self) -> impl Iterator<Item = &str> {
        self.parents.keys().map(String::as_str)
    }

    /// A person's father and mother.
    pub fn parents_of(&self, name: &str) -> [Option<&str>; 2] {
        self.parents.get(name).map_or([None; 2], |parents| parents.each_ref().map(Option::as_deref))
    }

    /// The length of each one's longest line of ancestors, or else somebody whose line has no end.
    pub fn generations(&self) -> std::result::Result<BTreeMap<&str, usize>, &str> {
        let mut generations = BTreeMap::<&str, usize>::new();
        loop {
            let mut has_changed = false;
            for name in self.people() {
                let above = |parent| generations.get(parent).copied().unwrap_or(0) + 1;
                let own = self.parents_of(name).into_iter().flatten().map(above).max().unwrap_or(0);
                if own > MAX_GENERATIONS {
                    return Err(name);
                }
                has_changed |= generations.insert(name, own) != Some(own);
            }
            if !has_changed {
                return Ok(generations);
            }
        }
    }
}
