//! Which logs may be compared with each other.
//!
//! Terms and indexes order the logs of one history only. They begin again in a cluster that was
//! founded anew or restored, and they recur after every disk was rolled back. So each of those
//! events leaves a random mark in the state, and a starting member first decides which [`History`]
//! to follow. Only then does it look for the most advanced log, among those of that history.
//!
//! Releases before version 5 left no marks. But they too began a random *epoch* at each of those
//! events, so logs without marks are told apart by their [`Epochs`].

use crate::MemberId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The marks of the events at which a log may have parted from others. It is empty at first.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct History {
    /// The founding, and then each restore. A restored history thus names the one that it replaced.
    pub origin: Vec<u128>,
    /// Each start since then that followed a time when no member was running.
    pub starts: Vec<u64>,
}

impl History {
    /// Whether this is `earlier`, or came from it.
    pub(crate) fn continues(&self, earlier: &History) -> bool {
        match self.origin == earlier.origin {
            true => self.starts.starts_with(&earlier.starts),
            false => self.origin.starts_with(&earlier.origin),
        }
    }
}

/// Whether the terms of two logs are known to have nothing to do with each other.
pub fn origins_differ(ours: &[u128], theirs: &[u128]) -> bool {
    !ours.is_empty() && !theirs.is_empty() && ours != theirs
}

/// What a member knows of the history of its log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Claim {
    /// As far as the entries go that it knows to be committed.
    pub committed: History,
    /// As far as all of its entries go. This is not kept up to date while it runs.
    pub latest: History,
    /// Whether it has caught up, and takes part in Raft.
    pub is_running: bool,
    pub epochs: Epochs,
}

/// The epochs that a log had passed through when its member started, from its snapshot on. Earlier
/// ones are forgotten, so two logs may be of one history although these do not show it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Epochs {
    /// In order, as far as all of its entries go.
    pub all: Vec<u64>,
    /// The last of them that is known to be committed.
    pub committed: Option<u64>,
}

impl Epochs {
    fn has_in_order(&self, earlier: u64, later: u64) -> bool {
        self.all.iter().skip_while(|it| **it != earlier).skip(1).any(|it| *it == later)
    }
}

/// The history that a starting member follows.
pub struct Choice {
    pub history: History,
    /// Whether most members are running in it, so that it overrules its cluster's other histories.
    has_quorum: bool,
    /// The epoch to follow, if the history has no marks, and those that some log is known to have left.
    epoch: Option<(u64, BTreeSet<u64>)>,
}

/// What a member's disk is worth in the chosen history.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standing {
    /// Its log can be compared with the others by terms and indexes.
    Current,
    /// It lacks a committed entry, so its log is not the best, whatever its terms say.
    Behind,
    /// The chosen history has taken the place of its own, so it counts as an empty disk.
    Superseded,
    /// Only an operator can say which of the two is wanted. It counts as not having answered.
    Foreign,
}

impl Choice {
    /// Chooses among the claims of the members that answered, unless nothing decides between them.
    pub fn among(own: &Claim, claims: &[&Claim], members: usize) -> Option<Choice> {
        let all = BTreeSet::from_iter(claims.iter().map(|claim| &claim.committed));
        // A restore may have been given up for the old disks, so it overrules none of them if most members lack it.
        let replaces = |later: &History, earlier: &History| {
            let lacking =
                claims.iter().filter(|claim| !claim.committed.origin.starts_with(&later.origin));
            let is_outvoted =
                origins_differ(&later.origin, &earlier.origin) && lacking.count() > members / 2;
            later != earlier && later.continues(earlier) && !is_outvoted
        };
        let is_last = |it: &&History| !all.iter().any(|other| replaces(other, it));
        let last = Vec::from_iter(all.iter().copied().filter(is_last));
        let running = |history: &History| {
            claims.iter().filter(|it| it.is_running && it.committed == *history).count()
        };
        let is_ours = |it: &History| {
            let has_replaced_it = own.committed != *it && own.committed.continues(it);
            it.origin.starts_with(cluster_of(&own.committed)) && !has_replaced_it
        };
        let choice = |history: &History, has_quorum| {
            Choice { history: history.clone(), has_quorum, epoch: None }.with_epoch(own, claims)
        };
        if let Some(&history) = last.iter().find(|it| running(it) > members / 2 && is_ours(it)) {
            return choice(history, true);
        }
        match Vec::from_iter(last.into_iter().filter(|it| it.continues(&own.committed)))[..] {
            [history] => choice(history, false),
            _ => None,
        }
    }

    /// Chooses an epoch as well, if the history has no marks. Of several that no log is known to have
    /// left, a member can follow only its own.
    fn with_epoch(self, own: &Claim, claims: &[&Claim]) -> Option<Choice> {
        let logs = claims.iter().filter(|it| it.committed == self.history).map(|it| &it.epochs);
        let all = BTreeSet::from_iter(logs.clone().filter_map(|it| it.committed));
        if self.history.origin.len() > 1 || !self.history.starts.is_empty() || all.is_empty() {
            return Some(self);
        }
        let is_left =
            |it: &u64| all.iter().any(|next| logs.clone().any(|log| log.has_in_order(*it, *next)));
        let (left, last): (BTreeSet<u64>, BTreeSet<u64>) = all.iter().copied().partition(is_left);
        let only = last.first().copied().filter(|_| last.len() == 1);
        let epoch = only.or(own.epochs.committed.filter(|it| last.contains(it)))?;
        Some(Choice { epoch: Some((epoch, left)), ..self })
    }

