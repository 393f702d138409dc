//! The typed way to write a job: map, combine and reduce functions over Rust values.
//!
//! ```
//! use sluice_mapreduce::typed::*;
//!
//! /// Sums the second column for each value of the first.
//! struct Totals;
//!
//! impl MapReduce for Totals {
//!     const NAME: &str = "totals";
//!     const ABOUT: &str = "Sum the amounts of each name";
//!     type Options = ();
//!     type Input = TextLines;
//!     type Key = String;
//!     type Value = i64;
//!
//!     fn new((): ()) -> Result<Self> {
//!         Ok(Totals)
//!     }
//!
//!     fn map(&self, line: &str, out: &mut Emitter<String, i64>) -> Result<()> {
//!         let (name, amount) = line.split_once(',').ok_or("there is no comma")?;
//!         out.emit(name.to_owned(), amount.parse()?)
//!     }
//!
//!     const COMBINE: Option<Combiner<i64>> = Some(|a, b| a + b);
//!
//!     fn reduce(
//!         &self,
//!         name: String,
//!         amounts: impl Iterator<Item = i64>,
//!         out: &mut impl Write,
//!     ) -> Result<()> {
//!         Ok(writeln!(out, "{name}\t{}", amounts.sum::<i64>())?)
//!     }
//! }
//!
//! let registry = sluice_mapreduce::Registry::default().with_typed::<Totals>();
//! ```
//!
//! Underneath, such a job is an ordinary [`Job`](crate::Job) over bytes. Implement that trait
//! instead if a job needs a whole split or a whole partition at once.

mod adapter;
mod codec;
mod input_format;

pub(crate) use adapter::Factory;
pub use codec::{Codec, Serde};
pub use input_format::{ByteLines, FixedRecords, InputFormat, TextLines};
pub use std::io::Write;

use crate::{Emit, Selectivity};
use serde::{Serialize, de::DeserializeOwned};
use std::marker::PhantomData;

/// Any error, so that `?` works on everything. An error fails the job, and its message says which
/// record of which file was being mapped. To ask for another try, return a
/// [`Failure::Retryable`](crate::Failure::Retryable).
pub type Error = Box<dyn std::error::Error + Send + Sync>;

/// The result of a typed job's functions.
pub type Result<T> = std::result::Result<T, Error>;

/// A job. Many threads call one value at once, and any call may be repeated after a failure.
pub trait MapReduce: Sized + Send + Sync + 'static {
    /// The job's name on the command line.
    const NAME: &'static str;
    /// One line for `--help`.
    const ABOUT: &'static str;
    /// As [`JobFactory::REVISION`](crate::JobFactory::REVISION).
    const REVISION: u32 = 1;
    /// The output files are called `part-00000.EXTENSION` and so on.
    const EXTENSION: &'static str = "tsv";

    /// The job's command-line options: `()`, or a struct that derives these three traits.
    type Options: clap::Args + Serialize + DeserializeOwned;
    /// How files are divided into records, such as [`TextLines`].
    type Input: InputFormat;
    /// What records are grouped and sorted by.
    type Key: Codec;
    /// What the mapper sends to the reducer under a key.
    type Value: Codec;

    /// Makes the job. It runs at the client and on every worker, so it should be cheap.
    fn new(options: Self::Options) -> Result<Self>;

    /// Emits any number of keys and values for one record of the input.
    fn map(
        &self,
        record: &<Self::Input as InputFormat>::Record,
        out: &mut Emitter<'_, Self::Key, Self::Value>,
    ) -> Result<()>;

    /// Merges two values of one key, so that less crosses the network. It must be associative and
    /// commutative. A job that has it is given each key's values already merged into one.
    // The gain was not measured by itself. It is off since the engine cannot know how values merge.
    // Set it if keys repeat and their values can be merged in any order. See journal/typed-jobs.md.
    const COMBINE: Option<Combiner<Self::Value>> = None;

    /// Writes the output for one key. Keys come in ascending order, and so do a key's values.
    /// The values are read from disk as they are asked for, so there may be any number of them.
    fn reduce(
        &self,
        key: Self::Key,
        values: impl Iterator<Item = Self::Value>,
        out: &mut impl Write,
    ) -> Result<()>;

    /// About how much the job makes of its input, for the first plan and for judging whether it
    /// fits the disks.
    fn selectivity(&self) -> Selectivity {
        Selectivity::default()
    }
}

/// A function that merges two values into one.
pub type Combiner<V> = fn(V, V) -> V;

/// Where a mapper puts its keys and values.
pub struct Emitter<'a, K, V> {
    out: &'a mut dyn Emit,
    encoded: Vec<u8>,
    types: PhantomData<fn(K, V)>,
}

impl<K: Codec, V: Codec> Emitter<'_, K, V> {
    /// Sends `value` to the reducer of `key`.
    #[inline]
    pub fn emit(&mut self, key: K, value: V) -> Result<()> {
        self.encoded.clear();
        key.encode(&mut self.encoded);
        let key_bytes = self.encoded.len();
        value.encode(&mut self.encoded);
        let (key, value) = self.encoded.split_at(key_bytes);
        Ok(self.out.emit(key, value)?)
    }

    /// Adds to a counter in the job's report.
    pub fn count(&mut self, counter: &str, amount: u64) {
        self.out.count(counter, amount);
    }
}
