//! A [cohort store](sluice_mapreduce::cohort) that lives in a folder or on S3, and needs no cluster.
//!
//! The layers, the tasks that make them, the rules for persons and the look-ups are those of a cluster. This crate only
//! takes the place of the catalog and of the workers' disks.
//!
//! ```text
//! log/        a manifest for each commit. They have no names, and are never deleted.
//! confirmed/  the receipt of the latest manifest
//! data/       packs of layers: the settings, the register, the batches and the versions' sums
//! ```
//!
//! Any number of processes may use a cohort at once. Each works from one manifest, and begins again if that has been
//! overtaken in a way that matters. Every call blocks its thread.
//!
//! | module | has |
//! |---|---|
//! | `carrying` | the export of a cluster's store, and the import into one |
//! | `questions`, `changes` | what is read out of a version |
//! | `add`, `round`, `consent`, `update`, `upkeep`, `indexing`, `sweep`, `verify` | the commands |
//! | `register`, `settings`, `stored_files` | the files and whose they are; the job's options; its reference |
//! | `pack`, `reader` | how layers are stored and checked |
//! | `log`, `chain`, `manifest`, `patches` | commits and tickets; finding the latest commit; how it is stored |
//! | `place` | the folder or the bucket |

mod add;
mod carrying;
mod chain;
mod changes;
mod consent;
mod deliveries;
mod division;
mod growth;
mod indexing;
mod input;
mod listing;
mod log;
mod manifest;
mod old_versions;
mod pack;
mod patches;
mod place;
mod questions;
mod reader;
mod register;
mod round;
mod same_reads;
mod set_aside;
mod settings;
mod stored_files;
mod sweep;
mod update;
mod upkeep;
mod verify;

pub use add::{Added, Addition};
pub use carrying::{Carried, DataSet, Night};
pub use changes::Since;
pub use consent::Withdrawn;
pub use input::{Source, check_names_differ};
pub use listing::{ListedFile, ListedVersion, Listing};
pub use manifest::VersionId;
pub use questions::Answered;
pub use settings::Founding;
pub use sweep::{Swept, untold_withdrawal};
pub use update::Updated;
pub use verify::Verified;

use manifest::Manifest;
use place::Place;
use reader::Reader;
use sluice_mapreduce::{Failure, Registry, Result, Workspace};
use std::path::{Path, PathBuf};

/// A command gives up once other commands have made it begin so often.
const MAX_TRIES: usize = 100;

/// A cohort, by its URL.
pub struct Cohort {
    url: String,
    place: Place,
    cache: reader::Cache,
    registry: Registry,
    work: Workplace,
    /// The hash of the name under which deliveries are recorded.
    user: u64,
}

/// What a command may use of this machine.
#[derive(Clone, Debug)]
pub struct Workplace {
    /// The most tasks at once.
    pub threads: usize,
    /// For all of them together.
    pub memory_bytes: usize,
    /// A private folder for temporary files, which the caller removes.
    pub scratch: PathBuf,
}

impl Workplace {
    /// What one of its tasks may use.
    fn share(&self) -> Workspace {
        const MIN_TASK_BYTES: usize = 8 << 20;
        Workspace::new(self.scratch.clone(), MIN_TASK_BYTES.max(self.memory_bytes / self.threads))
    }
}

/// The cohort as one manifest has it.
struct Snapshot<'a> {
    manifest: Manifest,
    reader: Reader<'a>,
}

impl Cohort {
    /// Reads a folder's path or an `s3://` URL. No request is made.
    pub fn new(url: &Path, registry: Registry, work: Workplace) -> Result<Cohort> {
        Ok(Cohort {
            url: url.display().to_string(),
            place: Place::new(url)?,
            cache: Default::default(),
            registry,
            work,
            user: 0,
        })
    }

    /// The same, for a user whose changes count from her own deliveries.
    pub fn for_user(self, name: &str) -> Cohort {
        Cohort { user: sluice_protocol::name_hash(name), ..self }
    }

    fn snapshot(&self) -> Result<Snapshot<'_>> {
        let url = &self.url;
        let manifest = log::latest(&self.place)?.ok_or_else(|| {
            Failure::Input(format!(
                "{url} is no cohort; `sluice cohort init` makes one in a new folder"
            ))
        })?;
        Ok(Snapshot { manifest, reader: Reader::new(&self.place, &self.cache) })
    }

    /// Runs `attempt` on the latest manifest until it returns something. It is also run again if it has failed for want
    /// of an object, and a later manifest may do without that.
    fn retrying<T>(
        &self,
        mut attempt: impl FnMut(&Snapshot<'_>) -> Result<Option<T>>,
    ) -> Result<T> {
        let mut snapshot = self.snapshot()?;
        for _ in 0..MAX_TRIES {
            let failure = match attempt(&snapshot) {
                Ok(Some(done)) => return Ok(done),
                Ok(None) => None,
                Err(failure) if snapshot.reader.has_failed() => Some(failure),
                Err(failure) => return Err(failure),
            };
            let later = self.snapshot()?;
            if let Some(failure) = failure
                && snapshot.manifest.packs().is_subset(&later.manifest.packs())
            {
                return Err(failure);
            }
            snapshot = later;
        }
        Err(Failure::Retryable(format!(
            "other commands keep changing {}; repeat this one when they have ended",
            self.url
        )))
    }

    /// Opens a ticket for work that was planned from this snapshot, unless a withdrawal has come since, or the work no
    /// longer `applies`.
    fn ticket(
        &self,
        planned: &Snapshot<'_>,
        mut applies: impl FnMut(&mut Manifest) -> bool,
    ) -> Result<Option<log::Ticket<'_>>> {
        let consents = planned.manifest.consents;
        log::Ticket::open(&self.place, |next| Ok(next.consents == consents && applies(next)))
    }
}
