//! What the leader deletes, and when it gives a copy up, under one leader after another.

use sluice_catalog::blobs::{BlobChange, Maker};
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
    trash: Vec<BlobId>,
    labels: Vec<LabelledIds>,
    epochs: Vec<u64>,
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
        let (sent, blobs, trash, epochs) = (Vec::new(), PARTS.into(), Vec::new(), Vec::new());
        let (term, now, loses_ends, amid_upload) = (1, Time(0), false, None);
        let labels = Vec::new();
        let mut rig = Rig {
            meta,
            leader,
            term,
            now,
            sent,
            blobs,
            trash,
            labels,
            epochs,
            loses_ends,
            amid_upload,
        };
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
        self.labels.push(LabelledIds { ids: blob.0..blob.0 + 1, label: label_of(name) });
        self.commit(name, blob);
        blob
    }

    fn commit(&mut self, name: &str, blob: BlobId) {
        let hash = ContentHash::of(name.as_bytes());
        let block = Block { blob, hash, range: 0..9, holders: vec![] };
        let files = vec![DataFile::new(name.into(), 9, None, Location::Blocks(vec![block]))];
        let dataset = Dataset { name: name.into(), files, copies: Copies::Exactly(2) }.into();
        let (owner, token, absences) = Default::default();
        let (ids, label) = (blob.0..blob.0 + 1, label_of(name));
        let begin = Change::Blobs(BlobChange::Begin { ids, label, maker: Maker::Upload });
        for change in [begin, Change::Add { dataset, owner, token, absences }] {
            self.meta.apply(&change);
            self.happen(Event::Applied(change));
        }
    }

    /// The same, on the side of a cut that then loses. A scheduler that is cloned while it runs gives
    /// two leaders a quorum each, and neither of them makes a cold start. Also returns the loser's state.
    fn upload_with_a_clone(&mut self) -> (BlobId, MetaState) {
        let other_side = self.meta.clone();
        let blob = self.upload("confirmed");
        (blob, std::mem::replace(&mut self.meta, other_side))
    }

    /// What workers were told to delete for good.
    fn deleted(&self) -> Vec<BlobId> {
        let blobs = self.sent.iter().filter_map(|(_, order)| match order {
            FromLeader::Delete(_, blobs) => Some(blobs.iter().map(|(blob, _)| *blob)),
            _ => None,
        });
        blobs.flatten().collect()
    }

    fn trashed(&self) -> Vec<BlobId> {
        let blobs = self.sent.iter().filter_map(|(_, order)| match order {
            FromLeader::Trash(blobs) => Some(blobs.clone()),
            _ => None,
        });
        blobs.flatten().collect()
    }

    /// The holder does what it was told, if that was only to move blobs to its trash.
    fn fill_trash(&mut self) {
        assert_eq!(self.deleted(), [], "a confirmed blob is deleted");
        self.trash = self.trashed();
        self.blobs.retain(|blob| !self.trash.contains(blob));
        self.sent.clear();
    }

    /// Checks that the holder's trash outlasts another leader of this log, and that a leader of the
    /// `other` history asks for `blob` by its hash.
    fn gets_back(&mut self, other: MetaState, blob: BlobId, content: &[u8]) {
        self.fill_trash();
        self.elect(Duration::ZERO);
        self.wait(100, Duration::from_secs(1));
        assert!(!self.has_deleted(), "a confirmed blob is deleted from the trash");
        self.meta = other;
        self.come_back(true);
        let order = FromLeader::Recover(vec![(blob, ContentHash::of(content))]);
        assert_eq!(self.sent.iter().filter(|sent| **sent == (HOLDER, order.clone())).count(), 1);
    }

    fn join(&mut self, session: SessionId, blobs: Vec<BlobId>) {
        let name = format!("w{}", session.0);
        let mut inventory = Inventory { blobs, free_bytes: 1 << 40, ..Inventory::default() };
        if session == HOLDER {
            inventory.trash = self.trash.clone();
            inventory.epochs = self.epochs.clone();
            inventory.labels = self.labels.clone();
        }
        let worker = Some(inventory);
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
                Command::Send(HOLDER, FromLeader::Welcome { epoch, .. }) => self.epochs.push(epoch),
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
            inspection: Default::default(),
        };
        // Any other token could not make the data set again after its removal.
        let token = if edit.is_some() { "edit" } else { "" }.into();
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

    /// Whether any copy was given up, for good or not.
    fn has_deleted(&self) -> bool {
        self.sent.iter().any(|(_, it)| matches!(it, FromLeader::Delete(..) | FromLeader::Trash(_)))
    }
}

