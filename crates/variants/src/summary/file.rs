//! The summary of one range, as it is stored.
//!
//! ```text
//! summary = sums, rows, fresh rows, manifest, the manifest's length, MAGIC
//! table   = (annex, chunk)…, index
//! ```
//!
//! Each of the first three is a table, whose index has the window of each [chunk](super::chunk). In the
//! *sums*, a window has a chunk of positions, with the reference's letters, and then chunks of alleles, and nothing if no sample has
//! depth there. The *rows* are all that an export reads. The *fresh rows* are those that the new and
//! changed samples would give alone. An *annex* has the letters by which deletions reach past their
//! window, which may be gigabytes. With the [`Manifest`], no reader needs the reference or the options.
//!
//! A summary may follow others, which lie under it. Each window is then read from the last that has any sums or rows of it.

use super::chunk::{Decoder, Encoder, SummedRow};
use super::unreadable;
use crate::output::{Places, Style};
use crate::ploidy::UnnamedSexes;
use rustc_hash::FxHashSet;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, KeyRange, PartBytes, Result, unwritable};
use sluice_pileups::window::{WIDTH, Window};
use std::collections::{BTreeMap, VecDeque};
use std::io::{BufWriter, Seek, Write};
use std::ops::Range;

/// Another form needs another end, and a reader for this one too.
const MAGIC: &[u8; 8] = b"VarSums1";
const TRAILER_BYTES: u64 = 16;
/// A blob is verified in pieces of this size, so a smaller read costs as much.
const READ_BYTES: u64 = 64 << 10;

/// It is stored as compressed JSON, so that later releases can add to it.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// In the first range, the lines of the VCF's header that begin with `##`.
    pub preamble: Option<String>,
    pub style: Style,
    /// The sexes that the style is to have once it is read. Earlier releases wrote them into it, by name.
    #[serde(default, skip_serializing_if = "UnnamedSexes::is_empty")]
    pub sexes: UnnamedSexes,
    /// Its range.
    pub keys: KeyRange,
    /// Whether each row is followed by its ID.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_ids: bool,
    /// Whether each row also says [how it is called](crate::repeats::Calling).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_callings: bool,
    /// The names of the contigs that the tables have, by their numbers.
    pub contigs: BTreeMap<u32, String>,
    pub sums: TableSize,
    pub rows: TableSize,
    pub fresh_rows: TableSize,
}

/// All that is needed of the manifest of a summary that lies under another.
#[derive(Clone, Copy, Deserialize)]
struct TableSizes {
    sums: TableSize,
    rows: TableSize,
    fresh_rows: TableSize,
}

/// Where one summary of a stack begins, and what it has.
#[derive(Clone, Copy)]
struct Tables {
    start: u64,
    sizes: TableSizes,
}

impl Tables {
    fn ending_at(end: u64, sizes: TableSizes) -> Result<Tables> {
        let bytes = sizes.sums.bytes() + sizes.rows.bytes() + sizes.fresh_rows.bytes();
        Ok(Tables { start: end.checked_sub(bytes).ok_or_else(unreadable)?, sizes })
    }

    fn sums(self, file: PartBytes<'_>) -> Result<Vec<Chunk>> {
        chunks(file, self.start, self.sizes.sums)
    }

    fn rows(self, file: PartBytes<'_>, of: RowsOf) -> Result<Vec<Chunk>> {
        let TableSizes { sums, rows, fresh_rows } = self.sizes;
        match of {
            RowsOf::Cohort => chunks(file, self.start + sums.bytes(), rows),
            RowsOf::FreshSamples => {
                chunks(file, self.start + sums.bytes() + rows.bytes(), fresh_rows)
            }
        }
    }
}

