//! The worker's side: it starts an executor, calls it, and serves it during each call.

use super::channel::Channel;
use super::{Call, FormatCall, Greeting, MAX_READ_BYTES, Order, Request};
use crate::budget::Budget;
use crate::disk::context::JobContext;
use crate::files::shortcut::Shortcut;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, getpid, kill_process, waitid};
use serde::de::DeserializeOwned;
use sluice_mapreduce::{Host, MemoryLoan, MemoryPool, Result, TempFolder, disk};
use sluice_protocol::units::show_bytes;
use sluice_protocol::{ExportSetup, Failure, PartitionBounds, Program};
use sluice_store::Store;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, io};

/// No more processes than this are looked for below an executor.
const MAX_DESCENDANTS: usize = 1024;

/// Whoever kills a whole node may reach an executor before its worker. That must not use up one of
/// the task's tries, so the worker waits this long to see whether it is next.
const KILLED_GRACE: Duration = Duration::from_secs(2);

/// A running executor. Dropping this kills it, and removes the files that it was still writing.
pub struct Executor {
    process: Child,
    channel: Channel,
    budget: Budget,
    jobs: Vec<OpenJob>,
}

struct OpenJob {
    context: Weak<JobContext>,
    /// The executor's own, within the job's.
    folder: TempFolder,
    disk_changes: u64,
    has_bounds: bool,
}

/// What the worker does for an executor during a call.
#[derive(Default)]
pub struct Services<'a> {
    #[expect(clippy::type_complexity, reason = "it is `ReadAt::read_at`")]
    pub read: Option<&'a dyn Fn(u64, &mut [u8]) -> Result<usize>>,
    #[expect(clippy::type_complexity, reason = "it is `Write::write_all`")]
    pub write: Option<&'a dyn Fn(&[u8]) -> Result<()>>,
    pub store: Option<&'a Store>,
    pub warn: Option<&'a dyn Fn(String)>,
    pub memory: Option<Arc<dyn MemoryPool>>,
}

impl Executor {
    /// Starts this same program, even if its file has been replaced since. The kernel kills the
    /// executor when the calling thread ends.
    pub fn start(arguments: &[String], budget: Budget) -> Result<Executor> {
        let start = || {
            let (ours, theirs) = UnixStream::pair()?;
            let mut channel = Channel::new(ours);
            channel.send(&Greeting { worker_pid: getpid().as_raw_pid(), budget }, &[])?;
            let mut command = Command::new("/proc/self/exe");
            command.arg0(std::env::args_os().next().unwrap_or_default()).args(arguments);
            let process = command.stdin(OwnedFd::from(theirs)).spawn()?;
            Ok(Executor { process, channel, budget, jobs: Vec::new() })
        };
        // Like a full disk, this is no fault of the task, and another worker can help.
        start().map_err(|error: io::Error| {
            Failure::Disk(format!("cannot start a process for a task: {error}"))
        })
    }

