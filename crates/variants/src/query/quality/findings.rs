//! Turns each sample's sums into figures, and says in words what is wrong with her.

use super::duplicates::{self, median};
use super::sums::{SampleSums, Totals};
use crate::ploidy::Ploidy;
use crate::query::frame::{Frame, Kind, Value};
use std::collections::BTreeSet;

/// A sample is thin below this share of the usual depth.
const THIN: f64 = 0.4;
/// Up to this share of foreign reads is tolerated...
const TOLERATED_SHARE: f64 = 0.01;
/// ...and so many times her share of reads with a third allele, since errors look like foreign reads.
const PER_OTHER_READ: f64 = 3.0;
/// The natural logarithm of how much likelier a larger share must be.
const MIN_EVIDENCE: f64 = 12.0;
/// The alleles' frequencies come from the cohort's reads. Unless the others differ from her at this share of the
/// markers, those frequencies are just her own genotypes, by which any person looks like an even mixture of two.
const MIN_CONTRAST: f64 = 0.15;
/// From this share on, a whole lane is a likelier cause than a dirty tube.
const LANE_SHARE: f64 = 0.15;
/// The sex is told only if two copies of X would give so many reads at so many markers.
const MIN_X_READS: f64 = 200.0;
const MIN_X_MARKERS: u64 = 10;
/// A man has less than the first of these shares of his depth on X, and a woman more than the second.
const X_DEPTHS: [f64; 2] = [0.65, 0.8];
/// A man seems heterozygous at fewer of X's markers than this, and a woman has less depth on Y.
const X_HETEROZYGOSITY: f64 = 0.05;
const Y_DEPTH: f64 = 0.25;
/// Y is said to contradict X only if two copies of it would give so many reads.
const MIN_Y_READS: f64 = 200.0;

const COLUMNS: [(&str, Kind); 10] = [
    ("sample", Kind::Text),
    ("depth", Kind::Float),
    ("missing", Kind::Float),
    ("heterozygous", Kind::Float),
    ("foreign_reads", Kind::Float),
    ("x_depth", Kind::Float),
    ("y_depth", Kind::Float),
    ("sex", Kind::Text),
    ("flags", Kind::Text),
    ("findings", Kind::Text),
];

fn ratio(part: u64, whole: u64) -> Option<f64> {
    (whole > 0).then(|| part as f64 / whole as f64)
}

/// What is known of one sample.
struct Figures {
    depth: f64,
    missing: Option<f64>,
    heterozygous: Option<f64>,
    foreign_reads: Option<f64>,
    is_contaminated: bool,
    x_depth: Option<f64>,
    y_depth: Option<f64>,
    sex: Option<&'static str>,
    /// Its sex chromosomes, if they are neither a man's nor a woman's.
    odd_chromosomes: Option<&'static str>,
}

impl Figures {
    fn of(
        SampleSums { on: [autosomes, x, y], other_reads, contrast, mixture, balance, .. }: &SampleSums,
        markers: [u64; 3],
    ) -> Figures {
        let depth = ratio(autosomes.depth, markers[0]).unwrap_or(0.0);
        let relative =
            |reads, markers| ratio(reads, markers).filter(|_| depth > 0.0).map(|own| own / depth);
        let (x_depth, y_depth) = (relative(x.depth, markers[1]), relative(y.depth, markers[2]));
        let errors = ratio(*other_reads, autosomes.depth).unwrap_or(0.0);
        let (share, evidence) = mixture.estimate(TOLERATED_SHARE + PER_OTHER_READ * errors);
        // Frequencies that are largely her own feign a large share. A real one also shows in her reads alone.
        let is_credible = ratio(contrast[1], contrast[0]) >= Some(MIN_CONTRAST)
            && (share <= LANE_SHARE || balance.favour_two_people());
        let can_tell = markers[1] >= MIN_X_MARKERS && depth * markers[1] as f64 >= MIN_X_READS;
        let has_two_alleles =
            ratio(x.heterozygous, x.called).map(|share| share >= X_HETEROZYGOSITY);
        let x_copies = match x_depth.filter(|_| can_tell) {
            Some(own) if own < X_DEPTHS[0] && has_two_alleles != Some(true) => Some(1),
            Some(own) if own > X_DEPTHS[1] => Some(2),
            _ => None,
        };
        let has_y = y_depth.map(|own| own >= Y_DEPTH);
        let sex = match (x_copies, has_y) {
            (Some(1), Some(true) | None) => Some("M"),
            (Some(2), Some(false) | None) if has_two_alleles != Some(false) => Some("F"),
            _ => None,
        };
        let is_y_sure = depth * markers[2] as f64 >= MIN_Y_READS;
        let odd_chromosomes = match (x_copies, has_y) {
            (Some(1), Some(false)) if is_y_sure => Some("one X and no Y"),
            (Some(2), Some(true)) if is_y_sure => Some("more than one X, and a Y"),
            _ => None,
        };
        Figures {
            depth,
            missing: ratio(markers[0] - autosomes.called, markers[0]),
            heterozygous: ratio(autosomes.heterozygous, autosomes.called),
            foreign_reads: is_credible.then_some(share),
            is_contaminated: evidence >= MIN_EVIDENCE,
            x_depth,
            y_depth,
            sex,
            odd_chromosomes,
        }
    }

