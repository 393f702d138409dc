//! Requests that come again, late or twice at once, and the schedulers' answers that come slowly.

use super::*;
use sluice_coordinator::{Change, DatasetEdit, Requested};

const SECOND_SESSION: SessionId = SessionId(8);

fn reply_to(session: SessionId, commands: Vec<Command>) -> Option<Result<Reply, Refusal>> {
    commands.into_iter().find_map(|command| match command {
        Command::Send(to, FromLeader::Reply(_, reply)) if to == session => Some(reply),
        _ => None,
    })
}

impl Scenario {
    fn next_try(&mut self, nonce: Nonce, request: &Request, proviso: Option<Proviso>) -> ToLeader {
        self.asked += 1;
        ToLeader::Try(
            Try { number: self.asked, nonce, is_in_doubt: true, request: request.clone(), proviso }
                .into(),
        )
    }

    fn attempt(
        &mut self,
        nonce: Nonce,
        request: &Request,
        proviso: Option<Proviso>,
    ) -> Result<Reply, Refusal> {
        let message = self.next_try(nonce, request, proviso);
        reply_to(CLIENT, self.happen(Event::Received(CLIENT, message))).expect("no answer came")
    }

    /// Gives the leader an event, and returns what it proposes without committing that.
    fn hold(&mut self, event: Event) -> Vec<Change> {
        self.leader.handle(self.now, event);
        let commands = std::iter::from_fn(|| self.leader.poll());
        commands
            .filter_map(|it| if let Command::Propose(it) = it { Some(it) } else { None })
            .collect()
    }

    fn commit(&mut self, changes: Vec<Change>) -> Vec<Command> {
        changes.into_iter().flat_map(|change| self.happen(Event::Applied(change))).collect()
    }

    /// Gives the first analyst a data set `reads` of these files.
    fn make(&mut self, token: &str, names: &[&str]) {
        let file = |name: &&str| {
            let copy = PlainFile { path: format!("/reads/{name}"), ..PlainFile::default() };
            DataFile::new(
                name.to_string(),
                1,
                Some(ContentHash::of(name.as_bytes())),
                Location::Adopted(vec![("w".into(), copy)]),
            )
        };
        let (resource, with) =
            (Resource::Folder("/reads".into()), vec![Principal::User("ada".into())]);
        self.happen(Event::Applied(Change::Share(Sharing { resource, with })));
        let files = names.iter().map(file).collect();
        let dataset = Dataset { name: "reads".into(), files, copies: Copies::Default }.into();
        let (owner, token) = ("ada".into(), token.into());
        self.happen(Event::Applied(Change::Add { dataset, owner, token, absences: [].into() }));
    }

    fn catalog(&mut self) -> Vec<DatasetSummary> {
        let Some(Ok(Reply::Datasets(all))) = self.ask(CLIENT, Request::Datasets) else { panic!() };
        all
    }
}

fn count_reads(token: &str) -> JobSpec {
    JobSpec::new(token, Program::new("sort", ""), vec![Input::Dataset("reads".into())])
}

fn drop_file(token: &str, file: &str) -> Request {
    Request::RemoveFiles { name: "reads".into(), token: token.into(), files: vec![file.into()] }
}

fn job(reply: Result<Reply, Refusal>) -> JobId {
    let Ok(Reply::Job(status)) = reply else { panic!("{reply:?}") };
    status.job
}

#[test]
fn a_commands_own_repeat_gets_its_job_after_an_edit_and_a_new_command_is_refused() {
    let (mut scenario, submit) = (Scenario::new(), Request::Submit(count_reads("night")));
    scenario.make("first", &["a", "b"]);
    let first = job(scenario.attempt(1, &submit, None));
    scenario.attempt(2, &drop_file("t", "b"), None).unwrap();
    assert_eq!(job(scenario.attempt(1, &submit, None)), first);
    assert_eq!(scenario.attempt(3, &submit, None).unwrap_err().code, RefusalCode::Conflict);
}

#[test]
fn a_repeated_removal_spares_the_data_set_that_has_taken_the_name() {
    let (mut scenario, remove) = (Scenario::new(), Request::Remove("reads".into()));
    scenario.make("first", &["a", "b"]);
    let first = Some(Proviso::Removing(scenario.catalog()[0].id.clone()));
    scenario.attempt(1, &drop_file("t", "b"), None).unwrap();
    scenario.attempt(2, &remove, None).unwrap();
    scenario.make("second", &["a", "b"]);
    // The commands' own repeats, and then new commands with their tokens.
    scenario.attempt(1, &drop_file("t", "b"), None).unwrap();
    scenario.attempt(2, &remove, None).unwrap();
    assert!(scenario.attempt(3, &drop_file("t", "b"), None).is_err());
    scenario.attempt(4, &remove, first).unwrap();
    assert_eq!(scenario.catalog()[0].files, 2);
}