    pub fn standing(&self, Claim { committed, latest, is_running, epochs }: &Claim) -> Standing {
        if let (Some((chosen, left)), Some(theirs)) = (&self.epoch, epochs.committed)
            && *committed == self.history
            && !epochs.all.contains(chosen)
        {
            let is_behind = left.contains(&theirs) && !is_running;
            return if is_behind { Standing::Behind } else { Standing::Foreign };
        }
        let is_earlier = self.history.continues(committed);
        let shares_terms = is_earlier && !origins_differ(&self.history.origin, &committed.origin);
        let is_overruled = self.has_quorum && cluster_of(committed) == cluster_of(&self.history);
        match is_running {
            true if shares_terms => Standing::Current,
            true => Standing::Foreign,
            false if latest.continues(&self.history) => Standing::Current,
            false if shares_terms => Standing::Behind,
            false if is_earlier || is_overruled => Standing::Superseded,
            false => Standing::Foreign,
        }
    }
}

fn cluster_of(history: &History) -> &[u128] {
    history.origin.get(..1).unwrap_or_default()
}

/// Says what to do about these members, whose logs cannot be reconciled.
pub fn advice(members: &[MemberId]) -> String {
    format!(
        "the logs of schedulers {members:?} are not all of one history: some belong to another \
         cluster, or went on separately after a restore or a rollback. Nothing has been changed. \
         Check that each --dir is right and that its disk is mounted. Then stop those whose logs \
         you do not want, move their folders away, and start them again"
    )
}

#[cfg(test)]
mod tests {
    use super::Standing::*;
    use super::*;

    fn stopped(origin: &[u128], starts: &[u64]) -> Claim {
        let history = History { origin: origin.to_vec(), starts: starts.to_vec() };
        Claim { committed: history.clone(), latest: history, ..Claim::default() }
    }

    fn running(origin: &[u128], starts: &[u64]) -> Claim {
        Claim { is_running: true, ..stopped(origin, starts) }
    }

    /// As the first of three sees them.
    fn standings(claims: [Claim; 3]) -> Option<[Standing; 3]> {
        let choice = Choice::among(&claims[0], &claims.each_ref(), 3)?;
        Some(claims.map(|claim| choice.standing(&claim)))
    }

    #[test]
    fn a_restore_supersedes_only_a_minority_that_is_not_running() {
        let claims = [stopped(&[1], &[7]), stopped(&[1, 2], &[]), stopped(&[1, 2], &[])];
        assert_eq!(standings(claims), Some([Superseded, Current, Current]));
        let claims = [stopped(&[1], &[7]), stopped(&[1], &[7]), stopped(&[1, 2], &[])];
        assert_eq!(standings(claims), None);
        let claims = [stopped(&[1], &[7]), stopped(&[], &[]), stopped(&[1, 2], &[])];
        assert_eq!(standings(claims), None);
        let claims = [stopped(&[1, 2], &[]), running(&[1], &[7]), running(&[1], &[7])];
        assert_eq!(standings(claims), Some([Current, Foreign, Foreign]));
    }

    #[test]
    fn of_two_branches_one_gives_way_only_to_a_running_quorum() {
        let claims = [stopped(&[1], &[7]), running(&[1], &[8]), running(&[1], &[8])];
        assert_eq!(standings(claims), Some([Superseded, Current, Current]));
        let claims = [stopped(&[1], &[7]), stopped(&[1], &[8]), stopped(&[1], &[8])];
        assert_eq!(standings(claims), Some([Current, Foreign, Foreign]));
    }

    #[test]
    fn an_empty_disk_does_not_choose_between_two_clusters() {
        assert_eq!(standings([stopped(&[], &[]), stopped(&[1], &[]), running(&[2], &[])]), None);
    }

    #[test]
    fn a_mark_that_was_never_committed_makes_no_branch() {
        let unfinished =
            |mark| Claim { latest: stopped(&[1], &[mark]).latest, ..stopped(&[1], &[]) };
        let claims = [unfinished(7), unfinished(8), stopped(&[1], &[8])];
        assert_eq!(standings(claims), Some([Behind, Current, Current]));
    }

    fn unmarked(all: &[u64], committed: u64) -> Claim {
        let epochs = Epochs { all: all.to_vec(), committed: Some(committed) };
        Claim { epochs, ..stopped(&[1], &[]) }
    }

    #[test]
    fn logs_without_marks_are_compared_only_if_their_epochs_are_known_to_be_in_line() {
        let claims = [unmarked(&[7], 7), unmarked(&[7], 7), unmarked(&[0], 0)];
        assert_eq!(standings(claims), Some([Current, Current, Foreign]));
        let claims = [stopped(&[], &[]), unmarked(&[7], 7), unmarked(&[0], 0)];
        assert_eq!(standings(claims), None);
        let claims = [unmarked(&[0], 0), unmarked(&[0, 7], 0), unmarked(&[7], 7)];
        assert_eq!(standings(claims), Some([Behind, Current, Current]));
        // The old release was stopped just after it had started.
        assert_eq!(standings([(); 3].map(|()| unmarked(&[0, 7], 0))), Some([Current; 3]));
    }

    #[test]
    fn a_log_without_marks_gives_way_once_the_others_have_one() {
        let claims = [unmarked(&[0], 0), running(&[1], &[7]), stopped(&[1], &[7])];
        assert_eq!(standings(claims), Some([Behind, Current, Current]));
    }
}
