//! Why a job takes as long as it does, in plain words. The terminal and the page show the same
//! ones.

use serde::Serialize;
use sluice_protocol::units::{show_bytes, show_seconds};
use sluice_protocol::*;

/// Less than this part of the job's time is not worth a figure.
const NEGLIGIBLE: f64 = 0.005;
/// A second or third cause is named in the verdict if it took this part of the time.
const TELLING: f64 = 0.2;
/// A late wave is named if it was late by this part.
const LATE: f64 = 0.1;

/// One row of the table of where a job's time went.
#[derive(Debug, Serialize)]
pub struct TimeRow {
    /// How far the job had come.
    pub step: &'static str,
    /// For how long it waited.
    pub seconds: f64,
    /// What for.
    pub why: String,
}

/// Rows that add up to the time from the submission until now, or until the commit or the delivery
/// as far as the trace has those.
pub(crate) fn time_rows(status: &JobStatus, trace: Option<&JobTrace>) -> Vec<TimeRow> {
    let JobReport { account: Some(account), elapsed_s, .. } = &status.report else {
        return Vec::new();
    };
    let row = |step, seconds, why: &str| TimeRow { step, seconds, why: why.into() };
    let (small, large): (Vec<_>, Vec<_>) =
        account.parts.iter().partition(|part| part.seconds < NEGLIGIBLE * elapsed_s);
    let mut rows = Vec::from_iter(large.iter().map(|it| row(step(it.step), it.seconds, &why(it))));
    if !small.is_empty() {
        rows.push(row("other", small.iter().map(|part| part.seconds).sum(), "shorter waits"));
    }
    if let Some(&JobTrace { ended_s: Some(ended_s), delivered_s, .. }) = trace
        && status.state == JobState::Committed
    {
        rows.push(row("commit", ended_s - elapsed_s, "the schedulers recorded the output"));
        let delivery = |end_s| row("delivery", end_s - ended_s, "the workers wrote or sent it");
        rows.extend(delivered_s.map(delivery));
    }
    rows
}

/// The limits first, then the bound, then what more hardware would save, then anything amiss.
pub(crate) fn sentences(status: &JobStatus) -> Vec<String> {
    let JobStatus { state, report, names, message, .. } = status;
    let is_over = match state {
        JobState::Running if message.is_some() => {
            return vec!["It is stalled, so its end cannot be foreseen.".into()];
        }
        JobState::Running => false,
        JobState::Committed => true,
        JobState::Queued | JobState::Failed | JobState::Cancelled => return Vec::new(),
    };
    let Some(account) = report.account.as_ref().filter(|it| !it.parts.is_empty()) else {
        let unknown = format!("It took {}.", show_seconds(report.elapsed_s));
        return is_over.then_some(unknown).into_iter().collect();
    };
    let whole_s = report.elapsed_s + report.remaining_s.unwrap_or(0.0);
    let link = &report.busiest_link.as_ref().map_or("the switch".into(), ToString::to_string);
    let mut sentences = vec![limits(account, report.elapsed_s, link)];
    if let Some((wave, part)) = &account.late_wave
        && part.seconds >= LATE * whole_s
    {
        let keys = names.waves.get(*wave as usize).map(|keys| format!(" ({keys})"));
        sentences.push(format!(
            "Wave {}{} closed {} after its share of the input was mapped: it waited for {}.",
            wave + 1,
            keys.unwrap_or_default(),
            show_seconds(part.seconds),
            input(part)
        ));
    }
    match report.bound_s.zip(account.bounds.as_ref()) {
        Some(_) if !is_over && report.remaining_s.is_none() => {
            sentences.push("It is taking longer than was foreseen, so its end is not known.".into())
        }
        Some((bound_s, bounds)) => {
            sentences.extend(against_bound(whole_s, bound_s, bounds, link, is_over))
        }
        None if is_over => sentences.push(format!("It took {}.", show_seconds(whole_s))),
        None => {}
    }
    let full_s = account.by_cause().into_iter().find(|it| it.0 == Cause::Switch).map(|it| it.1);
    if let Some((full_s, bounds)) = full_s.zip(account.bounds.as_ref())
        && full_s > (2.0 * bounds.crossing_s).max(TELLING * whole_s)
    {
        sentences.push(
            "Its transfers ran far below the rate of a port: they were very short, or disks were \
             slow, or `port-rate` is set too high."
                .into(),
        );
    }
    for SickWorker { worker, symptom } in &report.sick_workers {
        sentences.push(format!("{worker} was given less work, because {symptom}."));
    }
    let has_had_other_leaders = account.parts.iter().any(|part| part.cause == Cause::LeaderChange);
    if report.reused_bytes > 0 && has_had_other_leaders {
        sentences.push(format!(
            "The workers had the pileups of {} of its {} of input when this leader took over, from \
             earlier jobs or from this one.",
            show_bytes(report.reused_bytes),
            show_bytes(report.input_bytes)
        ));
    } else if report.reused_bytes > 0 {
        sentences.push(format!(
            "{} of its {} of input was not read again, because the workers had kept its pileups.",
            show_bytes(report.reused_bytes),
            show_bytes(report.input_bytes)
        ));
    }
    if report.remapped_bytes as f64 > NEGLIGIBLE * report.input_bytes as f64 {
        sentences.push(format!(
            "{} of input had to be mapped again.",
            show_bytes(report.remapped_bytes)
        ));
    }
    sentences
}

