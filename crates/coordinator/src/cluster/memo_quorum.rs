//! Makes sure that every later start hears of a withdrawn right.
//!
//! A withdrawal is confirmed once more than half of the workers have stored its memo. After a cold start no data is
//! served until at least half have shown theirs, so one of them has it. An operator goes on without workers
//! that are lost by draining them: they are then not waited for.

use super::{Cluster, RequestId};
use crate::tuning::REJOIN_TIME;
use sluice_catalog::{Change, Doubt, Seen, dataset_names};
use sluice_protocol::*;
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Default)]
pub(super) struct MemoQuorum {
    /// Each round asks the workers to store more memos than the one before.
    round: u64,
    asked_for: Seen,
    /// The last round that each worker has answered since it joined.
    stored: BTreeMap<NodeId, u64>,
    /// The requests that wait for a round, and until when.
    waiting: Vec<(RequestId, u64, Time)>,
    /// The workers whose folders are newer than the cold start, and so know nothing of the time before.
    blank: BTreeSet<NodeId>,
}

fn put_off(why: impl Into<String>) -> Refusal {
    Refusal::unavailable(why.into(), Duration::from_millis(250))
}

fn some_of(workers: &[&str]) -> String {
    workers[..workers.len().min(10)].join(", ")
}

impl Cluster {
    /// Divides the workers that count into those that pass a test, and the others.
    fn poll_workers(&self, test: impl Fn(NodeId) -> bool) -> (Vec<&str>, Vec<&str>) {
        let witnesses = self.meta.witnesses().map(String::as_str);
        witnesses.partition(|name| self.workers.find(name).is_some_and(&test))
    }

    pub(super) fn note_memory_of(
        &mut self,
        worker: NodeId,
        Inventory { epochs, blobs, .. }: &Inventory,
    ) {
        self.memo_quorum.stored.remove(&worker);
        // Older releases kept no epochs.
        let is_old = epochs.iter().any(|epoch| self.meta.precedes_doubt(*epoch))
            || epochs.is_empty() && !blobs.is_empty();
        match is_old {
            true => self.memo_quorum.blank.remove(&worker),
            false => self.memo_quorum.blank.insert(worker),
        };
    }

    /// Takes up a [`Request::StoreMemos`].
    pub fn store_memos(&mut self, id: RequestId) {
        self.send_memos(true);
        let quorum = &mut self.memo_quorum;
        if quorum.asked_for != self.meta.memos.seen {
            (quorum.round, quorum.asked_for) = (quorum.round + 1, self.meta.memos.seen.clone());
        }
        let round = quorum.round;
        quorum.waiting.push((id, round, self.now + STORE_MEMOS_TIMEOUT));
        for worker in self.workers.ids() {
            if self.memo_quorum.stored.get(&worker) < Some(&round) {
                self.send(worker, FromLeader::StoreMemos(round));
            }
        }
    }

    pub(super) fn memos_stored(&mut self, worker: NodeId, round: u64) {
        let last = self.memo_quorum.stored.entry(worker).or_default();
        *last = round.max(*last);
    }

    /// Answers the requests whose memos are stored, and those that have waited long enough.
    pub fn confirm_memos(&mut self) {
        let mut verdicts = BTreeMap::new();
        for (id, round, until) in std::mem::take(&mut self.memo_quorum.waiting) {
            match verdicts.entry(round).or_insert_with(|| self.check_stored(round)) {
                Err(_) if self.now < until => self.memo_quorum.waiting.push((id, round, until)),
                verdict if self.session(id.0).is_some() => {
                    self.reply(id, verdict.clone().map(|()| Reply::Done))
                }
                _ => {}
            }
        }
    }

    fn check_stored(&self, round: u64) -> Result<(), Refusal> {
        let (done, others) =
            self.poll_workers(|worker| self.memo_quorum.stored.get(&worker) >= Some(&round));
        if others.is_empty() || done.len() > others.len() {
            return Ok(());
        }
        let advice = match self.meta.workers.iter().all(|name| self.meta.draining.contains(name)) {
            true => "all are drained, so add one, undrain one that is up, or start them",
            false => "start them, or drain those that are lost",
        };
        Err(put_off(format!(
            "most of the workers must store it; {advice} (such as {})",
            some_of(&others)
        )))
    }

    /// Puts off a request whose right may have been withdrawn in a history that the log has lost. An
    /// operator's credential may be among those, but she can always see which nodes are missing.
    pub fn check_rights_known(&self, id: RequestId, request: &Request) -> Result<(), Refusal> {
        let Some(doubt) = self.meta.memos.doubt() else { return Ok(()) };
        // Labels are withdrawn without credentials too.
        let turns_on_labels = match request {
            Request::Submit(spec) => {
                dataset_names(&spec.inputs).any(|name| self.meta.entry(name).is_ok())
            }
            Request::Fetch(_) | Request::Export(_) | Request::Descendants { .. } => true,
            _ => false,
        };
        let has_no_right_to_lose = doubt == Doubt::ColdStart
            && !self.settings.has_credentials
            && !turns_on_labels
            && !self.meta.memos.has_waiting();
        if self.caller(id).is_operator && (has_no_right_to_lose || *request == Request::Cluster) {
            return Ok(());
        }
        let Some(away) = self.too_many_away().filter(|_| self.have_workers_had_time()) else {
            return Err(put_off(
                "the schedulers have started again, and wait for a worker to tell them which rights \
                 have been withdrawn; if none is left, start one with an empty folder",
            ));
        };
        let (event, share) = match (request, doubt) {
            (Request::Configure(Setting::Drain(..)), _) => return Ok(()),
            (_, Doubt::ColdStart) => ("have started again", "half"),
            (_, Doubt::Restore) => ("were restored", "most"),
        };
        // `sluice nodes` does not list those that have never met this leader and hold nothing.
        Err(put_off(format!(
            "the schedulers {event}, and wait for {share} of the workers to tell them which rights \
             have been withdrawn; start them, or drain those that are lost (such as {})",
            some_of(&away)
        )))
    }

    /// Ends the doubt about the rights once every worker has joined, or the others have had time to
    /// follow the first. Whatever they knew has been withdrawn again by then.
    pub fn settle_rights(&mut self) {
        let is_pending = |it: &Change| matches!(it, Change::RightsChecked(_) | Change::Recall(_));
        if self.meta.memos.doubt().is_none() || self.proposed().any(is_pending) {
            return;
        }
        let is_up = |name: &String| self.workers.find(name).is_some_and(|id| self.workers[id].up);
        if self.meta.workers.iter().all(is_up)
            || (self.have_workers_had_time() && self.too_many_away().is_none())
        {
            self.propose(Change::RightsChecked(()), None);
        }
    }

    fn have_workers_had_time(&self) -> bool {
        let arrivals = self.workers.iter().filter(|(_, it)| it.up).filter_map(|(_, it)| it.since);
        arrivals.min().is_some_and(|first| self.now - first > REJOIN_TIME)
    }

    /// The workers that have not joined, unless enough others have told what they know.
    fn too_many_away(&self) -> Option<Vec<&str>> {
        let is_back = |worker| self.workers[worker].since.is_some();
        let (_, mut away) = self.poll_workers(is_back);
        away.retain(|name| !self.meta.is_given_up(name));
        let (heard, others) = self
            .poll_workers(|worker| is_back(worker) && !self.memo_quorum.blank.contains(&worker));
        // A backup is likely to be older, and to lack some worker.
        let margin = usize::from(self.meta.memos.doubt() == Some(Doubt::Restore));
        (!away.is_empty() && heard.len() < others.len() + margin).then_some(away)
    }
}
