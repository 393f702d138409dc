//! A worker that takes no part in a job, and reports of it all the same.

use super::*;
use std::collections::{BTreeMap, VecDeque};

const OUTSIDER: SessionId = SessionId(4);

/// The outsider has other code, so the leader never tells it of the job.
fn join(scenario: &mut Scenario, session: SessionId) {
    let name = format!("w{}", session.0);
    let revisions = BTreeMap::from_iter((session == OUTSIDER).then(|| ("sort".into(), u32::MAX)));
    let inventory = Inventory { revisions, ..inventory(&name) };
    scenario.happen(Event::Opened(session, hello(&name, &name, Some(inventory)), Role::Worker));
}

/// What a worker answers to an order, if it maps at once and cannot reach any other worker.
pub fn answer(order: FromLeader, runs: &mut BTreeMap<AttemptId, FlushedSplit>) -> Option<ToLeader> {
    match order {
        FromLeader::Map(job, MapTask { attempt, split, content, .. }) => {
            let boundaries = RecordBoundaries { first: split.range.start, next: split.range.end };
            let watermark = None;
            runs.insert(
                attempt,
                FlushedSplit {
                    cuts: 0,
                    attempt,
                    split: split.clone(),
                    content,
                    boundaries,
                    watermark,
                    labelling: Default::default(),
                    is_reused: false,
                    is_foreign: false,
                    has_records: true,
                    kept: Vec::new(),
                },
            );
            Some(ToLeader::Mapped(
                job,
                Mapped { attempt, split, content, boundaries, ..Mapped::default() },
            ))
        }
        FromLeader::Flush(job, id, attempts) => {
            let splits = attempts.iter().map(|attempt| runs[attempt].clone()).collect();
            let segments = vec![Segment { partition: 0, bytes: 10, totals: Default::default() }];
            let accumulators = Accumulators::default();
            Some(ToLeader::Flushed(
                job,
                MapOutput { id, splits, segments, accumulators, reads: Default::default() },
            ))
        }
        FromLeader::Transfer(TransferOrder::Prepare(Prepare { transfer, .. })) => {
            Some(ToLeader::Transfer(transfer, TransferEvent::Broken("no route".into())))
        }
        _ => None,
    }
}

/// The partition has to move, and its new reducer needs the segments that the old one made itself.
#[test]
fn a_worker_outside_a_job_does_not_become_the_holder_of_anothers_map_output() {
    let (mut scenario, workers) = (Scenario::new(), [1, 2, 3].map(SessionId));
    workers.into_iter().chain([OUTSIDER]).for_each(|session| join(&mut scenario, session));
    let spec = JobSpec { reducers: Some(1), split_bytes: Some(100_000), ..spec(196_000) };
    let submit = Event::Received(CLIENT, ToLeader::Request(0, Request::Submit(spec)));
    let (mut events, mut runs, mut flushed) = (VecDeque::from([submit]), BTreeMap::new(), 0);
    let mut receivers = std::collections::BTreeSet::new();
    for _ in 0..200 {
        scenario.now = scenario.now + Duration::from_millis(50);
        let heartbeat = ToLeader::Heartbeat { clock: scenario.now, free_bytes: 1 << 40 };
        events.extend(workers.map(|worker| Event::Received(worker, heartbeat.clone())));
        events.extend([Event::Quorum(scenario.now), Event::Tick]);
        while let Some(event) = events.pop_front() {
            if let Event::Received(from, report @ ToLeader::Flushed(..)) = &event
                && *from != OUTSIDER
            {
                flushed += 1;
                if flushed == 2 {
                    events.push_front(Event::Closed(OUTSIDER));
                }
                if flushed == 1 {
                    events.push_front(Event::Received(OUTSIDER, report.clone()));
                }
            }
            for command in scenario.happen(event) {
                let Command::Send(worker, order) = command else { continue };
                if let FromLeader::Transfer(TransferOrder::Prepare(it)) = &order
                    && matches!(
                        (it.end, &it.items[..]),
                        (End::Receiver, [Item::Segment { .. }, ..])
                    )
                {
                    receivers.insert(worker);
                }
                events.extend(answer(order, &mut runs).map(|it| Event::Received(worker, it)));
            }
        }
    }
    assert!(receivers.len() > 1, "the partition never moved");
}
