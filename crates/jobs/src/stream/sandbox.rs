//! Runs a user's command in a [bubblewrap](https://github.com/containers/bubblewrap) sandbox.
//!
//! The command has its own user, mount, pid, network and IPC namespaces, and no capabilities. It
//! sees the system's programs and its shipped files read-only, and its own folder as `/tmp`. It
//! cannot name any other file, process or socket of the machine, so it cannot harm them, although
//! it runs as the worker's user. It has no keyring, and its processes, memory and files have [limits].
//!
//! Where the sandbox cannot be made, the command is not run. There is no weaker fallback.

use super::allocations::Allocations;
use super::limits::{self, Room, Shares};
use super::machine::Machine;
use super::memory::Scale;
use super::shells::{self, Shells};
use super::watch::{Verdict, Watch, Writes};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, Resource, Rlimit, Signal, getrlimit, kill_process_group,
    pidfd_getfd, pidfd_open, setrlimit,
};
use serde::Deserialize;
use sluice_mapreduce::WATCH_THREAD;
use std::fs::{DirEntry, File};
use std::io::{self, PipeReader, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStderr, ChildStdin, ChildStdout, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

/// Where a command finds the files that were shipped with its job.
pub const SHIPPED: &str = "/shipped";

/// What programs and their interpreters need. It includes very little of `/etc`, where keys are
/// usually kept.
const SYSTEM: [&str; 14] = [
    "/usr",
    "/bin",
    "/sbin",
    "/lib",
    "/lib64",
    "/opt",
    "/etc/alternatives",
    "/etc/ld.so.cache",
    "/etc/localtime",
    "/etc/nsswitch.conf",
    "/etc/passwd",
    "/etc/group",
    "/etc/perl",
    "/etc/R",
];
const SEARCH_PATH: &str = "/usr/local/bin:/usr/bin:/bin";
const START_TIMEOUT: Timespec = Timespec { tv_sec: 60, tv_nsec: 0 };

/// The shell script that is process 1 of the sandbox. It prints a line to say that the sandbox is made,
/// and waits for a line in answer.
const INIT: &str = include_str!("init.bash");
/// The program by which it runs the command, from `reaper.rs`.
const REAPER: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/reaper"));
/// Where it has opened the list of shared memory for the [`Scale`].
const SEGMENTS_FD: i32 = 9;

/// What a command sees of this machine, besides the system's programs.
pub struct Mounts<'a> {
    /// Its working folder.
    pub home: &'a Path,
    /// Appears at `/dev/shm`, and is the only other place where it can write.
    pub shared_memory: &'a Path,
    /// Appears read-only at [`SHIPPED`].
    pub shipped: &'a Path,
    /// What watches its scripts for failures, if anything is to.
    pub shells: Option<&'a Shells>,
    /// Files and folders to hide even if they lie among the system's programs.
    pub hidden: &'a [PathBuf],
}

/// A running command. Dropping it kills every process in the sandbox, and waits for them to end.
pub struct Sandbox {
    pub stdin: Option<ChildStdin>,
    pub stdout: Option<ChildStdout>,
    pub stderr: Option<ChildStderr>,
    pub watch: Arc<Watch>,
    /// After the end: how a command within the script has failed, as the rest of a sentence.
    pub failure: Option<String>,
    bwrap: Child,
    guard: Guard,
    /// Where process 1 says why it has ended the command.
    verdict_of_init: PipeReader,
    watcher: Option<Observer>,
    judge: Option<Observer>,
}

/// A thread that ends with the sandbox, and says why the command's answer cannot be trusted.
type Observer = JoinHandle<Option<Verdict>>;

