//! Parts that have been rendered, and wait on this machine's disk until they are delivered.
//!
//! This is only a cache. It is never synced, every read of it is checked, and whatever is missing
//! or damaged is rendered again from its part. It takes at most half of the disk's free space.

use sluice_protocol::{BlobId, ContentHash, ContentHasher, ExportSetup, Rendering};
use sluice_store::checked;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use tempfile::TempPath;

/// Nobody may ever come for a rendering, since a client can leave at any time.
const MAX_AGE: Duration = Duration::from_secs(6 * 3600);
/// How often a rendering that is being written looks at the free space.
const CHECK_ROOM_EVERY_BYTES: u64 = 4 << 20;
const COPY_BYTES: u64 = 256 << 10;

/// Names one rendering of one part.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct RenderingKey(BlobId, ContentHash);

impl RenderingKey {
    /// It depends on all that the bytes do, so one user's forged context cannot spoil another's
    /// delivery.
    pub fn new(blob: BlobId, hash: ContentHash, setup: &ExportSetup) -> RenderingKey {
        let ExportSetup { kind, format, context, .. } = setup;
        let fields = [&hash.0, kind.as_bytes(), format.as_bytes(), context];
        RenderingKey(blob, ContentHash::of(fields.map(|it| ContentHash::of(it).0).as_flattened()))
    }
}

/// The renderings on one machine.
pub struct Renderings {
    folder: Box<dyn Fn() -> PathBuf + Send + Sync>,
    /// An entry is locked while it is being made, so that no part is rendered twice at once.
    entries: Mutex<BTreeMap<RenderingKey, Arc<Mutex<Option<Kept>>>>>,
}

