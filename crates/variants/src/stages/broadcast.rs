//! The records of the broadcast. Each is the alleles of one [batch](crate::rows::Batch).
//!
//! A batch's key is its window and its number there. An answer's key is that of its batch, and then
//! the sample's name.
//!
//! In a job with a [base](super::base), the batches also have all of its rows, which are marked as
//! *old*. A settled sample answers only at the others, and has [`SETTLED`] before its name.

use super::allele_list::{self, AlleleList};
use super::base::BaseRows;
use crate::rows::{Batch, Carriers, Row};
use sluice_mapreduce::{Append, PartitionContext, Result};
use sluice_pileups::pileup::Allele;
use sluice_pileups::reference::Reference;
use sluice_pileups::window::{LetterReader, Window, WindowLetters, undecodable};

/// It sorts after any name, since UTF-8 never has it.
pub const SETTLED: u8 = 0xff;

/// The marks stand in the place of an allele list's counts. So the old alleles are its singles,
/// which come last and need not be decoded.
const OLD: u64 = 1;
const NEW: u64 = 2;

/// Writes the batches of a partition's candidates, with the base's rows merged in.
pub struct Broadcaster<'a> {
    out: &'a mut dyn Append,
    reader: LetterReader<'a>,
    has_base: bool,
    old: BaseRows<'a>,
    /// The window of the batch that is being filled, and its number there.
    place: Option<(Window, u64)>,
    batch: Batch,
    marks: Vec<u64>,
}

impl<'a> Broadcaster<'a> {
    pub fn new(
        reference: &'a Reference,
        partition: &PartitionContext<'a>,
        out: &'a mut dyn Append,
    ) -> Result<Broadcaster<'a>> {
        Ok(Broadcaster {
            out,
            reader: LetterReader::new(reference),
            has_base: partition.base.part.is_some(),
            old: BaseRows::open(reference, partition)?,
            place: None,
            batch: Batch::default(),
            marks: Vec::new(),
        })
    }

    /// Adds a batch of candidates. They must come in the order of the output.
    pub fn add(&mut self, letters: &WindowLetters, alleles: &[Allele]) -> Result<()> {
        if !self.has_base {
            // It stays as it is, since it was cut by the numbers of its long indels' carriers.
            self.enter(letters.window)?;
            return self.append(letters, alleles.iter().map(|it| (it.clone(), NEW)).collect());
        }
        for allele in alleles {
            let candidate = (letters.window, Row::new(allele.clone(), letters));
            let mut is_old = false;
            while let Some(old) = self.old.peek().filter(|old| **old <= candidate) {
                is_old = *old == candidate;
                self.push_old()?;
            }
            if !is_old {
                self.push(candidate, NEW)?;
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        while self.old.peek().is_some() {
            self.push_old()?;
        }
        self.end_batch()
    }

    fn push_old(&mut self) -> Result<()> {
        self.old.advance()?.map_or(Ok(()), |row| self.push(row, OLD))
    }

    fn push(&mut self, (window, row): (Window, Row), mark: u64) -> Result<()> {
        self.enter(window)?;
        self.batch.push(row.allele, Carriers::default());
        self.marks.push(mark);
        if self.batch.is_full() { self.end_batch() } else { Ok(()) }
    }

    fn enter(&mut self, window: Window) -> Result<()> {
        if self.place.is_none_or(|(current, _)| current != window) {
            self.end_batch()?;
            self.place = Some((window, 0));
        }
        Ok(())
    }

    fn end_batch(&mut self) -> Result<()> {
        let Some((window, _)) = self.place.filter(|_| !self.marks.is_empty()) else {
            return Ok(());
        };
        let alleles = std::mem::take(&mut self.batch).alleles;
        let list = alleles.into_iter().zip(self.marks.drain(..)).collect();
        self.append(&self.reader.read(window)?, list)
    }

    fn append(&mut self, letters: &WindowLetters, mut list: AlleleList) -> Result<()> {
        let (window, number) = self.place.as_mut().expect("a window has been entered");
        // The number takes one byte if it can, and no key is a prefix of another.
        let (mut key, mut value) = (window.key().to_vec(), Vec::new());
        key.push((*number).min(0xff) as u8);
        if *number >= 0xff {
            key.extend(number.to_be_bytes());
        }
        *number += 1;
        allele_list::encode(&mut list, NEW, &letters.letters, &mut value);
        self.out.append(&key, &value)
    }
}

/// A batch, as it was broadcast.
pub struct Question {
    pub key: Vec<u8>,
    pub letters: WindowLetters,
    /// In the order of the output.
    pub alleles: Vec<Allele>,
    /// Which of them the base lacks.
    pub is_new: Vec<bool>,
}

impl Question {
    pub fn decode(
        reader: &LetterReader<'_>,
        key: &[u8],
        value: &[u8],
        wants_old: bool,
    ) -> Result<Question> {
        let (letters, mut list) = (reader.read(Window::parse(key)?)?, Vec::new());
        allele_list::decode(value, NEW, &letters.letters, wants_old, &mut list)
            .ok_or_else(undecodable)?;
        if list.first().map(|it| it.1) != list.last().map(|it| it.1) {
            list.sort_by_cached_key(|(allele, _)| Row::new(allele.clone(), &letters));
        }
        let (alleles, is_new) = list.into_iter().map(|(it, mark)| (it, mark == NEW)).unzip();
        Ok(Question { key: key.to_vec(), letters, alleles, is_new })
    }
}
