//! A file on this machine that a user has named, and whether it has changed since.

use crate::error::{Error, Result, at};
use rayon::prelude::{IntoParallelRefMutIterator, ParallelIterator};
use sluice_mapreduce::{Registry, hidden_content};
use sluice_protocol::{
    DataFile, FileId, FileStamp, Inspection, Location, PlainFile, Stamp, refuse_truncated,
};
use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// An ordinary file, as it was when it was listed.
#[derive(Clone, Debug, PartialEq)]
pub struct LocalFile {
    /// Its absolute path. Links are not followed: a job may take a default from the name that the
    /// user chose.
    pub path: PathBuf,
    /// Its length.
    pub bytes: u64,
    stamp: Stamp,
    device: u64,
    pub(crate) inspection: Inspection,
}

impl LocalFile {
    /// Lists files. Refuses one that is missing, is not an ordinary file, or is given twice under
    /// any name.
    pub fn list(paths: &[impl AsRef<Path>]) -> Result<Vec<LocalFile>> {
        let (mut inodes, mut stamps) = (HashMap::new(), HashMap::new());
        let list = paths.iter().map(AsRef::as_ref).map(|given| {
            let refuse = |why: String| Error::Local(format!("{}: {why}", given.display()));
            let metadata =
                fs::metadata(given).map_err(|error| refuse(format!("{error}; check the path")))?;
            if !metadata.is_file() {
                let what = if metadata.is_dir() { "a folder" } else { "not an ordinary file" };
                return Err(refuse(format!("this is {what}; name the files themselves")));
            }
            if let Some(why) = File::open(given).ok().as_ref().and_then(hidden_content) {
                return Err(refuse(format!("{why}; copy it, and give the copy")));
            }
            let file = LocalFile::new(std::path::absolute(given).map_err(at(given))?, &metadata);
            // Through an overlay or a second mount, one file has another device but the same stamp.
            let by_stamp = (file.bytes > 0).then(|| stamps.insert((file.stamp, file.bytes), given));
            match inodes.insert((file.device, metadata.ino()), given).or(by_stamp.flatten()) {
                Some(first) if first == given => {
                    Err(refuse("this file is given twice; give it once".into()))
                }
                Some(first) => Err(refuse(format!(
                    "this file is given twice, also as {}; give it once",
                    first.display()
                ))),
                None => Ok(file),
            }
        });
        list.collect()
    }

    /// Lists files that are to be uploaded, with the labels that they declare. It also refuses those that are
    /// truncated, and names them all.
    pub fn list_inspected(
        paths: &[impl AsRef<Path>],
        registry: &Registry,
    ) -> Result<Vec<LocalFile>> {
        let mut files = LocalFile::list(paths)?;
        files.par_iter_mut().try_for_each(|file| {
            let opened = File::open(&file.path).map_err(at(&file.path))?;
            file.inspection = registry.inspect(&file.path.to_string_lossy(), &opened, file.bytes);
            Ok::<_, Error>(())
        })?;
        let truncated =
            paths.iter().zip(&files).filter(|(_, file)| file.inspection == Inspection::Truncated);
        let truncated =
            Vec::from_iter(truncated.map(|(given, _)| given.as_ref().display().to_string()));
        refuse_truncated(truncated.iter().map(String::as_str)).map_err(Error::Local)?;
        Ok(files)
    }

    pub(crate) fn new(path: PathBuf, metadata: &Metadata) -> LocalFile {
        LocalFile {
            path,
            bytes: metadata.len(),
            stamp: Stamp::of(metadata),
            device: metadata.dev(),
            inspection: Inspection::Unknown,
        }
    }

    pub(crate) fn stamp(&self) -> Option<FileStamp> {
        let (bytes, (modified_ns, changed_ns)) = (self.bytes, self.stamp.numbers());
        let name = self.path.file_name()?.to_str()?.into();
        Some(FileStamp { name, bytes, modified_ns, changed_ns })
    }

    /// Whether `now` shows that nothing at all has been done to the file since it was listed.
    pub(crate) fn is_untouched(&self, now: &Metadata) -> bool {
        (self.bytes, self.stamp, self.device) == (now.len(), Stamp::of(now), now.dev())
    }

    /// Whether `now` shows no sign of a write. This allows for a `chmod` or a new hard link, but
    /// also for a writer that sets the time back, so the content needs a check of its own.
    pub(crate) fn is_unchanged(&self, now: &Metadata) -> bool {
        self.device == now.dev() && seems_unwritten(self.stamp, self.bytes, now)
    }

    pub(crate) fn shared(&self) -> Result<DataFile> {
        let name = text(&self.path)?.to_owned();
        let location = Location::Shared(PlainFile { path: name.clone(), stamp: self.stamp });
        // By this the leader can tell that a data set has the same file under another name.
        let real = fs::canonicalize(&self.path).map_err(at(&self.path))?;
        let real_path = real.to_str().filter(|real| *real != name).map(String::from);
        let id = FileId { real_path, ..FileId::of(None, &real.metadata().map_err(at(&real))?) };
        let ids = [(FileId::CLIENT.into(), id)].into();
        Ok(DataFile { ids, ..DataFile::new(name, self.bytes, None, location) })
    }
}

pub(crate) fn seems_unwritten(listed: Stamp, bytes: u64, now: &Metadata) -> bool {
    let but_ctime = |stamp: Stamp| (stamp.inode(), stamp.modified_ns());
    (but_ctime(listed), bytes) == (but_ctime(Stamp::of(now)), now.len())
}

pub(crate) fn text(path: &Path) -> Result<&str> {
    path.to_str().ok_or_else(|| {
        Error::Local(format!("{}: the name is not UTF-8; rename it", path.display()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_refused_if_it_was_given_before_under_any_name() {
        let folder = tempfile::tempdir().unwrap();
        let [file, soft, hard] = ["file", "soft", "hard"].map(|name| folder.path().join(name));
        fs::write(&file, "reads").unwrap();
        std::os::unix::fs::symlink(&file, &soft).unwrap();
        fs::hard_link(&file, &hard).unwrap();
        for again in [&file, &soft, &hard] {
            let message = LocalFile::list(&[&file, again]).unwrap_err().to_string();
            assert!(
                message.contains("given twice") && message.contains(text(again).unwrap()),
                "{message}"
            );
        }
        assert_eq!(LocalFile::list(&[&soft]).unwrap()[0].path, soft, "a link keeps its own name");
    }
}
