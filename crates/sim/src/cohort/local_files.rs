//! The first night of a store whose files lie on the workers' disks, and are adopted already.

use super::DATASET;
use super::biobank::{COLUMNS_SPEED, night};
use crate::bound::HeldFile;
use crate::client::Client;
use crate::world::{Node, OPERATOR, World, ms};
use crate::{NightlyJob, NightlyResult};
use sluice_plan::Mapper;
use sluice_protocol::{
    ContentHash, Copies, DataFile, Dataset, JobId, Location, PlainFile, Request,
};
use std::sync::Arc;

impl NightlyJob {
    /// The same files, counted through an empty store of so many ranges. All of it is delivered as changes.
    pub(crate) fn through_a_store(self, ranges: u32) -> NightlyJob {
        let rendering_s = self.load.shuffle_bytes / COLUMNS_SPEED;
        NightlyJob {
            store_ranges: Some(ranges),
            staged: None,
            rendering_work: rendering_s * self.mean_speed / self.load.output_bytes,
            ..self
        }
    }

    pub(crate) fn fill_store(
        &self,
        world: &mut World,
        ranges: u32,
        speeds: &[f64],
    ) -> NightlyResult {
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