#[test]
fn a_removal_that_meant_no_data_set_spares_one_that_is_made_before_its_repeat() {
    let (mut scenario, remove) = (Scenario::new(), Request::Remove("reads".into()));
    for _ in 0..2 {
        let refusal = scenario.attempt(1, &remove, Some(Proviso::Removing("".into()))).unwrap_err();
        assert_eq!(refusal.code, RefusalCode::NotFound);
        scenario.make("first", &["a"]);
    }
    assert_eq!(scenario.catalog().len(), 1);
}

#[test]
fn a_repeated_sharing_does_not_undo_a_later_unsharing() {
    let mut scenario = Scenario::new();
    scenario.make("first", &["a"]);
    let with = vec![Principal::User("bob".into())];
    let sharing = Sharing { resource: Resource::Dataset("reads".into()), with };
    let share = Request::Share(sharing.clone());
    scenario.attempt(1, &share, None).unwrap();
    scenario.attempt(2, &Request::Unshare(sharing), None).unwrap();
    scenario.attempt(1, &share, None).unwrap();
    assert!(scenario.ask(OTHER_CLIENT, Request::Dataset("reads".into())).unwrap().is_err());
}

#[test]
fn a_try_waits_for_an_earlier_one_that_is_on_its_way_and_one_that_comes_late_does_nothing() {
    let (mut scenario, remove) = (Scenario::new(), Request::Remove("reads".into()));
    let late = scenario.next_try(1, &remove, None);
    assert!(scenario.attempt(1, &remove, None).is_err());
    scenario.make("first", &["a"]);
    scenario.happen(Event::Received(CLIENT, late));
    assert_eq!(scenario.catalog().len(), 1, "a request that was refused took effect");

    scenario.happen(Event::Opened(SECOND_SESSION, hello("ada", "desk", None), Role::Client));
    let [first, second] = [(); 2].map(|()| scenario.next_try(2, &remove, None));
    let proposed = scenario.hold(Event::Received(CLIENT, first));
    assert_eq!(scenario.hold(Event::Received(SECOND_SESSION, second)), []);
    assert_eq!(reply_to(SECOND_SESSION, scenario.commit(proposed)), Some(Ok(Reply::Done)));
}

#[test]
fn a_job_and_the_data_set_that_it_adopts_come_together_or_not_at_all() {
    let mut scenario = Scenario::new();
    let options =
        AdoptOptions { is_lazy: true, roll_call: RollCall::AnyOne, ..AdoptOptions::default() };
    let adoption = NewAdoption { name: "reads".into(), folder: "/reads".into(), options };
    let adopting = Some(Proviso::Adopting(adoption));
    scenario.attempt(1, &Request::Submit(spec(1)), None).unwrap();
    for unsound in [count_reads("once"), JobSpec { waves: Some(1000), ..count_reads("night") }] {
        let nonce = scenario.asked as Nonce + 1;
        assert!(scenario.attempt(nonce, &Request::Submit(unsound), adopting.clone()).is_err());
        assert_eq!(scenario.catalog(), []);
    }
    let submit = Request::Submit(count_reads("night"));
    let first = job(scenario.attempt(100, &submit, adopting.clone()));
    assert_eq!(job(scenario.attempt(101, &submit, adopting)), first);
    assert_eq!(scenario.catalog().len(), 1);
}

#[test]
fn a_token_stands_for_every_option_of_its_job() {
    let mut scenario = Scenario::new();
    assert_eq!(scenario.refusal(Request::Submit(spec(1))), None);
    for other in [
        JobSpec { reuse: Reuse::None, ..spec(1) },
        JobSpec { priority: 1, ..spec(1) },
        JobSpec { stages: Some(1), ..spec(1) },
        JobSpec { waves: Some(2), ..spec(1) },
        JobSpec { reducers: Some(2), ..spec(1) },
        JobSpec { split_bytes: Some(1 << 20), ..spec(1) },
        JobSpec { partition_bytes: Some(1 << 20), ..spec(1) },
    ] {
        assert!(scenario.refusal(Request::Submit(other)).unwrap().reason.contains("other options"));
    }
    assert_eq!(scenario.refusal(Request::Submit(spec(1))), None);
}

#[test]
fn a_repeat_may_leave_the_size_of_the_splits_to_the_planner_but_not_ask_for_another() {
    let mut scenario = Scenario::new();
    let submit = |split_bytes| Request::Submit(JobSpec { split_bytes, ..spec(1) });
    assert_eq!(scenario.refusal(submit(Some(1 << 20))), None);
    assert_eq!(scenario.refusal(submit(None)), None);
    assert!(scenario.refusal(submit(Some(2 << 20))).is_some());
}

