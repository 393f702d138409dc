//! Starts attempts, and brings each the input that its worker does not hold.

use super::locality::Proof;
use super::*;

impl MapStage {
    /// Gives a worker its next split, if it has one.
    pub fn assign(&mut self, cx: &mut Context, worker: NodeId) {
        let view = self.view(cx.job, cx.cluster);
        if let Some(group) = view.strategy().next_group(&view, worker) {
            if let Some(file) = policy::sole_readers::next_file(&view, group, worker) {
                self.shares.put_first(group, file);
            }
            let view = self.view(cx.job, cx.cluster);
            let bytes = view.strategy().split_bytes(&view, group, worker);
            self.start(cx, worker, group, bytes);
        }
    }

    /// Gives workers that have run out of their own input another's, or a straggler's split.
    pub fn speculate(&mut self, cx: &mut Context) {
        for help in policy::speculation::plan(&self.view(cx.job, cx.cluster)) {
            match help {
                _ if !self.shares.is_current() => break,
                Help::Steal { helper, group, bytes } => self.start(cx, helper, group, bytes),
                Help::Race { helper, straggler } => {
                    if let Some(rival) = self.attempts[straggler].rival {
                        let (loser, flow) = (self.attempts[rival].worker, cx.job.flow());
                        cx.set_seems_hung(loser, true);
                        self.abandon(cx, rival);
                        // Input that is still crawling to it would keep a holder's port busy.
                        let is_its_input = |route: &Route| {
                            (route.flow, route.purpose, route.to.node)
                                == (flow, Purpose::RemoteRead, loser)
                        };
                        let routes =
                            Vec::from_iter(cx.cluster.table().crossing().filter(is_its_input));
                        routes.into_iter().for_each(|route| cx.cluster.recall_route(route));
                    }
                    self.attempts
                        .update_running(straggler, |it| it.raced_by.push((helper, cx.now())));
                    let split = self.attempts[straggler].split.clone();
                    let (id, needs) = (AttemptId(cx.cluster.fresh_id()), vec![split.range.clone()]);
                    let threads =
                        self.attempts[straggler].threads.min(cx.cluster.workers()[helper].gang());
                    self.insert(
                        cx,
                        id,
                        Attempt { rival: Some(straggler), threads, ..Attempt::new(helper, split) },
                    );
                    self.supply(cx, id, needs);
                }
            }
        }
    }

    /// Has a worker map about `bytes` of a locality group.
    fn start(&mut self, cx: &mut Context, worker: NodeId, group: usize, bytes: u64) {
        self.put_readable_first(group, worker);
        let bytes = policy::split_size::fitted(&self.view(cx.job, cx.cluster), group, bytes);
        let file_bytes = |split: &Split| self.locality.file(split.file).bytes;
        let (split, position) = self.shares.take(group, worker, bytes, file_bytes);
        let is_pilot = |split: &Split| self.strata.pilot_bytes(split).is_some();
        let goes_on = || self.shares.next_piece(group).is_some_and(|rest| is_pilot(&rest.split));
        if is_pilot(&split) && bytes == split.bytes() && !goes_on() {
            self.shares.postpone_next(group);
        }
        while let Some(lost) = self.input.cuts_lost(&split) {
            self.stop_recomputing(cx, lost);
        }
        self.start_split(cx, worker, split, cx.job.wave_at(position));
    }

    /// Has a worker map a split that is free, and is in no locality group.
    pub(super) fn start_split(
        &mut self,
        cx: &mut Context,
        worker: NodeId,
        split: Split,
        wave: Wave,
    ) {
        self.input.claim(&split, Claim::Open);
        let needs = match self.view(cx.job, cx.cluster).is_local(&split, worker) {
            true => vec![split.range.clone()],
            false => with_margins(&split.range, self.locality.file(split.file).bytes),
        };
        let id = AttemptId(cx.cluster.fresh_id());
        let threads = policy::split_size::threads(&self.view(cx.job, cx.cluster), worker, &split);
        self.insert(cx, id, Attempt { wave, threads, ..Attempt::new(worker, split) });
        cx.job.workers.entry(worker).and_modify(|it| it.wave = wave);
        self.supply(cx, id, needs);
    }