impl Sandbox {
    /// Starts `command` under bash. Of the environment, it gets only `variable` and a few basics.
    /// It is killed if this thread ends.
    pub fn start(
        command: &str,
        variable: (&str, &str),
        mounts: &Mounts<'_>,
        shares: Shares,
        room: Room,
    ) -> io::Result<Self> {
        let guard = Guard::start()?;
        let ((info, info_writer), (verdict_of_init, verdict_writer)) = (io::pipe()?, io::pipe()?);
        let (filter, mut filter_writer) = io::pipe()?;
        filter_writer.write_all(&limits::filter())?;
        drop(filter_writer);
        let reaper = File::from(memfd_create("reaper", MemfdFlags::CLOEXEC)?);
        reaper.write_all_at(REAPER, 0)?;
        let mut bwrap = bubblewrap(mounts);
        bwrap.args([
            "--perms",
            "0500",
            "--file",
            &reaper.as_raw_fd().to_string(),
            "/sluice/reaper",
        ]);
        bwrap.args(["--info-fd", &info_writer.as_raw_fd().to_string()]);
        bwrap.args(["--seccomp", &filter.as_raw_fd().to_string()]);
        // Under this name, the time that process 1 spends in looking is not taken for progress.
        let shell = format!("/{WATCH_THREAD}");
        bwrap.args(["--symlink", shells::BASH, &shell, "--remount-ro", "/"]);
        bwrap.args(["--", &shell, "-c", INIT, "bash", command]).args(shares.for_init());
        bwrap.arg(verdict_writer.as_raw_fd().to_string());
        bwrap.args(mounts.shells.map(|_| shells::VARIABLE)).envs([variable]);
        bwrap.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        bwrap.process_group(guard.group().as_raw_pid());
        let open = open_descriptors();
        let prepare = move || {
            // A worker limits its executors' memory. Runtimes such as Java's reserve far more than
            // they use, and would not start under that limit.
            let maximum = getrlimit(Resource::Data).maximum;
            setrlimit(Resource::Data, Rlimit { current: maximum, maximum })?;
            // Whoever started this process may have left files open in it. Linux can do this since 5.11.
            // SAFETY: this only sets a flag of each descriptor.
            unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
            for &descriptor in &open {
                // SAFETY: so does this, for older kernels.
                unsafe { libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC) };
            }
            heed_all_signals();
            fcntl_setfd(&reaper, FdFlags::empty())?;
            fcntl_setfd(&filter, FdFlags::empty())?;
            fcntl_setfd(&verdict_writer, FdFlags::empty())?;
            Ok(fcntl_setfd(&info_writer, FdFlags::empty())?)
        };
        // SAFETY: between fork and exec, the closure only makes system calls, the last four of
        // which let bubblewrap inherit its files. It neither allocates nor locks.
        unsafe { bwrap.pre_exec(prepare) };
        let (mut child, watch, judge) = spawn(bwrap, shares, room.clone())?;
        let mut sandbox = Sandbox {
            stdin: child.stdin.take(),
            stdout: child.stdout.take(),
            stderr: child.stderr.take(),
            watch,
            failure: None,
            bwrap: child,
            guard,
            verdict_of_init,
            watcher: None,
            judge: Some(judge),
        };
        sandbox.handshake(info, room)?;
        Ok(sandbox)
    }

    /// Waits for the command's end, and returns its status as a shell would. Only then is it certain
    /// that the watch has no verdict.
    pub fn wait(&mut self) -> io::Result<i32> {
        if let (Some(watcher), Some(judge)) = (self.watcher.take(), self.judge.take()) {
            let join =
                |it: Observer| it.join().map_err(|_| io::Error::other("its watch has failed"));
            let trouble = join(judge)?.or(join(watcher)?);
            let mut said = Vec::new();
            self.verdict_of_init.read_to_end(&mut said)?;
            let said = String::from_utf8_lossy(&said);
            let (failures, of_init): (Vec<_>, Vec<_>) =
                said.lines().partition(|line| line.starts_with("failed "));
            self.failure = failures.first().map(|line| line.to_string());
            match of_init.concat().as_str() {
                "" => trouble.into_iter().for_each(|it| self.watch.stop(it)),
                "excess" => self.watch.stop_for_processes(),
                _ => self.watch.stop(Verdict::Doubt(
                    "may have been refused a process, since it started too many between two counts",
                )),
            }
        }
        let status = self.bwrap.wait()?;
        let status = status.code().unwrap_or_else(|| 128 + status.signal().unwrap_or(0));
        Ok(if self.failure.is_some() { 1 } else { status })
    }

    /// Waits until the sandbox is made, takes hold of its process 1, and lets the command start.
    fn handshake(&mut self, info: PipeReader, room: Room) -> io::Result<()> {
        #[derive(Deserialize)]
        struct Info {
            #[serde(rename = "child-pid")]
            init: i32,
        }
        let Sandbox { stdin: Some(stdin), stdout: Some(stdout), stderr: Some(stderr), .. } = self
        else {
            unreachable!("all three streams are piped");
        };
        let ready = &mut [PollFd::new(stdout, PollFlags::IN)];
        if rustix::io::retry_on_intr(|| poll(ready, Some(&START_TIMEOUT)))? == 0 {
            return Err(io::ErrorKind::TimedOut.into());
        }
        if stdout.read_exact(&mut [0]).is_err() {
            return Err(io::Error::other(io::read_to_string(stderr)?.trim_end()));
        }
        let Info { init } = serde_json::from_reader(io::BufReader::new(info))?;
        self.guard.tell(init)?;
        let init = Pid::from_raw(init).ok_or(io::ErrorKind::InvalidData)?;
        let (init, watch) = (pidfd_open(init, PidfdFlags::empty())?, self.watch.clone());
        let segments = pidfd_getfd(&init, SEGMENTS_FD, PidfdGetfdFlags::empty()).ok();
        let _ = watch.init.set(init);
        let scale = Scale::new(segments.map(Into::into));
        let (mut machine, writes) = (Machine::new(), Writes::of(&watch));
        let run = move || {
            watch.run(scale, &mut machine, &room, writes);
            machine.trouble()
        };
        self.watcher = Some(thread::Builder::new().name(WATCH_THREAD.into()).spawn(run)?);
        stdin.write_all(b"\n")
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        self.watch.kill();
        let _ = self.wait();
    }
}

