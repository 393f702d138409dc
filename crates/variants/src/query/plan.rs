//! Checks a query against the header of an output, and says which of its parts and batches can answer.

use super::alleles::{NamedAllele, PlacedAllele};
use super::carriers::Compared;
use super::coverage::{Lines, Targets};
use super::filters::Filters;
use super::groups::Grouping;
use super::names::{SampleNames, Samples};
use super::region_names::RegionNames;
use super::{Query, Question, mistake, pack, unpack};
use crate::options::Thresholds;
use crate::output::{AlleleCount, Header, Part, Places, Row, Table};
use crate::summary::Summary;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::cohort::{BatchesRead, Version};
use sluice_mapreduce::{Failure, KeyRange, PartBytes, Result, Selection, SelectionPlan, Threshold};
use sluice_pileups::selection::{
    OR_SKIP, PassedOver, Region, Regions, beyond_contig, no_region_left, parse_known_regions,
    parse_regions,
};
use sluice_pileups::window::Window;
use std::io;

/// A query that touches more stretches of windows than this is put to every part.
const MAX_KEY_RANGES: Threshold<usize> = Threshold::new(4096, 2);

/// A [`Query`] that makes sense for its output.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Plan {
    pub question: Question,
    pub places: Places,
    /// If present, no other row at those places is meant.
    pub alleles: Option<Vec<PlacedAllele>>,
    /// Whether their amendments have a cell for every sample of the cohort.
    pub amends_cohort: bool,
    /// Those that are read.
    pub samples: Samples,
    /// Present if carriers are set beside other samples.
    pub compared: Option<Compared>,
    pub frequencies: Option<Grouping>,
    /// Whether carriers have the whole cohort's `AC`, `AN` and `AF`, in place of those.
    pub shows_cohort: bool,
    pub has_own_sums: bool,
    pub filters: Filters,
    /// Present if carriers have the names of their regions.
    pub names: Option<RegionNames>,
    /// The job's, unless its header is too old to have them.
    pub thresholds: Option<Thresholds>,
    pub has_genotypes: bool,
    /// Whether the job has counted only some regions.
    pub is_regional: bool,
    /// The regions that are asked for, if their coverage is, or if the job may not have counted them.
    pub targets: Targets,
}

/// Plans a selection, on the holder of the first part.
pub fn plan(first: PartBytes<'_>, selection: &Selection) -> io::Result<SelectionPlan> {
    let query: Query = unpack(&selection.0)?;
    let version = Version::open(first).map_err(io::Error::other)?;
    let header = match &version {
        Some(version) => {
            let summary = Summary::open(version.summary()).map_err(io::Error::other)?;
            Header::without_samples(summary.manifest.preamble.unwrap_or_default())
        }
        None => Header::read(Part::open(first)?.text())?,
    };
    Plan::make(query, &header, version.as_ref()).map_err(io::Error::other)
}

