//! Ctrl-C and SIGTERM. They cancel the current work instead of ending the process, so that it can
//! clean up. So do SIGHUP and the other signals that would end it, but those cancel no job.

use anyhow::Result;
use std::sync::LazyLock;
use std::task::Poll;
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

/// Any other signal that ends a command, by its number.
#[derive(Debug, thiserror::Error)]
#[error("ended by signal {0}; a job that was submitted goes on, see `sluice jobs`")]
pub struct HungUp(pub u8);

/// The other signals that end a process and are no sign of a crash. Batch systems send several of
/// them before a kill, and the kernel sends two at a `ulimit`.
fn other_ending_signals() -> impl Iterator<Item = i32> {
    use libc::*;
    let of_timers = [SIGALRM, SIGVTALRM, SIGPROF];
    let others = [SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2, SIGXCPU, SIGXFSZ, SIGIO, SIGPWR, SIGSTKFLT];
    // The exchange later puts a handler of its own in place for one of the real-time signals.
    others.into_iter().chain(of_timers).chain(SIGRTMIN()..=SIGRTMAX())
}

/// The mask of the signals that were ignored or handled before this module caught any. It is read
/// once, since a command has two listeners, and neither may take the other's handlers for a stranger's.
static TAKEN: LazyLock<u64> = LazyLock::new(|| {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    // If that cannot be told, the signals are left as they are.
    let mask = |name| {
        let mask = status.lines().find_map(|line| line.strip_prefix(name));
        mask.and_then(|it| u64::from_str_radix(it.trim(), 16).ok()).unwrap_or(u64::MAX)
    };
    mask("SigIgn:") | mask("SigCgt:")
});

/// Drops `work` at SIGHUP and its like, unless this process was started to ignore that signal, as
/// by `nohup`, or already handles it, as under a profiler.
pub async fn until_hangup<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut caught: Vec<_> = other_ending_signals()
        .filter(|number| *TAKEN >> (number - 1) & 1 == 0)
        .filter_map(|number| Some((number as u8, signal(SignalKind::from_raw(number)).ok()?)))
        .collect();
    let comes = std::future::poll_fn(|context| {
        let came = caught
            .iter_mut()
            .find_map(|(number, signal)| signal.poll_recv(context).is_ready().then_some(*number));
        came.map_or(Poll::Pending, Poll::Ready)
    });
    tokio::select! {
        biased;
        number = comes => Err(HungUp(number).into()),
        result = work => result,
    }
}
