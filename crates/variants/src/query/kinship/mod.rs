//! `--kinship`: the duplicates and relatives among the samples, and whether a pedigree fits them.
//!
//! A first round surveys the rows, as for [sample statistics](super::quality). The *markers* are then the common
//! autosomal SNVs of windows that are spread over the genome, so the cost does not grow with that. The holders send
//! every sample's [`genotypes`] there, and the client compares them to find [`relatives`], allowing for [`dropout`] and
//! [`linkage`]. It sets those beside what is [`expected`]. journal/verdicts-need-evidence.md has the reasons.

mod dropout;
mod expected;
mod genotypes;
mod linkage;
mod relatives;
#[cfg(test)]
mod simulated;

pub use genotypes::answer;

use super::frame::{Frame, Kind, Value};
use super::names::SampleNames;
use super::pages::Pages;
use super::pedigree::Pedigree;
use super::quality::{Markers, Survey};
use super::{Query, Question, read_packed};
use expected::{Expected, Verdict};
use genotypes::Genotypes;
use relatives::{Chance, DEGREES, Relation};
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_mapreduce::{Failure, Holders, Reach, Result};
use std::collections::BTreeSet;

/// About so many markers show a pair of the third degree among 100,000 samples, and take 4 kB of each.
const MARKERS: u64 = 16_000;
/// Thin or linked markers tell less. Up to so many times more are then taken, and so many calls of all samples.
const MOST_MARKERS: u64 = 16 * MARKERS;
const MOST_CALLS: u64 = 10_000 * MARKERS;
/// Such a second round aims to show this kinship.
const WANTED_KINSHIP: f64 = 0.035;
/// A warning names so many pairs or samples at most.
const MAX_NAMED: usize = 10;
/// What the markers show of a sample is tried with so many others.
const PARTNERS: usize = 4;

/// Asks the holders, and makes the table. A pair must have one of the query's chosen samples, which is not among the
/// `old` ones.
pub(super) fn ask(
    holders: &mut dyn Holders,
    query: &Query,
    pages: &Pages,
    old: &[String],
    pedigree: Option<&Pedigree>,
) -> Result<Vec<Frame>> {
    let (genotypes, chance) = &ask_for_genotypes(holders, query, pages)?;
    let names = Vec::from_iter(genotypes.names.iter().map(String::as_str));
    if let Some(pedigree) = pedigree {
        let known = FxHashSet::from_iter(names.iter().copied());
        pedigree.check_columns(|name| known.contains(name))?;
    }
    let mut chosen = FxHashSet::from_iter(query.chosen_among(&query.samples, &names)?);
    old.iter().for_each(|name| _ = chosen.remove(name.as_str()));
    let is_chosen = Vec::from_iter(names.iter().map(|name| chosen.contains(name)));
    let exclusion =
        SampleNames { chosen: Vec::new(), chosen_lists: Vec::new(), ..query.samples.clone() };
    let kept = FxHashSet::from_iter(query.chosen_among(&exclusion, &names)?);
    let has_some_markers =
        |sample| chance.unlinked().least_kinship(&genotypes.compare(sample, sample)) < DEGREES[0];
    match usual_least_kinship(genotypes, chance) {
        Some(usual) => check_markers(holders, genotypes, &is_chosen, chance, usual),
        // A pedigree's lines show what is undecided, and linked markers can still rule out a parent.
        None if pedigree.is_some() && (0..names.len()).any(has_some_markers) => holders.warn(
            "--kinship: these markers are too few or too closely linked to show any relatives",
        ),
        None => return Err(too_few_markers()),
    }

    let mut pairs = BTreeSet::from_iter(relatives::find(genotypes, &is_chosen, chance));
    let mut expected = pedigree.map(Expected::by);
    if let Some(expected) = &mut expected {
        if !names.iter().any(|name| expected.names(name)) {
            let why = format!("--pedigree names none of the samples; spell them like {}", names[0]);
            return Err(Failure::Input(why));
        }
        let numbers = FxHashMap::from_iter(names.iter().copied().zip(0..));
        let absent = expected.people().filter(|name| !numbers.contains_key(name));
        let absent = Vec::from_iter(absent.map(String::from));
        warn_of(
            holders,
            "--pedigree: nothing is checked for those whom the output lacks:",
            &absent,
        );
        let numbered = |[one, other]: [&str; 2]| Some([*numbers.get(one)?, *numbers.get(other)?]);
        let stated = expected.close_pairs().into_iter().filter_map(numbered);
        pairs.extend(
            stated.filter(|pair: &[usize; 2]| pair.iter().any(|sample| is_chosen[*sample])),
        );
    }

    pairs.retain(|pair| pair.iter().all(|sample| kept.contains(names[*sample])));

    let (mut contradicted, mut lines) = (Vec::new(), Vec::new());
    for [one, other] in pairs {
        let (pair, shared) = ([names[one], names[other]], genotypes.compare(one, other));
        let mut line = Vec::from(pair.map(Value::Text));
        line.push(shared.kinship().map_or(Value::Missing, Value::Float));
        line.push(match chance.relation(&shared) {
            Relation::Undecided if !chance.shows_relatives(&shared) => Value::Missing,
            relation => Value::Text(relation.name()),
        });
        line.extend([shared.markers, shared.opposite].map(|count| Value::Integer(count.into())));
        match &mut expected {
            Some(expected) if pair.iter().all(|name| expected.names(name)) => {
                let (stated, verdict) = expected.judge(pair, &shared, chance);
                line.extend([stated.name(), verdict.name()].map(Value::Text));
                contradicted.extend((verdict == Verdict::Contradicted).then(|| pair.join(" and ")));
            }
            Some(_) => line.extend([Value::Missing; 2]),
            None => {}
        }
        lines.push(line);
    }
    warn_of(holders, "the reads contradict the pedigree for", &contradicted);
    Ok(Frame::series(&columns(pedigree.is_some()), lines.into_iter()))
}

