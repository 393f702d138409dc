//! `sluice-lab up`: from flags to a running cluster.

use crate::meter::mbit_s;
use crate::rivals::Policy;
use crate::{Lab, Machine, Shape};
use anyhow::{Result, ensure};
use serde_json::json;
use sluice_protocol::units::{parse_bytes, parse_duration, parse_rate};
use std::net::Ipv4Addr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// Lists of workers' properties are dealt out to them in turn.
#[derive(Debug, clap::Args)]
pub struct Up {
    /// A folder for the lab's files. It names the lab in the other commands
    #[arg(long)]
    dir: PathBuf,
    /// How many workers
    #[arg(long, value_name = "N")]
    workers: usize,
    /// How many full-rate transfers the core carries
    #[arg(long, value_name = "K")]
    slots: u32,
    /// What a port carries each way, such as 5Mbit
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    port_rate: u64,
    /// Start the workers this far apart, such as 100ms, and return after the first
    // Models workers that start one after another; there is no measured gain. It is off so that
    // `up` returns with a whole cluster. Set it to try the shares. See journal/shares.md.
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "0")]
    stagger: Duration,
    /// How many schedulers
    #[arg(long, value_name = "N", default_value_t = 3)]
    schedulers: usize,
    /// How many ports for clients
    #[arg(long, value_name = "N", default_value_t = 8)]
    clients: usize,
    /// Leave the nodes' folders and logs when the lab ends
    // Keeps what explains a failure; there is no measured gain. It is off so that a lab leaves
    // nothing behind. Turn it on to read the logs afterwards. No journal entry treats it.
    #[arg(long)]
    keep_files: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,

    /// Read speeds, dealt to the workers in turn: multiples of --read-rate (1,2,4) or rates
    /// (2MB/s,8MB/s)
    // This and --read-rate model mixed, slow disks; there is no measured gain. They are off, so
    // workers read as fast as the host. Give them for times that are not to depend on the host. See
    // journal/lab-slow-disks.md.
    #[arg(long, help_heading = "Workers", value_name = "LIST", value_delimiter = ',')]
    #[arg(value_parser = parse_speeds)]
    speeds: Vec<Speeds>,
    /// The read speed that 1 stands for [default with --speeds: 4MB/s; without: no limit]
    // Off by default: see --speeds above, and journal/lab-slow-disks.md.
    #[arg(long, help_heading = "Workers", value_name = "RATE", value_parser = parse_rate)]
    read_rate: Option<u64>,
    /// Read blobs at no cost, as if they were still in the page cache
    // Models the page cache: one job on slow disks took 58 s with it and 157 s without. It is off
    // since it would hide the engine's own waits for blobs. Turn it on where a test's limit assumes
    // a cache. See journal/bugs/slow-disks-miss-their-limit.md.
    #[arg(long, help_heading = "Workers")]
    cache_blobs: bool,
    /// Cores for each worker, dealt in turn, such as 0.5,1 (needs a writable cgroup)
    // Models workers that their cores limit; there is no measured gain. It is off since it needs a
    // writable cgroup. Give it to compare engines on equal cores, as journal/spark-rival.md does.
    #[arg(long, help_heading = "Workers", value_name = "LIST", value_delimiter = ',')]
    cpu_shares: Vec<f64>,
    /// Port rates that differ from --port-rate, dealt in turn
    // This and --uplink-slots model the network of a mixed site. They are off since most tests are
    // about one switch with equal ports. Give them to try admission by rate. See journal/links.md.
    #[arg(long, help_heading = "Workers", value_name = "LIST", value_delimiter = ',')]
    #[arg(value_parser = parse_rate)]
    port_rates: Vec<u64>,
    /// Put the workers in so many racks, rack-0 and on: worker i of N is in rack i*R/N
    // Off by default: see --rack in crates/worker/src/config.rs, and journal/racks.md.
    #[arg(long, help_heading = "Workers", value_name = "R")]
    racks: Option<NonZeroUsize>,
    /// Each worker's --threads
    #[arg(long, help_heading = "Workers", value_name = "N", default_value_t = 1)]
    threads: usize,
    /// Each worker's --memory
    #[arg(long, help_heading = "Workers", value_name = "SIZE", value_parser = parse_bytes)]
    memory: Option<u64>,

    /// Give each rack a switch of its own, whose uplink carries so many full-rate transfers each way
    // Off by default: see --port-rates above, and journal/links.md.
    #[arg(long, help_heading = "Switch", value_name = "U", requires = "racks")]
    uplink_slots: Option<NonZeroU32>,
    /// The core's queue, and each uplink's [default: 96kB]
    #[arg(long, help_heading = "Switch", value_name = "SIZE", value_parser = parse_bytes)]
    core_buffer: Option<u64>,
    /// Each port's queue [default: 32kB]
    #[arg(long, help_heading = "Switch", value_name = "SIZE", value_parser = parse_bytes)]
    port_buffer: Option<u64>,
    /// The TCP ports on which the meter counts transfers, such as 7401,9000-9100 [default: 7401]
    #[arg(long, help_heading = "Switch", value_name = "LIST", value_delimiter = ',')]
    #[arg(value_parser = parse_ports)]
    data_ports: Option<Vec<RangeInclusive<u16>>>,
    /// The TCP ports that bypass the shapers [default: 7400,7402]
    #[arg(long, help_heading = "Switch", value_name = "LIST", value_delimiter = ',')]
    control_ports: Option<Vec<u16>>,
    /// Send their packets through the shapers after all
    // Tests sessions under congestion; the same flag in bench/options.rs has its cost. It is off
    // since these messages do not scale down with the lab's slow ports. Turn it on to model a site
    // with one network. See journal/control-traffic.md and journal/lab-switch.md.
    #[arg(long, help_heading = "Switch")]
    control_through_switch: bool,
    /// This box and then the others, which run `sluice-lab join` and take the workers (needs root)
    // Gains the cores of other hosts; the gain over one host was not measured. It is off since it
    // needs root, and a network that is yours alone. Give it if one host cannot carry the workers.
    // See journal/lab-switch.md and journal/separate-machines.md.
    #[arg(long, help_heading = "Switch", value_name = "HOSTS", value_delimiter = ',')]
    #[arg(value_parser = super::resolve)]
    boxes: Vec<Ipv4Addr>,
    /// The UDP and TCP port between boxes
    #[arg(long, help_heading = "Switch", value_name = "PORT")]
    #[arg(default_value_t = crate::shape::TRUNK_PORT)]
    trunk_port: u16,

    /// Run the engine without TLS
    // Saves a little time; the same flag in bench/options.rs has the figures. It is off so that the
    // lab runs what ships. Turn it on to measure the cost of encryption. See
    // journal/cost-of-tls.md.
    #[arg(long, help_heading = "Engine")]
    plaintext: bool,
    /// Tell the engine nothing of the uplinks and of the ports' rates
    // Shows what stating them gains, and lets an older build run. It is off since an operator is told to
    // state them. Give it for such a comparison, or to try `sluice probe`. See journal/links.md.
    #[arg(long, help_heading = "Engine")]
    unstated: bool,
    /// Start no engine: bare nodes, for `exec --node`
    // Frees the switch for another system; there is no measured gain. It is off since the lab is
    // for Sluice. Turn it on to run Spark or plain TCP there. No journal entry treats the flag.
    #[arg(long, help_heading = "Engine")]
    no_engine: bool,
    /// Run the lab's scheduler under this policy. It gives a job the strategy that its token names,
    /// as in --token equal:7
    // Shows what planning gains; the same flag in bench/options.rs has the figures. It is off so
    // that the shipped scheduler runs. Give it to compare with a rival. See journal/policies.md.
    #[arg(long, help_heading = "Engine")]
    policy: Option<Policy>,
    /// One more word for each scheduler's command line, such as --slots=96. May be repeated
    #[arg(long, help_heading = "Engine", value_name = "WORD", allow_hyphen_values = true)]
    scheduler_flag: Vec<String>,
    /// One more word for each worker's. May be repeated
    #[arg(long, help_heading = "Engine", value_name = "WORD", allow_hyphen_values = true)]
    worker_flag: Vec<String>,
}

