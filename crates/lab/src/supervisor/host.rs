//! One node as a machine: its namespace, its folder, its knobs and its processes.

use super::netns::Netns;
use super::{cgroup, engine, processes, wiring};
use crate::layout::Layout;
use crate::orders::NodeEntry;
use crate::{Fault, Node, Shape, disk};
use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use sluice_lab_shim::{FOLDER_BYTES, KNOBS_VARIABLE, Knobs};
use std::fs::{self, File};
use std::mem::offset_of;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::sync::Arc;

/// How much of its log goes into the report of a node that ended by itself.
const LOG_TAIL_BYTES: u64 = 2000;

pub struct Host {
    node: Node,
    layout: Layout,
    shape: Arc<Shape>,
    netns: Netns,
    cgroup: Option<PathBuf>,
    /// The scheduler or the worker.
    engine: Option<Child>,
    exits: Vec<String>,
    paused: bool,
    slowed: bool,
}

impl Host {
    pub fn new(node: Node, layout: &Layout, shape: &Arc<Shape>, netns: Netns) -> Result<Host> {
        let machine = shape.machine(node);
        let cgroup = machine.cpu_share.map(|cores| cgroup::create(layout, cores)).transpose()?;
        let (layout, shape) = (layout.clone(), shape.clone());
        fs::create_dir_all(layout.disk(node))?;
        // An empty root would pass for a disk that is not mounted.
        fs::create_dir_all(layout.input(node).join("mounted"))?;
        let host = Host {
            node,
            layout,
            shape,
            netns,
            cgroup,
            engine: None,
            exits: Vec::new(),
            paused: false,
            slowed: false,
        };

        let (folder, knobs) = (host.layout.node(node), File::create(host.file("knobs"))?);
        ensure!(
            folder.as_os_str().len() < FOLDER_BYTES,
            "the path {} is too long",
            folder.display()
        );
        knobs.set_len(size_of::<Knobs>() as u64)?;
        knobs.write_all_at(folder.as_os_str().as_bytes(), offset_of!(Knobs, folder) as u64)?;
        host.set_read_rate(machine.read_rate)?;
        host.set_knob(offset_of!(Knobs, blobs_are_cached), host.shape.caches_blobs.into())?;
        Ok(host)
    }

    pub fn netns(&self) -> &Netns {
        &self.netns
    }

    /// What a process needs in order to be on this node.
    pub fn entry(&self) -> NodeEntry {
        let knobs = (KNOBS_VARIABLE.to_string_lossy().into(), self.file("knobs"));
        let environment = [self.layout.preload(), vec![knobs]].concat();
        NodeEntry {
            node: self.node,
            netns_fd: self.netns.fd(),
            cgroup: self.cgroup.clone(),
            environment,
        }
    }

    /// Starts the scheduler or the worker, unless it is running.
    pub fn start(&mut self) -> Result<()> {
        self.exits()?;
        if self.engine.is_none() {
            let log = File::options().append(true).create(true).open(self.layout.log(self.node))?;
            let mut command = engine::command(&self.layout, &self.shape, self.node)?;
            command
                .envs(self.entry().environment)
                .stdin(Stdio::null())
                .stdout(log.try_clone()?)
                .stderr(log);
            let child = self.netns.inside(|| {
                command.spawn().with_context(|| format!("cannot start {}", self.node))
            })?;
            let pid = self.engine.insert(child).id();
            self.cgroup.iter().try_for_each(|members| fs::write(members, pid.to_string()))?;
        }
        Ok(())
    }

    /// Every time that the engine has ended here by itself.
    pub fn exits(&mut self) -> Result<&[String]> {
        if let Some(status) = self.engine.as_mut().map(Child::try_wait).transpose()?.flatten() {
            self.engine = None;
            let log = File::open(self.layout.log(self.node))?;
            let bytes = log.metadata()?.len();
            let mut words = vec![0; bytes.min(LOG_TAIL_BYTES) as usize];
            log.read_exact_at(&mut words, bytes.saturating_sub(LOG_TAIL_BYTES))?;
            self.exits.push(format!(
                "ended by itself ({status}): {}",
                String::from_utf8_lossy(&words).trim()
            ));
        }
        Ok(&self.exits)
    }

