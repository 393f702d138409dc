//! The cluster's answers as text for people. The command line and the page take their judgements from
//! here, so that they cannot disagree.

use crate::TimeRow;
use crate::health::{self, Problem, Severity};
pub use sluice_protocol::units::show_seconds as seconds;
use sluice_protocol::units::{show_bytes, show_rate};
use sluice_protocol::*;
use std::collections::BTreeSet;
use time::UtcDateTime;

/// Escapes the control characters by which another user's text could command a terminal.
pub fn printable(text: &str) -> String {
    escaped(text, "\n\t")
}

/// Escapes all control characters, so that a user's text cannot begin a line of its own either.
pub fn on_one_line(text: &str) -> String {
    escaped(text, "")
}

fn escaped(text: &str, spared: &str) -> String {
    let mut escaped = String::new();
    for letter in text.chars() {
        match letter.is_control() && !spared.contains(letter) {
            true => escaped.extend(letter.escape_default()),
            false => escaped.push(letter),
        }
    }
    escaped
}

/// A job's state, and the reason for it.
pub fn headline(status: &JobStatus) -> String {
    let verb = match status.state {
        JobState::Failed => "",
        JobState::Cancelled => "was ",
        _ => "is ",
    };
    let line = format!("job {} ({}) {verb}{}", status.job, status.kind, state(status.state));
    match (&status.message, &status.output) {
        (Some(message), _) if status.state != JobState::Cancelled => {
            // A reason may quote lines of the user's, which must not pass for ours.
            format!("{line}: {}", message.replace('\n', "\n  | "))
        }
        _ if let Some(user) = &status.report.cancelled_by => {
            format!("{line} by {}", on_one_line(user))
        }
        (_, Some(output)) => format!("{line} as data:{output}"),
        _ => line,
    }
}

/// One line on how far a job has come. With the bar or the time before it, it fits 80 columns, and
/// a narrower terminal cuts off the least important part.
pub fn progress(status: &JobStatus) -> String {
    let JobStatus { report, names, .. } = status;
    if status.state == JobState::Queued || status.message.is_some() {
        return headline(status);
    }
    // The leader is not told what a first split is waiting for.
    if report.mapped_bytes == 0 && !names.preparation.is_empty() {
        return format!(
            "starting to map; a worker may first have to prepare {}",
            names.preparation
        );
    }
    let time_left =
        report.remaining_s.map(|remaining_s| format!("{} to go, ", roughly(remaining_s)));
    let percent = 100 * u128::from(report.mapped_bytes) / u128::from(report.input_bytes.max(1));
    let finished = match report.waves.len() {
        ..2 => format!("reduced {} of {}", report.reduced, report.partitions),
        all => {
            let finished = report.waves.iter().filter(|wave| wave.copied_s.is_some()).count();
            format!("finished {finished} of {all} waves")
        }
    };
    let input = show_bytes(report.input_bytes);
    format!("{}mapped {percent}% of {input}, {finished}", time_left.unwrap_or_default())
}

/// An estimate of a span of time.
fn roughly(span_s: f64) -> String {
    match span_s {
        ..120.0 => format!("{:.0} s", span_s.ceil()),
        ..7200.0 => format!("{:.0} min", span_s / 60.0),
        _ => seconds(span_s),
    }
}

/// What whoever uses a job's output must know about its input.
pub fn doubts(report: &JobReport) -> Vec<String> {
    let unproved = (!report.unproved_copies.is_empty()).then(|| {
        let copies = report.unproved_copies.join(", ");
        format!("these copies were unproved at the commit, as they could not be read: {copies}")
    });
    let unchecked = (!report.unchecked_files.is_empty()).then(|| {
        let files = report.unchecked_files.join(", ");
        format!("these files count as they were adopted, and no holder could be asked whether they have changed: {files}")
    });
    let differing = report.differing_files.values().cloned();
    differing
        .chain(report.absent.warning())
        .chain(unproved)
        .chain(unchecked)
        .map(|it| on_one_line(&it))
        .collect()
}

