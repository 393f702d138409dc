//! One night of a biobank, whose store already has its cohort. `journal/nights.md` has the model's costs.
//!
//! The store is laid on the workers' disks beforehand. From the submission on, all is as in any other run.

use super::tasks::{Held, MappedFile, Records, Summary, sum_of, totals};
use super::{DATASET, fit};
use crate::bases::labels_in;
use crate::bound::HeldFile;
use crate::client::{Client, spec};
use crate::stages::{MAP_SPEED, REDUCE_SPEED};
use crate::world::{Node, OPERATOR, World, ms};
use crate::{Cores, NightlyJob, NightlyResult};
use sluice_coordinator::cohort::{MemberKey, NewVersion, Placement, StoreChange, StoreId, Version};
use sluice_coordinator::{Change, DatasetEdit, Ending};
use sluice_plan::{Load, Mapper};
use sluice_protocol::{
    BasePart, BlobId, ContentHash, Copies, DataFile, Dataset, Edit, Input, JobId, JobSpec, LEDGER,
    Location, Member, Members, PlainFile, Request, Since,
};
use std::rc::Rc;
use std::sync::Arc;

const STORE: StoreId = StoreId(1);
const RACKS: usize = 8;
/// As `variants` divides a human genome, and as the leader makes its batches.
const RANGES: u32 = 1024;
const BATCH_MEMBERS: usize = 1024;
/// A genome at 30× as CRAM, as BAM and as pileups.
const CRAM_BYTES: f64 = 15e9;
const BAM_BYTES: f64 = 48e9;
const PILEUP_BYTES: f64 = 1.7e9;
/// The cohort's sums, and a member's entry in the ledger.
const SUMMARY_BYTES: f64 = 62e9;
const LEDGER_BYTES: f64 = 500.0;
/// So many old samples get a further lane, and so many others are withdrawn.
const TOUCHED_SAMPLES: usize = 5;

impl NightlyJob {
    /// The same machines, 256 of them, which add so many genomes to 100,000. They share 100 GB/s of storage.
    pub(crate) fn at_a_biobank(self, new_genomes: u32) -> NightlyJob {
        let (genomes, core_speed) = (f64::from(new_genomes), MAP_SPEED * CRAM_BYTES / BAM_BYTES);
        let (input_bytes, shuffle_bytes) = (genomes * CRAM_BYTES, genomes * PILEUP_BYTES);
        let merge_speedup = REDUCE_SPEED / core_speed;
        NightlyJob {
            workers: 256,
            stored_files: 100_000,
            mean_speed: 100e9 / 256.0,
            cores: Cores::Alike(core_speed),
            merge_speedup,
            load: Load { input_bytes, shuffle_bytes, output_bytes: SUMMARY_BYTES },
            staged: None,
            unsorted_every: 0,
            // The sites are made from the sums, and the new samples' columns from their pileups.
            rendering_work: (1.0 + shuffle_bytes / SUMMARY_BYTES) / merge_speedup,
            ..self
        }
    }

