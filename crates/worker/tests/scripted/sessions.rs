//! Tasks, and what becomes of them when the leader changes its mind or is replaced.

use crate::probe::Gate;
use crate::script::*;
use sluice_protocol::*;

#[tokio::test]
async fn a_job_runs_from_split_to_part_and_leaves_only_the_part() {
    let rig = Rig::start().await;
    let mut leader = rig.session().await;
    leader.map(rig.task(1, "pear\nfig\n")).await.unwrap();
    leader.map(rig.task(2, "apple\n")).await.unwrap();
    let map_output = leader.flush(10, &[1, 2]).await.unwrap();
    assert_eq!((map_output.splits.len(), map_output.accumulators.counters["lines"]), (2, 3));
    let part = leader.reduce(20, 0, &[10]).await.unwrap();
    assert_eq!((part.totals, part.bytes, part.digest), (map_output.segments[0].totals, 10, 5));

    leader.send(FromLeader::Close(JOB));
    until("the job's folder is gone", || rig.path("dir/scratch").read_dir().unwrap().count() == 0)
        .await;
    assert_eq!(rig.blob(20), "apple\nfig\n");
    leader.send(FromLeader::Delete(None, vec![(part.blob, Some(part.hash))]));
    until("the part is gone", || !rig.path("dir/blobs/20").exists()).await;
}

#[tokio::test]
async fn a_map_preempts_one_that_has_the_only_thread_and_both_are_mapped() {
    let rig = Rig::start().await;
    let (mut leader, gate) = (rig.session().await, Gate::new(rig.root.path()));
    leader.send(FromLeader::Map(JOB, rig.task(1, &gate.line("map"))));
    gate.reached().await;
    let short = MapTask { precedence: Precedence::Preempting, ..rig.task(2, "fig\n") };
    assert_eq!(leader.map(short).await.unwrap().attempt, AttemptId(2));
    gate.open();
    assert!(matches!(
        leader.hear().await,
        Some(ToLeader::Mapped(_, long)) if long.attempt == AttemptId(1)
    ));
    assert_eq!(leader.flush(10, &[1, 2]).await.unwrap().accumulators.counters["lines"], 2);
}

#[tokio::test]
async fn a_new_leader_is_told_everything_and_a_restart_keeps_only_blobs() {
    let mut rig = Rig::start().await;
    let mut leader = rig.session().await;
    leader.map(rig.task(1, "fig\n")).await.unwrap();
    let flushed = vec![leader.flush(10, &[1]).await.unwrap()];
    let parts = vec![leader.reduce(20, 0, &[10]).await.unwrap()];
    let mapped = vec![leader.map(rig.task(2, "pear\n")).await.unwrap()];
    drop(leader);

    let mut leader = rig.session().await;
    let plan = Some(leader.inventory.jobs[0].plan.expect("it was told the plan"));
    let held = JobHoldings { job: JOB, plan, mapped, flushed, parts, ..JobHoldings::default() };
    assert_eq!((&leader.inventory.jobs, &leader.inventory.blobs), (&vec![held], &vec![BlobId(20)]));
    leader.flush(11, &[2]).await.unwrap();

    rig.restart().await;
    let call = rig.called().await;
    assert_eq!(call.hello.cluster, Some(CLUSTER));
    let mut stranger = call.welcome(CLUSTER + 1).await;
    assert_eq!((&stranger.inventory.jobs, &stranger.inventory.blobs), (&vec![], &vec![BlobId(20)]));
    stranger.send(FromLeader::Delete(None, vec![(BlobId(20), None)]));
    assert_eq!(stranger.hear().await, None);
    assert_eq!(rig.blob(20), "fig\n");
}

#[tokio::test]
async fn what_ends_between_hello_and_welcome_is_reported_after_it() {
    let rig = Rig::start().await;
    let (mut leader, gate) = (rig.session().await, Gate::new(rig.root.path()));
    let task = rig.task(1, &gate.line("map"));
    leader.send(FromLeader::Map(JOB, task.clone()));
    // With one thread, the second map starts only after the first has been reported.
    let next_gate = Gate::new(rig.root.path());
    leader.send(FromLeader::Map(JOB, rig.task(2, &next_gate.line("map"))));
    leader.settle().await;
    drop(leader);

    let call = rig.called().await;
    gate.open();
    next_gate.reached().await;
    let mut leader = call.welcome(CLUSTER).await;
    assert_eq!(leader.inventory.jobs[0].busy[0], (task.attempt, task.split));
    assert!(matches!(
        leader.hear().await,
        Some(ToLeader::Mapped(JOB, mapped)) if mapped.attempt == task.attempt
    ));
    leader.settle().await;
}

