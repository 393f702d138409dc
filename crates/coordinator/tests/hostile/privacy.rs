//! Bob writes his own client, and tries to get at what is Ada's.

use super::{CLIENT as ADA, OTHER_CLIENT as BOB, Scenario, WORKER, hello, inventory, put, spec};
use sluice_coordinator::{Change, Command, DatasetEdit, Ending, Event, SessionId, Settings};
use sluice_protocol::RefusalCode::{Conflict, Forbidden, Invalid, NotFound};
use sluice_protocol::*;
use std::sync::Arc;
use std::time::Duration;

pub const OPERATOR: SessionId = SessionId(9);
pub const GENOME: BlobId = BlobId(500);
const OPTIONS: BlobId = BlobId(501);
pub const PART: BlobId = BlobId(502);
const ATTACHMENT: &str = ".attachment-of-ada";

fn file(blob: BlobId) -> DataFile {
    let block = Block { blob, hash: ContentHash::default(), range: 0..9, holders: Vec::new() };
    DataFile::new("f".into(), 9, None, Location::Blocks(vec![block]))
}

fn add(name: &str, owner: &str, blob: BlobId) -> Change {
    let dataset = Arc::new(Dataset {
        name: name.into(),
        files: vec![file(blob)],
        copies: Copies::Exactly(2),
    });
    Change::Add { dataset, owner: owner.into(), token: String::new(), absences: [].into() }
}

fn reading(dataset: &str) -> JobSpec {
    JobSpec { token: dataset.into(), inputs: vec![Input::Dataset(dataset.into())], ..spec(1) }
}

fn with_attachment(mut spec: JobSpec) -> JobSpec {
    spec.program.attachments.push(Attachment::new("options", ATTACHMENT));
    spec
}

fn sharing(resource: Resource, user: &str) -> Sharing {
    Sharing { resource, with: vec![Principal::User(user.into())] }
}

fn genome() -> Resource {
    Resource::Dataset("genome".into())
}

/// Ada has the data set `genome`, and the committed job 1 with an attachment. A worker holds all.
pub fn scenario() -> Scenario {
    let mut scenario = Scenario::new();
    // A new leader grants no slot until all earlier grants must have run out.
    scenario.now = scenario.now + Duration::from_secs(10);
    for session in [ADA, BOB] {
        scenario.happen(Event::Received(
            session,
            ToLeader::Heartbeat { clock: scenario.now, free_bytes: 0 },
        ));
    }
    scenario.happen(Event::Quorum(scenario.now));
    scenario.happen(Event::Opened(OPERATOR, hello("root", "desk", None), Role::Operator));
    scenario.happen(Event::Applied(add("genome", "ada", GENOME)));
    scenario.happen(Event::Applied(add(ATTACHMENT, "ada", OPTIONS)));
    scenario.ok(ADA, Request::Submit(with_attachment(reading("genome"))));
    let (ending, report) = (Ending::Committed(vec![file(PART)]), Box::default());
    scenario.happen(Event::Applied(Change::End {
        job: JobId(1),
        ending,
        report,
        unix_ms: 0,
        provenance: None,
        profile: None,
    }));
    let inventory = Inventory { blobs: vec![GENOME, OPTIONS, PART], ..inventory("w:1") };
    scenario.happen(Event::Opened(WORKER, hello("w", "m", Some(inventory)), Role::Worker));
    scenario.happen(Event::Tick);
    scenario
}

impl Scenario {
    #[track_caller]
    fn ok(&mut self, session: SessionId, request: Request) -> Reply {
        self.ask(session, request).expect("it was not answered").unwrap()
    }

    /// The refusal's code. `None` if the request succeeded or is under way.
    fn code(&mut self, session: SessionId, request: Request) -> Option<RefusalCode> {
        self.ask(session, request)?.err().map(|refusal| refusal.code)
    }

    fn audit(&mut self, session: SessionId) -> Vec<String> {
        let Reply::Audit(report) = self.ok(session, Request::Audit { last: u32::MAX }) else {
            unreachable!()
        };
        let line =
            |it: &AuditEntry| format!("{} {:?} {} {}", it.user, it.action, it.object, it.allowed);
        report.entries.iter().map(line).collect()
    }

    /// The commands that an event causes while nothing is committed.
    fn without_commits(&mut self, event: Event) -> Vec<Command> {
        self.leader.handle(self.now, event);
        std::iter::from_fn(|| self.leader.poll()).collect()
    }
}

fn reads_of_the_job() -> Vec<Request> {
    vec![
        Request::Status { job: JobId(1), timeout: Duration::ZERO },
        Request::Trace(JobId(1)),
        Request::RenderAhead { job: JobId(1), format: "tsv".into() },
        Request::FinishedParts { job: JobId(1), from: 0 },
        Request::Delivered { job: JobId(1), user: "ada".into(), is_done: true },
        Request::Dataset("job-1".into()),
        Request::Dataset(ATTACHMENT.into()),
        Request::Fetch(vec![PART]),
        Request::Fetch(vec![OPTIONS]),
        Request::Submit(reading("job-1")),
        Request::Submit(reading(ATTACHMENT)),
    ]
}

