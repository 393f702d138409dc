//! How large one request may be. `quota` limits the sum of an analyst's requests.
//!
//! A job is checked before it enters the log, because from then on every leader has to run it.

use crate::{Entry, MetaState};
use sluice_protocol::FileId;
use sluice_protocol::units::show_bytes;
use sluice_protocol::{
    BatchesRead, Cautions, DataFile, Export, ExportStep, Input, JobSpec, Location, Principal,
    Program, Refusal, Request, Sharing, Unproved,
};
use sluice_protocol::{CohortSpec, CohortUse, Copies, Legend};
pub use sluice_protocol::{encoded_size as size_of, shorten};
use std::collections::BTreeSet;

/// The longest name of a user, a worker, a machine, a token or a kind of job. These are kept for a
/// long time, and repeated in many replies.
pub const MAX_NAME_BYTES: usize = 255;
/// The longest path or file name, as in Linux.
const MAX_PATH_BYTES: usize = 4096;
/// Ports are never forgotten within a term, so clients may not name machines without end.
pub const MAX_MACHINES: usize = 1 << 14;
/// A client that uploads a block holds a slot until all of it is sent.
const MAX_BLOCK_BYTES: u64 = 1 << 30;
/// The names of the files that an adoption is to find go to every worker, on the control port.
const MAX_NAMED_FILES_BYTES: u64 = 1 << 20;
/// A repeat of an edit is recognized for as long as fewer than this many have followed it.
pub const MAX_REMEMBERED_EDITS: usize = 1000;
/// A data set remembers so many paths of files that were dropped from it.
pub const MAX_REMEMBERED_DROPS: usize = 100_000;
/// Each step of a lazy adoption goes over all of its files on the leader's thread.
pub const MAX_LAZY_FILES: usize = 50_000;
/// Of so many jobs that count a file before its copies are compared, it is known which copy they read.
pub const MAX_REMEMBERED_READERS: usize = 256;
/// A job's report names at most so many files whose copies differ.
pub const MAX_NOTED_DIFFERENCES: usize = 10;
/// Each range of a cohort store costs the leader a record in every batch, and the grid goes to every worker.
const MAX_STORE_RANGES: usize = 4096;
const MAX_GRID_BYTES: u64 = 128_000;
const MAX_ATTACHMENTS: usize = 8;
const MAX_STAGES: u32 = 8;
const MAX_WAVES: u32 = 64;
const MAX_REDUCERS: u32 = 100_000;
/// The leader keeps a record of each split.
const MAX_SPLITS: u64 = 1 << 22;
const MAX_FILES: usize = 500_000;
/// The planner's own splits are no larger than this.
const PLANNED_SPLIT_BYTES: u64 = 256 << 20;
const MAX_INPUT_BYTES: u64 = MAX_SPLITS * PLANNED_SPLIT_BYTES;
/// A job on a cohort store plans one round of files at a time, so it may read any data set of up to this size.
const MAX_COHORT_BYTES: u64 = 10_000_000_000_000_000;
/// The most blocks and adopted files that edits may give a data set.
pub const MAX_DATASET_ITEMS: u64 = 1 << 20;
/// What the leader keeps for each split of a job, and for each block of a data set.
pub const ITEM_BYTES: u64 = 48;

/// What a file adds to the size of a plan: its splits, and four more, since it costs the leader that much
/// time and memory.
pub fn plan_size(file: &DataFile) -> u64 {
    4 + match &file.location {
        Location::Blocks(blocks) => blocks.len() as u64,
        _ => file.bytes.div_ceil(PLANNED_SPLIT_BYTES).max(1),
    }
}

/// What a file counts towards its owner's metadata.
pub fn weight(file: &DataFile) -> u64 {
    let location_bytes = match &file.location {
        Location::Blocks(blocks) => ITEM_BYTES * blocks.len() as u64,
        location => size_of(location),
    };
    ITEM_BYTES + file.name.len() as u64 + location_bytes + size_of(&(&file.unproved, &file.labels))
}

/// How much a job reads.
#[derive(Clone, Copy, Debug, Default)]
pub struct InputSize {
    pub files: usize,
    pub bytes: u64,
    /// See [`plan_size`].
    pub plan_size: u64,
}

impl InputSize {
    pub(crate) fn of_file(file: &DataFile) -> InputSize {
        InputSize { files: 1, bytes: file.bytes, plan_size: plan_size(file) }
    }

    pub(crate) fn of_dataset(entry: &Entry) -> InputSize {
        let (files, totals) = (entry.dataset.files.len(), entry.totals());
        InputSize {
            files,
            bytes: totals.bytes.try_into().unwrap_or(u64::MAX),
            plan_size: totals.plan_size,
        }
    }

