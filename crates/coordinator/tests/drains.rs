//! What a leader says of a draining worker that it has never met, and which copies it counts.

#[allow(dead_code, reason = "these leaders keep their log")]
mod rig;

use rig::hello;
use sluice_catalog::DatasetEdit;
use sluice_coordinator::{Change, Command, Event, Leader, LeaderInit, MetaState, SessionId};
use sluice_protocol::*;
use std::collections::BTreeMap;
use std::time::Duration;

const OPERATOR: SessionId = SessionId(0);
/// A blob that the catalog has never known.
const FORGOTTEN: BlobId = BlobId(5);
const NOT_ON_DISK: ContentHash = ContentHash([1; 32]);

/// Schedulers that have been restarted once. The worker `old` is the one to be drained.
struct Site {
    log: MetaState,
    term: Term,
    leader: Leader,
    now: Time,
    sessions: BTreeMap<&'static str, SessionId>,
    /// The worker that answers no question about its files.
    hung: Option<SessionId>,
    /// On each worker.
    free_bytes: u64,
}

impl Site {
    fn new(files: Vec<DataFile>) -> Site {
        let (mut log, (owner, token, absences)) = (MetaState::default(), Default::default());
        let dataset = Dataset { name: "reads".into(), files, copies: Copies::Exactly(2) }.into();
        log.apply(&Change::Found(1));
        log.apply(&Change::Add { dataset, owner, token, absences });
        let leader = rig::leader(Default::default());
        let mut site = Site {
            log,
            term: 0,
            leader,
            now: Time(0),
            sessions: BTreeMap::new(),
            hung: None,
            free_bytes: 0,
        };
        site.restart();
        site
    }

    fn restart(&mut self) {
        let term = self.term + 1;
        self.log.apply(&self.log.next_step_to_serve(term, term, None, &mut rand::rng()).unwrap());
        self.elect();
    }

    /// Only the worker `w`, on the machine `a`, joins the new leader.
    fn elect(&mut self) {
        self.term += 1;
        let ((settings, policies, seed), meta) = (Default::default(), self.log.clone());
        let (term, now) = (self.term, self.now);
        self.leader =
            Leader::new(LeaderInit { term, meta, settings, policies, seed, now, unix_ms: 0 });
        self.sessions = BTreeMap::from([("root", OPERATOR)]);
        self.happen(Event::Opened(OPERATOR, hello("root", "desk", None), Role::Operator));
        self.join("w", "a", &[]);
    }

    /// Commits what the leader proposes, and finds sound whatever it has workers look at, unless that
    /// should have the hash [`NOT_ON_DISK`].
    fn happen(&mut self, event: Event) -> Option<Reply> {
        let mut reply = None;
        self.leader.handle(self.now, event);
        while let Some(command) = self.leader.poll() {
            let event = match command {
                Command::Propose(change) => {
                    self.log.apply(&change);
                    Event::Applied(change)
                }
                Command::Send(
                    worker,
                    FromLeader::Examine(Examination { number, questions, .. }),
                ) if Some(worker) != self.hung => {
                    let state = |question: &Question| match question {
                        Question::Soundness(copy) if copy.hash == Some(NOT_ON_DISK) => {
                            CopyState::Unsound
                        }
                        _ => CopyState::Read,
                    };
                    let findings = questions.iter().map(state).map(Finding::Soundness).collect();
                    Event::Received(worker, ToLeader::Examined(number, findings))
                }
                Command::Send(_, FromLeader::Reply(_, answer)) => {
                    reply = Some(answer.unwrap());
                    continue;
                }
                _ => continue,
            };
            self.leader.handle(self.now, event);
        }
        reply
    }

    fn pass_time(&mut self) {
        for _ in 0..20 {
            self.now = self.now + Duration::from_secs(1);
            for session in self.sessions.clone().into_values() {
                let heartbeat =
                    ToLeader::Heartbeat { clock: self.now, free_bytes: self.free_bytes };
                self.happen(Event::Received(session, heartbeat));
            }
            self.happen(Event::Tick);
        }
    }

    fn join(&mut self, name: &'static str, machine: &str, blobs: &[BlobId]) {
        self.join_with(name, machine, Inventory { blobs: blobs.into(), ..Inventory::default() });
    }

