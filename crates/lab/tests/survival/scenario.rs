//! A lab with the engine running, and the few words in which the scenarios are told.

use sluice_cohort::Records;
use sluice_lab::meter::unix_ns;
use sluice_lab::rivals::Policy;
use sluice_lab::{Fault, Lab, Node, Shape};
use sluice_testing::Terminal;
use std::ops::Deref;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

pub use sluice_testing::until;

pub const PORT_RATE: u64 = 1_000_000;

/// A worker that is silent for this long has lost its lease, but not its session.
pub const PAST_THE_LEASE: Duration = Duration::from_millis(2500);
/// By this time it has lost both, and its slot has gone to another.
pub const PAST_THE_SESSION: Duration = Duration::from_millis(4000);

pub struct Scenario {
    pub lab: Lab,
    /// Its commands run on the lab's clients.
    terminal: Terminal,
}

impl Deref for Scenario {
    type Target = Terminal;

    fn deref(&self) -> &Terminal {
        &self.terminal
    }
}

impl Scenario {
    pub fn begin(workers: usize, slots: u32) -> Scenario {
        Scenario::of(Shape::new(workers, slots, PORT_RATE))
    }

    /// With the lab's scheduler, which gives equal shares to a job whose token begins with `equal:`.
    /// Every worker then maps, and sends to every reducer at once.
    pub fn with_rivals(shape: Shape) -> Scenario {
        let scheduler_program = Some(Policy::Planned.scheduler().unwrap());
        Scenario::of(Shape { scheduler_program, ..shape })
    }

    pub fn of(shape: Shape) -> Scenario {
        let mut terminal = Terminal::new(sluice_lab::program("sluice").unwrap());
        let lab = Lab::start(&terminal.path("lab"), shape).unwrap();
        terminal.launcher = Some(lab.client_command(&terminal.program));
        terminal.timeout = Duration::from_secs(600);
        lab.start_cluster().unwrap();
        lab.reset_meter().unwrap();
        Scenario { lab, terminal }
    }

    /// Input for `sort`, as `records/*`.
    pub fn records(&self, bytes: u64) -> Records {
        let files = self.lab.shape().workers.len();
        Records::generate(&self.path("records"), files, bytes / files as u64, 1).unwrap()
    }

    /// The start of a command that runs one more worker on a node.
    pub fn extra_worker(&self, node: Node) -> std::process::Command {
        let mut worker = self.lab.command(node, &self.program);
        worker.args(["worker", "--cluster", &self.lab.shape().scheduler_addresses().join(",")]);
        worker
    }

    pub fn inflict(&self, faults: impl IntoIterator<Item = Fault>) {
        faults.into_iter().for_each(|fault| drop(self.lab.fault(fault).unwrap()));
    }

    /// Waits until the switch has carried this much since the scenario began.
    pub fn await_bytes(&self, bytes: u64) {
        until("the bytes have crossed", || self.lab.carried_bytes().unwrap() >= bytes);
    }

    /// The sender and the receiver of a transfer that has only just begun.
    pub fn a_fresh_transfer(&self) -> [Node; 2] {
        let (since, mut fresh) = (unix_ns(SystemTime::now()), None);
        until("a transfer begins", || {
            fresh =
                self.lab.transfers().unwrap().pop().filter(|transfer| transfer.first_ns > since);
            fresh.is_some()
        });
        fresh.map(|transfer| [transfer.from, transfer.to]).unwrap()
    }

    /// The files in this folder of a worker's disk.
    pub fn files(&self, worker: Node, folder: &str) -> Vec<PathBuf> {
        let entries = self.lab.disk(worker).join(folder).read_dir().into_iter().flatten();
        entries.flatten().map(|entry| entry.path()).collect()
    }

    /// Waits until no slot is held, and no worker has a blob or anything for a job.
    pub fn await_tidiness(&self) {
        let is_empty = |worker| {
            self.files(worker, "blobs").is_empty() && self.files(worker, "scratch").is_empty()
        };
        until("the disks are empty", || self.lab.shape().worker_nodes().all(is_empty));
        until(
            "the slots are free",
            || matches!(self.nodes(), it if it.busy_slots == 0 && it.waiting_transfers == 0),
        );
    }

    /// Job 1 sorts the records, and the switch was filled but never overrun.
    #[track_caller]
    pub fn ends_well(&self, records: &Records) {
        for way in ["--download", ""] {
            self.ok(&format!("wait 1 -o out --overwrite {way}"));
            records.check(&self.path("out")).unwrap();
        }
        self.kept_to_the_slots();
    }

    #[track_caller]
    pub fn kept_to_the_slots(&self) {
        assert_eq!(self.lab.meter().unwrap().peak_transfers, self.lab.shape().slots);
        assert_eq!(self.lab.exits().unwrap(), []);
    }
}
