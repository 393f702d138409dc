//! What `--skip-unknown` leaves out of a list, so that one warning can count it.

use std::collections::BTreeSet;

/// The advice of a refusal that the option would spare.
pub const OR_SKIP: &str = "or give --skip-unknown";

/// A warning names so many.
const MAX_NAMED: usize = 5;

/// The entries of one list that are passed over for one reason.
#[derive(Default)]
pub struct PassedOver {
    count: u64,
    first: BTreeSet<String>,
}

impl PassedOver {
    /// Counts an entry, which has this unknown name.
    pub fn add(&mut self, name: &str) {
        self.count += 1;
        if self.first.len() < MAX_NAMED {
            self.first.insert(name.into());
        }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The warning about an option, whose entries are `what` in the plural.
    pub fn warning(&self, option: &str, what: &str) -> Option<String> {
        let names = Vec::from_iter(self.first.iter().map(String::as_str)).join(", ");
        (!self.is_empty())
            .then(|| format!("{option}: passed over the {what}: {}, such as {names}", self.count))
    }

    /// The same for the regions on unknown contigs.
    pub fn warning_of_regions(&self) -> Option<String> {
        self.warning("--regions", "regions on contigs that the reference lacks")
    }
}

/// The warning about so many empty regions.
pub(super) fn warning_of_empty(regions: u64) -> Option<String> {
    (regions > 0).then(|| format!("--regions: passed over the empty regions: {regions}"))
}

/// Why a list of regions is refused in spite of the option.
pub fn no_region_left(warnings: &[String]) -> sluice_mapreduce::Failure {
    let advice = "no region is left, so check the list against the reference";
    sluice_mapreduce::Failure::Input(format!("{}; {advice}", warnings.join("; ")))
}
