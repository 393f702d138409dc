//! How the parts of a committed job become the files that its user sees.
//!
//! An [`OutputFormat`] works on one part at a time, so that every worker can write the parts that
//! it holds, side by side with the others. The functions here do the same on one machine.
//!
//! A part need not look like what the user gets. It is copied through the switch before the commit,
//! so a job does well to keep it compact, and to *render* it in [`OutputFormat::write_part`]. The
//! engine begins that while the job still runs, on the workers' own disks.

use crate::temp_folder::create_folders;
use crate::{Failure, Job, Layout, Placement, ReadAt, Result, Selection, Shards, disk};
use rayon::prelude::*;
use sluice_protocol::{BatchesRead, ContentHasher, Reach, Rendering, SelectionPlan};
use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const BUFFER_BYTES: usize = 64 << 10;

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

    /// Whether all parts but the first are rendered as nothing, and so need not be read.
    fn has_only_first_part(&self) -> bool {
        false
    }

    /// What it needs of a part that is a [`Version`](crate::cohort::Version). It may be given more.
    fn batches_read(&self) -> BatchesRead {
        BatchesRead::All
    }

    /// Whether it has a [`OutputFormat::prologue`], so that its one file can be cut into [`Shards`].
    fn can_be_sharded(&self) -> bool {
        false
    }

    /// A part without rows, which has all that must precede the rows in a file.
    fn prologue(&self, _first: PartBytes<'_>) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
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

    /// An index of another kind, if the file can have one: the extension that it has in place of the
    /// first's, and its content.
    fn second_index(&self, _pieces: &[Vec<u8>]) -> io::Result<Option<(&'static str, Vec<u8>)>> {
        Ok(None)
    }

    /// Checks the selection of a [look-up](crate::LookUp), and makes the plan for [`OutputFormat::select`].
    /// A selection that makes no sense is a [`Failure::Input`].
    fn plan_selection(
        &self,
        _first: PartBytes<'_>,
        selection: &Selection,
    ) -> io::Result<SelectionPlan> {
        let why = "this kind of job answers no questions; fetch all of its output";
        let plan = selection.0.is_empty().then(SelectionPlan::default);
        plan.ok_or_else(|| io::Error::other(Failure::Input(why.into())))
    }

    /// Writes a part's answer, given the plan's context. It must show nothing that is beyond its
    /// [`Reach`], whatever that says. The answer to the empty selection is an ordinary part with the same rows.
    fn select(
        &self,
        part: PartBytes<'_>,
        _plan: &[u8],
        _: Reach,
        out: &mut dyn Write,
    ) -> io::Result<()> {
        io::copy(&mut part.reader(0), out).map(drop)
    }

    /// Writes a part for standard output.
    fn print(&self, part: PartBytes<'_>, out: &mut dyn Write) -> io::Result<()> {
        io::copy(&mut part.reader(0), out).map(drop)
    }

    /// Writes all of an output's parts for standard output.
    fn print_all(&self, parts: &[PathBuf], out: &mut (dyn Write + Send)) -> io::Result<()> {
        let open = |part| PartFile::open(part).map_err(io::Error::other);
        parts.iter().try_for_each(|part| self.print(open(part)?.bytes(), out))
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

/// What has been written to an output's folder: each file's pieces in order, each with the file's name.
pub type Manifest = Vec<(String, Rendering)>;

/// Hashes what passes through it.
struct Hashing<W> {
    out: W,
    bytes: u64,
    hasher: ContentHasher,
}

impl<W: Write> Write for Hashing<W> {
    fn write(&mut self, content: &[u8]) -> io::Result<usize> {
        let bytes = self.out.write(content)?;
        self.hasher.update(&content[..bytes]);
        self.bytes += bytes as u64;
        Ok(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

/// Lets `write` fill `out`, and describes what it has written.
fn described<T>(
    out: impl Write + Send,
    write: impl FnOnce(&mut (dyn Write + Send)) -> io::Result<T>,
) -> io::Result<(T, Rendering)> {
    let out = Hashing { out, bytes: 0, hasher: ContentHasher::default() };
    let mut out = BufWriter::with_capacity(BUFFER_BYTES, out);
    let result = write(&mut out)?;
    let Hashing { bytes, hasher, .. } = out.into_inner().map_err(|failed| failed.into_error())?;
    Ok((result, Rendering { bytes, hash: hasher.finish() }))
}

/// Turns the parts, given in order, into the files that the user sees in `folder`. It may move
/// them, and makes temporary files beside them.
pub fn assemble(format: &dyn OutputFormat, parts: &[PathBuf], folder: &Path) -> Result<()> {
    assemble_in_shards(format, parts, None, folder).map(drop)
}

/// Like [`assemble`], but with `shard_bytes` a format that allows it is cut into [`Shards`].
pub fn assemble_in_shards(
    format: &dyn OutputFormat,
    parts: &[PathBuf],
    shard_bytes: Option<u64>,
    folder: &Path,
) -> Result<Manifest> {
    let header = match parts.first().filter(|_| format.needs_header()) {
        Some(first) => format.read_header(PartFile::open(first)?.bytes()).map_err(disk(first))?,
        None => Vec::new(),
    };
    let mut shards = None;
    if let Some((first, max_bytes)) =
        parts.first().zip(shard_bytes.filter(|_| format.can_be_sharded()))
    {
        let prologue = format.prologue(PartFile::open(first)?.bytes()).map_err(disk(first))?;
        shards = Some(Shards::new(format, max_bytes, prologue, &header)?);
    }
    let render = |part: &PathBuf| {
        if format.is_verbatim() {
            let read = described(io::sink(), |out| io::copy(&mut File::open(part)?, out));
            return Ok(((part.clone(), read.map_err(disk(part))?.1), Vec::new()));
        }
        let (path, part) = (part.with_extension("rendered"), PartFile::open(part)?);
        let file = File::create(&path).map_err(disk(&path))?;
        let written = described(file, |out| format.write_part(part.bytes(), &header, out));
        let (piece, content) = written.map_err(disk(&path))?;
        Ok(((path, content), piece))
    };
    let ((rendered, contents), mut pieces): ((Vec<_>, Vec<_>), Vec<_>) =
        parts.par_iter().map(render).collect::<Result<_>>()?;

    let layout = format.layout();
    let lengths = Vec::from_iter(contents.iter().map(|content| content.bytes));
    let places = layout.place(&lengths, shards.as_ref());
    let Shards { prologue, prologue_index, .. } = shards.unwrap_or_default();
    let write = |place: &Placement| {
        let (path, rendered) = (folder.join(&place.name), place.part.map(|part| &rendered[part]));
        let write = || {
            create_folders(&path.with_file_name(""))?;
            if let (Layout::Separate { .. } | Layout::Named(_), Some(rendered)) =
                (&layout, rendered)
            {
                return fs::rename(rendered, &path);
            }
            let mut file = File::options().write(true).create(true).truncate(false).open(&path)?;
            let Some(rendered) = rendered else { return file.write_all(&prologue) };
            file.seek(SeekFrom::Start(place.offset))?;
            io::copy(&mut File::open(rendered)?, &mut file)?;
            file.write_all(if place.ends_file { layout.trailer() } else { &[] })?;
            fs::remove_file(rendered)
        };
        write().map_err(disk(&path))
    };
    places.par_iter().try_for_each(write)?;
    let mut manifest = Manifest::new();
    for Placement { name, part, ends_file, .. } in &places {
        let content = part.map_or_else(|| Rendering::of(&prologue), |part| contents[part]);
        manifest.push((name.clone(), content));
        manifest.extend(ends_file.then(|| (name.clone(), Rendering::of(layout.trailer()))));
    }
    let with_piece = |place: Placement| {
        let of_part = place.part.map(|part| std::mem::take(&mut pieces[part]));
        (place, of_part.unwrap_or_else(|| prologue_index.clone()))
    };
    manifest.extend(write_indexes(format, places.into_iter().map(with_piece), folder)?);
    Ok(manifest)
}

/// Writes the indexes of each file that has any, given all places in order, each with its piece of those.
pub fn write_indexes(
    format: &dyn OutputFormat,
    places: impl IntoIterator<Item = (Placement, Vec<u8>)>,
    folder: &Path,
) -> Result<Manifest> {
    let (mut pieces, mut manifest) = (Vec::new(), Manifest::new());
    for (Placement { index, ends_file, .. }, piece) in places {
        let Some(index) = index else { continue };
        pieces.push(piece);
        if ends_file {
            let (path, pieces) = (folder.join(&index), std::mem::take(&mut pieces));
            if let Some((extension, second)) = format.second_index(&pieces).map_err(disk(&path))? {
                let path = path.with_extension(extension);
                fs::write(&path, &second).map_err(disk(&path))?;
                let name = Path::new(&index).with_extension(extension).display().to_string();
                manifest.push((name, Rendering::of(&second)));
            }
            let file = File::create(&path).map_err(disk(&path))?;
            let written = described(file, |out| format.write_index(pieces, out));
            manifest.push((index, written.map_err(disk(&path))?.1));
        }
    }
    Ok(manifest)
}

/// Lists the files that a job has set aside, if there are any, beside its output.
pub fn write_set_aside(files: &crate::BadFiles, folder: &Path) -> Result<Manifest> {
    if files.is_empty() {
        return Ok(Manifest::new());
    }
    let (name, table) = (crate::BadFiles::FILE_NAME, files.table());
    let path = folder.join(name);
    fs::write(&path, &table).map_err(disk(&path))?;
    Ok(vec![(name.into(), Rendering::of(table.as_bytes()))])
}

impl dyn Job + '_ {
    /// Calls [`assemble`] with the job's own format.
    pub fn assemble(&self, parts: &[PathBuf], folder: &Path) -> Result<()> {
        assemble(&*self.output_format(), parts, folder)
    }
}
