//! The contigs and samples that a BAM, CRAM or SAM header declares.

use super::samples::{ReadGroup, Samples};
use super::split_reader::SplitReader;
use crate::names::{NameIndex, Named};
use crate::options::MapOptions;
use crate::reference::Reference;
use crate::selection::{Regions, plain_name};
use rustc_hash::FxHashSet;
use sluice_mapreduce::Result;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

/// A contig as a header lists it.
pub struct HeaderContig {
    pub name: Box<[u8]>,
    pub length: u64,
    md5: Option<Box<[u8]>>,
    reference_id: OnceLock<u32>,
}

impl Named for HeaderContig {
    fn name(&self) -> &[u8] {
        &self.name
    }
}

impl HeaderContig {
    pub fn new(name: Vec<u8>, length: u64) -> HeaderContig {
        HeaderContig { name: name.into(), length, md5: None, reference_id: OnceLock::new() }
    }

    /// Parses the tags of an `@SQ` line.
    fn parse(line: &[u8]) -> Option<HeaderContig> {
        let length = str::from_utf8(tag(line, b"LN:")?).ok()?.parse().ok()?;
        Some(HeaderContig::new(tag(line, b"SN:")?.to_vec(), length))
    }

    /// Returns the contig's index in the reference, or says how the two disagree. Headers often
    /// list unused contigs, so this is checked only when a read lies on one.
    #[inline]
    pub fn in_reference(&self, reference: &Reference) -> Result<std::result::Result<u32, String>> {
        self.reference_id.get().map_or_else(|| self.compare(reference), |number| Ok(Ok(*number)))
    }

    /// The contig of its name in the reference, even if the two disagree.
    #[inline]
    pub fn namesake(&self, reference: &Reference) -> Option<u32> {
        self.reference_id.get().copied().or_else(|| reference.contig_id(&self.name))
    }

    /// Whether a read that begins here shows that the header gives the reads other contigs than they were
    /// aligned to. One may begin a little past its contig's end, as on a circular one.
    #[inline]
    pub fn is_far_past_the_end(&self, position: u64) -> bool {
        const MAX_BASES_PAST_THE_END: u64 = 250;
        position.saturating_sub(self.length) >= MAX_BASES_PAST_THE_END
    }

    /// Whether the header gives an `M5`, which [`HeaderContig::in_reference`] then checks.
    pub fn has_md5(&self) -> bool {
        self.md5.is_some()
    }

    #[cold]
    fn compare(&self, reference: &Reference) -> Result<std::result::Result<u32, String>> {
        let (name, path) = (self.name.escape_ascii(), reference.path().display());
        let differs = |how: String| {
            Ok(Err(format!(
                "it is on contig {name}, {how}; give the --reference that the reads were aligned to"
            )))
        };
        let Some(number) = reference.contig_id(&self.name) else {
            return differs(format!("which {path} lacks")).map(|refusal| {
                refusal.map_err(|why| format!("{why}, or --skip-unknown to pass over such reads"))
            });
        };
        let length = reference.contigs()[number as usize].length;
        if length != self.length {
            return differs(format!("whose length is {} here but {length} in {path}", self.length));
        }
        if let Some(listed) = &self.md5
            && !listed.eq_ignore_ascii_case(reference.md5(number).as_bytes())
        {
            let (listed, md5) = (listed.escape_ascii(), reference.md5(number));
            return differs(format!("whose M5 is {listed} here but {md5} in {path}"));
        }
        Ok(Ok(*self.reference_id.get_or_init(|| number)))
    }
}

pub struct Header {
    pub contigs: Vec<HeaderContig>,
    pub read_groups: Vec<ReadGroup>,
    pub samples: Samples,
    ids: NameIndex,
    /// Where the first record begins, as record boundaries give it.
    pub end: u64,
    /// Less than its [format's](super::Format::bits_per_base), if the first reads show that they take far fewer.
    pub bits_per_base: Option<u64>,
    /// Whether it says that the reads are sorted by coordinate.
    says_sorted: bool,
    has_reference_order: OnceLock<bool>,
    are_outside: OnceLock<Vec<bool>>,
    are_decoys: OnceLock<Vec<bool>>,
}

impl Header {
    /// Parses the header's `text`. BAM has a binary list of `contigs` besides the text, and that
    /// list takes precedence. Without a job's `options`, the samples are not named.
    pub fn new(
        options: Option<&MapOptions<'_>>,
        file: &SplitReader<'_>,
        text: &[u8],
        contigs: Option<Vec<HeaderContig>>,
        end: u64,
    ) -> Result<Header> {
        let bad =
            |problem: &str| file.bad_input("header", problem, "correct it with samtools reheader");
        let read_groups = read_groups(text).ok_or_else(|| bad("a read group has no ID"))?;
        let samples = match options {
            Some(options) => Samples::name(options, file.split.name, &read_groups)
                .map_err(|(problem, advice)| file.bad_input("header", &problem, advice))?,
            None => Samples::unnamed(&read_groups),
        };

        let contigs = contigs.or_else(|| lines(text, b"@SQ\t").map(HeaderContig::parse).collect());
        let mut contigs = contigs.ok_or_else(|| bad("a contig lacks its name or its length"))?;
        let ids = NameIndex::of(&contigs);
        // Only the text has checksums, even where the contigs are listed apart from it.
        for (name, md5) in
            lines(text, b"@SQ\t").filter_map(|line| tag(line, b"SN:").zip(tag(line, b"M5:")))
        {
            if let Some(number) = ids.find(&contigs, name) {
                contigs[number as usize].md5 = Some(md5.into());
            }
        }
        // A name that is listed twice has its checksum both times.
        for index in 0..contigs.len() {
            let last = ids.find(&contigs, &contigs[index].name).map_or(index, |last| last as usize);
            if last != index {
                contigs[index].md5 = contigs[last].md5.clone();
            }
        }
        let says_sorted =
            lines(text, b"@HD\t").any(|line| tag(line, b"SO:") == Some(b"coordinate"));
        let has_reference_order = OnceLock::new();
        Ok(Header {
            contigs,
            samples,
            read_groups,
            ids,
            end,
            bits_per_base: None,
            says_sorted,
            has_reference_order,
            are_outside: OnceLock::new(),
            are_decoys: OnceLock::new(),
        })
    }

