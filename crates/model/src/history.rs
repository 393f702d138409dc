//! The steps of a history, and how random ones are drawn.
//!
//! Any list of steps is a history, so any part of a failing one can be tried. A step picks a job, a file or a backup
//! by its place among those that fit, the latest first, and is skipped if none does.

use crate::reads::{Content, Dataset, FileName, Person};
use proptest::prelude::*;
use proptest::sample::select;

/// The most steps in a random history.
const MAX_STEPS: usize = 60;

/// One thing that a user, an operator, time or a fault does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Adopts a file, in the place of any other of its name. This makes the data set if there is none.
    Adopt(Dataset, FileName, Content),
    /// The same, as an upload.
    Upload(Dataset, FileName, Content),
    /// Makes a data set anew from a folder with two such files, and does not wait for their hashes or headers.
    AdoptLazily(Dataset, Content, Content),
    /// An upload stores its blocks, and is then given up.
    AbandonUpload(Dataset, Content),
    /// Takes a file out.
    Drop(Dataset, usize),
    /// Removes a data set.
    RemoveDataset(Dataset),
    /// Runs a job from its submission to its commit. Once a data set has had a sheet, its jobs have one too.
    Run(Order),
    /// Runs a job with a sheet that has all names as they are recorded, but gives one lane to this person.
    RunWithSheet(Dataset, Kind, usize, Person),
    /// The owner has the catalog record such a sheet.
    Relabel(Dataset, usize, Person),
    /// Only submits a job.
    Submit(Order),
    /// Has an unfinished job store some blobs, or commit a step other than its last.
    Work(usize),
    /// Runs an unfinished job to its commit.
    Finish(usize),
    /// Cancels one.
    Cancel(usize),
    /// Withdraws a person.
    Withdraw(Dataset, Person),
    /// The same with `--outputs`.
    WithdrawWithOutputs(Dataset, Person),
    /// Undoes a withdrawal.
    Readmit(Dataset, usize),
    /// A user removes an output.
    Remove(usize),
    /// An output has been kept for as long as was asked.
    Expire(usize),
    /// Seven days pass, after which the trash is empty.
    Week,
    /// The home begins or ends one piece of its upkeep, such as an erasure or a merge.
    Tend,
    /// The home does all of its upkeep.
    Settle,
    /// An operator takes a backup.
    BackUp,
    /// The catalog goes back to a backup. Another is taken first, so that a later step can return.
    GoBack(Way, usize),
    /// The leader is lost, and with it all that it knew of unfinished work.
    NewLeader,
    /// All schedulers stop and start again, so that they cannot know that they have lost nothing.
    Restart,
    /// An operator deletes what is set aside.
    Purge,
    /// Every copy of one blob of a cohort store's pileups is lost.
    LosePileups(usize),
}

/// How a catalog comes to be an earlier one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Way {
    /// An operator restores a backup.
    Restore,
    /// The schedulers' disks are rolled back while they are down.
    Rollback,
    /// A running scheduler was cloned then, and the clone takes over. Nothing tells it of the other side.
    Clone,
}

/// What a job is to do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Order {
    /// It reads a data set.
    Over(Dataset, Kind),
    /// It reads all of an earlier output that is no version of a store.
    OverOutput(usize),
}

/// How a job reads a data set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// It counts all samples on a cohort store.
    Night,
    /// The same with other options, and so on a second store.
    OtherNight,
    /// It counts only one sample, on the first store.
    NightOf(Person),
    /// It counts all samples without a store.
    Count,
    /// It counts only one sample without a store.
    CountOf(Person),
    /// It knows nothing of samples, and reads every file whole.
    Sort,
}

impl Step {
    /// Steps that do less, or the usual thing, in its place.
    pub(crate) fn plainer(self) -> Vec<Step> {
        match self {
            Step::Upload(dataset, name, content) => vec![Step::Adopt(dataset, name, content)],
            Step::Adopt(dataset, name, content) => {
                let earlier =
                    Content::ADDABLE.iter().copied().take_while(|other| *other != content);
                earlier.map(|other| Step::Adopt(dataset, name, other)).collect()
            }
            Step::AdoptLazily(dataset, one, other) => {
                [one, other].map(|content| Step::Adopt(dataset, FileName(0), content)).into()
            }
            Step::Submit(order) => vec![Step::Run(order)],
            Step::RunWithSheet(dataset, kind, ..) => vec![Step::Run(Order::Over(dataset, kind))],
            Step::Run(Order::Over(dataset, kind)) if kind != Kind::Night => {
                vec![Step::Run(Order::Over(dataset, Kind::Night))]
            }
            Step::WithdrawWithOutputs(dataset, person) => vec![Step::Withdraw(dataset, person)],
            Step::Tend => vec![Step::Settle],
            Step::Restart => vec![Step::NewLeader],
            Step::GoBack(Way::Rollback | Way::Clone, place) => {
                vec![Step::GoBack(Way::Restore, place)]
            }
            Step::GoBack(way, place) => {
                (0..place).map(|earlier| Step::GoBack(way, earlier)).collect()
            }
            Step::Remove(place) => (0..place).map(Step::Remove).collect(),
            Step::Expire(place) => (0..place).map(Step::Expire).collect(),
            _ => Vec::new(),
        }
    }
}

impl Kind {
    /// Whether it runs on a cohort store.
    pub fn is_on_store(self) -> bool {
        matches!(self, Kind::Night | Kind::OtherNight | Kind::NightOf(_))
    }

