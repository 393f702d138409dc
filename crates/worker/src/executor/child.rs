//! The executor's side: a process that does as its worker says, until that hangs up.

use super::borders::{Borders, WithBorders};
use super::channel::Channel;
use super::read_step::ReadStep;
use super::{
    BaseFile, Call, FormatCall, Greeting, InputFile, MAX_READ_BYTES, Order, PartPaths, Request,
};
use crate::budget::{Budget, tune_allocator, tune_allocator_for_look_ups};
use crate::disk::compressed_part::Compressor;
use crate::files::shortcut::{Shortcut, ShortcutReader};
use crate::lock;
use rustix::process::{self, Pid, Resource, Rlimit, Signal};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sluice_mapreduce::*;
use sluice_protocol::{CohortStep, Part, Partition};
use sluice_store::{CHECK_ROOM_EVERY_BYTES, checked};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fmt, process::exit};

/// Runs an executor for the worker that is at the other end of standard input.
///
/// A worker starts its own program with [`Config::executor_arguments`](crate::Config). That
/// program must then call this, with the worker's own registry.
pub fn run_executor(registry: &Registry) -> io::Result<()> {
    let mut channel = Channel::new(io::stdin().as_fd().try_clone_to_owned()?.into());
    rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    let (Greeting { worker_pid, budget }, _) = channel.receive()?;
    confine(worker_pid, budget)?;
    let (worker, mut jobs) = (Arc::new(Worker(Mutex::new(channel), budget)), BTreeMap::new());
    let mut has_render_threads = false;
    loop {
        let Ok((order, _)) = lock(&worker.0).receive() else { return Ok(()) };
        match order {
            Order::Open { job: folder, program, host } => {
                let workspace = Workspace {
                    folder: folder.clone(),
                    memory_bytes: budget.task_bytes,
                    pool: worker.clone(),
                };
                worker.answer(|| {
                    let code = registry.open(&program, &host)?;
                    jobs.insert(folder, OpenJob { code, workspace, bounds: None });
                    Ok(())
                })
            }
            Order::Bounds { job, bounds } => {
                jobs.entry(job).and_modify(|job| job.bounds = Some(bounds));
            }
            Order::Close { job } => _ = jobs.remove::<PathBuf>(&job),
            Order::Call { job, call } => jobs[&job].call(*call, &worker),
            Order::Format { kind, format, call, part_bytes, shortcut, threads } => {
                worker.answer(|| {
                    LookUpMemory::set(matches!(call, FormatCall::Select(..)).then(|| Workspace {
                        folder: PathBuf::new(),
                        memory_bytes: budget.task_bytes,
                        pool: worker.clone(),
                    }));
                    if !has_render_threads {
                        let selects =
                            matches!(call, FormatCall::PlanSelection(_) | FormatCall::Select(..));
                        if selects && budget.is_ample() {
                            tune_allocator_for_look_ups();
                        }
                        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads);
                        pool.thread_name(|_| "render".into()).build_global().map_err(|error| {
                            Failure::Retryable(format!(
                                "cannot start the threads that render: {error}"
                            ))
                        })?;
                        has_render_threads = true;
                    }
                    run_format(
                        &*registry.output_format(&kind, &format)?,
                        call,
                        (part_bytes, shortcut),
                        &worker,
                    )
                    .map_err(sluice_storage::failure_of)
                })
            }
        }
    }
}

fn run_format(
    format: &dyn OutputFormat,
    call: FormatCall,
    (bytes, shortcut): (u64, Option<Shortcut>),
    worker: &Worker,
) -> io::Result<Vec<u8>> {
    let file = InputFile { name: String::new(), bytes, identity: None, stamp: None, shortcut };
    let mut file = SplitFile::new(file, worker);
    file.blob_ends.extend(file.shortcut.iter().flat_map(ShortcutReader::keep_layers_open));
    let part = PartBytes { file: &file, bytes };
    let out = &mut io::BufWriter::with_capacity(MAX_READ_BYTES / 4, worker);
    let returned = match call {
        FormatCall::ReadHeader => format.read_header(part)?,
        FormatCall::Prologue => format.prologue(part)?,
        FormatCall::WritePart(header) => format.write_part(part, &header, out)?,
        FormatCall::PlanSelection(selection) => {
            postcard::to_stdvec(&format.plan_selection(part, &selection)?)
                .map_err(io::Error::other)?
        }
        FormatCall::Select(plan, reach) => {
            format.select(part, &plan, reach, out).map(|()| Vec::new())?
        }
    };
    out.flush().map(|()| returned)
}

