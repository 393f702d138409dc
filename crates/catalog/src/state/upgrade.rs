//! The step from the rules of version 8 to the present ones.
//!
//! Replaying a log repeats [`MetaState::check`], so a stricter check would drop entries that version 8 has confirmed. Its
//! entries are therefore applied by its own rules, and must lead to the very state that they led to then. The catalog is
//! upgraded once, before the first entry of a later version. That is the same place in the log on every scheduler.

use crate::{MetaState, Rules};

impl MetaState {
    /// The catalog to which the first entry of a log of version 8 is applied.
    pub fn of_version_8() -> MetaState {
        MetaState { rules: Rules::Version8, ..MetaState::default() }
    }

    pub fn rules(&self) -> Rules {
        self.rules
    }

    /// Switches to the present rules, and repairs what version 8 has recorded wrongly or not at all. The result depends
    /// on nothing but the catalog.
    pub fn upgrade(&mut self) {
        if self.rules == Rules::Present {
            return;
        }
        self.rules = Rules::Present;
        self.record_set_aside_of_version_8();
        self.note_relabels_of_version_8();
        self.recover_cohort_events();
        self.leave_late_lanes_out_of_version_7();
        self.doubt_guesses_about_version_7();
        self.keep_trash_of_version_7();
        self.workers.upgrade();
        self.note_references_of_heads();
        self.screen_lanes_of_version_8();
    }

    /// A snapshot of version 8 has no count of a file's returns, so those in its log must not count either.
    pub(crate) fn forget_returns_of_version_8(&mut self) {
        if self.rules == Rules::Version8 {
            let counted = self.datasets.values_mut().filter(|entry| entry.persons.has_returns());
            counted.for_each(|entry| std::sync::Arc::make_mut(&mut entry.persons).forget_returns());
        }
    }
}
