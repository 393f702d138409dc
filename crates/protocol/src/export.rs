//! Exports: work on the parts of an output, done by the workers that hold them.
//!
//! The client drives an export. It prepares a place on storage, asks for one task for each part,
//! and publishes the result once every task has succeeded. The leader only chooses a holder for
//! each task. Any task may run several times, even on two workers at once, because it always writes
//! the same bytes to the same place. What one worker has written to a file, the leader has another
//! read back before it tells the client. See `docs/guide/outputs.md`.

use crate::{BasePart, BlobId, ContentHash, Members, Reach, Selection, SelectionPlan};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::path::{Component, Path};
use std::sync::Arc;
use std::time::Duration;

/// How the name of a folder or prefix for unpublished output begins.
pub const STAGING_PREFIX: &str = ".sluice-";

/// The folder or prefix that holds the staging folder in which `path` lies, if it lies in one.
pub fn staged_in(path: &Path) -> Option<&Path> {
    let is_staging = |step: &&Path| {
        let name = step.file_name().unwrap_or_default();
        name.as_encoded_bytes().starts_with(STAGING_PREFIX.as_bytes())
    };
    path.ancestors().find(is_staging)?.parent()
}

/// Some tasks on one job's output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Export {
    /// The name that the output has in the catalog, or will have.
    pub dataset: String,
    /// The folder or prefix where the client will publish what the tasks write, if they write. The
    /// audit log records it.
    pub destination: Option<String>,
    /// What all of the tasks need.
    pub setup: Arc<ExportSetup>,
    /// The tasks, which may run in any order.
    pub tasks: Vec<ExportTask>,
}

impl Export {
    /// The most tasks in one request.
    pub const MAX_TASKS: usize = 2048;
    /// The longest [`ExportSetup::context`], which goes to every holder on the control port.
    pub const MAX_CONTEXT_BYTES: usize = 1 << 20;
    const MAX_TASKS_BYTES: usize = 8 << 20;
    /// The longest [`Exported::Answer`].
    pub const MAX_ANSWER_BYTES: u32 = 16_000;
    /// How often a worker says that a step of a look-up [advances](crate::ToLeader::StepAdvanced).
    pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
    /// A client stops writing ahead once so many rounds have failed.
    pub const MAX_FAILED_ROUNDS: u32 = 4;

    /// So many rounds of writing ahead may be under way at once. One waits for its slowest holder, and the next has others.
    pub const MAX_ROUNDS_AT_ONCE: usize = 6;

    /// How many new parts of a running job are worth a round of writing ahead. Each round makes entries in the audit log.
    pub fn parts_of_a_round(partitions: u32) -> u32 {
        partitions.div_ceil(32).max(1)
    }

    /// The longest range of an [`ExportStep::Sum`] in the last check of so many bytes. The delivery waits for the last reader,
    /// so a large part is shared among many. Each range is still worth several threads, and one request has room for all.
    pub fn range_of_last_check(total_bytes: u64) -> u64 {
        total_bytes.div_ceil(Export::MAX_TASKS as u64 / 2).max(64 << 20)
    }

    /// Whether it has no task but to plan a selection, as the first request of a look-up.
    pub fn only_plans(&self) -> bool {
        self.tasks.iter().all(|task| matches!(task.step, ExportStep::PlanSelection(_)))
    }

    /// Whether one request can hold these tasks.
    pub fn has_room_for(tasks: &[ExportTask]) -> bool {
        let bytes = postcard::serialize_with_flavor(tasks, postcard::ser_flavors::Size::default());
        tasks.len() <= Export::MAX_TASKS && bytes.is_ok_and(|it| it <= Export::MAX_TASKS_BYTES)
    }
}

/// How to read the parts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExportSetup {
    /// The kind of job that made them.
    pub kind: String,
    /// The revision of that job which is to read them. Another might render them differently.
    pub revision: u32,
    /// The job's own name for its output format.
    pub format: String,
    /// What that format reads of a version.
    pub batches: BatchesRead,
    /// What an earlier task learned from the first part, such as the names of the columns.
    pub context: Vec<u8>,
    /// The prefixes on S3 that are shared with the user for writing, which the leader fills in.
    /// Workers write under no others. `None` is all of their roots.
    pub prefixes: Option<Vec<String>>,
    /// If this is a look-up and no delivery, what it reads.
    pub look_up: Option<Reach>,
}

impl ExportSetup {
    /// What may be read.
    pub fn reach(&self) -> Reach {
        self.look_up.unwrap_or(Reach::Rows)
    }
}

