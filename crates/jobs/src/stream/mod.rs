//! `stream`: any programs as mapper, combiner and reducer, with lines as in Hadoop Streaming.
//!
//! A mapper reads the lines of a split. Each line that it prints is a record, whose key ends at the
//! first tab. A combiner reads one mapper's records, sorted, and prints others in their place. A
//! reducer reads a partition's records, sorted, and prints the part. All of them run
//! in a [sandbox].
//!
//! A command has failed if its status says so, if one of its [shells] has met a failure that the script
//! does not test, or if it has gone on after one of the disk's [refusals].

mod allocations;
mod limits;
mod machine;
mod memory;
#[cfg(test)]
#[expect(dead_code, reason = "the build script compiles it, and it is here to be linted")]
mod reaper;
mod refusals;
mod sandbox;
mod script;
mod shells;
mod shipped;
mod watch;

use limits::Shares;
use refusals::Quotable;
use script::Launcher;
use serde::{Deserialize, Serialize};
use shells::Shells;
use shipped::Shipped;
use sluice_mapreduce::*;
use sluice_protocol::MapOutputId;
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

/// A line is held in memory whole, so a program must not be able to print one without end.
const MAX_LINE_BYTES: usize = 16 << 20;

/// Runs other programs.
#[derive(clap::Args, Serialize, Deserialize)]
pub struct Stream {
    /// A shell command that reads lines of input and prints lines of KEY, tab, VALUE
    #[arg(long, value_name = "COMMAND")]
    mapper: String,
    /// A shell command that reads one mapper's lines, sorted, and prints fewer
    // Sends less through the switch; the gain was not measured. It is off since only the job's
    // author knows how its records may be merged. Give one if a split repeats its keys, and merging
    // them early leaves the answer as it is. See journal/confining-stream-programs.md.
    #[arg(long, value_name = "COMMAND")]
    combiner: Option<String>,
    /// A shell command that reads sorted lines and prints output [default: the lines are the
    /// output]
    #[arg(long, value_name = "COMMAND")]
    reducer: Option<String>,
    /// A file to put in the commands' working folder on every worker. May be repeated, up to 8 MiB
    /// in all
    #[arg(long = "file", value_name = "FILE")]
    #[serde(skip)]
    files_to_ship: Vec<PathBuf>,
    /// Kill and retry a command that neither reads nor prints for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    hang_timeout: u32,
    /// Let a script go on after one of its commands has failed. RISK: an error
    /// in a script can then give a short answer, with status 0
    // Lets a script run that expects some of its commands to fail; nothing else is gained. It is off
    // since a missing program would pass for an empty answer. Turn it on for a script that checks
    // every status itself, and that you cannot change. See journal/strict-shell.md.
    #[arg(long)]
    #[serde(default)]
    lenient_shell: bool,
    #[arg(skip)]
    shipped: Shipped,
}

impl JobFactory for Stream {
    const NAME: &'static str = "stream";
    const ABOUT: &'static str = "Run any programs as mapper and reducer, over tab-separated lines";
    const REVISION: u32 = 3;
    const RUNS_PROGRAMS: bool = true;

    fn prepare(&mut self) -> Result<()> {
        self.shipped = Shipped::pack(&self.files_to_ship)?;
        Ok(())
    }

    fn open(self, host: &Host) -> Result<Box<dyn Job>> {
        if !host.allow_programs {
            return Err(Failure::Fatal(
                "this worker does not run `stream` jobs; \
                 its operator can start it with --allow-stream"
                    .into(),
            ));
        }
        let mut quotable = Quotable::new(!self.lenient_shell);
        let launcher = Launcher {
            shipped: self.shipped.unpack(&host.folder, &mut quotable)?,
            quotable,
            shells: (!self.lenient_shell).then(|| Shells::unpack(&host.folder)).transpose()?,
            warnings: Default::default(),
            // A root may lie among the system's programs, such as in /opt.
            secrets: (host.private.iter())
                .chain(host.roots.iter().filter(|root| root.parent().is_some()))
                .cloned()
                .collect(),
            shares: Shares::on(host),
            timeout: Duration::from_secs(self.hang_timeout.into()),
        };
        Ok(Box::new(Streaming {
            launcher,
            mapper: self.mapper,
            combiner: self.combiner,
            reducer: self.reducer,
        }))
    }
}

struct Streaming {
    launcher: Launcher,
    mapper: String,
    combiner: Option<String>,
    reducer: Option<String>,
}

impl Streaming {
    fn step<'a>(&'a self, role: &'a str, reducer: Option<&'a str>) -> Step<'a> {
        Step { launcher: &self.launcher, mapper: &self.mapper, role, reducer }
    }
}

