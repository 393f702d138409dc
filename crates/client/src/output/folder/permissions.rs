//! An output takes the place of the folder that `-o` names, and must be open to no more people than that.

use crate::output::destination::is_absent;
use rustix::fs::{XattrFlags, getxattr, removexattr, setxattr};
use rustix::io::Errno;
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};

const ACCESS_LISTS: [&str; 2] = ["system.posix_acl_access", "system.posix_acl_default"];
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;
/// What is made in a folder with this bit belongs to the folder's group.
const SET_GROUP: u32 = 0o2000;

/// Gives the folder `new`, with these `paths` in it, the group, the access lists and the mode of the
/// folder `old`, if there is one.
pub(crate) fn inherit(old: &Path, new: &Path, paths: &[PathBuf]) -> io::Result<()> {
    let before = match old.symlink_metadata() {
        Ok(found) if found.is_dir() => found,
        Err(error) if !is_absent(&error) => return Err(error),
        _ => return Ok(()),
    };
    let (made, mut mode) = (new.metadata()?, before.mode() & 0o7777 | 0o700);
    if before.uid() != made.uid() {
        // Nobody else can open her output further than her umask does.
        mode &= made.mode() | 0o7700;
    }
    let has_group = before.gid() == made.gid() || chown(new, None, Some(before.gid())).is_ok();
    if !has_group {
        // She is not in that group, so everyone else gets only what both it and the others had.
        let common = mode & (mode >> 3) & 0o7;
        mode = mode & 0o1700 | (common * 0o11);
    } else if mode & SET_GROUP != 0 && before.gid() != made.gid() {
        paths.iter().try_for_each(|path| chown(path, None, Some(before.gid())))?;
    }
    for name in ACCESS_LISTS {
        match (attribute(old, name)?, attribute(new, name)?) {
            (list, inherited)
                if list == inherited && !list.as_deref().is_some_and(names_unmapped) => {}
            (Some(list), _) => {
                // It may name a user who does not exist in this container.
                if let Err(error) = setxattr(new, name, &list, XattrFlags::empty()) {
                    let old = old.display();
                    tracing::error!("{old} loses its access list ({error}), so it is made private");
                    mode &= 0o7700;
                }
            }
            (None, _) => removexattr(new, name)?,
        }
    }
    // A file system without permissions gives both the same mode, and may refuse to set any.
    if new.metadata()?.mode() & 0o7777 != mode {
        fs::set_permissions(new, Permissions::from_mode(mode))?;
    }
    Ok(())
}

/// Whether an access list names a user or a group that does not exist in this container. All of those
/// are shown with one number, so two such lists may differ although they look alike.
fn names_unmapped(list: &[u8]) -> bool {
    const NAMED_USER: u8 = 2;
    const NAMED_GROUP: u8 = 8;
    // After a version of four bytes, each entry has two for its kind, two for rights and four for an id.
    let mut entries = list.get(4..).unwrap_or_default().chunks_exact(8);
    entries.any(|entry| matches!(entry[0], NAMED_USER | NAMED_GROUP) && entry[4..] == [0xff; 4])
}

fn attribute(path: &Path, name: &str) -> io::Result<Option<Vec<u8>>> {
    let mut value = vec![0; MAX_ATTRIBUTE_BYTES];
    match getxattr(path, name, &mut value[..]) {
        // File systems have many ways to say that they have no such list, but these are not among them.
        Err(fault @ (Errno::IO | Errno::STALE | Errno::TIMEDOUT)) => Err(fault.into()),
        found => Ok(found.ok().map(|bytes| value[..bytes].into())),
    }
}
