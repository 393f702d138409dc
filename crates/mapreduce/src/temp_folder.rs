//! Temporary folders that can be removed whatever a job has left in them.
//!
//! [`std::fs::remove_dir_all`] is not enough for that. It recurses, so a deep enough tree overflows
//! the stack, and it gives up at a folder that its owner may not write.

use crate::{Result, disk};
use rustix::fs::{AtFlags, CWD, Dir, Mode, OFlags, chmod, openat, renameat, unlinkat};
use rustix::io::Errno;
use sluice_protocol::STAGING_PREFIX;
use std::ffi::CStr;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

/// A new folder with a random name, which is removed when this is dropped.
#[derive(Debug)]
pub struct TempFolder(PathBuf);

impl TempFolder {
    /// Creates it within `parent`, and `parent` too if need be.
    pub fn create(prefix: &str, parent: &Path) -> Result<TempFolder> {
        create_folders(parent).map_err(disk(parent))?;
        let folder = tempfile::TempDir::with_prefix_in(prefix, parent).map_err(disk(parent))?;
        Ok(TempFolder(folder.keep()))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for TempFolder {
    fn drop(&mut self) {
        // Whoever removes the parent tries again, and can report a failure.
        let _ = remove_tree(&self.0);
    }
}

/// As [`std::fs::create_dir_all`], but it never makes a command's hidden folder. Tasks go on for a
/// moment after Ctrl-C has removed that, and nobody would remove it again.
pub(crate) fn create_folders(path: &Path) -> io::Result<()> {
    let missing = Vec::from_iter(path.ancestors().take_while(|it| !it.is_dir()));
    // A relative path has the empty one as its last ancestor, which has no name.
    for (folder, name) in missing.into_iter().rev().filter_map(|it| Some((it, it.file_name()?))) {
        if name.as_encoded_bytes().starts_with(STAGING_PREFIX.as_bytes()) {
            return Err(Errno::NOENT.into());
        }
        std::fs::create_dir(folder).or_else(|error| folder.is_dir().then_some(()).ok_or(error))?;
    }
    Ok(())
}

/// Removes whatever is at `path`, however deep it is and whatever its modes. It follows no link.
///
/// The tree is flattened as it is removed: each folder's subfolders are moved up to the top before
/// it goes. So this needs only a few descriptors, and no stack.
pub fn remove_tree(path: &Path) -> io::Result<()> {
    let top = match open_as_owner(CWD, path) {
        Err(Errno::NOENT) => return Ok(()),
        Err(Errno::NOTDIR) => return std::fs::remove_file(path),
        top => top?,
    };
    let mut moved = 0u64;
    let mut move_up = |folder: &OwnedFd, name: &CStr| {
        // Moving a folder rewrites its `..`, which takes the right to write to it.
        open_as_owner(folder, name)?;
        loop {
            moved += 1;
            match renameat(folder, name, &top, moved.to_string()) {
                Err(Errno::EXIST | Errno::NOTEMPTY | Errno::NOTDIR) => {}
                renamed => return renamed,
            }
        }
    };
    let mut dissolve = |top: &OwnedFd, name: &CStr| {
        remove_files(&open_as_owner(top, name)?, &mut move_up)?;
        unlinkat(top, name, AtFlags::REMOVEDIR)
    };
    while remove_files(&top, &mut dissolve)? > 0 {}
    std::fs::remove_dir(path)
}

/// Removes the files in a folder, and hands over the folders in it. Returns how many entries it
/// met. Another thread may be flattening a part of the same tree, so an entry may have gone, or a
/// folder have filled again.
fn remove_files(
    folder: &OwnedFd,
    on_folder: &mut dyn FnMut(&OwnedFd, &CStr) -> rustix::io::Result<()>,
) -> rustix::io::Result<usize> {
    let mut entries = 0;
    for entry in Dir::new(openat(folder, c".", OFlags::CLOEXEC, Mode::empty())?)? {
        let entry = entry?;
        let name = entry.file_name();
        if name == c"." || name == c".." {
            continue;
        }
        entries += 1;
        let removed = match unlinkat(folder, name, AtFlags::empty()) {
            Err(Errno::ISDIR) => on_folder(folder, name),
            removed => removed,
        };
        if !matches!(removed, Err(Errno::NOENT | Errno::NOTEMPTY)) {
            removed?;
        }
    }
    Ok(entries)
}

/// Takes hold of a folder that is not a link, and gives its owner every right to it.
fn open_as_owner(parent: impl AsFd, name: impl rustix::path::Arg) -> rustix::io::Result<OwnedFd> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let folder = openat(parent, name, flags, Mode::empty())?;
    // By its descriptor, since a link may have taken its name by now. If this fails and matters,
    // the next step says so.
    let _ = chmod(format!("/proc/self/fd/{}", folder.as_raw_fd()), Mode::RWXU);
    Ok(folder)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn links_are_not_followed_and_names_that_are_taken_do_no_harm() {
        let outer = tempfile::tempdir().unwrap();
        let (kept, tree) = (outer.path().join("kept"), outer.path().join("tree"));
        for folder in [&kept, &tree.join("1/1/1"), &tree.join("3/2/1"), &tree.join("4")] {
            fs::create_dir_all(folder).unwrap();
            fs::write(folder.join("file"), "").unwrap();
            std::os::unix::fs::symlink(&kept, folder.join("link")).unwrap();
        }
        fs::write(tree.join("2"), "").unwrap();
        for path in [kept.join("link"), tree.clone(), tree.clone()] {
            remove_tree(&path).unwrap();
            assert!(path.symlink_metadata().is_err() && kept.join("file").exists());
        }
    }
}
