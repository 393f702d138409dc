//! Runs the steps that [map an adoption's files ahead](crate::cluster::mapping_ahead) of their night.
//!
//! Such a step has the code and the options of the store's latest job. It flushes nothing and commits nothing, and
//! leaves only kept runs. The adoption waits for it, so it ends as soon as anything holds it up.

use super::Running;
use super::steps::{self, Order};
use super::upkeep::runnable;
use crate::cluster::mapping_ahead::MapAhead;
use crate::cluster::{Cluster, RequestId};
use crate::job::RunningJob;
use crate::job::goal::Sponsor;
use crate::tuning::HASHING_IS_STUCK_AFTER;
use sluice_protocol::{JobId, JobSpec, Reuse, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A worker has said by then that it keeps a run.
const KEPT_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct StepsAhead(BTreeMap<RequestId, Watch>);

struct Watch {
    step: JobId,
    /// When it first had mapped anything, and when it last got on.
    first_run: Option<Time>,
    last_news: Time,
}

impl StepsAhead {
    /// Begins the steps that are wanted, and ends those that are done or are not. Says whether it has begun any.
    pub fn advance(&mut self, cluster: &mut Cluster, running: &mut Running) -> bool {
        for (request, mut watch) in std::mem::take(&mut self.0) {
            let step = running.get(&watch.step);
            let ahead = cluster.maps_ahead().get(&request);
            let progress =
                step.zip(ahead).and_then(|(step, ahead)| watch.review(cluster, step, ahead));
            cluster.note_mapped_ahead(request, progress);
            match progress {
                Some(_) => _ = self.0.insert(request, watch),
                None => {
                    running.remove(&watch.step).into_iter().for_each(|step| step.close(cluster))
                }
            }
        }
        let wanted = cluster.maps_ahead().iter().filter(|(request, ahead)| {
            ahead.mapped_bytes.is_some() && !self.0.contains_key(request)
        });
        let wanted = Vec::from_iter(wanted.map(|(request, _)| *request));
        for &request in &wanted {
            let Some(step) = begin(cluster, request) else {
                cluster.note_mapped_ahead(request, None);
                continue;
            };
            let watch = Watch { step: step.core.id, first_run: None, last_news: cluster.now() };
            self.0.insert(request, watch);
            running.insert(step.core.id, step);
        }
        !wanted.is_empty()
    }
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
        let is_idle = view.attempts.running() == 0 && !step.core.waits.is_empty();
        let is_silent = |since: Time| now - since > HASHING_IS_STUCK_AFTER;
        let is_stuck = is_silent(self.last_news)
            && step.core.workers.values().all(|worker| is_silent(worker.last_progress));
        let is_in_vain = self.first_run.is_some_and(|first| now - first > KEPT_WITHIN)
            && ahead.keys.iter().all(|key| cluster.kept().holders(key).is_empty());
        let is_over = step.core.is_over() || view.input.is_verified();
        (!(is_over || is_idle || is_stuck || is_in_vain)).then_some(mapped_bytes)
    }
}
