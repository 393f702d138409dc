//! What `/proc` tells of who may be writing a file, for when the kernel gives no lease that would tell:
//! on another user's file, and on a network file system.

use std::collections::HashSet;
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// The processes of this machine, at one moment.
#[derive(Default)]
pub(crate) struct OpenFiles {
    /// The last parts of the names of the files that are open or mapped for writing.
    written: HashSet<String>,
    /// The user and the groups of each process of another user that may not be looked into.
    strangers: Vec<(u32, Vec<u32>)>,
    /// Whether the processes of other users are not even listed.
    is_blind: bool,
}

impl OpenFiles {
    pub fn look() -> OpenFiles {
        let mut found =
            OpenFiles { is_blind: fs::read("/proc/1/status").is_err(), ..OpenFiles::default() };
        let own_user = credentials("/proc/self".as_ref()).map(|it| it.0);
        for process in fs::read_dir("/proc").into_iter().flatten().flatten().map(|it| it.path()) {
            if found.look_into(&process).is_err_and(|it| it.kind() == ErrorKind::PermissionDenied) {
                found.strangers.extend(credentials(&process).filter(|it| Some(it.0) != own_user));
            }
        }
        found
    }

    fn look_into(&mut self, process: &Path) -> io::Result<()> {
        let mut add = |path: &str| self.written.extend(path.rsplit('/').next().map(String::from));
        // Descriptors come first, since a program maps a file before it closes it.
        for link in fs::read_dir(process.join("fd"))?.flatten().map(|it| it.path()) {
            if link.symlink_metadata().is_ok_and(|it| it.mode() & 0o200 != 0) {
                match fs::read_link(link) {
                    Err(error) if error.kind() == ErrorKind::PermissionDenied => return Err(error),
                    path => add(&path.unwrap_or_default().to_string_lossy()),
                }
            }
        }
        let maps = fs::read(process.join("maps"))?;
        let maps = String::from_utf8_lossy(&maps);
        maps.lines().filter(|it| it.contains(" rw-s ") || it.contains(" -w-s ")).for_each(add);
        Ok(())
    }

    /// Whether a process is seen to write the file of this name, which no other file may have.
    pub fn is_written(&self, name: &str) -> bool {
        self.written.contains(name)
    }

    /// Whether a process that cannot be looked into has the right to write this file. Those of root
    /// are always there, and so count only for its own files.
    pub fn may_be_written_unseen(&self, file: &Metadata) -> bool {
        let may_write = |(user, groups): &(u32, Vec<u32>)| {
            let right = if groups.contains(&file.gid()) { 0o020 } else { 0o002 };
            *user == file.uid() || *user != 0 && file.mode() & right != 0
        };
        self.is_blind || self.strangers.iter().any(may_write)
    }
}

/// The user and the groups as which a process opens files. One that has ended has none.
fn credentials(process: &Path) -> Option<(u32, Vec<u32>)> {
    let status = String::from_utf8_lossy(&fs::read(process.join("status")).ok()?).into_owned();
    let numbers = |key: &str| -> Vec<u32> {
        let line = status.lines().find_map(|it| it.strip_prefix(key)).unwrap_or_default();
        line.split_whitespace().flat_map(str::parse).collect()
    };
    let has_ended = status.contains("State:\tZ") && numbers("Threads:") == [1];
    let groups = numbers("Groups:").into_iter().chain(numbers("Gid:").pop()).collect();
    Some((numbers("Uid:").pop().filter(|_| !has_ended)?, groups))
}
