//! A program of its own, which is process 2 of a sandbox. It runs its arguments as a command, and stays
//! until that has ended and every process has closed the output.
//!
//! It inherits the background jobs of a script that ends without waiting for them, and so learns their
//! statuses. A watched shell lists those jobs in `/proc/2/fd/9`: a process id and a text on each line.
//! It adds the line `kill` before its script sends a signal, `signal` if a program of the script might, and a
//! process id after a minus sign when a trap dismisses that job.
//! Other orphans are not judged, since nothing tells whether their failure was expected.

use std::collections::HashMap;
use std::ffi::{c_int, c_ulong};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::fd::AsRawFd;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitCode, ExitStatus};
use std::time::{Duration, Instant};

const PR_SET_CHILD_SUBREAPER: c_int = 36;
const O_CLOEXEC: c_int = 0o2_000_000;
const F_SETFD: c_int = 2;
const FD_CLOEXEC: c_int = 1;
const WNOHANG: c_int = 1;
const LIST_FD: c_int = 9;
/// Process 1 takes the end of this pipe for ours, so the command must not inherit it.
const RUNNING_FD: c_int = 7;
/// The signals by which a job is told to stop: HUP, INT and TERM. They may also come from outside the sandbox.
const DISMISSALS: [c_int; 3] = [1, 2, 15];
/// The job's reader has enough.
const SIGPIPE: c_int = 13;
/// The kernel sends this one too, when memory is short.
const SIGKILL: c_int = 9;
/// Many programs close their output just before they end.
const LAST_WORDS: Duration = Duration::from_secs(5);

// SAFETY: these are the C library's declarations, with a reference for a pointer.
unsafe extern "C" {
    fn prctl(option: c_int, ...) -> c_int;
    fn fcntl(descriptor: c_int, command: c_int, ...) -> c_int;
    fn dup3(from: c_int, to: c_int, flags: c_int) -> c_int;
    safe fn waitpid(process: c_int, status: &mut c_int, options: c_int) -> c_int;
}

/// The jobs that scripts have left behind.
struct Jobs {
    list: BufReader<File>,
    line: Vec<u8>,
    running: HashMap<u32, String>,
    has_script_killed: bool,
    may_script_signal: bool,
}

impl Jobs {
    fn inherit() -> io::Result<Jobs> {
        let path = "/dev/shm/jobs";
        let list = File::create_new(path)?;
        fs::remove_file(path)?;
        // SAFETY: these calls take only integers, and nothing here owns the descriptor that is replaced.
        if unsafe {
            prctl(PR_SET_CHILD_SUBREAPER, 1 as c_ulong) < 0
                || fcntl(RUNNING_FD, F_SETFD, FD_CLOEXEC) < 0
                || dup3(list.as_raw_fd(), LIST_FD, O_CLOEXEC) < 0
        } {
            return Err(io::Error::last_os_error());
        }
        Ok(Jobs {
            list: BufReader::new(list),
            line: Vec::new(),
            running: HashMap::new(),
            has_script_killed: false,
            may_script_signal: false,
        })
    }

    /// Takes a child that has ended, with its status as a shell gives it. A failed job ends this program.
    fn reap(&mut self, options: c_int) -> io::Result<Option<(u32, c_int)>> {
        let mut status = 0;
        let child = waitpid(-1, &mut status, options);
        while self.list.read_until(b'\n', &mut self.line)? > 0 && self.line.ends_with(b"\n") {
            let line = String::from_utf8_lossy(&self.line);
            if let Some((job, text)) = line.split_once(' ') {
                self.running.extend(job.parse().map(|job| (job, text.trim().to_owned())));
            } else if let Some(Ok(job)) = line.trim().strip_prefix('-').map(str::parse) {
                self.running.remove(&job);
            }
            self.has_script_killed |= line == "kill\n";
            self.may_script_signal |= self.has_script_killed || line == "signal\n";
            self.line.clear();
        }
        let Ok(child @ 1..) = u32::try_from(child) else { return Ok(None) };
        let status = ExitStatus::from_raw(status);
        let status = status.code().unwrap_or_else(|| 128 + status.signal().unwrap_or(0));
        let signal = status - 128;
        let is_dismissed = signal == SIGPIPE
            || (DISMISSALS.contains(&signal) && self.may_script_signal)
            || (signal == SIGKILL && self.has_script_killed);
        let has_failed = status != 0 && !is_dismissed;
        if let Some(text) = self.running.remove(&child).filter(|_| has_failed) {
            fs::write("/proc/1/fd/8", format!("failed with status {status} in `{text}`\n"))?;
            std::process::exit(1);
        }
        Ok(Some((child, status)))
    }

    fn is_any_ending(&self) -> bool {
        let has = |job, name| fs::symlink_metadata(format!("/proc/{job}/{name}")).is_ok();
        self.running.keys().any(|job| has(job, "stat") && !has(job, "fd/1"))
    }
}

fn main() -> io::Result<ExitCode> {
    let mut jobs = Jobs::inherit()?;
    let (output, writer) = io::pipe()?;
    let arguments = std::env::args_os().skip(1);
    let command = Command::new("/usr/bin/env").args(arguments).stdout(writer).spawn()?.id();
    let cat = Command::new("/bin/cat").stdin(output).spawn()?.id();
    let (mut awaited, mut worst) = (vec![command, cat], 0);
    while !awaited.is_empty() {
        let (child, status) = jobs.reap(0)?.ok_or_else(io::Error::last_os_error)?;
        if awaited.contains(&child) {
            awaited.retain(|&other| other != child);
            worst = worst.max(status);
        }
    }
    let closed = Instant::now();
    loop {
        while jobs.reap(WNOHANG)?.is_some() {}
        if worst != 0 || !jobs.is_any_ending() || closed.elapsed() > LAST_WORDS {
            return Ok(ExitCode::from(worst as u8));
        }
        std::thread::sleep(Duration::from_millis(2));
    }
}
