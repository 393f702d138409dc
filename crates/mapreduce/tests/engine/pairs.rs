//! A job that emits the records that it is told to, and the steps that take them through the
//! engine.

use sluice_mapreduce::*;
use sluice_protocol::MapOutputId;
use std::collections::BTreeSet;
use std::io::Write;
use tempfile::TempDir;

pub type Pair = (Vec<u8>, Vec<u8>);

/// Its input is a list of pairs in postcard, and so is its output. It combines by bytewise
/// addition.
pub struct Pairs {
    pub combines: bool,
}

pub fn add(value: &mut Vec<u8>, other: &[u8]) {
    value.resize(value.len().max(other.len()), 0);
    value.iter_mut().zip(other).for_each(|(sum, byte)| *sum = sum.wrapping_add(*byte));
}

pub fn decode(mut bytes: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || {
        let pair;
        (pair, bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(pair)
    })
}

pub fn encode<'a>(pairs: impl IntoIterator<Item = &'a Pair>) -> Vec<u8> {
    pairs.into_iter().fold(Vec::new(), |bytes, pair| postcard::to_extend(pair, bytes).unwrap())
}

impl SharesReduces for Pairs {}

impl Job for Pairs {
    fn map(&self, split: &InputSplit<'_>, out: &mut dyn Emit) -> Result<RecordBoundaries> {
        let mut reader = Reader::new(split, 0);
        decode(reader.peek(usize::MAX)?).try_for_each(|(key, value)| out.emit(key, value))?;
        Ok(split.exact_boundaries())
    }

    fn combines(&self) -> bool {
        self.combines
    }

    fn combine(&self, _: &[u8], value: &mut Vec<u8>, other: &[u8]) -> Result<()> {
        add(value, other);
        Ok(())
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
        while let Some(pair) = records.next()? {
            postcard::to_io(&pair, &mut *out).unwrap();
        }
        Ok(())
    }
}

/// A workspace in a folder of its own.
pub struct Bench {
    pub folder: TempDir,
    pub workspace: Workspace,
}

impl Bench {
    pub fn new(memory_bytes: usize) -> Self {
        let folder = TempDir::new().unwrap();
        Bench { workspace: Workspace::new(folder.path().into(), memory_bytes), folder }
    }

    pub fn map(
        &self,
        job: &dyn Job,
        pairs: &[Pair],
        bounds: Option<&PartitionBounds>,
    ) -> Result<MapResult> {
        let file = &encode(pairs);
        map(job, &InputSplit::whole("pairs", file, file.len() as u64, &self.workspace), bounds)
    }

    /// The segments are numbered from 0.
    pub fn reduce(
        &self,
        job: &dyn Job,
        extents: Vec<Extent>,
        out: &mut dyn Write,
    ) -> Result<RecordTotals> {
        let segments: Vec<_> = (0..).map(MapOutputId).zip(extents).collect();
        reduce(job, &PartitionContext::sole(&BTreeSet::new(), &self.workspace), &segments, out)
    }

    pub fn files(&self) -> usize {
        self.folder.path().read_dir().unwrap().count()
    }
}