/// The [`doubts`], and then the job's own warnings.
pub fn all_warnings(report: &JobReport) -> Vec<String> {
    doubts(report).into_iter().chain(report.warnings.iter().map(|what| on_one_line(what))).collect()
}

/// All that is known of a job.
pub fn status(status: &JobStatus) -> String {
    let report = &status.report;
    let sick = report.sick_workers.iter();
    let sick =
        sick.map(|SickWorker { worker, symptom }| format!("\n  {worker} is sick: {symptom}"));
    let doubts = doubts(report).into_iter().map(|what| format!("\n  warning: {what}"));
    let bad = report.bad_files.0.values().filter(|_| !status.state.is_final());
    let bad = bad.map(|reason| format!("\n  bad file: {}", on_one_line(reason)));
    let headline =
        headline(status) + &String::from_iter(sick.chain(doubts).chain(bad)) + &warnings(report);
    match status.state {
        JobState::Committed => {
            format!(
                "{headline}\n{}{}{}",
                table(2, figures(report)),
                counters(report),
                stages(status)
            )
        }
        JobState::Running if status.message.is_none() => {
            format!("{headline}\n  {}\n{}", progress(status), stages(status))
        }
        _ => format!("{headline}\n"),
    }
}

/// For a plan of several stages, how far each stage has come, and when each wave passed each step.
pub fn stages(JobStatus { report, names, .. }: &JobStatus) -> String {
    if report.stages.len() < 2 {
        return String::new();
    }
    let name = |names: &[String], index: usize| {
        names.get(index).cloned().unwrap_or_else(|| (index + 1).to_string())
    };
    let stages = report.stages.iter().enumerate().map(|(index, stage)| {
        let shuffled =
            format!("{} of {}", show_bytes(stage.delivered_bytes), show_bytes(stage.bytes));
        let reduced = format!("{} of {}", stage.reduced, report.partitions);
        [name(&names.stages, index), shuffled, stage.reducers.to_string(), reduced]
    });
    let waves = report.waves.iter().enumerate().map(|(index, wave)| {
        let WaveReport { mapped_s, broadcast_s, shuffled_s, reduced_s, copied_s, .. } = *wave;
        let at = |time_s: Option<f64>| time_s.map_or("-".into(), seconds);
        [
            name(&names.waves, index),
            at(mapped_s),
            at(broadcast_s),
            at(shuffled_s),
            at(reduced_s),
            at(copied_s),
        ]
    });
    let direct = match report.direct_waves {
        0 => String::new(),
        waves => format!("  {} left the stages for one shuffle.\n", count(waves, "wave")),
    };
    format!(
        "\n{}\n{}{direct}",
        headed(["STAGE", "SHUFFLED", "REDUCERS", "REDUCED"], stages),
        headed(["WAVE", "MAPPED", "BROADCAST", "SHUFFLED", "REDUCED", "COPIED"], waves),
    )
}