    pub(crate) fn add(&mut self, more: InputSize) {
        self.files += more.files;
        self.bytes = self.bytes.saturating_add(more.bytes);
        self.plan_size = self.plan_size.saturating_add(more.plan_size);
    }

    /// Refuses more than one plan can have.
    pub fn check_one_plan(self) -> Result<(), Refusal> {
        let limit = if self.bytes > MAX_INPUT_BYTES {
            format!("{} at most", show_bytes(MAX_INPUT_BYTES))
        } else if self.files > MAX_FILES || self.plan_size > 2 * MAX_SPLITS {
            format!("{MAX_FILES} files at most, in about {MAX_SPLITS} blocks")
        } else {
            return Ok(());
        };
        Err(Refusal::too_large(format!(
            "without a cohort store, a job reads {limit}; make several jobs of this one"
        )))
    }
}

/// Whether a job runs on a cohort store or not at all.
pub fn needs_store(meta: &MetaState, spec: &JobSpec) -> bool {
    let is_too_large = || meta.input_size(spec).is_ok_and(|size| size.check_one_plan().is_err());
    spec.changes.is_some() || meta.store_for(spec).is_some() && is_too_large()
}

/// How many items the leader may have to keep for a job. One that needs a store never plans the files in that.
pub fn items_of(meta: &MetaState, spec: &JobSpec) -> u64 {
    let size = meta.input_size(spec).unwrap_or_default();
    match needs_store(meta, spec) {
        true => meta.store_for(spec).map_or(size.files, |store| store.lacking_files()) as u64,
        false => size.plan_size,
    }
}

/// Checks the paths and sizes in a request, which needs no knowledge of the cluster.
pub fn check_request(request: &Request) -> Result<(), Refusal> {
    match request {
        Request::Submit(spec) | Request::Plan(spec) if !spec.legend.is_plausible() => {
            Err(Refusal::too_large(format!(
                "a job's legend has at most {} names, of {} printable bytes each",
                Legend::MAX_NAMES,
                Legend::MAX_NAME_BYTES
            )))
        }
        Request::Submit(spec) | Request::Plan(spec)
            if !spec.legend.cautions.is_plausible()
                || size_of(&spec.cohort) > Cautions::MAX_BYTES as u64 =>
        {
            Err(Refusal::too_large(format!(
                "the samples and paths that a job's options list may take {} MiB; list fewer",
                Cautions::MAX_BYTES >> 20
            )))
        }
        Request::Submit(spec) | Request::Plan(spec) => spec.inputs.iter().try_for_each(check_input),
        Request::Put { block_bytes: bytes, .. } if *bytes > MAX_BLOCK_BYTES => {
            let limit = show_bytes(MAX_BLOCK_BYTES);
            Err(Refusal::too_large(format!("a block may have {limit} at most")))
        }
        Request::Put { copies, .. } if let Err(refusal) = check_copies(*copies) => Err(refusal),
        Request::Put { files, .. } => files.iter().try_for_each(|file| check_path(&file.name)),
        Request::Adopt { options, .. } if size_of(options) > MAX_NAMED_FILES_BYTES => {
            let limit = show_bytes(MAX_NAMED_FILES_BYTES);
            Err(Refusal::too_large(format!(
                "the names of the files may take {limit} at most; add them in parts"
            )))
        }
        Request::Adopt { options, edit, .. }
            if options.is_lazy && (options.trust_copies || edit.is_some()) =>
        {
            Err(Refusal::invalid("a lazy adoption makes a new data set, and trusts no copies"))
        }
        Request::Adopt { folder, options, .. }
            if folder.starts_with("s3://")
                && (options.is_lazy
                    || options.trust_copies
                    || options.roll_call != sluice_protocol::RollCall::AnyOne) =>
        {
            Err(Refusal::invalid(format!(
                "objects are hashed before they join a data set; run `sluice data adopt NAME {folder:.200}` \
                 without --lazy, --trust-copies and --without"
            )))
        }
        Request::Adopt { folder, .. } => check_path(folder),
        Request::Share(sharing) | Request::Unshare(sharing) => check_sharing(sharing),
        Request::Settle(sluice_protocol::Settlement::SharedOptions {
            options, attached, ..
        }) => match options.bytes() + attached.as_ref().map_or(0, String::len) {
            ..=Program::MAX_OPTIONS_BYTES => Ok(()),
            _ => Err(Refusal::too_large("upload larger options as an attachment")),
        },
        Request::Settle(sluice_protocol::Settlement::CountedContent(chosen)) => {
            check_path(&chosen.file)
        }
        Request::RenderAhead { format, .. } => check_name("a format's name", format),
        Request::Examine(paths) if paths.len() > sluice_protocol::MAX_PATHS_TO_EXAMINE => {
            Err(Refusal::too_large("ask about fewer paths at a time"))
        }
        Request::Undeclared { file, .. } => check_path(file),
        Request::Examine(paths) => paths.iter().try_for_each(|path| check_path(path)),
        Request::Carry { step: sluice_protocol::Carry::Link { url, .. }, .. } => check_path(url),
        Request::Carry { step: sluice_protocol::Carry::Open(spec), .. } => {
            check_request(&Request::Submit((**spec).clone()))
        }
        Request::Consent { consent: sluice_protocol::Consent::Carry { roll, .. }, .. } => {
            roll.files.iter().try_for_each(|file| check_path(&file.name))
        }
        Request::Consent { consent, .. } | Request::Preview { consent, .. } => {
            check_labels(consent.labels().len())
        }
        Request::Descendants { labels, .. } => check_labels(labels.len()),
        Request::Export(export) => check_export(export),
        _ => Ok(()),
    }
}

