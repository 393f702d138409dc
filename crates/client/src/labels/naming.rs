//! Whose each file of a data set is.
//!
//! A sample sheet may name a file's records otherwise than the file does. So a file has the labels that the
//! [leading](super::witnesses) output gave it, and otherwise those that it declares. Those prove nothing once the
//! data set has been counted with a sheet. A file is *disputed* if another job has given it to somebody else.

use super::witnesses::Witnesses;
use crate::Client;
use crate::error::{Error, Result};
use crate::session::requests::expect_reply;
use sluice_mapreduce::{OutputLabels, Registry};
use sluice_protocol::{
    ContentHash, CountedAs, Descendant, Descendants, FilePage, JobId, ListedFile, NamedBy, Reply,
    Request, SheetLines, name_hash,
};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

/// All files of a data set.
pub(super) struct Naming {
    pub state: ContentHash,
    /// The job whose names they have.
    pub job: Option<JobId>,
    /// Where those come from.
    pub names: NamedBy,
    /// Whether that job is known to have passed over no part of its files.
    pub has_read_all: bool,
    pub files: Vec<NamedFile>,
    /// The job whose sample sheet would name them, if no output can tell what that says.
    pub missed_sheet: Option<JobId>,
    /// What the sheet says of the shared files of the labels that were asked about, by label and then by file.
    /// There is none unless it has lines for some shared file.
    pub sheet_lines: Option<LinesByLabel>,
}

type LinesByLabel = BTreeMap<String, BTreeMap<String, SheetLines>>;

impl Naming {
    /// Whether a job has shown that the files go by their headers, and no other says otherwise.
    pub fn goes_by_headers(&self) -> bool {
        let is_plain = |file: &NamedFile| !file.is_renamed && file.disputes.is_empty();
        self.missed_sheet.is_none()
            && self.sheet_lines.is_none()
            && !matches!(self.names, NamedBy::Sheet(_))
            && self.files.iter().all(is_plain)
    }

    /// The names of the files that are not shown to be anybody's.
    pub fn doubtful_files(&self) -> Vec<String> {
        let doubtful = self.files.iter().filter(|file| !file.is_shown());
        doubtful.map(|file| file.name.clone()).collect()
    }
}

pub(super) struct NamedFile {
    pub name: String,
    pub declared: Vec<String>,
    /// It is empty if nothing is known.
    pub labels: Vec<String>,
    /// Whether that job is known to have read it.
    pub is_counted: bool,
    /// Whether that job's options have put other labels in the place of its own.
    pub is_renamed: bool,
    /// Whether it may be anybody's.
    pub is_unknown: bool,
    /// The labels that it lacks, and that other jobs have given it, each with such a job.
    pub disputes: BTreeMap<String, JobId>,
}

