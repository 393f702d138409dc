//! Which files an output has, and where in them each part lies.

use crate::{Failure, OutputFormat, PartBytes, Result};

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
    /// One file for each part, with these names.
    Named(&'static [&'static str]),
    /// One file of all parts in a row, and an index. A part's place is known only once those before
    /// it have been rendered.
    Joined {
        /// The file's name.
        name: &'static str,
        /// What follows the last part.
        trailer: &'static [u8],
        /// The index's name, or else nothing.
        index: &'static str,
    },
}

/// How a [`Layout::Joined`] is cut into *shards*: files of neighbouring parts, each of which is valid by
/// itself and has an index. They are numbered before the first dot of their names.
#[derive(Clone, Debug, Default)]
pub struct Shards {
    /// No shard is longer, unless it has only one part.
    pub max_bytes: u64,
    /// What begins each shard but the first.
    pub prologue: Vec<u8>,
    /// Its piece of the index.
    pub prologue_index: Vec<u8>,
}

impl Shards {
    /// Renders the `part` that [`OutputFormat::prologue`] has given.
    pub fn new(
        format: &dyn OutputFormat,
        max_bytes: u64,
        part: Vec<u8>,
        header: &[u8],
    ) -> Result<Shards> {
        let (part, mut prologue) =
            (PartBytes { file: &part, bytes: part.len() as u64 }, Vec::new());
        let index = format.write_part(part, header, &mut prologue);
        let prologue_index = index.map_err(|error| Failure::Fatal(error.to_string()))?;
        Ok(Shards { max_bytes, prologue, prologue_index })
    }
}

/// Where one part goes, or the prologue of a shard.
#[derive(Clone, Debug, PartialEq)]
pub struct Placement {
    /// The part's number. A prologue has none.
    pub part: Option<usize>,
    /// The file's path within the output.
    pub name: String,
    /// That of the file's index, if it has one.
    pub index: Option<String>,
    /// Where in that file the part begins.
    pub offset: u64,
    /// Its length, with the trailer if it ends the file.
    pub bytes: u64,
    /// Whether no other part follows it there.
    pub ends_file: bool,
}

impl Placement {
    /// Where in the file it ends.
    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.bytes)
    }
}

impl Layout {
    /// The places, in order, of parts that have these lengths once they are rendered.
    pub fn place(&self, lengths: &[u64], shards: Option<&Shards>) -> Vec<Placement> {
        let trailer_bytes = self.trailer().len() as u64;
        let prologue_bytes = shards.map(|shards| shards.prologue.len() as u64);
        let (mut files, mut end) = (Vec::<Vec<_>>::new(), 0u64);
        for (part, &bytes) in lengths.iter().enumerate() {
            let grown = end.saturating_add(bytes).saturating_add(trailer_bytes);
            // No shard is left without rows.
            let is_full = shards.is_some_and(|shards| grown > shards.max_bytes)
                && bytes > 0
                && Some(end) > prologue_bytes;
            if files.is_empty() || is_full || !matches!(self, Layout::Joined { .. }) {
                let prologue = prologue_bytes.filter(|_| is_full);
                files.push(Vec::from_iter(prologue.map(|bytes| (None, 0, bytes))));
                end = prologue.unwrap_or(0);
            }
            files.last_mut().into_iter().for_each(|file| file.push((Some(part), end, bytes)));
            end = end.saturating_add(bytes);
        }
        let mut places = Vec::new();
        for (number, pieces) in files.iter().enumerate() {
            let (name, index) = self.names(number, shards.is_some());
            places.extend(pieces.iter().enumerate().map(|(at, &(part, offset, bytes))| {
                let ends_file = at + 1 == pieces.len();
                let bytes = bytes.saturating_add(if ends_file { trailer_bytes } else { 0 });
                Placement {
                    part,
                    name: name.clone(),
                    index: index.clone(),
                    offset,
                    bytes,
                    ends_file,
                }
            }));
        }
        places
    }

    /// The names of the file that has this number, and of its index.
    fn names(&self, number: usize, is_shard: bool) -> (String, Option<String>) {
        let numbered = |name: &str| {
            let (stem, rest) = name.split_at(name.find('.').unwrap_or(name.len()));
            if is_shard { format!("{stem}-{number:05}{rest}") } else { name.to_owned() }
        };
        match self {
            Layout::Separate { folder, extension } => {
                (format!("{folder}part-{number:05}.{extension}"), None)
            }
            Layout::Named(names) => (names[number].into(), None),
            Layout::Joined { name, index, .. } => {
                (numbered(name), (!index.is_empty()).then(|| numbered(index)))
            }
        }
    }

    /// The bytes that end each file.
    pub fn trailer(&self) -> &'static [u8] {
        if let Layout::Joined { trailer, .. } = self { trailer } else { &[] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_has_rows_and_is_too_long_only_for_the_sake_of_one_part() {
        let layout = Layout::Joined { name: "a.gz", trailer: b"!", index: "a.gz.csi" };
        let shards = Shards { max_bytes: 13, prologue: b"##".into(), ..Shards::default() };
        let places = layout.place(&[2, 50, 0, 4, 6, 1, 0], Some(&shards));
        let parts = [Some(0), Some(1), Some(2), None, Some(3), Some(4), None, Some(5), Some(6)];
        assert!(places.iter().map(|place| place.part).eq(parts));
        let ends = places.iter().filter(|place| place.ends_file);
        let files = Vec::from_iter(ends.map(|place| (&*place.name, place.end())));
        assert_eq!(files, [("a-00000.gz", 53), ("a-00001.gz", 13), ("a-00002.gz", 4)]);
        assert_eq!(places[3].index.as_deref(), Some("a-00001.gz.csi"));
    }
}
