//! Each test gives the state orders and results, and compares its effects with a list in words.

use super::segments::SEGMENTS_PER_PREMERGE;
use super::*;

const JOB: JobId = JobId(1);

/// A segment is a name, and so is a file, which has one segment for every partition.
#[derive(Default)]
struct TestDisk(BTreeSet<BlobId>);

impl Disk for TestDisk {
    type Context = ();
    type Run = ();
    type Output = &'static str;
    type Segment = &'static str;

    fn new_context(&self, _: JobId, _: Arc<Program>) {}

    fn segment(output: &&'static str, _: Partition) -> Option<&'static str> {
        Some(output)
    }

    fn join((): (), (): ()) {}

    fn blobs(&self) -> Vec<BlobId> {
        self.0.iter().copied().collect()
    }

    fn has_blob(&self, blob: BlobId) -> bool {
        self.0.contains(&blob)
    }
}

#[derive(Default)]
struct Driver {
    state: WorkerState<TestDisk>,
    disk: TestDisk,
    /// Started and not yet finished, oldest first.
    tasks: VecDeque<Task<TestDisk>>,
    log: Vec<String>,
}

impl Driver {
    /// A worker that is in session, with the job open.
    fn new() -> Driver {
        let mut driver = Driver::default();
        driver.reconnect();
        driver.open();
        driver
    }

    fn open(&mut self) {
        let program = Program::new("", "");
        self.obey(FromLeader::Open(JOB, Arc::new(program)));
    }

    fn inventory(&mut self) -> (Vec<BlobId>, Vec<JobHoldings>) {
        self.state.session_ended();
        let Inventory { blobs, jobs, .. } = self.state.take_inventory(&self.disk);
        (blobs, jobs)
    }

    fn reconnect(&mut self) -> (Vec<BlobId>, Vec<JobHoldings>) {
        let inventory = self.inventory();
        self.state.session_accepted();
        inventory
    }

    fn obey(&mut self, order: FromLeader) {
        self.state.obey(order, &self.disk).unwrap();
        self.take_effects();
    }

    fn map_task(attempt: u64) -> MapTask {
        MapTask {
            threads: 1,
            cuts: 0,
            wants_trial: false,
            is_unchecked: false,
            attempt: AttemptId(attempt),
            split: Split { file: 0, range: attempt..attempt + 1 },
            name: String::new(),
            file_bytes: 100,
            source: Source::Blobs(Vec::new()),
            content: ContentId(0),
            first: None,
            likely_first: None,
            precedence: Precedence::NonPreemptible,
            keep: None,
        }
    }

    fn map(&mut self, attempt: u64) {
        self.obey(FromLeader::Map(JOB, Self::map_task(attempt)));
    }

    /// Orders a split of six slices of ten bytes, of which four may be under way.
    fn map_in_slices(&mut self, start: u64) {
        let split = Split { file: 0, range: start..start + 60 };
        self.obey(FromLeader::Map(
            JOB,
            MapTask { split, threads: 2, cuts: 5, ..Self::map_task(1) },
        ));
    }

    /// Ends every map as `mapper` says, which is given its range and the start that it was told. Returns
    /// how many there were.
    fn run_maps(
        &mut self,
        mapper: impl Fn(&std::ops::Range<u64>, Option<u64>) -> Result<RecordBoundaries, Failure>,
    ) -> usize {
        let mut count = 0;
        while let Some(Task { key, work: Work::Map(task) }) = self.tasks.pop_front() {
            let found = mapper(&task.split.range, task.first.or(task.likely_first));
            let result = found.map_err(|failure| task.excuse(failure)).map(|boundaries| {
                let MapTask { attempt, split, .. } = task;
                let mapped =
                    Mapped { attempt, split, boundaries, run_bytes: 1, ..Mapped::default() };
                let (accumulators, kept) = Default::default();
                Product::Run(Box::new(MappedRun {
                    mapped,
                    run: (),
                    accumulators,
                    kept,
                    is_reused: false,
                }))
            });
            self.state.finish(key, result);
            self.take_effects();
            count += 1;
        }
        count
    }