/// Which batches of a [version](crate::CohortSpec) a format reads, besides the summary.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum BatchesRead {
    /// Every one.
    #[default]
    All,
    /// Every one, and the layers of the store's [index](crate::IndexOrder) that the worker has.
    Indexed,
    /// Those that have a label which is new or has changed.
    Fresh,
    /// Those that have any of these members.
    Of(Members),
    /// None.
    None,
}

impl BatchesRead {
    /// The most that [`BatchesRead::Of`] may name.
    pub const MAX_MEMBERS: usize = 1024;
}

/// One step, on a worker that holds one part.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExportTask {
    /// The client's name for it, which comes back with its result.
    pub id: u32,
    /// The part, by its place in the output.
    pub part: u32,
    /// Its hash. Before the commit a part may be replaced, and the task is then refused.
    pub hash: Option<ContentHash>,
    /// What to do.
    pub step: ExportStep,
}

/// What a holder does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum ExportStep {
    /// Read the context for [`ExportStep::Write`] from the first part.
    ReadHeader,
    /// Take from the first part what begins each further shard of the output.
    ReadPrologue,
    /// Check a selection against the first part, and make the plan for [`ExportStep::Select`].
    PlanSelection(Selection),
    /// Make the part's answer to a selection, which is then sent to the client.
    Select,
    /// Render the part onto the holder's own disk, to learn its length.
    Render,
    /// Write the rendered part at `offset` of the `target`, and the format's trailer too if it
    /// `ends_file`. It fails unless the rendering is as `expected`.
    Write { target: Target, offset: u64, ends_file: bool, expected: Option<Rendering> },
    /// Read back what lies at `offset` of the `file`. Any worker that mounts it can do this.
    Check { file: Secret, offset: u64, expected: Rendering },
    /// The same for a range whose hash is not known. Only the [CRC](ReadBack::crc) of the result counts.
    Sum { file: Secret, offset: u64, bytes: u64 },
}

impl ExportStep {
    /// Whether it may be taken before the job's commit. It then shows no row, except in a hidden folder of the job's owner.
    pub fn may_precede_commit(&self, is_for_owner: bool) -> bool {
        use ExportStep::*;
        match self {
            ReadHeader | Render | Write { target: Target::Upload(..), .. } => true,
            Write { target: Target::File(_), .. } | Check { .. } | Sum { .. } => is_for_owner,
            ReadPrologue | PlanSelection(_) | Select => false,
        }
    }

    /// How many bytes it reads back, if that is all that it does. It then needs neither the part nor a holder of it.
    pub fn bytes_read_back(&self) -> Option<u64> {
        match self {
            ExportStep::Check { expected, .. } => Some(expected.bytes),
            ExportStep::Sum { bytes, .. } => Some(*bytes),
            _ => None,
        }
    }

    /// Whether it is one of the two steps of a look-up.
    pub fn selects(&self) -> bool {
        matches!(self, ExportStep::PlanSelection(_) | ExportStep::Select)
    }

    /// Whether it only gathers fragments, and so has no use for its part.
    pub fn only_gathers(&self) -> bool {
        matches!(self, ExportStep::Write { target: Target::Upload(_, UploadAs::Gathered(_)), .. })
    }

    /// Whether all that it writes or reads back is staged for publication at `destination`.
    pub fn keeps_to(&self, destination: Option<&str>) -> bool {
        let is_plain = |path: &Path| path.components().all(|step| step != Component::ParentDir);
        let destination = destination.map(Path::new).filter(|it| is_plain(it));
        match self {
            ExportStep::Write { target: Target::File(Secret(file)), .. }
            | ExportStep::Check { file: Secret(file), .. }
            | ExportStep::Sum { file: Secret(file), .. } => {
                let beside = staged_in(file.as_ref()).filter(|_| is_plain(file.as_ref()));
                destination.zip(beside).is_some_and(|(it, beside)| it.starts_with(beside))
            }
            ExportStep::Write { target: Target::Upload(upload, _), .. } => {
                destination.is_some_and(|it| upload.prefix() == Some(it))
            }
            ExportStep::ReadHeader
            | ExportStep::ReadPrologue
            | ExportStep::PlanSelection(_)
            | ExportStep::Select
            | ExportStep::Render => true,
        }
    }
}

/// An unpublished file that the client has made for the workers to fill.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Target {
    /// A file on mounted storage, by a path that nobody else can guess.
    File(Secret),
    /// An object on S3, and what one part is to become of it.
    Upload(MultipartUpload, UploadAs),
}

/// What a part becomes in a multipart upload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum UploadAs {
    /// The chunks that lie wholly within it, and a fragment for each of its ends.
    Cut(Cut),
    /// Nothing of the part itself: these fragments become the chunk that has this number.
    Gathered((u32, Vec<Fragment>)),
}

