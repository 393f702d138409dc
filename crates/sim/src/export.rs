//! Exports: a client that has its output written by the holders, or selects from it, and the workers that do so.
//!
//! As the real one does, the client has the finished parts rendered and written in rounds while its job runs, the rest
//! after the commit, and at last all read once more. Where those steps are timed, the rounds overlap. Storage is modelled as the part that lies at each place.

use crate::shared_storage::RENDERED_PER_PART_BYTE;
use crate::worker::Lanes;
use crate::world::World;
use rand::Rng;
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// The format in which clients have parts rendered ahead, by which those orders are recognised.
pub(crate) const AHEAD: &str = "ahead";

/// The work of writing out the rendering of a part's byte, as the bytes that a core would map instead.
/// Reading it back is charged the same, since that too reads and hashes it.
const WRITING_WORK: f64 = 0.9;
/// A part is rendered in blocks of about this size, which any thread can take.
const RENDERED_BLOCK_BYTES: f64 = 256e3;
/// A range is read back by one thread for so many bytes, but by no more than so many.
const READ_BACK_BYTES: f64 = 8e6;
const READ_BACK_THREADS: f64 = 8.0;

/// How often a client that writes ahead asks how its job stands, and after how many answers it repeats its hint.
const REPORT_EVERY: Duration = Duration::from_millis(400);
const REPORTS_PER_HINT: u32 = 8;

/// The numbers of the requests, and the ids of the tasks, of rounds that go on beside the client's script.
const BESIDE: u32 = 1 << 30;

/// How a client gets its output.
#[derive(Clone, Default)]
pub(crate) struct Delivery {
    /// Whether it has the workers write or select the parts, or else just downloads them.
    pub uses_workers: bool,
    /// Whether it has them rendered before they are written, and begins both while its job runs.
    pub renders: bool,
    reports: u32,
    staging: Staging,
    /// What its export does, and to which parts.
    phase: Phase,
    round: Range<u32>,
    /// The places of the tasks that have not ended.
    parts: BTreeMap<u32, u32>,
    /// The tasks that one request had no room for.
    later: Vec<ExportTask>,
    /// The selections that have been announced in this session, and their tasks.
    selections: BTreeMap<BlobId, u32>,
    /// The parts that no worker could handle.
    left_over: Vec<BlobId>,
    is_look_up: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Render,
    Write,
    Select,
    LastCheck,
}

/// A hidden folder.
#[derive(Clone, Default)]
struct Staging {
    /// Tells it from the client's earlier ones.
    number: u32,
    /// The output's name and the kind of its job.
    dataset: String,
    kind: String,
    /// The part that each place is for.
    places: Vec<Block>,
    is_committed: bool,
    /// How many places the rounds before the commit have filled, and how many of those rounds have failed.
    written_ahead: u32,
    failed_rounds: u32,
    /// The first place of each round that goes on beside the script, and the first that one of those has failed to fill.
    rounds_beside: BTreeSet<u32>,
    unfilled: Option<u32>,
    /// What lies at each place.
    on_storage: BTreeMap<u32, ContentHash>,
    /// The places at which the storage has lost a write.
    lost: BTreeSet<u32>,
}

impl Staging {
    fn has(&self, place: u32) -> bool {
        self.on_storage.get(&place) == Some(&self.places[place as usize].hash)
    }

    fn note_unfilled(&mut self, place: u32) {
        self.unfilled = Some(self.unfilled.map_or(place, |earlier| earlier.min(place)));
    }

    /// The places that the next round is to fill.
    fn due(&mut self) -> Range<u32> {
        self.written_ahead = self.written_ahead.min(self.unfilled.take().unwrap_or(u32::MAX));
        self.written_ahead..self.places.len() as u32
    }

    /// Takes another folder.
    fn begin_afresh(&mut self, dataset: &str, kind: &str) {
        let (dataset, kind) = (dataset.into(), kind.into());
        *self = Staging { number: self.number + 1, dataset, kind, ..Staging::default() };
    }
}

fn blocks_of(dataset: &Dataset) -> Vec<Block> {
    let blocks = |file: &DataFile| match &file.location {
        Location::Blocks(blocks) => blocks.clone(),
        _ => Vec::new(),
    };
    dataset.files.iter().flat_map(blocks).collect()
}

