//! Sees a command ask for more room than its disk has.
//!
//! A refused write leaves a full disk behind, which the watch finds. A refused `fallocate` can leave
//! nothing. So the kernel holds each large one until it has been compared with the free room. No
//! other call is held, and nothing is traced.
//!
//! A signal can make a held call fail, before it has even been seen. But the kernel numbers the calls
//! in turn. So a number is taken before the command and one after it, and the try is in doubt unless
//! every call between the two was let go.

use super::limits::Room;
use super::machine;
use super::watch::{Verdict, Watch};
use rustix::event::{PollFd, PollFlags, poll};
use sluice_protocol::units::show_bytes;
use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;

const NO_FILE: i32 = -1;

/// Where the held calls are announced, if this machine can hold them.
pub struct Allocations(Option<OwnedFd>);

impl Allocations {
    /// Those of this thread, for good, and of all processes that it starts from now on.
    pub fn of_this_thread(room: &Room) -> Allocations {
        // An older kernel could hold a call, but not let it go on.
        if !machine::has_linux(5, 5) {
            return Allocations(None);
        }
        // A smaller one fits as long as the disk has its reserve.
        let mut rules = rules(u32::try_from(room.reserve() / 2).unwrap_or(u32::MAX));
        let program = libc::sock_fprog { len: rules.len() as u16, filter: rules.as_mut_ptr() };
        let (mode, mut flags) =
            (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER);
        // Without this, a signal can still interrupt a call just as it is let go.
        if machine::has_linux(5, 19) {
            flags |= libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
        }
        // SAFETY: the program outlives the call, which returns a new descriptor or fails.
        Allocations(unsafe {
            libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1usize, 0usize, 0usize, 0usize);
            let listener = libc::syscall(libc::SYS_seccomp, mode, flags, &program);
            (listener >= 0).then(|| OwnedFd::from_raw_fd(listener as i32))
        })
    }

    /// Calls `release`, after which the command may run. Returns only when the sandbox has ended, and
    /// says whether one of its calls may have been interrupted.
    pub fn judge(self, watch: &Watch, room: &Room, release: impl FnOnce()) -> Option<Verdict> {
        let Some(listener) = &self.0 else {
            release();
            while poll(&mut [PollFd::new(&watch.exit, PollFlags::IN)], None).is_err() {}
            return None;
        };
        let (first, mut let_go) = (take_number(listener, watch, room), 0);
        release();
        loop {
            let mut ready = [&watch.exit, listener].map(|it| PollFd::new(it, PollFlags::IN));
            if poll(&mut ready, None).is_err() {
                continue;
            }
            if !ready[0].revents().is_empty() {
                break;
            }
            let_go += u64::from(judge_one(listener, watch, room).is_some());
        }
        Some(Verdict::Doubt(match (first, take_number(listener, watch, room)) {
            (Ok(first), Ok(last)) if first.map(|it| it.wrapping_add(let_go + 1)) == last => {
                return None;
            }
            (Ok(_), Ok(_)) => "may have had a large `fallocate` interrupted by a signal",
            _ => "may have been refused a process, since its worker could start no thread",
        }))
    }
}

/// The number of a call that is made for this purpose, and has no file to work on. It has none if it is
/// not held, as when another filter refuses it. The command's calls are then not held either.
fn take_number(listener: &OwnedFd, watch: &Watch, room: &Room) -> io::Result<Option<u64>> {
    // SAFETY: the call takes only integers. It returns at the latest when the listener is closed.
    let call = || unsafe { libc::syscall(libc::SYS_fallocate, NO_FILE, 0, 0i64, 1i64 << 40) };
    let (returned, calling) = io::pipe()?;
    std::thread::Builder::new().spawn(move || {
        while call() < 0 && was_interrupted() {}
        drop(calling);
    })?;
    loop {
        let mut ready = [returned.as_fd(), listener.as_fd()]
            .map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
        if poll(&mut ready, None).is_err() {
            continue;
        }
        if !ready[0].revents().is_empty() {
            return Ok(None);
        }
        if let Some(number) = judge_one(listener, watch, room) {
            return Ok(Some(number));
        }
    }
}

fn was_interrupted() -> bool {
    io::Error::last_os_error().kind() == io::ErrorKind::Interrupted
}

/// Returns the call's number if it was let go.
fn judge_one(listener: &OwnedFd, watch: &Watch, room: &Room) -> Option<u64> {
    // SAFETY: this is a structure of integers.
    let mut call: libc::seccomp_notif = unsafe { std::mem::zeroed() };
    // SAFETY: it is of the type that the request fills in.
    if unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call) } < 0 {
        return None;
    }
    let [descriptor, _, offset, length, ..] = call.data.args;
    let needed = match std::fs::metadata(format!("/proc/{}/fd/{}", call.pid, descriptor as i32)) {
        Ok(file) if !room.holds(&file) => 0,
        // What the file has already is not taken again.
        Ok(file) => length.min(offset.saturating_add(length).saturating_sub(file.blocks() * 512)),
        Err(_) if descriptor as i32 == NO_FILE => 0,
        Err(_) => length,
    };
    if needed > room.free_bytes().saturating_sub(room.reserve()) {
        let needed = show_bytes(needed);
        watch.stop(Verdict::Excess(format!(
            "was stopped, because it asked for {needed} more, which would have filled the disk"
        )));
        return None;
    }
    let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
    let answer = libc::seccomp_notif_resp { id: call.id, val: 0, error: 0, flags };
    // SAFETY: the request reads a structure of this type. It fails if the caller no longer waits.
    let send =
        || unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &answer) };
    while send() < 0 {
        if !was_interrupted() {
            return None;
        }
    }
    Some(call.id)
}

/// A seccomp filter that holds a 64-bit program's `fallocate` if it takes room, and over `small` bytes of it.
fn rules(small: u32) -> [libc::sock_filter; 12] {
    const ARCHITECTURE: u32 = if cfg!(target_arch = "x86_64") { 0xc000_003e } else { 0xc000_00b7 };
    const TAKES_NONE: i32 =
        libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_COLLAPSE_RANGE | libc::FALLOC_FL_INSERT_RANGE;
    // Where the kernel shows the call's number, its architecture, its mode and the halves of its length.
    let [number, architecture, mode, low, high] = [0, 4, 24, 40, 44];
    let rule = |code: u32, k, jt, jf| libc::sock_filter { code: code as u16, jt, jf, k };
    let load = |place| rule(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, place, 0, 0);
    let skip = |test, value, if_so, if_not| rule(libc::BPF_JMP | test, value, if_so, if_not);
    [
        load(architecture),
        skip(libc::BPF_JEQ, ARCHITECTURE, 0, 9),
        load(number),
        skip(libc::BPF_JEQ, libc::SYS_fallocate as u32, 0, 7),
        load(mode),
        skip(libc::BPF_JSET, TAKES_NONE as u32, 5, 0),
        load(high),
        skip(libc::BPF_JGT, 0, 2, 0),
        load(low),
        skip(libc::BPF_JGT, small, 0, 1),
        rule(libc::BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0, 0),
        rule(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0),
    ]
}
