//! Makes a member out of another's records, without its file: after a withdrawal has marked that file, or for a job
//! that gives its records other labels.
//!
//! Each record belongs to one unit, which is one person's. So the units that are kept have just the records that a map
//! of the file would give, and the copy has the identity that such a map would. The file's counters cannot be divided
//! among its units, and are left out with any of them.
//!
//! A copy never lacks a record that is not withheld, unless its original is [forfeited](CopyOrder::forfeited). A member is
//! *indivisible* if it would: one unit has both kinds of record, or the job cannot tell which are whose. This is the one
//! test of that, for a cluster and a folder.

use super::batch::{BatchWriter, Batches, StoredMember};
use super::file_names::{FileNames, name_to_store};
use super::ledger::{Entry, for_each_record};
use super::scan::Scan;
use super::{FileCopy, FileFacts, Members, Schema, malformed, summarizer};
use crate::tasks::{catching_panics, write_part};
use crate::{ContentHash, FileReads, Job, KeyRange, PartBytes, Result};
use sluice_protocol::{BatchLabel, CopyOrder, KeptUnits, MemberId, Partition, Review};
use std::collections::BTreeMap;
use std::io::Write;

/// Writes one range of a batch that has a copy of each of some members. The ledger's task returns what the others
/// are to keep.
pub fn carve(
    job: &dyn Job,
    batches: PartBytes<'_>,
    range: Partition,
    order: &CopyOrder,
    out: &mut dyn Write,
) -> Result<Option<Review>> {
    catching_panics(|| {
        let batches = Batches::pop(&mut batches.into())?;
        let label = order.label.as_ref().map(|label| (range, label));
        match &order.kept {
            Some(kept) => {
                copy_records(summarizer(job)?.schema(), &batches, order, kept, label, out)
                    .map(|()| None)
            }
            None => copy_ledger(job, &batches, order, label, out).map(Some),
        }
    })
}

fn stored<'a>(id: MemberId, identity: u64, kept: &'a KeptUnits) -> StoredMember<'a> {
    StoredMember { id, identity, labels: kept.labels.iter().map(String::as_str).collect() }
}

/// Those of some members that cannot be copied for this job without losing records that are not withheld.
pub fn indivisible(job: &dyn Job, ledger: PartBytes<'_>, members: &Members) -> Result<Members> {
    catching_panics(|| {
        let ledger = Batches::pop(&mut ledger.into())?;
        Ok(lossy(&plan_copies(job, &ledger, members)?))
    })
}

struct PlannedCopy {
    original: MemberId,
    /// The original's record in the ledger.
    record: Vec<u8>,
    copy: FileCopy,
}

fn plan_copies(job: &dyn Job, ledger: &Batches<'_>, members: &Members) -> Result<Vec<PlannedCopy>> {
    let names = FileNames::of(job);
    let job = summarizer(job)?;
    let mut originals = ledger.members(members)?.into_iter();
    let mut planned = Vec::new();
    for_each_record(job.schema(), ledger, members, |original, record| {
        let labels = originals.next().ok_or_else(malformed)?.labels;
        let entry = Entry::parse(record)?;
        let file = names.reveal(entry.name);
        let notes = entry.complete_notes(job, &file, &labels)?;
        let notes = Vec::from_iter(notes.iter().map(Vec::as_slice));
        // No job accepts a member with an empty note.
        let copy = job.copy(&file, &notes, &labels).unwrap_or_else(|| FileCopy {
            notes: [Vec::new()].into(),
            loses_others: !labels.is_empty(),
            ..FileCopy::default()
        });
        planned.push(PlannedCopy { original, record: record.to_vec(), copy });
        Ok(())
    })?;
    Ok(planned)
}

fn lossy(planned: &[PlannedCopy]) -> Members {
    planned.iter().filter(|one| one.copy.loses_others).map(|one| one.original).collect()
}

