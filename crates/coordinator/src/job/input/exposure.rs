//! What the loss of each worker would cost, and so which kept runs get a spare copy first.
//!
//! Input on shared storage or in blocks is mapped again by many workers, which costs little. That of an
//! adopted file falls on its other holder, the *heir*. So the job counts, for each worker and heir, the
//! input that some wave still needs and that has no spare run. The counts only guide decisions, and are
//! not corrected when a map output is given up.

use super::MapStage;
use super::locality::{Holders, Proof};
use crate::cluster::Cluster;
use crate::cluster::spare_runs::Pace;
use crate::job::context::{Context, JobCore};
use crate::tuning::{
    NO_SPARE_RUNS_WITHIN_S, TOLERATED_PART_OF_JOB, TOLERATED_PART_OF_TIME_LEFT, TOLERATED_S,
};
use sluice_protocol::{FlushedSplit, KeptRun, Location, Time, Wave};
use sluice_slots::NodeId;
use std::collections::BTreeMap;
use std::time::Duration;

/// Ranking goes over all pairs and locality groups. This pause for each keeps it to a hundredth of the leader's time.
const PAUSE_PER_PAIR: Duration = Duration::from_micros(30);

#[derive(Default)]
pub(super) struct Exposure {
    /// By worker and heir.
    pairs: BTreeMap<(NodeId, NodeId), Exposed>,
    /// The waves before this one need no input any more.
    finished_waves: Wave,
    rank_at: Time,
}

#[derive(Default)]
struct Exposed {
    /// By the last wave that needs it, and its file.
    input: BTreeMap<(Wave, u32), Uncopied>,
    /// The bytes of those that are still needed.
    needed_bytes: u64,
}

#[derive(Default)]
struct Uncopied {
    bytes: u64,
    /// What was kept of them.
    runs: Vec<KeptRun>,
}

impl Exposed {
    fn count(&mut self, finished_waves: Wave) {
        let needed = self.input.range((finished_waves, 0)..);
        self.needed_bytes = needed.map(|(_, input)| input.bytes).fold(0, u64::saturating_add);
    }
}

fn input_bytes(runs: &[KeptRun]) -> u64 {
    runs.iter().map(|run| run.end.saturating_sub(run.start)).fold(0, u64::saturating_add)
}

impl MapStage {
    /// Notes a split that a worker has mapped, and flushed into a map output that reaches this wave.
    pub(super) fn expose(
        &mut self,
        cx: &Context,
        worker: NodeId,
        flushed: &FlushedSplit,
        wave: Wave,
    ) {
        let FlushedSplit { split, content, kept, .. } = flushed;
        if !matches!(self.locality.file(split.file).location, Location::Adopted(_)) {
            return;
        }
        let Holders::Only(holders) = self.view(cx.job, cx.cluster).holders_of(split) else {
            return;
        };
        let others = holders.into_iter().filter(|holder| *holder != worker);
        // If nobody else has the file, the job has to wait for this worker anyway.
        let Some(heir) = others.max_by_key(|id| cx.cluster.workers()[*id].speed() as u64) else {
            return;
        };
        let exposed = self.exposure.pairs.entry((worker, heir)).or_default();
        let input = exposed.input.entry((wave, split.file)).or_default();
        input.bytes = input.bytes.saturating_add(split.bytes());
        // A spare run of an unproved copy would be of no use once that is lost.
        if self.locality.proof_of(split.file, *content) == Proof::Given {
            input.runs.extend(kept);
        }
        exposed.count(self.exposure.finished_waves);
    }

    pub fn note_finished_waves(&mut self, count: Wave) {
        self.exposure.finished_waves = count;
        self.exposure.pairs.values_mut().for_each(|exposed| exposed.count(count));
    }

    /// The seconds for which the heir that is worst off would map again what a worker has mapped.
    pub fn cost_of_losing(&self, cx: &Context, worker: NodeId) -> f64 {
        let speeds = std::cell::LazyCell::new(|| cx.cluster.workers().speeds(cx.job.kind()));
        let pairs = self.exposure.pairs.range((worker, NodeId(0))..=(worker, NodeId(u32::MAX)));
        let costs =
            pairs.map(|((_, heir), exposed)| exposed.needed_bytes as f64 / speeds[heir.0 as usize]);
        costs.fold(0.0, f64::max)
    }