    pub(crate) fn run_on_store(&self, world: &mut World) -> NightlyResult {
        let workers = self.workers as usize;
        for node in 0..workers {
            let worker = world.worker(node);
            (worker.speed, worker.rack) = (self.mean_speed, Some(format!("r{}", node % RACKS)));
        }
        // A few workers of each rack stand for all that can read a file.
        let file = |sample: usize, lane: u32, bytes: f64, readers: usize| {
            let name = format!("night{lane}.{sample} s{sample}");
            let plain = PlainFile { path: format!("/adopted/{name}"), ..PlainFile::default() };
            let copy = |reader| (format!("w{}", (sample * 37 + reader) % workers), plain.clone());
            let (hash, copies) =
                (ContentHash::of(name.as_bytes()), (0..readers).map(copy).collect());
            DataFile::new(name, bytes as u64 + sample as u64, Some(hash), Location::Adopted(copies))
        };
        let dataset = |files| Dataset { name: DATASET.into(), files, copies: Copies::Default };
        let (stored, added) =
            (self.stored_files as usize, (self.load.input_bytes / CRAM_BYTES) as usize);
        let old = Vec::from_iter((0..stored).map(|sample| file(sample, 0, CRAM_BYTES, 2)));
        world.add_public(Arc::new(dataset(old.clone())));
        world.lay_store(&old, workers);

        let touched = (0..TOUCHED_SAMPLES).map(|nth| nth * stored / TOUCHED_SAMPLES);
        let lanes = touched.clone().map(|sample| file(sample, 1, CRAM_BYTES / 4.0, 4 * RACKS));
        let genomes = (stored..stored + added).map(|sample| file(sample, 0, CRAM_BYTES, 4 * RACKS));
        let added = dataset(genomes.chain(lanes).collect());
        let unread = HeldFile {
            bytes: added.files.iter().map(|file| file.bytes).sum(),
            holders: (0..workers).collect(),
        };
        let edit = Edit {
            remove: touched.map(|sample| old[stored - 1 - sample].name.clone()).collect(),
            replace: false,
        };
        let (owner, token, request, absences) = Default::default();
        world.commit(&Change::Edit(
            DatasetEdit { added, owner, edit, token, request, absences }.into(),
        ));

        world.elect();
        (0..workers).for_each(|node| world.start(node));
        world.run(ms(20_000), |_| false);
        world.leader_time.cost = self.is_charged.then(Default::default);
        let mut client = Client::new([Request::Submit(night("tonight")), Request::Trace(JobId(2))]);
        (client.fetches, client.delivery.uses_workers, client.delivery.renders) =
            (true, true, true);
        let (client, submitted) = (world.add(Node::client(OPERATOR, "client", client)), world.now);
        world.start(client);
        let mappers = vec![Mapper { start_s: 0.0, speed: self.mean_speed }; workers];
        self.await_result(world, client, submitted, &mappers, &[unread])
    }
}

fn night(token: &str) -> JobSpec {
    let spec = spec(token.into(), vec![Input::Dataset(DATASET.into())]);
    JobSpec {
        user: OPERATOR.into(),
        cohort: fit(RANGES, 0),
        changes: Some(Since::LastDelivered),
        ..spec
    }
}

fn begin(blobs: &[BasePart]) -> StoreChange {
    let ids = blobs[0].blob.0..blobs[0].blob.0 + blobs.len() as u64;
    StoreChange::Begin { ids, members: Members::default(), sources: Vec::new() }
}

impl World {
    /// Leaves the catalog and the disks as a first job over these files would, once it is delivered.
    fn lay_store(&mut self, files: &[DataFile], workers: usize) {
        let (job, spec) = (JobId(1), Arc::new(night("first")));
        let homes = |range: u32| (0..3).map(move |rank| (range as usize + rank * 85) % workers);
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
            StoreChange::Placed((0..=RANGES).map(placement).collect()),
        ];
        let mut lay = |held: Held, ledger_bytes: f64, other_bytes: f64| {
            Vec::from_iter((0..=RANGES).map(|range| {
                let blob = BlobId(1 + self.checker.stores.blobs.len() as u64);
                self.checker.stores.blobs.insert(blob, (job, range, held.clone()));
                homes(range).for_each(|home| self.store(home, blob));
                let bytes =
                    if range == LEDGER { ledger_bytes } else { other_bytes / f64::from(RANGES) };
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
            changes.push(begin(&blobs));
            changes.push(StoreChange::Append { first, files, blank: Members::default(), blobs });
        }
        let members = Members::from(0..files.len() as u32);
        let summary =
            Summary { members: members.clone(), sum: sum_of(&totals(mapped.iter())), fresh: None };
        let (summaries, summary_key) =
            (lay(Held::Summary(summary), LEDGER_BYTES, SUMMARY_BYTES), ContentHash::of(&[0]));
        changes.push(begin(&summaries));
        let version = Version {
            job: Some(job),
            twin: None,
            members,
            summary_key,
            remarks: ContentHash::default(),
            summaries,
            names_withdrawn: false,
            fresh: Default::default(),
        }
        .into();
        let ending = Ending::Version(NewVersion { store: STORE, version, moves_head: true }.into());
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
