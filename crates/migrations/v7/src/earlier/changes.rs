//! The entries of a log of versions 3 to 5.

use super::Migrate;
use super::data::{Absences, Absent, Dataset, FoundFile, HashedCopy};
use super::jobs::{Ending, JobPlan, JobReport, JobSpec};
use super::rights::{Right, Withdrawal, memos};
use super::state::{LazyAdoption, MetaState, Provenance, SeenWorker};
use crate::protocol::encoding::since;
use crate::protocol::{
    AuditEntry, BlobId, ContentHash, Credential, Division, Edit, JobId, Profile, Setting, Sharing,
    Term,
};
use crate::{Asker, FilesReread, PendingUpload};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Found(u128),
    Submit {
        spec: Arc<JobSpec>,
        unix_ms: u64,
    },
    Plan {
        job: JobId,
        plan: Arc<JobPlan>,
    },
    End {
        job: JobId,
        ending: Ending,
        report: Box<JobReport>,
        unix_ms: u64,
        #[serde(with = "since::OptionalField::<4>")]
        provenance: Option<Arc<Provenance>>,
        #[serde(with = "since::OptionalField::<4>")]
        profile: Option<Arc<Profile>>,
    },
    Add {
        dataset: Arc<Dataset>,
        owner: String,
        token: String,
        #[serde(with = "since::OptionalField::<5>")]
        absences: Absences,
    },
    Remove(String),
    Holders(Vec<(BlobId, Vec<String>)>),
    Configure(Setting),
    BeginUpload(PendingUpload),
    EndUpload(BlobId),
    RegisterWorker(String),
    ColdStart {
        term: Term,
        job_gap: u64,
        id_offset: u64,
        #[serde(with = "since::Field::<5>")]
        mark: u64,
    },
    Restore(Box<MetaState>),
    Share(Sharing),
    Unshare(Sharing),
    Audit(Vec<AuditEntry>),
    Revoke(Vec<Credential>),
    #[serde(with = "since::Variant::<4>")]
    Edit(Arc<DatasetEdit>),
    #[serde(with = "since::Variant::<4>")]
    Adoption(Arc<AdoptionStep>),
    #[serde(with = "since::Variant::<4>")]
    Divide((JobId, Division)),
    #[serde(with = "since::Variant::<5>")]
    Requested(Arc<Requested>),
    #[serde(with = "since::Variant::<5>")]
    Reread(Arc<FilesReread>),
    #[serde(with = "since::Variant::<5>")]
    SetAside(String),
    #[serde(with = "since::Variant::<5>")]
    Elapsed(Duration),
    #[serde(with = "since::Variant::<5>")]
    Secret(u128),
    #[serde(with = "since::Variant::<5>")]
    WithdrawAgain(Vec<Withdrawal>),
    #[serde(with = "since::Variant::<5>")]
    RightsChecked(()),
    #[serde(with = "since::Variant::<5>")]
    WorkersGone(Vec<String>),
    #[serde(with = "since::Variant::<5>")]
    TakenBack((String, String)),
    #[serde(with = "since::Variant::<5>")]
    Withdrawn(Vec<Right>),
    #[serde(with = "since::Variant::<5>")]
    SeenDraining(Vec<(String, SeenWorker)>),
}

impl Migrate for Change {
    type Live = crate::Change;

