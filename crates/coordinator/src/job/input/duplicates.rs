//! Keeping a job from counting one file twice, or two with equal reads.
//!
//! The [catalog](sluice_catalog::duplicates) has the rules, and has refused whatever it could tell by
//! itself. It leaves doubts, mostly of files that have one length and no hash. Workers examine those
//! beside the maps, and the rules are applied again with what they found. The commit waits for that.

use super::*;
use crate::cluster::examinations::Examined;
use sluice_catalog::duplicates::{Doubts, compare, describe};
use std::borrow::Cow;

#[derive(Default)]
pub(super) struct Duplicates {
    /// Whether the doubts have been worked out since the input or the findings last changed.
    pub is_current: bool,
    /// That goes over all files, so while input is being mapped it is not done again before then.
    next_comparison: Time,
    /// What has yet to be asked about each file, and when to try next.
    wanted: Vec<(Check, u32)>,
    ask_at: Time,
    /// The examinations under way, by their numbers.
    asked: BTreeMap<u64, (NodeId, Vec<(Check, u32)>)>,
    /// What the workers have found. A copy that could not be looked at has no sighting.
    heads: BTreeMap<u32, ContentHash>,
    hashes: BTreeMap<u32, ContentHash>,
    sightings: BTreeMap<u32, BTreeMap<NodeId, Option<Sighting>>>,
    /// When each worker last failed to hash a file, and why the last one did.
    failed_at: BTreeMap<(u32, NodeId), Time>,
    last_failure: Option<String>,
    /// Since when the input has been mapped, and no further file has been hashed.
    stalled_since: Option<Time>,
    /// Groups of equal files with their names, which are refused once two have given records.
    equal: Vec<Vec<(u32, String)>>,
    pub with_records: BTreeSet<u32>,
    /// Why the files' [reads](super::same_reads) fail the job, unless their equal content is the plainer reason.
    pub refusal_of_reads: Option<String>,
}

#[derive(Clone, Copy)]
enum Check {
    /// Which file this worker's copy is now. One that was restored, or moved behind a link, has a new
    /// inode, under which it may have been adopted again.
    Place(NodeId),
    Head,
    Content,
}

impl Duplicates {
    /// A worker whose answer is awaited.
    pub fn examiner(&self) -> Option<NodeId> {
        self.asked.values().next().map(|(worker, _)| *worker)
    }

    fn take_findings(&mut self, cluster: &mut Cluster) {
        for (number, (worker, checks)) in std::mem::take(&mut self.asked) {
            let findings = match cluster.take_examined(number) {
                Some(Examined::Done(findings)) => findings,
                Some(Examined::Interrupted) => Vec::new(),
                Some(Examined::Stuck) => {
                    vec![
                        Finding::Failed(Failure::Outage("it does not answer".into()));
                        checks.len()
                    ]
                }
                None => {
                    self.asked.insert(number, (worker, checks));
                    continue;
                }
            };
            self.is_current = false;
            for ((check, file), finding) in checks.into_iter().zip(findings) {
                match (check, finding) {
                    (Check::Place(_), finding) => {
                        let found =
                            if let Finding::Stamp(now) = finding { Some(now) } else { None };
                        self.sightings.entry(file).or_default().insert(worker, found);
                    }
                    (_, Finding::Hash(hash)) => {
                        let is_head = matches!(check, Check::Head);
                        if is_head { &mut self.heads } else { &mut self.hashes }.insert(file, hash);
                        self.stalled_since = None;
                    }
                    (_, finding) => {
                        self.failed_at.insert((file, worker), cluster.now());
                        if let Finding::Failed(why) = finding {
                            let name = &cluster.workers()[worker].name;
                            self.last_failure = Some(format!("{name}: {why}"));
                        }
                    }
                }
            }
        }
    }