impl Delivery {
    /// What to ask next about a job that has not ended, in order.
    pub fn while_running(&mut self, status: &JobStatus) -> Vec<Request> {
        let (job, report) = (status.job, &status.report);
        if !self.renders {
            return vec![Request::Status { job, timeout: Duration::from_secs(10) }];
        }
        let output = format!("job-{job}");
        if self.staging.dataset != output {
            self.staging.begin_afresh(&output, &status.kind);
        }
        let from = self.staging.places.len() as u32;
        let has_enough = self.staging.failed_rounds < Export::MAX_FAILED_ROUNDS
            && self.staging.rounds_beside.len() < Export::MAX_ROUNDS_AT_ONCE
            && report.reduced >= from + Export::parts_of_a_round(report.partitions);
        let finished = has_enough.then_some(Request::FinishedParts { job, from });
        let hint = self.reports.is_multiple_of(REPORTS_PER_HINT);
        let hint = hint.then(|| Request::RenderAhead { job, format: AHEAD.into() });
        self.reports += 1;
        [finished, hint, Some(Request::Status { job, timeout: REPORT_EVERY })]
            .into_iter()
            .flatten()
            .collect()
    }

    /// Takes a reply, and returns whether it ends a round that went on beside the script.
    pub fn ends_round_beside(&mut self, number: u64, has_failed: bool) -> bool {
        let Some(first) = (number as u32).checked_sub(BESIDE) else { return false };
        if self.staging.rounds_beside.remove(&first) && has_failed {
            self.staging.note_unfilled(first);
        }
        true
    }

    /// Those rounds end with the session.
    pub fn begin_session(&mut self) {
        if let Some(first) = std::mem::take(&mut self.staging.rounds_beside).first() {
            self.staging.note_unfilled(*first);
        }
    }

    /// Takes the refusal of a request. Returns whether it has only failed a round before the commit.
    pub fn gives_up_round(&mut self, request: Option<&Request>) -> bool {
        let is_early = matches!(request, Some(Request::Export(_) | Request::FinishedParts { .. }))
            && self.renders
            && !self.staging.is_committed;
        self.staging.failed_rounds += u32::from(is_early);
        is_early
    }
}

impl World {
    /// The round that these further parts of a running job begin, if they are enough.
    pub fn write_ahead(&mut self, node: usize, finished: &Dataset) -> Option<Request> {
        let client = self.client_mut(node);
        let partitions = client.status.as_ref()?.report.partitions;
        if (finished.files.len() as u32) < Export::parts_of_a_round(partitions) {
            return None;
        }
        let staging = &mut client.delivery.staging;
        staging.places.extend(blocks_of(finished));
        let round = staging.due();
        client.delivery.left_over.clear();
        Some(self.begin_phase(node, Phase::Render, round))
    }

    /// The first request about a committed output.
    pub fn begin_export(&mut self, node: usize, dataset: &Dataset, program: &Program) -> Request {
        let selects = self.workload.rendering_work.is_none() && self.rng.random();
        let (places, delivery) = (blocks_of(dataset), &mut self.client_mut(node).delivery);
        let staging = &mut delivery.staging;
        let hashes = |places: &[Block]| Vec::from_iter(places.iter().map(|block| block.hash));
        let is_its_own = staging.dataset == dataset.name && !staging.is_committed;
        let is_stale = is_its_own && !hashes(&places).starts_with(&hashes(&staging.places));
        if !is_its_own || is_stale || selects {
            staging.begin_afresh(&dataset.name, &program.kind);
        }
        (staging.places, staging.is_committed) = (places, true);
        let round = staging.due();
        delivery.left_over.clear();
        let phase = match (selects, delivery.renders) {
            (true, _) => Phase::Select,
            (false, true) => Phase::Render,
            (false, false) => Phase::Write,
        };
        if is_stale {
            self.marks.note("parts that were written ahead had gone stale");
        } else if round.start > 0 {
            self.marks.note("parts that were written ahead were used");
        }
        self.begin_phase(node, phase, round)
    }

