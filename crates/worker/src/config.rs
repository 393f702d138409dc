//! A worker's settings, and the defaults that depend on its machine.

use sluice_protocol::units::{parse_bytes, parse_rate};
use sluice_wire::{Role, Security, SecurityArgs};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use tokio::net::{UdpSocket, lookup_host};

const DATA_PORT: u16 = 7401;

/// The flags of `sluice worker`.
#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// The folder for this worker's blobs and temporary files; give it once for each disk
    #[arg(long = "dir", value_name = "DIR", required = true)]
    pub dirs: Vec<PathBuf>,
    /// The schedulers' addresses, with commas
    #[arg(
        long,
        env = "SLUICE_CLUSTER",
        value_name = "HOST:PORT",
        value_delimiter = ',',
        required = true
    )]
    pub cluster: Vec<String>,
    /// A name that no other worker has, and that stays across restarts [default: the name in its
    /// credential, or with worker.pem MACHINE:PORT]
    #[arg(long)]
    pub name: Option<String>,
    /// The machine that it is on; two copies never share one [default: the host name, but workers
    /// that share a kernel are one machine]
    #[arg(long, env = "SLUICE_MACHINE")]
    pub machine: Option<String>,
    /// The rack that it is in. Where there are several, no blob has all its copies in one
    // Lets stored data survive the loss of a whole rack. There is none by default, since only the
    // operator knows which machines fail together. Give it to every worker wherever some share a
    // switch or a power supply. See journal/racks.md.
    #[arg(long, env = "SLUICE_RACK", value_name = "NAME")]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub rack: Option<String>,
    /// What this machine's port carries, such as 10Gbit [default: the schedulers' --port-rate]
    // Lets slow transfers share a slot, and keeps reducers off slow ports. There is none by default,
    // since a port's own speed says nothing of the path behind it, and a rate that is too low would
    // throttle the machine. Give it wherever ports differ. See journal/links.md.
    #[arg(long, value_name = "RATE")]
    #[arg(value_parser = |text: &str| parse_rate(text).and_then(sluice_protocol::check_port_rate))]
    pub port_rate: Option<u64>,
    /// Where to take transfers [default: 0.0.0.0:7401, or 127.0.0.1:7401 without --credential or
    /// --plaintext]
    #[arg(long, value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// The address that other nodes should call [default: the one that leads to the schedulers]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// Threads that map and reduce, if the memory allows [default: the number of cores]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// The memory to stay within; what does not fit goes to disk
    #[arg(long, value_name = "BYTES", default_value = "1GiB", value_parser = parse_bytes)]
    pub memory: u64,
    /// The room for pileups that are kept for later jobs; 0 keeps none. They never take more than
    /// half of what is otherwise free [default: a tenth of the disk]
    #[arg(long, env = "SLUICE_KEEP_LIMIT", value_name = "BYTES", value_parser = parse_bytes)]
    pub keep_limit: Option<u64>,
    /// A folder or s3://BUCKET/PREFIX where jobs may read and output may be delivered; give it
    /// once for each
    // Lets jobs read files where they lie, and workers write the output themselves. For 111 MB of
    // VCF the client then used 0.022 s of CPU in place of 1.24 s (single runs, busy machine). There
    // is none by default, since a root opens the machine's files to jobs. Give one for each place
    // that has input or takes output. See journal/delivery.md.
    #[arg(long = "root", value_name = "DIR")]
    pub roots: Vec<PathBuf>,
    /// A folder under a root that jobs may not read, besides --dir and --credential
    // Hides a folder from jobs; there is no measured gain. It is empty since the worker knows of no
    // secrets but its own, which it always hides. Give it if others lie under a root, as
    // deploy/slurm/sluice.sbatch does. No journal entry treats it.
    #[arg(long, value_name = "DIR")]
    pub private: Vec<PathBuf>,
    /// Shared storage and S3 are reached through the switch, so reads and writes take slots
    // Keeps the workers' reads and writes of storage within the slots. The gain was not measured:
    // the lab does not slow those bytes. It is off since storage is taken to have a network of its
    // own, and it costs a connection for each request to S3 and a durable write for each 256 kB in
    // place of each 4 MB. Turn it on if storage is reached through the switch. See
    // journal/bugs/storage-reads-outlive-their-slot.md.
    #[arg(long)]
    pub storage_behind_switch: bool,
    /// Only map: hold no copy that counts, and leave the cluster on stopping, as a spot machine must
    // Lets a machine vanish without any repair or operator. It is off since a cluster needs workers
    // that store. Give it to machines that may be reclaimed. See journal/planned-stops.md.
    #[arg(long)]
    pub compute_only: bool,
    /// Let `stream` jobs run their own programs here, as this user
    // Lets analysts use any executable as a job; the gain was not measured. It is off since their
    // programs then run as this user, in a sandbox that needs user namespaces. Turn it on where
    // they need that, with bubblewrap installed and a user that is neither root nor the
    // schedulers'. See journal/confining-stream-programs.md.
    #[arg(long)]
    pub allow_stream: bool,
    /// How connections are protected.
    #[command(flatten)]
    pub security: SecurityArgs,
    /// The arguments with which this same program calls [`run_executor`](crate::run_executor).
    #[arg(skip = vec![Config::EXECUTOR.to_owned()])]
    pub executor_arguments: Vec<String>,
}

