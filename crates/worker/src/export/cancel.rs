//! How a running step of an export is stopped.

use crate::executor::kill_tree;
use crate::lock;
use rustix::process::Pid;
use sluice_protocol::Failure;
use std::sync::{Arc, Mutex};
use tokio::sync::SetOnce;

/// Ends a step that nobody waits for any more.
#[derive(Clone, Default)]
pub struct CancelToken(Arc<Mutex<State>>, Arc<SetOnce<()>>);

#[derive(Default)]
struct State {
    is_cancelled: bool,
    executor: Option<Pid>,
}

impl CancelToken {
    pub fn cancel(&self) {
        let mut state = lock(&self.0);
        state.is_cancelled = true;
        state.executor.into_iter().for_each(kill_tree);
        _ = self.1.set(());
    }

    /// Returns once the step is cancelled.
    pub async fn cancelled(&self) {
        self.1.wait().await;
    }

    /// The executor in which the step's code is running now.
    pub fn executor(&self) -> Option<Pid> {
        lock(&self.0).executor
    }

    /// Fails once the step is cancelled.
    pub fn check(&self) -> Result<(), Failure> {
        if lock(&self.0).is_cancelled {
            return Err(Failure::Retryable("the task was stopped".into()));
        }
        Ok(())
    }

    /// Does `work`, during which a cancellation kills this executor. It must not be waited for meanwhile.
    pub fn killing<T>(
        &self,
        executor: Pid,
        work: impl FnOnce() -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        lock(&self.0).executor = Some(executor);
        let result = self.check().and_then(|()| work());
        lock(&self.0).executor = None;
        result
    }
}
