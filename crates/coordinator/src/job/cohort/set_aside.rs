//! The new files that a night's appends have found bad.
//!
//! It appends the others all the same, whose runs the workers have kept. So it meets every bad file, and the next night
//! has only those to read. Where it would make its version, it then fails, unless it is to do without them.

use super::night::file_keys;
use crate::cluster::Cluster;
use crate::job::RunningJob;
use rustc_hash::FxHashSet;
use sluice_catalog::cohort::Coverage;
use sluice_protocol::{BadFiles, JobId, JobSpec};

#[derive(Default)]
pub(super) struct SetAside {
    pub files: BadFiles,
}

impl SetAside {
    /// Takes in the bad files of an append that has failed. Says whether the night can go on without them.
    pub fn take_in(&mut self, cluster: &Cluster, spec: &JobSpec, step: &RunningJob) -> bool {
        let (meta, map) = (cluster.meta(), &step.stages.map);
        let Some(store) = meta.store_for(spec).filter(|_| map.has_found_all_bad_files()) else {
            return false;
        };
        let locality = step.view(cluster).locality;
        let files =
            (0..step.view(cluster).input.file_count() as u32).map(|file| locality.file(file));
        let bad = Vec::from_iter(files.filter(|file| map.bad_files().has(&file.name)));
        // The night has other ways to get a member that it meant to make again.
        if bad.iter().any(|file| store.member_of(file).is_some()) {
            return false;
        }
        self.files.absorb(map.bad_files());
        true
    }

    /// Forgets those that have been mended, and stored by another job. The night then counts them.
    pub fn forget_stored(&mut self, coverage: &Coverage<'_>) {
        if !self.files.is_empty() {
            let lacking = FxHashSet::from_iter(coverage.lacking.iter().map(|file| &file.name));
            self.files.0.retain(|name, _| lacking.contains(name));
        }
    }

    /// Takes them out of the files that the night lacks.
    pub fn leave_out<'a>(&self, mut coverage: Coverage<'a>) -> Coverage<'a> {
        for file in
            Vec::from_iter(coverage.lacking.extract_if(.., |file| self.files.has(&file.name)))
        {
            coverage.files -= 1;
            coverage.input_bytes = coverage.input_bytes.saturating_sub(file.bytes);
        }
        coverage
    }

    /// Why the night fails, if it has come so far.
    pub fn refusal(
        &self,
        cluster: &Cluster,
        job: JobId,
        spec: &JobSpec,
        coverage: &Coverage<'_>,
    ) -> Option<String> {
        let files = &self.files;
        if files.are_too_many() {
            return Some(files.refusal());
        } else if files.is_empty() || !coverage.lacking.is_empty() {
            return None;
        } else if !spec.sets_aside_bad_files {
            return Some(files.refusal());
        }
        let keys = || file_keys(cluster, job, spec);
        match cluster.meta().first_indispensable(job, spec, |name| files.has(name), keys) {
            Some(file) => Some(files.refusal_since(&BadFiles::is_not_new(&file.name))),
            None => (coverage.files == 0).then(|| files.refusal_since(BadFiles::NOTHING_LEFT)),
        }
    }
}
