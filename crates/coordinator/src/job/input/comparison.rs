//! Keeping a job from committing on copies that can still be compared.
//!
//! The copies are hashed [beside the maps](super::hash_orders). Once the input is mapped, each worker that is up is told
//! to finish that at once. A difference reaches the job through the catalog, and fails it. The job does not wait for a
//! worker that is down, makes no progress or keeps restarting, and its report then names the copies. But it never commits on
//! [what it has read](super::unproved_splits) of such a copy. Nor does it commit on a file that has no hash at all.

use super::locality::Proof;
use super::*;
use crate::cluster::examinations::Examined;
use crate::job::cohort::OtherCopies;
use sluice_catalog::{LazyAdoption, dataset_names};
use sluice_protocol::CopyToHash;
use std::time::Duration;

/// A report names at most so many unproved copies.
const MAX_REPORTED: usize = 10;
/// A job does without a worker that has left so often and proved no copy in between. A crash loses the hash under way.
const MAX_SETBACKS: u32 = 3;

#[derive(Default)]
pub(super) struct Comparison {
    /// How far each worker has come in its present session.
    provers: BTreeMap<NodeId, Prover>,
    /// The sessions that each has ended since it last proved a copy.
    setbacks: BTreeMap<NodeId, Setbacks>,
    /// Whether the catalog may have any copy of the input to compare.
    pub is_in_doubt: bool,
    pub look_at: Time,
    pub review_splits_at: Time,
    /// A worker that the job waited for when it last looked.
    awaited: Option<NodeId>,
    /// Since when it has waited only for a file that no holder gets on with hashing.
    unhashed_since: Option<Time>,
    pub trusted: super::trusted::TrustedCopies,
    other_copies: OtherCopies,
}

impl Comparison {
    /// Whether the job has stopped waiting for a worker that is up.
    pub fn is_stuck(&self, worker: NodeId) -> bool {
        self.provers.get(&worker).is_some_and(|prover| prover.is_stuck)
    }

    /// Whether it has stopped waiting for one that may be up or down at any moment.
    pub fn keeps_restarting(&self, worker: NodeId) -> bool {
        self.setbacks.get(&worker).is_some_and(|setbacks| setbacks.count >= MAX_SETBACKS)
    }

    /// Notes how many copies a worker that is up has yet to prove. Returns whether it is worth waiting for.
    fn advance(&mut self, cluster: &mut Cluster, id: NodeId, copies: &[(u32, CopyToHash)]) -> bool {
        let now = cluster.now();
        let first_asked = || Prover { began: now, last_news: now, ..Prover::default() };
        let prover = self.provers.entry(id).or_insert_with(first_asked);
        prover.is_stuck = !prover.advance(cluster, id, copies);
        let setbacks = self.setbacks.entry(id).or_default();
        if copies.len() < std::mem::replace(&mut setbacks.unproved, copies.len()) {
            setbacks.count = 0;
        } else if now - prover.began > HASHING_IS_STUCK_AFTER.max(2 * setbacks.longest) {
            // It seems mended, and may be hashing the only copy of a large file.
            setbacks.count = setbacks.count.min(MAX_SETBACKS - 1);
        }
        !prover.is_stuck
    }

    /// Some input has to be mapped again, so the job waits for nobody at present.
    pub fn begin_afresh(&mut self) {
        (self.awaited, self.unhashed_since) = (None, None);
    }
}

#[derive(Default)]
struct Setbacks {
    count: u32,
    /// The longest time that it has been asked in one session.
    longest: Duration,
    /// How many copies it had yet to prove when the job last looked.
    unproved: usize,
}

#[derive(Default)]
struct Prover {
    /// When it was first asked.
    began: Time,
    /// Whether it was not worth waiting for when the job last looked.
    is_stuck: bool,
    /// The examination under way, and its files.
    asked: Option<(u64, Vec<u32>)>,
    /// Whether it was worth waiting for when that began.
    was_asked_in_hope: bool,
    /// The files whose hashes it has sent.
    proved: BTreeSet<u32>,
    /// When it last did so, or else was first asked.
    last_news: Time,
    /// Those that it could not read are asked for again after a pause, even once it is stuck, since the job may need them.
    failed: BTreeSet<u32>,
    ask_at: Time,
}