/// Names the causes that took most of the time.
fn limits(account: &Account, elapsed_s: f64, link: &str) -> String {
    let causes = account.by_cause().into_iter().enumerate();
    let telling = causes.filter(|(place, it)| *place == 0 || it.1 >= TELLING * elapsed_s);
    let describe = |(_, (cause, seconds))| {
        let parts = account.parts.iter().filter(|part| part.cause == cause);
        let largest = parts.max_by(|a, b| a.seconds.total_cmp(&b.seconds));
        let largest = largest.expect("the cause is that of some part");
        let why = match cause {
            Cause::Finishing => "the steps after the maps ran with slots to spare".into(),
            _ => why(largest),
        };
        (name(largest, link), format!("for {}, {why}", show_seconds(seconds)))
    };
    let (names, reasons): (Vec<_>, Vec<_>) = telling.map(describe).unzip();
    format!("Limited by {}: {}.", names.join(" and "), reasons.join("; "))
}

fn name<'l>(part: &TimePart, link: &'l str) -> &'l str {
    match part.cause {
        Cause::Queue => "the queue",
        Cause::LeaderChange => "a change of leader",
        Cause::Mapping => "mapping",
        Cause::LateWorkers => "late workers",
        Cause::Attachments => "its attachments",
        Cause::RemoteReads => "remote reads",
        Cause::OtherJobs => "other jobs",
        Cause::UnsplittableFile => "a file that cannot be split",
        Cause::UnsortedFile => "an unsorted file",
        Cause::Holder => "where the input lies",
        Cause::Straggler => "a straggler",
        Cause::SickWorker => "a sick worker",
        Cause::LostWork => "lost work",
        Cause::Stall if part.lack == Some(Lack::FileChecks) => "the check of its files",
        Cause::Stall => "a stall",
        Cause::Switch => link,
        Cause::LargePartition => "a large partition",
        Cause::Finishing => match part.step {
            Step::Broadcast => "the broadcast",
            Step::Shuffle => "the reducers' ports",
            Step::Reduce => "reducing",
            Step::Copy => "copying the output",
            _ => "its stages",
        },
    }
}

fn step(step: Step) -> &'static str {
    match step {
        Step::Start => "start",
        Step::Map => "map",
        Step::Flush => "flush",
        Step::EarlyStages => "early stages",
        Step::Broadcast => "broadcast",
        Step::StageMap => "stage map",
        Step::Shuffle => "shuffle",
        Step::Reduce => "reduce",
        Step::Copy => "second copy",
    }
}

