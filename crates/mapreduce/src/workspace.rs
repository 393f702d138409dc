//! The folder and the memory that a task may use.
//!
//! Memory is divided evenly among threads, so the more threads a machine has, the less each gets.
//! Whether an input can be read must not depend on that. A task that has to hold more than its
//! share at once therefore borrows the excess from a pool, and large records take turns.

use std::fmt::Debug;
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, PoisonError};

/// What a task may use.
#[derive(Clone, Debug)]
pub struct Workspace {
    /// A folder for temporary files, shared with other tasks.
    pub folder: PathBuf,
    /// The most memory that it may hold without a [`MemoryLoan`].
    pub memory_bytes: usize,
    /// What it shares with the other tasks of its worker.
    pub pool: Arc<dyn MemoryPool>,
}

impl Workspace {
    /// A workspace that shares its memory with no other.
    pub fn new(folder: PathBuf, memory_bytes: usize) -> Workspace {
        Workspace { folder, memory_bytes, pool: LocalPool::new(memory_bytes) }
    }

    /// Waits until the task may hold `bytes` in all. Loans together are at most half of the pool,
    /// but one of any size is given if it is the only one. A task must not ask while it has a loan.
    pub fn borrow(&self, bytes: usize) -> MemoryLoan {
        MemoryLoan::take(self.pool.clone(), bytes.saturating_sub(self.memory_bytes))
    }
}

/// The memory of all tasks, which may be kept by another process than theirs.
pub trait MemoryPool: Debug + Send + Sync {
    /// The sum of all tasks' shares.
    fn total_bytes(&self) -> usize;
    /// Waits until so much can be lent.
    fn lend(&self, bytes: usize);
    /// Ends a loan.
    fn take_back(&self, bytes: usize);
}

/// A pool that this process keeps.
#[derive(Debug)]
pub struct LocalPool {
    total_bytes: usize,
    lent_bytes: Mutex<usize>,
    returned: Condvar,
}

impl LocalPool {
    /// A pool of which nothing is lent.
    pub fn new(total_bytes: usize) -> Arc<LocalPool> {
        Arc::new(LocalPool { total_bytes, lent_bytes: Mutex::new(0), returned: Condvar::new() })
    }
}

impl MemoryPool for LocalPool {
    fn total_bytes(&self) -> usize {
        self.total_bytes
    }

    fn lend(&self, bytes: usize) {
        let must_wait =
            |lent: &mut usize| *lent > 0 && lent.saturating_add(bytes) > self.total_bytes / 2;
        let lent = self.lent_bytes.lock().unwrap_or_else(PoisonError::into_inner);
        *self.returned.wait_while(lent, must_wait).unwrap_or_else(PoisonError::into_inner) += bytes;
    }

    fn take_back(&self, bytes: usize) {
        *self.lent_bytes.lock().unwrap_or_else(PoisonError::into_inner) -= bytes;
        self.returned.notify_all();
    }
}

/// Memory beyond a task's share. Dropping this returns it.
pub struct MemoryLoan {
    pool: Arc<dyn MemoryPool>,
    bytes: usize,
}

impl MemoryLoan {
    /// Waits until the pool can lend so much.
    pub fn take(pool: Arc<dyn MemoryPool>, bytes: usize) -> MemoryLoan {
        if bytes > 0 {
            pool.lend(bytes);
        }
        MemoryLoan { pool, bytes }
    }
}

impl Drop for MemoryLoan {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.pool.take_back(self.bytes);
        }
    }
}

/// What the step of a look-up may use that this process is answering. An executor answers one at a time, on many threads.
/// Any other process has no bound.
pub struct LookUpMemory;

static OF_LOOK_UP: Mutex<Option<Workspace>> = Mutex::new(None);

impl LookUpMemory {
    /// Holds until the next call.
    pub fn set(workspace: Option<Workspace>) {
        *OF_LOOK_UP.lock().unwrap_or_else(PoisonError::into_inner) = workspace;
    }

    fn get() -> Option<Workspace> {
        OF_LOOK_UP.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// The most that it should [borrow](LookUpMemory::borrow), if it can do its work in pieces.
    pub fn most_bytes() -> usize {
        LookUpMemory::get().map_or(usize::MAX, |workspace| workspace.pool.total_bytes() / 2)
    }

    /// See [`Workspace::borrow`].
    pub fn borrow(bytes: usize) -> Option<MemoryLoan> {
        LookUpMemory::get().map(|workspace| workspace.borrow(bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    #[test]
    fn large_loans_take_turns_and_a_tasks_own_share_never_waits() {
        let workspace = &Workspace { memory_bytes: 10, ..Workspace::new(PathBuf::new(), 100) };
        for (bytes, at_once) in [(30, 2), (500, 1)] {
            let holders = AtomicUsize::new(0);
            let hold = || {
                let _loan = workspace.borrow(bytes);
                assert!(holders.fetch_add(1, SeqCst) < at_once);
                drop(workspace.borrow(10));
                std::thread::sleep(std::time::Duration::from_millis(2));
                holders.fetch_sub(1, SeqCst);
            };
            std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(hold))));
        }
    }
}
