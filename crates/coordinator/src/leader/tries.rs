//! The tries of one command. At most one of them takes effect, and every later one is told of that
//! before anything else is looked at. So a refusal means that the command has changed nothing.

use super::Leader;
use crate::cluster::RequestId;
use crate::cluster::quota::cost_of_request;
use crate::data::{Operation, Repeat};
use sluice_catalog::{Asker, Change, blocks};
use sluice_protocol::*;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The latest try of so many commands is remembered, to know one that comes late.
const REMEMBERED_TRIES: usize = 1024;

#[derive(Default)]
pub(super) struct Tries {
    /// The numbers of the latest, the oldest first.
    latest: VecDeque<(Asker, u64)>,
    /// The jobs that are to be submitted with the adoptions that these requests are working on.
    pub jobs: BTreeMap<RequestId, JobSpec>,
}

impl Tries {
    /// Notes a try. Returns false if a later one has overtaken it.
    fn note(&mut self, asker: &Asker, number: u64) -> bool {
        if self.latest.iter().any(|it| it.0 == *asker && it.1 >= number) {
            return false;
        }
        self.latest.push_back((asker.clone(), number));
        self.latest.drain(..self.latest.len().saturating_sub(REMEMBERED_TRIES));
        true
    }
}

fn overtaken() -> Refusal {
    Refusal::unavailable("a later try of this request has taken over", Duration::from_millis(100))
}

impl Leader {
    pub(super) fn take_try(&mut self, request_id: RequestId, it: Try) {
        let Try { number, nonce, is_in_doubt, request, proviso } = it;
        let asker = (self.cluster.caller(request_id).user, nonce);
        if let Some(job) = self.cluster.meta().receipts.of_command(&asker) {
            return self.answer_again(request_id, &request, job);
        }
        if self.cluster.is_waiting(request_id) || !self.tries.note(&asker, number) {
            return self.cluster.send(request_id.0, FromLeader::Reply(number, Err(overtaken())));
        }
        if let Some(earlier) = self.cluster.open_try(request_id, asker.clone(), is_in_doubt)
            && self.operations.contains_key(&earlier)
        {
            self.finish_operation(earlier, Err(overtaken()));
        }
        if self.cluster.has_proposed_for(&asker) {
            // It is answered when that is applied.
            return self.cluster.charge(request_id.0, cost_of_request(&request));
        }
        match (request, proviso) {
            (request, None) => self.request(request_id, request),
            (Request::Remove(name), Some(Proviso::Removing(id))) => {
                self.remove_exactly(request_id, name, &id)
            }
            (Request::Submit(spec), Some(Proviso::Adopting(adoption))) => {
                self.adopt_for(request_id, spec, adoption)
            }
            _ => {
                let refusal = Refusal::invalid("this request cannot have that proviso");
                self.cluster.reply(request_id, Err(refusal));
            }
        }
    }

    /// Tells a command what an earlier try has done. It must not be refused, so if it cannot be told
    /// now, its session is ended, and it remains in doubt.
    fn answer_again(&mut self, request_id: RequestId, request: &Request, job: Option<JobId>) {
        let mut is_true = true;
        let verdict = self.cluster.check_time(request_id.0).and_then(|()| {
            self.cluster.charge(request_id.0, cost_of_request(request));
            if let Request::Put { name, files, .. } = request {
                self.check_held(name, files).inspect_err(|_| is_true = self.has_heard_all())?;
            }
            job.map_or(Ok(Reply::Done), |job| Ok(Reply::Job(Box::new(self.status(job)?))))
        });
        match (verdict, self.cluster.session(request_id.0)) {
            (Err(why), Some(state)) => {
                self.close_session(state.session, is_true.then_some(why.reason))
            }
            (reply, _) => self.cluster.reply(request_id, reply),
        }
    }

    /// Whether every worker has said what it holds. The catalog may lack the latest copies.
    fn has_heard_all(&self) -> bool {
        let (cluster, workers) = (&self.cluster, self.cluster.workers());
        let is_up = |name: &String| workers.find(name).is_some_and(|id| workers[id].up);
        cluster.is_settled() && cluster.meta().workers.iter().all(is_up)
    }

