//! A part's further copies, computed by the other holders of its base, or of its range of a cohort store.
//!
//! Most of such a part comes from what is stored. So the reducer sends another holder of that only the
//! partition's segments, and has it repeat the reduce. That worker keeps the result only if it has
//! the hash of the first, as it would a copy that it was sent. Each worker gets one try. If that
//! fails or is late, the part is copied as usual. A home to which an append's segments are
//! [forwarded](super::forwarding) does the same.
//!
//! So does the ledger's second home in a large round. All of a ledger passes one port of each home, which limits a first
//! count of small files, and a fifth of its blob is an index that the segments lack. See `journal/first-count.md`.

use super::Stage;
use super::forwarding::second_home;
use crate::job::context::Context;
use crate::job::policy::sites;
use crate::tuning::{COMPUTED_COPY_FACTOR, COMPUTED_COPY_SLACK};
use sluice_protocol::*;
use sluice_slots::{NodeId, Outcome, Route};
use std::collections::BTreeSet;

/// One worker's try at one blob.
pub(super) struct ComputedCopy {
    worker: NodeId,
    blob: BlobId,
    state: CopyState,
}

enum CopyState {
    /// The segments of these map outputs are on their way to it, and then it is given this task.
    Receiving(BTreeSet<MapOutputId>, Box<ReduceTask>),
    /// It is waited for until then.
    Computing(Time),
    Ended,
}

impl Stage {
    /// Whether a copy of a part is being computed, which this may begin.
    pub(super) fn compute_copy(&mut self, cx: &mut Context, part: &Part) -> bool {
        let (now, workers) = (cx.now(), cx.cluster.workers());
        for copy in self.computed_copies.get_mut(&part.partition).into_iter().flatten() {
            let worker = &workers[copy.worker];
            let is_awaited = copy.blob == part.blob && worker.can_work(now) && !worker.is_sick();
            match copy.state {
                _ if !is_awaited || cx.cluster.replicas().is_held_by(copy.blob, copy.worker) => {}
                CopyState::Receiving(..) => return true,
                CopyState::Computing(until) if now < until => {
                    cx.job.reconcile_by(until);
                    return true;
                }
                _ => {}
            }
            copy.state = CopyState::Ended;
        }
        self.begin_copy(cx, part).is_some()
    }

