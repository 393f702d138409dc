//! Faults in the midst of transfer chains and of sweeps, whose slots pass from one short transfer to the next
//! without the leader.

use crate::scenario::{PAST_THE_LEASE, PAST_THE_SESSION, PORT_RATE, Scenario, until};
use sluice_lab::rivals::Policy;
use sluice_lab::{Fault, Node, Shape};
use sluice_protocol::JobState;
use std::thread::sleep;
use std::time::Duration;

/// So short that no lease runs out, and so long that the followers of a stalled transfer are
/// skipped.
const PAST_THE_HAND_OFF: Duration = Duration::from_millis(700);

const WORKERS: usize = 20;
/// Each worker has about this much for each other, which a port carries in 30 ms.
const SEGMENT_BYTES: u64 = 30_000;

/// What is done, what undoes it, and the time between.
type Harm = (Vec<Fault>, Vec<Fault>, Duration);

fn paused(nodes: &[Node], span: Duration) -> Harm {
    let all = |fault: fn(Node) -> Fault| nodes.iter().copied().map(fault).collect();
    (all(Fault::Pause), all(Fault::Resume), span)
}

fn killed(node: Node) -> Harm {
    (vec![Fault::Kill(node)], vec![Fault::Restart(node)], PAST_THE_HAND_OFF)
}

/// With no `other`, from everyone.
fn cut_off(side: Node, other: &[Node], span: Duration) -> Harm {
    let cut = Fault::Partition { side: vec![side], other: other.into(), one_way: false };
    (vec![cut], vec![Fault::Heal], span)
}

/// How the slots pass from one transfer to the next.
#[derive(Clone, Copy)]
enum Passing {
    Chains,
    Sweeps,
}

/// Each harm is given the ends of a transfer that has just begun, at a time when the switch sees
/// hand-offs, and the leader.
fn survives(passing: Passing, tls: bool, harms: &[fn([Node; 2], Node) -> Harm]) {
    let (workers, segment_bytes, port_rate, policy) = match passing {
        Passing::Chains => (WORKERS, SEGMENT_BYTES, PORT_RATE, Policy::Planned),
        // A port carries such a segment in 12 ms, and the shuffle takes as long.
        Passing::Sweeps => (2 * WORKERS, SEGMENT_BYTES / 10, PORT_RATE / 4, Policy::Sweeps),
    };
    let scheduler_program = Some(policy.scheduler().unwrap());
    let scenario =
        Scenario::of(Shape { tls, scheduler_program, ..Shape::new(workers, 2, port_rate) });
    let records = scenario.records((workers * workers) as u64 * segment_bytes);
    scenario.ok(&format!("submit sort --reducers {workers} --token equal:1 records/*"));
    let hand_offs = || match passing {
        Passing::Chains => scenario.lab.meter().unwrap().hand_offs,
        Passing::Sweeps => scenario.lab.meter().unwrap().swept_transfers,
    };
    for harm in harms {
        let (leader, before) = (scenario.lab.leader().unwrap(), hand_offs());
        until("slots are handed off", || hand_offs() >= before + 10);
        let (begin, end, span) = harm(scenario.a_fresh_transfer(), leader);
        scenario.inflict(begin);
        sleep(span);
        scenario.inflict(end);
        assert_eq!(scenario.status(1).state, JobState::Running);
    }
    scenario.ends_well(&records);
}

#[test]
fn senders_of_a_chain_stall_and_die() {
    senders_stall_and_die(Passing::Chains);
}

#[test]
fn senders_of_a_sweep_stall_and_die() {
    senders_stall_and_die(Passing::Sweeps);
}

fn senders_stall_and_die(passing: Passing) {
    let harms: [fn(_, _) -> _; _] = [
        |[from, _]: [Node; 2], _| paused(&[from], PAST_THE_HAND_OFF),
        |[from, to], _| cut_off(from, &[to], PAST_THE_HAND_OFF),
        |[from, _], _| paused(&[from], PAST_THE_LEASE),
        |[from, _], _| killed(from),
    ];
    survives(passing, false, &harms);
}

#[test]
fn receivers_of_a_chain_stall_and_die() {
    receivers_stall_and_die(Passing::Chains);
}

#[test]
fn receivers_of_a_sweep_stall_and_die() {
    receivers_stall_and_die(Passing::Sweeps);
}

fn receivers_stall_and_die(passing: Passing) {
    let harms: [fn(_, _) -> _; _] = [
        |[_, to]: [Node; 2], _| paused(&[to], PAST_THE_HAND_OFF),
        |[_, to], _| cut_off(to, &[], PAST_THE_HAND_OFF),
        |ends, _| paused(&ends, PAST_THE_LEASE),
        |[_, to], _| killed(to),
    ];
    survives(passing, true, &harms);
}

#[test]
fn chains_lose_their_leader() {
    the_leader_is_lost(Passing::Chains);
}

#[test]
fn sweeps_lose_their_leader() {
    the_leader_is_lost(Passing::Sweeps);
}

fn the_leader_is_lost(passing: Passing) {
    let harms: [fn([Node; 2], Node) -> _; _] = [
        |[_, to], leader| cut_off(to, &[leader], PAST_THE_LEASE),
        |_, leader| paused(&[leader], PAST_THE_SESSION),
        |_, leader| cut_off(leader, &[], PAST_THE_SESSION),
        |_, leader| killed(leader),
    ];
    survives(passing, false, &harms);
}
