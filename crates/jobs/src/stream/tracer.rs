//! Follows every process of a sandbox with ptrace, so that no limit on processes is met unseen.
//!
//! The kernel tells only the caller that it has refused a process, and a script that ignores this
//! gives a short answer. So the [filter](super::limits::filter) stops each call that starts a
//! process or thread. The tracer counts before the call, and reads its result
//! afterwards. When the tracing thread ends, in whatever way, the kernel kills all that it traced.
//!
//! A seccomp listener would be simpler, but a signal would then make `fork` fail with `EINTR`.
//! Tracing has one effect of that kind too, which [`interrupted`](super::interrupted) undoes.

use super::calls::Kind;
use super::interrupted::{Registers, Shield, Write, after_call, after_continue, after_signal};
use super::watch::Watch;
use libc::{c_int, pid_t};
use rustc_hash::{FxHashMap, FxHashSet};
use std::io;

/// How a stop at the beginning or the end of a call is told from a signal.
const AT_CALL: c_int = libc::SIGTRAP | 0x80;

/// Begins to trace a child of this thread, and says whether it does. It does not on a processor whose
/// registers it does not know, where `ptrace` is forbidden, or if a debugger has taken the child.
pub fn attach(child: pid_t) -> bool {
    let options = libc::PTRACE_O_EXITKILL
        | libc::PTRACE_O_TRACEFORK
        | libc::PTRACE_O_TRACEVFORK
        | libc::PTRACE_O_TRACECLONE
        | libc::PTRACE_O_TRACEEXEC
        | libc::PTRACE_O_TRACESECCOMP
        | libc::PTRACE_O_TRACESYSGOOD;
    // SAFETY: this request takes no pointers.
    let seize = || unsafe { libc::ptrace(libc::PTRACE_SEIZE, child, 0usize, options as usize) };
    cfg!(target_arch = "x86_64") && seize() == 0
}

/// Serves the sandbox until `child` has ended, and returns its status as a shell would.
pub fn follow(child: pid_t, watch: &Watch) -> io::Result<i32> {
    let (starting, writing, shielded) = Default::default();
    let mut tracer = Tracer { watch, at_most: 1, starting, writing, shielded };
    loop {
        // All events are taken at once, since the kernel would always report the youngest thread first.
        let mut events = vec![next_event(0)?];
        events.extend(std::iter::from_fn(|| next_event(libc::WNOHANG).ok().filter(|it| it.0 > 0)));
        for (thread, status) in events {
            if libc::WIFSTOPPED(status) {
                tracer.stopped(thread, libc::WSTOPSIG(status), status >> 16);
                continue;
            }
            tracer.starting.remove(&thread);
            tracer.writing.remove(&thread);
            tracer.shielded.remove(&thread);
            let signal = libc::WIFSIGNALED(status).then(|| libc::WTERMSIG(status));
            if signal == Some(libc::SIGKILL) {
                watch.one_was_killed();
            }
            if thread == child {
                return Ok(signal.map_or(libc::WEXITSTATUS(status), |signal| 128 + signal));
            }
        }
    }
}

/// Other threads of this process may have sandboxes of their own, whose events this leaves alone.
fn next_event(options: c_int) -> io::Result<(pid_t, c_int)> {
    loop {
        let (mut status, options) = (0, options | libc::__WALL | libc::__WNOTHREAD);
        // SAFETY: `status` outlives the call.
        match unsafe { libc::waitpid(-1, &mut status, options) } {
            -1 if io::Error::last_os_error().kind() == io::ErrorKind::Interrupted => {}
            -1 => return Err(io::Error::last_os_error()),
            thread => return Ok((thread, status)),
        }
    }
}

struct Tracer<'a> {
    watch: &'a Watch,
    /// The threads at the last count, and those that have been allowed since.
    at_most: u64,
    /// The threads that are in a call which starts another.
    starting: FxHashSet<pid_t>,
    /// The threads that are in a write which a signal may cut short.
    writing: FxHashMap<pid_t, Write>,
    /// The threads that are in a shielded call, or about to make it again.
    shielded: FxHashMap<pid_t, Shield>,
}

