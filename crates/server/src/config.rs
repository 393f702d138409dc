//! A scheduler's flags.

use anyhow::{Context, Result, ensure};
use sluice_consensus::MemberId;
use sluice_coordinator::{MetaState, Settings};
use sluice_protocol::encoding::Versions;
use sluice_protocol::units::{parse_duration, parse_rate};
use sluice_wire::{Role, Security, SecurityArgs};
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

/// How a scheduler is set up. Give every scheduler of a cluster the same flags, except for `--dir`
/// and `--id`.
#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// The folder for this scheduler's log
    #[arg(long, value_name = "DIR")]
    pub dir: PathBuf,
    /// Which of --peers this scheduler is
    #[arg(long, value_name = "N")]
    pub id: MemberId,
    /// Every scheduler, this one too: 1, 3 or 5 of them
    #[arg(long, required = true, value_name = "N=HOST:PORT,...", value_delimiter = ',')]
    #[arg(value_parser = parse_peer)]
    pub peers: Vec<(MemberId, String)>,
    /// Where to listen [default: this scheduler's address in --peers]
    #[arg(long, value_name = "ADDRESS:PORT")]
    pub listen: Option<SocketAddr>,
    /// Where to serve the dashboard, the metrics, the health checks and the HTTP API [default:
    /// nowhere]
    // Gains monitoring and the HTTP API; the gain was not measured. It is off since it opens one
    // more port, at which every caller is an operator if the cluster has no credentials. Turn it on
    // to monitor a cluster, as the shipped settings do. See journal/dashboard.md.
    #[arg(long, value_name = "ADDRESS:PORT")]
    pub http: Option<SocketAddr>,
    /// How many full-rate transfers the switch carries at once
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u32).range(1..))]
    pub slots: u32,
    /// The full rate, such as 1Gbit: what a slot carries, and a port whose worker states no other
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    pub port_rate: u64,
    /// How many full-rate transfers each rack's uplink carries each way. Transfers within a rack then
    /// take none of --slots
    // Keeps every uplink within what it carries, and takes local transfers off the core. It is off
    // since a rack may be only a power supply, with no switch of its own. Give it if racks have
    // switches. See journal/links.md.
    #[arg(long, value_name = "U", value_parser = clap::value_parser!(u32).range(1..))]
    pub uplink_slots: Option<u32>,
    /// How many workers to plan for, counting those that have yet to start
    // Lets a job start with the first worker and leave shares for those to come, and lets a lazy
    // adoption tell when it has all files. Its gain was not measured by itself. It is off since
    // only the operator knows the number. Set it if workers start one after another, or for a lazy
    // adoption without a list of files. See journal/shares.md and journal/first-night.md.
    #[arg(long, value_name = "N")]
    pub expect_workers: Option<u32>,
    /// How far apart the expected workers start, such as 2s
    // Tells the planner when the absent workers will come. Its gain was not measured by itself. It
    // is off since only the operator knows how they are started. Set it with --expect-workers if
    // they start one after another. See journal/shares.md.
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub stagger: Option<Duration>,
    /// How many jobs run at once
    #[arg(long, value_name = "N")]
    pub max_running: Option<usize>,
    /// How many jobs may wait before more are refused
    #[arg(long, value_name = "N")]
    pub max_queued: Option<usize>,
    /// How long a job waits for input that has no living copy before it fails
    #[arg(long, alias = "input-patience", value_name = "TIME", value_parser = parse_duration)]
    pub input_timeout: Option<Duration>,
    /// How long a job's output is kept, such as 7d
    // Frees the room of old outputs; how much was not measured. It is off since it deletes
    // committed outputs, also one that a later job could build on. Set it if nobody removes them by
    // hand. See journal/bugs/one-wrong-clock-deletes-outputs.md.
    #[arg(long, value_name = "TIME", value_parser = sluice_protocol::units::parse_lifetime)]
    pub keep_outputs: Option<Duration>,
    /// Start without hearing from these schedulers. It is for a scheduler with its own folder. If
    /// that was rolled back, commits can be lost
    // Ends a starting scheduler's wait for a peer that is gone; the gain was not measured. It is
    // off since that wait is what keeps a rolled-back disk from losing commits. Give it for one
    // start, if the peer cannot be replaced yet and this disk is exactly as it was left. See
    // journal/rolled-back-disks.md and journal/bugs/two-quorums-after-presume-lost.md.
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    pub presume_lost: Vec<MemberId>,
    /// Let this scheduler vote with an empty or a copied folder although most schedulers have one too. Make sure
    /// that the old ones are off. Changes that only they had stored are lost
    // Ends the wait after most disks were lost; the gain was not measured. It is off since the old
    // schedulers may only be cut off, and both sides would then confirm changes. Give it for one
    // start. See journal/admitting-a-scheduler.md.
    #[arg(long)]
    pub force_join: bool,
    /// If the schedulers' folders are empty, carry on from this file of `sluice admin backup`
    /// instead of founding a new cluster. Give it to all of them
    // Brings back the catalog, without which the workers' blobs are of no use; the gain was not
    // measured. It is off since it needs a backup, and what came after that is undone. Give it when
    // the schedulers have lost too many disks to elect a leader. See journal/backup.md.
    #[arg(long, value_name = "FILE")]
    pub restore: Option<PathBuf>,
    /// How connections are secured.
    #[command(flatten)]
    pub security: SecurityArgs,
}

