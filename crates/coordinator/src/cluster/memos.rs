//! Sends every worker the new memos, which it keeps for the schedulers.
//!
//! A withdrawn right is sent at once. But each new worker makes a memo too, and if those were sent one
//! by one, the first start of a cluster would take a message for each pair of its workers.

use super::Cluster;
use crate::tuning::{ROSTER_NEWS_PAUSE_PER_WORKER, WORKERS_TOLD_AT_ONCE};
use sluice_catalog::{MetaState, Seen};
use sluice_protocol::{Fact, FromLeader, Inventory, Memo, Time};
use sluice_slots::NodeId;
use std::sync::Arc;

pub(super) struct SentMemos {
    seen: Seen,
    /// When those are next sent that are not urgent.
    next_batch: Time,
    /// All memos up to the last batch at least, which the workers that join with none share.
    for_newcomers: Option<Arc<[Memo]>>,
}

impl SentMemos {
    /// A worker gets the memos of earlier terms when it joins.
    pub fn new(meta: &MetaState) -> SentMemos {
        SentMemos { seen: meta.memos.seen.clone(), next_batch: Time(0), for_newcomers: None }
    }

    pub fn has_all(&self, seen: &Seen) -> bool {
        self.seen == *seen
    }
}

impl Cluster {
    pub(super) fn send_missing_memos(&mut self, worker: NodeId, held: &[Memo]) {
        let missing = || Arc::from(self.meta.memos.missing_from(held));
        let memos = match held {
            [] => self.sent_memos.for_newcomers.get_or_insert_with(missing).clone(),
            _ => missing(),
        };
        if !memos.is_empty() {
            self.send(worker, FromLeader::Memos(memos));
        }
    }

    /// Takes the racks that the log has got back for the word of the workers that are away.
    pub(super) fn follow_recalled_racks(&mut self, held: &[Memo]) {
        for memo in held {
            let Fact::InRack { worker: name, .. } = &memo.fact else { continue };
            let Some(place) = self.meta.places.get(name).cloned() else { continue };
            let worker = self.workers.named(name);
            if !self.workers[worker].up {
                self.workers[worker].port = self.table.connect(&place.machine);
                self.workers[worker].machine = place.machine;
                let (rack, port_rate) = (place.rack, place.port_rate);
                self.note_place(worker, &Inventory { rack, port_rate, ..Inventory::default() });
            }
        }
    }

    pub fn send_memos(&mut self, is_urgent: bool) {
        let (memos, sent) = (&self.meta.memos, &mut self.sent_memos);
        if sent.seen == memos.seen || (self.now < sent.next_batch && !is_urgent) {
            return;
        }
        let news = memos.since(&std::mem::replace(&mut sent.seen, memos.seen.clone()));
        let news = Arc::<[Memo]>::from(news);
        sent.for_newcomers = None;
        let crowd = self.workers.len().saturating_sub(WORKERS_TOLD_AT_ONCE);
        sent.next_batch = self.now + ROSTER_NEWS_PAUSE_PER_WORKER * crowd as u32;
        for worker in self.workers.ids().filter(|_| !news.is_empty()) {
            self.send(worker, FromLeader::Memos(news.clone()));
        }
    }
}
