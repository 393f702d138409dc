//! A cancellation against a commit.

use crate::scenario::Scenario;
use sluice_lab::{Fault, Node};
use sluice_protocol::JobState;
use std::time::Duration;

/// Cancels later after a cancellation that won and sooner after one that lost, and so closes in on
/// the commit. Slow syncs at the schedulers keep either change in flight for long enough to meet
/// the other.
#[test]
fn a_cancellation_that_races_a_commit_has_one_outcome() {
    let scenario = Scenario::begin(3, 1);
    let records = scenario.records(60_000);
    scenario
        .inflict((0..3).map(|id| Fault::SlowSync(Node::Scheduler(id), Duration::from_millis(30))));
    let (mut delay_s, mut wins) = (0.2, [0, 0]);
    for job in (1..).take_while(|job| *job < 200) {
        scenario.ok("submit sort --reducers 3 records/*");
        let (waited, cancelled) = std::thread::scope(|scope| {
            let waiting =
                scope.spawn(|| scenario.start(&format!("wait {job} -o out-{job}")).ends());
            std::thread::sleep(Duration::from_secs_f64(delay_s));
            let cancelled = scenario.start(&format!("cancel {job}")).ends();
            (waiting.join().unwrap(), cancelled)
        });
        let (status, out) = (scenario.status(job), scenario.path(&format!("out-{job}")));
        let committed = status.state == JobState::Committed;
        let state = if committed { "committed" } else { "cancelled" };
        assert!(
            waited["state"] == state && cancelled["state"] == state,
            "{waited} {cancelled} {status:?}"
        );
        assert_eq!(
            [out.exists(), status.output.is_some(), !cancelled["error"].is_null()],
            [committed; 3]
        );
        if committed {
            records.check(&out).unwrap();
            scenario.ok(&format!("data rm job-{job}"));
        }
        wins[usize::from(committed)] += 1;
        delay_s *= if committed { 0.85 } else { 1.2 };
        if wins.iter().all(|wins| *wins >= 8) {
            return scenario.await_tidiness();
        }
    }
    panic!("there was no race: {wins:?}");
}
