//! Downloading the files of a data set.
//!
//! Each block is written straight to its place in its file, less its margins. A download succeeds
//! only when blocks that tile every file have all arrived and match their hashes, whatever the
//! leader says.

use crate::error::{Error, Result, at};
use crate::session::call::{Abort, Observer};
use crate::{Client, Notice};
use sluice_exchange::{Incoming, ItemStore};
use sluice_mapreduce::disk;
use sluice_protocol::{
    BlobId, ContentHash, ContentHasher, DataFile, Dataset, Failure, Item, Location, Request,
};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

impl Client {
    pub(crate) async fn download(&mut self, dataset: &Dataset, paths: &[PathBuf]) -> Result<()> {
        self.download_by(dataset, paths, Request::Fetch).await
    }

    /// The same, by another request for the blobs that are missing.
    pub(super) async fn download_by(
        &mut self,
        dataset: &Dataset,
        paths: &[PathBuf],
        ask_for: impl Fn(Vec<BlobId>) -> Request,
    ) -> Result<()> {
        let download = Arc::new(Download::new(dataset, paths, self.observer.clone())?);
        if !download.missing().is_empty() {
            let request = || ask_for(download.missing());
            let items = Arc::new(DownloadItems(download.clone()));
            self.transfer(request, Some(items), &download.abort, &|_, _| ()).await?;
        }
        match download.missing().first() {
            Some(blob) => Err(Error::InvalidReply(format!("blob {blob} was never delivered"))),
            None => Ok(()),
        }
    }
}

/// The path of `name` below `folder`, unless it would lead anywhere else.
pub(crate) fn below(folder: &Path, name: &str) -> Result<PathBuf> {
    if !name.is_empty()
        && Path::new(name).components().all(|step| matches!(step, Component::Normal(_)))
    {
        Ok(folder.join(name))
    } else {
        Err(Error::InvalidReply(format!("the file `{name}` would lie outside the folder")))
    }
}

struct Download {
    targets: BTreeMap<BlobId, BlockTarget>,
    total_bytes: u64,
    kept_bytes: AtomicU64,
    observer: Observer,
    abort: Abort,
}

/// A block, and where it goes.
struct BlockTarget {
    path: PathBuf,
    /// Its place in the file.
    range: Range<u64>,
    /// Where that range begins in the blob.
    skip_bytes: u64,
    blob_bytes: u64,
    hash: ContentHash,
    state: Mutex<TargetState>,
}

#[derive(Default)]
struct TargetState {
    /// Only the latest try may write, or a broken one could put unchecked bytes over good ones.
    tries: u64,
    kept: bool,
}

impl BlockTarget {
    fn state(&self) -> MutexGuard<'_, TargetState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Download {
    fn new(dataset: &Dataset, paths: &[PathBuf], observer: Observer) -> Result<Self> {
        let mut targets = BTreeMap::new();
        for (DataFile { name, bytes, location, .. }, path) in dataset.files.iter().zip(paths) {
            let Location::Blocks(blocks) = location else {
                return Err(Error::Local(format!(
                    "data:{0} was adopted, wholly or in part, so those files are ordinary ones on \
                     the workers; copy them from there, and name any others: `sluice data get {0} FILE...`",
                    dataset.name
                )));
            };
            let untiled = || {
                Error::InvalidReply(format!(
                    "the blocks of {name} do not add up to its {bytes} bytes"
                ))
            };
            let mut reached = 0;
            for block in blocks.iter().filter(|block| !block.range.is_empty()) {
                if block.range.start != reached || block.range.end > *bytes {
                    return Err(untiled());
                }
                reached = block.range.end;
                let extents = block.extents(*bytes);
                let before =
                    |end: u64| extents.iter().map(|e| e.end.min(end).saturating_sub(e.start)).sum();
                let (skip_bytes, blob_bytes) = (before(block.range.start), before(*bytes));
                let (path, range) = (path.clone(), block.range.clone());
                let target = BlockTarget {
                    path,
                    range,
                    skip_bytes,
                    blob_bytes,
                    hash: block.hash,
                    state: Mutex::default(),
                };
                if targets.insert(block.blob, target).is_some() {
                    return Err(untiled());
                }
            }
            if reached != *bytes {
                return Err(untiled());
            }
            fs::create_dir_all(path.with_file_name(""))
                .and_then(|()| File::create_new(path))
                .map_err(at(path))?;
        }
        let total_bytes =
            dataset.files.iter().fold(0, |sum: u64, file| sum.saturating_add(file.bytes));
        Ok(Download {
            targets,
            total_bytes,
            kept_bytes: 0.into(),
            observer,
            abort: Abort::default(),
        })
    }

    fn missing(&self) -> Vec<BlobId> {
        self.targets
            .iter()
            .filter(|(_, target)| !target.state().kept)
            .map(|(blob, _)| *blob)
            .collect()
    }
}

struct DownloadItems(Arc<Download>);

