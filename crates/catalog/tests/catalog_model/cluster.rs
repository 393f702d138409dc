//! The catalog with its workers, as a [`Home`].

use crate::disks::{Bytes, Stored};
use crate::files::{content_of, file_name, group_id};
use crate::jobs::{Submission, Work, Worker};
use rand::{SeedableRng, rngs::StdRng};
use sluice_catalog::access::Caller;
use sluice_catalog::blobs::BlobChange;
use sluice_catalog::cohort::StoreChange;
use sluice_catalog::{
    Change, DatasetEdit, Ending, MetaState, Origin, Requested, blocks, output_name,
};
use sluice_model::{
    Blob, Content, Dataset, File, FileName, Home, Job, Life, Listing, Number, Person, Place, Reads,
    Refused, Request, Sheet, Way,
};
use sluice_protocol::{
    Consent, ContentHash, Copies, DataFile, Edit, KEEP_TRASH, Location, Memo, Preview, Relabel,
    Term, Withdraw, name_hash,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub const OWNER: &str = "ada";

pub struct Cluster {
    pub meta: MetaState,
    random: StdRng,
    term: Term,
    pub last_id: u64,
    /// The last id that an earlier leader gave out.
    pub last_inherited_id: u64,
    /// What has been stored and not committed, which only the leader knows.
    pub work: BTreeMap<Worker, Work>,
    pub disks: BTreeMap<ContentHash, Stored>,
    pub owners: u64,
    /// What the workers remember.
    memos: Vec<Memo>,
    epochs: BTreeSet<u64>,
    pub has_strayed: bool,
    /// Each with the last id that its leader had given out.
    backups: Vec<(MetaState, u64)>,

    pub submissions: BTreeMap<Job, Submission>,
    pub files_read: BTreeSet<FileName>,
    tokens: u64,
    /// The versions whose sums have been made again.
    pub remade: BTreeSet<sluice_protocol::JobId>,
    /// The blobs that any version had in its stack when it did without its sums.
    pub dropped_sums: BTreeSet<sluice_protocol::BlobId>,
    pub marks: Vec<&'static str>,
}

pub fn name_of(dataset: Dataset) -> String {
    format!("{dataset:?}")
}

pub fn label_of(person: Person) -> String {
    format!("sample-{person:?}")
}

impl Cluster {
    pub fn new() -> Cluster {
        let mut cluster = Cluster {
            meta: MetaState::default(),
            random: StdRng::seed_from_u64(0),
            term: 0,
            last_id: 0,
            last_inherited_id: 0,
            has_strayed: false,
            work: BTreeMap::new(),
            disks: BTreeMap::new(),
            owners: 0,
            memos: Vec::new(),
            epochs: BTreeSet::new(),
            backups: Vec::new(),

            submissions: BTreeMap::new(),
            files_read: BTreeSet::new(),
            tokens: 0,
            remade: BTreeSet::new(),
            dropped_sums: BTreeSet::new(),
            marks: Vec::new(),
        };
        cluster.start(None);
        cluster
    }

    pub fn fresh_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn commit(&mut self, change: Change) -> Result<(), Refused> {
        change
            .parts()
            .iter()
            .try_for_each(|part| self.meta.check(part))
            .map_err(|refusal| refusal.reason)?;
        self.meta.apply(&change);
        self.memos.extend(self.meta.memos.missing_from(&self.memos));
        Memo::trim(&mut self.memos);
        self.sweep();
        Ok(())
    }

    pub fn request(&mut self, change: Change) -> Result<(), Refused> {
        self.commit(Change::Requested(Arc::new(Requested { asker: None, changes: vec![change] })))
    }

    /// Has a leader serve after a time without one.
    fn start(&mut self, backup: Option<&MetaState>) {
        self.term += 1;
        while let Some(change) =
            self.meta.next_step_to_serve(self.term, self.term, backup, &mut self.random)
        {
            self.meta.apply(&change);
        }
        self.last_id = self.meta.id_offset;
        self.epochs.insert(self.meta.id_offset);
        self.hear_workers();
    }

    /// Has a new leader take over.
    fn hear_workers(&mut self) {
        self.work.clear();
        self.last_inherited_id = self.last_id;
        self.has_strayed = !self.epochs.iter().all(|epoch| self.meta.has_had_epoch(*epoch));
        self.meta.apply(&Change::Recall(self.meta.memos.forgotten(&self.memos)));
        self.commit(Change::RightsChecked(())).expect("it is never refused");
        // A job would wait for these hashes.
        let mut entries = self.meta.datasets.values();
        if entries.any(|entry| {
            entry.check_hashed().is_err() && !entry.persons().withdrawn_names().is_empty()
        }) {
            self.marks.push("a withdrawal is recalled before a file has its hash");
            self.hash_all_files();
        }
        self.find_batches();
    }

    pub fn life_of(&self, name: &str) -> Life {
        let Origin::Client { token } = &self.meta.datasets[name].origin else {
            panic!("{name} is an output")
        };
        Life(token.parse().expect("its token is its life"))
    }

    pub fn output_of(&self, job: Job) -> String {
        output_name(self.submissions[&job].id)
    }

    /// A sheet as a user would write it, which names no read group of a file that has only one.
    pub fn lines_of(&self, dataset: Dataset, sheet: &Sheet) -> sluice_protocol::Sheet {
        let name = name_of(dataset);
        let lines = |file: &DataFile| {
            let lanes = content_of(file).lanes(self.life_of(&name));
            let mut lines =
                BTreeMap::from_iter(lanes.map(|lane| (group_id(lane), label_of(sheet[&lane]))));
            if let [sample] = Vec::from_iter(lines.values())[..] {
                lines = BTreeMap::from([(Vec::new(), sample.clone())]);
            }
            (file.name.clone(), lines)
        };
        sluice_protocol::Sheet(self.meta.datasets[&name].dataset.files.iter().map(lines).collect())
    }

    fn edit(&mut self, dataset: Dataset, files: Vec<DataFile>, remove: Vec<String>) -> DatasetEdit {
        self.tokens += 1;
        DatasetEdit {
            added: sluice_protocol::Dataset {
                name: name_of(dataset),
                files,
                copies: Copies::Default,
            },
            owner: OWNER.into(),
            edit: Edit { remove, replace: true },
            token: format!("edit {}", self.tokens),
            request: ContentHash::default(),
            absences: Default::default(),
            consent: None,
        }
    }

    fn consent(&mut self, dataset: Dataset, consent: &Consent) -> Result<Preview, Refused> {
        self.hash_all_files();
        let planned = self.meta.plan_consent(&self.meta.datasets[&name_of(dataset)], consent);
        let (consent, preview) = planned.map_err(|refusal| refusal.reason)?;
        let edit = self.edit(dataset, Vec::new(), preview.dropped_files.iter().cloned().collect());
        self.request(Change::Edit(DatasetEdit { consent: Some(consent), ..edit }.into()))?;
        Ok(preview)
    }
}

impl Home for Cluster {
    fn create(
        &mut self,
        dataset: Dataset,
        life: Life,
        name: FileName,
        file: File,
    ) -> Result<(), Refused> {
        let files = vec![self.data_file(dataset, life, name, file)];
        let dataset =
            sluice_protocol::Dataset { name: name_of(dataset), files, copies: Copies::Default }
                .into();
        self.request(Change::Add {
            dataset,
            owner: OWNER.into(),
            token: life.0.to_string(),
            absences: Default::default(),
        })
    }

    fn adopt_lazily(
        &mut self,
        dataset: Dataset,
        life: Life,
        files: &BTreeMap<FileName, File>,
    ) -> Result<(), Refused> {
        self.list_files(dataset, life, files)?;
        // A job would wait for these hashes.
        if self.meta.must_judge_files(&self.meta.datasets[&name_of(dataset)]) {
            self.hash_all_files();
        }
        Ok(())
    }

    fn add(&mut self, dataset: Dataset, name: FileName, file: File) -> Result<(), Refused> {
        self.hash_all_files();
        let file = self.data_file(dataset, self.life_of(&name_of(dataset)), name, file);
        let edit = self.edit(dataset, vec![file], Vec::new());
        self.request(Change::Edit(edit.into()))
    }

    fn abandon_upload(&mut self, dataset: Dataset, content: Content) {
        let part = self.begin_upload(self.life_of(&name_of(dataset)), content);
        self.commit(Change::EndUpload(part.blob)).expect("it is never refused");
    }

    fn drop_file(&mut self, dataset: Dataset, name: FileName) -> Result<(), Refused> {
        self.hash_all_files();
        let edit = self.edit(dataset, Vec::new(), vec![name.0.to_string()]);
        self.request(Change::Edit(edit.into()))
    }

    fn remove_dataset(&mut self, dataset: Dataset) -> Result<(), Refused> {
        self.request(Change::Remove(name_of(dataset)))
    }

    fn submit(&mut self, job: Job, request: Request, sheet: Option<&Sheet>) -> Result<(), Refused> {
        self.accept(job, request, sheet)
    }

    fn work(&mut self, job: Job) -> Result<(), Refused> {
        self.advance(job, false).map(drop)
    }

    fn finish(&mut self, job: Job) -> Result<BTreeSet<FileName>, Refused> {
        self.files_read.clear();
        for _ in 0..100 {
            if self.advance(job, true)? {
                return Ok(std::mem::take(&mut self.files_read));
            }
        }
        Err("the job does not end".into())
    }

    fn cancel(&mut self, job: Job) -> Result<(), Refused> {
        self.work.remove(&Worker::Job(job));
        self.commit(crate::jobs::end(self.submissions[&job].id, Ending::Cancelled))
    }

    fn relabel(&mut self, dataset: Dataset, sheet: &Sheet) -> Result<(), Refused> {
        let sheet = Some(self.lines_of(dataset, sheet));
        self.consent(dataset, &Consent::Relabel(Relabel { sheet, state: None })).map(drop)
    }

    /// Its user always confirms that people whom a sheet has joined are one, and that a sum with others may go.
    fn withdraw(
        &mut self,
        dataset: Dataset,
        person: Person,
        is_confirmed: bool,
    ) -> Result<Listing, Refused> {
        let name = name_of(dataset);
        let labels = BTreeSet::from([label_of(person)]);
        let ungrouped =
            self.meta.datasets[&name].dataset.files.iter().map(|file| (file.name.clone(), false));
        let request = Withdraw {
            labels: labels.clone(),
            is_confirmed,
            ungrouped: ungrouped.collect(),
            ..Withdraw::default()
        };
        let preview = match self.consent(dataset, &Consent::Withdraw(request.clone())) {
            Err(why) if why.contains("not known whose reads") => return Err(why),
            Err(why)
                if why.contains("a sample sheet has joined") || why.contains("only as one sum") =>
            {
                self.marks.push("a withdrawal is confirmed");
                self.consent(
                    dataset,
                    &Consent::Withdraw(Withdraw { is_confirmed: true, ..request }),
                )?
            }
            outcome => outcome?,
        };
        let caller = Caller { user: OWNER.into(), is_operator: true };
        let jobs = self.meta.descendants(&self.meta.datasets[&name], &labels, &caller).jobs;
        let job_of =
            |id| Job(self.meta.jobs[&id].spec.token.parse().expect("its token is its step"));
        let holders = jobs.iter().filter(|job| !job.holds.is_empty()).map(|job| job.job);
        let doubtful = jobs.iter().filter(|job| !job.may_hold.is_empty()).map(|job| job.job);
        let expired = preview.expired_outputs.iter().filter(|output| !output.holds.is_empty());
        Ok(Listing {
            holders: holders.chain(expired.map(|output| output.job)).map(job_of).collect(),
            doubtful: doubtful.map(job_of).collect(),
        })
    }

    fn readmit(&mut self, dataset: Dataset, person: Person) -> Result<(), Refused> {
        self.consent(dataset, &Consent::Readmit([label_of(person)].into())).map(drop)
    }

    fn remove(&mut self, job: Job) -> Result<(), Refused> {
        self.request(Change::Remove(self.output_of(job)))
    }

    fn expire(&mut self, job: Job) -> Result<(), Refused> {
        self.commit(Change::Expire(self.output_of(job)))
    }

    fn pass_a_week(&mut self) {
        self.disks.retain(|_, stored| stored.place != Place::Trash);
        // Ages are logged at intervals, and the first entry only starts them.
        for _ in 0..3 {
            self.commit(Change::Elapsed(KEEP_TRASH)).expect("it is never refused");
        }
    }

    fn tend(&mut self) -> bool {
        self.hash_a_file()
            || Vec::from_iter(self.meta.stores.keys().copied())
                .into_iter()
                .any(|store| self.tend_store(store))
    }

    fn back_up(&mut self) {
        self.backups.push((self.meta.clone(), self.last_id));
    }

    fn go_back(&mut self, way: Way, backup: usize) {
        let (meta, last_id) = self.backups[backup].clone();
        match way {
            Way::Restore => {
                self.meta = MetaState::default();
                self.start(Some(&meta));
            }
            Way::Rollback => {
                self.meta = meta;
                self.start(None);
            }
            Way::Clone => {
                self.meta = meta;
                self.last_id = last_id;
                self.hear_workers();
            }
        }
    }

    fn change_leader(&mut self) {
        self.hear_workers();
    }

    fn restart(&mut self) {
        self.start(None);
    }

    fn purge(&mut self) {
        self.disks.retain(|_, stored| stored.place == Place::InUse);
        self.commit(Change::Blobs(BlobChange::Purge)).expect("it is never refused");
        let stores = self.meta.stores.values().filter(|store| !store.forgotten().is_empty());
        for change in
            Vec::from_iter(stores.map(|store| StoreChange::Retire(store.forgotten()).of(store.id)))
        {
            self.commit(change).expect("the store exists");
        }
    }

    fn lose_pileups(&mut self, place: usize) -> bool {
        let batches = self.meta.stores.values().flat_map(|store| store.batches());
        let blob = batches.flat_map(|batch| &batch.blobs).cycle().nth(place);
        let is_lost = blob.is_some_and(|part| self.disks.remove(&part.hash).is_some());
        self.work.clear();
        self.find_batches();
        is_lost
    }

    fn files(&self, dataset: Dataset) -> Option<BTreeMap<FileName, File>> {
        let listed = |file: &DataFile| {
            let is_upload = matches!(file.location, Location::Blocks(_));
            (file_name(file), File { content: content_of(file), is_upload })
        };
        Some(self.meta.datasets.get(&name_of(dataset))?.dataset.files.iter().map(listed).collect())
    }

    fn is_withdrawn(&self, dataset: Dataset, person: Person) -> bool {
        let persons = self.meta.datasets[&name_of(dataset)].persons();
        persons.withdrawn_names().contains(&name_hash(&label_of(person)))
    }

    fn can_read_file(&self, dataset: Dataset, name: FileName) -> bool {
        let name = name.0.to_string();
        let files = self.meta.datasets[&name_of(dataset)].files_named([&name]);
        blocks(files.into_values()).all(|(_, block)| self.open(block.hash).is_ok())
    }

    fn read(&self, job: Job) -> Result<Reads, Refused> {
        self.fetch(job)
    }

    fn blobs(&self) -> Vec<Blob> {
        let blob = |stored: &Stored| Blob {
            name: format!("{} {:x}", stored.bytes.kind(), stored.part.blob.0),
            place: stored.place,
            reads: self.remembered_reads(stored),
            is_upload: matches!(stored.bytes, Bytes::Upload(_)),
        };
        self.disks.values().map(blob).collect()
    }

    fn numbers(&self) -> Vec<Number> {
        let mut numbers = Vec::new();
        let mut note = |series, value: u64, meaning| {
            numbers.push(Number { series, value: value.into(), meaning })
        };
        for (job, record) in &self.meta.jobs {
            note("job", job.0, record.spec.token.clone());
        }
        for stored in self.disks.values() {
            note("blob", stored.part.blob.0, stored.label.owner.0.to_string());
        }
        for (name, entry) in self
            .meta
            .datasets
            .iter()
            .filter(|(_, entry)| matches!(entry.origin, Origin::Client { .. }))
        {
            for file in &entry.dataset.files {
                let meaning = format!("of {:?} in {:?}", content_of(file), self.life_of(name));
                entry
                    .persons()
                    .lanes_of_file(file)
                    .iter()
                    .for_each(|lane| note("lane", lane.0, meaning.clone()));
            }
        }
        numbers
    }

    fn has_name(&self, person: Person) -> bool {
        let (stored, name) = (postcard::to_stdvec(&self.meta).unwrap(), label_of(person));
        stored.windows(name.len()).any(|bytes| bytes == name.as_bytes())
    }

    fn check_invariants(&self) -> Result<(), String> {
        self.meta.check_invariants()
    }

    fn take_marks(&mut self) -> Vec<&'static str> {
        std::mem::take(&mut self.marks)
    }
}