fn reads_of_the_genome() -> Vec<Request> {
    vec![
        Request::Dataset("genome".into()),
        Request::FilePage { name: "genome".into(), from: 0 },
        Request::Descendants { name: "genome".into(), labels: Default::default() },
        Request::Fetch(vec![GENOME]),
        Request::Plan(reading("genome")),
        Request::Submit(JobSpec { user: "ada".into(), ..reading("genome") }),
    ]
}

fn as_edit(mut request: Request) -> Request {
    if let Request::Put { edit, .. } | Request::Adopt { edit, .. } = &mut request {
        *edit = Some(Edit::default());
    }
    request
}

fn changes() -> Vec<Request> {
    vec![
        Request::Backup { offset: 0 },
        Request::Revoke(Vec::new(), None),
        Request::Cancel(JobId(1)),
        Request::Remove("genome".into()),
        Request::Remove("job-1".into()),
        Request::RemoveFiles { name: "genome".into(), token: "t".into(), files: vec!["f".into()] },
        Request::Consent {
            name: "genome".into(),
            token: "t".into(),
            consent: Consent::Readmit(Default::default()),
        },
        Request::Preview { name: "genome".into(), consent: Consent::Readmit(Default::default()) },
        Request::Undeclared {
            name: "genome".into(),
            file: "f".into(),
            sought: sluice_protocol::Sought::Header,
        },
        Request::RemoveStore { name: "genome".into(), store: "1".into() },
        Request::Settle(sluice_protocol::Settlement::NoLinks("genome".into())),
        Request::Carry {
            name: "genome".into(),
            step: Carry::Transcript { store: WhichStore::Only, from: 0 },
        },
        Request::Carry {
            name: "genome".into(),
            step: Carry::Link { url: "/study".into(), step: LinkStep::Begin },
        },
        Request::Carry { name: "genome".into(), step: Carry::Open(spec(1).into()) },
        Request::Carry {
            name: "genome".into(),
            step: Carry::Fetch { store: 1, blobs: Vec::new() },
        },
        as_edit(put("genome", &[1], 1)),
        as_edit(Request::Adopt {
            name: "genome".into(),
            token: "t".into(),
            folder: "/".into(),
            options: AdoptOptions::default(),
            edit: None,
        }),
        Request::Share(sharing(genome(), "eve")),
        Request::Share(sharing(Resource::Job(JobId(1)), "eve")),
        Request::Unshare(sharing(genome(), "bob")),
        Request::Share(sharing(Resource::Folder("/".into()), "bob")),
        Request::Share(sharing(Resource::Group("monitors".into()), "bob")),
        Request::Submit(with_attachment(spec(1))),
    ]
}

#[track_caller]
fn assert_all(scenario: &mut Scenario, requests: Vec<Request>, expected: Option<RefusalCode>) {
    for request in requests {
        assert_eq!(scenario.code(BOB, request.clone()), expected, "{request:?}");
    }
}

#[test]
fn nothing_of_anothers_can_be_read_listed_or_changed() {
    let mut scenario = scenario();
    let all = [reads_of_the_job(), reads_of_the_genome(), changes()].concat();
    assert_all(&mut scenario, all, Some(Forbidden));
    assert_eq!(scenario.ok(BOB, Request::Jobs), Reply::Jobs(Vec::new()));
    assert_eq!(scenario.ok(BOB, Request::Datasets), Reply::Datasets(Vec::new()));
    scenario.ok(ADA, Request::Share(sharing(genome(), "eve")));
    assert_eq!(scenario.ok(BOB, Request::Sharings), Reply::Sharings(Vec::new()));
    // A blob of his own does not vouch for the others, and nor may he wait for one to be made.
    scenario.happen(Event::Applied(add("own", "bob", BlobId(1))));
    assert_eq!(scenario.code(BOB, Request::Fetch(vec![BlobId(1), GENOME])), Some(Forbidden));
    assert_eq!(scenario.code(BOB, Request::Fetch(vec![BlobId(503)])), Some(NotFound));
    let forged = JobSpec { inputs: vec![Input::File(file(GENOME))], ..spec(1) };
    assert_eq!(scenario.code(BOB, Request::Submit(forged)), Some(Invalid));
    let refusal = scenario.ask(BOB, put("genome", &[9], 9)).unwrap().unwrap_err();
    assert!(refusal.code == Conflict && !refusal.reason.contains("token"), "{refusal}");
}

#[test]
fn sharing_lets_another_read_that_one_thing_and_change_nothing() {
    let mut scenario = scenario();
    scenario.ok(ADA, Request::Share(sharing(Resource::Job(JobId(1)), "bob")));
    assert_all(&mut scenario, reads_of_the_job(), None);
    assert_all(&mut scenario, reads_of_the_genome(), Some(Forbidden));

    let with = vec![Principal::Group("lab".into())];
    scenario.ok(ADA, Request::Share(Sharing { resource: genome(), with }));
    assert_all(&mut scenario, reads_of_the_genome(), Some(Forbidden));
    scenario.ok(OPERATOR, Request::Share(sharing(Resource::Group("lab".into()), "bob")));
    assert_all(&mut scenario, reads_of_the_genome(), None);
    assert_all(&mut scenario, changes(), Some(Forbidden));
}

