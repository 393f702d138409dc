//! Makes sure that every later start hears of a withdrawn right.
//!
//! A withdrawal is confirmed once more than half of the workers have stored its memo. After a cold start no data is
//! served until at least half have shown theirs, so one of them has it. An operator goes on without workers
//! that are lost by draining them: they are then not waited for. Her own revocation may be among what they know, so
//! that takes a credential which has been issued for this very start.
//!
//! A rollback may bring back an earlier roster. So until most of its workers have stored that it has changed, most of
//! them must store a withdrawal too. A start that hears of such a change also waits for half of the changed roster.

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
    /// The last round that each worker has been asked for since it joined.
    asked: BTreeMap<NodeId, u64>,
    /// Whether a worker has joined or answered since the roster's changes were last looked at.
    has_news: bool,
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
    pub(super) fn note_memory_of(
        &mut self,
        worker: NodeId,
        Inventory { epochs, blobs, .. }: &Inventory,
    ) {
        self.memo_quorum.stored.remove(&worker);
        self.memo_quorum.asked.remove(&worker);
        self.memo_quorum.has_news = true;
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
        // A worker whose disk was full has not answered.
        self.memo_quorum.asked = self.memo_quorum.stored.clone();
        let round = self.ask_to_store_memos();
        self.memo_quorum.waiting.push((id, round, self.now + STORE_MEMOS_TIMEOUT));
    }

    /// Returns the round that has all memos. They must have been sent.
    fn ask_to_store_memos(&mut self) -> u64 {
        let quorum = &mut self.memo_quorum;
        if quorum.asked_for != self.meta.memos.seen {
            (quorum.round, quorum.asked_for) = (quorum.round + 1, self.meta.memos.seen.clone());
        }
        let round = quorum.round;
        for worker in self.workers.ids() {
            if self.memo_quorum.asked.insert(worker, round) < Some(round) {
                self.send(worker, FromLeader::StoreMemos(round));
            }
        }
        round
    }

    pub(super) fn memos_stored(&mut self, worker: NodeId, round: u64) {
        let last = self.memo_quorum.stored.entry(worker).or_default();
        *last = round.max(*last);
        self.memo_quorum.has_news = true;
    }

    /// Has the changes of the roster stored, so that no withdrawal need wait for the workers of an earlier one.
    fn settle_roster(&mut self) {
        let (memos, quorum) = (&self.meta.memos, &self.memo_quorum);
        let changes = memos.roster_changes.len() as u64;
        let is_pending =
            |change: &Change| matches!(change, Change::NoteOnRoster(_) | Change::RosterStored(_));
        if changes == 0
            || !quorum.has_news && quorum.asked_for == memos.seen
            || memos.doubt().is_some()
            || !self.sent_memos.has_all(&memos.seen)
            || self.proposed().any(is_pending)
        {
            return;
        }
        self.memo_quorum.has_news = false;
        let round = self.ask_to_store_memos();
        if self.check_stored(round).is_ok() {
            self.propose(Change::RosterStored(changes), None);
        }
    }

    /// Answers the requests whose memos are stored, and those that have waited long enough.
    pub fn confirm_memos(&mut self) {
        self.settle_roster();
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
        let has_stored = |name: &str| {
            let stored = self.workers.find(name).and_then(|id| self.memo_quorum.stored.get(&id));
            stored >= Some(&round)
        };
        // To drain or forget a worker that is down is an operator's word that its disk is lost.
        let is_lost = |name: &str| {
            !self.meta.is_in_service(name)
                && self.workers.find(name).is_none_or(|id| !self.workers[id].up)
        };
        let Some(others) = self.meta.half_that_lacks(has_stored, is_lost) else { return Ok(()) };
        let advice = match self.meta.workers.iter().all(|name| self.meta.draining.contains(name)) {
            true => "all are drained, so add one, undrain one that is up, or start them",
            false if !others.iter().any(|name| self.meta.is_in_service(name)) => {
                "start them, or forget those that are lost"
            }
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
            Request::Fetch(_)
            | Request::Export(_)
            | Request::Carry { .. }
            | Request::Descendants { .. } => true,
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
            (Request::Configure(Setting::Drain(..)), _) => return self.check_issued_for_start(id),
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

    /// Whether a job's user may have lost the right to it in a history that the log lacks. No job commits until that is known.
    pub fn may_have_lost_a_right(&self) -> bool {
        self.settings.has_credentials && self.meta.memos.doubt().is_some()
    }

    /// No earlier credential has this name, since each start's offset is random.
    fn check_issued_for_start(&self, id: RequestId) -> Result<(), Refusal> {
        let (session, name) =
            (&self.sessions[id.0], format!("{RECOVERY_OPERATOR}{:x}", self.meta.id_offset));
        if !self.settings.has_credentials || session.name == name && !session.is_shared {
            return Ok(());
        }
        Err(Refusal::forbidden(format!(
            "the workers that are down may know that your credential is revoked; to go on without \
             them, drain them with a new one from `sluice credentials issue DIR --operator {name}`"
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
        let awaited = |roster: Vec<_>| self.too_many_away_of(roster);
        awaited(self.meta.witnesses().collect())
            .or_else(|| awaited(self.meta.recalled_witnesses().collect()))
    }

    fn too_many_away_of<'a>(&self, roster: Vec<&'a String>) -> Option<Vec<&'a str>> {
        let (all, mut heard, mut away) = (roster.len(), 0, Vec::new());
        for name in roster {
            match self.workers.find(name).filter(|id| self.workers[*id].since.is_some()) {
                Some(worker) => heard += usize::from(!self.memo_quorum.blank.contains(&worker)),
                None if self.meta.is_given_up(name) => {}
                None => away.push(name.as_str()),
            }
        }
        // A backup is likely to be older, and to lack some worker.
        let margin = usize::from(self.meta.memos.doubt() == Some(Doubt::Restore));
        (!away.is_empty() && 2 * heard < all + margin).then_some(away)
    }
}
