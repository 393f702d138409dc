//! `sluice cohort`, and `sluice fetch` of a cohort: one that lives in a folder or on S3, with no cluster.

mod add;
pub mod args;
pub mod carry;
mod deliver;

pub use args::Command;
pub use deliver::fetch;

use crate::outcome::{Outcome, on_one_line};
use crate::samples::warn_of;
use crate::{progress, show};
use anyhow::{Context, Result, anyhow};
use args::{Machine, Url};
use clap::ArgMatches;
use serde_json::json;
use sluice_folder::{Cohort, Founding, Listing, Workplace};
use sluice_mapreduce::Registry;
use sluice_protocol::Preview;
use sluice_protocol::units::show_bytes;
use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;

const MEMORY_BYTES: u64 = 1 << 30;

/// A cohort, and the temporary folder of this command.
struct Session {
    url: String,
    cohort: Arc<Cohort>,
    _scratch: tempfile::TempDir,
}

impl Session {
    fn new(url: &Path, machine: Machine, registry: &Registry) -> Result<Session> {
        let scratch = sluice_client::private_folder()?;
        let threads = machine
            .threads
            .or(std::thread::available_parallelism().ok())
            .map_or(1, NonZeroUsize::get);
        if machine.threads.is_some() {
            rayon::ThreadPoolBuilder::new().num_threads(threads).build_global()?;
        }
        let memory_bytes = usize::try_from(machine.memory.unwrap_or(MEMORY_BYTES))?;
        let work = Workplace { threads, memory_bytes, scratch: scratch.path().into() };
        let cohort = Cohort::new(url, registry.clone(), work)?.into();
        Ok(Session { url: url.display().to_string(), cohort, _scratch: scratch })
    }

    fn for_user(self, name: &str) -> Session {
        let cohort = Arc::into_inner(self.cohort).expect("no call has begun");
        Session { cohort: cohort.for_user(name).into(), ..self }
    }

    /// Runs a call on another thread, so that Ctrl-C is heard meanwhile.
    async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Cohort) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let cohort = self.cohort.clone();
        tokio::task::spawn_blocking(move || call(&cohort)).await?
    }
}

pub async fn run(
    command: Command,
    user: &str,
    matches: &ArgMatches,
    registry: &Registry,
) -> Result<Outcome> {
    let open = |Url { url }: Url| Session::new(&url, Machine::default(), registry);
    match command {
        Command::Init { at } => init(open(at)?, matches, registry.clone()).await,
        Command::Add(args) => add::run(args, registry).await,
        Command::Update { at, output, since, afresh, machine } => {
            deliver::update(
                Session::new(&at.url, machine, registry)?.for_user(user),
                output,
                since,
                afresh,
            )
            .await
        }
        Command::Withdraw { at, samples, confirm } => {
            withdraw(open(at)?, samples.into_iter().collect(), confirm).await
        }
        Command::Readmit { at, samples } => {
            let session = open(at)?;
            let text = format!(
                "readmitted to {}: {}\nadd their files again",
                session.url,
                samples.join(", ")
            );
            session.call(|cohort| Ok(cohort.readmit(&samples.into_iter().collect())?)).await?;
            Ok(Outcome::done(text))
        }
        Command::Relabel { at, sample_sheet, .. } => {
            let session = open(at)?;
            let sheet = sample_sheet.map(|path| registry.read_sheet(&path)).transpose()?;
            let done = session.call(move |cohort| Ok(cohort.relabel(sheet.as_ref())?)).await?;
            warn_of(&Vec::from_iter(done.strangers), "the cohort lacks these files of the sheet");
            let text =
                format!("{} is relabelled: {}", session.url, show::count(done.moved, "change"));
            Ok(Outcome::new(json!({ "moved": done.moved, "moves": done.moves }), text))
        }
        Command::Drop { at, files } => {
            let session = open(at)?;
            let text = format!("dropped from {}: {}", session.url, on_one_line(&files.join(", ")));
            session.call(|cohort| Ok(cohort.drop_files(&files.into_iter().collect())?)).await?;
            Ok(Outcome::done(text))
        }
        Command::Ls { at, files } => {
            let session = open(at)?.for_user(user);
            let listing = session.call(|cohort| Ok(cohort.list()?)).await?;
            let text = if files { files_in(&listing) } else { versions_in(&session.url, &listing) };
            let head = listing.versions.last().map(|listed| listed.version);
            Ok(Outcome::new(listing, text).with("version", head))
        }
        Command::Verify { at } => {
            let session = open(at)?;
            let found = session.call(|cohort| Ok(cohort.verify()?)).await?;
            let objects = show::count(found.objects as u64, "object");
            let text =
                format!("{} is sound: {} in {objects}", session.url, show_bytes(found.bytes));
            Ok(Outcome::new(found, text))
        }
        Command::Sweep { at, keep } => sweep(open(at)?, keep.map(NonZeroUsize::get)).await,
    }
}

