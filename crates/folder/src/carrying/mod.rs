//! Carries a cluster's cohort store to a cohort, and back.
//!
//! ```text
//! pass a pair's proven withdrawals ─► check ─► join ─► follow names and drops ─► carry the files ─► erase, make a version
//! ```
//!
//! A name may refuse, but only lanes may erase. A command that its checks refuse has changed nothing, but for the
//! withdrawals that are proven between a data set and its own cohort. Those do not wait for whatever else is wrong.
//!
//! Every step is one commit on one side, and is chosen from what the two have then. So a command that is killed has
//! only to be repeated. A batch is [numbered anew](sluice_mapreduce::cohort::renumber) on the way, and nothing here
//! looks inside one.
//!
//! | module | has |
//! |---|---|
//! | `export`, `import` | how the records travel |
//! | `spares` | how those for other references travel |
//! | `pairs` | whether a cohort is a data set's own |
//! | `checks` | all other reasons for a refusal |
//! | `proof` | which withdrawals may pass |
//! | `withdrawals` | how they pass |
//! | `drops` | which files an export takes out |
//! | `events` | which side has the later word |
//! | `scrub` | the search for damage that ends an export |
//! | `version_7` | the names in the headers that it has listed |
//! | `columns` | how a night's sheet and remarks bear on the recorded persons |
//! | `rolls` | how the two sides' files and persons compare |

mod checks;
mod columns;
mod drops;
mod events;
mod export;
mod import;
mod pairs;
mod proof;
mod rolls;
mod scrub;
mod spares;
mod version_7;
mod withdrawals;

pub use import::Night;

use crate::settings::Settings;
use crate::{Cohort, MAX_TRIES};
use serde::Serialize;
use sluice_mapreduce::{Failure, Host, Result};
use sluice_protocol::{
    BasePart, ContentHash, ImportedBatch, LinkStep, PartitionBounds, Program, Roll, StoreOrigin,
    Transcript, WhichStore, Withdraw,
};
use std::collections::BTreeSet;
use std::path::PathBuf;

/// One data set of a cluster, which need not exist yet. Each call is one of the [steps](sluice_protocol::Carry) or
/// [consents](sluice_protocol::Consent) that a leader takes.
pub trait DataSet: Sync {
    /// Its name.
    fn name(&self) -> &str;
    /// All pages of its transcript, if it exists.
    fn transcript(&self, store: &WhichStore) -> Result<Option<Transcript>>;
    /// Makes it, without files.
    fn create(&self) -> Result<()>;
    /// Records what is known of this cohort.
    fn link(&self, step: LinkStep) -> Result<()>;
    /// Withdraws some persons by their names.
    fn withdraw(&self, request: Withdraw) -> Result<()>;
    /// Takes in a part of the cohort's roll, unless it has left this state.
    fn take_roll(&self, state: ContentHash, roll: Roll) -> Result<()>;
    /// The program of one of its stores, with all options. Its files are then in this user's cache, if they can be had.
    fn complete_program(&self, program: &Program) -> Result<Program>;
    /// Makes the store of this program, whose files this host has, with these ranges and perhaps this origin.
    fn open_store(
        &self,
        program: Program,
        host: &Host,
        ranges: &PartitionBounds,
        origin: Option<StoreOrigin>,
    ) -> Result<()>;
    /// Fails unless this user may fetch its batches.
    fn check_may_fetch(&self) -> Result<()>;
    /// Copies some blobs of one batch into new files.
    fn fetch(&self, store: u64, blobs: &[BasePart], paths: &[PathBuf]) -> Result<()>;
    /// Takes in a batch, whose blobs are these files.
    fn put(&self, batch: ImportedBatch, paths: &[PathBuf]) -> Result<()>;
}

/// What an export or an import has done.
#[derive(Debug, Default, Serialize)]
pub struct Carried {
    /// How many files' records it has carried.
    pub new_files: usize,
    /// How many the other side had already.
    pub known_files: usize,
    /// The size of the blobs that have crossed the switch.
    pub bytes: u64,
    /// The files of which the cluster has no records to export.
    pub lacking_files: Vec<String>,
    /// Those that an export has taken out of the cohort, since they have left the data set.
    pub dropped_files: BTreeSet<String>,
    /// The names that it has withdrawn from the data set, as far as that knew them.
    pub withdrawn_from_data_set: BTreeSet<String>,
    /// Whether it has erased anybody from the cohort.
    pub has_erased: bool,
    /// The cohort's version, after an export.
    pub version: Option<crate::VersionId>,
    /// The URLs of the data set's other exports in which some withdrawal has yet to be made.
    pub exports: Vec<String>,
    /// What the user should know.
    pub warnings: Vec<String>,
}

/// One export or import.
struct Errand<'a> {
    cohort: &'a Cohort,
    data_set: &'a dyn DataSet,
    /// What the data set calls the cohort.
    link: &'a str,
    store: WhichStore,
    is_export: bool,
    standing: Standing,
    carried: Carried,
}

/// How far an errand may change the two sides.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// Not at all.
    Strangers,
    /// The cohort is the data set's own, so proven withdrawals pass.
    Pair,
    /// All checks have passed.
    Joined,
}

/// The store of a data set that has a cohort's options, or else the one that an import would make.
fn store_like(data_set: &dyn DataSet, settings: &Settings) -> Result<WhichStore> {
    for store in settings.keys().skip(1).map(WhichStore::Key) {
        if data_set.transcript(&store)?.is_some_and(|transcript| transcript.store.is_some()) {
            return Ok(store);
        }
    }
    Ok(WhichStore::Key(settings.key))
}

impl Errand<'_> {
    fn transcript(&self) -> Result<Transcript> {
        let mut transcript = self.data_set.transcript(&self.store)?.ok_or_else(|| {
            let name = self.data_set.name();
            Failure::Input(format!("there is no data set {name}; `sluice data ls` lists them"))
        })?;
        version_7::withhold_doubtful_persons(&mut transcript.roll);
        Ok(transcript)
    }

    /// Runs `attempt` until it returns something. A failure stands only if neither side has changed meanwhile, since a
    /// merge, a sweep or a withdrawal may have taken away what it relied on.
    fn retrying<T>(
        &mut self,
        mut attempt: impl FnMut(&mut Self, &Transcript) -> Result<Option<T>>,
    ) -> Result<T> {
        /// So often it may fail without having carried a file.
        const MAX_SETBACKS: usize = 5;
        let mut setbacks = 0;
        let mut transcript = self.transcript()?;
        for _ in 0..MAX_TRIES {
            let packs = self.named_packs()?;
            let carried_before = self.carried.new_files;
            let failure = match attempt(self, &transcript) {
                Ok(Some(done)) => return Ok(done),
                Ok(None) => None,
                Err(failure) => Some(failure),
            };
            let later = self.transcript();
            if let Some(failure) = failure {
                setbacks = if self.carried.new_files > carried_before { 0 } else { setbacks + 1 };
                let is_unchanged =
                    later.as_ref().is_ok_and(|later| later.revision == transcript.revision)
                        && self.named_packs().is_ok_and(|later| later == packs);
                if later.is_err() || is_unchanged || setbacks == MAX_SETBACKS {
                    return Err(failure);
                }
            }
            transcript = later?;
        }
        Err(Failure::Retryable(format!(
            "other commands keep changing {} or data:{}; repeat this one when they have ended",
            self.cohort.url,
            self.data_set.name()
        )))
    }

    fn named_packs(&self) -> Result<BTreeSet<crate::pack::Pack>> {
        Ok(self.cohort.snapshot()?.manifest.packs().into_iter().copied().collect())
    }
}
