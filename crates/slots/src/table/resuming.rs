//! What becomes of a transfer that ends early, and of one that a disk holds up.
//!
//! A transfer that has begun is *suspended*: its ends reset their connection, but keep their
//! places, and the next try goes on from there. Its slot has the same grace period as any other. A
//! try that has moved new bytes is no failure, so a transfer that makes progress ends. For the same
//! reason it costs little to make one give way.

use super::*;
use crate::tuning::*;

impl SlotTable {
    pub(super) fn can_resume(&self, route: Route) -> bool {
        !route.is_loan() && route.purpose != Purpose::Probe && self.queue.is_open(route.flow)
    }

    /// Ends a try. Its items wait for another, unless too many in a row have been of no use.
    pub(super) fn try_again(
        &mut self,
        now: Time,
        id: TransferId,
        is_at_fault: bool,
        resume: Option<Resume>,
    ) {
        let transfer = &self.transfers[&id];
        let (route, slow_disk) = (transfer.batch.route, transfer.slow_disk(now, &self.lease));
        let client_disk = transfer.client_disk(now, &self.lease);
        let resume = resume.filter(|_| self.can_resume(route));
        let has_advanced = resume.is_some() && transfer.has_advanced();
        let has_broken =
            transfer.batch.failures + transfer.batch.resume.map_or(0, |it| it.breaks) > 0;
        let is_granted = matches!(transfer.phase, Phase::Granted { .. });
        if is_at_fault && is_granted && has_broken && slow_disk.is_none() {
            self.breaking.push(route);
        }
        // A receiver whose disk is too slow breaks each try before it could be judged.
        let is_short = transfer.moved_bytes() < transfer.crawl_bytes(DISK_PATIENCE);
        if slow_disk == Some(route.to.node) && transfer.batch.resume.is_some() && is_short {
            self.note_stall(now, route.to.node, id);
        }
        let mut batch = self.end_try(now, id);
        let is_excused = !is_at_fault || (client_disk.is_some() && resume.is_some());
        batch.failures = if has_advanced { 0 } else { batch.failures + u32::from(!is_excused) };
        let is_dead =
            !has_advanced && !is_excused && slow_disk.is_none() && self.note_failed_try(now, route);
        let outcome = match (client_disk, slow_disk) {
            (Some(client), _) if resume.is_some_and(|it| it.still > DISK_TIMEOUT) => {
                Outcome::Failed(client, hung_disk())
            }
            _ if batch.failures < MAX_TRANSFER_TRIES && !is_dead => {
                if resume.is_some() {
                    self.suspended.insert(id, route);
                    self.actions.push_back(Action::Suspend(id, route));
                } else {
                    self.actions.push_back(Action::Abort(id, route));
                }
                if let Some(queues) = self.queue.queues(route) {
                    queues.put_back(Batch { resume, ..batch });
                }
                return;
            }
            // A sender's kernel gives up on a receiver that cannot write what it is sent.
            (_, Some(end)) if end == route.to.node => {
                Outcome::Failed(end, Failure::Disk("its disk is too slow to receive".into()))
            }
            _ => Outcome::Unreachable,
        };
        self.actions.push_back(Action::Abort(id, route));
        self.actions.push_back(Action::Report(route, batch.items, outcome));
    }

    /// The sender no longer has the bytes that the receiver lacks, so both begin again. The same
    /// bytes then count as progress once more, so these new starts have a limit of their own.
    pub(super) fn start_over(&mut self, now: Time, id: TransferId) {
        let batch = self.abort(now, id);
        let (Restarts { furthest, in_vain }, reached) = (batch.restarts, batch.offset());
        // A few bytes more than last time are chance.
        let has_advanced = reached > furthest + batch.bytes / RESTART_GAIN_DIVISOR;
        let restarts = Restarts {
            furthest: furthest.max(reached),
            in_vain: if has_advanced { 0 } else { in_vain + 1 },
        };
        if restarts.in_vain >= MAX_TRANSFER_TRIES {
            self.actions.push_back(Action::Report(batch.route, batch.items, Outcome::Unreachable));
        } else if let Some(queues) = self.queue.queues(batch.route) {
            let failures = batch.failures.max(1);
            queues.put_back(Batch { resume: None, failures, restarts, ..batch });
        }
    }

    /// Lets the ends forget the suspended transfers whose items no longer wait.
    pub(super) fn forget_unwanted(&mut self) {
        let unwanted = self.suspended.extract_if(|id, route| !self.queue.will_resume(*route, *id));
        self.actions.extend(unwanted.map(|(id, route)| Action::Abort(id, route)));
    }