impl Plan {
    fn make(query: Query, header: &Header, version: Option<&Version<'_>>) -> Result<SelectionPlan> {
        let contigs = Vec::from_iter(header.contigs());
        let numbers = FxHashMap::from_iter(contigs.iter().map(|(name, _)| *name).zip(0..));
        let mut warnings = Vec::new();
        let mut regions = regions_of(&query, &numbers, &mut warnings)?;
        check_genotypes(&query, header)?;
        let amends_cohort = query.amends_cohort();
        // The empty answer about a region that the reference lacks would pass for "nobody has it".
        let beyond =
            |region: &Region| beyond_contig(contigs[region.contig as usize], region.start.into());
        if let Some(problem) = regions.iter().find_map(beyond) {
            return Err(Failure::Input(format!("--regions: {problem}")));
        }
        let mut amendments = query.amendments.into_iter();
        let place = |allele: NamedAllele| {
            allele.place(&numbers, &contigs, amendments.next().unwrap_or_default())
        };
        let placed = query.alleles.map(|alleles| alleles.into_iter().map(place).collect());
        let alleles: Option<Vec<PlacedAllele>> = Option::<Result<_>>::transpose(placed)?;
        regions.extend(alleles.iter().flatten().map(PlacedAllele::region));
        let is_everywhere = alleles.is_none() && regions.is_empty();

        let coverage =
            if let Question::Coverage(asked) = &query.question { Some(asked) } else { None };
        // The whole cohort's frequencies come with its calls, for which nobody has to be listed.
        let needs_names = query
            .frequencies
            .as_ref()
            .is_some_and(|groups| groups.are_given() || !query.filters.calls.passes_all())
            || query.comparison.is_given()
            || coverage.is_some_and(|asked| asked.lines != Lines::BySample);
        let (mut samples, mut names) = choose(
            &query.samples,
            needs_names,
            header,
            version,
            query.skips_unknown.then_some(&mut warnings),
        )?;
        let everyone = SampleNames::default();
        let all = || Ok(choose(&everyone, true, header, version, None)?.1);
        let frequencies = query.frequencies.map(|groups| groups.of(&names, all, &mut warnings));
        let mut compared = None;
        if query.comparison.is_given() {
            let (all, keeps_all) = (all()?, frequencies.is_some());
            compared = Some(query.comparison.widen(
                &mut names,
                &all,
                keeps_all,
                query.skips_unknown,
                &mut warnings,
            )?);
            samples = samples_named(&names, &all, version)?;
        }
        // The carriers among a few samples cost only their own pileups, and the cohort's frequencies would cost all.
        let shows_cohort = query.question == Question::Carriers
            && header.has_genotypes
            && frequencies.is_none()
            && (query.samples.are_all() || query.filters.bounds.are_given());
        let is_regional = header.value_of("sluice_regions").is_some();
        let mut named = named_regions(&query.names, &numbers)?;
        let targets = match coverage {
            Some(asked) => asked.targets(&regions, &named, &contigs, names.len())?,
            None if header.has_gaps() && alleles.is_none() => {
                Targets::within(regions.clone(), &contigs)
            }
            None => Targets::default(),
        };
        let mut regions = if coverage.is_some() { targets.joined() } else { Regions::new(regions) };
        if let Some(page) = query.filters.page.as_ref().map(|page| page.regions(&numbers)) {
            regions = if is_everywhere { page } else { regions.intersection(&page) };
        }
        let is_narrow = !is_everywhere || query.filters.page.is_some();
        named.retain(|(one, _)| regions.overlaps(one.contig, one.start.into()..one.end.into()));
        let has_names = query.question == Question::Carriers && !query.names.is_empty();
        let plan = Plan {
            targets,
            question: query.question,
            places: match regions.count() {
                0 if is_narrow => Places::none(),
                _ => Places::of(&regions, |contig| contigs[contig as usize].0),
            },
            alleles,
            amends_cohort,
            samples,
            compared,
            frequencies: frequencies.transpose()?,
            shows_cohort,
            has_own_sums: query.has_own_sums,
            filters: query.filters,
            names: has_names.then(|| RegionNames::of(named.into_iter(), &contigs)),
            thresholds: header.value_of("sluice_options").and_then(Thresholds::among),
            has_genotypes: header.has_genotypes,
            is_regional,
        };
        let keys =
            Some(keys_of(&regions)).filter(|keys| is_narrow && keys.len() <= MAX_KEY_RANGES.get());
        Ok(SelectionPlan { context: pack(&plan), keys, batches: plan.batches(), warnings })
    }

    pub fn decode(context: &[u8]) -> io::Result<Plan> {
        let plan: Plan = unpack(context)?;
        let is_sound = plan.samples.are_sound() && plan.frequencies.iter().all(Grouping::is_sound);
        is_sound.then_some(plan).ok_or_else(|| mistake("these are not the job's samples"))
    }

