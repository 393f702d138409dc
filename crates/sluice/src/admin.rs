//! An operator's commands.

use crate::global::Global;
use crate::interrupt::Interrupts;
use crate::local_cluster::{LocalCluster, Shape};
use crate::outcome::{Outcome, say};
use crate::{backup_file, setup, show};
use anyhow::{Context, Result};
use clap::{Subcommand, value_parser};
use serde_json::json;
use sluice_protocol::units::{parse_lifetime, show_bytes};
use sluice_protocol::{Copies, Request, RosterEdit, Setting, StoreRoom};
use sluice_web::health;
use std::path::PathBuf;
use std::time::Duration;

const CLUSTER_DIR: &str = "sluice-cluster";

#[derive(Subcommand)]
pub enum Command {
    /// Set how many transfers the switch carries at once
    #[command(after_help = "Example:\n  sluice admin slots 48")]
    Slots {
        /// The number of slots
        #[arg(value_parser = value_parser!(u32).range(1..))]
        slots: u32,
    },
    /// Set how many transfers a rack's uplink carries each way
    #[command(
        after_help = "Examples:\n  sluice admin uplink-slots 10\n  sluice admin uplink-slots 4 --rack r2"
    )]
    UplinkSlots {
        /// The number of slots
        #[arg(value_parser = value_parser!(u32).range(1..), required_unless_present = "unset")]
        slots: Option<u32>,
        /// Take back the number that this command has set
        #[arg(long, conflicts_with = "slots")]
        unset: bool,
        /// The rack [default: every rack that has no number of its own]
        #[arg(long, value_name = "NAME")]
        rack: Option<String>,
    },
    /// Set how long a job's output is kept after its commit
    #[command(
        after_help = "Examples:\n  sluice admin keep-outputs 7d\n  sluice admin keep-outputs \
                      forever"
    )]
    KeepOutputs {
        /// A span such as 12h or 7d, or `forever`
        #[arg(value_parser = span_or_forever)]
        span: Keep,
    },
    /// Set how much of the workers' disks the cohort stores may take, with their copies
    ///
    /// The default is 70% of the room that other data leave, and 80% is the most. Stores give up
    /// their third copies before they stop growing. With 0, no job makes or uses a store.
    #[command(
        after_help = "Examples:\n  sluice admin store-room 50%\n  sluice admin store-room 300TB"
    )]
    StoreRoom {
        /// A share such as 50%, a size such as 300TB, or 0
        room: StoreRoom,
    },
    /// Set how many machines hold each part of a cohort store
    #[command(after_help = "Example:\n  sluice admin store-copies 2")]
    StoreCopies {
        /// 2, 3, or `default`: two at a commit, and later a third if there is room
        #[arg(value_parser = copies_or_default)]
        copies: Copies,
    },
    /// Give a worker no new work, and copy its data elsewhere
    ///
    /// It can be stopped without loss once `sluice nodes` shows it as drained. The last holder of
    /// an adopted file stays draining until you copy the file elsewhere and add it again, or drop it.
    #[command(after_help = "Example:\n  sluice admin drain worker-3")]
    Drain {
        /// The worker's name
        worker: String,
    },
    /// Let a worker or a rack be down for a time without having its data copied elsewhere
    ///
    /// That holds for each blob only while it has two copies in two racks on the workers that are up,
    /// and not where three copies were asked for.
    #[command(
        after_help = "Examples:\n  sluice admin maintenance worker-3 --for 30min\n  sluice admin \
                      maintenance r2 --for 2h"
    )]
    Maintenance {
        /// Its name. If a worker and a rack have the same, write worker:NAME or rack:NAME
        #[arg(value_name = "WORKER|RACK")]
        name: String,
        /// A span from now, such as 30min or 2h. 0s ends the maintenance
        #[arg(long = "for", value_name = "TIME", value_parser = parse_lifetime)]
        span: Duration,
    },
    /// Put a drained worker back to work
    Undrain {
        /// The worker's name
        worker: String,
    },
    /// Take a worker that is gone for good off the roster, so that adoptions no longer wait for it
    ///
    /// It must be down. If it ever joins again, it is back on the roster. Forget a compute-only worker
    /// that has crashed once its disk is erased, since erasures are shown as pending until then.
    #[command(after_help = "Example:\n  sluice admin forget worker-3")]
    Forget {
        /// The worker's name
        worker: String,
        /// Keep the worker, and forget only the roots and the mounts that it no longer has
        #[arg(long)]
        storage: bool,
    },
    /// Say how many workers there are, so that adoptions wait for those that have never joined
    ///
    /// For adoptions it takes the place of the schedulers' --expect-workers, until that is changed.
    #[command(after_help = "Example:\n  sluice admin roster-size 40")]
    RosterSize {
        /// The number of workers, not counting those that are draining
        #[arg(value_parser = value_parser!(u32).range(1..))]
        workers: u32,
    },
    /// Save the schedulers' catalog, jobs and settings in a file, but not the workers' data
    ///
    /// If every scheduler's disk is lost, start them all with `--restore FILE`.
    #[command(after_help = "Example:\n  sluice admin backup /backups/sluice-$(date +%F)")]
    Backup {
        /// The file to write. It appears whole or not at all, and only you can read it. An earlier
        /// backup there that may know more is kept
        file: PathBuf,
    },
    /// Delete the blobs that workers have set aside, and empty their trash. This cannot be undone
    ///
    /// After most schedulers have been down at once, workers keep the blobs that the catalog does
    /// not know, and `sluice nodes` counts them. If the schedulers were restored from a backup,
    /// those are the only copies of newer data sets. Otherwise they are left from interrupted work.
    /// This also gives up what draining workers that are down may have set aside.
    ///
    /// The trash holds what has expired and what was never committed, for seven days or until room
    /// is short.
    Purge,
}

