//! Every decision of the leader. Events and the time go in, commands come out: there are no
//! sockets, no disks and no clock here, so the same code runs in the server, the simulator and the
//! tests.
//!
//! The schedulers replicate only the [`MetaState`]: what was submitted, what was committed, and the
//! catalog. All else is in the [`Leader`]'s memory, and is rebuilt in each term from what the
//! workers say they hold.
//!
//! The modules are layers. Each uses only those below it, which the test `layers` checks.
//! Under them all lie two crates: [`sluice_catalog`], which is what is replicated, and
//! [`sluice_slots`], which decides which transfer goes next.
//!
//! | module | decides |
//! |---|---|
//! | `leader` | which event concerns whom, and what a request is answered |
//! | `job` | who maps what, when it is flushed, who reduces it, and when it may commit |
//! | `data` | how data sets are uploaded, adopted, downloaded and exported |
//! | `transfers` | how attachments and other broadcasts travel, and how slots are lent |
//! | `cluster` | which workers are up, fast and healthy, where blobs lie, and each analyst's quota |
//! | `strategy` | nothing: it is where a comparison plugs in other ways to share input out |
//! | `settings`, `tuning` | nothing: they are the operator's numbers and ours |

mod cluster;
mod data;
mod job;
mod leader;
mod lobby;
mod settings;
mod spare_time;
mod strategy;
mod transfers;
mod tuning;

pub use cluster::{Command, Computation, Effort, LeaderInit, Policies, SessionId};
pub use job::{JobAtWork, end_of_culprit, end_of_hung_job};
pub use leader::{Event, Leader};
pub use lobby::Lobby;
pub use settings::Settings;
pub use sluice_catalog::{
    AdoptionStep, Asker, Change, DatasetEdit, Ending, LazyAdoption, MetaState, PendingUpload,
    Profiles, Requested, SeenWorker, StandIn, blobs, cohort,
};
pub use spare_time::SpareTime;
pub use strategy::{Installments, JobView, Strategy};
pub use tuning::{MAX_EXCUSED, MIN_SPLIT_BYTES};
