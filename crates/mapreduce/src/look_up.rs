//! Look-ups: the questions that `sluice fetch` can ask of a job's output.
//!
//! A job [adds its options](crate::JobFactory::look_up_options) to that command, and makes a [`LookUp`] of
//! them. That runs at the client. It puts [`Selection`]s to the [`Holders`] of the parts, on which
//! [`OutputFormat::plan_selection`] and [`OutputFormat::select`] answer, and makes one [`Answer`] of theirs.

use crate::{Failure, OutputFormat, PartBytes, Result, disk};
use sluice_protocol::{JobId, Reach, Selection, StoredRecords};
use std::path::{Path, PathBuf};

/// A question, as a user has given it.
pub trait LookUp: Send + Sync {
    /// The files that it was read from, which its answer must not replace.
    fn files(&self) -> &[PathBuf];

    /// The format whose methods the holders call.
    fn answered_by(&self) -> Box<dyn OutputFormat>;

    /// If it asks only for the whole output in some format, that format's [name](OutputFormat::name). The
    /// holders can then write the files themselves.
    fn whole_as(&self) -> Option<String> {
        None
    }

    /// Finds the answer. Unless that `is_printed`, it becomes files.
    fn answer(&self, holders: &mut dyn Holders, is_printed: bool) -> Result<Answer>;
}

/// The workers that hold an output, as a [`LookUp`] sees them. Each call blocks.
pub trait Holders {
    /// The job whose output it is.
    fn job(&self) -> JobId;

    /// A folder for temporary files, which outlasts the answer.
    fn scratch(&self) -> &Path;

    /// Whether [`Reach::Records`] can be had.
    fn records(&self) -> &StoredRecords;

    /// The job's options, as JSON. Large ones have to be downloaded.
    fn options(&mut self) -> Result<String>;

    /// Returns a file for each part that has anything to say, in order. It waits for records that are coming.
    fn ask(&mut self, reach: Reach, selection: Selection) -> Result<Vec<PathBuf>>;

    /// The [context](crate::SelectionPlan::context) by which the last [`Holders::ask`] was answered, if it is known.
    fn last_plan(&self) -> Option<&[u8]> {
        None
    }

    /// Tells the user of something that the answer lacks.
    fn warn(&self, _warning: &str) {}

    /// Whether [`Reach::Since`] this job can be had.
    fn also_hold(&mut self, other: JobId) -> Result<bool>;

    /// Like [`Holders::ask`], about the rows of another job's output.
    fn ask_about(&mut self, other: JobId, selection: Selection) -> Result<Vec<PathBuf>>;
}

/// What the user gets: a small output of its own.
pub struct Answer {
    /// How it is printed, or turned into files.
    pub format: Box<dyn OutputFormat>,
    /// Its parts, in order.
    pub parts: Vec<PathBuf>,
}

/// Parts that answer in this process, for tests and timings of a job's look-ups. They know no other output.
pub struct LocalHolders<'a> {
    /// All parts of an output, or of a version.
    pub parts: &'a [PartBytes<'a>],
    /// The [`Holders::scratch`].
    pub scratch: &'a Path,
    /// What the look-up is [answered by](LookUp::answered_by).
    pub format: Box<dyn OutputFormat>,
}

impl Holders for LocalHolders<'_> {
    fn job(&self) -> JobId {
        JobId(0)
    }

    fn scratch(&self) -> &Path {
        self.scratch
    }

    fn records(&self) -> &StoredRecords {
        &StoredRecords::Coming
    }

    fn options(&mut self) -> Result<String> {
        Err(Failure::Fatal("these parts have no options".into()))
    }

    fn ask(&mut self, reach: Reach, selection: Selection) -> Result<Vec<PathBuf>> {
        let ask = || {
            let plan = self.format.plan_selection(self.parts[0], &selection)?;
            let (folder, mut answers) = (tempfile::tempdir_in(self.scratch)?.keep(), Vec::new());
            for (number, part) in self.parts.iter().enumerate() {
                let (mut answer, path) = (Vec::new(), folder.join(number.to_string()));
                self.format.select(*part, &plan.context, reach, &mut answer)?;
                if !answer.is_empty() {
                    std::fs::write(&path, answer).map(|()| answers.push(path))?;
                }
            }
            std::io::Result::Ok(answers)
        };
        ask().map_err(|error| error.downcast().unwrap_or_else(disk(self.scratch)))
    }

    fn also_hold(&mut self, _: JobId) -> Result<bool> {
        Ok(false)
    }

    fn ask_about(&mut self, other: JobId, _: Selection) -> Result<Vec<PathBuf>> {
        Err(Failure::Input(format!("there is no job {other}")))
    }
}
