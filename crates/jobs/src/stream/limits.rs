//! What a user's command may take of its machine. None of these limits needs root or a cgroup.

use super::machine;
use sluice_mapreduce::Host;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A shell and a short pipeline need so many processes.
const MIN_PROCESSES: u64 = 8;
/// An interpreter needs so much, however little its worker has.
const MIN_MEMORY_BYTES: u64 = 256 << 20;
/// A worker has so much unless it is told otherwise. One that was given less is meant to stay small.
const USUAL_BUDGET_BYTES: u64 = 1 << 30;
/// No disk is left with less room than this.
const MIN_RESERVE_BYTES: u64 = 1 << 20;

/// What one command may have.
#[derive(Clone, Copy)]
pub struct Shares {
    /// Processes and threads: so many that all commands together leave the worker half of its own.
    pub processes: u64,
    /// How many more it may start between two counts, and be sure that the kernel refuses none.
    pub spare_processes: u64,
    /// On her own machine, a user's commands may take all of it.
    pub memory: Option<MemoryShare>,
}

#[derive(Clone, Copy)]
pub struct MemoryShare {
    pub most: u64,
    /// If all commands took the most, that could be more than the machine has. Those that keep
    /// within this are not the cause.
    pub when_short: u64,
}

impl Shares {
    pub fn on(host: &Host) -> Shares {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let commands = host.budget.map_or(0, |it| it.tasks).max(cores + 2) as u64;
        let all = machine::workers_processes();
        let processes = (all / 2 / commands).max(MIN_PROCESSES);
        let memory = host.budget.map(|it| {
            let most = it.memory_bytes.max(match it.memory_bytes < USUAL_BUDGET_BYTES {
                true => MIN_MEMORY_BYTES,
                false => machine::workers_memory() / 2,
            });
            MemoryShare { most, when_short: (most / it.tasks as u64).max(MIN_MEMORY_BYTES) }
        });
        Shares { processes, spare_processes: (all / 8).max(32), memory }
    }

    /// In the sandbox. The process that does the counting comes on top of the share.
    pub fn max_threads(&self) -> u64 {
        self.processes + 1
    }

    /// The arguments of `init.bash` about processes: the most that it allows, the most that are sure
    /// to be granted, the kernel's limit, and the seconds between two looks.
    pub fn for_init(&self) -> [String; 4] {
        let sure = self.max_threads() + self.spare_processes;
        // A process counts against the limit before it has an id, and each thread may be starting one.
        let ceiling = sure + self.processes;
        // Before Linux 5.14, a limit in the sandbox would count the worker's processes too.
        let (sure, ceiling) = match machine::has_linux(5, 14) && !machine::is_root() {
            true => (sure, ceiling.to_string()),
            false => (u32::MAX.into(), String::new()),
        };
        let rest_s = (self.spare_processes as f64 * 5e-6).clamp(0.002, 0.02);
        [self.max_threads().to_string(), sure.to_string(), ceiling, format!("{rest_s:.3}")]
    }
}

/// The room on the disk of a command's folder, as it was when the command began.
#[derive(Clone)]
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

    /// With less than this left, the command must stop, for the sake of whatever shares the disk.
    pub fn reserve(&self) -> u64 {
        (self.at_start / 4).clamp(MIN_RESERVE_BYTES, 4 << 30)
    }

    pub fn free_bytes(&self) -> u64 {
        free_bytes(&self.folder)
    }

    pub fn holds(&self, file: &Metadata) -> bool {
        self.folder.metadata().is_ok_and(|it| it.dev() == file.dev())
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
pub fn filter() -> Vec<u8> {
    const LOAD: u16 = 0x20;
    const AND: u16 = 0x54;
    const IF_EQUAL: u16 = 0x15;
    const RETURN: u16 = 0x06;
    const ALLOW: u32 = 0x7fff_0000;
    const NO_SUCH_CALL: u32 = 0x0005_0000 | 38;
    const X32_BIT: u32 = 0x4000_0000;
    // For x86-64, i386, AArch64 and ARM: the number of `add_key`, which `request_key` and `keyctl`
    // follow.
    const ARCHITECTURES: [(u32, u32); 4] =
        [(0xc000_003e, 248), (0x4000_0003, 286), (0xc000_00b7, 217), (0x4000_0028, 309)];
    let mut program = vec![(LOAD, 0, 0, 4)];
    for (architecture, add_key) in ARCHITECTURES {
        let mut rules = vec![(LOAD, 0, 0, 0), (AND, 0, 0, !X32_BIT)];
        for call in add_key..add_key + 3 {
            rules.extend([(IF_EQUAL, 0, 1, call), (RETURN, 0, 0, NO_SUCH_CALL)]);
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
