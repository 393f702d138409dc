//! Keeps tracing from changing what a program's calls return.
//!
//! A signal that a process ignores, as most do the end of a child, is dropped before it wakes
//! anyone. Under a [tracer](super::tracer) it does wake the process. The kernel then restarts most
//! calls, but a few fail with `EINTR`, and a write that waits for a pipe returns half done. A program
//! that does not expect this, such as `python3 -u`, would lose output. So those calls are restarted
//! or finished here. This knows x86-64 only, with its programs of 32 bits.
//!
//! The signal does not show every such call, since one thread may be woken and another take it. So
//! the [calls] that can be left half done are stopped when they begin. A write or a wait is followed
//! to its end, and for the others the ignored signals are blocked. No mask keeps a SIGCONT out, so
//! after one they are [continued].

use super::calls::{self, Kind};
use super::continued;
use libc::{c_int, pid_t};
use std::fs::File;
use std::os::unix::fs::{FileExt, FileTypeExt};

/// How a kind of program asks for a write.
struct Writes {
    write: u32,
    writev: u32,
    sendto: u32,
    /// The register with the second argument. The third is always in `RDX`.
    address: usize,
    word_bytes: usize,
}

const WRITES_64: Writes = Writes { write: 1, writev: 20, sendto: 44, address: RSI, word_bytes: 8 };
const WRITES_32: Writes =
    Writes { write: 4, writev: 146, sendto: 369, address: RCX, word_bytes: 4 };

/// The result of a call that a signal has ended before it did anything.
const CUT_SHORT: i64 = -512;
/// With this result, the kernel restarts a call unless a signal's handler runs.
const RESTART: i64 = -514;
const CALL_INSTRUCTION_BYTES: u64 = 2;
const IGNORED_BY_DEFAULT: [c_int; 4] = [libc::SIGCHLD, libc::SIGCONT, libc::SIGURG, libc::SIGWINCH];

/// The kernel's `user_regs_struct`. Its layout is the tracer's, also for a program of 32 bits.
#[derive(Clone, Copy)]
pub struct Registers([u64; 27]);

const RBX: usize = 5;
const R10: usize = 7;
const R9: usize = 8;
const R8: usize = 9;
const RAX: usize = 10;
const RCX: usize = 11;
const RDX: usize = 12;
const RSI: usize = 13;
const RDI: usize = 14;
const CALL: usize = 15;
const RIP: usize = 16;
const CS: usize = 17;
const ARGUMENTS_64: [usize; 6] = [RDI, RSI, RDX, R10, R8, R9];
const CS_OF_64_BITS: u64 = 0x33;
const GET_REGISTERS: u8 = 12;
const SET_REGISTERS: u8 = 13;
const GET_MASK: u16 = 0x420a;
const SET_MASK: u16 = 0x420b;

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

    /// Of the call that the filter has stopped.
    pub fn kind(&self) -> Kind {
        calls::kind(self.call(), self.has_32_bits())
    }

    pub fn reads_a_device(&self, thread: pid_t) -> bool {
        let file = self.0[if self.has_32_bits() { RBX } else { RDI }] as u32;
        // A process that has made itself undumpable does not tell.
        (std::fs::metadata(format!("/proc/{thread}/fd/{file}")).ok())
            .is_none_or(|it| it.file_type().is_char_device())
    }

    fn call(&self) -> u32 {
        self.0[CALL] as u32
    }

    fn has_32_bits(&self) -> bool {
        self.0[CS] != CS_OF_64_BITS
    }

    fn writes(&self) -> Writes {
        if self.has_32_bits() { WRITES_32 } else { WRITES_64 }
    }

    fn set(&self, thread: pid_t) {
        // SAFETY: the kernel reads so many words.
        unsafe { libc::ptrace(SET_REGISTERS.into(), thread, 0usize, self.0.as_ptr()) };
    }

    /// If these end a write, the address and length of the next bytes that it has not written.
    fn unwritten(&self, thread: pid_t) -> Option<(u64, u64)> {
        let Writes { write, writev, sendto, address, word_bytes } = self.writes();
        let argument = |register: usize| self.0[register] & u64::MAX >> (64 - 8 * word_bytes);
        let (address, length) = (argument(address), argument(RDX));
        let done = self.done()?;
        let pieces = match self.call() {
            call if call == write || call == sendto => vec![(address, length)],
            call if call == writev => {
                let mut list = vec![0u8; 2 * word_bytes * length.min(1024) as usize];
                let memory = File::open(format!("/proc/{thread}/mem")).ok()?;
                memory.read_exact_at(&mut list, address).ok()?;
                let word = |it: &[u8]| it.iter().rfold(0, |all, byte| all << 8 | u64::from(*byte));
                let pieces = list.chunks(2 * word_bytes).map(|it| it.split_at(word_bytes));
                pieces.map(|(address, length)| (word(address), word(length))).collect()
            }
            _ => return None,
        };
        continued::next_piece(pieces, done)
    }

    /// How many bytes the call has moved. A thread that is about to make its call again, or to run a
    /// handler, still shows the call but not its result. `syscall` leaves in `RCX` where it returns to.
    fn done(&self) -> Option<u64> {
        let is_at_end = self.has_32_bits() || self.0[RIP] == self.0[RCX];
        u64::try_from(self.result()).ok().filter(|done| *done > 0 && is_at_end)
    }

    /// If these end a call that is half done, those with which a further call goes on.
    fn further(&self, thread: pid_t) -> Option<Registers> {
        let (writes, mut next) = (self.writes(), *self);
        if let Some((address, bytes)) = self.unwritten(thread) {
            next.0[RAX] =
                if self.call() == writes.writev { writes.write } else { self.call() }.into();
            (next.0[writes.address], next.0[RDX]) = (address, bytes);
        } else {
            let done = self.done().filter(|_| !self.has_32_bits())?;
            let own = (self.call(), ARGUMENTS_64.map(|it| self.0[it]));
            let (call, arguments) = continued::rest(thread, own, done)?;
            next.0[RAX] = call.into();
            for (register, argument) in ARGUMENTS_64.into_iter().zip(arguments) {
                next.0[register] = argument;
            }
        }
        next.0[RIP] = self.0[RIP].wrapping_sub(CALL_INSTRUCTION_BYTES);
        Some(next)
    }
}