#[derive(Clone)]
pub struct Keep(Option<Duration>);

fn span_or_forever(text: &str) -> Result<Keep, String> {
    (text != "forever").then(|| parse_lifetime(text)).transpose().map(Keep)
}

fn copies_or_default(text: &str) -> Result<Copies, &'static str> {
    match text.parse() {
        Ok(count @ Copies::MIN..=Copies::MAX) => Ok(Copies::Exactly(count)),
        _ if text == "default" => Ok(Copies::Default),
        _ => Err("give 2, 3 or `default`"),
    }
}

pub async fn configure(global: &Global, command: Command) -> Result<Outcome> {
    let (text, setting) = match command {
        Command::Backup { file } => {
            let backup = global.client()?.backup().await?;
            let kept = backup_file::save(&file, &backup)
                .with_context(|| format!("cannot write {}", file.display()))?;
            let kept = kept.as_ref().map(|kept| kept.to_string_lossy());
            if let Some(kept) = &kept {
                say(format_args!(
                    "warning: the backup that was there may know what the cluster has forgotten, \
                     and is kept as {kept}"
                ));
            }
            let (file, bytes) = (file.to_string_lossy(), backup.len() as u64);
            let text = format!("{file} holds a backup of {}", show_bytes(bytes));
            return Ok(Outcome::new(json!({ "file": file, "bytes": bytes, "kept": kept }), text));
        }
        Command::Purge => {
            global.client()?.change(Request::Purge).await?;
            return Ok(Outcome::done("the workers that are up delete what they had set aside"));
        }
        Command::Forget { worker, storage } => {
            let (text, edit) = match storage {
                true => (
                    format!("{worker} needs only the storage that it has"),
                    RosterEdit::ForgetStorage(worker),
                ),
                false => (format!("{worker} is off the roster"), RosterEdit::Forget(worker)),
            };
            global.client()?.change(Request::EditRoster(edit)).await?;
            return Ok(Outcome::done(text));
        }
        Command::Maintenance { name, span } => {
            let text = match span.is_zero() {
                true => format!("{name} is no longer under maintenance"),
                false => format!("{name} may be down for {}", show::seconds(span.as_secs_f64())),
            };
            global
                .client()?
                .change(Request::EditRoster(RosterEdit::Maintenance(name, span)))
                .await?;
            return Ok(Outcome::done(text));
        }
        Command::RosterSize { workers } => {
            global.client()?.change(Request::EditRoster(RosterEdit::Size(workers))).await?;
            return Ok(Outcome::done(format!(
                "adoptions wait for {}",
                show::count(workers, "worker")
            )));
        }
        Command::Slots { slots } => {
            (format!("the cluster has {}", show::count(slots, "slot")), Setting::Slots(slots))
        }
        Command::UplinkSlots { slots, rack, unset: _ } => {
            let uplink = rack
                .as_ref()
                .map_or("a rack's uplink".into(), |rack| format!("the uplink of {rack}"));
            let text = match slots {
                Some(slots) => format!("{uplink} has {}", show::count(slots, "slot")),
                None => format!("the number for {uplink} is taken back"),
            };
            (text, Setting::UplinkSlots(rack, slots))
        }
        Command::KeepOutputs { span: Keep(span) } => {
            let shown = span.map_or("ever".into(), |span| show::seconds(span.as_secs_f64()));
            (format!("outputs are kept for {shown}"), Setting::KeepOutputs(span))
        }
        Command::StoreRoom { room } => {
            let text = match room.is_none() {
                true => "no job uses a cohort store from now on; those that exist are kept".into(),
                false => format!("the cohort stores may take {room}"),
            };
            (text, Setting::StoreRoom(room))
        }
        Command::StoreCopies { copies } => {
            let more =
                if copies == Copies::Default { ", and a third if there is room" } else { "" };
            let text = format!("the cohort stores keep {} copies{more}", copies.confirmed_at());
            (text, Setting::StoreCopies(copies))
        }
        Command::Drain { worker } => (
            format!(
                "{worker} is draining; `sluice nodes` shows when it is drained. Adoptions of whole \
                 folders wait for a worker in its place; if none is to come, lower `sluice admin \
                 roster-size`"
            ),
            Setting::Drain(worker, true),
        ),
        Command::Undrain { worker } => {
            (format!("{worker} takes work again"), Setting::Drain(worker, false))
        }
    };
    let request = Request::Configure(setting);
    if let Err(error) = global.client()?.change(request.clone()).await {
        crate::credentials::recovery_client(global, &error).ok_or(error)?.change(request).await?;
    }
    Ok(Outcome::done(text))
}

