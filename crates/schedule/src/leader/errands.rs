//! The life of an [`Errand`]. However it ends, its transfers are withdrawn, and its client, if still there, is
//! answered once.

use super::Leader;
use crate::cluster::Asker;
use crate::data::{Errand, Finish, Success};
use crate::ledger::blocks;
use crate::slots::{NodeId, Outcome, Route};
use sluice_protocol::{Dataset, Item, Refusal, Reply};

impl Leader {
    pub(super) fn start_errand(
        &mut self,
        asker: Asker,
        user: &str,
        errand: Errand,
    ) -> Result<Option<Reply>, Refusal> {
        self.cluster.table.open(asker.flow(), user, 0);
        self.errands.insert(asker, errand);
        self.advance_errand(asker);
        Ok(None)
    }

    pub(super) fn errand_moved(&mut self, asker: Asker, route: Route, items: &[Item], outcome: &Outcome) {
        let Some(errand) = self.errands.get_mut(&asker) else { return };
        match errand.moved(&self.cluster, asker, route, items, outcome) {
            Err(refusal) => self.finish_errand(asker, Err(refusal)),
            Ok(()) if *outcome == Outcome::Stored => self.advance_errand(asker),
            // After a mishap the errand waits for the next tick, which keeps it from spinning.
            Ok(()) => {}
        }
    }

    pub(super) fn advance_errands(&mut self) {
        let askers: Vec<_> = self.errands.keys().copied().collect();
        for asker in askers {
            self.advance_errand(asker);
        }
    }

    pub(super) fn end_errands_of(&mut self, client: NodeId) {
        let askers: Vec<_> = self.errands.keys().copied().filter(|asker| asker.0 == client).collect();
        for asker in askers {
            self.finish_errand(asker, Err(Refusal::new("the client left")));
        }
    }

    /// The data set is added, or cannot be. That goes for every client that was sending the same blocks.
    pub(super) fn end_uploads_of(&mut self, dataset: &Dataset, verdict: &Result<(), Refusal>) {
        let first = blocks(dataset).next().and_then(|(_, block)| self.cluster.drafts.containing(block.blob));
        let Some(first) = first else { return };
        self.cluster.end_draft(first);
        let is_of_it =
            |errand: &Errand| matches!(errand, Errand::Upload(upload) if upload.draft.first == first);
        for asker in
            Vec::from_iter(self.errands.iter().filter(|(_, it)| is_of_it(it)).map(|(asker, _)| *asker))
        {
            self.finish_errand(asker, verdict.clone().map(|()| Success::Reply(Reply::Done)));
        }
    }

    fn advance_errand(&mut self, asker: Asker) {
        let Some(errand) = self.errands.get_mut(&asker) else { return };
        if let Some(finish) = errand.advance(&mut self.cluster, asker) {
            self.finish_errand(asker, finish);
        }
    }

    fn finish_errand(&mut self, asker: Asker, finish: Finish) {
        let cluster = &mut self.cluster;
        if let Some(Errand::Upload(upload)) = self.errands.remove(&asker) {
            upload.stop(cluster);
        }
        cluster.table.close(cluster.now, asker.flow());
        let reply = match finish {
            // Its blobs are kept until the change is applied, even if the client leaves.
            Ok(Success::Change(change)) => return cluster.propose(change, Some(asker)),
            Ok(Success::Reply(reply)) => Ok(reply),
            Err(refusal) => Err(refusal),
        };
        cluster.copies.release(asker.flow());
        cluster.reply(asker, reply);
    }
}
