//! What a night reads of the [ledger](super::ledger) in place of every member's record.
//!
//! A ledger's blob has these sections beside its records. All follow from the records, so they are merged and erased
//! with those. For a blob of an earlier release, they are made when they are needed.
//!
//! | section | has | is read |
//! |---|---|---|
//! | `sums` | the sums of the batch's counters, and which members are unnamed or renamed | by every night |
//! | `facts` | each record without its reads | for new members, and for all if a sheet or the labels' rules ask for that |
//! | one for each [kind of key](KeyKind) | for each member its number, how many keys it has, and those | by a night that has new members |
//!
//! The keys are not sorted, since a hundred new files would touch every page of a sorted index anyway. This is a stored format.

use super::batch::{Batch, Batches, Cursor};
use super::ledger::Entry;
use super::trailer::{BlobWriter, Kind, Layer, Section, decode, encode};
use super::{Members, Schema, malformed};
use crate::{KeyRange, PartBytes, ReadAt, Result, Workspace, disk};
use serde::{Deserialize, Serialize};
use sluice_protocol::{KeyKind, MemberId};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Seek;
use std::os::unix::fs::FileExt;
use std::panic::resume_unwind;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Unreleased builds called it `totals`. So their blobs seem to lack an index, and the first night refuses their records.
const TOTALS: &str = "sums";
const FACTS: &str = "facts";
/// The records of an old blob are read in steps of this size.
const READ_BYTES: u64 = 512 << 10;
/// The keys of so many members take about a millisecond. Each thread holds one batch's, which are a megabyte for a thousand members.
const MIN_MEMBERS_OF_THREAD: usize = if cfg!(test) { 4 } else { 2000 };
const MAX_THREADS: usize = 16;

fn section_of(kind: KeyKind) -> &'static str {
    match kind {
        KeyKind::Sample => "samples",
        KeyKind::Strong => "strong keys",
        KeyKind::Fair => "fair keys",
        KeyKind::Weak => "weak keys",
        KeyKind::FairBesideUnnamed => "more fair keys",
        KeyKind::WeakBesideUnnamed => "more weak keys",
    }
}

/// One such key is enough to have two records read, so it must seldom be equal by chance.
fn bytes_of_key(kind: KeyKind) -> usize {
    if kind.enough() == 1 { 5 } else { 4 }
}

/// A key as the index has it.
pub fn shorten(kind: KeyKind, key: u64) -> u64 {
    key % (1 << (8 * bytes_of_key(kind)))
}

/// The sums of some members' counters.
#[derive(Default, Serialize, Deserialize)]
pub struct Counters(pub BTreeMap<String, u64>);

impl Counters {
    fn add(&mut self, name: &str, count: u64) {
        match self.0.get_mut(name) {
            Some(sum) => *sum = sum.saturating_add(count),
            None => _ = self.0.insert(name.into(), count),
        }
    }