    /// The request for some parts. The storage is named after the client.
    fn begin_phase(&mut self, node: usize, phase: Phase, round: Range<u32>) -> Request {
        let delivery = &mut self.client_mut(node).delivery;
        let Staging { number, dataset, kind, places, .. } = &delivery.staging;
        let file = Secret(format!("/{STAGING_PREFIX}{node}-{number}"));
        let rendered_bytes =
            |block: &Block| (block.range.end as f64 * RENDERED_PER_PART_BYTE) as u64;
        let range_bytes = Export::range_of_last_check(places.iter().map(rendered_bytes).sum());
        let steps = |part: u32| {
            let (file, offset) = (file.clone(), part.into());
            let steps = match phase {
                Phase::Render => vec![ExportStep::Render],
                Phase::Select => vec![ExportStep::Select],
                Phase::Write => {
                    let target = Target::File(file);
                    vec![ExportStep::Write { target, offset, ends_file: true, expected: None }]
                }
                Phase::LastCheck => {
                    let bytes = rendered_bytes(&places[part as usize]).max(1);
                    let sum = |start| {
                        let bytes = range_bytes.min(bytes - start);
                        ExportStep::Sum { file: file.clone(), offset, bytes }
                    };
                    (0..bytes).step_by(range_bytes as usize).map(sum).collect()
                }
            };
            steps.into_iter().map(move |step| (part, step))
        };
        let task = |(id, (part, step))| ExportTask {
            id,
            part,
            hash: Some(places[part as usize].hash),
            step,
        };
        let mut tasks = Vec::from_iter((0..).zip(round.clone().flat_map(steps)).map(task));
        delivery.parts = tasks.iter().map(|task| (task.id, task.part)).collect();
        delivery.later = tasks.split_off(tasks.len().min(Export::MAX_TASKS));
        delivery.selections.clear();
        delivery.is_look_up = phase == Phase::Select && node.is_multiple_of(2);
        (delivery.phase, delivery.round) = (phase, round);
        let look_up = delivery.is_look_up.then_some(Reach::Rows);
        let setup = ExportSetup { kind: kind.clone(), look_up, ..ExportSetup::default() }.into();
        let destination = Some(format!("/{node}"));
        Request::Export(Export { dataset: dataset.clone(), destination, setup, tasks })
    }

    /// Has these places filled while the client goes on.
    fn write_beside(&mut self, node: usize, round: Range<u32>) {
        let Request::Export(mut export) = self.begin_phase(node, Phase::Write, round.clone())
        else {
            unreachable!("each phase is an export")
        };
        export.tasks.iter_mut().for_each(|task| task.id = BESIDE + task.part);
        let delivery = &mut self.client_mut(node).delivery;
        delivery.parts.clear();
        delivery.staging.written_ahead = round.end;
        delivery.staging.rounds_beside.insert(round.start);
        self.report(
            node,
            ToLeader::Request((BESIDE + round.start).into(), Request::Export(export)),
        );
    }

    /// Whether the last check must wait for rounds beside the script. It gives way to one that repeats what they have left.
    pub fn awaits_rounds_beside(&mut self, node: usize) -> bool {
        let session = self.nodes[node].session;
        let Delivery { staging, phase, .. } = &mut self.client_mut(node).delivery;
        if *phase != Phase::LastCheck {
            return false;
        }
        if !staging.rounds_beside.is_empty() {
            self.on(node, Duration::from_millis(10), move |world| {
                if world.nodes[node].session == session {
                    world.ask(node);
                }
            });
            return true;
        }
        if staging.unfilled.is_some() {
            let round = staging.due();
            self.client_mut(node).script[0] = self.begin_phase(node, Phase::Write, round);
        }
        false
    }

    /// Leaves out of a repeated request the tasks that have ended.
    pub fn trim_export(&mut self, node: usize, export: &mut Export) {
        self.note_selections(node);
        let client = self.client_mut(node);
        client.wanted.clear();
        client.delivery.selections.clear();
        export.tasks.retain(|task| client.delivery.parts.contains_key(&task.id));
    }

    fn note_selections(&mut self, node: usize) {
        let client = self.client_mut(node);
        for (_, task) in
            client.delivery.selections.iter().filter(|it| !client.wanted.contains(it.0))
        {
            client.delivery.parts.remove(task);
        }
    }

    pub fn hear_of_task(&mut self, node: usize, task: u32, result: Result<Exported, Failure>) {
        let client = self.client_mut(node);
        if let Some(place) = task.checked_sub(BESIDE) {
            if result.is_err() {
                client.delivery.staging.note_unfilled(place);
            }
            return;
        }
        if let Ok(Exported::Selected(Some((blob, ..)))) = result {
            let is_again = client.delivery.selections.values().any(|other| *other == task);
            client.wanted.insert(blob);
            client.delivery.selections.insert(blob, task);
            return self.marks.note(match is_again {
                true => "a selection was sent from a second holder",
                false => "worker selected from a part",
            });
        }
        let Delivery { staging, phase, parts, left_over, is_look_up, .. } = &mut client.delivery;
        // A selection may have arrived from another holder.
        let Some(place) = parts.remove(&task) else { return };
        let Block { blob, hash, .. } = staging.places[place as usize];
        let mark = match result {
            Ok(Exported::Written(Written { read_back: Some(_), .. })) => {
                assert!(staging.has(place), "a place that was read back has not its part");
                "worker delivered a part"
            }
            Ok(Exported::Written(_)) => {
                assert!(
                    staging.has(place) || staging.lost.contains(&place),
                    "a part was never written"
                );
                "client had to read a part back"
            }
            Ok(Exported::Checked(Some(found))) if found.crc == hash.id().0 => {
                "worker read a part once more"
            }
            _ if *phase == Phase::LastCheck => {
                left_over
                    .extend((!staging.has(place) && !left_over.contains(&blob)).then_some(blob));
                "client had to read a part back"
            }
            Ok(Exported::Rendered(_)) => "worker rendered a part for an export",
            Ok(Exported::Answer(_)) => {
                assert!(*is_look_up, "P4: a job's data has crossed the switch without a slot");
                "a small answer took no slot"
            }
            Ok(_) => "selection was empty",
            Err(_) if *phase == Phase::Render && staging.is_committed => {
                "no worker could render a part"
            }
            Err(_) => {
                left_over.push(blob);
                "client had to download a part"
            }
        };
        self.marks.note(mark);
    }

