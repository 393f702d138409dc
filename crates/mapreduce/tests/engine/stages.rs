//! A job of three stages with ordered input, and the stages' tasks against careless jobs and
//! damage.

use crate::pairs::{Bench, Pairs};
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use sluice_mapreduce::*;
use sluice_protocol::MapOutputId;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

/// Finds each day's median in logs of readings, which are in the order of their days. A reading is
/// three bytes, and the day is one.
///
/// One round sends every reading. The stages instead find the median a byte at a time: workers
/// count their readings by the next byte, and the reducer broadcasts which count holds the median.
struct DailyMedian;

/// For each day, the bytes of the median that are known, and its rank among the readings that begin
/// with them.
type Progress = BTreeMap<u8, (Vec<u8>, u32)>;

impl Job for DailyMedian {
    fn map(&self, split: &InputSplit<'_>, out: &mut dyn Emit) -> Result<RecordBoundaries> {
        let mut lines = Lines::new(split);
        while let Some(line) = lines.next_line()? {
            let key = u32::from_str_radix(str::from_utf8(line).unwrap(), 16).unwrap().to_be_bytes();
            out.emit(&key, &[])?;
            out.advance(self.group(&key));
        }
        Ok(split.exact_boundaries())
    }

    fn group<'k>(&self, key: &'k [u8]) -> &'k [u8] {
        &key[..1]
    }

    fn staged(&self) -> Option<&dyn Staged> {
        Some(self)
    }

    fn reduce(
        &self,
        _: &PartitionContext<'_>,
        records: &mut dyn Records,
        out: &mut dyn Write,
    ) -> Result<()> {
        for day in all(records)?.chunk_by(|a, b| a.0[0] == b.0[0]) {
            out.write_all(&day[day.len() / 2].0).map_err(unwritable)?;
        }
        Ok(())
    }
}

impl Staged for DailyMedian {
    fn staging(&self) -> Staging {
        Staging::new(3, true)
    }

    fn map(
        &self,
        stage: u32,
        _: &PartitionContext<'_>,
        records: &mut dyn Records,
        broadcast: &mut dyn Records,
        out: &mut dyn Append,
    ) -> Result<()> {
        let (progress, mut counts) = (read_progress(broadcast)?, BTreeMap::<_, u32>::new());
        while let Some((key, _)) = records.next()? {
            if progress.get(&key[0]).is_none_or(|(known, _)| key.starts_with(known)) {
                *counts.entry(key[..stage as usize + 2].to_vec()).or_default() += 1;
            }
        }
        counts.iter().try_for_each(|(prefix, count)| out.append(prefix, &count.to_be_bytes()))
    }

    fn reduce(
        &self,
        _: u32,
        _: &PartitionContext<'_>,
        records: &mut dyn Records,
        broadcast: &mut dyn Records,
        out: &mut dyn Append,
    ) -> Result<()> {
        let progress = narrow(records, broadcast)?;
        progress.values().try_for_each(|(known, rank)| out.append(known, &rank.to_be_bytes()))
    }

    fn finish(
        &self,
        _: &PartitionContext<'_>,
        records: &mut dyn Records,
        broadcast: &mut dyn Records,
        out: &mut dyn Write,
    ) -> Result<()> {
        let progress = narrow(records, broadcast)?;
        progress.values().try_for_each(|(median, _)| out.write_all(median).map_err(unwritable))
    }
}

/// Adds up the workers' counts, and so learns one more byte of each median.
fn narrow(counts: &mut dyn Records, broadcast: &mut dyn Records) -> Result<Progress> {
    let (mut progress, mut sums) = (read_progress(broadcast)?, BTreeMap::<_, u32>::new());
    for (prefix, count) in all(counts)? {
        *sums.entry(prefix).or_default() += number(&count);
    }
    for day in Vec::from_iter(sums).chunk_by(|a, b| a.0[0] == b.0[0]) {
        let middle = day.iter().map(|(_, sum)| sum).sum::<u32>() / 2;
        let (known, rank) = progress.entry(day[0].0[0]).or_insert((Vec::new(), middle));
        for (prefix, sum) in day {
            if *rank < *sum {
                known.clone_from(prefix);
                break;
            }
            *rank -= sum;
        }
    }
    Ok(progress)
}

