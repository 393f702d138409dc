//! Reads some members of several batches, as if they were in one.

use super::batch::{BatchWriter, Batches, Cursor};
use super::ledger::Entry;
use super::provisional::{Record, Settlement};
use super::{Members, Schema, Subset, malformed, summarizer};
use crate::tasks::write_part;
use crate::{Job, KeyRange, PartBytes, Records, Result, Threshold};
use sluice_protocol::{BatchLabel, MemberId, Partition};
use std::cmp::Ordering;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeSet, BinaryHeap};
use std::io::Write;

/// The cursors of a scan read this much ahead between them, and none more than the second figure.
const READ_AHEAD_BYTES: u64 = 32 << 20;
const MAX_CURSOR_BYTES: Threshold<u64> = Threshold::new(512 << 10, 64);

/// Writes one batch that has these members of some others, which lie one after another in a file.
pub fn merge_batches(
    job: &dyn Job,
    batches: PartBytes<'_>,
    members: &Members,
    label: (Partition, &BatchLabel),
    out: &mut dyn Write,
) -> Result<()> {
    rewrite(job, batches, members, |member| member, Some(label), out).map(drop)
}

/// The same for another store, in which they are numbered from `first` on. Returns the new numbers of those that have
/// any record here.
pub fn renumber(
    job: &dyn Job,
    batches: PartBytes<'_>,
    members: &Members,
    first: MemberId,
    out: &mut dyn Write,
) -> Result<Members> {
    let numbers = std::collections::BTreeMap::from_iter(members.iter().zip(first..));
    rewrite(job, batches, members, |member| numbers[&member], None, out)
}

/// The new numbers must be in the order of the old. No batch that is written tells of withheld reads, whatever the old ones did.
fn rewrite(
    job: &dyn Job,
    batches: PartBytes<'_>,
    members: &Members,
    number: impl Fn(MemberId) -> MemberId,
    label: Option<(Partition, &BatchLabel)>,
    out: &mut dyn Write,
) -> Result<Members> {
    let job = summarizer(job)?;
    let (schema, batches) = (job.schema(), Batches::pop(&mut batches.into())?);
    let mut stored = batches.members(members)?;
    let mut scan = Scan::new(schema, &batches, members.clone(), &KeyRange::ALL)?;
    let mut seen = rustc_hash::FxHashSet::default();
    write_part(out, |out| {
        let (mut merged, mut key) = (BatchWriter::new(schema, out), Vec::new());
        while let Some((next, member)) = scan.peek() {
            next.clone_into(&mut key);
            seen.insert(member);
            scan.take(|value| {
                let mut concealed = None;
                if key.is_empty() {
                    let place = stored.binary_search_by_key(&member, |own| own.id);
                    let labels = &stored[place.map_err(|_| malformed())?].labels;
                    concealed = Entry::conceal(job, value, labels)?;
                }
                merged.push(&key, number(member), concealed.as_deref().unwrap_or(value))
            })?;
        }
        stored.iter_mut().for_each(|member| member.id = number(member.id));
        merged.finish(&stored, label)
    })?;
    Ok(members.iter().filter(|member| seen.contains(member)).map(number).collect())
}

/// The labels of each of these members of some batches, in order.
pub fn labels_of(batches: PartBytes<'_>, members: &Members) -> Result<Vec<Vec<String>>> {
    let batches = Batches::pop(&mut batches.into())?;
    let labels = batches.members(members)?.into_iter().map(|member| member.labels);
    Ok(labels.map(|labels| labels.into_iter().map(String::from).collect()).collect())
}

/// Each member's own records, by key and then by member.
pub struct Scan<'a> {
    cursors: BinaryHeap<Earliest<'a>>,
}

impl<'a> Scan<'a> {
    pub fn new(
        schema: &'a dyn Schema,
        batches: &Batches<'a>,
        members: Members,
        groups: &KeyRange,
    ) -> Result<Self> {
        let share = READ_AHEAD_BYTES / batches.iter().len().max(1) as u64;
        let mut cursors = BinaryHeap::new();
        for batch in batches.iter().filter(|batch| batch.ids.intersects(&members)) {
            let mut cursor =
                Cursor::new(schema, batch, &members, groups, share.min(MAX_CURSOR_BYTES.get()))?;
            if cursor.advance()? {
                cursors.push(Earliest(Box::new(cursor)));
            }
        }
        Ok(Scan { cursors })
    }

    /// The key and the member of the next record.
    pub fn peek(&self) -> Option<(&[u8], MemberId)> {
        self.cursors.peek().map(|cursor| cursor.0.position())
    }

    /// Visits that record's value, and moves on.
    pub fn take(&mut self, visit: impl FnOnce(&[u8]) -> Result<()>) -> Result<()> {
        let Some(mut cursor) = self.cursors.peek_mut() else { return Ok(()) };
        let has_more = cursor.0.value().and_then(visit).and_then(|()| cursor.0.advance());
        if has_more != Ok(true) {
            PeekMut::pop(cursor);
        }
        has_more.map(drop)
    }
}

/// Orders cursors so that the one at the earliest record is the greatest.
struct Earliest<'a>(Box<Cursor<'a>>);

impl Ord for Earliest<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.0.position().cmp(&self.0.position())
    }
}

impl PartialOrd for Earliest<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Earliest<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Earliest<'_> {}

/// The records of some labels as a reducer gets them: each key once, combined over all members and units, and settled.
pub struct Totals<'a> {
    schema: &'a dyn Schema,
    scan: Scan<'a>,
    except: BTreeSet<Vec<u8>>,
    settlement: Settlement,
    current: Record,
}

impl<'a> Totals<'a> {
    /// Those of the `labels`, in a version that has these `members`.
    pub fn new(
        schema: &'a dyn Schema,
        batches: &Batches<'a>,
        (labels, members): (&Subset, &Members),
        groups: &KeyRange,
    ) -> Result<Self> {
        let scan = Scan::new(schema, batches, labels.members.intersection(members), groups)?;
        let except = labels.except.iter().map(|label| label.as_bytes().into()).collect();
        let (settlement, current) = Default::default();
        Ok(Totals { schema, scan, except, settlement, current })
    }
}

impl Records for Totals<'_> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        let Totals { schema, scan, except, settlement, current } = self;
        let has_more = settlement.next(*schema, current, |(key, value)| {
            while let Some((next, _)) = scan.peek() {
                without_unit(*schema, next)?.clone_into(key);
                scan.take(|first| {
                    first.clone_into(value);
                    Ok(())
                })?;
                while let Some((next, _)) = scan.peek()
                    && next.starts_with(key)
                    && without_unit(*schema, next)? == key
                {
                    scan.take(|other| schema.combine(key, value, other))?;
                }
                if except.is_empty() || !except.contains(schema.label(key)?) {
                    return Ok(true);
                }
            }
            Ok(false)
        })?;
        Ok(has_more.then_some((&current.0, &current.1)))
    }
}

/// A key as a job without a store has it.
fn without_unit<'k>(schema: &dyn Schema, key: &'k [u8]) -> Result<&'k [u8]> {
    let suffix = schema.unit(key)?.len() - schema.label(key)?.len();
    Ok(&key[..key.len() - suffix])
}
