//! The earlier output on which a job builds, and which labels it may take from there.
//!
//! At first every label counts as settled that has lost no file. A file's labels are known only once
//! it is mapped, so one may yet turn out to have gained a file, or to have one that has changed. It is
//! then struck out. What is settled is thus a belief, like the front of the input, and is handled in the same way: its digest
//! is part of every broadcast's, so the results of an earlier belief are stale. By the commit all
//! labels are known.
//!
//! Giving the base up is one more such change. No leader records it, since the parts are the same.

use super::context::Context;
use sluice_catalog::FileKeys;
use sluice_catalog::MetaState;
use sluice_catalog::bases::{Comparison, Layout};
use sluice_protocol::*;
use std::collections::BTreeSet;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone)]
pub(super) struct Base {
    pub job: JobId,
    pub layout: Layout,
    /// See [`Provenance::is_unchecked`](sluice_catalog::Provenance::is_unchecked).
    pub is_unchecked: bool,
    /// One for each partition.
    parts: Arc<[BasePart]>,
    /// What each of this job's files gave the base. That is nothing, if it was not there.
    files: Arc<[Labelling]>,
    settled: BTreeSet<String>,
    /// The wrapping sum of the hashes of the parts and of the settled labels.
    digest: u64,
}

impl Base {
    /// A job's output as the base for these files, unless it has been removed or retired.
    pub fn new(meta: &MetaState, job: JobId, files: &FileKeys) -> Option<Base> {
        let (output, provenance) = meta.usable_base(job)?;
        let Comparison { labellings, intact, .. } = provenance.compare(job, files);
        let part = |file: &DataFile| match &file.location {
            Location::Blocks(blocks) if let [Block { blob, hash, .. }] = blocks[..] => {
                Some(BasePart { blob, bytes: file.bytes, hash })
            }
            _ => None,
        };
        let parts = output.files.iter().map(part).collect::<Option<Arc<[_]>>>()?;
        let of_parts = xxh3_64(&Vec::from_iter(parts.iter().flat_map(|part| part.hash.0)));
        let of_labels = intact.iter().map(|label| xxh3_64(label.as_bytes()));
        let digest = of_labels.fold(of_parts, u64::wrapping_add);
        (parts.len() == provenance.layout.bounds.partitions() as usize).then(|| Base {
            job,
            layout: provenance.layout.clone(),
            is_unchecked: provenance.is_unchecked,
            files: labellings.into_iter().map(|it| it.cloned().unwrap_or_default()).collect(),
            digest,
            settled: intact.into_iter().cloned().collect(),
            parts,
        })
    }

    /// Names all that a task can be told of a base. It is zero without one.
    pub fn digest(base: &Option<Arc<Base>>) -> u64 {
        base.as_ref().map_or(0, |base| base.digest)
    }

    pub fn parts(&self) -> &[BasePart] {
        &self.parts
    }

    pub fn settled(&self) -> &BTreeSet<String> {
        &self.settled
    }

    /// Whether a file was in the base, and has no labels but settled ones.
    pub fn settles(&self, file: u32) -> bool {
        let labels = &self.files[file as usize].labels;
        !labels.is_empty() && labels.is_subset(&self.settled)
    }

    /// The settled labels of these files.
    pub fn settled_in(&self, files: impl Iterator<Item = u32>) -> BTreeSet<String> {
        let labels = files.flat_map(|file| &self.files[file as usize].labels);
        labels.filter(|label| self.settled.contains(*label)).cloned().collect()
    }
}

impl Context<'_> {
    /// Takes in what a split has given. If its file did not give the base all of that, the file is new
    /// or has changed.
    pub fn compare_with_base(&mut self, file: u32, given: &Labelling) {
        self.unsettle(file, given, Labelling::includes);
    }

    /// Takes in what each whole file has given. One that gave the base more has changed too.
    pub fn compare_all_with_base(&mut self, given: &[Labelling]) {
        (0..).zip(given).for_each(|(file, given)| self.unsettle(file, given, Labelling::eq));
    }

    /// Strikes out all labels of a file, unless what it gave the base `agrees` with what it gives now.
    fn unsettle(
        &mut self,
        file: u32,
        given: &Labelling,
        agrees: fn(&Labelling, &Labelling) -> bool,
    ) {
        let Some(base) = &mut self.job.base else { return };
        let earlier = &base.files[file as usize];
        let touched = earlier.labels.union(&given.labels).filter(|it| base.settled.contains(*it));
        let touched = if agrees(earlier, given) { Vec::new() } else { touched.cloned().collect() };
        for label in touched {
            let base = Arc::make_mut(base);
            base.settled.remove(&label);
            base.digest = base.digest.wrapping_sub(xxh3_64(label.as_bytes()));
        }
        if base.settled.is_empty() {
            self.give_up_base("every label has changed");
        }
    }

    /// Goes on as a job without a base would.
    pub fn give_up_base(&mut self, why: impl std::fmt::Display) {
        if let Some(base) = self.job.base.take() {
            tracing::warn!(base = base.job.0, %why, "the job goes on without its base");
            self.job.reconcile_by(self.cluster.now());
        }
    }
}
