//! Copies that fail and recover, and outputs that expire: what is done to them, and what is checked.

use crate::client::Client;
use crate::restore::FIRST_NEW_ID;
use crate::world::{Node, OPERATOR, World, ms};
use rand::Rng;
use rand::seq::IteratorRandom;
use sluice_coordinator::{Change, Command, Ending, StandIn};
use sluice_protocol::*;
use std::collections::BTreeSet;

/// A file of this data set, adopted with `--copies 1` so that no stand-in eases what a scenario is about.
pub(crate) fn adopted_without_stand_in(
    dataset: &str,
    name: String,
    bytes: u64,
    location: Location,
) -> DataFile {
    let hash = ContentHash::of(format!("{dataset} {name}").as_bytes());
    DataFile {
        declared_copies: DeclaredCopies::One,
        ..DataFile::new(name, bytes, Some(hash), location)
    }
}

impl World {
    /// Makes some copies unreadable for a while, even the last of their blobs.
    pub fn fail_some_reads(&mut self, workers: usize) {
        self.checker.has_failing_reads = true;
        for _ in 0..self.rng.random_range(1..30) {
            let (node, delay) = (self.rng.random_range(0..workers), self.between(0, 40_000));
            self.after(delay, move |world| world.fail_read(node));
        }
    }

    fn fail_read(&mut self, node: usize) {
        let held = &self.nodes[node].worker.as_ref().expect("it is a worker").disk.blobs;
        let promised = self.checker.promised.values().flatten().filter(|it| held.contains(it));
        let Some(&blob) = promised.choose(&mut self.rng) else { return };
        let disk = &mut self.worker(node).disk;
        disk.blobs.remove(&blob);
        disk.unreadable.insert(blob);
        self.checker.lost_at.insert(blob, self.now);
        self.report(node, ToLeader::LostBlob(blob));
        let span = self.between(0, 15_000);
        self.after(span, move |world| {
            if world.worker(node).disk.unreadable.remove(&blob) {
                if world.machines_with(blob).is_empty() {
                    world.marks.note("a last copy could be read again");
                }
                world.store(node, blob);
                world.report(node, ToLeader::FoundBlob(blob));
            }
        });
    }

    /// Whether any worker has a blob's bytes, even if it cannot read them now.
    pub fn has_bytes_of(&self, blob: BlobId) -> bool {
        let mut disks = self.nodes.iter().flat_map(|node| &node.worker).map(|it| &it.disk);
        disks.any(|disk| disk.blobs.contains(&blob) || disk.unreadable.contains(&blob))
    }

    /// P3: a copy that has failed a read goes only if the blob has another.
    pub fn drop_damaged(&mut self, node: usize, blob: BlobId) {
        let disk = &mut self.worker(node).disk;
        if disk.damaged.remove(&blob) | disk.unreadable.remove(&blob) {
            self.marks.note("a damaged copy was dropped");
            self.check_survives(blob);
        }
    }

    /// An output has left the catalog by no user's wish, or an attachment has. It must be old enough,
    /// and its blobs may only go to the trash, since a history that was lost may want them.
    pub fn check_expiry(&mut self, name: &str, blobs: Vec<BlobId>) {
        if let Some(keep) = self.settings.keep_outputs.filter(|_| !Attachment::is_dataset(name)) {
            let age = self.now - self.checker.promised_at[name];
            assert!(age >= keep, "{name} expired after {age:?} of {keep:?}");
        }
        if self.checker.forgotten.is_some() && blobs.iter().any(|blob| blob.0 < FIRST_NEW_ID) {
            self.marks.note("an older blob expired");
        }
        // A user who removes an output removes its attachments too.
        let is_removed =
            |blob: &BlobId| Attachment::is_dataset(name) && self.quorum.meta.was_removed(*blob);
        self.checker.expired.extend(blobs.into_iter().filter(|blob| !is_removed(blob)));
    }

    /// Only a job's scratch and what a user has removed is deleted for good.
    pub fn delete(&mut self, node: usize, blob: BlobId) {
        assert!(
            !self.checker.expired.contains(&blob),
            "blob {blob} expired, and was deleted for good"
        );
        let is_promised = self.checker.promised.values().any(|blobs| blobs.contains(&blob));
        assert!(
            !is_promised || self.checker.forgotten.is_some(),
            "a copy of blob {blob} was deleted for good"
        );
        assert!(
            self.files_of_stand_in(blob).next().is_none() || self.checker.forgotten.is_some(),
            "the stand-in {blob} was deleted for good, and no user has removed its file"
        );
        self.check_unlinking_from_store(blob);
        self.worker(node).disk.trash.remove(&blob);
        self.take_off_disk(node, blob);
    }

    fn files_of_stand_in(&self, blob: BlobId) -> impl Iterator<Item = &DataFile> {
        let entries =
            self.quorum.meta.datasets.values().filter(move |_| StandIn::IDS.contains(&blob));
        let files = entries.flat_map(|entry| &entry.dataset.files);
        files.filter(move |file| {
            file.hash.map(StandIn::id_of) == Some(blob) && !file.proved_copies().is_empty()
        })
    }

