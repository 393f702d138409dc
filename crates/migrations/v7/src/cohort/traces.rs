//! Every blob that has been made for a store, so that an erasure misses none.

use super::MemberKey;
use crate::protocol::encoding::since;
use crate::protocol::{BasePart, BlobId, JobId, MemberId, Members};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const REMEMBERED: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fate {
    Removed,
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Source {
    File(MemberKey),
    Output(JobId),
    Night(JobId),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traces {
    pub runs: BTreeMap<u64, Trace>,
    pub begun: u64,
    #[serde(with = "since::Field::<7>")]
    pub in_doubt: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    pub end: u64,
    pub members: Members,
    pub state: State,

    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum State {
    Uncommitted(Vec<Source>),
    Withdrawn,
    InUse,
    Expired,
}

impl Traces {
    pub fn begin(&mut self, ids: &Range<u64>, members: &Members, sources: &[Source]) {
        let earlier = self.runs.range(..ids.end).next_back();
        if ids.is_empty() || earlier.is_some_and(|(_, trace)| trace.end > ids.start) {
            return;
        }
        let (members, state) = (members.clone(), State::Uncommitted(sources.to_vec()));
        self.runs.insert(ids.start, Trace { end: ids.end, members, state, number: self.begun });
        self.begun += 1;
        let unused = self.runs.iter().filter(|(_, trace)| trace.state != State::InUse);
        if self.runs.len() > REMEMBERED
            && unused.clone().count() > REMEMBERED
            && let Some((&oldest, _)) = unused.min_by_key(|(_, trace)| trace.number)
        {
            self.runs.remove(&oldest);
        }
    }

    fn run_of(&self, blob: BlobId) -> Option<(u64, &Trace)> {
        let (first, trace) = self.runs.range(..=blob.0).next_back()?;
        (blob.0 < trace.end).then_some((*first, trace))
    }

    pub fn withdraw(&mut self, is_removed: impl Fn(&Source) -> bool) {
        for Trace { state, .. } in self.runs.values_mut() {
            if matches!(state, State::Uncommitted(sources) if sources.iter().any(&is_removed)) {
                *state = State::Withdrawn;
            }
        }
    }

    pub fn reprieve(&mut self) {
        for trace in self.runs.values_mut().filter(|trace| trace.state == State::Withdrawn) {
            trace.state = State::Uncommitted(Vec::new());
        }
    }

    pub fn end_night(&mut self, job: JobId) {
        for trace in self.runs.values_mut().filter(|trace| trace.number >= self.in_doubt) {
            if matches!(&trace.state, State::Uncommitted(all) if all == &[Source::Night(job)]) {
                trace.state = State::Withdrawn;
            }
        }
    }

    pub fn doubt(&mut self) -> Vec<(MemberId, MemberKey)> {
        self.in_doubt = self.begun;
        let mut added = Vec::new();
        for Trace { state, members, .. } in self.runs.values_mut() {
            let State::Uncommitted(sources) = state else { continue };
            let others = sources.extract_if(.., |source| !matches!(source, Source::Night(_)));
            let files = others.filter_map(|source| match source {
                Source::File(key) => Some(key),
                Source::Output(_) | Source::Night(_) => None,
            });
            added.extend(members.iter().zip(Vec::from_iter(files)));
        }
        added
    }

    pub fn outlive_nights(&mut self) {
        for Trace { state, .. } in self.runs.values_mut().filter(|it| it.number < self.in_doubt) {
            if let State::Uncommitted(sources) = state {
                sources.retain(|source| !matches!(source, Source::Night(_)));
            }
        }
    }

    pub fn members(&self) -> Members {
        self.runs.values().fold(Members::default(), |all, trace| all.union(&trace.members))
    }

    pub fn members_of(&self, blob: BlobId) -> Members {
        self.run_of(blob).map(|(_, trace)| trace.members.clone()).unwrap_or_default()
    }

    pub fn was_committed(&self, blob: BlobId) -> bool {
        self.run_of(blob)
            .is_some_and(|(_, trace)| matches!(trace.state, State::InUse | State::Expired))
    }

    pub fn commit(&mut self, parts: &[BasePart], members: &Members) {
        for BasePart { blob, .. } in parts {
            self.begin(&(blob.0..blob.0 + 1), members, &[]);
            if let Some((_, trace)) = self.runs.range_mut(..=blob.0).next_back()
                && trace.state != State::InUse
            {
                (trace.state, trace.members) = (State::InUse, trace.members.union(members));
            }
        }
    }

    pub fn give_up(&mut self, parts: &[BasePart], fate: Fate) -> Vec<Range<u64>> {
        let runs = parts.iter().filter_map(|part| self.run_of(part.blob));
        let runs = BTreeSet::from_iter(runs.map(|(first, trace)| (first, trace.end)));
        for (first, _) in &runs {
            match fate {
                Fate::Removed => _ = self.runs.remove(first),
                Fate::Expired => {
                    self.runs.entry(*first).and_modify(|trace| trace.state = State::Expired);
                }
            }
        }
        runs.into_iter().map(|(first, end)| first..end).collect()
    }

    pub fn erase(&mut self, members: &Members) -> Vec<Range<u64>> {
        let has_any = |_: &u64, trace: &mut Trace| {
            trace.state != State::InUse && members.intersects(&trace.members)
        };
        self.runs.extract_if(.., has_any).map(|(first, trace)| first..trace.end).collect()
    }

    pub fn into_runs(self) -> Vec<Range<u64>> {
        self.runs.into_iter().map(|(first, trace)| first..trace.end).collect()
    }
}