#[tokio::test]
async fn a_flush_that_fails_under_a_new_leader_fails_its_attempts() {
    let rig = Rig::start().await;
    let (mut leader, gate) = (rig.session().await, Gate::new(rig.root.path()));
    for attempt in [1, 2] {
        leader.map(rig.task(attempt, &gate.line("flush"))).await.unwrap();
    }
    leader.begin_flush(10, &[1, 2]);
    gate.reached().await;
    drop(leader);

    let mut leader = rig.session().await;
    assert_eq!(leader.inventory.jobs[0].busy.len(), 2);
    gate.open();
    for attempt in [1, 2].map(AttemptId) {
        assert!(matches!(
            leader.hear().await,
            Some(ToLeader::Failed(JOB, task, _)) if task == TaskId::Map(attempt)
        ));
    }
}

#[tokio::test]
async fn a_flush_does_not_wait_for_a_long_map_or_reduce() {
    let rig = Rig::start().await;
    let mut leader = rig.session().await;
    let (map_gate, reduce_gate) = (Gate::new(rig.root.path()), Gate::new(rig.root.path()));
    leader.map(rig.task(1, &reduce_gate.line("reduce"))).await.unwrap();
    leader.map(rig.task(2, "fig\n")).await.unwrap();
    leader.flush(10, &[1]).await.unwrap();
    leader.send(FromLeader::Map(JOB, rig.task(3, &map_gate.line("map"))));
    leader.begin_reduce(20, 1, &[10]);
    map_gate.reached().await;
    reduce_gate.reached().await;
    leader.flush(11, &[2]).await.unwrap();

    drop(leader);
    let mut leader = rig.session().await;
    reduce_gate.open();
    assert!(
        matches!(leader.hear().await, Some(ToLeader::Reduced(JOB, part)) if part.blob == BlobId(20))
    );
}

