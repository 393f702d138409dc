//! Uploading files as a data set.
//!
//! The client hashes every file and every block before it sends anything. The hashes go into the
//! catalog, and a worker stores a block only if it matches. They also tell a repeat of an upload
//! from a different upload that has the same token.

use crate::blocking;
use crate::error::{Error, Result, at};
use crate::local_file::text;
use crate::session::call::{Abort, Observer};
use crate::{Client, LocalFile, Notice};
use rayon::prelude::*;
use sluice_exchange::{Incoming, ItemStore, Outgoing};
use sluice_protocol::*;
use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const CHANGED: &str = "the file changed while it was being uploaded";
const READ_BYTES: usize = 256 << 10;

impl Client {
    /// Uploads files as the data set `name`, and returns once every block is synced on enough
    /// machines. The files keep their names, without their folders. A repeat must have the same
    /// token, and files of the same names and content.
    ///
    /// With an `edit`, the files are instead added to that data set, in one step with the rest of it.
    pub async fn put(
        &mut self,
        name: &str,
        files: &[LocalFile],
        block_bytes: Option<u64>,
        copies: Copies,
        token: &str,
        edit: Option<Edit>,
    ) -> Result<()> {
        let names = names(files)?;
        let total_bytes = files.iter().map(|file| file.bytes).sum();
        let block_bytes = match block_bytes {
            Some(block_bytes) => block_bytes,
            None => default_block_bytes(total_bytes, self.cluster().await?.workers.len()),
        };
        let blocks: u64 = files.iter().map(|file| block_count(file.bytes, block_bytes)).sum();
        if blocks > MAX_UPLOAD_BLOCKS {
            return Err(Error::Local(format!(
                "an upload has {MAX_UPLOAD_BLOCKS} blocks at most; make them larger"
            )));
        }
        let listing = self.hash_files(names, files.to_vec(), block_bytes).await?;
        let request = Request::Put {
            name: name.into(),
            token: token.into(),
            files: listing,
            block_bytes,
            copies,
            edit,
        };
        self.send_files(request, files.to_vec()).await
    }

    /// Makes a request for which the leader has parts of these files sent.
    pub(super) async fn send_files(
        &mut self,
        request: Request,
        files: Vec<LocalFile>,
    ) -> Result<()> {
        let total_bytes = files.iter().map(|file| file.bytes).sum();
        let (sent_bytes, abort) = Default::default();
        let observer = self.observer.clone();
        let upload = Arc::new(Upload { files, total_bytes, sent_bytes, observer, abort });
        let items = Arc::new(UploadItems(upload.clone()));
        self.transfer(|| request.clone(), Some(items), &upload.abort, &|_, _| ()).await
    }

    /// Hashes files on all cores. The work stops soon if this future is dropped.
    async fn hash_files(
        &self,
        names: Vec<String>,
        files: Vec<LocalFile>,
        block_bytes: u64,
    ) -> Result<Vec<UploadFile>> {
        let (observer, wanted) = (self.observer.clone(), Arc::new(()));
        let (is_wanted, done) = (Arc::downgrade(&wanted), AtomicU64::new(0));
        let total_bytes = files.iter().map(|file| file.bytes).sum();
        let progress = move |more| {
            if is_wanted.strong_count() == 0 {
                return Err(io::ErrorKind::Interrupted.into());
            }
            let bytes = done.fetch_add(more, Relaxed) + more;
            observer(Notice::Hashed(HashProgress { bytes, total_bytes }));
            Ok(())
        };
        let hash_all = move || {
            let hash = |(name, file): (String, &LocalFile)| {
                hash_file(name, file, block_bytes, &progress).map_err(at(&file.path))
            };
            names.into_par_iter().zip(&files).map(hash).collect()
        };
        blocking(hash_all).await
    }
}

/// Enough blocks for the workers' shares to follow their speeds, and few enough for the margins to
/// cost little. A power of two, so that a resumed upload is unlikely to choose another size.
fn default_block_bytes(total_bytes: u64, workers: usize) -> u64 {
    1 << (total_bytes / (16 * workers.max(1) as u64)).clamp(2 << 20, 256 << 20).ilog2()
}

