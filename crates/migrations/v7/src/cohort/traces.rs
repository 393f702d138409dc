//! Every blob that has been made for a store, so that an erasure misses none.
//!
//! Each job on a store takes the ids of its blobs from runs that are its alone, and the log is told
//! whose records those blobs may have. A run is remembered after its blobs have gone to the trash, and
//! also if they were never committed.
//!
//! A log that was lost may have committed those. So they are given up only for a withdrawal that concerns
//! them: the erasure of one of their members, or the end of one of their other `Source`s.

use super::MemberKey;
use crate::protocol::encoding::since;
use crate::protocol::{BasePart, BlobId, JobId, MemberId, Members};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// So many runs are remembered besides those in use. The blobs of one that is forgotten leave a trash
/// only when their time there is up.
const REMEMBERED: usize = 4096;

/// What becomes of blobs that leave the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fate {
    /// They are deleted, as a user has wished.
    Removed,
    /// They go to the trash, since a log that is rolled back may name them.
    Expired,
}

/// Something that a job's blobs tell of, and that no erasure of a member covers until they are committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Source {
    /// A file that is to become a member.
    File(MemberKey),
    /// An output, of which a version may name a withdrawn label. Only version 6 has noted these.
    Output(JobId),
    /// The job whose output they are to be, if that may name a withdrawn label.
    Night(JobId),
}

/// The runs, by their first ids.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traces {
    pub runs: BTreeMap<u64, Trace>,
    pub begun: u64,
    /// So many were begun before the latest cold start. Only those can be committed in a history that is lost.
    #[serde(with = "since::Field::<7>")]
    pub in_doubt: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    pub end: u64,
    pub members: Members,
    pub state: State,

    /// How many were begun before it.
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum State {
    Uncommitted(Vec<Source>),
    /// It is uncommitted, and one of its sources has been removed.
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

    /// Takes back every withdrawal of an uncommitted run.
    pub fn reprieve(&mut self) {
        for trace in self.runs.values_mut().filter(|trace| trace.state == State::Withdrawn) {
            trace.state = State::Uncommitted(Vec::new());
        }
    }

    /// Withdraws the other tries of a night that has ended, unless one may be its output in a history that is lost.
    pub fn end_night(&mut self, job: JobId) {
        for trace in self.runs.values_mut().filter(|trace| trace.number >= self.in_doubt) {
            if matches!(&trace.state, State::Uncommitted(all) if all == &[Source::Night(job)]) {
                trace.state = State::Withdrawn;
            }
        }
    }

    /// Takes the runs that have been begun so far to be committed in a history that is lost. They then go as they would
    /// there: with their own output, or with one of their members. Returns the members that they were to add.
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

    /// Lets the runs that are in doubt stay though their nights fail.
    pub fn outlive_nights(&mut self) {
        for Trace { state, .. } in self.runs.values_mut().filter(|it| it.number < self.in_doubt) {
            if let State::Uncommitted(sources) = state {
                sources.retain(|source| !matches!(source, Source::Night(_)));
            }
        }
    }

    /// The members of all runs.
    pub fn members(&self) -> Members {
        self.runs.values().fold(Members::default(), |all, trace| all.union(&trace.members))
    }

    /// Those whose records a blob may have.
    pub fn members_of(&self, blob: BlobId) -> Members {
        self.run_of(blob).map(|(_, trace)| trace.members.clone()).unwrap_or_default()
    }

    pub fn is_withdrawn(&self, blob: BlobId) -> bool {
        self.run_of(blob).is_some_and(|(_, trace)| trace.state == State::Withdrawn)
    }

    pub fn withdrawn(&self) -> impl Iterator<Item = Range<BlobId>> {
        let runs = self.runs.iter().filter(|(_, trace)| trace.state == State::Withdrawn);
        runs.map(|(first, trace)| BlobId(*first)..BlobId(trace.end))
    }

    /// How many sources are remembered.
    pub fn sources(&self) -> usize {
        let count = |trace: &Trace| match &trace.state {
            State::Uncommitted(sources) => sources.len(),
            _ => 0,
        };
        self.runs.values().map(count).sum()
    }

    pub fn was_committed(&self, blob: BlobId) -> bool {
        self.run_of(blob)
            .is_some_and(|(_, trace)| matches!(trace.state, State::InUse | State::Expired))
    }

    /// Notes the blobs of a new batch or version. One that is in no run gets its own.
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

    /// Notes that a batch or version is no longer in use, and returns its runs.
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

    /// Forgets and returns the runs that may have any of these members, who are in none that is in use.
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
