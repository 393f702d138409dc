//! Reads layers out of their [packs](crate::pack), and checks every block.
//!
//! On S3 it reads pages, which it keeps for a while. It reads further ahead the longer a reader goes straight on.

use crate::pack::{BLOCK_BYTES, CHECKSUM_BYTES, Layers, Listed, Pack};
use crate::place::Place;
use sluice_mapreduce::{Failure, PartBytes, ReadAt, Result, Threshold};
use sluice_protocol::Partition;
use sluice_storage::{REQUESTS_AT_ONCE, side_by_side};
use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

const PAGE_BYTES: u64 = 16 * BLOCK_BYTES;
const MAX_PAGES_AHEAD: u64 = 32;
const MAX_CACHED_PAGES: usize = 4096;
/// So much takes about as long as a request, so a pack or a layer of this size is read whole.
const SMALL_BYTES: Threshold<u64> = Threshold::new(1 << 20, 256);

/// A pack's nonce, and a page's number in it.
type PageId = (u64, u64);

pub struct Reader<'a> {
    place: &'a Place,
    cache: &'a Cache,
    has_failed: AtomicBool,
}

/// What has been read before. Packs never change, so it serves all manifests.
#[derive(Default)]
pub struct Cache {
    indexes: Mutex<HashMap<u64, Arc<[Extent]>>>,
    pages: Mutex<Pages>,
}

#[derive(Default)]
struct Pages {
    by_id: HashMap<PageId, Arc<[u8]>>,
    oldest_first: VecDeque<PageId>,
}

/// Where a layer lies in the content of its pack.
#[derive(Clone, Copy)]
pub struct Extent {
    pub start: u64,
    pub listed: Listed,
}

impl Extent {
    /// What a task reads first of its layer, which is all of a small one.
    fn tail(&self) -> Range<u64> {
        let Listed { bytes, .. } = self.listed;
        let end = self.start + bytes;
        end - if bytes <= SMALL_BYTES.get() { bytes } else { PAGE_BYTES }..end
    }
}

/// The layers that one task reads, as one file.
pub struct Joined<'a> {
    reader: &'a Reader<'a>,
    layers: Vec<(Pack, Extent)>,
    /// The place in the file at which each ends.
    ends: Vec<u64>,
}

fn locked<T>(lock: &Mutex<T>) -> MutexGuard<'_, T> {
    lock.lock().expect("no holder of this lock panics")
}

