//! The bytes that a job has sent over each link, where links differ.

use rustc_hash::FxHashMap;
use sluice_plan::Switch;
use sluice_slots::{Link, Route, Topology};

#[derive(Default)]
pub(in crate::job) struct LinkBytes {
    by_link: FxHashMap<Link, f64>,
    all: f64,
}

impl LinkBytes {
    pub fn add(&mut self, topology: &Topology, route: Route, bytes: u64) {
        if !topology.is_uniform() {
            self.all += bytes as f64;
            for link in topology.route(route.from.port, route.to.port) {
                *self.by_link.entry(link).or_default() += bytes as f64;
            }
        }
    }

    pub fn absorb(&mut self, other: LinkBytes) {
        self.all += other.all;
        for (link, bytes) in other.by_link {
            *self.by_link.entry(link).or_default() += bytes;
        }
    }

    /// The link that needs longest for its bytes, and how long it will need when the job has sent
    /// `final_bytes` in all.
    pub fn busiest(&self, topology: &Topology, final_bytes: f64) -> Option<(Link, f64)> {
        let growth = (final_bytes / self.all.max(1.0)).max(1.0);
        let spans = self
            .by_link
            .iter()
            .map(|(link, bytes)| (*link, growth * bytes / topology.capacity(*link) as f64));
        spans.max_by(|one, other| one.1.total_cmp(&other.1).then(one.0.cmp(&other.0)))
    }

    /// The core, as if it were faster by the bytes that have not had to cross it.
    pub fn core(&self, topology: &Topology) -> Switch {
        let crossed = self.by_link.get(&Link::Core).map_or(1.0, |bytes| bytes.max(1.0));
        let port_rate = topology.full_rate() as f64 * (self.all / crossed).max(1.0);
        Switch { slots: topology.slots(), port_rate }
    }
}
