//! Faults in the midst of transfer chains, whose slots pass from one short transfer to the next
//! without the leader.

use crate::scenario::{PAST_THE_LEASE, PAST_THE_SESSION, PORT_RATE, Scenario, until};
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

/// Each harm is given the ends of a transfer that has just begun, at a time when the switch sees
/// hand-offs, and the leader.
fn survives(tls: bool, harms: &[fn([Node; 2], Node) -> Harm]) {
    let scenario = Scenario::with_rivals(Shape { tls, ..Shape::new(WORKERS, 2, PORT_RATE) });
    let records = scenario.records((WORKERS * WORKERS) as u64 * SEGMENT_BYTES);
    scenario.ok(&format!("submit sort --reducers {WORKERS} --token equal:1 records/*"));
    let hand_offs = || scenario.lab.meter().unwrap().hand_offs;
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
    let harms: [fn(_, _) -> _; _] = [
        |[from, _]: [Node; 2], _| paused(&[from], PAST_THE_HAND_OFF),
        |[from, to], _| cut_off(from, &[to], PAST_THE_HAND_OFF),
        |[from, _], _| paused(&[from], PAST_THE_LEASE),
        |[from, _], _| killed(from),
    ];
    survives(false, &harms);
}

#[test]
fn receivers_of_a_chain_stall_and_die() {
    let harms: [fn(_, _) -> _; _] = [
        |[_, to]: [Node; 2], _| paused(&[to], PAST_THE_HAND_OFF),
        |[_, to], _| cut_off(to, &[], PAST_THE_HAND_OFF),
        |ends, _| paused(&ends, PAST_THE_LEASE),
        |[_, to], _| killed(to),
    ];
    survives(true, &harms);
}

#[test]
fn chains_lose_their_leader() {
    let harms: [fn([Node; 2], Node) -> _; _] = [
        |[_, to], leader| cut_off(to, &[leader], PAST_THE_LEASE),
        |_, leader| paused(&[leader], PAST_THE_SESSION),
        |_, leader| cut_off(leader, &[], PAST_THE_SESSION),
        |_, leader| killed(leader),
    ];
    survives(false, &harms);
}