    /// What the shim has charged for.
    pub fn read_bytes(&self) -> Result<u64> {
        let (knobs, mut count) = (File::open(self.file("knobs"))?, [0; 8]);
        knobs.read_exact_at(&mut count, offset_of!(Knobs, read_bytes) as u64)?;
        Ok(u64::from_ne_bytes(count))
    }

    /// Does this machine's part of a fault. May have more to say than that it did.
    pub fn suffer(&mut self, fault: &Fault) -> Result<Option<String>> {
        let (disk, snapshot) = (self.layout.disk(self.node), self.file("snapshot"));
        match *fault {
            Fault::Kill(_) => self.kill()?,
            Fault::Restart(_) => {
                self.kill()?;
                self.start()?;
            }
            Fault::Stop(_) => self.end(Signal::SIGTERM)?,
            Fault::Pause(_) => self.set_paused(true)?,
            Fault::Resume(_) => self.set_paused(false)?,
            Fault::SlowLink(_, rate) => self.set_link(rate)?,
            Fault::Heal if self.slowed => self.set_link(None)?,
            Fault::Heal | Fault::Partition { .. } | Fault::DropLarge(..) | Fault::Loss(..) => {}
            Fault::Wipe(_) => {
                self.kill()?;
                disk::empty(&disk)?;
            }
            Fault::Destroy(node) => {
                self.suffer(&Fault::Wipe(node))?;
                disk::take_away(&self.layout.input(node))?;
            }
            Fault::Snapshot(_) => {
                let was_paused = self.paused;
                self.set_paused(true)?;
                let copied = disk::copy(&disk, &snapshot);
                self.set_paused(was_paused).and(copied)?;
            }
            Fault::RollBack(node) => {
                ensure!(
                    snapshot.exists(),
                    "{node} has no snapshot to roll back to: take one first"
                );
                self.kill()?;
                disk::copy(&snapshot, &disk)?;
            }
            Fault::Corrupt { ref under, seed, .. } => {
                return disk::flip_a_bit(&disk.join(under), seed).map(Some);
            }
            Fault::DiskFull(_, full) => self.set_knob(offset_of!(Knobs, disk_full), full.into())?,
            Fault::SlowSync(_, delay) => {
                self.set_knob(offset_of!(Knobs, sync_delay_ns), delay.as_nanos().try_into()?)?
            }
            Fault::ReadRate(_, rate) => self.set_read_rate(rate)?,
            Fault::Clock(_, offset_ms) => self.set_knob(
                offset_of!(Knobs, clock_offset_ns),
                offset_ms.saturating_mul(1_000_000),
            )?,
        }
        Ok(None)
    }

    fn kill(&mut self) -> Result<()> {
        self.end(Signal::SIGKILL)
    }

    fn end(&mut self, signal: Signal) -> Result<()> {
        self.exits()?;
        processes::signal(self.netns.inode()?, signal)?;
        if std::mem::take(&mut self.paused) {
            self.set_paused(false)?;
        }
        // Only when the last thread has gone are its ports and locks free.
        self.engine.take().map(|mut engine| engine.wait()).transpose()?;
        Ok(())
    }

    fn set_paused(&mut self, paused: bool) -> Result<()> {
        self.paused = paused;
        processes::signal(
            self.netns.inode()?,
            if paused { Signal::SIGSTOP } else { Signal::SIGCONT },
        )
    }

    fn set_link(&mut self, rate: Option<u64>) -> Result<()> {
        self.slowed = rate.is_some();
        wiring::set_port_rate(
            self.node,
            &self.netns,
            rate.unwrap_or(self.shape.port_rate_of(self.node)),
        )
    }

    fn set_read_rate(&self, rate: Option<u64>) -> Result<()> {
        self.set_knob(
            offset_of!(Knobs, read_bytes_per_s),
            rate.map_or(0, |rate| rate.max(1)).try_into()?,
        )?;
        // Later reads must not queue behind what was charged at the old rate.
        self.set_knob(offset_of!(Knobs, paid_until_ns), 0)
    }

    /// Writes a field of the shim's [`Knobs`], which the node's processes have mapped.
    fn set_knob(&self, offset: usize, value: i64) -> Result<()> {
        let knobs = File::options().write(true).open(self.file("knobs"))?;
        Ok(knobs.write_all_at(&value.to_ne_bytes(), offset as u64)?)
    }

    fn file(&self, name: &str) -> PathBuf {
        self.layout.node(self.node).join(name)
    }
}
