//! Requests that take a while: uploads, downloads, adoptions and probes. Each ends with its client's session.

use crate::Change;
use crate::cluster::{Asker, Cluster};
use crate::probe::Probe;
use crate::slots::{NodeId, Outcome, Route};
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// Blocks of one upload that are on their way at once.
const WINDOW: usize = 16;
/// How long an upload waits for two machines with room.
const ROOM_PATIENCE: Duration = Duration::from_secs(30);

/// The listing of a data set has to fit in one message.
const MOST_BLOCKS: u64 = 1_000_000;
/// Of all uploads together. A request of a few bytes can ask for a million.
const MOST_BLOCKS_UNDER_WAY: u64 = 4 * MOST_BLOCKS;
/// How long a client's transfers may do nothing but break. This outlasts a restart of a switch or a firewall.
const REACH_PATIENCE: Duration = Duration::from_secs(120);

pub(crate) enum Errand {
    Upload(Upload),
    Download(Download),
    Adoption(Adoption),
    Probe(Probe),
}

/// How an errand ends, unless it is refused.
pub(crate) enum Success {
    Change(Change),
    Reply(Reply),
}

pub(crate) type Finish = Result<Success, Refusal>;

impl Errand {
    pub fn advance(&mut self, cluster: &mut Cluster, asker: Asker) -> Option<Finish> {
        match self {
            Errand::Upload(upload) => upload.advance(cluster, asker),
            Errand::Download(download) => download.advance(cluster, asker),
            Errand::Adoption(adoption) => adoption.advance(cluster),
            Errand::Probe(probe) => {
                Some(probe.advance(cluster, asker).transpose()?.map(Reply::Probe).map(Success::Reply))
            }
        }
    }

    /// The blocks that it keeps track of.
    pub fn blocks(&self) -> u64 {
        if let Errand::Upload(upload) = self { upload.blocks.len() as u64 } else { 0 }
    }

    /// Takes in what became of a transfer. Only a probe, a failure of the client's disk, or a client that
    /// stays out of the workers' reach gives up.
    pub fn moved(
        &mut self,
        cluster: &Cluster,
        asker: Asker,
        route: Route,
        items: &[Item],
        outcome: &Outcome,
    ) -> Result<(), Refusal> {
        if let Errand::Upload(Upload { reach, .. }) | Errand::Download(Download { reach, .. }) = self
            && route.touches(asker.0)
        {
            reach.note(cluster, route, outcome)?;
        }
        if let Outcome::Failed(node, failure) = outcome
            && *node == asker.0
        {
            return Err(Refusal::new(failure.to_string()));
        }
        for item in items {
            match (&mut *self, item) {
                (Errand::Upload(upload), Item::Upload { blob, .. }) => _ = upload.sending.remove(blob),
                (Errand::Download(download), Item::Blob { blob, .. }) => {
                    download.under_way -= 1;
                    download.wanted.extend((*outcome != Outcome::Stored).then_some(*blob));
                }
                (Errand::Probe(probe), Item::Filler { .. }) => probe.moved(outcome)?,
                _ => {}
            }
        }
        Ok(())
    }
}

/// Since when every transfer between a client and the workers has broken.
#[derive(Default)]
struct Reach(Option<Time>);

impl Reach {
    fn note(&mut self, cluster: &Cluster, route: Route, outcome: &Outcome) -> Result<(), Refusal> {
        match outcome {
            Outcome::Stored => self.0 = None,
            Outcome::Severed if cluster.now - *self.0.get_or_insert(cluster.now) > REACH_PATIENCE => {
                let end = if cluster.roster.is_worker(route.to.node) { route.to } else { route.from };
                let worker = &cluster.roster[end.node];
                let reason = format!(
                    "this client cannot reach the workers, such as {} at {}; check firewalls and --advertise",
                    worker.name, worker.address
                );
                return Err(Refusal { reason, retry_after: Some(REACH_PATIENCE) });
            }
            _ => {}
        }
        Ok(())
    }
}

/// The name that a new data set will get, and the request that asks for it.
pub(crate) struct Title {
    pub name: String,
    pub owner: String,
    pub token: String,
}

impl Title {
    fn add(&self, files: Vec<DataFile>) -> Finish {
        let dataset = Arc::new(Dataset { name: self.name.clone(), files });
        Ok(Success::Change(Change::Add { dataset, owner: self.owner.clone(), token: self.token.clone() }))
    }
}

/// Each block goes from the client to one worker, and from there to a second.
pub(crate) struct Upload {
    title: Title,
    files: Vec<(String, u64)>,
    blocks: Vec<(u32, Block)>,
    /// Blocks, by index, that are not known to be on two machines.
    unsafe_blocks: BTreeSet<usize>,
    sending: BTreeSet<BlobId>,
    reach: Reach,
    progressed: Time,
}

