//! The questions about files that workers have been asked, and their answers until those are taken.
//!
//! Nothing here is replicated or repeated. An examination is lost with its worker's session, and whoever
//! still needs the answer asks again.

use super::Cluster;
use super::workers::WorkerRegistry;
use crate::tuning::HASHING_IS_STUCK_AFTER;
use sluice_protocol::{Examination, Finding, FromLeader, Question, Time};
use sluice_slots::NodeId;
use std::collections::BTreeMap;

/// By their numbers.
#[derive(Default)]
pub(super) struct Examinations(BTreeMap<u64, Open>);

struct Open {
    worker: NodeId,
    questions: usize,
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
        if let Some(open) = self.0.get_mut(&number).filter(|open| open.worker == worker) {
            open.findings
                .extend(findings.iter().take(open.questions - open.findings.len()).cloned());
            open.last_news = now;
        }
    }

    pub fn worker_joined(&mut self, worker: NodeId) {
        self.0.values_mut().for_each(|open| open.has_rejoined |= open.worker == worker);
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
        // Those that have ended, and that nobody has come for.
        self.examinations.0.retain(|_, open| {
            now - open.last_news < 2 * HASHING_IS_STUCK_AFTER
                || open.findings.len() < open.questions && !open.is_interrupted(&self.workers)
        });
        let open = Open {
            worker,
            questions: questions.len(),
            findings: Vec::new(),
            last_news: now,
            has_rejoined: false,
        };
        self.examinations.0.insert(number, open);
        self.send(worker, FromLeader::Examine(Examination { number, folders, questions }));
        number
    }

    /// How an examination has ended, if it has. Its findings can be taken only once.
    pub fn take_examined(&mut self, number: u64) -> Option<Examined> {
        let (now, all) = (self.now(), &mut self.examinations.0);
        match all.get(&number) {
            Some(open) if open.findings.len() == open.questions => {
                all.remove(&number).map(|open| Examined::Done(open.findings))
            }
            Some(open) if !open.is_interrupted(&self.workers) => {
                (now - open.last_news >= HASHING_IS_STUCK_AFTER).then_some(Examined::Stuck)
            }
            _ => Some(Examined::Interrupted),
        }
    }
}
