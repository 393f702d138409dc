//! The files that a user names, checked before anything is asked of the cluster.

pub(crate) mod attachments;
mod hashes;
pub(crate) mod s3;

use crate::error::{Error, Result, at};
use crate::local_file::{LocalFile, seems_unwritten, text};
use sluice_protocol::{DataFile, FileKind, Input, Location, Subfolders};
use std::collections::HashSet;
use std::path::{Path, PathBuf};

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
        let Input::File(DataFile { location: Location::Shared(listed), bytes, .. }) = input else {
            continue;
        };
        // An object on S3 has none.
        let Some(inode) = listed.stamp.inode() else { continue };
        let path = Path::new(&listed.path);
        if !seems_unwritten(listed.stamp, *bytes, &path.metadata().map_err(at(path))?)
            || !is_read(inode)
        {
            return Err(Error::Local(format!(
                "{} changed after the job had listed it; run again once it is complete",
                listed.path
            )));
        }
    }
    Ok(())
}
