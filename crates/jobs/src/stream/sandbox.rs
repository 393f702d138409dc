//! Runs a user's command in a [bubblewrap](https://github.com/containers/bubblewrap) sandbox.
//!
//! The command has its own user, mount, pid, network and IPC namespaces, and no capabilities. It
//! sees the system's programs and its shipped files read-only, and its own folder as `/tmp`. It
//! cannot name any other file, process or socket of the machine, so it cannot harm them, although
//! it runs as the worker's user. It has no keyring, and its processes, memory and files have [limits].
//!
//! Where the sandbox cannot be made, the command is not run. There is no weaker fallback.

use super::limits::{self, Shares};
use super::memory::Scale;
use super::tracer;
use super::watch::Watch;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, Resource, Rlimit, Signal, getrlimit, pidfd_getfd, pidfd_open,
    set_parent_process_death_signal, setrlimit,
};
use serde::Deserialize;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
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

/// The shell script that is process 1 of the sandbox. `$0` is the user's command.
///
/// It prints a line to say that the sandbox is made, and waits for a line in answer. When it ends,
/// the kernel kills everything in the sandbox, so `cat` keeps it alive until every process has
/// closed the output. Without `pipefail`, a crash early in a pipeline would pass for a short
/// answer. It opens the list of shared memory for the [`Scale`], as that must be done from within.
const INIT: &str = r#"set -o pipefail; test -e /proc/sysvipc/shm && exec 9</proc/sysvipc/shm
echo; read && exec 9<&- && /bin/bash -o pipefail -c "$0" | /bin/cat"#;
const SEGMENTS_FD: i32 = 9;

/// What a command sees of this machine, besides the system's programs.
pub struct Mounts<'a> {
    /// Its working folder.
    pub home: &'a Path,
    /// Appears at `/dev/shm`, and is the only other place where it can write.
    pub shared_memory: &'a Path,
    /// Appears read-only at [`SHIPPED`].
    pub shipped: &'a Path,
    /// Files and folders to hide even if they lie among the system's programs.
    pub hidden: &'a [PathBuf],
}

/// A running command. Dropping it kills every process in the sandbox, and waits for them to end.
pub struct Sandbox {
    pub stdin: Option<ChildStdin>,
    pub stdout: Option<ChildStdout>,
    pub stderr: Option<ChildStderr>,
    pub watch: Arc<Watch>,
    /// The thread that has started bubblewrap, traces it, and returns its status.
    tracer: Option<JoinHandle<io::Result<i32>>>,
}

impl Sandbox {
    /// Starts `command` under bash. Of the environment, it gets only `variable` and a few basics.
    pub fn start(
        command: &str,
        variable: (&str, &str),
        mounts: &Mounts<'_>,
        shares: Shares,
    ) -> io::Result<Self> {
        let (info, info_writer) = io::pipe()?;
        let ((go, go_writer), (filter, filter_writer)) = (io::pipe()?, io::pipe()?);
        let mut bwrap = bubblewrap(mounts);
        bwrap.args(["--info-fd", &info_writer.as_raw_fd().to_string()]);
        bwrap.args(["--args", &go.as_raw_fd().to_string()]);
        bwrap.args(["--seccomp", &filter.as_raw_fd().to_string()]);
        // Only within the sandbox does this count its own processes alone.
        let init = match limits::counts_processes_apart() {
            true => format!("ulimit -u {} 2>/dev/null; {INIT}", shares.process_ceiling),
            false => INIT.into(),
        };
        bwrap.args(["--", "/bin/bash", "-c", &init, command]).envs([variable]);
        bwrap.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).process_group(0);
        let prepare = move || {
            // Bubblewrap asks for this itself, but only after it has forked.
            set_parent_process_death_signal(Some(Signal::KILL))?;
            // A worker limits its executors' memory. Runtimes such as Java's reserve far more than
            // they use, and would not start under that limit.
            let maximum = getrlimit(Resource::Data).maximum;
            setrlimit(Resource::Data, Rlimit { current: maximum, maximum })?;
            fcntl_setfd(&filter, FdFlags::empty())?;
            fcntl_setfd(&go, FdFlags::empty())?;
            Ok(fcntl_setfd(&info_writer, FdFlags::empty())?)
        };
        // SAFETY: between fork and exec, the closure only makes system calls, the last three of
        // which let bubblewrap inherit the pipes. It neither allocates nor locks.
        unsafe { bwrap.pre_exec(prepare) };

