//! How much memory a sandbox holds: what its processes have touched and no file backs, their page
//! tables, and the files in memory that they have made. What they have only reserved does not count.

use super::watch::Count;
use rustc_hash::FxHashMap;
use std::fs::{self, File};
use std::io::{Read, Seek};
use std::os::unix::fs::MetadataExt;

/// Going through all open files takes longer, so it is done at one look in so many.
const LOOKS_PER_SEARCH: u32 = 4;

pub struct Scale {
    /// The sandbox's own list of System V segments, which belong to no process.
    segments: Option<File>,
    looks: u32,
    /// What segments and memfds held at the last search. Whatever of that is mapped, is also among
    /// the processes' shared memory.
    unmapped_bytes: u64,
}

impl Scale {
    pub fn new(segments: Option<File>) -> Scale {
        Scale { segments, looks: 0, unmapped_bytes: 0 }
    }

    /// An upper bound, in which a page counts once for each process that has it.
    pub fn quickly(&mut self, count: &Count) -> u64 {
        self.looks = (self.looks + 1) % LOOKS_PER_SEARCH;
        if self.looks == 0 {
            self.search(count);
        }
        let held = count.processes.iter().map(|(thread, _)| {
            bytes(&read(*thread, "status"), &["RssAnon:", "RssShmem:", "VmSwap:", "VmPTE:"])
        });
        held.sum::<u64>() + self.unmapped_bytes
    }

    /// Each page counts once. The kernel goes through all of them for this.
    pub fn exactly(&mut self, count: &Count) -> u64 {
        self.search(count);
        let (mut private, mut shared) = (0, 0);
        for (thread, _) in count.processes.iter().filter(|(it, parent)| !share_all(*it, *parent)) {
            let (pages, status) = (read(*thread, "smaps_rollup"), read(*thread, "status"));
            // Linux has told the kinds of pages apart since 5.3.
            if pages.contains("Pss_Anon:") {
                private += bytes(&pages, &["Pss_Anon:", "SwapPss:"]);
                shared += bytes(&pages, &["Pss_Shmem:"]);
            } else {
                private += bytes(&status, &["RssAnon:", "RssShmem:", "VmSwap:"]);
            }
            private += bytes(&status, &["VmPTE:"]);
        }
        private + self.unmapped_bytes.max(shared)
    }

    fn search(&mut self, count: &Count) {
        let open = |(thread, _): &(i32, i32)| fs::read_dir(format!("/proc/{thread}/fd")).ok();
        let files = count.processes.iter().filter_map(open).flatten().flatten().map(|it| it.path());
        let memfds = files
            .filter(|it| it.read_link().is_ok_and(|to| to.to_string_lossy().starts_with("/memfd:")))
            .filter_map(|it| it.metadata().ok());
        let memfds = FxHashMap::from_iter(memfds.map(|it| (it.ino(), it.blocks() * 512)));
        let mut list = String::new();
        if let Some(segments) = &mut self.segments {
            let _ = segments.rewind().and_then(|()| segments.read_to_string(&mut list));
        }
        // The last two columns have the bytes in memory and in swap.
        let segments = list.lines().flat_map(|line| line.split_whitespace().rev().take(2));
        self.unmapped_bytes =
            segments.filter_map(|it| it.parse::<u64>().ok()).chain(memfds.into_values()).sum();
    }
}

/// Whether so little is left on this machine that the kernel may soon kill something.
pub fn is_short() -> bool {
    let machine = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    bytes(&machine, &["MemAvailable:"]) < (bytes(&machine, &["MemTotal:"]) / 32).min(4 << 30)
}

pub fn of_machine() -> u64 {
    bytes(&fs::read_to_string("/proc/meminfo").unwrap_or_default(), &["MemTotal:"])
}

/// Whether two threads have one address space, as after `vfork`.
fn share_all(one: i32, other: i32) -> bool {
    const ADDRESS_SPACE: usize = 1;
    // SAFETY: this comparison takes no pointers.
    unsafe { libc::syscall(libc::SYS_kcmp, one, other, ADDRESS_SPACE, 0usize, 0usize) == 0 }
}

/// Empty if the thread has ended. A thread's name, which is in its status, need not be UTF-8.
pub fn read(thread: i32, file: &str) -> String {
    String::from_utf8_lossy(&fs::read(format!("/proc/{thread}/{file}")).unwrap_or_default()).into()
}

/// The sum of some lines, which give kilobytes.
fn bytes(text: &str, names: &[&str]) -> u64 {
    let wanted = text.lines().filter(|line| names.iter().any(|name| line.starts_with(name)));
    wanted.filter_map(|line| line.split_whitespace().nth(1)?.parse::<u64>().ok()).sum::<u64>() << 10
}
