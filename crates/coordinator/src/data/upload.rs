//! Uploads. A data set is proposed only when all of its blocks have all their copies at once.

use super::operation::{ClientReachability, OperationResult, Success, Target};
use crate::cluster::{Cluster, RequestId};
use crate::meta::{PendingUpload, hash_of};
use crate::tuning::*;
use sluice_protocol::*;
use std::collections::BTreeSet;
use std::time::Duration;

/// The most blocks that all uploads together may have, which bounds the leader's memory.
const MAX_BLOCKS_UNDER_WAY: u64 = 4 * MAX_DATASET_BLOCKS;

/// Each block goes from the client to one worker, and from there to the others.
pub(crate) struct Upload {
    dataset: Target,
    pub pending: PendingUpload,
    /// An earlier session began it, so workers may hold blocks that this one has not sent.
    is_resumed: bool,
    /// When its command took it over from what may have been another. Copies then count only once they
    /// have been read, since they may have been lost before this command began.
    taken_over: Option<Time>,
    files: Vec<UploadFile>,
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
        if total.is_none() || !(1..=MAX_DATASET_BLOCKS).contains(&count) {
            return Err(Refusal::invalid(format!(
                "a data set must have between 1 and {MAX_DATASET_BLOCKS} blocks, and under 2^64 \
                 bytes"
            )));
        }
        if blocks_under_way + count > MAX_BLOCKS_UNDER_WAY {
            let reason = "too many large uploads are under way; wait for one to end";
            return Err(Refusal::overloaded(reason, Duration::from_secs(10)));
        }
        let Target { name, token, copies, edit, .. } = &dataset;
        // An upload may be resumed from another copy of its files.
        let contents = files.iter().map(|it| (&it.name, it.bytes, it.hash, &it.block_hashes));
        let request = hash_of(&(name, token, Vec::from_iter(contents), block_bytes, copies, edit));
        let (pending, is_resumed) = cluster.begin_upload(&dataset.owner, request, count);
        let taken_over = cluster.take_upload(pending.first, request_id, is_resumed);
        let mut blocks = Vec::new();
        for (index, file) in (0..).zip(&files) {
            for (range, &hash) in block_ranges(file.bytes, block_bytes).zip(&file.block_hashes) {
                let blob = BlobId(pending.first.0 + blocks.len() as u64);
                blocks.push((index, Block { blob, hash, range, holders: Vec::new() }));
            }
        }
        Ok(Upload {
            dataset,
            pending,
            is_resumed,
            taken_over,
            files,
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
        if self.is_resumed && !cluster.is_settled() {
            return None;
        }
        let is_safe = |cluster: &Cluster, index: usize| {
            let (blob, copies) = (self.blocks[index].1.blob, self.dataset.copies);
            match self.taken_over {
                Some(since) => cluster.has_proved_copies(blob, copies, since),
                None => cluster.replicas().has_copies(blob, copies, cluster.workers()),
            }
        };
        let window = |blocks: &BTreeSet<usize>| {
            blocks.iter().take(UPLOAD_WINDOW).copied().collect::<Vec<_>>()
        };
        for index in
            window(&self.under_replicated).into_iter().filter(|index| is_safe(cluster, *index))
        {
            self.under_replicated.remove(&index);
        }
        if self.under_replicated.is_empty() {
            // A holder of an early block may have been lost since.
            self.under_replicated
                .extend((0..self.blocks.len()).filter(|index| !is_safe(cluster, *index)));
        }
        if self.under_replicated.is_empty() {
            return Some(Ok(Success::Change(self.dataset.change(self.listing(cluster)))));
        }
        for index in window(&self.under_replicated) {
            if self.push(cluster, request_id, index) {
                self.last_progress = cluster.now();
            }
        }
        if let Some(since) = self.taken_over {
            let blobs = window(&self.under_replicated).into_iter().map(|it| self.blocks[it].1.blob);
            cluster.prove(Some(self.dataset.owner.clone()), blobs.map(|blob| (blob, since)));
        }
        if cluster.now() - self.last_progress <= SPACE_TIMEOUT {
            return None;
        }
        let reason = format!(
            "this upload needs workers with room on {} machines, and those that have room may be \
             avoided because their disks or links have failed; `sluice nodes` shows them",
            self.dataset.copies
        );
        Some(Err(Refusal::unavailable(reason, SPACE_TIMEOUT)))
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
        cluster.keep_blob(block.blob, item.bytes(), block.hash, request_id.flow());
        if self.sending.contains(&block.blob)
            || cluster.replicas().has_copies(block.blob, self.dataset.copies, cluster.workers())
        {
            return true;
        }
        let mut holders = cluster.replicas().holders(block.blob).to_vec();
        holders.retain(|holder| !cluster.workers().is_out_of_reach(cluster.now(), *holder));
        let is_sound = |cluster: &Cluster, worker| {
            !cluster.workers()[worker].sends_slowly() && !cluster.is_stalled(worker)
        };
        // The client sends a block again rather than wait for a bad disk to copy it.
        if holders.iter().any(|holder| is_sound(cluster, *holder))
            || (!holders.is_empty() && cluster.replicas().is_copying(block.blob))
        {
            return cluster.copy(block.blob, request_id.flow(), Purpose::Upload);
        }
        let Some(target) =
            cluster.choose_target(request_id.flow(), Purpose::Upload, item.bytes(), &holders)
        else {
            return false;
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
                ids: file.source.iter().map(id).collect(),
            })
            .collect()
    }
}