    /// The leader says that the export is done. Returns the request that follows it, unless that was a round's last.
    pub fn end_export(&mut self, node: usize, export: Export) -> Option<Request> {
        self.note_selections(node);
        let is_timed = self.workload.rendering_work.is_some();
        let is_damaged = !is_timed && self.rng.random_bool(0.3);
        let client = self.client_mut(node);
        let Delivery { staging, phase, round, parts, later, left_over, .. } = &mut client.delivery;
        assert_eq!(parts.len(), later.len(), "an export was called done and is not");
        if !later.is_empty() {
            let tasks = later.drain(..later.len().min(Export::MAX_TASKS)).collect();
            return Some(Request::Export(Export { tasks, ..export }));
        }
        let (round, all) = (round.clone(), 0..staging.places.len() as u32);
        match *phase {
            _ if !staging.is_committed && !left_over.is_empty() => staging.failed_rounds += 1,
            Phase::Render
                if is_timed
                    && !staging.is_committed
                    && round.len() <= Export::MAX_TASKS
                    && !staging.rounds_beside.contains(&round.start) =>
            {
                self.write_beside(node, round)
            }
            Phase::Render => return Some(self.begin_phase(node, Phase::Write, round)),
            Phase::Write if !staging.is_committed => {
                staging.written_ahead = round.end;
                // More parts have been made meanwhile.
                for request in client.script.iter_mut().take(2) {
                    if let Request::Status { timeout, .. } = request {
                        *timeout = Duration::ZERO;
                    }
                }
            }
            Phase::Write => {
                if is_damaged && staging.written_ahead > 0 {
                    staging.on_storage.remove(&0);
                    self.marks.note("a part was damaged while it waited for the commit");
                }
                return Some(self.begin_phase(node, Phase::LastCheck, all));
            }
            Phase::Select | Phase::LastCheck => {
                let is_right = |place: u32| {
                    staging.has(place) || left_over.contains(&staging.places[place as usize].blob)
                };
                assert!(
                    *phase == Phase::Select || all.into_iter().all(is_right),
                    "P2: a wrong part was published"
                );
                client.wanted = left_over.drain(..).collect();
                return Some(Request::Fetch(client.wanted.iter().copied().collect()));
            }
        }
        None
    }

    /// How long a worker takes over a step, if rendering a byte is so much work. It keeps what it has
    /// rendered.
    fn step_time(&mut self, node: usize, order: &ExportOrder, rendering_work: f64) -> Duration {
        let bytes = match order.step {
            ExportStep::Sum { bytes, .. } => bytes as f64 / RENDERED_PER_PART_BYTE,
            _ => self.checker.part_bytes[&order.blob] as f64,
        };
        let reads_back = order.step.bytes_read_back().is_some();
        let worker = self.worker(node);
        let rendered_bytes =
            if !reads_back && worker.rendered.insert(order.blob) { bytes } else { 0.0 };
        let written_bytes = if order.step == ExportStep::Render { 0.0 } else { bytes };
        let reading =
            Duration::from_secs_f64(rendered_bytes / worker.disk_speed.unwrap_or(worker.speed));
        let work = rendered_bytes * rendering_work + written_bytes * WRITING_WORK;
        let writing = self.storage_time(node, written_bytes * RENDERED_PER_PART_BYTE);
        let pieces = match reads_back {
            true => (bytes * RENDERED_PER_PART_BYTE / READ_BACK_BYTES).min(READ_BACK_THREADS),
            false => rendered_bytes / RENDERED_BLOCK_BYTES,
        };
        let pieces = self.worker(node).pieces(pieces as usize);
        self.queue_shared(node, Lanes::Threads, work, pieces).max(reading).max(writing)
    }