    /// A file as the workers have found it.
    fn as_found<'a>(
        &self,
        cluster: &Cluster,
        number: u32,
        file: &'a DataFile,
    ) -> Cow<'a, DataFile> {
        let mut file = Cow::Borrowed(file);
        let head = self.heads.get(&number).filter(|_| file.bytes <= HEAD_BYTES);
        if let Some(hash) = self.hashes.get(&number).or(head).filter(|_| file.hash.is_none()) {
            file.to_mut().hash = Some(*hash);
        }
        for (worker, found) in self.sightings.get(&number).into_iter().flatten() {
            let (name, file) = (&cluster.workers()[*worker].name, file.to_mut());
            if let (Some(found), Location::Adopted(copies)) = (found, &mut file.location)
                && let Some((_, copy)) = copies.iter_mut().find(|(holder, _)| holder == name)
            {
                copy.stamp = found.stamp;
                file.ids.insert(name.clone(), found.id.clone());
            }
        }
        file
    }

    fn apply_rules(&mut self, cx: &Context) -> Result<(), Refusal> {
        let (cluster, spec) = (&*cx.cluster, &cx.job.spec);
        let job = cluster.meta().jobs.contains_key(&cx.job.id).then_some(cx.job.id);
        let (numbers, listed): (Vec<_>, Vec<_>) =
            cluster.meta().comparable_input(job, spec)?.into_iter().unzip();
        let found = numbers.iter().zip(&listed);
        let found = found.map(|(number, (_, file))| self.as_found(cluster, *number, file));
        let found = Vec::from_iter(found);
        let files = listed.iter().zip(&found).map(|((dataset, _), file)| (*dataset, &**file));
        let files = Vec::from_iter(files);
        let Doubts { mut to_hash, alike, equal, movable } =
            compare(&files, spec.refuses_equal_inputs)?;

        self.wanted.clear();
        for group in alike {
            let mut by_head = BTreeMap::<_, Vec<_>>::new();
            for at in group {
                by_head.entry(self.heads.get(&numbers[at])).or_default().push(at);
            }
            let unread = by_head.remove(&None).unwrap_or_default();
            self.wanted.extend(unread.into_iter().map(|at| (Check::Head, numbers[at])));
            let same_head = by_head.into_values().filter(|group| group.len() > 1).flatten();
            to_hash.extend(same_head.filter(|at| found[*at].hash.is_none()));
        }
        self.wanted.extend(to_hash.into_iter().map(|at| (Check::Content, numbers[at])));
        for at in movable {
            let seen = self.sightings.get(&numbers[at]);
            let holders = found[at].proved_copies().iter();
            let holders = holders.filter_map(|(worker, _)| cluster.workers().find(worker));
            let unseen = holders.filter(|id| seen.is_none_or(|seen| !seen.contains_key(id)));
            self.wanted.extend(unseen.map(|id| (Check::Place(id), numbers[at])));
        }
        let name = |at: usize| (numbers[at], describe(files[at]));
        self.equal = equal.into_iter().map(|group| group.into_iter().map(name).collect()).collect();
        self.next_comparison = cx.now() + COMPARISON_PAUSE_PER_FILE * files.len() as u32;
        (self.is_current, self.ask_at) = (true, cx.now());
        Ok(())
    }
}

impl MapStage {
    /// Goes on with the examinations, and fails the job if it has a duplicate. Returns whether it is
    /// known to have none, provided that all of its input is in map outputs.
    pub fn rule_out_duplicates(&mut self, cx: &mut Context) -> bool {
        let (now, state) = (cx.now(), &mut self.duplicates);
        state.take_findings(cx.cluster);
        if !state.is_current
            && state.asked.is_empty()
            && (now >= state.next_comparison || self.input.is_verified())
            && let Err(refusal) = state.apply_rules(cx)
        {
            cx.job.fail(refusal.reason);
            return false;
        }
        for group in &state.equal {
            let mut counted = group.iter().filter(|(file, _)| state.with_records.contains(file));
            if let Some(((_, one), (_, other))) = counted.next().zip(counted.next()) {
                cx.job.fail(equal_inputs(one, other));
                return false;
            }
        }
        if now >= state.ask_at && !state.wanted.is_empty() {
            state.ask_at = now + JUDGE_ADOPTION_EVERY;
            self.ask_examiners(cx);
        }
        let state = &mut self.duplicates;
        // As with the comparison of copies, a holder that stays down is not waited for.
        let open = state.wanted.iter().find(|(check, _)| match check {
            Check::Place(holder) => {
                cx.cluster.workers()[*holder].up || comparison::may_return(cx, *holder)
            }
            Check::Head | Check::Content => true,
        });
        if let Some((Check::Head | Check::Content, file)) = open
            && self.input.is_verified()
            && now - *state.stalled_since.get_or_insert(now) > cx.cluster.settings().input_timeout
        {
            cx.job.fail(format!(
                "{} cannot be compared with the other inputs of its length ({}); submit the job again \
                 once it can be read",
                self.locality.file(*file).name,
                state.last_failure.as_deref().unwrap_or("no worker that has it is up"),
            ));
        }
        let is_settled = state.is_current && state.asked.is_empty() && open.is_none();
        if is_settled && let Some(reason) = &state.refusal_of_reads {
            cx.job.fail(reason.clone());
            return false;
        }
        is_settled && self.same_reads.are_compared() && self.clear_suspects(cx)
    }

