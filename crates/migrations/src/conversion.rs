//! Turns the catalog of version 7 into the live one.
//!
//! Whatever has kept its shape is carried over by the names of its fields. Each [`Subject`] then edits what has
//! changed in its part of the catalog. Files, data sets, jobs and stores are converted and packed one at a time,
//! so the conversion needs little memory besides the two catalogs.

use crate::value::{Name, Result, Value};
use crate::{blobs, files, jobs, links, persons, stores};
use serde::Serialize;
use sluice_catalog::cohort::Store;
use sluice_catalog::{Entry, JobRecord, MetaState};
use sluice_protocol::DataFile;
use sluice_v7 as v7;
use v7::protocol::JobId;

/// Edits the pieces of the new catalog. Each `new` begins as the old piece, after every subject's `reshape`.
#[allow(unused_variables, reason = "by default nothing is edited")]
pub trait Subject {
    /// A file of a data set or of an output, also one that only unfinished jobs still have.
    fn file(&self, entry: &v7::Entry, old: &v7::protocol::DataFile, new: &mut Value) -> Result<()> {
        Ok(())
    }

    /// A data set or an output. Its files are packed.
    fn entry(&self, old: &v7::Entry, new: &mut Value) -> Result<()> {
        Ok(())
    }

    fn job(&self, job: JobId, old: &v7::JobRecord, new: &mut Value) -> Result<()> {
        Ok(())
    }

    fn store(&self, old: &v7::cohort::Store, new: &mut Value) -> Result<()> {
        Ok(())
    }

    /// The whole catalog. Its data sets, jobs and stores are packed.
    fn catalog(&self, new: &mut Value) -> Result<()> {
        Ok(())
    }

    /// Does what is easier with the live types.
    fn finish(&self, new: &mut MetaState) -> Result<()> {
        Ok(())
    }
}

/// An old value in its live shape, as far as that needs no knowledge of the catalog.
pub fn carry(old: &impl Serialize) -> Result<Value> {
    carry_without(old, &[])
}

fn carry_without(old: &impl Serialize, fields: &[(Name, Name)]) -> Result<Value> {
    let mut new = Value::without(old, fields)?;
    new.edit_all(&|name, value| {
        [files::reshape, persons::reshape, stores::reshape, blobs::reshape, jobs::reshape]
            .iter()
            .try_for_each(|reshape| reshape(name, value))
    })?;
    Ok(new)
}

pub fn catalog(old: &v7::MetaState) -> Result<MetaState> {
    let files = files::Files::new(old);
    let persons = persons::Persons::new(old);
    let stores = stores::Stores::new(old);
    let blobs = blobs::Blobs::new(old);
    let jobs = jobs::Jobs::new(old);
    let links = links::Links::new(old);
    Conversion(&[&files, &persons, &stores, &blobs, &jobs, &links]).catalog(old)
}

/// The subjects, in the order in which they edit each piece.
struct Conversion<'a>(&'a [&'a dyn Subject]);

impl Conversion<'_> {
    fn catalog(&self, old: &v7::MetaState) -> Result<MetaState> {
        let pieces = ["datasets", "jobs", "stores"].map(|field| ("MetaState", field));
        let mut new = carry_without(old, &pieces)?;
        new.put("datasets", map(&old.datasets, |_, entry| self.entry(entry))?)?;
        new.put("jobs", map(&old.jobs, |job, record| self.job(*job, record))?)?;
        new.put("stores", map(&old.stores, |_, store| self.store(store))?)?;
        self.each(|subject| subject.catalog(&mut new))?;
        let mut new = new.read()?;
        self.each(|subject| subject.finish(&mut new))?;
        Ok(new)
    }

    fn entry(&self, old: &v7::Entry) -> Result<Value> {
        let mut new = carry_without(old, &[("Dataset", "files"), ("Undo", "removed")])?;
        let files = old.dataset.files.iter().map(|file| self.file(old, file));
        new.at("dataset")?.put("files", Value::List(files.collect::<Result<_>>()?))?;
        for (undo, new) in old.history.undo.iter().zip(new.at("history.undo")?.children()) {
            let removed = undo.removed.iter().map(|(place, file)| {
                Ok(Value::List(vec![Value::of(place)?, self.file(old, file)?]))
            });
            new.put("removed", Value::List(removed.collect::<Result<_>>()?))?;
        }
        self.each(|subject| subject.entry(old, &mut new))?;
        new.pack::<Entry>()
    }

    fn file(&self, entry: &v7::Entry, old: &v7::protocol::DataFile) -> Result<Value> {
        let mut new = carry(old)?;
        self.each(|subject| subject.file(entry, old, &mut new))?;
        new.pack::<DataFile>()
    }

    fn job(&self, job: JobId, old: &v7::JobRecord) -> Result<Value> {
        let mut new = carry(old)?;
        self.each(|subject| subject.job(job, old, &mut new))?;
        new.pack::<JobRecord>()
    }

    fn store(&self, old: &v7::cohort::Store) -> Result<Value> {
        let mut new = carry(old)?;
        self.each(|subject| subject.store(old, &mut new))?;
        new.pack::<Store>()
    }

    fn each(&self, edit: impl FnMut(&dyn Subject) -> Result<()>) -> Result<()> {
        self.0.iter().copied().try_for_each(edit)
    }
}

fn map<K: Serialize, V>(
    old: &std::collections::BTreeMap<K, V>,
    convert: impl Fn(&K, &V) -> Result<Value>,
) -> Result<Value> {
    let pairs = old.iter().map(|(key, value)| Ok((Value::of(key)?, convert(key, value)?)));
    pairs.collect::<Result<_>>().map(Value::Map)
}