fn figures(report: &JobReport) -> Vec<[String; 2]> {
    let done_at = |at_s: Option<f64>| {
        at_s.map_or(String::new(), |at_s| format!(", done at {}", seconds(at_s)))
    };
    let moved = |purpose| {
        let of = |sums: &std::collections::BTreeMap<Purpose, u64>| {
            sums.get(&purpose).copied().unwrap_or(0)
        };
        format!("{} in {}", show_bytes(of(&report.bytes)), count(of(&report.transfers), "transfer"))
    };
    let mut time = seconds(report.elapsed_s);
    if let Some(bound_s) = report.bound_s.filter(|bound_s| *bound_s >= 0.001) {
        time += &format!(
            ", {:.2} times the lower bound of {}",
            report.elapsed_s / bound_s,
            seconds(bound_s)
        );
    }
    let mapped_bytes = report.input_bytes.saturating_sub(report.reused_bytes);
    let (input, mappers) = (show_bytes(mapped_bytes), count(report.mappers, "worker"));
    let (flushed, map_outputs) =
        (show_bytes(report.flushed_bytes), count(report.map_outputs, "map output"));
    let (partitions, reducers) =
        (count(report.partitions, "partition"), count(report.reducers, "worker"));
    let mapped_at = done_at(report.mapped_s);

    let mut rows = vec![("time", time)];
    rows.push(("map", format!("{input} on {mappers}, to {flushed} in {map_outputs}{mapped_at}")));
    if report.bytes.contains_key(&Purpose::Broadcast) {
        rows.push(("broadcast", moved(Purpose::Broadcast)));
    }
    if report.bytes.contains_key(&Purpose::RemoteRead) {
        rows.push(("remote reads", moved(Purpose::RemoteRead)));
    }
    if report.reused_bytes > 0 {
        let (bytes, files) =
            (show_bytes(report.reused_bytes), count(report.reused_files, "whole file"));
        rows.push(("reused", format!("the pileups of {bytes}, with {files}")));
    }
    if let Some(StoreReport::Used { new_files, lacking_files }) = report.store {
        rows.push((
            "cohort store",
            format!("took in {}", count(new_files.saturating_sub(lacking_files), "file")),
        ));
    }
    if let Some(base) = report.base {
        let (job, settled, all) = (base.job, base.settled_labels, base.labels);
        rows.push(("built on", format!("job {job}, for {settled} of {all} samples")));
    }
    if report.remapped_bytes > 0 {
        rows.push(("mapped again", show_bytes(report.remapped_bytes)));
    }
    rows.push(("shuffle", moved(Purpose::Shuffle) + &done_at(report.shuffled_s)));
    rows.push((
        "reduce",
        format!("{partitions} on {reducers}, to {}", show_bytes(report.output_bytes)),
    ));
    rows.push(("second copy", moved(Purpose::OutputCopy)));
    rows.into_iter().map(|(name, value)| [name.into(), value]).collect()
}

/// Where a job's time went.
pub fn time(rows: &[TimeRow]) -> String {
    if rows.is_empty() {
        return String::new();
    }
    let all_s: f64 = rows.iter().map(|row| row.seconds).sum();
    let all = TimeRow { step: "in all", seconds: all_s, why: String::new() };
    let rows = rows.iter().chain([&all]).map(|row| {
        let percent = format!("{:3.0}%", 100.0 * row.seconds / all_s.max(f64::MIN_POSITIVE));
        [row.step.into(), seconds(row.seconds), percent, row.why.clone()]
    });
    format!("\n{}", headed(["STEP", "TIME", "", "WHY"], rows))
}

/// Each problem, on a line of its own.
pub fn problems(problems: &[Problem]) -> String {
    let line = |Problem { severity, what }: &Problem| match severity {
        Severity::Critical => format!("critical: {what}\n"),
        Severity::Warning => format!("warning: {what}\n"),
    };
    problems.iter().map(line).collect()
}

/// Each of a job's warnings, after a line break.
pub fn warnings(report: &JobReport) -> String {
    report.warnings.iter().map(|what| format!("\n  warning: {}", on_one_line(what))).collect()
}

/// The job's own counters.
pub fn counters(report: &JobReport) -> String {
    table(2, report.counters.iter().map(|(name, sum)| [name.clone(), sum.to_string()]).collect())
}

const CALIBRATED: &str = "

These speeds are only calibrated: they know nothing of the disks or of this kind of job, and \
the times may be off
several times over. Run such a job once, on some megabytes a worker, and they will be measured.";