    /// Adds to the ranges that an attempt is given, and starts it when they are all on its worker.
    pub(super) fn supply(&mut self, cx: &mut Context, id: AttemptId, needs: Vec<Range<u64>>) {
        let (worker, split) = (self.attempts[id].worker, self.attempts[id].split.clone());
        let file = split.file;
        let view = self.view(cx.job, cx.cluster);
        if !policy::fetching::can_fetch(&view, &split, &needs, worker) {
            let all = [&self.attempts[id].needs[..], &needs].concat();
            let has_fetcher =
                policy::fetching::fetchers(&view, &self.attempts[id], &all).next().is_some();
            if has_fetcher || self.relay(cx, id, &all) {
                let state = AttemptState::Fetching(Vec::new());
                return self.attempts.update_running(id, |it| (it.needs, it.state) = (all, state));
            }
        }
        let holders = |need| self.locality.holders_for(cx.cluster.replicas(), &split, need);
        // A straggler's disk may be what holds it up.
        let rival = self.attempts[id].rival.map(|rival| self.attempts[rival].worker);
        let mut fetching = Vec::new();
        let mut sent_content = self.attempts[id].sent_content;
        for (range, holders) in Vec::from_iter(needs.iter().flat_map(holders)) {
            let Holders::Only(mut holders) = holders else { continue };
            if holders.contains(&worker) || range.is_empty() {
                continue;
            }
            if let Some(content) = sent_content {
                let identity = self.locality.resolve(file, content);
                holders.retain(|holder| Some(self.locality.content_for(file, *holder)) == identity);
            }
            let Some(from) = cx.cluster.choose_sender_besides(&holders, worker, rival) else {
                self.abandon(cx, id);
                return self.shares.replan_soon();
            };
            cx.enlist(from);
            let ranges = &[range.clone(), split.range.clone()];
            let item = Item::RemoteRange {
                job: cx.job.id,
                file,
                content: *sent_content.get_or_insert(self.locality.content_for(file, from).id()),
                file_bytes: self.locality.file(file).bytes,
                source: self.locality.source(cx.cluster.replicas(), file, ranges, from),
                range: range.clone(),
            };
            cx.transfer(Purpose::RemoteRead, from, worker, item);
            fetching.push(range);
        }
        self.attempts.update_running(id, |attempt| {
            attempt.needs.extend(needs);
            attempt.sent_content = sent_content;
        });
        self.await_ranges(cx, id, fetching);
    }

    /// Moves the attempts that cannot get their input to workers that can.
    pub fn reroute(&mut self, cx: &mut Context) {
        let unsupplied = self
            .attempts
            .fetching()
            .filter(|(_, attempt)| attempt.state == AttemptState::Fetching(Vec::new()));
        for id in Vec::from_iter(unsupplied.map(|(id, _)| id)) {
            let (view, attempt) = (self.view(cx.job, cx.cluster), &self.attempts[id]);
            let fetchers = policy::fetching::fetchers(&view, attempt, &attempt.needs);
            let workers = cx.cluster.workers();
            // With one split more than it has threads, two workers cannot wait for each other.
            let excess =
                |id: &NodeId| i64::from(workers[*id].mapping) - i64::from(workers[*id].threads);
            let best = fetchers.min_by_key(|id| (workers[*id].is_overbooked(), excess(id)));
            match best {
                Some(worker) if workers[worker].is_overbooked() => {}
                Some(worker) => {
                    let threads = attempt.threads.min(workers[worker].gang());
                    let (mut attempt, again) =
                        (self.remove(cx, id), AttemptId(cx.cluster.fresh_id()));
                    cx.cluster.send(attempt.worker, FromLeader::Abandon(cx.job.id, id));
                    let needs = std::mem::take(&mut attempt.needs);
                    attempt.sent_content = None;
                    self.insert(cx, again, Attempt { worker, threads, ..attempt });
                    self.supply(cx, again, needs);
                }
                None if self.relay(cx, id, &self.attempts[id].needs) => {}
                None => self.abandon(cx, id),
            }
        }
    }

    /// No one worker reaches all the blocks of these ranges. So those that the crew's anchor cannot
    /// reach are copied to workers that it can. Says whether the attempt should wait for that.
    fn relay(&self, cx: &mut Context, id: AttemptId, needs: &[Range<u64>]) -> bool {
        let (attempt, view) = (&self.attempts[id], self.view(cx.job, cx.cluster));
        let can_map = |anchor: &NodeId| {
            policy::fetching::fetchers(&view, attempt, &[]).any(|it| it == *anchor)
        };
        let Some(anchor) = cx.job.crew.anchor().filter(can_map) else { return false };
        let (file, flow) = (attempt.split.file, cx.job.flow());
        let blobs = self.locality.blobs(file, needs);
        let Some(stuck) = blobs.iter().find(|blob| !cx.cluster.relay(**blob, flow, anchor)) else {
            return !blobs.is_empty();
        };
        let (workers, name) = (cx.cluster.workers(), &self.locality.file(file).name);
        let has_holder =
            cx.cluster.replicas().holders(*stuck).iter().any(|it| workers[*it].can_send());
        if has_holder {
            let reason = format!(
                "waiting for the network: no worker reaches all blocks of {name}, and none can \
                 pass them on"
            );
            cx.wait_for(Need::Room, reason);
        }
        has_holder
    }

