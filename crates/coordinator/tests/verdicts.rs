//! What a leader concludes from the measurements of disks and of earlier jobs.

mod rig;

use rig::hello;
use sluice_coordinator::{Change, Command, Ending, Event, Leader, SessionId};
use sluice_protocol::*;
use std::time::Duration;

const OPERATOR: SessionId = SessionId(9);
const FREE_BYTES: u64 = 1 << 30;

/// A leader and three workers.
struct Site {
    leader: Leader,
    now: Time,
}

impl Site {
    fn new() -> Site {
        let mut site = Site { leader: rig::leader(Default::default()), now: Time(0) };
        site.happen(Event::Opened(OPERATOR, hello("root", "desk", None), Role::Operator));
        for nth in 0..3 {
            let inventory = Inventory { free_bytes: FREE_BYTES, ..Inventory::default() };
            let hello = hello(&format!("w{nth}"), &format!("m{nth}"), Some(inventory));
            site.happen(Event::Opened(SessionId(nth), hello, Role::Worker));
        }
        (0..100).for_each(|_| site.pass_a_second([0; 3]));
        site
    }

    fn happen(&mut self, event: Event) -> Vec<Command> {
        rig::happen(&mut self.leader, self.now, event)
    }

    /// The workers report that their syncs take so many seconds.
    fn pass_a_second(&mut self, syncs_s: [u64; 3]) {
        self.now = self.now + Duration::from_secs(1);
        let heartbeat = ToLeader::Heartbeat { clock: self.now, free_bytes: FREE_BYTES };
        self.happen(Event::Received(OPERATOR, heartbeat.clone()));
        for (worker, seconds) in (0..).map(SessionId).zip(syncs_s) {
            self.happen(Event::Received(worker, heartbeat.clone()));
            if seconds > 0 {
                let report = ToLeader::SlowSync(Duration::from_secs(seconds));
                self.happen(Event::Received(worker, report));
            }
        }
        self.happen(Event::Tick);
    }

    fn ask(&mut self, request: Request) -> Result<Reply, Refusal> {
        let commands = self.happen(Event::Received(OPERATOR, ToLeader::Request(1, request)));
        let reply = commands.into_iter().find_map(|command| match command {
            Command::Send(OPERATOR, FromLeader::Reply(_, reply)) => Some(reply),
            _ => None,
        });
        reply.unwrap()
    }

    fn sick(&mut self) -> Vec<String> {
        let Ok(Reply::Cluster(status)) = self.ask(Request::Cluster) else { panic!("no status") };
        status.workers.into_iter().filter(|it| it.symptom.is_some()).map(|it| it.name).collect()
    }
}

#[test]
fn a_disk_whose_sync_hangs_stays_sick_when_the_others_stall() {
    let mut site = Site::new();
    (1..=4).for_each(|seconds| site.pass_a_second([seconds, 0, 0]));
    for seconds in 0..10 {
        site.pass_a_second([5 + seconds, seconds, seconds]);
        assert_eq!(site.sick(), ["w0"], "after {seconds} s");
    }
    (0..4).for_each(|_| site.pass_a_second([0; 3]));
    assert!(site.sick().is_empty());
}

#[test]
fn a_disk_that_is_no_slower_than_the_median_is_not_kept_sick_beside_one_that_hangs() {
    let mut site = Site::new();
    (1..=5).for_each(|seconds| site.pass_a_second([seconds, 0, 0]));
    assert_eq!(site.sick(), ["w0"]);
    (1..=20).for_each(|seconds| site.pass_a_second([5, seconds, seconds.min(5)]));
    assert_eq!(site.sick(), ["w1"]);
}

#[test]
fn a_job_with_other_options_does_not_have_one_refused_that_would_fit() {
    let spec = |token: &str, options: &str| {
        let location = Location::Shared(PlainFile { path: "/reads".into(), ..Default::default() });
        let input = Input::File(DataFile::new("reads".into(), FREE_BYTES / 4, None, location));
        let selectivity = Selectivity { shuffle: 1.0, output: 1.0 };
        JobSpec { selectivity, ..JobSpec::new(token, Program::new("sort", options), vec![input]) }
    };
    let mut site = Site::new();
    site.ask(Request::Submit(spec("first", "odd"))).unwrap();
    let profile = Profile {
        input_bytes: FREE_BYTES as f64,
        selectivity: Selectivity { shuffle: 8.0, output: 8.0 },
        ..Profile::default()
    };
    let (ending, profile) = (Ending::Committed(Vec::new()), Some(profile.into()));
    let (job, report) = (JobId(1), Box::default());
    let end = Change::End { job, ending, report, unix_ms: 0, provenance: None, profile };
    site.happen(Event::Applied(end));
    site.ask(Request::Submit(spec("second", "usual"))).unwrap();
}
