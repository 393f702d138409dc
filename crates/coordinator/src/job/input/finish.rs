//! What follows when an attempt has mapped its split, or has failed.

use super::*;

impl MapStage {
    pub fn mapped(&mut self, cx: &mut Context, worker: NodeId, mapped: Mapped) {
        let (id, split) = (mapped.attempt, &mapped.split);
        let Some(attempt) = self.attempts.get(id) else {
            return cx.cluster.send(worker, FromLeader::Abandon(cx.job.id, id));
        };
        if attempt.worker != worker || attempt.split != *split || !attempt.holds_thread() {
            return;
        }
        if !self.locality.reads(split.file, mapped.content) {
            return self.abandon(cx, id);
        }
        cx.job.faults.has_mapped(worker);
        self.readers.has_read(split.file, worker);
        let age = attempt.mapping_since().map(|since| cx.now() - since);
        let (lost, threads) = (self.input.lost(split), attempt.threads);
        if let Some(lost) =
            lost.filter(|lost| (lost.boundaries, lost.cuts) != (mapped.boundaries, mapped.cuts))
        {
            return self.stop_recomputing(cx, lost.of);
        }
        let is_overdue =
            |it: &&Attempt| policy::speculation::is_overdue(&self.view(cx.job, cx.cluster), it);
        if let Some(loser) = attempt.rival.map(|rival| &self.attempts[rival]).filter(is_overdue) {
            let age = loser.mapping_since().map(|since| cx.now() - since).unwrap_or_default();
            cx.cluster.retime(
                loser.worker,
                cx.job.kind(),
                split.bytes() / u64::from(loser.threads),
                age,
            );
        }
        let hangs = |it: &&Attempt| {
            let limit =
                MIN_TASK_TIMEOUT.max((mapped.took / threads).saturating_mul(TASK_TIMEOUT_FACTOR));
            it.mapping_since().is_some_and(|since| cx.now() - since > limit)
        };
        if let Some(loser) = attempt.rival.map(|rival| &self.attempts[rival]).filter(hangs) {
            cx.note_hang(loser.worker, "a map has hung");
        }
        self.abandon_rival(cx, id);
        let (attempt, state) = (self.remove(cx, id), AttemptState::Mapped(mapped.run_bytes));
        self.insert(cx, id, Attempt { state, needs: Vec::new(), ..attempt });

        if policy::fair_share::is_fair_measurement(&self.view(cx.job, cx.cluster), worker, split) {
            cx.cluster.time_split(
                worker,
                cx.job.kind(),
                (split.bytes(), threads),
                mapped.took,
                mapped.reading,
                cx.job.goal.is_ahead() || self.locality.file(split.file).on_shared_storage,
            );
        }
        cx.job.trace.mapped(worker, split.bytes());
        if self.input.is_indivisible(split.file) {
            cx.job.trace.mapped_whole_file(split.bytes(), mapped.took);
        }
        self.measured.add(worker, &mapped, age);
        self.input.set_mapped(split, mapped.boundaries, mapped.cuts);
        if lost.is_none() {
            self.order.mapped(split, mapped.watermark.clone(), false);
        }
        self.verify(cx, split.file);
        // A replacement has nothing else in it, and some wave is waiting for it.
        if lost.is_some() && self.attempts.get(id).is_some() {
            self.flush_runs(cx, worker, vec![id]);
        }
        if let Some(sample) = &mut self.sample {
            let file_bytes = self.locality.file(split.file).bytes;
            let run_bytes = (mapped.run_bytes as f64 * self.strata.mapped(split)) as u64;
            sample.add(Mapped { run_bytes, ..mapped }, file_bytes, &cx.job.spec.bound_hints);
        }
        self.propose_plan_if_due(cx);
    }

    /// Checks that a file's splits join up, and has those that do not mapped again.
    pub(super) fn verify(&mut self, cx: &mut Context, file: u32) {
        let wrong = self.input.verify(file);
        let Some(split) = wrong.first() else { return };
        if self.distrust_kept(cx, file) {
            return;
        }
        let (name, at) = (&self.locality.file(file).name, split.range.start);
        tracing::info!(
            name,
            at,
            others = wrong.len() - 1,
            "a split guessed its first record wrong"
        );
        if self.input.count_failure(split) >= MAX_TRIES {
            cx.job.fail(MapTask::does_not_join_up(name, at));
        } else {
            wrong.iter().for_each(|split| self.revoke(cx, split));
        }
    }

