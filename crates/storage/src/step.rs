//! One step of an export, on the machine that has the part.

use crate::renderings::Measured;
use crate::sink::{Sink, open_staged};
use crate::{RenderingKey, Renderings, Writer, WrittenRange};
use sluice_mapreduce::{Failure, OutputFormat, PartBytes, Result};
use sluice_protocol::{ExportStep, Exported, Reach, Rendering, StorageAccess, Target, Written};
use std::io::{self, Write};

/// What the steps on one part work with.
pub struct Exporter<'a> {
    /// On whose behalf storage is written.
    pub writer: Writer<'a>,
    /// How to read the part.
    pub format: &'a dyn OutputFormat,
    /// What an earlier step learned from the first part.
    pub context: &'a [u8],
    /// What a selection may show.
    pub reach: Reach,
    /// The part. A step that turns out to need it fails without it, and can be tried again.
    pub part: Option<PartBytes<'a>>,
    /// Where this machine keeps its renderings.
    pub renderings: &'a Renderings,
    /// The name of the part's rendering there.
    pub key: RenderingKey,
}

impl Exporter<'_> {
    /// Carries out a step. [`ExportStep::Select`] writes to `selected`, and leaves it to the caller
    /// to say what became of those bytes.
    pub fn run(&self, step: &ExportStep, selected: &mut dyn Write) -> Result<Exported> {
        let Exporter { format, context, .. } = *self;
        match step {
            ExportStep::ReadHeader => format.read_header(self.part()?).map(Exported::Context),
            ExportStep::ReadPrologue => format.prologue(self.part()?).map(Exported::Context),
            ExportStep::PlanSelection(selection) => {
                format.plan_selection(self.part()?, selection).map(Box::new).map(Exported::Planned)
            }
            ExportStep::Select => format
                .select(self.part()?, context, self.reach, selected)
                .map(|()| Exported::Selected(None)),
            ExportStep::Render => {
                self.renderings.make(self.key, |out| self.render(out)).map(Exported::Rendered)
            }
            ExportStep::Write { target, .. } if step.only_gathers() => {
                Ok(Exported::Written(Sink::open(self.writer, target, 0)?.finish()?))
            }
            &ExportStep::Write { ref target, offset, ends_file, expected } => {
                Ok(Exported::Written(self.write(target, offset, ends_file, expected)?))
            }
            ExportStep::Check { .. } | ExportStep::Sum { .. } => Ok(check(self.writer, step, 1)?),
        }
        .map_err(failure_of)
    }

    fn part(&self) -> Result<PartBytes<'_>> {
        self.part.ok_or_else(|| Failure::Retryable("the part is not on this machine".into()))
    }

    fn render(&self, out: &mut (dyn Write + Send)) -> io::Result<Vec<u8>> {
        self.format.write_part(self.part().map_err(io::Error::other)?, self.context, out)
    }

    fn write(
        &self,
        target: &Target,
        offset: u64,
        ends_file: bool,
        expected: Option<Rendering>,
    ) -> Result<Written> {
        // Another build of a compressor may give other bytes. None of those may reach the file, where
        // they could land on what a second try has written.
        let check = |expected| {
            let found =
                self.renderings.make(self.key, |out| self.render(out)).map_err(failure_of)?;
            if found == expected { Ok(()) } else { Err(rendered_differently()) }
        };
        let checked = expected.map(check).transpose();
        let kept = self.renderings.take(self.key);
        checked?;
        let mut sink = Sink::open(self.writer, target, offset)?;
        let index = match kept {
            Some(kept) if kept.copy_to(&mut sink).map_err(failure_of)? => kept.index,
            damaged => {
                if damaged.is_some() {
                    sink = Sink::open(self.writer, target, offset)?;
                }
                let room = expected.map_or(u64::MAX, |it| it.bytes);
                let mut out = Measured::new(&mut sink, room);
                let index = self.render(&mut out).map_err(failure_of)?;
                if expected.is_some_and(|it| it != out.finish().0) {
                    return Err(rendered_differently());
                }
                index
            }
        };
        if ends_file {
            sink.write_all(self.format.layout().trailer()).map_err(failure_of)?;
        }
        Ok(Written { index, ..sink.finish()? })
    }
}

/// Carries out an [`ExportStep::Check`] or an [`ExportStep::Sum`], which need neither the part nor its format.
pub fn check(reader: Writer<'_>, step: &ExportStep, threads: usize) -> Result<Exported> {
    let (file, start, expected) = match *step {
        ExportStep::Check { ref file, offset, expected } => (file, offset, expected),
        ExportStep::Sum { ref file, offset, bytes } => {
            (file, offset, Rendering { bytes, ..Rendering::default() })
        }
        _ => return Err(Failure::Fatal("this step reads nothing back".into())),
    };
    let file = &open_staged(file.0.as_ref(), reader.host, StorageAccess::Read)?;
    let range = WrittenRange { file, start, expected };
    let found = match step {
        ExportStep::Sum { .. } => range.sum(reader.gate, threads)?,
        _ => range.check(reader.gate, threads)?,
    };
    // The next check is to read the storage, and not this machine's memory of it.
    let _ = rustix::fs::fadvise(
        file,
        start,
        expected.bytes.try_into().ok(),
        rustix::fs::Advice::DontNeed,
    );
    Ok(Exported::Checked(found))
}

/// The failure of a part whose rendering is not the one for which its place was chosen.
pub fn rendered_differently() -> Failure {
    Failure::Fatal("a part was rendered twice, with different results".into())
}

