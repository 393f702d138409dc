//! Reads a version: all of it, its changes, or the answer to a [look-up](LookUp).
//!
//! This process stands in for the holders of all parts, and calls just what a worker would. It writes nothing to the cohort.

use crate::manifest::{Version, VersionId};
use crate::old_versions::Remaker;
use crate::pack::Layers;
use crate::reader::Chained;
use crate::settings::Settings;
use crate::{Cohort, Snapshot, Updated, log};
use sluice_mapreduce::{
    Answer, Failure, Holders, Host, JobId, LookUp, OutputFormat, PartBytes, Reach, Result,
    Selection, SelectionPlan, StoredRecords, disk,
};
use sluice_protocol::{BatchesRead, Dataset, LEDGER, Members, Partition, Parts};
use sluice_storage::side_by_side;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

const MAX_REMADE_AT_ONCE: usize = 8;

/// What has been read out of a version.
pub struct Answered {
    /// That version.
    pub version: VersionId,
    /// Whether the cohort has other files, persons or remarks by now.
    pub is_outdated: bool,
    /// The bad files that the version lacks.
    pub set_aside: sluice_protocol::BadFiles,
    /// Its parts lie in the scratch folder.
    pub answer: Answer,
    /// What the user should know.
    pub warnings: BTreeSet<String>,
}

/// The parts of one version.
struct Shelf<'a> {
    cohort: &'a Cohort,
    snapshot: &'a Snapshot<'a>,
    settings: &'a Settings,
    format: &'a dyn OutputFormat,
    version: &'a Version,
    /// The members that [`BatchesRead::Fresh`] stands for.
    fresh: &'a Members,
}

impl Shelf<'_> {
    fn failure(&self, error: io::Error) -> Failure {
        error.downcast().unwrap_or_else(disk(&self.cohort.work.scratch))
    }

    fn batches(&self, read: &BatchesRead) -> Vec<&Layers> {
        let members = match read {
            BatchesRead::All | BatchesRead::Indexed => self.version.members.clone(),
            BatchesRead::Fresh => self.fresh.clone(),
            BatchesRead::Of(some) => some.intersection(&self.version.members),
            BatchesRead::None => Members::default(),
        };
        self.snapshot.manifest.layers_of(&members).into_iter().chain(self.index(read)).collect()
    }

    fn index(&self, read: &BatchesRead) -> Vec<&Layers> {
        let index = self.snapshot.manifest.index.iter().filter(|_| *read == BatchesRead::Indexed);
        index.map(|index| &index.layers).collect()
    }

    fn plan(&self, selection: &Selection) -> Result<SelectionPlan> {
        let plan_with = |read: &BatchesRead| {
            let first = self
                .snapshot
                .reader
                .join(LEDGER, self.version.stack(LEDGER).chain(self.batches(read)))?;
            self.format.plan_selection(first.part(), selection).map_err(|error| self.failure(error))
        };
        // Only a question that names samples needs the batches. Without them it fails, and is never planned wrongly.
        plan_with(&BatchesRead::None).or_else(|_| plan_with(&BatchesRead::All))
    }

    /// A file for each part that has anything to say, in order.
    fn select(
        &self,
        plan: &SelectionPlan,
        reach: Reach,
        earlier: Option<&Version>,
    ) -> Result<Vec<PathBuf>> {
        let mut ranges = self.settings.bounds.with_keys(plan.keys.as_deref());
        let mut answers = BTreeMap::new();
        // On S3 each batch costs requests even if it is not opened. A range that needs one fails without it.
        let index = self.index(&plan.batches);
        if self.cohort.place.is_remote()
            && !index.is_empty()
            && !self.version.is_thin
            && earlier.is_none()
        {
            answers.extend(self.select_from(&index, &ranges, plan, reach, earlier)?);
            ranges.retain(|range| answers[range].is_err());
        }
        answers.extend(self.select_from(
            &self.batches(&plan.batches),
            &ranges,
            plan,
            reach,
            earlier,
        )?);
        answers.into_values().filter_map(Result::transpose).collect()
    }

    /// What each of these ranges says, given these batches and layers of the index.
    fn select_from(
        &self,
        batches: &[&Layers],
        ranges: &[Partition],
        plan: &SelectionPlan,
        reach: Reach,
        earlier: Option<&Version>,
    ) -> Result<Vec<(Partition, Result<Option<PathBuf>>)>> {
        let Snapshot { reader, .. } = self.snapshot;
        let layers = |range: Partition| {
            let earlier = earlier.into_iter().flat_map(move |version| version.stack(range));
            self.version.stack(range).chain(batches.iter().copied()).chain(earlier)
        };
        let packs = ranges
            .iter()
            .flat_map(|range| layers(*range).filter_map(|layers| layers.pack_of(*range)));
        reader.read_indexes(BTreeSet::from_iter(packs))?;
        let folder = self.new_folder()?;
        let remaker_of = |version| Remaker::of(self.cohort, self.snapshot, self.settings, version);
        let remakers = [remaker_of(self.version)?, earlier.map(remaker_of).transpose()?.flatten()];
        let answer = |range: Partition| {
            let stored = reader.join(range, layers(range))?;
            let path = folder.join(range.to_string());
            if remakers.iter().all(Option::is_none) {
                return self.write_answer(stored.part(), plan, reach, path);
            }
            let remade = |remaker: &Option<Remaker<'_>>| {
                remaker.as_ref().map_or(Ok(Vec::new()), |remaker| remaker.summary(range))
            };
            let [own, earlier] = [remade(&remakers[0])?, remade(&remakers[1])?];
            let [own, earlier] =
                [&own, &earlier].map(|file| PartBytes { file, bytes: file.len() as u64 });
            let with_own = Chained([own, stored.part()]);
            let with_own = PartBytes { file: &with_own, bytes: own.bytes + stored.part().bytes };
            let whole = PartBytes {
                file: &Chained([with_own, earlier]),
                bytes: with_own.bytes + earlier.bytes,
            };
            self.write_answer(whole, plan, reach, path)
        };
        // Threads that read many layers each make their own requests side by side.
        let threads = self.cohort.work.threads;
        let threads = match remakers.iter().all(Option::is_none) {
            true => threads.max(reader.threads_or(threads) / (1 + batches.len())),
            // Each holds a range's sums.
            false => threads.min(MAX_REMADE_AT_ONCE),
        };
        side_by_side(threads, ranges, |range| Ok((*range, answer(*range))))
    }

    fn new_folder(&self) -> Result<PathBuf> {
        let scratch = &self.cohort.work.scratch;
        Ok(tempfile::tempdir_in(scratch).map_err(disk(scratch))?.keep())
    }

    fn write_answer(
        &self,
        part: PartBytes<'_>,
        plan: &SelectionPlan,
        reach: Reach,
        path: PathBuf,
    ) -> Result<Option<PathBuf>> {
        let write = || {
            let mut out = BufWriter::new(File::create(&path)?);
            self.format.select(part, &plan.context, reach, &mut out)?;
            out.flush()?;
            Ok(out.get_ref().metadata()?.len())
        };
        let bytes = write().map_err(|error| self.failure(error))?;
        Ok((bytes > 0).then_some(path))
    }
}