    /// Whether the answer depends on any of its samples' own counts.
    pub fn reads_samples(&self) -> bool {
        !matches!(
            self.question,
            Question::Sites
                | Question::Letters(_)
                | Question::SampleStats(None)
                | Question::Kinship(None)
        ) || self.frequencies.is_some() && !self.has_frequencies_of_cohort()
            || self.has_own_sums
    }

    /// Whether its frequencies are just the [`Row::cohort`].
    pub fn has_frequencies_of_cohort(&self) -> bool {
        self.frequencies.as_ref().is_some_and(|grouping| !grouping.has_groups())
            && matches!(self.samples, Samples::All)
            && self.compared.is_none()
            && self.filters.calls.passes_all()
    }

    /// Whether the whole cohort's calls have all that its answer needs of the samples.
    pub fn needs_only_calls(&self) -> bool {
        let has_plain_lines = match self.question {
            Question::Carriers => self.compared.is_none(),
            Question::Pgen => {
                self.filters.calls.passes_all()
                    && !self.has_own_sums
                    && !matches!(self.samples, Samples::Named(..))
            }
            _ => false,
        };
        has_plain_lines
            && self.alleles.is_none()
            && (self.frequencies.is_none() || self.has_frequencies_of_cohort())
    }

    /// Whether each row needs its [`Row::cohort`].
    pub fn needs_cohort(&self) -> bool {
        self.filters.bounds.are_given() || self.shows_cohort || self.has_frequencies_of_cohort()
    }

    /// A row's count in each group, if frequencies are asked for.
    pub fn frequencies_of(&self, row: &Row<'_>) -> Vec<AlleleCount> {
        match &self.frequencies {
            _ if self.has_frequencies_of_cohort() => Vec::from_iter(row.cohort),
            Some(grouping) => grouping.count(row),
            None => Vec::new(),
        }
    }

    /// The lines that a header gains.
    pub fn further_header(&self) -> String {
        let sums = if self.has_own_sums { "##sluice_sums=of the chosen samples\n" } else { "" };
        self.frequencies.as_ref().map(Grouping::definitions).unwrap_or_default() + sums
    }

    fn batches(&self) -> BatchesRead {
        match &self.samples {
            _ if self.needs_cohort() => BatchesRead::Indexed,
            _ if self.amends_cohort && self.alleles.is_some() => BatchesRead::All,
            _ if !self.reads_samples() => BatchesRead::None,
            Samples::Named(_, few) if few.members.len() <= BatchesRead::MAX_MEMBERS => {
                BatchesRead::Of(few.members.clone())
            }
            _ if self.question == Question::Carriers || self.needs_only_calls() => {
                BatchesRead::Indexed
            }
            _ => BatchesRead::All,
        }
    }
}

/// Refuses what needs genotypes, if the job has none.
fn check_genotypes(query: &Query, header: &Header) -> Result<()> {
    let calls = &query.filters.calls;
    let need = if header.has_genotypes {
        return Ok(());
    } else if query.frequencies.is_some() || query.filters.bounds.are_given() {
        "AC, AN and AF are counted from genotypes"
    } else if query.comparison.parents.is_some() {
        "--de-novo compares genotypes"
    } else if query.question == Question::Pgen {
        "a .pgen has only genotypes"
    } else if match query.question {
        Question::Carriers => calls.min_gq > 0,
        Question::Kinship(_) => calls.min_gq > 0 || calls.min_fraction > 0.0,
        _ => !calls.passes_all(),
    } {
        "these bounds are on genotypes"
    } else {
        return Ok(());
    };
    Err(Failure::Input(format!("{need}, and this job has called none; run it with --genotypes")))
}

/// Parses the [`Query::names`].
fn named_regions<'n>(
    names: &'n [(String, String)],
    contigs: &FxHashMap<&str, u32>,
) -> Result<Vec<(Region, &'n str)>> {
    let mut named = Vec::new();
    for (text, name) in names {
        // Their unknown contigs have been refused or counted already.
        let regions = parse_known_regions(
            text,
            |contig| contigs.get(contig).copied(),
            Some(&mut PassedOver::default()),
        );
        named.extend(regions.map_err(Failure::Input)?.into_iter().map(|one| (one, name.as_str())));
    }
    Ok(named)
}

