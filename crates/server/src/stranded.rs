//! Makes a leader give way if its workers cannot reach it, but can reach a follower, or if its disk
//! is full and a follower's is not, if it can accept no connection, or if its link [loses packets](crate::lossy_links).
//!
//! A follower sends a worker to the leader. One that keeps coming back is *stranded*. Followers
//! count those and tell the leader, which hands over if one of them has more than it is reached by.
//! A worker that the leader turns away has reached it, so refusals cause no elections.

use crate::Handle;
use crate::lossy_links::LossyLinks;
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// A worker is stranded once it has been calling for this long under one leader.
const STRANDED_AFTER: Duration = Duration::from_secs(5);
/// A worker that has no session calls again sooner than this.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// In how many reviews in a row a follower must be the better leader.
const REVIEWS: u32 = 4;
/// A leader that can accept no connection hands over at most this often. Its successors may have too
/// few descriptors as well, and the jobs must get on between the elections.
const DEAF_HANDOVER_INTERVAL: Duration = Duration::from_secs(60);
/// The same for one whose link loses packets, since the whole network may.
const LOSSY_HANDOVER_INTERVAL: Duration = Duration::from_secs(600);
const MAX_CALLERS: usize = 8192;

/// The workers that reach this scheduler.
#[derive(Default)]
pub struct Callers {
    /// When each first and last asked for a session, by the hash of its name.
    calls: Mutex<HashMap<u64, (Instant, Instant)>>,
    /// Each worker's session holds a clone of this.
    pub session: Arc<()>,
    /// Whether the port has failed to accept a connection since the last review.
    was_deaf: AtomicBool,
    links: Mutex<LossyLinks>,
}

impl Callers {
    pub fn note_deafness(&self) {
        self.was_deaf.store(true, Ordering::Relaxed);
    }

    pub fn links(&self) -> MutexGuard<'_, LossyLinks> {
        self.links.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn note(&self, worker: &str, now: Instant) {
        let mut calls = self.calls();
        if calls.len() < MAX_CALLERS {
            let name = std::hash::BuildHasher::hash_one(calls.hasher(), worker);
            calls.entry(name).or_insert((now, now)).1 = now;
        }
    }

    /// Returns how many workers are stranded here, and how many reach this scheduler at all.
    fn count(&self, now: Instant, has_same_leader: bool) -> (u32, u32) {
        let mut calls = self.calls();
        calls.retain(|_, (_, last)| now - *last < FORGOTTEN_AFTER);
        if !has_same_leader {
            calls.values_mut().for_each(|(first, _)| *first = now);
        }
        let stranded = calls.values().filter(|(first, last)| *last - *first >= STRANDED_AFTER);
        let sessions = Arc::strong_count(&self.session) - 1;
        (stranded.count() as u32, calls.len().max(sessions) as u32)
    }

    fn calls(&self) -> MutexGuard<'_, HashMap<u64, (Instant, Instant)>> {
        self.calls.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Reports the stranded workers while this scheduler follows, and acts on them while it leads.
pub async fn watch(scheduler: Handle, callers: Arc<Callers>) {
    let (mut last_leader, mut reviews) = (None, 0);
    let (mut deaf_reviews, mut next_deaf_handover) = (0, Instant::now());
    let mut next_lossy_handover = Instant::now();
    loop {
        tokio::time::sleep(REVIEW_INTERVAL).await;
        let leader = scheduler.other_leader();
        let has_same_leader = leader.is_some() && leader == last_leader;
        let (stranded, reached) = callers.count(Instant::now(), has_same_leader);
        last_leader = leader;
        scheduler.member.report_stranded(stranded);
        if scheduler.leads()
            && scheduler.member.short_of_room() == Some(scheduler.status().id)
            && let Some((successor, _)) = scheduler.member.most_sought()
        {
            tracing::warn!("handing over to scheduler {successor}, whose disk has room");
            scheduler.member.hand_over(successor).await;
        }
        let is_deaf = callers.was_deaf.swap(false, Ordering::Relaxed) && scheduler.leads();
        deaf_reviews = if is_deaf { REVIEWS.min(deaf_reviews + 1) } else { 0 };
        if deaf_reviews == REVIEWS
            && Instant::now() >= next_deaf_handover
            && let Some((successor, _)) = scheduler.member.most_sought()
        {
            tracing::warn!(
                "handing over to scheduler {successor}, since this one can accept no connection; \
                 raise its limit on open files"
            );
            scheduler.member.hand_over(successor).await;
            next_deaf_handover = Instant::now() + DEAF_HANDOVER_INTERVAL;
        }
        let is_lossy = callers.links().review();
        if is_lossy
            && scheduler.leads()
            && Instant::now() >= next_lossy_handover
            && let Some((successor, _)) = scheduler.member.most_sought()
        {
            tracing::warn!(
                "handing over to scheduler {successor}, since most of this one's sessions lose \
                 packets; check this machine's network"
            );
            scheduler.member.hand_over(successor).await;
            next_lossy_handover = Instant::now() + LOSSY_HANDOVER_INTERVAL;
        }
        let better =
            scheduler.member.most_sought().filter(|it| scheduler.leads() && it.1 > reached);
        reviews = if better.is_some() { reviews + 1 } else { 0 };
        if let Some((successor, stranded)) = better.filter(|_| reviews >= REVIEWS) {
            tracing::warn!(
                "handing over to scheduler {successor}: {stranded} workers reach it but not this \
                 one, which only {reached} reach; check this machine's network and clock"
            );
            scheduler.member.hand_over(successor).await;
            reviews = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_worker_that_keeps_calling_under_one_leader_is_stranded() {
        let (callers, start) = (Callers::default(), Instant::now());
        let later = start + STRANDED_AFTER;
        callers.note("once", start);
        [start, later].into_iter().for_each(|at| callers.note("again", at));
        assert_eq!(callers.count(later, true), (1, 2));
        assert_eq!(callers.count(later, false), (0, 2));
        assert_eq!(callers.count(later + FORGOTTEN_AFTER, true), (0, 0));
    }
}
