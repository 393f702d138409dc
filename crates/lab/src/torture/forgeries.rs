//! The checker's own test: an honest history passes, and each lie in it is put down to the right
//! promise.

use super::check::{Limits, check};
use super::corpus::Work;
use super::history::{Answer, Ask, Call, History, Job, Nodes, Silence};
use crate::Node;
use sluice_protocol::JobState::{Cancelled, Committed, Failed, Running};
use sluice_protocol::{DatasetSummary, JobId, JobState};

const RIGHT: u64 = 7;

fn job(id: u64, state: JobState) -> Job {
    Job {
        id: JobId(id),
        state,
        message: None,
        user: "ada".into(),
        has_output: state == Committed,
        remapped_bytes: 0,
        reused_bytes: 0,
        has_base: false,
        is_staged: false,
    }
}

fn catalog(names: &[&str]) -> Answer {
    let set = |name: &&str| DatasetSummary {
        wanted_copies: 2,
        name: name.to_string(),
        owner: "".into(),
        files: 1,
        bytes: 1,
        copies: 2,
        ..DatasetSummary::default()
    };
    Answer::Catalog(names.iter().map(set).collect())
}

fn honest() -> History {
    let (submit, output) =
        (Ask::Submit { token: "once".into(), work: Work::Sort, adopts: None }, || {
            String::from("job-1")
        });
    let calls = [
        (submit.clone(), Answer::Job(job(1, Running))),
        (submit, Answer::Job(job(1, Running))),
        (Ask::Status(JobId(1)), Answer::Job(job(1, Committed))),
        (Ask::Jobs, Answer::Jobs(vec![job(1, Committed)])),
        (Ask::Catalog, catalog(&["job-1"])),
        (Ask::Get(output()), Answer::Done),
        (Ask::Remove(output()), Answer::Done),
        (Ask::Catalog, catalog(&[])),
        (
            Ask::Nodes,
            Answer::Nodes(Nodes { term: 1, leader: None, up: 6, transfers: 0, repaired_bytes: 0 }),
        ),
    ];
    let call = |(second, (ask, answer))| {
        let (start_s, folder) = (f64::from(second), matches!(ask, Ask::Get(_)).then_some(RIGHT));
        Call { span: start_s..start_s + 0.5, client: Node::Client(0), ask, answer, folder }
    };
    let calls = (0..).zip(calls).map(call).collect();
    History { calls, outputs: [(Work::Sort, RIGHT)].into(), ..History::default() }
}

fn verdict(lie: fn(&mut History)) -> String {
    let mut history = honest();
    lie(&mut history);
    check(&history, Limits { slots: 2, running: 1, servers: 6, kept_bytes: 10 }).join("\n")
}

#[test]
fn an_honest_history_passes_and_so_does_an_old_answer_that_overlaps_the_commit() {
    assert_eq!(verdict(|_| {}), "");
    assert_eq!(verdict(|history| history.calls[1].span.end = 2.8), "");
}

#[test]
fn every_lie_is_caught() {
    let caught = |verdict_has: &str, lie| {
        assert!(verdict(lie).contains(verdict_has), "{verdict_has}: {}", verdict(lie))
    };
    caught("P1: the files are not", |it| it.calls[5].folder = Some(RIGHT + 1));
    caught("P1: the files are not", |it| {
        let (name, token) = ("job-1".into(), "edit".into());
        it.calls[4].ask = Ask::Edit { name, token, adds: true, files: Some(RIGHT + 1) }
    });
    caught("P1: the counts are not", |history| {
        history.look_ups.insert(Work::Sort, RIGHT + 1);
        history.calls[5].ask = Ask::LookUp("job-1".into())
    });
    caught("P2: there is no folder", |it| it.calls[5].folder = None);
    caught("P2: job 2 and its token", |it| it.calls[1].answer = Answer::Job(job(2, Running)));
    caught("P2: job 1 was Committed", |it| {
        it.calls[3].answer = Answer::Jobs(vec![job(1, Running)])
    });
    caught("P2: job 1 was Committed", |it| {
        it.calls[3].answer = Answer::Jobs(vec![job(1, Cancelled)])
    });
    caught("P2: job 1 is forgotten", |it| it.calls[3].answer = Answer::Jobs(vec![]));
    caught("P2: its output", |it| {
        it.calls[2].answer = Answer::Job(Job { has_output: false, ..job(1, Committed) })
    });
    caught("P2: nobody asked", |it| it.calls[2].answer = Answer::Job(job(1, Cancelled)));
    caught("P2: job-1 was removed", |it| it.calls[7].answer = catalog(&["job-1"]));
    caught("P2: adopted-unseen-1 was removed, or never promised", |it| {
        let (token, adopts) = ("night".into(), Some("adopted-unseen-1".into()));
        it.calls[1].ask = Ask::Submit { token, work: Work::Sort, adopts };
        it.calls[1].answer = Answer::Busy("the queue is full".into());
        it.calls[7].answer = catalog(&["adopted-unseen-1"])
    });
    caught("P3: job-1 is not in the catalog", |it| it.calls[4].answer = catalog(&[]));
    caught("P3: lost", |it| it.calls[5].answer = Answer::Refused("lost".into()));
    caught("P3: job-1 cannot be read", |it| it.calls[5].answer = Answer::Unknown("killed".into()));
    caught("P3: blobs have one copy", |it| it.remains.lone_blobs.push("9".into()));
    caught("P4: 3 transfers", |it| it.remains.peak_transfers = 3);
    caught("P4: 2 transfers on an uplink", |history| {
        history.remains.busiest_uplink =
            Some(super::history::UplinkPeak { slots: 1, transfers: 2, at_s: 0.0 })
    });
    caught("P5: it had only to wait", |it| it.calls[2].answer = Answer::Job(job(1, Failed)));
    caught("P5: nobody was told", |it| {
        it.calls[3].answer = Answer::Jobs(vec![job(1, Committed), job(2, Running)])
    });
    caught("P5: more jobs run", |it| {
        it.calls[3].answer = Answer::Jobs(vec![job(2, Running), job(3, Running)])
    });
    caught("P5: more jobs run", |it| {
        let of_another = |id: u64| Job { user: id.to_string(), ..job(id, Running) };
        it.calls[3].answer = Answer::Jobs((2..5).map(of_another).collect())
    });
    caught("P6: answered", |it| it.silences.push(Silence { span: 2.9..3.9, promise: "P6" }));
    caught("files are left", |it| it.remains.leftovers.push("run".into()));
    caught("and 11 are", |it| it.remains.kept_bytes = 11);
    caught("30 bytes were kept", |it| it.most_kept_bytes = 30);
    caught("P1: it fails on one machine", |it| it.outputs.clear());
    caught("P1: the files are not", |it| {
        it.other_outputs.insert(Work::Sort, RIGHT + 1);
        it.calls[5].folder = Some(RIGHT + 2)
    });
    caught("slots are held", |it| drop(it.calls.pop()));
}
