//! The code of one sample's counts at a list of alleles, which both sides know.
//!
//! At each site it has the *coverage* of each strand, which is the reads of the reference and of
//! the listed alleles together; how far the depth differs from that, if it does; and each allele's
//! share of the coverage. Nearly all of the bits go to the coverage. Two sites that are closer than
//! a read's length share some of their reads, so it is predicted from the site before.

use super::range_coder::{Chance, Coder, Decoder, Encoder};
use sluice_pileups::pileup::{Allele, Counts, Site, Strands};

/// The read lengths that the code can state are this one, doubled up to seven times.
const SHORTEST_READ: f64 = 37.5;
/// About how many sites the predictions remember.
const MEMORY: usize = 32;

/// Replaces `value` with the code of `counts`, which has an entry for each of `alleles`.
/// `read_length` only helps to predict them.
pub fn encode(alleles: &[Allele], counts: &mut [Counts], read_length: u16, value: &mut Vec<u8>) {
    let mut encoder = Encoder::new(value);
    code(&mut encoder, alleles, counts, read_length).expect("the coverage includes the alleles");
    encoder.finish();
}

/// Fills `counts`, which has an entry for each of `alleles`.
pub fn decode(value: &[u8], alleles: &[Allele], counts: &mut [Counts]) -> Option<()> {
    counts.fill(Counts::default());
    let mut decoder = Decoder::new(value);
    code(&mut decoder, alleles, counts, 0).filter(|()| !decoder.has_overrun())
}

fn code(
    coder: &mut impl Coder,
    alleles: &[Allele],
    mut counts: &mut [Counts],
    read_length: u16,
) -> Option<()> {
    let doublings = ((f64::from(read_length) * 1.4 / SHORTEST_READ) as u32).clamp(1, 128).ilog2();
    let read_length = SHORTEST_READ * f64::from(1 << coder.bits(3, doublings.into()));
    let first = &counts[..counts.len().min(MEMORY)];
    let depths: f64 = first.iter().map(|counts| counts.site.depth as f64).sum();
    let mean = coder.number(3, (depths / (2 * first.len()) as f64 + 0.5) as u64) as f64;

    let mut coverage = CoverageModel::new(mean, read_length);
    let mut support = SupportModel::new();
    let mut depth_differs = Chance::per_thousand(25);
    for same_site in alleles.chunk_by(|a, b| a.offset == b.offset) {
        let counts = counts.split_off_mut(..same_site.len())?;
        let Site { depth, reference } = counts[0].site;
        let given = counts
            .iter()
            .fold(reference, |sum, Counts { allele, .. }| [sum[0] + allele[0], sum[1] + allele[1]]);
        let mut left = coverage.code(coder, same_site[0].offset, given);

        // Gaps and unlisted alleles raise the depth. A base that shows both an SNV and an indel is
        // in the coverage twice.
        let covered = left[0].checked_add(left[1])?;
        let depth = if !coder.flag(&mut depth_differs, depth != covered) {
            covered
        } else if coder.flag(&mut Chance::per_thousand(990), depth > covered) {
            let excess = coder.number(0, depth.wrapping_sub(covered).wrapping_sub(1));
            covered.checked_add(excess)?.checked_add(1)?
        } else {
            coder.number(5, depth)
        };

        for Counts { allele, .. } in counts.iter_mut() {
            *allele = support.code(coder, left, *allele);
            left = [left[0].checked_sub(allele[0])?, left[1].checked_sub(allele[1])?];
        }
        counts.iter_mut().for_each(|counts| counts.site = Site { depth, reference: left });
    }
    Some(())
}

/// Predicts coverage as if reads began at random, and learns how far it strays from that.
struct CoverageModel {
    per_read_length: f64,
    /// The recent coverage of one strand.
    mean: f64,
    /// The ratio of the recent errors' variance to what random reads would give.
    dispersion: f64,
    last_position: f64,
    last: [f64; 2],
}

