//! The whole catalog, as a snapshot or a backup of versions 3 to 5 holds it.

use super::Migrate;
use super::data::{Absences, DataFile, Dataset};
use super::jobs::{JobRecord, Program};
use super::receipts::{Making, Receipts};
use super::rights::Withdrawals;
use crate::access::AccessLists;
use crate::audit::AuditLog;
use crate::bases::{LabelledFile, Layout};
use crate::protocol::encoding::since;
use crate::protocol::{self, ContentHash, JobId, Location, Role, Serial, Term};
use crate::rereads::Rereads;
use crate::{AdoptionState, PendingUpload, Profiles};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct MetaState {
    pub cluster: Option<u128>,
    pub last_job: u64,
    pub cold_start_term: Option<Term>,
    pub id_offset: u64,
    pub removed_blobs: BTreeMap<u64, u64>,
    pub jobs: BTreeMap<JobId, JobRecord>,
    pub datasets: BTreeMap<String, Entry>,
    pub slots: Option<u32>,
    pub keep_outputs: Option<Option<Duration>>,
    pub draining: BTreeSet<String>,
    pub workers: KnownWorkers,
    pub uploads: Vec<PendingUpload>,
    pub access: AccessLists,
    pub audit: AuditLog,
    pub revoked: BTreeMap<Serial, Role>,
    #[serde(with = "since::OptionalField::<4>")]
    pub profiles: Profiles,
    #[serde(with = "since::OptionalField::<5>")]
    pub receipts: Receipts,
    #[serde(with = "since::Field::<5>")]
    pub restores: Vec<u128>,
    #[serde(with = "since::Field::<5>")]
    pub cold_starts: Vec<u64>,
    #[serde(with = "since::Field::<5>")]
    pub rereads: Rereads,
    #[serde(with = "since::OptionalField::<5>")]
    pub output_ages: BTreeMap<JobId, Duration>,
    #[serde(with = "since::Field::<5>")]
    pub withdrawals: Withdrawals,
    #[serde(with = "since::OptionalField::<5>")]
    pub seen_draining: BTreeMap<String, SeenWorker>,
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
    pub machine: String,
    pub has_nothing_aside: bool,
}

impl Migrate for SeenWorker {
    type Live = crate::SeenWorker;

    fn migrate(self) -> Self::Live {
        Self::Live { machine: self.machine, has_nothing_aside: self.has_nothing_aside }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub dataset: Arc<Dataset>,
    pub identity: ContentHash,
    pub owner: String,
    pub origin: Origin,
    #[serde(with = "since::Field::<4>")]
    pub history: History,
    #[serde(with = "since::Field::<4>")]
    pub adoption: Option<LazyAdoption>,
    #[serde(with = "since::OptionalField::<4>")]
    pub provenance: Option<Arc<Provenance>>,
    #[serde(with = "since::OptionalField::<5>")]
    pub making: Option<Making>,
    #[serde(with = "since::OptionalField::<5>")]
    pub absences: Absences,
    #[serde(with = "since::OptionalField::<5>")]
    pub input_paths: Vec<String>,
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
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    pub series: ContentHash,
    pub files: Vec<LabelledFile>,
    pub supersedes: bool,
    pub layout: Layout,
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
    pub made: VecDeque<(ContentHash, ContentHash)>,
    pub undo: VecDeque<Undo>,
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
    pub last_job: JobId,
    pub removed: Vec<(usize, DataFile)>,
    pub added: usize,
    #[serde(with = "since::OptionalField::<5>")]
    pub absences: Absences,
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
    pub folder: String,
    pub options: AdoptOptions,
    pub by_operator: bool,
    pub answered: BTreeSet<String>,
    pub state: AdoptionState,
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
    pub only: Arc<BTreeSet<String>>,
    pub allow_absent: bool,
    pub trust_copies: bool,
    pub is_lazy: bool,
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
            is_lazy: self.is_lazy,
        }
    }
}

/// All names, followed by those that are gone once more, and those that are doubted twice more.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct KnownWorkers(pub Vec<String>);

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
