//! Tells how many X and Y a sample has.
//!
//! A capture kit may favour X, or barely reach Y, so the depths there are set beside those of the cohort's plain men and
//! women. A number of copies is named only if the other number does not fit, given how many reads the markers have.

use super::duplicates::median;
use super::sums::Totals;

/// With fewer, a woman may well be homozygous at all.
pub const MIN_X_MARKERS: u64 = 10;
/// A man has less than the first of these shares of a woman's depth on X, and a woman more than the second.
const X_DEPTHS: [f64; 2] = [0.65, 0.8];
/// The depth on X must also lie so many deviations from what the other number of copies gives.
const DEVIATIONS: f64 = 4.0;
/// A man seems heterozygous at fewer of X's markers than this.
const X_HETEROZYGOSITY: f64 = 0.05;
/// The relative depth of one copy, if it is captured as the autosomes are.
const ONE_COPY: f64 = 0.5;
/// A sample lacks Y below the first of these shares of a man's depth there, and has it above the second.
const Y_DEPTHS: [f64; 2] = [0.1, 0.5];
/// Y is judged only if a man would have so many reads there.
const MIN_Y_READS: f64 = 40.0;
/// So many plain samples outweigh what is assumed without any, and so many show how the depth on X varies.
const MIN_WITNESSES: usize = 3;
const MIN_WITNESSES_OF_SPREAD: usize = 8;

/// What a sample's reads show. The depths on X and Y are relative to that on the autosomes.
#[derive(Clone, Copy)]
pub struct SexReads {
    pub depth: f64,
    pub x_depth: Option<f64>,
    pub y_depth: Option<f64>,
    pub heterozygous: Option<f64>,
    pub heterozygous_on_x: Option<f64>,
}

impl SexReads {
    fn has_two_alleles(&self) -> Option<bool> {
        self.heterozygous_on_x.map(|share| share >= X_HETEROZYGOSITY)
    }