/// The failure that an I/O error wraps, however deep, or else one with the error's own words.
pub fn failure_of(error: io::Error) -> Failure {
    let mut cause: Option<&(dyn std::error::Error + 'static)> = Some(&error);
    while let Some(error) = cause {
        if let Some(failure) = error.downcast_ref::<Failure>() {
            return failure.clone();
        }
        cause = match error.downcast_ref::<io::Error>() {
            Some(error) => error.get_ref().map(|inner| inner as _),
            None => error.source(),
        };
    }
    Failure::Fatal(error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use sluice_mapreduce::Layout;
    use sluice_protocol::{BlobId, ContentHash, ExportSetup, Secret};
    use std::fs;
    use std::os::unix::fs::FileExt;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    /// More than a sink holds, so that some of a rendering is written before its end is read.
    const TIMES: usize = 2 << 20;

    /// Renders a part by repeating it, and counts how often it has.
    #[derive(Default)]
    struct Repeated(AtomicUsize);

    impl OutputFormat for Repeated {
        fn name(&self) -> String {
            String::new()
        }

        fn layout(&self) -> Layout {
            Layout::Joined { name: "file", trailer: b"", index: "index" }
        }

        fn write_part(
            &self,
            part: PartBytes<'_>,
            _: &[u8],
            out: &mut (dyn Write + Send),
        ) -> io::Result<Vec<u8>> {
            self.0.fetch_add(1, Relaxed);
            out.write_all(&part.read(0..part.bytes)?.repeat(TIMES)).map(|()| b"index".into())
        }
    }

    struct Machine {
        folder: tempfile::TempDir,
        renderings: Renderings,
        format: Repeated,
    }

    impl Machine {
        fn new() -> Machine {
            let folder = tempfile::tempdir().unwrap();
            fs::create_dir(folder.path().join("kept")).unwrap();
            fs::write(folder.path().join("file"), "").unwrap();
            let renderings = Renderings::new(folder.path().join("kept"));
            Machine { folder, renderings, format: Repeated::default() }
        }

        fn run(&self, part: &str, context: &str, step: ExportStep) -> Result<Exported> {
            let setup = ExportSetup { context: context.into(), ..ExportSetup::default() };
            let file = &Vec::from(part);
            let exporter = Exporter {
                writer: Writer::CLIENT,
                format: &self.format,
                context: &setup.context,
                reach: setup.reach(),
                part: Some(PartBytes { file, bytes: file.len() as u64 }),
                renderings: &self.renderings,
                key: RenderingKey::new(BlobId(1), ContentHash::default(), &setup),
            };
            exporter.run(&step, &mut io::sink())
        }

        fn render(&self) -> Rendering {
            match self.run("abc", "", ExportStep::Render) {
                Ok(Exported::Rendered(rendering)) => rendering,
                other => panic!("{other:?}"),
            }
        }

        /// Writes a part, and returns the file.
        fn write(&self, part: &str, expected: Rendering) -> (Result<Exported>, Vec<u8>) {
            let path = self.folder.path().join("file");
            let (target, expected) =
                (Target::File(Secret(path.display().to_string())), Some(expected));
            let step = ExportStep::Write { target, offset: 0, ends_file: true, expected };
            (self.run(part, "", step), fs::read(path).unwrap())
        }

        /// Writes the part, checks all that came of it, and returns how often it has been rendered.
        fn deliver(&self, expected: Rendering) -> usize {
            let (result, file) = self.write("abc", expected);
            let written =
                Written { bytes: expected.bytes, index: b"index".into(), ..Written::default() };
            assert!(result == Ok(Exported::Written(written)) && file == b"abc".repeat(TIMES));
            assert!(self.renderings.is_empty() && self.kept().is_empty());
            self.format.0.load(Relaxed)
        }

        fn kept(&self) -> Vec<std::path::PathBuf> {
            let listed = fs::read_dir(self.folder.path().join("kept")).into_iter().flatten();
            listed.map(|entry| entry.unwrap().path()).collect()
        }
    }

    #[test]
    fn a_part_is_rendered_once_however_often_it_is_measured() {
        let machine = Machine::new();
        assert_eq!(machine.render(), machine.render());
        assert_eq!(machine.deliver(machine.render()), 1);
    }

    #[test]
    fn a_rendering_that_is_damaged_lost_or_not_kept_is_made_again() {
        let harms: [fn(&Machine); 5] = [
            |it| {
                let file = fs::File::options().write(true).open(&it.kept()[0]).unwrap();
                file.write_all_at(b"X", 3 * TIMES as u64 - 1).unwrap()
            },
            |it| fs::write(&it.kept()[0], "").unwrap(),
            |it| fs::remove_file(&it.kept()[0]).unwrap(),
            |it| it.renderings.trim(|_| false),
            |it| it.renderings.drop_all_of(BlobId(1)),
        ];
        for harm in harms {
            let machine = Machine::new();
            let rendering = machine.render();
            machine.renderings.trim(|_| true);
            harm(&machine);
            assert_eq!(machine.deliver(rendering), 2);
        }
        let machine = Machine::new();
        fs::remove_dir(machine.folder.path().join("kept")).unwrap();
        assert_eq!(
            machine.deliver(machine.render()),
            3,
            "it is measured again before it is written"
        );
    }

    #[test]
    fn a_rendering_with_another_context_is_not_used() {
        let machine = Machine::new();
        machine.run("xyz", "forged", ExportStep::Render).unwrap();
        assert_eq!(machine.render().hash, ContentHash::of(&b"abc".repeat(TIMES)));
    }

    #[test]
    fn a_part_that_renders_differently_fails_and_writes_nothing() {
        let expected = Machine::new().render();
        for part in ["ab", "xyz", "abcdef"] {
            let (result, file) = Machine::new().write(part, expected);
            assert!(result == Err(rendered_differently()) && file.is_empty());
        }
    }
}