/// Ties this process's life to its worker's, and limits its memory.
fn confine(worker_pid: i32, budget: Budget) -> io::Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if process::getppid() != Pid::from_raw(worker_pid) {
        return Err(io::Error::other("the worker has ended"));
    }
    // A terminal and systemd signal the worker and its children together. The worker ends them in
    // its own time, so that no task seems to have crashed. Unlike an ignored signal, a handler is
    // not passed on to the programs that a job starts.
    extern "C" fn ignore(_: c_int) {}
    for signal in [libc::SIGINT, libc::SIGTERM] {
        // SAFETY: the handler does nothing.
        unsafe { libc::signal(signal, ignore as *const () as usize) };
    }
    let _ = rustix::thread::set_name(c"sluice-executor");
    // If the machine runs out of memory, the kernel is to kill a task and not the worker.
    let _ = fs::write("/proc/self/oom_score_adj", "1000");
    let Rlimit { current, maximum } = process::getrlimit(Resource::Data);
    let current = Some(current.unwrap_or(u64::MAX).min(budget.executor_limit_bytes()));
    process::setrlimit(Resource::Data, Rlimit { current, maximum })?;
    tune_allocator(budget.memory_bytes);
    Ok(())
}

struct OpenJob {
    code: Box<dyn Job>,
    workspace: Workspace,
    bounds: Option<Arc<PartitionBounds>>,
}

