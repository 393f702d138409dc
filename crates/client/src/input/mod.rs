//! The files that a user names, checked before anything is asked of the cluster.

pub(crate) mod attachments;
pub(crate) mod originals;
pub(crate) mod s3;

use crate::error::{Error, Result, at};
use sluice_mapreduce::hidden_content;
use sluice_protocol::{
    DataFile, FileId, FileKind, FileStamp, Input, Location, PlainFile, Subfolders,
};
use std::collections::{HashMap, HashSet};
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
    modified_ns: i64,
    changed_ns: i64,
    inode: (u64, u64),
}

impl LocalFile {
    /// Lists files. Refuses one that is missing, is not an ordinary file, or is given twice under
    /// any name.
    pub fn list(paths: &[impl AsRef<Path>]) -> Result<Vec<LocalFile>> {
        let mut seen = HashMap::new();
        let list = paths.iter().map(AsRef::as_ref).map(|given| {
            let refuse = |why: String| Error::Local(format!("{}: {why}", given.display()));
            let metadata =
                fs::metadata(given).map_err(|error| refuse(format!("{error}; check the path")))?;
            if !metadata.is_file() {
                return Err(refuse(
                    "this is not an ordinary file; name the files themselves".into(),
                ));
            }
            if let Some(why) = File::open(given).ok().as_ref().and_then(hidden_content) {
                return Err(refuse(format!("{why}; copy it, and give the copy")));
            }
            let file = LocalFile::new(std::path::absolute(given).map_err(at(given))?, &metadata);
            match seen.insert(file.inode, given) {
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

    pub(crate) fn new(path: PathBuf, metadata: &Metadata) -> LocalFile {
        let ns = |seconds: i64, ns| seconds.saturating_mul(1_000_000_000).saturating_add(ns);
        LocalFile {
            path,
            bytes: metadata.len(),
            modified_ns: ns(metadata.mtime(), metadata.mtime_nsec()),
            changed_ns: ns(metadata.ctime(), metadata.ctime_nsec()),
            inode: (metadata.dev(), metadata.ino()),
        }
    }

    /// What tells later that an upload was read from this file, which is found to be `now`.
    pub(crate) fn as_source(&self, now: &Metadata) -> FileId {
        FileId::of_upload(now, self.modified_ns)
    }

    pub(crate) fn stamp(&self) -> Option<FileStamp> {
        let LocalFile { bytes, modified_ns, changed_ns, .. } = *self;
        let name = self.path.file_name()?.to_str()?.into();
        Some(FileStamp { name, bytes, modified_ns, changed_ns })
    }

    /// Whether `now` shows that nothing at all has been done to the file since it was listed.
    pub(crate) fn is_untouched(&self, now: &Metadata) -> bool {
        *self == LocalFile::new(self.path.clone(), now)
    }

    /// Whether `now` shows no sign of a write. This allows for a `chmod` or a new hard link, but
    /// also for a writer that sets the time back, so the content needs a check of its own.
    pub(crate) fn is_unchanged(&self, now: &Metadata) -> bool {
        *self == LocalFile { changed_ns: self.changed_ns, ..LocalFile::new(self.path.clone(), now) }
    }

    pub(crate) fn shared(&self) -> Result<DataFile> {
        let name = text(&self.path)?.to_owned();
        let location = Location::Shared(PlainFile {
            path: name.clone(),
            modified_ns: self.modified_ns,
            changed_ns: self.changed_ns,
        });
        // By this the leader can tell that a data set has the same file under another name.
        let real = fs::canonicalize(&self.path).map_err(at(&self.path))?;
        let real_path = real.to_str().filter(|real| *real != name).map(String::from);
        let id = FileId { real_path, ..FileId::of(0, &real.metadata().map_err(at(&real))?) };
        let ids = [(FileId::CLIENT.into(), id)].into();
        Ok(DataFile { ids, ..DataFile::new(name, self.bytes, None, location) })
    }
}

/// Turns a job's arguments into its input. Each is `data:NAME`, an `s3://` URL, or a file that
/// every worker can read.
pub fn inputs(arguments: &[PathBuf]) -> Result<Vec<Input>> {
    inputs_of_kind(arguments, &FileKind::Any, Subfolders::Read)
}

/// As [`inputs`], but a prefix on S3 stands only for these of its objects.
pub fn inputs_of_kind(
    arguments: &[PathBuf],
    kind: &FileKind,
    subfolders: Subfolders,
) -> Result<Vec<Input>> {
    let mut datasets = Vec::new();
    let (mut paths, mut urls) = (Vec::new(), Vec::new());
    let mut seen = HashSet::new();
    for argument in arguments {
        match text(argument)?.strip_prefix("data:") {
            Some(name) if seen.insert(name) => datasets.push(Input::Dataset(name.into())),
            Some(name) => {
                return Err(Error::Local(format!("data:{name} is given twice; give it once")));
            }
            None if crate::is_s3(argument) => urls.push(argument.as_path()),
            None => paths.push(argument),
        }
    }
    let files = LocalFile::list(&paths)?;
    files
        .iter()
        .map(|file| file.shared().map(Input::File))
        .chain(s3::input_files(&urls, kind, subfolders)?.into_iter().map(Input::File).map(Ok))
        .chain(datasets.into_iter().map(Ok))
        .collect()
}

/// Fails if a file among these [`inputs`] has been replaced or written since it was listed. Like
/// `chmod`, a writer that sets the time back passes, so a reader still needs a check of its own.
/// It also fails unless each one's inode `is_read`.
pub fn check_as_listed(inputs: &[Input], is_read: impl Fn(u64) -> bool) -> Result<()> {
    for input in inputs {
        let Input::File(file @ DataFile { location: Location::Shared(listed), .. }) = input else {
            continue;
        };
        // An object on S3 has none.
        let Some(id) = file.ids.get(FileId::CLIENT) else { continue };
        let path = Path::new(&listed.path);
        let now = LocalFile::new(path.into(), &path.metadata().map_err(at(path))?);
        if (now.inode.1, now.bytes, now.modified_ns) != (id.inode, file.bytes, listed.modified_ns)
            || !is_read(id.inode)
        {
            return Err(Error::Local(format!(
                "{} changed after the job had listed it; run again once it is complete",
                listed.path
            )));
        }
    }
    Ok(())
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
