//! When the stand-in of a file on shared storage goes, in scenarios told to a whole leader.

mod rig;

use rig::{happen, hello};
use sluice_catalog::StandIn;
use sluice_coordinator::{Change, Command, Event, Leader, SessionId};
use sluice_protocol::{
    ContentHash, CopyState, DataFile, Dataset, Finding, FromLeader, Inventory, Location, LookFor,
    PlainFile, Question, Role, StampsChecked, Time, ToLeader,
};
use std::collections::VecDeque;
use std::time::Duration;

const WORKERS: [SessionId; 3] = [SessionId(1), SessionId(2), SessionId(3)];

fn file_on(worker: &str, path: &str) -> DataFile {
    let copy = (worker.into(), PlainFile { path: path.into(), ..PlainFile::default() });
    DataFile::new("words".into(), 5, Some(ContentHash::of(b"words")), Location::Adopted(vec![copy]))
}

struct Scenario {
    leader: Leader,
    now: Time,
}

impl Scenario {
    /// A file on shared storage, with a stand-in that was made when it was adopted as `earlier`.
    fn new(hasher: &str, earlier: &DataFile) -> Scenario {
        let (mut leader, now) = (rig::leader(Default::default()), Time(0));
        let file = DataFile { on_shared_storage: true, ..file_on(hasher, "/shared/words") };
        let stand_in = StandIn::new(StandIn::id_of(file.identity()), earlier).unwrap();
        let dataset =
            Dataset { name: "text".into(), files: vec![file], copies: Default::default() };
        let (owner, token, absences) = ("root".into(), "once".into(), Default::default());
        for change in [
            Change::Add { dataset: dataset.into(), owner, token, absences },
            Change::StandIns { added: vec![stand_in], dropped: Default::default() },
        ] {
            happen(&mut leader, now, Event::Applied(change));
        }
        for session in WORKERS {
            let name = format!("w{}", session.0);
            let blobs = Vec::from_iter((session.0 > 1).then_some(stand_in.blob));
            let hello = hello(&name, &name, Some(Inventory { blobs, ..Inventory::default() }));
            happen(&mut leader, now, Event::Opened(session, hello, Role::Worker));
        }
        Scenario { leader, now }
    }

    /// Lets ten minutes pass, in which workers find the file so at a look, and so if they are told to read it.
    fn drops_stand_in(&mut self, at_a_look: CopyState, when_read: CopyState) -> bool {
        let find = |question: &Question| match question {
            Question::Soundness(copy) if copy.drain.is_some() => Finding::Soundness(when_read),
            Question::Soundness(_) => Finding::Soundness(at_a_look),
            Question::StampCheck(check) if check.look_for == LookFor::Deletion => {
                let (suspects, has_blind_spots) = (Vec::new(), false);
                Finding::StampCheck(StampsChecked::Looked {
                    suspects,
                    has_blind_spots,
                    shows_objects: false,
                })
            }
            other => panic!("a worker is asked {other:?}"),
        };
        for _ in 0..600 {
            self.now = self.now + Duration::from_secs(1);
            let heartbeat = || ToLeader::Heartbeat { clock: self.now, free_bytes: 1 << 30 };
            let mut events = VecDeque::from(WORKERS.map(|id| Event::Received(id, heartbeat())));
            events.push_back(Event::Tick);
            while let Some(event) = events.pop_front() {
                self.leader.handle(self.now, event);
                while let Some(command) = self.leader.poll() {
                    match command {
                        Command::Propose(Change::StandIns { dropped, .. })
                            if !dropped.is_empty() =>
                        {
                            return true;
                        }
                        Command::Propose(change) => events.push_back(Event::Applied(change)),
                        Command::Send(worker, FromLeader::Examine(order)) => {
                            let findings = order.questions.iter().map(find).collect();
                            let answer = ToLeader::Examined(order.number, findings);
                            events.push_back(Event::Received(worker, answer));
                        }
                        _ => {}
                    }
                }
            }
        }
        false
    }
}

#[test]
fn a_stand_in_stays_until_its_file_on_shared_storage_has_been_read_and_found_sound() {
    use CopyState::*;
    for (hasher, earlier) in [
        ("w1", file_on("w1", "/shared/words")),
        ("retired", file_on("retired", "/shared/words")),
        ("w1", file_on("w2", "/shared/words")),
        ("w1", file_on("w1", "/local/words")),
    ] {
        let mut scenario = Scenario::new(hasher, &earlier);
        for (at_a_look, when_read) in
            [(Unchanged, Unchanged), (Unchanged, Differs), (Unsound, Unsound), (Deleted, Deleted)]
        {
            let is_dropped = scenario.drops_stand_in(at_a_look, when_read);
            assert!(!is_dropped, "{:?} is {at_a_look:?}, then {when_read:?}", earlier.location);
        }
        assert!(scenario.drops_stand_in(Unchanged, Read), "{:?} keeps it", earlier.location);
    }
}
