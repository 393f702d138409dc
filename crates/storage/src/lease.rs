//! For how long an access to storage may go on.

use sluice_mapreduce::{Failure, Result};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::runtime::Builder;

/// A call to a file system cannot be cut off, so under a lease none moves more than this.
const PIECE_BYTES: usize = 256 << 10;

tokio::task_local! {
    /// Is set while a request is made under a lease.
    pub static UNDER_LEASE: ();
}

/// The time for which an access has its slot. By default it needs none.
#[derive(Clone, Default)]
pub struct Lease {
    left: Option<Arc<dyn Fn() -> Duration + Send + Sync>>,
    is_for_s3: Arc<AtomicBool>,
}

impl Lease {
    /// A lease that asks `left` how long it still lasts.
    pub fn new(left: impl Fn() -> Duration + Send + Sync + 'static) -> Lease {
        Lease { left: Some(Arc::new(left)), ..Lease::default() }
    }

    /// Whether it has run out.
    pub fn is_over(&self) -> bool {
        self.left().is_zero()
    }

    /// Whether its access is a request to S3, which times out by itself if it hangs.
    pub fn is_for_s3(&self) -> bool {
        self.is_for_s3.load(Relaxed)
    }

    /// The most that the next call to a file system may move. It fails if the lease has run out.
    pub fn next_piece_bytes(&self) -> Result<usize> {
        match self.left {
            None => Ok(usize::MAX),
            Some(_) if self.is_over() => Err(ran_out()),
            Some(_) => Ok(PIECE_BYTES),
        }
    }

    pub(crate) fn is_needed(&self) -> bool {
        self.left.is_some()
    }

    /// Runs a request until the lease ends. Its connection belongs to a runtime of its own on this
    /// thread, so after a pause it is closed before it can be read or written again.
    pub(crate) fn run<T>(&self, request: impl Future<Output = T>) -> Result<T> {
        self.is_for_s3.store(true, Relaxed);
        let runtime = Builder::new_current_thread().event_interval(1).enable_all().build();
        let runtime = runtime.map_err(|it| Failure::Retryable(format!("cannot use S3: {it}")))?;
        let run_out = async {
            while !self.is_over() {
                tokio::time::sleep(self.left()).await;
            }
        };
        let outcome = runtime.block_on(async {
            tokio::select! {
                biased;
                () = run_out => Err(ran_out()),
                answer = UNDER_LEASE.scope((), request) => Ok(answer),
            }
        });
        runtime.shutdown_background();
        outcome
    }

    fn left(&self) -> Duration {
        self.left.as_ref().map_or(Duration::MAX, |left| left())
    }
}

fn ran_out() -> Failure {
    Failure::Retryable("the slot for shared storage ran out".into())
}
