//! Requests and reports that no sound node sends. None may crash the leader or cost it memory
//! without bound: a job is in the log, and a worker says the same to every leader, so the successor
//! would fall too.

mod closed_folders;
mod divisions;
mod extremes;
mod last_copy;
mod late_look_ups;
mod namesakes;
mod outsider;
mod privacy;
mod repeats;
#[path = "../rig/mod.rs"]
mod rig;
mod slow_messages;

use rig::hello;
use sluice_coordinator::{Command, Event, Leader, SessionId, Settings};
use sluice_protocol::*;
use std::time::Duration;

const CLIENT: SessionId = SessionId(0);
const OTHER_CLIENT: SessionId = SessionId(7);
const WORKER: SessionId = SessionId(1);

/// A leader whose proposals are committed at once, and two analysts.
struct Scenario {
    leader: Leader,
    asked: u64,
    now: Time,
}

impl Scenario {
    fn new() -> Scenario {
        Scenario::with(Settings::default())
    }

    fn with(settings: Settings) -> Scenario {
        let leader = rig::leader(settings);
        let mut scenario = Scenario { leader, asked: 0, now: Time(0) };
        scenario.happen(Event::Opened(CLIENT, hello("ada", "desk", None), Role::Client));
        scenario.happen(Event::Opened(OTHER_CLIENT, hello("bob", "desk", None), Role::Client));
        scenario
    }

    fn happen(&mut self, event: Event) -> Vec<Command> {
        rig::happen(&mut self.leader, self.now, event)
    }

    /// The reply, unless it is yet to come.
    fn ask(&mut self, session: SessionId, request: Request) -> Option<Result<Reply, Refusal>> {
        self.asked += 1;
        let commands =
            self.happen(Event::Received(session, ToLeader::Request(self.asked, request)));
        commands.into_iter().find_map(|command| match command {
            Command::Send(to, FromLeader::Reply(_, reply)) if to == session => Some(reply),
            _ => None,
        })
    }

    /// Asks as the first analyst, after a pause in which her quota of time has recovered.
    fn refusal(&mut self, request: Request) -> Option<Refusal> {
        self.now = self.now + Duration::from_secs(60);
        self.ask(CLIENT, request)?.err()
    }

    fn submit(&mut self, session: SessionId, spec: JobSpec) -> Result<JobState, RefusalCode> {
        self.now = self.now + Duration::from_secs(60);
        let spec = JobSpec { token: self.asked.to_string(), ..spec };
        match self.ask(session, Request::Submit(spec)).unwrap() {
            Ok(Reply::Job(status)) => Ok(status.state),
            Ok(other) => panic!("{other:?}"),
            Err(refusal) => Err(refusal.code),
        }
    }

    fn join(&mut self, session: SessionId, address: &str, jobs: Vec<JobHoldings>) -> Vec<Command> {
        let inventory = Inventory { jobs, ..inventory(address) };
        self.happen(Event::Opened(session, hello("w", "m", Some(inventory)), Role::Worker))
    }
}

fn inventory(address: &str) -> Inventory {
    Inventory { address: address.into(), speed: 1e6, free_bytes: 1 << 40, ..Inventory::default() }
}

fn spec(bytes: u64) -> JobSpec {
    let location = Location::Shared(PlainFile { path: "/reads".into(), ..PlainFile::default() });
    let file = DataFile::new("reads".into(), bytes, None, location);
    JobSpec::new("once", Program::new("sort", ""), vec![Input::File(file)])
}

fn put(name: &str, sizes: &[u64], block_bytes: u64) -> Request {
    let file = |(index, &bytes): (usize, &u64)| UploadFile {
        source: None,
        inspection: Default::default(),
        name: index.to_string(),
        bytes,
        hash: ContentHash::default(),
        block_hashes: vec![
            ContentHash::default();
            block_count(bytes, block_bytes).min(1 << 20) as usize
        ],
    };
    let files = sizes.iter().enumerate().map(file).collect();
    Request::Put {
        name: name.into(),
        token: String::new(),
        files,
        block_bytes,
        copies: Copies::Default,
        edit: None,
    }
}

#[track_caller]
fn is_neither_run_nor_planned(spec: JobSpec, reason: &str) {
    for request in [Request::Submit(spec.clone()), Request::Plan(spec)] {
        let refusal = Scenario::new().refusal(request).expect("it was accepted");
        assert!(refusal.reason.contains(reason) && refusal.retry_after.is_none(), "{refusal}");
    }
}

#[test]
fn a_job_of_exabytes_is_refused_and_the_largest_night_is_not() {
    is_neither_run_nor_planned(spec(u64::MAX), "several jobs");
    assert_eq!(Scenario::new().refusal(Request::Submit(spec(150_000_000_000_000))), None);
}