impl<'a> Reader<'a> {
    pub fn new(place: &'a Place, cache: &'a Cache) -> Reader<'a> {
        Reader { place, cache, has_failed: AtomicBool::new(false) }
    }

    /// Whether an object could not be read. A sweep may have deleted it.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    /// The number of threads for work that mostly waits for this storage, if it is remote.
    pub fn threads_or(&self, local: usize) -> usize {
        if self.place.is_remote() { local.max(REQUESTS_AT_ONCE) } else { local }
    }

    /// The layers that each of these has for one range.
    pub fn join<'l>(
        &'a self,
        range: Partition,
        all: impl IntoIterator<Item = &'l Layers>,
    ) -> Result<Joined<'a>> {
        let find = |layers: &Layers| {
            let (pack, extent) = self.find(layers, range)?;
            // A task begins with the end of each layer, one after another.
            if self.place.is_remote() && extent.listed.bytes > 0 {
                self.load(&pack, extent.tail(), extent.tail().end)?;
            }
            Ok((pack, extent))
        };
        // A small pack has come whole for an earlier range, and its layer is then not worth a thread.
        let all = Vec::from_iter(all);
        let lacking = all.iter().filter(|layers| !self.has_tail(layers, range)).count();
        let layers = side_by_side(self.threads_or(1).min(lacking), all, find)?;
        let mut sum = 0;
        let end_of = |(_, extent): &(Pack, Extent)| {
            sum += extent.listed.bytes;
            sum
        };
        let ends = layers.iter().map(end_of).collect();
        Ok(Joined { reader: self, layers, ends })
    }

    /// Whether the [tail](Extent::tail) of a layer can be read without a request.
    fn has_tail(&self, layers: &Layers, range: Partition) -> bool {
        let Some(pack) = layers.pack_of(range) else { return false };
        let index = locked(&self.cache.indexes).get(&pack.nonce).cloned();
        let place = (range - pack.first_range) as usize;
        let Some(tail) = index.and_then(|index| index.get(place).map(Extent::tail)) else {
            return false;
        };
        let pages = locked(&self.cache.pages);
        let mut wanted = tail.start / PAGE_BYTES..tail.end.div_ceil(PAGE_BYTES);
        wanted.all(|number| pages.by_id.contains_key(&(pack.nonce, number)))
    }

    /// Reads the indexes of some packs side by side, before several threads ask for each.
    pub fn read_indexes<'l>(&self, packs: impl IntoIterator<Item = &'l Pack>) -> Result<()> {
        side_by_side(self.threads_or(1), packs, |pack| self.index(pack)).map(drop)
    }

    /// All of one layer.
    pub fn read_layer(&self, layers: &Layers, range: Partition) -> Result<Vec<u8>> {
        let (pack, Extent { start, listed }) = self.find(layers, range)?;
        self.read(&pack, start..start + listed.bytes, 0)
    }

    /// The hash that one layer had when it was written.
    pub fn hash_of(
        &self,
        layers: &Layers,
        range: Partition,
    ) -> Result<sluice_mapreduce::ContentHash> {
        Ok(self.find(layers, range)?.1.listed.hash)
    }

    /// Some bytes of one layer.
    pub fn read_within(
        &self,
        layers: &Layers,
        range: Partition,
        bytes: Range<u64>,
    ) -> Result<Vec<u8>> {
        let (pack, Extent { start, .. }) = self.find(layers, range)?;
        self.read(&pack, start + bytes.start..start + bytes.end, 0)
    }

    fn find(&self, layers: &Layers, range: Partition) -> Result<(Pack, Extent)> {
        let lacking = || Failure::Fatal(format!("a manifest has no pack for range {range}"));
        let pack = *layers.pack_of(range).ok_or_else(lacking)?;
        let place = (range - pack.first_range) as usize;
        Ok((pack, *self.index(&pack)?.get(place).ok_or_else(lacking)?))
    }

    pub fn index(&self, pack: &Pack) -> Result<Arc<[Extent]>> {
        if let Some(known) = locked(&self.cache.indexes).get(&pack.nonce) {
            return Ok(known.clone());
        }
        if self.place.is_remote() && pack.bytes <= SMALL_BYTES.get() {
            self.load(pack, 0..pack.bytes, 0)?;
        }
        let coded = self.read(pack, pack.bytes - pack.index_bytes..pack.bytes, 0)?;
        let listed: Vec<Listed> =
            postcard::from_bytes(&coded).map_err(|_| self.place.damaged(&pack.key()))?;
        let mut end = 0;
        let extent = |listed: Listed| {
            end += listed.bytes;
            Extent { start: end - listed.bytes, listed }
        };
        let index = Arc::from_iter(listed.into_iter().map(extent));
        locked(&self.cache.indexes).insert(pack.nonce, index.clone());
        Ok(index)
    }

    /// Reads some of a pack's content. What lies between that and `limit` may be wanted next.
    fn read(&self, pack: &Pack, range: Range<u64>, limit: u64) -> Result<Vec<u8>> {
        if !self.place.is_remote() || range.is_empty() {
            return self.fetch(pack, range);
        }
        let mut content = Vec::with_capacity((range.end - range.start) as usize);
        let pages = self.load(pack, range.clone(), limit)?;
        for (number, page) in (range.start / PAGE_BYTES..).zip(pages) {
            let start = number * PAGE_BYTES;
            let end = (range.end - start).min(page.len() as u64);
            content.extend(&page[range.start.saturating_sub(start) as usize..end as usize]);
        }
        Ok(content)
    }

    /// The pages that have some bytes. It takes one request at most.
    fn load(&self, pack: &Pack, range: Range<u64>, limit: u64) -> Result<Vec<Arc<[u8]>>> {
        let wanted = range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES);
        let cache = locked(&self.cache.pages);
        let cached = |number: u64| cache.by_id.get(&(pack.nonce, number)).cloned();
        let mut pages = Vec::from_iter(wanted.clone().map_while(cached));
        let first = wanted.start + pages.len() as u64;
        if first == wanted.end {
            return Ok(pages);
        }
        let behind = (0..first).rev().take(MAX_PAGES_AHEAD as usize).map_while(cached).count();
        let ahead = (first + 2 * behind as u64).min(limit.div_ceil(PAGE_BYTES));
        drop(cache);
        let end = pack.bytes.min(wanted.end.max(ahead) * PAGE_BYTES);
        let content = self.fetch(pack, first * PAGE_BYTES..end)?;
        let new = Vec::from_iter(content.chunks(PAGE_BYTES as usize).map(Arc::<[u8]>::from));
        let mut cache = locked(&self.cache.pages);
        for (number, page) in (first..).zip(new) {
            pages.extend(wanted.contains(&number).then(|| page.clone()));
            cache.insert((pack.nonce, number), page);
        }
        Ok(pages)
    }

    /// Reads some of a pack's content from the storage itself.
    pub fn fetch(&self, pack: &Pack, range: Range<u64>) -> Result<Vec<u8>> {
        const STRIDE: u64 = BLOCK_BYTES + CHECKSUM_BYTES;
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let first = range.start / BLOCK_BYTES;
        let end = pack.stored_bytes().min(range.end.div_ceil(BLOCK_BYTES) * STRIDE);
        let key = pack.key();
        let read = self.place.read_range(&key, first * STRIDE..end);
        let stored = read.inspect_err(|_| self.has_failed.store(true, Relaxed))?;
        let mut content = Vec::with_capacity((range.end - range.start) as usize);
        for (number, framed) in (first..).zip(stored.chunks(STRIDE as usize)) {
            let is_sound = |(block, sum): &(&[u8], &_)| pack.checksum(number, block) == **sum;
            let sound = framed.split_last_chunk().filter(is_sound);
            let (block, _) = sound.ok_or_else(|| self.place.damaged(&key))?;
            let start = number * BLOCK_BYTES;
            let end = (range.end - start).min(block.len() as u64) as usize;
            content
                .extend(block.get(range.start.saturating_sub(start) as usize..end).unwrap_or(&[]));
        }
        match content.len() as u64 == range.end - range.start {
            true => Ok(content),
            false => Err(self.place.damaged(&key)),
        }
    }
}

