//! Keeps a job from committing after it has met a trusted copy with other content.
//!
//! A failed read does not tell a copy that differs from one that is missing or was touched. So its worker hashes it
//! before the commit. If it is as it was listed and has another hash, two versions of the file were adopted, and only
//! its owner can choose. The catalog is told, and then refuses later jobs too.

use super::*;
use crate::cluster::examinations::Examined;
use sluice_catalog::{Change, SearchStep, dataset_names};

/// The copies that have been asked about, by file and worker, each with its examination until that has ended.
#[derive(Default)]
pub(super) struct TrustedCopies(BTreeMap<(u32, NodeId), Option<u64>>);

impl MapStage {
    /// Fails the job if such a copy differs. Returns a worker whose answer is awaited.
    pub(super) fn judge_trusted_copies(&mut self, cx: &mut Context) -> Option<NodeId> {
        let mut awaited = None;
        for (file, worker, copy) in self.locality.bad_trusted_copies() {
            let data = self.locality.file(file);
            let ask = || {
                let (source, bytes) = (Source::Unproved(copy.1.clone()), data.bytes);
                let question = Question::Hash { job: cx.job.id, source, file_bytes: bytes, bytes };
                let is_up = cx.cluster.workers()[worker].up;
                is_up.then(|| cx.cluster.examine(worker, None, vec![question]))
            };
            let asked = self.comparison.trusted.0.entry((file, worker)).or_insert_with(ask);
            let Some(number) = *asked else { continue };
            let Some(examined) = cx.cluster.take_examined(number) else {
                awaited = Some(worker);
                continue;
            };
            *asked = None;
            if let Examined::Done(findings) = examined
                && matches!(findings[..], [Finding::Hash(hash)] if Some(hash) != data.hash)
            {
                fail_for(cx, data, copy);
                return Some(worker);
            }
        }
        awaited
    }
}

fn fail_for(cx: &mut Context, file: &DataFile, copy: &(String, PlainFile)) {
    let spec = cx.job.spec.clone();
    let has_it = |name: &&String| {
        let entry = cx.cluster.meta().datasets.get(*name);
        entry.is_some_and(|entry| entry.files_named([&file.name]).values().any(|own| *own == file))
    };
    let datasets = Vec::from_iter(dataset_names(&spec.inputs).filter(has_it));
    for dataset in &datasets {
        let step = SearchStep::Differs { file: file.name.clone(), copy: copy.clone() };
        cx.cluster.propose(Change::Search(dataset.to_string(), step.into()), None);
    }
    let (hasher, _) = &file.proved_copies()[0];
    cx.job.fail(format!(
        "{} differs between {hasher} and {}; mend or delete the wrong copy, and then adopt the file again with \
         `sluice data add {} --replace --adopt FOLDER FILE`",
        file.name,
        copy.0,
        datasets.first().map_or("NAME", |name| name.as_str())
    ));
}
