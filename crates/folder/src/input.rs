//! The files that an `add` is given: whether the cohort has seen each as it is, and else its hash and its header.

use crate::Cohort;
use crate::threads::{REQUESTS_AT_ONCE, side_by_side};
use sluice_mapreduce::{ContentHash, ContentHasher, Failure, Inspection, Opened, Result, disk};
use sluice_protocol::{
    DataFile, FileLabels, HASH_CHUNK_BYTES, Location, Shown, Sought, Stamp, refuse_truncated,
};
use sluice_storage::{Object, is_s3};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// A file is hashed or downloaded in pieces of this size, side by side.
const PIECE_BYTES: u64 = 8 << 20;

/// A file as it was listed.
#[derive(Clone, Debug)]
pub struct Source {
    /// What the cohort calls it.
    pub name: String,
    /// Its whole path, or its URL on S3.
    pub path: String,
    /// Its length.
    pub bytes: u64,
    /// What changes when it is written.
    pub stamp: Stamp,
}

/// A source that has been hashed.
pub struct Arrival<'a> {
    pub source: &'a Source,
    /// The file itself, or a copy of an object.
    pub local: PathBuf,
    pub file: DataFile,
}

impl Source {
    /// See [`Entry::stamp`](crate::register::Entry::stamp).
    pub(crate) fn key(&self) -> u64 {
        let all = postcard::to_stdvec(&(&self.name, self.bytes, self.stamp));
        ContentHash::of(&all.expect("a vector can grow")).id().0
    }

    fn unreadable(&self, error: std::io::Error) -> Failure {
        Failure::Input(format!("cannot read {}: {error}", self.path))
    }

    fn changed(&self) -> Failure {
        Failure::Input(format!(
            "{} changed while it was read; add it once it is complete",
            self.path
        ))
    }

    /// Its hash and its counts are of one content only if this holds after both. A copy of an object always is.
    pub(crate) fn check_unchanged(&self) -> Result<()> {
        let is_as_listed =
            |now: std::fs::Metadata| Stamp::of(&now) == self.stamp && now.len() == self.bytes;
        match is_s3(&self.path) || Path::new(&self.path).metadata().is_ok_and(is_as_listed) {
            true => Ok(()),
            false => Err(self.changed()),
        }
    }
}

/// Refuses two files that the cohort would call the same.
pub fn check_names_differ(sources: &[Source]) -> Result<()> {
    let mut paths = std::collections::HashMap::new();
    for Source { name, path, .. } in sources {
        if let Some(other) = paths.insert(name, path) {
            return Err(Failure::Input(format!(
                "{other} and {path} would both be called {name} in the cohort; give the folder above \
                 them with --recursive, or link one under another name"
            )));
        }
    }
    Ok(())
}

/// A source whose pieces are being read.
struct Reading<'a> {
    source: &'a Source,
    local: PathBuf,
    /// If it is on S3: the object, and its ETag.
    object: Option<(Object, Option<String>)>,
}

impl Reading<'_> {
    /// Reads a piece, copies it if it is an object's, and returns the hash and the length of each of its chunks.
    fn read_piece(&self, start: u64) -> Result<Vec<([u8; 32], u64)>> {
        let Reading { source, local, object } = self;
        let end = source.bytes.min(start + PIECE_BYTES);
        let hash = |chunk: &[u8]| (ContentHash::of_chunk(chunk), chunk.len() as u64);
        if let Some((object, etag)) = object {
            let piece = object.read(Some(start..end), etag.clone())?;
            let copy = File::options().write(true).open(local);
            copy.and_then(|copy| copy.write_all_at(&piece, start)).map_err(disk(local))?;
            return Ok(piece.chunks(HASH_CHUNK_BYTES).map(hash).collect());
        }
        let file = File::open(local).map_err(|error| source.unreadable(error))?;
        let mut buffer = vec![0; HASH_CHUNK_BYTES.min((end - start) as usize)];
        let read = |at: u64| {
            let chunk = &mut buffer[..HASH_CHUNK_BYTES.min((end - at) as usize)];
            file.read_exact_at(chunk, at).map_err(|error| source.unreadable(error))?;
            Ok(hash(chunk))
        };
        (start..end).step_by(HASH_CHUNK_BYTES).map(read).collect()
    }
}

impl Cohort {
    /// Hashes some sources, and reads their headers. Objects are copied into `folder`.
    pub(crate) fn examine<'a>(
        &self,
        sources: &[&'a Source],
        folder: &Path,
    ) -> Result<Vec<Arrival<'a>>> {
        let has_objects = sources.iter().any(|source| is_s3(&source.path));
        let threads = if has_objects { REQUESTS_AT_ONCE / 2 } else { self.work.threads };
        let begin = |(place, &source): (usize, &&'a Source)| {
            if !is_s3(&source.path) {
                return Ok(Reading { source, local: source.path.clone().into(), object: None });
            }
            let object = Object::parse(&source.path)?;
            let now = Some(object.info()?).filter(|now| now.stamp() == source.stamp);
            let local = folder.join(place.to_string());
            File::create(&local).map_err(disk(&local))?;
            Ok(Reading {
                source,
                local,
                object: Some((object, now.ok_or_else(|| source.changed())?.etag)),
            })
        };
        let readings = side_by_side(threads, sources.iter().enumerate(), begin)?;
        let starts = |source: &Source| (0..source.bytes).step_by(PIECE_BYTES as usize);
        let pieces = readings
            .iter()
            .flat_map(|reading| starts(reading.source).map(move |start| (reading, start)));
        let mut hashed =
            side_by_side(threads, pieces, |(reading, start)| reading.read_piece(start))?
                .into_iter();
        let with_hash = |reading: Reading<'a>| {
            let mut hasher = ContentHasher::default();
            let chunks = hashed.by_ref().take(starts(reading.source).count()).flatten();
            chunks.for_each(|(hash, bytes)| hasher.add_chunk(&hash, bytes));
            (reading, hasher.finish())
        };
        side_by_side(self.work.threads, readings.into_iter().map(with_hash), |(reading, hash)| {
            let Reading { source, local, .. } = reading;
            let opened = File::open(&local).map_err(|error| source.unreadable(error))?;
            let shown = self.registry.search(
                &source.name,
                &Opened(&opened),
                source.bytes,
                Sought::Header,
            )?;
            let Shown::Header(inspection) = shown else { unreachable!("that is what was sought") };
            let truncated = (inspection == Inspection::Truncated).then_some(source.path.as_str());
            refuse_truncated(truncated.into_iter()).map_err(Failure::Input)?;
            source.check_unchanged()?;
            let nowhere = Location::Adopted(Vec::new());
            let file = DataFile::new(source.name.clone(), source.bytes, Some(hash), nowhere);
            Ok(Arrival {
                source,
                local,
                file: DataFile { labels: FileLabels::from(&inspection), ..file },
            })
        })
    }
}
