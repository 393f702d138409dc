//! Input files on this machine: each is there, is given once, and does not change while it is read.

use crate::{ContentHash, Failure, ReadAt, Result, shows_next_write};
use sluice_protocol::Stamp;
use std::collections::HashMap;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

pub struct InputFile {
    pub name: String,
    pub bytes: u64,
    path: PathBuf,
    stamp: Stamp,
    /// Its device and its inode.
    identity: (u64, u64),
    /// Present if a write might leave the stamp as it is.
    reads: Option<Reads>,
    arriving: Option<Arriving>,
}

/// Reads a file that has its length but is still being filled, and waits for what it lacks. It answers for all reads
/// being of one content.
pub type Arriving = Arc<dyn ReadAt + Send>;

/// The offset, the length and the hash of all that has been read of a file.
type Reads = Mutex<Vec<(u64, usize, ContentHash)>>;

/// The files of some names may still be `arriving`.
pub fn open_all(
    paths: &[(String, PathBuf)],
    arriving: &HashMap<&str, Arriving>,
) -> Result<Vec<InputFile>> {
    let mut seen = HashMap::new();
    let mut files = Vec::new();
    for (name, path) in paths.iter().cloned() {
        let metadata = path.metadata().map_err(|error| unreadable(&name, error))?;
        if !metadata.is_file() {
            return Err(Failure::Input(format!(
                "{name} is not a regular file; give files, not folders or pipes"
            )));
        }
        let (stamp, identity) = (Stamp::of(&metadata), (metadata.dev(), metadata.ino()));
        if let Some(earlier) = seen.insert(identity, name.clone()) {
            return Err(Failure::Fatal(format!(
                "{name} is given twice (also as {earlier}); give each file once"
            )));
        }
        let file = File::open(&path).map_err(|error| unreadable(&name, error))?;
        let arriving = arriving.get(&*name).cloned();
        let reads = (arriving.is_none() && !shows_next_write(&file)).then(Reads::default);
        files.push(InputFile {
            name,
            bytes: metadata.len(),
            path,
            stamp,
            identity,
            reads,
            arriving,
        });
    }
    Ok(files)
}

impl InputFile {
    pub fn inode(&self) -> u64 {
        self.identity.1
    }

    /// Each task opens the file for itself, so there may be more files than descriptors.
    pub fn open(&self) -> Result<OpenFile<'_>> {
        let file = File::open(&self.path).map_err(|error| unreadable(&self.name, error))?;
        // Its folder may have been replaced, and be put back before the last check.
        let now = file.metadata().map_err(|error| unreadable(&self.name, error))?;
        if Stamp::of(&now) != self.stamp && self.arriving.is_none() {
            return Err(self.changed());
        }
        Ok(OpenFile { input: self, file })
    }

    /// Whether each read would give the same bytes now. Then the job has seen one version of the file.
    fn reads_the_same(&self) -> bool {
        let Some(reads) = &self.reads else { return true };
        let (Ok(file), mut buffer) = (File::open(&self.path), Vec::new()) else { return false };
        let mut reads = std::mem::take(&mut *reads.lock().unwrap());
        reads.sort_by_key(|(offset, ..)| *offset);
        reads.into_iter().all(|(offset, bytes, hash)| {
            buffer.resize(bytes, 0);
            file.read_exact_at(&mut buffer, offset).is_ok() && ContentHash::of(&buffer) == hash
        })
    }

    pub fn check_unchanged(&self) -> Result<()> {
        let is_as_listed = |now: Metadata| (Stamp::of(&now), now.len()) == (self.stamp, self.bytes);
        if self.arriving.is_some()
            || self.path.metadata().is_ok_and(is_as_listed) && self.reads_the_same()
        {
            return Ok(());
        }
        Err(self.changed())
    }

    fn changed(&self) -> Failure {
        Failure::Fatal(format!(
            "{} changed while the job read it; run again once it is complete",
            self.name
        ))
    }
}

pub struct OpenFile<'a> {
    input: &'a InputFile,
    file: File,
}

impl ReadAt for OpenFile<'_> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let InputFile { name, reads, arriving, .. } = self.input;
        if let Some(reader) = arriving {
            return reader.read_at(offset, buffer);
        }
        let bytes = self.file.read_at(buffer, offset).map_err(|error| unreadable(name, error))?;
        if let Some(reads) = reads {
            let hash = ContentHash::of(&buffer[..bytes]);
            reads.lock().unwrap().push((offset, bytes, hash));
        }
        Ok(bytes)
    }

    fn identity(&self) -> Option<u128> {
        let (device, inode) = self.input.identity;
        Some(u128::from(device) << 64 | u128::from(inode))
    }

    fn stamp(&self) -> Option<(u64, i64)> {
        self.file.metadata().ok().as_ref().map(crate::inode_and_ctime)
    }
}

fn unreadable(name: &str, error: io::Error) -> Failure {
    Failure::Input(format!("cannot read {name}: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_replaced_is_not_read_even_if_it_is_put_back_in_time() {
        let top = tempfile::tempdir().unwrap();
        let [current, other] = ["current", "other"].map(|name| top.path().join(name));
        for folder in [&current, &other] {
            std::fs::create_dir(folder)
                .and_then(|()| std::fs::write(folder.join("a"), "word"))
                .unwrap();
        }
        let files = open_all(&[("a".into(), current.join("a"))], &HashMap::new()).unwrap();
        assert!(files[0].open().is_ok());
        std::fs::rename(&current, top.path().join("aside")).unwrap();
        std::fs::rename(&other, &current).unwrap();
        assert!(files[0].open().is_err());
    }

    #[test]
    fn a_write_that_keeps_the_length_and_the_time_is_a_change() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().write_all_at(b"old", 0).unwrap();
        let (listed, before) = (
            open_all(&[("reads".into(), file.path().into())], &HashMap::new()).unwrap(),
            file.path().metadata(),
        );
        std::thread::sleep(std::time::Duration::from_millis(30));
        file.as_file().write_all_at(b"new", 0).unwrap();
        file.as_file().set_modified(before.unwrap().modified().unwrap()).unwrap();
        assert!(listed[0].check_unchanged().is_err());
    }
}
