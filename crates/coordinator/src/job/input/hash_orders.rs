//! Has each unproved copy hashed beside the maps, so that the comparison is done when they are.
//!
//! A worker hashes what it reads of its own copy. Whenever a split is read from another, it is told to hash that range
//! too. So each copy is read once. This is only a saving, and a lost order is made up for by the [comparison].

use super::*;

#[derive(Default)]
pub(super) struct HashOrders {
    waiting: BTreeMap<NodeId, Vec<Split>>,
    /// The workers that may have missed orders.
    behind: BTreeSet<NodeId>,
    send_at: Time,
}

impl HashOrders {
    /// Has a worker hash all that is claimed of its unproved copies.
    pub fn catch_up(&mut self, worker: NodeId) {
        self.behind.insert(worker);
    }

    /// Has a range hashed in all unproved copies, but for the one that is being `read`.
    pub fn add(&mut self, locality: &InputLocality, split: &Split, read: Option<ContentId>) {
        for (holder, content, _) in locality.unproved_copies(split.file) {
            if Some(content) != read && !locality.has_sole_readers() {
                self.add_for(holder, split.clone());
            }
        }
    }

    fn add_for(&mut self, worker: NodeId, split: Split) {
        let waiting = self.waiting.entry(worker).or_default();
        match waiting.last_mut() {
            Some(last) if (last.file, last.range.end) == (split.file, split.range.start) => {
                last.range.end = split.range.end
            }
            _ => waiting.push(split),
        }
    }
}

impl MapStage {
    pub fn send_hash_orders(&mut self, cx: &mut Context) {
        if cx.now() < self.hash_orders.send_at {
            return;
        }
        self.hash_orders.send_at = cx.now() + HASH_ORDERS_PAUSE;
        let behind = std::mem::take(&mut self.hash_orders.behind);
        if !behind.is_empty() && self.comparison.is_in_doubt {
            self.catch_up(&behind);
        }
        for (worker, splits) in std::mem::take(&mut self.hash_orders.waiting) {
            let order = |Split { file, range }| {
                let mut copies = self.locality.unproved_copies(file);
                let (.., listed) = copies.find(|(holder, ..)| *holder == worker)?;
                let name = self.locality.file(file).name.clone();
                Some((CopyToHash { listed: listed.clone(), name }, range))
            };
            if cx.cluster.workers()[worker].up {
                let orders = Vec::from_iter(splits.into_iter().filter_map(order));
                for some in orders.chunks(COPIES_PER_HASH_ORDER) {
                    cx.cluster.send(worker, FromLeader::HashRanges(some.to_vec()));
                }
            }
        }
    }

    fn catch_up(&mut self, behind: &BTreeSet<NodeId>) {
        for file in 0..self.input.file_count() as u32 {
            let holders = self.locality.unproved_copies(file).map(|(holder, ..)| holder);
            for holder in holders.filter(|holder| behind.contains(holder)) {
                for claimed in self.input.claims_within(&self.whole(file)) {
                    self.hash_orders.add_for(holder, claimed);
                }
            }
        }
    }
}
