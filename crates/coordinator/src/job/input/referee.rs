//! Keeping a job from counting some shared files in one version and some in another.
//!
//! A run whose file has the inode and the `ctime` that the client listed is of the client's version.
//! While that is so of all runs, nothing is done here. Any other file may be an equal copy, or not, or
//! may have taken the listed one's place under the job, and no clock can tell which.
//!
//! So before such a job commits, one worker, the referee, gives its own [`Witness`] of every file, and
//! each must agree with that of the runs. The output is then what that one machine would count. To find
//! a referee that sees the client's files, all workers are first asked about one of them. A worker may
//! have only some of those, so its word is the last only if no other seems to have them all. What no
//! worker has is compared with the client's [originals](super::originals).

use super::*;

#[derive(Default)]
pub(super) struct Referees {
    /// What each worker was last asked in its present session.
    inquiries: BTreeMap<NodeId, Inquiry>,
    /// The workers that have found some file as the client listed it.
    like_client: BTreeSet<NodeId>,
    /// Those that have found some file otherwise.
    unlike_client: BTreeSet<NodeId>,
    /// The files that a referee has agreed with. One that it cannot read is left to the next.
    agreed: BTreeSet<u32>,
    /// Since when no referee has read a further file although one was refused, and why it last was.
    refusal: Option<(Time, String)>,
    pub is_settled: bool,
}

struct Inquiry {
    awaited: BTreeSet<u32>,
    last_news: Time,
    role: Role,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// It was asked about one file.
    Candidate,
    /// It was asked about all, and no file has been begun again since.
    Referee,
    /// Its word is not the last, since files may change before they have been mapped again.
    Overtaken,
}

impl Referees {
    pub fn forget(&mut self, worker: NodeId) {
        self.inquiries.remove(&worker);
    }

    fn note(&mut self, worker: NodeId, is_as_listed: bool) {
        let all = if is_as_listed { &mut self.like_client } else { &mut self.unlike_client };
        all.insert(worker);
    }

    /// Whether all that a worker has looked at is as the client listed it.
    fn is_like_client(&self, worker: NodeId) -> bool {
        self.like_client.contains(&worker) && !self.unlike_client.contains(&worker)
    }

    /// Whether a worker seems to have the client's files, and has yet to be the referee.
    fn knows_better(&self, worker: NodeId) -> bool {
        let is_fresh = |it: &Inquiry| it.role != Role::Referee && it.awaited.is_empty();
        self.is_like_client(worker) && self.inquiries.get(&worker).is_none_or(is_fresh)
    }

    /// A file is begun again, so what referees have said no longer counts.
    pub fn begin_again(&mut self) {
        let referees = self.inquiries.values_mut().filter(|it| it.role == Role::Referee);
        referees.for_each(|it| it.role = Role::Overtaken);
        (self.agreed, self.refusal, self.is_settled) = Default::default();
    }
}

impl MapStage {
    pub(super) fn is_as_listed(
        &self,
        file: u32,
        Witness { stamp: (inode, changed), .. }: Witness,
    ) -> bool {
        let DataFile { location, ids, .. } = self.locality.file(file);
        // A client of version 4 lists no inode.
        matches!(location, Location::Shared(listed) if listed.changed_ns == changed)
            && ids.get(FileId::CLIENT).is_none_or(|id| id.inode == inode)
    }

    /// Notes whether a run is of the listed file. At the first that is not, the search for a referee begins.
    pub(super) fn note_origin(&mut self, cx: &mut Context, file: u32, run: Witness, by: NodeId) {
        let is_as_listed = self.is_as_listed(file, run);
        self.referees.note(by, is_as_listed);
        if !is_as_listed && !std::mem::replace(&mut self.witnesses.has_unlisted, true) {
            for worker in self.candidates(cx) {
                self.ask_to_witness(cx, worker, [file].into(), Role::Candidate);
            }
        }
    }

    /// A worker that is being drained will do if it is part of the job.
    fn candidates(&self, cx: &Context) -> Vec<NodeId> {
        let is_fit = |id: &NodeId| {
            cx.cluster.can_work_on(*id, &cx.job.program)
                && !self.locality.is_excluded(*id)
                && (!cx.cluster.workers()[*id].draining || cx.job.workers.contains_key(id))
        };
        cx.cluster.workers().iter().map(|(id, _)| id).filter(is_fit).collect()
    }

    fn ask_to_witness(&mut self, cx: &mut Context, to: NodeId, files: BTreeSet<u32>, role: Role) {
        let query = |&file: &u32| {
            let DataFile { location: Location::Shared(listed), bytes, .. } =
                self.locality.file(file)
            else {
                return None;
            };
            let first = self.witnesses.first.get(&file).filter(|_| role == Role::Referee);
            // No worker has the inverse of a view, so each hashes what the client may have to confirm.
            let known_view =
                first.map(|(it, _)| if self.needs_original(file) { !it.view } else { it.view });
            Some(WitnessQuery { file, listed: listed.clone(), bytes: *bytes, known_view })
        };
        let queries = Vec::from_iter(files.iter().filter_map(query));
        let awaited = queries.iter().map(|it| it.file).collect();
        self.referees.inquiries.insert(to, Inquiry { awaited, last_news: cx.now(), role });
        cx.enlist(to);
        cx.cluster.send(to, FromLeader::Witness((cx.job.id, queries)));
    }