/// Slow enough that even four times as much is the disk's doing and not the processor's.
const DEFAULT_READ_RATE: u64 = 4_000_000;

#[derive(Clone, Copy, Debug)]
enum Speed {
    Times(f64),
    BytesPerSecond(u64),
}

/// One entry of `--speeds`, which may itself be a ratio such as `1:2:4`.
#[derive(Clone, Debug)]
struct Speeds(Vec<Speed>);

fn parse_speeds(text: &str) -> Result<Speeds, String> {
    let speed = |text: &str| match text.parse::<f64>() {
        Ok(times) if times > 0.0 && times < 1e6 => Ok(Speed::Times(times)),
        Ok(_) => Err(format!("a relative speed of {text} makes no sense: write it like 1,2,4")),
        Err(_) => parse_rate(text).map(Speed::BytesPerSecond),
    };
    text.split(':').map(speed).collect::<Result<_, _>>().map(Speeds)
}

fn parse_ports(text: &str) -> Result<RangeInclusive<u16>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let ports = first.parse()?..=last.parse()?;
    ensure!(!ports.is_empty(), "write the lower port first");
    Ok(ports)
}

impl Up {
    pub fn run(self) -> Result<()> {
        let scheduler_program = self.policy.map(Policy::scheduler).transpose()?;
        let (since, shape) = (Instant::now(), Shape { scheduler_program, ..self.shape() });
        let lab = Lab::start(&self.dir, shape.clone())?;
        let calibration = lab.calibration()?;
        if let Err(error) = calibration.require() {
            eprintln!("warning: time nothing in this lab: {error}");
        }
        if shape.engine && self.workers == 1 {
            eprintln!(
                "warning: no job can commit in this lab: output needs a copy on a second worker"
            );
        }
        let awaited = if shape.stagger.is_zero() { self.workers } else { self.workers.min(1) };
        if shape.engine {
            lab.start_schedulers()?;
            lab.start_workers(shape.worker_nodes())?;
            lab.await_workers(awaited)?;
        }
        let (cluster, seconds) = (lab.cluster_dir(), since.elapsed().as_secs_f64());
        lab.detach()?;

        let (workers, slots, mbit) = (self.workers, self.slots, mbit_s(self.port_rate as f64));
        if self.json {
            let (fit_to_time, starting) = (calibration.require().is_ok(), workers - awaited);
            let summary = json!({ "cluster": cluster, "workers": workers,
                "still_starting": starting, "slots": slots,
                "calibration": calibration, "fit_to_time": fit_to_time, "up_s": seconds });
            println!("{summary}");
            return Ok(());
        }
        println!("up in {seconds:.1} s: {workers} workers behind {slots} slots of {mbit} Mbit/s");
        println!(
            "{} long transfers carried {:.1} Mbit/s",
            calibration.streams,
            mbit_s(calibration.carried_bytes_per_s)
        );
        if shape.engine && awaited < workers {
            println!("{} more workers are starting, {:?} apart", workers - awaited, shape.stagger);
        }
        println!("next: sluice-lab exec --dir {} -- COMMAND", self.dir.display());
        Ok(())
    }

