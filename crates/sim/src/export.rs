//! Exports: a client that has its output written by the holders, or selects from it, and the
//! workers that do so. Storage is modelled as the set of tasks whose bytes are on it.

use crate::shared_storage::RENDERED_PER_PART_BYTE;
use crate::worker::Lanes;
use crate::world::World;
use rand::Rng;
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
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

/// How a client gets its output.
#[derive(Clone, Default)]
pub(crate) struct Delivery {
    /// Whether it has the workers write or select the parts, or else just downloads them.
    pub uses_workers: bool,
    /// Whether it has them rendered first, both while its job runs and after the commit.
    pub renders: bool,
    /// Whether its export is the one that renders.
    is_rendering: bool,
    /// The parts of the tasks that have not ended.
    parts: BTreeMap<u32, BlobId>,
    /// The tasks that one request had no room for.
    later: Vec<ExportTask>,
    /// The tasks whose parts some worker has written.
    on_storage: BTreeSet<u32>,
    /// Those for which the storage has lost a write.
    lost: BTreeSet<u32>,
    /// The selections that have been announced in this session, and their tasks.
    selections: BTreeMap<BlobId, u32>,
    /// The parts that no worker could handle.
    left_over: Vec<BlobId>,
}

impl World {
    /// The request for all parts of an output. The storage is named after the client.
    pub fn begin_export(&mut self, node: usize, dataset: &Dataset, program: &Program) -> Request {
        let selects = self.workload.rendering_work.is_none() && self.rng.random();
        let Delivery { renders, is_rendering: has_rendered, .. } = self.client(node).delivery;
        let is_rendering = renders && !has_rendered;
        let parts = BTreeMap::from_iter((0..).zip(crate::check::blobs(&dataset.files)));
        let task = |&id: &u32| {
            let target = Target::File(Secret(format!("/{STAGING_PREFIX}{node}")));
            let write =
                ExportStep::Write { target, offset: id.into(), ends_file: true, expected: None };
            let step = if selects { ExportStep::Select } else { write };
            ExportTask {
                id,
                part: id,
                hash: None,
                step: if is_rendering { ExportStep::Render } else { step },
            }
        };
        let mut all = parts.keys().map(task);
        let (tasks, later) = (all.by_ref().take(Export::MAX_TASKS).collect(), all.collect());
        self.client_mut(node).delivery = Delivery {
            uses_workers: true,
            renders,
            is_rendering,
            parts,
            later,
            ..Delivery::default()
        };
        let look_up = (selects && !is_rendering && node.is_multiple_of(2)).then_some(Reach::Rows);
        let setup =
            ExportSetup { kind: program.kind.clone(), look_up, ..ExportSetup::default() }.into();
        let destination = Some(format!("/{node}"));
        Request::Export(Export { dataset: dataset.name.clone(), destination, setup, tasks })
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
        let mark = match result {
            Ok(Exported::Selected(Some((blob, ..)))) => {
                client.wanted.insert(blob);
                client.delivery.selections.insert(blob, task);
                return self.marks.note("worker selected from a part");
            }
            Ok(Exported::Written(Written { read_back: Some(_), .. })) => {
                assert!(client.delivery.on_storage.contains(&task), "a part was never written");
                client.delivery.parts.remove(&task);
                "worker delivered a part"
            }
            Ok(Exported::Written(_)) => {
                let Delivery { on_storage, lost, parts, left_over, .. } = &mut client.delivery;
                let is_there = on_storage.contains(&task);
                assert!(is_there || lost.contains(&task), "a part was never written");
                left_over.extend(parts.remove(&task).filter(|_| !is_there));
                "client had to read a part back"
            }
            Ok(Exported::Rendered(_)) => {
                client.delivery.parts.remove(&task);
                "worker rendered a part for an export"
            }
            Ok(_) => {
                client.delivery.parts.remove(&task);
                "selection was empty"
            }
            Err(_) => {
                client.delivery.left_over.extend(client.delivery.parts.remove(&task));
                "client had to download a part"
            }
        };
        self.marks.note(mark);
    }

    /// The leader says that the export is done. Returns the download of what is left over, or after
    /// rendering, the request that leads to the next export.
    pub fn end_export(&mut self, node: usize, export: Export) -> Request {
        self.note_selections(node);
        let client = self.client_mut(node);
        let Delivery { parts, later, .. } = &mut client.delivery;
        assert_eq!(parts.len(), later.len(), "an export was called done and is not");
        if !later.is_empty() {
            let tasks = later.drain(..later.len().min(Export::MAX_TASKS)).collect();
            return Request::Export(Export { tasks, ..export });
        }
        if client.delivery.is_rendering {
            return Request::Dataset(export.dataset);
        }
        client.wanted = client.delivery.left_over.drain(..).collect();
        Request::Fetch(client.wanted.iter().copied().collect())
    }

    /// How long a worker takes over a step, if rendering a byte is so much work. It keeps what it has
    /// rendered.
    fn step_time(&mut self, node: usize, order: &ExportOrder, rendering_work: f64) -> Duration {
        let (bytes, worker) = (self.checker.part_bytes[&order.blob] as f64, self.worker(node));
        let reads_back = matches!(order.step, ExportStep::Check { .. });
        let rendered_bytes =
            if !reads_back && worker.rendered.insert(order.blob) { bytes } else { 0.0 };
        let written_bytes = if order.step == ExportStep::Render { 0.0 } else { bytes };
        let reading = Duration::from_secs_f64(rendered_bytes / worker.speed);
        let work = rendered_bytes * rendering_work + written_bytes * WRITING_WORK;
        let writing = self.storage_time(node, written_bytes * RENDERED_PER_PART_BYTE);
        let pieces = match reads_back {
            true => (bytes * RENDERED_PER_PART_BYTE / READ_BACK_BYTES).min(READ_BACK_THREADS),
            false => rendered_bytes / RENDERED_BLOCK_BYTES,
        };
        let pieces = self.worker(node).pieces(pieces as usize);
        self.queue_shared(node, Lanes::Threads, work, pieces).max(reading).max(writing)
    }

    fn delivery_to(&mut self, Secret(path): &Secret) -> &mut Delivery {
        let client = path[1 + STAGING_PREFIX.len()..].parse().expect("it names a client");
        &mut self.client_mut(client).delivery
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
        self.on(node, took, move |world| {
            let selected = BlobId(order.number);
            let result = match order.step {
                _ if work.is_none() && world.rng.random_bool(0.2) => {
                    Err(Failure::Fatal("not mounted".into()))
                }
                ExportStep::Check { file, offset, .. } => {
                    let is_there = world.delivery_to(&file).on_storage.contains(&(offset as u32));
                    Ok(Exported::Checked(is_there.then(ReadBack::default)))
                }
                _ if !world.worker(node).disk.blobs.contains(&order.blob) => {
                    Err(Failure::LostBlob(order.blob))
                }
                ExportStep::Write { target: Target::File(file), offset, .. } => {
                    if work.is_none() && world.rng.random_bool(0.1) {
                        world.marks.note("storage lost a write");
                        world.delivery_to(&file).lost.insert(offset as u32);
                    } else {
                        world.delivery_to(&file).on_storage.insert(offset as u32);
                    }
                    Ok(Exported::Written(Written::default()))
                }
                ExportStep::Render => Ok(Exported::Rendered(Rendering::default())),
                _ if world.rng.random() => Ok(Exported::Selected(None)),
                _ => {
                    world.store(node, selected);
                    Ok(Exported::Selected(Some((selected, 20_000, ContentHash::default()))))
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
