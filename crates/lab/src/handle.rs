//! The handle by which a program starts, drives and ends a lab.

use crate::layout::{Layout, program};
use crate::orders::{self, Order};
use crate::{Calibration, Fault, Node, Reading, Shape, Transfer, Usage};
use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{BufReader, Read};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

/// How long the engine may take to elect a leader or to greet its workers.
const TIMEOUT: Duration = Duration::from_secs(120);

/// A running lab. Any number of threads may use it at once.
///
/// A lab that this handle started ends when the handle is dropped or its process dies, however it
/// dies.
pub struct Lab {
    layout: Layout,
    shape: Shape,
    program: PathBuf,
    /// The supervisor ends when its standard input does.
    supervisor: Option<Child>,
}

impl Lab {
    /// Builds the switch and the nodes, and calibrates. No scheduler or worker runs yet.
    pub fn start(dir: &Path, shape: Shape) -> Result<Lab> {
        shape.check()?;
        let (layout, program) = (Layout::create(dir)?, program("sluice-lab")?);
        let mut command = Command::new(&program);
        command.arg("supervise").arg("--dir").arg(&layout.dir).process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut supervisor = command.spawn().context("cannot start the lab's supervisor")?;
        orders::send(supervisor.stdin.as_mut().expect("it is piped"), &shape)?;
        let mut answer = BufReader::new(supervisor.stdout.take().expect("it is piped"));
        let lab = Lab { layout, shape, program, supervisor: Some(supervisor) };
        orders::outcome::<()>(&mut answer)?;
        Ok(lab)
    }

    /// Finds the lab that runs in `dir`.
    pub fn attach(dir: &Path) -> Result<Lab> {
        let layout = Layout::find(dir);
        let (shape, _) = ask(&layout, &Order::Describe)?;
        Ok(Lab { layout, shape, program: program("sluice-lab")?, supervisor: None })
    }

    /// Lets the lab outlive this process, until [`Lab::down`].
    pub fn detach(mut self) -> Result<()> {
        self.ask::<()>(Order::Detach)?;
        self.supervisor = None;
        Ok(())
    }

    /// Ends the lab, and waits until nothing is left of it.
    pub fn down(self) -> Result<()> {
        let folder = File::open(&self.layout.dir)?;
        self.ask::<()>(Order::Down)?;
        Ok(folder.lock()?)
    }

    /// What it is made of.
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// The folder to give the engine as `--cluster`. It also holds the credentials and their
    /// authority.
    pub fn cluster_dir(&self) -> PathBuf {
        self.layout.cluster()
    }

    /// A node's `--dir`.
    pub fn disk(&self, node: Node) -> PathBuf {
        self.layout.disk(node)
    }

    /// A worker's first `--root`: the place for input that it is to adopt. Use files or hard links.
    pub fn input_dir(&self, node: Node) -> PathBuf {
        self.layout.input(node)
    }

    /// The file that gets a node's standard output and error.
    pub fn log(&self, node: Node) -> PathBuf {
        self.layout.log(node)
    }

    /// Copies the nodes' logs into a folder.
    pub fn save_logs(&self, folder: &Path) {
        for node in self.shape().nodes() {
            // A node that never started has no log.
            let _ = std::fs::copy(self.log(node), folder.join(format!("{node}.log")));
        }
    }

    /// Puts a copy of a file, such as a reference, in the lab's folder on every box. Returns its
    /// path on this one.
    pub fn share(&self, file: &Path) -> Result<PathBuf> {
        let copy =
            self.layout.shared().join(file.file_name().context("only a file can be shared")?);
        std::fs::copy(file, &copy).with_context(|| format!("cannot share {}", file.display()))?;
        self.ask::<()>(Order::Share(copy.clone()))?;
        Ok(copy)
    }

    /// Copies the input folders of workers on other boxes to those boxes, if there are any.
    pub fn deliver_input(&self) -> Result<()> {
        self.ask(Order::Deliver)
    }

    /// Starts a scheduler or a worker, unless it is running.
    pub fn start_node(&self, node: Node) -> Result<()> {
        self.ask(Order::Start(vec![node]))
    }

    /// Kills every process on a node.
    pub fn stop_node(&self, node: Node) -> Result<()> {
        self.fault(Fault::Kill(node)).map(drop)
    }

    /// Starts the schedulers and then the workers, and waits until all are up.
    pub fn start_cluster(&self) -> Result<()> {
        self.start_schedulers()?;
        self.start_workers(self.shape.worker_nodes())?;
        self.await_workers(self.shape.workers.len())
    }

    /// Starts the schedulers, and waits until they have a leader.
    pub fn start_schedulers(&self) -> Result<()> {
        self.shape.scheduler_nodes().try_for_each(|node| self.start_node(node))?;
        self.await_workers(0)
    }

    /// Starts the first of these workers, and returns. The rest follow in order, the shape's
    /// stagger apart.
    pub fn start_workers(&self, order: impl IntoIterator<Item = Node>) -> Result<()> {
        self.ask(Order::Start(order.into_iter().collect()))
    }

    /// When each node that has been started was last started.
    pub fn start_times(&self) -> Result<BTreeMap<Node, SystemTime>> {
        self.ask(Order::StartTimes)
    }

    /// Every time that a scheduler or a worker ended without being killed by the lab: how, and its
    /// last words.
    pub fn exits(&self) -> Result<Vec<(Node, String)>> {
        self.ask(Order::Exits)
    }

