//! Finds the members that a job cannot read as they are.

use super::batch::Batches;
use super::file_names::FileNames;
use super::ledger::{Entry, for_each_record};
use super::ledger_index::LedgerIndex;
use super::{Fit, Members, malformed, summarizer};
use crate::{Job, PartBytes, Result};
use sluice_protocol::MemberId;
use std::collections::BTreeMap;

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
    let labels_of = |member| {
        let place = stored.binary_search_by_key(&member, |own| own.id);
        place.map(|place| &stored[place].labels).map_err(|_| malformed())
    };
    let found = index.gather_facts(members, |misfits: &mut Vec<_>, member, entry| {
        if !entry.was_labelled_by(key) {
            let fit = job.fit(&names.reveal(entry.name), &entry.notes()?, labels_of(member)?)?;
            misfits.extend((fit != Fit::AsItIs).then_some((member, fit)));
        }
        Ok(())
    })?;
    let mut fits = BTreeMap::from_iter(found.into_iter().flatten());
    // The index lacks the reads, by which an old note may yet be understood.
    for_each_record(job.schema(), batches, &members_with(&fits, Fit::Unfit), |member, record| {
        let entry = Entry::parse(record)?;
        let file = names.reveal(entry.name);
        let labels = labels_of(member)?;
        let notes = entry.complete_notes(job, &file, labels)?;
        let notes = Vec::from_iter(notes.iter().map(Vec::as_slice));
        fits.insert(member, job.fit(&file, &notes, labels)?);
        Ok(())
    })?;
    Ok(Misfits {
        unfit: members_with(&fits, Fit::Unfit),
        renamed: members_with(&fits, Fit::Renamed),
        mixed: members_with(&fits, Fit::Mixed),
    })
}

/// Those of some members that do not [suit](super::Summarizes::suits_reference) this job's reference.
pub fn of_other_reference(
    job: &dyn Job,
    ledger: PartBytes<'_>,
    members: &Members,
) -> Result<Members> {
    let names = FileNames::of(job);
    let job = summarizer(job)?;
    let mut found = Vec::new();
    for_each_record(
        job.schema(),
        &Batches::pop(&mut ledger.into())?,
        members,
        |member, record| {
            let entry = Entry::parse(record)?;
            let suits = job.suits_reference(&names.reveal(entry.name), &entry.notes()?)?;
            found.extend((!suits).then_some(member));
            Ok(())
        },
    )?;
    Ok(Members::from_iter(found))
}

fn members_with(fits: &BTreeMap<MemberId, Fit>, wanted: Fit) -> Members {
    fits.iter().filter(|(_, fit)| **fit == wanted).map(|(member, _)| *member).collect()
}
