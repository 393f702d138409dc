//! One run of a user's command: one thread writes its input, reads its output and watches for a
//! hang. Afterwards the command is killed with everything that it started.

use super::limits::{Room, Shares};
use super::refusals::Quotable;
use super::sandbox::{Mounts, SHIPPED, Sandbox};
use super::shells::Shells;
use super::watch::Verdict;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sluice_mapreduce::{AFTER_A_PAUSE, Failure, Result, TempFolder, Workspace, disk, unwritable};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

const CHUNK_BYTES: usize = 64 << 10;
/// How much of the end of standard error goes into a failure.
const STDERR_TAIL_BYTES: usize = 2 << 10;
/// And how much into a warning.
const WARNED_BYTES: usize = 300;
/// For a script that works in a terminal, and fails here.
const ADVICE: &str = " (where a failure is expected, test it with `if` or `||`, as in \
    `{ grep WORD || test $? = 1; } | sort`, or give --lenient-shell)";

/// What all of a job's commands share.
pub struct Launcher {
    pub shipped: TempFolder,
    /// From the shipped files.
    pub quotable: Quotable,
    /// None if scripts may go on after a failure.
    pub shells: Option<Shells>,
    /// The standard error of the commands that have succeeded, until it is taken.
    pub warnings: Arc<Mutex<Vec<String>>>,
    pub secrets: Vec<PathBuf>,
    pub shares: Shares,
    pub timeout: Duration,
}

impl Launcher {
    /// Starts `command` in a sandbox, with a new working folder. `who` names it in errors.
    pub fn start(
        &self,
        who: String,
        command: &str,
        variable: (&str, &str),
        workspace: &Workspace,
    ) -> Result<Script> {
        let folder = TempFolder::create("script-", &workspace.folder)?;
        let (home, shared_memory) = (&folder.path().join("tmp"), &folder.path().join("shm"));
        for mount in [home, shared_memory] {
            std::fs::create_dir(mount).map_err(disk(mount))?;
        }
        let shipped = self.shipped.path();
        for file in shipped.read_dir().map_err(disk(shipped))? {
            file.and_then(|file| {
                let name = file.file_name();
                std::os::unix::fs::symlink(Path::new(SHIPPED).join(&name), home.join(name))
            })
            .map_err(disk(home))?;
        }
        let room = Room::of(&workspace.folder);
        let mounts = Mounts {
            home,
            shared_memory,
            shipped,
            shells: self.shells.as_ref(),
            hidden: &self.secrets,
        };
        // Another try may find a worker that can make a sandbox, or this one may recover.
        let sandbox = Sandbox::start(command, variable, &mounts, self.shares, room.clone());
        let sandbox = sandbox.map_err(|error| {
            Failure::Retryable(format!(
                "{who} was not run, because this machine cannot make a sandbox for it ({error}); \
                 `stream` needs bubblewrap 0.8 or later, and permission to make user namespaces"
            ))
        })?;
        let mut quotable = self.quotable.clone();
        quotable.add(command.as_bytes());
        Ok(Script {
            who,
            sandbox,
            timeout: self.timeout,
            stderr_tail: Vec::new(),
            has_told_of_refusal: false,
            quotable,
            warnings: self.warnings.clone(),
            room,
            folder,
        })
    }

