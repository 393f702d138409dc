//! What workers remember for the schedulers, whose log may be restored or rolled back: the rights that
//! were taken away, the labels that were withdrawn, the sheets, the nights that were committed or delivered, and who is on the
//! roster and in which rack. To forget any of those would be unsafe.

use crate::{ContentHash, JobId, Principal, Resource, RevokedHolder, Role, Serial, encoded_size};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// How much is remembered of shares, by the schedulers and by each worker.
const REMEMBERED_BYTES: u64 = 1 << 20;

/// The same for deliveries.
const REMEMBERED_DELIVERY_BYTES: u64 = 16 << 20;

/// Withdrawn labels are never forgotten. Beyond this much of them, only an owner who has little can add any.
const MAX_CONSENT_BYTES: u64 = 16 << 20;
const ANY_OWNERS_CONSENT_BYTES: u64 = 64 << 10;

/// The same for the uses of stand-ins, of which that is about 100,000.
const REMEMBERED_USE_BYTES: u64 = 1 << 20;

/// How many credentials and holders can be revoked. All of them are remembered.
pub const MAX_REVOKED: usize = 100_000;

/// How long a request waits for memos to be stored. Its client is then told who is missing, and asks again.
pub const STORE_MEMOS_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

/// How the name of the operator begins who may end the wait for the workers' memos. The rest differs for each start.
pub const RECOVERY_OPERATOR: &str = "recovery-";

/// One fact, and its place in the log's history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Memo {
    /// The epoch in which it came about, and its number among those of that epoch.
    pub id: (u64, u64),
    /// What must not be forgotten.
    pub fact: Fact,
}

/// What a [`Memo`] says.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fact {
    /// This right was taken away.
    Withdrawn(Right),
    /// Adoptions must hear from this worker. It has joined for the first time, or was undrained.
    OnRoster(String),
    /// A worker has stated another rack than before.
    InRack {
        /// Its name.
        worker: String,
        /// Its machine and the rack, unless it states none any more.
        place: Option<(String, String)>,
    },
    /// A label has been [withdrawn](crate::Consent) or readmitted.
    Consent {
        /// The data set's owner.
        owner: String,
        /// The data set's name. A backup may have an earlier data set of that name.
        dataset: String,
        /// The label's hash.
        label: u64,
        /// All of its files, unless it is readmitted.
        files: Option<Vec<WithheldFile>>,
    },
    /// A user has begun to have a job's changes delivered.
    Delivery {
        /// Her name.
        user: String,
        /// The name of the job's data set.
        dataset: String,
        /// The job.
        job: JobId,
    },
    /// A data set's owner has begun to count it with a sample sheet.
    Sheet {
        /// The data set's id.
        dataset: String,
    },
    /// A data set relies on stand-ins whose contents another file has too, or once had.
    StandInsServe {
        /// The data set's id.
        dataset: String,
        /// The ids that follow from those contents, or none once the data set is removed.
        blobs: Vec<crate::BlobId>,
    },
    /// A job over files' paths has ended, which was accepted before a label was withdrawn.
    PathsRead,
    /// A job has committed a version of a cohort store.
    Version,
    /// Whether this worker is in service from now on: on the roster, and not drained. Its first joining is not told so.
    InService(String, bool),
    /// This user has been revoked, and her unfinished jobs fail.
    Dismissed(String, Role),
    /// This drained worker was gone when the last one left service. It is no witness until it is in service again.
    Retired(String),
    /// The data set with this id has been relabelled.
    Relabel(String),
    /// These lanes are withdrawn, and have left every cohort store.
    Erased(crate::Lanes),
    /// Follows the [`Fact::Consent`] of a readmission, and says exactly what that has undone.
    #[serde(with = "crate::encoding::since::Variant::<9>")]
    Readmitted(Readmission),
}

/// A readmission, as far as a restored catalog needs it to make it again.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Readmission {
    /// The data set's owner.
    pub owner: String,
    /// The data set's name.
    pub dataset: String,
    /// Its id. Another data set of that name may have a namesake.
    pub dataset_id: String,
    /// The label's hash.
    pub label: u64,
    /// For each epoch, the number of the last memo of that label's withdrawal that its log had.
    pub undone: BTreeMap<u64, u64>,
}