    fn migrate(self) -> Self::Live {
        match self {
            Self::Found(cluster) => crate::Change::Found(cluster),
            Self::Submit { spec, unix_ms } => {
                crate::Change::Submit { spec: spec.migrate(), unix_ms }
            }
            Self::Plan { job, plan } => crate::Change::Plan { job, plan: plan.migrate() },
            Self::End { job, ending, report, unix_ms, provenance, profile } => crate::Change::End {
                job,
                ending: ending.migrate(),
                report: report.migrate(),
                unix_ms,
                provenance: provenance.migrate(),
                profile,
            },
            Self::Add { dataset, owner, token, absences } => crate::Change::Add {
                dataset: dataset.migrate(),
                owner,
                token,
                absences: absences.migrate(),
            },
            Self::Remove(name) => crate::Change::Remove(name),
            Self::Holders(moves) => crate::Change::Holders(moves),
            Self::Configure(setting) => crate::Change::Configure(setting),
            Self::BeginUpload(upload) => crate::Change::BeginUpload(upload),
            Self::EndUpload(first) => crate::Change::EndUpload(first),
            Self::RegisterWorker(worker) => crate::Change::RegisterWorker(worker),
            Self::ColdStart { term, job_gap, id_offset, mark } => {
                crate::Change::ColdStart { term, job_gap, id_offset, mark }
            }
            Self::Restore(backup) => crate::Change::Restore(backup.migrate()),
            Self::Share(sharing) => crate::Change::Share(sharing),
            Self::Unshare(sharing) => crate::Change::Unshare(sharing),
            Self::Audit(entries) => crate::Change::Audit(entries),
            Self::Revoke(credentials) => crate::Change::Revoke(credentials, None),
            Self::Edit(edit) => crate::Change::Edit(edit.migrate()),
            Self::Adoption(step) => crate::Change::Adoption(step.migrate()),
            Self::Divide(division) => crate::Change::Divide(division),
            Self::Requested(requested) => crate::Change::Requested(requested.migrate()),
            Self::Reread(files) => crate::Change::Reread(files),
            Self::SetAside(name) => crate::Change::Expire(name),
            Self::Elapsed(span) => crate::Change::Elapsed(span),
            // Nothing is sealed any more, and this changes nothing.
            Self::Secret(_) => crate::Change::Audit(Vec::new()),
            Self::WithdrawAgain(held) => crate::Change::Recall(memos(held)),
            Self::RightsChecked(()) => crate::Change::RightsChecked(()),
            Self::WorkersGone(workers) => crate::Change::WorkersGone(workers),
            Self::TakenBack(_) => crate::Change::NumberSkipped,
            Self::Withdrawn(rights) => match &rights[..] {
                [Right::Absence(worker)] => crate::Change::NoteOnRoster(worker.clone()),
                // No leader wrote any other.
                _ => crate::Change::NumberSkipped,
            },
            Self::SeenDraining(workers) => crate::Change::SeenDraining(workers.migrate()),
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Requested {
    pub asker: Option<Asker>,
    pub changes: Vec<Change>,
}

impl Migrate for Requested {
    type Live = crate::Requested;

    fn migrate(self) -> Self::Live {
        Self::Live { asker: self.asker, changes: self.changes.migrate() }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct DatasetEdit {
    pub added: Dataset,
    pub owner: String,
    pub edit: Edit,
    pub token: String,
    pub request: ContentHash,
    #[serde(with = "since::OptionalField::<5>")]
    pub absences: Absences,
}

impl Migrate for DatasetEdit {
    type Live = crate::DatasetEdit;

    fn migrate(self) -> Self::Live {
        Self::Live {
            consent: None,
            added: self.added.migrate(),
            owner: self.owner,
            edit: self.edit,
            token: self.token,
            request: self.request,
            absences: self.absences.migrate(),
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum AdoptionStep {
    Begin {
        name: String,
        owner: String,
        token: String,
        adoption: LazyAdoption,
    },
    Listed(ContentHash, BTreeMap<String, Vec<FoundFile>>),
    Seal(ContentHash),
    Fail(ContentHash, String),
    Close(ContentHash),
    Hashed(Vec<(String, HashedCopy)>),
    Read(JobId, Vec<(u32, String)>),
    #[serde(with = "since::Variant::<5>")]
    Without((ContentHash, Absent)),
}

impl Migrate for AdoptionStep {
    type Live = crate::AdoptionStep;

    fn migrate(self) -> Self::Live {
        match self {
            Self::Begin { name, owner, token, adoption } => {
                crate::AdoptionStep::Begin { name, owner, token, adoption: adoption.migrate() }
            }
            Self::Listed(id, listings) => crate::AdoptionStep::Listed(id, listings.migrate()),
            Self::Seal(id) => crate::AdoptionStep::Seal(id),
            Self::Fail(id, reason) => crate::AdoptionStep::Fail(id, reason),
            Self::Close(id) => crate::AdoptionStep::Close(id),
            Self::Hashed(copies) => crate::AdoptionStep::Hashed(copies.migrate()),
            Self::Read(job, copies) => crate::AdoptionStep::Read(job, copies),
            Self::Without(absent) => crate::AdoptionStep::Without(absent.migrate()),
        }
    }
}