/// The manifest of the summary that ends here, and where that manifest begins.
fn manifest_before<M: DeserializeOwned>(file: PartBytes<'_>, end: u64) -> Result<(M, u64)> {
    let trailer_start = end.checked_sub(TRAILER_BYTES).ok_or_else(unreadable)?;
    let trailer = read(file, trailer_start..end)?;
    let length = trailer.strip_suffix(MAGIC).and_then(<[u8]>::first_chunk);
    let start = length.and_then(|length| trailer_start.checked_sub(u64::from_le_bytes(*length)));
    let start = start.ok_or_else(unreadable)?;
    let json = zstd::decode_all(&read(file, start..trailer_start)?[..]).ok();
    let manifest = json.and_then(|json| serde_json::from_slice(&json).ok());
    Ok((manifest.ok_or_else(unreadable)?, start))
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct TableSize {
    chunks_bytes: u64,
    index_bytes: u64,
}

impl TableSize {
    fn bytes(self) -> u64 {
        self.chunks_bytes + self.index_bytes
    }
}

impl Manifest {
    /// Ends a summary whose tables have been written.
    pub fn write(&self, out: &mut dyn Write) -> std::io::Result<()> {
        let manifest = zstd::bulk::compress(&serde_json::to_vec(self)?, 1)?;
        out.write_all(&[&manifest[..], &(manifest.len() as u64).to_le_bytes(), MAGIC].concat())
    }
}

/// Whose reads have earned some rows.
#[derive(Clone, Copy, PartialEq)]
pub enum RowsOf {
    Cohort,
    /// These rows' [`SummedRow::info`] is not complete.
    FreshSamples,
}

pub struct Summary<'a> {
    pub bytes: PartBytes<'a>,
    pub manifest: Manifest,
    /// Its own, and then those of the summaries under it.
    stack: Vec<Tables>,
}

