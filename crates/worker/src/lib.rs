//! The worker: it holds data, runs tasks and moves bytes, and decides nothing.
//!
//! ```text
//!          orders                     effects            products
//! leader ─────────► serve ► state ─────────► pool ► tasks ─────────► state
//!        ◄───────── reports ◄─┘ ▲
//!                               └─ item_store ◄─► exchange ◄─► other workers
//! ```
//!
//! All bookkeeping is in [`state`], which has no I/O, and which the simulator runs too. The rest of
//! the crate carries out its effects. One thread serves every socket, and never touches the disk.
//! The tasks' share of a job's code runs in child processes, called executors. What a worker holds
//! for jobs outlives a session but not its process. Only blobs are durable.
//!
//! The modules are layers, and each uses only those below it.
//!
//! | module | holds |
//! |---|---|
//! | `session` | the process, and its session with the leader |
//! | `upkeep` | the scrub, and the room of kept runs |
//! | `tasks`, `item_store`, `export` | maps and reduces, what transfers send and store, and deliveries |
//! | `input` | a job's input, and the leader's questions about files |
//! | `worker` | the driver of the state, and all that tasks share |
//! | `pool`, `executor` | the threads and the processes that run tasks |
//! | `disk` | what lies in the worker's own folder |
//! | `files` | files that are not its own |
//! | [`state`], `budget`, `config` | its bookkeeping, its memory and its settings |

mod budget;
mod config;
mod disk;
mod executor;
mod export;
mod files;
mod input;
mod item_store;
mod pool;
mod session;
pub mod state;
mod tasks;
mod upkeep;
mod worker;

pub use budget::tune_allocator_for_look_ups;
pub use config::Config;
pub use disk::own_files::is_workers_path;
pub use executor::run_executor;
pub use session::serve::{serve, serve_until};

use std::sync::{Mutex, MutexGuard, PoisonError};

/// A job's code may panic, but never while what a lock guards is half changed.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