/// Jobs whose shared file says what only the leader can know.
fn specs_with_invented_copies() -> [JobSpec; 3] {
    let none = Unproved::default;
    [
        Unproved { copies: vec![("made-up".into(), PlainFile::default())], ..none() },
        Unproved { differing: vec!["made-up".into()], ..none() },
        Unproved { readers: vec![(JobId(1), "made-up".into())], ..none() },
    ]
    .map(|unproved| {
        let Input::File(file) = spec(1).inputs.remove(0) else { unreachable!() };
        JobSpec { inputs: vec![Input::File(DataFile { unproved, ..file })], ..spec(1) }
    })
}

#[test]
fn a_shared_file_has_no_copies_on_workers() {
    for spec in specs_with_invented_copies() {
        is_neither_run_nor_planned(spec, "not a shared file");
    }
}

#[test]
fn a_log_that_holds_a_job_with_invented_copies_is_replayed_without_it() {
    use sluice_coordinator::{Change, MetaState};
    let submit = |spec: JobSpec| Change::Submit { spec: spec.into(), unix_ms: 0 };
    let mut meta = MetaState::default();
    // The second time, its token is that of an earlier job.
    for _ in 0..2 {
        let before = meta.clone();
        specs_with_invented_copies().into_iter().for_each(|spec| meta.apply(&submit(spec)));
        assert_eq!(meta, before);
        meta.apply(&submit(spec(1)));
    }
}

#[test]
fn a_job_of_countless_splits_is_refused() {
    for split_bytes in [Some(0), Some(1)] {
        is_neither_run_nor_planned(JobSpec { split_bytes, ..spec(1 << 40) }, "larger");
    }
}

#[test]
fn what_the_log_keeps_of_a_job_is_short() {
    let long = "x".repeat(1 << 20);
    is_neither_run_nor_planned(JobSpec { token: long.clone(), ..spec(1) }, "bytes long");
    let program = Program::new(long, "");
    is_neither_run_nor_planned(JobSpec { program, ..spec(1) }, "bytes long");
    for stages in [vec!["x".repeat(1000)], vec![String::new(); 1000], vec!["\x1b[2J".into()]] {
        let legend = Legend { names: Names { stages, ..Names::default() }, ..Legend::default() };
        is_neither_run_nor_planned(JobSpec { legend: legend.into(), ..spec(1) }, "legend");
    }
}

#[test]
fn large_options_must_be_attached() {
    let program = Program::new("sort", "x".repeat(Program::MAX_OPTIONS_BYTES + 1));
    is_neither_run_nor_planned(JobSpec { program, ..spec(1) }, "as an attachment");
}

#[test]
fn an_upload_whose_size_overflows_is_refused() {
    assert!(Scenario::new().refusal(put("one", &[u64::MAX], 1)).is_some());
    assert!(Scenario::new().refusal(put("many", &[u64::MAX; 1000], 1 << 60)).is_some());
}

#[test]
fn uploads_share_one_allowance_of_blocks() {
    let mut scenario = Scenario::new();
    let refusal =
        (0..10).find_map(|nth| scenario.refusal(put(&format!("set-{nth}"), &[500_000], 1)));
    assert!(refusal.expect("all were accepted").retry_after.is_some());
}

#[test]
fn a_machine_of_endless_name_is_turned_away() {
    let hello = hello("bob", &"x".repeat(1 << 20), None);
    let session = SessionId(9);
    assert!(
        Scenario::new()
            .happen(Event::Opened(session, hello, Role::Client))
            .contains(&Command::Close(session))
    );
}

#[test]
fn a_namesake_on_the_same_machine_does_not_oust_a_worker() {
    let (mut scenario, namesake) = (Scenario::new(), SessionId(2));
    scenario.join(WORKER, "m:7401", Vec::new());
    let commands = scenario.join(namesake, "m:7411", Vec::new());
    assert!(
        commands.contains(&Command::Close(namesake)) && !commands.contains(&Command::Close(WORKER))
    );

    // It may have been the same worker, started again before its first session was known to be
    // over.
    scenario.happen(Event::Closed(WORKER));
    let commands = scenario.join(SessionId(3), "m:7411", Vec::new());
    assert!(
        matches!(
            commands[..],
            [
                Command::Send(_, FromLeader::Welcome { .. }),
                Command::Send(_, FromLeader::Memos(_)),
                Command::Send(_, FromLeader::Storage(_))
            ]
        ),
        "{commands:?}"
    );
}

