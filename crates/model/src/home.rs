//! What a history is played on.

use crate::history::{Kind, Way};
use crate::reads::{Content, Dataset, File, FileName, Job, Life, Person, Reads, Sheet};
use std::collections::{BTreeMap, BTreeSet};

/// Why a home has refused a request, or cannot read something.
pub type Refused = String;

/// A job as it is submitted.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Request {
    /// It reads a data set.
    Over(Dataset, Kind),
    /// It reads all of this job's output.
    OverOutput(Job),
}

/// The outputs, expired ones too, and the unfinished jobs that a withdrawal names.
#[derive(Debug, Default)]
pub struct Listing {
    /// Those that hold the person, and that `--outputs` removes.
    pub holders: BTreeSet<Job>,
    /// Those that may, and that the user has to look at.
    pub doubtful: BTreeSet<Job>,
}

/// Where a blob is that has not been unlinked.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Place {
    /// The catalog or an unfinished job has it.
    InUse,
    /// It has been given up.
    Trash,
    /// The catalog may have forgotten it.
    SetAside,
}

/// A blob that is on some disk.
#[derive(Clone, Debug)]
pub struct Blob {
    /// What to call it in a report.
    pub name: String,
    /// Where it is.
    pub place: Place,
    /// Whose reads went into its bytes, whatever the home says of it.
    pub reads: Reads,
    /// Whether it is a user's file as it was uploaded.
    pub is_upload: bool,
}

/// A number that a home has given out, and that must never stand for anything else.
#[derive(Clone, Debug)]
pub struct Number {
    /// What is numbered so, such as jobs.
    pub series: &'static str,
    /// The number.
    pub value: u128,
    /// What it stands for.
    pub meaning: String,
}

/// Whatever keeps cohorts. A refusal breaks a promise, unless the model knows a reason for it.
pub trait Home {
    /// Makes a data set with its first file.
    fn create(
        &mut self,
        dataset: Dataset,
        life: Life,
        name: FileName,
        file: File,
    ) -> Result<(), Refused>;
    /// Makes a data set of adopted files, which it need not read before it must.
    fn adopt_lazily(
        &mut self,
        dataset: Dataset,
        life: Life,
        files: &BTreeMap<FileName, File>,
    ) -> Result<(), Refused>;
    /// Adds a file with `--replace`. One of withdrawn people may be left out.
    fn add(&mut self, dataset: Dataset, name: FileName, file: File) -> Result<(), Refused>;
    /// Stores the blocks of an upload, and gives it up.
    fn abandon_upload(&mut self, dataset: Dataset, content: Content);
    /// Takes a file out.
    fn drop_file(&mut self, dataset: Dataset, name: FileName) -> Result<(), Refused>;
    /// Removes a data set.
    fn remove_dataset(&mut self, dataset: Dataset) -> Result<(), Refused>;

    /// Accepts a job.
    fn submit(&mut self, job: Job, request: Request, sheet: Option<&Sheet>) -> Result<(), Refused>;
    /// Takes one step of a job, unless that would be its commit.
    fn work(&mut self, job: Job) -> Result<(), Refused>;
    /// Runs a job to its commit, and says which files it has had to read.
    fn finish(&mut self, job: Job) -> Result<BTreeSet<FileName>, Refused>;
    /// Cancels a job.
    fn cancel(&mut self, job: Job) -> Result<(), Refused>;

    /// Records a sheet, whatever was recorded before.
    fn relabel(&mut self, dataset: Dataset, sheet: &Sheet) -> Result<(), Refused>;
    /// Withdraws a person. The user may confirm that the recorded names are right.
    fn withdraw(
        &mut self,
        dataset: Dataset,
        person: Person,
        is_confirmed: bool,
    ) -> Result<Listing, Refused>;
    /// Undoes that.
    fn readmit(&mut self, dataset: Dataset, person: Person) -> Result<(), Refused>;
    /// Removes an output for a user.
    fn remove(&mut self, job: Job) -> Result<(), Refused>;
    /// Lets an output expire.
    fn expire(&mut self, job: Job) -> Result<(), Refused>;
    /// Lets seven days pass, in which no further output expires.
    fn pass_a_week(&mut self);
    /// Begins or ends one piece of upkeep, and says whether there was any.
    fn tend(&mut self) -> bool;

    /// Takes a backup. They are numbered from zero.
    fn back_up(&mut self);
    /// Goes back to a backup, and hears what the workers remember.
    fn go_back(&mut self, way: Way, backup: usize);
    /// Forgets all that only the leader knew.
    fn change_leader(&mut self);
    /// Stops all schedulers, and starts them again.
    fn restart(&mut self);
    /// Deletes what is set aside.
    fn purge(&mut self);
    /// Destroys one blob of a store's pileups, and says whether there was any.
    fn lose_pileups(&mut self, place: usize) -> bool;

    /// The files of a data set, if it exists.
    fn files(&self, dataset: Dataset) -> Option<BTreeMap<FileName, File>>;
    /// Whether a person is withdrawn from a data set that exists.
    fn is_withdrawn(&self, dataset: Dataset, person: Person) -> bool;
    /// Whether all bytes of a file are there.
    fn can_read_file(&self, dataset: Dataset, name: FileName) -> bool;
    /// Fetches an output, and says what it was made of.
    fn read(&self, job: Job) -> Result<Reads, Refused>;
    /// All blobs on its disks.
    fn blobs(&self) -> Vec<Blob>;
    /// Whether any byte of its catalog has this name.
    fn has_name(&self, person: Person) -> bool;
    /// The numbers that it has in use.
    fn numbers(&self) -> Vec<Number>;
    /// Names one of its own invariants that is broken.
    fn check_invariants(&self) -> Result<(), String>;
    /// The rare branches that it has taken since the last call.
    fn take_marks(&mut self) -> Vec<&'static str>;
}
