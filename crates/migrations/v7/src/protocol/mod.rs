//! The words that Sluice's nodes exchange. Plain data: no sockets, no clock, no decisions.
//!
//! Every worker and every client keeps one *session* with the leader. It opens with a `Hello`,
//! after which `ToLeader` messages go to the leader and `FromLeader` messages come back, each
//! direction in order. Nothing is resent within a session. When one breaks, the node opens another
//! and says again all that it holds, so a dropped connection, a restart and a change of leader are
//! the same event.
//!
//! ```text
//! split ─map─► run ─flush─► map output ═ segments ═► partition ─reduce─► part ═► second copy
//! ```

pub mod access;
pub mod account;
pub mod cautions;
pub mod cohort;
pub mod data;
pub mod division;
pub mod encoding;
pub mod exclusive;
pub mod export;
pub mod file_version;
pub mod fingerprint;
pub mod folder_rules;
pub mod hash;
pub mod histogram;
pub mod ids;
pub mod job;
pub mod kept;
pub mod labels;
pub mod legend;
pub mod links;
pub mod loan;
pub mod look_up;
pub mod members;
pub mod memo;
pub mod profile;
pub mod quorum;
pub mod read_sample;
pub mod refusal;
pub mod request;
pub mod roster;
pub mod session;
pub mod size;
pub mod stage;
pub mod store_status;
pub mod task;
pub mod time;
pub mod trace;
pub mod transfer;
pub mod trial;
pub mod units;
pub mod weighed;

pub use access::*;
pub use account::*;
pub use cautions::*;
pub use cohort::*;
pub use data::*;
pub use division::*;
pub use exclusive::Exclusive;
pub use export::*;
pub use file_version::*;
pub use fingerprint::*;
pub use folder_rules::{FileKind, INDEX_EXTENSIONS, Subfolders, has_extension};
pub use hash::*;
pub use histogram::Histogram;
pub use ids::*;
pub use job::*;
pub use kept::*;
pub use labels::*;
pub use legend::*;
pub use links::{LinkName, MIN_PORT_RATE, UplinkStatus, Uplinks, check_port_rate};
pub use loan::*;
pub use look_up::{Parts, Reach, Selection, SelectionPlan, StoredRecords, Topic, TopicOutput};
pub use members::{MemberId, Members};
pub use memo::*;
pub use profile::*;
pub use quorum::*;
pub use read_sample::{ReadContent, ReadName, ReadPlace, ReadSample, ReadSampler};
pub use refusal::*;
pub use request::*;
pub use roster::{Absent, RollCall, RosterEdit, Storage};
pub use session::*;
pub use size::*;
pub use stage::*;
pub use store_status::{ErasureWait, StoreRoom, StoreStatus, VersionStatus};
pub use task::*;
pub use time::*;
pub use trace::*;
pub use transfer::*;
pub use trial::*;
