//! A client that works through a list of requests, repeating each until it is answered.

use crate::check::blobs;
use crate::export::Delivery;
use crate::world::{World, ms};
use sluice_coordinator::Change;
use sluice_protocol::*;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Default)]
pub(crate) struct Client {
    pub script: VecDeque<Request>,
    /// The jobs that it submits when its script is done, each when the one before has ended.
    pub later_jobs: VecDeque<JobSpec>,
    /// How long it lets its job run before it cancels it.
    pub cancels_after: Option<Duration>,
    pub fetches: bool,
    /// Whether it says that it has delivered its output.
    pub records_delivery: bool,
    pub delivery: Delivery,
    /// The uploads of its job's attachments, which it repeats if the leader has removed one.
    pub attachments: Vec<Request>,
    /// The blobs that it has yet to download.
    pub wanted: BTreeSet<BlobId>,
    /// What it was last told of its job.
    pub status: Option<JobStatus>,
    pub trace: Option<Arc<JobTrace>>,
    pub forecast: Option<Forecast>,
    pub datasets: Vec<DatasetSummary>,
    pub jobs: Vec<JobStatus>,
    pub cluster: Option<ClusterStatus>,
    /// Whether it stops at the first refusal, and what that was.
    pub gives_up: bool,
    pub refusal: Option<Refusal>,
    /// Whether it waits for another client's job to end, and when it was last free to submit one.
    pub awaits_turn: bool,
    pub began: Time,
    /// The adoption that it begins in one step with its job.
    pub adopts: Option<NewAdoption>,
    asked: u64,
    /// The request that is not yet answered, and the nonce of its tries.
    command: Option<(Request, Nonce)>,
}

impl Client {
    pub fn new(script: impl IntoIterator<Item = Request>) -> Client {
        Client { script: script.into_iter().collect(), ..Client::default() }
    }

    pub fn is_done(&self) -> bool {
        self.script.is_empty()
    }

    pub fn jobs_to_submit(&self) -> usize {
        let submissions = self.script.iter().filter(|it| matches!(it, Request::Submit(_)));
        submissions.count() + self.later_jobs.len()
    }
}

/// An upload of files with these names and lengths. Modelled files have no content to hash.
pub(crate) fn put(name: &str, files: Vec<(String, u64)>, block_bytes: u64) -> Request {
    let hash = ContentHash::default();
    let file = |(name, bytes)| {
        let block_hashes = block_ranges(bytes, block_bytes).map(|_| hash).collect();
        UploadFile { name, bytes, hash, block_hashes, source: None, inspection: Default::default() }
    };
    let files = files.into_iter().map(file).collect();
    Request::Put {
        name: name.into(),
        token: String::new(),
        files,
        block_bytes,
        copies: Copies::Default,
        edit: None,
    }
}

/// Files of these lengths on shared storage.
pub(crate) fn shared_files(lengths: &[u64], path: &str) -> Vec<Input> {
    let file = |(index, &bytes)| {
        let location = Location::Shared(PlainFile { path: path.into(), ..PlainFile::default() });
        Input::File(DataFile::new(format!("f{index}"), bytes, None, location))
    };
    lengths.iter().enumerate().map(file).collect()
}

/// A job that leaves every choice to the planner.
pub(crate) fn spec(token: String, inputs: Vec<Input>) -> JobSpec {
    JobSpec::new(token, Program::new("model", ""), inputs)
}

impl World {
    /// Puts a data set in the catalog that every analyst may read.
    pub fn add_public(&mut self, dataset: Arc<Dataset>) {
        self.add_public_of(String::new(), dataset);
    }

    pub fn add_public_of(&mut self, owner: String, dataset: Arc<Dataset>) {
        let resource = Resource::Dataset(dataset.name.clone());
        self.commit(&Change::Add { dataset, owner, token: String::new(), absences: [].into() });
        let with = vec![Principal::Group(Principal::EVERYONE.into())];
        self.commit(&Change::Share(Sharing { resource, with }));
    }

    pub fn client(&self, node: usize) -> &Client {
        self.nodes[node].client.as_ref().expect("it is a client")
    }

    pub fn client_mut(&mut self, node: usize) -> &mut Client {
        self.nodes[node].client.as_mut().expect("it is a client")
    }

    pub fn ask(&mut self, node: usize) {
        if self.nodes[node].client.is_some() && self.awaits_rounds_beside(node) {
            return;
        }
        let Some(client) = &mut self.nodes[node].client else { return };
        let Some(mut request) = client.script.front().cloned() else { return };
        if let Request::Fetch(blobs) = &mut request {
            blobs.retain(|blob| client.wanted.contains(blob));
        }
        if let Request::Remove(name) = &request {
            self.checker.asked_removals.insert(name.clone());
        }
        if let Request::Export(export) = &mut request {
            self.trim_export(node, export);
        }
        let client = self.client_mut(node);
        client.asked += 1;
        let (number, adopts) = (client.asked, client.adopts.clone());
        let message = if request.changes_something() {
            client.command.take_if(|(unanswered, _)| *unanswered != request);
            let nonce = (node as Nonce) << 64 | Nonce::from(number);
            let nonce = client.command.get_or_insert_with(|| (request.clone(), nonce)).1;
            let adopts = adopts.filter(|_| matches!(request, Request::Submit(_)));
            let proviso = adopts.map(Proviso::Adopting);
            ToLeader::Try(Try { number, nonce, is_in_doubt: true, request, proviso }.into())
        } else {
            ToLeader::Request(number, request)
        };
        self.report(node, message);
    }

