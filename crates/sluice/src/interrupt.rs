//! Ctrl-C and SIGTERM. They cancel the current work instead of ending the process, so that it can
//! clean up. So do SIGHUP and SIGQUIT, but those cancel no job.

use anyhow::Result;
use tokio::signal::unix::{Signal, SignalKind, signal};

#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
pub struct Interrupted;

pub struct Interrupts {
    interrupt: Signal,
    terminate: Signal,
}

impl Interrupts {
    pub fn catch() -> std::io::Result<Interrupts> {
        Ok(Interrupts {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
        })
    }

    /// The result of `work`, or [`Interrupted`].
    pub async fn or<T, E: Into<anyhow::Error>>(
        &mut self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            _ = self.interrupt.recv() => Err(Interrupted.into()),
            _ = self.terminate.recv() => Err(Interrupted.into()),
            result = work => result.map_err(Into::into),
        }
    }
}

/// SIGHUP or SIGQUIT, by its number.
#[derive(Debug, thiserror::Error)]
#[error("ended by signal {0}; a job that was submitted goes on, see `sluice jobs`")]
pub struct HungUp(pub u8);

/// Drops `work` at SIGHUP or SIGQUIT, unless this process was started to ignore it, as by `nohup`.
pub async fn until_hangup<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    // If that cannot be told, the signals are left as they are.
    let ignored =
        ignored.and_then(|it| u64::from_str_radix(it.trim(), 16).ok()).unwrap_or(u64::MAX);
    let comes = async |kind: SignalKind| {
        let number = kind.as_raw_value() as u8;
        match (ignored >> (number - 1) & 1 == 0).then(|| signal(kind)) {
            Some(Ok(mut signal)) => signal.recv().await,
            _ => std::future::pending().await,
        };
        Err(HungUp(number).into())
    };
    tokio::select! {
        biased;
        ended = comes(SignalKind::hangup()) => ended,
        ended = comes(SignalKind::quit()) => ended,
        result = work => result,
    }
}