/// What `sluice plan` prints.
pub fn forecast(forecast: &Forecast) -> String {
    let rows = by_name(&forecast.shares, |share| &share.worker).map(|share| {
        let percent = 100.0 * share.bytes as f64 / forecast.input_bytes.max(1) as f64;
        let share_of_input = format!("{} ({percent:.1}%)", show_bytes(share.bytes));
        [share.worker.clone(), seconds(share.start_s), speed(share.speed), share_of_input]
    });
    let plan = match forecast.staged {
        Some(StagedForecast { stages, waves, shuffle_bytes }) => format!(
            "probably {stages} stages in {}, which shuffle about {}; the first maps decide",
            count(waves, "wave"),
            show_bytes(shuffle_bytes)
        ),
        None => "one shuffle".into(),
    };
    let link = forecast.narrowest_link.iter().map(|link| format!("\nnarrowest    {link}"));
    let plan = plan + &String::from_iter(link);
    let kept = match forecast.kept_bytes {
        0 => String::new(),
        bytes => format!(
            "\nkept         {}; if it cannot be reused with these options, expect {}",
            show_bytes(bytes),
            seconds(forecast.without_reuse_s)
        ),
    };
    format!(
        "{}\ninput        {}, with {:.3} bytes of map output a byte{kept}\nplan         {plan}\n\
         predicted    {}\nlower bound  {}{}",
        headed(["WORKER", "STARTS IN", "SPEED", "SHARE"], rows),
        show_bytes(forecast.input_bytes),
        forecast.selectivity,
        seconds(forecast.predicted_s),
        seconds(forecast.bound_s),
        if forecast.measured { "" } else { CALIBRATED }
    )
}

/// The list of jobs.
pub fn jobs(jobs: &[JobStatus]) -> String {
    let rows =
        jobs.iter().map(|JobStatus { job, user, kind, state: now, message, report, .. }| {
            let doubts = doubts(report);
            let note = message.as_ref().or(doubts.first());
            let note = note.and_then(|note| note.lines().next()).unwrap_or_default();
            let (input, time) = (show_bytes(report.input_bytes), seconds(report.elapsed_s));
            [
                job.to_string(),
                user.clone(),
                kind.clone(),
                state(*now).into(),
                input,
                time,
                note.into(),
            ]
        });
    headed(["JOB", "USER", "KIND", "STATE", "INPUT", "TIME", "NOTE"], rows)
}

/// The list of data sets, and the notes on them.
pub fn datasets(datasets: &[DatasetSummary]) -> String {
    let sorted = || by_name(datasets, |dataset| &dataset.name);
    let notes = sorted().flat_map(dataset_notes).map(|note| note + "\n");
    headed(["NAME", "OWNER", "FILES", "SIZE", "COPIES"], sorted().map(dataset_row))
        + &String::from_iter(notes)
        + &problems(&health::of_work(datasets, &[]))
}

pub(crate) fn dataset_row(dataset: &DatasetSummary) -> [String; 5] {
    let DatasetSummary { name, owner, files, bytes, copies, wanted_copies, .. } = dataset;
    let copies = match *copies < u32::from(*wanted_copies) {
        true if dataset.awaits_workers => "not yet known".into(),
        true => format!("{copies} of {wanted_copies}"),
        false if *files > 0 && dataset.on_shared_storage == *files => "shared".into(),
        false => copies.to_string(),
    };
    let shared = dataset.version.as_ref().map(|version| show_bytes(version.shared_bytes));
    let size =
        show_bytes(*bytes) + &shared.map_or(String::new(), |size| format!(" + {size} shared"));
    [name.clone(), owner.clone(), files.to_string(), size, copies]
}

pub(crate) fn dataset_notes(dataset: &DatasetSummary) -> impl Iterator<Item = String> {
    let DatasetSummary { name, incomplete, unproved_copies, differing_files, .. } = dataset;
    let differing = (*differing_files > 0).then(|| {
        let files = count(*differing_files, "file");
        format!("the copies of {files} differ; see `sluice data ls {name}`")
    });
    let unproved = (*unproved_copies > 0).then(|| format!("copies to hash: {unproved_copies}"));
    let one_rack = dataset
        .lacks_second_rack
        .then(|| "some of it has all its copies in one rack, so they count as one".into());
    let stand_ins = (dataset.stand_ins > 0)
        .then(|| format!("files with a stand-in for a missing copy: {}", dataset.stand_ins));
    let notes =
        [incomplete.clone(), differing, unproved, stand_ins, one_rack].into_iter().flatten();
    let notes = notes.chain(dataset.absent.warning());
    let notes = notes.chain(dataset.stores.iter().map(crate::show_stores::note));
    notes.map(move |note| format!("{name}: {}", on_one_line(&note)))
}