    /// Fills idle slots with the runs whose loss would delay the job most.
    pub fn send_spare_runs(&mut self, cx: &mut Context) {
        let is_early =
            cx.job.plan.as_ref().is_some_and(|plan| plan.waves > 1 && self.closed_waves(plan) == 0);
        let pace = if is_early { Pace::Beside(cx.job.flow()) } else { Pace::WhenIdle };
        if self.exposure.pairs.is_empty()
            || cx.now() < self.exposure.rank_at
            || self.shares.schedule().left_s(cx.now()) < NO_SPARE_RUNS_WITHIN_S
            || cx.job.goal.step().is_some()
            || !cx.cluster.has_slot_for_spare_runs(pace)
        {
            return;
        }
        let (view, schedule) = (self.view(cx.job, cx.cluster), self.shares.schedule());
        let tolerated_s = TOLERATED_S
            .max(view.map_span_s() * TOLERATED_PART_OF_JOB)
            .max(schedule.left_s(cx.now()) * TOLERATED_PART_OF_TIME_LEFT);
        let Exposure { pairs, finished_waves, rank_at } = &mut self.exposure;
        *rank_at = cx.now() + PAUSE_PER_PAIR * pairs.len().max(self.shares.groups().len()) as u32;
        // The schedule has a guess even at a worker that has yet to start.
        let speed = |heir: NodeId| {
            schedule.mappers.get(heir.0 as usize).map_or(f64::MAX, |mapper| mapper.speed)
        };
        // An heir gets at once what all workers of a rack leave it.
        let domain =
            |worker| cx.cluster.topology().failure_domain(cx.cluster.workers()[worker].port);
        let mut costs_s = BTreeMap::<_, f64>::new();
        for ((worker, heir), exposed) in
            pairs.iter().filter(|(_, exposed)| exposed.needed_bytes > 0)
        {
            *costs_s.entry((*heir, domain(*worker))).or_default() +=
                exposed.needed_bytes as f64 / speed(*heir);
        }
        costs_s.retain(|_, cost_s| *cost_s > tolerated_s);
        // There will be no time to copy what is mapped last, so those go first that will be worst off by then.
        for (index, group) in self.shares.groups().iter().enumerate() {
            let Holders::Only(holders) = &group.holders else { continue };
            let [one, other] = holders[..] else { continue };
            for (worker, heir) in [(one, other), (other, one)] {
                let to_come_s = self.shares.share(index, worker) / speed(heir);
                costs_s.entry((heir, domain(worker))).and_modify(|cost_s| *cost_s += to_come_s);
            }
        }
        let mut costly =
            Vec::from_iter(pairs.iter_mut().filter_map(|((worker, heir), exposed)| {
                Some((*costs_s.get(&(*heir, domain(*worker)))?, *worker, exposed))
            }));
        costly.sort_by(|one, other| other.0.total_cmp(&one.0));
        for (_, worker, exposed) in costly {
            if !cx.cluster.has_slot_for_spare_runs(pace) {
                break;
            }
            // What reaches the latest wave will be needed for longest.
            let needed = exposed.input.range_mut((*finished_waves, 0)..).map(|(_, input)| input);
            let Some(Uncopied { bytes, runs }) = needed.rev().find(|input| !input.runs.is_empty())
            else {
                continue;
            };
            let before = input_bytes(runs);
            cx.cluster.send_spare_runs(worker, runs, pace);
            *bytes = bytes.saturating_sub(before - input_bytes(runs));
            exposed.count(*finished_waves);
        }
    }

    /// Leaves to the cluster the runs that should have a spare copy for the sake of later jobs. Those can
    /// use one only if its file has a hash, since its holder cannot see whether the file has changed.
    pub fn bequeath_runs(&mut self, job: &JobCore, cluster: &mut Cluster) {
        let (speeds, mut costly) = (cluster.workers().speeds(job.kind()), Vec::new());
        for ((worker, heir), Exposed { mut input, .. }) in std::mem::take(&mut self.exposure.pairs)
        {
            input.retain(|(_, file), _| self.locality.file(*file).is_hashed());
            let mut runs = Vec::from_iter(input.into_values().flat_map(|input| input.runs));
            runs.sort_by_key(|run| run.file);
            let cost_s = input_bytes(&runs) as f64 / speeds[heir.0 as usize];
            costly.extend((cost_s > TOLERATED_S).then_some((cost_s, worker, runs)));
        }
        costly.sort_by(|one, other| one.0.total_cmp(&other.0));
        costly
            .into_iter()
            .for_each(|(_, worker, runs)| cluster.send_spare_runs_later(worker, runs));
    }
}
