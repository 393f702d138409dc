//! Remembers what the latest sample sheet reads of a data set.
//!
//! A submission is checked several times on its way through the log, and a night asks again for each batch. Each answer
//! would go over all files.

use crate::persons::{Persons, Reading};
use crate::{Entry, hash_of};
use sluice_protocol::{ContentHash, Dataset, Refusal, Sheet};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError, Weak};

/// It is not stored, and makes no difference to any answer.
#[derive(Debug, Default)]
pub(crate) struct LastReading(Mutex<Option<Remembered>>);

/// What lies behind an `Arc` cannot change while a `Weak` points to it: [`Arc::make_mut`] first moves it elsewhere.
#[derive(Debug)]
struct Remembered {
    files: Weak<Dataset>,
    persons: Weak<Persons>,
    naming: ContentHash,
    reading: Reading,
}

impl Clone for LastReading {
    fn clone(&self) -> LastReading {
        LastReading::default()
    }
}

impl Entry {
    /// What a job with this sheet and this choice of samples reads of the present files.
    pub(crate) fn reading(
        &self,
        sheet: Option<&Sheet>,
        chosen: Option<&BTreeSet<u64>>,
    ) -> Result<Reading, Refusal> {
        let read = || self.persons.reading_by(&self.dataset.files, sheet, chosen);
        if sheet.is_none() {
            return read();
        }
        let files = Arc::downgrade(&self.dataset);
        let persons = Arc::downgrade(&self.persons);
        let naming = hash_of(&(sheet, chosen));
        let mut last = self.index.last_reading.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(last) = &*last
            && last.files.ptr_eq(&files)
            && last.persons.ptr_eq(&persons)
            && last.naming == naming
        {
            return Ok(last.reading.clone());
        }
        let reading = read()?;
        *last = Some(Remembered { files, persons, naming, reading: reading.clone() });
        Ok(reading)
    }
}
