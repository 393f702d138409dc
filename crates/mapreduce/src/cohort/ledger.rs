//! The ledger: what the maps of each member have learned besides records.
//!
//! A job is judged by all of its files, and a night maps only the new ones. So these facts are stored,
//! as each member's one record in the first range. They reach it through the shuffle, and so are
//! counted exactly once like any other. An [`Entry`] is a stored format.

use super::batch::Batches;
use super::file_names::name_to_store;
use super::scan::Scan;
use super::trailer::{decode, encode};
use super::{Members, Schema, Summarizes, malformed, summarizer};
use crate::{Accumulators, ContentHash, Failure, FileReads, Job, KeyRange, PartBytes, Result};
use serde::{Deserialize, Serialize};
use sluice_protocol::{MemberId, PackedSample, ReadSample};
use std::collections::BTreeSet;

/// What some splits of one file have shown.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FileFacts {
    /// The file's name.
    pub name: String,
    /// The [notes](crate::Emit::note) of their maps.
    pub notes: BTreeSet<Vec<u8>>,
    /// What else those have learned.
    pub accumulators: Accumulators,
}

impl FileFacts {
    /// Adds what other splits of the file have shown.
    pub fn absorb(&mut self, other: FileFacts) {
        self.name = other.name;
        self.notes.extend(other.notes);
        self.accumulators.absorb(&other.accumulators);
        self.accumulators.reads.absorb(&other.accumulators.reads);
    }

    /// The [`Entry`] of a whole file, which a job with this labelling key has mapped.
    pub(super) fn to_entry(&self, labelling_key: ContentHash) -> Vec<u8> {
        let Accumulators { counters, marks, reads, .. } = &self.accumulators;
        let FileReads {
            lanes,
            named_after_file,
            named_by_group: _,
            sample,
            format: _,
            sketch,
            anchors,
            footprint,
        } = reads;
        let drawn = (PackedSample::from(sample), sketch, anchors);
        let mut reads = encode(&(lanes, named_after_file, ReadSample::default(), drawn));
        if !footprint.is_absent() {
            reads.extend(encode(footprint));
        }
        encode(&Entry {
            name: &self.name,
            labelling_key: labelling_key.id().0,
            is_named_after_file: named_after_file.is_some(),
            notes: &encode(&self.notes),
            counters: &encode(counters),
            marks: &encode(marks),
            reads: &reads,
            is_renamed: false,
        })
    }
}

/// A member's record. Each field is decoded only if it is needed.
#[derive(Serialize, Deserialize)]
pub struct Entry<'a> {
    pub name: &'a str,
    labelling_key: u64,
    /// Whether it has a label from its name alone, which another person's file could share.
    pub is_named_after_file: bool,
    notes: &'a [u8],
    counters: &'a [u8],
    marks: &'a [u8],
    reads: &'a [u8],
    /// Whether it was copied from a member with other labels. A byte after the other fields says so.
    #[serde(skip)]
    pub is_renamed: bool,
}

/// Visits the one record that each of these members has, in their order.
pub(super) fn for_each_record(
    schema: &dyn Schema,
    batches: &Batches<'_>,
    members: &Members,
    mut visit: impl FnMut(MemberId, &[u8]) -> Result<()>,
) -> Result<()> {
    let mut scan = Scan::new(schema, batches, members.clone(), &KeyRange::ALL)?;
    members.iter().try_for_each(|member| {
        scan.peek().filter(|(_, found)| *found == member).ok_or_else(malformed)?;
        scan.take(|record| visit(member, record))
    })
}

/// What each of these members has given to whom, by the ledger's blobs of their batches.
pub fn reads_of(
    job: &dyn Job,
    ledger: PartBytes<'_>,
    members: &Members,
) -> Result<Vec<(MemberId, FileReads)>> {
    let (schema, batches) = (summarizer(job)?.schema(), Batches::pop(&mut ledger.into())?);
    let mut all = Vec::new();
    for_each_record(schema, &batches, members, |member, record| {
        all.push((member, Entry::parse(record)?.reads()?));
        Ok(())
    })?;
    Ok(all)
}

impl<'a> Entry<'a> {
    pub fn parse(record: &'a [u8]) -> Result<Entry<'a>> {
        let (entry, rest) = postcard::take_from_bytes(record).map_err(|_| malformed())?;
        Ok(Entry { is_renamed: !rest.is_empty() && decode(rest)?, ..entry })
    }

    /// The same record, for a member that [is renamed](Entry::is_renamed).
    pub fn as_renamed(mut record: Vec<u8>) -> Vec<u8> {
        record.extend(encode(&true));
        record
    }

    /// A member's record without any text that tells of withheld reads, if it has some. The member stays the same.
    pub fn conceal(
        job: &dyn Summarizes,
        record: &[u8],
        labels: &[&str],
    ) -> Result<Option<Vec<u8>>> {
        let entry = Entry::parse(record)?;
        let name = &name_to_store(entry.name, !labels.is_empty());
        let conceal = |note: &[u8]| job.conceal(entry.name, note, labels).unwrap_or(note.into());
        let notes = &encode(&BTreeSet::from_iter(entry.notes()?.into_iter().map(conceal)));
        if name == entry.name && notes == entry.notes {
            return Ok(None);
        }
        let record = encode(&Entry { name, notes, ..entry });
        Ok(Some(if entry.is_renamed { Entry::as_renamed(record) } else { record }))
    }

    pub fn without_reads(&self) -> Entry<'a> {
        Entry { reads: &[], ..*self }
    }

    pub fn was_labelled_by(&self, key: ContentHash) -> bool {
        self.labelling_key == key.id().0
    }

