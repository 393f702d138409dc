//! What is wrong with a cluster. The page, the command line and the metrics behind the alerts all take it from here.

use crate::show::{self, count, on_one_line};
use serde::Serialize;
use sluice_protocol::{ClusterStatus, DatasetSummary, JobState, JobStatus};
use std::cmp::Reverse;

/// So many data sets or jobs are named in one line.
const NAMED: usize = 5;

/// How a data set's copies stand, from the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Safety {
    /// It has all of its copies.
    Whole,
    /// It has those at which it was confirmed, and gets the others in idle slots.
    AwaitsThirdCopies,
    /// It seems to have fewer, but a new leader has yet to hear from some workers.
    Unknown,
    /// Some part has fewer than it was confirmed at.
    AtRisk,
    /// Some part is on no worker that is up.
    Unreadable,
}

impl Safety {
    /// That of a data set's files or of its cohort stores, whichever is worse.
    pub fn of(dataset: &DatasetSummary) -> Safety {
        Safety::of_files(dataset).max(Safety::of_stores(dataset))
    }

    fn of_files(dataset: &DatasetSummary) -> Safety {
        let DatasetSummary { files, copies, needed_copies, wanted_copies, .. } = *dataset;
        let safety = (files > 0).then(|| Safety::of_copies(copies, needed_copies, wanted_copies));
        safety.unwrap_or(Safety::Whole).as_far_as_known(dataset)
    }

    fn of_stores(dataset: &DatasetSummary) -> Safety {
        let each = dataset.stores.iter().filter(|store| store.batches > 0).map(|store| {
            Safety::of_copies(store.copies, store.wanted_copies.min(2), store.wanted_copies)
        });
        each.max().unwrap_or(Safety::Whole).as_far_as_known(dataset)
    }

    fn as_far_as_known(self, dataset: &DatasetSummary) -> Safety {
        if dataset.awaits_workers { self.min(Safety::Unknown) } else { self }
    }

    fn of_copies(copies: u32, needed: u8, wanted: u8) -> Safety {
        match copies {
            0 if needed > 0 => Safety::Unreadable,
            _ if copies < needed.into() => Safety::AtRisk,
            _ if copies < wanted.into() => Safety::AwaitsThirdCopies,
            _ => Safety::Whole,
        }
    }
}

/// How soon somebody must act.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Work goes on, or only one user's does not.
    Warning,
    /// Data is lost, wrong, or one fault from being lost.
    Critical,
}

/// Something that is wrong.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Problem {
    /// How soon somebody must act.
    pub severity: Severity,
    /// What it is, and what to do.
    pub what: String,
}

impl Problem {
    fn warning(what: String) -> Problem {
        Problem { severity: Severity::Warning, what }
    }

    fn critical(what: String) -> Problem {
        Problem { severity: Severity::Critical, what }
    }
}

/// All that is wrong with a cluster, as far as one caller may see it, the worst first.
pub fn problems(
    cluster: &ClusterStatus,
    datasets: &[DatasetSummary],
    jobs: &[JobStatus],
) -> Vec<Problem> {
    let of_nodes = show::scheduler_warnings(cluster).chain(show::worker_warnings(cluster));
    let mut problems = of_work(datasets, jobs);
    problems.extend(of_nodes.map(Problem::warning));
    problems.sort_by_key(|problem| Reverse(problem.severity));
    problems
}

