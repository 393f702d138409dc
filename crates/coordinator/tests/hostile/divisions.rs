//! An analyst who wants every partition divided, in a job whose keys are as long as a sample allows.

use super::*;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

const PARTITIONS: u8 = 200;

#[test]
fn divisions_add_only_so_much_to_a_plan() {
    for key_bytes in [2, 4096] {
        let plan = divide_without_end(key_bytes);
        let bytes = encoding::encode(6, &plan).unwrap().len();
        assert!(plan.divisions.len() > 1 && plan.partitions() < 1300 && bytes < 150_000, "{bytes}");
    }
}

/// Returns the last plan that the job's worker is sent.
fn divide_without_end(key_bytes: usize) -> Arc<JobPlan> {
    let mut scenario = Scenario::new();
    scenario.join(WORKER, "w", Vec::new());
    let spec = JobSpec {
        reducers: Some(PARTITIONS.into()),
        partition_bytes: Some(1),
        bound_hints: (0..PARTITIONS).map(|it| vec![it]).collect(),
        ..spec(100_000)
    };
    let submit = Event::Received(CLIENT, ToLeader::Request(0, Request::Submit(spec)));
    let (mut events, mut runs, mut plan) = (VecDeque::from([submit]), BTreeMap::new(), None);
    for _ in 0..200 {
        scenario.now = scenario.now + Duration::from_millis(50);
        let heartbeat = ToLeader::Heartbeat { clock: scenario.now, free_bytes: 1 << 40 };
        events.extend([
            Event::Received(WORKER, heartbeat),
            Event::Quorum(scenario.now),
            Event::Tick,
        ]);
        while let Some(event) = events.pop_front() {
            for command in scenario.happen(event) {
                let answer = match command {
                    Command::Send(_, FromLeader::Plan(_, it)) => plan.replace(it).and(None),
                    Command::Send(_, FromLeader::Sample(job, partition)) => {
                        Some(ToLeader::Sampled(job, sample(partition, key_bytes)))
                    }
                    Command::Send(_, order) => outsider::answer(order, &mut runs).map(fill),
                    _ => None,
                };
                events.extend(answer.map(|it| Event::Received(WORKER, it)));
            }
        }
    }
    plan.expect("the job has a plan")
}

/// Gives a map output a segment in every partition.
fn fill(mut report: ToLeader) -> ToLeader {
    if let ToLeader::Flushed(_, MapOutput { segments, .. }) = &mut report {
        let segment = |partition| Segment { partition, bytes: 16, totals: Default::default() };
        *segments = (0..PARTITIONS.into()).map(segment).collect();
    }
    report
}

fn sample(partition: Partition, key_bytes: usize) -> PartitionSample {
    let key = |last| [vec![partition as u8; key_bytes - 1], vec![last]].concat();
    let sample = (0..64).map(key).collect();
    PartitionSample { partition, bytes: 1000, sample, ..PartitionSample::default() }
}
