//! Checks a query against the header of an output, and says which of its parts and batches can answer.

use super::alleles::{NamedAllele, PlacedAllele};
use super::coverage::Targets;
use super::groups::Grouping;
use super::names::{SampleNames, Samples};
use super::{Query, Question, mistake, pack, unpack};
use crate::options::Thresholds;
use crate::output::{Header, Part, Places, Table};
use crate::summary::Summary;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::cohort::{BatchesRead, Version};
use sluice_mapreduce::{Failure, KeyRange, PartBytes, Result, Selection, SelectionPlan};
use sluice_pileups::selection::{Region, Regions, beyond_contig, parse_regions};
use sluice_pileups::window::Window;
use std::io;

/// A query that touches more stretches of windows than this is put to every part.
const MAX_KEY_RANGES: usize = 4096;

/// A [`Query`] that makes sense for its output.
#[derive(Serialize, Deserialize)]
pub(super) struct Plan {
    pub question: Question,
    pub places: Places,
    /// If present, no other row at those places is meant.
    pub alleles: Option<Vec<PlacedAllele>>,
    pub samples: Samples,
    pub frequencies: Option<Grouping>,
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
        let mut regions = regions_of(&query, &numbers)?;
        // The empty answer about a region that the reference lacks would pass for "nobody has it".
        let beyond =
            |region: &Region| beyond_contig(contigs[region.contig as usize], region.start.into());
        if let Some(problem) = regions.iter().find_map(beyond) {
            return Err(Failure::Input(format!("--regions: {problem}")));
        }
        let mut warnings = Vec::new();
        let mut amendments = query.amendments.into_iter();
        let place = |allele: NamedAllele| {
            allele.place(&numbers, &contigs, amendments.next().unwrap_or_default())
        };
        let placed = query.alleles.map(|alleles| alleles.into_iter().map(place).collect());
        let alleles: Option<Vec<PlacedAllele>> = Option::<Result<_>>::transpose(placed)?;
        regions.extend(alleles.iter().flatten().map(PlacedAllele::region));
        let is_narrow = alleles.is_some() || !regions.is_empty();

        let coverage =
            if let Question::Coverage(asked) = &query.question { Some(asked) } else { None };
        let needs_names =
            query.frequencies.is_some() || coverage.is_some_and(|asked| asked.is_by_region);
        let (samples, names) = choose(&query.samples, needs_names, header, version)?;
        if query.frequencies.is_some() && !header.has_genotypes {
            return Err(Failure::Input(
                "AC, AN and AF are counted from genotypes, and this job has called none; run it \
                 with --genotypes"
                    .into(),
            ));
        }
        let everyone = SampleNames::default();
        let all = || Ok(choose(&everyone, true, header, version)?.1);
        let frequencies = query.frequencies.map(|groups| groups.of(&names, all, &mut warnings));
        let is_regional = header.value_of("sluice_regions").is_some();
        let options = header.value_of("sluice_options").unwrap_or_default();
        let has_gaps = is_regional || options.split(' ').any(|word| word == "--only-sites");
        let targets = match coverage {
            Some(asked) => asked.targets(&regions, &contigs, names.len())?,
            None if has_gaps && alleles.is_none() => Targets::within(regions.clone(), &contigs),
            None => Targets::default(),
        };
        let regions = if coverage.is_some() { targets.joined() } else { Regions::new(regions) };
        let plan = Plan {
            targets,
            question: query.question,
            places: Places::of(&regions, |contig| contigs[contig as usize].0),
            alleles,
            samples,
            frequencies: frequencies.transpose()?,
            thresholds: header.value_of("sluice_options").and_then(Thresholds::among),
            has_genotypes: header.has_genotypes,
            is_regional,
        };
        let keys = Some(keys_of(&regions)).filter(|keys| is_narrow && keys.len() <= MAX_KEY_RANGES);
        Ok(SelectionPlan { context: pack(&plan), keys, batches: plan.batches(), warnings })
    }

    pub fn decode(context: &[u8]) -> io::Result<Plan> {
        let plan: Plan = unpack(context)?;
        let is_sound = plan.samples.are_sound() && plan.frequencies.iter().all(Grouping::is_sound);
        is_sound.then_some(plan).ok_or_else(|| mistake("these are not the job's samples"))
    }

    /// Whether the answer depends on any sample's own counts.
    pub fn reads_samples(&self) -> bool {
        !matches!(self.question, Question::Sites | Question::SampleStats(None))
            || self.frequencies.is_some()
    }

    fn batches(&self) -> BatchesRead {
        match &self.samples {
            _ if !self.reads_samples() => BatchesRead::None,
            Samples::Named(_, few) if few.members.len() <= BatchesRead::MAX_MEMBERS => {
                BatchesRead::Of(few.members.clone())
            }
            _ => BatchesRead::All,
        }
    }
}

fn regions_of(query: &Query, contigs: &FxHashMap<&str, u32>) -> Result<Vec<Region>> {
    let parse = |text: &str| parse_regions(text, |name| contigs.get(name).copied());
    if let Some(text) = query.region_files.iter().find(|text| parse(text).is_ok()) {
        return Err(Regions::both_a_file_and_a_region(text));
    }
    let mut regions = Vec::new();
    for text in &query.regions {
        let parsed = parse(text).map_err(|why| Failure::Input(format!("--regions {text}: {why}")));
        regions.extend(parsed?);
    }
    Ok(regions)
}

/// The samples that are meant, and their names. All samples are listed only if that is needed.
fn choose<'a>(
    asked: &'a SampleNames,
    needs_names: bool,
    header: &'a Header,
    version: Option<&'a Version<'_>>,
) -> Result<(Samples, Vec<&'a str>)> {
    if let Some((version, candidates)) = version.zip(asked.few_candidates()) {
        let mut subset = version.subset(&candidates)?;
        let known = version.labels(&subset)?;
        let names = asked.among(&known)?;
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
    let (names, places) = (asked.among(&all)?, FxHashMap::from_iter(all.iter().zip(0..)));
    Ok((Samples::at(names.iter().map(|name| places[name])), names))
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
