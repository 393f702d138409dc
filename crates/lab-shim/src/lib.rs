//! Slow disks, full disks and wrong clocks, for programs that do not know it.
//!
//! The lab preloads this library into every program on a node. It stands in front of a few
//! functions of the C library, and obeys [`Knobs`] in a file that all of the node's processes map,
//! so that a change takes effect at once. With every knob at zero it only passes calls on.
//!
//! Cargo builds it as a plain library, which exports nothing. The lab's build script builds it
//! again with `--cfg preload` and embeds the result, so there is no second file to find. It uses
//! neither `std` nor the heap: it is loaded a thousand times, and may be called before `main` or
//! from a signal handler.

#![no_std]

#[cfg_attr(not(preload), allow(dead_code))]
mod hooks;

use core::ffi::CStr;
use core::sync::atomic::{AtomicI64, Ordering::Relaxed};

/// The environment variable that names the file of [`Knobs`].
pub const KNOBS_VARIABLE: &CStr = c"SLUICE_LAB_KNOBS";

/// The room for [`Knobs::folder`].
pub const FOLDER_BYTES: usize = 2048;

/// Reading time that a node may save up. It lets a reader work on one block while the next is
/// "being read", as read-ahead would, and absorbs oversleeping.
pub const BURST_NS: i64 = 50_000_000;

/// The state of one node's hardware.
#[repr(C)]
pub struct Knobs {
    /// Input read in a second. 0 is unlimited.
    pub read_bytes_per_s: AtomicI64,
    /// Unless 0, blobs are read at no cost, as if from the page cache.
    pub blobs_are_cached: AtomicI64,
    /// Unless 0, writes to the node's disk fail.
    pub disk_full: AtomicI64,
    /// Added to each sync.
    pub sync_delay_ns: AtomicI64,
    /// Added to the wall clock.
    pub clock_offset_ns: AtomicI64,
    /// How much has been read at a limited speed.
    pub read_bytes: AtomicI64,
    /// The monotonic time at which all reads so far are paid for.
    pub paid_until_ns: AtomicI64,
    /// The node's folder, which holds `disk` and `input`, padded with zeros.
    pub folder: [u8; FOLDER_BYTES],
}

impl Knobs {
    /// Pays for a read, and returns the monotonic time at which it may return.
    fn charge(&self, bytes: i64, bytes_per_s: i64, now_ns: i64) -> i64 {
        let cost_ns = bytes.saturating_mul(1_000_000_000) / bytes_per_s;
        let after = |paid_ns: i64| paid_ns.max(now_ns - BURST_NS).saturating_add(cost_ns);
        let (Ok(before) | Err(before)) =
            self.paid_until_ns.fetch_update(Relaxed, Relaxed, |at| Some(after(at)));
        after(before)
    }

    /// What follows the node's folder in `path`, if it lies there.
    fn inside<'a>(&self, path: &'a [u8]) -> Option<&'a [u8]> {
        path.strip_prefix(self.folder.split(|&byte| byte == 0).next()?)?.strip_prefix(b"/")
    }

    fn is_on_disk(&self, path: &[u8]) -> bool {
        self.inside(path).is_some_and(|rest| rest.starts_with(b"disk"))
    }

    /// Whether reading `path` is reading input: a blob, what an earlier job has kept, or any file
    /// but scratch, a reference or the system's.
    fn is_input(&self, path: &[u8]) -> bool {
        const SYSTEM: [&[u8]; 6] = [b"/proc/", b"/sys/", b"/dev/", b"/etc/", b"/usr/", b"/lib/"];
        const REFERENCE: [&[u8]; 5] = [b".fa", b".fasta", b".fna", b".fai", b".pem"];
        const SLOW: [&[u8]; 3] = [b"input/", b"disk/blobs/", b"disk/kept/"];
        let is_cached = self.blobs_are_cached.load(Relaxed) != 0;
        let placed = match self.inside(path) {
            Some(rest) if is_cached && rest.starts_with(b"disk/blobs/") => false,
            Some(rest) => SLOW.iter().any(|folder| rest.starts_with(folder)),
            None => path.starts_with(b"/") && !SYSTEM.iter().any(|folder| path.starts_with(folder)),
        };
        placed && !REFERENCE.iter().any(|ending| path.ends_with(ending))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn knobs() -> Knobs {
        let mut folder = [0; FOLDER_BYTES];
        folder[..13].copy_from_slice(b"/lab/worker-1");
        let zero = AtomicI64::default;
        let (read_bytes_per_s, disk_full, sync_delay_ns) = (zero(), zero(), zero());
        Knobs {
            read_bytes_per_s,
            blobs_are_cached: zero(),
            disk_full,
            sync_delay_ns,
            clock_offset_ns: zero(),
            read_bytes: zero(),
            paid_until_ns: zero(),
            folder,
        }
    }

    #[test]
    fn late_wakings_do_not_lower_the_rate_and_idleness_is_not_saved_up() {
        const SECOND: i64 = 1_000_000_000;
        let (knobs, mut now_ns) = (knobs(), 100 * SECOND);
        for _ in 0..1000 {
            now_ns = now_ns.max(knobs.charge(10_000, 1_000_000, now_ns)) + 3_000_000;
        }
        assert_eq!(now_ns, 110 * SECOND - BURST_NS + 3_000_000);
    }

    #[test]
    fn a_cache_makes_only_blobs_quick() {
        let knobs = Knobs { blobs_are_cached: 1.into(), ..knobs() };
        assert!(!knobs.is_input(b"/lab/worker-1/disk/blobs/7"));
        assert!(knobs.is_input(b"/lab/worker-1/input/a.bam") && knobs.is_input(b"/data/a.bam"));
    }

    #[test]
    fn only_input_is_slow() {
        assert!(knobs().is_input(b"/lab/worker-1/disk/kept/7"));
        for path in ["/lab/worker-1/input/a.bam", "/lab/worker-1/disk/blobs/7", "/data/a.bam"] {
            assert!(knobs().is_input(path.as_bytes()), "{path}");
        }
        for path in ["/lab/worker-1/disk/scratch/run", "/data/ref.fa", "/proc/1/stat", "pipe:[9]"] {
            assert!(!knobs().is_input(path.as_bytes()), "{path}");
        }
        assert!(knobs().is_on_disk(b"/lab/worker-1/disk/log"));
        assert!(!knobs().is_on_disk(b"/lab/worker-10/disk/log"));
    }
}