    /// Maps these attempts to the end, and forgets the effects.
    fn have_runs(&mut self, attempts: &[u64]) {
        for attempt in attempts {
            self.map(*attempt);
            self.succeed();
        }
        self.log.clear();
    }

    fn flush(&mut self, id: u64, attempts: &[u64]) {
        let attempts = attempts.iter().copied().map(AttemptId).collect();
        self.obey(FromLeader::Flush(JOB, MapOutputId(id), attempts));
    }

    fn reduce(&mut self, blob: u64) {
        let task = ReduceTask { blob: BlobId(blob), ..ReduceTask::default() };
        self.obey(FromLeader::Reduce(JOB, task));
    }

    fn receive(&mut self, map_output: u64, copy: &'static str) {
        self.state.segment_received(JOB, (MapOutputId(map_output), 0), copy);
        self.take_effects();
    }

    fn job(&self) -> &OpenJob<TestDisk> {
        self.state.job(JOB).unwrap()
    }

    /// The oldest task succeeds.
    fn succeed(&mut self) {
        let Task { key, work } = self.tasks.pop_front().unwrap();
        let product = match work {
            Work::Check(_) => Product::Checked(Vec::new()),
            Work::Sample(_) => Product::Sampled(PartitionSample::default()),
            Work::Offer(files) => {
                let names = files.into_iter().flat_map(|(_, names)| names);
                let runs = names.map(|name| run_of(name, true)).collect();
                Product::Found(FoundRuns { runs, samples: Vec::new() })
            }
            Work::Map(MapTask { attempt, split, .. }) => {
                let mapped = Mapped { attempt, split, ..Mapped::default() };
                let accumulators = Accumulators::default();
                Product::Run(Box::new(MappedRun {
                    mapped,
                    run: (),
                    accumulators,
                    kept: vec![],
                    is_reused: false,
                }))
            }
            Work::Flush(flush) => Product::MapOutput(flush.into_parts().0, "own"),
            Work::Reduce(ReduceTask { partition, blob, digest, .. }) => {
                self.disk.0.insert(blob);
                Product::Part(Part {
                    compressed_bytes: None,
                    partition,
                    blob,
                    totals: records(0),
                    digest,
                    ..Part::default()
                })
            }
            Work::Stage(task) => Product::Staged(task.done(records(0), Vec::new()), "staged"),
            Work::Premerge { partition, map_outputs } => {
                let (file, read, written) = ("premerged", records(100), records(30));
                Product::Premerged(PremergedRun { partition, map_outputs, file, read, written })
            }
        };
        self.state.finish(key, Ok(product));
        self.take_effects();
    }

    /// The oldest task fails.
    fn fail(&mut self) {
        let task = self.tasks.pop_front().unwrap();
        self.state.finish(task.key, Err(Failure::Disk("full".into())));
        self.take_effects();
    }

    fn take_effects(&mut self) {
        while let Some(effect) = self.state.next_effect() {
            self.log.push(match effect {
                Effect::Start(task) => {
                    let unnamed =
                        if let Work::Offer(_) = task.work { "offer" } else { "pre-merge" };
                    let name = task.work.id().map_or(unnamed.into(), name);
                    self.tasks.push_back(task);
                    format!("start {name}")
                }
                Effect::Stop(_) => "stop".into(),
                Effect::Drop(Garbage::Job(_)) => "drop job".into(),
                Effect::Drop(Garbage::Runs(runs)) => format!("drop {} runs", runs.len()),
                Effect::Drop(Garbage::Output(file)) => format!("drop {file} file"),
                Effect::DeleteBlobs(_, blobs) => format!("delete blob {}", blobs[0].0),
                Effect::TrashBlobs(blobs) => format!("trash blob {}", blobs[0]),
                Effect::DeleteKept(runs) => {
                    format!(
                        "delete kept {:?}",
                        Vec::from_iter(runs.iter().map(|it| it.start..it.end))
                    )
                }
                Effect::Report(ToLeader::KeptFiles { gained, lost }) => {
                    format!("gained {}, lost {}", gained.len(), lost.len())
                }
                Effect::Report(ToLeader::Offered(_, it)) => format!("offered {}", it.runs.len()),
                Effect::Report(ToLeader::Mapped(_, it)) => format!("mapped {}", it.attempt),
                Effect::Report(ToLeader::Flushed(_, it)) => format!("flushed {}", it.id),
                Effect::Report(ToLeader::Reduced(_, it)) => format!("reduced {}", it.blob),
                Effect::Report(ToLeader::Failed(_, task, _)) => format!("failed {}", name(task)),
                Effect::Report(other) => format!("{other:?}"),
            });
        }
    }