    fn add_entry(&mut self, entry: &Entry<'_>) -> Result<()> {
        for (name, count) in entry.counters()? {
            self.add(&String::from_utf8_lossy(name), count);
        }
        Ok(())
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Totals {
    members: Members,
    counters: Counters,
    /// Those that are [named after their files](Entry::is_named_after_file).
    unnamed: Members,
    /// Those that [are renamed](Entry::is_renamed).
    renamed: Members,
}

/// Makes those sections of one blob.
#[derive(Default)]
pub struct IndexWriter {
    members: Vec<MemberId>,
    unnamed: Vec<MemberId>,
    renamed: Vec<MemberId>,
    counters: Counters,
    facts: Vec<u8>,
    keys: [Vec<u8>; KeyKind::ALL.len()],
}

impl IndexWriter {
    /// Adds a member's record.
    pub fn add(&mut self, member: MemberId, record: &[u8]) -> Result<()> {
        let entry = Entry::parse(record)?;
        self.members.push(member);
        self.unnamed.extend(entry.is_named_after_file.then_some(member));
        self.renamed.extend(entry.is_renamed.then_some(member));
        self.counters.add_entry(&entry)?;
        self.facts.extend(encode(&(member, entry.without_reads())));
        let reads = entry.reads()?;
        for (kind, out) in KeyKind::ALL.into_iter().zip(&mut self.keys) {
            let keys = reads.keys(kind);
            out.extend([member, keys.len() as u32].map(u32::to_le_bytes).as_flattened());
            keys.iter().for_each(|key| out.extend(&key.to_le_bytes()[..bytes_of_key(kind)]));
        }
        Ok(())
    }

    /// The sections, each with its name. There are none unless the blob is a ledger's.
    pub fn finish(self) -> Vec<(&'static str, Vec<u8>)> {
        if self.members.is_empty() {
            return Vec::new();
        }
        let [members, unnamed, renamed] =
            [self.members, self.unnamed, self.renamed].map(Members::from_iter);
        let totals = encode(&Totals { members, counters: self.counters, unnamed, renamed });
        let keys = KeyKind::ALL.map(section_of).into_iter().zip(self.keys);
        // The totals come last, and so share a chunk with the trailer.
        keys.chain([(FACTS, self.facts), (TOTALS, totals)]).collect()
    }
}

/// The sections that the blobs of earlier releases lack, as one layer for each in a temporary file.
#[derive(Default)]
pub struct MissingIndexes {
    file: Option<File>,
    bytes: u64,
}

impl MissingIndexes {
    /// Reads the records of those blobs once.
    pub fn make(schema: &dyn Schema, batches: &Batches<'_>, workspace: &Workspace) -> Result<Self> {
        let mut old = in_use(batches).filter(|batch| !has_index(batch)).peekable();
        if old.peek().is_none() {
            return Ok(MissingIndexes::default());
        }
        let folder = &workspace.folder;
        let mut file = tempfile::tempfile_in(folder).map_err(disk(folder))?;
        for batch in old {
            let mut index = IndexWriter::default();
            let mut cursor = Cursor::new(schema, batch, &batch.ids, &KeyRange::ALL, READ_BYTES)?;
            while cursor.advance()? {
                index.add(cursor.position().1, cursor.value()?)?;
            }
            let sections = index.finish();
            let sections = Vec::from_iter(sections.iter().map(|(name, bytes)| (*name, &bytes[..])));
            BlobWriter::new(&mut file).finish(Kind::Index, &sections)?;
        }
        let bytes = file.stream_position().map_err(disk(folder))?;
        Ok(MissingIndexes { file: Some(file), bytes })
    }
}

impl ReadAt for MissingIndexes {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let read = self.file.as_ref().map_or(Ok(0), |file| file.read_at(buffer, offset));
        read.map_err(disk("a temporary file".as_ref()))
    }
}

fn in_use<'b, 'a>(batches: &'b Batches<'a>) -> impl Iterator<Item = &'b Batch<'a>> {
    batches.iter().filter(|batch| !batch.ids.is_empty())
}

fn has_index(batch: &Batch<'_>) -> bool {
    batch.layer.section(TOTALS).is_some()
}

struct BatchIndex<'a> {
    /// The members that are read from this batch.
    ids: &'a Members,
    totals: Totals,
    layer: Layer<'a>,
}

/// The index of all batches of a ledger.
pub struct LedgerIndex<'a> {
    batches: Vec<BatchIndex<'a>>,
    threads: usize,
}

impl<'a> LedgerIndex<'a> {
    pub fn open(
        batches: &'a Batches<'a>,
        missing: &'a MissingIndexes,
        threads: usize,
    ) -> Result<Self> {
        let made = Section::from(PartBytes { file: missing, bytes: missing.bytes }).layers()?;
        let mut made = made.into_iter();
        let mut all = Vec::new();
        for batch in in_use(batches) {
            let layer = if has_index(batch) { Some(batch.layer.clone()) } else { made.next() };
            let layer = layer.ok_or_else(malformed)?;
            let totals: Totals = decode(&layer.required(TOTALS)?.read_all()?)?;
            if !batch.ids.difference(&totals.members).is_empty() {
                return Err(malformed());
            }
            all.push(BatchIndex { ids: &batch.ids, totals, layer });
        }
        all.sort_by_key(|batch| batch.ids.iter().next());
        Ok(LedgerIndex { batches: all, threads })
    }

    /// Each batch that has some of these members, with those.
    fn batches_of(&self, members: &Members) -> impl Iterator<Item = (&BatchIndex<'a>, Members)> {
        let all = self.batches.iter().map(|batch| (batch, batch.ids.intersection(members)));
        all.filter(|(_, own)| !own.is_empty())
    }

