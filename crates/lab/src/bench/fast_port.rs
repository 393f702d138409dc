//! `fast-port`: what a worker carries when no network holds it back.
//!
//! The lab's switch is far too slow for this, so the cluster runs on plain loopback. `sluice probe`
//! measures the sockets and the ciphers alone. An upload then adds the disks and the hashes, and is read
//! back to check the bytes.
//!
//! The probe gives `one_way_gbit_s` and `each_way_gbit_s`, and what both ends spend as `cpu_s_per_gb` and
//! `session_cpu_s_per_gb`.

use super::{Figures, Options};
use crate::program;
use anyhow::{Context, Result, ensure};
use nix::unistd::{SysconfVar, sysconf};
use rand::{RngCore, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

const PORT_RATE: u64 = 25_000_000_000 / 8;
const UPLOAD_BYTES: u64 = 2_000_000_000;

/// Two workers and a scheduler, which end when this is dropped.
struct Pair<'a> {
    sluice: PathBuf,
    folder: &'a Path,
}

impl Pair<'_> {
    fn ask(&self, line: &str) -> Result<Value> {
        let mut command = Command::new(&self.sluice);
        command.args(line.split(' ')).arg("--json").current_dir(self.folder);
        let output = command.env("SLUICE_CLUSTER", self.folder.join("cluster")).output()?;
        ensure!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    /// The processor time of both workers so far: in all, and on the threads of their sessions.
    fn cpu_s(&self) -> Result<[f64; 2]> {
        let record = fs::read(self.folder.join("cluster/sluice-cluster.json"))?;
        let record: Value = serde_json::from_slice(&record)?;
        let nodes = record["nodes"].as_array().into_iter().flatten();
        let mut sums = [0.0; 2];
        for node in nodes.filter(|node| node["name"] != "scheduler-1") {
            let pid = &node["process"]["pid"];
            sums[0] += cpu_s_in(&format!("/proc/{pid}/stat"))?;
            sums[1] += cpu_s_in(&format!("/proc/{pid}/task/{pid}/stat"))?;
        }
        Ok(sums)
    }
}

impl Drop for Pair<'_> {
    fn drop(&mut self) {
        _ = self.ask("cluster down --dir cluster");
    }
}

fn cpu_s_in(stat: &str) -> Result<f64> {
    let text = fs::read_to_string(stat).context("a worker has ended")?;
    let fields = text.rsplit(") ").next().unwrap_or_default().split(' ');
    let ticks: f64 = fields.skip(11).take(2).map(str::parse::<f64>).sum::<Result<_, _>>()?;
    Ok(ticks / sysconf(SysconfVar::CLK_TCK)?.context("the clock has no ticks")? as f64)
}

pub fn run(options: &Options, folder: &Path) -> Result<Figures> {
    let sluice = options.sluice.clone().map_or_else(|| program("sluice"), Ok)?.canonicalize()?;
    let (pair, rate) = (Pair { sluice, folder }, options.port_rate.unwrap_or(PORT_RATE));
    pair.ask(&format!(
        "cluster up --dir cluster --workers 2 --schedulers 1 --threads 2 --slots 2 --port-rate {}bit",
        8 * rate
    ))?;

    let before = pair.cpu_s()?;
    let probe = pair.ask("probe")?;
    let after = pair.cpu_s()?;
    let gbit_s = |step: usize| -> Result<f64> {
        let rate = probe["steps"][step]["rate"].as_f64().context("the probe lacks a step")?;
        Ok(rate * 8e-9 / (step + 1) as f64)
    };
    let probed = pair.ask("nodes")?["bytes"]["probe"].as_f64().context("nothing was probed")?;
    let per_gb = |kind: usize| (after[kind] - before[kind]) / (probed * 1e-9);

    let bytes = options.size.unwrap_or(UPLOAD_BYTES);
    write_noise(&folder.join("noise"), bytes, options.seed)?;
    let (before, began) = (pair.cpu_s()?, Instant::now());
    pair.ask("data put noise noise")?;
    let (upload_s, upload_cpu_s) = (began.elapsed().as_secs_f64(), pair.cpu_s()?[0] - before[0]);
    pair.ask("data get noise -o back")?;
    let compared =
        Command::new("cmp").args(["-s", "noise", "back/noise"]).current_dir(folder).status()?;

    let log = fs::read_to_string(folder.join("cluster/scheduler-1.log"))?;
    Ok(Figures::default().with(json!({
        "correct": compared.success(), "tls": true,
        "one_way_gbit_s": gbit_s(0)?, "each_way_gbit_s": gbit_s(1)?,
        "cpu_s_per_gb": per_gb(0), "session_cpu_s_per_gb": per_gb(1),
        "upload_bytes": bytes, "upload_s": upload_s, "upload_cpu_s": upload_cpu_s,
        "workers_dropped": log.matches("worker left").count(),
    })))
}

fn write_noise(path: &Path, bytes: u64, seed: u64) -> Result<()> {
    let (mut file, mut rng) = (File::create(path)?, StdRng::seed_from_u64(seed));
    let mut block = vec![0; 1 << 20];
    for start in (0..bytes).step_by(block.len()) {
        rng.fill_bytes(&mut block);
        file.write_all(&block[..block.len().min((bytes - start) as usize)])?;
    }
    Ok(())
}
