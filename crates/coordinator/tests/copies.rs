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
    /// What the holder has on its disk.
    blobs: Vec<BlobId>,
    landmarks: Vec<Landmark>,
    /// The leader is about to die, and does not get the end of an upload committed.
    loses_ends: bool,
    /// The state as it was when the latest upload had just begun.
    amid_upload: Option<MetaState>,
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
            let dataset =
                Dataset { name, files: vec![part(blob)], copies: Copies::Exactly(2) }.into();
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
        let (sent, blobs, landmarks) = (Vec::new(), PARTS.into(), Vec::new());
        let (term, now, loses_ends, amid_upload) = (1, Time(0), false, None);
        let mut rig =
            Rig { meta, leader, term, now, sent, blobs, landmarks, loses_ends, amid_upload };
        rig.join(HOLDER, PARTS.into());
        rig
    }

    fn elect(&mut self, wall_clock: Duration) {
        self.term += 1;
        self.leader = leader(&self.meta, self.term, self.now, wall_clock);
        self.join(HOLDER, self.blobs.clone());
    }

    fn start_cold(&mut self) {
        self.term += 1;
        let step = self.meta.next_step_to_serve(self.term, self.term, None, &mut rand::rng());
        self.meta.apply(&step.unwrap());
    }

    /// Gives the holder a blob with the first id of this term.
    fn store(&mut self) -> BlobId {
        self.blobs.push(BlobId((self.term << 40) + 1));
        *self.blobs.last().unwrap()
    }

    /// Commits a data set of such a blob.
    fn upload(&mut self, name: &str) -> BlobId {
        let blob = self.store();
        self.commit(name, blob);
        blob
    }

    fn commit(&mut self, name: &str, blob: BlobId) {
        let hash = ContentHash::of(name.as_bytes());
        let block = Block { blob, hash, range: 0..9, holders: vec![] };
        let files = vec![DataFile::new(name.into(), 9, None, Location::Blocks(vec![block]))];
        let dataset = Dataset { name: name.into(), files, copies: Copies::Exactly(2) }.into();
        let (owner, token, absences) = Default::default();
        let change = Change::Add { dataset, owner, token, absences };
        self.meta.apply(&change);
        self.happen(Event::Applied(change));
    }

    /// The same, on the side of a cut that then loses. A scheduler that is cloned while it runs gives
    /// two leaders a quorum each, and neither of them makes a cold start.
    fn upload_with_a_clone(&mut self) -> BlobId {
        let other_side = self.meta.clone();
        let blob = self.upload("confirmed");
        self.meta = other_side;
        blob
    }

    fn deleted(&self) -> Vec<BlobId> {
        let blobs = self.sent.iter().filter_map(|(_, it)| match it {
            FromLeader::Delete(blobs) => Some(blobs.clone()),
            _ => None,
        });
        blobs.flatten().collect()
    }

    fn join(&mut self, session: SessionId, blobs: Vec<BlobId>) {
        let name = format!("w{}", session.0);
        let landmarks = if session == HOLDER { self.landmarks.clone() } else { Vec::new() };
        let worker =
            Some(Inventory { blobs, landmarks, free_bytes: 1 << 40, ..Inventory::default() });
        let hello = Hello { machine: name.clone(), name, cluster: None, clock: self.now, worker };
        self.happen(Event::Opened(session, hello, Role::Worker));
    }

    fn happen(&mut self, event: Event) {
        self.leader.handle(self.now, event);
        while let Some(command) = self.leader.poll() {
            match command {
                Command::Propose(Change::EndUpload(_)) if self.loses_ends => return,
                Command::Propose(change) => {
                    self.meta.apply(&change);
                    if let Change::BeginUpload(_) = change {
                        self.amid_upload = Some(self.meta.clone());
                    }
                    self.leader.handle(self.now, Event::Applied(change));
                }
                Command::Send(_, FromLeader::Heartbeat) | Command::Close(_) => {}
                Command::Send(HOLDER, FromLeader::Landmark(new)) => new.enter(&mut self.landmarks),
                Command::Send(session, message) => self.sent.push((session, message)),
            }
        }
    }

    /// Lets time pass in steps of this length.
    fn wait(&mut self, steps: u32, step: Duration) {
        for _ in 0..steps {
            self.now = self.now + step;
            let heartbeat = ToLeader::Heartbeat { clock: self.now, free_bytes: 1 << 40 };
            let heartbeats = (0..4).map(|it| Event::Received(SessionId(it), heartbeat.clone()));
            let events = heartbeats.chain([Event::Quorum(self.now), Event::Tick]);
            events.for_each(|event| self.happen(event));
        }
    }

    fn ask_as_operator(&mut self, request: Request) {
        let (operator, name) = (SessionId(9), "root".to_owned());
        let hello =
            Hello { machine: name.clone(), name, cluster: None, clock: self.now, worker: None };
        self.happen(Event::Opened(operator, hello, Role::Operator));
        self.happen(Event::Received(operator, ToLeader::Request(1, request)));
    }

    /// Uploads one block to two workers, always with the same token, until that is confirmed or the leader dies.
    fn put(&mut self) {
        self.put_or_add(None);
    }

    fn put_or_add(&mut self, edit: Option<Edit>) {
        let (name, hash) = ("reads".to_owned(), ContentHash::of(b"reads"));
        let file = UploadFile {
            name: name.clone(),
            bytes: 5,
            hash,
            block_hashes: vec![hash],
            source: None,
        };
        let token = if edit.is_some() { "edit" } else { "token" }.into();
        let (files, block_bytes) = (vec![file], 1 << 26);
        self.join(OTHER, self.blobs.clone());
        self.sent.clear();
        self.ask_as_operator(Request::Put {
            name,
            token,
            files,
            block_bytes,
            copies: Copies::Exactly(2),
            edit,
        });
        for _ in 0..1000 {
            for (session, message) in std::mem::take(&mut self.sent) {
                let answers = match message {
                    FromLeader::Reply(_, reply) => return assert_eq!(reply, Ok(Reply::Done)),
                    FromLeader::Transfer(TransferOrder::Prepare(it)) => {
                        if let Item::Upload { blob, .. } = &it.items[0]
                            && !self.blobs.contains(blob)
                        {
                            self.blobs.push(*blob);
                        }
                        vec![ToLeader::Transfer(it.transfer, TransferEvent::Ready)]
                    }
                    FromLeader::Transfer(TransferOrder::Grant(id, _)) => {
                        let events = [TransferEvent::Drained, TransferEvent::Stored];
                        events.map(|it| ToLeader::Transfer(id, it)).into()
                    }
                    FromLeader::ReadBlobs((number, blobs)) => {
                        vec![ToLeader::BlobsRead((number, blobs.iter().map(|it| it.0).collect()))]
                    }
                    _ => continue,
                };
                answers.into_iter().for_each(|it| self.happen(Event::Received(session, it)));
            }
            if self.loses_ends && format!("{:?}", self.meta).contains("token: \"token\"") {
                return;
            }
            let heartbeat = ToLeader::Heartbeat { clock: self.now, free_bytes: 0 };
            self.happen(Event::Received(SessionId(9), heartbeat));
            self.wait(1, Duration::from_millis(100));
        }
        panic!("the upload does not end");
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

#[test]
fn a_blob_that_was_committed_with_the_vote_of_a_clone_is_set_aside_and_garbage_is_still_deleted() {
    let mut rig = Rig::new(None);
    let confirmed = rig.upload_with_a_clone();
    rig.elect(Duration::ZERO);
    rig.upload("later");
    rig.wait(100, Duration::from_secs(1));
    rig.elect(Duration::ZERO);
    let interrupted = rig.store();
    rig.elect(Duration::ZERO);
    rig.wait(100, Duration::from_secs(1));
    assert_eq!(rig.deleted(), [interrupted]);

    rig.ask_as_operator(Request::Purge);
    assert_eq!(rig.deleted(), [interrupted, confirmed]);
}

#[test]
fn so_is_one_that_the_clone_of_a_leader_has_committed_in_the_same_term() {
    let mut rig = Rig::new(None);
    rig.upload_with_a_clone();
    rig.term -= 1;
    rig.elect(Duration::ZERO);
    rig.wait(100, Duration::from_secs(1));
    assert!(!rig.has_deleted());
}

#[test]
fn a_commit_that_the_log_has_or_has_removed_puts_no_garbage_in_doubt() {
    for is_removed in [false, true] {
        let mut rig = Rig::new(None);
        let interrupted = rig.store();
        rig.term += 1;
        rig.leader = leader(&rig.meta, rig.term, rig.now, Duration::ZERO);
        rig.join(HOLDER, PARTS.into());
        rig.upload("kept");
        if is_removed {
            rig.ask_as_operator(Request::Remove("kept".into()));
        }
        rig.elect(Duration::ZERO);
        rig.upload("later");
        rig.wait(100, Duration::from_secs(1));
        assert!(rig.deleted().contains(&interrupted));
        assert_eq!(rig.landmarks.len(), 1);
    }
}

/// This is expected to fail: see the README's known issues.
#[test]
#[should_panic = "a confirmed blob is deleted"]
fn a_clones_commit_is_set_aside_even_if_its_holder_was_cut_off_before_it_heard_of_it() {
    let mut rig = Rig::new(None);
    rig.upload_with_a_clone();
    rig.landmarks.clear();
    rig.elect(Duration::ZERO);
    rig.wait(100, Duration::from_secs(1));
    assert!(!rig.has_deleted(), "a confirmed blob is deleted");
}

#[test]
fn a_clones_blob_is_set_aside_when_another_with_its_id_is_removed() {
    let mut rig = Rig::new(None);
    let confirmed = rig.upload_with_a_clone();
    rig.term -= 1;
    rig.elect(Duration::ZERO);
    rig.upload("rival");
    rig.ask_as_operator(Request::Remove("rival".into()));
    rig.wait(100, Duration::from_secs(1));
    assert!(!rig.deleted().contains(&confirmed), "a confirmed blob is deleted");

    rig.ask_as_operator(Request::Purge);
    assert!(rig.deleted().contains(&confirmed));
}

/// The holder has a clone's blob, and three others have one with the same id that is in the catalog.
/// Another leader is then elected, perhaps after a cold start.
fn meet_two_blobs_with_one_id(is_cold: bool) {
    let mut rig = Rig::new(None);
    let blob = rig.upload_with_a_clone();
    let join_others = |rig: &mut Rig| {
        rig.join(SessionId(1), [&PARTS[..], &[blob]].concat());
        rig.join(SessionId(2), [&PARTS[..], &[blob]].concat());
        rig.join(SessionId(3), vec![blob]);
    };
    rig.leader = leader(&rig.meta, rig.term, rig.now, Duration::ZERO);
    join_others(&mut rig);
    rig.blobs.pop();
    rig.upload("rival");
    rig.wait(100, Duration::from_secs(1));
    rig.join(HOLDER, rig.blobs.clone());
    rig.wait(100, Duration::from_secs(1));
    assert!(!rig.has_deleted(), "one blob is taken for a surplus copy of the other");

    if is_cold {
        let cold_start = rig.meta.next_step_to_serve(2, 2, None, &mut rand::rng()).unwrap();
        rig.meta.apply(&cold_start);
    }
    rig.elect(Duration::ZERO);
    join_others(&mut rig);
    rig.wait(100, Duration::from_secs(1));
    assert!(!rig.has_deleted(), "a confirmed blob is deleted");
}

#[test]
fn neither_of_two_blobs_with_one_id_is_a_surplus_copy_of_the_other() {
    meet_two_blobs_with_one_id(false);
}

#[test]
fn two_blobs_with_one_id_are_still_kept_after_a_cold_start() {
    meet_two_blobs_with_one_id(true);
}

/// The holder has a clone's blob. The winner gives that id to a blob on another worker, and removes it.
/// The holder joins before the removal or only after it, and later joins a new leader.
fn remove_a_blob_with_a_clones_id(has_met: bool, is_cold: bool) {
    let mut rig = Rig::new(None);
    let confirmed = rig.upload_with_a_clone();
    let landmarks = rig.landmarks.clone();
    rig.leader = leader(&rig.meta, rig.term, rig.now, Duration::ZERO);
    rig.join(OTHER, vec![confirmed]);
    rig.commit("rival", confirmed);
    assert_eq!(rig.landmarks, landmarks);
    if is_cold {
        rig.start_cold();
        rig.leader = leader(&rig.meta, rig.term, rig.now, Duration::ZERO);
    }
    if has_met {
        rig.join(HOLDER, rig.blobs.clone());
    }
    rig.ask_as_operator(Request::Remove("rival".into()));
    rig.sent.clear();
    rig.elect(Duration::ZERO);
    rig.wait(100, Duration::from_secs(1));
    assert!(!rig.has_deleted(), "a confirmed blob is deleted");
}

#[test]
fn a_clones_blob_is_kept_by_later_leaders_when_another_with_its_id_has_been_removed() {
    remove_a_blob_with_a_clones_id(true, false);
    remove_a_blob_with_a_clones_id(true, true);
}

/// This is expected to fail: see the README's known issues.
#[test]
#[should_panic = "a confirmed blob is deleted"]
fn a_clones_blob_is_kept_if_another_with_its_id_was_removed_before_its_holder_came() {
    remove_a_blob_with_a_clones_id(false, false);
}

#[test]
fn a_clones_landmark_puts_no_garbage_of_a_later_epoch_in_doubt() {
    let mut rig = Rig::new(None);
    let cold_start = |id_offset| Change::ColdStart { term: 2, job_gap: 0, id_offset, mark: 1 };
    rig.meta.apply(&cold_start(1 << 62));
    rig.elect(Duration::ZERO);
    let (blob, hash) = (BlobId((1 << 62) + 1), ContentHash::default());
    rig.landmarks.push(Landmark { epoch: 1 << 62, blob, hash, last_id: blob.0 });
    rig.elect(Duration::ZERO);
    rig.meta.apply(&cold_start(1 << 61));
    let interrupted = BlobId((1 << 61) + 1);
    rig.blobs.push(interrupted);
    rig.elect(Duration::ZERO);
    rig.wait(100, Duration::from_secs(1));
    assert_eq!(rig.deleted(), [interrupted]);
}

#[test]
fn a_deposed_leader_takes_no_commit_of_its_successor_for_a_clones() {
    let mut rig = Rig::new(None);
    let deposed = leader(&rig.meta, rig.term, rig.now, Duration::ZERO);
    rig.elect(Duration::ZERO);
    let blob = rig.upload("removed");
    rig.leader = deposed;
    rig.join(HOLDER, rig.blobs.clone());
    rig.meta.apply(&Change::Remove("removed".into()));
    rig.elect(Duration::ZERO);
    rig.wait(100, Duration::from_secs(1));
    assert_eq!(rig.deleted(), [blob]);
}

#[test]
fn a_leader_skips_the_ids_that_its_clone_has_used_but_none_of_another_term() {
    for (ahead, is_skipped) in [(1000, true), (1 << 40, false)] {
        let mut rig = Rig::new(None);
        rig.upload_with_a_clone();
        rig.landmarks[0].last_id += ahead;
        rig.term -= 1;
        rig.elect(Duration::ZERO);
        rig.upload("rival");
        assert_eq!(rig.landmarks[1].last_id >= rig.landmarks[0].last_id, is_skipped);
    }
}

#[test]
fn a_removal_that_is_forgotten_keeps_no_other_removed_blob_from_being_deleted() {
    let mut rig = Rig::new(None);
    rig.upload("forgotten");
    let part = |number: u64| {
        let (blob, hash) = (BlobId((2 << 40) + 2 * number), ContentHash::default());
        let block = Block { blob, hash, range: 0..9, holders: vec![] };
        DataFile::new(number.to_string(), 9, None, Location::Blocks(vec![block]))
    };
    let files = (0..50_000).map(part).collect();
    let dataset = Dataset { name: "many".into(), files, copies: Copies::Exactly(2) }.into();
    let (owner, token, absences) = Default::default();
    rig.meta.apply(&Change::Add { dataset, owner, token, absences });
    for name in ["forgotten", "many", "job-1"].map(String::from) {
        rig.meta.apply(&Change::Remove(name));
    }
    rig.elect(Duration::ZERO);
    rig.wait(100, Duration::from_secs(1));
    assert_eq!(rig.deleted(), PARTS);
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
fn an_output_has_no_more_copies_than_the_options_without_which_it_cannot_be_fetched() {
    const OPTIONS: BlobId = BlobId(9);
    for copies in 0..=2 {
        let mut rig = Rig::with(None, Some(OPTIONS));
        rig.join(OTHER, PARTS.into());
        (0..copies).for_each(|nth| rig.join(SessionId(2 + nth), vec![OPTIONS]));
        rig.ask_as_operator(Request::Datasets);
        let listed = rig.sent.iter().find_map(|(_, sent)| match sent {
            FromLeader::Reply(_, Ok(Reply::Datasets(list))) => Some(list[0].copies),
            _ => None,
        });
        assert_eq!(listed, Some(copies as _));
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

/// A copy that is deleted before its transfer reports it as stored would be counted, though it is gone.
#[test]
fn an_uncounted_copy_is_deleted_only_when_no_transfer_can_confirm_it() {
    let mut rig = Rig::new(None);
    rig.join(OTHER, Vec::new());
    let transfer = loop {
        rig.wait(1, Duration::from_millis(100));
        if let Some((_, FromLeader::Transfer(TransferOrder::Prepare(it)))) = rig.sent.last() {
            break it.transfer;
        }
    };
    for event in [TransferEvent::Ready, TransferEvent::Drained] {
        rig.happen(Event::Received(OTHER, ToLeader::Transfer(transfer, event)));
    }
    // The first blob is synced, and is committed with other copies while the disk is at the second.
    rig.happen(Event::Received(OTHER, ToLeader::Kept(PARTS[0])));
    rig.wait(1, Duration::from_secs(1));
    rig.join(SessionId(2), PARTS.into());
    rig.commit("again", PARTS[0]);
    rig.wait(6, Duration::from_secs(1));
    assert!(!rig.has_deleted(), "a copy that is about to be counted is deleted");
    rig.happen(Event::Received(OTHER, ToLeader::Transfer(transfer, TransferEvent::Stored)));

    rig.join(SessionId(3), Vec::new());
    rig.happen(Event::Received(SessionId(3), ToLeader::Kept(PARTS[0])));
    rig.wait(10, Duration::from_secs(1));
    rig.join(SessionId(2), PARTS.into());
    rig.wait(10, Duration::from_secs(1));
    assert_eq!(rig.deleted(), [PARTS[0]]);
    assert!(rig.sent.contains(&(SessionId(3), FromLeader::Delete(vec![PARTS[0]]))));
}

/// A data set `reads` has the file `a` on two workers, and `b`. An operator begins to add `a` again.
fn adding_again(before: &[Change]) -> (Rig, BlobId) {
    let (mut rig, hash) = (Rig::new(None), ContentHash::default());
    let [a, b] = [1, 2].map(|it| BlobId((1 << 40) + 1000 + it));
    let file = |(name, blob): (&str, BlobId)| {
        let block = Block { blob, hash, range: 0..9, holders: vec![] };
        DataFile::new(name.into(), 9, Some(hash), Location::Blocks(vec![block]))
    };
    let files = [("a", a), ("b", b)].map(file).into();
    let dataset = Dataset { name: "reads".into(), files, copies: Copies::Exactly(2) }.into();
    let (owner, token, absences) = Default::default();
    rig.meta.apply(&Change::Add { dataset, owner, token, absences });
    before.iter().for_each(|change| rig.meta.apply(change));
    rig.blobs.extend([a, b]);
    rig.elect(Duration::ZERO);
    rig.join(OTHER, rig.blobs.clone());
    rig.wait(30, Duration::from_secs(1));
    let file =
        UploadFile { name: "a".into(), bytes: 9, hash, block_hashes: vec![hash], source: None };
    let (name, token, files) = ("reads".into(), "again".into(), vec![file]);
    let edit = Some(Edit::default());
    rig.ask_as_operator(Request::Put {
        name,
        token,
        files,
        block_bytes: 9,
        copies: Copies::Exactly(2),
        edit,
    });
    (rig, a)
}

impl Rig {
    /// What the workers say if all the copies that they were asked to read are sound.
    fn proofs(&mut self) -> Vec<Event> {
        let answer = |(worker, order)| {
            let FromLeader::ReadBlobs((number, blobs)) = order else { return None };
            let sound = blobs.into_iter().map(|it| it.0).collect();
            Some(Event::Received(worker, ToLeader::BlobsRead((number, sound))))
        };
        self.sent.drain(..).filter_map(answer).collect()
    }

    fn reply(&self, to: u64) -> Option<Result<Reply, Refusal>> {
        self.sent.iter().find_map(|(_, message)| match message {
            FromLeader::Reply(number, reply) if *number == to => Some(reply.clone()),
            _ => None,
        })
    }
}

fn drop_a() -> Event {
    let (name, token, files) = ("reads".into(), "drop".into(), vec!["a".into()]);
    Event::Received(SessionId(9), ToLeader::Request(2, Request::RemoveFiles { name, token, files }))
}

#[test]
fn a_file_that_is_added_again_beside_a_job_keeps_its_blobs_until_it_is_dropped() {
    let input = vec![Input::Dataset("reads".into())];
    let spec = JobSpec::new("reader", Program::new("sort", ""), input).into();
    let (mut rig, blob) = adding_again(&[Change::Submit { spec, unix_ms: 0 }]);
    rig.wait(2, Duration::from_secs(1));
    assert_eq!(rig.reply(1), None, "its copies have not been read");
    rig.proofs().into_iter().for_each(|proof| rig.happen(proof));
    rig.wait(1, Duration::from_secs(1));
    assert_eq!(rig.reply(1), Some(Ok(Reply::Done)));

    let ask = |number, request| Event::Received(SessionId(9), ToLeader::Request(number, request));
    rig.happen(ask(3, Request::Fetch(vec![blob])));
    assert_eq!(rig.reply(3), None, "the download is refused");
    rig.happen(ask(4, Request::Cancel(JobId(2))));
    rig.wait(2, Duration::from_secs(1));
    assert!(matches!(rig.reply(4), Some(Ok(_))) && !rig.has_deleted());
    rig.happen(drop_a());
    rig.wait(2, Duration::from_secs(1));
    assert_eq!(rig.deleted(), [blob, blob]);
}

#[test]
fn an_upload_does_not_rely_on_stored_blocks_that_a_drop_is_about_to_delete() {
    let (mut rig, _) = adding_again(&[]);
    let mut proposed = Vec::new();
    for event in [drop_a()].into_iter().chain(rig.proofs()).chain([Event::Tick]) {
        rig.leader.handle(rig.now, event);
        let commands = std::iter::from_fn(|| rig.leader.poll());
        proposed.extend(commands.filter_map(|it| match it {
            Command::Propose(change) => Some(change),
            _ => None,
        }));
    }
    for change in proposed {
        rig.meta.apply(&change);
        rig.happen(Event::Applied(change));
    }
    rig.wait(2, Duration::from_secs(1));
    assert_eq!(rig.reply(2), Some(Ok(Reply::Done)));
    assert!(rig.reply(1).unwrap().unwrap_err().retry_after.is_some());
}

/// A file is removed. The schedulers go back to before that, and the file is added again. Then the
/// history that has the removal returns, from a backup or on its own disks.
fn add_what_another_history_removed(is_missed: bool, is_restored: bool) {
    let mut rig = Rig::new(None);
    rig.put();
    let earlier = rig.meta.clone();
    rig.ask_as_operator(Request::Remove("reads".into()));
    if !is_missed {
        rig.blobs = PARTS.into();
    }
    let later = std::mem::replace(&mut rig.meta, earlier);
    rig.start_cold();
    rig.elect(Duration::ZERO);
    rig.put_or_add(Some(Edit::default()));
    rig.meta = later;
    rig.come_back(is_restored);
    assert!(!rig.has_deleted(), "a confirmed blob is deleted");
}

impl Rig {
    /// Starts the schedulers with their present state, perhaps from a backup of it.
    fn come_back(&mut self, is_restored: bool) {
        if is_restored {
            let backup = std::mem::take(&mut self.meta);
            let step = self.meta.next_step_to_serve(1, 1, Some(&backup), &mut rand::rng());
            self.meta.apply(&step.unwrap());
        }
        self.start_cold();
        self.sent.clear();
        self.elect(Duration::ZERO);
        self.wait(100, Duration::from_secs(1));
    }
}

#[test]
fn the_old_blobs_of_a_file_that_is_added_again_under_new_ids_are_only_set_aside() {
    let mut rig = Rig::new(None);
    rig.put();
    // They have moved to a worker that the catalog does not know.
    let mut moved = std::mem::replace(&mut rig.blobs, PARTS.into());
    moved.retain(|blob| !PARTS.contains(blob));
    rig.start_cold();
    rig.elect(Duration::ZERO);
    rig.put_or_add(Some(Edit::default()));
    assert!(!moved.is_empty() && !rig.blobs.contains(&moved[0]), "it has kept its ids");
    rig.join(SessionId(2), moved);
    rig.wait(100, Duration::from_secs(1));
    assert!(!rig.has_deleted(), "a blob that a backup needs is deleted");
}

#[test]
fn a_file_that_is_added_again_outlasts_the_restore_of_a_history_that_removed_it() {
    add_what_another_history_removed(true, true);
    add_what_another_history_removed(false, true);
}

#[test]
fn a_file_that_is_added_again_outlasts_the_return_of_the_disks_that_removed_it() {
    add_what_another_history_removed(false, false);
}

/// This is expected to fail: see the README's known issues.
#[test]
#[should_panic = "a confirmed blob is deleted"]
fn a_file_that_is_added_again_outlasts_those_disks_even_if_its_holders_missed_the_removal() {
    add_what_another_history_removed(true, false);
}

/// An upload is committed and removed. The schedulers' disks are rolled back to when it was under way,
/// and it is repeated. Then the history that has the removal returns.
fn resume_what_another_history_removed(is_restored: bool) {
    let mut rig = Rig::new(None);
    rig.put();
    rig.ask_as_operator(Request::Remove("reads".into()));
    rig.blobs = PARTS.into();
    let later = std::mem::replace(&mut rig.meta, rig.amid_upload.take().unwrap());
    rig.start_cold();
    rig.elect(Duration::ZERO);
    rig.put();
    rig.meta = later;
    rig.come_back(is_restored);
    assert!(!rig.has_deleted(), "a confirmed blob is deleted");
}

#[test]
fn an_upload_that_a_rollback_resumes_outlasts_the_restore_of_a_history_that_removed_it() {
    resume_what_another_history_removed(true);
}

/// This is expected to fail: see the README's known issues.
#[test]
#[should_panic = "a confirmed blob is deleted"]
fn an_upload_that_a_rollback_resumes_outlasts_the_return_of_the_disks_that_removed_it() {
    resume_what_another_history_removed(false);
}

/// Its workers' joins take no time, and all fall short.
#[test]
fn a_join_follows_the_last_without_a_pause() {
    let mut rig = Rig::new(None);
    rig.join(OTHER, PARTS.into());
    rig.wait(300, Duration::from_millis(100));
    rig.sent.clear();
    for (worker, blob) in [HOLDER, OTHER].into_iter().flat_map(|it| PARTS.map(|blob| (it, blob))) {
        rig.happen(Event::Received(worker, ToLeader::LostBlob(blob)));
    }
    let mut granted = std::collections::BTreeMap::new();
    for _ in 0..500 {
        rig.wait(1, Duration::from_millis(10));
        for (worker, message) in std::mem::take(&mut rig.sent) {
            let (id, events) = match message {
                FromLeader::Transfer(TransferOrder::Prepare(it)) => {
                    (it.transfer, vec![TransferEvent::Ready])
                }
                FromLeader::Transfer(TransferOrder::Grant(id, _)) => {
                    granted.entry(id).or_insert(rig.now);
                    (id, vec![TransferEvent::Drained, TransferEvent::Stored])
                }
                _ => continue,
            };
            for event in events {
                rig.happen(Event::Received(worker, ToLeader::Transfer(id, event)));
            }
        }
    }
    let times = Vec::from_iter(granted.into_values());
    assert_eq!(times.len(), 2 * PARTS.len(), "{times:?}");
    assert!(times[times.len() - 1] - times[0] < Duration::from_millis(500), "{times:?}");
}

#[test]
fn an_upload_that_is_made_again_after_its_removal_outlasts_a_restore_from_in_between() {
    let mut rig = Rig::new(None);
    rig.loses_ends = true;
    rig.put();
    rig.loses_ends = false;
    rig.elect(Duration::ZERO);
    rig.ask_as_operator(Request::Remove("reads".into()));
    let backup = rig.meta.clone();
    assert!(rig.sent.contains(&(SessionId(9), FromLeader::Reply(1, Ok(Reply::Done)))));
    rig.elect(Duration::ZERO);
    rig.put();
    let confirmed = *rig.blobs.last().unwrap();

    (rig.meta, rig.term) = (MetaState::default(), rig.term + 1);
    let (term, rng) = (rig.term, &mut rand::rng());
    while let Some(step) = rig.meta.next_step_to_serve(term, term, Some(&backup), rng) {
        rig.meta.apply(&step);
    }
    rig.elect(Duration::ZERO);
    rig.join(OTHER, rig.blobs.clone());
    rig.wait(600, Duration::from_secs(1));
    assert!(!rig.deleted().contains(&confirmed), "a confirmed upload is deleted");
}