fn read_progress(broadcast: &mut dyn Records) -> Result<Progress> {
    Ok(all(broadcast)?
        .into_iter()
        .map(|(known, rank)| (known[0], (known, number(&rank))))
        .collect())
}

fn number(value: &[u8]) -> u32 {
    u32::from_be_bytes(value.try_into().unwrap())
}

fn all(records: &mut dyn Records) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let mut all = Vec::new();
    while let Some((key, value)) = records.next()? {
        all.push((key.to_vec(), value.to_vec()));
    }
    Ok(all)
}

/// The broadcast's map output is number 99, and the others are numbered from 0.
fn input(partition: u32, runs: &[Run], broadcast: Option<&Run>) -> StageInput {
    let segment = |(id, run): (_, &Run)| Some((MapOutputId(id), run.extent(partition)?));
    let segments = (0..).zip(runs).filter_map(segment).collect();
    let broadcast = broadcast.and_then(|run| segment((99, run)));
    StageInput { partition, keys: KeyRange::ALL, segments, broadcast }
}

/// The totals that were written into the runs, in one partition or in all.
fn totals(runs: &[Run], partition: Option<u32>) -> RecordTotals {
    let segments = runs.iter().flat_map(Run::segments);
    let mut totals = RecordTotals::default();
    segments
        .filter(|segment| partition.is_none_or(|index| segment.partition == index))
        .for_each(|segment| totals += segment.totals);
    totals
}

fn map_log(bench: &Bench, readings: &[[u8; 4]], bounds: Option<&PartitionBounds>) -> MapResult {
    let line = |reading: &[u8; 4]| format!("{:x}\n", u32::from_be_bytes(*reading));
    let file = &String::from_iter(readings.iter().map(line)).into_bytes();
    let split = InputSplit::whole("log", file, file.len() as u64, &bench.workspace);
    map(&DailyMedian, &split, bounds).unwrap()
}

proptest! {
    #[test]
    fn three_stages_make_the_parts_of_one_round(
        workers in vec(vec(vec([0..6u8, 0..3u8, 0..3u8, 0..255u8], 0..40), 0..3), 0..4),
        bounds in btree_set(vec(0..6u8, 1), 0..4),
        memory_bytes in prop::sample::select(vec![0, 64 << 20]),
    ) {
        let (job, bench) = (&DailyMedian, &Bench::new(memory_bytes));
        let (bounds, workspace) = (&PartitionBounds(Vec::from_iter(bounds)), &bench.workspace);
        let map_all = |logs: &Vec<Vec<_>>| {
            Vec::from_iter(logs.iter().map(|log| map_log(bench, log, Some(bounds)).run))
        };
        let workers = Vec::from_iter(workers.iter().map(map_all));
        let labels = &BTreeSet::new();
        let partition = |index| PartitionContext { index, ..PartitionContext::sole(labels, workspace) };

        let (mut broadcasts, mut staged) = (Vec::<Run>::new(), Vec::new());
        for stage in 0..3 {
            let mut sent = Vec::new();
            for runs in &workers {
                let inputs = (0..bounds.partitions())
                    .map(|index| input(index, runs, broadcasts.get(index as usize)));
                let (run, read) =
                    stage_map(job, stage, &Vec::from_iter(inputs), Base::NONE.settled, sluice_mapreduce::Exclusive::NONE, workspace).unwrap();
                prop_assert_eq!(read, totals(runs, None));
                sent.push(run);
            }
            let before = std::mem::take(&mut broadcasts);
            for index in 0..bounds.partitions() {
                let input = &input(index, &sent, before.get(index as usize));
                let read = if stage < 2 {
                    let (run, read) = stage_reduce(job, stage, &partition(index), input).unwrap();
                    broadcasts.push(run);
                    read
                } else {
                    stage_finish(job, &partition(index), input, &mut staged).unwrap()
                };
                prop_assert_eq!(read, totals(&sent, Some(index)));
            }
        }

        let (mut forwarded, mut direct) = (Vec::new(), Vec::new());
        for runs in &workers {
            let inputs = (0..bounds.partitions()).map(|index| input(index, runs, None));
            let (run, read) = stage_forward(job, &Vec::from_iter(inputs), workspace).unwrap();
            prop_assert_eq!(read, totals(runs, None));
            forwarded.push(run);
        }

        let (runs, mut one_round) = (Vec::from_iter(workers.into_iter().flatten()), Vec::new());
        for index in 0..bounds.partitions() {
            let segments = input(index, &runs, None).segments;
            reduce(job, &partition(index), &segments, &mut one_round).unwrap();
            let segments = input(index, &forwarded, None).segments;
            reduce(job, &partition(index), &segments, &mut direct).unwrap();
        }
        prop_assert_eq!(&staged, &one_round);
        prop_assert_eq!(direct, one_round);
    }
}

