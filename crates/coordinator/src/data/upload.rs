//! Uploads. A data set is proposed only when all of its blocks have the copies that they need, at once.
//!
//! A file that its data set has stored already keeps those blocks, since backups know it by their blobs.
//! Their copies are [proved](Cluster::prove), and the client sends only those that are lacking.
//! Only a file that [a lost history may have removed](Cluster::may_have_been_removed) gets new ones.

use super::operation::{ClientReachability, OperationResult, Success, Target};
use crate::cluster::{Cluster, RequestId};
use crate::tuning::*;
use sluice_catalog::{Change, PendingUpload, hash_of};
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The most blocks that all uploads together may have, which bounds the leader's memory.
const MAX_BLOCKS_UNDER_WAY: u64 = 4 * MAX_UPLOAD_BLOCKS;

/// Each block goes from the client to one worker, and from there to the others.
pub(crate) struct Upload {
    dataset: Target,
    pub pending: PendingUpload,
    /// An earlier session began it, so workers may hold blocks that this one has not sent.
    is_resumed: bool,
    /// When its command came to it. Copies that may be older count only once they have been read, since
    /// they may have been lost before then.
    since: Time,
    /// Whether another command may have begun it.
    is_taken_over: bool,
    files: Vec<UploadFile>,
    /// The indexes of the files that keep the blocks which the data set has, each with its first blob.
    stored: BTreeMap<u32, BlobId>,
    blocks: Vec<(u32, Block)>,
    /// The indexes of the blocks that are not yet known to have all their copies.
    under_replicated: BTreeSet<usize>,
    sending: BTreeSet<BlobId>,
    pub(super) reachability: ClientReachability,
    last_progress: Time,
}

impl Upload {
    pub fn new(
        cluster: &mut Cluster,
        request_id: RequestId,
        dataset: Target,
        files: Vec<UploadFile>,
        block_bytes: u64,
        blocks_under_way: u64,
    ) -> Result<Upload, Refusal> {
        let mut names = BTreeSet::new();
        if let Some(name) = files.iter().map(|file| &file.name).find(|name| !names.insert(*name)) {
            return Err(Refusal::invalid(format!(
                "two files are called {name}; give each once, or rename one"
            )));
        }
        let hashes = |file: &UploadFile| file.block_hashes.len() as u64;
        if files.iter().any(|file| hashes(file) != block_count(file.bytes, block_bytes)) {
            return Err(Refusal::invalid("an upload needs one hash for each of its blocks"));
        }
        let count = files.iter().map(hashes).sum();
        let total = files.iter().try_fold(0u64, |total, file| total.checked_add(file.bytes));
        if total.is_none() || !(1..=MAX_UPLOAD_BLOCKS).contains(&count) {
            return Err(Refusal::invalid(format!(
                "an upload must have between 1 and {MAX_UPLOAD_BLOCKS} blocks, and under 2^64 \
                 bytes"
            )));
        }
        let stored = stored_blocks(cluster, &dataset, &files);
        let tracked = |(index, file)| stored.get(&index).map_or(hashes(file), |it| it.len() as u64);
        if blocks_under_way + (0..).zip(&files).map(tracked).sum::<u64>() > MAX_BLOCKS_UNDER_WAY {
            let reason = "too many large uploads are under way; wait for one to end";
            return Err(Refusal::overloaded(reason, Duration::from_secs(10)));
        }
        let mut blocks = Vec::new();
        for (index, all) in &stored {
            blocks.extend(all.iter().map(|block| (*index, block.clone())));
        }
        let stored = first_blobs(stored);
        let Target { name, token, copies, edit, .. } = &dataset;
        let copies = copies.confirmed_at();
        // An upload may be resumed from another copy of its files.
        let contents = files.iter().map(|it| (&it.name, it.bytes, it.hash, &it.block_hashes));
        let request = hash_of(&(name, token, Vec::from_iter(contents), block_bytes, copies, edit));
        cluster.meta().check_room_for_blobs()?;
        // What is attached to a job has no reads.
        let lanes = sluice_protocol::Attachment::is_dataset(name).then(Default::default);
        let (pending, is_resumed) = cluster.begin_upload(&dataset.owner, request, count, lanes);
        let (since, is_taken_over) = cluster.take_upload(pending.first, request_id, is_resumed);
        // Every block has its id, needed or not, since another try may find other files stored.
        let mut blobs = pending.blobs();
        for (index, file) in (0..).zip(&files) {
            let cut = block_ranges(file.bytes, block_bytes).zip(&file.block_hashes);
            for ((range, &hash), blob) in cut.zip(&mut blobs) {
                if !stored.contains_key(&index) {
                    blocks.push((index, Block { blob, hash, range, holders: Vec::new() }));
                }
            }
        }
        Ok(Upload {
            dataset,
            pending,
            is_resumed,
            since,
            is_taken_over,
            files,
            stored,
            blocks,
            under_replicated: BTreeSet::new(),
            sending: BTreeSet::new(),
            reachability: ClientReachability::default(),
            last_progress: cluster.now(),
        })
    }

