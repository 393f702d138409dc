//! `sluice data ls --samples`, `withdraw`, `readmit` and `relabel`: a data set by its samples.

use crate::outcome::{Outcome, on_one_line, say};
use crate::show;
use anyhow::{Result, anyhow};
use sluice_client::{Census, Client, Error, Holder, LabelledAs, Unlisted, Withdrawal, own_token};
use sluice_mapreduce::Registry;
use sluice_protocol::{Consent, JobId, Move, Refusal, RefusalCode, Request, Sheet, Withdraw};
use std::collections::BTreeSet;

pub async fn list(
    client: &mut Client,
    name: &str,
    registry: &Registry,
    as_json: bool,
) -> Result<Outcome> {
    let census = client.census(name, registry).await?;
    warn_of(
        &census.unknown_files,
        "the samples of these files are not known until a night with the sample sheet or `sluice data relabel` has recorded them",
    );
    for Unlisted { job, why } in &census.unlisted_outputs {
        say(format_args!("warning: job-{job} may hold any of the samples: {}", on_one_line(why)));
    }
    Ok(if as_json { Outcome::new(&census, "") } else { Outcome::done(table(&census)) })
}

fn table(Census { samples, .. }: &Census) -> String {
    let mut all = BTreeSet::new();
    samples.iter().for_each(|sample| all.extend(sample.outputs.iter().copied()));
    let all = Vec::from_iter(all);
    let or_none = |text: String| if text.is_empty() { "-".into() } else { text };
    let row = |LabelledAs { sample, files, outputs, withdrawn }: &LabelledAs| {
        let state = if *withdrawn { "withdrawn" } else { "" };
        [sample.clone(), or_none(files.join(",")), or_none(spans(outputs, &all)), state.into()]
    };
    show::headed(["SAMPLE", "FILES", "OUTPUTS", ""], samples.iter().map(row))
}

/// Some of the data set's outputs, of which three or more in a row are written `job-3..job-9`.
fn spans(outputs: &[JobId], all: &[JobId]) -> String {
    let place = |job: &JobId| all.partition_point(|other| other < job);
    let spans =
        outputs.chunk_by(|job, next| place(job) + 1 == place(next)).map(|span| match span {
            [first, _, .., last] => format!("job-{first}..job-{last}"),
            few => Vec::from_iter(few.iter().map(|job| format!("job-{job}"))).join(","),
        });
    Vec::from_iter(spans).join(",")
}

pub async fn withdraw(
    client: &mut Client,
    name: &str,
    request: Withdraw,
    removes_outputs: bool,
    registry: &Registry,
) -> Result<Outcome> {
    let samples = request.labels.clone();
    let mut done = client.withdraw_as(name, request, registry).await?;
    let mut left = Vec::new();
    let mut is_outage = false;
    for holder in done.outputs.iter_mut().filter(|holder| removes_outputs && !holder.expired) {
        let output = format!("job-{}", holder.job);
        if holder.running {
            left.push(format!("{output} (it is still running; wait for it or cancel it)"));
        } else if holder.doubt.is_none() {
            match client.change(Request::Remove(output.clone())).await {
                Ok(()) => holder.removed = true,
                Err(Error::Refused(Refusal { code: RefusalCode::NotFound, .. })) => {
                    holder.removed = true
                }
                Err(error) => {
                    is_outage |= match &error {
                        Error::Refused(refusal) => refusal.code.is_temporary(),
                        error => matches!(error, Error::Unreachable(_) | Error::Unanswered(_)),
                    };
                    left.push(format!("{output} ({error})"))
                }
            }
        } else if holder.lost {
            left.push(format!("{output} (it cannot be read; wait for its workers or remove it)"));
        }
    }
    warn_of(
        &done.unknown_files,
        "these files stay, since their samples are not known; run a night with the sample sheet or `sluice data relabel`, and repeat this command",
    );
    warn_of(
        &done.ungrouped_files,
        "these files stay for their reads without a group, which may be another's; if those are withdrawn too, use `sluice data drop`",
    );
    warn_of(
        &done.renamed_files,
        "these files have that name in their headers, but stay, since a sample sheet has given them to others",
    );
    let outcome = Outcome::new(&done, describe(name, &samples, &done, removes_outputs))
        .with("withdrawn", samples);
    let rest = format!("these were not removed: {}", left.join("; "));
    Ok(match left.is_empty() {
        true if let Err(error) = client.confirm_withdrawals().await => outcome.failing(error),
        true => outcome,
        false if is_outage => outcome.failing(Error::Unconfirmed(rest)),
        false => outcome.failing(anyhow!("the withdrawal is made, but {rest}")),
    })
}

