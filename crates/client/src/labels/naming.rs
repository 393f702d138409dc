//! Whose each file of a data set is.
//!
//! A job's options may name a file's records otherwise than the file does. So a file has the labels that
//! the newest output of the whole data set gave it, and otherwise those that it declares. Those prove nothing
//! if that output has renamed other files.

use crate::Client;
use crate::error::{Error, Result};
use crate::session::requests::expect_reply;
use sluice_mapreduce::{OutputLabels, Registry};
use sluice_protocol::{
    ContentHash, CountedAs, Descendant, Descendants, FilePage, JobId, ListedFile, Reply, Request,
    name_hash,
};
use std::collections::{BTreeSet, HashSet};
use std::path::Path;

/// All files of a data set.
pub(super) struct Naming {
    pub state: ContentHash,
    /// The job whose names they have.
    pub job: Option<JobId>,
    /// Whether that job is known to have passed over no part of its files.
    pub has_read_all: bool,
    pub files: Vec<NamedFile>,
    /// The names of those that may be anybody's.
    pub unknown: Vec<String>,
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
}

impl NamedFile {
    fn new(
        ListedFile { name, declared, counted }: ListedFile,
        output: Option<&OutputLabels>,
        withdrawn: &BTreeSet<u64>,
    ) -> NamedFile {
        let given = match (counted, output) {
            (Some(CountedAs::Labels(labels)), _) => Some(labels),
            (Some(CountedAs::Member(member)), Some(OutputLabels::ByMember(all))) => {
                all.get(&member).cloned()
            }
            _ => None,
        };
        let is_counted = given.is_some();
        let labels = given.filter(|labels| !labels.is_empty()).unwrap_or_else(|| declared.clone());
        let file = NamedFile { name, declared, labels, is_counted, is_renamed: false };
        NamedFile { is_renamed: file.has_other_labels(withdrawn), ..file }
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

/// The files that this output has not read, and whose own labels are missing or cannot be trusted.
fn unknown_files(files: &[NamedFile], output: Option<&OutputLabels>) -> Vec<String> {
    let renames = files.iter().any(|file| file.is_renamed);
    // Some outputs have no record of their files. A label that no file declares may then stand for any that they lack.
    let unrecorded = output.filter(|_| !files.iter().any(|file| file.is_counted));
    let given = HashSet::<_>::from_iter(unrecorded.into_iter().flat_map(OutputLabels::names));
    let has_strangers = !given.is_subset(&files.iter().flat_map(|file| &file.declared).collect());
    let is_unknown = |file: &&NamedFile| {
        let is_lacking = !file.declared.iter().any(|label| given.contains(label));
        file.is_nameless() || !file.is_counted && (renames || has_strangers && is_lacking)
    };
    files.iter().filter(is_unknown).map(|file| file.name.clone()).collect()
}

impl Client {
    /// Traces a data set and some labels, and names its files. It begins again if the output that has their
    /// names is removed meanwhile.
    pub(super) async fn naming(
        &mut self,
        name: &str,
        labels: &BTreeSet<String>,
        registry: &Registry,
    ) -> Result<(Descendants, Naming)> {
        let mut before = self.descendants(name, labels).await?;
        loop {
            let naming = match self.naming_among(name, &before, registry).await {
                Err(error @ Error::Unreachable(_)) => return Err(error),
                naming => naming,
            };
            let after = self.descendants(name, labels).await?;
            let is_gone = |job| after.jobs.binary_search_by_key(&job, |left| left.job).is_err();
            match naming {
                Ok(naming) if !naming.job.is_some_and(is_gone) => return Ok((after, naming)),
                Err(error) if !before.jobs.iter().any(|had| is_gone(had.job)) => return Err(error),
                _ => before = after,
            }
        }
    }

    async fn naming_among(
        &mut self,
        name: &str,
        descendants: &Descendants,
        registry: &Registry,
    ) -> Result<Naming> {
        let (job, output) = self.newest_names(descendants, registry).await?.unzip();
        let (mut files, mut state) = (Vec::new(), None);
        let state = loop {
            let request = Request::FilePage { name: name.into(), job, from: files.len() as u32 };
            let page: FilePage =
                expect_reply!(self.ask(request).await?, Reply::FilePage(page) => page)?;
            if *state.get_or_insert(page.state) != page.state {
                (files, state) = Default::default();
                continue;
            }
            files.extend(page.files);
            if files.len() >= page.total as usize {
                break page.state;
            }
        };
        let files = Vec::from_iter(
            files
                .into_iter()
                .map(|file| NamedFile::new(file, output.as_ref(), &descendants.withdrawn)),
        );
        let mut jobs = descendants.jobs.iter();
        let has_read_all = jobs.any(|whole| Some(whole.job) == job && whole.stands_for_dataset);
        Ok(Naming {
            state,
            job,
            has_read_all,
            unknown: unknown_files(&files, output.as_ref()),
            files,
        })
    }

    /// Whether this job's names count.
    fn trusts(&self, job: &Descendant, among: &Descendants) -> bool {
        job.stands_for_dataset || job.user == among.owner || job.user == self.user
    }

    /// The owner's, an operator's or the caller's newest output that names all labels. It fails if that
    /// cannot be read, since other names may mean other people.
    async fn newest_names(
        &mut self,
        descendants: &Descendants,
        registry: &Registry,
    ) -> Result<Option<(JobId, OutputLabels)>> {
        let is_whole = |job: &&Descendant| {
            job.is_of_dataset == Some(true)
                && job.is_committed
                && job.is_readable
                && !job.is_subset
                && self.trusts(job, descendants)
        };
        for Descendant { job, kind, .. } in
            Vec::from_iter(descendants.jobs.iter().rev().filter(is_whole))
        {
            match self.labels_of(*job, kind, registry).await {
                Ok(None | Some(OutputLabels::Merged)) => {}
                Ok(Some(labels)) => return Ok(Some((*job, labels))),
                Err(Error::Local(why)) => {
                    return Err(Error::Local(format!(
                        "job-{job} has the samples' latest names, and cannot be read: {why}; wait for its \
                         workers, or remove it with `sluice data rm job-{job}`"
                    )));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}
