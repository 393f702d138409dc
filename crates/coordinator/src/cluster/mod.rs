//! What all of the leader's work shares: the nodes, the blobs, the slots, and the way out for
//! commands.
//!
//! Anyone may look at the metadata, the settings, the workers, the replicas and the slot table. They
//! change only through the operations of these modules, which keep them in step. Each part keeps
//! its fields to its own module, and [`Cluster`] only passes news between the parts.
//!
//! | module | holds |
//! |---|---|
//! | `term` | when this leader began, and the ids that it gives out |
//! | `session_table`, `sessions` | which nodes are connected, and what they are sent |
//! | `proposals`, `changes` | what is proposed to the log, and what it does when it is committed |
//! | `flows` | what is asked of the slot table, and what comes of it |
//! | [`workers`] | which workers are up, and how fast they are |
//! | `places` | which machine and rack each is in, and what its port carries |
//! | `health`, `reachability`, `links` | which workers to avoid |
//! | `lapses` | when the leader itself was held up, for which no worker is blamed |
//! | [`replicas`], `repair`, `joins`, `pending_uploads` | where each blob lies, and why it is kept |
//! | `copies`, `repair_queue` | how many copies each has and needs, and which is made next |
//! | `homes`, `holdings` | on which workers each range of a cohort store is kept together |
//! | `garbage` | which blobs are deleted, set aside or moved to a trash, and what each trash holds |
//! | `examinations` | what workers have been asked about files, and have answered |
//! | `adopted` | whether the copies of adopted files are still there |
//! | `stand_ins`, `stray_stand_ins` | the copies that are made of adopted files whose own have run low |
//! | `making_room` | when third copies give their room up to second ones |
//! | `drains` | when a draining worker may be wiped |
//! | `wipes` | when a compute-only worker has nobody's reads left |
//! | `proofs` | which copies of blobs have been read for a drain or a repeated upload |
//! | `memos` | which memos the workers have been sent |
//! | `answers` | which answers to look-ups take no slot, and which workers have been late |
//! | `expiry` | how old the outputs are |
//! | [`kept`] | which workers have kept runs of which files |
//! | `spare_runs` | when and where kept runs get spare copies |
//! | `missing_files` | which workers wait for a job's files |
//! | [`quota`] | how much of the leader each analyst has used |

mod adopted;
mod answers;
mod bookings;
mod changes;
mod chunk_hashes;
mod copies;
mod drains;
pub(crate) mod examinations;
mod expiry;
mod first_delivery;
mod flows;
mod flukes;
mod garbage;
mod health;
mod holdings;
mod homes;
mod joins;
pub(crate) mod kept;
mod labels;
mod lapses;
mod links;
pub(crate) mod list_checks;
mod making_room;
pub(crate) mod mapping_ahead;
mod memo_quorum;
mod memos;
mod missing_files;
mod pending_uploads;
mod places;
mod proofs;
mod proposals;
pub(crate) mod quota;
mod reachability;
mod recall;
mod repair;
mod repair_queue;
pub(crate) mod replicas;
mod roster;
mod session_table;
mod sessions;
pub(crate) mod shared_storage;
pub(crate) mod spare_runs;
mod stand_ins;
mod stray_stand_ins;
mod term;
mod vouched_lists;
mod wipes;
pub(crate) mod workers;

pub(crate) use flows::Moved;
pub(crate) use homes::StoreSurvey;
pub(crate) use session_table::RequestId;
pub use session_table::SessionId;

use crate::settings::Settings;
use crate::strategy::{Installments, Strategy};
use crate::tuning::*;
use kept::KeptFiles;
use missing_files::MissingFiles;
use pending_uploads::PendingUploads;
use proposals::Proposals;
use quota::Quotas;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use reachability::ReachabilityChecks;
use repair::Repair;
use replicas::Replicas;
use session_table::SessionTable;
use sluice_catalog::{Change, MetaState};
use sluice_protocol::*;
use sluice_slots::{Admission, Flow, SlotTable, Slotted, Topology};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use term::Tenure;
use workers::WorkerRegistry;

/// What a leader starts from.
pub struct LeaderInit {
    /// Its term, which a quorum has confirmed.
    pub term: Term,
    /// The metadata of a founded cluster, with every change of earlier terms applied.
    pub meta: MetaState,
    /// The operator's settings.
    pub settings: Settings,
    /// Sluice's own, unless it is being compared with others.
    pub policies: Policies,
    /// Secret random bytes. Given the same seed and events, a leader gives the same commands.
    pub seed: [u8; 32],
    /// The time, read after the election.
    pub now: Time,
    /// The wall clock at that time, in milliseconds since 1970.
    pub unix_ms: u64,
}