#[test]
fn a_monitor_sees_how_jobs_stand_and_reads_nothing() {
    let mut scenario = scenario();
    scenario.ok(OPERATOR, Request::Share(sharing(Resource::Group("monitors".into()), "bob")));
    assert!(matches!(scenario.ok(BOB, Request::Jobs), Reply::Jobs(jobs) if jobs.len() == 1));
    assert!(matches!(scenario.ok(BOB, Request::Datasets), Reply::Datasets(all) if all.len() == 2));
    let reads = [&reads_of_the_job()[2..], &reads_of_the_genome()].concat();
    assert_all(&mut scenario, reads, Some(Forbidden));
}

#[test]
fn a_monitor_is_not_told_the_names_of_a_jobs_files() {
    no_file_is_named_with_a_share_of(Resource::Group("monitors".into()));
}

#[test]
fn a_share_of_a_job_does_not_tell_the_names_of_its_files() {
    no_file_is_named_with_a_share_of(Resource::Job(JobId(2)));
}

fn no_file_is_named_with_a_share_of(resource: Resource) {
    let mut scenario = scenario();
    scenario.ok(ADA, Request::Submit(JobSpec { token: "second".into(), ..reading("genome") }));
    scenario.ok(OPERATOR, Request::Share(sharing(resource, "bob")));
    let name = || String::from("Garcia.bam");
    let part = TimePart {
        lack: None,
        step: Step::default(),
        cause: Cause::Straggler,
        seconds: 1.0,
        worker: None,
        file: Some(name()),
        partition: None,
    };
    let bounds = Bounds {
        mapping_s: 1.0,
        unsplittable_file: Some(name()),
        crossing_s: 0.0,
        twice_the_slots_saves_s: 0.0,
        twice_the_workers_saves_s: 0.0,
    };
    let account =
        Account { parts: vec![part.clone()], late_wave: Some((0, part)), bounds: Some(bounds) };
    let report = Box::new(JobReport {
        account: Some(account),
        differing_files: [(name(), name())].into(),
        unproved_copies: vec![name()],
        ..JobReport::default()
    });
    let (job, ending) = (JobId(2), Ending::Cancelled);
    let end = Change::End { job, ending, report, unix_ms: 0, provenance: None, profile: None };
    scenario.happen(Event::Applied(end));
    for request in [Request::Jobs, Request::Status { job, timeout: Duration::ZERO }] {
        let mut is_told =
            |who| format!("{:?}", scenario.ok(who, request.clone())).contains("Garcia");
        assert_eq!([is_told(ADA), is_told(BOB)], [true, false], "{request:?}");
    }
}

#[test]
fn a_share_does_not_pass_to_a_later_data_set_of_the_same_name() {
    let mut scenario = scenario();
    scenario.happen(Event::Applied(add("next", "bob", BlobId(1))));
    scenario.ok(BOB, Request::Share(sharing(Resource::Dataset("next".into()), "bob")));
    scenario.ok(BOB, Request::Remove("next".into()));
    let early = sharing(Resource::Dataset("next".into()), "bob");
    assert_eq!(scenario.code(BOB, Request::Share(early)), Some(NotFound));
    scenario.happen(Event::Applied(add("next", "ada", BlobId(2))));
    assert_eq!(scenario.code(BOB, Request::Dataset("next".into())), Some(Forbidden));
}

#[test]
fn a_job_carries_the_folders_of_its_user_whatever_it_claims() {
    let mut scenario = scenario();
    scenario.ok(OPERATOR, Request::Share(sharing(Resource::Folder("/bob".into()), "bob")));
    scenario.ok(OPERATOR, Request::Share(sharing(Resource::Folder("/ada".into()), "ada")));
    for claim in [None, Some(vec!["/".to_owned()])] {
        let mut spec = JobSpec { token: format!("{claim:?}"), user: "ada".into(), ..spec(1) };
        spec.program.folders = claim;
        scenario.asked += 1;
        let request = ToLeader::Request(scenario.asked, Request::Submit(spec));
        let commands = scenario.without_commits(Event::Received(BOB, request));
        let Some(Command::Propose(Change::Submit { spec, .. })) = commands.last() else {
            panic!("{commands:?}")
        };
        assert_eq!((&*spec.user, &spec.program.folders), ("bob", &Some(vec!["/bob".into()])));
    }
}

#[test]
fn unsharing_stops_a_download_and_a_job_that_are_under_way() {
    let mut scenario = scenario();
    let folder = sharing(Resource::Folder("/".into()), "bob");
    scenario.ok(OPERATOR, Request::Share(folder.clone()));
    scenario.ok(ADA, Request::Share(sharing(genome(), "bob")));
    scenario.ok(BOB, Request::Submit(reading("genome")));
    scenario.ok(BOB, Request::Submit(spec(1)));
    assert_eq!(scenario.ask(BOB, Request::Fetch(vec![GENOME])), None);
    let state = |scenario: &mut Scenario, job| match scenario.ok(BOB, Request::Trace(JobId(job))) {
        Reply::Trace(status, _) => status.state,
        other => panic!("{other:?}"),
    };

    scenario.ok(ADA, Request::Unshare(sharing(genome(), "bob")));
    let commands = scenario.happen(Event::Tick);
    let is_abort = |command: &Command| {
        matches!(command, Command::Send(WORKER, FromLeader::Transfer(TransferOrder::Abort(_))))
    };
    assert!(commands.iter().any(is_abort), "{commands:?}");
    assert_eq!([2, 3].map(|job| state(&mut scenario, job)), [JobState::Failed, JobState::Running]);
    scenario.ok(OPERATOR, Request::Unshare(folder));
    scenario.happen(Event::Tick);
    assert_eq!(state(&mut scenario, 3), JobState::Failed);
}