/// A version, as a look-up sees it.
struct Asked<'a> {
    id: VersionId,
    shelf: Shelf<'a>,
    records: StoredRecords,
    last_plan: Option<Vec<u8>>,
    has_given_options: bool,
    warnings: RefCell<BTreeSet<String>>,
}

impl Holders for Asked<'_> {
    fn job(&self) -> JobId {
        JobId(self.id)
    }

    fn scratch(&self) -> &Path {
        &self.shelf.cohort.work.scratch
    }

    fn records(&self) -> &StoredRecords {
        &self.records
    }

    fn options(&mut self) -> Result<String> {
        self.has_given_options = true;
        Ok(self.shelf.settings.options.clone())
    }

    fn ask(&mut self, reach: Reach, selection: Selection) -> Result<Vec<PathBuf>> {
        let Shelf { cohort, snapshot, .. } = self.shelf;
        let earlier = match reach {
            Reach::Since(JobId(id)) => Some(cohort.readable(snapshot, id)?),
            Reach::Rows | Reach::Records => None,
        };
        let plan = self.shelf.plan(&selection)?;
        plan.warnings.iter().for_each(|warning| self.warn(warning));
        let is_of_index = |failure: &Failure| {
            snapshot.manifest.index.iter().any(|index| index.layers.are_named_in(failure))
        };
        let parts = match self.shelf.select(&plan, reach, earlier) {
            Err(ref failure) if is_of_index(failure) => {
                self.warn(&format!("this does without the index, since {failure}"));
                self.shelf.select(
                    &SelectionPlan { batches: BatchesRead::All, ..plan.clone() },
                    reach,
                    earlier,
                )?
            }
            parts => parts?,
        };
        self.last_plan = Some(plan.context);
        Ok(parts)
    }

    fn last_plan(&self) -> Option<&[u8]> {
        self.last_plan.as_deref()
    }

    fn warn(&self, warning: &str) {
        self.warnings.borrow_mut().insert(warning.into());
    }

    fn also_hold(&mut self, JobId(other): JobId) -> Result<bool> {
        self.shelf.cohort.readable(self.shelf.snapshot, other).map(|_| true)
    }

    fn ask_about(&mut self, JobId(other): JobId, selection: Selection) -> Result<Vec<PathBuf>> {
        let version = self.shelf.cohort.readable(self.shelf.snapshot, other)?;
        let shelf = Shelf { version, ..self.shelf };
        shelf.select(&shelf.plan(&selection)?, Reach::Rows, None)
    }
}