/// The decisions that a comparison can replace. The default is Sluice's own.
#[derive(Clone, Copy)]
pub struct Policies {
    /// Makes the rule for how many transfers run at once.
    pub admission: fn() -> Box<dyn Admission>,
    /// Picks the way in which a job's input is shared out.
    pub strategy: fn(&JobSpec) -> &'static dyn Strategy,
    /// Draws bits that even a clone of the running process would not. A simulation needs none.
    pub entropy: fn() -> u128,
    /// Runs a long computation that reads nothing of the leader's, now or on another thread.
    pub run_aside: fn(Computation),
}

/// It is told how many threads it may use, and hands its result over by its own means.
pub type Computation = Box<dyn FnOnce(usize) + Send>;

impl Default for Policies {
    fn default() -> Policies {
        Policies {
            admission: || Box::new(Slotted),
            strategy: |_| &Installments,
            entropy: || 0,
            run_aside: |work| work(1),
        }
    }
}

/// Something for the server to do. Commands are carried out in order.
#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    /// Send a message.
    Send(SessionId, FromLeader),
    /// Close a connection, after what was sent on it.
    Close(SessionId),
    /// Append a change to the log. If that fails, drop this leader.
    Propose(Change),
}

pub(crate) struct Cluster {
    term: Tenure,
    now: Time,
    settings: Settings,
    policies: Policies,
    meta: MetaState,
    log: Proposals,
    workers: WorkerRegistry,
    places: places::Places,
    sessions: SessionTable,
    reachability: ReachabilityChecks,
    links: links::Links,
    lapses: lapses::Lapses,
    sent_memos: memos::SentMemos,
    memo_quorum: memo_quorum::MemoQuorum,
    replicas: Replicas,
    trash: garbage::Trash,
    labels: labels::Labels,
    repair: Repair,
    drains: drains::Drains,
    joins: joins::Joins,
    homes: homes::Homes,
    adopted: adopted::AdoptedCopies,
    stand_ins: stand_ins::StandInUpkeep,
    examinations: examinations::Examinations,
    proofs: proofs::Proofs,
    ages: expiry::Ages,
    answers: answers::Answers,
    kept: KeptFiles,
    maps_ahead: mapping_ahead::MapsAhead,
    leftovers: mapping_ahead::Leftovers,
    chunk_hashes: chunk_hashes::ChunkHashCopies,
    spare_runs: spare_runs::SpareRuns,
    missing_files: MissingFiles,
    /// The jobs whose flows are open.
    open_jobs: BTreeMap<JobId, Arc<JobSpec>>,
    uploads: PendingUploads,
    table: SlotTable,
    quotas: Quotas,
    rng: StdRng,
    effort: Effort,
    commands: VecDeque<Command>,
}

/// How much a leader has had to do. This measures its work without a clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    /// The pieces of input, partitions, segments and workers that it has gone over, in the loops
    /// whose length grows with a job.
    pub steps: u64,
    /// How often it has listed all unmapped input of a job.
    pub listings: u64,
}

impl Cluster {
    pub fn new(
        LeaderInit { term, meta, settings, policies, seed, now, unix_ms }: LeaderInit,
    ) -> Cluster {
        let term = Tenure::new(term, meta.id_offset, now, unix_ms);
        let topology = Topology::new(meta.slots.unwrap_or(settings.slots), settings.port_rate);
        let mut table = SlotTable::new((policies.admission)(), topology, term.first_id(), now);
        table.open(Flow::Repair, "", 0);
        table.open(Flow::SpareRuns, "", sluice_slots::IDLE_PRIORITY);
        let (mut workers, mut replicas) = (WorkerRegistry::default(), Replicas::default());
        let mut kept = KeptFiles::default();
        for entry in meta.datasets.keys().filter_map(|name| meta.plain_entry(name)) {
            replicas.follow(None, Some(entry), &mut workers);
            kept.follow(None, Some(entry));
        }
        for name in &meta.draining {
            let worker = workers.named(name);
            workers[worker].draining = true;
            if let Some(seen) = meta.seen_draining.get(name) {
                workers[worker].machine.clone_from(&seen.machine);
            }
        }
        let mut cluster = Cluster {
            term,
            now,
            settings,
            policies,
            uploads: PendingUploads::inherit(&meta.uploads, now),
            sent_memos: memos::SentMemos::new(&meta),
            memo_quorum: Default::default(),
            meta,
            workers,
            places: Default::default(),
            log: Proposals::default(),
            sessions: SessionTable::default(),
            reachability: ReachabilityChecks::default(),
            links: Default::default(),
            lapses: Default::default(),
            replicas,
            trash: Default::default(),
            labels: Default::default(),
            repair: Repair::default(),
            drains: Default::default(),
            joins: Default::default(),
            homes: Default::default(),
            adopted: Default::default(),
            stand_ins: Default::default(),
            examinations: Default::default(),
            proofs: Default::default(),
            ages: expiry::Ages::new(now),
            answers: Default::default(),
            kept,
            maps_ahead: Default::default(),
            leftovers: Default::default(),
            chunk_hashes: Default::default(),
            spare_runs: Default::default(),
            missing_files: MissingFiles::new(),
            open_jobs: BTreeMap::new(),
            table,
            quotas: Quotas::default(),
            rng: StdRng::from_seed(seed),
            effort: Effort::default(),
            commands: VecDeque::new(),
        };
        cluster.recall_places();
        cluster.follow_maintenance(&Vec::from_iter(
            cluster.meta.workers.maintenance().keys().cloned(),
        ));
        cluster.follow_stores();
        cluster.recall_stand_ins();
        cluster.expect_workers();
        cluster.repair.review_soon(now);
        cluster
    }

