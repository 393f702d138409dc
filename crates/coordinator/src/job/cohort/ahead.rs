//! Runs the steps that [map an adoption's files ahead](crate::cluster::mapping_ahead) of their night.
//!
//! Such a step has the code and the options of the store's latest job. The adoption waits for its maps, which leave kept
//! runs, so it ends as soon as anything holds those up.
//!
//! It also shuffles what it maps, but writes no blob, since the files have neither hashes nor lanes yet. It then *waits*
//! with the segments on the ranges' homes. A night that would have made the same ones [takes it over](step_for) as its
//! append. That is only a saving too, so a step that waits is given up at any fault or doubt.

use super::steps::{self, Order};
use super::upkeep::runnable;
use super::{Running, append_to, choice};
use crate::cluster::mapping_ahead::MapAhead;
use crate::cluster::{Cluster, RequestId};
use crate::job::RunningJob;
use crate::job::goal::Sponsor;
use crate::tuning::HASHING_IS_STUCK_AFTER;
use rustc_hash::FxHashSet;
use sluice_protocol::{DataFile, JobId, JobSpec, Reuse, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A worker has said by then that it keeps a run.
const KEPT_WITHIN: Duration = Duration::from_secs(2);
/// A step waits for its night for so long at most, and is looked at so often.
const MAX_WAIT: Duration = Duration::from_secs(120);
const REVIEW_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct StepsAhead {
    mapping: BTreeMap<RequestId, Watch>,
    /// The steps that wait, each with its adoption and the end of its maps.
    waiting: BTreeMap<JobId, (RequestId, Time)>,
    review_at: Time,
}

struct Watch {
    step: JobId,
    /// When it first had mapped anything, and when it last got on.
    first_run: Option<Time>,
    last_news: Time,
}

impl StepsAhead {
    /// Begins the steps that are wanted, and ends those that are done or are not. Says whether it has begun any.
    pub fn advance(&mut self, cluster: &mut Cluster, running: &mut Running) -> bool {
        for (request, mut watch) in std::mem::take(&mut self.mapping) {
            let step = running.get(&watch.step).filter(|step| step.core.goal.is_ahead());
            let ahead = cluster.maps_ahead().get(&request);
            let progress =
                step.zip(ahead).and_then(|(step, ahead)| watch.review(cluster, step, ahead));
            cluster.note_mapped_ahead(request, progress);
            match progress {
                Some(_) => _ = self.mapping.insert(request, watch),
                None => {
                    if let Some(step) = running.get(&watch.step) {
                        cluster.note_mappers(request, step.stages.map.sole_readers());
                    }
                    self.waiting.insert(watch.step, (request, cluster.now()));
                    self.review_at = Time(0);
                }
            }
        }
        if cluster.now() >= self.review_at {
            self.review_at = cluster.now() + REVIEW_EVERY;
            self.waiting
                .retain(|id, _| running.get(id).is_some_and(|step| step.core.goal.is_ahead()));
            for (id, (request, since)) in std::mem::take(&mut self.waiting) {
                match cluster.now() - since < MAX_WAIT
                    && may_be_taken_over(cluster, running, id, request)
                {
                    true => _ = self.waiting.insert(id, (request, since)),
                    false => running.remove(&id).into_iter().for_each(|step| step.close(cluster)),
                }
            }
        }
        let wanted = cluster.maps_ahead().iter().filter(|(request, ahead)| {
            ahead.mapped_bytes.is_some() && !self.mapping.contains_key(request)
        });
        let wanted = Vec::from_iter(wanted.map(|(request, _)| *request));
        for &request in &wanted {
            let Some(step) = begin(cluster, request) else {
                cluster.note_mapped_ahead(request, None);
                continue;
            };
            let watch = Watch { step: step.core.id, first_run: None, last_news: cluster.now() };
            self.mapping.insert(request, watch);
            running.insert(step.core.id, step);
        }
        !wanted.is_empty()
    }
}

/// Whether a step has all of its files mapped and bound for their homes, and nothing has upset it.
fn is_ready(cluster: &Cluster, job: &RunningJob) -> bool {
    job.core.goal.is_ahead()
        && !job.core.goal.only_maps()
        && job.core.is_running()
        && job.core.waits.is_empty()
        && job.view(cluster).input.is_verified()
}

/// A step's files as its data set has them, unless one of them is not there or has a member.
fn adopted_files<'a>(cluster: &'a Cluster, job: &RunningJob) -> Option<Vec<&'a DataFile>> {
    let store = cluster.meta().stores.get(&job.core.goal.step()?.store)?;
    let view = job.view(cluster);
    let mapped = (0..view.input.file_count() as u32).map(|file| view.locality.file(file));
    let entry = cluster.meta().datasets.get(&store.dataset)?;
    let present = entry.files_named(mapped.clone().map(|file| &file.name));
    let as_adopted = |file: &DataFile| {
        let adopted = *present.get(&file.name)?;
        let is_new = adopted.hash.is_some() && store.member_of(adopted).is_none();
        (is_new && adopted.bytes == file.bytes).then_some(adopted)
    };
    mapped.map(as_adopted).collect()
}

