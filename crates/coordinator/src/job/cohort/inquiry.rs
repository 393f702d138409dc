//! Gets an answer to each of a job's questions about adopted copies, from whoever can give one.
//!
//! A worker's own copy is for that worker to judge, whenever it is up. A copy on shared storage is passed on to the next
//! reader while one cannot see it. An error is asked about again and again, until its worker has another answer or has
//! died. A worker that hangs counts as lacking its disk.

use super::verdicts::{Answer, Aspect};
use crate::cluster::Cluster;
use crate::cluster::examinations::Examined;
use crate::tuning::{LOOK_AGAIN_AFTER, MAX_LOOK_BYTES, MAX_SHARED_READERS};
use sluice_protocol::{Finding, Question, Time, Verdict, encoded_size};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// One question about one copy.
pub(super) struct Look {
    /// The place of its file among those of the check.
    pub file: usize,
    /// The worker under whose name the catalog has the copy.
    pub holder: String,
    pub aspect: Aspect,
    pub answer: Answer,
    question: Question,
    is_shared: bool,
    /// The workers that have been asked since the last pause.
    tried: Vec<NodeId>,
}

pub(super) struct Inquiry {
    pub looks: Vec<Look>,
    /// See [`sluice_protocol::Examination::folders`].
    folders: Option<Vec<String>>,
    queues: BTreeMap<NodeId, Queue>,
    /// The looks that are in no queue, and that have no answer or an error.
    parked: Vec<usize>,
    retry_at: Time,
    /// The workers that have given no answer in time.
    pub stuck: BTreeSet<NodeId>,
}

#[derive(Default)]
struct Queue {
    unasked: Vec<usize>,
    /// The examination that its worker is at, and the looks in it.
    asked: Option<(u64, Vec<usize>)>,
}

impl Look {
    pub fn new(file: usize, holder: &str, is_shared: bool, question: Question) -> Look {
        let aspect = match question {
            Question::Relinked(..) => Aspect::Link,
            _ => Aspect::Content,
        };
        let holder = holder.into();
        Look { file, holder, aspect, answer: None, question, is_shared, tried: Vec::new() }
    }

    /// The worker whose error is its answer, if that is one.
    fn erring_worker(&self) -> Option<NodeId> {
        let (verdict, worker) = self.answer.as_ref()?;
        verdict.error().map(|_| *worker)
    }

    fn take(&mut self, verdict: Verdict, worker: NodeId) {
        // A reader that lacks the mount cannot clear up what another has met.
        let is_anothers_error = self.erring_worker().is_some_and(|erring| erring != worker);
        if !(is_anothers_error && verdict.shows_no_folder()) {
            self.answer = Some((verdict, worker));
        }
        self.tried.push(worker);
    }

    /// Whether a further worker may know more than those that it has tried.
    fn needs_asking(&self) -> bool {
        match &self.answer {
            None => true,
            Some((verdict, _)) if verdict.error().is_none() && !verdict.shows_no_folder() => false,
            Some(_) if self.is_shared => self.tried.len() < MAX_SHARED_READERS,
            Some(_) => self.tried.is_empty(),
        }
    }
}

impl Inquiry {
    pub fn new(looks: Vec<Look>, folders: Option<Vec<String>>, now: Time) -> Inquiry {
        let parked = Vec::from_iter(0..looks.len());
        let retry_at = now + LOOK_AGAIN_AFTER;
        Inquiry {
            looks,
            folders,
            queues: BTreeMap::new(),
            parked,
            retry_at,
            stuck: BTreeSet::new(),
        }
    }

    /// Whether some worker has yet to answer.
    pub fn is_asking(&self) -> bool {
        !self.queues.is_empty()
    }

    /// One of those.
    pub fn awaited(&self) -> Option<NodeId> {
        self.queues.keys().next().copied()
    }

    /// The looks for which nobody is up.
    pub fn unanswered(&self) -> impl Iterator<Item = &Look> {
        self.parked.iter().map(|at| &self.looks[*at]).filter(|look| look.answer.is_none())
    }