/// The reads of one file that are withdrawn with a label.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WithheldFile {
    /// The file's hash.
    pub content: ContentHash,
    /// Whether each of these parts is that label's. If none is, it is not known which are.
    pub parts: BTreeMap<crate::FilePart, bool>,
    /// Whether all other parts are, if a sheet has said that of a file whose groups are not known.
    pub has_all_else: Option<bool>,
    /// Whether the file has left the data set, since all of its reads are withdrawn.
    pub is_dropped: bool,
    /// Whether it is dropped, and the data set has given no file with this content to anybody else.
    #[serde(with = "crate::encoding::since::Field::<9>")]
    pub is_nobody_elses: bool,
}

/// What can be taken away.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Right {
    /// A credential.
    Credential(Serial, Role),
    /// All that a holder had been issued.
    Holder(RevokedHolder),
    /// A share, or a membership of a group.
    Share {
        /// Whose it was to give. Folders and groups are the operators', and have no owner.
        owner: Option<String>,
        /// What was shared.
        resource: Resource,
        /// With whom.
        principal: Principal,
    },
    /// Some shares of this owner's, which are no longer remembered one by one.
    SomeSharesOf(Option<String>),
}

impl Memo {
    /// Bounds a list. While it has too many shares, the older half of those of the owner who has the
    /// most is summed up. So one user's flood pushes out only her own.
    pub fn trim(all: &mut Vec<Memo>) {
        if encoded_size(all) <= REMEMBERED_BYTES {
            return;
        }
        // Of any other fact, the latest mention is enough.
        let mut others = BTreeSet::new();
        all.reverse();
        all.retain(|memo| memo.sharer().is_some() || others.insert(memo.fact.clone()));
        let mut use_bytes = 0;
        all.retain(|memo| {
            let is_use = matches!(memo.fact, Fact::StandInsServe { .. });
            use_bytes += if is_use { encoded_size(memo) } else { 0 };
            !is_use || use_bytes <= REMEMBERED_USE_BYTES
        });
        all.reverse();
        Memo::trim_consents(all);
        loop {
            let mut bytes = BTreeMap::<_, u64>::new();
            for memo in all.iter() {
                if let Some(owner) = memo.sharer() {
                    *bytes.entry(owner).or_default() += encoded_size(memo);
                }
            }
            let is_full = bytes.values().sum::<u64>() > REMEMBERED_BYTES;
            let most = bytes.into_iter().max_by_key(|(_, bytes)| *bytes).filter(|_| is_full);
            let Some((owner, bytes)) = most else { return };
            let owner = owner.clone();
            Memo::sum_up(all, &owner, bytes / 2);
        }
    }

    /// Whether a list can take another withdrawal of this owner's.
    pub fn has_room_for_consents(all: &[Memo], user: &str) -> bool {
        let bytes = |is_counted: &dyn Fn(&str) -> bool| -> u64 {
            let is_consent = |memo: &&Memo| matches!(&memo.fact, Fact::Consent { owner, .. } if is_counted(owner));
            all.iter().filter(is_consent).map(encoded_size).sum()
        };
        bytes(&|_| true) < MAX_CONSENT_BYTES
            || bytes(&|owner| owner == user) < ANY_OWNERS_CONSENT_BYTES
    }

