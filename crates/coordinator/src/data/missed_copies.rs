//! Asks each worker that was down or lacked its disk during an adoption for [its copies](sluice_catalog::CopySearch) of those files.
//!
//! A worker answers one search at a time. Its disk may be mounted only after it has joined, so an answer that it
//! cannot vouch for is asked for again, until it can. A new leader just asks anew.

use crate::cluster::Cluster;
use crate::tuning::LIST_AGAIN_AFTER;
use sluice_catalog::access::Caller;
use sluice_catalog::{Change, SearchStep};
use sluice_protocol::{AdoptOptions, FoundFile, FromLeader, Time};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// The pause doubles each time, so these take about a quarter of an hour. Then a listing that fails is given up.
const MAX_REPEATS: u32 = 9;

#[derive(Default)]
pub(crate) struct CopySearches {
    /// The question that each worker has yet to answer.
    asked: BTreeMap<NodeId, Question>,
    /// How often a worker's answer to a search has been in doubt in one session, and when to ask it again.
    doubts: BTreeMap<(NodeId, Option<Time>, u64), (u32, Time)>,
}

struct Question {
    /// The number that the answer will carry.
    number: u64,
    /// When the worker's session began.
    session: Option<Time>,
    dataset: String,
    search: u64,
    is_unmounted: bool,
}

impl CopySearches {
    /// Asks the workers that are back.
    pub fn advance(&mut self, cluster: &mut Cluster) {
        if cluster.proposed().any(|change| matches!(change, Change::Search(..))) {
            return;
        }
        let (meta, workers, mut due) = (cluster.meta(), cluster.workers(), BTreeMap::new());
        self.asked.retain(|id, question| workers[*id].up && workers[*id].since == question.session);
        let mut open = BTreeSet::new();
        for (dataset, entry) in &meta.datasets {
            for search in &entry.searches {
                open.insert(search.number);
                for id in search.workers.iter().filter_map(|name| workers.find(name)) {
                    let doubt = self.doubts.get(&(id, workers[id].since, search.number));
                    let is_free = workers[id].up && !self.asked.contains_key(&id);
                    if is_free && doubt.is_none_or(|(_, ask_at)| *ask_at <= cluster.now()) {
                        due.entry(id).or_insert_with(|| (dataset.clone(), search.clone()));
                    }
                }
            }
        }
        self.doubts.retain(|(id, session, search), _| {
            workers[*id].since == *session && open.contains(search)
        });
        for (id, (dataset, search)) in due {
            let number = cluster.fresh_id();
            let (entry, worker) = (&cluster.meta().datasets[&dataset], &cluster.workers()[id]);
            let names = entry.sought_on(&search, &worker.name).map(|file| file.name.clone());
            let options =
                AdoptOptions { only: BTreeSet::from_iter(names).into(), ..AdoptOptions::default() };
            let caller = Caller { user: entry.owner.clone(), is_operator: search.by_operator };
            let (session, folders) = (worker.since, caller.folders(cluster.meta()));
            self.asked.insert(
                id,
                Question { number, session, dataset, search: search.number, is_unmounted: false },
            );
            match options.only.is_empty() {
                true => self.listed(cluster, id, number, &Ok(Vec::new())),
                false => cluster.send(
                    id,
                    FromLeader::List(number, search.folder.clone(), options, folders, caller.user),
                ),
            }
        }
    }

    pub fn awaits(&self, worker: NodeId, number: u64) -> bool {
        self.asked.get(&worker).is_some_and(|question| question.number == number)
    }

    pub fn unmounted(&mut self, worker: NodeId, number: u64) {
        self.asked
            .entry(worker)
            .and_modify(|question| question.is_unmounted |= question.number == number);
    }

    pub fn listed(
        &mut self,
        cluster: &mut Cluster,
        id: NodeId,
        number: u64,
        listing: &Result<Vec<FoundFile>, String>,
    ) {
        let question = self.awaits(id, number).then(|| self.asked.remove(&id)).flatten();
        let Some(Question { session, dataset, search, is_unmounted, .. }) = question else {
            return;
        };
        let found = listing.clone().unwrap_or_default();
        let repeats = self.doubts.remove(&(id, session, search)).map_or(0, |(repeats, _)| repeats);
        let worker = cluster.workers()[id].name.clone();
        let step = if is_unmounted || listing.is_err() && repeats < MAX_REPEATS {
            let ask_at = cluster.now() + LIST_AGAIN_AFTER * (1 << repeats);
            self.doubts.insert((id, session, search), (MAX_REPEATS.min(repeats + 1), ask_at));
            if found.is_empty() {
                return;
            }
            SearchStep::AnsweredInPart { search, worker, found }
        } else {
            SearchStep::Answered { search, worker, found }
        };
        cluster.propose(Change::Search(dataset, step.into()), None);
    }
}