    fn begin_copy(&mut self, cx: &mut Context, part: &Part) -> Option<()> {
        let (partition, entry) = (part.partition, &self.partitions[part.partition]);
        let (cluster, broadcast) = (&*cx.cluster, self.wave(partition).broadcast.as_ref());
        let stored = self.stored_input(cx, partition);
        let forwarded = self.forwarding.of(partition);
        let is_ledger_of_round = partition == LEDGER
            && forwarded.is_none()
            && cx.job.goal.new_files().len() > cluster.settings().round_files / 2;
        if stored.is_empty() && forwarded.is_none() && !is_ledger_of_round
            || !sites::should_compute_copy(cx.job, cluster, part, entry.attempts.took)
        {
            return None;
        }
        let has_inputs = |id: &NodeId| {
            entry.undelivered == 0
                && broadcast.is_none_or(|broadcast| broadcast.spread.has_all(*id))
        };
        let from = entry.reducer.filter(has_inputs).filter(|_| self.is_exact(part))?;
        let (workers, holders) = (cluster.workers(), cluster.replicas().holders(part.blob));
        let spread = cluster.spread(holders.iter().copied());
        let earlier = self.computed_copies.get(&partition).map_or(&[][..], Vec::as_slice);
        let is_suited = |id: &NodeId| {
            !workers[*id].is_sick()
                && !workers[*id].has_straggled(cluster.now())
                && !workers.are_cut_off(cluster.now(), from, *id)
                && cluster.has_attachments(*id, &cx.job.program)
                && spread.would_gain_from(workers[*id].port)
                && earlier.iter().all(|copy| (copy.worker, copy.blob) != (*id, part.blob))
        };
        let second_home = match is_ledger_of_round {
            true => second_home(cx, partition, from),
            false => forwarded.map(|forwarded| forwarded.to),
        };
        let second_home = second_home.filter(|home| cluster.can_work_on(*home, &cx.job.program));
        let to =
            sites::readers(cluster, &cx.job.program, &stored).chain(second_home).find(is_suited)?;
        let has_arrived = |id| forwarded.and_then(|forwarded| forwarded.segments.get(&id).copied());

        let segments = entry.segments.iter().map(|it| (it.map_output, it.bytes));
        let mut lacking =
            Vec::from_iter(segments.filter(|it| self.outputs.holder(it.0) != Some(to)));
        let missed = broadcast.filter(|broadcast| !broadcast.spread.has_all(to));
        lacking.extend(missed.and_then(|broadcast| broadcast.segment_of(partition)));
        lacking.retain(|(id, _)| has_arrived(*id) != Some(true));
        // What is on its way will cross whatever is decided here.
        let unsent = lacking.iter().filter(|(id, _)| has_arrived(*id).is_none());
        let bytes = unsent.clone().map(|(_, bytes)| *bytes).fold(0, u64::saturating_add);
        let most_bytes = if is_ledger_of_round { part.bytes } else { part.bytes / 2 };
        if bytes > most_bytes || cluster.replicas().is_copying(part.blob) {
            return None;
        }
        cx.enlist(to);
        for &(map_output, bytes) in unsent {
            let item = Item::Segment { job: cx.job.id, map_output, partition, bytes };
            cx.transfer(Purpose::OutputCopy, from, to, item);
        }
        let task =
            ReduceTask { expected: Some(part.hash), ..self.last_task(cx, partition, part.blob) };
        let state = CopyState::Receiving(lacking.iter().map(|it| it.0).collect(), Box::new(task));
        let copy = ComputedCopy { worker: to, blob: part.blob, state };
        self.computed_copies.entry(partition).or_default().push(copy);
        self.order_copies(cx, partition);
        Some(())
    }

    /// Gives its task to a worker that has received all that it needs.
    fn order_copies(&mut self, cx: &mut Context, partition: Partition) {
        let took = self.partitions[partition].attempts.took;
        for copy in self.computed_copies.get_mut(&partition).into_iter().flatten() {
            if let CopyState::Receiving(lacking, task) = &copy.state
                && lacking.is_empty()
            {
                cx.cluster.send(copy.worker, FromLeader::Reduce(cx.job.id, (**task).clone()));
                let until = cx.now() + took * COMPUTED_COPY_FACTOR + COMPUTED_COPY_SLACK;
                copy.state = CopyState::Computing(until);
                cx.job.reconcile_by(until);
            }
        }
    }

    /// What became of a segment that was sent for a copy.
    pub fn copy_input_moved(
        &mut self,
        cx: &mut Context,
        route: Route,
        id: MapOutputId,
        partition: Partition,
        outcome: &Outcome,
    ) {
        self.forwarding.moved(route, id, partition, outcome);
        if *outcome != Outcome::Stored {
            return self.end_copies(cx, |of, copy| (of, copy.worker) == (partition, route.to.node));
        }
        for copy in self.computed_copies.get_mut(&partition).into_iter().flatten() {
            if let CopyState::Receiving(lacking, _) = &mut copy.state
                && copy.worker == route.to.node
            {
                lacking.remove(&id);
            }
        }
        self.order_copies(cx, partition);
    }

    pub(super) fn copy_failed(&mut self, cx: &mut Context, task: TaskId) {
        self.end_copies(cx, |_, copy| task == TaskId::Reduce(copy.blob));
    }

    pub(super) fn end_copies_on(&mut self, cx: &mut Context, worker: NodeId) {
        self.end_copies(cx, |_, copy| copy.worker == worker);
    }

    fn end_copies(&mut self, cx: &mut Context, chosen: impl Fn(Partition, &ComputedCopy) -> bool) {
        for (partition, copies) in &mut self.computed_copies {
            for copy in copies.iter_mut().filter(|copy| chosen(*partition, copy)) {
                copy.state = CopyState::Ended;
                cx.job.reconcile_by(cx.cluster.now());
            }
        }
    }
}
