//! Alleles that get a row whatever their counts. There may be tens of millions, and no process holds all.
//!
//! The client checks and sorts them once, and packs them into blocks. A short list travels in the job's
//! options, and a long one as a file that each machine keeps in its cache. A task unpacks only the blocks
//! of its own windows, one at a time.
//!
//! | module | has |
//! |---|---|
//! | `published` | reading the rows of a VCF or a BCF file |
//! | `vetting` | which of their alleles can be counted, and what becomes of the others |
//! | `packed` | the sorted form |

mod packed;
mod published;
mod vetting;

pub use packed::{Block, Totals};
pub use published::for_each_row as for_each_published_row;
pub use vetting::{SiteRules, can_shift_left, change};

use crate::repeats::Shifter;
use packed::{Packed, Packer};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{
    Cache, ContentHash, Failure, Host, KeyRange, Result, Threshold, Workspace, disk,
};
use sluice_pileups::Storage;
use sluice_pileups::reference::Reference;
use sluice_pileups::selection::{Compressed, Region, Regions, unreadable};
use sluice_pileups::window::{KEY_BYTES, Window};
use std::cell::RefCell;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::Path;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use vetting::Vetting;

/// A packed list of up to this size goes into the options.
const MAX_INLINE_BYTES: Threshold<u64> = Threshold::new(1 << 20, 16);
/// A shorter file is read so soon that it is not worth a place in the cache.
const MIN_REMEMBERED_BYTES: u64 = 4 << 20;
const SORT_MEMORY_BYTES: usize = 96 << 20;
/// Change this if the same file is to give another packed list.
const RECIPE: &str = "sites-3";
/// Every mapper holds all regions, and with more than these few reads would lie outside them.
const MAX_REGIONS: usize = 1_000_000;
/// A trial of the plans makes the rows of about so many blocks at most.
const TRIAL_BLOCKS: usize = 4;

thread_local! {
    /// The block that this thread has last unpacked, with the hash of its list's content.
    static LAST_BLOCK: RefCell<Option<(ContentHash, Rc<Block>)>> = RefCell::default();
}

/// The alleles of `--sites`, sorted and without duplicates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sites {
    pub totals: Totals,
    place: Place,
    /// The machine on which the job is open.
    #[serde(skip)]
    pub host: Host,
    #[serde(skip)]
    opened: Arc<Mutex<Option<Arc<Packed>>>>,
}

/// Where the packed list is.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Place {
    Inline(Compressed<Arc<Vec<u8>>>),
    /// It is the file that has this hash.
    Cached(ContentHash),
}

impl Sites {
    /// Reads a VCF or a BCF file, unless the user's cache has what that gave. Also returns the warnings.
    pub fn read(path: &Path, rules: SiteRules<'_>) -> Result<(Sites, Vec<String>)> {
        let (cache, temporary) = (Cache::of_user(), &std::env::temp_dir());
        let copy = |mut file: &File, out: &mut dyn Write| {
            file.rewind().and_then(|()| io::copy(&mut file, out)).map(drop).map_err(disk(temporary))
        };
        let is_long =
            |file: std::fs::Metadata| file.is_file() && file.len() >= MIN_REMEMBERED_BYTES;
        let (hash, mut file) = match cache.as_ref().filter(|_| path.metadata().is_ok_and(is_long)) {
            Some(cache) => {
                let source = File::open(path).map_err(unreadable(path))?;
                let recipe = format!("{RECIPE} {}", rules.hash());
                let mut make = |out: &mut dyn Write| copy(&pack(path, rules)?, out);
                let (hash, file) = cache.derive(&recipe, (path, &source), &mut make)?;
                match has_hash(&file, hash) {
                    true => (Some(hash), file),
                    false => (None, pack(path, rules)?),
                }
            }
            None => (None, pack(path, rules)?),
        };
        let place = if file.metadata().map_err(disk(temporary))?.len() <= MAX_INLINE_BYTES.get() {
            let mut bytes = Vec::new();
            file.rewind().and_then(|()| file.read_to_end(&mut bytes)).map_err(disk(temporary))?;
            Place::Inline(Compressed(bytes.into()))
        } else if let Some(hash) = hash {
            Place::Cached(hash)
        } else {
            let why = "there is no folder to keep so many sites in; set SLUICE_CACHE";
            let cache = cache.ok_or_else(|| Failure::Disk(why.into()))?;
            Place::Cached(cache.insert(&mut |out| copy(&file, out))?.0)
        };
        let manifest = Packed::open(Storage::File(file)).map_err(disk(temporary))?.manifest;
        let (host, opened) = (Host::of_user(), Arc::default());
        Ok((Sites { totals: manifest.totals, place, host, opened }, manifest.warnings))
    }

    /// The file that workers must be sent, if the list is too long for the options.
    pub fn file(&self) -> Option<ContentHash> {
        if let Place::Cached(hash) = self.place { Some(hash) } else { None }
    }

    /// Asks for that file, if this machine lacks it.
    pub fn check_is_here(&self) -> Result<()> {
        self.open().map(drop)
    }

    /// The sites' positions, unless those are too many regions.
    pub fn regions(&self) -> Result<Option<Regions>> {
        let (packed, mut regions) = (self.open()?, Vec::<Region>::new());
        for number in 0..packed.manifest.blocks.len() {
            for (window, allele) in &self.unpack(&packed, number)?.sites {
                let (contig, start) =
                    (window.contig, window.start() as u32 + u32::from(allele.offset));
                match regions.last_mut() {
                    Some(last) if last.contig == contig && start <= last.end => {
                        last.end = start + 1
                    }
                    _ => regions.push(Region { contig, start, end: start + 1 }),
                }
            }
            if regions.len() > MAX_REGIONS {
                return Ok(None);
            }
        }
        Ok(Some(Regions::new(regions)))
    }

