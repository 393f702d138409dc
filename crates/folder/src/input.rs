//! The files that an `add` is given: whether the cohort has seen each as it is, and else its hash and its header.

use crate::Cohort;
use sluice_mapreduce::{ContentHash, ContentHasher, Failure, Inspection, Opened, Result, disk};
use sluice_protocol::{
    BadFiles, DataFile, FileLabels, HASH_CHUNK_BYTES, Location, Shown, Sought, Stamp,
};
use sluice_storage::{Object, download, is_s3};
use sluice_storage::{REQUESTS_AT_ONCE, side_by_side};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// A file is hashed in pieces of this size, side by side.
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
#[derive(Clone)]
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

impl Source {
    /// The hash and the length of each chunk of one piece of an ordinary file.
    fn hash_piece(&self, start: u64) -> Result<Vec<([u8; 32], u64)>> {
        let end = self.bytes.min(start + PIECE_BYTES);
        let file = File::open(&self.path).map_err(|error| self.unreadable(error))?;
        let mut buffer = vec![0; HASH_CHUNK_BYTES.min((end - start) as usize)];
        let hash = |at: u64| {
            let chunk = &mut buffer[..HASH_CHUNK_BYTES.min((end - at) as usize)];
            file.read_exact_at(chunk, at).map_err(|error| self.unreadable(error))?;
            Ok((ContentHash::of_chunk(chunk), chunk.len() as u64))
        };
        (start..end).step_by(HASH_CHUNK_BYTES).map(hash).collect()
    }

    /// Hashes an ordinary file, on so many threads.
    fn hash(&self, threads: usize) -> Result<ContentHash> {
        let starts = (0..self.bytes).step_by(PIECE_BYTES as usize);
        let mut hasher = ContentHasher::default();
        for (hash, bytes) in side_by_side(threads, starts, |start| self.hash_piece(start))?.concat()
        {
            hasher.add_chunk(&hash, bytes);
        }
        Ok(hasher.finish())
    }

    /// Copies an object, as one of so many at once.
    fn download(&self, local: &Path, at_once: usize) -> Result<ContentHash> {
        let now = Some(Object::parse(&self.path)?.info()?).filter(|now| now.stamp() == self.stamp);
        let copy = File::create(local).map_err(disk(local))?;
        download(&now.ok_or_else(|| self.changed())?, (&copy, local), at_once)
    }
}

impl Cohort {
    /// Hashes some sources, and reads their headers. Objects are copied into `folder`. Those that are truncated are added
    /// to the `bad` ones.
    pub(crate) fn examine<'a>(
        &self,
        sources: &[&'a Source],
        folder: &Path,
        bad: &mut BadFiles,
    ) -> Result<Vec<Arrival<'a>>> {
        let has_objects = sources.iter().any(|source| is_s3(&source.path));
        let at_once =
            sources.len().min(if has_objects { REQUESTS_AT_ONCE / 2 } else { self.work.threads });
        let examined = side_by_side(at_once, sources.iter().enumerate(), |(place, &source)| {
            let local = if is_s3(&source.path) {
                folder.join(place.to_string())
            } else {
                source.path.clone().into()
            };
            let hash = match is_s3(&source.path) {
                true => source.download(&local, at_once)?,
                false => source.hash(self.work.threads.div_ceil(at_once))?,
            };
            let opened = File::open(&local).map_err(|error| source.unreadable(error))?;
            let shown = self.registry.search(
                &source.name,
                &Opened(&opened),
                source.bytes,
                Sought::Header,
            )?;
            let Shown::Header(inspection) = shown else { unreachable!("that is what was sought") };
            if inspection == Inspection::Truncated {
                return Ok(Err(source));
            }
            source.check_unchanged()?;
            let nowhere = Location::Adopted(Vec::new());
            let file = DataFile::new(source.name.clone(), source.bytes, Some(hash), nowhere);
            let file = DataFile { labels: FileLabels::from(&inspection), ..file };
            Ok(Ok(Arrival { source, local, file }))
        })?;
        for Source { name, path, .. } in examined.iter().filter_map(|one| one.as_ref().err()) {
            let advice = "restore it from a good copy, or wait until the writing is complete";
            bad.add(name, &format!("{path} is truncated; {advice}"));
        }
        Ok(examined.into_iter().flatten().collect())
    }
}
