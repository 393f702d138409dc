//! Sets up a cluster of real machines: a folder that describes it, and a script for each machine.

use crate::outcome::Outcome;
use crate::racks_file::{Racks, settle_port_rate};
use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use flate2::{Compression, write::GzEncoder};
use serde_json::json;
use sluice_client::Contact;
use sluice_protocol::units::parse_rate;
use sluice_wire::{Authority, Identity, Role, write_durably};
use std::collections::BTreeSet;
use std::fs;
use std::io::{IsTerminal, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use toml::{Table, toml};

const SCRIPT: &str = include_str!("../../../deploy/systemd/install.sh");
const SCHEDULER_UNIT: &str = include_str!("../../../deploy/systemd/sluice-scheduler.service");
const WORKER_UNIT: &str = include_str!("../../../deploy/systemd/sluice-worker.service");

#[derive(clap::Args)]
pub struct Init {
    /// The folder to make. Keep it secret, and off the nodes
    dir: PathBuf,
    /// The 5 or 3 machines that are also schedulers, by the names that all others call them
    #[arg(long, value_name = "HOST", required = true, value_delimiter = ',', value_parser = host)]
    schedulers: Vec<String>,
    /// Accept a single scheduler. If its disk is lost, so is every data set and output that no
    /// backup names
    // Saves two processes; there is no other gain. It is off since one lost machine must lose no
    // data. Give it for a trial. See journal/admitting-a-scheduler.md.
    #[arg(long)]
    allow_one_scheduler: bool,
    /// A folder or s3://BUCKET/PREFIX where jobs may read and output may be delivered; give it
    /// once for each
    // Off by default: see --root in crates/worker/src/config.rs, and journal/delivery.md.
    #[arg(long, value_name = "DIR")]
    root: Vec<String>,
    /// A rack and its machines, such as r1=a,b,c; give it once for each. `installer` can add more
    // Off by default: see --rack in crates/worker/src/config.rs, and journal/racks.md.
    #[arg(long, value_name = "NAME=HOSTS")]
    rack: Vec<String>,
    /// The memory that each worker stays within
    #[arg(long, value_name = "BYTES", default_value = "8GiB")]
    #[arg(value_parser = |text: &str| crate::job_args::nonzero_bytes(text).map(|_| text.to_owned()))]
    memory: String,
    /// How many full-rate transfers the switch carries at once. `sluice probe` measures it later
    #[arg(long, value_name = "K", default_value_t = 48)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    slots: u32,
    /// What one machine's port carries
    #[arg(long, value_name = "RATE", default_value = "1Gbit")]
    #[arg(value_parser = |text: &str| parse_rate(text).map(|_| text.to_owned()))]
    port_rate: String,
}

#[derive(clap::Args)]
pub struct Installer {
    /// The folder that `init` made
    dir: PathBuf,
    /// The machine's name. If it is one of --schedulers, it becomes that scheduler too
    #[arg(value_parser = host)]
    machine: String,
    /// The machine's rack, which the folder remembers [default: the one that it was given before]
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    rack: Option<String>,
    /// What its port carries, if not the schedulers' rate. The folder remembers this too
    #[arg(long, value_name = "RATE")]
    #[arg(value_parser = |text: &str| parse_rate(text).and_then(sluice_protocol::check_port_rate).map(|_| text.to_owned()))]
    port_rate: Option<String>,
    /// Make it only a scheduler
    // Keeps jobs and their data off a scheduler's machine; the gain was not measured. It is off
    // since schedulers carry no bulk data, and may share a machine with a worker. Give it for a
    // machine that is not to do any job's work. No journal entry treats it.
    #[arg(long)]
    no_worker: bool,
}

fn host(name: &str) -> Result<String, &'static str> {
    let is_plain = name.chars().all(|it| it.is_ascii_alphanumeric() || ".-_".contains(it));
    (is_plain && !name.is_empty()).then(|| name.into()).ok_or("give a host's name or IPv4 address")
}

