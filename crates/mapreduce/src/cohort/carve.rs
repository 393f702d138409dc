//! Makes the member of a file that a withdrawal has marked, out of the member that it had before.
//!
//! Each record has one label, so the others' records are just those that a map of the file would give. So is
//! the identity in the ledger, since nobody must seem to have changed when the file is read after all. The file's
//! counters cannot be divided among its labels, and are left out. If the job cannot tell which records are hers, the copy has
//! none, and no job accepts it, so the next night reads the file.

use super::batch::{BatchWriter, Batches, StoredMember};
use super::ledger::Entry;
use super::scan::Scan;
use super::trailer::decode;
use super::{FileFacts, Members, Summarizes, malformed, summarizer};
use crate::tasks::{catching_panics, write_part};
use crate::{ContentHash, FileReads, Job, KeyRange, PartBytes, Result};
use sluice_protocol::{BatchLabel, KeptLabels, Labelling, MemberId, Partition, Review};
use std::collections::BTreeMap;
use std::io::Write;

/// Writes one range of a batch that has a copy of each of these members, numbered from `first` on. Their files
/// have the keys in the label now. The ledger's task is not told which labels are `kept`, and returns them.
pub fn carve(
    job: &dyn Job,
    batches: PartBytes<'_>,
    (members, kept): (&Members, Option<KeptLabels>),
    first: MemberId,
    label: (Partition, &BatchLabel),
    out: &mut dyn Write,
) -> Result<Option<Review>> {
    let keys = &Vec::from_iter(label.1.carved.iter().map(|(_, key)| *key));
    catching_panics(|| {
        let (job, batches) = (summarizer(job)?, Batches::pop(&mut batches.into())?);
        let (schema, originals) = (job.schema(), batches.members(members)?);
        let is_ledger = kept.is_none();
        let kept = kept.map_or_else(|| labels_to_keep(job, &batches, members, &originals), Ok)?;
        if kept.len() != originals.len() {
            return Err(malformed());
        }
        // Only the ledger can tell a copy's identity, and only there is that read.
        let copies = (first..).zip(&kept).map(|(id, labels)| StoredMember {
            id,
            identity: 0,
            labels: labels.iter().map(String::as_str).collect(),
        });
        let mut copies = Vec::from_iter(copies);
        let places = BTreeMap::from_iter(members.iter().zip((0..copies.len()).zip(keys)));
        let mut scan = Scan::new(schema, &batches, members.clone(), &KeyRange::ALL)?;
        write_part(out, |out| {
            let (mut batch, mut key) = (BatchWriter::new(schema, out), Vec::new());
            while let Some((next, member)) = scan.peek() {
                next.clone_into(&mut key);
                let (place, file_key) = *places.get(&member).ok_or_else(malformed)?;
                let (original, copy) = (&originals[place], &mut copies[place]);
                scan.take(|value| {
                    if key.is_empty() {
                        let facts = facts_of(job, value, original, copy)?;
                        let labels = copy.labels.iter().map(|label| label.to_string()).collect();
                        let premises = facts.accumulators.premises.clone();
                        copy.identity = Labelling { labels, premises }.identity(file_key);
                        // No job has this labelling key, so each judges the member by its notes.
                        return batch.push(&key, copy.id, &facts.to_entry(ContentHash::default()));
                    }
                    let label = schema.label(&key)?;
                    let stays = copy.labels.iter().any(|kept| kept.as_bytes() == label);
                    if stays { batch.push(&key, copy.id, value) } else { Ok(()) }
                })?;
            }
            batch.finish(&copies, Some(label))
        })?;
        Ok(is_ledger.then_some(Review::Carved(kept)))
    })
}

/// She may go by any label in this store, and only the notes of the maps say by which.
fn labels_to_keep(
    job: &dyn Summarizes,
    ledger: &Batches<'_>,
    members: &Members,
    originals: &[StoredMember<'_>],
) -> Result<KeptLabels> {
    let mut scan = Scan::new(job.schema(), ledger, members.clone(), &KeyRange::ALL)?;
    let mut all = vec![Vec::new(); originals.len()];
    while let Some(([], member)) = scan.peek() {
        let place = originals.binary_search_by_key(&member, |original| original.id);
        let place = place.map_err(|_| malformed())?;
        scan.take(|value| {
            let (entry, had): (Entry<'_>, _) = (decode(value)?, &originals[place].labels);
            let (notes, mut kept) = (entry.notes()?, had.clone());
            for hers in notes.iter().flat_map(|note| job.withdrawn_labels(entry.name, note)) {
                kept.retain(|label| *label != hers);
            }
            if notes.iter().all(|note| job.narrow_note(entry.name, note, had, &kept).is_some()) {
                all[place] = kept.into_iter().map(String::from).collect();
            }
            Ok(())
        })?;
    }
    Ok(all)
}

fn facts_of(
    job: &dyn Summarizes,
    entry: &[u8],
    original: &StoredMember<'_>,
    copy: &StoredMember<'_>,
) -> Result<FileFacts> {
    let entry: Entry<'_> = decode(entry)?;
    let mut facts = FileFacts { name: entry.name.into(), ..FileFacts::default() };
    let narrow = |note| job.narrow_note(entry.name, note, &original.labels, &copy.labels);
    match entry.notes()?.into_iter().map(narrow).collect::<Option<(_, Vec<_>)>>() {
        None => facts.notes = [Vec::new()].into(),
        Some((notes, premises)) => {
            facts.accumulators.premises = premises.into_iter().flatten().collect();
            let FileReads { mut lanes, named_after_file, .. } = entry.reads()?;
            let stays = |label: &String| copy.labels.contains(&label.as_str());
            lanes.retain(|label, _| stays(label));
            let named_after_file = named_after_file.filter(stays);
            let reads = FileReads { lanes, named_after_file, ..FileReads::default() };
            facts.accumulators.marks = entry.marks()?.into_iter().collect();
            (facts.notes, facts.accumulators.reads) = (notes, reads);
        }
    }
    Ok(facts)
}
