//! The commands that run a lab by hand, and those that need none: `cohort`, `example` and
//! `simulate`.

pub(crate) mod cohort;
mod fault;
mod simulate;
mod up;

use crate::handle::ask;
use crate::layout::Layout;
use crate::meter::mbit_s;
use crate::orders::Order;
use crate::{Lab, Node, Reading, exec, supervisor};
use anyhow::{Context, Result};
use serde_json::json;
use sluice_protocol::units::show_bytes;
use std::ffi::OsString;
use std::fs::{File, TryLockError};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

/// The lab's own commands.
#[derive(Debug, clap::Subcommand)]
#[allow(missing_docs, reason = "clap would show them, and the fields' comments are the help")]
pub enum Command {
    /// Start a lab, and return when its cluster is ready
    Up(Box<up::Up>),
    /// Run a command as a client behind the switch, with SLUICE_CLUSTER set
    Exec {
        /// The lab's folder
        #[arg(long)]
        dir: PathBuf,
        /// Run it on this node, such as worker-0, and not on the least busy client
        #[arg(long)]
        node: Option<Node>,
        /// The command and its arguments
        #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
        command: Vec<OsString>,
    },
    /// Break something, or mend it
    #[command(
        after_help = "A NODE is worker-N, scheduler-N or client-N, counted from 0, or `leader`. \
                      In a lab with --racks, rack-N stands for each of its workers."
    )]
    Fault {
        /// The lab's folder
        #[arg(long)]
        dir: PathBuf,
        /// Print one JSON object
        #[arg(long, global = true)]
        json: bool,
        #[command(subcommand)]
        fault: fault::Request,
    },
    /// Say what has crossed the core since the lab started or the meter was reset
    Meter {
        /// The lab's folder
        #[arg(long)]
        dir: PathBuf,
        /// Also write the packets' headers to this file
        // Lets anyone count the transfers again; there is no measured gain. It is off since the
        // file can reach 2 GiB. Give it to check the meter. See journal/lab-meter.md.
        #[arg(long, value_name = "FILE")]
        pcap: Option<PathBuf>,
        /// Afterwards, start counting afresh
        // Gives the next job a reading of its own; there is no measured gain. It is off so that a
        // look at the meter loses nothing. Turn it on between jobs. No journal entry treats it.
        #[arg(long)]
        reset: bool,
        /// Print one JSON object, with the timeline
        #[arg(long)]
        json: bool,
    },
    /// End a lab, and remove all that it made
    Down {
        /// The lab's folder
        #[arg(long)]
        dir: PathBuf,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Lend this box to a lab that is started elsewhere with --boxes, until that ends (needs root)
    Join {
        /// A folder for this box's nodes, best at the same path as the lab's
        #[arg(long)]
        dir: PathBuf,
        /// The box that runs `up`
        #[arg(long, value_name = "HOST", value_parser = resolve)]
        switch: Ipv4Addr,
        /// As given to `up`
        #[arg(long, value_name = "PORT", default_value_t = crate::shape::TRUNK_PORT)]
        trunk_port: u16,
    },
    Cohort(cohort::Generate),
    Example(cohort::Example),
    Simulate(simulate::Simulate),
    #[command(hide = true)]
    Supervise {
        #[arg(long)]
        dir: PathBuf,
    },
}

impl Command {
    /// Runs it. The process must not have started a thread.
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Command::Up(up) => up.run()?,
            Command::Exec { dir, node, command } => {
                return exec::run(&Layout::find(&dir), node, &command);
            }
            Command::Fault { dir, json, fault } => {
                let lab = Lab::attach(&dir)?;
                let faults = fault.resolve(&lab)?.into_iter();
                let done = faults.map(|fault| lab.fault(fault)).collect::<Result<Vec<_>>>()?;
                let done = done.join("\n");
                println!("{}", if json { json!({ "done": done }).to_string() } else { done });
            }
            Command::Meter { dir, pcap, reset, json } => {
                let lab = Lab::attach(&dir)?;
                let reading =
                    pcap.map_or(Ok(()), |path| lab.write_pcap(&path)).and_then(|()| lab.meter());
                if reset {
                    lab.reset_meter()?;
                }
                println!(
                    "{}",
                    if json { serde_json::to_string(&reading?)? } else { describe(&reading?) }
                );
            }
            Command::Down { dir, json } => {
                down(&dir)?;
                if json {
                    println!("{}", json!({ "down": true }));
                }
            }
            Command::Join { dir, switch, trunk_port } => {
                supervisor::join(&Layout::create(&dir)?, SocketAddrV4::new(switch, trunk_port))?
            }
            Command::Cohort(cohort) => cohort.run()?,
            Command::Example(example) => example.run()?,
            Command::Simulate(simulate) => simulate.run()?,
            Command::Supervise { dir } => supervisor::supervise(Layout::find(&dir))?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// With no lab to end, this still removes the files of one that kept them or was killed outright.
fn down(dir: &Path) -> Result<()> {
    if let Ok(lab) = Lab::attach(dir) {
        return lab.down();
    }
    let Ok(lock) = File::open(dir) else { return Ok(()) };
    // While it is locked a lab is starting, up or ending, and only one that is up can be told
    // anything.
    while let Err(TryLockError::WouldBlock) = lock.try_lock() {
        let _ = ask::<()>(&Layout::find(dir), &Order::Down);
        std::thread::sleep(Duration::from_millis(20));
    }
    supervisor::sweep(&Layout::find(dir), false)
}

fn describe(reading: &Reading) -> String {
    let Reading {
        peak_transfers,
        slots,
        transfers,
        core_drops,
        port_drops,
        cut_packets,
        control_packets,
        ..
    } = reading;
    let [payload, left_out, resent, control, other] = [
        reading.payload_bytes,
        reading.left_out_bytes,
        reading.resent_bytes,
        reading.control_bytes,
        reading.other_bytes,
    ]
    .map(show_bytes);
    let mut more_peaks = String::new();
    if reading.peak_unweighted != *peak_transfers {
        more_peaks += &format!(", counted by rate; {} by number", reading.peak_unweighted);
    }
    if let Some(slots) = reading.uplink_slots {
        let peak = reading.peak_uplink_transfers;
        more_peaks += &format!("\nuplinks    {peak} at once on one, with {slots} slots");
    }
    format!(
        "peak       {peak_transfers} at once, with {slots} slots{more_peaks}\n\
         transfers  {transfers}, carrying {payload} in {:.2} s: {:.1} Mbit/s\n\
         left out   {left_out} of requests and handshakes, {resent} resent, \
         {other} on other ports\n\
         control    {control} in {control_packets} packets\n\
         drops      {core_drops} at the core, {port_drops} at ports, {cut_packets} by faults",
        reading.last_unix_s - reading.first_unix_s,
        mbit_s(reading.goodput_bytes_per_s),
    )
}

/// The IPv4 address of a box, given that or its name.
pub fn resolve(host: &str) -> Result<Ipv4Addr> {
    let only_v4 =
        |address| if let SocketAddr::V4(address) = address { Some(*address.ip()) } else { None };
    let mut addresses: Vec<_> = (host, 0).to_socket_addrs()?.filter_map(only_v4).collect();
    // A box's own name often stands for a loopback address as well.
    addresses.sort_by_key(Ipv4Addr::is_loopback);
    addresses.first().copied().with_context(|| format!("{host} has no IPv4 address"))
}