impl OpenJob {
    fn call(&self, call: Call, worker: &Worker) {
        let (code, workspace, no_labels) = (&*self.code, &self.workspace, BTreeSet::new());
        let bounds = || self.bounds.as_deref().expect("the worker sends the bounds first");
        let about = |index, keys, labels| PartitionContext {
            index,
            keys,
            ..PartitionContext::sole(labels, workspace)
        };
        let detach = |(run, read): (Run, RecordTotals)| (run.detach(), read);
        let keys = || code.reusable().map_or(&[][..], Reusable::keys);
        let finish = |is_staged,
                      about: &PartitionContext,
                      input: &StageInput,
                      out: &mut dyn Write| match is_staged {
            true => stage_finish(code, about, input, out),
            false => reduce(code, about, &input.segments, out),
        };
        match call {
            Call::Check(file) => self.answer(worker, || {
                let borders = Borders::of(&file, &(0..0));
                let file = SplitFile::new(file, worker);
                let from_worker = &|offset, buffer: &mut [u8]| file.read_border(offset, buffer);
                let reader = &WithBorders { file: &file, borders, from_worker };
                code.check_input(&InputSplit {
                    file: reader,
                    ..file.split(0..file.bytes, None, workspace)
                })
            }),
            Call::Map { file, range, first, keep } => self.answer(worker, || {
                let borders = Borders::of(&file, &range);
                let file = SplitFile::new(file, worker);
                let from_worker = &|offset, buffer: &mut [u8]| file.read_border(offset, buffer);
                let reader = &WithBorders { file: &file, borders, from_worker };
                let split = &InputSplit { file: reader, ..file.split(range, first, workspace) };
                let bounds = self.bounds.as_deref();
                let (result, kept) = match keys().first().filter(|_| keep) {
                    Some(key) => {
                        let (result, contents) = kept::map_to_keep(code, split, bounds)?;
                        (result, Some((*key, contents)))
                    }
                    None => (map(code, split, bounds)?, None),
                };
                Ok((result.detach(), *lock(&file.reading), kept))
            }),
            Call::ListReads { file, range, query } => self.answer(worker, || {
                list_reads(code, &SplitFile::new(file, worker).split(range, None, workspace), query)
            }),
            Call::Trial { run, labels } => {
                self.answer(worker, || trial(code, run, &labels, workspace))
            }
            Call::Keys => self.answer(worker, || Ok(keys())),
            Call::Narrow { file, contents } => self.answer(worker, || {
                let contents =
                    Vec::from_iter(contents.into_iter().map(|it| it.narrow(code, &file)));
                let accepted = code.reusable().zip(contents.iter().flatten().next());
                let named = accepted.map(|(job, run)| job.named_by_group(&file, run.note()));
                Ok((contents, named.unwrap_or_default()))
            }),
            Call::Sample(rewrite) => self.answer(worker, || {
                let (run, sample, skew_sample) = rewrite.sample(code, workspace)?;
                Ok((run.detach(), sample, skew_sample))
            }),
            Call::Rewrite(rewrite) => {
                self.answer(worker, || rewrite.run(code, bounds(), workspace).map(Run::detach))
            }
            Call::Repartition(extents) => self.answer(worker, || {
                repartition(code, extents, bounds(), workspace).map(Run::detach)
            }),
            Call::MergePartitions(inputs) => self.answer(worker, || {
                merge_partitions(code, inputs, bounds(), workspace).map(Run::detach)
            }),
            Call::FlushByFile(files) => self.answer(worker, || {
                cohort::flush(code, files, bounds(), workspace).map(Run::detach)
            }),
            Call::MergeAhead(segments) => {
                self.answer(worker, || merge_ahead(code, &segments, workspace).map(detach))
            }
            Call::StageMap { stage, inputs, settled, exclusive } => self.answer(worker, || {
                stage_map(code, stage, &inputs, &settled, &exclusive, workspace).map(detach)
            }),
            Call::StageForward(inputs) => {
                self.answer(worker, || stage_forward(code, &inputs, workspace).map(detach))
            }
            Call::SamplePartition(input) => {
                self.answer(worker, || sample(code, &input.segments, &input.keys, workspace))
            }
            Call::Divide { whole, cuts, first_piece } => self.answer(worker, || {
                let pieces = (&whole.keys, &cuts[..]);
                divide(code, &whole.segments, pieces, first_piece, workspace).map(detach)
            }),
            Call::StageReduce { stage, ref input, base } => self.answer(worker, || {
                let base = OpenBase::new(base, worker);
                let about = about(input.partition, &input.keys, &no_labels);
                let about = PartitionContext { base: base.get(), ..about };
                stage_reduce(code, stage, &about, input).map(detach)
            }),
            Call::Reduce { is_staged, ref input, ref labels, base, part } => {
                self.answer(worker, || {
                    let base = OpenBase::new(base, worker);
                    let about = about(input.partition, &input.keys, labels);
                    let about = PartitionContext { base: base.get(), ..about };
                    PartFile::make(part, input.partition, worker, |out| {
                        finish(is_staged, &about, input, out)
                    })
                })
            }
            Call::Landmarks { segments, step_bytes } => {
                self.answer(worker, || landmarks(code, &segments, step_bytes))
            }
            Call::ReduceStrip { is_staged, ref input, ref labels } => self.answer(worker, || {
                let about = about(input.partition, &input.keys, labels);
                let PartStrip { file, checksum, read } =
                    write_strip(workspace, |out| finish(is_staged, &about, input, out))?;
                Ok(PartStrip { file: file.detach(), checksum, read })
            }),
            Call::JoinStrips { strips, part } => self.answer(worker, || {
                PartFile::make(part, 0, worker, |out| {
                    join_strips(code, &strips, out).map(|()| RecordTotals::default())
                })
            }),
            Call::ReduceRange { step, ref input, blobs, part, threads } => {
                self.answer(worker, || {
                    let (file, mut review) = (SplitFile::new(blobs, worker), None);
                    let blobs = PartBytes { file: &file, bytes: file.bytes };
                    let about = &about(input.partition, &input.keys, &no_labels);
                    let part = PartFile::make(part, input.partition, worker, |out| {
                        match &*step {
                            CohortStep::Append(members, label) => {
                                return cohort::append(
                                    code,
                                    members,
                                    Some((input.partition, label)),
                                    &input.segments,
                                    workspace,
                                    out,
                                );
                            }
                            CohortStep::Merge(members, label) => cohort::merge_batches(
                                code,
                                blobs,
                                members,
                                (input.partition, label),
                                out,
                            )?,
                            CohortStep::Carve(order) => {
                                review = cohort::carve(code, blobs, input.partition, order, out)?
                            }
                            CohortStep::Review(order) => {
                                review =
                                    Some(cohort::review(code, about, blobs, order, threads, out)?)
                            }
                            CohortStep::Index(order) => {
                                review = cohort::index(code, blobs, order, workspace, out)?
                            }
                            CohortStep::Recall(order) => {
                                review = Some(cohort::recall(blobs, &order.earlier, out)?)
                            }
                            CohortStep::Summarize(order) => {
                                cohort::summarize(code, about, blobs, order, out)?
                            }
                        }
                        Ok(RecordTotals::default())
                    })?;
                    Ok((part, review))
                })
            }
        }
    }