    fn join_with(&mut self, name: &'static str, machine: &str, inventory: Inventory) {
        let session = SessionId(self.now.0 + 1);
        self.sessions.insert(name, session);
        self.happen(Event::Opened(session, hello(name, machine, Some(inventory)), Role::Worker));
        self.pass_time();
    }

    fn ask(&mut self, request: Request) -> Option<Reply> {
        let reply = self.happen(Event::Received(OPERATOR, ToLeader::Request(1, request)));
        self.pass_time();
        reply
    }

    fn drain(&mut self) {
        self.ask(Request::Configure(Setting::Drain("old".into(), true)));
    }

    fn is_drained(&mut self) -> bool {
        let Some(Reply::Cluster(status)) = self.ask(Request::Cluster) else { panic!("no status") };
        status.workers.iter().any(|it| it.drained)
    }
}

fn adopted_on(workers: &[&str]) -> Vec<DataFile> {
    let copies = Vec::from_iter(workers.iter().map(|&name| (name.into(), PlainFile::default())));
    vec![DataFile::new("a".into(), 9, Some(ContentHash::default()), Location::Adopted(copies))]
}

#[test]
fn an_election_does_not_drain_a_worker_that_is_down_with_blobs_set_aside() {
    for blobs in [&[][..], &[FORGOTTEN]] {
        let mut site = Site::new(Vec::new());
        site.join("old", "b", blobs);
        site.drain();
        assert_eq!(site.is_drained(), blobs.is_empty());
        site.elect();
        assert_eq!(site.is_drained(), blobs.is_empty());
    }
}

#[test]
fn a_worker_that_has_been_away_since_a_cold_start_is_drained_only_after_a_purge() {
    let mut site = Site::new(Vec::new());
    site.join("old", "b", &[]);
    site.drain();
    site.restart();
    site.drain();
    assert!(!site.is_drained(), "it may hold what a lost history has put on it");
    site.ask(Request::Purge);
    site.elect();
    assert!(site.is_drained());

    site.join("old", "b", &[FORGOTTEN]);
    site.elect();
    assert!(!site.is_drained(), "it was down at the purge, and has kept its blob");
}

#[test]
fn a_purge_does_not_drain_an_unknown_worker_that_may_have_a_copy_of_a_lost_block() {
    let (blob, holders) = (BlobId(7), vec!["lost".into(), "also-lost".into()]);
    let blocks =
        Location::Blocks(vec![Block { blob, hash: ContentHash::default(), range: 0..9, holders }]);
    let mut site = Site::new(vec![DataFile::new("a".into(), 9, None, blocks)]);
    site.join("old", "b", &[]);
    site.restart();
    site.drain();
    site.ask(Request::Purge);
    assert!(!site.is_drained());
}

#[test]
fn an_election_does_not_drain_a_worker_that_would_leave_adopted_copies_on_one_machine() {
    for machine in ["a", "b"] {
        let mut site = Site::new(adopted_on(&["old", "w", "third"]));
        site.join("old", "a", &[]);
        site.join("third", machine, &[]);
        site.drain();
        assert_eq!(site.is_drained(), machine == "b");
        site.elect();
        site.join("third", machine, &[]);
        assert_eq!(site.is_drained(), machine == "b");
    }
}

#[test]
fn a_worker_whose_machine_is_not_known_needs_adopted_copies_on_two_others() {
    let mut site = Site::new(adopted_on(&["old", "w", "third"]));
    site.join("old", "a", &[]);
    site.elect();
    site.drain();
    site.ask(Request::Purge);
    assert!(!site.is_drained());
    site.join("third", "b", &[]);
    site.ask(Request::Purge);
    assert!(site.is_drained());
}

#[test]
fn a_worker_is_not_drained_while_its_copy_may_be_the_only_right_one() {
    let copies = vec![("old".into(), PlainFile::default())];
    let rewritten = vec![("old".into(), PlainFile::default(), ContentHash::default())];
    for (unproved, is_drained) in [
        (Unproved { differing: vec!["old".into()], ..Unproved::default() }, false),
        (Unproved { copies, ..Unproved::default() }, false),
        (Unproved { rewritten, ..Unproved::default() }, false),
        (Unproved { differing: vec!["w".into()], ..Unproved::default() }, true),
    ] {
        let mut site = Site::new(vec![DataFile { unproved, ..adopted_on(&["w"]).remove(0) }]);
        site.join("old", "b", &[]);
        site.drain();
        assert_eq!(site.is_drained(), is_drained);
        site.ask(Request::Remove("reads".into()));
        assert!(site.is_drained());
    }
}

