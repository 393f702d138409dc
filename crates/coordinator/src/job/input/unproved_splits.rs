//! The splits in map outputs that were read from copies which had yet to be hashed.
//!
//! A job commits only once each such copy has its file's hash. If one never will, the map outputs that have any of it
//! are invalidated, with all that was made from them, and their input is mapped again from the other copies:
//!
//! | the copy | its splits |
//! |---|---|
//! | has the file's hash | count |
//! | has another | never count, since the catalog fails the job |
//! | was touched | are mapped again |
//! | is on a worker that is lost, or that does not get on with hashing | are mapped again, once another copy can be read |
//!
//! Nothing else outlasts the job with them. A kept run has one copy's records, under that copy's name. The checkpoint names
//! each split's copy, so a new leader awaits the same proofs. A cohort store reads only proved copies.

use super::locality::Proof;
use super::*;
use std::time::Duration;

/// A review goes over all such splits. This pause for each keeps it to a small part of the leader's time.
const PAUSE_PER_SPLIT: Duration = Duration::from_micros(2);

impl Lineage {
    /// The file of each split whose copy is not proved, and what is known of that copy.
    pub(super) fn open_proofs<'a>(
        &'a self,
        locality: &'a InputLocality,
    ) -> impl Iterator<Item = (u32, Proof)> + 'a {
        let splits = self.read_unproved.iter();
        let proofs = splits.map(|((file, _), content)| (*file, locality.proof_of(*file, *content)));
        proofs.filter(|(_, proof)| *proof != Proof::Given)
    }
}

impl MapStage {
    /// A file that is counted or set aside on the word of a copy which is not proved, and what is known of that copy.
    pub(super) fn first_open_proof(&self) -> Option<(u32, Proof)> {
        let of_splits = self.outputs.values().flat_map(|output| output.open_proofs(&self.locality));
        of_splits.chain(self.condemned.open_proofs(&self.locality)).next()
    }

    /// Has those splits mapped again whose proofs will not come.
    pub fn review_unproved_splits(&mut self, cx: &mut Context) {
        if !self.locality.has_read_unproved_copies()
            || cx.job.goal.is_ahead()
            || cx.now() < self.comparison.review_splits_at
        {
            return;
        }
        let (mut outputs, mut copies) = (BTreeSet::new(), BTreeSet::new());
        let mut splits = 0;
        for (id, output) in self.outputs.iter() {
            splits += output.read_unproved.len() as u32;
            for (file, proof) in output.open_proofs(&self.locality) {
                if self.is_in_vain(cx, file, proof) {
                    outputs.insert(*id);
                    copies.insert((file, proof));
                }
            }
        }
        let pause = JUDGE_ADOPTION_EVERY.max(PAUSE_PER_SPLIT * splits);
        self.comparison.review_splits_at = cx.now() + pause;
        if outputs.is_empty() {
            return;
        }
        tracing::info!(
            copies = copies.len(),
            "mapping again what was read from copies that cannot be proved"
        );
        outputs.into_iter().for_each(|id| self.invalidate(id));
        for (file, proof) in copies {
            self.input.forget_starts(file);
            if let Proof::AwaitedFrom(holder) = proof
                && cx.cluster.workers()[holder].up
                && self.proof_on(file, holder) == proof
            {
                self.pause_copy(cx.now(), file, holder);
            }
        }
        self.comparison.begin_afresh();
        self.shares.replan_soon();
        cx.reconcile_in(Duration::ZERO);
    }

    /// What is known of the content that a holder reads.
    fn proof_on(&self, file: u32, holder: NodeId) -> Proof {
        self.locality.proof_of(file, self.locality.content_for(file, holder).id())
    }

    /// Whether a file had better be read again than wait for this proof.
    pub(super) fn is_in_vain(&self, cx: &Context, file: u32, proof: Proof) -> bool {
        !self.may_be_given(cx, proof)
            && (proof == Proof::Impossible || self.has_provable_copy(cx, file))
    }

    /// Whether a proof is there, or is worth waiting for.
    fn may_be_given(&self, cx: &Context, proof: Proof) -> bool {
        let Proof::AwaitedFrom(holder) = proof else { return proof == Proof::Given };
        let worker = &cx.cluster.workers()[holder];
        match worker.up {
            _ if self.comparison.keeps_restarting(holder) => false,
            true => !self.comparison.is_stuck(holder),
            false => {
                comparison::may_return(cx, holder)
                    || worker.may_be_restarting(cx.now())
                    || cx.job.absentees.contains(holder)
            }
        }
    }

    fn has_provable_copy(&self, cx: &Context, file: u32) -> bool {
        self.locality.copies(file).any(|(holder, _)| {
            cx.cluster.workers()[holder].up && self.may_be_given(cx, self.proof_on(file, holder))
        })
    }
}
