//! Where a worker looks for the schedulers: where it was told to, and where the last leader said they are.
//!
//! What it has learnt outlasts a restart, but not a change of `--cluster`. An operator who names other
//! schedulers, perhaps restored ones, must be sure that the worker does not go back to the old.

use crate::disk::remembered::Remembered;
use serde::{Deserialize, Serialize};

/// What a worker that was `given` some addresses has `heard` from a leader.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Learnt {
    given: Vec<String>,
    heard: Vec<String>,
}

pub struct Schedulers {
    pub given: Vec<String>,
    pub learnt: Remembered<Learnt>,
}

impl Schedulers {
    pub fn addresses(&self) -> Vec<String> {
        let learnt = self.learnt.held().into_iter().filter(|learnt| learnt.given == self.given);
        self.given.iter().cloned().chain(learnt.flat_map(|learnt| learnt.heard)).collect()
    }

    pub fn learn(&self, mut heard: Vec<String>) {
        heard.retain(|address| !self.given.contains(address));
        let news = (!heard.is_empty()).then(|| Learnt { given: self.given.clone(), heard });
        if self.learnt.held() != news.as_slice() {
            self.learnt.change(|held| *held = Vec::from_iter(news));
        }
    }
}
