//! Says whether a job can make a version of some members. It looks only at those that no earlier review has [judged](Judged).

use super::batch::Batches;
use super::file_names::FileNames;
use super::ledger_index::LedgerIndex;
use super::misfits::{Misfits, find_misfits};
use super::same_reads::Comparison;
use super::{Members, summarizer};
use crate::{Cautions, Failure, Job, Result};
use sluice_protocol::{
    DeclaredGroup, Judged, MemberId, NamedGroups, Review, ReviewOrder, Suspects,
};
use std::collections::{BTreeSet, HashSet};
use std::ops::ControlFlow;

/// The read groups that a review reports take about so many bytes at most. The next one reports further ones.
const MAX_READ_GROUP_BYTES: usize = 8 << 20;
/// The suspects that it reports have about so many spans at most, of some 15 bytes each.
const MAX_SPANS: usize = 1 << 18;

/// Goes on with what is settled once its suspects are cleared, or breaks with what must be done first. Fails if two files have the same reads, or would
/// be one label only by their names.
pub fn judge_members(
    job: &dyn Job,
    batches: &Batches<'_>,
    index: &LedgerIndex<'_>,
    ReviewOrder { members, earlier, excused, judged, .. }: &ReviewOrder,
) -> Result<ControlFlow<Review, (Judged, Vec<Suspects>)>> {
    let summarizer = summarizer(job)?;
    let labelling_key = summarizer.labelling_key();
    let unfitted = match labelling_key == judged.labelling_key {
        true => members.difference(&judged.fit),
        false => members.clone(),
    };
    let Misfits { unfit, renamed, mixed } = find_misfits(job, batches, index, &unfitted)?;
    if !unfit.is_empty() || !renamed.is_empty() {
        return Ok(ControlFlow::Break(Review::Relabelled { unfit, renamed }));
    }

    let comparison = Comparison { schema: summarizer.schema(), batches, index, members };
    let verdict = match job.refuses_equal_inputs() {
        true => comparison.of_reads(&members.difference(&judged.distinct), earlier)?,
        false => comparison.of_names(&unfitted)?,
    };
    let repeating = Members::from_iter(verdict.doubtful);
    let doubtful = mixed.union(&repeating).difference(excused);
    if !doubtful.is_empty() {
        return Ok(ControlFlow::Break(Review::Doubtful(doubtful)));
    }
    if let Some(refusal) = verdict.refusal {
        return Err(Failure::Fatal(refusal));
    }
    // An excuse holds only for this review.
    let distinct = match job.refuses_equal_inputs() {
        true => members.difference(&repeating),
        false => judged.distinct.intersection(members),
    };
    let (mut suspects, mut spans) = (Vec::from_iter(verdict.suspects), 0);
    for all in &mut suspects {
        spans += all.places.len();
        if spans > MAX_SPANS {
            all.widen();
        }
    }
    let judged = Judged { labelling_key, fit: members.difference(&mixed), distinct };
    Ok(ControlFlow::Continue((judged, suspects)))
}

/// The warnings for a version that has these labels, or why it must be refused. Only a sample sheet, which itself has a
/// line for each file, makes this read the facts of every member.
pub fn judge_cautions(
    job: &dyn Job,
    cautions: &Cautions,
    index: &LedgerIndex<'_>,
    order: &ReviewOrder,
    labels: &BTreeSet<String>,
) -> Result<Vec<String>> {
    let mut files = Vec::new();
    let mut marks = BTreeSet::new();
    let mut groups = NamedGroups::default();
    if !cautions.paths.is_empty() || !cautions.marks.is_empty() {
        let names = FileNames::of(job);
        index.facts(&order.members, |_, entry| {
            let name = names.reveal(entry.name);
            if !cautions.marks.is_empty() {
                marks.extend(entry.marks()?);
                if let Some((job, note)) = job.reusable().zip(entry.notes()?.first()) {
                    let named = job.named_by_group(&name, note);
                    groups.add(&name, &named).map_err(Failure::Fatal)?;
                }
            }
            files.push(name.into_owned());
            Ok(())
        })?;
    }
    let dropped = HashSet::from_iter(order.dropped.iter().copied());
    let files = files.iter().chain(&order.set_aside).map(String::as_str);
    let lenient = (!order.set_aside.is_empty()).then(|| cautions.without_marks());
    let cautions = lenient.as_ref().unwrap_or(cautions);
    cautions.judge(labels, &marks, files, &dropped).map_err(Failure::Fatal)
}

/// The read groups of those of these members whose notes have all of them.
pub fn read_groups_of(
    job: &dyn Job,
    index: &LedgerIndex<'_>,
    members: &Members,
) -> Result<Vec<(MemberId, Vec<DeclaredGroup>)>> {
    let mut all = Vec::new();
    let Some(reusable) = job.reusable().filter(|_| !members.is_empty()) else { return Ok(all) };
    let mut bytes = 0;
    index.facts(members, |member, entry| {
        let groups = entry.notes()?.first().and_then(|note| reusable.read_groups(note));
        if let Some(groups) = groups.filter(|_| bytes < MAX_READ_GROUP_BYTES) {
            bytes += groups.iter().map(|group| group.id.len() + group.sample.len()).sum::<usize>();
            all.push((member, groups));
        }
        Ok(())
    })?;
    Ok(all)
}
