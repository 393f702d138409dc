//! What the table does about transfers with a client at one end, whose reports cannot be trusted.

use super::*;
use crate::claim::Loads;
use crate::tuning::*;

impl SlotTable {
    /// A worker has sent all of a download. The client may or may not have said so already.
    pub(super) fn download_sent(&mut self, now: Time, node: NodeId, id: TransferId) {
        let is_sender = |route: Route| route.is_download() && route.from.node == node;
        if self.transfers.get(&id).is_some_and(|transfer| is_sender(transfer.batch.route)) {
            self.drained(now, id);
        }
        self.end_grace_periods(|grace| grace.transfer == id && is_sender(grace.route));
    }

    /// Charges each user for the ports that its clients hold, beyond the time that their bytes were
    /// charged for. Otherwise a transfer of one byte could hold a slot for seconds, for nothing.
    pub(super) fn charge_overtime(&mut self, now: Time) {
        let since_last_tick = now - std::mem::replace(&mut self.ticked, now);
        let bytes_in = |span: Duration, weight: u64| (span.as_secs_f64() * weight as f64) as u64;
        for Transfer { batch, claim: Claim { weight, .. }, user, phase, since, .. } in
            self.transfers.values()
        {
            if batch.route.involves_client()
                && matches!(phase, Phase::Connecting | Phase::Granted { .. })
            {
                let overtime_bytes = bytes_in(now - *since, *weight)
                    .saturating_sub(batch.cost_bytes(self.topology.full_rate()));
                self.queue
                    .charge_user(*user, overtime_bytes.min(bytes_in(since_last_tick, *weight)));
            }
        }
        let of_clients = self.grace_periods.iter().filter(|it| it.route.involves_client());
        for (user, weight) in
            of_clients.map(|grace| (grace.user, grace.claim.weight)).chain(self.holds.payers())
        {
            self.queue.charge_user(user, bytes_in(since_last_tick, weight));
        }
    }

    /// Ends a loan's turn. Its borrower may have to begin again at the first byte, so the next is twice as long.
    pub(super) fn preempt(&mut self, now: Time, id: TransferId) {
        let Some(Transfer { batch, .. }) = self.transfers.get_mut(&id) else { return };
        let was_longest = batch.preemptions == MAX_LOAN_TURN_DOUBLINGS;
        batch.preemptions += u32::from(!was_longest);
        tracing::info!(%id, "a loan was preempted for another user");
        self.time_ports(id, None);
        self.try_again(now, id, was_longest, None);
    }

    /// The loans that have had their turn, and hold what another user needs: one of its ports, or
    /// more than an equal share of a full trunk.
    pub(super) fn loans_to_preempt(&self, now: Time) -> Vec<TransferId> {
        let is_granted = |it: &Transfer| matches!(it.phase, Phase::Granted { .. });
        let overdue = self.select(|it| {
            it.batch.route.purpose == Purpose::Loan
                && is_granted(it)
                && now - it.since > LOAN_TURN * (1 << it.batch.preemptions)
        });
        if overdue.is_empty() {
            return overdue;
        }
        // For every user who holds or wants a slot.
        let mut held: FxHashMap<_, _> =
            self.queue.waiting_users().map(|user| (user, Loads::default())).collect();
        for it in self.transfers.values().filter(|it| !matches!(it.phase, Phase::Drained)) {
            let loads = held.entry(it.user).or_default();
            if is_granted(it) {
                loads.add(it.claim);
            }
        }
        let is_in_the_way = |id: &TransferId| {
            let (Transfer { batch, claim, user, .. }, slot) =
                (&self.transfers[id], self.topology.full_rate());
            let has_too_much = |link| {
                let slots = self.topology.capacity(link) / slot;
                u64::from(self.busy_slots(link)) >= slots
                    && held[user].on(link) > slots / held.len() as u64 * slot
            };
            self.queue.is_wanted_by_others(*user, batch.route) || claim.trunks().any(has_too_much)
        };
        overdue.into_iter().filter(is_in_the_way).collect()
    }
}
