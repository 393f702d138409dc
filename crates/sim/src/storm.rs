//! A small cluster at work through random faults. When they stop, every job must finish, every promised blob
//! must be back on two machines, and nothing else may be left.

use crate::client::Client;
use crate::office::Fate;
use crate::worker::{SHARED_PATH, Worker, Workload};
use crate::world::{OPERATOR, World, ms};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use sluice_protocol::*;
use sluice_schedule::{Change, Settings};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// How often each rare thing happened, so that a test can insist that it did.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Marks(pub BTreeMap<&'static str, u64>);

impl Marks {
    pub(crate) fn note(&mut self, what: &'static str) {
        *self.0.entry(what).or_default() += 1;
    }
}

/// Runs the storm of one seed.
///
/// # Panics
/// If a promise is broken.
pub fn storm(seed: u64) -> Marks {
    let (world, workers) = cluster(seed);
    weather(world, workers)
}

/// The same, but the first file cannot be split, the job's code sometimes fails, one worker cannot read shared
/// storage, and an operator drains a worker, changes the slots and removes outputs.
///
/// # Panics
/// If a promise is broken.
pub fn awkward_storm(seed: u64) -> Marks {
    let (mut world, workers) = cluster(seed);
    world.awkward = true;
    let mut requests = vec![Request::Configure(Setting::Drain("w0".into(), true))];
    for job in 1..=3 {
        let slots = world.rng.random_range(1..=world.settings.slots);
        requests.extend([Request::Configure(Setting::Slots(slots)), Request::Remove(format!("job-{job}"))]);
    }
    for request in requests {
        let mut client = Client::new([request]);
        client.gives_up = true;
        let node = world.add_node(OPERATOR.into(), "console".into(), None, Some(client));
        let delay = world.between(0, 40_000);
        world.after(delay, move |world| world.start(node));
    }
    weather(world, workers)
}

fn weather(mut world: World, workers: usize) -> Marks {
    world.stormy = true;
    let rough = world.between(5_000, 40_000);
    let mean_gap_ms = world.rng.random_range(300..4000);
    let mut time = Duration::ZERO;
    while time < rough {
        world.after(time, move |world| world.strike(workers));
        time += world.between(0, 2 * mean_gap_ms);
    }
    world.run(rough, |_| false);
    world.stormy = false;

    let clients_are_done =
        |world: &World| world.nodes.iter().flat_map(|node| &node.client).all(|it| it.script.is_empty());
    if !world.run(ms(600_000), clients_are_done) {
        let stuck =
            world.nodes.iter().flat_map(|node| &node.client).filter(|client| !client.script.is_empty());
        panic!(
            "no progress after the faults: {:?}",
            stuck.map(|it| (it.script.front(), &it.status)).collect::<Vec<_>>()
        );
    }
    for _ in 0..300 {
        world.run(ms(1000), |_| false);
        if world.untidiness(workers).is_none() {
            return world.marks;
        }
    }
    panic!("long after the last job, {}", world.untidiness(workers).unwrap_or_default());
}