    /// Asks all that some worker can answer now.
    fn ask_examiners(&mut self, cx: &mut Context) {
        let is_fit = |id: &NodeId| cx.cluster.can_work_on(*id, &cx.job.program);
        let everyone = cx.cluster.workers().ids().filter(is_fit);
        let everyone = Vec::from_iter(everyone.filter(|id| !self.locality.is_excluded(*id)));
        let mut orders = BTreeMap::<NodeId, Vec<_>>::new();
        for (check, number) in std::mem::take(&mut self.duplicates.wanted) {
            match self.question(cx, check, number, &everyone) {
                Some((worker, question)) => {
                    orders.entry(worker).or_default().push(((check, number), question))
                }
                None => self.duplicates.wanted.push((check, number)),
            }
        }
        for (worker, all) in orders {
            if all.iter().any(|((check, _), _)| !matches!(check, Check::Place(_))) {
                cx.enlist(worker);
            }
            for some in all.chunks(COPIES_PER_HASH_ORDER) {
                let (checks, questions) = some.iter().cloned().unzip();
                let number = cx.cluster.examine(worker, None, questions);
                self.duplicates.asked.insert(number, (worker, checks));
            }
        }
    }

    /// Whom to ask, and what. `everyone` has the workers that may read shared storage.
    fn question(
        &self,
        cx: &Context,
        check: Check,
        number: u32,
        everyone: &[NodeId],
    ) -> Option<(NodeId, Question)> {
        let (file, workers) = (self.locality.file(number), cx.cluster.workers());
        let bytes = match check {
            Check::Place(holder) => {
                let worker = Some(&workers[holder]).filter(|worker| worker.up)?;
                let (_, copy) = file.adopted_copies().find(|(name, _)| *name == worker.name)?;
                return Some((holder, Question::Stamp(copy.path.clone())));
            }
            Check::Head => file.bytes.min(HEAD_BYTES),
            Check::Content => file.bytes,
        };
        // An upload has its hash, and its first block has its head.
        let (replicas, start) = (cx.cluster.replicas(), 0..1);
        let holders = match self.locality.holders(replicas, number, &start).pop()?.1 {
            Holders::Everyone => Cow::Borrowed(everyone),
            Holders::Only(mut holders) => {
                holders.retain(|id| cx.cluster.can_work_on(*id, &cx.job.program));
                Cow::Owned(holders)
            }
        };
        let failed_at = |id: &NodeId| self.duplicates.failed_at.get(&(number, *id)).copied();
        let (earlier, later) = holders.split_at(number as usize % holders.len().max(1));
        let in_turn = || later.iter().chain(earlier).copied();
        // The first will nearly always do, so that not every worker is looked at for every file.
        let untried = in_turn().find(|id| failed_at(id).is_none());
        let worker = untried.or_else(|| in_turn().min_by_key(failed_at))?;
        if failed_at(&worker).is_some_and(|at| cx.now() - at < FIRST_PAUSE) {
            return None;
        }
        let source = self.locality.source(replicas, number, &[start], worker);
        Some((worker, Question::Hash { job: cx.job.id, source, file_bytes: file.bytes, bytes }))
    }
}
