//! The new files that a night's appends have found bad.
//!
//! It appends the others all the same, whose runs the workers have kept. So it meets every bad file, and the next night
//! has only those to read. Where it would make its version, it then fails, unless it is to do without them.

use crate::cluster::Cluster;
use crate::job::RunningJob;
use sluice_catalog::cohort::Coverage;
use sluice_protocol::{BadFiles, JobSpec};

#[derive(Default)]
pub(super) struct SetAside {
    pub files: BadFiles,
    /// One of them that is not new.
    counted: Option<String>,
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
        let counted = bad.iter().find(|file| meta.is_in_a_store(spec, file));
        self.counted = self.counted.take().or(counted.map(|file| file.name.clone()));
        self.files.absorb(map.bad_files());
        true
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
    pub fn refusal(&self, spec: &JobSpec, coverage: &Coverage<'_>) -> Option<String> {
        let files = &self.files;
        match &self.counted {
            _ if files.are_too_many() => Some(files.refusal()),
            _ if files.is_empty() || !coverage.lacking.is_empty() => None,
            _ if !spec.sets_aside_bad_files => Some(files.refusal()),
            Some(file) => Some(files.refusal_since(&BadFiles::is_not_new(file))),
            None => (coverage.files == 0).then(|| files.refusal_since(BadFiles::NOTHING_LEFT)),
        }
    }
}
