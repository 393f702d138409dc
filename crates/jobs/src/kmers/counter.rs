//! Turns sequence into counts of canonical k-mers.
//!
//! A key is two bits a base, first base highest, so keys order as their spellings do.

use crate::counts;
use sluice_mapreduce::{Emit, RecordTotals, Result};
use xxhash_rust::xxh3::xxh3_64;

const NOT_A_BASE: u8 = 4;
const CODES: [u8; 256] = {
    let mut codes = [NOT_A_BASE; 256];
    let mut code = 0;
    while code < 4 {
        codes[b"ACGT"[code] as usize] = code as u8;
        codes[b"acgt"[code] as usize] = code as u8;
        code += 1;
    }
    codes
};

const SPELLINGS: [[u8; 4]; 256] = {
    let mut spellings = [[0; 4]; 256];
    let mut place = 0;
    while place < 4 * 256 {
        spellings[place / 4][place % 4] = b"ACGT"[(place / 4) >> (6 - 2 * (place % 4)) & 3];
        place += 1;
    }
    spellings
};

/// Replaces `text` with the bases of a key.
pub fn spell(key: &[u8], k: usize, text: &mut Vec<u8>) {
    text.clear();
    text.extend(key.iter().flat_map(|&byte| SPELLINGS[usize::from(byte)]));
    text.truncate(k);
}

pub struct Counter<'a> {
    k: usize,
    out: &'a mut dyn Emit,
    /// Bases since the last break.
    streak: usize,
    /// The last `k` of them and their reverse complement, each from the top bit of its first word
    /// on.
    forward: Vec<u64>,
    reverse: Vec<u64>,
    /// K-mers of one word wait here: sorting bare numbers is far cheaper than the engine's sort of
    /// records.
    batch: Vec<u64>,
    batch_limit: usize,
    /// The number of the k-mers that have been emitted, and the sum of their hashes.
    totals: RecordTotals,
}

impl<'a> Counter<'a> {
    pub fn new(k: usize, out: &'a mut dyn Emit, memory_bytes: usize) -> Self {
        let (forward, reverse) = (vec![0; k.div_ceil(32)], vec![0; k.div_ceil(32)]);
        // A power of two, so that the batch's doubling ends on it.
        let batch_limit = 1 << (memory_bytes / 12).max(1).ilog2();
        let (batch, totals) = Default::default();
        Counter { k, out, streak: 0, forward, reverse, batch, batch_limit, totals }
    }

    /// Continues the sequence. Any byte that is not a base breaks it.
    pub fn extend(&mut self, sequence: &[u8]) -> Result<()> {
        if self.k <= 32 { self.extend_short(sequence) } else { self.extend_long(sequence) }
    }

    /// Emits the k-mers that are still buffered, and returns the totals of all.
    pub fn finish(mut self) -> Result<RecordTotals> {
        self.flush()?;
        self.out.count("kmers", self.totals.records);
        Ok(self.totals)
    }

    fn flush(&mut self) -> Result<()> {
        let mut batch = std::mem::take(&mut self.batch);
        batch.sort_unstable();
        for same in batch.chunk_by(u64::eq) {
            self.emit(&same[0].to_be_bytes()[..self.k.div_ceil(4)], same.len() as u64)?;
        }
        batch.clear();
        self.batch = batch;
        Ok(())
    }

    fn emit(&mut self, key: &[u8], count: u64) -> Result<()> {
        self.totals += RecordTotals { records: count, checksum: xxh3_64(key).wrapping_mul(count) };
        counts::emit(self.out, key, count)
    }

    /// How far the last base of a k-mer lies from the bottom of its word.
    fn last_shift(&self) -> usize {
        self.forward.len() * 64 - 2 * self.k
    }

    fn extend_short(&mut self, sequence: &[u8]) -> Result<()> {
        let shift = self.last_shift();
        let (mut forward, mut reverse, mut streak) =
            (self.forward[0], self.reverse[0], self.streak);
        for &letter in sequence {
            let code = CODES[usize::from(letter)];
            streak = if code == NOT_A_BASE { 0 } else { streak + 1 };
            forward = forward << 2 | u64::from(code & 3) << shift;
            reverse = (reverse >> 2 | u64::from(!code) << 62) & u64::MAX << shift;
            if streak >= self.k {
                self.batch.push(forward.min(reverse));
                if self.batch.len() == self.batch_limit {
                    self.flush()?;
                }
            }
        }
        (self.forward[0], self.reverse[0], self.streak) = (forward, reverse, streak);
        Ok(())
    }

    fn extend_long(&mut self, sequence: &[u8]) -> Result<()> {
        let (shift, last) = (self.last_shift(), self.forward.len() - 1);
        let mut key = Vec::new();
        for &letter in sequence {
            let code = CODES[usize::from(letter)];
            self.streak = if code == NOT_A_BASE { 0 } else { self.streak + 1 };
            let mut carry = u64::from(code & 3) << shift;
            for word in self.forward.iter_mut().rev() {
                (*word, carry) = (*word << 2 | carry, *word >> 62);
            }
            let mut carry = u64::from(!code) << 62;
            for word in &mut self.reverse {
                (*word, carry) = (*word >> 2 | carry, *word << 62);
            }
            self.reverse[last] &= u64::MAX << shift;
            if self.streak >= self.k {
                key.clear();
                key.extend(
                    (&self.forward).min(&self.reverse).iter().flat_map(|word| word.to_be_bytes()),
                );
                self.emit(&key[..self.k.div_ceil(4)], 1)?;
            }
        }
        Ok(())
    }
}