impl Upload {
    pub fn new(
        cluster: &mut Cluster,
        title: Title,
        files: Vec<(String, u64)>,
        block_bytes: Option<u64>,
        blocks_under_way: u64,
    ) -> Result<Upload, Refusal> {
        let mut names = BTreeSet::new();
        if let Some((name, _)) = files.iter().find(|(name, _)| !names.insert(name)) {
            return Err(Refusal::new(format!("two files are called {name}; give each once, or rename one")));
        }
        let total = files.iter().fold(0u64, |total, (_, bytes)| total.saturating_add(*bytes));
        // Enough blocks for shares to follow speeds, and few enough for margins to cost little.
        let per_worker = total / (16 * cluster.roster.len().max(1) as u64);
        let block_bytes = block_bytes.unwrap_or(per_worker.clamp(2 << 20, 256 << 20)).max(1);
        let count =
            files.iter().map(|(_, bytes)| bytes.div_ceil(block_bytes).max(1)).fold(0, u64::saturating_add);
        if !(1..=MOST_BLOCKS).contains(&count) {
            return Err(Refusal::new(format!("a data set must have between 1 and {MOST_BLOCKS} blocks")));
        }
        if blocks_under_way + count > MOST_BLOCKS_UNDER_WAY {
            let reason = "too many large uploads are under way; wait for one to end".into();
            return Err(Refusal { reason, retry_after: Some(Duration::from_secs(10)) });
        }
        let mut blocks = Vec::new();
        for (file, &(_, bytes)) in (0..).zip(&files) {
            for index in 0..bytes.div_ceil(block_bytes).max(1) {
                let range = index * block_bytes..(index + 1).saturating_mul(block_bytes).min(bytes);
                blocks.push((file, Block { blob: BlobId(cluster.fresh_id()), range, holders: Vec::new() }));
            }
        }
        let unsafe_blocks = (0..blocks.len()).collect();
        Ok(Upload {
            title,
            files,
            blocks,
            unsafe_blocks,
            sending: BTreeSet::new(),
            reach: Reach::default(),
            progressed: cluster.now,
        })
    }

    fn advance(&mut self, cluster: &mut Cluster, asker: Asker) -> Option<Finish> {
        let is_safe = |cluster: &Cluster, index: usize| {
            cluster.copies.is_safe(self.blocks[index].1.blob, &cluster.roster)
        };
        let window = |blocks: &BTreeSet<usize>| blocks.iter().take(WINDOW).copied().collect::<Vec<_>>();
        for index in window(&self.unsafe_blocks).into_iter().filter(|index| is_safe(cluster, *index)) {
            self.unsafe_blocks.remove(&index);
        }
        if self.unsafe_blocks.is_empty() {
            // A holder of an early block may have been lost since.
            self.unsafe_blocks.extend((0..self.blocks.len()).filter(|index| !is_safe(cluster, *index)));
        }
        if self.unsafe_blocks.is_empty() {
            return Some(self.title.add(self.listing(cluster)));
        }
        for index in window(&self.unsafe_blocks) {
            if self.push(cluster, asker, index) {
                self.progressed = cluster.now;
            }
        }
        (cluster.now - self.progressed > ROOM_PATIENCE).then(|| {
            let reason =
                "an upload needs workers with room on two machines; `sluice nodes` shows them".into();
            Err(Refusal { reason, retry_after: Some(ROOM_PATIENCE) })
        })
    }

    /// Sees that a block is on its way to its next machine. Says whether it is.
    fn push(&mut self, cluster: &mut Cluster, asker: Asker, index: usize) -> bool {
        let (file, block) = &self.blocks[index];
        if self.sending.contains(&block.blob) || cluster.copies.is_safe(block.blob, &cluster.roster) {
            return true;
        }
        if cluster
            .copies
            .holders(block.blob)
            .iter()
            .any(|holder| !cluster.roster.is_out_of_reach(cluster.now, *holder))
        {
            return cluster.copy(block.blob, asker.flow(), Purpose::Upload);
        }
        let item = Item::Upload {
            file: *file,
            extents: block.extents(self.files[*file as usize].1),
            blob: block.blob,
        };
        let Some(home) = cluster.choose_home(asker.flow(), Purpose::Upload, item.bytes(), &[]) else {
            return false;
        };
        cluster.copies.keep(block.blob, item.bytes(), asker.flow());
        cluster.want(asker.flow(), Purpose::Upload, asker.0, home, item);
        self.sending.insert(block.blob)
    }

    fn listing(&self, cluster: &Cluster) -> Vec<DataFile> {
        let held = |(_, block): &(u32, Block)| Block {
            holders: cluster.copies.holder_names(block.blob, &cluster.roster),
            ..block.clone()
        };
        let blocks = self
            .blocks
            .chunk_by(|a, b| a.0 == b.0)
            .map(|blocks| Location::Blocks(blocks.iter().map(held).collect()));
        self.files
            .iter()
            .cloned()
            .zip(blocks)
            .map(|((name, bytes), location)| DataFile { name, bytes, location })
            .collect()
    }
}

