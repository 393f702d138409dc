//! Tells whether this scheduler's own link loses packets, from what the sessions of a few workers have to send again.
//!
//! Each lost packet stops a session for 0.2 s or more, and every grant and every question passes through the leader. One
//! worker's loss may be that worker's own, so most of those that are watched must show it. A short cut shows in all of them,
//! so the losses must also go on for longer than a session that is cut lasts.

use sluice_wire::{SegmentCounter, Segments};
use std::collections::VecDeque;
use std::sync::{Arc, Weak};

/// Each session that is watched takes a further descriptor.
const MAX_WATCHED: usize = 16;
/// With fewer, the loss could be at the other ends.
const MIN_LOSSY: usize = 3;
/// A verdict rests on so many of the latest reviews.
const WINDOW: usize = 8;
/// Each of so many in a row must find new losses.
const LOSSY_REVIEWS: u32 = 7;
/// A link is lossy if one segment in so many is sent again. A sound network loses one in thousands.
const LOSSY_ONE_IN: u32 = 30;

#[derive(Default)]
pub struct LossyLinks {
    /// The sessions, each with its counts at the latest reviews.
    watched: Vec<(Weak<SegmentCounter>, VecDeque<Segments>)>,
    reviews_with_losses: u32,
}

impl LossyLinks {
    /// Watches a worker's session for as long as the result is kept, unless enough are watched.
    pub fn watch(&mut self, socket: &tokio::net::TcpStream) -> Option<Arc<SegmentCounter>> {
        self.watched.retain(|(counter, _)| counter.strong_count() > 0);
        let has_room = self.watched.len() < MAX_WATCHED;
        let counter = Arc::new(has_room.then(|| SegmentCounter::of(socket).ok())??);
        self.watched.push((Arc::downgrade(&counter), VecDeque::new()));
        Some(counter)
    }

    /// Reads the counts, and says whether the link is lossy.
    pub fn review(&mut self) -> bool {
        let (mut lately, mut has_new_losses) = (Vec::new(), false);
        for (counter, counts) in &mut self.watched {
            let Some(now) = counter.upgrade().map(|counter| counter.read()) else { continue };
            has_new_losses |= counts.back().is_some_and(|last| last.resent != now.resent);
            counts.push_back(now);
            counts.drain(..counts.len().saturating_sub(WINDOW + 1));
            lately.push(now.since(counts[0]));
        }
        self.reviews_with_losses =
            if has_new_losses { LOSSY_REVIEWS.min(self.reviews_with_losses + 1) } else { 0 };
        self.reviews_with_losses == LOSSY_REVIEWS && are_most_lossy(&lately)
    }
}

fn are_most_lossy(sessions: &[Segments]) -> bool {
    let is_lossy = |session: &&Segments| session.resent > session.sent / LOSSY_ONE_IN;
    let lossy = sessions.iter().filter(is_lossy).count();
    lossy >= MIN_LOSSY && 2 * lossy > sessions.len()
}

#[cfg(test)]
#[test]
fn only_a_loss_that_most_sessions_show_is_the_schedulers_own() {
    let [sound, lossy] = [1, 10].map(|resent| Segments { sent: 100, resent });
    let verdict = |bad, good| are_most_lossy(&[vec![lossy; bad], vec![sound; good]].concat());
    assert!(verdict(7, 5) && verdict(3, 0));
    assert!(!verdict(4, 8) && !verdict(2, 0) && !verdict(0, 0));
}