    pub fn term(&self) -> Term {
        self.term.number()
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn meta(&self) -> &MetaState {
        &self.meta
    }

    pub fn strategy(&self, spec: &JobSpec) -> &'static dyn Strategy {
        (self.policies.strategy)(spec)
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    pub fn workers(&self) -> &WorkerRegistry {
        &self.workers
    }

    pub fn replicas(&self) -> &Replicas {
        &self.replicas
    }

    pub fn table(&self) -> &SlotTable {
        &self.table
    }

    pub fn topology(&self) -> &Topology {
        self.table.topology()
    }

    pub fn effort(&self) -> Effort {
        self.effort
    }

    /// Counts the steps of a loop whose length grows with a job.
    pub fn count_steps(&mut self, steps: u64) {
        self.effort.steps += steps;
    }

    /// Counts a listing of all of a job's unmapped input.
    pub fn count_listing(&mut self) {
        self.effort.listings += 1;
    }

    pub fn advance_to(&mut self, now: Time) {
        self.now = now;
    }

    /// A quorum has confirmed that this leader still led at `time`.
    pub fn confirm(&mut self, time: Time) {
        self.table.confirm(time);
    }

    pub fn next_command(&mut self) -> Option<Command> {
        self.commands.pop_front()
    }

    /// Puts some things in a random order, which the seed decides.
    pub fn shuffle<T>(&mut self, things: &mut [T]) {
        things.shuffle(&mut self.rng);
    }

    /// A number that no leader has used or will use.
    pub fn fresh_id(&mut self) -> u64 {
        self.term.fresh_ids(1)
    }

    pub fn unix_ms(&self) -> u64 {
        self.term.unix_ms(self.now)
    }

    pub fn is_settled(&self) -> bool {
        self.term.is_settled(self.now)
    }

    pub fn run_aside(&self, work: Computation) {
        (self.policies.run_aside)(work)
    }

    /// Whether a worker that has not been heard from in this term may merely be slow to find its
    /// leader.
    pub fn awaits_returns(&self) -> bool {
        self.now - self.term.began() < 2 * SESSION_TIMEOUT
    }

    /// Whether some worker on the roster is such, or has yet to rejoin a leader that has stood still.
    pub fn awaits_inventories(&self) -> bool {
        let is_unheard = |name: &String| {
            self.workers.find(name).is_none_or(|worker| self.workers[worker].since.is_none())
        };
        self.awaits_returns() && self.meta.workers.iter().any(is_unheard) || self.awaits_rejoins()
    }

    /// What a job will make of its input: as the last of its kind did, or else as it says itself.
    pub fn selectivity_of(&self, spec: &JobSpec) -> Selectivity {
        self.selectivity_by(spec, |_| true)
    }

    /// The same, by only those earlier jobs that are like it.
    pub fn selectivity_by(
        &self,
        spec: &JobSpec,
        is_like: impl Fn(&Profile) -> bool,
    ) -> Selectivity {
        let sane = |ratio: f64| if (0.0..1e3).contains(&ratio) { ratio } else { 0.0 };
        let said = Selectivity {
            shuffle: sane(spec.selectivity.shuffle),
            output: sane(spec.selectivity.output),
        };
        let mut profiles = self.meta.profiles.of(spec).iter().rev().filter(|it| is_like(it));
        let last = profiles.find(|it| it.input_bytes > MIN_MEASURED_INPUT_BYTES as f64);
        last.map_or(said, |profile| profile.selectivity)
    }
}
