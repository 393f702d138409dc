//! `--kinship`: the duplicates and relatives among the samples, and whether a pedigree fits them.
//!
//! A first round surveys the rows, as for [sample statistics](super::quality). The *markers* are then the common
//! autosomal SNVs of windows that are spread over the genome, so the cost does not grow with that. The holders send
//! every sample's [`genotypes`] there, and the client compares them to find [`relatives`]. It sets those beside what is
//! [`expected`]. journal/questions.md has the reasons.

mod expected;
mod genotypes;
mod relatives;

pub use genotypes::answer;

use super::frame::{Frame, Kind, Value};
use super::names::SampleNames;
use super::pages::Pages;
use super::pedigree::Pedigree;
use super::quality::Markers;
use super::{Query, Question, read_packed};
use expected::{Expected, Verdict};
use genotypes::Genotypes;
use relatives::{Chance, DEGREES};
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_mapreduce::{Failure, Holders, Reach, Result};
use std::collections::BTreeSet;

/// About so many markers show a pair of the third degree among 100,000 samples, and take 4 kB of each.
const MARKERS: u64 = 16_000;
/// A warning names so many pairs or samples at most.
const MAX_NAMED: usize = 10;

/// Asks the holders, and makes the table. A pair must have one of the query's chosen samples, which is not among the
/// `old` ones.
pub(super) fn ask(
    holders: &mut dyn Holders,
    query: &Query,
    pages: &Pages,
    old: &[String],
    pedigree: Option<&Pedigree>,
) -> Result<Vec<Frame>> {
    let genotypes = &ask_for_genotypes(holders, query, pages)?;
    let names = Vec::from_iter(genotypes.names.iter().map(String::as_str));
    let asked =
        SampleNames { excluded: Vec::new(), excluded_lists: Vec::new(), ..query.samples.clone() };
    let mut warnings = Vec::new();
    let mut chosen =
        FxHashSet::from_iter(asked.among(&names, query.skips_unknown.then_some(&mut warnings))?);
    warnings.iter().for_each(|warning| holders.warn(warning));
    old.iter().for_each(|name| _ = chosen.remove(name.as_str()));
    let is_chosen = Vec::from_iter(names.iter().map(|name| chosen.contains(name)));
    let pairs_of = |samples: usize| samples as u64 * samples.saturating_sub(1) as u64 / 2;
    let chance =
        &Chance::among(genotypes, pairs_of(names.len()) - pairs_of(names.len() - chosen.len()));
    check_markers(holders, genotypes, &is_chosen, chance)?;

    let mut pairs = BTreeSet::from_iter(relatives::find(genotypes, &is_chosen, chance));
    let mut expected = pedigree.map(Expected::by);
    if let Some(expected) = &mut expected {
        if !names.iter().any(|name| expected.names(name)) {
            let why = format!("--pedigree names none of the samples; spell them like {}", names[0]);
            return Err(Failure::Input(why));
        }
        let numbers = FxHashMap::from_iter(names.iter().copied().zip(0..));
        let numbered = |[one, other]: [&str; 2]| Some([*numbers.get(one)?, *numbers.get(other)?]);
        let stated = expected.close_pairs().into_iter().filter_map(numbered);
        pairs.extend(
            stated.filter(|pair: &[usize; 2]| pair.iter().any(|sample| is_chosen[*sample])),
        );
    }

    let (mut contradicted, mut lines) = (Vec::new(), Vec::new());
    for [one, other] in pairs {
        let (pair, shared) = ([names[one], names[other]], genotypes.compare(one, other));
        let is_sure = chance.shows_relatives(&shared)
            || shared.kinship() < Some(DEGREES[3]) && chance.least_kinship(&shared) < DEGREES[1];
        let mut line = Vec::from(pair.map(Value::Text));
        line.push(shared.kinship().map_or(Value::Missing, Value::Float));
        line.push(if is_sure { Value::Text(shared.relation().name()) } else { Value::Missing });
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

/// Those of all samples that are not left out.
fn ask_for_genotypes(holders: &mut dyn Holders, query: &Query, pages: &Pages) -> Result<Genotypes> {
    let samples =
        SampleNames { chosen: Vec::new(), chosen_lists: Vec::new(), ..query.samples.clone() };
    let survey = Query { question: Question::Kinship(None), samples, ..query.clone() };
    let surveys = pages.ask(&survey, |page| holders.ask(Reach::Rows, page.selection()))?;
    let surveys = surveys.iter().map(|path| read_packed(path)).collect::<Result<_>>()?;
    let markers = Markers::spread(surveys, MARKERS).ok_or_else(too_few_markers)?;
    let measuring = Query { question: Question::Kinship(Some(markers)), ..survey };
    Genotypes::read(&pages.ask(&measuring, |page| holders.ask(Reach::Rows, page.selection()))?)
}

fn too_few_markers() -> Failure {
    Failure::Input(
        "--kinship needs some hundreds of common SNVs outside X and Y, which are not linked and have a depth \
         of 8 or of --min-depth, and these are too few; ask about more of the genome"
            .into(),
    )
}

/// An empty answer would pass for "nobody is related", so this says what the markers cannot show.
fn check_markers(
    holders: &dyn Holders,
    genotypes: &Genotypes,
    is_chosen: &[bool],
    chance: &Chance,
) -> Result<()> {
    let least_of = |sample: usize| chance.least_kinship(&genotypes.compare(sample, sample));
    let least = Vec::from_iter((0..is_chosen.len()).map(least_of));
    let mut sound = Vec::from_iter(least.iter().copied().filter(|least| *least < DEGREES[0]));
    sound.sort_unstable_by(f64::total_cmp);
    let usual = *sound.get(sound.len() / 2).ok_or_else(too_few_markers)?;
    // Relatives of the third degree have 0.0625 on average.
    if usual > 0.0625 {
        holders.warn(&format!(
            "--kinship: these markers show no pair whose kinship is under about {usual:.2}"
        ));
    }
    let is_thin =
        |sample: &usize| is_chosen[*sample] && least[*sample] > DEGREES[1].max(1.5 * usual);
    let thin = (0..least.len()).filter(is_thin).map(|sample| genotypes.names[sample].clone());
    warn_of(
        holders,
        "--kinship: too few markers are called to show even the parents of",
        &Vec::from_iter(thin),
    );
    Ok(())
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