        let (sender, started) = mpsc::channel();
        let tracer = thread::Builder::new().name("tracer".into()).spawn(move || {
            let mut child =
                bwrap.spawn().map_err(|error| io::Error::other(format!("bwrap: {error}")))?;
            drop(bwrap);
            let watch = take_hold(&child, shares, filter_writer, go_writer).inspect_err(|_| {
                let _ = child.kill().and_then(|()| child.wait());
            })?;
            let pid = Pid::from_child(&child).as_raw_pid();
            let _ = sender.send((child, watch.clone()));
            tracer::follow(pid, &watch)
        })?;
        let Ok((Child { stdin, stdout, stderr, .. }, watch)) = started.recv() else {
            return Err(join(tracer).expect_err("it sends before it follows"));
        };
        let mut sandbox = Sandbox { stdin, stdout, stderr, watch, tracer: Some(tracer) };
        sandbox.handshake(info)?;
        Ok(sandbox)
    }

    /// Waits for the command's end, and returns its status as a shell would.
    pub fn wait(&mut self) -> io::Result<i32> {
        join(self.tracer.take().ok_or(io::ErrorKind::NotFound)?)
    }

    /// Waits until the sandbox is made, takes hold of its process 1, and lets the command start.
    fn handshake(&mut self, info: PipeReader) -> io::Result<()> {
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
        let init = Pid::from_raw(init).ok_or(io::ErrorKind::InvalidData)?;
        let (init, watch) = (pidfd_open(init, PidfdFlags::empty())?, self.watch.clone());
        let segments = pidfd_getfd(&init, SEGMENTS_FD, PidfdGetfdFlags::empty()).ok();
        let _ = watch.init.set(init);
        let scale = Scale::new(segments.map(Into::into));
        thread::Builder::new()
            .name(sluice_mapreduce::WATCH_THREAD.into())
            .spawn(move || watch.run(scale))?;
        stdin.write_all(b"\n")
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        self.watch.kill();
        let _ = self.wait();
    }
}

/// Traces bubblewrap, which is waiting for one more argument, and then gives it that. Without it,
/// bubblewrap fails before it forks. So however early this process dies, it leaves no other behind.
fn take_hold(
    bwrap: &Child,
    shares: Shares,
    mut filter: PipeWriter,
    mut go: PipeWriter,
) -> io::Result<Arc<Watch>> {
    let pid = Pid::from_child(bwrap);
    let watch = Watch::new(pid.as_raw_pid(), pidfd_open(pid, PidfdFlags::empty())?, shares);
    let is_traced = tracer::attach(pid.as_raw_pid());
    // If bubblewrap has failed already, its own words say more than a broken pipe.
    let _ = (filter.write_all(&limits::filter(is_traced)))
        .and_then(|()| go.write_all(b"--unshare-user\0"));
    Ok(Arc::new(watch))
}

fn join(tracer: JoinHandle<io::Result<i32>>) -> io::Result<i32> {
    tracer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn bubblewrap(mounts: &Mounts<'_>) -> Command {
    let mut bwrap = Command::new("bwrap");
    bwrap.args(["--unshare-all", "--disable-userns", "--cap-drop", "ALL"]);
    bwrap.args(["--as-pid-1", "--die-with-parent", "--new-session"]);
    bwrap.env_clear().env("PATH", SEARCH_PATH);
    bwrap.envs([("HOME", "/tmp"), ("TMPDIR", "/tmp"), ("LC_ALL", "C")]);
    bwrap.args(["--setenv", "PATH", &format!(".:{SEARCH_PATH}"), "--chdir", "/tmp"]);

    let hidden = Vec::from_iter(mounts.hidden.iter().filter_map(|path| path.canonicalize().ok()));
    for path in SYSTEM.map(Path::new) {
        bind_system_path(&mut bwrap, path, &hidden);
    }
    bwrap.arg("--ro-bind").arg(mounts.shipped).arg(SHIPPED);
    bwrap.arg("--bind").arg(mounts.home).arg("/tmp");
    // What it put in a tmpfs would be memory that belongs to no process.
    bwrap.args(["--dev", "/dev", "--bind"]).arg(mounts.shared_memory).arg("/dev/shm");
    bwrap.args(["--remount-ro", "/dev"]);
    // Under a worker that runs as root, the command would own the kernel's settings in /proc.
    bwrap.args(["--proc", "/proc", "--remount-ro", "/proc", "--remount-ro", "/"]);
    bwrap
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
