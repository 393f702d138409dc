//! What `sluice data ls` says of the stores and their versions.

use crate::cluster::Cluster;
use crate::cluster::copies::Standing;
use crate::cluster::holdings::RangeId;
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_catalog::cohort::{Layer, Store, StoreId, Version};
use sluice_protocol::{BlobId, Copies, LEDGER, Partition, StoreStatus, VersionStatus};
use sluice_slots::NodeId;
use std::ops::Range;
use std::sync::Arc;

/// A number of copies that count, and whether they are on more machines than that.
type Count = (u32, bool);

/// The fewest copies of each batch and version, by its first blob. A store is counted when first needed.
#[derive(Default)]
pub(crate) struct StoreSurvey(FxHashMap<StoreId, FxHashMap<BlobId, Count>>);

impl StoreSurvey {
    fn of(&mut self, cluster: &Cluster, store: StoreId) -> &FxHashMap<BlobId, Count> {
        self.0.entry(store).or_insert_with(|| cluster.count_layers(store))
    }

    /// What is said of a version, and the fewest copies of any blob that it is read from.
    pub fn version(
        &mut self,
        cluster: &Cluster,
        store: &Store,
        version: &Arc<Version>,
    ) -> (VersionStatus, Count) {
        let counts = self.of(cluster, store.id);
        let (mut fewest, mut shared_bytes) = (counts[&version.summaries[0].blob], 0);
        for (depth, layer) in store.stack(version).iter().enumerate() {
            fewest = fewest.min(counts[&layer.id()]);
            shared_bytes += if depth > 0 { layer.bytes() } else { 0 };
        }
        for batch in store.batches_of(&version.members) {
            fewest = fewest.min(counts[&batch.id().0]);
            shared_bytes += batch.bytes;
        }
        (VersionStatus { store: store.id.to_string(), shared_bytes }, fewest)
    }

    /// The status of a store, in a cluster of so many machines.
    pub fn store(&mut self, cluster: &Cluster, store: &Store, machines: u32) -> StoreStatus {
        let is_moving =
            |id: &RangeId| cluster.homes[*id].targets().any(|to| cluster.lacks(*id, to) > 0);
        let ranges = (0..store.range_count()).map(|range| RangeId { store: store.id, range });
        // A disk that a worker does without may come back too.
        let is_whole = |name: &str| {
            let worker = cluster.workers.find(name).map(|id| &cluster.workers[id]);
            worker.is_some_and(|worker| worker.up && worker.failed_disks == 0)
        };
        let with_reads = cluster.meta.workers.union(cluster.meta.workers.unwiped());
        let down = with_reads.filter(|name| store.has_erased() && !is_whole(name));
        let lost = cluster.lost_members(store).intersection(store.current()).len();
        let (files, files_to_erase) = (store.current().len(), store.unneeded().len());
        let returned = cluster.returned_members(store).len();
        let telling = store.telling().difference(&store.unneeded()).len();
        // One with withdrawn reads counts as a former file, for which an erasure waits.
        let withdrawn = std::cell::LazyCell::new(|| cluster.meta.withdrawn_lanes());
        let all_expired = store.expired_members();
        let expired = all_expired.iter().filter(|member| !store.has_any_lane(*member, &withdrawn));
        let expired = sluice_protocol::Members::from_iter(expired);
        let forgotten = store.forgotten();
        let counted = store.held().difference(&forgotten).difference(&store.resting_originals());
        let counted = counted.difference(&expired);
        let workers = cluster.workers.ids().filter(|_| store.has_erased());
        let set_aside = workers.flat_map(|worker| cluster.set_aside(worker));
        let unknown_trash = if store.has_erased() { cluster.trash_of_lost_histories() } else { 0 };
        let with_forgotten = store.batches_of(&forgotten).flat_map(|batch| &batch.blobs);
        let wanted_copies = Copies::kept_on(cluster.store_copies(), machines);
        // After a restore, a batch that no file and no output needs may be gone, and nothing could repair it.
        let idle = forgotten
            .union(&all_expired)
            .union(&store.spares().intersection(&cluster.lost_members(store)))
            .union(&store.unneeded());
        let idle =
            store.batches_of(&idle).filter(|batch| batch.members.difference(&idle).is_empty());
        let idle = FxHashSet::from_iter(idle.map(|batch| batch.id().0));
        let counts = self.of(cluster, store.id).iter().filter(|(layer, _)| !idle.contains(layer));
        let fewest = counts.map(|(_, (copies, _))| *copies).min();
        StoreStatus {
            id: store.id.to_string(),
            kind: store.spec.program.kind.clone(),
            options: store.options(),
            files: (files - lost) as u64,
            lacking_files: (store.lacking_files() + lost) as u64,
            former_files: (counted.len() - files - files_to_erase) as u64,
            expired_files: expired.len() as u64,
            files_to_erase: (files_to_erase
                + returned
                + store.to_carve().count()
                + store.indivisible().len()
                + telling) as u64,
            summary_to_erase: store.head_is_stale(),
            // Only the jobs know these two.
            erasure_waits_for: None,
            is_merge_due: false,
            set_aside_blobs: (set_aside.count() + unknown_trash + with_forgotten.count()) as u64,
            workers_to_catch_up: down.cloned().collect(),
            batches: store.batches().len() as u64,
            bytes: cluster.homes.stores[&store.id].bytes,
            versions: store.versions().keys().copied().collect(),
            ranges: store.range_count(),
            moving_ranges: ranges.filter(is_moving).count() as u32,
            copies: fewest.unwrap_or(wanted_copies.into()),
            wanted_copies,
            no_room: cluster.store_room(0).err().map(|refusal| refusal.reason),
        }
    }
}

