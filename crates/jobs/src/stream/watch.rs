//! Counts a sandbox's processes and weighs its memory, and kills it if it has too much of either.
//!
//! A limit never makes a call fail, since a script that ignored the error would give a short answer.
//! It ends the whole command, and leaves a verdict that fails the task whatever the command's status.

use super::limits::Shares;
use super::memory::{self, Scale};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Signal, pidfd_send_signal};
use sluice_protocol::units::show_bytes;
use std::fs;
use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A look that takes long is followed by a longer rest, up to this.
const MAX_REST: Duration = Duration::from_millis(250);

/// What the threads that serve one sandbox share.
pub struct Watch {
    /// The process of bubblewrap, and a pidfd of it.
    root: i32,
    pub exit: OwnedFd,
    /// A pidfd of the sandbox's process 1, from before the command starts.
    pub init: OnceLock<OwnedFd>,
    shares: Shares,
    kills_at_start: u64,
    verdict: OnceLock<String>,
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
        let (init, verdict) = Default::default();
        Watch { root, exit, init, shares, kills_at_start: memory::kills_by_kernel(), verdict }
    }

    /// Why the command was stopped, as the rest of a sentence about it.
    pub fn verdict(&self) -> Option<&str> {
        self.verdict.get().map(|it| &**it)
    }

    pub fn stop(&self, verdict: String) {
        let _ = self.verdict.set(verdict);
        self.kill();
    }

    /// Killing bubblewrap would rely on a parent-death signal, which a hostile command can turn off
    /// in a process 1 that nobody traces. Bubblewrap exits once the pid namespace is empty.
    pub fn kill(&self) {
        let _ = pidfd_send_signal(self.init.get().unwrap_or(&self.exit), Signal::KILL);
    }

    /// One more than the command's share, which is bubblewrap's own.
    pub fn max_threads(&self) -> u64 {
        self.shares.processes + 1
    }

    /// If not, this stops the command.
    pub fn allows_threads(&self, threads: u64) -> bool {
        if threads > self.max_threads() {
            let share = self.shares.processes;
            self.stop(format!("had more than the {share} processes and threads that it may"));
        }
        threads <= self.max_threads()
    }

    /// A script may have killed its own helper, or may not know that the kernel has.
    pub fn one_was_killed(&self) {
        if memory::kills_by_kernel() > self.kills_at_start {
            self.stop("had a process killed while its machine ran out of memory".into());
        }
    }

    /// Counts no further than is needed to see that there are too many.
    pub fn count(&self) -> Count {
        let (mut left, mut count) = (vec![(self.root, 0)], Count::default());
        while let Some((process, parent)) =
            left.pop().filter(|_| count.threads <= self.max_threads())
        {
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

    /// Keeps looking until the sandbox has ended. The tracer has counted most threads before they
    /// began, but not those that the kernel starts for a program.
    pub fn run(&self, mut scale: Scale) {
        let mut rest = LOOK_EVERY;
        while !self.ends_within(rest) {
            let (began, count) = (Instant::now(), self.count());
            if self.allows_threads(count.threads) {
                self.check_memory(&count, &mut scale);
            }
            rest = (began.elapsed() * 4).clamp(LOOK_EVERY, MAX_REST);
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
            self.stop(format!(
                "held more than the {limit} of memory that it may{when} (see the worker's --memory)"
            ));
        }
    }

    fn ends_within(&self, span: Duration) -> bool {
        let span = Timespec::try_from(span).unwrap_or_default();
        poll(&mut [PollFd::new(&self.exit, PollFlags::IN)], Some(&span)) == Ok(1)
    }
}