#[test]
fn no_byte_leaves_before_the_audit_log_has_the_download() {
    let mut scenario = scenario();
    let fetch = ToLeader::Request(99, Request::Fetch(vec![GENOME]));
    let mut commands = scenario.without_commits(Event::Received(ADA, fetch));
    commands.extend(scenario.without_commits(Event::Tick));
    let [Command::Propose(audit @ Change::Audit(_))] = &commands[..] else {
        panic!("{commands:?}")
    };
    let commands = scenario.happen(Event::Applied(audit.clone()));
    let is_order = |it: &Command| matches!(it, Command::Send(WORKER, FromLeader::Transfer(_)));
    assert!(commands.iter().any(is_order), "{commands:?}");
}

#[test]
fn the_audit_log_is_bounded_and_a_flood_does_not_erase_a_read() {
    let mut scenario = scenario();
    scenario.code(BOB, Request::Fetch(vec![PART]));
    scenario.ok(ADA, Request::Share(sharing(genome(), "bob")));
    scenario.ask(BOB, Request::Fetch(vec![GENOME]));
    scenario.code(ADA, Request::Remove("no-such-thing".into()));
    let expected = [
        "ada Read data:genome true",
        "ada Write job-1 true",
        "bob Read job-1 false",
        "ada Share data:genome true",
        "bob Read data:genome true",
    ];
    assert_eq!(scenario.audit(ADA), expected);
    assert_eq!(scenario.audit(BOB), [expected[2], expected[4]]);

    for _ in 0..60_000 {
        scenario.now = scenario.now + Duration::from_millis(10);
        assert_eq!(scenario.code(BOB, Request::Purge), Some(Forbidden));
    }
    assert_eq!(scenario.audit(ADA), expected);
    assert_eq!(scenario.audit(OPERATOR).len(), 50_000);
}

#[test]
fn knowing_the_hash_of_anothers_reference_lets_nobody_read_or_replace_it() {
    let (mut scenario, hash) = (scenario(), ContentHash::of(b"genome"));
    let of_ada = OnDemand::dataset_of("ada", hash);
    assert_eq!(scenario.code(BOB, put(&of_ada, &[9], 9)), Some(Forbidden));

    let mut spec = spec(1);
    spec.program.on_demand.push(OnDemand { hash, dataset: of_ada });
    scenario.asked += 1;
    let request = ToLeader::Request(scenario.asked, Request::Submit(spec));
    let commands = scenario.without_commits(Event::Received(BOB, request));
    let Some(Command::Propose(Change::Submit { spec, .. })) = commands.last() else {
        panic!("{commands:?}")
    };
    assert_eq!(spec.program.on_demand[0].dataset, OnDemand::dataset_of("bob", hash));
}

/// An export of job 1's only part.
pub fn export(destination: Option<&str>, steps: Vec<ExportStep>) -> Export {
    Export {
        dataset: "job-1".into(),
        destination: destination.map(String::from),
        setup: Arc::new(ExportSetup { kind: "sort".into(), ..ExportSetup::default() }),
        tasks: (0..)
            .zip(steps)
            .map(|(id, step)| ExportTask { id, part: 0, hash: None, step })
            .collect(),
    }
}

pub fn delivery(destination: Option<&str>, file: &str) -> Request {
    let target = Target::File(Secret(file.into()));
    Request::Export(export(
        destination,
        vec![ExportStep::Write { target, offset: 0, ends_file: true, expected: None }],
    ))
}

#[test]
fn workers_write_only_under_prefixes_that_are_shared_for_writing() {
    let mut scenario = scenario();
    let writable = sharing(Resource::Destination("s3://b/write".into()), "ada");
    assert_eq!(scenario.code(ADA, Request::Share(writable.clone())), Some(Forbidden));
    scenario.ok(OPERATOR, Request::Share(writable.clone()));
    scenario.ok(OPERATOR, Request::Share(sharing(Resource::Folder("s3://b/read".into()), "ada")));
    let request = ToLeader::Request(99, Request::Export(export(None, vec![ExportStep::Select])));
    let orders = scenario.happen(Event::Received(ADA, request));
    let [Command::Send(WORKER, FromLeader::Export(order))] = &orders[..] else {
        panic!("{orders:?}")
    };
    assert_eq!(order.setup.prefixes, Some(vec!["s3://b/write".into()]));

    let unshare = ToLeader::Request(99, Request::Unshare(writable));
    let commands = [Event::Received(OPERATOR, unshare), Event::Tick].map(|it| scenario.happen(it));
    let is_stop = |it: &Command| matches!(it, Command::Send(WORKER, FromLeader::StopExport(_)));
    assert!(commands.iter().flatten().any(is_stop), "{commands:?}");
}

