//! What a member does at every start, before it votes, acknowledges entries or serves clients.
//!
//! Its disk may be empty or rolled back, and nothing on that disk can show it. It may have
//! forgotten an entry that a leader counted as stored, or a vote that a candidate counted. So it
//! asks each peer for its [`LogPosition`], copies the most advanced log, and adopts the latest
//! vote. From then on it remembers at least what it promised, and plain Raft is safe. Members
//! answer these questions even while they are catching up themselves, so a cluster that restarts
//! all at once does not wait for a leader that nobody may elect.
//!
//! Whoever counted a promise knows of it, so hearing from *all* peers is always enough. With five
//! members one may stay silent, if it cannot be the only one that knows: see
//! [`enough_without_all`].
//!
//! A member with no log at all, or with a copy of one in a new place, may be a replacement whose
//! predecessor is only cut off. So it takes part only when most members are neither and have answered
//! it: every quorum then has a member that refuses the predecessor. See [`is_admitted`].
//!
//! All of this holds within one [history](crate::history), which is therefore chosen first.
//!
//! Replacing one's own log with a more advanced one is safe for the same reason as voting for its
//! holder: it has every entry of ours that is committed, or that ever can be. The old one is
//! kept as a file all the same.

use crate::continuity::{Continuity, could_miss_a_commit};
use crate::history::{self, Choice, Claim, Standing};
use crate::peers::{Call, Peers, Reply};
use crate::raft::{self, LogId, Vote};
use crate::state_machine::StateMachine;
use crate::store::{LogStore, RaftState, Write};
use crate::{Config, MemberId, State, disk};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use sluice_protocol::NoLeader;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// How long after it was asked for, or was last confirmed, a candidate may count a vote. An older vote has either
/// been counted or has expired, so it no longer matters whether the voter remembers it.
pub const VOTE_LIFETIME: Duration = Duration::from_secs(2);

const ASK_INTERVAL: Duration = Duration::from_millis(50);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// A member's latest vote and the last entry of its log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogPosition {
    vote: Option<Vote>,
    last: Option<LogId>,
    /// See [`Peers::running_since`].
    running_since: u64,
    claim: Claim,
    continuity: Continuity,
    /// See [`Peers::is_newcomer`].
    is_newcomer: bool,
}

impl LogPosition {
    /// The member's position, unless it has yet to find the history of its log.
    pub fn of(store: &LogStore, peers: &Peers) -> Option<LogPosition> {
        let running_since = peers.running_since.load(Relaxed);
        let (continuity, is_newcomer) = (*peers.continuity.borrow(), peers.is_newcomer());
        store.read_claimed(|state, claim| LogPosition {
            vote: state.vote,
            last: state.last(),
            running_since,
            claim: claim.clone(),
            continuity,
            is_newcomer,
        })
    }

    /// Whether the member still has a vote for this candidate.
    pub fn has_voted_for(&self, candidate: &Vote) -> bool {
        self.vote.is_some_and(|vote| vote.leader_id == candidate.leader_id)
    }
}

/// The positions of the peers that answered, and of the member that asked.
type Positions = BTreeMap<MemberId, LogPosition>;

