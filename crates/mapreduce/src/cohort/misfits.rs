//! Finds the members that a job cannot read as they are.

use super::batch::Batches;
use super::file_names::FileNames;
use super::ledger_index::LedgerIndex;
use super::{Fit, Members, malformed, summarizer};
use crate::{Job, Result};

/// Some members, by their [`Fit`].
pub struct Misfits {
    pub unfit: Members,
    pub renamed: Members,
    pub mixed: Members,
}

/// Those among these members.
pub fn find_misfits(
    job: &dyn Job,
    batches: &Batches<'_>,
    index: &LedgerIndex<'_>,
    members: &Members,
) -> Result<Misfits> {
    let names = FileNames::of(job);
    let job = summarizer(job)?;
    let key = job.labelling_key();
    let stored = batches.members(members)?;
    let found = index.gather_facts(members, |misfits: &mut [Vec<_>; 3], member, entry| {
        if !entry.was_labelled_by(key) {
            let place = stored.binary_search_by_key(&member, |own| own.id);
            let labels = &stored[place.map_err(|_| malformed())?].labels;
            let [unfit, renamed, mixed] = misfits;
            match job.fit(&names.reveal(entry.name), &entry.notes()?, labels)? {
                Fit::AsItIs => {}
                Fit::Mixed => mixed.push(member),
                Fit::Renamed => renamed.push(member),
                Fit::Unfit => unfit.push(member),
            }
        }
        Ok(())
    })?;
    let [unfit, renamed, mixed] = std::array::from_fn(|kind| {
        Members::from_iter(found.iter().flat_map(|of_thread| &of_thread[kind]).copied())
    });
    Ok(Misfits { unfit, renamed, mixed })
}
