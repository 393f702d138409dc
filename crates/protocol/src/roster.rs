//! The roster of workers, and whom an adoption of a whole folder must hear from.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Where a worker's input lies.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Storage {
    /// Its roots, other than those on S3.
    pub roots: BTreeSet<String>,
    /// The mount points on which they lie, and those under them.
    pub mounts: BTreeSet<String>,
}

/// What an operator can do to the roster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RosterEdit {
    /// Take this worker off it. It must be down.
    Forget(String),
    /// Expect of this worker only the roots and the mounts that it has now.
    ForgetStorage(String),
    /// There are so many workers, counting those that have never joined.
    Size(u32),
    /// The worker or the rack of this name may be down for so long from now, without being replaced.
    Maintenance(String, std::time::Duration),
}

/// Who must answer before a folder is taken to be complete.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum RollCall {
    /// Every worker on the roster, and as many as its size says.
    #[default]
    Everyone,
    /// All but these, which are not asked.
    Without(BTreeSet<String>),
    /// Any one worker that has the folder, since that is on shared storage.
    AnyOne,
}

impl RollCall {
    /// The workers that the user does without.
    pub fn excused(&self) -> &BTreeSet<String> {
        static NOBODY: BTreeSet<String> = BTreeSet::new();
        if let RollCall::Without(workers) = self { workers } else { &NOBODY }
    }
}

/// The workers that an adoption did without. Files that only they have are not in its data set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Absent {
    /// Their names.
    pub workers: BTreeSet<String>,
    /// How many more were expected, and had never joined. Only a converted data set has any.
    pub unnamed: u32,
}

impl Absent {
    /// Those that a roll call does without.
    pub fn from_roll_call(roll_call: &RollCall) -> Absent {
        Absent { workers: roll_call.excused().clone(), unnamed: 0 }
    }

    /// Whether nobody was absent.
    pub fn is_empty(&self) -> bool {
        *self == Absent::default()
    }

    /// Adds those that another adoption did without.
    pub fn absorb(&mut self, other: &Absent) {
        self.workers.extend(other.workers.iter().cloned());
        self.unnamed = self.unnamed.max(other.unnamed);
    }

    /// Says who was absent, if anybody was.
    pub fn warning(&self) -> Option<String> {
        let unnamed = (self.unnamed > 0).then(|| format!("{} that never joined", self.unnamed));
        let who = Vec::from_iter(self.workers.iter().cloned().chain(unnamed)).join(", ");
        (!self.is_empty())
            .then(|| format!("files that only these workers have are left out: {who}"))
    }
}
