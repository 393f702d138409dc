//! What a user's command may take of its machine. None of these limits needs root or a cgroup.

use super::calls::{CALLS, When, X32_BIT};
use rustix::process::{Resource, getrlimit};
use sluice_mapreduce::Host;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A shell and a short pipeline need so many processes.
const MIN_PROCESSES: u64 = 8;
/// An interpreter needs so much, however little its worker has.
const MIN_MEMORY_BYTES: u64 = 256 << 20;

/// What one command may have.
#[derive(Clone, Copy)]
pub struct Shares {
    /// Processes and threads: so many that all commands together leave the worker half of its own.
    pub processes: u64,
    /// Where the kernel refuses more. Only a command that is not traced can get there.
    pub process_ceiling: u64,
    /// On her own machine, a user's commands may take all of it.
    pub memory: Option<MemoryShare>,
}

#[derive(Clone, Copy)]
pub struct MemoryShare {
    pub most: u64,
    /// If all commands took the most, that could be more than the machine has.
    pub when_short: u64,
}

impl Shares {
    pub fn on(host: &Host) -> Shares {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let commands = host.budget.map_or(0, |it| it.tasks).max(cores + 2) as u64;
        let all = workers_processes();
        let processes = (all / 2 / commands).max(MIN_PROCESSES);
        let memory = host.budget.map(|it| MemoryShare {
            most: it.memory_bytes.max(MIN_MEMORY_BYTES),
            when_short: (it.memory_bytes / it.tasks as u64).max(MIN_MEMORY_BYTES),
        });
        Shares { processes, process_ceiling: processes + all / 8, memory }
    }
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
/// user and not to a namespace, so nothing else keeps a command from the worker's. If the
/// command `is_traced`, the [`CALLS`] stop for the tracer.
pub fn filter(is_traced: bool) -> Vec<u8> {
    const LOAD: u16 = 0x20;
    const AND: u16 = 0x54;
    const IF_EQUAL: u16 = 0x15;
    const IF_ABOVE: u16 = 0x25;
    const IF_ANY_BIT: u16 = 0x45;
    const RETURN: u16 = 0x06;
    const ALLOW: u32 = 0x7fff_0000;
    const NO_SUCH_CALL: u32 = 0x0005_0000 | 38;
    const TRACE: u32 = 0x7ff0_0000;
    // For x86-64, i386, AArch64 and ARM: the number of `add_key`, which `request_key` and `keyctl`
    // follow, and which of the numbers in `CALLS` apply.
    const ARCHITECTURES: [(u32, u32, Option<usize>); 4] = [
        (0xc000_003e, 248, Some(0)),
        (0x4000_0003, 286, Some(1)),
        (0xc000_00b7, 217, None),
        (0x4000_0028, 309, None),
    ];
    let trace_if = |argument: u32, test, value| {
        let load = (LOAD, 0, 0, 16 + 8 * argument);
        vec![load, (test, 0, 1, value), (RETURN, 0, 0, TRACE), (RETURN, 0, 0, ALLOW)]
    };
    let mut program = vec![(LOAD, 0, 0, 4)];
    for (architecture, add_key, column) in ARCHITECTURES {
        let keys = (add_key..add_key + 3).map(|call| (call, vec![(RETURN, 0, 0, NO_SUCH_CALL)]));
        let traced = CALLS.iter().filter(|_| is_traced).filter_map(|(numbers, when, _)| {
            let action = match *when {
                When::Always => vec![(RETURN, 0, 0, TRACE)],
                When::Above(argument, value) => trace_if(argument, IF_ABOVE, value),
                When::HasBit(argument, bit) => trace_if(argument, IF_ANY_BIT, bit),
            };
            Some((numbers[column?]?, action))
        });
        let mut rules = vec![(LOAD, 0, 0, 0), (AND, 0, 0, !X32_BIT)];
        for (call, action) in keys.chain(traced) {
            rules.push((IF_EQUAL, 0, action.len() as u8, call));
            rules.extend(action);
        }
        rules.push((RETURN, 0, 0, ALLOW));
        program.push((IF_EQUAL, 0, rules.len() as u8, architecture));
        program.extend(rules);
    }
    program.push((RETURN, 0, 0, ALLOW));
    let bytes = |(code, if_so, if_not, value): (u16, u8, u8, u32)| {
        [&code.to_ne_bytes()[..], &[if_so, if_not], &value.to_ne_bytes()].concat()
    };
    program.into_iter().flat_map(bytes).collect()
}
