//! Which outputs are asked whose a data set's files are.
//!
//! The newest one with the data set's latest sample sheet *leads*. No other takes its place, so removing an output
//! never changes whose a file is. The others are heard too, and can only dispute what it says.

use sluice_protocol::{AlikeJobs, Descendant, Descendants, JobId, LatestSheet, NamedBy};
use std::collections::{BTreeSet, HashSet};

pub(super) struct Witnesses<'a> {
    /// The newest comes first.
    outputs: Vec<&'a Descendant>,
    pub sheet: Option<LatestSheet>,
    unrecorded: &'a [AlikeJobs],
}

impl<'a> Witnesses<'a> {
    /// The outputs whose names count for this user, or else only the one that she has `chosen`.
    pub fn new(all: &'a Descendants, chosen: Option<JobId>, user: &str) -> Witnesses<'a> {
        let can_tell = |job: &&Descendant| {
            let is_there = job.is_committed && job.is_readable && !job.is_lost;
            let counts = chosen.map_or(job.is_trusted || job.user == user, |id| id == job.job);
            job.is_of_dataset == Some(true) && is_there && !job.is_subset && counts
        };
        Witnesses {
            outputs: all.jobs.iter().rev().filter(can_tell).collect(),
            sheet: all.latest_sheet.filter(|_| chosen.is_none()),
            unrecorded: if chosen.is_none() { &all.unrecorded } else { &[] },
        }
    }

    /// The jobs of an earlier release that may have had a sheet, which none of these outputs can show. Each comes
    /// with an output of theirs that does not stand for the data set, if one is left.
    pub fn unheard(&self, heard: &BTreeSet<JobId>) -> Vec<(&'a AlikeJobs, Option<&'a Descendant>)> {
        let is_unheard = |alike: &&AlikeJobs| match alike.is_subset {
            true => heard.is_empty(),
            false => !alike.jobs.iter().any(|job| heard.contains(job)),
        };
        let with_output = |alike: &'a AlikeJobs| {
            let mut others = self.outputs.iter().copied().filter(|job| !job.stands_for_dataset);
            (alike, others.find(|job| alike.jobs.binary_search(&job.job).is_ok()))
        };
        self.unrecorded.iter().filter(is_unheard).map(with_output).collect()
    }

    /// Those whose options may have the sheet that counts, the best first. A job without one does not hide that of an
    /// earlier release.
    pub fn with_sheet(&self, leading: Option<&Descendant>) -> impl Iterator<Item = JobId> {
        let first = leading.filter(|job| job.names != NamedBy::Files);
        let is_settled = first.is_some_and(|job| job.names != NamedBy::Unrecorded);
        let old = self.unrecorded.iter().filter(|_| !is_settled).filter_map(|alike| {
            self.outputs.iter().map(|job| job.job).find(|job| alike.jobs.binary_search(job).is_ok())
        });
        first.map(|job| job.job).into_iter().chain(BTreeSet::from_iter(old).into_iter().rev())
    }

    /// Those that could lead, the best first.
    pub fn fit_to_lead(&self) -> Vec<&'a Descendant> {
        let is_fit = |job: &&Descendant| {
            // Only the sheet may have told that a readmitted sample has a part of some file.
            let hides_somebody = job.omits_readmitted && matches!(job.names, NamedBy::Sheet(_));
            let is_current = self.sheet.is_none_or(|sheet| match sheet.names {
                NamedBy::Unrecorded => job.job >= sheet.job && job.stands_for_dataset,
                names => job.names == names,
            });
            is_current && !hides_somebody
        };
        self.outputs.iter().copied().filter(is_fit).collect()
    }

    /// Those that may have other names than the leading one, each with whether that has *overruled* it: a
    /// later sheet is meant to correct what a job has taken from the headers.
    pub fn beside(&self, leading: &Descendant) -> Vec<(&'a Descendant, bool)> {
        let is_alike = |job: &&&Descendant| match leading.names {
            NamedBy::Unrecorded => job.job == leading.job,
            names => job.names == names,
        };
        // A look at some regions does not overrule the nights.
        let whole = self.outputs.iter().filter(is_alike).find(|job| job.stands_for_dataset);
        let (mut heard, mut others) = (HashSet::new(), Vec::new());
        for &job in self.outputs.iter().filter(|job| !is_alike(job)) {
            let is_overruled = match job.stands_for_dataset {
                true => whole.is_some_and(|whole| job.job < whole.job),
                false => job.job < leading.job,
            };
            let has_news = match job.names {
                NamedBy::Unrecorded => true,
                NamedBy::Files if is_overruled => false,
                names => heard.insert((names, is_overruled, &job.kind)),
            };
            others.extend(has_news.then_some((job, is_overruled)));
        }
        others
    }
}
