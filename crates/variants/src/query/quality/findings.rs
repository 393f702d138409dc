//! Turns each sample's sums into figures, and says in words what is wrong with her.

use super::duplicates::{self, median};
use super::sex::{Karyotype, MIN_X_MARKERS, SexReads, Yardstick};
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
    sex_reads: SexReads,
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
        let heterozygous = ratio(autosomes.heterozygous, autosomes.called);
        let errors = ratio(*other_reads, autosomes.depth).unwrap_or(0.0);
        let (share, evidence) = mixture.estimate(TOLERATED_SHARE + PER_OTHER_READ * errors);
        // Frequencies that are largely her own feign a large share. A real one also shows in her reads alone.
        let is_credible = ratio(contrast[1], contrast[0]) >= Some(MIN_CONTRAST)
            && (share <= LANE_SHARE || balance.favour_two_people());
        Figures {
            depth,
            missing: ratio(markers[0] - autosomes.called, markers[0]),
            heterozygous,
            foreign_reads: is_credible.then_some(share),
            is_contaminated: evidence >= MIN_EVIDENCE,
            sex_reads: SexReads {
                depth,
                x_depth,
                y_depth,
                heterozygous,
                heterozygous_on_x: ratio(x.heterozygous, x.called),
            },
        }
    }

    /// The flags that she gets, and a sentence on each and on what stays open.
    fn findings(
        &self,
        usual_depth: f64,
        karyotype: Karyotype,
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
        if let Some((given, seen)) = given_sex.zip(karyotype.sex())
            && given != seen
        {
            let whose = if seen == "M" { "man" } else { "woman" };
            found.push((
                "swapped",
                format!("its sex is given as {given}, but its reads are a {whose}'s"),
            ));
        }
        if let Some(chromosomes) = karyotype.oddity(given_sex) {
            found.push(("aneuploid", format!("its reads show {chromosomes}")));
        }
        if !twins.is_empty() {
            found.push(("duplicated", format!("it has the genotypes of {}", twins.join(" and "))));
        }
        let (flags, mut sentences): (_, Vec<_>) = found.into_iter().unzip();
        if karyotype == Karyotype::OneXAndYUnseen && karyotype.oddity(given_sex).is_none() {
            sentences.push("it has one X and no reads on Y, so check whether its kit has Y".into());
        }
        (flags, sentences)
    }
}

/// The table of the `chosen` samples, and what it could not judge of them. A line does not depend on that choice.
pub fn table(
    totals: &Totals,
    sexes: Option<&Ploidy>,
    chosen: &[usize],
) -> (Vec<Frame>, Vec<&'static str>) {
    let chosen =
        Vec::from_iter(chosen.iter().copied().filter(|sample| *sample < totals.samples.len()));
    let names = Vec::from_iter(chosen.iter().map(|sample| totals.names[*sample].as_str()));
    let of_job = totals.sexes.as_ref().map(|sexes| sexes.of_samples(&names));
    let sexes = sexes.or(of_job.as_ref());
    let mut doubts = Vec::new();
    let figures =
        Vec::from_iter(totals.samples.iter().map(|sums| Figures::of(sums, totals.markers)));
    let usual_depth = median(figures.iter().map(|figures| figures.depth).collect());
    let pure = figures.iter().filter(|hers| !hers.is_contaminated || hers.foreign_reads.is_none());
    let yardstick = Yardstick::of(&Vec::from_iter(pure.map(|hers| hers.sex_reads)), totals);
    let karyotypes = Vec::from_iter(figures.iter().map(|hers| yardstick.judge(&hers.sex_reads)));
    let of_chosen = || chosen.iter().map(|sample| &figures[*sample]);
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
    if of_chosen().any(is_unjudged) {
        doubts.push("some samples lack so many genotypes (see MISSING) that a duplicate or contamination may be overlooked");
    }
    if of_chosen().any(|hers| hers.heterozygous.is_some() && hers.foreign_reads.is_none()) {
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
    let is_given = |sample: &usize| given_sex(&totals.names[*sample]).is_some();
    let is_checked = |sample: &usize| is_given(sample) && karyotypes[*sample].sex().is_some();
    if !listed.is_empty() && !chosen.iter().any(is_checked) {
        doubts
            .push("no sex was checked: --sexes gives M or F for none of these samples, or X has too few SNVs");
    } else if !listed.is_empty() && !chosen.iter().all(is_given) {
        doubts
            .push("--sexes does not list every sample as M or F, and the others were not checked");
    }
    let is_untold = |sample: &usize| is_given(sample) && !is_checked(sample);
    if listed.is_empty() && totals.markers[1] >= MIN_X_MARKERS {
        doubts.push(
            "swaps were not looked for: --sexes does not list these samples, or was not given",
        );
    } else if chosen.iter().any(is_checked) && chosen.iter().any(is_untold) {
        doubts.push("the sex could not be checked where SEX is missing, since the reads on X and Y show neither clearly");
    }
    let may_lack_y = |sample: &usize| {
        karyotypes[*sample] == Karyotype::OneXAndYUnseen
            && given_sex(&totals.names[*sample]) != Some("F")
    };
    if chosen.iter().any(may_lack_y) {
        doubts.push("some samples have one X and no reads on Y, as men have whose kit lacks Y; they get no SEX, and are aneuploid only if given as F");
    }
    let judge = |&sample: &usize| {
        let hers =
            twins.get(&sample).into_iter().flatten().map(|twin| totals.names[*twin].as_str());
        let given = given_sex(&totals.names[sample]);
        let (flags, sentences) =
            figures[sample].findings(usual_depth, karyotypes[sample], given, &Vec::from_iter(hers));
        [flags.join(","), sentences.join("; ")]
    };
    let words = Vec::from_iter(chosen.iter().map(judge));
    let lines = chosen.iter().zip(&words).map(|(&sample, [flags, findings])| {
        let Figures { depth, missing, heterozygous, foreign_reads, sex_reads, .. } =
            figures[sample];
        let SexReads { x_depth, y_depth, .. } = sex_reads;
        let rounded = |number: f64| Value::Float((number * 1000.0).round() / 1000.0);
        let numbers = [Some(depth), missing, heterozygous, foreign_reads, x_depth, y_depth];
        let texts = [karyotypes[sample].sex().unwrap_or(""), flags, findings]
            .map(|text| if text.is_empty() { Value::Missing } else { Value::Text(text) });
        [Value::Text(&totals.names[sample])]
            .into_iter()
            .chain(numbers.map(|number| number.map_or(Value::Missing, rounded)))
            .chain(texts)
    });
    (Frame::series(&COLUMNS.map(|(title, kind)| (title.to_owned(), kind)), lines), doubts)
}
