//! A data set in a real catalog, without a leader or workers. It has the blobs that it is sent, and runs no job.

use sluice_catalog::cohort::{StoreChange, StoreId};
use sluice_catalog::{Change, DatasetEdit, MetaState, Requested, Surveyed};
use sluice_folder::DataSet;
use sluice_mapreduce::{Failure, Host, Registry, Result};
use sluice_protocol::*;
use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

const NAME: &str = "cohort";

#[derive(Default)]
pub struct Catalog {
    meta: Mutex<MetaState>,
    blobs: Mutex<HashMap<BlobId, Vec<u8>>>,
    numbers: AtomicU64,
    /// If it is not zero, every call fails from the one with this number on. That one still takes effect.
    fails_from: AtomicUsize,
    calls: AtomicUsize,
}

/// The same, as it is seen by the cohort at one URL.
pub struct Linked<'a>(pub &'a Catalog, pub &'a str);

fn failure(refusal: Refusal) -> Failure {
    Failure::Input(refusal.reason)
}

impl Catalog {
    /// Has a command die after so many further calls, or lets it live.
    pub fn kill_after(&self, calls: Option<usize>) {
        self.calls.store(0, Relaxed);
        self.fails_from.store(calls.map_or(0, |calls| calls + 1), Relaxed);
    }

    fn call<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let (call, fatal) = (self.calls.fetch_add(1, Relaxed) + 1, self.fails_from.load(Relaxed));
        let killed = || Failure::Fatal("killed".into());
        match fatal {
            _ if fatal == 0 || call < fatal => work(),
            _ if call == fatal => work().and(Err(killed())),
            _ => Err(killed()),
        }
    }

    fn apply(&self, change: Change) -> Result<()> {
        let change = Change::Requested(Requested { asker: None, changes: vec![change] }.into());
        let mut meta = self.meta.lock().unwrap();
        meta.judge(&change).map_err(failure)?;
        meta.apply(&change);
        meta.check_invariants().unwrap();
        Ok(())
    }

    fn edit(
        &self,
        remove: Vec<String>,
        consent: Option<sluice_catalog::ConsentChange>,
    ) -> Result<()> {
        let entry = self.meta.lock().unwrap().datasets[NAME].clone();
        let files = consent.iter().flat_map(|consent| consent.new_files(&entry)).collect();
        self.apply(Change::Edit(Arc::new(DatasetEdit {
            added: Dataset { name: NAME.into(), files, copies: Copies::Default },
            owner: entry.owner,
            edit: Edit { remove, replace: true },
            token: self.numbers.fetch_add(1, Relaxed).to_string(),
            request: Default::default(),
            absences: Default::default(),
            consent,
        })))
    }

    pub fn consent(&self, consent: Consent) -> Result<Preview> {
        let meta = self.meta.lock().unwrap().clone();
        let (change, preview) =
            meta.plan_consent(&meta.datasets[NAME], &consent).map_err(failure)?;
        if let Some(file) = preview.unread.first().or(preview.strangers.first()) {
            return Err(Failure::Input(format!("{file} is not known")));
        }
        self.edit(preview.dropped_files.iter().cloned().collect(), Some(change)).map(|()| preview)
    }

    pub fn drop_file(&self, name: &str) {
        let meta = self.meta.lock().unwrap().clone();
        if meta
            .datasets
            .get(NAME)
            .is_some_and(|entry| entry.dataset.files.iter().any(|file| file.name == name))
        {
            self.edit(vec![name.into()], None).unwrap();
        }
    }
}

impl DataSet for Linked<'_> {
    fn name(&self) -> &str {
        NAME
    }

    fn transcript(&self, which: &WhichStore) -> Result<Option<Transcript>> {
        self.0.call(|| {
            let meta = self.0.meta.lock().unwrap();
            let Some(entry) = meta.datasets.get(NAME) else { return Ok(None) };
            let store = meta.chosen_store(NAME, which).map_err(failure)?;
            let store = store.map(|store| Surveyed {
                store,
                lost: Members::default(),
                unreadable: Members::default(),
                next_member: store.next_member(),
            });
            let mut all = entry.transcript(store.as_ref(), 0);
            while let Some(from) = all.next {
                assert!(all.absorb(entry.transcript(store.as_ref(), from)));
            }
            Ok(Some(all))
        })
    }

    fn create(&self) -> Result<()> {
        let dataset =
            Dataset { name: NAME.into(), files: Vec::new(), copies: Copies::Default }.into();
        let (owner, token, absences) = Default::default();
        self.0.call(|| self.0.apply(Change::Add { dataset, owner, token, absences }))
    }

    fn link(&self, step: LinkStep) -> Result<()> {
        let id = self.0.meta.lock().unwrap().datasets[NAME].id();
        self.0.call(|| {
            self.0.apply(Change::Link { dataset: NAME.into(), id, url: self.1.into(), step })
        })
    }

    fn withdraw(&self, request: Withdraw) -> Result<()> {
        self.0.call(|| self.0.consent(Consent::Withdraw(request)).map(drop))
    }

    fn take_roll(&self, state: ContentHash, roll: Roll) -> Result<()> {
        self.0.call(|| self.0.consent(Consent::Carry { state, roll: roll.into() }).map(drop))
    }

    fn complete_program(&self, program: &Program) -> Result<Program> {
        Ok(program.clone())
    }

    fn open_store(
        &self,
        program: Program,
        host: &Host,
        ranges: &sluice_protocol::PartitionBounds,
        origin: Option<sluice_protocol::StoreOrigin>,
    ) -> Result<()> {
        let job = Registry::default().with::<sluice_variants::Variants>().open(&program, host)?;
        let mut cohort = CohortUse::Fit(job.summarizes().unwrap().spec().unwrap().into());
        cohort.divide_like(ranges);
        if let Some(origin) = origin {
            cohort.descend_from(origin);
        }
        let spec =
            JobSpec { cohort, ..JobSpec::new("", program, vec![Input::Dataset(NAME.into())]) };
        self.0.call(|| self.0.apply(StoreChange::Open(spec.into()).of(StoreId(1))))
    }

    fn check_may_fetch(&self) -> Result<()> {
        Ok(())
    }

    fn fetch(&self, _: u64, blobs: &[BasePart], paths: &[PathBuf]) -> Result<()> {
        self.0.call(|| {
            let held = self.0.blobs.lock().unwrap();
            blobs
                .iter()
                .zip(paths)
                .for_each(|(part, path)| std::fs::write(path, &held[&part.blob]).unwrap());
            Ok(())
        })
    }

    fn put(&self, batch: ImportedBatch, paths: &[PathBuf]) -> Result<()> {
        let store = |(path, &(bytes, hash)): (&PathBuf, &(u64, ContentHash))| {
            let blob = BlobId(1 + self.0.numbers.fetch_add(1, Relaxed));
            let content = std::fs::read(path).unwrap();
            assert_eq!((content.len() as u64, ContentHash::of(&content)), (bytes, hash));
            self.0.blobs.lock().unwrap().insert(blob, content);
            BasePart { blob, bytes, hash }
        };
        let blobs = paths.iter().zip(&batch.blobs).map(store).collect();
        self.0.call(|| {
            self.0.apply(StoreChange::Import { batch: batch.into(), blobs }.of(StoreId(1)))
        })
    }
}
