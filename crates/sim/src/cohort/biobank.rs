//! A night of a biobank whose store has its cohort, and the counting of that cohort from nothing.
//!
//! A night's store is laid on the workers' disks beforehand, and its clock begins with the adoption of the new
//! files. From there on, all is as in any other run. `journal/nights.md` says how the costs were measured.

use super::shared_folder::found;
use super::tasks::{Held, MappedFile, Records, Summary, sum_of, totals};
use super::{DATASET, fit};
use crate::bases::labels_in;
use crate::bound::HeldFile;
use crate::client::{Client, spec};
use crate::consensus::LeaderFault;
use crate::stages::{MAP_SPEED, REDUCE_SPEED};
use crate::worker::Lanes;
use crate::world::{Node, OPERATOR, World, ms};
use crate::{Cores, NightlyJob, NightlyResult};
use sluice_coordinator::cohort::{
    Index, MemberKey, NewVersion, Placement, StoreChange, StoreId, Version,
};
use sluice_coordinator::{Change, Ending};
use sluice_plan::{Load, Mapper, Switch};
use sluice_protocol::{
    BasePart, BlobId, CohortStep, CohortTask, ContentHash, Copies, DataFile, Dataset, Edit,
    FoundFile, HashProgress, Input, JobId, JobSpec, LEDGER, Location, Member, Members, Request,
    Setting, Since, ToLeader,
};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

const STORE: StoreId = StoreId(1);
const RACKS: usize = 8;
const COHORT: usize = 100_000;
const NEW_GENOMES: usize = 500;
/// As `variants` divides a human genome, and as the leader makes its batches.
const RANGES_PER_WORKER: u32 = 4;
const BATCH_MEMBERS: usize = 1024;
/// A genome at 30× as CRAM, as BAM and as pileups.
const CRAM_BYTES: f64 = 15e9;
const BAM_BYTES: f64 = 48e9;
const PILEUP_BYTES: f64 = 2e9;
/// The cohort's sums, and a member's entry in the ledger.
const SUMMARY_BYTES: f64 = 76e9;
const LEDGER_BYTES: f64 = 19_000.0;
/// What a review reads of that entry. It is charged as one thread's merging.
const KEY_BYTES: f64 = 1500.0;
/// What it writes for each member.
pub(crate) const LABEL_BYTES: f64 = 30.0;
/// The size of an index of calls, as a share of the pileups that it is made of.
pub(crate) const INDEX_SHARE: f64 = 73.0 / 2000.0;
/// So many old samples get a further lane, and so many others are withdrawn.
const TOUCHED_SAMPLES: usize = 5;

/// What a worker's own disk reads in a second. It is assumed.
const DISK_SPEED: f64 = 2e9;

// The bytes that one core of a real worker gets through in a second.
const HASH_SPEED: f64 = 1.7e9;
/// Pileups that are written into a batch, as the example `time_append` measures it.
const APPEND_SPEED: f64 = 340e6;
/// Pileups that are merged or indexed, added to the sums, or rendered as new samples' columns.
const MERGE_SPEED: f64 = 170e6;
const SUM_SPEED: f64 = 54e6;
pub(super) const COLUMNS_SPEED: f64 = 85e6;
/// Sums that are brought up to date, or rendered as sites.
const UPDATE_SPEED: f64 = 10e6;
const SITES_SPEED: f64 = 21e6;

/// What a biobank does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Biobank {
    /// It adds 500 genomes, which are mapped while they are hashed. No read finds them in the page cache.
    Night,
    /// The same on workers that keep no runs, so that the genomes are read twice.
    UncachedNight,
    /// The first, but its leader is killed once each worker has mapped one of its two genomes.
    NightWithNewLeader,
    /// The first, but the workers are stopped and started one after another, from when the maps are nearly done.
    NightWithRestarts,
    /// The first, but one worker's threads get stuck on its disk once the genomes have been added.
    NightWithSlowHome,
    /// The first, but so many workers' disks are full for a minute, from when they are mapping their first genomes.
    NightWithFullDisks(usize),
    /// The first, but one worker's port is a twentieth as fast.
    NightWithSlowPort,
    /// The first, but its leader is killed with a rack of workers, which the next one expects.
    NightWithLostRack,
    /// The first, but three quarters of the workers are drained while they map their first genomes.
    NightWithDrains,
    /// It counts its whole cohort, which is adopted already, and delivers only the sites.
    ///
    /// That has some ten million transfers, and would take the simulator hours. So this is one rack's share: an
    /// eighth of the machines, slots and storage, on an eighth of each genome. There are as many rounds, and each
    /// machine and each range has as many bytes, but the leader has far less to do.
    Rebuild,
    /// The first three rounds of that at full size, by which that share can be checked.
    ThreeRounds,
}