    /// Checks the effects since the last check.
    #[track_caller]
    fn expect(&mut self, effects: &[&str]) {
        self.take_effects();
        assert_eq!(std::mem::take(&mut self.log), effects);
    }
}

fn name(task: TaskId) -> String {
    match task {
        TaskId::Map(id) => format!("map {id}"),
        TaskId::Flush(id) => format!("flush {id}"),
        TaskId::Stage(id) => format!("stage task {id}"),
        TaskId::Reduce(id) => format!("reduce {id}"),
    }
}

fn records(records: u64) -> RecordTotals {
    RecordTotals { records, checksum: records }
}

#[test]
fn a_repeated_order_starts_no_second_task() {
    let mut worker = Driver::new();
    worker.map(1);
    worker.map(1);
    worker.succeed();
    worker.map(1);
    worker.expect(&["start map 1", "mapped 1"]);
    worker.flush(5, &[1]);
    worker.flush(5, &[1]);
    worker.map(1);
    worker.succeed();
    worker.flush(5, &[1]);
    worker.expect(&["start flush 5", "flushed 5"]);
    worker.reduce(9);
    worker.reduce(9);
    worker.expect(&["start reduce 9"]);
}

#[test]
fn a_task_of_a_job_that_is_not_open_fails() {
    let mut worker = Driver::new();
    worker.obey(FromLeader::Close(JOB));
    worker.map(1);
    worker.flush(5, &[1]);
    worker.reduce(9);
    worker.expect(&["drop job", "failed map 1", "failed flush 5", "failed reduce 9"]);
}

#[test]
fn an_abandoned_attempt_is_never_heard_of_again() {
    let mut worker = Driver::new();
    worker.have_runs(&[1]);
    worker.map(2);
    worker.obey(FromLeader::Abandon(JOB, AttemptId(1)));
    worker.obey(FromLeader::Abandon(JOB, AttemptId(2)));
    worker.succeed();
    worker.expect(&["start map 2", "drop 1 runs", "stop", "drop 1 runs"]);
    let (_, jobs) = worker.reconnect();
    assert!(jobs[0].busy.is_empty() && jobs[0].mapped.is_empty());
}

#[test]
fn a_division_stops_the_reduce_of_its_partition_and_no_other() {
    for (partition, expected) in [(0, &["start reduce 7", "stop"][..]), (1, &["start reduce 7"])] {
        let (mut worker, plan) =
            (Driver::new(), JobPlan::simple(PartitionBounds(vec![vec![5]]), 1));
        let divided =
            plan.divided(&Division { partition, cuts: vec![vec![3 + 4 * partition as u8]] });
        worker.obey(FromLeader::Plan(JOB, Arc::new(plan)));
        worker.reduce(7);
        worker.obey(FromLeader::Plan(JOB, Arc::new(divided.unwrap())));
        worker.expect(expected);
    }
}

#[test]
fn abandoning_an_attempt_does_not_stop_its_flush() {
    let mut worker = Driver::new();
    worker.have_runs(&[1, 2]);
    worker.flush(5, &[1, 2]);
    worker.obey(FromLeader::Abandon(JOB, AttemptId(1)));
    assert_eq!(worker.job().busy_attempts().len(), 2);
    worker.succeed();
    worker.expect(&["start flush 5", "flushed 5"]);
}

#[test]
fn a_flush_that_names_a_missing_run_fails_and_uses_up_the_others() {
    let mut worker = Driver::new();
    worker.have_runs(&[1]);
    worker.flush(5, &[1, 2]);
    worker.expect(&["drop 1 runs", "failed flush 5"]);
    assert!(worker.reconnect().1[0].mapped.is_empty());
}

#[test]
fn a_failed_flush_is_reported_by_the_names_that_the_session_knows() {
    let mut worker = Driver::new();
    worker.have_runs(&[1, 2, 3]);
    worker.flush(5, &[1]);
    worker.fail();
    worker.expect(&["start flush 5", "failed flush 5"]);
    worker.flush(6, &[2, 3]);
    assert_eq!(worker.reconnect().1[0].busy.len(), 2);
    worker.fail();
    worker.expect(&["start flush 6", "failed map 2", "failed map 3"]);
}

#[test]
fn a_result_is_in_the_inventory_or_reported_after_it_and_never_both() {
    let mut worker = Driver::new();
    (1..=3).for_each(|attempt| worker.map(attempt));
    worker.log.clear();
    worker.state.session_ended();
    worker.succeed();
    let (_, jobs) = worker.inventory();
    assert_eq!((jobs[0].mapped.len(), jobs[0].busy.len()), (1, 2));
    worker.succeed();
    worker.expect(&[]);
    worker.state.session_accepted();
    worker.succeed();
    worker.expect(&["mapped 2", "mapped 3"]);
}

#[test]
fn reports_that_were_held_for_a_failed_session_are_in_the_next_inventory_instead() {
    let mut worker = Driver::new();
    worker.map(1);
    worker.inventory();
    worker.succeed();
    assert_eq!(worker.reconnect().1[0].mapped.len(), 1);
    worker.expect(&["start map 1"]);
}

#[test]
fn an_inventory_lists_a_part_only_between_its_report_and_the_loss_of_its_blob() {
    let mut worker = Driver::new();
    let listed = |(blobs, jobs): (Vec<_>, Vec<JobHoldings>)| (blobs.len(), jobs[0].parts.len());
    worker.reduce(9);
    worker.disk.0.insert(BlobId(9));
    assert_eq!(listed(worker.reconnect()), (0, 0));
    worker.succeed();
    assert_eq!(listed(worker.reconnect()), (1, 1));
    worker.disk.0.clear();
    assert_eq!(listed(worker.reconnect()), (0, 0));
}

#[test]
fn a_part_is_made_again_only_if_its_blob_is_lost() {
    let mut worker = Driver::new();
    worker.reduce(9);
    worker.succeed();
    worker.reduce(9);
    worker.expect(&["start reduce 9", "reduced 9", "reduced 9"]);
    worker.disk.0.clear();
    worker.reduce(9);
    worker.expect(&["start reduce 9"]);
}

#[test]
fn deleting_a_blob_stops_its_reduce_and_deletes_what_that_stores_too_late() {
    let mut worker = Driver::new();
    worker.reduce(9);
    worker.obey(FromLeader::Delete(None, vec![(BlobId(9), None)]));
    worker.succeed();
    worker.expect(&["start reduce 9", "stop", "delete blob 9", "delete blob 9"]);
}

#[test]
fn a_result_from_before_a_close_is_not_taken_for_one_from_after_it() {
    let mut worker = Driver::new();
    worker.map(1);
    worker.obey(FromLeader::Close(JOB));
    worker.open();
    worker.map(1);
    worker.fail();
    worker.succeed();
    worker.expect(&["start map 1", "stop", "drop job", "start map 1", "mapped 1"]);
}

#[test]
fn other_partition_bounds_close_the_job() {
    let mut worker = Driver::new();
    let bounds =
        |key| FromLeader::Plan(JOB, Arc::new(JobPlan::simple(PartitionBounds(vec![vec![key]]), 1)));
    worker.obey(bounds(1));
    worker.obey(bounds(1));
    assert_eq!(worker.state.obey(bounds(2), &worker.disk), Err(PlanChanged(JOB)));
    worker.expect(&["drop job"]);
}

#[test]
fn a_damaged_segment_is_forgotten_unless_it_has_been_replaced() {
    let (mut worker, id) = (Driver::new(), (MapOutputId(5), 0));
    worker.receive(5, "first");
    worker.receive(5, "second");
    worker.state.segment_damaged(JOB, id, &"first");
    assert_eq!(worker.job().segment(id), Ok("second"));
    worker.state.segment_damaged(JOB, id, &"second");
    assert_eq!(worker.job().segment(id), Err(Failure::LostSegment(id.0)));
}

#[test]
fn a_premerged_run_stands_in_only_where_all_its_segments_are_named() {
    let mut worker = Driver::new();
    let ids: Vec<_> = (0..=SEGMENTS_PER_PREMERGE as u64).map(MapOutputId).collect();
    ids.iter().for_each(|id| worker.receive(id.0, "received"));
    worker.succeed();
    worker.expect(&["start pre-merge"]);

    let all = worker.job().merge_inputs(&ids, 0).unwrap();
    assert_eq!(all.segments, [(ids[0], "premerged"), (ids[SEGMENTS_PER_PREMERGE], "received")]);
    assert_eq!(all.correction, records(70));
    let fewer = worker.job().merge_inputs(&ids[1..], 0).unwrap();
    assert_eq!((fewer.segments.len(), fewer.correction), (SEGMENTS_PER_PREMERGE, records(0)));
}

#[test]
fn a_stopped_copy_does_not_delete_its_blob_which_may_also_have_been_sent_here() {
    let mut worker = Driver::new();
    let (blob, expected) = (BlobId(9), Some(ContentHash::default()));
    worker.obey(FromLeader::Reduce(JOB, ReduceTask { blob, expected, ..ReduceTask::default() }));
    worker.obey(FromLeader::Close(JOB));
    worker.succeed();
    worker.expect(&["start reduce 9", "stop", "drop job", "Kept(BlobId(9))"]);
}

#[test]
fn a_blob_that_the_inventory_left_out_for_a_copy_is_reported_if_that_copy_is_stopped() {
    let mut worker = Driver::new();
    let (blob, expected) = (BlobId(9), Some(ContentHash::default()));
    worker.obey(FromLeader::Reduce(JOB, ReduceTask { blob, expected, ..ReduceTask::default() }));
    worker.disk.0.insert(blob);
    assert_eq!(worker.reconnect().0, []);
    worker.obey(FromLeader::Close(JOB));
    worker.fail();
    worker.expect(&["start reduce 9", "stop", "drop job", "Kept(BlobId(9))"]);
}

const FILE: FileKey = FileKey { hash: [1; 16], is_in_catalog: true };

/// A kept run of one byte for each byte of its split.
fn kept(start: u64, end: u64) -> KeptRun {
    let (audience, bytes) = (Audience::ALL, end - start);
    KeptRun {
        file: FILE,
        audience,
        recipe: 0,
        start,
        end,
        bytes,
        job: JobId(0),
        serial: start,
        is_spare: false,
    }
}

fn run_of(name: KeptRun, is_reused: bool) -> MappedRun<TestDisk> {
    let (attempt, split) = (AttemptId(name.start), Split { file: 0, range: name.start..name.end });
    let boundaries = RecordBoundaries { first: name.start, next: name.end };
    let mapped = Mapped { attempt, split, boundaries, ..Mapped::default() };
    MappedRun { mapped, run: (), accumulators: Default::default(), kept: vec![name], is_reused }
}

impl Driver {
    fn with_kept(runs: &[KeptRun], limit_bytes: u64) -> Driver {
        let mut worker = Driver::new();
        worker.state.restore_kept(runs.into());
        worker.state.limit_kept(limit_bytes);
        // The file is listed once, and once more for each audience.
        let is_private = runs.iter().any(|run| run.audience != Audience::ALL);
        worker.expect(&["gained 2, lost 0", "gained 1, lost 0"][..1 + usize::from(is_private)]);
        worker
    }

