//! What the leader asks of workers that have many adopted copies, in scenarios told to a whole leader.

mod rig;

use rig::{happen, hello};
use sluice_catalog::DatasetEdit;
use sluice_coordinator::{Change, Command, Event, Leader, SessionId};
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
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

fn dataset(numbers: Range<usize>) -> Dataset {
    let file = |number| {
        let listed = PlainFile { path: path(number), ..PlainFile::default() };
        let copies = ["w1", "w2"].map(|worker| (worker.into(), listed.clone()));
        let location = Location::Adopted(copies.into());
        let file = DataFile::new(format!("{number}.bam"), 5, Some(content(number)), location);
        DataFile { declared_copies: DeclaredCopies::Two, ..file }
    };
    Dataset { name: "reads".into(), files: numbers.map(file).collect(), copies: Default::default() }
}

fn adoption(numbers: Range<usize>) -> Event {
    let (owner, token, absences) = ("root".into(), format!("{numbers:?}"), Default::default());
    Event::Applied(Change::Add { dataset: dataset(numbers).into(), owner, token, absences })
}

fn addition(numbers: Range<usize>) -> Event {
    let (owner, token) = ("root".into(), format!("{numbers:?}"));
    let (added, (edit, request, absences, consent)) = (dataset(numbers), Default::default());
    let edit = DatasetEdit { added, owner, edit, token, request, absences, consent };
    Event::Applied(Change::Edit(edit.into()))
}

impl Scenario {
    fn new(files: usize) -> Scenario {
        let (mut leader, now) = (rig::leader(Default::default()), Time(0));
        for session in WORKERS {
            let name = format!("w{}", session.0);
            let hello = hello(&name, &name, Some(Inventory::default()));
            happen(&mut leader, now, Event::Opened(session, hello, Role::Worker));
        }
        happen(&mut leader, now, adoption(0..files));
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
                Finding::StampCheck(StampsChecked::Looked {
                    suspects: Vec::new(),
                    has_blind_spots,
                    shows_objects: false,
                })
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

#[test]
fn a_small_edit_has_only_its_own_files_looked_at() {
    let seen = Scenario::at_rest(200).run(Some(addition(200..210)), 200);
    assert_eq!(
        (seen.looks_at_lists, Vec::from_iter(seen.by_name.into_values())),
        (0, vec![10, 10])
    );
}

#[test]
fn a_list_does_not_answer_for_the_files_that_an_edit_has_brought_since() {
    // More than one order holds, and few that come just as a round is due.
    for (end, meets_a_round) in [(5000, false), (210, true)] {
        let mut scenario = Scenario::at_rest(200);
        scenario.damaged = Some(path(end - 1));
        if meets_a_round {
            scenario.now = scenario.now + Duration::from_millis(250);
            // The second doubt must wait for the pause after the first.
            let doubt = || Event::Received(WORKERS[2], ToLeader::CopiesInDoubt);
            for event in [doubt(), Event::Tick, doubt(), addition(200..end)] {
                happen(&mut scenario.leader, scenario.now, event);
            }
        }
        let seen = scenario.run((!meets_a_round).then(|| addition(200..end)), 100);
        assert_eq!(seen.stand_ins, [content(end - 1)].into(), "with {end} files");
    }
}

#[test]
fn a_list_does_not_answer_for_a_later_data_set_of_its_name() {
    let mut scenario = Scenario::at_rest(200);
    scenario.run(Some(Event::Applied(Change::Remove("reads".into()))), 1);
    scenario.damaged = Some(path(350));
    assert_eq!(scenario.run(Some(adoption(200..400)), 100).stand_ins, [content(350)].into());
}