    /// Its process, whose id stays its own until this is dropped.
    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.process)
    }

    pub fn is_alive(&self) -> bool {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT | WaitIdOptions::NOHANG;
        matches!(waitid(WaitId::Pid(self.pid()), options), Ok(None))
    }

    /// Opens a job's code, unless it is open, and closes that of the jobs which have ended. A
    /// failure is not remembered, since its cause may pass.
    pub fn open(
        &mut self,
        context: &Arc<JobContext>,
        describe: impl FnOnce() -> Result<(Program, Host)>,
    ) -> Result<()> {
        // A job is opened afresh if its folder has been deleted, or may be on a disk that has failed.
        let disk_changes = context.disk_changes();
        let is_over = |it: &mut OpenJob| {
            it.context.strong_count() == 0
                || it.disk_changes != disk_changes
                || !it.folder.path().join("own").exists()
        };
        for ended in Vec::from_iter(self.jobs.extract_if(.., is_over)) {
            self.send(&Order::Close { job: ended.folder.path().into() })?;
        }
        if self.find(context).is_some() {
            return Ok(());
        }
        let (program, host) = describe()?;
        let folder = TempFolder::create("executor-", &context.folder()?)?;
        // The job gets a folder of its own, so that its files' names cannot collide with the
        // engine's.
        let host = Box::new(Host { folder: folder.path().join("own"), ..host });
        fs::create_dir(&host.folder).map_err(disk(&host.folder))?;
        self.send(&Order::Open { job: folder.path().into(), program: program.into(), host })?;
        self.serve::<()>(Services::default())?;
        self.jobs.push(OpenJob {
            context: Arc::downgrade(context),
            folder,
            disk_changes,
            has_bounds: false,
        });
        Ok(())
    }

    /// Makes a call for a job that is open. `T` is what that kind of [`Call`] returns.
    pub fn call<T: DeserializeOwned>(
        &mut self,
        context: &Arc<JobContext>,
        bounds: Option<Arc<PartitionBounds>>,
        call: Call,
        services: Services<'_>,
    ) -> Result<T> {
        let open = self.find(context).expect("a job is opened before its first call");
        let job = open.folder.path().to_owned();
        if let Some(bounds) = bounds.filter(|_| !open.has_bounds) {
            open.has_bounds = true;
            self.send(&Order::Bounds { job: job.clone(), bounds })?;
        }
        self.send(&Order::Call { job, call: Box::new(call) })?;
        self.serve(services)
    }

    pub fn run_format(
        &mut self,
        ExportSetup { kind, format, .. }: &ExportSetup,
        call: FormatCall,
        (part_bytes, shortcut): (u64, Option<Shortcut>),
        threads: usize,
        services: Services<'_>,
    ) -> Result<Vec<u8>> {
        let (kind, format) = (kind.clone(), format.clone());
        self.send(&Order::Format { kind, format, call, part_bytes, shortcut, threads })?;
        self.serve(services)
    }

    fn find(&mut self, context: &Arc<JobContext>) -> Option<&mut OpenJob> {
        self.jobs.iter_mut().find(|job| job.context.as_ptr() == Arc::as_ptr(context))
    }

    fn send(&mut self, order: &Order) -> Result<()> {
        self.channel.send(order, &[]).map_err(|error| self.post_mortem(error))
    }

    /// Answers the executor's requests until it returns.
    fn serve<T: DeserializeOwned>(&mut self, services: Services<'_>) -> Result<T> {
        let (mut input, mut _loan) = (Vec::new(), None);
        let broken = loop {
            let (request, payload) = match self.channel.receive() {
                Ok(frame) => frame,
                Err(error) => break error,
            };
            let answered = match (request, &services) {
                (Request::Return, _) => match postcard::from_bytes(payload) {
                    Ok(result) => return result,
                    Err(error) => Err(io::Error::other(error)),
                },
                (Request::Read { offset, bytes }, Services { read: Some(read), .. }) => {
                    input.resize((bytes as usize).min(MAX_READ_BYTES), 0);
                    let read = read(offset, &mut input);
                    let bytes = &input[..*read.as_ref().unwrap_or(&0)];
                    self.channel.send(&read.map(drop), bytes)
                }
                (Request::Write, Services { write: Some(write), .. }) => {
                    let written = write(payload);
                    self.channel.send(&written, &[])
                }
                (Request::Grow(bytes), Services { store: Some(store), .. }) => {
                    self.channel.send(&store.check_room(bytes), &[])
                }
                (Request::Borrow(bytes), Services { memory: Some(pool), .. }) => {
                    _loan = None;
                    _loan = Some(MemoryLoan::take(pool.clone(), bytes));
                    self.channel.send(&(), &[])
                }
                (Request::Warn, Services { warn: Some(warn), .. }) => {
                    let text = String::from_utf8_lossy(payload);
                    warn(text.chars().take(sluice_protocol::TaskWarnings::MAX_LETTERS).collect());
                    Ok(())
                }
                (Request::Repay, _) => {
                    _loan = None;
                    Ok(())
                }
                _ => Err(io::Error::other("it asked for what its task does not have")),
            };
            if let Err(error) = answered {
                break error;
            }
        };
        Err(self.post_mortem(broken))
    }

    /// Says why an executor has stopped making sense. It is dead afterwards.
    fn post_mortem(&self, error: io::Error) -> Failure {
        let limit = show_bytes(self.budget.executor_limit_bytes());
        kill_tree(self.pid());
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        let ended = rustix::io::retry_on_intr(|| waitid(WaitId::Pid(self.pid()), options));
        let ended = ended.ok().flatten().map(|it| (it.terminating_signal(), it.exit_status()));
        let how = match ended.unwrap_or_default() {
            _ if error.kind() == io::ErrorKind::Other => format!("broke down: {error}"),
            (Some(libc::SIGKILL), _) => {
                std::thread::sleep(KILLED_GRACE);
                "was killed, perhaps by a kernel that lacks memory".into()
            }
            (Some(libc::SIGABRT), _) => {
                format!("crashed with signal 6, as it does if it asks for over {limit} of memory")
            }
            (Some(signal), _) => format!("crashed with signal {signal}"),
            (None, status) => format!("exited with status {}", status.unwrap_or_default()),
        };
        Failure::Retryable(format!(
            "the task's process {how}; check the input and the job's code, or raise --memory"
        ))
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        kill_tree(self.pid());
        let _ = self.process.wait();
    }
}

/// Kills a child of this process that has not been waited for, and the processes that it started.
/// They are listed first, since each death hands its children to another parent.
pub fn kill_tree(child: Pid) {
    process_tree(child).into_iter().for_each(|pid| _ = kill_process(pid, Signal::KILL));
}

/// A process and its descendants, breadth first. So the first process of a `stream` sandbox, whose
/// death ends the rest, is among them however many those are.
pub fn process_tree(root: Pid) -> Vec<Pid> {
    let (mut tree, mut next) = (vec![root], 0);
    while let Some(parent) = tree.get(next).filter(|_| tree.len() < MAX_DESCENDANTS) {
        for thread in fs::read_dir(format!("/proc/{parent}/task")).into_iter().flatten().flatten() {
            let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            tree.extend(children.split(' ').filter_map(|pid| Pid::from_raw(pid.parse().ok()?)));
        }
        next += 1;
    }
    tree
}