/// Whether a step is worth keeping. It must not keep the records of a file or a person that has left. A store has only its
/// largest such step, since each would make a batch of its own.
fn may_be_taken_over(cluster: &Cluster, running: &Running, id: JobId, request: RequestId) -> bool {
    let Some(job) = running.get(&id).filter(|job| is_ready(cluster, job)) else { return false };
    let Some(store) = job.core.goal.step().and_then(|step| cluster.meta().stores.get(&step.store))
    else {
        return false;
    };
    let rank = |job: &RunningJob| (job.view(cluster).input.bytes(), job.core.id);
    let is_better = |other: &RunningJob| {
        other.core.goal.step().is_some_and(|step| step.store == store.id)
            && is_ready(cluster, other)
            && rank(other) > rank(job)
    };
    let rules = cluster.meta().label_rules(&job.core.program, [&store.dataset]);
    rules.withdrawn == job.core.program.labels.withdrawn
        && append_to(running, store.id).is_none()
        && !running.values().any(is_better)
        && (cluster.maps_ahead().contains_key(&request)
            || adopted_files(cluster, job).is_some_and(|files| steps::are_plain(&files, &rules)))
}

/// The step that a night can take over, with its files. Those are at least half of what the night lacks.
pub(super) fn step_for(
    cluster: &Cluster,
    running: &Running,
    night: &Order,
    lacking: &[&DataFile],
) -> Option<(JobId, Vec<DataFile>)> {
    running.values().find_map(|job| {
        let is_its = job.core.goal.step()?.store == night.store && is_ready(cluster, job);
        let files = is_its.then(|| adopted_files(cluster, job))??;
        // A file may have been added after the night was accepted.
        let wanted = FxHashSet::from_iter(lacking.iter().map(|file| (&file.name, file.hash)));
        let suits = files.iter().all(|file| wanted.contains(&(&file.name, file.hash)))
            && choice::bytes_of(&files) >= choice::bytes_of(lacking) / 2
            && night.can_take_over(cluster, job, &files);
        suits.then(|| (job.core.id, files.into_iter().map(steps::proved).collect()))
    })
}

/// Of several stores, that with the most files is likeliest to be the nights'.
fn begin(cluster: &mut Cluster, request: RequestId) -> Option<RunningJob> {
    let ahead = &cluster.maps_ahead()[&request];
    let stores = cluster.meta().stores_of(&ahead.dataset).filter(|store| store.is_attached());
    let store = stores.max_by_key(|store| store.current().len())?;
    let program = runnable(cluster, &store.spec);
    let spec = &JobSpec { program, reuse: Reuse::All, ..JobSpec::clone(&store.spec) };
    let order = Order { store: store.id, spec, sponsor: Sponsor::Adoption };
    let step = order.map_ahead(cluster, ahead.files.clone());
    Some(steps::launch(cluster, step))
}

impl Watch {
    /// How much the step has mapped, unless it should end.
    fn review(&mut self, cluster: &Cluster, step: &RunningJob, ahead: &MapAhead) -> Option<u64> {
        let (now, view) = (cluster.now(), step.view(cluster));
        let mapped_bytes = view.input.mapped_bytes();
        if mapped_bytes != ahead.mapped_bytes? {
            self.first_run.get_or_insert(now);
            self.last_news = now;
        }
        let is_idle = view.attempts.running() == 0
            && !step.core.waits.is_empty()
            && !cluster.workers().iter().any(|(_, worker)| worker.may_be_restarting(now));
        // Each file has only a few readers, and the step would wait for them. Any worker that has found it can hash it.
        let has_reader = |file| {
            view.locality.copies(file).any(|(reader, _)| {
                view.may_map(reader) || cluster.workers()[reader].may_be_restarting(now)
            })
        };
        let files = 0..view.input.file_count() as u32;
        let mut unmapped = files.filter(|file| view.input.unclaimed_bytes(*file) > 0).peekable();
        let is_deserted =
            view.attempts.running() == 0 && unmapped.peek().is_some() && !unmapped.any(has_reader);
        let is_silent = |since: Time| now - since > HASHING_IS_STUCK_AFTER;
        let is_stuck = is_silent(self.last_news)
            && step.core.workers.values().all(|worker| is_silent(worker.last_progress));
        let is_in_vain = self.first_run.is_some_and(|first| now - first > KEPT_WITHIN)
            && ahead.keys.iter().all(|key| cluster.kept().holders(key).is_empty());
        let is_over = step.core.is_over() || view.input.is_verified();
        (!(is_over || is_idle || is_deserted || is_stuck || is_in_vain)).then_some(mapped_bytes)
    }
}