const LISTING_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

pub async fn nodes(global: &Global) -> Result<Outcome> {
    let mut client = global.client()?;
    let cluster = client.cluster().await?;
    if global.json {
        return Ok(Outcome::new(&cluster, ""));
    }
    // After a cold start the leader lists its nodes before it lists anything else.
    client.timeout = client.timeout.min(LISTING_TIMEOUT);
    client.observe(drop);
    let of_work = async { anyhow::Ok((client.datasets().await?, client.jobs().await?)) };
    let problems = match of_work.await {
        Ok((datasets, jobs)) => show::problems(&health::of_work(&datasets, &jobs)),
        Err(error) => format!("the data sets and the jobs could not be looked at: {error}"),
    };
    Ok(Outcome::new(&cluster, format!("{}\n{problems}", show::nodes(&cluster))))
}

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Start schedulers and workers on loopback, with TLS, and wait until they are ready
    ///
    /// The workers read whatever you can. Only someone who can read the cluster's folder can use
    /// it. If the folder holds a cluster, that is started again, with its data and its own settings.
    #[command(after_help = "Example:\n  sluice cluster up --workers 4 && export \
                      SLUICE_CLUSTER=$PWD/sluice-cluster")]
    Up {
        /// The folder for the cluster's data, credentials and logs
        #[arg(long, default_value = CLUSTER_DIR)]
        dir: PathBuf,
        #[command(flatten)]
        shape: Shape,
    },
    /// Stop a cluster that `up` started, and keep its data. `up` starts it again
    Stop {
        /// The cluster's folder
        #[arg(long, default_value = CLUSTER_DIR)]
        dir: PathBuf,
    },
    /// Stop a cluster that `up` started, and delete it, with all of its data sets and outputs
    Down {
        /// The cluster's folder
        #[arg(long, default_value = CLUSTER_DIR)]
        dir: PathBuf,
    },
    /// Describe a cluster of several machines: make its credentials and settings
    #[command(
        after_help = "Example:\n  sluice cluster init ~/sluice-secrets --schedulers a,b,c --root /data"
    )]
    Init(setup::Init),
    /// Print a script that makes one machine a node of that cluster, when root runs it there
    ///
    /// The script holds this very program, the settings and the machine's own credentials, and
    /// starts the nodes under systemd. Run it again to replace those files; it restarts nothing.
    #[command(
        after_help = "Example:\n  sluice cluster installer ~/sluice-secrets a | ssh root@a sh"
    )]
    Installer(setup::Installer),
}

pub async fn cluster(command: ClusterCommand, interrupts: &mut Interrupts) -> Result<Outcome> {
    match command {
        ClusterCommand::Up { dir, shape } => {
            let _lock = LocalCluster::lock(&dir)?;
            let (program, is_new) = (std::env::current_exe()?, !LocalCluster::is_in(&dir));
            let mut cluster = match is_new {
                true => LocalCluster::create(&dir, &program, &shape)?,
                false => LocalCluster::reopen(&dir, &program)?,
            };
            if let Err(error) = interrupts.or(cluster.start()).await {
                if is_new {
                    cluster.remove()?;
                }
                return Err(error);
            }
            if !is_new {
                say("the cluster in this folder is started again, with the settings that it had");
            }
            let dir = cluster.dir().to_string_lossy();
            let quoted = format!("'{}'", dir.replace('\'', r"'\''"));
            let web = cluster.web_addresses()?;
            let text = format!(
                "# {} and {} are up. To stop them: sluice cluster stop --dir {quoted}
# To stop them and delete all of their data: sluice cluster down --dir {quoted}
# To watch them: sluice dashboard. The HTTP API and the metrics are at {}
export SLUICE_CLUSTER={quoted}",
                show::count(cluster.count("scheduler") as u64, "scheduler"),
                show::count(cluster.count("worker") as u64, "worker"),
                web[0],
            );
            Ok(Outcome::new(json!({ "dir": dir, "nodes": cluster.nodes(), "http": web }), text))
        }
        ClusterCommand::Init(options) => setup::init(options),
        ClusterCommand::Installer(options) => setup::installer(options),
        ClusterCommand::Stop { dir } => {
            LocalCluster::open(&dir)?.stop()?;
            Ok(Outcome::done(
                "the cluster is stopped; `sluice cluster up` starts it again, with its data",
            ))
        }
        ClusterCommand::Down { dir } => {
            LocalCluster::open(&dir)?.remove()?;
            Ok(Outcome::done(match (dir.exists(), dir.display()) {
                (true, dir) => {
                    format!("the cluster is stopped and deleted; all else in {dir} stays")
                }
                (false, dir) => format!("the cluster is stopped, and {dir} is deleted"),
            }))
        }
    }
}