impl Prover {
    /// Has a worker hash these of its copies. Returns whether it is worth waiting for.
    fn advance(&mut self, cluster: &mut Cluster, id: NodeId, copies: &[(u32, CopyToHash)]) -> bool {
        let now = cluster.now();
        if let Some((number, files)) = &self.asked {
            match cluster.take_examined(*number) {
                None => return self.was_asked_in_hope,
                Some(Examined::Stuck) => return false,
                Some(Examined::Interrupted) => {}
                Some(Examined::Done(findings)) => {
                    for (file, finding) in files.iter().zip(findings) {
                        match finding {
                            Finding::Proof => {
                                (_, self.last_news) = (self.proved.insert(*file), now)
                            }
                            _ => (_, self.ask_at) = (self.failed.insert(*file), now + FIRST_PAUSE),
                        }
                    }
                }
            }
            self.asked = None;
        }
        // An earlier job may have spent the patience for a copy.
        let is_hopeless = |(file, copy): &(u32, CopyToHash)| {
            self.failed.contains(file)
                && !self.proved.contains(file)
                && cluster.has_long_failed(id, copy)
        };
        let is_patient = now - self.last_news < HASHING_IS_STUCK_AFTER
            && (copies.is_empty() || !copies.iter().all(is_hopeless));
        let open = copies.iter().filter(|(file, _)| !self.proved.contains(file));
        let (failed, untried): (Vec<_>, Vec<_>) =
            open.partition(|(file, _)| self.failed.contains(file));
        let has_hope = is_patient || !untried.is_empty();
        let open = untried.into_iter().chain(failed);
        let ask = |(file, copy): &(u32, CopyToHash)| (*file, Question::Proof(copy.clone()));
        let (files, questions): (Vec<_>, _) = open.take(COPIES_PER_HASH_ORDER).map(ask).unzip();
        if !files.is_empty() && now >= self.ask_at {
            self.asked = Some((cluster.examine(id, None, questions), files));
            self.was_asked_in_hope = has_hope;
        }
        has_hope
    }
}

/// Whether a worker that is down may well be alive. So it looks to a new leader at first, and for a
/// moment after its connection has broken.
pub(super) fn may_return(cx: &Context, worker: NodeId) -> bool {
    let left = cx.cluster.workers()[worker].since;
    (cx.job.is_inherited && cx.cluster.awaits_returns())
        || left.is_some_and(|left| cx.now() - left < SESSION_TIMEOUT)
}

impl MapStage {
    /// A worker has left, and will be asked again if it comes back. It may have had no tasks.
    pub fn forget_questions_to(&mut self, worker: NodeId, now: Time) {
        if let Some(prover) = self.comparison.provers.remove(&worker) {
            let setbacks = self.comparison.setbacks.entry(worker).or_default();
            setbacks.count += 1;
            setbacks.longest = setbacks.longest.max(now - prover.began);
        }
    }

    /// Has the holders say whether any of the input's [other copies](OtherCopies) has been rewritten.
    pub fn begin_checking_other_copies(&mut self, cx: &mut Context) {
        self.comparison.other_copies = OtherCopies::new(cx.cluster, cx.job.id);
        self.check_other_copies(cx);
    }

    /// Takes their answers in, while any is awaited.
    pub fn check_other_copies(&mut self, cx: &mut Context) {
        let other_copies = &mut self.comparison.other_copies;
        if other_copies.has_all_answers() {
            return;
        }
        match other_copies.advance(cx) {
            Err(refusal) => cx.job.fail(refusal.reason),
            Ok(()) if other_copies.has_all_answers() => self.comparison.look_at = cx.now(),
            Ok(()) => {}
        }
    }

    /// Whether the commit need wait for no such answer. A holder may have come since the last.
    pub fn clear_other_copies(&mut self, cx: &mut Context) -> bool {
        let other_copies = &mut self.comparison.other_copies;
        if let Err(refusal) = other_copies.advance(cx) {
            cx.job.fail(refusal.reason);
            return false;
        }
        other_copies.has_all_answers()
    }

    /// Refuses a commit that counts a rewritten file, and otherwise warns of a copy that could not be looked at.
    pub fn judge_other_copies(
        &self,
        job: JobId,
        cluster: &Cluster,
    ) -> Result<Option<String>, String> {
        let judged = self.comparison.other_copies.judge(cluster, job, self.bad_files());
        judged.map_err(|refusal| refusal.reason)
    }

    /// Like [`MapStage::compare_copies`], but only now and then, and only once the input is mapped.
    pub fn compare_copies_if_due(&mut self, cx: &mut Context) -> bool {
        cx.now() >= self.comparison.look_at && self.input.is_verified() && self.compare_copies(cx)
    }

