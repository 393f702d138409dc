//! Short downloads into one machine connect ahead of their turn.
//!
//! A look-up gets a few kilobytes from each of many workers, over a new connection each. Connecting takes
//! several round trips and the bytes take one, so a client's port would mostly be booked and idle.
//! A few such downloads may therefore book the port beyond its rate. They are still granted one at a time, each when
//! the worker has said that the last is over. See `journal/rack-on-separate-machines.md`.

use super::SlotTable;
use crate::chain::lasts_ms;
use crate::claim::Claim;
use crate::tuning::{MAX_SHORT_DOWNLOADS, SHORT_DOWNLOAD_MS};
use crate::{Batch, Limits, Topology};
use sluice_protocol::Time;

impl Batch {
    /// Whether it takes the whole of a client's port, and only for a moment.
    pub(super) fn is_short_download(&self, topology: &Topology) -> bool {
        let [from, to] = self.route.ports();
        self.route.is_download()
            && !self.route.is_loan()
            && self.is_fresh()
            && topology.claim([from, to]).weight == topology.port_rate(to)
            && lasts_ms(self.bytes, topology.port_rate(to)) < SHORT_DOWNLOAD_MS
    }
}

impl SlotTable {
    /// Prepares the short downloads that are next at the ports into which one has just been granted.
    pub(super) fn connect_ahead(&mut self, now: Time, limits: Limits) {
        while let Some(&port) = self.answered.last() {
            let SlotTable { topology, out_of, into, trunks, queue, .. } = self;
            let can_connect = |batch: &Batch| {
                let claim = topology.claim(batch.route.ports());
                batch.is_short_download(topology)
                    && into.weight_on(port) < MAX_SHORT_DOWNLOADS * claim.weight
                    && out_of.fits(topology, claim.from, claim.weight)
                    && !claim.trunks().any(|link| trunks.is_booked_up(topology, link, limits.total))
            };
            match queue.take_into(port, &out_of.full, can_connect) {
                Some(batch) => {
                    if let Some(batch) = self.unless_listed(now, batch) {
                        self.begin_connecting(now, batch)
                    }
                }
                None => _ = self.answered.pop(),
            }
        }
    }

    /// Whether a transfer that is ready has to wait for its receiver's port.
    pub(super) fn is_behind_another(&self, claim: Claim) -> bool {
        !self.into.fits(&self.topology, claim.to, 0)
            && (self.crossing().any(|route| route.to.port == claim.to)
                || self
                    .grace_periods
                    .iter()
                    .any(|grace| grace.chain.is_some() && grace.claim.to == claim.to))
    }
}
