//! Nights on a cohort store, over a data set that is edited in every way.
//!
//! Files are named for their labels, as in [`crate::bases`]. A job's options may name one label, whose files
//! it then labels otherwise, as a sample sheet would. [`tasks`] runs the store's tasks on numbers, and
//! [`check`] compares every version with the files that its job was accepted with.

mod biobank;
mod check;
mod local_files;
mod shared_folder;
mod tasks;

pub use biobank::Biobank;
pub(crate) use biobank::{INDEX_SHARE, LABEL_BYTES};
pub(crate) use check::Stores;
pub(crate) use shared_folder::FOLDER;

use crate::client::{Client, put, spec};
use crate::worker::key;
use crate::world::{Node, OPERATOR, World, ms};
use rand::Rng;
use rand::seq::IteratorRandom;
use sluice_protocol::{
    CohortSpec, CohortUse, ContentHash, Edit, Input, JobId, JobSpec, LabelRules, NamedBy,
    Principal, Request, Resource, Reuse, Sharing, Since, name_hash,
};

pub(crate) const DATASET: &str = "cohort";
/// The name under which the blobs of the store are promised.
pub(crate) const STORE: &str = "the cohort store";
const OWNER: &str = "user0";
/// She may read the data set, and so is refused whenever its store would have to be written to.
const READER: &str = "reader";
const LABELS: u32 = 6;

/// What a job says of itself if its store has so many ranges of keys.
pub(crate) fn fit(ranges: u32, thresholds: u8) -> CohortUse {
    let grid = (1..ranges).map(|cut| key(f64::from(cut) / f64::from(ranges))).collect();
    let (key, summary_key) = (ContentHash::default(), ContentHash::of(&[thresholds]));
    CohortUse::Fit(
        CohortSpec {
            key,
            summary_key,
            grid,
            is_worth_filling: true,
            wider_key: None,
            descent: Default::default(),
            options: String::new(),
            index_floor: Some(3),
            remarks: Default::default(),
        }
        .into(),
    )
}

impl World {
    /// Adds the clients of some nights, and others who meanwhile run jobs and remove outputs.
    pub(crate) fn add_cohort_nights(&mut self) {
        self.has_edits = true;
        let (ranges, mut names, mut earlier) = (self.rng.random_range(1..5), Vec::new(), None);
        self.checker.stores.ranges = ranges;
        for night in 0..self.rng.random_range(2..8) {
            let token = format!("night{night}");
            let mut client = Client::new(self.edit_of_cohort(&token, &mut names));
            client.script.push_back(self.night(token.clone(), ranges));
            client.records_delivery = self.rng.random_bool(0.8);
            client.cancels_after = self.rng.random_bool(0.1).then(|| self.between(0, 3000));
            let node = self.add_after(earlier, Node::client(OWNER, &token, client));
            if earlier.is_some() && self.rng.random_bool(0.4) {
                let user = if self.rng.random() { OPERATOR } else { READER };
                let mut client = Client::new([self.night(format!("beside {token}"), ranges)]);
                client.gives_up = user == READER;
                self.add_after(earlier, Node::client(user, "desk", client));
            }
            earlier = Some(node);
        }
        for _ in 0..self.rng.random_range(0..12) {
            let delay = self.between(0, 60_000);
            self.after(delay, World::remove_an_output);
        }
    }

    /// Has the owner edit the cohort and count it again, as soon as each night has ended.
    pub(crate) fn add_endless_nights(&mut self) {
        let node = self.add(Node::client(OWNER, "load", Client::default()));
        self.start(node);
        self.follow_night(node, 100);
    }

    fn follow_night(&mut self, node: usize, night: u32) {
        if self.client(node).is_done() {
            let files = self.checker.versions.files[DATASET].iter();
            let (token, mut names) =
                (format!("night{night}"), files.map(|file| file.name.clone()).collect());
            let mut script = self.edit_of_cohort(&token, &mut names);
            script.push(self.night(token, self.checker.stores.ranges));
            let client = self.client_mut(node);
            (client.script, client.status) = (script.into(), None);
            self.ask(node);
        }
        self.after(ms(200), move |world| world.follow_night(node, night + 1));
    }

