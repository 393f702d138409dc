//! Partitions that are divided while a modelled job runs.

use crate::stages::keys_of;
use crate::worker::key;
use crate::world::{World, ms};
use rand::Rng;
use rand::seq::IndexedRandom;
use sluice_protocol::*;
use sluice_worker::state::{Product, TaskKey};

impl World {
    /// Makes the first samples miss many of the keys, and has some jobs ask for small partitions.
    pub fn mislead_the_planner(&mut self) {
        let shuffle_bytes =
            self.checker.input.iter().sum::<u64>() as f64 * self.workload.selectivity;
        self.workload.unsampled_share = self.rng.random_range(0.0..0.95);
        let clients = self.nodes.iter_mut().filter_map(|node| node.client.as_mut());
        for request in clients.flat_map(|client| &mut client.script) {
            if let Request::Submit(spec) = request {
                let bytes = shuffle_bytes / 2f64.powf(self.rng.random_range(1.0..6.0));
                spec.partition_bytes = self.rng.random_bool(0.8).then_some(bytes as u64 + 5000);
            }
        }
    }

    pub(crate) fn start_sample(&mut self, node: usize, task: TaskKey, partition: Partition) {
        self.on(node, ms(10), move |world| {
            world.finish(node, task, |world| {
                Ok(Product::Sampled(world.sample(node, task.job, partition)))
            })
        });
    }

    fn sample(&mut self, node: usize, job: JobId, partition: Partition) -> PartitionSample {
        let plan = self.plan(node, job);
        let own = self.job(node, job).own_segments(plan.planned_partition(partition));
        let (keys, middle) = (keys_of(&plan, partition), key(0.5));
        let runs = own.iter().flat_map(|(id, ..)| &self.checker.contents[id]);
        let runs = Vec::from_iter(runs.filter_map(|it| Some((it, it.bytes_within(&keys)?))));
        let draw = |_| {
            let (run, bytes) = runs.choose_weighted(&mut self.rng, |it| it.1).ok()?;
            if self.rng.random_range(0..*bytes) < run.hot_bytes_within(&keys) {
                return Some(middle.clone());
            }
            Some((self.rng.random_range(run.overlap(&keys)) as u32).to_be_bytes().to_vec())
        };
        let (sample, bytes) =
            ((0..64).filter_map(draw).collect(), runs.iter().map(|it| it.1).sum());
        PartitionSample { partition, bytes, sample, skew_sample: SkewSample::default() }
    }

    /// Notes which kinds of division a job's parts came from.
    pub(crate) fn note_divisions(&mut self, job: JobId, parts: &[Partition]) {
        let plan = &self.checker.plans[&job];
        for wave in parts.iter().map(|part| plan.wave_of(*part)) {
            let Some(division) = plan.division_of(wave) else { continue };
            self.marks.note(match plan.is_staged() {
                true => "a piece went through several stages",
                false => "a piece was reduced in one stage",
            });
            if division.partition >= plan.bounds.partitions() {
                self.marks.note("a piece was divided again");
            }
        }
    }
}