    fn shape(&self) -> Shape {
        fn dealt<T: Copy>(list: &[T], worker: usize) -> Option<T> {
            worker.checked_rem(list.len()).map(|place| list[place])
        }
        let speeds: Vec<Speed> = self.speeds.iter().flat_map(|speeds| speeds.0.clone()).collect();
        let machine = |worker| Machine {
            read_rate: match dealt(&speeds, worker) {
                Some(Speed::Times(times)) => {
                    Some((times * self.read_rate.unwrap_or(DEFAULT_READ_RATE) as f64) as u64)
                }
                Some(Speed::BytesPerSecond(rate)) => Some(rate),
                None => self.read_rate,
            },
            cpu_share: dealt(&self.cpu_shares, worker),
            port_rate: dealt(&self.port_rates, worker),
            threads: self.threads,
            memory_bytes: self.memory,
        };
        let usual = Shape::new(0, self.slots, self.port_rate);
        Shape {
            workers: (0..self.workers).map(machine).collect(),
            racks: self.racks,
            uplink_slots: self.uplink_slots,
            states_links: !self.unstated,
            caches_blobs: self.cache_blobs,
            schedulers: self.schedulers,
            clients: self.clients,
            core_buffer_bytes: self.core_buffer.unwrap_or(usual.core_buffer_bytes),
            port_buffer_bytes: self.port_buffer.unwrap_or(usual.port_buffer_bytes),
            data_ports: self.data_ports.clone().unwrap_or(usual.data_ports),
            control_ports: self.control_ports.clone().unwrap_or(usual.control_ports),
            shapes_control: self.control_through_switch,
            stagger: self.stagger,
            tls: !self.plaintext,
            engine: !self.no_engine,
            scheduler_flags: self.scheduler_flag.clone(),
            worker_flags: self.worker_flag.clone(),
            keep_files: self.keep_files,
            boxes: self.boxes.clone(),
            trunk_port: self.trunk_port,
            ..usual
        }
    }
}