    /// Waits until the leader says that this many workers are up. Fails if a node has ended by
    /// itself.
    pub fn await_workers(&self, count: usize) -> Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let up = self.ask_for_nodes("2s").map(|report| {
                let workers = report["workers"].as_array().into_iter().flatten();
                workers.filter(|worker| worker["up"] == true).count()
            });
            if up.as_ref().is_ok_and(|&up| up >= count) {
                return Ok(());
            }
            for (node, how) in self.exits()? {
                ensure!(self.usage([node])?.processes > 0, "{node} {how}");
            }
            ensure!(
                Instant::now() < deadline,
                "only {} of {count} workers came up in {TIMEOUT:?}",
                up?
            );
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    /// What `sluice nodes --json` says.
    pub fn nodes_report(&self) -> Result<Value> {
        self.ask_for_nodes("30s")
    }

    fn ask_for_nodes(&self, timeout: &str) -> Result<Value> {
        // Older builds, which the benchmarks compare with, know the timeout by the second name.
        let timeouts = [("SLUICE_TIMEOUT", timeout), ("SLUICE_PATIENCE", timeout)];
        let output = self.sluice()?.args(["nodes", "--json"]).envs(timeouts).output()?;
        let said =
            || String::from_utf8_lossy(&[&output.stderr[..], &output.stdout].concat()).into_owned();
        ensure!(output.status.success(), "`sluice nodes` failed: {}", said().trim());
        serde_json::from_slice(&output.stdout)
            .context("`sluice nodes --json` printed something else")
    }

    /// The scheduler that answers clients.
    pub fn leader(&self) -> Result<Node> {
        let report = self.nodes_report()?;
        let leader =
            report["schedulers"].as_array().into_iter().flatten().find(|one| one["leads"] == true);
        let number = leader.and_then(|leader| leader["id"].as_u64()?.checked_sub(1));
        Ok(Node::Scheduler(number.context("`sluice nodes --json` names no leader")? as usize))
    }

    /// A command that runs `program` on a node, with its CPU share, read speed and faults, and with
    /// `SLUICE_CLUSTER` and `SLUICE_MACHINE` set. Killing the child kills the program.
    pub fn command(&self, node: Node, program: impl AsRef<OsStr>) -> Command {
        let mut command = self.exec();
        command.args(["--node", &node.to_string(), "--"]).arg(program);
        command
    }

    /// The same, on whichever client is least busy when it starts.
    pub fn client_command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = self.exec();
        command.arg("--").arg(program);
        command
    }

    /// The engine's command line, on a client.
    pub fn sluice(&self) -> Result<Command> {
        Ok(self.client_command(self.shape.sluice_program()?))
    }

    /// Injects a fault, and says what was done.
    pub fn fault(&self, fault: Fault) -> Result<String> {
        self.ask(Order::Fault(fault))
    }

    /// Lets the core, the ports and the disks go as fast as the host, so that a large output can be
    /// fetched through one port. Nothing can be timed or metered afterwards.
    pub fn lift_limits(&self) -> Result<()> {
        const BEYOND_THE_HOST: u64 = 1_000_000_000;
        self.ask::<()>(Order::CoreRate(BEYOND_THE_HOST))?;
        self.shape.nodes().try_for_each(|node| {
            self.fault(Fault::SlowLink(node, Some(BEYOND_THE_HOST)))?;
            self.fault(Fault::ReadRate(node, None)).map(drop)
        })
    }

    /// The CPU time and memory of these nodes, together.
    pub fn usage(&self, nodes: impl IntoIterator<Item = Node>) -> Result<Usage> {
        self.ask(Order::Usage(nodes.into_iter().collect()))
    }

    /// The latest calibration. Call [`Calibration::require`] before timing anything.
    pub fn calibration(&self) -> Result<Calibration> {
        self.ask(Order::Calibration)
    }

    /// Calibrates again, which takes two seconds, needs an idle switch, and resets the meter.
    pub fn calibrate(&self) -> Result<Calibration> {
        self.ask(Order::Calibrate)
    }

    /// Makes the meter forget all that it has seen.
    pub fn reset_meter(&self) -> Result<()> {
        self.ask(Order::ResetMeter)
    }

    /// Reads the meter. Fails if it missed a packet.
    pub fn meter(&self) -> Result<Reading> {
        self.ask(Order::Reading)
    }

    /// Every transfer that the meter saw, in order of their starts. Fails if it missed a packet.
    pub fn transfers(&self) -> Result<Vec<Transfer>> {
        self.ask(Order::Transfers)
    }

    /// The payload of all transfers so far. Cheap enough to poll.
    pub fn carried_bytes(&self) -> Result<u64> {
        self.ask(Order::CarriedBytes)
    }

    /// Writes the headers of all packets that the meter saw.
    pub fn write_pcap(&self, path: &Path) -> Result<()> {
        let bytes = self.ask(Order::Pcap)?;
        let mut copy =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        std::io::copy(&mut File::open(self.layout.pcap())?.take(bytes), &mut copy)?;
        Ok(())
    }

    fn exec(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.arg("exec").arg("--dir").arg(&self.layout.dir);
        command
    }

    fn ask<T: DeserializeOwned>(&self, order: Order) -> Result<T> {
        Ok(ask(&self.layout, &order)?.0)
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        if let Some(supervisor) = &mut self.supervisor {
            // Waiting closes the supervisor's standard input first.
            let _ = supervisor.wait();
        }
    }
}

/// Gives one order. Returns the answer, and the connection for those to whom it means something.
pub(crate) fn ask<T: DeserializeOwned>(layout: &Layout, order: &Order) -> Result<(T, UnixStream)> {
    let absent =
        || format!("no lab is up in {}: start one with `sluice-lab up`", layout.dir.display());
    let mut supervisor = layout.with_socket(UnixStream::connect).with_context(absent)?;
    orders::send(&mut supervisor, order)?;
    Ok((orders::outcome(&mut BufReader::new(&supervisor))?, supervisor))
}