#[test]
fn the_audit_log_says_where_a_delivery_went_and_keeps_its_secret() {
    let mut scenario = scenario();
    let file = "/data/.sluice-x/secret/output/part";
    for claim in [None, Some("/elsewhere/out"), Some("/data/../elsewhere")] {
        assert_eq!(scenario.code(ADA, delivery(claim, file)), Some(Invalid));
    }
    let climbing = delivery(Some("/data/out"), "/data/.sluice-x/../../elsewhere/part");
    assert_eq!(scenario.code(ADA, climbing), Some(Invalid));
    assert_eq!(scenario.code(ADA, delivery(Some("/data/out"), file)), None);
    let Reply::Audit(report) = scenario.ok(ADA, Request::Audit { last: 1 }) else { unreachable!() };
    assert_eq!(report.entries[0].detail, "delivery to /data/out");
}

#[test]
fn an_export_reads_only_its_own_jobs_parts_each_once_and_few_run_together() {
    let mut scenario = scenario();
    let select = || export(None, vec![ExportStep::Select]);
    let as_variants = Arc::new(ExportSetup { kind: "variants".into(), ..ExportSetup::default() });
    for forged in [
        Export { dataset: "genome".into(), ..select() },
        Export { setup: as_variants, ..select() },
        export(None, vec![ExportStep::Select; 2]),
    ] {
        assert_eq!(scenario.code(ADA, Request::Export(forged)), Some(Invalid));
    }
    let codes = [(); 17].map(|()| scenario.code(ADA, Request::Export(select())));
    assert_eq!(codes[15..], [None, Some(RefusalCode::Overloaded)]);
}

#[test]
fn no_row_of_a_running_job_can_be_selected_or_written_to_anothers_file() {
    let mut scenario = scenario();
    scenario.ok(ADA, Request::Submit(JobSpec { token: "second".into(), ..reading("genome") }));
    scenario.ok(ADA, Request::Share(sharing(Resource::Job(JobId(2)), "bob")));
    let Request::Export(to_file) = delivery(Some("/data/out"), "/data/.sluice-x/part") else {
        panic!()
    };
    let select = export(None, vec![ExportStep::Select]);
    // Its owner is only told that the part is yet to be made.
    for (user, export, code) in
        [(BOB, &to_file, Conflict), (ADA, &select, Conflict), (ADA, &to_file, Invalid)]
    {
        let early = Request::Export(Export { dataset: "job-2".into(), ..export.clone() });
        assert_eq!(scenario.code(user, early), Some(code));
    }
}

#[test]
fn a_rendering_is_waited_for_as_long_as_it_took_and_is_not_left_behind() {
    const RENDERER: SessionId = SessionId(2);
    const OTHER: SessionId = SessionId(3);
    let (mut scenario, parts) = (scenario(), [BlobId(600), BlobId(601)]);
    scenario.ok(ADA, Request::Submit(JobSpec { token: "second".into(), ..reading("genome") }));
    let (ending, report) = (Ending::Committed(parts.map(file).into()), Box::default());
    scenario.happen(Event::Applied(Change::End {
        job: JobId(2),
        ending,
        report,
        unix_ms: 0,
        provenance: None,
        profile: None,
    }));
    let joins = |session, name: &str| {
        let inventory = Inventory { blobs: parts.into(), ..inventory(name) };
        Event::Opened(session, hello(name, name, Some(inventory)), Role::Worker)
    };
    let asks = |number, step: ExportStep| {
        let task = |part| ExportTask { id: part, part, hash: None, step: step.clone() };
        let (dataset, tasks) = ("job-2".into(), vec![task(0), task(1)]);
        let both = Export { dataset, tasks, ..export(Some("/data/out"), Vec::new()) };
        Event::Received(ADA, ToLeader::Request(number, Request::Export(both)))
    };
    let orders = |commands: Vec<Command>| {
        Vec::from_iter(commands.into_iter().filter_map(|command| match command {
            Command::Send(to, FromLeader::Export(order)) => Some((to, order.number)),
            _ => None,
        }))
    };
    scenario.happen(joins(RENDERER, "r"));
    let mut commands = scenario.happen(asks(98, ExportStep::Render));
    for _ in parts {
        scenario.now = scenario.now + Duration::from_millis(500);
        let report =
            ToLeader::Exported(orders(commands)[0].1, Ok(Exported::Rendered(Rendering::default())));
        commands = scenario.happen(Event::Received(RENDERER, report));
    }
    scenario.happen(joins(OTHER, "o"));

    // The first part takes the renderer's one thread.
    let target = Target::File(Secret("/data/.sluice-x/part".into()));
    let write = ExportStep::Write { target, offset: 0, ends_file: true, expected: None };
    let at_once = orders(scenario.happen(asks(99, write)));
    assert!(matches!(at_once[..], [(RENDERER, _)]), "{at_once:?}");
    scenario.now = scenario.now + Duration::from_millis(500);
    let [(OTHER, number)] = orders(scenario.happen(Event::Tick))[..] else { panic!() };
    let written = ToLeader::Exported(number, Ok(Exported::Written(Written::default())));
    let commands = scenario.happen(Event::Received(OTHER, written));
    let notice = Command::Send(RENDERER, FromLeader::Delivered(parts[1]));
    assert!(commands.contains(&notice), "{commands:?}");
}

