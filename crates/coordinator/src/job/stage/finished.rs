//! The waves that are finished, as the job's [checkpoint](crate::job::checkpoint) logs and inherits them.
//!
//! An *inherited* wave has its parts from the log. No stage has anything to do for it, and none needs its
//! sources, for as long as those and its premises are what the log says and every part is within reach.

use super::Stage;
use super::partitions::hash;
use crate::cluster::Cluster;
use crate::job::context::Context;
use crate::job::input::MapStage;
use sluice_catalog::checkpoint::{FinishedWave, LoggedOutput};
use sluice_protocol::{MapOutputId, Part, Partition, Wave};
use sluice_slots::NodeId;
use std::sync::Arc;
use std::time::Duration;

impl Stage {
    fn undivided(&self, wave: Wave) -> impl Iterator<Item = Partition> {
        self.plan.partitions_of(wave).filter(|partition| !self.partitions[*partition].is_divided)
    }

    /// A wave's parts, if all of them would pass the checks of a commit.
    pub fn finished_parts(&self, cluster: &Cluster, wave: Wave) -> Option<Vec<Part>> {
        self.all_parts(wave, |partition| self.durable_part(cluster, partition))
    }

    /// The same, although some may lack a copy.
    pub fn reduced_parts(&self, cluster: &Cluster, wave: Wave) -> Option<Vec<Part>> {
        self.all_parts(wave, |partition| self.current_part(cluster, partition))
    }

    fn all_parts(&self, wave: Wave, part: impl Fn(Partition) -> Option<Part>) -> Option<Vec<Part>> {
        let part = |partition| part(partition).filter(|part| self.has_right_totals(part));
        self.is_complete(wave).then(|| self.undivided(wave).map(part).collect())?
    }

    /// The version that a wave will have under a leader which has just heard of its present sources.
    pub fn lasting_version(&self, input: &MapStage, wave: Wave) -> u64 {
        let names = self.waves[wave as usize].sources().map(|id| input.lasting_name(id));
        names.map(hash).fold(0, u64::wrapping_add)
    }

    /// The maker of one of the job's map outputs, if that worker has left since, and not brought it back.
    pub fn absent_maker(&self, id: MapOutputId) -> Option<NodeId> {
        (self.sources.contains(id) && self.sources.holder(id).is_none())
            .then(|| self.sources.maker(id))
    }

    /// The job's map outputs, and the waves in which each has records.
    pub fn sources(&self) -> impl Iterator<Item = (MapOutputId, &[Wave])> {
        self.sources.iter().map(|(id, _, waves)| (id, waves))
    }

    pub fn describe_source(
        &self,
        cluster: &Cluster,
        input: &MapStage,
        id: MapOutputId,
    ) -> LoggedOutput {
        let maker = cluster.workers()[self.sources.maker(id)].name.clone();
        input.describe(id, maker, &self.source_segments[&id], self.absent_maker(id).is_none())
    }

    /// Takes in what the log has of a wave.
    pub fn take_logged(&mut self, cx: &mut Context, wave: Wave, logged: Arc<FinishedWave>) {
        logged.parts.iter().for_each(|part| self.reduced(cx, *part));
        self.waves[wave as usize].logged = Some(logged);
    }

    pub(super) fn inherited_part(&self, partition: Partition) -> Option<Part> {
        let wave = self.wave(partition);
        let parts = &wave.logged.as_ref().filter(|logged| logged.sources == wave.version)?.parts;
        parts.binary_search_by_key(&partition, |part| part.partition).ok().map(|at| parts[at])
    }

    /// Whether what the log has of a wave holds, and is all that the wave needs.
    pub fn can_inherit(&self, cluster: &Cluster, wave: Wave, premises: impl Fn() -> u64) -> bool {
        let logged = self.waves[wave as usize].logged.as_ref();
        let is_there = |partition| {
            self.inherited_part(partition)
                .is_some_and(|part| super::reduce::is_of_use(cluster, &part))
        };
        logged.is_some_and(|logged| logged.premises == premises())
            && self.undivided(wave).all(is_there)
    }

    pub fn set_inherited(&mut self, cx: &mut Context, wave: Wave, is_inherited: bool) {
        if self.waves[wave as usize].is_inherited != is_inherited {
            let state = &mut self.waves[wave as usize];
            (state.is_inherited, state.is_complete, state.broadcast) = (is_inherited, false, None);
            cx.reconcile_in(Duration::ZERO);
        }
    }

    pub(super) fn needs_sources(&self, wave: Wave) -> bool {
        !self.skips(wave) && !self.waves[wave as usize].is_inherited
    }
}