#[test]
fn a_trial_runs_every_step_on_a_small_part_of_a_run() {
    let bench = Bench::new(64 << 20);
    let tried = |readings: &[[u8; 4]]| {
        let run = map_log(&bench, readings, None).run;
        let tried =
            trial(&DailyMedian, run.extents().collect(), &BTreeSet::new(), &bench.workspace);
        (tried.unwrap(), run.bytes())
    };
    assert_eq!(tried(&[]).0, None);

    let reading = |it: u32| it.wrapping_mul(0x9e37_79b9).to_be_bytes();
    let (tried, run_bytes) = tried(&Vec::from_iter((0..200_000).map(reading)));
    let (pass, sample_bytes) = tried.map(|it| (it.plain, it.sample_bytes)).unwrap();
    assert!((1..run_bytes / 10).contains(&sample_bytes), "{sample_bytes} of {run_bytes}");
    assert!([pass.early_map, pass.early_reduce, pass.last_map].iter().all(|it| it.bytes > 0));
    assert!(pass.finish.bytes > 0 && pass.finish.bytes == pass.direct.bytes, "{pass:?}");
}

#[test]
fn a_split_reports_its_watermark_and_its_numbers_of_records_and_groups() {
    let bench = Bench::new(1 << 20);
    let mapped = map_log(&bench, &[[1, 0, 0, 5], [1, 0, 0, 2], [4, 0, 0, 1]], None);
    assert_eq!(mapped.watermark, Some(vec![4]));
    assert_eq!((mapped.skew_sample.records, mapped.skew_sample.groups), (3, 2));

    let unordered =
        |pairs: &[_]| bench.map(&Pairs { combines: false }, pairs, None).unwrap().watermark;
    assert_eq!(unordered(&[]), Some(Vec::new()));
    assert_eq!(unordered(&[(vec![1], vec![])]), None);
}

