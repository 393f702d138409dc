//! What goes wrong in each scene of `failures`, and how it is mended.

use crate::bench::look_ups::{joined, printed_by};
use crate::{Fault, Lab, Node};
use anyhow::{Context, Result};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::Serialize;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

/// How long a node that is restarted stays down.
const DOWNTIME: Duration = Duration::from_secs(1);
/// How long a worker is drained before its machine is taken.
const NOTICE: Duration = Duration::from_secs(30);

/// One failure.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scene {
    Calm,
    LeaderKilled,
    LeaderStopped,
    LeaderPaused,
    LeaderCut,
    LeaderFromWorkers,
    LeaderSlowSync,
    LeaderLossy,
    LeaderFull,
    LeaderAndWorker,
    LeaderRackLost,
    FollowerPaused,
    WorkerKilled,
    WorkerPaused,
    WorkerCut,
    WorkerSlowDisk,
    WorkerSlowSync,
    WorkerSlowLink,
    WorkerLossy,
    WorkerFromClients,
    WorkerFull,
    AllFull,
    RackCut,
    RackKilled,
    Rolling,
    AllRestarted,
    AllButARack,
    AllButAScheduler,
    ThirdUnannounced,
    ThirdWithNotice,
    Tenfold,
}

/// The nodes that the scenes pick on.
pub struct Cast {
    leader: Node,
    follower: Node,
    worker: Node,
    rack: Vec<Node>,
    /// A third of the workers, from all racks.
    third: Vec<Node>,
    /// All workers in a random order, and then the schedulers, the leader last.
    all: Vec<Node>,
}

impl Cast {
    pub fn choose(lab: &Lab, rng: &mut StdRng) -> Result<Cast> {
        let (shape, leader) = (lab.shape(), lab.leader()?);
        let followers = Vec::from_iter(shape.scheduler_nodes().filter(|node| *node != leader));
        let mut all = Vec::from_iter(shape.worker_nodes());
        all.shuffle(rng);
        let worker = all[0];
        let rack = all.choose(rng).and_then(|worker| shape.rack_of(*worker));
        all.extend(followers.iter().chain([&leader]));
        Ok(Cast {
            leader,
            follower: *followers.first().context("there is only one scheduler")?,
            worker,
            rack: shape.workers_in(&rack.context("there are no racks")?),
            third: shape.worker_nodes().step_by(3).collect(),
            all,
        })
    }
}

fn each(fault: fn(Node) -> Fault, nodes: &[Node]) -> Vec<Fault> {
    nodes.iter().copied().map(fault).collect()
}

fn cut(side: &[Node], other: impl IntoIterator<Item = Node>) -> Fault {
    Fault::Partition { side: side.into(), other: other.into_iter().collect(), one_way: false }
}

fn at_once(lab: &Lab, faults: &[Fault]) -> Result<()> {
    scope(|threads| {
        let dealt = faults.iter().map(|fault| threads.spawn(|| lab.fault(fault.clone())));
        Vec::from_iter(dealt).into_iter().try_for_each(|thread| joined(thread).map(drop))
    })
}

/// The fault that ends this one, if any does.
fn remedy(fault: &Fault) -> Option<Fault> {
    Some(match *fault {
        Fault::Kill(node) | Fault::Stop(node) => Fault::Restart(node),
        Fault::Pause(node) => Fault::Resume(node),
        Fault::Partition { .. } | Fault::Loss(..) | Fault::SlowLink(..) => Fault::Heal,
        Fault::DiskFull(node, _) => Fault::DiskFull(node, false),
        Fault::SlowSync(node, _) => Fault::SlowSync(node, Duration::ZERO),
        Fault::ReadRate(node, _) => Fault::ReadRate(node, None),
        _ => return None,
    })
}

