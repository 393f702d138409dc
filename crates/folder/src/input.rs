//! The files that an `add` is given: whether the cohort has seen each as it is, and else its hash and its header.

use crate::Cohort;
use sluice_mapreduce::{
    Arriving, ContentHash, ContentHasher, Failure, Inspection, Opened, ReadAt, Result, disk,
};
use sluice_protocol::{
    BadFiles, DataFile, FileLabels, HASH_CHUNK_BYTES, Location, Shown, Sought, Stamp,
};
use sluice_storage::{Download, Object, is_s3};
use sluice_storage::{REQUESTS_AT_ONCE, side_by_side};
use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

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
    pub(crate) fn hash(&self, threads: usize) -> Result<ContentHash> {
        let starts = (0..self.bytes).step_by(PIECE_BYTES as usize);
        let mut hasher = ContentHasher::default();
        for (hash, bytes) in side_by_side(threads, starts, |start| self.hash_piece(start))?.concat()
        {
            hasher.add_chunk(&hash, bytes);
        }
        Ok(hasher.finish())
    }

    /// Prepares to copy an object.
    fn download(&self, local: &Path) -> Result<Download> {
        let now = Some(Object::parse(&self.path)?.info()?).filter(|now| now.stamp() == self.stamp);
        File::create(local).map_err(disk(local))?;
        Download::new(now.ok_or_else(|| self.changed())?, local)
    }
}

/// The sources of a round, before they are hashed.
pub struct Incoming<'a>(Vec<Coming<'a>>);

struct Coming<'a> {
    source: &'a Source,
    local: PathBuf,
    /// Present for an object.
    download: Option<Arc<Download>>,
}

impl<'a> Incoming<'a> {
    /// Objects are going to be copied into `folder`.
    pub fn new(sources: &[&'a Source], folder: &Path) -> Result<Incoming<'a>> {
        let has_objects = sources.iter().any(|source| is_s3(&source.path));
        let at_once = if has_objects { REQUESTS_AT_ONCE } else { 1 };
        let coming = side_by_side(at_once, sources.iter().enumerate(), |(place, &source)| {
            if !is_s3(&source.path) {
                return Ok(Coming { source, local: source.path.clone().into(), download: None });
            }
            let local = folder.join(place.to_string());
            let download = Some(source.download(&local)?.into());
            Ok(Coming { source, local, download })
        });
        coming.map(Incoming)
    }

    /// The name of each, and where it lies once it is downloaded.
    pub fn files(&self) -> impl Iterator<Item = (String, PathBuf)> {
        self.0.iter().map(|one| (one.source.name.clone(), one.local.clone()))
    }

    /// Copies the objects. If there are no other sources, it also does something `meanwhile`, which is given their readers.
    pub fn download<T>(
        &self,
        meanwhile: impl FnOnce(&HashMap<&str, Arriving>) -> Option<T>,
    ) -> Result<Option<T>> {
        let downloads = Vec::from_iter(self.0.iter().filter_map(|one| one.download.as_deref()));
        let fetch = || Download::fetch_all(&downloads, REQUESTS_AT_ONCE);
        if downloads.len() < self.0.len() {
            return fetch().map(|()| None);
        }
        let reader =
            |one: &Coming<'a>| Some((&*one.source.name, one.download.clone()? as Arriving));
        let readers = self.0.iter().filter_map(reader).collect();
        let done = std::thread::scope(|scope| {
            let fetching = std::thread::Builder::new().spawn_scoped(scope, fetch);
            fetching.ok().and_then(|_| meanwhile(&readers))
        });
        // A piece that has failed fails again here.
        fetch().map(|()| done)
    }
}

impl Cohort {
    /// A source that has this content, unless it is truncated.
    fn arrival<'a>(
        &self,
        &Coming { source, ref local, .. }: &Coming<'a>,
        content: &dyn ReadAt,
        hash: ContentHash,
    ) -> Result<Option<Arrival<'a>>> {
        let shown = self.registry.search(&source.name, content, source.bytes, Sought::Header)?;
        let Shown::Header(inspection) = shown else { unreachable!("that is what was sought") };
        let nowhere = Location::Adopted(Vec::new());
        let file = DataFile::new(source.name.clone(), source.bytes, Some(hash), nowhere);
        let file = DataFile { labels: FileLabels::from(&inspection), ..file };
        Ok((inspection != Inspection::Truncated).then(|| Arrival {
            source,
            local: local.clone(),
            file,
        }))
    }

    /// Reads a file through for reads without a group.
    pub(crate) fn has_ungrouped(
        &self,
        Arrival { source, local, .. }: &Arrival<'_>,
    ) -> Result<bool> {
        let opened = File::open(local).map_err(|error| source.unreadable(error))?;
        let shown =
            self.registry.search(&source.name, &Opened(&opened), source.bytes, Sought::Ungrouped);
        source.check_unchanged()?;
        // Its map then names the fault, and may set it aside.
        Ok(!matches!(shown, Ok(Shown::Ungrouped(false))))
    }

    /// What the objects that are on their way will most likely be. Their hashes are made up, as those of contents that
    /// nobody has seen, so these must never be recorded.
    pub(crate) fn foresee<'a>(&self, incoming: &Incoming<'a>) -> Result<Vec<Arrival<'a>>> {
        let foreseen = side_by_side(REQUESTS_AT_ONCE, &incoming.0, |coming| {
            let Some(download) = &coming.download else { return Ok(None) };
            self.arrival(coming, &**download, ContentHash(rand::random()))
        })?;
        Ok(foreseen.into_iter().flatten().collect())
    }

    /// Hashes some sources, and reads their headers. Those that are truncated are added to the `bad` ones.
    pub(crate) fn examine<'a>(
        &self,
        incoming: &Incoming<'a>,
        bad: &mut BadFiles,
    ) -> Result<Vec<Arrival<'a>>> {
        let at_once = incoming.0.len().min(self.work.threads);
        let examined = side_by_side(at_once, &incoming.0, |coming| {
            let source = coming.source;
            let hash = match &coming.download {
                Some(download) => download.finish()?,
                None => source.hash(self.work.threads.div_ceil(at_once))?,
            };
            let opened = File::open(&coming.local).map_err(|error| source.unreadable(error))?;
            let Some(arrival) = self.arrival(coming, &Opened(&opened), hash)? else {
                return Ok(Err(source));
            };
            source.check_unchanged()?;
            Ok(Ok(arrival))
        })?;
        for Source { name, path, .. } in examined.iter().filter_map(|one| one.as_ref().err()) {
            let advice = "restore it from a good copy, or wait until the writing is complete";
            bad.add(name, &format!("{path} is truncated; {advice}"));
        }
        Ok(examined.into_iter().flatten().collect())
    }
}