fn check_labels(count: usize) -> Result<(), Refusal> {
    const MOST: usize = sluice_protocol::Consent::MAX_LABELS;
    match count {
        0..=MOST => Ok(()),
        _ => Err(Refusal::too_large(format!("name {MOST} samples at most in one command"))),
    }
}

pub(crate) fn check_copies(copies: Copies) -> Result<(), Refusal> {
    match copies.confirmed_at() {
        Copies::MIN..=Copies::MAX => Ok(()),
        _ => Err(Refusal::invalid(format!("ask for {} or {} copies", Copies::MIN, Copies::MAX))),
    }
}

fn check_sharing(Sharing { resource, with }: &Sharing) -> Result<(), Refusal> {
    check_name("what is shared", &resource.to_string())?;
    with.iter().try_for_each(|(Principal::User(name) | Principal::Group(name))| {
        check_name("the name of a user or group", name)
    })
}

fn check_export(Export { destination, setup, tasks, .. }: &Export) -> Result<(), Refusal> {
    check_name("a job's kind", &setup.kind)?;
    check_name("a format's name", &setup.format)?;
    if !Export::has_room_for(tasks)
        || setup.context.len() > Export::MAX_CONTEXT_BYTES
        || matches!(&setup.batches, BatchesRead::Of(few) if few.len() > BatchesRead::MAX_MEMBERS)
    {
        return Err(Refusal::too_large("this export is too large; ask for less at a time"));
    }
    destination.as_deref().map(check_path).transpose()?;
    if !tasks.iter().all(|task| task.step.keeps_to(destination.as_deref())) {
        return Err(Refusal::invalid("an export may write only to the destination that it names"));
    }
    if setup.look_up.is_some() && !tasks.iter().all(|task| task.step.selects()) {
        return Err(Refusal::invalid("a look-up may only select"));
    }
    // So one request costs the workers no more time and space than its output does.
    let mut parts = BTreeSet::new();
    let mut on_parts = tasks.iter().filter(|task| !matches!(task.step, ExportStep::Sum { .. }));
    if !on_parts.all(|task| parts.insert(task.part)) {
        return Err(Refusal::invalid("an export may read each part only once"));
    }
    Ok(())
}

/// A client names a shared file by its path, length and stamp, and perhaps its hash. All else that a [`DataFile`] can say
/// is for the leader to find out. The pattern names every field, so that none can be added unchecked.
fn check_input(input: &Input) -> Result<(), Refusal> {
    let Input::File(file) = input else { return Ok(()) };
    let DataFile {
        name,
        bytes: _,
        hash: _,
        location,
        unproved,
        ids,
        by_operator,
        labels,
        declared_copies: _,
        trusts_copies: _,
        on_shared_storage,
        next_readers,
        served_by,
    } = file;
    check_path(name)?;
    // A false id or hash can only have the client's own job refused.
    let has_copies = *unproved != Unproved::default()
        || *on_shared_storage
        || !next_readers.is_empty()
        || served_by.is_some()
        || ids.keys().any(|it| it != FileId::CLIENT);
    ids.values().flat_map(|id| &id.real_path).try_for_each(|path| check_path(path))?;
    match location {
        Location::Shared(plain) if !has_copies && !by_operator && *labels == Default::default() => {
            check_path(&plain.path)
        }
        _ => Err(Refusal::invalid(format!(
            "{name} is not a shared file: those have no copies on workers"
        ))),
    }
}