#[test]
fn a_map_output_that_claims_bytes_twice_is_not_taken() {
    let mut scenario = Scenario::new();
    scenario.refusal(Request::Submit(spec(100)));
    let Input::File(file) = spec(100).inputs.remove(0) else { unreachable!() };
    let split = |attempt, range| FlushedSplit {
        cuts: 0,
        content: file.identity().id(),
        labelling: Default::default(),
        attempt: AttemptId(attempt),
        split: Split { file: 0, range },
        boundaries: RecordBoundaries::default(),
        watermark: None,
        is_reused: false,
        is_foreign: false,
        has_records: true,
        kept: Vec::new(),
    };
    let splits = vec![split(1, 0..60), split(2, 40..100)];
    let flushed = vec![MapOutput { id: MapOutputId(3), splits, ..MapOutput::default() }];
    let holdings = JobHoldings { job: JobId(1), flushed, ..JobHoldings::default() };
    let commands = scenario.join(WORKER, "m:7401", vec![holdings]);
    let maps_all = |command: &Command| match command {
        Command::Send(_, FromLeader::Map(_, task)) => task.split.range == (0..100),
        _ => false,
    };
    assert!(commands.iter().any(maps_all), "{commands:?}");
}

#[test]
fn a_job_with_a_number_that_equals_nothing_does_not_silence_the_leader() {
    let mut scenario = Scenario::new();
    let odd = JobSpec {
        token: "odd".into(),
        selectivity: Selectivity { shuffle: f64::NAN, output: 0.0 },
        ..spec(1)
    };
    for (number, spec) in (0..).zip([odd, spec(1)]) {
        let commands = scenario
            .happen(Event::Received(CLIENT, ToLeader::Request(number, Request::Submit(spec))));
        assert!(
            matches!(commands[..], [Command::Send(CLIENT, FromLeader::Reply(_, Ok(_)))]),
            "{commands:?}"
        );
    }
}

#[test]
fn an_analyst_who_asks_for_huge_plans_is_throttled_and_others_are_not() {
    let mut scenario = Scenario::new();
    scenario.join(WORKER, "m:7401", Vec::new());
    let mut plan = |session, bytes| scenario.ask(session, Request::Plan(spec(bytes))).unwrap();
    assert!(plan(CLIENT, 1 << 50).is_ok());
    let refusal = plan(CLIENT, 1 << 50).unwrap_err();
    assert_eq!(refusal.code, RefusalCode::Overloaded);
    assert!(plan(OTHER_CLIENT, 60_000_000_000_000).is_ok());
    scenario.now = scenario.now + refusal.retry_after.unwrap();
    assert!(scenario.ask(CLIENT, Request::Jobs).unwrap().is_ok());
}

#[test]
fn a_flood_of_small_requests_is_throttled_but_a_busy_script_is_not() {
    let mut scenario = Scenario::new();
    for nth in 0..1000 {
        scenario.now = scenario.now + Duration::from_millis(5);
        let spec = JobSpec { token: nth.to_string(), ..spec(1) };
        assert!(scenario.ask(CLIENT, Request::Submit(spec)).unwrap().is_ok());
    }
    assert!((0..1000).any(|_| scenario.ask(CLIENT, Request::Jobs).unwrap().is_err()));
}

#[test]
fn long_paths_are_refused_wherever_they_appear() {
    let long = "x".repeat(1 << 20);
    let file = |name: &str, path: &str| {
        let mut spec = spec(1);
        if let [Input::File(DataFile { name: own, location: Location::Shared(plain), .. })] =
            &mut spec.inputs[..]
        {
            (*own, plain.path) = (name.into(), path.into());
        }
        spec
    };
    is_neither_run_nor_planned(file(&long, "/reads"), "bytes long");
    is_neither_run_nor_planned(file("reads", &long), "bytes long");
    let mut upload = put("set", &[1], 1);
    if let Request::Put { files, .. } = &mut upload {
        files[0].name = long.clone();
    }
    assert_eq!(Scenario::new().refusal(upload).unwrap().code, RefusalCode::TooLarge);
    assert!(Scenario::new().refusal(Request::Dataset(long)).unwrap().reason.len() < 10_000);
}

#[test]
fn failures_with_long_reasons_do_not_make_the_list_of_jobs_too_large_to_send() {
    let mut scenario = Scenario::new();
    scenario.join(WORKER, "m:7401", Vec::new());
    for nth in 0..3000 {
        scenario.now = scenario.now + Duration::from_millis(10);
        let spec = JobSpec { token: nth.to_string(), ..spec(1) };
        let submit = ToLeader::Request(nth, Request::Submit(spec));
        for command in scenario.happen(Event::Received(CLIENT, submit)) {
            if let Command::Send(WORKER, FromLeader::Map(job, task)) = command {
                let failure = Failure::Fatal("\u{20ac}".repeat(10_000));
                let failed = ToLeader::Failed(job, TaskId::Map(task.attempt), failure);
                scenario.happen(Event::Received(WORKER, failed));
            }
        }
    }
    scenario.now = scenario.now + Duration::from_secs(60);
    let Some(Ok(Reply::Jobs(jobs))) = scenario.ask(CLIENT, Request::Jobs) else { panic!() };
    let last = jobs.last().unwrap();
    assert_eq!((last.job, last.state), (JobId(3000), JobState::Failed));
    assert!(last.message.as_ref().unwrap().len() < 10_000);
    assert!(postcard::to_stdvec(&jobs).unwrap().len() < 17 << 20);
}

