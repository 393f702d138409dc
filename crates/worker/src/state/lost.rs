//! Forgetting what lay on a disk that has failed.

use super::{Disk, Effect, Garbage, WorkerState};

/// Something of a job's that lies on a disk.
pub enum Held<'a, D: Disk> {
    /// The run of an attempt.
    Run(&'a D::Run),
    /// A map output, a stage's output or a pre-merged run.
    Output(&'a D::Output),
    /// A segment that was received.
    Segment(&'a D::Segment),
}

impl<D: Disk> WorkerState<D> {
    /// Forgets all that `is_lost`, and stops every task, since any may be using that disk. Nothing is
    /// reported, so a new session must follow.
    pub fn forget_lost(&mut self, is_lost: impl Fn(Held<'_, D>) -> bool) {
        self.withdraw_offers();
        for id in Vec::from_iter(self.jobs.keys().copied()) {
            let busy = self.jobs[&id].busy_attempts();
            busy.into_iter().for_each(|(attempt, _)| self.abandon(id, attempt));
        }
        for job in self.jobs.values_mut() {
            self.effects.extend(job.running.remove_where(|_| true).into_iter().map(Effect::Stop));
            let runs = job.runs.extract_if(.., |_, mapped| is_lost(Held::Run(&mapped.run)));
            self.effects.push_back(Effect::Drop(Garbage::Runs(runs.map(|(_, run)| run).collect())));
            let outputs = job.segments.forget_lost(&is_lost).into_iter();
            self.effects.extend(outputs.map(|output| Effect::Drop(Garbage::Output(output))));
        }
    }
}
