//! Whole clusters, under crashes, network partitions and disks that forget.

mod duplicate_ids;
mod giving_way;
mod histories;
mod large_states;
mod leading;
mod old_disks;
mod randomized;
mod rig;
mod slow_links;
mod upgrades;
