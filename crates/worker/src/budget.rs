//! How `--memory` is shared out. Each thread gets a fixed share, so a task waits for memory only if
//! one record is larger than that.

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::HostBudget;

/// The threads that a worker has beyond `--threads`, for tasks that must not wait.
pub const SPARE_THREADS: usize = 2;

const MIB: u64 = 1 << 20;
const MIN_BYTES: u64 = 32 * MIB;
/// The program itself, its sockets, and the buffers of transfers.
const FIXED_BYTES: u64 = 16 * MIB;
/// With less than this a task mostly spills, and fewer threads do better.
const MIN_TASK_BYTES: u64 = 12 * MIB;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Budget {
    /// All of it.
    pub memory_bytes: u64,
    /// Splits that are mapped at once.
    pub threads: usize,
    /// What one task may hold.
    pub task_bytes: usize,
}

impl Budget {
    pub fn new(memory_bytes: u64, wanted_threads: usize) -> anyhow::Result<Budget> {
        ensure!(
            memory_bytes >= MIN_BYTES,
            "a worker cannot run in so little; give --memory 32MiB or more"
        );
        // A quarter is slack: the allocator's waste, the indexes, and what jobs share between their
        // tasks.
        let pool_bytes = (memory_bytes - FIXED_BYTES) / 4 * 3;
        let affordable = ((pool_bytes / MIN_TASK_BYTES) as usize).saturating_sub(SPARE_THREADS);
        let threads = wanted_threads.min(affordable).max(1);
        Ok(Budget {
            memory_bytes,
            threads,
            task_bytes: pool_bytes as usize / (threads + SPARE_THREADS),
        })
    }

    /// What all tasks may hold together.
    pub fn pool_bytes(&self) -> usize {
        self.task_bytes * (self.threads + SPARE_THREADS)
    }

    /// What a job is told of it.
    pub fn for_host(&self) -> HostBudget {
        HostBudget { memory_bytes: self.memory_bytes, tasks: self.threads + SPARE_THREADS }
    }

    /// Whether its executors can afford [`tune_allocator_for_look_ups`].
    pub fn is_ample(&self) -> bool {
        self.memory_bytes >= 128 * MIB * (self.threads as u64).max(8)
    }

    /// An executor that asks for more than this crashes. The limit is for a task that has run wild,
    /// so it leaves room for a few copies of the largest record, and for the job's options.
    pub fn executor_limit_bytes(&self) -> u64 {
        self.memory_bytes.saturating_mul(4).saturating_add(1024 * MIB)
    }
}

/// glibc keeps freed buffers for the thread that used them, and over time these add up. A large
/// budget has the slack for that, and saves page faults. With a small one, large buffers are
/// returned to the kernel.
pub fn tune_allocator(memory_bytes: u64) {
    #[cfg(target_env = "gnu")]
    if memory_bytes < 256 * MIB {
        // SAFETY: it takes no pointers, and is called before any other thread is started.
        unsafe { libc::mallopt(libc::M_MMAP_THRESHOLD, MIB as i32) };
    }
}

/// A look-up's threads each take a few megabytes for a few milliseconds. If they got those from the kernel page by page, and
/// gave them back each time, they would spend half of their time there. glibc by itself comes to keep more than this once it has
/// freed a large buffer. Call it before any other thread is started.
pub fn tune_allocator_for_look_ups() {
    // SAFETY: it takes no pointers.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_TOP_PAD, 2 * MIB as i32);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 8 * MIB as i32);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 16 * MIB as i32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn little_memory_means_fewer_threads() {
        let Budget { threads, task_bytes, .. } = Budget::new(64 * MIB, 32).unwrap();
        assert_eq!((threads, task_bytes), (1, 12 << 20));
        assert_eq!(Budget::new(1024 * MIB, 32).unwrap().threads, 32);
        assert!(Budget::new(31 * MIB, 1).is_err());
    }
}
