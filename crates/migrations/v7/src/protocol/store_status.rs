//! What users and operators see of the [cohort stores](crate::protocol::CohortSpec), and what they can set.

use crate::protocol::units::{parse_bytes, show_bytes};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreRoom {
    Percent(u8),
    Bytes(u64),
}

impl StoreRoom {
    pub const MAX_PERCENT: u8 = 80;
}

impl Default for StoreRoom {
    fn default() -> StoreRoom {
        StoreRoom::Percent(70)
    }
}

impl FromStr for StoreRoom {
    type Err = String;

    fn from_str(text: &str) -> Result<StoreRoom, String> {
        let most = StoreRoom::MAX_PERCENT;
        let advice =
            || format!("give a share from 0% to {most}%, or a size with its unit, such as 300TB");
        match text.strip_suffix('%') {
            Some(number) => number
                .parse()
                .ok()
                .filter(|share| *share <= most)
                .map(StoreRoom::Percent)
                .ok_or_else(advice),
            None if text.parse::<f64>().is_ok_and(|number| number != 0.0) => Err(advice()),
            None => parse_bytes(text).map(StoreRoom::Bytes).map_err(|_| advice()),
        }
    }
}

impl fmt::Display for StoreRoom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            StoreRoom::Percent(percent) => {
                write!(f, "{percent}% of the room that other data leave")
            }
            StoreRoom::Bytes(bytes) => f.write_str(&show_bytes(*bytes)),
        }
    }
}
