//! The whole catalog, as a snapshot or a backup of versions 3 to 5 holds it.

use super::Migrate;
use super::data::{Absences, DataFile, Dataset};
use super::jobs::{JobRecord, Program};
use super::receipts::{Making, Receipts};
use super::rights::Withdrawals;
use crate::access::AccessLists;
use crate::audit::AuditLog;
use crate::bases::{LabelledFile, Layout};
use crate::rereads::Rereads;
use crate::{AdoptionState, PendingUpload, Profiles};
use serde::{Deserialize, Serialize};
use sluice_protocol::encoding::since;
use sluice_protocol::{self as protocol, ContentHash, JobId, Location, Role, Serial, Term};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct MetaState {
    cluster: Option<u128>,
    last_job: u64,
    cold_start_term: Option<Term>,
    id_offset: u64,
    removed_blobs: BTreeMap<u64, u64>,
    jobs: BTreeMap<JobId, JobRecord>,
    datasets: BTreeMap<String, Entry>,
    slots: Option<u32>,
    keep_outputs: Option<Option<Duration>>,
    draining: BTreeSet<String>,
    workers: KnownWorkers,
    uploads: Vec<PendingUpload>,
    access: AccessLists,
    audit: AuditLog,
    revoked: BTreeMap<Serial, Role>,
    #[serde(with = "since::OptionalField::<4>")]
    profiles: Profiles,
    #[serde(with = "since::OptionalField::<5>")]
    receipts: Receipts,
    #[serde(with = "since::Field::<5>")]
    restores: Vec<u128>,
    #[serde(with = "since::Field::<5>")]
    cold_starts: Vec<u64>,
    #[serde(with = "since::Field::<5>")]
    rereads: Rereads,
    #[serde(with = "since::OptionalField::<5>")]
    output_ages: BTreeMap<JobId, Duration>,
    #[serde(with = "since::Field::<5>")]
    withdrawals: Withdrawals,
    #[serde(with = "since::OptionalField::<5>")]
    seen_draining: BTreeMap<String, SeenWorker>,
}

impl Migrate for MetaState {
    type Live = crate::MetaState;

    fn migrate(self) -> Self::Live {
        let mut datasets = self.datasets.migrate();
        datasets.values_mut().for_each(|entry| mark_operators_files(entry, &self.audit));
        Self::Live {
            fills: Default::default(),
            lately_removed_blobs: Default::default(),
            erased_blobs: Default::default(),
            abandoned: Default::default(),
            cluster: self.cluster,
            last_job: self.last_job,
            cold_start_term: self.cold_start_term,
            id_offset: self.id_offset,
            // No worker of these versions remembers an epoch.
            earlier_epochs: BTreeSet::new(),
            removed_blobs: self.removed_blobs.into(),
            removed_hashes: Default::default(),
            expired_blobs: Default::default(),
            jobs: self.jobs.migrate(),
            datasets,
            slots: self.slots,
            keep_outputs: self.keep_outputs,
            draining: self.draining,
            workers: self.workers.migrate(),
            uploads: self.uploads,
            access: self.access,
            audit: self.audit,
            revoked: self.revoked,
            revoked_holders: BTreeSet::new(),
            profiles: self.profiles,
            receipts: self.receipts.migrate(),
            restores: self.restores,
            cold_starts: self.cold_starts,
            rereads: self.rereads,
            // Their cold starts are among their rereads.
            skipped_to: Default::default(),
            output_ages: self.output_ages,
            memos: self.withdrawals.migrate(self.id_offset),
            seen_draining: self.seen_draining.migrate(),
            places: BTreeMap::new(),
            uplinks: Default::default(),
            stores: BTreeMap::new(),
            store_room: Default::default(),
            store_copies: Default::default(),
            stand_ins: Default::default(),
            stand_in_blobs: Default::default(),
            replayed: None,
        }
    }
}

