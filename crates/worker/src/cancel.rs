//! How a running step of an export learns that it has been stopped.

use sluice_protocol::Failure;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Lets a stopped step end early. It only saves work, since nobody waits for the result.
#[derive(Clone, Default)]
pub struct CancelToken(Arc<AtomicBool>);

impl CancelToken {
    pub fn cancel(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Fails once the step is cancelled, which unwinds the job's code.
    pub fn check(&self) -> Result<(), Failure> {
        if self.0.load(Ordering::Relaxed) {
            return Err(Failure::Retryable("the task was stopped".into()));
        }
        Ok(())
    }
}