    pub fn take_warnings(&self) -> Vec<String> {
        std::mem::take(&mut self.warnings.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

/// A running command.
pub struct Script {
    who: String,
    sandbox: Sandbox,
    timeout: Duration,
    stderr_tail: Vec<u8>,
    /// The watch misses a quota, and a request for more room than there is. But a program that goes
    /// on after an error seldom keeps its tools from reporting it.
    has_told_of_refusal: bool,
    quotable: Quotable,
    warnings: Arc<Mutex<Vec<String>>>,
    room: Room,
    folder: TempFolder,
}

impl Script {
    /// Gives the command what `feed` appends, until that returns false, and writes what it prints
    /// to `out`.
    pub fn communicate(
        mut self,
        feed: impl FnMut(&mut Vec<u8>) -> Result<bool>,
        out: &mut dyn Write,
    ) -> Result<()> {
        let outcome = self.pump(feed, out).map_err(io::Error::downcast);
        let when = if self.sandbox.watch.was_paused() { AFTER_A_PAUSE } else { "" };
        let what = match (self.sandbox.watch.verdict(), outcome) {
            (Some(Verdict::Excess(what)), _) => what.clone(),
            (Some(&Verdict::LittleRoom(free)), _) => return Err(self.make_room(free)),
            // This does not use up the task's tries.
            (Some(Verdict::Doubt(why)), _) | (Some(Verdict::Trouble(why)), Ok(0)) => {
                return Err(Failure::Damaged(format!("{} {why}{when}", self.who)));
            }
            (Some(Verdict::Trouble(why)), Ok(status)) => {
                format!("{}. It {why}", self.failure(status))
            }
            (None, Ok(0)) if self.has_told_of_refusal => {
                let why = "said that it had no room for a write (\"No space left\" or a quota), and \
                    went on; if it copes with that, keep the report off its standard error";
                return Err(Failure::Damaged(format!("{} {why}{when}", self.who)));
            }
            (None, Ok(0)) => {
                self.pass_on_stderr();
                return Ok(());
            }
            (None, Ok(status)) => self.failure(status),
            (_, Err(Ok(failure))) => return Err(failure),
            (_, Err(Err(error))) if error.kind() == io::ErrorKind::TimedOut => {
                format!(
                    "neither read nor printed for {} s (see --hang-timeout)",
                    self.timeout.as_secs()
                )
            }
            (_, Err(Err(error))) => format!("could not be read or written: {error}"),
        };
        let stderr = String::from_utf8_lossy(&self.stderr_tail);
        Err(Failure::Retryable(match stderr.trim_end() {
            "" => format!("{} {what}, and wrote nothing to standard error", self.who),
            stderr => format!("{} {what}. Its standard error ended:\n{stderr}", self.who),
        }))
    }

    fn failure(&self, status: i32) -> String {
        match &self.sandbox.failure {
            Some(refusal) if refusal.starts_with("failed since") => {
                format!("{refusal} (see --lenient-shell)")
            }
            Some(failure) => format!("{failure}{ADVICE}"),
            None if status == 1 && self.stderr_tail.is_empty() => {
                format!("failed with status 1{ADVICE}")
            }
            None => format!("failed with status {status}"),
        }
    }

    fn pass_on_stderr(&self) {
        let end = &self.stderr_tail[self.stderr_tail.len().saturating_sub(WARNED_BYTES)..];
        if let end @ [_, ..] = end.trim_ascii() {
            let warning =
                format!("{} wrote to standard error: {}", self.who, String::from_utf8_lossy(end));
            self.warnings.lock().unwrap_or_else(PoisonError::into_inner).push(warning);
        }
    }

    /// Ends a command on a disk that is nearly full. The room that this frees tells whose fault that was.
    fn make_room(self, before: u64) -> Failure {
        let Script { who, sandbox, room, folder, .. } = self;
        drop((sandbox, folder));
        match room.free_bytes().saturating_sub(before) >= room.reserve() / 4 {
            true => Failure::Retryable(format!(
                "{who} was stopped, because its files were filling the disk"
            )),
            false => Failure::Disk(format!("the disk has too little room for {who}")),
        }
    }

    /// Runs until the command has exited and its output is closed, and returns its status as a
    /// shell would.
    fn pump(
        &mut self,
        mut feed: impl FnMut(&mut Vec<u8>) -> Result<bool>,
        out: &mut dyn Write,
    ) -> io::Result<i32> {
        self.sandbox.stdin.iter().try_for_each(|pipe| rustix::io::ioctl_fionbio(pipe, true))?;
        let (mut input, mut sent, mut more_input) = (Vec::new(), 0, true);
        let mut chunk = vec![0; CHUNK_BYTES];
        let (mut running, mut idle) = (true, Duration::ZERO);
        loop {
            let Sandbox { stdin, stdout, stderr, watch, .. } = &mut self.sandbox;
            if stdin.is_some() && sent == input.len() {
                input.clear();
                sent = 0;
                while more_input && input.len() < CHUNK_BYTES {
                    more_input = feed(&mut input).map_err(io::Error::other)?;
                }
                self.quotable.add(&input);
                stdin.take_if(|_| input.is_empty());
            }

            // Only time spent waiting for the command counts against it, and not that spent on our
            // own disk.
            let is_over = !running && stdout.is_none();
            let left = self.timeout.checked_sub(idle).ok_or(io::ErrorKind::TimedOut)?;
            let waiting_since = Instant::now();
            let [writable, printed, has_stderr, exited] = wait_for(
                [
                    stdin.as_ref().map(|pipe| (pipe.as_fd(), PollFlags::OUT)),
                    stdout.as_ref().map(|pipe| (pipe.as_fd(), PollFlags::IN)),
                    stderr.as_ref().map(|pipe| (pipe.as_fd(), PollFlags::IN)),
                    running.then(|| (watch.exit.as_fd(), PollFlags::IN)),
                ],
                if is_over { Duration::ZERO } else { left },
            )?;
            idle =
                if writable || printed { Duration::ZERO } else { idle + waiting_since.elapsed() };
            running &= !exited;

            if writable && let Some(pipe) = stdin {
                match pipe.write(&input[sent..]) {
                    Ok(bytes) => sent += bytes,
                    // It wants no more, as `head` does. Its status will tell whether that was on
                    // purpose.
                    Err(error) if error.kind() == io::ErrorKind::BrokenPipe => *stdin = None,
                    Err(error) => return Err(error),
                }
            }
            if printed {
                let failed = |error: io::Error| {
                    io::Error::other(error.downcast().unwrap_or_else(unwritable))
                };
                out.write_all(read_or_close(stdout, &mut chunk)?).map_err(failed)?;
            }
            if has_stderr {
                let seen_bytes = self.stderr_tail.len();
                self.stderr_tail.extend_from_slice(read_or_close(stderr, &mut chunk)?);
                self.has_told_of_refusal |=
                    self.quotable.is_reported_in(&self.stderr_tail, seen_bytes);
                self.stderr_tail.drain(..self.stderr_tail.len().saturating_sub(STDERR_TAIL_BYTES));
            }
            if is_over {
                return self.sandbox.wait();
            }
        }
    }
}

/// Which of the descriptors are ready, after at most `timeout`.
fn wait_for(
    wanted: [Option<(BorrowedFd<'_>, PollFlags)>; 4],
    timeout: Duration,
) -> io::Result<[bool; 4]> {
    let mut polled: Vec<_> =
        wanted.iter().flatten().map(|(fd, events)| PollFd::new(fd, *events)).collect();
    let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
    rustix::io::retry_on_intr(|| poll(&mut polled, Some(&timeout)))?;
    let mut ready = polled.iter().map(|fd| !fd.revents().is_empty());
    Ok(wanted.map(|fd| fd.is_some() && ready.next() == Some(true)))
}

fn read_or_close<'a>(pipe: &mut Option<impl Read>, chunk: &'a mut [u8]) -> io::Result<&'a [u8]> {
    let bytes = pipe.as_mut().map_or(Ok(0), |pipe| pipe.read(chunk))?;
    pipe.take_if(|_| bytes == 0);
    Ok(&chunk[..bytes])
}
