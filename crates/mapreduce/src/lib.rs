//! The map-reduce API, and the runs, spills and merges behind it.
//!
//! The author of a job implements [`typed::MapReduce`], or else [`JobFactory`] and [`Job`], which
//! work on bytes. The engine calls three tasks, on a cluster or through [`run_locally`]:
//!
//! ```text
//! split ─map─► run ─┐                      ┌─ segment ─┐
//! split ─map─► run ─┴─flush─► map output ──┼─ segment  ├─reduce─► part
//!                                          └─ ...     ─┘ (one from each map output)
//! ```
//!
//! A job may also offer [stages](Staged), in which its map outputs stay where they were made.
//!
//! Every task stays within its [`Workspace`], whatever the number of records or segments, and
//! allocates only as it needs. The exception is a record too large for the budget, of which a few
//! copies are held. A mapper that meets one can [borrow](Workspace::borrow) memory for it.

mod api;
mod block;
mod buffer;
mod cache;
pub mod cohort;
mod division;
pub mod folder;
mod input;
pub mod kept;
mod labels;
mod layout;
mod listed_reads;
mod local;
mod look_up;
mod merge;
mod output;
mod packing;
mod partitioner;
mod paths;
pub mod pseudonyms;
mod registry;
mod run;
mod sample;
mod segment;
mod sorter;
mod stages;
mod standard_input;
mod strips;
mod tasks;
mod temp_folder;
mod threshold;
mod trial;
pub mod typed;
mod workspace;
mod writers;

pub use api::*;
pub use cache::{Cache, Make};
pub use division::{divide, sample};
pub use input::{COMPACT_PART_END, Lines, Opened, Reader, hidden_content};
pub use kept::Reusable;
pub use labels::OutputLabels;
pub use layout::{Layout, Placement, Shards};
pub use listed_reads::list_reads;
pub use local::{
    AFTER_A_PAUSE, Arriving, LocalOptions, LocalOutput, MappedFiles, compare_files, run_locally,
    run_locally_as,
};
pub use look_up::{Answer, Holders, LocalHolders, LookUp};
pub use output::{
    Manifest, OutputFormat, PartBytes, PartFile, PlainParts, assemble, assemble_in_shards,
    write_indexes, write_set_aside,
};
pub use registry::Registry;
pub use run::{DetachedRun, Extent, Run};
pub use sluice_protocol::{
    Accumulators, BadFiles, Blame, Cautions, ContentHash, ContentHasher, Descent, Exclusive,
    Failure, FileKind, FileReads, Fingerprint, FirstReads, JobId, KeyRange, Lane, Legend, Names,
    OnDemand, PartitionBounds, Program, Reach, RecordBoundaries, RecordTotals, Roster, Selection,
    SelectionPlan, Selectivity, Sequence, SkewSample, Skips, Staging, StoredRecords, TaskWarnings,
    tails, tsv_cell,
};
pub use sluice_protocol::{
    AnchorSampler, Anchors, ReadContent, ReadName, ReadPlace, ReadSample, ReadSampler, ReadSketch,
    ReadSketcher, SequenceFormat,
};
pub use sluice_protocol::{
    DeclaredGroup, FilePart, FileRule, Inspection, LabelRules, Naming, PersonId, Sheet, SheetLines,
    Whose, name_hash,
};
pub use sluice_protocol::{Footprint, ReadLister};
pub use sorter::Sorter;
pub use stages::{
    Append, Base, StageInput, Staged, stage_finish, stage_forward, stage_map, stage_reduce,
};
pub use standard_input::{is_standard_input, open_argument};
pub use strips::{
    Excerpt, Landmark, PartStrip, SharesReduces, join_strips, landmarks, write_strip,
};
pub use tasks::{
    FlushInput, MapResult, catching_panics, flush, map, merge_ahead, merge_partitions, reduce,
    repartition,
};
pub use temp_folder::{TempFolder, remove_tree};
pub use threshold::Threshold;
pub use trial::trial;
pub use workspace::{LocalPool, LookUpMemory, MemoryLoan, MemoryPool, Workspace};
pub use writers::{is_local_and_may_hide_writes, local_disk, shows_next_write};