impl Config {
    /// The one argument that an executor is usually started with.
    pub const EXECUTOR: &str = "executor";

    /// The name that the credential or the flag gives this worker.
    pub(crate) fn name(&self, security: &Security) -> io::Result<Option<String>> {
        let own = security.identity().filter(|it| it.role == Role::Worker && !it.is_shared());
        match (own, &self.name) {
            (Some(own), Some(name)) if own.name != *name => Err(io::Error::other(format!(
                "--credential belongs to the worker {}, but --name is {name}",
                own.name
            ))),
            _ => Ok(own.map(|own| own.name.clone()).or(self.name.clone())),
        }
    }

    pub(crate) fn machine(&self) -> String {
        let host = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        self.machine.clone().unwrap_or_else(host)
    }

    /// The kernel's boot id, unless the machine is given. Containers on one host have the same.
    pub(crate) fn kernel(&self) -> Option<String> {
        let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        self.machine.is_none().then(|| id.trim().to_owned())
    }

    pub(crate) fn listen(&self, security: &Security) -> SocketAddr {
        let anywhere = SocketAddr::from((Ipv4Addr::UNSPECIFIED, DATA_PORT));
        let allowed = security.check_listen(anywhere).is_ok();
        self.listen.unwrap_or(if allowed {
            anywhere
        } else {
            (Ipv4Addr::LOCALHOST, DATA_PORT).into()
        })
    }

    /// Asked anew for each session, since the network may come up after the worker does.
    pub(crate) async fn advertise(
        &self,
        listening: SocketAddr,
        schedulers: &[String],
    ) -> io::Result<String> {
        if let Some(address) = &self.advertise {
            let host = address.strip_suffix(":0");
            return Ok(host.map_or(address.clone(), |host| format!("{host}:{}", listening.port())));
        }
        if !listening.ip().is_unspecified() {
            return Ok(listening.to_string());
        }
        let mut loopback = None;
        for scheduler in schedulers {
            for remote in lookup_host(scheduler).await.into_iter().flatten() {
                let Ok(local) = route_to(remote).await else { continue };
                let address = SocketAddr::new(local, listening.port()).to_string();
                match local {
                    IpAddr::V6(_) if listening.is_ipv4() => {}
                    // A scheduler on this very host says nothing of how other hosts reach us.
                    _ if local.is_loopback() => loopback = Some(address),
                    _ => return Ok(address),
                }
            }
        }
        loopback.ok_or_else(|| {
            io::Error::other("no route leads to a scheduler; check --cluster and --listen")
        })
    }
}

/// Our own address on the route to `remote`. Connecting a UDP socket sends nothing.
async fn route_to(remote: SocketAddr) -> io::Result<IpAddr> {
    let any: IpAddr =
        if remote.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).await?;
    socket.connect(remote).await?;
    Ok(socket.local_addr()?.ip())
}