#[tokio::test]
async fn a_stopped_task_frees_its_thread_and_is_never_heard_of() {
    let rig = Rig::start().await;
    let (mut leader, gate) = (rig.session().await, Gate::new(rig.root.path()));
    leader.send(FromLeader::Map(JOB, rig.task(1, &gate.line("map"))));
    gate.reached().await;
    leader.send(FromLeader::Abandon(JOB, AttemptId(1)));
    gate.deserted().await;
    let gate = Gate::new(rig.root.path());
    leader.map(rig.task(2, &gate.line("reduce"))).await.unwrap();
    leader.flush(10, &[2]).await.unwrap();

    leader.begin_reduce(20, 1, &[10]);
    gate.reached().await;
    leader.send(FromLeader::Close(JOB));
    gate.deserted().await;
    until("the job's folder is gone", || rig.path("dir/scratch").read_dir().unwrap().count() == 0)
        .await;
    leader.settle().await;
    assert_eq!(rig.path("dir/blobs").read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn what_cannot_be_done_fails_that_task_only() {
    let rig = Rig::start().await;
    let mut leader = rig.session().await;
    assert!(leader.map(rig.task(1, "panic\n")).await.unwrap_err().to_string().contains("panicked"));
    leader.map(rig.task(2, "fig\n")).await.unwrap();
    assert!(leader.flush(10, &[1, 2]).await.is_err());
    assert!(leader.flush(11, &[2]).await.is_err(), "a failed flush takes its runs with it");
    assert_eq!(leader.reduce(20, 0, &[10]).await, Err(Failure::LostSegment(MapOutputId(10))));

    leader.send(FromLeader::Open(JobId(2), Program::new("unheard-of", "{}").into()));
    leader.send(FromLeader::Map(JobId(2), rig.task(3, "fig\n")));
    assert!(matches!(leader.hear().await, Some(ToLeader::Failed(JobId(2), _, Failure::Fatal(_)))));
    leader.map(rig.task(4, "fig\n")).await.unwrap();
}

#[tokio::test]
async fn a_task_that_ends_its_process_fails_alone() {
    let rig = Rig::start().await;
    let mut leader = rig.session().await;
    leader.map(rig.task(1, "fig\n")).await.unwrap();
    let ends = [("abort", "signal 6"), ("exit", "status 0"), ("hoard", "of memory")];
    for (attempt, (line, how)) in (4..).zip(ends) {
        let failure = leader.map(rig.task(attempt, line)).await.unwrap_err();
        assert!(matches!(&failure, Failure::Retryable(why) if why.contains(how)), "{failure:?}");
    }
    leader.map(rig.task(3, "pear\n")).await.unwrap();
    assert_eq!(leader.flush(10, &[1, 3]).await.unwrap().accumulators.counters["lines"], 2);
}

#[tokio::test]
async fn a_killed_executor_is_reported_only_once_its_worker_has_outlived_it_for_a_while() {
    let rig = Rig::start().await;
    let (mut leader, began) = (rig.session().await, std::time::Instant::now());
    let failure = leader.map(rig.task(1, "killed")).await.unwrap_err();
    assert!(failure.to_string().contains("was killed") && began.elapsed().as_secs() >= 2);
}

#[tokio::test]
async fn one_users_endless_tasks_hold_neither_every_place_nor_all_memory() {
    let rig = Rig::start().await;
    let mut leader = rig.session().await;
    let (greedy, gates) = (JobId(2), [(); 2].map(|()| Gate::new(rig.root.path())));
    let program = Program { user: "greedy".into(), ..Program::new("probe", "{}") };
    leader.send(FromLeader::Open(greedy, program.into()));
    leader.send(FromLeader::Map(greedy, rig.task(1, &format!("borrow\n{}", gates[0].line("map")))));
    gates[0].reached().await;
    let second =
        MapTask { precedence: Precedence::Preempting, ..rig.task(2, &gates[1].line("map")) };
    leader.send(FromLeader::Map(greedy, second));
    gates[1].reached().await;

    leader.map(rig.task(3, "borrow\n")).await.unwrap();
    leader.flush(10, &[3]).await.unwrap();
    leader.reduce(20, 0, &[10]).await.unwrap();
}

/// This takes three intervals of a worker's real clock.
#[tokio::test]
async fn a_reduce_that_computes_is_said_to_make_progress_and_one_that_waits_is_not() {
    async fn reducing(rig: &Rig, line: &str) -> Leader {
        let mut leader = rig.session().await;
        leader.map(rig.task(1, line)).await.unwrap();
        leader.flush(10, &[1]).await.unwrap();
        leader.begin_reduce(20, 1, &[10]);
        leader
    }
    let (idle_rig, busy_rig) = (Rig::start().await, Rig::start().await);
    let mut idle = reducing(&idle_rig, "sleep").await;
    let mut busy = reducing(&busy_rig, "spin").await;
    for _ in 0..2 {
        assert_eq!(busy.hear().await, Some(ToLeader::Progress(JOB)));
    }
    idle.settle().await;
}

#[tokio::test]
async fn a_large_flush_is_shared_with_an_idle_thread_and_stopped_on_both() {
    let rig = Rig::with_threads(2).await;
    let mut leader = rig.session().await;
    for (first, is_stopped) in [(1, false), (3, true)] {
        let gates = ["a", "z"].map(|initial| (initial, Gate::new(rig.root.path())));
        let mut text = String::new();
        for (initial, gate) in &gates {
            text += &gate.line(&format!("{initial}-combine"));
            text.extend((0..20_000).map(|_| format!("{initial}{}\n", rand::random::<u128>())));
        }
        for attempt in [first, first + 1] {
            leader.map(rig.task(attempt, &text)).await.unwrap();
        }
        leader.begin_flush(first, &[first, first + 1]);
        for (_, gate) in &gates {
            gate.reached().await;
        }
        if is_stopped {
            leader.send(FromLeader::Close(JOB));
            for (_, gate) in &gates {
                gate.deserted().await;
            }
            break;
        }
        gates.iter().for_each(|(_, gate)| gate.open());
        let Some(ToLeader::Flushed(JOB, output)) = leader.hear().await else { panic!() };
        for Segment { partition, totals, .. } in output.segments {
            let part = leader.reduce(20 + u64::from(partition), partition, &[first]).await.unwrap();
            assert_eq!((part.totals, totals.records), (totals, 20_001));
        }
    }
}
