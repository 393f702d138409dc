//! The jobs that a binary knows, by name: what turns a command line into a [`Program`], and that
//! into a [`Job`].

use crate::input::Opened;
use crate::tasks::catching_panics;
use crate::typed::{Factory, MapReduce};
use crate::{Description, InputSplit, Inspection, LabelRules, ReadAt, Workspace};
use crate::{Failure, FileKind, Host, Job, JobFactory, LookUp, OutputFormat, Program, Result};
use clap::{ArgMatches, Command};
use sluice_protocol::{NamedBy, REFUSED_REVISION, SharedOptions, Sheet, Shown, Sought};
use std::collections::BTreeMap;
use std::path::PathBuf;

/// A set of job factories. Clients and workers must be built with the same one.
#[derive(Clone, Default)]
pub struct Registry {
    entries: Vec<Entry>,
}

/// A job factory with its type erased.
#[derive(Clone)]
struct Entry {
    name: &'static str,
    revision: u32,
    file_kind: FileKind,
    preparation: &'static str,
    runs_programs: bool,
    command: fn() -> Command,
    prepare: fn(&ArgMatches, &[PathBuf], bool) -> Result<Program>,
    inspect: fn(&InputSplit<'_>) -> Result<Inspection>,
    has_undeclared: fn(&InputSplit<'_>) -> Result<bool>,
    read_sheet: fn(&std::path::Path) -> Result<Option<Sheet>>,
    shared_options: fn(&Program) -> Result<SharedOptions>,
    labels_format: Option<&'static str>,
    reported_look_up: &'static [&'static str],
    prepare_to_grow: fn(&ArgMatches) -> Result<(Program, RemarkTable)>,
    forget_files: fn(&Program) -> Result<(Program, Description)>,
    describe: fn(&Program, Description) -> Result<Program>,
    read_remarks: fn(&Program, &std::path::Path) -> Result<RemarkTable>,
    open: fn(&Program, Option<Description>, &Host) -> Result<BoxedJob>,
    output_format: fn(&str) -> Box<dyn OutputFormat>,
    change_formats: &'static [&'static str],
    look_up_options: fn(Command) -> Command,
    look_up: fn(&ArgMatches) -> Result<Option<BoxedLookUp>>,
}

type BoxedLookUp = Box<dyn LookUp>;
type BoxedJob = Box<dyn Job>;
type RemarkTable = BTreeMap<String, String>;

fn shared_options<R: JobFactory>(mut factory: R) -> Result<SharedOptions> {
    if !factory.withhold_input() {
        return Ok(SharedOptions::Same);
    }
    let options = serde_json::to_string(&factory).map_err(bad_options::<R>)?;
    Ok(SharedOptions::Other(options.into()))
}

/// What is sent to the workers of a factory that is prepared.
fn program_of<R: JobFactory>(factory: R) -> Result<Program> {
    let options = serde_json::to_string(&factory).map_err(bad_options::<R>)?;
    let is_subset = factory.is_subset();
    let by_files = if factory.is_pool() { NamedBy::Pool } else { NamedBy::Files };
    let names = factory.sheet().map_or(by_files, |sheet| NamedBy::Sheet(sheet.id().0));
    let naming = factory.naming().map(Into::into);
    let labels = LabelRules { is_subset, names, naming, ..LabelRules::default() }.into();
    let shared_options = shared_options(factory)?;
    Ok(Program { revision: R::REVISION, labels, shared_options, ..Program::new(R::NAME, options) })
}

