//! Tells a client what some of the workers have at the paths of its files, so that it knows whether
//! those are shared or copied. The answer is only advice, so slow workers are not waited for.

use super::{OperationResult, Success};
use crate::cluster::Cluster;
use crate::cluster::examinations::Examined;
use sluice_protocol::{Finding, Question, Reply, Sighting, Time};
use std::time::Duration;

const MAX_WORKERS: usize = 32;
const AWAIT_FIRST: Duration = Duration::from_secs(3);
const AWAIT_OTHERS: Duration = Duration::from_secs(1);

pub(crate) struct Sightings {
    /// The numbers of the examinations that have yet to end.
    awaited: Vec<u64>,
    answers: Vec<Vec<Option<Sighting>>>,
    deadline: Time,
}

impl Sightings {
    /// The workers look only in `folders`.
    pub fn new(cluster: &mut Cluster, folders: Option<Vec<String>>, paths: Vec<String>) -> Self {
        let up = cluster.workers().iter().filter(|(_, worker)| worker.is_staying());
        let up = Vec::from_iter(up.map(|(id, _)| id));
        let questions = Vec::from_iter(paths.into_iter().map(Question::Stamp));
        let ask = |worker: &_| cluster.examine(*worker, folders.clone(), questions.clone());
        let awaited = up.iter().step_by(up.len().div_ceil(MAX_WORKERS).max(1)).map(ask).collect();
        Sightings { awaited, answers: Vec::new(), deadline: cluster.now() + AWAIT_FIRST }
    }

    pub fn advance(&mut self, cluster: &mut Cluster) -> Option<OperationResult> {
        let sighting = |finding| if let Finding::Stamp(file) = finding { Some(file) } else { None };
        self.awaited.retain(|number| match cluster.take_examined(*number) {
            Some(Examined::Done(findings)) => {
                self.answers.push(findings.into_iter().map(sighting).collect());
                self.deadline = self.deadline.min(cluster.now() + AWAIT_OTHERS);
                false
            }
            end => end.is_none(),
        });
        (self.awaited.is_empty() || cluster.now() >= self.deadline)
            .then(|| Ok(Success::Reply(Reply::Sightings(std::mem::take(&mut self.answers)))))
    }
}