#[test]
fn a_file_that_was_taken_out_cannot_be_fetched_though_a_job_keeps_it() {
    let mut scenario = scenario();
    scenario.ok(ADA, Request::Submit(JobSpec { token: "again".into(), ..reading("genome") }));
    let edit = |owner: &str| {
        let added = Dataset {
            name: "genome".into(),
            files: vec![DataFile { hash: Some(ContentHash::of(b"other")), ..file(BlobId(503)) }],
            copies: Copies::Exactly(2),
        };
        let (edit, request) = (Edit { remove: Vec::new(), replace: true }, ContentHash::default());
        let edit = DatasetEdit {
            consent: None,
            added,
            owner: owner.into(),
            edit,
            token: "t".into(),
            request,
            absences: [].into(),
        };
        Event::Applied(Change::Edit(Arc::new(edit)))
    };
    // This one was allowed while an earlier data set of that name was Bob's.
    scenario.happen(edit("bob"));
    assert_eq!(scenario.code(ADA, Request::Fetch(vec![BlobId(503)])), Some(NotFound));
    scenario.happen(edit("ada"));
    assert_eq!(scenario.code(ADA, Request::Fetch(vec![GENOME])), Some(NotFound));

    let is_deleted = |scenario: &mut Scenario| {
        let deletes = |it: &Command| matches!(it, Command::Send(_, FromLeader::Delete(..)));
        scenario.happen(Event::Tick).iter().any(deletes)
    };
    assert!(!is_deleted(&mut scenario));
    scenario.ok(ADA, Request::Cancel(JobId(2)));
    assert!(is_deleted(&mut scenario));
}

#[test]
fn no_flood_of_other_requests_about_its_owner_erases_a_download() {
    let mut scenario = scenario();
    scenario.ok(ADA, Request::Share(sharing(genome(), "bob")));
    scenario.ask(BOB, Request::Fetch(vec![GENOME]));
    let Reply::Audit(report) = scenario.ok(BOB, Request::Audit { last: 1 }) else { unreachable!() };
    let download = report.entries[0].clone();
    let like = |object: String, allowed| AuditEntry { object, allowed, ..download.clone() };
    let refusals = (0..50_100).map(|job| like(format!("job-{}", job % 500), false));
    let repeats = (0..50_100).map(|_| like("data:harmless".into(), true));
    scenario.happen(Event::Applied(Change::Audit(refusals.chain(repeats).collect())));
    assert!(scenario.audit(OPERATOR).contains(&"bob Read data:genome true".into()));
}

#[test]
fn one_analysts_lists_of_shares_are_bounded() {
    let mut scenario = scenario();
    let with = Vec::from_iter((0..64).map(|it| Principal::User(format!("{it:0255}"))));
    let mut share = |number: u64| {
        let name = format!("set-{number}");
        scenario.happen(Event::Applied(add(&name, "ada", BlobId(1000 + number))));
        scenario.refusal(Request::Share(Sharing {
            resource: Resource::Dataset(name),
            with: with.clone(),
        }))
    };
    let refusal = (0..100).find_map(&mut share).expect("all were accepted");
    assert!(refusal.reason.contains("unshare something"), "{refusal}");
}

fn adoption(name: &str, options: AdoptOptions) -> Request {
    let (name, token, folder) = (name.into(), String::new(), "/reads".into());
    Request::Adopt { name, token, folder, options, edit: None }
}

#[test]
fn no_adoption_takes_the_name_under_which_a_reference_is_sent() {
    let name = OnDemand::dataset_of("ada", ContentHash::of(b"genome"));
    for is_lazy in [false, true] {
        let request = adoption(&name, AdoptOptions { is_lazy, ..AdoptOptions::default() });
        assert_eq!(scenario().code(BOB, request), Some(Invalid));
    }
}

#[test]
fn the_names_that_a_lazy_adoption_keeps_count_towards_the_quota() {
    let mut scenario = scenario();
    let only = Arc::new((0..4000).map(|it| format!("{it:0250}")).collect());
    let options = AdoptOptions { only, is_lazy: true, ..AdoptOptions::default() };
    let mut adopt = |number: u64| {
        scenario.now = scenario.now + Duration::from_secs(1);
        for session in [ADA, WORKER] {
            let heartbeat = ToLeader::Heartbeat { clock: scenario.now, free_bytes: 1 << 40 };
            scenario.happen(Event::Received(session, heartbeat));
        }
        let refusal = scenario.ask(ADA, adoption(&format!("set-{number}"), options.clone()));
        scenario.happen(Event::Tick);
        refusal?.err()
    };
    let refusal = (0..300).find_map(&mut adopt).expect("all were accepted");
    assert!(refusal.reason.contains("metadata"), "{refusal}");
}

