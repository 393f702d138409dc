//! The first night of a store whose files lie on the workers' disks, and are adopted already.

use super::DATASET;
use super::biobank::{COLUMNS_SPEED, night};
use crate::bound::HeldFile;
use crate::client::Client;
use crate::shared_storage::RENDERED_PER_PART_BYTE;
use crate::world::{Node, OPERATOR, World, ms};
use crate::{NightlyJob, NightlyResult};
use sluice_plan::{Load, Mapper};
use sluice_protocol::{
    ContentHash, Copies, DataFile, Dataset, JobId, Location, PlainFile, Request,
};
use std::sync::Arc;

// Those of the night on 240 machines (`journal/a-stores-first-night.md`).
/// As `variants` divides its reference.
const RANGES: u32 = 76;
/// Each person had twelve names, so her pileups were compressed in the shuffle.
const BATCH_GROWTH: f64 = 1.5;
const DELIVERED_BYTES: f64 = 3.4e9;
/// Six machines took 64 MB/s each. The simulated client reads everything twice more, which on S3 it does not.
const STORAGE_RATE: f64 = 3.0 * 6.0 * 64e6;

impl NightlyJob {
    /// The same files, counted through an empty store. All of it is delivered as changes.
    pub(crate) fn through_a_store(self) -> NightlyJob {
        let rendering_s = self.load.shuffle_bytes * BATCH_GROWTH / COLUMNS_SPEED;
        // The model renders a part in proportion to its size.
        let output_bytes = DELIVERED_BYTES / RENDERED_PER_PART_BYTE;
        NightlyJob {
            store_ranges: Some(RANGES),
            batch_growth: BATCH_GROWTH,
            staged: None,
            load: Load { output_bytes, ..self.load },
            rendering_work: rendering_s * self.mean_speed / output_bytes,
            storage_rate: Some(STORAGE_RATE),
            ..self
        }
    }

    pub(crate) fn fill_store(
        &self,
        world: &mut World,
        ranges: u32,
        speeds: &[f64],
    ) -> NightlyResult {
        world.checker.stores.batch_growth = Some(self.batch_growth);
        world.workload.output /= self.batch_growth;
        let sizes = self.file_sizes(&mut world.rng);
        let holders = self.holders(&sizes, speeds, &mut world.rng);
        let held = Vec::from_iter(
            sizes.into_iter().zip(holders).map(|(bytes, holders)| HeldFile { bytes, holders }),
        );
        let file = |(number, file): (usize, &HeldFile)| {
            let copy = PlainFile { path: format!("/adopted/f{number}"), ..PlainFile::default() };
            let copies = file.holders.iter().map(|holder| (format!("w{holder}"), copy.clone()));
            let name = format!("night0.{number} s{number}");
            let hash = ContentHash::of(name.as_bytes());
            DataFile::new(name, file.bytes, Some(hash), Location::Adopted(copies.collect()))
        };
        let files = held.iter().enumerate().map(file).collect();
        world.add_public(Arc::new(Dataset {
            name: DATASET.into(),
            files,
            copies: Copies::Default,
        }));

        world.elect();
        (0..speeds.len()).for_each(|node| world.start(node));
        world.run(ms(10_000), |_| false);
        let script = [Request::Submit(night("tonight", ranges)), Request::Trace(JobId(1))];
        let mut client = Client::new(script);
        client.fetches = true;
        client.delivery.uses_workers = true;
        client.delivery.renders = true;
        let client = world.add(Node::client(OPERATOR, "client", client));
        let submitted = world.now;
        world.start(client);
        let mappers = Vec::from_iter(speeds.iter().map(|&speed| Mapper { start_s: 0.0, speed }));
        self.await_result(world, client, submitted, &mappers, &held)
    }
}