pub(crate) struct Kept {
    path: TempPath,
    made: Instant,
    pub rendering: Rendering,
    pub index: Vec<u8>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Renderings {
    /// Its files go into `folder`, and are removed when it is dropped.
    pub fn new(folder: PathBuf) -> Renderings {
        Renderings::spread(move || folder.clone())
    }

    /// The same, but each file goes where `folder` then says.
    pub fn spread(folder: impl Fn() -> PathBuf + Send + Sync + 'static) -> Renderings {
        Renderings { folder: Box::new(folder), entries: Mutex::default() }
    }

    /// Whether there are none. This never waits for the disk.
    pub fn is_empty(&self) -> bool {
        lock(&self.entries).is_empty()
    }

    /// Whether this rendering is here, or is being made.
    pub fn has(&self, key: RenderingKey) -> bool {
        let entries = lock(&self.entries);
        entries.get(&key).is_some_and(|entry| !entry.try_lock().is_ok_and(|it| it.is_none()))
    }

    /// Measures a rendering, and keeps it if there is room. `render` writes it and returns its piece
    /// of the index, and is not called if the rendering is here.
    pub(crate) fn make(
        &self,
        key: RenderingKey,
        render: impl FnOnce(&mut (dyn Write + Send)) -> io::Result<Vec<u8>>,
    ) -> io::Result<Rendering> {
        let entry = lock(&self.entries).entry(key).or_default().clone();
        let mut entry = lock(&entry);
        if let Some(kept) = &*entry {
            return Ok(kept.rendering);
        }
        let file = tempfile::NamedTempFile::with_prefix_in("rendering-", (self.folder)()).ok();
        let file =
            file.map(|it| it.into_parts()).map(|(it, path)| (checked::Writer::new(it, 0), path));
        let mut out = Measured::new(Spool { file, next_check: 0, renderings: self }, u64::MAX);
        let index = render(&mut out)?;
        let (rendering, Spool { file, .. }) = out.finish();
        let path = file.and_then(|(writer, path)| writer.finish().ok().map(|_| path));
        *entry = path.map(|path| Kept { path, made: Instant::now(), rendering, index });
        Ok(rendering)
    }

    /// Takes a rendering out, and waits for it if it is being made.
    pub(crate) fn take(&self, key: RenderingKey) -> Option<Kept> {
        let entry = lock(&self.entries).remove(&key)?;
        lock(&entry).take()
    }

    /// Drops a part's renderings. One that is being made goes when it is done.
    pub fn drop_all_of(&self, part: BlobId) {
        let garbage = Vec::from_iter(lock(&self.entries).extract_if(.., |key, _| key.0 == part));
        drop(garbage);
    }

    /// Drops what is old, what is of parts that are gone, and what takes space that has become
    /// scarce.
    pub fn trim(&self, has_part: impl Fn(BlobId) -> bool) {
        let mut room = self.room();
        let is_garbage = |key: &RenderingKey, entry: &mut Arc<Mutex<Option<Kept>>>| {
            // Whoever else has the entry is about to fill it.
            let Some(entry) = Arc::get_mut(entry) else { return false };
            let Ok(Some(Kept { made, rendering, .. })) = entry.get_mut() else { return true };
            let goes = room < 0 || made.elapsed() > MAX_AGE || !has_part(key.0);
            room += if goes { 2 * i128::from(rendering.bytes) } else { 0 };
            goes
        };
        // The files are removed once the lock is released.
        let garbage = Vec::from_iter(lock(&self.entries).extract_if(.., is_garbage));
        drop(garbage);
    }

    /// By how much the disk's free space exceeds what is kept here.
    fn room(&self) -> i128 {
        let disk = rustix::fs::statvfs((self.folder)());
        let free = disk.map_or(0, |disk| i128::from(disk.f_bavail) * i128::from(disk.f_frsize));
        let bytes =
            |it: &Arc<Mutex<Option<Kept>>>| Some(it.try_lock().ok()?.as_ref()?.rendering.bytes);
        free - i128::from(lock(&self.entries).values().filter_map(bytes).sum::<u64>())
    }
}

impl Kept {
    /// Writes the rendering, and says whether it was intact. If not, only a start of it has been
    /// written, and that start is right.
    pub fn copy_to(&self, out: &mut dyn Write) -> io::Result<bool> {
        let Rendering { bytes, hash } = self.rendering;
        let reader = File::open(&self.path).and_then(|file| checked::Reader::open(file, 0));
        let Some(mut reader) = reader.ok().filter(|it| it.hash() == hash) else { return Ok(false) };
        let mut buffer = Vec::new();
        for offset in (0..bytes).step_by(COPY_BYTES as usize) {
            buffer.resize(COPY_BYTES.min(bytes - offset) as usize, 0);
            if reader.read_exact_at(offset, &mut buffer).is_err() {
                return Ok(false);
            }
            out.write_all(&buffer)?;
        }
        Ok(true)
    }
}

/// Writes to a file for as long as it can, and then to nowhere.
struct Spool<'a> {
    file: Option<(checked::Writer<File>, TempPath)>,
    next_check: u64,
    renderings: &'a Renderings,
}

impl Write for Spool<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.take_if(|(writer, _)| {
            if writer.bytes() >= self.next_check {
                self.next_check = writer.bytes() + CHECK_ROOM_EVERY_BYTES;
                if self.renderings.room() < 2 * i128::from(self.next_check) {
                    return true;
                }
            }
            writer.append(bytes).is_err()
        });
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Counts and hashes what is written through it. It takes no more than `room`, which keeps a part
/// from running into the place of the next.
pub(crate) struct Measured<W> {
    out: W,
    room: u64,
    bytes: u64,
    hasher: ContentHasher,
}

impl<W> Measured<W> {
    pub fn new(out: W, room: u64) -> Measured<W> {
        Measured { out, room, bytes: 0, hasher: ContentHasher::default() }
    }

    pub fn finish(self) -> (Rendering, W) {
        (Rendering { bytes: self.bytes, hash: self.hasher.finish() }, self.out)
    }
}

impl<W: Write> Write for Measured<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if bytes.len() as u64 > self.room - self.bytes {
            return Err(io::Error::other(crate::rendered_differently()));
        }
        let taken = self.out.write(bytes)?;
        self.hasher.update(&bytes[..taken]);
        self.bytes += taken as u64;
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}