    /// Notes which ranges an attempt still waits for, and starts it if there are none.
    fn await_ranges(&mut self, cx: &mut Context, id: AttemptId, ranges: Vec<Range<u64>>) {
        if !ranges.is_empty() {
            return self
                .attempts
                .update_running(id, |it| it.state = AttemptState::Fetching(ranges));
        }
        let first = self.input.known_start(&self.attempts[id].split);
        let expected_by =
            policy::speculation::expected_by(&self.view(cx.job, cx.cluster), &self.attempts[id]);
        self.attempts.update_running(id, |attempt| {
            attempt.state = AttemptState::Mapping(cx.now());
            (attempt.was_told_start, attempt.expected_by) = (first.is_some(), expected_by);
        });
        let Attempt { worker, split, needs, threads, sent_content, .. } = &self.attempts[id];
        let own = self.locality.content_read_on(split.file, *worker).map(|own| own.id());
        let content = own.or(*sent_content).unwrap_or(self.locality.identity(split.file).id());
        self.hash_orders.add(&self.locality, split, Some(content));
        let file = self.locality.file(split.file);
        let source = self.locality.source(cx.cluster.replicas(), split.file, needs, *worker);
        let least_bytes = (file.bytes / MAX_TINY_KEPT_RUNS).min(MIN_SPLIT_BYTES);
        let is_worth_keeping = cx.job.spec.split_bytes.is_none_or(|bytes| bytes >= least_bytes);
        let task = MapTask {
            attempt: id,
            split: split.clone(),
            name: file.name.clone(),
            file_bytes: file.bytes,
            keep: self.keep_as(cx.job, split.file, *worker, &source).filter(|_| is_worth_keeping),
            is_unchecked: self.locality.proof_of(split.file, content) != Proof::Given
                && matches!((&file.location, &source), (Location::Adopted(_), Source::Blobs(_))),
            source,
            content,
            first,
            likely_first: self.input.likely_start(split),
            wants_trial: (self.sample.as_ref()).is_some_and(|it| {
                policy::partitioning::wants_trial(&self.view(cx.job, cx.cluster), it)
            }),
            precedence: policy::fair_share::precedence(
                cx.job.rank,
                &cx.cluster.workers()[*worker],
                *threads,
            ),
            threads: *threads,
            cuts: policy::split_size::cuts(
                &self.view(cx.job, cx.cluster),
                *worker,
                split,
                *threads,
            ),
        };
        cx.cluster.send(*worker, FromLeader::Map(cx.job.id, task));
    }

    /// A transfer of input has ended. `alone` says that it had nothing of other files, so that a
    /// failure must be this file's.
    pub fn range_moved(
        &mut self,
        cx: &mut Context,
        route: Route,
        (moved, content): (Split, ContentId),
        outcome: &Outcome,
        alone: bool,
    ) {
        let is_for = |attempt: &Attempt| {
            (attempt.worker, attempt.split.file) == (route.to.node, moved.file)
                && attempt.sent_content == Some(content)
        };
        let fetching = self.attempts.fetching().filter(|(_, attempt)| is_for(attempt));
        for id in Vec::from_iter(fetching.map(|(id, _)| id)) {
            match &self.attempts[id].state {
                AttemptState::Fetching(ranges) if ranges.contains(&moved.range) => match outcome {
                    Outcome::Stored => {
                        let others = ranges.iter().filter(|range| **range != moved.range);
                        self.await_ranges(cx, id, others.cloned().collect());
                    }
                    _ => self.abandon(cx, id),
                },
                _ => {}
            }
        }
        match outcome {
            Outcome::Failed(worker, Failure::Input(reason) | Failure::OtherFile(reason))
                if alone =>
            {
                self.bad_input(cx, moved.file, *worker, reason)
            }
            // A sound copy that is taken for unreadable with another is soon tried again.
            Outcome::Failed(worker, failure) if failure.blame() == Blame::Storage => {
                self.cannot_read(cx, moved.file, *worker, failure)
            }
            _ => {}
        }
    }
}
