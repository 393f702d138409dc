//! The words that Sluice's nodes exchange. Plain data: no sockets, no clock, no decisions.
//!
//! Every worker and every client keeps one *session* with the leader. It opens with a [`Hello`],
//! after which [`ToLeader`] messages go to the leader and [`FromLeader`] messages come back, each
//! direction in order. Nothing is resent within a session. When one breaks, the node opens another
//! and says again all that it holds, so a dropped connection, a restart and a change of leader are
//! the same event.
//!
//! ```text
//! split ─map─► run ─flush─► map output ═ segments ═► partition ─reduce─► part ═► second copy
//! ```

mod access;
mod account;
mod bad_files;
mod blob_label;
mod carrying;
mod cautions;
mod cohort;
mod copy_list;
mod data;
mod division;
pub mod encoding;
mod exclusive;
mod export;
mod file_version;
mod fingerprint;
mod folder_rules;
mod hash;
mod histogram;
mod id_map;
mod ids;
mod job;
mod kept;
mod labels;
mod lanes;
mod legend;
mod links;
mod loan;
mod look_up;
mod matching;
mod members;
mod memo;
mod number_set;
mod profile;
mod quorum;
mod read_sample;
mod refusal;
mod renamed_reads;
mod request;
mod roster;
mod session;
mod sheet;
mod size;
mod stage;
mod store_status;
mod sweep;
mod task;
mod time;
mod trace;
mod transfer;
mod trial;
mod tsv;
pub mod units;
mod weighed;

pub use access::*;
pub use account::*;
pub use bad_files::BadFiles;
pub use blob_label::{BlobLabel, LabelledIds, OwnerId};
pub use carrying::*;
pub use cautions::*;
pub use cohort::*;
pub use copy_list::*;
pub use data::*;
pub use division::*;
pub use exclusive::Exclusive;
pub use export::*;
pub use file_version::*;
pub use fingerprint::*;
pub use folder_rules::{FileKind, INDEX_EXTENSIONS, Subfolders, has_extension};
pub use hash::*;
pub use histogram::Histogram;
pub use id_map::{IdMap, id_ranges};
pub use ids::*;
pub use job::*;
pub use kept::*;
pub use labels::*;
pub use lanes::*;
pub use legend::*;
pub use links::{LinkName, MIN_PORT_RATE, UplinkStatus, Uplinks, check_port_rate};
pub use loan::*;
pub use look_up::{Parts, Reach, Selection, SelectionPlan, StoredRecords, Topic, TopicOutput};
pub use matching::*;
pub use members::{MemberId, Members};
pub use memo::*;
pub use profile::*;
pub use quorum::*;
pub use read_sample::{AnchorSampler, Anchors, KeyKind, PackedSample, ReadSketch, ReadSketcher};
pub use read_sample::{Footprint, ReadComparison, ReadList, ReadLister, ReadQuery, Span, Suspects};
pub use read_sample::{ReadContent, ReadName, ReadPlace, ReadSample, ReadSampler};
pub use refusal::*;
pub use request::*;
pub use roster::{Absent, RollCall, RosterEdit, Storage};
pub use session::*;
pub use sheet::*;
pub use size::*;
pub use stage::*;
pub use store_status::{ErasureWait, StoreRoom, StoreStatus, VersionStatus};
pub use sweep::*;
pub use task::*;
pub use time::*;
pub use trace::*;
pub use transfer::*;
pub use trial::*;
pub use tsv::tsv_cell;