    /// Does some work, and passes on the job's warnings before its result.
    fn answer<T: Serialize>(&self, worker: &Worker, work: impl FnOnce() -> Result<T>) {
        worker.answer(|| {
            let result = work();
            let warnings = self.code.take_warnings();
            warnings.iter().for_each(|warning| worker.tell(Request::Warn, warning.as_bytes()));
            result
        })
    }
}

/// The worker, as its executor sees it. If it has gone, there is nothing left to do but exit.
struct Worker(Mutex<Channel>, Budget);

impl Worker {
    fn tell(&self, request: Request, payload: &[u8]) {
        lock(&self.0).send(&request, payload).unwrap_or_else(|_| exit(1))
    }

    fn ask<A: DeserializeOwned, T>(&self, request: Request, take: impl FnOnce(A, &[u8]) -> T) -> T {
        let mut channel = lock(&self.0);
        let sent = channel.send(&request, &[]);
        let (answer, payload) = sent.and_then(|()| channel.receive()).unwrap_or_else(|_| exit(1));
        take(answer, payload)
    }

    /// Does what the worker has asked for, and sends the result.
    fn answer<T: Serialize>(&self, work: impl FnOnce() -> Result<T>) {
        let result = postcard::to_stdvec(&catching_panics(work));
        self.tell(Request::Return, &result.expect("plain data can be written"));
    }
}

/// What a format writes goes to the worker, which knows where it belongs.
impl Write for &Worker {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (bytes, mut channel) = (&bytes[..bytes.len().min(MAX_READ_BYTES)], lock(&self.0));
        let sent = channel.send(&Request::Write, bytes);
        let (written, _): (Result<()>, _) =
            sent.and_then(|()| channel.receive()).unwrap_or_else(|_| exit(1));
        written.map(|()| bytes.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl MemoryPool for Worker {
    fn total_bytes(&self) -> usize {
        self.1.pool_bytes()
    }

    fn lend(&self, bytes: usize) {
        self.ask(Request::Borrow(bytes), |(), _| ())
    }

    fn take_back(&self, _: usize) {
        self.tell(Request::Repay, &[])
    }
}

impl fmt::Debug for Worker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.1.fmt(f)
    }
}

/// What a reducer reads of the job's base.
struct OpenBase<'a> {
    settled: BTreeSet<String>,
    part: Option<SplitFile<'a>>,
}

impl<'a> OpenBase<'a> {
    fn new(BaseFile { settled, part }: BaseFile, worker: &'a Worker) -> Self {
        OpenBase { settled, part: part.map(|file| SplitFile::new(file, worker)) }
    }

    fn get(&self) -> Base<'_> {
        let part = self.part.as_ref().map(|file| PartBytes { file, bytes: file.bytes });
        Base { settled: &self.settled, part }
    }
}

/// What a mapper reads.
struct SplitFile<'a> {
    name: String,
    bytes: u64,
    identity: Option<u128>,
    stamp: Option<(u64, i64)>,
    shortcut: Option<ShortcutReader>,
    blob_ends: Vec<u64>,
    worker: &'a Worker,
    /// How long the mapper has waited for it.
    reading: Mutex<Duration>,
}

