//! Makes a leader that cannot commit give way.
//!
//! Heartbeats are small and need no disk. So they keep a leader in office whose large packets are dropped, or whose disk
//! hangs while it is cut from a follower. Raft's own hand-over is of no use then, since the successor must have the whole log.
//! The leader falls silent instead, and does not campaign, until the others have had the time to elect one of themselves.
//!
//! An election does not help a cluster that is merely slow. So the leader stays for as long as a follower is receiving or
//! storing its entries, or if the followers say that they lack a quorum of their own. Each time, it also waits twice as long.

use crate::leader_term::Raft;
use crate::peers::{Call, Peers, Progress, Reply};
use crate::{MemberId, State};
use futures_util::future::join_all;
use openraft::async_runtime::WatchReceiver;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// Looks are counted instead of time, since the whole process may have been paused.
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
const FIRST_PATIENCE_LOOKS: u32 = 20;
const MAX_DOUBLINGS: u32 = 5;
/// A member that has not given way for this long has its first patience again.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);
/// Enough for several elections. If nobody has won by then, this member may lead again.
const SILENCE: Duration = Duration::from_secs(15);
/// This fills a packet of any network.
const TEST_BYTES: usize = 64 << 10;

/// An entry that is waiting to be committed.
#[derive(Default)]
struct Stall {
    /// The term, and the last entry that is committed.
    at: Option<(u64, Option<u64>)>,
    /// The most bytes that each follower has received of one call. A call that begins again and again gets no further.
    received: BTreeMap<MemberId, u64>,
    /// In how many looks in a row no quorum has been getting on.
    looks: u32,
}

impl Stall {
    /// Whether enough followers are at work on the entry, or have it, to commit it with this member.
    fn is_getting_on(&mut self, peers: &Peers) -> bool {
        let (mut busy, mut done) = (0, 0);
        for follower in peers.others() {
            match peers.progress_of(follower) {
                Some(Progress::Receiving(bytes)) => {
                    let most = self.received.entry(follower).or_default();
                    busy += usize::from(bytes > *most);
                    *most = bytes.max(*most);
                }
                Some(Progress::Storing) => busy += 1,
                None => done += usize::from(peers.has_all_entries(follower)),
            }
        }
        busy > 0 && busy + done >= peers.others().len() / 2
    }
}

/// Never returns. It watches Raft rather than a term of leadership, since even a term's first commit may be the one that hangs.
pub async fn watch<S: State>(raft: Raft<S>, peers: Peers) {
    let (mut stall, mut doublings, mut gave_way) = (Stall::default(), 0, Instant::now());
    loop {
        sleep(LOOK_INTERVAL).await;
        let at = uncommitted(&raft).filter(|_| !peers.is_standing_back());
        if at.is_none() || at != stall.at {
            stall = Stall { at, ..Stall::default() };
            continue;
        }
        stall.looks = if stall.is_getting_on(&peers) { 0 } else { stall.looks + 1 };
        if gave_way.elapsed() > FORGOTTEN_AFTER {
            doublings = 0;
        }
        if stall.looks < FIRST_PATIENCE_LOOKS << doublings {
            continue;
        }
        stall.looks = 0;
        if may_have_a_successor(&peers).await && uncommitted(&raft) == at {
            tracing::warn!("giving way, since this scheduler cannot commit: {}", peers.why_slow());
            peers.stand_back_for(SILENCE);
            (doublings, gave_way) = (MAX_DOUBLINGS.min(doublings + 1), Instant::now());
        }
    }
}

/// The term and the last committed entry, if this member leads and has later ones.
fn uncommitted<S: State>(raft: &Raft<S>) -> Option<(u64, Option<u64>)> {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let committed = metrics.cluster_committed.map(|entry| entry.index);
    (metrics.state.is_leader() && committed < metrics.last_log_index)
        .then_some((metrics.current_term, committed))
}

/// A follower that takes heartbeats and yet cannot be asked is hoped for, since a new connection needs large packets too.
async fn may_have_a_successor(peers: &Peers) -> bool {
    let could_lead = async |follower| match peers.client(follower).call(Call::CouldLead(())).await {
        Ok(Reply::CouldLead(could)) => could,
        Ok(_) => false,
        Err(_) => peers.is_following(follower),
    };
    join_all(peers.others().into_iter().map(could_lead)).await.contains(&true)
}

/// Whether this member gets full packets to a quorum that does without the leader.
pub async fn could_lead(peers: &Peers, leader: MemberId) -> bool {
    let is_reached = async |other| {
        // Random bytes are not compressed.
        let mut padding = vec![0; TEST_BYTES];
        rand::fill(&mut padding[..]);
        matches!(peers.client(other).call(Call::Test(padding.into())).await, Ok(Reply::Noted(())))
    };
    let others = peers.others();
    let reached = join_all(others.iter().copied().filter(|id| *id != leader).map(is_reached)).await;
    reached.into_iter().filter(|is_reached| *is_reached).count() >= others.len() / 2
}
