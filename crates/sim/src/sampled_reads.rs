//! Samples of reads for the maps to report, and a copy among them that every job must refuse.

use sluice_protocol::{FileReads, JobId, ReadContent, ReadPlace, ReadSampler, Split};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_128;

#[derive(Default)]
pub(crate) struct SampledReads {
    /// Whether maps draw samples at all.
    pub are_drawn: bool,
    /// Whether the first two files of each job begin with the same reads.
    pub has_copy: bool,
    /// How many samples have been drawn.
    pub draws: usize,
    /// The jobs and the files whose maps have reported those.
    copies: BTreeSet<(JobId, u32)>,
}

impl SampledReads {
    /// Each file has three reads, which lie in its first split.
    pub fn of(&mut self, job: JobId, split: &Split, name: &str) -> FileReads {
        if !self.are_drawn || split.range.start > 0 {
            return FileReads::default();
        }
        self.draws += 1;
        let is_copy = self.has_copy && split.file < 2;
        self.copies.extend(is_copy.then_some((job, split.file)));
        let run = if is_copy { "the copy" } else { name };
        let mut sampler = ReadSampler::new(0, 8);
        for position in 0..3 {
            let hash = xxh3_128(format!("{run} {position}").as_bytes());
            let place = ReadPlace { contig: 0, position };
            let read =
                ReadContent { owner: 0, place, is_reverse: false, hash: hash as u64, bases: 100 };
            sampler.count(&read);
            sampler.add(&read, 100, None, &hash.to_le_bytes().repeat(2), None);
        }
        FileReads { sample: sampler.finish(), ..FileReads::default() }
    }

    /// Whether a job has mapped both.
    pub fn are_twice_in(&self, job: JobId) -> bool {
        [0, 1].into_iter().all(|file| self.copies.contains(&(job, file)))
    }
}