    pub fn notes(&self) -> Result<Vec<&'a [u8]>> {
        decode(self.notes)
    }

    /// Its notes, each as [complete](Summarizes::complete) as it can be made. It must have its reads.
    pub fn complete_notes(
        &self,
        job: &dyn Summarizes,
        file: &str,
        labels: &[&str],
    ) -> Result<Vec<Vec<u8>>> {
        let reads = self.reads()?;
        let complete =
            |note: &[u8]| job.complete(file, note, labels, &reads).unwrap_or(note.into());
        Ok(self.notes()?.into_iter().map(complete).collect())
    }

    pub fn counters(&self) -> Result<Vec<(&'a [u8], u64)>> {
        decode(self.counters)
    }

    pub fn marks(&self) -> Result<Vec<u64>> {
        decode(self.marks)
    }

    pub fn reads(&self) -> Result<FileReads> {
        let ((lanes, named_after_file), rest) =
            postcard::take_from_bytes(self.reads).map_err(|_| malformed())?;
        // An entry of version 6 ends here.
        let (sample, rest) = match rest {
            [] => Default::default(),
            _ => postcard::take_from_bytes(rest).map_err(|_| malformed())?,
        };
        let reads = FileReads { lanes, named_after_file, sample, ..FileReads::default() };
        // One of version 7 ends here. In a later one that sample is empty, and a packed one follows.
        if rest.is_empty() {
            return Ok(reads);
        }
        if reads.sample != ReadSample::default() {
            return Err(of_unreleased_build());
        }
        let ((sample, sketch, anchors), last): ((PackedSample, _, _), _) =
            postcard::take_from_bytes(rest).map_err(|_| malformed())?;
        // One of version 8 ends here.
        let footprint = if last.is_empty() { Default::default() } else { decode(last)? };
        let sample = ReadSample::from(sample);
        // Bytes that cannot be unpacked give no reads, and any copy of the file would then pass.
        if sample.owners().next().is_none()
            && !rest.starts_with(&encode(&PackedSample::from(&sample)))
        {
            return Err(malformed());
        }
        Ok(FileReads { sample, sketch, anchors, footprint, ..reads })
    }
}

/// Those had sketches and anchors in another encoding, without which some copies would pass.
fn of_unreleased_build() -> Failure {
    Failure::Fatal(
        "the cohort store was written by an unreleased build of Sluice, whose records this one cannot read; \
         count the files in a new data set, and remove this one"
            .into(),
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Fingerprint, FirstReads, Lane, ReadContent, ReadPlace, ReadSampler, RecordTotals};
    use sluice_protocol::compare_reads;

    /// A file of so many reads, the first of which has this name.
    fn file(records: u64, name: u64) -> FileReads {
        let first = Some(FirstReads { place: 0, names: Some(name), qualities: 0 });
        let counted = Fingerprint { totals: RecordTotals { records, checksum: 1 }, first };
        let lanes = [("s".into(), [(0, Lane { counted, mapped: counted })].into())].into();
        let mut sampler = ReadSampler::new(0, 8);
        sampler.count(&ReadContent {
            owner: 0,
            place: ReadPlace::NOWHERE,
            is_reverse: false,
            hash: 1,
            bases: 1,
        });
        FileReads { lanes, sample: sampler.finish(), ..FileReads::default() }
    }

    #[test]
    fn an_entry_of_version_6_is_read_and_compared_with_new_files() {
        let reads = &encode(&(file(9, 1).lanes, None::<String>));
        let (name, labelling_key, is_named_after_file, notes, counters, marks) = Default::default();
        let is_renamed = false;
        let entry = Entry {
            name,
            labelling_key,
            is_named_after_file,
            notes,
            counters,
            marks,
            reads,
            is_renamed,
        };
        let passes =
            |new| compare_reads(&[("old", entry.reads().unwrap()), ("new", new)], true).is_ok();
        assert_eq!([file(9, 1), file(8, 1), file(9, 2)].map(passes), [false, false, true]);
    }

    #[test]
    fn an_entry_of_version_7_and_a_new_one_have_the_same_sample() {
        let mut sampler = ReadSampler::new(0, 8);
        for position in 0..500 {
            let place = ReadPlace { contig: 0, position };
            let hash = u64::from(position).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let read = ReadContent { owner: 7, place, is_reverse: false, hash, bases: 16 };
            sampler.count(&read);
            sampler.add(&read, 16, None, &hash.to_le_bytes().repeat(2), None);
        }
        let reads = FileReads { sample: sampler.finish(), ..file(500, 1) };
        let accumulators = Accumulators { reads: reads.clone(), ..Accumulators::default() };
        let facts = FileFacts { accumulators, ..FileFacts::default() };
        let record = facts.to_entry(ContentHash::default());
        let new = Entry::parse(&record).unwrap();
        let old = Entry { reads: &encode(&(&reads.lanes, None::<String>, &reads.sample)), ..new };
        assert_eq!(new.reads().unwrap(), reads);
        assert_eq!(old.reads().unwrap(), reads);
    }

    #[test]
    fn a_sample_that_cannot_be_unpacked_is_not_taken_for_an_empty_one() {
        let FileReads { lanes, sketch, anchors, .. } = file(9, 1);
        let record = FileFacts::default().to_entry(ContentHash::default());
        let read = |packed: &[u8]| {
            let drawn =
                ((RecordTotals { records: 9, checksum: 1 }, 0u64, packed), &sketch, &anchors);
            let reads = &encode(&(&lanes, None::<String>, ReadSample::default(), drawn));
            Entry { reads, ..Entry::parse(&record).unwrap() }.reads()
        };
        assert!(read(&[]).is_ok());
        assert!(read(&[0xff; 3]).is_err());
    }
}
