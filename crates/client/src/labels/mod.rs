//! A data set by its [labels](sluice_protocol::Consent), such as samples, and not by its files.
//!
//! The leader knows the files, and each output knows its own labels. The client joins the two, so that no
//! step of the leader grows with the number of labels.

mod census;
mod naming;
mod old_sheets;
mod undeclared;
mod withdrawal;
mod witnesses;

pub use census::{Census, LabelledAs, Unlisted};
pub use withdrawal::{Holder, Withdrawal};

use crate::Client;
use crate::error::{Error, Result};
use crate::session::requests::expect_reply;
use sluice_mapreduce::{OutputLabels, Registry};
use sluice_protocol::{Descendant, Descendants, Reply, Request};
use std::collections::BTreeSet;

/// A job's labels, or why they cannot be told.
type Listing = std::result::Result<OutputLabels, String>;

impl Client {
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
            Ok(Some(OutputLabels::Merged)) => Err("its samples are pooled".into()),
            Ok(Some(labels)) => Ok(labels),
            Err(error @ Error::Unreachable(_)) => return Err(error),
            Err(error) => Err(format!("it cannot be read now ({error})")),
        })
    }
}