fn parse_peer(text: &str) -> Result<(MemberId, String), String> {
    let peer = text.trim().split_once('=').and_then(|(id, address)| {
        host_and_port(address)?;
        Some((id.parse().ok()?, address.to_owned()))
    });
    peer.ok_or_else(|| "write each peer like 1=host:7400".to_owned())
}

fn host_and_port(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    Some((host, port.parse().ok()?))
}

impl Config {
    pub(crate) fn consensus(&self, security: Security) -> Result<sluice_consensus::Config> {
        let members: BTreeMap<_, _> = self.peers.iter().cloned().collect();
        ensure!(members.len() == self.peers.len(), "--peers names an id twice");
        ensure!(
            members.len() % 2 == 1,
            "--peers names {} schedulers, which survive no more failures than one fewer would; \
             run 1, 3 or 5",
            members.len()
        );
        ensure!(
            security.identity().is_none_or(|identity| identity.role == Role::Scheduler),
            "--credential is not a scheduler's; see `sluice credentials issue --scheduler`"
        );
        if !self.presume_lost.is_empty() {
            tracing::warn!(
                "--presume-lost lets an old disk lose commits; leave it out of the next start"
            );
        }
        if self.force_join {
            tracing::warn!("--force-join can make two quorums; leave it out of the next start");
        }
        let presume_lost = self.presume_lost.iter().copied().collect();
        Ok(sluice_consensus::Config {
            id: self.id,
            members,
            folder: self.dir.clone(),
            security,
            presume_lost,
            versions: Versions::SUPPORTED,
            force_join: self.force_join || self.restore.is_some(),
        })
    }

    pub(crate) fn backup(&self) -> Result<Option<MetaState>> {
        let Some(path) = &self.restore else { return Ok(None) };
        let backup = std::fs::read(path).and_then(|bytes| sluice_migrations::read_backup(&bytes));
        backup.map(Some).with_context(|| format!("cannot restore {}", path.display()))
    }

    pub(crate) fn listen_address(&self) -> Result<SocketAddr> {
        let own = self.peers.iter().find(|(id, _)| *id == self.id);
        let (_, own) = own.with_context(|| format!("--id {} is not among --peers", self.id))?;
        let (host, port) = host_and_port(own).context("write each peer like 1=host:7400")?;
        // A machine often resolves its own name to loopback, where no other could reach it.
        let by_name = if host == "localhost" { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        Ok(self.listen.or(own.parse().ok()).unwrap_or((by_name, port).into()))
    }

    pub(crate) fn settings(&self) -> Settings {
        let usual = Settings::default();
        Settings {
            slots: self.slots,
            port_rate: self.port_rate,
            uplink_slots: self.uplink_slots,
            expect_workers: self.expect_workers.unwrap_or(usual.expect_workers),
            stagger: self.stagger.unwrap_or(usual.stagger),
            max_running: self.max_running.unwrap_or(usual.max_running),
            max_queued: self.max_queued.unwrap_or(usual.max_queued),
            input_timeout: self.input_timeout.unwrap_or(usual.input_timeout),
            keep_outputs: self.keep_outputs.or(usual.keep_outputs),
            has_credentials: self.security.credential.is_some(),
            round_files: usual.round_files,
            round_files_per_worker: usual.round_files_per_worker,
        }
    }
}