pub(crate) struct Download {
    wanted: Vec<BlobId>,
    under_way: usize,
    reach: Reach,
    progressed: Time,
}

impl Download {
    pub fn new(now: Time, mut wanted: Vec<BlobId>) -> Download {
        wanted.sort_unstable();
        wanted.dedup();
        Download { wanted, under_way: 0, reach: Reach::default(), progressed: now }
    }

    fn advance(&mut self, cluster: &mut Cluster, asker: Asker) -> Option<Finish> {
        for blob in std::mem::take(&mut self.wanted) {
            let Some(bytes) = cluster.copies.listed_bytes(blob) else {
                return Some(Err(Refusal::new("the data set was removed while it was being fetched")));
            };
            let holders = cluster.copies.holders(blob).to_vec();
            match cluster.choose_sender(&holders, asker.0) {
                Some(from) => {
                    cluster.want(asker.flow(), Purpose::Download, from, asker.0, Item::Blob { blob, bytes });
                    self.under_way += 1;
                }
                None => self.wanted.push(blob),
            }
        }
        if self.under_way > 0 {
            self.progressed = cluster.now;
            return None;
        }
        let Some(blob) = self.wanted.first() else { return Some(Ok(Success::Reply(Reply::Done))) };
        let patience = cluster.settings.input_patience;
        (cluster.now - self.progressed > patience).then(|| {
            let holders = cluster.copies.holder_names(*blob, &cluster.roster);
            let reason = format!("no worker that is up holds blob {blob}; start one of {holders:?}");
            Err(Refusal { reason, retry_after: Some(patience) })
        })
    }
}

/// Every worker that is up lists a folder, and the lists are joined by file name.
pub(crate) struct Adoption {
    title: Title,
    folder: String,
    /// The number that the listings will carry, once they have been asked for.
    number: Option<u64>,
    /// Workers that have yet to answer, and when their sessions began.
    awaited: BTreeMap<NodeId, Option<Time>>,
    found: BTreeMap<String, Vec<(NodeId, FoundFile)>>,
    error: Option<String>,
}

impl Adoption {
    pub fn new(title: Title, folder: String) -> Adoption {
        Adoption {
            title,
            folder,
            number: None,
            awaited: BTreeMap::new(),
            found: BTreeMap::new(),
            error: None,
        }
    }

    pub fn listed(
        &mut self,
        cluster: &Cluster,
        worker: NodeId,
        number: u64,
        files: &Result<Vec<FoundFile>, String>,
    ) {
        if self.number != Some(number) || self.awaited.remove(&worker).is_none() {
            return;
        }
        match files {
            Ok(files) => files
                .iter()
                .for_each(|f| self.found.entry(f.name.clone()).or_default().push((worker, f.clone()))),
            Err(error) => self.error = Some(format!("{}: {error}", cluster.roster[worker].name)),
        }
    }

    fn advance(&mut self, cluster: &mut Cluster) -> Option<Finish> {
        // Files that only an absent worker has would silently be left out.
        if self.number.is_none() && cluster.is_settled() && cluster.coming() == 0 {
            let number = *self.number.insert(cluster.fresh_id());
            self.awaited = cluster.roster.iter().filter(|(_, w)| w.up).map(|(id, w)| (id, w.since)).collect();
            self.awaited
                .keys()
                .for_each(|worker| cluster.send(*worker, Down::List(number, self.folder.clone())));
        }
        if let Some((worker, _)) =
            self.awaited.iter().find(|(id, since)| cluster.roster[**id].since != **since)
        {
            let reason = format!("{} left before it had listed its files", cluster.roster[*worker].name);
            return Some(Err(Refusal { reason, retry_after: Some(SESSION_TIMEOUT) }));
        }
        (self.number.is_some() && self.awaited.is_empty())
            .then(|| self.title.add(self.join(cluster).map_err(Refusal::new)?))
    }

    fn join(&self, cluster: &Cluster) -> Result<Vec<DataFile>, String> {
        if let Some(error) = &self.error {
            return Err(error.clone());
        }
        if self.found.is_empty() {
            return Err(format!("no worker has any files in {}", self.folder));
        }
        let worker = |id: &NodeId| cluster.roster[*id].name.clone();
        let file = |(name, copies): (&String, &Vec<(NodeId, FoundFile)>)| {
            let (first_holder, first) = &copies[0];
            if let Some((holder, _)) =
                copies.iter().find(|(_, f)| (f.bytes, f.fingerprint) != (first.bytes, first.fingerprint))
            {
                let (one, other) = (worker(first_holder), worker(holder));
                return Err(format!(
                    "{name} differs between {one} and {other}; rename one, or make them the same"
                ));
            }
            let location = Location::Adopted(
                copies.iter().map(|(id, found)| (worker(id), found.file.clone())).collect(),
            );
            Ok(DataFile { name: name.clone(), bytes: first.bytes, location })
        };
        self.found.iter().map(file).collect()
    }
}
