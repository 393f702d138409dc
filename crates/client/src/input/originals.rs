//! Hashing a job's shared files, when no worker has the very ones that were submitted, or when they may
//! have been uploaded into one of its data sets.

use crate::error::{Error, Result};
use crate::{Client, LocalFile};
use sluice_protocol::{
    ContentHasher, DataFile, FileId, HASH_CHUNK_BYTES, Input, Location, OwnFile, RefusalCode,
};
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

impl Client {
    /// Refuses a shared file that was uploaded into one of these data sets, and only touched since. The
    /// leader cannot tell that from a file that was written again, since it has no hash of it.
    /// `hashes` has those of the files that an earlier call has read, by their names.
    pub(crate) async fn refuse_touched_sources<'a>(
        &mut self,
        inputs: &'a [Input],
        hashes: &mut BTreeMap<&'a String, Option<OwnFile>>,
    ) -> Result<()> {
        let (mut shared, mut names) = (BTreeMap::<u64, Vec<_>>::new(), Vec::new());
        for input in inputs {
            match input {
                Input::File(file) => {
                    let id = file.ids.get(FileId::CLIENT).filter(|_| file.bytes > 0);
                    shared.entry(file.bytes).or_default().extend(id.map(|id| (file, id)))
                }
                Input::Dataset(name) => names.push(name),
            }
        }
        shared.retain(|_, files| !files.is_empty());
        for name in names.into_iter().filter(|_| !shared.is_empty()) {
            let dataset = match self.dataset(name).await {
                // The submission will say so, unless it makes that data set.
                Err(Error::Refused(refusal))
                    if matches!(refusal.code, RefusalCode::NotFound | RefusalCode::Forbidden) =>
                {
                    continue;
                }
                // A job's output was uploaded from no file.
                Ok((_, Some(_))) => continue,
                answer => answer?.0,
            };
            let uploads =
                dataset.files.iter().filter(|it| matches!(it.location, Location::Blocks(_)));
            let pairs = uploads.flat_map(|upload| {
                shared
                    .get(&upload.bytes)
                    .into_iter()
                    .flatten()
                    .map(move |&(file, id)| (upload, file, id))
            });
            for (upload, file, id) in pairs {
                // An earlier release has not recorded the source, and some file systems give no time of birth.
                let source = upload.ids.get(FileId::CLIENT);
                let births = source.and_then(|it| it.born_ns).zip(id.born_ns);
                let as_of = source.map(FileId::uploaded_as_of);
                let is_untouched =
                    matches!(&file.location, Location::Shared(it) if Some(it.modified_ns) == as_of);
                // The leader knows a file that has not been touched.
                if source.is_some_and(|it| it.inode != id.inode)
                    || births.is_some_and(|(one, other)| one != other || is_untouched)
                {
                    continue;
                }
                if !hashes.contains_key(&file.name) {
                    let wanted = Arc::<Found>::default();
                    let (listed, wanted_by) = (file.clone(), Arc::downgrade(&wanted));
                    let own = tokio::task::spawn_blocking(move || hash(&listed, &wanted_by)).await;
                    hashes.insert(&file.name, own.ok().flatten());
                }
                let why = match hashes[&file.name] {
                    Some(OwnFile::Hashed(own)) if upload.hash.is_some_and(|it| it.id() != own) => {
                        continue;
                    }
                    Some(_) if births.is_some() => "is given twice",
                    Some(_) => {
                        "cannot be told from the source of an upload, and may be given twice"
                    }
                    None => "is changing or cannot be read, and may be given twice",
                };
                return Err(Error::Local(format!(
                    "{} {why}, also as {} of data:{name}; leave one of them out",
                    file.name, upload.name
                )));
            }
        }
        Ok(())
    }
}

/// Hashes the file that was listed, unless this machine has another at its path.
fn hash(listed: &DataFile, wanted_by: &Weak<Found>) -> Option<OwnFile> {
    let Location::Shared(plain) = &listed.location else { return None };
    let own = LocalFile::list(&[&plain.path]).ok()?.pop()?;
    let now = own.shared().ok()?;
    // A `chmod` does not make it another file, and nor does a new mount.
    let identity = |file: &DataFile| match (&file.location, file.ids.get(FileId::CLIENT)) {
        (Location::Shared(it), Some(id)) => Some((it.modified_ns, id.inode, id.born_ns)),
        _ => None,
    };
    // A client of version 4 has listed only the times.
    let is_same =
        identity(listed).map_or(now.location == listed.location, |it| Some(it) == identity(&now));
    if now.bytes != listed.bytes || !is_same {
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
