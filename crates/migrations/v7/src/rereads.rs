//! Which files have been read afresh by a job with `Reuse::None`(crate::protocol::Reuse::None).

use super::MetaState;
use crate::protocol::{FileKey, JobId, Reread};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const MAX_FILES: usize = 50_000;
const OPERATORS: &str = "";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rereads(pub BTreeMap<String, OfUser>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OfUser {
    pub files: BTreeMap<FileKey, Reread>,
    pub others: Reread,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FilesReread {
    pub job: JobId,
    pub analyst: Option<String>,
    pub files: Option<Vec<FileKey>>,
}

impl MetaState {
    pub fn note_reread(&mut self, FilesReread { job, analyst, files }: &FilesReread) {
        let reread = Reread { newest: JobId(self.last_job), by: *job };
        let user =
            self.rereads.0.entry(analyst.as_deref().unwrap_or(OPERATORS).into()).or_default();
        user.files.extend(files.iter().flatten().map(|key| (*key, reread)));
        if files.is_none() || user.files.len() > MAX_FILES {
            *user = OfUser { files: BTreeMap::new(), others: reread };
        }
    }
}