    /// Each flag that she gets, with its sentence.
    fn findings(
        &self,
        usual_depth: f64,
        given_sex: Option<&str>,
        twins: &[&str],
    ) -> (Vec<&'static str>, Vec<String>) {
        let mut found = Vec::new();
        if self.depth < THIN * usual_depth {
            found.push((
                "thin",
                format!("its depth is {:.1}, where {usual_depth:.1} is usual", self.depth),
            ));
        }
        if let Some(share) = self.foreign_reads.filter(|_| self.is_contaminated) {
            let cause = if share >= LANE_SHARE { ", as if it had a stranger's lane" } else { "" };
            found.push((
                "contaminated",
                format!("about {:.0}% of its reads are another person's{cause}", 100.0 * share),
            ));
        }
        if let Some((given, seen)) = given_sex.zip(self.sex)
            && given != seen
        {
            let whose = if seen == "M" { "man" } else { "woman" };
            found.push((
                "swapped",
                format!("its sex is given as {given}, but its reads are a {whose}'s"),
            ));
        }
        if let Some(chromosomes) = self.odd_chromosomes {
            found.push(("aneuploid", format!("its reads show {chromosomes}")));
        }
        if !twins.is_empty() {
            found.push(("duplicated", format!("it has the genotypes of {}", twins.join(" and "))));
        }
        found.into_iter().unzip()
    }
}

/// The table, and what it could not judge. Unless it `has_all` samples, their own median depth means little.
pub fn table(
    totals: &Totals,
    sexes: Option<&Ploidy>,
    has_all: bool,
) -> (Vec<Frame>, Vec<&'static str>) {
    let (sexes, mut doubts) = (sexes.or(totals.sexes.as_ref()), Vec::new());
    let figures =
        Vec::from_iter(totals.samples.iter().map(|sums| Figures::of(sums, totals.markers)));
    let usual_depth = match has_all {
        true => median(figures.iter().map(|figures| figures.depth).collect()),
        false => ratio(totals.cohort[0], totals.cohort[1]).unwrap_or(0.0),
    };
    let twins =
        duplicates::find(&Vec::from_iter(totals.samples.iter().map(|sums| &sums.fingerprint)));
    doubts.extend(
        twins
            .is_none()
            .then_some("these rows have too few independent SNVs to tell duplicated samples"),
    );
    let is_unjudged = |hers: &Figures| {
        hers.depth >= THIN * usual_depth
            && !duplicates::would_meet(hers.missing.unwrap_or(1.0), figures.len())
    };
    if figures.iter().any(is_unjudged) {
        doubts.push("some samples lack so many genotypes (see MISSING) that a duplicate or contamination may be overlooked");
    }
    if figures.iter().any(|hers| hers.heterozygous.is_some() && hers.foreign_reads.is_none()) {
        doubts.push("contamination cannot be judged where FOREIGN_READS is missing; count such a sample together with more unrelated people");
    }
    let (twins, listed) = (
        twins.unwrap_or_default(),
        BTreeSet::from_iter(sexes.into_iter().flat_map(Ploidy::samples)),
    );
    let given_sex = |name: &String| {
        let given = sexes.filter(|_| listed.contains(name)).map(|sexes| sexes.sex_of(name));
        given.filter(|sex| matches!(*sex, "M" | "F"))
    };
    let is_checked =
        |(name, figures): (&String, &Figures)| given_sex(name).is_some() && figures.sex.is_some();
    if !listed.is_empty() && !totals.names.iter().zip(&figures).any(is_checked) {
        doubts
            .push("no sex was checked: --sexes gives M or F for none of these samples, or X has too few SNVs");
    } else if !listed.is_empty() && totals.names.iter().any(|name| given_sex(name).is_none()) {
        doubts
            .push("--sexes does not list every sample as M or F, and the others were not checked");
    }
    let is_untold =
        |(name, figures): (&String, &Figures)| given_sex(name).is_some() && figures.sex.is_none();
    let all = || totals.names.iter().zip(&figures);
    if listed.is_empty() && totals.markers[1] >= MIN_X_MARKERS {
        doubts.push(
            "swaps were not looked for: --sexes does not list these samples, or was not given",
        );
    } else if all().any(is_checked) && all().any(is_untold) {
        doubts.push("the sex could not be checked where SEX is missing, since the reads on X and Y show neither clearly");
    }
    let judge = |(sample, (name, figures)): (usize, (&String, &Figures))| {
        let hers =
            twins.get(&sample).into_iter().flatten().map(|twin| totals.names[*twin].as_str());
        let (flags, sentences) =
            figures.findings(usual_depth, given_sex(name), &Vec::from_iter(hers));
        [flags.join(","), sentences.join("; ")]
    };
    let words = Vec::from_iter(totals.names.iter().zip(&figures).enumerate().map(judge));
    let lines = totals.names.iter().zip(&figures).zip(&words).map(
        |((name, figures), [flags, findings])| {
            let Figures {
                depth, missing, heterozygous, foreign_reads, x_depth, y_depth, sex, ..
            } = *figures;
            let rounded = |number: f64| Value::Float((number * 1000.0).round() / 1000.0);
            let numbers = [Some(depth), missing, heterozygous, foreign_reads, x_depth, y_depth];
            let texts = [sex.unwrap_or(""), flags, findings]
                .map(|text| if text.is_empty() { Value::Missing } else { Value::Text(text) });
            [Value::Text(name)]
                .into_iter()
                .chain(numbers.map(|number| number.map_or(Value::Missing, rounded)))
                .chain(texts)
        },
    );
    (Frame::series(&COLUMNS.map(|(title, kind)| (title.to_owned(), kind)), lines), doubts)
}