    pub(super) fn blocks(&self) -> u64 {
        self.blocks.len() as u64
    }

    /// Whether the block with this index is one that the data set has already.
    fn is_stored(&self, index: usize) -> bool {
        self.stored.contains_key(&self.blocks[index].0)
    }

    fn needs_proof(&self, index: usize) -> bool {
        self.is_taken_over || self.is_stored(index)
    }

    fn is_safe(&self, cluster: &Cluster, index: usize) -> bool {
        let (blob, copies) = (self.blocks[index].1.blob, self.dataset.copies.confirmed_at());
        match self.needs_proof(index) {
            true => cluster.has_proved_copies(blob, copies, self.since),
            false => cluster.has_copies(blob, copies),
        }
    }

    /// The blocks that are being worked on.
    fn window(&self) -> Vec<usize> {
        self.under_replicated.iter().take(UPLOAD_WINDOW).copied().collect()
    }

    /// A block's transfer from the client has succeeded or failed.
    pub(super) fn moved(&mut self, blob: BlobId) {
        self.sending.remove(&blob);
    }

    pub(super) fn advance(
        &mut self,
        cluster: &mut Cluster,
        request_id: RequestId,
    ) -> Option<OperationResult> {
        // Otherwise the data set is proposed before the upload's end, and takes its blobs over.
        if !cluster.continue_upload(self.pending.first) {
            let reason = "the upload had been given up, and has to start again";
            return Some(Err(Refusal::unavailable(reason, Duration::from_millis(100))));
        }
        if (self.is_resumed || !self.stored.is_empty()) && !cluster.is_settled() {
            return None;
        }
        for index in self.window() {
            if self.is_safe(cluster, index) {
                self.under_replicated.remove(&index);
            }
        }
        if self.under_replicated.is_empty() {
            // A holder of an early block may have been lost since.
            self.under_replicated =
                (0..self.blocks.len()).filter(|index| !self.is_safe(cluster, *index)).collect();
        }
        if self.under_replicated.is_empty() {
            return self.finish(cluster);
        }
        for index in self.window() {
            let blob = self.blocks[index].1.blob;
            let is_gone = cluster.replicas().catalog_item(blob).is_none();
            if self.is_stored(index) && (is_gone || cluster.may_have_been_removed(blob)) {
                return Some(Err(self.overtaken()));
            }
            if self.push(cluster, request_id, index) {
                self.last_progress = cluster.now();
            }
        }
        let unproved = self.window().into_iter().filter(|index| self.needs_proof(*index));
        let blobs = unproved.map(|index| (self.blocks[index].1.blob, self.since));
        cluster.prove(Some(self.dataset.owner.clone()), blobs);
        if cluster.now() - self.last_progress <= SPACE_TIMEOUT {
            return None;
        }
        let racks = match cluster.topology().has_several_racks() {
            true => " in two racks (drain the workers of a rack that is gone for good)",
            false => "",
        };
        let reason = format!(
            "this upload needs workers with room on {} machines{racks}, and those that have room may \
             be avoided because their disks or links have failed; `sluice nodes` shows them",
            self.dataset.copies.confirmed_at()
        );
        Some(Err(Refusal::unavailable(reason, SPACE_TIMEOUT)))
    }

    /// The change to propose, now that all blocks are safe. An edit waits for the changes to its data
    /// set that come before it in the log, since those may store an equal file or let one go.
    fn finish(&self, cluster: &mut Cluster) -> Option<OperationResult> {
        let is_in_the_way = |change: &Change| match change {
            Change::Edit(edit) => edit.added.name == self.dataset.name,
            Change::Remove(name) | Change::Expire(name) => *name == self.dataset.name,
            _ => false,
        };
        if self.dataset.edit.is_some() && cluster.proposed().any(is_in_the_way) {
            return None;
        }
        if first_blobs(stored_blocks(cluster, &self.dataset, &self.files)) != self.stored {
            return Some(Err(self.overtaken()));
        }
        if self.stored.len() == self.files.len() {
            // The edit names none of the upload's own blobs, and so would not end it.
            cluster.end_upload(self.pending.first);
        }
        Some(Ok(Success::Change(self.dataset.change(self.listing(cluster)))))
    }

    /// The next try finds out anew which files are stored, and keeps what has been sent.
    fn overtaken(&self) -> Refusal {
        let reason = format!("{} has changed during the upload", self.dataset.name);
        Refusal::unavailable(reason, Duration::from_millis(100))
    }