    pub fn answered(&mut self, node: usize, reply: Result<Reply, Refusal>) {
        if let Some((request, _)) = self.client_mut(node).command.take()
            && self.was_edited_since(&request, &reply)
        {
            self.marks.note("repeat came after an edit");
        }
        if let (Err(refusal), Some(Request::Submit(spec))) =
            (&reply, self.client(node).script.front())
            && let [Input::Dataset(name)] = &spec.inputs[..]
            && self.may_fail(name, &refusal.reason)
        {
            self.marks.note("job was refused for its adoption");
            return self.client_mut(node).script.clear();
        }
        if let Some(Request::Submit(spec)) = self.client(node).script.front()
            && matches!(reply, Err(Refusal { code: RefusalCode::Forbidden, .. }))
            && self.lacks_right(spec)
        {
            self.marks.note("job was refused for its folder");
            return self.client_mut(node).script.clear();
        }
        let client = self.nodes[node].client.as_mut().expect("only clients ask");
        let reply = match reply {
            Ok(reply) => reply,
            Err(refusal) if client.gives_up => {
                client.refusal = Some(refusal);
                return client.script.clear();
            }
            Err(Refusal { retry_after: Some(_), .. }) => {
                return self.on(node, ms(1000), move |world| world.disconnect(node));
            }
            Err(_) if client.delivery.gives_up_round(client.script.front()) => {
                client.script.pop_front();
                self.marks.note("a round of writing ahead was refused");
                return self.ask(node);
            }
            Err(refusal) if self.checker.was_removed(client) => {
                self.marks.note("download lost its data set");
                client.refusal = Some(refusal);
                return client.script.clear();
            }
            Err(Refusal { code: RefusalCode::NotFound, .. })
                if !client.attachments.is_empty() && client.status.is_none() =>
            {
                client.attachments.iter().for_each(|put| client.script.push_front(put.clone()));
                return self.ask(node);
            }
            // Her first night with new options must say where it starts.
            Err(refusal)
                if refusal.reason.contains("were for other options")
                    && let Some(Request::Submit(spec)) = client.script.front_mut() =>
            {
                spec.changes = Some(sluice_protocol::Since::Start);
                return self.ask(node);
            }
            Err(refusal) => panic!("a sound request was refused for good: {refusal}"),
        };
        match (client.script.pop_front(), reply) {
            (_, Reply::Job(status)) => {
                let job = status.job;
                if let Some(earlier) = client.status.replace(*status.clone()) {
                    assert_eq!(earlier.job, job, "one token made two jobs");
                    assert!(
                        !earlier.state.is_final() || earlier.state == status.state,
                        "job {job} ended twice"
                    );
                }
                if client.records_delivery && status.state == JobState::Committed {
                    client.script.push_front(Request::Delivered {
                        job,
                        user: status.user.clone(),
                        is_done: true,
                    });
                }
                if let Some(output) = status.output.clone().filter(|_| client.fetches) {
                    client.script.push_front(Request::Dataset(output));
                } else if !status.state.is_final() {
                    if let Some(timeout) = client.cancels_after.take() {
                        client.script.push_front(Request::Cancel(job));
                        client.script.push_front(Request::Status { job, timeout });
                    } else if client.script.front() != Some(&Request::Cancel(job)) {
                        for request in client.delivery.while_running(&status).into_iter().rev() {
                            client.script.push_front(request);
                        }
                    }
                }
            }
            (Some(Request::FinishedParts { .. }), Reply::Dataset(finished, _)) => {
                if let Some(round) = self.write_ahead(node, &finished) {
                    self.client_mut(node).script.push_front(round);
                }
            }
            (_, Reply::Dataset(dataset, Some(program))) if client.delivery.uses_workers => {
                let export = self.begin_export(node, &dataset, &program);
                self.client_mut(node).script.push_front(export);
            }
            (Some(Request::Export(export)), _) => {
                if let Some(next) = self.end_export(node, export) {
                    self.client_mut(node).script.push_front(next);
                }
            }
            (_, Reply::Dataset(dataset, _)) => {
                client.wanted = blobs(&dataset.files).collect();
                client.script.push_front(Request::Fetch(client.wanted.iter().copied().collect()));
            }
            (Some(Request::Unshare(Sharing { resource: Resource::Folder(folder), .. })), _) => {
                self.note_unshared(&folder)
            }
            (_, Reply::Forecast(forecast)) => client.forecast = Some(forecast),
            (_, Reply::Datasets(datasets)) => client.datasets = datasets,
            (_, Reply::Cluster(status)) => client.cluster = Some(status),
            (_, Reply::Jobs(jobs)) => client.jobs = jobs,
            (_, Reply::Trace(_, trace)) => client.trace = trace,
            (Some(Request::Fetch(_)), _) => {
                assert!(client.wanted.is_empty(), "a download was called done and is not")
            }
            _ => {}
        }
        let (now, client) = (self.now, self.client_mut(node));
        if client.is_done()
            && let Some(spec) = client.later_jobs.pop_front()
        {
            (client.status, client.adopts, client.began) = (None, None, now);
            client.script.push_back(Request::Submit(spec));
        }
        self.ask(node);
    }
}