/// These versions did not record who had adopted each file. All of a data set's count as an operator's
/// if she made it, which only an open lazy adoption or else the audit log says.
pub fn mark_operators_files(entry: &mut crate::Entry, audit: &AuditLog) {
    let is_adopted = |file: &protocol::DataFile| matches!(file.location, Location::Adopted(_));
    let is_operators = || match &entry.adoption {
        Some(lazy) => lazy.by_operator,
        None => audit.was_made_by_operator(&entry.owner, &entry.dataset.name),
    };
    if entry.kept_files().any(is_adopted) && is_operators() {
        entry.kept_files_mut().for_each(|file| file.by_operator = is_adopted(file));
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SeenWorker {
    machine: String,
    has_nothing_aside: bool,
}

impl Migrate for SeenWorker {
    type Live = crate::SeenWorker;

    fn migrate(self) -> Self::Live {
        Self::Live { machine: self.machine, has_nothing_aside: self.has_nothing_aside }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    dataset: Arc<Dataset>,
    identity: ContentHash,
    owner: String,
    origin: Origin,
    #[serde(with = "since::Field::<4>")]
    history: History,
    #[serde(with = "since::Field::<4>")]
    adoption: Option<LazyAdoption>,
    #[serde(with = "since::OptionalField::<4>")]
    provenance: Option<Arc<Provenance>>,
    #[serde(with = "since::OptionalField::<5>")]
    making: Option<Making>,
    #[serde(with = "since::OptionalField::<5>")]
    absences: Absences,
    #[serde(with = "since::OptionalField::<5>")]
    input_paths: Vec<String>,
}

impl Migrate for Entry {
    type Live = crate::Entry;

    fn migrate(self) -> Self::Live {
        Self::Live {
            dataset: self.dataset.migrate(),
            identity: self.identity,
            owner: self.owner,
            origin: self.origin.migrate(),
            history: self.history.migrate(),
            adoption: self.adoption.migrate(),
            provenance: self.provenance.migrate(),
            making: self.making.migrate(),
            absences: self.absences.migrate(),
            input_paths: self.input_paths,
            index: Default::default(),
            sources: None,
            withdrawals: Arc::default(),
            searches: Vec::new(),
            has_been_counted: false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    series: ContentHash,
    files: Vec<LabelledFile>,
    supersedes: bool,
    layout: Layout,
}

impl Migrate for Provenance {
    type Live = crate::Provenance;

    fn migrate(self) -> Self::Live {
        let Provenance { series, files, supersedes, layout } = self;
        crate::Provenance {
            series,
            files,
            supersedes,
            layout,
            remarks: Arc::default(),
            is_unchecked: true,
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    Client { token: String },
    Job { program: Program, committed_unix_ms: u64 },
}

impl Migrate for Origin {
    type Live = crate::Origin;

    fn migrate(self) -> Self::Live {
        match self {
            Self::Client { token } => crate::Origin::Client { token },
            Self::Job { program, committed_unix_ms } => {
                crate::Origin::Job { program: program.migrate(), committed_unix_ms }
            }
        }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    made: VecDeque<(ContentHash, ContentHash)>,
    undo: VecDeque<Undo>,
}

impl Migrate for History {
    type Live = crate::edits::History;

    fn migrate(self) -> Self::Live {
        Self::Live {
            made: self.made,
            undo: self.undo.migrate(),
            predates_third_copies: true,
            ..Default::default()
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Undo {
    last_job: JobId,
    removed: Vec<(usize, DataFile)>,
    added: usize,
    #[serde(with = "since::OptionalField::<5>")]
    absences: Absences,
}

impl Migrate for Undo {
    type Live = crate::edits::Undo;

    fn migrate(self) -> Self::Live {
        Self::Live {
            last_job: self.last_job,
            removed: self.removed.migrate(),
            added: self.added,
            absences: self.absences.migrate(),
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct LazyAdoption {
    folder: String,
    options: AdoptOptions,
    by_operator: bool,
    answered: BTreeSet<String>,
    state: AdoptionState,
}

impl Migrate for LazyAdoption {
    type Live = crate::LazyAdoption;

    fn migrate(self) -> Self::Live {
        Self::Live {
            folder: self.folder,
            options: self.options.migrate(),
            by_operator: self.by_operator,
            answered: self.answered,
            edited: None,
            in_part: Default::default(),
            state: self.state,
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct AdoptOptions {
    only: Arc<BTreeSet<String>>,
    allow_absent: bool,
    trust_copies: bool,
    is_lazy: bool,
}

impl Migrate for AdoptOptions {
    type Live = protocol::AdoptOptions;

    fn migrate(self) -> Self::Live {
        Self::Live {
            only: self.only,
            roll_call: match self.allow_absent {
                true => protocol::RollCall::WhoeverIsUp,
                false => protocol::RollCall::Everyone,
            },
            kind: None,
            is_flat: false,
            trust_copies: self.trust_copies,
            copies: None,
            is_lazy: self.is_lazy,
        }
    }
}

/// All names, followed by those that are gone once more, and those that are doubted twice more.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct KnownWorkers(Vec<String>);

impl Migrate for KnownWorkers {
    type Live = crate::known_workers::KnownWorkers;

    fn migrate(self) -> Self::Live {
        let mut mentions = BTreeMap::<String, usize>::new();
        self.0.into_iter().for_each(|name| *mentions.entry(name).or_default() += 1);
        let gone =
            mentions.iter().filter(|(_, count)| **count % 2 == 0).map(|(name, _)| name.clone());
        Self::Live {
            gone: gone.collect(),
            all: mentions.into_keys().collect(),
            ..Self::Live::default()
        }
    }
}

#[cfg(test)]
#[test]
fn a_worker_was_listed_again_for_each_thing_that_was_known_of_it() {
    let workers = KnownWorkers("abcdbccdcd".chars().map(String::from).collect()).migrate();
    let names = |set: &BTreeSet<String>| String::from_iter(set.iter().cloned());
    assert_eq!([&workers.all, &workers.gone].map(names), ["abcd", "bc"]);
}