    /// Starts a block's next transfer if need be. Returns false if no worker can take it.
    fn push(&mut self, cluster: &mut Cluster, request_id: RequestId, index: usize) -> bool {
        let (file, block) = &self.blocks[index];
        let item = Item::Upload {
            file: *file,
            extents: block.extents(self.files[*file as usize].bytes),
            blob: block.blob,
            hash: block.hash,
        };
        cluster.set_copies(request_id.flow(), self.dataset.copies);
        cluster.keep_blob(block.blob, item.bytes(), block.hash, request_id.flow());
        let copies = self.dataset.copies.confirmed_at();
        let has_copies = cluster.has_copies(block.blob, copies);
        let needs_spare =
            || self.needs_proof(index) && cluster.needs_spare(block.blob, copies, self.since);
        if self.sending.contains(&block.blob) || (has_copies && !needs_spare()) {
            return true;
        }
        let (holders, can_copy) = holders_to_copy_from(cluster, block.blob, item.bytes());
        // Repair would leave a data set's blob to this copy, which ends if the client leaves.
        if can_copy && !has_copies && !self.is_stored(index) {
            return cluster.copy(block.blob, request_id.flow(), Purpose::Upload);
        }
        let Some(target) =
            cluster.choose_target_for_client(request_id, (block.blob, item.bytes()), &holders)
        else {
            return has_copies;
        };
        cluster.want(request_id.flow(), Purpose::Upload, request_id.0, target, item);
        self.sending.insert(block.blob)
    }

    fn listing(&self, cluster: &Cluster) -> Vec<DataFile> {
        let mut blocks_by_file = vec![Vec::new(); self.files.len()];
        for (file, block) in &self.blocks {
            let holders = cluster.replicas().holder_names(block.blob, cluster.workers());
            blocks_by_file[*file as usize].push(Block { holders, ..block.clone() });
        }
        let files = self.files.iter().zip(blocks_by_file);
        let id = |id: &FileId| (FileId::CLIENT.into(), FileId { real_path: None, ..id.clone() });
        files
            .map(|(file, blocks)| DataFile {
                name: file.name.clone(),
                bytes: file.bytes,
                hash: Some(file.hash),
                location: Location::Blocks(blocks),
                unproved: Default::default(),
                declared_copies: Default::default(),
                trusts_copies: false,
                on_shared_storage: false,
                next_readers: Vec::new(),
                served_by: None,
                ids: file.source.iter().map(id).collect(),
                by_operator: false,
                labels: (&file.inspection).into(),
            })
            .collect()
    }
}

/// The holders within reach of a blob that a client has sent, and whether its next copy should come from them.
pub(super) fn holders_to_copy_from(
    cluster: &Cluster,
    blob: BlobId,
    bytes: u64,
) -> (Vec<sluice_slots::NodeId>, bool) {
    let mut holders = cluster.replicas().holders(blob).to_vec();
    holders.retain(|holder| !cluster.workers().is_out_of_reach(cluster.now(), *holder));
    let is_sound = |cluster: &Cluster, worker| {
        !cluster.workers()[worker].sends_slowly()
            && !cluster.is_stalled(worker)
            && !cluster.is_cut_off_from_targets(worker, &holders, bytes)
    };
    // The client sends a block again rather than wait for a bad disk to copy it, or for a cut to heal.
    let can_copy = holders.iter().any(|holder| is_sound(cluster, *holder))
        || (!holders.is_empty() && cluster.replicas().is_copying(blob));
    (holders, can_copy)
}

/// The blocks in which the data set of an edit has some of these files, by the files' indexes.
fn stored_blocks<'a>(
    cluster: &'a Cluster,
    dataset: &Target,
    files: &[UploadFile],
) -> BTreeMap<u32, &'a [Block]> {
    // An on-demand file is uploaded again only to replace its blocks.
    let is_edited = dataset.edit.is_some() && !Attachment::is_dataset(&dataset.name);
    let entry = cluster.meta().datasets.get(&dataset.name).filter(|_| is_edited);
    let names = files.iter().map(|file| &file.name);
    let present = entry.map(|entry| entry.files_named(names)).unwrap_or_default();
    let stored = |(index, file): (u32, &UploadFile)| match present.get(&file.name)? {
        DataFile { bytes, hash, location: Location::Blocks(blocks), .. }
            if (*bytes, *hash) == (file.bytes, Some(file.hash))
                && !blocks.iter().any(|it| cluster.may_have_been_removed(it.blob)) =>
        {
            Some((index, &blocks[..]))
        }
        _ => None,
    };
    (0..).zip(files).filter_map(stored).collect()
}

fn first_blobs(stored: BTreeMap<u32, &[Block]>) -> BTreeMap<u32, BlobId> {
    stored.into_iter().filter_map(|(index, all)| Some((index, all.first()?.blob))).collect()
}
