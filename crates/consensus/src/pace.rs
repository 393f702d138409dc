//! Lets an election take as long as the disks need.
//!
//! An election is three syncs in a row: the candidate's vote, the voters' votes, and the winner's
//! record of its victory. Raft's timeouts are fixed, so with slow disks each election would be cut
//! short by the next.

use std::time::Duration;

/// How long after its own vote a member leaves an election alone. It is given the time that its own
/// latest sync took, and the same for each peer that answers.
pub fn patience(own: Duration, mut peers: Vec<Duration>, members: usize) -> Duration {
    peers.sort();
    // The election need not wait for more than the fastest quorum.
    peers.truncate(members / 2);
    // The sync that is waited for may have to queue behind another.
    own.max(peers.pop().unwrap_or_default()).saturating_mul(3)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_disks_that_a_quorum_needs_are_waited_for() {
        let [fast, slow] = [Duration::from_millis(1), Duration::from_secs(5)];
        assert_eq!(patience(fast, vec![slow, fast], 3), 3 * fast);
        assert_eq!(patience(fast, vec![slow], 3), 3 * slow);
        assert_eq!(patience(slow, vec![fast, fast], 3), 3 * slow);
    }
}