impl CoverageModel {
    fn new(mean: f64, read_length: f64) -> CoverageModel {
        CoverageModel {
            per_read_length: 1.0 / read_length,
            mean,
            dispersion: 1.0,
            last_position: -read_length,
            last: [0.0; 2],
        }
    }

    #[inline]
    fn code(&mut self, coder: &mut impl Coder, offset: u16, given: Strands) -> Strands {
        const RATE: f64 = 1.0 / MEMORY as f64;
        let distance = f64::from(offset) - self.last_position;
        let shared = (1.0 - distance * self.per_read_length).max(0.0);
        let (mut coded, mut surprise) = ([0; 2], 0.0);
        for strand in 0..2 {
            let expected = self.mean + shared * (self.last[strand] - self.mean);
            // The reads that end, those that begin, and the bases whose quality is too low.
            let variance = (1.0 - shared) * expected
                + shared * (1.0 - shared) * self.mean
                + 0.05 * expected
                + 0.05;
            coded[strand] = coder.near(expected, variance * self.dispersion, given[strand]);
            self.last[strand] = coded[strand] as f64;
            surprise += (self.last[strand] - expected) * (self.last[strand] - expected) / variance;
        }
        self.last_position = offset.into();
        self.mean += RATE * ((self.last[0] + self.last[1]) / 2.0 - self.mean);
        self.dispersion += RATE * ((surprise / 2.0).min(16.0 * self.dispersion) - self.dispersion);
        self.dispersion = self.dispersion.max(0.25);
        coded
    }
}

/// An allele has no reads, or one (an error), or all (two copies), or about half (one copy).
struct SupportModel {
    has_any: Chance,
    has_one: Chance,
    has_all: Chance,
}

impl SupportModel {
    fn new() -> SupportModel {
        let [has_any, has_one, has_all] = [70, 150, 300].map(Chance::per_thousand);
        SupportModel { has_any, has_one, has_all }
    }

    /// Codes an allele's reads, which are among the `left` of the coverage.
    #[inline]
    fn code(&mut self, coder: &mut impl Coder, left: Strands, given: Strands) -> Strands {
        if left == [0, 0] || !coder.flag(&mut self.has_any, given != [0, 0]) {
            [0, 0]
        } else if coder.flag(&mut self.has_all, given == left) {
            left
        } else if coder.flag(&mut self.has_one, given[0] + given[1] == 1) {
            let reverse = coder.bits(1, given[1]);
            [1 - reverse, reverse]
        } else {
            let mut half =
                |left: u64, given| coder.near(left as f64 / 2.0, left as f64 / 4.0, given);
            [half(left[0], given[0]), half(left[1], given[1])]
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use sluice_pileups::pileup::Change;

    fn count() -> impl Strategy<Value = u64> {
        let huge = (any::<u64>(), 8..64u32).prop_map(|(bits, shift)| bits >> shift);
        prop_oneof![Just(0), 0..2u64, 0..30u64, huge]
    }

    fn rows() -> impl Strategy<Value = (Vec<Allele>, Vec<Counts>)> {
        let site = (count(), [count(), count()], prop::collection::vec([count(), count()], 1..4));
        prop::collection::btree_map(0..3072u16, site, 1..60).prop_map(|sites| {
            let rows = sites.into_iter().flat_map(|(offset, (depth, reference, alleles))| {
                alleles.into_iter().map(move |allele| {
                    let counts = Counts::new(Site { depth, reference }, allele);
                    (Allele { offset, change: Change::Snv(0) }, counts)
                })
            });
            rows.unzip()
        })
    }

    proptest! {
        #[test]
        fn any_counts_survive_their_code((alleles, counts) in rows(), read_length: u16) {
            let (mut value, mut decoded) = (Vec::new(), counts.clone());
            encode(&alleles, &mut decoded, read_length, &mut value);
            decode(&value, &alleles, &mut decoded).unwrap();
            assert_eq!(decoded, counts);
        }

        #[test]
        fn no_bytes_panic_the_decoder((alleles, mut counts) in rows(), value: Vec<u8>) {
            let _ = decode(&value, &alleles, &mut counts);
        }
    }
}