impl Biobank {
    /// The model has one part in so many of the cluster and of the genome.
    fn scale(self) -> u32 {
        if self == Biobank::Rebuild { RACKS as u32 } else { 1 }
    }

    /// How many genomes the job adds on all 256 machines.
    fn genomes(self) -> usize {
        match self {
            Biobank::Rebuild => COHORT,
            Biobank::ThreeRounds => 3 * BATCH_MEMBERS,
            _ => NEW_GENOMES,
        }
    }

    /// Whether the store has the cohort already.
    fn is_night(self) -> bool {
        !matches!(self, Biobank::Rebuild | Biobank::ThreeRounds)
    }
}

impl NightlyJob {
    /// The same machines, 256 of them, with a cohort of 100,000. They share 100 GB/s of storage.
    pub(crate) fn at_a_biobank(self, what: Biobank) -> NightlyJob {
        let scale = what.scale();
        let genomes = what.genomes() as f64 / f64::from(scale);
        let columns = if what.is_night() { genomes } else { 0.0 };
        let core_speed = MAP_SPEED * CRAM_BYTES / BAM_BYTES;
        let rendering_s = SUMMARY_BYTES / SITES_SPEED + columns * PILEUP_BYTES / COLUMNS_SPEED;
        let (input_bytes, shuffle_bytes) = (genomes * CRAM_BYTES, genomes * PILEUP_BYTES);
        let merge_speedup = REDUCE_SPEED / core_speed;
        NightlyJob {
            workers: 256 / scale,
            switch: Switch { slots: self.switch.slots / scale, ..self.switch },
            biobank: Some(what),
            stored_samples: if what.is_night() { COHORT } else { 0 },
            mean_speed: 100e9 / 256.0,
            cores: Cores::Alike(core_speed),
            merge_speedup,
            load: Load {
                input_bytes,
                shuffle_bytes,
                output_bytes: SUMMARY_BYTES / f64::from(scale),
            },
            staged: None,
            unsorted_every: 0,
            rendering_work: rendering_s * core_speed / SUMMARY_BYTES,
            ..self
        }
    }

    pub(crate) fn run_on_store(&self, world: &mut World, what: Biobank) -> NightlyResult {
        let workers = self.workers as usize;
        for node in 0..workers {
            let worker = world.worker(node);
            (worker.speed, worker.rack) = (self.mean_speed, Some(format!("r{}", node % RACKS)));
        }
        let name = |sample: usize, lane: u32| format!("night{lane}.{sample} s{sample}");
        let file = |sample: usize| {
            let FoundFile { name, bytes, hash, file, id, .. } =
                found(name(sample, 0), CRAM_BYTES as u64 / u64::from(what.scale()) + sample as u64);
            let hasher = format!("w{}", sample % workers);
            let ids = id.into_iter().map(|id| (hasher.clone(), id)).collect();
            let location = Location::Adopted(vec![(hasher, file)]);
            DataFile {
                ids,
                on_shared_storage: true,
                ..DataFile::new(name, bytes, Some(hash), location)
            }
        };
        // Fewer machines get fewer genomes, and a store of as many ranges each.
        let stored = self.stored_samples;
        let added = (self.load.input_bytes / CRAM_BYTES * f64::from(what.scale())).round() as usize;
        let ranges = RANGES_PER_WORKER * self.workers;
        let files = Vec::from_iter((0..if stored > 0 { stored } else { added }).map(file));
        let dataset = Arc::new(Dataset { name: DATASET.into(), files, copies: Copies::Default });
        world.add_public(dataset.clone());
        let mut script = Vec::new();
        if stored > 0 {
            world.lay_store(&dataset.files, workers, ranges, self.load.output_bytes);
            world.lay_lists();
            let touched = (0..TOUCHED_SAMPLES).map(|nth| nth * stored / TOUCHED_SAMPLES);
            let lanes = touched.clone().map(|sample| (sample, 1, CRAM_BYTES / 4.0));
            let genomes = (stored..stored + added).map(|sample| (sample, 0, CRAM_BYTES));
            let new = |(sample, lane, bytes): (_, _, f64)| {
                (name(sample, lane), bytes as u64 + sample as u64)
            };
            let remove = touched.map(|sample| name(stored - 1 - sample, 0)).collect();
            let edit = Some(Edit { remove, replace: false });
            script.push(world.adoption_of(
                "tonight",
                genomes.chain(lanes).map(new).collect(),
                edit,
            ));
        }
        let job = JobId(1 + world.quorum.meta.jobs.len() as u64);
        script.extend([Request::Submit(night("tonight", ranges)), Request::Trace(job)]);
        world.checker.stores.storage_speed = Some(self.mean_speed);
        world.workload.keep_limit =
            if what.is_night() && what != Biobank::UncachedNight { 1 << 40 } else { 0 };
        (0..workers).for_each(|node| world.worker(node).disk_speed = Some(DISK_SPEED));
        let unread =
            HeldFile { bytes: self.load.input_bytes as u64, holders: (0..workers).collect() };

        world.elect();
        (0..workers).for_each(|node| world.start(node));
        world.run(ms(20_000), |_| false);
        world.leader_time.cost = self.is_charged.then(Default::default);
        let mut client = Client::new(script);
        (client.fetches, client.delivery.uses_workers, client.delivery.renders) =
            (true, true, true);
        let (client, submitted) = (world.add(Node::client(OPERATOR, "client", client)), world.now);
        world.start(client);
        let delay = Duration::from_secs_f64(1.25 * CRAM_BYTES / self.mean_speed);
        match what {
            Biobank::NightWithNewLeader => {
                world.after(delay, |world| world.depose(LeaderFault::Killed, ms(1000)))
            }
            Biobank::NightWithRestarts => (0..workers).for_each(|node| {
                world.after(delay * 3 / 2 + ms(2000) * node as u32, move |world| {
                    world.stop(node, ms(1000))
                })
            }),
            Biobank::NightWithSlowHome => {
                world.run(ms(1_000_000), |world| world.quorum.meta.jobs.contains_key(&job));
                let worker = world.worker(workers - 1);
                let (threads, hour) = (worker.threads, 3600.0 * worker.core_speed());
                (0..threads).for_each(|_| _ = world.queue_task(workers - 1, Lanes::Threads, hour));
                world.worker(workers - 1).speed = 1e-3;
            }
            Biobank::NightWithFullDisks(count) => (0..count).for_each(|node| {
                world.after(delay / 2, move |world| {
                    world.worker(node).full_until = world.now + ms(60_000)
                })
            }),
            Biobank::NightWithSlowPort => world.worker(0).health.port_slowdown = Some(20.0),
            Biobank::NightWithLostRack => world.after(delay, move |world| {
                (0..workers).step_by(RACKS).for_each(|node| world.kill(node));
                world.depose(LeaderFault::Killed, ms(1000))
            }),
            Biobank::NightWithDrains => {
                world.run(delay / 2, |_| false);
                let drain = |node| Request::Configure(Setting::Drain(format!("w{node}"), true));
                let drains = Client::new((workers / 4..workers).map(drain));
                let operator = world.add(Node::client(OPERATOR, "console", drains));
                world.start(operator);
                world.expect_steady_reading();
            }
            _ => {}
        }
        let mappers = vec![Mapper { start_s: 0.0, speed: self.mean_speed }; workers];
        self.await_result(world, client, submitted, &mappers, &[unread])
    }
}