impl<'a> SplitFile<'a> {
    fn new(file: InputFile, worker: &'a Worker) -> Self {
        let InputFile { name, bytes, identity, stamp, shortcut } = file;
        let shortcut = shortcut.and_then(ShortcutReader::open);
        let (blob_ends, reading) = Default::default();
        SplitFile { name, bytes, identity, stamp, shortcut, blob_ends, worker, reading }
    }

    fn split(
        &'a self,
        range: Range<u64>,
        first: Option<u64>,
        workspace: &'a Workspace,
    ) -> InputSplit<'a> {
        InputSplit { name: &self.name, file: self, file_bytes: self.bytes, range, first, workspace }
    }

    fn read_border(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let began = Instant::now();
        let read = self.read_from_worker(offset, buffer);
        *lock(&self.reading) += began.elapsed();
        read
    }

    fn read_from_worker(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let request = Request::Read { offset, bytes: buffer.len().min(MAX_READ_BYTES) as u32 };
        self.worker.ask(request, |read: Result<()>, bytes| {
            buffer[..bytes.len()].copy_from_slice(bytes);
            read.map(|()| bytes.len())
        })
    }
}

impl ReadAt for SplitFile<'_> {
    fn identity(&self) -> Option<u128> {
        self.identity
    }

    fn stamp(&self) -> Option<(u64, i64)> {
        self.stamp
    }

    fn blob_ends(&self) -> &[u64] {
        &self.blob_ends
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let (began, buffer) =
            (Instant::now(), crate::files::shortcut::clip(buffer, offset, self.bytes));
        if buffer.is_empty() {
            return Ok(0);
        }
        // What is learnt of the disk outlasts the split.
        static STEP: Mutex<ReadStep> = Mutex::new(ReadStep::FIRST);
        let direct = self.shortcut.as_ref().and_then(|shortcut| {
            let step = lock(&STEP).clip(buffer);
            let read = shortcut.read_at(offset, step);
            read.inspect(|bytes| lock(&STEP).note(*bytes, began.elapsed()))
        });
        let read = direct.map_or_else(|| self.read_from_worker(offset, buffer), Ok);
        *lock(&self.reading) += began.elapsed();
        read
    }
}

/// What a reducer writes: the [draft](sluice_store::Draft) of a blob, which the worker commits.
struct PartFile<'a> {
    writer: checked::Writer<File>,
    compressor: Compressor,
    path: &'a Path,
    worker: &'a Worker,
    failure: Option<Failure>,
}

impl PartFile<'_> {
    /// Lets `reduce` write a part. That returns the totals of the records which it has read.
    fn make(
        PartPaths { blob, draft: path, compressed }: PartPaths,
        partition: Partition,
        worker: &Worker,
        reduce: impl FnOnce(&mut dyn Write) -> Result<RecordTotals>,
    ) -> Result<Part> {
        let file = File::options().write(true).open(&path).map_err(disk(&path))?;
        let (writer, compressor) =
            (checked::Writer::new(file, blob.0), Compressor::new(compressed));
        let mut out = PartFile { writer, compressor, path: &path, worker, failure: None };
        let reduced = reduce(&mut out);
        // If the part could not be written, the job saw only an I/O error. It may have blamed
        // anything for that, or ignored it.
        let (totals, bytes) = (out.failure.map_or(reduced, Err)?, out.writer.bytes());
        let (_, hash) = out.writer.finish().map_err(disk(&path))?;
        let compressed_bytes = out.compressor.finish(bytes);
        Ok(Part { partition, blob, bytes, compressed_bytes, hash, totals, digest: 0 })
    }

    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        let more = bytes.len() as u64;
        if self.writer.bytes() % CHECK_ROOM_EVERY_BYTES + more >= CHECK_ROOM_EVERY_BYTES {
            self.worker.ask(Request::Grow(more), |room: Result<()>, _| room)?;
        }
        self.compressor.append(bytes);
        self.writer.append(bytes).map_err(disk(self.path))
    }
}

impl Write for PartFile<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.append(bytes) {
            Ok(()) => Ok(bytes.len()),
            Err(failure) => Err(io::Error::other(self.failure.insert(failure).clone())),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
