//! A cluster with one store, and workers that obey at once. Its proposals are committed at once too.

use crate::cluster::{Cluster, Command, LeaderInit, SessionId, StoreSurvey};
use sluice_catalog::cohort::{MemberKey, Source, Store, StoreChange, StoreId};
use sluice_catalog::{Change, DatasetEdit, MetaState};
use sluice_protocol::{
    BasePart, BlobId, CohortSpec, CohortUse, ContentHash, Copies, DataFile, Dataset, Edit, End,
    Failure, FromLeader, Hello, Input, Inventory, Item, JobId, JobSpec, Location, Members, Program,
    Purpose, Role, StoreStatus, Time, ToLeader, TransferEvent, TransferId, TransferOrder,
};
use sluice_slots::Flow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

pub const STORE: StoreId = StoreId(1);
pub const BLOB_BYTES: u64 = 1000;
const NAME: &str = "cohort";
const STEP: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub struct Worker {
    pub rack: usize,
    pub disk_bytes: u64,
    pub is_up: bool,
    pub failed_disks: u32,
    pub is_compute_only: bool,
    pub blobs: BTreeSet<BlobId>,
    /// Those of its blobs that would fail a read. Only a proof finds that out.
    pub rotten: BTreeSet<BlobId>,
    pub trash: BTreeSet<BlobId>,
    incoming: BTreeMap<TransferId, Vec<BlobId>>,
    /// The transfers that end at the next step.
    granted: Vec<TransferId>,
}

pub struct Rig {
    pub cluster: Cluster,
    pub workers: Vec<Worker>,
    /// How many blobs have crossed the switch.
    pub sent: usize,
    pub spent: Spent,
    /// On how many workers a job computes each blob.
    pub makers: usize,
    /// Those of all blobs, which every worker lists.
    labels: Vec<sluice_protocol::LabelledIds>,
}

/// The leader's real time.
#[derive(Default)]
pub struct Spent {
    pub ticks: Duration,
    pub longest_tick: Duration,
    /// The start of a term counts as one.
    pub longest_change: Duration,
}

pub fn file(name: &str) -> DataFile {
    DataFile::new(
        name.into(),
        1,
        Some(ContentHash::of(name.as_bytes())),
        Location::Adopted(Vec::new()),
    )
}

/// What an append of the one file of this name is begun with.
pub fn keys(name: &str) -> Vec<MemberKey> {
    Vec::from_iter(MemberKey::of(&file(name)))
}

fn dataset(files: Vec<DataFile>) -> Dataset {
    Dataset { name: NAME.into(), files, copies: Copies::Default }
}

impl Worker {
    fn free_bytes(&self) -> u64 {
        self.disk_bytes.saturating_sub(BLOB_BYTES * self.blobs.len() as u64)
    }
}

impl Rig {
    /// Worker i is in rack i modulo `racks`.
    pub fn new(workers: usize, racks: usize, ranges: u16) -> Rig {
        let (mut meta, (owner, token, absences)) = (MetaState::default(), Default::default());
        meta.apply(&Change::Found(1));
        meta.apply(&Change::Add {
            dataset: dataset(vec![file("first")]).into(),
            owner,
            token,
            absences,
        });
        let (settings, policies, seed, now) = Default::default();
        let cluster =
            Cluster::new(LeaderInit { term: 1, meta, settings, policies, seed, now, unix_ms: 0 });
        let mut rig = Rig {
            cluster,
            workers: Vec::new(),
            sent: 0,
            spent: Spent::default(),
            makers: 1,
            labels: Vec::new(),
        };
        (0..workers).for_each(|worker| rig.add_worker(worker % racks));
        let (key, summary_key) = Default::default();
        let grid = (2..ranges).map(|cut| cut.to_be_bytes().into()).collect();
        let cohort = CohortUse::Fit(
            CohortSpec {
                key,
                summary_key,
                grid,
                is_worth_filling: true,
                wider_key: None,
                descent: Default::default(),
                options: String::new(),
                index_floor: None,
                remarks: Default::default(),
            }
            .into(),
        );
        let spec = JobSpec::new("", Program::new("job", ""), vec![Input::Dataset(NAME.into())]);
        rig.change(StoreChange::Open(JobSpec { cohort, ..spec }.into()).of(STORE));
        rig.wait(10);
        rig
    }

    pub fn store(&self) -> &Store {
        &self.cluster.meta.stores[&STORE]
    }

    pub fn status(&self) -> StoreStatus {
        StoreSurvey::default().store(&self.cluster, self.store(), self.workers.len() as u32)
    }

    pub fn add_worker(&mut self, rack: usize) {
        self.workers.push(Worker { rack, disk_bytes: 1 << 40, ..Worker::default() });
        self.start(self.workers.len() - 1);
    }

