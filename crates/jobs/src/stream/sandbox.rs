//! Runs a user's command in a [bubblewrap](https://github.com/containers/bubblewrap) sandbox.
//!
//! The command has its own user, mount, pid, network and IPC namespaces, and no capabilities. It
//! sees the system's programs and its shipped files read-only, and its own folder as `/tmp`. It
//! cannot name any other file, process or socket of the machine, so it cannot harm them, although
//! it runs as the worker's user. It has no keyring, and its processes and files have [limits].
//!
//! Where the sandbox cannot be made, the command is not run. There is no weaker fallback.

use super::limits;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{
    Pid, PidfdFlags, Resource, Rlimit, Signal, getrlimit, pidfd_open, pidfd_send_signal, setrlimit,
};
use serde::Deserialize;
use std::fs;
use std::io::{self, PipeReader, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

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
/// answer.
const INIT: &str = r#"set -o pipefail; echo; read && /bin/bash -o pipefail -c "$0" | /bin/cat"#;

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
    /// Bubblewrap, whose standard streams and exit status are the command's.
    pub child: Child,
    /// A pidfd of the sandbox's process 1, from before the command starts.
    init: Option<OwnedFd>,
}

impl Sandbox {
    /// Starts `command` under bash. Of the environment, it gets only `variable` and a few basics.
    pub fn start(command: &str, variable: (&str, &str), mounts: &Mounts<'_>) -> io::Result<Self> {
        let (info, info_writer) = io::pipe()?;
        let mut bwrap = bubblewrap(mounts);
        bwrap.args(["--info-fd", &info_writer.as_raw_fd().to_string()]);
        let (filter, mut filter_writer) = io::pipe()?;
        filter_writer.write_all(&limits::without_keyrings())?;
        drop(filter_writer);
        bwrap.args(["--seccomp", &filter.as_raw_fd().to_string()]);
        // Only within the sandbox does this count its own processes alone.
        let init = match limits::counts_processes_apart() {
            true => format!("ulimit -u {} 2>/dev/null; {INIT}", limits::process_ceiling()),
            false => INIT.into(),
        };
        bwrap.args(["--", "/bin/bash", "-c", &init, command]).envs([variable]);
        bwrap.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).process_group(0);
        let prepare = move || {
            // A worker limits its executors' memory. Runtimes such as Java's reserve far more than
            // they use, and would not start under that limit.
            let maximum = getrlimit(Resource::Data).maximum;
            setrlimit(Resource::Data, Rlimit { current: maximum, maximum })?;
            fcntl_setfd(&filter, FdFlags::empty())?;
            Ok(fcntl_setfd(&info_writer, FdFlags::empty())?)
        };
        // SAFETY: between fork and exec, the closure only makes system calls, the last two of which
        // let bubblewrap inherit the pipes. It neither allocates nor locks.
        unsafe { bwrap.pre_exec(prepare) };
        let child = bwrap.spawn().map_err(|error| io::Error::other(format!("bwrap: {error}")))?;
        drop(bwrap);
        let mut sandbox = Sandbox { child, init: None };
        sandbox.handshake(info)?;
        Ok(sandbox)
    }

    /// How many processes and threads it has, as far as `enough`.
    pub fn processes(&self, enough: u64) -> u64 {
        let (mut parents, mut count) = (vec![self.child.id().to_string()], 0);
        while let Some(parent) = parents.pop().filter(|_| count < enough) {
            for thread in
                fs::read_dir(format!("/proc/{parent}/task")).into_iter().flatten().flatten()
            {
                let children =
                    fs::read_to_string(thread.path().join("children")).unwrap_or_default();
                parents.extend(children.split_whitespace().map(String::from));
                count += 1;
            }
        }
        count
    }

    /// Waits until the sandbox is made, takes hold of its process 1, and lets the command start.
    fn handshake(&mut self, info: PipeReader) -> io::Result<()> {
        #[derive(Deserialize)]
        struct Info {
            #[serde(rename = "child-pid")]
            init: i32,
        }
        let Child { stdin: Some(stdin), stdout: Some(stdout), stderr: Some(stderr), .. } =
            &mut self.child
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
        self.init = Some(pidfd_open(init, PidfdFlags::empty())?);
        stdin.write_all(b"\n")
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        // Killing bubblewrap would rely on a parent-death signal, which a hostile command can turn
        // off in process 1 with ptrace. Bubblewrap exits once the pid namespace is empty.
        match &self.init {
            Some(init) => _ = pidfd_send_signal(init, Signal::KILL),
            None => _ = self.child.kill(),
        }
        let _ = self.child.wait();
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
