//! Which machine and rack each worker is in, and what its port carries.
//!
//! Workers say so when they join. The log remembers their racks, so a leader that has met only one
//! rack still knows that there are others, and waits for them. A rack ceases to count when all of its
//! workers are drained or off the roster.
//!
//! A new leader holds slots by what the log says of each worker. So a machine gets no transfer while the
//! log may say something else than its workers have.

use super::Cluster;
use crate::tuning::WORKERS_TOLD_AT_ONCE;
use rustc_hash::FxHashSet;
use sluice_catalog::{Change, Place};
use sluice_protocol::units::show_rate;
use sluice_protocol::{Hello, Inventory, Uplinks, check_port_rate};
use sluice_slots::{Link, NodeId, Statement};
use std::collections::BTreeMap;

/// What the latest survey has found, besides what it tells the topology.
#[derive(Default)]
pub(super) struct Places {
    staying_machines: u32,
    workers_up: u32,
    /// What the log has, or will have once this leader's proposals are committed.
    noted: BTreeMap<NodeId, Option<Place>>,
    /// The worker of each of those proposals.
    unlogged: Vec<NodeId>,
    /// Whether the topology has yet to count some machine that is in service.
    is_census_due: bool,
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

    /// Why what a worker states, or its lack of a rack, makes no sense.
    pub(super) fn check_place(&self, hello: &Hello, inventory: &Inventory) -> Result<(), String> {
        let (Hello { name, machine, .. }, Inventory { rack, port_rate, .. }) = (hello, inventory);
        let logged = self.meta.places.get(name);
        // One that has never had a rack is let in, so that racks can be named one worker at a time.
        let is_yet_to_be_told =
            self.meta.workers.contains(name) && logged.is_none_or(|place| place.rack.is_none());
        let needs_rack = !inventory.is_compute_only || self.topology().has_uplinks();
        if rack.is_none() && needs_rack && self.topology().has_several_racks() && !is_yet_to_be_told
        {
            return Err(format!("the cluster has several racks; give {name} its --rack"));
        }
        // Fewer slots must not shut out a worker that was let in before.
        let core = self.topology().capacity(Link::Core);
        if let Some(rate) =
            port_rate.filter(|_| logged.is_none_or(|place| place.port_rate != *port_rate))
            && check_port_rate(rate)? > core
        {
            return Err(format!(
                "a port of {} would be faster than the whole switch, which carries {}; check the \
                 --port-rate of {name}, and the schedulers' --port-rate and --slots",
                show_rate(rate),
                show_rate(core)
            ));
        }
        let others = self.workers.iter().map(|(_, other)| other);
        for other in
            others.filter(|other| other.up && other.machine == *machine && other.name != *name)
        {
            let (difference, flag) = match (&other.rack, rack, other.stated_rate.zip(*port_rate)) {
                (Some(theirs), Some(rack), _) if theirs != rack => {
                    (format!("is in the rack {theirs} and not in {rack}"), "--rack")
                }
                (.., Some((theirs, rate))) if theirs != rate => {
                    let [theirs, rate] = [theirs, rate].map(show_rate);
                    (format!("has a port of {theirs} and not of {rate}"), "--port-rate")
                }
                _ => continue,
            };
            return Err(format!(
                "{} on the same machine, {machine}, {difference}; give both the same {flag}, or each \
                 its own --machine",
                other.name
            ));
        }
        Ok(())
    }

    /// Takes the places from the log at the start of a term, and has slots held for the workers there.
    pub(super) fn recall_places(&mut self) {
        for name in self.meta.workers.compute_only() {
            let worker = self.workers.named(name);
            self.workers[worker].is_compute_only = true;
        }
        for (name, place) in &self.meta.places {
            let worker = self.workers.named(name);
            self.workers[worker].rack.clone_from(&place.rack);
            self.workers[worker].stated_rate = place.port_rate;
            self.workers[worker].port = self.table.connect(&place.machine);
            self.places.noted.insert(worker, Some(place.clone()));
        }
        self.follow_slots();
        self.survey_places();
        let port = |name| self.topology().port_of(&self.meta.places.get(name)?.machine);
        let awaited =
            Vec::from_iter(self.meta.workers.not_gone().map(|name| (name.clone(), port(name))));
        self.table.await_workers(&awaited);
    }

