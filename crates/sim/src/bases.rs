//! Jobs that build on each other's outputs, and the check of what they take from them.
//!
//! Such a job's files are named for their labels, as in `f2.1 s0 s3`. The content of a stage's output
//! depends on which of them its task was told are settled, and a broadcast on the base's part. So a
//! part has the right checksum only if all of its tasks were told the same as its reduce, and that is
//! checked against the files of the two jobs.

use crate::check::Checker;
use crate::client::{Client, shared_files, spec};
use crate::worker::SHARED_PATH;
use crate::world::{Node, World, ms};
use rand::Rng;
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// What a settled label sends in a later stage, as a part of what another does. See
/// `journal/building-on-last-night.md`.
pub(crate) const SETTLED_ANSWER_PART: f64 = 0.03;
/// What it costs a core in a stage's map, likewise. This and the next two are measured in
/// `journal/second-night.md`.
pub(crate) const SETTLED_WORK_PART: f64 = 0.25;
/// What it costs to list the rows of a base's part, as a part of making that part from scratch.
pub(crate) const BASE_ROWS_WORK_PART: f64 = 0.04;
/// What it costs to make a part from a base's, likewise.
pub(crate) const FINISH_ON_BASE_WORK_PART: f64 = 0.3;

/// How many jobs follow each other in a randomized run.
const NIGHTS: u32 = 4;

pub(crate) fn labels_in(name: &str) -> Vec<String> {
    name.split(' ').skip(1).map(String::from).collect()
}

/// A file's first split gives its labels, except that only the last split gives a second one.
pub(crate) fn labels_of_split(task: &MapTask) -> impl Iterator<Item = String> {
    let Split { range, .. } = &task.split;
    let is_given = |at| if at == 1 { range.end == task.file_bytes } else { range.start == 0 };
    let labels = labels_in(&task.name).into_iter().enumerate();
    labels.filter(move |(at, _)| is_given(*at)).map(|(_, label)| label)
}

impl World {
    /// Now and then a file changes though its name and its identity do not, unless it is a cohort's.
    pub(crate) fn version_of(&self, job: JobId, file: u32) -> u64 {
        match self.checker.stores.is_renamed(job, file) {
            Some(is_renamed) => is_renamed.into(),
            None if self.workload.is_timed() => 0,
            None => (job.0 + 5 * u64::from(file)) / 16,
        }
    }

    /// Adds the clients of the nights. Each begins when the one before has ended, and has replaced
    /// some of its files.
    pub(crate) fn add_nights(&mut self) {
        let (mut inputs, mut earlier) = (shared_files(&self.checker.input, SHARED_PATH), None);
        for night in 0..NIGHTS {
            for (index, input) in inputs.iter_mut().enumerate() {
                let Input::File(file) = input else { continue };
                if night == 0 || self.rng.random_bool(0.2) {
                    let count = self.rng.random_range(1..3);
                    let labels = (0..count).map(|_| format!(" s{}", self.rng.random_range(0..12)));
                    file.name = format!("f{index}.{night}{}", String::from_iter(labels));
                    if let Location::Shared(plain) = &mut file.location {
                        // Its labels are part of its content, which no other client's file has.
                        let changed_ns = i64::from(night) + 1;
                        plain.stamp = Stamp::File { changed_ns, modified_ns: 0, inode: None };
                    }
                }
            }
            let (name, series) = (format!("night{night}"), Some(ContentHash::default()));
            let submit = Request::Submit(JobSpec { series, ..spec(name.clone(), inputs.clone()) });
            let node = self.add(Node::client("user0", &name, Client::new([submit])));
            self.client_mut(node).awaits_turn = true;
            self.start_after(earlier.replace(node), node);
        }
    }

    pub(crate) fn start_after(&mut self, earlier: Option<usize>, node: usize) {
        self.after(ms(300), move |world| {
            match earlier.is_none_or(|it| world.client(it).is_done()) {
                true => {
                    (world.client_mut(node).began, world.client_mut(node).awaits_turn) =
                        (world.now, false);
                    world.start(node)
                }
                false => world.start_after(earlier, node),
            }
        });
    }

    pub(crate) fn read_base(&mut self, node: usize, base: &BaseInput) -> Result<(), Failure> {
        match base.part {
            Some(part) if !self.worker(node).disk.blobs.contains(&part.blob) => {
                self.marks.note("a task found its base's part gone");
                Err(Failure::LostBlob(part.blob))
            }
            _ => Ok(()),
        }
    }

    /// P1: each part took only settled labels from its base, and from the part with the same keys.
    pub(crate) fn check_base(&mut self, job: JobId, parts: &[BlobId]) {
        self.checker.outputs.insert(job, parts.to_vec());
        let (checker, plan) = (&self.checker, &self.checker.plans[&job]);
        let [then, now] = [plan.base.unwrap_or(job), job].map(|job| checker.files_by_label(job));
        for (partition, blob) in parts.iter().enumerate() {
            let BaseInput { settled, part } = &checker.parts[blob].base;
            let Some(part) = part else {
                assert!(settled.is_empty(), "P1: labels were settled by no base");
                self.marks.note(if plan.base.is_some() {
                    "a base was given up"
                } else {
                    "no base"
                });
                continue;
            };
            let base = plan.base.expect("P1: the plan names no base");
            assert_eq!(checker.part_bounds[&base], *plan.bounds, "P1: the base has other keys");
            assert_eq!(checker.outputs[&base][partition], part.blob, "P1: a wrong part was read");
            for label in settled {
                let [then, now] = [&then, &now].map(|files| files.get(label));
                assert!(then == now && now.is_some(), "P1: {label} is not settled");
            }
            if checker.parts[blob].labels.difference(settled).any(|label| then.contains_key(label))
            {
                self.marks.note("an old label was counted afresh");
            }
            self.marks.note("a part was built on a base");
        }
    }
}

impl Checker {
    fn files_by_label(&self, job: JobId) -> BTreeMap<String, BTreeSet<&String>> {
        let mut files = BTreeMap::<_, BTreeSet<_>>::new();
        // No job has counted anything of a bad file, which the check of its output shows.
        let all = self.file_names.range((job, 0)..=(job, u32::MAX));
        for (_, name) in all.filter(|((_, file), _)| !self.bad_files.contains_key(file)) {
            labels_in(name)
                .into_iter()
                .for_each(|it| _ = files.entry(it).or_default().insert(name));
        }
        files
    }
}
