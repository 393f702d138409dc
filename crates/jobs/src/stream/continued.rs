//! What is left of a shielded call that a SIGCONT has cut short.
//!
//! A SIGCONT wakes every traced thread, whatever its mask. So such a call is
//! [finished](super::interrupted::after_continue) as a write is, where that cannot change its meaning.
//! This knows the calls of 64 bits only.

use libc::pid_t;
use std::fs::File;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};

const READ: u32 = 0;
const WRITE: u32 = 1;
const PREAD: u32 = 17;
const READV: u32 = 19;
const SENDFILE: u32 = 40;
const SENDTO: u32 = 44;
const RECVFROM: u32 = 45;
const SENDMSG: u32 = 46;
const RECVMSG: u32 = 47;
const GETRANDOM: u32 = 318;
const COPY_FILE_RANGE: u32 = 326;
const PWRITEV2: u32 = 328;

/// The number of a call, and its arguments.
pub type Call = (u32, [u64; 6]);

/// The call that goes on with one which has moved `done` bytes, unless it is whole or may end there.
pub fn rest(thread: pid_t, (call, [a, b, c, d, e, f]): Call, done: u64) -> Option<Call> {
    let path = format!("/proc/{thread}/fd/{}", a as u32);
    let file = || std::fs::metadata(&path).ok();
    // Unlike a terminal, `/dev/zero` and its kind give all that is asked for.
    let is_endless =
        || file().is_some_and(|it| it.file_type().is_char_device() && it.rdev() >> 8 == 1);
    let waits_for_all = |flags: u64| {
        flags as i32 & !(libc::MSG_NOSIGNAL | libc::MSG_CMSG_CLOEXEC) == libc::MSG_WAITALL
            && is_stream(&path)
    };
    let left = |length: u64| length.checked_sub(done).filter(|left| *left > 0);
    let on_piece = |call, list, count, flags| {
        let pieces = words(thread, list, 2 * u64::min(count, 1024))?;
        let (address, length) = next_piece(pieces.chunks(2).map(|it| (it[0], it[1])), done)?;
        Some((call, [a, address, length, flags, 0, 0]))
    };
    match call {
        READ | PREAD if is_endless() => Some((READ, [a, b + done, left(c)?, 0, 0, 0])),
        READV if is_endless() => on_piece(READ, b, c, 0),
        GETRANDOM => Some((call, [a + done, left(b)?, c, 0, 0, 0])),
        RECVFROM if waits_for_all(d) => Some((call, [a, b + done, left(c)?, d, 0, 0])),
        // It gives a pipe only what fits.
        SENDFILE if !file()?.file_type().is_fifo() => Some((call, [a, b, c, left(d)?, 0, 0])),
        COPY_FILE_RANGE => Some((call, [a, b, c, d, left(e)?, f])),
        PWRITEV2 if d == u64::MAX && f as u32 == 0 => on_piece(WRITE, b, c, 0),
        SENDMSG | RECVMSG => {
            let [_, _, list, count, control] = words(thread, b, 5)?[..] else { return None };
            match call {
                SENDMSG => on_piece(SENDTO, list, count, c),
                // A further call would drop the descriptors that come with the rest.
                _ if control == 0 && waits_for_all(c) => on_piece(RECVFROM, list, count, c),
                _ => None,
            }
        }
        _ => None,
    }
}

/// The address and length of what follows the first `done` bytes, up to the end of its piece.
pub fn next_piece(
    pieces: impl IntoIterator<Item = (u64, u64)>,
    mut done: u64,
) -> Option<(u64, u64)> {
    for (address, length) in pieces {
        match done.checked_sub(length) {
            Some(beyond) => done = beyond,
            None => return Some((address.wrapping_add(done), length - done)),
        }
    }
    None
}

/// On any other socket, a further call would join two messages.
fn is_stream(path: &str) -> bool {
    let mut name = [0u8; 32];
    rustix::fs::getxattr(path, "system.sockprotoname", &mut name[..]).is_ok()
        && (name.starts_with(b"UNIX-STREAM") || name.starts_with(b"TCP"))
}

fn words(thread: pid_t, address: u64, count: u64) -> Option<Vec<u64>> {
    let mut words = vec![[0u8; 8]; count as usize];
    let memory = File::open(format!("/proc/{thread}/mem")).ok()?;
    memory.read_exact_at(words.as_flattened_mut(), address).ok()?;
    Some(words.into_iter().map(u64::from_ne_bytes).collect())
}