    pub fn map_failed(
        &mut self,
        cx: &mut Context,
        worker: NodeId,
        id: AttemptId,
        failure: Failure,
    ) {
        let is_running_there = |it: &&Attempt| it.worker == worker && it.holds_thread();
        let Some(attempt) = self.attempts.get(id).filter(is_running_there) else { return };
        let (split, file_bytes) =
            (attempt.split.clone(), self.locality.file(attempt.split.file).bytes);
        let wave = attempt.wave;
        let guessed_its_start = split.range.start > 0 && self.input.known_start(&split).is_none();
        let may_have_guessed = split.range.start > 0 && !attempt.was_told_start;
        match failure {
            Failure::NotLocal(offset)
                if offset < file_bytes && attempt.needs.len() < MAX_REMOTE_RANGES =>
            {
                // Each further range is as large as all before it, so even a huge record takes few
                // tries.
                let given: u64 = attempt.needs.iter().map(|need| need.end - need.start).sum();
                let more = offset..(offset + given.max(MIN_REMOTE_RANGE_BYTES)).min(file_bytes);
                let (attempt, again) = (self.remove(cx, id), AttemptId(cx.cluster.fresh_id()));
                self.insert(cx, again, attempt);
                self.supply(cx, again, vec![more]);
            }
            Failure::UncertainBoundary(_) if guessed_its_start => {
                self.abandon_rival(cx, id);
                self.abandon(cx, id);
                self.input.claim(&split, Claim::Uncertain);
                self.verify(cx, split.file);
            }
            // The start has become known since it began, so the next try need not guess.
            Failure::UncertainBoundary(_) if may_have_guessed => {
                self.abandon(cx, id);
                self.shares.invalidate();
            }
            // It has read another's copy, even if it has a bad one of its own, and would be sent the same again.
            Failure::Input(reason) | Failure::UncertainBoundary(reason)
                if attempt.sent_content.is_some() && !self.input.is_set_aside(split.file) =>
            {
                let sent = attempt.sent_content;
                self.abandon(cx, id);
                self.condemn(cx, split.file, sent, &reason);
            }
            Failure::Input(reason) | Failure::UncertainBoundary(reason) => {
                self.abandon(cx, id);
                self.bad_input(cx, split.file, worker, &reason);
            }
            Failure::OtherFile(reason) => {
                self.abandon(cx, id);
                self.other_file(cx, split.file, worker, &reason);
            }
            // A whole file may have been cut by its worker.
            Failure::Indivisible if !self.input.is_indivisible(split.file) => {
                self.shares.invalidate();
                for split in self.input.make_indivisible(split.file) {
                    self.revoke(cx, &split);
                }
            }
            failure => {
                let is_raced = attempt.rival.is_some();
                self.abandon(cx, id);
                match (failure.blame(), &failure) {
                    (Blame::Storage, _) => self.cannot_read(cx, split.file, worker, &failure),
                    (Blame::Job, _) | (_, Failure::Damaged(_)) => {
                        cx.job.faults.bench(worker, cx.cluster.now());
                        self.shares.replan_soon();
                    }
                    _ => {}
                }
                // Nothing else would bound the tries of a mapper that asks for what it cannot have.
                let failure = match failure {
                    Failure::NotLocal(_) | Failure::Indivisible => {
                        Failure::Retryable(failure.to_string())
                    }
                    other => other,
                };
                let task = Task::Map(split.file, split.range.start);
                if let Some(times) =
                    cx.failed((task, MAX_TRIES as usize), Need::Map, worker, &failure)
                {
                    let (name, range) = (&self.locality.file(split.file).name, split.range);
                    cx.job
                        .fail(format!("{name}, bytes {range:?}, failed {times} times: {failure}"));
                } else if failure.blame() == Blame::Job && !is_raced {
                    self.try_elsewhere(cx, split, wave);
                }
            }
        }
    }

    /// Starts a split that has failed on the machine that has seen the fewest of its failures. Left to
    /// the plan, it would go back to its holders, or to the worker that its failure has left idle.
    fn try_elsewhere(&mut self, cx: &mut Context, split: Split, wave: Wave) {
        let (view, task) =
            (self.view(cx.job, cx.cluster), Task::Map(split.file, split.range.start));
        let is_fit = |id: NodeId| {
            !self.locality.is_excluded(id)
                && cx.cluster.has_attachments(id, &cx.job.program)
                && !cx.job.crew.shuns(id)
        };
        let workers = cx.cluster.workers().mappers_for(cx.now(), &cx.job.program);
        let best = workers.filter(|(id, it)| is_fit(*id) && !it.is_overbooked()).min_by_key(
            |&(id, it)| {
                let (faults, is_remote) = (&cx.job.faults, !view.is_local(&split, id));
                (
                    faults.failures_on(task, it.port),
                    faults.is_suspect(id),
                    is_remote,
                    !it.has_idle_thread(),
                )
            },
        );
        if let Some((worker, _)) =
            best.filter(|_| cx.job.is_running() && self.input.is_free(&split))
        {
            self.start_split(cx, worker, split, wave);
        }
    }

