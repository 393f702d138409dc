//! What the targets share: a job, run on bytes in memory.
//!
//! The engine turns a job's panic into a failure, but the fuzzer's hook sees the panic first.

pub mod cram;

use sluice_mapreduce::*;
use sluice_protocol::MapOutputId;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::LazyLock;

/// This process's own folder, which `run.sh` removes.
pub static FOLDER: LazyLock<PathBuf> = LazyLock::new(|| {
    let folder = std::env::temp_dir().join(format!("sluice-fuzz-{}", std::process::id()));
    std::fs::create_dir_all(&folder).unwrap();
    folder
});

fn registry() -> Registry {
    sluice_jobs::registry().with::<sluice_variants::Variants>()
}

fn workspace() -> Workspace {
    Workspace::new(FOLDER.clone(), 16 << 20)
}

/// The program of a command line such as `kmers -k 3`.
pub fn program(line: &[&str]) -> Program {
    registry().prepare_line(line, &[]).unwrap()
}

/// A fresh job, which remembers nothing of earlier inputs.
pub fn open(program: &Program) -> Box<dyn Job> {
    let host = Host { roots: vec![FOLDER.clone()], folder: FOLDER.clone(), ..Host::default() };
    registry().open(program, &host).unwrap()
}

/// Reduces segments as one partition.
pub fn part(
    job: &dyn Job,
    accumulators: &Accumulators,
    extents: impl Iterator<Item = Extent>,
) -> Result<Vec<u8>> {
    let segments: Vec<_> = (0..).map(MapOutputId).zip(extents).collect();
    let (mut part, workspace) = (Vec::new(), &workspace());
    reduce(job, &PartitionContext::sole(&accumulators.labels, workspace), &segments, &mut part)?;
    Ok(part)
}

/// Whatever a file holds, a job must not panic, and where it is cut must not matter: the output is
/// the same, or the file is refused both ways. A mapper that guesses its start must not panic
/// either.
pub fn check_reader(program: &Program, file: &[u8], cut_in_256ths: u8) {
    let (job, end) = (open(program), file.len() as u64);
    let cut = (end * u64::from(cut_in_256ths) / 256).max(1);
    let whole = output(&*job, file, &[0, end]);
    if cut >= end {
        return;
    }
    let _guess = map_range(&*job, file, cut..end, None);
    match output(&*job, file, &[0, cut, end]) {
        Err(Failure::Indivisible) => {}
        halves => {
            assert!(
                whole.as_ref().ok() == halves.as_ref().ok(),
                "cut at {cut}: {whole:?} became {halves:?}"
            )
        }
    }
}

/// Maps the splits between `edges`, each from where the one before ended, and reduces them.
fn output(job: &dyn Job, file: &[u8], edges: &[u64]) -> Result<Vec<u8>> {
    let (mut runs, mut accumulators, mut first) = (Vec::new(), Accumulators::default(), None);
    for pair in edges.windows(2) {
        let mapped = map_range(job, file, pair[0]..pair[1], first)?;
        first = Some(mapped.boundaries.next);
        accumulators.labels.extend(mapped.accumulators.labels);
        runs.push(mapped.run);
    }
    part(job, &accumulators, runs.iter().filter_map(|run| run.extent(0)))
}

fn map_range(
    job: &dyn Job,
    file: &[u8],
    range: Range<u64>,
    first: Option<u64>,
) -> Result<MapResult> {
    let (file_bytes, file, workspace) = (file.len() as u64, file.to_vec(), &workspace());
    let split = InputSplit { name: "fuzz", file: &file, file_bytes, range, first, workspace };
    map(job, &split, Some(&PartitionBounds::default()))
}

/// A BGZF block whose trailer says that it holds `text`.
pub fn block(deflated: &[u8], text: &[u8]) -> Vec<u8> {
    const BLOCK_START: &[u8] = b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0";
    let last_offset = (BLOCK_START.len() + 2 + deflated.len() + 8 - 1) as u16;
    let (crc, length) = (crc32fast::hash(text), text.len() as u32);
    [BLOCK_START, &last_offset.to_le_bytes(), deflated, &crc.to_le_bytes(), &length.to_le_bytes()]
        .concat()
}

/// A whole BGZF file of blocks that are not compressed.
pub fn bgzf(text: &[u8], block_bytes: usize) -> Vec<u8> {
    let stored = |text: &[u8]| {
        let length = text.len() as u16;
        block(&[&[1], &length.to_le_bytes()[..], &(!length).to_le_bytes(), text].concat(), text)
    };
    text.chunks(block_bytes).flat_map(stored).chain(block(&[3, 0], &[])).collect()
}
