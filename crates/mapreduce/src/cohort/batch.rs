//! A batch's blob: the records that its members have in one range, by key and then by member.
//!
//! ```text
//! blob      = blocks, index of the blocks, members, the range and the label if it has one, the label's files, trailer
//! block     = directory, values
//! directory = for each record its key, its member and the length of its value
//! ```
//!
//! The index lets a reader skip to some keys, and the directories let it skip the values of members
//! that it does not want. This is a stored format, which every later release must read.

use super::ledger_index::IndexWriter;
use super::trailer::{BODY, BlobWriter, Kind, Layer, Section, decode, encode};
use super::{Members, Schema, Subset, malformed};
use crate::block::{put_record, put_varint, take_record, take_varint};
use crate::{ContentHash, KeyRange, PartBytes, ReadAt, Result, Threshold, unwritable};
use serde::{Deserialize, Serialize};
use sluice_protocol::{BasePart, BatchLabel, LEDGER, LabelledBlob, MemberId, Partition};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::io::Write;
use std::ops::Range;

/// A block ends when its directory or its values have grown to this.
const DIRECTORY_BYTES: Threshold<usize> = Threshold::new(16 << 10, 64);
const VALUES_BYTES: Threshold<usize> = Threshold::new(2 << 20, 256);
/// A blob is verified in chunks of this size, so a shorter gap is not worth skipping.
const MIN_GAP_BYTES: u64 = sluice_protocol::HASH_CHUNK_BYTES as u64;

/// A [`Member`](sluice_protocol::Member), as it is stored.
#[derive(Serialize, Deserialize)]
pub struct StoredMember<'a> {
    pub id: MemberId,
    pub identity: u64,
    #[serde(borrow)]
    pub labels: SmallVec<[&'a str; 1]>,
}

/// The chosen labels of some members.
pub fn subset_of<'s, 'a: 's>(
    members: impl Iterator<Item = &'s StoredMember<'a>>,
    is_chosen: impl Fn(&str) -> bool,
) -> Subset {
    let members =
        Vec::from_iter(members.filter(|member| member.labels.iter().copied().any(&is_chosen)));
    let labels = members.iter().flat_map(|member| member.labels.iter().copied());
    Subset {
        members: members.iter().map(|member| member.id).collect(),
        except: labels.filter(|name| !is_chosen(name)).map(String::from).collect(),
    }
}

/// A block, as the index has it.
#[derive(Serialize, Deserialize)]
struct Block {
    first_group: Vec<u8>,
    last_group: Vec<u8>,
    directory_bytes: u64,
    values_bytes: u64,
}

pub struct BatchWriter<'a> {
    schema: &'a dyn Schema,
    out: BlobWriter<'a>,
    index: Vec<Block>,
    first_group: Vec<u8>,
    last_key: Vec<u8>,
    directory: Vec<u8>,
    values: Vec<u8>,
    ledger_index: IndexWriter,
}

impl<'a> BatchWriter<'a> {
    pub fn new(schema: &'a dyn Schema, out: &'a mut dyn Write) -> Self {
        let (out, index) = (BlobWriter::new(out), Vec::new());
        let (first_group, last_key, directory, values, ledger_index) = Default::default();
        BatchWriter { schema, out, index, first_group, last_key, directory, values, ledger_index }
    }

    /// Adds a record, which must follow the last.
    pub fn push(&mut self, key: &[u8], member: MemberId, value: &[u8]) -> Result<()> {
        if key.is_empty() {
            self.ledger_index.add(member, value)?;
        }
        if self.directory.is_empty() {
            self.first_group = self.schema.group(key).into();
        }
        put_record(&mut self.directory, &self.last_key, key, &[]);
        put_varint(&mut self.directory, member.into());
        put_varint(&mut self.directory, value.len() as u64);
        key.clone_into(&mut self.last_key);
        self.values.extend_from_slice(value);
        let is_full = self.directory.len() >= DIRECTORY_BYTES.get()
            || self.values.len() >= VALUES_BYTES.get();
        if is_full { self.end_block() } else { Ok(()) }
    }

    fn end_block(&mut self) -> Result<()> {
        self.index.push(Block {
            first_group: std::mem::take(&mut self.first_group),
            last_group: self.schema.group(&self.last_key).into(),
            directory_bytes: self.directory.len() as u64,
            values_bytes: self.values.len() as u64,
        });
        self.last_key.clear();
        for bytes in [&mut self.directory, &mut self.values] {
            self.out.write_all(bytes).map_err(unwritable)?;
            bytes.clear();
        }
        Ok(())
    }