    pub fn start(&mut self, index: usize) {
        self.stop(index);
        let (worker, name) = (&mut self.workers[index], format!("w{index}"));
        worker.is_up = true;
        let worker = Some(Inventory {
            blobs: worker.blobs.iter().copied().collect(),
            trash: worker.trash.iter().copied().collect(),
            rack: Some(worker.rack.to_string()),
            free_bytes: worker.free_bytes(),
            failed_disks: worker.failed_disks,
            is_compute_only: worker.is_compute_only,
            labels: self.labels.clone(),
            ..Inventory::default()
        });
        let hello =
            Hello { machine: name.clone(), name, cluster: None, clock: self.cluster.now, worker };
        let node = self.cluster.identify(&hello);
        self.cluster.open_session(node, SessionId(index as u64), &hello, Role::Worker);
        self.obey();
    }

    pub fn stop(&mut self, index: usize) {
        let worker = &mut self.workers[index];
        (worker.is_up, worker.incoming, worker.granted) = Default::default();
        self.cluster.end_session(SessionId(index as u64));
        self.obey();
    }

    /// Has another leader carry on from this state, perhaps after a cold start.
    pub fn elect(&mut self, mut meta: MetaState, is_cold: bool) {
        let (term, now) = (self.cluster.term() + 1, self.cluster.now);
        if is_cold {
            meta.apply(&Change::ColdStart {
                term,
                job_gap: 1000,
                id_offset: term << 50,
                mark: term,
            });
        }
        let (settings, policies, seed) = Default::default();
        let began = Instant::now();
        let cluster =
            Cluster::new(LeaderInit { term, meta, settings, policies, seed, now, unix_ms: 0 });
        self.spent.longest_change = began.elapsed();
        self.cluster = cluster;
        for index in 0..self.workers.len() {
            if self.workers[index].is_up {
                self.start(index);
            }
        }
    }

    pub fn change(&mut self, change: Change) {
        self.cluster.propose(change, None);
        self.obey();
    }

    pub fn edit(&mut self, added: Vec<DataFile>, remove: Vec<String>) {
        let (edit, token) = (Edit { remove, replace: false }, self.cluster.fresh_id().to_string());
        let (owner, request, absences) = Default::default();
        let edit = DatasetEdit {
            added: dataset(added),
            owner,
            edit,
            token,
            request,
            absences,
            consent: None,
        };
        self.change(Change::Edit(edit.into()));
    }

    /// Makes a blob of each range on its best home, and has it copied, as a job would.
    pub fn make(&mut self, flow: Flow) -> Vec<BasePart> {
        let mut parts = Vec::new();
        self.cluster.open_flow(flow, "");
        self.obey();
        for range in 0..self.store().range_count() {
            let cluster = &mut self.cluster;
            let (blob, hash) = (cluster.new_part_id(flow, range).unwrap(), ContentHash::default());
            let choices = cluster.homes(STORE, range).iter().copied().chain(cluster.workers.ids());
            let staying = choices.filter(|home| cluster.workers[*home].is_staying());
            for home in Vec::from_iter(staying.take(self.makers)) {
                let index: usize = cluster.workers[home].name[1..].parse().unwrap();
                self.workers[index].blobs.insert(blob);
                cluster.replicas.add(blob, home);
            }
            self.labels.extend(cluster.meta.label_of(blob).filter(|_| range == 0));
            cluster.keep_blob(blob, BLOB_BYTES, hash, flow);
            assert!(cluster.is_confirmable(blob) || cluster.copy(blob, flow, Purpose::OutputCopy));
            parts.push(BasePart { blob, bytes: BLOB_BYTES, hash });
        }
        let until = self.cluster.now + Duration::from_secs(600);
        while !parts.iter().all(|part| self.cluster.is_durable(part.blob, part.bytes)) {
            for part in &parts {
                if !self.cluster.is_durable(part.blob, part.bytes) {
                    self.cluster.copy(part.blob, flow, Purpose::OutputCopy);
                }
            }
            assert!(self.step() < until, "a part gets too few copies");
        }
        parts
    }

    /// Adds a file to the data set, and a batch of it to the store.
    pub fn append(&mut self, name: &str) -> Vec<BasePart> {
        self.append_for(name, None)
    }

    /// The same as a round of a night.
    pub fn append_for(&mut self, name: &str, night: Option<JobId>) -> Vec<BasePart> {
        self.edit(vec![file(name)], Vec::new());
        let flow = Flow::Job(JobId(self.cluster.fresh_id()));
        let (files, blank) = (keys(name), Members::default());
        let (first, blobs) = (
            self.cluster.begin_append(flow, STORE, &files, Source::Files(night)).start,
            self.make(flow),
        );
        self.change(
            StoreChange::Append {
                night: None,
                reference: None,
                first,
                files,
                units: Vec::new(),
                blank,
                blobs: blobs.clone(),
            }
            .of(STORE),
        );
        self.cluster.close_flow(flow);
        blobs
    }