    /// Whether it says that the reads are sorted, and lists its contigs in the reference's order.
    pub fn is_sorted_like(&self, reference: &Reference) -> bool {
        let ids = self.contigs.iter().filter_map(|listed| reference.contig_id(&listed.name));
        self.says_sorted && *self.has_reference_order.get_or_init(|| ids.is_sorted_by(|a, b| a < b))
    }

    /// Whether a contig that the reference lacks lies outside the job's regions. It may instead be one of theirs under
    /// another name, and passing over its reads would then give no rows and no error.
    pub fn is_outside(&self, contig: u32, regions: &Regions, reference: &Reference) -> bool {
        let are_outside = self.are_outside.get_or_init(|| {
            let mut wanted = Vec::from_iter(regions.iter().map(|region| region.contig as usize));
            wanted.dedup();
            self.are_none_of(wanted, reference)
        });
        are_outside[contig as usize]
    }

    /// Whether such a contig lies outside any regions.
    pub fn is_decoy(&self, contig: u32, reference: &Reference) -> bool {
        let all = || self.are_none_of(0..reference.contigs().len(), reference);
        self.are_decoys.get_or_init(all)[contig as usize]
    }

    /// For each of its contigs, whether that cannot be one of these of the reference under another name.
    fn are_none_of(
        &self,
        wanted: impl IntoIterator<Item = usize>,
        reference: &Reference,
    ) -> Vec<bool> {
        let shares_contigs = self.contigs.iter().any(|listed| listed.namesake(reference).is_some());
        let wanted = wanted.into_iter().map(|number| &reference.contigs()[number]);
        let missing = wanted.filter(|contig| self.contig_id(contig.name.as_bytes()).is_none());
        let (lengths, names): (FxHashSet<_>, FxHashSet<_>) =
            missing.map(|contig| (contig.length, plain_name(&contig.name))).unzip();
        let is_none = |HeaderContig { name, length, .. }: &HeaderContig| {
            shares_contigs
                && !lengths.contains(length)
                && !names.contains(&plain_name(&String::from_utf8_lossy(name)))
        };
        self.contigs.iter().map(is_none).collect()
    }

    /// A contig's index in the header.
    pub fn contig_id(&self, name: &[u8]) -> Option<u32> {
        self.ids.find(&self.contigs, name)
    }

    fn entries(&self) -> usize {
        8 + self.contigs.len() + self.read_groups.len()
    }
}

/// The read groups in a header's text, unless one has no ID.
pub fn read_groups(text: &[u8]) -> Option<Vec<ReadGroup>> {
    let group = |line| {
        let sample = tag(line, b"SM:").unwrap_or_default().into();
        Some(ReadGroup { id: tag(line, b"ID:")?.into(), sample })
    };
    lines(text, b"@RG\t").map(group).collect()
}

fn lines<'t>(text: &'t [u8], kind: &'static [u8]) -> impl Iterator<Item = &'t [u8]> {
    text.split(|byte| matches!(byte, b'\n' | b'\r' | 0))
        .filter_map(move |line| line.strip_prefix(kind))
}

fn tag<'t>(line: &'t [u8], name: &[u8]) -> Option<&'t [u8]> {
    line.split(|byte| *byte == b'\t').find_map(|field| field.strip_prefix(name))
}

/// A cache of recently read headers, since every split of a file needs its header.
#[derive(Default)]
pub struct HeaderCache(Mutex<VecDeque<(u128, Arc<Header>)>>);

impl HeaderCache {
    /// Bounds the cache to a few megabytes.
    const MAX_ENTRIES: usize = 16 << 10;

    /// The header of the file with this [identity](sluice_mapreduce::ReadAt::identity).
    pub fn get(
        &self,
        file: Option<u128>,
        read: impl FnOnce() -> Result<Header>,
    ) -> Result<Arc<Header>> {
        let Some(file) = file else { return read().map(Arc::new) };
        let cache = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, header)) = cache().iter().find(|entry| entry.0 == file) {
            return Ok(header.clone());
        }
        let header = Arc::new(read()?);
        let mut cache = cache();
        let mut entries = header.entries();
        cache.retain(|(_, older)| {
            entries += older.entries();
            entries <= HeaderCache::MAX_ENTRIES
        });
        cache.push_front((file, header.clone()));
        Ok(header)
    }
}