impl NamedFile {
    fn new(
        ListedFile { name, declared, counted }: ListedFile,
        output: Option<&Testimony<'_>>,
        withdrawn: &BTreeSet<u64>,
    ) -> NamedFile {
        let given = match (counted, output) {
            (Some(CountedAs::Labels(labels)), _) => Some(labels),
            (Some(CountedAs::Member(member)), Some((_, OutputLabels::ByMember(all)))) => {
                all.get(&member).cloned()
            }
            _ => None,
        };
        let with_sheet = output.filter(|(job, _)| matches!(job.names, NamedBy::Sheet(_)));
        let is_out = |label: &String| withdrawn.contains(&name_hash(label));
        let (is_counted, labels) = match (given, with_sheet) {
            (None, _) => (false, declared.clone()),
            (Some(labels), _) if !labels.is_empty() => (true, labels),
            (Some(none), Some((job, _))) if !declared.iter().all(is_out) => {
                match job.stands_for_dataset && !withdrawn.is_empty() {
                    // The sheet has given all of it to somebody who is withdrawn.
                    true => (true, none),
                    false => (false, declared.clone()),
                }
            }
            (Some(_), _) => (true, declared.clone()),
        };
        let (is_renamed, is_unknown, disputes) = Default::default();
        let mut file =
            NamedFile { name, declared, labels, is_counted, is_renamed, is_unknown, disputes };
        file.is_renamed = file.has_other_labels(withdrawn);
        // An output from the time of somebody's absence has not counted her part of the file.
        let was_omitted = |label: &&String| {
            let omits = |(job, _): &Testimony<'_>| match job.names {
                NamedBy::Files => job.omits_readmitted,
                NamedBy::Unrecorded => job.comes_after.contains(*label) && !file.is_renamed,
                NamedBy::Sheet(_) => false,
            };
            output.is_some_and(omits) && !is_out(label) && !file.labels.contains(label)
        };
        let omitted = Vec::from_iter(file.declared.iter().filter(was_omitted).cloned());
        if !omitted.is_empty() {
            file.labels.extend(omitted);
            (file.is_counted, file.is_renamed) = (false, false);
        }
        file
    }

    /// Whether its labels are known, and nothing speaks against them.
    pub fn is_shown(&self) -> bool {
        !self.is_unknown && self.disputes.is_empty()
    }

    /// Compares its labels with those that another job has given it.
    fn hear(&mut self, job: JobId, theirs: &[String], withdrawn: &BTreeSet<u64>) {
        if self.labels == theirs {
            return;
        }
        let [ours, theirs] = [&self.labels[..], theirs].map(BTreeSet::from_iter);
        // Filters decide whether a job sees undeclared records. A withdrawal looks for those itself.
        let undeclared = ours.is_subset(&theirs).then(|| self.stem());
        for &label in theirs.difference(&ours) {
            if !withdrawn.contains(&name_hash(label)) && Some(label) != undeclared.as_ref() {
                self.disputes.entry(label.clone()).or_insert(job);
            }
        }
    }

    /// A withdrawal takes labels away, and undeclared records add the file's name. Neither renames.
    fn has_other_labels(&self, withdrawn: &BTreeSet<u64>) -> bool {
        let [declared, labels] = [&self.declared, &self.labels].map(BTreeSet::from_iter);
        let mut lost = declared.difference(&labels);
        match Vec::from_iter(labels.difference(&declared))[..] {
            [] => false,
            [gained] if **gained == self.stem() => {
                lost.any(|label| !withdrawn.contains(&name_hash(label)))
            }
            _ => lost.next().is_some(),
        }
    }

    /// The label of any records that its header gives to none.
    pub fn stem(&self) -> String {
        Path::new(&self.name).file_stem().unwrap_or_default().to_string_lossy().into_owned()
    }

    pub fn is_nameless(&self) -> bool {
        !self.is_counted && self.declared.is_empty()
    }
}

/// A job, and the labels of its output.
type Testimony<'a> = (&'a Descendant, OutputLabels);

/// Finds the files that this output has not read, and whose own labels are missing or cannot be trusted.
fn find_unknown(files: &mut [NamedFile], output: Option<&OutputLabels>, renames: bool) {
    // Some outputs have no record of their files. A label that no file declares may then stand for any that they lack.
    let unrecorded = output.filter(|_| !files.iter().any(|file| file.is_counted));
    let given = HashSet::<_>::from_iter(unrecorded.into_iter().flat_map(OutputLabels::names));
    let has_strangers = !given.is_subset(&files.iter().flat_map(|file| &file.declared).collect());
    for file in files {
        let is_lacking = !file.declared.iter().any(|label| given.contains(label));
        file.is_unknown =
            file.is_nameless() || !file.is_counted && (renames || has_strangers && is_lacking);
    }
}

impl Client {
    /// Traces a data set and some labels, and names its files. It begins again if the output that has their
    /// names is removed meanwhile. If a job is `chosen`, no other is heard.
    pub(super) async fn naming(
        &mut self,
        name: &str,
        labels: &BTreeSet<String>,
        chosen: Option<JobId>,
        registry: &Registry,
    ) -> Result<(Descendants, Naming)> {
        let mut before = self.descendants(name, labels).await?;
        loop {
            let naming = match self.naming_among(name, labels, &before, chosen, registry).await {
                Err(error @ Error::Unreachable(_)) => return Err(error),
                naming => naming,
            };
            let after = self.descendants(name, labels).await?;
            let is_gone = |job| after.jobs.binary_search_by_key(&job, |left| left.job).is_err();
            match naming {
                Ok(Some(naming)) if !naming.job.is_some_and(is_gone) => return Ok((after, naming)),
                Err(error) if !before.jobs.iter().any(|had| is_gone(had.job)) => return Err(error),
                _ => before = after,
            }
        }
    }