    /// The positions of their other spellings further right, where a repeat ends in its window.
    pub fn repeats(&self, reference: &Reference) -> Result<Regions> {
        let packed = self.open()?;
        let mut shifter = Shifter::new(reference);
        let mut repeats = Vec::new();
        for number in 0..packed.manifest.blocks.len() {
            for (window, allele) in &self.unpack(&packed, number)?.sites {
                if let Some(steps @ 1..) = shifter.steps_within(*window, allele)? {
                    let start = window.start() as u32 + u32::from(allele.offset) + 1;
                    let end = start + u32::from(steps);
                    repeats.push(Region { contig: window.contig, start, end });
                }
            }
        }
        Ok(Regions::new(repeats))
    }

    /// The windows that have sites and lie in a partition, if only in part. They ascend.
    pub fn windows(&self, keys: &KeyRange) -> Result<Vec<Window>> {
        let (packed, mut windows) = (self.open()?, Vec::new());
        let start = keys.start.as_deref().map_or(&[][..], |key| &key[..key.len().min(KEY_BYTES)]);
        for (number, entry) in packed.manifest.blocks.iter().enumerate() {
            let is_beyond = keys.end.as_ref().is_some_and(|end| entry.first.key()[..] >= end[..]);
            if entry.last.key()[..] >= *start && !is_beyond {
                let block = self.unpack(&packed, number)?;
                windows
                    .extend(block.windows().filter(|window| !window.offsets_in(keys).is_empty()));
            }
        }
        Ok(windows)
    }

    /// The key of a window that lies a few blocks beyond this one, unless the list ends first.
    pub fn trial_end(&self, window: &[u8]) -> Result<Option<Vec<u8>>> {
        let blocks = &self.open()?.manifest.blocks;
        let next = blocks.partition_point(|entry| entry.first.key()[..] <= *window);
        Ok(blocks.get(next + TRIAL_BLOCKS).map(|entry| entry.first.key().to_vec()))
    }

    /// The only block that can have sites of a window. It is quick if a thread's windows ascend.
    pub fn block_of(&self, window: Window) -> Result<Option<Rc<Block>>> {
        let content = self.totals.content;
        let last = LAST_BLOCK.with_borrow(Clone::clone).filter(|(of, _)| *of == content);
        if let Some((_, block)) = last.filter(|(_, block)| block.spans(window)) {
            return Ok(Some(block));
        }
        let packed = self.open()?;
        let blocks = &packed.manifest.blocks;
        let number = blocks.partition_point(|entry| entry.last < window);
        let entry = blocks.get(number).filter(|entry| entry.first <= window);
        entry.map(|_| self.unpack(&packed, number)).transpose()
    }

    fn unpack(&self, packed: &Packed, number: usize) -> Result<Rc<Block>> {
        let block = Rc::new(packed.block(number).map_err(|error| self.discard(error))?);
        LAST_BLOCK.set(Some((self.totals.content, block.clone())));
        Ok(block)
    }

    fn open(&self) -> Result<Arc<Packed>> {
        if let Some(packed) = &*self.opened() {
            return Ok(packed.clone());
        }
        let storage = match &self.place {
            Place::Inline(Compressed(bytes)) => Storage::Memory(bytes.clone()),
            Place::Cached(hash) => Storage::File(self.host.uploaded(*hash, "the list of sites")?),
        };
        let packed = Packed::open(storage).map_err(|error| self.discard(error))?;
        Ok(self.opened().insert(Arc::new(packed)).clone())
    }

    fn opened(&self) -> MutexGuard<'_, Option<Arc<Packed>>> {
        self.opened.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Takes a damaged copy out of the cache, so that the next attempt gets a new one.
    fn discard(&self, error: io::Error) -> Failure {
        *self.opened() = None;
        if let Some((cache, hash)) = self.host.cache.as_ref().zip(self.file()) {
            cache.remove(hash);
        }
        Failure::Damaged(format!(
            "the packed copy of the sites was damaged ({error}) and has been dropped; try again"
        ))
    }
}

/// Packs the usable sites of a published list into a temporary file.
fn pack(path: &Path, rules: SiteRules<'_>) -> Result<File> {
    let folder = tempfile::tempdir().map_err(disk(&std::env::temp_dir()))?;
    let workspace = Workspace::new(folder.path().into(), SORT_MEMORY_BYTES);
    let (mut packer, mut vetting) = (Packer::new(&workspace), Vetting::new(path, rules));
    published::for_each_row(path, |row| {
        vetting.vet(row, |contig, position, change, id| packer.add(contig, position, change, id))
    })?;
    packer.finish(rules.keep_ids, vetting.finish()?)
}

/// Nothing in the cache is synced, so a crash may have damaged it.
fn has_hash(mut file: &File, hash: ContentHash) -> bool {
    let (mut hasher, mut buffer) = (sluice_mapreduce::ContentHasher::default(), vec![0; 1 << 20]);
    let _ = file.rewind();
    while let Ok(bytes @ 1..) = file.read(&mut buffer) {
        hasher.update(&buffer[..bytes]);
    }
    hasher.finish() == hash
}