pub fn init(options: Init) -> Result<Outcome> {
    let Init { dir, schedulers, allow_one_scheduler, root, rack, memory, slots, port_rate } =
        options;
    let count = BTreeSet::from_iter(&schedulers).len();
    ensure!(
        count == schedulers.len() && [1, 3, 5].contains(&count),
        "--schedulers needs 1, 3 or 5 different machines"
    );
    ensure!(
        count > 1 || allow_one_scheduler,
        "if the only scheduler, {}, loses its disk, every data set and output is lost with it; name \
         5 or 3 machines in --schedulers, or give --allow-one-scheduler",
        schedulers[0]
    );
    if let Some(path) = root.iter().find(|it| !it.starts_with('/') && !it.starts_with("s3://")) {
        anyhow::bail!("--root {path}: give the whole path that the folder has on the workers");
    }
    let racks = Racks::parse(&rack)?;
    Authority::create(&dir)?;
    racks.save(&dir)?;
    let addresses = Vec::from_iter(schedulers.iter().map(|host| format!("{host}:7400")));
    let peers = Vec::from_iter((1..).zip(&addresses).map(|(id, it)| format!("{id}={it}")));
    // On Debian a machine's own name leads to loopback, so a scheduler cannot listen on that.
    let scheduler = toml! {
        peers = peers
        listen = "0.0.0.0:7400"
        http = "0.0.0.0:7402"
        slots = slots
        port-rate = port_rate
        dir = "/var/lib/sluice/scheduler"
        credential = "/etc/sluice/scheduler.pem"
    };
    let worker = toml! {
        cluster = (addresses.clone())
        root = root
        memory = memory
        dir = "/var/lib/sluice/worker"
        credential = "/etc/sluice/worker.pem"
    };
    for (role, settings) in [("scheduler", scheduler), ("worker", worker)] {
        let text = format!("# The keys are the flags of `sluice {role} --help`.\n{settings}");
        write_durably(&dir.join(format!("{role}.toml")), text)?;
    }
    let credential = Some("operator.pem".into());
    let contact = Contact { schedulers: addresses, credential, plaintext: false };
    write_durably(&dir.join(Contact::FILE), toml::to_string(&contact)?)?;

    let (dir, first) = (dir.to_string_lossy(), &schedulers[0]);
    let text = format!(
        "{dir} has the credentials, and settings that you may edit: scheduler.toml and worker.toml.
Now do this for each scheduler, and for any other machine that is to work:
  sluice cluster installer {dir} {first} | ssh root@{first} sh
Then say how many workers there are, so that no adoption misses one, and look at the cluster:
  sluice admin roster-size N --cluster {dir}
  sluice nodes --cluster {dir}"
    );
    Ok(Outcome::new(json!({ "dir": dir }), text))
}

pub fn installer(
    Installer { dir, machine, rack, port_rate, no_worker }: Installer,
) -> Result<Outcome> {
    ensure!(
        !std::io::stdout().is_terminal(),
        "the script holds the whole program; add `| ssh root@{machine} sh`, or save it in a file"
    );
    let read = |path: &Path| {
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let authority = Authority::open(&dir)?;
    let mut nodes = Vec::new();
    let scheduler = read(&dir.join("scheduler.toml"))?;
    let mut worker = read(&dir.join("worker.toml"))?;
    if let Some(id) = scheduler_id(&scheduler.parse().context("scheduler.toml")?, &machine) {
        nodes.push((Role::Scheduler, "scheduler", format!("id = {id}\n{scheduler}")));
        // The route to a lone scheduler on its own machine would not show a worker its address.
        worker = format!("advertise = \"{machine}:0\"\n{worker}");
    }
    if !no_worker {
        if let Some(rack) = Racks::settle(&dir, &machine, rack)? {
            worker = format!("{}{worker}", toml! { rack = rack });
        }
        if let Some(rate) = settle_port_rate(&dir, &machine, port_rate)? {
            worker = format!("{}{worker}", toml! { port-rate = rate });
        }
        nodes.push((Role::Worker, "worker", worker));
    }
    ensure!(!nodes.is_empty(), "{machine} is no scheduler, so --no-worker leaves it nothing to be");

    let mut script = format!("{SCRIPT}\nunpack() {{\n");
    embed("sluice", &fs::read(std::env::current_exe()?)?, &mut script)?;
    embed("sluice-scheduler.service", SCHEDULER_UNIT.as_bytes(), &mut script)?;
    embed("sluice-worker.service", WORKER_UNIT.as_bytes(), &mut script)?;
    for (role, name, settings) in &nodes {
        let holder = Identity { role: *role, name: machine.clone() };
        let credential = authority.path_of(&holder);
        if !credential.exists() {
            ensure!(
                !authority.issued()?.iter().any(|issued| Identity::from(issued) == holder),
                "{} was revoked or removed; to let the machine in again, run `sluice credentials \
                 issue {} --{name} {machine}`",
                credential.display(),
                dir.display()
            );
            authority.issue(&holder)?;
        }
        embed(&format!("{name}.pem"), read(&credential)?.as_bytes(), &mut script)?;
        embed(&format!("{name}.toml"), settings.as_bytes(), &mut script)?;
    }
    // The script holds keys, and the shell has made any file for it with the usual mode.
    let stdout = fs::File::from(std::io::stdout().as_fd().try_clone_to_owned()?);
    if stdout.metadata().is_ok_and(|it| it.is_file()) {
        let _ = stdout.set_permissions(fs::Permissions::from_mode(0o600));
    }
    let roles = Vec::from_iter(nodes.iter().map(|node| node.1));
    script += &format!("}}\n{{ install_node {}; }}", roles.join(" "));
    Ok(Outcome::new(json!({ "roles": roles, "script": script }), script))
}

/// The id of the scheduler that the settings place on `machine`.
fn scheduler_id<'s>(settings: &'s Table, machine: &str) -> Option<&'s str> {
    settings.get("peers")?.as_array()?.iter().find_map(|peer| {
        let (id, address) = peer.as_str()?.split_once('=')?;
        (address.rsplit_once(':')?.0 == machine).then_some(id)
    })
}

/// Appends commands that write a file.
fn embed(name: &str, content: &[u8], script: &mut String) -> Result<()> {
    let mut compressed = GzEncoder::new(Vec::new(), Compression::default());
    compressed.write_all(content)?;
    // Base64 has no dot, so no line of it can end the document.
    *script += &format!("base64 -d <<'END.' | gzip -d >{name}\n");
    for line in compressed.finish()?.chunks(57) {
        BASE64_STANDARD.encode_string(line, script);
        script.push('\n');
    }
    *script += "END.\n";
    Ok(())
}
