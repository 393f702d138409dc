//! What the leader asks of workers that have many adopted copies, in scenarios told to a whole leader.

mod rig;

use rig::{happen, hello};
use sluice_coordinator::{Change, Command, Event, Leader, SessionId};
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

const WORKERS: [SessionId; 3] = [SessionId(1), SessionId(2), SessionId(3)];

/// The first two workers have a copy of each file.
struct Scenario {
    leader: Leader,
    now: Time,
    lists: BTreeMap<SessionId, KeptList>,
    /// The path of the first worker's copy that is damaged, and whether its disk hangs.
    damaged: Option<String>,
    hangs: bool,
}

/// What has happened in some time.
#[derive(Default)]
struct Seen {
    question_bytes: u64,
    looks_at_lists: usize,
    /// How many copies each worker was asked about by name, and how many of those it was to read.
    by_name: BTreeMap<SessionId, usize>,
    read: usize,
    stand_ins: BTreeSet<ContentHash>,
}

fn path(number: usize) -> String {
    format!("/reads/{number}.bam")
}

fn content(number: usize) -> ContentHash {
    ContentHash::of(&number.to_le_bytes())
}

impl Scenario {
    fn new(files: usize) -> Scenario {
        let (mut leader, now) = (rig::leader(Default::default()), Time(0));
        for session in WORKERS {
            let name = format!("w{}", session.0);
            let hello = hello(&name, &name, Some(Inventory::default()));
            happen(&mut leader, now, Event::Opened(session, hello, Role::Worker));
        }
        let file = |number| {
            let listed = PlainFile { path: path(number), ..PlainFile::default() };
            let copies = ["w1", "w2"].map(|worker| (worker.into(), listed.clone()));
            let location = Location::Adopted(copies.into());
            let file = DataFile::new(format!("{number}.bam"), 5, Some(content(number)), location);
            DataFile { declared_copies: DeclaredCopies::Two, ..file }
        };
        let files = (0..files).map(file).collect();
        let dataset = Dataset { name: "reads".into(), files, copies: Default::default() };
        let (owner, token, absences) = ("root".into(), "once".into(), Default::default());
        let add = Change::Add { dataset: dataset.into(), owner, token, absences };
        happen(&mut leader, now, Event::Applied(add));
        Scenario { leader, now, lists: BTreeMap::new(), damaged: None, hangs: false }
    }

    fn answer(&mut self, worker: SessionId, question: Question, seen: &mut Seen) -> Finding {
        let damaged = self.damaged.as_ref().filter(|_| worker == WORKERS[0]);
        match question {
            Question::Soundness(copy) => {
                *seen.by_name.entry(worker).or_default() += 1;
                seen.read += usize::from(copy.drain.is_some());
                Finding::Soundness(match copy.drain {
                    _ if damaged == Some(&copy.listed.path) => CopyState::Unsound,
                    Some(_) => CopyState::Read,
                    None => CopyState::Unchanged,
                })
            }
            Question::StampCheck(check) => {
                assert_eq!(check.look_for, LookFor::Doubt);
                let list = self.lists.entry(worker).or_default();
                list.apply(check.update);
                if list.digest() != check.digest {
                    return Finding::StampCheck(StampsChecked::OtherList(list.digest()));
                }
                seen.looks_at_lists += 1;
                let mut paths = list.entries().iter().map(|entry| &entry.listed.copy.listed.path);
                let has_blind_spots = paths.any(|path| damaged == Some(path));
                Finding::StampCheck(StampsChecked::Looked { suspects: Vec::new(), has_blind_spots })
            }
            other => panic!("a worker is asked {other:?}"),
        }
    }

    /// Lets so many seconds pass, after an event.
    fn run(&mut self, first: Option<Event>, seconds: u32) -> Seen {
        let (mut seen, mut events) = (Seen::default(), VecDeque::from_iter(first));
        for _ in 0..4 * seconds {
            self.now = self.now + Duration::from_millis(250);
            let heartbeat = || ToLeader::Heartbeat { clock: self.now, free_bytes: 1 << 30 };
            events.extend(WORKERS.map(|id| Event::Received(id, heartbeat())));
            events.push_back(Event::Tick);
            while let Some(event) = events.pop_front() {
                self.leader.handle(self.now, event);
                while let Some(command) = self.leader.poll() {
                    match command {
                        Command::Propose(change) => {
                            if let Change::StandIns { added, .. } = &change {
                                seen.stand_ins.extend(added.iter().map(|new| new.hash));
                            }
                            events.push_back(Event::Applied(change));
                        }
                        Command::Send(worker, _) if self.hangs && worker == WORKERS[0] => {}
                        Command::Send(worker, FromLeader::Examine(order)) => {
                            seen.question_bytes += encoded_size(&order.questions);
                            let answer = |question| self.answer(worker, question, &mut seen);
                            let findings = order.questions.into_iter().map(answer).collect();
                            let answer = ToLeader::Examined(order.number, findings);
                            events.push_back(Event::Received(worker, answer));
                        }
                        _ => {}
                    }
                }
            }
        }
        seen
    }

    /// One in which the workers have been sent their lists.
    fn at_rest(files: usize) -> Scenario {
        let mut scenario = Scenario::new(files);
        let seen = scenario.run(None, 10);
        assert_eq!((seen.looks_at_lists, seen.by_name.len()), (2, 0));
        scenario
    }
}

fn doubt() -> Option<Event> {
    Some(Event::Received(WORKERS[0], ToLeader::CopiesInDoubt))
}

#[test]
fn looking_after_sound_copies_costs_the_same_however_many_they_are() {
    let [few, many] = [100, 10_000].map(|files| Scenario::at_rest(files).run(doubt(), 800));
    assert_eq!((many.looks_at_lists, many.by_name.len()), (1 + 2 * 2, 0));
    assert!(many.question_bytes <= few.question_bytes + 50, "{} bytes", many.question_bytes);
}

#[test]
fn a_damaged_copy_gets_a_stand_in_whether_or_not_its_worker_notices() {
    for (first, seconds) in [(doubt(), 100), (None, 460)] {
        let mut scenario = Scenario::at_rest(200);
        scenario.damaged = Some(path(150));
        let seen = scenario.run(first, seconds);
        assert_eq!(seen.stand_ins, [content(150)].into());
        // The other worker is asked only about the file that has a stand-in.
        assert!(seen.by_name[&WORKERS[0]] >= 200 && seen.by_name[&WORKERS[1]] < 100);
    }
}

#[test]
fn the_copies_on_a_disk_that_hangs_get_stand_ins() {
    let mut scenario = Scenario::at_rest(200);
    scenario.hangs = true;
    assert_eq!(scenario.run(doubt(), 230).stand_ins.len(), 200);
}

#[test]
fn a_drain_has_every_other_copy_read_though_its_worker_vouches_for_it() {
    let drain = Change::Configure(Setting::Drain("w1".into(), true));
    let seen = Scenario::at_rest(200).run(Some(Event::Applied(drain)), 10);
    assert!(seen.read >= 200, "only {} are read", seen.read);
}
