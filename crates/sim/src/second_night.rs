//! The nightly job again, on the cluster that has just run it, with a few samples replaced.

use crate::bound::HeldFile;
use crate::client::Client;
use crate::nightly::{INPUT, NightlyJob};
use crate::worker::SHARED_PATH;
use crate::world::{Node, OPERATOR, World, ms};
use sluice_protocol::*;

/// The name and the content of a file that a later night can recognize. Each file has a
/// [label](crate::bases) of its own.
pub(crate) fn known_file(number: usize, bytes: u64, location: Location) -> DataFile {
    let name = name_of(number);
    DataFile::new(name.clone(), bytes, Some(ContentHash::of(name.as_bytes())), location)
}

fn name_of(number: usize) -> String {
    format!("f{number} s{number}")
}

impl NightlyJob {
    /// Drops the last files of the data set. Returns the job on the rest and on as many new files,
    /// which lie on shared storage and which any worker can map.
    pub(crate) fn replace_files(&self, world: &mut World, first: JobSpec) -> (JobSpec, HeldFile) {
        let sizes = world.checker.input.clone();
        let staying = sizes.len() - (sizes.len() as f64 * self.replaced_share).ceil() as usize;
        let files = (staying..sizes.len()).map(name_of).collect();
        let edit = Request::RemoveFiles { name: INPUT.into(), token: "drop".into(), files };
        let editor = world.add(Node::client(OPERATOR, "editor", Client::new([edit])));
        world.start(editor);
        assert!(world.run(ms(100_000), |world| world.client(editor).is_done()));

        let new_file = |(number, bytes): (usize, &u64)| {
            let plain = PlainFile {
                path: SHARED_PATH.into(),
                stamp: Stamp::File { modified_ns: number as i64, changed_ns: 0, inode: None },
            };
            Input::File(DataFile {
                hash: None,
                ..known_file(number, *bytes, Location::Shared(plain))
            })
        };
        let added = (sizes.len()..).zip(&sizes[staying..]).map(new_file);
        let inputs = first.inputs.iter().cloned().chain(added).collect();
        let holders = (0..self.workers as usize).collect();
        let unread = HeldFile { bytes: sizes[staying..].iter().sum(), holders };
        (JobSpec { token: format!("{} again", first.token), inputs, ..first }, unread)
    }
}