impl<'a> Summary<'a> {
    /// Reads the manifest.
    pub fn open(bytes: PartBytes<'a>) -> Result<Summary<'a>> {
        let (mut manifest, end): (Manifest, _) = manifest_before(bytes, bytes.bytes)?;
        if let Some(ploidy) = &mut manifest.style.genotypes {
            ploidy.unnamed_sexes = std::mem::take(&mut manifest.sexes);
        }
        let Manifest { sums, rows, fresh_rows, .. } = manifest;
        let mut stack = vec![Tables::ending_at(end, TableSizes { sums, rows, fresh_rows })?];
        while let Some(&Tables { start: start @ 1.., .. }) = stack.last() {
            let (sizes, end) = manifest_before(bytes, start)?;
            stack.push(Tables::ending_at(end, sizes)?);
        }
        Ok(Summary { bytes, manifest, stack })
    }

    pub fn contig_of(&self, window: Window) -> Result<&str> {
        self.manifest.contigs.get(&window.contig).map(String::as_str).ok_or_else(unreadable)
    }

    /// Visits the rows at some places, and reads no other window.
    pub fn for_each_row(
        &self,
        of: RowsOf,
        places: &Places,
        mut visit: impl FnMut(SummedRow) -> std::io::Result<()>,
    ) -> std::io::Result<()> {
        let failed = std::io::Error::other::<Failure>;
        let wants = |contig: &str, first, last| places.has_any(contig.as_bytes(), first, last);
        let mut table = self.rows(of).map_err(failed)?;
        while let Some(Chunk { window, annex, body }) = table.chunks.pop_front() {
            let contig = self.contig_of(window).map_err(failed)?;
            if !wants(contig, window.start() + 1, window.start() + u64::from(WIDTH)) {
                continue;
            }
            let (mut chunk, mut annex) = (table.decode(body).map_err(failed)?, annex.start);
            while chunk.items_left() > 0 {
                let row =
                    chunk.row(window, annex, &self.manifest).ok_or_else(|| failed(unreadable()))?;
                annex = row.annex.end;
                if wants(contig, row.position(), row.position()) {
                    visit(row)?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn sums(&self) -> Result<Table<'a>> {
        self.overlay(|tables| tables.sums(self.bytes))
    }

    pub(super) fn rows(&self, of: RowsOf) -> Result<Table<'a>> {
        match of {
            RowsOf::Cohort => self.overlay(|tables| tables.rows(self.bytes, of)),
            RowsOf::FreshSamples => Ok(self.table(self.stack[0].rows(self.bytes, of)?)),
        }
    }

    /// One table of the whole stack.
    fn overlay(&self, chunks_of: impl Fn(Tables) -> Result<Vec<Chunk>>) -> Result<Table<'a>> {
        let (mut all, mut hidden) = (Vec::new(), FxHashSet::default());
        for tables in &self.stack {
            let own = all.len();
            all.extend(
                chunks_of(*tables)?.into_iter().filter(|chunk| !hidden.contains(&chunk.window)),
            );
            if tables.start > 0 {
                // More reads can take a window's last row away, but never its sums.
                hidden.extend(all[own..].iter().map(|chunk| chunk.window));
                hidden.extend(tables.sums(self.bytes)?.iter().map(|chunk| chunk.window));
            }
        }
        all.sort_by_key(|chunk| chunk.window);
        Ok(self.table(all))
    }

    fn table(&self, chunks: Vec<Chunk>) -> Table<'a> {
        let buffer = |tables: &Tables| Buffer { floor: tables.start, ..Buffer::default() };
        let buffers = self.stack.iter().map(buffer).collect();
        Table { file: Some(self.bytes), chunks: chunks.into(), buffers }
    }
}

fn read(file: PartBytes<'_>, range: Range<u64>) -> Result<Vec<u8>> {
    file.read(range).map_err(|error| error.downcast().unwrap_or_else(|_| unreadable()))
}

/// A chunk, as an index has it.
#[derive(Serialize, Deserialize)]
struct IndexEntry {
    window: Window,
    annex_bytes: u64,
    body_bytes: u64,
}

/// Where a chunk lies in its summary.
#[derive(Clone)]
struct Chunk {
    window: Window,
    annex: Range<u64>,
    body: Range<u64>,
}

/// The chunks of the table that begins here.
fn chunks(file: PartBytes<'_>, mut start: u64, size: TableSize) -> Result<Vec<Chunk>> {
    let end = start + size.chunks_bytes;
    let index = read(file, end..end + size.index_bytes)?;
    let index: Vec<IndexEntry> = postcard::from_bytes(&index).map_err(|_| unreadable())?;
    let place = |IndexEntry { window, annex_bytes, body_bytes }| {
        let annex = start..start + annex_bytes;
        start = annex.end + body_bytes;
        Chunk { window, body: annex.end..start, annex }
    };
    Ok(index.into_iter().map(place).collect())
}

/// What has been read ahead in the summary that begins at `floor`.
#[derive(Default)]
struct Buffer {
    floor: u64,
    start: u64,
    bytes: Vec<u8>,
}

/// Reads a table from its first chunk to its last. The default has none.
#[derive(Default)]
pub struct Table<'a> {
    file: Option<PartBytes<'a>>,
    chunks: VecDeque<Chunk>,
    /// One for each summary of the stack, the uppermost first.
    buffers: Vec<Buffer>,
}

impl<'a> Table<'a> {
    /// Another reader of its chunks of some windows.
    pub fn within(&self, keys: &KeyRange) -> Table<'a> {
        let chunks = self.chunks.iter().filter(|chunk| keys.contains(&chunk.window.key()));
        let buffers =
            self.buffers.iter().map(|buffer| Buffer { floor: buffer.floor, ..Buffer::default() });
        Table { file: self.file, chunks: chunks.cloned().collect(), buffers: buffers.collect() }
    }

    /// Takes the next chunk, if it is of this window.
    pub fn next_of(&mut self, window: Window) -> Result<Option<Decoder<'_>>> {
        let chunk = self.next_if(|next| next == window);
        chunk.map(|chunk| self.decode(chunk.body)).transpose()
    }

    pub fn skip(&mut self, window: Window) {
        while self.next_if(|next| next == window).is_some() {}
    }

    pub fn skip_to(&mut self, window: Window) {
        while self.next_if(|next| next < window).is_some() {}
    }

    fn next_if(&mut self, test: impl Fn(Window) -> bool) -> Option<Chunk> {
        self.chunks.front().filter(|chunk| test(chunk.window))?;
        self.chunks.pop_front()
    }

    fn decode(&mut self, body: Range<u64>) -> Result<Decoder<'_>> {
        Decoder::new(self.read(body)?).ok_or_else(unreadable)
    }

    fn read(&mut self, Range { start, end }: Range<u64>) -> Result<&[u8]> {
        let buffer = self.buffers.iter_mut().find(|buffer| buffer.floor <= start);
        let (buffer, file) = buffer.zip(self.file).ok_or_else(unreadable)?;
        if end > buffer.start + buffer.bytes.len() as u64 {
            let ahead = end.max(file.bytes.min(start + READ_BYTES));
            (buffer.start, buffer.bytes) = (start, read(file, start..ahead)?);
        }
        Ok(&buffer.bytes[(start - buffer.start) as usize..(end - buffer.start) as usize])
    }
}