    /// Takes the answers in and asks on. `amend` has the last word on each. Returns the looks that have been answered.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        amend: impl Fn(&Cluster, Verdict) -> Verdict,
    ) -> Vec<usize> {
        let mut answered = Vec::new();
        let mut to_place = Vec::new();
        for (worker, mut queue) in std::mem::take(&mut self.queues) {
            let Some((number, asked)) = queue.asked.take() else { continue };
            match cluster.take_examined(number) {
                None => queue.asked = Some((number, asked)),
                Some(Examined::Done(findings)) => {
                    for (at, finding) in asked.iter().zip(findings) {
                        self.looks[*at].take(amend(cluster, verdict_of(finding)), worker);
                    }
                    answered.extend(asked);
                }
                Some(Examined::Stuck) => {
                    self.stuck.insert(worker);
                    for at in asked.into_iter().chain(queue.unasked.drain(..)) {
                        self.looks[at].take(Verdict::Away, worker);
                        answered.push(at);
                    }
                }
                Some(Examined::Interrupted) => {
                    to_place.extend(asked.into_iter().chain(queue.unasked.drain(..)));
                }
            }
            self.queues.insert(worker, queue);
        }
        to_place.extend(&answered);
        self.place(cluster, to_place);
        answered
    }

    /// Turns to the holders that have come, forgets the errors of those that have gone, and repeats the others when due.
    pub fn review_parked(&mut self, cluster: &mut Cluster, is_in_doubt: impl Fn(&Look) -> bool) {
        let is_retry_due = cluster.now() >= self.retry_at;
        if is_retry_due {
            self.retry_at = cluster.now() + LOOK_AGAIN_AFTER;
        }
        let parked = std::mem::take(&mut self.parked);
        for at in &parked {
            let look = &mut self.looks[*at];
            let Some(erring) = look.erring_worker() else { continue };
            if !cluster.workers()[erring].up {
                look.answer = None;
                look.tried.clear();
            } else if is_retry_due && is_in_doubt(look) {
                look.tried.clear();
            }
        }
        self.place(cluster, parked);
    }

    /// Queues each of these looks for the worker that is next, or parks it, or is done with it.
    fn place(&mut self, cluster: &mut Cluster, looks: Vec<usize>) {
        for at in looks {
            let look = &self.looks[at];
            match self.next_to_ask(cluster, look) {
                Some(worker) => self.queues.entry(worker).or_default().unasked.push(at),
                None if look.answer.is_none() || look.erring_worker().is_some() => {
                    self.parked.push(at)
                }
                None => {}
            }
        }
        for (worker, queue) in self.queues.iter_mut().filter(|(_, queue)| queue.asked.is_none()) {
            let (mut asked, mut questions, mut size) = (Vec::new(), Vec::new(), 0);
            while size < MAX_LOOK_BYTES
                && let Some(at) = queue.unasked.pop()
            {
                size += encoded_size(&self.looks[at].question) as usize;
                asked.push(at);
                questions.push(self.looks[at].question.clone());
            }
            if !asked.is_empty() {
                let number = cluster.examine(*worker, self.folders.clone(), questions);
                queue.asked = Some((number, asked));
            }
        }
        self.queues.retain(|_, queue| queue.asked.is_some());
    }

    fn next_to_ask(&self, cluster: &Cluster, look: &Look) -> Option<NodeId> {
        let workers = cluster.workers();
        if !look.needs_asking() {
            return None;
        }
        match look.is_shared {
            true => workers.shared_reader(&look.holder, |id| {
                !look.tried.contains(&id)
                    && (!self.stuck.contains(&id) || look.erring_worker() == Some(id))
            }),
            false => workers.find(&look.holder).filter(|id| workers[*id].up),
        }
    }
}

fn verdict_of(finding: Finding) -> Verdict {
    match finding {
        Finding::Verdict(verdict) => verdict,
        Finding::Failed(failure) => Verdict::Refused(failure.to_string()),
        _ => Verdict::Refused("it has answered another question".into()),
    }
}
