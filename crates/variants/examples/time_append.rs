//! Prints how fast one thread makes a range's blob of a batch, as a worker does: from segments on its disk, hashed, and
//! into a file. The simulator charges that speed. A few small files stand in for many, so that the range is of real size.
//!
//! ```sh
//! cargo run --release --example time_append -- --reference cohort/reference.fa cohort/S00000*.bam
//! ```

use clap::{Args, FromArgMatches};
use sluice_mapreduce::cohort::{FileRecords, append, flush};
use sluice_mapreduce::{
    ContentHash, FlushInput, Host, InputSplit, PartitionBounds, Registry, Workspace, map,
};
use sluice_protocol::{HASH_CHUNK_BYTES, MapOutputId, Member};
use sluice_variants::Variants;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::time::Instant;

#[derive(Args)]
struct Shape {
    /// A biobank's night brings a range about so many
    #[arg(long, default_value_t = 450)]
    segments: u32,
    /// The files in each
    #[arg(long, default_value_t = 20)]
    files_each: u32,
    files: Vec<PathBuf>,
}

struct Blob(File);

impl Write for Blob {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        for chunk in bytes.chunks(HASH_CHUNK_BYTES) {
            std::hint::black_box(ContentHash::of(chunk));
        }
        self.0.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let registry = Registry::default().with::<Variants>();
    let arguments = Shape::augment_args(registry.commands().remove(0)).get_matches();
    let shape = Shape::from_arg_matches(&arguments)?;
    let program = registry.prepare("variants", &arguments, &[], true)?;
    let job = &*registry.open(&program, &Host::of_user())?;
    let folder = tempfile::tempdir()?;
    let workspace = &Workspace::new(folder.path().into(), 256 << 20);
    let ranges = &PartitionBounds(vec![vec![0]]);

    let mut runs = Vec::new();
    for path in &shape.files {
        let (name, file) = (&path.display().to_string(), &std::fs::read(path)?);
        let file_bytes = file.len() as u64;
        let range = 0..file_bytes;
        let split = InputSplit { name, file, file_bytes, range, first: None, workspace };
        runs.push(map(job, &split, Some(ranges))?.run);
    }
    let records = |file: u32| {
        let partitions = FlushInput::of([&runs[file as usize % runs.len()]]);
        FileRecords { file, partitions, facts: None }
    };
    let mut outputs = Vec::new();
    for first in (0..shape.segments).map(|segment| segment * shape.files_each) {
        let files = (first..first + shape.files_each).map(records).collect();
        outputs.push(flush(job, files, ranges, workspace)?);
    }
    let extents = outputs.iter().filter_map(|output| output.extent(1));
    let segments = Vec::from_iter((0..).map(MapOutputId).zip(extents));
    let member = |id| Member { id, identity: 0, labels: Default::default() };
    let members = Vec::from_iter((0..shape.segments * shape.files_each).map(member));

    for _ in 0..3 {
        let file = tempfile::tempfile_in(folder.path())?;
        let mut blob = BufWriter::with_capacity(HASH_CHUNK_BYTES, Blob(file.try_clone()?));
        let began = Instant::now();
        append(job, &members, None, &segments, workspace, &mut blob)?;
        blob.flush()?;
        let megabytes = file.metadata()?.len() as f64 / 1e6;
        println!("{megabytes:.0} MB at {:.0} MB/s", megabytes / began.elapsed().as_secs_f64());
    }
    Ok(())
}
