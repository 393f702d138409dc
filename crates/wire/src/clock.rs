//! The clock that leases are measured on. It never jumps back, and it runs on while the machine
//! sleeps, so a laptop that wakes in the middle of an upload finds that its lease is over.

use sluice_protocol::Time;
use std::sync::LazyLock;
use std::time::Duration;
use tokio::time::Instant;

/// Each process counts from its own origin, so that confusing two clocks shows even on one machine.
static ORIGIN_US: LazyLock<u64> = LazyLock::new(since_boot_us);

/// Reads this process's clock.
pub fn now() -> Time {
    let origin_us = *ORIGIN_US;
    Time(since_boot_us() - origin_us)
}

/// When this process's clock will read `time`, for setting a timer. A time that has passed is the
/// present.
pub fn instant(time: Time) -> Instant {
    const NEVER: Duration = Duration::from_secs(365 * 24 * 3600);
    let ahead = (time - now()).min(NEVER);
    Instant::now() + ahead
}

/// How much processor time this thread has used. Unlike the time that has passed, it does not grow
/// because the machine is busy.
pub fn thread_time() -> Duration {
    Duration::from_micros(read_us(libc::CLOCK_THREAD_CPUTIME_ID))
}

/// The [`thread_time`] of one thread, which others can read for as long as it lives.
pub struct ThreadClock(libc::clockid_t);

impl ThreadClock {
    /// The calling thread's.
    pub fn of_this_thread() -> std::io::Result<ThreadClock> {
        let mut clock = 0;
        // SAFETY: the calling thread is alive, and the call writes one `clockid_t`.
        match unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) } {
            0 => Ok(ThreadClock(clock)),
            error => Err(std::io::Error::from_raw_os_error(error)),
        }
    }

    /// How much processor time the thread has used.
    pub fn read(&self) -> Duration {
        Duration::from_micros(read_us(self.0))
    }
}

fn since_boot_us() -> u64 {
    read_us(libc::CLOCK_BOOTTIME)
}

fn read_us(clock: libc::clockid_t) -> u64 {
    let mut reading = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call writes one `timespec`, and is given one.
    let status = unsafe { libc::clock_gettime(clock, &mut reading) };
    assert_eq!(status, 0, "Linux has had these clocks since 2.6.39");
    reading.tv_sec as u64 * 1_000_000 + reading.tv_nsec as u64 / 1_000
}
