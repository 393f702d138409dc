//! The code of a table of counts, which is written and read a row at a time.
//!
//! Nearly all of the information is in each strand's *coverage*: the reads of the reference and of
//! the allele together. It is predicted from the sample's coverage in the row before, with which it
//! may share reads, and from the sample's average. Each row states the weights that suit it, so the
//! code needs no positions, and follows any length of reads and any unevenness of a capture kit.
//!
//! The errors of the prediction are sorted into streams by how large they were expected to be. The
//! few cells that have reads for the allele, or a depth other than their coverage, are listed in
//! streams of their own. Each stream then has one distribution, and zstd does the rest.
//!
//! Predictions use only the four basic operations on floats, whose results are the same on every
//! machine. Committed parts are in this code, so it cannot change without a new form of part.

use sluice_pileups::pileup::{Counts, Site, Strands};

/// The streams, all of varints. The last ones have the errors, by their expected variance.
const FITS: usize = 0;
const ALLELE_GAPS: usize = 1;
const ALLELE_SHARES: usize = 2;
const FEW_READS: usize = 3;
const HALF_ERRORS: usize = 4;
const DEPTH_GAPS: usize = 5;
const DEPTH_ERRORS: usize = 6;
const COVERAGE_ERRORS: usize = 7;
pub const STREAMS: usize = 16;

/// The share of the coverage that an allele has, which predicts its reads.
const NEARLY_NONE: u64 = 0;
const ABOUT_HALF: u64 = 1;
const NEARLY_ALL: u64 = 2;

/// About how many rows a sample's average remembers.
const MEMORY: u32 = 64;
/// A row's weights are fitted to about so many of its samples.
const FITTED_SAMPLES: usize = 128;

/// What both sides know of a sample from the rows so far.
#[derive(Clone, Copy)]
struct History {
    last: [f32; 2],
    average: f32,
}

impl History {
    const NONE: History = History { last: [0.0; 2], average: 1.0 };

    #[inline]
    fn add(&mut self, coverage: Strands, rate: f32) {
        self.last = coverage.map(as_float);
        // The average stays clear of zero, so that a row's weight can always scale it up.
        self.average += rate * ((self.last[0] + self.last[1] + 0.125) / 2.0 - self.average);
    }
}

/// How much a row counts in the averages, after so many others.
fn rate_after(rows: u32) -> f32 {
    1.0 / MEMORY.min(rows + 1) as f32
}

#[inline]
fn as_float(count: u64) -> f32 {
    count.min(1 << 30) as i32 as f32
}

/// How one row is predicted.
#[derive(Clone, Copy)]
struct Fit {
    /// The weights of the last row and of the average.
    of_last: f32,
    of_average: f32,
    /// The variance of the errors, for each read that is expected.
    noise: f32,
}

impl Fit {
    /// The weights by least squares, in the form in which they are stored.
    fn choose(row: &[Counts], histories: &[History]) -> [u64; 3] {
        let fitted = row.iter().zip(histories).step_by(row.len() / FITTED_SAMPLES + 1);
        let points = fitted.flat_map(|(counts, history)| {
            let now = coverage(counts).map(as_float);
            [0, 1].map(|strand| [now[strand], history.last[strand], history.average])
        });
        let sum = |sums: [f32; 3], terms: [f32; 3]| [0, 1, 2].map(|it| sums[it] + terms[it]);
        let [now, last, average] = points.clone().fold([0.0, 0.0, f32::MIN_POSITIVE], sum);
        let (now_level, last_level) = (now / average, last / average);
        let products = points.map(|[now, last, average]| {
            let (now, last) = (now - now_level * average, last - last_level * average);
            [now * now, now * last, last * last]
        });
        let [variance, covariance, last_variance] = products.fold([0.0, 0.0, 1e-3], sum);
        let of_last = ((covariance / last_variance).clamp(0.0, 1.0) * 32.0).round() / 32.0;
        let of_average = (now_level - of_last * last_level).max(0.0);
        let unexplained = variance - of_last * (2.0 * covariance - of_last * last_variance);
        let noise = (unexplained / (now + 1.0)).clamp(1.0 / 256.0, 255.0);
        let noise_step = (noise.to_bits() >> 22) - (Fit::LEAST_NOISE >> 22);
        [
            (of_last * 32.0) as u64,
            ((of_average.to_bits() + (1 << 15)) >> 16).into(),
            noise_step.into(),
        ]
    }

    const LEAST_NOISE: u32 = (1.0f32 / 256.0).to_bits();

    fn of([of_last, of_average, noise_step]: [u64; 3]) -> Fit {
        Fit {
            of_last: of_last as f32 / 32.0,
            of_average: f32::from_bits((of_average as u32) << 16),
            noise: f32::from_bits(Fit::LEAST_NOISE + ((noise_step as u32 % 32) << 22)),
        }
    }