impl Cluster {
    /// How many copies these holders make for a user.
    pub fn count_copies(&self, holders: impl Iterator<Item = NodeId>) -> Count {
        let spread = self.counted(Standing::Leaving, holders);
        (spread.copies(), spread.machines() > spread.copies())
    }

    fn count_layers(&self, store: StoreId) -> FxHashMap<BlobId, Count> {
        let (state, mut counts) = (&self.homes.stores[&store], FxHashMap::default());
        for ranges in [LEDGER..LEDGER + 1, LEDGER + 1..state.ranges.len() as Partition] {
            let layers = state.layers.iter().filter(|layer| layer.ranges().contains(&ranges.start));
            let layers = Vec::from_iter(layers);
            for (layer, count) in layers.iter().zip(self.count_in(store, ranges, &layers)) {
                let fewest: &mut Count = counts.entry(layer.id()).or_insert(count);
                *fewest = count.min(*fewest);
            }
        }
        counts
    }

    /// The fewest copies that each of some layers has in these ranges, which have no others.
    fn count_in(&self, store: StoreId, ranges: Range<Partition>, layers: &[&Layer]) -> Vec<Count> {
        // The fewest copies of each layer by itself, and those of all layers before each place.
        let mut own = vec![(u32::MAX, false); layers.len()];
        let mut before = vec![(u32::MAX, false); layers.len() + 1];
        for range in ranges {
            let mut held = self.replicas.holdings.of(RangeId { store, range }).to_vec();
            held.retain(|(holder, _)| self.workers[*holder].up);
            let mut left = layers.len();
            // Once each holder has all of the older blobs or none, those are all alike.
            while held.iter().any(|(_, count)| (1..left).contains(count)) {
                left -= 1;
                let part = layers[left].blob(range).expect("the layer has these ranges");
                let holders = self.replicas.holders(part.blob);
                own[left] = own[left].min(self.count_copies(holders.iter().copied()));
                held.iter_mut()
                    .for_each(|(holder, count)| *count -= usize::from(holders.contains(holder)));
            }
            let with_all = held.iter().filter(|(_, count)| *count > 0).map(|(holder, _)| *holder);
            before[left] = before[left].min(self.count_copies(with_all));
        }
        let mut fewest = (u32::MAX, false);
        for (place, own) in own.iter_mut().enumerate().rev() {
            fewest = fewest.min(before[place + 1]);
            *own = fewest.min(*own);
        }
        own
    }
}
