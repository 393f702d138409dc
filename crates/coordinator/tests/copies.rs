//! What the leader deletes, and when it gives a copy up, under one leader after another.

use sluice_coordinator::{
    Change, Command, Ending, Event, Leader, LeaderInit, MetaState, SessionId, Settings,
};
use sluice_protocol::*;
use std::sync::Arc;
use std::time::Duration;

const DAY: Duration = Duration::from_secs(86_400);
const PARTS: [BlobId; 3] = [BlobId(1), BlobId(2), BlobId(3)];
const HOLDER: SessionId = SessionId(0);
const OTHER: SessionId = SessionId(1);

/// A leader whose proposals are committed at once. Job 1 has an output, which one worker holds.
struct Rig {
    meta: MetaState,
    leader: Leader,
    term: Term,
    now: Time,
    sent: Vec<(SessionId, FromLeader)>,
}

impl Rig {
    fn new(keep_outputs: Option<Duration>) -> Rig {
        Rig::with(keep_outputs, None)
    }

    /// The job may have had large options, in this blob.
    fn with(keep_outputs: Option<Duration>, options: Option<BlobId>) -> Rig {
        let location = Location::Shared(PlainFile::default());
        let input = Input::File(DataFile::new("reads".into(), 1, None, location));
        let mut spec = JobSpec::new("once", Program::new("sort", ""), vec![input]);
        let part = |blob: BlobId| {
            let block = Block { blob, hash: ContentHash::default(), range: 0..9, holders: vec![] };
            DataFile::new(blob.to_string(), 9, None, Location::Blocks(vec![block]))
        };
        let (job, ending, report) =
            (JobId(1), Ending::Committed(PARTS.map(part).into()), Box::default());
        let mut meta = MetaState::default();
        if let Some(blob) = options {
            let name = format!("{}options", Attachment::DATASET_PREFIX);
            spec.program.attachments.push(Attachment::new(Attachment::OPTIONS, &name));
            let dataset = Dataset { name, files: vec![part(blob)], copies: 2 }.into();
            let (owner, token, absences) = Default::default();
            meta.apply(&Change::Add { dataset, owner, token, absences });
        }
        for change in [
            Change::Found(1),
            Change::Configure(Setting::KeepOutputs(keep_outputs)),
            Change::Submit { spec: Arc::new(spec), unix_ms: 0 },
            Change::End { job, ending, report, unix_ms: 0, provenance: None, profile: None },
        ] {
            meta.apply(&change);
        }
        let leader = leader(&meta, 1, Time(0), Duration::ZERO);
        let mut rig = Rig { meta, leader, term: 1, now: Time(0), sent: Vec::new() };
        rig.join(HOLDER, PARTS.into());
        rig
    }

    fn elect(&mut self, wall_clock: Duration) {
        self.term += 1;
        self.leader = leader(&self.meta, self.term, self.now, wall_clock);
        self.join(HOLDER, PARTS.into());
    }

    fn join(&mut self, session: SessionId, blobs: Vec<BlobId>) {
        let name = format!("w{}", session.0);
        let worker = Some(Inventory { blobs, free_bytes: 1 << 40, ..Inventory::default() });
        let hello = Hello {
            machine: name.clone(),
            name,
            cluster: None,
            clock: self.now,
            worker,
            resumes: true,
        };
        self.happen(Event::Opened(session, hello, Role::Worker));
    }

    fn happen(&mut self, event: Event) {
        self.leader.handle(self.now, event);
        while let Some(command) = self.leader.poll() {
            match command {
                Command::Propose(change) => {
                    self.meta.apply(&change);
                    self.leader.handle(self.now, Event::Applied(change));
                }
                Command::Send(_, FromLeader::Heartbeat) | Command::Close(_) => {}
                Command::Send(session, message) => self.sent.push((session, message)),
            }
        }
    }

    /// Lets time pass in steps of this length.
    fn wait(&mut self, steps: u32, step: Duration) {
        for _ in 0..steps {
            self.now = self.now + step;
            let heartbeat = ToLeader::Heartbeat { clock: self.now, free_bytes: 1 << 40 };
            let heartbeats = [HOLDER, OTHER].map(|it| Event::Received(it, heartbeat.clone()));
            let events = heartbeats.into_iter().chain([Event::Quorum(self.now), Event::Tick]);
            events.for_each(|event| self.happen(event));
        }
    }