#[test]
fn several_analysts_together_cannot_fill_the_log_or_shut_out_one_who_has_little() {
    let mut scenario = Scenario::new();
    let only = Arc::new((0..250).map(|it| format!("{it:04000}")).collect());
    let options = AdoptOptions { only, is_lazy: true, ..AdoptOptions::default() };
    let mut adopt = |user: u64, number: u64| {
        let (session, name) = (SessionId(100 + user), format!("user-{user}"));
        scenario.now = scenario.now + Duration::from_secs(1);
        if number == 0 {
            let with = vec![Principal::User(name.clone())];
            let resource = Resource::Folder("/reads".into());
            scenario.happen(Event::Applied(Change::Share(Sharing { resource, with })));
            scenario.happen(Event::Opened(session, hello(&name, "desk", None), Role::Client));
        }
        let request = adoption(&format!("{name}-{number}"), options.clone());
        scenario.ask(session, request).expect("a lazy adoption is answered at once")
    };
    let mut megabytes = 0;
    for user in 0..5 {
        let refused = (0..).find_map(|number| Some((number, adopt(user, number).err()?))).unwrap();
        assert!(refused.0 > 0 && refused.1.reason.contains("metadata"), "{refused:?}");
        megabytes += refused.0;
    }
    assert!((600..700).contains(&megabytes), "{megabytes}");
    adopt(5, 0).unwrap();
}

#[test]
fn several_analysts_together_cannot_shut_out_one_who_has_a_large_cohort() {
    let mut scenario = scenario();
    let only = Arc::new((0..250).map(|it| format!("{it:04000}")).collect());
    let options = AdoptOptions { only, is_lazy: true, ..AdoptOptions::default() };
    // Each adoption takes a megabyte. The first user makes 30, and the others as many as they may.
    for user in 0..7 {
        let (session, name) = (SessionId(100 + user), format!("user-{user}"));
        let folder = sharing(Resource::Folder("/".into()), &name);
        scenario.happen(Event::Applied(Change::Share(folder)));
        scenario.happen(Event::Opened(session, hello(&name, "desk", None), Role::Client));
        let is_accepted = |number: &u64| {
            scenario.now = scenario.now + Duration::from_secs(1);
            let request = adoption(&format!("{name}-{number}"), options.clone());
            scenario.code(session, request).is_none()
        };
        assert!((0..if user == 0 { 30 } else { 300 }).take_while(is_accepted).count() > 0);
    }
    scenario.now = scenario.now + Duration::from_secs(3600);
    let answer = scenario.ask(SessionId(100), Request::Submit(spec(1))).unwrap();
    if let Err(refusal) = answer {
        assert!(refusal.reason.contains("have room for only"), "{refusal}");
        panic!("the others keep her job from running");
    }
}

/// So many analysts each take all the room that they can get, with requests that are as large as will pass.
/// Then one more submits a job on a single file, which must be accepted, and a small one on a hundred.
fn submit_after_greedy_analysts(count: u64) {
    let mut scenario = Scenario::with(Settings { max_queued: 10_000, ..Settings::default() });
    for user in 0..=count {
        let (session, name) = (SessionId(100 + user), format!("user-{user}"));
        let folder = sharing(Resource::Folder("/".into()), &name);
        scenario.happen(Event::Applied(Change::Share(folder)));
        scenario.happen(Event::Opened(session, hello(&name, "desk", None), Role::Client));
        let mut submit = |token: String, files: u64| {
            let input = |number: u64| {
                let path = format!("/{}", vec![format!("{number:0199}"); 20].join("/"));
                let location = Location::Shared(PlainFile { path, ..PlainFile::default() });
                Input::File(DataFile::new(number.to_string(), 1, None, location))
            };
            let spec = JobSpec { token, inputs: (0..files).map(input).collect(), ..spec(1) };
            scenario.now = scenario.now + Duration::from_secs(60);
            scenario.ask(session, Request::Submit(spec)).unwrap()
        };
        if user < count {
            for files in [12_000, 4000, 900, 200, 50, 10, 1] {
                let mut tries = (0..100).map(|number| submit(format!("{files}-{number}"), files));
                let refusal = tries.find_map(Result::err).unwrap();
                assert!(refusal.reason.contains("metadata"), "{refusal}");
            }
            continue;
        }
        submit("tiny".into(), 1).expect("there is room for one who has next to nothing");
        if let Err(refusal) = submit("small".into(), 100) {
            assert!(refusal.reason.contains("have room for only"), "{refusal}");
            panic!("the others keep her job from running");
        }
    }
}

#[test]
fn thirty_analysts_with_the_largest_requests_cannot_shut_out_a_small_job() {
    submit_after_greedy_analysts(30);
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "the others keep her job from running"]
fn no_number_of_analysts_can_shut_out_a_small_job() {
    submit_after_greedy_analysts(70);
}