/// A random cluster, whose first nodes are the workers, with clients that each run one job.
fn cluster(seed: u64) -> (World, usize) {
    let workload = Workload {
        hot_share: 0.0,
        gamma: 0.0,
        output: 0.3,
        files_a_round: 0,
        merge_speedup: 2.0,
        reading: 0.0,
        overhead_bytes: 1e4,
    };
    let mut world = World::new(seed, Settings::default(), workload);
    let rng = &mut world.rng;
    let workers = rng.random_range(3..9);
    world.workload.gamma = rng.random_range(0.05..1.0);
    world.workload.files_a_round = rng.random_range(0..3);
    world.workload.reading = rng.random();
    world.settings = Settings {
        slots: rng.random_range(1..5),
        port_rate: rng.random_range(500_000..5_000_000),
        expect_workers: if rng.random() { workers as u32 } else { 0 },
        stagger: ms(rng.random_range(0..500)),
        max_running: rng.random_range(1..4),
        max_queued: 2,
        ..Settings::default()
    };
    let sizes = (0..rng.random_range(1..6))
        .map(|_| if rng.random_bool(0.1) { 0 } else { rng.random_range(1..3_000_000) });
    world.checker.input = sizes.collect();
    for index in 0..workers {
        // Sometimes the last two share a machine.
        let machine = index - usize::from(index > 2 && index + 1 == workers && world.rng.random());
        let worker = Worker::new(world.rng.random_range(1e5..1e6), world.rng.random_range(1..3));
        world.add_node(format!("w{index}"), format!("m{machine}"), Some(worker), None);
        world.after(world.settings.stagger * index as u32, move |world| world.start(index));
    }
    for index in 0..world.rng.random_range(1..4) {
        let client = client(&mut world, format!("c{index}"), workers);
        let node = world.add_node(format!("user{}", index % 2), format!("c{index}"), None, Some(client));
        let delay = world.between(0, 8000);
        world.after(delay, move |world| world.start(node));
    }
    world.elect();
    (world, workers)
}

fn client(world: &mut World, name: String, workers: usize) -> Client {
    let files: Vec<_> =
        (0..).zip(world.checker.input.clone()).map(|(index, bytes)| (format!("f{index}"), bytes)).collect();
    let plain = PlainFile { path: String::new(), modified_ns: 0 };
    let (mut script, mut inputs) = (Vec::new(), vec![Input::Dataset(name.clone())]);
    match world.rng.random_range(0..3) {
        0 => {
            let shared = |(name, bytes)| {
                Input::File(DataFile {
                    name,
                    bytes,
                    location: Location::Shared(PlainFile { path: SHARED_PATH.into(), ..plain }),
                })
            };
            inputs = files.into_iter().map(shared).collect();
        }
        1 => {
            let block_bytes = Some(world.rng.random_range(200_000..1_000_000));
            script.push(Request::Put { name: name.clone(), token: String::new(), files, block_bytes });
        }
        _ => {
            let adopted = |(name, bytes)| {
                let copies = world.rng.random_range(1..3);
                let holders = (0..workers).choose_multiple(&mut world.rng, copies);
                let location = Location::Adopted(
                    holders.iter().map(|index| (format!("w{index}"), plain.clone())).collect(),
                );
                DataFile { name, bytes, location }
            };
            let dataset =
                Arc::new(Dataset { name: name.clone(), files: files.into_iter().map(adopted).collect() });
            world.commit(&Change::Add { dataset, owner: String::new(), token: String::new() });
        }
    }
    let strategies =
        [Strategy::Installments, Strategy::Installments, Strategy::OneInstallment, Strategy::Equal];
    script.push(Request::Submit(JobSpec {
        strategy: *strategies.choose(&mut world.rng).expect("there are some"),
        reducers: world.rng.random::<bool>().then(|| world.rng.random_range(1..10)),
        ..crate::night::spec(name, inputs)
    }));
    let mut client = Client::new(script);
    (client.fetches, client.cancels_after) =
        (true, world.rng.random_bool(0.15).then(|| world.between(0, 15_000)));
    client
}