/// A data set's files, and where they are.
pub fn files(files: &[DataFile]) -> String {
    let rows = files.iter().map(|file @ DataFile { name, bytes, location, unproved, .. }| {
        let place = match location {
            Location::Adopted(_) if file.on_shared_storage => {
                let hashers = file.proved_copies().iter().map(|(worker, _)| worker.as_str());
                let readers = hashers.chain(file.next_readers.iter().map(String::as_str));
                format!("shared storage, read first by {}", Vec::from_iter(readers).join(" "))
            }
            Location::Adopted(_) => {
                let proved = file.proved_copies().iter().map(|it| it.0.clone());
                let waiting = unproved.copies.iter().map(|it| format!("{} (not hashed)", it.0));
                let differing = unproved.differing.iter().map(|it| format!("{it} (differs)"));
                let left_out = unproved
                    .left_out
                    .iter()
                    .map(|(worker, _)| format!("{worker} (differs, left out)"));
                Vec::from_iter(proved.chain(waiting).chain(differing).chain(left_out)).join(" ")
            }
            Location::Blocks(blocks) => count(blocks.len() as u64, "block"),
            Location::Shared(file) => file.path.clone(),
            Location::Archived => "imported, with no copy".into(),
        };
        [name.clone(), show_bytes(*bytes), place]
    });
    let differences = files.iter().filter_map(|file| {
        let readers = file.unproved.readers.iter();
        let readers =
            readers.map(|(job, worker)| format!("  job {job} read the copy on {worker}\n"));
        Some(format!("{}\n{}", on_one_line(&file.difference()?), String::from_iter(readers)))
    });
    headed(["NAME", "SIZE", "WHERE"], rows) + &String::from_iter(differences)
}

pub(crate) fn worker_state(worker: &WorkerStatus) -> &'static str {
    match worker {
        WorkerStatus { drained: true, .. } => "drained",
        WorkerStatus { up: false, .. } => "down",
        WorkerStatus { draining: true, .. } => "draining",
        WorkerStatus { symptom: Some(_), .. } => "sick",
        _ => "up",
    }
}

/// The schedulers, the workers and the slots, and what is amiss with them.
pub fn nodes(cluster: &ClusterStatus) -> String {
    let has_racks = cluster.workers.iter().any(|worker| worker.rack.is_some());
    let has_rates = cluster.workers.iter().any(|worker| worker.port_rate.is_some());
    let rows = by_name(&cluster.workers, |worker| &worker.name).map(|worker| {
        let state = worker_state(worker);
        let (name, machine, address) =
            (worker.name.clone(), worker.machine.clone(), worker.address.clone());
        let (stored, free) = (show_bytes(worker.stored_bytes), show_bytes(worker.free_bytes));
        let stored = if worker.compute_only { "compute-only".into() } else { stored };
        let mapping = format!("{}/{}", worker.mapping, worker.threads);
        let rack = if has_racks { worker.rack.as_deref().unwrap_or("-") } else { "" };
        let port = has_rates.then(|| show_rate(worker.port_rate.unwrap_or(cluster.port_rate)));
        let (port, speed) = (port.unwrap_or_default(), speed(worker.speed));
        [name, machine, rack.into(), port, address, state.into(), mapping, speed, stored, free]
    });
    let (rack, port) = (if has_racks { "RACK" } else { "" }, if has_rates { "PORT" } else { "" });
    let heads =
        ["WORKER", "MACHINE", rack, port, "ADDRESS", "STATE", "MAPPING", "SPEED", "STORED", "FREE"];
    let workers = headed(heads, rows);
    let uplinks = cluster.uplinks.iter().map(|UplinkStatus { rack, slots, busy_out, busy_in }| {
        format!(
            "\nthe uplink of {rack} has {}: {busy_out} in use outwards, {busy_in} inwards",
            count(*slots, "slot")
        )
    });
    let schedulers = cluster.schedulers.iter().map(|SchedulerStatus { id, address, leads, up }| {
        let state = if *leads {
            "leader"
        } else if *up {
            "up"
        } else {
            "down"
        };
        [id.to_string(), address.clone(), state.into()]
    });
    let warnings =
        worker_notes(cluster).chain(worker_warnings(cluster)).map(|what| format!("\n{what}"));
    format!(
        "{}\n{}{}\n{} of {} in use, at {} each; {} waiting{}",
        headed(["SCHEDULER", "ADDRESS", "STATE"], schedulers),
        String::from_iter(scheduler_warnings(cluster).map(|what| what + "\n\n")),
        workers,
        cluster.busy_slots,
        count(cluster.slots, "slot"),
        speed(cluster.port_rate as f64),
        count(cluster.waiting_transfers, "transfer"),
        String::from_iter(uplinks.chain(warnings)),
    )
}