    /// The hidden folder that has this file, unless it has been discarded.
    fn staging_of(&mut self, Secret(path): &Secret) -> Option<&mut Staging> {
        let (client, number) = path[1 + STAGING_PREFIX.len()..].split_once('-')?;
        let staging = &mut self.client_mut(client.parse().ok()?).delivery.staging;
        (number.parse() == Ok(staging.number)).then_some(staging)
    }

    /// Has a worker say that a step of a look-up advances, for as long as it does.
    fn report_step(&mut self, node: usize, number: u64, left: Duration) {
        let (session, pause) = (self.nodes[node].session, Export::PROGRESS_INTERVAL);
        let Some(left) = left.checked_sub(pause) else { return };
        self.on(node, pause, move |world| {
            if world.nodes[node].session == session {
                world.marks.note("a step of a look-up said that it advances");
                world.report(node, ToLeader::StepAdvanced(number));
                world.report_step(node, number, left);
            }
        });
    }

    /// A worker runs a step. Unless the workload says what that costs, it is now and then slow, or
    /// refused or lost by the storage.
    pub fn run_export_step(&mut self, node: usize, order: ExportOrder) {
        let session = self.nodes[node].session;
        if order.setup.format == AHEAD {
            assert_eq!(order.step, ExportStep::Render, "a part was exported before its commit");
            self.marks.note("worker rendered a part before its commit");
        }
        let work = self.workload.rendering_work;
        let longest_ms = if self.rng.random_bool(0.1) { 8000 } else { 300 };
        let took = match work {
            Some(work) => self.step_time(node, &order, work),
            None => self.between(1, longest_ms),
        };
        let may_answer = order.setup.look_up.is_some() && order.step == ExportStep::Select;
        let most_room = if may_answer { Export::MAX_ANSWER_BYTES } else { 0 };
        assert!(order.answer_room <= most_room, "P4: too much may cross without a slot");
        if order.setup.look_up.is_some() {
            let advances_for = if self.rng.random() { took } else { took / 8 };
            self.report_step(node, order.number, advances_for);
        }
        let answer_bytes = if work.is_none() { 10 << self.rng.random_range(0..12) } else { 0 };
        self.on(node, took, move |world| {
            let selected = BlobId(order.number);
            let result = match order.step {
                _ if work.is_none() && world.rng.random_bool(0.2) => {
                    Err(Failure::Fatal("not mounted".into()))
                }
                ExportStep::Check { file, offset, expected } => {
                    let found =
                        world.staging_of(&file).and_then(|to| to.on_storage.get(&(offset as u32)));
                    Ok(Exported::Checked((found == Some(&expected.hash)).then(ReadBack::default)))
                }
                ExportStep::Sum { file, offset, .. } => {
                    let found =
                        world.staging_of(&file).and_then(|to| to.on_storage.get(&(offset as u32)));
                    let sum =
                        |hash: &ContentHash| ReadBack { crc: hash.id().0, ..ReadBack::default() };
                    Ok(Exported::Checked(found.map(sum)))
                }
                _ if !world.worker(node).disk.blobs.contains(&order.blob) => {
                    Err(Failure::LostBlob(order.blob))
                }
                ExportStep::Write { target: Target::File(file), offset, .. } => {
                    let is_lost = work.is_none() && world.rng.random_bool(0.1);
                    match world.staging_of(&file) {
                        Some(staging) if is_lost => {
                            staging.lost.insert(offset as u32);
                            world.marks.note("storage lost a write");
                        }
                        Some(staging) => _ = staging.on_storage.insert(offset as u32, order.hash),
                        None => {}
                    }
                    Ok(Exported::Written(Written::default()))
                }
                ExportStep::Render => Ok(Exported::Rendered(Rendering::default())),
                _ if world.rng.random() => Ok(Exported::Selected(None)),
                _ if (1..=order.answer_room).contains(&answer_bytes) => {
                    Ok(Exported::Answer(vec![0; answer_bytes as usize]))
                }
                _ => {
                    world.store(node, selected);
                    // Some would fit a larger room, and may be asked for again.
                    let is_small = answer_bytes > 0 && order.number.is_multiple_of(4);
                    let bytes = if is_small { answer_bytes.into() } else { 20_000 };
                    Ok(Exported::Selected(Some((selected, bytes, ContentHash::default()))))
                }
            };
            let made_blob = matches!(result, Ok(Exported::Selected(Some(_))));
            if world.nodes[node].session == session {
                world.report(node, ToLeader::Exported(order.number, result));
            } else {
                world.marks.note("export step outlived its session");
            }
            if made_blob {
                world.report(node, ToLeader::Kept(selected));
            }
        });
    }
}