    /// Whether all workers have come in this term, but for whole racks. Workers are late one by one, so those
    /// racks are down or cut off.
    pub fn lacks_only_racks(&self) -> bool {
        let roster = self.meta.workers.not_gone().filter_map(|name| self.workers.find(name));
        // For each rack, how many of its workers have come and how many have not.
        let mut racks = BTreeMap::<Option<&String>, [u32; 2]>::new();
        for worker in roster.map(|id| &self.workers[id]) {
            racks.entry(worker.rack.as_ref()).or_default()[usize::from(worker.since.is_none())] +=
                1;
        }
        let [come, absent] = [0, 1].map(|at| racks.values().map(|rack| rack[at]).sum::<u32>());
        let is_whole = |(name, [come, absent]): (&Option<&String>, &[u32; 2])| {
            *absent == 0 || name.is_some() && *come == 0 && *absent > 1
        };
        (1..come).contains(&absent) && racks.iter().all(is_whole)
    }

    /// Tells the topology the slots of the core and the uplinks. The log's numbers win over the settings.
    pub(super) fn follow_slots(&mut self) {
        let Cluster { meta, settings, table, now, .. } = self;
        let uplinks =
            Uplinks { usual: meta.uplinks.usual.or(settings.uplink_slots), ..meta.uplinks.clone() };
        table.reshape(*now, |topology| {
            topology.set_slots(meta.slots.unwrap_or(settings.slots), uplinks)
        });
    }

    /// Notes what a worker that has joined states.
    pub(super) fn note_place(&mut self, worker: NodeId, inventory: &Inventory) {
        let (rack, port_rate) = (inventory.rack.clone(), inventory.port_rate);
        (self.workers[worker].rack, self.workers[worker].stated_rate) = (rack.clone(), port_rate);
        let machine = self.workers[worker].machine.clone();
        let place =
            (rack.is_some() || port_rate.is_some()).then_some(Place { machine, rack, port_rate });
        if self.places.noted.insert(worker, place.clone()).flatten() != place {
            self.places.unlogged.push(worker);
            self.propose(Change::Place((self.workers[worker].name.clone(), place)), None);
            return self.survey_places();
        }
        self.survey_for(worker);
    }

    /// Follows a worker that has come or gone, and states what it did before.
    ///
    /// Unless another on its machine states something else, that changes no link. It matters only to the
    /// estimates of what all machines carry. Thousands may come at once, so a large cluster leaves those to the next tick.
    pub(super) fn survey_for(&mut self, worker: NodeId) {
        let own = &self.workers[worker];
        let is_disputed = self.workers.iter().any(|(_, other)| {
            other.port == own.port
                && (&other.rack, other.stated_rate) != (&own.rack, own.stated_rate)
        });
        if is_disputed || self.workers.len() <= WORKERS_TOLD_AT_ONCE {
            return self.survey_places();
        }
        self.places.is_census_due = true;
        self.count_workers();
    }

    pub fn take_census_if_due(&mut self) {
        if self.places.is_census_due {
            self.tell_topology();
        }
    }

    /// Follows the log, which now has a worker's place.
    pub(super) fn place_logged(&mut self, name: &str) {
        let unlogged = &mut self.places.unlogged;
        if let Some(index) = unlogged.iter().position(|worker| self.workers[*worker].name == name) {
            unlogged.remove(index);
            self.tell_topology();
        }
    }

    /// Follows the log, if that has taken a worker off the roster.
    pub(super) fn forget_place(&mut self, name: &str) {
        if let Some(worker) = self.workers.find(name).filter(|_| !self.meta.workers.contains(name))
        {
            (self.workers[worker].rack, self.workers[worker].stated_rate) = (None, None);
            self.places.noted.remove(&worker);
            if !self.workers[worker].up {
                self.replicas.forget_damaged_on(worker);
            }
            self.survey_places();
            self.repair.review_soon(self.now);
        }
    }

    fn tell_topology(&mut self) {
        let Cluster { workers, places, table, now, .. } = self;
        places.is_census_due = false;
        let unlogged = FxHashSet::from_iter(&places.unlogged);
        let statements = |up: bool| {
            let (workers, unlogged) = (&*workers, &unlogged);
            places.noted.keys().filter(move |id| workers[**id].up == up).map(move |id| Statement {
                port: workers[*id].port,
                rack: workers[*id].rack.as_deref(),
                rate: workers[*id].stated_rate,
                is_in_service: workers[*id].stores(),
                is_logged: !unlogged.contains(id),
            })
        };
        // The word of a worker that is up comes last, and so holds.
        table.reshape(*now, |topology| {
            topology.set_machines(statements(false).chain(statements(true)))
        });
    }

    /// Brings the topology up to date, after a worker has come, gone or been told to drain.
    pub(super) fn survey_places(&mut self) {
        self.tell_topology();
        self.count_workers();
    }

    fn count_workers(&mut self) {
        let staying = self.workers.ids().filter(|id| self.workers[*id].is_staying());
        self.places.staying_machines = self.workers.machines(staying);
        self.places.workers_up =
            self.workers.iter().filter(|(_, worker)| worker.up && !worker.is_compute_only).count()
                as u32;
        self.homes.review_all();
    }
}