pub(super) fn night(token: &str, ranges: u32) -> JobSpec {
    let spec = spec(token.into(), vec![Input::Dataset(DATASET.into())]);
    JobSpec {
        user: OPERATOR.into(),
        cohort: fit(ranges, 0),
        changes: Some(Since::LastDelivered),
        ..spec
    }
}

impl World {
    /// Runs until an adoption has its files hashed. Its maps must not stand still meanwhile.
    fn expect_steady_reading(&mut self) {
        while !self.checker.stores.folder.has_hashed {
            let before = self.checker.stores.folder.read_bytes;
            let moves = |world: &World| {
                let folder = &world.checker.stores.folder;
                folder.has_hashed || folder.read_bytes > before
            };
            assert!(self.run(ms(25_000), moves), "the adoption stands still");
        }
    }

    /// A worker takes the time to hash these files.
    pub(super) fn hash_arrived(&mut self, node: usize, number: u64, files: Vec<FoundFile>) {
        let stores = &mut self.checker.stores;
        let unread = Vec::from_iter(files.iter().map(|file| stores.folder.hash(node, file)));
        let sizes = unread.iter().map(|bytes| *bytes as f64);
        let reading_s =
            sizes.clone().fold(0.0, |sum, bytes| sum + bytes) / stores.storage_speed.unwrap_or(1e6);
        let took = Duration::from_secs_f64(reading_s.max(sizes.fold(0.0, f64::max) / HASH_SPEED));
        // A real worker tells how far it has come, and is given up if it does not.
        for second in 1..took.as_secs() {
            let progress = HashProgress { bytes: second, total_bytes: took.as_secs() };
            let report =
                move |world: &mut World| world.report(node, ToLeader::Hashed(number, progress));
            self.on(node, Duration::from_secs(second), report);
        }
        self.on(node, took, move |world| world.report(node, ToLeader::Listed(number, Ok(files))));
    }