pub type Spool = BufWriter<tempfile::SpooledTempFile>;

/// Writes a table, and holds one chunk at most.
pub struct TableWriter<W> {
    /// The chunk that is being filled.
    pub chunk: Encoder,
    out: W,
    index: Vec<IndexEntry>,
    annex_bytes: u64,
    body: Vec<u8>,
}

impl<W: Write> TableWriter<W> {
    pub fn new(out: W) -> TableWriter<W> {
        let (chunk, index, annex_bytes, body) = Default::default();
        TableWriter { chunk, out, index, annex_bytes, body }
    }

    pub fn write_annex(&mut self, letters: &[u8]) -> Result<()> {
        self.annex_bytes += letters.len() as u64;
        self.out.write_all(letters).map_err(unwritable)
    }

    /// Writes the chunk, unless it is empty.
    pub fn end_chunk(&mut self, window: Window) -> Result<()> {
        if self.chunk.is_empty() {
            return Ok(());
        }
        self.chunk.finish(&mut self.body);
        let annex_bytes = std::mem::take(&mut self.annex_bytes);
        self.index.push(IndexEntry { window, annex_bytes, body_bytes: self.body.len() as u64 });
        self.out.write_all(&self.body).map_err(unwritable)
    }

    /// Moves over, as they are, the chunks that another table has before a window, or else all. It passes over
    /// those in the first `kept_bytes` of their stack.
    pub fn copy(
        &mut self,
        from: &mut Table<'_>,
        before: Option<Window>,
        kept_bytes: u64,
    ) -> Result<()> {
        let is_due = |window| before.is_none_or(|end| window < end);
        while let Some(Chunk { window, annex, body }) = from.next_if(is_due) {
            if body.end <= kept_bytes {
                continue;
            }
            for start in (annex.start..body.end).step_by(READ_BYTES as usize) {
                let bytes = from.read(start..body.end.min(start + READ_BYTES))?;
                self.out.write_all(bytes).map_err(unwritable)?;
            }
            let (annex_bytes, body_bytes) = (annex.end - annex.start, body.end - body.start);
            self.index.push(IndexEntry { window, annex_bytes, body_bytes });
        }
        Ok(())
    }

    /// Adds the chunks that another has written into a temporary file, whose windows follow its own.
    pub fn append(&mut self, later: TableWriter<Spool>) -> Result<()> {
        self.index.extend(later.index);
        let mut spool = later.out.into_inner().map_err(|error| unwritable(error.into_error()))?;
        spool
            .rewind()
            .and_then(|()| std::io::copy(&mut spool, &mut self.out))
            .map(drop)
            .map_err(unwritable)
    }

    /// Writes the index, and adds the numbers of the table's contigs to `contigs`.
    pub fn finish(mut self, contigs: &mut impl Extend<u32>) -> Result<TableSize> {
        contigs.extend(self.index.iter().map(|entry| entry.window.contig));
        let index = postcard::to_stdvec(&self.index).expect("a vector can grow");
        self.out.write_all(&index).and_then(|()| self.out.flush()).map_err(unwritable)?;
        let chunks = self.index.iter().map(|entry| entry.annex_bytes + entry.body_bytes);
        Ok(TableSize { chunks_bytes: chunks.sum(), index_bytes: index.len() as u64 })
    }
}
