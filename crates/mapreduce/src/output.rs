//! How the parts of a committed job become the files that its user sees.
//!
//! An [`OutputFormat`] works on one part at a time, so that every worker can write the parts that
//! it holds, side by side with the others. The functions here do the same on one machine.
//!
//! A part need not look like what the user gets. It is copied through the switch before the commit,
//! so a job does well to keep it compact, and to *render* it in [`OutputFormat::write_part`]. The
//! engine begins that while the job still runs, on the workers' own disks.

use crate::temp_folder::create_folders;
use crate::{Failure, Job, ReadAt, Result, Selection, disk};
use rayon::prelude::*;
use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const BUFFER_BYTES: usize = 64 << 10;

/// The files of an output.
#[derive(Clone, Debug, PartialEq)]
pub enum Layout {
    /// One file for each part: `part-00000.EXTENSION` and so on.
    Separate {
        /// The folder for them within the output, with a final slash, or else nothing.
        folder: &'static str,
        /// The end of their names.
        extension: String,
    },
    /// One file of all parts in a row, and an index. A part's place is known only once those before
    /// it have been rendered.
    Joined {
        /// The file's name.
        name: &'static str,
        /// What follows the last part.
        trailer: &'static [u8],
        /// The index's name.
        index: &'static str,
    },
}

/// Where one part goes.
#[derive(Clone, Debug, PartialEq)]
pub struct Placement {
    /// The file's path within the output.
    pub name: String,
    /// Where in that file the part begins.
    pub offset: u64,
    /// Whether no other part follows it there.
    pub ends_file: bool,
}

impl Layout {
    /// The places of parts that have these lengths once they are rendered.
    pub fn place(&self, lengths: &[u64]) -> Vec<Placement> {
        let mut end = 0u64;
        let place = |(part, bytes): (usize, &u64)| match self {
            Layout::Separate { folder, extension } => {
                let name = format!("{folder}part-{part:05}.{extension}");
                Placement { name, offset: 0, ends_file: true }
            }
            Layout::Joined { name, .. } => {
                let offset = end;
                end = end.saturating_add(*bytes);
                Placement { name: name.to_string(), offset, ends_file: part + 1 == lengths.len() }
            }
        };
        lengths.iter().enumerate().map(place).collect()
    }

    /// The bytes that end each file.
    pub fn trailer(&self) -> &'static [u8] {
        if let Layout::Joined { trailer, .. } = self { trailer } else { &[] }
    }
}

/// Turns parts into files. Every method must give the same bytes whenever it is called with the
/// same arguments, because two workers may write one part to one place at the same time.
///
/// A header or a plan comes back by way of the client, which may have forged it. It must not make a
/// method take more memory than the part warrants.
///
/// An error may wrap a [`Failure`]. Pass those of the part and of `out` on unchanged.
pub trait OutputFormat: Send + Sync {
    /// A short text from which [`JobFactory::output_format`](crate::JobFactory::output_format)
    /// makes this format again, on a worker that no longer has the job's options.
    fn name(&self) -> String;

    /// The files to make.
    fn layout(&self) -> Layout;

    /// Whether each part is one of the user's files as it is, and so can simply be moved.
    fn is_verbatim(&self) -> bool {
        false
    }

    /// Whether [`OutputFormat::write_part`] needs [`OutputFormat::read_header`].
    fn needs_header(&self) -> bool {
        false
    }

    /// What the other parts need to know of the first, such as the names of the columns.
    fn read_header(&self, _first: PartBytes<'_>) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
    }

    /// Renders a part: writes it as the user is to get it, and returns its piece of the index. It
    /// may use rayon, whose pool has the threads that this machine allows.
    ///
    /// Before the commit it is called with an empty `header`, and that work is used if
    /// [`OutputFormat::read_header`] then gives the same.
    fn write_part(
        &self,
        part: PartBytes<'_>,
        _header: &[u8],
        out: &mut (dyn Write + Send),
    ) -> io::Result<Vec<u8>> {
        io::copy(&mut part.reader(0), out).map(|_| Vec::new())
    }

    /// Writes the index of a [`Layout::Joined`], given each part's piece, in order.
    fn write_index(&self, _pieces: Vec<Vec<u8>>, _out: &mut dyn Write) -> io::Result<()> {
        Ok(())
    }

    /// Runs at the client, and reads into a selection any files that it names.
    fn prepare_selection(&self, _: &mut Selection) -> Result<()> {
        Ok(())
    }

    /// Turns a selection into a plan for [`OutputFormat::select`]. A selection that makes no sense
    /// is a [`Failure::Input`].
    fn plan_selection(&self, _first: PartBytes<'_>, _: &Selection) -> io::Result<Vec<u8>> {
        let why = "this kind of job has no regions or samples; fetch all of its output";
        Err(io::Error::other(Failure::Input(why.into())))
    }

    /// Writes a smaller part, which holds only what was selected.
    fn select(&self, part: PartBytes<'_>, _plan: &[u8], out: &mut dyn Write) -> io::Result<()> {
        io::copy(&mut part.reader(0), out).map(drop)
    }