    /// Merges the oldest batches, without the members that nothing needs.
    pub fn merge(&mut self, count: usize) -> Vec<BasePart> {
        let old = &self.store().batches()[..count];
        let had = old.iter().fold(Members::default(), |had, batch| had.union(&batch.members));
        let replaced = Vec::from_iter(old.iter().map(|batch| batch.id()));
        let members = had.difference(&self.store().unneeded());
        let flow = Flow::Job(JobId(self.cluster.fresh_id()));
        self.cluster.begin_merge(flow, STORE, &members, &replaced);
        let blobs = self.make(flow);
        self.change(StoreChange::Merge { replaced, members, blobs: blobs.clone() }.of(STORE));
        self.cluster.close_flow(flow);
        blobs
    }

    /// The workers that are up, and have all of a range on their disks.
    pub fn readers(&self, range: u32) -> Vec<usize> {
        let blobs = self.store().blobs_of(self.store().held(), range);
        let reads = |worker: &Worker| {
            worker.is_up && blobs.iter().all(|part| worker.blobs.contains(&part.blob))
        };
        (0..self.workers.len()).filter(|index| reads(&self.workers[*index])).collect()
    }

    pub fn is_readable(&self) -> bool {
        (0..self.store().range_count()).all(|range| !self.readers(range).is_empty())
    }

    /// Lets time pass. What can be read must stay so.
    pub fn wait(&mut self, seconds: u64) {
        let (until, mut was_readable) =
            (self.cluster.now + Duration::from_secs(seconds), self.is_readable());
        while self.step() < until {
            assert!(self.is_readable() || !was_readable, "a range is on no one worker");
            was_readable = was_readable || self.is_readable();
        }
    }

    pub fn step(&mut self) -> Time {
        let now = self.cluster.now + STEP;
        self.cluster.advance_to(now);
        self.cluster.confirm(now);
        for (session, worker) in (0..).map(SessionId).zip(&mut self.workers) {
            for transfer in std::mem::take(&mut worker.granted) {
                let Some(blobs) = worker.incoming.remove(&transfer) else { continue };
                self.sent += blobs.len();
                worker.blobs.extend(blobs);
                for event in [TransferEvent::Drained, TransferEvent::Stored] {
                    self.cluster.receive(session, ToLeader::Transfer(transfer, event));
                }
            }
            self.cluster.receive(
                session,
                ToLeader::Heartbeat { clock: now, free_bytes: worker.free_bytes() },
            );
        }
        self.obey();
        self.cluster.check_transfers();
        if self.cluster.is_settled() {
            let began = Instant::now();
            self.cluster.sweep();
            self.cluster.review_bookings();
            self.cluster.advance_repair();
            self.spent.ticks += began.elapsed();
            self.spent.longest_tick = self.spent.longest_tick.max(began.elapsed());
        }
        self.obey();
        now
    }

    fn obey(&mut self) {
        loop {
            while self.cluster.next_moved().is_some() {}
            match self.cluster.next_command() {
                Some(Command::Propose(change)) => {
                    let began = Instant::now();
                    self.cluster.apply(&change).1.unwrap();
                    self.spent.longest_change = self.spent.longest_change.max(began.elapsed());
                }
                Some(Command::Send(session, order)) => self.carry_out(session, order),
                Some(Command::Close(_)) => {}
                None => return,
            }
        }
    }

    fn carry_out(&mut self, session: SessionId, order: FromLeader) {
        let worker = &mut self.workers[session.0 as usize];
        match order {
            FromLeader::Transfer(TransferOrder::Prepare(order)) if order.end == End::Receiver => {
                worker
                    .incoming
                    .insert(order.transfer, order.items.iter().filter_map(Item::blob).collect());
                self.cluster
                    .receive(session, ToLeader::Transfer(order.transfer, TransferEvent::Ready));
            }
            FromLeader::Transfer(TransferOrder::Grant(transfer, _)) => {
                worker.granted.push(transfer)
            }
            FromLeader::Transfer(TransferOrder::Abort(transfer)) => {
                _ = worker.incoming.remove(&transfer)
            }
            FromLeader::Trash(blobs) => {
                worker.trash.extend(blobs.into_iter().filter(|blob| worker.blobs.remove(blob)))
            }
            FromLeader::Delete(_, blobs) => {
                for (blob, _) in blobs {
                    worker.blobs.remove(&blob);
                    worker.trash.remove(&blob);
                }
            }
            FromLeader::ReadBlobs((number, blobs)) => {
                let asked = blobs.into_iter().map(|(blob, _)| blob);
                let (lost, sound): (Vec<_>, Vec<_>) =
                    asked.partition(|blob| worker.rotten.remove(blob));
                for blob in lost {
                    worker.blobs.remove(&blob);
                    let node = self.cluster.worker_named(&format!("w{}", session.0));
                    self.cluster.note_failure(node, &Failure::LostBlob(blob));
                }
                self.cluster.receive(session, ToLeader::BlobsRead((number, sound)));
            }
            FromLeader::Recover(blobs) => {
                for (blob, _) in blobs.into_iter().filter(|(blob, _)| worker.trash.remove(blob)) {
                    worker.blobs.insert(blob);
                    self.cluster.receive(session, ToLeader::FoundBlob(blob));
                }
            }
            _ => {}
        }
    }
}
