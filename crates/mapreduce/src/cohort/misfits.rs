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
    let mut unfit = Vec::new();
    let mut renamed = Vec::new();
    let mut mixed = Vec::new();
    index.facts(members, |member, entry| {
        if !entry.was_labelled_by(key) {
            let place = stored.binary_search_by_key(&member, |own| own.id);
            let labels = &stored[place.map_err(|_| malformed())?].labels;
            match job.fit(&names.reveal(entry.name), &entry.notes()?, labels)? {
                Fit::AsItIs => {}
                Fit::Mixed => mixed.push(member),
                Fit::Renamed => renamed.push(member),
                Fit::Unfit => unfit.push(member),
            }
        }
        Ok(())
    })?;
    let [unfit, renamed, mixed] = [unfit, renamed, mixed].map(Members::from_iter);
    Ok(Misfits { unfit, renamed, mixed })
}