    /// Gives nothing if the data set is edited meanwhile.
    async fn naming_among(
        &mut self,
        name: &str,
        asked: &BTreeSet<String>,
        descendants: &Descendants,
        chosen: Option<JobId>,
        registry: &Registry,
    ) -> Result<Option<Naming>> {
        let (witnesses, withdrawn) =
            (Witnesses::new(descendants, chosen, &self.user), &descendants.withdrawn);
        let output = self.first_with_names(witnesses.fit_to_lead(), registry).await?;
        let (leading, labels) = output.as_ref().map(|(job, labels)| (*job, labels)).unzip();
        if let (Some(job), None) = (chosen, leading) {
            return Err(Error::Local(format!(
                "job-{job} cannot tell whose the files are; give --names-of an output of \
                 data:{name} that you can read, and that names all of its present samples"
            )));
        }
        let (state, mut files) = self.named_files(name, output.as_ref(), withdrawn).await?;
        let has_counted = |files: &[NamedFile]| files.iter().any(|file| file.is_counted);
        // An output of version 6 whose files cannot be matched says nothing of its sheet.
        if let Some(job) = chosen.and(leading).filter(|job| job.names == NamedBy::Unrecorded)
            && !has_counted(&files)
        {
            return Err(Error::Local(format!(
                "job-{} cannot tell whose the files are; run a new job over all of data:{name}, \
                 with any sample sheet, and give that as --names-of",
                job.job
            )));
        }
        let mut heard =
            BTreeSet::from_iter(leading.filter(|_| has_counted(&files)).map(|job| job.job));

        if let Some(job) = witnesses.sheet.and_then(|sheet| sheet.later_without) {
            files.iter_mut().for_each(|file| file.hear(job, &file.declared.clone(), withdrawn));
        }
        for (other, is_overruled) in leading.map_or(Vec::new(), |job| witnesses.beside(job)) {
            let Some(output) = self.first_with_names(vec![other], registry).await? else {
                continue;
            };
            let (their_state, theirs) = self.named_files(name, Some(&output), withdrawn).await?;
            if their_state != state {
                return Ok(None);
            }
            heard.extend(has_counted(&theirs).then_some(other.job));
            for (file, theirs) in files.iter_mut().zip(theirs) {
                let is_by_header = theirs.labels.iter().all(|label| {
                    theirs.declared.contains(label) || !theirs.is_renamed && *label == theirs.stem()
                });
                if theirs.is_counted && !(is_overruled && is_by_header) {
                    file.hear(other.job, &theirs.labels, withdrawn);
                }
            }
        }
        let has_sheet = leading.is_some_and(|job| matches!(job.names, NamedBy::Sheet(_)))
            || files.iter().any(|file| file.is_renamed);
        let missed_sheet = witnesses.sheet.filter(|_| leading.is_none()).map(|sheet| sheet.job);
        let missed_sheet = match missed_sheet {
            None if !has_sheet => self.last_unheard(&witnesses, &heard, registry).await?,
            missed_sheet => missed_sheet,
        };
        match missed_sheet {
            Some(_) => files.iter_mut().for_each(|file| file.is_unknown = true),
            None => find_unknown(&mut files, labels, has_sheet),
        }
        let mut sheet_lines = None;
        for job in witnesses.with_sheet(leading).take_while(|_| !asked.is_empty()) {
            let other = Vec::from_iter(descendants.jobs.iter().find(|other| other.job == job));
            let mut theirs = None;
            if leading.is_none_or(|leading| leading.job != job) {
                let output = self.first_with_names(other, registry).await?;
                theirs = Some(self.named_files(name, output.as_ref(), withdrawn).await?.1);
            }
            let (is_leading, files) = (theirs.is_none(), theirs.as_ref().unwrap_or(&files));
            sheet_lines = self.sheet_lines(job, is_leading, files, asked, registry).await?;
            if sheet_lines.is_some() {
                break;
            }
        }
        Ok(Some(Naming {
            sheet_lines,
            state,
            job: leading.map(|job| job.job),
            names: leading.map_or(NamedBy::Files, |job| job.names),
            has_read_all: leading.is_some_and(|job| job.stands_for_dataset),
            files,
            missed_sheet,
        }))
    }

