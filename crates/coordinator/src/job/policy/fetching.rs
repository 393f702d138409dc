//! Which workers can be brought the input of a split.

use super::{MapView, speculation};
use crate::job::input::attempts::Attempt;
use crate::job::input::locality::Holders;
use sluice_protocol::Split;
use sluice_slots::NodeId;
use std::ops::Range;

/// Whether a worker holds each of these ranges, or is not cut off from some holder that can send it.
pub(in crate::job) fn can_fetch(
    view: &MapView,
    split: &Split,
    needs: &[Range<u64>],
    worker: NodeId,
) -> bool {
    let workers = view.cluster.workers();
    let serves = |holder: &NodeId| {
        *holder == worker
            || workers[*holder].can_send() && !workers.are_cut_off(view.now(), *holder, worker)
    };
    let ranges = |need| view.locality.holders_for(view.cluster.replicas(), split, need);
    needs.iter().flat_map(ranges).all(|(range, holders)| match holders {
        Holders::Only(holders) => range.is_empty() || holders.iter().any(serves),
        Holders::Everyone => true,
    })
}

/// The workers that could take an attempt over, and get these ranges for it.
pub(in crate::job) fn fetchers(
    view: &MapView,
    attempt: &Attempt,
    needs: &[Range<u64>],
) -> impl Iterator<Item = NodeId> {
    let rival = attempt.rival.map(|id| view.attempts[id].worker);
    speculation::helpers(view)
        .filter(move |id| Some(*id) != rival && can_fetch(view, &attempt.split, needs, *id))
}
