//! Holds a history against the promises of `docs/reference/guarantees.md`. It knows nothing of how the engine
//! works.
//!
//! Calls overlap, so one binds another only if it had ended before the other began. Within that,
//! the cluster must behave as one machine that forgets nothing. A scheduler that answers from an
//! old disk (P6) shows up as a job or a data set that is taken back, or as an answer during a
//! silence.

use super::corpus::Work;
use super::history::{Answer, Ask, Call, History, UplinkPeak, output_of};
use sluice_protocol::{JobId, JobState};
use std::collections::{BTreeMap, BTreeSet};

/// What the cluster was configured to keep to.
#[derive(Clone, Copy)]
pub struct Limits {
    pub slots: u32,
    pub running: usize,
    /// Schedulers and workers.
    pub servers: usize,
    /// What a worker may keep for later jobs.
    pub kept_bytes: u64,
}

/// Every way in which the history breaks a promise, in words that begin with the promise.
pub fn check(history: &History, limits: Limits) -> Vec<String> {
    let mut checker = Checker::new(history, limits);
    for call in &history.calls {
        checker.is_allowed_to_answer(call);
        checker.one_job_for_a_token(call);
        checker.jobs_go_only_forwards(call);
        checker.data_stays_until_removed(call);
        checker.folder_is_right(call);
        checker.changes_are_right(call);
        checker.look_up_is_right(call);
    }
    checker.jobs_ended_for_a_reason();
    checker.all_is_well_at_the_end();
    checker.violations
}

struct Checker<'a> {
    history: &'a History,
    limits: Limits,
    works: BTreeMap<String, Work>,
    states: BTreeMap<JobId, JobState>,
    tokens: BTreeMap<&'a str, JobId>,
    /// When a client first knew that a job exists, and that it has ended.
    known_s: BTreeMap<JobId, f64>,
    ended_s: BTreeMap<JobId, f64>,
    /// When a client was first promised a data set, first asked for its removal, and knew it to be
    /// removed.
    promised_s: BTreeMap<String, f64>,
    removing_s: BTreeMap<String, f64>,
    removed_s: BTreeMap<String, f64>,
    violations: Vec<String>,
}

fn earliest<K: Ord>(times: &mut BTreeMap<K, f64>, key: K, time_s: f64) {
    times.entry(key).and_modify(|known| *known = known.min(time_s)).or_insert(time_s);
}

fn is_before<K: Ord>(times: &BTreeMap<K, f64>, key: &K, time_s: f64) -> bool {
    times.get(key).is_some_and(|known| *known < time_s)
}