    /// Adds a client that begins a moment after another is done. The cluster may be idle in between.
    fn add_after(&mut self, earlier: Option<usize>, node: Node) -> usize {
        let node = self.add(node);
        self.client_mut(node).awaits_turn = true;
        self.pause_after(earlier, node);
        node
    }

    fn pause_after(&mut self, earlier: Option<usize>, node: usize) {
        let pause = self.between(100, 4000);
        self.after(pause, move |world| {
            match earlier.is_none_or(|other| world.client(other).is_done()) {
                true => world.start_after(None, node),
                false => world.pause_after(earlier, node),
            }
        });
    }

    /// Has the workers deliver an output, in a while.
    pub(super) fn read_later(&mut self, job: JobId) {
        let delay = self.between(0, 5000);
        self.after(delay, move |world| {
            let mut client = Client::new([Request::Dataset(format!("job-{job}"))]);
            (client.gives_up, client.began, client.delivery.uses_workers) = (true, world.now, true);
            let node = world.add(Node::client(OPERATOR, "reader", client));
            world.start(node);
        });
    }

    fn remove_an_output(&mut self) {
        if let Some(job) = self.checker.stores.kept().choose(&mut self.rng) {
            let mut client = Client::new([Request::Remove(format!("job-{job}"))]);
            (client.gives_up, client.began) = (true, self.now);
            let node = self.add(Node::client(OPERATOR, "console", client));
            self.start(node);
        }
    }

    fn night(&mut self, token: String, ranges: u32) -> Request {
        let rng = &mut self.rng;
        let mut spec = JobSpec {
            cohort: fit(ranges, rng.random_bool(0.15).into()),
            series: Some(ContentHash::of(DATASET.as_bytes())),
            changes: rng.random_bool(0.6).then_some(Since::LastDelivered),
            reuse: if rng.random_bool(0.05) { Reuse::None } else { Reuse::All },
            ..spec(token, vec![Input::Dataset(DATASET.into())])
        };
        if rng.random_bool(0.2) {
            spec.program.options = format!("s{}", rng.random_range(0..LABELS));
        }
        let names = match &spec.program.options[..] {
            "" => NamedBy::Files,
            renamed => NamedBy::Sheet(name_hash(renamed)),
        };
        spec.program.labels = LabelRules { names, ..LabelRules::default() }.into();
        Request::Submit(spec)
    }

    /// Makes or edits a data set that has files of these `names`, which it brings up to date.
    fn edit_of_cohort(&mut self, token: &str, names: &mut Vec<String>) -> Vec<Request> {
        let (rng, is_first) = (&mut self.rng, names.is_empty());
        let remove =
            Vec::from_iter(names.extract_if(names.len().min(1).., |_| rng.random_bool(0.15)));
        let mut added = Vec::from_iter(names.iter().filter(|_| rng.random_bool(0.08)).cloned());
        for index in 0..if is_first { rng.random_range(1..7) } else { rng.random_range(0..3) } {
            let count = 1 + usize::from(rng.random_bool(0.3));
            let labels = (0..LABELS)
                .choose_multiple(rng, count)
                .into_iter()
                .map(|label| format!(" s{label}"));
            names.push(format!("{token}.{index}{}", String::from_iter(labels)));
            added.extend(names.last().cloned());
        }
        if added.is_empty() {
            let removal =
                |files| Request::RemoveFiles { name: DATASET.into(), token: token.into(), files };
            return Vec::from_iter(Some(remove).filter(|files| !files.is_empty()).map(removal));
        }
        let files = added.into_iter().map(|name| (name, rng.random_range(1..600_000))).collect();
        let mut upload = match self.checker.stores.is_on_shared_storage {
            true => {
                let edit = (!is_first).then(|| Edit { remove: remove.clone(), replace: true });
                self.adoption_of(token, files, edit)
            }
            false => put(DATASET, files, 400_000),
        };
        if let Request::Put { token: its_token, edit, files, .. } = &mut upload {
            (*its_token, *edit) =
                (token.into(), (!is_first).then_some(Edit { remove, replace: true }));
            for file in files {
                file.hash = ContentHash::of(format!("{} {}", file.name, file.bytes).as_bytes());
            }
        }
        let sharing = Sharing {
            resource: Resource::Dataset(DATASET.into()),
            with: vec![Principal::User(READER.into())],
        };
        [upload].into_iter().chain(is_first.then_some(Request::Share(sharing))).collect()
    }
}
