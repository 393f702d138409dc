//! A command waits out an outage of S3, and says so. That wait blocks its thread, so it has to listen
//! for signals by itself.

use crate::interrupt::{Interrupts, until_hangup};
use crate::outcome::{Outcome, say};
use anyhow::Result;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

const SAY_EVERY: Duration = Duration::from_secs(30);

struct State {
    said: Option<Instant>,
    signal: Option<anyhow::Error>,
    /// Whether the signal has ended a wait.
    was_cut_short: bool,
}

fn state() -> MutexGuard<'static, State> {
    static STATE: Mutex<State> =
        Mutex::new(State { said: None, signal: None, was_cut_short: false });
    STATE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Is told why a request has failed, and returns whether to go on waiting.
pub fn goes_on(reason: &str) -> bool {
    let mut state = state();
    state.was_cut_short |= state.signal.is_some();
    if !state.was_cut_short && state.said.is_none_or(|it| it.elapsed() > SAY_EVERY) {
        state.said = Some(Instant::now());
        say(format_args!("waiting for S3 ({reason})"));
    }
    !state.was_cut_short
}

/// Runs a command. If it fails because a signal has ended a wait, it counts as interrupted.
pub async fn heeding_signals(command: impl Future<Output = Result<Outcome>>) -> Result<Outcome> {
    let mut interrupts = Interrupts::catch()?;
    tokio::spawn(async move {
        let ended = until_hangup(interrupts.or(std::future::pending::<Result<()>>())).await;
        state().signal = ended.err();
    });
    let outcome = command.await;
    let mut state = state();
    if !state.was_cut_short || outcome.as_ref().is_ok_and(Outcome::is_success) {
        return outcome;
    }
    match state.signal.take() {
        Some(signal) => Ok(outcome.unwrap_or_default().failing(signal)),
        None => outcome,
    }
}
