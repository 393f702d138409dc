//! `wordcount`: how often each word occurs. A word is a run of bytes between ASCII white space,
//! whatever its encoding or length, and belongs to the split that holds the white space before it.

use crate::counts;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::*;
use std::io::Write;

const LOOKUP_BATCH: usize = 256;

/// Counts words.
#[derive(clap::Args, Serialize, Deserialize)]
pub struct Wordcount {}

impl JobFactory for Wordcount {
    const NAME: &'static str = "wordcount";
    const ABOUT: &'static str = "Count the words in text files";

    fn open(self, _: &Host) -> Result<Box<dyn Job>> {
        Ok(Box::new(self))
    }
}

/// As C's `isspace`. Rust's `is_ascii_whitespace` leaves out the vertical tab.
fn is_space(byte: &u8) -> bool {
    matches!(byte, b' ' | b'\t'..=b'\r')
}

fn find_space(bytes: &[u8]) -> Option<usize> {
    bytes.iter().position(is_space)
}

impl SharesReduces for Wordcount {}

impl Job for Wordcount {
    fn map(&self, split: &InputSplit<'_>, out: &mut dyn Emit) -> Result<RecordBoundaries> {
        let mut table = Table::new(out, split.workspace.memory_bytes);
        let mut reader = Reader::of_text(split);
        if split.range.start == 0 {
            table.add(reader.take_until(find_space)?)?;
        }
        while reader.skip_until(split.range.end, find_space)? {
            reader.consume(1);
            table.add(reader.take_until(find_space)?)?;
        }
        table.flush()?;
        Ok(split.exact_boundaries())
    }

    fn combines(&self) -> bool {
        true
    }

    fn combine(&self, _: &[u8], value: &mut Vec<u8>, other: &[u8]) -> Result<()> {
        counts::add(value, other)
    }

    fn shares_reduces(&self) -> Option<&dyn SharesReduces> {
        Some(self)
    }

    fn reduce(
        &self,
        _: &PartitionContext<'_>,
        records: &mut dyn Records,
        out: &mut dyn Write,
    ) -> Result<()> {
        let mut line = Vec::new();
        while let Some((word, count)) = records.next()? {
            word.clone_into(&mut line);
            counts::write_line(out, &mut line, count)?;
        }
        Ok(())
    }
}

/// Counts short words before the engine has to sort them. Long ones are rare, and go to it one by
/// one.
struct Table<'a> {
    out: &'a mut dyn Emit,
    /// A word, zeros, and in the last byte the word's length.
    counts: FxHashMap<[u8; 16], u64>,
    max_entries: usize,
    /// Words yet to be looked up. In a tight loop, the look-ups' cache misses overlap.
    waiting: Vec<[u8; 16]>,
    words: u64,
}

impl<'a> Table<'a> {
    fn new(out: &'a mut dyn Emit, memory_bytes: usize) -> Self {
        // An entry takes 25 bytes, in a table that may be under half full, beside the one that it
        // grew from.
        Table {
            out,
            counts: FxHashMap::default(),
            max_entries: memory_bytes / 128,
            waiting: Vec::new(),
            words: 0,
        }
    }

    #[inline]
    fn add(&mut self, word: &[u8]) -> Result<()> {
        if word.is_empty() {
            return Ok(());
        }
        self.words += 1;
        if word.len() >= 16 {
            return counts::emit(self.out, word, 1);
        }
        self.waiting.push([0; 16]);
        let packed = self.waiting.last_mut().expect("it was just pushed");
        packed[..word.len()].copy_from_slice(word);
        packed[15] = word.len() as u8;
        if self.waiting.len() == LOOKUP_BATCH {
            self.look_up();
        }
        if self.counts.len() > self.max_entries { self.flush() } else { Ok(()) }
    }

    fn look_up(&mut self) {
        self.waiting.drain(..).for_each(|packed| *self.counts.entry(packed).or_default() += 1);
    }

    fn flush(&mut self) -> Result<()> {
        self.look_up();
        self.out.count("words", std::mem::take(&mut self.words));
        self.counts.drain().try_for_each(|(packed, count)| {
            counts::emit(self.out, &packed[..packed[15].into()], count)
        })
    }
}
