//! Sums up a split's reads by read group, so that the engine can tell when another file has the same.
//!
//! Only what every format keeps goes into the sum, and nothing that marking duplicates or
//! recalibrating qualities changes.

use super::read::{FIRST_OF_PAIR, Qualities, REVERSE, Read, SECOND_OF_PAIR};
use crate::input::{Group, ReadGroup, Samples};
use sluice_mapreduce::{
    FileReads, Fingerprint, FirstReads, Footprint, Lane, ReadName, RecordTotals,
};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Each lane takes about 100 bytes in the report of each map output. A file of more read groups has
/// one lane for each sample, and a file of more samples has one for all.
const MAX_LANES: usize = 256;

/// What is needed only of sampled reads and of the earliest of a lane, and may be costly for a reader to find.
pub struct Details {
    /// The name that the file stores.
    pub name: Option<ReadName>,
    /// The qualities, of a read that has only [`Qualities::Low`]. They are empty without `QUAL`.
    pub qualities: Option<Vec<u8>>,
}

impl Details {
    /// Those of a read that has its name and its qualities at hand.
    #[cold]
    pub fn named(name: &[u8]) -> Details {
        Details { name: ReadName::of(name), qualities: None }
    }

    /// The qualities of the read that these are of. It has none without `QUAL`.
    pub fn qualities_of<'a>(&'a self, read: &Read<'a>) -> &'a [u8] {
        let given = match (&self.qualities, read.qualities) {
            (Some(qualities), _) => qualities,
            (None, Qualities::Bytes(bytes)) => &bytes[..read.length],
            (None, Qualities::Low { .. }) => {
                unreachable!("a reader that gives bits has the qualities")
            }
        };
        if given.first() == Some(&u8::MAX) { &[] } else { given }
    }
}

/// A hash of some of a read's `flags`, and of its bases, which are `packed`.
#[inline(always)]
pub fn hash_of_content(read: &Read<'_>, flags: u16, packed: &[u8], seed: u64) -> u64 {
    // The half of a byte that follows an odd number of bases may hold anything.
    let odd_base = if read.length % 2 == 1 { 16 | packed[read.length / 2] >> 4 } else { 0 };
    let flags = read.flags & flags;
    let seed = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32)
        ^ (u64::from(flags) << 8 | u64::from(odd_base));
    xxh3_64_with_seed(&packed[..read.length / 2], seed)
}

#[derive(Clone, Copy)]
enum LanesBy {
    Group,
    Sample,
    File,
}

impl LanesBy {
    #[inline(always)]
    fn lane_of(self, group: Group) -> usize {
        match self {
            LanesBy::Group => group.number as usize,
            LanesBy::Sample => group.sample as usize,
            LanesBy::File => 0,
        }
    }
}

/// What a read at this place adds to its lane, given the hash of its sample.
#[inline(always)]
fn totals_of(read: &Read<'_>, place: u64, of_sample: u64) -> RecordTotals {
    let flags = REVERSE | FIRST_OF_PAIR | SECOND_OF_PAIR;
    let checksum = hash_of_content(read, flags, read.packed, place ^ of_sample);
    RecordTotals { records: 1, checksum }
}

pub struct Fingerprints<'a> {
    samples: &'a Samples,
    by: LanesBy,
    /// Each with the number and the hash of the sample that it last had a read of.
    lanes: Vec<(Lane, Option<(u32, u64)>)>,
}

