//! Reads sorted records one group at a time.

use crate::window::{KEY_BYTES, Key, Window};
use sluice_mapreduce::{Records, Result};

/// Records, of which the next one can be seen before it is taken.
pub struct Lookahead<'a> {
    records: &'a mut dyn Records,
    key: Vec<u8>,
    value: Vec<u8>,
    /// Whether `key` and `value` hold a record that has not been taken.
    is_loaded: bool,
}

impl<'a> Lookahead<'a> {
    /// Reads nothing until it is asked.
    pub fn new(records: &'a mut dyn Records) -> Lookahead<'a> {
        Lookahead { records, key: Vec::new(), value: Vec::new(), is_loaded: false }
    }

    /// The next record's key.
    #[inline]
    pub fn peek(&mut self) -> Result<Option<&[u8]>> {
        if !self.is_loaded
            && let Some((key, value)) = self.records.next()?
        {
            key.clone_into(&mut self.key);
            value.clone_into(&mut self.value);
            self.is_loaded = true;
        }
        Ok(self.is_loaded.then_some(&self.key))
    }

    /// Takes the next record, if its key passes the test.
    pub fn next_if(&mut self, test: impl FnOnce(&[u8]) -> bool) -> Result<Option<(&[u8], &[u8])>> {
        if !self.peek()?.is_some_and(test) {
            return Ok(None);
        }
        self.is_loaded = false;
        Ok(Some((&self.key, &self.value)))
    }

    /// Takes the next record, if its key begins with `prefix`.
    #[inline]
    pub fn next_under(&mut self, prefix: &[u8]) -> Result<Option<(&[u8], &[u8])>> {
        self.next_if(|key| key.starts_with(prefix))
    }

    /// Takes the next record, if it is a pileup of this window. Returns its sample and its value.
    #[inline]
    pub fn next_pileup(&mut self, window: Window) -> Result<Option<(&[u8], &[u8])>> {
        let record = self.next_if(|key| key.starts_with(&window.key()) && Key::is_pileup(key))?;
        Ok(record.map(|(key, value)| (&key[KEY_BYTES..], value)))
    }

    /// Drops the records whose keys are less than `bound`.
    pub fn skip_before(&mut self, bound: &[u8]) -> Result<()> {
        while self.next_if(|key| key < bound)?.is_some() {}
        Ok(())
    }
}
