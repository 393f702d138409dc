//! A data set by its [labels](sluice_protocol::Consent), such as samples, and not by its files.
//!
//! The catalog records whose each file is, and what each job has read. Only an output knows the names that it gives.

mod census;
mod relabel;
mod undeclared;
mod withdrawal;

pub use census::{Census, LabelledAs, Unlisted};
pub use relabel::Relabelled;
pub use withdrawal::{Holder, Withdrawal};

use crate::Client;
use crate::error::{Error, Result};
use crate::session::requests::expect_reply;
use sluice_mapreduce::{OutputLabels, Registry};
use sluice_protocol::{
    Consent, Descendant, Descendants, FilePage, ListedFile, Preview, Reply, Request,
};
use std::collections::BTreeSet;

/// A job's labels, or why they cannot be told.
type Listing = std::result::Result<OutputLabels, String>;

/// One such reason.
const POOLED: &str = "its samples are pooled";

/// So often is a request worked out, while edits or the sheets of nights overtake it.
const MAX_TRIES: u32 = 5;

fn is_stale<T>(result: &Result<T>) -> bool {
    matches!(result, Err(Error::Refused(refusal)) if refusal.reason.ends_with(Consent::STALE))
}

impl Client {
    async fn preview(&mut self, name: &str, consent: Consent) -> Result<Preview> {
        let request = Request::Preview { name: name.into(), consent };
        expect_reply!(self.ask(request).await?, Reply::Preview(preview) => *preview)
    }

    async fn file_page(&mut self, name: &str, from: u32) -> Result<FilePage> {
        let request = Request::FilePage { name: name.into(), from };
        expect_reply!(self.ask(request).await?, Reply::FilePage(page) => page)
    }

    /// All files of a data set, as they were at one moment.
    async fn listed_files(&mut self, name: &str) -> Result<Vec<ListedFile>> {
        let mut all = self.file_page(name, 0).await?;
        while all.files.len() < all.total as usize {
            let page = self.file_page(name, all.files.len() as u32).await?;
            match page.state == all.state {
                true => all.files.extend(page.files),
                false => all = self.file_page(name, 0).await?,
            }
        }
        Ok(all.files)
    }

    async fn descendants(&mut self, name: &str, labels: &BTreeSet<String>) -> Result<Descendants> {
        let request = Request::Descendants { name: name.into(), labels: labels.clone() };
        expect_reply!(self.ask(request).await?, Reply::Descendants(descendants) => descendants)
    }

    async fn listing(&mut self, of: &Descendant, registry: &Registry) -> Result<Listing> {
        if !of.is_committed {
            return Ok(Err("it is still running".into()));
        } else if !of.is_readable {
            return Ok(Err("it is not shared with you".into()));
        } else if of.is_lost {
            return Ok(Err("it cannot be read now, since no worker that is up has it".into()));
        }
        Ok(match self.labels_of(of.job, &of.kind, registry).await {
            Ok(None) => Err(format!("the output of `{}` names no samples", of.kind)),
            Ok(Some(OutputLabels::Merged)) => Err(POOLED.into()),
            Ok(Some(labels)) => Ok(labels),
            Err(error @ Error::Unreachable(_)) => return Err(error),
            Err(error) => Err(format!("it cannot be read now ({error})")),
        })
    }
}
