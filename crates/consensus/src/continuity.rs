//! Whether the log can be trusted to hold every commit, although some members have started again.
//!
//! Any member that starts may have forgotten what it stored. While the others that are up to date
//! are a majority, one of them has each commit. If they are fewer, they may all have missed one, and
//! nothing can show it. The starting member then *doubts* the log up to the latest term, and says so to
//! its peers. None of them follows a leader of that term any more, so another is elected. To every
//! later leader this is as if all had been down at once.

use serde::{Deserialize, Serialize};
use sluice_protocol::Term;

/// What one member knows of this.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Continuity {
    /// Whether it has caught up since it started.
    pub is_caught_up: bool,
    /// Commits of the terms before this one may be lost.
    pub sound_since: Term,
}

impl Continuity {
    /// Notes that commits of this term or an earlier one may be lost.
    pub fn doubt(&mut self, term: Term) {
        self.sound_since = self.sound_since.max(term.saturating_add(1));
    }
}

/// Whether a quorum could have committed without any of those `peers` that are caught up.
pub fn could_miss_a_commit(members: usize, peers: impl Iterator<Item = Continuity>) -> bool {
    members - peers.filter(|peer| peer.is_caught_up).count() > members / 2
}
