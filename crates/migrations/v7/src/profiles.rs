//! What committed jobs have measured, for planning later ones of their kind.

use crate::protocol::{ContentHash, JobSpec, Profile};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A few profiles for each kind of job, by the analyst that ran it or else by no one.
///
/// What an analyst's job shows applies only to her own later jobs. With odd input she could
/// otherwise have others' jobs refused for want of disk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profiles(pub BTreeMap<(Option<String>, String), Vec<Arc<Profile>>>);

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

    pub fn add(&mut self, spec: &JobSpec, profile: Arc<Profile>) {
        remember(self.0.entry(key(spec)).or_default(), profile);
    }
}

const MAX_PROFILES: usize = 8;
const ALIKE: f64 = 2.0;
const OTHER_OPTIONS: f64 = 30.0;
const LITTLE_READ: f64 = 0.05;

fn ratio(a: f64, b: f64) -> f64 {
    a.max(b).max(f64::MIN_POSITIVE) / a.min(b).max(f64::MIN_POSITIVE)
}

/// How much a job differs from an earlier one, as a factor. Every scheduler computes this, so it uses
/// only operations that are the same on every machine.
fn difference(earlier: &Profile, options: ContentHash, input_bytes: f64, read_bytes: f64) -> f64 {
    let read = |bytes: f64, of: f64| (bytes / of.max(1.0)).max(LITTLE_READ);
    ratio(earlier.input_bytes, input_bytes)
        * ratio(read(earlier.read_bytes, earlier.input_bytes), read(read_bytes, input_bytes))
        * if earlier.options == options { 1.0 } else { OTHER_OPTIONS }
}

/// Adds a profile to those of its kind, of which the newest is last. It replaces any that is like it,
/// so that a hundred small jobs do not push out the one large one.
fn remember(profiles: &mut Vec<Arc<Profile>>, new: Arc<Profile>) {
    profiles.retain(|old| difference(old, new.options, new.input_bytes, new.read_bytes) >= ALIKE);
    if profiles.len() >= MAX_PROFILES {
        let is_largest = profiles.iter().all(|other| other.read_bytes <= profiles[0].read_bytes);
        profiles.remove(usize::from(is_largest));
    }
    profiles.push(new);
}
