//! Whether the machine may have refused a command a process, or has killed one of its processes.
//!
//! The kernel tells that only to the command, which may ignore it. So a command's answer is in doubt
//! whenever something of the kind has happened near it.

use super::memory;
use super::watch::Verdict;
use rustix::process::{Resource, getrlimit, getuid};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Follows the machine for as long as one command runs.
pub struct Machine {
    /// The counters of the cgroups are exact, and need no delegation to be read.
    refusals: Vec<Counter>,
    kills: Option<Counter>,
    /// The limits of the kernel and of the user have no counter. They cannot have been met while the
    /// machine has started fewer processes than there was room for.
    limit_of_kernel: u64,
    limit_of_user: u64,
    /// How many processes the machine had ever started before the last count, and the room that it found.
    forks: u64,
    room: u64,
    looked: Instant,
    was_full: bool,
}

impl Machine {
    pub fn new() -> Machine {
        // Since Linux 6.10, `pids.events` also counts for limits further down, which are others'.
        let refusals = cgroups("pids").into_iter().filter_map(|group| {
            let mut files = ["pids.events.local", "pids.events"].into_iter();
            files.find_map(|file| Counter::open(group.join(file), "max "))
        });
        let kills = (cgroups("memory").into_iter())
            .flat_map(|group| ["memory.events", "memory.oom_control"].map(|it| group.join(it)))
            .chain(["/proc/vmstat".into()])
            .find_map(|file| Counter::open(file, "oom_kill "));
        let limit_of_user = getrlimit(Resource::Nproc).current.filter(|_| !is_root());
        let mut machine = Machine {
            refusals: refusals.collect(),
            kills,
            limit_of_kernel: limit_of_kernel(),
            limit_of_user: limit_of_user.unwrap_or(u64::MAX),
            forks: forks(),
            room: 0,
            looked: Instant::now(),
            was_full: false,
        };
        machine.room = machine.count_room();
        machine
    }

    /// The less room there is, the sooner a busy machine could use it up.
    pub fn look_every(&self) -> Duration {
        Duration::from_micros(self.room.saturating_mul(2).clamp(2_000, 1_000_000))
    }

    pub fn look_if_due(&mut self) {
        if self.was_full || self.looked.elapsed() < self.look_every() {
            return;
        }
        self.looked = Instant::now();
        let before = forks();
        if before.saturating_sub(self.forks) > self.room / 8 {
            let room = self.count_room();
            self.was_full = self.may_have_been_full();
            (self.forks, self.room) = (before, room);
        }
    }

    fn may_have_been_full(&self) -> bool {
        self.was_full || forks().saturating_sub(self.forks) >= self.room
    }

    /// A little is left for the processes that are just being made.
    fn count_room(&self) -> u64 {
        let all = threads_of_machine();
        // It takes long to tell the user's own from the rest, and seldom matters.
        let own = if all > self.limit_of_user / 2 { threads_of_user() } else { all };
        let room = |limit: u64, used| (limit - limit / 32).saturating_sub(used);
        room(self.limit_of_kernel, all).min(room(self.limit_of_user, own))
    }

    /// Why the command's answer cannot be trusted.
    pub fn trouble(&self) -> Option<Verdict> {
        if self.may_have_been_full() || self.refusals.iter().any(Counter::has_risen) {
            return Some(Verdict::Doubt(
                "may have been refused a process, since its worker was close to its limit on them",
            ));
        }
        (self.kills.iter().any(Counter::has_risen)).then_some(Verdict::Trouble(
            "may have had a process killed, since its worker ran out of memory",
        ))
    }
}

/// A line of one of the kernel's files, and its number when the command began.
struct Counter {
    file: PathBuf,
    name: &'static str,
    at_start: u64,
}

impl Counter {
    fn open(file: PathBuf, name: &'static str) -> Option<Counter> {
        number(&file, name).map(|at_start| Counter { file, name, at_start })
    }

    fn has_risen(&self) -> bool {
        number(&self.file, self.name).is_some_and(|now| now > self.at_start)
    }
}

/// The least of the limits on processes of this user, of the cgroups and of the kernel.
pub fn workers_processes() -> u64 {
    let of_groups = cgroups("pids").into_iter().filter_map(|it| number(it.join("pids.max"), ""));
    of_groups.chain(getrlimit(Resource::Nproc).current).fold(limit_of_kernel(), u64::min)
}

/// The least of the machine's memory and of the cgroups' limits on it.
pub fn workers_memory() -> u64 {
    let files = (cgroups("memory").into_iter())
        .flat_map(|group| ["memory.max", "memory.limit_in_bytes"].map(|it| group.join(it)));
    files.filter_map(|file| number(file, "")).fold(memory::of_machine(), u64::min)
}

/// The kernel holds its own root to no limit of a user. That of a user namespace is another.
pub fn is_root() -> bool {
    let map = fs::read_to_string("/proc/self/uid_map").unwrap_or_default();
    getuid().is_root() && map.split_whitespace().eq(["0", "0", "4294967295"])
}

pub fn has_linux(major: u32, minor: u32) -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    let mut numbers = release.split(['.', '-']).map(|it| it.parse::<u32>().unwrap_or(0));
    (numbers.next(), numbers.next()) >= (Some(major), Some(minor))
}

fn limit_of_kernel() -> u64 {
    let limits = ["pid_max", "threads-max"].map(|it| number(format!("/proc/sys/kernel/{it}"), ""));
    limits.into_iter().flatten().min().unwrap_or(32_768)
}

/// The folders of this process's cgroup and of those above it, in either version of cgroups.
fn cgroups(controller: &str) -> Vec<PathBuf> {
    let own = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let of = |controller: &str| {
        let marker = format!(":{controller}:/");
        let (_, group) = own.lines().find_map(|line| line.split_once(&marker))?;
        let top = Path::new("/sys/fs/cgroup").join(controller);
        Some(Path::new(group).ancestors().map(|it| top.join(it)).collect())
    };
    of(controller).or_else(|| of("")).unwrap_or_default()
}

fn forks() -> u64 {
    number("/proc/stat", "processes ").unwrap_or(0)
}

fn threads_of_machine() -> u64 {
    let load = fs::read_to_string("/proc/loadavg").unwrap_or_default();
    load.split([' ', '/']).nth(4).and_then(|it| it.parse().ok()).unwrap_or(0)
}

/// The folder of a process's threads has two links, and one more for each of them.
fn threads_of_user() -> u64 {
    let (user, all) = (getuid().as_raw(), fs::read_dir("/proc").into_iter().flatten().flatten());
    let processes = all.filter(|it| it.file_name().as_encoded_bytes()[0].is_ascii_digit());
    let folders = processes.filter_map(|it| it.path().join("task").metadata().ok());
    folders.filter(|it| it.uid() == user).map(|it| it.nlink().saturating_sub(2)).sum()
}

/// What follows `name` on a line of the file.
fn number(file: impl AsRef<Path>, name: &str) -> Option<u64> {
    fs::read_to_string(file).ok()?.lines().find_map(|line| line.strip_prefix(name)?.parse().ok())
}
