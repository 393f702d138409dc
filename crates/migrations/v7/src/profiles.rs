//! What committed jobs have measured, for planning later ones of their kind.

use crate::protocol::{ContentHash, JobSpec, Profile};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profiles(pub BTreeMap<(Option<String>, String), Vec<Arc<Profile>>>);

fn key(spec: &JobSpec) -> (Option<String>, String) {
    let is_analyst = spec.program.folders.is_some();
    (is_analyst.then(|| spec.user.clone()), spec.program.kind.clone())
}

impl Profiles {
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

fn difference(earlier: &Profile, options: ContentHash, input_bytes: f64, read_bytes: f64) -> f64 {
    let read = |bytes: f64, of: f64| (bytes / of.max(1.0)).max(LITTLE_READ);
    ratio(earlier.input_bytes, input_bytes)
        * ratio(read(earlier.read_bytes, earlier.input_bytes), read(read_bytes, input_bytes))
        * if earlier.options == options { 1.0 } else { OTHER_OPTIONS }
}

fn remember(profiles: &mut Vec<Arc<Profile>>, new: Arc<Profile>) {
    profiles.retain(|old| difference(old, new.options, new.input_bytes, new.read_bytes) >= ALIKE);
    if profiles.len() >= MAX_PROFILES {
        let is_largest = profiles.iter().all(|other| other.read_bytes <= profiles[0].read_bytes);
        profiles.remove(usize::from(is_largest));
    }
    profiles.push(new);
}
