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

mod attachments;
mod budget;
mod cancel;
mod chunk_hashes;
mod compressed_part;
mod config;
mod context;
mod disk;
mod executor;
mod export;
mod file_hashes;
mod inbox;
mod input;
mod item_store;
mod kept;
mod list;
mod look;
mod mounts;
mod own_files;
mod pieces;
mod plain;
mod pool;
mod progress;
mod remembered;
mod remote_ranges;
mod run_queues;
mod scrub;
mod serve;
mod shared_input;
mod sightings;
mod speed;
pub mod state;
mod storage_slots;
mod sync_timer;
mod tasks;
mod unproved;
mod witness;
mod worker;

pub use config::Config;
pub use executor::run_executor;
pub use own_files::is_workers_path;
pub use serve::{serve, serve_until};

use std::sync::{Mutex, MutexGuard, PoisonError};

/// A job's code may panic, but never while what a lock guards is half changed.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