    fn map_and_keep(&mut self, name: KeptRun) {
        self.map(name.start);
        let Task { key, .. } = self.tasks.pop_front().unwrap();
        self.log.clear();
        self.state.finish(key, Ok(Product::Run(Box::new(run_of(name, false)))));
    }

    fn offer(&mut self) {
        self.find_kept(JOB, Reread::default());
        self.succeed();
    }

    fn find_kept(&mut self, job: JobId, reread: Reread) {
        let (name, source) = (String::new(), Source::Blobs(Vec::new()));
        let file = InputCheck { file: 0, name, file_bytes: 100, content: ContentId(0), source };
        self.obey(FromLeader::FindKept(
            job,
            vec![KeptQuery { file, keys: vec![FILE], reread, is_hashed: false }],
        ));
    }

    fn reuse(&mut self, attempt: u64, range: std::ops::Range<u64>) {
        self.obey(FromLeader::Reuse(JOB, vec![(AttemptId(attempt), Split { file: 0, range })]));
    }
}

#[test]
fn a_spare_run_never_displaces_one_of_the_workers_own() {
    let spare = |start, end| KeptRun { is_spare: true, ..kept(start, end) };
    let mut state = Driver::with_kept(&[kept(0, 40)], 100).state;
    assert!(state.check_room_for_spare(&spare(40, 100)).is_err());
    assert!(state.check_room_for_spare(&spare(40, 80)).is_ok());
    [spare(30, 40), spare(40, 80), spare(40, 80)].into_iter().for_each(|run| state.add_kept(run));
    assert!(state.kept_runs().eq(&[kept(0, 40), spare(40, 80)]));
    state.add_kept(kept(80, 120));
    assert!(state.kept_runs().eq(&[kept(0, 40), kept(80, 120)]));
}

#[test]
fn a_kept_run_replaces_those_of_its_recipe_that_it_overlaps_unless_it_is_abandoned() {
    let other = KeptRun { recipe: 1, ..kept(10, 20) };
    let mut worker = Driver::with_kept(&[kept(0, 10), kept(10, 20), kept(20, 30), other], 100);
    worker.map_and_keep(kept(9, 20));
    worker.expect(&["mapped 9", "delete kept [10..20, 0..10]"]);
    worker.obey(FromLeader::Abandon(JOB, AttemptId(9)));
    worker.expect(&["delete kept [9..20]", "drop 1 runs"]);
    assert!(worker.state.kept_runs().eq(&[kept(20, 30), other]));
}

#[test]
fn a_reread_retires_the_runs_of_a_lost_history_whose_jobs_had_higher_numbers() {
    // A cold start lies between the check and the job that asks.
    let (check, asker) = (3 << 30, 5 << 30);
    let is_offered = |job, reread| {
        let mut worker = Driver::with_kept(&[KeptRun { job: JobId(job), ..kept(0, 10) }], 100);
        worker.obey(FromLeader::Open(JobId(asker), Program::new("", "").into()));
        worker.find_kept(JobId(asker), reread);
        worker.tasks.iter().any(|task| matches!(task.work, Work::Offer(_)))
    };
    let reread = Reread { newest: JobId(check), by: JobId(check) };
    assert!([check, check + 1, asker - 1, asker + 1].iter().all(|job| is_offered(*job, reread)));
    for job in [check - 1, 4 << 30, 6 << 30] {
        assert!(!is_offered(job, reread) && is_offered(job, Reread::default()), "job {job}");
    }
}

#[test]
fn the_kept_runs_that_were_used_longest_ago_make_room() {
    let mut worker = Driver::with_kept(&[kept(0, 10), kept(10, 20), kept(20, 30)], 35);
    worker.offer();
    worker.reuse(1, 0..10);
    worker.map_and_keep(kept(30, 40));
    worker.expect(&["mapped 30", "delete kept [10..20]"]);
    assert_eq!(worker.state.yield_room(31), []);
    assert_eq!(worker.state.yield_room(1), [kept(20, 30), kept(0, 10)]);
    worker.state.limit_kept(0);
    worker.expect(&["delete kept [20..30, 0..10]", "delete kept [30..40]", "gained 0, lost 2"]);
}

#[test]
fn offered_runs_are_joined_only_if_they_make_up_the_split() {
    let anothers = KeptRun { audience: Audience::of("eve"), ..kept(20, 30) };
    let mut worker = Driver::with_kept(&[kept(0, 10), kept(10, 20), kept(30, 40), anothers], 100);
    worker.offer();
    worker.reuse(1, 0..40);
    worker.flush(5, &[1]);
    worker.expect(&["start offer", "offered 3", "drop 3 runs", "drop 0 runs", "failed flush 5"]);
    worker.offer();
    worker.reuse(2, 0..20);
    worker.flush(6, &[2]);
    worker.succeed();
    let FlushedSplit { split, is_reused, .. } =
        &worker.job().map_outputs().next().unwrap().splits[0];
    assert_eq!((&split.range, is_reused), (&(0..20), &true));
}

#[test]
fn a_new_leader_hears_of_kept_files_and_not_of_what_the_last_had_yet_to_flush() {
    let mut worker = Driver::with_kept(&[kept(0, 10)], 100);
    worker.offer();
    worker.reuse(1, 0..10);
    let Inventory { kept, jobs, .. } = worker.state.take_inventory(&worker.disk);
    assert_eq!((kept, jobs[0].mapped.len()), (vec![FILE, FILE.serving(Audience::ALL)], 0));
}

#[test]
fn a_preview_that_fails_is_not_reported() {
    for (digest, reports) in [(0, 1), (StageTask::PREVIEW_DIGEST, 0)] {
        let mut worker = Driver::new();
        let (output, step, base) = (MapOutputId(1), StageStep::Reduce(0), BaseInput::default());
        let (inputs, broadcasts) = Default::default();
        let task = StageTask {
            output,
            stage: 0,
            step,
            inputs,
            broadcasts,
            base,
            exclusive: Default::default(),
            digest,
        };
        worker.obey(FromLeader::RunStage(JOB, task));
        worker.log.clear();
        worker.fail();
        assert_eq!(worker.log.len(), reports);
    }
}

impl Driver {
    /// Maps attempts that each give this label, and flushes them as one map output.
    fn have_labelled_output(&mut self, attempts: &[u64], label: &str) {
        self.have_runs(attempts);
        for run in self.state.jobs.get_mut(&JOB).unwrap().runs.values_mut() {
            run.accumulators.labels.insert(label.to_owned());
        }
        self.flush(attempts[0], attempts);
        self.succeed();
    }
}

#[test]
fn a_map_output_names_each_label_once_for_a_file() {
    let mut driver = Driver::new();
    driver.have_labelled_output(&[1, 2, 3], "sample");
    let splits = &driver.reconnect().1[0].flushed[0].splits;
    assert_eq!(Vec::from_iter(splits.iter().map(|it| it.labelling.labels.len())), [1, 0, 0]);
}

#[test]
fn a_job_that_is_too_large_to_describe_is_dropped_and_the_others_are_kept() {
    let mut driver = Driver::new();
    driver.obey(FromLeader::Open(JobId(2), Arc::new(Program::new("", ""))));
    let jobs = |driver: &mut Driver| Vec::from_iter(driver.reconnect().1.iter().map(|it| it.job));
    driver.have_labelled_output(&[1], &"x".repeat(16 << 20));
    assert_eq!(jobs(&mut driver), [JOB, JobId(2)]);
    driver.have_labelled_output(&[2], &"x".repeat(16 << 20));
    assert_eq!(jobs(&mut driver), [JobId(2)]);
}

#[test]
fn neither_the_inventory_nor_an_offer_grows_with_the_kept_runs() {
    use super::kept::{MAX_OFFERED, MAX_RUNS};
    let of_file = |at: u64| KeptRun {
        file: FileKey { hash: u128::from(at).to_be_bytes(), is_in_catalog: false },
        ..kept(at, at + 1)
    };
    let mut state = Driver::new().state;
    state.restore_kept((0..2 * MAX_RUNS).map(of_file).collect());
    state.limit_kept(u64::MAX);
    assert_eq!(state.kept_runs().next(), Some(&of_file(MAX_RUNS)));
    state.add_kept(of_file(0));
    assert!(state.kept.files().len() as u64 <= 2 * MAX_RUNS);

    let runs = (0..2 * MAX_OFFERED as u64).map(|at| run_of(kept(at, at + 1), true)).collect();
    state.offer(JOB, FoundRuns { runs, samples: Vec::new() });
    assert_eq!(state.jobs[&JOB].offers[0].len(), MAX_OFFERED);
}

/// Each order used to go over all earlier ones, which took minutes.
#[test]
fn an_order_is_taken_without_going_over_the_running_tasks() {
    let (mut driver, began) = (Driver::new(), sluice_wire::thread_time());
    for blob in 0..200_000 {
        driver.reduce(blob);
        assert!(sluice_wire::thread_time() - began < std::time::Duration::from_secs(10));
    }
}

#[test]
fn slices_are_reported_as_one_split_whichever_of_them_guess_wrong() {
    for (wrong, harm) in
        (0..32u64).flat_map(|bits| ["none", "spoils", "fails"].map(|harm| (bits << 1, harm)))
    {
        let mut worker = Driver::new();
        worker.map_in_slices(0);
        assert_eq!((worker.tasks.len(), worker.job().busy_attempts().len()), (4, 1));
        let maps = worker.run_maps(|range, told| {
            let first = told.unwrap_or(range.start + (wrong >> (range.start / 10) & 1));
            match harm {
                "fails" if first != range.start => Err(Failure::UncertainBoundary("no".into())),
                "spoils" if first != range.start => {
                    Ok(RecordBoundaries { first, next: range.end + 1 })
                }
                _ => Ok(RecordBoundaries { first, next: range.end }),
            }
        });
        let [mapped] = &worker.inventory().1[0].mapped[..] else { panic!("{wrong:b}, {harm}") };
        assert_eq!((&mapped.split.range, mapped.cuts, mapped.run_bytes), (&(0..60), 5, 6));
        assert_eq!(mapped.boundaries, RecordBoundaries { first: 0, next: 60 });
        let (least, most) = (6 + wrong.count_ones() as usize, 1 + 5 * 3);
        assert!(maps == least || (harm == "spoils" && maps <= most), "{wrong:b}, {harm}: {maps}");
    }
}

#[test]
fn a_split_fails_if_a_slice_cannot_be_made_to_join_up() {
    for (start, fails) in [(0, false), (0, true), (10, false), (10, true)] {
        let mut worker = Driver::new();
        worker.map_in_slices(start);
        worker.run_maps(|range, told| match (range.start, told) {
            (30, None) if fails => Err(Failure::UncertainBoundary("bad".into())),
            (30, Some(_)) if fails => Err(Failure::Input("bad".into())),
            (first, _) => {
                Ok(RecordBoundaries { first: first + u64::from(first == 30), next: range.end })
            }
        });
        assert_eq!(
            worker.log.iter().filter(|line| line.contains("failed")).count(),
            1,
            "{:?}",
            worker.log
        );
        let holdings = worker.inventory().1.remove(0);
        assert!(holdings.mapped.is_empty() && holdings.busy.is_empty());
    }
}

#[test]
fn no_slice_outlives_its_split() {
    let mut worker = Driver::new();
    worker.map_in_slices(0);
    worker.succeed();
    worker.obey(FromLeader::Abandon(JOB, AttemptId(1)));
    assert!(worker.tasks.iter().all(|task| !worker.job().is_running(task.key)));
    assert_eq!(worker.run_maps(|_, _| Ok(RecordBoundaries::default())), 4);
    assert!(worker.inventory().1[0].mapped.is_empty());
}