    /// The coverage that is expected, and the stream for its errors.
    #[inline]
    fn predict(self, history: &History) -> (Strands, usize) {
        let base = self.of_average * history.average + 0.5;
        let expected = history.last.map(|last| self.of_last * last + base);
        // The first stream is for variances under a half, and each further one for twice as much.
        let exponent = (self.noise * (expected[0] + expected[1])).to_bits() as usize >> 23;
        let stream = (COVERAGE_ERRORS + exponent.saturating_sub(126)).min(STREAMS - 1);
        (expected.map(|it| (it as u32).into()), stream)
    }
}

#[inline]
fn coverage(Counts { site, allele, .. }: &Counts) -> Strands {
    [0, 1].map(|strand| site.reference[strand].wrapping_add(allele[strand]))
}

/// Codes a table.
pub struct Encoder {
    histories: Vec<History>,
    rows: u32,
    streams: [Vec<u8>; STREAMS],
    /// How many cells have passed since the last with an allele, and the last with another depth.
    allele_gap: u64,
    depth_gap: u64,
}

impl Encoder {
    pub fn new(samples: usize) -> Encoder {
        let histories = vec![History::NONE; samples];
        Encoder { histories, rows: 0, streams: Default::default(), allele_gap: 0, depth_gap: 0 }
    }

    /// Adds a row, which has the counts of each sample.
    pub fn push(&mut self, row: &[Counts]) {
        let Encoder { histories, rows, streams, allele_gap, depth_gap } = self;
        let stored = Fit::choose(row, histories);
        stored.into_iter().for_each(|number| put(&mut streams[FITS], number));
        let (fit, rate) = (Fit::of(stored), rate_after(*rows));
        for (counts, history) in row.iter().zip(histories) {
            let (coverage, (expected, stream)) = (coverage(counts), fit.predict(history));
            put(&mut streams[stream], error(coverage[0], expected[0]));
            put(&mut streams[stream], error(coverage[1], expected[1]));
            history.add(coverage, rate);

            let covered = coverage[0].wrapping_add(coverage[1]);
            if counts.allele != [0, 0] {
                put(&mut streams[ALLELE_GAPS], std::mem::take(allele_gap));
                put_allele(streams, counts, coverage);
            } else {
                *allele_gap += 1;
            }
            if counts.site.depth != covered {
                put(&mut streams[DEPTH_GAPS], std::mem::take(depth_gap));
                put(&mut streams[DEPTH_ERRORS], error(counts.site.depth, covered));
            } else {
                *depth_gap += 1;
            }
        }
        *rows += 1;
    }

    /// The streams, which are yet to be compressed.
    pub fn finish(mut self) -> [Vec<u8>; STREAMS] {
        put(&mut self.streams[ALLELE_GAPS], self.allele_gap);
        put(&mut self.streams[DEPTH_GAPS], self.depth_gap);
        self.streams
    }
}

fn put_allele(streams: &mut [Vec<u8>; STREAMS], counts: &Counts, coverage: Strands) {
    let [with, without] = [counts.allele, counts.site.reference];
    let total = |[forward, reverse]: Strands| forward.wrapping_add(reverse);
    let (share, stream, numbers) = if total(with) <= total(without) / 6 {
        (NEARLY_NONE, FEW_READS, with)
    } else if total(without) <= total(with) / 6 {
        (NEARLY_ALL, FEW_READS, without)
    } else {
        (ABOUT_HALF, HALF_ERRORS, [0, 1].map(|it| error(with[it], coverage[it] / 2)))
    };
    put(&mut streams[ALLELE_SHARES], share);
    numbers.into_iter().for_each(|number| put(&mut streams[stream], number));
}

/// Reads what an [`Encoder`] wrote.
pub struct Decoder {
    histories: Vec<History>,
    rows: u32,
    streams: [Vec<u8>; STREAMS],
    /// How many bytes of each stream are yet to be read.
    unread: [usize; STREAMS],
    /// The next cell with an allele, and the next with another depth, from the next row's start.
    next_allele: u64,
    next_depth: u64,
}

impl Decoder {
    pub fn new(samples: usize, streams: [Vec<u8>; STREAMS]) -> Option<Decoder> {
        let mut rest = streams.each_ref().map(Vec::as_slice);
        let next_allele = take(&mut rest[ALLELE_GAPS])?;
        let next_depth = take(&mut rest[DEPTH_GAPS])?;
        let (histories, unread) = (vec![History::NONE; samples], rest.map(<[u8]>::len));
        Some(Decoder { histories, rows: 0, streams, unread, next_allele, next_depth })
    }

