//! The end of every blob in a store, which makes it a *layer*.
//!
//! ```text
//! layer = section…, contents, the length of the contents, "SLLAYER2"
//! ```
//!
//! The contents give the layer's encoding, its kind, and each section's name and length. So a
//! later release can add a section, or a field after those. A layer has no offset into anything else, so a task reads all of its
//! blobs as one file, and finds them from the last to the first.
//!
//! Releases up to 7 ended a blob with the lengths of three sections and its kind. Those are read as layers too.

use super::malformed;
use crate::{Failure, PartBytes, ReadAt, Result, unwritable};
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use serde::{Deserialize, Serialize};
use std::io::{self, Write};
use std::ops::Range;

const MAGIC: [u8; 8] = *b"SLLAYER2";
/// The length of an old trailer. Every layer has at least so many bytes.
const TAIL_BYTES: u64 = 32;
/// The name of a layer's first section.
pub const BODY: &str = "body";
/// The newest encoding of a layer's sections that this release reads, and the one that it writes.
const ENCODING: u32 = 1;

/// What a layer holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    /// The records of some members.
    Batch,
    /// What a version's records add up to, or the part of that which differs from the layers under it.
    Summary,
    /// An index of some labels' records.
    Index,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    encoding: u32,
    kind: Kind,
    sections: Vec<(String, u64)>,
}

impl Contents {
    /// Those of the layer at the end of a file, and how many bytes follow its sections.
    fn at_end_of(file: &Section<'_>) -> Result<Option<(Contents, u64)>> {
        let tail = file.read(file.bytes.saturating_sub(TAIL_BYTES)..file.bytes)?;
        let Some((tail, magic)) = tail.split_last_chunk::<8>() else { return Ok(None) };
        let (kind, names) = match magic {
            &MAGIC => return Contents::before_magic(file, tail).map(Some),
            b"SLBATCH1" => (Kind::Batch, [BODY, "index", "members"]),
            b"SLSUMRY1" => (Kind::Summary, [BODY, "members", "changes"]),
            _ => return Ok(None),
        };
        let lengths = tail.last_chunk::<24>().ok_or_else(malformed)?.as_chunks().0;
        let lengths = lengths.iter().map(|length| u64::from_le_bytes(*length));
        let sections = names.into_iter().map(String::from).zip(lengths).collect();
        Ok(Some((Contents { kind, encoding: 1, sections }, TAIL_BYTES)))
    }

    fn before_magic(file: &Section<'_>, tail: &[u8]) -> Result<(Contents, u64)> {
        let length = u64::from_le_bytes(*tail.last_chunk().ok_or_else(malformed)?);
        let end = file.bytes - 16;
        let start = end.checked_sub(length).ok_or_else(malformed)?;
        let contents = file.read(start..end)?;
        let encoding: u32 = decode(&contents)?;
        if encoding > ENCODING {
            return Err(Failure::Fatal(format!(
                "a layer of the cohort store has the encoding {encoding}, which this release cannot read; check \
                 that all workers run the newest"
            )));
        }
        Ok((decode(&contents)?, length + 16))
    }
}

/// One blob of a store.
#[derive(Clone)]
pub struct Layer<'a> {
    pub kind: Kind,
    sections: Vec<(String, Section<'a>)>,
}

impl<'a> Layer<'a> {
    /// A section that layers of earlier releases may lack.
    pub fn section(&self, name: &str) -> Option<Section<'a>> {
        self.sections.iter().find(|(own, _)| own == name).map(|(_, section)| *section)
    }

    /// A section that every layer of its kind has.
    pub fn required(&self, name: &str) -> Result<Section<'a>> {
        self.section(name).ok_or_else(malformed)
    }
}

/// Some bytes of a file.
#[derive(Clone, Copy)]
pub struct Section<'a> {
    file: &'a dyn ReadAt,
    start: u64,
    pub bytes: u64,
}

impl<'a> From<PartBytes<'a>> for Section<'a> {
    fn from(PartBytes { file, bytes }: PartBytes<'a>) -> Self {
        Section { file, start: 0, bytes }
    }
}

impl<'a> Section<'a> {
    /// Takes the last layer off, if it ends with one.
    pub fn pop_any(&mut self) -> Result<Option<Layer<'a>>> {
        let Some((contents, trailer_bytes)) = Contents::at_end_of(self)? else { return Ok(None) };
        self.bytes -= trailer_bytes;
        let mut sections = Vec::with_capacity(contents.sections.len());
        for (name, bytes) in contents.sections.into_iter().rev() {
            self.bytes = self.bytes.checked_sub(bytes).ok_or_else(malformed)?;
            sections.push((name, Section { start: self.start + self.bytes, bytes, ..*self }));
        }
        Ok(Some(Layer { kind: contents.kind, sections }))
    }

    /// The same, if that is of this kind.
    pub fn pop_layer(&mut self, kind: Kind) -> Result<Option<Layer<'a>>> {
        let mut rest = *self;
        let layer = rest.pop_any()?.filter(|layer| layer.kind == kind);
        if layer.is_some() {
            *self = rest;
        }
        Ok(layer)
    }

    /// All of its layers, in order.
    pub fn layers(mut self) -> Result<Vec<Layer<'a>>> {
        let mut layers =
            Result::<Vec<_>>::from_iter(std::iter::from_fn(|| self.pop_any().transpose()))?;
        layers.reverse();
        Ok(layers)
    }

    /// The blobs of a part, or else all of it as one. Each is some whole layers.
    pub fn blobs_of(part: PartBytes<'a>) -> Vec<Section<'a>> {
        let ends = part.file.blob_ends().iter().copied().take_while(|end| *end < part.bytes);
        let mut start = 0;
        let blob = |end: u64| {
            let start = std::mem::replace(&mut start, end);
            Section { file: part.file, start, bytes: end - start }
        };
        ends.chain([part.bytes]).map(blob).collect()
    }

    /// The layers of some blobs, in order.
    pub fn layers_of(blobs: &[Section<'a>]) -> Result<Vec<Layer<'a>>> {
        Ok(map_blobs(blobs, |blob| blob.layers())?.into_iter().flatten().collect())
    }

    /// Takes so many bytes off its end.
    pub fn pop_bytes(&mut self, bytes: u64) -> Result<Section<'a>> {
        self.bytes = self.bytes.checked_sub(bytes).ok_or_else(malformed)?;
        Ok(Section { file: self.file, start: self.start + self.bytes, bytes })
    }

    pub fn as_part(&self) -> PartBytes<'_> {
        PartBytes { file: self, bytes: self.bytes }
    }

    pub fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let failure =
            |error: io::Error| error.downcast::<Failure>().unwrap_or_else(|_| malformed());
        self.as_part().read(range).map_err(failure)
    }

    /// Reads all of it into a buffer that is used again, and so need be neither mapped nor zeroed each time.
    pub fn read_into<'b>(&self, buffer: &'b mut Vec<u8>) -> Result<&'b [u8]> {
        let bytes = self.bytes as usize;
        buffer.resize(buffer.len().max(bytes), 0);
        let mut filled = 0;
        while filled < bytes {
            match self.read_at(filled as u64, &mut buffer[filled..bytes])? {
                0 => return Err(malformed()),
                more => filled += more,
            }
        }
        Ok(&buffer[..bytes])
    }

    pub fn read_all(&self) -> Result<Vec<u8>> {
        self.read(0..self.bytes)
    }
}