impl Registry {
    /// Adds a job factory, in place of any other of its name.
    pub fn with<R: JobFactory>(mut self) -> Self {
        self.entries.retain(|entry| entry.name != R::NAME);
        self.entries.push(Entry {
            name: R::NAME,
            revision: R::REVISION,
            file_kind: R::file_kind(),
            preparation: R::PREPARATION,
            runs_programs: R::RUNS_PROGRAMS,
            command: || R::augment_args(Command::new(R::NAME)).about(R::ABOUT),
            prepare: |matches, files, are_all_named| {
                let mut factory = R::from_arg_matches(matches).map_err(bad_options::<R>)?;
                factory.prepare()?;
                factory.inspect_inputs(files)?;
                if are_all_named {
                    factory.note_all_inputs_named();
                }
                program_of(factory)
            },
            inspect: R::inspect,
            has_undeclared: R::has_undeclared,
            read_sheet: R::read_sheet,
            shared_options: |program| {
                shared_options(
                    serde_json::from_str::<R>(&program.options).map_err(bad_options::<R>)?,
                )
            },
            labels_format: R::LABELS_FORMAT,
            reported_look_up: R::REPORTED_LOOK_UP,
            prepare_to_grow: |matches| {
                let mut factory = R::from_arg_matches(matches).map_err(bad_options::<R>)?;
                let remarks = factory.prepare_to_grow()?;
                let options = serde_json::to_string(&factory).map_err(bad_options::<R>)?;
                Ok((Program { revision: R::REVISION, ..Program::new(R::NAME, options) }, remarks))
            },
            forget_files: |program| {
                let mut factory =
                    serde_json::from_str::<R>(&program.options).map_err(bad_options::<R>)?;
                let files = factory.forget_files()?;
                let on_demand = program.on_demand.clone();
                Ok((Program { on_demand, ..program_of(factory)? }, files))
            },
            describe: |program, files| {
                let mut factory =
                    serde_json::from_str::<R>(&program.options).map_err(bad_options::<R>)?;
                factory.describe(files);
                program_of(factory)
            },
            read_remarks: |program, path| {
                serde_json::from_str::<R>(&program.options)
                    .map_err(bad_options::<R>)?
                    .read_remarks(path)
            },
            open: |program, description, host| {
                let mut factory =
                    serde_json::from_str::<R>(&program.options).map_err(bad_options::<R>)?;
                description.into_iter().for_each(|files| factory.describe(files));
                factory.heed(program.labels.clone());
                factory.open(host)
            },
            output_format: R::output_format,
            change_formats: R::CHANGE_FORMATS,
            look_up_options: R::look_up_options,
            look_up: R::look_up,
        });
        self
    }

    /// Adds a [typed](crate::typed) job, in place of any other of its name.
    pub fn with_typed<J: MapReduce>(self) -> Self {
        self.with::<Factory<J>>()
    }

    /// One command for each job factory, with the job factory's own options only.
    pub fn commands(&self) -> Vec<Command> {
        self.entries.iter().map(|entry| (entry.command)()).collect()
    }

    /// A job's [`JobFactory::file_kind`].
    pub fn file_kind(&self, kind: &str) -> Result<FileKind> {
        Ok(self.find(kind)?.file_kind.clone())
    }

