//! Keeps tracing from changing what a program's calls return.
//!
//! A signal that a process ignores, as most do the end of a child, is dropped before it wakes
//! anyone. Under a [tracer](super::tracer) it does wake the process. The kernel then restarts most
//! calls, but a few fail with `EINTR`, and a write that waits for a pipe returns half done. A program
//! that does not expect this, such as `python3 -u`, would lose output. So those calls are restarted
//! or finished here. This knows x86-64 only.

use libc::{c_int, pid_t};
use std::fs::File;
use std::os::unix::fs::FileExt;

const WRITE: u64 = 1;
const WRITEV: u64 = 20;
const SENDTO: u64 = 44;
/// With this result, the kernel restarts a call unless a signal's handler runs.
const RESTART: i64 = -514;
const CALL_INSTRUCTION_BYTES: u64 = 2;
const IGNORED_BY_DEFAULT: [c_int; 4] = [libc::SIGCHLD, libc::SIGCONT, libc::SIGURG, libc::SIGWINCH];

/// The kernel's `user_regs_struct`. Its layout is the tracer's, also for a program of 32 bits.
#[derive(Clone, Copy)]
pub struct Registers([u64; 27]);

const RAX: usize = 10;
const RDX: usize = 12;
const RSI: usize = 13;
const CALL: usize = 15;
const RIP: usize = 16;
const CS: usize = 17;
const CS_OF_64_BITS: u64 = 0x33;
const GET_REGISTERS: u8 = 12;
const SET_REGISTERS: u8 = 13;

impl Registers {
    /// Those of a stopped thread, unless it has been killed.
    pub fn of(thread: pid_t) -> Option<Registers> {
        let mut words = [0; 27];
        // SAFETY: only x86-64 is traced, where the kernel writes so many words.
        let got = unsafe { libc::ptrace(GET_REGISTERS.into(), thread, 0usize, words.as_mut_ptr()) };
        (got == 0).then_some(Registers(words))
    }

    pub fn result(&self) -> i64 {
        self.0[RAX] as i64
    }

    fn set(&self, thread: pid_t) {
        // SAFETY: the kernel reads so many words.
        unsafe { libc::ptrace(SET_REGISTERS.into(), thread, 0usize, self.0.as_ptr()) };
    }

    /// If these end a write, the address and length of the next bytes that it has not written.
    fn unwritten(&self, thread: pid_t) -> Option<(u64, u64)> {
        let (address, length) = (self.0[RSI], self.0[RDX]);
        let mut done = u64::try_from(self.result()).ok().filter(|done| *done > 0)?;
        let pieces = match self.0[CALL] {
            _ if self.0[CS] != CS_OF_64_BITS => return None,
            WRITE | SENDTO => vec![(address, length)],
            WRITEV => {
                let mut list = vec![0; 16 * length.min(1024) as usize];
                let memory = File::open(format!("/proc/{thread}/mem")).ok()?;
                memory.read_exact_at(&mut list, address).ok()?;
                let words = list.as_chunks().0.as_chunks().0.iter();
                words.map(|it| it.map(u64::from_ne_bytes).into()).collect()
            }
            _ => return None,
        };
        for (address, length) in pieces {
            match done.checked_sub(length) {
                Some(beyond) => done = beyond,
                None => return Some((address.wrapping_add(done), length - done)),
            }
        }
        None
    }
}

/// Looks at a thread that is about to get a signal. Returns the write that it is to finish, and the
/// signal to deliver, which is 0 for none.
pub fn after_signal(thread: pid_t, signal: c_int) -> (Option<Write>, c_int) {
    let in_call = Registers::of(thread).filter(|it| it.0[CALL] as i64 >= 0);
    let Some(mut registers) = in_call else { return (None, signal) };
    let has_failed = registers.result() == -i64::from(libc::EINTR);
    if !(has_failed || registers.unwritten(thread).is_some()) || !ignores(thread, signal) {
        return (None, signal);
    }
    if has_failed {
        registers.0[RAX] = RESTART as u64;
        registers.set(thread);
    }
    (Write::go_on(thread, registers), 0)
}

fn ignores(thread: pid_t, signal: c_int) -> bool {
    let status = super::memory::read(thread, "status");
    let is_in = |set| {
        let bits = status.lines().find_map(|line| line.strip_prefix(set));
        let bits = bits.and_then(|it| u64::from_str_radix(it.trim(), 16).ok());
        bits.is_some_and(|bits| bits >> (signal - 1) & 1 == 1)
    };
    is_in("SigIgn:") || (IGNORED_BY_DEFAULT.contains(&signal) && !is_in("SigCgt:"))
}

/// A further call, which a thread makes without knowing it, to write what its own has left.
pub struct Write {
    /// As at the end of its own call, with all that has been written so far as the result.
    own: Registers,
    bytes: u64,
    has_begun: bool,
}

impl Write {
    fn go_on(thread: pid_t, own: Registers) -> Option<Write> {
        let ((address, bytes), mut next) = (own.unwritten(thread)?, own);
        next.0[RAX] = if own.0[CALL] == WRITEV { WRITE } else { own.0[CALL] };
        (next.0[RSI], next.0[RDX]) = (address, bytes);
        next.0[RIP] = own.0[RIP].wrapping_sub(CALL_INSTRUCTION_BYTES);
        next.set(thread);
        Some(Write { own, bytes, has_begun: false })
    }

    /// The call begins or ends. If another signal has cut it short, that is reported next.
    pub fn step(mut self, thread: pid_t) -> Option<Write> {
        if !self.has_begun {
            return Some(Write { has_begun: true, ..self });
        }
        let written = Registers::of(thread)?.result().max(0) as u64;
        self.own.0[RAX] += written;
        self.own.set(thread);
        if written == self.bytes { Write::go_on(thread, self.own) } else { None }
    }

    pub fn give_up(self, thread: pid_t) {
        self.own.set(thread);
    }
}