    /// Finds the transfers that a disk holds up. They give way if anything waits for them.
    pub(super) fn review_disks(&mut self, now: Time) {
        self.stalled.retain(|_, stall| now - stall.seen < VERDICT_LASTS);
        let mut held_up = Vec::new();
        for (&id, transfer) in &mut self.transfers {
            transfer.review_disk(now, &self.lease);
            held_up.extend(transfer.held_up_by.map(|worker| (id, worker)));
        }
        for (id, worker) in held_up {
            self.note_stall(now, worker, id);
            if self.is_in_the_way(&self.transfers[&id]) {
                self.give_way(now, id);
            }
        }
    }

    /// Suspends a transfer until others have had the chance to take its slot and its ports.
    pub(super) fn give_way(&mut self, now: Time, id: TransferId) {
        let mut batch = self.suspend(now, id);
        let until = self.grace_periods.last().map_or(now, |it| it.until);
        batch
            .resume
            .iter_mut()
            .for_each(|resume| resume.still += until + SHORT_DISK_PATIENCE - now);
        self.queue.rest(batch, until + SHORT_DISK_PATIENCE);
    }

    /// Ends a try that has not failed, and returns what is left to send.
    pub(super) fn suspend(&mut self, now: Time, id: TransferId) -> Batch {
        let transfer = &self.transfers[&id];
        let (resume, has_advanced) = (transfer.next_resume(now, id), transfer.has_advanced());
        let mut batch = self.end_try(now, id);
        batch.route.flow.span(id).in_scope(|| tracing::debug!("giving way"));
        batch.failures *= u32::from(!has_advanced);
        self.suspended.insert(id, batch.route);
        self.actions.push_back(Action::Suspend(id, batch.route));
        Batch { resume, ..batch }
    }

    fn note_stall(&mut self, now: Time, worker: NodeId, id: TransferId) {
        let transfer = &self.transfers[&id];
        let (route, seconds) = (transfer.batch.route, transfer.still_in_all(now).as_secs().max(1));
        let symptom = if worker == route.from.node {
            let (since, before) = transfer.watched.unwrap_or((now, 0));
            let bytes = transfer.moved_bytes().saturating_sub(before);
            Symptom::SlowReads { rate: bytes / (now - since).as_secs().max(1) }
        } else {
            Symptom::SlowSync { seconds }
        };
        let earlier = self.stalled.get(&worker).filter(|it| now - it.seen < STALL_GAP);
        let since = earlier.map_or(now, |it| it.since);
        if earlier.is_none() {
            tracing::warn!(node = worker.0, %symptom, "a worker's disk holds a transfer up");
        }
        self.stalled.insert(worker, Stall { since, seen: now, route, symptom });
    }

    pub(super) fn is_in_the_way(&self, Transfer { batch, claim, phase, .. }: &Transfer) -> bool {
        let total = self.admission.limits(self.topology.slots()).total;
        let is_full =
            claim.trunks().any(|link| self.trunks.is_booked_up(&self.topology, link, total));
        let is_wanted = match phase {
            Phase::Drained => return false,
            Phase::Granted { .. } => !self.ready.is_empty(),
            Phase::Connecting | Phase::Ready => is_full && self.queue.waiting_pairs() > 0,
        };
        self.can_resume(batch.route) && (is_wanted || self.queue.is_wanted(batch.route))
    }

    /// The workers whose disks have lately held a transfer up.
    pub fn stalled(&self) -> &FxHashMap<NodeId, Stall> {
        &self.stalled
    }

    /// Hands back as [`Outcome::Gone`] all that has yet to cross on a route.
    pub fn recall_route(&mut self, now: Time, chosen: Route) {
        self.recall_batches(now, Some(chosen.from.node), |route, _| route == chosen);
    }

    /// The same for the chosen batches, be they waiting, suspended or under way. `near` is an end of them all.
    pub fn recall_batches(
        &mut self,
        now: Time,
        near: Option<NodeId>,
        choose: impl Fn(Route, &[Item]) -> bool,
    ) {
        self.queue.edit(near, |route, items| {
            if choose(route, items) {
                self.actions.push_back(Action::Report(route, std::mem::take(items), Outcome::Gone));
            }
        });
        let is_chosen = |it: &Transfer| {
            choose(it.batch.route, &it.batch.items) && !matches!(it.phase, Phase::Drained)
        };
        self.select(is_chosen).into_iter().for_each(|id| self.give_up(now, id, Outcome::Gone));
    }

    /// Hands back as [`Outcome::Gone`] the chosen items that wait, and the transfers that a disk
    /// holds up if any of their items is chosen. `choose` is told whether work would be lost.
    pub fn recall(&mut self, now: Time, mut choose: impl FnMut(Route, &Item, bool) -> bool) {
        self.queue.edit(None, |route, items| {
            if route.nodes().any(|node| self.stalled.contains_key(&node)) {
                let has_begun = self.suspended.values().any(|it| *it == route);
                let chosen: Vec<_> =
                    items.extract_if(.., |it| choose(route, it, has_begun)).collect();
                if !chosen.is_empty() {
                    self.actions.push_back(Action::Report(route, chosen, Outcome::Gone));
                }
            }
        });
        for id in self.select(|transfer| transfer.held_up_by.is_some()) {
            let Batch { route, items, .. } = &self.transfers[&id].batch;
            if items.iter().filter(|item| choose(*route, item, true)).count() > 0 {
                self.give_up(now, id, Outcome::Gone);
            }
        }
    }
}