#[test]
fn an_adoption_adds_no_files_once_the_room_has_gone_and_a_removal_brings_it_back() {
    let mut scenario = scenario();
    let resource = Resource::Folder("/reads".into());
    scenario.happen(Event::Applied(Change::Share(sharing(resource, "ada"))));
    let lazy =
        AdoptOptions { is_lazy: true, roll_call: RollCall::AnyOne, ..AdoptOptions::default() };
    let request = ToLeader::Request(77, adoption("reads", lazy.clone()));
    let mut commands = scenario.happen(Event::Received(ADA, request));
    commands.extend(scenario.happen(Event::Tick));
    let listing = commands.iter().find_map(|it| match it {
        Command::Send(WORKER, FromLeader::List(number, ..)) => Some(*number),
        _ => None,
    });

    // An operator is never refused, and takes all that there is.
    let only = Arc::new((0..250).map(|it| format!("{it:04000}")).collect());
    for number in 0..680 {
        let options = AdoptOptions { only: Arc::clone(&only), ..lazy.clone() };
        scenario.ok(OPERATOR, adoption(&format!("large-{number}"), options));
    }
    let file = PlainFile { path: "/reads/a".into(), ..PlainFile::default() };
    let found = FoundFile {
        local_disk: None,
        name: "a".into(),
        bytes: 1,
        hash: Default::default(),
        file,
        id: None,
        inspection: Default::default(),
    };
    scenario.happen(Event::Received(WORKER, ToLeader::Listed(listing.unwrap(), Ok(vec![found]))));
    scenario.happen(Event::Tick);
    let Reply::Dataset(reads, _) = scenario.ok(ADA, Request::Dataset("reads".into())) else {
        unreachable!()
    };
    assert!(reads.files.is_empty());
    let catalog = format!("{:?}", scenario.ok(ADA, Request::Datasets));
    assert!(catalog.contains("have room for only"), "{catalog}");

    assert!(scenario.code(ADA, adoption("again", lazy.clone())).is_some());
    assert_eq!(scenario.code(ADA, Request::Remove("reads".into())), None);
    for number in 0..20 {
        scenario.ok(OPERATOR, Request::Remove(format!("large-{number}")));
    }
    scenario.now = scenario.now + Duration::from_secs(10);
    scenario.ok(ADA, adoption("again", lazy));
}

#[test]
fn a_request_is_charged_what_it_was_measured_to_take() {
    let mut scenario = scenario();
    scenario.ok(BOB, Request::Datasets);
    scenario.leader.charge_measured("bob", Duration::from_secs(1));
    assert_eq!(scenario.code(BOB, Request::Datasets), Some(RefusalCode::Overloaded));
    scenario.ok(ADA, Request::Datasets);
}

/// How much of a minute of the leader's time so many analysts get, whose requests each take 0.5 s.
fn time_taken_by(analysts: u64) -> Duration {
    let mut scenario = scenario();
    let name = |session: SessionId| format!("eve-{}", session.0);
    let sessions = Vec::from_iter((100..100 + analysts).map(SessionId));
    for session in &sessions {
        let hello = hello(&name(*session), "desk", None);
        scenario.happen(Event::Opened(*session, hello, Role::Client));
    }
    let (step, mut taken) = (Duration::from_millis(500), Duration::ZERO);
    for _ in 0..120 {
        scenario.now = scenario.now + step;
        scenario.happen(Event::Quorum(scenario.now));
        // The leader has one thread, so the first who is not refused takes all of this step.
        if let Some(served) =
            sessions.iter().find(|it| scenario.code(**it, Request::Datasets).is_none())
        {
            scenario.leader.charge_measured(&name(*served), step);
            taken += step;
        }
    }
    taken
}

#[test]
fn one_analyst_gets_about_a_tenth_of_the_leaders_time() {
    assert!((5..=7).contains(&time_taken_by(1).as_secs()));
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "they leave the leader no time"]
fn ten_analysts_leave_the_leader_some_time() {
    assert!(time_taken_by(10) <= Duration::from_secs(54), "they leave the leader no time");
}

/// Every scheduler took a pass over all kinds for each entry, and nobody was charged for it.
#[test]
fn a_full_audit_log_of_different_entries_takes_more_at_little_cost() {
    let mut scenario = scenario();
    scenario.ask(ADA, Request::Fetch(vec![GENOME]));
    let Reply::Audit(report) = scenario.ok(ADA, Request::Audit { last: 1 }) else { unreachable!() };
    let like = |it| AuditEntry { object: format!("data:{it}"), ..report.entries[0].clone() };
    let mut processor_ns = |entries: std::ops::Range<u32>| {
        let used = || {
            let figures = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            let user_ticks = figures.rsplit_once(')').unwrap().1.split(' ').nth(12).unwrap();
            10_000_000 * user_ticks.parse::<u64>().unwrap()
        };
        let began = used();
        scenario.happen(Event::Applied(Change::Audit(entries.map(like).collect())));
        used() - began
    };
    let (filling, replacing) = (processor_ns(0..50_000), processor_ns(50_000..100_000));
    assert!(replacing < 20 * filling + 1_000_000_000, "{replacing} ns, against {filling}");
}

#[test]
fn no_refusal_is_sent_and_no_entry_listed_before_the_audit_log_has_it() {
    let mut scenario = scenario();
    let mut ask = |number, request| {
        scenario.without_commits(Event::Received(BOB, ToLeader::Request(number, request)))
    };
    let commands = [ask(0, Request::Fetch(vec![GENOME])), ask(1, Request::Audit { last: 9 })];
    let [Command::Propose(audit)] = &commands.concat()[..] else { panic!("{commands:?}") };
    let commands = scenario.happen(Event::Applied(audit.clone()));
    let [
        Command::Send(BOB, FromLeader::Reply(0, Err(_))),
        Command::Send(BOB, FromLeader::Reply(1, Ok(Reply::Audit(report)))),
    ] = &commands[..]
    else {
        panic!("{commands:?}")
    };
    assert_eq!(report.entries.len(), 1);
    assert_eq!(scenario.audit(BOB), ["bob Read data:genome false"]);
}
