//! Data sets: named files whose bytes lie on the workers' disks. A job's committed output is one
//! too.

use crate::{BlobId, ContentHash};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A named set of files. No file ever changes, but the set can be [edited](crate::Edit).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dataset {
    /// Its name in the catalog. The output of job 7 is `job-7`.
    pub name: String,
    /// Its files. An output has one for each partition, in key order.
    pub files: Vec<DataFile>,
    /// How many machines must hold each of its blocks.
    pub copies: u8,
}

/// The copies that are kept unless more are asked for. They survive the loss of one machine.
pub const DEFAULT_COPIES: u8 = 2;
/// The most copies that can be asked for. They survive the loss of two machines at once.
pub const MAX_COPIES: u8 = 3;

/// One file of input or output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DataFile {
    /// What jobs and error messages call it.
    pub name: String,
    /// Its length.
    pub bytes: u64,
    /// The hash of its content, however it is stored. Only a file on shared storage, or one that
    /// was adopted without being read, has none.
    pub hash: Option<ContentHash>,
    /// Where its bytes lie.
    pub location: Location,
}

impl DataFile {
    /// A value that differs whenever the content does, and so can serve as the key of a cache. It
    /// is the content hash if there is one, and otherwise stands for the file's paths, length and
    /// times as they were when it was listed.
    pub fn identity(&self) -> ContentHash {
        let stamp = |file: &PlainFile| (file.path.clone(), file.modified_ns, file.changed_ns);
        self.hash.unwrap_or_else(|| {
            let described = match &self.location {
                Location::Shared(file) => format!("shared {:?}", stamp(file)),
                Location::Adopted(copies) => {
                    let copies = copies.iter().map(|(worker, file)| (worker, stamp(file)));
                    format!("adopted {:?}", Vec::from_iter(copies))
                }
                Location::Blocks(blocks) => {
                    format!("blocks {:?}", Vec::from_iter(blocks.iter().map(|block| block.hash)))
                }
            };
            ContentHash::of(format!("{} {described}", self.bytes).as_bytes())
        })
    }
}

/// Where a file's bytes lie.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Location {
    /// On storage that every worker mounts, or on S3.
    Shared(PlainFile),
    /// As a whole file, on the local disk of each worker that is named. Sluice neither copies nor
    /// deletes it.
    Adopted(Vec<(String, PlainFile)>),
    /// In blocks that tile the file, each of which Sluice keeps on [`Dataset::copies`] machines.
    Blocks(Vec<Block>),
}

/// An ordinary file, as it was when it was listed. A task that finds it changed fails its job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlainFile {
    /// Its absolute path, or its `s3://` URL.
    pub path: String,
    /// When it was last written, in nanoseconds since 1970.
    pub modified_ns: i64,
    /// When its content or its attributes last changed (`ctime`). Unlike the time of writing, no
    /// program can set this back. For an object on S3, it is a hash of the ETag.
    pub changed_ns: i64,
}

/// A range of a file, stored as one blob.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Block {
    /// The blob, which is the concatenation of [`Block::extents`].
    pub blob: BlobId,
    /// The hash of the blob. Every read of the blob is checked against it.
    pub hash: ContentHash,
    /// The range of the file that this block is responsible for.
    pub range: Range<u64>,
    /// The workers that were last known to hold it.
    pub holders: Vec<String>,
}

impl Block {
    /// The ranges of the file that the blob holds, in order.
    pub fn extents(&self, file_bytes: u64) -> Vec<Range<u64>> {
        with_margins(&self.range, file_bytes)
    }
}

/// `range`, and what a mapper of it will most likely read too: the file's header and the rest of
/// its last record. The margins only save transfers; a mapper that needs more asks for it.
pub fn with_margins(range: &Range<u64>, file_bytes: u64) -> Vec<Range<u64>> {
    let margin = ((range.end - range.start) / 64).clamp(72 << 10, 1 << 20);
    let end = range.end.saturating_add(margin).min(file_bytes);
    if range.start <= margin {
        std::iter::once(0..end).collect()
    } else {
        vec![0..margin, range.start..end]
    }
}

/// What one worker reads a file from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    /// All of a file on shared storage, at a path under one of the worker's roots.
    Plain(PlainFile),
    /// The worker's own copy of an adopted file, and the file's [`DataFile::hash`].
    Adopted(PlainFile, Option<ContentHash>),
    /// These blobs of its store, each with its hash and the ranges of the file that it holds. May
    /// be empty.
    Blobs(Vec<(BlobId, ContentHash, Vec<Range<u64>>)>),
}

/// A file that a client wants to upload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UploadFile {
    /// Its name in the data set.
    pub name: String,
    /// Its length.
    pub bytes: u64,
    /// The hash of its content.
    pub hash: ContentHash,
    /// The [`Block::hash`] of each of its [`block_ranges`].
    pub block_hashes: Vec<ContentHash>,
}

/// The most blocks that a data set may have. Its listing has to fit in one message.
pub const MAX_DATASET_BLOCKS: u64 = 600_000;

/// How many blocks a file is cut into. An empty file has one.
pub fn block_count(file_bytes: u64, block_bytes: u64) -> u64 {
    file_bytes.div_ceil(block_bytes.max(1)).max(1)
}

/// The ranges that a file is cut into for an upload.
pub fn block_ranges(file_bytes: u64, block_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let edge = move |index: u64| index.saturating_mul(block_bytes.max(1)).min(file_bytes);
    (0..block_count(file_bytes, block_bytes)).map(move |index| edge(index)..edge(index + 1))
}

/// A file that a worker found in a folder that it was asked to list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FoundFile {
    /// Its path below the folder. Files of one name on different workers must be copies.
    pub name: String,
    /// Its length.
    pub bytes: u64,
    /// The hash of all of it or, if copies are to be trusted, of its first and last bytes only.
    pub hash: ContentHash,
    /// Where it is on this worker.
    pub file: PlainFile,
}
