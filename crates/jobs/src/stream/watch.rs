//! Counts a sandbox's processes, weighs its memory and looks at its disk, and kills it if it takes too
//! much of any.
//!
//! A script that ignores a failed call gives a short answer. So a limit ends the whole command, and
//! leaves a [`Verdict`] that fails the try whatever the command's status. Nothing here touches the
//! command's calls. Where one of them may have been refused, the verdict is doubt.

use super::limits::{Room, Shares};
use super::machine::Machine;
use super::memory::{self, Scale};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Signal, pidfd_send_signal};
use sluice_protocol::units::show_bytes;
use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A look that takes long is followed by a longer rest, up to this.
const MAX_REST: Duration = Duration::from_millis(250);
/// A busy machine seldom keeps the watch waiting for so long. A pause does.
const LONG_ABSENCE: Duration = Duration::from_secs(1);
/// About what a command can write into the page cache.
const WRITTEN_BYTES_PER_S: f64 = 2e9;

/// Why a try has failed. The texts are the rest of a sentence about the command.
pub enum Verdict {
    /// It took more than its share.
    Excess(String),
    /// Its disk had only so many bytes left.
    LittleRoom(u64),
    /// It may have been refused something, so that neither its answer nor its failure means anything.
    Doubt(&'static str),
    /// The same for its answer. Its failure counts, since it may be the cause of the trouble.
    Trouble(&'static str),
}

/// What the threads that serve one sandbox share.
pub struct Watch {
    /// The process of bubblewrap, and a pidfd of it.
    root: i32,
    pub exit: OwnedFd,
    /// A pidfd of the sandbox's process 1, from before the command starts.
    pub init: OnceLock<OwnedFd>,
    shares: Shares,
    verdict: OnceLock<Verdict>,
    was_paused: AtomicBool,
}

#[derive(Default)]
pub struct Count {
    pub threads: u64,
    /// The youngest thread of each process, and the thread that started the process. The first
    /// thread would not do, since it may have ended.
    pub processes: Vec<(i32, i32)>,
}

impl Watch {
    pub fn new(root: i32, exit: OwnedFd, shares: Shares) -> Watch {
        let (init, verdict, was_paused) = Default::default();
        Watch { root, exit, init, shares, verdict, was_paused }
    }

    pub fn was_paused(&self) -> bool {
        self.was_paused.load(Relaxed)
    }

    pub fn verdict(&self) -> Option<&Verdict> {
        self.verdict.get()
    }

    pub fn stop(&self, verdict: Verdict) {
        let _ = self.verdict.set(verdict);
        self.kill();
    }

    pub fn stop_for_processes(&self) {
        let share = self.shares.processes;
        self.stop(Verdict::Excess(format!(
            "had more than the {share} processes and threads that it may"
        )));
    }

    /// Killing bubblewrap would rely on a parent-death signal, which a hostile command can turn off
    /// in process 1 with ptrace. Bubblewrap exits once the pid namespace is empty.
    pub fn kill(&self) {
        let _ = pidfd_send_signal(self.init.get().unwrap_or(&self.exit), Signal::KILL);
    }

    /// The count includes bubblewrap itself.
    fn is_too_many(&self, count: &Count) -> bool {
        count.threads > self.shares.max_threads() + 1
    }

    /// Counts no further than is needed to see that there are too many.
    fn count(&self) -> Count {
        let (mut left, mut count) = (vec![(self.root, 0)], Count::default());
        while let Some((process, parent)) = left.pop().filter(|_| !self.is_too_many(&count)) {
            let mut youngest = process;
            for entry in
                fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten()
            {
                youngest = entry.file_name().to_string_lossy().parse().unwrap_or(process);
                let children =
                    fs::read_to_string(entry.path().join("children")).unwrap_or_default();
                left.extend(
                    children.split(' ').filter_map(|it| Some((it.parse().ok()?, youngest))),
                );
                count.threads += 1;
            }
            count.processes.push((youngest, parent));
        }
        count
    }

    /// Keeps looking until the sandbox has ended, and once more then. Process 1 counts too, but a
    /// hostile command could subvert it.
    pub fn run(&self, mut scale: Scale, machine: &mut Machine, room: &Room, mut writes: Writes) {
        let (mut free, mut looked) = (room.free_bytes(), writes.began);
        let (mut due, mut has_ended) = (looked + LOOK_EVERY, false);
        // What it would have had to write since the last count to come close to filling the disk.
        let spare_of = |free: u64| free.saturating_sub(room.reserve() / 2);
        let mut spare_at_count = spare_of(free);
        while !has_ended {
            has_ended =
                self.ends_within(room.look_every().min(machine.look_every()).min(LOOK_EVERY));
            machine.look_if_due();
            let spare = spare_of(free);
            free = room.free_bytes();
            let absence = std::mem::replace(&mut looked, Instant::now()).elapsed();
            self.was_paused.fetch_or(absence > LONG_ABSENCE, Relaxed);
            if free < room.reserve() {
                return self.stop(Verdict::LittleRoom(free));
            }
            let is_late = |by: Duration| by.as_secs_f64() * WRITTEN_BYTES_PER_S > spare as f64;
            if looked < due && !is_late(absence) && !has_ended {
                continue;
            }
            let count = self.count();
            if self.is_too_many(&count) && self.is_too_many(&self.count()) {
                return self.stop_for_processes();
            }
            // It may have filled the disk and then removed its files. So may others, given time.
            let has_written_much = writes.since_last_look(&count) > spare_at_count;
            // A pause may also have come during this very look.
            let absence = absence.max(looked.elapsed());
            self.was_paused.fetch_or(absence > LONG_ABSENCE, Relaxed);
            if is_late(absence) && (has_written_much || absence > LONG_ABSENCE) {
                let free = room.free_bytes();
                return self.stop(match free < room.reserve() {
                    true => Verdict::LittleRoom(free),
                    false => Verdict::Doubt("may have found its disk full between two looks"),
                });
            }
            spare_at_count = spare_of(free);
            self.check_memory(&count, &mut scale);
            due = Instant::now() + (looked.elapsed() * 4).clamp(LOOK_EVERY, MAX_REST);
        }
    }

    fn check_memory(&self, count: &Count, scale: &mut Scale) {
        let Some(memory) = self.shares.memory else { return };
        let at_most = scale.quickly(count);
        if at_most <= memory.when_short {
            return;
        }
        let (limit, when) = match memory::is_short() {
            true => (memory.when_short, " while its machine is short of memory"),
            false => (memory.most, ""),
        };
        // Pages that pass from a process that ends to its siblings can be weighed twice, but only once.
        if at_most > limit && scale.exactly(count) > limit && scale.exactly(&self.count()) > limit {
            let limit = show_bytes(limit);
            self.stop(Verdict::Excess(format!(
                "held more than the {limit} of memory that it may{when} (see the worker's --memory)"
            )));
        }
    }

    fn ends_within(&self, span: Duration) -> bool {
        let span = Timespec::try_from(span).unwrap_or_default();
        poll(&mut [PollFd::new(&self.exit, PollFlags::IN)], Some(&span)) == Ok(1)
    }
}

/// How much a sandbox has written, to files or anywhere else.
pub struct Writes {
    /// Bubblewrap's figures, which end up including all others. Once it has ended, only root can open them.
    of_root: Option<File>,
    total: u64,
    /// Before the command was let go. The watch's thread may get to run much later.
    began: Instant,
}

impl Writes {
    pub fn of(watch: &Watch) -> Writes {
        let of_root = File::open(format!("/proc/{}/io", watch.root)).ok();
        Writes { of_root, total: 0, began: Instant::now() }
    }

    /// A process's figure includes the children that it has waited for. Parents are read first, so none
    /// counts twice.
    fn since_last_look(&mut self, count: &Count) -> u64 {
        let mut root = [0; 512];
        let length = self.of_root.as_ref().and_then(|it| it.read_at(&mut root, 0).ok());
        let root = String::from_utf8_lossy(&root[..length.unwrap_or(0)]).into_owned();
        let others = count.processes.iter().skip(1).map(|(thread, _)| memory::read(*thread, "io"));
        let written = |figures: String| -> Option<u64> {
            figures.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse().ok())
        };
        let more = ([root].into_iter().chain(others).filter_map(written).sum::<u64>())
            .saturating_sub(self.total);
        self.total += more;
        more
    }
}