/// In every stage it reads so many records of each input and appends these keys, and ignores what
/// comes of it. Its combiner must never see a stage's output.
struct Careless(usize, &'static [u8]);

impl Careless {
    fn work(&self, inputs: [&mut dyn Records; 2], mut out: Option<&mut dyn Append>) -> Result<()> {
        for records in inputs {
            (0..self.0).for_each(|_| _ = records.next());
        }
        self.1.iter().for_each(|key| _ = out.as_mut().map(|out| out.append(&[*key], &[])));
        Ok(())
    }
}

impl Job for Careless {
    fn map(&self, _: &InputSplit<'_>, _: &mut dyn Emit) -> Result<RecordBoundaries> {
        unreachable!()
    }

    fn combines(&self) -> bool {
        true
    }

    fn combine(&self, _: &[u8], _: &mut Vec<u8>, _: &[u8]) -> Result<()> {
        panic!("combined")
    }

    fn staged(&self) -> Option<&dyn Staged> {
        Some(self)
    }

    fn reduce(
        &self,
        _: &PartitionContext<'_>,
        _: &mut dyn Records,
        _: &mut dyn Write,
    ) -> Result<()> {
        unreachable!()
    }
}

impl Staged for Careless {
    fn staging(&self) -> Staging {
        Staging::new(3, true)
    }

    fn map(
        &self,
        _: u32,
        _: &PartitionContext<'_>,
        records: &mut dyn Records,
        broadcast: &mut dyn Records,
        out: &mut dyn Append,
    ) -> Result<()> {
        self.work([records, broadcast], Some(out))
    }

    fn reduce(
        &self,
        _: u32,
        _: &PartitionContext<'_>,
        records: &mut dyn Records,
        broadcast: &mut dyn Records,
        out: &mut dyn Append,
    ) -> Result<()> {
        self.work([records, broadcast], Some(out))
    }

    fn finish(
        &self,
        _: &PartitionContext<'_>,
        records: &mut dyn Records,
        broadcast: &mut dyn Records,
        _: &mut dyn Write,
    ) -> Result<()> {
        self.work([records, broadcast], None)
    }
}

/// The outcomes of a stage's map, its reduce and the last reduce, all on the same input.
fn outcomes(bench: &Bench, job: &dyn Job, input: &StageInput) -> [Result<RecordTotals>; 3] {
    let (labels, workspace) = (&BTreeSet::new(), &bench.workspace);
    let partition = &PartitionContext::sole(labels, workspace);
    [
        stage_map(
            job,
            1,
            std::slice::from_ref(input),
            Base::NONE.settled,
            sluice_mapreduce::Exclusive::NONE,
            workspace,
        )
        .map(|made| made.1),
        stage_reduce(job, 1, partition, input).map(|made| made.1),
        stage_finish(job, partition, input, &mut Vec::new()),
    ]
}

/// A run of several blocks.
fn long_run(bench: &Bench) -> Run {
    let pairs = (0..50_000u32).map(|number| (number.to_be_bytes().to_vec(), b"value".to_vec()));
    bench.map(&Pairs { combines: false }, &Vec::from_iter(pairs), None).unwrap().run
}

#[test]
fn a_stage_cannot_hide_damage_to_a_segment_or_to_the_broadcast() {
    let bench = &Bench::new(8 << 20);
    let (runs, broadcast) = ([long_run(bench)], long_run(bench));
    let input = &input(0, &runs, Some(&broadcast));
    for outcome in outcomes(bench, &Careless(1, &[]), input) {
        assert_eq!(outcome, Ok(totals(&runs, None)));
    }
    for (run, id) in [(&runs[0], 0), (&broadcast, 99)] {
        let sound = std::fs::read(run.path()).unwrap();
        let mut damaged = sound.clone();
        damaged[sound.len() - 10] ^= 1;
        std::fs::write(run.path(), damaged).unwrap();
        for outcome in [1, 60_000].map(|n| outcomes(bench, &Careless(n, &[]), input)).concat() {
            assert_eq!(outcome, Err(Failure::LostSegment(MapOutputId(id))));
        }
        std::fs::write(run.path(), sound).unwrap();
    }
}

#[test]
fn only_map_outputs_are_combined_and_a_panic_fails_the_job() {
    let bench = &Bench::new(8 << 20);
    let runs = [long_run(bench), long_run(bench)];
    let [map, reduce, finish] = outcomes(bench, &Careless(1, &[]), &input(0, &runs, None));
    assert_eq!(map, Err(Failure::Fatal("the job's code panicked: combined".into())));
    assert!(reduce.is_ok() && finish.is_ok());
}

#[test]
fn keys_that_do_not_ascend_and_stages_that_do_not_exist_fail_the_job() {
    let (bench, input) = (&Bench::new(1 << 20), &input(0, &[], None));
    let is_fatal = |outcome| matches!(outcome, Err(Failure::Fatal(_)));
    for (keys, fails) in [(&[1, 2, 3], false), (&[1, 1, 2], true), (&[2, 1, 3], true)] {
        assert_eq!(outcomes(bench, &Careless(0, keys), input).map(is_fatal), [fails, fails, false]);
    }
    assert_eq!(outcomes(bench, &Pairs { combines: false }, input).map(is_fatal), [true; 3]);
}