    /// Whether a cluster at rest may have this stand-in: for a drained worker's copy, for a declared copy that
    /// never was in another failure domain, or of a forgotten file.
    pub fn may_stand_in(&self, blob: BlobId) -> bool {
        let mut copies = self.files_of_stand_in(blob).flat_map(DataFile::adopted_copies).peekable();
        match copies.peek() {
            Some(_) => {
                let lacks_one = |file: &DataFile| {
                    let holders = file.adopted_copies().map(|(worker, _)| worker);
                    file.declared_copies == DeclaredCopies::Two
                        && self.can_be_lost_together(holders)
                };
                copies.any(|(worker, _)| self.quorum.meta.draining.contains(worker))
                    || self.files_of_stand_in(blob).any(lacks_one)
            }
            None => StandIn::IDS.contains(&blob) && self.checker.forgotten.is_some(),
        }
    }

    /// Describes a blob that a user has removed, and that a cluster at rest still has in a trash.
    pub fn removed_blob_in_trash(&self, promised: &BTreeSet<BlobId>) -> Option<String> {
        let is_removed = |blob: &&BlobId| {
            self.checker.confirmed.contains(blob)
                && !promised.contains(blob)
                && !self.checker.expired.contains(blob)
                && !self.may_be_set_aside(**blob)
        };
        self.nodes.iter().find_map(|node| {
            let blob = node.worker.as_ref()?.disk.trash.iter().find(is_removed)?;
            Some(format!("blob {blob} was removed, and is in the trash of {}", node.name))
        })
    }

    /// A leader deletes the parts that it has ordered in vain. In a trash, no withdrawal would find them.
    pub fn check_scratch(&mut self, term: Term, command: &Command) {
        let scratch = &mut self.checker.scratch;
        match command {
            Command::Send(_, FromLeader::Reduce(_, task)) => {
                scratch.entry(task.blob).or_insert(term);
            }
            Command::Send(_, FromLeader::Trash(blobs)) => {
                let own = blobs.iter().find(|blob| scratch.get(blob) == Some(&term));
                assert_eq!(own, None, "a leader has moved its own job's scratch to the trash");
            }
            Command::Propose(Change::End { ending: Ending::Committed(parts), .. }) => {
                crate::check::blobs(parts).for_each(|blob| _ = scratch.remove(&blob));
            }
            Command::Propose(change) => {
                change.store_blobs().iter().for_each(|it| _ = scratch.remove(&it.blob));
            }
            _ => {}
        }
    }

    pub fn trash(&mut self, node: usize, blob: BlobId) {
        let disk = &mut self.worker(node).disk;
        if disk.blobs.contains(&blob) || disk.unreadable.contains(&blob) {
            disk.trash.insert(blob);
        }
        self.take_off_disk(node, blob);
    }

    pub fn recover(&mut self, node: usize, blob: BlobId) {
        let disk = &mut self.worker(node).disk;
        if !disk.blobs.contains(&blob) && disk.trash.remove(&blob) {
            self.marks.note("a blob came back from the trash");
            self.store(node, blob);
            self.report(node, ToLeader::FoundBlob(blob));
        }
    }

    /// In a cluster at rest, takes one worker's adopted files away and drains another. The counts of
    /// copies must then be true, and so must the claim that it is drained.
    pub fn check_counts(&mut self, workers: usize) {
        let [emptied, drained] = [(); 2].map(|()| self.rng.random_range(0..workers));
        self.worker(emptied).has_lost_adopted_files = true;
        self.worker(emptied).has_archived = emptied < drained;
        if self.rng.random() {
            self.restart(emptied, ms(100));
        }
        let drain = Request::Configure(Setting::Drain(self.nodes[drained].name.clone(), true));
        let status = self.ask_as_operator([drain, Request::Cluster]).cluster;
        self.check_drained(drained, status);
        self.run(ms(60_000), |_| false);
        let Client { datasets, cluster, .. } =
            self.ask_as_operator([Request::Datasets, Request::Cluster]);
        self.check_drained(drained, cluster);
        for DatasetSummary { name, copies, .. } in datasets {
            let machines = |holders: &Vec<String>| {
                BTreeSet::from_iter(self.with_adopted_files(holders).map(|it| &it.machine)).len()
            };
            let of_blobs =
                self.checker.promised[&name].iter().map(|it| self.machines_with(*it).len());
            let adopted = self.checker.adopted.get(&name).into_iter().flatten().map(machines);
            let fewest = of_blobs.chain(adopted).min().unwrap_or(0);
            assert_eq!(copies as usize, fewest, "the count of copies of {name} is false");
        }
    }

    fn check_drained(&mut self, node: usize, status: Option<ClusterStatus>) {
        let (name, workers) = (&self.nodes[node].name, status.expect("it was asked for").workers);
        if !workers.iter().any(|it| it.name == *name && it.drained) {
            return self.marks.note("a worker was not drained");
        }
        for holders in self.checker.adopted.values().flatten().filter(|it| it.contains(name)) {
            let stays = self.with_adopted_files(holders).any(|it| it.name != *name);
            assert!(stays, "{name} is called drained, and no other has one of its files");
        }
        self.marks.note("a worker was drained");
    }

    fn with_adopted_files(&self, names: &[String]) -> impl Iterator<Item = &Node> {
        let has_them = |it: &&Node| it.worker.as_ref().is_some_and(|it| !it.has_lost_adopted_files);
        self.nodes.iter().filter(has_them).filter(move |it| names.contains(&it.name))
    }

    fn ask_as_operator(&mut self, requests: [Request; 2]) -> Client {
        let node = self.add(Node::client(OPERATOR, "console", Client::new(requests)));
        self.start(node);
        assert!(self.run(ms(60_000), |world| world.client(node).is_done()));
        std::mem::take(self.client_mut(node))
    }
}
