//! What users and operators see of the [cohort stores](crate::CohortSpec), and what they can set.

use crate::JobId;
use crate::units::{parse_bytes, show_bytes};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

/// How much of the workers' disks all stores may take together, with their copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreRoom {
    /// So many hundredths of the room that all else leaves.
    Percent(u8),
    /// So many bytes, but never more than [`StoreRoom::MAX_PERCENT`].
    Bytes(u64),
}

impl StoreRoom {
    /// The rest is always left to other jobs and to uploads.
    pub const MAX_PERCENT: u8 = 80;

    /// The limit, if the disks would have so many bytes free without any store.
    pub fn of(self, room: u64) -> u64 {
        let share = |percent: u8| room / 100 * u64::from(percent.min(StoreRoom::MAX_PERCENT));
        match self {
            StoreRoom::Percent(percent) => share(percent),
            StoreRoom::Bytes(bytes) => bytes.min(share(StoreRoom::MAX_PERCENT)),
        }
    }

    /// Whether it turns the stores off.
    pub fn is_none(self) -> bool {
        matches!(self, StoreRoom::Percent(0) | StoreRoom::Bytes(0))
    }
}

impl Default for StoreRoom {
    fn default() -> StoreRoom {
        StoreRoom::Percent(70)
    }
}

impl FromStr for StoreRoom {
    type Err = String;

    fn from_str(text: &str) -> Result<StoreRoom, String> {
        let most = StoreRoom::MAX_PERCENT;
        let advice =
            || format!("give a share from 0% to {most}%, or a size with its unit, such as 300TB");
        match text.strip_suffix('%') {
            Some(number) => number
                .parse()
                .ok()
                .filter(|share| *share <= most)
                .map(StoreRoom::Percent)
                .ok_or_else(advice),
            None if text.parse::<f64>().is_ok_and(|number| number != 0.0) => Err(advice()),
            None => parse_bytes(text).map(StoreRoom::Bytes).map_err(|_| advice()),
        }
    }
}

impl fmt::Display for StoreRoom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            StoreRoom::Percent(percent) => {
                write!(f, "{percent}% of the room that other data leave")
            }
            StoreRoom::Bytes(bytes) => f.write_str(&show_bytes(*bytes)),
        }
    }
}

/// One store of a data set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreStatus {
    /// What `sluice data rm --store` calls it.
    pub id: String,
    /// The kind of the jobs that use it.
    pub kind: String,
    /// The options of its latest job that decide what it holds. They are not known if an earlier release ran that.
    #[serde(default)]
    pub options: Option<String>,
    /// How many of the data set's files it has as a job with those needs them.
    pub files: u64,
    /// How many it has yet to take in.
    pub lacking_files: u64,
    /// How many files it keeps only for earlier versions, for other references, or for jobs that are running.
    pub former_files: u64,
    /// How many it keeps only for versions that have expired in the last seven days.
    pub expired_files: u64,
    /// How many it is about to erase.
    pub files_to_erase: u64,
    /// Whether some summary has yet to lose a withdrawn sample or her name.
    pub summary_to_erase: bool,
    /// What an erasure waits for, unless none is due or it is going on.
    pub erasure_waits_for: Option<ErasureWait>,
    /// How many blobs the workers have set aside, if it has ever erased a file. Nothing says what those hold.
    pub set_aside_blobs: u64,
    /// The workers that are down or lack a disk, if it has ever erased a file. Those copies are deleted when they return.
    /// A compute-only worker is among them unless it has wiped its pileups on stopping.
    pub workers_to_catch_up: Vec<String>,
    /// How many batches it has.
    pub batches: u64,
    /// Whether some of those are about to be merged.
    pub is_merge_due: bool,
    /// The size of one copy of its batches and summaries.
    pub bytes: u64,
    /// The jobs whose outputs are versions of it.
    pub versions: Vec<JobId>,
    /// How many ranges it is divided into.
    pub ranges: u32,
    /// How many of those are being copied or moved, or wait for that.
    pub moving_ranges: u32,
    /// The fewest copies that any of its blobs has, counted like [a data set's](crate::DatasetSummary::copies).
    pub copies: u32,
    /// How many it should have.
    pub wanted_copies: u8,
    /// Why it cannot grow, if it cannot.
    pub no_room: Option<String>,
}

/// What holds up an erasure from a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErasureWait {
    /// Jobs over the data set that were accepted before the withdrawal have yet to end.
    EarlierJobs,
    /// It lets jobs go first for a few seconds, or follows other work on the store.
    ItsTurn,
    /// The workers that have a batch are down, or those that are up cannot rewrite it.
    Workers,
    /// It has failed, and the leader's log says why.
    AnotherTry,
    /// It would destroy the last counts of others in a shared file, which are in one sum with the withdrawn ones or lost in part.
    Confirmation,
}

impl fmt::Display for ErasureWait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            ErasureWait::EarlierJobs => "the jobs that were accepted before the withdrawal",
            ErasureWait::ItsTurn => "its turn",
            ErasureWait::Workers => "workers that have its batches and room to rewrite them",
            ErasureWait::AnotherTry => "another try, and the leader's log says why one has failed",
            ErasureWait::Confirmation => {
                "a run that can read a shared file again, or for the withdrawal to be repeated with \
                 --confirm, which destroys the counts of that file's other samples"
            }
        })
    }
}

/// What is special about an output that is a version of a store.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct VersionStatus {
    /// That store's [id](StoreStatus::id).
    pub store: String,
    /// The size of the batches that it is read from, which it shares with the store's other versions.
    pub shared_bytes: u64,
}

#[cfg(test)]
#[test]
fn a_bare_number_is_not_taken_for_a_share_or_for_bytes() {
    assert_eq!("60%".parse(), Ok(StoreRoom::Percent(60)));
    assert_eq!("2TB".parse(), Ok(StoreRoom::Bytes(2_000_000_000_000)));
    assert!("0".parse().is_ok_and(StoreRoom::is_none));
    for text in ["60", "0.6", "81%", "-1%", "%", ""] {
        assert!(text.parse::<StoreRoom>().is_err(), "{text}");
    }
    assert_eq!(StoreRoom::Bytes(u64::MAX).of(1000), 800);
}
