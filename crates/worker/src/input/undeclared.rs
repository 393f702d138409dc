//! Reads this worker's copy of an adopted file, to [tell](sluice_protocol::Question::Undeclared) whether it
//! has records that its header gives to no label. A copy that has changed gives no answer.

use super::examination::ANSWER_EVERY;
use super::{Backing, Input};
use crate::files::plain::Plain;
use crate::lock;
use crate::worker::Worker;
use sluice_mapreduce::{ReadAt, Result};
use sluice_protocol::{AdoptedCopy, Readable};
use std::sync::Mutex;
use std::time::Instant;

/// Calls `beat` about once a second, for as long as the reading gets on.
pub fn search(
    worker: &Worker,
    name: &str,
    copy: &Readable,
    sought: sluice_protocol::Sought,
    beat: &(dyn Fn() + Sync),
) -> Result<sluice_protocol::Shown> {
    let input = match *copy {
        Readable::StandIn(blob) => Input::of_blobs(&worker.store, &[blob]),
        Readable::Own(AdoptedCopy { ref listed, bytes, hash: Some(hash), .. }) => {
            Input::of_adopted_copy(worker, listed, bytes, hash)?
        }
        Readable::Own(AdoptedCopy { ref listed, bytes, hash: None, .. }) => {
            let host = worker.host.confined_to(&Some(vec![listed.path.clone()]));
            Input { bytes, backing: Backing::Plain(Plain::open(&host, listed, bytes)?) }
        }
    };
    let file = Beating { input, beat, last_beat: Instant::now().into() };
    let found = worker.registry.search(name, &file, file.input.bytes(), sought);
    file.input.check_unchanged().and(found)
}

struct Beating<'a> {
    input: Input,
    beat: &'a (dyn Fn() + Sync),
    last_beat: Mutex<Instant>,
}

impl ReadAt for Beating<'_> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let mut last_beat = lock(&self.last_beat);
        if last_beat.elapsed() >= ANSWER_EVERY {
            *last_beat = Instant::now();
            (self.beat)();
        }
        self.input.read_at(offset, buffer, None)
    }
}
