//! The calls that the [filter](super::limits::filter) stops for the [tracer](super::tracer): those that
//! start a process or a thread, and those that a signal can leave half done or make fail.

use {Kind::*, When::*};

pub const X32_BIT: u32 = 0x4000_0000;
/// A pipe takes so much whole or not at all, and a device gives so much before it looks for signals.
const PAGE: u32 = 4096;
const WAIT_FOR_ALL: u32 = libc::MSG_WAITALL as u32;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Start,
    /// It is [finished](super::interrupted::Write) if it returns short.
    Write,
    /// It is shielded if it reads a device, such as `/dev/zero`. Signals shorten no other read.
    Read,
    /// It is [shielded](super::interrupted::Shield).
    Other,
    /// It is [restarted](super::interrupted::after_call) if it fails with `EINTR`.
    Wait,
}

/// Arguments are numbered from 0.
#[derive(Clone, Copy)]
pub enum When {
    Always,
    Above(u32, u32),
    HasBit(u32, u32),
}

/// Each with its number on x86-64 and on i386.
pub const CALLS: [([Option<u32>; 2], When, Kind); 28] = [
    ([Some(56), Some(120)], Always, Start),         // clone
    ([Some(435), Some(435)], Always, Start),        // clone3
    ([Some(57), Some(2)], Always, Start),           // fork
    ([Some(58), Some(190)], Always, Start),         // vfork
    ([Some(1), Some(4)], Above(2, PAGE), Write),    // write
    ([Some(20), Some(146)], Always, Write),         // writev
    ([Some(44), Some(369)], Above(2, PAGE), Write), // sendto
    ([Some(0), Some(3)], Above(2, PAGE), Read),     // read
    ([Some(17), Some(180)], Above(2, PAGE), Read),  // pread64
    ([Some(19), Some(145)], Always, Read),          // readv
    ([Some(46), Some(370)], Always, Other),         // sendmsg
    ([Some(307), Some(345)], Always, Other),        // sendmmsg
    ([Some(45), Some(371)], HasBit(3, WAIT_FOR_ALL), Other), // recvfrom
    ([Some(47), Some(372)], HasBit(2, WAIT_FOR_ALL), Other), // recvmsg
    ([Some(299), Some(337)], Always, Other),        // recvmmsg
    ([None, Some(102)], Always, Other),             // socketcall
    ([Some(40), Some(187)], Always, Other),         // sendfile
    ([None, Some(239)], Always, Other),             // sendfile64
    ([Some(326), Some(377)], Always, Other),        // copy_file_range
    ([Some(328), Some(379)], Always, Other),        // pwritev2
    ([Some(318), Some(355)], Above(1, 256), Other), // getrandom
    ([Some(232), Some(256)], Above(3, 0), Wait),    // epoll_wait
    ([Some(281), Some(319)], Above(3, 0), Wait),    // epoll_pwait
    ([Some(441), Some(441)], Always, Wait),         // epoll_pwait2
    ([Some(128), Some(177)], Always, Wait),         // rt_sigtimedwait
    ([Some(65), None], Always, Wait),               // semop
    ([Some(220), Some(420)], Always, Wait),         // semtimedop
    ([Some(208), Some(247)], Always, Wait),         // io_getevents
];

/// A program can make calls of the other width, which are not found. It must not escape the count so.
pub fn kind(call: u32, has_32_bits: bool) -> Kind {
    let found = CALLS.iter().find(|it| it.0[usize::from(has_32_bits)] == Some(call & !X32_BIT));
    found.map_or(Start, |it| it.2)
}