/// Hashes a file and each of its blocks. If it was touched meanwhile, a second pass must agree.
fn hash_file(
    name: String,
    listed: &LocalFile,
    block_bytes: u64,
    progress: &dyn Fn(u64) -> io::Result<()>,
) -> io::Result<UploadFile> {
    let hashed = hash_once(name.clone(), listed, block_bytes, progress)?;
    if listed.is_untouched(&listed.path.metadata()?)
        || hashed == hash_once(name, listed, block_bytes, &|_| progress(0))?
    {
        Ok(hashed)
    } else {
        Err(io::Error::other(CHANGED))
    }
}

fn hash_once(
    name: String,
    listed: &LocalFile,
    block_bytes: u64,
    progress: &dyn Fn(u64) -> io::Result<()>,
) -> io::Result<UploadFile> {
    let (file, mut buffer) = (File::open(&listed.path)?, vec![0; READ_BYTES]);
    let (mut whole, mut block_hashes) = (ContentHasher::default(), Vec::new());
    for range in block_ranges(listed.bytes, block_bytes) {
        let mut block = ContentHasher::default();
        for extent in with_margins(&range, listed.bytes) {
            for start in extent.clone().step_by(READ_BYTES) {
                let end = extent.end.min(start + READ_BYTES as u64);
                let buffer = &mut buffer[..(end - start) as usize];
                file.read_exact_at(buffer, start)?;
                block.update(buffer);
                // The margins belong to other blocks, and count towards the file there.
                let within = |offset: u64| (offset.clamp(start, end) - start) as usize;
                let own = &buffer[within(range.start)..within(range.end)];
                whole.update(own);
                progress(own.len() as u64)?;
            }
        }
        block_hashes.push(block.finish());
    }
    let now = file.metadata()?;
    if !listed.is_unchanged(&now) {
        return Err(io::Error::other(CHANGED));
    }
    let source = Some(sluice_protocol::FileId::of(None, &now));
    Ok(UploadFile {
        name,
        bytes: listed.bytes,
        hash: whole.finish(),
        block_hashes,
        source,
        inspection: listed.inspection.clone(),
    })
}

/// The files' names in the data set, which must all differ.
fn names(files: &[LocalFile]) -> Result<Vec<String>> {
    let mut seen = HashMap::new();
    let entries = files.iter().map(|file| {
        let name = text(file.path.file_name().unwrap_or_default().as_ref())?;
        match seen.insert(name, &file.path) {
            None => Ok(name.to_owned()),
            Some(other) => Err(Error::Local(format!(
                "{} and {} would have the same name in the data set; rename one, give a link to it \
                 that has another name, or take the folder above both with `sluice data adopt`",
                other.display(),
                file.path.display()
            ))),
        }
    });
    entries.collect()
}

struct Upload {
    files: Vec<LocalFile>,
    total_bytes: u64,
    sent_bytes: AtomicU64,
    observer: Observer,
    abort: Abort,
}

impl Upload {
    fn fail(&self, file: &LocalFile, why: impl std::fmt::Display) -> Failure {
        let why = format!("{}: {why}; nothing was stored", file.path.display());
        self.abort.with(Failure::Fatal(why))
    }
}

struct UploadItems(Arc<Upload>);

impl ItemStore for UploadItems {
    fn read(&self, item: &Item) -> std::result::Result<Box<dyn Outgoing>, Failure> {
        let Item::Upload { file, extents, .. } = item else { return Err(not_offered()) };
        let listed = self.0.files.get(*file as usize).ok_or_else(not_offered)?.clone();
        let file = File::open(&listed.path).map_err(|error| self.0.fail(&listed, error))?;
        Ok(Box::new(BlockReader {
            upload: self.0.clone(),
            listed,
            file,
            left: extents.clone().into(),
        }))
    }