    /// Writes a part for standard output.
    fn print(&self, part: PartBytes<'_>, out: &mut dyn Write) -> io::Result<()> {
        io::copy(&mut part.reader(0), out).map(drop)
    }
}

/// The format in which each part is a file as it is, with this extension.
pub struct PlainParts(pub String);

impl OutputFormat for PlainParts {
    fn name(&self) -> String {
        self.0.clone()
    }

    fn layout(&self) -> Layout {
        Layout::Separate { folder: "", extension: self.0.clone() }
    }

    fn is_verbatim(&self) -> bool {
        true
    }
}

/// The bytes of one part, wherever they lie.
#[derive(Clone, Copy)]
pub struct PartBytes<'a> {
    /// Its content.
    pub file: &'a dyn ReadAt,
    /// Its length.
    pub bytes: u64,
}

impl<'a> PartBytes<'a> {
    /// Reads from `offset` to the end.
    pub fn reader(self, offset: u64) -> impl Read + 'a {
        let rest = PartReader { file: self.file, offset }.take(self.bytes.saturating_sub(offset));
        BufReader::with_capacity(BUFFER_BYTES, rest)
    }

    /// Reads a range, and nothing else.
    pub fn read(self, range: Range<u64>) -> io::Result<Vec<u8>> {
        if range.start > range.end || range.end > self.bytes {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut bytes = vec![0; (range.end - range.start) as usize];
        PartReader { file: self.file, offset: range.start }.read_exact(&mut bytes).map(|()| bytes)
    }
}

struct PartReader<'a> {
    file: &'a dyn ReadAt,
    offset: u64,
}

impl Read for PartReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.file.read_at(self.offset, buffer).map_err(io::Error::other)?;
        self.offset += bytes as u64;
        Ok(bytes)
    }
}

/// A part in an ordinary file.
pub struct PartFile {
    file: File,
    path: PathBuf,
    bytes: u64,
}

impl PartFile {
    /// Opens the file.
    pub fn open(path: &Path) -> Result<PartFile> {
        let file = File::open(path).map_err(disk(path))?;
        let bytes = file.metadata().map_err(disk(path))?.len();
        Ok(PartFile { file, path: path.to_owned(), bytes })
    }

    /// Its content.
    pub fn bytes(&self) -> PartBytes<'_> {
        PartBytes { file: self, bytes: self.bytes }
    }
}

impl ReadAt for PartFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        self.file.read_at(buffer, offset).map_err(disk(&self.path))
    }
}

/// Turns the parts, given in order, into the files that the user sees in `folder`. It may move
/// them, and makes temporary files beside them.
pub fn assemble(format: &dyn OutputFormat, parts: &[PathBuf], folder: &Path) -> Result<()> {
    let header = match parts.first().filter(|_| format.needs_header()) {
        Some(first) => format.read_header(PartFile::open(first)?.bytes()).map_err(disk(first))?,
        None => Vec::new(),
    };
    let render = |part: &PathBuf| {
        if format.is_verbatim() {
            return Ok((part.clone(), Vec::new()));
        }
        let (path, part) = (part.with_extension("rendered"), PartFile::open(part)?);
        let mut out =
            BufWriter::with_capacity(BUFFER_BYTES, File::create(&path).map_err(disk(&path))?);
        let piece = format.write_part(part.bytes(), &header, &mut out);
        let piece = piece.and_then(|piece| out.flush().map(|()| piece)).map_err(disk(&path))?;
        Ok((path, piece))
    };
    let (rendered, pieces): (Vec<_>, _) = parts.par_iter().map(render).collect::<Result<_>>()?;

    let length = |path: &PathBuf| Ok(path.metadata().map_err(disk(path))?.len());
    let layout = format.layout();
    let places = layout.place(&rendered.iter().map(length).collect::<Result<Vec<_>>>()?);
    let write = |(rendered, place): (&PathBuf, &Placement)| {
        let path = folder.join(&place.name);
        let write = || {
            create_folders(&path.with_file_name(""))?;
            if let Layout::Separate { .. } = layout {
                return fs::rename(rendered, &path);
            }
            let mut file = File::options().write(true).create(true).truncate(false).open(&path)?;
            file.seek(SeekFrom::Start(place.offset))?;
            io::copy(&mut File::open(rendered)?, &mut file)?;
            file.write_all(if place.ends_file { layout.trailer() } else { &[] })?;
            fs::remove_file(rendered)
        };
        write().map_err(disk(&path))
    };
    rendered.par_iter().zip(&places).try_for_each(write)?;
    let Layout::Joined { index, .. } = layout else { return Ok(()) };
    let path = folder.join(index);
    let file = File::create(&path);
    file.and_then(|mut file| format.write_index(pieces, &mut file)).map_err(disk(&path))
}

impl dyn Job + '_ {
    /// Calls [`assemble`] with the job's own format.
    pub fn assemble(&self, parts: &[PathBuf], folder: &Path) -> Result<()> {
        assemble(&*self.output_format(), parts, folder)
    }
}