/// Those of this process, but for the standard three.
fn open_descriptors() -> Vec<i32> {
    let entries = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    entries.filter_map(|it| it.file_name().to_str()?.parse().ok()).filter(|&it| it > 2).collect()
}

/// Whoever started this process may have had it ignore or block signals, as `nohup` does. A command
/// would inherit that, and so behave differently from one worker to the next.
fn heed_all_signals() {
    // SAFETY: these calls may be made between fork and exec, and a set of zeros is empty.
    unsafe {
        for signal in 1..=libc::SIGRTMAX() {
            libc::signal(signal, libc::SIG_DFL);
        }
        libc::sigprocmask(libc::SIG_SETMASK, &std::mem::zeroed(), std::ptr::null_mut());
    }
}

/// Starts bubblewrap from a thread of its own, which passes on the filter for [`Allocations`] and then
/// judges them. The end of that thread would kill bubblewrap, so it stays for as long.
fn spawn(
    mut bwrap: Command,
    shares: Shares,
    room: Room,
) -> io::Result<(Child, Arc<Watch>, Observer)> {
    let start = move || {
        let mut child =
            bwrap.spawn().map_err(|error| io::Error::other(format!("bwrap: {error}")))?;
        drop(bwrap);
        let pid = Pid::from_child(&child);
        let exit = pidfd_open(pid, PidfdFlags::empty()).inspect_err(|_| {
            let _ = child.kill().and_then(|()| child.wait());
        })?;
        io::Result::Ok((child, Arc::new(Watch::new(pid.as_raw_pid(), exit, shares))))
    };
    let (report, started) = mpsc::channel();
    let judge = thread::Builder::new().spawn(move || {
        let allocations = Allocations::of_this_thread(&room);
        let outcome = start();
        let watch = outcome.as_ref().ok().map(|(_, watch)| watch.clone());
        let release = || drop(report.send(outcome));
        let Some(watch) = watch else {
            release();
            return None;
        };
        allocations.judge(&watch, &room, release)
    })?;
    let (child, watch) = started.recv().map_err(io::Error::other)??;
    Ok((child, watch, judge))
}

