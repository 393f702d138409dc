//! Parses a BAM file's `.bai` or `.csi`. It may be damaged in any way, so nothing is allocated by a
//! count, and an index that contradicts itself is not returned.

use std::ops::Range;

/// A contig by its index in the header, and a position on it from 0. Sorted reads ascend by this.
pub type Place = (u32, u64);

/// A stretch of the file whose first read lies within the positions of a bin.
pub struct Chunk {
    pub offsets: Range<u64>,
    pub bin: Range<Place>,
}

pub struct Index {
    /// Ascending by where they begin. Together they hold every read that has a place.
    pub chunks: Vec<Chunk>,
    /// Where those reads end, if there are any.
    pub end: Option<u64>,
    /// How many reads follow them, if the index says.
    pub unplaced_reads: Option<u64>,
    /// For each chunk, the latest place at which its bin or an earlier chunk's begins.
    fronts: Vec<Place>,
    /// For each size of bin, the chunks' numbers, ascending by their bins.
    levels: Vec<Vec<usize>>,
    /// Some places, each with the offset of the first read that reaches it. Both ascend.
    reaches: Vec<(Place, u64)>,
}

/// The bytes that have yet to be parsed.
struct Fields<'a>(&'a [u8]);

impl Fields<'_> {
    fn u32(&mut self) -> Option<u32> {
        Some(u32::from_le_bytes(self.0.split_off(..4)?.try_into().ok()?))
    }

    fn u64(&mut self) -> Option<u64> {
        Some(u64::from_le_bytes(self.0.split_off(..8)?.try_into().ok()?))
    }
}

impl Index {
    /// Parses the index of a file whose header lists so many contigs. A `.csi` must be inflated.
    pub fn parse(bytes: &[u8], contigs: usize) -> Option<Index> {
        let (magic, rest) = bytes.split_first_chunk()?;
        let (mut fields, is_csi) = (Fields(rest), magic == b"CSI\x01");
        let (shift, depth) = match magic {
            b"BAI\x01" => (14, 5),
            b"CSI\x01" => {
                let (shift, depth, other_bytes) = (fields.u32()?, fields.u32()?, fields.u32()?);
                fields.0.split_off(..other_bytes as usize)?;
                (shift <= 32 && depth <= 10).then_some((shift, depth))?
            }
            _ => return None,
        };
        let first_bin = |level: u32| (1u64 << (3 * level)) / 7;
        let (mut chunks, mut reaches) = (Vec::new(), Vec::new());
        for contig in 0..fields.u32().filter(|count| *count as usize == contigs)? {
            for _ in 0..fields.u32()? {
                let number = u64::from(fields.u32()?);
                let reach = if is_csi { fields.u64()? } else { 0 };
                let count = fields.u32()?;
                // This bin holds only statistics.
                if number == first_bin(depth + 1) + 1 {
                    fields.0.split_off(..16 * count as usize)?;
                    continue;
                }
                let level = (0..=depth).find(|level| number < first_bin(level + 1))?;
                let width = 1 << (shift + 3 * (depth - level));
                let start = (number - first_bin(level)) * width;
                reaches.push(((contig, start), reach));
                for _ in 0..count {
                    let offsets = fields.u64()?..fields.u64()?;
                    let bin = (contig, start)..(contig, start + width);
                    chunks.push((level as usize, Chunk { offsets, bin }));
                }
            }
            for window in 0..if is_csi { 0 } else { fields.u32()? } {
                reaches.push(((contig, u64::from(window) << shift), fields.u64()?));
            }
        }
        let unplaced_reads = fields.u64();
        reaches.retain(|(_, offset)| *offset > 0);
        reaches.sort_unstable();
        (fields.0.is_empty() && reaches.is_sorted_by_key(|(_, offset)| *offset)).then_some(())?;

        chunks.sort_unstable_by_key(|(_, chunk)| chunk.offsets.start);
        let mut levels = vec![Vec::new(); depth as usize + 1];
        let (mut fronts, mut front, mut end) = (Vec::new(), (0, 0), None);
        for (number, (level, Chunk { offsets, bin })) in chunks.iter().enumerate() {
            let leaves_reads_out = end.is_some_and(|end| end < offsets.start);
            (!offsets.is_empty() && !leaves_reads_out && front < bin.end).then_some(())?;
            (front, end) = (front.max(bin.start), end.max(Some(offsets.end)));
            fronts.push(front);
            levels[*level].push(number);
        }
        let chunks = Vec::from_iter(chunks.into_iter().map(|(_, chunk)| chunk));
        levels.iter_mut().for_each(|level| level.sort_by_key(|number| chunks[*number].bin.start));
        Some(Index { chunks, end, unplaced_reads, fronts, levels, reaches })
    }

    /// Stretches of the file that hold all reads which overlap these places of one contig.
    ///
    /// An index says in two ways where these are: by its bins, and by the first read that reaches
    /// each place. Both are followed, so that damage to one of them loses no read.
    pub fn query(&self, places: &Range<Place>) -> Vec<Range<u64>> {
        let end = self.first_from(places.end);
        let [start, earliest] = self.reaches_before(places.start).map(|reach| reach.min(end));

        let chunk = |number: &usize| &self.chunks[*number];
        let in_bins = self.levels.iter().flat_map(|level| {
            let from = level.partition_point(|number| chunk(number).bin.end <= places.start);
            level[from..].iter().map(chunk).take_while(|chunk| chunk.bin.start < places.end)
        });
        let in_bins = in_bins.map(|chunk| chunk.offsets.start..chunk.offsets.end.min(end));
        let in_bins = in_bins.filter(|offsets| offsets.start < start && offsets.end > earliest);
        in_bins.chain(std::iter::once(start..end)).collect()
    }

    /// Where the reads begin that start at this place or later, at the latest.
    fn first_from(&self, place: Place) -> u64 {
        let chunk = self.chunks.get(self.fronts.partition_point(|front| *front < place));
        chunk.map(|chunk| chunk.offsets.start).or(self.end).unwrap_or(0)
    }

    /// The last two offsets of which the index says that no earlier read reaches this place.
    fn reaches_before(&self, place: Place) -> [u64; 2] {
        let before = &self.reaches[..self.reaches.partition_point(|it| it.0 <= place)];
        let mut reaches = before.iter().rev().take_while(|it| it.0.0 == place.0).map(|it| it.1);
        [(); 2].map(|()| reaches.next().unwrap_or_else(|| self.first_from((place.0, 0))))
    }

    /// Whether every [query](Index::query) that overlaps a read finds it at this offset. Both ends of
    /// a query's last stretch ascend with its places, so the read's two ends decide.
    pub fn finds(&self, offset: u64, (contig, start): Place, span: u64) -> bool {
        let [reach, _] = self.reaches_before((contig, start + span.max(1) - 1));
        reach.max(self.first_from((contig, 0))) <= offset
            && offset < self.first_from((contig, start + 1))
    }

    /// The offsets at which a query's stretches may begin, ascending.
    pub fn starts(&self) -> Vec<u64> {
        let chunks = self.chunks.iter().map(|chunk| chunk.offsets.start);
        let mut starts =
            Vec::from_iter(chunks.chain(self.reaches.iter().map(|it| it.1)).chain(self.end));
        starts.sort_unstable();
        starts.dedup();
        starts
    }

    /// Where the last chunk that begins before this offset does.
    pub fn chunk_before(&self, offset: u64) -> Option<u64> {
        let before = self.chunks.partition_point(|chunk| chunk.offsets.start < offset);
        Some(self.chunks[..before].last()?.offsets.start)
    }
}
