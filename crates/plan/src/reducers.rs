//! How many reducers a job gets, and how many partitions.

use crate::Switch;
use crate::stages::MAX_TRANSFERS_A_SECOND;

/// The shape of a shuffle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    /// Workers that receive it.
    pub reducers: u32,
    /// Ranges of keys: a few for each reducer, so that a lost reducer's work is spread over several
    /// ports, and one part is copied while the next is made.
    pub partitions: u32,
}

impl Layout {
    /// The most partitions that a reducer is given at first.
    pub const MAX_PARTITIONS_EACH: u32 = 4;
}

/// The layout for `shuffle_bytes`, with `up` workers here and `coming` more expected.
///
/// A reducer takes one transfer at a time, so it takes two reducers a slot to keep the slots full,
/// and that many are waited for if need be. More make the reducing shorter but the transfers too,
/// so they are added only from workers that are up, and only while a mapper still has a sizeable
/// transfer for each. If even two for each slot would make transfers end faster than a leader can
/// grant them, there are fewer, down to one for each slot.
pub fn choose_layout(shuffle_bytes: f64, up: u32, coming: u32, switch: Switch) -> Layout {
    let min_per_transfer = (switch.port_rate / 20.0).min(1e6);
    let min_per_reducer = (switch.port_rate / 4.0).min(1e6);
    let min_per_partition = (switch.port_rate * 2.0).min(4e6);

    let per_mapper = shuffle_bytes / f64::from(up + coming);
    let affordable = (per_mapper * MAX_TRANSFERS_A_SECOND / switch.capacity()) as u32;
    let needed = affordable.clamp(switch.slots, switch.slots.saturating_mul(2)).min(up + coming);
    let useful = ((per_mapper / min_per_transfer) as u32).min(up);
    let reducers = ((shuffle_bytes / min_per_reducer).ceil() as u32).min(needed.max(useful)).max(1);
    let each = (shuffle_bytes / f64::from(reducers) / min_per_partition)
        .clamp(1.0, Layout::MAX_PARTITIONS_EACH.into());
    Layout { reducers, partitions: reducers * each as u32 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiny_transfers_are_not_halved_again_to_keep_a_spare_reducer() {
        let switch = Switch { slots: 120, port_rate: 250e3 };
        assert_eq!(choose_layout(500e6, 1000, 0, switch).reducers, 120);
        assert_eq!(choose_layout(5e9, 300, 700, switch).reducers, 300);
    }

    #[test]
    fn large_jobs_spread_and_small_ones_do_not() {
        let switch = Switch { slots: 48, port_rate: 125e6 };
        assert_eq!(choose_layout(5e12, 400, 0, switch), Layout { reducers: 400, partitions: 1600 });
        assert_eq!(choose_layout(5e12, 20, 380, switch).reducers, 96);
        assert_eq!(choose_layout(1e5, 400, 0, switch), Layout { reducers: 1, partitions: 1 });
    }
}
