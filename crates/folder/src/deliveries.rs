//! Which versions each user may have, by the changes that she has had written out. This is part of the manifest.
//!
//! The commit of a version that tells changes notes it as *offered*, and a later commit notes it as *delivered*. If the
//! command is killed between the two, its user may or may not have those changes. So her next ones are compared
//! with her last delivered version, and with every offered one. Nobody else's deliveries bear on them.

use crate::changes::Since;
use crate::manifest::{Manifest, VersionId};
use serde::{Deserialize, Serialize};
use sluice_catalog::persons::NameHash;
use std::collections::BTreeSet;

/// The versions that one user may have.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Deliveries {
    /// The last whose changes were surely delivered.
    pub delivered: Option<VersionId>,
    /// The others of which she may have some samples.
    pub offered: BTreeSet<VersionId>,
}

impl Deliveries {
    pub fn versions(&self) -> impl Iterator<Item = VersionId> + '_ {
        self.delivered.iter().chain(&self.offered).copied()
    }
}

impl Manifest {
    /// A user's own, or else those that format 8 has recorded without their user. Once anybody else has had changes,
    /// it is less than sure that those were hers.
    pub fn deliveries_of(&self, user: NameHash) -> Deliveries {
        let Manifest { deliveries, unclaimed, .. } = self;
        match deliveries.get(&user) {
            Some(own) => own.clone(),
            None if deliveries.is_empty() => unclaimed.clone(),
            None => Deliveries { delivered: None, offered: unclaimed.versions().collect() },
        }
    }

    /// The versions that anybody may have.
    pub fn handed_out(&self) -> impl Iterator<Item = VersionId> + '_ {
        self.deliveries.values().chain([&self.unclaimed]).flat_map(Deliveries::versions)
    }

    /// Those of them that somebody's next changes are likely to count from. The unclaimed ones stay for good.
    pub fn awaiting_changes(&self) -> impl Iterator<Item = VersionId> + '_ {
        let unclaimed = self.deliveries.is_empty().then_some(&self.unclaimed);
        self.deliveries.values().chain(unclaimed).flat_map(Deliveries::versions)
    }

    /// Notes that a version tells a user its changes. The unclaimed deliveries stay when she carries on from them, since
    /// they may have been another's.
    pub fn note_offer(&mut self, user: NameHash, id: VersionId, since: Since) {
        let carries_on = match since {
            Since::LastDelivered => true,
            Since::Version(named) => self.unclaimed.versions().any(|had| had == named),
            Since::Start => false,
        };
        if carries_on && !self.deliveries.contains_key(&user) {
            self.deliveries.insert(user, self.deliveries_of(user));
        }
        let own = self.deliveries.entry(user).or_default();
        own.offered.insert(id);
        // She has the version that she names, also if these changes never reach her.
        if let Since::Version(named) = since
            && self.versions.contains_key(&named)
        {
            own.offered.insert(named);
        }
    }

    /// Notes that a user has got the changes of a version.
    pub fn note_delivery(&mut self, user: NameHash, id: VersionId, since: Since) {
        let Manifest { deliveries, versions, .. } = self;
        let own = deliveries.entry(user).or_default();
        if own.delivered.is_some_and(|later| later > id) {
            // She may apply these after the later ones.
            own.offered.insert(id);
            return;
        }
        let has_only_grown = |earlier: &VersionId, later: &VersionId| {
            let ends = versions.get(earlier).zip(versions.get(later));
            ends.is_some_and(|(old, new)| old.members.difference(&new.members).is_empty())
        };
        // Changes since an older version do not tell of a sample that has come and gone in between.
        let is_passed_over = |had: &VersionId| {
            matches!(since, Since::Version(named)
                if named < *had && !(has_only_grown(&named, had) && has_only_grown(had, &id)))
        };
        own.offered = own.versions().filter(|had| *had > id || is_passed_over(had)).collect();
        own.delivered = Some(id);
    }
}
