//! What committed jobs have measured, for planning later ones of their kind.

use serde::{Deserialize, Serialize};
use sluice_protocol::{JobSpec, Profile};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A few profiles for each kind of job, by the analyst that ran it or else by no one.
///
/// What an analyst's job shows applies only to her own later jobs. With odd input she could
/// otherwise have others' jobs refused for want of disk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profiles(BTreeMap<(Option<String>, String), Vec<Arc<Profile>>>);

fn key(spec: &JobSpec) -> (Option<String>, String) {
    let is_analyst = spec.program.folders.is_some();
    (is_analyst.then(|| spec.user.clone()), spec.program.kind.clone())
}

impl Profiles {
    /// Those that speak for this job, the newest last. Until an analyst has some of her own, they
    /// are the operators'.
    pub fn of(&self, spec: &JobSpec) -> &[Arc<Profile>] {
        let of_operators = || self.0.get(&(None, spec.program.kind.clone()));
        self.0.get(&key(spec)).or_else(of_operators).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn add(&mut self, spec: &JobSpec, profile: Arc<Profile>) {
        sluice_plan::remember(self.0.entry(key(spec)).or_default(), profile);
    }
}