/// Returns once the store holds all that this member may ever have promised.
///
/// Says whether the member may end a term before it knows that a quorum can elect a leader. It may
/// not if it has done without a peer: others that are starting could then not do the same, since
/// that takes a term whose winner is known, and too few might be left to elect one.
pub async fn catch_up<S: State>(
    config: &Config,
    store: &LogStore,
    peers: &Peers,
    machine: &StateMachine<S>,
) -> io::Result<bool> {
    let own = machine.claim_of(store.read(Clone::clone)).await?;
    store.set_claim(own.clone());
    let started = Instant::now();
    let (mut warned, mut has_seen_a_term) = (None::<Instant>, false);
    let mut heard_before = BTreeSet::new();
    loop {
        let (old_votes_have_expired, number) = (started.elapsed() > VOTE_LIFETIME, peers.number());
        let (mut positions, mut silent) = ask_peers(config, store, peers).await;
        // A member may learn only from this round's messages that it is a newcomer.
        let is_informed = positions.keys().filter(|id| heard_before.insert(**id)).count() == 0;
        positions.entry(config.id).and_modify(|own| own.is_newcomer = peers.is_newcomer());
        let reason = 'attempt: {
            if peers.is_newcomer() && !is_informed {
                break 'attempt "a peer has only just answered".into();
            }
            let claims = Vec::from_iter(positions.values().map(|position| &position.claim));
            let Some(choice) = Choice::among(&own, &claims, config.members.len()) else {
                break 'attempt history::advice(&Vec::from_iter(positions.into_keys()));
            };
            let is_admitted = config.force_join || is_admitted(config, &choice, &positions);
            let foreign = keep_to(&choice, &mut positions);
            silent.extend(foreign.iter().map(|id| (*id, "its log is of another history".into())));
            // If no peer has heard a leader, all are starting, and the next leader knows that anyway.
            let is_in_doubt = positions.values().any(|it| it.running_since != u64::MAX)
                && could_miss_a_commit(
                    config.members.len(),
                    positions.values().map(|it| it.continuity),
                );
            // Some of the answers may date from before a first election, and the next ones cannot.
            if is_in_doubt && !std::mem::replace(&mut has_seen_a_term, true) {
                break 'attempt "most schedulers have just started".into();
            }
            let has_heard_all = silent.keys().all(|id| config.presume_lost.contains(id));
            let enough = has_heard_all
                || old_votes_have_expired && enough_without_all(config.members.len(), &positions);
            if !enough && !foreign.is_empty() {
                break 'attempt history::advice(&[&[config.id], &foreign[..]].concat());
            } else if !enough {
                break 'attempt peers.missing().explain(&format!(
                    "this disk may be old, and these schedulers may know what it has forgotten: \
                     {silent:?}"
                ));
            }
            match learn_revocations(config, &positions, peers).await {
                Ok(false) => {}
                Ok(true) => break 'attempt "a peer's credential may be revoked".into(),
                Err(error) => break 'attempt error.to_string(),
            }
            peers.lacks_admission.store(!is_admitted, Relaxed);
            if !is_admitted {
                break 'attempt format!("scheduler {} {}", config.id, NoLeader::NOT_ADMITTED);
            }
            if let Some(why) = why_predecessor_may_vote(config, &positions, store, peers) {
                break 'attempt peers.missing().explain(&format!(
                    "--presume-lost cannot be followed, because {why}. An earlier scheduler {} may \
                     be running, and could make a second quorum with {:?}",
                    config.id,
                    Vec::from_iter(silent.keys())
                ));
            }
            if is_in_doubt {
                let term = match doubt(config.id, &positions, peers).await {
                    Ok(term) => term,
                    Err(error) => break 'attempt error.to_string(),
                };
                // This ends the doubted term sooner than a timeout would.
                if let Some(own) = positions.get_mut(&config.id).filter(|_| has_heard_all) {
                    own.vote = Some(Vote::new(term + 1, config.id));
                }
            }
            let copy = match fetch_best(config.id, &positions, peers).await {
                Ok(copy) => copy,
                Err(error) => break 'attempt error.to_string(),
            };
            let claim = match &copy {
                Some(copy) => machine.claim_of(copy.clone()).await?,
                None => own.clone(),
            };
            if !claim.latest.continues(&choice.history) {
                break 'attempt "the most advanced log has changed its history meanwhile".into();
            }
            // The peers refuse this member's earlier processes only since they heard this number.
            if !peers.fix_number(number) {
                break 'attempt "a peer knows of an earlier process with a higher number".into();
            }
            for peer in positions.values() {
                peers.running_since.fetch_min(peer.running_since, Relaxed);
                let since = peer.continuity.sound_since;
                peers.continuity.send_modify(|it| it.sound_since = it.sound_since.max(since));
            }
            if copy.is_some() {
                keep_own_log(store, choice.standing(&own)).await?;
            }
            peers.prepare_to_vote();
            adopt(config, &positions, copy, store).await?;
            // The peers must know of a replacement even if they are cut off from now on.
            if peers.become_voter() {
                let others = positions.keys().filter(|id| **id != config.id);
                join_all(others.map(async |id| peers.client(*id).call(Call::Position).await)).await;
            }
            store.set_claim(Claim { is_running: true, ..claim });
            peers.continuity.send_modify(|it| it.is_caught_up = true);
            peers.keep_rosters();
            return Ok(has_heard_all);
        };
        if warned.map_or(started.elapsed() > VOTE_LIFETIME, |at| at.elapsed() > WARNING_INTERVAL) {
            tracing::warn!("not voting yet: {reason}");
            warned = Some(Instant::now());
        }
        tokio::time::sleep(ASK_INTERVAL).await;
    }
}

/// Whether this member has a log of its own, or most members do, or the cluster is only now being founded.
///
/// A member of a new cluster stores the first entry before it votes. So most have a log by the time
/// that any has a second entry, and one that is slow to start is not shut out.
fn is_admitted(config: &Config, choice: &Choice, positions: &Positions) -> bool {
    let ours =
        positions.iter().filter(|(_, peer)| choice.standing(&peer.claim) != Standing::Foreign);
    let logs = BTreeMap::from_iter(ours.filter_map(|(id, peer)| Some((*id, peer.last?))));
    let settled = Vec::from_iter(logs.keys().copied().filter(|id| !positions[id].is_newcomer));
    settled.contains(&config.id)
        || settled.len() > config.members.len() / 2
        || logs.values().all(|last| last.index == 0)
}