impl Job for Streaming {
    fn map(&self, split: &InputSplit<'_>, out: &mut dyn Emit) -> Result<RecordBoundaries> {
        let step = self.step("combiner", self.combiner.as_deref());
        if self.combiner.is_none() {
            return step.map(split, out);
        }
        // To combine is to run a small job on one split, whose output is records again.
        let MapResult { run, boundaries, accumulators, .. } =
            map(&step, split, Some(&PartitionBounds::default()))?;
        accumulators.counters.iter().for_each(|(counter, amount)| out.count(counter, *amount));
        let segments = Vec::from_iter(run.extent(0).map(|extent| (MapOutputId(0), extent)));
        let labels = BTreeSet::new();
        let partition = PartitionContext::sole(&labels, split.workspace);
        let mut emitter = Emitter { out, unfinished: Vec::new() };
        reduce(&step, &partition, &segments, &mut emitter).map_err(|failure| match failure {
            Failure::LostSegment(_) => disk(run.path())(io::ErrorKind::InvalidData.into()),
            failure => failure,
        })?;
        emitter.finish().map(|()| boundaries)
    }

    fn reduce(
        &self,
        partition: &PartitionContext<'_>,
        records: &mut dyn Records,
        out: &mut dyn Write,
    ) -> Result<()> {
        self.step("reducer", self.reducer.as_deref()).reduce(partition, records, out)
    }

    fn take_warnings(&self) -> Vec<String> {
        self.launcher.take_warnings()
    }
}

/// The mapper, and one program that reads sorted records.
struct Step<'a> {
    launcher: &'a Launcher,
    mapper: &'a str,
    role: &'a str,
    reducer: Option<&'a str>,
}

impl Job for Step<'_> {
    fn map(&self, split: &InputSplit<'_>, out: &mut dyn Emit) -> Result<RecordBoundaries> {
        let (mut lines, mut lines_read) = (Lines::new(split), 0);
        let feed = |input: &mut Vec<u8>| {
            let Some(line) = lines.next_line()? else { return Ok(false) };
            input.extend_from_slice(line);
            input.push(b'\n');
            lines_read += 1;
            Ok(true)
        };
        let mut emitter = Emitter { out, unfinished: Vec::new() };
        let who = format!("the mapper of {}, bytes {:?},", split.name, split.range);
        let variable = ("SLUICE_INPUT", split.name);
        self.launcher
            .start(who, self.mapper, variable, split.workspace)?
            .communicate(feed, &mut emitter)?;
        emitter.finish()?;
        out.count("lines", lines_read);
        Ok(split.exact_boundaries())
    }

    fn reduce(
        &self,
        partition: &PartitionContext<'_>,
        records: &mut dyn Records,
        out: &mut dyn Write,
    ) -> Result<()> {
        let mut feed = |input: &mut Vec<u8>| {
            let Some((key, rest)) = records.next()? else { return Ok(false) };
            [key, rest, b"\n"].iter().for_each(|piece| input.extend_from_slice(piece));
            Ok(true)
        };
        let Some(reducer) = self.reducer else {
            let mut line = Vec::new();
            while feed(&mut line)? {
                out.write_all(&line).map_err(unwritable)?;
                line.clear();
            }
            return Ok(());
        };
        let variable = ("SLUICE_PARTITION", &*partition.index.to_string());
        self.launcher
            .start(format!("the {}", self.role), reducer, variable, partition.workspace)?
            .communicate(feed, out)
    }
}

/// Emits each line written to it. The value keeps its tab, so that a line comes back exactly as it
/// was.
struct Emitter<'a> {
    out: &'a mut dyn Emit,
    unfinished: Vec<u8>,
}

impl Emitter<'_> {
    fn take(&mut self, mut bytes: &[u8]) -> Result<()> {
        while let Some(end) = memchr::memchr(b'\n', bytes) {
            if self.unfinished.is_empty() {
                emit_line(self.out, &bytes[..end])?;
            } else {
                self.unfinished.extend_from_slice(&bytes[..end]);
                emit_line(self.out, &std::mem::take(&mut self.unfinished))?;
            }
            bytes = &bytes[end + 1..];
        }
        if self.unfinished.len() + bytes.len() > MAX_LINE_BYTES {
            return Err(Failure::Fatal(
                "a mapper or combiner printed a line of over 16 MiB".into(),
            ));
        }
        self.unfinished.extend_from_slice(bytes);
        Ok(())
    }

    fn finish(self) -> Result<()> {
        if self.unfinished.is_empty() { Ok(()) } else { emit_line(self.out, &self.unfinished) }
    }
}

fn emit_line(out: &mut dyn Emit, line: &[u8]) -> Result<()> {
    let (key, rest) = line.split_at(memchr::memchr(b'\t', line).unwrap_or(line.len()));
    out.emit(key, rest)
}

impl Write for Emitter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.take(bytes).map(|()| bytes.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