/// None are returned only if the query has none.
pub(super) fn regions_of(
    query: &Query,
    contigs: &FxHashMap<&str, u32>,
    warnings: &mut Vec<String>,
) -> Result<Vec<Region>> {
    let contig_id = |name: &str| contigs.get(name).copied();
    if let Some(text) =
        query.region_files.iter().find(|text| parse_regions(text, contig_id).is_ok())
    {
        return Err(Regions::both_a_file_and_a_region(text));
    }
    let mut regions = Vec::new();
    let mut unknown = PassedOver::default();
    let mut first_unknown = None;
    for text in &query.regions {
        let parsed = parse_known_regions(text, contig_id, Some(&mut unknown));
        regions.extend(parsed.map_err(|why| Failure::Input(format!("--regions {text}: {why}")))?);
        first_unknown = first_unknown.or((!unknown.is_empty()).then_some(text));
    }
    if let Some(text) = first_unknown.filter(|_| !query.skips_unknown) {
        let why = parse_regions(text, contig_id).err().unwrap_or_default();
        let advice = if regions.is_empty() { String::new() } else { format!(", {OR_SKIP}") };
        return Err(Failure::Input(format!("--regions {text}: {why}{advice}")));
    }
    let warning = unknown.warning_of_regions();
    if regions.is_empty() && warning.is_some() {
        return Err(no_region_left(warning.as_slice()));
    }
    warnings.extend(warning);
    Ok(regions)
}

/// The samples that are meant, and their names. All samples are listed only if that is needed.
fn choose<'a>(
    asked: &'a SampleNames,
    needs_names: bool,
    header: &'a Header,
    version: Option<&'a Version<'_>>,
    warnings: Option<&mut Vec<String>>,
) -> Result<(Samples, Vec<&'a str>)> {
    if let Some((version, candidates)) = version.zip(asked.few_candidates()) {
        let mut subset = version.subset(&candidates)?;
        let known = version.labels(&subset)?;
        let names = asked.among(&known, warnings)?;
        if names.len() < known.len() {
            subset = version.subset(&names)?;
        }
        let owned = names.iter().copied().map(String::from).collect();
        return Ok((Samples::Named(owned, subset), names));
    }
    let all = match version {
        _ if asked.are_all() && !needs_names => Vec::new(),
        Some(version) => version.labels(version.all())?,
        None => header.samples.iter().map(String::as_str).collect(),
    };
    if asked.are_all() {
        return Ok((Samples::All, all));
    }
    let names = asked.among(&all, warnings)?;
    Ok((samples_named(&names, &all, None)?, names))
}

/// Some of `all` the samples, in this order. A few of a version are given with their members.
fn samples_named(names: &[&str], all: &[&str], version: Option<&Version<'_>>) -> Result<Samples> {
    if let Some(version) = version.filter(|_| names.len() <= Samples::MAX_NAMED) {
        let owned = names.iter().copied().map(String::from).collect();
        return Ok(Samples::Named(owned, version.subset(names)?));
    }
    let places = FxHashMap::from_iter(all.iter().zip(0..));
    Ok(Samples::at(names.iter().map(|name| places[name])))
}

/// The keys of the first part, which has the header, and those of the windows that some regions touch.
fn keys_of(regions: &Regions) -> Vec<KeyRange> {
    let mut keys = vec![KeyRange { start: None, end: Some(vec![0]) }];
    for &Region { contig, start, end } in regions.iter() {
        let last = Window::of(contig, end - 1);
        let start = Some(Window::of(contig, start).key().to_vec());
        let end = Some(Window { index: last.index + 1, ..last }.key().to_vec());
        match keys.last_mut().filter(|before| before.end >= start) {
            Some(before) => before.end = end,
            None => keys.push(KeyRange { start, end }),
        }
    }
    keys
}