    /// Orders the hashes that are missing. Returns whether there is none left to wait for.
    pub fn compare_copies(&mut self, cx: &mut Context) -> bool {
        self.comparison.awaited = self.judge_trusted_copies(cx);
        let now = cx.now();
        self.comparison.look_at = now + JUDGE_ADOPTION_EVERY;
        if !self.comparison.is_in_doubt {
            return self.comparison.awaited.is_none() && self.first_open_proof().is_none();
        }
        cx.cluster.await_hashes();
        let workers = cx.cluster.workers();
        let mut unproved = BTreeMap::<NodeId, Vec<_>>::new();
        for file in 0..self.input.file_count() as u32 {
            let data = self.locality.file(file);
            for (worker, listed) in &data.unproved.copies {
                if let Some(id) = workers.find(worker) {
                    let copy = CopyToHash { listed: listed.clone(), name: data.name.clone() };
                    unproved.entry(id).or_default().push((file, copy));
                }
            }
        }
        // A worker whose listing is on its way may have further copies.
        let inputs = dataset_names(&cx.job.spec.inputs).flat_map(|it| cx.cluster.meta().entry(it));
        for adoption in inputs.filter_map(|entry| entry.adoption.as_ref()) {
            for (id, _) in workers.iter().filter(|(_, it)| !adoption.answered.contains(&it.name)) {
                unproved.entry(id).or_default();
            }
        }
        for (id, copies) in unproved {
            let is_awaited = if cx.cluster.workers()[id].up {
                self.comparison.advance(cx.cluster, id, &copies)
            } else {
                may_return(cx, id)
            };
            if is_awaited && !self.comparison.keeps_restarting(id) {
                self.comparison.awaited = Some(id);
            }
        }
        if self.comparison.awaited.is_some() {
            self.comparison.unhashed_since = None;
            return false;
        }
        self.has_all_hashes(cx)
    }

    /// Fails the job once it has waited for a hash for as long as it would wait for any input.
    fn has_all_hashes(&mut self, cx: &mut Context) -> bool {
        let mut files = (0..self.input.file_count() as u32).map(|file| self.locality.file(file));
        let (file, holders) = match (files.find(|file| file.awaits_hash()), self.first_open_proof())
        {
            (Some(file), _) => {
                (file, Vec::from_iter(file.adopted_copies().map(|(holder, _)| holder)))
            }
            (None, Some((file, Proof::AwaitedFrom(holder)))) => {
                (self.locality.file(file), vec![&cx.cluster.workers()[holder].name])
            }
            (None, open) => return open.is_none(),
        };
        self.comparison.awaited =
            holders.iter().find_map(|holder| cx.cluster.workers().find(holder));
        let since = *self.comparison.unhashed_since.get_or_insert(cx.now());
        if cx.now() - since > cx.cluster.settings().input_timeout {
            cx.job.fail(format!(
                "no copy of {} on {} could be hashed within --input-timeout; start a worker that has it, and submit the job again",
                file.name,
                crate::data::list(holders.into_iter())
            ));
        }
        false
    }

    /// A worker whose copies the job is waiting to compare.
    pub fn awaited_holder(&self) -> Option<NodeId> {
        let examiner =
            self.duplicates.examiner().or_else(|| self.comparison.other_copies.awaited());
        self.comparison.awaited.or(examiner.filter(|_| self.is_complete()))
    }

    /// Describes the first few copies that were taken on trust, and that the job could not use. The catalog
    /// hears of them only once their workers have looked again.
    pub fn differing_files(&self) -> BTreeMap<String, String> {
        let describe = |(file, _, (worker, _)): (u32, _, &(String, PlainFile))| {
            let file = &self.locality.file(file).name;
            (
                file.clone(),
                format!(
                    "{file} has changed or is missing on {worker}, and this job has left that copy out"
                ),
            )
        };
        self.locality.bad_trusted_copies().take(MAX_REPORTED).map(describe).collect()
    }

    /// Names the first few copies of the input that have yet to be hashed, and counts the others.
    pub fn unproved_copies(&self, job: &JobCore, cluster: &Cluster) -> Vec<String> {
        let files = (0..self.input.file_count() as u32).map(|file| self.locality.file(file));
        let listed =
            files.flat_map(|it| it.unproved.copies.iter().map(move |on| (&*it.name, &on.0)));
        let inputs = dataset_names(&job.spec.inputs).flat_map(|name| cluster.meta().entry(name));
        let open = inputs.filter_map(|entry| entry.adoption.as_ref());
        let of_own_disks = open.filter(|adoption| adoption.options.roll_call != RollCall::AnyOne);
        let silent = of_own_disks.flat_map(|LazyAdoption { answered, options, .. }| {
            let is_silent = |name: &&String| {
                !answered.contains(*name) && !options.roll_call.excused().contains(*name)
            };
            cluster.meta().workers.iter().filter(is_silent)
        });
        let mut copies = listed.chain(silent.map(|worker| ("any", worker)));
        let first = copies.by_ref().take(MAX_REPORTED);
        let mut named = Vec::from_iter(first.map(|(file, on)| format!("{file} on {on}")));
        named.extend(Some(copies.count()).filter(|it| *it > 0).map(|it| format!("{it} more")));
        named
    }
}