/// Refuses from now on the credentials that any of these peers refuses, since this disk may lack a
/// revocation. Returns whether one was new, in which case a peer's answer may no longer count.
async fn learn_revocations(
    config: &Config,
    positions: &Positions,
    peers: &Peers,
) -> io::Result<bool> {
    let mut has_learned = false;
    for &id in positions.keys().filter(|id| **id != config.id && config.security.is_tls()) {
        match peers.client(id).call(Call::Revoked).await? {
            Reply::Revoked(revoked) => has_learned |= config.security.revoke(revoked),
            other => return Err(other.unexpected()),
        }
    }
    Ok(has_learned)
}

/// Why an earlier process of this member could still form a quorum, with members that have not been
/// told of this one. It cannot if they are too few, or if this process has its file, and so its lock.
fn why_predecessor_may_vote(
    config: &Config,
    positions: &Positions,
    store: &LogStore,
    peers: &Peers,
) -> Option<&'static str> {
    let has_log = store.read(RaftState::last).is_some_and(|last| last.index > 0);
    let members = config.members.len();
    let is_empty = |position: &LogPosition| position.last.is_none_or(|last| last.index == 0);
    // A cluster that is founded or restored now has a history of its own.
    let is_new = !has_log && positions.len() > members / 2 && positions.values().all(is_empty);
    if is_new || members - positions.len() < members / 2 || positions.len() == members {
        None
    } else if !has_log {
        Some("this folder has no log")
    } else if peers.voter_is_elsewhere() {
        Some("this folder is a copy, or older than the one that this scheduler last ran with")
    } else {
        Some("too few peers have answered to vouch for this folder")
            .filter(|_| !peers.has_heard_a_quorum())
    }
}

/// Tells the peers that commits [may be lost](crate::continuity), and returns up to which term.
async fn doubt(me: MemberId, positions: &Positions, peers: &Peers) -> io::Result<u64> {
    let term = latest_vote(positions.values().map(|it| it.vote)).map_or(0, |it| it.leader_id.term);
    tracing::warn!("most schedulers were down at once, so their logs may have lost commits");
    for &id in positions.keys().filter(|id| **id != me) {
        match peers.client(id).call(Call::Doubt(term)).await? {
            Reply::Position(_) => {}
            other => return Err(other.unexpected()),
        }
    }
    peers.continuity.send_modify(|it| it.doubt(term));
    Ok(term)
}

/// Asks every peer for its position. Also returns the error for each that did not give one.
async fn ask_peers(
    config: &Config,
    store: &LogStore,
    peers: &Peers,
) -> (Positions, BTreeMap<MemberId, String>) {
    let others = config.members.keys().filter(|id| **id != config.id);
    let asked = others.map(|&id| async move { (id, peers.client(id).call(Call::Position).await) });
    let mut positions =
        Positions::from_iter(LogPosition::of(store, peers).map(|it| (config.id, it)));
    let mut silent = BTreeMap::new();
    for (id, reply) in join_all(asked).await {
        match reply {
            Ok(Reply::Position(position)) => drop(positions.insert(id, position)),
            Ok(other) => drop(silent.insert(id, other.unexpected().to_string())),
            Err(error) => drop(silent.insert(id, error.to_string())),
        }
    }
    (positions, silent)
}

/// Strikes from the positions all that does not count in the chosen history. Returns the members
/// that are left out altogether.
fn keep_to(choice: &Choice, positions: &mut Positions) -> Vec<MemberId> {
    let mut foreign = Vec::new();
    positions.retain(|&id, position| {
        let vote = match choice.standing(&position.claim) {
            Standing::Current => return true,
            // Its term must not recur, but whoever won it may have done so in another history.
            Standing::Behind => position.vote.map(|vote| Vote { committed: false, ..vote }),
            Standing::Superseded => None,
            Standing::Foreign => {
                foreign.push(id);
                return false;
            }
        };
        (position.vote, position.last) = (vote, None);
        true
    });
    foreign
}