    /// The last [unheard](Witnesses::unheard) job, except for those that are known to have named nobody.
    async fn last_unheard(
        &mut self,
        witnesses: &Witnesses<'_>,
        heard: &BTreeSet<JobId>,
        registry: &Registry,
    ) -> Result<Option<JobId>> {
        let mut last = None;
        for (alike, output) in witnesses.unheard(heard) {
            let has_names = match output {
                _ if registry.labels_format(&alike.kind).is_none() => false,
                Some(output) => self.first_with_names(vec![output], registry).await?.is_some(),
                None => true,
            };
            last = last.max(alike.jobs.last().copied().filter(|_| has_names));
        }
        Ok(last)
    }

    /// A header may have the right labels on the wrong records. So a withdrawal keeps what the sheet has said.
    async fn sheet_lines(
        &mut self,
        job: JobId,
        is_leading: bool,
        files: &[NamedFile],
        asked: &BTreeSet<String>,
        registry: &Registry,
    ) -> Result<Option<LinesByLabel>> {
        let shared = files.iter().filter(|file| file.labels.len().max(file.declared.len()) > 1);
        let parts = Vec::from_iter(shared.flat_map(|file| {
            file.labels.iter().chain(&file.declared).map(move |label| (label, file))
        }));
        let mut all = None::<LinesByLabel>;
        if !parts.is_empty()
            && let (_, Some(mut program)) = self.dataset(&format!("job-{job}")).await?
        {
            self.restore_options(&mut program, crate::private_folder()?.path()).await?;
            let Some(sheet) = registry.sheet(&program)? else { return Ok(None) };
            for (label, file) in parts {
                let (lines, is_its) = (sheet(label, &file.name), is_leading || file.is_counted);
                // A file may have taken the name of one that an older sheet has counted. Only the lines for its groups still tell.
                if lines.keys().any(|group| is_its || *group != name_hash(""))
                    && let all = all.get_or_insert_default()
                    && asked.contains(label)
                    && (lines.values().any(|is_hers| *is_hers)
                        || is_its && file.labels.contains(label))
                {
                    all.entry(label.clone()).or_default().insert(file.name.clone(), lines);
                }
            }
        }
        Ok(all)
    }

    /// The state of a data set, and its files with the labels that this output has given them.
    pub(super) async fn named_files(
        &mut self,
        name: &str,
        output: Option<&Testimony<'_>>,
        withdrawn: &BTreeSet<u64>,
    ) -> Result<(ContentHash, Vec<NamedFile>)> {
        let (job, mut files, mut state) = (output.map(|(job, _)| job.job), Vec::new(), None);
        loop {
            let request = Request::FilePage { name: name.into(), job, from: files.len() as u32 };
            let page: FilePage =
                expect_reply!(self.ask(request).await?, Reply::FilePage(page) => page)?;
            if *state.get_or_insert(page.state) != page.state {
                (files, state) = Default::default();
                continue;
            }
            files
                .extend(page.files.into_iter().map(|file| NamedFile::new(file, output, withdrawn)));
            if files.len() >= page.total as usize {
                return Ok((page.state, files));
            }
        }
    }

    /// The first of these outputs that names its labels. It fails if one cannot be read, since other names may
    /// mean other people.
    async fn first_with_names<'a>(
        &mut self,
        outputs: Vec<&'a Descendant>,
        registry: &Registry,
    ) -> Result<Option<Testimony<'a>>> {
        for output @ Descendant { job, kind, .. } in outputs {
            match self.labels_of(*job, kind, registry).await {
                Ok(None | Some(OutputLabels::Merged)) => {}
                Ok(Some(labels)) => return Ok(Some((output, labels))),
                Err(Error::Local(why)) => {
                    return Err(Error::Local(format!(
                        "job-{job} has the samples' names, and cannot be read: {why}; wait for its \
                         workers, or remove it with `sluice data rm job-{job}`"
                    )));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}