#[test]
fn an_edits_token_is_known_after_thousands_of_others() {
    let (mut scenario, names) =
        (Scenario::new(), Vec::from_iter((0..1200).map(|it| it.to_string())));
    scenario.make("first", &Vec::from_iter(names.iter().map(String::as_str)));
    for name in names[1..].iter().chain(&names[1..2]) {
        assert_eq!(scenario.refusal(drop_file(name, name)), None);
    }
}

#[test]
fn an_upload_is_not_given_up_while_its_client_waits_for_the_schedulers() {
    let (mut scenario, upload) = (Scenario::new(), put("reads", &[1], 1));
    assert_eq!(scenario.ask(CLIENT, upload.clone()), None);
    scenario.happen(Event::Closed(CLIENT));
    scenario.happen(Event::Opened(SECOND_SESSION, hello("ada", "desk", None), Role::Client));
    let mut proposed = scenario.hold(Event::Received(SECOND_SESSION, ToLeader::Request(0, upload)));
    for _ in 0..100 {
        scenario.now = scenario.now + Duration::from_millis(500);
        proposed.extend(scenario.hold(Event::Receiving(SECOND_SESSION)));
        proposed.extend(scenario.hold(Event::Tick));
    }
    assert!(!proposed.iter().any(|change| matches!(change, Change::EndUpload(_))));
}

#[test]
fn an_upload_is_not_called_lost_while_a_worker_that_may_have_it_is_yet_to_come() {
    let (mut scenario, upload) = (Scenario::new(), put("reads", &[1], 1));
    let hash = ContentHash::default();
    let block = Block { blob: BlobId(500), hash, range: 0..1, holders: Vec::new() };
    let files = vec![DataFile::new("0".into(), 1, Some(hash), Location::Blocks(vec![block]))];
    let dataset = Dataset { name: "reads".into(), files, copies: Copies::Default }.into();
    let add = Change::Add { dataset, owner: "ada".into(), token: "".into(), absences: [].into() };
    let requested = Requested { asker: Some(("ada".into(), 1)), changes: vec![add] };
    scenario.commit(vec![Change::Requested(requested.into()), Change::RegisterWorker("w".into())]);
    let mut sessions = (100..).map(SessionId);
    let mut is_called_lost = |scenario: &mut Scenario| {
        let (session, repeat) = (sessions.next().unwrap(), scenario.next_try(1, &upload, None));
        scenario.happen(Event::Opened(session, hello("ada", "desk", None), Role::Client));
        let commands = scenario.happen(Event::Received(session, repeat));
        assert!(commands.contains(&Command::Close(session)), "{commands:?}");
        commands.iter().any(|it| matches!(it, Command::Send(_, FromLeader::Goodbye(_))))
    };
    assert!(!is_called_lost(&mut scenario));
    scenario.now = scenario.now + Duration::from_secs(60);
    assert!(!is_called_lost(&mut scenario));
    scenario.join(WORKER, "w:1", Vec::new());
    scenario.now = scenario.now + Duration::from_secs(60);
    assert!(is_called_lost(&mut scenario));
}

#[test]
fn a_token_is_known_however_much_its_user_has_asked_since() {
    let mut scenario = Scenario::new();
    scenario.make("first", &["a", "b"]);
    scenario.attempt(1, &drop_file("once", "b"), None).unwrap();
    scenario.attempt(2, &Request::Remove("reads".into()), None).unwrap();
    scenario.make("second", &["a", "b"]);
    assert!(scenario.attempt(3, &drop_file("once", "b"), None).is_err());

    // An edit counts once more for every 16 copies, so these stand for 100,000 small ones.
    let copy = |at: u32| ("w".into(), PlainFile { path: at.to_string(), ..PlainFile::default() });
    let file = DataFile::new("a".into(), 1, None, Location::Adopted((0..8000).map(copy).collect()));
    for token in 0..200 {
        let edit = DatasetEdit {
            consent: None,
            added: Dataset {
                name: "reads".into(),
                files: vec![file.clone()],
                copies: Copies::Default,
            },
            owner: "ada".into(),
            edit: Edit { remove: Vec::new(), replace: true },
            token: token.to_string(),
            request: ContentHash::default(),
            absences: [].into(),
        };
        let requested = Requested { asker: None, changes: vec![Change::Edit(edit.into())] };
        scenario.commit(vec![Change::Requested(requested.into())]);
    }
    let repeat = scenario.attempt(4, &drop_file("once", "b"), None);
    assert!(repeat.is_err(), "one token made two edits");
    scenario.attempt(5, &drop_file("new", "b"), None).unwrap();
}