    /// Those of an upload's files that a data set still has.
    fn still_in<'a>(&'a self, name: &str, files: &[UploadFile]) -> Vec<&'a DataFile> {
        let asked = BTreeMap::from_iter(files.iter().map(|file| (&file.name, Some(file.hash))));
        let present = self.cluster.meta().datasets.get(name).into_iter();
        let present = present.flat_map(|entry| &entry.dataset.files);
        present.filter(|file| asked.get(&file.name) == Some(&file.hash)).collect()
    }

    /// Refuses to confirm an upload again if one of its blocks is on no worker, be it up or down.
    fn check_held(&self, name: &str, files: &[UploadFile]) -> Result<(), Refusal> {
        let is_lost = |block: &Block| self.cluster.replicas().holders(block.blob).is_empty();
        match blocks(self.still_in(name, files)).find(|(_, block)| is_lost(block)) {
            None => Ok(()),
            Some((DataFile { name: file, .. }, _)) => Err(Refusal::conflict(format!(
                "this token has uploaded {file} to {name} before, but no worker has all of it any \
                 more; upload it again with `sluice data add {name} FILE...` and a new token"
            ))),
        }
    }

    /// Takes up a new command that repeats an upload. That is confirmed only while its blocks have all
    /// their copies, except for the files that later edits have taken out.
    pub(super) fn confirm_again(
        &mut self,
        request_id: RequestId,
        name: &str,
        files: &[UploadFile],
    ) -> Result<Option<Reply>, Refusal> {
        let (cluster, present) = (&self.cluster, self.still_in(name, files));
        let is_adopted = |file: &&&DataFile| !matches!(file.location, Location::Blocks(_));
        if let Some(DataFile { name: file, .. }) = present.iter().find(is_adopted) {
            return Err(Refusal::conflict(format!(
                "this token has been used for {name}, whose {file} is adopted and not stored; \
                 upload it with `sluice data add {name} FILE...` and a new token"
            )));
        }
        if cluster.is_settled() {
            self.check_held(name, files)?;
        }
        let is_short = |block: &Block| !cluster.is_confirmable(block.blob);
        if let Some((DataFile { name: file, .. }, _)) =
            blocks(present.clone()).find(|(_, block)| is_short(block))
        {
            return Err(Refusal::unavailable(
                format!(
                    "this token has uploaded {file} to {name} before, but it lacks copies now; wait \
                     for its workers or its repair, or upload it again with `sluice data add {name} \
                     FILE...` and a new token"
                ),
                Duration::from_secs(1),
            ));
        }
        let repeat = Repeat::new(blocks(present).map(|it| it.1.blob).collect(), cluster.now());
        let user = cluster.caller(request_id).user;
        self.start_operation(request_id, &user, Operation::Repeat(repeat))
    }

    /// Removes the data set that has this id. If that one is gone, there is nothing left to do.
    fn remove_exactly(&mut self, request_id: RequestId, name: String, id: &str) {
        let gives_it_away = |change: &Change| match change {
            Change::Remove(other) | Change::Expire(other) => *other == name,
            change => change.new_dataset().is_some_and(|(other, _)| *other == name),
        };
        let entry = self.cluster.meta().datasets.get(&name);
        let reply = if id.is_empty() {
            let (caller, resource) = (self.cluster.caller(request_id), Resource::in_catalog(&name));
            let is_listed = entry.is_some()
                && !Attachment::is_dataset(&name)
                && caller.may(self.cluster.meta(), Action::Inspect, &resource);
            if !is_listed {
                return self.request(request_id, Request::Remove(name));
            }
            Err(Refusal::not_found(format!("there was no data set {name} when this command began")))
        } else if entry.is_none_or(|entry| entry.id() != id) {
            Ok(Reply::Done)
        } else if self.cluster.proposed().any(gives_it_away) {
            // The removal would come after that change, and might find another data set.
            Err(Refusal::unavailable(format!("{name} is changing"), Duration::from_millis(100)))
        } else {
            return self.request(request_id, Request::Remove(name));
        };
        self.cluster.reply(request_id, reply);
    }

    /// Begins the adoption of a job's input. It proposes nothing, but ends in
    /// [`Leader::submit_with`].
    fn adopt_for(&mut self, request_id: RequestId, spec: JobSpec, adoption: NewAdoption) {
        let NewAdoption { name, folder, options } = adoption;
        if !options.is_lazy || !spec.inputs.contains(&Input::Dataset(name.clone())) {
            let refusal = Refusal::invalid("a job can adopt only its own input, and only lazily");
            return self.cluster.reply(request_id, Err(refusal));
        }
        let token = spec.token.clone();
        self.tries.jobs.insert(request_id, spec);
        self.request(request_id, Request::Adopt { name, token, folder, options, edit: None });
        if !self.operations.contains_key(&request_id) {
            self.tries.jobs.remove(&request_id);
        }
    }

    /// Submits a job in one entry with the change that begins its adoption, unless an earlier command
    /// has made that. The job is judged as if its data set were there.
    pub(super) fn submit_with(&mut self, id: RequestId, spec: JobSpec, begin: Option<Change>) {
        let mut request = Request::Submit(spec);
        let Some(begin) = begin else { return self.request(id, request) };
        let verdict = self.cluster.suppose(&begin).and_then(|supposed| {
            let verdict = self.allow(id, &mut request).and_then(|()| match request {
                Request::Submit(spec) => {
                    self.cluster.meta().check_may_be_adopted_by_job(&spec)?;
                    self.submission(id, spec)
                }
                _ => Err(Refusal::invalid("only a job can adopt its input")),
            });
            self.cluster.stop_supposing(supposed);
            verdict
        });
        let reply = verdict.map(|submission| match submission {
            Ok(submit) => {
                self.cluster.propose_together(vec![begin, submit], id);
                None
            }
            Err(repeated) => Some(Reply::Job(repeated)),
        });
        self.conclude(id, reply);
    }
}