/// How the ends of a file's chunks cut one part.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// What belongs to a chunk that an earlier part began.
    pub head_bytes: u64,
    /// The number of the first whole chunk, from 0.
    pub first: u32,
    /// The length of each whole chunk.
    pub lengths: Vec<u64>,
    /// What belongs to a chunk that a later part will end.
    pub tail_bytes: u64,
}

/// An S3 multipart upload, which only the client that began it completes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MultipartUpload {
    /// The object that it will become, as `s3://bucket/key`.
    pub url: String,
    /// The id that S3 gave it.
    pub id: Secret,
    /// The hidden prefix under which fragments wait to be gathered.
    pub scratch: String,
    /// What the names under `scratch` are derived from. Whoever can list the bucket can learn the
    /// other fields, but not this one.
    pub key: Secret,
}

impl MultipartUpload {
    /// S3 wants every chunk but the last to have this length at least. It calls chunks parts.
    pub const MIN_CHUNK_BYTES: u64 = 5 << 20;
    /// A chunk is held in memory.
    pub const MAX_CHUNK_BYTES: u64 = 512 << 20;
    /// S3 takes no more chunks than this.
    pub const MAX_CHUNKS: u64 = 10_000;

    /// The output's prefix, which must hold both the object and, directly, `scratch`.
    pub fn prefix(&self) -> Option<&Path> {
        let scratch = Path::new(&self.scratch);
        staged_in(scratch)
            .filter(|it| Some(*it) == scratch.parent() && Path::new(&self.url).starts_with(it))
    }
}

/// Bytes that fill no chunk, and are an object of their own until they are gathered into one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fragment {
    /// Where they belong in the file.
    pub offset: u64,
    /// Their length.
    pub bytes: u64,
    /// Their hash, as they left the worker.
    pub hash: ContentHash,
}

/// Text that gives access to something, and so is never printed.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<secret>")
    }
}

/// One try at a task, as a worker is told of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExportOrder {
    /// Names this try. It is also the id of the blob that [`ExportStep::Select`] makes.
    pub number: u64,
    /// How to read the part.
    pub setup: Arc<ExportSetup>,
    /// What to do.
    pub step: ExportStep,
    /// The part.
    pub blob: BlobId,
    /// Its hash in the catalog.
    pub hash: ContentHash,
    /// If it is the summary of a [version](crate::CohortSpec), the blobs that are read after it.
    pub batches: Option<Vec<BasePart>>,
    /// Who waits for it. That is nobody, if a part is rendered ahead.
    pub user: String,
    /// A selection of up to so many bytes is reported as an [`Exported::Answer`].
    pub answer_room: u32,
}

/// What came of a task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Exported {
    /// The [`ExportSetup::context`] for the next step.
    Context(Vec<u8>),
    /// The plan of a selection.
    Planned(Box<SelectionPlan>),
    /// The blob that holds what was selected, with its length and hash, unless that is nothing.
    Selected(Option<(BlobId, u64, ContentHash)>),
    /// What the part is like in the user's format.
    Rendered(Rendering),
    /// The bytes are durable on storage.
    Written(Written),
    /// The range has been read back. It is `None` if it differs from what was expected.
    Checked(Option<ReadBack>),
    /// What a look-up has selected, if it is small enough to take no slot.
    Answer(Vec<u8>),
}

/// A part as the user gets it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rendering {
    /// Its length.
    pub bytes: u64,
    /// Its hash.
    pub hash: ContentHash,
}

impl Rendering {
    /// The length and the hash of this content.
    pub fn of(content: &[u8]) -> Rendering {
        Rendering { bytes: content.len() as u64, hash: ContentHash::of(content) }
    }
}

/// What a machine says of a range that it has read back and found intact.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadBack {
    /// The hash of its first and last few bytes, by which the client makes sure that it sees the same.
    pub ends: ContentHash,
    /// Its CRC-64. Unlike their hashes, those of a file's ranges add up to the file's.
    pub crc: u64,
}

/// What a task has put on storage.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Written {
    /// How much.
    pub bytes: u64,
    /// The part's piece of the file's index, if the format has one.
    pub index: Vec<u8>,
    /// The chunks of an upload that it wrote: their numbers from 0, and their ETags.
    pub chunks: Vec<(u32, String)>,
    /// The fragment that it wrote, unless that was empty.
    pub fragment: Option<Fragment>,
    /// The second fragment, if both ends of a [`Cut`] made one.
    pub second_fragment: Option<Fragment>,
    /// The leader fills this in, if a machine other than the writer has found the part in its file.
    pub read_back: Option<ReadBack>,
}

/// The direction of a worker's access to shared storage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StorageAccess {
    /// From the storage to the worker.
    Read,
    /// From the worker to the storage.
    Write,
}