impl Scene {
    pub fn name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).expect("none is hidden").get_name().into()
    }

    /// Whether the store is read at the disks' speed, like the input. Only the victim's is then limited.
    pub fn reads_blobs_from_disk(self) -> bool {
        self == Scene::WorkerSlowDisk
    }

    /// Deals its faults, and mends them after they have lasted for `hold`.
    pub fn play(self, lab: &Lab, cast: &Cast, hold: Duration) -> Result<()> {
        let &Cast { leader, follower, worker, .. } = cast;
        let (shape, rack) = (lab.shape(), &cast.rack[..]);
        let faults = match self {
            Scene::Calm | Scene::Tenfold => Vec::new(),
            Scene::LeaderKilled => vec![Fault::Kill(leader)],
            Scene::LeaderStopped => vec![Fault::Stop(leader)],
            Scene::LeaderPaused => vec![Fault::Pause(leader)],
            Scene::LeaderCut => vec![cut(&[leader], [])],
            Scene::LeaderFromWorkers => vec![cut(&[leader], shape.worker_nodes())],
            Scene::LeaderSlowSync => vec![Fault::SlowSync(leader, Duration::from_millis(500))],
            Scene::LeaderLossy => vec![Fault::Loss(leader, 0.1)],
            Scene::LeaderFull => vec![Fault::DiskFull(leader, true)],
            Scene::LeaderAndWorker => vec![cut(&[leader, worker], [])],
            Scene::LeaderRackLost => {
                let lost = [rack, &[leader]].concat();
                lab.fault(cut(&lost, []))?;
                each(Fault::Kill, &lost)
            }
            Scene::FollowerPaused => vec![Fault::Pause(follower)],
            Scene::WorkerKilled => vec![Fault::Kill(worker)],
            Scene::WorkerPaused => vec![Fault::Pause(worker)],
            Scene::WorkerCut => vec![cut(&[worker], [])],
            Scene::WorkerSlowDisk => vec![Fault::ReadRate(worker, Some(20_000))],
            Scene::WorkerSlowSync => vec![Fault::SlowSync(worker, Duration::from_secs(5))],
            Scene::WorkerSlowLink => vec![Fault::SlowLink(worker, Some(25_000))],
            Scene::WorkerLossy => vec![Fault::Loss(worker, 0.1)],
            Scene::WorkerFromClients => vec![cut(&[worker], (0..shape.clients).map(Node::Client))],
            Scene::WorkerFull => vec![Fault::DiskFull(worker, true)],
            Scene::AllFull => {
                shape.worker_nodes().map(|node| Fault::DiskFull(node, true)).collect()
            }
            Scene::RackCut => vec![cut(rack, [])],
            Scene::RackKilled => each(Fault::Kill, rack),
            Scene::Rolling => return restart_in_turn(lab, &cast.all),
            Scene::AllRestarted => restart_all_but(lab, cast, &[])?,
            Scene::AllButARack => restart_all_but(lab, cast, rack)?,
            Scene::AllButAScheduler => restart_all_but(lab, cast, &[follower])?,
            Scene::ThirdUnannounced | Scene::ThirdWithNotice => {
                if self == Scene::ThirdWithNotice {
                    drain(lab, &cast.third)?;
                }
                lab.fault(cut(&cast.third, []))?;
                each(Fault::Destroy, &cast.third)
            }
        };
        at_once(lab, &faults)?;
        sleep(hold);
        lab.fault(Fault::Heal)?;
        at_once(lab, &Vec::from_iter(faults.iter().filter_map(remedy)))
    }
}

fn restart_in_turn(lab: &Lab, nodes: &[Node]) -> Result<()> {
    for node in nodes {
        lab.fault(Fault::Stop(*node))?;
        sleep(DOWNTIME);
        lab.fault(Fault::Restart(*node))?;
        lab.await_workers(lab.shape().workers.len())?;
        sleep(DOWNTIME / 2);
    }
    Ok(())
}

/// Returns the faults that last.
fn restart_all_but(lab: &Lab, cast: &Cast, absent: &[Node]) -> Result<Vec<Fault>> {
    at_once(lab, &each(Fault::Kill, &cast.all))?;
    sleep(DOWNTIME);
    let back = Vec::from_iter(cast.all.iter().copied().filter(|node| !absent.contains(node)));
    at_once(lab, &each(Fault::Restart, &back))?;
    Ok(each(Fault::Kill, absent))
}

/// Waits until they are drained, or the notice has run out.
fn drain(lab: &Lab, workers: &[Node]) -> Result<()> {
    let began = Instant::now();
    for worker in workers {
        printed_by(lab.sluice()?.args(["admin", "drain", &worker.to_string()]))?;
    }
    while began.elapsed() < NOTICE {
        let report = lab.nodes_report()?;
        let listed = report["workers"].as_array().into_iter().flatten();
        if listed.filter(|worker| worker["drained"] == true).count() == workers.len() {
            break;
        }
        sleep(DOWNTIME / 2);
    }
    Ok(())
}
