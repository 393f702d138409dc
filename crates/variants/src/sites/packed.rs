//! A list of sites, sorted and compressed.
//!
//! ```text
//! list = block…, manifest, the manifest's length
//! ```
//!
//! A block has all sites of some windows. It and the manifest are frames of zstd, with checksums. Only
//! jobs that are running read this form, so it may change with the job's revision.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{ContentHash, ContentHasher, Result, Sorter, Threshold, Workspace, disk};
use sluice_pileups::Storage;
use sluice_pileups::pileup::{Allele, Change};
use sluice_pileups::window::{WIDTH, Window, undecodable};
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use xxhash_rust::xxh3::Xxh3Default;
use zstd::bulk::Compressor;

/// A block ends with the window in which it reaches so many sites.
const BLOCK_SITES: Threshold<usize> = Threshold::new(4096, 3);
const LEVEL: i32 = 1;

/// What stands for a list in a job's keys and in its header.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub count: u64,
    /// The [checksum](sluice_pileups::selection::checksum) of all windows and alleles, as one sequence.
    pub checksum: u64,
    pub has_ids: bool,
    /// A hash of those and of the IDs, which does not depend on the compressor.
    pub content: ContentHash,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub totals: Totals,
    pub blocks: Vec<BlockEntry>,
    /// What the user is told of the file that the list was made from.
    pub warnings: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct BlockEntry {
    pub first: Window,
    pub last: Window,
    bytes: Range<u64>,
}

/// A block as it is stored.
#[derive(Default, Serialize, Deserialize)]
struct Columns {
    /// Each with the number of its sites.
    windows: Vec<(Window, usize)>,
    /// How far each site lies beyond the one before, or beyond the start of its window.
    steps: Vec<u16>,
    changes: Vec<Change>,
    /// A line for each site, if IDs are kept.
    ids: String,
}

/// The sites of some windows.
pub struct Block {
    pub(super) sites: Vec<(Window, Allele)>,
    ids: String,
    /// Where each line of those ends.
    id_ends: Vec<usize>,
}

impl Block {
    pub(super) fn windows(&self) -> impl Iterator<Item = Window> {
        self.sites.chunk_by(|one, next| one.0 == next.0).map(|same| same[0].0)
    }

    pub(super) fn spans(&self, window: Window) -> bool {
        let ends = self.sites.first().zip(self.sites.last());
        ends.is_some_and(|(first, last)| (first.0..=last.0).contains(&window))
    }

    pub fn in_window(&self, window: Window) -> impl Iterator<Item = &Allele> {
        let from = &self.sites[self.sites.partition_point(|site| site.0 < window)..];
        from.iter().take_while(move |site| site.0 == window).map(|site| &site.1)
    }

    /// The ID of an allele, if it is a site. It is empty if there is none, or if IDs are not kept.
    pub fn find(&self, window: Window, allele: &Allele) -> Option<&str> {
        let at =
            self.sites.binary_search_by(|site| (site.0, &site.1).cmp(&(window, allele))).ok()?;
        let Some(&end) = self.id_ends.get(at) else { return Some("") };
        Some(&self.ids[at.checked_sub(1).map_or(0, |before| self.id_ends[before] + 1)..end])
    }
}

fn read(storage: &Storage, Range { start, end }: Range<u64>) -> io::Result<Vec<u8>> {
    if start > end || end > storage.bytes()? {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let mut bytes = vec![0; (end - start) as usize];
    storage.read_exact_at(&mut bytes, start).map(|()| bytes)
}

fn decode<T: DeserializeOwned>(storage: &Storage, frame: Range<u64>) -> io::Result<T> {
    postcard::from_bytes(&zstd::decode_all(&read(storage, frame)?[..])?).map_err(io::Error::other)
}

#[derive(Debug)]
pub struct Packed {
    storage: Storage,
    pub manifest: Manifest,
}

impl Packed {
    pub fn open(storage: Storage) -> io::Result<Packed> {
        let end = storage.bytes()?.saturating_sub(8);
        let length = u64::from_le_bytes(read(&storage, end..end + 8)?.as_chunks().0[0]);
        Ok(Packed { manifest: decode(&storage, end.wrapping_sub(length)..end)?, storage })
    }

    pub fn block(&self, number: usize) -> io::Result<Block> {
        let Columns { windows, steps, changes, ids } =
            decode(&self.storage, self.manifest.blocks[number].bytes.clone())?;
        let mut sites = Vec::with_capacity(steps.len());
        let mut rest = steps.into_iter().zip(changes);
        for (window, count) in windows {
            let mut offset = 0u16;
            sites.extend(rest.by_ref().take(count).map(|(step, change)| {
                offset = offset.wrapping_add(step);
                (window, Allele { offset, change })
            }));
        }
        Ok(Block { sites, id_ends: memchr::memchr_iter(b'\n', ids.as_bytes()).collect(), ids })
    }
}

/// Takes sites in any order, and holds no more than its workspace allows.
pub struct Packer<'a> {
    workspace: &'a Workspace,
    sorter: Sorter<'a>,
    key: Vec<u8>,
}