impl Cohort {
    fn readable<'s>(&self, snapshot: &'s Snapshot<'_>, id: VersionId) -> Result<&'s Version> {
        let version = snapshot.manifest.versions.get(&id).ok_or_else(|| self.no_version(id))?;
        if snapshot.manifest.is_barred(version) {
            return Err(Failure::Input(format!(
                "version {id} of {url} has a withdrawn sample; `sluice cohort update {url}` makes one without",
                url = self.url
            )));
        }
        version.has_sums().then_some(version).ok_or_else(|| self.no_version(id))
    }

    /// Answers a question about a version, or else the head. Without a question the answer is all of that version.
    pub fn fetch(
        &self,
        version: Option<VersionId>,
        look_up: Option<&dyn LookUp>,
        is_printed: bool,
    ) -> Result<Answered> {
        self.retrying(|snapshot| {
            let url = &self.url;
            let id = version.or(snapshot.manifest.head().map(|(id, _)| id)).ok_or_else(|| {
                Failure::Input(format!(
                    "{url} has no version yet; `sluice cohort update {url}` makes one"
                ))
            })?;
            let version = self.readable(snapshot, id)?;
            let settings = &snapshot.settings()?;
            let whole = || {
                let host = Host { folder: self.work.scratch.clone(), ..Host::of_user() };
                self.registry.open(&settings.program(), &host).map(|job| job.output_format())
            };
            let format = look_up.map_or_else(whole, |look_up| Ok(look_up.answered_by()))?;
            let shelf = Shelf {
                cohort: self,
                snapshot,
                settings,
                format: &*format,
                version,
                fresh: &version.members,
            };
            let dataset =
                Dataset { name: String::new(), files: Vec::new(), copies: Default::default() };
            let mut asked = Asked {
                id,
                shelf,
                records: StoredRecords::In(Parts { dataset, bounds: None }),
                last_plan: None,
                has_given_options: false,
                warnings: RefCell::default(),
            };
            let answer =
                match look_up.map(|look_up| (look_up, look_up.answer(&mut asked, is_printed))) {
                    None => Answer {
                        parts: asked.ask(Reach::Rows, Selection::default())?,
                        format: whole()?,
                    },
                    // Few questions need the reference, which is large.
                    Some((look_up, answer))
                        if (answer.is_err() || !asked.warnings.borrow().is_empty())
                            && asked.has_given_options
                            && self.restore_files(snapshot, settings)?.1 =>
                    {
                        asked.warnings.take();
                        look_up.answer(&mut asked, is_printed)?
                    }
                    Some((_, answer)) => answer?,
                };
            // A large answer takes long, and a withdrawal may have come meanwhile.
            if self.place.read(&log::key_of(snapshot.manifest.number + 1))?.is_some()
                && self.snapshot()?.manifest.is_barred(version)
            {
                return Ok(None);
            }
            let is_outdated = version.members != snapshot.manifest.current
                || version.naming != snapshot.manifest.naming;
            Ok(Some(Answered {
                version: id,
                is_outdated,
                set_aside: snapshot.set_aside_by(version)?,
                answer,
                warnings: asked.warnings.into_inner(),
            }))
        })
    }

    /// The files that together tell an update's changes. It fails if a withdrawal has barred its version meanwhile.
    pub fn changes_of(&self, updated: &Updated) -> Result<Vec<Answer>> {
        let ledger = PartBytes { file: &updated.ledger, bytes: updated.ledger.len() as u64 };
        let summary = sluice_mapreduce::cohort::Version::open(ledger)?;
        let fresh = summary
            .as_ref()
            .and_then(|summary| summary.fresh())
            .expect("it was to tell its changes");
        self.retrying(|snapshot| {
            let version = self.readable(snapshot, updated.version)?;
            if version.is_thin {
                return Err(Failure::Input(
                    "later updates have overtaken this one; update again".into(),
                ));
            }
            let settings = &snapshot.settings()?;
            let mut answers = Vec::new();
            for format in self.registry.change_formats(&settings.kind)? {
                let shelf = Shelf {
                    cohort: self,
                    snapshot,
                    settings,
                    format: &*format,
                    version,
                    fresh: &fresh.members,
                };
                let keys = match format.has_only_first_part() {
                    true => Vec::new(),
                    false => vec![sluice_protocol::KeyRange {
                        start: settings.bounds.0.first().cloned(),
                        end: None,
                    }],
                };
                let plan = SelectionPlan {
                    keys: Some(keys),
                    batches: format.batches_read(),
                    ..SelectionPlan::default()
                };
                let batches = snapshot.reader.join(LEDGER, shelf.batches(&plan.batches))?;
                let first = Chained([ledger, batches.part()]);
                let first = PartBytes { file: &first, bytes: ledger.bytes + batches.part().bytes };
                let first = shelf.write_answer(
                    first,
                    &plan,
                    Reach::Rows,
                    shelf.new_folder()?.join("first"),
                )?;
                let parts =
                    first.into_iter().chain(shelf.select(&plan, Reach::Rows, None)?).collect();
                answers.push(Answer { format, parts });
            }
            self.readable(&self.snapshot()?, updated.version)?;
            Ok(Some(answers))
        })
    }
}