    /// A job's [`JobFactory::PREPARATION`].
    pub fn preparation(&self, kind: &str) -> Result<&'static str> {
        Ok(self.find(kind)?.preparation)
    }

    /// The revision of each job.
    pub fn revisions(&self) -> BTreeMap<String, u32> {
        self.entries.iter().map(|entry| (entry.name.to_owned(), entry.revision)).collect()
    }

    /// The same as a worker announces them, with [`REFUSED_REVISION`] for each job that its host forbids.
    pub fn revisions_on(&self, host: &Host) -> BTreeMap<String, u32> {
        let refused = self.entries.iter().filter(|it| it.runs_programs && !host.allow_programs);
        let mut revisions = self.revisions();
        revisions.extend(refused.map(|entry| (entry.name.to_owned(), REFUSED_REVISION)));
        revisions
    }

    /// [Prepares](Registry::prepare) a job from its command line, such as `["kmers", "-k", "3"]`.
    pub fn prepare_line(&self, line: &[&str], files: &[PathBuf]) -> Result<Program> {
        let kind = line.first().copied().unwrap_or_default();
        let matches = (self.find(kind)?.command)().try_get_matches_from(line);
        self.prepare(
            kind,
            &matches.map_err(|error| Failure::Fatal(error.to_string()))?,
            files,
            true,
        )
    }

    /// Turns what one of [`Registry::commands`] parsed into what is sent to the workers. The job
    /// factory may [inspect](JobFactory::inspect_inputs) the files that it will read, and
    /// [hears](JobFactory::note_all_inputs_named) if the user has named each of its inputs.
    pub fn prepare(
        &self,
        kind: &str,
        matches: &ArgMatches,
        files: &[PathBuf],
        are_all_named: bool,
    ) -> Result<Program> {
        let entry = self.find(kind)?;
        catching_panics(|| (entry.prepare)(matches, files, are_all_named))
    }

    /// Makes the job that a program describes.
    pub fn open(&self, program: &Program, host: &Host) -> Result<Box<dyn Job>> {
        let entry = self.find(&program.kind)?;
        catching_panics(|| (entry.open)(program, None, host))
    }

    /// See [`JobFactory::prepare_to_grow`].
    pub fn prepare_to_grow(
        &self,
        kind: &str,
        matches: &ArgMatches,
    ) -> Result<(Program, RemarkTable)> {
        let entry = self.find(kind)?;
        catching_panics(|| (entry.prepare_to_grow)(matches))
    }

    /// See [`JobFactory::forget_files`].
    pub fn forget_files(&self, program: &Program) -> Result<(Program, Description)> {
        let entry = self.find(&program.kind)?;
        catching_panics(|| (entry.forget_files)(program))
    }

    /// The reverse: the program by which a cluster counts these files as a cohort that is prepared to grow does.
    pub fn describe(&self, program: &Program, files: Description) -> Result<Program> {
        let entry = self.find(&program.kind)?;
        catching_panics(|| (entry.describe)(program, files))
    }

    /// See [`JobFactory::read_remarks`].
    pub fn read_remarks(&self, program: &Program, path: &std::path::Path) -> Result<RemarkTable> {
        let entry = self.find(&program.kind)?;
        catching_panics(|| (entry.read_remarks)(program, path))
    }

    /// Makes the job of a cohort that is prepared to grow, for some of its files.
    pub fn open_described(
        &self,
        program: &Program,
        files: Description,
        host: &Host,
    ) -> Result<Box<dyn Job>> {
        let entry = self.find(&program.kind)?;
        catching_panics(|| (entry.open)(program, Some(files), host))
    }

    /// A sample sheet, as the first job that takes one [reads](JobFactory::read_sheet) it.
    pub fn read_sheet(&self, path: &std::path::Path) -> Result<Sheet> {
        let mut sheets =
            self.entries.iter().filter_map(|entry| (entry.read_sheet)(path).transpose());
        sheets.next().unwrap_or_else(|| {
            Err(Failure::Fatal("no job of this build takes a sample sheet".into()))
        })
    }

    /// What the readers of a program's output should get in place of its options.
    pub fn shared_options(&self, program: &Program) -> Result<SharedOptions> {
        (self.find(&program.kind)?.shared_options)(program)
    }

    /// The revision of one job.
    pub fn revision(&self, kind: &str) -> Result<u32> {
        Ok(self.find(kind)?.revision)
    }

    /// The output format that a kind of job has under this name.
    pub fn output_format(&self, kind: &str, name: &str) -> Result<Box<dyn OutputFormat>> {
        Ok((self.find(kind)?.output_format)(name))
    }

    /// A job's [`JobFactory::CHANGE_FORMATS`].
    pub fn change_formats(&self, kind: &str) -> Result<Vec<Box<dyn OutputFormat>>> {
        self.find(kind)?.change_formats.iter().map(|name| self.output_format(kind, name)).collect()
    }

    /// Adds each job's [`JobFactory::look_up_options`] to a command.
    pub fn look_up_options(&self, fetch: Command) -> Command {
        // clap takes the comment on a job's struct of options for the command's own.
        let about = [fetch.get_about(), fetch.get_long_about()].map(|text| text.cloned());
        let [short, long] = about.map(clap::builder::Resettable::from);
        let fetch = self.entries.iter().fold(fetch, |fetch, entry| (entry.look_up_options)(fetch));
        fetch.about(short).long_about(long)
    }

    /// The question that those options ask, if any, after the kind of job that can answer it.
    pub fn look_up(&self, options: &ArgMatches) -> Result<Option<(&'static str, BoxedLookUp)>> {
        for entry in &self.entries {
            if let Some(look_up) = catching_panics(|| (entry.look_up)(options))? {
                return Ok(Some((entry.name, look_up)));
            }
        }
        Ok(None)
    }

    /// A job's [`JobFactory::REPORTED_LOOK_UP`], if this build has the job.
    pub fn reported_look_up(&self, kind: &str) -> Option<BoxedLookUp> {
        let entry = self.find(kind).ok()?;
        let command = (entry.look_up_options)(Command::new("fetch").no_binary_name(true));
        (entry.look_up)(&command.try_get_matches_from(entry.reported_look_up).ok()?).ok()?
    }

    /// A job's [`JobFactory::LABELS_FORMAT`], if this build has the job.
    pub fn labels_format(&self, kind: &str) -> Option<Box<dyn OutputFormat>> {
        self.output_format(kind, self.find(kind).ok()?.labels_format?).ok()
    }

    /// What the first job that can [tell](JobFactory::inspect) says of a file of this name and length.
    /// Whatever else is wrong with it is left for a job to report.
    pub fn inspect(&self, name: &str, file: &std::fs::File, bytes: u64) -> Inspection {
        self.inspect_any(name, &Opened(file), bytes)
    }

    /// The same for what is no ordinary file.
    pub fn inspect_any(&self, name: &str, file: &dyn ReadAt, bytes: u64) -> Inspection {
        const MAX_LISTED_BYTES: u64 = 64 << 10;
        self.inspect_within(name, file, bytes, MAX_LISTED_BYTES)
    }

    fn inspect_within(&self, name: &str, file: &dyn ReadAt, bytes: u64, limit: u64) -> Inspection {
        const MAX_HEADER_BYTES: usize = 32 << 20;
        let workspace = Workspace::new(PathBuf::new(), MAX_HEADER_BYTES);
        let whole = InputSplit::whole(name, file, bytes, &workspace);
        let inspect = |entry: &Entry| match catching_panics(|| (entry.inspect)(&whole)).ok()? {
            Inspection::Unknown => None,
            // A job reads it whatever it is called, but only its name shows that it is meant for this job.
            Inspection::Truncated if !entry.file_kind.matches(name) => None,
            found => Some(found),
        };
        let found = self.entries.iter().find_map(inspect);
        found.unwrap_or_default().within(limit)
    }

    /// Reads a file of this name and length for its header, or for [undeclared records](JobFactory::has_undeclared).
    pub fn search(
        &self,
        name: &str,
        file: &dyn ReadAt,
        bytes: u64,
        sought: Sought,
    ) -> Result<Shown> {
        const MAX_RECORD_BYTES: usize = 256 << 20;
        const MAX_SOUGHT_BYTES: u64 = 1 << 20;
        if sought == Sought::Header {
            let watched = Watched { file, failure: std::sync::OnceLock::new() };
            let found = self.inspect_within(name, &watched, bytes, MAX_SOUGHT_BYTES);
            return watched.failure.into_inner().map_or(Ok(Shown::Header(found)), Err);
        }
        let workspace = Workspace::new(PathBuf::new(), MAX_RECORD_BYTES);
        let whole = InputSplit::whole(name, file, bytes, &workspace);
        let has_any = self.entries.iter().try_fold(false, |has_any, entry| {
            Ok(has_any || catching_panics(|| (entry.has_undeclared)(&whole))?)
        });
        has_any.map(Shown::Ungrouped)
    }

    fn find(&self, kind: &str) -> Result<&Entry> {
        self.entries.iter().find(|entry| entry.name == kind).ok_or_else(|| {
            let known = self.entries.iter().map(|entry| entry.name).collect::<Vec<_>>().join(", ");
            Failure::Fatal(format!(
                "this build has no job `{kind}`, only {known}; \
                 run the same binary as client and as worker"
            ))
        })
    }
}

/// Tells a file that could not be read from one that no job understands. Only the second has an unknown header.
struct Watched<'a> {
    file: &'a dyn ReadAt,
    failure: std::sync::OnceLock<Failure>,
}

impl ReadAt for Watched<'_> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        self.file
            .read_at(offset, buffer)
            .inspect_err(|failure| _ = self.failure.set(failure.clone()))
    }

    fn identity(&self) -> Option<u128> {
        self.file.identity()
    }

    fn stamp(&self) -> Option<(u64, i64)> {
        self.file.stamp()
    }
}

fn bad_options<R: JobFactory>(error: impl std::fmt::Display) -> Failure {
    Failure::Fatal(format!("the options of `{}` are not valid: {error}", R::NAME))
}
