//! Hashing a job's shared files, when no worker has the very ones that were submitted.

use crate::LocalFile;
use sluice_protocol::{ContentHasher, DataFile, FileId, HASH_CHUNK_BYTES, Location, OwnFile};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::sync::{Arc, Mutex, Weak};

type Found = Mutex<BTreeMap<u32, OwnFile>>;

/// What has been found of one job's files. It is kept for a new leader. Hashing stops when it is dropped.
#[derive(Default)]
pub(crate) struct Originals(Arc<Found>);

impl Originals {
    /// Says how far these files are, and begins on the new ones. It never waits for the disk.
    pub fn answer(&self, asked: &[(u32, DataFile)]) -> Vec<(u32, OwnFile)> {
        let mut found = self.0.lock().unwrap();
        if !found.values().any(|it| *it == OwnFile::BeingHashed) {
            let new = Vec::from_iter(asked.iter().filter(|it| !found.contains_key(&it.0)).cloned());
            let (numbers, all) =
                (Vec::from_iter(new.iter().map(|it| it.0)), Arc::downgrade(&self.0));
            let work = move || {
                for (number, listed) in new {
                    let own = hash(&listed, &all).unwrap_or(OwnFile::Lacking);
                    let Some(all) = all.upgrade() else { return };
                    all.lock().unwrap().insert(number, own);
                }
            };
            if !numbers.is_empty() && std::thread::Builder::new().spawn(work).is_ok() {
                found.extend(numbers.into_iter().map(|it| (it, OwnFile::BeingHashed)));
            }
        }
        asked.iter().filter_map(|(number, _)| Some((*number, *found.get(number)?))).collect()
    }
}

/// Hashes the file that was listed, unless this machine has another at its path.
fn hash(listed: &DataFile, wanted_by: &Weak<Found>) -> Option<OwnFile> {
    let Location::Shared(plain) = &listed.location else { return None };
    let own = LocalFile::list(&[&plain.path]).ok()?.pop()?;
    // A `chmod` does not make it another file, and nor does a new mount.
    let identity = |file: &DataFile| match (&file.location, file.ids.get(FileId::CLIENT)) {
        (Location::Shared(it), Some(id)) => {
            Some((file.bytes, it.modified_ns, id.inode, id.born_ns))
        }
        _ => None,
    };
    if identity(&own.shared().ok()?)? != identity(listed)? {
        return None;
    }
    let (mut file, mut hasher) = (File::open(&own.path).ok()?, ContentHasher::default());
    let mut buffer = vec![0; HASH_CHUNK_BYTES];
    while wanted_by.strong_count() > 0 {
        match file.read(&mut buffer).ok()? {
            0 if own.is_untouched(&file.metadata().ok()?) => {
                return Some(OwnFile::Hashed(hasher.finish().id()));
            }
            0 => break,
            bytes => hasher.update(&buffer[..bytes]),
        }
    }
    None
}