    /// Keeps the latest word on each label, its latest readmission, and the latest delivery of each data set. If the deliveries are too many,
    /// the user who has the most loses the oldest.
    fn trim_consents(all: &mut Vec<Memo>) {
        let (mut labels, mut gone, mut total) = (BTreeSet::new(), BTreeSet::new(), 0);
        let mut by_owner = BTreeMap::<_, (u64, Vec<_>)>::new();
        for memo in all.iter().rev() {
            let (owner, dataset, label) = match &memo.fact {
                Fact::Consent { owner, dataset, label, .. } => (owner, dataset, Some(label)),
                Fact::Readmitted(Readmission { owner, dataset, label, .. }) => {
                    (owner, dataset, Some(label))
                }
                Fact::Delivery { user, dataset, .. } => (user, dataset, None),
                _ => continue,
            };
            let is_readmission = matches!(memo.fact, Fact::Readmitted(_));
            if !labels.insert((memo.id.0, owner, dataset, label, is_readmission)) {
                gone.insert(memo.id);
            } else if label.is_none() {
                let ((bytes, hers), size) =
                    (by_owner.entry(owner).or_default(), encoded_size(memo));
                (*bytes, total) = (*bytes + size, total + size);
                hers.push((memo.id, size));
            }
        }
        while total > REMEMBERED_DELIVERY_BYTES
            && let Some((bytes, hers)) = by_owner.values_mut().max_by_key(|(bytes, _)| *bytes)
            && let Some((oldest, size)) = hers.pop()
        {
            (*bytes, total) = (*bytes - size, total - size);
            gone.insert(oldest);
        }
        all.retain(|memo| !gone.contains(&memo.id));
    }

    /// The owner, if it tells of shares.
    fn sharer(&self) -> Option<&Option<String>> {
        match &self.fact {
            Fact::Withdrawn(Right::Share { owner, .. } | Right::SomeSharesOf(owner)) => Some(owner),
            _ => None,
        }
    }

    /// Forgets so many bytes of an owner's oldest shares. The last of each epoch stands for the rest.
    fn sum_up(all: &mut Vec<Memo>, owner: &Option<String>, bytes: u64) {
        let (mut older, mut size) = (BTreeSet::new(), 0);
        for memo in all.iter().filter(|memo| memo.sharer() == Some(owner)) {
            // One that is left must stand for another, or else the list would not shrink.
            if size <= bytes || older.len() < 2 {
                older.insert(memo.id);
                size += encoded_size(memo);
            }
        }
        let mut last = BTreeMap::from_iter(older.iter().copied());
        if last.len() == older.len() {
            last.clear();
        }
        all.retain_mut(|memo| {
            let is_last = last.get(&memo.id.0) == Some(&memo.id.1);
            if is_last {
                memo.fact = Fact::Withdrawn(Right::SomeSharesOf(owner.clone()));
            }
            is_last || !older.contains(&memo.id)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_withdrawn_labels_pushes_none_out_and_stops_only_its_author() {
        let of = |owner: &str, label| {
            let (owner, dataset, files) = (owner.into(), "x".repeat(1000), Some(Vec::new()));
            Memo { id: (0, label), fact: Fact::Consent { owner, dataset, label, files } }
        };
        let mut all = vec![of("ada", 0)];
        all.extend((1..=20_000).map(|label| of("eve", label)));
        Memo::trim(&mut all);
        assert_eq!(all.len(), 20_001);
        assert!(Memo::has_room_for_consents(&all, "ada"));
        assert!(!Memo::has_room_for_consents(&all, "eve"));
    }

    #[test]
    fn of_a_labels_readmissions_only_the_latest_stays() {
        let of = |number| {
            let (owner, dataset, dataset_id) =
                ("eve".into(), "x".repeat(1000), format!("{number}"));
            let undone = [(0, number)].into();
            let fact =
                Fact::Readmitted(Readmission { owner, dataset, dataset_id, label: 0, undone });
            Memo { id: (0, number), fact }
        };
        let mut all = Vec::from_iter((1..=2000).map(of));
        Memo::trim(&mut all);
        assert_eq!(all, [of(2000)]);
    }

    #[test]
    fn a_flood_pushes_out_only_the_older_withdrawals_of_its_author() {
        let of = |owner: &str, number| {
            let (resource, principal) =
                (Resource::Dataset("reads".into()), Principal::User("bob".into()));
            let right = Right::Share { owner: Some(owner.into()), resource, principal };
            Memo { id: (0, number), fact: Fact::Withdrawn(right) }
        };
        let mut all = vec![of("ada", 0)];
        all.extend((1..=100_000).map(|number| of("eve", number)));
        Memo::trim(&mut all);
        assert!(encoded_size(&all) <= REMEMBERED_BYTES);
        assert_eq!((all.first(), all.last()), (Some(&of("ada", 0)), Some(&of("eve", 100_000))));
    }
}
