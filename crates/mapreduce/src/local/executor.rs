//! The threads that run one job, and what each may use.

use crate::temp_folder::create_folders;
use crate::{Failure, Job, Result, Workspace, disk};
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::sync::{Mutex, OnceLock};
use tempfile::TempDir;

/// Threads beyond those that can have this much are not started.
const MIN_TASK_BYTES: usize = 8 << 20;

pub struct Executor<'a> {
    pub job: &'a dyn Job,
    /// The bounds by which maps partition their runs, if those are known beforehand.
    pub bounds: Option<&'a crate::PartitionBounds>,
    pool: ThreadPool,
    /// One for each thread. A folder is locked while a file in it is made or deleted, so they do
    /// not share one.
    workspaces: Vec<(Workspace, TempDir)>,
}

impl<'a> Executor<'a> {
    /// Starts up to `threads`, and divides the workspace among them.
    pub fn new(job: &'a dyn Job, threads: usize, workspace: &Workspace) -> Result<Executor<'a>> {
        let threads = threads.min(workspace.memory_bytes / MIN_TASK_BYTES).max(1);
        let pool = ThreadPoolBuilder::new().num_threads(threads).build().map_err(|error| {
            Failure::Fatal(format!(
                "cannot start {threads} threads: {error}; ask for fewer with --threads"
            ))
        })?;
        let Workspace { folder, memory_bytes, pool: memory } = workspace;
        create_folders(folder).map_err(disk(folder))?;
        let share = |_| {
            let own = TempDir::new_in(folder).map_err(disk(folder))?;
            let (folder, memory_bytes) = (own.path().into(), memory_bytes / threads);
            Ok((Workspace { folder, memory_bytes, pool: memory.clone() }, own))
        };
        Ok(Executor {
            job,
            bounds: None,
            pool,
            workspaces: (0..threads).map(share).collect::<Result<_>>()?,
        })
    }

    /// Ends the threads, and keeps what they have written.
    pub fn into_folders(self) -> Vec<TempDir> {
        self.workspaces.into_iter().map(|(_, folder)| folder).collect()
    }

    pub fn threads(&self) -> usize {
        self.workspaces.len()
    }

    /// The workspace of the calling thread, which must be running a task of [`Executor::each`].
    pub fn workspace(&self) -> &Workspace {
        &self.workspaces
            [self.pool.current_thread_index().expect("tasks run on the executor's threads")]
        .0
    }

    /// Works through the items in order on all threads, and returns the results in order. Stops at
    /// the first failure.
    pub fn each<I: Send, O: Send>(
        &self,
        items: impl IntoIterator<Item = I, IntoIter: Send>,
        work: impl Fn(I) -> Result<O> + Sync,
    ) -> Result<Vec<O>> {
        let items = items.into_iter().enumerate();
        let is_one_at_most = matches!(items.size_hint(), (_, Some(0 | 1)));
        let queue = Mutex::new(items);
        let next = || queue.lock().expect("taking an item does not panic").next();
        let failure = OnceLock::new();
        let work_through = || {
            let mut results = Vec::new();
            while let (None, Some((place, item))) = (failure.get(), next()) {
                match work(item) {
                    Ok(result) => results.push((place, result)),
                    Err(error) => _ = failure.set(error),
                }
            }
            results
        };
        // Waking every thread costs more than a small job's task.
        let by_thread = match is_one_at_most {
            true => vec![self.pool.install(work_through)],
            false => self.pool.broadcast(|_| work_through()),
        };
        if let Some(failure) = failure.into_inner() {
            return Err(failure);
        }
        let mut results = Vec::from_iter(by_thread.into_iter().flatten());
        results.sort_unstable_by_key(|(place, _)| *place);
        Ok(results.into_iter().map(|(_, result)| result).collect())
    }
}