impl<'a> Checker<'a> {
    fn new(history: &'a History, limits: Limits) -> Checker<'a> {
        let (mut known_s, mut ended_s) = (BTreeMap::new(), BTreeMap::new());
        let (mut promised_s, mut removing_s, mut removed_s) = Default::default();
        for Call { span, ask, answer, .. } in &history.calls {
            for job in answer.jobs() {
                earliest(&mut known_s, job.id, span.end);
                if job.state.is_final() {
                    earliest(&mut ended_s, job.id, span.end);
                }
                if job.state == JobState::Committed {
                    earliest(&mut promised_s, output_of(job.id), span.end);
                }
            }
            if let (Ask::Put { name, .. } | Ask::Adopt(name) | Ask::Get(name), Answer::Done) =
                (ask, answer)
            {
                earliest(&mut promised_s, name.clone(), span.end);
            }
            if let Ask::Remove(name) = ask {
                earliest(&mut removing_s, name.clone(), span.start);
                if let Answer::Done = answer {
                    earliest(&mut removed_s, name.clone(), span.end);
                }
            }
        }
        let (works, states, tokens, violations) =
            (history.works(), history.states(), BTreeMap::new(), vec![]);
        Checker {
            history,
            limits,
            works,
            states,
            tokens,
            known_s,
            ended_s,
            promised_s,
            removing_s,
            removed_s,
            violations,
        }
    }

    fn blame(&mut self, promise: &str, call: &Call, what: impl std::fmt::Display) {
        let Call { span, client, ask, .. } = call;
        self.violations
            .push(format!("{promise}: {what} ({client}, {ask:?}, at {:.2} s)", span.end));
    }

    /// Whether the data set had to be there for the whole of the call.
    fn is_owed(&self, name: &String, call: &Call) -> bool {
        is_before(&self.promised_s, name, call.span.start)
            && !is_before(&self.removing_s, name, call.span.end)
    }

    /// Whether a job that makes this data set may have been accepted by the end of the call. One that
    /// was refused leaves none.
    fn may_have_adopted(&self, name: &String, call: &Call) -> bool {
        self.history.calls.iter().any(|it| {
            matches!(&it.ask, Ask::Submit { adopts: Some(made), .. } if made == name)
                && matches!(it.answer, Answer::Job(_) | Answer::Unknown(_))
                && it.span.start < call.span.end
        })
    }

    fn is_allowed_to_answer(&mut self, call: &Call) {
        for silence in self.history.silences.iter().filter(|_| call.answer.is_a_leaders()) {
            if silence.span.contains(&call.span.start) && silence.span.contains(&call.span.end) {
                self.blame(silence.promise, call, "answered by schedulers that were no quorum");
            }
        }
        match (&call.ask, &call.answer) {
            (_, Answer::Nonsense(what)) => self.blame("P5", call, what),
            // These may have been done by an earlier try, may come too soon, or may find no holder
            // up.
            (Ask::Remove(_) | Ask::Get(_) | Ask::Adopt(_), _) => {}
            (_, Answer::Refused(why)) => {
                self.blame("P2", call, format_args!("refused for good: {why}"))
            }
            _ => {}
        }
    }

    fn one_job_for_a_token(&mut self, call: &'a Call) {
        let (Ask::Submit { token, .. }, Answer::Job(job)) = (&call.ask, &call.answer) else {
            return;
        };
        let is_anothers = self.tokens.iter().any(|(other, id)| *id == job.id && other != token);
        if *self.tokens.entry(token).or_insert(job.id) != job.id || is_anothers {
            self.blame(
                "P2",
                call,
                format_args!("job {} and its token are not each other's alone", job.id),
            );
        }
    }

    fn jobs_go_only_forwards(&mut self, call: &Call) {
        for job in call.answer.jobs() {
            let (id, end) = (job.id, self.states[&job.id]);
            if job.state != end
                && (job.state.is_final() || is_before(&self.ended_s, &id, call.span.start))
            {
                self.blame(
                    "P2",
                    call,
                    format_args!("job {id} was {end:?}, and is {:?}", job.state),
                );
            }
            let is_committed = job.state == JobState::Committed;
            let may_be_gone = is_before(&self.removing_s, &output_of(id), call.span.end);
            if job.has_output != is_committed && (job.has_output || !may_be_gone) {
                self.blame(
                    "P2",
                    call,
                    format_args!("its output does not go with its state: {job:?}"),
                );
            }
            if call.ask == Ask::Cancel(id) && !job.state.is_final() {
                self.blame("P2", call, "the job goes on");
            }
        }
        let Answer::Jobs(jobs) = &call.answer else { return };
        let listed: BTreeSet<_> = jobs.iter().map(|job| job.id).collect();
        let mut due = self.known_s.iter().filter(|(_, known_s)| **known_s < call.span.start);
        if let Some((&id, _)) = due.find(|(id, _)| !listed.contains(id)) {
            self.blame("P2", call, format_args!("job {id} is forgotten"));
        }
        // The places beyond the limit are a reserve, of which no user may add to a full hand.
        let running = || jobs.iter().filter(|job| job.state == JobState::Running);
        let of_one = |user: &str| running().filter(|it| it.user == user).count();
        let limit = self.limits.running;
        if running().count() > limit + limit.div_ceil(8)
            || running().any(|it| of_one(&it.user) > limit)
        {
            self.blame("P5", call, "more jobs run than are allowed to");
        }
    }

    fn data_stays_until_removed(&mut self, call: &Call) {
        match (&call.ask, &call.answer) {
            (Ask::Get(name), Answer::Refused(why)) if self.is_owed(name, call) => {
                self.blame("P3", call, why)
            }
            (_, Answer::Catalog(catalog)) => {
                let is_listed = |name: &String| catalog.iter().any(|set| set.name == *name);
                let lost = self
                    .promised_s
                    .keys()
                    .find(|name| self.is_owed(name, call) && !is_listed(name));
                if let Some(name) = lost.cloned() {
                    self.blame("P3", call, format_args!("{name} is not in the catalog"));
                }
                for name in catalog.iter().map(|set| &set.name) {
                    let is_known =
                        self.promised_s.contains_key(name) || self.may_have_adopted(name, call);
                    if is_before(&self.removed_s, name, call.span.start) || !is_known {
                        self.blame(
                            "P2",
                            call,
                            format_args!("{name} was removed, or never promised"),
                        );
                    }
                }
            }
            _ => {}
        }
    }

    fn folder_is_right(&mut self, call: &Call) {
        let Ask::Get(name) = &call.ask else { return };
        // Only one client edits a data set, and it ends each edit before it goes on.
        let mut earlier = self.history.calls.iter().filter(|it| it.span.start < call.span.start);
        let uploaded =
            earlier.rfind(|it| it.ask.makes(name).is_some()).and_then(|it| it.ask.makes(name));
        let work = self.works.get(name).copied();
        let expected = uploaded.or(work.and_then(|work| self.history.outputs.get(&work).copied()));
        let other = work.and_then(|work| self.history.other_outputs.get(&work).copied());
        let is_committed = |(id, state): (&JobId, &JobState)| {
            output_of(*id) == *name && *state == JobState::Committed
        };
        match (&call.answer, call.folder) {
            (Answer::Done, None) => self.blame("P2", call, "there is no folder"),
            (_, None) => {}
            (_, folder) if folder != expected && folder != other => {
                self.blame("P1", call, format_args!("the files are not one machine's ({work:?})"))
            }
            _ if work.is_some() && !self.states.iter().any(is_committed) => {
                self.blame("P2", call, "a job that was never committed has output")
            }
            _ => {}
        }
    }

    fn changes_are_right(&mut self, call: &Call) {
        let Ask::Changes(name) = &call.ask else { return };
        let expected = self.works.get(name).and_then(|work| self.history.changes.get(work));
        if (call.folder.is_some() || matches!(call.answer, Answer::Done))
            && !expected.zip(call.folder).is_some_and(|(right, found)| right.contains(&found))
        {
            self.blame("P1", call, "the sites or the new samples are not one machine's");
        }
    }

    fn look_up_is_right(&mut self, call: &Call) {
        let Ask::LookUp(name) = &call.ask else { return };
        let expected = self.works.get(name).and_then(|work| self.history.look_ups.get(work));
        match (&call.answer, call.folder) {
            (Answer::Refused(_), _) => self.blame("P3", call, "a kept output gives no answer"),
            (Answer::Done, found) | (_, found @ Some(_))
                if found.is_none() || found.as_ref() != expected =>
            {
                self.blame("P1", call, "the counts are not one machine's")
            }
            _ => {}
        }
    }

    /// No fault of the run outlasts a job's timeout, so none excuses a failure.
    fn jobs_ended_for_a_reason(&mut self) {
        for (&id, &state) in &self.states {
            let calls = || self.history.calls.iter();
            let History { outputs, other_outputs, .. } = self.history;
            let wrong = match (self.works.get(&output_of(id)), state) {
                (None, _) => "P5: nobody was told of it",
                (Some(work), JobState::Committed) if !outputs.contains_key(work) => {
                    "P1: it fails on one machine"
                }
                (Some(work), JobState::Failed)
                    if outputs.contains_key(work) && !other_outputs.contains_key(work) =>
                {
                    "P5: it had only to wait"
                }
                (_, JobState::Cancelled) if !calls().any(|call| call.ask == Ask::Cancel(id)) => {
                    "P2: nobody asked"
                }
                (_, JobState::Queued | JobState::Running) => "P5: the faults are long over",
                _ => continue,
            };
            let seen = calls().flat_map(|call| call.answer.jobs()).rfind(|job| job.id == id);
            let message = seen.and_then(|job| job.message.as_deref()).unwrap_or("no message");
            self.violations.push(format!("{wrong}, but job {id} is {state:?} ({message})"));
        }
    }

    fn all_is_well_at_the_end(&mut self) {
        let History { calls, remains, most_kept_bytes, .. } = self.history;
        let Limits { slots, servers, kept_bytes, .. } = self.limits;
        let mut blame =
            |is_wrong: bool, what: String| self.violations.extend(is_wrong.then_some(what));
        for name in self.promised_s.keys().filter(|name| !name.starts_with("adopted")) {
            let last_read =
                calls.iter().rfind(|call| matches!(&call.ask, Ask::Get(got) if got == name));
            let answer = last_read.map(|call| &call.answer);
            blame(
                !matches!(answer, Some(Answer::Done)),
                format!("P3: {name} cannot be read: {answer:?}"),
            );
        }
        let (peak, peak_s) = (remains.peak_transfers, remains.peak_s);
        blame(
            peak > slots,
            format!("P4: {peak} transfers at once in {slots} slots, at {peak_s:.2} s"),
        );
        if let Some(UplinkPeak { slots, transfers, at_s }) = remains.busiest_uplink {
            blame(
                transfers > slots,
                format!("P4: {transfers} transfers on an uplink of {slots} slots, at {at_s:.2} s"),
            );
        }
        let some = |list: &[String]| format!("{}, such as {:?}", list.len(), list.first());
        blame(
            !remains.lone_blobs.is_empty(),
            format!("P3: blobs have one copy: {}", some(&remains.lone_blobs)),
        );
        for store in &remains.restless_stores {
            blame(true, format!("tidiness: a store has work left: {store}"));
        }
        blame(
            !remains.leftovers.is_empty(),
            format!("tidiness: files are left: {}", some(&remains.leftovers)),
        );
        // A busy worker may be seen between keeping one run and deleting another.
        blame(
            remains.kept_bytes > kept_bytes || most_kept_bytes / 2 > kept_bytes,
            format!("tidiness: {most_kept_bytes} bytes were kept, and {} are", remains.kept_bytes),
        );
        let nodes = calls.iter().rfind(|call| call.ask == Ask::Nodes).map(|call| &call.answer);
        let is_at_rest =
            matches!(nodes, Some(Answer::Nodes(it)) if it.transfers == 0 && it.up == servers);
        blame(!is_at_rest, format!("tidiness: slots are held or nodes are missing: {nodes:?}"));
        remains.crashes.iter().for_each(|crash| blame(true, format!("crash: {crash}")));
    }
}