impl Tracer<'_> {
    fn stopped(&mut self, thread: pid_t, signal: c_int, event: c_int) {
        let (was_starting, mut write) =
            (self.starting.remove(&thread), self.writing.remove(&thread));
        let was_finishing = write.is_some();
        // A SIGCONT makes every thread report, without stopping it.
        let is_for_tracer = signal == AT_CALL
            || event == libc::PTRACE_EVENT_SECCOMP
            || (event, signal) == (libc::PTRACE_EVENT_STOP, libc::SIGTRAP);
        // Any other stop comes between two calls, where the thread must be as it was. After an exec
        // the number is another thread's.
        if let Some(write) = write.take_if(|_| !is_for_tracer)
            && event != libc::PTRACE_EVENT_EXEC
        {
            write.give_up(thread);
        }
        if event != libc::PTRACE_EVENT_SECCOMP
            && let Some(shield) = self.shielded.remove(&thread)
            && event != libc::PTRACE_EVENT_EXEC
        {
            shield.lower(thread);
        }
        let (mut request, mut deliver) = (libc::PTRACE_CONT, 0);
        match (event, signal) {
            (libc::PTRACE_EVENT_SECCOMP, _) if self.shielded.contains_key(&thread) => {
                request = libc::PTRACE_SYSCALL
            }
            (libc::PTRACE_EVENT_SECCOMP, _) => {
                let Some(registers) = Registers::of(thread) else { return };
                match registers.kind() {
                    Kind::Start if !self.allows_one_more() => return,
                    Kind::Start => {
                        self.starting.insert(thread);
                        request = libc::PTRACE_SYSCALL;
                    }
                    Kind::Write => write = write.or(Some(Write::BEGUN)),
                    Kind::Wait => request = libc::PTRACE_SYSCALL,
                    // A further call is followed to its end, and needs no shield.
                    Kind::Read | Kind::Other if was_finishing => {}
                    Kind::Read if !registers.reads_a_device(thread) => {}
                    Kind::Read | Kind::Other => {
                        self.shielded.insert(thread, Shield::raise(thread, registers));
                    }
                }
            }
            (libc::PTRACE_EVENT_STOP, libc::SIGTRAP) => {
                write = write.or_else(|| after_continue(thread))
            }
            (libc::PTRACE_EVENT_STOP, _) => request = libc::PTRACE_LISTEN,
            // A call that has started a traced thread is let go at its event, and does not get here.
            (0, AT_CALL) if was_starting => self.check_result(thread),
            (0, AT_CALL) if write.is_none() => after_call(thread),
            (0, AT_CALL) => write = write.and_then(|write| write.step(thread)),
            (0, _) => (write, deliver) = after_signal(thread, signal, was_finishing),
            _ => {}
        }
        if let Some(write) = write {
            self.writing.insert(thread, write);
            request = libc::PTRACE_SYSCALL;
        }
        // SAFETY: these requests take no pointers. They fail only if the thread has been killed.
        unsafe { libc::ptrace(request, thread, 0usize, deliver as usize) };
    }

    /// If not, the sandbox is being killed, and the caller is left waiting for that.
    fn allows_one_more(&mut self) -> bool {
        self.at_most += 1;
        if self.at_most > self.watch.max_threads() {
            self.at_most = self.watch.count().threads + self.starting.len() as u64 + 1;
        }
        self.watch.allows_threads(self.at_most)
    }

    fn check_result(&self, thread: pid_t) {
        match Registers::of(thread).map(|it| it.result() as i32) {
            Some(1..) => self.watch.stop("started a process that cannot be traced".into()),
            Some(error) if [-libc::EAGAIN, -libc::ENOMEM].contains(&error) => {
                self.watch.stop("was stopped, because the kernel refused it a process".into())
            }
            _ => {}
        }
    }
}