/// What an operator should know of the workers, though nothing is amiss.
pub(crate) fn worker_notes(cluster: &ClusterStatus) -> impl Iterator<Item = String> {
    cluster.workers.iter().filter_map(|WorkerStatus { name, maintenance_s, .. }| {
        maintenance_s
            .map(|left_s| format!("{name} is under maintenance for {} more", seconds(left_s)))
    })
}

pub(crate) fn scheduler_warnings(cluster: &ClusterStatus) -> impl Iterator<Item = String> {
    missing_schedulers(&cluster.schedulers).into_iter().chain(cluster.slow_commit.clone())
}

pub(crate) fn worker_warnings(cluster: &ClusterStatus) -> impl Iterator<Item = String> {
    let sick = cluster.workers.iter().filter_map(|WorkerStatus { name, symptom, .. }| {
        symptom.map(|symptom| format!("{name} is given less work, because {symptom}"))
    });
    let short = cluster.workers.iter().filter(|worker| worker.up && worker.failed_disks > 0);
    let sick = sick.chain(short.map(|WorkerStatus { name, failed_disks, .. }| {
        format!("{name} has lost {}; see its log", count(*failed_disks, "disk"))
    }));
    let set_aside = cluster.workers.iter().filter(|worker| worker.set_aside_blobs > 0);
    let set_aside = set_aside.map(|WorkerStatus { name, set_aside_blobs, .. }| {
        let blobs = count(*set_aside_blobs, "blob");
        format!(
            "{name} has set aside {blobs} unknown to the catalog; see `sluice admin purge --help`"
        )
    });
    sick.chain(set_aside).chain(rack_warnings(&cluster.workers))
}

/// What keeps copies from being in two racks.
fn rack_warnings(workers: &[WorkerStatus]) -> Vec<String> {
    let in_service = || workers.iter().filter(|worker| !worker.draining && !worker.compute_only);
    let racks = BTreeSet::from_iter(in_service().filter_map(|worker| worker.rack.as_ref()));
    let up =
        BTreeSet::from_iter(in_service().filter(|worker| worker.up).map(|worker| &worker.rack));
    let mut warnings = Vec::new();
    if let [Some(only)] = Vec::from_iter(up)[..]
        && racks.len() > 1
    {
        warnings.push(format!(
            "only the rack {only} is up, so uploads and commits wait; start the workers of \
             another, or drain them if they are gone for good"
        ));
    }
    let untold =
        in_service().filter(|worker| worker.up && worker.rack.is_none() && !racks.is_empty());
    warnings.extend(untold.map(|WorkerStatus { name, .. }| {
        format!("{name} has no --rack, so a copy there may be in the same rack as the others")
    }));
    warnings
}

/// What to do about the schedulers that are down while the others still have a leader.
fn missing_schedulers(schedulers: &[SchedulerStatus]) -> Option<String> {
    let down = schedulers.iter().filter(|scheduler| !scheduler.up);
    let missing = MissingSchedulers(down.map(|down| (down.id, down.address.clone())).collect());
    let is_bare_majority = schedulers.len() - missing.0.len() <= schedulers.len() / 2 + 1;
    let meanwhile = if is_bare_majority {
        "Jobs still run, but do not restart another scheduler: that would stop the cluster"
    } else {
        "Jobs still run, and one other scheduler at a time can be restarted"
    };
    missing.advice().map(|advice| format!("{advice}.\n{meanwhile}."))
}