    fn those(&self, members: &Members, kind: fn(&Totals) -> &Members) -> Members {
        let of_kind =
            |(batch, own): (&BatchIndex<'_>, Members)| own.intersection(kind(&batch.totals));
        self.batches_of(members).map(of_kind).fold(Members::default(), |all, more| all.union(&more))
    }

    /// Those of these members that have a label from their file's name alone.
    pub fn unnamed(&self, members: &Members) -> Members {
        self.those(members, |totals| &totals.unnamed)
    }

    /// Those that were copied from a member with other labels.
    pub fn renamed(&self, members: &Members) -> Members {
        self.those(members, |totals| &totals.renamed)
    }

    /// The sums of these members' counters.
    pub fn counters(&self, members: &Members) -> Result<Counters> {
        let mut sums = Counters::default();
        for (batch, own) in self.batches_of(members) {
            if own == batch.totals.members {
                batch.totals.counters.0.iter().for_each(|(name, count)| sums.add(name, *count));
            } else {
                batch.facts(&own, |_, entry| sums.add_entry(entry))?;
            }
        }
        Ok(sums)
    }

    /// Visits the entry of each of these members. It has no reads.
    pub fn facts(
        &self,
        members: &Members,
        mut visit: impl FnMut(MemberId, &Entry<'_>) -> Result<()>,
    ) -> Result<()> {
        self.batches_of(members).try_for_each(|(batch, own)| batch.facts(&own, &mut visit))
    }

    /// Visits each of these members with its keys of one kind.
    pub fn keys(
        &self,
        kind: KeyKind,
        members: &Members,
        mut visit: impl FnMut(MemberId, Keys<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut buffer = Vec::new();
        self.batches_of(members)
            .try_for_each(|(batch, own)| batch.keys(kind, &own, &mut buffer, &mut visit))
    }

    /// The same on several threads and in no order. Returns what each thread has gathered.
    pub fn gather_keys<T: Default + Send>(
        &self,
        kind: KeyKind,
        members: &Members,
        visit: impl Fn(&mut T, MemberId, Keys<'_>) + Sync,
    ) -> Result<Vec<T>> {
        let gathered =
            self.gather(members, |(gathered, buffer): &mut (T, Vec<u8>), batch, own| {
                batch.keys(kind, own, buffer, |member, keys| {
                    visit(gathered, member, keys);
                    Ok(())
                })
            })?;
        Ok(gathered.into_iter().map(|(gathered, _)| gathered).collect())
    }

    /// Visits the [facts](Self::facts) in that way.
    pub fn gather_facts<T: Default + Send>(
        &self,
        members: &Members,
        visit: impl Fn(&mut T, MemberId, &Entry<'_>) -> Result<()> + Sync,
    ) -> Result<Vec<T>> {
        self.gather(members, |gathered, batch, own| {
            batch.facts(own, |member, entry| visit(gathered, member, entry))
        })
    }

    fn gather<T: Default + Send>(
        &self,
        members: &Members,
        visit: impl Fn(&mut T, &BatchIndex<'a>, &Members) -> Result<()> + Sync,
    ) -> Result<Vec<T>> {
        let batches = Vec::from_iter(self.batches_of(members));
        let next = AtomicUsize::new(0);
        let gather = || {
            let mut gathered = T::default();
            while let Some((batch, own)) = batches.get(next.fetch_add(1, Ordering::Relaxed)) {
                visit(&mut gathered, batch, own)?;
            }
            Ok(gathered)
        };
        let threads = self.threads.min(members.len() / MIN_MEMBERS_OF_THREAD).min(MAX_THREADS);
        std::thread::scope(|scope| {
            let others = Vec::from_iter((1..threads).map(|_| scope.spawn(gather)));
            let own = gather();
            let others = others.into_iter().map(|thread| thread.join());
            others
                .map(|ended| ended.unwrap_or_else(|panic| resume_unwind(panic)))
                .chain([own])
                .collect()
        })
    }
}

fn take_head(bytes: &[u8]) -> Option<([u32; 2], &[u8])> {
    let (member, rest) = bytes.split_first_chunk()?;
    let (count, rest) = rest.split_first_chunk()?;
    Some(([*member, *count].map(u32::from_le_bytes), rest))
}

impl BatchIndex<'_> {
    fn keys(
        &self,
        kind: KeyKind,
        members: &Members,
        buffer: &mut Vec<u8>,
        mut visit: impl FnMut(MemberId, Keys<'_>) -> Result<()>,
    ) -> Result<()> {
        let key_bytes = bytes_of_key(kind);
        let mut rest = self.layer.required(section_of(kind))?.read_into(buffer)?;
        while let Some(([member, count], tail)) = take_head(rest) {
            let bytes;
            (bytes, rest) =
                tail.split_at_checked(count as usize * key_bytes).ok_or_else(malformed)?;
            if members.contains(member) {
                visit(member, Keys { bytes, key_bytes })?;
            }
        }
        Ok(())
    }

    fn facts(
        &self,
        members: &Members,
        mut visit: impl FnMut(MemberId, &Entry<'_>) -> Result<()>,
    ) -> Result<()> {
        let section = self.layer.required(FACTS)?.read_all()?;
        let mut rest = &section[..];
        while !rest.is_empty() {
            let (member, entry): (MemberId, Entry<'_>);
            ((member, entry), rest) = postcard::take_from_bytes(rest).map_err(|_| malformed())?;
            if members.contains(member) {
                visit(member, &entry)?;
            }
        }
        Ok(())
    }
}

/// One member's keys of one kind.
pub struct Keys<'a> {
    bytes: &'a [u8],
    key_bytes: usize,
}

impl Keys<'_> {
    /// Visits each, [shortened](shorten).
    #[inline(always)]
    pub fn for_each(&self, mut visit: impl FnMut(u64)) {
        if self.key_bytes == 4 {
            self.bytes.as_chunks().0.iter().for_each(|key| visit(u32::from_le_bytes(*key).into()));
        } else {
            for &[low @ .., high] in self.bytes.as_chunks::<5>().0 {
                visit(u64::from(high) << 32 | u64::from(u32::from_le_bytes(low)));
            }
        }
    }
}