#[test]
fn an_analysts_share_of_the_metadata_is_bounded() {
    let mut scenario = Scenario::new();
    let bulky = JobSpec { bound_hints: vec![vec![0; 1 << 20]; 40], ..spec(1) };
    let refusal = (0..10).find_map(|_| scenario.submit(CLIENT, bulky.clone()).err());
    assert_eq!(refusal, Some(RefusalCode::Overloaded));
    assert!(scenario.submit(OTHER_CLIENT, bulky).is_ok());
}

#[test]
fn the_grid_of_a_cohort_store_is_bounded_and_ascends() {
    let mut scenario = Scenario::new();
    let mut submit = |grid| {
        let (key, summary_key, is_worth_filling) = Default::default();
        let cohort = CohortUse::Fit(
            CohortSpec {
                key,
                summary_key,
                grid,
                is_worth_filling,
                wider_key: None,
                descent: Default::default(),
                options: String::new(),
                index_floor: None,
                remarks: Default::default(),
            }
            .into(),
        );
        scenario.submit(CLIENT, JobSpec { cohort, ..spec(1) }).err()
    };
    let even = |ranges: u32| (1..ranges).map(|cut| cut.to_be_bytes().into()).collect();
    assert_eq!(submit(even(4096)), None);
    assert_eq!(submit(even(4097)), Some(RefusalCode::TooLarge));
    assert_eq!(submit(vec![vec![1; 1 << 20]]), Some(RefusalCode::TooLarge));
    for grid in [vec![vec![2], vec![1]], vec![vec![1], vec![1]], vec![vec![]]] {
        assert_eq!(submit(grid), Some(RefusalCode::Invalid));
    }
}

#[test]
fn an_analyst_who_fills_every_place_keeps_nobody_else_from_running() {
    let (mut scenario, settings) = (Scenario::new(), Settings::default());
    let states: Vec<_> = (0..2000).map_while(|_| scenario.submit(CLIENT, spec(1)).ok()).collect();
    let running = states.iter().filter(|state| **state == JobState::Running).count();
    assert_eq!((running, states.len() - running), (settings.max_running, settings.max_queued));
    assert_eq!(scenario.submit(OTHER_CLIENT, spec(1)), Ok(JobState::Running));
    assert_eq!(scenario.submit(CLIENT, spec(1)), Err(RefusalCode::Overloaded));
}

#[test]
fn an_analyst_cannot_use_up_the_allowance_of_blocks() {
    let mut scenario = Scenario::new();
    (0..10).for_each(|nth| drop(scenario.refusal(put(&format!("set-{nth}"), &[500_000], 1))));
    assert_eq!(scenario.ask(OTHER_CLIENT, put("bobs", &[500_000], 1)), None);
}

#[test]
fn many_sessions_do_not_raise_an_analysts_limit_on_waiting_requests() {
    let mut scenario = Scenario::new();
    scenario.submit(CLIENT, spec(1)).unwrap();
    let watch = Request::Status { job: JobId(1), timeout: Duration::from_secs(3600) };
    let is_refused = |nth: u64| {
        scenario.now = scenario.now + Duration::from_millis(1);
        scenario.happen(Event::Opened(SessionId(nth), hello("ada", "desk", None), Role::Client));
        scenario.ask(SessionId(nth), watch.clone()).is_some()
    };
    assert!((100..3000).any(is_refused));
    scenario.submit(OTHER_CLIENT, spec(1)).unwrap();
    let watch = Request::Status { job: JobId(2), timeout: Duration::from_secs(3600) };
    assert_eq!(scenario.ask(OTHER_CLIENT, watch), None);
}

#[test]
fn a_cluster_of_few_places_keeps_one_for_another_analyst() {
    let mut scenario = Scenario::with(Settings { max_running: 4, ..Settings::default() });
    for _ in 0..4 {
        assert_eq!(scenario.submit(CLIENT, spec(1)), Ok(JobState::Running));
    }
    assert_eq!(scenario.submit(CLIENT, spec(1)), Ok(JobState::Queued));
    assert_eq!(scenario.submit(OTHER_CLIENT, spec(1)), Ok(JobState::Running));
}