    fn write(&self, _: &Item) -> std::result::Result<Box<dyn Incoming>, Failure> {
        Err(not_offered())
    }
}

fn not_offered() -> Failure {
    Failure::Fatal("this is no part of the client's upload".into())
}

struct BlockReader {
    upload: Arc<Upload>,
    listed: LocalFile,
    file: File,
    left: VecDeque<Range<u64>>,
}

impl BlockReader {
    fn read(&mut self, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            let extent = self.left.front_mut().ok_or(io::ErrorKind::UnexpectedEof)?;
            let length = extent.end.saturating_sub(extent.start).min(buffer.len() as u64);
            let (now, later) = buffer.split_at_mut(length as usize);
            self.file.read_exact_at(now, extent.start)?;
            extent.start += length;
            buffer = later;
            if extent.is_empty() {
                self.left.pop_front();
            }
        }
        Ok(())
    }
}

impl Outgoing for BlockReader {
    fn fill(&mut self, buffer: &mut [u8]) -> std::result::Result<(), Failure> {
        let read = self.read(buffer);
        let Upload { total_bytes, sent_bytes, observer, .. } = &*self.upload;
        if (read.is_err() || self.left.is_empty())
            && !self.file.metadata().is_ok_and(|now| self.listed.is_unchanged(&now))
        {
            return Err(self.upload.fail(&self.listed, CHANGED));
        }
        read.map_err(|error| self.upload.fail(&self.listed, error))?;
        // Margins and repeated blocks are counted too, so this runs a little ahead.
        let bytes = sent_bytes.fetch_add(buffer.len() as u64, Relaxed) + buffer.len() as u64;
        observer(Notice::Moved { bytes: bytes.min(*total_bytes), total_bytes: *total_bytes });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Once;

    #[test]
    fn a_block_of_a_file_that_changed_is_never_completed() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("reads");
        std::fs::write(&path, "0123456789").unwrap();
        let files = LocalFile::list(&[&path]).unwrap();
        let (sent_bytes, abort) = Default::default();
        let upload = Upload { files, total_bytes: 10, sent_bytes, observer: Arc::new(drop), abort };
        let items = UploadItems(Arc::new(upload));
        let item = Item::Upload {
            file: 0,
            extents: vec![0..2, 6..10],
            blob: BlobId(1),
            hash: ContentHash::default(),
        };

        let mut whole = [0; 6];
        items.read(&item).unwrap().fill(&mut whole).unwrap();
        assert_eq!(&whole, b"016789");

        let mut reader = items.read(&item).unwrap();
        reader.fill(&mut [0; 3]).unwrap();
        std::fs::write(&path, "something longer").unwrap();
        assert!(reader.fill(&mut [0; 3]).is_err());
        assert!(items.0.abort.0.get().unwrap().to_string().contains("changed"));
    }

    /// Hashes a file of two buffers, and does `meddle` to it between them.
    fn hash_while(meddle: impl Fn(&File)) -> io::Result<UploadFile> {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(2 * READ_BYTES as u64).unwrap();
        let (listed, once) = (LocalFile::list(&[file.path()]).unwrap().remove(0), Once::new());
        let progress = |_| {
            once.call_once(|| {
                while listed.is_untouched(&file.as_file().metadata().unwrap()) {
                    meddle(file.as_file());
                }
            });
            Ok(())
        };
        hash_file("file".into(), &listed, 1 << 30, &progress)
    }

    #[test]
    fn a_chmod_does_not_fail_an_upload_and_a_write_that_sets_the_time_back_does() {
        hash_while(|file| file.set_permissions(file.metadata().unwrap().permissions()).unwrap())
            .unwrap();
        let disguised_write = |file: &File| {
            let modified = file.metadata().unwrap().modified().unwrap();
            file.write_all_at(b"new", 0).and_then(|()| file.set_modified(modified)).unwrap();
        };
        assert_eq!(hash_while(disguised_write).unwrap_err().to_string(), CHANGED);
    }
}