impl<'a> Fingerprints<'a> {
    pub fn new(samples: &'a Samples, groups: usize) -> Fingerprints<'a> {
        let (by, lanes) = match (groups + 1, samples.names.len()) {
            (groups @ ..=MAX_LANES, _) => (LanesBy::Group, groups),
            (_, samples @ ..=MAX_LANES) => (LanesBy::Sample, samples),
            _ => (LanesBy::File, 1),
        };
        Fingerprints { samples, by, lanes: vec![Default::default(); lanes] }
    }

    /// Adds a read that lies on this contig of the reference. `details` is called only if no read of
    /// its lane so far lies before it. If that fails, the read is not added.
    #[inline(always)]
    pub fn add<E>(
        &mut self,
        read: &Read<'_>,
        (contig, position): (u32, u32),
        group: Group,
        counts: bool,
        details: impl FnOnce() -> Result<Details, E>,
    ) -> Result<(), E> {
        let (lane, sample) = &mut self.lanes[self.by.lane_of(group)];
        let of_sample = match *sample {
            Some((number, hash)) if number == group.sample => hash,
            _ => {
                std::hint::cold_path();
                let hash = xxh3_64(self.samples.names[group.sample as usize].as_bytes());
                sample.insert((group.sample, hash)).1
            }
        };
        let place = u64::from(contig) << 32 | u64::from(position);
        let totals = totals_of(read, place, of_sample);
        let earliest = if counts { &lane.counted.first } else { &lane.mapped.first };
        if earliest.as_ref().is_none_or(|earliest| place <= earliest.place) {
            add_first(lane, read, (place, totals), counts, &details()?);
        } else {
            lane.mapped.totals += totals;
            if counts {
                lane.counted.totals += totals;
            }
        }
        Ok(())
    }

    /// The same for a read that counts, but only if its lane has an earlier one of its sample. Returns whether it has.
    #[inline(always)]
    pub fn add_later(
        &mut self,
        read: &Read<'_>,
        (contig, position): (u32, u32),
        group: Group,
    ) -> bool {
        let place = u64::from(contig) << 32 | u64::from(position);
        if let Some((lane, Some((sample, of_sample)))) = self.lanes.get_mut(self.by.lane_of(group))
            && *sample == group.sample
            && lane.counted.first.as_ref().is_some_and(|earliest| earliest.place < place)
        {
            let totals = totals_of(read, place, *of_sample);
            lane.mapped.totals += totals;
            lane.counted.totals += totals;
            return true;
        }
        false
    }

    /// The [groups](Footprint::groups) of the reads that count, among those of the header. Reads that are pooled and have
    /// no sample may be anybody's, and so are left out.
    pub fn groups(&self, listed: &[ReadGroup], is_pooled: bool) -> BTreeSet<u32> {
        let group = |number: usize| {
            let own = number.checked_sub(1).map(|at| &listed[at]);
            let is_somebodys = !is_pooled || own.is_some_and(|own| !own.sample.is_empty());
            match self.by {
                LanesBy::Group => {
                    is_somebodys.then(|| Footprint::group(own.map_or(&[], |own| &own.id)))
                }
                LanesBy::Sample | LanesBy::File => Some(Footprint::ANY_GROUP),
            }
        };
        let counts = |number: &usize| self.lanes[*number].0.counted.totals.records > 0;
        (0..self.lanes.len()).filter(counts).filter_map(group).collect()
    }

    /// Adds the sums to what was `sampled`.
    pub fn finish(self, saw_ungrouped: bool, sampled: FileReads) -> FileReads {
        let named_after_file = self.samples.named_after_file(saw_ungrouped).cloned();
        let named_by_group = self.samples.named_by_group.clone();
        let mut reads = FileReads { named_after_file, named_by_group, ..sampled };
        for (number, (lane, sample)) in (0..).zip(self.lanes) {
            let name = match (sample, self.by) {
                (None, _) => continue,
                (_, LanesBy::File) => String::new(),
                (Some((sample, _)), _) => self.samples.names[sample as usize].clone(),
            };
            reads.lanes.entry(name).or_default().insert(number, lane);
        }
        reads
    }
}

/// Adds a read before which its lane has none.
#[cold]
fn add_first(
    lane: &mut Lane,
    read: &Read<'_>,
    (place, totals): (u64, RecordTotals),
    counts: bool,
    details: &Details,
) {
    let names = details.name.map(|name| name.hash);
    let qualities = xxh3_64_with_seed(details.qualities_of(read), totals.checksum);
    let mapped = Fingerprint { totals, first: Some(FirstReads { place, names, qualities }) };
    *lane += Lane { mapped, counted: if counts { mapped } else { Fingerprint::default() } };
}
