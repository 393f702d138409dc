//! The rule by which delivered changes add up, whichever of them their reader has applied.
//!
//! After a client was killed, nobody knows whether its folder was published and read. But applying changes sets a
//! label to what it was in that job. So each label that the reader has is as it was in *some* cohort that was sent
//! since the last confirmed one. It is therefore enough to list every label that differs from any of those.

use rustc_hash::FxHashMap;
use sluice_protocol::{Changes, JobId};
use std::collections::BTreeMap;

/// A cohort, as the [digest](sluice_protocol::Member::identity) of each label.
pub type Digests<'a> = FxHashMap<&'a str, u64>;

/// Adds a file with this identity to the digests of its labels.
pub fn add_file<'a>(digests: &mut Digests<'a>, labels: &[&'a str], identity: u64) {
    for label in labels {
        let digest = digests.entry(label).or_default();
        *digest = digest.wrapping_add(identity);
    }
}

/// If several apply to a label, the greatest is listed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    Changed,
    Added,
    Withdrawn,
}

/// What a reader must apply in order to have the present cohort.
pub struct ReaderChanges<'a> {
    now: Digests<'a>,
    listed: BTreeMap<String, Change>,
}

impl<'a> ReaderChanges<'a> {
    /// It lists nobody yet.
    pub fn new(now: Digests<'a>) -> ReaderChanges<'a> {
        ReaderChanges { now, listed: BTreeMap::new() }
    }

    /// Lists what a reader needs who has this cohort. Labels that were `otherwise` there differ whatever their digests.
    pub fn allow_for(&mut self, had: &Digests<'_>, is_otherwise: impl Fn(&str) -> bool) {
        let present = self.now.iter().filter_map(|(label, digest)| match had.get(label) {
            None => Some((*label, Change::Added)),
            Some(old) if old != digest || is_otherwise(label) => Some((*label, Change::Changed)),
            Some(_) => None,
        });
        let gone = had.keys().filter(|label| !self.now.contains_key(*label));
        for (label, change) in present.chain(gone.map(|label| (*label, Change::Withdrawn))) {
            let listed = self.listed.entry(label.into()).or_insert(change);
            *listed = change.max(*listed);
        }
    }

    /// The list, which is said to count from this job.
    pub fn since(self, since: Option<JobId>) -> Changes {
        let mut changes = Changes { since, ..Changes::default() };
        for (label, change) in self.listed {
            match change {
                Change::Added => changes.added.push(label),
                Change::Changed => changes.changed.push(label),
                Change::Withdrawn => changes.withdrawn.push(label),
            }
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of two labels is absent, or has one of two digests.
    fn cohort(number: u64) -> Digests<'static> {
        let digests = [("a", number % 3), ("b", number / 3)];
        digests.into_iter().filter(|(_, digest)| *digest != 0).collect()
    }

    fn tell(now: &Digests<'static>, earlier: &[Digests<'static>]) -> Changes {
        let mut changes = ReaderChanges::new(now.clone());
        earlier.iter().for_each(|had| changes.allow_for(had, |_| false));
        changes.since(None)
    }

    fn apply(has: &mut Digests<'static>, changes: &Changes, now: &Digests<'static>) {
        has.retain(|label, _| !changes.withdrawn.iter().any(|gone| gone == label));
        let is_fresh =
            |label: &str| changes.added.iter().chain(&changes.changed).any(|fresh| fresh == label);
        has.extend(now.iter().filter(|(label, _)| is_fresh(label)));
    }

    #[test]
    fn the_changes_add_up_whichever_unconfirmed_ones_were_applied() {
        for history in 0..9u64.pow(4) {
            let nights = [1, 9, 81, 729].map(|place| cohort(history / place % 9));
            let told = [1, 2, 3].map(|night| tell(&nights[night], &nights[..night]));
            for applied in [&[3][..], &[1, 3], &[2, 3], &[1, 2, 3], &[2, 1, 3]] {
                let mut has = nights[0].clone();
                applied.iter().for_each(|&night| apply(&mut has, &told[night - 1], &nights[night]));
                assert_eq!(has, nights[3], "{nights:?}, of which {applied:?}");
            }
        }
    }

    #[test]
    fn a_label_that_is_the_same_in_every_cohort_is_not_listed() {
        let changes = tell(&cohort(4), &[cohort(4), cohort(3), cohort(5)]);
        assert_eq!(changes, Changes { added: vec!["a".into()], ..Changes::default() });
    }
}