    /// Fills `row`, which has a place for each sample. Fails if the streams end.
    pub fn next(&mut self, row: &mut [Counts]) -> Option<()> {
        let Decoder { histories, rows, streams, unread, next_allele, next_depth } = self;
        let streams = &mut std::array::from_fn(|it| &streams[it][streams[it].len() - unread[it]..]);
        let fits = &mut streams[FITS];
        let (fit, rate) = (Fit::of([take(fits)?, take(fits)?, take(fits)?]), rate_after(*rows));
        for (counts, history) in row.iter_mut().zip(histories) {
            let (expected, stream) = fit.predict(history);
            let errors = take_pair(&mut streams[stream])?;
            let reference = [0, 1].map(|strand| corrected(expected[strand], errors[strand]));
            history.add(reference, rate);
            let depth = reference[0].wrapping_add(reference[1]);
            *counts = Counts::new(Site { depth, reference }, [0, 0]);
        }
        while let Some(counts) = row.get_mut(*next_allele as usize) {
            take_allele(streams, counts)?;
            *next_allele = take(&mut streams[ALLELE_GAPS])?.checked_add(*next_allele + 1)?;
        }
        while let Some(Counts { site, .. }) = row.get_mut(*next_depth as usize) {
            site.depth = corrected(site.depth, take(&mut streams[DEPTH_ERRORS])?);
            *next_depth = take(&mut streams[DEPTH_GAPS])?.checked_add(*next_depth + 1)?;
        }
        *next_allele -= row.len() as u64;
        *next_depth -= row.len() as u64;
        *unread = streams.map(<[u8]>::len);
        *rows += 1;
        Some(())
    }
}

/// Moves the allele's reads out of the reference's, which so far are the whole coverage.
fn take_allele(streams: &mut [&[u8]; STREAMS], counts: &mut Counts) -> Option<()> {
    let coverage = counts.site.reference;
    let rest = |reads: Strands| [0, 1].map(|it| coverage[it].wrapping_sub(reads[it]));
    counts.allele = match take(&mut streams[ALLELE_SHARES])? {
        NEARLY_NONE => take_pair(&mut streams[FEW_READS])?,
        NEARLY_ALL => rest(take_pair(&mut streams[FEW_READS])?),
        _ => {
            let errors = take_pair(&mut streams[HALF_ERRORS])?;
            [0, 1].map(|it| corrected(coverage[it] / 2, errors[it]))
        }
    };
    counts.site.reference = rest(counts.allele);
    Some(())
}

/// The difference in zigzag form, which is small if the two are close.
#[inline]
fn error(value: u64, expected: u64) -> u64 {
    let difference = value.wrapping_sub(expected) as i64;
    (difference << 1 ^ difference >> 63) as u64
}

#[inline]
fn corrected(expected: u64, error: u64) -> u64 {
    expected.wrapping_add(error >> 1 ^ (error & 1).wrapping_neg())
}

#[inline]
fn put(stream: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        stream.push(number as u8 | 0x80);
        number >>= 7;
    }
    stream.push(number as u8);
}

fn take(stream: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = *stream.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[inline]
fn take_pair(stream: &mut &[u8]) -> Option<Strands> {
    match **stream {
        [first, second, ref rest @ ..] if first | second < 0x80 => {
            *stream = rest;
            Some([first.into(), second.into()])
        }
        _ => Some([take(stream)?, take(stream)?]),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;

    fn counts() -> impl Strategy<Value = Counts> {
        let huge = (any::<u64>(), 0..64u32).prop_map(|(bits, shift)| bits >> shift);
        let count = prop_oneof![Just(0), 0..2u64, 0..30u64, huge];
        (any::<bool>(), proptest::array::uniform5(count)).prop_map(|(is_usual, [a, b, c, d, e])| {
            let depth = if is_usual { a.wrapping_add(b) } else { e };
            let allele = if is_usual { [0, 0] } else { [c, d] };
            Counts::new(Site { depth, reference: [a, b] }, allele)
        })
    }

    proptest! {
        #[test]
        fn any_counts_survive_their_code(
            table in (0..9usize).prop_flat_map(|samples| vec(vec(counts(), samples), 1..80)),
        ) {
            let samples = table[0].len();
            let mut encoder = Encoder::new(samples);
            table.iter().for_each(|row| encoder.push(row));
            let (streams, mut decoded) = (encoder.finish(), vec![Counts::default(); samples]);
            let mut decoder = Decoder::new(samples, streams).unwrap();
            for row in &table {
                decoder.next(&mut decoded).unwrap();
                assert_eq!(decoded, *row);
            }
            assert_eq!(decoder.unread, [0; STREAMS]);
        }

        #[test]
        fn no_bytes_panic_the_decoder(streams in proptest::array::uniform16(vec(any::<u8>(), 0..99))) {
            if let Some(mut decoder) = Decoder::new(3, streams) {
                while decoder.next(&mut [Counts::default(); 3]).is_some() {}
            }
        }
    }
}