fn check_path(path: &str) -> Result<(), Refusal> {
    match path.len() {
        0..=MAX_PATH_BYTES => Ok(()),
        _ => Err(Refusal::too_large(format!(
            "a path may be {MAX_PATH_BYTES} bytes long at most, unlike {path:.100}..."
        ))),
    }
}

pub fn check_name(what: &str, name: &str) -> Result<(), Refusal> {
    match name.len() {
        0..=MAX_NAME_BYTES => Ok(()),
        _ => Err(Refusal::too_large(format!("{what} may be {MAX_NAME_BYTES} bytes long at most"))),
    }
}

/// A program goes to every worker on the control port, so all that is large must be attached.
fn check_program(
    Program { kind, options, shared_options, attachments, on_demand, .. }: &Program,
) -> Result<(), Refusal> {
    check_name("a job's kind", kind)?;
    if options.len().max(shared_options.bytes()) > Program::MAX_OPTIONS_BYTES
        || attachments.len() + on_demand.len() > MAX_ATTACHMENTS
    {
        return Err(Refusal::too_large(format!(
            "a job has at most {} bytes of options and {MAX_ATTACHMENTS} attachments; upload \
             larger options as an attachment",
            Program::MAX_OPTIONS_BYTES
        )));
    }
    attachments.iter().try_for_each(|it| check_name("an attachment's name", &it.name))
}

fn check_grid(cohort: &CohortSpec) -> Result<(), Refusal> {
    if cohort.grid.len() >= MAX_STORE_RANGES || size_of(&cohort.grid) > MAX_GRID_BYTES {
        return Err(Refusal::too_large(format!(
            "a cohort store has {MAX_STORE_RANGES} ranges at most, whose bounds may take {}",
            show_bytes(MAX_GRID_BYTES)
        )));
    }
    match cohort.ranges().0.is_sorted_by(|bound, next| bound < next) {
        true => Ok(()),
        false => Err(Refusal::invalid("the bounds of a cohort store's ranges must ascend")),
    }
}

/// Checks a job, and returns [its items](items_of).
pub fn check_job(meta: &MetaState, spec: &JobSpec) -> Result<u64, Refusal> {
    // Every field is named, so that none can be added without a decision about its check.
    let JobSpec {
        token,
        user,
        program,
        staged,
        stages,
        partition_bytes,
        cohort,
        // These are checked below,
        waves: _,
        reducers: _,
        copies: _,
        split_bytes: _,
        // and these in `check_request`.
        inputs: _,
        legend: _,
        // These may have any value. The quota bounds the lists, and the leader clamps the selectivity.
        priority: _,
        bound_hints: _,
        delivered_inputs: _,
        refuses_equal_inputs: _,
        stands_for_input: _,
        sets_aside_bad_files: _,
        selectivity: _,
        series: _,
        changes: _,
        reuse: _,
    } = spec;
    check_name("a token", token)?;
    check_name("a user's name", user)?;
    check_program(program)?;
    if let CohortUse::Fit(cohort) = cohort {
        check_grid(cohort)?;
    }
    if *partition_bytes == Some(0) {
        return Err(Refusal::invalid("a partition needs room for at least one byte"));
    }
    if spec.waves.is_some_and(|waves| {
        !(1..=MAX_WAVES).contains(&waves)
            || waves.saturating_mul(spec.reducers.unwrap_or(1)) > MAX_REDUCERS
    }) {
        return Err(Refusal::invalid(format!(
            "a job has 1 to {MAX_WAVES} waves, and {MAX_REDUCERS} partitions at most"
        )));
    }
    if staged.map(|it| it.stages).max(*stages) > Some(MAX_STAGES) {
        return Err(Refusal::invalid(format!("a job has {MAX_STAGES} stages at most")));
    }
    check_copies(spec.copies)?;
    if spec.reducers.is_some_and(|reducers| !(1..=MAX_REDUCERS).contains(&reducers)) {
        return Err(Refusal::invalid(format!("a job needs 1 to {MAX_REDUCERS} reducers")));
    }
    let size @ InputSize { bytes: input_bytes, .. } = meta.input_size(spec)?;
    if !needs_store(meta, spec) {
        size.check_one_plan()?;
    } else if input_bytes > MAX_COHORT_BYTES {
        let limit = show_bytes(MAX_COHORT_BYTES);
        return Err(Refusal::too_large(format!(
            "a job reads {limit} at most; make several jobs of this one"
        )));
    }
    if spec.split_bytes.is_some_and(|bytes| bytes == 0 || input_bytes / bytes > MAX_SPLITS) {
        return Err(Refusal::invalid(format!(
            "a job has {MAX_SPLITS} splits at most; make them larger"
        )));
    }
    meta.check_distinct(None, spec)?;
    Ok(items_of(meta, spec))
}