    /// The sample that it is limited to.
    pub fn only(self) -> Option<Person> {
        match self {
            Kind::NightOf(person) | Kind::CountOf(person) => Some(person),
            Kind::Night | Kind::OtherNight | Kind::Count | Kind::Sort => None,
        }
    }
}

fn dataset() -> impl Strategy<Value = Dataset> {
    prop_oneof![12 => Just(Dataset::Cohort), 1 => Just(Dataset::Other)]
}

fn person() -> impl Strategy<Value = Person> {
    select(&Person::WITHDRAWABLE[..])
}

fn content() -> impl Strategy<Value = Content> {
    select(Content::ADDABLE)
}

fn lazy_adoption() -> impl Strategy<Value = Step> {
    (dataset(), content(), content())
        .prop_map(|(dataset, one, other)| Step::AdoptLazily(dataset, one, other))
}

fn place() -> impl Strategy<Value = usize> {
    prop_oneof![Just(0), 0..6usize]
}

fn kind() -> impl Strategy<Value = Kind> {
    prop_oneof![
        8 => Just(Kind::Night),
        1 => Just(Kind::OtherNight),
        2 => person().prop_map(Kind::NightOf),
        1 => Just(Kind::Count),
        1 => person().prop_map(Kind::CountOf),
        1 => Just(Kind::Sort),
    ]
}

fn order() -> impl Strategy<Value = Order> {
    prop_oneof![
        14 => (dataset(), kind()).prop_map(|(dataset, kind)| Order::Over(dataset, kind)),
        1 => place().prop_map(Order::OverOutput),
    ]
}

fn addition() -> impl Strategy<Value = Step> {
    let name = (0..5u8).prop_map(FileName);
    let parts = (dataset(), name, content(), prop::bool::weighted(0.25));
    parts.prop_map(|(dataset, name, content, is_upload)| match is_upload {
        true => Step::Upload(dataset, name, content),
        false => Step::Adopt(dataset, name, content),
    })
}

fn step() -> impl Strategy<Value = Step> {
    let way = prop_oneof![3 => Just(Way::Restore), 3 => Just(Way::Rollback), 1 => Just(Way::Clone)];
    prop_oneof![
            5 => Just(Step::Settle),
            14 => addition(),
    1 => lazy_adoption(),
            3 => (dataset(), place()).prop_map(|(dataset, file)| Step::Drop(dataset, file)),
            1 => dataset().prop_map(Step::RemoveDataset),
            14 => order().prop_map(Step::Run),
            4 => order().prop_map(Step::Submit),
            4 => (dataset(), kind(), 0..8usize, person())
                .prop_map(|(dataset, kind, lane, person)| Step::RunWithSheet(dataset, kind, lane, person)),
            2 => (dataset(), 0..8usize, person()).prop_map(|(dataset, lane, person)| Step::Relabel(dataset, lane, person)),
            1 => (dataset(), content()).prop_map(|(dataset, content)| Step::AbandonUpload(dataset, content)),
            6 => place().prop_map(Step::Work),
            3 => place().prop_map(Step::Finish),
            2 => place().prop_map(Step::Cancel),
            4 => (dataset(), person()).prop_map(|(dataset, person)| Step::Withdraw(dataset, person)),
            5 => (dataset(), person()).prop_map(|(dataset, person)| Step::WithdrawWithOutputs(dataset, person)),
            3 => (dataset(), place()).prop_map(|(dataset, person)| Step::Readmit(dataset, person)),
            5 => place().prop_map(Step::Remove),
            5 => place().prop_map(Step::Expire),
            1 => Just(Step::Week),
            6 => Just(Step::Tend),
            6 => Just(Step::BackUp),
            4 => (way, place()).prop_map(|(way, backup)| Step::GoBack(way, backup)),
            1 => Just(Step::NewLeader),
            1 => Just(Step::Restart),
            1 => Just(Step::Purge),
            1 => place().prop_map(Step::LosePileups),
        ]
}

/// Most histories lack some kinds of step altogether. A purge or a lost disk excuses so much that, if every
/// long history had one, little would be checked.
pub(crate) fn history() -> impl Strategy<Value = Vec<Step>> {
    let first_files = prop_oneof![
    3 => prop::collection::vec(addition(), 0..5),
    1 => lazy_adoption().prop_map(|step| vec![step]),
    ];
    let steps = prop::collection::vec(step(), 0..MAX_STEPS);
    let left_out = prop::collection::vec(rare_step(), 0..14);
    (first_files, steps, left_out).prop_map(|(mut history, steps, left_out)| {
        let kinds = Vec::from_iter(left_out.iter().map(std::mem::discriminant));
        history.extend(
            steps.into_iter().filter(|step| !kinds.contains(&std::mem::discriminant(step))),
        );
        history
    })
}

/// One of each kind that a history may lack.
fn rare_step() -> impl Strategy<Value = Step> {
    select(vec![
        Step::AdoptLazily(Dataset::Cohort, Content::Ann, Content::Ann),
        Step::RemoveDataset(Dataset::Cohort),
        Step::Submit(Order::OverOutput(0)),
        Step::RunWithSheet(Dataset::Cohort, Kind::Night, 0, Person::Ann),
        Step::Relabel(Dataset::Cohort, 0, Person::Ann),
        Step::Readmit(Dataset::Cohort, 0),
        Step::Remove(0),
        Step::Week,
        Step::GoBack(Way::Restore, 0),
        Step::Purge,
        Step::LosePileups(0),
    ])
}
