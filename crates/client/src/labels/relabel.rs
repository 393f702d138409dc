//! Gives a data set's reads to other labels.

use super::{MAX_TRIES, is_stale};
use crate::Client;
use crate::error::{Error, Result};
use serde::Serialize;
use sluice_mapreduce::Registry;
use sluice_protocol::{Consent, Inspection, Move, Relabel, Request, Sheet};
use std::collections::{BTreeMap, BTreeSet};

/// The headers of so many files are read, and then recorded in one edit.
pub(super) const HEADERS_IN_AN_EDIT: usize = 100;

/// What a relabel has done.
#[derive(Debug, Serialize)]
pub struct Relabelled {
    /// How many read groups, or files without any, have changed hands.
    pub moved: u64,
    /// The first 10,000 of them.
    pub moves: Vec<Move>,
    /// The files in which it has given reads to a withdrawn label.
    pub withdrawn_files: BTreeSet<String>,
    /// The files that it has left as they were, since it needs their headers and could not read them.
    pub unread_files: Vec<String>,
    /// The files that no sheet has named yet.
    pub unnamed_files: Vec<String>,
    /// The files that the sheet names, and that the data set lacks.
    pub absent_files: BTreeSet<String>,
}

impl Client {
    /// Records the labels that a sheet gives a data set's files, or without one those in their headers. Requests with
    /// one `token` are one edit. Call [`Client::confirm_withdrawals`] afterwards.
    pub async fn relabel(
        &mut self,
        name: &str,
        sheet: Option<Sheet>,
        token: String,
        registry: &Registry,
    ) -> Result<Relabelled> {
        for _ in 1..MAX_TRIES {
            let result = self.try_to_relabel(name, sheet.clone(), token.clone(), registry).await;
            if !is_stale(&result) {
                return result;
            }
        }
        self.try_to_relabel(name, sheet, token, registry).await
    }

    async fn try_to_relabel(
        &mut self,
        name: &str,
        sheet: Option<Sheet>,
        token: String,
        registry: &Registry,
    ) -> Result<Relabelled> {
        let unplanned = Consent::Relabel(Relabel { sheet: sheet.clone(), state: None });
        let mut preview = self.preview(name, unplanned.clone()).await?;
        if !preview.unread.is_empty() {
            for files in preview.unread.chunks(HEADERS_IN_AN_EDIT) {
                self.describe(name, files, registry).await?;
            }
            preview = self.preview(name, unplanned).await?;
        }
        let consent = Consent::Relabel(Relabel { sheet, state: Some(preview.state) });
        self.change(Request::Consent { name: name.into(), token, consent }).await?;
        Ok(Relabelled {
            moved: preview.moved,
            moves: preview.moves,
            withdrawn_files: preview.kept_files,
            unread_files: preview.unread,
            unnamed_files: preview.unknown_files,
            absent_files: preview.strangers,
        })
    }

    /// Records the headers of those of these files that can be read.
    pub(super) async fn describe(
        &mut self,
        name: &str,
        files: &[String],
        registry: &Registry,
    ) -> Result<()> {
        let state = self.file_page(name, u32::MAX).await?.state;
        let dataset = self.files_named(name, files.to_vec()).await?;
        let mut headers = BTreeMap::new();
        for file in &dataset.files {
            match self.read_header(&dataset, file, registry).await {
                Ok(Inspection::Declares(groups)) => _ = headers.insert(file.name.clone(), groups),
                Err(error @ Error::Unreachable(_)) => return Err(error),
                Ok(_) | Err(_) => {}
            }
        }
        if headers.is_empty() {
            return Ok(());
        }
        let consent = Consent::Describe { state, headers };
        self.change(Request::Consent { name: name.into(), token: crate::own_token(), consent })
            .await
    }
}
