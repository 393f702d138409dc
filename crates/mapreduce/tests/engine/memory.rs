//! Tasks stay within their workspace, as measured by an allocator that counts for each thread.

use crate::pairs::{Bench, Pairs, decode};
use sluice_mapreduce::*;
use sluice_testing::ReportingAllocator;
use std::cell::Cell;
use std::io::Write;

thread_local! {
    static HELD_AND_PEAK: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

#[global_allocator]
static ALLOCATOR: ReportingAllocator = ReportingAllocator(|change| {
    let (held, peak) = HELD_AND_PEAK.get();
    HELD_AND_PEAK.set((held + change, peak.max(held + change)));
});

/// The most that `work` held at once.
pub fn peak_bytes<T>(work: impl FnOnce() -> T) -> (usize, T) {
    HELD_AND_PEAK.set((0, 0));
    let result = work();
    (HELD_AND_PEAK.get().1 as usize, result)
}

const BUDGET: usize = 8 << 20;

/// Emits so many records with values of so many bytes, half of them under one key.
struct Flood(u32, usize);

impl Job for Flood {
    fn map(&self, split: &InputSplit<'_>, out: &mut dyn Emit) -> Result<RecordBoundaries> {
        let value = vec![7; self.1];
        for number in 0..self.0 {
            out.emit(&(number % 2 * number).wrapping_mul(0x9e37_79b9).to_be_bytes(), &value)?;
        }
        Ok(split.exact_boundaries())
    }

    fn reduce(
        &self,
        _: &PartitionContext<'_>,
        _: &mut dyn Records,
        _: &mut dyn Write,
    ) -> Result<()> {
        Ok(())
    }
}

#[test]
fn a_small_task_takes_little_of_a_large_budget() {
    let (peak, _) = peak_bytes(|| Bench::new(1 << 30).map(&Flood(100, 10), &[], None).unwrap());
    assert!(peak < 256 << 10, "{peak}");
}

#[test]
fn a_mapper_spills_whatever_its_records_are_like() {
    for flood in [Flood(3_000_000, 0), Flood(600_000, 100), Flood(200, 400_000)] {
        let (peak, output) = peak_bytes(|| Bench::new(BUDGET).map(&flood, &[], None).unwrap());
        assert_eq!(output.run.segments()[0].totals.records, u64::from(flood.0));
        assert!(peak < BUDGET, "{peak} for values of {} bytes", flood.1);
    }
}

#[test]
fn any_number_of_segments_of_any_size_are_merged_within_the_budget() {
    let bench = Bench::new(BUDGET);
    for (flood, copies) in
        [(Flood(3, 10), 100_000), (Flood(2000, 100), 500), (Flood(2, 900_000), 50)]
    {
        let run = bench.map(&flood, &[], None).unwrap().run;
        let segments = vec![(sluice_protocol::MapOutputId(0), run.extent(0).unwrap()); copies];
        let labels = &Default::default();
        let partition = PartitionContext::sole(labels, &bench.workspace);
        let (peak, totals) =
            peak_bytes(|| reduce(&flood, &partition, &segments, &mut Vec::new()).unwrap());
        assert_eq!(totals.checksum, run.segments()[0].totals.checksum.wrapping_mul(copies as u64));
        assert!(peak < BUDGET, "{peak} for {copies} segments");
    }
}

#[test]
fn records_larger_than_the_budget_come_through() {
    let (job, bench) = (Pairs { combines: false }, Bench::new(1 << 20));
    let pairs: Vec<_> =
        (0..5).map(|number| (vec![number; 2 << 20], vec![number; 3 << 20])).collect();
    let (run, mut part) = (bench.map(&job, &pairs, None).unwrap().run, Vec::new());
    bench.reduce(&job, Vec::from_iter(run.extent(0)), &mut part).unwrap();
    assert!(decode(&part).eq(pairs.iter().map(|(key, value)| (&key[..], &value[..]))));
}