async fn init(session: Session, matches: &ArgMatches, registry: Registry) -> Result<Outcome> {
    let options = matches.subcommand().and_then(|(_, cohort)| cohort.subcommand_matches("init"));
    let options = options.context("this is not `cohort init`")?.clone();
    let make = move |cohort: &Cohort| {
        let prepare = || registry.prepare_to_grow(args::KIND, &options);
        let (program, remarks) = progress::preparing(registry.preparation(args::KIND)?, prepare)?;
        Ok(cohort.init(&program, remarks)?)
    };
    let founding = session.call(make).await?;
    let is_new = founding == Founding::New;
    let url = &session.url;
    let text = match founding {
        Founding::Grown => format!("{url} has the new contigs from its next update on"),
        Founding::Shortened => format!("{url} has its earlier reference from its next update on"),
        Founding::New => {
            format!("{url} is an empty cohort; `sluice cohort add {url} FILE...` counts files")
        }
        Founding::Same => format!("{url} is a cohort with these options already"),
        Founding::Mended => {
            format!("{url} has a sound copy of its reference again, and keeps its options")
        }
    };
    Ok(Outcome::new(json!({ "url": url, "is_new": is_new }), text))
}

async fn withdraw(
    session: Session,
    samples: BTreeSet<String>,
    is_confirmed: bool,
) -> Result<Outcome> {
    let labels = samples.clone();
    let done = session.call(move |cohort| Ok(cohort.withdraw(&labels, is_confirmed)?)).await?;
    let Preview {
        dropped_files,
        kept_files,
        ungrouped_files,
        unknown_files,
        renamed_files,
        strangers,
        ..
    } = done.preview;
    let earlier_names = done.earlier_names;
    let samples = &(&samples - &earlier_names) - &strangers;
    warn_of(
        &unknown_files,
        "these files stay, since no sample sheet has named them; relabel them, and repeat this command",
    );
    warn_of(
        &ungrouped_files,
        "these files stay for their reads without a group, which may be another's; if those are withdrawn too, use `sluice cohort drop`",
    );
    warn_of(
        &renamed_files,
        "these files have that name in their headers, but stay, since a sample sheet has given them to others",
    );
    let url = &session.url;
    let list = |names: &BTreeSet<String>| {
        on_one_line(&Vec::from_iter(names.iter().map(String::as_str)).join(", "))
    };
    let mut lines = Vec::new();
    lines
        .extend((!samples.is_empty()).then(|| format!("withdrawn from {url}: {}", list(&samples))));
    if !earlier_names.is_empty() {
        lines.push(format!(
            "nobody was withdrawn as {}, which withdrawn reads were called before a relabel; the next \
             changes will tell of that, and a later file with such a name needs a line in the sample sheet",
            list(&earlier_names)
        ));
    }
    if !strangers.is_empty() {
        lines.push(format!(
            "no reads were withdrawn as {}, since no sample has that name; only its sex is erased, and \
             later files with that name stay out",
            list(&strangers)
        ));
    }
    for (files, what) in
        [(&dropped_files, "dropped"), (&kept_files, "kept for their other samples")]
    {
        lines.extend((!files.is_empty()).then(|| format!("files {what}: {}", list(files))));
    }
    lines.push(format!(
        "to erase them, run `sluice cohort update {url}` and then `sluice cohort sweep {url}`"
    ));
    let done = json!({
        "withdrawn": samples,
        "earlier_names": earlier_names,
        "names_without_reads": strangers,
        "dropped_files": dropped_files,
        "kept_files": kept_files,
        "ungrouped_files": ungrouped_files,
        "unknown_files": unknown_files,
        "renamed_files": renamed_files,
    });
    Ok(Outcome::new(done, lines.join("\n")))
}

async fn sweep(session: Session, keep: Option<usize>) -> Result<Outcome> {
    let swept = session.call(move |cohort| Ok(cohort.sweep(keep)?)).await?;
    let url = &session.url;
    if swept.has_untold_withdrawals {
        crate::outcome::say(format_args!("warning: {}", sluice_folder::untold_withdrawal(url)));
    }
    let objects = show::count(swept.deleted_objects as u64, "object");
    let text = format!(
        "deleted {objects} of {url}, which has {}",
        show::count(swept.versions.len() as u64, "version")
    );
    let outcome = Outcome::new(&swept, text);
    Ok(match swept.awaits_update {
        false => outcome,
        true => outcome.failing(anyhow!(
            "a withdrawn sample is not erased yet; run `sluice cohort update {url}`, and sweep again"
        )),
    })
}

fn versions_in(url: &str, listing: &Listing) -> String {
    let row = |listed: &sluice_folder::ListedVersion| {
        let made = time::OffsetDateTime::from_unix_timestamp(listed.unix_s as i64);
        let made =
            made.map(|made| format!("{} {:02}:{:02} UTC", made.date(), made.hour(), made.minute()));
        let state = if listing.delivered == Some(listed.version) { "last delivered" } else { "" };
        [
            listed.version.to_string(),
            made.unwrap_or_default(),
            listed.samples.to_string(),
            listed.files.to_string(),
            state.into(),
        ]
    };
    let versions =
        show::headed(["VERSION", "MADE", "SAMPLES", "FILES", ""], listing.versions.iter().map(row));
    let samples = show::count(listing.samples.len() as u64, "sample");
    let files = show::count(listing.files.len() as u64, "file");
    let advice =
        if listing.awaits_update { "; `sluice cohort update` makes a version of them" } else { "" };
    format!(
        "{}\n{url} takes {}, and has {samples} in {files}{advice}",
        versions.trim_end(),
        show_bytes(listing.bytes)
    )
}

fn files_in(listing: &Listing) -> String {
    let row = |file: &sluice_folder::ListedFile| {
        let samples = Vec::from_iter(file.samples.iter().map(String::as_str)).join(",");
        [file.name.clone(), show_bytes(file.bytes), samples]
    };
    show::headed(["FILE", "SIZE", "SAMPLES"], listing.files.iter().map(row))
}
