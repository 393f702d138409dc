//! Input and map outputs that a stalled worker is to send. Both can be had another way, if a worker
//! with a sound disk has the input.

use super::*;

impl MapStage {
    /// Whether all of a split can be read from workers that are neither stalled nor suspected.
    fn has_sound_source(&self, cluster: &Cluster, split: &Split, suspects: &[NodeId]) -> bool {
        self.locality.has_sound_source(cluster, split, |id| !suspects.contains(&id))
    }

    /// Whether a map output in use can be made again without a stalled worker.
    pub fn can_be_made_elsewhere(&self, cluster: &Cluster, id: MapOutputId) -> bool {
        let is_sound = |split| self.has_sound_source(cluster, split, &[]);
        self.outputs.get(&id).is_some_and(|lineage| lineage.splits.iter().all(is_sound))
    }

    /// The workers that are flushing, and when each last began to.
    pub fn flushing<'a>(&'a self, job: &'a JobCore) -> impl Iterator<Item = (NodeId, Time)> {
        let all = self.attempts.iter().map(|(_, attempt)| attempt);
        let flushing = all.filter(|it| matches!(it.state, AttemptState::Flushing(_)));
        flushing.filter_map(|it| Some((it.worker, job.workers.get(&it.worker)?.last_flush?)))
    }

    /// How much input is in a worker's attempts and in these map outputs, if all of it can be read
    /// without the suspects.
    pub fn bytes_to_redo(
        &self,
        cluster: &Cluster,
        worker: NodeId,
        outputs: impl Iterator<Item = MapOutputId>,
        suspects: &[NodeId],
    ) -> Option<u64> {
        let attempts = self.attempts.ids_on(worker).into_iter();
        let flushed = outputs.filter_map(|id| self.outputs.get(&id)).flat_map(|it| &it.splits);
        let splits = attempts.map(|id| &self.attempts[id].split).chain(flushed);
        splits.map(|it| self.has_sound_source(cluster, it, suspects).then(|| it.bytes())).sum()
    }

    /// Whether a worker is fetching input that a stalled one may be sending, and that another could.
    pub fn could_fetch_elsewhere(&self, cluster: &Cluster, route: Route) -> bool {
        let is_held_up = |Attempt { worker, split, state, .. }: &Attempt| {
            let ranges = || self.locality.holders(cluster.replicas(), split.file, &split.range);
            *worker == route.to.node
                && matches!(state, AttemptState::Fetching(_))
                && ranges().iter().any(|(_, holders)| holders.contains(route.from.node))
                && self.has_sound_source(cluster, split, &[])
        };
        self.attempts.fetching().any(|(_, attempt)| is_held_up(attempt))
    }
}
