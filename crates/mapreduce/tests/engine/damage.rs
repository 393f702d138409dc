//! Damaged and forged segments are reported as lost. They never cause a panic or a large
//! allocation.

use crate::memory::peak_bytes;
use crate::pairs::{Bench, Pair, Pairs};
use proptest::collection::vec;
use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use sluice_mapreduce::*;
use sluice_protocol::MapOutputId;

const JOB: Pairs = Pairs { combines: false };
const LOST: Result<RecordTotals> = Err(Failure::LostSegment(MapOutputId(0)));

fn segment(pairs: &[Pair]) -> Vec<u8> {
    let bench = Bench::new(64 << 20);
    std::fs::read(bench.map(&JOB, pairs, None).unwrap().run.path()).unwrap()
}

fn read(bench: &Bench, segment: &[u8]) -> Result<RecordTotals> {
    let path = bench.folder.path().join("segment");
    std::fs::write(&path, segment).unwrap();
    let extent = Extent::new(path, 0, segment.len() as u64);
    let (peak, outcome) = peak_bytes(|| bench.reduce(&JOB, vec![extent], &mut std::io::sink()));
    assert!(peak < 512 << 10, "{peak}");
    outcome
}

#[test]
fn every_flipped_bit_and_every_truncation_is_caught() {
    let bench = Bench::new(8 << 20);
    for records in [2, 100] {
        let sound = segment(
            &(0..records).map(|number| (vec![number], b"value".to_vec())).collect::<Vec<_>>(),
        );
        assert_eq!(read(&bench, &sound).unwrap().records, u64::from(records));
        for bit in 0..sound.len() * 8 {
            let mut flipped = sound.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(read(&bench, &flipped), LOST, "bit {bit}");
        }
        (0..sound.len()).for_each(|bytes| assert_eq!(read(&bench, &sound[..bytes]), LOST));
    }
}

#[test]
fn blocks_cannot_be_dropped_swapped_or_given_a_huge_length() {
    let (bench, mut rng) = (Bench::new(8 << 20), SmallRng::seed_from_u64(1));
    let pairs: Vec<Pair> =
        (0..64).map(|key| (vec![key], (0..40_000).map(|_| rng.random()).collect())).collect();
    let sound = segment(&pairs);
    let (blocks, width) = sound.split_at(sound.len() - 1);
    let blocks: Vec<_> = blocks.chunks(blocks.len() / pairs.len()).collect();
    let with = |edit: fn(&mut Vec<&[u8]>)| {
        let mut blocks = blocks.clone();
        edit(&mut blocks);
        read(&bench, &[&blocks.concat(), width].concat())
    };
    assert!(with(|_| ()).is_ok());
    assert_eq!(with(|blocks| blocks.swap(3, 4)), LOST);
    assert_eq!(with(|blocks| _ = blocks.remove(0)), LOST);
    assert_eq!(with(|blocks| _ = blocks.pop()), LOST);
    assert_eq!(with(|blocks| blocks[0] = &[0x80, 0x80, 0x80, 0x04]), LOST);
}

#[test]
fn a_missing_segment_is_blamed_on_its_map_output() {
    let bench = Bench::new(8 << 20);
    let [kept, dropped] =
        [(); 2].map(|()| bench.map(&JOB, &[(vec![1], vec![2])], None).unwrap().run);
    let extents = vec![kept.extent(0).unwrap(), dropped.extent(0).unwrap()];
    drop(dropped);
    assert_eq!(
        bench.reduce(&JOB, extents, &mut Vec::new()),
        Err(Failure::LostSegment(MapOutputId(1)))
    );
}

/// A segment of one block whose checksum is right, so that the decoders behind the check are
/// reached.
fn forge(payload: &[u8], compressed: bool, width: u32) -> Vec<u8> {
    let header = postcard::to_stdvec(&(payload.len() << 2 | 2 | usize::from(compressed))).unwrap();
    let block = [&header, payload].concat();
    [&block[..], &crc32fast::hash(&block).to_le_bytes(), &[width as u8]].concat()
}

#[test]
fn a_frame_cannot_inflate_beyond_a_block() {
    let bench = Bench::new(8 << 20);
    let zeros = |bytes: usize| forge(&zstd::encode_all(&vec![0; bytes][..], 1).unwrap(), true, 16);
    assert_eq!(read(&bench, &zeros(60_000)).unwrap().records, 20_000);
    assert_eq!(read(&bench, &zeros(60_000_000)), LOST);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]
    #[test]
    fn forged_records_never_panic(
        payload in vec(prop_oneof![4 => 0..3u8, 1 => any::<u8>(), 1 => Just(255)], 1..40),
        compressed: bool,
    ) {
        let frame = zstd::encode_all(&payload[..], 1).unwrap();
        let forged = forge(
            if compressed { &frame } else { &payload },
            compressed,
            payload.len().ilog2() + 1,
        );
        let outcome = read(&Bench::new(8 << 20), &forged);
        prop_assert!(outcome.is_ok() || outcome == LOST, "{outcome:?}");
    }
}
