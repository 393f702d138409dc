//! The strips of a partition have each of its records once.

use crate::pairs::{Bench, Pair, Pairs};
use sluice_mapreduce::*;
use sluice_protocol::MapOutputId;
use std::path::PathBuf;

/// Runs of no block, of one and of many, whose keys repeat within and between them.
fn runs(bench: &Bench, job: &Pairs) -> Vec<Run> {
    let pair = |nth: u32| -> Pair {
        ((nth * 7919 % 5003).to_string().into(), vec![nth as u8; nth as usize % 90])
    };
    let run = |count| bench.map(job, &Vec::from_iter((0..count).map(pair)), None).unwrap().run;
    [0, 1, 300, 6000, 20_000].map(run).into()
}

fn input(runs: &[Run]) -> StageInput {
    let segments = (0..).map(MapOutputId).zip(runs.iter().flat_map(Run::extents)).collect();
    StageInput { partition: 0, keys: KeyRange::ALL, segments, broadcast: None }
}

fn reduce_each(bench: &Bench, job: &Pairs, strips: Vec<StageInput>) -> Result<Vec<PartStrip>> {
    let extents =
        |strip: StageInput| strip.segments.into_iter().map(|(_, extent)| extent).collect();
    let each = |strip| write_strip(&bench.workspace, |out| bench.reduce(job, extents(strip), out));
    strips.into_iter().map(each).collect()
}

fn files(strips: &[PartStrip]) -> Vec<(PathBuf, u64)> {
    strips.iter().map(|strip| (strip.file.path().into(), strip.checksum)).collect()
}

fn flip_a_bit(run: &Run) {
    let mut bytes = std::fs::read(run.path()).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(run.path(), bytes).unwrap();
}

#[test]
fn any_number_of_strips_gives_the_same_part_and_totals() {
    for (combines, memory_bytes) in [(false, 64 << 20), (true, 64 << 20), (true, 300 << 10)] {
        let (job, bench) = (&Pairs { combines }, &Bench::new(memory_bytes));
        let (runs, mut expected) = (runs(bench, job), Vec::new());
        let totals =
            bench.reduce(job, runs.iter().flat_map(Run::extents).collect(), &mut expected).unwrap();
        let input = input(&runs);
        for (count, step_bytes) in [(2, 50_000), (7, 1000), (40, 1)] {
            let strips = input.strips(&landmarks(job, &input.segments, step_bytes).unwrap(), count);
            let (made, mut part) = (reduce_each(bench, job, strips).unwrap(), Vec::new());
            join_strips(job, &files(&made), &mut part).unwrap();
            assert!(part == expected);
            assert_eq!((made.len(), made.iter().map(|strip| strip.read).sum()), (count, totals));
            assert!(
                made.iter().all(|strip| strip.read.records < 2 * totals.records / count as u64)
            );
        }
    }
}

#[test]
fn damage_to_a_segment_or_to_a_strip_is_found() {
    let (job, bench) = (&Pairs { combines: false }, &Bench::new(64 << 20));
    let runs = runs(bench, job);
    let strips = input(&runs).strips(&landmarks(job, &input(&runs).segments, 1000).unwrap(), 5);
    let made = reduce_each(bench, job, strips.clone()).unwrap();

    flip_a_bit(&made[2].file);
    assert!(matches!(join_strips(job, &files(&made), &mut Vec::new()), Err(Failure::Disk(_))));
    flip_a_bit(&runs[4]);
    assert_eq!(reduce_each(bench, job, strips).err(), Some(Failure::LostSegment(MapOutputId(3))));
}
