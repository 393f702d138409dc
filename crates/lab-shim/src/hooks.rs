//! The functions that stand in front of the C library's, on 64-bit Linux.

use crate::{KNOBS_VARIABLE, Knobs};
use core::ffi::{CStr, c_char, c_int, c_void};
use core::fmt::Write;
use core::ptr::null_mut;
use core::sync::atomic::{AtomicI64, AtomicPtr, Ordering::Relaxed};

const SECOND_NS: i64 = 1_000_000_000;
/// A read that waits notices within so long that its fault has ended.
const LOOK_AGAIN_NS: i64 = SECOND_NS / 4;
const CLOCK_REALTIME: c_int = 0;
const CLOCK_MONOTONIC: c_int = 1;
const CLOCK_REALTIME_COARSE: c_int = 5;
const TIMER_ABSTIME: c_int = 1;
const EINTR: c_int = 4;
const ENOSPC: c_int = 28;
const O_RDWR: c_int = 2;
const PROT_READ_WRITE: c_int = 3;
const MAP_SHARED: c_int = 1;
const RTLD_NEXT: isize = -1;

/// Seconds and nanoseconds.
type Timespec = [i64; 2];
/// The start of `struct statvfs`: two block sizes, then blocks in all, free, and free to anyone.
type Statvfs = [u64; 5];

#[link(name = "c")]
unsafe extern "C" {
    fn __errno_location() -> *mut c_int;
    fn clock_nanosleep(clock: c_int, flags: c_int, until: &Timespec, left: *mut Timespec) -> c_int;
    fn close(fd: c_int) -> c_int;
    fn dlsym(handle: isize, name: *const u8) -> *mut c_void;
    fn getenv(name: *const c_char) -> *const c_char;
    fn mmap(
        at: usize,
        bytes: usize,
        protection: c_int,
        flags: c_int,
        fd: c_int,
        offset: i64,
    ) -> *mut Knobs;
    fn open(path: *const c_char, flags: c_int, ...) -> c_int;
    fn readlink(path: *const u8, into: *mut u8, room: usize) -> isize;
}

#[cfg(preload)]
#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    unsafe extern "C" {
        safe fn abort() -> !;
    }
    abort()
}

static KNOBS: AtomicPtr<Knobs> = AtomicPtr::new(null_mut());

#[cfg_attr(preload, used, unsafe(link_section = ".init_array"))]
static ON_LOAD: extern "C" fn() = map_knobs;

extern "C" fn map_knobs() {
    // SAFETY: the strings end in a zero, and the lab made the file as long as `Knobs`.
    unsafe {
        let path = getenv(KNOBS_VARIABLE.as_ptr());
        let fd = if path.is_null() { -1 } else { open(path, O_RDWR) };
        if fd >= 0 {
            let knobs = mmap(0, size_of::<Knobs>(), PROT_READ_WRITE, MAP_SHARED, fd, 0);
            KNOBS.store(if knobs as isize == -1 { null_mut() } else { knobs }, Relaxed);
            close(fd);
        }
    }
}

/// The knobs and the value of one of them, unless that is zero.
fn turned(knob: impl Fn(&Knobs) -> &AtomicI64) -> Option<(&'static Knobs, i64)> {
    // SAFETY: the pointer is null or to a mapping that is never undone, and whatever changes there
    // is atomic.
    let knobs = unsafe { KNOBS.load(Relaxed).as_ref()? };
    Some((knobs, knob(knobs).load(Relaxed))).filter(|&(_, value)| value != 0)
}

/// Asks the kernel each time, as a table of descriptors would have to follow every way to open or
/// close one.
fn path_of(fd: c_int, test: impl Fn(&[u8]) -> bool) -> bool {
    struct Link([u8; 32], usize);
    impl Write for Link {
        fn write_str(&mut self, text: &str) -> core::fmt::Result {
            self.0[self.1..][..text.len()].copy_from_slice(text.as_bytes());
            self.1 += text.len();
            Ok(())
        }
    }
    let (mut link, mut path) = (Link([0; 32], 0), [0; 4096]);
    let _ = write!(link, "/proc/self/fd/{fd}");
    // SAFETY: the link's name is shorter than its zeroed buffer, and `path` has the room that is
    // claimed.
    let length = unsafe { readlink(link.0.as_ptr(), path.as_mut_ptr(), path.len()) };
    length > 0 && test(&path[..length as usize])
}

fn monotonic_ns() -> i64 {
    let mut now = [0; 2];
    // SAFETY: `now` is a timespec.
    unsafe { clock_gettime(CLOCK_MONOTONIC, &mut now) };
    now[0] * SECOND_NS + now[1]
}

fn sleep_until(monotonic_ns: i64) {
    let until = [monotonic_ns / SECOND_NS, monotonic_ns % SECOND_NS];
    // SAFETY: `until` is a timespec, and the last argument may be null.
    while unsafe { clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, null_mut()) } == EINTR {}
}