impl ItemStore for DownloadItems {
    fn write(&self, item: &Item) -> std::result::Result<Box<dyn Incoming>, Failure> {
        let abort = &self.0.abort;
        let unwanted = || abort.with(Failure::Fatal(format!("{item:?} was not asked for")));
        let &Item::Blob { blob, bytes, hash } = item else { return Err(unwanted()) };
        let is_asked = |it: &&BlockTarget| it.blob_bytes == bytes && it.hash == hash;
        let target = self.0.targets.get(&blob).filter(is_asked).ok_or_else(unwanted)?;
        let file = File::options().write(true).open(&target.path);
        let file = file.map_err(|error| abort.with(disk(&target.path)(error)))?;
        let mut state = target.state();
        state.tries += 1;
        Ok(Box::new(BlockWriter {
            download: self.0.clone(),
            blob,
            file,
            this_try: state.tries,
            taken_bytes: 0,
            hasher: ContentHasher::default(),
        }))
    }
}

struct BlockWriter {
    download: Arc<Download>,
    blob: BlobId,
    file: File,
    this_try: u64,
    taken_bytes: u64,
    hasher: ContentHasher,
}

impl Incoming for BlockWriter {
    fn take(&mut self, bytes: &[u8]) -> std::result::Result<(), Failure> {
        let target = &self.download.targets[&self.blob];
        self.hasher.update(bytes);
        let offset = self.taken_bytes;
        self.taken_bytes += bytes.len() as u64;
        let start = offset.max(target.skip_bytes);
        let end = self.taken_bytes.min(target.skip_bytes + target.range.end - target.range.start);
        let state = target.state();
        if start < end && state.tries == self.this_try && !state.kept {
            let wanted = &bytes[(start - offset) as usize..(end - offset) as usize];
            let written =
                self.file.write_all_at(wanted, target.range.start + start - target.skip_bytes);
            written.map_err(|error| self.download.abort.with(disk(&target.path)(error)))?;
        }
        Ok(())
    }

    fn keep(self: Box<Self>) -> std::result::Result<(), Failure> {
        let Download { targets, total_bytes, kept_bytes, observer, .. } = &*self.download;
        let target = &targets[&self.blob];
        let mut state = target.state();
        if state.kept {
            return Ok(());
        }
        if state.tries != self.this_try || self.hasher.finish() != target.hash {
            return Err(Failure::Retryable(format!("blob {} did not arrive intact", self.blob)));
        }
        state.kept = true;
        let length = target.range.end - target.range.start;
        observer(Notice::Moved {
            bytes: kept_bytes.fetch_add(length, Relaxed) + length,
            total_bytes: *total_bytes,
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sluice_protocol::{Block, with_margins};

    fn blob(content: &[u8], range: &Range<u64>) -> Vec<u8> {
        let offsets = with_margins(range, content.len() as u64).into_iter().flatten();
        offsets.map(|offset| content[offset as usize]).collect()
    }

    fn download(
        path: &Path,
        content: &[u8],
        ranges: &[Range<u64>],
    ) -> Result<(DownloadItems, Vec<Block>)> {
        let bytes = content.len() as u64;
        let block = |range: &Range<u64>| Block {
            blob: BlobId(range.start),
            hash: ContentHash::of(&blob(content, range)),
            range: range.clone(),
            holders: vec![],
        };
        let blocks: Vec<Block> = ranges.iter().map(block).collect();
        let file = DataFile::new("reads".into(), bytes, None, Location::Blocks(blocks.clone()));
        let dataset = Dataset {
            name: "cohort".into(),
            files: vec![file],
            copies: sluice_protocol::Copies::Exactly(2),
        };
        let download = Download::new(&dataset, &[path.into()], Arc::new(drop))?;
        Ok((DownloadItems(Arc::new(download)), blocks))
    }

    #[test]
    fn margins_are_left_out_and_a_broken_try_leaves_no_mark() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("reads");
        let content: Vec<u8> = (0..400_000).map(|_| rand::random()).collect();
        let (items, blocks) =
            download(&path, &content, &[0..50_000, 50_000..200_000, 200_000..400_000]).unwrap();
        for block in blocks.iter().rev() {
            let blob = blob(&content, &block.range);
            let item = Item::Blob { blob: block.blob, bytes: blob.len() as u64, hash: block.hash };
            let mut other_content = items.write(&item).unwrap();
            other_content.take(&vec![0; blob.len()]).unwrap();
            assert!(other_content.keep().is_err());
            let mut broken = items.write(&item).unwrap();
            let mut good = items.write(&item).unwrap();
            blob.chunks(7_001).for_each(|chunk| good.take(chunk).unwrap());
            broken.take(&vec![0; blob.len()]).unwrap();
            assert!(broken.keep().is_err() && items.0.missing().contains(&block.blob));
            good.keep().unwrap();
        }
        assert!(items.0.missing().is_empty() && fs::read(path).unwrap() == content);
    }

    #[test]
    fn blocks_that_do_not_tile_their_file_are_refused() {
        let folder = tempfile::tempdir().unwrap();
        for ranges in [[0..4, 5..10], [0..4, 4..9], [0..4, 4..11], [0..5, 4..10]] {
            assert!(matches!(
                download(&folder.path().join("reads"), &[0; 10], &ranges),
                Err(Error::InvalidReply(_))
            ));
        }
    }

    #[test]
    fn names_cannot_leave_the_folder() {
        for name in ["", "..", "../x", "/etc/passwd", "a/../../x", "."] {
            assert!(below("out".as_ref(), name).is_err(), "{name}");
        }
        assert_eq!(below("out".as_ref(), "lane1/a.bam").unwrap(), Path::new("out/lane1/a.bam"));
    }
}
