//! Finds the members that a job cannot read as they are.

use super::batch::Batches;
use super::ledger::Entry;
use super::{Fit, Members, summarizer};
use crate::{Job, Result};
use sluice_protocol::{MemberId, Review, ReviewOrder, compare_reads};
use std::collections::BTreeMap;

/// What must be done before a version of the ordered members can be made, if anything. The entries are theirs.
pub fn find_misfits(
    job: &dyn Job,
    batches: &Batches<'_>,
    entries: &[Entry<'_>],
    order: &ReviewOrder,
) -> Result<Option<Review>> {
    let summarizer = summarizer(job)?;
    let key = summarizer.labelling_key();
    let mut unfit = Vec::new();
    let mut renamed = Vec::new();
    let mut doubtful = Vec::new();
    if !entries.iter().all(|entry| entry.was_labelled_by(key)) {
        for (member, entry) in batches.members(&order.members)?.iter().zip(entries) {
            if entry.was_labelled_by(key) {
                continue;
            }
            match summarizer.fit(entry.name, &entry.notes()?, &member.labels) {
                Fit::Mixed if !order.excused.contains(member.id) => doubtful.push(member.id),
                Fit::AsItIs | Fit::Mixed => {}
                Fit::Renamed => renamed.push(member.id),
                Fit::Unfit => unfit.push(member.id),
            }
        }
    }
    if !unfit.is_empty() || !renamed.is_empty() {
        let (unfit, renamed) = (Members::from_iter(unfit), Members::from_iter(renamed));
        return Ok(Some(Review::Relabelled { unfit, renamed }));
    }
    if job.refuses_equal_inputs() {
        doubtful.extend(may_repeat_reads(entries, order)?);
    }
    Ok((!doubtful.is_empty()).then(|| Review::Doubtful(doubtful.into_iter().collect())))
}

/// The renamed members that may have the same reads as another file of their label. The checksums of a file's
/// reads depend on its labels, so only its map can tell. Their numbers and their first names do not.
fn may_repeat_reads(entries: &[Entry<'_>], order: &ReviewOrder) -> Result<Vec<MemberId>> {
    let mut by_label = BTreeMap::<String, Vec<MemberId>>::new();
    for (member, entry) in order.members.iter().zip(entries) {
        if entry.is_renamed && !order.excused.contains(member) {
            for label in entry.reads()?.lanes.into_keys() {
                by_label.entry(label).or_default().push(member);
            }
        }
    }
    let mut files_by_label = BTreeMap::<_, Vec<_>>::new();
    for entry in entries.iter().filter(|_| !by_label.is_empty()) {
        let reads = entry.reads()?;
        for label in reads.lanes.keys().filter_map(|label| by_label.get_key_value(label)) {
            let outline = reads.outline_of(label.0);
            files_by_label.entry(label.0).or_default().push((entry.name, outline));
        }
    }
    files_by_label.retain(|_, files| files.len() > 1 && compare_reads(files, true).is_err());
    Ok(files_by_label.into_keys().flat_map(|label| by_label[label].clone()).collect())
}