fn columns(has_pedigree: bool) -> Vec<(String, Kind)> {
    let mut columns = vec![
        ("sample_a", Kind::Text),
        ("sample_b", Kind::Text),
        ("kinship", Kind::Float),
        ("relation", Kind::Text),
        ("markers", Kind::Integer),
        ("ibs0", Kind::Integer),
    ];
    columns.extend(
        [("pedigree", Kind::Text), ("check", Kind::Text)].into_iter().filter(|_| has_pedigree),
    );
    columns.into_iter().map(|(title, kind)| (title.into(), kind)).collect()
}

/// Those of the whole cohort, so that the choice of samples changes no verdict. The survey checks that choice.
fn ask_for_genotypes(
    holders: &mut dyn Holders,
    query: &Query,
    pages: &Pages,
) -> Result<(Genotypes, Chance)> {
    let survey = Query { question: Question::Kinship(None), ..query.clone() };
    let surveys = pages.ask(&survey, |page| holders.ask(Reach::Rows, page.selection()))?;
    let surveys: Vec<Survey> =
        surveys.iter().map(|path| read_packed(path)).collect::<Result<_>>()?;
    let markers_for = |wanted| Markers::spread(surveys.clone(), wanted).ok_or_else(too_few_markers);
    let mut measure = |markers: Markers| {
        let question = Question::Kinship(Some(markers));
        let measuring = Query { question, samples: SampleNames::default(), ..survey.clone() };
        let answers = pages.ask(&measuring, |page| holders.ask(Reach::Rows, page.selection()))?;
        let genotypes = Genotypes::read(&answers)?;
        let chance = Chance::among(&genotypes);
        Ok((genotypes, chance))
    };
    let first = markers_for(MARKERS)?;
    let (genotypes, chance) = measure(first.clone())?;
    let most = MOST_MARKERS.min(MOST_CALLS / genotypes.names.len().max(1) as u64);
    let more = markers_for(markers_needed(&genotypes, &chance).min(most).max(MARKERS))?;
    if more == first { Ok((genotypes, chance)) } else { measure(more) }
}

/// How many markers like these would show the third degree in the median sample.
fn markers_needed(genotypes: &Genotypes, chance: &Chance) -> u64 {
    match usual_least_kinship(genotypes, chance) {
        Some(usual) if usual <= DEGREES[3] => MARKERS,
        Some(usual) => (MARKERS as f64 * (usual / WANTED_KINSHIP).powi(2)) as u64,
        None => MOST_MARKERS,
    }
}

fn too_few_markers() -> Failure {
    Failure::Input(
        "--kinship needs some hundreds of common SNVs outside X and Y, which are not linked and have a depth \
         of 8 or of --min-depth, and these are too few; ask about more of the genome"
            .into(),
    )
}

/// The least kinship that the markers show of the median sample, among those of which they show any.
fn usual_least_kinship(genotypes: &Genotypes, chance: &Chance) -> Option<f64> {
    // A pair has fewer markers than either sample, so this takes the best of a few partners.
    let samples = genotypes.names.len();
    let least_of = |sample: usize| {
        let partners = (1..samples.clamp(2, PARTNERS + 1)).map(|step| (sample + step) % samples);
        let least = partners.map(|other| chance.least_kinship(&genotypes.compare(sample, other)));
        least.fold(f64::INFINITY, f64::min)
    };
    let least = (0..samples).map(least_of);
    let mut sound = Vec::from_iter(least.filter(|least| *least < DEGREES[0]));
    sound.sort_unstable_by(f64::total_cmp);
    sound.get(sound.len() / 2).copied()
}

/// An empty answer would pass for "nobody is related", so this says what the markers cannot show.
fn check_markers(
    holders: &dyn Holders,
    genotypes: &Genotypes,
    is_chosen: &[bool],
    chance: &Chance,
    usual: f64,
) {
    // Relatives of the third degree have 0.0625 on average, and many have less.
    if usual > 0.05 {
        holders.warn(&format!(
            "--kinship: these markers show no pair whose kinship is under about {usual:.2}"
        ));
    }
    let is_thin = |sample: &usize| {
        let least = chance.least_kinship(&genotypes.compare(*sample, *sample));
        is_chosen[*sample] && least > DEGREES[1].max(1.5 * usual)
    };
    let thin = (0..is_chosen.len()).filter(is_thin).map(|sample| genotypes.names[sample].clone());
    warn_of(
        holders,
        "--kinship: too few markers are called to show even the parents of",
        &Vec::from_iter(thin),
    );
}

fn warn_of(holders: &dyn Holders, lead: &str, all: &[String]) {
    match all.split_at_checked(MAX_NAMED) {
        _ if all.is_empty() => {}
        Some((some, more @ [_, ..])) => {
            holders.warn(&format!("{lead} {}, and {} more", some.join(", "), more.len()))
        }
        _ => holders.warn(&format!("{lead} {}", all.join(", "))),
    }
}