impl Pages {
    fn insert(&mut self, id: PageId, page: Arc<[u8]>) {
        if self.by_id.insert(id, page).is_none() {
            self.oldest_first.push_back(id);
        }
        if self.oldest_first.len() > MAX_CACHED_PAGES
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.by_id.remove(&oldest);
        }
    }
}

impl Joined<'_> {
    pub fn part(&self) -> PartBytes<'_> {
        PartBytes { file: self, bytes: self.ends.last().copied().unwrap_or(0) }
    }

    /// What the indexes say of its layers.
    pub fn listed(&self) -> impl Iterator<Item = Listed> {
        self.layers.iter().map(|(_, extent)| extent.listed)
    }
}

impl ReadAt for Joined<'_> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let place = self.ends.partition_point(|end| *end <= offset);
        let Some((pack, extent)) = self.layers.get(place) else { return Ok(0) };
        let limit = extent.start + extent.listed.bytes;
        let start = limit - (self.ends[place] - offset);
        let content =
            self.reader.read(pack, start..limit.min(start + buffer.len() as u64), limit)?;
        buffer[..content.len()].copy_from_slice(&content);
        Ok(content.len())
    }

    fn blob_ends(&self) -> &[u64] {
        &self.ends
    }
}

/// Two files as one.
pub struct Chained<'a>(pub [PartBytes<'a>; 2]);

impl ReadAt for Chained<'_> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let [first, second] = self.0;
        match offset.checked_sub(first.bytes) {
            Some(offset) => second.file.read_at(offset, buffer),
            None => first.file.read_at(offset, buffer),
        }
    }
}