/// A process that kills the sandbox if this one dies, at whatever moment. Bubblewrap's parent-death signals
/// are not enough: its child asks for one late, and until then would wait for a dead parent for ever.
struct Guard(Child);

impl Guard {
    fn start() -> io::Result<Guard> {
        // Bubblewrap joins its group. Process 1 leaves that, so the guard is told its id. Standing in
        // that process's folder, it cannot mistake a later one of the same id for it.
        let script =
            "read init && cd /proc/$init; read end; test -e stat && kill -9 $init; kill -9 0";
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", script]).env_clear().current_dir("/").process_group(0);
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Guard)
    }

    fn group(&self) -> Pid {
        Pid::from_child(&self.0)
    }

    fn tell(&self, init: i32) -> io::Result<()> {
        self.0.stdin.iter().try_for_each(|mut pipe| pipe.write_all(format!("{init}\n").as_bytes()))
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        let _ = kill_process_group(self.group(), Signal::KILL);
        let _ = self.0.wait();
    }
}

fn bubblewrap(mounts: &Mounts<'_>) -> Command {
    let mut bwrap = Command::new("bwrap");
    bwrap.args(["--unshare-all", "--unshare-user", "--disable-userns", "--cap-drop", "ALL"]);
    bwrap.args(["--as-pid-1", "--die-with-parent", "--new-session"]);
    bwrap.env_clear().env("PATH", SEARCH_PATH);
    bwrap.envs([("HOME", "/tmp"), ("TMPDIR", "/tmp"), ("LC_ALL", "C")]);
    bwrap.args(["--setenv", "PATH", &format!(".:{SEARCH_PATH}"), "--chdir", "/tmp"]);

    let hidden = Vec::from_iter(mounts.hidden.iter().filter_map(|path| path.canonicalize().ok()));
    for path in SYSTEM.map(Path::new) {
        bind_system_path(&mut bwrap, path, &hidden);
    }
    for path in settings_of_java() {
        bind_system_path(&mut bwrap, &path, &hidden);
    }
    bwrap.args(["--ro-bind", "/bin/bash", shells::BASH]);
    mounts.shells.inspect(|shells| shells.mount(&mut bwrap));
    bwrap.arg("--ro-bind").arg(mounts.shipped).arg(SHIPPED);
    bwrap.arg("--bind").arg(mounts.home).arg("/tmp");
    // What it put in a tmpfs would be memory that belongs to no process.
    bwrap.args(["--dev", "/dev", "--bind"]).arg(mounts.shared_memory).arg("/dev/shm");
    bwrap.args(["--remount-ro", "/dev"]);
    // Under a worker that runs as root, the command would own the kernel's settings in /proc.
    bwrap.args(["--proc", "/proc", "--remount-ro", "/proc"]);
    bwrap
}

/// Distributions move these out of Java's own folder, and much of Java fails without them. Those for
/// remote management are left out, since they can hold passwords.
fn settings_of_java() -> Vec<PathBuf> {
    let entries = |folder: &Path| folder.read_dir().into_iter().flatten().flatten();
    let named = |it: &DirEntry, start: &str| it.file_name().to_string_lossy().starts_with(start);
    let versions = entries("/etc".as_ref()).filter(|it| named(it, "java-"));
    let settings =
        versions.flat_map(|it| entries(&it.path())).filter(|it| !named(it, "management"));
    settings.map(|it| it.path()).collect()
}

/// Binds `path` read-only if it exists, and covers whatever is `hidden` below it.
fn bind_system_path(bwrap: &mut Command, path: &Path, hidden: &[PathBuf]) {
    let Ok(real) = path.canonicalize() else { return };
    if hidden.iter().any(|secret| real.starts_with(secret)) {
        return;
    }
    bwrap.arg("--ro-bind").args([&real, path]);
    for secret in hidden {
        if let Ok(below) = secret.strip_prefix(&real) {
            let cover: &[&str] =
                if secret.is_dir() { &["--tmpfs"] } else { &["--ro-bind", "/dev/null"] };
            bwrap.args(cover).arg(path.join(below));
            bwrap.arg("--remount-ro").arg(path.join(below));
        }
    }
}
