//! What an output was made from, so that a later job can build on it.

use super::limits::size_of;
use super::{Entry, MetaState, hash_of, output_name};
use crate::protocol::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

const MAX_PROVENANCE_BYTES: u64 = 8 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    pub series: ContentHash,
    pub files: Vec<LabelledFile>,
    pub supersedes: bool,
    pub layout: Layout,
    pub remarks: Arc<crate::protocol::Remarks>,
    pub is_unchecked: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub bounds: Arc<PartitionBounds>,
    pub input_bytes: u64,
    pub waves: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LabelledFile {
    pub key: ContentHash,
    pub bytes: u64,
    pub labelling: Labelling,
}

pub struct FileKeys(pub Vec<KeyedFile>);

pub struct KeyedFile {
    pub key: ContentHash,
    pub known_as: Vec<ContentHash>,
    pub bytes: u64,
    pub reread: Reread,
}

impl FileKeys {
    pub fn of<'a>(
        files: impl IntoIterator<Item = (&'a DataFile, Vec<FileKey>, Reread)>,
    ) -> FileKeys {
        let keyed = |(file, keys, reread): (&DataFile, Vec<FileKey>, Reread)| {
            let known_as = Vec::from_iter(keys.iter().map(|key| hash_of(&(&file.name, key))));
            KeyedFile { key: known_as[0], known_as, bytes: file.bytes, reread }
        };
        FileKeys(files.into_iter().map(keyed).collect())
    }

    pub fn aliases(&self) -> impl Iterator<Item = &[ContentHash]> {
        self.0.iter().map(|file| &file.known_as[..])
    }
}

impl Provenance {
    pub fn labels(&self) -> impl Iterator<Item = (&ContentHash, &BTreeSet<String>)> {
        self.files.iter().map(|file| (&file.key, &file.labelling.labels))
    }
}

impl MetaState {
    pub fn base(&self, job: JobId) -> Option<(&Dataset, &Provenance)> {
        let entry = self.datasets.get(&output_name(job))?;
        Some((&entry.dataset, entry.provenance.as_ref()?))
    }

    fn bases_of<'a>(&'a self, user: &'a str) -> impl Iterator<Item = (JobId, &'a Provenance)> {
        let own = self.jobs.iter().rev().filter(move |(_, record)| record.spec.user == user);
        own.filter_map(|(job, _)| Some((*job, self.base(*job)?.1)))
    }

    pub fn forget_old_provenances(&mut self, user: &str) {
        let mut bytes = 0;
        let surplus = self.bases_of(user).skip_while(|(_, provenance)| {
            bytes += size_of(provenance);
            bytes <= MAX_PROVENANCE_BYTES
        });
        for job in Vec::from_iter(surplus.map(|(job, _)| job)) {
            let forget = |entry: &mut Entry| entry.provenance = None;
            self.datasets.entry(output_name(job)).and_modify(forget);
        }
    }
}
