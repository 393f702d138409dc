//! Tells whether a program has a file open for writing, so that its later writes are not lost with it.
//!
//! The kernel grants a read lease only on a file that nobody has open or mapped for writing, in
//! whatever container. Where the file system has no such leases, `/proc` is searched. A writer on
//! another machine is not seen, but NFS fails its next write or sync.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;

/// The crate `libc` lacks it. It is the same on all of Linux's common architectures.
const F_SETSIG: libc::c_int = 10;
/// NFS, CIFS and SMB 2 refuse a lease as if there were a writer, unless their server has given them one.
const NETWORK_FILE_SYSTEMS: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];

/// The writers on this machine. `/proc` is searched once at most.
#[derive(Default)]
pub(crate) struct Writers(OnceLock<BTreeSet<u64>>);

impl Writers {
    /// Whether one of them has this file. The kernel tells only the file's owner, so it fails for others.
    pub fn have(&self, path: &Path) -> io::Result<bool> {
        let file = File::open(path)?;
        let is_remote = NETWORK_FILE_SYSTEMS.contains(&(rustix::fs::fstatfs(&file)?.f_type as u32));
        let Err(error) = take_lease(&file) else { return Ok(false) };
        match error.kind() {
            io::ErrorKind::PermissionDenied if !is_remote => Err(error),
            io::ErrorKind::WouldBlock if !is_remote => Ok(true),
            _ => Ok(self.0.get_or_init(written_inodes).contains(&file.metadata()?.ino())),
        }
    }
}

/// The lease ends when the file is closed. Whoever opens it for writing until then has a signal sent
/// to this process, so that is made one which is ignored.
fn take_lease(file: &File) -> io::Result<()> {
    for (command, argument) in [(F_SETSIG, libc::SIGURG), (libc::F_SETLEASE, libc::F_RDLCK)] {
        // SAFETY: The descriptor is open, and both commands take only an integer.
        if unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// The inodes that visible processes may write through a descriptor or a shared mapping. No file is
/// looked at, since its storage may hang. One on another device that has the same number only makes a
/// file stay.
fn written_inodes() -> BTreeSet<u64> {
    let inside = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    let of_descriptor = |info: String| {
        let field = |name| info.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
        let flags = i32::from_str_radix(field("flags:")?, 8).ok()?;
        field("ino:")?.parse::<u64>().ok().filter(|_| flags & (libc::O_WRONLY | libc::O_RDWR) != 0)
    };
    let of_mapping = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, "rw-s" | "-w-s" | "rwxs", _, _, inode, ..] => inode.parse::<u64>().ok(),
        _ => None,
    };
    let mut inodes = BTreeSet::new();
    for process in inside("/proc".as_ref()).map(|entry| entry.path()) {
        let infos =
            inside(&process.join("fdinfo")).flat_map(|info| fs::read_to_string(info.path()));
        inodes.extend(infos.filter_map(of_descriptor));
        let maps = fs::read(process.join("maps")).unwrap_or_default();
        inodes.extend(String::from_utf8_lossy(&maps).lines().filter_map(of_mapping));
    }
    inodes
}

#[test]
fn a_writer_is_found_with_a_lease_and_without() {
    let file = tempfile::NamedTempFile::new().unwrap();
    assert!(Writers::default().have(file.path()).unwrap());
    assert!(written_inodes().contains(&file.as_file().metadata().unwrap().ino()));
}

#[test]
fn a_mapping_whose_descriptor_is_closed_is_found_with_a_lease_and_without() {
    let (file, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
    file.set_len(1).unwrap();
    let (anywhere, access) = (std::ptr::null_mut(), libc::PROT_READ | libc::PROT_WRITE);
    // SAFETY: The kernel chooses the address, and the memory is never touched.
    let mapping = unsafe { libc::mmap(anywhere, 1, access, libc::MAP_SHARED, file.as_raw_fd(), 0) };
    assert_ne!(mapping, libc::MAP_FAILED);
    drop(file);
    assert!(Writers::default().have(&path).unwrap());
    assert!(written_inodes().contains(&path.metadata().unwrap().ino()));
    // SAFETY: It is the mapping from above, and nothing refers to it.
    unsafe { libc::munmap(mapping, 1) };
}