    /// Asks the workers that have come since about a file that none has had as it was listed, and has any
    /// that does be the referee.
    pub(super) fn look_for_better_referee(&mut self, cx: &mut Context, file: u32) {
        for worker in self.candidates(cx) {
            if self.referees.knows_better(worker) {
                self.referees.is_settled = false;
            } else if !self.referees.inquiries.contains_key(&worker) {
                self.ask_to_witness(cx, worker, [file].into(), Role::Candidate);
            }
        }
    }

    /// Asks a referee, if one is needed and none is at work. Returns a worker that the commit waits for.
    pub(super) fn consult_referee(&mut self, cx: &mut Context) -> Option<NodeId> {
        let Referees { inquiries, like_client, refusal, is_settled, .. } = &self.referees;
        if *is_settled || !self.witnesses.has_unlisted {
            return None;
        }
        let (now, (_, reader)) = (cx.now(), *self.witnesses.first.values().next()?);
        let is_at_work = |(_, it): &(&NodeId, &Inquiry)| {
            !it.awaited.is_empty() && now - it.last_news < HASHING_IS_STUCK_AFTER
        };
        if let Some((worker, _)) = inquiries.iter().find(is_at_work) {
            return Some(*worker);
        }
        // A referee that has answered without settling the matter could not read some file, or lacks one
        // of the client's.
        let failed_at =
            |id| inquiries.get(&id).filter(|it| it.role == Role::Referee).map(|it| it.last_news);
        let is_free = |id: &NodeId| inquiries.get(id).is_none_or(|it| it.awaited.is_empty());
        let free = self.candidates(cx).into_iter().filter(is_free);
        let rank = |id: &NodeId| {
            (failed_at(*id), !self.referees.is_like_client(*id), !like_client.contains(id))
        };
        let Some(best) = free.min_by_key(rank) else {
            return Some(reader);
        };
        match failed_at(best).zip(refusal.as_ref()) {
            Some((_, (since, why))) if now - *since > cx.cluster.settings().input_timeout => {
                cx.job.fail(format!("the copies of its input cannot be compared: {why}"))
            }
            Some((at, _)) if now - at < FIRST_PAUSE => {}
            _ => {
                let files = self.witnesses.first.keys().copied().collect();
                self.ask_to_witness(cx, best, files, Role::Referee);
            }
        }
        Some(best)
    }

    /// Compares what a worker has found with what the runs were read from.
    pub fn witnessed(&mut self, cx: &mut Context, worker: NodeId, mut answers: Vec<Testimony>) {
        let inquiry = self.referees.inquiries.get_mut(&worker).filter(|_| !cx.job.is_over());
        let Some(Inquiry { awaited, last_news, role }) = inquiry else { return };
        answers.retain(|(file, _)| awaited.remove(file));
        (*last_news, self.comparison.look_at) = (cx.now(), cx.now());
        let is_candidate = *role == Role::Candidate;
        for (file, answer) in answers {
            let is_as_listed = answer.as_ref().is_ok_and(|it| self.is_as_listed(file, *it));
            self.referees.note(worker, is_as_listed);
            let Some(&(first, _)) = self.witnesses.first.get(&file) else { continue };
            match answer {
                Ok(found) if is_candidate => {
                    self.witnesses.copied.extend((found.view != first.view).then_some(file))
                }
                Err(_) if is_candidate => {}
                Ok(found) if !self.agrees_with_first(cx, file, found, worker) => {
                    self.compare_by_hash(cx, file);
                    self.witnesses.first.entry(file).or_insert((found, worker));
                }
                Ok(_) => {
                    if self.referees.agreed.insert(file) {
                        self.referees.refusal = None;
                    }
                }
                Err(Failure::Fatal(why)) => cx.job.fail(why),
                Err(failure) => {
                    let refusal = self.referees.refusal.get_or_insert((cx.now(), String::new()));
                    refusal.1 = failure.to_string();
                }
            }
        }
        let referees @ Referees { inquiries, agreed, .. } = &self.referees;
        let Inquiry { awaited, role, .. } = &inquiries[&worker];
        let is_settled = *role == Role::Referee
            && awaited.is_empty()
            && self.witnesses.first.keys().all(|file| agreed.contains(file))
            && (referees.is_like_client(worker)
                || !self.candidates(cx).into_iter().any(|id| referees.knows_better(id)));
        self.referees.is_settled |= is_settled;
    }
}