fn copy_ledger(
    job: &dyn Job,
    ledger: &Batches<'_>,
    order: &CopyOrder,
    label: Option<(Partition, &BatchLabel)>,
    out: &mut dyn Write,
) -> Result<Review> {
    let planned = plan_copies(job, ledger, &order.members)?;
    if order.files.len() != planned.len() {
        return Err(malformed());
    }
    let refused = lossy(&planned).difference(&order.forfeited);
    if !refused.is_empty() {
        return Ok(Review::Indivisible(refused));
    }
    let job = summarizer(job)?;
    let mut all_kept = Vec::new();
    let mut identities = Vec::new();
    let mut entries = Vec::new();
    for (PlannedCopy { record, copy, .. }, file_key) in planned.into_iter().zip(&order.files) {
        identities.push(copy.labelling.identity(file_key));
        entries.push(entry_of(&Entry::parse(&record)?, &copy)?);
        all_kept.push(KeptUnits { units: copy.units, labels: copy.labelling.labels });
    }
    write_part(out, |out| {
        let mut batch = BatchWriter::new(job.schema(), out);
        let mut copies = Vec::new();
        for (place, id) in (0..all_kept.len()).zip(order.first..) {
            batch.push(&[], id, &entries[place])?;
            copies.push(stored(id, identities[place], &all_kept[place]));
        }
        batch.finish(&copies, label)
    })?;
    Ok(Review::Carved(all_kept))
}

fn entry_of(original: &Entry<'_>, copy: &FileCopy) -> Result<Vec<u8>> {
    let name = name_to_store(original.name, !copy.labelling.labels.is_empty());
    let mut facts = FileFacts { name, notes: copy.notes.clone(), ..FileFacts::default() };
    let mut reads = original.reads()?;
    if copy.is_whole {
        for (counter, count) in original.counters()? {
            facts.accumulators.counters.insert(String::from_utf8_lossy(counter).into(), count);
        }
    } else {
        // Nothing may stay of the withheld reads, and only a label tells whose these are.
        let mut lanes = reads.lanes;
        lanes.retain(|label, _| copy.whole_labels.contains(label));
        reads = FileReads { lanes, ..FileReads::default() };
    }
    let is_renamed = copy.labels.iter().any(|(old, new)| !new.iter().eq([old]));
    if is_renamed {
        reads.rename(&copy.labels);
    }
    reads.named_after_file.clone_from(&copy.named_after_file);
    facts.accumulators.reads = reads;
    facts.accumulators.marks = original.marks()?.into_iter().collect();
    // No job has this labelling key, so each judges the member by its notes.
    let entry = facts.to_entry(ContentHash::default());
    Ok(if is_renamed || original.is_renamed { Entry::as_renamed(entry) } else { entry })
}

fn copy_records(
    schema: &dyn Schema,
    batches: &Batches<'_>,
    order: &CopyOrder,
    kept: &[KeptUnits],
    label: Option<(Partition, &BatchLabel)>,
    out: &mut dyn Write,
) -> Result<()> {
    batches.check(&order.members)?;
    if kept.len() != order.members.len() {
        return Err(malformed());
    }
    let copies = BTreeMap::from_iter(order.members.iter().zip((order.first..).zip(kept)));
    let mut scan = Scan::new(schema, batches, order.members.clone(), &KeyRange::ALL)?;
    write_part(out, |out| {
        let mut batch = BatchWriter::new(schema, out);
        // Other names change the order only among the records whose keys differ in nothing else.
        let keeps_order = kept.iter().flat_map(|kept| &kept.units).all(|(old, new)| old == new);
        let mut stem = Vec::new();
        let mut records = BTreeMap::<(Vec<u8>, MemberId), Vec<u8>>::new();
        loop {
            let next = scan.peek();
            let split = next.map(|(key, _)| Ok(key.split_at(key.len() - schema.unit(key)?.len())));
            let split = Option::<Result<_>>::transpose(split)?;
            if keeps_order || split.is_none_or(|(next_stem, _)| next_stem != stem) {
                for ((key, member), value) in std::mem::take(&mut records) {
                    batch.push(&key, member, &value)?;
                }
            }
            let Some(((_, member), (next_stem, unit))) = next.zip(split) else { break };
            next_stem.clone_into(&mut stem);
            let (copy, kept) = *copies.get(&member).ok_or_else(malformed)?;
            let new_unit = kept.units.get(str::from_utf8(unit).map_err(|_| malformed())?);
            scan.take(|value| {
                if let Some(unit) = new_unit {
                    records.insert(([&stem, unit.as_bytes()].concat(), copy), value.into());
                }
                Ok(())
            })?;
        }
        // Only the ledger's identities are ever read.
        let copies = copies.values().map(|(id, kept)| stored(*id, 0, kept));
        batch.finish(&Vec::from_iter(copies), label)
    })
}