    fn ask_as_operator(&mut self, request: Request) {
        let (operator, name) = (SessionId(9), "root".to_owned());
        let hello = Hello {
            machine: name.clone(),
            name,
            cluster: None,
            clock: self.now,
            worker: None,
            resumes: true,
        };
        self.happen(Event::Opened(operator, hello, Role::Operator));
        self.happen(Event::Received(operator, ToLeader::Request(1, request)));
    }

    fn has_deleted(&self) -> bool {
        self.sent.iter().any(|(_, it)| matches!(it, FromLeader::Delete(_)))
    }
}

fn leader(meta: &MetaState, term: Term, now: Time, wall_clock: Duration) -> Leader {
    let (meta, unix_ms, policies) =
        (meta.clone(), wall_clock.as_millis() as u64, Default::default());
    let (settings, seed) = (Settings::default(), [0; 32]);
    Leader::new(LeaderInit { term, meta, settings, policies, seed, now, unix_ms })
}

#[test]
fn an_output_expires_when_its_time_has_passed_whatever_the_leaders_clocks_say() {
    let mut rig = Rig::new(Some(14 * DAY));
    for wall_clock in [1000 * DAY, Duration::ZERO] {
        rig.elect(wall_clock);
        rig.wait(670, DAY / 100);
        assert!(!rig.has_deleted());
    }
    rig.elect(Duration::ZERO);
    rig.wait(100, DAY / 100);
    assert!(rig.has_deleted());
}

#[test]
fn an_output_from_before_a_cold_start_is_set_aside_when_it_expires() {
    let mut rig = Rig::new(Some(DAY));
    let cold_start = rig.meta.next_step_to_serve(2, 2, None, &mut rand::rng()).unwrap();
    rig.meta.apply(&cold_start);
    rig.elect(Duration::ZERO);
    rig.wait(200, DAY / 100);
    assert!(!rig.has_deleted());

    rig.ask_as_operator(Request::Purge);
    assert!(rig.has_deleted(), "it has not expired");
}

/// This is expected to fail: see the README's known issues. A scheduler that is cloned while it runs
/// gives two leaders a quorum each, and neither of them makes a cold start.
#[test]
#[should_panic = "a confirmed output is deleted"]
fn an_output_that_was_committed_with_the_vote_of_a_clone_is_set_aside() {
    let mut rig = Rig::new(None);
    // The other side has the log as it was before the job.
    rig.meta = MetaState::default();
    rig.meta.apply(&Change::Found(1));
    rig.elect(Duration::ZERO);
    rig.wait(100, Duration::from_secs(1));
    assert!(!rig.has_deleted(), "a confirmed output is deleted");
}

#[test]
fn options_from_before_a_cold_start_are_deleted_only_if_a_user_removes_their_output() {
    const OPTIONS: BlobId = BlobId(9);
    for is_removed in [true, false] {
        let mut rig = Rig::with(Some(DAY), Some(OPTIONS));
        let cold_start = rig.meta.next_step_to_serve(2, 2, None, &mut rand::rng()).unwrap();
        rig.meta.apply(&cold_start);
        rig.elect(Duration::ZERO);
        rig.join(OTHER, vec![OPTIONS]);
        if is_removed {
            rig.ask_as_operator(Request::Remove("job-1".into()));
        }
        rig.wait(200, DAY / 100);
        assert_eq!(rig.sent.contains(&(OTHER, FromLeader::Delete(vec![OPTIONS]))), is_removed);
    }
}

#[test]
fn a_transfer_of_many_blobs_is_not_given_up_while_each_is_synced_in_time() {
    let mut rig = Rig::new(None);
    rig.join(OTHER, Vec::new());
    let transfer = loop {
        rig.wait(1, Duration::from_millis(100));
        if let Some((_, FromLeader::Transfer(TransferOrder::Prepare(it)))) = rig.sent.last() {
            assert_eq!(it.items.len(), PARTS.len());
            break it.transfer;
        }
    };
    for event in [TransferEvent::Ready, TransferEvent::Drained] {
        rig.happen(Event::Received(OTHER, ToLeader::Transfer(transfer, event)));
    }
    let abort = (OTHER, FromLeader::Transfer(TransferOrder::Abort(transfer)));
    for blob in PARTS {
        for report in [ToLeader::Syncing(blob), ToLeader::Kept(blob)] {
            rig.wait(100, Duration::from_secs(1));
            rig.happen(Event::Received(OTHER, report));
        }
    }
    assert!(!rig.sent.contains(&abort));
    rig.wait(130, Duration::from_secs(1));
    assert!(rig.sent.contains(&abort), "a disk that hangs is waited for without end");
}