fn describe(
    name: &str,
    samples: &BTreeSet<String>,
    done: &Withdrawal,
    has_removed: bool,
) -> String {
    let list =
        |names: &BTreeSet<String>| Vec::from_iter(names.iter().map(String::as_str)).join(", ");
    let mut lines = vec![format!("withdrawn from data:{name}: {}", list(samples))];
    for (files, what) in [
        (&done.dropped_files, "dropped"),
        (&done.kept_files, "kept for their other samples, with all of their reads"),
    ] {
        lines.extend((!files.is_empty()).then(|| format!("files {what}: {}", list(files))));
    }
    for Holder { job, user, samples, doubt, removed, .. } in &done.outputs {
        let samples = samples.join(", ");
        lines.push(match doubt {
            Some(why) => format!("job-{job} of {user} may hold {samples}: {why}"),
            None if *removed => format!("job-{job} of {user} held {samples}, and is removed"),
            None => format!("job-{job} of {user} holds {samples}"),
        });
    }
    let listed = done.outputs.iter().filter(|holder| !holder.expired);
    let has = |is_doubtful| listed.clone().any(|holder| holder.doubt.is_some() == is_doubtful);
    lines.extend(
        (has(false) && !has_removed)
            .then(|| "to remove those that hold any, repeat this with --outputs".into()),
    );
    lines.extend(
        has(true).then(|| "look at those that may, and remove them with `sluice data rm`".into()),
    );
    lines.extend((done.untraced_outputs > 0).then(|| {
        format!("an earlier release has not recorded the input of {} of other users; have an operator repeat this", show::count(done.untraced_outputs, "output"))
    }));
    lines.extend(done.untraced_trash.then(|| {
        "outputs that expired under an earlier release may hold them; they leave the trash within seven days, or with `sluice admin purge`".into()
    }));
    if done.outputs.is_empty() && done.untraced_outputs == 0 && !done.untraced_trash {
        lines.push(format!("no output of data:{name} holds any of them"));
    }
    lines.extend(done.exports.iter().map(|url| owed_export(name, url)));
    String::from_iter(lines.iter().map(|line| on_one_line(line) + "\n"))
}

/// Names an export in which a withdrawal has yet to be made.
pub fn owed_export(name: &str, url: &str) -> String {
    format!("{url} may still hold a withdrawn sample; run `sluice data export {name} {url}`")
}

pub async fn readmit(client: &mut Client, name: String, samples: Vec<String>) -> Result<Outcome> {
    let text = format!(
        "readmitted to data:{name}: {}\nadd any files that were dropped with `sluice data add {name}`",
        samples.join(", ")
    );
    let consent = Consent::Readmit(samples.into_iter().collect());
    client.change(Request::Consent { name, token: own_token(), consent }).await?;
    Ok(Outcome::done(text))
}

pub async fn relabel(
    client: &mut Client,
    name: &str,
    sheet: Option<Sheet>,
    token: String,
    registry: &Registry,
) -> Result<Outcome> {
    let done = client.relabel(name, sheet, token, registry).await?;
    warn_of(&done.unnamed_files, "no sample sheet has named these files yet");
    warn_of(
        &Vec::from_iter(done.absent_files.iter().cloned()),
        "the data set lacks these files of the sheet",
    );
    warn_of(
        &Vec::from_iter(done.withdrawn_files.iter().cloned()),
        "reads of these files are now a withdrawn sample's; repeat its `sluice data withdraw` to drop files and find outputs",
    );
    let describe = |Move { file, read_group, from, to }: &Move| {
        let group = read_group.as_ref().map_or(String::new(), |id| format!(", read group {id}"));
        format!("{file}{group}: {to}, was {}", from.as_deref().unwrap_or("not known by name"))
    };
    let mut lines = Vec::from_iter(done.moves.iter().map(describe));
    lines.push(match done.moved {
        0 => format!("data:{name} is relabelled, and no reads have changed hands"),
        moved => format!("data:{name} is relabelled: {}", show::count(moved, "change")),
    });
    let outcome =
        Outcome::new(&done, String::from_iter(lines.iter().map(|line| on_one_line(line) + "\n")));
    Ok(match (client.confirm_withdrawals().await, done.unread_files.first()) {
        (Err(error), _) => outcome.failing(error),
        (Ok(()), None) => outcome,
        (Ok(()), Some(file)) => outcome.failing(anyhow!(
            "the others are relabelled, but the header of {file} cannot be read, and so {} left as before; \
             bring each back, or give it a line without a read group",
            match done.unread_files.len() {
                1 => "that is".into(),
                count => format!("{count} files are"),
            }
        )),
    })
}

/// Says which of the files that were just added are not in the data set.
pub async fn warn_of_left_out(client: &mut Client, name: &str, mut added: BTreeSet<String>) {
    if !added.is_empty()
        && let Ok(present) = client.files_named(name, added.iter().cloned().collect()).await
    {
        present.files.iter().for_each(|file| _ = added.remove(&file.name));
        warn_of(
            &Vec::from_iter(added),
            "these files stay out, since they are withdrawn (see `sluice data readmit`) or were dropped later",
        );
    }
}

pub fn warn_of(files: &[String], what: &str) {
    const MAX_NAMED: usize = 10;
    let (named, more) = files.split_at(files.len().min(MAX_NAMED));
    let more = if more.is_empty() { String::new() } else { format!(" and {} more", more.len()) };
    if !files.is_empty() {
        say(format_args!("warning: {what}: {}{more}", on_one_line(&named.join(", "))));
    }
}
