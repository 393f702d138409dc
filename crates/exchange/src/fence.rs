//! Makes a write fail if its thread is paused between reading the clock and the system call.
//!
//! No system call writes "unless it is later than". But a thread runs the handler of a pending
//! signal before its next instruction. So for as long as a write takes, a timer is set to signal
//! the writing thread at the deadline, and the handler shuts the socket for writing.

use sluice_protocol::Time;
use sluice_wire::now;
use std::mem::zeroed;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::time::Duration;

const NO_SOCKET: i32 = -1;

/// A deadline that is further off than this is as good as none.
const NEVER: Duration = Duration::from_secs(365 * 24 * 3600);

thread_local! {
    /// The socket that this thread is about to write to.
    static SOCKET: AtomicI32 = const { AtomicI32::new(NO_SOCKET) };
    static TIMER: Option<Timer> = Timer::new();
}

/// Runs `write`. From the deadline on, its writes to `socket` fail.
pub(crate) fn fenced<T>(socket: BorrowedFd, deadline: Time, write: impl FnOnce() -> T) -> T {
    TIMER.with(|timer| {
        let Some(timer) = timer.as_ref().filter(|_| deadline - now() < NEVER) else {
            return write();
        };
        // In this order, a pause between the two readings can only make the timer early.
        let due = since_boot() + (deadline - now());
        SOCKET.with(|it| it.store(socket.as_raw_fd(), SeqCst));
        timer.set(due);
        let outcome = write();
        SOCKET.with(|it| it.store(NO_SOCKET, SeqCst));
        timer.set(Duration::ZERO);
        outcome
    })
}

extern "C" fn shut_socket(_: libc::c_int) {
    // SAFETY: `shutdown` may be called from a handler, and `fenced` has borrowed the socket if
    // there is one. The interrupted code gets its `errno` back.
    unsafe {
        let errno = *libc::__errno_location();
        libc::shutdown(SOCKET.with(|it| it.load(SeqCst)), libc::SHUT_WR);
        *libc::__errno_location() = errno;
    }
}

/// Signals the thread that made it, by the clock of leases.
struct Timer(libc::timer_t);

impl Timer {
    fn new() -> Option<Timer> {
        let signal = libc::SIGRTMIN() + 4;
        // SAFETY: all zeros are valid for these structures, and each outlives the call that is
        // given it. The handler does only what a handler may.
        unsafe {
            let (mut action, mut event): (libc::sigaction, libc::sigevent) = (zeroed(), zeroed());
            action.sa_sigaction = shut_socket as extern "C" fn(libc::c_int) as usize;
            action.sa_flags = libc::SA_RESTART;
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_signo = signal;
            // The packages run on glibc 2.28, which has no function for this call.
            event.sigev_notify_thread_id = libc::syscall(libc::SYS_gettid) as libc::pid_t;
            let (mut signals, mut timer) = (zeroed(), null_mut());
            if libc::sigaction(signal, &action, null_mut()) != 0
                || libc::sigaddset(&mut signals, signal) != 0
                || libc::pthread_sigmask(libc::SIG_UNBLOCK, &signals, null_mut()) != 0
                || libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut timer) != 0
            {
                let error = std::io::Error::last_os_error();
                tracing::warn!(%error, "no timer: a pause may let one write outlive its lease");
                return None;
            }
            Some(Timer(timer))
        }
    }

    /// Sets it to a time since boot. Zero stops it.
    fn set(&self, due: Duration) {
        // SAFETY: the timer exists, and the kernel only reads `setting`.
        unsafe {
            let mut setting: libc::itimerspec = zeroed();
            setting.it_value.tv_sec = due.as_secs() as _;
            setting.it_value.tv_nsec = due.subsec_nanos().into();
            libc::timer_settime(self.0, libc::TIMER_ABSTIME, &setting, null_mut());
        }
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: the timer exists, and is not used again.
        unsafe { libc::timer_delete(self.0) };
    }
}

fn since_boot() -> Duration {
    let mut reading = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call writes one `timespec`, and is given one.
    unsafe { libc::clock_gettime(libc::CLOCK_BOOTTIME, &mut reading) };
    Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;

    #[test]
    fn a_write_that_is_paused_past_its_deadline_sends_nothing() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let write = |bytes: &[u8], lease_ms, pause_ms| {
            fenced(sender.as_fd(), now() + Duration::from_millis(lease_ms), || {
                std::thread::sleep(Duration::from_millis(pause_ms));
                (&sender).write_all(bytes)
            })
        };
        write(b"in time", 600_000, 10).unwrap();
        write(b", late", 20, 200).unwrap_err();
        let mut arrived = String::new();
        listener.accept().unwrap().0.read_to_string(&mut arrived).unwrap();
        assert_eq!(arrived, "in time");
    }
}