impl World {
    fn strike(&mut self, workers: usize) {
        let (anyone, worker) =
            (self.rng.random_range(0..self.nodes.len()), self.rng.random_range(0..workers));
        let (span, interregnum) = (self.between(50, 8000), self.between(0, 3000));
        let until = self.now + span;
        let what = match self.rng.random_range(0..14) {
            0 | 1 => self.restart(anyone, span, "node killed"),
            2 => {
                // An empty disk, or an old one.
                let (keeps, blobs) = (self.rng.random_range(0.0..0.5), self.worker(worker).blobs.clone());
                blobs
                    .into_iter()
                    .for_each(|blob| _ = !self.rng.random_bool(keeps) && self.lose(worker, blob));
                self.restart(worker, span, "disk wiped or rolled back")
            }
            3 => set(&mut self.nodes[anyone].paused_until, until, "node paused"),
            4 => set(&mut self.nodes[anyone].cut_until, until, "node cut off"),
            5 => {
                let until = until + span * 4;
                set(
                    self.wires.cuts.entry((anyone.min(worker), anyone.max(worker))).or_default(),
                    until,
                    "pair cut",
                )
            }
            6 => set(&mut self.worker(worker).full_until, until, "disk full"),
            7 => set(&mut self.worker(worker).slow_until, until, "worker slowed"),
            8 => self.flip_bit(worker),
            9 => self.unseat(Fate::Killed, interregnum, "leader killed"),
            10 => self.unseat(Fate::Paused, interregnum, "leader paused"),
            11 => self.unseat(Fate::CutFromPeers, interregnum, "leader cut off"),
            12 => self.unseat(Fate::CutFromPeers, span * 2, "quorum lost"),
            _ if self.rng.random_bool(0.7) => return,
            _ => {
                (0..self.nodes.len()).for_each(|node| _ = self.restart(node, span, ""));
                self.unseat(Fate::Killed, span, "everything killed")
            }
        };
        tracing::debug!("{} fault: {what} (any {anyone}, worker {worker}, {span:?})", self.now.0);
        self.marks.note(what);
    }

    fn restart(&mut self, node: usize, after: Duration, what: &'static str) -> &'static str {
        if self.nodes[node].running {
            self.kill(node);
            self.after(after, move |world| world.start(node));
        }
        what
    }

    fn unseat(&mut self, fate: Fate, interregnum: Duration, what: &'static str) -> &'static str {
        self.depose(fate, interregnum);
        what
    }

    /// Destroys a copy, unless that would be the second loss of one blob, which nothing promises to survive.
    fn lose(&mut self, worker: usize, blob: BlobId) -> bool {
        let is_last = self.checker.synced[&blob].len() >= 2 && self.machines_with(blob).len() < 2;
        !is_last && self.worker(worker).blobs.remove(&blob)
    }

    fn flip_bit(&mut self, node: usize) -> &'static str {
        let worker = self.nodes[node].worker.as_mut().expect("it is a worker");
        if self.rng.random() {
            if let Some(holdings) = worker.jobs.values_mut().choose(&mut self.rng) {
                let received = holdings.received.iter().copied().choose(&mut self.rng);
                received.into_iter().for_each(|segment| _ = holdings.received.remove(&segment));
                let sealed =
                    holdings.sealed.keys().copied().choose(&mut self.rng).filter(|_| received.is_none());
                sealed.into_iter().for_each(|installment| _ = holdings.sealed.remove(&installment));
            }
        } else if let Some(blob) =
            worker.blobs.iter().copied().choose(&mut self.rng).filter(|blob| self.lose(node, *blob))
        {
            // The scrub comes upon it in the end, unless a reader does first.
            let delay = self.between(0, 10_000);
            self.on(node, delay, move |world| {
                if !world.worker(node).blobs.contains(&blob) {
                    world.report(node, Up::LostBlob(blob));
                }
            });
        }
        "bit flipped"
    }

    fn untidiness(&self, workers: usize) -> Option<String> {
        let promised: BTreeSet<_> = self.checker.promised.values().flatten().copied().collect();
        if let Some(blob) = promised.iter().find(|blob| self.machines_with(**blob).len() < 2) {
            return Some(format!("P3: blob {blob} is on {:?} only", self.machines_with(*blob)));
        }
        self.nodes[..workers].iter().find_map(|node| {
            let worker = node.worker.as_ref()?;
            let job =
                worker.jobs.keys().next().map(|job| format!("{} still holds files of job {job}", node.name));
            job.or(worker
                .blobs
                .difference(&promised)
                .next()
                .map(|blob| format!("{} still holds blob {blob}", node.name)))
        })
    }
}

fn set(time: &mut Time, until: Time, what: &'static str) -> &'static str {
    *time = until.max(*time);
    what
}
