//! What leaves a cohort: an update's changes, and the answers of `sluice fetch`.

use super::Session;
use super::args::Machine;
use crate::job_args::OutputArgs;
use crate::outcome::{Outcome, on_one_line, say};
use crate::show;
use anyhow::{Result, ensure};
use clap::ArgMatches;
use serde_json::json;
use sluice_client::{Destination, StagingFolder, is_s3};
use sluice_folder::{Answered, Since, VersionId};
use sluice_mapreduce::{Answer, BadFiles, Registry, assemble_in_shards, write_set_aside};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Checks the destination before the work. It may neither hold the cohort, nor lie in it.
async fn stage(
    session: &Session,
    output: &OutputArgs,
    read: &[PathBuf],
) -> Result<Option<(Destination, StagingFolder)>> {
    let Some(mut destination) = output.destination().await? else { return Ok(None) };
    let resolved = |path: &Path| match is_s3(path) {
        true => Some(path.into()),
        false => path.ancestors().find_map(|above| {
            Some(above.canonicalize().ok()?.join(path.strip_prefix(above).ok()?))
        }),
    };
    if let Some((cohort, output)) = resolved(session.url.as_ref()).zip(resolved(destination.path()))
    {
        ensure!(
            !cohort.starts_with(&output) && !output.starts_with(&cohort),
            "the output and the cohort {} would lie one in the other; name another folder with -o",
            session.url
        );
    }
    destination.spare(read)?;
    let staging = destination.stage()?;
    Ok(Some((destination, staging)))
}

async fn publish(
    destination: &Destination,
    staging: StagingFolder,
    answers: Vec<Answer>,
    set_aside: BadFiles,
) -> Result<()> {
    destination.check_shards(answers.iter().map(|answer| &*answer.format))?;
    let shard_bytes = destination.shard_bytes();
    let scratch = staging.scratch();
    let assemble = move |folder: &Path| {
        let mut manifest = write_set_aside(&set_aside, folder)?;
        for (number, Answer { format, parts }) in answers.iter().enumerate() {
            // Their renderings are made beside them, and are then moved.
            let moved = |(place, part): (usize, &PathBuf)| {
                let path = scratch.join(format!("{number}-{place}"));
                let copy = |_| std::fs::copy(part, &path).map(drop);
                std::fs::rename(part, &path)
                    .or_else(copy)
                    .map_err(sluice_mapreduce::disk(&scratch))?;
                Ok(path)
            };
            let parts = parts
                .iter()
                .enumerate()
                .map(moved)
                .collect::<sluice_mapreduce::Result<Vec<_>>>()?;
            manifest.extend(assemble_in_shards(&**format, &parts, shard_bytes, folder)?);
        }
        Ok(manifest)
    };
    Ok(staging.publish(assemble).await?)
}

pub(super) async fn update(
    session: Session,
    output: OutputArgs,
    since: Option<Since>,
    afresh: bool,
) -> Result<Outcome> {
    let staged = stage(&session, &output, &[]).await?;
    let since = staged.as_ref().map(|_| since.unwrap_or(Since::LastDelivered));
    let updated = Arc::new(session.call(move |cohort| Ok(cohort.update(since, afresh)?)).await?);
    updated
        .warnings
        .iter()
        .for_each(|warning| say(format_args!("warning: {}", on_one_line(warning))));
    let (url, version) = (&session.url, updated.version);
    let samples = show::count(updated.samples, "sample");
    let mut text = format!(
        "version {version} of {url} has {samples} in {}",
        show::count(updated.files as u64, "file")
    );
    if let Some(changes) = &updated.changes {
        let since =
            changes.since.map_or("the start".into(), |earlier| format!("version {}", earlier.0));
        let [added, changed, withdrawn] =
            [&changes.added, &changes.changed, &changes.withdrawn].map(Vec::len);
        text +=
            &format!("\nsince {since}: {added} added, {changed} changed, {withdrawn} withdrawn");
    }
    if updated.has_erased {
        text += &format!("\nto finish the erasure, run `sluice cohort sweep {url}`");
    }
    let Some((destination, staging)) = staged else { return Ok(Outcome::new(&*updated, text)) };
    let made = updated.clone();
    let answers = session.call(move |cohort| Ok(cohort.changes_of(&made)?)).await?;
    publish(&destination, staging, answers, updated.bad_files.clone()).await?;
    let made = updated.clone();
    if let Err(error) = session.call(move |cohort| Ok(cohort.note_delivery(&made)?)).await {
        say(format_args!(
            "warning: the delivery was not recorded, so the next changes repeat these: {error}"
        ));
    }
    let folder = destination.path().to_string_lossy();
    let outcome = Outcome::new(&*updated, format!("{text}\noutput is in {folder}"));
    Ok(outcome.with("folder", folder).having_delivered(true))
}

/// `sluice fetch URL`.
pub async fn fetch(
    (url, version): (&Path, Option<VersionId>),
    output: OutputArgs,
    options: &ArgMatches,
    registry: &Registry,
) -> Result<Outcome> {
    let session = Session::new(url, Machine::default(), registry)?;
    let look_up = registry.look_up(options)?.map(|(_, look_up)| look_up);
    let staged =
        stage(&session, &output, look_up.as_ref().map_or(&[], |look_up| look_up.files())).await?;
    let is_printed = staged.is_none();
    let answered = session
        .call(move |cohort| Ok(cohort.fetch(version, look_up.as_deref(), is_printed)?))
        .await?;
    let Answered { version: asked, is_outdated, set_aside, answer, mut warnings } = answered;
    warnings.extend(set_aside.warnings());
    if is_outdated && version.is_none() {
        say(format_args!(
            "warning: {} has changed since its last version; `sluice cohort update` makes a new one",
            session.url
        ));
    }
    warnings.iter().for_each(|warning| say(format_args!("warning: {}", on_one_line(warning))));
    let Some((destination, staging)) = staged else {
        let print = move |_: &_| {
            let mut out = std::io::stdout();
            match answer.format.print_all(&answer.parts, &mut out).and_then(|()| out.flush()) {
                Err(error) if error.kind() != ErrorKind::BrokenPipe => {
                    anyhow::bail!("cannot print the output: {error}")
                }
                _ => Ok(Outcome::default()),
            }
        };
        return session.call(print).await;
    };
    publish(&destination, staging, vec![answer], set_aside).await?;
    let folder = destination.path().to_string_lossy();
    let text = format!("output is in {folder}, from version {asked} of {}", session.url);
    Ok(Outcome::new(json!({ "version": asked, "folder": folder }), text))
}