fn paced(fd: c_int, bytes: isize) -> isize {
    if let Some((knobs, _)) = turned(|knobs| &knobs.read_bytes_per_s)
        && bytes > 0
        && path_of(fd, |path| knobs.is_input(path))
    {
        knobs.read_bytes.fetch_add(bytes as i64, Relaxed);
        let mut unpaid_bytes = bytes as i64;
        while unpaid_bytes > 0
            && let Some((_, rate)) = turned(|knobs| &knobs.read_bytes_per_s)
        {
            unpaid_bytes = pay(knobs, unpaid_bytes, rate);
        }
    }
    bytes
}

/// Waits for so many bytes, but only while the disk has this rate. Returns how many are left to wait for.
fn pay(knobs: &Knobs, bytes: i64, rate: i64) -> i64 {
    let end_ns = knobs.charge(bytes, rate, monotonic_ns());
    loop {
        let now_ns = monotonic_ns();
        if now_ns >= end_ns {
            return 0;
        }
        if knobs.read_bytes_per_s.load(Relaxed) != rate {
            return bytes.min((end_ns - now_ns).saturating_mul(rate) / SECOND_NS);
        }
        sleep_until(end_ns.min(now_ns + LOOK_AGAIN_NS));
    }
}

fn unless_full(fd: c_int, write: impl FnOnce() -> isize) -> isize {
    if turned(|knobs| &knobs.disk_full)
        .is_some_and(|(knobs, _)| path_of(fd, |path| knobs.is_on_disk(path)))
    {
        // SAFETY: every thread has an errno.
        unsafe { *__errno_location() = ENOSPC };
        return -1;
    }
    write()
}

fn delayed(sync: impl FnOnce() -> c_int) -> c_int {
    if let Some((_, delay_ns)) = turned(|knobs| &knobs.sync_delay_ns) {
        sleep_until(monotonic_ns().saturating_add(delay_ns));
    }
    sync()
}

/// Defines functions that replace their namesakes. In the body, `$real()` makes the original call.
macro_rules! hook {
    ($($name:ident),+: $signature:tt -> $result:ty = |$real:ident| $body:expr) => {
        $(hook!(@one $name $signature $result, $real, $body);)+
    };
    (@one $name:ident ($($argument:ident: $type:ty),*) $result:ty, $real:ident, $body:expr) => {
        #[cfg_attr(preload, unsafe(no_mangle))]
        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            static NEXT: AtomicPtr<c_void> = AtomicPtr::new(null_mut());
            type Original = unsafe extern "C" fn($($type),*) -> $result;
            // SAFETY: the C library has a function of this name and signature, and the caller has
            // given arguments that are valid for it.
            unsafe {
                if NEXT.load(Relaxed).is_null() {
                    let name = concat!(stringify!($name), "\0");
                    NEXT.store(dlsym(RTLD_NEXT, name.as_ptr()), Relaxed);
                }
                let original = core::mem::transmute::<*mut c_void, Original>(NEXT.load(Relaxed));
                let $real = || original($($argument),*);
                $body
            }
        }
    };
}

hook!(read, readv: (fd: c_int, into: *mut c_void, count: usize) -> isize = |real| {
    paced(fd, real())
});
hook!(pread, pread64: (fd: c_int, into: *mut c_void, count: usize, at: i64) -> isize = |real| {
    paced(fd, real())
});
hook!(write, writev: (fd: c_int, from: *const c_void, count: usize) -> isize = |real| {
    unless_full(fd, real)
});
hook!(pwrite, pwrite64: (fd: c_int, from: *const c_void, count: usize, at: i64) -> isize = |real| {
    unless_full(fd, real)
});
hook!(fsync, fdatasync: (fd: c_int) -> c_int = |real| delayed(real));

hook!(statvfs, statvfs64: (path: *const c_char, into: *mut Statvfs) -> c_int = |real| {
    let result = real();
    if let (0, Some((knobs, _))) = (result, turned(|knobs| &knobs.disk_full))
        && knobs.is_on_disk(CStr::from_ptr(path).to_bytes())
    {
        ((*into)[3], (*into)[4]) = (0, 0);
    }
    result
});

hook!(clock_gettime: (clock: c_int, into: *mut Timespec) -> c_int = |real| {
    let result = real();
    if let (0, CLOCK_REALTIME | CLOCK_REALTIME_COARSE) = (result, clock)
        && let Some((_, offset_ns)) = turned(|knobs| &knobs.clock_offset_ns)
    {
        let now_ns = ((*into)[0] * SECOND_NS + (*into)[1]).saturating_add(offset_ns).max(0);
        *into = [now_ns / SECOND_NS, now_ns % SECOND_NS];
    }
    result
});