fn why(part: &TimePart) -> String {
    let on = |words: &str| part.worker.as_ref().map_or(String::new(), |it| format!("{words}{it}"));
    let is_mapping = part.step == Step::Map;
    match part.cause {
        Cause::Queue => "it waited for its turn".into(),
        Cause::LeaderChange => "it was with an earlier leader, or had none".into(),
        Cause::Mapping if is_mapping => "the workers were mapping".into(),
        Cause::LateWorkers => format!("workers had started late or not yet{}", on(", such as ")),
        Cause::Attachments => format!("workers lacked its attachments{}", on(", such as ")),
        Cause::RemoteReads => "workers waited for input from others".into(),
        Cause::OtherJobs if is_mapping => "other jobs had the threads or the slots".into(),
        Cause::OtherJobs => "other jobs had the slots".into(),
        Cause::SickWorker if !is_mapping => format!("a port or a disk was slow{}", on(" on ")),
        Cause::UnsplittableFile
        | Cause::UnsortedFile
        | Cause::Holder
        | Cause::Straggler
        | Cause::SickWorker => format!("idle workers waited for {}", input(part)),
        Cause::LostWork => format!("work was lost{}", on(" with ")),
        Cause::Stall => match (part.lack, &part.file) {
            (Some(Lack::Holder), Some(file)) => {
                format!("it waited for a holder of input such as {file}")
            }
            (Some(lack), _) => lacked(lack).into(),
            (None, Some(file)) => format!("it could not go on with {file}"),
            (None, None) if part.worker.is_some() => {
                format!("it waited to compare the input's copies{}", on(" on "))
            }
            (None, None) => "it could not go on, and the cause was not recorded".into(),
        },
        Cause::Switch if is_mapping => "the slots were full, and fell behind the maps".into(),
        Cause::Switch => "the slots were full".into(),
        Cause::LargePartition => {
            let (number, share) = part.partition.unwrap_or_default();
            let percent = 100.0 * share;
            format!(
                "it waited for partition {number}{}, with {percent:.0}% of the shuffle",
                on(" on ")
            )
        }
        Cause::Mapping | Cause::Finishing => format!("slots were free{}", on("; it waited for ")),
    }
}

fn lacked(lack: Lack) -> &'static str {
    match lack {
        Lack::Room => "it lacked room for a copy",
        Lack::Worker => "it lacked a worker to run it, or to hold a copy",
        Lack::Holder => "it waited for a holder or a copy of its input or its store",
        Lack::Attachments => "it waited for copies of its attachments",
        Lack::Network => "workers that it needed could not reach each other",
        Lack::Storage => "splits from S3 were slow to be read or mapped",
        Lack::Success => "its tasks or its transfers kept failing",
        Lack::FileChecks => "it waited for holders to say whether its files had changed",
    }
}

/// The input that a part waited for.
fn input(TimePart { cause, worker, file, .. }: &TimePart) -> String {
    let (file, worker) =
        (file.as_deref().unwrap_or("input"), worker.as_deref().unwrap_or("a worker"));
    match cause {
        Cause::UnsplittableFile => format!("{file}, which cannot be split, on {worker}"),
        Cause::UnsortedFile => format!("{file}, which is unsorted, on {worker}"),
        Cause::LateWorkers => format!("{worker} to start, and map {file}"),
        Cause::SickWorker => format!("{file} on {worker}, which is sick"),
        Cause::LostWork => format!("{file}, after {worker} had left"),
        Cause::Straggler => format!("the last splits, such as that of {file} on {worker}"),
        _ => format!("{file} and what else {worker} holds"),
    }
}

fn against_bound(
    whole_s: f64,
    bound_s: f64,
    bounds: &Bounds,
    link: &str,
    is_over: bool,
) -> Vec<String> {
    let time =
        format!("It {} {}", if is_over { "took" } else { "should take" }, show_seconds(whole_s));
    if bound_s < 0.001 {
        return vec![format!("{time}; the lower bound is under a millisecond.")];
    }
    let [bound, mapping, crossing] =
        [bound_s, bounds.mapping_s, bounds.crossing_s].map(show_seconds);
    let mut sentences = vec![format!(
        "{time}, {:.2} times the lower bound of {bound}. Mapping alone needs {mapping}, and \
         {link} alone {crossing}.",
        whole_s / bound_s
    )];
    sentences.extend(bounds.unsplittable_file.as_ref().map(|file| {
        format!(
            "Mapping needs so long because one thread has to map all of a file such as {file}. \
             Compress with bgzip, not gzip, and it can be split."
        )
    }));
    let saving = |saved_s: f64| match saved_s / whole_s {
        part if part >= NEGLIGIBLE => {
            format!("{} ({:.0}%)", show_seconds(saved_s), 100.0 * part.min(1.0))
        }
        _ => "nothing".into(),
    };
    sentences.push(format!(
        "By the bound, twice the slots would {} {}, and twice the workers {}.",
        if is_over { "have saved" } else { "save" },
        saving(bounds.twice_the_slots_saves_s),
        saving(bounds.twice_the_workers_saves_s),
    ));
    sentences
}