/// A number and its noun, as in "2 files".
pub fn count(number: impl Into<u64>, noun: &str) -> String {
    let number = number.into();
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

fn by_name<T>(items: &[T], name: fn(&T) -> &str) -> impl Iterator<Item = &T> {
    let mut items: Vec<_> = items.iter().collect();
    items.sort_by_key(|item| by_name_and_number(name(item)));
    items.into_iter()
}

/// A key that puts `worker-2` before `worker-10`.
pub(crate) fn by_name_and_number(name: &str) -> (&str, usize, &str) {
    (name.trim_end_matches(|letter: char| letter.is_ascii_digit()), name.len(), name)
}

fn state(state: JobState) -> &'static str {
    match state {
        JobState::Queued => "queued",
        JobState::Running => "running",
        JobState::Committed => "committed",
        JobState::Failed => "failed",
        JobState::Cancelled => "cancelled",
    }
}

fn speed(bytes_per_s: f64) -> String {
    show_bytes(bytes_per_s as u64) + "/s"
}

/// A time in seconds since 1970, as in `2031-02-03T04:05:06Z`.
pub fn utc(unix_s: u64) -> String {
    let time = i64::try_from(unix_s).ok().and_then(|it| UtcDateTime::from_unix_timestamp(it).ok());
    time.map_or("never".into(), |time| {
        let (hour, minute, second) = time.as_hms();
        format!("{}T{hour:02}:{minute:02}:{second:02}Z", time.date())
    })
}

/// A [`table`] with titles.
pub fn headed<const N: usize>(heads: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    table(0, std::iter::once(heads.map(String::from)).chain(rows).collect())
}

/// A column that is empty throughout is left out.
pub fn table<const N: usize>(indent: usize, rows: Vec<[String; N]>) -> String {
    let rows = Vec::from_iter(rows.into_iter().map(|row| row.map(|cell| on_one_line(&cell))));
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let lines = rows.iter().map(|row| {
        let cells: Vec<_> = row
            .iter()
            .zip(widths)
            .filter(|(_, width)| *width > 0)
            .map(|(cell, width)| format!("{cell}{}", " ".repeat(width - cell.chars().count())))
            .collect();
        format!("{:indent$}{}\n", "", cells.join("  ").trim_end())
    });
    lines.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn running(report: JobReport) -> JobStatus {
        JobStatus {
            job: JobId(1),
            user: "ada".into(),
            kind: "variants".into(),
            state: JobState::Running,
            message: None,
            submitted_unix_ms: 0,
            output: None,
            report,
            wanted: Vec::new(),
            to_keep: Vec::new(),
            is_version: false,
            tells_changes: false,
            delivered: None,
            is_made_up_for: false,
            dataset: None,
            may_cancel: false,
            names: Names { preparation: "the reference".into(), ..Names::default() },
        }
    }

    #[test]
    fn the_longest_progress_line_fits_80_columns_and_begins_with_the_time_left() {
        let finished = WaveReport { copied_s: Some(1.0), ..WaveReport::default() };
        let line = progress(&running(JobReport {
            input_bytes: 60_000_000_000_000,
            mapped_bytes: 60_000_000_000_000,
            remaining_s: Some(7140.0),
            waves: vec![finished; 100],
            ..JobReport::default()
        }));
        assert_eq!(line, "119 min to go, mapped 100% of 60.0 TB, finished 100 of 100 waves");
        assert!(format!("[{}] {line}", seconds(7199.0)).len() <= 80);
    }

    #[test]
    fn before_anything_is_mapped_the_line_claims_no_more_than_is_known() {
        let line = progress(&running(JobReport::default()));
        assert_eq!(line, "starting to map; a worker may first have to prepare the reference");
    }
}