    /// Ends the blob. It lists all members of the batch, even those that have no record in this range.
    pub fn finish(
        mut self,
        members: &[StoredMember<'_>],
        label: Option<(Partition, &BatchLabel)>,
    ) -> Result<()> {
        if !self.directory.is_empty() {
            self.end_block()?;
        }
        let ids = Members::from_iter(members.iter().map(|member| member.id));
        let mut members = encode(&(ids, members));
        let mut sections = self.ledger_index.finish();
        if let Some((range, BatchLabel { store, marks, carved, files })) = label {
            members.extend(encode(&(range, store, marks, carved)));
            if range == LEDGER && !files.is_empty() {
                sections.push(("files", encode(files)));
            }
        }
        sections.extend([("index", encode(&self.index)), ("members", members)]);
        let sections = Vec::from_iter(sections.iter().map(|(name, bytes)| (*name, &bytes[..])));
        self.out.finish(Kind::Batch, &sections)
    }
}

/// What a blob says of itself, if it is one of a batch that has a label.
pub fn read_label(file: &dyn ReadAt, part: BasePart) -> Result<Option<LabelledBlob>> {
    let blob = Section::from(PartBytes { file, bytes: part.bytes }).pop_layer(Kind::Batch)?;
    let Some(blob) = blob else { return Ok(None) };
    let stored = blob.required("members")?.read_all()?;
    let ((members, _), rest): ((Members, Vec<StoredMember<'_>>), _) =
        postcard::take_from_bytes(&stored).map_err(|_| malformed())?;
    if rest.is_empty() {
        return Ok(None);
    }
    let (range, store, marks, carved): (Partition, _, _, _) = decode(rest)?;
    let mut label = BatchLabel { store, marks, carved, files: Vec::new() };
    let batch = ContentHash::of(&encode(&(&members, &label)));
    if range != LEDGER {
        (label.marks, label.carved) = Default::default();
    } else if let Some(files) = blob.section("files") {
        label.files = decode(&files.read_all()?)?;
    }
    Ok(Some(LabelledBlob { part, range, members, batch, label }))
}

/// One batch's blob.
pub struct Batch<'a> {
    blocks: Section<'a>,
    index: Section<'a>,
    members: Vec<u8>,
    pub ids: Members,
    pub layer: Layer<'a>,
}

impl Batch<'_> {
    /// About how much of it these members' records take.
    pub fn bytes_of(&self, members: &Members) -> u64 {
        self.blocks.bytes / self.ids.len().max(1) as u64
            * self.ids.intersection(members).len() as u64
    }
}

/// The blobs that some batches have for one range.
#[derive(Default)]
pub struct Batches<'a>(Vec<Batch<'a>>);

impl<'a> Batches<'a> {
    /// Takes all batches off the end of a file.
    pub fn pop(file: &mut Section<'a>) -> Result<Batches<'a>> {
        let layers = std::iter::from_fn(|| file.pop_layer(Kind::Batch).transpose());
        Batches::among(layers.collect::<Result<Vec<_>>>()?.iter())
    }

    /// The batches among some layers. After a restore two may have the same member, who is then read from only the first.
    pub fn among<'l>(layers: impl Iterator<Item = &'l Layer<'a>>) -> Result<Batches<'a>>
    where
        'a: 'l,
    {
        let (mut batches, mut seen) = (Vec::new(), Members::default());
        for layer in layers.filter(|layer| layer.kind == Kind::Batch) {
            let (blocks, index) = (layer.required(BODY)?, layer.required("index")?);
            let members = layer.required("members")?.read_all()?;
            let ids = decode::<Members>(&members)?.difference(&seen);
            seen = seen.union(&ids);
            batches.push(Batch { blocks, index, ids, members, layer: layer.clone() });
        }
        Ok(Batches(batches))
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Batch<'a>> {
        self.0.iter()
    }

    /// Fails unless each of these members is in exactly one of the batches.
    pub fn check(&self, wanted: &Members) -> Result<()> {
        let (mut missing, mut found) = (wanted.clone(), 0);
        for batch in &self.0 {
            missing = missing.difference(&batch.ids);
            found += batch.ids.intersection(wanted).len();
        }
        (missing.is_empty() && found == wanted.len()).then_some(()).ok_or_else(malformed)
    }

    /// These members, in ascending order.
    pub fn members(&self, wanted: &Members) -> Result<Vec<StoredMember<'_>>> {
        self.check(wanted)?;
        let mut found = Vec::with_capacity(wanted.len());
        // The oldest come last, and mostly have the lowest numbers.
        for batch in self.0.iter().rev().filter(|batch| batch.ids.intersects(wanted)) {
            let (_, members): (Members, Vec<StoredMember<'_>>) = decode(&batch.members)?;
            let wanted = wanted.intersection(&batch.ids);
            found.extend(members.into_iter().filter(|member| wanted.contains(member.id)));
        }
        found.sort_by_key(|member| member.id);
        Ok(found)
    }
}

/// A record that a cursor has yet to pass.
struct Listed {
    key: Range<usize>,
    member: MemberId,
    value: Range<u64>,
}

/// Reads what some members of one batch have for some groups.
pub struct Cursor<'a> {
    schema: &'a dyn Schema,
    file: Section<'a>,
    members: Members,
    groups: KeyRange,
    /// Where the directories lie that are still to be read.
    directories: VecDeque<Range<u64>>,
    keys: Vec<u8>,
    listed: VecDeque<Listed>,
    /// Some values, and where in the file they begin.
    buffer: (u64, Vec<u8>),
    buffer_bytes: u64,
}