/// Those of them that concern no node.
pub fn of_work(datasets: &[DatasetSummary], jobs: &[JobStatus]) -> Vec<Problem> {
    let sets = |is_meant: &dyn Fn(&DatasetSummary) -> bool| {
        let meant = datasets.iter().filter(|dataset| is_meant(dataset));
        named(Vec::from_iter(meant.map(|dataset| dataset.name.clone())), "data set")
    };
    let numbers = |jobs: Vec<&JobStatus>| {
        named(Vec::from_iter(jobs.iter().map(|status| status.job.to_string())), "job")
    };
    let has_lost_only_a_store = |dataset: &DatasetSummary| {
        Safety::of_stores(dataset) == Safety::Unreadable
            && Safety::of_files(dataset) != Safety::Unreadable
    };
    let all = [
        sets(&|dataset| Safety::of_files(dataset) == Safety::Unreadable).map(|names| {
            Problem::critical(format!(
                "{names} cannot be read in full: some part is on no worker that is up; bring the \
                 workers or their disks back, and see `sluice data ls`"
            ))
        }),
        sets(&has_lost_only_a_store).map(|names| {
            Problem::critical(format!(
                "a cohort store of {names} cannot be read in full: some part is on no worker that is up; \
                 bring the workers or their disks back, or else a run with its options needs the files"
            ))
        }),
        sets(&|dataset| Safety::of(dataset) == Safety::AtRisk).map(|names| {
            Problem::critical(format!(
                "{names} may not survive another fault: some part has too few copies; see `sluice data ls`"
            ))
        }),
        sets(&|dataset| Safety::of(dataset) == Safety::Unknown).map(|names| {
            Problem::warning(format!(
                "the copies of {names} are not known until the workers have rejoined the leader"
            ))
        }),
        sets(&|dataset| dataset.differing_files > 0).map(|names| {
            Problem::critical(format!(
                "in {names} the copies of a file differ; `sluice data ls NAME` names the jobs that read them"
            ))
        }),
        numbers(undelivered(jobs)).map(|names| {
            Problem::warning(format!("the changes of {names} are not known to be delivered"))
        }),
        numbers(held_up(jobs)).map(|names| {
            Problem::warning(format!("{names} cannot go on; `sluice jobs` says what it waits for"))
        }),
    ];
    all.into_iter().flatten().collect()
}

/// A job's output among the data sets.
pub fn output_of<'a>(
    status: &JobStatus,
    datasets: &'a [DatasetSummary],
) -> Option<&'a DatasetSummary> {
    datasets.iter().find(|dataset| Some(&dataset.name) == status.output.as_ref())
}

/// What is wrong with a job's `output`, or with its delivery.
pub fn of_job(status: &JobStatus, output: Option<&DatasetSummary>) -> Vec<Problem> {
    let copies = output.and_then(|output| match Safety::of(output) {
        Safety::Unreadable => {
            Some("its output cannot be read: some part is on no worker that is up")
        }
        Safety::AtRisk => {
            Some("its output may not survive another fault: some part has too few copies")
        }
        Safety::Unknown | Safety::AwaitsThirdCopies | Safety::Whole => None,
    });
    let delivery = awaits_delivery(status).then(|| {
        format!(
            "its changes are not known to be delivered; unless that is going on, run `sluice wait {} \
             -o DIR`, or else the next night will list them",
            status.job
        )
    });
    let copies = copies.map(|what| Problem::critical(what.into()));
    copies.into_iter().chain(delivery.map(Problem::warning)).collect()
}

fn awaits_delivery(status: &JobStatus) -> bool {
    status.state == JobState::Committed
        && status.tells_changes
        && status.delivered == Some(false)
        && !status.is_made_up_for
        && status.output.is_some()
}

/// The nights whose changes await their delivery, and which no later night has made up for.
pub(crate) fn undelivered(jobs: &[JobStatus]) -> Vec<&JobStatus> {
    jobs.iter().rev().filter(|status| awaits_delivery(status)).collect()
}

pub(crate) fn held_up(jobs: &[JobStatus]) -> Vec<&JobStatus> {
    let running = jobs.iter().filter(|status| status.state == JobState::Running);
    running.filter(|status| status.message.is_some()).collect()
}

fn named(names: Vec<String>, noun: &str) -> Option<String> {
    let listed = |names: &[String]| on_one_line(&names.join(", "));
    match names.split_at(names.len().min(NAMED)) {
        ([], _) => None,
        ([name], _) => Some(format!("the {noun} {}", on_one_line(name))),
        (all, []) => Some(format!("the {noun}s {}", listed(all))),
        (first, _) => {
            Some(format!("{}, such as {},", count(names.len() as u64, noun), listed(first)))
        }
    }
}