impl<'a> Packer<'a> {
    pub fn new(workspace: &'a Workspace) -> Packer<'a> {
        Packer { workspace, sorter: Sorter::plain(workspace), key: Vec::new() }
    }

    pub fn add(&mut self, contig: u32, position: u32, change: &Change, id: &str) -> Result<()> {
        // Keys sort as the windows and the alleles do.
        let key = &mut self.key;
        key.clear();
        key.extend([contig, position].map(u32::to_be_bytes).as_flattened());
        match change {
            Change::Snv(base) => key.extend([0, *base]),
            Change::Insertion(letters) => key.extend([1].iter().chain(letters)),
            Change::Deletion(length) => key.extend([2].into_iter().chain(length.to_be_bytes())),
        }
        self.sorter.push(key, id.as_bytes())
    }

    /// Writes the list to a temporary file. A site that came more than once gets all of its IDs.
    pub fn finish(self, has_ids: bool, warnings: Vec<String>) -> Result<File> {
        let failed = &disk(&self.workspace.folder);
        let file = tempfile::tempfile_in(&self.workspace.folder).map_err(failed)?;
        let mut list = Writer::new(file, has_ids, warnings).map_err(failed)?;
        let mut sorted = self.sorter.finish()?;
        let (mut site, mut ids) = (None, String::new());
        loop {
            let next = sorted.next()?.map(|(key, id)| site_of(key, id).ok_or_else(undecodable));
            let (next, id) = next.transpose()?.unzip();
            if next != site {
                if let Some(whole) = std::mem::replace(&mut site, next) {
                    list.push(whole, &ids).map_err(failed)?;
                }
                ids.clear();
            }
            let Some(id) = id else { return list.finish().map_err(failed) };
            add_ids(&mut ids, id);
        }
    }
}

fn site_of<'r>(key: &[u8], id: &'r [u8]) -> Option<((Window, Allele), &'r str)> {
    let (place, change) = key.split_first_chunk::<8>()?;
    let [contig, position] = [0, 1].map(|at| u32::from_be_bytes(place.as_chunks().0[at]));
    let change = match change {
        [0, base] => Change::Snv(*base),
        [1, letters @ ..] => Change::Insertion(letters.into()),
        _ => Change::Deletion(u32::from_be_bytes(*change.last_chunk()?)),
    };
    let allele = Allele { offset: (position % WIDTH) as u16, change };
    Some(((Window::of(contig, position), allele), str::from_utf8(id).ok()?))
}

/// Adds those IDs of a list that another lacks. Both have semicolons between them.
fn add_ids(ids: &mut String, more: &str) {
    if ids.is_empty() {
        return ids.push_str(more);
    }
    for id in more.split_terminator(';') {
        if ids.split(';').all(|known| known != id) {
            ids.extend([";", id]);
        }
    }
}

/// Takes sites in order, and each only once.
struct Writer {
    file: File,
    manifest: Manifest,
    block: Columns,
    last_offset: u16,
    content: ContentHasher,
    zstd: Compressor<'static>,
}

impl Writer {
    fn new(file: File, has_ids: bool, warnings: Vec<String>) -> io::Result<Writer> {
        let mut zstd = Compressor::new(LEVEL)?;
        zstd.include_checksum(true)?;
        let totals = Totals { has_ids, ..Totals::default() };
        let (blocks, block, last_offset, content) = Default::default();
        let manifest = Manifest { totals, blocks, warnings };
        Ok(Writer { file, manifest, block, last_offset, content, zstd })
    }

    fn push(&mut self, (window, allele): (Window, Allele), id: &str) -> io::Result<()> {
        match self.block.windows.last_mut() {
            Some((last, count)) if *last == window => *count += 1,
            _ => {
                if self.block.steps.len() >= BLOCK_SITES.get() {
                    self.end_block()?;
                }
                self.block.windows.push((window, 1));
                self.last_offset = 0;
            }
        }
        let step = allele.offset - std::mem::replace(&mut self.last_offset, allele.offset);
        self.block.steps.push(step);
        self.block.changes.push(allele.change);
        if self.manifest.totals.has_ids {
            self.block.ids.extend([id, "\n"]);
        }
        self.manifest.totals.count += 1;
        Ok(())
    }

    fn end_block(&mut self) -> io::Result<()> {
        let (block, entries) = (std::mem::take(&mut self.block), &mut self.manifest.blocks);
        let Some((&(first, _), &(last, _))) = block.windows.first().zip(block.windows.last())
        else {
            return Ok(());
        };
        let plain = postcard::to_stdvec(&block).map_err(io::Error::other)?;
        self.content.update(&plain);
        let (frame, start) =
            (self.zstd.compress(&plain)?, entries.last().map_or(0, |last| last.bytes.end));
        entries.push(BlockEntry { first, last, bytes: start..start + frame.len() as u64 });
        self.file.write_all(&frame)
    }

    fn finish(mut self) -> io::Result<File> {
        self.end_block()?;
        let Writer { mut file, mut manifest, mut zstd, content, .. } = self;
        manifest.totals.content = content.finish();
        let mut packed = Packed { storage: Storage::File(file.try_clone()?), manifest };
        // The checksum begins with the count, so it takes a pass of its own.
        let mut checksum = Xxh3Default::new();
        let mut plain =
            postcard::to_stdvec(&packed.manifest.totals.count).map_err(io::Error::other)?;
        for number in 0..packed.manifest.blocks.len() {
            for site in &packed.block(number)?.sites {
                plain = postcard::to_extend(site, plain).map_err(io::Error::other)?;
            }
            checksum.update(&plain);
            plain.clear();
        }
        packed.manifest.totals.checksum = checksum.digest();
        let frame =
            zstd.compress(&postcard::to_stdvec(&packed.manifest).map_err(io::Error::other)?)?;
        file.write_all(&[&frame[..], &(frame.len() as u64).to_le_bytes()].concat()).map(|()| file)
    }
}