    /// For how long a task on the store keeps a core busy, if it reads so many bytes.
    pub(crate) fn store_task_s(task: &CohortTask, bytes: u64) -> f64 {
        let order = match &task.step {
            CohortStep::Summarize(order) => order,
            CohortStep::Review(_) => return bytes as f64 * KEY_BYTES / LEDGER_BYTES / MERGE_SPEED,
            CohortStep::Append(..) => return bytes as f64 / APPEND_SPEED,
            _ => return bytes as f64 / MERGE_SPEED,
        };
        let sums = order.earlier.iter().map(|earlier| earlier.bytes).sum::<u64>();
        (bytes - sums) as f64 / SUM_SPEED + sums as f64 / UPDATE_SPEED
    }

    /// Gives the workers the lists of copies that they would have from last night.
    fn lay_lists(&mut self) {
        let entry = &self.quorum.meta.datasets[DATASET];
        for name in entry.list_names() {
            let node = self.nodes.iter_mut().find(|node| node.name == name.worker);
            let worker = node.and_then(|node| node.worker.as_mut()).expect("it has hashed a file");
            let list = worker.lists.entry(name.number(DATASET)).or_default();
            list.apply(entry.list_update(name, list.digest()));
        }
    }

    /// Leaves the catalog and the disks as a first job over these files would, once it is delivered and indexed.
    fn lay_store(&mut self, files: &[DataFile], workers: usize, ranges: u32, summary_bytes: f64) {
        let (job, spec) = (JobId(1), Arc::new(night("first", ranges)));
        let homes =
            |range: u32| (0..3).map(move |rank| (range as usize + rank * (workers / 3)) % workers);
        let placement = |range| {
            (
                range,
                Placement {
                    homes: homes(range).map(|home| format!("w{home}")).collect(),
                    ..Placement::default()
                },
            )
        };
        self.commit(&Change::Submit { spec: spec.clone(), unix_ms: 0 });
        let mut changes = vec![
            StoreChange::Open(spec),
            StoreChange::Placed((0..=ranges).map(placement).collect()),
        ];
        let mut lay = |held: Held, ledger_bytes: f64, other_bytes: f64| {
            Vec::from_iter((0..=ranges).map(|range| {
                let blob = BlobId(1 + self.checker.stores.blobs.len() as u64);
                self.checker.stores.blobs.insert(blob, (job, range, held.clone()));
                homes(range).for_each(|home| self.store(home, blob));
                let bytes =
                    if range == LEDGER { ledger_bytes } else { other_bytes / f64::from(ranges) };
                BasePart { blob, bytes: bytes as u64, hash: ContentHash::default() }
            }))
        };
        let mapped =
            Vec::from_iter(files.iter().map(|file| MappedFile::new(&file.name, file.bytes, "")));
        for (first, batch) in (0..).step_by(BATCH_MEMBERS).zip(files.chunks(BATCH_MEMBERS)) {
            let record = |id: u32| {
                let file = mapped[id as usize].clone();
                let labels = labels_in(&file.name).into_iter().collect();
                (id, Rc::new((Member { id, identity: id.into(), labels }, file)))
            };
            let (records, count) = (
                Records::from_iter((first..first + batch.len() as u32).map(record)),
                batch.len() as f64,
            );
            let blobs =
                lay(Held::Batch(records.into()), count * LEDGER_BYTES, count * PILEUP_BYTES);
            let files = batch.iter().filter_map(MemberKey::of).collect();
            changes.push(StoreChange::Append {
                night: None,
                reference: None,
                first,
                files,
                units: Vec::new(),
                blank: Members::default(),
                blobs,
            });
            let members = Members::from(first..first + batch.len() as u32);
            let blobs =
                lay(Held::Index(members.clone()), LEDGER_BYTES, count * PILEUP_BYTES * INDEX_SHARE);
            let index = Index { covers: members.clone(), members, floor: 3, blobs };
            changes.push(StoreChange::Index { dropped: Vec::new(), added: Some(index.into()) });
        }
        let members = Members::from(0..files.len() as u32);
        let summary =
            Summary { members: members.clone(), sum: sum_of(&totals(mapped.iter())), fresh: None };
        let (summaries, summary_key) =
            (lay(Held::Summary(summary), LEDGER_BYTES, summary_bytes), ContentHash::of(&[0]));
        let version = Version {
            job: Some(job),
            twin: None,
            members,
            summary_key,
            remarks: ContentHash::default(),
            summaries,
            under: Vec::new(),
            names_withdrawn: false,
            judged: Default::default(),
            fresh: Default::default(),
        }
        .into();
        let ending = Ending::Version(
            NewVersion { described: Vec::new(), store: STORE, version, moves_head: true }.into(),
        );
        let end = Change::End {
            job,
            ending,
            report: Box::default(),
            unix_ms: 0,
            provenance: None,
            profile: None,
        };
        let changes = changes.into_iter().map(|change| change.of(STORE));
        changes
            .chain([end, Change::Delivered(job)])
            .for_each(|change| self.quorum.meta.apply(&change));
        self.check_stores(&Change::Delivered(job));
    }
}
