//! The files that make a folder a cluster: credentials, each node's configuration, and the
//! client's.

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use sluice_client::Contact;
use sluice_protocol::units::parse_rate;
use sluice_wire::{Authority, Identity, Role, write_durably};
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use toml::{Table, toml};

/// What a cluster on this machine is made of.
#[derive(Clone, Debug, clap::Args)]
pub struct Shape {
    /// How many workers. Each plays a machine of its own, and output needs two
    #[arg(long, value_name = "N", default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u32).range(2..=1000))]
    pub workers: u32,
    /// How many schedulers. With five, one can restart while another is gone
    #[arg(long, value_name = "N", default_value_t = 5)]
    #[arg(value_parser = PossibleValuesParser::new(["1", "3", "5"])
        .try_map(|count| count.parse::<u32>()))]
    pub schedulers: u32,
    /// Threads for each worker [default: an equal share of the cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub threads: Option<u32>,
    /// Memory for each worker
    #[arg(long, value_name = "BYTES", default_value = "1GiB")]
    #[arg(value_parser = crate::job_args::nonzero_bytes)]
    pub memory: u64,
    /// How many transfers may run at once
    #[arg(long, value_name = "K", default_value_t = 4)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub slots: u32,
    /// What the planner is to expect of one transfer
    #[arg(long, value_name = "RATE", default_value = "1Gbit", value_parser = parse_rate)]
    pub port_rate: u64,
    /// Let `stream` jobs run their programs
    // Lets any executable be a job; the gain was not measured. It is off since those programs run
    // as the workers' user, in a sandbox that needs bubblewrap and user namespaces. Turn it on to
    // run `stream` on this cluster. See journal/confining-stream-programs.md.
    #[arg(long)]
    pub allow_stream: bool,
}

/// Writes the files, and returns the nodes' names. A name begins with the node's command.
pub fn write(dir: &Path, shape: &Shape) -> Result<Vec<String>> {
    let authority = Authority::create(dir.join("credentials"))?;
    let credential = |role, name: &str| {
        let issued = authority.issue(&Identity { role, name: name.into() });
        issued.map(|path| path.to_string_lossy().into_owned())
    };
    let path = |name: &str| dir.join(name).to_string_lossy().into_owned();
    let mut addresses = free_addresses();
    let mut address = || addresses.next().context("loopback has no free port");
    let schedulers = (0..shape.schedulers).map(|_| address()).collect::<Result<Vec<_>>>()?;
    let peers: Vec<_> =
        (1..).zip(&schedulers).map(|(id, address)| format!("{id}={address}")).collect();
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);

    let mut nodes: Vec<(String, Table)> = Vec::new();
    for (id, listen) in (1..).zip(&schedulers) {
        let name = format!("scheduler-{id}");
        let config = toml! {
            id = id
            dir = (path(&name))
            peers = (peers.join(","))
            listen = (listen.as_str())
            http = (address()?)
            slots = (shape.slots)
            expect-workers = (shape.workers)
            port-rate = (format!("{}bit", shape.port_rate * 8))
            credential = (credential(Role::Scheduler, &name)?)
        };
        nodes.push((name, config));
    }
    for number in 1..=shape.workers {
        let name = format!("worker-{number}");
        let config = toml! {
            name = (name.as_str())
            machine = (name.as_str())
            dir = (path(&name))
            cluster = (schedulers.join(","))
            listen = (address()?)
            threads = (shape.threads.unwrap_or(cores.div_ceil(shape.workers)))
            memory = (shape.memory.to_string())
            root = ["/", "s3://"]
            private = [(dir.to_string_lossy().into_owned())]
            allow-stream = (shape.allow_stream)
            credential = (credential(Role::Worker, &name)?)
        };
        nodes.push((name, config));
    }

    for (name, config) in &nodes {
        write_durably(&dir.join(format!("{name}.toml")), config.to_string())?;
    }
    let contact = Contact {
        schedulers,
        credential: Some("credentials/operator.pem".into()),
        plaintext: false,
    };
    write_durably(&dir.join(Contact::FILE), toml::to_string(&contact)?)?;
    Ok(nodes.into_iter().map(|(name, _)| name).collect())
}

/// A port that is free now may be taken before its node listens, or while the node restarts. So
/// each cluster has a loopback address to itself, out of sixteen million.
fn free_addresses() -> impl Iterator<Item = String> {
    let host =
        Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
    (17400..32768)
        .map(move |port| format!("{host}:{port}"))
        .filter(|address| TcpListener::bind(address).is_ok())
}
