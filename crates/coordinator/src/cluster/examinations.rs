//! The questions about files that workers have been asked, and their answers until those are taken.
//!
//! Nothing here is replicated or repeated. An examination is lost with its worker's session, and whoever
//! still needs the answer asks again.

use super::Cluster;
use super::workers::WorkerRegistry;
use crate::tuning::HASHING_IS_STUCK_AFTER;
use sluice_protocol::{CopyToHash, Examination, Finding, FromLeader, Question, Time};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Examinations {
    /// By their numbers.
    open: BTreeMap<u64, Open>,
    /// The same numbers, by their workers.
    asked_of: BTreeSet<(NodeId, u64)>,
    /// When those are next dropped that have ended, and that nobody has come for.
    next_pruning: Time,
    /// Since when each worker has failed to prove the copy at a path, in its present session.
    failed_proofs: BTreeMap<NodeId, BTreeMap<String, Time>>,
}

struct Open {
    worker: NodeId,
    questions: usize,
    /// The paths of the copies whose proofs it asks for, by their places among those.
    proofs: BTreeMap<usize, String>,
    findings: Vec<Finding>,
    last_news: Time,
    has_rejoined: bool,
}

impl Open {
    fn is_interrupted(&self, workers: &WorkerRegistry) -> bool {
        self.has_rejoined || !workers[self.worker].up
    }
}

/// How an examination has ended.
pub(crate) enum Examined {
    /// With a finding for each question.
    Done(Vec<Finding>),
    /// Its worker has left, and may come back.
    Interrupted,
    /// Its worker has long said nothing of it. It may be done yet.
    Stuck,
}

impl Examinations {
    pub fn answered(&mut self, worker: NodeId, number: u64, findings: &[Finding], now: Time) {
        if let Some(open) = self.open.get_mut(&number).filter(|open| open.worker == worker) {
            for (place, finding) in (open.findings.len()..).zip(findings) {
                let Some(path) = open.proofs.remove(&place) else { continue };
                let failed = self.failed_proofs.entry(worker).or_default();
                match finding {
                    Finding::Proof => _ = failed.remove(&path),
                    _ => _ = failed.entry(path).or_insert(now),
                }
            }
            open.findings
                .extend(findings.iter().take(open.questions - open.findings.len()).cloned());
            open.last_news = now;
        }
    }

    pub fn worker_joined(&mut self, worker: NodeId) {
        self.failed_proofs.remove(&worker);
        for (_, number) in self.asked_of.range((worker, 0)..=(worker, u64::MAX)) {
            self.open.entry(*number).and_modify(|open| open.has_rejoined = true);
        }
    }

    fn prune_if_due(&mut self, now: Time, workers: &WorkerRegistry) {
        if now >= self.next_pruning {
            self.next_pruning = now + HASHING_IS_STUCK_AFTER;
            self.open.retain(|_, open| {
                now - open.last_news < 2 * HASHING_IS_STUCK_AFTER
                    || open.findings.len() < open.questions && !open.is_interrupted(workers)
            });
            self.asked_of.retain(|(_, number)| self.open.contains_key(number));
        }
    }
}

impl Cluster {
    /// Asks a worker that is up, and returns the examination's number.
    pub fn examine(
        &mut self,
        worker: NodeId,
        folders: Option<Vec<String>>,
        questions: Vec<Question>,
    ) -> u64 {
        let (number, now) = (self.fresh_id(), self.now());
        self.examinations.prune_if_due(now, &self.workers);
        let path_of = |(place, question): (usize, &Question)| match question {
            Question::Proof(copy) => Some((place, copy.listed.path.clone())),
            _ => None,
        };
        let open = Open {
            proofs: questions.iter().enumerate().filter_map(path_of).collect(),
            worker,
            questions: questions.len(),
            findings: Vec::new(),
            last_news: now,
            has_rejoined: false,
        };
        self.examinations.open.insert(number, open);
        self.examinations.asked_of.insert((worker, number));
        self.send(worker, FromLeader::Examine(Examination { number, folders, questions }));
        number
    }

    /// Whether a worker has failed to prove a copy for as long as a job would wait for that.
    pub fn has_long_failed(&self, worker: NodeId, copy: &CopyToHash) -> bool {
        let failed = self.examinations.failed_proofs.get(&worker);
        let since = failed.and_then(|failed| failed.get(&copy.listed.path));
        since.is_some_and(|since| self.now() - *since >= HASHING_IS_STUCK_AFTER)
    }

    /// How an examination has ended, if it has. Its findings can be taken only once.
    pub fn take_examined(&mut self, number: u64) -> Option<Examined> {
        let (now, all) = (self.now(), &mut self.examinations.open);
        match all.get(&number) {
            Some(open) if open.findings.len() == open.questions => {
                self.examinations.asked_of.remove(&(open.worker, number));
                all.remove(&number).map(|open| Examined::Done(open.findings))
            }
            Some(open) if !open.is_interrupted(&self.workers) => {
                (now - open.last_news >= HASHING_IS_STUCK_AFTER).then_some(Examined::Stuck)
            }
            _ => Some(Examined::Interrupted),
        }
    }
}
