//! Whose each file of a data set is.
//!
//! A job's options may name a file's records otherwise than the file does. So a file has the labels that
//! the newest output of the whole data set gave it, and otherwise those that it declares.

use crate::Client;
use crate::error::{Error, Result};
use crate::session::requests::expect_reply;
use sluice_mapreduce::{OutputLabels, Registry};
use sluice_protocol::{
    ContentHash, CountedAs, Descendant, Descendants, FilePage, JobId, ListedFile, Reply, Request,
};

/// All files of a data set.
pub(super) struct Naming {
    pub state: ContentHash,
    /// The job whose names they have.
    pub job: Option<JobId>,
    pub files: Vec<NamedFile>,
}

pub(super) struct NamedFile {
    pub name: String,
    pub declared: Vec<String>,
    /// It is empty if nothing is known.
    pub labels: Vec<String>,
}

impl Naming {
    /// The files of which nothing is known.
    pub fn unknown(&self) -> Vec<String> {
        let unknown = self.files.iter().filter(|file| file.labels.is_empty());
        unknown.map(|file| file.name.clone()).collect()
    }
}

impl Client {
    pub(super) async fn naming(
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
        let named = |ListedFile { name, declared, counted }| {
            let given = match (counted, &output) {
                (Some(CountedAs::Labels(labels)), _) => Some(labels),
                (Some(CountedAs::Member(member)), Some(OutputLabels::ByMember(all))) => {
                    all.get(&member).cloned()
                }
                _ => None,
            };
            let labels =
                given.filter(|labels| !labels.is_empty()).unwrap_or_else(|| declared.clone());
            NamedFile { name, declared, labels }
        };
        Ok(Naming { state, job, files: files.into_iter().map(named).collect() })
    }

    /// The owner's, an operator's or the caller's newest output that names all labels. It fails if that
    /// cannot be read, since other names may mean other people.
    async fn newest_names(
        &mut self,
        descendants: &Descendants,
        registry: &Registry,
    ) -> Result<Option<(JobId, OutputLabels)>> {
        let users = [descendants.owner.clone(), self.user.clone()];
        let is_whole = |job: &&Descendant| {
            job.is_of_dataset == Some(true)
                && job.is_committed
                && job.is_readable
                && !job.is_subset
                && (job.stands_for_dataset || users.contains(&job.user))
        };
        for Descendant { job, kind, .. } in descendants.jobs.iter().rev().filter(is_whole) {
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
