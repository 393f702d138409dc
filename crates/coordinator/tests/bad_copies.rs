//! What a job that sets bad files aside concludes from a copy that has yet to be hashed.

mod rig;

use rig::{happen, hello};
use sluice_coordinator::{Command, Event, Leader, SessionId, Settings};
use sluice_protocol::*;
use std::collections::VecDeque;
use std::time::Duration;

const OPERATOR: SessionId = SessionId(0);
/// The holders of a damaged and of a sound copy of `b`, and that of `a`.
const DAMAGED: SessionId = SessionId(1);
const SOUND: SessionId = SessionId(2);
const OTHER: SessionId = SessionId(3);

/// A leader whose workers list their files, and never finish a map of a sound one.
struct Site {
    leader: Leader,
    now: Time,
    up: Vec<SessionId>,
    /// The workers that have been told to map `b`.
    mappers: Vec<SessionId>,
}

fn copy_on(worker: SessionId) -> FoundFile {
    let name = if worker == OTHER { "a" } else { "b" };
    FoundFile {
        local_disk: Some(worker.0),
        inspection: Default::default(),
        name: name.into(),
        bytes: 5,
        hash: ContentHash::default(),
        file: PlainFile { path: format!("/disk-{}/in/{name}", worker.0), ..PlainFile::default() },
        id: None,
    }
}

impl Site {
    /// The job has found the only known copy of `b` bad.
    fn new() -> Site {
        let leader = rig::leader(Settings { expect_workers: 3, ..Settings::default() });
        let mut site = Site { leader, now: Time(0), up: vec![OPERATOR], mappers: Vec::new() };
        site.happen(Event::Opened(OPERATOR, hello("root", "desk", None), Role::Operator));
        [DAMAGED, SOUND, OTHER].into_iter().for_each(|worker| site.join(worker));
        site.pass(1);
        site.leave(SOUND);
        site.pass(10);
        let options = AdoptOptions { is_lazy: true, ..AdoptOptions::default() };
        let (name, token, folder) = ("study".into(), "adoption".into(), "in".into());
        site.ask(Request::Adopt { name, token, folder, options, edit: None });
        site.pass(2);
        let spec =
            JobSpec::new("job", Program::new("sort", ""), vec![Input::Dataset("study".into())]);
        site.ask(Request::Submit(JobSpec { sets_aside_bad_files: true, ..spec }));
        site.pass(2);
        assert!(site.sets_b_aside());
        site
    }

    fn join(&mut self, worker: SessionId) {
        let name = format!("w{}", worker.0);
        let inventory =
            Inventory { threads: 1, speed: 1e6, free_bytes: 1 << 30, ..Inventory::default() };
        self.up.push(worker);
        self.happen(Event::Opened(worker, hello(&name, &name, Some(inventory)), Role::Worker));
    }

    fn leave(&mut self, worker: SessionId) {
        self.up.retain(|other| *other != worker);
        self.happen(Event::Closed(worker));
    }

    /// Returns the operator's reply, if one comes of it.
    fn happen(&mut self, event: Event) -> Option<Reply> {
        let (mut events, mut reply) = (VecDeque::from([event]), None);
        while let Some(event) = events.pop_front() {
            for command in happen(&mut self.leader, self.now, event) {
                let Command::Send(to, message) = command else { continue };
                let answer = match message {
                    FromLeader::List(number, ..) => ToLeader::Listed(number, Ok(vec![copy_on(to)])),
                    FromLeader::Map(job, task) if task.name == "b" => {
                        self.mappers.push(to);
                        if to != DAMAGED {
                            continue;
                        }
                        let failure = Failure::Input("b: a record is malformed".into());
                        ToLeader::Failed(job, TaskId::Map(task.attempt), failure)
                    }
                    FromLeader::Reply(_, answer) => {
                        reply = Some(answer.unwrap());
                        continue;
                    }
                    _ => continue,
                };
                events.push_back(Event::Received(to, answer));
            }
        }
        reply
    }

    fn ask(&mut self, request: Request) -> Option<Reply> {
        self.happen(Event::Received(OPERATOR, ToLeader::Request(self.now.0, request)))
    }

    fn pass(&mut self, seconds: u32) {
        for _ in 0..4 * seconds {
            self.now = self.now + Duration::from_millis(250);
            for session in self.up.clone() {
                let heartbeat = ToLeader::Heartbeat { clock: self.now, free_bytes: 1 << 30 };
                self.happen(Event::Received(session, heartbeat));
            }
            self.happen(Event::Tick);
        }
    }

    fn sets_b_aside(&mut self) -> bool {
        let Some(Reply::Jobs(jobs)) = self.ask(Request::Jobs) else { panic!("no jobs") };
        assert_eq!(jobs[0].state, JobState::Running, "{:?}", jobs[0].message);
        jobs[0].report.bad_files.has("b")
    }
}

#[test]
fn a_file_is_read_again_if_its_bad_copy_is_lost_before_it_is_hashed() {
    let mut site = Site::new();
    site.leave(DAMAGED);
    site.join(SOUND);
    site.pass(15);
    assert!(!site.sets_b_aside());
    assert_eq!(site.mappers, [DAMAGED, SOUND]);
}

#[test]
fn a_file_stays_set_aside_once_its_bad_copy_has_given_it_its_hash() {
    let mut site = Site::new();
    let (FoundFile { file, bytes, inspection, .. }, hash) =
        (copy_on(DAMAGED), ContentHash::of(b"b"));
    let hashed =
        HashedCopy { listed: file.clone(), found: file, bytes, hash, id: None, inspection };
    site.happen(Event::Received(DAMAGED, ToLeader::HashedCopy(hashed)));
    site.pass(5);
    site.leave(DAMAGED);
    site.join(SOUND);
    site.pass(15);
    assert!(site.sets_b_aside());
    assert_eq!(site.mappers, [DAMAGED]);
}
