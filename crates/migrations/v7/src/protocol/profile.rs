//! What a job measured of itself, from which the time of the next of its kind is predicted.

use crate::protocol::{ContentHash, Selectivity};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub options: ContentHash,
    pub input_bytes: f64,
    pub read_bytes: f64,
    pub selectivity: Selectivity,
    pub shuffle_bytes: f64,
    pub reduce_s: f64,
    pub copy_bytes: f64,
    pub early: Option<EarlyWork>,
    pub is_ordered: bool,
    pub is_unsplittable: bool,
    pub has_spare_reads: bool,
    pub slot_efficiency: f64,
    pub speeds: Vec<(String, f32)>,
    pub mapping: Fit,
    pub finishing: Fit,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EarlyWork {
    pub shuffle_bytes: f64,
    pub broadcast_bytes: f64,
    pub map_s: f64,
    pub reduce_s: f64,
    pub last_map_s: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fit {
    pub least_s: f64,
    pub modelled_s: f64,
    pub real_s: f64,
}