pub(super) fn hung_disk() -> Failure {
    Failure::Disk(format!("its disk has held a transfer still for {DISK_TIMEOUT:?}"))
}

impl Transfer {
    /// What a disk that crawls gives or takes at most in this time.
    fn crawl_bytes(&self, span: Duration) -> u64 {
        (span.as_secs_f64() * self.claim.weight as f64 / CRAWL_FACTOR) as u64
    }

    /// The bytes that this try has moved.
    fn moved_bytes(&self) -> u64 {
        if let Phase::Granted { received_bytes, .. } = self.phase { received_bytes } else { 0 }
    }

    /// Whether this try has got further than any before it.
    fn has_advanced(&self) -> bool {
        let reached = self.batch.resume.map_or(0, |it| it.reached);
        self.moved_bytes() > 0 && self.batch.offset() + self.moved_bytes() > reached
    }

    /// How long its tries have been still since the last that moved a byte.
    pub(super) fn still_in_all(&self, now: Time) -> Duration {
        let is_new = self.moved_bytes() > 0 || matches!(self.phase, Phase::Drained);
        let earlier = self.batch.resume.filter(|_| !is_new).map(|it| it.still);
        self.still_for(now) + earlier.unwrap_or_default()
    }

    /// What the next try goes on from, if the ends have anything to keep.
    pub(super) fn next_resume(&self, now: Time, id: TransferId) -> Option<Resume> {
        let earlier = self.batch.resume;
        let has_waited = self.disk_wait.or(self.client_wait).is_some();
        let is_granted = matches!(self.phase, Phase::Granted { .. });
        // Tries that keep breaking before their first report may have moved megabytes.
        let may_have_moved = self.moved_bytes() > 0 || (is_granted && self.batch.failures > 0);
        let has_begun = earlier.is_some() || may_have_moved || has_waited;
        let reached = self.batch.offset() + self.moved_bytes();
        (has_begun && !matches!(self.phase, Phase::Drained)).then(|| Resume {
            of: id,
            offset: 0,
            reached: earlier.map_or(reached, |it| it.reached.max(reached)),
            breaks: earlier.map_or(0, |it| it.breaks).saturating_add(is_granted.into()),
            still: if self.has_advanced() { self.still_for(now) } else { self.still_in_all(now) },
            held_up_by: self.held_up_by,
            crawls: match earlier {
                Some(earlier) if !is_granted => earlier.crawls,
                _ => (1..CRAWLING_TRY_BYTES).contains(&self.moved_bytes()),
            },
        })
    }

    /// The client that says that the transfer is waiting for its disk. That keeps no slot.
    fn client_disk(&self, now: Time, lease: &LeaseTerms) -> Option<NodeId> {
        self.client_wait.filter(|(_, said)| now - *said <= lease.timeout).map(|(end, _)| end)
    }

    /// Judges whether a worker's disk has let the transfer do no more than crawl for a while.
    fn review_disk(&mut self, now: Time, lease: &LeaseTerms) {
        let port_rate = self.claim.weight as f64;
        let (route, crawl_rate) = (self.batch.route, port_rate / CRAWL_FACTOR);
        let worker = self.slow_disk(now, lease).filter(|it| !route.is_loan() && !it.is_client());
        let moved_bytes = self.moved_bytes();
        let is_held_up = match self.phase {
            _ if worker.is_none() => {
                self.watched = None;
                false
            }
            Phase::Drained => {
                let still = self.still_for(now).min(now - self.synced);
                let port_s = self.batch.bytes as f64 / port_rate;
                let allowed_s = (port_s * CRAWL_FACTOR).min(port_s + LONG_SYNC.as_secs_f64());
                still.saturating_sub(DISK_PATIENCE).as_secs_f64() > allowed_s
            }
            // It is still waiting for what it gave way for.
            Phase::Connecting if self.batch.resume.is_some_and(|it| it.held_up_by == worker) => {
                now - self.since > SHORT_DISK_PATIENCE
            }
            _ => {
                let (since, before) = *self.watched.get_or_insert((now, moved_bytes));
                let is_due = now - since >= DISK_PATIENCE;
                let crawls =
                    ((moved_bytes - before) as f64) < (now - since).as_secs_f64() * crawl_rate;
                self.watched.take_if(|_| is_due && !crawls);
                is_due && crawls
            }
        };
        self.held_up_by = worker.filter(|_| is_held_up);
    }
}