/// Whether it is safe to go on without hearing from the silent members.
///
/// Every quorum that included us must include a peer who answered, so that all *finished* commits
/// and elections are visible to us. That leaves the unfinished ones, for which a silent member
/// holds our promise and waits for another. Elections are dealt with by [`VOTE_LIFETIME`]. Commits
/// are safe if the latest leader is not silent: its log has all that we acknowledged to it, and it
/// was elected knowing what earlier leaders can commit.
fn enough_without_all(members: usize, positions: &Positions) -> bool {
    let silent = members - positions.len();
    let others_in_a_quorum = members / 2;
    let latest = latest_vote(positions.values().map(|position| position.vote));
    silent < others_in_a_quorum
        && latest
            .is_some_and(|vote| vote.committed && positions.contains_key(&vote.leader_id.voted_for))
}

/// The vote of the highest term; within a term, the one that is known to have won.
fn latest_vote(votes: impl Iterator<Item = Option<Vote>>) -> Option<Vote> {
    votes.flatten().max_by_key(|vote| (vote.leader_id.term, vote.committed))
}

/// Fetches the state of the most advanced member, unless that is this one.
async fn fetch_best(
    me: MemberId,
    positions: &Positions,
    peers: &Peers,
) -> io::Result<Option<RaftState>> {
    let own = positions.get(&me).and_then(|position| position.last);
    let ahead = positions.iter().filter(|(id, position)| **id != me && position.last > own);
    let Some((&id, best)) = ahead.max_by_key(|(_, position)| position.last) else {
        return Ok(None);
    };
    tracing::info!("this disk is behind: copying the log of scheduler {id}");
    match peers.client(id).call(Call::State).await? {
        Reply::State(state) if state.last() >= best.last => Ok(Some(*state)),
        Reply::State(_) => {
            Err(io::Error::other(format!("the log of scheduler {id} went back meanwhile")))
        }
        other => Err(other.unexpected()),
    }
}

/// Keeps this member's log as a file before it is replaced, unless it has no changes. One that may
/// hold what no other log does is kept for good.
async fn keep_own_log(store: &LogStore, standing: Standing) -> io::Result<()> {
    if store.read(RaftState::last).is_none_or(|last| last.index == 0) {
        return Ok(());
    }
    store.write(Write::KeepCopy { for_good: standing != Standing::Current }).await
}

async fn adopt(
    config: &Config,
    positions: &Positions,
    copy: Option<RaftState>,
    store: &LogStore,
) -> io::Result<()> {
    let votes = positions.values().map(|position| position.vote);
    // In a term that has no known winner we may have voted for anyone. A vote for ourselves refuses
    // them all.
    let vote = latest_vote(votes.chain(copy.as_ref().map(|state| state.vote)))
        .map(|vote| if vote.committed { vote } else { Vote::new(vote.leader_id.term, config.id) });
    if let Some(state) = copy {
        return store.write(Write::Replace(Box::new(RaftState { vote, ..state }))).await;
    }
    if let Some(vote) = vote {
        store.write(Write::Vote(vote)).await?;
    }
    if store.read(RaftState::last).is_some() {
        return Ok(());
    }
    let damaged = disk::damaged_file(&config.folder);
    if damaged.try_exists()? {
        return Err(io::Error::other(format!(
            "the log is damaged and no other scheduler has a copy: restore the folder from a \
             backup, or remove {} to start an empty cluster",
            damaged.display()
        )));
    }
    tracing::info!("no scheduler has a log: starting a new cluster");
    store.write(Write::Append(vec![raft::initial_entry(config.ids())])).await
}

#[cfg(test)]
mod tests {
    use super::*;

    fn positions(votes: &[(MemberId, Vote)]) -> Positions {
        votes
            .iter()
            .map(|&(id, vote)| (id, LogPosition { vote: Some(vote), ..Default::default() }))
            .collect()
    }

    #[test]
    fn of_three_none_can_be_spared() {
        let led_by_2 = Vote::new_committed(7, 2);
        assert!(!enough_without_all(3, &positions(&[(1, led_by_2), (2, led_by_2)])));
    }

    #[test]
    fn of_five_one_follower_can_be_spared() {
        let led_by_2 = Vote::new_committed(7, 2);
        assert!(enough_without_all(5, &positions(&[1, 2, 3, 4].map(|id| (id, led_by_2)))));
        assert!(!enough_without_all(5, &positions(&[1, 2, 3].map(|id| (id, led_by_2)))));
    }

    #[test]
    fn a_silent_member_that_may_lead_cannot_be_spared() {
        let led_by_5 = Vote::new_committed(7, 5);
        assert!(!enough_without_all(5, &positions(&[1, 2, 3, 4].map(|id| (id, led_by_5)))));
        // Member 4 may have helped 5 to win term 8 before it voted in term 9.
        let led_by_2 = Vote::new_committed(7, 2);
        let votes = [(1, led_by_2), (2, led_by_2), (3, led_by_2), (4, Vote::new(9, 3))];
        assert!(!enough_without_all(5, &positions(&votes)));
    }
}
