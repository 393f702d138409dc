//! Which machine and rack each worker is in.
//!
//! Workers say so when they join. The log remembers their racks, so a leader that has met only one
//! rack still knows that there are others, and waits for them. A rack ceases to count when all of its
//! workers are drained or off the roster.

use super::Cluster;
use sluice_catalog::{Change, Place};
use sluice_protocol::{Hello, Inventory};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// What the latest survey has found, besides the racks, which it tells the topology.
#[derive(Default)]
pub(super) struct Places {
    staying_machines: u32,
    workers_up: u32,
    /// What the log has, or will have once this leader's proposals are committed.
    noted: BTreeMap<NodeId, Option<Place>>,
}

impl Places {
    pub fn workers_up(&self) -> u32 {
        self.workers_up
    }

    /// How many machines have a worker that is up and not draining.
    pub fn staying_machines(&self) -> u32 {
        self.staying_machines
    }
}

impl Cluster {
    /// Gives a worker that was not told its machine the same as the others on its kernel.
    pub fn settle_machine(&self, hello: &mut Hello) {
        let Some(Inventory { kernel: Some(kernel), .. }) = &hello.worker else { return };
        let others = self.workers.iter().map(|(_, other)| other);
        let others = others.filter(|other| other.up && other.name != hello.name);
        let untold = Vec::from_iter(others.filter(|other| other.kernel.is_some()));
        if let Some(neighbour) = untold.iter().find(|other| other.kernel.as_ref() == Some(kernel)) {
            hello.machine.clone_from(&neighbour.machine);
        } else if untold.iter().any(|other| other.machine == hello.machine) {
            // A container has moved, and its former neighbours still go by its host name.
            hello.machine = format!("{}@{kernel:.8}", hello.machine);
        }
    }

    /// Why a worker's rack, or its lack of one, makes no sense.
    pub(super) fn check_rack(&self, hello: &Hello, rack: Option<&String>) -> Result<(), String> {
        let Hello { name, machine, .. } = hello;
        let Some(rack) = rack else {
            // One that has never had a rack is let in, so that racks can be named one worker at a time.
            let is_yet_to_be_told =
                self.meta.workers.contains(name) && !self.meta.racks.contains_key(name);
            return match self.topology().has_several_racks() && !is_yet_to_be_told {
                true => Err(format!("the cluster has several racks; give {name} its --rack")),
                false => Ok(()),
            };
        };
        for (_, other) in self.workers.iter() {
            if let Some(theirs) = other.rack.as_ref().filter(|theirs| *theirs != rack)
                && other.up
                && other.machine == *machine
                && other.name != *name
            {
                return Err(format!(
                    "{} on the same machine, {machine}, is in the rack {theirs} and not in {rack}; \
                     give both the same --rack, or each its own --machine",
                    other.name
                ));
            }
        }
        Ok(())
    }

    /// Takes the racks from the log, at the start of a term.
    pub(super) fn recall_racks(&mut self) {
        for (name, place) in &self.meta.racks {
            let worker = self.workers.named(name);
            self.workers[worker].rack = Some(place.rack.clone());
            self.workers[worker].port = self.table.topology_mut().connect(&place.machine);
            self.places.noted.insert(worker, Some(place.clone()));
        }
        self.survey_places();
    }

    /// Notes the rack of a worker that has joined.
    pub(super) fn note_rack(&mut self, worker: NodeId, rack: &Option<String>) {
        self.workers[worker].rack.clone_from(rack);
        let machine = self.workers[worker].machine.clone();
        let place = rack.clone().map(|rack| Place { machine, rack });
        if self.places.noted.insert(worker, place.clone()).flatten() != place {
            self.propose(Change::Rack((self.workers[worker].name.clone(), place)), None);
        }
        self.survey_places();
    }

    /// Follows the log, if that has taken a worker off the roster.
    pub(super) fn forget_rack(&mut self, name: &str) {
        if let Some(worker) = self.workers.find(name).filter(|_| !self.meta.workers.contains(name))
        {
            self.workers[worker].rack = None;
            self.places.noted.remove(&worker);
            self.survey_places();
            self.repair.review_soon(self.now);
        }
    }

    /// Brings the topology up to date, after a worker has come, gone or been told to drain.
    pub(super) fn survey_places(&mut self) {
        let workers = || self.workers.iter().map(|(_, worker)| worker);
        let undrained = workers().filter(|worker| !worker.draining);
        let in_service = BTreeSet::from_iter(undrained.filter_map(|worker| worker.rack.as_ref()));
        // The word of a worker that is up comes last, and so holds.
        let told =
            workers().filter(|worker| !worker.up).chain(workers().filter(|worker| worker.up));
        let racks = told.filter_map(|worker| Some((worker.port, worker.rack.as_deref()?)));
        self.table.topology_mut().set_racks(racks, in_service.len());
        let staying = self.workers.ids().filter(|id| self.workers[*id].is_staying());
        self.places.staying_machines = self.workers.machines(staying);
        self.places.workers_up = self.workers.iter().filter(|(_, worker)| worker.up).count() as u32;
        self.homes.review_all();
    }
}
