//! Whether a file's `ctime` can be trusted to show the next write.
//!
//! A write through a memory mapping moves the `ctime` only if it is the first to its page since that
//! page was written to the disk. So nothing that is made from a file may be cached while a writer may
//! hold such a page. That can be ruled out only on a disk of this machine. On a file system in memory
//! such a write need never move the `ctime`, and on a network file system the writer may be on another
//! machine, which no lease or sync of ours reaches. Nothing is cached from those, or from an unknown kind.

use sluice_protocol::ContentHash;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;

/// The `fcntl` command that chooses the signal by which a lease's holder hears of a writer.
const F_SETSIG: libc::c_int = 10;
/// The magic number of an overlay, which hides the file systems of its layers.
const OVERLAY: u32 = 0x794c_7630;
/// The magic numbers of ext4, XFS, Btrfs and ZFS.
const LOCAL_FILE_SYSTEMS: [u32; 4] = [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1];
/// Those of F2FS, bcachefs, SquashFS and EROFS, which are local too, and are synced without a lease.
const OTHER_LOCAL_FILE_SYSTEMS: [u32; 4] = [0xf2f5_2010, 0xca45_1a4e, 0x7371_7368, 0xe0f5_e1e2];
/// Those of tmpfs, ramfs and hugetlbfs.
const IN_MEMORY: [u32; 3] = [0x0102_1994, 0x8584_58f6, 0x9584_58f6];

/// Whether a file is on this machine's own disk or in its memory, and yet may be written without a trace.
/// An overlay counts as this machine's, since no other has the same one.
pub fn is_local_and_may_hide_writes(file: &File) -> bool {
    local_disk(file).is_some() && !shows_next_write(file)
}

/// A name for the file system of such a file, which no other machine has.
pub fn local_disk(file: &File) -> Option<u64> {
    static BOOT: LazyLock<String> = LazyLock::new(|| {
        std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
    });
    let kinds = [&[OVERLAY][..], &LOCAL_FILE_SYSTEMS, &OTHER_LOCAL_FILE_SYSTEMS, &IN_MEMORY];
    file_system(file).filter(|kind| kinds.iter().any(|some| some.contains(kind)))?;
    let name = format!("{} {}", *BOOT, file.metadata().ok()?.dev());
    Some(ContentHash::of(name.as_bytes()).id().0)
}

/// Makes sure that the next write to a file moves its `ctime`, or returns false. Call it before the
/// file, which must be open for reading only, is read.
pub fn shows_next_write(file: &File) -> bool {
    has_writer(file).map_or_else(|| shows_next_write_once_synced(file), |has_writer| !has_writer)
}

/// The same for a file that is so costly to read that it is better synced than not cached.
pub(crate) fn shows_next_write_once_synced(file: &File) -> bool {
    match file_system(file) {
        Some(OVERLAY) => sync_through_overlay(file),
        Some(it) if LOCAL_FILE_SYSTEMS.contains(&it) || OTHER_LOCAL_FILE_SYSTEMS.contains(&it) => {
            sync(file)
        }
        _ => false,
    }
}

/// A sync succeeds on a layer in memory, and a `volatile` overlay skips it. But a question about a file's
/// extents goes to its layer, which can answer only if it has a disk, and can be told to write to that first.
fn sync_through_overlay(file: &File) -> bool {
    const FS_IOC_FIEMAP: u32 = 0xc020_660b;
    const FIEMAP_FLAG_SYNC: u32 = 1;
    #[repr(C)]
    struct Fiemap {
        start_and_length: [u64; 2],
        flags: u32,
        counts: [u32; 3],
    }
    let mut question = Fiemap { start_and_length: [0, 1], flags: FIEMAP_FLAG_SYNC, counts: [0; 3] };
    // SAFETY: The descriptor is open, and this is a `struct fiemap` that asks for no extents to be stored.
    unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP as _, &raw mut question) == 0 }
}

/// A file system that is read-only has nothing to sync, and may refuse to.
fn sync(file: &File) -> bool {
    let is_read_only =
        |error: io::Error| matches!(error.raw_os_error(), Some(libc::EINVAL | libc::EROFS));
    file.sync_data().err().is_none_or(is_read_only)
}

fn file_system(file: &File) -> Option<u32> {
    rustix::fs::fstatfs(file).ok().map(|it| it.f_type as u32)
}

/// The kernel refuses a read lease on a file that is open or mapped for writing. It answers only the
/// file's owner.
fn has_writer(file: &File) -> Option<bool> {
    file_system(file).filter(|it| LOCAL_FILE_SYSTEMS.contains(it))?;
    let control = |command, argument: libc::c_int| {
        // SAFETY: The descriptor is open, and both commands take an integer and touch no memory.
        let status = unsafe { libc::fcntl(file.as_raw_fd(), command, argument) };
        if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    };
    // The default signal would end the process if a writer came just now. This one is ignored.
    control(F_SETSIG, libc::SIGURG).ok()?;
    match control(libc::F_SETLEASE, libc::F_RDLCK) {
        Ok(()) => control(libc::F_SETLEASE, libc::F_UNLCK).ok().map(|()| false),
        Err(error) => (error.kind() == io::ErrorKind::WouldBlock).then_some(true),
    }
}
