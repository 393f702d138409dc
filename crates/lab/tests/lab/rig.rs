//! A bare lab in a folder of its own, and `peer.py` on its nodes.

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sluice_lab::{Lab, Node, Shape};
use sluice_testing::{printed_by, until_within};
use std::io::{BufRead, BufReader, Lines};
use std::ops::Deref;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;
use tempfile::TempDir;

pub use sluice_testing::skip;

pub const SLUICE_LAB: &str = env!("CARGO_BIN_EXE_sluice-lab");
pub const PEER: &str = include_str!("peer.py");
pub const MBIT: u64 = 125_000;

pub struct Rig {
    lab: Lab,
    pub dir: TempDir,
}

impl Deref for Rig {
    type Target = Lab;

    fn deref(&self) -> &Lab {
        &self.lab
    }
}

pub fn bare(workers: usize, slots: u32, port_rate: u64) -> Shape {
    Shape { engine: false, schedulers: 0, clients: 2, ..Shape::new(workers, slots, port_rate) }
}

pub fn host_allows_labs() -> bool {
    let allows = |flags| {
        Command::new("unshare")
            .args([flags, "--mount-proc", "true"])
            .output()
            .is_ok_and(|it| it.status.success())
    };
    let allowed = allows("-npf") || allows("-rnpf");
    if !allowed {
        skip("this host allows no namespaces");
    }
    allowed
}

impl Rig {
    pub fn start(shape: Shape) -> Option<Rig> {
        let dir = tempfile::tempdir().unwrap();
        host_allows_labs().then(|| Rig { lab: Lab::start(dir.path(), shape).unwrap(), dir })
    }

    pub fn peer(&self, node: Node, words: &str) -> Command {
        let mut command = self.command(node, "python3");
        command.args(["-c", PEER]).args(words.split(' '));
        command
    }

    pub fn shell(&self, node: Node, script: &str) -> Command {
        let mut command = self.command(node, "sh");
        command.args(["-c", script]);
        command
    }

    /// Listens on these ports until the result is dropped.
    pub fn listen(&self, node: Node, ports: &str) -> Running {
        let mut listener = Running::start(self.peer(node, &format!("listen {ports}")));
        assert_eq!(listener.line(), "listening");
        listener
    }

    /// Starts a stream that does not end.
    pub fn stream(&self, from: usize, to: usize) -> [Running; 2] {
        let listener = self.listen(Node::Worker(to), "7401");
        [
            Running::start(
                self.peer(Node::Worker(from), &format!("send worker-{to} 7401 1000000000000")),
            ),
            listener,
        ]
    }
}

/// A child that is ended when this is dropped.
pub struct Running(pub Child, Lines<BufReader<ChildStdout>>);

impl Running {
    pub fn start(mut command: Command) -> Running {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Running(child, lines)
    }

    pub fn line(&mut self) -> String {
        self.1.next().expect("the child has ended").unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        // `exec` passes this on and waits, so the program's ports are free afterwards.
        if let Ok(None) = self.0.try_wait() {
            let _ = kill(Pid::from_raw(self.0.id() as i32), Signal::SIGTERM);
            if !std::thread::panicking() {
                let _ = self.0.wait();
            }
        }
    }
}

/// What a command prints. It must succeed.
#[track_caller]
pub fn said(mut command: Command) -> String {
    printed_by(&mut command).trim().into()
}

#[track_caller]
pub fn eventually(holds: impl FnMut() -> bool) {
    until_within(Duration::from_secs(120), "it happens", holds);
}
