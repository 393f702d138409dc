//! How the engine is run: with the flags that an operator would give it, and nothing that speaks of
//! a lab.

use crate::layout::Layout;
use crate::{CONTROL_PORT, DATA_PORT, Node, Shape, WEB_PORT};
use anyhow::{Context, Result, bail, ensure};
use sluice_wire::{Authority, Identity, Role};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

/// Makes the credentials, and the file by which clients find the cluster.
pub fn found_cluster(layout: &Layout, shape: &Shape) -> Result<()> {
    let folder = layout.cluster();
    let security = if shape.engine && shape.tls {
        let output = Command::new(shape.sluice_program()?)
            .args(["credentials", "init"])
            .arg(&folder)
            .output()?;
        ensure!(
            output.status.success(),
            "`sluice credentials init`: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        let nodes = Vec::from_iter(shape.nodes().filter_map(identity));
        Authority::open(&folder)?.issue_all(&nodes, None)?;
        format!("credential = {}", serde_json::to_string(&folder.join("operator.pem"))?)
    } else {
        fs::create_dir_all(&folder)?;
        "plaintext = true".into()
    };
    let schedulers = serde_json::to_string(&shape.scheduler_addresses())?;
    Ok(fs::write(folder.join("client.toml"), format!("schedulers = {schedulers}\n{security}\n"))?)
}

/// Where a scheduler or a worker finds its own credential.
pub fn credential(layout: &Layout, node: Node) -> PathBuf {
    layout.cluster().join(format!("{node}.pem"))
}

fn identity(node: Node) -> Option<Identity> {
    let role = match node {
        Node::Scheduler(_) => Role::Scheduler,
        Node::Worker(_) => Role::Worker,
        Node::Client(_) => return None,
    };
    Some(Identity { role, name: node.to_string() })
}

/// The command that runs a scheduler or a worker.
pub fn command(layout: &Layout, shape: &Shape, node: Node) -> Result<Command> {
    ensure!(shape.engine, "this lab has no engine to start on {node}");
    let text = |path: &Path| path.display().to_string();
    let at = |port| format!("{}:{port}", node.address());
    let mut flags = vec![("--dir", text(&layout.disk(node)))];
    let (role, own_program, extra_flags) = match node {
        Node::Scheduler(number) => {
            let peers: Vec<_> = shape
                .scheduler_addresses()
                .iter()
                .zip(1..)
                .map(|(address, id)| format!("{id}={address}"))
                .collect();
            flags.extend([("--id", (number + 1).to_string()), ("--peers", peers.join(","))]);
            flags.extend([("--listen", at(CONTROL_PORT)), ("--http", at(WEB_PORT))]);
            flags.extend([
                ("--slots", shape.slots.to_string()),
                ("--port-rate", format!("{}B/s", shape.port_rate)),
            ]);
            let uplink_slots = shape.uplink_slots.filter(|_| shape.states_links);
            flags.extend(uplink_slots.map(|slots| ("--uplink-slots", slots.to_string())));
            flags.push(("--expect-workers", shape.workers.len().to_string()));
            if !shape.stagger.is_zero() {
                flags.push(("--stagger", format!("{}s", shape.stagger.as_secs_f64())));
            }
            ("scheduler", shape.scheduler_program.as_deref(), &shape.scheduler_flags)
        }
        Node::Worker(_) => {
            let machine = shape.machine(node);
            flags.extend([("--name", node.to_string()), ("--machine", node.to_string())]);
            flags.extend(shape.rack_of(node).map(|rack| ("--rack", rack)));
            flags.extend(shape.stated_rate(node).map(|rate| ("--port-rate", format!("{rate}B/s"))));
            flags.extend([("--listen", at(DATA_PORT)), ("--advertise", at(DATA_PORT))]);
            flags.extend([
                ("--cluster", shape.scheduler_addresses().join(",")),
                ("--threads", machine.threads.to_string()),
            ]);
            flags.extend(machine.memory_bytes.map(|bytes| ("--memory", bytes.to_string())));
            flags.extend([("--root", text(&layout.input(node))), ("--root", "/".into())]);
            flags.extend([
                ("--private", text(&layout.cluster())),
                ("--allow-stream", String::new()),
            ]);
            ("worker", None, &shape.worker_flags)
        }
        Node::Client(_) => bail!("{node} has no program of its own: use `sluice-lab exec`"),
    };
    flags.push(match shape.tls {
        true => ("--credential", text(&credential(layout, node))),
        false => ("--plaintext", String::new()),
    });
    // An extra flag replaces the lab's own, but a root on S3 leaves the worker its folders.
    for extra in extra_flags.iter().filter(|extra| !extra.starts_with("--root=s3://")) {
        flags.retain(|(name, _)| extra.split('=').next() != Some(name));
    }

    let words = match own_program {
        Some(words) => words.to_vec(),
        None => vec![text(&shape.sluice_program()?), role.into()],
    };
    let (program, arguments) = words.split_first().context("the scheduler's program is empty")?;
    let mut command = Command::new(program);
    command.args(arguments);
    for (name, value) in flags {
        command.arg(name).args(Some(value).filter(|value| !value.is_empty()));
    }
    // Whoever started the lab may be set up for some other cluster.
    for name in
        ["SLUICE_CLUSTER", "SLUICE_CREDENTIAL", "SLUICE_PLAINTEXT", "SLUICE_MACHINE", "SLUICE_RACK"]
    {
        command.env_remove(name);
    }
    command.args(extra_flags);
    Ok(command)
}
