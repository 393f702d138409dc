//! Which summaries of an earlier version [stay](sluice_plan::stacking) under those of a new one.

use sluice_catalog::cohort::{Layer, Store};
use sluice_plan::stacking::worth_keeping;
use sluice_protocol::Members;

/// How many of the lowest layers of a stack stay under the summaries of these members.
pub(super) fn layers_to_keep(store: &Store, stack: &[Layer], members: &Members) -> usize {
    let Some(top) = stack.first() else { return 0 };
    let changed = members.difference(top.members()).union(&top.members().difference(members));
    // The size of the changed records stands for that of the changed sums, which is not known yet.
    let shares = store.batches_of(&changed).map(|batch| {
        let share = batch.members.intersection(&changed).len() as f64 / batch.members.len() as f64;
        (batch.bytes as f64 * share) as u64
    });
    let sizes = Vec::from_iter(stack.iter().map(Layer::bytes));
    let lowest =
        stack.iter().rev().take(worth_keeping(&sizes, shares.fold(0, u64::saturating_add)));
    let may_stay = |layer: &&Layer| {
        layer.members().difference(members).is_empty() && !store.has_telling_sums(layer)
    };
    lowest.take_while(may_stay).count()
}
