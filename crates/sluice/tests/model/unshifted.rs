//! When `docs/guide/known-variants.md` says that a job with `--sites --genotypes` fails for reads that show
//! one of its indels further right.

use crate::Refused;
use crate::rules::{self, Allele, Cell, Contig, Options, Threshold};
use crate::sam::SamFile;
use std::collections::BTreeMap;

/// The model knows no genotypes. So it demands the refusal only where a call would surely change.
pub fn verdict(reference: &[Contig], files: &[SamFile], options: &Options) -> Refused {
    let (mut sites, _) = rules::count(reference, files, options);
    sites.rows.retain(|(allele, _)| options.sites.contains(allele));
    let sample_threshold = Threshold { reads: 1, percent_of_depth: 0 };
    let all = Options { sample_threshold, regions: None, only_sites: false, ..options.clone() };
    let mut in_regions = files.to_vec();
    for file in &mut in_regions {
        file.reads.retain(|read| rules::counts_on(read, reference, options).is_some());
    }
    // Pileups that were kept of whole files have more reads, and a job may have both kinds.
    let [fewest, most] = [&in_regions[..], files]
        .map(|files| BTreeMap::from_iter(rules::count(reference, files, &all).0.rows));
    let (mut verdict, nothing) = (Refused::Never, vec![Cell::default(); sites.samples.len()]);
    for ((site, at_site), (other, most)) in
        sites.rows.iter().flat_map(|site| most.iter().map(move |other| (site, other)))
    {
        if !is_further_right(reference, site, other) {
            continue;
        }
        let fewest = fewest.get(other).unwrap_or(&nothing);
        if fewest.len() != most.len() {
            verdict = Refused::InSomePlans;
            continue;
        }
        let mixed = |reads: &[Cell], depths: &[Cell]| {
            Vec::from_iter(
                reads.iter().zip(depths).map(|(cell, other)| Cell { depth: other.depth, ..*cell }),
            )
        };
        let (surely, perhaps) = (mixed(fewest, most), mixed(most, fewest));
        let together = |cells| options.cohort_threshold.is_some_and(|least| least.is_met_by(cells));
        let alone = |cell: &Cell| options.sample_threshold.is_met_by(&[*cell]);
        let is_denied = |(strays, own): (&Cell, &Cell)| {
            let reads: u64 = strays.allele.iter().sum();
            alone(strays) && own.allele == [0, 0] && (1..=2 * reads).contains(&own.depth)
        };
        if together(&surely) || surely.iter().zip(at_site).any(is_denied) {
            return Refused::InAnyPlan;
        } else if together(&perhaps) || perhaps.iter().any(alone) {
            verdict = Refused::InSomePlans;
        }
    }
    verdict
}

/// The leftmost spelling of each indel that has a row further right.
pub fn sites(reference: &[Contig], files: &[SamFile], options: &Options) -> Vec<Allele> {
    let rows =
        rules::count(reference, files, &Options { only_sites: false, ..options.clone() }).0.rows;
    let leftmost = |(shown, _): (Allele, _)| {
        let mut allele = shown.clone();
        while allele.can_shift_left() {
            allele.site.position -= 1;
            let before =
                rules::spell(&[reference[allele.site.contig].letter_at(allele.site.position)]);
            for letters in [&mut allele.reference, &mut allele.alternative] {
                letters.pop();
                letters.insert_str(0, &before);
            }
        }
        is_further_right(reference, &allele, &shown).then_some(allele)
    };
    rows.into_iter().filter_map(leftmost).collect()
}

/// Whether another indel, further right, makes the same sequence of the reference as a site does.
fn is_further_right(reference: &[Contig], site: &Allele, other: &Allele) -> bool {
    let (contig, start) = (site.site.contig, site.site.position);
    let end = other.site.position + other.reference.len();
    let letters = |from: usize, to: usize| {
        rules::spell(&Vec::from_iter((from..to).map(|at| reference[contig].letter_at(at))))
    };
    let applied = |Allele { site, reference, alternative }: &Allele| {
        letters(start, site.position) + alternative + &letters(site.position + reference.len(), end)
    };
    let lengths = |allele: &Allele| (allele.reference.len(), allele.alternative.len());
    other.site.contig == contig
        && (start + 1..=start + 1000).contains(&other.site.position)
        && lengths(site) == lengths(other)
        && lengths(site) != (1, 1)
        && end <= reference[contig].letters.len() + 1
        && !letters(start + 1, other.site.position + 1).contains('N')
        && applied(site) == applied(other)
}
