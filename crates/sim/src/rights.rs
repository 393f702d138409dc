//! Adopted files whose owner lacks the right to their folder, or loses it among the faults.

use crate::check::blobs;
use crate::client::Client;
use crate::consensus::LeaderFault;
use crate::world::{Node, OPERATOR, World, ms};
use rand::Rng;
use rand::seq::IteratorRandom;
use sluice_coordinator::{Change, Ending};
use sluice_protocol::*;
use std::sync::Arc;

fn sharing(folder: &str, with: Principal) -> Sharing {
    Sharing { resource: Resource::Folder(folder.into()), with: vec![with] }
}

/// An ended job's record has no inputs, but its token still names its client.
fn dataset_of(spec: &JobSpec) -> String {
    format!("private-{}", spec.token.rsplit(':').next().unwrap_or_default())
}

impl World {
    /// Has each client count a data set that lies in a folder of its name. Nobody else may read that folder.
    pub fn share_folders_by_user(&mut self, workers: usize) {
        let everyone = Principal::Group(Principal::EVERYONE.into());
        self.quorum.meta.access.unshare(&sharing("/", everyone));
        for node in workers..self.nodes.len() {
            let name = format!("private-{}", self.nodes[node].machine);
            let owner =
                if self.rng.random() { &self.nodes[node].name } else { "keeper" }.to_owned();
            let right = sharing(&format!("/{name}"), Principal::User(owner.clone()));
            let dataset = self.adopted_twice(&name, workers);
            self.add_public_of(owner, dataset);
            let script = &mut self.client_mut(node).script;
            script.retain(|request| matches!(request, Request::Submit(_)));
            if let Some(Request::Submit(spec)) = script.back_mut() {
                spec.inputs = vec![Input::Dataset(name.clone())];
            }
            if self.rng.random_bool(0.15) {
                self.checker.closed.insert(name, Some([].into()));
                continue;
            }
            self.commit(&Change::Share(right.clone()));
            if self.rng.random_bool(0.7) {
                let client = Client::new([Request::Unshare(right)]);
                let operator = self.add(Node::client(OPERATOR, "console", client));
                let delay = self.between(0, 30_000);
                self.after(delay, move |world| world.start(operator));
            }
        }
        // Only the next leader knows of them.
        self.depose(LeaderFault::Killed, ms(0));
    }

    fn adopted_twice(&mut self, name: &str, workers: usize) -> Arc<Dataset> {
        let files = self.checker.input.iter().enumerate().map(|(index, bytes)| {
            let plain = PlainFile { path: format!("/{name}/f{index}"), ..PlainFile::default() };
            let holders = (0..workers).choose_multiple(&mut self.rng, 2).into_iter();
            let copies = holders.map(|holder| (format!("w{holder}"), plain.clone()));
            crate::copies::adopted_without_stand_in(
                name,
                format!("f{index}"),
                *bytes,
                Location::Adopted(copies.collect()),
            )
        });
        Arc::new(Dataset { name: name.into(), files: files.collect(), copies: Copies::Default })
    }

    /// Whether a job reads a data set whose owner may not read its folder now.
    pub fn lacks_right(&self, spec: &JobSpec) -> bool {
        self.checker.closed.contains_key(&dataset_of(spec))
    }

    /// The operator has been told that a folder is no longer shared.
    pub fn note_unshared(&mut self, folder: &str) {
        let made = self.checker.synced.keys().copied().collect();
        self.checker.closed.insert(folder.trim_start_matches('/').into(), Some(made));
    }

    /// Once the right to its input is known to be withdrawn, a job commits only if it had made all of its parts.
    pub fn check_rights(&mut self, change: &Change) {
        match change {
            Change::Unshare(Sharing { resource: Resource::Folder(folder), .. }) => {
                self.checker.closed.entry(folder.trim_start_matches('/').into()).or_default();
            }
            Change::End { job, ending: Ending::Committed(parts), .. }
                if !self.checker.ended.contains(job)
                    && let Some(record) = self.quorum.meta.jobs.get(job)
                    && let Some(Some(made)) =
                        self.checker.closed.get(&dataset_of(&record.spec)) =>
            {
                let was_done = blobs(parts).all(|blob| made.contains(&blob));
                assert!(was_done, "X16: job {job} has counted a folder that is not shared");
            }
            _ => {}
        }
    }
}