impl<'a> Cursor<'a> {
    /// A cursor that must be [advanced](Cursor::advance) to its first record.
    pub fn new(
        schema: &'a dyn Schema,
        batch: &Batch<'a>,
        members: &Members,
        groups: &KeyRange,
        buffer_bytes: u64,
    ) -> Result<Self> {
        let (mut directories, mut start) = (VecDeque::new(), 0u64);
        for block in decode::<Vec<Block>>(&batch.index.read_all()?)? {
            let values = start.saturating_add(block.directory_bytes);
            if groups.start.as_ref().is_none_or(|first| *first <= block.last_group)
                && groups.end.as_ref().is_none_or(|end| block.first_group < *end)
            {
                directories.push_back(start..values);
            }
            start = values.saturating_add(block.values_bytes);
        }
        let ((keys, listed, buffer), groups) = (Default::default(), groups.clone());
        let (file, members) = (batch.blocks, batch.ids.intersection(members));
        Ok(Cursor {
            schema,
            file,
            members,
            groups,
            directories,
            keys,
            listed,
            buffer,
            buffer_bytes,
        })
    }

    /// Moves to the next record of any of its members, and says whether there is one.
    pub fn advance(&mut self) -> Result<bool> {
        self.listed.pop_front();
        while self.listed.is_empty() {
            let Some(place) = self.directories.pop_front() else { return Ok(false) };
            let directory = self.file.read(place.clone())?;
            self.list(&directory, place.end).ok_or_else(malformed)?;
        }
        Ok(true)
    }

    fn list(&mut self, directory: &[u8], mut offset: u64) -> Option<()> {
        let (mut at, mut key) = (0, Vec::new());
        self.keys.clear();
        while at < directory.len() {
            at = take_record(directory, at, &mut key)?.end;
            let member = take_varint(directory, &mut at)?.try_into().ok()?;
            let value = offset..offset.checked_add(take_varint(directory, &mut at)?)?;
            offset = value.end;
            if self.members.contains(member) && self.groups.contains(self.schema.group(&key)) {
                let start = self.keys.len();
                self.keys.extend_from_slice(&key);
                self.listed.push_back(Listed { key: start..self.keys.len(), member, value });
            }
        }
        Some(())
    }

    /// The key and the member of the record that it stands at.
    pub fn position(&self) -> (&[u8], MemberId) {
        (&self.keys[self.listed[0].key.clone()], self.listed[0].member)
    }

    /// That record's value.
    pub fn value(&mut self) -> Result<&[u8]> {
        let Range { start, end } = self.listed[0].value;
        if end > self.buffer.0 + self.buffer.1.len() as u64 {
            let mut ahead = end;
            for Listed { value, .. } in self.listed.iter().skip(1) {
                if value.start - ahead >= MIN_GAP_BYTES || value.end - start > self.buffer_bytes {
                    break;
                }
                ahead = value.end;
            }
            self.buffer = (start, self.file.read(start..ahead)?);
        }
        let (first, bytes) = &self.buffer;
        Ok(&bytes[(start - first) as usize..(end - first) as usize])
    }
}