    /// The depth of two copies of X, if the sample is plainly a man or a woman by its alleles and by Y.
    fn depth_of_two_x(&self) -> Option<f64> {
        let has_y = self.y_depth.is_some_and(|own| own >= ONE_COPY / 4.0);
        let is_as_varied = self.heterozygous_on_x? >= self.heterozygous? / 2.0;
        match self.has_two_alleles()? {
            false if has_y => Some(2.0 * self.x_depth?),
            true if is_as_varied && !has_y => self.x_depth,
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Karyotype {
    Man,
    Woman,
    /// It has no reads on Y, though other men have. A man whose kit lacks Y gives the same reads as a woman with one X.
    OneXAndYUnseen,
    SeveralXAndAY,
    Undecided,
}

impl Karyotype {
    pub fn sex(self) -> Option<&'static str> {
        match self {
            Karyotype::Man => Some("M"),
            Karyotype::Woman => Some("F"),
            _ => None,
        }
    }

    /// Its chromosomes, if they are neither a man's nor a woman's. No kit explains a woman's single X.
    pub fn oddity(self, given_sex: Option<&str>) -> Option<&'static str> {
        match self {
            Karyotype::OneXAndYUnseen if given_sex == Some("F") => Some("one X and no Y"),
            Karyotype::SeveralXAndAY => Some("more than one X, and a Y"),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum CopiesOfX {
    One,
    Several,
}

/// What X is like in one cohort.
struct XYardstick {
    /// The spots with markers. There are none if the markers are too few.
    spots: f64,
    /// The relative depth of two copies, if enough samples show it.
    two_copies: Option<f64>,
    /// The deviation of that from sample to sample, as a share of it.
    spread: f64,
}

impl XYardstick {
    fn of(cohort: &[SexReads], totals: &Totals) -> XYardstick {
        let depths = Vec::from_iter(cohort.iter().filter_map(SexReads::depth_of_two_x));
        let usual = median(depths.clone());
        let distances = depths.iter().map(|own| (own / usual - 1.0).abs());
        // That is the deviation of a normal distribution with this median absolute deviation.
        let spread = 1.48 * median(distances.collect());
        XYardstick {
            spots: if totals.markers[1] >= MIN_X_MARKERS {
                totals.spots[0].len() as f64
            } else {
                0.0
            },
            two_copies: (depths.len() >= MIN_WITNESSES).then_some(usual),
            spread: if depths.len() >= MIN_WITNESSES_OF_SPREAD { spread } else { 0.0 },
        }
    }

    fn copies(&self, reads: &SexReads) -> Option<CopiesOfX> {
        let two_copies = self.two_copies.unwrap_or(1.0);
        let own = reads.x_depth? / two_copies;
        let reads_of_two = two_copies * reads.depth * self.spots;
        let rules_out = |due: f64| {
            (own - due).abs() > DEVIATIONS * (due / reads_of_two).sqrt().max(due * self.spread)
        };
        if own < X_DEPTHS[0] && rules_out(1.0) && reads.has_two_alleles() != Some(true) {
            Some(CopiesOfX::One)
        } else {
            (own > X_DEPTHS[1] && rules_out(ONE_COPY)).then_some(CopiesOfX::Several)
        }
    }
}

/// What X and Y are like in one cohort.
pub struct Yardstick {
    x: XYardstick,
    y_spots: f64,
    /// The relative depth on Y of the men who have most, if any sample has one X.
    y_of_men: Option<f64>,
    /// What women have there, from misplaced reads.
    y_of_women: f64,
}

impl Yardstick {
    pub fn of(cohort: &[SexReads], totals: &Totals) -> Yardstick {
        let x = XYardstick::of(cohort, totals);
        let y_depths_with = |copies| {
            let some = cohort.iter().filter(|reads| x.copies(reads) == Some(copies));
            Vec::from_iter(some.filter_map(|reads| reads.y_depth))
        };
        let mut of_men = y_depths_with(CopiesOfX::One);
        of_men.sort_unstable_by(f64::total_cmp);
        let y_of_men = of_men.get(of_men.len() * 9 / 10).map(|depth| depth.min(ONE_COPY));
        let of_women = y_depths_with(CopiesOfX::Several);
        let y_of_women = if of_women.len() >= MIN_WITNESSES { median(of_women) } else { 0.0 };
        let y_spots = totals.spots[1].len() as f64;
        Yardstick { x, y_spots, y_of_men, y_of_women }
    }

    /// A sample's depth on Y as a share of a man's, if a man with this relative depth would stand out there.
    fn share_of_y(&self, reads: &SexReads, of_men: f64) -> Option<f64> {
        let excess = of_men - self.y_of_women;
        let stands_out =
            excess > self.y_of_women && excess * reads.depth * self.y_spots >= MIN_Y_READS;
        stands_out.then_some((reads.y_depth? - self.y_of_women) / excess)
    }

    pub fn judge(&self, reads: &SexReads) -> Karyotype {
        let beside_men = self.y_of_men.and_then(|of_men| self.share_of_y(reads, of_men));
        match self.x.copies(reads) {
            None => Karyotype::Undecided,
            // Only other men can show that the reads would have reached Y.
            Some(CopiesOfX::One) if beside_men.is_some_and(|share| share < Y_DEPTHS[0]) => {
                Karyotype::OneXAndYUnseen
            }
            Some(CopiesOfX::One) => Karyotype::Man,
            Some(CopiesOfX::Several) => {
                let share = beside_men.or_else(|| self.share_of_y(reads, ONE_COPY));
                let has_y = share.is_some_and(|share| share >= Y_DEPTHS[1]);
                // Unless the cohort shows how well X is captured, its depth alone does not prove a second copy.
                let has_two = self.x.two_copies.is_some() || reads.has_two_alleles() == Some(true);
                let may_have_y = share.is_none()
                    && reads.y_depth.is_some_and(|own| own - self.y_of_women >= ONE_COPY / 2.0);
                if has_y && has_two {
                    Karyotype::SeveralXAndAY
                } else if has_y || may_have_y || reads.has_two_alleles() == Some(false) {
                    Karyotype::Undecided
                } else {
                    Karyotype::Woman
                }
            }
        }
    }
}