#[test]
fn a_copy_that_is_sound_for_one_data_set_does_not_vouch_for_another() {
    for other_hash in [None, Some(ContentHash::default())] {
        let with = |hash| vec![DataFile { hash, ..adopted_on(&["old", "w", "third"]).remove(0) }];
        let mut site = Site::new(with(Some(NOT_ON_DISK)));
        let (owner, token, absences) = Default::default();
        let dataset =
            Dataset { name: "trial".into(), files: with(other_hash), copies: Copies::Exactly(2) }
                .into();
        site.log.apply(&Change::Add { dataset, owner, token, absences });
        site.elect();
        site.join("third", "c", &[]);
        site.join("old", "b", &[]);
        site.drain();
        assert!(!site.is_drained());
        site.ask(Request::Remove("reads".into()));
        assert!(site.is_drained());
    }
}

#[test]
fn a_worker_is_not_drained_while_an_adoption_waits_for_its_files() {
    for is_lazy in [false, true] {
        let mut site = Site::new(Vec::new());
        site.join("old", "b", &[]);
        site.drain();
        assert!(site.is_drained());
        let (name, token, folder) = ("cohort".into(), "once".into(), "reads".into());
        let options = AdoptOptions {
            is_lazy,
            only: std::sync::Arc::new(["a".into()].into()),
            ..AdoptOptions::default()
        };
        // The workers never answer.
        let adopt = Request::Adopt { name, token, folder, options, edit: None };
        site.happen(Event::Received(OPERATOR, ToLeader::Request(2, adopt)));
        assert!(!site.is_drained(), "lazy: {is_lazy}");
    }
}

#[test]
fn a_drain_ends_though_the_other_copies_do_not_fit_into_a_few_orders() {
    let file = |number: u32| {
        let copy = PlainFile { path: format!("/{number:01000}"), ..PlainFile::default() };
        let copies =
            Location::Adopted(["old", "w", "third"].map(|name| (name.into(), copy.clone())).into());
        DataFile::new(number.to_string(), 9, Some(ContentHash::default()), copies)
    };
    let mut site = Site::new((0..3000).map(file).collect());
    site.join("third", "c", &[]);
    site.join("old", "b", &[]);
    site.drain();
    assert!(site.is_drained());
}

#[test]
fn a_worker_is_not_drained_while_a_disk_that_it_lacks_may_have_a_lost_block() {
    for (holder, failed_disks, is_drained) in
        [("lost", 0, true), ("lost", 1, false), ("old", 0, false)]
    {
        let (blob, holders) = (BlobId(7), vec![holder.into()]);
        let block = Block { blob, hash: ContentHash::default(), range: 0..9, holders };
        let mut site =
            Site::new(vec![DataFile::new("a".into(), 9, None, Location::Blocks(vec![block]))]);
        site.join_with("old", "b", Inventory { failed_disks, ..Inventory::default() });
        site.drain();
        assert_eq!(site.is_drained(), is_drained, "{holder}, {failed_disks}");
        site.ask(Request::Remove("reads".into()));
        assert!(site.is_drained());
    }
}

#[test]
fn a_file_gets_a_stand_in_when_a_holder_stops_answering_about_it() {
    let mut site = Site::new(adopted_on(&["old", "w"]));
    site.join("old", "b", &[]);
    assert!(site.log.stand_ins.is_empty());
    site.hung = Some(site.sessions["old"]);
    (0..30).for_each(|_| site.pass_time());
    assert!(!site.log.stand_ins.is_empty());
}

#[test]
fn a_forgotten_workers_damaged_copy_is_forgotten_with_it() {
    let (blob, holders) = (BlobId(7), vec!["lost".into()]);
    let block = Block { blob, hash: ContentHash::default(), range: 0..9, holders };
    let mut site =
        Site::new(vec![DataFile::new("a".into(), 9, None, Location::Blocks(vec![block]))]);
    site.join_with("old", "b", Inventory { damaged: vec![blob], ..Inventory::default() });
    site.drain();
    site.sessions.remove("old");
    (0..3).for_each(|_| site.pass_time());
    assert!(!site.is_drained(), "its copy could be joined");
    site.ask(Request::EditRoster(RosterEdit::Forget("old".into())));
    site.drain();
    assert!(site.is_drained());
}

