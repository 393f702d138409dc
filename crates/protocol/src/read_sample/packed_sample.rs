//! A [`ReadSample`] as it is sent and stored, with each field of its reads in one [column](Packer::column).
//!
//! Its own derived encoding is that of version 7, which takes twice the room. This is a stored format.

use super::packing::{Packer, Unpacker};
use super::sketch::as_bytes;
use super::{ReadSample, SampledRead};
use crate::RecordTotals;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// How to get a field of a read, and how to set it.
type Field = (fn(&SampledRead) -> u64, fn(&mut SampledRead, u64));

/// All but the rank.
const FIELDS: [Field; 10] = [
    (|read| read.place.contig.into(), |read, number| read.place.contig = number as u32),
    (|read| read.place.position.into(), |read, number| read.place.position = number as u32),
    (|read| read.is_reverse.into(), |read, number| read.is_reverse = number != 0),
    (|read| read.span.into(), |read, number| read.span = number as u32),
    (|read| read.name.into(), |read, number| read.name = number as u32),
    (|read| read.qualities.into(), |read, number| read.qualities = number as u32),
    (|read| read.core.into(), |read, number| read.core = number as u32),
    (|read| read.has_unique_name.into(), |read, number| read.has_unique_name = number != 0),
    (|read| read.count.into(), |read, number| read.count = number as u16),
    (
        |read| u16::from_le_bytes(read.slopes).into(),
        |read, number| read.slopes = (number as u16).to_le_bytes(),
    ),
];

/// A [`ReadSample`] in half the bytes.
#[derive(Serialize, Deserialize)]
pub struct PackedSample {
    totals: RecordTotals,
    ceiling: u64,
    /// It is empty if there are no reads.
    #[serde(with = "as_bytes")]
    reads: Vec<u8>,
}

impl From<&ReadSample> for PackedSample {
    fn from(ReadSample { totals, ceiling, by_owner, by_name }: &ReadSample) -> PackedSample {
        let mut out = Packer::default();
        if !by_owner.is_empty() || !by_name.is_empty() {
            let of_owners = by_owner.iter().flat_map(|(_, reads)| reads);
            out.ascending(by_owner.iter().map(|(owner, _)| *owner));
            out.column(by_owner.iter().map(|(_, reads)| reads.len() as u64));
            out.ascending(of_owners.clone().map(|read| read.rank));
            out.ascending(by_name.iter().map(|(owner, _)| *owner));
            out.column(by_name.iter().map(|(_, read)| read.rank));
            let all = of_owners.chain(by_name.iter().map(|(_, read)| read));
            FIELDS.iter().for_each(|(get, _)| out.column(all.clone().map(get)));
        }
        PackedSample { totals: *totals, ceiling: *ceiling, reads: out.finish() }
    }
}

impl From<PackedSample> for ReadSample {
    /// Bytes that no mapper writes stand for no reads.
    fn from(PackedSample { totals, ceiling, reads }: PackedSample) -> ReadSample {
        ReadSample { totals, ceiling, ..unpack_reads(&reads).unwrap_or_default() }
    }
}

fn unpack_reads(bytes: &[u8]) -> Option<ReadSample> {
    let mut input = Unpacker::new(bytes);
    let of_rank = |rank| SampledRead { rank, ..SampledRead::default() };
    let owners = input.ascending()?;
    let mut counts = vec![0; owners.len()];
    input.column(&mut counts, |count, number| *count = number as usize)?;
    let mut ranks = input.ascending()?.into_iter();
    let with_reads = |(owner, count)| (owner, ranks.by_ref().take(count).map(of_rank).collect());
    let by_owner = owners.into_iter().zip(counts).map(with_reads).collect();
    let by_name = input.ascending()?.into_iter().map(|owner| (owner, of_rank(0))).collect();
    let mut sample = ReadSample { by_owner, by_name, ..ReadSample::default() };
    input.column(&mut sample.by_name, |(_, read), rank| read.rank = rank)?;
    for (_, set) in FIELDS {
        let of_owners = sample.by_owner.iter_mut().flat_map(|(_, reads)| reads);
        input.column(of_owners.chain(sample.by_name.iter_mut().map(|(_, read)| read)), set)?;
    }
    Some(sample)
}

pub fn serialize<S: Serializer>(sample: &ReadSample, out: S) -> Result<S::Ok, S::Error> {
    PackedSample::from(sample).serialize(out)
}

pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<ReadSample, D::Error> {
    PackedSample::deserialize(input).map(ReadSample::from)
}
