//! Lets a night tell its changes though the batches of their baseline cannot be read.
//!
//! The baseline's ledger has each member's labels. A member that was made again from the same file, under the same
//! rules, has the same ones, and so can stand for her.

use super::cohort_of;
use crate::MetaState;
use crate::protocol::{Baseline, JobId, Members, NamedBy};
use rustc_hash::FxHashMap;

impl MetaState {
    /// The baseline of an unfinished job with the members `now`, in which those stand for the `missed` ones if they can.
    pub fn with_remade_members(
        &self,
        baseline: Baseline,
        job: JobId,
        now: &Members,
        missed: &Members,
    ) -> Baseline {
        let Baseline::Version(earlier, had, None) = &baseline else { return baseline };
        let store = self.store_for(&self.jobs[&job].spec).filter(|store| {
            had.intersects(missed) && self.label_alike(*earlier, job, &store.dataset)
        });
        let Some(store) = store else { return baseline };
        let remade = store.keys(&now.difference(had)).into_iter();
        let remade = FxHashMap::from_iter(remade.map(|(member, key)| (key, member)));
        let old = store.keys(&had.intersection(missed)).into_iter();
        let (old, new): (Vec<_>, Vec<_>) =
            old.filter_map(|(member, key)| Some((member, *remade.get(&key)?))).unzip();
        let had = had.difference(&Members::from_iter(old)).union(&Members::from_iter(new));
        Baseline::Version(*earlier, had, None)
    }

    /// Whether two jobs make the same member of any file. One that reads only a part of each also goes by its index.
    fn label_alike(&self, earlier: JobId, job: JobId, dataset: &str) -> bool {
        let Some((then, entry)) = self.jobs.get(&earlier).zip(self.datasets.get(dataset)) else {
            return false;
        };
        let (spec, withdrawals) = (&self.jobs[&job].spec, &entry.withdrawals);
        let names = spec.program.labels.names;
        names == then.spec.program.labels.names
            && names != NamedBy::Unrecorded
            && cohort_of(spec).is_some_and(|cohort| cohort.wider_key.is_none())
            && withdrawals.current.values().all(|withdrawal| withdrawal.last_job < earlier)
            && withdrawals.ended.iter().all(|(_, jobs)| *jobs.end() < earlier)
    }
}