/// That of the upload of a data set.
fn label_of(name: &str) -> Arc<BlobLabel> {
    Arc::new(BlobLabel { owner: OwnerId(name_hash(name).into()), lanes: None })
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
fn an_output_goes_to_the_trash_when_it_expires_even_if_it_dates_from_before_a_cold_start() {
    for is_holder_down in [false, true] {
        let mut rig = Rig::new(Some(DAY));
        rig.start_cold();
        if is_holder_down {
            rig.meta.apply(&Change::Expire("job-1".into()));
            rig.start_cold();
        }
        rig.elect(Duration::ZERO);
        rig.wait(200, DAY / 100);
        assert_eq!((rig.deleted(), rig.trashed()), (vec![], PARTS.into()));

        rig.ask_as_operator(Request::Purge);
        assert_eq!(rig.deleted(), PARTS);
    }
}

/// Its holder cannot tell that from work that a change of leader has interrupted, nor can the leader.
#[test]
fn a_blob_that_was_committed_with_the_vote_of_a_clone_waits_in_the_trash() {
    for is_same_term in [false, true] {
        let mut rig = Rig::new(None);
        let (confirmed, loser) = rig.upload_with_a_clone();
        rig.term -= u64::from(is_same_term);
        rig.elect(Duration::ZERO);
        rig.wait(100, Duration::from_secs(1));
        rig.elect(Duration::ZERO);
        rig.wait(100, Duration::from_secs(1));
        assert!(rig.trashed().contains(&confirmed));
        rig.gets_back(loser, confirmed, b"confirmed");
    }
}

#[test]
fn what_a_user_removes_goes_for_good_from_every_trash_too() {
    for (is_holder_down, is_cold) in [(false, false), (true, false), (true, true)] {
        let mut rig = Rig::new(None);
        rig.trash = std::mem::take(&mut rig.blobs);
        rig.elect(Duration::ZERO);
        match is_holder_down {
            true => rig.meta.apply(&Change::Remove("job-1".into())),
            false => rig.ask_as_operator(Request::Remove("job-1".into())),
        }
        is_cold.then(|| rig.start_cold());
        is_holder_down.then(|| rig.elect(Duration::ZERO));
        rig.wait(100, Duration::from_secs(1));
        assert_eq!((rig.deleted(), rig.trashed()), (PARTS.into(), vec![]));
    }
}

/// The holder has served another log, but this copy is one that the leader itself has sent it.
#[test]
fn a_repair_that_a_removal_overtakes_leaves_nothing_in_the_trash() {
    let mut rig = Rig::new(None);
    let blobs = std::mem::take(&mut rig.blobs);
    rig.epochs.push(77);
    rig.start_cold();
    rig.elect(Duration::ZERO);
    rig.join(OTHER, blobs);
    let repaired = (0..100).find_map(|_| {
        rig.wait(1, Duration::from_millis(100));
        rig.sent.iter().find_map(|sent| match sent {
            (HOLDER, FromLeader::Transfer(TransferOrder::Prepare(order))) => order.items[0].blob(),
            _ => None,
        })
    });
    let repaired = repaired.expect("a part with one copy is repaired");
    rig.ask_as_operator(Request::Remove("job-1".into()));
    rig.wait(10, Duration::from_millis(100));
    rig.sent.clear();

    rig.happen(Event::Received(HOLDER, ToLeader::Kept(repaired)));
    rig.wait(100, Duration::from_secs(1));
    assert_eq!((rig.deleted(), rig.trashed()), (vec![repaired], vec![]));
}

#[test]
fn a_purge_spares_a_trashed_copy_of_what_the_catalog_has() {
    let mut rig = Rig::new(None);
    rig.trash = std::mem::take(&mut rig.blobs);
    rig.elect(Duration::ZERO);
    rig.ask_as_operator(Request::Purge);
    assert!(!rig.has_deleted());
}

/// The holder has a clone's blob, and three others have one with the same id that is in the catalog.
#[test]
fn a_copy_that_looks_surplus_waits_in_the_trash_until_its_blob_lacks_copies() {
    let mut rig = Rig::new(None);
    let (blob, _) = rig.upload_with_a_clone();
    rig.leader = leader(&rig.meta, rig.term, rig.now, Duration::ZERO);
    rig.commit("rival", blob);
    (0..4).for_each(|worker| rig.join(SessionId(worker), vec![blob]));
    rig.wait(100, Duration::from_secs(1));
    let surplus = rig.sent.iter().find(|sent| sent.1 == FromLeader::Trash(vec![blob]));
    let (surplus, _) = surplus.expect("there are four copies").clone();
    assert_eq!(rig.deleted(), [], "one blob is deleted as a surplus copy of the other");

    let recover = (surplus, FromLeader::Recover(vec![(blob, ContentHash::of(b"rival"))]));
    assert!(!rig.sent.contains(&recover));
    for worker in (0..4).map(SessionId).filter(|worker| *worker != surplus) {
        rig.happen(Event::Received(worker, ToLeader::LostBlob(blob)));
    }
    rig.wait(10, Duration::from_secs(1));
    assert!(rig.sent.contains(&recover));
}

/// The worker then keeps a blob with that id and another hash.
#[test]
fn a_removal_names_its_blob_by_the_hash_in_case_a_clones_has_lost_its_label() {
    for is_cold in [false, true] {
        let mut rig = Rig::new(None);
        let (confirmed, _) = rig.upload_with_a_clone();
        rig.leader = leader(&rig.meta, rig.term, rig.now, Duration::ZERO);
        rig.commit("rival", confirmed);
        rig.labels.clear();
        is_cold.then(|| rig.start_cold());
        rig.elect(Duration::ZERO);
        rig.ask_as_operator(Request::Remove("rival".into()));
        rig.wait(100, Duration::from_secs(1));
        let named = FromLeader::Delete(None, vec![(confirmed, Some(ContentHash::of(b"rival")))]);
        assert!(rig.sent.contains(&(HOLDER, named)) && rig.deleted() == [confirmed]);
    }
}

#[test]
fn no_removal_is_forgotten_however_many_follow_it() {
    let mut rig = Rig::new(None);
    let forgotten = rig.upload("forgotten");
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
    assert_eq!((rig.deleted(), rig.trashed()), ([&PARTS[..], &[forgotten]].concat(), vec![]));
}

/// The leader cannot tell which of four copies is the clone's, so it may delete none of them.
#[test]
fn two_blobs_with_one_id_are_still_kept_after_a_cold_start() {
    for is_in_trash in [false, true] {
        let mut rig = Rig::new(None);
        let (blob, loser) = rig.upload_with_a_clone();
        rig.leader = leader(&rig.meta, rig.term, rig.now, Duration::ZERO);
        rig.commit("rival", blob);
        if is_in_trash {
            rig.trash.extend(rig.blobs.pop());
        }
        for is_cold in [false, true] {
            is_cold.then(|| rig.start_cold());
            rig.sent.clear();
            rig.elect(Duration::ZERO);
            (1..4).for_each(|worker| rig.join(SessionId(worker), vec![blob]));
            rig.wait(100, Duration::from_secs(1));
            assert_eq!(rig.deleted(), [], "a confirmed blob is deleted");
            assert_eq!(rig.trashed().contains(&blob), !is_in_trash);
        }
        if is_in_trash {
            rig.meta = loser;
            rig.come_back(true);
            let recover = FromLeader::Recover(vec![(blob, ContentHash::of(b"confirmed"))]);
            assert!(rig.sent.contains(&(HOLDER, recover)));
        }
    }
}

/// The holder has a clone's blob. The winner gives that id to a blob on another worker, and removes it.
/// If the holder `has_met` that leader, the order does not reach it. Returns whether the next leader
/// tells it to delete that id.
fn deletes_a_clones_blob(has_met: bool, is_cold: bool, later_removals: u64) -> bool {
    let mut rig = Rig::new(None);
    let (confirmed, _) = rig.upload_with_a_clone();
    rig.leader = leader(&rig.meta, rig.term, rig.now, Duration::ZERO);
    rig.join(OTHER, vec![confirmed]);
    rig.commit("rival", confirmed);
    if is_cold {
        rig.start_cold();
        rig.leader = leader(&rig.meta, rig.term, rig.now, Duration::ZERO);
    }
    if has_met {
        rig.join(HOLDER, rig.blobs.clone());
    }
    rig.ask_as_operator(Request::Remove("rival".into()));
    let block = |nth| Block {
        blob: BlobId(1000 + nth),
        hash: ContentHash::default(),
        range: nth..nth + 1,
        holders: vec![],
    };
    let blocks = Location::Blocks((0..later_removals).map(block).collect());
    let files = vec![DataFile::new("many".into(), later_removals, None, blocks)];
    let dataset = Dataset { name: "many".into(), files, copies: Copies::Exactly(2) }.into();
    let (owner, token, absences) = Default::default();
    rig.meta.apply(&Change::Add { dataset, owner, token, absences });
    rig.meta.apply(&Change::Remove("many".into()));
    assert!(rig.meta.was_removed(confirmed));
    rig.sent.clear();
    rig.elect(Duration::ZERO);
    rig.wait(100, Duration::from_secs(1));
    rig.deleted().contains(&confirmed)
}

#[test]
fn a_clones_blob_is_kept_by_later_leaders_when_another_with_its_id_has_been_removed() {
    let deleted = [false, true].map(|is_cold| deletes_a_clones_blob(true, is_cold, 0));
    assert_eq!(deleted, [false; 2], "a confirmed blob is deleted");
}

#[test]
fn a_clones_blob_is_kept_if_another_with_its_id_was_removed_before_its_holder_came() {
    let deleted = [false, true].map(|is_cold| deletes_a_clones_blob(false, is_cold, 0));
    assert_eq!(deleted, [false; 2], "a confirmed blob is deleted");
}

#[test]
fn a_clones_blob_is_kept_however_much_is_removed_before_its_holder_comes() {
    assert!(!deletes_a_clones_blob(false, false, 20_000), "a confirmed blob is deleted");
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
        assert_eq!(rig.deleted().contains(&OPTIONS), is_removed);
        assert_eq!(rig.trashed().contains(&OPTIONS), !is_removed);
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

#[test]
fn a_blob_that_damage_leaves_with_one_copy_is_repaired_at_once() {
    let mut rig = Rig::new(None);
    rig.join(OTHER, PARTS.into());
    rig.wait(10, Duration::from_secs(1));
    rig.happen(Event::Received(OTHER, ToLeader::LostBlob(PARTS[1])));
    rig.wait(1, Duration::from_millis(100));
    let copied = rig.sent.iter().find_map(|sent| match sent {
        (OTHER, FromLeader::Transfer(TransferOrder::Prepare(prepare))) => prepare.items[0].blob(),
        _ => None,
    });
    assert_eq!(copied, Some(PARTS[1]));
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
    assert_eq!((rig.deleted(), rig.trashed()), (vec![], vec![PARTS[0]]));
    assert!(rig.sent.contains(&(SessionId(3), FromLeader::Trash(vec![PARTS[0]]))));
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
    let file = UploadFile {
        name: "a".into(),
        bytes: 9,
        hash,
        block_hashes: vec![hash],
        source: None,
        inspection: Default::default(),
    };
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
    let other = std::mem::replace(&mut rig.meta, later);
    rig.come_back(is_restored);
    rig.outlasts(is_missed && !is_restored, other);
}

impl Rig {
    /// Checks that the latest upload stays where it is, or else waits in the trash for the `other` history.
    fn outlasts(&mut self, is_trashed: bool, other: MetaState) {
        match is_trashed {
            true => self.gets_back(other, *self.blobs.last().unwrap(), b"reads"),
            false => assert!(!self.has_deleted(), "a confirmed blob is deleted"),
        }
    }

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

#[test]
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
    let other = std::mem::replace(&mut rig.meta, later);
    rig.come_back(is_restored);
    rig.outlasts(!is_restored, other);
}

#[test]
fn an_upload_that_a_rollback_resumes_outlasts_the_restore_of_a_history_that_removed_it() {
    resume_what_another_history_removed(true);
}

#[test]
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
    assert!(
        ![rig.deleted(), rig.trashed()].concat().contains(&confirmed),
        "a confirmed upload is deleted"
    );
}

#[test]
fn an_expired_output_is_hidden_for_as_long_as_the_trash_keeps_it() {
    let mut rig = Rig::new(Some(DAY));
    rig.wait(750, DAY / 100);
    assert_eq!((rig.meta.outputs().count(), rig.meta.hidden_outputs().count()), (0, 1));
    rig.wait(100, DAY / 100);
    assert_eq!(rig.meta.hidden_outputs().count(), 0);
}
