//! Has every input file looked at early, so that a bad one fails the job before the long work.
//!
//! A check reads only a file's header and end. It runs beside the maps, on a worker that holds the
//! end, and nothing waits for it. Whatever a check finds, a map would find too, so a check that is
//! lost or cannot be made does no harm.

use super::MapStage;
use super::coverage::InputCoverage;
use super::locality::{Holders, InputLocality};
use crate::cluster::replicas::Replicas;
use crate::job::context::Context;
use crate::job::waits::Need;
use crate::tuning::FILES_PER_CHECK;
use sluice_protocol::{Failure, FromLeader, InputCheck};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub(super) struct InputChecks {
    /// The files that have yet to be given to a worker.
    waiting: BTreeSet<u32>,
    /// The files that each worker is checking.
    running: BTreeMap<NodeId, Vec<u32>>,
    /// Which waiting files each worker can check, and which any worker can. These may also list
    /// files that no longer wait.
    held: BTreeMap<NodeId, Vec<u32>>,
    shared: Vec<u32>,
    /// The version of the replicas from which those lists were made, unless they are out of date.
    listed_at: Option<u64>,
}

impl InputChecks {
    pub fn new(files: usize) -> InputChecks {
        let (running, held, shared, listed_at) = Default::default();
        InputChecks { waiting: (0..files as u32).collect(), running, held, shared, listed_at }
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// The next files for a worker to check. There are none while it is checking others.
    pub fn take(
        &mut self,
        worker: NodeId,
        input: &InputCoverage,
        locality: &InputLocality,
        replicas: &Replicas,
    ) -> Vec<InputCheck> {
        if self.running.contains_key(&worker) {
            return Vec::new();
        }
        if self.listed_at.replace(replicas.version) != Some(replicas.version) {
            self.list(locality, replicas);
        }
        let held = self.held.entry(worker).or_default();
        let reads_shared = !locality.is_excluded(worker);
        let next = || held.pop().or_else(|| self.shared.pop_if(|_| reads_shared));
        // If all of a file is being mapped, a check would tell no sooner.
        let is_due = |file: &u32| self.waiting.remove(file) && !input.is_claimed(*file);
        let files = Vec::from_iter(std::iter::from_fn(next).filter(is_due).take(FILES_PER_CHECK));
        self.start(worker, files, locality, replicas)
    }

    /// Has a worker check these files, unless it is checking others.
    pub fn start(
        &mut self,
        worker: NodeId,
        files: Vec<u32>,
        locality: &InputLocality,
        replicas: &Replicas,
    ) -> Vec<InputCheck> {
        if self.running.contains_key(&worker) {
            return Vec::new();
        }
        let check = |&file: &u32| InputCheck {
            file,
            name: locality.file(file).name.clone(),
            file_bytes: locality.file(file).bytes,
            content: locality.content_for(file, worker).id(),
            source: locality.source(replicas, file, &[end_of(locality, file)], worker),
        };
        let checks = files.iter().map(check).collect();
        if !files.is_empty() {
            self.running.insert(worker, files);
        }
        checks
    }

    fn list(&mut self, locality: &InputLocality, replicas: &Replicas) {
        self.held.clear();
        self.shared.clear();
        for &file in &self.waiting {
            match locality.holders(replicas, file, &end_of(locality, file)).pop() {
                Some((_, Holders::Everyone)) => self.shared.push(file),
                Some((_, Holders::Only(holders))) => {
                    holders.into_iter().for_each(|it| self.held.entry(it).or_default().push(file))
                }
                None => {}
            }
        }
    }

    /// Returns the files that a worker was checking, which no longer count as running.
    pub fn finish(&mut self, worker: NodeId) -> Vec<u32> {
        self.running.remove(&worker).unwrap_or_default()
    }

    /// Has a file checked again, by whichever worker is then trusted with it.
    pub fn repeat(&mut self, file: u32) {
        self.waiting.insert(file);
        self.relist();
    }

    /// Some file's holders have changed.
    pub fn relist(&mut self) {
        self.listed_at = None;
    }
}

impl MapStage {
    /// Gives files to check to each worker that takes part in the job and is checking none.
    pub fn start_checks(&mut self, cx: &mut Context) {
        // A file that turns out to be kept needs no check.
        if self.checks.has_waiting() && !self.kept.awaits_any() {
            let workers = Vec::from_iter(cx.job.workers.keys().copied());
            workers.into_iter().for_each(|worker| self.start_check(cx, worker));
        }
    }

    fn start_check(&mut self, cx: &mut Context, worker: NodeId) {
        if cx.job.is_running()
            && !cx.job.faults.is_benched(worker)
            && cx.cluster.has_attachments(worker, &cx.job.program)
        {
            let files =
                self.checks.take(worker, &self.input, &self.locality, cx.cluster.replicas());
            if !files.is_empty() {
                cx.cluster.send(worker, FromLeader::Check(cx.job.id, files));
            }
        }
    }

    /// A bad file has the same consequences as if a map had found it. Other failures are left for
    /// the maps to meet.
    pub fn checked(&mut self, cx: &mut Context, worker: NodeId, failures: Vec<(u32, Failure)>) {
        let asked = self.checks.finish(worker);
        let is_read = |file: &&u32| failures.iter().all(|(failed, _)| failed != *file);
        for &file in asked.iter().filter(is_read) {
            self.readers.has_read(file, worker);
        }
        for (file, failure) in failures.into_iter().filter(|(file, _)| asked.contains(file)) {
            match failure {
                Failure::Input(reason) => {
                    cx.trace_fault(worker, &reason);
                    self.bad_input(cx, file, worker, &reason);
                    self.checks.repeat(file);
                }
                Failure::OtherFile(reason) => {
                    self.other_file(cx, file, worker, &reason);
                    self.checks.repeat(file);
                }
                Failure::Fatal(reason) => cx.job.fail(reason),
                Failure::Unreadable(_) | Failure::Deleted(_) | Failure::OutsideRoots(_) => {
                    cx.trace_fault(worker, &failure);
                    self.cannot_read(cx, file, worker, &failure);
                    cx.setback(Need::Map, worker, &failure);
                    self.checks.repeat(file);
                }
                Failure::Outage(_) => self.readers.note_verdict(file, worker, false),
                _ => {}
            }
        }
        if !asked.is_empty() {
            self.start_check(cx, worker);
        }
    }
}

/// A file's last byte, if it has any.
fn end_of(locality: &InputLocality, file: u32) -> Range<u64> {
    let bytes = locality.file(file).bytes;
    bytes.saturating_sub(1)..bytes
}