#[test]
fn a_worker_whose_disk_the_others_mount_is_not_drained() {
    for server in ["old", "third"] {
        let served_by = Some(vec![server.into()]);
        let file = DataFile { on_shared_storage: true, served_by, ..adopted_on(&["w"]).remove(0) };
        let mut site = Site::new(vec![file]);
        site.join("old", "b", &[]);
        site.drain();
        assert_eq!(site.is_drained(), server != "old");
    }
}

fn declared_twice(workers: &[&str]) -> Vec<DataFile> {
    vec![DataFile { declared_copies: DeclaredCopies::Two, ..adopted_on(workers).remove(0) }]
}

fn compute_only() -> Inventory {
    Inventory { is_compute_only: true, ..Inventory::default() }
}

#[test]
fn two_declared_copies_on_one_machine_get_a_stand_in_and_two_listed_ones_do_not() {
    let both = ["w", "other"];
    for (files, machine, has_stand_in) in [
        (declared_twice(&both), "a", true),
        (declared_twice(&both), "b", false),
        (adopted_on(&both), "a", false),
    ] {
        let mut site = Site::new(files);
        site.join("other", machine, &[]);
        site.join("third", "c", &[]);
        site.pass_time();
        assert_eq!(!site.log.stand_ins.is_empty(), has_stand_in, "on {machine}");
    }
}

#[test]
fn two_declared_copies_in_one_rack_get_a_stand_in() {
    for (rack, has_stand_in) in [("left", true), ("right", false)] {
        let mut site = Site::new(declared_twice(&["one", "other"]));
        for (name, rack) in [("one", "left"), ("other", rack), ("third", "right")] {
            site.join_with(
                name,
                name,
                Inventory { rack: Some(rack.into()), ..Inventory::default() },
            );
        }
        site.pass_time();
        assert_eq!(!site.log.stand_ins.is_empty(), has_stand_in, "in {rack}");
    }
}

#[test]
fn an_adopted_copy_on_a_compute_only_worker_ends_no_stand_in_and_is_not_listed() {
    let mut site = Site::new(adopted_on(&["w", "spot"]));
    site.join_with("spot", "b", compute_only());
    site.pass_time();
    assert!(!site.log.stand_ins.is_empty());
    assert_eq!(site.fewest_copies(), 1);
}

#[test]
fn a_drain_does_not_rely_on_an_adopted_copy_on_a_compute_only_worker() {
    for (inventory, is_drained) in [(Inventory::default(), true), (compute_only(), false)] {
        let mut site = Site::new(adopted_on(&["old", "w", "spot"]));
        site.join_with("spot", "c", inventory);
        site.join("old", "b", &[]);
        site.drain();
        assert_eq!(site.is_drained(), is_drained);
    }
}

impl Site {
    fn fewest_copies(&mut self) -> u32 {
        let Some(Reply::Datasets(all)) = self.ask(Request::Datasets) else { panic!("no listing") };
        all.iter().map(|summary| summary.copies).min().unwrap()
    }
}

#[test]
fn the_listing_counts_a_file_that_only_an_unfinished_job_still_has() {
    let mut files = adopted_on(&["w", "third"]);
    let hash = Some(ContentHash::of(b"lone"));
    files.push(DataFile { name: "lone".into(), hash, ..adopted_on(&["w"]).remove(0) });
    let mut site = Site { free_bytes: 1 << 40, ..Site::new(files) };
    site.join("third", "c", &[]);
    let input = vec![Input::Dataset("reads".into())];
    site.ask(Request::Submit(JobSpec::new("once", Program::new("job", ""), input)));
    let (owner, request, absences) = Default::default();
    let added = Dataset { name: "reads".into(), files: Vec::new(), copies: Copies::Exactly(2) };
    let edit = Edit { remove: vec!["lone".into()], replace: false };
    let token = "drop".into();
    let edit = DatasetEdit { added, owner, edit, token, request, absences, consent: None };
    site.log.apply(&Change::Edit(edit.into()));
    site.elect();
    site.join("third", "c", &[]);
    assert_eq!(site.log.datasets["reads"].retired_files().count(), 1);
    assert_eq!(site.fewest_copies(), 1);
}
