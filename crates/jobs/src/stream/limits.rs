//! What a user's command may take of its machine. None of these limits needs root or a cgroup.

use rustix::process::{Resource, getrlimit};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A shell and a short pipeline need so many processes.
const MIN_PROCESSES: u64 = 8;

/// The processes and threads that one command may have: so many that the commands of all threads
/// together leave the worker half of what it may have.
pub fn max_processes() -> u64 {
    let threads = std::thread::available_parallelism().map_or(1, usize::from) as u64;
    (workers_processes() / 2 / (threads + 2)).max(MIN_PROCESSES)
}

/// The least of the limits of this user, of the cgroups and of the kernel.
fn workers_processes() -> u64 {
    let read = |path: &Path| fs::read_to_string(path).ok()?.trim().parse::<u64>().ok();
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let of_groups = Path::new(group)
        .ancestors()
        .map(|it| Path::new("/sys/fs/cgroup").join(it).join("pids.max"));
    let of_kernel = ["pid_max", "threads-max"].map(|it| Path::new("/proc/sys/kernel").join(it));
    let limits = of_groups.chain(of_kernel).filter_map(|path| read(&path));
    limits.chain(getrlimit(Resource::Nproc).current).min().unwrap_or(32_768)
}

/// Where the kernel refuses a command more. A script that ignores that would give a short answer, so
/// it is counted and stopped long before it gets here.
pub fn process_ceiling() -> u64 {
    max_processes() + workers_processes() / 8
}

/// Whether the kernel counts the processes of a sandbox apart from the others of its user, as it has
/// since Linux 5.14. If not, a limit would count the worker's too.
pub fn counts_processes_apart() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    let mut numbers = release.split(['.', '-']).map(|it| it.parse::<u32>().unwrap_or(0));
    (numbers.next(), numbers.next()) >= (Some(5), Some(14))
}

/// The room on the disk of a command's folder, as it was when the command began.
pub struct Room {
    folder: PathBuf,
    at_start: u64,
}

impl Room {
    pub fn of(folder: &Path) -> Room {
        Room { folder: folder.into(), at_start: free_bytes(folder) }
    }

    /// How often to look, so that not even a fast disk is filled in between. A limit on the length of
    /// a file would be quicker, but a script that ignores the error would give a short answer.
    pub fn look_every(&self) -> Duration {
        const BYTES_PER_MS: u64 = 16 << 20;
        Duration::from_millis((self.reserve() / BYTES_PER_MS).clamp(2, 100))
    }

    /// Whether so little is left that the command must stop, for the sake of whatever shares the disk.
    pub fn is_short(&self) -> bool {
        self.free_bytes() < self.reserve()
    }

    pub fn reserve(&self) -> u64 {
        (self.at_start / 4).min(4 << 30)
    }

    pub fn free_bytes(&self) -> u64 {
        free_bytes(&self.folder)
    }
}

/// A disk that has run out of inodes has no room either.
fn free_bytes(folder: &Path) -> u64 {
    const BYTES_PER_INODE: u64 = 1 << 20;
    let Ok(disk) = rustix::fs::statvfs(folder) else { return u64::MAX };
    let inodes = if disk.f_files == 0 { u64::MAX } else { disk.f_favail };
    disk.f_bavail.saturating_mul(disk.f_frsize).min(inodes.saturating_mul(BYTES_PER_INODE))
}

/// A seccomp filter under which the calls of the kernel's keyrings do not exist. Keys belong to a
/// user and not to a namespace, so nothing else keeps a command from the worker's.
pub fn without_keyrings() -> Vec<u8> {
    const LOAD: u16 = 0x20;
    const AND: u16 = 0x54;
    const IF_EQUAL: u16 = 0x15;
    const RETURN: u16 = 0x06;
    const ALLOW: u32 = 0x7fff_0000;
    const NO_SUCH_CALL: u32 = 0x0005_0000 | 38;
    const X32_BIT: u32 = 0x4000_0000;
    // The number of `add_key` on x86-64, i386, AArch64 and ARM. `request_key` and `keyctl` follow it.
    const FIRST_CALLS: [(u32, u32); 4] =
        [(0xc000_003e, 248), (0x4000_0003, 286), (0xc000_00b7, 217), (0x4000_0028, 309)];
    let mut program = vec![(LOAD, 0, 0, 4)];
    for (architecture, first) in FIRST_CALLS {
        program.extend([(IF_EQUAL, 0, 7, architecture), (LOAD, 0, 0, 0), (AND, 0, 0, !X32_BIT)]);
        program.extend([0, 1, 2].map(|next| (IF_EQUAL, 3 - next, 0, first + u32::from(next))));
        program.extend([(RETURN, 0, 0, ALLOW), (RETURN, 0, 0, NO_SUCH_CALL)]);
    }
    program.push((RETURN, 0, 0, ALLOW));
    let bytes = |(code, if_so, if_not, value): (u16, u8, u8, u32)| {
        [&code.to_ne_bytes()[..], &[if_so, if_not], &value.to_ne_bytes()].concat()
    };
    program.into_iter().flat_map(bytes).collect()
}