    /// Any number of machines may join a job with files of their own at its paths. They
    /// count against the file only if no other worker is left to read it.
    pub(super) fn other_file(&mut self, cx: &mut Context, file: u32, worker: NodeId, reason: &str) {
        let is_shared = matches!(self.locality.file(file).location, Location::Shared(_));
        let can_read = |other| other != worker && !self.locality.is_excluded(other);
        let workers = cx.cluster.workers();
        let others = || workers.mappers_for(cx.now(), &cx.job.program).map(|(other, _)| other);
        if !is_shared || others().all(|other| other == worker) {
            self.bad_input(cx, file, worker, reason);
        } else if others().any(can_read) {
            tracing::warn!(worker = workers[worker].name, reason, "reading on other workers");
            self.readers.complaint = Some(reason.to_owned());
            self.locality.exclude_as_late(worker);
            self.shares.invalidate();
        } else {
            cx.job.fail(reason.to_owned());
        }
    }

    /// Whether the last two copies were bad in the same way, and the workers of all others are up and failing.
    fn is_confirmed(&self, cx: &Context, file: u32, reason: &str) -> bool {
        let (untried, bad_copies) = self.locality.untried_holders(file);
        let is_failing = |id: &NodeId| {
            let worker = &cx.cluster.workers()[*id];
            worker.up && (!worker.can_work(cx.now()) || cx.job.faults.is_suspect(*id))
        };
        // Two mounts may well be stale alike, but hardly damage a file alike.
        let may_be_mounts = !self.locality.complainers_of_shared(file).is_empty()
            && !self.is_fault_of(file, reason);
        self.readers.complaints_by_file.get(&file).is_some_and(|earlier| earlier == reason)
            && bad_copies >= 2
            && untried.iter().all(is_failing)
            && !may_be_mounts
    }

    /// What a final complaint about shared storage condemns. If it is of no file, and the other workers' are of
    /// files, then those are bad and so is its own mount, as if they had come in the other order.
    fn complaints_to_uphold(&self, file: u32, worker: NodeId, reason: &str) -> Vec<(u32, String)> {
        let earlier = self.readers.complaints_by_file.iter().map(|(it, why)| (*it, why.clone()));
        let earlier = earlier.filter(|(it, _)| {
            self.locality.complainers_of_shared(*it).iter().any(|id| *id != worker)
        });
        let earlier = Vec::from_iter(earlier);
        let is_its_mount = matches!(self.locality.file(file).location, Location::Shared(_))
            && !self.is_fault_of(file, reason)
            && !earlier.is_empty()
            && earlier.iter().all(|(it, why)| self.is_fault_of(*it, why));
        if is_its_mount { earlier } else { vec![(file, reason.to_owned())] }
    }

    pub(super) fn bad_input(&mut self, cx: &mut Context, file: u32, worker: NodeId, reason: &str) {
        if self.input.is_set_aside(file) {
            return;
        } else if !self.locality.distrust(file, worker, cx.cluster.workers().len())
            || self.is_confirmed(cx, file, reason)
        {
            for (file, reason) in self.complaints_to_uphold(file, worker, reason) {
                self.condemn(cx, file, None, &reason);
            }
            return;
        }
        self.readers.complaint = Some(reason.to_owned());
        self.readers.complaints_by_file.insert(file, reason.to_owned());
        if !self.locality.complainers_of_shared(file).is_empty() {
            self.readers.unconfirmed.push((file, worker, reason.to_owned()));
        }
        let worker = &cx.cluster.workers()[worker].name;
        tracing::warn!(worker, reason, "trying another copy");
        self.shares.invalidate();
        self.uphold_if_nobody_is_left(cx);
    }

    /// Takes the last complaint about shared storage for final, if there is no worker left to ask. A single worker's is
    /// not, even if no other is up yet, as the commit needs a second one anyway.
    pub(super) fn uphold_if_nobody_is_left(&mut self, cx: &mut Context) {
        let mut mappers = cx.cluster.workers().mappers_for(cx.now(), &cx.job.program);
        let is_due = self.locality.excluded_count() >= 2
            && !self.readers.unconfirmed.is_empty()
            && mappers
                .all(|(id, _)| self.locality.is_excluded(id) || self.readers.lacks_a_file(id));
        drop(mappers);
        while is_due && let Some((file, worker, reason)) = self.readers.unconfirmed.pop() {
            // Another worker may have read it since.
            if self.locality.complainers_of_shared(file).contains(&worker)
                && self.input.unfinished_files().any(|other| other == file)
            {
                let upheld = self.complaints_to_uphold(file, worker, &reason);
                return upheld
                    .into_iter()
                    .for_each(|(file, why)| self.condemn(cx, file, None, &why));
            }
        }
    }
}
