//! Data sets that gain and lose files while jobs read them, and a model of their versions that
//! shares nothing with the leader's.

use crate::check::blobs;
use crate::client::{Client, put};
use crate::world::{Node, OPERATOR, World};
use rand::Rng;
use sluice_coordinator::{Change, DatasetEdit};
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Versions {
    /// The files that each data set has now.
    pub files: BTreeMap<String, Vec<DataFile>>,
    /// The tokens of the edits that were made.
    made: BTreeSet<String>,
}

impl World {
    /// Has an operator edit each data set that a job is to read, a few times.
    pub fn edit_every_dataset(&mut self) {
        self.has_edits = true;
        let scripts = self.nodes.iter().flat_map(|node| &node.client).flat_map(|it| &it.script);
        let name = |request: &Request| match request {
            Request::Submit(spec) if let [Input::Dataset(name)] = &spec.inputs[..] => {
                Some(name.clone())
            }
            _ => None,
        };
        for dataset in Vec::from_iter(scripts.filter_map(name)) {
            let mut names =
                Vec::from_iter((0..self.checker.input.len()).map(|it| format!("f{it}")));
            for number in 0..self.rng.random_range(1..5) {
                let request = self.random_edit(&dataset, format!("{dataset}-{number}"), &mut names);
                let client = Client::new([request]);
                let node = self.add(Node::client(OPERATOR, &format!("editor-{dataset}"), client));
                self.start_editor(node, dataset.clone(), number);
            }
        }
    }

    /// Starts an editor some time after its data set has had so many edits.
    fn start_editor(&mut self, node: usize, dataset: String, edits: usize) {
        let delay = self.between(0, 4000);
        self.after(delay, move |world| {
            let Versions { files, made } = &world.checker.versions;
            let had = made.iter().filter(|token| token.starts_with(&dataset)).count();
            match files.contains_key(&dataset) && had == edits {
                true => world.start(node),
                false => world.start_editor(node, dataset, edits),
            }
        });
    }

    /// An edit of a data set that has files of these `names`, which it brings up to date.
    fn random_edit(&mut self, dataset: &str, token: String, names: &mut Vec<String>) -> Request {
        let rng = &mut self.rng;
        let remove = Vec::from_iter(names.extract_if(1.., |_| rng.random_bool(0.4)));
        if !remove.is_empty() && rng.random_bool(0.3) {
            return Request::RemoveFiles { name: dataset.into(), token, files: remove };
        }
        let mut added = Vec::from_iter(names.iter().filter(|_| rng.random_bool(0.4)).cloned());
        added.push(token.clone());
        names.push(token.clone());
        let files = added.into_iter().map(|name| (name, rng.random_range(0..2_000_000))).collect();
        let mut request = put(dataset, files, 700_000);
        if let Request::Put { token: its_token, edit, .. } = &mut request {
            (*its_token, *edit) = (token, Some(Edit { remove, replace: true }));
        }
        request
    }

    /// Whether a data set has been edited since the request that is now answered made it or read it.
    pub fn was_edited_since(&self, request: &Request, reply: &Result<Reply, Refusal>) -> bool {
        let Versions { files, made } = &self.checker.versions;
        match (request, reply) {
            (Request::Put { name, edit: None, .. }, Ok(_)) => {
                made.iter().any(|token| token.starts_with(name))
            }
            (Request::Submit(spec), Ok(Reply::Job(status)))
                if self.has_edits
                    && let [Input::Dataset(name)] = &spec.inputs[..] =>
            {
                let now = Vec::from_iter(files[name].iter().map(|file| file.bytes));
                self.checker.other_inputs.get(&status.job).is_some_and(|then| *then != now)
            }
            _ => false,
        }
    }

    /// Notes what each job has to read, and promises it those blobs until it has ended.
    pub fn follow_versions(&mut self, change: &Change) {
        let checker = &mut self.checker;
        let Versions { files, made } = &mut checker.versions;
        match change {
            Change::Add { dataset, .. } => {
                files.entry(dataset.name.clone()).or_insert_with(|| dataset.files.clone());
            }
            Change::Edit(edit) if made.insert(edit.token.clone()) => {
                let DatasetEdit { added, edit: Edit { remove, .. }, .. } = &**edit;
                let files = files.get_mut(&added.name).expect("only a data set can be edited");
                files.retain(|file| {
                    !remove.contains(&file.name)
                        && added.files.iter().all(|it| it.name != file.name)
                });
                files.extend(added.files.iter().cloned());
                let is_copied = |blob| checker.synced[&blob].len() >= 2;
                assert!(blobs(&added.files).all(is_copied), "P3: a file was added with one copy");
                checker.confirmed.extend(blobs(files));
                checker.promised.insert(added.name.clone(), blobs(files).collect());
                let is_read = checker.promised.keys().any(|it| it.starts_with("input of"));
                self.marks.note(if is_read {
                    "data set edited beside a job"
                } else {
                    "data set edited"
                });
            }
            Change::Edit(_) => self.marks.note("edit was committed twice"),
            Change::Submit { spec, .. }
                if self.has_edits
                    && let [Input::Dataset(name)] = &spec.inputs[..]
                    && let Some(job) = self.quorum.meta.job_of(spec)
                    && !checker.other_inputs.contains_key(&job) =>
            {
                checker.other_inputs.insert(job, files[name].iter().map(|it| it.bytes).collect());
                checker.promised.insert(format!("input of {job}"), blobs(&files[name]).collect());
            }
            Change::End { job, .. } => _ = checker.promised.remove(&format!("input of {job}")),
            _ => {}
        }
    }
}