/// Looks at a thread that is about to get a signal. Returns the write that it is to finish, and the
/// signal to deliver, which is 0 for none. It `was_finishing` if the signal has come between the
/// parts of a call.
pub fn after_signal(thread: pid_t, signal: c_int, was_finishing: bool) -> (Option<Write>, c_int) {
    // These say that a write cannot go on, and each further try would bring another.
    if [libc::SIGPIPE, libc::SIGXFSZ].contains(&signal) {
        return (None, signal);
    }
    let in_call = Registers::of(thread).filter(|it| it.0[CALL] as i64 >= 0);
    let Some(mut registers) = in_call else { return (None, signal) };
    let has_failed = registers.result() == -i64::from(libc::EINTR);
    let is_half_done = was_finishing || registers.unwritten(thread).is_some();
    if !(has_failed || is_half_done) || ignored(thread) & bit(signal) == 0 {
        return (None, signal);
    }
    if has_failed {
        registers.0[RAX] = RESTART as u64;
        registers.set(thread);
    }
    (Write::go_on(thread, registers), 0)
}

/// Looks at a thread that a SIGCONT has woken, and returns the call that it is to finish.
pub fn after_continue(thread: pid_t) -> Option<Write> {
    Write::go_on(thread, Registers::of(thread).filter(|it| !it.has_32_bits())?)
}

/// Has a call that has just failed with `EINTR` made again, unless a handler runs in its thread.
pub fn after_call(thread: pid_t) {
    let failed = Registers::of(thread).filter(|it| it.result() == -i64::from(libc::EINTR));
    let Some(mut registers) = failed else { return };
    registers.0[RAX] = RESTART as u64;
    registers.set(thread);
    // The kernel restarts a call only where it looks for signals, and this sends the thread there.
    // SAFETY: this request takes no pointers.
    unsafe { libc::ptrace(libc::PTRACE_INTERRUPT, thread, 0usize, 0usize) };
}

fn bit(signal: c_int) -> u64 {
    1 << (signal - 1)
}

/// The set of signals that do nothing to a thread.
fn ignored(thread: pid_t) -> u64 {
    let status = super::memory::read(thread, "status");
    let set = |name| {
        let bits = status.lines().find_map(|line| line.strip_prefix(name));
        bits.and_then(|it| u64::from_str_radix(it.trim(), 16).ok()).unwrap_or(0)
    };
    set("SigIgn:") | IGNORED_BY_DEFAULT.map(bit).iter().sum::<u64>() & !set("SigCgt:")
}

/// Blocks the signals that a thread ignores, for one call. A blocked signal wakes nobody.
pub struct Shield {
    own_mask: u64,
}

impl Shield {
    /// The thread may have been woken already, and forgets that only on its way out of the kernel.
    /// So its call is skipped, and it makes it again.
    pub fn raise(thread: pid_t, mut registers: Registers) -> Shield {
        let mut own_mask = 0;
        mask(GET_MASK, thread, &mut own_mask);
        mask(SET_MASK, thread, &mut (own_mask | ignored(thread)));
        registers.0[RAX] = std::mem::replace(&mut registers.0[CALL], u64::MAX);
        registers.0[RIP] = registers.0[RIP].wrapping_sub(CALL_INSTRUCTION_BYTES);
        registers.set(thread);
        Shield { own_mask }
    }

    pub fn lower(mut self, thread: pid_t) {
        mask(SET_MASK, thread, &mut self.own_mask);
    }
}

fn mask(request: u16, thread: pid_t, mask: &mut u64) {
    // SAFETY: the kernel reads or writes as many bytes as it is told.
    unsafe { libc::ptrace(request.into(), thread, size_of::<u64>(), std::ptr::from_mut(mask)) };
}

/// A write that is followed to its end: the thread's own call, or a further one, which it makes
/// without knowing it to write what its own has left. After a SIGCONT, it may be a shielded call too.
pub struct Write {
    /// As at the end of its own call, with all that has been written so far as the result.
    own: Option<Registers>,
    has_begun: bool,
}

impl Write {
    /// The thread's own call, which the filter has stopped.
    pub const BEGUN: Write = Write { own: None, has_begun: true };

    fn go_on(thread: pid_t, own: Registers) -> Option<Write> {
        own.further(thread)?.set(thread);
        Some(Write { own: Some(own), has_begun: false })
    }

    /// The call begins or ends. The write goes on until it is whole or fails. A signal that the
    /// program does not ignore is reported before the next call begins, and ends the write as usual.
    pub fn step(self, thread: pid_t) -> Option<Write> {
        if !self.has_begun {
            return Some(Write { has_begun: true, ..self });
        }
        let ended = Registers::of(thread)?;
        let Some(mut own) = self.own else { return Write::go_on(thread, ended) };
        own.0[RAX] += ended.result().max(0) as u64;
        own.set(thread);
        matches!(ended.result(), 1.. | CUT_SHORT).then(|| Write::go_on(thread, own))?
    }

    pub fn give_up(self, thread: pid_t) {
        self.own.inspect(|own| own.set(thread));
    }
}
