//! Replaces [provisional](Schema::is_provisional) records by those that they stand for.

use super::Schema;
use crate::{Records, Result};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::mem::take;

/// A key and its value.
pub(super) type Record = (Vec<u8>, Vec<u8>);

/// The records that provisional ones have given, until their turn comes. All are of one group.
#[derive(Default)]
pub(super) struct Settlement {
    due: BTreeMap<Vec<u8>, Vec<u8>>,
    /// A record that was loaded, and that some of those precede.
    held: Option<Record>,
}

impl Settlement {
    /// Replaces `record` with the next, if there is one. `load` does the same with the records as they are stored, of which
    /// no two have one key.
    #[inline]
    pub fn next(
        &mut self,
        schema: &dyn Schema,
        record: &mut Record,
        mut load: impl FnMut(&mut Record) -> Result<bool>,
    ) -> Result<bool> {
        loop {
            let is_loaded = match self.held.take() {
                Some(held) => {
                    *record = held;
                    true
                }
                None => load(record)?,
            };
            match self.due.first_entry() {
                Some(first) if !is_loaded || *first.key() < record.0 => {
                    self.held = is_loaded.then(|| take(record));
                    *record = first.remove_entry();
                    return Ok(true);
                }
                Some(first) if *first.key() == record.0 => {
                    schema.combine(&record.0, &mut record.1, &first.remove())?;
                    return Ok(true);
                }
                _ if !is_loaded || !schema.is_provisional(&record.0) => return Ok(is_loaded),
                _ => schema.settle(&record.0, &record.1, &mut |key, value| {
                    match self.due.entry(key.into()) {
                        Entry::Vacant(free) => _ = free.insert(value.into()),
                        Entry::Occupied(sum) => schema.combine(key, sum.into_mut(), value)?,
                    }
                    Ok(())
                })?,
            }
        }
    }
}

/// A reducer's records with the provisional ones settled, as a store's are when they are read. Equal keys are combined.
pub struct Settled<'a> {
    schema: &'a dyn Schema,
    records: &'a mut dyn Records,
    /// The first of `records` that has another key than `current`.
    ahead: Option<Record>,
    settlement: Settlement,
    current: Record,
}

impl<'a> Settled<'a> {
    /// Reads the first record.
    pub fn new(schema: &'a dyn Schema, records: &'a mut dyn Records) -> Result<Settled<'a>> {
        let ahead = records.next()?.map(|(key, value)| (key.into(), value.into()));
        let (settlement, current) = Default::default();
        Ok(Settled { schema, records, ahead, settlement, current })
    }
}

impl Records for Settled<'_> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        let Settled { schema, records, ahead, settlement, current } = self;
        let has_more = settlement.next(*schema, current, |record| {
            let Some(first) = ahead.take() else { return Ok(false) };
            *record = first;
            while let Some((key, value)) = records.next()? {
                if key != record.0 {
                    *ahead = Some((key.into(), value.into()));
                    break;
                }
                schema.combine(key, &mut record.1, value)?;
            }
            Ok(true)
        })?;
        Ok(has_more.then_some((&current.0, &current.1)))
    }
}