impl ReadAt for Section<'_> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        match self.bytes.saturating_sub(offset).min(buffer.len() as u64) as usize {
            0 => Ok(0),
            wanted => self.file.read_at(self.start + offset, &mut buffer[..wanted]),
        }
    }
}

/// Does the same for each of some blobs, side by side if they are many.
pub fn map_blobs<'b, B: Sync, T: Send>(
    blobs: &'b [B],
    work: impl Fn(&'b B) -> Result<T> + Send + Sync,
) -> Result<Vec<T>> {
    /// Fewer are not worth starting the threads.
    const MIN_SHARED: usize = 8;
    match blobs.len() < MIN_SHARED {
        true => blobs.iter().map(work).collect(),
        false => blobs.par_iter().map(work).collect(),
    }
}

/// Some sections, read as one file.
pub struct Joined<'a>(pub Vec<Section<'a>>);

impl Joined<'_> {
    pub fn as_part(&self) -> PartBytes<'_> {
        PartBytes { file: self, bytes: self.0.iter().map(|section| section.bytes).sum() }
    }
}

impl ReadAt for Joined<'_> {
    fn read_at(&self, mut offset: u64, buffer: &mut [u8]) -> Result<usize> {
        for section in &self.0 {
            match offset.checked_sub(section.bytes) {
                Some(beyond) => offset = beyond,
                None => return section.read_at(offset, buffer),
            }
        }
        Ok(0)
    }
}

/// Writes the [`BODY`] of a layer.
pub struct BlobWriter<'a> {
    out: &'a mut dyn Write,
    bytes: u64,
}

impl<'a> BlobWriter<'a> {
    pub fn new(out: &'a mut dyn Write) -> Self {
        BlobWriter { out, bytes: 0 }
    }

    /// Adds the other sections, each with its name, and the trailer.
    pub fn finish(self, kind: Kind, others: &[(&str, &[u8])]) -> Result<()> {
        let mut sections = vec![(BODY.into(), self.bytes)];
        for (name, bytes) in others {
            self.out.write_all(bytes).map_err(unwritable)?;
            sections.push((name.to_string(), bytes.len() as u64));
        }
        let contents = Contents { kind, encoding: ENCODING, sections };
        let contents = encode(&contents);
        let trailer = [&contents[..], &(contents.len() as u64).to_le_bytes(), &MAGIC].concat();
        self.out.write_all(&trailer).map_err(unwritable)
    }
}

impl Write for BlobWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.out.write(bytes).inspect(|written| self.bytes += *written as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

pub fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector can grow")
}

pub fn decode<'b, T: Deserialize<'b>>(bytes: &'b [u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|_| malformed())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn layers(file: &Vec<u8>) -> Result<Vec<Layer<'_>>> {
        Section::from(PartBytes { file, bytes: file.len() as u64 }).layers()
    }

    #[test]
    fn old_blobs_and_new_layers_are_found_in_one_file() {
        let mut file =
            [&b"abbccc"[..], [1u64, 2, 3].map(u64::to_le_bytes).as_flattened(), b"SLBATCH1"]
                .concat();
        let mut writer = BlobWriter::new(&mut file);
        writer.write_all(b"body").unwrap();
        writer.finish(Kind::Index, &[("keys", b"more")]).unwrap();

        let [old, new] = &layers(&file).unwrap()[..] else { panic!("there are two") };
        let text = |layer: &Layer<'_>, name| layer.required(name).unwrap().read_all().unwrap();
        assert_eq!((old.kind, text(old, "index")), (Kind::Batch, b"bb".into()));
        assert_eq!((new.kind, text(new, BODY)), (Kind::Index, b"body".into()));
        assert_eq!(text(new, "keys"), b"more");
        assert!(old.section("keys").is_none());
    }

    #[test]
    fn a_later_encoding_is_refused_by_its_number() {
        let contents = encode(&(99u32, "what follows may be anything"));
        let file = [&contents[..], &(contents.len() as u64).to_le_bytes(), &MAGIC].concat();
        assert!(layers(&file).err().unwrap().to_string().contains("the encoding 99"));
    }
}
